//! The scenarios with faults, on switches and NICs whose features are all drawn together.
//!
//! The features have a random stream of their own, so the fabric, the load and the faults of a seed
//! are drawn as they are without them.

use fabric_model::schemes::AnyScheme;
use fabric_model::units::Duration;
use fabric_scenario::Scenario;
use fastrand::Rng;
use toml::{Table, Value};

use super::{AMPLE_BUFFER_KB, DRAWN_SCHEMES, least_from, load_with_limits};
use crate::harness::TestDir;

/// Settings that can be combined freely, each with its choices.
const INDEPENDENT: [(&str, &[&str]); 19] = [
    ("switch.latency", &["'0ns'", "'3ns'", "'450ns'", "'800ns'", "'5us'"]),
    ("nic.send_latency", &["'0ns'", "'7ns'", "'400ns'", "'3us'"]),
    ("nic.receive_latency", &["'0ns'", "'7ns'", "'400ns'", "'3us'"]),
    ("nic.ack_every", &["1", "'auto'", "'auto'", "2", "'16KiB'", "17", "256"]),
    ("nic.cnp_interval_scope", &["'qp'", "'port'"]),
    ("nic.timeout_action", &["'resend'", "'resend'", "'probe'"]),
    ("nic.entropy_values", &["2", "64", "256"]),
    ("switch.slices", &["1", "1", "2", "4"]),
    ("switch.shared_headroom", &["'none'", "'none'", "'auto'", "'auto'", "'25%'"]),
    ("switch.xon_offset_counts", &["'gap'", "'drained'"]),
    ("routing.adaptive.bands", &["2", "8"]),
    ("routing.adaptive.full_queue", &["'20kB'", "'256kB'"]),
    ("routing.adaptive.sampling_period", &["'none'", "'100ns'", "'50us'"]),
    ("switch.trimming.threshold", &["'none'", "'13kB'", "'50kB'"]),
    ("switch.trimming.queue_limit", &["'none'", "'none'", "'3kB'"]),
    ("switch.trimming.selection", &["'arriving'", "'arriving-or-last'"]),
    ("switch.trimming.size", &["'128B'", "'256B'"]),
    ("switch.trimming.priority", &["5", "5", "6"]),
    ("switch.trimming.last_hop_factor", &["1.0", "1.5"]),
];
const FAST_CNP: [(&str, &[&str]); 4] = [
    ("switch.fast_cnp.enabled", &["true"]),
    ("switch.fast_cnp.interval", &["'none'", "'0ns'", "'1us'", "'200us'"]),
    ("switch.fast_cnp.delay", &["'0ns'", "'1us'", "'300us'"]),
    ("switch.fast_cnp.receivers_too", &["false", "true"]),
];
const CBFC: [(&str, &[&str]); 5] = [
    ("cbfc.enabled", &["true"]),
    ("cbfc.credit_size", &["'56B'", "'128B'", "'128B'", "'1000B'"]),
    ("cbfc.packet_overhead", &["0", "0", "-16", "127"]),
    ("cbfc.update_spacing", &["'800B'", "'6400B'", "'6400B'", "'1MiB'"]),
    ("cbfc.sync_period", &["'5us'", "'256us'", "'250ms'"]),
];
const SCHEMES_WITH_CNPS: [&str; 4] = ["dcqcn", "dcqcn-paper", "dcqcn-window", "doca-rtt"];
const PRESETS: [&str; 7] = [
    "tomahawk-2",
    "tomahawk-3",
    "tomahawk-4",
    "tomahawk-5",
    "spectrum-2",
    "spectrum-3",
    "spectrum-4",
];
const LENGTHS: [&str; 4] = ["'2m'", "['1m', '3m', '30m']", "'10m-300m'", "['0.5m', '2km']"];
/// `routing.balance` and `nic.path_selection`, of the ways that choose a path for each packet.
const PER_PACKET: [(&str, &str); 5] = [
    ("spray", "fixed"),
    ("adaptive-packet", "fixed"),
    ("ecmp", "oblivious"),
    ("ecmp", "reps"),
    ("ecmp", "mixed"),
];
const PER_FLOW: [&str; 3] = ["ecmp", "flowlet", "adaptive-flowlet"];

