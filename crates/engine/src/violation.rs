//! A node whose state has become impossible: one of its invariants is broken, or it has panicked.
//!
//! The model is deterministic, so another attempt would only fail in the same way. The node is
//! stopped, the others run on to the next barrier, and there the run ends as incomplete. That makes
//! the message the same in every placement.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Of several that are found at one barrier, the least is reported.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Violation {
    pub node: NodeId,
    pub problem: String,
}

impl Violation {
    /// The error that ends a run at the barrier at `now`.
    pub fn to_error(&self, fabric: &Fabric, now: Time) -> Error {
        let Self { node, problem } = self;
        let kind = if fabric.topology.is_host(*node) { "host" } else { "switch" };
        Error::InvariantViolated(format!(
            "{kind} {node} broke an invariant of the model by {} of simulated time: {problem}. \
             This is a bug in the simulator, and the run has no results",
            now.elapsed()
        ))
    }

    /// Makes `found` the one to report, unless a lesser one is `kept` already.
    pub fn keep_least(kept: &mut Option<Box<Self>>, found: Option<Box<Self>>) {
        if found.is_some() && (kept.is_none() || found < *kept) {
            *kept = found;
        }
    }
}

/// Does some `work` on a node. If it panics, as it does when a count of bytes would wrap, the panic's
/// message becomes the `Err`. The node must not be used after that.
#[inline(always)]
pub(crate) fn catching_panics(work: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| Err(message_of(panic)))
}

#[cold]
fn message_of(panic: Box<dyn std::any::Any + Send>) -> String {
    match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or("it panicked").to_owned(),
    }
}
