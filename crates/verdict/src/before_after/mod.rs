//! What has changed between two sets of runs, and whether that is more than luck. `docs/compare.md` gives the rules.

mod change;
mod outcome;
mod pairing;
mod words;

use fabric_measure::phrases::listed;
use fabric_measure::{Metrics, Provenances, Requirement, RequirementStatus};
use fabric_records::Summary;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{RunResult, SchemeResult, Termination, Verdict};
pub use change::{Change, Direction, Evidence, TypicalFigure};
pub use fabric_scenario::{Difference, RunSettings};
pub use pairing::Seeds;

/// The figures of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunFigures {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Its figures.
    pub metrics: Metrics,
    /// What those were taken from.
    pub sources: Provenances,
    /// The promises that it broke, by name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken_promises: Vec<String>,
}

/// One run, as far as it is compared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparedRun {
    /// Its summary.
    pub summary: Summary,
    /// Its figures, which count only if it [has a result](Self::has_result).
    pub figures: RunFigures,
    /// What it was given, if that can be read.
    pub settings: Option<RunSettings>,
    /// What the verdict of its side holds it to.
    pub requirements: Vec<Requirement>,
}

impl ComparedRun {
    /// Whether its load has ended, or has stopped for good.
    pub fn has_result(&self) -> bool {
        has_result(&self.summary)
    }
}

/// Whether the run with this `summary` has figures that can be compared.
pub fn has_result(summary: &Summary) -> bool {
    matches!(Termination::of(summary), Termination::Finished | Termination::Stuck)
}

/// The runs from before a change, or those from after it. A scheme has the same settings in all, and each seed once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    /// What the user calls it, such as its folder.
    pub name: String,
    /// Its runs.
    pub runs: Vec<ComparedRun>,
}

/// What has changed between two [`Side`]s.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct Differences {
    /// The name of the first side.
    pub before: String,
    /// The name of the second.
    pub after: String,
    /// The settings that differ alike for all the `schemes`.
    pub settings: Vec<Difference>,
    /// Each scheme that is compared.
    pub schemes: Vec<SchemeDifferences>,
    /// What must be read with it, such as runs that were left out.
    pub notes: Vec<String>,
}

/// What has changed for one scheme, or between two.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct SchemeDifferences {
    /// The scheme's label before.
    pub before: String,
    /// Its label after.
    pub after: String,
    /// The answer in a sentence or two.
    pub summary: String,
    /// The seeds that are compared.
    pub seeds: Seeds,
    /// The settings that differ, besides [`Differences::settings`].
    pub settings: Vec<Difference>,
    /// Both sides against each requirement of the second.
    pub requirements: Vec<MarkChange>,
    /// Every metric that either side has.
    pub metrics: Vec<Change>,
}

/// Both sides against one requirement, each on the worst of all its seeds, as in its own verdict.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MarkChange {
    /// The requirement in words.
    pub requirement: String,
    /// The mark before.
    pub before: RequirementStatus,
    /// The mark after.
    pub after: RequirementStatus,
    /// The worst figure of each side in words, if it has one.
    #[serde(skip)]
    pub figures: [Option<String>; 2],
}

/// Why two sides cannot be compared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Incomparable {
    /// A side has no run with a result. The words say which, and why.
    NoResult(String),
    /// Each side has several schemes, and no label is in both.
    NoSchemeInCommon(String),
}

impl Side {
    /// The labels of the schemes that have a result.
    fn schemes(&self) -> Vec<&str> {
        let results = self.runs.iter().filter(|it| it.has_result());
        results.map(|it| it.summary.scheme.as_str()).sorted().dedup().collect()
    }

    /// The results of a `scheme`, in order of seed.
    fn results_of(&self, scheme: &str) -> Vec<&ComparedRun> {
        let own = self.runs.iter().filter(|it| it.has_result() && it.summary.scheme == scheme);
        own.sorted_by_key(|it| it.summary.seed).collect()
    }

