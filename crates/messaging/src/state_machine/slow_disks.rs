//! Keeps messages from failing while the disks of either end are only slow to write.
//!
//! A change must reach the NIC's own disk, its backups' and a leaf's. The simulated clock runs on
//! meanwhile, so a message or a receipt can be held for longer than it takes to give a message up. That
//! time is excused as long as those disks are at work, and not while their nodes are down, stopped or cut off.

use std::collections::BTreeSet;

use super::{Effect, StateMachine};
use crate::state::StreamId;

/// A wait is excused this many times in each time to give up.
const EXCUSES_PER_GIVE_UP: u64 = 8;

impl StateMachine {
    pub fn set_is_a_leaf_writing(&mut self, is_a_leaf_writing: bool) {
        self.is_a_leaf_writing = is_a_leaf_writing;
    }

    /// The last round's entries have yet to reach the NIC's own disk, and these `datagrams` wait for the
    /// next round, with their sources. Returns the effects that depend on no disk.
    pub fn await_own_disk(&mut self, datagrams: &[(u32, Vec<u8>)], now_ns: u64) -> Vec<Effect> {
        self.excuse_wait(datagrams, now_ns);
        self.held.remove(&0).unwrap_or_default()
    }

    pub(super) fn excuse_slow_disks(&mut self, now_ns: u64) {
        let committed = self.committed_lsn();
        self.uncommitted_arrivals.retain(|_, lsn| lsn.is_none_or(|lsn| lsn > committed));
        self.excuse_wait(&[], now_ns);
    }

    /// Whether all that has been recorded is on a quorum of backups, and waits for a leaf that is at work.
    fn is_awaiting_leaf(&self) -> bool {
        self.is_a_leaf_writing && self.replicated == Some(self.state.progress())
    }

    fn excuse_wait(&mut self, datagrams: &[(u32, Vec<u8>)], now_ns: u64) {
        if !self.is_awaiting_disks() && !self.is_awaiting_leaf() {
            self.disk_wait_since_ns = None;
            return;
        }
        let waited_ns = now_ns.saturating_sub(*self.disk_wait_since_ns.get_or_insert(now_ns));
        if waited_ns <= self.config.give_up_after_ns / EXCUSES_PER_GIVE_UP {
            return;
        }
        self.disk_wait_since_ns = Some(now_ns);
        let waiting = datagrams.iter().filter(|_| self.state.inbox.has_room());
        let waiting = waiting.filter_map(|(src, bytes)| self.stream_of_message(*src, bytes));
        let streams: BTreeSet<StreamId> =
            waiting.chain(self.uncommitted_arrivals.keys().copied()).collect();
        for stream in streams {
            self.send_storing(stream);
        }
        // Later messages could go on being held for ever, while the oldest gets nowhere. A query is
        // filed under the latest message that it asks about, and asks about all before that too.
        let oldest_held = self.held.values().flatten().filter_map(|effect| {
            let Effect::Datagram(datagram) = effect else { return None };
            let &(id, sequence) = self.in_transport.get(&datagram.datagram_id)?;
            let is_query = self.retransmitters.get(&id)?.open_query == Some(datagram.datagram_id);
            let floor = self.state.outbox.stream(id).floor();
            (sequence == floor || (is_query && sequence > floor)).then_some(id)
        });
        let wall = self.wall_clock(now_ns);
        for id in BTreeSet::from_iter(oldest_held) {
            self.retransmitters.entry(id).or_default().patience.excuse(waited_ns, now_ns, wall);
        }
    }
}
