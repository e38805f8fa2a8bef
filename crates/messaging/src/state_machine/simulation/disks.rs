//! The simulated disks, leaves and backups, and what may happen to them.

use fastrand::Rng;

use crate::LeafProgress;
use crate::replication::{BackupRequest, BackupResponse};
use crate::state::{DurableState, Progress};

/// Every state that a disk has had, with the present one last. Abandoned histories stay in it, so
/// a restore can bring one of those back too.
pub struct Disk<T>(Vec<T>);

impl<T: Default> Default for Disk<T> {
    fn default() -> Self {
        Self(vec![T::default()])
    }
}

impl<T: Clone + Default> Disk<T> {
    pub fn read(&self) -> T {
        self.0.last().unwrap().clone()
    }

    pub fn write(&mut self, state: T) {
        self.0.push(state);
    }

    pub fn empty(&mut self) {
        self.write(T::default());
    }

    /// Loses the last write, goes back to any earlier state, or loses everything.
    pub fn spoil(&mut self, rng: &mut Rng) {
        let index = match rng.u8(..4) {
            0 => self.0.len().saturating_sub(2),
            1 => 0,
            _ => rng.usize(..self.0.len()),
        };
        self.write(self.0[index].clone());
    }
}

impl Disk<DurableState> {
    /// Does what an operator does who has kept every copy, and is told to put back the latest.
    pub fn put_back_latest(&mut self) {
        self.write(self.0.iter().max_by_key(|state| state.lsn).unwrap().clone());
    }
}

#[derive(Default)]
pub struct Leaf {
    pub disk: Disk<Progress>,
    pub is_current: bool,
    pub is_vouched_for: bool,
    /// Counts its connections to the NIC. What was sent on an earlier one is lost.
    pub connection: u64,
    /// What the NIC has reported on this connection.
    pub reported: Option<Progress>,
}

impl Leaf {
    pub fn reconnect(&mut self) {
        self.connection += 1;
        self.reported = None;
    }

    pub fn hear(&mut self, progress: Progress) {
        self.disk.write(self.disk.read().join(progress));
        self.is_current = true;
    }

    pub fn leaf_progress(&self) -> LeafProgress {
        LeafProgress {
            progress: self.disk.read(),
            is_current: self.is_current,
            is_vouched_for: self.is_vouched_for,
        }
    }
}

#[derive(Default)]
pub struct Backup {
    pub disk: Disk<DurableState>,
    pub down_until_ns: u64,
    /// The NIC's present connection, or the last one that it had.
    pub connection: u64,
    /// The connection that the backup serves. It may be one from a NIC that has since died.
    pub session: Option<u64>,
    last_stored: Option<Progress>,
    /// The connection on which it last answered, and the LSN that its disk had then.
    last_answered: Option<(u64, u64)>,
}

impl Backup {
    /// Forgets all that is not on its disk.
    pub fn restart(&mut self) {
        self.session = None;
        self.last_stored = None;
    }

    /// The LSN on its disk. If it has restarted since it answered the NIC, which cannot know that yet,
    /// this is the LSN of the disk that it had then.
    pub fn lsn_open_to_nic(&self) -> u64 {
        match (self.last_answered, self.session) {
            (Some((connection, lsn)), None) if connection == self.connection => lsn,
            _ => self.disk.read().lsn,
        }
    }

    /// Returns nothing if the connection has ended.
    pub fn serve(&mut self, connection: u64, request: &BackupRequest) -> Option<BackupResponse> {
        if matches!(request, BackupRequest::Query) {
            self.session = Some(connection);
        }
        if self.session != Some(connection) {
            return None;
        }
        let mut copy = self.disk.read();
        let response = request.apply_to(&mut copy, &mut self.last_stored);
        let response = response.expect("the entries follow on from the copy");
        if matches!(request, BackupRequest::Append(_)) {
            self.disk.write(copy);
        }
        self.last_answered = Some((connection, self.disk.read().lsn));
        Some(response)
    }
}
