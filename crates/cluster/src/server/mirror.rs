//! A server's copy of the ledger, kept by a watch, and the queue that follows from it and the catalog.
//!
//! It may lag, so it only ever suggests: which run to hand out, which attempt to look at. The
//! transaction that follows decides.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::leases::Leases;
use super::offers::Offer;
use super::paces::Paces;
use super::queue::{PendingRun, Queue};
use super::rendezvous::RendezvousSlots;
use super::shares::Lent;
use super::sizes::Departures;
use super::{Server, lock};
use crate::api::{ServerStatus, WorkerStatus};
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Op, Range};
use crate::ledger::{LEASE, Ledger, keys};
use crate::members::server_name;
use crate::replica::Boot;
use crate::{Hash, WorkerId};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A server writes a heartbeat to etcd, and sees it again through its own watch. If it has seen
/// none for this long, it sends its callers to another server.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The server that ends a run gets this long to clear its entry, before the others do.
const TIME_TO_CLEAR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Mirror {
    pub queue: Queue,
    pub rendezvous_slots: RendezvousSlots,
    pub workers: HashMap<WorkerId, WorkerStatus>,
    pub departures: Departures,
    pub lent: Lent,
    pub paces: Paces,
    pub leases: Leases,
    /// By run.
    pub offers: BTreeMap<Hash, Offer>,
    /// By index.
    pub servers: BTreeMap<usize, ServerStatus>,
    /// The catalog's time when the watch began.
    pub began_at: i64,
    /// The runs that have entries, and when each was last written.
    attempted: HashMap<Hash, (PendingRun, Instant)>,
    /// The runs for which the queue is out of date.
    changed_runs: BTreeSet<Hash>,
    /// The reading of the store whose catalog the queue follows.
    boot: Option<Boot>,
    last_own_heartbeat: Option<Instant>,
    /// Why the last heartbeat failed.
    last_error: Option<crate::Error>,
    /// Why the ledger is not being followed.
    watch_error: Option<crate::Error>,
}

impl Mirror {
    pub fn attempted(&self) -> Vec<Hash> {
        self.attempted.keys().copied().collect()
    }

    pub fn running(&self) -> BTreeSet<Hash> {
        self.queue.attempts().map(|id| id.run).collect()
    }

    /// The runs whose entries should have left the ledger.
    pub fn left_over(&self) -> Vec<Hash> {
        let left_over = self.attempted.iter().filter(|&(&run, (entry, written))| {
            (entry.is_ending || !self.queue.has(run)) && written.elapsed() > TIME_TO_CLEAR
        });
        left_over.map(|(&run, _)| run).collect()
    }

    pub fn note_worker(&mut self, worker: WorkerId, status: WorkerStatus) {
        self.paces.note(&status.pace);
        self.workers.insert(worker, status);
    }

    fn apply(&mut self, entry: &Entry, is_gone: bool) -> Result<()> {
        let is_in = |folder| entry.key.starts_with(folder);
        if is_in(keys::RUNS) {
            let key = entry.key_part(2)?;
            self.changed_runs.insert(key);
            self.attempted.remove(&key);
            if !is_gone {
                let run = PendingRun::after(&entry.parse()?);
                self.attempted.insert(key, (run, Instant::now()));
            }
        } else if is_in(keys::WORKERS) && is_gone {
            let worker = WorkerId(entry.key_part(2)?);
            if let Some(status) = self.workers.remove(&worker) {
                self.departures.note(status.memory_bytes, Instant::now());
            }
            self.leases.end(worker);
        } else if is_in(keys::WORKERS) {
            let worker = WorkerId(entry.key_part(2)?);
            self.note_worker(worker, entry.parse()?);
            self.leases.begin(worker, Instant::now());
        } else if is_in(keys::RENEWED) && !is_gone {
            for worker in entry.parse::<Vec<WorkerId>>()? {
                self.leases.renew(worker, Instant::now());
            }
        } else if is_in(keys::SERVERS) && is_gone {
            self.servers.remove(&entry.key_part(2)?);
        } else if is_in(keys::SERVERS) {
            self.servers.insert(entry.key_part(2)?, entry.parse()?);
        } else if is_in(keys::OFFERS) {
            let run = entry.key_part(2)?;
            let earlier = self.offers.remove(&run);
            if !is_gone {
                self.offers.insert(run, Offer::after(earlier, entry.parse()?));
            }
        } else if is_in(keys::LOANS) && is_gone {
            self.lent.by_worker.remove(&WorkerId(entry.key_part(2)?));
        } else if is_in(keys::LOANS) {
            self.lent.by_worker.insert(WorkerId(entry.key_part(2)?), entry.parse()?);
        } else if is_in(keys::LAST_LOAN) {
            self.lent.revision = if is_gone { 0 } else { entry.revision };
        } else if is_in(keys::RENDEZVOUS) {
            self.rendezvous_slots.set((!is_gone).then(|| entry.parse()).transpose()?);
        }
        Ok(())
    }
}

