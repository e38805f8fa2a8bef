//! Counts what runs have lost, in a way that lets them be compared.

use std::collections::BTreeMap;

use fabric_scenario::{Metric, MetricKey};

use super::{Assessment, RequirementStatus};
use crate::{Metrics, Provenances};

/// How the losses of some runs are counted when they are compared with each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LossUnit {
    /// Every undelivered message counts.
    #[default]
    Message,
    /// All that an iteration of a collective or of a job loses under one tag counts as one message. That
    /// does not depend on how many QPs, channels or slices carry it.
    Iteration,
}

impl LossUnit {
    /// The words that go with a count in [`Self::Iteration`].
    pub const BY_ITERATION: &str = "counting each failed iteration as one";

    /// The unit for these `runs`, each with its seed. It is the message, unless two that lost part of a
    /// collective on the same seed cut their collectives differently. It is also the message if an
    /// earlier version measured one of those that lost any, since nothing else is known of that run.
    pub fn of<'a>(runs: impl IntoIterator<Item = (u64, &'a Metrics, &'a Provenances)>) -> Self {
        let (mut unit, mut cuts) = (Self::Message, BTreeMap::new());
        for (seed, metrics, sources) in runs {
            if metrics.get(Metric::Undelivered) > Some(0.0) {
                let source = sources.get(&Metric::Undelivered.into());
                let Some(pieces) = source.and_then(|it| it.pieces.as_ref()) else {
                    return Self::Message;
                };
                if pieces.cut.is_some_and(|cut| *cuts.entry(seed).or_insert(cut) != cut) {
                    unit = Self::Iteration;
                }
            }
        }
        unit
    }

    /// A run's figure for `key`, which is one of `undelivered`, in this unit.
    pub(super) fn count(self, key: &MetricKey, metrics: &Metrics, sources: &Provenances) -> u64 {
        let pieces = sources.get(key).and_then(|it| it.pieces.as_ref());
        let further = pieces.filter(|_| self == Self::Iteration).map_or(0, |it| it.further);
        (metrics.get(key).unwrap_or(0.0) as u64).saturating_sub(further)
    }

    /// How much of that [count](Self::count) is also under the tag of a `job`.
    fn also_under(self, key: &MetricKey, job: &str, sources: &Provenances) -> Option<u64> {
        let source = sources.get(key)?;
        let pieces = source.pieces.as_ref().filter(|_| self == Self::Iteration);
        let further = pieces.and_then(|it| it.also_under.get(job).copied()).unwrap_or(0);
        Some(source.also_under.get(job)?.saturating_sub(further))
    }
}

/// Counts what a scheme left undelivered in its `runs`, except what a limit among its `requirements` allows
/// for. Giving up is an easy way to have few pauses and short queues, so this decides a rank first.
pub(crate) fn unallowed_losses(
    runs: &[(&Metrics, &Provenances)],
    requirements: &[Assessment],
    unit: LossUnit,
) -> u64 {
    let lost = |key: MetricKey| {
        let counts = runs.iter().map(|(metrics, sources)| unit.count(&key, metrics, sources));
        counts.fold(0, u64::saturating_add)
    };
    let limits = || requirements.iter().filter(|it| it.requirement.metric == Metric::Undelivered);
    let is_kept = |limit: &Assessment| limit.status == RequirementStatus::Pass;
    // A limit on the whole run does not excuse a load that has a stricter one.
    let allowances = limits()
        .filter(|it| is_kept(it) && (it.requirement.load.is_some() || limits().all(is_kept)));
    // Nor does a limit on a job excuse one kind of its traffic that has a limit of its own.
    let left_to_parts = |job: &String| {
        let of_run = |sources: &Provenances, part: &Assessment| {
            unit.also_under(&part.requirement.key(), job, sources)
        };
        let counts = runs.iter().flat_map(|(_, it)| limits().filter_map(|part| of_run(it, part)));
        counts.fold(0, u64::saturating_add)
    };
    let allowed = allowances.map(|Assessment { requirement, .. }| {
        lost(requirement.key()).saturating_sub(requirement.load.as_ref().map_or(0, left_to_parts))
    });
    allowed.fold(lost(Metric::Undelivered.into()), u64::saturating_sub)
}
