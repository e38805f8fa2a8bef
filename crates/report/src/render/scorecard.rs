//! The rows of the side-by-side table. Each is defined in `docs/metrics.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use fabric_measure::phrases::counted;
use fabric_measure::samples::is_maximum;
use fabric_measure::units::{Bytes, Nanos, Timestamp};
use fabric_measure::{Congestion, Metric, Samples};
use fabric_records::{DropCause, Engine, Summary};
use fabric_verdict::{Comparison, Variant, with_sign};
use thousands::Separable;

use super::iterations;
use super::rows::{Row, Section};

/// A flow file may have a tag for every message, so only the tags with the most bytes get a row.
const MAX_TAGS_SHOWN: usize = 6;
const DIGEST_CHARS_SHOWN: usize = 12;

pub struct Scorecard {
    /// The lines that head each scheme's column.
    pub headings: Vec<Vec<String>>,
    /// Groups of related rows; none is empty.
    pub sections: Vec<Vec<Row>>,
}

impl Scorecard {
    pub fn of(comparison: &Comparison) -> Self {
        let variants = &comparison.variants[..];
        let sections = [
            outcomes,
            super::seams::rows,
            iterations::rows,
            operations,
            messages,
            pauses,
            backoffs,
            queues,
            losses,
            cost,
        ]
        .map(|fill| {
            let mut section = Section { variants, rows: Vec::new() };
            fill(&mut section);
            section.rows
        });
        Self {
            headings: variants.iter().map(heading).collect(),
            sections: sections.into_iter().filter(|rows| !rows.is_empty()).collect(),
        }
    }
}

fn heading(variant: &Variant) -> Vec<String> {
    let mut lines = vec![variant.scheme.clone()];
    let (seeds, measured) = (variant.seeds.len(), variant.measured().count());
    if seeds > 1 {
        let some_of = if measured < seeds { format!("{measured} of ") } else { String::new() };
        lines.push(format!("{some_of}{seeds} seeds pooled"));
    }
    if variant.seeds.iter().any(|seed| seed.summary.why_incomplete().is_some()) {
        lines.push("INCOMPLETE".to_owned());
    }
    lines
}

fn pair<T: Display>(first: Option<T>, second: Option<T>) -> Option<String> {
    Some(format!("{} / {}", first?, second?))
}

/// What a row's label must add if its percentile is the maximum of the samples, given their number
/// in each column that has any.
fn maximum_note(percent: f64, counts: impl Iterator<Item = usize>) -> String {
    let counts = BTreeSet::from_iter(counts.filter(|&count| count > 0));
    match counts.iter().rfind(|&&count| is_maximum(percent, count)) {
        None => String::new(),
        Some(count) if counts.len() == 1 => format!(" (maximum of {count})"),
        Some(count) => format!(" (maximum, if of {count} or fewer)"),
    }
}

fn outcomes(section: &mut Section) {
    let cells = section.variants.iter().map(status).collect();
    section.rows.push(Row { label: "Status".to_owned(), cells });
    let engine = |variant: &Variant| variant.measured().map(|(run, _)| run.basis()).max();
    if section.variants.iter().any(Variant::is_estimated) {
        section.row("Engine", |variant| match engine(variant)? {
            Engine::Sampled if !variant.has_fluid_tables() => Some("spans of packets".to_owned()),
            Engine::Sampled => Some("sampled (~), else fluid".to_owned()),
            other => Some(other.to_string()),
        });
    }
    section.total("Messages delivered", |run| run.messages.delivered);
    section.total_if_any("Slices kept as totals", |run| {
        run.condensed.as_ref().map_or(0, |it| it.slices)
    });
    section.total_if_any("Tables thinned", |run| {
        run.condensed.as_ref().map_or(0, |it| it.thinned_from_ns.len() as u64)
    });
    section.total_if_any("Messages failed", |run| run.messages.failed);
    section.total_if_any("Messages unfinished", |run| run.messages.unfinished());
}

fn status(variant: &Variant) -> String {
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in &variant.seeds {
        *counts.entry(seed.summary.why_incomplete().unwrap_or("finished")).or_default() += 1;
    }
    let is_mixed = counts.len() > 1;
    let describe = |(status, count): (&str, u64)| match is_mixed {
        true => format!("{status} in {}", counted(count, "seed")),
        false => status.to_owned(),
    };
    counts.into_iter().map(describe).collect::<Vec<_>>().join(", ")
}

