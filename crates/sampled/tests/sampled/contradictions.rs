//! Scenarios in which luck, or something that no window shows, takes packets far from the estimates.

use fabric_measure::Metric::{self, *};
use fabric_measure::MetricKey;

use crate::gaps::{FLUID, SAMPLED, interval, run_under};

/// Asserts that the intervals of both engines hold the packets' figure for a `metric`.
#[track_caller]
fn assert_held(scheme: &str, text: &str, metric: Metric) {
    let figure = run_under(scheme, text, &[]).metrics.get(metric).unwrap();
    for engine in [FLUID, SAMPLED] {
        let [low, high] = interval(&run_under(scheme, text, engine), metric);
        assert!((low..=high).contains(&figure), "{engine:?}: {low} to {high} for {figure}");
    }
}

/// Returns a file in which each of these `pairs` has a flow of so many `bytes`, and the line of a scenario that names it.
fn flows(pairs: impl Iterator<Item = (u32, u32)>, bytes: u64) -> (tempfile::TempDir, String) {
    let folder = tempfile::tempdir().unwrap();
    let rows = String::from_iter(pairs.map(|(src, dst)| format!("{src},{dst},{bytes},0\n")));
    let path = folder.path().join("flows.csv");
    std::fs::write(&path, format!("src,dst,bytes,start_ns\n{rows}")).unwrap();
    (folder, format!("flows = [{{ file = '{}' }}]", path.display()))
}

#[test]
fn one_cut_more_or_less_can_move_the_end_of_a_small_incast() {
    let (_file, flows) = flows((0..8).map(|it| (2 * it, if it < 7 { 14 } else { 6 })), 1_000_000);
    for seed in [2, 31194] {
        let text = format!(
            "seed = {seed}
             topology = {{ kind = 'multi-plane', rate = '200Gbps', servers_per_leaf = 8 }}
             servers = {{ count = 16, gpus = 2, nics = 1 }}
             storage = {{ hosts = 8, attach = 'own-network' }}
             {flows}"
        );
        assert_held("dcqcn", &text, LastDelivery);
    }
}

#[test]
fn cuts_that_lower_the_target_rate_can_move_the_tail_of_later_reads() {
    let text = "seed = 31257
        topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 4, oversubscription = 2 }
        servers = { count = 8, gpus = 4 }
        storage = { hosts = 8, attach = 'own-leaves' }
        reads = [{ servers = 'storage', clients = '0,1,2,3', count = 12, bytes = '1MiB', every = '300us' }]";
    assert_held("dcqcn-paper", text, ReadP99);
}

#[test]
fn a_write_whose_blocks_all_await_their_acks_is_not_finished() {
    let text =
        "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '400Gbps' }
        writes = [{ clients = '0', servers = '8-15', bytes = '256MiB', block = '8KiB' }]";
    let figure = run_under("dcqcn", text, &[]).metrics.get(WriteMax).unwrap();
    let [low, high] = interval(&run_under("dcqcn", text, SAMPLED), WriteMax);
    assert!((low..=high).contains(&figure), "{low} to {high} for {figure}");
}

#[test]
fn a_queue_that_is_shorter_than_a_step_can_mark() {
    let text = "seed = 910326
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2, rate = '100Gbps' }
        training = [{ ranks = '2,21,9,5,16,23,25,11,24,12,15,3,8,29,31,26', bytes = '16MiB', iterations = 2, collective = 'broadcast', compute = '500us' }]
        profile = 'ideal'
        nic.recovery = 'selective-repeat'
        routing.balance = 'spray'";
    assert_held("dcqcn-paper", text, CollectiveTime);
}

#[test]
fn luck_is_no_gap_of_a_figure_that_is_far_longer_than_a_recovery() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ clients = '0', servers = '4-15', bytes = '4MB' }]";
    assert_eq!(run_under("dcqcn", text, FLUID).sources[&ReadP99.into()].unbounded, None);
}

#[test]
fn the_mean_pace_of_windows_does_not_test_the_last_message() {
    let (_file, flows) = flows((1..16).map(|it| (it, 0)), 5_000_000);
    let text = format!("topology = {{ kind = 'star', hosts = 16 }}\n{flows}");
    let runs = [FLUID, SAMPLED].map(|it| run_under("hpcc", &text, it));
    for metric in [LastDelivery, Throughput] {
        let [fluid, sampled] = runs.each_ref().map(|it| interval(it, metric)[1]);
        assert!(sampled >= fluid, "{metric}: {sampled} for {fluid}");
    }
}

#[test]
fn packets_need_not_have_the_one_pause_of_the_fluid_model() {
    let text = "seed = 30061
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4, rate = '100Gbps' }
        training = [{ ranks = '11,17,14,28,29,2,27,9,0,18,3,13,30,31,23,16', bytes = '16MiB', iterations = 2, algorithm = 'halving-doubling', stragglers = { ranks = 2, delay = '100us', jitter = '200us' } }]
        reads = [{ servers = '26,28,17,10,20,12,5,7,15,25,21,1', clients = '18,14,24,27', count = 12, bytes = '64KiB', every = '2ms' }]
        nccl.p2p_net_chunksize = '16KiB'
        nic = { efficiency = 0.9, recovery = 'selective-repeat' }";
    assert_held("rccc", text, PausedShare);
}

