//! TLS handshakes, which cost a server far more than most requests do.
//!
//! Every call that times out loses its connection, so a server that falls behind is asked for ever more
//! of them. They take turns, which leaves the other threads to the callers that are connected, and
//! nothing is signed for a caller that has given up or soon will. See `journal/660-overload.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use rustls::ServerConfig;
use rustls::server::Acceptor;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::batcher::Load;

/// Half of the time that this program's clients give a connection.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A line that is no longer than this is served whole, however slow the machine is.
const SHORT_LINE: u32 = 32;

pub(super) struct Handshakes {
    config: Arc<ServerConfig>,
    turn: Mutex<()>,
    line: Load,
}

impl Handshakes {
    pub fn new(config: ServerConfig) -> Self {
        Self { config: config.into(), turn: Mutex::default(), line: Load::default() }
    }

    /// Returns `None` if the handshake fails or is shed. No turn is held while the caller is awaited.
    pub async fn accept<'a>(
        &self,
        socket: &'a mut TcpStream,
    ) -> Option<TlsStream<&'a mut TcpStream>> {
        let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await.ok()?;
        let signed = {
            let (arrived, _counted) = (Instant::now(), self.line.count());
            let _turn = self.turn.lock().await;
            let has_hung_up =
                matches!(hello.io.peek(&mut [0]).now_or_never(), Some(Ok(0) | Err(_)));
            if has_hung_up || is_shed(arrived.elapsed(), self.line.requests()) {
                return None;
            }
            hello.into_stream(self.config.clone())
        };
        signed.await.ok()
    }
}

fn is_shed(waited: Duration, line: u32) -> bool {
    waited > MAX_WAIT && line > SHORT_LINE
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConfig, ClientConnection, RootCertStore};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
    use tokio::net::TcpListener;

    use super::*;
    use crate::config::{KeyPair, cryptography};

    /// Whether a caller that has sent its hello gets any answer.
    async fn is_answered(hangs_up: bool) -> bool {
        let config = ClientConfig::builder_with_provider(cryptography().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        let client = ClientConnection::new(config.into(), "localhost".try_into().unwrap());
        let mut hello = Vec::new();
        client.unwrap().write_tls(&mut hello).unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut socket, _) = listener.accept().await.unwrap();
        caller.write_all(&hello).await.unwrap();
        if hangs_up {
            caller.shutdown().await.unwrap();
            while !socket.ready(Interest::READABLE).await.unwrap().is_read_closed() {
                tokio::task::yield_now().await;
            }
        }
        let (keys, _) = KeyPair::self_signed("localhost").unwrap();
        let handshakes = Handshakes::new(keys.for_server().unwrap());
        tokio::spawn(async move { drop(handshakes.accept(&mut socket).await) });
        caller.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn nothing_is_signed_for_a_caller_that_has_hung_up() {
        assert!(is_answered(false).await);
        assert!(!is_answered(true).await);
    }

    #[test]
    fn only_a_caller_that_has_waited_long_in_a_long_line_is_shed() {
        let (late, long) = (2 * MAX_WAIT, SHORT_LINE + 1);
        assert!(is_shed(late, long) && !is_shed(late, 1) && !is_shed(Duration::ZERO, long));
    }
}
