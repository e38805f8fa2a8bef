//! What one message met on its way.

use fabric_records::{Error, MessageRow};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::Inquiry;
use super::archive::Evidence;
use super::blame::{Outbreak, Source};
use super::flows::{Flow, span_of};
use super::scene::{Lane, Port, Span};
use crate::measure::delivered_ns;

/// What one message met between its start and its acknowledgement, or the end of the run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Journey {
    /// The message.
    pub message: MessageRow,
    /// The ports that it left by. Empty if it never started.
    pub hops: Vec<Hop>,
    /// Whether those are all of them. If switches choose at random, only the ends are known.
    pub is_path_whole: bool,
    /// Whether no fault or drop can have moved it to another path.
    pub is_path_certain: bool,
    /// How long after its start the message before it on its connection was still undelivered.
    pub behind_earlier_ns: u64,
    /// When its connection backed off meanwhile: once at most for each message on it.
    pub backoffs_ns: Vec<u64>,
    /// Packets between its two hosts that were dropped meanwhile, either way.
    pub drops: u64,
}

/// One port on a message's path, while the message was under way.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Hop {
    /// The port.
    pub port: Port,
    /// Its deepest queue. Zero if it was too shallow to be sampled.
    pub peak_queue_bytes: u64,
    /// For how long it was paused.
    pub paused_ns: u64,
    /// The port at which most of that began.
    pub paused_from: Option<Port>,
    /// Whether it began as a deadlock.
    pub is_deadlocked: bool,
    /// How many other connections used it.
    pub other_connections: u64,
    /// Roughly what share of its capacity their payload took.
    pub others_share: f64,
}

impl Journey {
    pub(super) fn of(message: &MessageRow, inquiry: &Inquiry) -> Result<Self, Error> {
        let span = span_of(message, inquiry.scene.summary).unwrap_or(Span::at(0));
        inquiry.archive.during(span, |evidence| Self::within(message, inquiry, evidence))?
    }

    fn within(message: &MessageRow, inquiry: &Inquiry, evidence: &Evidence) -> Result<Self, Error> {
        let (scene, flows) = (inquiry.scene, &evidence.flows);
        let mut journey = Self {
            message: message.clone(),
            hops: Vec::new(),
            is_path_whole: flows.certain_until_ns.is_some(),
            is_path_certain: false,
            behind_earlier_ns: 0,
            backoffs_ns: Vec::new(),
            drops: 0,
        };
        let flow = message.connection.and_then(|number| flows.numbered(number));
        let place = flow.and_then(|it| it.messages.iter().position(|it| it.row.id == message.id));
        let (Some(flow), Some(place)) = (flow, place) else { return Ok(journey) };
        let span = flow.messages[place].span;
        let is_within = |at_ns| (span.from_ns..=span.until_ns).contains(&at_ns);

        let lanes = || flow.path.iter().map(|&end| (end, message.priority));
        let is_rival = |it: &&Flow| it.number != flow.number && lanes().any(|lane| it.takes(lane));
        let rivals: Vec<_> = flows.during(span).filter(is_rival).collect();
        let hop = |lane| Hop::of(lane, &rivals, span, inquiry, evidence);
        journey.hops = lanes().filter_map(hop).collect();
        journey.is_path_certain = flows.are_certain_at(span.until_ns);
        if let Some(earlier) = flow.messages[..place].last() {
            let end_ns = delivered_ns(earlier.row).unwrap_or(earlier.span.until_ns);
            journey.behind_earlier_ns = end_ns.saturating_sub(span.from_ns);
        }
        scene.records.backoffs.for_each(|backoff| {
            if backoff.connection == flow.number && is_within(backoff.at_ns) {
                journey.backoffs_ns.push(backoff.at_ns);
            }
        })?;
        journey.backoffs_ns.sort_unstable();
        journey.backoffs_ns.dedup();
        let hosts = [(message.src, message.dst), (message.dst, message.src)];
        scene.records.drops.for_each(|drop| {
            journey.drops +=
                u64::from(hosts.contains(&(drop.src, drop.dst)) && is_within(drop.at_ns));
        })?;
        Ok(journey)
    }
}

impl Hop {
    /// The `rivals` are the other connections that share any of the path during `span`.
    fn of(
        lane: Lane,
        rivals: &[&Flow],
        span: Span,
        Inquiry { scene, blame, .. }: &Inquiry,
        Evidence { depths, .. }: &Evidence,
    ) -> Option<Self> {
        let link = scene.link(lane.0)?;
        let (mut paused_ns, mut by_origin) = (0, FxHashMap::<_, u64>::default());
        for &place in scene.pauses_during(lane, span) {
            let overlap_ns = scene.pause(place).span.overlap_ns(span);
            paused_ns += overlap_ns;
            if let Some(&Outbreak { origin, source, .. }) = blame.outbreak_of(place) {
                *by_origin.entry((origin.0, source == Source::Cycle)).or_default() += overlap_ns;
            }
        }
        let origin = by_origin.into_iter().max_by_key(|&(origin, paused_ns)| (paused_ns, origin));
        let others: Vec<_> = rivals.iter().filter(|it| it.takes(lane)).collect();
        let others_ns = link.time_for(others.iter().map(|it| it.bytes_during(span) as u64).sum());
        Some(Self {
            port: link.port,
            peak_queue_bytes: depths.depth(lane, span),
            paused_ns,
            paused_from: origin.and_then(|((end, _), _)| Some(scene.link(end)?.port)),
            is_deadlocked: origin.is_some_and(|((_, is_cycle), _)| is_cycle),
            other_connections: others.len() as u64,
            others_share: (others_ns as f64 / span.length_ns().max(1) as f64).min(1.0),
        })
    }
}