#[test]
fn a_broadcast_under_credit_may_have_a_qp_for_each_message() {
    let text = "seed = 910336
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4, rate = '800Gbps', length = '3m' }
        training = [{ ranks = '18,6,19,30,26,24,22,25', bytes = '16MiB', iterations = 4, collective = 'broadcast', compute = '500us' }]
        dependencies.receiver_learns = 'at-ack'
        nic.qps = 'per-message'
        requirements = { collective_time = 'under 1300us' }";
    assert_held("credit", text, CollectiveTime);
}

#[test]
fn an_rccc_sender_stops_speculating_when_it_hears_from_its_receiver() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ servers = '4-15', clients = '0', bytes = '4MiB' }]
        nic.base_rtt = '80us'
        switch.buffer = '128MB'";
    assert_held("rccc", text, PeakQueue);
}

#[test]
fn senders_without_a_window_can_starve_a_job_at_a_queue_that_trims() {
    let text = "seed = 78014
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2, rate = '400Gbps' }
        training = [{ ranks = '22,29,8,16,23,4,20,5,17,18,13,30,15,2,3,21', bytes = '1MiB', iterations = 1, collective = 'reduce-scatter' }]
        background = [{ hosts = '15,26,12,25,1,13,19,10,23,9,8,20,21,2,5,14', load = 0.9, duration = '1ms', pairs = true, bytes = '2MB' }]
        priorities.lossless = []
        switch.trimming.enabled = true
        nic = { recovery = 'selective-repeat', rto = '10ms', timeout_action = 'probe' }";
    assert_held("pfc-only", text, CollectiveTime);
}

#[test]
fn a_timeout_can_stall_every_collective_of_a_job_with_stragglers() {
    let text = "seed = 78110
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4, rate = '400Gbps' }
        training = [{ ranks = '4,27,21,25,14,15,13,11', bytes = '8MiB', iterations = 2, collective = 'gather', stragglers = { ranks = 2, delay = '100us', jitter = '200us' } }]
        nic.ack_priority = 6
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '50us' }]";
    assert_held("dcqcn", text, BusBandwidth);
}

#[test]
fn hpcc_keeps_the_rates_of_queues_that_only_windows_have_had() {
    let text = "seed = 110575
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '400Gbps' }
        training = [{ ranks = '11,4,18,0,3,27,30,6,29,21,19,1,22,31,24,15', bytes = '8MiB', iterations = 4, collective = 'all-to-all' }]";
    assert_held("hpcc", text, BusBandwidthMin);
}

#[test]
fn one_read_that_had_no_window_can_move_a_median() {
    let text = "seed = 100205
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4, rate = '100Gbps' }
        inference = [{ prefill = '10,11,27,5,31,3,21,17', decode = '2,13,7,16,1,6,28,29', model = { name = 'deepseek-v3', layers = 2 }, batch = 4, tokens = 4, layer_time = '100us', count = 8, prompts = [128, 512], every = '300us' }]
        nic = { recovery = 'selective-repeat', slow_receivers = [{ hosts = '0-7', rate = '10Gbps' }] }";
    assert_held("swift", text, ReadP50);
}

#[test]
fn packets_can_be_under_way_at_a_stop_that_the_fluid_model_has_beaten() {
    let (_file, flows) = flows((0..8).map(|it| (2 * it, (2 * it + 8) % 16)), 100);
    let text = format!(
        "topology = {{ kind = 'rail-only', rate = '400Gbps', servers_per_leaf = 8, oversubscription = 2 }}
         servers = {{ count = 16, gpus = 2, domain = 4 }}
         nic.slow_receivers = [{{ hosts = '0-15', rate = '1Gbps' }}]
         until = '7271ns'
         {flows}"
    );
    assert_eq!(run_under("swift", &text, FLUID).metrics.get(Undelivered), Some(0.0));
    assert!(run_under("swift", &text, SAMPLED).metrics.get(Undelivered) > Some(0.0));
    for metric in [Undelivered, LastDelivery] {
        assert_held("swift", &text, metric);
    }
}

#[test]
fn a_part_of_a_collective_does_not_bound_its_time_paused() {
    let text = "seed = 101041
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4, rate = '400Gbps', length = '3m' }
        training = [{ ranks = '20,6,22,4,13,29,7,3,11,27,23,16,9,21,5,15', bytes = '1MiB', iterations = 2, collective = 'all-reduce', algorithm = 'ring', compute = '500us' }]
        fluid_steps = 'long'
        nic.slow_receivers = [{ hosts = '0-7', rate = '10Gbps' }]
        requirements = { paused_share = 'under 22%' }";
    assert_held("nscc", text, PausedShare);

    let text = "topology = { kind = 'star', hosts = 16 }
        training = [{ ranks = 16, collective = 'gather', bytes = '256MiB' }]
        switch.xoff = '300kB'";
    let [fluid, sampled] =
        [FLUID, SAMPLED].map(|it| interval(&run_under("pfc-only", text, it), PausedShare));
    assert!(sampled[1] >= fluid[1], "{sampled:?} for {fluid:?}");
}