/// Writes `scenario.toml`, and the files that it names, in `test_dir`. Returns it with its one scheme.
pub fn write_combined(test_dir: &TestDir, seed: u64) -> (Scenario, &'static str) {
    // Ultra Ethernet's schemes are the ones that are meant for most of these features.
    let schemes = [&DRAWN_SCHEMES[..], &["nscc", "rccc", "rccc", "rccc"]].concat();
    write_combined_with(test_dir, seed, &schemes, |_| {})
}

/// Does likewise, with switches that send CNPs and a scheme that listens to them.
pub fn write_with_fast_cnp(test_dir: &TestDir, seed: u64) -> (Scenario, &'static str) {
    write_combined_with(test_dir, seed, &SCHEMES_WITH_CNPS, Draft::draw_fast_cnp)
}

/// Does likewise, with credits in place of PFC.
pub fn write_with_cbfc(test_dir: &TestDir, seed: u64) -> (Scenario, &'static str) {
    let schemes = [&DRAWN_SCHEMES[..], &["pfc-only", "pfc-only", "rccc", "doca-rtt"]].concat();
    write_combined_with(test_dir, seed, &schemes, Draft::draw_cbfc)
}

/// Does likewise on rails and planes, with both fast CNP and credits.
pub fn write_on_rails_with_cbfc(test_dir: &TestDir, seed: u64) -> (Scenario, &'static str) {
    let (_, scheme) = super::rails::write_on_rails(test_dir, seed);
    redraw(test_dir, seed, scheme, |draft| {
        draft.draw_cbfc();
        draft.draw_fast_cnp();
    })
}

