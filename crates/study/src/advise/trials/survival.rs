//! The part of the account that is about `--survive link`: which runs have been repeated with which cuts.
//!
//! The search's own seeds get only the cuts that are most likely to refute a candidate, unless another cut
//! has refuted one there. Every seed of a confirmation gets a few more. A candidate that has passed all those
//! gets its `further_cuts`.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use fabric_explain::Cause;
use fabric_measure::{Metric, MetricKey};
use fabric_verdict::advice::{Evaluation, FailingRun};
use itertools::Itertools;

use super::super::candidate::Timeouts;
use super::super::cuts::{Cut, FIRST_CUTS, MAX_CUTS};
use super::super::goal::shortfall;
use super::super::lost_tail::{can_aim_at_last_packets, with_lost_tails};
use super::{Trial, TrialId, Trials};
use crate::{Error, MeasuredRun, SearchRuns};

/// With which cuts a trial's run on one seed has been repeated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CutsTried {
    /// With none, because the trial fails even without, or has only an estimate.
    None,
    /// With the [`FIRST_CUTS`].
    First,
    /// With all that each seed gets.
    All,
}

impl Trial {
    /// The seeds on which its result is that of the cuts.
    fn cut_seeds(&self) -> Vec<u64> {
        self.cuts.iter().filter(|&(_, &it)| it != CutsTried::None).map(|(&seed, _)| seed).collect()
    }
}

impl Trials {
    /// Whether the trial `id` passes, but has not had the cuts that this `seed` of the search needs.
    pub(super) fn lacks_cuts(&self, id: TrialId, seed: u64) -> bool {
        self[id].passes()
            && match self[id].cuts.get(&seed) {
                Some(CutsTried::None) => true,
                Some(CutsTried::First) => self.seeds_with_all_cuts.contains(&seed),
                Some(CutsTried::All) | None => false,
            }
    }

    /// If trials must survive a failed link, and this `run` of the trial `id` passes, returns it with the harm of its
    /// lost tails.
    pub(super) fn with_lost_tails(&self, id: TrialId, run: &MeasuredRun) -> Option<MeasuredRun> {
        let timeouts = self[id].candidate.timeouts;
        let waits = self.percentiles_that_wait.iter();
        let waits = waits.filter_map(|key| Some((key.clone(), timeout_ns(key.metric, timeouts)?)));
        (self.survives_cuts && self.goal.evaluate([run]).passes)
            .then(|| with_lost_tails(run, &waits.collect()))
    }

    /// Notes the percentiles that a cut has moved by a whole timeout, in this `run` of the trial `id`. Such a cut
    /// takes several last packets at once and is rare, so another candidate might escape it only by luck.
    fn note_waits(&mut self, id: TrialId, seed: u64, run: &MeasuredRun) {
        let (uncut, timeouts) = (self.uncut_run(id, seed), self[id].candidate.timeouts);
        let has_waited = |key: &MetricKey| {
            let delay_ns = run.metrics.get(key.clone())? - uncut.metrics.get(key.clone())?;
            Some(delay_ns.is_finite() && delay_ns >= timeout_ns(key.metric, timeouts)?)
        };
        let keys = self.goal.metrics().into_iter().filter(|key| has_waited(key) == Some(true));
        self.percentiles_that_wait.extend(Vec::from_iter(keys));
    }

    /// The cuts on this `seed` that have refuted trials with the hardware of the trial `id`, the latest first.
    pub(super) fn refuting_cuts(&self, id: TrialId, seed: u64) -> impl Iterator<Item = Cut> {
        let purchase = self[id].candidate.purchase();
        let refuted = self.refuted_by_further_cuts.iter().rev().map(|&it| &self[it]);
        let alike = refuted.filter(move |it| it.candidate.purchase() == purchase);
        alike.filter_map(move |it| Some(it.failing_cut.filter(|it| it.0 == seed)?.1))
    }

