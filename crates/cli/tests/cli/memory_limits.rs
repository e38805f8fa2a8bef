//! Commands keep to the memory that they may have, whatever files they meet.

use std::fs::File;
use std::process::Command;

use crate::harness::{Ended, INCAST, TestDir, say_skipped};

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

const CLOS: &str = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }";

fn under_limit(test_dir: &TestDir, limit: &str, args: &str) -> Ended {
    test_dir
        .start_under(&format!("env RAYON_NUM_THREADS=2 FABRIC_BENCH_MEMORY={limit}"), args)
        .wait()
}

/// One host is offered writes far faster than it can send them, and no estimate counts those that wait.
const GROWING: &str = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 17 }\nuntil = '12ms'\n\
    writes = [{ servers = 16, clients = 1, stripes = 16, block = '64kB', bytes = '1024kB', count = 100000, every = '100ns' }]";

#[test]
fn a_run_that_outgrows_the_stated_limit_is_stopped_and_goes_on_to_the_same_result() {
    let test_dir = TestDir::with_scenario(GROWING);
    let args = "run scenario.toml --threads 1 --out o";
    under_limit(&test_dir, "200MB", args).exits(3).complains("The runs are being stopped");
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert_eq!(run.summary()["reason"], "interrupted");
    test_dir.call(&format!("{args} --resume")).exits(0);
    test_dir.call("run scenario.toml --threads 1 --out whole").exits(0);
    assert_eq!(run.digest(), test_dir.run_folder("whole", "dcqcn", 1).digest());
}

#[test]
fn a_run_whose_packets_fill_the_stated_limit_stores_its_checkpoint_within_what_is_left() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nwatchdog.bound = '1s'\nswitch.buffer = '20GB'\n\
         topology = { kind = 'star', hosts = 33, delay = '4ms', rate = '400Gbps' }\n\
         reads = [{ servers = 32, clients = 1, bytes = '400MB' }]",
    );
    test_dir.call("run scenario.toml --threads 1 --out whole").exits(0);
    for threads in [1, 3] {
        let (out, args) = (format!("o{threads}"), format!("run scenario.toml --threads {threads}"));
        let stopped = under_limit(&test_dir, "300MB", &format!("{args} --out {out}"));
        let stopped = stopped.exits(3).complains("The runs are being stopped");
        assert!(!stopped.stderr.contains("run out of memory"));
        test_dir.call(&format!("{args} --out {out} --resume")).exits(0);
        let run = test_dir.run_folder(&out, "pfc-only", 1);
        assert!(run.summary()["resumed_from_ns"].as_u64() > Some(0));
        assert_eq!(run.digest(), test_dir.run_folder("whole", "pfc-only", 1).digest());
    }
}

#[test]
fn a_command_to_which_the_system_refuses_memory_says_so_and_does_not_abort() {
    // Drawing these reads takes more than that, before any estimate is made.
    let reads = "reads = [{ servers = 8, clients = 1, bytes = '4kB', count = 10000000 }]";
    let test_dir = TestDir::with_scenario(&format!("schemes = ['dcqcn']\n{CLOS}\n{reads}"));
    let limited =
        test_dir.start_under("prlimit --as=450000000", "run scenario.toml --threads 1 --out o");
    limited.wait().exits(3).complains("has run out of memory");
}

#[test]
fn a_run_is_not_refused_for_rows_that_it_streams_or_never_writes() {
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\n{CLOS}\ntraining = [{{ ranks = 32, bytes = '16kB', algorithm = 'ring', iterations = 600 }}]"
    ));
    under_limit(&test_dir, "300MB", "run scenario.toml --threads 2 --out ring").exits(0);
    let reads =
        "reads = [{ servers = 31, clients = 1, bytes = '64kB', count = 1000000, every = '1ms' }]";
    test_dir.write("reads.toml", format!("schemes = ['dcqcn']\nuntil = '2ms'\n{CLOS}\n{reads}"));
    test_dir.call("describe reads.toml").exits(0).prints("about 100 MB");
}

