//! The HTTP client for one server. [`crate::Client`] has one for each, and fails over between them.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::Bytes;
use fabric_study::MEASURING;
use futures_util::stream::{FuturesUnordered, try_unfold};
use futures_util::{Stream, StreamExt, TryStreamExt};
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::{Instant, sleep_until, timeout};

use crate::api::{
    AS_OF, Call, FILES, GetPeerStatus, GetRevision, HEALTH, LONG_DEADLINE, MEASURING_HEADER,
    OWN_FILES, PROTOCOL, PROTOCOL_HEADER, PeerStatus,
};
use crate::error::{Error, Kind, Result};
use crate::store::Store;
use crate::transfer::{chunks_of, receive};
use crate::vetting::http_for;
use crate::{ClusterFile, Hash, RunResult};

/// Longer than the time between a worker's heartbeats, which therefore spare it any probe.
const PROBE_AFTER: Duration = Duration::from_millis(2400);
const PROBE_DEADLINE: Duration = Duration::from_millis(2600);
/// A connection that has carried nothing for this long may be broken, although its server is healthy.
const MAX_SILENCE: Duration = Duration::from_secs(12);

#[derive(Clone)]
pub(crate) struct ServerClient {
    http: reqwest::Client,
    url: Arc<str>,
    token: Arc<str>,
    /// When it last showed that it has a quorum.
    last_answer: Arc<Mutex<Instant>>,
}

impl PartialEq for ServerClient {
    fn eq(&self, other: &Self) -> bool {
        self.url == other.url
    }
}

impl ServerClient {
    /// One for each server, in order.
    pub fn to_each(cluster: &ClusterFile) -> Result<Vec<Self>> {
        let http = http_for(cluster)?;
        let server_client = |url: &String| Self {
            http: http.clone(),
            url: url.trim_end_matches('/').into(),
            token: cluster.token.as_str().into(),
            last_answer: Arc::new(Mutex::new(Instant::now())),
        };
        Ok(cluster.servers.iter().map(server_client).collect())
    }

    /// The same server and connections, with another bearer `token`.
    pub fn showing(&self, token: Arc<str>) -> Self {
        Self { token, ..self.clone() }
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.with_health_checks(self.call_although_unhealthy(call)).await
    }

