//! A team's cluster. See `docs/cluster.md`.
//!
//! A [`server`] has a store, an etcd member and the [`api`]. Results, deletions and sweeps are
//! immutable records in the stores, which are merged by union and are the only truth. etcd holds the
//! ledger: the leases, and who is attempting which run. When it is lost, the servers found a new
//! one. A [`worker`] pulls runs and keeps nothing. A [`Client`] asks whichever server answers, and
//! [`Remote`] makes it a [`fabric_study::Runner`].
//!
//! | Part | Holds |
//! |---|---|
//! | [`setup`], [`first_start`], [`local`], [`slurm`] | making a cluster's files, and starting its processes |
//! | `members`, `votes`, `added`, [`resize`], [`token`] | the list of servers, and changing it or the token |
//! | `placement` | which servers hold a file, without I/O |
//! | `run` | the rules of a run's attempts, without I/O |
//! | `catalog` | the records, and what their union says, without I/O |
//! | `replica` | how servers exchange records and catch up, without I/O |
//! | `ledger`, over `etcd` | attempts and leases, changed in transactions |
//! | `store`, `bundle` | a server's files and records, and a run folder packed as one |
//! | `earlier` | the readers of earlier versions' stores and ledgers |
//! | [`listener`], `server_client` | the two ends of a request: TLS, the token and deadlines |
//! | `credentials`, `endorsement`, `revocation`, `vetting` | how a server proves itself, and whose certificates count |
//! | `gang` | the workers that share one split run, or the windows of a sampled one |

mod added;
pub mod api;
mod batcher;
mod bundle;
mod catalog;
mod certificates;
mod client;
mod clock;
mod config;
mod credentials;
mod delta;
mod earlier;
mod endorsement;
mod error;
mod etcd;
pub mod first_start;
#[doc(hidden)]
pub mod fuzzing;
mod gang;
mod hash;
mod ledger;
pub mod listener;
pub mod local;
mod machine;
mod members;
mod placement;
pub mod process;
mod replica;
pub mod resize;
mod revocation;
mod rewrite;
mod run;
pub mod server;
mod server_client;
pub mod setup;
pub mod slurm;
mod store;
pub mod token;
mod transfer;
mod unauthenticated;
mod vetting;
mod votes;
pub mod worker;

pub use client::{Client, Fetched, Remote};
pub use config::{ClusterFile, ServerFile};
pub use error::{Error, Kind};
pub use hash::Hash;
pub use run::{
    Attempt, AttemptId, Cause, Ending, RunRecord, RunResult, State, SweepRequest, WorkerId,
};
