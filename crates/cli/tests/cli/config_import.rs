//! `config import`, and the promise that export followed by import gives the same behaviour.

use std::fmt::Write;

use fabric_config::export::{Export, Format};
use fabric_scenario::{Request, Scenario};
use fastrand::Rng;

use crate::harness::TestDir;
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;

const FORMATS: [Format; 3] = [Format::Sonic, Format::Mlxconfig, Format::Nccl];

pub fn pick<'a>(rng: &mut Rng, choices: &[&'a str]) -> &'a str {
    choices[rng.usize(..choices.len())]
}

/// Draws a fabric of at least 8 hosts, and says whether it has GPU servers.
fn topology(rng: &mut Rng) -> (String, bool) {
    let cables = pick(
        rng,
        &["delay = \"1us\"", "delay = \"333ns\"", "length = \"2m-90m\"", "length = \"3m\""],
    );
    let kind = rng.u8(..6);
    let shape = match kind {
        0 => format!("kind = \"star\"\nhosts = {}", rng.u8(8..20)),
        1 | 2 => format!(
            "kind = \"clos\"\nleaves = 4\nhosts_per_leaf = {}\nspines = 2\nleaf_uplinks = {}\n\
             leaf_spine = {{ rate = \"{}\" }}",
            rng.u8(2..5),
            2 * rng.u8(1..3),
            pick(rng, &["100Gbps", "400Gbps", "50Gbps"]),
        ),
        3 => {
            "kind = \"clos\"\npods = 2\nleaves = 4\nspines = 4\ncore = 2\nhosts_per_leaf = 4".into()
        }
        _ => format!(
            "kind = \"{}\"\nrate = \"100Gbps\"\nservers_per_leaf = 2",
            pick(rng, &["rail-optimised", "multi-plane"])
        ),
    };
    let mut text = format!("[topology]\n{cables}\n{shape}\n");
    if kind >= 4 {
        let gpu = pick(rng, &["h100", "a100", "gb200"]);
        _ = writeln!(
            text,
            "[servers]\ncount = 4\ngpus = 4\ngpu = \"{gpu}\"\nnics = {}",
            2 << rng.u8(..2)
        );
        if rng.bool() {
            let attach = pick(rng, &["own-leaves", "shared-leaves", "own-network"]);
            _ = writeln!(text, "[storage]\nhosts = 4\nattach = \"{attach}\"");
        }
    }
    (text, kind >= 4)
}

