//! The figures of estimates, against those of packets.

use fabric_measure::Metric::{self, *};

use crate::gaps::{FLUID, SAMPLED, run, run_under};

/// Asserts that an `engine` gives the packets' figure for a `metric`, to within this `share`.
#[track_caller]
fn assert_near((scheme, text): (&str, &str), engine: &[&str], metric: Metric, share: f64) {
    let [estimate, packets] =
        [engine, &[]].map(|it| run_under(scheme, text, it).metrics.get(metric).unwrap());
    assert!((estimate - packets).abs() <= share * packets, "{metric}: {estimate} for {packets}");
}

#[test]
fn a_window_counts_nothing_that_happens_after_a_packet_run_has_ended() {
    let text = "seed = 770046
        topology = { kind = 'rail-only', rate = '200Gbps', servers_per_leaf = 8, oversubscription = 2 }
        servers = { count = 16, gpus = 2, domain = 4 }
        storage = { hosts = 8, attach = 'own-network' }
        reads = [{ servers = 'storage', clients = '0', bytes = '256KiB' }]
        switch = { slices = 4, cell = '256B' }
        random_faults = [{ count = 1, kinds = ['crash'], within = '300us', longest = '2ms' }]";
    assert_near(("rccc", text), SAMPLED, Drops, 0.0);
    let stopped = "topology = { kind = 'star', hosts = 16 }
        reads = [{ servers = '1-15', clients = '0', bytes = '8MiB' }]
        switch.xoff = '1MB'
        until = '40us'";
    assert_near(("pfc-only", stopped), SAMPLED, PauseFrames, 0.0);
}

#[test]
fn windows_find_the_timeouts_of_a_crashed_spine_about_as_often_as_packets_have_them() {
    let stalled_runs = |engine| {
        let stalls = |at: &u32| {
            let text = format!(
                "topology = {{ kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 4 }}
                 training = [{{ ranks = 16, collective = 'all-to-all', bytes = '2MiB', iterations = 5 }}]
                 faults = [{{ kind = 'crash', a = 'spine-1', at = '{at}us' }}]"
            );
            run(&text, engine).metrics.get(LastDelivery) > Some(4e9)
        };
        (600..1000).step_by(61).filter(stalls).count()
    };
    let [sampled, packets] = [SAMPLED, &[]].map(stalled_runs);
    assert!(sampled > 0 && sampled.abs_diff(packets) <= 1, "{sampled} for {packets}");
}

#[test]
fn the_timeouts_after_an_overflow_count_in_the_time_of_a_read() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ servers = '1-15', clients = '0', bytes = '16KiB' }]
        switch = { xoff = '10kB', headroom = '4kB' }";
    for metric in [ReadP99, LastDelivery] {
        assert_near(("pfc-only", text), SAMPLED, metric, 0.05);
    }
}

#[test]
fn the_drops_of_a_solo_count_in_the_figure() {
    let text = "topology = { kind = 'star', hosts = 32 }
        training = [{ ranks = '0-15', bytes = '4MiB', iterations = 4 }]
        reads = [{ servers = '16-23', clients = '31', bytes = '64KiB', start = '20ms' }]
        faults = [{ kind = 'crash', a = 31, at = '1ms' }]";
    assert_near(("dcqcn", text), SAMPLED, Drops, 0.05);
}

#[test]
fn a_window_gets_the_cnps_that_reached_a_qp_after_its_last_message() {
    let text = "seed = 22209
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2, rate = '800Gbps' }
        reads = [{ servers = '8,4,12,2,29,26,10,15,31,5,19,9', clients = '11,0', count = 4, bytes = '256KiB', within = '2ms' }]
        switch.leaf.ecn = { kmin = '20kB', kmax = '100kB' }";
    assert_near(("dcqcn", text), SAMPLED, ReadP99, 0.1);
}

#[test]
fn a_send_begins_when_its_receiver_is_ready() {
    let text =
        "topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 1, rate = '400Gbps' }
        training = [{ ranks = '0,2', bytes = '64KiB', iterations = 4, collective = 'send' }]";
    assert_near(("dcqcn", text), FLUID, CollectiveTime, 0.03);
}

