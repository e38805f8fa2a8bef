//! Searches, which choose each batch of runs from the results of the last. `docs/advise.md` and
//! `docs/tuning.md` describe them.
//!
//! ```
//! use fabric_bench::search::{Search, Tuning};
//! use fabric_bench::{Metric, Options, Scenario};
//! # let scenario: Scenario = r#"topology = { kind = "star", hosts = 3 }
//! #     reads = [{ servers = 2, clients = 1, bytes = "64KiB" }]"#.parse()?;
//! let objective = Some(Metric::ReadP99.into());
//! let tuning = Tuning { budget: 4, fresh_seeds: 2, objective, ..Tuning::default() };
//! let tuned = Search::tuning(&scenario, &tuning, &Options::new().seeds(2))?.run()?;
//! let scenario: Scenario = tuned.scenario().parse()?;
//! # Ok::<(), fabric_bench::Error>(())
//! ```

use std::path::Path;

use fabric_measure::phrases::counted;
use fabric_study::stored::StudyKind;
use fabric_study::sweep::SweepFolder;
use fabric_study::{BatchControl, Question, Retention, SearchKind, SearchRuns, reports};

pub use fabric_model::units::Bytes;
pub use fabric_study::SearchProgress;
pub use fabric_study::advise::{Advised, Advising};
pub use fabric_study::buffer::{BufferSizes, SizedScheme, Sizing};
pub use fabric_study::tune::{Confirmation, Gain, Tuned, TunedScheme, Tuning};
pub use fabric_verdict::advice;

use crate::backend::Backend;
use crate::output::OutputDir;
use crate::sweep::{Takeover, WatchedRunner};
use crate::{Error, Options, Result, Scenario};

type StudyResult<T> = Result<T, fabric_study::Error>;

