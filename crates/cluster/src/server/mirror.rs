//! A server's copy of what is live in the ledger, kept by a watch.
//!
//! It may lag, so it only ever suggests: which run to hand out, which attempt to look at. The
//! transaction that follows decides.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{sleep, timeout};

use super::Server;
use super::builds::Builds;
use super::queue::Queue;
use super::rendezvous::RendezvousSlots;
use crate::api::{ServerStatus, WorkerStatus};
use crate::config::server_name;
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Op, Range};
use crate::ledger::{GcRevision, LEASE, keys};
use crate::record::{Era, Unheard};
use crate::{Hash, WorkerId};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A server writes a heartbeat to etcd, and sees it again through its own watch. If it has seen
/// none for this long, it sends its callers to another server.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A request that falls further behind may miss its own probe, and is then sent again.
const MAX_UNREAD_PROBES: usize = 1024;

#[derive(Default)]
pub(super) struct Mirror {
    pub queue: Queue,
    pub rendezvous_slots: RendezvousSlots,
    pub workers: HashMap<WorkerId, WorkerStatus>,
    /// By index.
    pub servers: BTreeMap<usize, ServerStatus>,
    pub machines: BTreeMap<usize, String>,
    pub unheard: Unheard,
    pub era: Option<Era>,
    pub disputed: BTreeSet<Hash>,
    pub gc_revision: GcRevision,
    builds: Builds,
    /// Why this server was refused when the watch began, if it was.
    refusal: Option<String>,
    last_own_heartbeat: Option<Instant>,
    /// Passes on each [`keys::PROBE`], for as long as the watch lasts.
    probes: Option<broadcast::Sender<u64>>,
    /// Why the last heartbeat failed.
    last_error: Option<crate::Error>,
    /// Why the ledger is not being followed.
    watch_error: Option<crate::Error>,
}

impl Mirror {
    fn apply(&mut self, entry: &Entry, is_gone: bool) -> Result<()> {
        self.builds.apply(entry)?;
        let is_in = |folder| entry.key.starts_with(folder);
        if is_in(keys::PENDING_RUNS) {
            let pending_run = (!is_gone).then(|| entry.parse()).transpose()?;
            self.queue.set(entry.key_part(2)?, pending_run);
        } else if is_in(keys::WORKERS) && is_gone {
            self.workers.remove(&WorkerId(entry.key_part(2)?));
        } else if is_in(keys::WORKERS) {
            self.workers.insert(WorkerId(entry.key_part(2)?), entry.parse()?);
        } else if is_in(keys::SERVERS) && is_gone {
            self.servers.remove(&entry.key_part(2)?);
        } else if is_in(keys::SERVERS) {
            self.servers.insert(entry.key_part(2)?, entry.parse()?);
        } else if is_in(keys::MACHINES) {
            self.machines.insert(entry.key_part(2)?, entry.parse()?);
        } else if is_in(keys::UNHEARD) && is_gone {
            self.unheard.remove(&entry.key_part(2)?);
        } else if is_in(keys::UNHEARD) {
            self.unheard.insert(entry.key_part(2)?, entry.parse()?);
        } else if is_in(keys::ERA) {
            self.era = (!is_gone).then(|| entry.parse()).transpose()?;
        } else if is_in(keys::DISPUTED) && is_gone {
            self.disputed.remove(&entry.key_part(2)?);
        } else if is_in(keys::DISPUTED) {
            self.disputed.insert(entry.key_part(2)?);
        } else if is_in(keys::RENDEZVOUS) {
            self.rendezvous_slots.set((!is_gone).then(|| entry.parse()).transpose()?);
        } else if is_in(keys::GC_REVISION) {
            self.gc_revision = GcRevision(entry.revision);
        } else if let Some(probes) = self.probes.as_ref().filter(|_| is_in(keys::PROBE) && !is_gone)
        {
            _ = probes.send(entry.parse()?);
        }
        Ok(())
    }
}

impl Server {
    pub(super) fn check_health(&self) -> Result<()> {
        self.check_admission().and_then(|()| self.check_quorum())
    }

    /// Gives the `answer` only if it came from the ledger that this server has caught up with.
    ///
    /// A team's etcd can be restored before the server notices that its watch has broken. So the watch
    /// that was there before the answer was read must deliver a probe that is written after it.
    pub(super) async fn if_ledger_is_followed<T>(
        &self,
        answer: impl Future<Output = T>,
    ) -> Result<T> {
        if self.file.runs_etcd() {
            return Ok(answer.await);
        }
        let name = server_name(self.file.index());
        let lost_sight =
            || Kind::Unavailable.because(format!("{name} has lost sight of the ledger"));
        let probes = self.mirror().probes.as_ref().map(broadcast::Sender::subscribe);
        let mut probes = probes.ok_or_else(lost_sight)?;
        let (answer, probe) = (answer.await, fastrand::u64(..));
        self.ledger.etcd.apply(&[Op::put(keys::PROBE.into(), &probe)]).await?;
        let is_seen = async {
            loop {
                match probes.recv().await {
                    Ok(seen) if seen == probe => return true,
                    Ok(_) | Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return false,
                }
            }
        };
        let is_seen = timeout(HEARTBEAT_TIMEOUT, is_seen).await.unwrap_or(false);
        is_seen.then_some(answer).ok_or_else(lost_sight)
    }

    /// Fails if this server is not of the cluster's build.
    pub(super) fn check_admission(&self) -> Result<()> {
        self.mirror().refusal.as_ref().map_or(Ok(()), |why| Err(Kind::Unavailable.because(why)))
    }

