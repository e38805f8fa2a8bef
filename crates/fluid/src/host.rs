//! A host: a workload and a NIC, side by side.
//!
//! A workload sees exact times, and not steps. A message's arrival is known only at the end of the step in
//! which its last byte left, which on a short path can be after that arrival. So each host has a clock of its
//! own, which stays at its last event. It takes a late event at its true time if the clock allows that.
//! The records of messages have the true times in any case.

use fabric_model::ids::QpId;
use fabric_model::packet::HostEvent;
use fabric_model::record::{Ending, Event, Posting};
use fabric_model::settings::QpCount;
use fabric_model::units::Time;
use fabric_model::workload::{Counted, ReadyMessage, launch_of};
use fabric_model::{Outbox, WorkloadRunner, prefetch};
use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos, picos, time};
use crate::completions::{Completion, Completions};
use crate::context::{Context, Delivery, Post};
use crate::joins::JoinId;
use crate::network::Network;
use crate::nic::Nic;
use crate::qp::Posted;
use crate::tally::{Clearances, slices_of};
use crate::timetable::Timetable;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Host {
    pub nic: Nic,
    /// The time of the last event.
    clock: Picos,
    /// The runner's next timer.
    timer: Picos,
    /// The messages that will arrive here, in order.
    pub deliveries: Timetable<Delivery>,
    clearances: Clearances,
    pub runner: WorkloadRunner,
}

impl Host {
    pub fn new(net: &Network<'_>, mut runner: WorkloadRunner) -> Self {
        let fabric = net.fabric;
        runner.use_coarse_units(fabric, net.dilates_rings, net.has_shortcuts);
        let (timer, nic) = (picos(runner.next_timer()), Nic::new(fabric, runner.host()));
        Self {
            clock: 0,
            timer,
            deliveries: Timetable::default(),
            nic,
            runner,
            clearances: Clearances::default(),
        }
    }

    /// Returns when the workload is next to be called.
    #[inline]
    pub fn next_event(&self) -> Picos {
        self.timer.min(self.deliveries.next_time()).min(self.nic.completions.next_time())
    }

    /// Starts loading what the step's first events will need. Each `stage` reads what the one before has loaded.
    #[inline(always)]
    pub fn prefetch(&self, stage: usize, until: Picos) {
        let Completions { timed: completions, joins, .. } = &self.nic.completions;
        match stage {
            0 => prefetch(self),
            1 => {
                self.deliveries.prefetch_first::<4>(until);
                completions.prefetch_first::<6>(until);
                self.runner.prefetch(1);
            }
            2 => {
                let mut channels = 0;
                for delivery in self.deliveries.before(until) {
                    channels |= 1_u64.wrapping_shl(delivery.envelope.channel.into());
                }
                for completion in completions.before(until) {
                    channels |= 1_u64.wrapping_shl(completion.channel().into());
                    let qp = &self.nic.qps[completion.qp as usize];
                    prefetch(&qp.arriving);
                    prefetch(&qp.messages);
                    match completion.join() {
                        Some(id) => joins.prefetch(id, false),
                        None => {
                            prefetch(&qp.posted);
                            prefetch(&qp.tally);
                        }
                    }
                }
                self.runner.prefetch_due(time(until), channels);
            }
            _ => {
                for completion in completions.before(until) {
                    let qp = &self.nic.qps[completion.qp as usize];
                    qp.messages.front().inspect(|it| prefetch(*it));
                    if let Some(id) = completion.join() {
                        self.nic.prefetch_for_ending(id);
                    }
                }
            }
        }
    }

    #[inline(always)]
    pub fn prefetch_for_delivery(&self, stage: usize) {
        if stage == 0 { prefetch(&self.deliveries) } else { self.deliveries.prefetch_end() }
    }

    /// Takes an out-of-band event, which is handled no sooner than `earliest`. Returns when that is.
    #[inline]
    pub fn receive(&mut self, mut event: HostEvent, earliest: Picos) -> Picos {
        let at = picos(event.at).max(self.clock).max(earliest);
        event.at = time(at);
        self.runner.prefetch_for(&event);
        self.runner.receive_event(event);
        self.timer = self.timer.min(at);
        at
    }

    /// Handles the event that is due `at` that time, but no sooner than `earliest`. The host has this
    /// `index` in its domain.
    #[inline(always)]
    pub fn handle_event(&mut self, index: u32, at: Picos, earliest: Picos, cx: &mut Context<'_>) {
        let fabric = cx.net.fabric;
        let recorded_at = at.max(earliest);
        self.clock = self.clock.max(recorded_at);
        let now = time(self.clock);
        let counted = if self.deliveries.next_time() == at {
            self.deliver(recorded_at, cx)
        } else if self.nic.completions.next_time() <= at {
            let mut completion = *self.nic.completions.timed.take();
            completion.at = recorded_at;
            self.end_message(completion, cx)
        } else {
            tell(&mut self.runner, cx, |runner, out| runner.on_timer(fabric, now, out))
        };
        match counted {
            Counted::Yes => return,
            Counted::No => {}
            Counted::LetsGoOn(channel) => {
                _ = tell(&mut self.runner, cx, |runner, out| {
                    runner.go_on(fabric, now, channel, out)
                });
            }
        }
        for ready in &cx.due[cx.posts.len()..] {
            self.nic.prefetch_connection(ready);
            cx.posts.push(Post { at: self.clock, host: index, slot: Post::UNASSIGNED });
        }
        self.timer = picos(self.runner.next_timer());
    }

