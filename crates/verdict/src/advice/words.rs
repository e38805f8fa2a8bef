//! The sentences that the terminal and the page share.

use fabric_measure::phrases::{counted, listed};
use fabric_measure::show;
use fabric_model::hardware::Availability;
use itertools::Itertools;
use thousands::Separable;

use super::{
    Advice, AdvisedChange, ChangeClass, Configuration, Confirmation, Evaluation, Impossibility,
    NotExported, Outcome, Stress, StressTest, Worth,
};
use crate::{Assessment, Gap, OverSeeds, RequirementStatus, requirement_title};

impl Advice {
    /// The answer in one sentence, worked out from the other fields.
    pub fn write_headline(&self) -> String {
        let all =
            if self.requirements.len() == 1 { "the requirement" } else { "every requirement" };
        match (self.outcome, &self.best) {
            (Outcome::Meets, Some(best @ Configuration { scheme, changes, .. })) => {
                match (changes.len() as u64, best.adjustments()) {
                    (0, None) => {
                        format!("No change is needed: {scheme} meets {all} as the scenario has it.")
                    }
                    (0, Some(made)) => {
                        format!("With {made}, and no other change, {scheme} meets {all}.")
                    }
                    (count, _) => {
                        let made = listed(
                            best.pinned_values().into_iter().chain([counted(count, "change")]),
                        );
                        format!("With {}, {scheme} meets {all}.", made.unwrap_or_default())
                    }
                }
            }
            (Outcome::Impossible, _) => {
                let titles = self.impossible.iter().map(|it| requirement_title(&it.requirement));
                let titles = listed(titles).unwrap_or_default();
                let is_rare = self.impossible.iter().any(|it| it.is_only_on_some_seeds);
                let seeds = if is_rare { " on every seed" } else { "" };
                format!("Nothing that may be changed can give {titles}{seeds}.")
            }
            _ => format!(
                "Nothing was confirmed to meet {all} in {}.",
                counted(self.total_runs(), "run")
            ),
        }
    }
}

impl Configuration {
    /// Describes it in one sentence, as the best that a search has found so far.
    pub fn interim_sentence(&self) -> String {
        let changes = listed(self.changes.iter().map(|it| &it.title));
        let form = format!("with {}", changes.as_deref().unwrap_or("no change"));
        let outcome = self.result.failure_in("misses", |it| it.requirement.key().title());
        let outcome = outcome.unwrap_or_else(|| "has passed so far".to_owned());
        let sentence = format!("Best so far, unconfirmed: {} {form}. It {outcome}.", self.scheme);
        sentence.replace(char::is_control, " ")
    }
}

impl Impossibility {
    /// The best possible figure and the reason for it.
    pub fn sentence(&self) -> String {
        let Self { requirement, best_possible, reason, .. } = self;
        let best = show(requirement.metric.unit(), best_possible.0);
        format!("The best possible {} is {best}: {reason}", requirement.key().title())
    }
}

impl Configuration {
    /// The values that were pinned or rounded before it was run, in words that follow "with".
    fn adjustments(&self) -> Option<String> {
        let keys = self.roundings.iter().filter_map(|clause| clause.split_once(": "));
        let keys = listed(keys.map(|(key, _)| format!("`{key}`")));
        let rounded = keys.map(|keys| format!("{keys} rounded to what hardware accepts"));
        listed(self.pinned_values().into_iter().chain(rounded))
    }

    fn pinned_values(&self) -> Option<String> {
        listed(self.pinned.iter().map(|value| format!("`{value}`")))
    }

    /// Says in what form it was run, if it has no changes.
    pub fn unchanged_form(&self) -> String {
        match self.adjustments() {
            Some(made) => format!("with {made}"),
            None => "as the scenario has it".to_owned(),
        }
    }