#[test]
fn pauses_at_a_low_threshold_do_not_halve_the_bandwidth_of_a_tree() {
    let text = "seed = 770189
        topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 4, oversubscription = 2 }
        servers = { count = 8, gpus = 4 }
        storage = { hosts = 8, attach = 'own-leaves' }
        switch.spine.buffer = '4MB'
        [[training]]
        ranks = '0-7'
        bytes = '1MiB'
        iterations = 4
        algorithm = 'tree'
        checkpoint = { servers = 'storage', bytes = '16MiB', blocking = false }";
    assert_near(("pfc-only", text), FLUID, BusBandwidthMin, 0.3);
}

#[test]
fn an_all_to_all_on_one_switch_fills_no_buffer() {
    let text = "topology = { kind = 'star', hosts = 32 }
        training = [{ ranks = 32, collective = 'all-to-all', bytes = '8MiB' }]";
    let [fluid, packets] = [FLUID, &[]].map(|it| run(text, it).metrics.get(PeakBuffer).unwrap());
    assert!(fluid <= packets, "{fluid} for {packets}");
}

#[test]
fn the_channels_of_a_chain_end_their_slices_together() {
    let text = "topology = { kind = 'multi-plane', rate = '400Gbps', servers_per_leaf = 8 }
        servers = { count = 8, gpus = 2 }
        training = [{ ranks = '0-15', bytes = '8MiB', collective = 'reduce' }]";
    assert_near(("nscc", text), FLUID, CollectiveTime, 0.15);
}

#[test]
fn a_short_message_keeps_its_share_of_credit_to_its_end() {
    let text = "topology = { kind = 'star', hosts = 18, rate = '400Gbps' }
        writes = [{ servers = '0', clients = '2-17', count = 16, in_turn = true, bytes = '2MB' }]
        reads = [{ servers = '1', clients = '0', bytes = '512KiB' }]";
    assert_near(("credit", text), FLUID, ReadP99, 0.15);
}

#[test]
fn acks_in_the_queue_of_a_slow_link_speed_up_when_it_recovers() {
    let text = "seed = 22578
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4 }
        training = [{ ranks = '26,20,19,14,5,17,0,2,27,21,3,23,6,28,15,25', bytes = '8MiB', iterations = 2, collective = 'reduce-scatter' }]
        fluid_steps = 'long'
        faults = [{ kind = 'slow_link', a = 'leaf-0', b = 'spine-0', rate = '10Gbps', at = '0us', for = '5ms' }]";
    for engine in [FLUID, SAMPLED] {
        assert_near(("dcqcn", text), engine, CollectiveTime, 0.15);
    }
}

#[test]
fn a_window_that_holds_a_whole_job_gives_its_exact_figures() {
    let text = "topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 4 }
        servers = { count = 8, gpus = 2 }
        training = [{ ranks = '0-15', bytes = '1MiB' }]";
    for metric in [CollectiveTime, BusBandwidthMin, SlowdownP99, LastDelivery] {
        assert_near(("hpcc", text), SAMPLED, metric, 0.0);
    }
}

#[test]
fn the_rest_of_a_message_that_has_its_credit_leaves_at_line_rate() {
    let text = "topology = { kind = 'star', hosts = 16, rate = '400Gbps' }
        training = [{ ranks = 8, collective = 'all-gather', bytes = '4MiB', iterations = 4 }]";
    assert_near(("credit", text), FLUID, CollectiveTime, 0.15);
}

#[test]
fn a_qp_that_will_send_again_by_itself_is_charged_no_timeout() {
    let probes = "topology = { kind = 'star', hosts = 16 }
        training = [{ ranks = 16, bytes = '8MiB', iterations = 3 }]
        faults = [{ kind = 'crash', a = 9, at = '50us', for = '1ms' }]
        nic.recovery = 'selective-repeat'
        priorities.lossless = []";
    assert_near(("swift", probes), SAMPLED, IterationTime, 0.2);
    let waits_for_its_link = "topology = { kind = 'star', hosts = 16 }
        background = [{ hosts = '0-15', load = 0.3, duration = '200us', bytes = '4kB' }]
        faults = [{ kind = 'crash', a = 16, at = '136us', for = '1.2ms' }]";
    assert_near(("hpcc", waits_for_its_link), SAMPLED, LastDelivery, 0.2);
    let asks_for_credit = "topology = { kind = 'star', hosts = 16 }
        reads = [{ servers = '4-15', clients = '0', count = 12, bytes = '64KiB' }]
        faults = [{ kind = 'crash', a = 0, at = '150us', for = '570us' }]";
    for engine in [FLUID, SAMPLED] {
        assert_near(("credit", asks_for_credit), engine, LastDelivery, 0.5);
    }
}

