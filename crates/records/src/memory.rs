//! How much memory the system lets this process have.

use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate};

/// The address space that the stacks of a run's threads take, for each core.
const STACK_BYTES_PER_CORE: u64 = 4 << 20;
/// A list that grows by doubling takes up to twice the address space of what it holds.
const ADDRESSES_PER_BYTE: u64 = 2;

/// The least of the machine's memory with its swap, the limit of this process's cgroup, and what is left of its
/// address space when it first asks.
pub static MEMORY_LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let mut limits = [getrlimit(Resource::As).current, None, None];
    if let Ok(mut system) = sysinfo::System::new() {
        system.refresh_memory();
        limits[1] = Some(system.total_memory() + system.total_swap());
        let own = Pid::from_u32(std::process::id());
        let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), true, memory);
        if let Some(own) = system.process(own) {
            let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
            let taken = own.virtual_memory() + cores * STACK_BYTES_PER_CORE;
            limits[0] =
                limits[0].map(|bytes| (bytes.saturating_sub(taken) / ADDRESSES_PER_BYTE).max(1));
            limits[2] = own.cgroup_limits().map(|it| it.total_memory + it.free_swap);
        }
    }
    limits.into_iter().flatten().filter(|&bytes| bytes > 0).min().unwrap_or(u64::MAX)
});
