//! What has changed between two results, as tables. The terminal and the pages lay out the same cells.

use fabric_measure::metrics::show_difference;
use fabric_measure::text::{aligned, printable, shortened, wrapped};
use fabric_measure::units::Plain;
use fabric_measure::{Figure, Unit, show};
use fabric_scenario::Difference;
use fabric_verdict::before_after::{
    Change, Differences, Direction, Evidence, MarkChange, TypicalFigure,
};

/// A value may be a whole list of faults. The page and the JSON have all of it.
const MAX_VALUE_WIDTH: usize = 300;

pub const METRIC_HEADINGS: [&str; 5] = ["Metric", "Before", "After", "Change", ""];
pub const REQUIREMENT_HEADINGS: [&str; 3] = ["Requirement (worst seed)", "Before", "After"];
pub const NO_SETTINGS: &str = "No setting is known to differ.";
pub const KEY: &str = "Each figure is the geometric mean over the seeds, and ~ marks an estimate.";

fn signed(unit: Unit, change: f64) -> String {
    format!("{}{}", if change < 0.0 { "-" } else { "+" }, show_difference(unit, change.abs()))
}

/// The cells under [`METRIC_HEADINGS`].
pub fn metric_cells(change: &Change) -> [String; 5] {
    let figure =
        |it: &Option<TypicalFigure>| it.as_ref().map_or("–".to_owned(), |it| it.text.clone());
    let unit = change.key.metric.unit();
    let by = match (change.change, change.relative_change) {
        (None | Some(0.0), _) => String::new(),
        (_, Some(share)) if unit != Unit::Share && share >= 1.0 => {
            format!("×{}", Plain(1.0 + share))
        }
        (_, Some(share)) if unit != Unit::Share => format!("{:+.1}%", 100.0 * share),
        (Some(by), _) => signed(unit, by),
    };
    let way = if change.direction == Direction::Better { "better" } else { "worse" };
    let finding = match change.evidence {
        Evidence::Identical => "same".to_owned(),
        Evidence::Negligible => "negligible".to_owned(),
        Evidence::BeyondNoise => format!("{way}, beyond noise"),
        Evidence::OnEverySeed => format!("{way} on every seed"),
        Evidence::WithinNoise => "within noise".to_owned(),
        Evidence::WithinError => "intervals overlap".to_owned(),
        Evidence::TooFewSeeds => format!("{way}, or luck"),
        Evidence::OneSided => "on one side only".to_owned(),
        Evidence::Unfinished => "cannot be compared".to_owned(),
    };
    [change.title.clone(), figure(&change.before), figure(&change.after), by, finding]
}

/// The confidence interval of a `change`, as in "-2.1 ms to -1.8 ms", unless it is too wide to say anything.
pub fn interval(change: &Change) -> Option<String> {
    let ([Figure(low), Figure(high)], unit) = (change.interval?, change.key.metric.unit());
    match high.is_finite() {
        _ if change.evidence == Evidence::WithinError || !low.is_finite() => None,
        true => Some(format!("{} to {}", signed(unit, low), signed(unit, high))),
        false => (low > 0.0).then(|| format!("{} or more", signed(unit, low))),
    }
}

/// The cells under [`REQUIREMENT_HEADINGS`].
pub fn requirement_cells(mark: &MarkChange) -> [String; 3] {
    let cell = |word: &str, figure: &Option<String>| match figure {
        Some(figure) => format!("{word} {figure}"),
        None => "not measured".to_owned(),
    };
    let [before, after] = &mark.figures;
    [mark.requirement.clone(), cell(mark.before.word(), before), cell(mark.after.word(), after)]
}

/// All of it for a terminal, with no final newline. The answer comes last, where it stays on the screen.
pub fn differences_text(differences: &Differences) -> String {
    let Differences { before, after, settings, schemes, notes, .. } = differences;
    let mut lines =
        vec![printable(format!("Before: {before}")), printable(format!("After:  {after}"))];
    if !settings.is_empty() {
        lines.extend([String::new(), "Settings that differ".to_owned()]);
        lines.extend(settings.iter().flat_map(setting));
    } else if schemes.iter().all(|it| it.settings.is_empty()) {
        lines.extend([String::new(), NO_SETTINGS.to_owned()]);
    }
    for scheme in schemes {
        lines.extend([String::new(), printable(format!("== {} ==", scheme.title()))]);
        lines.extend(scheme.settings.iter().flat_map(setting));
        lines.extend(wrapped(&scheme.seeds.sentence(), "", ""));
        let mut rows = vec![METRIC_HEADINGS.map(str::to_owned)];
        let mut estimates = Vec::new();
        for change in &scheme.metrics {
            rows.push(metric_cells(change).map(printable));
            let ends = |it: &Option<TypicalFigure>| {
                let ends = it.as_ref().filter(|it| it.basis.is_some()).and_then(|it| it.interval);
                ends.map_or(String::new(), |[low, high]| {
                    let [least, most] = [low, high].map(|it| show(change.key.metric.unit(), it.0));
                    if high.0.is_finite() {
                        format!("{least} to {most}")
                    } else {
                        format!("{least} or more")
                    }
                })
            };
            let both = [ends(&change.before), ends(&change.after)];
            if both.iter().any(|it| !it.is_empty()) {
                let [before, after] = both;
                estimates.push([printable(change.key.title()), before, after]);
            }
        }
        lines.push(String::new());
        lines.extend(aligned(rows.iter().map(|it| &it[..])));
        let marks = Vec::from_iter(
            scheme.requirements.iter().map(|it| requirement_cells(it).map(printable)),
        );
        for (headings, mut rows) in [
            (["Intervals of the estimates", "Before", "After"], estimates),
            (REQUIREMENT_HEADINGS, marks),
        ] {
            if !rows.is_empty() {
                rows.insert(0, headings.map(str::to_owned));
                lines.push(String::new());
                lines.extend(aligned(rows.iter().map(|it| &it[..])));
            }
        }
    }
    lines.extend([String::new(), KEY.to_owned()]);
    lines.extend(notes.iter().flat_map(|note| wrapped(note, "Note: ", "  ")));
    lines.push(String::new());
    lines.extend(
        schemes.iter().flat_map(|it| wrapped(&format!("{}: {}", it.title(), it.summary), "", "  ")),
    );
    lines.join("\n")
}

fn setting(Difference { key, from, to }: &Difference) -> Vec<String> {
    // Two long values are shown from a little before the place where they differ.
    let common = from.chars().zip(to.chars()).take_while(|(a, b)| a == b).count();
    let skipped = common.saturating_sub(MAX_VALUE_WIDTH / 2);
    let [from, to] = [from, to].map(|it| {
        let rest = (skipped > 0).then_some('…').into_iter().chain(it.chars().skip(skipped));
        shortened(&String::from_iter(rest), MAX_VALUE_WIDTH)
    });
    wrapped(&format!("{key}: {from} → {to}"), "  ", "    ")
}
