//! A TCP connection that begins in clear text, and can go on under TLS.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection};

use crate::{KeyPair, trusting_only};

/// The name in every [`ServerKey`]'s certificate. The key is what counts.
const NAME: &str = "fabric-bench";
/// The least that is asked of the socket in one read, so that short reads cost few system calls.
const MIN_READ_BYTES: usize = 4096;

/// A key that a listener has drawn for itself, and that never leaves its memory.
pub struct ServerKey {
    certificate: Vec<u8>,
    config: Arc<ServerConfig>,
}

impl ServerKey {
    /// Draws a new one.
    pub fn draw() -> io::Result<Self> {
        let (keys, _) = KeyPair::self_signed(NAME).map_err(io::Error::other)?;
        let certificate = keys.certificate_der().map_err(io::Error::other)?;
        let config = keys.for_server_without_tickets().map_err(io::Error::other)?;
        Ok(Self { certificate, config: config.into() })
    }

    /// What a caller needs for [`Stream::connect_tls`], as DER.
    pub fn certificate(&self) -> &[u8] {
        &self.certificate
    }
}

/// As with a [`TcpStream`], one thread may read while another writes, and the socket may block or not.
///
/// The handshake takes place during reads and writes. Bytes that fail TLS's checks end the connection
/// with [`ErrorKind::ConnectionAborted`], because another connection may well work. An end of the
/// stream is not authenticated, so a protocol must mark the ends of its own messages.
pub struct Stream {
    socket: TcpStream,
    tls: OnceLock<Box<Tls>>,
}

struct Tls {
    /// It is never locked during a call on the socket, or a reader and a writer could block each other.
    session: Mutex<Connection>,
    /// Plain text that has yet to be read.
    decrypted: Mutex<VecDeque<u8>>,
    /// Records that the socket has yet to take.
    unsent: Mutex<Vec<u8>>,
}

impl From<TcpStream> for Stream {
    fn from(socket: TcpStream) -> Self {
        Self { socket, tls: OnceLock::new() }
    }
}

impl Stream {
    /// The socket, for its options and for polling.
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Starts TLS as the server. The caller must discard any clear text that it has read ahead.
    pub fn accept_tls(&self, key: &ServerKey) -> io::Result<()> {
        self.start(ServerConnection::new(key.config.clone()).map_err(aborted)?.into())
    }

    /// Starts TLS as the client of the server that has this `certificate`. The caller must discard any
    /// clear text that it has read ahead.
    pub fn connect_tls(&self, certificate: &[u8]) -> io::Result<()> {
        let config = trusting_only(certificate).map_err(aborted)?;
        let name = NAME.try_into().expect("it is a valid name");
        self.start(ClientConnection::new(config.into(), name).map_err(aborted)?.into())
    }

    fn start(&self, session: Connection) -> io::Result<()> {
        let (decrypted, unsent) = Default::default();
        let tls = Tls { session: session.into(), decrypted, unsent };
        self.tls.set(tls.into()).map_err(|_| aborted("it has been started already"))
    }

    /// Whether a read would return bytes that polling the socket does not show.
    pub fn has_unread(&self) -> bool {
        self.tls.get().is_some_and(|tls| !tls.decrypted.lock().is_empty())
    }

    /// Whether bytes that were written wait for a flush, because the socket would not take them.
    pub fn has_unsent(&self) -> bool {
        self.tls.get().is_some_and(|tls| !tls.unsent.lock().is_empty())
    }
}

impl Tls {
    /// Takes in `records` from the socket. Returns whether they belong to the handshake.
    fn decrypt(&self, mut records: &[u8], decrypted: &mut VecDeque<u8>) -> io::Result<bool> {
        let mut session = self.session.lock();
        let was_handshaking = session.is_handshaking();
        // The session takes nothing more once its peer has said that it is closing.
        while !records.is_empty() && session.read_tls(&mut records).map_err(aborted)? > 0 {
            let state = session.process_new_packets().map_err(aborted)?;
            let mut plain = vec![0; state.plaintext_bytes_to_read()];
            session.reader().read_exact(&mut plain)?;
            decrypted.extend(&plain);
        }
        Ok(was_handshaking)
    }

