//! Plans the exchanges of a job, and gives each its own range of message ids.
//!
//! An *exchange* is an operation that sends messages, as all the ranks in it share it: one collective, one
//! send with its receive, or one write. A large job has tens of millions, so none is stored. Series that
//! make the same calls with equally many ids share one list of them, which is their *layout*.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::matching::{Matches, Member, SharedSeries};
use super::{OpKind, ProgramError, Programs};
use crate::ids::NodeId;
use crate::settings::Settings;
use crate::topology::Topology;
use crate::units::Bytes;
use crate::workload::{Call, Communicator, Operation, Plan, Repetition, Storage};

/// All the exchanges of one iteration.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Exchanges {
    /// The groups of hosts that communicate. The two ends of a send form one of their own.
    pub communicators: Vec<Communicator>,
    /// The distinct plans, each with the index of its communicator in `communicators`.
    pub plans: Vec<(u32, Plan)>,
    /// All series, in the order of their names, which is also that of their message ids.
    series: Vec<NumberedSeries>,
    /// The offset of each series again. A search through these alone has far fewer cache misses.
    offsets: Vec<u64>,
    layouts: Vec<Layout>,
    /// How many message ids they have. Some may be unused.
    pub ids: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct NumberedSeries {
    name: SharedSeries,
    /// Its first message id, counted from the iteration's first.
    offset: u64,
    layout: u32,
    first_plan: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Layout {
    /// The distinct calls, each with how often it is made.
    calls: Vec<(SeriesCall, u32)>,
    /// For each exchange, the index of its call, and the end of its ids counted from the series' first.
    exchanges: Vec<(u32, u64)>,
    /// For each exchange, how many earlier ones make the same call.
    places: Vec<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SeriesCall {
    /// Which of the series' distinct operations and sizes it has. That is also the index of its plan.
    kind: u32,
    has_plan: bool,
    traffic: u32,
    bytes: Bytes,
}

/// One exchange.
#[derive(Debug, Clone)]
pub(super) struct Exchange {
    /// Its message ids, of which it has at least one.
    pub ids: Range<u64>,
    /// An index into [`Exchanges::plans`]. A write has none, and nor has a collective of a single rank.
    pub plan: Option<u32>,
    pub traffic: u32,
    /// For a write, the rank that makes it and its size.
    pub write: Option<(u32, Bytes)>,
}

/// All that the plans of a job depend on.
#[derive(Clone, Copy)]
pub(super) struct Planner<'a> {
    pub programs: &'a Programs,
    pub hosts: &'a [NodeId],
    pub storage: &'a Storage,
    pub topology: &'a Topology,
    pub settings: &'a Settings,
}

/// What all series have in common whose first member is the same series of the same program.
#[derive(Default)]
struct Template {
    /// The index in the program of the first operation of each kind.
    first_of_kinds: Vec<u32>,
    calls: Vec<(SeriesCall, u32)>,
    /// The index of each exchange's call.
    exchanges: Vec<u32>,
    places: Vec<u32>,
    /// The layouts that have been made of it, by the number of ids of each kind.
    layouts: FxHashMap<Vec<u64>, u32>,
}

impl Exchanges {
    pub fn new(matches: &Matches<'_>, planner: Planner<'_>) -> Result<Self, ProgramError> {
        let (mut all, mut templates) = (Self::default(), FxHashMap::default());
        for (&name, members) in matches {
            let (ranks, member) = (name.ranks(planner.programs), members[0]);
            let (has_peers, first_plan) = (ranks.len() > 1, all.plans.len() as u32);
            if has_peers {
                let hosts = ranks.iter().map(|&rank| planner.hosts[rank as usize]).collect();
                all.communicators.push(Communicator::new(hosts, planner.topology));
            }
            let template = templates
                .entry((member.list(), has_peers))
                .or_insert_with(|| Template::of(member, has_peers, planner.programs));
            let kinds = template.first_of_kinds.iter();
            let ids = kinds.map(|&index| all.plan((member.rank, index), has_peers, planner));
            let layout = template.layout(ids.collect::<Result<_, _>>()?, &mut all.layouts);
            all.series.push(NumberedSeries { name, offset: all.ids, layout, first_plan });
            all.offsets.push(all.ids);
            let last = all.layouts[layout as usize].exchanges.last();
            all.ids = all.ids.saturating_add(last.map_or(0, |&(_, end)| end));
        }
        Ok(all)
    }

    /// Returns how many ids an operation needs. If it `has_peers`, it is planned for the communicator that
    /// was added last.
    fn plan(
        &mut self,
        (rank, index): (u32, u32),
        has_peers: bool,
        Planner { programs, storage, topology, settings, .. }: Planner<'_>,
    ) -> Result<u64, ProgramError> {
        let refuse = |problem: &str, remedy: &str| programs.error(rank, index, problem, remedy);
        match programs.op(rank, index).kind {
            OpKind::Write { .. } if storage.hosts.is_empty() => {
                Err(refuse("has no storage to write to", "name some storage hosts"))
            }
            OpKind::Write { bytes, .. } => Ok(storage.ids(bytes)),
            _ if !has_peers => Ok(1),
            kind => {
                let number = self.communicators.len() - 1;
                let plan =
                    Plan::new(call_of(kind), &self.communicators[number], topology, settings);
                let plan =
                    plan.map_err(|it| refuse(&format!("cannot run: {}", it.problem), &it.remedy))?;
                let ids = plan.ids();
                self.plans.push((number as u32, plan));
                Ok(ids)
            }
        }
    }

    /// Returns the exchange at `position` in a series, in an iteration whose ids begin at `base`.
    pub fn of(&self, name: SharedSeries, position: u32, base: u64) -> Exchange {
        let index = self.series.binary_search_by_key(&name, |it| it.name);
        self.exchange(
            &self.series[index.expect("every series is numbered")],
            position as usize,
            base,
        )
    }

    /// Returns the exchange that has the id `base + offset`, in an iteration whose ids begin at `base`.
    pub fn at(&self, offset: u64, base: u64) -> Exchange {
        let (series, position) = self.find(offset);
        self.exchange(series, position, base)
    }

    /// Returns which repetition of which call has the id at `offset` in an `iteration`.
    pub fn repetition(&self, offset: u64, iteration: u64) -> Repetition {
        let (series, position) = self.find(offset);
        let Layout { calls, exchanges, places } = &self.layouts[series.layout as usize];
        let (call, _) = exchanges[position];
        let in_earlier_iterations = iteration * u64::from(calls[call as usize].1);
        // A series has at least as many ids as calls, so no two calls get one number.
        Repetition {
            call: series.offset + u64::from(call),
            place: in_earlier_iterations + u64::from(places[position]),
        }
    }

    /// Returns the series that has the id at `offset`, and the position of that exchange in it.
    #[inline]
    fn find(&self, offset: u64) -> (&NumberedSeries, usize) {
        let series = &self.series[self.offsets.partition_point(|&it| it <= offset) - 1];
        let exchanges = &self.layouts[series.layout as usize].exchanges;
        (series, exchanges.partition_point(|&(_, end)| end <= offset - series.offset))
    }

    /// Iterates over the exchanges of an iteration whose ids begin at `base`.
    pub fn iter(&self, base: u64) -> impl Iterator<Item = Exchange> {
        self.series.iter().flat_map(move |series| {
            let count = self.layouts[series.layout as usize].exchanges.len();
            (0..count).map(move |position| self.exchange(series, position, base))
        })
    }

    /// Iterates over the index of each plan, with a kind of traffic and how many exchanges have both.
    pub fn counted_plans(&self) -> impl Iterator<Item = (u32, u32, u32)> {
        self.series.iter().flat_map(|series| {
            let calls = self.layouts[series.layout as usize].calls.iter();
            let planned = calls.filter(|(call, _)| call.has_plan);
            planned.map(|&(call, count)| (series.first_plan + call.kind, call.traffic, count))
        })
    }

    fn exchange(&self, series: &NumberedSeries, position: usize, base: u64) -> Exchange {
        let Layout { calls, exchanges, .. } = &self.layouts[series.layout as usize];
        let start = position.checked_sub(1).map_or(0, |before| exchanges[before].1);
        let ((call, end), first) = (exchanges[position], base + series.offset);
        let (SeriesCall { kind, has_plan, traffic, bytes }, _) = calls[call as usize];
        let write = match series.name {
            SharedSeries::Writes { rank } => Some((rank, bytes)),
            _ => None,
        };
        let plan = has_plan.then_some(series.first_plan + kind);
        Exchange { ids: first + start..first + end, plan, traffic, write }
    }
}

impl Template {
    fn of(member: Member<'_>, has_plan: bool, programs: &Programs) -> Self {
        let (mut template, mut kinds, mut calls) =
            (Self::default(), BTreeMap::new(), BTreeMap::new());
        for &index in member.ops {
            let op = programs.op(member.rank, index);
            let Call { operation, bytes, .. } = call_of(op.kind);
            let kind = *kinds.entry((operation as u8, bytes)).or_insert_with(|| {
                template.first_of_kinds.push(index);
                template.first_of_kinds.len() as u32 - 1
            });
            let call = SeriesCall { kind, has_plan, traffic: op.traffic, bytes };
            let call = *calls.entry(call).or_insert_with(|| {
                template.calls.push((call, 0));
                template.calls.len() as u32 - 1
            });
            template.places.push(template.calls[call as usize].1);
            template.calls[call as usize].1 += 1;
            template.exchanges.push(call);
        }
        template
    }

    /// Returns the index of the layout in which each kind has so many `ids`, and adds it if it is new.
    fn layout(&mut self, ids: Vec<u64>, layouts: &mut Vec<Layout>) -> u32 {
        *self.layouts.entry(ids).or_insert_with_key(|ids| {
            let mut end = 0_u64;
            let exchanges = self.exchanges.iter().map(|&call| {
                end = end.saturating_add(ids[self.calls[call as usize].0.kind as usize].max(1));
                (call, end)
            });
            let (calls, places) = (self.calls.clone(), self.places.clone());
            layouts.push(Layout { calls, exchanges: exchanges.collect(), places });
            layouts.len() as u32 - 1
        })
    }
}

/// Returns the call that an operation makes. A receive and a write count as sends.
fn call_of(kind: OpKind) -> Call {
    match kind {
        OpKind::Collective { operation, bytes, .. } => Call::new(operation, bytes),
        _ => Call::new(Operation::Send, kind.bytes()),
    }
}
