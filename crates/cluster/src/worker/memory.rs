//! How much memory a worker's runs may use, and which sweeps' runs would not fit.
//!
//! Nothing tells beforehand what a run will need. So the worker measures its runs, and expects the
//! next of a sweep to need as much as the largest so far.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Hash;

/// The share of the limit that runs may fill together. The rest is for what they take between two looks.
const USABLE_SHARE: f64 = 0.9;
/// A run may have been killed for some other reason, so the limit that this suggested is tried again.
const KEEP_LEARNT_LIMIT_FOR: Duration = Duration::from_secs(600);
const MAX_SWEEPS: usize = 256;

pub(super) struct Memory {
    system: System,
    /// The least of the machine's memory, its control group's limit and the operator's.
    pub limit: u64,
    /// What the runs held when one of them was last killed, and when that was.
    learnt_limit: Option<(u64, Instant)>,
    /// The most that any run of each sweep has held.
    peaks: HashMap<Hash, u64>,
    /// The partitions of split runs and the windows of sampled runs that did not fit, and when. If a
    /// partition's gang was partial, this also has the gang's size.
    refused: HashMap<Hash, (Instant, Option<usize>)>,
}

/// Measures one process. Most runs are over before it is first asked.
pub(super) struct Meter {
    pid: Pid,
    system: Option<System>,
}

impl Meter {
    pub fn of(pid: u32) -> Self {
        Self { pid: Pid::from_u32(pid), system: None }
    }

    /// The process's memory in bytes, and its CPU time.
    pub fn read(&mut self) -> (u64, Duration) {
        self.system = self.system.take().or_else(|| System::new().ok());
        let Some(system) = &mut self.system else { return Default::default() };
        let kind = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[self.pid]), true, kind);
        let read =
            |it: &sysinfo::Process| (it.memory(), Duration::from_millis(it.accumulated_cpu_time()));
        system.process(self.pid).map(read).unwrap_or_default()
    }
}

impl Memory {
    pub fn new(operators_limit: Option<u64>) -> io::Result<Self> {
        let (mut system, own) =
            (System::new().map_err(io::Error::other)?, Pid::from_u32(std::process::id()));
        system.refresh_memory();
        let only_own = ProcessesToUpdate::Some(&[own]);
        system.refresh_processes_specifics(only_own, true, ProcessRefreshKind::nothing());
        let group = system.process(own).and_then(|it| it.cgroup_limits()).map(|it| it.total_memory);
        let limit = group.into_iter().chain(operators_limit).fold(system.total_memory(), u64::min);
        Ok(Self {
            system,
            limit,
            learnt_limit: None,
            peaks: HashMap::new(),
            refused: HashMap::new(),
        })
    }

    /// Notes that one of a `sweep`'s runs holds so many `bytes`.
    pub fn note(&mut self, sweep: Hash, bytes: u64) {
        if self.peaks.len() >= MAX_SWEEPS {
            self.peaks.clear();
        }
        let peak = self.peaks.entry(sweep).or_default();
        *peak = bytes.max(*peak);
    }

    /// Keeps the worker out of another's run for a while, since it could not hold this `part`, unless other runs
    /// were in the way. After a `partial_gang`, it may still join a larger one.
    pub fn refuse(&mut self, part: Hash, partial_gang: Option<usize>, was_alone: bool) {
        if was_alone {
            self.refused.insert(part, (Instant::now(), partial_gang));
        }
    }

    /// The size up to which a gang leaves the worker too much of this `partition`, or 0. A claim that was
    /// made before a refusal may still send the worker to a full gang.
    pub fn too_few_for(&self, partition: Hash) -> usize {
        let refusal = self.refused.get(&partition);
        refusal.map_or(0, |&(_, partial_gang)| partial_gang.unwrap_or(usize::MAX))
    }

    pub fn note_kill(&mut self, held: u64) {
        self.learnt_limit = Some((held, Instant::now()));
    }

    /// What the runs may hold together, when they have `held` and other programs have theirs.
    pub fn budget(&mut self, held: u64) -> u64 {
        self.system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        self.learnt_limit.take_if(|(_, at)| at.elapsed() > KEEP_LEARNT_LIMIT_FOR);
        let limit = self.learnt_limit.map_or(self.limit, |(learnt, _)| learnt.min(self.limit));
        (limit.min(held + self.system.available_memory()) as f64 * USABLE_SHARE) as u64
    }

    /// The sweeps of which one more run would not fit beside a run of each of these, once all have grown.
    /// The parts of runs that it refuses are among them.
    pub fn too_large(&mut self, under_way: &[Hash], held: u64) -> Vec<Hash> {
        self.refused.retain(|_, (at, _)| at.elapsed() < KEEP_LEARNT_LIMIT_FOR);
        let refused = self.refused.iter().filter(|(_, (_, partial_gang))| partial_gang.is_none());
        let refused = Vec::from_iter(refused.map(|(&part, _)| part));
        if under_way.is_empty() {
            return refused;
        }
        let expected = under_way.iter().filter_map(|sweep| self.peaks.get(sweep)).sum();
        let free = self.budget(held).saturating_sub(expected);
        let sweeps = self.peaks.iter().filter(|&(_, &peak)| peak > free);
        sweeps.map(|(&sweep, _)| sweep).chain(refused).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_worker_refuses_only_a_partition_that_did_not_fit_alone_in_a_full_gang() {
        let (mut memory, partition) = (Memory::new(None).unwrap(), Hash::of(b"partition"));
        memory.refuse(partition, None, false);
        assert_eq!(memory.too_large(&[], 0), []);
        memory.refuse(partition, Some(2), true);
        assert_eq!((memory.too_large(&[], 0), memory.too_few_for(partition)), (vec![], 2));
        memory.refuse(partition, None, true);
        assert_eq!(memory.too_large(&[], 0), [partition]);
        assert_eq!(memory.too_few_for(partition), usize::MAX);
    }
}
