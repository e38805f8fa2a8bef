//! `calibrate`, on a public log and on logs whose true settings are known.

use std::io::Read;
use std::process::Command;

use serde_json::Value;

use crate::harness::TestDir;

const RACK: &str = "schemes = ['dcqcn']\nnccl.schedule = 'nccl'\nservers = { count = 2, gpus = 8 }\n\
                    topology = { kind = 'rail-optimised', rate = '100Gbps', length = '3m' }\n";

/// The µs of an all-reduce on eight MI300X, from 8 B to 8 GiB. They are the example output of `all_reduce_perf` in
/// AMD's guide to benchmarking an MI300X system (rccl-tests ae3e635).
const MI300X: [f64; 31] = [
    34.13, 38.73, 39.48, 39.18, 39.36, 41.24, 44.23, 45.84, 44.6, 45.01, 43.72, 55.7, 44.39, 44.35,
    47.47, 59.18, 57.96, 58.47, 59.86, 90.74, 110.8, 169.7, 257.6, 428.1, 801.8, 1546.5, 3038.1,
    6003.9, 11938.0, 23849.0, 47488.0,
];

/// The log of an all-reduce on one server of eight GPUs, from 8 bytes up.
fn nccl_log(micros: &[f64]) -> String {
    let ranks =
        (0..8).map(|rank| format!("#  Rank  {rank} Group  0 Pid  17 on gpu1 device  {rank}\n"));
    let rows = (0..).zip(micros).map(|(power, time)| {
        let bytes = 8u64 << power;
        let (count, algbw) = (bytes / 4, bytes as f64 / time / 1e3);
        format!(
            "{bytes:12} {count:12}  float  sum  -1  {time}  {algbw:.2}  {:.2}  0\n",
            algbw * 1.75
        )
    });
    let header = "#  size  count  type  redop  root  time  algbw  busbw #wrong\n";
    String::from_iter(ranks) + header + &String::from_iter(rows)
}

fn calibrated(test_dir: &TestDir, files: &str) -> Value {
    let command = format!("calibrate scenario.toml {files} --out rack.toml --json --threads 2");
    serde_json::from_str(&test_dir.call(&command).exits(0).stdout).unwrap()
}

/// The relative errors of the sizes of a `test` that were held out.
fn errors(test: &Value, column: &str) -> Vec<f64> {
    let held_out = test["sizes"].as_array().unwrap().iter().filter(|it| it["fitted"] == false);
    held_out
        .map(|it| (it[column].as_f64().unwrap() / it["measured_ns"].as_f64().unwrap() - 1.0).abs())
        .collect()
}

#[test]
fn a_public_log_is_predicted_at_other_sizes_and_the_settings_carry_over_to_a_run() {
    let test_dir = TestDir::with_scenario(RACK);
    test_dir.write("out.log", nccl_log(&MI300X));
    let found = calibrated(&test_dir, "out.log");
    let [before, after] =
        ["before_ns", "after_ns"].map(|column| errors(&found["tests"][0], column));
    let mean = |errors: &[f64]| errors.iter().sum::<f64>() / errors.len() as f64;
    assert!(
        after.len() == 15 && mean(&before) > 0.25 && mean(&after) < 0.12 && after[14] < 0.03,
        "{found}"
    );
    let undetermined = found["undetermined"].to_string();
    assert!(
        undetermined.contains("nic.send_latency") && undetermined.contains("network_step_latency")
    );

    let load = "training = [{ ranks = '0-7', bytes = '4GiB' }]\n";
    test_dir.write("job.toml", format!("include = ['rack.toml']\n{RACK}{load}"));
    test_dir.call("run job.toml --out o").exits(0);
    std::fs::remove_file(test_dir.path("rack.toml")).unwrap();
    let predicted = found["tests"][0]["sizes"][29]["after_ns"].as_f64().unwrap() / 1e3;
    assert!(
        test_dir
            .run_folder("o", "dcqcn", 1)
            .export("nccl-tests")
            .contains(&format!(" {predicted:.1} "))
    );
    test_dir.call("run o/dcqcn/seed-1/scenario.toml --out again").exits(0);
    assert_eq!(
        test_dir.run_folder("again", "dcqcn", 1).digest(),
        test_dir.run_folder("o", "dcqcn", 1).digest()
    );
}