pub(super) fn write_combined_with(
    test_dir: &TestDir,
    seed: u64,
    schemes: &[&'static str],
    draw_more: fn(&mut Draft),
) -> (Scenario, &'static str) {
    let (_, scheme) = super::write_with_faults_under(test_dir, seed, schemes);
    redraw(test_dir, seed, scheme, draw_more)
}

/// Replaces the settings of the `scenario.toml` that has been written.
fn redraw(
    test_dir: &TestDir,
    seed: u64,
    scheme: &'static str,
    draw_more: fn(&mut Draft),
) -> (Scenario, &'static str) {
    let text = std::fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
    let mut draft = Draft { table: text.parse().unwrap(), rng: Rng::with_seed(!seed) };
    let [bound_us, buffer_kb] = ["watchdog.bound", "switch.buffer"].map(|key| {
        let limit = draft.remove(key).unwrap();
        limit.as_str().unwrap().trim_end_matches(char::is_alphabetic).parse().unwrap()
    });

    draft.draw_each(&INDEPENDENT);
    draft.draw_preset();
    draft.draw_cables();
    draft.draw_transport(scheme);
    draw_more(&mut draft);

    // Latencies, cables and slices change what the watchdog and the headroom need.
    let text = draft.text();
    let load = |us, kb| load_with_limits(test_dir, &text, us, kb);
    let ample_kb = AMPLE_BUFFER_KB * 4;
    load(10_000, ample_kb).unwrap_or_else(|refusal| panic!("{refusal}"));
    let bound_us = least_from(bound_us, |us| load(us, ample_kb).is_ok());
    let buffer_kb = least_from(buffer_kb, |kb| load(bound_us, kb).is_ok());
    (load(bound_us, buffer_kb).unwrap(), scheme)
}

/// A scenario whose settings are being replaced.
pub(super) struct Draft {
    pub table: Table,
    pub rng: Rng,
}

impl Draft {
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    /// Returns the table that holds the dotted `key`, and the key's last part.
    fn parent_of<'k>(&mut self, key: &'k str) -> (&mut Table, &'k str) {
        let Some((tables, last)) = key.rsplit_once('.') else { return (&mut self.table, key) };
        let parent = tables.split('.').fold(&mut self.table, |table, name| {
            table.entry(name).or_insert(Table::new().into()).as_table_mut().unwrap()
        });
        (parent, last)
    }

    /// Sets `key` to a `value` that is written in TOML.
    pub fn set(&mut self, key: &str, value: &str) {
        let (table, name) = self.parent_of(key);
        table.insert(name.to_owned(), value.parse().unwrap());
    }

    pub fn remove(&mut self, key: &str) -> Option<Value> {
        let (table, name) = self.parent_of(key);
        table.remove(name)
    }

    fn draw_each(&mut self, settings: &[(&str, &[&str])]) {
        for (key, choices) in settings {
            let choice = self.pick(choices);
            self.set(key, choice);
        }
    }

    /// The thresholds are low, so that the small buffers reach them.
    pub fn draw_fast_cnp(&mut self) {
        self.draw_each(&FAST_CNP);
        self.set("switch.ecn", "{ kmin = '5kB', kmax = '60kB' }");
        self.remove("nic.cnp_priority");
    }

    /// Some fabrics get credits for only a few frames, and some have fast CNP too.
    pub fn draw_cbfc(&mut self) {
        self.draw_each(&CBFC);
        self.remove("switch.queue_limit");
        self.remove("nic.acks_ignore_pause");
        if self.rng.u8(..3) == 0 {
            self.set("cbfc.credit_size", "'128B'");
            self.draw_each(&[("cbfc.credits", &["80", "200", "600"])]);
        }
        if self.rng.u8(..4) == 0 {
            self.draw_fast_cnp();
        }
    }

    /// A preset brings its cells, slices and thresholds. The buffer stays small, so that it fills.
    fn draw_preset(&mut self) {
        let preset = self.pick(&PRESETS);
        if self.rng.u8(..3) == 0 {
            self.set("switch.preset", &format!("'{preset}'"));
            for key in ["slices", "shared_headroom", "xon_offset_counts", "latency"] {
                self.remove(&format!("switch.{key}"));
            }
        }
    }

    fn draw_cables(&mut self) {
        let topology = self.table["topology"].as_table().unwrap();
        let mut tables = Vec::from_iter(
            ["host_leaf", "leaf_spine", "spine_core"]
                .into_iter()
                .filter(|tier| topology.contains_key(*tier))
                .map(|tier| format!("topology.{tier}")),
        );
        if tables.is_empty() {
            tables.push("topology".to_owned());
        }
        for table in tables {
            let length = self.pick(&LENGTHS);
            if self.rng.u8(..3) == 0 {
                self.remove(&format!("{table}.delay"));
                self.set(&format!("{table}.length"), length);
            }
        }
    }

    /// Draws the choice of paths, trimming, and a recovery that suits both.
    fn draw_transport(&mut self, scheme: &str) {
        let needs = AnyScheme::named(scheme).unwrap().needs(Duration::ZERO);
        let is_per_packet = self.rng.bool() && !needs.has_per_hop_telemetry();
        let (balance, selection) =
            if is_per_packet { self.pick(&PER_PACKET) } else { (self.pick(&PER_FLOW), "fixed") };
        self.table.remove("scheme");
        self.set("routing.balance", &format!("'{balance}'"));
        self.set("nic.path_selection", &format!("'{selection}'"));

        let trims = self.rng.u8(..3) == 0;
        if trims {
            // Most data has priority 3, which must be lossy if there is to be anything to trim.
            let lossless = self.pick(&["[]", "[1]"]);
            self.set("priorities.lossless", lossless);
            self.set("switch.trimming.enabled", "true");
        }
        if trims || is_per_packet {
            self.set("nic.recovery", "'selective-repeat'");
        }
    }

    /// Writes the settings as dotted keys, so that more of them can be put in front.
    pub fn text(&self) -> String {
        fn lines(prefix: &str, table: &Table) -> String {
            let line = |(key, value): (&String, &Value)| match value {
                Value::Table(inner) => lines(&format!("{prefix}{key}."), inner),
                _ => format!("{prefix}{key} = {value}\n"),
            };
            table.iter().map(line).collect()
        }
        lines("", &self.table)
    }
}
