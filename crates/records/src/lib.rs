//! The run folder and its schemas.
//!
//! A [`RunWriter`] makes a folder and streams rows into its Parquet tables; a [`Run`] reads one
//! back. Rows are plain integers and words. This crate knows nothing of the model, so whatever
//! judges a run from its records shares no logic with what produced them.
//!
//! - `tables` declares every table, and `summary` is `summary.json`. Start there.
//! - `writer`, `folder` and `lock` make a folder that is never wrongly marked as finished.
//! - `hashes` and `checksum` let every reader notice a file that was damaged or lost.
//! - `format` has the version of the folder, and what earlier versions left out.
//! - `table`, `cell` and `column` turn rows into Parquet and back.
//! - [`Records`] has all of a run's tables at hand. A [`LongTable`] is read again for each pass if
//!   it is too long to hold, and a [`ExternalSorter`] sorts in bounded memory.

mod cell;
mod checksum;
mod claims;
mod column;
mod condensed;
pub mod encoding;
mod engine;
mod error;
mod estimation;
mod external_vec;
mod folder;
mod format;
mod hashes;
mod loaded;
mod lock;
mod long;
mod losses;
mod memory;
mod names;
pub mod parallel;
mod pause_order;
mod plausible;
mod progress_file;
mod rank_time;
mod run;
mod scratch;
mod so_far;
mod sorter;
mod summary;
mod table;
mod tables;
mod value;
mod writer;

pub use cell::Real;
pub use checksum::{add_checksum, has_valid_checksum};
pub use condensed::{Condensed, Occurrences, UnsentSlices};
pub use engine::{Doubt, Drift, Engine, Estimate, Inheritance, SampledWindow, Sampling, Seam};
pub use error::Error;
pub use estimation::{Effect, Estimation, Gap, Waiting};
pub use external_vec::ExternalVec;
pub use folder::{ensure_plain_folder, open_plain, read_plain, run_dir};
pub use hashes::renew_hashes;
pub use loaded::Table;
pub use lock::FolderLock;
pub use long::{LongTable, TableCursor};
pub use losses::{CappedTable, Coverage};
pub use memory::{SystemMemory, memory_for_tables, state_memory_limit};
pub use names::{NodeName, NodeNames, PortName};
pub use pause_order::PausesByQueue;
pub use progress_file::ProgressFile;
pub use rank_time::{
    IntervalUnion, RankClock, RankTotals, is_plotted_rank, span_at_work, waits_for_last_rank,
};
pub use run::{Found, Run};
pub use scratch::{ScratchFolder, scratch_dir};
pub use so_far::{CertainMiss, LoadSoFar, SoFar, Work};
pub use sorter::{ExternalSorter, Sorted};
pub use summary::{
    DropCounts, EcnOfSwitch, EcnThresholds, JobCheckpoints, Load, LoadKind, MessageCounts,
    NcclChoice, PathRecords, PauseTotals, Status, Summary, Unrecorded, WatchdogCounts,
};
pub use table::{Row, Rows};
pub use tables::*;
pub use writer::{Input, RunWriter};