    /// As [`Self::check_admission`], but from the ledger itself, since the mirror may lag.
    pub(super) async fn confirm_admission(&self) -> Result<()> {
        let etcd = &self.ledger.etcd;
        match Builds::read(etcd).await?.refusal(self.file.index()) {
            Some(why) if !self.member.is_only_voter(etcd).await? => {
                Err(Kind::Unavailable.because(why))
            }
            _ => Ok(()),
        }
    }

    /// A heartbeat that comes back shows that etcd has a quorum, takes writes, and that the mirror has
    /// caught up with it.
    fn check_quorum(&self) -> Result<()> {
        let mirror = self.mirror();
        if mirror.last_own_heartbeat.is_some_and(|seen| seen.elapsed() < HEARTBEAT_TIMEOUT) {
            return Ok(());
        }
        let name = server_name(self.file.index());
        let last_error = mirror.last_error.as_ref().or(mirror.watch_error.as_ref());
        let last_error = last_error.map(|it| it.message.clone());
        let why = self.member.peer_status().waiting_because.or(last_error);
        let why = why.map(|it| format!(" ({it})")).unwrap_or_default();
        Err(Kind::Unavailable.because(format!("{name} has no quorum, or is catching up{why}")))
    }

    pub(super) async fn send_heartbeats(&self) {
        let mut lease = None;
        loop {
            let last_error = self.send_heartbeat(&mut lease).await.err();
            let is_healthy = last_error.is_none() && self.check_quorum().is_ok();
            self.mirror().last_error = last_error;
            sleep(if is_healthy { HEARTBEAT_INTERVAL } else { RETRY_AFTER }).await;
        }
    }

    async fn send_heartbeat(&self, lease: &mut Option<i64>) -> Result<()> {
        let (etcd, index) = (&self.ledger.etcd, self.file.index());
        let held = match *lease {
            Some(held) if etcd.renew_lease(held).await? => held,
            _ => *lease.insert(etcd.grant_lease(LEASE).await?),
        };
        if self.check_health().is_err() {
            self.lacking().forget();
        }
        let peer_status = self.member.peer_status();
        let status = ServerStatus {
            name: server_name(index),
            url: self.url().to_owned(),
            build: fabric_study::BUILD.into(),
            machine: self.machine.clone(),
            pid: std::process::id(),
            etcd_pid: peer_status.etcd_pid,
            is_leader: peer_status.is_leader,
            room_bytes: self.store.room_bytes().unwrap_or(0),
            is_full: self.store.is_full(),
            repaired: self.repaired.load(Relaxed),
            lacking: self.lacking().count,
            unobtainable: self.unobtainable.load(Relaxed),
            unnamed: self.unnamed.load(Relaxed),
        };
        let machine = Op::put(format!("{}{index}", keys::MACHINES), &self.machine);
        let build = Op::put(format!("{}{index}", keys::BUILDS), &fabric_study::BUILD);
        etcd.apply(&[build, machine, Op::put_for(held, self.own_key(), &status)]).await
    }

    fn own_key(&self) -> String {
        format!("{}{}", keys::SERVERS, self.file.index())
    }

    /// The ledger that comes back after a watch has broken may be an older one, or another. So the
    /// server is unhealthy from that moment, until it has caught up and read the mirror afresh.
    pub(super) async fn follow_ledger(&self) {
        loop {
            let watch_error = self.watch().await.err();
            self.lacking().forget();
            {
                let mut mirror = self.mirror();
                if mirror.last_own_heartbeat.is_some() {
                    tracing::warn!("lost sight of the ledger");
                }
                (mirror.last_own_heartbeat, mirror.watch_error) = (None, watch_error);
                mirror.probes = None;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// It also ends when this server is admitted or refused. One that is refused leaves the ledger
    /// and its store as they are, since another build may record things otherwise.
    async fn watch(&self) -> Result<()> {
        let (etcd, live, own_key) = (&self.ledger.etcd, Range::under(keys::LIVE), self.own_key());
        let refusal = Builds::read(etcd).await?.refusal(self.file.index());
        // The servers that a rescue has removed have no say until they are heard from again.
        let is_alone = self.member.is_only_voter(etcd).await?;
        let refusal = refusal.filter(|_| !is_alone);
        if refusal.is_none() {
            self.member.vouch_for(etcd).await?;
            self.be_heard(self.catch_up()).await?;
        }
        let page = etcd.whole_range(live.clone()).await?;
        let mut fresh = Mirror { refusal, ..Mirror::default() };
        page.entries.iter().try_for_each(|entry| fresh.apply(entry, false))?;
        if is_alone {
            fresh.builds = Builds::default();
        }
        fresh.probes = Some(broadcast::Sender::new(MAX_UNREAD_PROBES));
        *self.mirror() = fresh;
        let mut watch = etcd.watch(&live, page.revision()).await?;
        while let Some(events) = watch.next().await? {
            let mut mirror = self.mirror();
            for event in events {
                mirror.apply(&event.entry, event.is_deletion())?;
                if event.entry.key == own_key && !event.is_deletion() {
                    // After a pause, a heartbeat from before it can arrive before the next is sent.
                    let previous = mirror.last_own_heartbeat.replace(Instant::now());
                    if previous.is_some_and(|seen| seen.elapsed() >= HEARTBEAT_TIMEOUT) {
                        self.lacking().forget();
                    }
                    self.has_served.store(true, Relaxed);
                }
            }
            if mirror.builds.refusal(self.file.index()) != mirror.refusal {
                mirror.last_own_heartbeat = None;
                break;
            }
            self.mirror_changed.notify_one();
        }
        Ok(())
    }
}
