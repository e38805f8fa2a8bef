//! How a QP finds a working path after repeated timeouts.
//!
//! A new entropy value must avoid the fault in both directions. If one of two spines swallows
//! packets, only one value in four does, and the default `nic.give_up_after` has room for 13 draws at
//! one for each RTO. One QP in forty would then fail although it has a working path, and each wrong
//! draw would leave another window of data in the broken switch. So a stalled QP tries many values at
//! once, with empty packets, and takes the first that is answered. journal/070 has the measurements.
//!
//! A search covers all the host's ports in the QP's plane. Every QP searches in its last try, and then on
//! all planes.

use serde::{Deserialize, Serialize};

use super::QueuePair;
use crate::context::Context;
use crate::ids::PortId;
use crate::nic::tx_port::TxPort;
use crate::packet::{Kind, Packet, QpProbe};
use crate::units::{Bytes, Time};

/// How many entropy values a search tries on each port. If one value in four works, a search finds one
/// 99 times in 100.
const PATHS_PER_PORT: usize = 16;
/// A QP that searches puts off its resending for this many base round trips, so that its data can
/// take the path that it finds.
const ROUND_TRIPS_FOR_ANSWER: u64 = 2;

/// What a QP remembers of its searches.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct PathSearch {
    /// When the latest search began, unless it has had an answer.
    unanswered_since: Option<Time>,
    /// The ports of the latest search. Each has had its own run of entropy values, from `first_entropy` on,
    /// because an answer may arrive on another port than its question left by.
    ports: Vec<PortId>,
    first_entropy: u16,
    /// When the QP last moved because it had retried repeatedly.
    pub moved_at: Time,
    /// When the QP last made a last try.
    pub last_try_at: Option<Time>,
    /// When the answer to a last try last gave the QP more time.
    extended_at: Option<Time>,
}

impl QueuePair {
    /// Returns whether the QP's timer, which has just fired, was that of its last try.
    pub fn is_making_last_try(&self, now: Time) -> bool {
        self.path_search.as_ref().is_some_and(|it| it.last_try_at == Some(now))
    }

    /// Decides whether the QP, whose timer has just fired, tries several paths. It does in its last
    /// try, and before that at each RTO once it has retried repeatedly and been stalled for long. If
    /// this returns true, the caller must call [`Self::probe_paths`].
    #[cold]
    pub fn begin_search(&mut self, cx: &Context<'_>) -> bool {
        let has_gone_back = self.went_back_at == cx.now;
        // If a QP's packets take many paths anyway, its entropy value decides little, but its port may.
        let has_choice = || {
            let mut ports = cx.fabric.topology.ports_towards(cx.node, self.attrs.dst);
            cx.fabric.settings.has_one_path_per_qp()
                || (!self.has_several_ports() && ports.any(|port| port != self.attrs.port))
        };
        // A QP that is still backing off from an earlier timeout must stay silent.
        let is_due = self.rto_started_at() == cx.now
            && self.has_retried_repeatedly()
            && has_choice()
            && self.is_stalled_for_long(cx)
            && (has_gone_back || self.backoff_until <= cx.now);
        if !is_due && !self.is_making_last_try(cx.now) {
            return false;
        }
        if has_gone_back {
            let wait = self.limit_backoff(self.base_rtt() * ROUND_TRIPS_FOR_ANSWER, cx);
            self.backoff_until = self.backoff_until.max(cx.now + wait);
        }
        self.path_search.get_or_insert_default().unanswered_since = Some(cx.now);
        true
    }

