//! For how long each load can stand still after the changes of links.

use std::collections::BTreeSet;

use fabric_measure::samples::nearest_rank;
use fabric_model::units::{Duration, Time};
use fabric_records::Effect;

use super::drift::{Bins, BusyBins};
use super::exposure::{AtChange, Risk};
use crate::parts::Part;
use crate::span::Span;
use crate::survey::Operation;

/// An interval allows for whatever is more likely than this. The chances are estimated on the high side.
pub(super) const MAX_CHANCE: f32 = 0.02;

/// The same for a loop, which ends when the routes have converged.
const MAX_CHANCE_OF_LOOP: f32 = 0.1;

/// What one change of links can do.
pub(super) struct Hazard<'a> {
    /// While routes can be stale.
    pub stale: Span,
    pub loses_packets: bool,
    pub changes_routes: bool,
    /// How long the watchdog can take to break a cycle of pauses. It is zero if none can form.
    pub locked: Duration,
    /// The risks of the parts that have any. If they are not known, all traffic runs every risk.
    pub found: Option<&'a AtChange>,
    pub residence: Residence,
    /// The parts that a window has seen waiting for a timeout.
    pub seen_waiting: BTreeSet<Part>,
}

/// For how many seconds a packet is on one of the links of a change, or queued for it.
#[derive(Default)]
pub(super) struct Residence {
    /// That in each of the change's [`Bins`].
    of_bins: Vec<f32>,
    /// That at the change itself.
    at_change: f32,
}

impl Residence {
    /// It is at least the first of the `limits`, to which the sampled queues are added, and at most the second.
    pub fn new(found: &AtChange, stale: Span, [least, most]: [f32; 2]) -> Self {
        let (bins, sampled) = (Bins::around(stale), |bin| (least + found.waits.at(bin)).min(most));
        // Other loads have their queues at other times with packets.
        let usual = bins.drift(BusyBins::ALL, Duration::ZERO).mean(sampled);
        let all = bins.of(Span { from: Time::ZERO, until: Time::NEVER });
        let at_change = bins.of(Span::at(stale.from)).map(sampled).fold(usual, f32::max);
        Self { of_bins: all.map(|bin| sampled(bin).max(usual)).collect(), at_change }
    }
}

/// By how much some traffic can be earlier and later than in the fluid model, and in how many separate stalls.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Delay {
    pub shorter_ns: u64,
    pub longer_ns: u64,
    pub count: u64,
}

impl Hazard<'_> {
    /// Returns the longest stall of a QP with this `rto`, whose last packet is lost at the last moment.
    pub fn span(&self, rto: Duration) -> Span {
        Span { until: self.stale.until + self.locked + rto, ..self.stale }
    }

    /// Returns the chances that some `risks` lead to a timeout and to a loop, and whether the fluid model had a stall.
    fn chances<'r>(&self, risks: impl Iterator<Item = &'r Risk>) -> ([f32; 2], bool) {
        let (mut own, mut ahead, mut loops, mut was_held) = (0.0, 0.0f32, 0.0, false);
        for risk in risks {
            (own, ahead, loops) = (own + risk.timeouts, ahead.max(risk.ahead), loops + risk.loops);
            was_held |= risk.was_held;
        }
        ([own.max(ahead) * self.residence.at_change, loops], was_held)
    }

    /// Returns the same chances for the parts that `are_own` and wait for other traffic, if earlier changes can have moved
    /// them by a `delay`.
    fn chances_after_drift(
        &self,
        found: &AtChange,
        are_own: impl Fn(u32) -> bool,
        delay: Delay,
    ) -> [f32; 2] {
        let busy = (0..).zip(&found.busy).filter(|it| are_own(it.0)).map(|it| *it.1);
        let more = Duration::from_nanos(delay.longer_ns + delay.shorter_ns);
        let drift =
            Bins::around(self.stale).drift(busy.fold(BusyBins::default(), BusyBins::union), more);
        let own = found.over_time.iter().filter(|it| are_own(it.0.tag));
        own.fold([0.0; 2], |[timeouts, loops], (_, risk)| {
            let lost = |bin| risk.timeouts.at(bin) * self.residence.of_bins[bin];
            [
                timeouts + drift.chance_of_any(lost),
                loops + drift.chance_of_any(|it| risk.loops.at(it)),
            ]
        })
    }
}

/// Adds up the stalls of some traffic, change by change.
#[derive(Default)]
struct Tally {
    delay: Delay,
    /// The chances of a timeout and of a loop, since each was last allowed for.
    chances: [f32; 2],
    /// Whether the traffic can be so late that its times in the fluid model say nothing of what it meets.
    is_astray: bool,
}