    /// Sends every record that the session has made.
    fn send(&self, mut socket: &TcpStream) -> io::Result<()> {
        let mut unsent = self.unsent.lock();
        let mut session = self.session.lock();
        while session.wants_write() {
            session.write_tls(&mut *unsent)?;
        }
        drop(session);
        while !unsent.is_empty() {
            match socket.write(&unsent) {
                Ok(count) => drop(unsent.drain(..count)),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// As [`Self::send`], but what the socket will not take now is left for later.
    fn try_to_send(&self, socket: &TcpStream) -> io::Result<()> {
        self.send(socket).or_else(|error| match error.kind() {
            ErrorKind::WouldBlock => Ok(()),
            _ => Err(error),
        })
    }
}

impl Read for &Stream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let mut socket = &self.socket;
        let Some(tls) = self.tls.get() else { return socket.read(bytes) };
        let mut decrypted = tls.decrypted.lock();
        while decrypted.is_empty() {
            let records =
                if bytes.len() < MIN_READ_BYTES { &mut [0; MIN_READ_BYTES] } else { &mut *bytes };
            let count = socket.read(records)?;
            if count == 0 {
                return Ok(0);
            }
            if tls.decrypt(&records[..count], &mut decrypted)? {
                tls.try_to_send(socket)?;
            }
        }
        decrypted.read(bytes)
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = self.tls.get() else { return (&self.socket).write(bytes) };
        // Nothing is taken while earlier records wait, which bounds them.
        tls.send(&self.socket)?;
        let count = tls.session.lock().writer().write(bytes)?;
        tls.try_to_send(&self.socket).map(|()| count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.get().map_or(Ok(()), |tls| tls.send(&self.socket))
    }
}

fn aborted(problem: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::ConnectionAborted, format!("TLS has failed: {problem}"))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    /// A client that trusts the `certificate`, and a server that has the `key`.
    fn pair(certificate: &[u8], key: &ServerKey) -> [Stream; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Stream::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let server = Stream::from(listener.accept().unwrap().0);
        client.connect_tls(certificate).and(server.accept_tls(key)).unwrap();
        [client, server]
    }

    fn connected() -> [Stream; 2] {
        let key = ServerKey::draw().unwrap();
        let ends = pair(key.certificate(), &key);
        thread::scope(|scope| {
            for mut end in &ends {
                scope.spawn(move || end.write_all(b"x").and(end.read_exact(&mut [0])).unwrap());
            }
        });
        ends
    }

    /// More than the sockets' buffers hold.
    fn bulk() -> Vec<u8> {
        (0..5_000_000u32).flat_map(u32::to_le_bytes).collect()
    }

    #[test]
    fn both_ends_can_read_and_write_at_once() {
        let (ends, bulk) = (connected(), &bulk());
        thread::scope(|scope| {
            for mut end in &ends {
                scope.spawn(move || end.write_all(bulk).and(end.flush()).unwrap());
                scope.spawn(move || {
                    let mut read = vec![0; bulk.len()];
                    end.read_exact(&mut read).unwrap();
                    assert!(read == *bulk);
                });
            }
        });
    }

    #[test]
    fn sockets_that_do_not_block_lose_nothing_when_they_are_full() {
        let (ends, bulk) = (connected(), bulk());
        ends.iter().for_each(|end| end.socket().set_nonblocking(true).unwrap());
        let [mut from, mut to] = ends.each_ref();
        let (mut rest, mut read, mut was_full) = (&bulk[..], Vec::new(), false);
        while read.len() < bulk.len() {
            while let Ok(count @ 1..) = from.write(rest) {
                rest = &rest[count..];
            }
            was_full |= from.has_unsent();
            assert_eq!(to.read_to_end(&mut read).unwrap_err().kind(), ErrorKind::WouldBlock);
            assert!(!to.has_unread());
        }
        assert!(was_full && read == bulk);
    }

    #[test]
    fn a_server_with_another_key_is_sent_nothing() {
        let [trusted, other] = [(); 2].map(|()| ServerKey::draw().unwrap());
        let [client, server] = pair(trusted.certificate(), &other);
        let heard = thread::spawn(move || (&server).read(&mut [0; 16]).unwrap_or(0));
        (&client).write_all(b"secret").unwrap();
        assert_eq!((&client).read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionAborted);
        drop(client);
        assert_eq!(heard.join().unwrap(), 0);
    }

    #[test]
    fn bytes_that_are_put_into_a_connection_end_it() {
        let [client, server] = connected();
        client.socket().write_all(&[&[23, 3, 3, 0, 32][..], &[0; 32]].concat()).unwrap();
        assert_eq!((&server).read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionAborted);
    }
}
