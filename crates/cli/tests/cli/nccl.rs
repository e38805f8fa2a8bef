//! NCCL's collectives through the command: placements, checkpoints, and what the verdict says of them.
//!
//! `NCCL_CAMPAIGN_SEEDS=0..2000` tries other seeds, and `CAMPAIGN_THREADS` limits the cores.

use fabric_check::CheckStatus;
use fabric_records::Status;
use fabric_scenario::{Request, Scenario};
use fastrand::Rng;
use serde_json::Value;

use crate::buffers::write_with;
use crate::campaign::{needless_failures, run_scenario, try_all, try_on_test_dir};
use crate::harness::TestDir;
use crate::placement::same_everywhere;
use crate::random_scenario::seeds;
use crate::resume::assert_survives_interruptions;

/// Four servers of four GPUs, whose rails nothing joins.
const RAILS: &str = "schemes = ['dcqcn']
topology = { kind = 'rail-only', delay = '50ns' }
servers = { count = 4, gpus = 4 }
";

/// Every kind of route and pattern at once, while one GPU is down for a time and another for good.
fn busy_with_faults() -> TestDir {
    TestDir::with_scenario(&format!(
        "{RAILS}nic = {{ give_up_after = '1ms', rto = '200us' }}
         training = [
             {{ ranks = '0-11', bytes = ['1kB', '6MB'], algorithm = 'ring' }},
             {{ ranks = '1,6,7,12', bytes = '2MB', algorithm = 'tree', iterations = 9 }},
             {{ ranks = '2-9', bytes = '3MB', collective = 'all-to-all', iterations = 3 }},
             {{ ranks = '12-15', bytes = '9MB', iterations = 9 }},
         ]
         faults = [
             {{ kind = 'crash', a = 5, at = '150us', for = '220us' }},
             {{ kind = 'isolate', a = 12, at = '505us' }},
         ]"
    ))
}

#[test]
fn every_placement_gives_the_same_records_under_faults_and_the_checker_accepts_them() {
    let test_dir = busy_with_faults();
    let run = same_everywhere(&test_dir, "dcqcn", &["--threads 3", "--processes 3"]);
    let messages = run.rows("messages");
    assert!(
        ["delivered", "failed"].iter().all(|&it| messages.iter().any(|row| row["outcome"] == it))
    );
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    test_dir.call(&format!("export {} pcap --port 0 --out port.pcap", run.dir)).exits(0);
}

#[test]
fn collectives_survive_checkpoints() {
    let test_dir = busy_with_faults();
    let request = Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
    assert_survives_interruptions(&test_dir, &Scenario::load(&request).unwrap(), "dcqcn");
}

/// Draws the `[nccl]` table from a stream of its own, so the rest of a seed stays as it is.
fn draw_settings(seed: u64) -> String {
    let mut rng = Rng::with_seed(seed ^ 0x6e63_636c);
    let (protocol, buffer) = rng
        .choice([("ll", "ll_buffsize"), ("ll128", "ll128_buffsize"), ("simple", "buffsize")])
        .unwrap();
    format!(
        "nccl = {{ proto = '{protocol}', {buffer} = '{}kB', algo = '{}', p2p_net_chunksize = '5kB', \
         ib_qps_per_connection = {}, ib_split_data_on_qps = {}, ib_fifo_priority = {}, \
         tuner_rules = '{}', {protocol}_{}_latency = '{}us' }}\n",
        rng.u32(8..200),
        rng.choice(["ring", "tree"]).unwrap(),
        rng.u32(1..4),
        rng.bool(),
        rng.choice([3, 6]).unwrap(),
        rng.choice(["nccl", "simplified"]).unwrap(),
        rng.choice(["start", "network_step"]).unwrap(),
        rng.u32(..15),
    )
}

#[test]
fn random_settings_break_no_promise_under_random_faults() {
    try_all(seeds("NCCL_CAMPAIGN_SEEDS", 0..40), |seed| {
        try_on_test_dir("NCCL_CAMPAIGN_SEEDS", seed, |test_dir| {
            let (scenario, scheme) = write_with(test_dir, seed, &draw_settings(seed));
            let (experiment, run) = run_scenario(test_dir, &scenario, scheme, "run");
            let report = fabric_check::check(&run).unwrap();
            if report.status() != CheckStatus::Kept || run.summary.status != Status::Finished {
                return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
            }
            match &needless_failures(test_dir, &experiment, &run)[..] {
                [] => Ok(Vec::new()),
                all => Err(format!("{} messages failed needlessly: {:?}", all.len(), all[0])),
            }
        })
    });
}

