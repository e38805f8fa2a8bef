//! One span, as a pure function of the experiment and a state of the fluid model.

use std::fmt;

use fabric_engine::{CoreShare, OpenWindow, RunControl};
use fabric_model::Experiment;
use fabric_model::ids::TagId;
use fabric_model::record::Record;
use fabric_model::units::Duration;
use fabric_records::{Inheritance, Seam, Summary};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::catch_up::{CatchUp, CaughtUp, EXPECTED_STEPS, totals};
use super::drift::{self, Comparison};
use super::fluid_side::FluidSide;
use super::ledger::{Delivery, Progress};
use super::output::{self, Output};
use super::packets::{Packets, Simulated, ToCheck, checked};
use super::plan::{Bounds, GRAIN};
use crate::task::Replay;
use crate::window::WindowResult;
use crate::{Error, Sample, WindowTask};

/// All hosts go on while a span catches up, until that has taken this share of the span's own transmissions.
const SHARE_WITH_ALL_HOSTS: f64 = 0.25;

/// What a span returns.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Output {
        /// A packed [`Output`].
        #[serde(with = "serde_bytes")]
        packed: Vec<u8>,
        catching_up: CatchingUp,
    },
    /// Messages have failed, the fabric has locked, or one engine waits for a long timeout. The state from which the next
    /// span starts is then not like the one in which this span ends.
    Diverged,
}

/// What a span has taken past its end, for a worker's log.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatchingUp {
    time: Duration,
    transmissions: u64,
    /// The tags that went on without the others, if any did.
    alone: Vec<String>,
}

/// One try at the packets of a span.
#[derive(Clone, Copy)]
struct Try<'a> {
    experiment: &'a Experiment,
    bounds: Bounds,
    fluid: &'a FluidSide,
    cores: &'a CoreShare,
    control: &'a RunControl<'a>,
    /// See [`SHARE_WITH_ALL_HOSTS`].
    share_with_all_hosts: f64,
}

/// Simulates the span with these `bounds`. The `fluid` model must not be past its start.
pub(crate) fn run_span(
    bounds: Bounds,
    experiment: &Experiment,
    fluid: Replay<'_>,
) -> Result<WindowResult, Error> {
    let Replay { threads: cores, should_stop, .. } = fluid;
    let diverged = WindowResult { of_span: Some(Outcome::Diverged), ..WindowResult::default() };
    let fabric = &experiment.fabric;
    let Some(mut side) = FluidSide::of(fluid, bounds, fabric)? else { return Ok(diverged) };
    side.start.split_units(fabric);
    let (control, mut left_alone) = (&RunControl { on_progress: &|_| {}, should_stop }, None);
    let simulate = |share_with_all_hosts, left_alone: &mut Option<Vec<TagId>>| {
        let own = Try { experiment, bounds, fluid: &side, cores, control, share_with_all_hosts };
        checked(experiment, |to_check| own.simulate(left_alone, to_check))
    };
    let mut simulated = simulate(SHARE_WITH_ALL_HOSTS, &mut left_alone)?;
    // A run that diverges takes hours, so only the packets of all hosts may decide that.
    if simulated.is_none() && left_alone.is_some() {
        simulated = simulate(f64::INFINITY, &mut None)?;
    }
    let Some(((mut output, catching_up), result, summary)) = simulated else { return Ok(diverged) };
    let Summary { drops, trimmed_packets, pause, .. } = &summary;
    output.seam = Seam {
        overflow: drops.overflow + drops.lossy,
        drops: drops.total(),
        trimmed_packets: *trimmed_packets,
        longest_pause_ns: pause.longest_ns,
        longest_fluid_pause_ns: side.longest_pause.as_nanos(),
        ..output.seam
    };
    Ok(WindowResult {
        losses: summary.losses_at_full_queues(),
        of_span: Some(Outcome::Output { packed: output.pack(), catching_up }),
        ..result
    })
}

