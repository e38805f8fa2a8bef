//! A packed state of the fluid model, which takes up to hundreds of megabytes.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::Error;

/// The state from which a window starts. Clones share it. It is empty for the start of the run.
#[derive(Debug, Clone)]
pub struct PackedState(Place);

#[derive(Debug, Clone)]
enum Place {
    Memory(Arc<[u8]>),
    /// A file without a name, and its length.
    Disk(Arc<File>, usize),
}

impl PackedState {
    /// Writes the `bytes` to a temporary file, unless the states that are there already, which take `on_disk` bytes, would
    /// then have more of that disk than is free. It keeps them in memory in that case, or if writing fails.
    pub(crate) fn on_disk_if_it_fits(bytes: Vec<u8>, on_disk: usize) -> Self {
        let write = || {
            let mut file = tempfile::tempfile_in(fabric_records::scratch_dir())?;
            let disk = rustix::fs::fstatvfs(&file)?;
            if disk.f_bavail.saturating_mul(disk.f_frsize) < (on_disk + 2 * bytes.len()) as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.write_all(&bytes).map(|()| file)
        };
        match write() {
            Ok(file) => Self(Place::Disk(file.into(), bytes.len())),
            Err(_) => Self(Place::Memory(bytes.into())),
        }
    }

    /// Returns how many bytes it has.
    pub fn len(&self) -> usize {
        match &self.0 {
            Place::Memory(bytes) => bytes.len(),
            Place::Disk(_, length) => *length,
        }
    }

    /// Returns whether it stands for the start of the run.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn is_on_disk(&self) -> bool {
        matches!(self.0, Place::Disk(..))
    }

    /// Returns its bytes, which it may have to read.
    pub fn bytes(&self) -> Result<Arc<[u8]>, Error> {
        match &self.0 {
            Place::Memory(bytes) => Ok(bytes.clone()),
            Place::Disk(file, length) => {
                let mut bytes = vec![0; *length];
                let failed = |error: io::Error| {
                    fabric_records::Error::Write(fabric_records::scratch_dir(), error.into())
                };
                file.read_exact_at(&mut bytes, 0).map_err(failed)?;
                Ok(bytes.into())
            }
        }
    }
}

impl Default for PackedState {
    fn default() -> Self {
        Self(Place::Memory(Arc::default()))
    }
}

impl From<Arc<[u8]>> for PackedState {
    fn from(bytes: Arc<[u8]>) -> Self {
        Self(Place::Memory(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_is_the_same_on_disk_and_stays_in_memory_if_the_disk_is_too_full() {
        let states =
            [0, usize::MAX / 2].map(|it| PackedState::on_disk_if_it_fits(vec![7; 999], it));
        assert_eq!(states.each_ref().map(PackedState::is_on_disk), [true, false]);
        assert!(states.iter().all(|it| it.len() == 999 && *it.bytes().unwrap() == [7; 999]));
    }
}
