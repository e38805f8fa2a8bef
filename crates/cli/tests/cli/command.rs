//! What goes in and what comes out. Scripts outside the project depend on the names here.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::harness::{INCAST, TestDir, names_in};

const TOPOLOGY: &str = "3 1 2\n2\n0 2 100Gbps 0.001ms 0\n1 2 100Gbps 0.001ms 0\n";
const HPCC_FLOWS: &str = "2\n0 1 3 100 50000 0\n1 0 3 100 7 0.001\n";

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn tables_have_the_promised_columns() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let header = |table| run.export(table).lines().next().unwrap().to_owned();

    assert_eq!(
        header("messages"),
        "id,src,dst,bytes,priority,tag,connection,sequence,start_ns,delivered_ns,acked_ns,\
         ideal_ns,outcome,via,ready_ns,cleared_ns,failed_ns"
    );
    assert_eq!(header("deliveries"), "at_ns,host,id,connection,sequence");
    assert_eq!(header("drops"), "at_ns,node,port,priority,src,dst,cause");
    assert_eq!(header("pauses"), "node,port,priority,from_ns,until_ns");
    assert_eq!(header("queues"), "at_ns,node,port,priority,bytes,peak_bytes");
}

#[test]
fn the_summary_has_the_promised_fields_and_agrees_with_the_tables() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --set nic.ack_every=1 --out o").exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let summary = run.summary();
    let (from, until) = (run.column("pauses", "from_ns"), run.column("pauses", "until_ns"));
    let pauses: Vec<_> = until.iter().zip(from).map(|(until, from)| until - from).collect();
    let number = |field| summary.pointer(field).and_then(|value| value.as_u64()).expect(field);

    assert_eq!(summary["status"], "finished");
    assert_eq!((summary["saved"].as_bool(), number("/copies")), (Some(false), 1));
    // 64 packets from each of 8 servers, and an ACK for each, over two links.
    assert_eq!(number("/link_transmissions"), 8 * 64 * 2 * 2);
    let messages = ["/messages/total", "/messages/delivered", "/messages/failed"];
    assert_eq!(messages.map(number), [8, 8, 0]);
    assert_eq!(number("/messages/delivered_bytes"), 8 * 256 * 1024);
    let drops = ["/drops/overflow", "/drops/watchdog", "/drops/ttl", "/drops/crashed_or_cut"];
    assert_eq!(drops.map(number), [0; 4]);
    assert_eq!(["/watchdog/deadlocks", "/watchdog/storms"].map(number), [0; 2]);
    assert!(number("/pause/frames") >= pauses.len() as u64);
    // Each row is rounded to a nanosecond.
    assert!(number("/pause/longest_ns").abs_diff(*pauses.iter().max().unwrap()) <= 1);
    assert!(number("/pause/total_ns").abs_diff(pauses.iter().sum()) <= pauses.len() as u64);
    assert!(summary.pointer("/pause/bound_ns").is_some());
}

#[test]
fn a_run_prints_a_column_for_each_scheme_and_a_plain_answer() {
    let test_dir = TestDir::with_scenario(&format!(
        "{}[[training]]\nranks = '0-3'\nbytes = '1MB'\n\
         [[background]]\nhosts = '4-7'\nbytes = '10kB'\nload = 0.1\nduration = '50us'\n",
        INCAST.replace("hosts = 9", "hosts = 17")
    ));
    let printed = test_dir
        .call("run --verbose scenario.toml --out o")
        .exits(0)
        .prints("o/report.html")
        .stdout;
    let (table, answer) = printed.split_once("Did any queue overflow").unwrap();

    assert!(table.lines().any(|line| line.contains("dcqcn") && line.contains("hpcc")));
    let rows = "Read time, p50|Read time, p99|Read time, max|all-reduce time|bus bandwidth|\
                FCT slowdown|Incast fairness|Throughput of background|Time paused, host|\
                Longest PFC pause|Peak queue|Peak buffer|Drops";
    rows.split('|').for_each(|row| assert!(table.contains(row), "no `{row}` in\n{table}"));
    assert_eq!(answer.matches("The model dropped nothing, but").count(), 2, "{answer}");
    assert!(test_dir.path("o/report.html").exists());
}

