//! Orders the changes by how likely each is to cure what a run missed.

use fabric_explain::Cause;
use fabric_verdict::{Assessment, RequirementStatus};

use super::change::Remedy;
use super::cures::expected_gain;
use super::{Catalogue, Change};

/// A proven cause counts for this much, and the measured waits count for the rest. Without one, what helps
/// against all causes takes its place, because a scheme that backs off hides what it reacts to.
const CAUSE_WEIGHT: f64 = 0.4;
/// Changes with the same remedy tend to fail together, so each counts for this share of the one before.
const REPEAT_FACTOR: f64 = 0.6;
/// A change that the user listed is expected to close at least this share of a gap.
const MIN_GAIN_IF_LISTED: f64 = 0.3;
/// On a priority that a load has already, more weight is expected to close this share of its gap.
const GAIN_OF_WEIGHT_ALONE: f64 = 0.4;

impl Catalogue {
    /// Returns the changes that are worth [adding to](Change::added_to) those already `made`, the most
    /// promising first. The `assessments` are those of a run with the changes that were made.
    ///
    /// The list has changes of every class, so a search that prefers settings must filter it.
    pub fn suggest(&self, made: &[Change], assessments: &[Assessment]) -> Vec<Change> {
        let missed = assessments.iter().filter(|it| it.status != RequirementStatus::Pass);
        let missed = Vec::from_iter(missed);
        // What harms one requirement may still be needed for another, so harm only lowers a change's place.
        let score = |change: &Change| {
            let gains = missed.iter().map(|missed| gain(change, made, missed));
            let best = gains.clone().fold(0.0, f64::max);
            gains.sum::<f64>().max(best / 2.0)
        };
        let open = self.changes().iter().filter(|it| !it.parts().iter().all(|it| is_in(it, made)));
        let mut scored = Vec::from_iter(open.map(|change| (score(change), change)));
        scored.retain(|&(score, _)| score > 0.0);
        scored.sort_by(|a, b| b.0.total_cmp(&a.0).then(preference(a.1).cmp(&preference(b.1))));
        for position in 0..scored.len() {
            let (earlier, rest) = scored.split_at_mut(position);
            let (score, change) = &mut rest[0];
            for _ in earlier.iter().filter(|(_, other)| other.remedy == change.remedy) {
                *score *= REPEAT_FACTOR;
            }
        }
        scored.sort_by(|a, b| b.0.total_cmp(&a.0));
        scored.into_iter().map(|(_, change)| change.clone()).collect()
    }
}

fn is_in(part: &Change, made: &[Change]) -> bool {
    made.iter().any(|change| change.overrides == part.overrides)
}

/// Orders changes that have the same remedy. For some remedies the boldest change cured most often.
///
/// Splitting slices is what makes NCCL use all its QPs at once, so it comes first. But a run's messages
/// then grow with its QPs, so the fewest are tried first.
fn preference(change: &Change) -> (i64, usize) {
    use Remedy::*;
    let is_bolder_better =
        matches!(change.remedy, MoreQps | FewerQps | LaterMarking | EarlierMarking | EarlierPauses);
    let step = i64::from(change.step);
    match is_bolder_better {
        _ if change.remedy == MoreQps && change.parts().len() > 1 => (i64::MIN + step, 0),
        true => (-step, usize::MAX - change.parts().len()),
        false => (step, 0),
    }
}

/// Returns the share of the gap to one `missed` requirement that `change` can be expected to close.
fn gain(change: &Change, made: &[Change], missed: &Assessment) -> f64 {
    let gain = match change.remedy {
        Remedy::Separation => gain_of_priorities(change, made, missed),
        // One switch that differs is usually a mistake, and any other cure would only hide it.
        Remedy::LikeOtherSwitches => 1.0,
        // It leaves more of each link for data, as faster links would.
        Remedy::SimpleProtocol => gain_of(&Remedy::Links, missed),
        // Splitting spreads each slice over several paths, as spraying does.
        Remedy::MoreQps if change.parts().len() > 1 => {
            gain_of(&Remedy::MoreQps, missed).max(gain_of(&Remedy::Spraying, missed))
        }
        // A probe after a short timeout ends nearly all the wait for a packet that a fault has lost.
        Remedy::Recovery if change.parts().len() > 1 => {
            let waits = missed.diagnosis.as_ref().and_then(|it| it.waits.get(&Cause::Fault));
            gain_of(&Remedy::Recovery, missed).max(waits.copied().unwrap_or(0.0))
        }
        _ => gain_of(&change.remedy, missed),
    };
    if change.is_listed { gain.max(MIN_GAIN_IF_LISTED) } else { gain }
}

fn gain_of(remedy: &Remedy, missed: &Assessment) -> f64 {
    let against = |cause| expected_gain(remedy, missed.requirement.metric, cause);
    let waits = missed.diagnosis.iter().flat_map(|diagnosis| &diagnosis.waits);
    // Every load spends time sending and computing, so those two say nothing about what went wrong.
    let waits = waits.filter(|(wait, _)| !matches!(wait, Cause::LineRate | Cause::Compute));
    let total: f64 = waits.clone().map(|(_, share)| share).sum();
    let by_waits: f64 = waits.map(|(&wait, share)| share / total * against(wait)).sum();
    CAUSE_WEIGHT * against(missed.cause().unwrap_or_default()) + (1.0 - CAUSE_WEIGHT) * by_waits
}

/// What a change of priorities does for a requirement depends on which load has missed it.
fn gain_of_priorities(change: &Change, made: &[Change], missed: &Assessment) -> f64 {
    let plan = &change.plan;
    let load = missed.requirement.load.as_ref().or(missed.source.load.as_ref());
    let remedy = match load {
        Some(load) if plan.favoured.contains(load) => Remedy::MoreWeight,
        Some(_) if !plan.favoured.is_empty() => Remedy::LessWeight,
        _ => Remedy::Separation,
    };
    let changes_only_weights = plan.isolated.is_empty() || is_in(&change.parts()[0], made);
    if changes_only_weights {
        return match remedy {
            Remedy::MoreWeight => GAIN_OF_WEIGHT_ALONE,
            Remedy::LessWeight => -GAIN_OF_WEIGHT_ALONE,
            _ => GAIN_OF_WEIGHT_ALONE / 2.0,
        };
    }
    // Isolating the source of pauses protects every other load, and isolating a victim protects only it.
    let relevance = match load.is_some_and(|load| plan.isolated.contains(load)) {
        _ if plan.isolates_storage => 1.0,
        true => 0.9,
        false => 0.3,
    };
    relevance * gain_of(&remedy, missed)
}