    /// Takes the next delivery, whose record has the time `at`.
    #[inline(always)]
    fn deliver(&mut self, at: Picos, cx: &mut Context<'_>) -> Counted {
        let (fabric, now) = (cx.net.fabric, time(self.clock));
        let &Delivery { posted_at, src, qp, sequence, ref envelope, .. } = self.deliveries.take();
        let id = envelope.id;
        if let Some(slice) = id.cleared_message() {
            self.clearances.note(slice, posted_at, fabric);
        } else if !envelope.is_of_nccl() && launch_of(&fabric.loads, id).is_none() {
            cx.record(at, envelope.dst, Event::Delivered { id, src, qp: QpId(qp), sequence });
        }
        match self.runner.count_arrival(now, envelope) {
            Counted::No => tell(&mut self.runner, cx, |runner, out| {
                runner.on_arrival(fabric, now, envelope, out)
            }),
            counted => counted,
        }
    }

    #[inline(always)]
    fn end_message(&mut self, completion: Completion, cx: &mut Context<'_>) -> Counted {
        let (fabric, now) = (cx.net.fabric, time(self.clock));
        let qp = &mut self.nic.qps[completion.qp as usize];
        if let Some(id) = qp.messages[0].join {
            qp.pop_message();
            let acked_at = if completion.is_acked() { completion.at } else { NEVER };
            let is_last = self.nic.completions.joins.end_piece(id, completion.qp, acked_at);
            return if is_last { self.end_join(id, completion.at, cx) } else { Counted::Yes };
        }
        let &Posted { ref ready, posted_at, last_byte_at, .. } = &qp.messages[0];
        let (message, src) = (&ready.message, self.runner.host());
        let sequence = qp.posted - qp.messages.len() as u64;
        let posting = Posting { start: time(posted_at), qp: QpId(qp.id), sequence };
        if message.id.is_clear_to_send() {
            // It has no record.
        } else if completion.is_acked() && cx.net.is_tallied(ready) {
            let times = [last_byte_at, completion.at];
            let slices = slices_of(ready, posting, self.clearances.first_for(message.id), times);
            if !qp.tally.extend(&slices) {
                qp.has_backed_off &= !qp.tally.begin(slices, (completion.at, src), cx);
            }
        } else {
            let ending = if completion.is_acked() { Ending::Acked } else { Ending::Failed };
            qp.has_backed_off = false;
            let event = Event::Ended { message: *message, posting: Some(posting), ending };
            cx.record(completion.at, src, event);
        }
        let closes = fabric.qps_between(src, message.dst) == QpCount::PerMessage && !qp.is_active;
        if closes && let Some(slices) = qp.tally.open {
            cx.record(completion.at, src, Event::SlicesEnded(Box::new(slices)));
        }
        let counted = report_end(&mut self.runner, (now, ready), completion.is_acked(), cx);
        qp.pop_message();
        if closes {
            self.nic.close(completion.qp);
        }
        counted
    }

    /// Ends a joined unit, whose last piece has ended `at` that time.
    #[inline(never)]
    fn end_join(&mut self, id: JoinId, at: Picos, cx: &mut Context<'_>) -> Counted {
        let join = self.nic.completions.joins.remove(id);
        let (message, is_acked) = (join.unit.message, join.undelivered == 0);
        if is_acked {
            self.nic.tally_joined(&join, self.clearances.first_for(message.id), at, cx);
        } else {
            let (posting, ending) = (Some(self.nic.posting_of(&join)), Ending::Failed);
            cx.record(at, self.runner.host(), Event::Ended { message, posting, ending });
        }
        report_end(&mut self.runner, (time(self.clock), &join.unit), is_acked, cx)
    }
}

/// Tells a `runner` that its own `message` ends `now`, and whether that `is_acked`.
#[inline(always)]
fn report_end(
    runner: &mut WorkloadRunner,
    (now, message): (Time, &ReadyMessage),
    is_acked: bool,
    cx: &mut Context<'_>,
) -> Counted {
    let fabric = cx.net.fabric;
    if !is_acked {
        return tell(runner, cx, |runner, out| {
            runner.on_given_up(fabric, now, message, false, out)
        });
    }
    match runner.count_ack(now, message) {
        Counted::No => tell(runner, cx, |runner, out| runner.on_acked(fabric, now, message, out)),
        counted => counted,
    }
}

/// Makes a `call` of a `runner` that may have any effect. The messages that it makes due go straight to the context.
#[inline(always)]
fn tell(
    runner: &mut WorkloadRunner,
    cx: &mut Context<'_>,
    call: impl FnOnce(&mut WorkloadRunner, &mut Outbox),
) -> Counted {
    runner.swap_due(&mut cx.due);
    call(runner, &mut cx.out);
    runner.swap_due(&mut cx.due);
    Counted::No
}
