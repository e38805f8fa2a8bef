//! The places and times at which the failure of one link is likely to hurt a run most.
//!
//! A link that fails loses the packets that are on it or queued for it. A NAK soon repairs most
//! losses, but the last packet of a message has nothing behind it and waits for a whole timeout.
//! That costs most at the end of the operation that decides a requirement.

use serde::{Deserialize, Serialize};

/// The most weak points of a run.
pub(crate) const MAX_WEAK_POINTS: usize = 4;

/// A link between two switches, and a time at which its failure would lose packets that matter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeakPoint {
    /// The switch that sends those packets.
    pub node: u32,
    /// The link's port on that switch, counted from 1.
    pub port: u16,
    /// The time.
    pub at_ns: u64,
}
