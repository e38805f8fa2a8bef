//! Measures how long a stream's messages have waited while the stream got nowhere.
//!
//! The simulated clock alone would not do. After an outage it hurries through the time that it has
//! missed, and a message that was sent meanwhile would be charged for time from before it existed.
//! So a wait is measured by the wall clock too, and is as long as the lesser of the two says.

use std::collections::VecDeque;

use crate::state::Stream;

/// What the wall clock says. Both spans are multiplied by the pace.
#[derive(Debug, Clone, Copy)]
pub struct WallClock {
    /// For how long the process has been awake.
    pub awake_ns: u64,
    /// For how long the NIC has had no link, or 0 if it has one. Its simulated clock stands still
    /// meanwhile, but its messages must still end.
    pub unlinked_ns: u64,
}

#[derive(Debug, Clone, Copy)]
struct Moment {
    simulated_ns: u64,
    awake_ns: u64,
}

#[derive(Debug, Default)]
pub struct Patience {
    /// Since when an accepted message has waited without any moving or being confirmed.
    stuck_since: Option<Moment>,
    /// When each of the stream's accepted messages was first seen to be so, by the wall clock.
    accepted_at_ns: VecDeque<u64>,
    /// The sequence number of the first of those.
    floor: u64,
}

impl Patience {
    /// The stream has got somewhere, or could not have, so its wait begins afresh.
    pub fn renew(&mut self) {
        self.stuck_since = None;
    }

    /// The stream has waited for so long only for its own NIC's backups, which does not count.
    pub fn excuse(&mut self, waited_ns: u64, now_ns: u64, wall: WallClock) {
        if let Some(since) = &mut self.stuck_since {
            since.simulated_ns = since.simulated_ns.saturating_add(waited_ns).min(now_ns);
            since.awake_ns = since.awake_ns.saturating_add(waited_ns).min(wall.awake_ns);
        }
    }

    /// How long the stream's oldest message has waited, if it has been accepted.
    pub fn waited_ns(
        &mut self,
        stream: &Stream,
        committed_lsn: u64,
        now_ns: u64,
        wall: WallClock,
    ) -> Option<u64> {
        let ended = stream.floor().saturating_sub(self.floor) as usize;
        self.accepted_at_ns.drain(..ended.min(self.accepted_at_ns.len()));
        self.floor = stream.floor();
        let accepted = stream.pending.partition_point(|pending| pending.lsn <= committed_lsn);
        self.accepted_at_ns.resize(accepted, wall.awake_ns);

        let (accepted_at_ns, oldest) = (*self.accepted_at_ns.front()?, &stream.pending[0]);
        let now = Moment { simulated_ns: now_ns, awake_ns: wall.awake_ns };
        let stuck_since = self.stuck_since.get_or_insert(now);
        let simulated_ns = now_ns.saturating_sub(oldest.at_ns.max(stuck_since.simulated_ns));
        let awake_ns = wall.awake_ns.saturating_sub(accepted_at_ns.max(stuck_since.awake_ns));
        Some(simulated_ns.saturating_add(wall.unlinked_ns).min(awake_ns))
    }
}
