//! The intervals of a run with full coverage, all of whose figures were measured on packets.
//!
//! Its spans inherit the fluid model's rates and phases, and have other luck than a packet run. Both show in how far the two
//! engines drifted apart within the spans, and in how far their rates differed at the hand-overs. That scales a width. `fabric-bench validate intervals --full-coverage` writes
//! the table of those widths, and `docs/full-coverage.md` gives the method.

use std::sync::LazyLock;

use fabric_records::{Drift, Engine, Inheritance, LoadKind, Seam};
use itertools::Itertools;

use super::cores::Subject;
use super::widths::{Evidence, Width};
use crate::{Figure, Metric, Provenance, Unit};

static WIDTHS: LazyLock<Vec<Width>> = LazyLock::new(|| Width::read(include_str!("seams.csv")));

/// Returns what is added to a figure of this `metric` before its error is taken as a factor. A share can be nothing in one
/// run and much in another, so its error is nearly a difference.
pub fn offset_at_full_coverage(metric: Metric) -> f64 {
    if matches!(metric.unit(), Unit::Share | Unit::Index) { 1.0 } else { 0.0 }
}

/// Returns the interval of a figure, and notes in its `source` what that rests on. It also returns the figure, if the interval does
/// not yet allow for the luck of single messages.
pub(super) fn interval(
    subject: Subject<'_>,
    seams: &[Seam],
    source: &mut Provenance,
) -> ([f64; 2], Option<f64>) {
    use Metric::*;
    let Subject { metric, fluid: figure, .. } = subject;
    (source.basis, source.evidence, source.confidence) = (Engine::Sampled, None, None);
    if let Some(events) = events_of(metric) {
        // What only one span has had, and not from the start of the run, may be luck or an inherited error.
        let places = Vec::from_iter(seams.iter().positions(|it| events(it) > 0));
        let is_share = matches!(metric, PausedShare | PausedShareMax);
        let has_fluid_pauses = seams.iter().any(|it| it.longest_fluid_pause_ns > 0);
        let is_unconfirmed = matches!(metric, PauseFrames | LongestPause) && !has_fluid_pauses;
        match places[..] {
            // A queue that fills slowly may need longer than a span to reach XOFF.
            [] if is_share && has_fluid_pauses => {}
            [] => return ([figure; 2], None),
            _ if is_share => {}
            [only] if only > 0 => return ([0.0, f64::INFINITY], None),
            // Only packets that began in the fluid model's state have had pauses, which may be of that start.
            [first, ..] if first > 0 && is_unconfirmed => return ([0.0, f64::INFINITY], None),
            _ if figure == 0.0 => return ([0.0, f64::INFINITY], None),
            _ => {}
        }
    }
    match metric {
        // A run in which a message fails or the fabric locks has no spans.
        Undelivered | Deadlocks => return ([figure; 2], None),
        _ if subject.is_percentile_of_slices() => return ([0.0, f64::INFINITY], None),
        _ => {}
    }
    let (drifts, offset) = (drifts(subject, seams), offset_at_full_coverage(metric));
    let evidence = Evidence {
        core: core(subject, &drifts).map(|end| Figure(end + offset)),
        network_share: subject.network_share(),
        spread: spread(subject, &drifts).max(inherited(&drifts)),
        is_tested: true,
    };
    let width = Width::among(&WIDTHS, (Engine::Sampled, subject.metric_of_width()), None);
    (source.evidence, source.confidence) = (Some(evidence), width.map(|it| it.confidence));
    let [low, high] =
        width.map_or([0.0, f64::INFINITY], |it| evidence.ends(it).map(|end| end - offset));
    let is_at_most_one = matches!(metric, PausedShare | PausedShareMax | Fairness | FairnessMin);
    // A pause that crosses a seam is cut there, but the span or the fluid model has seen more of it.
    let pauses = seams.iter().map(|it| it.longest_pause_ns.max(it.longest_fluid_pause_ns) as f64);
    let uncut = pauses.filter(|_| metric == LongestPause && figure > 0.0).fold(figure, f64::max);
    let high = if uncut > figure { high * uncut / figure } else { high };
    let high = if is_at_most_one { high.min(figure.max(1.0)) } else { high };
    ([low.max(0.0), high], Some(figure))
}

