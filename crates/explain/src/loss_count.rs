//! Counts the packets that were lost during some span of time.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::phrases::counted;
use fabric_model::record::Trims;
use fabric_records::{Coverage, LossTotalRow};
use serde::{Serialize, Serializer};

use super::keys::Span;

/// A number of dropped or trimmed packets. It is serialised as null if it is only a lower bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossCount {
    /// How many are known.
    pub packets: u64,
    /// Whether there may be more, which a condensed run's totals do not place in or outside the span.
    pub is_lower_bound: bool,
}

impl LossCount {
    /// Adds those of some `losses` that fall in `span`. Returns the time of the first that is known to.
    pub(crate) fn add(&mut self, losses: &LossTotalRow, span: Span) -> Option<u64> {
        let own = Span { from_ns: losses.from_ns, until_ns: losses.until_ns };
        if !own.touches(span) {
            return None;
        }
        let is_one_record_of_trims =
            losses.cause.is_none() && own.length_ns() <= Trims::INTERVAL.as_nanos();
        if span.hull(own) == span || is_one_record_of_trims {
            self.packets = self.packets.saturating_add(losses.packets);
            return Some(own.from_ns);
        }
        let inside = [own.from_ns, own.until_ns].into_iter().find(|&it| span.touches(Span::at(it)));
        self.packets = self.packets.saturating_add(inside.is_some().into());
        self.is_lower_bound = true;
        inside
    }

    /// Completes the count for `span`, after a pass with this `coverage`.
    pub(crate) fn finish(&mut self, coverage: Coverage, span: Span) {
        self.is_lower_bound |= !coverage.reaches(span.until_ns);
    }
}

impl fmt::Display for LossCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hedge = if self.is_lower_bound { "at least " } else { "" };
        write!(formatter, "{hedge}{}", counted(self.packets, "packet"))
    }
}

impl Serialize for LossCount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&(!self.is_lower_bound).then_some(self.packets), serializer)
    }
}
