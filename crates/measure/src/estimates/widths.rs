//! The measured errors of the estimates, from which their intervals get their widths.
//!
//! `fabric-bench validate intervals` writes `widths.csv`. Each of its rows holds 999 figures in 1,000 of one engine and metric.
//! `docs/engines.md` gives the method.

use std::sync::LazyLock;

use fabric_records::{Engine, Estimation};
use serde::{Deserialize, Serialize};

use crate::{Figure, Metric};

static WIDTHS: LazyLock<Vec<Width>> = LazyLock::new(|| Width::read(include_str!("widths.csv")));

/// What a run shows about the error of one of its figures.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The least and the most that the figure can be without any error of the model: by the length of a step, by the luck
    /// of single messages, and by what windows have seen.
    pub core: [Figure; 2],
    /// The share of the figure that the network decides. Only that can be off.
    pub network_share: f64,
    /// How far the run's own measurements of the figure disagree, as a logarithm. It is 0 in a fluid run.
    pub spread: f64,
    /// See [`fabric_records::Doubt::is_tested`]. If not, the figure has the fluid model's width.
    pub is_tested: bool,
}

/// One row of the table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Width {
    /// The basis of the figures that it is for.
    pub engine: Engine,
    /// Their metric.
    pub metric: Metric,
    /// If there is one, it is only for runs whose fluid steps are at most so long.
    #[serde(default)]
    pub most_step_ns: Option<u64>,
    /// How many figures it was measured on.
    pub figures: usize,
    /// The share of such figures that its intervals hold.
    pub confidence: f64,
    /// The mean size of their errors.
    pub usual: f64,
    /// How much a figure's [`Evidence::spread`] says about its error. See [`Self::scale`].
    pub weight_of_spread: f64,
    /// How many scales an interval reaches beyond the core, each way.
    pub reach: f64,
}

impl Evidence {
    /// Returns the logarithm of the factor by which the network's part must change for the core to reach an `exact` figure.
    /// It is infinite if no factor does that.
    pub fn error(self, exact: f64) -> f64 {
        let nearest = exact.clamp(self.core[0].0, self.core[1].0);
        match exact == nearest {
            true => 0.0,
            false => libm::log((1.0 + (exact / nearest - 1.0) / self.network_share).max(0.0)),
        }
    }

    /// Returns the interval that allows for the errors of this `width`.
    pub(super) fn ends(self, width: &Width) -> [f64; 2] {
        let errors = [-width.reach, width.reach].map(|it| it * width.scale(self));
        [0, 1].map(|end| self.core[end].0 * (1.0 + self.network_share * libm::expm1(errors[end])))
    }
}

impl Width {
    pub(super) fn read(table: &str) -> Vec<Self> {
        let rows = csv::Reader::from_reader(table.as_bytes()).into_deserialize();
        rows.collect::<Result<_, _>>().expect("the table is generated, and a test reads it")
    }

    /// Returns the first row that is for such a figure. Those of the fluid engine stand in for any that were not measured.
    pub(super) fn of(figure: (Engine, Metric), run: Option<&Estimation>) -> Option<&'static Self> {
        Self::among(&WIDTHS, figure, run)
    }

    /// Does as [`Self::of`] with another `table`.
    pub(super) fn among(
        table: &'static [Self],
        (engine, metric): (Engine, Metric),
        run: Option<&Estimation>,
    ) -> Option<&'static Self> {
        let is_for_steps = |row: &Self| {
            row.most_step_ns.is_none_or(|most| run.is_some_and(|it| it.step_ns <= most))
        };
        let rows = || table.iter().filter(|it| it.metric == metric && is_for_steps(it));
        [engine, Engine::Fluid].into_iter().find_map(|it| rows().find(|row| row.engine == it))
    }

    /// Returns the unit in which the error of a figure with this `evidence` is counted. Measurements that agree thus make
    /// an interval narrower than the average, and those that disagree make it wider.
    pub fn scale(&self, evidence: Evidence) -> f64 {
        self.usual + self.weight_of_spread * evidence.spread
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ends_of_an_interval_are_as_many_scales_from_the_core_as_its_width_says() {
        let width = Width::of((Engine::Sampled, Metric::IterationTime), None).unwrap();
        let core = [90.0, 110.0].map(Figure);
        let evidence = Evidence { core, network_share: 0.2, spread: 0.05, is_tested: true };
        let [low, high] = evidence.ends(width).map(|it| evidence.error(it) / width.scale(evidence));
        assert!((low + width.reach).abs() < 1e-9 && (high - width.reach).abs() < 1e-9);
        assert_eq!(evidence.error(100.0), 0.0);
    }

    #[test]
    fn long_steps_have_a_wider_row_than_short_ones() {
        let [short, long] = [5_000, 10_000].map(|step_ns| {
            let run = Estimation { step_ns, ..Estimation::default() };
            let row = Width::of((Engine::Sampled, Metric::BusBandwidth), Some(&run));
            row.map(|it| it.usual * it.reach).unwrap()
        });
        assert!(short < long, "{short} and {long}");
    }

    #[test]
    fn no_row_may_miss_more_than_one_figure_in_a_thousand() {
        let of_seams = Width::read(include_str!("seams.csv"));
        assert!(WIDTHS.iter().chain(&of_seams).all(|it| it.confidence >= 0.999));
    }
}
