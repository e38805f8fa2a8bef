//! Gathers messages into the reads and collective iterations that they belong to.

use fabric_model::Fabric;
use fabric_records::{Error, Load, LoadKind, MessageRow, Records, Status, Summary};
use rustc_hash::FxHashMap;

use super::incast::{JainSums, share};
use super::{FirstRanks, elapsed_ns};
use crate::loads::{Loads, checkpoint_number};
use crate::units::{Fairness, Nanos};

/// One read, or one iteration of a collective.
#[derive(Clone, Copy, Default)]
pub struct Operation {
    /// When work on the first of its delivered messages began, and when the last was delivered.
    span_ns: Option<(u64, u64)>,
    has_undelivered: bool,
    messages: u64,
    shares: JainSums,
}

impl Operation {
    fn add(&mut self, message: &MessageRow) {
        self.messages += 1;
        if let Some(share) = share(message).filter(|_| message.uses_network()) {
            self.shares.add(share);
        }
        self.add_times(message);
    }

    fn add_times(&mut self, message: &MessageRow) {
        match message.start_ns.zip(elapsed_ns(message, message.delivered_ns)) {
            Some((start_ns, elapsed_ns)) => {
                self.cover((message.began_ns().unwrap_or(start_ns), start_ns + elapsed_ns));
            }
            None => self.has_undelivered = true,
        }
    }

    fn cover(&mut self, (from_ns, until_ns): (u64, u64)) {
        let (first_ns, last_ns) = self.span_ns.unwrap_or((u64::MAX, 0));
        self.span_ns = Some((first_ns.min(from_ns), last_ns.max(until_ns).max(from_ns)));
    }

    /// From when its first host was ready to its last delivery. One without messages was never reached if the run is
    /// incomplete, and otherwise had nothing to send and has no time.
    pub fn time(&self, status: Status) -> Option<Nanos> {
        match self.span_ns {
            _ if self.has_undelivered => Some(Nanos::NEVER),
            Some((first_ns, last_ns)) => Some((last_ns - first_ns).into()),
            None => (status == Status::Incomplete).then_some(Nanos::NEVER),
        }
    }

    /// From the first start of any of these `operations` to the last delivery of any.
    pub fn span_of<'a>(operations: impl Iterator<Item = &'a Self>) -> Option<Nanos> {
        let spans = operations.filter_map(|operation| operation.span_ns);
        let (first_ns, last_ns) = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        Some((last_ns - first_ns).into())
    }

    /// When work on it began, if any of its messages was delivered.
    pub(crate) fn start_ns(&self) -> Option<u64> {
        Some(self.span_ns?.0)
    }

    /// Whether the operation has several messages, so that they can be compared for fairness.
    pub fn is_incast(&self) -> bool {
        self.shares.count > 1
    }

    pub fn fairness(&self) -> Option<Fairness> {
        self.shares.fairness()
    }
}

/// The operations of every load that has any.
pub struct Operations<'a> {
    loads: Loads<'a>,
    by_load: Vec<Vec<Operation>>,
    /// For each load, its checkpoints if it is a job of programs.
    checkpoints: Vec<Vec<Operation>>,
    first_ranks: FirstRanks,
}

impl<'a> Operations<'a> {
    /// Refuses a summary that would have it make room for far more than there are `messages`. Of a
    /// long run that ended early, it keeps only the first of the operations that never began.
    fn new(
        summary: &'a Summary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Result<Self, Error> {
        const MAX_WITHOUT_MESSAGES: u64 = 1 << 20;
        let (loads, messages) = (Loads::of(summary), &records.messages);
        let checkpoints_of = |load: &Load| load.checkpoints().map_or(0, |it| it.writes.operations);
        let mut kept = Vec::from_iter(loads.0.iter().map(|it| [it.operations, checkpoints_of(it)]));
        let sum = |kept: &[[u64; 2]]| kept.iter().flatten().copied().fold(0, u64::saturating_add);
        let most = (messages.len() + records.collectives.len()) as u64 + MAX_WITHOUT_MESSAGES;
        if sum(&kept) > most && summary.status == Status::Incomplete {
            let (begun, kept) = (loads.begun(records)?, kept.as_flattened_mut());
            let spare = (MAX_WITHOUT_MESSAGES / kept.len() as u64).max(1);
            for (kept, begun) in kept.iter_mut().zip(begun.as_flattened()) {
                *kept = begun.saturating_add(spare).min(*kept);
            }
        }
        if sum(&kept) > most {
            let problem = format!("it has too few rows for {} reads and iterations", sum(&kept));
            return Err(messages.inconsistency(problem));
        }
        let empty = |count: u64| vec![Operation::default(); count as usize];
        let by_load = kept.iter().map(|&[operations, _]| empty(operations)).collect();
        let checkpoints = kept.iter().map(|&[_, checkpoints]| empty(checkpoints)).collect();
        let first_ranks = FirstRanks::of(summary, records, fabric)?;
        Ok(Self { loads, by_load, checkpoints, first_ranks })
    }

