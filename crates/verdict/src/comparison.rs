//! Runs, grouped by scheme, measured and judged.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_explain::{Inquiry, Reruns};
use fabric_measure::timeline;
use fabric_measure::{Description, Setup, latest_run, stated_requirements, unless_read_failed};
use fabric_records::{Error, Records, Run, Summary};
use rayon::prelude::*;

use crate::Verdict;
use crate::failure_cost::lacks_control;
use crate::judge::{given_fabrics, judge, run_result};
use crate::variant::{AnalysedRun, Read, SetupOf, Variant};

/// Runs are read side by side while their tables take no more than this part of the memory.
const MEMORY_DIVISOR: u64 = 3;
/// About what a row of `messages` takes, with all that is worked out from it.
const BYTES_PER_ROW: u64 = 500;
/// The other tables of a condensed run take as much as the rows that it does without, up to so many.
const MAX_ROWS_FOR_TOTALS: u64 = 5_000_000;

/// The [`encoded_analysis`](crate::encoded_analysis) of some runs, by their folders. They are trusted, so they must
/// come from whoever made the runs.
pub type EncodedAnalyses = HashMap<PathBuf, Vec<u8>>;

/// Returns how many of these `runs` may be analysed side by side, in the memory that no simulation has reserved. It can be none.
pub fn runs_to_read_at_once<'a>(runs: impl IntoIterator<Item = &'a Run>) -> usize {
    let rows = |Run { summary, .. }: &Run| {
        summary.messages.total.min(summary.message_rows().saturating_add(MAX_ROWS_FOR_TOTALS))
    };
    let largest = runs.into_iter().map(rows).max().unwrap_or(0);
    let memory = fabric_engine::MemoryNeeds::available() / MEMORY_DIVISOR;
    (memory / BYTES_PER_ROW / largest.max(1)) as usize
}

/// Schemes side by side.
#[derive(Clone, Debug)]
pub struct Comparison {
    /// One for each scheme, in the order first seen.
    pub variants: Vec<Variant>,
    /// Which to choose.
    pub verdict: Verdict,
    description: Option<Description>,
    /// Whether some run states other requirements than those that all are judged by.
    pub requirements_differ: bool,
}

impl Comparison {
    /// Measures the runs, and judges all of them by the requirements of the latest.
    pub fn of(runs: &[Run]) -> Result<Self, Error> {
        Self::with_setups(runs, latest_run(runs)?, &Setup::of)
    }

    /// The same, but by the requirements of `judged_by`, which is one of the runs. The caller may have a quicker way to
    /// some runs' setups than [`Setup::of`].
    pub fn with_setups(
        runs: &[Run],
        judged_by: Option<&Run>,
        setup_of: &SetupOf<'_>,
    ) -> Result<Self, Error> {
        Self::with_analyses(runs, judged_by, setup_of, &EncodedAnalyses::new())
    }

    /// The same, but a run's tables are not read if one of the `analyses` stands for them.
    pub fn with_analyses(
        runs: &[Run],
        judged_by: Option<&Run>,
        setup_of: &SetupOf<'_>,
        analyses: &EncodedAnalyses,
    ) -> Result<Self, Error> {
        Self::reading(runs, judged_by, setup_of, &Records::read, analyses)
    }

    /// The same as [`Self::of`], if no table may take more than `max_bytes` of memory.
    pub fn within(runs: &[Run], max_bytes: usize) -> Result<Self, Error> {
        let read = &|run: &Run| Records::read_within(run, max_bytes);
        Self::reading(runs, latest_run(runs)?, &Setup::of, read, &EncodedAnalyses::new())
    }

    fn reading(
        runs: &[Run],
        judged_by: Option<&Run>,
        setup_of: &SetupOf<'_>,
        read: &Read<'_>,
        analyses: &EncodedAnalyses,
    ) -> Result<Self, Error> {
        // Every run is measured and diagnosed against the requirements that it will be judged by.
        let (mut reference, mut stated) = (None, Vec::new());
        for run in judged_by.into_iter().chain(runs) {
            if let Ok(setup) = unless_read_failed(setup_of(run), run)? {
                reference = Some((run, setup));
                break;
            }
            if let Some(requirements) = stated_requirements(run)? {
                stated = requirements;
                break;
            }
        }
        let requirements = reference.as_ref().map_or(&stated, |(_, setup)| &setup.requirements);
        let requirements_differ = AtomicBool::new(false);
        let setup_of = &|run: &Run| {
            let setup = match &reference {
                Some((known, setup)) if known.dir == run.dir => setup.clone(),
                _ => setup_of(run).inspect_err(|_| {
                    if let Ok(Some(own)) = stated_requirements(run) {
                        requirements_differ.fetch_or(own != *requirements, Ordering::Relaxed);
                    }
                })?,
            };
            requirements_differ.fetch_or(setup.requirements != *requirements, Ordering::Relaxed);
            Ok(Setup { requirements: requirements.to_vec(), ..setup })
        };
        let at_once = runs_to_read_at_once(runs).max(1);
        let mut variants: Vec<Variant> = Vec::new();
        let featured = timeline::runs_to_plot(runs);
        let measure = |run: &Run| {
            let timelines = featured.iter().any(|it| it.dir == run.dir).then_some(featured.len());
            AnalysedRun::of(
                run,
                timelines,
                setup_of,
                read,
                analyses.get(&run.dir).map(Vec::as_slice),
            )
        };
        for batch in runs.chunks(at_once) {
            for (seed, traffic) in batch.par_iter().map(measure).collect::<Result<Vec<_>, _>>()? {
                let scheme = &seed.summary.scheme;
                match variants.iter_mut().find(|variant| variant.scheme == *scheme) {
                    Some(variant) => variant,
                    None => {
                        variants.push_mut(Variant { scheme: scheme.clone(), ..Variant::default() })
                    }
                }
                .add(seed, traffic);
            }
        }
        let requirements_differ = requirements_differ.into_inner();
        let verdict = judge(&variants, requirements, requirements_differ, &[]);
        let description =
            reference.as_ref().map(|(_, setup)| setup.description.among(&given_fabrics(&variants)));
        Ok(Self { verdict, variants, description, requirements_differ })
    }

