//! Background traffic: each host starts messages at the times of a Poisson process.

use serde::{Deserialize, Serialize};

use super::{Load, Message};
use crate::random::Random;
use crate::units::{Bytes, Duration, Time};

/// Messages at random times among two hosts or more.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Background {
    /// Whether neighbours in the list of hosts send only to each other, which takes an even
    /// number of them. Otherwise each message goes to any other host of the load.
    pub in_pairs: bool,
    /// How large messages are.
    pub sizes: Sizes,
    /// The payload that each host offers, as a share of the rates of its links added up.
    pub load: f64,
    /// No message starts before this.
    pub from: Time,
    /// No message starts at or after this.
    pub until: Time,
    /// A host's nth message has id `first_id + n * id_stride + its position`, so that several
    /// loads can interleave. It is the number of hosts in all background loads.
    pub id_stride: u64,
}

/// A distribution of sizes: points of (size, share of messages up to it), joined by straight lines.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sizes(pub Vec<(Bytes, f64)>);

impl Sizes {
    /// Always `bytes`.
    pub fn fixed(bytes: Bytes) -> Self {
        Self(vec![(bytes, 0.0), (bytes, 1.0)])
    }

    /// The mean size, in bytes. Both columns must rise, and shares must run from 0 to 1.
    pub fn mean(&self) -> f64 {
        let spans = self.0.array_windows();
        spans.map(|&[(low, from), (high, to)]| (low + high).as_f64() / 2.0 * (to - from)).sum()
    }

    fn draw(&self, random: &mut Random) -> Bytes {
        let share = random.unit();
        let above = self.0.partition_point(|&(_, up_to)| up_to <= share);
        let ((low, from), (high, to)) = (self.0[above - 1], self.0[above]);
        (low + (high - low).scaled((share - from) / (to - from))).max(Bytes(1))
    }
}

/// One host's stream of messages.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct BackgroundSource {
    position: u32,
    mean_gap: Duration,
    random: Random,
    made: u64,
    last_start: Time,
}

impl BackgroundSource {
    pub fn new(position: u32, plan: &Background, mean_gap: Duration, random: Random) -> Self {
        Self { position, mean_gap, random, made: 0, last_start: plan.from }
    }

    /// This host's next message, and when it starts.
    pub fn next(&mut self, load: &Load, plan: &Background) -> Option<(Time, Message)> {
        self.last_start = self.last_start + self.random.exponential(self.mean_gap);
        if self.last_start >= plan.until {
            return None;
        }
        let (own, count) = (self.position as usize, load.hosts.len());
        let peer =
            if plan.in_pairs { own ^ 1 } else { (own + 1 + self.random.below(count - 1)) % count };
        let number = self.made * plan.id_stride + u64::from(self.position);
        self.made += 1;
        let bytes = plan.sizes.draw(&mut self.random);
        Some((self.last_start, load.message(number, load.hosts[peer], bytes)))
    }
}