impl Try<'_> {
    /// Returns `None` if the engines diverge. It notes in `left_alone` the tags that go on without the others.
    fn simulate(
        &self,
        left_alone: &mut Option<Vec<TagId>>,
        to_check: ToCheck<'_>,
    ) -> Simulated<(Output, CatchingUp)> {
        let Self { experiment, bounds, fluid, cores, control, .. } = *self;
        let (fabric, delivered) = (&experiment.fabric, fluid.delivered_at_start());
        let mut packets = Packets::new(fabric, bounds, &fluid.start);
        let expected_end = fluid.progress.now + bounds.overlap * EXPECTED_STEPS;
        let mut window = OpenWindow::new(experiment, (&fluid.start, expected_end), cores, control);
        let ended_at_once = fluid.messages.iter().filter(|it| delivered.contains(&it.message.id));
        packets.ledger.messages.extend(ended_at_once.map(|it| (it.message.id, *it)));
        packets.run_until(&mut window, bounds.seam(), to_check)?;
        let (before, sent_before, _) = totals(&window);
        packets.run_until(
            &mut window,
            fluid.progress.now.next_multiple(GRAIN) - GRAIN,
            to_check,
        )?;
        let state = window.state();
        let at_hand_over = packets.ledger.progress(&state, &[]);
        let losses = packets.ledger.possible_losses(&state);
        let inherited = fluid.inherited_in_place_of(&state, fabric);
        drop(state);
        let step = bounds.overlap;
        let mut catch_up =
            CatchUp { experiment, bounds, fluid, cores, control, losses, step, left_alone };
        let mut at_seam = None;
        if bounds.next.is_some() {
            packets.run_until(&mut window, bounds.next_seam(), to_check)?;
            at_seam = Some(totals(&window));
        }
        let with_all_hosts =
            (window.transmissions() as f64 * (1.0 + self.share_with_all_hosts)) as u64;
        let caught_up = catch_up.run(&mut packets, (window, to_check), with_all_hosts)?;
        let Some((CaughtUp { progress, state, totals: at_end }, mut result)) = caught_up else {
            return Ok(None);
        };
        let (after, sent, seam) = at_seam.or(at_end).expect("the last span has noted its totals");
        result.paused_switches = std::mem::take(&mut packets.paused_switches);
        let mut output = Output {
            counters: after.since(&before),
            transmissions: sent - sent_before,
            ..self.output(packets, [&at_hand_over, &progress], &inherited)
        };
        output.seam.at_ns = seam.as_nanos();
        output.name_qps([&fluid.start, &state], fabric);
        let catching_up = CatchingUp {
            time: progress.now - seam,
            transmissions: result.transmissions.saturating_sub(sent),
            alone: left_alone
                .iter()
                .flatten()
                .map(|it| experiment.tags[it.0 as usize].clone())
                .collect(),
        };
        Ok(Some(((output, catching_up), result)))
    }

    /// Returns the span's part of the load, given the `progress` of its `packets` at the hand-over and at their end.
    fn output(
        &self,
        packets: Packets<'_>,
        progress: [&Progress; 2],
        inherited: &[(TagId, Inheritance)],
    ) -> Output {
        let (Self { experiment, bounds, fluid, .. }, [_, at_end]) = (*self, progress);
        let (from, fabric) = (bounds.from, &experiment.fabric);
        let units =
            Comparison { experiment, from, fluid: &fluid.progress, packets: progress }.units();
        let Packets { mut ledger, mut events, .. } = packets;
        let is_own = |it: &Record| (bounds.seam()..bounds.next_seam()).contains(&it.at);
        events.extend(ledger.backoffs.drain(..).filter(is_own));
        let with_packets =
            |it: &Delivery| Delivery { at: ledger.delivery_of(it.id).unwrap_or(it.at), ..*it };
        let deliveries = fluid.deliveries.iter().map(with_packets).collect();
        let messages = fluid.messages.iter().map(|it| ledger.messages[&it.message.id]);
        let messages = messages.sorted_unstable_by_key(|it| (it.posting.start, it.message.id));
        let operations = fluid.operations.iter().map(|(key, _)| {
            let (timing, unit) =
                output::timing(ledger.operations[key], &mut ledger, (from, at_end), fabric);
            (*key, timing, unit)
        });
        let drifts = drift::by_tag(&units, inherited, experiment);
        Output {
            operations: operations.collect(),
            messages: messages.collect(),
            deliveries,
            slices: output::slices(ledger.carried, &units, fabric),
            events,
            carries: units.iter().filter_map(|it| Some((it.unit, it.carry()?))).collect(),
            of_training: drift::of_training(&units, &fabric.loads),
            seam: Seam { drifts, ..Seam::default() },
            ..Output::default()
        }
    }
}

impl WindowTask {
    /// Returns whether it is a span of a run with full coverage.
    pub fn is_span(&self) -> bool {
        self.bounds.is_some()
    }

    /// Returns the seconds that one core is expected to take for it.
    pub fn seconds(&self) -> f64 {
        crate::cost::seconds_of_window(self.cost)
    }
}

/// Names it in a worker's log.
impl fmt::Display for WindowTask {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [from, until] =
            [self.window.span.from, self.window.span.until].map(|it| it.as_nanos() as f64 / 1e6);
        let kind = if self.is_span() { "span" } else { "window" };
        write!(out, "the {kind} from {from:.1} to {until:.1} ms")
    }
}