    /// Repeats those of the `results` of the `requests` that pass with their cuts, and puts the worst
    /// result in the place of each.
    pub(super) fn cut_links(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        requests: &[(TrialId, u64)],
        results: &mut [MeasuredRun],
    ) -> Result<(), Error> {
        let (mut failed, mut too_slow) = (Vec::new(), Vec::new());
        for (&(id, seed), run) in requests.iter().zip(&mut *results) {
            let mut tried = CutsTried::None;
            match self.with_lost_tails(id, run) {
                Some(harmed) => {
                    if !self.goal.evaluate([&harmed]).passes {
                        tried = CutsTried::All;
                        too_slow.push(id);
                    }
                    *run = harmed;
                }
                None => failed.push(id),
            }
            self.trials[id.0].cuts.insert(seed, tried);
        }
        let (mut positions, mut cuts, mut shown) = (Vec::new(), Vec::new(), Vec::new());
        for (position, (&(id, seed), run)) in requests.iter().zip(&*results).enumerate() {
            if failed.contains(&id) || self[id].estimated_seed == Some(seed) {
                continue;
            }
            let fabric = &self[id].candidate.fabric(seed)?;
            let own = self.refuting_cuts(id, seed).take(1).chain(Cut::during(run, fabric));
            let mut own = Vec::from_iter(own.unique().take(MAX_CUTS as usize - 1));
            own.extend(Cut::from_start(run, fabric));
            let needs_all =
                !self.search_seeds.contains(&seed) || self.seeds_with_all_cuts.contains(&seed);
            if too_slow.contains(&id) {
                // The trial has failed, but only a simulated cut gives the user a run to look at.
                let is_failure = self[id].cuts[&seed] == CutsTried::All;
                if !is_failure || !can_aim_at_last_packets(run) || shown.contains(&id) {
                    continue;
                }
                shown.push(id);
                own = Vec::from_iter(Cut::during(run, fabric).into_iter().take(1));
            } else if needs_all || own.len() <= FIRST_CUTS {
                self.trials[id.0].cuts.insert(seed, CutsTried::All);
            } else {
                own.truncate(FIRST_CUTS);
                self.trials[id.0].cuts.insert(seed, CutsTried::First);
            }
            positions.extend((0..own.len()).map(|number| (position, number)));
            cuts.extend(own.into_iter().map(|cut| (id, seed, cut)));
        }
        search_runs.announce("cutting links in the runs that passed".to_owned());
        for ((position, number), run) in
            positions.into_iter().zip(self.run_cuts(search_runs, &cuts)?)
        {
            let passes = |run| self.goal.evaluate([run]).passes;
            if number >= FIRST_CUTS && passes(&results[position]) && !passes(&run) {
                self.seeds_with_all_cuts.insert(requests[position].1);
            }
            results[position] = self.goal.worst_of(&[&run, &results[position]]);
        }
        Ok(())
    }

    /// Repeats the run of each trial and seed with its cut, as one batch.
    pub(super) fn run_cuts(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        cuts: &[(TrialId, u64, Cut)],
    ) -> Result<Vec<MeasuredRun>, Error> {
        let (mut jobs, mut fabrics) = (Vec::new(), HashMap::new());
        for &(id, seed, cut) in cuts {
            // No seed changes the links, so one fabric serves for all.
            let fabric = match fabrics.entry(id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self[id].candidate.fabric(seed)?),
            };
            let job = cut.added_to(self.job(id, seed), fabric).map_err(cannot_cut)?;
            jobs.push((self[id].candidate.overrides_and("stress", cut.in_words(fabric)), job));
        }
        let runs = self.run_jobs(search_runs, jobs)?;
        for (&(id, seed, cut), run) in cuts.iter().zip(&runs) {
            let trial = &mut self.trials[id.0];
            if !trial.tried_cuts.contains(&(seed, cut)) {
                trial.tried_cuts.push((seed, cut));
            }
            if !self.goal.evaluate([run]).passes {
                trial.failing_cut.get_or_insert((seed, cut));
                self.note_waits(id, seed, run);
            }
        }
        Ok(runs)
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

/// The timeout that the operations wait for, if the `metric` is a percentile of their times.
fn timeout_ns(metric: Metric, timeouts: Timeouts) -> Option<f64> {
    use Metric::*;
    let timeout = match metric {
        ReadP50 | ReadP99 | WriteP50 | WriteP99 => timeouts.nic,
        IterationP99 => timeouts.nccl,
        _ => return None,
    };
    Some(timeout.as_nanos() as f64)
}

pub(super) fn cannot_cut(why: String) -> Error {
    Error::Refused(format!("no link can be cut, because {why}"))
}
