//! Which scheme to choose, and how sure that is. `docs/verdict.md` gives the rules.
//!
//! It needs only each run's [`Metrics`], so it also judges runs whose records are elsewhere.

mod assessment;
mod contest;
mod diagnosis;
mod drawback;
mod gap;
mod out_of_reach;
mod watchdog;
mod words;

use std::collections::BTreeSet;

use fabric_records::{Status, Summary};
use fabric_scenario::{Metric, MetricKey, Requirement};
use serde::Serialize;

use crate::explain::{Incast, Timeliness};
use crate::{Metrics, Sources};
use contest::Criteria;

pub use assessment::{Assessment, Mark};
pub(crate) use contest::miss_factor;
pub(crate) use diagnosis::allowed_share;
pub use diagnosis::{Bound, Cause, Diagnoses, Diagnosis};
pub(crate) use gap::typical;
pub use gap::{CONFIDENCE, Gap, Lead};
pub use watchdog::WatchdogActions;

/// One run, as far as a verdict needs it.
#[derive(Clone, Debug, PartialEq)]
pub struct Trial {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// How it ended.
    pub ending: Ending,
    /// Its figures.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Sources,
    /// Why it missed each requirement that it missed.
    pub diagnoses: Diagnoses,
    /// The promises that it broke, by name.
    pub broken_promises: Vec<String>,
    /// What the watchdog did.
    pub watchdog: WatchdogActions,
}

/// How a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Every message was delivered or failed.
    Finished,
    /// The fabric stopped for good. That is a result, and the scheme fails.
    Stuck,
    /// A pause exceeded a bound that the load makes impossible to promise, and the run was stopped.
    Refused,
    /// It was stopped from outside, which says nothing about the scheme.
    Interrupted,
}

impl Trial {
    /// A run that has been measured and checked.
    pub fn new(
        summary: &Summary,
        metrics: Metrics,
        sources: Sources,
        diagnoses: Diagnoses,
        broken_promises: Vec<String>,
    ) -> Self {
        let ending = match (summary.status, summary.reason.as_deref()) {
            (Status::Finished, _) => Ending::Finished,
            (Status::Incomplete, Some("deadlock" | "stalled")) => Ending::Stuck,
            (Status::Incomplete, Some(Summary::BOUND_TOO_TIGHT)) => Ending::Refused,
            (Status::Incomplete, _) => Ending::Interrupted,
        };
        let (scheme, seed) = (summary.scheme.clone(), summary.seed);
        let watchdog = WatchdogActions::of(summary);
        Self { scheme, seed, ending, metrics, sources, diagnoses, broken_promises, watchdog }
    }

    /// Also if a watchdog broke the deadlock: switches that can be bought do that by dropping.
    pub fn has_deadlocked(&self) -> bool {
        self.ending == Ending::Stuck || self.metrics.get(Metric::Deadlocks) > Some(0.0)
    }
}

/// Which scheme to choose, how sure that is, and why the others lost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// All of it in plain words: who comes first, and then how sure that is.
    pub sentences: [String; 2],
    /// How sure the first place is.
    pub call: Call,
    /// The seeds that every ranked scheme finished. Only these are compared.
    pub seeds: Vec<u64>,
    /// Every scheme, best first. Those that are not ranked come last.
    pub standings: Vec<Standing>,
    /// What must be read with it, such as runs that were left out.
    pub notes: Vec<String>,
    /// What it takes for granted about the hardware.
    pub assumptions: Vec<String>,
    /// Whether senders backed off in time, for each incast of each run. It is empty in a verdict
    /// that was made from metrics alone.
    pub incasts: Vec<RunIncast>,
}

/// An incast, and the run that it was in.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RunIncast {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Whether its senders backed off in time.
    pub answer: Timeliness,
    /// Its figures.
    #[serde(flatten)]
    pub incast: Incast,
}

/// How sure the first place is, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// No scheme could be ranked.
    NoRanking,
    /// There is only one seed to compare on.
    QuickLook,
    /// The leader's lead over some rival could be luck.
    TooClose,
    /// A rival that meets as many requirements is surely better at something.
    TradeOff,
    /// The leader surely beats every rival.
    Clear,
    /// No other scheme has results.
    Unopposed,
}

/// How one scheme fared.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Standing {
    /// Its label.
    pub scheme: String,
    /// Its place, from 1, if it is ranked.
    pub rank: Option<usize>,
    /// Whether it will do.
    pub grade: Grade,
    /// Its seeds, without those that were interrupted.
    pub seeds: Vec<u64>,
    /// How it did against each requirement, on all those seeds.
    pub requirements: Vec<Assessment>,
    /// Its geometric means over the seeds that are compared. Empty if it is not ranked.
    pub typical: Metrics,
    /// Against the leader, on each metric that counts. Empty for the leader.
    pub gaps: Vec<Gap>,
    /// The promises that it broke on any seed.
    pub broken_promises: BTreeSet<String>,
    /// Its failed and unfinished messages, over all its seeds.
    pub undelivered: u64,
    /// What the watchdog did, over all its seeds.
    pub watchdog: WatchdogActions,
    /// Why it lost or falls short, a sentence each.
    pub why: Vec<String>,
}

/// Whether a scheme will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Grade {
    /// It meets every requirement on every seed, or there are none.
    Passes,
    /// It fails a requirement, or one could not be measured.
    Fails,
    /// It deadlocked or stalled on some seed, so it fails and is not ranked.
    Deadlocked,
    /// The watchdog's bound could not be kept on some seed, so it is not ranked.
    Refused,
    /// Every run of it was interrupted.
    Interrupted,
}

/// A scheme's standing while it is worked out, and its runs that count.
struct Entrant<'a> {
    standing: Standing,
    trials: Vec<&'a Trial>,
}

