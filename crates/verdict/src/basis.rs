//! What a verdict says about runs that did not simulate every packet.

use fabric_measure::phrases::{listed, listed_briefly};
use fabric_measure::{Unit, show};
use fabric_records::Engine;
use itertools::Itertools;

use crate::{RequirementStatus, RunResult, SchemeResult, Termination};

const DELIVERY: &str = "whether every message is delivered without a deadlock";

/// Says which engine the figures came from, how far the promises were checked and how often an interval holds, unless all
/// had packets.
pub(crate) fn statement(runs: &[RunResult]) -> Option<String> {
    let runs = || runs.iter().filter(|run| run.termination != Termination::Interrupted);
    let sentences = [Engine::Sampled, Engine::Fluid].into_iter().filter_map(|engine| {
        let own = || runs().filter(move |run| run.basis == engine);
        let schemes = listed_briefly(own().map(|run| &run.scheme).unique())?;
        let subject = match own().count() == runs().count() {
            true => "The figures".to_owned(),
            false => format!("Figures of {schemes}"),
        };
        let (least, most) = own().map(|run| run.coverage).minmax().into_option()?;
        let share = [least, most].map(|it| show(Unit::Share, (it * 1e3).round() / 1e3));
        Some(match engine {
            Engine::Fluid => format!(
                "{subject} are estimates of the fluid engine. No packet was simulated, so no promise \
                 was checked."
            ),
            _ if least >= 1.0 => format!(
                "{subject} are from the sampled engine at full coverage: all the traffic had packets, \
                 and the promises were checked on all of it."
            ),
            _ => format!(
                "{subject} are from the sampled engine: {} of the traffic had packets, and the \
                 promises were checked only there.",
                share.iter().dedup().join(" to ")
            ),
        })
    });
    let confidences = runs().flat_map(|run| run.sources.values()).filter_map(|it| it.confidence);
    let of_intervals = confidences.reduce(f64::min).map(|least| {
        format!("Intervals hold for at least {} of such figures.", show(Unit::Share, least))
    });
    sentences.chain(of_intervals).reduce(|text, next| text + " " + &next)
}

/// Returns the sentence with which a headline names those of the `engines` that give estimates, if any does.
pub fn estimates_sentence(engines: impl IntoIterator<Item = Engine>) -> Option<String> {
    let names = listed(engines.into_iter().filter(|it| !it.is_packet()).sorted().dedup())?;
    Some(format!("That rests on {names} estimates."))
}

/// Names the requirements that a scheme may or may not meet, or else its delivery if that is unsure.
pub(crate) fn unsure_titles(result: &SchemeResult) -> Option<String> {
    let unsure = result.requirements.iter().filter(|it| it.status == RequirementStatus::Unsure);
    let delivery = (result.delivery == RequirementStatus::Unsure).then(|| DELIVERY.to_owned());
    listed_briefly(unsure.map(|it| it.requirement.key().title())).or(delivery)
}

/// Returns what the estimates leave out, for the first of those requirements that is unsure for such a reason.
pub(crate) fn gap_of(result: &SchemeResult) -> Option<&str> {
    let mut unsure = result.requirements.iter().filter(|it| it.status == RequirementStatus::Unsure);
    unsure.find_map(|it| it.source.unbounded.as_deref())
}

/// Gives those requirements in full, with their intervals.
pub(crate) fn why_unsure(result: &SchemeResult) -> Option<String> {
    let unsure = result.requirements.iter().filter(|it| it.status == RequirementStatus::Unsure);
    let each = unsure.filter_map(|it| Some(format!("{} ({})", it.title(), it.basis_in_words()?)));
    let of_requirements = listed(each).map(|it| format!("It may or may not meet {it}."));
    let basis = if result.watchdog.untested_cycles > 0 { "runs" } else { "estimates" };
    let of_delivery = (result.delivery == RequirementStatus::Unsure)
        .then(|| format!("Its {basis} cannot tell {DELIVERY}."));
    of_requirements.into_iter().chain(of_delivery).reduce(|text, next| text + " " + &next)
}