    /// Judges the runs again, as part of the `planned` schemes and seeds. A scheme that lacks one of those
    /// does not pass.
    pub fn expecting(self, planned: &[(String, u64)]) -> Self {
        let present = HashSet::<_>::from_iter(self.summaries().map(|run| (&run.scheme, run.seed)));
        if planned.iter().all(|(scheme, seed)| present.contains(&(scheme, *seed))) {
            return self;
        }
        let requirements = &self.verdict.scope.requirements;
        let verdict = judge(&self.variants, requirements, self.requirements_differ, planned);
        Self { verdict, ..self }
    }

    /// Returns the verdict on only those runs that `counts` accepts, from their figures alone.
    pub fn verdict_among(&self, counts: impl Fn(&Summary) -> bool) -> Verdict {
        let runs = self.variants.iter().flat_map(|it| &it.seeds).filter(|it| counts(&it.summary));
        Verdict::of(&Vec::from_iter(runs.map(run_result)), &self.verdict.scope.requirements)
    }

    /// The inquiries into `run` whose causes the verdict gives, and which still need reruns.
    pub fn open_inquiries(&self, run: &Run) -> Vec<&Inquiry> {
        let Summary { scheme, seed, .. } = &run.summary;
        let own = self.variants.iter().filter(|it| it.scheme == *scheme).flat_map(|it| &it.seeds);
        let inquiries = own.filter(|it| it.summary.seed == *seed).flat_map(|it| &it.inquiries);
        let is_open = |inquiry: &&Inquiry| {
            self.verdict.failures().any(|(result, assessment, diagnosis)| {
                (&result.scheme, diagnosis.seed) == (scheme, Some(*seed))
                    && assessment.requirement == inquiry.requirement
                    && diagnosis.needs_reruns
            })
        };
        inquiries.filter(is_open).collect()
    }

    /// Whether the cost of the failure in `run` still needs the same run without that failure.
    pub fn lacks_control(&self, run: &Run) -> bool {
        let Summary { scheme, seed, .. } = &run.summary;
        let own = self.variants.iter().filter(|it| it.scheme == *scheme).flat_map(|it| &it.seeds);
        own.filter(|it| it.summary.seed == *seed).any(lacks_control)
    }

    /// Names the causes and the cost of failures again, after reruns have been added to these `runs`.
    /// Nothing else in the verdict depends on reruns.
    pub fn take_in_reruns<'a>(&mut self, runs: impl IntoIterator<Item = (&'a Run, &'a Reruns)>) {
        for (run, reruns) in runs {
            let Summary { scheme, seed, .. } = &run.summary;
            let own = self.variants.iter_mut().filter(|it| it.scheme == *scheme);
            for analysed in own.flat_map(|it| &mut it.seeds).filter(|it| it.summary.seed == *seed) {
                analysed.diagnoses = Inquiry::diagnoses(&analysed.inquiries, reruns);
                analysed.control = reruns.control().cloned();
            }
        }
        let assessments = self.verdict.schemes.iter().take(1).flat_map(|it| &it.requirements);
        let requirements = Vec::from_iter(assessments.map(|it| it.requirement.clone()));
        let renewed = judge(&self.variants, &requirements, false, &[]);
        for (result, renewed) in self.verdict.schemes.iter_mut().zip(renewed.schemes) {
            result.requirements = renewed.requirements;
        }
        let outdated = Vec::from_iter(self.verdict.failure_sentences());
        self.verdict.failures = renewed.failures;
        for (old, new) in Vec::from_iter(outdated.iter().zip(self.verdict.failure_sentences())) {
            if let Some(note) = self.verdict.notes.iter_mut().find(|note| *note == old) {
                *note = new;
            }
        }
    }

    /// The fabric and the load in words, with each scheme's buffer if they differ. It is `None` if no
    /// run's scenario can be read.
    pub fn description(&self) -> Option<&Description> {
        self.description.as_ref()
    }

    /// The summaries of all the runs.
    pub fn summaries(&self) -> impl Iterator<Item = &Summary> {
        self.variants.iter().flat_map(|variant| &variant.seeds).map(|seed| &seed.summary)
    }
}
