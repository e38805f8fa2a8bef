//! What collisions would cost a chain of dependent messages under a scheme that left no link idle.
//!
//! If flows collide in only some steps of a collective, no link carries too much over the whole
//! iteration, and yet each of those steps is slow. A scheme that over-reacts to the collisions hides
//! them, because the last message may have been slowed by an earlier step or by the queue that its ACKs
//! met. So the messages are timed again, in the order in which they ran, with equal shares of each link.

use fabric_measure::delivered_ns;
use fabric_measure::phrases::counted;
use fabric_measure::units::Nanos;
use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Context;
use super::costs::Costs;
use super::intervals::MeasuredInterval;
use super::transfer::main_path;
use super::usage::Resource;
use crate::Cause;
use crate::run_index::{PortKey, Span};

/// An interval with more messages than this is not timed again, which bounds the memory.
const MAX_MESSAGES: usize = 200_000;

/// One message that was under way during the interval.
struct Step {
    id: u64,
    qp: u64,
    src: u32,
    dst: u32,
    bytes: f64,
    /// From when it reached the head of its QP until it was delivered.
    span: Span,
    path: SmallVec<[PortKey; 6]>,
    /// Whether the interval waits for it. Other jobs of the load only share its links.
    is_awaited: bool,
}

impl Step {
    /// Messages of other sizes belong to other steps, and meet this one only because some ran late. So
    /// only those of one class are taken to share a link.
    fn size_class(&self) -> u32 {
        self.bytes.log2() as u32
    }
}

/// When the messages of each size class began and ceased to use each link and cut, in order of time.
struct Sharers(FxHashMap<(Resource, u32), [Vec<u64>; 2]>);

/// Moves to `path_collisions` the part of the scheme's share that the hash would cost under any scheme, if
/// equal shares of the links that it chose need more than the `allowed` share of the time. The `interval`
/// ends when all messages that are `awaited` have arrived.
pub(super) fn charge(
    cx: &Context,
    interval: &MeasuredInterval,
    awaited: impl Fn(&MessageRow) -> bool + Sync,
    allowed: f64,
    shares: &mut Costs,
) -> Result<(), Error> {
    let steps = steps_of(cx, interval, awaited)?;
    let sharers = Sharers::of(cx, &steps);
    let spread_ns = |step: &Step| sharers.fullest(cx, step, cuts_of(cx, step)).0;
    let hashed_ns = |step: &Step| sharers.fullest(cx, step, links_of(step)).0.max(spread_ns(step));
    let awaited = Vec::from_iter(steps.iter().filter(|step| step.is_awaited));
    let (hashed, spread) = (longest_chain(&awaited, hashed_ns), longest_chain(&awaited, spread_ns));

    let added_ns = |step: &Step| hashed_ns(step) - spread_ns(step);
    let Some(worst) = awaited.iter().max_by(|a, b| added_ns(a).total_cmp(&added_ns(b))) else {
        return Ok(());
    };
    let (_, count, Some(Resource::Link(link))) = sharers.fullest(cx, worst, links_of(worst)) else {
        return Ok(());
    };
    let is_missed = hashed / interval.time_ns + shares.amount(Cause::Latency) > allowed;
    if !is_missed || !cx.cuts.has_alternative(worst.src, worst.dst, link) {
        return Ok(());
    }
    let lost = cx.cuts.between(worst.src, worst.dst).into_iter().find_map(|cut| {
        let loss = cx.capacity_lost(cut, worst.span).filter(|loss| loss.is_lasting)?;
        Some(loss.describe(cx, cut) + " ")
    });
    // Flows that a fault has left with fewer links collide because of that fault.
    let cause = if lost.is_some() { Cause::Fault } else { Cause::PathCollisions };
    let unseen = (hashed - spread) / interval.time_ns - shares.amount(cause);
    let moved = shares.take(Cause::CongestionControl, unseen);
    shares.add(cause, moved, || {
        format!(
            "{}The hash put {} on {} at once. Even with equal shares of each link, the data would take \
             about {} on the paths that it chose, and {} if spread evenly.",
            lost.unwrap_or_default(),
            counted(count as u64, "connection"),
            cx.name(Resource::Link(link)),
            Nanos(hashed),
            Nanos(spread)
        )
    });
    Ok(())
}

