//! The smallest buffer with which each scheme meets the requirements. `docs/tuning.md` describes it.
//!
//! This is the search of [`advise`](crate::advise), confined to the size of the buffer and with an answer
//! for each scheme.

mod ladder;
mod output;
mod size_search;

use std::collections::BTreeSet;
use std::ops::Range;

use fabric_measure::{Metric, Requirement};
use fabric_model::hardware::buffer_of_chip;
use fabric_model::units::Bytes;
use fabric_scenario::Scenario;

pub use size_search::SizeSearch;

use crate::advise::{Confirmer, Driver, Goal, Trials};
use crate::changes::Catalogue;
use crate::{Error, Planner, SearchRuns, Seeds};
use ladder::{Ladder, evaluation, failure};

/// Where to look.
#[derive(Debug, Clone, Copy)]
pub struct Sizing {
    /// The smallest size to try.
    pub smallest: Bytes,
    /// The largest. By default, all that the scenario's chip has, or else four times the scenario's buffer.
    pub largest: Option<Bytes>,
    /// On how many of the seeds after the searched ones the answer is checked. At least 1.
    pub fresh_seeds: u64,
    /// Whether `queue_limit` and `xoff` keep their share of the buffer, or else their size.
    // Off by default, so that only the buffer changes. Use it if those limits would be set as
    // shares of whatever buffer is bought. No gain was measured, and no journal entry covers it;
    // see docs/tuning.md.
    pub scales_limits: bool,
}

impl Default for Sizing {
    fn default() -> Self {
        Self { smallest: Bytes(100_000), largest: None, fresh_seeds: 3, scales_limits: false }
    }
}

/// A sizing whose inputs have been checked.
pub struct Sizer {
    fixed_tiers: BTreeSet<String>,
    driver: Driver,
    /// One for each scheme.
    ladders: Vec<Ladder>,
    seeds: Range<u64>,
    fresh_seeds: u64,
}

/// What a sizing found.
#[derive(Debug)]
pub struct BufferSizes {
    /// The tiers that have a buffer of their own, which is not searched.
    pub fixed_tiers: BTreeSet<String>,
    /// The seeds that were searched.
    pub seeds: Range<u64>,
    /// The seeds on which each answer was checked.
    pub fresh_seeds: Range<u64>,
    /// What a size had to achieve.
    pub requirements: Vec<Requirement>,
    /// One for each scheme, in the scenario's order.
    pub schemes: Vec<SizedScheme>,
    /// What is odd about the placements on the seeds that were used, beyond the scenario's own warnings.
    pub warnings: Vec<String>,
    /// Which loads stayed in a scale-up domain on any of those seeds, if any did.
    pub note_on_domains: Option<String>,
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
    /// Whether only the intervals of estimates keep that size from passing on the fresh seeds.
    is_unsure_on_fresh_seeds: bool,
    /// The sizes that only the intervals of estimates keep from passing on the searched seeds.
    unsure: BTreeSet<Bytes>,
    /// The most messages that it leaves undelivered on a seed with that size, beyond what a requirement
    /// allows for.
    undelivered: u64,
    /// Whether the lossless watchdog acted with that size, on any seed.
    has_watchdog_acted: bool,
    /// Whether a lossless queue reached `switch.queue_limit` with that size, on any seed.
    has_reached_queue_limit: bool,
    /// What the scenario's chip lacks for that size.
    beyond_chip: Vec<String>,
    /// Whether `until` stopped a run of some size, which might have passed.
    has_stopped_runs: bool,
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
        Seeds { first: Some(seeds.end), count: self.fresh_seeds }.of(scenario)?;
        let mut requirements = scenario.requirements().to_vec();
        if requirements.is_empty() {
            for metric in [Metric::Overflow, Metric::Undelivered] {
                requirements.push(Requirement::parse(metric, "none")?);
            }
        }
        let (mut catalogues, mut ladders) = (Vec::new(), Vec::new());
        let mut fixed_tiers = BTreeSet::new();
        for (scheme, label) in scenario.labels().iter().enumerate() {
            let fabric = scenario.build(label, seeds.start)?.fabric;
            if fabric.all_tiers(|own| own.buffer.is_some()) {
                let problem = "every tier has its own buffer; try sizes with `sweep --vary switch.leaf.buffer=...`";
                return Err(Error::Refused(problem.into()));
            }
            let switch = fabric.settings.switch;
            let fixed = switch.own_tables().filter(|it| it.settings.buffer.is_some());
            fixed_tiers.extend(fixed.map(|it| it.name.to_owned()));
            let of_chip = switch.preset.as_deref().and_then(buffer_of_chip);
            let usual = of_chip.map_or(switch.buffer * 4, |chip| chip.max(switch.buffer));
            let largest = self.largest.unwrap_or(usual);
            if !(Bytes(1000)..=largest).contains(&self.smallest) {
                return Err(Error::Refused(format!(
                    "the smallest size must be from 1kB to {largest}"
                )));
            }
            // The scheme's own table wins over whatever else the scenario says.
            let table = format!("scheme.{label}.set");
            catalogues.push(Catalogue::of_axes(&planner, label, table, Vec::new())?);
            let scaled = self.scales_limits.then_some(switch);
            ladders.push(Ladder { scheme, smallest: self.smallest, largest, scaled });
        }
        // Losses that no size avoids rule out none, but they keep the answer from being confirmed.
        let goal = Goal { requirements, objective: None, allows_undelivered: true };
        // A ladder ends by itself, so it needs no budget.
        let trials = Trials::new(planner, catalogues, goal, u64::MAX, seeds.clone().collect());
        let confirmer = Confirmer::new(seeds.end, None);
        let driver = Driver::new(trials, Vec::new(), confirmer, vec![Box::new(ladders.clone())]);
        Ok(Sizer { fixed_tiers, driver, ladders, seeds, fresh_seeds: self.fresh_seeds })
    }
}