    /// All the runs of a `scheme`, as a verdict takes them.
    fn judged_runs(&self, scheme: &str) -> Vec<RunResult> {
        let own = self.runs.iter().filter(|it| it.summary.scheme == scheme);
        let judged = |run: &ComparedRun| {
            let RunFigures { metrics, sources, broken_promises, .. } = run.figures.clone();
            RunResult::new(&run.summary, metrics, sources, Vec::new(), broken_promises)
        };
        own.map(judged).collect()
    }
}

impl Differences {
    /// Compares the schemes that have one label on both sides. If there is none, a side's only scheme is compared
    /// with each of the other's.
    pub fn of(before: &Side, after: &Side) -> Result<Self, Incomparable> {
        let labels = [before, after].map(Side::schemes);
        if let Some(side) = [before, after].into_iter().find(|it| it.schemes().is_empty()) {
            return Err(Incomparable::NoResult(words::no_result(side)));
        }
        let all = Vec::from_iter(labels[0].iter().copied().cartesian_product(labels[1].clone()));
        let mut pairs = Vec::from_iter(all.iter().copied().filter(|(a, b)| a == b));
        if pairs.is_empty() && labels.iter().any(|it| it.len() == 1) {
            pairs = all;
        }
        if pairs.is_empty() {
            let [first, second] = labels.map(|it| listed(it).unwrap_or_default());
            return Err(Incomparable::NoSchemeInCommon(format!(
                "no scheme is on both sides: {} has {first}, and {} has {second}",
                before.name, after.name
            )));
        }
        let of_pair = |&(a, b): &(&str, &str)| SchemeDifferences::of([(before, a), (after, b)]);
        let mut schemes = Vec::from_iter(pairs.iter().map(of_pair));
        let mut settings = schemes[0].settings.clone();
        settings.retain(|it| schemes.iter().all(|scheme| scheme.settings.contains(it)));
        schemes.iter_mut().for_each(|scheme| scheme.settings.retain(|it| !settings.contains(it)));
        let notes = words::notes([before, after], &pairs);
        Ok(Self {
            before: before.name.clone(),
            after: after.name.clone(),
            settings,
            schemes,
            notes,
        })
    }

    /// All of it as JSON, with a final newline.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it is plain data") + "\n"
    }
}

impl SchemeDifferences {
    /// Compares a scheme of each side. The changes need equal seeds, but the marks are those of all its runs.
    fn of(sides: [(&Side, &str); 2]) -> Self {
        let (seeds, [before, after]) = Seeds::choose(sides.map(|(it, label)| it.results_of(label)));
        let settings = before[0].settings.as_ref().zip(after[0].settings.as_ref());
        let requirements = &after[0].requirements;
        let runs = sides.map(|(side, label)| side.judged_runs(label));
        let results: [SchemeResult; 2] =
            runs.each_ref().map(|runs| Verdict::of(runs, requirements).schemes.remove(0));
        let marks = results[0].requirements.iter().zip(&results[1].requirements);
        let marks = marks.map(|(before, after)| MarkChange {
            requirement: after.title(),
            before: before.status,
            after: after.status,
            figures: [before, after].map(|it| it.figure().map(|figure| figure.text)),
        });
        let metrics = Change::all(&before, &after, seeds.are_paired);
        let sentences = outcome::sentences(&results, &runs[0]);
        Self {
            before: before[0].summary.scheme.clone(),
            after: after[0].summary.scheme.clone(),
            summary: sentences
                .into_iter()
                .chain([words::summary(&metrics, requirements)])
                .join(" "),
            seeds,
            settings: settings.map(|(before, after)| before.differences(after)).unwrap_or_default(),
            requirements: marks.collect(),
            metrics,
        }
    }

    /// "dcqcn", or "dcqcn to hpcc".
    pub fn title(&self) -> String {
        [&self.before, &self.after].into_iter().dedup().join(" to ")
    }
}
