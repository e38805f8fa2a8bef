//! Finds what packets can do in a run that the fluid model does not show.
//!
//! An interval holds only for what that model simulates. So each way of losing a packet, waiting for a timeout or locking
//! up must be answered, by a proof, by windows, or by showing that a load is not there when it can happen. What is left is
//! a [`Gap`], which widens the intervals of the loads that it can move, or takes their ends away.
//!
//! | Module | Looks at |
//! |---|---|
//! | `settings` | Every setting, and a plug-in's handlers |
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
mod late;
mod passage;
mod resolution;
mod settings;
mod stalls;
mod unequal_paths;
mod usage;
mod waiting;
mod windows;

use std::collections::BTreeMap;

use fabric_model::Experiment;
use fabric_model::fault::FaultKind;
use fabric_model::units::{Bytes, Duration, Time};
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
}

/// Returns what the `evidence` leaves open.
pub(crate) fn find(evidence: &Evidence<'_>) -> Estimation {
    let (Evidence { experiment, usage, .. }, mut gaps) = (*evidence, Gaps::default());
    buffers::find(&experiment.fabric, usage, &mut gaps);
    cuts::find(&experiment.fabric, usage, &mut gaps);
    settings::find(&experiment.fabric, usage, &mut gaps);
    late::find(experiment, usage, &mut gaps);
    resolution::find(&experiment.fabric, usage, &mut gaps);
    resolution::of_units(experiment, usage, &mut gaps);
    windows::find(evidence, &mut gaps);
    // A figure is given the first reason that moves it, and a fault is the likeliest cause of what windows have shown.
    let others = gaps.0.len();
    let possible_timeout = faults::find(evidence, &mut gaps);
    gaps.0.rotate_left(others);
    add_time_limit(evidence, &mut gaps);
    let (fabric, deepest) =
        (&experiment.fabric, usage.switches.iter().map(|it| Bytes(it.peak_queue as u64)).max());
    let queueing =
        fabric.topology.cables().filter_map(|it| Some(it.rate.byte_time().times(deepest?)));
    Estimation {
        longest_queueing_ns: queueing.max().unwrap_or_default().as_nanos(),
        hosts: fabric.topology.hosts().count() as u32,
        scheme: fabric.scheme.name().to_owned(),
        step_ns: usage.observed.step.as_nanos(),
        step_bytes: usage.switches.iter().map(|it| it.step_bytes as u64).max().unwrap_or(0),
        possible_timeout_ns: possible_timeout.as_nanos(),
        gaps: gaps.0,
        waiting: evidence.waiting.clone(),
    }
}

/// Returns what is left open if all the traffic has had packets, which are those of a packet run until the `first_seam`.
/// The intervals allow for the fluid model's errors by the drift at the seams. But a link that fails later meets the loads in
/// other phases than in a packet run. Loads also meet each other at the fluid model's times, so a kind of event that none of the
/// `seams` has had is ruled out only if the buffers leave room.
pub(crate) fn at_full_coverage(
    evidence: &Evidence<'_>,
    first_seam: Time,
    seams: &[Seam],
) -> Estimation {
    let (fabric, mut gaps) = (&evidence.experiment.fabric, Gaps::default());
    let cuts = fabric
        .faults
        .iter()
        .filter(|it| !matches!(it.kind, FaultKind::SlowLink { .. } | FaultKind::BitErrors { .. }));
    let mut changes = cuts.flat_map(|it| [it.from, it.until]).filter(|&it| it != Time::NEVER);
    let mut estimation = Estimation { possible_timeout_ns: 0, ..find(evidence) };
    if changes.any(|it| it + fabric.settings.routing.reconvergence >= first_seam) {
        estimation.possible_timeout_ns = faults::find(evidence, &mut gaps).as_nanos();
        gaps.0.retain(|it| it.effects != ANY_SPEED && !it.effects.contains(&Effect::OutsideHalls));
    }
    gaps.add_if(
        fabric.settings.routing.balance.has_flowlets(),
        "a hand-over has no state of switches, so each span chooses the paths of flowlets afresh",
        ANY_SPEED,
    );
    // Spans draw other marks and other bit errors than a packet run does.
    cuts::find(fabric, evidence.usage, &mut gaps);
    let mut of_bit_errors = Gaps::default();
    faults::bit_errors(evidence, &mut of_bit_errors);
    gaps.0.retain(|it| !of_bit_errors.0.contains(it));
    gaps.0.append(&mut of_bit_errors.0);
    let stays_open = |effect: &Effect| match effect {
        Effect::Pauses => seams.iter().all(|it| it.longest_pause_ns == 0),
        Effect::Trims => seams.iter().all(|it| it.trimmed_packets == 0),
        // Spans lose other packets than a packet run does, and the loss of a QP's last one costs a timeout.
        Effect::Overflow | Effect::Deadlocks => true,
        _ => false,
    };
    let mut of_buffers = Gaps::default();
    buffers::find(fabric, evidence.usage, &mut of_buffers);
    let has_overflow = seams.iter().any(|it| it.overflow > 0);
    for mut gap in of_buffers.0.into_iter().filter(|gap| gap.effects.iter().any(stays_open)) {
        gap.effects.retain(|&it| it != Effect::Overflow || !has_overflow);
        gaps.0.push(gap);
    }
    add_time_limit(evidence, &mut gaps);
    Estimation { gaps: gaps.0, ..estimation }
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
        Effect::Worse | Effect::OutsideHalls => f64::INFINITY,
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

    /// Adds the gap of a setting that the fluid model does not read, if that `is_in_use`.
    fn ignored_if(&mut self, is_in_use: bool, key: &str) {
        self.add_if(is_in_use, &format!("the fluid model ignores `{key}`"), ANY_SPEED);
    }
}
