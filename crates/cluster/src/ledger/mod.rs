//! The ledger: the leases, and who is attempting which run. It is in etcd, and may be lost at any
//! time. The runs that were under way are then begun again, from their checkpoints.

pub(crate) mod keys;
mod loans;
mod rendezvous;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use loans::{Loan, Loans};

use crate::api::{OfferWindows, RequestId, WorkerStatus};
use crate::batcher::{Batcher, Load};
use crate::catalog::Sealed;
use crate::error::{Error, Kind, Result};
use crate::etcd::{Entry, Etcd, Guard, Op};
use crate::{Hash, RunRecord, ServerFile, WorkerId};

/// The version of the ledger's keys and values. It is in every key, so versions never meet.
pub(crate) const VERSION: u32 = 2;
/// Leases hardly age during an election. So losing a worker along with etcd's leader takes an
/// election and then this long to notice, and work must resume within 15 s.
pub(crate) const LEASE: Duration = Duration::from_secs(8);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Ledger {
    pub etcd: Arc<Etcd>,
    renewals: Arc<Batcher<WorkerId, ()>>,
}

/// A run's entry as it was read. It is replaced only if nobody else has replaced it since.
pub(crate) struct Slot {
    pub key: Hash,
    pub run: Option<RunRecord>,
    revision: i64,
}

/// Something besides the run that a change depends on.
pub(crate) struct Fence {
    guard: Guard,
    broken: Error,
}

impl Fence {
    /// A lease is not a lock: its holder may stall at any point. So the transaction itself checks
    /// that the lease holds.
    pub fn leased(worker: WorkerId) -> Self {
        Self { guard: Guard::Present(keys::worker(worker)), broken: lease_ran_out() }
    }
}

impl Ledger {
    /// A request that was meant for another `generation` of etcd finds none of this one's keys.
    pub fn new(file: &ServerFile, generation: u64, load: &Load) -> Result<Self> {
        let prefix = format!("{}v{VERSION}/{generation:x}/", file.etcd.prefix);
        let etcd = Etcd::new(file.http_for_etcd()?, file.own_etcd_endpoints(), &prefix);
        let renewals = Batcher::new(|| RENEWAL_INTERVAL, |workers| workers.len());
        Ok(Self { etcd: etcd.paced_by(load).into(), renewals })
    }

    pub async fn slots(&self, runs: &[Hash]) -> Result<Vec<Slot>> {
        let entries = self.etcd.get_each(runs.iter().map(|&run| keys::run(run)).collect()).await?;
        runs.iter().zip(entries).map(|(&run, entry)| slot(run, entry)).collect()
    }

    pub async fn slot(&self, run: Hash) -> Result<Slot> {
        slot(run, self.etcd.get_in_batch(keys::run(run)).await?)
    }

    /// Writes a run's entry and does `ops`. Returns the new slot, or `None` if the old one has changed.
    pub async fn put(
        &self,
        slot: &Slot,
        run: RunRecord,
        fences: &[Fence],
        mut ops: Vec<Op>,
    ) -> Result<Option<Slot>> {
        let guards = fences.iter().map(|fence| fence.guard.clone()).chain([slot.guard()]);
        ops.push(Op::put(keys::run(slot.key), &run));
        if let Some(revision) = self.etcd.transact_in_batch(guards.collect(), ops).await? {
            return Ok(Some(Slot { key: slot.key, run: Some(run), revision }));
        }
        for fence in fences {
            if self.etcd.transact_in_batch(vec![fence.guard.clone()], Vec::new()).await?.is_none() {
                return Err(fence.broken.clone());
            }
        }
        Ok(None)
    }

    /// Does nothing if the slot has changed.
    pub async fn clear(&self, slot: &Slot) -> Result<()> {
        let ops = [keys::run, keys::ending, keys::offer].map(|key| Op::delete(key(slot.key)));
        self.etcd.transact_in_batch(vec![slot.guard()], ops.into()).await.map(drop)
    }

    /// Does nothing if the run has left the ledger.
    pub async fn put_offer(&self, offer: &OfferWindows) -> Result<()> {
        let (run, key) = (offer.attempt.run, keys::offer(offer.attempt.run));
        let op = Op::put(key, offer);
        self.etcd.transact_in_batch(vec![Guard::Present(keys::run(run))], vec![op]).await.map(drop)
    }

    pub async fn ending(&self, run: Hash) -> Result<Option<Sealed>> {
        let text =
            self.etcd.get(keys::ending(run)).await?.map(|entry| entry.parse()).transpose()?;
        Ok(text.and_then(Sealed::parse))
    }

    pub async fn register_worker(&self, status: &WorkerStatus) -> Result<WorkerId> {
        let worker = WorkerId((RequestId::default().0 >> 1) as i64);
        let put = Op::put(keys::worker(worker), status);
        self.etcd.transact_in_batch(Vec::new(), vec![put]).await.map(|_| worker)
    }

    pub async fn put_worker_status(&self, worker: WorkerId, status: &WorkerStatus) -> Result<()> {
        let Fence { guard, broken } = Fence::leased(worker);
        let put = Op::put(keys::worker(worker), status);
        self.etcd.transact_in_batch(vec![guard], vec![put]).await?.map(drop).ok_or(broken)
    }

    /// Tells every server that a worker is alive. That does not bring back a lease which has ended.
    pub async fn renew(&self, worker: WorkerId) -> Result<()> {
        let etcd = self.etcd.clone();
        let write = move |workers: Vec<WorkerId>| {
            let (etcd, put) = (etcd.clone(), Op::put(keys::RENEWED.into(), &workers));
            async move { etcd.apply(&[put]).await.map(|()| vec![(); workers.len()]) }
        };
        self.renewals.add(worker, write).await
    }

    pub async fn end_lease(&self, worker: WorkerId) -> Result<()> {
        let ops = [keys::worker, keys::loans].map(|key| Op::delete(key(worker)));
        self.etcd.transact_in_batch(Vec::new(), ops.into()).await.map(drop)
    }

    pub async fn worker(&self, worker: WorkerId) -> Result<WorkerStatus> {
        self.etcd.get_in_batch(keys::worker(worker)).await?.ok_or_else(lease_ran_out)?.parse()
    }
}

impl Slot {
    fn guard(&self) -> Guard {
        Guard::Unchanged(keys::run(self.key), self.revision)
    }
}

fn slot(key: Hash, entry: Option<Entry>) -> Result<Slot> {
    let run = entry.as_ref().map(Entry::parse).transpose()?;
    Ok(Slot { key, run, revision: entry.map_or(0, |entry| entry.revision) })
}

fn lease_ran_out() -> Error {
    Kind::Gone.because("the worker's lease ran out")
}
