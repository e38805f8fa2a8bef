//! Switches and NICs, given forged frames that have passed the screening of a link. Half the runs
//! are set up as a live fabric is, and their frames carry the fragments of work requests.

use fabric_model::ids::{MessageId, NodeId, PortId, Priority};
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::verbs::WorkRequest;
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
    let is_live = choice % 2 == 1;
    experiment.fabric.nics_can_restart = is_live;
    let Experiment { fabric, .. } = &experiment;
    let loads = fabric.topology.nodes().zip(experiment.workloads());
    let mut nodes: Vec<_> = loads.map(|(id, load)| Node::new(fabric, id, load)).collect();
    let (mut now, mut out, mut waiting) = (Time::ZERO, Outbox::default(), Vec::new());
    if is_live {
        nodes.iter_mut().for_each(Node::expect_no_out_of_band_events);
        for (id, (src, dst)) in (MessageId::LIMIT..).zip([(0, 3), (0, 3), (1, 0)]) {
            let request = WorkRequest {
                id: MessageId(id),
                dst: NodeId(dst),
                priority: Priority::ROCE,
                channel: u8::MAX,
                max_retry_backoff: Some(fabric.settings.nic.rto),
                is_urgent: false,
                payload: vec![0x80; 2500],
            };
            nodes[src].post_send(fabric, now, request, &mut out);
        }
    }
    let step = fabric.topology.directed_links().map(|it| fabric.lookahead(it)).min().unwrap();
    let step = step.min(fabric.out_of_band_delay);
    for _ in 0..STEPS {
        let is_refused = out.arrivals.iter().any(|it| !it.is_well_formed(fabric));
        assert!(!(is_honest && is_refused), "a link would refuse a true frame");
        let sent = out.arrivals.drain(..).filter(|it| !is_live || it.port != PortId::OUT_OF_BAND);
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
    let genuine = postcard::to_stdvec(&sent).unwrap();
    let forged = forger.forge(&genuine);
    if forged == genuine {
        return Some(sent);
    }
    postcard::from_bytes(&forged).ok().filter(|it: &Arrival| it.is_well_formed(fabric))
}