/// Chooses a search's batches, and gives its answer.
type Strategy<Answer> = Box<dyn FnOnce(&mut SearchRuns<'_>) -> StudyResult<Answer> + Send>;

/// A search whose inputs have been checked, and whose runs have not been started.
pub struct Search<Answer> {
    /// What a cluster's listings and the report call the search.
    name: String,
    question: Question,
    options: Options,
    strategy: Strategy<Answer>,
    write_answer: fn(&Answer, &Path) -> StudyResult<()>,
    /// Gives the answer in words, if those cannot be made again from its files.
    text_to_keep: Option<fn(&Answer) -> String>,
    warnings_of: fn(&mut Answer) -> &mut Vec<String>,
}

impl Search<Advised> {
    /// Plans a search for the cheapest change that meets the scenario's requirements. Candidates are
    /// compared on the seeds of the `options`, and the answer is confirmed on later ones.
    pub fn advice(scenario: &Scenario, advising: &Advising, options: &Options) -> Result<Self> {
        options.check_for_study()?;
        let adviser = advising.plan(scenario.to_builder().planner(), options.seed_range())?;
        let budget = counted(advising.budget, "run");
        Ok(Self {
            name: format!("{} (advise)", scenario.name()),
            question: question(SearchKind::Advise, scenario, advising, options, Some(budget)),
            options: scenario.to_builder().with_settings_in(options),
            strategy: Box::new(|runs| adviser.run(runs)),
            write_answer: Advised::write,
            text_to_keep: None,
            warnings_of: |answer| &mut answer.warnings,
        })
    }
}

fn question(
    kind: SearchKind,
    scenario: &Scenario,
    settings: &dyn std::fmt::Debug,
    options: &Options,
    budget: Option<String>,
) -> Question {
    let planner = scenario.to_builder().planner();
    Question::new(kind, &planner, &scenario.loaded, &(settings, options.seed_range()), budget)
}

/// Reads the `advice.json` that a search left in `dir`, and makes its `report.html` again.
pub fn rewrite_advice_report(dir: &Path) -> Result<advice::Advice> {
    let advice = read_advice(dir)?;
    if StudyKind::Search(SearchKind::Advise).has_earlier_estimates(dir) {
        return Err(Error::InvalidInput(fabric_study::earlier_estimates::notice()));
    }
    reports::in_folder(dir).write(&[(reports::PAGE, fabric_report::advice_html(&advice))])?;
    Ok(advice)
}

/// Reads the `advice.json` that a search left in `dir`.
pub fn read_advice(dir: &Path) -> Result<advice::Advice> {
    let source = dir.join("advice.json");
    let json = SearchKind::Advise.read_answer(dir).map_err(|error| error.to_string());
    json.and_then(|json| serde_json::from_slice(&json).map_err(|error| error.to_string()))
        .map_err(|why| Error::InvalidInput(format!("cannot read {}: {why}", source.display())))
}

impl Search<Tuned> {
    /// Plans a search of each scheme's parameters and ECN thresholds, with the same budget for each.
    /// Every candidate is run on the seeds of the `options`.
    pub fn tuning(scenario: &Scenario, tuning: &Tuning, options: &Options) -> Result<Self> {
        options.check_for_study()?;
        let planner = scenario.to_builder().planner();
        let tuner = tuning.plan(planner, &scenario.loaded, options.seed_range())?;
        let budget = counted(tuning.budget, "run") + " for each scheme, before confirmation";
        Ok(Self {
            name: format!("{} (tune)", scenario.name()),
            question: question(SearchKind::Tune, scenario, tuning, options, Some(budget)),
            options: scenario.to_builder().with_settings_in(options),
            strategy: Box::new(|runs| tuner.run(runs)),
            write_answer: Tuned::write,
            text_to_keep: Some(Tuned::text),
            warnings_of: |answer| &mut answer.warnings,
        })
    }
}

impl Search<BufferSizes> {
    /// Plans a search for the smallest switch buffer with which each scheme meets the scenario's
    /// requirements, on all the seeds of the `options`.
    pub fn buffer_sizing(scenario: &Scenario, sizing: &Sizing, options: &Options) -> Result<Self> {
        options.check_for_study()?;
        let planner = scenario.to_builder().planner();
        let sizer = sizing.plan(planner, &scenario.loaded, options.seed_range())?;
        Ok(Self {
            name: format!("{} (buffer)", scenario.name()),
            question: question(SearchKind::Buffer, scenario, sizing, options, None),
            options: scenario.to_builder().with_settings_in(options),
            strategy: Box::new(|runs| sizer.run(runs)),
            write_answer: BufferSizes::write,
            text_to_keep: Some(BufferSizes::text),
            warnings_of: |answer| &mut answer.warnings,
        })
    }
}

impl<Answer> Search<Answer> {
    /// Does the search, without repeating runs whose results are in the output folder already.
    ///
    /// If the caller named that folder, the table of all the runs is written into it however the
    /// search ends, and then the answer. An earlier answer to another question is first moved into a
    /// folder `earlier-<n>` there. A folder is refused if the search would replace one of its own
    /// inputs, or a file that it did not write or that has been changed since. A search that
    /// ends before a cluster has accepted any of its runs leaves the earlier table and answer.
    pub fn run(self) -> Result<Answer> {
        let Self { name, question, options, strategy, write_answer, text_to_keep, warnings_of } =
            self;
        let out = OutputDir::of(&options)?;
        let dir = out.path();
        question.check(dir)?;
        fabric_durable::create_dir_all(dir).map_err(|error| Error::cannot_write(dir, &error))?;
        let runner = Backend::open(&options)?.into_runner(dir, Retention::Metrics)?;
        // Between two batches no run is under way, so only this lock tells `serve` that more will come.
        let folder = SweepFolder(dir.to_owned());
        let lock = folder.lock()?;
        let begin = || question.begin(dir, &lock);
        let takeover = &Takeover::new(&begin);
        // Only a cluster can refuse the runs.
        let cluster = options.cluster.as_deref();
        if cluster.is_none() { takeover.ensure() } else { question.announce(dir, &lock) }?;
        let control = BatchControl {
            on_progress: &|progress| options.report(progress),
            should_stop: &options.cancellation.stop_flag(),
        };
        let runner =
            WatchedRunner { runner: &*runner, lock: &lock, on_poll: &|| (), takeover, cluster };
        let mut runs = SearchRuns::new(name, &runner, &control);
        let answer = strategy(&mut runs);
        let answer = runs.with_failures(answer).map(|(mut answer, failures)| {
            warnings_of(&mut answer).extend(failures);
            answer
        });
        let is_turned_away = answer.is_err() && !takeover.is_done();
        if !out.is_kept() || is_turned_away {
            return Ok(answer?);
        }
        // An answer may have taken no run.
        takeover.ensure()?;
        let page = if answer.is_ok() { question.kind().page_of_runs() } else { reports::PAGE };
        let table_written = runs.write_table(dir, page);
        let answer = answer?;
        table_written?;
        write_answer(&answer, dir)?;
        if let Some(text) = text_to_keep {
            StudyKind::Search(question.kind()).keep_printed(dir, &text(&answer), cluster)?;
        }
        Ok(answer)
    }
}
