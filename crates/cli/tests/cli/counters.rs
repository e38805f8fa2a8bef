//! `export RUN counters`, held to the run's other tables. `pcap.rs` holds it to a packet capture.

use crate::harness::{INCAST, Row, RunFolder, TestDir, number};

/// The rows of `export RUN counters`.
pub struct Counters(Vec<Row>);

impl Counters {
    pub fn of(run: &RunFolder<'_>) -> Self {
        Self(run.rows("counters"))
    }

    /// Iterates over the readings of a counter, given by its name or by its source and its name.
    fn readings(&self, name: &str) -> impl Iterator<Item = &Row> {
        let is_wanted = move |row: &&Row| {
            row["counter"] == name || format!("{} {}", row["source"], row["counter"]) == name
        };
        self.0.iter().filter(is_wanted)
    }

    #[track_caller]
    pub fn at(&self, node: &str, port: u64, name: &str) -> u64 {
        let row =
            self.readings(name).find(|row| row["node"] == node && number(row, "port") == port);
        number(row.expect(name), "value")
    }

    #[track_caller]
    fn total(&self, name: &str) -> u64 {
        self.readings(name).map(|row| number(row, "value")).reduce(|a, b| a + b).expect(name)
    }
}

/// Runs the incast, in which hosts 0 to 7 send to host 8, on the switch's ports 1 to 9.
fn incast<'a>(test_dir: &'a TestDir, scheme: &str, sets: &[&str]) -> (RunFolder<'a>, Counters) {
    let sets = String::from_iter(sets.iter().map(|set| format!(" --set {set}")));
    let flags = format!("--set reads.placement=packed{sets} --scheme {scheme}");
    test_dir.call(&format!("run scenario.toml {flags} --out out")).exits(0);
    let run = test_dir.run_folder("out", scheme, 1);
    let counters = Counters::of(&run);
    (run, counters)
}

fn rows_where(run: &RunFolder<'_>, table: &str, column: &str, value: &str) -> Vec<Row> {
    run.rows(table).into_iter().filter(|row| row[column] == value).collect()
}

fn paused_micros(pauses: &[Row]) -> u64 {
    pauses.iter().map(|it| number(it, "until_ns") - number(it, "from_ns")).sum::<u64>() / 1000
}

#[test]
fn a_full_switch_shows_as_pauses_received_by_senders_and_as_marks_and_cnps_at_the_receiver() {
    let test_dir = TestDir::with_scenario(INCAST);
    let (run, counters) =
        incast(&test_dir, "dcqcn", &["switch.ecn.kmin=20kB", "switch.ecn.kmax=100kB"]);
    for sender in 0..8 {
        let at_nic = |name| counters.at(&format!("host-{sender}"), 1, name);
        let pauses = rows_where(&run, "pauses", "node", &sender.to_string());
        assert!(!pauses.is_empty());
        assert_eq!(at_nic("rx_prio3_pause_transition"), pauses.len() as u64);
        assert!(at_nic("rx_prio3_pause_duration").abs_diff(paused_micros(&pauses)) <= 1);
        assert_eq!(at_nic("rx_prio3_pause"), counters.at("leaf-0", sender + 1, "Port Tx PFC3"));
        assert_eq!(at_nic("tx_prio3_bytes"), 256 * 1024 + 64 * 62);
        assert!(
            counters.at("leaf-0", sender + 1, "show priority-group watermark headroom PG3") > 0
        );
    }
    for name in ["tx_prio3_pause", "Port Rx PFC3", "out_of_sequence", "rp_cnp_ignored"] {
        assert_eq!(counters.total(name), 0, "{name}");
    }
    let to_client = &rows_where(&run, "ports", "peer", "8")[0];
    let marked = counters.at("host-8", 1, "np_ecn_marked_roce_packets");
    assert!(marked > 0 && marked == number(to_client, "marked_packets"));
    assert_eq!(counters.at("leaf-0", 9, "UC3 EcnMarked/pkts"), marked);
    assert_eq!(counters.at("leaf-0", 9, "UC3"), number(to_client, "peak_queue_bytes"));
    let cnps = counters.at("host-8", 1, "np_cnp_sent");
    assert!(cnps > 0 && cnps < marked && cnps == counters.total("rp_cnp_handled"));
    assert_eq!(counters.total("UC6 Counter/pkts"), cnps);

    let page = std::fs::read_to_string(test_dir.path("out/report.html")).unwrap();
    assert!(page.contains("np_cnp_sent") && page.contains(&format!("host-8:1 has {cnps}")));
}

#[test]
fn a_slow_host_shows_as_pauses_that_it_sent() {
    let slow = "[[nic.slow_receivers]]\nhosts = \"8\"\nrate = \"20Gbps\"\n";
    let test_dir = TestDir::with_scenario(&format!("{INCAST}{slow}"));
    let (run, counters) = incast(&test_dir, "pfc-only", &[]);
    let sent = counters.at("host-8", 1, "tx_prio3_pause");
    assert!(sent > 0 && sent == counters.at("leaf-0", 9, "Port Rx PFC3"));
    assert_eq!(counters.at("host-8", 1, "rx_prio3_pause"), 0);
    let paused = paused_micros(&rows_where(&run, "pauses", "node", "9"));
    assert!(paused > 100 && counters.total("tx_prio3_pause_duration").abs_diff(paused) <= 1);
}

