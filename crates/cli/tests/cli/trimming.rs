//! Packet trimming and REPS through the command: the shipped comparison, what is said about it,
//! and the combinations that are refused.

use serde_json::Value;

use crate::harness::{TestDir, number};

const SMALL: &str = r#"
schemes = ["nscc"]
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 3, spines = 4 }
priorities.lossless = []
switch.trimming = { enabled = true, selection = "arriving-or-last" }
nic = { recovery = "selective-repeat", path_selection = "reps" }
reads = [{ servers = "8-23", clients = "0", bytes = "256KiB" }]
"#;

fn verdict(test_dir: &TestDir) -> Value {
    serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap()
}

#[test]
fn the_shipped_scenario_ranks_lossless_and_lossy_fabrics_in_one_verdict() {
    let test_dir = TestDir::new();
    test_dir.call("run --verbose trimming --out out").exits(0).prints("Trimmed packets");
    let verdict = verdict(&test_dir);
    let standing = |label: &str| {
        let all = verdict["standings"].as_array().unwrap();
        all.iter().find(|it| it["scheme"] == label).unwrap().clone()
    };
    let figure = |label, metric| standing(label)["typical"][metric].as_f64().unwrap();
    assert!(["roce", "pfc", "trim", "drop"].iter().all(|it| standing(it)["rank"].is_u64()));
    assert!(figure("pfc", "victim_share") < 0.6 && figure("trim", "victim_share") > 0.9);
    assert!(figure("trim", "trimmed_packets") > 0.0 && figure("trim", "overflow") == 0.0);
    assert!(figure("drop", "trimmed_packets") == 0.0 && figure("drop", "overflow") > 0.0);

    let gaps = standing("roce")["gaps"].to_string();
    assert!(gaps.contains("victim_share") && gaps.contains("paused_share"), "{gaps}");
    assert!(verdict["notes"].to_string().contains("PFC is off under"));
}

/// Shares also depend on where in the bottleneck's packet time of 334 ns a sender's round trip ends. So the fast
/// senders' cables take four lengths that spread their round trips evenly over that time.
#[test]
fn nscc_shares_a_slow_receiver_equally_between_slow_and_fast_senders() {
    let mut times = [0.0; 2];
    for delay_ns in [144, 186, 228, 270] {
        let fast = |host| {
            format!(
                "{{ a = 'host-{host}', b = 'leaf-0', rate = '400Gbps', delay = '{delay_ns}ns' }},"
            )
        };
        let test_dir = TestDir::with_scenario(&format!(
            r#"
            priorities.lossless = []
            switch.trimming.enabled = true
            nic = {{ recovery = "selective-repeat", path_selection = "reps" }}
            reads = [{{ servers = "1-8", clients = "0", bytes = "20MB" }}]
            topology = {{ kind = "star", hosts = 9, rate = "100Gbps", length = "3m", links = [{}] }}
            "#,
            String::from_iter((5..9).map(fast))
        ));
        test_dir.call("run scenario.toml --scheme nscc --out out").exits(0);
        for row in test_dir.run_folder("out", "nscc", 1).rows("messages") {
            times[usize::from(number(&row, "src") > 4)] += number(&row, "delivered_ns") as f64;
        }
    }
    assert!(times[0] < 1.2 * times[1] && times[1] < 1.2 * times[0], "{times:?}");
}

/// The reads of the lighter priority wait so long that NSCC's trigger by delay decides their windows.
#[test]
fn a_run_from_before_nscc_s_setting_for_delay_repeats_with_its_digest() {
    let test_dir = TestDir::with_scenario(
        r#"
        schemes = ["mine"]
        scheme.mine = { base = "nscc", set.switch.trimming.enabled = true }
        priorities = { lossless = [], weights = [1, 1, 1, 1, 15, 1, 1, 1] }
        nic = { recovery = "selective-repeat", path_selection = "reps" }
        topology = { kind = "star", hosts = 9, rate = "100Gbps", length = "3m" }
        reads = [
            { servers = "1-4", clients = "0", bytes = "1MB", tag = "low" },
            { servers = "5-8", clients = "0", bytes = "10MB", tag = "high", priority = 4 },
        ]
        "#,
    );
    let digest = |what: &str, out: &str| {
        test_dir.call(&format!("run {what} --threads 1 --out {out}")).exits(0);
        test_dir.run_folder(out, "mine", 1).summary()["digest"].clone()
    };
    let adapting =
        digest("scenario.toml --set scheme.mine.adapts_to_delay_with_trimming=true", "a");
    assert_ne!(digest("scenario.toml", "b"), adapting);
    let resolved = std::fs::read_to_string(test_dir.path("b/mine/seed-1/scenario.toml")).unwrap();
    test_dir.write("earlier.toml", resolved.replace("adapts_to_delay_with_trimming = false\n", ""));
    assert_eq!(digest("earlier.toml", "c"), adapting);
    assert_ne!(digest("b/mine/seed-1/scenario.toml", "d"), adapting);
}

