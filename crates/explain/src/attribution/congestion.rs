//! Finds where the pauses, queues, drops and deadlocks of a fabric began: at a fault, at a slow
//! receiver, at a port with too little headroom, or at an overloaded port.

use std::collections::BTreeMap;

use fabric_measure::Metric;
use fabric_measure::phrases::counted;
use fabric_measure::units::{Bytes, Nanos};
use fabric_records::{DropCause, Error, LossTotalRow, Tier};

use super::context::Resource;
use super::costs::{Costs, sample_by_weight};
use super::failures::latest_fault;
use super::outages::describe;
use super::pause_origins::{RootKind, paused_by, slow_receiver};
use super::usage::{self, Query, Usage};
use super::{Context, Miss};
use crate::Cause;
use crate::keys::{PortKey, Span};
use crate::pause_trees::{PauseRoot, PauseTree};
use crate::run_index::Port;

/// The most episodes of pauses, queues or drops that are examined.
const MAX_EXAMINED: usize = 32;

/// What has been found, and the overloaded ports whose traffic has yet to be measured.
#[derive(Default)]
struct Findings {
    costs: Costs,
    overloads: Vec<(Overload, f64)>,
}

struct Overload {
    port: Port,
    span: Span,
    /// If the port leads to a slow receiver, the sentence that says so.
    slowness: Option<String>,
}

/// The costs, in any unit, behind a metric of pauses, queues, drops or deadlocks.
pub(super) fn costs(cx: &Context, miss: &Miss) -> Result<Costs, Error> {
    let mut findings = Findings::default();
    match miss.requirement.metric {
        Metric::PeakQueue | Metric::PeakBuffer => findings.add_peak(cx, miss.requirement.metric)?,
        Metric::Overflow | Metric::Drops if miss.is_at_queue_limit() => {
            findings.add_peak(cx, Metric::PeakQueue)?
        }
        Metric::Overflow | Metric::Drops => findings.add_drops(cx, miss.requirement.metric)?,
        Metric::TrimmedPackets => findings.add_trims(cx)?,
        Metric::Deadlocks => {
            for tree in cx.pause_trees.trees.iter().filter(|it| it.root == PauseRoot::Cycle) {
                findings.add_pauses(cx, Some(tree), 1.0);
            }
        }
        _ => findings.add_time_paused(cx, miss),
    }

    let Findings { mut costs, overloads } = findings;
    let overloads = sample_by_weight(overloads, MAX_EXAMINED);
    let tag = miss.requirement.load.as_deref();
    let queries = Vec::from_iter(overloads.iter().map(|(Overload { port, span, .. }, _)| {
        let resources = vec![Resource::Link((port.node, port.port))];
        Query { span: *span, resources, tag, except: None }
    }));
    for ((overload, weight), usages) in overloads.iter().zip(usage::measure(cx, &queries)?) {
        overload.add_to(&mut costs, cx, &usages[0], *weight);
    }
    Ok(costs)
}

impl Findings {
    fn add_pauses(&mut self, cx: &Context, tree: Option<&PauseTree>, weight: f64) {
        let untraced = || "The pauses could not be traced to an origin.".to_owned();
        let Some(tree) = tree else {
            return self.costs.add(Cause::Unknown, weight, untraced);
        };
        let (port, slowness) = match RootKind::of(cx, tree) {
            RootKind::Other(cause, example) => return self.costs.add(cause, weight, || example),
            RootKind::Overload(port) => (Some(port), None),
            RootKind::SlowReceiver(_, slowness) => {
                (cx.run_index.link(tree.origin.0).map(|it| it.port), Some(slowness))
            }
        };
        let span = Span { until_ns: tree.root_until_ns, ..tree.span };
        self.overloads.extend(port.map(|port| (Overload { port, span, slowness }, weight)));
    }

    fn add_time_paused(&mut self, cx: &Context, miss: &Miss) {
        let metric = miss.requirement.metric;
        let mut by_tree = BTreeMap::new();
        for (position, pause) in cx.run_index.pauses.iter() {
            let length_ns = pause.span.length_ns() as f64;
            let weight = match metric {
                Metric::LongestPause if length_ns < miss.figure => continue,
                Metric::PauseFrames => cx.frames_in_pause(&pause),
                _ if miss.queue.is_some_and(|queue| queue != pause.egress) => continue,
                _ => match miss.span.map(|span| span.overlap_ns(pause.span)) {
                    Some(0) => continue,
                    Some(overlap_ns) => overlap_ns as f64,
                    None => length_ns,
                },
            };
            let tree = cx.pause_trees.tree_of(position);
            by_tree.entry(tree.map(|it| it.number)).or_insert((tree, 0.0)).1 += weight;
        }
        for (tree, weight) in by_tree.into_values() {
            self.add_pauses(cx, tree, weight);
        }
    }

