//! The rendezvous of the one split run that is waiting for followers. Its key has a lease of its
//! own, so a leader that dies or hangs meanwhile blocks the queue only until that lease expires.

use super::{Fence, LEASE, Ledger, keys};
use crate::AttemptId;
use crate::api::Rendezvous;
use crate::error::{Error, Kind, Result};
use crate::etcd::{Guard, Op};

impl Ledger {
    /// What opens a rendezvous within another change, and fails that change if one is open already.
    pub async fn open_rendezvous(&self, rendezvous: &Rendezvous) -> Result<(Fence, Op)> {
        let fence = Fence { guard: Guard::Unchanged(keys::RENDEZVOUS.into(), 0), broken: taken() };
        Ok((fence, self.put_rendezvous(rendezvous).await?))
    }

    pub async fn renew_rendezvous(&self, rendezvous: &Rendezvous) -> Result<()> {
        let guard = self.own_rendezvous_guard(rendezvous.attempt).await?.ok_or_else(taken)?;
        let is_renewed = self
            .etcd
            .transact(&[guard], &[self.put_rendezvous(rendezvous).await?])
            .await?
            .is_some();
        if is_renewed { Ok(()) } else { Err(taken()) }
    }

    pub async fn close_rendezvous(&self, attempt: AttemptId) -> Result<()> {
        if let Some(guard) = self.own_rendezvous_guard(attempt).await? {
            self.etcd.transact(&[guard], &[Op::delete(keys::RENDEZVOUS.into())]).await?;
        }
        Ok(())
    }

    /// A guard that nothing has changed, unless the rendezvous is another attempt's.
    async fn own_rendezvous_guard(&self, attempt: AttemptId) -> Result<Option<Guard>> {
        let revision = match self.etcd.get(keys::RENDEZVOUS.into()).await? {
            Some(entry) if entry.parse::<Rendezvous>()?.attempt != attempt => return Ok(None),
            entry => entry.map_or(0, |entry| entry.revision),
        };
        Ok(Some(Guard::Unchanged(keys::RENDEZVOUS.into(), revision)))
    }

    async fn put_rendezvous(&self, rendezvous: &Rendezvous) -> Result<Op> {
        Ok(Op::put_for(self.etcd.grant_lease(LEASE).await?, keys::RENDEZVOUS.into(), rendezvous))
    }
}

fn taken() -> Error {
    Kind::Unavailable.because("another run is gathering its workers")
}
