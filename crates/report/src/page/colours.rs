//! A scheme's colour follows from its label, so it is the same on every page.

/// Who has each of the colours in `theme.css`. The likeliest rivals have those that differ most.
const OWNERS: [&str; 14] = [
    "dcqcn",
    "hpcc",
    "swift",
    "credit",
    "dctcp",
    "nscc",
    "timely",
    "powertcp",
    "dcqcn-paper",
    "pfc-only",
    "dcqcn-window",
    "hpcc-pint",
    "rccc",
    "doca-rtt",
];

/// A style that sets `--scheme-<place>` for each of these labels.
pub fn style(labels: &[&str]) -> String {
    let rules = colours(labels).into_iter().enumerate();
    let rules = rules.map(|(place, colour)| format!("--scheme-{place}: var(--colour-{colour});"));
    format!(":root {{ {} }}", String::from_iter(rules))
}

/// Other labels take the colours that are left, in the order of the alphabet.
fn colours(labels: &[&str]) -> Vec<usize> {
    let mut others = Vec::from_iter(labels.iter().filter(|label| !OWNERS.contains(label)));
    others.sort();
    let mut spare = Vec::from_iter(0..OWNERS.len());
    spare.sort_by_key(|&colour| labels.contains(&OWNERS[colour]));
    let colour = |label| {
        let own = OWNERS.iter().position(|owner| owner == label);
        own.unwrap_or_else(|| spare[others.partition_point(|&it| it < label) % spare.len()])
    };
    labels.iter().map(colour).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_schemes_changes_no_colour() {
        assert_eq!(colours(&["hpcc", "tuned", "dcqcn", "eager"]), [1, 3, 0, 2]);
        assert_eq!(colours(&["dcqcn", "eager", "hpcc", "tuned"]), [0, 2, 1, 3]);
    }
}
