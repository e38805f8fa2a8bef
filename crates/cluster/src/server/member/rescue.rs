//! Going on from one server alone, when the members can have no quorum any more.
//!
//! A rescue begins a new *generation* of the ledger, and the other servers rejoin it. It keeps the
//! server's log if that is usable, so that queued sweeps go on. Otherwise it founds an empty ledger,
//! which the servers fill from their stores. An operator asks for it with `--last-survivor`. The
//! servers do it unasked only if they can show that it loses nothing that any of them has.

use std::cmp::Reverse;
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::sleep;

use super::folder::{Checked, Data};
use super::histories::Histories;
use super::{FAILURES_OF_A_BROKEN_DISK, Member, Origin, RETRY_AFTER, Start, TIME_TO_ELECT};
use crate::api::{GetLog, Log, LogEnd, PeerStatus};
use crate::config::{listening_address, server_name};
use crate::error::{At, Kind, Result};
use crate::etcd::commit_whole_log;
use crate::process::run_blocking;
use crate::server::high_water_marks::is_known_stale;

/// A server that says that it is joining may have its vote already, and so may yet make a quorum.
const TIME_TO_FIND_A_QUORUM: Duration = Duration::from_secs(10);
/// If that server's log is the longer one, it may even hold entries that were committed.
const TIME_FOR_A_LONGER_LOG: Duration = Duration::from_secs(45);

impl Member {
    /// The rescue that an operator has asked for, unless another server should lead it or none is
    /// needed. Nothing on the disk has changed if it is refused.
    pub(super) async fn as_last_survivor(&self) -> Result<Start> {
        let usable = self.usable_data().await;
        let end = usable.as_ref().map(|(_, checked)| checked.end);
        self.refuse_unless_last(end).await?;
        match usable {
            Some((data, checked)) => {
                if data.0 != self.folder.data().0 {
                    self.folder.take_data_back().await?;
                }
                match self.go_on_from(checked).await {
                    Ok(start) => return Ok(start),
                    Err(error) => tracing::warn!("{error}"),
                }
            }
            None if !self.has_anything_to_rescue() => {
                return Err(Kind::Invalid.because("this server has no log or files to go on from"));
            }
            None => {}
        }
        self.found_ledger().await
    }

    /// The rescue that [`time_until_rescue`] has allowed.
    pub(super) async fn as_only_voter(&self) -> Result<Start> {
        tracing::warn!("no quorum is possible, so the servers go on from this one's log");
        let checked = self.check_data().await?;
        self.lock().is_rescuing = true;
        self.go_on_from(checked).await
    }

    /// The first server founds a ledger when the stores have files and nobody has a log. If all began
    /// one together, as a new cluster does, it would not be of a later generation than the lost one.
    pub(super) async fn replace_lost_ledger(&self) -> Result<Start> {
        let (_, logs) = self.ask_all().await?;
        if logs.iter().any(|log| log.end.is_some()) {
            let why = "this disk has no log, so the other servers must have a quorum";
            return Err(Kind::Unavailable.because(why));
        }
        if self.file.index() > 0 {
            let why = format!("no server has a log, so {} must found a new ledger", server_name(0));
            return Err(Kind::Unavailable.because(why));
        }
        let start = self.found_ledger().await?;
        self.lock().is_rescuing = true;
        Ok(start)
    }

    /// What to try next, when etcd has ended before the rescue that `--last-survivor` began was done.
    pub(super) async fn retry_rescue(&self, start: Start) -> Result<Start> {
        let (index, settings) = (self.file.index(), &self.file.etcd);
        let is_free = |url: &String| TcpListener::bind(listening_address(url)).is_ok();
        let is_data_at_fault = self.backoff().is_some()
            && start.origin == Origin::ForcedLog
            && [&settings.endpoints[index], &settings.peers[index]].into_iter().all(is_free);
        if is_data_at_fault {
            return self.found_ledger().await;
        }
        sleep(self.backoff().unwrap_or_default()).await;
        Ok(start)
    }

    /// A log of another history is as good as lost, since it will get no vote.
    pub(super) async fn time_until_rescue(&self, histories: &Histories) -> Option<Duration> {
        let (mut all, mut logs) = self.ask_all().await.ok()?;
        histories.leave_out_others(&mut all, &mut logs);
        time_until_rescue(self.file.index(), &all, &logs)
    }