/// Draws settings, most of which hardware accepts only once they are rounded, for data on `priority`.
fn settings(rng: &mut Rng, priority: u8) -> String {
    let mut lines = vec![
        format!("switch.buffer = \"{}kB\"", rng.u32(9_000..16_000)),
        format!("switch.lossy_alpha = {:.3}", 0.01 + rng.f64() / 10.0),
        format!("nic.cnp_priority = {}", pick(rng, &["6", "7", "0"])),
        format!("nic.rto = \"{}us\"", rng.u32(300..900)),
        format!("priorities.weights = {:?}", [(); 8].map(|()| rng.u16(1..150))),
    ];
    let kmin = rng.u32(5_000..60_000);
    let optional = [
        format!("switch.preset = \"{}\"", pick(rng, &["tomahawk-3", "tomahawk-5", "spectrum-4"])),
        format!("switch.latency = \"{}ns\"", rng.u32(300..900)),
        format!(
            "switch.ecn = {{ kmin = \"{kmin}B\", kmax = \"{}B\", pmax = {:.3} }}",
            kmin * 3,
            rng.f64().max(0.001)
        ),
        format!("switch.headroom = \"{}\"", pick(rng, &["300kB", "120%", "60%"])),
        format!("switch.shared_headroom = \"{}\"", pick(rng, &["auto", "50%", "1MB"])),
        format!("switch.reserve = \"{}B\"", rng.u32(0..9_000)),
        format!("switch.xon_offset = \"{}B\"", rng.u32(1_000..12_000)),
        format!("packet.payload = \"{}\"", pick(rng, &["1KiB", "2000B", "4KiB"])),
        format!("priorities.strict = {}", pick(rng, &["[]", "[6, 7]"])),
        format!("watchdog.action = \"{}\"", pick(rng, &["drop", "off"])),
        format!("nccl.ib_qps_per_connection = {}", rng.u8(1..4)),
        format!("nccl.ib_split_data_on_qps = {}", rng.bool()),
        format!("nccl.proto = \"{}\"", pick(rng, &["ll128", "simple"])),
        format!("nccl.buffsize = \"{}\"", pick(rng, &["1MiB", "2MiB"])),
        format!("scheme.dcqcn.increase_period = \"{}ns\"", rng.u32(20_000..400_000)),
        format!("scheme.dcqcn.additive_increase = \"{}kbps\"", rng.u32(5_000..900_000)),
        format!("scheme.dcqcn.gain = {:.4}", 0.002 + rng.f64() / 10.0),
        format!("scheme.dcqcn.cnp_interval = \"{}ns\"", rng.u32(1_000..20_000)),
        format!("scheme.dcqcn.clamp_target = {}", rng.bool()),
        "scheme.dcqcn.min_rate = \"1Gbps\"".to_owned(),
    ];
    lines.extend(optional.into_iter().filter(|_| rng.bool()));
    lines.push(match rng.u8(..3) {
        0 => format!("switch.xoff = \"{}B\"", rng.u32(30_000..90_000)),
        _ => format!(
            "switch.alpha = {:.3}\nswitch.alpha_scales_with_rate = {}",
            0.008 + rng.f64() / 30.0,
            rng.bool()
        ),
    });
    const TRIMMING: &str = "nic.recovery = \"selective-repeat\"\nswitch.trimming.enabled = true";
    lines.push(match rng.u8(..8) {
        0 => "priorities.lossless = []".to_owned(),
        1 => format!("priorities.lossless = []\n{TRIMMING}\nswitch.trimming.threshold = \"50kB\""),
        2 => format!("priorities.lossless = []\n{TRIMMING}\nswitch.trimming.threshold_bdps = 0.4"),
        3 => format!("priorities.lossless = [1, {priority}]\nrouting.balance = \"flowlet\""),
        _ => format!("priorities.lossless = [{priority}]"),
    });
    lines.join("\n") + "\n"
}

fn load(has_servers: bool, priority: u8) -> String {
    let (ranks, readers) =
        if has_servers { ("\"0-15\"", "\"4,8,12\"") } else { ("\"0-7\"", "\"1-7\"") };
    format!(
        "[[reads]]\nclients = \"0\"\nservers = {readers}\nbytes = \"600kB\"\npriority = {priority}\n\
         [[training]]\nranks = {ranks}\nbytes = \"1MiB\"\npriority = {priority}\n"
    )
}

/// Returns the assignments that restore what the export says that it cannot express. It does not say so of
/// `switch.headroom` or any other setting that it writes, so those must come back by themselves.
pub fn inexpressible(test_dir: &TestDir, scheme: &str) -> Vec<String> {
    let request =
        Request { scenario: Some(test_dir.path("files/rounded.toml")), ..Request::default() };
    let export = Export::new(scheme, |_| Scenario::load(&request).map(Box::new)).unwrap();
    let mut accounts = export.accounts();
    accounts
        .retain(|it| it.gaps.iter().any(|gap| gap.formats.iter().any(|it| FORMATS.contains(it))));
    // The files carry these two, although hardware may need more than they say.
    accounts.retain(|it| !["nic.recovery", "switch.trimming.enabled"].contains(&&*it.key));
    let mut sets = Vec::from_iter(accounts.iter().map(|it| format!("{}={}", it.key, it.value)));
    if sets.contains(&"watchdog.action=lossless".to_owned()) {
        sets.extend(["detection", "restoration"].map(|it| format!("watchdog.{it}_time=none")));
    }
    sets
}

