//! What the windows answer, and the kinds of event that packets had in them and the fluid model lacked.
//!
//! A window corrects the fluid model only by how fast bytes moved in it. An event that the model lacks shows that it
//! is wrong in some other way, whose cost may come long after the window.

use std::collections::{BTreeMap, BTreeSet};

use fabric_fluid::Signals;
use fabric_measure::Metric;
use fabric_model::ids::NodeId;
use fabric_model::settings::Recovery;
use fabric_model::units::Time;
use fabric_records::Effect;

use super::{ANY_OVERFLOW, ANY_SPEED, Evidence, FABRIC_ERROR, Gaps, changes, exposure};
use crate::parts::Part;
use crate::progress::Progress;
use crate::sample::Sample;
use crate::span::Span;
use crate::window::after_warm_up;

/// The engines agree on a tag if their paces differ by less than this factor.
const MAX_DISAGREEMENT: f64 = 1.25;

/// Windows answer for some traffic only if they have had this share of it, and agree on all but the next share of that.
const MIN_SHARE_TESTED: f64 = 0.002;
const MAX_SHARE_DISAGREEING: f64 = 0.25;

/// Selective repeat resends single packets that are only late, and waits for none of them. That does no harm up to this
/// many for each transmission.
const MAX_SHARE_RESENT: f64 = 0.002;

/// Returns the parts that wait for a timeout at the end of a window which has had the instant `at`.
pub(super) fn waiting_after(at: Time, samples: &[&Sample]) -> BTreeSet<Part> {
    let own = samples.iter().filter(|it| it.window.span.contains(Span::at(at)));
    own.flat_map(|it| it.packets.timeouts.keys().copied()).collect()
}

/// Returns whether packets have had all the traffic of a `span`, without a pause between these `switches` and others.
pub(super) fn is_calm(span: Span, switches: &[NodeId], evidence: &Evidence<'_>) -> bool {
    let Some(survey) = evidence.survey else { return false };
    let span = Span { until: span.until.min(survey.end()).max(span.from), ..span };
    let whole =
        evidence.samples.iter().filter(|it| it.share >= 1.0 && it.window.solo_tag().is_none());
    let mut holding = whole.filter(|it| it.window.span.contains(span)).peekable();
    (holding.peek().is_some() || survey.transmissions_in(span) == 0.0)
        && holding.all(|it| !switches.iter().any(|node| it.packets.paused_switches.contains(node)))
}

/// Returns the tags that have traffic in these `spans`, and for which windows there have not shown the same pace under both engines.
/// It returns `None` if those have had too little of the traffic, or if much of it differed, since any tag may then differ at other times.
pub(super) fn unanswered_during(spans: &[Span], evidence: &Evidence<'_>) -> Option<Vec<u32>> {
    let survey = evidence.survey?;
    let (mut totals, mut tested) = (BTreeMap::<u32, [Progress; 2]>::new(), 0.0);
    for sample in evidence.samples.iter().filter(|it| it.window.solo_tag().is_none()) {
        let measured = after_warm_up(sample.window.span, &evidence.experiment.fabric);
        if spans.iter().all(|it| it.overlap(measured) * 2 <= measured.length()) {
            continue;
        }
        tested += sample.share * survey.transmissions_in(measured);
        for (engine, parts) in [&sample.fluid, &sample.packets.progress].into_iter().enumerate() {
            for (part, progress) in parts {
                let total = &mut totals.entry(part.tag).or_default()[engine];
                total.bytes += progress.bytes;
                total.busy += progress.busy;
            }
        }
    }
    let all = spans.iter().map(|&it| survey.transmissions_in(it)).fold(0.0, f64::max);
    let bytes: i64 = totals.values().map(|it| it[0].bytes).sum();
    let agrees = |[fluid, packets]: &[Progress; 2]| {
        (1.0 / MAX_DISAGREEMENT..MAX_DISAGREEMENT).contains(&(packets.pace() / fluid.pace()))
    };
    let differing: i64 = totals.values().filter(|it| !agrees(it)).map(|it| it[0].bytes).sum();
    let is_open = |tag: &u32| match totals.get(tag) {
        Some(measured) => !agrees(measured),
        None => spans.iter().any(|it| survey.may_be_busy(*tag, it.from)),
    };
    (tested >= MIN_SHARE_TESTED * all && differing as f64 <= MAX_SHARE_DISAGREEING * bytes as f64)
        .then(|| (0..evidence.experiment.tags.len() as u32).filter(is_open).collect())
}