impl Tally {
    fn add(&mut self, hazard: &Hazard<'_>, (chances, was_held): ([f32; 2], bool), rto: Duration) {
        let [times_out, loops] = [0, 1].map(|kind| {
            self.chances[kind] += chances[kind];
            let is_likely =
                self.is_astray || self.chances[kind] >= [MAX_CHANCE, MAX_CHANCE_OF_LOOP][kind];
            let applies = is_likely && [hazard.loses_packets, hazard.changes_routes][kind];
            if applies {
                self.chances[kind] = 0.0;
            }
            applies
        });
        let (stale, locks) = (hazard.stale.length().as_nanos(), hazard.locked > Duration::ZERO);
        if times_out || loops || locks {
            let timeout = if times_out { rto.as_nanos() } else { 0 };
            self.delay.longer_ns += stale + hazard.locked.as_nanos() + timeout;
        }
        self.delay.shorter_ns += if was_held { stale } else { 0 };
        self.delay.count += u64::from(times_out || loops || locks || was_held);
        self.is_astray |= times_out || locks;
    }
}

const CERTAIN: ([f32; 2], bool) = ([1.0; 2], true);

/// Returns the delay of a load that waits for the tags that `are_own`, and whose longest timeout is `rto`.
pub(super) fn of_load(
    hazards: &[Hazard<'_>],
    are_own: impl Fn(u32) -> bool,
    rto: Duration,
) -> Delay {
    let mut tally = Tally::default();
    for hazard in hazards {
        let ([timeouts, loops], was_held) = hazard.found.map_or(CERTAIN, |found| {
            let own = found.risks.iter().filter(|it| are_own(it.0.tag)).map(|it| it.1);
            let (punctual, was_held) = hazard.chances(own);
            let others = hazard.chances_after_drift(found, &are_own, tally.delay);
            ([0, 1].map(|kind| punctual[kind] + others[kind]), was_held)
        });
        let was_seen = hazard.seen_waiting.iter().any(|it| are_own(it.tag));
        tally.add(hazard, ([timeouts + f32::from(was_seen), loops], was_held), rto);
    }
    tally.delay
}

/// Returns the delay of one read or write that starts at a fixed time.
pub(super) fn of_operation(hazards: &[Hazard<'_>], operation: &Operation, rto: Duration) -> Delay {
    let (mut tally, Operation { part, span, .. }) = (Tally::default(), *operation);
    for hazard in hazards {
        // With packets the operation may last longer, and one stall may keep it until the next.
        let until: Time = span.until + span.length() + Duration::from_nanos(tally.delay.longer_ns);
        let is_met = hazard.span(rto).overlap(Span { until, ..span }) > Duration::ZERO;
        let risk = hazard.found.map(|it| it.risks.get(&part));
        if is_met || risk.flatten().is_some() {
            let mut found = risk.map_or(CERTAIN, |it| hazard.chances(it.into_iter()));
            found.0[0] += f32::from(hazard.seen_waiting.contains(&part));
            tally.add(hazard, found, rto);
        }
    }
    tally.delay
}

impl Delay {
    /// Returns the effect on a load. If it has reads or writes, `operations` has the nanoseconds and the delay of each.
    pub fn effect(self, operations: Option<&[(u64, Self)]>) -> Effect {
        let Self { shorter_ns, longer_ns, count } = self;
        let of_percentile = |all: &[(u64, Self)], percent: f64| {
            let rank = nearest_rank(percent, all.len());
            // The small chances of many operations add up for the slowest.
            if rank >= all.len() {
                return [shorter_ns, longer_ns];
            }
            let with = |change: fn(u64, Self) -> u64| {
                let mut times = Vec::from_iter(all.iter().map(|it| change(it.0, it.1)));
                *times.select_nth_unstable(rank - 1).1
            };
            let fluid = with(|ns, _| ns);
            [
                fluid - with(|ns, it| ns.saturating_sub(it.shorter_ns)),
                with(|ns, it| ns.saturating_add(it.longer_ns)) - fluid,
            ]
        };
        let percentiles =
            operations.map(|all| [50.0, 99.0, 100.0].map(|it| of_percentile(all, it)));
        Effect::Stall { longer_ns, shorter_ns, count: Some(count), percentiles }
    }

    /// Adds a stall that can be so many `ns` longer or shorter.
    pub fn and_either_way(self, ns: u64) -> Self {
        Self {
            shorter_ns: self.shorter_ns.saturating_add(ns),
            longer_ns: self.longer_ns.saturating_add(ns),
            count: self.count + u64::from(ns > 0),
        }
    }
}
