//! What tells one machine from another.

use std::collections::BTreeSet;
use std::fs::File;

/// Stands for the machine of a server that has neither an [`identity`] nor a name from its operator.
pub(crate) const UNKNOWN: &str = "unknown";

/// What people call this machine. Clones of one image may share it.
pub(crate) fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The same for every process and container on one running kernel.
///
/// Cloned images share `/etc/machine-id`, and containers on one machine each have their own, so it
/// errs both ways. A boot id changes with a reboot, so it may only be compared between processes
/// that are alive together: see `server/copies.rs`.
///
/// Some containers have a file with a boot id of their own mounted over the kernel's. It returns
/// `None` there, and wherever else the kernel's cannot be read.
pub(crate) fn identity() -> Option<String> {
    let file = File::open("/proc/sys/kernel/random/boot_id").ok()?;
    #[cfg(target_os = "linux")]
    if rustix::fs::fstatfs(&file).ok()?.f_type != rustix::fs::PROC_SUPER_MAGIC {
        return None;
    }
    let boot_id = std::io::read_to_string(file).ok()?;
    Some(boot_id.trim().to_owned()).filter(|id| !id.is_empty())
}

/// Whether a server's `machine` is a name from its operator, and not a boot id.
pub(crate) fn is_name(machine: &str) -> bool {
    machine != UNKNOWN && uuid::Uuid::try_parse(machine).is_err()
}

/// Counts the machines that are known to differ. An [`UNKNOWN`] one may be any of the others.
pub(crate) fn count<'a>(machines: impl IntoIterator<Item = &'a String>) -> usize {
    BTreeSet::from_iter(machines.into_iter().filter(|&machine| machine != UNKNOWN)).len().max(1)
}
