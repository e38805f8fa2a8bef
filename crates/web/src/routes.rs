//! Which page answers which address, and what a browser may do with it.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{Query as Parsed, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use fabric_report::{linked_to_site, theme};
use tokio::sync::Semaphore;

use crate::pages::{self, Content, Tab};
use crate::source::{Error, PAGE, Page, Query, Result, Source, SweepEntry, SweepState};

/// Our pages run only our own script, whatever a label may hold.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; \
    connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// A report has scripts inside it, and one from a folder could be anyone's. The sandbox gives it an
/// origin of its own, which has not signed in.
const REPORT_POLICY: &str = "sandbox allow-scripts allow-downloads; default-src 'none'; \
    script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data: blob:; \
    form-action 'none'; frame-ancestors 'none'";

/// The most runs that may be picked to compare. Each may have to be measured when they are.
const MAX_PICKED: usize = PAGE;

/// How long the list of sweeps may spend on getting their verdicts.
const HEADLINE_TIME: Duration = Duration::from_secs(1);

/// A query as its pairs, since one that picks runs has the key `run` once for each.
type Pairs = Vec<(String, String)>;

struct Site {
    source: Box<dyn Source>,
    /// A report can take seconds and gigabytes, so one is made at a time.
    report_maker: Arc<Semaphore>,
}

type Handler = MethodRouter<Arc<Site>>;

/// Every page. None asks for the token, which is for the caller to do.
pub fn routes(source: impl Source) -> Router {
    let site = Site { source: Box::new(source), report_maker: Semaphore::new(1).into() };
    Router::new()
        .route("/", page(Tab::Sweeps, sweeps))
        .route("/sweep", page(Tab::Sweeps, sweep))
        .route("/runs", page(Tab::Runs, |source, it| Ok(pages::runs(it, &source.runs(it)?))))
        .route("/run", page(Tab::Runs, run))
        .route(
            "/machines",
            page(Tab::Machines, |source, _| Ok(pages::machines(&source.machines()?))),
        )
        .route("/compare", get(compare))
        .route("/report", get(report))
        .route("/theme.css", asset("text/css", theme::STYLES))
        .route("/theme.js", asset("text/javascript", theme::SCRIPT))
        .route("/site.css", asset("text/css", include_str!("../assets/site.css")))
        .route("/site.js", asset("text/javascript", include_str!("../assets/site.js")))
        .layer(map_response(add_headers))
        .with_state(site.into())
}

fn asset(kind: &'static str, text: &'static str) -> Handler {
    get(([(header::CONTENT_TYPE, kind)], text))
}

fn page(tab: Tab, make: fn(&dyn Source, &Query) -> Result<Content>) -> Handler {
    get(move |State(site): State<Arc<Site>>, Parsed(query): Parsed<Query>| async move {
        match site.ask(move |source| make(source, &query)).await {
            Ok(content) => site.frame(tab, &content).into_response(),
            Err(error) => site.error_response(tab, &error),
        }
    })
}

fn run(source: &dyn Source, query: &Query) -> Result<Content> {
    Ok(pages::run(&source.run(query.run.as_deref().unwrap_or_default())?))
}

/// Those under way come first, and then the newest.
fn sweeps(source: &dyn Source, query: &Query) -> Result<Content> {
    let (mut all, is_wanted) = (source.sweeps()?, query.searcher());
    all.retain(|it| is_wanted(&format!("{} {} {}", it.name, it.varied, it.origin).to_lowercase()));
    all.sort_by_key(|it| Reverse((it.state == SweepState::UnderWay, it.when)));
    let first = query.after.as_ref().and_then(|after| after.parse().ok()).unwrap_or(0);
    let next = (all.len().saturating_sub(first) > PAGE).then(|| (first + PAGE).to_string());
    // A cluster works verdicts out when first asked. The page renews itself, so the rest can wait.
    let deadline = Instant::now() + HEADLINE_TIME;
    let rows = all.into_iter().skip(first).take(PAGE).map(|sweep| {
        let headline = (Instant::now() < deadline).then(|| source.headline(&sweep)).flatten();
        (sweep, headline)
    });
    Ok(pages::sweeps(query, &Page { rows: rows.collect(), next, warnings: source.warnings() }))
}

fn sweep(source: &dyn Source, query: &Query) -> Result<Content> {
    let is_wanted = |sweep: &SweepEntry| Some(&sweep.id) == query.sweep.as_ref();
    let sweep = source.sweeps()?.into_iter().find(is_wanted).ok_or(Error::NotFound("sweep"))?;
    let headline = source.headline(&sweep);
    Ok(pages::sweep(
        query,
        &sweep,
        headline.as_ref(),
        &source.count_states(&sweep)?,
        &source.runs(query)?,
    ))
}

fn picked_runs(pairs: &Pairs) -> Result<Vec<String>> {
    let ids =
        Vec::from_iter(pairs.iter().filter(|(key, _)| key == "run").map(|(_, id)| id.clone()));
    match ids.len() {
        1..=MAX_PICKED => Ok(ids),
        _ => Err(Error::Refused(format!("Tick between 1 and {MAX_PICKED} runs to compare."))),
    }
}

async fn compare(State(site): State<Arc<Site>>, Parsed(pairs): Parsed<Pairs>) -> Response {
    let turn = site.report_maker.clone().acquire_owned().await;
    let made = site.ask(move |source| {
        let _turn = turn;
        picked_runs(&pairs)?.iter().map(|id| source.picked_run(id)).collect::<Result<Vec<_>>>()
    });
    match made.await {
        Ok(runs) => site.frame(Tab::Runs, &pages::comparison(&runs)).into_response(),
        Err(error) => site.error_response(Tab::Runs, &error),
    }
}

async fn report(State(site): State<Arc<Site>>, Parsed(pairs): Parsed<Pairs>) -> Response {
    let turn = site.report_maker.clone().acquire_owned().await;
    let made = site.ask(move |source| {
        // The work goes on even if the browser hangs up, and so must the turn.
        let _turn = turn;
        match pairs.iter().find(|(key, _)| key == "sweep") {
            Some((_, sweep)) => {
                let runs_at =
                    source.prefix_of_runs(sweep).map(|it| pages::run_address("/run", &it));
                Ok(linked_to_site(&source.sweep_report(sweep)?, runs_at.as_deref()))
            }
            None => Ok(linked_to_site(&source.runs_report(&picked_runs(&pairs)?)?, None)),
        }
    });
    match made.await {
        Ok(html) => {
            ([(header::CONTENT_SECURITY_POLICY, REPORT_POLICY)], Html(html)).into_response()
        }
        Err(error) => site.error_response(Tab::Sweeps, &error),
    }
}

async fn add_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, PAGE_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

impl Site {
    async fn ask<T: Send + 'static>(
        self: &Arc<Self>,
        question: impl FnOnce(&dyn Source) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let site = self.clone();
        let answer = tokio::task::spawn_blocking(move || question(&*site.source));
        answer.await.map_err(Error::unavailable)?
    }

    fn frame(&self, tab: Tab, content: &Content) -> Html<String> {
        Html(pages::frame(&*self.source, tab, content).into_string())
    }

    fn error_response(&self, tab: Tab, error: &Error) -> Response {
        let status = match error {
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::Refused(_) => StatusCode::BAD_REQUEST,
            Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, self.frame(tab, &pages::error_page(error))).into_response()
    }
}
