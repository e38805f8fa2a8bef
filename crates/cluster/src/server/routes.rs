//! Which method answers which request.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, FromRequest, Path, Request, State};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::TryStreamExt;
use serde::Deserialize;

use super::Server;
use super::limits::{check_build, check_measuring, check_protocol};
use super::upgrade::GetStoreVersion;
use crate::Hash;
use crate::api::{
    AS_OF, Call, Deliver, FILES, GetPeerStatus, GetRevision, HEALTH, IsBlank, ListUnsound,
    MAX_REQUEST_BYTES, MEASURING_HEADER, OWN_FILES, PROTOCOL_HEADER,
};
use crate::catalog::AsOf;
use crate::error::{Error, Kind, Result};
use crate::transfer::chunks_of;

type Shared = State<Arc<Server>>;

pub(super) fn all(server: &Arc<Server>, pages: Router) -> Router {
    Router::new()
        .answer(Server::list_runs)
        .answer(Server::find_run)
        .answer(Server::read_runs)
        .answer(Server::follow)
        .answer(Server::list_sweeps)
        .answer(Server::find_sweep)
        .answer(Server::find_earlier_runs)
        .route_layer(from_fn_with_state(server.clone(), limit_queries))
        .merge(for_the_same_build())
        .answer(Server::verify_run)
        .answer_dated(Server::save_run)
        .answer_dated(Server::delete_runs)
        .route(HEALTH, get(()))
        .route(&format!("{FILES}/{{hash}}"), get(download).put(upload))
        .answer(Server::status)
        .answer(|server, _: GetRevision| async move {
            server.read_for_query().await?;
            Ok(server.replica().catalog.time())
        })
        .answer_dated(Server::cancel_sweep)
        .answer_dated(Server::forget_sweep)
        .answer(|server, commit| server.commit(commit, None))
        .answer(|server, Deliver { commit, bundle }| server.commit(commit, Some(bundle)))
        .answer(Server::await_heirs)
        .answer(Server::inherit)
        .answer(Server::interrupt)
        .answer(Server::leave)
        .answer(Server::invite)
        .answer(Server::offer_windows)
        .answer(Server::close_rendezvous)
        .answer(Server::put_blob)
        .answer(Server::get_blob)
        .answer(Server::publish_checkpoints)
        .answer(Server::list_checkpoints)
        .answer(Server::collect_garbage)
        .answer(Server::change_members)
        .answer(Server::find_lacking_records)
        .answer(Server::merge_records)
        .answer(Server::take_over_files)
        .route_layer(from_fn_with_state(server.clone(), require_quorum))
        // A server that is only slow must not cost its workers their leases.
        .answer(Server::heartbeat)
        .route_layer(from_fn(require_protocol))
        .merge(of_stores())
        .route_layer(from_fn(keep_from_browsers))
        .with_state(server.clone())
        .merge(pages)
        .layer(from_fn(super::access::restrict))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .layer(from_fn(with_errors_as_json))
}

/// The stores do without etcd.
fn of_stores() -> Router<Arc<Server>> {
    Router::new()
        .route(&format!("{OWN_FILES}/{{hash}}"), get(download_own))
        .answer(Server::store_copies)
        .answer(Server::exchange)
        .answer(Server::read_records)
        .answer(Server::find_files)
        .answer(Server::list_pinned)
        .answer(Server::find_lasting_copies)
        .answer(Server::vote)
        .answer(Server::get_votes)
        .answer(Server::get_upheld_list)
        .answer(Server::object_to_list)
        .answer(Server::share_members)
        .answer(Server::init)
        .answer(|server, _: IsBlank| async move { Ok(server.replica().standing().is_blank) })
        .answer(Server::take_over_certificates)
        .answer(Server::take_proof)
        .answer(Server::change_token)
        .answer(Server::list_revoked)
        .answer(|server, _: ListUnsound| async move { Ok(server.unsound().clone()) })
        .answer(Server::find_earlier_results)
        .answer(|server, _: GetStoreVersion| async move { Ok(*super::lock(&server.version)) })
        .answer(|server, _: GetPeerStatus| async move { Ok(server.peer_status()) })
}

/// Gives axum's own refusals, such as that of a body which it cannot read, the form of the API's errors.
async fn with_errors_as_json(request: Request, next: Next) -> Response {
    let is_of_api = request.uri().path().starts_with("/api/");
    let response = next.run(request).await;
    let is_json =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if !is_of_api || is_json || response.status().is_success() {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let is_page = parts
        .headers
        .remove(header::CONTENT_TYPE)
        .is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    parts.headers.remove(header::CONTENT_LENGTH);
    let text = axum::body::to_bytes(body, MAX_REQUEST_BYTES).await.ok().filter(|_| !is_page);
    let error = Error::of_answer(parts.status, &String::from_utf8_lossy(&text.unwrap_or_default()));
    (parts, Json(error)).into_response()
}

/// The requests that lead to results, which must all be simulated and measured alike.
fn for_the_same_build() -> Router<Arc<Server>> {
    Router::new()
        .answer_dated(Server::open_sweep)
        .answer(Server::submit)
        .answer(Server::join)
        .answer(Server::claim)
        .route_layer(from_fn(require_build))
}

trait Answer {
    fn answer<C: Call, F: Future<Output = Result<C::Reply>> + Send + 'static>(
        self,
        method: fn(Arc<Server>, C) -> F,
    ) -> Self;

    fn answer_dated<C: Call, F: Future<Output = Result<C::Reply>> + Send + 'static>(
        self,
        method: fn(Arc<Server>, C, AsOf) -> F,
    ) -> Self;
}