    /// Tries several paths from each of these `ports` at once. A QP that awaits an ACK sends path probes. One
    /// that only lacks credit repeats its request, because requests and grants have a priority of their own.
    pub fn probe_paths(&mut self, ports: &[PortId], tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let search = self.path_search.get_or_insert_default();
        search.ports = ports.to_vec();
        // The QP's own value goes first, so that the QP keeps it if it works.
        search.first_entropy = self.attrs.entropy;
        for step in 0..ports.len() * PATHS_PER_PORT {
            let tx_port = &mut tx_ports[ports[step / PATHS_PER_PORT].index()];
            let entropy = self.attrs.entropy.wrapping_add(step as u16);
            if self.lacks_credit() && !self.awaits_ack(cx.fabric) {
                self.repeat_credit_request(entropy, tx_port, cx);
            } else {
                let mut probe = self.make_probe(QpProbe::Path, cx);
                probe.entropy = entropy;
                tx_port.add_probe(probe);
            }
        }
    }

    /// Returns the port from which the latest search has tried this `entropy` value, if it has.
    pub(super) fn port_searched_with(&self, entropy: u16) -> Option<PortId> {
        let search = self.path_search.as_ref()?;
        let step = usize::from(entropy.wrapping_sub(search.first_entropy));
        search.ports.get(step / PATHS_PER_PORT).copied()
    }

    /// Returns whether `reply` is the first answer to a search. That is a grant or the answer to a
    /// path probe, both of which echo an entropy value that has just worked in both directions.
    #[inline(always)]
    pub fn is_answer_to_search(&self, reply: &Packet, cx: &Context<'_>) -> bool {
        self.path_search.as_ref().is_some_and(|it| it.unanswered_since.is_some())
            && (reply.probe() == Some(QpProbe::Path)
                || (reply.kind == Kind::Grant && !self.awaits_ack(cx.fabric)))
    }

    /// Ends a search, and moves the QP to `port` and the path of `answer` if it still needs them.
    #[cold]
    pub fn take_path_of(
        &mut self,
        port: PortId,
        answer: &Packet,
        tx_ports: &mut [TxPort],
        cx: &Context<'_>,
    ) {
        let last_progress_at = self.last_progress_at();
        let Some(search) = &mut self.path_search else { return };
        let Some(began_at) = search.unanswered_since.take() else { return };
        // If the QP has made progress since it began to search, its present path works.
        if last_progress_at >= began_at {
            return;
        }
        search.moved_at = cx.now;
        self.extend_after_last_try(answer, cx);
        let has_one_path = cx.fabric.settings.has_one_path_per_qp();
        let entropy = if has_one_path { answer.entropy } else { self.attrs.entropy };
        if (port, entropy) != (self.attrs.port, self.attrs.entropy) {
            self.move_to(port, entropy, tx_ports, cx);
            if self.send_queue.in_flight() > Bytes::ZERO {
                self.go_back(cx);
            }
        }
    }

    /// Gives the QP's messages their whole time again, if `answer` is to a last try.
    ///
    /// The QP's data may queue for longer than it has left, for instance because all the senders to a
    /// receiver that has just returned resend together. But an answer shows only that empty packets get
    /// through, so it gives more time only once for each stall, and not to a QP that is being trimmed
    /// or whose receiver has forgotten it.
    pub(super) fn extend_after_last_try(&mut self, answer: &Packet, cx: &Context<'_>) {
        let last_progress_at = self.last_progress_at();
        let Some(search) = &mut self.path_search else { return };
        if search.last_try_at.is_some_and(|at| at > last_progress_at)
            && search.extended_at.is_none_or(|at| at <= last_progress_at)
            && !self.trim_recovery.is_recovering
            && answer.offset >= self.send_queue.head_offset()
        {
            search.extended_at = Some(cx.now);
            self.kept_alive_at = cx.now;
        }
    }

    /// Returns whether the QP has made no progress for two RTOs, and so has already resent on its
    /// own path in vain. A QP with only one packet to send risks no more than that packet on a path
    /// drawn at random, so it tries that first, and waits for a third RTO.
    fn is_stalled_for_long(&self, cx: &Context<'_>) -> bool {
        let backlog = self.send_queue.tail_offset() - self.send_queue.snd_una();
        let rtos = if backlog > cx.fabric.full_span() { 2 } else { 3 };
        cx.now - self.last_progress_at() >= self.timers(cx).rto * rtos
    }
}
