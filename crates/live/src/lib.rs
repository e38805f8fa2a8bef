//! A fabric that stays up, for real clients. See `docs/live.md`.
//!
//! [`Plan::make`] (`planning`) turns a scenario into a `plan`: its `tuning` suits the fabric to the wall clock,
//! and its `layout` gives each node an address. The plan is kept in a [`Folder`]. From there
//! `control` starts and stops a process for each `node`, and `status` reads how they are. At the
//! end, `gather` makes a run folder of each node's `event_log` and each host's journal. A folder
//! that another build wrote must first go through an [`upgrade()`].
//!
//! No process is in charge. Once started, a node talks only to its neighbours and its clients, and
//! a NIC also to the few nodes that keep copies of its journal (`wiring`).

mod bookmarks;
mod checksum;
mod client_rows;
mod control;
mod corrected_law;
mod event_log;
mod folder;
mod gaps;
mod gather;
mod layout;
mod node;
mod plan;
mod planning;
mod record_folder;
mod recorded;
mod resent;
mod status;
mod tentative;
mod token;
mod totals;
mod tuning;
mod upgrade;
mod wiring;

pub use control::{Launcher, down, mark_gone};
pub use folder::Folder;
pub use gather::gather;
pub use layout::Spread;
pub use node::{Process, learn_id, serve};
pub use plan::{Options, Plan};
pub use record_folder::check_record;
pub use status::{Health, NodeStatus, status};
pub use upgrade::{sets_record_aside, upgrade};

/// Bytes that nobody can guess.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

/// Adds a line to a node's log. A node does not stop for want of room there.
fn log(line: std::fmt::Arguments<'_>) {
    _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{line}\n"));
}
