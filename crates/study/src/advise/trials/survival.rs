//! The part of the account that is about `--survive link`: which runs have been repeated with which cuts.
//!
//! A full set of cuts takes several runs. Every seed of a confirmation gets them all. The search's own seeds
//! get only those that are most likely to refute a candidate, unless another cut has refuted one there.

use fabric_explain::Cause;
use fabric_verdict::advice::{Evaluation, FailingRun};

use super::super::cuts::{Cut, FIRST_CUTS, MAX_CUTS};
use super::super::goal::shortfall;
use super::super::lost_tail::{unseen_waits_ns, with_lost_tails};
use super::{Trial, TrialId, Trials};
use crate::{Error, MeasuredRun, SearchRuns};

/// With which cuts a trial's run on one seed has been repeated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CutsTried {
    /// With none, because the trial fails even without, or has only an estimate.
    None,
    /// With the [`FIRST_CUTS`].
    First,
    /// With all that can change its result.
    All,
}

impl Trial {
    /// The seeds on which its result is that of the cuts.
    fn cut_seeds(&self) -> Vec<u64> {
        self.cuts.iter().filter(|&(_, &it)| it != CutsTried::None).map(|(&seed, _)| seed).collect()
    }
}

impl Trials {
    /// The most cuts that a run is repeated with, going by the runs so far.
    pub(crate) fn max_cuts(&self) -> u64 {
        let runs = self.trials.iter().flat_map(|trial| trial.runs.values());
        let early = runs.map(|run| run.weak_points.iter().filter(|it| it.is_early).count());
        MAX_CUTS + early.max().unwrap_or(0) as u64
    }

    /// Whether the trial `id` passes, but has not had the cuts that this `seed` of the search needs.
    pub(super) fn lacks_cuts(&self, id: TrialId, seed: u64) -> bool {
        self[id].passes()
            && match self[id].cuts.get(&seed) {
                Some(CutsTried::None) => true,
                Some(CutsTried::First) => self.seeds_with_all_cuts.contains(&seed),
                Some(CutsTried::All) | None => false,
            }
    }

    /// If the trial `id` must survive a failed link, and no cuts can show what that may cost its
    /// passing `run`, returns that run with that cost.
    pub(super) fn with_unaimed_cuts(&self, id: TrialId, run: &MeasuredRun) -> Option<MeasuredRun> {
        let waits_ns = unseen_waits_ns(run, self[id].candidate.timeouts);
        (self.survives_cuts && waits_ns != [0.0; 2] && self.goal.evaluate([run]).passes)
            .then(|| with_lost_tails(run, waits_ns))
    }

    /// Repeats those of the `results` of the `requests` that pass with their cuts, and puts the worst
    /// result in the place of each.
    pub(super) fn cut_links(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        requests: &[(TrialId, u64)],
        results: &mut [MeasuredRun],
    ) -> Result<(), Error> {
        let mut refuted = Vec::new();
        for (&(id, seed), run) in requests.iter().zip(&mut *results) {
            let with_cuts = self.with_unaimed_cuts(id, run);
            let passes = self.goal.evaluate([with_cuts.as_ref().unwrap_or(run)]).passes;
            let tried =
                if with_cuts.is_some() && !passes { CutsTried::All } else { CutsTried::None };
            if let Some(with_cuts) = with_cuts {
                *run = with_cuts;
            }
            self.trials[id.0].cuts.insert(seed, tried);
            refuted.extend((!passes).then_some(id));
        }
        let (mut positions, mut jobs) = (Vec::new(), Vec::new());
        for (position, (&(id, seed), run)) in requests.iter().zip(&*results).enumerate() {
            if refuted.contains(&id) || self[id].estimated_seed == Some(seed) {
                continue;
            }
            let fabric = &self[id].candidate.fabric(seed)?;
            let mut cuts = Cut::during(run, fabric);
            cuts.extend(Cut::from_start(run, fabric));
            let mut tried = CutsTried::All;
            let needs_all =
                !self.search_seeds.contains(&seed) || self.seeds_with_all_cuts.contains(&seed);
            if !needs_all && cuts.len() > FIRST_CUTS {
                cuts.truncate(FIRST_CUTS);
                tried = CutsTried::First;
            }
            self.trials[id.0].cuts.insert(seed, tried);
            for (number, cut) in cuts.into_iter().enumerate() {
                let job = cut.added_to(self.job(id, seed), fabric).map_err(cannot_cut)?;
                positions.push((position, number, cut));
                jobs.push((self[id].candidate.overrides_and("stress", cut.in_words(fabric)), job));
            }
        }
        search_runs.announce("cutting links in the runs that passed".to_owned());
        for ((position, number, cut), run) in
            positions.into_iter().zip(self.run_jobs(search_runs, jobs)?)
        {
            let (id, seed) = requests[position];
            let passes = |run| self.goal.evaluate([run]).passes;
            if passes(&results[position]) && !passes(&run) {
                self.seeds_with_all_cuts.extend((number >= FIRST_CUTS).then_some(seed));
                self.trials[id.0].failing_cut.get_or_insert((seed, cut));
            }
            results[position] = self.goal.worst_of(&[&results[position], &run]);
        }
        Ok(())
    }