/// Adds the gaps that the samples show.
pub(super) fn find(evidence: &Evidence<'_>, gaps: &mut Gaps) {
    let fabric = &evidence.experiment.fabric;
    let all = || evidence.samples.iter().map(|it| &it.packets);
    gaps.add_if(
        all().any(|it| it.figures.get(Metric::Overflow) > Some(0.0)),
        "packets overflowed in a window, which ends before their timeouts do",
        ANY_OVERFLOW,
    );
    gaps.add_if(
        all().any(|it| it.failed_messages > 0),
        "messages failed in a window",
        &[Effect::Worse, Effect::Undelivered],
    );
    gaps.add_if(
        all().any(|it| it.deadlocks + it.untested_cycles > 0),
        "a window had a cycle of pauses",
        &[Effect::Worse, Effect::Deadlocks, Effect::Undelivered],
    );

    // What faults drop, reorder and pause has gaps of its own.
    let at_faults =
        changes::stale_spans(fabric).into_iter().chain(exposure::outages(fabric).into_values());
    let corrupting = fabric.faults.iter().filter(|it| exposure::loss_of(it, fabric).is_some());
    let at_faults = Vec::from_iter(
        at_faults.chain(corrupting.map(|it| Span { from: it.from, until: it.until })),
    );
    let is_at_fault =
        |span: Span| at_faults.iter().any(|it| it.from <= span.until && span.from <= it.until);
    let samples = Vec::from_iter(evidence.samples.iter().filter(|it| !is_at_fault(it.window.span)));
    let mut fluid = Signals::default();
    samples.iter().for_each(|it| fluid.add(it.fluid_signals));
    let packets = || samples.iter().map(|it| &it.packets);
    let had = |metric| packets().any(|it| it.figures.get(metric).is_some_and(|count| count > 0.0));
    gaps.add_if(
        had(Metric::Drops) && !had(Metric::Overflow),
        "packets were dropped in a window, which ends before their timeouts do",
        &[Effect::Worse, Effect::Drops, Effect::Undelivered],
    );
    let longest_pause = packets().filter_map(|it| it.figures.get(Metric::LongestPause));
    let ns = (longest_pause.fold(0.0, f64::max) * FABRIC_ERROR) as u64;
    gaps.add_if(
        ns > 0 && fluid.pauses == 0,
        "windows had pauses where the fluid model had none",
        &[Effect::Luck { ns }, Effect::Pauses],
    );
    let harmless =
        if fabric.settings.nic.recovery == Recovery::GoBackN { 0.0 } else { MAX_SHARE_RESENT };
    gaps.add_if(
        packets().any(|it| it.resent_packets as f64 > harmless * it.transmissions as f64)
            && fluid.lost_packets == 0,
        "packets were resent in windows in which the fluid model lost none",
        ANY_SPEED,
    );
    // A queue counts if it doubles a round trip. Senders that go by their ACKs then keep lower rates after the window.
    let in_round_trip = fabric.topology.cables().map(|it| it.rate.bytes_in(fabric.base_rtt));
    let expected = fluid.deepest_queue.as_f64() * FABRIC_ERROR + in_round_trip.fold(0.0, f64::max);
    gaps.add_if(
        fabric.needs.depends_on_prompt_acks()
            && packets().any(|it| it.figures.get(Metric::PeakQueue) > Some(expected)),
        "windows had queues that the fluid model lacked, and senders slow down for those",
        &[Effect::Worse],
    );
}
