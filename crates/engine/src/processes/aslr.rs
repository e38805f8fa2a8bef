//! Starts every process of a run with its code at the same addresses.
//!
//! A core runs dozens of them in turn, for microseconds each, and predicts branches by address. They
//! hear only from each other, so random addresses would protect nothing.

use nix::sys::personality::{self, Persona};

/// Holds for the processes that this thread starts until it is dropped.
pub(super) struct AslrDisabled(Persona);

impl AslrDisabled {
    /// Containers often forbid it, which only makes the run a little slower.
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
