//! What programs say to each other, and what they keep for their next lives.

pub mod api;
pub mod checkpoints;
pub mod clients;
pub mod cluster_files;
pub mod endpoints;
mod forger;
pub mod frames;
pub mod live;
pub mod runs;
mod stage;

/// A folder in memory, where there is such a place, since most targets wait for fsync.
fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
