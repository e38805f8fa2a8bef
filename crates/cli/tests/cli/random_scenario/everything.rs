//! The combined scenarios, with every other setting and every kind of fault drawn on top.
//!
//! A new setting belongs in [`SETTINGS`], or `every_setting_and_fault_is_drawn` fails.

use fabric_model::ids::NodeId;
use fabric_model::schemes::AnyScheme;
use fabric_model::topology::Topology;
use fabric_scenario::Scenario;
use fastrand::Rng;
use toml::Value;

use super::combined::{Draft, write_combined_with, write_on_rails_with_cbfc};
use super::rails::write_on_rails;
use super::{AMPLE_BUFFER_KB, least_from, load_with_limits};
use crate::harness::TestDir;

/// Each is drawn for one scenario in four, and is left out if the scenario is then refused.
const SETTINGS: &[(&str, &[&str])] = &[
    ("until", &["'137us'", "'2ms'", "'60ms'"]),
    ("cbfc.credits", &["33", "66", "200"]),
    ("dependencies.receiver_learns", &["'at-ack'"]),
    ("nccl.algo", &["'ring'", "'tree'"]),
    ("nccl.buffsize", &["'256KiB'"]),
    ("nccl.channel_rules", &["'two-per-nic'"]),
    ("nccl.collapse_in_domain", &["false"]),
    ("nccl.ib_fifo_priority", &["1", "6"]),
    ("nccl.ib_qps_per_connection", &["2", "3"]),
    ("nccl.ib_retry_cnt", &["5"]),
    ("nccl.ib_split_data_on_qps", &["true"]),
    ("nccl.ll128_buffsize", &["'614400B'"]),
    ("nccl.ll128_network_step_latency", &["'3us'"]),
    ("nccl.ll128_start_latency", &["'1us'"]),
    ("nccl.ll_buffsize", &["'64KiB'"]),
    ("nccl.ll_network_step_latency", &["'9us'"]),
    ("nccl.ll_start_latency", &["'0ns'"]),
    ("nccl.max_nchannels", &["1", "3"]),
    ("nccl.min_nchannels", &["2", "5"]),
    ("nccl.nchannels_per_net_peer", &["2"]),
    ("nccl.network_step_latency", &["'3us'"]),
    ("nccl.nvls_enable", &["true"]),
    ("nccl.p2p_net_chunksize", &["'16KiB'"]),
    ("nccl.proto", &["'simple'", "'^ll'"]),
    ("nccl.pxn_disable", &["true"]),
    ("nccl.rto", &["'2ms'"]),
    ("nccl.scale_up_step_latency", &["'2us'"]),
    ("nccl.schedule", &["'ideal'", "'simai'"]),
    ("nccl.simple_network_step_latency", &["'4us'"]),
    ("nccl.simple_start_latency", &["'20us'"]),
    ("nccl.start_latency", &["'0ns'", "'3us'"]),
    ("nccl.tuner_rules", &["'simplified'"]),
    ("nccl.wire_latency", &["'0ns'"]),
    ("nic.ack_priority", &["1", "3", "6"]),
    ("nic.acks_ignore_pause", &["true", "false", "false"]),
    ("nic.base_rtt", &["'20us'", "'200us'"]),
    ("nic.base_rtt_counts", &["'payload'"]),
    ("nic.base_rtt_per_qp", &["false"]),
    ("nic.cnp_priority", &["3", "7"]),
    ("nic.efficiency", &["0.25", "0.9"]),
    ("nic.receive_buffer", &["'10kB'", "'2MB'"]),
    ("nic.reorder_window", &["'5us'", "'1ms'"]),
    ("nic.repace", &["false"]),
    (
        "nic.slow_receivers",
        &["[{ hosts = '0', rate = '2Gbps' }]", "[{ hosts = '1-2', rate = '20Gbps' }]"],
    ),
    ("nic.sprays_over_planes", &["false"]),
    ("nic.waits_while_answered", &["false"]),
    ("nic.window_counts", &["'payload'"]),
    ("packet.ack", &["'40B'", "'200B'"]),
    ("packet.clock_tick", &["'1ns'"]),
    ("packet.cnp", &["'64B'", "'300B'"]),
    ("packet.gap", &["'0B'"]),
    ("packet.header", &["'48B'", "'90B'"]),
    ("packet.pause", &["'43B'", "'200B'"]),
    ("packet.payload", &["'1000B'", "'2KiB'", "'9000B'"]),
    ("packet.timestamp", &["'8B'"]),
    ("pfc.expires", &["false"]),
    ("pfc.reaction", &["'0ns'", "'3us'"]),
    ("priorities.weights", &["[1, 9, 1, 2, 1, 1, 1, 1]"]),
    ("records.digest_in_order", &["true"]),
    ("records.max_slice_rows", &["10"]),
    ("records.paths", &["true"]),
    ("records.queue_floor", &["'5kB'"]),
    ("records.queue_interval", &["'7us'"]),
    ("records.trace_from", &["'0-1'"]),
    ("records.trace_interval", &["'50us'"]),
    ("records.trace_to", &["'2'"]),
    ("records.unsent_before_ports", &["true"]),
    ("routing.adaptive.load_weight", &["0.0", "1.0"]),
    ("routing.flowlet_entries", &["1", "16"]),
    ("routing.hash", &["'murmur3'"]),
    ("servers.pcie_rate", &["'10Gbps'", "'90Gbps'"]),
    ("switch.alpha_scales_with_rate", &["true"]),
    ("switch.capacity", &["'1Tbps'"]),
    ("switch.cell", &["'144B'", "'420B'"]),
    ("switch.ecn.by_rate.100Gbps", &["{ kmin = '3kB', kmax = '900kB', pmax = 0.5 }"]),
    ("switch.ecn.pmax", &["0.01", "1.0"]),
    ("switch.headroom", &["'150%'", "'150%'", "'30%'"]),
    ("switch.lossy_alpha", &["0.02", "8.0"]),
    ("switch.reserve", &["'0B'", "'20kB'"]),
    ("switch.trimming.base_rtt", &["'3us'"]),
    ("switch.trimming.link_share", &["0.1", "0.9"]),
    ("switch.trimming.threshold_bdps", &["0.5"]),
    ("switch.xon_offset", &["'0B'", "'20kB'"]),
    ("telemetry.header", &["'10B'"]),
    ("telemetry.queue_unit", &["'1B'"]),
    ("telemetry.sent_unit", &["'1B'"]),
    ("watchdog.action", &["'drop'", "'forward'", "'off'"]),
];
/// These need a watchdog that drops or forwards, so each is tried for every other scenario.
const TIMERS: &[(&str, &[&str])] = &[
    ("watchdog.detection_time", &["'2ms'", "'20ms'"]),
    ("watchdog.restoration_time", &["'0ns'", "'1ms'"]),
];
/// The keys of a tier or of a named switch.
const OWN_SETTINGS: &[(&str, &[&str])] = &[
    ("alpha", &["0.01", "2.0"]),
    ("buffer", &["'300MB'"]),
    ("capacity", &["'1Tbps'"]),
    ("cell", &["'80B'", "'254B'"]),
    ("ecn.by_rate.100Gbps", &["{ kmin = '1kB', kmax = '900kB' }"]),
    ("ecn.enabled", &["false", "true"]),
    ("ecn.kmax", &["'2MB'"]),
    ("ecn.kmin", &["'2kB'"]),
    ("ecn.pmax", &["0.9"]),
    ("headroom", &["'200%'"]),
    ("lossy_alpha", &["0.05"]),
    ("preset", &["'spectrum-4'", "'tomahawk-5'", "'jericho-3'"]),
    ("reserve", &["'0B'"]),
    ("shared_headroom", &["'auto'", "'by-port'"]),
    ("slices", &["2", "3"]),
    ("xoff", &["'10kB'"]),
    ("xon_offset", &["'2kB'"]),
    ("xon_offset_counts", &["'drained'"]),
];
const FAULT_LENGTHS: [&str; 4] = ["200ns", "20us", "400us", "4ms"];