#[test]
fn the_documented_table_has_what_its_command_gives() {
    let page = include_str!("../../../../docs/trimming.md");
    let command = "run trimming --seeds 5";
    assert!(page.contains(&format!("fabric-bench {command}\n")));
    let printed = TestDir::new().call(&format!("{command} --verbose --out out")).exits(0).stdout;

    // The figures that follow the `label`, with sizes in megabytes.
    let figures = |text: &str, label: &str| {
        let row = text.lines().find_map(|line| line.split_once(label)).expect(label).1;
        let mut figures = Vec::new();
        for word in row.split_whitespace() {
            match (word.replace([',', '%'], "").parse::<f64>(), figures.last_mut()) {
                (Ok(figure), _) => figures.push(figure),
                (_, Some(last)) if word == "kB" => *last /= 1e3,
                _ => {}
            }
        }
        figures
    };
    // The page's row, the command's row, how many figures each of its cells has, and how many runs
    // they are a total of.
    for (name, label, per_cell, runs) in [
        ("| Slowest read |", "Read time, max", 1, 1.0),
        ("| Incast fairness, mean |", "Incast fairness, mean / worst", 2, 1.0),
        ("| Victims' share of throughput, all together |", "share, all flows together", 1, 1.0),
        ("| Bus bandwidth, mean |", "bus bandwidth, mean", 1, 1.0),
        ("| Deepest queue |", "Peak queue", 1, 1.0),
        ("| Packets resent in a run |", "Retransmitted packets", 1, 5.0),
    ] {
        let documented = figures(page, name);
        let measured = figures(&printed, label).into_iter().step_by(per_cell).map(|it| it / runs);
        let measured = Vec::from_iter(measured);
        let is_close = |(ours, theirs): (&f64, &f64)| (ours - theirs).abs() <= 0.01 * theirs;
        assert!(
            [documented.len(), measured.len()] == [4; 2]
                && documented.iter().zip(&measured).all(is_close),
            "{name} has {documented:?}, and the command gives {measured:?}"
        );
    }
}

#[test]
fn an_incast_that_is_trimmed_is_not_said_to_have_had_room() {
    let test_dir = TestDir::with_scenario(SMALL);
    let run = "run --verbose scenario.toml --out out --set requirements.trimmed_packets=none";
    let printed = test_dir.call(run).prints("Full queues trimmed").prints("first trim at").stdout;
    assert!(!printed.contains("No queue overflowed") && !printed.contains("No pause was needed"));
    assert!(!printed.contains("watchdog"), "{printed}");
    let missed = &verdict(&test_dir)["standings"][0]["requirements"][0];
    assert_eq!(missed["cause"], "congestion_control", "{missed}");
    let page = std::fs::read_to_string(test_dir.path("out/report.html")).unwrap();
    assert!(page.contains("does not apply") && page.contains("Trimmed packets"));
    test_dir.call("check out").exits(0).prints("this promise covers no packet");
}

#[test]
fn processes_trim_the_same_packets_as_one_thread() {
    let test_dir = TestDir::with_scenario(SMALL);
    test_dir.call("run scenario.toml --out thread --threads 1").exits(0);
    test_dir.call("run scenario.toml --out processes --processes 3").exits(0);
    let folder = |out| test_dir.run_folder(out, "nscc", 1);
    assert!(!folder("thread").rows("trims").is_empty());
    folder("processes").assert_same_result_as(&folder("thread"));
}

#[test]
fn combinations_that_cannot_work_are_refused_with_the_reason() {
    let test_dir = TestDir::with_scenario(SMALL);
    for (flags, reason) in [
        ("--set priorities.lossless=[3]", "PFC protects all the data"),
        ("--set priorities.lossless=[5]", "the lossless priority 5"),
        ("--set nic.recovery=go-back-n --set nic.path_selection=fixed", "only the packet that was"),
        ("--set nic.recovery=go-back-n", "an entropy value for each packet reorders"),
        ("--set routing.balance=spray", "switches choose for themselves"),
        ("--scheme hpcc", "different entropy values take different hops"),
        ("--set switch.trimming.size=20B", "at least `packet.header`"),
        ("--set switch.trimming.threshold=1kB", "at least one full frame"),
        ("--set switch.trimming.priority=3", "switches do not trim that priority"),
        ("--set switch.trimming.link_share=0.9", "can starve the data"),
        ("--set switch.trimming.link_share=0.01", "lack of NACKs"),
        ("--set switch.trimming.link_share=nan", "link_share"),
        ("--set nic.entropy_values=0", "2 to 65536"),
    ] {
        test_dir.call(&format!("describe scenario.toml {flags}")).exits(2).complains(reason);
    }
    test_dir
        .call("describe scenario.toml --scheme dcqcn")
        .complains("trimmed before any is marked");
}
