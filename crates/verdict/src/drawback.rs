//! Warns when first place was won by a small gain and costs a much larger loss.
//!
//! Requirements come before everything else in the ranking, and room to spare counts for nothing.
//! So a scheme can lead by being slightly nearer to one limit while it only just meets another.

use fabric_measure::metrics::show_difference;
use fabric_measure::{Figure, Unit, show};

use super::gap::{MIN_SEEDS_IF_SURE, WIDE_FACTOR};
use super::{Gap, RelativeRank, RequirementStatus, SchemeResult, Verdict};

/// A requirement is only just met if it leaves less than this share of its limit to spare.
const MAX_NARROW_MARGIN: f64 = 0.1;

/// A sentence about the leader's largest loss to a rival, if that exceeds all that it gains over
/// the same rival. With three seeds or more, only losses that are more than luck count.
pub(super) fn sentence(verdict: &Verdict, leader: &SchemeResult) -> Option<String> {
    let drawbacks = verdict.schemes.iter().filter_map(|rival| {
        let is_quick = rival.lead.as_ref()?.seeds < MIN_SEEDS_IF_SURE;
        let largest = |lead| {
            let gaps = rival.gaps.iter().filter(|gap| gap.lead == lead);
            let gaps = gaps.filter(|gap| lead == RelativeRank::Behind || gap.is_sure || is_quick);
            gaps.max_by(|a, b| a.size().total_cmp(&b.size()))
        };
        let (gain, loss) = (largest(RelativeRank::Behind)?, largest(RelativeRank::Ahead)?);
        (loss.size() > gain.size() && loss.size() >= WIDE_FACTOR.ln())
            .then_some((rival, gain, loss))
    });
    let (rival, gain, loss) = drawbacks.max_by(|a, b| a.2.size().total_cmp(&b.2.size()))?;
    let (scheme, rival) = (&leader.scheme, &rival.scheme);
    Some(format!(
        "That has a price: against {rival}, {scheme} is {} on {}, but {} on {}{}.",
        difference(gain, "better"),
        with_figures(gain),
        difference(loss, "worse"),
        with_figures(loss),
        narrow_pass(leader, loss).unwrap_or_default()
    ))
}

/// "4% better" or "2.1 times worse". A ratio of counts or of shares means little near zero, so
/// those get only the `word`.
fn difference(gap: &Gap, word: &str) -> String {
    let factor = (gap.leader.0 / gap.figure.0).max(gap.figure.0 / gap.leader.0);
    match factor {
        _ if !factor.is_finite() || matches!(gap.metric.unit(), Unit::Share | Unit::Count) => {
            word.to_owned()
        }
        2.0.. => format!("{factor:.1} times {word}"),
        _ => format!("{:.0}% {word}", 100.0 * (gap.leader.0 / gap.figure.0 - 1.0).abs()),
    }
}

fn with_figures(gap: &Gap) -> String {
    let [ours, theirs] = [gap.leader, gap.figure].map(|Figure(it)| show(gap.metric.unit(), it));
    let note = gap.note.as_ref().map(|note| format!(", {note}")).unwrap_or_default();
    format!("{} ({ours} against {theirs}{note})", gap.key().title())
}

fn narrow_pass(leader: &SchemeResult, loss: &Gap) -> Option<String> {
    let assessment = leader.requirements.iter().find(|it| it.requirement.key() == loss.key())?;
    let (Figure(worst), Figure(margin)) = assessment.worst.zip(assessment.margin)?;
    let limit = assessment.requirement.limit;
    let spare = show_difference(loss.metric.unit(), (worst - limit).abs());
    (assessment.status == RequirementStatus::Pass && limit > 0.0 && margin < MAX_NARROW_MARGIN)
        .then(|| format!(", where it meets the limit with only {spare} to spare"))
}