/// Runs one job on [`RAILS`] against a bus bandwidth, and returns the verdict on that requirement.
fn assess(job: &str, limit: &str, rest: &str) -> Value {
    let requirement = format!("requirements.bus_bandwidth = '{limit}'");
    let test_dir =
        TestDir::with_scenario(&format!("{RAILS}{requirement}\ntraining = [{{ {job} }}]\n{rest}"));
    test_dir.call("run scenario.toml --threads 1 --out out").exits(0);
    let verdict: Value =
        serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap();
    verdict["standings"][0]["requirements"][0].clone()
}

#[test]
fn each_kind_of_collective_is_explained_and_beats_no_bound() {
    let late = "stragglers = { ranks = '2', delay = '5ms' }";
    for kind in [
        "ranks = '0-15', algorithm = 'ring'",
        "ranks = '0-15', algorithm = 'tree'",
        "ranks = '0-15', collective = 'all-to-all'",
        "ranks = '0-15', collective = 'broadcast'",
        "ranks = '0,5,10,15', collective = 'all-gather'",
        "ranks = '0-3'",
    ] {
        for (job, limit, cause) in [
            ("bytes = '4kB'".to_owned(), "1GB/s", "latency"),
            ("bytes = '64MB'".to_owned(), "500GB/s", "line_rate"),
            (format!("bytes = '8MB', iterations = 2, {late}"), "10GB/s", "straggler"),
        ] {
            let assessment = assess(&format!("{kind}, {job}"), limit, "");
            assert_eq!(assessment["cause"], cause, "{kind}, {job}: {assessment:#}");
            let unknown = assessment["cause_shares"]["unknown"].as_f64().unwrap_or(0.0);
            assert!(unknown < 0.05, "{kind}, {job}: {assessment:#}");
            let [best, achieved] = [&assessment["best_possible"]["figure"], &assessment["worst"]];
            assert!(achieved.as_f64() <= best.as_f64(), "{kind}, {job}: {assessment:#}");
        }
    }
}

#[test]
fn a_buffer_that_is_too_small_for_the_round_trip_is_latency() {
    let job = "ranks = '0,4', collective = 'broadcast', bytes = '16MB'";
    assert_eq!(assess(job, "40GB/s", "nccl.proto = 'simple'")["mark"], "pass");
    let small = assess(job, "40GB/s", "nccl = { proto = 'simple', buffsize = '64KiB' }");
    assert_eq!(small["cause"], "latency", "{small:#}");
}

#[test]
fn describe_and_the_report_say_what_nccl_chose_and_a_sweep_is_judged_at_its_largest_size() {
    let job = "training = [{ ranks = '0-15', bytes = ['1KiB', '128MiB'] }]";
    let test_dir =
        TestDir::with_scenario(&format!("{RAILS}requirements.bus_bandwidth = '150GB/s'\n{job}"));
    test_dir.call("describe scenario.toml").exits(0).prints("on 16 ranks: tree, LL, 1 channel\n");
    test_dir
        .call("run --verbose scenario.toml --out out")
        .exits(0)
        .prints("tree or ring all-reduce on 16 ranks")
        .prints("NCCL's choice at 134217728 B: ring, LL128, 16 channels")
        .prints("dcqcn meets");
}

#[test]
fn a_resolved_scenario_from_before_the_nccl_table_keeps_its_textbook_collectives() {
    let test_dir = TestDir::with_scenario(&format!(
        "{RAILS}training = [{{ ranks = '0,4,8', bytes = '1MB' }}]"
    ));
    test_dir.call("run scenario.toml --set nccl.schedule=ideal --out old").exits(0);
    let old = test_dir.run_folder("old", "dcqcn", 1);
    let mut resolved: toml::Table =
        std::fs::read_to_string(old.path("scenario.toml")).unwrap().parse().unwrap();
    resolved.remove("nccl").unwrap();
    test_dir.write("resolved.toml", resolved.to_string());
    test_dir.call("run resolved.toml --out again").exits(0);
    test_dir.call("run scenario.toml --out new").exits(0);
    assert_eq!(test_dir.run_folder("again", "dcqcn", 1).digest(), old.digest());
    assert_ne!(test_dir.run_folder("new", "dcqcn", 1).digest(), old.digest());
}

#[test]
fn an_idle_storage_network_changes_no_message_between_gpus() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
         topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4 }
         training = [{ ranks = '0-29', bytes = '16MiB' }]
         background = [{ hosts = '30-31', bytes = '10kB', load = 0.1, duration = '200us' }]",
    );
    let messages = |out: &str, flags: &str| {
        test_dir.call(&format!("run scenario.toml --threads 2 --out {out} {flags}")).exits(0);
        let rows = test_dir.run_folder(out, "dcqcn", 1).rows("messages");
        let mut counts = std::collections::BTreeMap::<_, u32>::new();
        for row in rows {
            *counts.entry((row["tag"].clone(), row["bytes"].clone())).or_default() += 1;
        }
        counts
    };
    let beside = messages("beside", "--set storage.hosts=2 --set storage.attach=own-network");
    assert_eq!(beside, messages("alone", ""));
}

