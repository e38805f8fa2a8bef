//! The runs of one scheme, measured and explained.

use std::collections::BTreeMap;

use fabric_check::CheckReport;
use fabric_explain::{
    BackoffTiming, Diagnoses, Explanation, Incast, IncastTotal, Inquiry, IterationEnds, Reruns,
};
use fabric_measure::timeline::Timeline;
use fabric_measure::{
    Congestion, CounterTotal, JobIterations, Metric, MetricKey, Metrics, Provenances, Setup,
    Traffic, Unit, has_records, show, unless_read_failed,
};
use fabric_records::{Error, Records, Run, Summary, parallel};

use crate::analysis::Analysis;
use crate::expected_timeouts::Timeouts;
use crate::{OverSeeds, ShownFigure, Termination, is_estimate, with_sign};

/// Finds a run's setup.
pub type SetupOf<'a> = dyn Fn(&Run) -> Result<Setup, fabric_scenario::Error> + Sync + 'a;

/// Reads a run's tables.
pub(crate) type Read<'a> = dyn Fn(&Run) -> Result<Records, Error> + Sync + 'a;

/// One scheme, with the figures of all its seeds pooled.
#[derive(Clone, Debug, Default)]
pub struct Variant {
    /// The scheme's label.
    pub scheme: String,
    /// Its runs.
    pub seeds: Vec<AnalysedRun>,
    /// How the load fared.
    pub traffic: Traffic,
    /// What that did to the fabric.
    pub congestion: Congestion,
}

/// One run of a scheme.
#[derive(Clone, Debug)]
pub struct AnalysedRun {
    /// Its summary.
    pub summary: Summary,
    /// What it was given, or why that cannot be read.
    pub setup: Result<Setup, fabric_scenario::Error>,
    /// This run's own figures. `None` if it left no records, and so is in none of the pooled ones.
    pub congestion: Option<Congestion>,
    /// Its figures by name.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Provenances,
    /// How the iterations of its jobs went.
    pub jobs: Vec<JobIterations>,
    /// How they went without the failure that `[failures]` drew, if that has been simulated.
    pub(crate) control: Option<IterationEnds>,
    /// Its retransmission timeouts, if that failure is bit errors.
    pub(crate) timeouts: Option<Timeouts>,
    /// When it last dropped a packet, at the latest, if it dropped any.
    pub(crate) last_drop_ns: Option<u64>,
    /// Why it missed each requirement that it missed.
    pub diagnoses: Diagnoses,
    /// What its own records say about each of those misses.
    pub(crate) inquiries: Vec<Inquiry>,
    /// How the four promises fared.
    pub promises: CheckReport,
    /// Why it went as it did, if it left records.
    pub explanation: Option<Explanation>,
    /// Only one seed of each scheme has one.
    timeline: Option<Timeline>,
    /// The totals of the counters that operators watch, if it is the seed that has a timeline.
    pub counters: BTreeMap<(usize, Option<u8>), CounterTotal>,
}

impl AnalysedRun {
    /// The total of its incasts that have each answer.
    pub fn incast_totals(&self) -> impl Iterator<Item = (BackoffTiming, &IncastTotal)> {
        self.explanation.iter().flat_map(|it| &it.incast_totals).map(|(&answer, it)| (answer, it))
    }

    /// Its first incasts and its worst, in order of their start.
    pub fn incasts(&self) -> &[Incast] {
        self.explanation.as_ref().map_or(&[], |explanation| &explanation.incasts)
    }

