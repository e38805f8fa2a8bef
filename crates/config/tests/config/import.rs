//! Scenarios from real configuration. That an export comes back unchanged is tested with the command.

use fabric_config::import::{Error, Import, InputFile, NoteKind, import};
use fabric_model::Fabric;
use fabric_model::ids::{NodeId, Priority};
use fabric_model::settings::NcclAlgorithm;
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_scenario::{Request, Scenario};
use itertools::Itertools;

const GRAPH: &str = include_str!("../../../../scenarios/rack/topology.dot");
const CONFIG: &str = include_str!("../../../../scenarios/rack/config_db.json");
const LOOKUP: &str = include_str!("../../../../scenarios/rack/pg_profile_lookup.ini");
const QUERY: &str = include_str!("../../../../scenarios/rack/mlxconfig.txt");

/// The example's files, under names that say nothing of their kinds.
pub const RACK: [(&str, &str); 4] = [("a", GRAPH), ("b", CONFIG), ("c", LOOKUP), ("d", QUERY)];

pub fn try_import(files: &[(&str, &str)]) -> Result<Import, Error> {
    let file = |&(path, text): &(&str, &str)| InputFile {
        path: path.into(),
        contents: text.into(),
        is_optional: false,
        is_exported_nccl: false,
    };
    import(&Vec::from_iter(files.iter().map(file)), "imported.toml".as_ref())
}

pub(crate) struct Imported {
    pub import: Import,
    pub fabric: Fabric,
}

impl Imported {
    pub fn of(files: &[(&str, &str)]) -> Self {
        let import = try_import(files).unwrap();
        let request = Request { text: Some(import.toml.clone()), ..Request::default() };
        let scenario = Scenario::load(&request).unwrap();
        Self { fabric: scenario.build(&scenario.labels()[0], 1).unwrap().fabric, import }
    }

    /// Imports the example, and after it one more file.
    pub fn rack_with(path: &str, text: &str) -> Self {
        Self::of(&[&RACK[..], &[(path, text)]].concat())
    }

    pub fn node(&self, name: &str) -> NodeId {
        self.fabric.topology.find_node(name).unwrap()
    }

    /// Returns the peer, the rate and the length at each port of a node.
    pub fn ports(&self, name: &str) -> Vec<String> {
        let topology = &self.fabric.topology;
        let ports = topology.ports(self.node(name)).iter();
        ports
            .map(|it| {
                format!("{} {} {}", topology.name(it.peer), it.cable.rate, it.cable.length.unwrap())
            })
            .collect()
    }

    #[track_caller]
    pub fn notes(&self, kind: NoteKind, words: &str) -> &Self {
        let notes = &self.import.notes;
        assert!(notes.iter().any(|it| it.kind == kind && it.text.contains(words)), "{notes:#?}");
        self
    }
}

#[test]
fn each_field_arrives_with_its_meaning_and_its_unit() {
    let rack = Imported::of(&RACK);
    assert_eq!(rack.ports("tor-b"), ["gpu03 100Gbps 5m", "gpu04 100Gbps 5m", "spine1 100Gbps 40m"]);
    assert_eq!(rack.node("gpu01"), NodeId(0));
    let (settings, tor) = (&rack.fabric.settings, rack.node("tor-a"));
    let switch = &settings.switch;
    assert_eq!((switch.alpha, switch.xoff, switch.cell), (0.25, None, Bytes(254)));
    assert_eq!((switch.reserve, switch.xon_offset), (Bytes(1270), Bytes(2540)));
    // The spine declares 5 m for the cable that the leaf calls 40 m, and so has less headroom for it.
    assert_eq!(rack.fabric.headrooms(tor), [Bytes(200_000); 3]);
    rack.notes(NoteKind::Check, "differ in headroom");
    let ecn = &rack.fabric.ecn.by_rate()[0];
    assert_eq!((ecn.kmin, ecn.kmax, ecn.pmax), (Bytes(150_000), Bytes(1_500_000), 0.1));
    rack.notes(NoteKind::Check, "is 20, but a tomahawk-3 rounds that down to 10%");
    assert_eq!(settings.priorities.lossless.iter().join(","), "3,4");
    assert_eq!(settings.priorities.weights, [1, 1, 1, 50, 50, 1, 1, 1]);
    assert_eq!(settings.watchdog.restoration(), Duration::from_millis(600));

    let dcqcn = fabric_config::nvidia::dcqcn_of(&rack.fabric.scheme).unwrap();
    assert_eq!(dcqcn.increase_period, Duration::from_micros(100));
    assert_eq!((dcqcn.gain, dcqcn.clamp_target), (1.0 / 64.0, true));
    assert_eq!(dcqcn.increase_bytes, Bytes(32_767 * 64));
    for unmodelled in ["RPG_GD is 9", "SRIOV_EN", "NTP_SERVER", "PORT (fec and lanes)"] {
        rack.notes(NoteKind::LeftOut, unmodelled);
    }
}

#[test]
fn a_switch_keeps_the_pool_and_the_headroom_of_each_port() {
    let alone = Imported::of(&RACK[1..3]);
    let switch = alone.node("leaf-0");
    assert_eq!(alone.fabric.headrooms(switch), [200_000, 200_000, 230_000].map(Bytes));
    let pools = alone.fabric.buffer_layout(switch).iter().map(|slice| slice.pool().0).sum::<u64>();
    assert_eq!(pools, 12_000_000);
    alone.notes(NoteKind::Assumed, "No file lists hosts");
}

#[test]
fn any_choice_of_the_files_gives_a_scenario_and_says_what_it_lacked() {
    for files in RACK.into_iter().powerset().skip(1) {
        let imported = Imported::of(&files);
        let has = |name| files.iter().any(|file| file.0 == name);
        for (file, words) in [
            ("b", "No file gives the rate"),
            ("c", "headroom is computed"),
            ("d", "NICs run DCQCN"),
        ] {
            if !has(file) {
                imported.notes(NoteKind::Assumed, words);
            }
        }
    }
}

#[test]
fn a_patch_changes_only_its_own_switch_and_the_difference_is_reported() {
    let partial = r#"{"WRED_PROFILE": {"roce": {"green_min_threshold": 9000}}}"#;
    let patch =
        r#"[{"op": "replace", "path": "/WRED_PROFILE/roce/green_min_threshold", "value": "9000"}]"#;
    for (path, text) in [("tor-b/ecn.json", partial), ("ecn_tor-b.json", patch)] {
        let rack = Imported::rack_with(path, text);
        assert_eq!(rack.fabric.ecn.by_rate()[0].kmin, Bytes(150_000));
        rack.notes(NoteKind::Check, "Others have 9kB to 1.5MB at 10% (tor-b)");
        let kmin = |switch| rack.fabric.ecn_at(rack.node(switch), Rate::REFERENCE).unwrap().kmin;
        assert_eq!(["tor-a", "tor-b", "spine1"].map(kmin), [150_000, 9000, 150_000].map(Bytes));
    }
    let first = Imported::of(&[&[("ecn.json", patch)], &RACK[..]].concat());
    assert_eq!(first.fabric.ecn.by_rate()[0].kmin, Bytes(9000));
}

#[test]
fn old_references_are_followed_and_a_profile_may_include_its_headroom() {
    let buffers = r#"{"BUFFER_PG": {"Ethernet0,Ethernet4,Ethernet8|3-4": {"profile": "[BUFFER_PROFILE|own]"}},
        "BUFFER_PROFILE": {"own": {"pool": "[BUFFER_POOL|ingress_lossless_pool]", "size": "98000",
        "xon": "18000", "xoff": "80000", "static_th": "500000"}}}"#;
    let rack = Imported::rack_with("buffers.json", buffers);
    let switch = &rack.fabric.settings.switch;
    assert_eq!((switch.reserve, switch.xoff), (Bytes(18_000), Some(Bytes(500_000))));
    assert_eq!(rack.fabric.headrooms(rack.node("spine1")), [Bytes(80_000); 2]);
}

