//! The many cuts that a candidate must pass after its confirmation, under `--survive link`.
//!
//! A deadlock, or the loss of several last packets, may need one link at one moment. So most of these cuts
//! go down the list of each seed's weak points. The rest lie close to the cuts that did the most harm.
//! The budget keeps runs for them, so that a late answer is tested as hard as an early one.

use std::collections::BTreeMap;

use fastrand::Rng;
use itertools::Itertools;

use super::super::cuts::Cut;
use super::super::goal::shortfall;
use super::{TrialId, Trials};
use crate::{Error, SearchRuns};

/// Together they take about so many link transmissions, which is a minute or two of one core.
const WORK: f64 = 1e9;

/// They are at least this many, however long a run is.
const MIN_CUTS: u64 = 8;

/// A small budget gives them a quarter of its runs, up to this many. A large one gives them an eighth.
const USUAL_CUTS: u64 = 300;

/// They are run in batches of at most this many, so that a refuted candidate does not get them all.
const CUTS_PER_BATCH: usize = 50;

/// One in this many lies close to a harmful cut.
const CUTS_PER_CLOSE_CUT: usize = 3;

/// Each harmful cut gets this many close ones in a batch.
const CLOSE_CUTS: usize = 5;

/// A cut that has been passed, and how much harm it did.
struct Passed {
    seed: u64,
    cut: Cut,
    shortfall: f64,
    lost_packets: u64,
}

impl Trials {
    /// How many further cuts an answer must pass.
    pub fn further_cuts(&self) -> u64 {
        let Some(first) = self.trials.first().filter(|_| self.survives_cuts) else { return 0 };
        let by_budget = (self.budget / 4).min(USUAL_CUTS).max(self.budget / 8);
        ((WORK / first.candidate.work) as u64).max(MIN_CUTS).min(by_budget)
    }

    /// Gives the trial `id`, which has passed on all its seeds, its further cuts, until one refutes it. Returns
    /// whether the budget allowed that.
    pub fn cut_further(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<bool, Error> {
        let mut left = self.further_cuts() as usize;
        if left == 0 || left as u64 > self.remaining_runs() {
            return Ok(left == 0);
        }
        let mut listed = self.untried_cuts(id)?.into_iter().take(left - left / CUTS_PER_CLOSE_CUT);
        let (mut passed, mut random) = (Vec::new(), Rng::with_seed(self.first_seed));
        while left > 0 {
            let size = left.min(CUTS_PER_BATCH);
            let mut batch = Vec::from_iter(listed.by_ref().take(size));
            if batch.is_empty() {
                let close = close_cuts(&passed, size, &mut random).into_iter().unique();
                batch.extend(close.filter(|it| !self[id].tried_cuts.contains(it)));
            }
            if batch.is_empty() {
                break;
            }
            left -= batch.len();
            search_runs.announce("cutting other links, at other moments".to_owned());
            let batch = Vec::from_iter(batch.into_iter().map(|(seed, cut)| (id, seed, cut)));
            let mut worst = BTreeMap::new();
            for (&(_, seed, cut), run) in batch.iter().zip(self.run_cuts(search_runs, &batch)?) {
                let so_far = worst.entry(seed).or_insert_with(|| self[id].runs[&seed].clone());
                *so_far = self.goal.worst_of(&[so_far, &run]);
                let shortfall = shortfall(&self.goal.evaluate([&run]));
                passed.push(Passed {
                    seed,
                    cut,
                    shortfall,
                    lost_packets: run.summary.drops.crashed_or_cut,
                });
            }
            let results = worst.into_iter().map(|(seed, run)| ((id, seed), run));
            self.note_results(results.collect(), self[id].after_runs);
            if !self[id].passes() {
                self.refuted_by_further_cuts.push(id);
                break;
            }
        }
        Ok(true)
    }

    /// The seeds and cuts that the trial `id` has not had. Those that refuted others come first, and then the
    /// seeds take turns.
    fn untried_cuts(&self, id: TrialId) -> Result<Vec<(u64, Cut)>, Error> {
        let (mut cuts, fabric) = (Vec::new(), &self[id].candidate.fabric(self.first_seed)?);
        for &seed in self[id].runs.keys() {
            let known = self.refuting_cuts(id, seed).map(|cut| (0, cut));
            let own = (1..).zip(Cut::all_during(self.uncut_run(id, seed), fabric));
            cuts.extend(known.chain(own).map(|(place, cut)| (place, (seed, cut))));
        }
        cuts.sort_by_key(|&(place, _)| place);
        let cuts = cuts.into_iter().map(|(_, cut)| cut).unique();
        Ok(cuts.filter(|it| !self[id].tried_cuts.contains(it)).collect())
    }
}

/// Draws at most `count` seeds and cuts that are close to the most harmful of those that have been `passed`. A
/// percentile hides its first few late operations, so lost packets count as harm too.
fn close_cuts(passed: &[Passed], count: usize, random: &mut Rng) -> Vec<(u64, Cut)> {
    let by_figures = passed.iter().sorted_by(|a, b| b.shortfall.total_cmp(&a.shortfall));
    let by_losses = passed.iter().sorted_by(|a, b| b.lost_packets.cmp(&a.lost_packets));
    let harmful = by_figures.interleave(by_losses).map(|it| (it.seed, it.cut)).unique();
    let repeated = harmful.flat_map(|it| std::iter::repeat_n(it, CLOSE_CUTS)).take(count);
    repeated.map(|(seed, cut)| (seed, cut.moved(random))).collect()
}
