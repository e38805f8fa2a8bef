//! Finds what packets can do in a run that the fluid model does not show.
//!
//! An interval holds only for what that model simulates. So each way of losing a packet, waiting for a timeout or locking
//! up must be answered, by a proof, by windows, or by showing that a load is not there when it can happen. What is left is
//! a [`Gap`], which widens the intervals of the loads that it can move, or takes their ends away.
//!
//! | Module | Looks at |
//! |---|---|
//! | `inputs` | Whether validation has had every setting and parameter, and every kind of load, fault and fabric |
//! | `faults` | Every fault. It has the `changes` of links, the `exposure` of each load to them, its `drift`, and the `stalls` that follow |
//! | `unequal_paths` | The faults that only take capacity from some paths |
//! | `buffers` | Whether a switch can run out of room |
//! | `cuts` | What an unlucky ECN mark can cost |
//! | `late` | What the timeouts of queued packets can cost |
//! | `resolution` | What happens in less than a step, or within a coarse unit |
//! | `windows` | What packets did in the windows |
//! | `waiting` | Which loads a delay of another reaches |
//!
//! See `journal/530-gaps.md` and `journal/1160-packets-answer-the-gaps.md`.

mod buffers;
mod changes;
mod cuts;
mod drift;
mod exposure;
mod faults;
pub(crate) mod inputs;
mod late;
mod passage;
mod resolution;
mod stalls;
mod unequal_paths;
mod usage;
mod waiting;
mod windows;

use std::collections::BTreeMap;

use fabric_model::Experiment;
use fabric_model::units::{Bytes, Duration};
use fabric_records::{Effect, Estimation, Gap, Seam, Waiting};

pub(crate) use changes::stale_spans;
pub(crate) use exposure::{Exposure, ExposureMeter};
pub(crate) use usage::Usage;

use crate::sample::Sample;
use crate::survey::Survey;

/// A queue or a pause is taken to stay under a limit if so many times the fluid model's does.
const FABRIC_ERROR: f64 = 4.0;

/// The same for the time of a message, or of the whole run.
const TAIL_ERROR: f64 = 2.0;

/// The effects of a gap that changes how traffic moves, and loses none.
const ANY_SPEED: &[Effect] = &[Effect::Worse, Effect::Better];

/// The effects of packets that are dropped for want of room.
const ANY_OVERFLOW: &[Effect] =
    &[Effect::Worse, Effect::Better, Effect::Overflow, Effect::Undelivered];

/// The effects of a gap of which nothing is known.
const ANYTHING: &[Effect] = {
    use Effect::*;
    &[Worse, Better, Pauses, Trims, Overflow, Drops, Undelivered, Deadlocks]
};

/// What is known of a run.
#[derive(Clone, Copy)]
pub(crate) struct Evidence<'a> {
    pub experiment: &'a Experiment,
    pub usage: &'a Usage,
    pub meter: Option<&'a ExposureMeter<'a>>,
    /// See [`Estimation::waiting`].
    pub waiting: &'a BTreeMap<String, Waiting>,
    /// Only a sampled run has these. The samples are those of windows and of solos.
    pub survey: Option<&'a Survey>,
    pub samples: &'a [&'a Sample],
    /// Only a run with full coverage has any.
    pub seams: &'a [Seam],
}

