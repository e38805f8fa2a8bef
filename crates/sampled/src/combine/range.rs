//! An estimate with its interval.

/// A tail or a worst case is less certain than a mean, by this factor each way.
const TAIL_MARGIN: f64 = 1.08;

/// A figure, and the least and the most that a packet run is expected to give for it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Range {
    pub figure: f64,
    pub low: f64,
    pub high: f64,
}

impl Range {
    pub fn exactly(figure: f64) -> Self {
        Self { figure, low: figure, high: figure }
    }

    /// Returns the factor with the logarithm `mean`, give or take `margin`.
    pub fn of_logarithm(mean: f64, margin: f64) -> Self {
        Self { figure: mean, low: mean - margin, high: mean + margin }.map(libm::exp)
    }

    /// Applies a `function` that only rises or only falls.
    pub fn map(self, function: impl Fn(f64) -> f64) -> Self {
        let [figure, a, b] = [self.figure, self.low, self.high].map(function);
        Self { figure, low: a.min(b), high: a.max(b) }
    }

    /// Combines two ranges by a `function` that rises with both.
    pub fn zip(self, other: Self, function: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            figure: function(self.figure, other.figure),
            low: function(self.low, other.low),
            high: function(self.high, other.high),
        }
    }

    /// Widens the interval so that it holds `other` too.
    pub fn including(self, other: f64) -> Self {
        Self { low: self.low.min(other), high: self.high.max(other), ..self }
    }

    /// Widens the interval of a positive figure by a `factor` each way.
    pub fn widened(self, factor: f64) -> Self {
        Self { low: self.low / factor, high: self.high * factor, ..self }
    }

    pub fn for_a_tail(self) -> Self {
        self.widened(TAIL_MARGIN)
    }
}
