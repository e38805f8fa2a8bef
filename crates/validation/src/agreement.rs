//! The figures that must agree, and how closely.

use fabric_measure::Samples;

use crate::reference::{Noise, Reference};
use crate::results::RunResults;

/// Something that is compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Statistic {
    /// The completion time of a flow that had the fabric to itself; of several, the one most off.
    LoneFlow,
    /// The mean slowdown.
    Mean,
    /// The median slowdown.
    P50,
    /// The 95th percentile of slowdown.
    P95,
    /// The 99th percentile of slowdown.
    P99,
    /// When the last flow finished.
    LastFinish,
    /// Time paused, summed over ports.
    Paused,
}

impl Statistic {
    /// Those that every case has.
    pub(crate) const OF_RUNS: [Self; 6] =
        [Self::Mean, Self::P50, Self::P95, Self::P99, Self::LastFinish, Self::Paused];

    /// As a share of the reference simulator's figure.
    fn tolerance(self, noise: &Noise) -> f64 {
        let (least, noise) = match self {
            Self::LoneFlow => (0.5, None),
            Self::Mean => (5.0, noise.mean),
            Self::P50 => (5.0, noise.p50),
            Self::P95 => (5.0, noise.p95),
            Self::P99 => (5.0, noise.p99),
            Self::LastFinish => (5.0, noise.makespan_ns),
            Self::Paused => (25.0, noise.paused_ns_total),
        };
        (2.0 * noise.unwrap_or(0.0)).max(least) / 100.0
    }
}

/// Our figure beside the reference simulator's. Times are in nanoseconds.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Check {
    /// Which figure.
    pub figure: Statistic,
    /// Ours: the median over our runs.
    pub ours: f64,
    /// The reference simulator's.
    pub theirs: f64,
    /// How far off ours may be, as a share of the reference simulator's.
    pub tolerance: f64,
}

impl Check {
    /// How far ours is above the reference simulator's, as a share of that. Nothing but zero is
    /// near zero.
    pub fn deviation(&self) -> f64 {
        if self.ours == self.theirs { 0.0 } else { self.ours / self.theirs - 1.0 }
    }

    /// Whether it is within its tolerance.
    pub fn passes(&self) -> bool {
        self.deviation().abs() <= self.tolerance
    }
}

/// How one scheme on one case compares with the reference simulator.
#[derive(Debug, Clone)]
pub struct Agreement {
    /// The case's folder name.
    pub case: String,
    /// The scheme.
    pub scheme: String,
    /// Each figure.
    pub checks: Vec<Check>,
    /// The share of flows that took the same time as the reference simulator's, to the nanosecond,
    /// on seed 1.
    pub identical_share: f64,
    /// One for each seed.
    pub(crate) our_slowdowns: Vec<Samples<f64>>,
    pub(crate) their_slowdowns: Samples<f64>,
}

impl Agreement {
    /// Compares `runs`, of which there is at least one, with the `reference`.
    pub(crate) fn new(
        case: &str,
        scheme: &str,
        runs: &[RunResults],
        reference: &Reference,
    ) -> Self {
        let theirs = &reference.results;
        let check = |figure: Statistic, ours: Samples<f64>, theirs| Check {
            figure,
            ours: ours.percentile(50.0).expect("there is a run"),
            theirs,
            tolerance: figure.tolerance(&reference.noise),
        };
        let lone_flows = theirs.lone_flows().into_iter().map(|position| {
            let took = |run: &RunResults| run.flows[position].took_ns;
            check(Statistic::LoneFlow, runs.iter().map(took).collect(), took(theirs))
        });
        let worst = lone_flows.max_by(|a, b| a.deviation().abs().total_cmp(&b.deviation().abs()));
        let (our_figures, their_figures) =
            (Vec::from_iter(runs.iter().map(figures)), figures(theirs));
        let others = Statistic::OF_RUNS.into_iter().enumerate().map(|(column, figure)| {
            check(
                figure,
                our_figures.iter().map(|run| run[column]).collect(),
                their_figures[column],
            )
        });
        let pairs = runs[0].flows.iter().zip(&theirs.flows);
        let identical = pairs.filter(|(ours, theirs)| ours.took_ns == theirs.took_ns).count();
        Self {
            case: case.to_owned(),
            scheme: scheme.to_owned(),
            checks: worst.into_iter().chain(others).collect(),
            identical_share: identical as f64 / theirs.flows.len() as f64,
            our_slowdowns: runs.iter().map(RunResults::slowdowns).collect(),
            their_slowdowns: theirs.slowdowns(),
        }
    }

