//! The windows of a sampled run, done by any workers.
//!
//! The run's worker is its *leader*. It tells the servers only how many cores its windows could use, and they
//! send it *helpers*, which take each window from the leader itself. A window gives the same result
//! anywhere, so one that is lost or slow is simply done again, at worst by the leader.

mod board;
mod copy;
mod growing;
mod helper;
mod leader;
mod sources;
mod thread_limits;
mod totals;
mod wire;

pub(crate) use helper::Helper;
pub(crate) use leader::WindowLeader;
pub(crate) use totals::Totals;
#[cfg(test)]
pub(crate) use {
    board::{Board, Taker, Ticket},
    wire::{News, Request},
};
