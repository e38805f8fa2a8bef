//! Writes that outlast a crash or a power loss.
//!
//! A file is written under a new temporary name, synced and then renamed, so it is always whole,
//! and a link in its place is never followed. A file's name is stored in its folder, so the folder
//! is synced after the rename. [`write()`] does all that, and [`AtomicFile`] does it for a stream.
//!
//! In a folder that a user chose, a command writes through [`Outputs`]. That replaces or removes
//! only what the command wrote and nobody has changed since, and never one of its inputs.

mod atomic_file;
mod names;
mod outputs;
mod receipts;
mod syncing;
#[cfg(test)]
mod tests;

pub use atomic_file::{AtomicFile, STAGING_PREFIX, write, write_new, write_private};
pub use names::{
    create_dir_all, create_private_dir, folder_of, remove_file, rename, set_aside, sync_name,
};
pub use outputs::{OutputError, Outputs};
pub use receipts::{WriteTimes, is_receipts};
pub use syncing::{sync, sync_together, treat_files_as_scratch};
