//! Matches the operations of different ranks with each other, and refuses programs in which one has
//! no counterpart.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::graph::{Graph, Series};
use super::{Op, OpKind, ProgramError, Programs, Slot};

/// A series of operations, as all the ranks that take part in it name it. Ranks are those of the job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum SharedSeries {
    Collectives { communicator: u32 },
    Transfers { communicator: u32, from: u32, to: u32, key: u32 },
    Writes { rank: u32 },
}

impl SharedSeries {
    /// Returns the shared name of what `rank` calls `series`.
    pub fn of(series: Series, rank: u32, programs: &Programs) -> Self {
        let ends = |slot, peer: u32| {
            let communicator = programs.communicator(rank, slot);
            (communicator, programs.communicators[communicator as usize][peer as usize])
        };
        match series {
            Series::Collectives(slot) => {
                Self::Collectives { communicator: programs.communicator(rank, slot) }
            }
            Series::Sends { communicator, peer, key } => {
                let (communicator, to) = ends(communicator, peer);
                Self::Transfers { communicator, from: rank, to, key }
            }
            Series::Receives { communicator, peer, key } => {
                let (communicator, from) = ends(communicator, peer);
                Self::Transfers { communicator, from, to: rank, key }
            }
            Series::Writes => Self::Writes { rank },
        }
    }

    /// Returns the ranks that must take part.
    pub fn ranks(self, programs: &Programs) -> Vec<u32> {
        match self {
            Self::Collectives { communicator } => {
                programs.communicators[communicator as usize].clone()
            }
            Self::Transfers { from, to, .. } => vec![from, to],
            Self::Writes { rank } => vec![rank],
        }
    }
}

/// One rank's operations in a [`SharedSeries`].
#[derive(Clone, Copy)]
pub(super) struct Member<'a> {
    pub rank: u32,
    pub ops: &'a [u32],
}

impl Member<'_> {
    /// Identifies the member's list of operations, which all ranks with its program share.
    pub fn list(self) -> ListId {
        self.ops.as_ptr()
    }
}

/// The address of the list of one series of one program.
pub(super) type ListId = *const u32;

/// For each series, its members in the order of their ranks. They all have equally many operations,
/// and those at the same position match.
pub(super) type Matches<'a> = BTreeMap<SharedSeries, Vec<Member<'a>>>;

impl Programs {
    /// Returns an error about the operation `index` of `rank`. The `problem` completes a sentence
    /// whose subject is that operation.
    pub(super) fn error(&self, rank: u32, index: u32, problem: &str, remedy: &str) -> ProgramError {
        let problem = format!("{} {problem}", self.describe(rank, index));
        ProgramError { place: Some((rank, index)), problem, remedy: remedy.to_owned() }
    }

    pub(super) fn describe(&self, rank: u32, index: u32) -> String {
        format!("`{}` (operation {index} of rank {rank})", self.op(rank, index).name)
    }

    pub(super) fn op(&self, rank: u32, index: u32) -> &Op {
        &self.of(rank).ops[index as usize]
    }

    /// Checks every index, so that nothing afterwards needs to, and returns each program's graph.
    pub(super) fn graphs(&self) -> Result<Vec<Graph>, ProgramError> {
        self.check_lists()?;
        let mut graphs = vec![None; self.programs.len()];
        for (rank, own) in (0..).zip(&self.ranks) {
            let graph = match &mut graphs[own.program as usize] {
                Some(graph) => graph,
                unmade => {
                    self.check_ops(rank)?;
                    unmade.insert(Graph::of(self.of(rank)))
                }
            };
            for (&series, ops) in &graph.series {
                self.check_series(rank, series, ops[0])?;
            }
        }
        let unused = || Graph::of(&Default::default());
        Ok(graphs.into_iter().map(|graph| graph.unwrap_or_else(unused)).collect())
    }

    fn check_lists(&self) -> Result<(), ProgramError> {
        let refuse = |problem, remedy: &str| {
            Err(ProgramError { place: None, problem, remedy: remedy.to_owned() })
        };
        let mut memberships = vec![Vec::new(); self.ranks.len()];
        for (number, members) in (0..).zip(&self.communicators) {
            for &rank in members {
                match memberships.get_mut(rank as usize) {
                    Some(own) if own.last() != Some(&number) => own.push(number),
                    Some(_) => {
                        let problem = format!("communicator {number} lists rank {rank} twice");
                        return refuse(problem, "list it once");
                    }
                    None => {
                        let problem = format!("communicator {number} lists rank {rank}");
                        let remedy = format!("list only the job's {} ranks", self.ranks.len());
                        return refuse(problem, &remedy);
                    }
                }
            }
        }
        for ((rank, own), memberships) in self.ranks.iter().enumerate().zip(memberships) {
            if own.program as usize >= self.programs.len() {
                return refuse(format!("rank {rank} has no program"), "give it one");
            }
            let mut used = own.communicators.clone();
            used.sort_unstable();
            if let Some(twice) = used.windows(2).find(|pair| pair[0] == pair[1]) {
                let problem = format!("rank {rank} has two names for communicator {}", twice[0]);
                return refuse(problem, "use one of them");
            }
            if let Some(other) = used.iter().find(|it| memberships.binary_search(it).is_err()) {
                let problem = format!("rank {rank} uses communicator {other}, but is not in it");
                return refuse(problem, "add the rank to the communicator, or use another");
            }
        }
        Ok(())
    }

