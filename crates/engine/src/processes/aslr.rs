//! Turns off address space layout randomisation (ASLR) for the subprocesses of a run.
//!
//! One core runs dozens of subprocesses in turn, for microseconds each, and its branch predictor is
//! indexed by address. If they all have their code at the same addresses, they share its
//! predictions. The subprocesses receive input only from each other, so ASLR would protect nothing.

use nix::sys::personality::{self, Persona};

/// A guard that disables ASLR for the processes that this thread starts, until it is dropped.
pub(super) struct AslrDisabled(Persona);

impl AslrDisabled {
    /// Disables ASLR. Returns `None` if that is forbidden, as it often is in containers, which only
    /// makes the run a little slower.
    pub fn begin() -> Option<Self> {
        let before = personality::get().ok()?;
        personality::set(before | Persona::ADDR_NO_RANDOMIZE).ok().map(Self)
    }
}

impl Drop for AslrDisabled {
    fn drop(&mut self) {
        _ = personality::set(self.0);
    }
}
