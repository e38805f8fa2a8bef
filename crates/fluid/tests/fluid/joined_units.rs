//! The all-to-alls of large runs, whose channels are joined and whose QPs are bundled.

use fabric_fluid::Fluid;
use fabric_model::record::Event;
use fabric_model::units::{Duration, Time};

use crate::harness::{Figures, SPRAYED, TRIMMED, assert_near, experiment, fluid, packets};

/// Two pairs of servers, each of which shares its leaves.
const TEXT: &str = "fluid_steps = 'long'
    servers = { count = 4, gpus = 2 }
    topology = { kind = 'multi-plane', planes = 2, servers_per_leaf = 2, rate = '200Gbps' }
    training = [{ tag = 'load', ranks = 'all', collective = 'all-to-all', bytes = '40000003B', iterations = 2 }]";

#[test]
fn joined_units_carry_the_slices_and_the_bytes_of_packets_in_about_their_time() {
    let several_qps = &["nccl.ib_qps_per_connection=3"][..];
    let cases = [("dcqcn", several_qps), ("dcqcn", SPRAYED), ("hpcc", &[]), ("nscc", TRIMMED)];
    for (scheme, sets) in cases {
        let experiment = experiment(TEXT, scheme, sets);
        let [fluid, packets] = [fluid, packets]
            .map(|run| Figures::of(&experiment, &run(&experiment)).loads.remove("load").unwrap());
        assert_eq!((fluid.messages, fluid.bytes), (packets.messages, packets.bytes));
        // With long steps, HPCC is a fifth too fast here whether or not the units are joined.
        assert_near(fluid.end, packets.end, if scheme == "hpcc" { 0.25 } else { 0.1 });
    }
}

#[test]
fn the_records_name_every_qp_that_packets_use() {
    let experiment = experiment(TEXT, "dcqcn", &[]);
    let [fluid, packets] = [fluid, packets].map(|run| {
        let uses = run(&experiment).into_iter().filter_map(|record| match record.event {
            Event::SlicesEnded(it) => Some((record.node, it.first, it.posting.qp)),
            Event::Ended { message, posting, .. } => Some((record.node, message, posting?.qp)),
            _ => None,
        });
        let on_network = uses.filter(|(src, message, _)| {
            !experiment.fabric.topology.share_domain(*src, message.dst)
                && !message.id.is_clear_to_send()
        });
        let qps = on_network.map(|(src, message, qp)| (src, message.dst, qp));
        std::collections::BTreeSet::from_iter(qps).len()
    });
    assert_eq!(fluid, packets);
}

#[test]
fn a_snapshot_has_neither_joined_units_on_qps_nor_bundles() {
    let experiment = experiment(TEXT, "dcqcn", SPRAYED);
    let mut run = Fluid::new(&experiment).unwrap();
    run.advance(Time::ZERO + Duration::from_micros(300), 1, &mut Vec::new());
    for host in run.snapshot().hosts {
        assert!(host.qps.is_sorted_by(|a, b| a.id < b.id));
        assert!(host.qps.iter().filter(|qp| !qp.messages.is_empty()).count() > 6);
        for qp in &host.qps {
            let mut messages = qp.messages.iter().map(|it| &it.message);
            assert!(messages.all(|it| !it.is_joined() && it.channel == qp.channel));
        }
    }
}

#[test]
fn a_host_that_is_cut_off_fails_joined_units_and_leaves_nothing_waiting() {
    let cut = |leaf| format!("{{ kind = 'crash', a = {leaf}, at = '200us' }}");
    let healthy = experiment(TEXT, "dcqcn", &[]);
    let ports = healthy.fabric.topology.ports(fabric_model::ids::NodeId(0));
    let faults = format!("faults=[{}, {}]", cut(ports[0].peer.0), cut(ports[1].peer.0));
    let experiment = experiment(TEXT, "dcqcn", &[&faults, "nccl.rto=1ms"]);
    assert!(Figures::of(&experiment, &fluid(&experiment)).failed_messages > 0);
}
