//! A client's socket that does not wait for ever for a NIC that is stopped or stuck.
//!
//! The kernel of a stopped process still answers TCP's keepalives, and a NIC that runs may rightly
//! have nothing to say for hours. So after a silence, the client says hello on a second connection.

use std::error::Error;
use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use super::{Nic, greet};

/// How long a read or a write may get nowhere before the NIC is greeted.
const GREET_AFTER: Duration = Duration::from_secs(1);

/// The NIC has not answered for as long as the client's patience, so trying again is of no use.
#[derive(Debug)]
pub(super) struct StayedAway;

impl fmt::Display for StayedAway {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("it keeps the connection open, but does not answer")
    }
}

impl Error for StayedAway {}

pub(super) struct WatchedSocket {
    socket: TcpStream,
    nic: Nic,
}

impl WatchedSocket {
    pub fn new(socket: TcpStream, nic: &Nic) -> io::Result<Self> {
        socket.set_read_timeout(Some(GREET_AFTER))?;
        socket.set_write_timeout(Some(GREET_AFTER))?;
        Ok(Self { socket, nic: nic.clone() })
    }

    /// Repeats a read or a write that times out, for as long as the NIC answers greetings.
    fn persist(&self, mut call: impl FnMut(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        let (mut answered_at, mut is_away) = (Instant::now(), false);
        loop {
            match call(&self.socket) {
                // A socket with a timeout is interrupted when its own process is stopped and woken.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            if is_away {
                // What is still buffered must not be waited for all over again.
                _ = self.socket.shutdown(Shutdown::Both);
                return Err(io::Error::new(ErrorKind::TimedOut, StayedAway));
            }
            // A NIC that hangs up on the second connection, as one with too many does, is running.
            let is_timeout =
                |it: io::Error| matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut);
            if greet(&self.nic).is_err_and(is_timeout) {
                is_away = answered_at.elapsed() >= self.nic.patience;
            } else {
                answered_at = Instant::now();
            }
        }
    }
}

impl Read for WatchedSocket {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.persist(|mut socket| socket.read(bytes))
    }
}

impl Write for WatchedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.persist(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
