//! Thins the `operations` of large jobs to the rows from which `measure` finds the same figures as from all.
//!
//! Those are the critical path, the ranks that are plotted, and a few rows for each rank and each iteration.
//! Only the division of each rank's time needs every operation, so that is done here.
//!
//! The critical path is known only at the end. Until then every operation points to its predecessor, and
//! a `tree` holds those from which a path may still lead on. `under_way` says which they are.

mod tree;
mod under_way;

use std::collections::{BTreeMap, VecDeque};

use fabric_model::Fabric;
use fabric_model::record::{Ending, Event, OperationRecord, Record};
use fabric_model::workload::job::{Job, OpKind};
use fabric_model::workload::{Load, LoadKind};
use fabric_records::{RankClock, RankTotals, is_plotted_rank, span_at_work, waits_for_last_rank};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::thinning::budget;
use crate::recorder::RECORDS_PER_TASK;
use tree::{Ended, Number, Tree};
use under_way::UnderWay;

/// The operations of each job, by the index of its load.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Operations(BTreeMap<u32, JobOperations>);

#[derive(Default, Serialize, Deserialize)]
struct JobOperations {
    ranks: Vec<Rank>,
    /// The collectives and sends that are not in the tree yet for all their ranks, by their first message id.
    exchanges: FxHashMap<u64, Exchange>,
    tree: Tree,
    /// For each iteration, the time and the number of the operation that ended last.
    ends: BTreeMap<u32, (u64, Number)>,
    /// How many failed collectives and sends have kept a row.
    failures: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Rank {
    under_way: UnderWay,
    /// The operations that have ended, from the first of which it is not known when the other ranks began it.
    unsettled: VecDeque<(Ended, Role)>,
    clock: RankClock,
    has_failed: bool,
}

/// What an operation is to its rank.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Role {
    Computation,
    /// A collective, a send or a receive, which so many `ranks` take part in.
    Exchange {
        first_id: u64,
        ranks: u32,
        is_collective: bool,
    },
    Write {
        is_blocking: bool,
    },
}

/// One collective, or one send with its receive.
#[derive(Serialize, Deserialize)]
struct Exchange {
    /// For how many ranks it has ended, and for how many it is in the tree.
    ended: u32,
    settled: u32,
    /// The part of the rank that was the last to begin it, of those that have ended it.
    last: Ended,
    has_failed: bool,
}

/// Returns how many operations all jobs plan.
pub(crate) fn planned(fabric: &Fabric) -> u64 {
    fabric.loads.iter().map(Load::planned_operations).fold(0, u64::saturating_add)
}

/// Returns whether those are so many that a condensed run thins their table.
pub(crate) fn are_thinned(fabric: &Fabric) -> bool {
    planned(fabric) > budget(fabric)
}

fn job_of(fabric: &Fabric, index: u32) -> Option<(&Load, &Job)> {
    let load = fabric.loads.get(index as usize)?;
    let LoadKind::Job(job) = &load.kind else { return None };
    Some((load, job))
}

impl Role {
    fn of(record: &OperationRecord, load: &Load, job: &Job) -> Option<Self> {
        let OperationRecord { rank, iteration, index, .. } = *record;
        let programs = job.programs();
        let kind = programs.of(rank).ops[index as usize].kind;
        let ranks = match kind {
            OpKind::Compute { .. } => return Some(Self::Computation),
            OpKind::Write { is_blocking, .. } => return Some(Self::Write { is_blocking }),
            OpKind::Send(_) | OpKind::Receive(_) => 2,
            OpKind::Collective { communicator: slot, .. } => {
                programs.communicators[programs.communicator(rank, slot) as usize].len() as u32
            }
        };
        let first_id = job.ids_of(load, iteration, rank, index)?.start;
        let is_collective = matches!(kind, OpKind::Collective { .. });
        Some(Self::Exchange { first_id, ranks, is_collective })
    }
}

impl Operations {
    /// Takes in the operations among the sorted `records`.
    pub fn add(&mut self, records: &[&Record], fabric: &Fabric) {
        let of_records = records.par_chunks(RECORDS_PER_TASK).map(|records| {
            Vec::from_iter(records.iter().filter_map(|&&Record { at, ref event, .. }| {
                let Event::OperationEnded(record) = event else { return None };
                let (load, job) = job_of(fabric, record.load)?;
                Some((record.load, job, Ended::of(record, at), Role::of(record, load, job)?))
            }))
        });
        let budget = budget(fabric);
        for (load, job, ended, role) in of_records.collect::<Vec<_>>().into_iter().flatten() {
            self.0.entry(load).or_default().add(ended, role, job, budget);
        }
    }

    /// Returns the records that keep their rows, in order, once the run has no more.
    pub fn drain(&mut self, fabric: &Fabric) -> Vec<Record> {
        let mut records = Vec::new();
        for (&index, operations) in &mut self.0 {
            if let Some((load, _)) = job_of(fabric, index) {
                records.extend(operations.drain().filter_map(|it| it.record(index, load)));
            }
        }
        records.sort_by_key(|record| record.at);
        records
    }