#[test]
fn rings_of_two_lengths_give_back_the_latencies_that_they_were_simulated_with() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nnccl = { schedule = 'nccl', algo = 'ring', proto = 'll' }\n\
         topology = { kind = 'star', hosts = 8 }\ntraining = [{ ranks = 2, bytes = '4KiB' }]\n",
    );
    for ranks in [2, 8] {
        let truth = "--set nccl.start_latency=30us --set nccl.network_step_latency=12us";
        test_dir
            .call(&format!("run scenario.toml {truth} --set training.ranks={ranks} --out o{ranks}"))
            .exits(0);
        let log = test_dir.run_folder(&format!("o{ranks}"), "dcqcn", 1).export("nccl-tests");
        let hosts = (0..ranks).map(|rank| format!("# Rank {rank} Pid 1 on host{rank}\n"));
        test_dir.write(&format!("{ranks}.log"), String::from_iter(hosts) + &log);
    }
    let found = calibrated(&test_dir, "2.log 8.log");
    for (at, key, nanos) in
        [(0, "nccl.start_latency=", 30_000), (1, "nccl.network_step_latency=", 12_000)]
    {
        let value =
            found["settings"][at].as_str().and_then(|it| it.strip_prefix(key)?.parse().ok());
        let error = value.map(|it: fabric_model::units::Duration| it.as_nanos().abs_diff(nanos));
        assert!(error.is_some_and(|error| error < nanos / 10), "{found}");
    }
    assert!(
        calibrated(&test_dir, "2.log")["undetermined"].to_string().contains("network_step_latency")
    );
}

#[test]
fn perftest_gives_the_latency_of_nics_and_the_mtu_and_counters_are_compared() {
    let test_dir = TestDir::with_scenario(&format!(
        "switch.latency = '700ns'\nnic.ack_every = 'auto'\n{RACK}"
    ));
    test_dir.write(
        "perftest.txt",
        "0:  RDMA_Write Latency Test\r\n0:  Mtu : 1024[B]\r\n\
         0:  #bytes #iterations t_min[usec] t_max[usec] t_typical[usec] 99% percentile[usec]\r\n\
         0: Conflicting CPU frequency values detected: 1500.0 != 1663.6.\r\n\
         0:  2 1000 4.70 13.20 4.74 4.91\r\n0:  64 1000 4.70 13.20 4.75 4.91\r\n\
         0:  RDMA_Write BW Test\r\n\
         0:  #bytes #iterations BW peak[MB/sec] BW average[MB/sec] MsgRate[Mpps]\r\n\
         0:  65536 5000 0.00 11034.01 \t 0.176544\r\n",
    );
    test_dir.write("nic.txt", "NIC statistics:\n  rx_prio3_bytes: 2000000000\n  rx_prio3_packets: 1800000\n  rx_prio3_pause: 14\n");
    let found = calibrated(&test_dir, "perftest.txt nic.txt");
    assert_eq!(found["settings"][0], "packet.payload=1KiB");
    // A switch and two short cables take 0.74 µs, which leaves 2 µs for each NIC.
    let latency = found["settings"][1].as_str().unwrap().strip_prefix("nic.send_latency=").unwrap();
    let nanos = latency.parse::<fabric_model::units::Duration>().unwrap().as_nanos();
    assert!(nanos.abs_diff(2000) < 30, "{latency}");
    // That bandwidth is 92.56 Gb/s, which is what headers leave of 100 Gb/s at this MTU.
    let stream = &found["tests"][1]["sizes"][0];
    let error = |column: &str| {
        (stream[column].as_f64().unwrap() / stream["measured_ns"].as_f64().unwrap() - 1.0).abs()
    };
    assert!(error("before_ns") > 0.05 && error("after_ns") < 0.01, "{found}");
    assert!(!found["settings"].to_string().contains("nic.efficiency"), "{found}");
    assert!(errors(&found["tests"][0], "after_ns")[0] < 0.01, "{found}");
    let (packets, pauses) = (&found["counters"][0], &found["counters"][1]);
    assert!((packets["simulated"].as_f64().unwrap() / 9e5 - 1.0).abs() < 0.05, "{packets}");
    assert_eq!([&pauses["measured"], &pauses["simulated"]], [7.0, 0.0]);
}

