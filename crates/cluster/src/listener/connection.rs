//! One HTTP connection: the TLS handshake, authentication of each request, and a lingering close.

use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Extensions, HeaderValue, Request, header};
use axum::response::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::handshakes::Handshakes;
use super::token::{presented_token, unauthorized};
use crate::api::{MAX_FILE_BYTES, MAX_REQUEST_BYTES};
use crate::unauthenticated::{ConnectionSlot, UnauthenticatedConnections};

/// A connection that has not authenticated within this time is closed. It is longer than our own
/// clients keep an unused connection in their pool.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A request's headers must fit in this.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a caller that has been refused gets to read why.
const LINGER: Duration = Duration::from_secs(5);

type Admits = dyn Fn(&[u8], &mut Extensions) -> bool + Send + Sync;

/// What all connections share.
pub(super) struct ListenerState {
    pub tls: Option<Handshakes>,
    /// Whether a token lets its request in. It may add who is calling to the request's extensions.
    pub admits: Box<Admits>,
    pub routes: TowerToHyperService<Router>,
    pub unauthenticated: UnauthenticatedConnections,
}

struct Connection {
    state: Arc<ListenerState>,
    /// This connection's slot among the unauthenticated ones, which is freed by its first valid
    /// token.
    slot: Mutex<Option<ConnectionSlot>>,
}

impl ListenerState {
    /// Starts a task that serves a new connection.
    pub fn spawn_connection(self: Arc<Self>, socket: TcpStream, from: IpAddr) {
        let (evict, evicted) = oneshot::channel();
        let slot = self.unauthenticated.admit(from, || _ = evict.send(()));
        let connection = Connection { state: self, slot: Mutex::new(Some(slot)) };
        let evicted_or_timed_out = async {
            let has_shown_token =
                matches!(timeout(AUTHENTICATION_TIMEOUT, evicted).await, Ok(Err(_)));
            if has_shown_token {
                std::future::pending().await
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                () = connection.serve(socket) => {}
                () = evicted_or_timed_out => {}
            }
        });
    }
}

impl Connection {
    async fn serve(&self, mut socket: TcpStream) {
        _ = socket.set_nodelay(true);
        match &self.state.tls {
            None => self.serve_http(&mut socket).await,
            Some(tls) => match tls.accept(&mut socket).await {
                Some(stream) => self.serve_http(stream).await,
                None => return,
            },
        }
        self.drain_before_close(socket).await;
    }

    async fn serve_http(&self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(BreakAtLimit(reader.take(BUFFER_BYTES as u64)), writer);
        let (mut http, service) = (http1::Builder::new(), service_fn(|it| self.answer(it)));
        _ = http.max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(stream), service).await;
    }

    async fn answer(&self, mut request: Request<Incoming>) -> Result<Response, axum::Error> {
        let token = presented_token(request.headers());
        if !token.is_some_and(|token| (self.state.admits)(&token, request.extensions_mut())) {
            return Ok(with_connection_close(unauthorized()));
        }
        *self.slot() = None;
        // A short body is read first, so that the connection outlives a refusal.
        let (head, mut body) = request.map(Body::new).into_parts();
        let is_short = body.size_hint().upper().is_some_and(|bytes| bytes <= BUFFER_BYTES as u64);
        if is_short {
            body = to_bytes(body, BUFFER_BYTES).await?.into();
        }
        let Ok(response) = self.state.routes.call(Request::from_parts(head, body)).await;
        Ok(if is_short || response.status().is_success() {
            response
        } else {
            with_connection_close(response)
        })
    }

    /// Closing a socket that has something unread resets it, and a caller that is still sending then
    /// sees a broken pipe and not the answer. Some read nothing until they have sent all.
    async fn drain_before_close(&self, socket: TcpStream) {
        let is_unauthenticated = self.slot().is_some();
        let max_bytes = if is_unauthenticated { MAX_REQUEST_BYTES as u64 } else { MAX_FILE_BYTES };
        let (mut rest, mut unwanted) = (socket.take(max_bytes), vec![0; BUFFER_BYTES]);
        while let Ok(Ok(1..)) = timeout(LINGER, rest.read(&mut unwanted)).await {}
        if rest.limit() == 0 {
            sleep(LINGER).await;
        }
    }

    fn slot(&self) -> std::sync::MutexGuard<'_, Option<ConnectionSlot>> {
        self.slot.lock().expect("nothing panics while it is locked")
    }
}

/// A reader of which no read goes past the first [`BUFFER_BYTES`] bytes, if it begins within them.
///
/// Hyper compares its buffer with the limit only between reads, so it would otherwise take a longer
/// head that came in one. Only a connection's first request can be without the token.
struct BreakAtLimit<R>(Take<R>);

impl<R: AsyncRead + Unpin> AsyncRead for BreakAtLimit<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.0.limit() == 0 {
            self.0.set_limit(u64::MAX);
        }
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

fn with_connection_close(mut response: Response) -> Response {
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}
