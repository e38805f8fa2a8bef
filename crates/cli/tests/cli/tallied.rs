//! The slices that a condensed run adds up at their senders come to what their rows would, and are still checked.

use std::collections::BTreeMap;

use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use fabric_model::{Outbox, WorkloadRunner};
use fabric_records::{CollectiveRow, DeliveryRow, MessageRow, Outcome, Row, Run};
use fabric_scenario::{Request, Scenario};

use crate::harness::TestDir;
use crate::random_scenario;
use crate::side_by_side::check_seeds;

/// Returns a scenario whose slices mostly stay in their domains, with a drawn end and drawn faults.
fn scenario(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let until = format!("until = '{}ns'", random.u32(20_000..400_000));
    let mut any = |options: &[&str]| options[random.usize(..options.len())].to_owned();
    let until = any(&["", &until, &until, "until = '100us'"]);
    let parallelism = any(&["expert = 8", "expert = 16", "tensor = 4", "tensor = 2, pipeline = 2"]);
    let collective = any(&["all-reduce", "all-to-all", "broadcast"]);
    let qps = any(&["", "", "nic.qps = 'per-message'"]);
    let faults = any(&[
        "",
        "",
        "{ kind = 'freeze', a = 5, at = '30us', for = '20us' }",
        "{ kind = 'crash', a = 2, at = '60us' }",
        "{ kind = 'crash', a = 'leaf-0', at = '50us', for = '1ms' }",
    ]);
    format!(
        "schemes = ['dcqcn']
        servers = {{ count = 6, gpus = 4 }}
        topology = {{ kind = 'rail-optimised', servers_per_leaf = 3 }}
        nccl = {{ schedule = 'nccl', rto = '100us' }}
        faults = [{faults}]
        {until}
        {qps}
        [[training]]
        ranks = 8
        collective = '{collective}'
        bytes = '4MiB'
        iterations = 3
        [[jobs]]
        ranks = 16
        iterations = 2
        model = {{ parameters = 4e6, layers = 2, hidden = 256, sequence = 128, experts = 16, experts_per_token = 2, expert_parameters = 1e6 }}
        parallelism = {{ {parallelism}, micro_batches = 2 }}
        compute = {{ forward = '5us', backward = '10us' }}"
    )
}

fn rows<R: Row>(run: &Run) -> Vec<R> {
    run.rows::<R>().unwrap().map(Result::unwrap).collect()
}

/// For each tag, the number and the bytes of its acknowledged slices, the first start, and the last delivery and ACK.
fn by_tag(parts: impl Iterator<Item = (String, [u64; 5])>) -> BTreeMap<String, [u64; 5]> {
    let mut all = BTreeMap::new();
    for (tag, new) in parts {
        let add = |[slices, bytes, start, delivered, acked]: [u64; 5]| {
            [
                slices + new[0],
                bytes + new[1],
                start.min(new[2]),
                delivered.max(new[3]),
                acked.max(new[4]),
            ]
        };
        all.entry(tag).and_modify(|it| *it = add(*it)).or_insert(new);
    }
    all
}

/// `CONDENSED_SEEDS=100..200` tries other seeds.
#[test]
fn totals_are_those_of_the_rows_in_any_placement_and_wherever_the_run_ends() {
    let seeds = random_scenario::seeds("CONDENSED_SEEDS", 0..16);
    let had_receipts_under_way = check_seeds("CONDENSED_SEEDS", seeds, |seed| {
        let test_dir = TestDir::with_scenario(&scenario(seed));
        let placement = ["--threads 1", "--threads 3", "--processes 2"][seed as usize % 3];
        let condensed = format!("{placement} --set records.max_slice_rows=0");
        let [whole, run] = [("whole", "--threads 1"), ("o", &condensed)].map(|(out, flags)| {
            test_dir.call(&format!("run scenario.toml --out {out} {flags}")).exits(0);
            Run::open(&test_dir.run_folder(out, "dcqcn", 1).path("")).unwrap()
        });
        assert_eq!(run.summary.digest, whole.summary.digest);
        assert_eq!(run.summary.messages, whole.summary.messages);

        let messages = rows::<MessageRow>(&whole);
        let (acked, others): (Vec<_>, Vec<_>) =
            messages.iter().cloned().partition(|it| it.outcome == Outcome::Delivered);
        let of_rows = acked.iter().map(|it| {
            let [start, delivered, acked] =
                [it.start_ns, it.delivered_ns, it.acked_ns].map(Option::unwrap);
            (it.tag.to_string(), [1, it.bytes, start, delivered, acked])
        });
        let of_totals = rows::<CollectiveRow>(&run).into_iter().filter_map(|it| {
            let totals = [it.slices, it.bytes, it.start_ns?, it.delivered_ns?, it.acked_ns?];
            Some((it.tag.to_string(), totals))
        });
        assert_eq!(by_tag(of_totals), by_tag(of_rows));

        let posted = |all: &[MessageRow]| {
            Vec::from_iter(all.iter().filter_map(|it| Some((it.id, it.sequence?, it.delivered_ns))))
        };
        assert_eq!(posted(&rows(&run)), posted(&others));
        let delivered = others.iter().filter(|it| it.delivered_ns.is_some());
        assert_eq!(rows::<DeliveryRow>(&run).len(), delivered.clone().count());
        let condensed = run.summary.condensed.as_ref().unwrap();
        assert!(condensed.violations.is_empty(), "{:?}", condensed.violations);
        assert_eq!(condensed.checked_messages, posted(&messages).len() as u64);
        delivered.filter(|it| !it.uses_network()).count() > 0
    });
    assert!(had_receipts_under_way.contains(&true));
}

/// Runs an all-reduce inside one server, and returns its records. It hands over the first receipt so many `times`.
fn records_with_first_receipt(times: usize) -> Vec<Record> {
    let test_dir = TestDir::with_scenario(
        "servers = { count = 2, gpus = 4 }
        topology = { kind = 'rail-optimised', servers_per_leaf = 2 }
        training = [{ ranks = 4, bytes = '64MiB', iterations = 1 }]
        nccl = { schedule = 'nccl', collapse_in_domain = false }
        records.max_slice_rows = 0",
    );
    let request = Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
    let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
    let fabric = &experiment.fabric;
    let nodes = fabric.topology.nodes().zip(experiment.workloads());
    let mut runners = Vec::from_iter(nodes.map(|(id, load)| WorkloadRunner::new(fabric, id, load)));
    let (mut out, mut times) = (Outbox::tallying(fabric), Some(times));
    while let Some(runner) = runners.iter_mut().min_by_key(|it| it.next_timer())
        && runner.next_timer() != Time::NEVER
    {
        runner.on_timer(fabric, runner.next_timer(), &mut out);
        for arrival in out.arrivals.drain(..) {
            let is_receipt = format!("{arrival:?}").contains("Receipt");
            for _ in 0..times.take_if(|_| is_receipt).unwrap_or(1) {
                runners[arrival.node.index()].receive(arrival.clone());
            }
        }
    }
    out.record_tally();
    out.records
}

#[test]
fn a_sender_notices_a_slice_that_is_delivered_twice_or_left_out() {
    let misdelivered = |times| {
        let records = records_with_first_receipt(times).into_iter();
        records.filter(|it| matches!(it.event, Event::Misdelivered { .. })).count()
    };
    assert!(matches!(records_with_first_receipt(1)[..], [Record { event: Event::Tallied(_), .. }]));
    assert_eq!(misdelivered(2), 1);
    assert!(misdelivered(0) > 0);
}