/// If a figure of this `metric` is zero without some kind of event, returns what tells whether a span had any.
fn events_of(metric: Metric) -> Option<fn(&Seam) -> u64> {
    use Metric::*;
    Some(match metric {
        Overflow => |it| it.overflow,
        Drops => |it| it.drops,
        TrimmedPackets => |it| it.trimmed_packets,
        PauseFrames | LongestPause | PausedShare | PausedShareMax => |it| it.longest_pause_ns,
        _ => return None,
    })
}

/// The drift of one tag, with the time of its seam.
type DriftAt<'a> = (u64, &'a str, &'a Drift);

/// Returns the drifts of the traffic that a figure is about, in order of time.
fn drifts<'a>(subject: Subject<'a>, seams: &'a [Seam]) -> Vec<DriftAt<'a>> {
    let mut tags = Vec::from_iter(subject.tag.into_iter().chain([""]));
    for load in subject.loads().filter(|it| subject.tag == Some(&it.tag)) {
        if let LoadKind::Job { tags: own, .. } = &load.kind {
            tags.extend(own.iter().map(String::as_str));
        }
    }
    let all = seams
        .iter()
        .flat_map(|seam| seam.drifts.iter().map(|(tag, it)| (seam.at_ns, tag.as_str(), it)));
    all.filter(|(_, tag, _)| subject.tag.is_none() || tags.contains(tag)).collect()
}

/// Returns how far the rates that spans have inherited can have moved a figure, as a logarithm.
///
/// A difference of rates acts on the share of the traffic that comes while it lasts. Each arose in a span of its own, so they
/// add up as independent errors do.
fn inherited(drifts: &[DriftAt<'_>]) -> f64 {
    let all: u64 = drifts.iter().map(|it| it.2.packets_ns).sum();
    let mut variance = 0.0;
    for of_tag in drifts.iter().sorted_by_key(|it| it.1).chunk_by(|it| it.1).into_iter() {
        let own = Vec::from_iter(of_tag.1);
        for (index, &&(at_ns, _, drift)) in own.iter().enumerate() {
            let Some(Inheritance { rates_apart, lasts_ns }) = drift.inherited else { continue };
            // A span is taken to begin at the tag's seam before it.
            let later = own[index..]
                .iter()
                .tuple_windows()
                .take_while(|(before, _)| before.0 < at_ns + lasts_ns);
            let affected = later.map(|(before, span)| {
                let share =
                    (at_ns + lasts_ns - before.0) as f64 / span.0.abs_diff(before.0).max(1) as f64;
                share.min(1.0) * span.2.packets_ns as f64
            });
            let error = rates_apart * affected.sum::<f64>() / all.max(1) as f64;
            variance += error * error;
        }
    }
    variance.sqrt()
}

/// Returns how far the engines disagree on the traffic of a figure, as a logarithm.
fn spread(subject: Subject<'_>, drifts: &[DriftAt<'_>]) -> f64 {
    use Metric::*;
    let sum = |part: fn(&Drift) -> u64| drifts.iter().map(|it| part(it.2) as f64).sum::<f64>();
    let apart = sum(|it| it.apart_ns) / sum(|it| it.fluid_ns.min(it.packets_ns)).max(1.0);
    // One slow collective has mostly met another load, which a little drift can prevent.
    let [mean, least] = [BusBandwidth, BusBandwidthMin].map(|it| subject.sibling(it));
    let is_of_collectives =
        matches!(subject.metric_of_width(), CollectiveTime | BusBandwidth | BusBandwidthMin);
    let uneven = mean.zip(least).filter(|_| is_of_collectives).map(|(mean, least)| mean / least);
    libm::log1p(apart).max(uneven.filter(|it| it.is_finite()).map_or(0.0, |it| libm::log(it) / 2.0))
}

/// Returns what the run itself leaves open of a figure.
fn core(subject: Subject<'_>, drifts: &[DriftAt<'_>]) -> [f64; 2] {
    let figure = subject.fluid;
    // Each span begins at the fluid model's time, so the time of a delivery lacks the lags of what that waited for.
    let waits = subject.metric == Metric::LastDelivery
        && !subject.loads().any(|it| it.kind == LoadKind::Reads && subject.tag.is_some());
    let lags = || drifts.iter().filter(|_| waits).map(|it| it.2.lag_ns as f64);
    let [early, late] =
        [f64::min, f64::max].map(|side| lags().map(|it| side(it, 0.0)).sum::<f64>());
    subject.core(figure, [figure + early, figure + late], false)
}
