//! How bad a figure may be on a seed that has not been run.

use fabric_scenario::{Better, Metric, Unit};
use statrs::distribution::{ContinuousCDF, StudentsT};
use statrs::statistics::Statistics;

/// The figure that one more seed beats with this `probability`, given the `figures` of other seeds.
///
/// This is the bad end of a one-sided prediction interval, with Student's t. Times and rates vary by
/// factors, so it is taken on their logarithms. Shares, counts and sizes are often zero on one seed
/// and not on the next, so it is taken on those figures themselves. It is `None` if there are fewer
/// than two figures, or if one is infinitely bad.
pub fn predicted_worst(metric: Metric, figures: &[f64], probability: f64) -> Option<f64> {
    let count = figures.len() as f64;
    let t = StudentsT::new(0.0, 1.0, count - 1.0).ok()?;
    if figures.iter().all(|&figure| figure == figures[0]) {
        return Some(figures[0]);
    }
    let is_linear =
        matches!(metric.unit(), Unit::Share | Unit::Count | Unit::Bytes) || figures.contains(&0.0);
    let values = Vec::from_iter(figures.iter().map(|&it| if is_linear { it } else { it.ln() }));
    let reach = t.inverse_cdf(probability) * (&values).std_dev() * (1.0 + 1.0 / count).sqrt();
    let bad_end = match metric.better() {
        Better::Lower => values.mean() + reach,
        Better::Higher => values.mean() - reach,
    };
    bad_end.is_finite().then(|| if is_linear { bad_end.max(0.0) } else { bad_end.exp() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prediction_is_on_the_bad_side_and_tightens_with_more_seeds() {
        let figures = [9.0e6, 10.0e6, 11.0e6];
        let time = |figures: &[f64]| predicted_worst(Metric::ReadP99, figures, 0.99).unwrap();
        assert!(time(&figures) > time(&figures.repeat(5)));
        assert!(time(&figures.repeat(5)) > 11.0e6);
        assert!(predicted_worst(Metric::BusBandwidth, &figures, 0.99).unwrap() < 9.0e6);
    }

    #[test]
    fn equal_figures_predict_themselves_and_one_figure_predicts_nothing() {
        assert_eq!(predicted_worst(Metric::Overflow, &[0.0, 0.0], 0.99), Some(0.0));
        assert_eq!(predicted_worst(Metric::Overflow, &[0.0], 0.99), None);
    }
}
