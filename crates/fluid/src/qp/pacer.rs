//! Keeps a QP to its rate. A fast QP sends evenly in every step. A slow one sends whole packets, and one
//! that takes turns with many others sends for several steps at once. Both then wait.

use serde::{Deserialize, Serialize};

use crate::arbiter::least;
use crate::clock::{Picos, Step};
use crate::context::Context;

/// How the QPs of a lane take turns.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Turns {
    /// About how many send in one step.
    pub senders: u8,
    /// The steps from one turn of a QP to its next.
    pub stride: u8,
}

/// What a QP may send in one step.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Allowance {
    /// In bytes per picosecond.
    pub rate: f64,
    pub bytes: f64,
    pub from: Picos,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Pacer {
    /// The pacer counts from this time, at which it let so many `bytes` go.
    from: Picos,
    pub bytes: u64,
    /// When those have had their time, at the rate at which they were sent.
    paced_until: Picos,
    /// The pacer or the window holds the QP until this time, unless its limits change.
    pub held_until: Picos,
}

impl Pacer {
    /// Returns what may go in this step, to keep to `rate` in the long run .
    #[inline]
    pub fn allow(
        &mut self,
        rate: f64,
        line_rate: f64,
        (turns, step): (Turns, &Step),
        cx: &Context<'_>,
    ) -> Option<Allowance> {
        let packet = cx.net.packet as i64 as f64;
        let repaces = cx.net.fabric.settings.nic.repace;
        if !repaces && self.paced_until >= step.until {
            self.held_until = self.paced_until;
            return None;
        }
        let stride = u64::from(turns.stride);
        let in_turn = least(rate * f64::from(turns.stride), line_rate / f64::from(turns.senders));
        if rate >= in_turn && rate * step.length >= packet {
            (self.from, self.bytes) = (step.from, 0);
            return Some(Allowance { rate, bytes: f64::INFINITY, from: step.from });
        }
        if repaces {
            self.repace(step.from, rate, cx.net.packet);
        }
        let due = self.paced_until;
        if due >= step.until {
            self.held_until = due;
            return None;
        }
        (self.from, self.bytes) =
            (due.max(step.until.saturating_sub(stride * (step.until - step.from))), 0);
        if in_turn * step.length >= packet {
            return Some(Allowance { rate: in_turn, bytes: f64::INFINITY, from: step.from });
        }
        let latest = step.until.saturating_sub((2.0 * packet / line_rate) as u64);
        Some(Allowance { rate: line_rate, bytes: packet, from: due.min(latest).max(step.from) })
    }

    #[inline]
    pub fn on_sent(&mut self, bytes: u64, rate: f64) {
        self.bytes = bytes;
        self.paced_until = self.due(rate);
        self.held_until = self.paced_until;
    }

    /// Applies a new `rate` to the bytes that have not had their time by `now`, and always to the last `packet`.
    ///
    /// A NIC repaces only its next packet. If a deep cut applied to a whole step's bytes, it would hold the QP for milliseconds.
    #[inline]
    fn repace(&mut self, now: Picos, rate: f64, packet: u64) {
        if self.bytes > packet && now > self.from {
            let length = (self.paced_until - self.from).max(1) as i64 as f64;
            let bytes = self.bytes as i64 as f64;
            let share = ((now - self.from) as i64 as f64 / length).min(1.0 - packet as f64 / bytes);
            self.from += (share * length) as i64 as u64;
            self.bytes -= (share * bytes) as i64 as u64;
        }
        self.paced_until = self.due(rate);
    }

    #[inline]
    fn due(&self, rate: f64) -> Picos {
        self.from + (self.bytes as i64 as f64 / rate) as i64 as u64
    }
}