/// Replaces the example load of the scenario `name` by `load`.
pub fn replace_load(test_dir: &TestDir, name: &str, load: &str) {
    let text = std::fs::read_to_string(test_dir.path(name)).unwrap();
    let (settings, rest) = text.split_once("[[reads]]").unwrap();
    test_dir.write(name, format!("{settings}{load}{}", &rest[rest.find("[topology]").unwrap()..]));
}

#[test]
fn export_followed_by_import_gives_the_digest_of_the_rounded_scenario() {
    assert_round_trips("IMPORT_SEEDS", |_| String::new());
}

#[test]
fn export_followed_by_import_keeps_the_settings_of_tiers_and_named_switches() {
    assert_round_trips("MIXED_IMPORT_SEEDS", |seed| {
        let rng = &mut Rng::with_seed(!seed);
        let choices = [
            &["ecn.enabled = false", "ecn = { kmin = '3kB', kmax = '21kB', pmax = 0.33 }"][..],
            &["alpha = 0.02", "alpha = 0.3", "xoff = '25kB'"],
            &["buffer = '21MB'"],
            &["reserve = '1kB'", "lossy_alpha = 0.3"],
        ];
        let table = |name| {
            let keys = choices.iter().filter_map(|it| it.get(rng.usize(..2 * it.len())));
            format!("[switch.{name}]\n{}", String::from_iter(keys.map(|it| format!("{it}\n"))))
        };
        ["leaf", "named.leaf-0"].map(table).concat()
    });
}

/// `variable` chooses the seeds, and `draw_tables` adds to the scenario of each.
fn assert_round_trips(variable: &str, draw_tables: fn(u64) -> String) {
    let acted = check_seeds(variable, seeds(variable, 0..40), |seed| {
        let (test_dir, rng) = (TestDir::new(), &mut Rng::with_seed(seed));
        let (scheme, priority) = (pick(rng, &["dcqcn", "dcqcn", "pfc-only"]), rng.u8(2..5));
        let (topology, has_servers) = topology(rng);
        let load = load(has_servers, priority);
        test_dir.write(
            "original.toml",
            settings(rng, priority) + &topology + &load + &draw_tables(seed),
        );
        test_dir
            .call(&format!("config export original.toml --scheme {scheme} --out files"))
            .exits(0);
        test_dir.call("config import files --out imported.toml").exits(0);
        replace_load(&test_dir, "imported.toml", &load);

        let sets = String::from_iter(
            inexpressible(&test_dir, scheme).iter().map(|it| format!(" --set {it}")),
        );
        test_dir.call("run files/rounded.toml --threads 1 --out before").exits(0);
        test_dir.call(&format!("run imported.toml{sets} --threads 1 --out after")).exits(0);
        let [before, after] = ["before", "after"].map(|out| test_dir.run_folder(out, scheme, 1));
        let resolved = [&before, &after]
            .map(|run| std::fs::read_to_string(run.path("scenario.toml")).unwrap());
        let changed =
            Vec::from_iter(resolved[0].lines().filter(|line| !resolved[1].contains(line)));
        assert_eq!(
            before.digest(),
            after.digest(),
            "with{sets}; these lines changed: {changed:#?}"
        );

        let summary = before.summary();
        [
            summary["pause"]["frames"] != 0,
            before.column("ports", "marked_packets").iter().any(|&it| it > 0),
            summary["drops"]["lossy"] != 0 || summary["trimmed_packets"] != 0,
        ]
    });
    let [paused, marked, lost] = [0, 1, 2].map(|kind| acted.iter().filter(|it| it[kind]).count());
    assert!(paused > 0 && marked > 0 && lost > 0, "thresholds must act: {paused} {marked} {lost}");
}