#[test]
fn a_priority_group_pauses_at_its_threshold_and_drops_when_its_headroom_is_full() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sets = ["switch.queue_limit=none", "switch.xoff=50kB", "switch.headroom=20kB"];
    let (run, counters) = incast(&test_dir, "pfc-only", &sets);
    let at_port = |name| counters.at("leaf-0", 1, &format!("show priority-group {name} PG3"));
    assert!((50_000 - 4158..=50_000).contains(&at_port("watermark shared")));
    assert!((20_000 - 4158..=20_000).contains(&at_port("watermark headroom")));
    let dropped = counters.total("show priority-group drop counters PG3");
    assert!(dropped > 0 && dropped == run.summary()["drops"]["overflow"]);
    assert_eq!(counters.total("UC3 Drop/pkts"), 0);
}

#[test]
fn losses_on_a_lossy_priority_show_at_the_queue_the_receiver_and_the_senders() {
    let test_dir = TestDir::with_scenario(INCAST);
    let (run, counters) = incast(&test_dir, "pfc-only", &["reads.priority=1", "nic.rto=200us"]);
    let dropped = counters.at("leaf-0", 9, "UC1 Drop/pkts");
    assert!(dropped > 0 && dropped == run.summary()["drops"]["lossy"]);
    assert_eq!(counters.total("tx_prio1_packets") - counters.total("rx_prio1_packets"), dropped);
    assert!(counters.total("local_ack_timeout_err") > 0);
    let naks = counters.total("packet_seq_err");
    assert!(naks > 0 && naks < counters.at("host-8", 1, "out_of_sequence"));
    assert_eq!(counters.at("host-8", 1, "packet_seq_err"), 0);
    assert_eq!(counters.readings("tx_prio3_packets").count(), 0);
}

#[test]
fn a_storm_shows_in_the_statistics_of_the_watchdog() {
    let storm = "[[faults]]\nkind = \"pause_storm\"\na = 8\nat = \"10us\"\nfor = \"2ms\"\n";
    let test_dir = TestDir::with_scenario(&format!("{INCAST}{storm}"));
    let sets = ["watchdog.action=drop", "watchdog.bound=1ms", "nic.rto=1ms"];
    let (run, counters) = incast(&test_dir, "pfc-only", &sets);
    assert_eq!(counters.at("leaf-0", 9, "queue 3 STORM DETECTED"), 1);
    assert_eq!(counters.at("leaf-0", 9, "queue 3 STORM RESTORED"), 1);
    let dropped = counters.total("queue 3 TX DROP");
    assert!(dropped > 0 && dropped == run.summary()["drops"]["watchdog"]);
}

#[test]
fn a_storming_host_cannot_send_while_its_port_is_shut() {
    let test_dir = TestDir::with_scenario(
        r#"
        topology = { kind = "star", hosts = 4, rate = "10Gbps" }
        watchdog = { action = "drop", detection_time = "2ms" }
        nic.rto = "1ms"
        flows = [{ file = "flows.csv" }]
        faults = [{ kind = "pause_storm", a = "host-2", at = "10us", for = "6ms" }]
        "#,
    );
    let flows = "src,dst,bytes,start_ns\n0,2,1000000,0\n2,1,10000,3000000\n3,1,10000,3000000\n";
    std::fs::write(test_dir.path("flows.csv"), flows).unwrap();
    test_dir.call("run scenario.toml --scheme dcqcn --out out").exits(0);
    let run = test_dir.run_folder("out", "dcqcn", 1);
    let restored_ns = number(&rows_where(&run, "watchdog", "incident", "restore")[0], "at_ns");
    let delivered_ns = |src| number(&rows_where(&run, "messages", "src", src)[0], "delivered_ns");
    assert!(delivered_ns("3") < 3_100_000 && restored_ns < delivered_ns("2"));

    let counters = Counters::of(&run);
    for (name, src) in [("queue 3 TX DROP", "0"), ("queue 3 RX DROP", "2")] {
        let dropped = rows_where(&run, "drops", "src", src).len() as u64;
        assert!(dropped > 0 && counters.at("leaf-0", 3, name) == dropped, "{name}");
    }
}

#[test]
fn a_run_without_the_table_of_priorities_can_be_reported_but_has_no_counters() {
    let test_dir = TestDir::with_scenario(INCAST);
    let (run, _) = incast(&test_dir, "dcqcn", &[]);
    std::fs::remove_file(run.path("port_priorities.parquet")).unwrap();
    run.renew_hashes();
    test_dir.call(&format!("export {} counters", run.dir)).exits(2).complains("earlier versions");
    test_dir.call("report out").exits(0);
}