#[test]
fn a_lost_clear_to_send_is_charged_no_timeout_if_a_later_one_reveals_it() {
    let hosts = Vec::from_iter((0..32).map(|it| format!("h{it}")));
    let down =
        String::from_iter((0..32).map(|it| format!("{{ a = 'h{it}', b = 's{}' }},", it / 8)));
    let across = String::from_iter((1..4).map(|it| format!("{{ a = 's0', b = 's{it}' }},")));
    let text = format!(
        "seed = 101351
         topology.kind = 'cables'
         topology.rate = '100Gbps'
         topology.devices = [{{ role = 'host', names = {hosts:?} }}, {{ role = 'switch', names = ['s0', 's1', 's2', 's3'] }}]
         topology.cables = [{down}{across}{across}]\n"
    );
    let loads = "jobs = [{ ranks = '25,30,20,19,4,31,3,7,0,12,27,21,2,1,11,6', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { sharding = 'full' }, compute = { forward = '200us' }, iterations = 1 }]
        reads = [{ servers = '26,2,21,7,17,0,19,6,4,3,14,24', clients = '29', count = 12, bytes = '1MiB', within = '2ms' }]
        random_faults = [{ count = 1, kinds = ['isolate'], within = '300us', longest = '2ms' }]";
    assert_near(("credit", &(text + loads)), SAMPLED, LastDelivery, 0.1);
}

#[test]
fn a_lost_last_clear_to_send_is_charged_its_timeout_although_the_peer_has_slices_left() {
    let text = "topology = { kind = 'star', hosts = 16, rate = '100Gbps' }
        jobs = [{ ranks = '0-1', model = { parameters = 8e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { sharding = 'full' }, compute = { forward = '200us' }, iterations = 1 }]
        reads = [{ servers = '8-15', clients = '1', count = 4, bytes = '1MiB', within = '1ms' }]
        faults = [{ kind = 'isolate', a = 0, at = '216us', for = '1700us' }]";
    let packets = run_under("credit", text, &[]).metrics.get(LastDelivery).unwrap();
    assert!(packets > 4e9, "packets have no timeout, and end after {packets} ns");
    assert_near(("credit", text), SAMPLED, LastDelivery, 0.01);
}

fn job_beside_short_bursts(seed: u64) -> String {
    format!(
        "seed = {seed}
         topology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '400Gbps' }}
         training = [{{ ranks = '22,27,29,21,6,19,30,3', bytes = '8MiB', iterations = 2, collective = 'all-to-all', compute = '500us' }}]
         background = [{{ hosts = '5,2,6,31,23,29,7,8,15,12,0,17,19,20,30,4', load = 0.1, duration = '1ms', sizes = [['1kB', 0], ['10kB', 80], ['2MB', 100]] }}]
         nic.ack_priority = 6"
    )
}

#[test]
fn hpcc_cuts_a_job_beside_short_bursts_about_as_deeply_as_with_packets() {
    for seed in [400312, 2, 4] {
        for engine in [FLUID, SAMPLED] {
            assert_near(("hpcc", &job_beside_short_bursts(seed)), engine, CollectiveTime, 0.15);
        }
    }
}

#[test]
fn hpcc_cuts_such_a_job_in_a_large_run_too() {
    let [estimates, packets] = [&["engine=fluid", "fluid_steps=long"][..], &[]].map(|sets| {
        let run = |seed| run_under("hpcc", &job_beside_short_bursts(seed), sets);
        (1..=10).map(|seed| run(seed).metrics.get(CollectiveTime).unwrap()).sum::<f64>()
    });
    assert!((estimates / packets - 1.0).abs() <= 0.2, "{estimates} for {packets}");
}

#[test]
fn the_solo_of_a_large_run_has_the_steps_of_that_run_and_so_corrects_all_of_their_error() {
    let text = "topology = { kind = 'star', rate = '400Gbps', hosts = 16 }
        reads = [{ servers = '4-11', clients = '0', count = 20, bytes = '256KiB', every = '300us' }]
        training = [{ ranks = '12-15', bytes = '1GiB', iterations = 20, start = '1s' }]
        until = '10ms'";
    assert_near(("hpcc", text), SAMPLED, ReadP99, 0.01);
}

