//! For how long each load can stand still after the changes of links.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::samples::nearest_rank;
use fabric_model::units::{Duration, Time};
use fabric_records::Effect;

use super::exposure::Risk;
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
    pub risks: Option<&'a BTreeMap<Part, Risk>>,
    /// For how many seconds a packet can be on one of the links, or queued for it.
    pub residence: f32,
    /// The parts that a window has seen waiting for a timeout.
    pub seen_waiting: BTreeSet<Part>,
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
        ([own.max(ahead) * self.residence, loops], was_held)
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

/// Returns the delay of a load that waits for the parts that `are_own`, and whose longest timeout is `rto`.
pub(super) fn of_load(
    hazards: &[Hazard<'_>],
    are_own: impl Fn(&Part) -> bool,
    rto: Duration,
) -> Delay {
    let mut tally = Tally::default();
    for hazard in hazards {
        let own = hazard.risks.map(|all| all.iter().filter(|it| are_own(it.0)).map(|it| it.1));
        let mut found = own.map_or(CERTAIN, |it| hazard.chances(it));
        found.0[0] += f32::from(hazard.seen_waiting.iter().any(&are_own));
        tally.add(hazard, found, rto);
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
        let risk = hazard.risks.map(|all| all.get(&part));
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
