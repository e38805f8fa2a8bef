//! The fabric times at which all nodes stand still, and whether a run ends at one.

use fabric_model::Census;
use fabric_model::units::{Bytes, Duration, Time};
use serde::{Deserialize, Serialize};

use crate::crew::Survey;

/// Runs stop only at multiples of this, so that where they end does not depend on placement.
pub(crate) const EPOCH: Duration = Duration::from_micros(100);

/// Why a run stopped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    /// Every message has been acknowledged or has failed.
    Drained,
    /// Packets wait in buffers, and none will ever move.
    Deadlock,
    /// Messages remain, and nothing will ever happen again.
    Stalled,
    /// The user asked.
    Interrupted,
}

/// All that the conductor remembers from one stop to the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Stop {
    /// Nothing is due before this.
    pub from: Time,
    /// Where everyone stops next.
    pub until: Time,
    stillness: Stillness,
}

impl Stop {
    /// Given how things stand here, says why the run is over, or else moves on to the next stop.
    pub fn pass(&mut self, survey: &Survey, time_to_settle: Duration) -> Option<End> {
        let Survey { next_event, census, .. } = *survey;
        let still_since = self.stillness.since(census, self.until);
        if census.busy_hosts == 0 {
            Some(End::Drained)
        } else if still_since.is_some_and(|since| next_event > since + time_to_settle) {
            Some(End::Deadlock)
        } else if next_event == Time::NEVER {
            Some(End::Stalled)
        } else {
            (self.from, self.until) = (next_event, next_event.next_multiple(EPOCH));
            None
        }
    }
}

/// Notices a fabric in which packets wait and nothing moves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stillness {
    last_census: Census,
    /// The first stop at which the census was as it is.
    since: Time,
}

impl Stillness {
    /// If packets wait and nobody expects a change, since when nothing has moved.
    fn since(&mut self, census: Census, now: Time) -> Option<Time> {
        let may_change = census.draining_hosts + census.expectant_nodes > 0;
        if census != self.last_census || may_change {
            (self.last_census, self.since) = (census, now);
        }
        (census.buffered > Bytes::ZERO && !may_change).then_some(self.since)
    }
}