#[test]
fn a_read_is_timed_to_its_delivery_although_its_acks_wait_behind_other_data() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ servers = '8-11', clients = '0', count = 200, bytes = '16KiB', every = '50us' }]
        writes = [{ servers = '8', clients = '1-3', count = 3, in_turn = true, bytes = '40MB' }]
        nic.ack_priority = 3
        requirements.read_p50 = 'under 1s'";
    assert_near(("dctcp", text), SAMPLED, ReadP50, 0.03);
}

#[test]
fn a_collective_that_meets_no_other_load_gets_the_time_of_a_packet_run_from_its_solo() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        training = [{ tag = 'small', ranks = '4-19', collective = 'all-to-all', bytes = '8MiB', start = '100ms' },
                    { ranks = '20-31', bytes = '128MiB' }]
        fluid_steps = 'long'";
    let key = &fabric_measure::MetricKey::of_load("small", CollectiveTime);
    let [fluid, sampled, packets] =
        [FLUID, SAMPLED, &[]].map(|it| run_under("hpcc", text, it).metrics.get(key).unwrap());
    assert!(
        10.0 * (sampled - packets).abs() < (fluid - packets).abs(),
        "{fluid} and {sampled} for {packets}"
    );
}

#[test]
fn a_clear_to_send_that_joins_a_draining_queue_waits_only_for_what_is_left_of_it() {
    let text = "seed = 860388
        topology = { kind = 'star', hosts = 32, rate = '100Gbps' }
        reads = [{ servers = '15,23,20,28,27,3,30,31,8,10,14,6', clients = '1', count = 12, bytes = '1MiB', every = '2ms' }]
        training = [{ ranks = '28,17,5,30,3,18,14,1,29,23,7,11,21,27,26,16', bytes = '64KiB', iterations = 4, collective = 'all-to-all' }]";
    for engine in [FLUID, SAMPLED] {
        assert_near(("dcqcn", text), engine, CollectiveTime, 0.15);
    }
}

#[test]
fn a_read_is_no_slower_for_coming_two_to_the_26_steps_after_another() {
    let slowest = |count| {
        let text = format!(
            "topology = {{ kind = 'star', hosts = 9 }}
             reads = [{{ servers = 2, clients = 1, bytes = '20kB', count = {count}, every = '335544320us' }}]"
        );
        let outcome = run(&text, FLUID);
        assert_eq!(outcome.summary.estimation.unwrap().step_ns, 5_000);
        [ReadMax, PeakQueue].map(|it| outcome.metrics.get(it).unwrap())
    };
    assert_eq!(slowest(10), slowest(1));
}

#[test]
fn condensing_changes_no_fluid_run_under_the_ideal_schedule() {
    let text = "profile = 'ideal'
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4 }
        training = [{ ranks = 16, bytes = '8MB', iterations = 4 }]";
    let [whole, condensed] = ["records.max_slice_rows=8000000", "records.max_slice_rows=5"]
        .map(|it| run(text, &["engine=fluid", it]));
    assert_eq!(whole.summary.digest, condensed.summary.digest);
    assert_eq!(whole.metrics, condensed.metrics);
}

/// A read is under way when its client is cut off, and the next comes 3 ms after that has ended.
#[test]
fn a_new_message_reveals_what_was_lost_while_its_receiver_was_cut_off() {
    let text = "topology = { kind = 'star', hosts = 4 }
        reads = [{ servers = '1', clients = '0', bytes = '256KiB', count = 3, every = '5ms' }]
        faults = [{ kind = 'isolate', a = 0, at = '5010us', for = '2ms' }]";
    assert_near(("dcqcn", text), FLUID, ReadMax, 0.05);
}

#[test]
fn the_trimmed_headers_of_a_large_incast_are_its_deepest_queue() {
    let text = "topology = { kind = 'star', hosts = 101, rate = '400Gbps' }
        reads = [{ servers = '1-100', clients = '0', count = 2, bytes = '512KiB', every = '3ms' }]
        priorities.lossless = []
        nic.recovery = 'selective-repeat'
        switch.trimming.enabled = true";
    for scheme in ["nscc", "dctcp", "hpcc", "rccc"] {
        assert_near((scheme, text), FLUID, PeakQueue, 0.3);
    }
}
