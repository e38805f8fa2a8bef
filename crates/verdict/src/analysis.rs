//! All that a verdict needs from a run's tables. The machine that made the run can work it out, and send it along.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_check::CheckReport;
use fabric_explain::{Explanation, Inquiry};
use fabric_measure::metrics::Measures;
use fabric_measure::timeline::Timeline;
use fabric_measure::{
    Congestion, CounterTotal, Counters, JobIterations, Metrics, Provenances, Requirement, Setup,
    Traffic,
};
use fabric_records::encoding::{read_json, write_json};
use fabric_records::{Error, Records, Run, parallel};

use crate::expected_timeouts::Timeouts;
use crate::{JUDGING, SetupOf};

/// See [`crate::AnalysedRun`] for its fields.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Analysis {
    pub traffic: Traffic,
    pub congestion: Congestion,
    #[borsh(serialize_with = "write_json", deserialize_with = "read_json")]
    pub metrics: Metrics,
    #[borsh(serialize_with = "write_json", deserialize_with = "read_json")]
    pub sources: Provenances,
    pub jobs: Vec<JobIterations>,
    pub timeouts: Option<Timeouts>,
    pub last_drop_ns: Option<u64>,
    pub inquiries: Vec<Inquiry>,
    pub promises: CheckReport,
    pub explanation: Explanation,
    pub timeline: Option<Timeline>,
    pub counters: BTreeMap<(usize, Option<u8>), CounterTotal>,
}

/// What an encoded analysis holds for. It comes first, and the rest is decoded only if it matches.
#[derive(BorshSerialize)]
struct Premises {
    judging: String,
    digest: Option<String>,
    #[borsh(serialize_with = "write_json")]
    requirements: Vec<Requirement>,
}

/// Analyses a `run` for another machine, on which it is to be compared with runs of so many `schemes` in all.
/// Returns `None` if it cannot, and that machine must then read the tables itself.
pub fn encoded_analysis(run: &Run, schemes: usize) -> Option<Vec<u8>> {
    encoded_analysis_with(run, schemes, &Setup::of)
}

/// Does as [`encoded_analysis`], for a caller that has a quicker way to the run's setup.
pub fn encoded_analysis_with(run: &Run, schemes: usize, setup_of: &SetupOf<'_>) -> Option<Vec<u8>> {
    let (records, setup) = parallel::join(|| Records::read(run), || setup_of(run));
    let (records, setup) = (records.ok()?, setup.ok()?);
    let analysis = Analysis::of(run, &records, Some(&setup), Some(schemes)).ok()?;
    borsh::to_vec(&(Premises::of(run, &setup), schemes, analysis)).ok()
}

impl Premises {
    fn of(run: &Run, setup: &Setup) -> Self {
        let (digest, requirements) = (run.summary.digest.clone(), setup.requirements.clone());
        Self { judging: JUDGING.to_owned(), digest, requirements }
    }
}

impl Analysis {
    /// It has a timeline if it is to be one of so many `timelines`.
    pub fn of(
        run: &Run,
        records: &Records,
        setup: Option<&Setup>,
        timelines: Option<usize>,
    ) -> Result<Self, Error> {
        let summary = &run.summary;
        let check = || fabric_check::check_records(run, records);
        let explain = || Explanation::with_measures(summary, records, setup);
        let timeline = || timelines.map(|count| Timeline::of(summary, records, count)).transpose();
        let counters =
            || timelines.map(|_| Counters::of(records).map(|it| it.totals())).transpose();
        let ((explained, counters), (timeline, promises)) = parallel::join(
            || parallel::join(explain, counters),
            || parallel::join(timeline, check),
        );
        let (
            mut explanation,
            Measures { metrics, sources, traffic, congestion, jobs, .. },
            inquiries,
        ) = explained?;
        explanation.shorten_incasts();
        let timeouts = setup.map_or(Ok(None), |it| Timeouts::of(&it.fabric, &jobs, records))?;
        let (mut last_drop_ns, mut listed) = (None, 0u64);
        _ = records.for_each_drop(|row, _| {
            last_drop_ns = last_drop_ns.max(Some(row.until_ns));
            listed = listed.saturating_add(row.packets);
        })?;
        Ok(Self {
            // An estimate does not say when each packet was dropped.
            last_drop_ns: (listed < summary.drops.total()).then_some(u64::MAX).or(last_drop_ns),
            traffic,
            congestion,
            metrics,
            sources,
            jobs: jobs.into_iter().map(|job| job.corrected(summary)).collect(),
            timeouts,
            inquiries,
            promises: promises?,
            explanation,
            timeline: timeline?,
            counters: counters?.unwrap_or_default(),
        })
    }

    /// Decodes an [`encoded_analysis`], if that is just what [`Self::of`] would give.
    pub fn decode(
        bytes: &[u8],
        run: &Run,
        setup: &Setup,
        timelines: Option<usize>,
    ) -> Option<Self> {
        let premises = borsh::to_vec(&Premises::of(run, setup)).ok()?;
        let bytes = bytes.strip_prefix(&premises[..])?;
        let (schemes, mut analysis) = borsh::from_slice::<(usize, Self)>(bytes).ok()?;
        match timelines {
            Some(count) if count != schemes => return None,
            Some(_) => {}
            None => (analysis.timeline, analysis.counters) = Default::default(),
        }
        analysis.promises = fabric_check::check_copy(run, analysis.promises);
        Some(analysis)
    }
}