    /// How many seeds were run.
    pub fn seeds(&self) -> usize {
        self.our_slowdowns.len()
    }

    /// The checks that do not pass.
    pub fn misses(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| !check.passes())
    }
}

/// In the order of [`Statistic::OF_RUNS`].
fn figures(run: &RunResults) -> [f64; 6] {
    let slowdowns = run.slowdowns();
    let [p50, p95, p99] = [50.0, 95.0, 99.0].map(|percent| slowdowns.percentile(percent));
    [slowdowns.mean(), p50, p95, p99, Some(run.last_finish_ns()), Some(run.paused_ns)]
        .map(|figure| figure.expect("a case has flows"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::Completion;

    /// Flows of these starts and durations after 2 s, each of which would ideally take 100 ns.
    fn results(flows: &[(f64, f64)], paused_ns: f64) -> RunResults {
        let flow = |&(at, took_ns)| Completion { start_ns: 2e9 + at, took_ns, ideal_ns: 100.0 };
        RunResults { flows: flows.iter().map(flow).collect(), paused_ns }
    }

    fn together(took_ns: f64, paused_ns: f64) -> RunResults {
        results(&[(0.0, took_ns); 2], paused_ns)
    }

    fn misses(ours: &[RunResults], results: RunResults, noise: Noise) -> Vec<Statistic> {
        let agreement = Agreement::new("", "", ours, &Reference { results, noise });
        agreement.misses().map(|check| check.figure).collect()
    }

    #[test]
    fn slowdowns_and_the_last_finish_may_be_five_percent_off_or_twice_the_noise() {
        let noise = Noise { mean: Some(3.0), p50: Some(2.0), p99: Some(2.6), ..Noise::default() };
        let off = |took_ns| misses(&[together(took_ns, 0.0)], together(1000.0, 0.0), noise);
        assert_eq!(off(951.0), []);
        assert_eq!(off(949.0), [Statistic::P50, Statistic::P95, Statistic::LastFinish]);
        assert_eq!(off(1061.0), Statistic::OF_RUNS[..5]);
        assert_eq!(off(f64::INFINITY), Statistic::OF_RUNS[..5]);
    }

    #[test]
    fn paused_time_may_be_a_quarter_off_but_zero_must_be_zero() {
        let paused =
            |ours, theirs| misses(&[together(1.0, ours)], together(1.0, theirs), Noise::default());
        assert_eq!([paused(124.0, 100.0), paused(0.0, 0.0)], [[]; 2]);
        assert_eq!([paused(126.0, 100.0), paused(1.0, 0.0)], [[Statistic::Paused]; 2]);
    }

    #[test]
    fn only_a_flow_that_overlaps_no_other_is_held_to_half_a_percent() {
        let run = |long, lone| results(&[(0.0, long), (1.0, 1.0), (5e3, 1.0), (2e4, lone)], 0.0);
        let off = |long, lone| misses(&[run(long, lone)], run(1e4, 1000.0), Noise::default());
        assert_eq!(off(1.01e4, 1004.0), []);
        assert_eq!(off(1e4, 1006.0), [Statistic::LoneFlow]);
    }

    #[test]
    fn several_runs_are_judged_by_their_median_and_not_by_the_nearest() {
        let off = |runs: [f64; 3]| {
            misses(&runs.map(|took| together(took, 0.0)), together(100.0, 0.0), Noise::default())
        };
        assert_eq!(off([50.0, 300.0, 101.0]), []);
        assert_eq!(off([100.0, 110.0, 120.0]), Statistic::OF_RUNS[..5]);
    }
}
