//! How a follower leaves a split run without losing its work. It asks on the connection by which it has joined, and
//! serves on until the leader has stored a checkpoint and ended.
//!
//! Each side takes a thread, which lasts as long as the follower's process. Without one, the follower leaves when its worker will
//! wait no longer.

use std::io::ErrorKind::{Interrupted, WouldBlock};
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

/// Calls `on_leaving` with each message of the `followers`, until all have hung up.
pub(super) fn listen(mut followers: Vec<IncomingStream>, on_leaving: fn(bool)) {
    followers.retain(|it| it.sock.set_nonblocking(true).is_ok());
    if followers.is_empty() {
        return;
    }
    _ = thread::Builder::new().spawn(move || {
        while !followers.is_empty() {
            followers.retain_mut(|follower| is_open_after_reading(follower, on_leaving));
            thread::sleep(POLL_INTERVAL);
        }
    });
}

/// A message is one record of TLS, so it is read whole or not at all.
fn is_open_after_reading(follower: &mut IncomingStream, on_leaving: fn(bool)) -> bool {
    loop {
        match endpoint::receive(follower) {
            Ok(at_once) => on_leaving(at_once),
            Err(error) => return matches!(error.kind(), WouldBlock | Interrupted),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::gang::endpoint::Endpoint;
    use crate::{AttemptId, ClusterFile, Hash, WorkerId};

    /// A leader's process stays for the next short run, and must not keep a thread for each.
    #[test]
    fn a_leader_listens_to_a_follower_only_until_that_hangs_up() {
        let servers = vec!["http://127.0.0.1:1".into()];
        let cluster = ClusterFile { servers, token: "token".into(), authority: None };
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::MIN };
        let keys = endpoint::make_keys().unwrap();
        let leader = Endpoint::<()>::open(&cluster, attempt, &keys).unwrap();
        let (dial, address) = (leader.dialler(), leader.address().unwrap());
        let follower = thread::spawn(move || dial(address, &()).unwrap());
        let ((), mut stream) = leader.accept(Instant::now() + Duration::from_secs(300)).unwrap();
        let follower = follower.join().unwrap();
        stream.sock.set_nonblocking(true).unwrap();
        assert!(is_open_after_reading(&mut stream, |_| {}));

        drop(follower);
        stream.sock.set_nonblocking(false).unwrap();
        assert!(!is_open_after_reading(&mut stream, |_| {}));
    }
}
