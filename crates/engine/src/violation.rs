//! What happens when a node breaks one of the model's invariants, or panics.
//!
//! The model is deterministic, so another attempt would only fail in the same way. The failed node
//! is never run again, the other nodes continue to the next barrier, and there the run ends as
//! incomplete. Barriers do not depend on the placement, so neither does the error message.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::schemes::plugin;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

use crate::error::Error;

/// A broken invariant at one node. If several are found by the same barrier, the one that sorts
/// first, by node id, is reported.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Violation {
    pub node: NodeId,
    pub problem: String,
}

impl Violation {
    /// Returns the error that ends the run at the barrier at `now`.
    pub fn to_error(&self, fabric: &Fabric, now: Time) -> Error {
        let Self { node, problem } = self;
        let node = fabric.topology.name(*node);
        if problem.starts_with(plugin::FAILURE) {
            let by = now.elapsed();
            return Error::InvariantViolated(format!(
                "{problem}, at {node} by {by} of simulated time. The run has no results"
            ));
        }
        Error::InvariantViolated(format!(
            "{node} broke an invariant of the model by {} of simulated time: {problem}. \
             This is a bug in the simulator, and the run has no results",
            now.elapsed()
        ))
    }

    /// Replaces `kept` with `found`, unless `kept` already holds a violation that sorts first.
    pub fn keep_least(kept: &mut Option<Box<Self>>, found: Option<Box<Self>>) {
        if found.is_some() && (kept.is_none() || found < *kept) {
            *kept = found;
        }
    }
}

/// Runs `work` on a node, and turns a panic into an `Err` with the panic's message. The model
/// panics, for example, when a count of bytes would wrap. A node that has panicked must not be run
/// again.
#[inline(always)]
pub fn catching_panics(work: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| Err(message_of(panic)))
}

#[cold]
fn message_of(panic: Box<dyn std::any::Any + Send>) -> String {
    match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or("it panicked").to_owned(),
    }
}
