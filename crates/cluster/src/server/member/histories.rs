//! Finds the peers whose logs have another history, although they are of the same generation.
//!
//! If an old disk is trusted, a majority commits new entries in the place of some that an absent
//! server has committed. Raft assumes that this cannot happen, and members of both histories can
//! elect a leader that the others never follow. So only the history that more servers have goes on
//! from its own logs, and the other servers rejoin it.

use std::cmp::Ordering::Equal;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::{Member, Start};
use crate::api::{Call, CommittedEntry, GetCommitted, Log, PeerStatus};
use crate::config::server_name;
use crate::error::{At, Result};
use crate::etcd::{enter_unused_term, last_committed};
use crate::process::run_blocking;
use crate::server::high_water_marks::{self, Marks, Verdict};

/// How the peers' logs compare with this server's. It holds until this one commits more.
#[derive(Default)]
pub(super) struct Histories(BTreeMap<usize, Comparison>);

#[derive(Clone, Copy, Default)]
struct Comparison {
    /// The peer's own high-water mark. Logs are slow to read, so they are compared again only if
    /// that changes.
    high_water_mark: u64,
    /// It is `None` if the logs do not show it.
    is_same: Option<bool>,
    is_suspect: bool,
    /// How often its mark has changed since the first comparison.
    changes: u32,
}

/// A mark lags behind its log, so fewer changes do not show that a member still takes entries.
const CHANGES_OF_A_GROWING_LOG: u32 = 3;

/// A running member of another history follows no leader, so its server is not healthy.
pub(super) fn is_suspect(status: &PeerStatus) -> bool {
    status.etcd_pid.is_some() && !status.is_healthy
}

impl Histories {
    #[cfg(test)]
    pub fn with_another_at(server: usize) -> Self {
        let other = Comparison { is_same: Some(false), ..Comparison::default() };
        Self([(server, other)].into())
    }

    fn differs(&self, server: usize) -> bool {
        self.0.get(&server).is_some_and(|it| it.is_same == Some(false))
    }

    pub fn any_differs(&self) -> bool {
        self.0.keys().any(|&server| self.differs(server))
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

    /// Makes a server of another history look like one whose disk is empty. It is given every
    /// server's status and log, by index.
    pub fn leave_out_others(&self, all: &mut [PeerStatus], logs: &mut [Log]) {
        for server in (0..logs.len()).filter(|&it| self.differs(it)) {
            all[server].high_water_marks.clear();
            all.iter_mut().for_each(|status| _ = status.high_water_marks.remove(&server));
            (logs[server].end, logs[server].has_log_aside) = (None, false);
        }
    }

    /// A member of another history acknowledges entries that it does not take. If this server gave
    /// up its vote to a quorum that counts on that, no true one would be left.
    ///
    /// But if an earlier build left both histories in one term, Raft may join them. Most of the
    /// `servers` then take entries, and it needs this one to show whose database is wrong.
    pub fn is_quorum_false(&self, marks: &Marks, servers: usize) -> bool {
        let growing = self.0.values().filter(|it| it.changes >= CHANGES_OF_A_GROWING_LOG);
        self.0.values().any(|it| it.is_suspect && it.is_same == Some(false))
            && self.must_wait(marks).is_none()
            && 2 * growing.count() <= servers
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

    /// Starts from a disk on the operator's word. If it is old, a silent server may have led in the
    /// terms that come next, and Raft would append the one history to the other. So the term is
    /// numbered by the time, like a generation.
    pub(super) async fn in_a_new_term(&self) -> Start {
        let dir = self.folder.data().log_dir();
        let now = jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0);
        if let Err(error) = run_blocking(move || enter_unused_term(&dir, now).at(&dir)).await {
            tracing::warn!("{error}");
        }
        self.with_first_members()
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
            let before = known.0.get(&server);
            let known = before.filter(|it| it.high_water_mark == high_water_mark);
            let changes = before.map_or(0, |it| it.changes + u32::from(known.is_none()));
            let is_suspect = is_suspect(status);
            Some(async move {
                let is_same = match known {
                    Some(known) => known.is_same,
                    None => timeout(GetCommitted::DEADLINE, self.has_the_history_of(server))
                        .await
                        .ok()?
                        .ok()?,
                };
                Some((server, Comparison { high_water_mark, is_same, is_suspect, changes }))
            })
        };
        let comparisons = Vec::from_iter(self.others().zip(others).filter_map(compare));
        Histories(join_all(comparisons).await.into_iter().flatten().collect())
    }

    /// Compares the last entry that both have committed. Requests have random ids, so two histories
    /// that have parted do not have the same one by chance.
    async fn has_the_history_of(&self, server: usize) -> Result<Option<bool>> {
        let Some(last) = self.committed(u64::MAX).await? else { return Ok(None) };
        let peer = &self.server_clients[server];
        let ask = async |up_to| peer.call_although_unhealthy(&GetCommitted { up_to }).await;
        let theirs = match ask(last.index).await? {
            Some(theirs) => Some(theirs),
            None => ask(u64::MAX).await?,
        };
        let Some(theirs) = theirs else { return Ok(None) };
        Ok(is_one_history(self.committed(theirs.index).await?.unwrap_or(last), theirs))
    }
}

/// A log that began with a snapshot, or was purged, may have no entry in the place of the other's
/// last. But terms never fall along one history.
fn is_one_history(a: CommittedEntry, b: CommittedEntry) -> Option<bool> {
    match a.index.cmp(&b.index) {
        Equal => Some(a == b),
        order => (a.term.cmp(&b.term) == order.reverse()).then_some(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(peers: &[(u64, Option<bool>)]) -> bool {
        let peers = peers.iter().map(|&(high_water_mark, is_same)| Comparison {
            high_water_mark,
            is_same,
            ..Comparison::default()
        });
        let marks = Marks { generation: 0, high_water_marks: [(0, 50), (1, 50)].into() };
        Histories(peers.enumerate().collect()).must_wait(&marks).is_some()
    }

    #[test]
    fn entries_in_different_places_show_another_history_only_if_the_later_has_the_lower_term() {
        let entry = |(term, index)| CommittedEntry { term, index, checksum: 0 };
        let cases =
            [((5, 69), Some(false)), ((3, 69), None), ((2, 69), None), ((3, 5527), Some(true))];
        for (other, expected) in cases {
            assert_eq!(is_one_history(entry((3, 5527)), entry(other)), expected, "{other:?}");
            assert_eq!(is_one_history(entry(other), entry((3, 5527))), expected, "{other:?}");
        }
    }

    #[test]
    fn a_quorum_with_a_member_of_another_history_is_true_if_most_logs_keep_growing() {
        let is_false = |changes: [u32; 2]| {
            let peers = [false, true].into_iter().zip(changes).map(|(is_same, changes)| {
                Comparison { high_water_mark: 0, is_same: Some(is_same), is_suspect: true, changes }
            });
            Histories(peers.enumerate().collect()).is_quorum_false(&Marks::default(), 3)
        };
        assert_eq!([[0, 0], [1, 9], [9, 1], [3, 3]].map(is_false), [true, true, true, false]);
    }

    #[test]
    fn only_the_history_of_more_servers_goes_on_and_an_old_disk_counts_for_neither() {
        let (same, other) = ((50, Some(true)), (50, Some(false)));
        assert!(!waits(&[]) && !waits(&[same, (50, None)]) && !waits(&[same, other]));
        assert!(waits(&[other, other]) && waits(&[other]) && waits(&[(0, None), other]));
        assert!(waits(&[(49, Some(true)), other]));
    }
}
