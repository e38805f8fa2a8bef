//! What the pages need to know, wherever the runs are kept.

use std::collections::BTreeMap;
use std::fmt::Display;

use fabric_cluster::api::{ClusterStatus, has_word};
use fabric_cluster::{Attempt, State};
use fabric_measure::{Requirement, comparable_groups};
use fabric_records::{Run, SoFar, Summary};
use fabric_study::MeasuredRun;
use fabric_verdict::Comparison;
use fabric_verdict::before_after::ComparedRun;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::highlights::Highlights;

/// The rows of one page.
pub const PAGE: usize = 50;

/// Somewhere that keeps runs. Its methods may block. Ids come from the network, and mean nothing
/// unless it gave them out itself.
pub trait Source: Send + Sync + 'static {
    /// What heads every page.
    fn title(&self) -> String;
    /// Whether it has servers and workers to list.
    fn has_machines(&self) -> bool;
    /// Them.
    fn machines(&self) -> Result<ClusterStatus>;
    /// A page of runs.
    fn runs(&self, query: &Query) -> Result<Page<RunEntry>>;
    /// All about one run.
    fn run(&self, id: &str) -> Result<RunDetails>;
    /// What is needed to compare one run with others.
    fn picked_run(&self, id: &str) -> Result<PickedRun>;
    /// The report on these runs, as HTML.
    fn runs_report(&self, ids: &[String]) -> Result<String>;
    /// Every sweep, in no order.
    fn sweeps(&self) -> Result<Vec<SweepEntry>>;
    /// Why sweeps may be missing from that list.
    fn warnings(&self) -> Vec<String>;
    /// The verdict of a sweep that has ended, if it has one that is quick to get. It is true of the
    /// runs that are there now, or else says that it is out of date.
    fn headline(&self, sweep: &SweepEntry) -> Option<Headline>;
    /// How many of a sweep's runs are in each state, unless they are too many to count.
    fn count_states(&self, sweep: &SweepEntry) -> Result<Option<StateCounts>>;
    /// A sweep's report, as HTML.
    fn sweep_report(&self, id: &str) -> Result<String>;
    /// What must precede the key of a run of this sweep to give the run's id, if its runs are kept here.
    fn prefix_of_runs(&self, sweep: &str) -> Option<String>;
}

/// How many of a sweep's runs are in each state.
#[derive(Default)]
pub struct StateCounts {
    pub by_state: BTreeMap<State, usize>,
    /// Runs that had a place in the sweep, and have since been deleted.
    pub deleted: usize,
}

/// A verdict in a sentence or two.
#[derive(Clone)]
pub struct Headline {
    pub text: String,
    /// What it held all the runs to. It is empty for a sweep, whose points have their own.
    pub requirements: Vec<Requirement>,
    /// The id of the first run of a sweep's best row.
    pub best_run: Option<String>,
}

impl From<String> for Headline {
    fn from(text: String) -> Self {
        Self { text, requirements: Vec::new(), best_run: None }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Why there is no page.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("There is no such {0}.")]
    NotFound(&'static str),
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Refused(String),
}

impl Error {
    pub fn unavailable(why: impl Display) -> Self {
        Self::Unavailable(why.to_string())
    }
}

/// The report on some runs, unless they differ in a way that would make its verdict meaningless.
pub fn report_on(runs: Vec<Run>) -> Result<String> {
    match &comparable_groups(runs).map_err(Error::unavailable)?[..] {
        [runs] => Ok(fabric_report::html(&Comparison::of(runs).map_err(Error::unavailable)?)),
        _ => Err(Error::Refused(
            "These runs cannot share a verdict. They must have the same build, fabric and load, and \
             a scheme must have the same settings in all its runs and each seed only once."
                .into(),
        )),
    }
}

/// All that an address can ask for.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sweep: Option<String>,
    /// Words that must all be there, in any case.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub search: String,
    /// The name of a run's state. Any other text means all states.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub state: String,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

impl Query {
    pub fn state(&self) -> Option<State> {
        State::deserialize(serde_json::Value::from(self.state.as_str())).ok()
    }