#[test]
fn the_dynamic_buffer_model_leaves_headroom_to_be_computed() {
    let dynamic = r#"{"BUFFER_PG": {"Ethernet0,Ethernet4|3-4": {"profile": "NULL"}},
        "BUFFER_POOL": {"ingress_lossless_pool": {"type": "ingress"}, "all": {"type": "egress", "size": "40000000"}},
        "DEFAULT_LOSSLESS_BUFFER_PARAMETER": {"AZURE": {"default_dynamic_th": "1", "over_subscribe_ratio": "2"}}}"#;
    let imported = Imported::of(&[("buffers.json", dynamic)]);
    let switch = &imported.fabric.settings.switch;
    assert_eq!((switch.alpha, switch.buffer), (2.0, Bytes(40_000_000)));
    assert_eq!(switch.shared_headroom.unwrap().to_string(), "50%");
    assert_eq!(imported.fabric.settings.priorities.lossless.iter().count(), 2);
    imported.notes(NoteKind::Assumed, "dynamic buffer model");
}

#[test]
fn neighbours_give_the_cables_once_each_and_a_port_that_is_down_has_none() {
    let of = |name: &str, host: &str, peer: &str| {
        let neighbours = format!(
            r#"{{"DEVICE_NEIGHBOR": {{"Ethernet8": {{"name": "{peer}", "port": "etp3"}},
            "Ethernet4": {{"name": "{host}2", "port": "eth0"}}, "Ethernet0": {{"name": "{host}1", "port": "eth0"}}}},"#
        );
        CONFIG
            .replacen('{', &neighbours, 1)
            .replace(r#""hwsku""#, &format!(r#""hostname": "{name}", "hwsku""#))
    };
    let (left, right) =
        (of("left", "x", "right"), of("right", "y", "left").replacen("\"up\"", "\"down\"", 1));
    let imported = Imported::of(&[("1.json", &left), ("2.json", &right)]);
    assert_eq!(imported.ports("left"), ["x1 100Gbps 5m", "x2 100Gbps 5m", "right 100Gbps 40m"]);
    assert_eq!(imported.ports("right"), ["y2 100Gbps 5m", "left 100Gbps 40m"]);
    imported.notes(NoteKind::Check, "y1:eth0 to right:Ethernet0");
}