    /// A server that was rejoining may not have caught up, and then the log from before will do.
    async fn usable_data(&self) -> Option<(Data, Checked)> {
        let own_mark = self.folder.marks_on_disk().of(self.file.index());
        let before = self.folder.is_joining().then(|| (self.folder.aside(), 0));
        let candidates = [(self.folder.data(), own_mark)].into_iter().chain(before);
        for (data, mark) in candidates.filter(|(data, _)| data.has_log()) {
            match data.check(&self.file.etcd.prefix, mark).await {
                Ok(checked) if checked.member_id.is_some() => return Some((data, checked)),
                Ok(_) => tracing::warn!("{} had not caught up", data.0.display()),
                Err(error) => tracing::warn!("{error}"),
            }
        }
        self.failures.store(FAILURES_OF_A_BROKEN_DISK, Relaxed);
        None
    }

    fn has_anything_to_rescue(&self) -> bool {
        self.folder.data().has_log() || self.folder.aside().has_log() || self.lock().had_files
    }

    /// Servers that are starting, or electing a leader, get a moment to show that they are there.
    async fn refuse_unless_last(&self, own_end: Option<LogEnd>) -> Result<()> {
        let refuse =
            |why: String| Kind::Invalid.because(format!("--last-survivor is refused: {why}"));
        let (began, index) = (Instant::now(), self.file.index());
        let own = own_end.map(|end| (self.folder.marks().generation, end));
        loop {
            let is_last_round = began.elapsed() > TIME_TO_ELECT;
            let reads = self.others().map(|other| self.has_quorum(other));
            if join_all(reads).await.contains(&true) {
                let why =
                    "the other servers have a quorum. Start this one without it, and it rejoins";
                return Err(refuse(why.into()));
            }
            let (mut is_settled, mut unknown_log) = (true, None);
            for (other, status) in self.others().zip(self.ask_others().await) {
                is_settled &= status.as_ref().is_some_and(|it| it.etcd_pid.is_none());
                let Some(status) = status else { continue };
                let Ok(log) = self.server_clients[other].call(&GetLog {}).await else {
                    unknown_log = Some(server_name(other));
                    continue;
                };
                let (theirs, name) =
                    (log.end.map(|end| (status.generation, end)), server_name(other));
                if theirs > own {
                    return Err(refuse(format!(
                        "{name} has a longer log. Start this server without it. If the servers \
                         then have no quorum, give it to {name}"
                    )));
                }
                if theirs == own && status.is_rescuing && other < index {
                    return Err(refuse(format!("{name} has it too. Start this server without it")));
                }
            }
            match unknown_log {
                None if is_settled || is_last_round => return Ok(()),
                Some(name) if began.elapsed() > TIME_FOR_A_LONGER_LOG => {
                    return Err(refuse(format!(
                        "{name} does not say how long its log is. Stop it"
                    )));
                }
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }

    async fn go_on_from(&self, checked: Checked) -> Result<Start> {
        let log = self.folder.data().log_dir();
        let learner = checked.member_id.filter(|_| self.folder.is_joining());
        run_blocking(move || commit_whole_log(&log, learner).at(&log)).await?;
        let mut flags = self.with_first_members().flags;
        flags.push("--force-new-cluster".into());
        Ok(Start { flags, origin: Origin::ForcedLog, catch_up_to: 0 })
    }

    /// A log that is kept names the address that its member had, which is another if the disk was
    /// another server's or the cluster has moved. The others find and remove members by their addresses.
    pub(super) async fn take_own_address(&self, id: &str) -> Result<()> {
        let index = self.file.index();
        let (etcd, url) = (&self.members[index], &self.file.etcd.peers[index]);
        if etcd.members().await?.iter().any(|it| it.id == id && !it.peer_urls.contains(url)) {
            etcd.move_member(id, url).await?;
        }
        Ok(())
    }

    async fn found_ledger(&self) -> Result<Start> {
        self.folder.set_data_aside().await?;
        self.folder.end_joining();
        self.failures.store(0, Relaxed);
        tracing::warn!(
            "this server has no usable log, so it founds a new ledger and fills it from the stores. \
             Every sweep must be submitted again, by repeating its command; runs that have a result \
             are not repeated"
        );
        let own_url = &self.file.etcd.peers[self.file.index()];
        // etcd derives a cluster's id from its token, and members of the old ledger must not match.
        let token = format!("--initial-cluster-token={:x}", fastrand::u64(..));
        let flags = vec![self.initial_cluster(|url| url == own_url), token];
        Ok(Start { flags, origin: Origin::NewLedger, catch_up_to: 0 })
    }
}

/// How long server `index` waits without a quorum before it goes on alone, if it may at all. It is
/// given every server's status and log, by index.
///
/// A server that rejoins has given up its vote, so one more lost disk can leave half of the voters,
/// which is no quorum. But every commit was made by more than half of them, so the longest log of
/// those that are left has all that was committed.
fn time_until_rescue(index: usize, all: &[PeerStatus], logs: &[Log]) -> Option<Duration> {
    let generation = all[index].generation;
    let servers = || (0..logs.len()).filter(|&server| all[server].generation == generation);
    let has_good_disk = |&server: &usize| logs[server].end.is_some() || logs[server].has_log_aside;
    let joining = servers().filter(|&server| logs[server].is_joining).filter(has_good_disk);
    let able = servers()
        .filter(|&server| !logs[server].is_joining && !is_known_stale(server, all))
        .filter_map(|server| Some((logs[server].end?, Reverse(server))));
    let (end, Reverse(holder)) = able.clone().max()?;
    let marks = servers().flat_map(|server| all[server].high_water_marks.values());

    let is_allowed = holder == index
        && 2 * able.clone().count() <= logs.len() - joining.clone().count()
        && 2 * (able.count() + joining.clone().count()) > logs.len()
        && marks.copied().all(|mark| mark <= end.index)
        && all.iter().all(|server| !server.is_rescuing);
    let is_longest = joining.into_iter().all(|server| logs[server].end <= Some(end));
    is_allowed.then_some(if is_longest { TIME_TO_FIND_A_QUORUM } else { TIME_FOR_A_LONGER_LOG })
}

#[cfg(test)]
mod tests {
    use super::*;

    const EMPTY: Log = Log { end: None, is_joining: false, has_log_aside: false };
    const JOINING: Log = Log { end: None, is_joining: true, has_log_aside: true };

    fn voter(index: u64) -> Log {
        Log { end: Some(LogEnd { term: 2, index }), ..EMPTY }
    }

    fn rescuers(all: &[PeerStatus], logs: &[Log]) -> Vec<usize> {
        let all = &all[..logs.len()];
        (0..logs.len()).filter(|&index| time_until_rescue(index, all, logs).is_some()).collect()
    }

    #[test]
    fn the_longest_log_goes_on_when_half_of_the_voters_are_lost_beside_one_that_rejoins() {
        let all = vec![PeerStatus::default(); 5];
        assert_eq!(rescuers(&all, &[JOINING, EMPTY, voter(30)]), [2]);
        assert_eq!(rescuers(&all, &[voter(20), voter(30), JOINING, EMPTY, EMPTY]), [1]);
        assert_eq!(rescuers(&all, &[voter(30), voter(30), JOINING, EMPTY, EMPTY]), [0]);
    }

    #[test]
    fn nobody_goes_on_unasked_if_a_quorum_is_possible_or_most_disks_are_lost() {
        let all = vec![PeerStatus::default(); 5];
        let empty_and_joining = Log { is_joining: true, ..EMPTY };
        assert!(rescuers(&all, &[JOINING, voter(20), voter(30)]).is_empty());
        assert!(rescuers(&all, &[EMPTY, voter(20), voter(30)]).is_empty());
        assert!(rescuers(&all, &[EMPTY, EMPTY, voter(30)]).is_empty());
        assert!(rescuers(&all, &[empty_and_joining, EMPTY, voter(30)]).is_empty());
        assert!(rescuers(&all, &[voter(30), JOINING, EMPTY, EMPTY, EMPTY]).is_empty());
    }

    #[test]
    fn a_log_of_another_history_is_as_good_as_lost() {
        let mut all = vec![PeerStatus::default(); 3];
        all.iter_mut().for_each(|status| _ = status.high_water_marks.insert(1, 400));
        all[1].high_water_marks.insert(2, 400);
        for other in [voter(400), Log { is_joining: true, has_log_aside: true, ..voter(400) }] {
            let (mut all, mut logs) = (all.clone(), [JOINING, other, voter(30)]);
            assert!(!rescuers(&all, &logs).contains(&2));
            Histories::with_another_at(1).leave_out_others(&mut all, &mut logs);
            assert_eq!(rescuers(&all, &logs), [2]);
        }
    }

    #[test]
    fn a_log_that_lacks_what_some_server_has_seen_committed_does_not_go_on_unasked() {
        let mut all = vec![PeerStatus::default(); 3];
        all[0].high_water_marks.insert(1, 31);
        assert!(rescuers(&all, &[JOINING, EMPTY, voter(30)]).is_empty());
    }
}
