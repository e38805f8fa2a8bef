//! Collective operations: every rank sends a fixed series of transfers, each of which waits for
//! the data that it passes on.

mod direct;
mod halving_doubling;
mod pattern;
mod rank;
mod ring;
mod stragglers;
mod striped;
#[cfg(test)]
mod tests;
mod tree;

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(super) use rank::Rank;
pub use stragglers::Stragglers;

use crate::invalid::{Invalid, require, require_positive};
use crate::units::{Bytes, Duration, Time};
use pattern::{Channels, Pattern};

/// The most channels that a job may have, which is NCCL's limit.
const MAX_CHANNELS: u8 = 64;
/// The most QPs that one transfer is split over, which is the most that Meta used. With the other
/// limits, this keeps a rank's count of transfers within a `u32`.
const MAX_STRIPES: u16 = 16;
/// A tree's leaves post all their chunks at once, so their number must be bounded.
const MAX_CHUNKS: u64 = 1 << 20;

/// A training job, which repeats one collective operation on two or more ranks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Collective {
    /// The collective operation.
    pub operation: Operation,
    /// The algorithm that performs the operation.
    pub algorithm: Algorithm,
    /// The sizes of the whole buffer, which are run one after another.
    pub sizes: Vec<Bytes>,
    /// How many times each size is run.
    pub iterations_per_size: u32,
    /// How many independent copies of the algorithm share the buffer.
    pub channels: u8,
    /// The number of QPs that each channel has to a peer. Every transfer is split among them.
    pub connections: u16,
    /// The largest message that the tree algorithm sends.
    pub chunk: Bytes,
    /// When the first iteration begins.
    pub start: Time,
    /// How long a rank computes between finishing one iteration and beginning the next.
    pub compute: Duration,
    /// The ranks that begin late.
    pub stragglers: Stragglers,
}

/// What a collective computes.
#[derive(Debug, Display, Clone, Copy, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum Operation {
    /// Every rank gets the sum of all buffers.
    #[default]
    AllReduce,
    /// Every rank has one part of the buffer, and gets all the others.
    AllGather,
    /// Every rank gets one part of the sum of all buffers.
    ReduceScatter,
    /// Every rank sends a different part of its buffer to each of the others.
    AllToAll,
}

/// How a collective moves its data.
#[derive(Debug, Display, Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum Algorithm {
    /// Each rank passes parts of the buffer to the next.
    Ring,
    /// Two binary trees, each of which sums half of the buffer and hands it back down.
    Tree,
    /// Pairs of ranks swap halves, then quarters and so on, and then the reverse.
    HalvingDoubling,
    /// Each rank sends to all the others at once.
    Direct,
}

impl Operation {
    /// Returns the algorithms that can perform this operation. The first is the default.
    pub fn algorithms(self) -> &'static [Algorithm] {
        use Algorithm::{Direct, HalvingDoubling, Ring, Tree};
        match self {
            Self::AllReduce => &[Ring, Tree, HalvingDoubling],
            Self::AllGather | Self::ReduceScatter => &[Ring, HalvingDoubling],
            Self::AllToAll => &[Direct],
        }
    }

    /// Returns 2 for an all-reduce, which is a reduce-scatter followed by an all-gather, and
    /// otherwise 1.
    fn phases(self) -> u32 {
        if self == Self::AllReduce { 2 } else { 1 }
    }
}

impl Collective {
    /// Refuses a job that cannot run on this many `ranks`. The keys are those of `[[training]]`.
    pub fn validate(&self, ranks: usize) -> Result<(), Invalid> {
        require(!self.sizes.is_empty(), "bytes", "a size, or a list of at least one")?;
        self.sizes.iter().try_for_each(|&bytes| require_positive(bytes, "bytes"))?;
        require_positive(self.iterations_per_size, "iterations")?;
        let iterations = self.sizes.len() as u64 * u64::from(self.iterations_per_size);
        require(iterations <= u32::MAX.into(), "iterations", "under 2^32 for all sizes together")?;
        let channels = format!("from 1 to {MAX_CHANNELS}");
        require((1..=MAX_CHANNELS).contains(&self.channels), "channels", &channels)?;
        let Self { operation, algorithm, .. } = *self;
        if !operation.algorithms().contains(&algorithm) {
            let names: Vec<_> = operation.algorithms().iter().map(|a| format!("\"{a}\"")).collect();
            return Err(Invalid::new(
                &["algorithm", "collective"],
                format!("there is no {algorithm} {operation}"),
                format!("use {}", names.join(" or ")),
            ));
        }
        match algorithm {
            Algorithm::HalvingDoubling if !ranks.is_power_of_two() => Err(Invalid::new(
                &["ranks", "algorithm"],
                format!("halving-doubling needs a power of two of ranks, not {ranks}"),
                format!("give each job {} ranks, or use another algorithm", 1 << ranks.ilog2()),
            )),
            Algorithm::Tree => {
                let least = Bytes(self.largest().0.div_ceil(MAX_CHUNKS));
                require(self.chunk >= least, "chunk", &format!("at least {least}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the total number of iterations, over all sizes.
    pub fn iterations(&self) -> u32 {
        self.sizes.len() as u32 * self.iterations_per_size
    }

    /// Bus bandwidth over algorithm bandwidth, as nccl-tests defines it.
    pub fn bus_factor(&self, ranks: usize) -> f64 {
        f64::from(self.operation.phases()) * (ranks - 1) as f64 / ranks as f64
    }

    /// Returns the payload bytes that all ranks together send in all iterations. This is the same
    /// for every algorithm.
    pub fn payload(&self, ranks: usize) -> f64 {
        let buffers: f64 = self.sizes.iter().map(|bytes| bytes.as_f64()).sum();
        buffers * f64::from(self.iterations_per_size) * self.bus_factor(ranks) * ranks as f64
    }

    pub(super) fn ids_per_iteration(&self, ranks: usize) -> u64 {
        ranks as u64 * self.ids_per_rank(ranks)
    }

    fn ids_per_rank(&self, ranks: usize) -> u64 {
        self.pattern_for(self.largest(), ranks).max_sends().into()
    }

    fn largest(&self) -> Bytes {
        self.sizes.iter().copied().max().unwrap_or_default()
    }

    fn pattern(&self, iteration: u32, ranks: usize) -> Channels {
        self.pattern_for(self.sizes[(iteration / self.iterations_per_size) as usize], ranks)
    }

    fn pattern_for(&self, bytes: Bytes, ranks: usize) -> Channels {
        let Self { operation, channels, .. } = *self;
        let pattern: Box<dyn Pattern> = match self.algorithm {
            Algorithm::Ring => Box::new(ring::Ring { ranks, operation }),
            Algorithm::Tree => {
                let share = Bytes(bytes.0.div_ceil(channels.into()));
                Box::new(tree::DoubleTree::new(ranks, share, self.chunk))
            }
            Algorithm::HalvingDoubling => {
                Box::new(halving_doubling::HalvingDoubling { ranks, operation })
            }
            Algorithm::Direct => Box::new(direct::Direct { ranks }),
        };
        let stripes = self.connections.min(MAX_STRIPES).into();
        let pattern = Box::new(striped::Striped { whole: pattern, stripes });
        Channels { pattern, count: channels.into(), bytes }
    }
}
