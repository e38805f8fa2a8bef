//! Checks a diagnosis that blames the scheme against the runs of the other schemes on the same seed.
//!
//! A scheme that over-reacts to a collision, a fault or a slow link leaves its path idle, so its own
//! records show little of that trigger. But the seed draws the same load and the same hash for every
//! scheme, so the other runs show what a change of scheme does achieve.

use fabric_measure::show;
use fabric_scenario::{Better, Requirement};

use super::{Cause, Diagnosis, RunResult, Termination};
use fabric_explain::MIN_SHARE_OF_LARGEST;

/// The schemes' settings may differ, as in their routing. So another scheme's cause is taken only if it
/// has at least this share in the scheme's own run.
const MIN_OWN_SHARE: f64 = 0.03;

/// Returns the `diagnosis` of this `run`. If that blames the scheme, but the best of `all` runs on its seed
/// leaves much of the gap, it is given the cause of that run.
pub(super) fn reconsider(
    diagnosis: Diagnosis,
    requirement: &Requirement,
    run: &RunResult,
    all: &[RunResult],
) -> Diagnosis {
    let key = requirement.key();
    let others = all.iter().filter(|it| {
        it.seed == run.seed && it.scheme != run.scheme && it.termination == Termination::Finished
    });
    // Of equal figures the label decides, because the order in which the schemes were given must not.
    let best = others.filter_map(|it| Some((it.metrics.get(&key)?, it))).max_by(|a, b| {
        let [ours, theirs] = [a.0, b.0].map(|it| requirement.margin(it));
        ours.total_cmp(&theirs).then(b.1.scheme.cmp(&a.1.scheme))
    });
    let (Some((best_figure, best)), Some(figure)) = (best, run.metrics.get(&key)) else {
        return diagnosis;
    };
    let Some(theirs) = best.diagnosis(requirement) else { return diagnosis };
    // Causes have shares of time. In gigabytes a second, even a scheme ten times as fast can seem to close little.
    let time = |it: f64| if key.metric.better() == Better::Higher { it.recip() } else { it };
    let closed = (time(figure) - time(best_figure)) / (time(figure) - time(requirement.limit));
    if diagnosis.cause != Cause::CongestionControl
        || !(closed >= 0.0 && outweighs_scheme(theirs.cause, closed))
        || diagnosis.cause_shares.get(&theirs.cause) < Some(&MIN_OWN_SHARE)
    {
        return diagnosis;
    }
    let [best_figure, figure] = [best_figure, figure].map(|it| show(key.metric.unit(), it));
    let evidence = format!(
        "No scheme that finished this seed meets the requirement. The best, {}, gives {best_figure} \
         against {figure}, and its run shows why. {}",
        best.scheme, theirs.evidence
    );
    Diagnosis { cause: theirs.cause, evidence, ..diagnosis }
}

/// Whether a `cause` is named, if it remains after a change of scheme has `closed` this share of the gap.
/// These are the rules of [`Cause::main`], with measured shares in place of estimates.
fn outweighs_scheme(cause: Cause, closed: f64) -> bool {
    use Cause::*;
    let left = 1.0 - closed;
    match cause {
        // The scheme would not have reacted without these.
        PathCollisions | OtherTraffic | SlowReceiver | Fault => {
            left >= closed * MIN_SHARE_OF_LARGEST
        }
        Compute | LineRate | LateStart | Latency | Straggler => left >= closed,
        // These may be the other scheme's own doing.
        Unknown | CongestionControl | Pauses | Reordering | Headroom => false,
    }
}
