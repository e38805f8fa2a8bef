//! The limit on this process's memory, and how near to it the process is.

use std::sync::LazyLock;

use fabric_model::units::Bytes;
use fabric_records::{SystemMemory, state_memory_limit};

/// The environment variable that replaces the memory which the system reports.
pub(super) const LIMIT_VARIABLE: &str = "FABRIC_BENCH_MEMORY";

/// Memory is short once the process takes this share of its limit.
const SHARE_WHEN_SHORT: f64 = 0.88;

/// Runs stop at this share of the limit, while there is still room to store their checkpoints.
const SHARE_TO_STOP: f64 = 0.95;
/// The same for the address space, of which stacks and lists that have grown take more than they use.
const SHARE_OF_ADDRESSES_TO_STOP: f64 = 0.65;

/// The process ends at this share of the system's limit, because the kernel would kill it without a word at the whole.
const SHARE_TO_END: f64 = 0.99;
/// Nothing kills it at a stated limit, so checkpoints may pass that by this factor.
const FACTOR_TO_END_IF_STATED: f64 = 1.25;

/// The snapshots of nodes take less memory than the nodes, so they let a process grow by at most this factor.
const GROWTH_BY_SNAPSHOTS: f64 = 2.0;

/// Under a limit that no run fits, a command must still get as far as to say so.
const MIN_BYTES_TO_END: u64 = 150_000_000;

static STATED: LazyLock<Result<Option<u64>, String>> = LazyLock::new(|| {
    let Some(text) = std::env::var_os(LIMIT_VARIABLE).filter(|it| !it.is_empty()) else {
        return Ok(None);
    };
    let size = text.to_string_lossy().parse::<Bytes>();
    let Bytes(bytes) = size.map_err(|error| format!("{LIMIT_VARIABLE}: {error}"))?;
    state_memory_limit(bytes);
    Ok(Some(bytes))
});

/// The sizes at which a process that grows must give up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MemoryBounds {
    /// At so many bytes its runs must stop, and store their checkpoints.
    pub to_stop: u64,
    /// At so many it must end at once.
    pub to_end: u64,
}

impl MemoryBounds {
    /// Returns those of this process. From now on its tables keep to a stated limit too.
    pub fn of_process() -> Self {
        let bounds = Self::under(SystemMemory::get(), STATED.clone().ok().flatten());
        Self { to_end: bounds.to_end.max(MIN_BYTES_TO_END), ..bounds }
    }

    fn under(SystemMemory { resident, addresses }: SystemMemory, stated: Option<u64>) -> Self {
        let part = |bytes: u64, share: f64| (bytes as f64 * share) as u64;
        match stated {
            Some(limit) => Self {
                to_stop: part(limit, SHARE_TO_STOP),
                to_end: part(limit, FACTOR_TO_END_IF_STATED),
            },
            None => Self {
                to_stop: part(resident, SHARE_TO_STOP)
                    .min(part(addresses, SHARE_OF_ADDRESSES_TO_STOP)),
                to_end: part(resident, SHARE_TO_END),
            },
        }
    }

    /// Returns the bytes that count against them. Pages of files do not, because the kernel takes those back.
    pub fn bytes_in_use() -> Option<u64> {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        Some(bytes_after("RssAnon:", &status)? + bytes_after("VmSwap:", &status).unwrap_or(0))
    }
}

/// Returns the memory that this process may use, or what is wrong with the limit that was stated.
pub(super) fn checked_limit() -> Result<u64, String> {
    STATED.clone().map(|_| limit())
}

pub(super) fn limit() -> u64 {
    STATED.clone().ok().flatten().unwrap_or_else(|| SystemMemory::get().usable())
}

/// Returns whether this process takes nearly all the memory that it may, or the machine has little left.
pub fn is_memory_short() -> bool {
    let share = |bytes: u64, all: u64| bytes as f64 / all as f64;
    let of_machine = |key| bytes_in("/proc/meminfo", key);
    let left = of_machine("MemAvailable:").zip(of_machine("MemTotal:"));
    resident_bytes().is_none_or(|it| share(it, limit()) > SHARE_WHEN_SHORT)
        || left.is_some_and(|(left, all)| 1.0 - share(left, all) > SHARE_WHEN_SHORT)
}

/// Returns whether the snapshots of all the nodes in this process would fit beside them, before its runs have to stop.
pub(crate) fn has_room_for_snapshots() -> bool {
    let most = MemoryBounds::of_process().to_stop as f64 / GROWTH_BY_SNAPSHOTS;
    MemoryBounds::bytes_in_use().is_none_or(|it| it as f64 <= most)
}

pub(super) fn resident_bytes() -> Option<u64> {
    bytes_in("/proc/self/status", "VmRSS:")
}

/// Returns the size that follows `key` in one of the kernel's files.
fn bytes_in(path: &str, key: &str) -> Option<u64> {
    bytes_after(key, &std::fs::read_to_string(path).ok()?)
}

fn bytes_after(key: &str, text: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    Some(value.trim().strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_gives_up_before_the_system_would_end_it() {
        let in_cgroup =
            MemoryBounds::under(SystemMemory { resident: 1000, addresses: u64::MAX }, None);
        assert!(in_cgroup.to_stop < in_cgroup.to_end && in_cgroup.to_end < 1000);
        let confined = SystemMemory { resident: u64::MAX, addresses: 1000 };
        assert!((confined.usable()..1000).contains(&MemoryBounds::under(confined, None).to_stop));
        assert!(MemoryBounds::bytes_in_use() > Some(10_000));
    }
}
