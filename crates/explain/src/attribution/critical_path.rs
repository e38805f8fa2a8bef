//! Follows the critical path of an operation backwards from its last message.
//!
//! A message was delivered when it was because it waited behind an earlier one on its QP,
//! or because it started when it did. It started then because another message arrived, or because
//! its rank was late. Following these links cuts the operation's time into transfers. Each transfer
//! needs some time for serialisation and some for latency, and whatever is left is a wait.

mod nccl;
mod simai;

use std::cell::LazyCell;

use fabric_measure::delivered_ns;
use fabric_measure::units::{self, GigabitsPerSecond, Nanos};
use fabric_model::workload::{Collective, Load};
use fabric_records::{Error, MessageRow};
use rustc_hash::FxHashMap;

use super::Context;
use super::costs::{Costs, sample_by_weight};
use super::failures::stoppage;
use super::intervals::{IntervalKind, MeasuredInterval};
use super::outages::describe;
use super::transfer::{Transfer, main_path};
use crate::Cause;
use crate::keys::Span;
use crate::qps::{QpTraffic, Qps};

/// The records round times to whole nanoseconds, so two that differ by this much are the same.
const ROUNDING_NS: u64 = 2;
/// A path with more waits than this is thinned to half as many, which bounds its memory.
const MAX_WAITS_HELD: usize = 2048;

/// The time of one interval, in nanoseconds.
#[derive(Default)]
pub(super) struct CriticalPath {
    /// The time whose cause is plain without looking at any link.
    pub costs: Costs,
    /// The transfers that waited.
    pub waits: Waits,
}

/// Transfers, from the latest to the earliest, each with the waiting time that it stands for.
pub(super) type Waits = Vec<(Transfer, f64)>;

/// What the walk looks at next.
enum Cursor {
    /// The transfer of this message.
    Transfer(MessageRow),
    /// What made the rank that sent this message ready at `at_ns`, for the message's own iteration
    /// or for one that many before it.
    RankReady {
        message: MessageRow,
        at_ns: u64,
        iterations_back: u32,
    },
    /// What kept this slice of one of NCCL's collectives from starting when its data was ready.
    Held(MessageRow),
    /// What a message of a flow file waited for, searching backwards from `at_ns`.
    Dependency {
        host: u32,
        start_ns: u64,
        at_ns: u64,
    },
    /// The message of the same write whose ACK let this one start at `at_ns`, if there is one.
    WriteQueue {
        message: MessageRow,
        at_ns: u64,
    },
    Done,
}

struct PathWalk<'a> {
    cx: &'a Context<'a>,
    interval: &'a MeasuredInterval,
    cursor: Cursor,
    remaining_ns: f64,
    path: CriticalPath,
}

/// The QPs of one chunk, under both of their hosts.
type ByHost<'a> = FxHashMap<u32, Vec<&'a QpTraffic<'a>>>;

/// The critical path of each of the `intervals`.
pub(super) fn follow(
    cx: &Context,
    intervals: &[MeasuredInterval],
) -> Result<Vec<CriticalPath>, Error> {
    let mut walks = Vec::from_iter(intervals.iter().map(|interval| PathWalk::new(cx, interval)));
    advance(cx, &mut walks)?;
    Ok(walks.into_iter().map(PathWalk::finish).collect())
}

