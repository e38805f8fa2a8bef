//! Faults and slow scale-up links are named as the causes of what a job misses.

use super::{assert_cause, evidence, verdict};
use crate::harness::TestDir;

/// Without a fault, this job meets its requirements.
const JOB: &str = r#"schemes = ["dcqcn"]
servers = { count = 8, gpus = 4 }
storage = { hosts = 3 }
nccl = { schedule = "nccl" }
topology = { kind = "rail-optimised", servers_per_leaf = 4 }
[[jobs]]
ranks = 32
iterations = 2
model = { layers = 4, hidden = 1024, sequence = 1024, parameters = 48e6 }
compute = { forward = "200us", optimiser = "100us" }
checkpoint = { bytes = "64MB" }
parallelism = { tensor = 4, pipeline = 2, micro_batches = 4 }
[requirements]
iteration_time = "under 9ms"
exposed_communication = "under 2.5ms"
"#;

/// The job with one fault at 1 ms. `lasting` is the fault's key `for`, or nothing.
fn job_with_fault(kind: &str, node: &str, lasting: &str) -> String {
    format!("{JOB}[[faults]]\nkind = '{kind}'\na = '{node}'\nat = '1ms'\n{lasting}\n")
}

#[track_caller]
fn assert_fault_is_named(scenario: &str, words: &str) {
    let failed = assert_cause(&verdict(scenario, "", ""), "fault");
    assert!(evidence(&failed).contains(words), "{failed}");
}

#[test]
fn a_ring_that_waits_for_a_frozen_gpu_is_not_put_down_to_latency() {
    let scenario = job_with_fault("freeze", "server-3/nic-2", "for = '50ms'");
    // At 1 ms the GPU is computing, so no communication is exposed. At 2 µs it is starting a ring.
    let computing = verdict(&scenario, "", "");
    let [iteration, exposure] = [0, 1].map(|it| &computing["standings"][0]["requirements"][it]);
    assert_eq!(iteration["cause"], "fault", "{iteration:#}");
    assert!(evidence(iteration).contains("server-3/nic-2 was frozen from 1 ms to 51 ms"));
    assert_eq!(exposure["mark"], "pass", "{exposure:#}");
    let in_ring = scenario.replace("at = '1ms'", "at = '2us'");
    assert_fault_is_named(&in_ring, "server-3/nic-2 was frozen from 2 µs to 50 ms");
}

#[test]
fn the_timeout_of_a_lost_clear_to_send_is_put_down_to_the_fault_that_lost_it() {
    for (kind, node, lasting) in [
        ("crash", "server-3", "for = '3ms'"),
        ("isolate", "server-3/nic-2", "for = '3ms'"),
        ("crash", "leaf-2", "for = '3ms'"),
        ("pause_storm", "server-3/nic-2", "for = '30ms'"),
    ] {
        assert_fault_is_named(&job_with_fault(kind, node, lasting), node);
    }
}

#[test]
fn a_job_whose_messages_fail_before_they_start_names_the_fault() {
    for node in ["server-3", "leaf-2"] {
        assert_fault_is_named(&job_with_fault("crash", node, ""), node);
    }
}

#[test]
fn a_collective_on_a_dead_plane_names_the_fault() {
    let scenario = "schemes = ['dcqcn']\nservers = { count = 4, gpus = 8 }\n\
                    topology = { kind = 'multi-plane', servers_per_leaf = 2, rate = '200Gbps' }\n\
                    requirements = { collective_time = 'under 400us' }\n\
                    [[training]]\nranks = 'gpus'\nbytes = '16MiB'\n\
                    [[faults]]\nkind = 'link_down'\na = 'server-0/nic-0'\nb = 'leaf-0'\nat = '0us'\n";
    assert_fault_is_named(scenario, "between server-0/nic-0 and leaf-0 was down");
}

#[test]
fn slow_scale_up_links_are_not_put_down_to_the_latency_of_the_network() {
    let verdict = verdict(JOB, "", "--set servers.scale_up_rate=200Gbps");
    assert_cause(&verdict, "line_rate");
    let exposure = &verdict["standings"][0]["requirements"][1];
    assert!(evidence(exposure).contains("scale-up"), "{exposure}");
}

#[test]
fn a_checkpoint_that_waits_for_the_last_rank_to_begin_it_says_so() {
    let (job, _) = JOB.split_once("[requirements]").unwrap();
    let scenario = format!(
        "{job}tag = 'j'\nstragglers = {{ ranks = 1, delay = '1ms' }}\n\
         [requirements.j-checkpoint]\nwrite_max = 'under 700us'\n"
    );
    for nics in [2, 4] {
        let verdict = verdict(&scenario, "", &format!("--set servers.nics={nics}"));
        let failed = assert_cause(&verdict, "straggler");
        assert!(evidence(&failed).contains("begins to write"), "{failed}");
        assert!(failed["cause_shares"]["unknown"].as_f64().unwrap_or(0.0) < 0.01, "{failed}");
    }
}

#[test]
fn explain_gives_the_faults_of_a_job_and_the_wait_that_they_caused() {
    let test_dir = TestDir::with_scenario(&job_with_fault("crash", "server-3", "for = '3ms'"));
    test_dir.call("run scenario.toml --out out");
    let printed = test_dir.call("explain out").stdout;
    let printed = Vec::from_iter(printed.split_whitespace()).join(" ");
    for words in [
        "server-3/nic-0 was down after a crash from 1 ms to 4 ms.",
        "waited 4.29 s for its clear-to-send",
        "The slowest message of a training job",
    ] {
        assert!(printed.contains(words), "{printed}");
    }
    assert!(!printed.contains("outside reads"), "{printed}");
}
