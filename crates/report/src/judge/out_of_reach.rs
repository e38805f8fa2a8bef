//! Says when a requirement is missed because of the load or its paths, and not the schemes.

use fabric_scenario::{Metric, Unit};

use crate::explain::{Backlog, Crowding, Explanation};
use crate::phrases::counted;
use crate::units::{GigabytesPerSecond, Nanos};
use crate::verdict::{Assessment, Mark};
use crate::{Column, Verdict, show};

/// With this many reads, the 99th percentile is no longer the slowest.
const READS_FOR_A_PERCENTILE: u64 = 100;

/// A note for each requirement that every scheme fails, and that nothing in its place would meet.
pub(super) fn notes(verdict: &Verdict, columns: &[Column]) -> Vec<String> {
    let asked = verdict.standings.iter().take(1).flat_map(|it| it.requirements.iter().enumerate());
    let all_fail = |&(index, _): &(usize, _)| {
        verdict.standings.iter().all(|standing| standing.requirements[index].mark == Mark::Fail)
    };
    asked.filter(all_fail).filter_map(|(_, assessment)| note(assessment, columns)).collect()
}

/// From the worst seed of the column that is allowed the most, since their settings may differ.
fn note(assessment: &Assessment, columns: &[Column]) -> Option<String> {
    let requirement = &assessment.requirement;
    // The ceilings are those of the whole load, and need not hold for one part of it.
    if requirement.load.is_some() {
        return None;
    }
    let by_margin = |a: &(f64, String), b: &(f64, String)| {
        requirement.margin(a.0).total_cmp(&requirement.margin(b.0))
    };
    let worst_seed = |column: &Column| {
        let of_seeds = column
            .seeds
            .iter()
            .filter_map(|seed| ceiling(assessment, seed.summary.seed, seed.explanation.as_ref()?));
        of_seeds.min_by(by_margin)
    };
    let ceilings: Vec<_> = columns.iter().map(worst_seed).collect::<Option<_>>()?;
    let (figure, note) = ceilings.into_iter().max_by(by_margin)?;
    (!requirement.is_met_by(figure)).then_some(note)
}

/// The best figure that a run allows, and what to say if that is not enough.
fn ceiling(assessment: &Assessment, seed: u64, run: &Explanation) -> Option<(f64, String)> {
    let title = assessment.title();
    match assessment.requirement.metric {
        metric @ (Metric::ReadP99 | Metric::ReadMax) => {
            let Backlog { client, reads, within_ns, floor_ns, all_reads } = run.backlog?;
            let (within, floor) = (Nanos::from(within_ns), Nanos::from(floor_ns));
            let within = if reads > 1 { format!(" within {within}") } else { String::new() };
            let note = format!(
                "No scheme can give {title} with this load. On seed {seed}, host {client} asks for \
                 {}{within}, and even at line rate the slowest takes {floor}.",
                counted(reads, "read")
            );
            (metric == Metric::ReadMax || all_reads < READS_FOR_A_PERCENTILE)
                .then_some((floor.0, note))
        }
        Metric::BusBandwidth => {
            let Crowding { connections: [least, most], per_uplink, bus_bandwidth } = run.crowding?;
            let crowd = if least == most { most.to_string() } else { format!("{least} to {most}") };
            let note = format!(
                "Paths, more than rate control, rule out {title}. A ring goes at the pace of its \
                 slowest connection. On seed {seed}, ECMP gives each ring a link with {crowd} \
                 connections, where the average leaf uplink has {}, and equal shares of those links \
                 allow about {}. Try more `nic.connections`, spraying, or packed placement.",
                show(Unit::Index, per_uplink),
                GigabytesPerSecond(bus_bandwidth)
            );
            (per_uplink < least as f64 && least > 1).then_some((bus_bandwidth, note))
        }
        _ => None,
    }
}
