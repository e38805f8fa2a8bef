//! A scheduler must give each node the same arrivals, in the same order, as the plainest engine would.

use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_model::units::Duration;
use fabric_scenario::{Request, Scenario};

use super::*;

fn experiment(text: &str, scheme: &str) -> Experiment {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scenario.toml");
    std::fs::write(&path, text).unwrap();
    let request =
        Request { scenario: Some(path), schemes: vec![scheme.into()], ..Request::default() };
    Scenario::load(&request).unwrap().build(scheme, 1).unwrap()
}

fn in_order(mut records: Vec<Record>) -> Vec<String> {
    records.sort_by_key(|record| (record.at, record.node));
    records.iter().map(|record| format!("{record:?}")).collect()
}

/// Runs all nodes on one clock and without inboxes, in windows that are shorter than any lookahead.
fn plain_records(experiment: &Experiment, until: Time) -> Vec<String> {
    let (fabric, out) = (&experiment.fabric, &mut Outbox::default());
    let states = fabric.topology.nodes().zip(InitialState::of_all_nodes(experiment));
    let mut nodes = Vec::from_iter(states.map(|(id, state)| state.into_node(fabric, id).0));
    let mut pending = Vec::from_iter(nodes.iter().map(|_| ArrivalHeap::default()));
    loop {
        let arrivals = pending.iter().map(ArrivalHeap::next_time);
        let now = nodes.iter().map(Node::next_timer).chain(arrivals).min().unwrap();
        if now >= until {
            break;
        }
        let end = until.min(now + Duration::from_nanos(100));
        for (node, heap) in nodes.iter_mut().zip(&mut pending) {
            node.advance(fabric, std::iter::from_fn(|| heap.pop_before(end)), end, out);
        }
        out.arrivals.drain(..).for_each(|arrival| pending[arrival.node.index()].push(arrival));
    }
    nodes.into_iter().for_each(|node| node.finish(fabric, until, out));
    in_order(std::mem::take(&mut out.records))
}

#[track_caller]
fn assert_agrees_with_a_plain_engine(text: &str, until: Duration) {
    assert_agrees_under(&["dcqcn", "hpcc"], text, until);
}

#[track_caller]
fn assert_agrees_under(schemes: &[&str], text: &str, until: Duration) {
    for scheme in schemes {
        let (experiment, until) = (experiment(text, scheme), Time::ZERO + until);
        let partitioning = Partitioning::exactly(&experiment.fabric.topology, 1);
        let nodes = partitioning.split(InitialState::of_all_nodes(&experiment)).remove(0);
        let mut scheduler = Scheduler::new(&experiment.fabric, &partitioning, nodes);
        scheduler.run(until, |_, _| unreachable!());
        let report = scheduler.finish(until);

        assert_eq!((report.violation, report.progress.busy_hosts), (None, 0));
        let is_same = in_order(report.records.concat()) == plain_records(&experiment, until);
        assert!(is_same, "the records differ under {scheme} for {text}");
    }
}

#[test]
fn a_crowded_inbox_is_sorted_even_if_many_packets_arrive_at_once() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 60, leaves = 2, spines = 2 }\n\
                reads = [{ servers = 90, clients = 2, count = 3, within = '20us', bytes = '30kB' }]\n\
                training = [{ ranks = 24, bytes = '500kB', iterations = 1 }]";
    assert_agrees_with_a_plain_engine(text, Duration::from_millis(20));
}

