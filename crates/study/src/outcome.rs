//! How one run of a batch ended.

use std::collections::BTreeSet;

use fabric_measure::Metrics;
use fabric_records::Summary;
use fabric_verdict::CERTAIN_MISS;
use serde::{Deserialize, Serialize};

use crate::MeasuredRun;

/// What became of a job.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has a result, which may be a deadlock.
    Done(Box<MeasuredRun>),
    /// It could not be carried through, for this reason.
    Failed(String),
    /// It had not ended when the batch was cancelled or the wait was given up.
    Pending,
}

impl Outcome {
    /// Its result, if it has one.
    pub fn measured(&self) -> Option<&MeasuredRun> {
        match self {
            Self::Done(measured) => Some(measured),
            Self::Failed(_) | Self::Pending => None,
        }
    }

    /// Why the run has no figures, if it could not be carried through, or if its plug-in or the model failed.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Done(measured) => diagnosis_of_bug(&measured.summary),
            Self::Failed(why) => Some(why),
            Self::Pending => None,
        }
    }
}

impl MeasuredRun {
    /// Its figures, unless `stop_at_miss` stopped it. Those are then a forecast, which serves only to rank candidates.
    pub fn observed_metrics(&self) -> Option<&Metrics> {
        (self.summary.reason.as_deref() != Some(CERTAIN_MISS)).then_some(&self.metrics)
    }
}

/// What ended the run with this `summary`, if that was a bug of its plug-in or of the model.
fn diagnosis_of_bug(summary: &Summary) -> Option<&str> {
    let reason = summary.reason.as_deref().filter(|&it| it == Summary::INVARIANT_VIOLATED)?;
    Some(summary.diagnosis.first().map_or(reason, String::as_str))
}

/// A line for each scheme whose plug-in or model failed in some of these `runs`, about the first such run.
pub fn failed_schemes<'a>(runs: impl IntoIterator<Item = &'a Summary>) -> Vec<String> {
    let mut named = BTreeSet::new();
    let line = |summary @ Summary { scheme, seed, .. }: &'a Summary| {
        let why = diagnosis_of_bug(summary).filter(|_| named.insert(scheme))?;
        Some(format!("{scheme}, seed {seed}: {why}").replace(char::is_control, " "))
    };
    runs.into_iter().filter_map(line).collect()
}
