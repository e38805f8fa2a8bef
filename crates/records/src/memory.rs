//! How much memory the system lets this process have.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate};

/// The address space that the stacks of a run's threads take, for each core.
const STACK_BYTES_PER_CORE: u64 = 4 << 20;
/// A list that grows by doubling takes up to twice the address space of what it holds.
const ADDRESSES_PER_BYTE: u64 = 2;

/// What [`state_memory_limit`] has been given.
static STATED_LIMIT: AtomicU64 = AtomicU64::new(u64::MAX);

/// The system's limits on this process, in bytes. One that does not exist is `u64::MAX`.
#[derive(Debug, Clone, Copy)]
pub struct SystemMemory {
    /// The lesser of the machine's memory and the limit of this process's cgroup, each with its swap.
    pub resident: u64,
    /// What is left of its address space when it first asks.
    pub addresses: u64,
}

impl SystemMemory {
    /// Reads them once.
    pub fn get() -> Self {
        static LIMITS: LazyLock<SystemMemory> = LazyLock::new(SystemMemory::read);
        *LIMITS
    }

    fn read() -> Self {
        let (mut addresses, mut resident) = (getrlimit(Resource::As).current, [None; 2]);
        if let Ok(mut system) = sysinfo::System::new() {
            system.refresh_memory();
            resident[0] = Some(system.total_memory() + system.total_swap());
            let own = Pid::from_u32(std::process::id());
            let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), true, memory);
            if let Some(own) = system.process(own) {
                let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
                let taken = own.virtual_memory() + cores * STACK_BYTES_PER_CORE;
                addresses = addresses.map(|bytes| bytes.saturating_sub(taken));
                resident[1] = own.cgroup_limits().map(|it| it.total_memory + it.free_swap);
            }
        }
        let resident = resident.into_iter().flatten().filter(|&bytes| bytes > 0).min();
        Self { resident: resident.unwrap_or(u64::MAX), addresses: addresses.unwrap_or(u64::MAX) }
    }

    /// The memory that a process can count on under both limits.
    pub fn usable(self) -> u64 {
        self.resident.min(self.addresses / ADDRESSES_PER_BYTE).max(1)
    }
}

/// Makes all that reads tables keep to a limit of so many `bytes` that the user has stated, as well as to the system's.
pub fn state_memory_limit(bytes: u64) {
    STATED_LIMIT.store(bytes, Ordering::Relaxed);
}

/// The memory by which tables and sorters are sized. Each takes a small part of it.
pub fn memory_for_tables() -> u64 {
    SystemMemory::get().usable().min(STATED_LIMIT.load(Ordering::Relaxed))
}
