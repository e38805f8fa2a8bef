//! Finds the peers whose logs have another history, although they are of the same generation.
//!
//! If an old disk is trusted, a majority commits new entries in the place of some that an absent
//! server has committed. Raft assumes that this cannot happen, and members of both histories can
//! elect a leader that the others never follow. So only the history that more servers have goes on
//! from its own logs, and the other servers rejoin it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::Member;
use crate::api::{Call, CommittedEntry, GetCommitted, PeerStatus};
use crate::config::server_name;
use crate::error::{At, Result};
use crate::etcd::last_committed;
use crate::process::run_blocking;
use crate::server::high_water_marks::{self, Marks, Verdict};

/// How the peers' logs compare with this server's. It holds until this one commits more.
#[derive(Default)]
pub(super) struct Histories(BTreeMap<usize, Comparison>);

#[derive(Clone, Copy)]
struct Comparison {
    /// The peer's own high-water mark. Logs are slow to read, so they are compared again only if
    /// that changes.
    high_water_mark: u64,
    /// It is `None` if the logs have no committed entry in the same place.
    is_same: Option<bool>,
    is_suspect: bool,
}

/// A running member of another history follows no leader, so its server is not healthy.
pub(super) fn is_suspect(status: &PeerStatus) -> bool {
    status.etcd_pid.is_some() && !status.is_healthy
}

impl Histories {
    pub fn differs(&self, server: usize) -> bool {
        self.0.get(&server).is_some_and(|it| it.is_same == Some(false))
    }

    /// As [`high_water_marks::judge`], but the marks of another history say nothing of this one.
    pub fn judge(
        &self,
        index: usize,
        marks: &Marks,
        own: Option<u64>,
        is_trusted: bool,
        others: &[Option<PeerStatus>],
    ) -> Verdict {
        let mut witnesses = others.to_vec();
        let peers = (0..).filter(|&server| server != index).zip(&mut witnesses);
        for (_, status) in peers.filter(|it| self.differs(it.0)) {
            status.iter_mut().for_each(|status| status.high_water_marks.clear());
        }
        match high_water_marks::judge(index, marks.generation, own, is_trusted, &witnesses) {
            Verdict::Resume => self.must_wait(marks).map_or(Verdict::Resume, Verdict::Wait),
            verdict => verdict,
        }
    }

    /// A member of another history acknowledges entries that it does not take. If this server gave
    /// up its vote to a quorum that counts on that, no true one would be left.
    pub fn is_quorum_false(&self, marks: &Marks) -> bool {
        self.0.values().any(|it| it.is_suspect && it.is_same == Some(false))
            && self.must_wait(marks).is_none()
    }

    /// Why this server must not vote with its own log, if it must not. An old disk may be from
    /// before the histories parted, so it counts for neither.
    pub fn must_wait(&self, marks: &Marks) -> Option<String> {
        let differing = Vec::from_iter(self.0.keys().copied().filter(|&it| self.differs(it)));
        let agreeing = self.0.iter().filter(|&(&server, it)| {
            it.is_same == Some(true) && it.high_water_mark >= marks.of(server)
        });
        (differing.len() > agreeing.count()).then(|| {
            format!(
                "the log of {} has another history, since an old disk was trusted, so the other \
                 servers must have a quorum. If they cannot have one, see --last-survivor in \
                 docs/cluster.md",
                server_name(differing[0])
            )
        })
    }
}

impl Member {
    /// A disk on which etcd has hung is left alone.
    pub async fn committed(&self, up_to: u64) -> Result<Option<CommittedEntry>> {
        let data = self.folder.data();
        if !data.has_log() || self.hangs.load(Relaxed) > 0 {
            return Ok(None);
        }
        let dir = data.log_dir();
        run_blocking(move || last_committed(&dir, up_to).at(&dir)).await
    }

    /// Leaves out the peers that are silent, or of another generation.
    pub(super) async fn compare_histories(
        &self,
        generation: u64,
        others: &[Option<PeerStatus>],
        known: &Histories,
    ) -> Histories {
        let compare = |(server, status): (usize, &Option<PeerStatus>)| {
            let status = status.as_ref().filter(|it| it.generation == generation)?;
            let high_water_mark = status.high_water_marks.get(&server).copied().unwrap_or(0);
            let known = known.0.get(&server).filter(|it| it.high_water_mark == high_water_mark);
            let is_suspect = is_suspect(status);
            Some(async move {
                let is_same = match known {
                    Some(known) => known.is_same,
                    None => timeout(GetCommitted::DEADLINE, self.has_the_history_of(server))
                        .await
                        .ok()?
                        .ok()?,
                };
                Some((server, Comparison { high_water_mark, is_same, is_suspect }))
            })
        };
        let comparisons = Vec::from_iter(self.others().zip(others).filter_map(compare));
        Histories(join_all(comparisons).await.into_iter().flatten().collect())
    }

    /// Compares the last entry that both have committed. Requests have random ids, so two histories
    /// that have parted do not meet again.
    async fn has_the_history_of(&self, server: usize) -> Result<Option<bool>> {
        let Some(last) = self.committed(u64::MAX).await? else { return Ok(None) };
        let request = GetCommitted { up_to: last.index };
        let theirs = self.server_clients[server].call_although_unhealthy(&request).await?;
        let Some(theirs) = theirs else { return Ok(None) };
        let own = self.committed(theirs.index).await?;
        Ok(own.filter(|own| own.index == theirs.index).map(|own| own == theirs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(peers: &[(u64, Option<bool>)]) -> bool {
        let peers = peers.iter().map(|&(high_water_mark, is_same)| Comparison {
            high_water_mark,
            is_same,
            is_suspect: false,
        });
        let marks = Marks { generation: 0, high_water_marks: [(0, 50), (1, 50)].into() };
        Histories(peers.enumerate().collect()).must_wait(&marks).is_some()
    }

    #[test]
    fn only_the_history_of_more_servers_goes_on_and_an_old_disk_counts_for_neither() {
        let (same, other) = ((50, Some(true)), (50, Some(false)));
        assert!(!waits(&[]) && !waits(&[same, (50, None)]) && !waits(&[same, other]));
        assert!(waits(&[other, other]) && waits(&[other]) && waits(&[(0, None), other]));
        assert!(waits(&[(49, Some(true)), other]));
    }
}
