//! The communicators that a rank of a job can have.

use fabric_model::workload::job::Slot;

/// The ranks that share a layer.
pub(super) const TENSOR: Slot = Slot(0);
/// The ranks that hold the same parameters.
pub(super) const DATA: Slot = Slot(1);
/// The ranks that a micro-batch passes through, one in each stage.
pub(super) const PIPELINE: Slot = Slot(2);
/// The ranks that share out the experts. If tokens are sent once for each server, only those on one rail.
pub(super) const EXPERT: Slot = Slot(3);
/// The ranks that hold the same experts.
pub(super) const EXPERT_DATA: Slot = Slot(4);
/// The ranks that share out a sequence.
pub(super) const CONTEXT: Slot = Slot(5);
/// The ranks of an expert group that pass tokens on to each other inside a server.
pub(super) const EXPERT_LOCAL: Slot = Slot(6);
