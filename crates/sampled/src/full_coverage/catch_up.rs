//! How a span goes on past its end, until its packets have done what the fluid model has. See journal/2070.

use std::collections::BTreeSet;

use fabric_engine::{CoreShare, OpenWindow, RunControl, WindowEnd};
use fabric_model::Experiment;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{MessageId, NodeId, TagId};
use fabric_model::units::{Duration, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::counters::Counters;
use super::fluid_side::FluidSide;
use super::laggards;
use super::ledger::{Ledger, Progress};
use super::packets::{Packets, Simulated, ToCheck, checked};
use super::plan::{Bounds, GRAIN, MAX_OVERLAPS_APART};
use super::units::Unit;
use crate::window::WindowResult;

/// Hosts that have lost nothing wait for no timeout, and may take so many times as long to catch up. Among the many QPs of a large
/// fabric, one is often cut to a small part of its rate in the fluid model.
const PATIENCE_WITHOUT_DROPS: u64 = 10;

/// Each look at whether they have caught up comes this much later than the one before.
const GROWTH_OF_STEPS: f64 = 1.25;

/// For the sharing of cores, a span that has not caught up is expected to take so many more steps.
pub(super) const EXPECTED_STEPS: u64 = 3;

/// The hosts that have caught up are left out only if that leaves at most one in so many of those that had work.
const HOSTS_FOR_EACH_KEPT: usize = 2;

/// One span's catching up.
pub(super) struct CatchUp<'a> {
    pub experiment: &'a Experiment,
    pub bounds: Bounds,
    pub fluid: &'a FluidSide,
    pub cores: &'a CoreShare,
    pub control: &'a RunControl<'a>,
    /// The losses that the packets had at the hand-over, of which the next span knows nothing.
    pub losses: FxHashSet<(NodeId, MessageId, u64)>,
    pub step: Duration,
    /// The tags that were still behind when the other hosts were left out, if they were.
    pub left_alone: &'a mut Option<Vec<TagId>>,
}

/// The packets when they have caught up. A host or a unit that was left out is as it was then.
pub(super) struct CaughtUp {
    pub progress: Progress,
    pub state: HandOver,
    /// The [`totals`] of the last span, which has no seam at its end.
    pub totals: Option<(Counters, u64, Time)>,
}

/// Returns the counters and the transmissions of a `window` so far, and its time.
pub(super) fn totals(window: &OpenWindow<'_>) -> (Counters, u64, Time) {
    (Counters::of(window.totals()), window.transmissions(), window.now())
}

/// The units that were behind when the others were left out, and how far all had come by then.
struct Earlier<'a> {
    lagging: &'a BTreeSet<Unit>,
    progress: Progress,
}

