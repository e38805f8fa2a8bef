//! A live fabric has the hardware that its scenario and its record describe.

use super::{Live, TWO_RACKS};

impl Live {
    /// Ends the fabric once its load has had so many `micros`, and checks that `run` on the record's own
    /// scenario gives the same rows.
    fn assert_same_as_measured(&self, scheme: &str, micros: u64) {
        self.wait_for_simulated_time(micros);
        self.down_and_check();
        self.test_dir.call("run machine-0/record/scenario.toml --out out").exits(0);
        for table in ["messages", "drops", "faults"] {
            let measured = self.test_dir.run_folder("out", scheme, 1).export(table);
            assert_eq!(self.rows(table), Vec::from_iter(measured.lines().skip(1)), "{table}");
        }
    }
}

/// No node is given up for being slow, however busy the machine is.
const PATIENT: &str = "--pace 500us --silence 60s";

#[test]
fn a_load_within_one_rack_runs_exactly_as_in_a_measuring_run() {
    let scenario = r#"schemes = ["nscc"]
        topology = { kind = "clos", hosts_per_leaf = 4, leaves = 2, spines = 1 }
        reads = [{ servers = "1-3", clients = "0", bytes = "1MB" }]"#;
    Live::up(scenario, PATIENT).assert_same_as_measured("nscc", 400);
}

#[test]
fn rtt_probes_and_the_cnps_of_switches_arrive_as_in_a_measuring_run() {
    let scenario = r#"schemes = ["doca-rtt"]
        topology = { kind = "star", hosts = 4 }
        switch = { fast_cnp.enabled = true, ecn = { kmin = "20kB", kmax = "80kB" } }
        reads = [{ servers = "1-3", clients = "0", bytes = "500kB" }]"#;
    Live::up(scenario, PATIENT).assert_same_as_measured("doca-rtt", 400);
}

#[test]
fn credits_come_back_as_in_a_measuring_run() {
    let scenario = r#"schemes = ["pfc-only"]
        topology = { kind = "clos", hosts_per_leaf = 2, leaves = 2, spines = 1 }
        cbfc = { enabled = true, credits = 200 }
        reads = [{ servers = "1-3", clients = "0", bytes = "200kB" }]"#;
    Live::up(scenario, PATIENT).assert_same_as_measured("pfc-only", 400);
}

#[test]
fn frames_that_a_slow_link_or_a_slow_nic_stretches_arrive_as_in_a_measuring_run() {
    let load = r#"reads = [{ servers = "0", clients = "2", bytes = "100kB" }]"#;
    for slow in [
        r#"faults = [{ kind = "slow_link", a = 0, b = 4, at = "3us", for = "50us", rate = "5Gbps" }]"#,
        "nic.efficiency = 0.25",
    ] {
        let scenario = format!("{load}\n{slow}\n{TWO_RACKS}");
        let live = Live::up(&scenario, &format!("{PATIENT} --set topology.rate=25Gbps"));
        live.assert_same_as_measured("pfc-only", 300);
    }
}

#[test]
fn the_record_of_a_scaled_fabric_describes_the_hardware_that_was_run() {
    let scenario = r#"schemes = ["dcqcn"]
        topology = { kind = "star", hosts = 5, rate = "100Gbps" }
        switch.buffer = "4MB"
        reads = [{ servers = "1-4", clients = "0", bytes = "50kB" }]"#;
    let live = Live::up(scenario, &format!("{PATIENT} --scale 4"));
    live.wait_for_simulated_time(200);
    live.down_and_check();
    _ = live.test_dir.call("report machine-0/record");
    let page = std::fs::read_to_string(live.test_dir.path("machine-0/record/report.html")).unwrap();
    for fact in ["hosts at 25 Gb/s", "1 MB of buffer", "Kmin 100kB"] {
        assert!(page.contains(fact), "{fact}");
    }
    let exported = live.test_dir.call("export machine-0/record hpcc-fct").exits(0).stdout;
    let ideal_ns: f64 = exported.split_whitespace().nth(7).unwrap().parse().unwrap();
    let in_table: f64 = live.rows("messages")[0].split(',').nth(11).unwrap().parse().unwrap();
    // HPCC's ideal time includes the last ACK.
    assert!((1.0..1.5).contains(&(ideal_ns / in_table)), "{ideal_ns} for {in_table}");
}

#[test]
fn a_scaled_fabric_runs_exactly_as_a_measuring_run_of_the_smaller_hardware() {
    let scenario = |scale: u32| {
        let [gbps, slow_gbps, buffer, xoff, receive_buffer, kmin, kmax] =
            [100, 40, 4000, 120, 800, 40, 400].map(|value| value / scale);
        format!(
            r#"schemes = ["dcqcn"]
            topology = {{ kind = "star", hosts = 5, rate = "{gbps}Gbps" }}
            switch = {{ buffer = "{buffer}kB", xoff = "{xoff}kB", ecn = {{ kmin = "{kmin}kB", kmax = "{kmax}kB" }} }}
            nic = {{ receive_buffer = "{receive_buffer}kB", rto = "5ms" }}
            watchdog.bound = "10ms"
            faults = [{{ kind = "slow_link", a = 0, b = 5, at = "30us", for = "50us", rate = "{slow_gbps}Gbps" }}]
            reads = [{{ servers = "1-4", clients = "0", bytes = "100kB" }}]"#
        )
    };
    let live = Live::up(&scenario(1), &format!("{PATIENT} --scale 4"));
    live.wait_for_simulated_time(600);
    live.down_and_check();
    live.test_dir.write("smaller.toml", scenario(4));
    live.test_dir.call("run smaller.toml --out out").exits(0);
    for table in ["messages", "pauses"] {
        let measured = live.test_dir.run_folder("out", "dcqcn", 1).export(table);
        assert!(measured.lines().count() > 1, "there are no {table}");
        assert_eq!(live.rows(table), Vec::from_iter(measured.lines().skip(1)), "{table}");
    }
}

#[test]
fn a_fabric_of_clients_alone_keeps_what_nobody_saw_and_exports_its_messages() {
    let live = Live::up("schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 3 }", PATIENT);
    let test_dir = &live.test_dir;
    test_dir.call("send --dir machine-0 --host 0 --to 1 --key only payload").exits(0);
    test_dir.write("closed", "exec \"$@\" >&-");
    let recv = "recv --dir machine-0 --host 1 --count 1";
    test_dir.start_under("sh closed", recv).wait().exits(2).complains("standard output is closed");
    test_dir.write("read-only", "exec \"$@\" 1<closed");
    test_dir.start_under("sh read-only", recv).wait().exits(3).complains("stays in the inbox");
    test_dir.call(recv).exits(0).prints("key=only");
    live.down_and_check();
    assert_eq!(
        test_dir.call("export machine-0/record hpcc-fct").exits(0).stdout.lines().count(),
        1
    );
    test_dir.call("export machine-0/record perfetto --nodes leaf-0 --out trace").exits(0);
}
