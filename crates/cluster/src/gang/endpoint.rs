//! Connections between the workers of one attempt: TLS under the attempt's own key, then a hello
//! that shows the cluster's token.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use fabric_engine::PeerConnection;
use reqwest::Url;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection, StreamOwned};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::KeyPair;
use crate::unauthenticated::UnauthenticatedConnections;
use crate::{AttemptId, ClusterFile};

/// The name in every attempt's certificate. The key is what counts.
const NAME: &str = "fabric-bench-worker";
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The limit on handshakes in progress, each of which occupies a thread.
const MAX_UNAUTHENTICATED: usize = 256;

pub(super) type OutgoingStream = StreamOwned<ClientConnection, TcpStream>;
pub(super) type IncomingStream = StreamOwned<ServerConnection, TcpStream>;

/// One worker's listener, and its means of calling the others. It closes when it is dropped.
pub(super) struct Endpoint<Hello> {
    listener: TcpListener,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    password: blake3::Hash,
    unauthenticated: UnauthenticatedConnections,
    authenticated_sender: Sender<(Hello, IncomingStream)>,
    authenticated_receiver: Receiver<(Hello, IncomingStream)>,
}

pub(super) fn make_keys() -> io::Result<KeyPair> {
    KeyPair::self_signed(NAME).map(|(keys, _)| keys).map_err(io::Error::other)
}

impl<Hello: Serialize + DeserializeOwned + Send + 'static> Endpoint<Hello> {
    pub fn open(cluster: &ClusterFile, attempt: AttemptId, keys: &KeyPair) -> io::Result<Self> {
        let listener = TcpListener::bind((own_address(cluster)?, 0))?;
        listener.set_nonblocking(true)?;
        let (client, server) = configure(keys).map_err(io::Error::other)?;
        let password = blake3::hash(&serde_json::to_vec(&(&cluster.token, attempt))?);
        let (client, server, (authenticated_sender, authenticated_receiver)) =
            (client.into(), server.into(), channel());
        let unauthenticated = UnauthenticatedConnections::with_limit(MAX_UNAUTHENTICATED);
        Ok(Self {
            listener,
            client,
            server,
            password,
            unauthenticated,
            authenticated_sender,
            authenticated_receiver,
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// It can be used from another thread, so that calls go out while others are answered.
    pub fn dialler(
        &self,
    ) -> impl Fn(SocketAddr, &Hello) -> io::Result<OutgoingStream> + Send + use<Hello> {
        let (client, password) = (self.client.clone(), self.password);
        move |address, hello| {
            let socket =
                prepare(TcpStream::connect_timeout(&address, PeerConnection::IDLE_TIMEOUT)?)?;
            let name = NAME.try_into().expect("it is a valid name");
            let tls = ClientConnection::new(client.clone(), name).map_err(io::Error::other)?;
            let mut stream = StreamOwned::new(tls, socket);
            stream.write_all(password.as_bytes())?;
            send(&mut stream, hello).map(|()| stream)
        }
    }

    /// The next caller who has shown the token, unless none has by `deadline`.
    pub fn accept(&self, deadline: Instant) -> Option<(Hello, IncomingStream)> {
        while Instant::now() < deadline {
            let calls =
                std::iter::from_fn(|| self.listener.accept().ok()).take(MAX_UNAUTHENTICATED);
            calls.for_each(|(socket, from)| _ = self.start_handshake(socket, from.ip()));
            if let Ok(arrival) = self.authenticated_receiver.recv_timeout(POLL_INTERVAL) {
                return Some(arrival);
            }
        }
        None
    }

    fn start_handshake(&self, socket: TcpStream, from: IpAddr) -> io::Result<()> {
        let handle = socket.try_clone()?;
        let slot = self.unauthenticated.admit(from, move || _ = handle.shutdown(Shutdown::Both));
        let (server, password, authenticated_sender) =
            (self.server.clone(), self.password, self.authenticated_sender.clone());
        let handshake = move || {
            let outcome = handshake(socket, server, password);
            drop(slot);
            outcome.map(|arrival| _ = authenticated_sender.send(arrival))
        };
        thread::Builder::new().spawn(handshake).map(drop)
    }
}

fn handshake<Hello: DeserializeOwned>(
    socket: TcpStream,
    server: Arc<ServerConfig>,
    password: blake3::Hash,
) -> io::Result<(Hello, IncomingStream)> {
    let tls = ServerConnection::new(server).map_err(io::Error::other)?;
    let (mut stream, mut shown) = (StreamOwned::new(tls, prepare(socket)?), [0; blake3::OUT_LEN]);
    stream.read_exact(&mut shown)?;
    // BLAKE3's hashes are compared in constant time.
    if password != shown {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok((receive(&mut stream)?, stream))
}

/// A 16-bit length, then JSON.
pub(super) fn send(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let json = serde_json::to_vec(message)?;
    let length = u16::try_from(json.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_le_bytes()[..], &json].concat()).and_then(|()| stream.flush())
}

pub(super) fn receive<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut length = [0; size_of::<u16>()];
    stream.read_exact(&mut length)?;
    let mut json = vec![0; u16::from_le_bytes(length).into()];
    stream.read_exact(&mut json)?;
    Ok(serde_json::from_slice(&json)?)
}

fn prepare(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(PeerConnection::IDLE_TIMEOUT))?;
    socket.set_write_timeout(Some(PeerConnection::IDLE_TIMEOUT))?;
    Ok(socket)
}