    /// Returns the most exposed rank of each job. The operations must have been drained.
    pub fn most_exposed_ranks(&self, fabric: &Fabric) -> BTreeMap<u32, RankTotals> {
        let of_job = |(&index, operations): (&u32, &JobOperations)| {
            let ranks = (0..).zip(job_of(fabric, index)?.0.hosts.iter()).zip(&operations.ranks);
            let ranks = ranks.filter(|(_, rank)| rank.under_way.last().is_some());
            let all = ranks.map(|((number, host), rank)| rank.clock.totals(number, host.0));
            Some((index, RankTotals::most_exposed(all)?))
        };
        self.0.iter().filter_map(of_job).collect()
    }
}

impl JobOperations {
    fn add(&mut self, mut ended: Ended, role: Role, job: &Job, budget: u64) {
        let ranks = job.programs().ranks.len();
        self.ranks.resize_with(ranks, Rank::default);
        ended.number = self.tree.next_number();
        ended.keeps_row =
            matches!(role, Role::Write { .. }) || is_plotted_rank(ended.rank, ranks as u32);
        if role == (Role::Write { is_blocking: false }) {
            return self.tree.add(ended);
        }
        let rank = &mut self.ranks[ended.rank as usize];
        ended.predecessor = rank.under_way.end(&ended, job);
        let has_failed = ended.ending != Ending::Acked;
        if has_failed {
            ended.keeps_row |= !std::mem::replace(&mut rank.has_failed, true);
        } else {
            let own = (ended.ended_ns(), ended.number);
            let end = self.ends.entry(ended.iteration).or_insert(own);
            *end = own.max(*end);
        }
        if let Role::Exchange { first_id, .. } = role {
            let new = || Exchange { ended: 0, settled: 0, last: ended, has_failed: false };
            let exchange = self.exchanges.entry(first_id).or_insert_with(new);
            exchange.ended = exchange.ended.saturating_add(1);
            if ended.span().0 > exchange.last.span().0 {
                exchange.last = ended;
            }
            // Its slices may have rows but no totals, and then only this row says which ids are its own.
            let may_have_sent = has_failed && ended.span().0 < ended.ended_ns();
            if may_have_sent && !exchange.has_failed && self.failures < budget {
                exchange.has_failed = true;
                ended.keeps_row = true;
                self.failures += 1;
            }
        }
        rank.unsettled.push_back((ended, role));
        rank.settle(&mut self.exchanges, &mut self.tree, false);
        if self.tree.has_grown_by(budget.max(ranks as u64) / 2) {
            self.prune();
        }
    }

    /// Drops the operations that cannot be on the critical path, however the job goes on.
    fn prune(&mut self) {
        let mut leaves = Vec::from_iter(self.last());
        for rank in &mut self.ranks {
            rank.settle(&mut self.exchanges, &mut self.tree, false);
            leaves.extend(rank.under_way.possible_predecessors());
            leaves.extend(rank.unsettled.iter().filter_map(|(it, _)| it.predecessor));
        }
        leaves.extend(self.exchanges.values().map(|it| it.last.number));
        self.tree.prune(leaves, self.ends.values().map(|&(_, number)| number).collect());
    }

    /// Returns the operation that ended last.
    fn last(&self) -> Option<Number> {
        self.ends.values().max().map(|&(_, number)| number)
    }

    fn drain(&mut self) -> impl Iterator<Item = Ended> {
        let mut others = Vec::from_iter(self.ends.values().map(|&(_, number)| number));
        for rank in &mut self.ranks {
            rank.settle(&mut self.exchanges, &mut self.tree, true);
            others.extend(rank.under_way.last());
        }
        self.tree.prune(Vec::from_iter(self.last()), others);
        self.tree.drain()
    }
}

impl Rank {
    /// Moves operations into the `tree`, in order, for as long as their last ranks are known. All are once the
    /// run `has_ended`.
    fn settle(
        &mut self,
        exchanges: &mut FxHashMap<u64, Exchange>,
        tree: &mut Tree,
        has_ended: bool,
    ) {
        while let Some(&(mut ended, role)) = self.unsettled.front() {
            let mut span = ended.span();
            if let Role::Exchange { first_id, ranks, is_collective } = role
                && let Some(exchange) = exchanges.get_mut(&first_id)
            {
                if exchange.ended < ranks && !has_ended {
                    return;
                }
                let last = &exchange.last;
                if waits_for_last_rank(span, is_collective, last.span().0) {
                    ended.predecessor = last.predecessor;
                }
                span = span_at_work(span, last.span().0);
                ended.last_to_begin = Some(last.number);
                exchange.settled = exchange.settled.saturating_add(1);
                if exchange.settled >= ranks {
                    exchanges.remove(&first_id);
                }
            }
            self.clock.add(ended.iteration, role == Role::Computation, span);
            tree.add(ended);
            self.unsettled.pop_front();
        }
        if let Some(earliest_ns) = self.under_way.tidy() {
            self.clock.forget_before(earliest_ns);
        }
    }
}
