//! Reads and writes that wait on their QPs behind earlier messages.
//!
//! A QP sends its messages in order. So a short read that is posted behind a long message ends when that message does,
//! and inherits its whole error. See `journal/993-reads-behind-long-messages.md`.
//!
//! Reads and writes are posted whether or not the earlier ones have ended. So if other loads leave a QP about the rate that its
//! own needs, a small error in that rate makes a backlog or takes one away. See `journal/2031-backlogs-of-reads.md`.

use std::collections::BTreeMap;

use fabric_measure::estimates::{fluid_error_of_operations, fluid_error_of_transfers};
use fabric_measure::samples::nearest_rank;
use fabric_measure::{Loads, Metric, MetricKey};
use fabric_model::Experiment;
use fabric_model::ids::{NodeId, QpId};
use fabric_model::record::{Event, Record};
use fabric_model::settings::QpCount;
use fabric_model::units::{Duration, Time};
use fabric_model::workload;
use fabric_records::{Load, LoadKind, Waiting};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::parts::{Part, PartKind, Transfer};
use crate::span::Span;

/// What the fluid pass has seen of such waits.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    /// Whether a load can share links with other traffic. If not, it has their whole rates under both engines.
    has_other_traffic: bool,
    /// For each QP, the traffic that can end latest with packets.
    latest: FxHashMap<(NodeId, QpId), Backlog>,
    /// For each QP that has had reads or writes, how far they can be from those of packets.
    drifts: FxHashMap<(NodeId, QpId), Drift>,
    of_operations: FxHashMap<Part, Waiting>,
}

/// Follows the reads and writes of one QP as if it were slower and faster by [`fluid_error_of_operations`].
///
/// An interval is widened by that factor afterwards, which covers an operation's own time. So this gives only what an
/// operation inherits from the time before it was posted, and gives that as it is before that widening.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Drift {
    /// The QP is busy from this long after a message is posted until its ACK.
    round_trip: Duration,
    /// The last time for which the QP has been busy without a break.
    busy: Span,
    /// How far the slower QP is behind at the end of that time.
    lag: Duration,
}

impl Drift {
    /// Adds a message that has this span of its `own`. Returns how much sooner and how much later it can end.
    fn add(&mut self, own: Span, error: f64) -> [Duration; 2] {
        let (from, lost) = ((own.from + self.round_trip).min(own.until), 1.0 - 1.0 / error);
        let (idle, wait) = (from - self.busy.until, self.busy.until - from);
        if from > self.busy.until {
            self.lag = self.lag.saturating_sub(idle.scaled(1.0 / error));
            self.busy = Span { from, until: from };
        }
        let service = own.until - self.busy.until;
        let sooner = (from - self.busy.from).scaled(error - 1.0).min(wait);
        let later = self.lag.saturating_sub(wait.scaled(lost));
        self.lag += service.scaled(lost);
        self.busy.until = self.busy.until.max(own.until);
        [sooner, later]
    }
}

/// A time for which one load has kept a QP busy without a break.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Backlog {
    span: Span,
    /// The first id of the load, if it has reads or writes.
    load: Option<u64>,
}

/// Returns by how much the end of the traffic in this `span` can differ with packets. A window inherits that error.
fn fluid_error(span: Span) -> Duration {
    span.length().scaled(fluid_error_of_transfers() - 1.0)
}

fn latest_end(span: Span) -> Time {
    span.until + fluid_error(span)
}

impl Waits {
    /// Returns `None` if no read or write of the `experiment` can share a QP with another message.
    pub fn of(experiment: &Experiment) -> Option<Self> {
        use workload::LoadKind::{Reads, Writes};
        let fabric = &experiment.fabric;
        let has_operations = fabric.loads.iter().any(|it| matches!(it.kind, Reads(_) | Writes(_)));
        (has_operations && fabric.settings.nic.qps != QpCount::PerMessage).then(|| Self {
            has_other_traffic: fabric.loads.len() > 1 || !experiment.flows.is_empty(),
            ..Self::default()
        })
    }

