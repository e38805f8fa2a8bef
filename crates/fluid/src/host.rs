//! A host: a workload and a NIC, side by side.
//!
//! A workload sees exact times, and not steps. A message's arrival is known only at the end of the step in
//! which its last byte left, which on a short path can be after that arrival. So each host has a clock of its
//! own, which stays at its last event. It takes a late event at its true time if the clock allows that.
//! The records of messages have the true times in any case.

use std::collections::VecDeque;

use fabric_model::ids::QpId;
use fabric_model::packet::HostEvent;
use fabric_model::record::{Ending, Event, Posting};
use fabric_model::settings::QpCount;
use fabric_model::{WorkloadRunner, prefetch};
use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos, picos, time};
use crate::completions::Completion;
use crate::context::{Context, Delivery, Post};
use crate::joins::JoinId;
use crate::network::Network;
use crate::nic::Nic;
use crate::qp::Posted;
use crate::tally::{Clearances, slices_of};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Host {
    pub nic: Nic,
    /// The time of the last event.
    clock: Picos,
    /// The runner's next timer.
    timer: Picos,
    /// The messages that will arrive here, in order.
    pub deliveries: VecDeque<Delivery>,
    pub runner: WorkloadRunner,
    clearances: Clearances,
}

impl Host {
    pub fn new(net: &Network<'_>, mut runner: WorkloadRunner) -> Self {
        let fabric = net.fabric;
        runner.use_coarse_units(fabric, net.dilates_rings, net.has_shortcuts);
        let (timer, nic) = (picos(runner.next_timer()), Nic::new(fabric, runner.host()));
        Self {
            clock: 0,
            timer,
            deliveries: VecDeque::new(),
            nic,
            runner,
            clearances: Clearances::default(),
        }
    }

    /// Returns when the workload is next to be called.
    #[inline]
    pub fn next_event(&self) -> Picos {
        let delivery = self.deliveries.front().map_or(NEVER, |it| it.at);
        self.timer.min(delivery).min(self.nic.completions.next_time())
    }

    /// Starts loading what the step's first events will need. Each `stage` reads what the one before has loaded.
    #[inline]
    pub fn prefetch(&self, stage: usize, until: Picos) {
        if stage == 0 {
            return prefetch(self);
        }
        if stage == 1 {
            for delivery in self.deliveries.iter().take(8) {
                prefetch(delivery);
            }
            self.runner.prefetch(1);
            return self.nic.completions.prefetch();
        }
        if stage == 3 {
            self.runner.prefetch_tables();
        }
        for completion in self.nic.completions.before(until) {
            if let Some(id) = completion.join {
                self.nic.completions.joins.prefetch(id, stage == 3);
            }
            let qp = &self.nic.qps[completion.qp as usize];
            if stage == 2 {
                prefetch(&qp.sent);
                prefetch(&qp.posted);
                prefetch(&qp.tally);
            } else if let Some(message) = qp.messages.front() {
                prefetch(message);
            }
        }
    }

    #[inline]
    pub fn prefetch_for_delivery(&self, stage: usize) {
        if stage == 0 {
            prefetch(&self.deliveries);
        } else if let Some(last) = self.deliveries.back() {
            prefetch(last);
        }
    }

    #[inline]
    pub fn expect(&mut self, delivery: Delivery) {
        match self.deliveries.iter().rev().take_while(|it| it.key() > delivery.key()).count() {
            0 => self.deliveries.push_back(delivery),
            later => self.deliveries.insert(self.deliveries.len() - later, delivery),
        }
    }

    /// Takes an out-of-band event, which is handled no sooner than `earliest`. Returns when that is.
    #[inline]
    pub fn receive(&mut self, mut event: HostEvent, earliest: Picos) -> Picos {
        let at = picos(event.at).max(self.clock).max(earliest);
        event.at = time(at);
        self.runner.receive_event(event);
        self.timer = self.timer.min(at);
        at
    }

