//! Compares a member with the others, which shows the damage that no checksum covers.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::histories::is_suspect;
use super::{ENTRIES_PER_SNAPSHOT, Member, QUORUM_KEY, Quorum};
use crate::api::{MAX_TEXT_BYTES, PeerStatus};
use crate::error::{At, Kind, Result};
use crate::etcd::{Entry, Etcd, Op, Range, member_id};
use crate::ledger::keys;
use crate::process::run_blocking;
use crate::server::high_water_marks::{Verdict, judge};

/// It takes three reads.
const TIME_TO_COMPARE: Duration = Duration::from_secs(3);
/// Each has a guard, and one transaction takes this many.
const MAX_REWRITTEN_AT_ONCE: usize = 64;

impl Member {
    /// Fails unless the server may answer from `ledger`, the client through which it reads its member.
    ///
    /// If two members differ and no third answers, nothing shows which is right, so both wait.
    pub async fn vouch_for(&self, ledger: &Etcd) -> Result<()> {
        self.add_checksums(ledger).await?;
        if !self.file.runs_etcd() {
            return Ok(());
        }
        let mut answers = FuturesUnordered::from_iter(self.others().map(|it| self.agrees_with(it)));
        let (voters, mut agreeing, mut differing) = (count_voters(ledger).await?, 1, 0);
        while 2 * agreeing <= voters
            && let Some(answer) = answers.next().await
        {
            match answer? {
                Some(true) => agreeing += 1,
                Some(false) => differing += 1,
                None => {}
            }
        }
        // A member that is part of a quorum may reach no other but the leader.
        if agreeing > differing && agreeing >= voters.min(2) {
            return Ok(());
        }
        Err(Kind::Unavailable.because("too few other servers have the same database as this one"))
    }

    /// Whether no other server's member votes, as after a rescue.
    pub async fn is_only_voter(&self, ledger: &Etcd) -> Result<bool> {
        Ok(self.file.runs_etcd() && count_voters(ledger).await? == 1)
    }

    /// Whether most servers' members are of this generation, and differ from this one.
    pub(super) async fn is_outvoted(&self, others: &[Option<PeerStatus>]) -> bool {
        let generation = self.folder.marks().generation;
        let peers = self.others().zip(others).filter_map(|(server, status)| {
            status.as_ref().is_some_and(|it| it.generation == generation).then_some(server)
        });
        let answers = peers.map(|server| timeout(TIME_TO_COMPARE, self.agrees_with(server)));
        let answers = join_all(answers).await;
        2 * answers.iter().filter(|it| matches!(it, Ok(Ok(Some(false))))).count()
            > self.members.len()
    }

    /// A silent server cannot show its log. If its member runs all the same, `quorum` may count on
    /// it, so it must show that it has the same database.
    pub(super) async fn may_count_on_another_history(
        &self,
        quorum: Quorum,
        others: &[Option<PeerStatus>],
    ) -> bool {
        if quorum.generation != self.folder.marks().generation || self.could_elect(others) {
            return false;
        }
        let is_in_doubt = async |server: usize| {
            let status = timeout(TIME_TO_COMPARE, self.members[server].status()).await;
            let agrees = || timeout(TIME_TO_COMPARE, self.agree(quorum.server, server));
            matches!(status, Ok(Ok(status)) if !status.is_learner)
                && !matches!(agrees().await, Ok(Ok(Some(true))))
        };
        let silent = self.others().zip(others).filter(|(_, status)| status.is_none());
        let silent = Vec::from_iter(silent.map(|(server, _)| server));
        join_all(silent.into_iter().map(is_in_doubt)).await.contains(&true)
    }

    /// Whether this member must start from its own disk although the `others` have a `quorum`, to
    /// show which of their databases is right. With a long log, a learner is sent the leader's, and
    /// would side with that. A disk that is known to be old or broken shows nothing.
    pub(super) async fn is_needed_as_witness(
        &self,
        quorum: Quorum,
        others: &[Option<PeerStatus>],
    ) -> bool {
        let (index, marks) = (self.file.index(), self.folder.marks_on_disk());
        let own = self.folder.data().has_log().then(|| marks.of(index));
        let is_able = own >= Some(ENTRIES_PER_SNAPSHOT)
            && quorum.generation == marks.generation
            && self.backoff().is_none()
            && judge(index, marks.generation, own, true, others) == Verdict::Resume
            && (!self.folder.is_joining() || self.has_vote_in(quorum).await.unwrap_or(false));
        let is_any_healthy = others.iter().flatten().any(|it| it.is_healthy);
        if !is_able || is_any_healthy && !others.iter().flatten().any(is_suspect) {
            return false;
        }
        let rest = self.others().filter(|&server| server != quorum.server);
        let answers = rest.map(|it| timeout(TIME_TO_COMPARE, self.agree(quorum.server, it)));
        let answers = join_all(answers).await.into_iter().filter_map(|it| it.ok()?.ok()?);
        let agreements = Vec::from_iter(answers);
        agreements.contains(&false) || agreements.is_empty() && !is_any_healthy
    }

