//! The one place that combines a figure over the seeds of a configuration.
//!
//! Seeds may have been run by different engines, so each keeps both ends of its own interval, and an exact one
//! counts with no error. A seed whose load never finished has an infinitely bad figure, which is counted and not averaged.

use fabric_measure::{Better, Figure, MetricKey, Metrics, Provenance, Provenances};

use crate::gap::{log, typical};

/// One figure of one configuration, on each of its seeds. There is at least one.
#[derive(Clone, Debug)]
pub struct OverSeeds<'a> {
    key: MetricKey,
    seeds: Vec<OnSeed<'a>>,
}

#[derive(Clone, Copy, Debug)]
struct OnSeed<'a> {
    figure: f64,
    /// The least and the most that a packet run is expected to give. Both are the figure if that is exact.
    ends: [f64; 2],
    source: Option<&'a Provenance>,
}

impl<'a> OnSeed<'a> {
    fn new(figure: f64, source: Option<&'a Provenance>) -> Self {
        let ends = source.and_then(|it| it.interval).map_or([figure; 2], |it| it.map(|end| end.0));
        Self { figure, ends, source }
    }

    fn is_estimate(&self) -> bool {
        self.ends[0] != self.ends[1]
    }
}

impl<'a> OverSeeds<'a> {
    /// Takes the figure with this `key` from a run on each seed. Returns `None` if there is no run, or one lacks it.
    pub fn of<'m>(
        key: &MetricKey,
        runs: impl IntoIterator<Item = (&'m Metrics, &'a Provenances)>,
    ) -> Option<Self> {
        let of_run = |(metrics, sources): (&Metrics, &'a Provenances)| {
            Some((metrics.get(key)?, sources.get(key)))
        };
        Self::of_figures(key, runs.into_iter().map(of_run).collect::<Option<Vec<_>>>()?)
    }

    /// Takes `figures` with their sources. Returns `None` if there is none.
    pub fn of_figures(
        key: &MetricKey,
        figures: impl IntoIterator<Item = (f64, Option<&'a Provenance>)>,
    ) -> Option<Self> {
        let seeds = Vec::from_iter(figures.into_iter().map(|(it, source)| OnSeed::new(it, source)));
        (!seeds.is_empty()).then(|| Self { key: key.clone(), seeds })
    }

    pub(crate) fn key(&self) -> &MetricKey {
        &self.key
    }

    pub(crate) fn figures(&self) -> Vec<f64> {
        self.seeds.iter().map(|it| it.figure).collect()
    }

    pub(crate) fn has_estimates(&self) -> bool {
        self.seeds.iter().any(OnSeed::is_estimate)
    }

    /// Says for each seed whether its figure is infinitely bad.
    pub(crate) fn unfinished(&self) -> impl Iterator<Item = bool> {
        self.seeds.iter().map(|it| !log(self.key.metric, it.figure).is_finite())
    }

    /// On how many seeds the figure is infinitely bad.
    pub(crate) fn unfinished_count(&self) -> usize {
        self.unfinished().filter(|&it| it).count()
    }

    /// Each seed with the figure of only the reads, iterations or messages that finished, if any did.
    fn finished(&self) -> impl Iterator<Item = Option<OnSeed<'a>>> {
        self.seeds.iter().zip(self.unfinished()).map(|(seed, is_unfinished)| {
            if !is_unfinished {
                return Some(*seed);
            }
            let figure = seed.source?.of_finished?.0;
            let [low, high] = if seed.is_estimate() { seed.ends } else { [figure; 2] };
            let own = OnSeed { figure, ends: [low.min(figure), high.max(figure)], ..*seed };
            log(self.key.metric, figure).is_finite().then_some(own)
        })
    }

    /// The figures of what finished, without the seeds on which nothing did.
    pub(crate) fn of_finished(&self) -> Vec<f64> {
        self.finished().flatten().map(|it| it.figure).collect()
    }

    /// Does the same for two configurations whose seeds are paired, and keeps them paired.
    pub(crate) fn both_finished(both: [&Self; 2]) -> Option<[Self; 2]> {
        let pairs = both[0].finished().zip(both[1].finished()).filter_map(|(a, b)| a.zip(b));
        let seeds: (Vec<_>, Vec<_>) = pairs.unzip();
        (!seeds.0.is_empty())
            .then(|| [seeds.0, seeds.1].map(|seeds| Self { key: both[0].key.clone(), seeds }))
    }

    /// The geometric means of the lower and of the upper ends.
    pub(crate) fn typical_ends(&self) -> [f64; 2] {
        let ends = |end: usize| Vec::from_iter(self.seeds.iter().map(|it| it.ends[end]));
        [0, 1].map(|end| typical(self.key.metric, &ends(end)))
    }

    /// The geometric mean, and what it rests on.
    pub fn typical(&self) -> (f64, Provenance) {
        let sources = || self.seeds.iter().filter_map(|it| it.source);
        let has_interval = sources().any(|it| it.interval.is_some());
        let source = Provenance {
            basis: sources().map(|it| it.basis).max().unwrap_or_default(),
            interval: has_interval.then(|| self.typical_ends().map(Figure)),
            never_finished: sources().find_map(|it| it.never_finished),
            ..Provenance::default()
        };
        (typical(self.key.metric, &self.figures()), source)
    }

    /// The worst figure, and what it rests on. One whose load never finished is worse than any other.
    ///
    /// Packets may make another seed the worst, so each end of its interval is the worst such end of any seed.
    pub fn worst(&self) -> (f64, Provenance) {
        let better = self.key.metric.better();
        let worst_by = |value: &dyn Fn(&OnSeed<'a>) -> (bool, f64)| {
            let badness = |seed| {
                let (fails_anyway, figure) = value(seed);
                (fails_anyway, if better == Better::Lower { figure } else { -figure })
            };
            let worse = |kept, seed| if badness(seed) > badness(kept) { seed } else { kept };
            self.seeds.iter().reduce(worse).expect("there is a seed")
        };
        let worst =
            worst_by(&|it| (it.source.is_some_and(|it| it.never_finished.is_some()), it.figure));
        let mut source = worst
            .source
            .cloned()
            .unwrap_or_else(|| Provenance { load: self.key.load.clone(), ..Provenance::default() });
        for end in [0, 1] {
            let other = worst_by(&|it| (false, it.ends[end]));
            let Some(theirs) = other.source.filter(|_| other.is_estimate()) else { continue };
            if other.ends[end] != worst.ends[end] {
                source.basis = source.basis.max(theirs.basis);
                source.unbounded = theirs.unbounded.clone().or(source.unbounded);
                source.confidence =
                    source.confidence.into_iter().chain(theirs.confidence).reduce(f64::min);
            }
        }
        if self.has_estimates() {
            let [low, high] = [0, 1].map(|end| worst_by(&|it| (false, it.ends[end])).ends[end]);
            let ends = [low.min(worst.figure), high.max(worst.figure)].map(Figure);
            source.interval = Some(ends).filter(|it| it[0] != it[1]).or(source.interval);
        }
        (worst.figure, source)
    }
}