#[test]
fn reads_that_must_all_wait_at_once_are_refused_and_the_same_reads_spaced_out_are_not() {
    let reads = "reads = [{ servers = 31, clients = 1, bytes = '64kB', count = 1000000 }]";
    let test_dir =
        TestDir::with_scenario(&format!("schemes = ['dcqcn']\nuntil = '10us'\n{CLOS}\n{reads}"));
    let args = "run scenario.toml --threads 1 --out o";
    under_limit(&test_dir, "2GB", args).exits(2).complains("GB of memory, but only");
    under_limit(&test_dir, "2GB", &format!("{args} --set reads.0.every=1ms")).exits(0);
}

#[test]
fn a_condensed_run_with_a_qp_for_each_message_keeps_no_closed_qp() {
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\nprofile = 'hpcc-ns3'\nrecords.max_slice_rows = 100000\n{CLOS}\n\
         training = [{{ ranks = 16, bytes = '16kB', algorithm = 'ring', iterations = 1200 }}]"
    ));
    // Its report needs over half of what its simulation would with those.
    let args = "run scenario.toml --threads 2 --out o";
    under_limit(&test_dir, "300MB", args).exits(2).complains("GB of memory, but only");
    under_limit(&test_dir, "450MB", args).exits(0);
    let summary = test_dir.run_folder("o", "dcqcn", 1).summary();
    assert_eq!(summary["condensed"]["checked_messages"], summary["messages"]["total"]);
    test_dir.call("check o").exits(0);
}

#[test]
fn a_verdict_lists_a_runs_first_incasts_and_counts_them_all() {
    let reads = "reads = [{ servers = 8, clients = 8, fan_in = 2, bytes = '4kB', count = 2500, every = '5us' }]";
    let test_dir = TestDir::with_scenario(&format!("schemes = ['dcqcn']\n{CLOS}\n{reads}"));
    test_dir.call("run scenario.toml --out o").exits(0).prints("2,500 incasts");
    test_dir.call("report o").exits(0).prints("of their 5,000 senders");
    let verdict = crate::harness::report(&test_dir, "");
    assert_eq!(verdict["incasts"].as_array().unwrap().len(), 1000);
    let total = &verdict["incast_totals"][0];
    assert_eq!([&total["incasts"], &total["senders"]], [2500, 5000]);
}

#[test]
fn exports_that_sort_give_the_same_within_a_limit_that_their_rows_exceed() {
    let load = "background = [{ hosts = 'all', bytes = '4kB', load = 0.3, duration = '15ms' }]\n\
        reads = [{ servers = 24, clients = 1, bytes = '1MB', count = 20, every = '100us' }]";
    let test_dir = TestDir::with_scenario(&format!("schemes = ['pfc-only']\n{CLOS}\n{load}"));
    test_dir.call("run scenario.toml --threads 2 --out o").exits(0);
    for what in ["hpcc-fct", "hpcc-pfc"] {
        let args = format!("export o/pfc-only/seed-1 {what}");
        let (all, within) =
            (test_dir.call(&args).exits(0), under_limit(&test_dir, "120MB", &args).exits(0));
        assert!(all.stdout.lines().count() > 100 && all.stdout == within.stdout, "{what}");
    }
}

#[test]
fn a_window_from_the_start_does_not_keep_every_message_inside_a_domain() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['hpcc']\nengine = 'sampled'\ncoverage = '1%'\nmax_exact_work = 0\n\
         servers = { count = 32, gpus = 8, gpu = 'b200', domain = 32 }\nstorage.hosts = 16\nswitch.preset = 'spectrum-4'\n\
         topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 2, rails = 1, length = '20m' }\n\
         requirements.read_p99 = 'under 1.5ms'\n\
         reads = [{ servers = 'storage', clients = 32, bytes = '4MB', count = 10, within = '60ms' }]\n\
         [[jobs]]\nranks = 128\niterations = 2\nparallelism.sharding = 'full'\ncompute = { forward = '2333us', optimiser = '1ms' }\n\
         model = { parameters = 10.4e6, layers = 4, hidden = 2048, sequence = 2048 }",
    );
    under_limit(&test_dir, "1500MB", "run scenario.toml --threads 2 --out o").exits(0);
}
