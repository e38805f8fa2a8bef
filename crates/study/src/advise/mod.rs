//! The search for the cheapest change that meets a scenario's requirements. `docs/advise.md`
//! describes it for users.
//!
//! A search is given a `Goal`, a [`Catalogue`] for each scheme and a budget of runs.
//!
//! | Part | What it does |
//! |---|---|
//! | `candidate` | Checks a scheme with some changes, and rounds it to what hardware accepts |
//! | `trials` | Keeps every candidate with its runs, and the account of the budget |
//! | `driver`, `stages` | Decide which round of runs comes next, and when to stop |
//! | `proposer`, `causes`, `combine`, `refine` | Choose new candidates |
//! | `purchases` | Searches the settings on each combination of the listed hardware, from the cheapest up |
//! | `evolution` | Draws values for the numeric axes, near the best so far |
//! | `screening`, `correction` | Give a new candidate an estimate that is cheaper than a full run |
//! | `simplify` | Lists the cheaper versions of a candidate |
//! | `confirm` | Runs a candidate on seeds that have had no part in the search |
//! | `stress`, `cuts`, `lost_tail` | Run the answer with failed links and with more load |
//! | `account`, `scenario_file` | Turn the trials into the [`Advice`] and into `advised.toml` |
//!
//! [`tune`](crate::tune) and [`buffer`](crate::buffer) are this search with a catalogue of a few axes, and a
//! proposer of their own. They answer for every scheme, so they do not stop at the first pass.
//!
//! The search keeps no state on disk. Every decision follows from the results of runs, and a runner
//! does no job twice, so a search that is begun again retraces its steps and goes on from there.

mod account;
mod candidate;
mod causes;
mod combine;
mod confirm;
mod correction;
mod cuts;
mod driver;
mod evolution;
pub(crate) mod goal;
mod lost_tail;
mod proposer;
mod purchases;
mod refine;
mod scenario_file;
mod screening;
mod simplify;
mod stages;
mod stress;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use fabric_model::settings::Engine;
use fabric_verdict::advice::Advice;

use crate::changes::{self, Catalogue, Choices};
use crate::{Axis, Error, InputFile, Planner, SearchKind, SearchRuns, Seeds, reports};
use account::Conclusion;
use causes::CauseFollower;
use driver::{Ending, MAX_ROUND, Reason};
use refine::Refiner;

pub(crate) use confirm::Confirmer;
pub(crate) use driver::Driver;
pub(crate) use evolution::{Evolution, STEP_SIZES};
pub(crate) use goal::Goal;
pub(crate) use proposer::{Proposer, Scope};
pub(crate) use scenario_file::shortened;
pub(crate) use trials::{TrialId, Trials};

/// What a search for advice may change, and how hard it tries.
#[derive(Debug, Clone)]
pub struct Advising {
    /// The most runs, those of the confirmation and of the stress tests included.
    pub budget: u64,
    /// On how many unused seeds an answer must pass, at least 2. By default that is 5 to 20, and more
    /// for short runs than for long ones. A marginal pass gets more in either case.
    pub fresh_seeds: Option<u64>,
    /// Keys with the values that they may take. A key with only one value is pinned at that.
    pub vary: Vec<Axis>,
    /// Keys or tables that must stay as they are.
    pub pins: Vec<String>,
    /// Whether the answer must also pass if one link between switches fails, on every seed.
    // Off by default, because it takes up to six runs for each pass and hundreds for the answer, and the answer often needs special
    // hardware. Use it if the limits must hold through a failure. See journal/1850-surviving-any-cut.md.
    pub survive_link: bool,
}

impl Advising {
    /// The default of [`Self::budget`].
    pub const BUDGET: u64 = 400;

    /// A budget that suits [`Self::survive_link`], and the command's default with that.
    pub const BUDGET_TO_SURVIVE: u64 = 2000;
}

impl Default for Advising {
    fn default() -> Self {
        Self {
            budget: Self::BUDGET,
            fresh_seeds: None,
            vary: Vec::new(),
            pins: Vec::new(),
            survive_link: false,
        }
    }
}

/// A search for advice whose inputs have been checked.
pub struct Adviser {
    driver: Driver,
}

/// What a search for advice found.
#[derive(Debug)]
pub struct Advised {
    /// The answer and its evidence.
    pub advice: Advice,
    /// The best scenario that was found, as TOML. It has one scheme.
    pub scenario: String,
    /// The files that this scenario names, which belong beside it.
    pub files: BTreeMap<String, InputFile>,
    /// What is odd about the placements on the seeds that were used, beyond the scenario's own warnings.
    pub warnings: Vec<String>,
}