/// Returns what the `evidence` leaves open.
///
/// A gap stays open at full coverage too, unless it is said here or in its module that spans answer it.
pub(crate) fn find(evidence: &Evidence<'_>) -> Estimation {
    let (Evidence { experiment, usage, seams, .. }, mut gaps) =
        (*evidence, Gaps(of_pass(evidence)));
    let fabric = &experiment.fabric;
    if seams.is_empty() {
        windows::find(evidence, &mut gaps);
    }
    // A figure is given the first reason that moves it, and a fault is the likeliest cause of what windows have shown.
    let others = gaps.0.len();
    let possible_timeout = faults::find(evidence, &mut gaps);
    gaps.0.rotate_left(others);
    gaps.add_if(
        !seams.is_empty() && fabric.settings.routing.balance.has_flowlets(),
        "a hand-over has no state of switches, so each span chooses the paths of flowlets afresh",
        ANY_SPEED,
    );
    add_time_limit(evidence, &mut gaps);
    inputs::find(experiment, &mut gaps);
    let breach = usage.observed.breach.clone();
    if let Some(breach) = &breach {
        gaps.0
            .insert(0, Gap::new(format!("the fluid model has a bug, by which {breach}"), ANYTHING));
    }
    let deepest = usage.switches.iter().map(|it| Bytes(it.peak_queue as u64)).max();
    let queueing =
        fabric.topology.cables().filter_map(|it| Some(it.rate.byte_time().times(deepest?)));
    Estimation {
        longest_queueing_ns: queueing.max().unwrap_or_default().as_nanos(),
        hosts: fabric.topology.hosts().count() as u32,
        scheme: fabric.scheme.name().to_owned(),
        step_ns: usage.observed.step.as_nanos(),
        step_bytes: usage.switches.iter().map(|it| it.step_bytes as u64).max().unwrap_or(0),
        possible_timeout_ns: possible_timeout.as_nanos(),
        breach,
        gaps: gaps.0,
        waiting: evidence.waiting.clone(),
    }
}

/// Returns the gaps that the fluid pass has found in queues and in its own steps. No window answers those.
pub(crate) fn of_pass(&Evidence { experiment, usage, seams, .. }: &Evidence<'_>) -> Vec<Gap> {
    let (fabric, mut gaps) = (&experiment.fabric, Gaps::default());
    buffers::find(fabric, usage, seams, &mut gaps);
    cuts::find(fabric, usage, &mut gaps);
    // These are about what the fluid model makes of the traffic. Spans give all of it to packets, and their drift shows the difference.
    if seams.is_empty() {
        late::find(experiment, usage, &mut gaps);
        resolution::find(fabric, usage, &mut gaps);
        resolution::of_units(experiment, usage, &mut gaps);
    }
    gaps.0
}

fn add_time_limit(Evidence { experiment, usage, .. }: &Evidence<'_>, gaps: &mut Gaps) {
    gaps.add_if(
        experiment.fabric.settings.until.is_some_and(|it| may_last(it, usage, gaps)),
        "packets may not have finished at the time in `until`",
        &[Effect::Worse, Effect::Undelivered],
    );
}

/// Returns whether a packet run can last as long as `until`, given these other `gaps`.
fn may_last(until: Duration, usage: &Usage, gaps: &Gaps) -> bool {
    let more = gaps.0.iter().flat_map(|gap| &gap.effects).map(|effect| match *effect {
        Effect::Stall { longer_ns: ns, .. } | Effect::Luck { ns, .. } => ns as f64,
        Effect::Worse => f64::INFINITY,
        _ => 0.0,
    });
    let end = (usage.end + usage.observed.step).as_nanos() as f64;
    end * TAIL_ERROR + more.sum::<f64>() >= until.as_nanos() as f64
}

#[derive(Default)]
struct Gaps(Vec<Gap>);

impl Gaps {
    fn add_if(&mut self, applies: bool, reason: &str, effects: &[Effect]) {
        if applies {
            self.0.push(Gap::new(reason, effects));
        }
    }

    /// Adds a `gap` that affects only these `tags`, if there are any.
    fn add_for(&mut self, gap: Gap, tags: Vec<String>) {
        let is_alike = |it: &&mut Gap| {
            !it.tags.is_empty() && (&it.reason, &it.effects) == (&gap.reason, &gap.effects)
        };
        if let Some(alike) = self.0.iter_mut().find(is_alike) {
            alike.tags.extend(tags);
        } else if !tags.is_empty() {
            self.0.push(Gap { tags, ..gap });
        }
    }
}
