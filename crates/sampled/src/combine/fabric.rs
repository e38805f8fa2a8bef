//! The figures of the fabric: pauses, queues, losses and deadlocks.
//!
//! They come from the packets. The fluid model's tables say how much of each the windows have left out.

use fabric_fluid::Signals;
use fabric_measure::{Metric, MetricKey};
use fabric_model::units::Time;
use fabric_records::LoadKind;

use super::fluid_run::FluidRun;
use super::range::Range;
use crate::Error;
use crate::sample::Sample;
use crate::span::Span;
use crate::window::{PausedTimes, WindowResult, after_warm_up};

/// Two packet runs have counts that differ by about this factor.
const NOISE_OF_COUNTS: f64 = 1.5;

/// Two packet runs have shares of time paused that differ by about this factor, and by this much besides.
const NOISE_OF_SHARES: f64 = 1.1;
const MIN_NOISE_OF_SHARES: f64 = 0.03;

/// The share of an operation that had no window may be this many times larger. It may also be nothing.
const DOUBT_OF_UNSEEN_SHARE: f64 = 1.4;

/// What the fluid model had in the times for which the windows were measured.
#[derive(Default)]
struct FluidInWindows {
    /// The sum of [`PausedTimes::of_worst_queues`] over the windows, in picoseconds.
    paused: f64,
    pauses: f64,
    longest_pause_ns: f64,
    deepest_queue: f64,
    fullest_buffer: f64,
    drops: f64,
    trims: f64,
}

/// What both engines say about the fabric.
pub(super) struct FabricEvidence<'a> {
    run: &'a FluidRun<'a>,
    samples: &'a [Sample],
    solos: &'a [&'a Sample],
    coverage: f64,
    fluid: FluidInWindows,
}

