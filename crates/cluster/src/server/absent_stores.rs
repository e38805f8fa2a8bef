//! Says "cannot tell" where "there is no such run" might be false.
//!
//! A ledger that has gone back lacks the results that only absent servers' stores have. So the ledger
//! lists those servers as *unheard*, each until it has compared its own store with the ledger. Until
//! none is left, the cluster does all else as usual, but denies no run.
//!
//! A deletion cannot name the results that only such a store has. It takes one only if it is proved to
//! be the later, and no clock is asked. Any other result that has not met it is kept as disputed.

use std::collections::BTreeSet;

use futures_util::future::join_all;

use super::Server;
use crate::api::{GetPeerStatus, PeerStatus};
use crate::config::server_name;
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Op, Range};
use crate::ledger::keys;
use crate::record::{Absence, Deletion, Era, Occasion, RecordId, Unheard};
use crate::store::RecordName;
use crate::{Hash, RunRecord};

impl Server {
    /// Follows a comparison of the ledger with this server's store and those of `compared`.
    ///
    /// A ledger cannot go back while a server follows it. If none has been following it, nothing
    /// shows that it has not, and so an era begins, and the stores that were left out are listed as unheard.
    pub(super) async fn note_unheard_stores(&self, compared: &[usize]) -> Result<()> {
        let statuses = self.statuses_of(compared).await;
        let was_followed = is_followed(&statuses);
        if !was_followed && !self.has_only_stalled(&statuses) {
            self.ledger.etcd.apply(&[Op::put(keys::ERA.into(), &Era(fastrand::u32(..)))]).await?;
        }
        for index in self.other_indices() {
            let status = compared.iter().zip(&statuses).find(|(other, _)| **other == index);
            let is_unheard = match status {
                Some((_, Ok(status))) => status.is_unrecorded,
                _ => !was_followed,
            };
            if is_unheard {
                let entry = Op::put(keys::unheard(index), &Absence(fastrand::u32(..)));
                self.ledger.etcd.apply(&[entry]).await?;
            }
        }
        Ok(())
    }

    /// Whether every server is there with the disk that it had before, so that no deletion is away.
    fn has_only_stalled(&self, peers: &[Result<PeerStatus>]) -> bool {
        let unchanged = peers.iter().flatten().filter(|status| status.has_served).count();
        self.file.runs_etcd()
            && self.peer_status().has_served
            && 1 + unchanged == self.server_clients.len()
    }

    async fn statuses_of(&self, peers: &[usize]) -> Vec<Result<PeerStatus>> {
        let ask = |&index: &usize| self.server_clients[index].call(&GetPeerStatus {});
        join_all(Vec::from_iter(peers.iter().map(ask))).await
    }

    async fn read_unheard(&self) -> Result<Unheard> {
        let unheard = self.ledger.etcd.whole_range(Range::under(keys::UNHEARD)).await?.entries;
        unheard.iter().map(|entry| Ok((entry.key_part(2)?, entry.parse()?))).collect()
    }

    /// Returns the absences during which some server has always followed the ledger. The first server
    /// to answer after a break names each absence anew. One that is catching up may be that server,
    /// so it gives the `peers` that it compares.
    async fn unbroken_absences(&self, peers: Option<&[usize]>) -> Result<Unheard> {
        match peers {
            Some(peers) if !is_followed(&self.statuses_of(peers).await) => Ok(Unheard::new()),
            _ => self.read_unheard().await,
        }
    }

    /// Tells which results in `stores` are proved to be earlier than one of the `deletions`. `peers`
    /// are those of the stores' servers that a server which is catching up has compared.
    pub(super) async fn overruled(
        &self,
        deletions: &[&Deletion],
        stores: &[(usize, &BTreeSet<RecordName>)],
        peers: Option<&[usize]>,
    ) -> Result<Overruled> {
        let mut overruled = Overruled::default();
        if deletions.is_empty() {
            return Ok(overruled);
        }
        let unbroken = self.unbroken_absences(peers).await?;
        for deletion in deletions.iter().filter(|it| !self.are_a_quorum(it.unheard.len())) {
            let [first, last] = [i64::MIN, i64::MAX]
                .map(|submitted_us| RecordName::Result(RecordId { submitted_us, ..deletion.id }));
            let [mut out_of_use, mut elsewhere] = [const { BTreeSet::new() }; 2];
            for (index, names) in stores {
                let absence = unbroken.get(index).copied().flatten();
                // A store that returns gets the deletion before any later result of this ledger.
                let is_out_of_use = absence.is_some_and(|it| deletion.absences.contains(&it))
                    && !names.contains(&RecordName::Deletion(deletion.id));
                let held = if is_out_of_use { &mut out_of_use } else { &mut elsewhere };
                held.extend(names.range(first..=last).map(|name| (*name, deletion.id)));
            }
            overruled.0.extend(out_of_use.difference(&elsewhere));
        }
        Ok(overruled)
    }

    /// Whether so many servers may be going on with a ledger of their own, and know of no break.
    fn are_a_quorum(&self, count: usize) -> bool {
        self.file.runs_etcd() && count > self.server_clients.len() / 2
    }

    /// Takes this server off the list once `comparison` of its store with the ledger has succeeded.
    pub(super) async fn be_heard<T>(
        &self,
        comparison: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let key = keys::unheard(self.file.index());
        let was_unheard = self.ledger.etcd.get(key.clone()).await?.is_some();
        let outcome = comparison.await?;
        if was_unheard {
            self.ledger.etcd.apply(&[Op::delete(key)]).await?;
        }
        Ok(outcome)
    }

