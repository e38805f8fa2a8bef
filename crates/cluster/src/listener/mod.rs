//! The HTTP listener of a cluster's server and of `serve`. It terminates TLS, and checks the token
//! on every request before any route sees it.

mod connection;
mod handshakes;
mod token;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::service::TowerToHyperService;

use crate::config::KeyPair;
use crate::error::{Kind, Result};
use crate::process::{local, raise_open_file_limit, shutdown_signal, single_threaded_runtime};
use crate::unauthenticated::UnauthenticatedConnections;
use connection::ListenerState;
use handshakes::Handshakes;

/// The limit on connections that have not yet authenticated. It is high enough for a thousand
/// workers that all reconnect at once.
const MAX_UNAUTHENTICATED: usize = 1024;
/// A listener that fails is most likely out of descriptors, and some will be freed.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// A listening socket, with the token and the certificate that protect it.
pub struct HttpListener {
    /// A socket that is listening.
    pub listener: TcpListener,
    /// What every request must give.
    pub token: String,
    /// The certificate for TLS. Only a listener on loopback may do without one.
    pub tls: Option<KeyPair>,
}

impl HttpListener {
    /// Answers with `routes` until SIGTERM or SIGINT.
    pub fn serve_until_stopped(self, routes: Router) -> Result<()> {
        raise_open_file_limit();
        // BLAKE3's hashes are compared in constant time.
        let (hash, Self { listener, tls, .. }) = (blake3::hash(self.token.as_bytes()), self);
        let identify = move |token: &[u8]| (blake3::hash(token) == hash).then_some(());
        let runtime = single_threaded_runtime()?;
        let served = runtime.block_on(async {
            tokio::select! {
                failed = serve(listener, tls.as_ref(), identify, routes) => failed,
                stopped = shutdown_signal() => stopped,
            }
        });
        runtime.shutdown_background();
        served
    }
}

/// Answers with `routes` the requests for whose token `identify` knows a caller, and gives them that
/// caller as an extension.
pub(crate) async fn serve<Caller: Clone + Send + Sync + 'static>(
    listener: TcpListener,
    tls: Option<&KeyPair>,
    identify: impl Fn(&[u8]) -> Option<Caller> + Send + Sync + 'static,
    routes: Router,
) -> Result<()> {
    let tls = tls.map(KeyPair::for_server).transpose();
    let tls =
        tls.map_err(|why| Kind::Invalid.because(format!("the certificate is wrong: {why}")))?;
    let state = Arc::new(ListenerState {
        tls: tls.map(Handshakes::new),
        admits: Box::new(move |token, extensions| {
            identify(token).map(|caller| extensions.insert(caller)).is_some()
        }),
        routes: TowerToHyperService::new(routes.with_state(())),
        unauthenticated: UnauthenticatedConnections::with_limit(MAX_UNAUTHENTICATED),
    });
    listener.set_nonblocking(true).map_err(local)?;
    let listener = tokio::net::TcpListener::from_std(listener).map_err(local)?;
    loop {
        match listener.accept().await {
            Ok((socket, from)) => state.clone().spawn_connection(socket, from.ip()),
            Err(_) => tokio::time::sleep(ACCEPT_AGAIN_AFTER).await,
        }
    }
}
