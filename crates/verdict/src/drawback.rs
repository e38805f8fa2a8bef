//! Warns when first place was won by a small gain and costs a much larger loss.
//!
//! Requirements come before everything else in the ranking, and room to spare counts for nothing.
//! So a scheme can lead by being slightly nearer to one limit while it only just meets another.

use fabric_measure::{Figure, Unit};

use super::gap::{MIN_SEEDS_IF_SURE, WIDE_FACTOR};
use super::{Gap, RelativeRank, RequirementStatus, SchemeResult, Verdict};

/// A requirement is only just met if it leaves less than this share of its limit to spare.
const MAX_NARROW_MARGIN: f64 = 0.1;

/// A sentence about the leader's largest loss to a rival, if that exceeds all that it gains over the same rival.
/// Neither is stated unless it [is a difference](Gap::is_difference). With three seeds or more, the loss must be sure.
pub(super) fn sentence(verdict: &Verdict, leader: &SchemeResult) -> Option<String> {
    let drawbacks = verdict.schemes.iter().filter_map(|rival| {
        let is_loss = |gap: &Gap| {
            gap.lead == RelativeRank::Ahead
                && gap.is_difference()
                && (gap.is_sure || gap.seeds < MIN_SEEDS_IF_SURE)
        };
        let loss = largest(rival, is_loss)?;
        let gain = largest(rival, |gap| gap.lead == RelativeRank::Behind)?;
        (loss.size() > gain.size() && loss.size() >= WIDE_FACTOR.ln()).then_some((rival, loss))
    });
    let (rival, loss) = drawbacks.max_by(|a, b| a.1.size().total_cmp(&b.1.size()))?;
    let gain = largest(rival, |gap| gap.lead == RelativeRank::Behind && gap.is_difference());
    let gain = match gain {
        Some(gain) => format!("{} on {}, but", difference(gain, "better"), with_figures(gain)),
        None => "not surely better on anything, and is".to_owned(),
    };
    let means = match loss.seeds {
        1 => String::new(),
        seeds => format!(" in geometric means of {seeds} seeds,"),
    };
    Some(format!(
        "That has a price: against {},{means} {} is {gain} {} on {}{}.",
        rival.scheme,
        leader.scheme,
        difference(loss, "worse"),
        with_figures(loss),
        against_limit(leader, loss).unwrap_or_default()
    ))
}

fn largest(rival: &SchemeResult, counts: impl Fn(&Gap) -> bool) -> Option<&Gap> {
    rival.gaps.iter().filter(|gap| counts(gap)).max_by(|a, b| a.size().total_cmp(&b.size()))
}

/// "4% better" or "2.1 times worse". A ratio of counts or of shares means little near zero, and one of estimates has
/// the errors of both, so those get only the `word`.
fn difference(gap: &Gap, word: &str) -> String {
    let factor = (gap.leader.0 / gap.figure.0).max(gap.figure.0 / gap.leader.0);
    match factor {
        _ if gap.has_estimates => word.to_owned(),
        _ if !factor.is_finite() || matches!(gap.metric.unit(), Unit::Share | Unit::Count) => {
            word.to_owned()
        }
        2.0.. => format!("{factor:.1} times {word}"),
        _ => format!("{:.0}% {word}", 100.0 * (gap.leader.0 / gap.figure.0 - 1.0).abs()),
    }
}

fn with_figures(gap: &Gap) -> String {
    let [ours, theirs] = [gap.leader, gap.figure].map(|it| gap.shown(it));
    let note = gap.note.as_ref().map(|note| format!(", {note}")).unwrap_or_default();
    format!("{} ({ours} against {theirs}{note})", gap.key().title())
}

/// The worst seed decides a requirement, so a mean within the limit must not be taken for a pass.
fn against_limit(leader: &SchemeResult, loss: &Gap) -> Option<String> {
    let assessment = leader.requirements.iter().find(|it| it.requirement.key() == loss.key())?;
    let Figure(margin) = assessment.margin?;
    let subject = if assessment.seeds > 1 { "its worst seed" } else { "it" };
    match assessment.status {
        RequirementStatus::Pass if margin < MAX_NARROW_MARGIN => Some(format!(
            ", where {subject} meets the limit with only {}",
            assessment.margin_in_words()?
        )),
        RequirementStatus::Fail if assessment.worst != Some(loss.leader) => {
            Some(format!(", where {subject} fails with {}", assessment.figure()?))
        }
        _ => None,
    }
}