impl Server {
    /// Fails unless this server has caught up, is in touch with most stores, and follows a ledger. A
    /// heartbeat that comes back shows that etcd has a quorum, and takes writes.
    pub(super) fn check_health(&self) -> Result<()> {
        self.check_store()?;
        let mirror = self.mirror();
        let replica = self.replica();
        let is_followed = mirror.boot == Some(replica.standing().boot)
            && mirror.last_own_heartbeat.is_some_and(|seen| seen.elapsed() < HEARTBEAT_TIMEOUT);
        let why = match replica.check(self.uptime()) {
            Ok(()) if is_followed => return Ok(()),
            Ok(()) => {
                let last_error = mirror.last_error.as_ref().or(mirror.watch_error.as_ref());
                let last_error = last_error.map(|it| it.message.clone());
                lock(&self.member).trouble.clone().or(last_error)
            }
            Err(why) => Some(why),
        };
        let why = why.map(|it| format!(" ({it})")).unwrap_or_default();
        let name = server_name(self.file.index());
        Err(Kind::Unavailable.because(format!("{name} has no quorum, or is catching up{why}")))
    }

    /// Brings the queue up to date with the catalog and the mirror.
    pub(super) fn refresh_queue(&self) {
        let mirror = &mut *self.mirror();
        let mut replica = self.replica();
        if mirror.boot != Some(replica.standing().boot) {
            return;
        }
        let mut changed = replica.catalog.take_changed_runs();
        changed.append(&mut mirror.changed_runs);
        for &run in &changed {
            let wanted_by = replica.catalog.run(run).map(|entry| entry.wanted_by.clone());
            let pending_run = wanted_by.filter(|it| !it.is_empty()).map(|wanted_by| {
                let attempted = mirror.attempted.get(&run).map(|it| it.0.clone());
                PendingRun { wanted_by, ..attempted.unwrap_or_default() }
            });
            mirror.queue.set(run, pending_run);
        }
        if !changed.is_empty() {
            self.mirror_changed.notify_one();
        }
    }

    pub(super) async fn send_heartbeats(&self) {
        let (mut lease, mut ledgers) = (None, self.ledger.subscribe());
        loop {
            if self.check_health().is_err() {
                self.lacking().forget();
            }
            let began = Instant::now();
            tokio::select! {
                sent = self.send_heartbeat(&mut lease) => self.mirror().last_error = sent.err(),
                _ = ledgers.changed() => lease = None,
            }
            let is_healthy = self.mirror().last_error.is_none();
            self.admission.adapt(is_healthy.then(|| began.elapsed()));
            let is_healthy = is_healthy && self.check_health().is_ok();
            sleep(if is_healthy { HEARTBEAT_INTERVAL } else { RETRY_AFTER }).await;
        }
    }