#[test]
fn logs_that_would_mislead_the_fit_are_refused_and_no_input_is_replaced() {
    let (test_dir, log) = (TestDir::with_scenario(RACK), nccl_log(&MI300X));
    for (text, words) in [
        ("hello\n".to_owned(), "no table of nccl-tests"),
        (log.replace("#  Rank  7", "..."), "not that of all-reduce on 7 ranks"),
        (log.replace("Rank", ""), "`Rank` lines"),
        (log.replace("sum", "none"), "does not say which collective"),
        (format!("$ ./sendrecv_perf\n{log}"), "sendrecv_perf cannot be simulated"),
        (log.replace("39.48", "N/A"), "x.log:12: this row is cut short or garbled"),
        (
            "RDMA_Write Bidirectional BW Test\n#bytes #iterations BW average[Gb/sec]\n2 9 1\n"
                .to_owned(),
            "without -b",
        ),
        ("rx_prio3_bytes: 5\n".to_owned(), "counters alone"),
    ] {
        test_dir.write("x.log", text);
        test_dir.call("calibrate scenario.toml x.log --out rack.toml").exits(2).complains(words);
    }
    test_dir.write("x.log", &log);
    let call =
        |flags: &str| test_dir.call(&format!("calibrate scenario.toml x.log {flags}")).exits(2);
    call("--out rack.toml --set servers.gpus=4").complains("do not fit the scenario");
    call("--out x.log");
    assert!(!test_dir.path("rack.toml").exists());
    assert_eq!(std::fs::read_to_string(test_dir.path("x.log")).unwrap(), log);
}

/// Returns the value that was `found` for a `key`, without its unit.
fn fitted(found: &Value, key: &str) -> Option<f64> {
    let mut settings = found["settings"].as_array().unwrap().iter();
    let value = settings.find_map(|it| it.as_str()?.strip_prefix(key)?.strip_prefix('='))?;
    Some(value.trim_end_matches(char::is_alphabetic).parse().unwrap())
}

fn stream_log(options: &str, gbps: f64) -> String {
    let row = |bytes: f64| format!("{bytes} 5000 {gbps:.2} {:.6}\n", gbps * 125.0 / bytes);
    let header = "#bytes #iterations BW average[Gb/sec] MsgRate[Mpps]";
    format!(
        "{options}\n{header}\n125 5000 1.00 1.0\n250 5000 2.00 1.0\n{}{}",
        row(65536.0),
        row(131072.0)
    )
}

#[test]
fn a_stream_is_simulated_on_the_ports_that_it_used() {
    let test_dir = TestDir::with_scenario(&RACK.replace("rail-optimised", "multi-plane"));
    // Headers leave 98 Gb/s of each port's 100.
    for (options, gbps, efficiency) in [
        ("Dual-port : ON\nNumber of qps : 8", 88.2, 0.45),
        ("Dual-port : OFF Device : mlx5_bond_0\nNumber of qps : 8", 88.2, 0.45),
        ("Dual-port : OFF Device : mlx5_bond_0\nNumber of qps : 1", 88.2, 0.9),
        ("Dual-port : OFF Device : mlx5_0\nNumber of qps : 8", 88.2, 0.9),
        ("Dual-port : OFF Device : mlx5_0\nNumber of qps : 8", 176.4, 0.9),
    ] {
        test_dir.write("x.log", stream_log(options, gbps));
        let found = calibrated(&test_dir, "x.log");
        assert!((fitted(&found, "nic.efficiency").unwrap() - efficiency).abs() < 0.015, "{found}");
        // The two small sizes are far off, and are not held against the fit.
        let file = std::fs::read_to_string(test_dir.path("rack.toml")).unwrap();
        assert!(file.contains("the worst is now 0."), "{file}");
    }
    test_dir.write("x.log", stream_log("Dual-port : ON", 88.2));
    test_dir.write("one.toml", RACK);
    test_dir.call("calibrate one.toml x.log --out rack.toml").exits(2).complains("Dual-port");
}

