//! The words for a figure, and for a count of requirements. The terminal and every page take them from here, so that
//! none shows an estimate as exact or an unsure mark as a miss. [`Gap`](crate::Gap) has the words for a difference.

use std::fmt;

use fabric_measure::{Better, Metric, Provenance, RequirementStatus, show};
use fabric_records::Summary;
use itertools::Itertools;

use crate::Termination;

/// What the signs of an estimate mean, for any table that has them.
pub const KEY_TO_ESTIMATES: &str =
    "~ marks an estimate. A requirement is unsure if the estimate's interval holds its limit.";

/// A figure as a reader is shown it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownFigure {
    /// "6 ms", or "~6 ms" for an estimate, or "unfinished" if its load did not end.
    pub text: String,
    /// The engine and the interval of an estimate, as in "sampled, 5 ms to 7 ms".
    pub interval: Option<String>,
}

impl ShownFigure {
    /// Words a `figure` that was taken from this `source`.
    pub fn of(metric: Metric, figure: f64, source: Option<&Provenance>) -> Self {
        let estimate = source.filter(|it| is_estimate(it));
        let text = match is_unfinished(metric, figure, source) {
            true => "unfinished".to_owned(),
            false => with_sign(show(metric.unit(), figure), estimate.is_some()),
        };
        Self { text, interval: estimate.and_then(|it| it.basis_in_words(metric)) }
    }
}

impl fmt::Display for ShownFigure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

/// Whether a `figure` is the worst possible because its load did not end. Such a figure ranks a run, but measures nothing.
pub fn is_unfinished(metric: Metric, figure: f64, source: Option<&Provenance>) -> bool {
    figure.is_infinite()
        || metric.better() == Better::Higher && source.is_some_and(|it| it.never_finished.is_some())
}

/// Whether a `figure` of the run with this `summary` is no measurement, because the run was stopped before its load
/// could end. Tables and JSON leave such a figure out, lest it be taken for that of a load that failed.
pub fn is_cut_short(
    summary: &Summary,
    metric: Metric,
    figure: f64,
    source: Option<&Provenance>,
) -> bool {
    !Termination::of(summary).is_result() && is_unfinished(metric, figure, source)
}

/// Whether a figure with this `source` is known only to within an interval.
pub fn is_estimate(source: &Provenance) -> bool {
    source.interval.is_some_and(|[low, high]| low != high)
}

/// Puts the sign of an estimate before a `figure`, if it `is_estimate`.
pub fn with_sign(figure: String, is_estimate: bool) -> String {
    if is_estimate { format!("~{figure}") } else { figure }
}

/// The part of the load whose figure a `metric` is, if its title would suggest all of the load.
pub fn part_measured(metric: Metric) -> Option<&'static str> {
    match metric {
        Metric::PausedShare => Some("worst transfer"),
        Metric::VictimShare => Some("worst victim"),
        _ => None,
    }
}

/// How many requirements have each mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MarkCounts {
    /// Those that are sure to be met.
    pub met: usize,
    /// Those that are sure to be missed, or have no figure.
    pub failed: usize,
    /// Those that an estimate leaves open.
    pub unsure: usize,
}

impl FromIterator<RequirementStatus> for MarkCounts {
    fn from_iter<I: IntoIterator<Item = RequirementStatus>>(marks: I) -> Self {
        let mut counts = Self::default();
        for mark in marks {
            match mark {
                RequirementStatus::Pass => counts.met += 1,
                RequirementStatus::Unsure => counts.unsure += 1,
                RequirementStatus::Fail | RequirementStatus::Unmeasured => counts.failed += 1,
            }
        }
        counts
    }
}

impl MarkCounts {
    /// For a column of requirements met: "all", "1 of 3", or "1 failed, 2 unsure". A count such as "1 of 3" says that
    /// the others are missed, so it is given only if none is unsure.
    pub fn cell(self) -> String {
        match self {
            Self { failed: 0, unsure: 0, .. } => "all".to_owned(),
            Self { met, failed, unsure: 0 } => format!("{met} of {}", met + failed),
            Self { met, failed, unsure } => {
                let all = [(met, "met"), (failed, "failed"), (unsure, "unsure")].into_iter();
                all.filter(|it| it.0 > 0).map(|(count, word)| format!("{count} {word}")).join(", ")
            }
        }
    }

    /// The same where no heading says what is counted: "meets all", "meets 1 of 3", or "1 failed, 2 unsure".
    pub fn phrase(self) -> String {
        if self.unsure == 0 { format!("meets {}", self.cell()) } else { self.cell() }
    }
}

#[cfg(test)]
mod tests {
    use fabric_measure::Figure;
    use fabric_records::Engine;

    use super::*;

    #[test]
    fn no_count_makes_an_unsure_mark_a_miss() {
        let phrase = |met, failed, unsure| MarkCounts { met, failed, unsure }.phrase();
        assert_eq!(phrase(3, 0, 0), "meets all");
        assert_eq!(phrase(1, 2, 0), "meets 1 of 3");
        assert_eq!(phrase(0, 1, 2), "1 failed, 2 unsure");
        assert_eq!(phrase(2, 0, 1), "2 met, 1 unsure");
    }

    #[test]
    fn a_figure_says_if_it_is_an_estimate_or_its_load_did_not_end() {
        let shown = |figure, source| ShownFigure::of(Metric::BusBandwidth, figure, Some(&source));
        let within = |ends: [f64; 2]| Provenance {
            basis: Engine::Sampled,
            interval: Some(ends.map(Figure)),
            ..Provenance::default()
        };
        let estimate = shown(6.0, within([5.0, 7.0]));
        assert_eq!(estimate.text, "~6 GB/s");
        assert_eq!(estimate.interval.unwrap(), "sampled, 5 GB/s to 7 GB/s");
        assert_eq!(shown(6.0, within([6.0, 6.0])).text, "6 GB/s");
        let stopped = Provenance { never_finished: Some(1), ..Provenance::default() };
        assert_eq!(shown(0.0, stopped).text, "unfinished");
    }
}