#[test]
fn a_read_can_meet_a_pause_that_it_misses_in_the_fluid_model() {
    let (_file, flows) = flows(
        [11, 29, 5, 30, 17, 25, 13, 23, 31, 10, 9, 7, 6, 22, 1]
            .into_iter()
            .map(|it| (it, 26))
            .chain([(26, 23)]),
        5_000_000,
    );
    let text = format!(
        "seed = 110610
         topology = {{ kind = 'star', hosts = 32, rate = '200Gbps' }}
         reads = [{{ servers = '23,9,4,18,31,6,7,25,28,0,13,17', clients = '11,8,16,5', count = 4, bytes = '256KiB', every = '300us' }}]
         {flows}"
    );
    assert_held("pfc-only", &text, ReadP99);
}

#[test]
fn one_message_more_can_starve_behind_a_strict_priority() {
    let (_file, flows) = flows(
        [2, 16, 9, 8, 18, 6, 1, 0, 3, 22, 25, 20, 31, 27, 30]
            .into_iter()
            .map(|it| (it, 29))
            .chain([(29, 0)]),
        5_000_000,
    );
    let text = format!(
        "seed = 101618
         topology = {{ kind = 'clos', hosts_per_leaf = 4, leaves = 8, spines = 4, core = 4, pods = 2 }}
         background = [{{ hosts = '28,22,27,30,24,4,20,1,19,12,9,18,29,8,2,13', load = 0.1, duration = '1ms', sizes = [['1kB', 0], ['10kB', 80], ['2MB', 100]] }}]
         priorities = {{ lossless = [3, 4], strict = [4, 6] }}
         {}",
        flows.replace("file =", "priority = 4, file =")
    );
    assert_held("pfc-only", &text, Throughput);
}

#[test]
fn a_congestion_window_can_be_smaller_than_a_step_resolves() {
    let text =
        "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4 }
        training = [{ ranks = 'all', bytes = '4MiB', collective = 'all-to-all' }]
        nic.base_rtt = '100ns'";
    assert_held("hpcc", text, CollectiveTime);
}

#[test]
fn a_read_can_meet_a_checkpoint_that_it_misses_in_the_fluid_model() {
    let hosts = Vec::from_iter((0..32).map(|it| format!("h{it}")));
    let down =
        String::from_iter((0..32).map(|it| format!("{{ a = 'h{it}', b = 's{}' }},", it / 8)));
    let mesh = (0..4).flat_map(|a| (0..a).map(move |b| format!("{{ a = 's{a}', b = 's{b}' }},")));
    let text = format!(
        "seed = 210195
         topology.kind = 'cables'
         topology.rate = '100Gbps'
         topology.devices = [{{ role = 'host', names = {hosts:?} }}, {{ role = 'switch', names = ['s0', 's1', 's2', 's3'] }}]
         topology.cables = [{down}{}]\n",
        String::from_iter(mesh).repeat(4)
    );
    let loads = "training = [{ ranks = '26,1,15,25,24,29,10,0', bytes = '8MiB', iterations = 2, collective = 'reduce', checkpoint = { servers = '2,5,8,9', bytes = '16MiB', blocking = true } }]
        inference = [{ prefill = '23,24,3,6,11,31,14,16', decode = '13,21,17,22,12,8,27,15', model = { name = 'deepseek-v3', layers = 2 }, batch = 16, tokens = 4, layer_time = '100us', count = 8, prompts = [128, 512], every = '300us' }]";
    assert_held("nscc", &(text + loads), ReadP99);
}

#[test]
fn a_new_qp_for_each_message_can_slow_a_job_under_rccc() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        jobs = [{ ranks = '17,24,9,28,13,30,18,2,6,11,14,12,23,5,27,7', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { context = 2, sharding = 'full' }, compute = { forward = '200us' } }]
        nic.qps = 'per-message'";
    assert_held("rccc", text, ExposedCommunication);
}

#[test]
fn a_pause_can_last_until_a_whole_queue_has_drained() {
    let senders = [21, 16, 23, 12, 20, 28, 10, 1, 6, 26, 9, 18, 3, 0, 2, 19];
    let receivers = [6, 26, 19, 19, 19, 19, 19, 19, 19, 19, 19, 19, 19, 19, 19, 1];
    let (_file, flows) = flows(senders.into_iter().zip(receivers), 5_000_000);
    let text = "seed = 300546
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4, rate = '100Gbps' }
        nic.recovery = 'selective-repeat'";
    assert_held("dcqcn", &format!("{text}\n{flows}"), LongestPause);
}

#[test]
fn each_of_many_reads_has_its_own_luck_in_pauses() {
    for (count, every) in [(100, "1592us"), (200, "600us")] {
        let text = format!(
            "seed = 155
             topology = {{ kind = 'star', hosts = 16 }}
             writes = [{{ servers = '9', clients = '10,12,6,8,11,13,4,3,5,0,14,15', count = 12, in_turn = true, bytes = '5MB' }}]
             reads = [{{ servers = '12', clients = '7', count = {count}, bytes = '4kB', every = '{every}' }}]"
        );
        assert_held("pfc-only", &text, ReadP99);
    }
}