#[test]
fn a_full_send_queue_is_not_taken_for_a_slow_nic() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nswitch.buffer = '128MB'\n\
         topology = { kind = 'star', hosts = 2, rate = '400Gbps', length = '25km' }",
    );
    // The round trip is 500 µs, in which 128 messages of 64 KiB make 134 Gb/s.
    for (options, gbps, efficiency) in [
        ("TX depth : 128", 134.0, None),
        ("", 134.0, None),
        ("TX depth : 32\nNumber of qps : 4", 134.0, None),
        ("TX depth : 1024\nOutstand reads : 16", 16.7, None),
        // Here 100 messages take a round trip and 71 messages' time on the wire.
        ("TX depth : 128\nCQ Moderation : 100", 88.0, None),
        ("TX depth : 1024", 134.0, Some(0.34)),
    ] {
        let header = "#bytes #iterations BW average[Gb/sec]";
        test_dir.write("x.log", format!("{options}\n{header}\n65536 5000 {gbps}\n"));
        let found = calibrated(&test_dir, "x.log");
        let rounded = fitted(&found, "nic.efficiency").map(|it| (it * 100.0).round() / 100.0);
        assert_eq!(rounded, efficiency, "{options}: {found}");
        assert_eq!(found["notes"].to_string().contains("TX depth"), efficiency.is_none());
        let simulated_ns = found["tests"][0]["sizes"][0]["after_ns"].as_f64().unwrap();
        assert!((65536.0 * 8.0 / simulated_ns / gbps - 1.0).abs() < 0.02, "{options}: {found}");
    }
}

/// The log of an all-reduce on servers of eight GPUs, from 32 bytes up in steps of four.
fn log_of_servers(servers: u32, micros: &[f64]) -> String {
    let ranks = (0..8 * servers).map(|it| format!("# Rank {it} Pid 17 on gpu{}\n", it / 8));
    let rows = (0..).zip(micros).map(|(power, time)| {
        let bytes = 32u64 << (2 * power);
        let algbw = bytes as f64 / time / 1e3;
        let busbw = algbw * (2.0 - 0.25 / f64::from(servers));
        format!("{bytes} {} float sum -1 {time} {algbw:.2} {busbw:.2} 0\n", bytes / 4)
    });
    let header = "#  size  count  type  redop  root  time  algbw  busbw #wrong\n";
    String::from_iter(ranks) + header + &String::from_iter(rows)
}

#[test]
fn a_protocol_that_is_slow_on_a_rack_gets_its_own_latency() {
    // These are the times of the third rack of docs/calibration.md.
    let micros = [61.01, 61.26, 60.88, 60.17, 61.27, 75.12, 160.7, 557.0, 487.4, 560.9];
    let test_dir = TestDir::with_scenario(&RACK.replace("100Gbps", "400Gbps"));
    test_dir.write("two.log", log_of_servers(2, &micros));
    test_dir.write("one.log", log_of_servers(1, &[20.0; 5]));
    for (logs, own, other) in [
        ("two.log", "nccl.ll128_start_latency", "nccl.ll128_network_step_latency"),
        ("two.log one.log", "nccl.ll128_network_step_latency", "nccl.ll128_start_latency"),
    ] {
        let found = calibrated(&test_dir, logs);
        assert!(fitted(&found, own).is_some() && fitted(&found, other).is_none(), "{found}");
        let errors = errors(&found["tests"][0], "after_ns");
        assert!(errors.iter().sum::<f64>() < 0.2 * errors.len() as f64, "{found}");
    }

    // Here the time grows with the size, so the rate is at fault and no latency may make up for it.
    let micros = [30.0, 30.0, 30.0, 30.0, 34.0, 46.0, 95.0, 290.0, 1080.0, 4220.0];
    test_dir.write("two.log", log_of_servers(2, &micros));
    let settings = calibrated(&test_dir, "two.log")["settings"].to_string();
    assert!(!settings.contains("ll128_") && !settings.contains("simple_"), "{settings}");
}

