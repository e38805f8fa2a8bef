//! Gets the figures of runs for `compare`. A large run takes minutes to measure, so stored figures are used
//! wherever this program would take the same ones.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use fabric_check::check_records;
use fabric_measure::{Metrics, Setup, settings_of, stated_requirements, unless_read_failed};
use fabric_records::{Error, Records, Run, read_plain};
use fabric_verdict::before_after::{ComparedRun, RunFigures, has_result};
use fabric_verdict::{JUDGING, Scope};
use serde::Deserialize;

use crate::{MeasuredRun, reports};

/// The part of a `verdict.json` that has the figures of its runs, and says which runs those were.
#[derive(Deserialize)]
struct StoredVerdict {
    scope: Scope,
    run_figures: Vec<RunFigures>,
}

impl StoredVerdict {
    /// That of the comparison in `dir`, unless it has been edited or other code has made it.
    fn read(dir: &Path) -> Option<Self> {
        let json = read_plain(&dir.join(reports::VERDICT)).ok()?;
        let stored: Self = serde_json::from_slice(&json).ok()?;
        let is_edited = reports::in_folder(dir).has_changed(reports::VERDICT.as_ref(), &json);
        (!is_edited && stored.scope.judging.as_deref() == Some(JUDGING)).then_some(stored)
    }

    fn figures_of(&self, run: &Run) -> Option<&RunFigures> {
        let name = (&run.summary.scheme, run.summary.seed);
        let named = self.scope.runs.iter().find(|it| (&it.scheme, it.seed) == name)?;
        let is_same = named.digest == run.summary.digest
            && named.scenario_hash.as_deref() == run.scenario_hash();
        self.run_figures.iter().find(|it| is_same && (&it.scheme, it.seed) == name)
    }
}

/// Reads what `compare` needs of the `runs`. Those without stored figures are measured, one at a time.
pub fn compared_runs(runs: &[Run]) -> Result<Vec<ComparedRun>, Error> {
    let mut verdicts = HashMap::<PathBuf, Option<StoredVerdict>>::new();
    let compared = |run: &Run| {
        // A run lies in `COMPARISON/SCHEME/SEED`.
        let comparison =
            run.dir.canonicalize().ok().and_then(|it| Some(it.ancestors().nth(2)?.to_owned()));
        let verdict = comparison.and_then(|dir| {
            verdicts.entry(dir).or_insert_with_key(|it| StoredVerdict::read(it)).as_ref()
        });
        let stored =
            verdict.and_then(|it| it.figures_of(run)).cloned().or_else(|| stored_by_sweep(run));
        let figures = match stored {
            _ if !has_result(&run.summary) => RunFigures::default(),
            Some(stored) => stored,
            None => measure(run)?,
        };
        let requirements = stated_requirements(run)?.unwrap_or_default();
        let (summary, settings) = (run.summary.clone(), settings_of(run)?);
        Ok(ComparedRun { summary, figures, settings, requirements })
    };
    runs.iter().map(compared).collect()
}

fn stored_by_sweep(run: &Run) -> Option<RunFigures> {
    let stored = MeasuredRun::read_stored(&run.dir.with_extension("json")).ok()?;
    (stored.is_current() && stored.summary.digest == run.summary.digest).then(|| stored.figures())
}

fn measure(run: &Run) -> Result<RunFigures, Error> {
    let setup = unless_read_failed(Setup::of(run), run)?.ok();
    let records = Records::read(run)?;
    let (metrics, sources) = Metrics::of(&run.summary, &records, setup.as_ref())?;
    let (scheme, seed) = (run.summary.scheme.clone(), run.summary.seed);
    let broken_promises = check_records(run, &records)?.broken();
    Ok(RunFigures { scheme, seed, metrics, sources, broken_promises })
}

impl MeasuredRun {
    /// Its figures, as they are judged.
    pub fn figures(&self) -> RunFigures {
        let (scheme, seed) = (self.summary.scheme.clone(), self.summary.seed);
        let (metrics, broken_promises) = (self.metrics.clone(), self.broken_promises.clone());
        RunFigures { scheme, seed, metrics, sources: self.judged_sources(), broken_promises }
    }
}
