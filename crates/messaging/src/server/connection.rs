//! One client's socket, with a thread for each direction, so that the endpoint never waits for it.

use std::collections::VecDeque;
use std::io::{self, BufReader, BufWriter, ErrorKind, Write};
use std::mem;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fabric_tls::Stream;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Shared, tune};
use crate::limits::{self, CLIENT_BUFFER_BYTES, CLIENTS, HELLO_TIMEOUT};
use crate::protocol::{Reply, Request};
use crate::state_machine::{ClientId, StateMachine};

/// How often a connection that reads nothing, for lack of room, checks that its client is still there,
/// and one that waits for its welcome checks whether its NIC is still stuck.
const CHECK_PERIOD: Duration = Duration::from_millis(250);

pub struct Connection {
    stream: Stream,
    queues: Mutex<Queues>,
    changed: Condvar,
}

#[derive(Default)]
struct Queues {
    requests: VecDeque<Request>,
    requests_weight: usize,
    replies: Vec<Reply>,
    /// Replies written since the state machine was last told, and the bytes of their payloads.
    written: usize,
    written_bytes: usize,
    is_authenticated: bool,
    /// Whether to write a blank line, which a client ignores and a closed socket answers with a reset.
    is_blank_line_due: bool,
    /// Nothing more is read. The replies already here are still written.
    is_closing: bool,
}

impl Connection {
    pub fn start(socket: TcpStream, id: ClientId, shared: Arc<Shared>) -> io::Result<Arc<Self>> {
        tune(&socket)?;
        let connection = Arc::new(Self {
            stream: socket.into(),
            queues: Mutex::default(),
            changed: Condvar::new(),
        });
        let for_thread = connection.clone();
        thread::Builder::new().spawn(move || for_thread.serve(id, &shared))?;
        Ok(connection)
    }

    /// Offers the state machine what has come in. Returns whether the client is still there.
    pub fn forward_requests(
        &self,
        state_machine: &mut StateMachine,
        id: ClientId,
        now_ns: u64,
        shared: &Shared,
    ) -> bool {
        // A `recv` without a position starts after the last `ack`. A client that was killed may
        // have left some in its socket, and they would overtake a `recv` that was taken first.
        let must_wait = |request: &Request| {
            matches!(request, Request::Receive { after: None }) && shared.is_a_client_leaving()
        };
        let queues = &mut *self.queues.lock();
        let (replies, bytes) =
            (mem::take(&mut queues.written), mem::take(&mut queues.written_bytes));
        state_machine.handle_written(id, replies, bytes);
        while let Some(request) = queues.requests.front()
            && !must_wait(request)
            && state_machine.handle_request(id, request, now_ns)
        {
            queues.requests_weight -= limits::weight(request.payload());
            queues.requests.pop_front();
            self.changed.notify_all();
        }
        !queues.is_closing
    }

    pub fn is_closing(&self) -> bool {
        self.queues.lock().is_closing
    }

    pub fn push(&self, reply: Reply) {
        let mut queues = self.queues.lock();
        if !queues.is_closing {
            queues.is_closing = matches!(reply, Reply::Error(_));
            queues.replies.push(reply);
            self.changed.notify_all();
        }
    }

    /// Cuts it off unless it has been welcomed, and says whether it did.
    pub fn evict(&self) -> bool {
        let is_unauthenticated = !self.queues.lock().is_authenticated;
        if is_unauthenticated {
            self.disconnect();
        }
        is_unauthenticated
    }

    pub fn disconnect(&self) {
        _ = self.stream.socket().shutdown(Shutdown::Both);
        self.close();
    }

    fn close(&self) {
        self.queues.lock().is_closing = true;
        self.changed.notify_all();
    }

    fn serve(self: &Arc<Self>, id: ClientId, shared: &Shared) {
        thread::scope(|scope| {
            let writer = thread::Builder::new().spawn_scoped(scope, || {
                _ = self.write_replies();
                self.disconnect();
            });
            if let Err(error) = writer.and_then(|_| self.read_requests(id, shared))
                && error.kind() == ErrorKind::InvalidData
            {
                self.push(Reply::Error(error.to_string()));
            }
            self.close();
        });
    }

    fn read_requests(self: &Arc<Self>, id: ClientId, shared: &Shared) -> io::Result<()> {
        let mut reader = BufReader::new(&self.stream);
        self.stream.socket().set_read_timeout(Some(HELLO_TIMEOUT))?;
        let welcome = shared.greeter.admit(&mut reader)?;
        self.stream.socket().set_read_timeout(None)?;
        while shared.is_stuck() {
            let mut queues = self.queues.lock();
            if queues.is_closing {
                return Ok(());
            }
            self.changed.wait_for(&mut queues, CHECK_PERIOD);
        }
        self.queues.lock().is_authenticated = true;
        // The state machine counts the replies that it makes, so this one goes round the queue.
        (&self.stream).write_all(welcome.as_bytes()).and_then(|()| (&self.stream).flush())?;
        shared.clients.lock().insert(id, self.clone());
        while self.wait_for_room(shared) {
            let request = Request::read(&mut reader)?;
            let mut queues = self.queues.lock();
            queues.requests_weight += limits::weight(request.payload());
            queues.requests.push_back(request);
        }
        Ok(())
    }

    /// Returns whether to read on.
    fn wait_for_room(&self, shared: &Shared) -> bool {
        let is_full = |it: &mut Queues| it.requests_weight >= CLIENT_BUFFER_BYTES && !it.is_closing;
        let mut queues = self.queues.lock();
        while self.changed.wait_while_for(&mut queues, is_full, CHECK_PERIOD).timed_out() {
            if self.has_hung_up() {
                return false;
            }
            // The end of a connection may be stuck behind bytes that are not being read. Only a
            // write can show it then, which is worth while once another client may need the place.
            if MutexGuard::unlocked(&mut queues, || shared.clients.lock().len() >= CLIENTS) {
                queues.is_blank_line_due = true;
                self.changed.notify_all();
            }
        }
        !queues.is_closing
    }

    /// Whether the client's end or a reset has arrived, even if bytes before it are still unread.
    pub fn has_hung_up(&self) -> bool {
        #[cfg(target_os = "linux")]
        let wanted = PollFlags::RDHUP;
        #[cfg(not(target_os = "linux"))]
        let wanted = PollFlags::HUP;
        let mut socket = [PollFd::new(self.stream.socket(), wanted)];
        poll(&mut socket, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    fn write_replies(&self) -> io::Result<()> {
        let mut writer = BufWriter::new(&self.stream);
        loop {
            let mut queues = self.queues.lock();
            self.changed.wait_while(&mut queues, |it| {
                it.replies.is_empty() && !it.is_blank_line_due && !it.is_closing
            });
            let is_blank_line_due = mem::take(&mut queues.is_blank_line_due);
            let (replies, is_last) = (mem::take(&mut queues.replies), queues.is_closing);
            drop(queues);
            replies.iter().try_for_each(|reply| reply.write(&mut writer))?;
            if is_blank_line_due {
                writer.write_all(b"\n")?;
            }
            writer.flush()?;
            if is_last {
                return Ok(());
            }
            let mut queues = self.queues.lock();
            queues.written += replies.len();
            queues.written_bytes += replies.iter().map(|it| it.payload().len()).sum::<usize>();
        }
    }
}