#[test]
fn a_value_at_its_limit_is_not_written() {
    let test_dir = TestDir::with_scenario(RACK);
    test_dir.write("x.log", stream_log("", 9.0));
    let found = calibrated(&test_dir, "x.log");
    assert_eq!(fitted(&found, "nic.efficiency"), None);
    assert!(found["notes"].to_string().contains("No plausible value of nic.efficiency"), "{found}");
}

#[test]
fn small_sizes_give_no_rate_and_large_ones_no_latency() {
    let test_dir = TestDir::with_scenario(RACK);
    let log = nccl_log(&MI300X);
    let lines = Vec::from_iter(log.lines());
    let (preamble, rows) = lines.split_at(9);
    let (latency, rate) = ("nccl.start_latency", "servers.scale_up_rate");
    for (rows, given, open) in [(&rows[12..21], latency, rate), (&rows[19..], rate, latency)] {
        test_dir.write("x.log", [preamble, rows].concat().join("\n"));
        let found = calibrated(&test_dir, "x.log");
        assert!(fitted(&found, given).is_some() && fitted(&found, open).is_none(), "{found}");
        assert!(found["undetermined"].to_string().contains(open), "{found}");
    }
}

#[test]
fn a_middling_size_that_is_far_off_gets_a_note() {
    let test_dir = TestDir::with_scenario(RACK);
    test_dir.write("x.log", nccl_log(&[40.0, 200.0, 40.0]));
    let notes = calibrated(&test_dir, "x.log")["notes"].to_string();
    assert!(notes.contains("at 16B, the time is still off by -80%"), "{notes}");
}

#[test]
fn a_fitted_scale_up_rate_makes_no_servers_of_plain_hosts() {
    let plain = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 8 }\n\
                 training = [{ ranks = 2, bytes = '64KiB' }]\n";
    let test_dir = TestDir::with_scenario(plain);
    test_dir.write("rack.toml", "servers.scale_up_rate = '900Gbps'\n");
    test_dir.write("job.toml", format!("include = ['rack.toml']\n{plain}"));
    let digest = |arguments: &str, out: &str| {
        test_dir.call(&format!("run {arguments} --out {out}")).exits(0);
        test_dir.run_folder(out, "dcqcn", 1).digest()
    };
    assert_eq!(digest("job.toml", "a"), digest("scenario.toml", "b"));
    assert_eq!(
        digest("job.toml --set servers.gpus=8", "c"),
        digest("scenario.toml --set servers.scale_up_rate=900Gbps", "d")
    );
    test_dir.write("empty.toml", format!("include = ['rack.toml']\n{plain}[servers]\n"));
    assert_eq!(digest("empty.toml", "e"), test_dir.run_folder("d", "dcqcn", 1).digest());
}

