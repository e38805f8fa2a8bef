//! A run for other people's tools: a port's traffic as a [`Capture`] for Wireshark, and its records
//! as a [`Timeline`] for Perfetto. `docs/exports.md` describes both.

mod pcap;
mod timeline;

use std::ops::Range;

pub use pcap::{Capture, find_nodes, find_port};
pub use timeline::Timeline;

/// A span of simulated time, in nanoseconds.
pub type Span = Range<u64>;

/// Why nothing was exported.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The run cannot give what was asked for.
    #[error("{0}")]
    Refused(String),
    /// The replay did not repeat the run, so what it saw is worthless.
    #[error(
        "the replay differs from the run ({0}); use the build that made the run, and its \
         scenario.toml as it was"
    )]
    Diverged(String),
    /// The run's tables could not be read.
    #[error(transparent)]
    Records(#[from] fabric_records::Error),
    /// The run's scenario could not be read.
    #[error(transparent)]
    Scenario(#[from] fabric_scenario::Error),
    /// The replay could not be carried through.
    #[error(transparent)]
    Engine(#[from] fabric_engine::Error),
    /// The export could not be written.
    #[error("cannot write the export: {0}")]
    Output(#[from] std::io::Error),
}