    /// Returns the one run whose key starts so.
    pub(super) async fn find_or_deny(&self, start: &str) -> Result<RunRecord> {
        match self.ledger.find(keys::RUNS, start).await {
            Err(error) if error.kind == Kind::NotFound => {
                self.check_may_deny(&[start.to_owned()]).await?;
                self.ledger.find(keys::RUNS, start).await
            }
            found => found,
        }
    }

    /// Returns each run's record, or `None` if it is known that there is none.
    pub(super) async fn read_or_deny(&self, runs: &[Hash]) -> Result<Vec<Option<RunRecord>>> {
        let records = self.ledger.read(runs).await?;
        let missing = runs.iter().zip(&records).filter(|(_, record)| record.is_none());
        let missing = Vec::from_iter(missing.map(|(run, _)| run.to_string()));
        if missing.is_empty() {
            return Ok(records);
        }
        self.check_may_deny(&missing).await?;
        self.ledger.read(runs).await
    }

    /// Returns the servers that are unheard. It fails if one of them may have what is to be deleted
    /// and the ledger has not, since that would come back. `named` are the records that are meant.
    pub(super) async fn check_may_delete(
        &self,
        runs: &[Hash],
        named: Option<&BTreeSet<RecordId>>,
    ) -> Result<Unheard> {
        let unheard = self.read_unheard().await?;
        // They would not renew a result that is saved again, so this deletion would name it.
        if self.are_a_quorum(unheard.len()) {
            return Err(Kind::Unavailable.because(
                "nothing is deleted until most servers have joined this ledger, since the others \
                 may be saving results without it. Start those whose disks are lost with empty folders",
            ));
        }
        if !unheard.is_empty() {
            let mut lacking = BTreeSet::from_iter(runs.iter().copied());
            let present = self.ledger.read(runs).await?.into_iter().flatten().map(|it| it.id());
            let deleted = self.ledger.deletions_of(runs).await?.into_iter().map(|it| it.id);
            let deleted = deleted.filter(|id| named.is_some_and(|named| named.contains(id)));
            present.chain(deleted).for_each(|id| _ = lacking.remove(&id.key));
            self.check_may_deny(&Vec::from_iter(lacking.iter().map(Hash::to_string))).await?;
        }
        Ok(unheard)
    }

    /// Fails if some store may have a run whose key begins with one of `starts`. A server puts its
    /// results back before it is taken off the list, so the caller must then read the ledger again.
    async fn check_may_deny(&self, starts: &[String]) -> Result<()> {
        let unheard = self.read_unheard().await?;
        let Some(&absent) = unheard.keys().next_back() else { return Ok(()) };
        // The last that was asked of a run which was deleted during these very absences is known.
        let is_final = |entry: &Entry| {
            entry.parse().is_ok_and(|deletion: Deletion| {
                unheard.values().all(|it| it.is_some_and(|it| deletion.absences.contains(&it)))
            })
        };
        let ranges = starts.iter().map(|it| Range::under(&format!("{}{it}", keys::DELETIONS)));
        let deletions = self.ledger.etcd.page_of_each(ranges.collect()).await?;
        match starts.iter().zip(deletions).find(|(_, deletions)| !deletions.iter().any(is_final)) {
            Some((start, _)) => Err(Kind::Unavailable.because(format!(
                "cannot tell if there is a run `{start}`: {}",
                describe_unheard(absent)
            ))),
            None => Ok(()),
        }
    }

    /// A store that is unheard, or a disk that has been replaced, may have a deletion of a record from
    /// before the last break. That must not undo a later request or commit, so each of those renews the
    /// record for this occasion.
    pub(super) fn occasion(&self) -> Occasion {
        let mirror = self.mirror();
        let each = mirror.unheard.values().flatten().copied();
        Occasion { era: mirror.era, absence: each.reduce(|one, other| Absence(one.0 ^ other.0)) }
    }

    /// Says why a listing may not have every result.
    pub(super) fn warnings_of_doubt(&self) -> Vec<String> {
        let mirror = self.mirror();
        let mut warnings = Vec::from_iter(mirror.unheard.keys().copied().map(describe_unheard));
        let count = mirror.disputed.len();
        if count > 0 {
            let runs = if count == 1 { "run has" } else { "runs have" };
            warnings.push(format!(
                "{count} {runs} a result that may have been deleted; see `runs list --state disputed`"
            ));
        }
        warnings
    }
}

/// The results that are only in stores whose absence has been unbroken since a deletion of their run,
/// each with that deletion.
#[derive(Default)]
pub(super) struct Overruled(BTreeSet<(RecordName, RecordId)>);

impl Overruled {
    /// A record from an absence proves nothing, since the stores that were absent then may have had
    /// the deletion. Any other would have met it.
    pub fn contains(&self, record: &RunRecord) -> bool {
        let name = RecordName::Result(record.id());
        let has_missed = |(result, deletion): &(RecordName, RecordId)| {
            *result == name && !record.known_deletions.contains(deletion)
        };
        record.occasion.absence.is_none() && self.0.iter().any(has_missed)
    }
}

fn is_followed(statuses: &[Result<PeerStatus>]) -> bool {
    statuses.iter().flatten().any(|status| status.is_healthy)
}

fn describe_unheard(index: usize) -> String {
    format!(
        "the ledger may lack results and deletions until {} has compared its store with it. If that \
         disk is lost for good, start the server with an empty folder",
        server_name(index)
    )
}
