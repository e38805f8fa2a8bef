//! How large a run will be, how long it will take, and how much memory it will need.
//!
//! The costs here were fitted to runs of a release build, including their reports.
//! `journal/193-memory-and-estimates.md` has their errors.

use fabric_engine::MemoryNeeds;
use fabric_measure::units::{Bytes, Plain};
use fabric_model::{Census, Experiment};

use crate::table::table;

const SECONDS_PER_DATA_TRANSMISSION: f64 = 70e-9;
const SECONDS_PER_ACK_TRANSMISSION: f64 = 110e-9;
const SECONDS_PER_MESSAGE: f64 = 6e-6;
const SECONDS_PER_QUEUE_PAIR: f64 = 10e-6;
const SECONDS_PER_PORT: f64 = 4e-6;

/// The benchmark ran 11 times faster on 32 cores than on one, which is 32 to this power.
const SPEEDUP_EXPONENT: f64 = 0.7;
/// The benchmark had this many senders for each of those cores. More cores than that are not counted.
const SENDERS_PER_CORE: usize = 64;

/// What one run is expected to need.
pub struct Estimate {
    census: Census,
    seconds_on_one_core: f64,
    /// The most cores that the run is expected to gain from.
    useful_cores: usize,
    peak_bytes: f64,
}

impl Estimate {
    pub fn of(experiment: &Experiment) -> Self {
        let census = Census::of(experiment);
        let topology = &experiment.fabric.topology;
        let ports = topology.nodes().map(|node| topology.ports(node).len()).sum::<usize>() as f64;
        let data_transmissions = census.link_transmissions - census.ack_transmissions;
        let seconds_on_one_core = data_transmissions * SECONDS_PER_DATA_TRANSMISSION
            + census.ack_transmissions * SECONDS_PER_ACK_TRANSMISSION
            + (census.messages + census.clear_to_sends) * SECONDS_PER_MESSAGE
            + census.queue_pairs * SECONDS_PER_QUEUE_PAIR
            + ports * SECONDS_PER_PORT;
        let peak_bytes = MemoryNeeds::of(experiment, &census).bytes;
        // A host without a QP sends nothing, so it gives a core no work.
        let senders = topology.hosts().count().min(census.queue_pairs as usize);
        let useful_cores = (senders / SENDERS_PER_CORE).max(1);
        Self { census, seconds_on_one_core, useful_cores, peak_bytes }
    }

    pub fn seconds_on(&self, cores: usize) -> f64 {
        self.seconds_on_one_core / (cores.min(self.useful_cores) as f64).powf(SPEEDUP_EXPONENT)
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
         be wrong by a factor of three or four, or by more on another machine or in a run with \
         faults. The memory is for a run on all cores, with its report.",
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

    /// Journal 193 has the fluid run, which took 1,250 MB.
    #[test]
    fn the_memory_of_llama_70b_is_near_the_peak_that_was_measured() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/llama-70b.toml");
        let request = Request {
            scenario: Some(path.into()),
            sets: vec!["engine=fluid".into()],
            ..Request::default()
        };
        let estimate = Estimate::of(&Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap());
        let ratio = estimate.peak_bytes / 1250e6;
        assert!((0.5..2.0).contains(&ratio), "{ratio}");
    }
}
