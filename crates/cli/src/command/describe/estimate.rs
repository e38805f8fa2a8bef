//! How large a run will be, how long it will take, and how much memory it will need.

use fabric_engine::MemoryNeeds;
use fabric_measure::units::{Bytes, Plain};
use fabric_model::settings::Engine;
use fabric_model::{Census, Experiment};
use fabric_sampled::Cost;

use crate::table::table;

/// The benchmark ran 11 times faster on 32 cores than on one, which is 32 to this power.
const SPEEDUP_EXPONENT: f64 = 0.7;
/// Packets gain from a core for each so many senders.
const SENDERS_PER_CORE: f64 = 16.0;
/// The fluid model gains from a second core at four times this many QPs, and from more by the square root.
const QUEUE_PAIRS_FOR_ONE_CORE: f64 = 2500.0;
/// On all cores, about this many windows are under way at once.
const USUAL_WINDOWS_AT_ONCE: f64 = 2.0;

/// What one run is expected to need.
pub struct Estimate {
    census: Census,
    effort: Effort,
    peak_bytes: f64,
}

/// The work of the packet engine, and that of the fluid model.
pub struct Effort([Work; 2]);

struct Work {
    seconds_on_one_core: f64,
    /// The most cores that it is expected to gain from.
    useful_cores: f64,
}

impl Estimate {
    pub fn of(experiment: &Experiment) -> Self {
        let census = Census::until_stopped(experiment);
        let cost @ Cost { engine, .. } = Cost::of(experiment, &census);
        let windows = if engine == Engine::Sampled { USUAL_WINDOWS_AT_ONCE } else { 1.0 };
        let whole = experiment.fabric.settings.until.map_or(census, |_| Census::of(experiment));
        let peak_bytes = MemoryNeeds::under(experiment, &whole, engine).with_windows(windows);
        Self { census, effort: Effort::at(&cost, experiment, &census), peak_bytes }
    }

    pub fn seconds_on(&self, cores: usize) -> f64 {
        self.effort.seconds_on(cores)
    }
}

impl Effort {
    pub fn of(experiment: &Experiment) -> Self {
        let census = Census::until_stopped(experiment);
        Self::at(&Cost::of(experiment, &census), experiment, &census)
    }

    fn at(
        &Cost { of_packets, of_pass, .. }: &Cost,
        experiment: &Experiment,
        census: &Census,
    ) -> Self {
        let topology = &experiment.fabric.topology;
        // A host without a QP sends nothing, so it gives a core no work.
        let senders = (topology.hosts().count() as f64).min(census.queue_pairs);
        let parts = [
            (of_packets, senders / SENDERS_PER_CORE),
            (of_pass, (census.queue_pairs / QUEUE_PAIRS_FOR_ONE_CORE).sqrt()),
        ];
        Self(parts.map(|(seconds, cores)| Work {
            seconds_on_one_core: seconds,
            useful_cores: cores.max(1.0),
        }))
    }

    pub fn seconds_on(&self, cores: usize) -> f64 {
        let speedup = |it: &Work| it.useful_cores.min(cores as f64).powf(SPEEDUP_EXPONENT);
        self.0.iter().map(|it| it.seconds_on_one_core / speedup(it)).sum()
    }
}

/// A table with a row for each labelled estimate, and a caption that says how far to trust it.
pub fn describe(estimates: &[(&str, Estimate)]) -> String {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let rows = estimates.iter().map(|(label, estimate)| {
        let Census { messages, packets, link_transmissions, .. } = estimate.census;
        [
            label.to_string(),
            count(messages),
            count(packets),
            count(link_transmissions),
            rough_time(estimate.seconds_on(1)),
            rough_time(estimate.seconds_on(cores)),
            format!("about {}", Bytes(rounded(estimate.peak_bytes, 2))),
        ]
    });
    let on_all = format!("on all {cores}");
    let headings = [
        "one run of",
        "messages",
        "packets",
        "link transmissions",
        "on one core",
        &on_all,
        "memory",
    ];
    format!(
        "{}\n\nThese are estimates. The counts assume that nothing is resent, and that no sender asks \
         for extra ACKs. The times are for a release build on free cores of a recent server, and can \
         be wrong by a factor of two, or by more on another machine or in a run with faults or heavy \
         congestion. The memory is for a run on all cores, with its report.",
        table(headings, rows)
    )
}

/// "787 thousand", or "11.3 billion".
fn count(number: f64) -> String {
    let scales = [(1e12, " trillion"), (1e9, " billion"), (1e6, " million"), (1e3, " thousand")];
    let (size, name) = scales.into_iter().find(|&(size, _)| number >= size).unwrap_or((1.0, ""));
    format!("{}{name}", Plain(number.round() / size))
}

/// "about 40 s". It has one significant digit, since no more are known.
pub fn rough_time(seconds: f64) -> String {
    let units = [(172_800.0, 86_400.0, "days"), (7_200.0, 3_600.0, "hours"), (95.0, 60.0, "min")];
    let larger = units.into_iter().find(|&(least, ..)| seconds >= least);
    let (_, size, name) = larger.unwrap_or((1.0, 1.0, "s"));
    match seconds < 1.0 {
        true => "under 1 s".to_owned(),
        false => format!("about {} {name}", Plain(rounded(seconds / size, 1))),
    }
}

/// Rounds a positive `number` to this many significant `digits`.
fn rounded(number: f64, digits: i32) -> f64 {
    let step = 10f64.powi(number.log10().floor() as i32 + 1 - digits);
    (number / step).round() * step
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    #[test]
    fn a_run_is_expected_to_take_only_as_long_as_its_until_allows() {
        let seconds = |sets: &[&str]| {
            let path =
                format!("{}/../../bench/scenarios/hall-16k.toml", env!("CARGO_MANIFEST_DIR"));
            let sets = Vec::from_iter(["engine=packet"].iter().chain(sets).map(|&it| it.into()));
            let request = Request { scenario: Some(path.into()), sets, ..Request::default() };
            Estimate::of(&Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap())
                .seconds_on(1)
        };
        let whole = seconds(&[]);
        assert!(whole > 10_000.0, "{whole}");
        assert!((seconds(&["until=1000s"]) / whole - 1.0).abs() < 1e-9);
        assert!(seconds(&["until=250us"]) < whole / 100.0);
    }

    /// Journals 293 and 1143 have the runs' CPU seconds, and journal 750 their peaks in megabytes.
    #[test]
    fn each_engines_time_and_memory_are_near_what_was_measured() {
        for (name, engine, seconds, megabytes) in [
            ("rails", "packet", 2.2, 178.0),
            ("kestrel-pinned", "packet", 34.9, 408.0),
            ("kestrel-pinned", "fluid", 12.0, 161.0),
            ("kestrel-lean", "fluid", 3.1, 130.0),
            ("llama-70b", "fluid", 78.0, 568.0),
            ("llama-70b", "sampled", 260.0, 1416.0),
        ] {
            let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
            let sets = vec![format!("engine={engine}")];
            let request = Request { scenario: Some(path.into()), sets, ..Request::default() };
            let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
            let estimate = Estimate::of(&experiment);
            let time = estimate.seconds_on(1) / seconds;
            assert!((0.5..2.0).contains(&time), "time: {time} for {name} under {engine}");
            let memory = estimate.peak_bytes / 1e6 / megabytes;
            assert!((0.8..1.25).contains(&memory), "memory: {memory} for {name} under {engine}");
        }
    }
}
