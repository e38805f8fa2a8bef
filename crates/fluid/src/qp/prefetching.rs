//! Starts loading the parts of a QP that a visit will need. This affects only speed.

use fabric_model::prefetch;

use super::Qp;
use crate::context::Context;

impl Qp {
    /// Starts loading the fields that every visit needs.
    #[inline]
    pub fn prefetch_for_settling(&self) {
        prefetch(&self.end);
        prefetch(&self.sent_in_step);
        prefetch(&self.route.data);
        prefetch(&self.transit.held);
    }

    #[inline]
    pub fn prefetch_for_sending(&self) {
        self.prefetch_for_settling();
        prefetch(&self.pacer.held_until);
        self.control.prefetch();
    }

    #[inline]
    pub fn prefetch_backlog(&self) {
        self.transit.prefetch();
    }

    /// Starts loading what the QP's fields point to, before it sends.
    #[inline]
    pub fn prefetch_route(&self, cx: &Context<'_>) {
        for message in self.messages.iter().skip(self.sending as usize).take(2) {
            prefetch(message);
        }
        self.transit.prefetch();
        for &link in &self.route.data {
            prefetch(cx.board.link(link));
        }
        if self.reads_acks {
            self.control.prefetch_acks();
        }
    }

    /// Starts loading what the QP's fields point to, before its bytes arrive.
    #[inline]
    pub fn prefetch_arrival(&self, cx: &Context<'_>) {
        if let Some(message) = self.messages.get(self.arriving as usize) {
            prefetch(message);
        }
        self.transit.prefetch();
        if self.arriving < self.sending {
            prefetch(&self.last_ack);
        }
        if self.reads_acks {
            self.control.prefetch();
        }
        if cx.net.fabric.needs.telemetry {
            prefetch(&self.probe);
            for &link in self.route.data.iter().skip(1) {
                prefetch(cx.board.link(link));
            }
        }
    }
}
