//! What a QP knows of its messages, above all of the one that it sends next. Most visits end no message, and so need not look at any.

use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};

use super::Qp;
use crate::clock::{NEVER, Picos};

/// A copy of the figures of that message. Whatever changes them must [renew](Qp::renew_next) it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Next {
    /// From when it may be sent, which is never if there is no such message.
    pub sends_from: Picos,
    /// The offset of its end.
    pub end: u64,
    /// The bytes that NCCL's windows let the QP send in a round trip, which may be infinite.
    pub window: f64,
}

impl Next {
    pub const NONE: Self = Self { sends_from: NEVER, end: 0, window: f64::INFINITY };
}

/// The kinds of messages that a QP has had since it was last empty. There is usually only one.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Kinds(u8);

impl Kinds {
    const PIECE: u8 = 1;
    const WHOLE: u8 = 2;
    const OF_NCCL: u8 = 4;
    const NOT_OF_NCCL: u8 = 8;

    #[inline]
    pub fn add(&mut self, ready: &ReadyMessage, is_piece: bool) {
        self.0 |= if is_piece { Self::PIECE } else { Self::WHOLE };
        self.0 |= if ready.is_of_nccl() { Self::OF_NCCL } else { Self::NOT_OF_NCCL };
    }

    #[inline]
    fn has(self, kind: u8) -> bool {
        self.0 & kind != 0
    }
}

impl Qp {
    /// Returns whether the oldest message that has not arrived is a piece of a joined unit.
    #[inline]
    pub(super) fn carries_piece(&self) -> bool {
        self.kinds.has(Kinds::PIECE)
            && (!self.kinds.has(Kinds::WHOLE)
                || self.messages[self.arriving as usize].join.is_some())
    }

    /// Returns whether the last message is not NCCL's. There must be one.
    #[inline]
    pub(super) fn ends_without_nccl(&self) -> bool {
        let is_last_so = || self.messages.back().is_some_and(|it| !it.ready.is_of_nccl());
        self.kinds.has(Kinds::NOT_OF_NCCL) && (!self.kinds.has(Kinds::OF_NCCL) || is_last_so())
    }

    #[inline]
    pub(super) fn look_up_next(&self) -> Next {
        let Some(message) = self.messages.get(self.sending as usize) else { return Next::NONE };
        // The units of several ranks share a relay's QP. Their slices would take turns, so their windows add up.
        let window = message.ready.window().map_or(f64::INFINITY, |own| {
            own.as_f64() * f64::from(self.most_waiting) + f64::from(message.window_of_others)
        });
        Next { sends_from: message.sends_from(), end: message.end, window }
    }

    #[inline]
    pub(super) fn renew_next(&mut self) {
        self.next = self.look_up_next();
    }

    /// Returns when the message that is next to be sent may be, and how much of it is left.
    #[inline]
    pub fn next_to_send(&self) -> Option<(Picos, u64)> {
        debug_assert_eq!(self.next, self.look_up_next());
        (self.next.sends_from != NEVER).then(|| (self.next.sends_from, self.next.end - self.sent))
    }
}
