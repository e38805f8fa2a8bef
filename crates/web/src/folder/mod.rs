//! The runs below a folder. An id is only ever looked up in the index, never joined to a path.

mod index;
mod indexed_run;
mod measurer;
mod reports;
mod varied;
mod verdict;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fabric_cluster::api::ClusterStatus;
use fabric_records::{Run, ensure_plain_folder, open_plain, read_plain};
use fabric_report::{best_run_of_page, headline_of_page};
use fabric_study::{MeasuredRun, compared_runs};
use fabric_verdict::Scope;
use maud::{PreEscaped, html};

use crate::highlights::Highlights;
use crate::pages::address;
use crate::source::{
    Error, Headline, PAGE, Page, PickedRun, Query, Result, RunDetails, RunEntry, Source,
    StateCounts, SweepEntry, report_on,
};
use index::{Index, REPORT};
use indexed_run::{IndexedRun, changed, run_folder};
use measurer::Measurer;
use verdict::{StoredVerdict, prefix_of};

/// A page waits for a new index if the last took less than this.
const MAX_BLOCKING_REFRESH: Duration = Duration::from_millis(50);
/// A slower index is rebuilt in the background, with pauses this many times as long in between.
const REFRESH_PAUSE_FACTOR: u32 = 3;

/// A report's verdict is within this much of its start.
const REPORT_START_BYTES: u64 = 4096;

/// A sweep's page cannot be made again without its command, but its runs are marked by this build's rules.
const OTHER_BUILD: &str = "Another build gave this answer by its own rules, so the marks of its runs \
                           may differ. Its command gives it again with this build.";

/// The pages of `serve`.
#[derive(Clone)]
pub struct Folder {
    root: Arc<Path>,
    latest: Arc<Mutex<Latest>>,
    measurer: Arc<Measurer>,
}

struct Latest {
    index: Arc<Index>,
    is_being_renewed: bool,
}

impl Folder {
    /// Looks through all of `dir` once before it returns.
    pub fn open(dir: &Path) -> std::io::Result<Self> {
        let root: Arc<Path> = dir.canonicalize()?.into();
        std::fs::read_dir(&root)?;
        let latest = Latest { index: Index::of(&root, None).into(), is_being_renewed: false };
        Ok(Self { root, latest: Mutex::new(latest).into(), measurer: Measurer::start()?.into() })
    }

    fn index(&self) -> Arc<Index> {
        let mut latest = self.latest();
        let old = latest.index.clone();
        if old.took < MAX_BLOCKING_REFRESH {
            latest.index = Index::of(&self.root, Some(&old)).into();
        } else if old.made.elapsed() > old.took * REFRESH_PAUSE_FACTOR && !latest.is_being_renewed {
            let this = self.clone();
            let renewal = std::thread::Builder::new().spawn(move || {
                let index = Index::of(&this.root, Some(&old)).into();
                *this.latest() = Latest { index, is_being_renewed: false };
            });
            // If the system refuses the thread, the next request tries again.
            latest.is_being_renewed = renewal.is_ok();
        }
        latest.index.clone()
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().expect("nothing panics while it is locked")
    }

    /// What is shown is read afresh, so an old index can only leave a run out.
    fn reread(&self, run: &IndexedRun) -> Option<IndexedRun> {
        IndexedRun::read(&self.root, run.file.clone())
    }

    fn report_path(&self, index: &Index, id: &str) -> Option<PathBuf> {
        let sweep = index.sweeps.get(id).filter(|sweep| sweep.entry.has_report)?;
        let path = sweep.dir.join(REPORT).canonicalize().ok();
        // A link may have been put there since the index was made.
        path.filter(|path| path.starts_with(&self.root) && changed(path).is_some())
    }

    fn find(&self, id: &str) -> Result<IndexedRun> {
        // A sweep's page knows a run by its key, and not whether more than its figures were kept.
        let is_meant = |own: &str| own == id || own.strip_suffix(".json") == Some(id);
        let found = self.index().runs.iter().find(|run| is_meant(&run.entry.id)).cloned();
        found.and_then(|run| self.reread(&run)).ok_or(Error::NotFound("run"))
    }
}

