//! Switches, NICs, rate-control schemes and workloads, as state machines.
//!
//! This crate opens no file or socket, reads no clock and shares nothing that changes. A node is
//! given what arrived on its ports and how far to run, and answers with what it sent and what it
//! wrote down. It calls no platform maths library, so every machine computes the same.

mod agenda;
mod compatibility;
mod context;
mod control;
mod device;
pub mod ecmp;
mod experiment;
mod fabric;
pub mod fault;
pub mod ids;
mod inspection;
pub mod invalid;
mod link_errors;
pub mod load_code;
mod nic;
mod node;
pub mod packet;
pub mod parcel;
mod port;
mod prefetch;
pub mod random;
pub mod record;
mod reuse;
pub mod schemes;
mod screening;
pub mod settings;
mod spares;
#[cfg(test)]
mod stories;
mod switch;
pub mod tap;
mod telemetry;
pub mod topology;
mod trays;
pub mod units;
pub mod workload;

pub use context::Outbox;
pub use device::Census;
pub use experiment::Experiment;
pub use fabric::Fabric;
pub use node::Node;
pub use prefetch::prefetch;
pub use trays::Trays;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/adding-a-scheme.md")]
struct AddingAScheme;