impl<'a> FabricEvidence<'a> {
    /// The `samples` must be in order of time.
    pub fn of(
        run: &'a FluidRun<'a>,
        samples: &'a [Sample],
        solos: &'a [&'a Sample],
        coverage: f64,
    ) -> Result<Self, Error> {
        let measured = |sample: &Sample| after_warm_up(sample.window.span, &run.experiment.fabric);
        // The fluid model's tables do not say which of their rows a thinned window has had.
        let spans = &Vec::from_iter(samples.iter().filter(|it| it.share >= 1.0).map(measured));
        let longest = spans.iter().map(|it| it.length()).max().unwrap_or_default();
        let touched_by = |span: Span| {
            let near = spans.partition_point(|it| it.from + longest <= span.from)
                ..spans.partition_point(|it| it.from <= span.until);
            near.filter(move |&index| span.from < spans[index].until)
        };
        let mut fluid = FluidInWindows::default();
        let mut paused = Vec::from_iter(spans.iter().map(|_| PausedTimes::default()));
        run.records.pauses.for_each(|pause| {
            let span = Span::of_nanos(pause.from_ns, pause.until_ns);
            for index in touched_by(span) {
                paused[index].add(pause, spans[index]);
                fluid.pauses += 1.0;
                let seen_ns = span.overlap(spans[index]).as_nanos() as f64;
                fluid.longest_pause_ns = fluid.longest_pause_ns.max(seen_ns);
            }
        })?;
        fluid.paused = paused.into_iter().map(|it| it.of_worst_queues().as_picos() as f64).sum();
        for signals in samples.iter().filter(|it| it.share >= 1.0).map(|it| it.fluid_signals) {
            fluid.drops += (signals.lost_packets - signals.trimmed_packets) as f64;
            fluid.trims += signals.trimmed_packets as f64;
        }
        for slot in samples.iter().flat_map(|it| run.survey.slots_in(it.window.span)) {
            let Signals { deepest_queue, fullest_buffer, .. } = slot.signals;
            fluid.deepest_queue = fluid.deepest_queue.max(deepest_queue.as_f64());
            fluid.fullest_buffer =
                fluid.fullest_buffer.max(fullest_buffer.max(deepest_queue).as_f64());
        }
        Ok(Self { run, samples, solos, coverage, fluid })
    }

    /// Returns the estimate of a figure that the fluid model has as `fluid`, if it is one of the fabric.
    pub fn estimate(&self, key: &MetricKey, fluid: f64) -> Option<Range> {
        self.samples.first()?;
        Some(match key.metric {
            Metric::PausedShare | Metric::PausedShareMax => self.paused_share(key, fluid),
            Metric::LongestPause if self.run.summary.lossless_priorities.is_empty() => {
                Range::exactly(0.0)
            }
            Metric::LongestPause => {
                self.peak(key, fluid, self.fluid.longest_pause_ns).including(0.0)
            }
            Metric::PeakQueue => self.peak(key, fluid, self.fluid.deepest_queue),
            Metric::PeakBuffer => self.peak(key, fluid, self.fluid.fullest_buffer),
            Metric::PauseFrames => {
                let share_seen = self.fluid.pauses / self.run.records.pauses.len().max(1) as f64;
                self.count(key, fluid, fluid * share_seen)
            }
            Metric::Overflow | Metric::Drops => self.count(key, fluid, self.fluid.drops),
            Metric::TrimmedPackets => self.count(key, fluid, self.fluid.trims),
            Metric::Deadlocks => {
                let found = self.sum(|it| it.deadlocks as f64);
                Range::exactly(found)
                    .including(found + fluid + self.sum(|it| it.untested_cycles as f64))
            }
            Metric::Undelivered => self.undelivered(key, fluid),
            _ => return None,
        })
    }

    fn sum(&self, of: impl Fn(&WindowResult) -> f64) -> f64 {
        self.samples.iter().map(|it| of(&it.packets)).sum()
    }

    /// Returns a sum over the windows that were not thinned.
    fn sum_of_whole(&self, of: impl Fn(&WindowResult) -> f64) -> f64 {
        self.samples.iter().filter(|it| it.share >= 1.0).map(|it| of(&it.packets)).sum()
    }

    /// Returns the largest figure of any window.
    fn most(&self, key: &MetricKey) -> f64 {
        self.samples.iter().filter_map(|it| it.packets.figures.get(key)).fold(0.0, f64::max)
    }

    /// The packets' peak is raised by as much as the `fluid` peak is above that `in_windows`.
    ///
    /// A peak can come at any time, and only the fluid model has seen the times that had no window. A window may also
    /// have been handed its peak. So the interval holds the figures of both.
    fn peak(&self, key: &MetricKey, fluid: f64, in_windows: f64) -> Range {
        let seen = self.most(key);
        let range = Range::about(seen + (fluid - in_windows).max(0.0), 0.0);
        range.including(seen).including(fluid).untested()
    }

    /// The packets' count is scaled by the share of the `fluid` count that was `in_windows`.
    fn count(&self, key: &MetricKey, fluid: f64, in_windows: f64) -> Range {
        let seen = self.sum(|it| it.figures.get(key).unwrap_or_default());
        let unseen = (fluid - in_windows).max(0.0);
        let in_whole = self.sum_of_whole(|it| it.figures.get(key).unwrap_or_default());
        let scale = if in_windows > 0.0 { in_whole / in_windows } else { 1.0 };
        let figure = seen.max(in_whole + unseen * scale);
        // If the fluid model misses these events, the windows are only as likely to have them as any time is.
        let at_most = (seen + unseen).max(seen + (seen - in_windows) * (1.0 / self.coverage - 1.0));
        let range =
            Range::exactly(figure).including(seen).including(at_most).widened(NOISE_OF_COUNTS);
        // A window inherits its queues and what is in flight, so its count is sure only if it begins with the run. But it
        // can show that the run has at least one overflow.
        let is_of_drops = matches!(key.metric, Metric::Overflow | Metric::Drops);
        let overflow = f64::from(is_of_drops && self.show_overflow());
        let exact = self.samples.iter().filter(|it| it.is_exact());
        let in_solos = self.solos.iter().filter_map(|it| {
            Some(it.packets.figures.get(key)? - it.fluid_figures.get(key)?).filter(|_| is_of_drops)
        });
        Range {
            figure: figure.max(in_solos.sum()),
            low: exact.filter_map(|it| it.packets.figures.get(key)).fold(overflow, f64::max),
            ..range
        }
    }

    /// Returns whether the samples show that the run overflows, although windows inherit the phases of their loads.
    ///
    /// A lossless queue must overflow in no phase. A lossy one may be filled by two loads that meet only in one window, so
    /// that takes a second window, or a solo.
    fn show_overflow(&self) -> bool {
        let mut lossy = self.samples.iter().filter(|it| it.has_lossy_drops());
        let first_end = lossy.next().map(|it| it.window.span.until);
        self.samples.iter().any(|it| it.packets.losses[0] > 0)
            || first_end.is_some_and(|end| {
                lossy.any(|it| it.window.span.from >= end)
                    || self.solos.iter().any(|it| it.has_lossy_drops())
            })
    }

    /// A sender gives up only after far longer than a window, so the figure stays the fluid model's. How many
    /// messages fail depends on single packets, and that any does is sure only if a window or a lasting fault shows it.
    fn undelivered(&self, key: &MetricKey, fluid: f64) -> Range {
        let faults = &self.run.experiment.fabric.faults;
        let is_cut_for_good = !faults.is_empty() && faults.iter().all(|it| it.until == Time::NEVER);
        let failed =
            if key.load.is_none() { self.sum(|it| it.failed_messages as f64) } else { 0.0 };
        let failed = failed.max(self.at_stop(key).unwrap_or_default());
        let is_sure =
            failed > 0.0 || (fluid > 0.0 && is_cut_for_good && self.run.summary.drops.total() == 0);
        Range::exactly(fluid.max(failed)).including(f64::from(u8::from(is_sure)))
    }

    /// Returns the figure of a window that lasted from the start until the time in `until`, if one did.
    fn at_stop(&self, key: &MetricKey) -> Option<f64> {
        let stop = self.run.experiment.fabric.settings.stop_time();
        let whole = self.samples.iter().find(|it| it.is_exact() && it.window.span.until >= stop)?;
        whole.packets.figures.get(key)
    }

    /// The share is that of one operation. If a window held it, the figure is the largest share in any window, or halfway
    /// from there to a larger fluid share.
    /// Otherwise it stays the `fluid` share, unless a window has a larger one. The interval also holds the fluid share,
    /// scaled by how much longer the packets were paused, and the [share without a hand-over](Self::share_from_start).
    fn paused_share(&self, key: &MetricKey, fluid: f64) -> Range {
        if self.run.summary.lossless_priorities.is_empty() {
            return Range::exactly(0.0);
        }
        let paused = self.sum_of_whole(|it| it.paused.as_picos() as f64);
        let ratio = if self.fluid.paused > 0.0 { paused / self.fluid.paused } else { 1.0 };
        let scaled = (fluid * ratio).min(1.0);
        let during = self.run.sources.get(key).and_then(|it| it.during_ns);
        let worst = during.map(|(from_ns, until_ns)| Span::of_nanos(from_ns, until_ns));
        let seen = self.share_of_whole(key, worst, self.samples.iter());
        let is_seen =
            |span| self.samples.iter().any(|it| it.share >= 1.0 && it.window.span.contains(span));
        let range = match worst {
            Some(_) if self.has_long_operations(key) => Range::exactly(scaled).including(fluid),
            // The fluid model's worst operation was partly unlucky, and a packet run has bad luck of its own.
            Some(span) if is_seen(span) => Range::exactly(seen.max(seen.midpoint(fluid)))
                .including(seen)
                .including(scaled.max(fluid).max(seen)),
            Some(_) => Range::exactly(seen.max(fluid))
                .including(seen)
                .including(scaled.max(fluid * DOUBT_OF_UNSEEN_SHARE).max(seen)),
            None if self.has_long_operations(key) => Range::exactly(0.0).including(seen),
            None => Range::exactly(seen),
        };
        // An operation that a window has cut off may also end just after it.
        let of_part =
            if worst.is_some() && self.has_long_operations(key) { 0.0 } else { self.most(key) };
        // A solo lacks the other loads, which may slow its senders before they cause a pause. So windows must agree with it,
        // by their own shares or by having the fluid model's pauses.
        let in_windows = if self.fluid.paused > 0.0 { seen.max(scaled) } else { seen };
        let low = range.low.min(in_windows).min(self.share_from_start(key, worst));
        let Range { figure, low, high, .. } =
            Range { low, high: range.high.max(of_part), ..range }.widened(NOISE_OF_SHARES);
        let (low, high) = ((low - MIN_NOISE_OF_SHARES).max(0.0), high + MIN_NOISE_OF_SHARES);
        let range = Range { low, high: high.min(1.0), ..Range::exactly(figure) };
        // Senders that recover together can cause pauses that the fluid model lacks, and no window then goes there.
        let is_untested = worst.is_none() && self.run.may_pause && self.run.has_lasting_rate_cuts();
        // Parts of the worst operation set no upper end for the share of the whole.
        if is_untested || worst.is_some_and(|it| !is_seen(it)) {
            return Range { low, ..self.run.with_fluid_interval(range, key) };
        }
        range
    }

    /// Returns the largest share of time paused that packets have had from the start of the run, in a window or in the load's solo.
    ///
    /// Any later window inherits the fluid model's rates and the phases of its loads. Those decide whether a queue reaches
    /// XOFF, so such a window repeats the fluid model's pauses and cannot confirm them.
    fn share_from_start(&self, key: &MetricKey, worst: Option<Span>) -> f64 {
        let exact = self.share_of_whole(key, worst, self.samples.iter().filter(|it| it.is_exact()));
        let own = self
            .solos
            .iter()
            .filter(|it| key.load.is_none() || key.load.as_deref() == it.window.solo_tag());
        own.filter_map(|it| it.packets.figures.get(key.metric)).fold(exact, f64::max)
    }

    /// Returns the largest share of time paused in these `samples`. An operation that a window has cut off is taken to last
    /// as long as the fluid model's `worst`, or else its usual one.
    fn share_of_whole(
        &self,
        key: &MetricKey,
        worst: Option<Span>,
        samples: impl Iterator<Item = &'a Sample>,
    ) -> f64 {
        let usual =
            |metric| self.run.metrics.get(MetricKey::of_load(self.run.tag_of(key)?, metric));
        let whole = worst.map(|it| it.length().as_nanos() as f64);
        let whole = whole.or(usual(Metric::ReadP50)).or(usual(Metric::WriteP50));
        let shares = samples.filter_map(|Sample { packets, .. }| {
            let part = packets.parts_paused.get(&key.to_string()).zip(whole);
            Some(
                packets.figures.get(key)?
                    * part.map_or(1.0, |(&it, whole)| (it as f64 / whole).min(1.0)),
            )
        });
        shares.fold(0.0, f64::max)
    }

    /// Returns whether the share is one of a collective. A window holds only a part of that, or does not know
    /// which messages belong to it, and a part can have a far larger share than the whole.
    fn has_long_operations(&self, key: &MetricKey) -> bool {
        let is_single = |load: &fabric_records::Load| {
            Some(load.tag.as_str()) == self.run.tag_of(key)
                && !matches!(load.kind, LoadKind::Collective { .. } | LoadKind::Job { .. })
        };
        key.load.is_none() || !self.run.summary.loads.iter().any(is_single)
    }
}