fn operations(section: &mut Section) {
    storage_times(section, "Read", Metric::ReadMax, |variant| &variant.traffic.read_time);
    storage_times(section, "Write", Metric::WriteMax, |variant| &variant.traffic.write_time);
    section.of_load("Incast fairness, mean / worst", Metric::Fairness, |variant| {
        pair(variant.traffic.fairness.mean(), variant.traffic.fairness.min())
    });
    collectives(section);
}

fn storage_times(
    section: &mut Section,
    kind: &str,
    metric: Metric,
    times: fn(&Variant) -> &Samples<Nanos>,
) {
    for (name, percent) in [("p50", 50.0), ("p99", 99.0)] {
        let counts = section.variants.iter().map(|variant| times(variant).iter().len());
        let label = format!("{kind} time, {name}{}", maximum_note(percent, counts));
        section.of_load(label, metric, |variant| times(variant).percentile(percent));
    }
    section.of_load(format!("{kind} time, max"), metric, |variant| times(variant).max());
}

/// Each series at its largest size, since a mean over a sweep of sizes would mean nothing. Several
/// series or sizes get less detail, as their times are printed under the table.
fn collectives(section: &mut Section) {
    let shown: BTreeSet<_> = (section.variants.iter())
        .flat_map(|variant| &variant.traffic.collectives)
        .filter_map(|(series, sizes)| Some((series, *sizes.keys().last()?, sizes.len())))
        .collect();
    for &(series, bytes, sizes) in &shown {
        let results =
            |variant: &Variant| variant.traffic.collectives.get(series)?.get(&bytes).cloned();
        let bandwidth = |variant: &Variant| results(variant)?.overall_bus_bandwidth(bytes);
        if (shown.len(), sizes) != (1, 1) {
            let label = format!("Bus bandwidth, {series}, {}", Bytes::from(bytes));
            section.of_load(label, Metric::BusBandwidth, bandwidth);
            continue;
        }
        let name = &series.name;
        section.of_load(format!("{name} time, mean / worst"), Metric::BusBandwidth, |variant| {
            let time = results(variant)?.time;
            pair(time.mean(), time.max())
        });
        section.of_load(format!("{name} bus bandwidth, mean"), Metric::BusBandwidth, bandwidth);
        section.of_load(format!("{name} bus bandwidth, worst"), Metric::BusBandwidth, |variant| {
            results(variant)?.bus_bandwidth.min()
        });
    }
}

fn messages(section: &mut Section) {
    for class in section.keys(|variant| &variant.traffic.slowdown) {
        let samples = section.variants.iter().filter_map(|it| it.traffic.slowdown.get(class));
        let note = maximum_note(99.0, samples.map(|samples| samples.iter().len()));
        section.of_load(
            format!("FCT slowdown {class}, p50 / p99{note}"),
            Metric::SlowdownP99,
            |variant| {
                let slowdown = variant.traffic.slowdown.get(class)?;
                pair(slowdown.percentile(50.0), slowdown.percentile(99.0))
            },
        );
    }

    let variants = section.variants;
    let offered = |tag: &str| -> f64 {
        variants.iter().filter_map(|c| Some(c.traffic.throughput.get(tag)?.offered.0)).sum()
    };
    let mut tags = Vec::from_iter(section.keys(|variant| &variant.traffic.throughput));
    tags.sort_by_cached_key(|tag| std::cmp::Reverse(offered(tag) as u64));
    for &tag in tags.iter().take(MAX_TAGS_SHOWN) {
        let name = if tag.is_empty() { "untagged" } else { tag };
        section.row(format!("Throughput of {name}"), |variant| {
            let rate = variant.traffic.throughput.get(tag)?.rate().to_string();
            Some(with_sign(rate, variant.has_estimate(Metric::Throughput)))
        });
    }
    let hidden = tags.len().saturating_sub(MAX_TAGS_SHOWN) as u64;
    section.row(format!("Throughput of {}", counted(hidden, "more tag")), |_| {
        (hidden > 0).then_some("not shown")
    });
    section.row("Victims' share, worst victim", |it| it.worst(&Metric::VictimShare.into()));
    section.row("Victims' share, all flows together", |variant| {
        Some(format!("{:.1}%", 100.0 * variant.traffic.victim_share()?))
    });
}

