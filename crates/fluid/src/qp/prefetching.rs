//! Starts loading the parts of a QP that a visit will need. This affects only speed.

use std::mem::offset_of;

use fabric_model::{prefetch, prefetch_lines};

use super::{Posted, Qp};
use crate::completions::Completions;
use crate::context::Context;

#[inline(always)]
fn prefetch_if_any(message: Option<&Posted>) {
    if let Some(message) = message {
        prefetch(message);
    }
}

const _: () = assert!(Qp::HOT_LINES <= 7);

impl Qp {
    /// The cache lines that every visit needs.
    pub const HOT_LINES: usize = offset_of!(Self, posted).div_ceil(64);

    #[inline]
    pub fn prefetch_for_posting(&self) {
        prefetch_lines(self, 1..Self::HOT_LINES + 1);
    }

    /// Starts loading the last message, and the place that the next will most likely have.
    #[inline]
    pub fn prefetch_place_of_message(&self) {
        let last = self.messages.back().map(std::slice::from_ref);
        last.inspect(|it| prefetch(&it[0].ready));
        let place = last.map_or(self.messages.as_slices().0, |it| &it[1..]);
        fabric_model::prefetch_place(place);
    }

    /// Starts loading what the QP's fields point to, before it sends.
    #[inline]
    pub fn prefetch_route(&self, cx: &Context<'_>) {
        if self.next.end.wrapping_sub(self.sent) <= 2 * self.pacer.bytes {
            prefetch_if_any(self.messages.get(self.sending as usize));
            prefetch_if_any(self.messages.get(self.sending as usize + 1));
        }
        self.transit.prefetch(&self.route.data, self.class, cx);
        if self.reads_acks {
            prefetch(&self.random);
        }
        self.control.prefetch_for_sending(&cx.step);
    }

    /// Starts loading what the QP's fields point to, before its bytes arrive.
    #[inline]
    pub fn prefetch_arrival(&self, completions: &Completions, cx: &Context<'_>) {
        self.transit.prefetch(&self.route.data, self.class, cx);
        self.transit.prefetch_acks(&self.route.acks, self.ack_class.unwrap_or(0), cx);
        if self.arriving < self.sending {
            prefetch_if_any(self.messages.get(self.arriving as usize));
            prefetch_lines(self, Self::HOT_LINES..Self::HOT_LINES + 2);
            completions.timed.prefetch_end();
        }
        if self.reads_acks || self.meets_congestion {
            prefetch(&self.random);
            self.control.prefetch_for_arrival(cx.net);
        }
        if cx.net.fabric.needs.telemetry {
            for &link in self.route.data.iter().skip(1) {
                prefetch(cx.board.link(link));
            }
            prefetch(&cx.board.link(self.control.busiest_reverse).capacity);
            // The last link is most often the busiest, and its ACKs count too.
            if let Some(&reverse) = self.route.acks.first() {
                prefetch(&cx.board.link(reverse).capacity);
            }
        }
    }
}
