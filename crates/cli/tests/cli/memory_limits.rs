//! Commands keep to the memory that they may have, whatever files they meet.

use std::fs::File;
use std::process::Command;

use crate::harness::{INCAST, TestDir, say_skipped};

#[test]
fn a_run_finishes_or_is_refused_under_a_limit_on_its_address_space() {
    let test_dir = TestDir::new();
    let run = |megabytes: u64| {
        let wrapper = format!("prlimit --as={}", megabytes * 1_000_000);
        test_dir.start_under(&wrapper, "run starter --seeds 1 --threads 4 --out o").wait()
    };
    run(250).exits(2).complains("GB of memory, but only");
    run(700 + 5 * std::thread::available_parallelism().unwrap().get() as u64).exits(0);
}

#[test]
fn a_run_is_refused_by_the_limit_of_its_own_cgroup() {
    if !Command::new("unshare").args(["--mount", "true"]).status().is_ok_and(|it| it.success()) {
        return say_skipped("a mock cgroup needs a mount namespace");
    }
    let test_dir = TestDir::with_scenario(INCAST);
    std::fs::create_dir_all(test_dir.path("tree/job")).unwrap();
    for (name, text) in [
        ("tree/cgroup.controllers", "memory"),
        ("tree/job/cgroup.type", "domain"),
        ("tree/job/memory.max", "67108864"),
        ("tree/job/memory.current", "4096"),
        ("tree/job/memory.stat", "anon 4096"),
        ("tree/job/memory.swap.max", "0"),
        ("tree/job/memory.swap.current", "1125899906842624"),
        ("cgroup", "0::/job"),
        ("mountinfo", "30 1 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw"),
    ] {
        test_dir.write(name, format!("{text}\n"));
    }
    let enter = "mount --bind tree /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && \
        mount --bind mountinfo /proc/$$/mountinfo && exec \"$@\"";
    test_dir.write("enter", enter);
    let run = test_dir.start_under("unshare --mount sh enter", "run scenario.toml --out o");
    run.wait().exits(2).complains("GB of memory, but only");
}

#[test]
fn an_oversized_file_in_a_runs_folder_is_not_read() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme dcqcn --out o").exits(0);
    let stretch = |name| {
        File::options().write(true).open(test_dir.path(name)).unwrap().set_len(8 << 30).unwrap();
    };
    let call = |args| test_dir.start_under("prlimit --as=4000000000", args).wait();
    stretch("o/.fabric-bench-outputs");
    call("run scenario.toml --scheme hpcc --out o").exits(0);
    assert!(test_dir.path("o/.fabric-bench-outputs-2").exists());
    stretch("o/dcqcn/seed-1/summary.json");
    call("explain o/dcqcn/seed-1").complains("more than 1 GiB");
}

#[test]
fn a_stray_pipe_holds_no_command_up() {
    let test_dir = TestDir::with_scenario(INCAST);
    std::fs::create_dir(test_dir.path("o")).unwrap();
    assert!(
        Command::new("mkfifo").arg(test_dir.path("o/mlxconfig.sh")).status().unwrap().success()
    );
    let call = |args| test_dir.start_under("timeout 200", args).wait();
    call("config export scenario.toml --scheme dcqcn --format nccl --out o").exits(0);
    call("init o/mlxconfig.sh").exits(2).complains("not a plain file");
}

#[test]
fn the_report_on_millions_of_pauses_fits_where_its_run_did() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nswitch.xoff = '20kB'\n\
         topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '100Gbps' }\n\
         reads = [{ clients = '0-0', servers = '1-31', bytes = '2500MB' }]\n",
    );
    let limit = format!("prlimit --as={}", 700 << 20);
    test_dir.start_under(&limit, "run scenario.toml --threads 1 --out o").wait().exits(0);
    let run = fabric_records::Run::open(&test_dir.path("o/pfc-only/seed-1")).unwrap();
    assert!(run.rows::<fabric_records::PauseRow>().unwrap().count() > 2_000_000);
}
