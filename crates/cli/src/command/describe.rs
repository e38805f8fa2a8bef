//! `fabric-bench describe`: the fabric that a scenario builds, before any time is spent on it.

mod delays;
pub mod estimate;
mod jobs;
mod servers;

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::BTreeMap;

use fabric_bench::verdict::note_on_omissions;
use fabric_measure::phrases::counted;
use fabric_measure::text::printable;
use fabric_measure::units::{Bytes, Nanos, Plain};
use fabric_measure::{
    HeadroomTable, buffer_division, buffer_sentences, buffer_sizes, collective_choices,
};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::pause_bound::SafeBound;
use fabric_model::settings::{CnpScope, PathSelection};
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::Rate;
use fabric_scenario::{Bill, BillTotals};

use crate::exit::{Exit, Outcome, print_line};
use crate::study::ScenarioArgs;
use crate::table::table;
use estimate::Estimate;

const TIERS: [(Tier, &str); 4] =
    [(Tier::Host, "host"), (Tier::Leaf, "leaf"), (Tier::Spine, "spine"), (Tier::Core, "core")];

/// An irregular graph may have thousands.
const MAX_RANGES_SHOWN: usize = 6;

pub fn describe(args: &ScenarioArgs) -> Outcome {
    let scenario = args.load()?;
    let scenario = scenario.as_ref();
    let (label, seed) = (&scenario.labels()[0], args.seeds(1).of(scenario)?.start);
    let experiment = scenario.build(label, seed)?;
    let fabric = &experiment.fabric;

    let mut alike = BTreeMap::<_, Vec<NodeId>>::new();
    for node in fabric.topology.nodes() {
        let topology = &fabric.topology;
        let is_for_storage = topology.is_storage(node) || topology.is_in_storage_network(node);
        let key = (height(topology, node), is_for_storage, links(topology, node));
        alike.entry(key).or_default().push(node);
    }
    let rows = alike.into_iter().map(|((height, _, [down, across, up, ratio]), nodes)| {
        let (count, names) = (nodes.len().to_string(), names(&fabric.topology, &nodes));
        [TIERS[height].1.into(), count, ranges(&nodes), names, down, across, up, ratio]
    });
    let headings = ["tier", "nodes", "ids", "names", "links down", "across", "up", "down:up"];
    print_line(table(headings, rows))?;
    let about_hosts = servers::sentences(&fabric.topology);
    if !about_hosts.is_empty() {
        print_line(format_args!("\n{}", about_hosts.join("\n")))?;
    }
    print_line(format_args!("\n{}", delays::cables(&fabric.topology)))?;
    print_line(parts(&scenario.bill(label, scenario)?))?;
    print_line(format_args!(
        "\nEach switch has {} of buffer. Under {label}, the longest unloaded round trip is {}.\n\
         The load is about {} of payload, and there {} {}.",
        buffer_sizes(fabric),
        Nanos(fabric.longest_base_rtt().as_picos() as f64 / 1e3),
        Bytes(experiment.expected_payload()),
        if fabric.faults.len() == 1 { "is" } else { "are" },
        counted(fabric.faults.len() as u64, "fault"),
    ))?;
    let (mut variants, mut sizes) = (Vec::new(), Vec::new());
    for label in scenario.labels() {
        let experiment = scenario.build(label, seed)?;
        sizes.push((label.as_str(), Estimate::of(&experiment)));
        let fabric = experiment.fabric;
        print_line(delays::latencies(label, &fabric))?;
        print_line(thresholds(label, &fabric))?;
        if let Some(sentence) = fabric.hardware().chip_sentence(label) {
            print_line(sentence)?;
        }
        variants.push((label.as_str(), fabric));
    }
    print_collectives(&variants)?;
    print_buffers(&variants)?;
    for job in jobs::jobs(&experiment) {
        print_line(job)?;
    }
    print_line(format_args!("\n{}", estimate::describe(&sizes)))?;
    match SafeBound::if_above_requested(&experiment) {
        Some(SafeBound { bound, limit }) => print_line(format_args!(
            "The lossless watchdog is sure to keep a pause bound of {bound} or more, because \
             {limit}.\nWith a bound of {}, the run is refused if a pause does exceed that.",
            fabric.promised_bound
        )),
        None => Ok(Exit::Done),
    }
}

fn parts(bill @ Bill { totals, currency, .. }: &Bill) -> String {
    let BillTotals { switches, optics, cables, nics, .. } = totals;
    let currency = currency.as_ref().map(|it| printable(format!(" {it}"))).unwrap_or_default();
    let cost = totals
        .cost
        .map(|it| format!(" At your prices they cost {it:.0}{currency}."))
        .unwrap_or_default();
    let note = note_on_omissions(&bill.omissions()).map(|it| format!("\n{it}")).unwrap_or_default();
    format!(
        "Parts: switches {switches}, optics {optics}, cables {cables}, NICs {nics}.{cost}{note}"
    )
}

/// Prints the algorithm, protocol and channels that NCCL chooses, once if all variants have the same.
fn print_collectives(variants: &[(&str, Fabric)]) -> Outcome {
    let choices = Vec::from_iter(variants.iter().map(|(_, fabric)| collective_choices(fabric)));
    let are_alike = choices.iter().all(|it| *it == choices[0]);
    let shown = if are_alike { 1 } else { variants.len() };
    for ((label, _), own) in
        variants.iter().zip(&choices).take(shown).filter(|(_, it)| !it.is_empty())
    {
        let under = if are_alike { String::new() } else { format!("Under {label}, ") };
        print_line(format_args!("{under}NCCL chooses:\n  {}", own.join("\n  ")))?;
    }
    Ok(Exit::Done)
}

