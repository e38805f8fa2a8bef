//! Which pauses are an incast's own.
//!
//! `blame` has traced every pause to the queue where it began. An incast owns those that began at
//! the port in front of its receiver. It also owns those that began further upstream, if two or more
//! of its connections pass there and most of the connections in use there belong to incasts.
//! An incast that made only a minor part of the queue (`incast_share`) owns none.

use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Inquiry;
use super::blame::{Outbreak, Source};
use super::flows::{Flow, Flows};
use super::incast::{ByReceiver, Incast};
use super::scene::{Lane, Pause, Span};

pub(super) struct IncastPauses {
    /// For each incast, the first moment while it was under way at which one of its own pauses was
    /// in force, and the queue at which that pause began.
    pub first: Vec<Option<(u64, Lane)>>,
    claims: Vec<Claim>,
}

/// An outbreak's pauses are an incast's own, from this time.
struct Claim {
    incast: usize,
    outbreak: u32,
    at_ns: u64,
}

/// The incasts, and when each outbreak's origin was pausing its neighbours.
struct Matcher<'a> {
    incasts: &'a [Incast],
    by_receiver: &'a ByReceiver,
    /// By [`Outbreak::number`], in order and without overlaps.
    pausing: Vec<Vec<Span>>,
}

impl IncastPauses {
    pub fn of(
        incasts: &[Incast],
        by_receiver: &ByReceiver,
        Inquiry { scene, archive, blame }: &Inquiry,
    ) -> Result<Self, Error> {
        let matcher = Matcher { incasts, by_receiver, pausing: blame.first_hop_spans(scene) };
        let (mut claims, mut upstream) = (Vec::new(), Vec::new());
        for outbreak in &blame.outbreaks {
            let Some(link) = scene.link(outbreak.origin.0) else { continue };
            // No sender could have prevented a deadlock, a pause storm or a frozen node.
            let is_fault = scene.hang_of(link.port.peer, outbreak.span).is_some();
            match (outbreak.source, by_receiver.get(&link.port.peer)) {
                (Source::Cycle, _) => {}
                (Source::Peer(_), _) if is_fault => {}
                (_, Some(places)) => {
                    claims.extend(places.iter().filter_map(|&it| matcher.claim(it, outbreak)));
                }
                (Source::Queue(_), None) => upstream.push(outbreak),
                (Source::Peer(_), None) => {}
            }
        }

        let whole = upstream.iter().map(|outbreak| outbreak.span).reduce(Span::hull);
        for part in whole.into_iter().flat_map(|whole| archive.by_chapter(whole)) {
            let open = upstream.iter().copied().filter(|outbreak| outbreak.span.touches(part));
            let open = Vec::from_iter(open);
            if !open.is_empty() {
                let found = archive.during(part, |it| matcher.upstream(&open, part, &it.flows))?;
                claims.extend(found);
            }
        }

        let mut first = vec![None; incasts.len()];
        for claim in &claims {
            let found = (claim.at_ns, blame.outbreaks[claim.outbreak as usize].origin);
            let earliest = first[claim.incast].get_or_insert(found);
            *earliest = found.min(*earliest);
        }
        Ok(Self { first, claims })
    }

    /// The total length of the pauses that were in force while an incast that owns them was under
    /// way. Other traffic may overload the same queue before and after.
    pub fn paused_ns(&self, incasts: &[Incast], Inquiry { scene, blame, .. }: &Inquiry) -> u64 {
        let mut owned = vec![Vec::<Span>::new(); blame.outbreaks.len()];
        let claims = self.claims.iter().filter(|claim| !incasts[claim.incast].is_minor);
        for claim in claims.sorted_by_key(|claim| incasts[claim.incast].start_ns) {
            let span = incasts[claim.incast].span();
            let spans = &mut owned[claim.outbreak as usize];
            match spans.last_mut().filter(|last| last.touches(span)) {
                Some(last) => *last = last.hull(span),
                None => spans.push(span),
            }
        }
        let owned_ns = |(place, pause): (_, &Pause)| {
            let spans = &owned[blame.outbreak_of(place)?.number as usize];
            let is_owned = !pause.span.among(spans, |&span| span).is_empty();
            is_owned.then(|| pause.span.length_ns())
        };
        (0..).zip(&scene.pauses).filter_map(owned_ns).sum()
    }
}