impl SizedScheme {
    /// The smallest buffer that passes on the searched seeds, if any does.
    pub fn smallest(&self) -> Option<Bytes> {
        self.search.passing().map(|(smallest, _)| smallest)
    }

    /// Whether there is such a size, and it passes on the fresh seeds too. It must not lose messages unless
    /// a requirement allows for that, because they might have needed more.
    pub fn is_confirmed(&self) -> bool {
        self.smallest().is_some() && self.fresh_seed_failure.is_none() && self.undelivered == 0
    }
}

impl Sizer {
    /// Finds each scheme's size, and checks it on the fresh seeds.
    pub fn run(self, search_runs: &mut SearchRuns<'_>) -> Result<BufferSizes, Error> {
        let Self { mut driver, fixed_tiers, ladders, seeds, fresh_seeds } = self;
        while driver.survey(search_runs)? {}
        let Driver { mut trials, mut confirmer, .. } = driver;
        let (mut searches, mut answers) = (Vec::new(), Vec::new());
        for ladder in &ladders {
            let (search, _) = ladder.retrace(&mut trials);
            answers
                .push(search.passing().and_then(|(size, _)| ladder.trial(&mut trials, size).ok()));
            searches.push(search);
        }
        // The search stops at the very edge of what its own seeds need, so another seed may need more.
        let found = Vec::from_iter(answers.iter().flatten().copied());
        let fresh_seeds = confirmer.run_fresh(&mut trials, search_runs, &found, fresh_seeds)?;

        let mut schemes = Vec::new();
        for ((ladder, search), answer) in ladders.iter().zip(searches).zip(answers) {
            let is_unsure = |trials: &Trials, id, seeds: &Range<u64>| {
                evaluation(trials, id, seeds.clone()).is_some_and(|it| it.is_unsure())
            };
            let mut unsure = BTreeSet::from_iter(search.0.keys().copied());
            unsure.retain(|&size| {
                ladder.trial(&mut trials, size).is_ok_and(|id| is_unsure(&trials, id, &seeds))
            });
            let has_stopped_runs = search.0.keys().any(|&size| {
                let trial = ladder.trial(&mut trials, size);
                trial.is_ok_and(|id| trials[id].was_stopped_by_until())
            });
            schemes.push(SizedScheme {
                has_stopped_runs,
                beyond_chip: answer
                    .map(|id| trials[id].candidate.hardware.beyond_chip.clone())
                    .unwrap_or_default(),
                scheme: trials.catalogues[ladder.scheme].label().to_owned(),
                search,
                fresh_seed_failure: answer.and_then(|id| failure(&trials, id, fresh_seeds.clone())),
                is_unsure_on_fresh_seeds: answer
                    .is_some_and(|id| is_unsure(&trials, id, &fresh_seeds)),
                unsure,
                undelivered: answer
                    .filter(|&id| trials[id].losses.values().any(|&lost| lost > 0))
                    .map_or(0, |id| trials[id].most_undelivered()),
                has_watchdog_acted: answer.is_some_and(|id| {
                    trials[id].runs.values().any(|run| run.result().watchdog.lossless_count() > 0)
                }),
                has_reached_queue_limit: answer.is_some_and(|id| {
                    trials[id].runs.values().any(|run| run.lossless_queues_at_limit > 0)
                }),
                largest: ladder.largest,
            });
        }
        let warnings = trials.warnings([], fresh_seeds.end);
        let note_on_domains = trials.note_on_domains(found, fresh_seeds.end);
        let requirements = trials.goal.requirements;
        Ok(BufferSizes {
            fixed_tiers,
            seeds,
            fresh_seeds,
            requirements,
            schemes,
            warnings,
            note_on_domains,
        })
    }
}