/// Writes `scenario.toml`, and the files that it names, in `test_dir`. Returns it with its one scheme.
pub fn write_everything(test_dir: &TestDir, seed: u64) -> (Scenario, &'static str) {
    let schemes = AnyScheme::all();
    let scheme = [schemes[(seed / 2) as usize % schemes.len()].name()];
    let (plain, scheme) = match seed % 6 {
        0 => write_on_rails(test_dir, seed),
        3 => write_on_rails_with_cbfc(test_dir, seed),
        _ => write_combined_with(test_dir, seed, &scheme, |_| {}),
    };
    let fabric = plain.build(scheme, plain.seed()).unwrap().fabric;
    let text = std::fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
    let draft = Draft { table: text.parse().unwrap(), rng: Rng::with_seed(seed ^ 0xe7e7) };
    let mut drawer = Drawer { test_dir, draft };
    for key in ["watchdog.bound", "switch.buffer"] {
        drawer.draft.remove(key);
    }
    match seed % 6 {
        1 => drawer.draft.draw_cbfc(),
        2 => drawer.draft.draw_fast_cnp(),
        _ => {}
    }
    if fabric.topology.servers().len() == 0 && drawer.draft.rng.bool() {
        drawer.try_set("servers.gpus", "1");
    }
    drawer.draw("", SETTINGS, 4);
    drawer.draw("", TIMERS, 2);
    let switches = fabric.topology.nodes().filter(|&it| !fabric.topology.is_host(it));
    let named = drawer.draft.pick(&Vec::from_iter(switches));
    for table in ["leaf", "spine", "core", &format!("named.{}", fabric.topology.name(named))] {
        if drawer.draft.rng.u8(..3) == 0 {
            drawer.draw(&format!("switch.{table}."), OWN_SETTINGS, 4);
        }
    }
    for _ in 0..drawer.draft.rng.u8(..4) {
        drawer.add_fault(&fabric.topology);
    }

    let text = drawer.draft.text();
    let load = |us, kb| load_with_limits(test_dir, &text, us, kb);
    let bound_us = fabric.promised_bound.as_nanos() / 1000;
    let bound_us = least_from(bound_us, |us| load(us, AMPLE_KB).is_ok());
    let buffer_kb = fabric.settings.switch.buffer.0 / 1000;
    let buffer_kb = least_from(buffer_kb, |kb| load(bound_us, kb).is_ok());
    (load(bound_us, buffer_kb).unwrap(), scheme)
}

