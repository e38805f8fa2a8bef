//! PINT's way of fitting a link's load into a byte or two: its logarithm, rounded at random.

use serde::{Deserialize, Serialize};

use crate::units::Bytes;

/// Loads from 1 / this up to this can be written, as in the authors' simulator.
const RANGE: f64 = 512.0;

/// A scale on which each code stands for a fixed multiple of the one before.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PintEncoding {
    /// That multiple. At least 1.0002.
    pub base: f64,
}

impl PintEncoding {
    /// A finer scale than this would soon outgrow two bytes.
    pub(crate) const FINEST_BASE: f64 = 1.0002;

    /// What the code adds to every data packet and ACK.
    pub fn header(self) -> Bytes {
        Bytes(if self.largest() <= f64::from(u8::MAX) { 1 } else { 2 })
    }

    /// The load that `code` stands for.
    pub fn decode(self, code: u16) -> f64 {
        libm::pow(self.base, code.into()) / RANGE
    }

    /// One of the two codes around `load`. With a `draw` that is uniform from 0 to 1, what is
    /// decoded is right on average.
    pub(crate) fn encode(self, load: f64, draw: f64) -> u16 {
        let exact = libm::log((load * RANGE).max(1.0)) / libm::log(self.base);
        let below = exact.floor().min(self.largest() - 1.0) as u16;
        let threshold = self.decode(below) * (1.0 + draw * (self.base - 1.0));
        below + u16::from(load > threshold)
    }

    fn largest(self) -> f64 {
        (libm::log(RANGE * RANGE) / libm::log(self.base)).floor()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_BYTE: PintEncoding = PintEncoding { base: 1.05 };

    #[test]
    fn a_coded_load_is_within_one_step_and_right_on_average() {
        for load in [0.01, 0.95, 1.0, 37.0] {
            let draws = (0..1000).map(|draw| f64::from(draw) / 1000.0);
            let decoded: Vec<_> =
                draws.map(|d| ONE_BYTE.decode(ONE_BYTE.encode(load, d))).collect();
            assert!(decoded.iter().all(|one| (1.0 / 1.05..1.05).contains(&(one / load))));
            assert!((decoded.iter().sum::<f64>() / 1000.0 / load - 1.0).abs() < 1e-4);
        }
    }

    #[test]
    fn loads_beyond_the_scale_stop_at_its_ends_which_fit_the_header() {
        assert_eq!((ONE_BYTE.encode(0.0, 0.0), ONE_BYTE.encode(1e9, 0.5)), (0, 255));
        assert_eq!(ONE_BYTE.header(), Bytes(1));
        let finest = PintEncoding { base: PintEncoding::FINEST_BASE };
        assert_eq!((finest.encode(1e9, 0.5), finest.header()), (62_389, Bytes(2)));
    }
}
