//! A hash of acknowledged messages that does not depend on their order, so that it can be made where they end.
//!
//! It is the sum of a 128-bit SipHash of each message. SipHash behaves as a random function, so two different
//! sets have the same sum with a probability of 2^-128. See journal 1040.

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;

use crate::ids::NodeId;
use crate::message::Message;
use crate::units::Time;

/// The hash of a set of messages. The default is that of the empty set.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold(pub u128);

impl Fold {
    /// Returns the hash of one `message` from `src`, with the `times` of its start, its delivery and its ACK.
    #[inline]
    pub fn of(src: NodeId, message: &Message, times: [Time; 3]) -> Self {
        let ends = u64::from(src.0) << 32 | u64::from(message.dst.0);
        let [start, delivered, acked] = times.map(|it| it.elapsed().as_picos());
        let words = [message.id.0, ends, message.bytes.0, start, delivered, acked];
        Self(SipHasher13::new().hash(words.map(u64::to_le_bytes).as_flattened()).as_u128())
    }

    /// Adds the messages of an `other` set.
    #[inline]
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ids::{MessageId, Priority, TagId};
    use crate::units::{Bytes, Duration};

    fn fold(messages: [[u32; 7]; 2]) -> u128 {
        let mut sum = Fold::default();
        for [id, src, dst, bytes, times @ ..] in messages {
            let (id, dst, bytes) = (MessageId(id.into()), NodeId(dst), Bytes(bytes.into()));
            let message = Message { id, dst, bytes, priority: Priority::default(), tag: TagId(0) };
            let times = times.map(|it| Time::ZERO + Duration::from_picos(it.into()));
            sum.add(Fold::of(NodeId(src), &message, times));
        }
        sum.0
    }

    #[test]
    fn order_does_not_matter_but_every_field_does_and_no_two_changes_cancel() {
        let (one, other) = ([1, 2, 3, 4, 5, 6, 7], [11, 12, 13, 14, 15, 16, 17]);
        assert_eq!(fold([one, other]), fold([other, one]));

        let mut seen = BTreeSet::from([fold([one, other]), fold([one, one]), fold([other, other])]);
        assert_eq!(seen.len(), 3);
        for field in 0..one.len() {
            let (mut one, mut other) = (one, other);
            std::mem::swap(&mut one[field], &mut other[field]);
            assert!(seen.insert(fold([one, other])));
            one[field] += 1;
            assert!(seen.insert(fold([one, other])));
            other[field] -= 1;
            assert!(seen.insert(fold([one, other])));
        }
    }
}