const AMPLE_KB: u64 = AMPLE_BUFFER_KB * 4;

struct Drawer<'a> {
    test_dir: &'a TestDir,
    draft: Draft,
}

impl Drawer<'_> {
    /// Draws `one_in` so many of the `settings`, whose keys follow this `prefix`.
    fn draw(&mut self, prefix: &str, settings: &[(&str, &[&str])], one_in: u8) {
        for (key, choices) in settings {
            let value = self.draft.pick(choices);
            if self.draft.rng.u8(..one_in) == 0 {
                self.try_set(&format!("{prefix}{key}"), value);
            }
        }
    }

    /// Sets `key`, unless the scenario would then be refused.
    fn try_set(&mut self, key: &str, value: &str) {
        let before = self.draft.table.clone();
        self.draft.set(key, value);
        if load_with_limits(self.test_dir, &self.draft.text(), 10_000, AMPLE_KB).is_err() {
            self.draft.table = before;
        }
    }

    /// Adds a fault of a kind that the other scenarios lack.
    fn add_fault(&mut self, topology: &Topology) {
        let draft = &mut self.draft;
        let is_linked = |&node: &NodeId| !topology.ports(node).is_empty();
        let host = draft.pick(&Vec::from_iter(topology.hosts().filter(is_linked)));
        let node = draft.pick(&Vec::from_iter(topology.nodes().filter(is_linked)));
        let (link, share) = (draft.pick(topology.ports(node)), draft.pick(&[0.07, 0.3, 0.99]));
        let (of_link, of_host) = (link.cable.rate * share, topology.capacity(host) * share);
        let ends = format!("a = {node}, b = {}", link.peer);
        let what = match draft.rng.u8(..5) {
            0 => format!("'slow_link', {ends}, rate = '{of_link}'"),
            1 => format!("'bit_errors', {ends}, ber = {:e}", draft.pick(&[1e-6, 1e-4])),
            2 => format!("'slow_receiver', a = {host}, rate = '{of_host}'"),
            3 => format!("'slow_sender', a = {host}, rate = '{of_host}'"),
            _ => format!("'pause_storm', a = {node}, priority = {}", draft.pick(&[1, 3])),
        };
        let (at_us, lasts) = (draft.pick(&[0, 7, 90, 3500]), draft.pick(&FAULT_LENGTHS));
        let fault = format!("{{ kind = {what}, at = '{at_us}us', for = '{lasts}' }}");
        let earlier = draft.table.get("faults").and_then(Value::as_array).into_iter().flatten();
        let all = Vec::from_iter(earlier.map(Value::to_string).chain([fault]));
        self.try_set("faults", &format!("[{}]", all.join(", ")));
    }
}