    /// Adds the queue of `port_key` as it was at `at_ns`.
    fn add_queue(
        &mut self,
        cx: &Context,
        (port_key, priority): (PortKey, u8),
        at_ns: u64,
        weight: f64,
    ) {
        let Some(link) = cx.run_index.link(port_key) else { return };
        // What is in the queue arrived within the time that the queue takes to drain.
        let interval_ns = cx.fabric.settings.records.queue_interval.as_nanos();
        let span =
            Span::at(at_ns).with_lead(link.time_for(link.row.peak_queue_bytes).max(interval_ns));
        // For as long as its port was paused, the queue only passed those pauses on.
        let weight_per_ns = weight / span.length_ns().max(1) as f64;
        let mut weight = weight;
        for (tree, time_ns) in paused_by(cx, (port_key, priority), span) {
            self.add_pauses(cx, tree, weight_per_ns * time_ns as f64);
            weight -= weight_per_ns * time_ns as f64;
        }
        if weight <= 0.0 {
            return;
        }
        if let Some((_, fault)) = cx.outages.during(port_key, span) {
            self.costs.add(Cause::Fault, weight, || describe(fault, cx.run_index));
        } else {
            self.overloads.push((Overload { port: link.port, span, slowness: None }, weight));
        }
    }

    fn add_peak(&mut self, cx: &Context, metric: Metric) -> Result<(), Error> {
        let records = cx.run_index.records;
        let is_switch =
            |node| records.nodes.iter().any(|it| it.node == node && it.tier != Tier::Host);
        let switches = records.nodes.iter().filter(|it| it.tier != Tier::Host);
        let fullest = switches.max_by_key(|it| it.peak_buffer_bytes).map(|it| it.node);
        let mut ports = Vec::from_iter(records.ports.iter().filter(|it| it.peak_queue_bytes > 0));
        ports.sort_by_key(|port| std::cmp::Reverse(port.peak_queue_bytes));
        let ports: Vec<_> = match metric {
            Metric::PeakBuffer => ports.into_iter().filter(|it| Some(it.node) == fullest).collect(),
            _ => ports.into_iter().find(|it| is_switch(it.node)).into_iter().collect(),
        };
        let mut peaks = BTreeMap::from_iter(
            ports.iter().map(|it| ((it.node, it.port), None::<(u64, u64, u8)>)),
        );
        records.queues.for_each(|sample| {
            if let Some(peak) = peaks.get_mut(&(sample.node, sample.port))
                && peak.is_none_or(|(bytes, ..)| sample.peak_bytes > bytes)
            {
                *peak = Some((sample.peak_bytes, sample.at_ns, sample.priority));
            }
        })?;
        for row in ports {
            let (port_key, weight) = ((row.node, row.port), row.peak_queue_bytes as f64);
            match (peaks[&port_key], cx.run_index.link(port_key)) {
                (Some((_, at_ns, priority)), _) => {
                    self.add_queue(cx, (port_key, priority), at_ns, weight)
                }
                // A queue that was too shallow to be sampled has no time, so the whole run is used.
                (None, Some(link)) => {
                    let span =
                        Span { from_ns: 0, until_ns: cx.run_index.summary.simulated_time_ns };
                    let slowness = slow_receiver(cx, row.peer).filter(|_| row.paused_ns > 0);
                    self.overloads.push((Overload { port: link.port, span, slowness }, weight));
                }
                (None, None) => {}
            }
        }
        Ok(())
    }

    fn add_drops(&mut self, cx: &Context, metric: Metric) -> Result<(), Error> {
        let drops = &cx.run_index.summary.drops;
        let counts = |cause| {
            metric == Metric::Drops || matches!(cause, DropCause::Overflow | DropCause::Lossy)
        };
        let total = match metric {
            Metric::Drops => drops.total(),
            _ => drops.overflow.saturating_add(drops.lossy),
        };
        let mut sample = LossSample::of(total);
        // The losses that are recorded suggest the suspects, and reruns decide among those.
        _ = cx.run_index.records.for_each_drop(|drops, cause| {
            if counts(cause) {
                sample.offer(drops);
            }
        })?;
        sample.drawn.iter().try_for_each(|drop| self.add_drop(cx, drop))
    }

    /// Examines the queues of the packets at even steps through all that were trimmed.
    fn add_trims(&mut self, cx: &Context) -> Result<(), Error> {
        let mut sample = LossSample::of(cx.run_index.summary.trimmed_packets);
        _ = cx.run_index.records.for_each_trim(|trims| sample.offer(trims))?;
        for LossTotalRow { node, port, priority, until_ns, .. } in sample.drawn {
            self.add_queue(cx, ((node, port), priority), until_ns, 1.0);
        }
        Ok(())
    }