/// Takes each of the `walks` to its end.
fn advance(cx: &Context, walks: &mut [PathWalk]) -> Result<(), Error> {
    let run = Span { from_ns: 0, until_ns: cx.run_index.summary.simulated_time_ns };
    for part in Vec::from_iter(cx.row_source.chunks_of(run)).into_iter().rev() {
        if !walks.iter().any(|walk| walk.is_due_in(part)) {
            continue;
        }
        cx.row_source.during(part, |indexed| {
            let by_host = LazyCell::new(|| by_host(&indexed.qps));
            for walk in &mut *walks {
                // Every step goes back in time or along a QP. Damaged records may not.
                let mut steps_left = 4 * cx.run_index.records.messages.len() + 16;
                while walk.is_due_in(part) && steps_left > 0 {
                    steps_left -= 1;
                    walk.cursor = match std::mem::replace(&mut walk.cursor, Cursor::Done) {
                        Cursor::Transfer(message) => walk.transfer(message, &indexed.qps),
                        Cursor::RankReady { message, at_ns, iterations_back } => {
                            walk.rank_ready(message, at_ns, iterations_back, &by_host)
                        }
                        Cursor::Dependency { host, start_ns, at_ns } => walk.dependency(
                            host,
                            start_ns,
                            Span { until_ns: at_ns, ..part },
                            &by_host,
                        ),
                        Cursor::WriteQueue { message, at_ns } => {
                            walk.write_queue(&message, Span { until_ns: at_ns, ..part }, &by_host)
                        }
                        Cursor::Held(message) => walk.held(message, &by_host),
                        Cursor::Done => Cursor::Done,
                    };
                }
            }
        })?;
    }
    Ok(())
}

fn by_host<'a>(qps: &'a Qps) -> ByHost<'a> {
    let mut by_host = ByHost::default();
    for qp in qps.all() {
        for host in [qp.src, qp.messages[0].row.dst] {
            by_host.entry(host).or_default().push(qp);
        }
    }
    by_host
}

/// The last message that `is_wanted` which these QPs delivered within `span`, and when.
fn last_delivery<'a>(
    qps: impl Iterator<Item = &'a QpTraffic<'a>>,
    span: Span,
    is_wanted: impl Fn(&MessageRow) -> bool,
) -> Option<(u64, &'a MessageRow)> {
    let of_qp = |qp: &'a QpTraffic| {
        let open = qp.during(span);
        let count =
            open.partition_point(|it| it.row.delivered_ns.is_some_and(|at| at <= span.until_ns));
        let row = open[..count].iter().rfind(|it| is_wanted(it.row))?.row;
        Some((delivered_ns(row).filter(|&at_ns| at_ns >= span.from_ns)?, row))
    };
    qps.filter_map(of_qp).max_by_key(|&(at_ns, row)| (at_ns, row.id))
}

impl<'a> PathWalk<'a> {
    fn new(cx: &'a Context, interval: &'a MeasuredInterval) -> Self {
        let mut walk = Self {
            cx,
            interval,
            cursor: Cursor::Transfer(interval.last.clone()),
            remaining_ns: interval.time_ns,
            path: CriticalPath::default(),
        };
        if interval.ends_with_ack
            && let Some((from_ns, until_ns)) =
                delivered_ns(&interval.last).zip(interval.last.acked_ns)
        {
            walk.add_transfer(Transfer::of_reply(cx, &interval.last, Span { from_ns, until_ns }));
        }
        walk
    }

    /// Whether the next step needs the records of `part` or of a later time.
    fn is_due_in(&self, part: Span) -> bool {
        let at_ns = match &self.cursor {
            Cursor::Transfer(message) | Cursor::Held(message) => message.start_ns,
            Cursor::RankReady { at_ns, .. }
            | Cursor::Dependency { at_ns, .. }
            | Cursor::WriteQueue { at_ns, .. } => Some(*at_ns),
            Cursor::Done => None,
        };
        self.remaining_ns > ROUNDING_NS as f64 && at_ns.is_some_and(|at_ns| at_ns >= part.from_ns)
    }

    fn finish(mut self) -> CriticalPath {
        let unexplained = "The records do not show what a message on the critical path waited for \
                           before it started.";
        self.spend(Cause::Unknown, self.remaining_ns, || unexplained.to_owned());
        self.path
    }

    fn spend(&mut self, cause: Cause, time_ns: f64, example: impl FnOnce() -> String) {
        let time_ns = time_ns.min(self.remaining_ns);
        self.remaining_ns -= time_ns;
        self.path.costs.add(cause, time_ns, example);
    }