#[test]
fn the_shipped_incast_fills_its_queue_in_under_a_microsecond_and_drops_only_without_headroom() {
    let test_dir = TestDir::with_scenario(include_str!("../../../../scenarios/incast.toml"));
    test_dir
        .call("run scenario.toml --scheme hpcc --out o")
        .exits(0)
        .prints("A real switch would have overflowed, as 1 lossless queue reached the limit.");
    let ports = test_dir.run_folder("o", "hpcc", 1).rows("ports");
    let fills: Vec<u64> = ports.iter().filter_map(|port| port["fill_ns"].parse().ok()).collect();
    assert!(matches!(fills[..], [600..=700]), "{fills:?}");

    test_dir
        .call("run --verbose scenario.toml --scheme hpcc --out tight --set switch.headroom=10kB")
        .exits(0)
        .prints("Overflow dropped");
    let run = test_dir.run_folder("tight", "hpcc", 1);
    assert_eq!(run.summary()["drops"]["overflow"], run.rows("drops").len());
}

#[test]
fn each_run_gets_a_new_folder_by_default() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml").exits(0).prints("results/scenario-1/report.html");
    test_dir.call("run scenario.toml").exits(0).prints("results/scenario-2/report.html");
}

#[test]
fn a_seed_gives_the_same_result_alone_as_among_others() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --seed 4 --seeds 3 --threads 4 --out many").exits(0);
    test_dir.call("run scenario.toml --seed 5 --scheme hpcc --out one").exits(0);

    for scheme in ["many/dcqcn", "many/hpcc"] {
        assert_eq!(
            Vec::from_iter(names_in(&test_dir.path(scheme))),
            ["seed-4", "seed-5", "seed-6"]
        );
    }
    let among_others = test_dir.run_folder("many", "hpcc", 5);
    among_others.assert_same_result_as(&test_dir.run_folder("one", "hpcc", 5));
    test_dir.call("run many/hpcc/seed-5/scenario.toml --out again").exits(0);
    among_others.assert_same_result_as(&test_dir.run_folder("again", "hpcc", 5));
}

#[test]
fn the_largest_seed_runs_and_can_be_repeated() {
    let (test_dir, seed) = (TestDir::with_scenario(INCAST), i64::MAX);
    test_dir.call(&format!("run scenario.toml --seed {seed} --out o")).exits(0);
    test_dir.call(&format!("run o/hpcc/seed-{seed}/scenario.toml")).exits(0);
}

#[test]
fn a_topology_and_flows_need_no_scenario_and_may_be_gzipped() {
    let test_dir = TestDir::new();
    for (name, text) in [("topology.txt", TOPOLOGY), ("flows.txt", HPCC_FLOWS)] {
        test_dir.write(name, text);
        test_dir.write(&format!("{name}.gz"), gzip(text));
    }
    test_dir.call("run --topology topology.txt --flows flows.txt --out plain").exits(0);
    test_dir.call("run --topology topology.txt.gz --flows flows.txt.gz --out packed").exits(0);

    let plain = test_dir.run_folder("plain", "hpcc", 1);
    assert_eq!(plain.column("messages", "id"), [0, 1]);
    assert_eq!(plain.column("messages", "bytes"), [50_000, 7]);
    assert_eq!(plain.column("messages", "start_ns"), [0, 1_000_000]);
    assert_eq!(test_dir.run_folder("packed", "hpcc", 1).digest(), plain.digest());
}

#[test]
fn a_gzipped_scenario_runs_and_a_truncated_one_does_not() {
    let (test_dir, packed) = (TestDir::new(), gzip(INCAST));
    test_dir.write("whole.toml.gz", &packed);
    test_dir.write("cut.toml.gz", &packed[..packed.len() - 4]);
    test_dir.call("run whole.toml.gz").exits(0);
    test_dir.call("run cut.toml.gz").exits(2).complains("cut.toml.gz");
}

#[test]
fn days_of_idle_simulated_time_are_skipped() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (out, placement) in [("a", "--threads 2"), ("b", "--processes per-node")] {
        let sets = "--set reads.count=2 --set reads.every=500000s";
        test_dir.call(&format!("run scenario.toml {sets} {placement} --out {out}")).exits(0);
        let starts = test_dir.run_folder(out, "dcqcn", 1).column("messages", "start_ns");
        assert_eq!(starts.last(), Some(&500_000_000_000_000));
    }
}

#[test]
fn the_version_names_the_build_that_a_cluster_compares() {
    TestDir::new().call("--version").exits(0).prints(&format!("build {})", fabric_study::BUILD));
}