#[test]
fn the_ranks_of_a_job_can_begin_their_checkpoint_at_other_times() {
    let text = "seed = 410502
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '400Gbps' }
        reads = [{ servers = '20,3,6,18,10,1,5,27,28,2,13,26', clients = '4', count = 4, bytes = '1MiB' }]
        training = [{ ranks = '1,23,12,30,17,31,16,18', bytes = '16MiB', iterations = 4, collective = 'all-to-all', compute = '500us', checkpoint = { servers = '0,2,6,7', bytes = '16MiB', blocking = false } }]";
    assert_held("pfc-only", text, WriteP99);
}

/// Asserts that the figures of both engines for a `metric` are within this `factor` of the packets' figure, and that their
/// intervals hold it.
#[track_caller]
fn assert_right(scheme: &str, text: &str, metric: Metric, factor: f64) {
    let [exact, estimates @ ..] =
        [&[], FLUID, SAMPLED].map(|it| run_under(scheme, text, it).metrics.get(metric).unwrap());
    let are_right = estimates.iter().all(|it| (exact / factor..=exact * factor).contains(it));
    assert!(are_right, "{metric}: {estimates:?} for {exact}");
    assert_held(scheme, text, metric);
}

const SMALL_CLOS: &str =
    "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '100Gbps' }";

#[test]
fn repeated_incasts_under_hpcc_starve_the_senders_at_the_receivers_leaf() {
    let text = format!(
        "seed = 860269
        {SMALL_CLOS}
        reads = [{{ servers = '24,26,23,27,11,19,18,22,5,1,20,4', clients = '6', count = 4, bytes = '64KiB', within = '2ms' }}]
        switch.xon_offset = '200kB'"
    );
    for metric in [ReadP99, SlowdownP99] {
        assert_right("hpcc", &text, metric, 1.2);
    }
}

#[test]
fn under_pint_those_senders_do_not_recover_between_the_incasts() {
    let text = format!(
        "seed = 860597
        {SMALL_CLOS}
        reads = [{{ servers = '15,3,7,16,13,9,22,27,10,30,31,25', clients = '5,0', count = 12, bytes = '64KiB', within = '2ms' }}]
        nic = {{ recovery = 'selective-repeat', path_selection = 'oblivious' }}"
    );
    for metric in [ReadP99, SlowdownP99] {
        assert_right("hpcc-pint", &text, metric, 1.2);
    }
}

#[test]
fn the_ranks_of_an_all_to_all_under_rccc_drift_apart_and_then_fill_a_buffer() {
    let text = "seed = 860050
        topology = { kind = 'multi-plane', rate = '200Gbps', servers_per_leaf = 8, oversubscription = 2 }
        servers = { count = 16, gpus = 2 }
        storage = { hosts = 8, attach = 'own-network' }
        training = [{ ranks = '0-15', bytes = '16MiB', iterations = 2, collective = 'all-to-all', compute = '500us' }]
        pfc.reaction = '3us'
        nic.qps = 4
        nccl.proto = 'simple'";
    // Packet runs whose switches differ by 1 ns have peaks that differ by a factor of 1.65.
    assert_right("rccc", text, PeakBuffer, 1.65);
    assert_right("rccc", text, CollectiveTime, 1.1);
}

#[test]
fn packets_test_the_drops_of_the_fluid_model_at_a_queue_that_nearly_fills() {
    let text = "seed = 860550
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, rate = '100Gbps' }
        reads = [{ servers = '2,14,5,18,23,0,30,6,4,1,28,31', clients = '25,16,9,26', count = 12, bytes = '64KiB', every = '2ms' }]
        training = [{ ranks = '5,24,0,30,23,15,8,26', bytes = '16MiB', iterations = 2, checkpoint = { servers = '3,6,7,9', bytes = '16MiB', blocking = false }, priority = 4 }]
        switch.buffer = '3MB'
        requirements = { overflow = 'none', write_p99 = 'under 2ms', write_p50 = 'under 2ms' }";
    let runs = [&[], FLUID, SAMPLED].map(|it| run_under("timely", text, it));
    let [exact, fluid, sampled] = runs.each_ref().map(|it| it.metrics.get(Overflow).unwrap());
    assert!(exact == 0.0 && fluid > 0.0 && sampled == 0.0, "{exact}, {fluid} and {sampled}");
    assert_eq!(interval(&runs[2], Overflow)[0], 0.0);
}

const STAR: &str = "topology = { kind = 'star', hosts = 32, rate = '100Gbps' }";

#[test]
fn the_turns_of_grants_move_the_slices_of_a_broadcast_apart() {
    let text = format!(
        "seed = 970372
        {STAR}
        training = [{{ ranks = '0,11,14,19,13,20,4,9,16,2,31,27,24,26,23,5', bytes = '16MiB', iterations = 4, collective = 'broadcast' }}]
        nic.qps = 4"
    );
    assert_right("credit", &text, CollectiveTime, 1.15);
}

