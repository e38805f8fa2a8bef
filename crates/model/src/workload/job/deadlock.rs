//! Finds programs that would wait for each other for ever, by running them without time.
//!
//! As in NCCL, no rank can end a collective, a send or a receive before all the ranks in it have
//! begun, and the collectives of one communicator run one after another.
//!
//! A large job has few distinct programs. So each is first run only once, as if all its ranks had to keep in
//! step. That can only add waits, so if this run ends, the real one does too.

use rustc_hash::FxHashMap;

use super::graph::{Graph, Series};
use super::matching::{ListId, Matches, Member, SharedSeries};
use super::{ProgramError, Programs};

/// The most operations that all ranks together may have, if they must be run one by one. That takes four
/// bytes for each.
const MAX_OPERATIONS: u64 = 1 << 28;
/// An error names no more than this many operations of a cycle.
const MAX_SHOWN: usize = 6;
/// Stands for the number of missing dependencies of an operation that has ended.
const ENDED: u32 = u32::MAX;

/// A rank, and the index of one of its operations.
type Place = (u32, u32);

struct DryRun<'a> {
    programs: &'a Programs,
    graphs: &'a [Graph],
    /// Returns the members with which a rank shares one of its series.
    members_of: &'a dyn Fn(u32, Series) -> &'a [Member<'a>],
    /// For each rank and operation, how many operations must still end before it can begin. It is empty
    /// for a rank that is not run.
    missing: Vec<Vec<u32>>,
}

/// Refuses programs in which some operation can never end, and names a cycle of operations.
pub(super) fn check(
    programs: &Programs,
    graphs: &[Graph],
    matches: &Matches<'_>,
) -> Result<(), ProgramError> {
    let in_step = InStep::of(programs, matches);
    let members_of = &|rank: u32, series| {
        let ops = &graphs[programs.ranks[rank as usize].program as usize].series[&series];
        &in_step.groups[in_step.group_of[&Member { rank, ops }.list()]][..]
    };
    let mut dry_run = DryRun { programs, graphs, members_of, missing: Vec::new() };
    if dry_run.run(in_step.ranks.iter().flatten().copied()).is_none() {
        return Ok(());
    }
    let operations = programs.operations();
    if operations > MAX_OPERATIONS {
        return Err(ProgramError {
            place: None,
            problem: format!(
                "ranks with one program cannot keep in step, and their {operations} operations are too \
                 many to check one by one"
            ),
            remedy: format!("use a smaller job, with at most {MAX_OPERATIONS}"),
        });
    }
    let members_of = &|rank, series| &matches[&SharedSeries::of(series, rank, programs)][..];
    let mut dry_run = DryRun { programs, graphs, members_of, missing: Vec::new() };
    let Some(stuck) = dry_run.run(0..programs.ranks.len() as u32) else { return Ok(()) };
    let cycle = dry_run.cycle_behind(stuck);
    let others = cycle.iter().skip(1).map(|&(rank, index)| programs.describe(rank, index));
    let mut steps = Vec::from_iter(others.take(MAX_SHOWN));
    if cycle.len() > MAX_SHOWN + 1 {
        steps.push(format!("{} more, the last of", cycle.len() - MAX_SHOWN - 1));
    }
    steps.push("it".to_owned());
    let chain = steps.join(", which waits for ").replace("of, which", "of which");
    let remedy = "remove a dependency, or have the ranks make their calls in the same order";
    let (rank, index) = cycle[0];
    Err(programs.error(
        rank,
        index,
        &format!("can never end, because it waits for {chain}"),
        remedy,
    ))
}

/// The job as it is if one rank of each program stands for all. Series that any ranks share then form
/// one *group*.
struct InStep<'a> {
    /// The rank that stands for each program, unless no rank has it.
    ranks: Vec<Option<u32>>,
    groups: Vec<Vec<Member<'a>>>,
    group_of: FxHashMap<ListId, usize>,
}

