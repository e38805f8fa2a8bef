//! Which pauses are an incast's own.
//!
//! `pause_trees` has traced every pause to the queue where it began. An incast owns those that
//! began at the port in front of its receiver. It also owns those that began further upstream, if
//! any of its QPs passes there and most of the QPs in use there belong to incasts. An incast
//! that made only a minor part of the queue (`incast_share`) owns none.

use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Analysis;
use super::incast::{ByReceiver, Incast};
use super::keys::{EgressQueue, Span};
use super::pause_trees::{FirstHops, PauseRoot, PauseTree};
use super::pauses::Pause;
use super::qps::{QpTraffic, Qps};
use super::run_index::RunIndex;

pub(super) struct IncastPauses {
    /// For each incast, the first moment while it was under way at which one of its own pauses was
    /// in force, and the queue at which that pause began.
    pub first: Vec<Option<(u64, EgressQueue)>>,
    /// For each incast, the first moment at which a pause was in force that may or may not be its own.
    pub first_in_doubt: Vec<Option<u64>>,
    claims: Vec<Claim>,
}

/// A pause tree's pauses are an incast's own, from this time.
struct Claim {
    incast: usize,
    tree: u32,
    at_ns: u64,
    /// Whether that depends on which of a condensed run's transfers were between two slices.
    is_in_doubt: bool,
}

/// The incasts, and when each pause tree's origin was pausing its neighbours.
struct Matcher<'a> {
    incasts: &'a [Incast],
    by_receiver: &'a ByReceiver,
    run_index: &'a RunIndex<'a>,
    pausing: FirstHops,
}

impl IncastPauses {
    pub fn of(
        incasts: &[Incast],
        by_receiver: &ByReceiver,
        Analysis { run_index, row_source, pause_trees }: &Analysis,
    ) -> Result<Self, Error> {
        let starts_ns = Vec::from_iter(incasts.iter().map(|it| it.start_ns).sorted());
        let matcher = Matcher {
            incasts,
            by_receiver,
            run_index,
            pausing: pause_trees.first_hops(&starts_ns, run_index),
        };
        let (mut claims, mut upstream) = (Vec::new(), Vec::new());
        for tree in &pause_trees.trees {
            let Some(link) = run_index.link(tree.origin.0) else { continue };
            // No sender could have prevented a deadlock, a pause storm or a frozen node.
            let is_fault = run_index.hang_of(link.port.peer, tree.origin.1, tree.span).is_some();
            match (tree.root, by_receiver.get(&link.port.peer)) {
                (PauseRoot::Cycle, _) => {}
                (PauseRoot::Peer(_), _) if is_fault => {}
                (_, Some(positions)) => {
                    claims.extend(positions.iter().filter_map(|&it| matcher.claim(it, tree)));
                }
                (PauseRoot::Queue(_), None) => upstream.push(tree),
                (PauseRoot::Peer(_), None) => {}
            }
        }

        let whole = upstream.iter().map(|tree| tree.span).reduce(Span::hull);
        for part in whole.into_iter().flat_map(|whole| row_source.chunks_of(whole)) {
            let open = upstream.iter().copied().filter(|tree| tree.span.touches(part));
            let open = Vec::from_iter(open);
            if !open.is_empty() {
                let found = row_source.during(part, |it| matcher.upstream(&open, part, &it.qps))?;
                claims.extend(found);
            }
        }

        let mut first_in_doubt = vec![None; incasts.len()];
        for claim in claims.extract_if(.., |claim| claim.is_in_doubt) {
            let earliest = first_in_doubt[claim.incast].get_or_insert(claim.at_ns);
            *earliest = claim.at_ns.min(*earliest);
        }
        let mut first = vec![None; incasts.len()];
        for claim in &claims {
            let found = (claim.at_ns, pause_trees.trees[claim.tree as usize].origin);
            let earliest = first[claim.incast].get_or_insert(found);
            *earliest = found.min(*earliest);
        }
        Ok(Self { first, first_in_doubt, claims })
    }

    /// The total length of the pauses that were in force while an incast that owns them was under
    /// way. Other traffic may overload the same queue before and after.
    pub fn paused_ns(
        &self,
        incasts: &[Incast],
        Analysis { run_index, pause_trees, .. }: &Analysis,
    ) -> u64 {
        let mut owned = vec![Vec::<Span>::new(); pause_trees.trees.len()];
        let claims = self.claims.iter().filter(|claim| !incasts[claim.incast].is_minor);
        for claim in claims.sorted_by_key(|claim| incasts[claim.incast].start_ns) {
            let span = incasts[claim.incast].span();
            let spans = &mut owned[claim.tree as usize];
            match spans.last_mut().filter(|last| last.touches(span)) {
                Some(last) => *last = last.hull(span),
                None => spans.push(span),
            }
        }
        let owned_ns = |(position, pause): (_, Pause)| {
            let spans = &owned[pause_trees.tree_of(position)?.number as usize];
            let is_owned = !pause.span.among(spans, |&span| span).is_empty();
            is_owned.then(|| pause.span.length_ns())
        };
        run_index.pauses.iter().filter_map(owned_ns).sum()
    }
}

