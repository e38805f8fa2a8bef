//! An interval is no narrower than its evidence allows.

use fabric_measure::Metric::*;
use fabric_measure::MetricKey;
use itertools::Itertools;

use crate::gaps::{FLUID, SAMPLED, interval, run, run_under};

#[test]
fn a_gap_of_a_jobs_traffic_is_one_of_the_job() {
    let text = "topology = { kind = 'star', hosts = 16 }
        nic.rto = '50us'
        jobs = [{ ranks = '0-7', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256 }, compute = { forward = '10us' }, iterations = 2 }]
        reads = [{ clients = '0', servers = '8-15', bytes = '4MiB' }]";
    let outcome = run_under("pfc-only", text, FLUID);
    assert_eq!(interval(&outcome, MetricKey::of_load("job", IterationTime))[1], f64::INFINITY);
}

#[test]
fn each_flap_can_slow_other_collectives() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 2 }
        training = [{ ranks = '0-15', collective = 'all-to-all', bytes = '256KiB', iterations = 12 }]
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '30us', for = '50us', times = 12, every = '140us' }]";
    let outcome = run(text, FLUID);
    assert!(
        interval(&outcome, BusBandwidth)[0] < outcome.metrics.get(BusBandwidth).unwrap() / 100.0
    );
}

#[test]
fn the_last_delivery_of_a_single_read_is_as_uncertain_as_its_time() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ clients = '0', servers = '4-15', bytes = '4MB' }]";
    for engine in [FLUID, SAMPLED] {
        let outcome = run(text, engine);
        let [last, read] = [LastDelivery, ReadMax].map(|it| interval(&outcome, it)[1]);
        assert!(last + 1.0 >= read, "{last} for {read}");
    }
}

#[test]
fn the_totals_of_slices_set_no_bound_on_the_slowest() {
    let text = "topology = { kind = 'star', hosts = 4 }
        training = [{ ranks = 4, bytes = '1MiB' }]";
    assert_eq!(interval(&run(text, FLUID), SlowdownP99), [0.0, f64::INFINITY]);
}

#[test]
fn the_totals_of_slices_hide_the_median_of_short_last_slices() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '25Gbps' }
        jobs = [{ ranks = '22,18,25,31,15,17,27,3,4,13,23,12,6,11,29,16', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256, experts = 16, experts_per_token = 2, expert_parameters = 3e6 }, parallelism = { expert = 8 }, routing = { imbalance = 2 }, compute = { forward = '3ms' }, iterations = 1 }]";
    let packets = run(text, &[]).metrics.get(SlowdownP50).unwrap();
    for engine in [FLUID, &["engine=sampled", "coverage=100%", "span=20ms"]] {
        let [low, high] = interval(&run(text, engine), SlowdownP50);
        assert!((low..=high).contains(&packets), "{packets} is not in {low} to {high}");
    }
}

#[test]
fn a_queue_of_near_and_far_senders_leaves_times_open() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 2, leaf_spine.length = '2km' }
        reads = [{ clients = '0', servers = '4-15', bytes = '1MB' }]";
    assert_eq!(interval(&run_under("hpcc", text, FLUID), LastDelivery), [0.0, f64::INFINITY]);
}

#[test]
fn a_window_that_inherits_the_rates_of_earlier_reads_does_not_test_their_tail() {
    let text = "topology = { kind = 'star', rate = '400Gbps', hosts = 12 }
        reads = [{ servers = '4-11', clients = '0', count = 200, bytes = '256KiB', every = '300us' }]";
    let [fluid, sampled] =
        [FLUID, SAMPLED].map(|it| interval(&run_under("hpcc", text, it), ReadP99)[1]);
    assert!(sampled >= fluid, "{sampled} for {fluid}");
}

#[test]
fn a_solo_does_not_vouch_for_what_a_job_does_to_its_reads() {
    let text = "seed = 40535
        fluid_steps = 'long'
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        reads = [{ servers = '13,3,12,21,6,24,17,10,15,27,0,22', clients = '9,28', bytes = '256KiB', within = '2ms' }]
        training = [{ ranks = '29,20,6,30,24,3,14,27', bytes = '8MiB', iterations = 4, compute = '500us' }]
        requirements = { read_p99 = 'under 400us' }";
    assert!(run(text, &[]).metrics.get(ReadP99) > Some(400e3));
    assert!(interval(&run(text, SAMPLED), ReadP99)[1] > 400e3);
}

/// Whether the one read meets a queue, or waits on its QP behind a message, depends on when the background's messages end.
fn small_read_beside_background(seed: u64, within: &str) -> String {
    format!(
        "seed = {seed}
         topology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '100Gbps' }}
         background = [{{ hosts = '5,17,31,2,16,19,6,28,20,0,26,25,27,21,12,9', load = 0.6, duration = '1ms', pairs = false, bytes = '2MB' }}]
         reads = [{{ servers = '26,21,19,15,25,27,13,4,22,16,7,6', clients = '24,14,31,2', count = 1, bytes = '4kB', within = '{within}' }}]
         nic = {{ rto = '10ms', timeout_action = 'probe' }}\n"
    )
}

