//! The lines that plots are read against: what the scenario requires, and what its links can carry.

use fabric_measure::Series;
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::workload::LoadKind;
use fabric_records::Summary;
use fabric_verdict::Comparison;
use serde::Serialize;

#[derive(Serialize)]
pub struct Limits {
    requirements: Vec<RequirementLine>,
    /// The line rate of the fastest host, over all its ports.
    line_rate_gbps: Option<f64>,
    /// How long the smallest read's payload takes to cross its client's links.
    read_at_line_rate_ns: Option<f64>,
}

#[derive(Serialize)]
struct RequirementLine {
    metric: &'static str,
    /// The tag of the load that it applies to, unless it applies to all.
    load: Option<String>,
    /// The names of the series of collectives that it applies to.
    collectives: Vec<String>,
    title: String,
    limit: f64,
}

impl Limits {
    pub fn of(comparison: &Comparison) -> Self {
        let runs = || {
            let seeds = comparison.variants.iter().flat_map(|variant| &variant.seeds);
            seeds.filter_map(|run| Some((&run.summary, &run.setup.as_ref().ok()?.fabric)))
        };
        let loads = comparison.summaries().next().map_or(&[][..], |run| &run.loads);
        let asked = comparison.verdict.schemes.iter().take(1).flat_map(|it| &it.requirements);
        let requirements = asked.map(|it| {
            let load = it.requirement.load.clone();
            let covered = loads.iter().filter(|it| load.as_ref().is_none_or(|tag| *tag == it.tag));
            let series = covered.filter_map(|it| Some(Series::of(&it.kind)?.to_string()));
            RequirementLine {
                metric: it.requirement.metric.name(),
                collectives: series.collect(),
                load,
                title: it.title(),
                limit: it.requirement.limit,
            }
        });
        let fastest = |(_, fabric): (_, &Fabric)| {
            let hosts = fabric.topology.nodes().filter(|&node| fabric.topology.is_host(node));
            hosts.map(|host| line_rate_bps(host, fabric) / 1e9).reduce(f64::max)
        };
        let reads = runs().flat_map(|(run, fabric)| read_times_ns(run, fabric));
        Self {
            requirements: requirements.collect(),
            line_rate_gbps: runs().next().and_then(fastest),
            read_at_line_rate_ns: reads.reduce(f64::min),
        }
    }
}

fn line_rate_bps(host: NodeId, fabric: &Fabric) -> f64 {
    fabric.topology.ports(host).iter().map(|port| port.cable.rate.as_bps()).sum()
}

/// Yields how long each read would take if its client's links carried nothing but its packets.
fn read_times_ns(run: &Summary, fabric: &Fabric) -> impl Iterator<Item = f64> {
    let packet = &fabric.settings.packet;
    let overhead = run.full_frame_bytes.saturating_sub(packet.payload.0);
    let plans = fabric.loads.iter().filter_map(|load| match &load.kind {
        LoadKind::Reads(plan) => Some(plan),
        _ => None,
    });
    plans.flat_map(move |plan| {
        let answer = plan.bytes.0 + plan.bytes.0.div_ceil(packet.payload.0) * overhead;
        let bits = 8.0 * answer as f64 * f64::from(plan.fan_in);
        plan.reads.iter().map(move |read| 1e9 * bits / line_rate_bps(read.client, fabric))
    })
}