    /// What it needs beyond standard hardware, if anything.
    pub fn hardware_sentence(&self) -> Option<String> {
        let needs = listed(&self.hardware.needs)?;
        match self.hardware.availability {
            Availability::Standard => None,
            Availability::Special => Some(format!("It needs special hardware: {needs}.")),
            Availability::OtherSwitches => {
                Some(format!("It needs {needs}. {}", self.hardware.chip_sentence("it")?))
            }
            Availability::NotOnSale => {
                Some(format!("It needs {needs}, which we did not find on sale."))
            }
        }
    }
}

impl Configuration {
    /// What no format can express and the results may depend on.
    pub fn export_caveats(&self) -> impl Iterator<Item = &NotExported> {
        self.not_exported.iter().filter(|it| it.may_affect_results)
    }

    /// The stress test without what an export leaves out, if it failed.
    pub(super) fn failed_export_test(&self) -> Option<&StressTest> {
        let mut tests = self.stress_tests.iter().filter(|it| it.kind == Stress::AsExported);
        tests.find(|it| it.result.as_ref().is_some_and(|result| !result.passes))
    }

    /// Warns of the [caveats](Self::export_caveats), if there are any, by their keys.
    pub fn export_sentence(&self) -> Option<String> {
        let keys = listed(self.export_caveats().map(NotExported::subject))?;
        let consequence = match self.failed_export_test() {
            Some(test) => format!("and with {} it does not pass", test.condition),
            None => "so a real fabric may not give these results".to_owned(),
        };
        Some(format!("No exported file can set {keys} as simulated, {consequence}."))
    }
}

impl NotExported {
    /// The key of its first setting, and how many more there are.
    fn subject(&self) -> String {
        let first = self.settings.first().and_then(|it| it.split('=').next()).unwrap_or_default();
        match self.settings.len() {
            0 | 1 => format!("`{first}`"),
            count => format!("`{first}` (with {})", counted(count as u64 - 1, "related key")),
        }
    }

    /// The settings, and what becomes of them.
    pub fn sentence(&self) -> String {
        format!("{}: {}", self.settings.join(", "), self.reason)
    }
}

impl AdvisedChange {
    /// Its class, price and special hardware in a few words, or `None` for an ordinary setting.
    pub fn marks(&self, currency: Option<&str>) -> Option<String> {
        let class = match self.class {
            ChangeClass::Setting => None,
            ChangeClass::Placement => Some("placement".to_owned()),
            ChangeClass::Hardware => Some("hardware".to_owned()),
        };
        let price = self.price.map(|price| match currency {
            Some(currency) => format!("{} {currency}", price.separate_with_commas()),
            None => format!("price {}", price.separate_with_commas()),
        });
        let special = self.special_hardware.as_ref().map(|_| "special hardware".to_owned());
        Some(class.into_iter().chain(price).chain(special).join(", "))
            .filter(|marks| !marks.is_empty())
    }
}

impl Worth {
    /// What happens without the change.
    pub fn sentence(&self) -> String {
        match self {
            Self::Measured { with, without } => match losses(with, without) {
                Some(losses) => {
                    format!("Without it, {losses} (on {}).", name_worst_seed(&with.seeds))
                }
                None => {
                    format!("Without it, nothing more is missed on {}.", name_seeds(&with.seeds))
                }
            },
            Self::Required { reason } => format!("The other changes need it: {reason}."),
            Self::Unmeasured => "No run has measured what it is worth.".into(),
        }
    }
}