    /// Gathers each load's operations. The checkpoints of jobs of programs come last, as loads of writes.
    pub fn by_load(
        summary: &'a Summary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Result<Vec<(&'a Load, Vec<Operation>)>, Error> {
        let mut all = Self::new(summary, records, fabric)?;
        records.messages.except_slices().for_each(|message| all.add(message))?;
        // The iterations of a job of programs are measured from its own table.
        if all.loads.0.iter().any(|load| matches!(load.kind, LoadKind::Collective { .. })) {
            all.add_times_of_slices(records)?;
        }
        Ok(all.finish().collect())
    }

    fn add_times_of_slices(&mut self, records: &Records) -> Result<(), Error> {
        let Self { loads, by_load, .. } = self;
        let of_rows = |rows: &[MessageRow]| {
            let mut found = FxHashMap::<_, Operation>::default();
            for row in rows {
                if let Some(place) = loads.locate(row.id) {
                    found.entry(place).or_default().add_times(row);
                }
            }
            found
        };
        records.messages.summarise(of_rows, |found| {
            for ((load, number), part) in found {
                let Some(operation) = by_load[load].get_mut(number as usize) else { continue };
                operation.has_undelivered |= part.has_undelivered;
                if let Some(span_ns) = part.span_ns {
                    operation.cover(span_ns);
                }
            }
        })?;
        // A row without slices says when work began, which counts once a later row has a delivery.
        let mut began_ns = FxHashMap::default();
        records.collectives.for_each(|totals| {
            let Some(place @ (load, number)) = loads.locate(totals.first_id) else { return };
            let began_ns = began_ns.entry(place).or_insert(u64::MAX);
            *began_ns = totals.began_ns.min(*began_ns);
            if let Some((it, until_ns)) =
                by_load[load].get_mut(number as usize).zip(totals.delivered_ns)
            {
                it.cover((*began_ns, until_ns));
            }
        })
    }

    /// Adds a message to its operation, if it has one and that is kept.
    fn add(&mut self, message: &MessageRow) {
        if let Some((load, operation)) = self.loads.locate(message.id) {
            let checkpoint = checkpoint_number(self.loads.0[load], message);
            let checkpoint = checkpoint.and_then(|it| self.checkpoints[load].get_mut(it as usize));
            let operation = self.by_load[load].get_mut(operation as usize);
            operation.into_iter().chain(checkpoint).for_each(|it| it.add(message));
        }
    }

    fn finish(mut self) -> impl Iterator<Item = (&'a Load, Vec<Operation>)> {
        for (load, operations) in self.loads.0.iter().zip(&mut self.by_load) {
            for (number, operation) in (0..).zip(operations) {
                if let Some((first_ns, _)) = &mut operation.span_ns {
                    *first_ns = self.first_ranks.began_ns((load.first_id, number), *first_ns);
                }
            }
        }
        let jobs = self.loads.0.clone().into_iter().zip(self.checkpoints);
        let checkpoints = jobs.filter_map(|(job, mut operations)| {
            let checkpoints = job.checkpoints()?;
            // If the run ended before a rank could begin its shard, that shard's messages have no rows.
            for operation in &mut operations {
                operation.has_undelivered |= operation.messages < checkpoints.messages;
            }
            Some((&checkpoints.writes, operations))
        });
        self.loads.0.into_iter().zip(self.by_load).chain(checkpoints)
    }
}
