//! How a QP learns that bytes were dropped, trimmed or corrupted, and sends them again.
//!
//! Under selective repeat any bytes that arrive count towards the oldest message, and the sender only has
//! to send as many more as were lost. Under go-back-N the receiver discards all that follows a gap.

use std::collections::VecDeque;

use fabric_model::record::{DropCause, Event, Record, Trims};
use fabric_model::schemes::{CcEvent, Trim};
use fabric_model::settings::{QpTimers, Recovery as Method};
use fabric_model::units::Duration;
use serde::{Deserialize, Serialize};

use super::Qp;
use super::transit::{Loss, Passage};
use crate::clock::{NEVER, Picos, time};
use crate::completions::Completions;
use crate::context::Context;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Recovery {
    /// When the sender hears of each loss, and of how many bytes.
    reports: VecDeque<(Picos, u64)>,
    /// The lost bytes that no later packet has revealed yet, and when a probe or the timeout will.
    unseen: u64,
    timeout_at: Picos,
    /// Under go-back-N, the offset at which the receiver stops accepting.
    gap: Option<u64>,
    /// Under go-back-N, the bytes in the queues that were sent before the sender went back.
    stale: u64,
    /// The scheme hears of one loss in a round trip, and the next counts from this time.
    next_round: Picos,
    /// How often the sender has resent since the receiver last accepted a byte, and when it first did.
    retries: u32,
    stalled_since: Picos,
    /// Under go-back-N, the end of the random wait before the next retry.
    backoff_until: Picos,
}

impl Recovery {
    pub fn is_over(&self) -> bool {
        self.next_event() == NEVER && self.gap.is_none() && self.stale == 0
    }

    /// Returns when the sender next learns of a loss.
    pub fn next_event(&self) -> Picos {
        let timeout = if self.unseen > 0 { self.timeout_at } else { NEVER };
        self.reports.front().map_or(timeout, |report| report.0.min(timeout))
    }
}

impl Qp {
    /// Returns when a probe or its timeout will reveal a loss or try another route, if no later packet has done so yet.
    pub fn awaited_timeout(&self) -> Option<Picos> {
        let of_loss = self.recovery.as_ref().filter(|it| it.unseen > 0).map(|it| it.timeout_at);
        of_loss.max(self.outage.as_ref().map(|it| it.silent_until()).filter(|&it| it > 0))
    }

    /// Accounts for the losses of a `passage`, and returns how many of its bytes the receiver accepts.
    pub(super) fn accept(&mut self, passage: &Passage, cx: &mut Context<'_>) -> u64 {
        let accepted = self.sort_arrivals(passage, cx);
        if let Some(recovery) = self.recovery.as_mut().filter(|_| accepted > 0) {
            recovery.retries = 0;
        }
        accepted
    }

    /// Returns how long a tail loss probe takes to reveal a loss after so many `retries`, if the QP sends such probes.
    pub(super) fn wait_for_probe(&self, retries: u32, cx: &Context<'_>) -> Option<Picos> {
        let fabric = cx.net.fabric;
        if fabric.settings.nic.recovery == Method::GoBackN {
            return None;
        }
        let paths = fabric.unloaded_paths(self.address.src, self.address.dst);
        let rtt = paths.base_rtt + Duration::from_picos(self.queueing as u64);
        Some(
            (fabric.wait_for_tail_loss_probe(self.priority, paths, rtt, retries)? + rtt).as_picos(),
        )
    }

    fn sort_arrivals(&mut self, passage: &Passage, cx: &mut Context<'_>) -> u64 {
        let (settings, step) = (&cx.net.fabric.settings, cx.step);
        if let Some(loss) = passage.loss {
            self.record_loss(loss, cx);
        }
        let report_at = step.middle() + self.route.fixed + self.route.back;
        let silence = passage.loss.map_or(0, |_| {
            let rto = cx.net.fabric.qp_timers(self.channel).rto.as_picos();
            let retries = self.recovery.as_ref().map_or(0, |it| it.retries);
            self.wait_for_probe(retries, cx).map_or(rto, |it| it.min(rto))
        });
        let recovery = self.recovery.get_or_insert_default();
        let stale = recovery.stale.min(passage.arrived);
        recovery.stale -= stale;
        let mut accepted = passage.arrived - stale;
        let mut is_revealed = accepted > 0;
        if let Some(Loss { mut bytes, hop, share, wait }) = passage.loss {
            let ahead = self.transit.held_from(hop);
            if cx.net.classes[usize::from(self.class)].is_trimmed && hop < self.route.data.len() {
                let last = recovery.reports.back().map_or(0, |it| it.0);
                recovery.reports.push_back((last.max(report_at + wait as u64), bytes));
                return accepted;
            } else if settings.nic.recovery == Method::GoBackN {
                let of_stale = recovery.stale.saturating_sub(ahead).min(bytes);
                recovery.stale -= of_stale;
                bytes -= of_stale;
                if bytes > 0 {
                    recovery.gap.get_or_insert(
                        self.arrived + accepted + ahead.saturating_sub(recovery.stale),
                    );
                }
            } else if self.random.unit() >= share {
                // The step's last packet got through, and will show what is missing before it.
                let bytes = bytes + std::mem::take(&mut recovery.unseen);
                recovery.reports.push_back((report_at + passage.wait as u64, bytes));
                return accepted;
            }
            recovery.unseen += bytes;
            recovery.timeout_at = step.until + silence;
            is_revealed = false;
        }
        if let Some(gap) = recovery.gap {
            let discarded = (self.arrived + accepted).saturating_sub(gap);
            accepted -= discarded;
            recovery.unseen += discarded;
            is_revealed = discarded > 0 && recovery.reports.is_empty();
        } else {
            is_revealed &= self.sent_in_step > 0 || passage.follows_corruption;
        }
        if is_revealed && recovery.unseen > 0 {
            recovery.reports.push_back((report_at, std::mem::take(&mut recovery.unseen)));
        }
        accepted
    }