/// Returns the outcomes of a collective and a flow whose link is down for this long, with the time of
/// the collective's last delivery in ms.
fn flap(test_dir: &TestDir, scenario: &str, outage: &str) -> (bool, bool, u64) {
    let fault = format!("faults=[{{kind='link_down',a=1,b=2,at='0s',for='{outage}'}}]");
    let request = Request {
        scenario: Some(test_dir.path(scenario)),
        sets: vec![fault],
        ..Request::default()
    };
    let resolved = Scenario::load(&request).unwrap().resolved("dcqcn", 1);
    test_dir.write("flap.toml", resolved.toml);
    test_dir.call(&format!("run flap.toml --threads 1 --out {scenario}-{outage}")).exits(0);
    let messages =
        test_dir.run_folder(&format!("{scenario}-{outage}"), "dcqcn", 1).rows("messages");
    let of = |tag: &'static str| messages.iter().filter(move |row| row["tag"] == tag);
    let is_delivered = |tag| of(tag).all(|row| row["outcome"] == "delivered");
    let last_ns = of("job").filter_map(|row| row["delivered_ns"].parse::<u64>().ok()).max();
    (is_delivered("job"), is_delivered("read"), last_ns.unwrap_or_default() / 1_000_000)
}

const JOB_AND_READ: &str = "schemes = ['dcqcn']
topology = { kind = 'star', hosts = 2 }
training = [{ ranks = 'all', bytes = '8kB', tag = 'job' }]
reads = [{ servers = '0', clients = '1', bytes = '1kB', tag = 'read' }]
";

#[test]
fn a_job_has_nccls_eight_tries_of_4_seconds_while_other_senders_retry_for_one() {
    let test_dir = TestDir::with_scenario(JOB_AND_READ);
    assert_eq!(flap(&test_dir, "scenario.toml", "2ms"), (true, true, 4_294));
    test_dir.call("explain scenario.toml-2ms").exits(0).prints("4.29 s for NCCL's QPs");
    // The eighth try follows seven timeouts and their random back-offs.
    assert_eq!(flap(&test_dir, "scenario.toml", "30s"), (true, false, 30_065));
    // The eighth try has gone unanswered, and a NIC makes no ninth.
    assert!(!flap(&test_dir, "scenario.toml", "31s").0);

    test_dir.write("own.toml", format!("{JOB_AND_READ}nic.rto = '10ms'"));
    assert_eq!(flap(&test_dir, "own.toml", "2ms"), (true, true, 10));
    assert!(!flap(&test_dir, "own.toml", "2s").0);
}

#[test]
fn an_exported_job_survives_every_flap_that_the_simulated_one_does() {
    for (timers, outage, exponent, survives) in [
        ("", "800ms", 20, true),
        ("nccl.rto = '67108864ns'", "800ms", 14, false),
        ("nic.rto = '67ms'", "990ms", 16, true),
        ("nic.rto = '200us'", "990ms", 16, true),
        ("nic.give_up_after = '3s'", "2900ms", 17, true),
    ] {
        let test_dir = TestDir::with_scenario(&format!("{JOB_AND_READ}{timers}"));
        let export = test_dir.call("config export scenario.toml --out .").exits(0);
        assert_eq!(export.stdout.contains("nccl.rto: none becomes"), timers.starts_with("nic."));
        let variables = std::fs::read_to_string(test_dir.path("nccl.env")).unwrap();
        assert!(variables.contains(&format!("IB_TIMEOUT={exponent}\nNCCL_IB_RETRY_CNT=7\n")));
        for scenario in ["scenario.toml", "rounded.toml"] {
            assert_eq!(flap(&test_dir, scenario, outage).0, survives, "{scenario} with {timers}");
        }
    }
}

#[test]
fn a_run_of_two_servers_from_before_the_tuner_s_rules_keeps_its_ring() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nservers = { count = 2, gpu = 'a100' }
         topology = { kind = 'rail-optimised', rate = '100Gbps' }
         nccl.schedule = 'nccl'\ntraining = [{ ranks = 'all', bytes = '128MiB' }]",
    );
    test_dir.call("run scenario.toml --out new").exits(0);
    let resolved =
        std::fs::read_to_string(test_dir.path("new/dcqcn/seed-1/scenario.toml")).unwrap();
    test_dir.write("earlier.toml", resolved.replace("tuner_rules = \"nccl\"\n", ""));
    test_dir.call("describe new/dcqcn/seed-1/scenario.toml").exits(0).prints("16 ranks: tree");
    test_dir.call("describe earlier.toml").exits(0).prints("16 ranks: ring");
}
