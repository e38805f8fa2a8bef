//! What must be true of a node's state between any two events.
//!
//! A broken invariant is a bug in the simulator, or a forged checkpoint. Either way the run's
//! figures cannot be trusted, so an engine checks every node that has run at every barrier, in
//! release builds too. The rules themselves are in `switch/invariants.rs` and `nic/invariants.rs`.

/// How much of a node's state [`crate::Node::check_invariants`] looks at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckDepth {
    /// Checks only the counters of the queues, priority groups and QPs that are in use. This visits
    /// no packet and no idle port, so it is cheap enough for every barrier.
    Counters,
    /// Also recomputes each counter from the packets that it counts, and checks the timers. This is
    /// for the end of a run, and for state that is read from a checkpoint.
    Full,
}

/// `Err` says which invariant is broken, with the figures.
pub(crate) type Checked = Result<(), String>;

/// Returns an `Err` with the formatted message unless the condition holds.
macro_rules! invariant {
    ($holds:expr, $($message:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            std::hint::cold_path();
            return Err(format!($($message)+));
        }
    };
}
pub(crate) use invariant;