impl CatchUp<'_> {
    /// Goes on until the `packets` have done what the fluid model has, and have made up for their losses. Once the `window` has
    /// had so many `transmissions`, it leaves out the hosts that have caught up. Returns `None` if the rest do not soon enough.
    pub fn run(
        &mut self,
        packets: &mut Packets<'_>,
        window: (OpenWindow<'_>, ToCheck<'_>),
        transmissions: u64,
    ) -> Simulated<CaughtUp> {
        self.go_on(packets, window, transmissions, None)
    }

    fn go_on(
        &mut self,
        packets: &mut Packets<'_>,
        (mut window, to_check): (OpenWindow<'_>, ToCheck<'_>),
        transmissions: u64,
        earlier: Option<Earlier<'_>>,
    ) -> Simulated<CaughtUp> {
        let (Bounds { next, overlap, .. }, fabric) = (self.bounds, &self.experiment.fabric);
        while !packets.ledger.has_failure {
            let state = window.state();
            let mut progress = packets.ledger.progress(&state, &[]);
            if let Some(Earlier { lagging, progress: before }) = &earlier {
                progress.units.retain(|unit, _| lagging.contains(unit));
                progress.units.extend(before.units.iter().filter(|it| !lagging.contains(it.0)));
            }
            let losses = packets.ledger.possible_losses(&state);
            let may_end = next.is_some() && losses.is_disjoint(&self.losses);
            let lagging = self.fluid.ahead_of(&packets.ledger, &progress, fabric);
            let has_caught_up = lagging.is_empty() && (may_end || window.is_drained());
            let is_costly = may_end && !has_caught_up && window.transmissions() >= transmissions;
            let lagging = self.with_their_causes(lagging, &progress);
            // Packets that take over would send a lost one again at once.
            let kept = is_costly.then(|| self.hosts_to_keep(&lagging, &state)).flatten();
            let kept = kept.filter(|hosts| !losses.iter().any(|it| hosts.contains(&it.0)));
            let may_await_timeout =
                self.may_await_timeout(&lagging, may_end, &packets.ledger, &state);
            drop(state);
            if has_caught_up || kept.is_some() {
                let totals = next.is_none().then(|| totals(&window));
                let Some(end) = packets.finish(window, to_check)? else { return Ok(None) };
                let Some(kept) = kept else {
                    let WindowEnd { state, transmissions, .. } = end;
                    let result = WindowResult { transmissions, ..WindowResult::default() };
                    return Ok(Some((CaughtUp { progress, state, totals }, result)));
                };
                return self.go_on_with(
                    &kept,
                    packets,
                    end,
                    Earlier { lagging: &lagging, progress },
                );
            }
            let patience = if may_await_timeout { 1 } else { PATIENCE_WITHOUT_DROPS };
            let latest = self.fluid.progress.now + overlap * (MAX_OVERLAPS_APART * patience);
            let now = progress.now;
            if window.is_drained() || now >= latest.min(fabric.settings.stop_time()) {
                break;
            }
            window.expect_end(now + self.step * EXPECTED_STEPS);
            packets.run_until(
                &mut window,
                (now + self.step).next_multiple(GRAIN) - GRAIN,
                to_check,
            )?;
            self.step = self.step.scaled(GROWTH_OF_STEPS);
        }
        Ok(None)
    }

    /// Adds to the `lagging` units the collectives that only the fluid model has ended, since their ranks may wait for those.
    fn with_their_causes(&self, mut lagging: BTreeSet<Unit>, packets: &Progress) -> BTreeSet<Unit> {
        let ended = self.fluid.progress.units.iter().filter(|it| !it.1.is_under_way);
        let is_open = |unit: &Unit| {
            matches!(unit, Unit::Collective(_))
                && packets.units.get(unit).is_some_and(|it| it.is_under_way)
        };
        lagging.extend(ended.map(|it| *it.0).filter(is_open));
        lagging
    }

    /// Returns whether the packets may be behind because of a drop. Once they `have_recovered` from those before the hand-over,
    /// only the drops of the hosts that the `lagging` units need can be the cause.
    fn may_await_timeout(
        &self,
        lagging: &BTreeSet<Unit>,
        have_recovered: bool,
        ledger: &Ledger<'_>,
        state: &HandOver,
    ) -> bool {
        let mut with_drops = ledger.hosts_with_drops().peekable();
        let is_in_doubt = have_recovered && with_drops.peek().is_some();
        let needed =
            is_in_doubt.then(|| laggards::hosts_of(lagging, state, &self.experiment.fabric));
        with_drops.any(|it| needed.iter().flatten().all(|hosts| hosts.contains(&it)))
    }

    /// Returns the hosts that the `lagging` units need, if those are few enough of the hosts that have work in this `state`.
    fn hosts_to_keep(
        &self,
        lagging: &BTreeSet<Unit>,
        state: &HandOver,
    ) -> Option<FxHashSet<NodeId>> {
        let kept = laggards::hosts_of(lagging, state, &self.experiment.fabric)?;
        let with_work = || state.hosts.iter().filter(|it| !it.runner.workload().is_empty());
        let staying = with_work().filter(|it| kept.contains(&it.runner.host())).count();
        (staying > 0 && staying * HOSTS_FOR_EACH_KEPT <= with_work().count()).then_some(kept)
    }

    /// Goes on from the `end` of a window with only the `kept` hosts.
    fn go_on_with(
        &mut self,
        kept: &FxHashSet<NodeId>,
        packets: &mut Packets<'_>,
        end: WindowEnd,
        earlier: Earlier<'_>,
    ) -> Simulated<CaughtUp> {
        let (Self { experiment, cores, control, .. }, lagging) = (&*self, earlier.lagging);
        let (experiment, cores, control) = (*experiment, *cores, *control);
        self.left_alone.get_or_insert_with(|| {
            let works = lagging.iter().filter_map(|it| self.fluid.progress.units.get(it));
            Vec::from_iter(BTreeSet::from_iter(works.map(|it| it.tag)))
        });
        let is_lagging = |first_id| lagging.contains(&Unit::Collective(first_id));
        let (hosts, left_out): (Vec<_>, Vec<_>) =
            end.state.hosts.into_iter().partition(|it| kept.contains(&it.runner.host()));
        let start = HandOver { now: end.state.now, hosts };
        let carried = packets.ledger.carried.extract_if(|key, _| !is_lagging(key.0));
        let carried = FxHashMap::from_iter(carried);
        packets.ledger.end_delivered(&start);
        let rest = checked(experiment, |to_check| {
            let mut window = OpenWindow::new(experiment, (&start, start.now), cores, control);
            packets.run_until(&mut window, start.now, to_check)?;
            self.go_on(packets, (window, to_check), 0, Some(earlier))
        })?;
        let Some((mut caught_up, mut result, _)) = rest else { return Ok(None) };
        packets.ledger.carried.retain(|key, _| is_lagging(key.0));
        packets.ledger.carried.extend(carried);
        let hosts = &mut caught_up.state.hosts;
        hosts.retain(|it| kept.contains(&it.runner.host()));
        hosts.extend(left_out);
        hosts.sort_unstable_by_key(|it| it.runner.host());
        result.transmissions += end.transmissions;
        Ok(Some((caught_up, result)))
    }
}