    /// Accounts for the part of `span` for which a fault had stopped any of the `hosts`, and returns
    /// its length.
    fn spend_stopped(&mut self, hosts: &[u32], span: Span) -> u64 {
        let run_index = self.cx.run_index;
        let Some((stopped_ns, fault)) = stoppage(run_index, hosts, span) else { return 0 };
        self.spend(Cause::Fault, stopped_ns as f64, || describe(fault, run_index));
        stopped_ns
    }

    fn transfer(&mut self, message: MessageRow, qps: &Qps) -> Cursor {
        let qp = message.connection.and_then(|number| qps.numbered(number));
        let Some((qp, start_ns)) = qp.zip(message.start_ns) else { return Cursor::Done };
        let until_ns =
            delivered_ns(&message).unwrap_or(start_ns.saturating_add(self.interval.time_ns as u64));
        let mut wait = Transfer::of(self.cx, &message, Span { from_ns: start_ns, until_ns });
        if qps.are_whole() {
            wait.path = main_path(self.cx, qp, wait.span);
            // ACKs keep to the path that the hash gave them if the data does, and no link is down.
            let lead_ns = self.cx.fabric.settings.routing.reconvergence.as_nanos();
            let is_unmoved = qps.are_traced_at(until_ns)
                || (!qp.path_before_faults.is_empty()
                    && wait.path.iter().all(|port| qp.path_before_faults.contains(port))
                    && !self
                        .cx
                        .run_index
                        .faults_during(wait.span.with_lead(lead_ns))
                        .any(|it| it.kind.cuts_links()));
            wait.paused_ack_ports = is_unmoved.then(|| qp.paused_ack_ports.clone());
        }
        let position = qp.messages.partition_point(|it| it.row.sequence < message.sequence);
        let before = qp.messages[..position].last().map(|it| it.row);
        let unqueued_ns = start_ns + wait.latency_ns as u64;
        // A message of another load has no critical path that leads to this one's start. Waiting
        // behind it is part of this transfer, and its bytes are found on the links.
        let before = before.filter(|row| self.cx.is_under(&row.tag, self.interval.tag.as_deref()));
        let blocker = before.and_then(|row| Some((row, delivered_ns(row)?)));
        match blocker.filter(|&(_, at_ns)| at_ns > unqueued_ns && at_ns <= until_ns) {
            Some((blocker, at_ns)) => {
                wait.span.from_ns = at_ns;
                wait.latency_ns = 0.0;
                self.add_transfer(wait);
                Cursor::Transfer(blocker.clone())
            }
            None => {
                self.add_transfer(wait);
                self.started(message, start_ns)
            }
        }
    }

    fn add_transfer(&mut self, wait: Transfer) {
        let length_ns = wait.span.length_ns() as f64;
        // The walk may end partway through a transfer that began before the interval did.
        let part = (self.remaining_ns / length_ns).min(1.0);
        let MessageRow { src, dst, bytes, .. } = wait.message;
        let (src_name, dst_name) = self.cx.pair((src, dst));
        let size = units::Bytes(bytes as f64);
        let serialisation_ns = wait.serialisation_ns.min(length_ns);
        let latency_ns = wait.latency_ns.min(length_ns - serialisation_ns);
        let sending = Nanos(wait.serialisation_ns);
        let rate =
            GigabitsPerSecond(8.0 * self.cx.cuts.bytes_of(&wait.message) / wait.serialisation_ns);
        self.spend(Cause::LineRate, serialisation_ns * part, || {
            let way =
                if wait.message.uses_network() { "" } else { " inside their scale-up domain" };
            format!("Sending {size} from {src_name} to {dst_name}{way} takes {sending} at {rate}.")
        });
        self.spend(Cause::Latency, latency_ns * part, || {
            format!(
                "A message of {size} from {src_name} to {dst_name} is sent in {sending}, but a \
                 round \
                 trip between them takes {} without any queue.",
                Nanos(wait.round_trip_ns)
            )
        });
        let excess_ns = (wait.excess_ns() * part).min(self.remaining_ns);
        if excess_ns > 0.0 {
            self.remaining_ns -= excess_ns;
            self.add_waits([(wait, excess_ns)]);
        }
    }

