//! Interleaved pipelines, experts, NVLS and inference, against closed forms and published figures.

use crate::harness::{TestDir, report};

const SERVERS: &str = "schemes = ['dcqcn']\nnccl.schedule = 'nccl'\nservers = { count = 4, gpus = 8 }\n\
                       topology = { kind = 'rail-only', rate = '400Gbps', length = '20m' }\n";

/// Runs the scenario with these `flags` into the folder `o`, and returns the figure of a `metric`.
pub fn figure(test_dir: &TestDir, metric: &str, flags: &str) -> f64 {
    _ = std::fs::remove_dir_all(test_dir.path("o"));
    test_dir.call(&format!("run scenario.toml --out o --threads 1 {flags}")).exits(0);
    report(test_dir, "")["standings"][0]["typical"][metric].as_f64().unwrap()
}

#[track_caller]
pub fn assert_near(figure: f64, expected: f64, share: f64) {
    assert!((figure / expected - 1.0).abs() <= share, "{figure} is not {expected}");
}

/// Megatron-LM's paper gives the bubble as (p − 1) / (v m) of the time that a stage computes.
#[test]
fn interleaving_divides_the_bubble_by_the_number_of_virtual_stages() {
    let test_dir = TestDir::with_scenario(&format!(
        "{SERVERS}[[jobs]]\nranks = 4\ncompute.forward = '1ms'
         model = {{ parameters = 1e6, layers = 16, hidden = 8, sequence = 8 }}
         parallelism = {{ pipeline = 4, micro_batches = 8 }}"
    ));
    for chunks in [1, 2, 4] {
        let flags = format!("--set jobs.0.parallelism.virtual_stages={chunks}");
        let expected = 8.0 * 4.0 * 3e6 * (1.0 + 3.0 / (8.0 * f64::from(chunks)));
        assert_near(figure(&test_dir, "iteration_time", &flags), expected, 0.015);
    }
}

const EXPERTS: &str = "[[jobs]]\nranks = 32\ncompute.forward = '1ns'\nparallelism.expert = 32
    model = { name = 'deepseek-v3', layers = 1, sequence = 512, parameters = 2e3, expert_parameters = 1e3 }
    routing = { dispatch_bits = 8, once_per_server = true }";

#[test]
fn a_token_crosses_the_network_once_for_each_other_server_that_it_reaches() {
    let test_dir = TestDir::with_scenario(&format!("{SERVERS}{EXPERTS}"));
    let copies = 3.0 * (1.0 - 0.75_f64.powi(8));
    let bytes = 2.0 * 512.0 * 7168.0 * (2.0 + 1.03125) * copies;
    for engine in ["packet", "fluid", "sampled"] {
        let time_ns = figure(&test_dir, "iteration_time", &format!("--engine {engine}"));
        // Each of the four exchanges has about 30 µs of latency, and the sum of gradients as much again.
        assert_near(time_ns, bytes / 49.0 + 150e3, 0.06);
    }
}

#[test]
fn overlap_hides_the_exchanges_of_all_micro_batches_but_one() {
    let test_dir = TestDir::with_scenario(&format!("{SERVERS}{EXPERTS}"));
    let exposed_ns = [false, true].map(|overlaps| {
        let flags = format!(
            "--engine fluid --set jobs.0.compute.forward=1ms --set jobs.0.parallelism.micro_batches=6 \
             --set jobs.0.parallelism.overlap_experts={overlaps}"
        );
        figure(&test_dir, "iteration_time", &flags) - 18e6
    });
    assert_near(exposed_ns[0] / exposed_ns[1], 6.0, 0.05);
}

/// Bekman's ml-engineering measures 482 GB/s with NVLS and 368 without, on eight H200s.
#[test]
fn nvls_reaches_the_published_bus_bandwidth_on_gpus_that_have_it() {
    let load = "training = [{ ranks = '0-7', bytes = '16GiB' }]";
    let test_dir = TestDir::with_scenario(&format!("{SERVERS}{load}"));
    let nvls = "--set nccl.nvls_enable=true";
    for (flags, measured) in [
        (String::new(), 367.6),
        (nvls.to_owned(), 482.0),
        (format!("{nvls} --engine fluid"), 482.0),
        (format!("{nvls} --set nccl.algo=ring"), 367.6),
        (format!("{nvls} --set servers.gpu=a100"), 234.9),
    ] {
        assert_near(figure(&test_dir, "bus_bandwidth", &flags), measured, 0.03);
    }
}

/// DeepSeek's paper on its hardware (ISCA 2025) gives 70,272 B of cache for each token.
#[test]
fn a_cache_has_its_published_size_and_slows_the_tokens_that_it_meets() {
    let test_dir = TestDir::on_default_hardware(
        "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 6, rate = '400Gbps' }
         requirements = { inference.iteration_p99 = 'under 1us', inference-kv.read_p99 = 'under 1s' }
         [[inference]]\nprefill = 2\ndecode = 4\nmodel.name = 'deepseek-v3'
         prompts = [1000]\nfan_in = 2\nbatch = 1\ntokens = 4\nlayer_time = '20us'",
    );
    for engine in ["fluid", "sampled", "packet"] {
        let slowest = figure(&test_dir, "iteration_p99", &format!("--engine {engine}"));
        let standing = &report(&test_dir, "")["standings"][0];
        assert!(slowest > standing["typical"]["iteration_time"].as_f64().unwrap() + 0.5e6);
        assert_near(standing["typical"]["read_p99"].as_f64().unwrap(), 70_272_000.0 / 49.0, 0.1);
        assert_eq!(standing["grade"], "fails");
    }
    let messages = test_dir.run_folder("o", "pfc-only", 1).rows("messages");
    let caches = messages.iter().filter(|row| row["tag"] == "inference-kv");
    assert_eq!(Vec::from_iter(caches.map(|row| &row["bytes"][..])), ["35136000"; 2]);
}

/// The first stage's second send ends while the other stage still computes, and the first is idle then.
#[test]
fn a_send_that_ends_before_its_receive_begins_is_not_exposed_communication() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\nnccl.schedule = 'ideal'\ntopology = { kind = 'star', hosts = 4 }
         [[jobs]]\nranks = 2\nmodel = { parameters = 1e6, layers = 2, hidden = 1024, sequence = 2048 }
         compute = { forward = '200us', backward = '1ms' }
         parallelism = { pipeline = 2, micro_batches = 4 }",
    );
    let condensed = figure(&test_dir, "exposed_communication", "--set records.max_slice_rows=1");
    let exposed_ns = figure(&test_dir, "exposed_communication", "");
    let rows = test_dir.run_folder("o", "pfc-only", 1).rows("operations");
    let time = |row, column| crate::harness::number(row, column) as usize;
    let of_rank = |rank: &str| {
        let mut is_exposed =
            vec![false; rows.iter().map(|row| time(row, "ended_ns")).max().unwrap()];
        for is_communication in [true, false] {
            for row in &rows {
                if row["rank"] == rank && (row["kind"] != "compute") == is_communication {
                    let peers = rows
                        .iter()
                        .filter(|it| is_communication && it["first_id"] == row["first_id"]);
                    let from = peers.chain([row]).map(|it| time(it, "began_ns")).max().unwrap();
                    let until = time(row, "ended_ns");
                    is_exposed[from.min(until)..until].fill(is_communication);
                }
            }
        }
        is_exposed.iter().filter(|&&it| it).count()
    };
    assert_eq!([exposed_ns, condensed], [of_rank("0").max(of_rank("1")) as f64; 2]);
}