impl Advising {
    /// Checks everything. Candidates will be compared on the `seeds`, and confirmed on later ones.
    pub fn plan(&self, planner: Planner, seeds: Seeds) -> Result<Adviser, Error> {
        let refuse = |why: &str| Err(Error::Refused(why.into()));
        if self.fresh_seeds.is_some_and(|count| count < confirm::MIN_SEEDS) {
            return refuse("confirming an answer takes at least 2 fresh seeds");
        }
        // No pass rests on the fluid model alone, so that engine only screens the candidates.
        let given = planner.load(None, &[])?;
        let is_fluid =
            given.build(&given.labels()[0], given.seed())?.fabric.settings.engine == Engine::Fluid;
        let planner = if is_fluid { planner.with("engine", "sampled") } else { planner };
        let choices = Choices {
            vary: self.vary.clone(),
            pins: self.pins.clone(),
            expects_faults: self.survive_link,
        };
        let catalogues = Catalogue::for_each_scheme(&planner, &choices)?;
        let scenario = catalogues[0].load(&[])?;
        if scenario.requirements().is_empty() {
            return refuse(
                "there is nothing to meet; give the scenario [requirements], or one with --set, as in \
                 --set 'requirements.read_p99=under 8ms'",
            );
        }
        let seeds = seeds.of(&scenario)?;
        // Every seed that the search may come to use must be a valid one.
        Seeds { first: Some(seeds.end), count: self.budget }.of(&scenario)?;
        let goal = Goal {
            requirements: scenario.requirements().to_vec(),
            objective: None,
            allows_undelivered: false,
        };

        let schemes = 0..catalogues.len();
        let confirmer = Confirmer::new(seeds.end, self.fresh_seeds);
        let mut trials = Trials::new(planner, catalogues, goal, self.budget, seeds.collect());
        trials.survives_cuts = self.survive_link;
        let baselines = schemes.map(|it| trials.prepare_baseline(it)).collect::<Result<_, _>>()?;
        let proposers: Vec<Box<dyn Proposer>> =
            vec![Box::new(CauseFollower::default()), Box::new(Refiner::default())];
        let driver = Driver::new(trials, baselines, confirmer, proposers);
        Ok(Adviser { driver })
    }
}

impl Adviser {
    /// Searches until an answer is confirmed, a bound rules one out, or the budget is spent.
    pub fn run(mut self, search_runs: &mut SearchRuns<'_>) -> Result<Advised, Error> {
        let conclusion = self.search(search_runs)?;
        let Driver { trials, baselines, .. } = &self.driver;
        if let Conclusion::Meets { id, .. } = conclusion
            && !trials[id].candidate.changes.is_empty()
            && baselines.iter().any(|&baseline| trials[baseline].was_stopped_by_until())
        {
            return Err(Error::Refused(
                "`until` stopped a run of the scenario as it is, which may need no change; give a later time, or none".into(),
            ));
        }
        account::pair_with_baseline(&mut self.driver, &conclusion, search_runs)?;
        Ok(account::of(self.driver, conclusion, search_runs.reused()))
    }

    /// Has the reports of progress carry the advice so far, and a guess of the runs after the next round.
    fn publish(&mut self, search_runs: &mut SearchRuns<'_>, conclusion: Conclusion) {
        let Driver { trials, confirmer, .. } = &self.driver;
        let for_ending =
            confirmer.next_seeds(trials).count() as u64 + cuts::MAX_CUTS + trials.further_cuts();
        let later_runs = match (&conclusion, self.driver.best_pass()) {
            (Conclusion::Meets { .. }, _) => 0,
            (_, Some(_)) => for_ending,
            (_, None) => 2 * MAX_ROUND + for_ending,
        };
        let later_runs = later_runs.min(trials.remaining_runs());
        search_runs.publish(
            account::advice(&mut self.driver, conclusion, search_runs.reused()),
            later_runs,
        );
    }

    fn search(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<Conclusion, Error> {
        let Trials { catalogues, search_seeds, .. } = &self.driver.trials;
        let impossible = changes::impossible(catalogues, search_seeds);
        if !impossible.is_empty() {
            return Ok(Conclusion::Impossible(impossible));
        }
        let mut examined_seeds = BTreeSet::new();
        loop {
            // An answer must pass on later seeds too, and any of them may draw a load that nothing
            // can carry. A bound finds that out without a run.
            let Driver { trials, confirmer, .. } = &self.driver;
            let seeds = trials.search_seeds.iter().copied().chain(confirmer.next_seeds(trials));
            let seeds = BTreeSet::from_iter(seeds);
            if seeds != examined_seeds {
                let listed = Vec::from_iter(seeds.iter().copied());
                let mut impossible = changes::impossible(&trials.catalogues, &listed);
                if !impossible.is_empty() {
                    impossible.iter_mut().for_each(|it| it.is_only_on_some_seeds = true);
                    return Ok(Conclusion::Impossible(impossible));
                }
                examined_seeds = seeds;
            }
            self.publish(search_runs, Conclusion::NotFound(Reason::UnderWay));
            match self.driver.step(search_runs)? {
                None => {}
                Some(Ending::Confirmed(id, confirmation)) => {
                    let answer = Conclusion::Meets {
                        id,
                        confirmation: confirmation.clone(),
                        stress_tests: Vec::new(),
                    };
                    self.publish(search_runs, answer);
                    let (trials, seeds) = (&mut self.driver.trials, &confirmation.result.seeds);
                    let stress_tests = stress::run(trials, search_runs, id, seeds)?;
                    return Ok(Conclusion::Meets { id, confirmation, stress_tests });
                }
                Some(Ending::GaveUp(reason)) => return Ok(Conclusion::NotFound(reason)),
            }
        }
    }
}

impl Advised {
    /// Writes `report.html`, `advised.toml` with its files, and then `advice.json`. It replaces only
    /// what an earlier search for advice wrote and nobody has changed since.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let (json, outputs) = (self.advice.json(), SearchKind::Advise.outputs(dir));
        let mut files =
            Vec::from_iter(self.files.iter().map(|(name, it)| (&**name, it.contents())));
        files
            .extend([("advised.toml", self.scenario.as_bytes()), ("advice.json", json.as_bytes())]);
        outputs.check_contents(&files)?;
        reports::in_folder(dir)
            .write(&[(reports::PAGE, fabric_report::advice_html(&self.advice))])?;
        Ok(outputs.write(&files)?)
    }
}
