//! Counts what runs have lost, in a way that lets them be compared.

use std::collections::BTreeMap;

use fabric_measure::{Metrics, Provenances};
use fabric_scenario::{Metric, MetricKey};

use super::{Assessment, RequirementStatus};

/// How the losses of some runs are counted when they are compared with each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LossUnit {
    /// Every undelivered message counts.
    #[default]
    Message,
    /// An iteration of a collective or of a job counts, under each tag, as the share of its bytes that it lost.
    /// That does not depend on how many QPs carry it. Any other message counts as a whole
    /// iteration. Counts are in [`Self::PARTS`].
    Iteration,
}

impl LossUnit {
    /// The words that go with a count in [`Self::Iteration`].
    pub const BY_ITERATION: &str =
        "counting each failed iteration as the share of it that was lost";

    /// The parts of an iteration in which [`Self::Iteration`] counts.
    pub const PARTS: u64 = fabric_measure::LostPieces::PARTS;

    /// What one message of another load counts for.
    pub fn per_message(self) -> u64 {
        match self {
            Self::Message => 1,
            Self::Iteration => Self::PARTS,
        }
    }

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
        let excess = pieces.filter(|_| self == Self::Iteration).map_or(0, |it| it.excess);
        (metrics.get(key).unwrap_or(0.0) as u64)
            .saturating_mul(self.per_message())
            .saturating_sub(excess)
    }

    /// How much of that [count](Self::count) is also under the tag of a `job`.
    fn also_under(self, key: &MetricKey, job: &str, sources: &Provenances) -> Option<u64> {
        let source = sources.get(key)?;
        let pieces = source.pieces.as_ref().filter(|_| self == Self::Iteration);
        let excess = pieces.and_then(|it| it.excess_under.get(job).copied()).unwrap_or(0);
        Some(source.also_under.get(job)?.saturating_mul(self.per_message()).saturating_sub(excess))
    }
}

/// What one configuration lost in all its runs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Losses {
    /// Its [cut](fabric_measure::LostPieces::cut) on each seed on which it lost part of a collective.
    cuts: BTreeMap<u64, u64>,
    messages: u64,
    iterations: u64,
}

impl Losses {
    /// Takes its `runs`, each with its seed, and a way to `count` the losses that tell against them.
    pub fn of<'a>(
        runs: impl IntoIterator<Item = (u64, &'a Provenances)>,
        count: impl Fn(LossUnit) -> u64,
    ) -> Self {
        let cut = |(seed, sources): (u64, &Provenances)| {
            Some((seed, sources.get(&Metric::Undelivered.into())?.pieces.as_ref()?.cut?))
        };
        Self {
            cuts: runs.into_iter().filter_map(cut).collect(),
            messages: count(LossUnit::Message),
            iterations: count(LossUnit::Iteration),
        }
    }

    /// Whether the two would be compared by messages if there were no others.
    pub(super) fn is_comparable_with(&self, other: &Self) -> bool {
        self.cuts.iter().all(|(seed, cut)| other.cuts.get(seed).is_none_or(|it| it == cut))
    }

    /// Whether both lost part of a collective, and cut it in the same way.
    pub(super) fn is_cut_like(&self, other: &Self) -> bool {
        !self.cuts.is_empty() && !other.cuts.is_empty() && self.is_comparable_with(other)
    }

    /// The place of each of `all`, whose runs have this `unit`. Messages differ in size, but another
    /// cut must not change an order. So none goes before, or level with, one that is cut like it and lost fewer messages.
    pub fn places(all: &[&Self], unit: LossUnit) -> Vec<LossPlace> {
        let place = |count| LossPlace { is_among_cuts: false, count, steps_behind: 0 };
        if unit == LossUnit::Message {
            return all.iter().map(|it| place(it.messages)).collect();
        }
        let mut places = Vec::from_iter(all.iter().map(|it| place(it.iterations)));
        let mut order = Vec::from_iter(0..all.len());
        order.sort_by_key(|&index| all[index].messages);
        for &ours in &order {
            let up_to_ours = order.iter().take_while(|&&it| all[it].messages <= all[ours].messages);
            for &theirs in up_to_ours.filter(|&&it| all[ours].is_cut_like(all[it])) {
                let least = if all[theirs].messages == all[ours].messages {
                    place(all[theirs].iterations)
                } else {
                    LossPlace { steps_behind: places[theirs].steps_behind + 1, ..places[theirs] }
                };
                places[ours] = places[ours].max(least);
            }
        }
        // One that lost no part of a collective is compared by messages with any single other. If that puts
        // it before all that did, or level with the first of them, it stays there.
        let with_cut = order.iter().filter(|&&it| !all[it].cuts.is_empty() && all[it].messages > 0);
        let fewest = with_cut.clone().map(|&it| all[it].messages).min();
        if let Some((fewest, first)) = fewest.zip(with_cut.map(|&it| places[it]).min()) {
            for (losses, place) in all.iter().zip(&mut places) {
                if losses.cuts.is_empty() && losses.messages == fewest {
                    *place = first;
                }
                place.is_among_cuts = losses.messages >= fewest;
            }
        }
        places
    }
}

/// Where a configuration's [`Losses`] put it among others. Less is better, and the default is for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LossPlace {
    /// Whether it lost no fewer messages than one that lost part of a collective, if their cuts differ.
    is_among_cuts: bool,
    /// Its losses in the unit of the comparison, or more if it must stay behind another.
    count: u64,
    steps_behind: usize,
}

/// Counts what a scheme left undelivered in its `runs`, except what a limit among its `requirements` allows
/// for. Giving up is an easy way to have few pauses and short queues, so this decides a rank first.
pub fn unallowed_losses(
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