fn pauses(section: &mut Section) {
    section.row("Ports that were paused", |variant| {
        Some(variant.congestion.paused_ports.values().sum::<u64>().separate_with_commas())
    });
    if section.variants.iter().any(|variant| variant.congestion.first_pause.is_some()) {
        // A sum over ports can be far longer than the run, and would look like a mistake.
        for tier in section.keys(|variant| &variant.congestion.paused_by_tier) {
            section.row(format!("Time paused, {tier} ports, mean"), |variant| {
                let ports = *variant.congestion.paused_ports.get(tier).filter(|&&it| it > 0)?;
                Some(Nanos(variant.congestion.paused_by_tier.get(tier)?.0 / ports as f64))
            });
        }
        section.row("Time paused, worst transfer", |it| it.worst(&Metric::PausedShare.into()));
        section.row("Time paused, of ports' busy time", Variant::paused_share_of_all_traffic);
    }
    section.count("PFC pause frames", Metric::PauseFrames);
    section.of_load("Longest PFC pause", Metric::LongestPause, |variant| {
        let Congestion { first_pause, longest_pause, .. } = variant.congestion;
        (first_pause.is_some() || longest_pause.0 > 0.0).then_some(longest_pause)
    });
    section.row("First PFC pause at", |variant| variant.congestion.first_pause.map(Timestamp));
    section.total_if_any("Deadlocks reported", |run| run.watchdog.deadlocks);
    section.total_if_any("Pause storms reported", |run| run.watchdog.storms);
    section.total_if_any("Releases by the watchdog", |run| run.watchdog.releases);
    section.total_if_any("Queues flushed by the watchdog", |run| run.watchdog.flushes);
    section.total_if_any("Queues that ignored their pauses", |run| run.watchdog.forwards);
}

/// Each incast is timed from its own start, and against its own senders.
fn backoffs(section: &mut Section) {
    let share = |some: u64, all: u64| {
        (all > 0)
            .then(|| format!("{} of {}", some.separate_with_commas(), all.separate_with_commas()))
    };
    section.row("Incasts with a full queue or a pause", |variant| {
        share(
            variant.incast_sum(None, |it| it.with_deadline),
            variant.incast_sum(None, |it| it.incasts),
        )
    });
    section.row("Their senders that had backed off by then", |variant| {
        let in_time = variant.incast_sum(None, |it| it.backed_off_in_time);
        share(in_time, variant.incast_sum(None, |it| it.senders_with_deadline))
    });
}

fn queues(section: &mut Section) {
    section.of_load("Peak queue", Metric::PeakQueue, |variant| Some(variant.congestion.peak_queue));
    section.of_load("Peak buffer", Metric::PeakBuffer, |variant| {
        variant.congestion.peak_buffer.map(|buffer| format!("{} of {}", buffer.used, buffer.size))
    });
    section.row("Ports with a full egress queue", |variant| {
        let has_limit = variant.measured().any(|(run, _)| run.queue_limit_bytes.is_some());
        has_limit.then(|| variant.congestion.ports_at_limit.separate_with_commas())
    });
    section.row("Queue fill time, first port", |variant| variant.congestion.first_at_limit?.fill);
    section.row("Queue fill time, fastest", |variant| variant.congestion.fastest_fill);
}

fn losses(section: &mut Section) {
    // Windows correct the totals, and not the drops of each cause.
    let has_windows = |run: &Summary| run.sampling.is_some() && run.seams().is_empty();
    if section.variants.iter().flat_map(Variant::measured).any(|it| has_windows(it.0)) {
        section.count("Drops, at full queues", Metric::Overflow);
        section.count_if_any("Drops, of any cause", Metric::Drops);
    } else {
        drops_by_cause(section);
    }
    section.count_if_any("Trimmed packets", Metric::TrimmedPackets);
    section
        .row("Retransmitted packets", |c| Some(c.congestion.resent_packets.separate_with_commas()));
}

fn drops_by_cause(section: &mut Section) {
    for &cause in DropCause::ALL {
        let label = format!("Drops, {}", cause.name().replace('_', " "));
        match cause {
            DropCause::Overflow => section.total(label, |run| run.drops.of(cause)),
            _ => section.total_if_any(label, |run| run.drops.of(cause)),
        }
    }
    let lossy_to_faults = |run: &Summary| run.drops.lossy_to_faults.unwrap_or(0);
    section.total_if_any("Drops, lossy and lost to faults", lossy_to_faults);
}

fn cost(section: &mut Section) {
    section.row("Simulated time", |variant| {
        Some(Timestamp::from(variant.total(|run| run.simulated_time_ns)))
    });
    section.total("Link transmissions", |run| run.link_transmissions);
    section.row("Wall time", |c| Some(Nanos::from(c.total(|run| (run.wall_seconds * 1e9) as u64))));
    section.row("Hash of the results", |variant| {
        let [only] = &variant.seeds[..] else { return None };
        Some(only.summary.digest.as_ref()?.chars().take(DIGEST_CHARS_SHOWN).collect::<String>())
    });
}
