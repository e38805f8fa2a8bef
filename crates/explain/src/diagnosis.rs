//! Why a run missed a requirement, as plain data, so that a verdict can also name the causes of runs
//! whose records are elsewhere.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::Figure;
use fabric_scenario::Requirement;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// A reason why a requirement is missed. The same values label the measured waits, each of which is
/// what that cause would look like in a run's records.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// No bound and no rerun has shown the cause.
    #[default]
    Unknown,
    /// The GPUs compute for that long.
    Compute,
    /// The links cannot carry that much in that time.
    LineRate,
    /// The load itself starts some of its messages that late.
    LateStart,
    /// Steps wait for round trips, and not for bandwidth.
    Latency,
    /// The scheme leaves a link idle, or lets queues grow.
    CongestionControl,
    /// Flows are routed onto one link while others are free.
    PathCollisions,
    /// Another load uses the same bottleneck.
    OtherTraffic,
    /// Pauses that began elsewhere hold the traffic up.
    Pauses,
    /// Packets overtake each other, and go-back-N sends them again.
    Reordering,
    /// The retransmission timeout expires before an ACK can be back, so data that was not lost is sent again.
    EarlyTimeouts,
    /// A rank starts late.
    Straggler,
    /// A host takes data in slowly.
    SlowReceiver,
    /// A link or a node failed.
    Fault,
    /// A switch has too little headroom for what arrives after it has sent XOFF.
    Headroom,
    /// A switch has settings of its own in `[switch.named]`.
    OddSwitch,
}

impl Cause {
    /// Whether it is something wrong with the fabric or its hosts, and not a part of how a sound fabric shares its links.
    pub(crate) fn is_defect(self) -> bool {
        use Cause::*;
        matches!(
            self,
            Fault | Headroom | OddSwitch | EarlyTimeouts | SlowReceiver | Straggler | Reordering
        )
    }
}

/// The requirements that one run missed, each with the reason.
pub type Diagnoses = Vec<(Requirement, Diagnosis)>;

/// Why one run missed one requirement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The first of [`Self::causes`], or [`Cause::Unknown`] if there is none.
    pub cause: Cause,
    /// Each cause that a bound or a rerun has shown. The one that explains most comes first.
    #[serde(default)]
    pub causes: Vec<Cause>,
    /// Whether reruns that have not been done could show a cause.
    #[serde(default)]
    pub needs_reruns: bool,
    /// In a verdict, the seed whose run this is about.
    #[serde(default)]
    pub seed: Option<u64>,
    /// The bounds, the reruns and the waits, in plain sentences with their figures.
    pub evidence: String,
    /// The measured waits, out of 1. For a time or a bandwidth these are shares of the time taken. For
    /// a pause, queue or drop metric they are shares of that, by where it began.
    #[serde(rename = "cause_shares")]
    pub waits: BTreeMap<Cause, f64>,
    /// The physical bound on the metric, if one is known.
    pub best_possible: Option<Bound>,
}

/// A figure that no scheme, buffer setting or routing can beat with the same load on the same
/// hosts and links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Bound {
    /// The figure, in the metric's unit.
    pub figure: Figure,
    /// The seed that drew the load and placed it on the hosts.
    pub seed: u64,
    /// What sets it, as a sentence that starts in lower case.
    pub reason: String,
}

impl Diagnosis {
    /// For a requirement about which the records say nothing, for this `reason`.
    pub fn unknown(reason: &str) -> Self {
        Self { evidence: reason.to_owned(), ..Self::default() }
    }

    /// Adds the diagnosis of the `next` load that misses the same `requirement`. The waits stay those of the first.
    pub(crate) fn joined(mut self, next: Self, requirement: &Requirement) -> Self {
        self.causes =
            self.causes.into_iter().chain(next.causes).unique_by(|&it| it as u8).collect();
        self.cause = self.causes.first().copied().unwrap_or_default();
        self.needs_reruns |= next.needs_reruns;
        self.evidence = format!("{} {}", self.evidence, next.evidence);
        let margin = |bound: &Bound| requirement.margin(bound.figure.0);
        let bounds = self.best_possible.into_iter().chain(next.best_possible);
        self.best_possible = bounds.min_by(|a, b| margin(a).total_cmp(&margin(b)));
        self
    }

    /// All its causes, as in "pauses and path collisions", or "unknown".
    pub fn causes_in_words(&self) -> String {
        fabric_measure::phrases::listed(&self.causes).unwrap_or_else(|| self.cause.to_string())
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "unknown",
            Self::Compute => "compute",
            Self::LineRate => "line rate",
            Self::Latency => "latency",
            Self::CongestionControl => "congestion control",
            Self::PathCollisions => "path collisions",
            Self::OtherTraffic => "other traffic",
            Self::Pauses => "pauses",
            Self::Reordering => "reordering",
            Self::EarlyTimeouts => "early timeouts",
            Self::Straggler => "straggler",
            Self::OddSwitch => "odd switch",
            Self::SlowReceiver => "slow receiver",
            Self::Fault => "fault",
            Self::LateStart => "late start",
            Self::Headroom => "headroom",
        })
    }
}