fn configure(keys: &KeyPair) -> Result<(ClientConfig, ServerConfig), fabric_tls::Error> {
    Ok((fabric_tls::trusting_only(&keys.certificate_der()?)?, keys.for_server_without_tickets()?))
}

/// The address from which this machine reaches the servers. It is loopback only if they all are.
fn own_address(cluster: &ClusterFile) -> io::Result<IpAddr> {
    let servers = cluster.servers.iter().filter_map(|url| Url::parse(url).ok());
    let addresses = servers.flat_map(|url| url.socket_addrs(|| None).unwrap_or_default());
    let own = addresses.filter_map(|server| {
        let anywhere = if server.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
        // Connecting a UDP socket chooses a route, and sends nothing.
        let socket = UdpSocket::bind(anywhere).ok()?;
        socket.connect(server).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
    });
    own.min_by_key(IpAddr::is_loopback).ok_or_else(|| io::Error::other("no route to any server"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, WorkerId};

    fn endpoint(token: &str, keys: &KeyPair) -> Endpoint<String> {
        let servers = vec!["http://127.0.0.1:1".into()];
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::of(b"run") };
        Endpoint::open(
            &ClusterFile { servers, token: token.into(), authority: None },
            attempt,
            keys,
        )
        .unwrap()
    }

    #[test]
    fn only_a_caller_with_the_token_is_accepted_and_only_the_attempts_key_is_trusted() {
        let (keys, other_keys) = (make_keys().unwrap(), make_keys().unwrap());
        let leader = endpoint("token", &keys);
        let address = leader.address().unwrap();
        assert!(address.ip().is_loopback());
        let callers = thread::spawn(move || {
            let _silent =
                [(); MAX_UNAUTHENTICATED + 1].map(|()| TcpStream::connect(address).unwrap());
            TcpStream::connect(address).unwrap().write_all(&[0xff; 1000]).unwrap();
            assert!(endpoint("token", &other_keys).dialler()(address, &"misled".into()).is_err());
            let wrong_token = endpoint("guess", &keys).dialler()(address, &"wrong token".into());
            assert!(wrong_token.and_then(|mut stream| stream.read_exact(&mut [0])).is_err());
            endpoint("token", &keys).dialler()(address, &"right token".into()).unwrap()
        });

        let (first, _) = leader.accept(Instant::now() + Duration::from_secs(300)).unwrap();

        assert_eq!(first, "right token");
        callers.join().unwrap();
    }
}