    async fn send_heartbeat(&self, lease: &mut Option<i64>) -> Result<()> {
        self.replica().check(self.uptime()).map_err(|why| Kind::Unavailable.because(why))?;
        let etcd = &self.ledger()?.etcd;
        let held = match *lease {
            Some(held) if etcd.renew_lease(held).await? => held,
            _ => *lease.insert(etcd.grant_lease(LEASE).await?),
        };
        let (etcd_pid, is_leader) = {
            let member = lock(&self.member);
            (member.pid, member.is_leader)
        };
        let largest_worker_bytes = self.mirror().largest_worker_seen();
        let status = ServerStatus {
            name: server_name(self.file.index()),
            url: self.url(),
            build: fabric_study::BUILD.into(),
            machine: self.machine.clone(),
            pid: std::process::id(),
            etcd_pid,
            is_leader,
            room_bytes: self.store.room_bytes().unwrap_or(0),
            members_version: self.members_version(),
            is_full: self.store.is_full(),
            is_nearly_full: self.store.is_nearly_full(),
            repaired: self.repaired.load(Relaxed),
            lacking: self.lacking().count,
            unobtainable: self.unobtainable.load(Relaxed),
            unnamed: self.unnamed.load(Relaxed),
            largest_worker_bytes,
        };
        etcd.apply(&[Op::put_for(held, self.own_key(), &status)]).await
    }

    fn own_key(&self) -> String {
        format!("{}{}", keys::SERVERS, self.file.index())
    }

    /// The ledger that comes back after a watch has broken may be an older one, or another. So the
    /// server is unhealthy from that moment, until it has read the mirror afresh.
    pub(super) async fn follow_ledger(&self) {
        let mut ledgers = self.ledger.subscribe();
        loop {
            let ledger = ledgers.borrow_and_update().clone();
            if let Some(ledger) = ledger {
                tokio::select! {
                    watched = self.watch(&ledger) => self.mirror().watch_error = watched.err(),
                    _ = ledgers.changed() => {}
                }
            }
            self.lacking().forget();
            if self.mirror().last_own_heartbeat.take().is_some() {
                tracing::warn!("lost sight of the ledger");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn watch(&self, ledger: &Ledger) -> Result<()> {
        let (live, own_key) = (Range::under(keys::LIVE), self.own_key());
        let boot = self.replica().standing().boot;
        self.read_for_query().await?;
        self.record_trust().await?;
        self.take_in_unrecorded_results().await?;
        let is_first = self.mirror().boot.is_none();
        let recalled = if is_first { self.recall_largest_worker().await } else { None };
        let page = ledger.etcd.whole_range(live.clone()).await?;
        let mut fresh = Mirror { boot: Some(boot), ..Mirror::default() };
        page.entries.iter().try_for_each(|entry| fresh.apply(entry, false))?;
        {
            let mut mirror = self.mirror();
            let catalog = &self.replica().catalog;
            let wanted = catalog.runs_from(Hash::MIN).filter(|(_, it)| !it.wanted_by.is_empty());
            fresh.changed_runs.extend(wanted.map(|(run, _)| run));
            fresh.began_at = catalog.time();
            // In a new ledger every worker must join again, and a small one may be first.
            fresh.departures = std::mem::take(&mut mirror.departures);
            for bytes in mirror.workers.values().map(|it| it.memory_bytes).chain(recalled) {
                fresh.departures.note(bytes, Instant::now());
            }
            *mirror = fresh;
        }
        self.refresh_queue();
        let mut watch = ledger.etcd.watch(&live, page.revision()).await?;
        while let Some(events) = watch.next().await? {
            if self.replica().standing().boot != boot {
                break;
            }
            for event in events {
                let mut mirror = self.mirror();
                mirror.apply(&event.entry, event.is_deletion())?;
                if event.entry.key == own_key && !event.is_deletion() {
                    mirror.leases.note_own_heartbeat(Instant::now());
                    // After a pause, a heartbeat from before it can arrive before the next is sent.
                    let previous = mirror.last_own_heartbeat.replace(Instant::now());
                    if previous.is_some_and(|seen| seen.elapsed() >= HEARTBEAT_TIMEOUT) {
                        self.lacking().forget();
                    }
                }
            }
            self.refresh_queue();
            self.mirror_changed.notify_one();
        }
        Ok(())
    }
}