/// What is lost in going from `with` to `without`: the requirements that are then missed by more.
fn losses(with: &Evaluation, without: &Evaluation) -> Option<String> {
    let figure = |it: &Assessment| it.figure().map_or("not measured".to_owned(), |it| it.text);
    // A change that only adds room is measured by the requirement that is then tightest.
    let with_room = without.requirements.iter().filter(|it| it.requirement.limit > 0.0);
    let margin = |it: &Assessment| it.margin.map_or(0.0, |margin| margin.0);
    let tightest =
        with_room.min_by(|a, b| margin(a).total_cmp(&margin(b))).filter(|_| without.passes);
    let missed = without.shortfalls().chain(tightest).filter_map(|after| {
        let before = with.requirements.iter().find(|it| it.requirement == after.requirement)?;
        let subject = after.requirement.key().title();
        let (worse, better) = (figure(after), figure(before));
        let [own, other] = [after, before].map(|it| {
            OverSeeds::of_figures(&it.requirement.key(), [(it.worst?.0, Some(&it.source))])
        });
        let gap = own.zip(other).map(|(own, other)| Gap::between(&own, &other, 1));
        let remark = match after.status {
            _ if gap.is_some_and(|it| it.is_within_error) => ", though their intervals overlap",
            RequirementStatus::Unsure => ", which is too near the limit to tell",
            _ if without.passes => ", which still passes",
            _ => "",
        };
        (after.margin < before.margin)
            .then(|| format!("{subject} is {worse} instead of {better}{remark}"))
    });
    let defects = without.defects.iter().filter(|it| !with.defects.contains(it));
    listed(missed.chain(defects.map(|defect| format!("the fabric {defect}"))))
}

impl Confirmation {
    /// On which seeds the answer was confirmed, and how sure that is.
    pub fn sentence(&self) -> String {
        let seeds = &self.result.seeds;
        let confirmed =
            format!("Confirmed on {}, which the search had not used.", name_seeds(seeds));
        let predictions = self.result.requirements.iter().zip(&self.predicted_worst);
        let at_risk = predictions.filter_map(|(it, predicted)| {
            let is_safe = it.requirement.is_met_by((*predicted)?.0);
            (!is_safe).then(|| format!("\"{}\"", it.title()))
        });
        match listed(at_risk) {
            Some(at_risk) => format!(
                "{confirmed} They differ by enough that an unlucky seed may still miss {at_risk}."
            ),
            None if self.is_marginal => format!("{confirmed} That is too few to be sure."),
            None => confirmed,
        }
    }
}

impl StressTest {
    /// A heading for its results.
    pub fn title(&self) -> String {
        match self.kind {
            Stress::FailedLink => "With a link that is down from the start".to_owned(),
            Stress::WorstCut => "With a link that fails during the run".to_owned(),
            Stress::MoreLoad | Stress::AsExported => format!("With {}", self.condition),
        }
    }

    /// Whether the answer survives, and if not, what fails.
    pub fn sentence(&self) -> String {
        let condition = &self.condition;
        match (&self.result, &self.skipped) {
            (Some(result), _) => {
                let seeds = name_seeds(&result.seeds);
                let outcome = result.failure().unwrap_or_else(|| "still passes".to_owned());
                format!("With {condition}, on {seeds}, it {outcome}.")
            }
            (None, reason) => {
                let reason = reason.as_deref().unwrap_or("there is no result");
                format!("It was not run with {condition}, because {reason}.")
            }
        }
    }
}

/// "seed 3", "seeds 2 to 9" or "seeds 1, 4 and 6 to 9". The `seeds` are in ascending order.
pub fn name_seeds(seeds: &[u64]) -> String {
    let spans = seeds.chunk_by(|a, b| a + 1 == *b).flat_map(|span| match span {
        [first, _, .., last] => vec![format!("{first} to {last}")],
        short => short.iter().map(u64::to_string).collect(),
    });
    let noun = if seeds.len() == 1 { "seed" } else { "seeds" };
    format!("{noun} {}", listed(spans).unwrap_or_default())
}

/// "seed 3" or "the worst of seeds 2 to 9", for the figures of a result on these `seeds`.
pub fn name_worst_seed(seeds: &[u64]) -> String {
    let which = if seeds.len() > 1 { "the worst of " } else { "" };
    format!("{which}{}", name_seeds(seeds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_seeds_are_named_as_a_span() {
        assert_eq!(name_seeds(&[3]), "seed 3");
        assert_eq!(name_seeds(&[1, 2, 4, 6, 7, 8]), "seeds 1, 2, 4 and 6 to 8");
    }
}
