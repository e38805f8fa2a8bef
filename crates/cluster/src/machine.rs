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

/// The machine that an operator calls `name`. It never has the form of a boot id.
pub(crate) fn named(name: &str) -> String {
    if is_boot_id(name) { format!("{name} (by name)") } else { name.to_owned() }
}

/// Whether a server's `machine` is a name from its operator, and not a boot id.
pub(crate) fn is_name(machine: &str) -> bool {
    machine != UNKNOWN && !is_boot_id(machine)
}

fn is_boot_id(machine: &str) -> bool {
    machine.parse::<uuid::fmt::Hyphenated>().is_ok()
}

/// Counts the machines that are known to differ. An [`UNKNOWN`] one may be any of the others, and a boot id may be
/// that of any machine with a name.
pub(crate) fn count<'a>(machines: impl IntoIterator<Item = &'a String>) -> usize {
    let known = BTreeSet::from_iter(machines.into_iter().filter(|&machine| machine != UNKNOWN));
    let names = known.iter().filter(|it| is_name(it)).count();
    names.max(known.len() - names).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_and_a_boot_id_may_be_one_machine() {
        let [one, other] = [(); 2].map(|()| uuid::Uuid::new_v4());
        let [alpha, beta, boot, other_boot] =
            [named("alpha"), named("beta"), one.to_string(), other.to_string()];
        assert_eq!(count([&alpha, &boot, &alpha]), 1);
        assert_eq!([count([&alpha, &boot, &beta]), count([&alpha, &boot, &other_boot])], [2, 2]);
        for name in [other.to_string(), other.simple().to_string()] {
            assert_eq!(count([&named(&name), &boot]), 1);
        }
    }
}