impl Matcher<'_> {
    /// `None` unless the pause tree's origin is a queue that the incast may use, and was pausing
    /// while it was under way.
    fn claim(&self, position: usize, tree: &PauseTree) -> Option<Claim> {
        let incast =
            Some(&self.incasts[position]).filter(|it| it.may_use(tree.origin, self.run_index))?;
        let at_ns = self.pausing.first_in(tree, incast.span())?;
        Some(Claim { incast: position, tree: tree.number, at_ns, is_in_doubt: false })
    }

    /// The claims on `trees` that began inside the fabric, for times within `part`.
    fn upstream(&self, trees: &[&PauseTree], part: Span, qps: &Qps) -> Vec<Claim> {
        let origins = FxHashSet::from_iter(trees.iter().map(|tree| tree.origin));
        let traversals = qps.all().par_iter().flat_map_iter(|qp| {
            let egress_queues = qp.ports_during(qp.life()).map(|(it, _)| (it, qp.priority));
            let passed = egress_queues.filter(|egress| origins.contains(egress)).unique();
            passed.map(move |egress| (egress, qp))
        });
        let mut passing = FxHashMap::<EgressQueue, Vec<&QpTraffic>>::default();
        for (egress, qp) in traversals.collect::<Vec<_>>() {
            passing.entry(egress).or_default().push(qp);
        }
        let claims_on = |tree: &&PauseTree| {
            let qps = passing.get(&tree.origin).map_or(&[][..], Vec::as_slice);
            let during = Span {
                from_ns: tree.span.from_ns.max(part.from_ns),
                until_ns: tree.span.until_ns.min(part.until_ns),
            };
            let sending = |span| {
                qps.iter().copied().filter(move |qp| qp.is_sending_through(tree.origin, span))
            };
            let incasts = sending(during).flat_map(|qp| self.incasts_on(qp, during));
            let claims = incasts.unique().filter_map(|position| self.claim(position, tree));
            let in_part = claims.filter(|claim| part.touches(Span::at(claim.at_ns)));
            Vec::from_iter(in_part.filter_map(|claim| {
                self.if_mostly_incasts(&Vec::from_iter(sending(Span::at(claim.at_ns))), claim)
            }))
        };
        trees.par_iter().flat_map_iter(claims_on).collect()
    }

    /// Keeps a `claim` if more than half of the `qps` that have a message under way at its time carry incasts.
    fn if_mostly_incasts(&self, qps: &[&QpTraffic], claim: Claim) -> Option<Claim> {
        let now = Span::at(claim.at_ns);
        let of_incasts = qps.iter().filter(|qp| self.incasts_on(qp, now).next().is_some()).count();
        let at_most = qps.iter().filter(|qp| !qp.during(now).is_empty()).count();
        let at_least = qps.iter().filter(|qp| qp.during(now).iter().any(|it| it.count == 1));
        (2 * of_incasts > at_least.count())
            .then_some(Claim { is_in_doubt: 2 * of_incasts <= at_most, ..claim })
    }

    /// The positions of the incasts that `qp` carries messages of during `span`, each once.
    fn incasts_on(&self, qp: &QpTraffic, span: Span) -> impl Iterator<Item = usize> {
        let positions = self.by_receiver.get(&qp.messages[0].row.dst);
        let messages = positions.map_or(&[][..], |_| qp.during(span));
        let incast_of = move |message: &MessageRow| {
            let (positions, start_ns) =
                (positions?, message.start_ns.filter(|_| message.uses_network())?);
            let started = positions.partition_point(|&it| self.incasts[it].start_ns <= start_ns);
            let latest_ns = self.incasts[*positions[..started].last()?].start_ns;
            // Several reads of one client may start at the same instant.
            let latest = positions[..started].iter().rev().map(|&it| (it, &self.incasts[it]));
            let (position, _) =
                latest.take_while(|(_, it)| it.start_ns == latest_ns).find(|(_, it)| {
                    start_ns - it.start_ns <= it.last_start_after_ns
                        && (it.ids.0..=it.ids.1).contains(&message.id)
                })?;
            Some(position)
        };
        messages.iter().filter_map(move |message| incast_of(message.row)).dedup()
    }
}
