//! An estimate, with what windows have left open about it.

/// A figure, and the least and the most that the windows' measurements give for it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Range {
    pub figure: f64,
    pub low: f64,
    pub high: f64,
    /// See [`fabric_records::Doubt::spread`]. Without one, the ends are final and get no measured width.
    pub spread: Option<f64>,
    /// See [`fabric_records::Doubt::is_tested`].
    pub is_tested: bool,
}

impl Range {
    pub fn exactly(figure: f64) -> Self {
        Self { figure, low: figure, high: figure, spread: None, is_tested: true }
    }

    /// Returns a `figure` whose interval is to have the width that was measured for this `spread`.
    pub fn about(figure: f64, spread: f64) -> Self {
        Self { spread: Some(spread), ..Self::exactly(figure) }
    }

    pub fn untested(self) -> Self {
        Self { is_tested: false, ..self }
    }

    /// Applies a `function` that only rises or only falls.
    pub fn map(self, function: impl Fn(f64) -> f64) -> Self {
        let [figure, a, b] = [self.figure, self.low, self.high].map(function);
        Self { figure, low: a.min(b), high: a.max(b), ..self }
    }

    /// Combines two ranges by a `function` that rises with both.
    pub fn zip(self, other: Self, function: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            figure: function(self.figure, other.figure),
            low: function(self.low, other.low),
            high: function(self.high, other.high),
            spread: self.spread.into_iter().chain(other.spread).reduce(f64::max),
            is_tested: self.is_tested && other.is_tested,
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
}
