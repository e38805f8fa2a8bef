//! Whether the best scheme can be bought, and if not, the best one that can.

use fabric_measure::phrases::listed;
use fabric_model::hardware::{Availability, Hardware};

use super::{Certainty, RunResult, SchemeResult, Verdict};
use crate::scheme_words::{caveats, requirements_met};

/// The ranked schemes that can be bought, best first.
pub(super) fn ranked(verdict: &Verdict) -> impl Iterator<Item = &SchemeResult> {
    let is_on_sale = |it: &&SchemeResult| it.hardware.as_ref().is_some_and(Hardware::is_on_sale);
    verdict.schemes.iter().filter(|result| result.rank.is_some()).filter(is_on_sale)
}

/// Says what the leader needs, and names the best scheme on sale if that is another.
pub(super) fn statement(verdict: &Verdict, runs: &[RunResult]) -> Option<String> {
    let leader = verdict.leader()?;
    let (scheme, hardware) = (&leader.scheme, leader.hardware.as_ref()?);
    let needs = listed(&hardware.needs)?;
    let about_leader = match hardware.availability {
        Availability::Standard if leader.lossless_queues_at_limit > 0 => {
            return Some(format!(
                "{scheme} runs on standard hardware, except for the queue limit."
            ));
        }
        Availability::Standard => return Some(format!("{scheme} runs on standard hardware.")),
        Availability::Special => return Some(format!("{scheme} is on sale, but needs {needs}.")),
        Availability::OtherSwitches => {
            return Some(format!("{scheme} needs {needs}. {}", hardware.chip_sentence("it")?));
        }
        Availability::NotOnSale if leader.watchdog.lossless_count() > 0 => {
            format!("As it ran here, {scheme} cannot be bought: it needs {needs}.")
        }
        Availability::NotOnSale => format!("{scheme} cannot be bought: it needs {needs}."),
    };
    let Some(best) = ranked(verdict).next() else {
        let has_rivals = verdict.schemes.iter().filter(|it| it.rank.is_some()).count() > 1;
        let others = if has_rivals { " Nor can any other that is ranked here." } else { "" };
        return Some(about_leader + others);
    };
    let special = best.hardware.as_ref().filter(|it| it.availability != Availability::Standard);
    let clauses = [
        requirements_met(best),
        caveats(best),
        (!has_sure_lead(verdict, best, runs))
            .then(|| "is not surely ahead of the others on sale".to_owned()),
    ];
    let which = listed(clauses.into_iter().flatten()).map(|it| format!(", which {it}"));
    let needs = special.and_then(|it| listed(&it.needs));
    let about_needs = needs.map(|needs| format!(" It needs special hardware: {needs}."));
    let about_chip = special.and_then(|it| it.chip_sentence("it")).map(|it| format!(" {it}"));
    Some(format!(
        "{about_leader} The best that can be bought is {}{}.{}{}",
        best.scheme,
        which.unwrap_or_default(),
        about_needs.unwrap_or_default(),
        about_chip.unwrap_or_default()
    ))
}

/// The verdict's gaps are all measured from its leader, so they say nothing about how the schemes on
/// sale compare with each other. This ranks those again among themselves.
pub(super) fn contest(verdict: &Verdict, runs: &[RunResult]) -> Verdict {
    let is_on_sale = |run: &&RunResult| ranked(verdict).any(|it| it.scheme == run.scheme);
    let runs = Vec::from_iter(runs.iter().filter(is_on_sale).cloned());
    Verdict::without_words(&runs, verdict.scope.clone())
}

/// Whether the `best` scheme on sale is surely ahead of the others on sale.
fn has_sure_lead(verdict: &Verdict, best: &SchemeResult, runs: &[RunResult]) -> bool {
    // With one seed nothing is sure, which the verdict says anyway.
    if verdict.seeds.len() == 1 || ranked(verdict).count() == 1 {
        return true;
    }
    let among_them = contest(verdict, runs);
    among_them.certainty >= Certainty::TradeOff
        && among_them.leader().is_some_and(|leader| leader.scheme == best.scheme)
}
