//! How a follower leaves a split run without losing its work. It asks on the connection by which it has joined, and
//! serves on until the leader has stored a checkpoint and ended.
//!
//! Each side takes a thread that lasts as long as its process. Without one, the follower leaves when its worker will
//! wait no longer.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use super::Stop;
use super::endpoint::{self, IncomingStream, OutgoingStream};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Keeps telling the `leader` of any order to `stop`. Each message says whether that is to be at once.
pub(super) fn pass_on(stop: Stop, mut leader: OutgoingStream) {
    _ = thread::Builder::new().spawn(move || {
        loop {
            let at_once = stop.at_once.load(Relaxed);
            if (at_once || stop.after_turn.load(Relaxed))
                && endpoint::send(&mut leader, &at_once).is_err()
            {
                return;
            }
            thread::sleep(POLL_INTERVAL);
        }
    });
}

/// Calls `on_leaving` with each message of the `followers`.
pub(super) fn listen(mut followers: Vec<IncomingStream>, on_leaving: fn(bool)) {
    followers.retain(|it| it.sock.set_nonblocking(true).is_ok());
    if followers.is_empty() {
        return;
    }
    _ = thread::Builder::new().spawn(move || {
        loop {
            // A message is one record of TLS, so it is read whole or not at all.
            for follower in &mut followers {
                std::iter::from_fn(|| endpoint::receive(follower).ok()).for_each(on_leaving);
            }
            thread::sleep(POLL_INTERVAL);
        }
    });
}