    /// The only place where a run's tables are read. All that needs them happens here.
    /// It gets a timeline if it is to be one of so many `timelines`. An `encoded` analysis that fits spares the reading.
    pub(crate) fn of(
        run: &Run,
        timelines: Option<usize>,
        setup_of: &SetupOf<'_>,
        read: &Read<'_>,
        encoded: Option<&[u8]>,
    ) -> Result<(Self, Traffic), Error> {
        let summary = run.summary.clone();
        let read = || has_records(run)?.then(|| read(run)).transpose();
        let (records, setup) = parallel::join(|| encoded.is_none().then(read), || setup_of(run));
        let setup = unless_read_failed(setup, run)?;
        let decode = |(bytes, setup)| Analysis::decode(bytes, run, setup, timelines);
        let mut analysis = encoded.zip(setup.as_ref().ok()).and_then(decode);
        if analysis.is_none()
            && let Some(records) = records.unwrap_or_else(read)?
        {
            analysis = Some(Analysis::of(run, &records, setup.as_ref().ok(), timelines)?);
            rayon::spawn(|| drop(records));
        }
        let Some(analysis) = analysis else {
            let (metrics, promises) = (Metrics::default(), fabric_check::check(run)?);
            let seed = Self {
                summary,
                setup,
                congestion: None,
                metrics,
                sources: Provenances::new(),
                jobs: Vec::new(),
                control: None,
                timeouts: None,
                last_drop_ns: None,
                diagnoses: Diagnoses::new(),
                inquiries: Vec::new(),
                promises,
                explanation: None,
                timeline: None,
                counters: BTreeMap::new(),
            };
            return Ok((seed, Traffic::default()));
        };
        let has_failure = setup.as_ref().is_ok_and(|it| it.fabric.failures.is_some());
        let uses_reruns = has_failure || !analysis.inquiries.is_empty();
        let reruns =
            if uses_reruns { Reruns::of(run, crate::MEASURING)? } else { Reruns::default() };
        let seed = Self {
            summary,
            setup,
            congestion: Some(analysis.congestion),
            metrics: analysis.metrics,
            sources: analysis.sources,
            jobs: analysis.jobs,
            control: reruns.control().cloned(),
            timeouts: analysis.timeouts,
            last_drop_ns: analysis.last_drop_ns,
            diagnoses: Inquiry::diagnoses(&analysis.inquiries, &reruns),
            inquiries: analysis.inquiries,
            promises: analysis.promises,
            explanation: Some(analysis.explanation),
            timeline: analysis.timeline,
            counters: analysis.counters,
        };
        Ok((seed, analysis.traffic))
    }
}

impl Variant {
    pub(crate) fn add(&mut self, seed: AnalysedRun, traffic: Traffic) {
        if let Some(congestion) = &seed.congestion {
            self.congestion.pool(congestion);
            self.traffic.pool(traffic);
        }
        self.seeds.push(seed);
    }

    /// The runs that the pooled figures come from.
    pub fn measured(&self) -> impl Iterator<Item = (&Summary, &Congestion)> {
        self.seeds.iter().filter_map(|seed| Some((&seed.summary, seed.congestion.as_ref()?)))
    }

    /// A figure on the seed that has the worst.
    pub fn worst(&self, key: &MetricKey) -> Option<ShownFigure> {
        let figures =
            self.seeds.iter().filter_map(|run| Some((run.metrics.get(key)?, run.sources.get(key))));
        let (figure, source) = OverSeeds::of_figures(key, figures)?.worst();
        Some(ShownFigure::of(key.metric, figure, Some(&source)))
    }

    /// Whether the tables of any of its runs are the fluid model's. The windows of a sampled run correct its times,
    /// bandwidths and peaks, but not what happened when or where.
    pub fn has_fluid_tables(&self) -> bool {
        self.measured().any(|(run, _)| !run.basis().is_packet() && run.seams().is_empty())
    }

    /// Whether any of its runs is an estimate.
    pub fn is_estimated(&self) -> bool {
        self.measured().any(|(run, _)| !run.basis().is_packet())
    }

    /// Whether the figure of a `metric` is an estimate in any of its runs.
    pub fn has_estimate(&self, metric: Metric) -> bool {
        self.seeds.iter().any(|run| run.sources.get(&metric.into()).is_some_and(is_estimate))
    }

    /// Whether `until` stopped any of its runs.
    pub fn was_stopped(&self) -> bool {
        self.seeds.iter().any(|run| Termination::of(&run.summary) == Termination::Stopped)
    }

    /// The [share of all ports' busy time that was paused](Congestion::paused_share_of_busy_time), on the worst seed.
    pub fn paused_share_of_all_traffic(&self) -> Option<String> {
        let shares = self.measured().filter_map(|(_, it)| it.paused_share_of_busy_time());
        Some(with_sign(show(Unit::Share, shares.reduce(f64::max)?), self.is_estimated()))
    }

    /// The sum of a `figure` of the incasts of all its seeds that have this `answer`, or else of them all.
    pub fn incast_sum(
        &self,
        answer: Option<BackoffTiming>,
        figure: fn(&IncastTotal) -> u64,
    ) -> u64 {
        let totals = self.seeds.iter().flat_map(AnalysedRun::incast_totals);
        totals.filter(|it| answer.is_none_or(|wanted| it.0 == wanted)).map(|it| figure(it.1)).sum()
    }

    /// The listed incasts of all its seeds.
    pub fn incasts(&self) -> impl Iterator<Item = &Incast> {
        self.seeds.iter().flat_map(AnalysedRun::incasts)
    }

    /// The run that the page shows over time.
    pub fn featured(&self) -> Option<(&Summary, &Timeline)> {
        self.seeds.iter().find_map(|seed| Some((&seed.summary, seed.timeline.as_ref()?)))
    }

    /// A figure of the summary, summed over those runs.
    pub fn total(&self, figure: impl Fn(&Summary) -> u64) -> u64 {
        self.measured().map(|(summary, _)| figure(summary)).fold(0, u64::saturating_add)
    }
}
