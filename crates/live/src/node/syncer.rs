//! Bounds what a power loss can take from files that are not fsynced as they are written.
//!
//! Without it a switch could lose minutes of drops and pauses, and come back with a clock so old
//! that the record showed its links as down for all that time, which would excuse any drop.

use std::io;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration as WallTime;

use anyhow::{Context, Result};

/// A thread, because the whole fabric waits for a node that waits for its disk. It runs until the
/// process ends or a sync fails.
pub(super) struct Syncer(Receiver<io::Error>);

impl Syncer {
    pub fn start(
        sync: impl Fn() -> io::Result<()> + Send + 'static,
        period: WallTime,
    ) -> Result<Self> {
        let (report, failure) = mpsc::channel();
        std::thread::Builder::new().spawn(move || {
            loop {
                std::thread::sleep(period);
                if let Err(error) = sync() {
                    _ = report.send(error);
                    return;
                }
            }
        })?;
        Ok(Self(failure))
    }

    pub fn check(&self) -> Result<()> {
        self.0
            .try_recv()
            .map_or(Ok(()), Err)
            .context("cannot sync the event log or the status report")
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_synced_unasked_and_a_failure_is_reported() {
        let file = std::fs::File::open("/dev/null").unwrap();
        let syncer = Syncer::start(move || file.sync_data(), WallTime::from_millis(1)).unwrap();
        let has_failed = |_| {
            std::thread::sleep(WallTime::from_millis(10));
            syncer.check().is_err()
        };
        assert!((0..6000).any(has_failed), "/dev/null refuses every sync, so none was tried");
    }
}