impl Source for Folder {
    fn title(&self) -> String {
        self.root.display().to_string()
    }

    fn has_machines(&self) -> bool {
        false
    }

    fn machines(&self) -> Result<ClusterStatus> {
        Err(Error::NotFound("page for a folder"))
    }

    fn runs(&self, query: &Query) -> Result<Page<RunEntry>> {
        let (index, state, has_words) = (self.index(), query.state(), query.searcher());
        let after = query.after.as_ref().and_then(|after| after.split_once(' '));
        let after = after.and_then(|(when, id)| Some((when.parse().ok()?, id)));
        let first = index.runs.partition_point(|run| after.is_some_and(|it| run.sort_key() >= it));
        let is_wanted = |run: &IndexedRun| {
            state.is_none_or(|state| state == run.entry.state)
                && (query.sweep.is_none() || query.sweep == run.sweep)
                && has_words(&run.text)
        };
        let mut wanted = index.runs[first..].iter().filter(|run| is_wanted(run));
        let page: Vec<_> = wanted.by_ref().take(PAGE).collect();
        let next = wanted.next().and(page.last()).map(|last| last.sort_key());
        let rows = page.iter().filter_map(|run| self.reread(run)).filter(is_wanted);
        Ok(Page {
            rows: rows.map(|run| marked(self.measurer.highlights(&run), run, &index)).collect(),
            next: next.map(|(when, id)| format!("{when} {id}")),
            warnings: index.warnings.clone(),
        })
    }

    fn run(&self, id: &str) -> Result<RunDetails> {
        let run = self.find(id)?;
        let measured = run.entry.durability.map(|_| match run_folder(&run.file) {
            Some(dir) => MeasuredRun::of(&open(dir)?).map_err(Error::unavailable),
            None => MeasuredRun::read_stored(&run.file).map_err(Error::unavailable),
        });
        let warning = measured.as_ref().and_then(|it| it.as_ref().err()).map(Error::to_string);
        let result = measured.and_then(Result::ok);
        let has_report = result.is_some() && run_folder(&run.file).is_some();
        let sweep = run.sweep.clone();
        let entry = marked(result.as_ref().map(Highlights::of), run, &self.latest().index);
        Ok(RunDetails { entry, result, has_report, sweep, attempts: Vec::new(), warning })
    }

    /// Stored figures spare measuring the run, which takes minutes for a large one.
    fn picked_run(&self, id: &str) -> Result<PickedRun> {
        let run = self.find(id)?;
        let Some(dir) = run.entry.durability.and(run_folder(&run.file)) else {
            return self.run(id).map(PickedRun::from);
        };
        let read = open(dir).and_then(|it| compared_runs(&[it]).map_err(Error::unavailable));
        let warning = read.as_ref().err().map(Error::to_string);
        let mut compared = read.ok().and_then(|mut runs| runs.pop());
        let index = self.latest().index.clone();
        if let Some((compared, (scope, _))) = compared.as_mut().zip(judged(&run, &index)) {
            compared.requirements.clone_from(&scope.requirements);
        }
        let entry = marked(self.measurer.highlights(&run), run, &index);
        let settings_hash = compared.as_ref().and_then(|it| Some(it.settings.as_ref()?.hash()));
        Ok(PickedRun { entry, has_report: compared.is_some(), compared, settings_hash, warning })
    }

    fn runs_report(&self, ids: &[String]) -> Result<String> {
        let runs = ids.iter().map(|id| {
            let IndexedRun { entry, file, .. } = self.find(id)?;
            open(entry.durability.and(run_folder(&file)).ok_or(Error::NotFound("report"))?)
        });
        report_on(runs.collect::<Result<_>>()?)
    }

    fn sweeps(&self) -> Result<Vec<SweepEntry>> {
        Ok(self.index().sweeps.values().map(|sweep| sweep.entry.clone()).collect())
    }

    fn prefix_of_runs(&self, sweep: &str) -> Option<String> {
        let prefix = format!("{}runs/", prefix_of(sweep));
        self.index().runs.iter().any(|run| run.entry.id.starts_with(&prefix)).then_some(prefix)
    }

    fn warnings(&self) -> Vec<String> {
        self.latest().index.warnings.clone()
    }