impl Answer for Router<Arc<Server>> {
    fn answer<C: Call, F: Future<Output = Result<C::Reply>> + Send + 'static>(
        self,
        method: fn(Arc<Server>, C) -> F,
    ) -> Self {
        let handler = move |State(server): Shared, Json(call): Json<C>| async move {
            method(server, call).await.map(Json)
        };
        self.route(C::PATH, post(handler))
    }

    fn answer_dated<C: Call, F: Future<Output = Result<C::Reply>> + Send + 'static>(
        self,
        method: fn(Arc<Server>, C, AsOf) -> F,
    ) -> Self {
        let handler = move |State(server): Shared, headers: HeaderMap, Json(call): Json<C>| async move {
            method(server, call, as_of(&headers)?).await.map(Json)
        };
        self.route(C::PATH, post(handler))
    }
}

fn as_of(headers: &HeaderMap) -> Result<AsOf> {
    let Some(header) = headers.get(AS_OF) else { return Ok(AsOf::NOW) };
    let revision = header.to_str().ok().and_then(|text| text.parse().ok());
    let as_of = revision.map(|revision| AsOf(Some(revision)));
    as_of.ok_or_else(|| Kind::Invalid.because(format!("`{AS_OF}` is not a revision")))
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        (self.kind.status(), Json(self)).into_response()
    }
}

/// The API shares its origin with the pages, and its files may have been written by anyone. So it
/// refuses the password that a browser repeats unasked, and no answer may be shown as a page.
///
/// A browser is known by two headers that no script can remove. It sends `Origin` with all but a
/// `GET` or a `HEAD`, and `Sec-Fetch-Site` with every request over TLS or to loopback.
async fn keep_from_browsers(request: Request, next: Next) -> Result<Response> {
    let headers = request.headers();
    let is_browser = headers.contains_key(header::ORIGIN) || headers.contains_key("sec-fetch-site");
    let credentials = headers.get(header::AUTHORIZATION);
    if is_browser && credentials.is_some_and(|it| !it.as_bytes().starts_with(b"Bearer ")) {
        let problem = "from a browser, the API takes the token only as a bearer token";
        return Err(Kind::Unauthorized.because(problem));
    }
    let mut response = next.run(request).await;
    for (name, value) in [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::CONTENT_DISPOSITION, "attachment"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    Ok(response)
}

async fn require_quorum(State(server): Shared, request: Request, next: Next) -> Result<Response> {
    server.check_health().map_err(|error| server.with_backoff(error))?;
    Ok(next.run(request).await)
}

/// The body is read first, so that a caller which stops half-way holds no turn.
async fn limit_queries(State(server): Shared, request: Request, next: Next) -> Result<Response> {
    let (request, _) = with_body_read(request).await?;
    let _turn = server.take_turn(&server.admission.queries).await?;
    Ok(next.run(request).await)
}

async fn require_protocol(request: Request, next: Next) -> Result<Response> {
    header_of(&request, PROTOCOL_HEADER).map_or(Ok(()), check_protocol)?;
    Ok(next.run(request).await)
}

/// Another build's request may have other fields, so its build is checked before the rest is read.
async fn require_build(request: Request, next: Next) -> Result<Response> {
    #[derive(Deserialize)]
    struct Caller {
        build: String,
    }
    let (request, body) = with_body_read(request).await?;
    serde_json::from_slice(&body).map_or(Ok(()), |Caller { build }| check_build(&build))?;
    header_of(&request, MEASURING_HEADER).map_or(Ok(()), check_measuring)?;
    Ok(next.run(request).await)
}

pub(super) async fn with_body_read(request: Request) -> Result<(Request, Bytes)> {
    let (parts, body) = request.into_parts();
    let body = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await;
    let body = body.map_err(|refusal| match refusal.status() == Kind::TooLarge.status() {
        true => Kind::TooLarge.because(refusal),
        false => Kind::Invalid.because(refusal),
    })?;
    Ok((Request::from_parts(parts, body.clone().into()), body))
}

fn header_of<'a>(request: &'a Request, name: &str) -> Option<&'a str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}

async fn upload(State(server): Shared, Path(hash): Path<Hash>, body: Body) -> Result<()> {
    server.store.make_room(body.size_hint().lower())?;
    server.note_files_of_new_record(&[hash].into()).await?;
    let chunks = body.into_data_stream().map_err(|error| Kind::Unavailable.because(error));
    server.store.admit(hash, chunks).await
}

async fn download(State(server): Shared, Path(hash): Path<Hash>) -> Result<Body> {
    server.ensure_local_copy(hash).await?;
    // The scrub can remove a spare copy at any moment, but only if other servers hold the file.
    download_own(State(server), Path(hash)).await.map_err(|error| Kind::Unavailable.because(error))
}

async fn download_own(State(server): Shared, Path(hash): Path<Hash>) -> Result<Body> {
    let chunks = chunks_of(&server.store.path(hash)).await;
    Ok(Body::from_stream(chunks.map_err(|error| Kind::MissingFile.because(error))?))
}