    /// A test of whether lower-case text has all the words searched for.
    pub fn searcher(&self) -> impl Fn(&str) -> bool {
        let words: Vec<_> = self.search.split_whitespace().map(str::to_lowercase).collect();
        move |text| words.iter().all(|word| has_word(text, word))
    }
}

pub struct Page<T> {
    pub rows: Vec<T>,
    /// Where the next page starts, if there may be one.
    pub next: Option<String>,
    /// Why rows may be missing from it.
    pub warnings: Vec<String>,
}

#[derive(Clone)]
pub struct RunEntry {
    pub id: String,
    pub name: String,
    /// What its sweep varied or was given with `--set`, as in `switch.buffer=16MB`.
    pub varied: String,
    pub scheme: String,
    pub seed: u64,
    /// Its owner, or its folder.
    pub origin: String,
    pub when: Timestamp,
    pub state: State,
    /// Why it failed, or is incomplete.
    pub reason: Option<String>,
    /// What it has done so far, while it is running.
    pub so_far: Option<SoFar>,
    /// Absent unless it has a result. An interrupted run has none.
    pub durability: Option<Durability>,
    /// Absent unless it has a result whose figures are at hand.
    pub highlights: Option<Highlights>,
}

/// Whether a result is saved, and on how many machines.
#[derive(Clone, Copy)]
pub struct Durability {
    pub is_saved: bool,
    pub copies: u32,
}

impl Durability {
    pub fn of(summary: &Summary) -> Option<Self> {
        summary.digest.is_some().then_some(Self { is_saved: summary.saved, copies: summary.copies })
    }
}

pub struct RunDetails {
    pub entry: RunEntry,
    /// Absent unless it has a result.
    pub result: Option<MeasuredRun>,
    /// Whether its tables are there to make a report from.
    pub has_report: bool,
    /// The id of the one sweep or comparison that it belongs to, if it has such a one.
    pub sweep: Option<String>,
    pub attempts: Vec<Attempt>,
    pub warning: Option<String>,
}

/// A run that a reader has ticked.
pub struct PickedRun {
    pub entry: RunEntry,
    /// Absent unless it has a result.
    pub compared: Option<ComparedRun>,
    /// The hash of its settings, which may be known although they are not.
    pub settings_hash: Option<String>,
    pub has_report: bool,
    pub warning: Option<String>,
}

impl From<RunDetails> for PickedRun {
    fn from(RunDetails { entry, result, has_report, warning, .. }: RunDetails) -> Self {
        let settings_hash = result.as_ref().and_then(|it| it.settings_hash.clone());
        let compared = result.map(|it| ComparedRun {
            figures: it.figures(),
            summary: it.summary,
            settings: None,
            requirements: it.requirements,
        });
        Self { entry, compared, settings_hash, has_report, warning }
    }
}

/// Runs that were asked for together, by `run` or by `sweep`.
#[derive(Clone)]
pub struct SweepEntry {
    pub id: String,
    pub name: String,
    /// What sets it apart from others of that name: the keys that it varies, or the values that it was given.
    pub varied: String,
    /// Its owner, or its folder.
    pub origin: String,
    pub when: Timestamp,
    pub state: SweepState,
    pub total: usize,
    /// Whether `total` counts the runs that have yet to begin.
    pub is_total_final: bool,
    /// The most runs that a search may take, in words.
    pub budget: Option<String>,
    /// Runs of which no more is to come, whether or not they finished.
    pub ended: usize,
    pub running: usize,
    pub has_report: bool,
}

/// Whether a sweep has runs left, and if not, why.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SweepState {
    UnderWay,
    /// Every run has ended, though not all need have finished.
    Ended,
    /// It was cancelled or killed with runs left.
    CutShort,
}
