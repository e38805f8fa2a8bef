//! The search method of `buffer`, which turns the sizes of a [`SizeSearch`] into trials.

use fabric_model::settings::SwitchSettings;
use fabric_model::units::Bytes;
use fabric_verdict::advice::Evaluation;

use super::SizeSearch;
use crate::advise::{Proposer, Scope, TrialId, Trials};

/// The sizes that are open to one scheme.
#[derive(Clone)]
pub(super) struct Ladder {
    /// The position of the scheme's catalogue.
    pub scheme: usize,
    pub smallest: Bytes,
    pub largest: Bytes,
    /// The scenario's switch, if its limits are to keep their share of the buffer.
    pub scaled: Option<SwitchSettings>,
}

/// All schemes share each round, which fills more cores.
impl Proposer for Vec<Ladder> {
    fn propose(&mut self, trials: &mut Trials, _: Scope, count: usize) -> Vec<TrialId> {
        self.iter().flat_map(|ladder| ladder.retrace(trials).1).take(count).collect()
    }
}

impl Ladder {
    /// Follows the search for as long as the trials have results. Returns what it has found by then, and
    /// the trials that it waits for, of which there are none once it has ended.
    pub fn retrace(&self, trials: &mut Trials) -> (SizeSearch, Vec<TrialId>) {
        let (mut search, mut waiting) = (SizeSearch::default(), Vec::new());
        loop {
            let sizes = search.next(self.smallest, self.largest);
            if sizes.is_empty() || !waiting.is_empty() {
                return (search, waiting);
            }
            for size in sizes {
                let failure = match self.trial(trials, size) {
                    Ok(id) if trials[id].is_waiting() => {
                        waiting.push(id);
                        continue;
                    }
                    Ok(id) => failure(trials, id, trials.search_seeds.iter().copied()),
                    Err(why) => Some(format!("cannot be built: {why}")),
                };
                search.0.insert(size, failure);
            }
        }
    }

    /// Returns the trial of one `size`. Headroom comes out of the buffer, so a size can be too small to
    /// build at all.
    pub fn trial(&self, trials: &mut Trials, size: Bytes) -> Result<TrialId, String> {
        let mut sizes = vec![("switch.buffer", Some(size))];
        if let Some(switch) = &self.scaled {
            let share = size.as_f64() / switch.buffer.as_f64();
            sizes.push(("switch.queue_limit", switch.queue_limit.map(|it| it.scaled(share))));
            sizes.push(("switch.xoff", switch.xoff.map(|it| it.scaled(share))));
        }
        let catalogue = &trials.catalogues[self.scheme];
        let change =
            |(key, size): (_, Option<Bytes>)| Some(catalogue.on_axis(key, &size?.to_string()));
        let changes = sizes.into_iter().filter_map(change).collect();
        trials.prepare(self.scheme, changes)
    }
}

/// Returns why the trial `id` will not do on these `seeds`, if it will not, in words that follow "it".
pub(super) fn failure(
    trials: &Trials,
    id: TrialId,
    seeds: impl Iterator<Item = u64>,
) -> Option<String> {
    let Some(result) = evaluation(trials, id, seeds) else {
        return Some("cannot be built on every seed".to_owned());
    };
    result.failure_in("fails", |it| format!("\"{}\" ({})", it.title(), it.finding()))
}

/// Judges the trial `id` on these `seeds`, unless it lacks a run on one.
pub(super) fn evaluation(
    trials: &Trials,
    id: TrialId,
    seeds: impl Iterator<Item = u64>,
) -> Option<Evaluation> {
    let sizes = trials.tried().map(|(_, trial)| trial);
    let sizes = sizes.filter(|it| it.candidate.scheme == trials[id].candidate.scheme);
    Some(trials.evaluate_against(&trials[id].runs_on(seeds)?, sizes, "with another size"))
}