#[test]
fn the_import_of_an_export_has_its_digest_although_a_sender_nearly_gives_up() {
    let load = "[[reads]]\nservers = '0'\nclients = '1'\nbytes = '1kB'\n\
                [[faults]]\nkind = 'link_down'\na = 1\nb = 2\nat = '0s'\nfor = '900ms'\n";
    let test_dir = TestDir::new();
    test_dir.write("original.toml", format!("topology = {{ kind = 'star', hosts = 2 }}\n{load}"));
    test_dir.call("config export original.toml --scheme dcqcn --out files").exits(0);
    test_dir.call("config import files --out imported.toml").exits(0);
    replace_load(&test_dir, "imported.toml", load);

    let sets = inexpressible(&test_dir, "dcqcn");
    let sets = String::from_iter(sets.iter().map(|it| format!(" --set {it}")));
    test_dir.call("run files/rounded.toml --threads 1 --out before").exits(0);
    test_dir.call(&format!("run imported.toml{sets} --threads 1 --out after")).exits(0);
    let [before, after] = ["before", "after"].map(|out| test_dir.run_folder(out, "dcqcn", 1));
    assert_eq!(before.digest(), after.digest());
}

#[test]
fn a_script_that_lies_in_or_near_an_export_is_not_taken_for_a_part_of_it() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 2 }\nreads = [{ servers = 1, clients = 1, bytes = '1kB' }]",
    );
    test_dir.call("config export scenario.toml --scheme dcqcn --out files").exits(0);
    std::fs::create_dir(test_dir.path("files/site")).unwrap();
    for script in ["files/job.sh", "files/site/nccl.env", "files/../nccl.env"] {
        test_dir.write(script, "export NCCL_ALGO=Tree\n");
        let out = script.replace(['/', '.'], "_") + ".toml";
        // Of an export's own files, only a choice that all of them make is for every job.
        test_dir.call(&format!("config import files/nccl.env {script} --out {out}")).exits(0);
        let imported = std::fs::read_to_string(test_dir.path(&out)).unwrap();
        assert!(imported.contains("algo = \"tree\""), "{script}: {imported}");
    }
}

#[test]
fn an_import_that_cannot_tell_whether_its_files_are_an_export_is_refused() {
    for name in ["files/notes.md", "files/rounded.toml"] {
        let test_dir = TestDir::with_scenario(crate::harness::INCAST);
        test_dir.call("config export scenario.toml --scheme dcqcn --out files").exits(0);
        // Not even root can look up a link to itself.
        std::fs::remove_file(test_dir.path(name)).unwrap();
        std::os::unix::fs::symlink(test_dir.path(name), test_dir.path(name)).unwrap();
        let import = "config import files/topology.dot files/nccl.env --out imported.toml";
        test_dir.call(import).exits(2).complains(name);
        assert!(!test_dir.path("imported.toml").exists());
    }
}

/// Exports and imports the scenario that has these `settings` and this `load`, and compares the digests.
fn assert_comes_back(settings: &str, load: &str) {
    let test_dir = TestDir::with_scenario(&format!("{settings}\n{load}"));
    test_dir.call("config export scenario.toml --scheme dcqcn --out files").exits(0);
    test_dir.call("config import files --out imported.toml").exits(0);
    test_dir.call("run imported.toml --threads 1 --out example").exits(0);
    replace_load(&test_dir, "imported.toml", load);

    let sets = inexpressible(&test_dir, "dcqcn");
    let sets = String::from_iter(sets.iter().map(|it| format!(" --set {it}")));
    test_dir.call("run files/rounded.toml --threads 1 --out before").exits(0);
    test_dir.call(&format!("run imported.toml{sets} --threads 1 --out after")).exits(0);
    let [before, after] = ["before", "after"].map(|out| test_dir.run_folder(out, "dcqcn", 1));
    assert_eq!(before.digest(), after.digest(), "{settings}\n{load}");
}