#[test]
fn a_host_with_a_cable_to_each_rail_is_a_gpu_server_and_management_is_left_out() {
    let cable =
        |(host, rail)| format!(r#""dgx {host}":"eth{}" -- "r{rail}":"swp{host}""#, 11 - rail);
    let cables = (1..3).cartesian_product(0..4).map(cable).join("\n");
    let imported =
        Imported::of(&[("t", &format!(r#"graph {{ {cables} "dgx 1":eth0 -- "oob-sw":swp1 }}"#))]);
    assert_eq!(imported.ports("r0"), ["dgx-1/nic-3 100Gbps 5m", "dgx-2/nic-3 100Gbps 5m"]);
    imported
        .notes(NoteKind::Assumed, "server with 4 GPUs")
        .notes(NoteKind::Assumed, "dgx 1 is dgx-1");
    imported.notes(NoteKind::LeftOut, "management network");
}

#[test]
fn traffic_follows_the_switches_map_from_dscp_even_into_a_lossy_class() {
    let rack = Imported::rack_with("job.sh", "export NCCL_IB_TC=41 NCCL_DEBUG=INFO");
    assert_eq!(u8::from(rack.fabric.loads[0].priority), 0);
    rack.notes(NoteKind::Check, "PFC does not protect").notes(NoteKind::LeftOut, "NCCL_DEBUG");
    let rack = Imported::rack_with("nccl.conf", "NCCL_IB_TC=106");
    assert_eq!(rack.fabric.loads[0].priority, Priority::ROCE);

    let off =
        Imported::of(&[("nic.sh", "sudo mlxconfig -d mlx5_0 set \\\n ROCE_CC_PRIO_MASK_P1=0xf7")]);
    assert_eq!(off.fabric.scheme.name(), "pfc-only");
}

#[test]
fn no_comment_or_label_hides_how_deeply_subgraphs_are_nested() {
    let nested = "subgraph {".repeat(40) + &"}".repeat(40);
    // A carriage return ends a comment, and only plain white space may divide the end of a label.
    for before in ["# a\r", "// a\r", "a [b=<c>\u{a0}> \" >>]", "a [b=<c>\r> \" >>]"] {
        let graph = format!("graph {{ {before} {nested} }}");
        let error = try_import(&[("a", &graph)]).expect_err(before).to_string();
        assert!(error.starts_with("a:1: subgraphs are nested"), "{error}");
    }
}

#[test]
fn a_mistake_is_refused_with_its_file_its_line_and_the_reason() {
    let nested = format!("rack {{{}", "subgraph {".repeat(40));
    for (file, from, to, expected) in [
        (1, r#""40m"}},"#, r#""40m"}}"#, "b:9: this is not JSON"),
        (1, r#""40m""#, r#""far""#, "b:8: Ethernet8 of CABLE_LENGTH|AZURE cannot be `far`"),
        (
            1,
            r#""etp2", "speed": "100000""#,
            r#""etp2", "speed": "fast""#,
            "b:5: speed of PORT|Ethernet4",
        ),
        (1, r#""1500000""#, r#""1500""#, "b:11: green_max_threshold of WRED_PROFILE|roce"),
        (
            1,
            r#""wred_profile": "roce""#,
            r#""wred_profile": "rose""#,
            "b:14: wred_profile of QUEUE",
        ),
        (1, "|3-4", "|4-3", "b:14: QUEUE cannot have the key"),
        (1, r#""3,4""#, r#""3,9""#, "b:18: pfc_enable"),
        (
            0,
            r#""tor-a":"Ethernet4""#,
            r#""tor-a":"Ethernet0""#,
            "a:4: tor-a:Ethernet0 has cables to both",
        ),
        (0, r#""spine1":"Ethernet4""#, "spine-1", "a:8: `-1` is read as a name"),
        (0, "rack {", nested.as_str(), "a:2: subgraphs are nested"),
        (2, "230000", "much", "c:3: this is not a row"),
        (3, " 100 ", " soon ", "d:8: RPG_TIME_RESET cannot be `soon`"),
        (3, QUERY, "Dear diary", "d:1: this is no kind of configuration"),
    ] {
        let text = RACK[file].1.replace(from, to);
        let mut files = RACK;
        files[file].1 = &text;
        let error = try_import(&files).expect_err(expected).to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

/// Returns the scenario that the example's graph and these scripts give, without its comments.
pub(crate) fn settings_from(scripts: &[(&str, &str)]) -> String {
    let import = try_import(&[&[("a", GRAPH)], scripts].concat()).unwrap();
    import.toml.lines().filter(|line| !line.starts_with('#')).join("\n")
}

#[test]
fn one_script_may_set_up_both_the_nic_and_nccl() {
    let variables = "export NCCL_IB_TC=138\nexport NCCL_IB_QPS_PER_CONNECTION=4\n";
    for nic in ["mlnx_qos -i eth2 --pfc 0,0,0,1,1,0,0,0\n", "ip link set eth2 mtu 1500\n", QUERY] {
        let together = settings_from(&[("host.sh", &format!("{nic}{variables}"))]);
        assert!(together.contains("ib_qps_per_connection = 4"), "{together}");
        assert_ne!(together, settings_from(&[("job.sh", variables)]));
        assert_eq!(together, settings_from(&[("nic.sh", nic), ("job.sh", variables)]));
    }
    let both = Imported::rack_with("all.sh", &format!("nv set qos roce\n{variables}"));
    both.notes(NoteKind::LeftOut, "NVUE commands cannot be imported: all.sh");
}

#[test]
fn a_script_is_read_as_a_shell_reads_it() {
    let spellings: [&[&str]; 3] = [
        &[
            "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0",
            "mlnx_qos -i eth2 \\\n  --pfc 0,0,0,0,1,0,0,0",
            "for i in 2 3; do sudo mlnx_qos -i eth$i --pfc='0,0,0,0,1,0,0,0'; done",
            "ssh -l root gpu01 \"mlnx_qos -i eth2 -f 0,0,0,0,1,0,0,0\" && tail -f log # -f 1",
        ],
        &[
            "mlxconfig -d mlx5_0 set RPG_AI_RATE_P1=50",
            "mlxconfig -d mlx5_0 set \"RPG_AI_RATE_P1=50\"",
            "for d in mlx5_0 mlx5_1; do mlxconfig -d $d set RPG_AI_RATE_P1='50';done",
        ],
        &[
            "NCCL_IB_QPS_PER_CONNECTION=4\nNCCL_ALGO=Tree",
            "srun --export=ALL,NCCL_IB_QPS_PER_CONNECTION=4,OTHER=1,NCCL_ALGO=Tree job",
            "docker run -e \"NCCL_IB_QPS_PER_CONNECTION=4\" --env=NCCL_ALGO=Tree image",
            "export NCCL_IB_QPS_PER_CONNECTION=4 NCCL_IB_TC=1;NCCL_ALGO=Tree\nunset NCCL_IB_TC",
        ],
    ];
    for scripts in spellings {
        let plain = settings_from(&[("s.sh", scripts[0])]);
        assert_ne!(plain, settings_from(&[]));
        for script in scripts {
            assert_eq!(settings_from(&[("s.sh", script)]), plain, "{script}");
        }
    }
}

#[test]
fn no_setting_is_read_from_a_comment() {
    let setting = "export NCCL_IB_QPS_PER_CONNECTION=4";
    for before in [r"echo it\'s ", r#"echo "a \" b" "#, "true;", "ssh gpu01 \"\ntrue\" "] {
        for comment in ["NCCL_IB_QPS_PER_CONNECTION=2", "it's \"NCCL_IB_QPS_PER_CONNECTION=2\""] {
            let script = format!("{setting}\n{before}# {comment}");
            let plain = settings_from(&[("s.sh", setting)]);
            assert_eq!(settings_from(&[("s.sh", &script)]), plain, "{script}");
        }
    }
}

#[test]
fn a_comment_in_a_quoted_script_or_after_a_here_document_has_no_setting() {
    let setting = "export NCCL_IB_TIMEOUT=16";
    for other in [
        "ssh gpu01 'true # NCCL_IB_TIMEOUT=2'",
        "cat > motd <<-'END'\nIt's up.\n\tEND\ntrue # don't use NCCL_IB_TIMEOUT=2",
        "x=\"$(tr -d '\"')\" # \"NCCL_IB_TIMEOUT=2\"",
        "x=$'\\'' # 'NCCL_IB_TIMEOUT=2'",
        r"ssh gpu01 'true # don'\''t use NCCL_IB_TIMEOUT=2'",
        "true &# NCCL_IB_TIMEOUT=2",
        "job `# NCCL_IB_TIMEOUT=2 is too short` \\\n  --fast",
        "##SBATCH --export=NCCL_IB_TIMEOUT=2",
    ] {
        let script = format!("{setting}\n{other}");
        let plain = settings_from(&[("s.sh", setting)]);
        assert_eq!(settings_from(&[("s.sh", &script)]), plain, "{script}");
    }
}

#[test]
fn a_variable_is_read_from_a_batch_directive_a_container_or_a_file_that_is_written() {
    let plain = settings_from(&[("s.sh", "NCCL_IB_TIMEOUT=16")]);
    for script in [
        "#SBATCH --export=ALL,NCCL_IB_TIMEOUT=16",
        "export APPTAINERENV_NCCL_IB_TIMEOUT=16",
        "ssh gpu01 'true\n# done'; NCCL_IB_TIMEOUT=16",
        r#"ssh gpu01 "echo \"step # 1\"; NCCL_IB_TIMEOUT=16 job""#,
        r"echo a\ #1; NCCL_IB_TIMEOUT=16",
        "echo NCCL_IB_TIMEOUT=16 >> nccl.conf",
        "{ echo A=1; echo NCCL_IB_TIMEOUT=16; } | tee nccl.conf",
        "cat <<END > nccl.conf\nNCCL_IB_TIMEOUT=16\nEND",
        "export $(echo NCCL_IB_TIMEOUT=16)",
        "exec > nccl.conf\necho NCCL_IB_TIMEOUT=16",
        "echo NCCL_IB_TIMEOUT=16 >&3",
        "v=${x:- #none}; export NCCL_IB_TIMEOUT=16",
        "echo \"It took $(NCCL_IB_TIMEOUT=16 job) s\" '$(NCCL_IB_TIMEOUT=2 job)'",
        "NCCL_IB_TIMEOUT=16\necho \"NCCL_IB_TIMEOUT=$NCCL_IB_TIMEOUT\"",
    ] {
        let script = format!("#!/bin/bash\n{script}\nNCCL_DEBUG=INFO");
        assert_eq!(settings_from(&[("s.sh", &script)]), plain, "{script}");
    }
}

#[test]
fn a_script_that_logs_or_passes_on_a_variable_keeps_its_value() {
    let plain = settings_from(&[("s.sh", "NCCL_IB_TIMEOUT=16")]);
    let hint = "srun job || echo \"Retry with NCCL_IB_TIMEOUT=22\"";
    let redirections =
        ["200>/var/lock/job", "> job.log 2>&1", "&>> job.log", "> >(tee job.log)", "> a; exec >&3"];
    let logged = redirections.map(|it| format!("exec {it}\n{hint}"));
    let passed_on = [
        "mpirun -x NCCL_IB_TIMEOUT=$NCCL_IB_TIMEOUT job",
        "docker run -e NCCL_IB_TIMEOUT=\"$NCCL_IB_TIMEOUT\" image",
        "echo \"NCCL_IB_TIMEOUT=${NCCL_IB_TIMEOUT}\" | tee -a job.log",
    ];
    let scripts = logged.iter().map(String::as_str).chain(passed_on);
    for script in scripts.map(|it| format!("export NCCL_IB_TIMEOUT=16\n{it}")) {
        assert_eq!(settings_from(&[("s.sh", &script)]), plain, "{script}");
    }
}

#[test]
fn a_setting_that_a_script_only_prints_is_reported_and_not_used() {
    for setting in ["export NCCL_IB_TIMEOUT=16", "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0"] {
        for form in [
            "\necho \"Try SETTING\" >&2",
            "usage() {\n  printf '%s\\n' 'SETTING'\n}",
            "(\necho 'SETTING'\n)",
            "said=$(: <<'END'\nSETTING\nEND\n)",
            "cat <<END\nSETTING\nEND",
            "\necho SETTING > /dev/stderr",
            "\nsudo /bin/echo SETTING 2>errors",
            ": <<'END'\nSETTING\nEND",
            ": '\nSETTING\n'",
        ] {
            let script = form.replace("SETTING", setting) + "\nNCCL_DEBUG=INFO";
            assert_eq!(settings_from(&[("s.sh", &script)]), settings_from(&[]), "{script}");
            Imported::rack_with("s.sh", &script).notes(NoteKind::Check, "as at s.sh:2");
        }
    }
}

#[test]
fn a_setting_that_only_running_the_script_would_confirm_is_used_and_reported() {
    for setting in ["export NCCL_IB_TIMEOUT=16", "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0"] {
        for form in [
            "\nx=$(echo SETTING)",
            "x=$(cat <<END\nSETTING\nEND\n)",
            "\nx=\"sudo SETTING\"",
            "\nexport x=\"sudo SETTING\"",
            "\nx=( SETTING )",
            "\nprintf -v x 'SETTING'",
            "\nlog \"Try SETTING\"",
            "\necho 'SETTING' | tee -a log",
            "\nssh gpu01 echo SETTING",
            "tee job.sh <<END\nSETTING\nEND",
            "for n in 1; do\n  echo SETTING\ndone > job.sh",
            "if true; then\n  echo SETTING\nfi >> job.sh",
            "case $1 in\n  *) echo SETTING ;;\nesac > job.sh",
            "text() {\n  echo SETTING\n}\ntext > job.sh",
            "function text {\n  echo SETTING\n}\nall() { text; }\neval \"$(all)\"",
            "\nssh a \"ssh b \\\"echo ' SETTING '\\\"\"",
            "\nssh a 'bash -c \"echo \\\" SETTING \\\"\"'",
            "\nssh a 'bash -c \"log '\\''SETTING '\\''\"'",
            "\nssh a 'ssh b '\"'\"'echo \"'\"'\"' SETTING '\"'\"'\"'\"'\"",
        ] {
            let script = form.replace("SETTING", setting) + "\nNCCL_DEBUG=INFO";
            let notes = try_import(&[("a", GRAPH), ("s.sh", &script)]).unwrap().notes;
            assert!(notes.iter().any(|it| it.text.contains(" s.sh:2")), "{script}\n{notes:?}");
            if !form.contains("ssh a") {
                let plain = settings_from(&[("s.sh", setting)]);
                assert_eq!(settings_from(&[("s.sh", &script)]), plain, "{script}");
            }
        }
    }
}

#[test]
fn a_setting_that_may_never_be_applied_does_not_overrule_one_that_is() {
    let settings = |script: &str| settings_from(&[("s.sh", script)]);
    let qos = "mlnx_qos -i eth2 --pfc";
    let firmware = "mlxconfig -d mlx5_0 set RPG_AI_RATE_P1";
    for (first, second) in [
        ("export NCCL_IB_TIMEOUT=16".to_owned(), "export NCCL_IB_TIMEOUT=22".to_owned()),
        ("export NCCL_IB_TIMEOUT=16".to_owned(), "unset NCCL_IB_TIMEOUT".to_owned()),
        (format!("{qos} 0,0,0,0,1,0,0,0"), format!("{qos} 0,0,0,1,0,0,0,0")),
        (format!("{firmware}=50"), format!("{firmware}=70")),
    ] {
        for form in ["log \"Try SETTING\"", "echo 'SETTING' | tee -a log", "hint=\"try SETTING\""] {
            let hint = |setting: &str| form.replace("SETTING", setting);
            let script = format!("{first}\n{}", hint(&second));
            assert_eq!(settings(&script), settings(&first), "{script}");
            Imported::rack_with("s.sh", &script).notes(NoteKind::Check, "the first is used");
            let script = format!("{first}\n{}\n{}", hint(&first), hint(&second));
            assert_eq!(settings(&script), settings(&first), "{script}");
            let script = format!("{}\n{first}", hint(&second));
            assert_eq!(settings(&script), settings(&first), "{script}");
        }
    }
    // Quotes around a value leave it certain, and of two uncertain values the last counts.
    for (first, second) in [
        ("NCCL_IB_TIMEOUT=16".to_owned(), "NCCL_IB_TIMEOUT=\"22\"".to_owned()),
        ("NCCL_IB_TIMEOUT=16".to_owned(), "ssh gpu01 'NCCL_IB_TIMEOUT=22 job'".to_owned()),
        ("x=\"-x NCCL_IB_TIMEOUT=16\"".to_owned(), "x=\"-x NCCL_IB_TIMEOUT=22\"".to_owned()),
        (format!("{qos} 0,0,0,0,1,0,0,0"), format!("{qos} \"0,0,0,1,0,0,0,0\"")),
        (format!("{firmware}=50"), "mlxconfig -d mlx5_0 set \"RPG_AI_RATE_P1=70\"".to_owned()),
    ] {
        assert_eq!(settings(&format!("{first}\n{second}")), settings(&second), "{second}");
    }
}

#[test]
fn a_hint_in_one_file_does_not_overrule_a_variable_of_another() {
    let (hint, real) =
        (("a.sh", "log \"Try NCCL_IB_TIMEOUT=22\""), ("nccl.conf", "NCCL_IB_TIMEOUT=16"));
    assert_eq!(settings_from(&[hint, real]), settings_from(&[real]));
    Imported::of(&[hint, real])
        .notes(NoteKind::Check, "16 in nccl.conf, which is used, but 22 in a.sh");
}

#[test]
fn a_command_whose_program_is_in_quotes_is_certain() {
    let settings = |script: &str| settings_from(&[("s.sh", script)]);
    for (program, quoted, arguments, [first, second]) in [
        ("mlnx_qos", "\"$MLNX_QOS\"", "-i eth2 --pfc ", ["0,0,0,0,0,0,0,0", "0,0,0,0,1,0,0,0"]),
        ("mlxconfig", "\"$MFT/mlxconfig\"", "-d mlx5_0 set RPG_AI_RATE_P1=", ["50", "70"]),
    ] {
        let script = format!("{program} {arguments}{first}\n{quoted} {arguments}{second}");
        assert_eq!(
            settings(&script),
            settings(&format!("{program} {arguments}{second}")),
            "{script}"
        );
    }
}

#[test]
fn a_variable_that_is_only_logged_or_handed_on_is_no_reason_to_refuse_a_script() {
    let real = ("nccl.conf", "NCCL_IB_QPS_PER_CONNECTION=4");
    for script in [
        "log \"NCCL_IB_TIMEOUT=$NCCL_IB_TIMEOUT\"",
        "echo \"NCCL_IB_TC=${NCCL_IB_TC}\" | tee -a log",
        "mpirun -x NCCL_IB_QPS_PER_CONNECTION=$NCCL_IB_QPS_PER_CONNECTION job",
        "log \"using NCCL_IB_TC=$TC\"",
    ] {
        assert_eq!(settings_from(&[("a.sh", script), real]), settings_from(&[real]), "{script}");
        Imported::of(&[("a.sh", script), real]).notes(NoteKind::Check, "a.sh:1");
    }
}

#[test]
fn a_number_is_read_as_nccl_reads_it() {
    let settings = |script: &str| settings_from(&[("s.sh", script)]);
    for script in ["NCCL_IB_TIMEOUT=016", "options=(-x NCCL_IB_TIMEOUT=16)"] {
        assert_eq!(settings(script), settings("NCCL_IB_TIMEOUT=16"), "{script}");
    }
    for script in ["NCCL_MAX_NCHANNELS=0x10", "NCCL_MAX_NCHANNELS=020"] {
        assert_eq!(settings(script), settings("NCCL_MAX_NCHANNELS=16"), "{script}");
    }
    // This bracket ends a pattern, and not an array.
    Imported::of(&[("s.sh", "case $1 in\nNCCL_IB_TIMEOUT=16) ;;\nesac")])
        .notes(NoteKind::Check, "NCCL_IB_TIMEOUT=16) at s.sh:2 is not used");
}

#[test]
fn the_last_mtu_of_an_interface_counts_and_interfaces_that_differ_get_a_note() {
    for (second, payload, note) in [
        ("ip link set dev eth2 mtu 9000", 4096, "the last is used"),
        ("log \"to undo: ip link set eth2 mtu 1500\"", 2048, "the first is used"),
        ("ip link set eth0 mtu 1500", 1024, "2200 at s.sh:1 and 1500 at s.sh:2"),
    ] {
        let imported = Imported::of(&[("s.sh", &format!("ip link set eth2 mtu 2200\n{second}"))]);
        assert_eq!(imported.fabric.settings.packet.payload, Bytes(payload), "{second}");
        imported.notes(NoteKind::Check, note);
    }
}

#[test]
fn an_interface_is_known_by_its_name_however_ip_is_called() {
    for (script, payload, note) in [
        (
            "ip link set mtu 1500 dev eth2\nip link set mtu 9000 dev eth3",
            1024,
            "the smallest is used",
        ),
        ("ip link set eth2 mtu 1500\nsudo ip link set eth2 up mtu 9000", 4096, "the last is used"),
        ("ip link set eth2 mtu 1500\nip l set mtu 9000 dev eth2", 4096, "the last is used"),
        (
            "ip link set eth2 mtu 1500\nip -n other link set eth2 mtu 9000",
            1024,
            "the smallest is used",
        ),
        (
            "ssh a ip link set eth2 mtu 1500\nssh b ip link set eth2 mtu 9000",
            1024,
            "the smallest is used",
        ),
    ] {
        let imported = Imported::of(&[("s.sh", script)]);
        assert_eq!(imported.fabric.settings.packet.payload, Bytes(payload), "{script}");
        imported.notes(NoteKind::Check, note);
    }
}

#[test]
fn a_logged_command_with_a_variable_is_no_reason_to_refuse_a_script() {
    for command in ["ip link set eth2 mtu $MTU", "mlnx_qos -i eth2 --pfc $PFC"] {
        let script = format!("export NCCL_DEBUG=INFO\nlog \"running {command}\"");
        Imported::of(&[("s.sh", &script)])
            .notes(NoteKind::Check, "is not used if its value is a variable");
    }
}

#[test]
fn a_logged_number_that_is_out_of_range_is_no_reason_to_refuse_a_script() {
    for variable in [
        "NCCL_IB_TIMEOUT=400",
        "NCCL_IB_RETRY_CNT=8",
        "NCCL_IB_TC=999",
        "NCCL_IB_FIFO_TC=256",
        "NCCL_MIN_NCHANNELS=1000",
        "NCCL_MAX_NCHANNELS=0",
        "NCCL_IB_QPS_PER_CONNECTION=129",
        "NCCL_BUFFSIZE=0",
        "NCCL_PXN_DISABLE=3",
    ] {
        let script = format!("export NCCL_DEBUG=INFO\nlog \"{variable} is wrong\"");
        Imported::of(&[("s.sh", &script)]).notes(NoteKind::LeftOut, variable);
        Imported::of(&[("s.sh", variable)])
            .notes(NoteKind::Check, &format!("{variable} at s.sh:1"));
    }
}

#[test]
fn nccl_ignores_an_empty_value_and_takes_a_sign_before_the_base() {
    let rto = |script| Imported::of(&[("s.sh", script)]).fabric.settings.nccl.rto;
    let most = |script| Imported::of(&[("s.sh", script)]).fabric.settings.nccl.max_nchannels;
    assert_eq!(most("export NCCL_MAX_NCHANNELS=+020"), 16);
    assert_eq!(rto("export NCCL_IB_TIMEOUT=16 NCCL_IB_TIMEOUT="), rto("export NCCL_DEBUG=INFO"));
    assert_eq!(most("export NCCL_MAX_NCHANNELS=0x+10"), 1);
}

#[test]
fn what_may_be_a_comment_among_three_levels_of_quotes_is_reported() {
    let script = r#"NCCL_DEBUG=INFO
                    ssh a "ssh b \"echo \\\"step # 1\\\"; NCCL_IB_TIMEOUT=16 job\"""#;
    Imported::rack_with("s.sh", script).notes(NoteKind::Check, "at s.sh:2");
}

#[test]
fn a_setting_that_is_certain_gets_no_note() {
    for script in [
        "export NCCL_IB_TIMEOUT=\"16\"",
        "export \"NCCL_IB_TIMEOUT=16\"",
        "srun --export=\"ALL,NCCL_IB_TIMEOUT=16\" job > log",
        "sudo /usr/bin/ssh gpu01 \"bash -c 'NCCL_IB_TIMEOUT=16 job'\" | tee log",
        "out=$(ssh gpu01 'NCCL_IB_TIMEOUT=16 job')",
        "ssh gpu01 <<END\nNCCL_IB_TIMEOUT=16 job\nEND",
        "for n in 1 2; do echo $n; NCCL_IB_TIMEOUT=16 job; done > log",
        "mlnx_qos -i \"$dev\" --pfc \"0,0,0,1,0,0,0,0\"",
    ] {
        let notes = try_import(&[("a", GRAPH), ("s.sh", script)]).unwrap().notes;
        assert!(notes.iter().all(|it| !it.text.contains("s.sh:")), "{script}\n{notes:?}");
    }
}

#[test]
fn whatever_a_script_may_set_in_a_way_that_is_not_read_is_reported_with_its_line() {
    for command in [
        ": \"${NCCL_IB_TC:=138}\"",
        "job ${NCCL_IB_TC=138}",
        "export NCCL_${name}=138",
        "export NCCL_ALGO=$ALGO",
        "read NCCL_IB_TIMEOUT < timeout.txt",
        "env -u NCCL_IB_TIMEOUT job",
        "if small; then unset NCCL_IB_TIMEOUT; fi",
        "NCCL_IB_TC=1\\\n38",
        "printf 'A=1\\nNCCL_IB_TC=138\\n' > nccl.conf",
        "$TOOL set RPG_AI_RATE_P1=50",
        "qos --tcbw 0,0,0,90,10,0,0,0",
        "qos -f 0,0,0,0,0,0,0,0",
        "mlnx_qos -i eth2 --trust $TRUST",
        "mlxconfig -y -d mlx5_0 reset",
        "mlxconfig -d mlx5_0 -f roce.raw set_raw",
        "echo 1500 > /sys/class/net/eth2/mtu",
        "ssh tor-a ecnconfig -p roce -gmin 20000",
    ] {
        let script = format!("export NCCL_IB_TIMEOUT=16\n{command}");
        let said = match try_import(&[("a", GRAPH), ("s.sh", &script)]) {
            Ok(import) => import.notes.iter().map(|note| &note.text).join("\n"),
            Err(refusal) => refusal.to_string(),
        };
        assert!(said.contains("s.sh:2"), "{command}\n{said}");
    }
}

#[test]
fn shares_of_a_link_without_their_algorithms_are_said_to_be_left_out() {
    let script = "mlnx_qos -i eth2 --tcbw 0,0,0,90,10,0,0,0";
    Imported::of(&[("a", GRAPH), ("s.sh", script)]).notes(NoteKind::LeftOut, "mlnx_qos --tcbw");
    Imported::rack_with("s.sh", script).notes(NoteKind::LeftOut, "mlnx_qos --tcbw");
}

#[test]
fn a_variable_that_is_named_but_cannot_be_read_is_reported_with_its_line() {
    let script = "export NCCL_DEBUG=INFO\necho $NCCL_ALGO\nos.environ['NCCL_IB_TC'] = '138'\n";
    let rack = Imported::rack_with("job.sh", script);
    rack.notes(NoteKind::Check, "job.sh:3 names NCCL_IB_TC");
    assert!(!rack.import.toml.contains("NCCL_ALGO"), "{}", rack.import.toml);
}

#[test]
fn two_whole_configurations_of_one_switch_are_refused_if_they_differ() {
    let graph = ("a", GRAPH);
    let earlier = CONFIG.replace("150000", "160000");
    let files = [graph, ("tor/config_db.json", CONFIG), ("tor/config_db.json.bak", &earlier)];
    let refusal = try_import(&files).unwrap_err().to_string();
    assert!(refusal.contains("tor/config_db.json.bak") && refusal.contains("tor/config_db.json "));
    try_import(&[graph, files[1], ("tor/copy.json", CONFIG)]).unwrap();
}

#[test]
fn a_small_file_that_stands_for_millions_of_fields_is_refused() {
    let ports = (0..3000).map(|it| format!("Ethernet{it}")).join(",");
    let fields = (0..60).map(|it| format!(r#""f{it}": "1""#)).join(",");
    let patch = format!(r#"{{"QUEUE": {{"{ports}|0-31": {{{fields}}}}}}}"#);
    let refusal = try_import(&[("a", GRAPH), ("p.json", &patch)]).unwrap_err().to_string();
    assert!(refusal.contains("p.json") && refusal.contains("too much"), "{refusal}");
}

#[test]
fn the_shared_headroom_of_a_spectrum_is_beside_its_pool_and_that_of_a_tomahawk_in_it() {
    let pool = |hwsku: &str| {
        let patch = format!(
            r#"{{"DEVICE_METADATA": {{"localhost": {{"hwsku": "{hwsku}"}}}},
                "BUFFER_POOL": {{"ingress_lossless_pool": {{"size": "20000000", "xoff": "4000000"}}}}}}"#
        );
        let rack = Imported::rack_with("patch.json", &patch);
        let slices = rack.fabric.buffer_layout(rack.node("tor-a"));
        (slices.iter().map(|slice| slice.pool().as_f64()).sum::<f64>() / 1e6).round()
    };
    assert_eq!((pool("Mellanox-SN4600C-C64"), pool("DellEMC-Z9332f-O32")), (20.0, 16.0));
}

#[test]
fn a_host_that_is_taken_for_storage_by_its_name_gets_a_note_unless_the_graph_says_what_it_is() {
    for (attribute, is_storage, is_noted) in
        [("", true, true), (", storage=true", true, false), (", storage=false", false, false)]
    {
        let graph = format!(
            "graph {{ storage1 [function=host{attribute}]; a -- tor; b -- tor; storage1 -- tor }}"
        );
        let import = try_import(&[("topology.dot", &graph)]).unwrap();
        assert_eq!(import.fabric.contains("1 storage host"), is_storage, "{attribute}");
        assert_eq!(import.toml.contains("are storage hosts"), is_noted, "{attribute}");
    }
}

#[test]
fn nccls_timeout_and_retries_apply_to_jobs_alone() {
    for (variables, micros) in [
        ("NCCL_IB_TC=106", 34_359_738),
        ("NCCL_IB_TIMEOUT=14", 536_870),
        ("NCCL_IB_TIMEOUT=14 NCCL_IB_RETRY_CNT=1", 134_217),
        ("NCCL_IB_TIMEOUT=31", 70_368_744_177),
        ("NCCL_IB_TIMEOUT=0", 70_368_744_177),
    ] {
        let settings = Imported::rack_with("job.sh", variables).fabric.settings;
        assert_eq!(settings.job_timers().give_up_after.as_nanos() / 1000, micros, "{variables}");
        assert!(settings.job_timers().counts_tries);
        assert_eq!(settings.plain_timers().give_up_after, Duration::from_millis(1000));
    }
}

#[test]
fn lists_of_protocols_and_algorithms_are_read_as_nccl_reads_them() {
    let nccl = |script: &str| Imported::of(&[("nccl.conf", script)]).fabric.settings.nccl;
    for (script, list) in [
        ("export NCCL_PROTO=^LL128", "ll,simple"),
        ("export NCCL_PROTO=\"allreduce:LL\"", "ll,ll128,simple;allreduce:ll"),
        ("export NCCL_PROTO='LL,Simple;allreduce:^LL'", "ll,simple;allreduce:ll128,simple"),
        ("NCCL_PROTO=Simple;allreduce:LL", "simple;allreduce:ll"),
        ("NCCL_PROTO=Simple;job", "simple"),
    ] {
        assert_eq!(nccl(script).proto.unwrap().to_string(), list, "{script}");
    }
    for (list, algorithm) in [
        ("^Tree", Some(NcclAlgorithm::Ring)),
        ("ring;allreduce:tree,nvls", Some(NcclAlgorithm::Tree)),
        ("^NVLS", None),
        ("broadcast:ring", None),
    ] {
        assert_eq!(nccl(&format!("NCCL_ALGO='{list}'")).algo, algorithm, "{list}");
    }
    Imported::of(&[("s.sh", "NCCL_ALGO=allreduce:NVLS")]).notes(NoteKind::LeftOut, "for allreduce");
    assert!(try_import(&[("a", GRAPH), ("s.sh", "NCCL_PROTO=LL64")]).is_err());
}

#[test]
fn a_nic_that_is_told_not_to_run_dcqcn_is_reported() {
    for setting in ["ROCE_CC_LEGACY_DCQCN=0", "USER_PROGRAMMABLE_CC=1"] {
        Imported::of(&[("s.sh", &format!("mlxconfig -d mlx5_0 set {setting}"))])
            .notes(NoteKind::Check, "in place of DCQCN");
    }
}

#[test]
fn a_command_goes_on_past_a_substitution_a_redirection_or_a_quoted_sign() {
    let spellings: [&[&str]; 3] = [
        &[
            "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0",
            "mlnx_qos -i $(ibdev2netdev | awk -f port.awk) --pfc 0,0,0,0,1,0,0,0",
            "mlnx_qos -i `ls /dev/mst | head -1` --pfc 0,0,0,0,1,0,0,0",
            "(mlnx_qos -i eth2 2>&1 --pfc 0,0,0,0,1,0,0,0) &",
            "said=$(mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0)",
            "$MLNX_QOS $PORT --pfc 0,0,0,0,1,0,0,0",
            "echo \"step # 1\"; mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0",
            "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0 # or \\\ntail -f log",
        ],
        &[
            "mlxconfig -d mlx5_0 set ROCE_CC_PRIO_MASK_P1=0",
            "mlxconfig -d \"$(mst status | grep -o 'mt.*')\" set 'ROCE_CC_PRIO_MASK_P1=False(0)'",
        ],
        &[
            "NCCL_IB_TIMEOUT=16 NCCL_ALGO=allreduce:tree",
            "NCCL_IB_TIMEOUT=16 NCCL_ALGO=\"ring;allreduce:tree\"",
        ],
    ];
    for scripts in spellings {
        let plain = settings_from(&[("s.sh", scripts[0])]);
        assert_ne!(plain, settings_from(&[]));
        for script in scripts {
            assert_eq!(settings_from(&[("s.sh", script)]), plain, "{script}");
        }
    }
}

#[test]
fn a_script_that_changes_a_setting_leaves_the_last_value_and_gets_a_note() {
    for (first, last) in [
        ("mlnx_qos -i eth2 -f 0,0,0,1,0,0,0,0", "mlnx_qos -i eth2 --pfc 0,0,0,0,1,0,0,0"),
        ("mlxconfig -d a set RPG_AI_RATE_P1=5", "mlxconfig -d a set RPG_AI_RATE_P1=50"),
        ("if big; then NCCL_IB_TIMEOUT=20", "else NCCL_IB_TIMEOUT=16; fi"),
    ] {
        let script = format!("{first}\n{last}");
        assert_eq!(settings_from(&[("s.sh", &script)]), settings_from(&[("s.sh", last)]));
        let imported = Imported::of(&[("a", GRAPH), ("s.sh", &script)]);
        imported.notes(NoteKind::Check, "at s.sh:1").notes(NoteKind::Check, "at s.sh:2");
    }
}

#[test]
fn a_command_that_may_set_up_a_nic_but_cannot_be_read_is_reported_with_its_line() {
    for command in [
        "for p in 1 2; do mlxconfig -d mlx5_0 set RPG_AI_RATE_P$p=50; done",
        "mlxconfig -d mlx5_0 set $SETTINGS",
        "mlnx_qos -i eth2 $PFC",
        "mlnx_qos -i eth2 -f0,0,0,0,0,0,0,0",
        "$QOS -i eth2 --pfc 0,0,0,0,0,0,0,0",
        "cma_roce_tos -d mlx5_0 -t 138",
        "sudo dcb pfc set dev eth2 prio-pfc all:off",
        "ifconfig eth2 mtu 1500",
        "echo 138 > /sys/class/infiniband/mlx5_0/tc/1/traffic_class",
        "echo 0 | tee /sys/class/net/eth2/ecn/roce_rp/enable/3",
    ] {
        let rack = Imported::rack_with("s.sh", &format!("export NCCL_DEBUG=INFO\n{command}"));
        rack.notes(NoteKind::Check, "could not be read: s.sh:2");
    }
    let rack = Imported::rack_with("s.sh", "NCCL_DEBUG=INFO\nssh tor-a sudo nv set qos roce");
    rack.notes(NoteKind::LeftOut, "NVUE commands cannot be imported: s.sh");
}

#[test]
fn a_patch_for_one_of_several_chips_is_refused() {
    let patch = r#"[{"op": "replace", "path": "/asic0/PORT/Ethernet0/speed", "value": "400000"}]"#;
    let error = try_import(&[&RACK[..], &[("e", patch)]].concat()).unwrap_err().to_string();
    assert!(error.starts_with("e:1: this operation is for a switch of several chips"), "{error}");
}

#[test]
fn a_patch_whose_path_names_no_field_is_refused_and_one_for_an_item_of_a_list_is_not() {
    let import = |path: &str| {
        let patch = format!(r#"[{{"op": "replace", "path": "{path}", "value": "400000"}}]"#);
        try_import(&[&RACK[..], &[("e", &patch)]].concat())
    };
    for path in ["/dpu0/PORT/Ethernet0/speed", "PORT/Ethernet0/speed"] {
        let error = import(path).unwrap_err().to_string();
        assert!(error.starts_with("e:1: this operation's path"), "{error}");
    }
    for path in ["/ACL_TABLE/DATA/ports/0", "/ACL_TABLE/DATA/ports/-"] {
        import(path).unwrap();
    }
}

#[test]
fn a_rate_without_a_unit_is_refused_if_it_is_padded_or_is_one_of_terabit_ethernet() {
    for rate in [" 400", "1600"] {
        let graph = format!(r#"graph {{ h1 -- s [rate="{rate}"]; h2 -- s }}"#);
        let error = try_import(&[("a", &graph)]).unwrap_err().to_string();
        assert!(error.contains("give it a unit"), "{error}");
    }
}

#[test]
fn a_rate_without_a_unit_is_refused_if_it_could_be_in_gigabits() {
    let graph = |rate| format!("graph {{ h1 -- s [rate={rate}]; h2 -- s [rate={rate}] }}");
    assert_eq!(Imported::of(&[("a", &graph(400_000))]).ports("h1"), ["s 400Gbps 5m"]);
    let error = try_import(&[("a", &graph(400))]).unwrap_err().to_string();
    assert!(error.starts_with("a:1: `400` cannot be the rate"), "{error}");
}

#[test]
fn a_small_file_that_is_for_every_switch_is_not_expanded_without_bound() {
    let ports = (0..3000).map(|port| format!("E{port}")).join(",");
    let shared = format!(r#"{{"QUEUE": {{"{ports}|0-31": {{"a": "b"}}}}}}"#);
    let named = |it| format!(r#"{{"DEVICE_METADATA": {{"localhost": {{"hostname": "s{it}"}}}}}}"#);
    let own = Vec::from_iter((0..20).map(|it| (format!("{it}.json"), named(it))));
    let own = own.iter().map(|(path, text)| (&path[..], &text[..]));
    let error = try_import(&Vec::from_iter(own.chain([("all", &shared[..])]))).unwrap_err();
    assert!(error.to_string().starts_with("all:1: with a row for each port"), "{error}");
}

#[test]
fn a_file_that_overrules_another_gets_a_note_and_a_backup_that_does_is_refused() {
    let part =
        |kmin| format!(r#"{{"WRED_PROFILE": {{"roce": {{"green_min_threshold": "{kmin}"}}}}}}"#);
    let (real, old) = (part(20_000), part(30_000));
    let files = |name| [&RACK[..], &[("qos.json", &real[..]), (name, &old[..])]].concat();
    Imported::of(&files("z.json")).notes(NoteKind::Check, "z.json over qos.json");
    let error = try_import(&files("qos.json.bak")).unwrap_err().to_string();
    assert!(error.starts_with("qos.json.bak:1: this seems to be a backup of qos.json"), "{error}");
}

#[test]
fn the_backup_of_a_json_patch_or_one_with_a_setting_that_is_gone_is_refused() {
    let patch = |kmin| {
        let path = "/WRED_PROFILE/roce/green_min_threshold";
        format!(r#"[{{"op": "add", "path": "{path}", "value": "{kmin}"}}]"#)
    };
    let part = |port| format!(r#"{{"PFC_WD": {{"{port}": {{"detection_time": "200"}}}}}}"#);
    let with = |real: &str, name, other: &str| {
        try_import(&[&RACK[..], &[("qos.json", real), (name, other)]].concat())
    };
    for (real, old) in [(patch(20_000), patch(30_000)), (part("Ethernet0"), part("Ethernet8"))] {
        let error = with(&real, "qos.json~", &old).expect_err(&old).to_string();
        assert!(error.starts_with("qos.json~:1: this seems to be a backup of qos.json"), "{error}");
        with(&real, "qos.json~", &real).unwrap();
    }
    // A patch may be named after the file that it changes.
    with(&part("Ethernet0"), "qos.json.patch", &patch(30_000)).unwrap();
}

#[test]
fn a_table_of_headrooms_that_no_switch_uses_gets_a_note() {
    let rack = Imported::rack_with("e", &LOOKUP.replace("230000", "240000"));
    rack.notes(
        NoteKind::Check,
        "No switch uses these tables of headroom, which differ from those that are used: e.",
    );
}

#[test]
fn a_device_that_only_a_cable_names_has_the_graphs_default_attributes() {
    let graph = |statement: &str| GRAPH.replacen('{', &format!("{{\n{statement}\n"), 1);
    let rack = Imported::of(&[("a", &graph("node [chip=\"spectrum-4\"]"))]);
    assert_eq!(rack.fabric.settings.switch.cell, Bytes(192));
    for statement in ["rate=\"25Gbps\"", "graph [rate=\"25Gbps\"]"] {
        let rack = Imported::of(&[("a", &graph(statement))]);
        rack.notes(NoteKind::LeftOut, "These attributes of the whole graph in a: rate.");
    }
    // Only an export keeps its order.
    let graph = r#"graph { node [shape=box]; "leaf-0" -- "host-1"; "leaf-0" -- "host-0" }"#;
    assert_eq!(Imported::of(&[("a", graph)]).node("host-0"), NodeId(0));
}

#[test]
fn a_port_that_a_file_for_all_switches_shuts_down_has_no_cable() {
    let down = r#"{"PORT": {"Ethernet4": {"admin_status": "down"}}}"#;
    let graph = GRAPH.replace(r#""spine1":"Ethernet4""#, r#""spine1":"Ethernet8""#);
    let rack = Imported::of(&[("a", &graph), ("b", CONFIG), ("c", LOOKUP), ("e", down)]);
    rack.notes(NoteKind::Check, "admin_status is down on 2 cables");
    assert_eq!(rack.ports("tor-a"), ["gpu01 100Gbps 5m", "spine1 100Gbps 40m"]);
}

#[test]
fn a_json_key_that_is_given_twice_is_reported_with_both_lines() {
    for twice in [
        "{\"PORT\": {\"Ethernet0\": {\"mtu\": \"1500\",\n\"m\\u0074u\": \"9100\"}}}",
        "{\"PORT\": {\"Ethernet0\": {\"mtu\": \"1500\"}},\n\"PORT\" : {}}",
        "[{\"op\": \"add\", \"path\": \"/PORT/Ethernet0/mtu\", \"value\": \"1500\",\n\"value\": \"9100\"}]",
    ] {
        Imported::rack_with("e", twice).notes(NoteKind::Check, "at e:1 and e:2");
    }
    let once = r#"{"PORT": {"Ethernet0": {"alias": "\"alias\": {", "description": "alias"},
                            "Ethernet4": {"alias": "b"}}}"#;
    let notes = try_import(&[("a", GRAPH), ("e", once)]).unwrap().notes;
    assert!(notes.iter().all(|it| !it.text.contains("e:1")), "{notes:?}");
}

#[test]
fn keys_of_one_file_that_overlap_and_disagree_are_reported() {
    let both = r#"{"PORT_QOS_MAP": {"Ethernet0": {"pfc_enable": "3,4"},
                                    "Ethernet0,Ethernet4": {"pfc_enable": "3"}}}"#;
    Imported::rack_with("e", both).notes(NoteKind::Check, "`Ethernet0,Ethernet4` at e:2");
}

#[test]
fn a_file_for_all_switches_shuts_down_no_port_of_a_host() {
    let down = r#"{"PORT": {"Ethernet8": {"alias": "eth1", "admin_status": "down"}}}"#;
    let graph = r#"graph { "leaf1":"Ethernet0" -- "gpu01":"eth0"; "leaf1":"Ethernet4" -- "gpu02":"eth1"
                           "leaf1":"Ethernet12" -- "gpu03":"eth0" }"#;
    assert_eq!(Imported::of(&[("a", graph), ("e", down)]).ports("leaf1").len(), 3);
}

/// The example's graph, with some more `cables`.
fn rack_with_cables(cables: &str) -> Imported {
    Imported::of(&[("a", &GRAPH.replace("\n}", &format!("\n{cables}\n}}")))])
}

#[test]
fn the_network_at_the_management_ports_of_switches_is_left_out_whatever_it_is_called() {
    let rack = rack_with_cables(
        r#""tor-a":eth0 -- ipmi1:swp1; ipmi1:swp2 -- "tor-b":eth0; spine1:Management1 -- ipmi1:swp3
        ipmi1:swp9 -- ipmi2:swp9; gpu01:eth0 -- ipmi2:swp1; gpu03:eth0 -- ipmi2:swp2"#,
    );
    assert_eq!(rack.import.fabric, "4 hosts, 3 switches and 6 cables");
    rack.notes(NoteKind::LeftOut, "The management network and its cables: ipmi1 and ipmi2.");
}

#[test]
fn a_switch_of_the_fabric_that_serves_a_management_port_stays_and_only_that_cable_goes() {
    let rack = rack_with_cables(r#""tor-a":eth0 -- "tor-b":Ethernet12"#);
    assert_eq!(rack.import.fabric, "4 hosts, 3 switches and 6 cables");
    rack.notes(NoteKind::Check, "so they carry RoCE: tor-b.");
}

#[test]
fn a_management_port_may_have_any_number_and_a_short_name() {
    let rack = rack_with_cables(
        r#""tor-a":"Management1/1" -- sw9:swp1; "tor-b":Ma1 -- sw9:swp2; spine1:em1 -- sw9:swp3"#,
    );
    assert_eq!(rack.import.fabric, "4 hosts, 3 switches and 6 cables");
}

#[test]
fn a_fabrics_only_switch_stays_whether_it_manages_another_or_is_managed() {
    let with = |cables: &str| {
        let star = "gpu1:eth2 -- leaf1:swp1; gpu2:eth2 -- leaf1:swp2";
        Imported::of(&[("a", &format!("graph {{ {star}; {cables} }}"))])
    };
    with("leaf1:swp3 -- sw9:eth0; sw9:swp1 -- pdu1:eth0; sw9:swp2 -- pdu2:eth0")
        .notes(NoteKind::Check, "so they carry RoCE: leaf1.");
    let managed = with("leaf1:eth0 -- sw9:swp3; sw9:swp1 -- gpu1:eth0; sw9:swp2 -- gpu2:eth0");
    assert_eq!(managed.import.fabric, "2 hosts, 1 switch and 2 cables");
}

#[test]
fn a_switch_that_counts_its_ports_from_eth0_keeps_that_cable() {
    let graph = "graph { h1:eth0 -- leaf:eth0; h2:eth0 -- leaf:eth1 }";
    assert_eq!(Imported::of(&[("a", graph)]).import.fabric, "2 hosts, 1 switch and 2 cables");
}

#[test]
fn a_class_with_pfc_is_lossy_if_its_priority_group_has_no_headroom() {
    let with_map = |map: &str| {
        let tables = format!(
            r#"{{"TC_TO_PRIORITY_GROUP_MAP": {{"m": {{{map}}}}},
            "PORT_QOS_MAP": {{"Ethernet0,Ethernet4,Ethernet8": {{"tc_to_pg_map": "m"}}}}}}"#
        );
        Imported::rack_with("groups.json", &tables)
    };
    let lossless = |it: &Imported| it.fabric.settings.priorities.lossless.iter().join(",");
    for map in [r#""3": "0", "4": "4""#, r#""4": "4""#] {
        let rack = with_map(map);
        assert_eq!(lossless(&rack), "4");
        rack.notes(NoteKind::Check, "Priority 3 has PFC but is lossy");
        rack.notes(NoteKind::Assumed, "Hosts send RoCE with DSCP 26, on priority 3");
    }
    assert_eq!(lossless(&with_map(r#""3": "4", "4": "4""#)), "3,4");
}

#[test]
fn only_the_traditional_buffer_model_gives_headroom_to_a_lossy_group_that_has_pfc() {
    for (model, lossless) in [("traditional", "3,4"), ("dynamic", "4")] {
        let tables = format!(
            r#"{{"DEVICE_METADATA": {{"localhost": {{"buffer_model": "{model}"}}}},
            "BUFFER_PROFILE": {{"lossy": {{"size": "0", "dynamic_th": "3"}}}},
            "BUFFER_PG": {{"Ethernet0,Ethernet4,Ethernet8|0-3": {{"profile": "lossy"}}}}}}"#
        );
        let rack = Imported::rack_with("groups.json", &tables);
        assert_eq!(rack.fabric.settings.priorities.lossless.iter().join(","), lossless);
    }
}

#[test]
fn a_wred_profile_that_is_never_enabled_does_not_mark() {
    let config = CONFIG.replace(r#""wred_green_enable": "true","#, "");
    let rack = Imported::of(&[("a", GRAPH), ("b", &config)]);
    assert!(rack.fabric.ecn.by_rate()[0].kmin > rack.fabric.settings.switch.buffer);
    rack.notes(NoteKind::Check, "lacks wred_green_enable");
}