impl Matcher<'_> {
    /// `None` unless the outbreak's origin was pausing the incast's priority while it was under way.
    fn claim(&self, place: usize, outbreak: &Outbreak) -> Option<Claim> {
        let incast = Some(&self.incasts[place]).filter(|it| it.priority == outbreak.origin.1)?;
        let pausing = &self.pausing[outbreak.number as usize];
        let first = incast.span().among(pausing, |&span| span).first()?;
        let at_ns = first.from_ns.max(incast.start_ns);
        Some(Claim { incast: place, outbreak: outbreak.number, at_ns })
    }

    /// The claims on `outbreaks` that began inside the fabric, for times within `part`.
    fn upstream(&self, outbreaks: &[&Outbreak], part: Span, flows: &Flows) -> Vec<Claim> {
        let origins = FxHashSet::from_iter(outbreaks.iter().map(|outbreak| outbreak.origin));
        let passages = flows.all().par_iter().flat_map_iter(|flow| {
            let lanes = flow.path.iter().map(|&end| (end, flow.priority));
            lanes.filter(|lane| origins.contains(lane)).map(move |lane| (lane, flow))
        });
        let mut passing = FxHashMap::<Lane, Vec<&Flow>>::default();
        for (lane, flow) in passages.collect::<Vec<_>>() {
            passing.entry(lane).or_default().push(flow);
        }
        let claims_on = |outbreak: &&Outbreak| {
            let flows = passing.get(&outbreak.origin).map_or(&[][..], Vec::as_slice);
            let during = Span {
                from_ns: outbreak.span.from_ns.max(part.from_ns),
                until_ns: outbreak.span.until_ns.min(part.until_ns),
            };
            let incasts = flows.iter().flat_map(|flow| self.incasts_on(flow, during));
            let claims = incasts.duplicates().filter_map(|place| self.claim(place, outbreak));
            let in_part = claims.filter(|claim| part.touches(Span::at(claim.at_ns)));
            Vec::from_iter(in_part.filter(|claim| self.are_mostly_incasts(flows, claim.at_ns)))
        };
        outbreaks.par_iter().flat_map_iter(claims_on).collect()
    }

    /// Whether more than half of the `flows` that have a message under way at `at_ns` carry incasts.
    fn are_mostly_incasts(&self, flows: &[&Flow], at_ns: u64) -> bool {
        let now = Span::at(at_ns);
        let in_use = flows.iter().filter(|flow| !flow.during(now).is_empty());
        let of_incasts = flows.iter().filter(|flow| self.incasts_on(flow, now).next().is_some());
        2 * of_incasts.count() > in_use.count()
    }

    /// The places of the incasts that `flow` carries messages of during `span`, each once.
    fn incasts_on(&self, flow: &Flow, span: Span) -> impl Iterator<Item = usize> {
        let places = self.by_receiver.get(&flow.messages[0].row.dst);
        let messages = places.map_or(&[][..], |_| flow.during(span));
        let incast_of = move |message: &MessageRow| {
            let (places, start_ns) = (places?, message.start_ns?);
            let started = places.partition_point(|&it| self.incasts[it].start_ns <= start_ns);
            let latest = *places[..started].last()?;
            let incast = &self.incasts[latest];
            (start_ns - incast.start_ns <= incast.last_start_after_ns).then_some(latest)
        };
        messages.iter().filter_map(move |message| incast_of(message.row)).dedup()
    }
}
