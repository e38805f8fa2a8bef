//! What the system says of memory, and of the process of one attempt.

use std::io;
use std::time::Duration;

use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::state::Event;

/// Measures one process. Most runs are over before it is first asked.
pub(super) struct Meter {
    pid: Pid,
    system: Option<System>,
    /// How many processes the kernel had killed at the first look.
    kernels_kills: Option<u64>,
}

impl Meter {
    pub fn of(pid: u32) -> Self {
        Self { pid: Pid::from_u32(pid), system: None, kernels_kills: None }
    }

    pub fn read(&mut self) -> Option<Event> {
        if self.system.is_none() {
            (self.system, self.kernels_kills) = (System::new().ok(), kernels_kills());
        }
        let system = self.system.as_mut()?;
        let kind = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[self.pid]), true, kind);
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        let process = system.process(self.pid)?;
        Some(Event::Measured {
            bytes: process.memory(),
            cpu_time: Duration::from_millis(process.accumulated_cpu_time()),
            available: system.available_memory(),
        })
    }

    /// Whether the kernel has killed any process for want of memory since the first look, if that is known.
    pub fn has_kernel_killed(&self) -> Option<bool> {
        Some(kernels_kills()? > self.kernels_kills?)
    }
}

/// Linux counts those of all control groups too.
fn kernels_kills() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

/// The least of the machine's memory, this process's control group's limit and the operator's.
pub(super) fn memory_limit(operators_limit: Option<u64>) -> io::Result<u64> {
    let (mut system, own) =
        (System::new().map_err(io::Error::other)?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let only_own = ProcessesToUpdate::Some(&[own]);
    system.refresh_processes_specifics(only_own, true, ProcessRefreshKind::nothing());
    let group = system.process(own).and_then(|it| it.cgroup_limits()).map(|it| it.total_memory);
    Ok(group.into_iter().chain(operators_limit).fold(system.total_memory(), u64::min))
}
