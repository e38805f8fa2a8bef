//! A NIC's connection to one backup. A thread does the I/O, so the NIC never waits for it.

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use fabric_tls::Stream;

use super::{BackupRequest, BackupResponse, receive, send, tune};
use crate::state_machine::StateMachine;

/// The delay before dialling again starts at the first of these, and doubles up to the second.
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// How often an idle connection is checked, so that a backup which lost its disk gets a new copy.
const IDLE_CHECK_PERIOD: Duration = Duration::from_millis(500);
/// A backup that owes an answer, and says nothing for this long, counts as unreachable until it does.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);

/// Connects to the node with the given id, and authenticates both ends. It may block.
pub type Dialer = Arc<dyn Fn(u32) -> io::Result<Stream> + Send + Sync>;

pub struct Link {
    backup: u32,
    dialer: Dialer,
    /// Dropping these ends the thread, which closes the connection.
    channels: Option<(Sender<BackupRequest>, Receiver<BackupResponse>)>,
    /// When the request that is still unanswered was made, or the backup last said that it was writing.
    asked_at: Option<Instant>,
    redial_delay: Duration,
}

impl Link {
    pub fn new(backup: u32, dialer: Dialer) -> Self {
        Self { backup, dialer, channels: None, asked_at: None, redial_delay: Duration::ZERO }
    }

    /// Sends a request. A [`BackupRequest::Query`] opens a new connection.
    pub fn request(&mut self, request: BackupRequest) {
        if matches!(request, BackupRequest::Query) {
            let (request_sender, requests) = mpsc::channel();
            let (responses, response_receiver) = mpsc::channel();
            self.channels = Some((request_sender, response_receiver));
            let (backup, dialer, delay) = (self.backup, self.dialer.clone(), self.redial_delay);
            // If the thread cannot start, its channels close, as after any other failure.
            _ = thread::Builder::new().spawn(move || {
                thread::sleep(delay);
                exchange_requests(&dialer(backup)?, &requests, &responses)
            });
        }
        self.asked_at = Some(Instant::now());
        if let Some((requests, _)) = &self.channels {
            _ = requests.send(request);
        }
    }

    pub fn close(&mut self) {
        self.channels = None;
        self.asked_at = None;
    }

    /// Tells the state machine what has happened since the last call. `index` is its name for this
    /// backup.
    pub fn report(&mut self, index: usize, state_machine: &mut StateMachine) {
        let Some((_, responses)) = &self.channels else { return };
        // A slow write leaves many signs of life ahead of its answer, and only the latest word counts.
        let mut latest = responses.try_recv();
        while matches!(latest, Ok(BackupResponse::Writing)) {
            match responses.try_recv() {
                Err(TryRecvError::Empty) => break,
                next => latest = next,
            }
        }
        match latest {
            Ok(response) => {
                self.asked_at = matches!(response, BackupResponse::Writing).then(Instant::now);
                if matches!(response, BackupResponse::Stored(_)) {
                    self.redial_delay = Duration::ZERO;
                }
                state_machine.handle_backup_response(index, response);
            }
            Err(TryRecvError::Disconnected) => {
                self.close();
                self.redial_delay =
                    (self.redial_delay * 2).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
                state_machine.handle_backup_disconnect(index);
            }
            Err(TryRecvError::Empty) => {
                if self.asked_at.is_some_and(|at| at.elapsed() > OVERDUE_AFTER) {
                    state_machine.handle_backup_overdue(index);
                }
            }
        }
    }
}

/// Sends each request and passes on its response, until either side goes away.
fn exchange_requests(
    stream: &Stream,
    requests: &Receiver<BackupRequest>,
    responses: &Sender<BackupResponse>,
) -> io::Result<()> {
    tune(stream)?;
    loop {
        match requests.recv_timeout(IDLE_CHECK_PERIOD) {
            Ok(request) => {
                send(stream, &request)?;
                let mut is_due = true;
                while is_due {
                    let response = receive(stream)?;
                    is_due = matches!(response, BackupResponse::Writing);
                    _ = responses.send(response);
                }
            }
            Err(RecvTimeoutError::Timeout) if is_open(stream.socket())? => {}
            Err(_) => return Ok(()),
        }
    }
}

/// A backup never speaks first, so an idle connection that has anything to read has ended.
fn is_open(socket: &TcpStream) -> io::Result<bool> {
    socket.set_nonblocking(true)?;
    let peeked = socket.peek(&mut [0]);
    socket.set_nonblocking(false)?;
    Ok(peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use crate::state::{DurableState, Progress};

    #[test]
    fn one_report_finds_the_answer_behind_all_signs_of_a_slow_write() {
        let config = Config {
            dir: "".into(),
            host: 0,
            hosts: vec![0, 1],
            backups: vec![1],
            remote_backups: Vec::new(),
            leaf: None,
            fabric_id: 0,
            resend_after_ns: 80,
            give_up_after_ns: 1000,
            token: String::new(),
        };
        let mut state_machine = StateMachine::new(config, DurableState::default());
        let mut link = Link::new(1, Arc::new(|_| Err(io::ErrorKind::Unsupported.into())));
        let (backup, responses) = mpsc::channel();
        link.channels = Some((mpsc::channel().0, responses));
        for is_done in [false, true] {
            (0..20).for_each(|_| backup.send(BackupResponse::Writing).unwrap());
            if is_done {
                backup.send(BackupResponse::Stored(Progress::default())).unwrap();
            }
            link.report(0, &mut state_machine);
            assert_eq!(link.asked_at.is_none(), is_done);
        }
    }
}
