use fabric_measure::units::*;
use fabric_measure::{Metric, SizeClass};
use fabric_records::{LoadKind, MessageRow, Outcome, Tier};

use crate::folders::*;

#[test]
fn a_read_lasts_from_its_first_start_to_its_last_delivery() {
    // Three ids a read, of which two are used. Ids 9 and 19 lie just outside the load.
    let reads = [(10, 100, 400), (11, 200, 900), (13, 0, 50), (14, 10, 40), (16, 500, 800)];
    let others = [(9, 0, 90_000), (19, 0, 90_000)];
    let messages = reads.into_iter().chain(others).map(|(id, from, to)| delivered(id, from, to));
    let variant = Folder::new("a").load(LoadKind::Reads, 10, 3, 3).messages(messages).variant();

    let time = variant.traffic.read_time;
    assert_eq!(Vec::from_iter(time.iter()), [Nanos(50.0), Nanos(300.0), Nanos(800.0)]);
    assert_eq!(time.percentile(50.0), Some(Nanos(300.0)));
    assert_eq!(time.percentile(99.0), Some(Nanos(800.0)));
}

#[test]
fn reads_that_failed_or_never_began_are_infinitely_slow() {
    let messages = [delivered(0, 0, 10), delivered(2, 0, 10), undelivered(3, 0, Outcome::Failed)];
    let folder = Folder::new("a").incomplete("deadlock").load(LoadKind::Reads, 0, 3, 2);

    let time = folder.messages(messages).variant().traffic.read_time;
    assert_eq!(Vec::from_iter(time.iter()), [Nanos(10.0), Nanos::NEVER, Nanos::NEVER]);
}

#[test]
fn a_collective_is_measured_over_every_iteration_of_every_job() {
    let first_job = [delivered(0, 0, 400), delivered(1, 400, 1_000), delivered(2, 5_000, 8_000)];
    let folder = Folder::new("a").load(all_reduce(), 4, 1, 2).load(all_reduce(), 0, 2, 2);
    let variant = folder.messages(first_job).messages([delivered(4, 0, 2_000)]).variant();

    // 9,000 bytes in 1,000, 3,000 and 2,000 ns are 9, 3 and 4.5 GB/s, and together 4.5.
    let collective = &variant.traffic.collectives.values().next().unwrap()[&6_000];
    assert_eq!(collective.time.mean(), Some(Nanos(2_000.0)));
    assert_eq!(collective.time.max(), Some(Nanos(3_000.0)));
    assert_eq!(collective.overall_bus_bandwidth(6_000), Some(GigabytesPerSecond(4.5)));
    assert_eq!(collective.bus_bandwidth.min(), Some(GigabytesPerSecond(3.0)));
    assert!(variant.traffic.throughput.is_empty());
}

#[test]
fn the_99th_percentile_is_never_once_more_than_one_in_a_hundred_is_lost() {
    let p99_with = |lost: u64| {
        // Message `id` is acknowledged after 100 × (id + 1) ns: a slowdown of id + 1.
        let message = |id| match id < 100 - lost {
            true => delivered(id, 0, 100 * id),
            false => undelivered(id, 0, Outcome::Unfinished),
        };
        let variant = Folder::new("a").messages((0..100).map(message)).variant();
        variant.traffic.slowdown[&SizeClass::UpTo10kB].percentile(99.0).unwrap().to_string()
    };

    assert_eq!(p99_with(1), "99×");
    assert_eq!(p99_with(2), "never");
}

#[test]
fn a_size_class_includes_its_upper_edge() {
    let sizes = [10_000, 10_001, 100_000, 100_001, 500_000, 1_000_000, 1_000_001];
    let messages = sizes.map(|bytes| MessageRow { bytes, ..delivered(bytes, 0, 0) });
    let slowdown = Folder::new("a").messages(messages).variant().traffic.slowdown;

    assert_eq!(Vec::from_iter(slowdown.values().map(|class| class.iter().len())), [1, 2, 3, 1]);
}

#[test]
fn fairness_is_jains_index_within_each_read() {
    // Throughputs of 4 and 2 give 36 / (2 × 20); one message of two getting through gives a half.
    let uneven = [delivered(0, 0, 250), delivered(1, 0, 500)];
    let starved = [delivered(2, 0, 250), undelivered(3, 0, Outcome::Failed)];
    let folder = Folder::new("a").load(LoadKind::Reads, 0, 2, 2).messages(uneven).messages(starved);

    assert_eq!(
        Vec::from_iter(folder.variant().traffic.fairness.iter()),
        [Fairness(0.5), Fairness(0.9)]
    );
}

#[test]
fn in_a_flow_file_eight_senders_that_start_together_for_one_host_are_an_incast() {
    let incast = (0..8).map(|id| delivered(id, 0, if id < 4 { 250 } else { 500 }));
    let seven_senders =
        (10..18).map(|id| MessageRow { src: id.max(11) as u32, ..delivered(id, 5, 9) });
    let elsewhere = MessageRow { dst: 50, ..delivered(20, 5, 9) };
    let folder = Folder::new("a").load(LoadKind::Flows, 0, 0, 0).messages(incast);

    let fairness = folder.messages(seven_senders).messages([elsewhere]).variant().traffic.fairness;
    assert_eq!(Vec::from_iter(fairness.iter()), [Fairness(0.9)]);
}