/// The plain engine has no inboxes, so its switches take every arrival on their general path.
#[test]
fn the_express_path_of_a_switch_agrees_with_its_general_path() {
    let load = "topology = { kind = 'clos', hosts_per_leaf = 6, leaves = 3, spines = 3, rate = '100Gbps' }\n\
                reads = [{ servers = '3-17', clients = '0-2', count = 4, within = '1100us', bytes = '300kB' }]\n\
                training = [{ ranks = '3-14', bytes = '3MB', iterations = 1 }]\n";
    let lossless: &[&str] = &["dcqcn", "hpcc", "hpcc-pint", "pfc-only"];
    let trimmed = "priorities.lossless = []\nswitch.trimming.enabled = true\n\
                   nic = { recovery = 'selective-repeat', path_selection = 'reps' }";
    let fast_cnp = "switch.fast_cnp.enabled = true\nswitch.ecn.kmin = '30kB'";
    for (schemes, settings) in [
        (lossless, "switch = { buffer = '3MB', cell = '254B', slices = 2, reserve = '9kB' }"),
        (&["dcqcn"], "switch.xoff = '40kB'\nnic.ack_priority = 5"),
        (&["dcqcn"], "switch.queue_limit = '200kB'\nrouting.hash = 'murmur3'"),
        (&["dcqcn"], "routing.balance = 'adaptive-packet'\nnic.recovery = 'selective-repeat'"),
        (&["hpcc"], "routing.balance = 'adaptive-flowlet'"),
        (&["dcqcn"], "priorities.lossless = []\nswitch.buffer = '1MB'\nnic.rto = '200us'"),
        (&["nscc"], trimmed),
        (lossless, "cbfc = { enabled = true, credits = 300 }\nswitch.cell = '254B'"),
        (&["dcqcn"], &format!("{fast_cnp}\ncbfc.enabled = true")),
        (&["dcqcn", "doca-rtt"], fast_cnp),
        (&["dcqcn"], &format!("{fast_cnp}\n{trimmed}")),
        (
            &["hpcc"],
            "routing.reconvergence = '30us'\nnic.rto = '200us'\n\
             faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-1', at = '90us', for = '200us' }]",
        ),
    ] {
        assert_agrees_under(schemes, &format!("{load}{settings}"), Duration::from_millis(200));
    }
}

#[test]
fn packets_keep_their_times_on_cables_that_hold_thousands_or_take_longer_than_an_entry_can_tell() {
    for delay in ["1ms", "2147us", "4294us", "9ms"] {
        let text = format!(
            "topology = {{ kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 1, \
                           leaf_spine.delay = '{delay}' }}\n\
             priorities.lossless = []\n\
             nic.rto = '1s'\n\
             reads = [{{ servers = '0', clients = '3', bytes = '8MB' }}]"
        );
        assert_agrees_with_a_plain_engine(&text, Duration::from_millis(900));
    }
}

#[test]
fn the_hosts_of_a_scale_up_domain_hear_from_each_other_within_a_window() {
    let text = "servers = { count = 4, gpus = 4, gpu = 'h100', scale_up_latency = '150ns' }\n\
                topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 2 }\n\
                training = [{ ranks = 16, bytes = '2MB', iterations = 1 }]";
    assert_agrees_with_a_plain_engine(text, Duration::from_millis(20));
}

/// The plain engine gives a host every packet in order of time. A scheduler lets those that need no answer
/// go before the host's earlier transmissions.
#[test]
fn hosts_that_send_and_receive_on_two_ports_agree_through_pauses_and_a_freeze() {
    let text = "servers = { count = 4, gpus = 2, gpu = 'h100' }\n\
                topology = { kind = 'multi-plane', planes = 2, rate = '400Gbps', servers_per_leaf = 2 }\n\
                nic.ack_every = 16\n\
                training = [{ ranks = '0-7', bytes = '16MB', iterations = 1 }]\n\
                reads = [{ servers = '1-7', clients = '0', bytes = '8MB' }]\n\
                faults = [{ kind = 'freeze', a = 2, at = '60us', for = '200us' }]";
    assert_agrees_with_a_plain_engine(text, Duration::from_millis(50));
}

#[test]
fn an_export_keeps_its_time_although_its_partition_has_run_beyond_it() {
    let text = "topology = { kind = 'star', hosts = 2 }\n\
                reads = [{ servers = '0', clients = '1', bytes = '100kB' }]";
    let experiment = experiment(text, "dcqcn");
    let partitioning = Partitioning::exactly(&experiment.fabric.topology, 3);
    let server = partitioning.split(InitialState::of_all_nodes(&experiment)).remove(0);
    let (until, mut times) = (Time::ZERO + Duration::from_micros(100), Vec::new());
    Scheduler::new(&experiment.fabric, &partitioning, server).run(until, |_, it| times.push(it.at));

    assert_eq!(times.len(), 25);
    assert!(times.is_sorted() && times[24] < until, "{times:?}");
}
