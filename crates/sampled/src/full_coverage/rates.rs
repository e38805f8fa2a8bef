//! The rates that the next span inherits from the fluid model, beside those that packets had at the same instant.
//!
//! A scheme that recovers by timers, such as DCQCN, can hold a QP back for many spans after one incast. Which QPs were cut, and how
//! far, is luck. Both engines of a later span start with the fluid model's luck, so they agree with each other however far
//! both are from a packet run. Only the states at the hand-over show that difference.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::hand_over::{HandOver, QpState};
use fabric_model::ids::{NodeId, TagId};
use fabric_model::schemes::{AnyState, CcEvent, Path, SendLimits};
use fabric_model::units::{Duration, Time};
use fabric_records::Inheritance;
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

/// Rates are compared so long after the hand-over. A cut from which a QP has recovered by then costs little.
const QUICK_RECOVERY: Duration = Duration::from_micros(1000);

/// A scheme's timers are followed for at most so many ticks.
const MAX_TICKS: usize = 100_000;

/// The senders and receivers of each tag's traffic.
pub(super) type Pairs = BTreeMap<TagId, FxHashSet<(NodeId, NodeId)>>;

/// How far timers hold back the traffic of one tag.
pub(super) struct HeldBack {
    /// For each pair of hosts, the line rate over the rate of its slowest QP. The largest comes first.
    slowdowns: Vec<f32>,
    /// How long the slowest of all takes to double its rate, or to recover.
    lasts: Duration,
}

/// A QP that gets no more feedback.
struct Recovering {
    path: Path,
    state: AnyState,
    limits: SendLimits,
}

impl Recovering {
    /// Returns a `qp` of `src` as it would be `at` that time.
    fn of(src: NodeId, qp: &QpState, at: Time, fabric: &Fabric) -> Self {
        let path = fabric.path_of_qp((src, qp.port), qp.dst, qp.priority);
        let mut own = Self { path, state: qp.state.clone(), limits: qp.limits };
        own.tick_while(fabric, |it| it.limits.next_tick <= at);
        own
    }

    /// Returns the time of the last tick, if there was any.
    fn tick_while(&mut self, fabric: &Fabric, goes_on: impl Fn(&Self) -> bool) -> Option<Time> {
        let mut last = None;
        for _ in 0..MAX_TICKS {
            let at = self.limits.next_tick;
            if at.elapsed() > Duration::MAX_INPUT || !goes_on(self) {
                break;
            }
            self.limits = fabric.scheme.on_event(&mut self.state, &self.path, at, CcEvent::Tick);
            last = Some(at);
        }
        last
    }

    /// It is 1 for a QP without a timer, because feedback corrects its rate within round trips.
    fn slowdown(&self) -> f32 {
        let has_timer = self.limits.next_tick != Time::NEVER;
        if has_timer { self.path.line_rate.ratio(self.limits.rate).max(1.0) as f32 } else { 1.0 }
    }
}

/// Returns how far the tags of these `pairs` are held back in an engine's `state`.
pub(super) fn held_back(
    state: &HandOver,
    pairs: &Pairs,
    fabric: &Fabric,
) -> BTreeMap<TagId, HeldBack> {
    let (used, at) = (FxHashSet::from_iter(pairs.values().flatten()), state.now + QUICK_RECOVERY);
    let mut slowest = FxHashMap::<_, (f32, &QpState)>::default();
    for (src, qp) in
        state.hosts.iter().flat_map(|it| it.qps.iter().map(|qp| (it.runner.host(), qp)))
    {
        if qp.limits.next_tick != Time::NEVER && used.contains(&(src, qp.dst)) {
            let slowdown = Recovering::of(src, qp, at, fabric).slowdown();
            let known = slowest.entry((src, qp.dst)).or_insert((slowdown, qp));
            *known = if slowdown > known.0 { (slowdown, qp) } else { *known };
        }
    }
    let of_tag = |own: &FxHashSet<(NodeId, NodeId)>| {
        let slowdown = |pair: &(NodeId, NodeId)| slowest.get(pair).map_or(1.0, |it| it.0);
        let worst = own.iter().max_by(|a, b| slowdown(a).total_cmp(&slowdown(b)).then(a.cmp(b)));
        let doubled = worst.and_then(|pair| {
            let &(slowdown, qp) = slowest.get(pair)?;
            let is_slow = |it: &Recovering| it.slowdown() > slowdown / 2.0;
            Recovering::of(pair.0, qp, at, fabric).tick_while(fabric, is_slow)
        });
        HeldBack {
            slowdowns: own.iter().map(slowdown).sorted_by(|a, b| b.total_cmp(a)).collect(),
            lasts: doubled.unwrap_or(at) - state.now,
        }
    };
    pairs.iter().map(|(&tag, own)| (tag, of_tag(own))).collect()
}

impl HeldBack {
    /// Compares it with the same pairs under the `other` engine. Returns `None` if they are held back alike.
    ///
    /// The slowest pair of one is compared with the slowest of the other, and so on, because it matters little which pair
    /// that is. A collective or a read ends with its slowest part, so a pair counts by the square of its slowdown.
    pub fn against(&self, other: &Self) -> Option<Inheritance> {
        let (mut apart, mut weights) = (0.0, 0.0);
        for (&a, &b) in self.slowdowns.iter().zip(&other.slowdowns) {
            let (less, more) = (f64::from(a.min(b)), f64::from(a.max(b)));
            apart += more * more * libm::log(more / less);
            weights += more * more;
        }
        let lasts_ns = self.lasts.max(other.lasts).as_nanos();
        (apart > 0.0).then(|| Inheritance { rates_apart: apart / weights, lasts_ns })
    }
}