impl<'a> InStep<'a> {
    fn of(programs: &Programs, matches: &Matches<'a>) -> Self {
        let mut ranks = vec![None; programs.programs.len()];
        let (mut groups, mut group_of) = (Vec::<Vec<Member<'_>>>::new(), FxHashMap::default());
        for members in matches.values() {
            for member in members {
                let own = *group_of.entry(member.list()).or_insert_with(|| {
                    let program = programs.ranks[member.rank as usize].program;
                    let rank = *ranks[program as usize].get_or_insert(member.rank);
                    groups.push(vec![Member { rank, ..*member }]);
                    groups.len() - 1
                });
                let mut pair = [own, group_of[&members[0].list()]];
                pair.sort_by_key(|&it| groups[it].len());
                if let Ok([smaller, larger]) = groups.get_disjoint_mut(pair) {
                    group_of.extend(smaller.iter().map(|it| (it.list(), pair[1])));
                    larger.append(smaller);
                }
            }
        }
        for (rank, own) in (0..).zip(&programs.ranks) {
            ranks[own.program as usize].get_or_insert(rank);
        }
        Self { ranks, groups, group_of }
    }
}

impl<'a> DryRun<'a> {
    fn graph(&self, rank: u32) -> &'a Graph {
        &self.graphs[self.programs.ranks[rank as usize].program as usize]
    }

    /// Returns the members of the series that an operation is in, and its position there.
    fn counterparts(&self, (rank, index): Place) -> Option<(&'a [Member<'a>], usize)> {
        let series = Series::of(self.programs.op(rank, index).kind)?;
        let members = (self.members_of)(rank, series);
        Some((members, self.graph(rank).positions[index as usize] as usize))
    }

    /// Runs these `ranks`, and returns their first operation that cannot end, if there is one.
    fn run(&mut self, ranks: impl Iterator<Item = u32>) -> Option<Place> {
        let mut begun = Vec::new();
        self.missing = vec![Vec::new(); self.programs.ranks.len()];
        for rank in ranks {
            let ops = &self.programs.of(rank).ops;
            let mut missing = Vec::from_iter(ops.iter().map(|op| op.after.len() as u32));
            for &next in self.graph(rank).next_collectives.iter().flatten() {
                missing[next as usize] += 1;
            }
            let roots = self.graph(rank).roots.iter().filter(|&&it| missing[it as usize] == 0);
            begun.extend(roots.map(|&index| (rank, index)));
            self.missing[rank as usize] = missing;
        }
        // How many ranks have begun each shared operation, which is known by its first member's.
        let mut arrivals = FxHashMap::<Place, usize>::default();
        while let Some(place) = begun.pop() {
            let Some((members, position)) = self.counterparts(place) else {
                self.end(place, &mut begun);
                continue;
            };
            let first = (members[0].rank, members[0].ops[position]);
            let arrived = arrivals.entry(first).or_default();
            *arrived += 1;
            if *arrived == members.len() {
                arrivals.remove(&first);
                for member in members {
                    self.end((member.rank, member.ops[position]), &mut begun);
                }
            }
        }
        (0..).zip(&self.missing).find_map(|(rank, missing)| {
            missing.iter().position(|&count| count != ENDED).map(|index| (rank, index as u32))
        })
    }

    fn end(&mut self, (rank, index): Place, begun: &mut Vec<Place>) {
        let graph = self.graph(rank);
        let missing = &mut self.missing[rank as usize];
        missing[index as usize] = ENDED;
        let next_collective = &graph.next_collectives[index as usize];
        for &next in graph.dependents[index as usize].iter().chain(next_collective) {
            missing[next as usize] -= 1;
            if missing[next as usize] == 0 {
                begun.push((rank, next));
            }
        }
    }

    /// Follows what `place` waits for until an operation comes up again, and returns that cycle.
    fn cycle_behind(&self, mut place: Place) -> Vec<Place> {
        let (mut path, mut seen) = (Vec::new(), FxHashMap::default());
        while !seen.contains_key(&place) {
            seen.insert(place, path.len());
            path.push(place);
            place = self.awaited_by(place).expect("an operation that is stuck waits for another");
        }
        path.split_off(seen[&place])
    }

    fn awaited_by(&self, (rank, index): Place) -> Option<Place> {
        let missing = |&(rank, index): &Place| self.missing[rank as usize][index as usize];
        if missing(&(rank, index)) == 0 {
            let (members, position) = self.counterparts((rank, index))?;
            return members.iter().map(|it| (it.rank, it.ops[position])).find(|it| missing(it) > 0);
        }
        let op = self.programs.op(rank, index);
        let dependencies = op.after.iter().map(|&earlier| (rank, earlier));
        dependencies.into_iter().find(|it| missing(it) != ENDED).or_else(|| {
            let graph = self.graph(rank);
            let previous = graph.positions[index as usize] as usize - 1;
            Some((rank, graph.series[&Series::of(op.kind)?][previous]))
        })
    }
}