#[test]
#[cfg(target_os = "linux")]
fn no_more_runs_are_under_way_than_the_limit_on_open_files_allows() {
    let test_dir = TestDir::with_scenario(INCAST);
    for command in ["run", "sweep"] {
        let args = format!("{command} scenario.toml --seeds 32 --threads 64 --out {command}");
        test_dir.start_under("prlimit --nofile=160", &args).wait().exits(0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_command_that_cannot_start_a_thread_does_without_it_or_says_so() {
    let test_dir = TestDir::with_scenario(INCAST);
    for command in ["run", "sweep"] {
        for threads in [0, 1, 2, 3, 4, 5, 6, 8, 10, 14] {
            let limit = crate::harness::with_room_for(threads);
            let args = format!("{command} scenario.toml --threads 4 --out {command}-{threads}");
            let ended = test_dir.start_under(&limit, &args).wait();
            assert!(!ended.stderr.contains("panicked"), "{args}: {}", ended.stderr);
            if ended.code != Some(0) {
                ended.exits(3).complains("cannot start a thread").complains("--threads");
            }
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn serve_answers_or_exits_under_any_limit_on_threads() {
    use std::io::{Read, Write};

    let test_dir = TestDir::new();
    let answers = |threads| {
        let mut server = test_dir
            .start_under(&crate::harness::with_room_for(threads), "serve . --listen 127.0.0.1:0");
        let has_begun = crate::harness::wait_for("serve to begin or end", || {
            let has_ended = server.child.try_wait().unwrap().is_some();
            (has_ended || server.printed().ends_with('\n')).then_some(!has_ended)
        });
        let (printed, mut answer) = (server.printed(), String::new());
        if has_begun {
            let (token, host) = printed.split_once("me:").unwrap().1.split_once('@').unwrap();
            let headers = format!("Authorization: Bearer {token}\r\nConnection: close");
            _ = std::net::TcpStream::connect(host.trim_end_matches(['/', '\n'])).and_then(
                |mut it| {
                    write!(it, "GET / HTTP/1.1\r\n{headers}\r\n\r\n")?;
                    it.read_to_string(&mut answer)
                },
            );
        }
        if answer.is_empty() {
            _ = server.child.kill();
            let ended = server.wait();
            assert!(!ended.stderr.contains("panicked"), "{threads}: {}", ended.stderr);
        }
        answer.starts_with("HTTP/1.1 2") || answer.starts_with("HTTP/1.1 3")
    };
    let cores = std::thread::available_parallelism().unwrap().get() as u64;
    assert_eq!([0, 1, 2].map(answers), [false; 3]);
    // A pool that takes a thread for each core must not leave too few for the rest.
    assert_eq!([4, cores + 3].map(answers), [true; 2]);
    assert!(cores < 4 || answers(cores));
}

#[test]
#[cfg(target_os = "linux")]
fn validate_and_export_do_with_few_threads_on_many_cores() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out out").exits(0);
    let limit = format!("env RAYON_NUM_THREADS=12 {}", crate::harness::with_room_for(12));
    for args in [
        "validate hardware --case 1 --threads 1",
        "export out/hpcc/seed-1 pcap --port 0 --out capture --threads 2",
    ] {
        test_dir.start_under(&limit, args).wait().exits(0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_sweep_on_one_thread_starts_no_thread_for_each_core() {
    let test_dir = TestDir::with_scenario(INCAST);
    let args = "sweep scenario.toml --out out --threads 1 --scheme hpcc --vary reads.bytes=1TB";
    let running = test_dir.start_under("env RAYON_NUM_THREADS=200", args);
    let has_begun = || test_dir.path("out/state.json").exists().then_some(());
    crate::harness::wait_for("the sweep to begin", has_begun);
    let threads = std::fs::read_dir(format!("/proc/{}/task", running.child.id())).unwrap().count();
    test_dir.call("sweep --cancel out").exits(0);
    running.wait().exits(3);
    assert!(threads < 100, "it has {threads} threads");
}

#[test]
#[cfg(target_os = "linux")]
fn serve_and_config_say_so_if_they_cannot_start_a_thread() {
    let test_dir = TestDir::with_scenario(INCAST);
    // There is no room for one stack of this size.
    let limit = format!(
        "env MALLOC_ARENA_MAX=1 RUST_MIN_STACK={} prlimit --as={}",
        4_u64 << 30,
        3_u64 << 30
    );
    for args in ["serve . --listen 127.0.0.1:0", "config export scenario.toml --out config"] {
        test_dir.start_under(&limit, args).wait().exits(3).complains("cannot start a thread");
    }
}
