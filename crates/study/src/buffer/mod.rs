//! The smallest buffer with which each scheme meets the requirements. `docs/tuning.md` describes it.

mod output;
mod size_search;

use std::collections::BTreeSet;
use std::ops::Range;

use fabric_model::settings::SwitchSettings;
use fabric_model::units::Bytes;
use fabric_report::verdict::Grade;
use fabric_report::{Metric, Requirement, Verdict};
use fabric_scenario::Scenario;

pub use size_search::SizeSearch;

use crate::search_runs::Candidate;
use crate::tune::for_label;
use crate::{Error, MeasuredRun, Overrides, Planner, SearchRuns, Seeds};

/// Where to look.
#[derive(Debug, Clone, Copy)]
pub struct Sizing {
    /// The smallest size to try.
    pub smallest: Bytes,
    /// The largest. By default, four times the scenario's.
    pub largest: Option<Bytes>,
    /// On how many of the seeds after the searched ones the answer is checked. At least 1.
    pub fresh_seeds: u64,
    /// Whether `queue_limit` and `xoff` keep their share of the buffer, or else their size.
    pub scales_limits: bool,
}

impl Default for Sizing {
    fn default() -> Self {
        Self { smallest: Bytes(100_000), largest: None, fresh_seeds: 3, scales_limits: false }
    }
}

/// A sizing whose inputs have been checked.
pub struct Sizer {
    planner: Planner,
    sizing: Sizing,
    seeds: Range<u64>,
    fresh_seeds: Range<u64>,
    requirements: Vec<Requirement>,
    schemes: Vec<SizedScheme>,
}

/// What a sizing found.
#[derive(Debug)]
pub struct BufferSizes {
    /// The seeds that were searched.
    pub seeds: Range<u64>,
    /// The seeds on which each answer was checked.
    pub fresh_seeds: Range<u64>,
    /// What a size had to achieve.
    pub requirements: Vec<Requirement>,
    /// One for each scheme, in the scenario's order.
    pub schemes: Vec<SizedScheme>,
}

/// What has been found for one scheme.
#[derive(Debug)]
pub struct SizedScheme {
    /// Its label.
    pub scheme: String,
    /// The sizes that were tried.
    pub search: SizeSearch,
    /// Why the size that was found will not do on the fresh seeds, if it will not.
    fresh_seed_failure: Option<String>,
    /// The sizes with which the lossless watchdog acted.
    sizes_with_watchdog: BTreeSet<Bytes>,
    /// As the scenario has them.
    switch: SwitchSettings,
    largest: Bytes,
}

impl Sizing {
    /// Checks everything, given the `scenario` that the `planner` loads unchanged. A size will
    /// pass only if it passes on all the `seeds`.
    pub fn plan(self, planner: Planner, scenario: &Scenario, seeds: Seeds) -> Result<Sizer, Error> {
        if self.fresh_seeds == 0 {
            return Err(Error::Refused("checking a size takes at least 1 fresh seed".into()));
        }
        let seeds = seeds.of(scenario)?;
        let fresh_seeds = Seeds { first: Some(seeds.end), count: self.fresh_seeds }.of(scenario)?;
        let mut requirements = scenario.requirements().to_vec();
        if requirements.is_empty() {
            for metric in [Metric::Overflow, Metric::Undelivered] {
                requirements.push(Requirement::parse(metric, "none")?);
            }
        }
        let mut schemes = Vec::new();
        for label in scenario.labels() {
            let switch = scenario.build(label, seeds.start)?.fabric.settings.switch;
            let largest = self.largest.unwrap_or(switch.buffer * 4);
            if !(Bytes(1000)..=largest).contains(&self.smallest) {
                return Err(Error::Refused(format!(
                    "the smallest size must be from 1kB to {largest}"
                )));
            }
            schemes.push(SizedScheme {
                scheme: label.clone(),
                search: SizeSearch::default(),
                fresh_seed_failure: None,
                sizes_with_watchdog: BTreeSet::new(),
                switch,
                largest,
            });
        }
        Ok(Sizer { planner, sizing: self, seeds, fresh_seeds, requirements, schemes })
    }
}

impl SizedScheme {
    /// The smallest buffer that passes on the searched seeds, if any does.
    pub fn smallest(&self) -> Option<Bytes> {
        self.search.passing().map(|(smallest, _)| smallest)
    }

    /// Whether there is such a size, and it passes on the fresh seeds too.
    pub fn is_confirmed(&self) -> bool {
        self.smallest().is_some() && self.fresh_seed_failure.is_none()
    }
}