#[test]
fn every_reader_limits_what_it_unpacks_and_decodes_text_alike() {
    let test_dir = TestDir::with_scenario(RACK);
    let packed = |plain: &[u8]| {
        let mut packed = Vec::new();
        flate2::read::GzEncoder::new(plain, Default::default()).read_to_end(&mut packed).unwrap();
        packed
    };
    std::fs::create_dir(test_dir.path("case")).unwrap();
    test_dir.write("case/topology.txt", "3 1 2\n2\n0 2 100Gbps 1us 0\n1 2 100Gbps 1us 0\n");
    test_dir.write("case/flows.txt", "1\n0 1 3 100 1000 2\n");
    test_dir.write("case/dcqcn.json.gz", packed(&vec![b'\n'; 1 << 20]).repeat(17));
    for command in [
        "calibrate scenario.toml case/dcqcn.json.gz --out x.toml",
        "config import case/dcqcn.json.gz --out x.toml",
        "validate case",
    ] {
        test_dir.call(command).exits(2).complains("once unpacked");
    }

    let graph = "\u{feff}graph { h1:eth1 -- leaf1:swp1; h2:eth1 -- leaf1:swp2; }";
    let saved = Vec::from_iter(graph.encode_utf16().flat_map(u16::to_le_bytes));
    test_dir.write("case/topology.dot.gz", packed(&saved));
    test_dir.call("config import case --out x.toml").exits(0);

    assert!(
        Command::new("mkfifo").arg(test_dir.path("case/dcqcn.json")).status().unwrap().success()
    );
    test_dir
        .start_under("timeout 200", "validate case")
        .wait()
        .exits(2)
        .complains("not a plain file");
}

#[test]
fn a_slow_nic_does_not_count_as_latency_too() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 2, rate = '100Gbps', length = '3m' }
        nic = { send_latency = '1us', receive_latency = '1us' }",
    );
    let write_logs = |[latency_ns, interval_ns]: [f64; 2]| {
        let (micros, gbps) = (latency_ns / 1e3, 65536.0 * 8.0 / interval_ns);
        let text = format!(
            "RDMA_Write Latency Test\n#bytes #iterations t_typical[usec]\n65536 1000 {micros:.2}\n\
             RDMA_Write BW Test\n#bytes #iterations BW average[Gb/sec]\n65536 1000 {gbps:.2}\n"
        );
        test_dir.write("perftest.txt", &text);
    };
    write_logs([12000.0, 9000.0]);
    let truth =
        "--set nic.send_latency=600ns --set nic.receive_latency=600ns --set nic.efficiency=0.6";
    let simulated = calibrated(&test_dir, &format!("perftest.txt {truth}"));
    let nanos = |found: &Value, column: &str| {
        [0, 1].map(|test| found["tests"][test]["sizes"][0][column].as_f64().unwrap())
    };
    let times = nanos(&simulated, "before_ns");
    write_logs(times);
    let found = calibrated(&test_dir, "perftest.txt");
    for (fitted, time) in nanos(&found, "after_ns").into_iter().zip(times) {
        assert!((fitted / time - 1.0).abs() < 0.02, "{found}");
    }
}

/// Calibrates two servers with four NICs of 400 Gb/s to a ring of 128 MiB that follows a `command`.
fn calibrated_to_ring(command: &str, busbw: f64) -> Value {
    let rack = "schemes = ['dcqcn']\nnccl.schedule = 'nccl'\nservers = { count = 2, nics = 4 }\n\
                topology = { kind = 'rail-optimised', rate = '400Gbps' }\n";
    let (test_dir, bytes) = (TestDir::with_scenario(rack), 1u64 << 27);
    let micros = 120.0 + bytes as f64 * 1.875 / busbw / 1e3;
    let algbw = bytes as f64 / micros / 1e3;
    let row = format!(
        "{bytes} {} float sum -1 {micros:.1} {algbw:.2} {:.2} 0\n",
        bytes / 4,
        algbw * 1.875
    );
    test_dir.write("x.log", format!("{command}\n{}{row}", log_of_servers(2, &[])));
    calibrated(&test_dir, "x.log")
}

#[test]
fn a_ring_that_the_command_forces_is_simulated_as_a_ring() {
    let command = "$ mpirun -x NCCL_ALGO=Ring ./all_reduce_perf -b 128M";
    let efficiency = |busbw| {
        let settings = calibrated_to_ring(command, busbw)["settings"].clone();
        let mut settings = settings.as_array().unwrap().iter();
        settings
            .find_map(|it| it.as_str()?.strip_prefix("nic.efficiency=")?.parse().ok())
            .unwrap_or(1.0)
    };
    let [healthy, slow]: [f64; 2] = [194.0, 120.0].map(efficiency);
    assert!(healthy > 0.9 && (0.55..0.7).contains(&slow), "{healthy} {slow}");
}