    /// Acts on the losses of which the sender has heard by the middle of the step. Returns a time before which it
    /// does not resend.
    pub(super) fn recover(&mut self, completions: &mut Completions, cx: &Context<'_>) -> Picos {
        let (net, now) = (cx.net, cx.step.middle());
        while let Some(recovery) = self.recovery.as_mut().filter(|it| it.next_event() <= now) {
            let report = recovery.reports.pop_front_if(|it| it.0 <= now);
            let (at, mut bytes) = report
                .unwrap_or_else(|| (recovery.timeout_at, std::mem::take(&mut recovery.unseen)));
            if recovery.retries == 0 {
                recovery.stalled_since = at;
            }
            if at
                > recovery.stalled_since
                    + net.fabric.qp_timers(self.channel).give_up_after.as_picos()
            {
                self.lose_all_under_way(cx);
                self.give_up(completions, cx);
                break;
            }
            let goes_back = recovery.gap.take().is_some();
            if goes_back {
                bytes = self.sent - self.arrived;
                let Recovery { retries, stalled_since, .. } = **recovery;
                // Retries that all followed at once could keep a queue full for ever.
                let longest = QpTimers::longest_backoff(self.control.path.base_rtt, retries);
                let backoff =
                    if retries > 0 { longest.scaled(self.random.unit()).as_picos() } else { 0 };
                let (stale, backoff_until) = (self.transit.held, at + backoff);
                **recovery = Recovery {
                    stale,
                    retries,
                    stalled_since,
                    backoff_until,
                    ..Recovery::default()
                };
            }
            recovery.retries += u32::from(goes_back || report.is_none());
            let round_trip = self.route.fixed + self.route.back;
            let mut is_first_in_round_trip = at >= recovery.next_round;
            if is_first_in_round_trip {
                recovery.next_round = at + round_trip;
            }
            if net.classes[usize::from(self.class)].is_trimmed {
                let of_each = self.control.packet_of_each(net);
                for first in (0..bytes).step_by(of_each as usize) {
                    let mut packet = of_each.min(bytes - first);
                    self.control.in_flight = self.control.in_flight.saturating_sub(packet);
                    if self.control.members > 1 {
                        // The member whose scheme this is loses whole packets.
                        if self.random.below(of_each as usize) as u64 >= packet {
                            continue;
                        }
                        packet = of_each;
                    }
                    if is_first_in_round_trip && net.fabric.needs.cnp_interval.is_some() {
                        self.control.signal(at, CcEvent::Cnp, net);
                    }
                    let trim = Trim {
                        bytes: self.control.in_window(packet, net),
                        in_flight: self.control.in_window(self.control.in_flight, net),
                        rtt: Duration::from_picos(self.route.there(net.packet) + self.route.back),
                        is_first_in_round_trip: std::mem::take(&mut is_first_in_round_trip),
                        ..Trim::default()
                    };
                    self.control.signal(at, CcEvent::Trim(&trim), net);
                }
            } else {
                self.control.in_flight = self.control.in_flight.saturating_sub(bytes);
                if is_first_in_round_trip {
                    self.control.signal(at, CcEvent::Loss, net);
                }
            }
            self.rewind(bytes);
        }
        self.recovery.as_ref().map_or(0, |it| it.backoff_until)
    }

    /// Makes the QP send its last `bytes` again.
    pub(super) fn rewind(&mut self, bytes: u64) {
        self.sent -= bytes;
        self.sending = self.messages.partition_point(|it| it.end <= self.sent) as u32;
        self.renew_next();
    }

    fn record_loss(&mut self, loss: Loss, cx: &mut Context<'_>) {
        let (packets, priority) = (loss.bytes.div_ceil(cx.net.packet), self.priority);
        cx.signals.lost_packets += packets;
        cx.board.queue(self.route.data[0], self.class).totals.lost_packets.add(packets);
        let Some(&link) = self.route.data.get(loss.hop) else { return self.record_corruption(cx) };
        let (src, dst, at) = (self.address.src, self.address.dst, time(cx.step.from));
        let ports = &cx.net.link(link).ports;
        let any = (cx.step.number as usize + src.index()).checked_rem(ports.len());
        let (node, port) = any.map_or((dst, self.address.port), |index| ports[index]);
        let (event, copies) = if cx.net.classes[usize::from(self.class)].is_trimmed {
            cx.board.queue(link, self.class).totals.trimmed_packets.add(packets);
            let trims =
                Trims { port, priority, src, dst, from: at, until: at, packets: packets as u32 };
            (Event::Trimmed(trims), 1)
        } else {
            (Event::Dropped { port, priority, src, dst, cause: DropCause::Lossy }, packets)
        };
        let record = (src, Record { at, node, event });
        cx.loss_records.extend(std::iter::repeat_n(record, copies as usize));
    }
}
