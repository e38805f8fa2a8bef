//! Keeps messages from failing while the backups of either end are only slow to write.
//!
//! A NIC's own disk and its leaves' stop the simulated clock while they work. Its backups' do not, so
//! a message or a receipt can be held for longer than it takes to give a message up. That time is
//! excused as long as a quorum of backups is at work, and not while it is down, stopped or cut off.

use std::collections::BTreeSet;

use super::{Effect, StateMachine};

/// A wait is excused this many times in each time to give up.
const EXCUSES_PER_GIVE_UP: u64 = 8;

impl StateMachine {
    pub(super) fn excuse_slow_disks(&mut self, now_ns: u64) {
        let committed = self.committed_lsn();
        self.uncommitted_arrivals.retain(|_, lsn| lsn.is_none_or(|lsn| lsn > committed));
        if !self.is_awaiting_disks() {
            self.disk_wait_since_ns = None;
            return;
        }
        let waited_ns = now_ns.saturating_sub(*self.disk_wait_since_ns.get_or_insert(now_ns));
        if waited_ns <= self.config.give_up_after_ns / EXCUSES_PER_GIVE_UP {
            return;
        }
        self.disk_wait_since_ns = Some(now_ns);
        for stream in Vec::from_iter(self.uncommitted_arrivals.keys().copied()) {
            self.send_storing(stream);
        }
        // Later messages could go on being held for ever, while the oldest gets nowhere.
        let oldest_held = self.held.values().flatten().filter_map(|effect| {
            let Effect::Datagram(datagram) = effect else { return None };
            let &(id, sequence) = self.in_transport.get(&datagram.datagram_id)?;
            (sequence == self.state.outbox.stream(id).floor()).then_some(id)
        });
        let wall = self.wall_clock(now_ns);
        for id in BTreeSet::from_iter(oldest_held) {
            self.retransmitters.entry(id).or_default().patience.excuse(waited_ns, now_ns, wall);
        }
    }
}
