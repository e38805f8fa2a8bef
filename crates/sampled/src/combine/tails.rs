//! The percentiles of reads and writes.
//!
//! An operation that a window held from start to end gets the time that its packets took. Any other gets its
//! fluid time, stretched as the operations of about the percentile's time were. The percentile is then taken again.

use std::collections::BTreeMap;

use fabric_measure::Metric;
use fabric_measure::samples::nearest_rank;
use fabric_records::LoadKind;

use super::fluid_run::FluidRun;
use super::range::Range;
use super::stretch::{self, Measured};
use crate::parts::Part;
use crate::progress::Progress;
use crate::sample::Sample;
use crate::span::Span;

/// Two packet runs give one operation times that differ by about this factor.
const NOISE_OF_ONE_OPERATION: f64 = 1.09;

/// An operation that outlasts its window only with packets may be this many times slower than it seemed.
const MARGIN_IF_CUT_OFF: f64 = 1.5;

/// The standard deviation of the logarithm of a tail's stretch, over scenarios.
const FLUID_DEVIATION: f64 = 0.15;

/// One rate cut that the fluid model lacks can make an operation the slowest, and no window may have had that
/// one. A cut that only the fluid model has is inherited by the windows. Tails have then differed by about
/// this share, in either direction.
const MARGIN_OF_UNSEEN_CUTS: f64 = 0.6;

/// What the windows have shown of one operation.
#[derive(Default, Clone, Copy)]
struct Seen {
    packets: Progress,
    fluid: Progress,
    windows: usize,
}

/// Returns the factor that corrects the `metric` of the reads or writes with this `tag`, unless no window has
/// had any of them.
pub(super) fn factor(
    metric: Metric,
    tag: &str,
    run: &FluidRun<'_>,
    samples: &[Sample],
) -> Option<Range> {
    let (kind, percent) = match metric {
        Metric::ReadP50 => (LoadKind::Reads, 50.0),
        Metric::ReadP99 => (LoadKind::Reads, 99.0),
        Metric::ReadMax => (LoadKind::Reads, 100.0),
        Metric::WriteP50 => (LoadKind::Writes, 50.0),
        Metric::WriteP99 => (LoadKind::Writes, 99.0),
        _ => (LoadKind::Writes, 100.0),
    };
    let seen = seen(samples);
    let loads = run.summary.loads.iter().filter(|it| it.tag == tag && it.kind == kind);
    let of_loads =
        loads.filter_map(|it| of_load(&run.survey.operations_of(it.first_id), percent, &seen));
    let (fluid, corrected) = of_loads.reduce(|a, b| (a.0.max(b.0), a.1.zip(b.1, f64::max)))?;
    let factor = corrected.map(|time| time / fluid);
    if percent <= 50.0 || !run.has_lasting_rate_cuts() {
        return Some(factor);
    }
    let operations = &run.survey.operations;
    let unseen = operations.keys().filter(|part| !seen.contains_key(part)).count() as f64;
    let margin = 1.0 + MARGIN_OF_UNSEEN_CUTS * unseen / operations.len() as f64;
    Some(factor.including(factor.figure * margin).including(factor.figure / margin))
}

fn seen(samples: &[Sample]) -> BTreeMap<Part, Seen> {
    let mut all = BTreeMap::<Part, Seen>::new();
    for sample in samples {
        for (part, fluid) in &sample.fluid {
            let Some(packets) = sample.packets.progress.get(part) else { continue };
            let seen = all.entry(*part).or_default();
            seen.windows += 1;
            for (sum, more) in [(&mut seen.packets, packets), (&mut seen.fluid, fluid)] {
                sum.bytes += more.bytes;
                sum.busy += more.busy;
                sum.is_unfinished = more.is_unfinished;
            }
        }
    }
    all
}

/// Returns a percentile of the times of these `operations`, as the fluid model has it and corrected.
fn of_load(
    operations: &[(Part, Span)],
    percent: f64,
    seen: &BTreeMap<Part, Seen>,
) -> Option<(f64, Range)> {
    let time = |span: Span| span.length().as_picos().max(1) as f64;
    let fluid = percentile(operations.iter().map(|&(_, span)| time(span)), percent)?;
    // An operation's stretch, and the share of its time on which that rests.
    let own = |(part, span): &(Part, Span)| {
        let seen = seen.get(part)?;
        let share = (seen.fluid.busy.as_picos() as f64 / time(*span)).min(1.0);
        Some((stretch::between(seen.packets, seen.fluid)?, share, seen))
    };
    let measured = operations.iter().filter_map(|operation| {
        let (stretch, share, _) = own(operation)?;
        let likeness = (time(operation.1) / fluid).min(fluid / time(operation.1));
        Some(Measured { stretch, weight: share * share * likeness * likeness })
    });
    let measured = Vec::from_iter(measured);
    // Parts of operations, or operations of other times, say little about the percentile.
    let evidence = measured.iter().map(|it| it.weight).sum::<f64>().min(1.0);
    let usual = stretch::mean(&measured, FLUID_DEVIATION)?
        .zip(stretch::UNMEASURED.for_a_tail(), |it, prior| prior + (it - prior) * evidence);
    let corrected = Vec::from_iter(operations.iter().map(|operation| {
        let stretch = match own(operation) {
            Some((stretch, 0.99.., seen)) => {
                let range = Range::exactly(stretch).widened(NOISE_OF_ONE_OPERATION);
                match seen.packets.is_unfinished {
                    true => range.including(stretch * MARGIN_IF_CUT_OFF),
                    // Each hand-over has undone some of the difference between the engines.
                    false if seen.windows > 1 => range.including(stretch * stretch).for_a_tail(),
                    false => range,
                }
            }
            _ => usual,
        };
        stretch.map(|it| it * time(operation.1))
    }));
    let of = |end: fn(&Range) -> f64| percentile(corrected.iter().map(end), percent);
    let range =
        Range { figure: of(|it| it.figure)?, low: of(|it| it.low)?, high: of(|it| it.high)? };
    if range.figure >= fluid || percent <= 50.0 {
        return Some((fluid, range));
    }
    // The fluid model's slowest operations were partly unlucky, so packets tend to do those faster. A packet run
    // has bad luck of its own, which may fall on the operations that had no window.
    let unseen = operations.iter().filter(|it| own(it).is_none()).count() as f64;
    let doubt = (fluid - range.figure) * unseen / operations.len() as f64;
    Some((fluid, Range { figure: range.figure + doubt / 2.0, high: range.high + doubt, ..range }))
}

fn percentile(times: impl Iterator<Item = f64>, percent: f64) -> Option<f64> {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    times.get(nearest_rank(percent, times.len()).checked_sub(1)?).copied()
}
