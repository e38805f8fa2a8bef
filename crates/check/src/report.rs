//! What was found, and how it is printed.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Run, encoding};

/// How many offending rows are kept for each way of breaking a promise.
const MAX_EXAMPLES: usize = 3;

/// What the bench promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Promise {
    /// Lossless packets are dropped only where a fault struck.
    NoDrops = 1,
    /// Messages arrive exactly once and in order.
    ExactlyOnce,
    /// No port stays paused beyond the bound.
    BoundedPauses,
    /// A run claims to be finished or saved only if it is.
    HonestStatus,
}

impl Promise {
    /// All four, in order.
    pub const ALL: [Self; 4] =
        [Self::NoDrops, Self::ExactlyOnce, Self::BoundedPauses, Self::HonestStatus];

    /// What it promises, in a few words.
    pub fn title(self) -> &'static str {
        match self {
            Self::NoDrops => "no drops but by a fault",
            Self::ExactlyOnce => "exactly once, in order",
            Self::BoundedPauses => "bounded pauses",
            Self::HonestStatus => "honest status",
        }
    }
}

impl Display for Promise {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "promise {} ({})", *self as u8, self.title())
    }
}

/// All the cases of one way of breaking a promise.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Violation {
    /// How many there are.
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

/// How one promise fared in one run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// The promise.
    pub promise: Promise,
    /// What was looked at, in figures.
    pub evidence: String,
    /// The ways in which it was broken, by name.
    #[borsh(deserialize_with = "encoding::read_by_word")]
    pub violations: BTreeMap<&'static str, Violation>,
}

impl Finding {
    pub(crate) fn new(promise: Promise) -> Self {
        Self { promise, evidence: String::new(), violations: BTreeMap::new() }
    }

    pub(crate) fn add_violation(&mut self, name: &'static str, example: impl FnOnce() -> String) {
        self.add_violations(name, 1, example);
    }

    pub(crate) fn add_violations(
        &mut self,
        name: &'static str,
        count: u64,
        example: impl FnOnce() -> String,
    ) {
        let violation = self.violations.entry(name).or_default();
        violation.count = violation.count.saturating_add(count);
        if violation.examples.len() < MAX_EXAMPLES {
            violation.examples.push(example());
        }
    }
}

impl Display for Finding {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let word = if self.violations.is_empty() { "kept" } else { "BROKEN" };
        write!(out, "{}: {word}; {}", self.promise, self.evidence)?;
        for (name, Violation { count, examples }) in &self.violations {
            write!(out, "\n    {name}: {count}")?;
            examples.iter().try_for_each(|example| write!(out, "\n      {example}"))?;
        }
        Ok(())
    }
}

/// A run in one word, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckStatus {
    /// It finished and kept every promise.
    Kept,
    /// It finished and broke none, but not all of its traffic had packets.
    Estimated,
    /// It broke none as far as its records go, but did not finish.
    Incomplete,
    /// It broke a promise.
    Broken,
}

/// How one run fared.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckReport {
    #[borsh(skip)]
    pub(crate) dir: PathBuf,
    /// Why the run is incomplete, if it is.
    unfinished: Option<String>,
    /// Why the promises that have no finding could not be judged.
    #[borsh(deserialize_with = "encoding::read_word")]
    why_not_judged: &'static str,
    /// Whether some of the traffic had no packets.
    is_estimated: bool,
    /// One for each promise that could be judged.
    pub findings: Vec<Finding>,
}

impl CheckReport {
    /// The promises that were broken, by name.
    pub fn broken(&self) -> Vec<String> {
        let broken = self.findings.iter().filter(|finding| !finding.violations.is_empty());
        broken.map(|finding| finding.promise.to_string()).collect()
    }

    pub(crate) fn new(run: &Run, findings: Vec<Finding>) -> Self {
        let unfinished = run.summary.why_incomplete().map(str::to_owned);
        let why_not_judged = "the tables cannot be read";
        Self { dir: run.dir.clone(), unfinished, why_not_judged, is_estimated: false, findings }
    }

    /// The report on a run whose records were discarded, of which only the `status` can be judged.
    pub(crate) fn without_records(run: &Run, status: Finding) -> Self {
        let why_not_judged = "the run has not come far enough to write its records";
        Self { why_not_judged, ..Self::new(run, vec![status]) }
    }

    /// The report on a run of the fluid or the sampled engine.
    pub(crate) fn without_all_packets(run: &Run, findings: Vec<Finding>) -> Self {
        let why_not_judged = "no packet was simulated";
        Self { why_not_judged, is_estimated: true, ..Self::new(run, findings) }
    }

    /// The run in one word.
    pub fn status(&self) -> CheckStatus {
        if self.findings.iter().any(|finding| !finding.violations.is_empty()) {
            CheckStatus::Broken
        } else if self.unfinished.is_some() {
            CheckStatus::Incomplete
        } else if self.is_estimated {
            CheckStatus::Estimated
        } else {
            CheckStatus::Kept
        }
    }
}

impl Display for CheckReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match &self.unfinished {
            Some(reason) => write!(out, "{}: incomplete ({reason})", self.dir.display())?,
            None => write!(out, "{}: finished", self.dir.display())?,
        }
        Promise::ALL.into_iter().try_for_each(|promise| {
            match self.findings.iter().find(|finding| finding.promise == promise) {
                Some(finding) => write!(out, "\n  {finding}"),
                None => write!(out, "\n  {promise}: not judged; {}", self.why_not_judged),
            }
        })
    }
}
