//! Which scheme to choose at each point of a sweep.

use std::collections::BTreeMap;
use std::path::Path;

use fabric_verdict::Verdict;
use serde::Serialize;

use super::Plan;
use crate::error::At;
use crate::reports::{self, VERDICTS_OF_SWEEP};
use crate::{Error, MeasuredRun, Outcome};

/// A verdict for each point whose runs all have results.
#[derive(Debug, Serialize)]
pub struct Verdicts(pub Vec<PointVerdict>);

/// Which scheme to choose at one point of a sweep.
#[derive(Debug, Serialize)]
pub struct PointVerdict {
    /// The value of each varied key at this point.
    pub settings: BTreeMap<String, String>,
    /// The verdict on the point's runs.
    pub verdict: Verdict,
    /// The verdict's note on the loads that stayed in a scale-up domain, if any did.
    #[serde(skip)]
    note_on_domains: Option<String>,
}

impl Verdicts {
    /// Judges the `outcomes` of the `plan`'s batch.
    pub fn of(plan: &Plan, outcomes: &[Outcome]) -> Self {
        let verdicts = plan.points.iter().filter_map(|(jobs, requirements, note)| {
            let results =
                outcomes[jobs.clone()].iter().map(|it| it.measured().map(MeasuredRun::result));
            let mut verdict = Verdict::of(&results.collect::<Option<Vec<_>>>()?, requirements);
            verdict.notes.splice(..0, note.clone());
            let (_, values) = &plan.batch.jobs[jobs.start];
            let settings = plan.batch.varied.iter().cloned().zip(values.clone()).collect();
            Some(PointVerdict { settings, verdict, note_on_domains: note.clone() })
        });
        Self(verdicts.collect())
    }

    /// A paragraph for each, with a blank line after it.
    pub fn text(&self) -> String {
        let paragraph = |PointVerdict { settings, verdict, note_on_domains }: &PointVerdict| {
            let heading: String =
                settings.iter().map(|(key, value)| format!("{key}={value}\n")).collect();
            let sentences =
                Vec::from_iter(verdict.sentences.iter().chain(note_on_domains).cloned());
            format!("{heading}  {}\n\n", sentences.join(" "))
        };
        self.0.iter().map(paragraph).collect()
    }

    /// Writes `verdicts.json`.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let json = serde_json::to_vec(self).at(dir)?;
        Ok(reports::in_folder(dir).write(&[(VERDICTS_OF_SWEEP, json)])?)
    }

    /// Removes an earlier sweep's, which would be taken for those of the table beside it.
    pub fn remove(dir: &Path) -> Result<(), Error> {
        Ok(reports::in_folder(dir).remove(&[VERDICTS_OF_SWEEP])?)
    }
}