    /// For a call that only needs that server's store, and may take long.
    pub async fn call_store<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.while_its_store_works(self.call_although_unhealthy(call)).await
    }

    /// For a call that a server answers without a quorum too. Only its deadline ends the wait.
    pub async fn call_although_unhealthy<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let response = if C::IS_DATED {
            let revision: i64 = send(self.post(&GetRevision {})).await?.json().await?;
            send(self.post(call).header(AS_OF, revision)).await?
        } else if C::IS_HEDGED {
            self.send_hedged(call).await?
        } else {
            send(self.post(call)).await?
        };
        let json = body_of(response).map_ok(Vec::from).try_concat().await?;
        serde_json::from_slice(&json)
            .map_err(|error| Kind::Unavailable.because(format!("{}: {error}", self.url)))
    }

    /// Takes the first answer to any of its tries, between which the pause doubles.
    async fn send_hedged<C: Call>(&self, call: &C) -> Result<Response> {
        let (mut tries, mut pause) = (FuturesUnordered::new(), MAX_SILENCE);
        loop {
            tries.push(send(self.post(call)));
            if let Ok(Some(answer)) = timeout(pause, tries.next()).await {
                return answer;
            }
            pause *= 2;
        }
    }

    fn post<C: Call>(&self, call: &C) -> RequestBuilder {
        self.request(Method::POST, C::PATH, C::DEADLINE).json(call)
    }

    pub async fn upload(&self, hash: Hash, body: reqwest::Body) -> Result<()> {
        let request =
            self.request(Method::PUT, &format!("{FILES}/{hash}"), LONG_DEADLINE).body(body);
        self.with_health_checks(send(request)).await.map(drop)
    }

    /// Uploads a result's bundle, and the figures that [`RunResult::for_ledger`] has set apart.
    pub async fn upload_result(
        &self,
        result: &RunResult,
        bundle: &Path,
        figures: Option<&[u8]>,
    ) -> Result<()> {
        if let Some((hash, figures)) = result.figures.zip(figures) {
            self.upload(hash, figures.to_vec().into()).await?;
        }
        self.upload(result.bundle, reqwest::Body::wrap_stream(chunks_of(bundle).await?)).await
    }

    /// Writes a file to `path`, and checks it.
    pub async fn download(&self, hash: Hash, path: &Path) -> Result<()> {
        let own = |error: Error| match error.kind {
            // It is this machine's disk, so asking again or elsewhere would not help.
            Kind::DiskFull => Kind::Local.because(error),
            // The server has just checked its copy, so the damage was done on the way.
            Kind::MissingFile => Kind::Unavailable.because(error),
            _ => error,
        };
        let download =
            async { receive(self.open(FILES, hash).await?, hash, path).await.map_err(own) };
        self.with_health_checks(download).await
    }

    /// Puts that server's own copy of a file in this one's store.
    pub async fn copy_to(&self, store: &Store, hash: Hash) -> Result<()> {
        self.while_its_store_works(async {
            store.admit(hash, self.open(OWN_FILES, hash).await?).await
        })
        .await
    }

    /// Reads that server's own copy of a file into memory.
    pub async fn read_own(&self, hash: Hash) -> Result<Vec<u8>> {
        let read = async { self.open(OWN_FILES, hash).await?.map_ok(Vec::from).try_concat().await };
        let contents = self.while_its_store_works(read).await?;
        let damaged = || format!("file {} arrived with another checksum", hash.short());
        (Hash::of(&contents) == hash)
            .then_some(contents)
            .ok_or_else(|| Kind::MissingFile.because(damaged()))
    }

    async fn open(&self, route: &str, hash: Hash) -> Result<impl Stream<Item = Result<Bytes>>> {
        let request = self.request(Method::GET, &format!("{route}/{hash}"), LONG_DEADLINE);
        Ok(body_of(send(request).await?))
    }

    /// Whether it has caught up and has a quorum.
    pub async fn probe(&self) -> Result<()> {
        send(self.request(Method::GET, HEALTH, PROBE_DEADLINE)).await.map(drop)
    }

    /// A large file may rightly take minutes, so no deadline can tell a slow answer from a server
    /// that is stopped or cut off. Asking on the side can.
    async fn with_health_checks<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let fell_silent = async {
            let mut since = Instant::now();
            loop {
                sleep_until(since + PROBE_AFTER).await;
                if *self.last_answer() <= since {
                    self.probe().await?;
                    *self.last_answer() = Instant::now();
                }
                since = *self.last_answer();
            }
        };
        tokio::select! {
            biased;
            answer = request => answer.inspect(|_| *self.last_answer() = Instant::now()),
            error = fell_silent => error,
        }
    }

    /// Does as [`Self::with_health_checks`] for a server that may have no quorum, or be of another build.
    async fn while_its_store_works<T>(
        &self,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let fell_silent = async {
            loop {
                tokio::time::sleep(PROBE_AFTER).await;
                let probe = self.post(&GetPeerStatus {}).timeout(PROBE_DEADLINE);
                if let Some(trouble) = send(probe).await?.json::<PeerStatus>().await?.store_trouble
                {
                    return Err(Kind::Unavailable.because(trouble));
                }
            }
        };
        tokio::select! {
            biased;
            answer = request => answer,
            error = fell_silent => error,
        }
    }

    fn last_answer(&self) -> MutexGuard<'_, Instant> {
        self.last_answer.lock().expect("nothing panics while it is locked")
    }

    fn request(&self, method: Method, path: &str, deadline: Duration) -> RequestBuilder {
        let url = format!("{}{path}", self.url);
        let request = self.http.request(method, url).bearer_auth(&self.token).timeout(deadline);
        request.header(PROTOCOL_HEADER, PROTOCOL).header(MEASURING_HEADER, MEASURING)
    }
}

