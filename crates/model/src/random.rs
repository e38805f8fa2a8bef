//! Seeded random numbers that are the same on every machine.

use rand_core::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

use crate::units::Duration;

/// One stream of random numbers.
///
/// The distributions are implemented here because a library's might call the platform's `ln`, or
/// change between versions, and either would change a run's results.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Random(Pcg64Mcg);

impl Random {
    /// Creates the stream for one `purpose` and `index` under a run's seed.
    ///
    /// Each use of randomness has its own stream. Otherwise a scheme that draws for ECN marks would
    /// change the traffic, and schemes could not be compared on the same load.
    pub fn new(seed: u64, purpose: &str, index: u64) -> Self {
        let purpose = purpose.bytes().fold(mix(seed), |hash, byte| mix(hash ^ u64::from(byte)));
        Self(Pcg64Mcg::seed_from_u64(mix(purpose ^ index)))
    }

    /// Draws 64 random bits.
    pub fn bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Draws uniformly from 0 up to, but not including, 1.
    pub fn unit(&mut self) -> f64 {
        to_unit(self.bits())
    }

    /// Draws uniformly from the whole numbers below `bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.bits()) * bound as u128) >> 64) as usize
    }

    /// Draws from the exponential distribution, which gives the gaps of a Poisson process.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        mean.scaled(-libm::log(1.0 - self.unit()))
    }

    /// Puts `items` in a random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }
}

/// Numbered streams of SplitMix64, which can be read at any position. They have no state, so the
/// order of the draws does not matter.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct IndexedRandom(u64);

impl IndexedRandom {
    /// Creates the streams for one `purpose` and `index` under a run's seed, as [`Random::new`] does.
    pub fn new(seed: u64, purpose: &str, index: u64) -> Self {
        Self(Random::new(seed, purpose, index).bits())
    }

    /// Returns the number at one `position` of one `stream`. It is uniform from 0 up to, but not including, 1.
    pub fn unit(self, stream: u64, position: u64) -> f64 {
        to_unit(mix(mix(self.0 ^ stream).wrapping_add(position.wrapping_mul(SPLITMIX_STEP))))
    }
}

fn to_unit(bits: u64) -> f64 {
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

const SPLITMIX_STEP: u64 = 0x9E37_79B9_7F4A_7C15;

/// Hashes `value` with one step of SplitMix64, so that every input bit affects every output bit.
pub fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(SPLITMIX_STEP);
    let value = (value ^ value >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ value >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ports read their streams at multiples of a frame's size, and often at the same positions.
    #[test]
    fn indexed_draws_are_uniform_and_independent_along_and_across_streams() {
        let random = IndexedRandom::new(1, "test", 0);
        let quarter = |stream, frame: u64| (random.unit(stream, frame * 4_096) * 4.0) as usize;
        let mut counts = [0u32; 64];
        for it in 0..640_000 {
            counts[quarter(0, 2 * it) * 16 + quarter(0, 2 * it + 1) * 4 + quarter(1, 2 * it)] += 1;
        }
        assert!(counts.iter().all(|count| count.abs_diff(10_000) < 400), "{counts:?}");
    }
}