/// Prints how the buffer is divided, and the headroom beside what vendors ship.
fn print_buffers(variants: &[(&str, Fabric)]) -> Outcome {
    let sentences = Vec::from_iter(variants.iter().map(|(_, fabric)| buffer_sentences(fabric)));
    if sentences.iter().all(|it| *it == sentences[0]) {
        for sentence in &sentences[0] {
            print_line(sentence)?;
        }
    } else {
        for ((label, _), own) in variants.iter().zip(&sentences).filter(|(_, it)| !it.is_empty()) {
            print_line(format_args!("For {label}: {}", own.join(" ")))?;
        }
    }
    let (label, fabric) = &variants[0];
    if let Some(division) = buffer_division(fabric) {
        print_line(format_args!("Under {label}, {division}."))?;
    }
    let rows = HeadroomTable::of(&Vec::from_iter(variants.iter().map(|(_, it)| it))).rows;
    if rows.is_empty() {
        return Ok(Exit::Done);
    }
    let table = table(HeadroomTable::HEADINGS, rows.into_iter());
    print_line(format_args!("\n{table}\n\n{}", HeadroomTable::CAPTION))
}

/// The thresholds in force that may depend on a port's speed.
fn thresholds(label: &str, fabric: &Fabric) -> String {
    let mut lines = match &fabric.ecn_in_force()[..] {
        [] => vec![format!("Under {label}, no switch marks ECN.")],
        all => all.iter().map(|ecn| format!("Under {label}, ECN has {ecn}.")).collect(),
    };
    lines.extend(
        fabric.switches_without_ecn().map(|it| format!("Under {label}, ECN is off on {it}.")),
    );
    lines.extend(
        fabric.scaled_alphas().map(|it| format!("Under {label}, the buffer's alpha is {it}.")),
    );
    let routing = &fabric.settings.routing;
    if routing.balance.is_adaptive() {
        lines.push(format!(
            "Under {label}, adaptive routing reads each port every {} and grades it in {} bands. \
             The port's load has a weight of {}, and its queue counts as full at {}.",
            routing.sampling_period(),
            routing.adaptive.bands,
            Plain(routing.load_weight()),
            Bytes(routing.adaptive.full_queue.as_f64()),
        ));
    }
    lines.extend(fabric.trimming_thresholds().map(|thresholds| {
        format!("Under {label}, switches trim lossy data when its queue passes {thresholds}.")
    }));
    let nic = &fabric.settings.nic;
    let spraying = match nic.path_selection {
        PathSelection::Fixed => None,
        PathSelection::Oblivious => Some("in turn"),
        PathSelection::Reps => Some("with REPS"),
        PathSelection::Mixed => Some("as uet-htsim does by default"),
    };
    lines.extend(spraying.map(|how| {
        format!("Under {label}, each QP sprays over {} entropy values {how}.", nic.entropy_values)
    }));
    if fabric.ack_interval > 1 {
        lines.push(format!("Under {label}, one ACK covers up to {} packets.", fabric.ack_interval));
    }
    if let Some(interval) = fabric.needs.cnp_interval {
        let scope = match nic.cnp_interval_scope {
            CnpScope::Qp => "QP",
            CnpScope::Port => "port",
        };
        lines.push(format!("Under {label}, each {scope}'s CNPs are at least {interval} apart."));
    }
    lines.join("\n")
}

fn height(topology: &Topology, node: NodeId) -> usize {
    TIERS.iter().position(|&(tier, _)| tier == topology.tier(node)).expect("all tiers are listed")
}

/// A node's links down, across and up, and by how much the first oversubscribe the last.
fn links(topology: &Topology, node: NodeId) -> [String; 4] {
    let [down, across, up] = [Less, Equal, Greater].map(|side| {
        let ports = topology.ports(node).iter();
        let ports =
            ports.filter(|port| height(topology, port.peer).cmp(&height(topology, node)) == side);
        Vec::from_iter(ports.map(|port| port.cable.rate))
    });
    let total = |rates: &[Rate]| rates.iter().map(|rate| rate.as_bps()).sum::<f64>();
    let ratio = match down.is_empty() || up.is_empty() {
        true => String::new(),
        false => format!("{}:1", Plain(total(&down) / total(&up))),
    };
    [by_rate(down), by_rate(across), by_rate(up), ratio]
}

/// "32 × 100Gbps + 2 × 400Gbps".
fn by_rate(mut rates: Vec<Rate>) -> String {
    rates.sort_by(|a, b| a.as_bps().total_cmp(&b.as_bps()));
    let groups = rates.chunk_by(|a, b| a == b).map(|same| format!("{} × {}", same.len(), same[0]));
    Vec::from_iter(groups).join(" + ")
}

/// "leaf-0 to leaf-7", or "leaf-0, leaf-2, ..." if other nodes come between them.
fn names(topology: &Topology, nodes: &[NodeId]) -> String {
    let name = |position: usize| topology.name(nodes[position]);
    let last = nodes.len() - 1;
    match last {
        0 => name(0).to_string(),
        _ if nodes[last].index() - nodes[0].index() == last => {
            format!("{} to {}", name(0), name(last))
        }
        1 => format!("{}, {}", name(0), name(1)),
        _ => format!("{}, {}, ...", name(0), name(1)),
    }
}

/// "0-63,100", as a scenario lists hosts.
fn ranges(nodes: &[NodeId]) -> String {
    let mut ranges = nodes.chunk_by(|a, b| a.0 + 1 == b.0).map(|range| match range {
        [first, .., last] => format!("{first}-{last}"),
        one => one[0].to_string(),
    });
    let shown = Vec::from_iter(ranges.by_ref().take(MAX_RANGES_SHOWN)).join(",");
    if ranges.next().is_some() { shown + ",..." } else { shown }
}
