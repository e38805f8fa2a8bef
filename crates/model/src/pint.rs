//! How PINT (Ben Basat et al., SIGCOMM 2020) fits a link's utilisation into one or two bytes: it
//! sends the logarithm, rounded up or down at random.

use serde::{Deserialize, Serialize};

use crate::units::Bytes;

/// Utilisations from `1 / RANGE` to `RANGE` can be encoded, as in the authors' simulator.
const RANGE: f64 = 512.0;

/// A logarithmic scale, on which each code stands for `base` times the value of the previous code.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PintEncoding {
    /// The ratio between the values of successive codes. It must be at least 1.0002.
    pub base: f64,
}

impl PintEncoding {
    /// The smallest base allowed. With one much smaller, the codes would not fit in two bytes.
    pub(crate) const FINEST_BASE: f64 = 1.0002;

    /// Returns the bytes that the code adds to every data packet and ACK.
    pub fn header(self) -> Bytes {
        Bytes(if self.largest() <= f64::from(u8::MAX) { 1 } else { 2 })
    }

    /// Returns the utilisation that `code` stands for.
    pub fn decode(self, code: u16) -> f64 {
        libm::pow(self.base, code.into()) / RANGE
    }

    /// Encodes the utilisation `load` as one of the two codes on either side of it. If `draw` is
    /// uniform between 0 and 1, the decoded value is unbiased.
    pub fn encode(self, load: f64, draw: f64) -> u16 {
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
