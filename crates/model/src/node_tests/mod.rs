//! What one node does, frame by frame, as docs/model.md and docs/faults.md tell it.
//!
//! A whole fabric hides many mistakes: another mechanism makes up for them, or no scenario goes that
//! far. Here the test plays all of a node's neighbours.

mod buffer;
mod cycles;
pub(crate) mod harness;
mod link_credits;
mod links;
mod pauses;
mod receiving;
mod resending;
mod validation;
mod work_requests;
