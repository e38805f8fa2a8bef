//! GOAL schedules, as LogGOPSim and ATLAHS write them.
//!
//! An operation starts when a step of its own gets a turn on its `cpu`. A `calc` ends after its
//! time, a `send` with its last ACK, and a `recv` when it takes a token from its rank's mailbox.

mod syntax;

use std::collections::BTreeSet;
use std::sync::Arc;

use fabric_model::ids::NodeId;
use fabric_model::units::Duration;
use fabric_model::workload::{Action, Dependency, Flow, MatchKey, Message};
use rustc_hash::FxHashMap;

use super::fields::truncated;
use super::ranks::Ranks;
use super::{FlowCollector, FlowFile};
use crate::error::Error;
use crate::source::{Source, Token};
use syntax::{ANY, Block, Kind, Operation};

/// What the ranks of one file share.
struct Schedule<'a, 'b> {
    file: &'a FlowFile,
    ranks: &'a Ranks,
    rank_count: u32,
    /// Ranks are on different hosts, so one name serves them all.
    mailbox: u32,
    /// By `cpu`.
    processors: FxHashMap<u32, u32>,
    collector: &'a mut FlowCollector<'b>,
}

/// What others can wait for in an operation.
#[derive(Clone, Copy)]
struct OperationEvents {
    start: Dependency,
    end: Dependency,
}

pub(super) fn recognises(source: &Arc<Source>) -> bool {
    let first = syntax::statements(source).next();
    first.is_some_and(|words| ["num_ranks", "/*"].contains(&words[0].text))
}

pub(super) fn read(
    source: &Arc<Source>,
    file: &FlowFile,
    ranks: &Ranks,
    collector: &mut FlowCollector,
) -> Result<(), Error> {
    let at_end = |error: Error| error.at(&source.last_line());
    let mut statements = syntax::statements(source);
    let header = statements.next().unwrap_or_default();
    let [Token { text: "num_ranks", .. }, count] = header[..] else {
        let location = header.first().map_or(source.last_line(), |word| word.location());
        return Err(truncated("a schedule starts with `num_ranks N`").at(&location));
    };
    let rank_count = count.whole("a number of ranks")?;
    let (mailbox, processors) = (collector.steps.new_name(), FxHashMap::default());
    let mut schedule = Schedule { file, ranks, rank_count, mailbox, processors, collector };

    let mut seen = BTreeSet::new();
    while let Some(opening) = statements.next() {
        let block = syntax::block(&opening, &mut statements).map_err(at_end)?;
        let (rank, host) = ranks.read(block.rank, rank_count)?;
        if !seen.insert(rank) {
            let error = Error::new(format!("rank {rank} has two blocks"), "join them");
            return Err(error.at(&block.rank.location()));
        }
        schedule.add_block(&block, rank, host)?;
    }
    match (0..rank_count).find(|rank| !seen.contains(rank)) {
        Some(rank) => Err(at_end(truncated(format!("there is no block for rank {rank}")))),
        None => Ok(()),
    }
}

impl Schedule<'_, '_> {
    fn add_block(&mut self, block: &Block, rank: u32, host: NodeId) -> Result<(), Error> {
        let mut labels = FxHashMap::default();
        for operation in &block.operations {
            let milestones = operation.verb.read(|_| self.add_operation(operation, rank, host))?;
            if let Some(label) = operation.label
                && labels.insert(label.text, milestones).is_some()
            {
                let problem = format!("rank {rank} has two operations labelled `{}`", label.text);
                return Err(Error::new(problem, "rename one").at(&label.location()));
            }
        }
        let find = |label: Token| {
            let (what, remedy) = ("a label of this rank", "give an operation that label");
            label.read(|text| labels.get(text).ok_or_else(|| Error::not_a(text, what, remedy)))
        };
        for requirement in &block.requirements {
            let (waiter, awaited) = (find(requirement.waiter)?, find(requirement.awaited)?);
            let dependency = if requirement.only_its_start { awaited.start } else { awaited.end };
            self.collector.steps.edit(waiter.start).after.push(dependency);
        }
        Ok(())
    }

    fn add_operation(
        &mut self,
        &Operation { verb, cpu, kind, .. }: &Operation,
        rank: u32,
        host: NodeId,
    ) -> Result<OperationEvents, Error> {
        let (mailbox, steps) = (self.mailbox, &mut self.collector.steps);
        let processor = *self.processors.entry(cpu).or_insert_with(|| steps.new_name());
        let time = if let Kind::Calc(time) = kind { time } else { Duration::ZERO };
        let start = steps.add(verb, host, [], Action::Occupy { processor, time });
        let end = match kind {
            Kind::Calc(time) => {
                let end = steps.add(verb, host, [start], Action::Nothing);
                steps.edit(end).delay = time;
                end
            }
            Kind::Recv { from, tag } => {
                let sender = (from.text != ANY).then(|| self.ranks.read(from, self.rank_count));
                let sender = sender.transpose()?.map(|(rank, _)| rank);
                steps.add(verb, host, [start], Action::Take(MatchKey { mailbox, sender, tag }))
            }
            Kind::Send { bytes, to, tag } => {
                let (_, dst) = self.ranks.read(to, self.rank_count)?;
                let put = Action::Put(MatchKey { mailbox, sender: Some(rank), tag: Some(tag) });
                if dst == host {
                    return Ok(OperationEvents { start, end: steps.add(verb, host, [start], put) });
                }
                let id = self.collector.next_id;
                steps.add(verb, dst, [Dependency::Delivered(id)], put);
                let (priority, tag) = (self.file.priority, self.collector.tags.id(&self.file.tag));
                let message = Message { id, dst, bytes, priority, tag };
                let after = [start].into_iter().collect();
                let flow = Flow { src: host, message, delay: Duration::ZERO, after };
                self.collector.add(flow, verb.offset())?;
                Dependency::Acked(id)
            }
        };
        Ok(OperationEvents { start, end })
    }
}
