//! Talking to a NIC from Rust.
//!
//! A [`Client`] is one connection. [`Sender`] and [`Receiver`] outlive connections, and so carry on
//! across the NIC's restarts without repeating or missing a message.

mod receiver;
mod sender;
mod watched;

use std::io::{self, BufReader, BufWriter, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use fabric_tls::Stream;

pub use receiver::Receiver;
pub use sender::{Ending, Sender};
use watched::{StayedAway, WatchedSocket};

use crate::limits::HELLO_TIMEOUT;
use crate::protocol::{Reply, Request, greeting};
use crate::server::tune;

const RETRY_EVERY: Duration = Duration::from_millis(50);

/// How to reach a NIC.
#[derive(Debug, Clone)]
pub struct Nic {
    /// Its port for clients.
    pub address: SocketAddr,
    /// The fabric's token, if it was given. The NIC must prove that it knows it.
    pub token: Option<String>,
    /// The id of its fabric, if that is known. Another fabric may have taken over the address.
    pub fabric_id: Option<u128>,
    /// Its host, if that is known.
    pub host: Option<u32>,
    /// How long to keep trying while it cannot be reached, or does not answer a greeting.
    pub patience: Duration,
}

/// A connection to a NIC. An error of kind `InvalidData` means that trying again will not help.
pub struct Client {
    reader: BufReader<WatchedSocket>,
    writer: BufWriter<WatchedSocket>,
}

impl Client {
    /// Connects and says hello, as often as the NIC's patience allows.
    pub fn connect(nic: &Nic) -> io::Result<Self> {
        let started = Instant::now();
        loop {
            match Self::connect_once(nic) {
                Err(error) if is_passing(&error) && started.elapsed() < nic.patience => {
                    thread::sleep(RETRY_EVERY);
                }
                result => return result,
            }
        }
    }

    fn connect_once(nic: &Nic) -> io::Result<Self> {
        let socket = WatchedSocket::new(Arc::new(greet(nic)?), nic)?;
        Ok(Self { reader: BufReader::new(socket.clone()), writer: BufWriter::new(socket) })
    }

    /// Queues a request. It leaves at the latest when a reply is waited for.
    pub fn request(&mut self, request: &Request) -> io::Result<()> {
        request.write(&mut self.writer)
    }

    /// Waits for the next reply. The NIC's `error` is returned as an error.
    pub fn reply(&mut self) -> io::Result<Reply> {
        self.writer.flush()?;
        match Reply::read(&mut self.reader)? {
            Reply::Error(reason) => Err(io::Error::new(ErrorKind::InvalidData, reason)),
            reply => Ok(reply),
        }
    }
}

/// Connects, says hello and waits for the welcome.
fn greet(nic: &Nic) -> io::Result<Stream> {
    let socket = TcpStream::connect_timeout(&nic.address, HELLO_TIMEOUT)?;
    if socket.local_addr()? == nic.address {
        // The system lent us the absent NIC's own port, and we have connected to ourselves.
        socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    tune(&socket)?;
    socket.set_read_timeout(Some(HELLO_TIMEOUT))?;
    let (stream, token) = (Stream::from(socket), nic.token.as_deref().unwrap_or_default());
    greeting::greet(&stream, (nic.fabric_id, nic.host), token).map(|()| stream)
}

fn is_passing(error: &io::Error) -> bool {
    let has_stayed_away = error.get_ref().is_some_and(|cause| cause.is::<StayedAway>());
    error.kind() != ErrorKind::InvalidData && !has_stayed_away
}

/// A connection that is made again when it breaks.
struct Line {
    nic: Nic,
    client: Option<Client>,
}

impl Line {
    /// Runs `work` until no broken connection cuts it short. It is told when its connection is new.
    fn persist<T>(
        &mut self,
        mut work: impl FnMut(&mut Client, bool) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let is_new = self.client.is_none();
            let mut client = self.client.take().map_or_else(|| Client::connect(&self.nic), Ok)?;
            match work(&mut client, is_new) {
                Ok(value) => {
                    self.client = Some(client);
                    return Ok(value);
                }
                Err(error) if is_passing(&error) => thread::sleep(RETRY_EVERY),
                Err(error) => return Err(error),
            }
        }
    }
}
