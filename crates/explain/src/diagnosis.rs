//! Why a run missed a requirement, and the rule that picks one cause out of several.
//!
//! `explain/attribution` measures what each cause cost. This module only holds the result, so that
//! a verdict can name causes for runs whose records are elsewhere.

use std::collections::BTreeMap;
use std::fmt;

use fabric_measure::Figure;
use fabric_scenario::{Better, Requirement};
use serde::{Deserialize, Serialize};

/// A cause counts as enough to close the gap alone if it costs this share of the gap. The margin
/// allows for the error with which costs are measured.
const MIN_SHARE_TO_CLOSE_GAP: f64 = 0.8;
/// Among causes that are each enough, one that costs less than this share of the largest is passed
/// over.
pub const MIN_SHARE_OF_LARGEST: f64 = 1.0 / 3.0;

/// The main reason why a requirement is missed.
///
/// The order runs from what every fabric has to what is exceptional. If several causes would each
/// close the gap, the later one is named, because the requirement is met without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The evidence does not say.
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
    /// A rank starts late.
    Straggler,
    /// A host takes data in slowly.
    SlowReceiver,
    /// A link or a node failed.
    Fault,
    /// A switch has too little headroom for what arrives after it has sent XOFF.
    Headroom,
}

/// The requirements that one run missed, each with the reason.
pub type Diagnoses = Vec<(Requirement, Diagnosis)>;

/// Why one run missed one requirement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The cause that explains most of the gap between the result and the requirement.
    pub cause: Cause,
    /// The evidence for it, in plain sentences with their figures.
    pub evidence: String,
    /// How the result divides among the causes, out of 1. For a time or a bandwidth these are
    /// shares of the time taken, and for a pause, queue or drop metric they are shares of that.
    pub cause_shares: BTreeMap<Cause, f64>,
    /// The physical bound on the metric, if one is known.
    pub best_possible: Option<Bound>,
}

/// A figure that no scheme, buffer setting or routing can beat with the same load on the same
/// hosts and links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
        Self {
            cause: Cause::Unknown,
            evidence: reason.to_owned(),
            cause_shares: BTreeMap::new(),
            best_possible: None,
        }
    }
}

impl Cause {
    /// The cause that explains most of the gap between `figure` and the `requirement`, given each
    /// cause's share of the result.
    pub(crate) fn main(
        shares: &BTreeMap<Self, f64>,
        requirement: &Requirement,
        figure: f64,
    ) -> Self {
        let allowed = allowed_share(requirement, figure);
        // No network shortens computation. If the requirement leaves no time beside it, it is the
        // cause, and otherwise the other causes compete for the time that is left.
        let compute = shares.get(&Self::Compute).copied().unwrap_or(0.0);
        if compute > 0.0 && compute >= allowed {
            return Self::Compute;
        }
        let of_rest = |share: f64| share / (1.0 - compute);
        let others = shares.iter().filter(|&(&cause, _)| cause != Self::Compute);
        let others = others.map(|(&cause, &share)| (cause, of_rest(share))).collect();
        Self::main_in_network(&others, requirement.metric.better(), of_rest(allowed - compute))
    }

    /// The cause that explains most of the part of the result beyond the share that is `allowed`.
    fn main_in_network(shares: &BTreeMap<Self, f64>, better: Better, allowed: f64) -> Self {
        // Line rate and latency would remain if all else were put right, so the larger explains only
        // the part of the gap that lies beyond it. That part is taken in the unit of the requirement.
        let [line_rate, latency] =
            [Self::LineRate, Self::Latency].map(|it| shares.get(&it).copied().unwrap_or(0.0));
        let floor = line_rate.max(latency);
        let explained_by_floor = match better {
            _ if floor <= allowed => 0.0,
            Better::Higher if allowed > 0.0 => (1.0 - allowed / floor) / (1.0 - allowed),
            _ => (floor - allowed) / (1.0 - allowed),
        };

        // Against other causes, latency competes only with what it adds beyond the limit.
        let unavoidable_excess = line_rate + latency - allowed;
        let excess_of = |(&cause, &share): (&Self, &f64)| match cause {
            Self::LineRate => (cause, 0.0),
            Self::Latency => (cause, share.min(unavoidable_excess)),
            _ => (cause, share),
        };
        let others = || shares.iter().map(excess_of).filter(|&(_, share)| share > 0.0);
        let unavoidable = if latency > line_rate { Self::Latency } else { Self::LineRate };
        let Some(largest) = others().max_by(|a, b| a.1.total_cmp(&b.1)) else {
            return if line_rate + latency > 0.0 { unavoidable } else { Self::Unknown };
        };
        let gap = 1.0 - allowed.max(line_rate);
        let enough = (gap * MIN_SHARE_TO_CLOSE_GAP).max(largest.1 * MIN_SHARE_OF_LARGEST);
        let (cause, share) = others().rfind(|&(_, share)| share >= enough).unwrap_or(largest);

        // A scheme that over-reacts to a bottleneck would not have reacted without it. So if no
        // scheme could close the gap, its idle time counts towards what made that bottleneck.
        let provocation = others()
            .filter(|(cause, _)| {
                matches!(
                    cause,
                    Self::PathCollisions
                        | Self::OtherTraffic
                        | Self::Reordering
                        | Self::SlowReceiver
                        | Self::Fault
                )
            })
            .max_by(|a, b| a.1.total_cmp(&b.1))
            .filter(|&(_, provoking)| provoking >= share * MIN_SHARE_OF_LARGEST)
            .filter(|&(_, provoking)| provoking >= line_rate - allowed);
        let (cause, share) = match provocation {
            Some((provocation, provoking))
                if cause == Self::CongestionControl && share < gap && line_rate > 0.0 =>
            {
                (provocation, share + provoking)
            }
            _ => (cause, share),
        };
        // Every fabric has both line rate and latency, so neither has more right to be called the
        // excess, and the larger is named. If those two miss the requirement, no scheme would meet it,
        // so the scheme is named only if it takes more of the time than each of them.
        let is_lesser_scheme =
            cause == Self::CongestionControl && unavoidable_excess > 0.0 && share < floor;
        if cause == Self::Latency || is_lesser_scheme {
            return unavoidable;
        }
        let explained = (1.0 - explained_by_floor) * (share / (1.0 - allowed.max(floor))).min(1.0);
        if explained_by_floor > explained { unavoidable } else { cause }
    }
}

/// The share of the result that the `requirement` allows. A bandwidth is the inverse of a time, so
/// for both of those it is a share of the time taken.
pub fn allowed_share(requirement: &Requirement, figure: f64) -> f64 {
    let allowed = match requirement.metric.better() {
        Better::Lower => requirement.limit / figure,
        Better::Higher => figure / requirement.limit,
    };
    if allowed.is_finite() { allowed.min(1.0) } else { 0.0 }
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
            Self::Straggler => "straggler",
            Self::SlowReceiver => "slow receiver",
            Self::Fault => "fault",
            Self::LateStart => "late start",
            Self::Headroom => "headroom",
        })
    }
}
