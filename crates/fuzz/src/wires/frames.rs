//! Switches and NICs, given forged frames that have passed the screening of a link. Half the runs
//! are live, and their frames carry the fragments of parcels.

use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::packet::Arrival;
use fabric_model::parcel::Parcel;
use fabric_model::units::Time;
use fabric_model::{Experiment, Fabric, Node, Outbox};

use super::forger::{self, Forger};
use super::stage::{self, EXPERIMENTS};
use crate::Target;

pub const TARGET: Target =
    Target { name: "frames", run, seeds: || forger::seeds(EXPERIMENTS.len() * 2), words: Vec::new };

const STEPS: usize = 250;

fn run(input: &[u8]) {
    let (choice, mut forgers) = forger::forgers(input, 8);
    let is_honest = forgers.iter().all(Forger::is_honest);
    let mut experiment = stage::experiment(choice / 2).clone();
    experiment.fabric.is_live = choice % 2 == 1;
    let Experiment { fabric, .. } = &experiment;
    let loads = fabric.topology.nodes().zip(experiment.workloads());
    let mut nodes: Vec<_> = loads.map(|(id, load)| Node::new(fabric, id, load)).collect();
    let (mut now, mut out, mut waiting) = (Time::ZERO, Outbox::default(), Vec::new());
    if fabric.is_live {
        for (ticket, (src, dst)) in (0..).zip([(0, 3), (0, 3), (1, 0)]) {
            let (dst, priority, bytes) = (NodeId(dst), Priority::ROCE, vec![0x80; 2500]);
            nodes[src].post(fabric, now, Parcel { ticket, dst, priority, bytes }, &mut out);
        }
    }
    let step = fabric.topology.cables().map(|it| fabric.lookahead(it)).min().unwrap();
    let step = step.min(fabric.out_of_band_delay);
    for _ in 0..STEPS {
        let is_refused = out.arrivals[0].iter().any(|it| !it.is_well_formed(fabric));
        assert!(!(is_honest && is_refused), "a link would refuse a true frame");
        let sent = out.arrivals[0].drain(..);
        let heard = sent.filter_map(|it| carry(&mut forgers[it.node.index()], it, fabric));
        waiting.extend(heard.filter(|it| it.at >= now));
        waiting.sort_by_key(|it| (it.at, it.port));
        now = now + step;
        for node in &mut nodes {
            let id = node.id();
            let due: Vec<_> = waiting.extract_if(.., |it| it.node == id && it.at < now).collect();
            node.advance(fabric, due.into_iter(), now, &mut out);
        }
    }
    nodes.into_iter().for_each(|node| node.finish(fabric, now, &mut out));
}

/// What the far end takes in.
fn carry(forger: &mut Forger, sent: Arrival, fabric: &Fabric) -> Option<Arrival> {
    if fabric.is_live && sent.port == PortId::OUT_OF_BAND {
        return None;
    }
    let genuine = postcard::to_stdvec(&sent).unwrap();
    let forged = forger.forge(&genuine);
    if forged == genuine {
        return Some(sent);
    }
    postcard::from_bytes(&forged).ok().filter(|it: &Arrival| it.is_well_formed(fabric))
}
