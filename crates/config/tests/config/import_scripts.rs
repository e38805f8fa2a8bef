//! Hosts' scripts and jobs' files as people write them: with lists, variables and values out of range.

use fabric_config::import::NoteKind;
use fabric_model::units::Bytes;

use crate::import::{Imported, settings_from};

fn settings(script: &str) -> String {
    settings_from(&[("s.sh", script)])
}

#[test]
fn a_variable_in_a_list_ends_where_its_item_does() {
    let plain = settings("NCCL_IB_TC=136\nNCCL_PROTO=LL,Simple");
    for (file, is_data) in [
        (r#"command: ["mpirun", "-x", "NCCL_IB_TC=136", "-x", "NCCL_PROTO=LL,Simple"]"#, true),
        ("command: [mpirun, -x, 'NCCL_PROTO=LL,Simple', -x, NCCL_IB_TC=136, job]", true),
        ("env: ['NCCL_PROTO=LL,Simple', NCCL_IB_TC=136]", true),
        (r#"{"Env":["A=1","NCCL_IB_TC=136","NCCL_PROTO=LL,Simple"],"ID":"7"}"#, true),
        (
            "{\r\n \"Env\": [\r\n  \"NCCL_IB_TC=136\",\r\n  \"NCCL_PROTO=LL,Simple\"\r\n ]\r\n}",
            true,
        ),
        (r#"{"run": "export NCCL_IB_TC=136\nexport NCCL_PROTO=\"LL,Simple\"\njob"}"#, false),
        (r#"{"a": "-x NCCL_IB_TC=136", "b": "-x NCCL_PROTO=LL,Simple"}"#, false),
        (r#"run(["env", "NCCL_IB_TC=136", "NCCL_PROTO=LL,Simple"])"#, false),
    ] {
        assert_eq!(settings(file), plain, "{file}");
        let notes = Imported::of(&[("job", file)]).import.notes;
        assert_eq!(notes.iter().all(|it| !it.text.contains("job:")), is_data, "{file} {notes:?}");
    }
}

#[test]
fn variables_are_read_from_keys_with_values_and_from_a_log_that_ray_has_added_to() {
    for file in [
        "env:\n- key: NCCL_IB_TIMEOUT\n  value: '16'",
        "(Worker pid=7) n1:7:7 [0] NCCL INFO NCCL_IB_TIMEOUT set by environment to 16. [repeated 7x across cluster]",
        "n1:7:7 [0] NCCL INFO NCCL_IB_TIMEOUT set by environment to 16.\x1b[32m [repeated 2x across cluster]\x1b[0m",
    ] {
        assert_eq!(settings(file), settings("NCCL_IB_TIMEOUT=16"), "{file}");
    }
    Imported::of(&[("job.py", "import os\nos.environ['NCCL_IB_TC'] = '106'")])
        .notes(NoteKind::Check, "job.py:2 names NCCL_IB_TC");
}

#[test]
fn a_value_that_the_script_alone_decides_is_worked_out() {
    for (script, plain) in [
        ("export NCCL_IB_TIMEOUT=${NCCL_IB_TIMEOUT:-22}", "NCCL_IB_TIMEOUT=22"),
        ("export NCCL_IB_TIMEOUT=\"${1:-${T-22}}\"", "NCCL_IB_TIMEOUT=22"),
        ("NCCL_IB_TIMEOUT=16\nNCCL_IB_TIMEOUT=${NCCL_IB_TIMEOUT:-22}", "NCCL_IB_TIMEOUT=16"),
        ("T=\"16\"; U=$T\nmpirun -x NCCL_IB_TIMEOUT=${U:-22} job\nU=3", "NCCL_IB_TIMEOUT=16"),
        ("export NCCL_ALGO=${ALGO:-\"Tree\"}", "NCCL_ALGO=Tree"),
        (": \"${T:=16}\"\nNCCL_IB_TIMEOUT=${T:-22}", "NCCL_IB_TIMEOUT=16"),
        ("T=16\necho T=3\nlog T=$T --T=4\nNCCL_IB_TIMEOUT=$T", "NCCL_IB_TIMEOUT=16"),
        ("T=16\nf() {\n export NCCL_IB_TIMEOUT=${T:-22}\n}\nf", "NCCL_IB_TIMEOUT=16"),
        ("run: NCCL_IB_TIMEOUT=${T:-22} job\nenv:\n  T: 16", "NCCL_IB_TIMEOUT=16"),
        ("run: NCCL_IB_TIMEOUT=${T:-22} job\nenv:\n- T=16", "NCCL_IB_TIMEOUT=16"),
        ("env:\n  NCCL_IB_TIMEOUT: ${NCCL_IB_TIMEOUT:-22}", "NCCL_IB_TIMEOUT=22"),
        ("MTU=1500\nip link set eth2 mtu $MTU", "ip link set eth2 mtu 1500"),
        ("P=0,0,0,0,1,0,0,0\nmlnx_qos -i $1 -f \"$P\"", "mlnx_qos -i eth2 -f 0,0,0,0,1,0,0,0"),
        ("mlxconfig -d a set RPG_AI_RATE_P1=${AI:-50}", "mlxconfig -d a set RPG_AI_RATE_P1=50"),
    ] {
        assert_eq!(settings(script), settings(plain), "{script}");
        Imported::of(&[("s.sh", script)]).notes(NoteKind::Check, "own variables and defaults");
    }
}

#[test]
fn a_value_that_only_running_the_script_would_give_is_reported_and_the_rest_is_imported() {
    let plain = "export NCCL_IB_QPS_PER_CONNECTION=4";
    for computed in [
        "export NCCL_MIN_NCHANNELS=$1",
        "export NCCL_IB_TC=$((26 << 2))",
        "export NCCL_BUFFSIZE=`cat size`",
        "export NCCL_IB_QPS_PER_CONNECTION=$(nproc)",
        "if big; then T=22; else T=16; fi; export NCCL_IB_TIMEOUT=${T:-18}",
        "for T in 16 22; do NCCL_IB_TIMEOUT=${T:-18} job; done",
        "T=1; export NCCL_IB_TIMEOUT=${T}6",
        "P=LL; P+=128; export NCCL_PROTO=$P",
        "T=4; let T=T*4; export NCCL_IB_TIMEOUT=$T",
        "T=4; ((T*=4)); export NCCL_IB_TIMEOUT=$T",
        "T=4; (( T |= 16 )); export NCCL_IB_TIMEOUT=$T",
        "T=4; ((++T)); export NCCL_IB_TIMEOUT=$T",
        "f() { export NCCL_IB_TIMEOUT=${T:-22}; }; T=16; f",
        "f() { export NCCL_IB_TIMEOUT=${1:-22}; }; f 16",
        "ip link set eth2 mtu $MTU",
        "mlnx_qos -i eth2 --pfc $PFC",
        "mlxconfig -d a set RPG_AI_RATE_P1=$2",
    ] {
        let script = format!("{plain}\n{computed}");
        assert_eq!(settings(&script), settings(plain), "{script}");
        Imported::of(&[("s.sh", &script)])
            .notes(NoteKind::Check, "script alone does not decide")
            .notes(NoteKind::Check, "at s.sh:2");
    }
}

#[test]
fn a_number_out_of_range_counts_as_what_nccl_runs_with() {
    for (written, in_force) in [
        ("NCCL_IB_RETRY_CNT=13", "NCCL_DEBUG=INFO"),
        ("NCCL_IB_TIMEOUT=1000", "NCCL_DEBUG=INFO"),
        ("NCCL_IB_TIMEOUT=0x+10", "NCCL_DEBUG=INFO"),
        ("NCCL_IB_TIMEOUT=22s", "NCCL_DEBUG=INFO"),
        ("NCCL_IB_TIMEOUT=022", "NCCL_IB_TIMEOUT=22"),
        ("NCCL_IB_TC=0x6a", "NCCL_DEBUG=INFO"),
        ("NCCL_MAX_NCHANNELS=8x", "NCCL_MAX_NCHANNELS=8"),
        ("NCCL_MAX_CTAS=0", "NCCL_DEBUG=INFO"),
        ("NCCL_MIN_CTAS=112", "NCCL_MIN_NCHANNELS=64"),
        ("NCCL_MIN_NCHANNELS=112", "NCCL_MIN_NCHANNELS=64"),
        ("NCCL_MAX_NCHANNELS=0", "NCCL_MAX_NCHANNELS=1"),
        ("NCCL_MIN_NCHANNELS=8 NCCL_MAX_NCHANNELS=4", "NCCL_MIN_NCHANNELS=8 NCCL_MAX_NCHANNELS=8"),
        ("NCCL_MAX_NCHANNELS=-2", "NCCL_DEBUG=INFO"),
        ("NCCL_IB_TC=-1", "NCCL_DEBUG=INFO"),
        ("NCCL_PXN_DISABLE=true", "NCCL_DEBUG=INFO"),
        ("NCCL_BUFFSIZE=4M", "NCCL_DEBUG=INFO"),
    ] {
        let [imported, plain] = [written, in_force].map(|it| Imported::of(&[("s.sh", it)]));
        assert_eq!(imported.fabric.settings, plain.fabric.settings, "{written}");
        imported.notes(NoteKind::Check, "at s.sh:1");
    }
}

#[test]
fn a_note_says_what_an_older_nccl_makes_of_a_number() {
    for (written, older) in
        [("NCCL_IB_RETRY_CNT=13", 5), ("NCCL_IB_TC=0x6a", 106), ("NCCL_IB_TIMEOUT=022", 18)]
    {
        Imported::of(&[("s.sh", written)])
            .notes(NoteKind::Check, &format!("before 2.32.6 takes it as {older},"));
    }
}

#[test]
fn all_of_nccls_names_for_the_limits_on_channels_count() {
    for (script, limits) in [
        ("NCCL_MAX_CTAS=4", (1, 4)),
        ("NCCL_MIN_CTAS=32", (32, 64)),
        ("NCCL_MIN_NRINGS=2 NCCL_MAX_NRINGS=8", (2, 8)),
        ("NCCL_MAX_NRINGS=4 NCCL_MAX_NCHANNELS=8", (1, 8)),
        ("NCCL_MAX_CTAS=4 NCCL_MAX_NCHANNELS=8", (1, 4)),
        ("NCCL_MAX_CTAS=8 NCCL_MAX_NCHANNELS=4", (1, 4)),
        ("NCCL_MIN_CTAS=8 NCCL_MIN_NCHANNELS=4", (8, 64)),
        ("NCCL_MIN_CTAS=8 NCCL_MAX_NCHANNELS=4", (8, 8)),
        ("NCCL_MIN_CTAS=8 NCCL_MAX_CTAS=4", (4, 4)),
        ("NCCL_MIN_NCHANNELS=8 NCCL_MAX_CTAS=4", (4, 4)),
    ] {
        let imported = Imported::of(&[("s.sh", script)]);
        let nccl = &imported.fabric.settings.nccl;
        assert_eq!((nccl.min_nchannels, nccl.max_nchannels), limits, "{script}");
    }
}

#[test]
fn the_nics_map_from_dscp_counts_unless_the_switches_have_one() {
    let script = |entries: &[&str]| {
        let entries = entries.iter().map(|it| format!("mlnx_qos -i eth1 --dscp2prio={it}\n"));
        String::from_iter(entries) + "mlnx_qos -i eth1 --pfc 0,0,0,0,0,1,0,0\nNCCL_IB_TC=106"
    };
    for (entries, data, cnp) in [
        (&["set,26,5"][..], 5, 6),
        (&["set,26,2", "set,48,7", "set,26,5"], 5, 7),
        (&["set,26,5", "del,26,3"], 5, 6),
        (&["set,26,5", "del,26,5"], 0, 6),
        (&["del,26,5"], 3, 6),
        (&["del,26,3"], 0, 6),
        (&["del,26,4", "set,26,5"], 5, 6),
    ] {
        let Imported { fabric, import } = Imported::of(&[("s.sh", &script(entries))]);
        let priorities = [fabric.loads[0].priority, fabric.settings.nic.cnp_priority];
        assert_eq!(priorities.map(u8::from), [data, cnp], "{entries:?}");
        assert_eq!(import.notes.iter().any(|it| it.text.contains("not protect")), data != 5);
    }
    let rack = Imported::rack_with("s.sh", &script(&["set,26,5"]));
    assert_eq!(u8::from(rack.fabric.loads[0].priority), 3);
    rack.notes(NoteKind::Check, "DSCP 26 (priority 5 and class 3)");
}

#[test]
fn an_mtu_must_have_room_for_the_largest_headers_of_roce() {
    for (mtu, payload) in [(4191, 2048), (4192, 4096)] {
        let imported = Imported::of(&[("s.sh", &format!("ip link set eth2 mtu {mtu}"))]);
        assert_eq!(imported.fabric.settings.packet.payload, Bytes(payload));
    }
}

#[test]
fn a_default_gives_way_to_a_value_however_the_file_sets_it() {
    for start in [
        "env:\n- name: NCCL_IB_TC\n  value: \"160\"\ncommand:\n- bash\n- -c\n- |\n  ",
        "#!/bin/bash\n#SBATCH --export=ALL,NCCL_IB_TC=160\n",
        "declare -ix NCCL_IB_TC=160\n",
        "export NCCL_IB_TC=160 ARGS=\"-a -b\"\n",
    ] {
        let script = format!("{start}export NCCL_IB_TC=${{NCCL_IB_TC:-106}}\n");
        assert_eq!(settings(&script), settings("NCCL_IB_TC=160"), "{script}");
    }
}

#[test]
fn a_default_that_nccl_would_refuse_is_left_out() {
    let script = "A=${A:-auto}\nif [ $A != auto ]; then export NCCL_ALGO=$A NCCL_PROTO=$A; fi";
    assert_eq!(settings(script), settings("NCCL_DEBUG=INFO"));
    Imported::of(&[("s.sh", script)]).notes(NoteKind::LeftOut, "NCCL_ALGO=auto");
}

#[test]
fn a_semicolon_ends_a_list_only_where_a_shell_would_see_it() {
    for (file, algorithm) in [
        (r#"{"Env": ["NCCL_ALGO=ring;allreduce:tree"]}"#, "tree"),
        ("environment:\n  - NCCL_ALGO=ring;broadcast:ring;allreduce:tree", "tree"),
        ("docker run -e 'NCCL_ALGO=ring;allreduce:tree' trainer", "tree"),
        ("export NCCL_ALGO=ring;allreduce:tree", "ring"),
        ("bash -c 'NCCL_ALGO=ring;job'", "ring"),
    ] {
        assert_eq!(settings(file), settings(&format!("NCCL_ALGO={algorithm}")), "{file}");
    }
}

#[test]
fn a_list_with_a_space_is_refused_as_nccl_refuses_it() {
    for (script, list) in [
        ("export NCCL_ALGO=\"ring; allreduce:tree\"", "ring; allreduce:tree"),
        ("NCCL_ALGO=ring; allreduce:tree", "ring; allreduce:tree"),
        ("NCCL_PROTO='ll, simple' train", "ll, simple"),
        ("NCCL_PROTO='ll, simple' train # or NCCL_PROTO=ll", "ll, simple"),
        ("docker run -e \"NCCL_ALGO=ring; allreduce:tree\" trainer", "ring; allreduce:tree"),
        ("mpirun -x 'NCCL_PROTO=ll, simple' train", "ll, simple"),
        (r#"{"Env": ["NCCL_PROTO=ll, simple", "A=1"]}"#, "ll, simple"),
        ("- NCCL_ALGO=ring; allreduce:tree", "ring; allreduce:tree"),
    ] {
        let files = [&crate::import::RACK[..], &[("s.sh", script)]].concat();
        let error = crate::import::try_import(&files).unwrap_err().to_string();
        assert!(error.starts_with("s.sh:1: ") && error.contains(list), "{error}");
    }
}

#[test]
fn a_list_takes_nothing_from_the_rest_of_its_line() {
    for script in [
        r#"export NCCL_PROTO=LL # was NCCL_PROTO="LL128""#,
        r#"export NCCL_PROTO=LL; echo not NCCL_PROTO="LL128""#,
        r#"export NCCL_PROTO=LL OLD_NCCL_PROTO="LL128""#,
        r#"export NCCL_PROTO="LL ""#,
        "NCCL_PROTO=LL;allreduce:LL # for all",
        "NCCL_PROTO=LL train",
        "bash -c 'NCCL_PROTO=LL train'",
        "bash -c 'NCCL_PROTO=LL; train'",
        "command: [env, NCCL_PROTO=LL, train,\n  now]",
        "env: [NCCL_PROTO=LL, A=1]",
    ] {
        assert_eq!(settings(script), settings("NCCL_PROTO=LL"), "{script}");
    }
}

#[test]
fn lines_may_end_in_lone_carriage_returns() {
    let script = "export NCCL_DEBUG=INFO\r# The class of RoCE\rexport NCCL_IB_TC=160\r";
    assert_eq!(settings(script), settings("NCCL_IB_TC=160"));
}

#[test]
fn two_files_disagree_only_if_their_whole_lists_do() {
    for (list, disagrees) in [("simple;allreduce:ll", false), ("simple", true)] {
        let quoted = format!("NCCL_PROTO=\"{list}\"");
        let files = [("a.env", quoted.as_str()), ("nccl.conf", "NCCL_PROTO=simple;allreduce:ll")];
        let notes = Imported::of(&files).import.notes;
        assert_eq!(notes.iter().any(|it| it.text.contains("NCCL_PROTO is")), disagrees, "{list}");
    }
}

#[test]
fn a_default_replaces_an_empty_variable_only_after_a_colon() {
    let with = |value| settings(&format!("X=\nexport NCCL_PROTO=LL NCCL_IB_TC={value}"));
    assert_eq!(with("${X:-136}"), with("136"));
    assert_eq!(with("${X-136}"), settings("NCCL_PROTO=LL"));
}

#[test]
fn a_variable_ends_with_its_function_or_its_subshell() {
    let export = "export NCCL_IB_TIMEOUT=${T:-22}";
    for (script, value) in [
        (format!("wait() {{ local T=5; sleep $T; }}\n{export}"), 22),
        (format!("wait() {{ local T; T=5; }}\n{export}"), 22),
        (format!("((T=5))\n{export}"), 5),
        (format!("( T=5; sleep $T )\n{export}"), 22),
        (format!("(\n  T=5\n  {export}\n)"), 5),
        (format!("start() {{\n  local T=5\n  {export}\n}}"), 5),
    ] {
        assert_eq!(settings(&script), settings(&format!("NCCL_IB_TIMEOUT={value}")), "{script}");
    }
}

#[test]
fn a_value_beats_a_default_and_that_beats_nccls_own_file_whatever_their_names() {
    let all = [
        ("the-longest-name.conf", "T=${T:-16}\nexport NCCL_IB_TIMEOUT=$T"),
        ("a-long-name.sh", "export NCCL_IB_TIMEOUT=\"${NCCL_IB_TIMEOUT:-17}\""),
        ("nccl.conf", "NCCL_IB_TIMEOUT=18"),
    ];
    for (&[winner, loser], value) in all.array_windows().zip([16, 17]) {
        for files in [[winner, loser], [loser, winner]] {
            assert_eq!(settings_from(&files), settings(&format!("NCCL_IB_TIMEOUT={value}")));
        }
    }
}
