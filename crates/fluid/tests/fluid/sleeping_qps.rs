//! Idle QPs are kept as bytes, and nothing shows it.

use std::collections::BTreeMap;

use fabric_fluid::{Fluid, State};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};

use crate::harness::{experiment, fluid};

/// Each server answers 200 clients, each of them now and then.
const TEXT: &str = "
    topology = { kind = 'clos', hosts_per_leaf = 32, leaves = 7, spines = 4 }
    nic.rto = '1ms'
    reads = [{ servers = '0-7', clients = '24-223', fan_in = 8, bytes = '200kB', count = 800, within = '30ms' }]
    faults = [{ kind = 'crash', a = 'spine-0', at = '10ms', for = '5ms' }]";

#[test]
fn a_pair_keeps_its_qp_and_counts_its_messages_on_however_often_that_has_slept() {
    for scheme in ["dcqcn", "hpcc"] {
        let mut qps = BTreeMap::new();
        for Record { node, event, .. } in fluid(&experiment(TEXT, scheme, &[])) {
            if let Event::Ended { message, posting: Some(posting), .. } = event {
                let (qp, count) = qps.entry((node, message.dst)).or_insert((posting.qp, 0));
                assert_eq!((posting.qp, posting.sequence), (*qp, *count));
                *count += 1;
            }
        }
        assert_eq!(qps.values().map(|it| it.1).sum::<u64>(), 800 * 8);
    }
}

#[test]
fn a_snapshot_and_a_checkpoint_have_the_qps_that_sleep() {
    let experiment = experiment(TEXT, "dcqcn", &[]);
    let (mut run, mut records) = (Fluid::new(&experiment).unwrap(), Vec::new());
    run.advance(Time::ZERO + Duration::from_millis(20), 1, &mut records);
    let [awake, all] = [run.snapshot_for_later().awake, run.snapshot()];
    for (awake, all) in awake.hosts.iter().zip(&all.hosts).take(8) {
        assert!(awake.qps.len() < 64 && all.qps.len() > 150, "{}", awake.qps.len());
        for (id, qp) in (0..).zip(&all.qps) {
            assert_eq!(qp.id.0, id);
            assert_eq!(run.path_of(all.runner.host(), qp.id), Some((qp.port, qp.entropy)));
        }
    }

    let state = State::unpack(&run.state().pack(1), 1).unwrap();
    let mut resumed = Fluid::from_state(&experiment, state).unwrap();
    resumed.advance(Time::NEVER, 3, &mut records);
    resumed.finish(&mut records);
    assert!(records == fluid(&experiment));
}
