//! The rows of runs with full coverage: how far packets and the fluid model had drifted apart at the seams between spans.

use fabric_measure::units::{Nanos, Plain};
use fabric_records::{Drift, Seam};
use fabric_verdict::Variant;
use thousands::Separable;

use super::rows::Section;

fn drifts(variant: &Variant) -> impl Iterator<Item = (&Seam, &String, &Drift)> {
    let seams = variant.measured().flat_map(|(run, _)| run.seams());
    seams.flat_map(|seam| seam.drifts.iter().map(move |(tag, drift)| (seam, tag, drift)))
}

fn furthest(variant: &Variant) -> Option<(&Seam, &String, &Drift)> {
    drifts(variant).max_by_key(|it| it.2.lag_ns.unsigned_abs())
}

pub(super) fn rows(section: &mut Section) {
    section.row("Spans of packets", |variant| {
        let count: usize = variant.measured().map(|(run, _)| run.seams().len()).sum();
        (count > 0).then(|| count.separate_with_commas())
    });
    section.row("Transfer times, from the fluid model's", |variant| {
        let sum =
            |part: fn(&Drift) -> u64| drifts(variant).map(|it| part(it.2) as f64).sum::<f64>();
        let fluid = Some(sum(|it| it.fluid_ns)).filter(|&it| it > 0.0)?;
        Some(format!("{}% apart", Plain(100.0 * sum(|it| it.apart_ns) / fluid)))
    });
    section.row("Drift at a seam, most", |variant| {
        let (_, _, Drift { lag_ns, .. }) = furthest(variant)?;
        let side = if *lag_ns < 0 { "ahead" } else { "behind" };
        Some(format!("{} {side}", Nanos::from(lag_ns.unsigned_abs())))
    });
    section.row("Drift at a seam, where", |variant| {
        let (seam, tag, _) = furthest(variant)?;
        Some(format!("{tag} at {}", Nanos::from(seam.at_ns)).trim_start().to_owned())
    });
}