    /// Returns a run of the trial `id` that did not pass. There is none if only an added timeout fails it.
    pub fn failing_run(&self, id: TrialId) -> Option<FailingRun> {
        let fails = |&seed: &u64| {
            self[id].has_full_run(seed) && !self.goal.evaluate([self.uncut_run(id, seed)]).passes
        };
        if let Some(seed) = self[id].runs.keys().copied().find(fails) {
            return Some(FailingRun { seed, sets: Vec::new() });
        }
        let (seed, cut) = self[id].failing_cut?;
        let fabric = self[id].candidate.fabric(seed).ok()?;
        Some(FailingRun { seed, sets: cut.as_sets(self.job(id, seed), &fabric)? })
    }

    /// Gives each trial that has had no cuts the shortfall that they are expected to add. Without that, it
    /// would seem closer than one that fails only with a cut.
    ///
    /// The timeouts mostly decide what a cut costs. So a trial is expected to do as the best other with its
    /// timeouts did, and to lose nothing if there is no such other.
    pub(super) fn expect_harm_of_cuts(&mut self) {
        for id in Vec::from_iter(self.tried().map(|(id, _)| id)) {
            let result = self.best_with_timeouts_of(id);
            self.trials[id.0].expected_harm = result.map_or(0.0, |it| shortfall(&it).max(0.0));
        }
    }

    /// Whether the cuts have refuted every trial with the timeouts of the trial `id`, and the best of
    /// those missed a requirement mainly by waiting for a packet that its cut had lost.
    pub fn has_too_long_timeouts(&self, id: TrialId) -> bool {
        let Some(result) = self.best_with_timeouts_of(id) else { return false };
        result.shortfalls().filter_map(|missed| missed.diagnosis.as_ref()).any(|diagnosis| {
            let waits = diagnosis.waits.iter();
            let waits = waits.filter(|(wait, _)| !matches!(wait, Cause::LineRate | Cause::Compute));
            waits.max_by(|a, b| a.1.total_cmp(b.1)).is_some_and(|(&wait, _)| wait == Cause::Fault)
        })
    }

    /// The best result with cuts of any trial that has the timeouts of the trial `id`.
    fn best_with_timeouts_of(&self, id: TrialId) -> Option<Evaluation> {
        let timeouts = self[id].candidate.timeouts;
        let alike = self.tried().filter(|(_, trial)| trial.candidate.timeouts == timeouts);
        let results = alike.filter_map(|(other, trial)| {
            let seeds = trial.cut_seeds();
            (!seeds.is_empty()).then(|| self.evaluate(other, &seeds))
        });
        results.min_by(|a, b| shortfall(a).total_cmp(&shortfall(b)))
    }
}

pub(super) fn cannot_cut(why: String) -> Error {
    Error::Refused(format!("no link can be cut, because {why}"))
}