impl Verdict {
    /// Judges the runs. If a scheme has a seed twice, only the first run of it is compared.
    pub fn of(trials: &[Trial], requirements: &[Requirement]) -> Self {
        let mut schemes: Vec<&str> = trials.iter().map(|trial| trial.scheme.as_str()).collect();
        let mut seen = BTreeSet::new();
        schemes.retain(|&scheme| seen.insert(scheme));
        let entrants = schemes.iter().map(|scheme| Entrant::new(scheme, trials, requirements));
        let (mut contenders, mut others): (Vec<_>, Vec<_>) =
            entrants.partition(|entrant| entrant.standing.grade <= Grade::Fails);
        others.sort_by_key(|entrant| entrant.standing.grade);

        let seeds = shared_seeds(&contenders);
        let call = if seeds.is_empty() {
            Call::NoRanking
        } else {
            let has_deadlocked = others.iter().any(|it| it.standing.grade == Grade::Deadlocked);
            match contest::hold(&mut contenders, &seeds) {
                None if !has_deadlocked => Call::Unopposed,
                _ if seeds.len() == 1 => Call::QuickLook,
                call => call.unwrap_or(Call::Clear),
            }
        };
        let standings = contenders.into_iter().chain(others).map(|it| it.standing).collect();
        let mut verdict = Self {
            sentences: Default::default(),
            call,
            seeds,
            standings,
            notes: Vec::new(),
            assumptions: Vec::new(),
            incasts: Vec::new(),
        };
        words::fill_in(&mut verdict, trials);
        verdict
    }

    /// The scheme that ranks first. It may still fail a requirement, or lead by luck.
    pub fn leader(&self) -> Option<&Standing> {
        self.standings.first().filter(|standing| standing.rank.is_some())
    }

    /// Each requirement that a scheme was measured to fail, with the reason. They come in the order
    /// of the requirements.
    pub fn failures(&self) -> impl Iterator<Item = (&Standing, &Assessment, &Diagnosis)> {
        let count = self.standings.first().map_or(0, |standing| standing.requirements.len());
        (0..count).flat_map(move |index| {
            self.standings.iter().filter_map(move |standing| {
                let assessment = &standing.requirements[index];
                let diagnosis = assessment.diagnosis.as_ref()?;
                (assessment.mark == Mark::Fail).then_some((standing, assessment, diagnosis))
            })
        })
    }

    /// The verdict as `verdict.json` holds it.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a verdict is plain data") + "\n"
    }

    /// The ranked schemes behind the leader, and how sure its lead over each is.
    fn rivals(&self) -> Vec<(&Standing, Call)> {
        let ranked: Vec<_> = self.standings.iter().filter(|it| it.rank.is_some()).collect();
        let criteria = Criteria::of(&ranked);
        ranked.iter().skip(1).map(|&rival| (rival, criteria.call(ranked[0], rival))).collect()
    }
}

impl Standing {
    /// The requirements that it does not pass.
    pub fn shortfalls(&self) -> impl Iterator<Item = &Assessment> {
        self.requirements.iter().filter(|assessment| assessment.mark != Mark::Pass)
    }
}

impl<'a> Entrant<'a> {
    fn new(scheme: &str, all: &'a [Trial], requirements: &[Requirement]) -> Self {
        let own = || all.iter().filter(|trial| trial.scheme == scheme);
        let has_result = |trial: &&Trial| matches!(trial.ending, Ending::Finished | Ending::Stuck);
        let trials: Vec<_> = own().filter(has_result).collect();
        let figures = Vec::from_iter(trials.iter().map(|trial| (&trial.metrics, &trial.sources)));
        let requirements: Vec<_> = requirements
            .iter()
            .map(|requirement| Assessment::of(requirement, &figures).with_diagnosis(&trials))
            .collect();
        // Judging a scheme only on the seeds that were not refused would flatter it.
        let grade = if own().any(|trial| trial.ending == Ending::Refused) {
            Grade::Refused
        } else if trials.is_empty() {
            Grade::Interrupted
        } else if trials.iter().any(|trial| trial.has_deadlocked()) {
            Grade::Deadlocked
        } else if requirements.iter().all(|assessment| assessment.mark == Mark::Pass) {
            Grade::Passes
        } else {
            Grade::Fails
        };
        let undelivered = trials.iter().filter_map(|trial| trial.metrics.get(Metric::Undelivered));
        let standing = Standing {
            scheme: scheme.to_owned(),
            rank: None,
            grade,
            seeds: BTreeSet::from_iter(trials.iter().map(|it| it.seed)).into_iter().collect(),
            requirements,
            typical: Metrics::default(),
            gaps: Vec::new(),
            broken_promises: trials.iter().flat_map(|it| &it.broken_promises).cloned().collect(),
            undelivered: undelivered.sum::<f64>() as u64,
            watchdog: WatchdogActions::sum(trials.iter().map(|trial| trial.watchdog)),
            why: Vec::new(),
        };
        Self { standing, trials }
    }

    /// A metric on each of these seeds, unless one lacks it.
    fn figures(&self, key: &MetricKey, seeds: &[u64]) -> Option<Vec<f64>> {
        let on = |&seed| self.trials.iter().find(|trial| trial.seed == seed)?.metrics.get(key);
        seeds.iter().map(on).collect()
    }
}

fn shared_seeds(contenders: &[Entrant]) -> Vec<u64> {
    let mut seeds = contenders.first().map_or(Vec::new(), |first| first.standing.seeds.clone());
    seeds.retain(|seed| contenders.iter().all(|it| it.standing.seeds.binary_search(seed).is_ok()));
    seeds
}
