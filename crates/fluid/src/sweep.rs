//! The NICs of one shard that take part in a step. They send in order, and settle in the reverse order, since those that
//! sent last are the likeliest to be in the cache.
//!
//! In a large run, what a NIC needs is prefetched while the NICs before it have their turns. That follows pointers, one in each
//! stage. The lanes are walked only once for it, and later stages go by lists of slots.

use std::ops::Range;

use crate::context::Context;
use crate::domain::Domain;
use crate::nic::{Nic, Visits};
use crate::qp::Qp;

/// A NIC's first stage of prefetching is so many NICs before its turn.
const STAGES: usize = 6;

/// So many NICs send in a row, so that the code of the workloads does not keep pushing theirs out of the cache.
const MIN_IN_A_ROW: usize = 48;

#[derive(Default)]
pub(crate) struct Sweep {
    members: Vec<Member>,
    /// How many members have begun the first stage of sending.
    begun: usize,
    /// The slots of the QPs that the members are likely to visit.
    expected: Vec<u32>,
    visits: Visits,
    /// Whether the run has too many hosts for the cache.
    is_large: bool,
}

struct Member {
    domain: u32,
    host: u32,
    /// Its part of the expected slots or, once it has sent, of the visited ones.
    slots: Range<usize>,
}

impl Member {
    #[inline]
    fn nic<'a>(&self, domains: &'a [Domain]) -> &'a Nic {
        &domains[self.domain as usize].hosts[self.host as usize].nic
    }

    #[inline(always)]
    fn for_each_qp(&self, slots: &[u32], domains: &[Domain], act: impl Fn(&Qp)) {
        let qps = &self.nic(domains).qps[..];
        slots[self.slots.clone()].iter().for_each(|&slot| act(&qps[slot as usize]));
    }
}

impl Sweep {
    pub fn new(is_large: bool) -> Self {
        Self { is_large, ..Self::default() }
    }

    /// Returns how many NICs take part in the step.
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Begins a step.
    pub fn clear(&mut self, cx: &mut Context<'_>) {
        cx.ahead.clear();
        self.members.clear();
        self.expected.clear();
        self.visits.slots.clear();
        self.begun = 0;
    }

    /// Adds the NICs that have something to do in the domain at this `index`, whose workloads have run. They send soon,
    /// while they are still in the cache, and at the latest if the domain `is_last`.
    #[inline]
    pub fn send(
        &mut self,
        (index, is_last): (usize, bool),
        domains: &mut [Domain],
        cx: &mut Context<'_>,
    ) {
        let member = |host| Member { domain: index as u32, host: host as u32, slots: 0..0 };
        domains[index].for_each_sender(cx.step.until, |host| self.members.push(member(host)));
        if !is_last && self.members.len() < self.begun + MIN_IN_A_ROW {
            return;
        }
        while self.begun < self.members.len() + if is_last { STAGES } else { 0 } {
            if self.is_large {
                self.prefetch_for_sending(domains, cx);
            }
            if let Some(member) = self.members.get_mut(self.begun.wrapping_sub(STAGES)) {
                let first = self.visits.slots.len();
                domains[member.domain as usize].send(member.host as usize, &mut self.visits, cx);
                member.slots = first..self.visits.slots.len();
            }
            self.begun += 1;
        }
    }

    #[inline]
    fn prefetch_for_sending(&mut self, domains: &[Domain], cx: &mut Context<'_>) {
        let in_stage = |stage| self.begun.wrapping_sub(stage);
        if let Some(member) = self.members.get(in_stage(0)) {
            member.nic(domains).prefetch();
        }
        if let Some(member) = self.members.get(in_stage(1)) {
            member.nic(domains).prefetch_lanes(false, cx);
        }
        if let Some(member) = self.members.get_mut(in_stage(2)) {
            let (nic, first) = (member.nic(domains), self.expected.len());
            nic.expect_visits(&mut self.expected, cx);
            member.slots = first..self.expected.len();
            cx.ahead.extend(&self.expected[first..], &nic.qps);
        }
        if let Some(member) = self.members.get(in_stage(4)) {
            cx.ahead.advance_to(member.slots.end);
        }
        if let Some(member) = self.members.get(in_stage(5)) {
            member.for_each_qp(&self.expected, domains, |qp| qp.prefetch_route(cx));
        }
    }

    #[inline]
    pub fn settle(&self, domains: &mut [Domain], cx: &mut Context<'_>) {
        cx.ahead.clear();
        for position in (0..self.members.len() + STAGES).rev() {
            if self.is_large {
                self.prefetch_for_settling(position, domains, cx);
            }
            if let Some(member) = self.members.get(position) {
                domains[member.domain as usize].settle(member.host as usize, cx);
            }
        }
    }

    #[inline]
    fn prefetch_for_settling(&self, position: usize, domains: &[Domain], cx: &mut Context<'_>) {
        let in_stage = |stage: usize| self.members.get((position + stage).wrapping_sub(STAGES));
        if let Some(nic) = in_stage(0).map(|it| it.nic(domains)) {
            nic.prefetch();
            fabric_model::prefetch(&nic.completions);
        }
        if let Some(member) = in_stage(1) {
            let nic = member.nic(domains);
            nic.prefetch_lanes(true, cx);
            cx.ahead.extend(&self.visits.slots[member.slots.clone()], &nic.qps);
        }
        if let Some(member) = in_stage(4) {
            cx.ahead.advance_to(self.visits.slots.len() - member.slots.start);
        }
        if let Some(member) = in_stage(5) {
            let completions = &member.nic(domains).completions;
            member.for_each_qp(&self.visits.slots, domains, |qp| {
                qp.prefetch_arrival(completions, cx)
            });
        }
    }
}
