//! The advice for a terminal.

use fabric_measure::phrases::{capitalised, counted};

use super::{Advice, Configuration, Evaluation, Outcome, name_worst_seed};
use crate::{Assessment, cause_in_words};

impl Advice {
    /// The answer, then the changes, the evidence and the notes. It has no final newline.
    pub fn text(&self) -> String {
        format!("{}\n\n{}", self.opening_text(), self.closing_text())
    }

    /// The part of the [text](Self::text) that is known before the stress tests.
    pub fn opening_text(&self) -> String {
        let mut paragraphs = vec![vec![self.headline.clone()]];
        paragraphs.push(self.impossible.iter().map(|it| it.sentence()).collect());
        let currency = self.currency.as_deref();
        match (self.outcome, &self.best) {
            (Outcome::Meets, Some(answer)) => {
                let unstressed = Configuration { stress_tests: Vec::new(), ..answer.clone() };
                paragraphs.extend(answer_paragraphs(&unstressed, currency));
            }
            (Outcome::NotFound, Some(closest)) => {
                paragraphs.extend(closest_paragraphs(closest, currency))
            }
            _ => {}
        }
        joined(paragraphs)
    }

    /// The rest of the [text](Self::text): the stress tests, the notes and the cost.
    pub fn closing_text(&self) -> String {
        let mut stresses = Vec::new();
        if let Some(best) = &self.best {
            stresses.extend(best.stress_tests.iter().map(|it| it.sentence()));
            stresses.extend(best.failed_export_test().and(best.export_sentence()));
        }
        let tried = counted(self.trials.len() as u64, "configuration");
        let cost = match self.total_runs() {
            0 => "That took no simulation.".to_owned(),
            runs => format!("The search tried {tried} in {runs} of its {} runs.", self.budget),
        };
        joined(vec![stresses, self.notes.iter().cloned().chain([cost]).collect()])
    }
}

fn joined(mut paragraphs: Vec<Vec<String>>) -> String {
    paragraphs.retain(|lines| !lines.is_empty());
    let text = Vec::from_iter(paragraphs.iter().map(|lines| lines.join("\n"))).join("\n\n");
    // Titles and tags come from the user's files, and must not send commands to the terminal.
    text.replace(|letter: char| letter.is_control() && letter != '\n', " ")
}

fn answer_paragraphs(answer: &Configuration, currency: Option<&str>) -> [Vec<String>; 3] {
    let mut evidence = Vec::new();
    if let Some(confirmation) = &answer.confirmation {
        evidence.push(confirmation.sentence());
        evidence.extend(confirmation.result.requirements.iter().map(requirement_line));
    }
    [change_lines(answer, currency), export_lines(answer), evidence]
}

fn closest_paragraphs(closest: &Configuration, currency: Option<&str>) -> [Vec<String>; 3] {
    let Configuration { scheme, changes, result, .. } = closest;
    let mut what = vec![match changes.len() {
        0 => format!("The closest was {scheme} {}.", closest.unchanged_form()),
        count => format!("The closest was {scheme} with {}:", counted(count as u64, "change")),
    }];
    what.extend(change_lines(closest, currency));
    [what, result_lines(result), Vec::from_iter(closest.export_sentence())]
}

fn export_lines(answer: &Configuration) -> Vec<String> {
    let mut lines = Vec::from_iter(answer.export_sentence());
    lines.extend(answer.export_caveats().map(|it| format!("  - {}", it.sentence())));
    if answer.not_exported.iter().any(|it| !it.may_affect_results) {
        lines.push("No switch has the lossless watchdog, but it never acted in these runs.".into());
    }
    lines
}

fn change_lines(configuration: &Configuration, currency: Option<&str>) -> Vec<String> {
    let mut lines = Vec::new();
    for (number, change) in (1..).zip(&configuration.changes) {
        let marks = change.marks(currency).map(|marks| format!(" ({marks})")).unwrap_or_default();
        lines.push(format!("  {number}. {}{marks}", capitalised(&change.title)));
        lines.push(format!("     {}", change.worth.sentence()));
    }
    lines.extend(configuration.hardware_sentence());
    if !configuration.roundings.is_empty() {
        let values = counted(configuration.roundings.len() as u64, "value");
        lines.push(format!(
            "It ran with {values} rounded to what hardware accepts, which advised.toml lists."
        ));
    }
    lines
}

/// Each requirement, with the evidence for the cause of each miss.
fn result_lines(result: &Evaluation) -> Vec<String> {
    let mut lines = vec![format!("On {}:", name_worst_seed(&result.seeds))];
    for assessment in &result.requirements {
        lines.push(requirement_line(assessment));
        let diagnosis = assessment.diagnosis.iter();
        lines.extend(
            diagnosis.map(|it| format!("        Cause: {}. {}", cause_in_words(it), it.evidence)),
        );
    }
    lines.extend(result.defects.iter().map(|defect| format!("  FAIL  It {defect}.")));
    lines
}

fn requirement_line(assessment: &Assessment) -> String {
    let mark = assessment.word();
    format!("  {mark}  {}: {}", assessment.title(), assessment.finding())
}