#[test]
fn no_rate_is_fitted_to_a_later_table_that_may_have_run_on_too_few_nics() {
    let first =
        format!("{}134217728 33554432 float sum -1 1797.7 74.66 139.99 0", log_of_servers(2, &[]));
    let plain = "$ mpirun ./all_reduce_perf -b 128M";
    for before in [
        format!(
            "$ for run in 1 2; do mpirun -x NCCL_IB_HCA=mlx5_0 ./all_reduce_perf -b 128M; done\n{first}"
        ),
        format!("NCCL_IB_HCA=mlx5_0\n{first}"),
        format!("NCCL_P2P_DISABLE=1\n{plain}\n{first}\n{plain}"),
    ] {
        let found = calibrated_to_ring(&format!("$ export NCCL_ALGO=Ring\n{before}"), 140.0);
        assert_eq!(found["settings"], serde_json::json!([]), "{before}");
        assert!(
            found["notes"].to_string().contains("may have run with NCCL_"),
            "{before}: {found}"
        );
    }
}

#[test]
fn a_listed_variable_holds_for_later_tables_until_the_log_shows_that_it_is_gone() {
    let first =
        format!("{}134217728 33554432 float sum -1 1797.7 74.66 139.99 0", log_of_servers(2, &[]));
    let plain = "$ mpirun ./all_reduce_perf -b 128M";
    for (listing, between, holds) in [
        ("NCCL_IB_HCA=mlx5_0", "NCCL_BUFFSIZE=8388608", true),
        ("0: NCCL_IB_HCA=mlx5_0", "", true),
        ("+ NCCL_IB_HCA=mlx5_0", "", true),
        ("declare -x NCCL_IB_HCA=\"mlx5_0\"", "", true),
        ("NCCL_DEBUG=WARN NCCL_IB_HCA=mlx5_0", "", true),
        ("NCCL_IB_HCA=mlx5_0", "$ unset NCCL_DEBUG", true),
        ("NCCL_IB_HCA=mlx5_0", "$ unset NCCL_DEBUG NCCL_IB_HCA", false),
        ("NCCL_IB_HCA=mlx5_0", "$ env | grep NCCL\nNCCL_ALGO=Ring", false),
    ] {
        let before =
            format!("$ export NCCL_ALGO=Ring\n{listing}\n{plain}\n{first}\n{between}\n{plain}");
        let found = calibrated_to_ring(&before, 140.0);
        assert_eq!(found["settings"] == serde_json::json!([]), holds, "{before}: {found}");
        assert_eq!(found["notes"].to_string().contains("may have run with NCCL_"), holds);
    }
}

#[test]
fn no_rate_is_fitted_to_a_test_that_cannot_be_repeated() {
    for (variable, words) in [
        ("A=1", "nearer to that of a ring"),
        ("NCCL_ALGO=$algo", "does not show which NCCL_ALGO"),
        ("NCCL_ALGO=NVLSTree", "ran with NCCL_ALGO=NVLSTree"),
        ("NCCL_ALGO=Ring -x NCCL_IB_HCA=mlx5_0,mlx5_1", "ran with NCCL_IB_HCA"),
        ("NCCL_ALGO=Ring -x NCCL_IB_HCA=ibp24s0,ibp64s0", "ran with NCCL_IB_HCA"),
        ("NCCL_ALGO=Ring -x NCCL_IB_HCA==rdma0", "ran with NCCL_IB_HCA"),
        ("NCCL_ALGO=Ring -x NCCL_P2P_DISABLE=1", "ran with NCCL_P2P_DISABLE"),
    ] {
        let found =
            calibrated_to_ring(&format!("$ mpirun -x {variable} ./all_reduce_perf -b 128M"), 150.0);
        assert_eq!(found["settings"], serde_json::json!([]), "{variable}");
        assert!(found["notes"].to_string().contains(words), "{variable}: {found}");
    }
}
