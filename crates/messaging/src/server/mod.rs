//! Takes clients' connections, and carries requests and replies between them and the clerk.

mod connection;

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};

use connection::Connection;

use crate::clerk::{Clerk, ClientId};
use crate::limits::CLIENTS;
use crate::protocol::Reply;

/// What every connection's threads share.
pub struct Lobby {
    host: u32,
    token: Option<String>,
    /// Those that have been welcomed, until the clerk hears that they have hung up.
    clients: Mutex<BTreeMap<ClientId, Arc<Connection>>>,
    is_closed: AtomicBool,
}

pub struct Server {
    lobby: Arc<Lobby>,
    listener: TcpListener,
    doorman: Option<JoinHandle<()>>,
}

impl Server {
    pub fn start(host: u32, token: Option<String>, listener: TcpListener) -> io::Result<Self> {
        let (clients, is_closed) = Default::default();
        let lobby = Arc::new(Lobby { host, token, clients, is_closed });
        listener.set_nonblocking(false)?;
        let (door, shared) = (listener.try_clone()?, lobby.clone());
        let doorman = Some(thread::Builder::new().spawn(move || admit(&door, &shared))?);
        Ok(Self { lobby, listener, doorman })
    }

    /// Tells the clerk what each client has done. `turn` picks who goes first, and so who gets what
    /// room there is.
    pub fn brief(&self, clerk: &mut Clerk, now_ns: u64, turn: u64) {
        let mut clients: Vec<_> = self.lobby.clients.lock().clone().into_iter().collect();
        let first = (turn as usize).checked_rem(clients.len()).unwrap_or(0);
        clients.rotate_left(first);
        for (id, connection) in clients {
            if !connection.brief(clerk, id, now_ns) {
                clerk.handle_hang_up(id);
                self.lobby.clients.lock().remove(&id);
            }
        }
    }

    pub fn reply(&self, client: ClientId, reply: Reply) {
        if let Some(connection) = self.lobby.clients.lock().get(&client) {
            connection.push(reply);
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.lobby.is_closed.store(true, Ordering::SeqCst);
        // On Linux this ends the `accept`. Where it fails, the next connection does.
        if SockRef::from(&self.listener).shutdown(Shutdown::Both).is_ok() {
            _ = self.doorman.take().map(JoinHandle::join);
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

fn admit(listener: &TcpListener, lobby: &Arc<Lobby>) {
    let mut present: Vec<Weak<Connection>> = Vec::new();
    for (id, socket) in (0..).zip(listener.incoming()) {
        if lobby.is_closed.load(Ordering::SeqCst) {
            break;
        }
        let Ok(socket) = socket else {
            // Out of descriptors, most likely. Some will be freed.
            thread::sleep(Duration::from_millis(50));
            continue;
        };
        present.retain(|connection| connection.strong_count() > 0);
        if present.len() >= CLIENTS {
            // Those who never say hello must not keep out those who would.
            let is_stranger = |each: &Weak<Connection>| each.upgrade().is_none_or(|it| it.evict());
            let Some(oldest) = present.iter().position(is_stranger) else { continue };
            present.remove(oldest);
        }
        if let Ok(connection) = Connection::start(socket, id, lobby.clone()) {
            present.push(Arc::downgrade(&connection));
        }
    }
    present.iter().filter_map(Weak::upgrade).for_each(|connection| connection.cut());
    lobby.clients.lock().clear();
}