    /// Handles the event that is due `at` that time, but no sooner than `earliest`. The host has this
    /// `index` in its domain.
    #[inline]
    pub fn handle_event(&mut self, index: u32, at: Picos, earliest: Picos, cx: &mut Context<'_>) {
        let fabric = cx.net.fabric;
        let recorded_at = at.max(earliest);
        self.clock = self.clock.max(recorded_at);
        if let Some(delivery) = self.deliveries.pop_front_if(|it| it.at == at) {
            let Delivery { posted_at, src, qp, sequence, ref ready, .. } = delivery;
            let id = ready.message.id;
            if let Some(slice) = id.cleared_message() {
                self.clearances.note(slice, posted_at, fabric);
            } else if !cx.net.is_tallied(ready) {
                cx.record(
                    recorded_at,
                    ready.message.dst,
                    Event::Delivered { id, src, qp: QpId(qp), sequence },
                );
            }
            self.runner.on_delivered(fabric, time(self.clock), ready, &mut cx.out);
        } else if let Some(completion) = self.nic.completions.take_due(at) {
            self.end_message(Completion { at: recorded_at, ..completion }, cx);
        } else {
            self.runner.on_timer(fabric, time(self.clock), &mut cx.out);
        }
        let at = self.clock;
        cx.posts.extend(self.runner.take_due().map(|ready| Post {
            ready,
            at,
            host: index,
            slot: 0,
        }));
        self.timer = picos(self.runner.next_timer());
    }

    #[inline]
    fn end_message(&mut self, completion: Completion, cx: &mut Context<'_>) {
        let (fabric, now) = (cx.net.fabric, time(self.clock));
        let qp = &mut self.nic.qps[completion.qp as usize];
        let sequence = qp.posted - qp.messages.len() as u64;
        let Posted { ready, posted_at, last_byte_at, join, .. } = qp.pop_message();
        if let Some(id) = join {
            return self.end_piece(id, completion, cx);
        }
        let (message, src) = (ready.message, qp.address.src);
        let posting = Posting { start: time(posted_at), qp: QpId(qp.id), sequence };
        let event = if message.id.is_clear_to_send() {
            None
        } else if completion.is_acked && cx.net.is_tallied(&ready) {
            let times = [last_byte_at, completion.at];
            let slices = slices_of(&ready, posting, self.clearances.first_for(message.id), times);
            qp.tally.add(slices, fabric).map(|earlier| Event::SlicesEnded(Box::new(earlier)))
        } else {
            let ending = if completion.is_acked { Ending::Acked } else { Ending::Failed };
            Some(Event::Ended { message, posting: Some(posting), ending })
        };
        if let Some(event) = event {
            qp.has_backed_off = false;
            cx.record(completion.at, src, event);
        }
        if fabric.qps_between(src, message.dst) == QpCount::PerMessage && !qp.is_active {
            if let Some(slices) = qp.tally.open {
                cx.record(completion.at, src, Event::SlicesEnded(Box::new(slices)));
            }
            self.nic.close(completion.qp);
        }
        if completion.is_acked {
            self.runner.on_acked(fabric, now, &ready, &mut cx.out);
        } else {
            self.runner.on_given_up(fabric, now, &ready, false, &mut cx.out);
        }
    }

    fn end_piece(&mut self, id: JoinId, completion: Completion, cx: &mut Context<'_>) {
        let (fabric, now) = (cx.net.fabric, time(self.clock));
        let acked_at = if completion.is_acked { completion.at } else { NEVER };
        let Some(join) = self.nic.completions.joins.end(id, completion.qp, acked_at) else {
            return;
        };
        let message = join.unit.message;
        if join.undelivered == 0 {
            self.nic.tally_joined(&join, self.clearances.first_for(message.id), completion.at, cx);
            self.runner.on_acked(fabric, now, &join.unit, &mut cx.out);
        } else {
            let (posting, ending) = (Some(self.nic.posting_of(&join)), Ending::Failed);
            cx.record(completion.at, self.runner.host(), Event::Ended { message, posting, ending });
            self.runner.on_given_up(fabric, now, &join.unit, false, &mut cx.out);
        }
    }
}