#[test]
fn what_the_jobs_on_one_priority_choose_is_not_imported_for_the_others() {
    let fabric = "topology = { kind = 'star', hosts = 8 }\npriorities.lossless = [3, 4]";
    let plain = "[[training]]\nranks = '0-3'\nbytes = '1MiB'\n";
    for (setting, choice) in [
        ("nccl.min_nchannels = 4", "channels = 1"),
        ("", "channels = 1"),
        ("", "algorithm = 'tree'"),
    ] {
        let choosing = format!(
            "[[training]]\nranks = '4-7'\nbytes = '1MiB'\npriority = 4\ntag = 'other'\n{choice}\n"
        );
        for load in [format!("{plain}{choosing}"), format!("{choosing}{plain}")] {
            assert_comes_back(&format!("{fabric}\n{setting}"), &load);
        }
    }
}

#[test]
fn the_export_of_a_single_server_is_imported() {
    let load = "[[training]]\nranks = '0-3'\nbytes = '1MiB'\n";
    for servers in ["domain = 1", "nics = 2", "nics = 1"] {
        let topology = "topology = { kind = 'star', hosts = 4 }";
        assert_comes_back(&format!("{topology}\nservers = {{ gpus = 4, {servers} }}"), load);
    }
}

#[test]
fn trimming_comes_back_although_nccl_is_on_a_lossless_priority() {
    assert_comes_back(
        "topology = { kind = 'star', hosts = 16 }
        switch.trimming.enabled = true
        nic.recovery = 'selective-repeat'",
        "[[reads]]\npriority = 1\nclients = '0'\nservers = '1-15'\nbytes = '1MB'
        [[training]]\nranks = '0-3'\nbytes = '1MB'\n",
    );
}

const TRIMMING_STAR: &str = "topology = { kind = 'star', hosts = 8 }
    switch.trimming.enabled = true
    nic.recovery = 'selective-repeat'";

/// Returns a job on the lossless priority, and an incast of reads on each of these `priorities`.
fn job_and_reads(priorities: &[u8]) -> String {
    let reads =
        |it| format!("[[reads]]\npriority = {it}\nclients = '0'\nservers = '1-7'\nbytes = '1MB'\n");
    String::from_iter(priorities.iter().map(reads)) + "[[training]]\nranks = '0-3'\nbytes = '1MB'\n"
}

/// Exports the scenario, lets `edit` change its switch's configuration, and returns the import.
fn import_edited(scenario: &str, edit: impl Fn(&mut serde_json::Value)) -> String {
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.call("config export scenario.toml --scheme dcqcn --out files").exits(0);
    for switch in std::fs::read_dir(test_dir.path("files/sonic")).unwrap() {
        let path = switch.unwrap().path().join("config_db.json");
        let Ok(text) = std::fs::read(&path) else { continue };
        let mut config = serde_json::from_slice(&text).unwrap();
        edit(&mut config);
        std::fs::write(path, config.to_string()).unwrap();
    }
    test_dir.call("config import files --out imported.toml").exits(0);
    std::fs::read_to_string(test_dir.path("imported.toml")).unwrap()
}

#[test]
fn trimming_comes_back_with_several_lossy_priorities_even_if_one_takes_the_trimmed_packets() {
    for priority in [5, 1] {
        let settings = format!("{TRIMMING_STAR}\nswitch.trimming.priority = {priority}");
        assert_comes_back(&settings, &job_and_reads(&[1, 2]));
    }
}

#[test]
fn trimming_comes_back_if_lossy_roce_has_the_queue_of_trimmed_packets() {
    let reads = |it| {
        format!("[[reads]]\npriority = {it}\nclients = '0'\nservers = '1-7'\nbytes = '300kB'\n")
    };
    let settings =
        format!("{TRIMMING_STAR}\nswitch.trimming.priority = 0\nwatchdog.action = 'off'");
    assert_comes_back(&settings, &(reads(0) + &reads(4)));
}

