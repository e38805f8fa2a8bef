//! `config export`, as a user calls it. The contents of its files are tested in the crate `config`.

use crate::harness::{TestDir, names_in};

const SCENARIO: &str = r#"
schemes = ["dcqcn", "hpcc"]
topology = { kind = "clos", hosts_per_leaf = 2, leaves = 2, spines = 1 }
flows = [{ file = "flows.csv" }]
switch.ecn = { kmin = "10kB", kmax = "40kB", pmax = 0.333 }
"#;

fn with_inputs() -> TestDir {
    let dir = TestDir::new();
    dir.write("s.toml", SCENARIO);
    dir.write("flows.csv", "src,dst,bytes,start_ns\n0,3,1000000,0\n1,3,1000000,0\n");
    dir
}

#[test]
fn an_export_shows_what_it_rounded_and_leaves_a_scenario_that_runs_with_those_values() {
    let dir = with_inputs();
    let ended = dir.call("config export s.toml --format sonic --out out").exits(0);
    ended.prints("switch.ecn.pmax: 0.333 becomes 0.33").prints("loaded on a real switch");
    assert_eq!(Vec::from_iter(names_in(&dir.path("out/sonic"))), ["leaf-0", "leaf-1", "spine-0"]);
    assert!(!dir.path("out/nccl.env").exists());

    dir.call("run out/rounded.toml --seeds 1 --out exported").exits(0);
    dir.call("run s.toml --scheme dcqcn --set switch.ecn.pmax=0.33 --seeds 1 --out by-hand")
        .exits(0);
    let run = |out| dir.run_folder(out, "dcqcn", 1);
    assert_eq!(run("exported").digest(), run("by-hand").digest());
}

#[test]
fn without_a_format_all_are_written_and_a_scheme_that_no_nic_runs_is_reported() {
    let dir = with_inputs();
    dir.call("config export s.toml --scheme hpcc --out out")
        .exits(0)
        .prints("scheme=hpcc: No `mlxconfig` setting");
    for file in
        ["nvue/leaf-0.sh", "mlxconfig.sh", "mlnx_qos.sh", "nccl.env", "topology.dot", "notes.md"]
    {
        assert!(dir.path("out").join(file).exists(), "{file}");
    }
}

#[test]
fn files_that_another_export_left_get_a_warning_and_the_scenario_is_never_overwritten() {
    let dir = with_inputs();
    dir.call("config export s.toml --out out").exits(0);
    let other = dir.call("config export s.toml --format nccl --set switch.alpha=1 --out out");
    other.exits(0).complains("is left from another export");
    dir.call("config export out/rounded.toml --out out").exits(2).complains("would overwrite");
}

#[test]
fn a_file_of_a_load_that_the_scenario_no_longer_has_gets_a_warning() {
    let job = |priority| format!("[[training]]\nranks = 2\nbytes = '1MB'\npriority = {priority}\n");
    let read = "[[reads]]\nservers = 2\nclients = 1\nbytes = '1kB'\n";
    for (earlier, later, left) in [
        (job(3) + &job(4), job(3), "nccl-priority-4.env"),
        (job(3) + read, job(3), "placement.csv"),
        (job(3) + read, read.to_owned(), "ranks.csv"),
    ] {
        let dir = TestDir::with_scenario("topology = { kind = 'star', hosts = 8 }\n");
        let fabric = std::fs::read_to_string(dir.path("scenario.toml")).unwrap();
        let export = |loads: &str| {
            std::fs::write(dir.path("scenario.toml"), format!("{fabric}{loads}")).unwrap();
            dir.call("config export scenario.toml --scheme dcqcn --out out")
        };
        export(&earlier).exits(0);
        export(&later).exits(0).complains(&format!("{left} is left from another export"));
    }
}