#[test]
fn throughput_counts_overlapping_messages_once_and_idle_time_not_at_all() {
    let on_one_connection = |message| MessageRow { src: 1, connection: Some(0), ..message };
    // Outstanding over 0-600, 100-300, 500-1,000 and 5,000-5,500: busy for 1,500 ns.
    let times = [(0, 500), (100, 200), (500, 900), (5_000, 5_400)];
    let busy = times.map(|(from, to)| on_one_connection(delivered(from, from, to)));
    // Another connection is stuck for the last 500 ns of the run.
    let stuck = undelivered(7, 99_500, Outcome::Unfinished);
    let variant = Folder::new("a").messages(busy).messages([stuck]).variant();

    // 32,000 bits in 2,000 ns.
    assert_eq!(variant.traffic.throughput["bystander"].rate(), GigabitsPerSecond(16.0));
}

#[test]
fn the_first_port_to_reach_the_limit_need_not_be_the_fastest() {
    let congestion = Folder::new("a").filled(9_000, 600).filled(2_000, 800).variant().congestion;

    assert_eq!(congestion.ports_at_limit, 2);
    assert_eq!(congestion.first_at_limit.unwrap().fill, Some(Nanos(800.0)));
    assert_eq!(congestion.fastest_fill, Some(Nanos(600.0)));
}

#[test]
fn peak_queue_and_buffer_are_those_of_switches() {
    let congestion = Folder::new("a").variant().congestion;

    assert_eq!(congestion.peak_queue, Bytes(50_000.0));
    assert_eq!(congestion.peak_buffer.unwrap().used, Bytes(3_000_000.0));
}

#[test]
fn seeds_pool_into_their_schemes_column() {
    let read = |scheme, ns| {
        Folder::new(scheme).load(LoadKind::Reads, 0, 1, 1).messages([delivered(0, 0, ns)])
    };
    let first = read("z", 700).paused(HOST, 900, 10).paused(LEAF, 800, 40);
    let comparison = compare([first, read("a", 1), read("z", 300).paused(HOST, 500, 20)]);

    let [z, a] = &comparison.variants[..] else { panic!("two schemes make two columns") };
    assert_eq!([&z.scheme, &a.scheme], ["z", "a"]);
    assert_eq!(Vec::from_iter(z.traffic.read_time.iter()), [Nanos(300.0), Nanos(700.0)]);
    assert_eq!(
        z.congestion.paused_by_tier,
        [(Tier::Host, Nanos(30.0)), (Tier::Leaf, Nanos(40.0))].into()
    );
    assert_eq!(z.congestion.first_pause, Some(Nanos(500.0)));
    assert_eq!(z.congestion.longest_pause, Nanos(40.0));
}

#[test]
fn the_share_paused_is_that_of_the_worst_operation_whatever_else_crosses_the_port() {
    const MS: u64 = 1_000_000;
    // `delivered` acknowledges a message 100 ns after its delivery.
    let sent = |id, start_ns, for_ns| MessageRow {
        src: HOST,
        dst: 50,
        ..delivered(id, start_ns, start_ns + for_ns - 100)
    };
    let share =
        |folder: Folder| folder.variant().seeds[0].metrics.get(Metric::PausedShare).unwrap();
    let half_paused = || Folder::new("a").messages([sent(0, 0, 4 * MS)]).paused(HOST, 0, 2 * MS);

    assert_eq!(share(half_paused()), 0.5);
    assert_eq!(share(half_paused().messages([sent(1, 5 * MS, 900 * MS)])), 0.5);
    assert_eq!(share(half_paused().messages([sent(1, 0, 900 * MS)])), 0.5);
    // Pauses that overlap count once.
    assert_eq!(share(half_paused().paused(HOST, MS, 2 * MS)), 0.75);
    // A message of a read counts for as long as the whole read lasts.
    let read = half_paused().load(LoadKind::Reads, 0, 1, 2).messages([sent(1, 0, 8 * MS)]);
    assert_eq!(share(read), 0.25);

    // A tiny message is measured over a millisecond, but only if it met a pause itself.
    let tiny = || Folder::new("a").messages([sent(0, 0, 2_000)]);
    assert_eq!(share(tiny().paused(HOST, 0, 2_000)), 0.002);
    assert_eq!(share(tiny().paused(HOST, 3_000, MS)), 0.0);

    let failed = MessageRow {
        src: HOST,
        connection: Some(0),
        sequence: Some(0),
        ..undelivered(0, 0, Outcome::Failed)
    };
    let stuck = Folder::new("a").messages([failed]).paused(HOST, MS, 3 * MS);
    assert_eq!(share(stuck.paused(HOST, 900 * MS, MS)), 0.75);
}

#[test]
fn in_a_folder_that_does_not_number_its_jobs_a_job_goes_on_while_its_sizes_grow() {
    let of_size = |bytes| LoadKind::Collective {
        name: "all-reduce".into(),
        algorithm: "ring".into(),
        ranks: 4,
        bytes,
        bus_factor: 1.0,
        nccl: None,
    };
    let sizes = (0..).zip([100, 8_000, 100, 8_000]);
    let folder = sizes.fold(Folder::new("a"), |it, (id, bytes)| it.load(of_size(bytes), id, 1, 1));
    let times = (0..).zip([1_000, 1_000, 1_000, 4_000]).map(|(id, ns)| delivered(id, 0, ns));
    let seed = folder.messages(times).variant().seeds.remove(0);

    assert_eq!(seed.metrics.get(Metric::BusBandwidth), Some(2.0));
    let part = seed.sources[&Metric::BusBandwidth.into()].part.as_deref();
    assert_eq!(part, Some("job 2 of load, the ring all-reduce on 4 ranks"));
}
