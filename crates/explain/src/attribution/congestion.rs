//! Attributes the metrics of the fabric itself: pauses, queues, drops and deadlocks.
//!
//! Each of them leads back to a fault, a slow receiver, too little headroom or an overloaded port.
//! An overloaded port is put down to a fault or to the hash if the links beside it show that, and
//! otherwise to the scheme, whose task it is to keep queues short.

use std::collections::BTreeMap;

use fabric_measure::Metric;
use fabric_measure::phrases::{counted, percent};
use fabric_measure::units::{Bytes, Nanos};
use fabric_records::{DropCause, DropRow, Error, Tier, TrimRow};

use super::costs::{Costs, sample_by_weight};
use super::failures::{describe, latest_fault};
use super::pause_origins::{RootKind, paused_by, slow_receiver};
use super::usage::{self, Query, Resource, Usage};
use super::{Context, Miss};
use crate::Cause;
use crate::pause_trees::{PauseRoot, PauseTree};
use crate::run_index::{Port, PortKey, Span};

/// The most episodes of pauses, queues or drops that are examined.
const MAX_EXAMINED: usize = 32;
/// A link is unevenly loaded if the mean link of its cut had at most this share of its load.
const MAX_MEAN_LOAD: f64 = 0.6;
/// A link's overload is an incast if one of its receivers took in at least this share of as many bytes,
/// and was busy for at least this share of as long.
const MIN_SHARE_AT_RECEIVER: f64 = 0.9;
/// A load has no part in an overload if it sent less than this share of the port's bytes.
const MIN_SHARE_OF_OVERLOAD: f64 = 0.1;
/// A queue is only passing pauses on if its port was paused for this share of the time.
const MIN_PAUSED_SHARE: f64 = 0.2;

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
        let cut = cx.cuts.around(port.node, port.peer).map(Resource::Cut);
        let resources = [Resource::Link((port.node, port.port))].into_iter().chain(cut).collect();
        Query { span: *span, resources, tag, except: None }
    }));
    let usages = usage::measure(cx, &queries)?;
    // What lies ahead of each port: the link into the receiver of its largest flow.
    let ahead = Vec::from_iter(queries.iter().zip(&usages).map(|(query, usages)| {
        let cuts =
            usages[0].largest.into_iter().flat_map(|(_, src, dst)| cx.cuts.between(src, dst));
        let into_host = cuts.filter(|&cut| cut.is_inbound && cx.cuts.host_of(cut).is_some());
        Query { resources: into_host.map(Resource::Cut).collect(), ..*query }
    }));
    let at_receivers = usage::measure(cx, &ahead)?;
    for (number, (overload, weight)) in overloads.iter().enumerate() {
        let receiver = ahead[number].resources.first().copied().zip(at_receivers[number].first());
        let (cause, example) = overload.explain(cx, &usages[number], receiver);
        costs.add(cause, *weight, || example);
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
        for (position, pause) in (0..).zip(&cx.run_index.pauses) {
            let length_ns = pause.span.length_ns() as f64;
            let weight = match metric {
                Metric::LongestPause if length_ns < miss.figure => continue,
                Metric::PauseFrames => cx.frames_in_pause(pause),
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
        let pauses = paused_by(cx, (port_key, priority), span);
        let paused_ns = pauses.iter().map(|&(_, time_ns)| time_ns).sum::<u64>() as f64;
        if paused_ns > MIN_PAUSED_SHARE * span.length_ns() as f64 {
            for (tree, time_ns) in pauses {
                self.add_pauses(cx, tree, weight * time_ns as f64 / paused_ns);
            }
        } else if let Some((_, fault)) = cx.outages.during(port_key, span) {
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
        let step = total.div_ceil(MAX_EXAMINED as u64).max(1);
        let (mut seen, mut sample) = (0, Vec::new());
        cx.run_index.records.drops.for_each(|drop| {
            if counts(drop.cause) {
                if seen % step == step / 2 && sample.len() <= MAX_EXAMINED {
                    sample.push(drop.clone());
                }
                seen += 1;
            }
        })?;
        for drop in &sample {
            self.add_drop(cx, drop)?;
        }
        Ok(())
    }

    /// Examines the queues of the packets at even steps through all that were trimmed.
    fn add_trims(&mut self, cx: &Context) -> Result<(), Error> {
        let step = cx.run_index.summary.trimmed_packets.div_ceil(MAX_EXAMINED as u64).max(1);
        let (mut seen, mut sample) = (step / 2, Vec::new());
        cx.run_index.records.trims.for_each(|trims| {
            let next = seen.saturating_add(trims.packets.into());
            let draws = next / step - seen / step;
            if draws > 0 && sample.len() <= MAX_EXAMINED {
                sample.push((trims.clone(), draws as f64));
            }
            seen = next;
        })?;
        for (TrimRow { node, port, priority, until_ns, .. }, weight) in sample {
            self.add_queue(cx, ((node, port), priority), until_ns, weight);
        }
        Ok(())
    }

    fn add_drop(&mut self, cx: &Context, drop: &DropRow) -> Result<(), Error> {
        let DropRow { at_ns, node, port, priority, cause, .. } = *drop;
        if let Some(shortfall) = cx.headroom_shortfalls.behind(drop) {
            self.costs.add(Cause::Headroom, 1.0, || shortfall.to_string());
            return Ok(());
        }
        match (cause, slow_receiver(cx, node)) {
            (DropCause::LinkError, _) => self.costs.add(Cause::Fault, 1.0, || {
                format!("The link at {} port {port} corrupts packets.", cx.node(node))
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
                match (cx.run_index.hang_of(node, Span::at(at_ns)), slowness) {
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

impl Overload {
    /// `usages` are those of the port's link and then of the cut around it, if there is one. The
    /// `receiver` is the link into the host that the port's largest flow goes to, with its usage.
    fn explain(
        &self,
        cx: &Context,
        usages: &[Usage],
        receiver: Option<(Resource, &Usage)>,
    ) -> (Cause, String) {
        let Self { port, span, .. } = *self;
        let (port_key, link) = ((port.node, port.port), &usages[0]);
        let total = link.total();
        if let Some((_, tag)) = &link.largest_other
            && (link.same_load.bytes as f64) < MIN_SHARE_OF_OVERLOAD * total.bytes as f64
        {
            return (
                Cause::Pauses,
                format!(
                    "The pauses began at {port}, with the traffic of other loads such as `{tag}`."
                ),
            );
        }
        if let Some(slowness) = &self.slowness {
            return (Cause::SlowReceiver, slowness.clone());
        }
        let peak =
            Bytes(cx.run_index.link(port_key).map_or(0, |it| it.row.peak_queue_bytes) as f64);
        let cut = cx.cuts.around(port.node, port.peer).filter(|&cut| cx.cuts.links(cut).len() > 1);
        if let Some((cut, around)) = cut.zip(usages.get(1)) {
            let name = cx.cuts.name(cut);
            let mean_load = around.total().bytes as f64
                / cx.cuts.bytes_per_ns(cut)
                / span.length_ns().max(1) as f64;
            if let Some(loss) = cx.capacity_lost(cut, span).filter(|loss| loss.is_lasting) {
                // The fault matters if the links that are left are about full.
                let is_full = mean_load > MAX_MEAN_LOAD * (1.0 - loss.share);
                let example =
                    format!("{} The queue at {port} grew to {peak}.", loss.describe(cx, cut));
                return (if is_full { Cause::Fault } else { Cause::Unknown }, example);
            }
            let links = cx.cuts.bytes_per_ns(cut) / cx.bytes_per_ns(Resource::Link(port_key));
            let mean_connections = around.total().connections as f64 / links;
            let is_uneven = match link.largest {
                Some((_, src, dst)) => {
                    (mean_load <= MAX_MEAN_LOAD
                        || mean_connections <= MAX_MEAN_LOAD * total.connections as f64)
                        && total.connections > 1
                        && cx.cuts.has_alternative(src, dst, port_key)
                }
                None => {
                    mean_load <= MAX_MEAN_LOAD && cx.fabric.settings.routing.balance.has_flowlets()
                }
            };
            // The flows of an incast overload their receiver's link whichever paths they take.
            let is_incast = receiver.is_some_and(|(into_host, usage)| {
                let share = usage.total().bytes as f64 / total.bytes as f64;
                let slowness =
                    cx.bytes_per_ns(Resource::Link(port_key)) / cx.bytes_per_ns(into_host);
                share * slowness.min(1.0) >= MIN_SHARE_AT_RECEIVER
            });
            if is_uneven && !is_incast {
                let example = format!(
                    "The queue at {port} grew to {peak}, while {name} were busy for {} of the \
                     time on average.",
                    percent(mean_load.min(1.0))
                );
                return (Cause::PathCollisions, example);
            }
        }
        let senders = if total.connections > 0 {
            counted(total.connections, "connection")
        } else {
            "its senders".into()
        };
        let example = format!(
            "Between {} and {}, the scheme let {senders} send faster than {port} could carry, and \
             its queue grew to {peak}.",
            Nanos::from(span.from_ns),
            Nanos::from(span.until_ns)
        );
        (Cause::CongestionControl, example)
    }
}