#[test]
fn a_small_ring_on_long_cables_lives_on_the_unasked_grants_of_rccc() {
    let text = "topology = { kind = 'star', hosts = 32, rate = '100Gbps', delay = '5us' }
        training = [{ ranks = 16, bytes = '2MiB', iterations = 4, collective = 'all-reduce' }]";
    assert_right("rccc", text, CollectiveTime, 1.1);
}

#[test]
fn a_message_can_be_acknowledged_within_its_step() {
    // The second is the last step before the run can be cut.
    for start_ns in [0, 99_500] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("flows.csv");
        std::fs::write(&path, format!("src,dst,bytes,start_ns\n0,1,30,{start_ns}\n")).unwrap();
        let text = format!(
            "profile = 'ideal'
            topology = {{ kind = 'star', hosts = 4, rate = '400Gbps', length = '3m' }}
            flows = [{{ file = '{}' }}]",
            path.display()
        );
        assert_right("dcqcn-window", &text, SlowdownP99, 1.1);
    }
}

#[test]
fn two_jobs_take_turns_on_the_qps_that_they_share() {
    let hosts = Vec::from_iter((0..32).map(|it| format!("h{it}")));
    let down =
        String::from_iter((0..32).map(|it| format!("{{ a = 'h{it}', b = 's{}' }},", it / 8)));
    let text = format!(
        "seed = 971212
        topology.kind = 'cables'
        topology.rate = '25Gbps'
        topology.length = '3m'
        topology.devices = [{{ role = 'host', names = {hosts:?} }}, {{ role = 'switch', names = ['s0', 's1', 's2', 's3'] }}]
        topology.cables = [{down}{{ a = 's0', b = 's1' }}, {{ a = 's1', b = 's2' }}, {{ a = 's2', b = 's3' }}]\n"
    );
    let loads = "jobs = [{ ranks = '10,1,9,27,20,29,11,31,16,2,6,4,14,24,21,26', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256, experts = 16, experts_per_token = 2, expert_parameters = 3e6 }, parallelism = { expert = 8, sharding = 'none' }, compute = { forward = '10us' }, iterations = 2 }]
        training = [{ ranks = '13,9,30,3,24,28,5,18,27,10,29,14,19,17,7,0', bytes = '8MiB', iterations = 4, collective = 'all-to-all' }]
        nccl.p2p_net_chunksize = '16KiB'
        switch.buffer = '8MB'
        load_scale = 2";
    assert_right("dctcp", &(text + loads), CollectiveTime, 1.2);
}

/// The all-to-all still waits for the large units that the ring has posted before it, which the factors allow for.
#[test]
fn a_ring_does_not_starve_an_all_to_all_on_the_qps_that_they_share() {
    // The second ring has many slices in a unit.
    for (last, of_ring, bytes, factor) in
        [(3, "512MiB", "32MiB", 1.25), (63, "128MiB", "8MiB", 3.0)]
    {
        let text = format!(
            "topology = {{ kind = 'star', hosts = {hosts}, rate = '100Gbps' }}
            nccl.p2p_net_chunksize = '16KiB'
            training = [
                {{ tag = 'ring', ranks = '0-{last}', bytes = '{of_ring}', iterations = 1 }},
                {{ tag = 'experts', ranks = '0-3', bytes = '{bytes}', iterations = 1, collective = 'all-to-all', start = '1ms' }},
            ]",
            hosts = last + 1
        );
        let key = MetricKey::of_load("experts", CollectiveTime);
        let runs = [&[], FLUID].map(|it| run_under("dcqcn", &text, it));
        let [exact, fluid] = runs.each_ref().map(|it| it.metrics.get(key.clone()).unwrap());
        assert!((exact / factor..=exact * factor).contains(&fluid), "{fluid} for {exact}");
        let [low, high] = interval(&runs[1], key);
        assert!((low..=high).contains(&exact), "{low} to {high} for {exact}");
        let [low, _] = interval(&runs[1], MetricKey::of_load("ring", CollectiveTime));
        assert!(low > 0.0);
    }
}

/// This is an expected failure. When a case is within its factor, move it to the test above.
#[test]
fn a_ring_still_holds_up_an_all_to_all_with_the_usual_chunks_by_over_a_quarter() {
    for (hosts, bytes) in [(2, "16MiB"), (4, "32MiB")] {
        let text = format!(
            "topology = {{ kind = 'star', hosts = {hosts}, rate = '100Gbps' }}
            training = [
                {{ tag = 'ring', ranks = 'all', bytes = '512MiB', iterations = 1 }},
                {{ tag = 'experts', ranks = 'all', bytes = '{bytes}', iterations = 1, collective = 'all-to-all', start = '1ms' }},
            ]"
        );
        let key = MetricKey::of_load("experts", CollectiveTime);
        let [exact, fluid] =
            [&[], FLUID].map(|it| run_under("dcqcn", &text, it).metrics.get(&key).unwrap());
        assert!((1.25..1.7).contains(&(fluid / exact)), "{fluid} for {exact}");
    }
}