#[test]
fn a_few_reads_can_meet_the_deepest_queue_of_another_load() {
    for (scheme, seed) in ["dctcp", "swift", "hpcc"].into_iter().cartesian_product(55..65) {
        let text = &small_read_beside_background(seed, "1.5ms");
        let packets = run_under(scheme, text, &[]).metrics.get(ReadMax).unwrap();
        for engine in [FLUID, SAMPLED] {
            let outcome = run_under(scheme, text, engine);
            let evidence = outcome.sources[&ReadMax.into()].evidence;
            let high = evidence.map_or(interval(&outcome, ReadMax)[1], |it| it.core[1].0);
            assert!(packets <= high, "{scheme} {seed}: {packets} is beyond {high}");
        }
    }
}

#[test]
fn an_unsure_limit_on_a_few_reads_is_decided_by_packets_from_the_start() {
    for (scheme, seed, within, limit) in
        [("dctcp", 59, "1.5ms", 21), ("hpcc-pint", 985065, "2ms", 49)]
    {
        let text = small_read_beside_background(seed, within)
            + &format!("requirements.read_max = 'under {limit}us'");
        let packets = run_under(scheme, &text, &[]).metrics.get(ReadMax).unwrap();
        let [fluid, sampled] = [FLUID, SAMPLED].map(|it| run_under(scheme, &text, it));
        assert_eq!(sampled.metrics.get(ReadMax), Some(packets), "{scheme}");
        assert_eq!(interval(&sampled, ReadMax), [packets; 2], "{scheme}");
        let [low, high] = interval(&fluid, ReadMax);
        assert!((low..=high).contains(&packets), "{scheme}: {low} to {high} for {packets}");
    }
}

#[test]
fn the_bursts_that_make_a_fluid_peak_need_not_meet_with_packets() {
    let text = "seed = 772098
        topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 4, oversubscription = 2 }
        servers = { count = 8, gpus = 4, gpu = 'a100' }
        training = [{ ranks = '16-31', bytes = '16MiB', collective = 'all-to-all', stragglers = { ranks = 2, delay = '100us', jitter = '200us' } }]
        jobs = [{ ranks = '0-15', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { context = 2, sharding = 'full' }, compute = { forward = '10us' }, iterations = 2 }]
        storage = { hosts = 8, attach = 'own-leaves' }
        nic.recovery = 'selective-repeat'";
    let [fluid, packets] = [FLUID, &[]].map(|it| run_under("rccc", text, it));
    for metric in [PeakQueue, PeakBuffer] {
        assert!(interval(&fluid, metric)[0] <= packets.metrics.get(metric).unwrap(), "{metric}");
    }
}

#[test]
fn a_slow_receiver_can_pause_although_the_fluid_model_has_no_pause() {
    let text = "seed = 772279
        topology = { kind = 'multi-plane', rate = '400Gbps', servers_per_leaf = 8, oversubscription = 2 }
        servers = { count = 16, gpus = 2 }
        storage = { hosts = 8, attach = 'shared-leaves' }
        reads = [{ servers = 'storage', clients = '0', count = 12, bytes = '64KiB', every = '2ms' }]
        nic = { ack_every = 64, slow_receivers = [{ hosts = '0-7', rate = '20Gbps' }] }";
    let [sampled, packets] = [SAMPLED, &[]].map(|it| run_under("dcqcn", text, it));
    for metric in [PausedShare, LongestPause, PauseFrames] {
        let figure = packets.metrics.get(metric).unwrap();
        assert!(0.0 < figure && figure <= interval(&sampled, metric)[1], "{metric}");
    }
}

/// Packets take 24 µs here, and the fluid model 67.
#[test]
fn steps_that_outlast_a_round_trip_leave_the_better_side_open_under_credit() {
    let text = "seed = 1440
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '100Gbps' }
        writes = [{ servers = '20,31,17,25,14,0,9,24,5,27,4,18', clients = '11,26,8,29', count = 8, bytes = '64KiB', stripes = 4 }]
        routing.balance = 'adaptive-flowlet'
        nic = { recovery = 'selective-repeat', qps = 4 }
        fluid_steps = 'long'";
    let exact = run_under("rccc", text, &[]).metrics.get(WriteP99).unwrap();
    let [low, high] = interval(&run_under("rccc", text, FLUID), WriteP99);
    assert!((low..=high).contains(&exact) && high.is_finite(), "{low} to {high} for {exact}");
}

/// Packets have twice the bandwidth of the fluid model here.
#[test]
fn long_steps_do_not_resolve_a_short_collective() {
    let text = "seed = 5638
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '400Gbps', length = '3m' }
        training = [{ ranks = '23,12,3,26,28,19,2,9', bytes = '12MiB', collective = 'broadcast' },
                    { tag = 'short', ranks = '7,26,17,8,13,18,25,27', bytes = '64KiB', iterations = 4, algorithm = 'halving-doubling' }]
        fluid_steps = 'long'";
    let [packets, fluid] = [&[], FLUID].map(|it| run_under("powertcp", text, it));
    for key in [BusBandwidth, LastDelivery].map(|it| MetricKey::of_load("short", it)) {
        let (exact, [low, high]) = (packets.metrics.get(&key).unwrap(), interval(&fluid, key));
        assert!((low..=high).contains(&exact), "{low} to {high} for {exact}");
    }
}
