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
    pub least: Bytes,
    /// The largest. By default, four times the scenario's.
    pub most: Option<Bytes>,
    /// A size passes only if it passes on all of these.
    pub seeds: Seeds,
    /// On how many of the seeds after those the answer is checked.
    pub fresh_seeds: u64,
    /// Whether `queue_limit` and `pause_threshold` keep their share of the buffer, or else their size.
    pub scales_limits: bool,
}

/// A sizing whose inputs have been checked, and what it has found.
pub struct Sizer<'a> {
    planner: &'a Planner,
    sizing: Sizing,
    seeds: Range<u64>,
    fresh_seeds: Range<u64>,
    requirements: Vec<Requirement>,
    /// In the scenario's order.
    pub schemes: Vec<SizedScheme>,
}

/// What has been found for one scheme.
pub struct SizedScheme {
    /// Its label.
    pub scheme: String,
    /// The sizes that were tried.
    pub search: SizeSearch,
    /// Why the size that was found will not do on the fresh seeds, if it will not.
    fresh_fault: Option<String>,
    /// The sizes with which the lossless watchdog acted.
    sizes_with_watchdog: BTreeSet<Bytes>,
    /// As the scenario has them.
    switch: SwitchSettings,
    most: Bytes,
}

impl Sizing {
    /// Checks everything, given the `scenario` that the `planner` loads unchanged.
    pub fn plan<'a>(self, planner: &'a Planner, scenario: &Scenario) -> Result<Sizer<'a>, Error> {
        let seeds = self.seeds.of(scenario)?;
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
            let most = self.most.unwrap_or(switch.buffer * 4);
            if !(Bytes(1000)..=most).contains(&self.least) {
                return Err(Error::Refused(format!(
                    "the smallest size must be from 1kB to {most}"
                )));
            }
            schemes.push(SizedScheme {
                scheme: label.clone(),
                search: SizeSearch::default(),
                fresh_fault: None,
                sizes_with_watchdog: BTreeSet::new(),
                switch,
                most,
            });
        }
        Ok(Sizer { planner, sizing: self, seeds, fresh_seeds, requirements, schemes })
    }
}

impl Sizer<'_> {
    /// Finds each scheme's size, and checks it on the fresh seeds.
    pub fn run(&mut self, rounds: &mut SearchRuns<'_>) -> Result<(), Error> {
        self.search(rounds)?;
        self.confirm(rounds)
    }

    /// The search stops at the very edge of what its own seeds need, so another seed may need more.
    fn confirm(&mut self, rounds: &mut SearchRuns<'_>) -> Result<(), Error> {
        let (mut owners, mut choices) = (Vec::new(), Vec::new());
        for (owner, sized) in self.schemes.iter().enumerate() {
            if let Some((least, _)) = sized.search.passing() {
                owners.push(owner);
                choices.push(self.choice(sized, least, &self.fresh_seeds)?);
            }
        }
        for (owner, runs) in owners.into_iter().zip(rounds.run(&choices)?) {
            self.schemes[owner].fresh_fault = self.fault(&runs);
        }
        Ok(())
    }

    /// Tries sizes, a round at a time, until every scheme has its answer.
    fn search(&mut self, rounds: &mut SearchRuns<'_>) -> Result<(), Error> {
        loop {
            let next = self.schemes.iter().enumerate().flat_map(|(owner, it)| {
                it.search
                    .next(self.sizing.least, it.most)
                    .into_iter()
                    .map(move |size| (owner, size))
            });
            let next: Vec<_> = next.collect();
            if next.is_empty() {
                return Ok(());
            }
            let (mut tried, mut choices) = (Vec::new(), Vec::new());
            for (owner, size) in next {
                match self.choice(&self.schemes[owner], size, &self.seeds) {
                    Ok(choice) => {
                        tried.push((owner, size));
                        choices.push(choice);
                    }
                    Err(why) => drop(
                        self.schemes[owner]
                            .search
                            .0
                            .insert(size, Some(format!("cannot be built: {}", why.problem()))),
                    ),
                }
            }
            for ((owner, size), runs) in tried.into_iter().zip(rounds.run(&choices)?) {
                let fault = self.fault(&runs);
                if runs.iter().any(|run| run.trial().watchdog.lossless_count() > 0) {
                    self.schemes[owner].sizes_with_watchdog.insert(size);
                }
                self.schemes[owner].search.0.insert(size, fault);
            }
        }
    }

    /// Headroom comes out of the buffer, so a size can be too small to build at all.
    fn choice(
        &self,
        sized: &SizedScheme,
        size: Bytes,
        seeds: &Range<u64>,
    ) -> Result<Candidate, fabric_scenario::Error> {
        let SizedScheme { scheme, switch, .. } = sized;
        let share = size.as_f64() / switch.buffer.as_f64();
        let limits = [("queue_limit", switch.queue_limit), ("pause_threshold", switch.xoff)];
        let limits = limits.into_iter().filter(|_| self.sizing.scales_limits);
        let limits = limits.filter_map(|(key, limit)| Some((key, limit?.scaled(share))));
        let sizes = [("buffer", size)].into_iter().chain(limits);
        let changes: Overrides =
            sizes.map(|(key, size)| (format!("switch.{key}"), size.to_string())).collect();
        // The scheme's own table wins over whatever else the scenario says.
        let own = changes.iter().map(|(key, value)| (format!("set.{key}"), value.clone()));
        let scenario = self.planner.load(Some(scheme), &for_label(scheme, &own.collect()))?;
        let jobs = seeds.clone().map(|seed| self.planner.job(&scenario, scheme, seed));
        Ok(Candidate { changes, jobs: jobs.collect() })
    }

    /// Why these runs will not do, if they will not.
    fn fault(&self, runs: &[MeasuredRun]) -> Option<String> {
        let trials: Vec<_> = runs.iter().map(MeasuredRun::trial).collect();
        let standing = Verdict::of(&trials, &self.requirements).standings.swap_remove(0);
        let missed =
            standing.shortfalls().map(|it| format!("fails \"{}\" ({})", it.title(), it.finding()));
        match standing.grade {
            Grade::Passes => standing.broken_promises.first().map(|it| format!("breaks {it}")),
            Grade::Deadlocked => Some("deadlocks".into()),
            Grade::Refused => Some("cannot keep `watchdog.bound`".into()),
            Grade::Fails | Grade::Interrupted => Some(missed.collect::<Vec<_>>().join(" and ")),
        }
    }
}