#[test]
fn the_part_of_a_read_in_a_window_does_not_have_the_share_of_the_whole() {
    let text = "seed = 971260
        topology = { kind = 'rail-only', rate = '200Gbps', servers_per_leaf = 4 }
        servers = { count = 8, gpus = 4, domain = 8 }
        storage = { hosts = 8, attach = 'own-network' }
        reads = [{ servers = 'storage', clients = '0,1', count = 12, bytes = '1MiB', within = '2ms' }]
        nic.qps = 4
        requirements = { paused_share = 'under 23%', read_p50 = 'under 7.7ms', read_p99 = 'under 9.7ms' }";
    assert_right("hpcc", text, PausedShare, 1.25);
}

#[test]
fn senders_under_hpcc_drift_apart_for_a_round_trip() {
    let text = format!(
        "seed = 971275
        {STAR}
        jobs = [{{ ranks = '8,6,31,15,13,22,4,16,26,14,1,7,9,27,0,28', model = {{ parameters = 4e6, layers = 4, hidden = 512, sequence = 256, experts = 16, experts_per_token = 2, expert_parameters = 3e6 }}, parallelism = {{ expert = 8, sharding = 'optimiser' }}, compute = {{ forward = '10us' }}, iterations = 1 }}]
        switch.preset = 'tomahawk-5'
        nic.recovery = 'selective-repeat'"
    );
    assert_held("hpcc", &text, PeakBuffer);
    let peak = |sets: &[&str]| run_under("hpcc", &text, sets).metrics.get(PeakBuffer).unwrap();
    let packets = [699, 700, 701].map(|ns| peak(&[&format!("switch.latency={ns}ns")]));
    let sampled = peak(SAMPLED);
    let is_near = |exact: &f64| (0.5..=2.0).contains(&(sampled / exact));
    assert!(packets.iter().any(is_near), "{sampled} for {packets:?}");
    // A read between two other hosts makes the steps shorter than a round trip.
    let read = "reads = [{ servers = '2', clients = '3', count = 1, bytes = '4kB' }]";
    assert_held("hpcc", &format!("{text}\n{read}"), PeakBuffer);
}

#[test]
fn a_small_read_ends_when_the_long_message_ahead_of_it_does() {
    let text = "seed = 985065
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '100Gbps' }
        background = [{ hosts = '5,17,31,2,16,19,6,28,20,0,26,25,27,21,12,9', load = 0.6, duration = '1ms', pairs = false, bytes = '2MB' }]
        reads = [{ servers = '26,21,19,15,25,27,13,4,22,16,7,6', clients = '24,14,31,2', count = 1, bytes = '4kB', within = '2ms' }]
        nic = { rto = '10ms', timeout_action = 'probe' }
        requirements.read_max = 'under 49us'";
    assert_held("hpcc-pint", text, ReadMax);
}

#[test]
fn the_pauses_that_a_window_inherits_set_no_lower_end_for_the_share_of_a_job() {
    let text = "seed = 745
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 6, spines = 3, leaf_uplinks = 3, rate = '100Gbps' }
        switch.buffer = '16MB'
        watchdog.bound = '100ms'
        reads = [{ servers = '19,1,3,9,12,13,15,17,18,21,8,2,20,11,23', clients = '14', fan_in = 6, zipf = 1.2, bytes = '128KiB', count = 150, within = '4000us' }]
        training = [{ ranks = '15,0,5,19', bytes = '2048KiB', iterations = 2, compute = '2000us' }]
        faults = [{ kind = 'crash', a = 2, at = '1379us', for = '100us' }]
        requirements.training.paused_share = 'under 26%'";
    let key = MetricKey::of_load("training", PausedShare);
    let exact = run_under("dcqcn", text, &[]).metrics.get(key.clone()).unwrap();
    let [low, high] = interval(&run_under("dcqcn", text, SAMPLED), key);
    assert!((low..=high).contains(&exact), "{low} to {high} for {exact}");
}

#[test]
fn a_window_that_repeats_the_pauses_of_the_fluid_model_does_not_confirm_them() {
    for seed in [230, 239, 245, 263] {
        let text = format!(
            "seed = {seed}
             switch.buffer = '3MB'
             topology = {{ kind = 'clos', hosts_per_leaf = 16, leaves = 10, spines = 2, leaf_uplinks = 4, rate = '25Gbps' }}
             training = [{{ ranks = '36,15,45,33,10,20,13,47', bytes = '8MiB', iterations = 8 }}]
             background = [{{ hosts = '40,7,38,46,16,19,6,1', load = 0.2, duration = '10ms', bytes = '200kB' }}]
             requirements.paused_share = 'under 20%'"
        );
        let [low, high] = interval(&run_under("dcqcn", &text, SAMPLED), PausedShare);
        for ns in [699, 700, 701] {
            let packets = run_under("dcqcn", &text, &[&format!("switch.latency={ns}ns")]);
            let exact = packets.metrics.get(PausedShare).unwrap();
            assert!((low..=high).contains(&exact), "seed {seed}: {low} to {high} for {exact}");
        }
    }
}