    fn add_waits(&mut self, waits: impl IntoIterator<Item = (Transfer, f64)>) {
        self.path.waits.extend(waits);
        if self.path.waits.len() > MAX_WAITS_HELD {
            self.path.waits =
                sample_by_weight(std::mem::take(&mut self.path.waits), MAX_WAITS_HELD / 2);
        }
    }

    /// Finds what made the sender of a collective's `message` ready at `at_ns`.
    fn rank_ready(
        &mut self,
        message: MessageRow,
        at_ns: u64,
        iterations_back: u32,
        by_host: &ByHost,
    ) -> Cursor {
        let around =
            Span { from_ns: at_ns.saturating_sub(ROUNDING_NS), until_ns: at_ns + ROUNDING_NS };
        if let Some(cursor) = self.released_by_senders_ack(&message, around, by_host) {
            return cursor;
        }
        let is_arrival = |qp: &&QpTraffic| qp.src != message.src;
        let qps = by_host.get(&message.src).into_iter().flatten().copied().filter(is_arrival);
        if let Some((_, trigger)) =
            last_delivery(qps, around, |row| self.cx.is_of_collective(row.id))
        {
            return Cursor::Transfer(trigger.clone());
        }
        if let Some(cursor) = self.released_by_own_slice(message.src, around, by_host) {
            return cursor;
        }
        let Some((load, job, iteration)) = self.cx.job_of(message.id) else { return Cursor::Done };
        let Some(iteration) = iteration.checked_sub(iterations_back) else {
            return self.started_by_load(message.src, job.start.as_nanos());
        };
        let at_ns = at_ns.saturating_sub(self.wait_for_rank(load, job, message.src, iteration));
        Cursor::RankReady { message, at_ns, iterations_back: iterations_back + 1 }
    }

    /// What follows the start of a message that waited behind no other on its QP.
    fn started(&mut self, message: MessageRow, at_ns: u64) -> Cursor {
        let host = message.src;
        if message.ready_ns.is_some() {
            Cursor::Held(message)
        } else if self.cx.is_of_collective(message.id) {
            let at_ns = at_ns.saturating_sub(self.simai_start_delay(&message));
            Cursor::RankReady { message, at_ns, iterations_back: 0 }
        } else if self.cx.is_write(message.id) {
            Cursor::WriteQueue { message, at_ns }
        } else if !self.cx.is_listed(message.id) {
            self.started_by_load(host, at_ns)
        } else if self.cx.fabric.has_dependencies {
            Cursor::Dependency { host, start_ns: at_ns, at_ns }
        } else {
            self.scheduled(host, at_ns);
            self.started_by_load(host, at_ns)
        }
    }

    /// A write may have only so many blocks unacknowledged, so all but its first blocks start when an
    /// ACK arrives. This looks for that ACK's message among those delivered during `searched`.
    fn write_queue(&mut self, message: &MessageRow, searched: Span, by_host: &ByHost) -> Cursor {
        let (host, start_ns) = (message.src, searched.until_ns);
        let qps = by_host.get(&host).into_iter().flatten().copied().filter(|qp| qp.src == host);
        let made_room = |row: &MessageRow| {
            row.tag == message.tag
                && row.acked_ns.is_some_and(|at_ns| at_ns.abs_diff(start_ns) <= ROUNDING_NS)
        };
        let Some((at_ns, trigger)) = last_delivery(qps, searched, made_room) else {
            return if self.interval.is_checkpoint {
                self.late_checkpoint(host)
            } else if self.cx.is_checkpoint(message.id) || self.cx.is_of_programs(message.id) {
                // It began when an iteration ended, and so not at a time that the scenario fixes.
                Cursor::Done
            } else {
                self.started_by_load(host, start_ns)
            };
        };
        let ack = Transfer::of_reply(self.cx, trigger, Span { from_ns: at_ns, until_ns: start_ns });
        // An ACK that was lost or held up is no part of the latency.
        self.add_transfer(ack);
        Cursor::Transfer(trigger.clone())
    }

