//! A scheme's reads, messages and collectives over all its seeds, cut down for plotting.

use fabric_measure::timeline::rounded;
use fabric_measure::{Collective, Figure, Samples, Traffic};
use serde::Serialize;

const MAX_STEPS: usize = 300;
/// The slowest reads decide a verdict, so each of them keeps a step of its own.
const TAIL_STEPS: usize = 100;

#[derive(Serialize)]
pub struct Distributions {
    reads: Reads,
    slowdown: Vec<(String, Spread)>,
    /// For each series, the bus bandwidth at each size.
    collectives: Vec<(String, Vec<Size>)>,
}

#[derive(Serialize)]
struct Reads {
    count: usize,
    /// Times in nanoseconds, and how many reads took no longer. Those that never ended have none.
    steps: Vec<(f32, usize)>,
}

#[derive(Serialize)]
struct Spread {
    count: usize,
    /// How many never finished. They count in the percentiles.
    never: usize,
    /// The least, p25, p50, p75, p99 and the most.
    percentiles: [Figure; 6],
}

#[derive(Serialize)]
struct Size {
    bytes: u64,
    mean: f64,
    spread: Spread,
}

impl Distributions {
    pub fn of(traffic: &Traffic) -> Self {
        let size = |(&bytes, results): (&u64, &Collective)| Size {
            bytes,
            mean: results.overall_bus_bandwidth(bytes).unwrap_or_default().0,
            spread: Spread {
                never: results.time.infinite_count(),
                ..Spread::of(&results.bus_bandwidth)
            },
        };
        let collectives = traffic.collectives.iter();
        Self {
            reads: Reads::of(traffic),
            slowdown: traffic
                .slowdown
                .iter()
                .map(|(class, samples)| (class.to_string(), Spread::of(samples)))
                .collect(),
            collectives: collectives
                .map(|(series, sizes)| (series.to_string(), sizes.iter().map(size).collect()))
                .collect(),
        }
    }
}

impl Reads {
    fn of(traffic: &Traffic) -> Self {
        let count = traffic.read_time.iter().len();
        let finished = count - traffic.read_time.infinite_count();
        let stride = finished.div_ceil(MAX_STEPS).max(1);
        let ranked = traffic.read_time.iter().take(finished).enumerate();
        let kept = ranked.filter(|(rank, _)| rank % stride == 0 || rank + TAIL_STEPS >= finished);
        Self { count, steps: kept.map(|(rank, time)| (rounded(time.0), rank + 1)).collect() }
    }
}

impl Spread {
    fn of<Q: From<f64> + Into<f64>>(samples: &Samples<Q>) -> Self {
        let at = |percent| Figure(samples.percentile(percent).map_or(0.0, Q::into));
        let percentiles = [0.0, 25.0, 50.0, 75.0, 99.0, 100.0].map(at);
        Self { count: samples.iter().len(), never: samples.infinite_count(), percentiles }
    }
}