impl Sizer {
    /// Finds each scheme's size, and checks it on the fresh seeds.
    pub fn run(mut self, search_runs: &mut SearchRuns<'_>) -> Result<BufferSizes, Error> {
        self.search(search_runs)?;
        self.confirm(search_runs)?;
        let Self { seeds, fresh_seeds, requirements, schemes, .. } = self;
        Ok(BufferSizes { seeds, fresh_seeds, requirements, schemes })
    }

    /// The search stops at the very edge of what its own seeds need, so another seed may need more.
    fn confirm(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<(), Error> {
        let (mut scheme_indices, mut candidates) = (Vec::new(), Vec::new());
        for (scheme_index, sized) in self.schemes.iter().enumerate() {
            if let Some((smallest, _)) = sized.search.passing() {
                scheme_indices.push(scheme_index);
                candidates.push(self.candidate(sized, smallest, &self.fresh_seeds)?);
            }
        }
        for (scheme_index, runs) in scheme_indices.into_iter().zip(search_runs.run(&candidates)?) {
            self.schemes[scheme_index].fresh_seed_failure = self.failure(&runs);
        }
        Ok(())
    }

    /// Tries sizes, a round at a time, until every scheme has its answer.
    fn search(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<(), Error> {
        loop {
            let next = self.schemes.iter().enumerate().flat_map(|(scheme_index, it)| {
                it.search
                    .next(self.sizing.smallest, it.largest)
                    .into_iter()
                    .map(move |size| (scheme_index, size))
            });
            let next: Vec<_> = next.collect();
            if next.is_empty() {
                return Ok(());
            }
            let (mut tried, mut candidates) = (Vec::new(), Vec::new());
            for (scheme_index, size) in next {
                match self.candidate(&self.schemes[scheme_index], size, &self.seeds) {
                    Ok(candidate) => {
                        tried.push((scheme_index, size));
                        candidates.push(candidate);
                    }
                    Err(why) => drop(
                        self.schemes[scheme_index]
                            .search
                            .0
                            .insert(size, Some(format!("cannot be built: {}", why.problem()))),
                    ),
                }
            }
            for ((scheme_index, size), runs) in tried.into_iter().zip(search_runs.run(&candidates)?)
            {
                let failure = self.failure(&runs);
                if runs.iter().any(|run| run.result().watchdog.lossless_count() > 0) {
                    self.schemes[scheme_index].sizes_with_watchdog.insert(size);
                }
                self.schemes[scheme_index].search.0.insert(size, failure);
            }
        }
    }

    /// Headroom comes out of the buffer, so a size can be too small to build at all.
    fn candidate(
        &self,
        sized: &SizedScheme,
        size: Bytes,
        seeds: &Range<u64>,
    ) -> Result<Candidate, fabric_scenario::Error> {
        let SizedScheme { scheme, switch, .. } = sized;
        let share = size.as_f64() / switch.buffer.as_f64();
        let limits = [("queue_limit", switch.queue_limit), ("xoff", switch.xoff)];
        let limits = limits.into_iter().filter(|_| self.sizing.scales_limits);
        let limits = limits.filter_map(|(key, limit)| Some((key, limit?.scaled(share))));
        let sizes = [("buffer", size)].into_iter().chain(limits);
        let changes: Overrides =
            sizes.map(|(key, size)| (format!("switch.{key}"), size.to_string())).collect();
        // The scheme's own table wins over whatever else the scenario says.
        let own = changes.iter().map(|(key, value)| (format!("set.{key}"), value.clone()));
        let scenario = self.planner.load(Some(scheme), &for_label(scheme, &own.collect()))?;

        Ok(Candidate { changes, jobs: self.planner.jobs(&scenario, scheme, seeds.clone()) })
    }

    /// Why these runs will not do, if they will not.
    fn failure(&self, runs: &[MeasuredRun]) -> Option<String> {
        let results: Vec<_> = runs.iter().map(MeasuredRun::result).collect();
        let result = Verdict::of(&results, &self.requirements).schemes.swap_remove(0);
        let missed =
            result.shortfalls().map(|it| format!("fails \"{}\" ({})", it.title(), it.finding()));
        match result.grade {
            Grade::Passes => result.broken_promises.first().map(|it| format!("breaks {it}")),
            Grade::Deadlocked => Some("deadlocks".into()),
            Grade::Refused => Some("cannot keep `watchdog.bound`".into()),
            Grade::Fails | Grade::Interrupted => Some(missed.collect::<Vec<_>>().join(" and ")),
        }
    }
}