/// An answer may be as slow as its deadline allows, but fails once it makes no progress.
fn body_of(response: Response) -> impl Stream<Item = Result<Bytes>> {
    try_unfold(response, |mut response| async move {
        let Ok(chunk) = timeout(MAX_SILENCE, response.chunk()).await else {
            let server = response.url().authority();
            return Err(Kind::Unavailable.because(format!("{server}: its answer stopped coming")));
        };
        Ok(chunk?.map(|chunk| (chunk, response)))
    })
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let text = response.text().await?;
    let mut error = Error::of_answer(status, &text);
    // One server's own trouble is a reason to ask another.
    if error.kind == Kind::Local {
        error.kind = Kind::Unavailable;
    }
    Err(error)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use axum::Router;

    use super::*;
    use crate::Client;
    use crate::process::single_threaded_runtime;

    async fn client_of(server: Router) -> Client {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let servers = vec![format!("http://{}", listener.local_addr().unwrap())];
        tokio::spawn(axum::serve(listener, server).into_future());
        Client::new(&ClusterFile { servers, token: "token".into(), authority: None }).unwrap()
    }

    #[test]
    fn a_file_that_is_damaged_on_its_way_is_asked_for_again() {
        static IS_FIRST: AtomicBool = AtomicBool::new(true);
        let answer = async || if IS_FIRST.swap(false, Relaxed) { "round" } else { "sound" };
        let file = tempfile::NamedTempFile::new().unwrap();
        single_threaded_runtime().unwrap().block_on(async {
            let client = client_of(Router::new().fallback(answer)).await;
            client.download(Hash::of(b"sound"), file.path()).await.unwrap();
        });
        assert_eq!(std::fs::read(file).unwrap(), b"sound");
    }

    #[test]
    fn what_a_silent_connection_should_have_carried_is_asked_for_again() {
        use axum::body::Body;
        use futures_util::stream::{iter, pending};

        let silent_once = async |has_begun: bool| {
            let is_first = Arc::new(AtomicBool::new(true));
            let answer = move || async move {
                match (is_first.swap(false, Relaxed), has_begun) {
                    (false, _) => Body::from("[null]"),
                    (true, true) => {
                        Body::from_stream(iter([std::io::Result::Ok("[")]).chain(pending()))
                    }
                    (true, false) => std::future::pending().await,
                }
            };
            let server = Router::new().route(HEALTH, axum::routing::get(async || ""));
            client_of(server.fallback(answer)).await
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = async |has_begun| silent_once(has_begun).await.read(&[Hash::MIN]).await.unwrap();
        let download = async {
            silent_once(true).await.download(Hash::of(b"[null]"), file.path()).await.unwrap()
        };
        let all = async { tokio::join!(read(false), read(true), download) };
        let (before, within, _) = single_threaded_runtime().unwrap().block_on(all);
        assert_eq!([before, within], [[None], [None]]);
        assert_eq!(std::fs::read(file.path()).unwrap(), b"[null]");
    }

    #[test]
    fn a_list_whose_answer_never_begins_is_asked_for_again() {
        static IS_FIRST: AtomicBool = AtomicBool::new(true);
        let answer = async || {
            if IS_FIRST.swap(false, Relaxed) {
                std::future::pending::<()>().await;
            }
            Kind::Invalid.because("the second try")
        };
        let server = Router::new().route("/api/runs/list", axum::routing::post(answer));
        single_threaded_runtime().unwrap().block_on(async {
            let client = client_of(server.fallback(async || "")).await;
            assert_eq!(
                client.list(Default::default()).await.err().unwrap().message,
                "the second try"
            );
        });
    }

    #[test]
    fn records_may_take_longer_than_other_answers_while_their_server_is_healthy() {
        let answer = async || {
            tokio::time::sleep(GetRevision::DEADLINE + Duration::from_secs(1)).await;
            "[null]"
        };
        let server = Router::new().route("/api/runs/read", axum::routing::post(answer));
        single_threaded_runtime().unwrap().block_on(async {
            let client = client_of(server.fallback(async || "")).await;
            assert_eq!(client.read(&[Hash::MIN]).await.unwrap(), [None]);
        });
    }
}
