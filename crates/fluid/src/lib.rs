//! The fluid engine. It estimates a run by moving bytes in steps of a few microseconds, and not as packets.
//!
//! It shares the workloads, the routes, the thresholds and the congestion-control schemes with the packet
//! engine, and makes the same [records](fabric_model::record). It does no I/O. [`Fluid`] is one run, and
//! `docs/fluid.md` says what is modelled and how well.
//!
//! # One step
//!
//! A step has five phases, each of which ends before the next begins (`stepper`). Steps in which nothing happens are skipped.
//!
//! 1. **Send.** Each `host` runs its workload to the end of the step. Its `nic` gives each `qp` the
//!    feedback that is due, shares its links among them (`arbiter`), and offers their bytes to the links of
//!    their routes.
//! 2. **Count.** Each `link_shard` adds up the offers to its links. A link is busy if it has more bytes than it can send, or a pause.
//! 3. **Serve.** Each busy link works out which bytes leave,
//!    which are lost and how many are marked (`queue`).
//! 4. **Settle.** Each QP moves its bytes accordingly, delivers the messages that are complete, and sends
//!    ACKs, CNPs and grants on their way back.
//! 5. **Close.** Each link shard adds up what QPs have left in its queues, and brings the pools up to date.
//!
//! A port whose QPs meet only calm queues does all this once for a whole `round` of up to 100 µs, and then sleeps.
//!
//! A `sweep` orders the NICs of a shard, and prefetches for them.
//!
//! In a large run, one message stands for all channels of a peer (`joins`), and its QPs that share a route are stepped as one (`spread`).
//!
//! `physics` checks that no link passes more than its rate, and that bytes are conserved.
//!
//! QPs and links tell each other all this through `batches` and the `board`. They only add whole numbers there, and each QP
//! has its own random stream, so a run gives one result on any number of threads.

mod arbiter;
mod batches;
mod board;
mod bursts;
mod classes;
mod clear_to_send;
mod clock;
mod completions;
mod context;
mod corruption;
mod directory;
mod domain;
mod groups;
mod hop_set;
mod host;
mod joins;
mod lane;
mod link_shard;
mod links;
mod lookahead;
mod meter;
mod network;
mod nic;
mod observations;
mod physics;
mod port_load;
mod ports;
mod qp;
mod queue;
mod random_queue;
mod resolution;
mod round;
mod routing;
mod run;
mod shard;
mod shared;
mod shown_queue;
mod signals;
mod snapshot;
mod spread;
mod stepper;
mod sweep;
mod tally;
mod times;
mod timetable;
mod totals;

pub use observations::{Lateness, Observations};
pub use resolution::Resolution;
pub use run::{Fluid, State};
pub use signals::Signals;
pub use snapshot::Snapshot;