#[test]
fn the_pauses_of_a_solo_set_no_lower_end_unless_windows_have_them_too() {
    let text = "seed = 89
        switch.buffer = '6MB'
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 4, rate = '100Gbps' }
        reads = [{ servers = '8,11,27,2,4,13,10,6', clients = '0', count = 30, bytes = '128KiB', within = '2ms' }]
        training = [{ ranks = '4,13,15,2,12,26,8,23', bytes = '4MiB', iterations = 6, collective = 'all-to-all' }]
        requirements.paused_share = 'under 20%'";
    assert_held("dcqcn", text, PausedShare);
}

/// Asserts that the fluid model's figure for a `metric` is within a `factor` of the packets'.
#[track_caller]
fn assert_near(scheme: &str, text: &str, metric: Metric, factor: f64) {
    let [packets, fluid] =
        [&[], FLUID].map(|it| run_under(scheme, text, it).metrics.get(metric).unwrap());
    assert!((1.0 / factor..factor).contains(&(fluid / packets)), "{fluid} for {packets}");
}

#[test]
fn a_deep_cut_under_hpcc_repaces_one_packet_and_not_a_whole_step() {
    let text = "seed = 7001
        servers = { count = 32, gpus = 8, gpu = 'b200' }
        storage = { hosts = 32, attach = 'own-leaves' }
        switch.preset = 'tomahawk-6'
        fluid_steps = 'long'
        topology = { kind = 'rail-optimised', oversubscription = 2, rate = '800Gbps', servers_per_leaf = 8, host_leaf.length = '10m', leaf_spine.length = '30m-80m' }
        reads = [{ tag = 'loader', servers = 'storage', clients = 32, zipf = 0.8, fan_in = 32, bytes = '1024KiB', count = 100, within = '100ms' }]";
    assert_near("hpcc", text, ReadMax, 1.3);
}

#[test]
fn a_slow_receiver_grants_no_more_unasked_than_it_takes_in() {
    let text = "topology = { kind = 'star', hosts = 4, rate = '400Gbps' }
        reads = [{ servers = '1', clients = '0', bytes = '5MB' }]
        nic.slow_receivers = [{ hosts = '0', rate = '10Gbps' }]";
    assert_near("rccc", text, PeakQueue, 1.25);
}

#[test]
fn the_median_slowdown_of_a_job_may_lie_between_its_slow_receivers_and_the_others() {
    let text = "seed = 2270028
        topology = { kind = 'multi-plane', rate = '200Gbps', servers_per_leaf = 8 }
        servers = { count = 16, gpus = 2, nics = 1 }
        storage = { hosts = 8, attach = 'shared-leaves' }
        jobs = [{ ranks = '0-15', model = { parameters = 4e6, layers = 4, hidden = 512, sequence = 256 }, parallelism = { sharding = 'optimiser' }, compute = { forward = '10us' }, iterations = 1 }]
        nic.slow_receivers = [{ hosts = '0-7', rate = '20Gbps' }]";
    assert_held("swift", text, SlowdownP50);
}

#[test]
fn all_to_alls_back_to_back_are_not_like_those_of_the_halls() {
    let text = "seed = 2
        servers = { count = 32, gpus = 8 }
        topology = { kind = 'multi-plane', planes = 2, rate = '400Gbps', servers_per_leaf = 8, oversubscription = 2 }
        training = [{ ranks = 64, placement = 'random', collective = 'all-to-all', bytes = '64MiB', iterations = 6 }]";
    assert_held("dcqcn", text, BusBandwidth);
}

#[test]
fn full_coverage_allows_for_an_overflow_that_only_a_drift_has_hidden() {
    // The last gather meets the read only with packets. The background gives the run enough traffic for several spans.
    let text = "topology = { kind = 'star', hosts = 48 }
        training = [{ ranks = '0-7', collective = 'gather', bytes = '8MiB', iterations = 30, compute = '2ms' }]
        reads = [{ servers = '8-23', clients = '0', bytes = '290KiB', start = '81900us' }]
        background = [{ hosts = '24-47', load = 0.5, duration = '85ms', bytes = '256kB' }]
        switch.queue_limit = '4.7MB'
        priorities.lossless = []";
    let packets = run_under("dcqcn", text, &[]);
    let full = run_under("dcqcn", text, &["engine=sampled", "coverage=100%"]);
    assert!(full.summary.seams().len() > 1 && packets.metrics.get(Overflow) > Some(0.0));
    for metric in [Overflow, ReadP99] {
        let (figure, [low, high]) = (packets.metrics.get(metric).unwrap(), interval(&full, metric));
        assert!((low..=high).contains(&figure), "{metric:?}: {low} to {high} for {figure}");
    }
}

