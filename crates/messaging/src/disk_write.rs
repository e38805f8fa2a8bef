//! A write that goes on in the background if its disk is slow.

use std::io;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// A disk that takes longer than this for one write is taken to have failed, so nobody waits for it.
pub const MAX_WRITE_TIME: Duration = Duration::from_secs(60);
/// The whole fabric waits for a node's event loop, so that waits no longer than this for its disk.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(10);

/// A write on a thread of its own. Dropping it waits for that thread.
pub struct DiskWrite<T> {
    thread: Option<JoinHandle<T>>,
    /// It is disconnected when the write has ended.
    ended: Receiver<()>,
}

impl<T: Send + 'static> DiskWrite<T> {
    /// Begins `write`, and gives a quick disk the time to finish it.
    pub fn start(write: impl FnOnce() -> T + Send + 'static) -> io::Result<Self> {
        let (running, ended) = mpsc::channel();
        let thread = thread::Builder::new().spawn(move || {
            let _running = running;
            write()
        })?;
        _ = ended.recv_timeout(MAX_BLOCKING_TIME);
        Ok(Self { thread: Some(thread), ended })
    }

    /// Returns the write's result, once, if it has ended.
    pub fn take_result(&mut self) -> Option<T> {
        let thread =
            self.thread.take_if(|_| self.ended.try_recv() == Err(TryRecvError::Disconnected))?;
        Some(thread.join().expect("a write does not panic"))
    }
}

impl<T> Drop for DiskWrite<T> {
    fn drop(&mut self) {
        _ = self.thread.take().map(JoinHandle::join);
    }
}
