//! Ends an etcd that is running, but is damaged, hung, left behind, at odds with the others or without a possible quorum.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::histories::Histories;
use super::{FAILURES_OF_A_BROKEN_DISK, Member, Origin, QUORUM_KEY, Start};
use crate::config::server_name;
use crate::etcd::Etcd;

const INTERVAL: Duration = Duration::from_secs(1);
/// No round counts for more, since the whole server may have been paused in it.
const MAX_ROUND: Duration = Duration::from_secs(5);
/// It is doubled each time that it runs out, since a large database is slow to load.
const TIME_TO_ANSWER_PEERS: Duration = Duration::from_secs(30);
const TIME_TO_FOLLOW_A_QUORUM: Duration = Duration::from_secs(20);
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(5);
/// Reading the ledger through is followed by a pause this many times as long.
const PAUSE_FACTOR: u32 = 20;

/// Why etcd is no longer running.
pub(super) enum Ending {
    /// It ended of itself, was killed, or could not be started.
    Exit(String),
    /// It was ended, since it is of no use.
    Failure(String),
    /// No quorum is possible, and this server is the one to go on from its log.
    Stranded,
}

impl Ending {
    pub fn is_exit(&self) -> bool {
        matches!(self, Self::Exit(_))
    }
}

impl Member {
    /// Returns when etcd must be ended. `ledger` is the client through which this server reads it.
    pub(super) async fn watch_over(&self, start: &Start, ledger: &Etcd) -> Ending {
        let scrub = async {
            loop {
                let began = Instant::now();
                let is_read = ledger.verify_own_copy().await.is_ok();
                let pause = if is_read { began.elapsed() * PAUSE_FACTOR } else { Duration::ZERO };
                sleep(pause.max(MIN_SCRUB_INTERVAL)).await;
            }
        };
        tokio::select! {
            biased;
            () = ledger.until_damage_is_read() => {
                Ending::Failure("etcd was ended, since its database is damaged".into())
            }
            ending = self.until_stuck(start, ledger) => ending,
            never = scrub => never,
        }
    }

    async fn until_stuck(&self, start: &Start, own: &Etcd) -> Ending {
        let peer_url = &self.file.etcd.peers[self.file.index()];
        let [mut silent, mut left_behind, mut stranded] = [Duration::ZERO; 3];
        let (mut histories, mut last_mark) = (Histories::default(), 0);
        loop {
            let began = Instant::now();
            sleep(INTERVAL).await;
            let (read, answers_peers) =
                tokio::join!(own.get(QUORUM_KEY.into()), own.answers_at(peer_url));
            let (others, status) = (self.ask_others().await, self.peer_status());
            let is_superseded = others.iter().flatten().any(|it| it.generation > status.generation);
            let quorum = match read.is_err() || is_superseded {
                true => self.quorum_of_others(&others).await,
                false => None,
            };
            let later =
                quorum.filter(|it| it.generation > status.generation && !status.is_rescuing);
            if let Some(later) = later {
                let name = server_name(later.server);
                return Ending::Failure(format!("etcd was ended, since {name} has a later ledger"));
            }
            if read.is_ok() && self.is_outvoted(&others).await {
                let why = "etcd was ended, since its database differs from those of the others";
                return Ending::Failure(why.into());
            }
            // A learner makes no linearizable read, and may have gigabytes to copy.
            let is_learner = start.origin == Origin::Others && self.folder.is_joining();
            // Members of two histories can confirm each other's reads, but commit nothing more.
            let marks = self.folder.marks();
            let mark = marks.of(self.file.index());
            let is_stalled = std::mem::replace(&mut last_mark, mark) == mark;
            histories = match is_stalled && answers_peers && !is_learner && !status.is_rescuing {
                true => self.compare_histories(status.generation, &others, &histories).await,
                false => Histories::default(),
            };
            if histories.must_wait(&marks).is_some() {
                return Ending::Failure("etcd was ended, since its log has another history".into());
            }
            let patience = match read.is_err() && quorum.is_none() {
                true => self.time_until_rescue(&histories).await,
                false => None,
            };

            let round = began.elapsed().min(MAX_ROUND);
            let count = |so_far, holds| if holds { so_far + round } else { Duration::ZERO };
            silent = count(silent, read.is_err() && !answers_peers);
            left_behind = count(left_behind, read.is_err() && quorum.is_some() && !is_learner);
            stranded = count(stranded, patience.is_some());

            if silent > TIME_TO_ANSWER_PEERS * 2_u32.saturating_pow(self.hangs.load(Relaxed)) {
                self.hangs.fetch_add(1, Relaxed);
                self.failures.fetch_max(FAILURES_OF_A_BROKEN_DISK, Relaxed);
                return Ending::Failure("etcd was ended, since it answers nobody".into());
            }
            if left_behind > TIME_TO_FOLLOW_A_QUORUM {
                let why = "etcd was ended, since it does not follow the others' quorum";
                return Ending::Failure(why.into());
            }
            if patience.is_some_and(|patience| stranded > patience) {
                return Ending::Stranded;
            }
        }
    }
}