#[test]
fn full_coverage_allows_for_bit_errors_that_no_span_drew() {
    let text = "seed = 147738
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '25Gbps' }
        nic.rto = '4ms'
        jobs = [{ ranks = '9,17,1,12,11,22,31,30,0,8,4,13,26,7,5,21', model = { parameters = 4000000.0, layers = 4, hidden = 512, sequence = 256, experts = 16, experts_per_token = 2, expert_parameters = 3000000.0 }, parallelism = { expert = 8 }, routing = { imbalance = 3 }, compute = { forward = '7ms' }, iterations = 4 }]
        writes = [{ servers = '3,29,9', clients = '24,20,23,2,6,15,19,16', count = 16, bytes = '4MiB', within = '70ms' }]
        reads = [{ servers = '11,22,31,30,0,8,4,13,26,7,5,21,24,20,23,2,6,15,19,16', clients = '14,18', count = 30, bytes = '512KiB', within = '70ms' }]
        nic.send_latency = '3us'
        nic.receive_latency = '3us'
        nic.reaction = '10us'
        nic.recovery = 'selective-repeat'
        faults = [{ kind = 'bit_errors', a = 'leaf-0', b = 'spine-0', ber = 1e-09, at = '63003us' }]
        span = '20ms'";
    // Whether the spans draw an error depends on every detail of the fluid model's state.
    let mut runs = (147738..147758).map(|seed| {
        let seed = &format!("seed={seed}");
        let drops = run_under("dcqcn", text, &[seed]).metrics.get(Drops).unwrap();
        (drops, run_under("dcqcn", text, &[seed, "engine=sampled", "coverage=100%"]))
    });
    let (drops, full) =
        runs.find(|(drops, full)| *drops > 0.0 && full.metrics.get(Drops) == Some(0.0)).unwrap();
    assert!(interval(&full, Drops)[1] >= drops);
}

#[test]
fn trimmed_headers_can_overflow_a_switch() {
    let text = "seed = 1600700
        profile = 'hpcc-ns3'
        topology = { kind = 'star', hosts = 32, rate = '200Gbps' }
        reads = [{ servers = '19,10,4,16,9,12,20,24,28,15,1,18', clients = '23,6', count = 4, bytes = '1MiB', within = '2ms' }]
        priorities.lossless = []
        nic.recovery = 'selective-repeat'
        switch.trimming.enabled = true";
    assert!(run_under("dcqcn", text, &[]).metrics.get(Overflow) > Some(0.0));
    assert_held("dcqcn", text, Overflow);
}

/// Returns a scenario in which four ranks of an all-to-all answer so many small `reads` of a fifth.
fn reads_from_ranks(reads: u32) -> String {
    format!(
        "topology = {{ kind = 'star', hosts = 20 }}
         reads = [{{ tag = 'small', servers = '1-4', clients = '0', count = {reads}, bytes = '4kB', within = '3ms' }}]
         training = [{{ ranks = '0-15', bytes = '64MiB', collective = 'all-to-all' }}]"
    )
}

#[test]
fn reads_that_need_about_the_share_of_their_qps_can_lack_the_backlog_of_the_fluid_model() {
    for reads in [400, 500, 600] {
        assert_held("nscc", &reads_from_ranks(reads), ReadP50);
    }
}

#[test]
fn reads_that_need_about_the_share_of_their_qps_can_have_a_backlog_that_the_fluid_model_lacks() {
    for reads in [400, 500] {
        assert_held("hpcc", &reads_from_ranks(reads), ReadP50);
    }
}

#[test]
fn small_reads_can_find_room_at_a_port_that_the_fluid_model_fills() {
    let text = "topology = { kind = 'star', hosts = 18 }
        training = [{ ranks = '0-16', bytes = '128MiB', collective = 'all-to-all' }]
        reads = [{ servers = '0', clients = '17', bytes = '256B', count = 2000, within = '4ms' }]";
    for scheme in ["hpcc", "powertcp", "rccc"] {
        assert_held(scheme, text, ReadP50);
    }
}

/// Asserts that the intervals of both engines hold a `percentile` of the slowdowns that the load `small` has with packets.
#[track_caller]
fn assert_slowdown_held(scheme: &str, text: &str, percentile: Metric) {
    let key = MetricKey::of_load("small", percentile);
    let figure = run_under(scheme, text, &[]).metrics.get(&key).unwrap();
    for engine in [FLUID, SAMPLED] {
        let [low, high] = interval(&run_under(scheme, text, engine), key.clone());
        assert!((low..=high).contains(&figure), "{engine:?}: {low} to {high} for {figure}");
    }
}

#[test]
fn slowdowns_of_small_reads_beside_an_all_to_all_are_those_of_a_port_with_room() {
    let text = "topology = { kind = 'star', hosts = 18 }
        training = [{ ranks = '0-16', bytes = '128MiB', collective = 'all-to-all' }]
        reads = [{ tag = 'small', servers = '0', clients = '17', bytes = '256B', count = 2000, within = '4ms' }]";
    for scheme in ["hpcc", "powertcp"] {
        assert_slowdown_held(scheme, text, SlowdownP50);
    }
}

#[test]
fn short_reads_beside_a_round_build_no_backlog() {
    let text = "fluid_steps = 'long'
        topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4 }
        writes = [{ tag = 'bulk', clients = '0', servers = '1-4', stripes = 4, bytes = '32MiB' }]
        reads = [{ tag = 'small', servers = '0', clients = '20-23', bytes = '2048B', count = 4102, within = '2688us' }]";
    assert_slowdown_held("dcqcn", text, SlowdownP50);
}

#[test]
fn slowdowns_of_reads_allow_for_the_backlogs_that_their_times_do() {
    assert_slowdown_held("nscc", &reads_from_ranks(500), SlowdownP50);
    assert_slowdown_held("hpcc", &reads_from_ranks(450), SlowdownP99);
}
