//! A client's socket that does not wait for ever for a NIC that is stopped or stuck.
//!
//! The kernel of a stopped process still answers TCP's keepalives, and a NIC that runs may rightly
//! have nothing to say for hours. So after a silence, the client says hello on a second connection.

use std::error::Error;
use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fabric_tls::Stream;

use super::{Client, Nic, greet, is_passing};

/// How long a read or a write may get nowhere before the NIC is greeted.
const GREET_AFTER: Duration = Duration::from_secs(1);

/// The NIC has not answered for as long as the client's patience, so trying again is of no use.
#[derive(Debug)]
pub(super) struct StayedAway;

impl fmt::Display for StayedAway {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("it does not answer")
    }
}

impl Error for StayedAway {}

#[derive(Clone)]
pub(super) struct WatchedSocket {
    stream: Arc<Stream>,
    nic: Nic,
}

impl WatchedSocket {
    pub fn new(stream: Arc<Stream>, nic: &Nic) -> io::Result<Self> {
        stream.socket().set_read_timeout(Some(GREET_AFTER))?;
        stream.socket().set_write_timeout(Some(GREET_AFTER))?;
        Ok(Self { stream, nic: nic.clone() })
    }

    /// Repeats a read or a write that times out, for as long as the NIC answers greetings.
    fn persist(&self, mut call: impl FnMut(&Stream) -> io::Result<usize>) -> io::Result<usize> {
        let (mut answered_at, mut is_away) = (Instant::now(), false);
        let mut is_unanswered = false;
        loop {
            match call(&self.stream) {
                // A socket with a timeout is interrupted when its own process is stopped and woken.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                // A new connection would start with all of the patience, of which some is used up.
                broken @ (Ok(0) | Err(_)) if is_unanswered => {
                    let patience = self.nic.patience.saturating_sub(answered_at.elapsed());
                    match Client::connect(&Nic { patience, ..self.nic.clone() }) {
                        Err(error) if is_passing(&error) => is_away = true,
                        _ => return broken,
                    }
                }
                result => return result,
            }
            if is_away {
                // What is still buffered must not be waited for all over again.
                _ = self.stream.socket().shutdown(Shutdown::Both);
                return Err(io::Error::new(ErrorKind::TimedOut, StayedAway));
            }
            is_unanswered = !is_answered(|| greet(&self.nic));
            if is_unanswered {
                is_away = answered_at.elapsed() >= self.nic.patience;
            } else {
                answered_at = Instant::now();
            }
        }
    }
}

/// Whether a NIC answers when we `greet` it. One that is killed hangs up on a greeting that was waiting,
/// so a hang-up counts only if the next greeting is answered too.
fn is_answered<T>(mut greet: impl FnMut() -> io::Result<T>) -> bool {
    match greet() {
        Ok(_) => true,
        Err(error) => is_an_answer(&error) && greet().err().is_none_or(|it| is_an_answer(&it)),
    }
}

/// Whether a greeting that failed with `error` shows that the NIC is running. One that hangs up, as
/// one with too many connections does, is. A timeout, a closed port or a missing route shows nothing.
fn is_an_answer(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, InvalidData, UnexpectedEof};
    matches!(
        error.kind(),
        BrokenPipe | ConnectionAborted | ConnectionReset | InvalidData | UnexpectedEof
    )
}

impl Read for WatchedSocket {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.persist(|mut stream| stream.read(bytes))
    }
}

impl Write for WatchedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.persist(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        // A count of 0 would stand for a connection that has ended.
        self.persist(|mut stream| stream.flush().map(|()| 1)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_silent_nic_is_given_up_if_no_connection_to_it_can_be_made() {
        // TCP has no route to a broadcast address, and nothing can listen on port 0.
        for address in ["127.255.255.255:1", "127.0.0.1:0"] {
            let silent = TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = TcpStream::connect(silent.local_addr().unwrap()).unwrap();
            let nic = Nic {
                address: address.parse().unwrap(),
                token: None,
                fabric_id: None,
                host: None,
                patience: Duration::ZERO,
            };
            let mut socket = WatchedSocket::new(Arc::new(socket.into()), &nic).unwrap();
            let (sender, ended) = mpsc::channel();
            std::thread::spawn(move || sender.send(socket.read(&mut [0])));
            let read = ended.recv_timeout(Duration::from_secs(120)).expect("it waits for ever");
            assert!(read.unwrap_err().get_ref().unwrap().is::<StayedAway>());
        }
    }

    #[test]
    fn the_silence_before_a_connection_breaks_counts_against_the_patience() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(silent.local_addr().unwrap()).unwrap();
        let address = "127.0.0.1:0".parse().unwrap();
        let patience = Duration::from_millis(200);
        let nic = Nic { address, token: None, fabric_id: None, host: None, patience };
        let socket = WatchedSocket::new(Arc::new(socket.into()), &nic).unwrap();
        for end in [Ok(0), Err(ErrorKind::TimedOut.into())] {
            let mut results = [Err(ErrorKind::WouldBlock.into()), end].into_iter();
            let error = socket.persist(|_| results.next().unwrap()).unwrap_err();
            assert!(error.get_ref().is_some_and(|cause| cause.is::<StayedAway>()));
        }
    }

    #[test]
    fn the_reset_of_a_nic_that_is_killed_is_no_answer() {
        let answers = |kinds: [ErrorKind; 2]| {
            let mut kinds = kinds.into_iter();
            is_answered(|| Err::<(), _>(kinds.next().unwrap().into()))
        };
        assert!(!answers([ErrorKind::ConnectionReset, ErrorKind::ConnectionRefused]));
        assert!(answers([ErrorKind::ConnectionReset; 2]));
    }
}
