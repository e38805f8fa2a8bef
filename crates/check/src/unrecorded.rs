//! What a live fabric's record cannot show, because nodes were down or have lost their disks.

use fabric_records::{MessageRow, Status, Summary, Unrecorded};

/// The ids of clients' messages start here. Their rows come from replicated journals, so one that
/// is missing means that the message itself is lost.
const CLIENT_IDS: u64 = 1 << 63;

/// The times for which nodes' rows are missing.
#[derive(Clone, Copy)]
pub(crate) struct Gaps<'a> {
    lost: &'a [Unrecorded],
    is_condensed: bool,
}

impl<'a> Gaps<'a> {
    /// Only a live fabric can lose rows and go on, so no other run is believed.
    pub fn of(summary: &'a Summary) -> Self {
        let is_live = summary.status == Status::Incomplete
            && summary.reason.as_deref() == Some(Summary::LIVE);
        let lost = if is_live { &summary.unrecorded[..] } else { &[] };
        Self { lost, is_condensed: summary.condensed.is_some() }
    }

    /// Whether the row for the delivery of `message` may have been lost by its receiver.
    pub fn may_hide_delivery(self, message: &MessageRow) -> bool {
        let covers = |gap: &Unrecorded| {
            message.acked_ns.is_some_and(|at_ns| (gap.from_ns..=gap.until_ns).contains(&at_ns))
        };
        message.id < CLIENT_IDS
            && self.lost.iter().any(|gap| gap.node == message.dst && covers(gap))
    }

    /// Whether earlier messages of the same connection may have no rows, because they are slices of a
    /// condensed run or because both ends have lost them.
    pub fn may_hide_earlier_messages(self, message: &MessageRow) -> bool {
        self.is_condensed
            || (message.id < CLIENT_IDS
                && self.has_any_at(message.src)
                && self.has_any_at(message.dst))
    }

    /// Whether any of the rows or counts of `node` may be missing.
    pub fn has_any_at(self, node: u32) -> bool {
        self.lost.iter().any(|gap| gap.node == node)
    }

    /// What to add to the evidence for a promise that is judged from the nodes' own rows.
    pub fn caveat(self) -> &'static str {
        match self.lost {
            [] => "",
            _ => "; not judged for the times at which nodes were down or have lost their rows",
        }
    }
}
