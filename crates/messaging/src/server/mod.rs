//! Takes clients' connections, and carries requests and replies between them and the state machine.

mod connection;

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};

use connection::Connection;

use crate::Config;
use crate::limits::CLIENTS;
use crate::protocol::Reply;
use crate::protocol::greeting::Greeter;
use crate::state_machine::{ClientId, StateMachine};

/// A NIC that has shown no sign of life for this long is stuck, and welcomes nobody.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// What every connection's threads share.
pub struct Shared {
    greeter: Greeter,
    /// Those that have been welcomed, until the state machine hears that they have hung up.
    clients: Mutex<BTreeMap<ClientId, Arc<Connection>>>,
    is_closed: AtomicBool,
    /// See [`Server::note_alive`].
    alive_at: Mutex<Instant>,
}

impl Shared {
    fn is_stuck(&self) -> bool {
        self.alive_at.lock().elapsed() > STUCK_AFTER
    }

    /// Whether a client has hung up whose last requests may have yet to be taken.
    fn is_a_client_leaving(&self) -> bool {
        self.clients.lock().values().any(|connection| connection.has_hung_up())
    }
}

pub struct Server {
    shared: Arc<Shared>,
    listener: TcpListener,
    accept_thread: Option<JoinHandle<()>>,
}

impl Server {
    pub fn start(config: &Config, listener: TcpListener) -> io::Result<Self> {
        let greeter = Greeter::new(config.fabric_id, config.host, &config.token)?;
        let (clients, is_closed) = Default::default();
        let alive_at = Mutex::new(Instant::now());
        let shared = Arc::new(Shared { greeter, clients, is_closed, alive_at });
        listener.set_nonblocking(false)?;
        let (accepting, for_thread) = (listener.try_clone()?, shared.clone());
        let accept_thread =
            Some(thread::Builder::new().spawn(move || accept_clients(&accepting, &for_thread))?);
        Ok(Self { shared, listener, accept_thread })
    }

    /// Tells the state machine what each client has done. `turn` picks who goes first, and so who
    /// gets what room there is.
    pub fn forward_requests(&self, state_machine: &mut StateMachine, now_ns: u64, turn: u64) {
        let mut clients: Vec<_> = self.shared.clients.lock().clone().into_iter().collect();
        let first = (turn as usize).checked_rem(clients.len()).unwrap_or(0);
        clients.rotate_left(first);
        // Those that have ended go first, so that they hold up no `recv` in this round.
        clients.sort_by_cached_key(|(_, connection)| !connection.is_closing());
        for (id, connection) in clients {
            if !connection.forward_requests(state_machine, id, now_ns, &self.shared) {
                state_machine.handle_hang_up(id);
                self.shared.clients.lock().remove(&id);
            }
        }
    }

    /// Frees the places of the clients that have gone, without taking their last requests.
    pub fn remove_closed(&self, state_machine: &mut StateMachine) {
        let mut clients = self.shared.clients.lock();
        for (id, _) in clients.extract_if(.., |_, connection| connection.is_closing()) {
            state_machine.handle_hang_up(id);
        }
    }

    /// Lets clients be welcomed for a while longer. A client takes a welcome as the sign that its
    /// NIC is there, so a NIC whose main thread is stuck, as on its disk, must not give one.
    pub fn note_alive(&self) {
        *self.shared.alive_at.lock() = Instant::now();
    }

    pub fn reply(&self, client: ClientId, reply: Reply) {
        if let Some(connection) = self.shared.clients.lock().get(&client) {
            connection.push(reply);
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Ordering::SeqCst);
        // On Linux this ends the `accept`. Where it fails, the next connection does.
        if SockRef::from(&self.listener).shutdown(Shutdown::Both).is_ok() {
            _ = self.accept_thread.take().map(JoinHandle::join);
        }
    }
}

/// Sends small writes at once, and notices a peer whose machine has gone without a word.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    let every = Duration::from_secs(3);
    let keepalive = TcpKeepalive::new().with_time(every).with_interval(every);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)?;
    socket.set_nodelay(true)
}

fn accept_clients(listener: &TcpListener, shared: &Arc<Shared>) {
    let mut present: Vec<Weak<Connection>> = Vec::new();
    for (id, socket) in (0..).zip(listener.incoming()) {
        if shared.is_closed.load(Ordering::SeqCst) {
            break;
        }
        let Ok(socket) = socket else {
            // Out of descriptors, most likely. Some will be freed.
            thread::sleep(Duration::from_millis(50));
            continue;
        };
        present.retain(|connection| connection.strong_count() > 0);
        // A client takes a hang-up for a sign of life, as it does a welcome.
        while present.len() >= CLIENTS
            && shared.is_stuck()
            && !shared.is_closed.load(Ordering::SeqCst)
        {
            thread::sleep(Duration::from_millis(50));
        }
        if present.len() >= CLIENTS {
            // Those who never say hello must not keep out those who would.
            let is_unauthenticated =
                |each: &Weak<Connection>| each.upgrade().is_none_or(|it| it.evict());
            let Some(oldest) = present.iter().position(is_unauthenticated) else { continue };
            present.remove(oldest);
        }
        if let Ok(connection) = Connection::start(socket, id, shared.clone()) {
            present.push(Arc::downgrade(&connection));
        }
    }
    present.iter().filter_map(Weak::upgrade).for_each(|connection| connection.disconnect());
    shared.clients.lock().clear();
}
