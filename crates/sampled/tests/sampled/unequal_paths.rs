//! Faults that leave paths unequal cost an interval its ends, unless windows have measured its load on them.

use fabric_measure::Metric::{BusBandwidth, ReadP99};
use fabric_measure::MetricKey;

use crate::gaps::{FLUID, SAMPLED, interval, run_under};

const SPRAYED: &str = "routing.balance = 'adaptive-packet'\nnic.recovery = 'selective-repeat'\n";

/// Two rings whose ranks are scattered over 144 hosts, and reads beside them.
const LOADS: &str = "seed = 1022
    training = [
      { tag = 'a', ranks = '121,51,39,141,6,99,52,46,79,23,80,76,35,98,133,56,82,36,135,59,15,32,28,45,72,9,5,3,129,69,142,118', bytes = '4MiB', iterations = 4, compute = '6ms', start = '2ms' },
      { tag = 'b', ranks = '53,107,29,54,24,106,25,34,66,20,108,75,128,89,48,33', bytes = '16MiB', iterations = 3, compute = '9ms', start = '2ms' }]
    reads = [{ servers = '50,134,97,94,63,30,8,132,41,83,0,49,13,78,115,58', clients = '1,120,2,111,93,125,62,124,117,102,85,43,126,64,18,37,143,27,86,47,42,114,84,95,91,92,137,127,73,11,105,55', fan_in = 4, bytes = '256KiB', count = 500, within = '28ms', start = '2ms' }]\n";

fn hall(spines: u32, uplinks: u32, faults: &[String]) -> String {
    format!(
        "{LOADS}topology = {{ kind = 'clos', hosts_per_leaf = 24, leaves = 6, spines = {spines}, \
         leaf_uplinks = {uplinks}, rate = '100Gbps' }}\nfaults = [{}]\n",
        faults.join(", ")
    )
}

fn down(leaf: u32, spine: u32) -> String {
    format!("{{ kind = 'link_down', a = 'leaf-{leaf}', b = 'spine-{spine}', at = '0us' }}")
}

fn slow(gbps: u32) -> String {
    format!(
        "{{ kind = 'slow_link', a = 'leaf-5', b = 'spine-1', at = '500us', rate = '{gbps}Gbps' }}"
    )
}

fn key() -> MetricKey {
    MetricKey::of_load("b", BusBandwidth)
}

/// Returns the sampled interval of a ring's bandwidth, and asserts that it holds the figure of packets.
#[track_caller]
fn held(scheme: &str, text: &str) -> [f64; 2] {
    let exact = run_under(scheme, text, &[]).metrics.get(key()).unwrap();
    let ends @ [low, high] = interval(&run_under(scheme, text, SAMPLED), key());
    assert!((low..=high).contains(&exact), "{low} to {high} for {exact}");
    ends
}

fn is_open(scheme: &str, text: &str) -> bool {
    interval(&run_under(scheme, text, FLUID), key()) == [0.0, f64::INFINITY]
}

#[test]
fn a_leaf_that_has_lost_one_of_two_spines_leaves_times_open() {
    let text = hall(2, 24, &[down(5, 1)]) + SPRAYED;
    assert_eq!(held("dcqcn", &text), [0.0, f64::INFINITY]);
    assert!(is_open("dcqcn", &text));
    assert_eq!(interval(&run_under("dcqcn", &text, FLUID), ReadP99), [0.0, f64::INFINITY]);
}

#[test]
fn leaves_of_a_hall_that_have_lost_different_paths_leave_times_open() {
    assert!(is_open("dcqcn", &(hall(3, 24, &[down(5, 1), down(4, 0)]) + SPRAYED)));
}

/// The fluid model has little over half of the bandwidth of packets here, and its windows agree with it.
#[test]
fn windows_do_not_answer_for_a_slow_uplink_of_an_oversubscribed_leaf() {
    held("dcqcn", &(hall(8, 8, &[slow(25)]) + SPRAYED));
    assert!(is_open("dcqcn", &(hall(4, 12, &[slow(25)]) + SPRAYED)));
}

#[test]
fn windows_answer_only_for_the_loads_that_they_have_had() {
    let starts = 3..30;
    let brief = starts.clone().map(|ms| {
        format!("{{ tag = 'at-{ms}', ranks = '136,4', bytes = '4KiB', start = '{ms}ms' }},")
    });
    let text = (hall(8, 24, &[slow(25)]) + SPRAYED)
        .replace("training = [", &format!("training = [{}", String::from_iter(brief)));
    let outcome = run_under(
        "dcqcn",
        &text,
        &[SAMPLED, &["requirements.b.bus_bandwidth=over 1MB/s"]].concat(),
    );
    assert!(interval(&outcome, key())[1].is_finite());
    let windows = &outcome.sampling().windows;
    let is_unseen = |ms: &u64| {
        windows
            .iter()
            .all(|it| it.until_ns < ms * 1_000_000 || it.from_ns > ms * 1_000_000 + 100_000)
    };
    let unseen = Vec::from_iter(starts.filter(is_unseen));
    assert!(!unseen.is_empty());
    for ms in unseen {
        assert_eq!(
            interval(&outcome, MetricKey::of_load(&format!("at-{ms}"), BusBandwidth)),
            [0.0, f64::INFINITY]
        );
    }
}

#[test]
fn under_telemetry_a_slow_link_leaves_times_open() {
    for (spines, uplinks, gbps) in [(8, 24, 25), (4, 24, 25), (8, 8, 25), (8, 24, 10)] {
        assert!(is_open("hpcc", &hall(spines, uplinks, &[slow(gbps)])), "{spines}, {uplinks}");
    }
}
