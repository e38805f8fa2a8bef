//! Many reads, or many transactions, in one request. etcd spends far more on a request than on a key.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::json;

use super::{Entry, Etcd, Guard, MAX_OPS_IN_A_GROUP, Op, wire};
use crate::batcher::{Batcher, Load};
use crate::error::Result;

/// etcd takes requests of 1.5 MiB, unless it is told otherwise.
const MAX_BATCH_BYTES: usize = 512 << 10;

pub(super) struct Batches {
    reads: Arc<Batcher<String, Option<Entry>>>,
    transactions: Arc<Batcher<Transaction, Option<i64>>>,
}

struct Transaction {
    guards: Vec<Guard>,
    ops: Vec<Op>,
}

impl Batches {
    pub fn paced_by(load: &Load) -> Self {
        let reads = Batcher::paced_by(load, |_| MAX_OPS_IN_A_GROUP);
        Self { reads, transactions: Batcher::paced_by(load, independent) }
    }
}

impl Etcd {
    pub fn paced_by(self, load: &Load) -> Self {
        Self { batches: Batches::paced_by(load), ..self }
    }

    /// Does as [`Self::get`], together with other callers.
    pub async fn get_in_batch(self: &Arc<Self>, key: String) -> Result<Option<Entry>> {
        let etcd = self.clone();
        let read = move |keys| {
            let etcd = etcd.clone();
            async move { etcd.get_each(keys).await }
        };
        self.batches.reads.add(key, read).await
    }

    /// Does as [`Self::transact`], together with other callers. Each of `ops` must be on one key.
    pub async fn transact_in_batch(
        self: &Arc<Self>,
        guards: Vec<Guard>,
        ops: Vec<Op>,
    ) -> Result<Option<i64>> {
        let etcd = self.clone();
        let transact = move |batch| etcd.clone().transact_each(batch);
        self.batches.transactions.add(Transaction { guards, ops }, transact).await
    }

    async fn transact_each(self: Arc<Self>, batch: Vec<Transaction>) -> Result<Vec<Option<i64>>> {
        let nested =
            |it: &Transaction| json!({"request_txn": self.transaction(&it.guards, &it.ops)});
        let request = json!({"success": Vec::from_iter(batch.iter().map(nested))});
        Ok(self.post::<wire::NestedTransactions>("kv/txn", &request).await?.revisions())
    }
}

/// How many of the first transactions can go together. etcd checks every guard before it does
/// anything, so none may use a key that an earlier one changes.
fn independent(transactions: &[Transaction]) -> usize {
    let (mut changed, mut bytes) = (BTreeSet::new(), 0);
    for (count, Transaction { guards, ops }) in transactions.iter().enumerate() {
        let mut used = guards.iter().map(Guard::key).chain(ops.iter().map(Op::key));
        bytes += ops.iter().map(Op::value_bytes).sum::<usize>();
        if count == MAX_OPS_IN_A_GROUP
            || bytes > MAX_BATCH_BYTES
            || used.any(|it| changed.contains(it))
        {
            return count;
        }
        changed.extend(ops.iter().map(Op::key));
    }
    transactions.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_ends_before_a_transaction_that_depends_on_one_in_it() {
        let transaction = |guarded: &str, changed: &str| Transaction {
            guards: vec![Guard::Present(guarded.into())],
            ops: vec![Op::delete(changed.into())],
        };
        for (guarded, changed, count) in [("worker", "c", 3), ("a", "c", 2), ("worker", "b", 2)] {
            let [first, second] = ["a", "b"].map(|run| transaction("worker", run));
            assert_eq!(independent(&[first, second, transaction(guarded, changed)]), count);
        }
    }
}