    fn check_ops(&self, rank: u32) -> Result<(), ProgramError> {
        let ops = &self.of(rank).ops;
        for (index, op) in (0..).zip(ops) {
            let refuse = |problem: &str, remedy| Err(self.error(rank, index, problem, remedy));
            if let Some(missing) = op.after.iter().find(|&&earlier| earlier as usize >= ops.len()) {
                let problem = format!("waits for operation {missing}, which does not exist");
                return refuse(&problem, "remove that dependency");
            }
            match op.kind {
                OpKind::Compute { .. } => {}
                _ if op.traffic as usize >= self.traffic.len() => {
                    return refuse("has no kind of traffic", "give it one");
                }
                OpKind::Write { every: 0, .. } => {
                    return refuse("happens every 0 iterations", "make that 1 or more");
                }
                kind if kind.bytes().0 == 0 => return refuse("has a size of 0", "give it a size"),
                _ => {}
            }
        }
        Ok(())
    }

    /// Checks the communicator and the peer of a `series` of `rank`, whose first operation is `index`.
    fn check_series(&self, rank: u32, series: Series, index: u32) -> Result<(), ProgramError> {
        let refuse = |problem: &str, remedy: &str| Err(self.error(rank, index, problem, remedy));
        let Some(Slot(slot)) = series.slot() else { return Ok(()) };
        let Some(&number) = self.ranks[rank as usize].communicators.get(slot as usize) else {
            return refuse("has no communicator", "give it one");
        };
        let (Series::Sends { peer, .. } | Series::Receives { peer, .. }) = series else {
            return Ok(());
        };
        let members = &self.communicators[number as usize];
        match members.get(peer as usize) {
            Some(&other) if other == rank => refuse("has its own rank as its peer", "name another"),
            Some(_) => Ok(()),
            None => refuse(
                &format!("has peer {peer}, which does not exist"),
                &format!("use a peer from 0 to {}", members.len() - 1),
            ),
        }
    }

    /// Matches all collectives, sends and receives.
    pub(super) fn matches<'a>(&self, graphs: &'a [Graph]) -> Result<Matches<'a>, ProgramError> {
        let mut matches = Matches::new();
        for (rank, own) in (0..).zip(&self.ranks) {
            for (&series, ops) in &graphs[own.program as usize].series {
                let members = matches.entry(SharedSeries::of(series, rank, self)).or_default();
                members.push(Member { rank, ops });
            }
        }
        let mut compared = FxHashSet::default();
        for (&series, members) in &matches {
            for rank in series.ranks(self) {
                let found = members.binary_search_by_key(&rank, |member| member.rank);
                let other = found.map_or(Member { rank, ops: &[] }, |at| members[at]);
                if compared.insert((members[0].list(), other.list())) {
                    self.compare(members[0], other)?;
                }
            }
        }
        Ok(matches)
    }

    fn compare(&self, a: Member<'_>, b: Member<'_>) -> Result<(), ProgramError> {
        let call = |rank, index| match self.op(rank, index).kind {
            OpKind::Collective { operation, bytes, .. } => (Some(operation), bytes),
            other => (None, other.bytes()),
        };
        for (&of_a, &of_b) in a.ops.iter().zip(b.ops) {
            let calls = [call(a.rank, of_a), call(b.rank, of_b)];
            if calls[0] != calls[1] {
                let [first, second] = calls.map(|(operation, bytes)| match operation {
                    Some(operation) => format!("{operation} of {} bytes", bytes.0),
                    None => format!("{} bytes", bytes.0),
                });
                let other = self.describe(a.rank, of_a);
                let problem =
                    format!("is for {second}, but its counterpart {other} is for {first}");
                let remedy =
                    "make the ranks of a communicator make the same calls in the same order";
                return Err(self.error(b.rank, of_b, &problem, remedy));
            }
        }
        let (longer, shorter) = if a.ops.len() > b.ops.len() { (a, b) } else { (b, a) };
        let Some(&extra) = longer.ops.get(shorter.ops.len()) else { return Ok(()) };
        let counterpart = match self.op(longer.rank, extra).kind {
            OpKind::Send(_) => "receive",
            OpKind::Receive(_) => "send",
            _ => "collective",
        };
        let problem = format!("has no matching {counterpart} on rank {}", shorter.rank);
        Err(self.error(longer.rank, extra, &problem, &format!("add the {counterpart} there")))
    }
}
