//! A mistake gets exit 2, its place and a remedy, and changes nothing on disk.

use crate::harness::{Ended, INCAST, TestDir};

/// Hosts 0 and 1 on switch 4, and hosts 2 and 3 on switch 5.
const ISLANDS: &str =
    "6 2 4\n4 5\n0 4 100Gbps 1us 0\n1 4 100Gbps 1us 0\n2 5 100Gbps 1us 0\n3 5 100Gbps 1us 0\n";

#[track_caller]
fn refused(test_dir: &TestDir, args: &str) -> Ended {
    let before = test_dir.contents();
    let ended = test_dir.call(args).exits(2);
    let after = test_dir.contents();
    assert!(after == before, "{args} changed something among {:#?}", after.keys());
    assert_eq!(ended.stdout, "");
    ended
}

#[track_caller]
fn refused_scenario(scenario: &str) -> Ended {
    refused(&TestDir::with_scenario(scenario), "run scenario.toml").complains("help:")
}

#[track_caller]
fn refused_files(topology: &str, flows: &str) -> Ended {
    let test_dir = TestDir::new();
    test_dir.write("topology.txt", topology);
    test_dir.write("flows.csv", format!("id,src,dst,bytes,start_ns,priority,after,tag\n{flows}"));
    refused(&test_dir, "run --topology topology.txt --flows flows.csv").complains("help:")
}

#[test]
fn an_unknown_key_is_answered_with_the_nearest_one() {
    refused_scenario(&INCAST.replace("queue_limit", "queue_limt"))
        .complains("scenario.toml:6")
        .complains("queue_limit");
}

#[test]
fn a_wrong_unit_is_pointed_at() {
    refused_scenario(&INCAST.replace("200kB", "200Gbps")).complains("scenario.toml:6");
}

#[test]
fn headroom_larger_than_the_buffer_is_pointed_at() {
    refused_scenario(&INCAST.replace(r#"queue_limit = "200kB""#, r#"headroom = "1GB""#))
        .complains("scenario.toml:6")
        .complains("headroom");
}

#[test]
fn an_unreachable_host_is_named() {
    refused_files(ISLANDS, "1,0,1,100,0,3,,\n2,0,3,100,0,3,,\n")
        .complains("flows.csv:3")
        .complains("host-3 is unreachable");
}

#[test]
fn a_dependency_cycle_is_pointed_at() {
    refused_files(ISLANDS, "1,0,1,100,0,3,2,\n2,1,0,100,0,3,1,\n")
        .complains("flows.csv:3")
        .complains("1 -> 2 -> 1");
}

#[test]
fn truncated_files_are_refused_where_they_end() {
    refused_scenario(&INCAST[..INCAST.len() - 4]).complains("scenario.toml:10");
    refused_files(&ISLANDS[..ISLANDS.len() - 10], "1,0,1,100,0,3,,\n").complains("topology.txt:6");
    refused_files(ISLANDS, "1,0,1,100,0,3,,\n2,0,1").complains("flows.csv:3");
}

#[test]
fn a_mistake_that_only_some_seeds_make_is_found_before_any_run() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'file', file = 'topology.txt' }\n\
         reads = [{ servers = 1, clients = 1, bytes = '1kB' }]\n",
    );
    test_dir.write("topology.txt", ISLANDS);
    for first in 1..=8 {
        refused(&test_dir, &format!("run scenario.toml --set seed={first} --seeds 30"))
            .complains("unreachable");
    }
}

#[test]
fn bad_arguments_are_refused() {
    let test_dir = TestDir::with_scenario(INCAST);
    for flags in [
        "--scheme tcp",
        "--seed 0",
        "--seeds 0",
        "--seed 18446744073709551615",
        "--threads 0",
        "--processes many",
        "--set switch.buffer",
        "--set switch.bufer=1MB",
        "--flows missing.csv",
        "--out scenario.toml",
    ] {
        refused(&test_dir, &format!("run scenario.toml {flags}"));
    }
    refused(&test_dir, "run");
    refused(&test_dir, "run missing.toml").complains("missing.toml");
    refused(&test_dir, "export missing messages").complains("missing");
}

#[test]
fn an_unknown_table_is_answered_with_the_known_ones() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    refused(&test_dir, "export o/hpcc/seed-1 mesages").complains("deliveries");
}

#[test]
fn an_earlier_result_is_never_overwritten() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --seed 2 --scheme hpcc --out o").exits(0);
    let mut earlier = test_dir.contents();
    earlier.retain(|path, _| path.iter().any(|part| part == "seed-2"));
    assert!(earlier.len() > 1);

    refused(&test_dir, "run scenario.toml --seeds 2 --out o").complains("o/hpcc/seed-2");
    test_dir.call("run scenario.toml --out o").exits(0);

    let now = test_dir.contents();
    assert!(earlier.iter().all(|(path, bytes)| now[path] == *bytes));
}

#[test]
fn the_wrong_file_or_folder_is_answered_with_the_right_one() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    refused(&test_dir, "export o messages").complains("such as o/dcqcn/seed-1");
    refused(&test_dir, "check scenario.toml").complains("`describe`");
    refused(&test_dir, "run scenario.toml --out o").complains("--resume");
    refused(&test_dir, "runs list --cluster o")
        .complains("there is no o/cluster.toml; `cluster up");
}

#[test]
fn a_million_threads_is_only_a_ceiling() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --threads 1000000").exits(0);
}

#[test]
fn an_endless_file_of_settings_is_refused() {
    let test_dir = TestDir::with_scenario(INCAST);
    for args in ["sweep --plan /dev/zero", "cluster status --cluster /dev/zero"] {
        refused(&test_dir, args).complains("more than 1048576 bytes");
    }
}

#[test]
fn a_sweep_file_is_read_in_the_encodings_of_windows() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 3 }\nreads = [{ servers = 2, clients = 1, bytes = '1kB' }]",
    );
    let plan =
        "# 5 \u{b5}s\nscenario = 'scenario.toml'\nschemes = ['dcqcn']\nvary.nic.qps = [1, 2]\n";
    let wide = format!("\u{feff}{plan}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for saved in [wide, Vec::from_iter(plan.chars().map(|it| it as u8))] {
        std::fs::write(test_dir.path("plan.toml"), saved).unwrap();
        test_dir
            .call("sweep --plan plan.toml --out out --threads 1")
            .exits(0)
            .prints("2 of 2 runs");
    }
}