    /// Ends the walk at the first block of a rank's shard. A checkpoint is timed from the start of
    /// its first rank, so the rest of its time is what this rank began later by.
    fn late_checkpoint(&mut self, host: u32) -> Cursor {
        let (late, name) = (Nanos(self.remaining_ns), self.cx.node(host));
        self.spend(Cause::Straggler, late.0, || {
            format!("{name} ends its iteration and begins to write {late} after the first.")
        });
        Cursor::Done
    }

    /// Ends the walk at a message whose start the scenario fixes. The time before that start counts
    /// only for a metric that is measured from the beginning of the run.
    fn started_by_load(&mut self, host: u32, start_ns: u64) -> Cursor {
        if self.interval.interval_kind == IntervalKind::Run {
            let host = self.cx.node(host);
            self.spend(Cause::LateStart, start_ns as f64, || {
                format!(
                    "The run ends with traffic that the scenario starts only at {}, from \
                     {host}.",
                    Nanos::from(start_ns)
                )
            });
        }
        Cursor::Done
    }

    /// The records do not say what a message of a flow file waited for. It is taken to be the last
    /// delivery to or from its sender, and any long gap after that is left unexplained.
    fn dependency(&mut self, host: u32, start_ns: u64, searched: Span, by_host: &ByHost) -> Cursor {
        let qps = by_host.get(&host).into_iter().flatten().copied();
        let is_listed = |row: &MessageRow| self.cx.is_listed(row.id);
        let Some((at_ns, trigger)) = last_delivery(qps, searched, is_listed) else {
            return match searched.from_ns.checked_sub(1) {
                Some(at_ns) => Cursor::Dependency { host, start_ns, at_ns },
                None => self.scheduled(host, start_ns),
            };
        };
        let gap_ns = start_ns.saturating_sub(at_ns);
        let ack_ns = trigger.acked_ns.map_or(0, |acked_ns| acked_ns.saturating_sub(at_ns));
        let (gap, name) = (Nanos::from(gap_ns), self.cx.node(host));
        if gap_ns <= ack_ns.max(self.cx.fabric.out_of_band_delay.as_nanos()) + ROUNDING_NS {
            self.spend(Cause::Latency, gap_ns as f64, || {
                format!("{name} waits {gap} to learn that a message was delivered.")
            });
        } else if self.interval.late_starts.contains(&(host, start_ns)) {
            return self.scheduled(host, start_ns);
        } else {
            self.spend(Cause::Unknown, gap_ns as f64, || {
                format!("{name} waits {gap} before it sends, and the records do not say for what.")
            });
        }
        Cursor::Transfer(trigger.clone())
    }

    /// Ends the walk at a message that started when its file said.
    fn scheduled(&mut self, host: u32, start_ns: u64) -> Cursor {
        if self.interval.late_starts.contains(&(host, start_ns)) {
            let host = self.cx.node(host);
            self.spend(Cause::Straggler, start_ns as f64, || {
                format!("{host} first sends at {}, long after most others.", Nanos::from(start_ns))
            });
        }
        Cursor::Done
    }

    /// Accounts for the time between a rank's end of one iteration and its start of the next, and
    /// returns its length.
    fn wait_for_rank(&mut self, load: &Load, job: &Collective, host: u32, iteration: u32) -> u64 {
        let rank = load.hosts.iter().position(|it| it.0 == host).unwrap_or(usize::MAX);
        let late_ns = job.stragglers.lateness(rank, iteration).as_nanos();
        let host = self.cx.node(host);
        self.spend(Cause::Straggler, late_ns as f64, || {
            format!("Rank {rank} ({host}) starts {} late.", Nanos::from(late_ns))
        });
        // All ranks compute for as long, so that is no part of an iteration's time.
        let compute_ns = if iteration > 0 { job.compute.as_nanos() } else { 0 };
        if self.interval.interval_kind == IntervalKind::Run {
            self.spend(Cause::Unknown, compute_ns as f64, || {
                format!("Ranks compute for {} between iterations.", Nanos::from(compute_ns))
            });
        }
        late_ns + compute_ns
    }
}
