//! How long packets wait at an incast's bottleneck, once it has settled.

use fabric_records::QueueRow;

use crate::harness::Setup;

/// What a bottleneck did.
pub struct Bottleneck {
    /// The mean wait in its queue, from 20% to 60% of the time that the incast needs.
    pub wait_micros: f64,
    /// The share of its capacity that was used, from the start to the last delivery.
    pub used: f64,
}

/// Runs an incast of `packets` full packets in all, on a star of this rate.
pub fn bottleneck(
    senders: u32,
    packets: u64,
    gbps: u64,
    set: impl Fn(Setup) -> Setup,
) -> Bottleneck {
    let results = set(Setup::incast(senders, packets / u64::from(senders) * 4096))
        .set("topology.rate", format!("{gbps}Gbps"))
        .set("records", "{ queue_interval = '10us', queue_floor = '1B' }")
        .deliver();
    let needed_ns = packets * 4178 * 8 / gbps;
    let settled = needed_ns / 5..needed_ns * 3 / 5;
    let port = results.ports(senders + 1, senders)[0].port;
    let samples = results.rows::<QueueRow>().into_iter();
    let samples = samples.filter(|row| row.port == port && settled.contains(&row.at_ns));
    // An empty queue is not sampled.
    let mean = samples.map(|row| row.bytes).sum::<u64>() * 10_000 / (settled.end - settled.start);
    Bottleneck {
        wait_micros: (mean * 8) as f64 / (gbps * 1000) as f64,
        used: needed_ns as f64 / results.last_delivery_ns() as f64,
    }
}
