//! Agreement with published measurements of real switches and NICs.
//!
//! Each of the `cases` describes a measurement's set-up as an ordinary scenario, simulates it on a
//! `testbed`, and returns each `figure` beside the measured one. A case sets only what its source
//! states, so that one set of defaults serves them all. [`render`] shows the outcome.

mod cases;
mod constants;
mod figure;
pub mod render;
mod testbed;

use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;
use serde::Serialize;

pub use figure::{Expected, Figure};

use crate::Error;
use crate::scratch::on_threads;
use cases::{ALL, Case};
use testbed::Testbed;

/// Which cases to run, and with what changes to the defaults.
#[derive(Debug, Clone, Default)]
pub struct Plan {
    /// Only the cases with these numbers; if there are none, all of them.
    pub cases: Vec<u32>,
    /// A profile, which lies under each case's own set-up.
    pub profile: Option<String>,
    /// Assignments over each case's own set-up, to see what a setting is worth.
    pub sets: Vec<String>,
    /// The most runs at once; 0 is one for each core.
    pub threads: usize,
}

/// What a case's figures are used for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The source states enough that a miss is a fault in the model.
    Gate,
    /// The source leaves too much unsaid to judge by, so the figures are only reported.
    Guide,
}

/// What became of one case.
#[derive(Debug, Clone, Serialize)]
pub struct CaseResult {
    /// The case's number, which never changes.
    pub case: u32,
    /// What was measured.
    pub title: &'static str,
    /// Whether a miss fails the validation.
    pub role: Role,
    /// Where the measurement was published.
    pub source: &'static str,
    /// What the simulation needs and the source does not state. It may be empty.
    pub assumed: &'static str,
    /// Our figures, each beside the measured one.
    pub figures: Vec<Figure>,
}

impl CaseResult {
    /// Whether this is a gate, and one of its figures is out of tolerance.
    pub fn is_missed_gate(&self) -> bool {
        self.role == Role::Gate && !self.figures.iter().all(Figure::passes)
    }
}

/// Simulates the cases of `plan`. It tells `on_progress` the share of them that is done.
pub fn validate(plan: &Plan, on_progress: &(dyn Fn(f64) + Sync)) -> Result<Vec<CaseResult>, Error> {
    let exists = |number: u32| ALL.iter().any(|case| case.number == number);
    if let Some(number) = plan.cases.iter().find(|&&number| !exists(number)) {
        let known: Vec<_> = ALL.iter().map(|case| case.number.to_string()).collect();
        let problem = format!("there is no case {number}; the cases are {}", known.join(", "));
        return Err(Error::Reference(problem));
    }
    let is_chosen = |case: &&Case| plan.cases.is_empty() || plan.cases.contains(&case.number);
    let chosen: Vec<_> = ALL.iter().filter(is_chosen).collect();
    let done = AtomicUsize::new(0);
    let run = |case: &&Case| {
        let result = run_case(case, plan);
        on_progress((done.fetch_add(1, Ordering::Relaxed) + 1) as f64 / chosen.len() as f64);
        result
    };
    let results: Vec<_> = on_threads(plan.threads, || Ok(chosen.par_iter().map(run).collect()))?;
    results.into_iter().collect()
}

fn run_case(case: &Case, plan: &Plan) -> Result<CaseResult, Error> {
    let &Case { number, title, role, source, assumed, simulate } = case;
    let mut figures = simulate(&Testbed::new(plan))?;
    // The cause of a miss was established on the defaults, and may be untrue of other settings.
    let has_defaults = plan.profile.is_none() && plan.sets.is_empty();
    for figure in &mut figures {
        if figure.passes() || !has_defaults {
            figure.cause_of_miss = None;
        }
    }
    Ok(CaseResult { case: number, title, role, source, assumed, figures })
}