    fn add_drop(&mut self, cx: &Context, drop: &LossTotalRow) -> Result<(), Error> {
        let LossTotalRow { from_ns: at_ns, node, port, priority, cause: Some(cause), .. } = *drop
        else {
            return Ok(());
        };
        if let Some(shortfall) = cx.headroom_shortfalls.behind(drop) {
            self.costs.add(Cause::Headroom, 1.0, || shortfall.to_string());
            return Ok(());
        }
        match (cause, slow_receiver(cx, node)) {
            (DropCause::LinkError, _) => self.costs.add(Cause::Fault, 1.0, || {
                format!("The link at {} corrupts packets.", cx.run_index.names.place(node, port))
            }),
            (DropCause::CrashedOrCut | DropCause::Ttl, _) => {
                let at_port = cx.outages.during((node, port), Span::at(at_ns + 1).with_lead(2));
                match at_port.map(|(_, fault)| fault).or(latest_fault(cx.run_index, at_ns)) {
                    Some(fault) => {
                        self.costs.add(Cause::Fault, 1.0, || describe(fault, cx.run_index))
                    }
                    None => self.costs.add(Cause::Unknown, 1.0, || {
                        "Packets ran out of hops, with no fault to explain it.".into()
                    }),
                }
            }
            (DropCause::Watchdog, _) => self.add_queue(cx, ((node, port), priority), at_ns, 1.0),
            (DropCause::Overflow | DropCause::Lossy, slowness) => {
                let (run_index, when) = (cx.run_index, Span::at(at_ns));
                let slowed =
                    || run_index.fault_of(node, fabric_records::FaultKind::SlowReceiver, when);
                match (run_index.hang_of(node, priority, when).or_else(slowed), slowness) {
                    (Some(fault), _) => {
                        self.costs.add(Cause::Fault, 1.0, || describe(fault, cx.run_index))
                    }
                    (None, Some(slowness)) => self.costs.add(Cause::SlowReceiver, 1.0, || slowness),
                    (None, None) => {
                        // The record may name the ingress port, and not the full one.
                        let when = Span::at(at_ns);
                        let deepest = cx
                            .row_source
                            .during(when, |it| it.depths.deepest(node, priority, when))?;
                        let ports = cx.run_index.records.ports.iter().filter(|it| it.node == node);
                        let fullest =
                            || ports.max_by_key(|it| it.peak_queue_bytes).map(|it| (node, it.port));
                        if let Some(port_key) =
                            deepest.map(|(port_key, _)| port_key).or_else(fullest)
                        {
                            self.add_queue(cx, (port_key, priority), at_ns, 1.0);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// The packets at even steps through all that were lost.
struct LossSample {
    step: u64,
    seen: u64,
    /// For each packet, the total that has it.
    drawn: Vec<LossTotalRow>,
}

impl LossSample {
    fn of(packets: u64) -> Self {
        let step = packets.div_ceil(MAX_EXAMINED as u64).max(1);
        Self { step, seen: (step - 1) / 2, drawn: Vec::new() }
    }

    fn offer(&mut self, losses: &LossTotalRow) {
        let before = self.seen / self.step;
        self.seen = self.seen.saturating_add(losses.packets);
        let draws = (before..self.seen / self.step).take(MAX_EXAMINED - self.drawn.len());
        self.drawn.extend(draws.map(|_| losses.clone()));
    }
}

impl Overload {
    /// Divides its `weight` between the load and the others, by their `usage` of the port's link.
    fn add_to(&self, costs: &mut Costs, cx: &Context, usage: &Usage, weight: f64) {
        let (Self { port, span, .. }, total) = (self, usage.total());
        let of_others = weight * usage.other_loads.bytes as f64 / total.bytes.max(1) as f64;
        costs.add(Cause::Pauses, of_others, || {
            let tag = usage.largest_other.as_ref().map_or("", |(_, tag)| tag);
            format!("The pauses began at {port}, with the traffic of other loads such as `{tag}`.")
        });
        if let Some(slowness) = &self.slowness {
            return costs.add(Cause::SlowReceiver, weight - of_others, || slowness.clone());
        }
        costs.add(Cause::CongestionControl, weight - of_others, || {
            let link = cx.run_index.link((port.node, port.port));
            let senders = match total.connections {
                0 => "its senders".to_owned(),
                count => counted(count, "connection"),
            };
            format!(
                "Between {} and {}, {senders} sent faster than {port} could carry, and its queue \
                 grew to {}.",
                Nanos::from(span.from_ns),
                Nanos::from(span.until_ns),
                Bytes(link.map_or(0, |it| it.row.peak_queue_bytes) as f64)
            )
        });
    }
}