    /// A rejoin may be cut short before the member is removed, or just after it is promoted.
    async fn has_vote_in(&self, quorum: Quorum) -> Result<bool> {
        let log = self.folder.data().log_dir();
        let own = run_blocking(move || member_id(&log).at(&log)).await?.map(|id| id.to_string());
        let members = self.members[quorum.server].members().await?;
        Ok(members.iter().any(|member| !member.is_learner && Some(&member.id) == own.as_ref()))
    }

    async fn agrees_with(&self, server: usize) -> Result<Option<bool>> {
        self.agree(self.file.index(), server).await
    }

    /// Whether the member of `server` is at the same revision as that of `own`, unless it is silent.
    /// A member with a wrong place in its log is not. Reads are linearizable, so in members that
    /// agree, a later read never finds a lower revision.
    async fn agree(&self, own: usize, server: usize) -> Result<Option<bool>> {
        let (own, range) = (&self.members[own], Range::only(QUORUM_KEY.into()));
        let before = own.range(&range).await?.revision();
        let Ok(theirs) = self.members[server].range(&range).await else { return Ok(None) };
        let after = own.range(&range).await?.revision();
        Ok(Some((before..=after).contains(&theirs.revision())))
    }

    /// Gives the values of earlier builds their checksums. One may be damaged already, so what is
    /// written is what most members have. Live keys are left out, since none outlasts an upgrade.
    async fn add_checksums(&self, ledger: &Etcd) -> Result<()> {
        if ledger.get(keys::CHECKSUMMED.into()).await?.is_some_and(|it| it.has_checksum) {
            return Ok(());
        }
        let is_due = |entry: &&Entry| !entry.has_checksum && !entry.key.starts_with(keys::LIVE);
        let mut range = Range::under("").at_most(MAX_REWRITTEN_AT_ONCE);
        loop {
            let page = ledger.range(&range).await?;
            let (revision, mut entries) = (page.revision(), page.entries);
            if entries.iter().any(|it| is_due(&it)) {
                let due_here = entries.iter().filter(is_due).map(|entry| entry.key.clone());
                let due_here = Vec::from_iter(due_here);
                let is_due = |entry: &&Entry| is_due(entry) || due_here.contains(&entry.key);
                let mut then = range.clone();
                then.at_revision = revision;
                entries = self.as_most_have_it(&then, ledger).await?;
                let longest = entries.iter().map(Entry::bytes).max().unwrap_or(1);
                entries.truncate((MAX_TEXT_BYTES / longest).max(1));
                let (guards, ops): (Vec<_>, Vec<_>) =
                    entries.iter().filter(is_due).map(Entry::rewrite).unzip();
                // Another server may have got there first, with all of them or with some.
                if !ops.is_empty() && !ledger.transact(&guards, &ops).await? {
                    continue;
                }
            }
            let Some(last) = entries.last() else { break };
            range = range.after(&last.key);
        }
        ledger.apply(&[Op::put(keys::CHECKSUMMED.into(), &())]).await
    }

    /// The entries that most voters have in `range`. A team's own etcd may have members that the
    /// servers cannot reach, so there most of those that answer are enough.
    async fn as_most_have_it(&self, range: &Range, ledger: &Etcd) -> Result<Vec<Entry>> {
        let mut voters = match self.file.runs_etcd() {
            true => count_voters(ledger).await?,
            false => self.members.len(),
        };
        let mut answers =
            FuturesUnordered::from_iter(self.members.iter().map(|it| it.range(range)));
        let mut pages = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(page) => pages.push(page.entries),
                Err(_) => voters -= usize::from(!self.file.runs_etcd()),
            }
            let agree = |a: &[Entry], b: &[Entry]| {
                a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a.says_the_same_as(b))
            };
            let votes = |page: &[Entry]| pages.iter().filter(|other| agree(other, page)).count();
            if let Some(place) = pages.iter().position(|page| 2 * votes(page) > voters) {
                return Ok(pages.swap_remove(place));
            }
        }
        let why =
            "most servers must agree on the values of an earlier build, which have no checksum";
        Err(Kind::Unavailable.because(why))
    }
}

async fn count_voters(ledger: &Etcd) -> Result<usize> {
    Ok(ledger.members().await?.iter().filter(|member| !member.is_learner).count())
}