#[test]
fn a_busy_lossless_priority_counts_against_the_share_of_trimmed_packets() {
    let reads =
        |it| format!("[[reads]]\npriority = {it}\nclients = '0'\nservers = '1-7'\nbytes = '1MB'\n");
    let imported = import_edited(&format!("{TRIMMING_STAR}\n{}{}", reads(0), reads(3)), |_| {});
    assert!(imported.contains("link_share = 0.25 "), "{imported}");
}

#[test]
fn idle_queues_that_trim_do_not_lower_the_share_of_trimmed_packets() {
    let scenario = format!("{TRIMMING_STAR}\npriorities.lossless = []\n{}", job_and_reads(&[]));
    let imported = import_edited(&scenario, |config| {
        for scheduler in config["SCHEDULER"].as_object_mut().unwrap().values_mut() {
            if let Some(weight) = scheduler.get_mut("weight") {
                *weight = "14".into();
            }
        }
        let queues = config["BUFFER_QUEUE"].as_object_mut().unwrap();
        for key in Vec::from_iter(queues.keys().cloned()) {
            if let Some(port) = key.strip_suffix("|0-2") {
                queues[&key] = queues[&format!("{port}|3")].clone();
            }
        }
    });
    assert!(imported.contains("link_share = 0.5"), "{imported}");
    assert!(imported.contains("are taken to be idle"), "{imported}");
}

#[test]
fn trimming_beside_lossless_roce_is_left_out_with_a_note_if_it_cannot_be_simulated() {
    let scenario = format!("{TRIMMING_STAR}\n{}", job_and_reads(&[1]));
    for (field, value) in [("queue_index", "3"), ("queue_index", "1"), ("size", "8192")] {
        let imported =
            import_edited(&scenario, |it| it["SWITCH_TRIMMING"]["GLOBAL"][field] = value.into());
        assert!(!imported.contains("enabled = true"), "{imported}");
        assert!(imported.contains("Trimming is left out"), "{imported}");
    }
}

#[test]
fn a_named_host_with_four_cables_does_not_come_back_as_a_server() {
    let cables = "abcdddd".chars().map(|it| format!("{{ a = '{it}', b = 'tor' }}"));
    let topology = format!(
        "[topology]\nkind = 'cables'\ncables = [{}]
        devices = [
            {{ role = 'host', names = ['a', 'b', 'c', 'd'] }},
            {{ role = 'switch', names = ['tor'] }},
        ]",
        Vec::from_iter(cables).join(", ")
    );
    assert_comes_back(&topology, "[[training]]\nranks = 'all'\nbytes = '1MB'\n");
}

#[test]
fn a_host_comes_back_as_storage_only_if_it_was_storage_whatever_its_name() {
    for (role, name) in [("host", "storage1"), ("host", "storage-1"), ("storage", "nas")] {
        let cables = ["a", "b", "c", name].map(|it| format!("{{ a = '{it}', b = 'tor' }}"));
        let topology = format!(
            "[topology]\nkind = 'cables'\ncables = [{}]
            devices = [
                {{ role = 'host', names = ['a', 'b', 'c'] }},
                {{ role = '{role}', names = ['{name}'] }},
                {{ role = 'switch', names = ['tor'] }},
            ]",
            cables.join(", ")
        );
        assert_comes_back(&topology, "[[training]]\nranks = 'all'\nbytes = '1MB'\n");
    }
}

#[test]
fn the_protocols_of_each_collective_come_back() {
    assert_comes_back(
        "topology = { kind = 'star', hosts = 2 }\nnccl.proto = 'simple;allreduce:ll'",
        "[[training]]\nranks = 'all'\nbytes = '8MB'
        [[training]]\nranks = 'all'\nbytes = '8kB'\ncollective = 'all-gather'\ntag = 'small'\n",
    );
}