impl Sample {
    /// Says for a worker's log how much work it has been, if it is that of a span.
    pub fn work_of_span(&self) -> Option<String> {
        let Outcome::Output { catching_up, .. } = self.packets.of_span.as_ref()? else {
            return Some("no result: the engines diverged, so a packet run begins".to_owned());
        };
        let CatchingUp { time, transmissions, alone } = catching_up;
        let [all, late] = [self.packets.transmissions, *transmissions].map(|it| it / 1_000_000);
        let millis = time.as_nanos() as f64 / 1e6;
        let alone = match alone.is_empty() {
            true => String::new(),
            false => format!(", in the end with only the hosts of {}", alone.join(" and ")),
        };
        Some(format!(
            "{all} million transmissions, and {late} million of them in {millis:.0} ms of catching up{alone}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use fabric_fluid::Fluid;
    use fabric_model::units::Time;
    use fabric_scenario::{Request, Scenario};

    use super::super::ledger::Work;
    use super::super::units::Unit;
    use super::*;

    /// Does a span of 2 ms in which the packets' `host` sends nothing for 20 ms, and returns what that takes with the hosts that have
    /// caught up left out, and with all.
    fn with_a_late(host: u32) -> [(Output, CatchingUp); 2] {
        let text = "topology = { kind = 'star', hosts = 16 }
            training = [
                { tag = 'large', ranks = '0-9', bytes = '256MiB' },
                { tag = 'small', ranks = '10-13', bytes = '64MiB' },
            ]
            background = [{ tag = 'cache', hosts = '14-15', bytes = '1MiB', load = 0.9, duration = '5ms' }]";
        let request = Request { text: Some(text.to_owned()), ..Request::default() };
        let experiment = &Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        let bounds = Bounds { from: at(1), next: Some(at(3)), overlap: GRAIN, work_of_run: 1.0 };
        let (cores, should_stop) = (&CoreShare::fixed(1), &false.into());
        let replay = Replay { fluid: Fluid::new(experiment).unwrap(), threads: cores, should_stop };
        let mut side = FluidSide::of(replay, bounds, &experiment.fabric).unwrap().unwrap();
        side.start.split_units(&experiment.fabric);
        let late = side.start.hosts.iter_mut().find(|it| it.runner.host().0 == host).unwrap();
        late.qps.iter_mut().for_each(|qp| qp.idle_until = at(21));
        let (fluid, control) = (&side, &RunControl { on_progress: &|_| {}, should_stop });
        [SHARE_WITH_ALL_HOSTS, f64::INFINITY].map(|share_with_all_hosts| {
            let own = Try { experiment, bounds, fluid, cores, control, share_with_all_hosts };
            let simulated = checked(experiment, |to_check| own.simulate(&mut None, to_check));
            let (span, result, _) = simulated.unwrap().unwrap();
            assert!(result.broken_promises.is_empty(), "{:?}", result.broken_promises);
            span
        })
    }

    #[test]
    fn no_span_waits_for_a_collective_that_was_over_at_its_hand_over() {
        let text = "topology = { kind = 'star', hosts = 4 }
            training = [{ ranks = 4, bytes = '1MiB', iterations = 20, compute = '50us' }]";
        let request = Request { text: Some(text.to_owned()), ..Request::default() };
        let experiment = &Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let (cores, should_stop) = (&CoreShare::fixed(1), &false.into());
        let from = Time::ZERO + GRAIN * 10;
        let bounds =
            Bounds { from, next: Some(from + GRAIN * 4), overlap: GRAIN, work_of_run: 1.0 };
        let replay = Replay { fluid: Fluid::new(experiment).unwrap(), threads: cores, should_stop };
        let mut side = FluidSide::of(replay, bounds, &experiment.fabric).unwrap().unwrap();
        side.start.split_units(&experiment.fabric);
        // This is all that the fluid model's ledger had of such an all-to-all in `hall-16k`.
        let any = *side.progress.units.values().next().unwrap();
        let trace = Work { bytes: 0, is_under_way: false, ranks: 0, began: from, ..any };
        let first = Unit::Collective(experiment.fabric.loads[0].first_id.0);
        assert!(side.progress.units.insert(first, trace).is_none());

        let (fluid, control) = (&side, &RunControl { on_progress: &|_| {}, should_stop });
        let own =
            Try { experiment, bounds, fluid, cores, control, share_with_all_hosts: f64::INFINITY };
        let simulated = checked(experiment, |to_check| own.simulate(&mut None, to_check));
        let ((_, catching_up), ..) = simulated.unwrap().expect("it has not diverged");
        assert!(catching_up.time < GRAIN * 4, "{catching_up:?}");
    }

    #[test]
    fn only_the_hosts_of_a_late_message_or_ring_catch_up_and_find_the_same_lag() {
        for (host, tag) in [(14, "cache"), (10, "small")] {
            let [(output, few), (of_all, all)] = with_a_late(host);
            assert_eq!((few.alone, all.alone.len()), (vec![tag.to_owned()], 0));
            assert!(few.transmissions * 4 < all.transmissions, "{tag}");
            assert_eq!(output.messages.len(), of_all.messages.len());
            let latest_ns = |it: &Output| it.carries.iter().map(|it| it.1.lag.0 / 1000).max();
            let [own, with_all] = [&output, &of_all].map(|it| latest_ns(it).unwrap());
            let other = output.seam.drifts["large"].lag_ns;
            assert!(all.time > Duration::from_millis(15) && few.time == all.time, "{tag}");
            assert!(own.abs_diff(with_all) < 200_000, "{own}, {with_all}");
            assert!(other.abs() < 200_000, "{other}");
        }
    }
}