/// The delivered messages of the interval's load, in order of time. There are none if they are too many,
/// or their paths are not known.
fn steps_of(
    cx: &Context,
    interval: &MeasuredInterval,
    awaited: impl Fn(&MessageRow) -> bool + Sync,
) -> Result<Vec<Step>, Error> {
    let mut steps = Vec::new();
    let until_ns = delivered_ns(&interval.last);
    let Some(until_ns) = until_ns.filter(|_| cx.fabric.settings.has_one_path_per_qp()) else {
        return Ok(steps);
    };
    for part in cx.row_source.chunks_of(Span::at(until_ns).with_lead(interval.time_ns as u64)) {
        cx.row_source.during(part, |indexed| {
            for qp in indexed.qps.all().iter().filter(|_| indexed.qps.are_whole()) {
                let rows = qp.during(part).iter().map(|message| message.row);
                let of_load = rows.filter(|row| cx.is_under(&row.tag, interval.tag.as_deref()));
                let step = |row: &MessageRow| {
                    let from_ns = row.start_ns.filter(|&at_ns| part.touches(Span::at(at_ns)))?;
                    let span = Span { from_ns, until_ns: delivered_ns(row)?.max(from_ns) };
                    let (&MessageRow { id, src, dst, .. }, bytes) = (row, cx.cuts.bytes_of(row));
                    let (path, is_awaited) = (main_path(cx, qp, span), awaited(row));
                    Some(Step { id, qp: qp.number, src, dst, bytes, span, path, is_awaited })
                };
                let room = MAX_MESSAGES + 1 - steps.len();
                steps.extend(of_load.filter_map(step).take(room));
            }
        })?;
        if steps.len() > MAX_MESSAGES {
            return Ok(Vec::new());
        }
    }
    steps.sort_by_key(|step| (step.span.until_ns, step.id));
    let mut free_at = FxHashMap::default();
    for Step { qp, span, .. } in &mut steps {
        span.from_ns = span.from_ns.max(free_at.insert(*qp, span.until_ns).unwrap_or(0));
    }
    steps.sort_by_key(|step| (step.span.from_ns, step.span.until_ns, step.id));
    Ok(steps)
}

fn links_of(step: &Step) -> impl Iterator<Item = Resource> {
    step.path.iter().copied().map(Resource::Link)
}

fn cuts_of(cx: &Context, step: &Step) -> impl Iterator<Item = Resource> {
    cx.cuts.between(step.src, step.dst).into_iter().map(Resource::Cut)
}

impl Sharers {
    fn of(cx: &Context, steps: &[Step]) -> Self {
        let mut times = FxHashMap::<_, [Vec<u64>; 2]>::default();
        for step in steps {
            for resource in links_of(step).chain(cuts_of(cx, step)) {
                let [starts, ends] = times.entry((resource, step.size_class())).or_default();
                starts.push(step.span.from_ns);
                ends.push(step.span.until_ns);
            }
        }
        times.values_mut().flatten().for_each(|times| times.sort_unstable());
        Self(times)
    }

    /// How long `step` takes with an equal share of the fullest of these `resources`, how many QPs were
    /// sending there when it was half done, and which that is.
    fn fullest(
        &self,
        cx: &Context,
        step: &Step,
        resources: impl Iterator<Item = Resource>,
    ) -> (f64, usize, Option<Resource>) {
        let at_ns = step.span.from_ns.midpoint(step.span.until_ns);
        let timed = resources.map(|resource| {
            let [begun, ended] = self.0[&(resource, step.size_class())]
                .each_ref()
                .map(|it| it.partition_point(|&ns| ns <= at_ns));
            let count = (begun - ended).max(1);
            (count as f64 * step.bytes / cx.bytes_per_ns(resource), count, Some(resource))
        });
        timed.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default()
    }
}

/// The time of all `steps` if each takes `time_ns`. The records do not say what a message waited for, so
/// it is taken to follow those before it on its QP, and those that its sender had received.
fn longest_chain(steps: &[&Step], time_ns: impl Fn(&Step) -> f64) -> f64 {
    let mut arrivals = (0..steps.len()).sorted_by_key(|&it| steps[it].span.until_ns).peekable();
    let (mut of_host, mut of_qp) = (FxHashMap::<u32, f64>::default(), FxHashMap::default());
    let mut ends = Vec::<f64>::new();
    for step in steps {
        let has_arrived =
            |&it: &usize| it < ends.len() && steps[it].span.until_ns <= step.span.from_ns;
        while let Some(arrived) = arrivals.next_if(has_arrived) {
            let ready_ns = of_host.entry(steps[arrived].dst).or_default();
            *ready_ns = ready_ns.max(ends[arrived]);
        }
        let end_ns: &mut f64 = of_qp.entry(step.qp).or_default();
        *end_ns = end_ns.max(of_host.get(&step.src).copied().unwrap_or(0.0)) + time_ns(step);
        ends.push(*end_ns);
    }
    ends.into_iter().fold(0.0, f64::max)
}