#[test]
fn the_long_timeout_of_an_export_does_not_change_when_its_senders_give_up() {
    assert_comes_back(
        "topology = { kind = 'star', hosts = 2 }\nnic.rto = '268ms'",
        "[[reads]]\nservers = '0'\nclients = '1'\nbytes = '1kB'
        [[faults]]\nkind = 'link_down'\na = 1\nb = 2\nat = '0s'\nfor = '1500ms'\n",
    );
}

const GRAPH: &str = r#"graph rack {
  "tor-a":"swp1" -- "gpu01":"eth2"
  "tor-a":"swp2" -- "gpu02":"eth2"
  "tor-b":"swp1" -- "gpu03":"eth2"
  "tor-a":"swp9" -- "tor-b":"swp9"
}"#;

#[test]
fn an_imported_fabric_runs_as_it_is_and_keeps_its_names_in_inputs_and_outputs() {
    let test_dir = TestDir::new();
    test_dir.write("topology.dot", GRAPH);
    test_dir
        .call("config import topology.dot --out new/rack.toml")
        .exits(0)
        .prints("3 hosts, 2 switches and 4 cables")
        .prints("No file gives the rate of 4 cables");
    std::fs::remove_file(test_dir.path("topology.dot")).unwrap();
    test_dir.call("run new/rack.toml --out example").exits(0);

    test_dir.write("flows.csv", "src,dst,bytes,start_ns\ngpu03,gpu01,4096,0\n1,0,4096,0\n");
    test_dir.write("faults.csv", "at_ns,kind,a,b,for_ns\n900000,link_down,tor-a,gpu02,1000\n");
    test_dir.call("run new/rack.toml --flows flows.csv --faults faults.csv --out out").exits(0);
    let run = test_dir.run_folder("out", "dcqcn", 1);
    assert_eq!(run.column("messages", "src").iter().sum::<u64>(), 2 + 1);
    assert!(run.export("counters").contains("gpu03,eth2,3,ethtool -S,tx_prio3_packets,1,"));
    test_dir.call(&format!("export {} pcap --port tor-b:2 --out port.pcap", run.dir)).exits(0);

    // An export of it has the same names.
    test_dir.call("config export new/rack.toml --format sonic --out files").exits(0);
    assert!(test_dir.path("files/sonic/tor-b/config_db.json").exists());
}

#[test]
fn a_malformed_file_is_refused_with_its_line_and_nothing_is_written() {
    let test_dir = TestDir::new();
    test_dir.write("topology.dot", GRAPH.replace("\"swp2\" --", "\"swp2\" -"));
    test_dir
        .call("config import topology.dot --out out.toml")
        .exits(2)
        .complains("topology.dot:3: ");
    test_dir.call("config import missing.json --out out.toml").exits(2).complains("missing.json");
    assert!(!test_dir.path("out.toml").exists());
}

#[test]
fn devices_with_names_of_their_own_keep_their_ids_through_an_export() {
    let test_dir = TestDir::with_scenario(
        r#"schemes = ["dcqcn"]
        reads = [{ servers = 2, clients = 1, bytes = "1kB" }]
        [topology]
        kind = "cables"
        devices = [{ role = "switch", names = ["tor"] }, { role = "host", names = ["web", "db", "app"] }]
        cables = [{ a = "web", b = "tor" }, { a = "db", b = "tor" }, { a = "app", b = "tor" }]"#,
    );
    test_dir.call("config export scenario.toml --out files").exits(0);
    test_dir.call("config import files --out imported.toml").exits(0);
    let names = |file| {
        let request = Request { scenario: Some(test_dir.path(file)), ..Request::default() };
        let topology = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap().fabric.topology;
        Vec::from_iter(topology.nodes().map(|node| topology.name(node).to_string()))
    };
    assert_eq!(names("imported.toml"), names("scenario.toml"));
}
