//! A team's cluster. See `docs/cluster.md`.
//!
//! A [`server`] has an etcd member, a store of files named by their checksums, and the [`api`]. All
//! that must be agreed on is in etcd, as the ledger, and the stores put back whatever results and
//! deletions it forgets. etcd provides consensus and the leases that detect failures. This crate
//! manages etcd's membership, and decides whether a restarted member may vote with its own log. A
//! [`worker`] pulls runs and keeps nothing. A [`Client`] asks whichever server answers, and
//! [`Remote`] makes it a [`fabric_study::Runner`].
//!
//! | Part | Holds |
//! |---|---|
//! | [`setup`], [`local`], [`slurm`] | making a cluster's files, and starting its processes |
//! | `record` | the rules of a run's life, without I/O |
//! | `ledger`, over `etcd` | runs, sweeps and leases, changed in transactions |
//! | `store`, `bundle` | a server's files and its record of what was saved, and a run folder packed as one |
//! | [`listener`], `server_client` | the two ends of a request: TLS, the token and deadlines |
//! | `gang` | the workers that share one split run |

pub mod api;
mod bundle;
mod client;
mod config;
mod error;
mod etcd;
#[doc(hidden)]
pub mod fuzzing;
mod gang;
mod hash;
mod ledger;
pub mod listener;
pub mod local;
mod machine;
pub mod process;
mod record;
pub mod server;
mod server_client;
pub mod setup;
pub mod slurm;
mod store;
mod transfer;
mod unauthenticated;
pub mod worker;

pub use client::{Client, Remote};
pub use config::{ClusterFile, ServerFile};
pub use error::{Error, Kind};
pub use hash::Hash;
pub use record::{
    Attempt, AttemptId, Cause, Ending, RunRecord, RunResult, State, SweepRequest, WorkerId,
};