    fn count_states(&self, sweep: &SweepEntry) -> Result<Option<StateCounts>> {
        let mut tally = StateCounts::default();
        for run in self.index().runs.iter().filter(|run| run.sweep.as_ref() == Some(&sweep.id)) {
            *tally.by_state.entry(run.entry.state).or_default() += 1;
        }
        Ok(Some(tally))
    }

    fn headline(&self, sweep: &SweepEntry) -> Option<Headline> {
        // The list of sweeps has just renewed the index, and doing so for each of its rows is slow.
        let index = self.latest().index.clone();
        if let Some(objection) = &index.sweeps.get(&sweep.id)?.objection
            && sweep.has_report
        {
            return Some(objection.clone().into());
        }
        let report = open_plain(&self.report_path(&index, &sweep.id)?).ok()?;
        let mut start = Vec::new();
        report.take(REPORT_START_BYTES).read_to_end(&mut start).ok()?;
        let start = String::from_utf8_lossy(&start);
        let text = headline_of_page(&start)?;
        let Some(verdict) = verdict_of(&index, &sweep.id) else {
            let is_foreign = index.sweeps.get(&sweep.id)?.is_of_other_build;
            let text = if is_foreign { format!("{text} {OTHER_BUILD}") } else { text };
            let mut own = index.runs.iter().filter(|run| run.sweep.as_ref() == Some(&sweep.id));
            let best =
                best_run_of_page(&start).and_then(|key| own.find(|run| run.entry.id.contains(key)));
            return Some(Headline {
                best_run: best.map(|run| run.entry.id.clone()),
                ..text.into()
            });
        };
        Some(match verdict.caveat() {
            Some(caveat) => format!("{text} {caveat}").into(),
            None => Headline {
                text,
                requirements: verdict.current_scope()?.requirements.clone(),
                best_run: None,
            },
        })
    }

    fn sweep_report(&self, id: &str) -> Result<String> {
        let index = self.index();
        let path = self.report_path(&index, id).ok_or(Error::NotFound("report"))?;
        let page = read_plain(&path).map_err(Error::unavailable)?;
        let mut page = String::from_utf8(page).map_err(Error::unavailable)?;
        // The page on several designs links to the files of their own reports.
        for inner in index.sweeps.keys() {
            if let Some(name) = inner.strip_prefix(&prefix_of(id)).filter(|it| !it.contains('/')) {
                let query = Query { sweep: Some(inner.clone()), ..Query::default() };
                page = page.replace(
                    &format!("href=\"{name}/{REPORT}\""),
                    &format!("href=\"{}\"", address("/report", &query)),
                );
            }
        }
        // The report may be all that is left of its runs, so it is still shown.
        Ok(match index.sweeps.get(id).and_then(|it| it.objection.as_ref()) {
            Some(caveat) => page.replacen(
                "<main>",
                &html! { (PreEscaped("<main>")) aside role="alert" { (caveat) } }.0,
                1,
            ),
            None => page,
        })
    }
}

fn verdict_of<'a>(index: &'a Index, sweep: &str) -> Option<&'a StoredVerdict> {
    index.sweeps.get(sweep)?.verdict.as_ref()
}

/// The scope of the current verdict on the comparison of a `run`, and the run's folder within that comparison.
fn judged<'a>(run: &'a IndexedRun, index: &'a Index) -> Option<(&'a Scope, &'a str)> {
    let sweep = run.sweep.as_deref()?;
    let scope = verdict_of(index, sweep)?.current_scope()?;
    Some((scope, run.entry.id.strip_prefix(&prefix_of(sweep))?))
}

/// A run's entry with its `highlights`, marked as the verdict of its comparison has it, if that is current.
fn marked(highlights: Option<Highlights>, run: IndexedRun, index: &Index) -> RunEntry {
    let highlights = highlights.map(|own| match judged(&run, index) {
        Some((scope, dir)) => own.judged_by(scope, dir),
        None => own,
    });
    RunEntry { highlights, ..run.entry }
}

/// A link could lead out of the served folder, and reading a pipe might never end.
fn open(dir: &Path) -> Result<Run> {
    ensure_plain_folder(dir).and_then(|()| Run::open(dir)).map_err(Error::unavailable)
}
