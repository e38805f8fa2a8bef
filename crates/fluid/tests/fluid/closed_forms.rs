//! Cases whose answers can be worked out.

use fabric_fluid::Fluid;
use fabric_model::ids::NodeId;
use fabric_model::topology::Paths;
use fabric_model::units::Bytes;

use crate::harness::{Figures, TRIMMED, assert_near, experiment, fluid, micros};

/// The microseconds that 1 MB takes at 100 Gb/s, with its headers.
const MEGABYTE: f64 = 80.0 * 4178.0 / 4096.0;

/// Host 0 of a star reads so many `bytes` from each of so many `senders`.
fn incast(senders: u32, bytes: u64) -> String {
    format!(
        "topology = {{ kind = 'star', hosts = {} }}
         reads = [{{ tag = 'read', servers = '1-{senders}', clients = '0', fan_in = {senders}, \
                     bytes = '{bytes}B', count = 1, within = '0us' }}]\n",
        senders + 1
    )
}

fn figures(text: &str, scheme: &str, sets: &[&str]) -> Figures {
    let experiment = experiment(text, scheme, sets);
    Figures::of(&experiment, &fluid(&experiment))
}

#[test]
fn a_lone_message_takes_the_ideal_time() {
    for bytes in [64, 4096, 40_960, 10_000_000] {
        let fabric = experiment(&incast(1, bytes), "dcqcn", &[]).fabric;
        let path = Paths::new(&fabric.topology).between(NodeId(1), NodeId(0));
        let ideal = micros(fabric.latency().ideal_completion_time(&path, Bytes(bytes)));
        assert_near(figures(&incast(1, bytes), "dcqcn", &[]).loads["read"].longest, ideal, 0.002);
    }
}

#[test]
fn pauses_keep_the_link_of_an_incast_full_and_its_queue_at_the_thresholds() {
    let fabric = experiment(&incast(16, 8_000_000), "pfc-only", &[]).fabric;
    let figures = figures(&incast(16, 8_000_000), "pfc-only", &[]);
    assert_near(figures.loads["read"].longest, 128.0 * MEGABYTE, 0.005);
    assert_near(figures.peak_queue as f64, fabric.max_queue_depth(NodeId(17)).as_f64(), 0.25);
    assert!(figures.paused > 0.0 && figures.lost_packets == 0);
}

#[test]
fn a_slow_receiver_sets_the_pace_and_pauses_its_link() {
    let text = incast(1, 10_000_000) + "nic.slow_receivers = [{ hosts = '0', rate = '25Gbps' }]";
    let figures = figures(&text, "pfc-only", &[]);
    assert_near(figures.loads["read"].longest, 40.0 * MEGABYTE, 0.01);
    assert!(figures.paused > 25.0 * MEGABYTE);
}

#[test]
fn lost_bytes_are_sent_again() {
    let lossy = ["priorities.lossless=[]", "switch.queue_limit=300kB", "nic.rto=1ms"];
    let selective = [&lossy[..], &["nic.recovery=selective-repeat"]].concat();
    for sets in [&lossy[..], &selective, TRIMMED] {
        let figures = figures(&incast(16, 1_000_000), "dctcp", sets);
        assert!(figures.lost_packets > 0 && figures.paused == 0.0 && figures.peak_queue <= 300_000);
        assert_eq!((figures.loads["read"].bytes / 1_000_000, figures.failed_messages), (16, 0));
        assert!(figures.loads["read"].longest > 16.0 * MEGABYTE);
    }
}

#[test]
fn a_message_waits_out_a_cut_link_until_a_timeout_and_fails_if_the_link_stays_down() {
    let cut = |rest| {
        let fault =
            format!("faults = [{{ kind = 'link_down', a = 0, b = 2, at = '400us' {rest} }}]");
        figures(&(incast(1, 10_000_000) + &fault), "dcqcn", &["nic.rto=2ms"])
    };
    assert_near(cut(", for = '3ms'").loads["read"].longest, 4000.0 + 10.0 * MEGABYTE, 0.01);
    assert_eq!(cut("").failed_messages, 1);
}

#[test]
fn what_is_not_modelled_is_refused_by_name() {
    let text = incast(2, 1000) + "faults = [{ kind = 'pause_storm', a = 0, at = '1us' }]";
    let refusal = Fluid::new(&experiment(&text, "dcqcn", &[])).err().unwrap();
    assert!(refusal.problem.contains("pause_storm"), "{refusal:?}");
    for key in ["switch.fast_cnp.enabled", "cbfc.enabled"] {
        let text = incast(2, 1000) + &format!("{key} = true");
        assert_eq!(Fluid::new(&experiment(&text, "dcqcn", &[])).err().unwrap().keys, [key]);
    }
}
