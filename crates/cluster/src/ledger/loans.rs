//! The runs whose cores other runs have borrowed.
//!
//! Servers that decided at the same moment would each take a core from the same owner. So a change is made only
//! by a server that has seen the one before.

use serde::{Deserialize, Serialize};

use super::{Ledger, keys};
use crate::error::Result;
use crate::etcd::{Guard, Op};
use crate::{Hash, WorkerId};

/// Those of one worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loans {
    /// The worker's claim that brought the last of them.
    pub claim: u64,
    pub runs: Vec<Loan>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Loan {
    /// The lender.
    pub run: Hash,
    /// The sampled run whose helper has its core, if a helper has.
    pub for_windows_of: Option<Hash>,
    /// The run that waits for its memory, if one does.
    pub awaited_by: Option<Hash>,
}

impl Ledger {
    /// Returns false if any worker's have changed since the revision that was `seen`, or if this one has gone.
    pub async fn put_loans(&self, worker: WorkerId, loans: &Loans, seen: i64) -> Result<bool> {
        let last = || keys::LAST_LOAN.to_owned();
        let guards = [Guard::Unchanged(last(), seen), Guard::Present(keys::worker(worker))];
        let ops = [Op::put(keys::loans(worker), loans), Op::put(last(), &worker)];
        Ok(self.etcd.transact(&guards, &ops).await?.is_some())
    }
}
