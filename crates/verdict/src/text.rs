//! The verdict as plain text. Its two sentences come last, where the eye rests.

use fabric_explain::Diagnosis;
use fabric_measure::text::{bullets, paragraph, printable, table_of};

use crate::{Assessment, CONFIDENCE, Grade, SchemeResult, Verdict, cause_in_words};

impl Verdict {
    /// For a terminal, ending in the two sentences and with no final newline.
    pub fn text(&self) -> String {
        let mut parts = Vec::new();
        parts.extend(bullets("What the verdict assumes", &self.assumptions));
        parts.extend(requirements(self));
        parts.extend(self.causes_text());
        parts.extend(ranking(self));
        for result in &self.schemes {
            parts.extend(bullets(&heading(result), &result.why));
        }
        // The notes have the cost under every other scheme.
        parts.extend(bullets(
            "What failures cost",
            &Vec::from_iter(self.failure_sentences().take(1)),
        ));
        parts.extend(bullets("Notes", &self.notes));
        parts.extend(self.scope.shortfall());
        let [first, second] = &self.sentences;
        parts.push(format!("Verdict\n{}\n{}", paragraph(first), paragraph(second)));
        parts.join("\n\n")
    }

    /// The causes of each failed requirement with their evidence, if any fails. It has no final newline.
    pub fn causes_text(&self) -> Option<String> {
        bullets(
            "Why they fail",
            &Vec::from_iter(self.failures().map(|it| failure(it.0, it.1, it.2))),
        )
    }
}

fn failure(result: &SchemeResult, assessment: &Assessment, diagnosis: &Diagnosis) -> String {
    let (cause, evidence) = (cause_in_words(diagnosis), &diagnosis.evidence);
    format!("{}, {}: {cause}. {evidence}", result.scheme, assessment.title())
}

fn heading(result: &SchemeResult) -> String {
    match (result.rank, result.grade) {
        (Some(rank), _) => format!("{rank}. {}", result.scheme),
        (None, Grade::Deadlocked) => format!("{} (fails)", result.scheme),
        (None, _) => format!("{} (not ranked)", result.scheme),
    }
}

fn requirements(verdict: &Verdict) -> Option<String> {
    let count = verdict.schemes.first()?.requirements.len();
    let mut table = table_of(["Requirement", "Scheme", "", "On its worst seed"]);
    for index in 0..count {
        for (place, result) in verdict.schemes.iter().enumerate() {
            let assessment = &result.requirements[index];
            let title = if place == 0 { assessment.title() } else { String::new() };
            let status = assessment.word();
            table.add_row([&title, &result.scheme, status, &assessment.finding()].map(printable));
        }
    }
    (count > 0).then(|| table.to_string())
}

/// Each metric that counts: the leader's figure, and then each rival's gap to it.
fn ranking(verdict: &Verdict) -> Option<String> {
    let leader = verdict.leader()?;
    let interval = match verdict.seeds.len() {
        1 => "Against the best".to_owned(),
        _ => format!("Geometric mean, against the best ({:.0}% interval)", 100.0 * CONFIDENCE),
    };
    let mut table = table_of(["Compared on", "Scheme", "", &interval]);
    let compared = &verdict.schemes.get(1)?.gaps;
    for first in compared {
        let figure = first.shown(first.leader);
        table.add_row([&first.title(), &heading(leader), "", &figure].map(printable));
        for rival in &verdict.schemes {
            let Some(gap) = rival.gaps.iter().find(|it| it.key() == first.key()) else { continue };
            table.add_row(["", &heading(rival), gap.word(), &gap.finding()].map(printable));
        }
    }
    (!compared.is_empty()).then(|| table.to_string())
}