    /// Leaves out the messages of jobs, which are cut into short slices.
    pub fn add_records(&mut self, records: &[Record], loads: &Loads<'_>, experiment: &Experiment) {
        let (fabric, error) = (&experiment.fabric, fluid_error_of_operations());
        for record in records {
            let Event::Ended { posting: Some(posting), .. } = &record.event else { continue };
            let Some(Transfer { src, message, span }) = Transfer::of(record, &fabric.topology)
            else {
                continue;
            };
            let (part, qp) = (Part::of(message, loads), (src, posting.qp));
            let load = match part.kind {
                PartKind::Job { .. } => continue,
                PartKind::Operation { load, .. } => Some(load),
                PartKind::Messages => None,
            };
            let mut times = self.behind_other_load(qp, Backlog { span, load });
            if load.is_none() {
                continue;
            }
            if self.has_other_traffic {
                let drift = self.drifts.entry(qp).or_insert_with(|| Drift {
                    round_trip: fabric.unloaded_paths(src, message.dst).base_rtt,
                    busy: Span { from: Time::ZERO, until: Time::ZERO },
                    lag: Duration::ZERO,
                });
                let [sooner, later] = drift.add(span, error);
                times.least_ns =
                    times.least_ns.min(span.length().saturating_sub(sooner).as_nanos());
                times.most_ns = times.most_ns.max((span.length() + later).as_nanos());
            }
            let known = self.of_operations.entry(part).or_insert(times);
            *known = longer(*known, times);
        }
    }

    /// Notes a message of a `qp`, and returns its times behind the traffic of any other load there.
    fn behind_other_load(&mut self, qp: (NodeId, QpId), own: Backlog) -> Waiting {
        let (Backlog { span, load }, ahead) = (own, self.latest.entry(qp).or_insert(own));
        let own_ns = span.length().as_nanos();
        let mut times = Waiting { fluid_ns: own_ns, least_ns: own_ns, most_ns: own_ns };
        if ahead.load == load && span.from < ahead.span.until {
            ahead.span = ahead.span.joined(span);
            return times;
        }
        if ahead.load != load && span.from < latest_end(ahead.span) {
            times = behind(ahead.span, span);
        }
        if latest_end(span) > latest_end(ahead.span) {
            *ahead = own;
        }
        times
    }

    /// Returns the times that waits can give to each percentile of these `loads`, by the key of its figure.
    pub fn of_percentiles(&self, loads: &[Load]) -> BTreeMap<String, Waiting> {
        use Metric::*;
        let by_load = self.of_operations.iter().filter_map(|(part, &times)| {
            let PartKind::Operation { load, .. } = part.kind else { return None };
            Some((load, times))
        });
        let (by_load, mut all) = (by_load.into_group_map(), BTreeMap::new());
        for load in loads {
            let metrics = match load.kind {
                LoadKind::Reads => [ReadP50, ReadP99, ReadMax],
                LoadKind::Writes => [WriteP50, WriteP99, WriteMax],
                _ => continue,
            };
            let (Some(own), count) = (by_load.get(&load.first_id), load.operations as usize) else {
                continue;
            };
            for (metric, percent) in metrics.into_iter().zip([50.0, 99.0, 100.0]) {
                let slower = count.saturating_sub(nearest_rank(percent, count));
                if slower < own.len() {
                    let at_rank = |of: fn(&Waiting) -> u64| {
                        own.iter().map(of).k_largest(slower + 1).last().unwrap_or_default()
                    };
                    let times = Waiting {
                        fluid_ns: at_rank(|it| it.fluid_ns),
                        least_ns: at_rank(|it| it.least_ns),
                        most_ns: at_rank(|it| it.most_ns),
                    };
                    if times.least_ns == times.most_ns {
                        continue;
                    }
                    let key = MetricKey::of_load(&load.tag, metric).to_string();
                    all.entry(key).and_modify(|it| *it = longer(*it, times)).or_insert(times);
                }
            }
        }
        all
    }
}

fn longer(a: Waiting, b: Waiting) -> Waiting {
    Waiting {
        fluid_ns: a.fluid_ns.max(b.fluid_ns),
        least_ns: a.least_ns.max(b.least_ns),
        most_ns: a.most_ns.max(b.most_ns),
    }
}

/// Returns the times of a message that has this span of its `own`, behind the traffic `ahead`.
fn behind(ahead: Span, own: Span) -> Waiting {
    let waited = ahead.until.max(own.from) - own.from;
    let more = latest_end(ahead) - ahead.until.max(own.from);
    Waiting {
        fluid_ns: own.length().as_nanos(),
        least_ns: own.length().saturating_sub(fluid_error(ahead).min(waited)).as_nanos(),
        most_ns: (own.length() + more).as_nanos(),
    }
}
