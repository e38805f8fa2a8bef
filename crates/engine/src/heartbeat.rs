//! The sign of life that a subprocess gives its launcher during a long command.
//!
//! Heartbeats come from the thread that does the work, between one node and the next. So a process
//! that is slow sends them, and one that is stopped, or whose node spins for ever, does not.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use crossbeam_utils::atomic::AtomicCell;
use rustix::net::{SendFlags, send};

/// Sends a byte to a socket when work has been done, at most once in each interval.
pub(crate) struct Heartbeat<'a> {
    socket: BorrowedFd<'a>,
    interval: Duration,
    due: AtomicCell<Instant>,
}

impl<'a> Heartbeat<'a> {
    pub fn new(socket: BorrowedFd<'a>, interval: Duration) -> Self {
        Self { socket, interval, due: AtomicCell::new(Instant::now()) }
    }
}

/// Notes that a piece of work has been done, if there is a `heartbeat` to tell of it.
#[inline(always)]
pub(crate) fn beat(heartbeat: Option<&Heartbeat<'_>>) {
    #[cold]
    fn send_if_due(heartbeat: &Heartbeat<'_>) {
        let now = Instant::now();
        if now >= heartbeat.due.load() {
            heartbeat.due.store(now + heartbeat.interval);
            // A socket that is full already holds heartbeats that the launcher will read.
            _ = send(heartbeat.socket, b".", SendFlags::DONTWAIT);
        }
    }
    if let Some(heartbeat) = heartbeat {
        send_if_due(heartbeat);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixStream;

    use fabric_model::units::Time;
    use fabric_scenario::{Request, Scenario};

    use super::*;
    use crate::barrier::EPOCH;
    use crate::initial_state::InitialState;
    use crate::partitioning::Partitioning;
    use crate::scheduler::Scheduler;

    #[test]
    fn every_step_of_a_scheduler_sends_heartbeats_but_only_if_it_does_work() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("scenario.toml");
        let text = "topology = { kind = 'star', hosts = 3 }\n\
                    reads = [{ servers = 2, clients = 1, bytes = '64KiB' }]";
        std::fs::write(&path, text).unwrap();
        let request = Request { scenario: Some(path), ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("hpcc", 1).unwrap();
        let partitioning = Partitioning::exactly(&experiment.fabric.topology, 1);
        let nodes = partitioning.split(InitialState::of_all_nodes(&experiment)).remove(0);
        let (launcher, socket) = UnixStream::pair().unwrap();
        launcher.set_nonblocking(true).unwrap();
        let has_beaten = || (&launcher).read(&mut [0; 1 << 16]).is_ok();
        let heartbeat = Heartbeat::new(socket.as_fd(), Duration::ZERO);
        let now = Time::ZERO + EPOCH;

        let mut scheduler =
            Scheduler::with_heartbeat(&experiment.fabric, &partitioning, nodes, Some(&heartbeat));
        assert!(has_beaten(), "while it builds its nodes");
        scheduler.run(now, |_, _| ());
        assert!(has_beaten(), "while it runs them");
        scheduler.run(now, |_, _| ());
        assert!(!has_beaten(), "while it has nothing to do");
        scheduler.report(now);
        assert!(has_beaten(), "while it checks them");
        scheduler.save();
        assert!(has_beaten(), "while it saves them");
        scheduler.finish(now);
        assert!(has_beaten(), "while it ends them");
    }
}
