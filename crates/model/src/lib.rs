//! Switches, NICs, congestion-control schemes and workloads, as state machines.
//!
//! This crate opens no file or socket, reads no clock and shares nothing that changes. A node is
//! given what arrived on its ports and how far to run, and answers with what it sent and what it
//! wrote down. It calls no platform maths library, so every machine computes the same.
//!
//! From the bottom up:
//!
//! 1. [`units`], [`ids`], [`random`] and `timer_queue` (a node's timers) are the vocabulary.
//! 2. [`topology`], [`settings`], [`schemes`], [`workload`] and [`fault`] describe a run. An
//!    [`Experiment`] checks them and holds them, and its [`Fabric`] is the part that nodes read.
//!    That includes the [`ecn`] thresholds in force.
//! 3. [`packet`] and `control` are what crosses a link, and [`record`] is what nodes write down.
//! 4. `port` is one end of a link, with PFC and the watchdog's timers.
//! 5. `switch` and `nic` are the two `device`s. Each acts on a `context`, and nothing else.
//! 6. [`Node`] is either of them, and with [`Outbox`] is all that an engine needs. The engine also
//!    has it check its `invariants`.
//!
//! [`verbs`] lets an application send real bytes, `validation` checks what comes from another
//! process, and [`tap`] serves packet captures.
//! [`prefetch()`], `packet_pool`, and every method called `prefetch` change nothing but speed.

mod compatibility;
mod context;
mod control;
mod device;
pub mod ecmp;
pub mod ecn;
mod experiment;
mod fabric;
pub mod fault;
pub mod ids;
mod ingress_filter;
pub mod invalid;
mod invariants;
mod latency;
mod link_credit_sizes;
mod link_errors;
mod message;
mod nic;
mod node;
#[cfg(test)]
mod node_tests;
pub mod packet;
mod packet_pool;
pub mod pause_bound;
pub mod pint;
mod port;
mod prefetch;
pub mod random;
pub mod record;
pub mod schemes;
pub mod settings;
mod switch;
pub mod tap;
pub mod telemetry;
mod timer_queue;
pub mod topology;
pub mod units;
mod validation;
pub mod verbs;
pub mod workload;

pub use context::Outbox;
pub use device::ProgressCounters;
pub use experiment::Experiment;
pub use fabric::Fabric;
pub use invariants::CheckDepth;
pub use latency::Latency;
pub use node::Node;
pub use prefetch::prefetch;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/adding-a-scheme.md")]
struct AddingAScheme;
