//! Links that are slow or corrupt bits, NICs that cannot fill their links, and what failures cost in a year.

use fastrand::Rng;

use crate::harness::{TestDir, number, report};
use crate::placement::same_everywhere;
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;
use crate::todays_jobs::{assert_near, figure};

/// The transfer takes 2.04 ms on healthy links.
const TRANSFER: &str = "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 2 }
    reads = [{ servers = '0', clients = '1', bytes = '25MB' }]\n";

#[test]
fn a_slow_link_delays_a_transfer_by_the_rate_that_it_lacks_and_drops_nothing() {
    for host in [0, 1] {
        let test_dir = TestDir::with_scenario(&format!(
            "{TRANSFER}faults = [{{ kind = 'slow_link', a = {host}, b = 2, rate = '25Gbps', at = '500us', for = '1ms' }}]"
        ));
        for engine in ["packet", "fluid", "sampled"] {
            let time_ns = figure(&test_dir, "last_delivery", &format!("--engine {engine}"));
            assert_near(time_ns, 2.04e6 + 0.75e6, 0.01);
        }
        let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);
        test_dir.call(&format!("check {}", run.dir)).exits(0);
        assert_eq!(run.summary()["pause"]["frames"] != 0, host == 1);
    }
}

#[test]
fn a_link_whose_rate_flaps_under_an_incast_keeps_the_promises() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only', 'dcqcn', 'hpcc']\nswitch.xoff = '20kB'\nwatchdog.bound = '1ms'
         topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 1, leaf_uplinks = 1 }
         training = [{ ranks = 8, collective = 'all-to-all', bytes = '2MB' }]
         faults = [{ kind = 'slow_link', a = 'leaf-0-1', b = 'spine-0', rate = '6.25Gbps', \
                     at = '20us', for = '17us', every = '31us', times = 100 }]",
    );
    test_dir.call("run scenario.toml --out o").exits(0);
    test_dir.call("check o").exits(0);
}

/// The word that a storm has ended waits behind a slow frame, and the checker must allow for that.
#[test]
fn a_storm_that_ends_on_a_slow_link_explains_the_drops_until_the_peer_hears_of_that() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['credit']\nwatchdog.bound = '100us'
         topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 4, spines = 2, delay = '50ns' }
         switch.leaf = { xon_offset = '2kB', reserve = '0B', alpha = 0.01, buffer = '12MB' }
         nic = { efficiency = 0.9, rto = '500us', recovery = 'selective-repeat' }
         reads = [{ servers = '1-7', clients = '0', bytes = '400kB' }]
         training = [{ ranks = 'all', collective = 'all-to-all', bytes = '1MB' }]
         faults = [
             { kind = 'slow_link', rate = '6.25Gbps', a = 2, b = 'leaf-1', at = '28us', for = '5ms' },
             { kind = 'pause_storm', a = 2, at = '17us', for = '400us', times = 5, every = '77us' },
             { kind = 'link_down', a = 6, b = 'leaf-3', at = '128us', for = '400us' },
             { kind = 'slow_link', rate = '25Gbps', a = 'leaf-1', b = 'spine-0', at = '24us', for = '400us' },
         ]",
    );
    test_dir.call("run scenario.toml --out o").exits(0);
    test_dir.call("check o").exits(0);
    let ports = test_dir.run_folder("o", "credit", 1).rows("ports");
    let least =
        |node: &str| &ports.iter().find(|row| row["node"] == node).unwrap()["least_rate_bps"];
    assert_eq!([least("0"), least("2")], ["90000000000", "6250000000"]);
}

#[test]
fn bit_errors_lose_packets_by_their_size_and_only_while_they_last() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TRANSFER}nic.recovery = 'selective-repeat'\nfault_file = 'f.csv'"
    ));
    test_dir.write("f.csv", "at_ns;Kind;a;b;for_ns;BER\n500000;bit_errors;0;2;1000000;2,00E-06\n");
    let run = same_everywhere(&test_dir, "pfc-only", &["--processes per-node"]);
    test_dir.call(&format!("check {}", run.dir)).exits(0);
    let drops = run.rows("drops");
    assert!(drops.iter().all(|row| (500_000..=1_500_000).contains(&number(row, "at_ns"))));
    // A millisecond has 2,992 frames of 33,264 bits.
    let of_data = drops.iter().filter(|row| number(row, "node") == 2).count();
    assert_near(of_data as f64, 2992.0 * (1.0 - (-33_264.0 * 2e-6_f64).exp()), 0.2);
    test_dir.call("run scenario.toml --engine fluid").exits(0);
}

#[test]
fn a_nic_sends_at_its_efficiency_in_every_engine_and_calibration_finds_that() {
    let test_dir = TestDir::with_scenario(TRANSFER);
    for engine in ["packet", "fluid", "sampled"] {
        let flags = format!("--engine {engine} --set nic.efficiency=0.6");
        assert_near(figure(&test_dir, "last_delivery", &flags), 2.04e6 / 0.6, 0.01);
    }
    let header = "#bytes #iterations BW peak[Gb/sec] BW average[Gb/sec] MsgRate[Mpps]\n";
    let rows = (16..20).map(|power| {
        format!("{} 5000 58.83 58.82 {:.6}\n", 1 << power, 7352.5 / f64::from(1 << power))
    });
    test_dir.write("write_bw.txt", header.to_owned() + &String::from_iter(rows));
    test_dir.call("calibrate scenario.toml write_bw.txt --out rack.toml --threads 2").exits(0);
    let fitted: toml::Table =
        std::fs::read_to_string(test_dir.path("rack.toml")).unwrap().parse().unwrap();
    assert_near(fitted["nic"]["efficiency"].as_float().unwrap(), 0.6, 0.015);
}

#[test]
fn a_fault_that_lacks_its_key_or_has_another_kinds_is_refused() {
    for (keys, words) in [
        ("kind = 'slow_link'", "`rate`"),
        ("kind = 'slow_link', rate = '1Gbps'", "to 100Gbps"),
        ("kind = 'slow_link', rate = '200Gbps'", "to 100Gbps"),
        ("kind = 'link_down', ber = 1e-9", "`bit_errors`"),
        ("kind = 'bit_errors', ber = 2", "from 0 to 1"),
    ] {
        let fault = format!("faults = [{{ {keys}, a = 0, b = 2, at = '1us' }}]");
        let test_dir = TestDir::with_scenario(&format!("{TRANSFER}{fault}"));
        test_dir.call("describe scenario.toml").exits(2).complains(words);
    }
}

#[test]
fn the_verdict_weighs_each_kind_of_failure_by_its_rate() {
    // Under the textbook schedule, the first iteration would outlast `failures.at`.
    let scenario =
        concat!("nccl.schedule = 'nccl'\n", include_str!("../../../../scenarios/failures.toml"));
    let healthy = TestDir::with_scenario(scenario.split("[failures]").next().unwrap());
    let slow = "--set faults=[{kind='slow_link',a=0,b='leaf-0',rate='100Gbps',at='0s'}]";
    let [fast, slow] =
        ["", slow].map(|it| figure(&healthy, "iteration_time", &format!("--seeds 1 {it}")));

    let test_dir = TestDir::with_scenario(scenario);
    for engine in ["packet", "fluid"] {
        _ = std::fs::remove_dir_all(test_dir.path("o"));
        test_dir
            .call(&format!("run scenario.toml --engine {engine} --out o"))
            .exits(0)
            .prints("GPU-hours");
        let verdict = report(&test_dir, "");
        let hours = |kind: usize| {
            verdict["failures"][0]["kinds"][kind]["gpu_hours_per_year"].as_f64().unwrap()
        };
        // A dead link or leaf ends the job, so its 16 GPUs lose half an hour.
        assert_near(hours(0), 16.0 * 0.00684 * 8.0, 1e-9);
        assert_near(hours(1), 4.0 * 0.00612 * 8.0, 1e-9);
        assert_near(hours(2), 16.0 * 0.01 * 16.0 * 24.0 * (1.0 - fast / slow), 0.05);
    }
    test_dir.call("run scenario.toml --seeds 1 --out few").exits(0).prints("3 seeds");
    test_dir
        .call("run scenario.toml --set failures.at=1us --out early")
        .exits(0)
        .prints("not known");
    test_dir.call("run scenario.toml --set jobs.0.iterations=2").exits(2).complains("3 iterations");
}

/// The shipped scenario on one seed, with this `rate` alone, for each host's link once a year for a day.
fn with_one_rate(rate: &str) -> String {
    let shipped = include_str!("../../../../scenarios/failures.toml");
    let (start, _) = shipped.split_once("rates = [").unwrap();
    let start = start.replace("seeds = 3", "seeds = 1\nnccl.schedule = 'nccl'");
    format!("{start}rates = [{{ {rate}, of = 'host_links', per_year = 1, for = '24h' }}]")
}

fn gpu_hours(test_dir: &TestDir) -> Option<f64> {
    report(test_dir, "")["failures"][0]["gpu_hours_per_year"].as_f64()
}

#[test]
fn a_harmless_failure_costs_nothing_though_the_last_iteration_writes_a_checkpoint() {
    let scenario = with_one_rate("kind = 'slow_link', rate = '400Gbps'").replace(
        "[[jobs]]",
        "storage.hosts = 2\n[[jobs]]\ncheckpoint = { every = 4, blocking = true }",
    );
    for engine in ["packet", "fluid", "sampled --coverage 5%"] {
        let test_dir = TestDir::with_scenario(&scenario);
        let command =
            format!("run scenario.toml --scheme dcqcn,hpcc --verbose --out o --engine {engine}");
        let ended = test_dir.call(&command).exits(0);
        assert!(!ended.stdout.contains("not known"), "{}", ended.stdout);
        assert_eq!(gpu_hours(&test_dir), Some(0.0));

        // A control that is lost leaves the cost unknown, until it is done again.
        std::fs::remove_file(test_dir.path("o/dcqcn/seed-1/reruns.json")).unwrap();
        assert_eq!(gpu_hours(&test_dir), None);
        test_dir.call("explain o --causes").exits(0);
        assert_eq!(gpu_hours(&test_dir), Some(0.0));
    }
}

#[test]
fn bit_errors_cost_their_timeouts_however_short_the_run_is() {
    let test_dir = TestDir::with_scenario(&with_one_rate("kind = 'bit_errors', ber = 3e-7"));
    test_dir.call("run scenario.toml --set jobs.0.iterations=30 --out o").exits(0);
    // A timeout lasts for thousands of iterations, so each of 16 links stops all 16 GPUs for nearly its day.
    assert_near(gpu_hours(&test_dir).unwrap(), 16.0 * 16.0 * 24.0, 0.02);

    // Four iterations seldom meet a timeout, and many take about 50 times as long as on a healthy link.
    let test_dir = TestDir::with_scenario(&with_one_rate("kind = 'bit_errors', ber = 1e-7"));
    test_dir.call("run scenario.toml --out o").exits(0);
    assert_near(gpu_hours(&test_dir).unwrap(), 16.0 * 16.0 * 24.0 * 49.0 / 50.0, 0.02);
}

#[test]
fn a_short_run_prices_rare_timeouts_as_a_long_run_meets_them() {
    let scenario = |iterations: u32, failure: &str| {
        TestDir::with_scenario(&format!(
            "schemes = ['pfc-only']\ntopology = {{ kind = 'star', hosts = 2 }}
             nccl = {{ schedule = 'nccl', algo = 'ring', proto = 'simple', rto = '100ms' }}
             jobs = [{{ ranks = 2, iterations = {iterations}, compute.forward = '1ms', \
                        model = {{ parameters = 16384, layers = 1, hidden = 8, sequence = 8 }} }}]
             {failure}"
        ))
    };
    let rates = "failures = { at = '4ms', restart = '1h', rates = \
                 [{ kind = 'bit_errors', of = 'host_links', ber = 1e-6, per_year = 1, for = '24h' }] }";
    let fault = "faults = [{ kind = 'bit_errors', a = 0, b = 2, ber = 1e-6, at = '0s' }]";
    let short = scenario(3, rates);
    short.call("run scenario.toml --out o").exits(0);
    let priced_share = gpu_hours(&short).unwrap() / (2.0 * 2.0 * 24.0);
    let [healthy, sick] =
        [scenario(3, ""), scenario(3000, fault)].map(|it| figure(&it, "iteration_time", ""));
    // The long run meets about 200 timeouts, so chance gives it a standard deviation of 7%.
    assert_near(healthy / (1.0 - priced_share) - healthy, sick - healthy, 0.25);
}

#[test]
fn an_estimate_puts_no_price_on_a_flap_whose_timeout_it_cannot_show() {
    let scenario = with_one_rate("kind = 'link_down'").replace("host_links", "switch_links");
    let test_dir = TestDir::on_default_hardware(&scenario);
    let command = "run scenario.toml --set failures.rates.0.for=1ms --coverage 10% --out o";
    test_dir.call(command).exits(0).prints("timeouts");
    assert_eq!(gpu_hours(&test_dir), None);
}

#[test]
fn failures_that_overlap_lose_no_more_than_the_whole_year() {
    let scenario = with_one_rate("kind = 'slow_link', rate = '100Gbps'");
    let test_dir = TestDir::with_scenario(&scenario.replace("per_year = 1", "per_year = 100"));
    test_dir.call("run scenario.toml --engine fluid --out o").exits(0).prints("overlap");
    assert_eq!(gpu_hours(&test_dir), Some(16.0 * 8760.0));
}

#[test]
fn designs_show_what_failures_cost_each() {
    let scenario = with_one_rate("kind = 'link_down'") + "\n[requirements]\niteration_time = '10s'";
    let test_dir = TestDir::with_scenario(&scenario);
    test_dir.write("dual.toml", scenario.replace("\"rail-optimised\"", "'multi-plane'"));
    let ended = test_dir.call("run scenario.toml dual.toml --engine fluid --out o").exits(0);
    let row = ended.stdout.lines().find_map(|it| it.strip_prefix("GPU-hours lost a year"));
    let hours =
        Vec::from_iter(row.unwrap().split_whitespace().map(|it| it.parse::<f64>().unwrap()));
    // With one plane, each of 16 links ends the job once a year, and its 16 GPUs then lose half an hour.
    assert!(hours.len() == 2 && hours.contains(&128.0), "{hours:?}");
}

fn one_of<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn random_tier(rng: &mut Rng) -> String {
    let choices: [&[&str]; 6] = [
        &["cell = '144B'", "cell = '420B'"],
        &["buffer = '12MB'", "buffer = '40MB'"],
        &["slices = 2", "shared_headroom = 'auto'"],
        &["alpha = 0.01", "alpha = 2", "xoff = '10kB'"],
        &["reserve = '0B'", "xon_offset = '2kB'"],
        &["ecn = { kmin = '5kB', kmax = '50kB' }"],
    ];
    Vec::from_iter(choices.iter().filter_map(|it| it.get(rng.usize(..2 * it.len())).copied()))
        .join(", ")
}

fn random_fault(rng: &mut Rng, gbps: f64) -> String {
    let leaf = rng.u32(..3);
    let peer =
        if rng.bool() { format!("'spine-{}'", rng.u32(..2)) } else { (3 * leaf).to_string() };
    let ends = format!("a = 'leaf-{leaf}', b = {peer}");
    let what = match rng.u32(..7) {
        0 => format!("kind = 'bit_errors', ber = {}, {ends}", one_of(rng, &[1e-7, 3e-6])),
        1 => format!("kind = 'link_down', {ends}"),
        2 => format!("kind = '{}', a = {peer}", one_of(rng, &["freeze", "pause_storm"])),
        _ => format!(
            "kind = 'slow_link', rate = '{}Gbps', {ends}",
            gbps / one_of(rng, &[1.25, 4.0, 16.0])
        ),
    };
    let (at, lasts, times) =
        (rng.u32(..200), one_of(rng, &[3, 50, 400, 5000]), one_of(rng, &[1, 5]));
    format!("{{ {what}, at = '{at}us', for = '{lasts}us', times = {times}, every = '77us' }},")
}

/// `SICK_SEEDS=0..2000` tries other seeds.
#[test]
fn random_sick_links_keep_the_promises_on_mixed_switches_with_one_result_in_every_placement() {
    check_seeds("SICK_SEEDS", seeds("SICK_SEEDS", 0..20), |seed| {
        let rng = &mut Rng::with_seed(seed);
        let gbps = one_of(rng, &[25.0, 100.0, 400.0]);
        let faults = String::from_iter((0..rng.u32(1..6)).map(|_| random_fault(rng, gbps)));
        let (leaf, spine) = (random_tier(rng), random_tier(rng));
        let (delay, bound) = (one_of(rng, &[50, 1000]), one_of(rng, &[200, 1000, 10_000]));
        let efficiency = one_of(rng, &[1.0, 0.9, 0.25]);
        let recovery = one_of(rng, &["go-back-n", "selective-repeat"]);
        let test_dir = TestDir::with_scenario(&format!(
            "topology = {{ kind = 'clos', hosts_per_leaf = 3, leaves = 3, spines = 2, leaf_uplinks = 2, \
                           rate = '{gbps}Gbps', delay = '{delay}ns' }}
             switch = {{ leaf = {{ {leaf} }}, spine = {{ {spine} }} }}
             watchdog.bound = '{bound}us'
             nic = {{ efficiency = {efficiency}, rto = '500us', recovery = '{recovery}' }}
             reads = [{{ servers = '1-8', clients = '0', bytes = '400kB' }}]
             training = [{{ ranks = 'all', collective = 'all-to-all', bytes = '1MB' }}]
             faults = [{faults}]"
        ));
        let scheme = one_of(rng, &["pfc-only", "dcqcn", "hpcc", "swift", "credit"]);
        let run = same_everywhere(&test_dir, scheme, &["--processes 3"]);
        test_dir.call(&format!("check {}", run.dir)).exits(0);
    });
}

#[test]
fn explain_counts_the_packets_that_bit_errors_lost_and_names_the_timeout() {
    let test_dir = TestDir::with_scenario(&format!(
        "{TRANSFER}faults = [{{ kind = 'bit_errors', a = 0, b = 2, ber = 1e-6, at = '100us', for = '1ms' }}]"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    let run = test_dir.run_folder("o", "pfc-only", 1);
    let explained = test_dir.call(&format!("explain {}", run.dir)).exits(0).stdout;
    let explained = Vec::from_iter(explained.split_whitespace()).join(" ");
    let lost = format!("lost {} packets. The retransmission timeout is", run.rows("drops").len());
    assert!(explained.contains(&lost), "{explained}");
}

#[test]
fn a_job_that_dies_without_the_failure_is_not_charged_to_it() {
    let test_dir = TestDir::with_scenario(&with_one_rate("kind = 'slow_link', rate = '400Gbps'"));
    let crash = "--set faults=[{kind='crash',a=0,at='3ms'}]";
    let ended = test_dir.call(&format!("run scenario.toml {crash} --verbose --out o")).exits(0);
    ended.prints("a job dies even without them");
    assert_eq!(gpu_hours(&test_dir), None);
}

#[test]
fn a_timeout_in_the_last_iteration_is_not_taken_to_recur() {
    let scenario = with_one_rate("kind = 'link_down'").replace("rail-optimised", "multi-plane");
    let hours = |iterations| {
        let test_dir = TestDir::with_scenario(&scenario);
        // The failure begins in the optimiser's step of the second iteration.
        let flags = "--set jobs.0.compute.optimiser=20ms --set failures.at=38ms --out o";
        test_dir
            .call(&format!("run scenario.toml --set jobs.0.iterations={iterations} {flags}"))
            .exits(0);
        gpu_hours(&test_dir)
    };
    assert_eq!(hours(3), None);
    assert!(hours(4).unwrap() < 0.2 * 16.0 * 16.0 * 24.0);
}

#[test]
fn lost_kv_caches_take_nothing_off_the_cost_of_restarts() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nservers = { count = 4, gpus = 4, gpu = 'h800' }\nnccl = { schedule = 'nccl', pxn_disable = true }\n\
         topology = { kind = 'rail-optimised', rate = '400Gbps', servers_per_leaf = 2, length = '20m' }\n\
         [[inference]]\nprefill = 8\ndecode = 8\nmodel = { name = 'deepseek-v3', layers = 2 }\nbatch = 32\n\
         tokens = 8\nlayer_time = '100us'\ncount = 24\nprompts = [1024, 2048, 8192]\nwithin = '4ms'\n\
         [failures]\nat = '1ms'\nrestart = '30min'\n\
         rates = [{ kind = 'link_down', of = 'host_links', per_year = 1, for = '4h' }]\n",
    );
    test_dir.call("run scenario.toml --seeds 6 --out o").exits(0);
    let fatal = report(&test_dir, "")["failures"][0]["kinds"][0]["fatal_runs"].as_f64().unwrap();
    assert!(fatal > 0.0 && gpu_hours(&test_dir).unwrap() > 0.999 * 16.0 * fatal / 6.0 * 0.5 * 8.0);
}

#[test]
fn bit_errors_on_one_of_two_planes_cost_what_a_long_run_loses() {
    for (parameters, iterations, action, ber) in [
        (16_384, 2000, "resend", 1e-6),
        (16_384, 2000, "probe", 1e-6),
        (2_000_000, 400, "resend", 1e-6),
        (2_000_000, 100, "resend", 1e-4),
    ] {
        let run = |iterations: u32, rest: &str| {
            let test_dir = TestDir::with_scenario(&format!(
                "schemes = ['pfc-only']\nservers = {{ count = 4, gpus = 1 }}\ntopology.kind = 'multi-plane'\n\
                 nccl = {{ schedule = 'nccl', algo = 'ring', proto = 'simple', rto = '5ms' }}\n\
                 nic.timeout_action = '{action}'\n{rest}\n\
                 [[jobs]]\nranks = 4\niterations = {iterations}\ncompute.forward = '100us'\n\
                 model = {{ parameters = {parameters}, layers = 2, hidden = 8, sequence = 8 }}"
            ));
            test_dir.call("run scenario.toml --threads 1 --out o").exits(0);
            let summary = test_dir.run_folder("o", "pfc-only", 1).summary();
            (summary["fabric_time_ns"].as_f64().unwrap(), test_dir)
        };
        let fault = &format!(
            "faults = [{{ kind = 'bit_errors', a = 0, b = 'leaf-0', ber = {ber}, at = '2ms' }}]"
        );
        let long_ns = run(iterations, fault).0;
        let lost_ns = long_ns - run(iterations, "").0;
        let rate = format!(
            "{{ kind = 'bit_errors', of = 'host_links', ber = {ber}, per_year = 1, for = '{long_ns}ns' }}"
        );
        let (_, short) =
            run(12, &format!("failures = {{ at = '2ms', restart = '1h', rates = [{rate}] }}"));
        // Each of the 8 links fails once a year, and holds up 4 GPUs.
        let priced_ns = gpu_hours(&short).unwrap() * 3.6e12 / 32.0;
        assert!(
            (0.5..2.0).contains(&(priced_ns / lost_ns)),
            "{parameters}, {action}, {ber}: {priced_ns} for {lost_ns}"
        );
    }
}

#[test]
fn automatic_seeds_go_on_until_every_kind_of_failure_has_run() {
    let mild = [100, 150, 200, 250, 300].map(|gbps| {
        format!("{{ kind = 'slow_link', of = 'host_links', rate = '{gbps}Gbps', per_year = 0.01, for = '24h' }},")
    });
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\nservers = {{ count = 4, gpus = 1 }}\ntopology.kind = 'rail-optimised'\n\
         requirements.iteration_time = '1s'\nnccl.rto = '1ms'\n\
         failures = {{ at = '1ms', restart = '30min', rates = [{}{{ kind = 'crash', of = 'leaves', per_year = 0.01, for = '4h' }}] }}\n\
         [[jobs]]\nranks = 4\niterations = 8\ncompute.forward = '100us'\n\
         model = {{ parameters = 1e5, layers = 2, hidden = 8, sequence = 8 }}",
        mild.concat()
    ));
    test_dir.call("run scenario.toml --seeds 5 --require --out five").exits(0);
    test_dir.call("run scenario.toml --seeds auto --require --out o").exits(1);
    let verdict = std::fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
    assert!(
        verdict.contains("slow link (host links) in `failures.rates.4`")
            && verdict.contains("\"crash (leaves)\"")
    );
}

/// A job with a blocking checkpoint, of which a storage host's link fails on this seed.
fn with_checkpoints(topology: &str, bytes: &str, failure: &str, iterations: u32) -> Option<f64> {
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']
        seed = 3
        servers = {{ count = 4, gpus = 2 }}
        topology = {{ kind = '{topology}', rate = '400Gbps', servers_per_leaf = 2 }}
        storage.hosts = 4
        failures = {{ at = '2.5ms', restart = '30min', rates = [{{ {failure}, of = 'host_links', per_year = 0.1 }}] }}
        [[jobs]]
        ranks = 8
        iterations = {iterations}
        model = {{ parameters = 1e6, layers = 2, hidden = 256, sequence = 256 }}
        compute.forward = '300us'
        checkpoint = {{ every = 4, bytes = '{bytes}' }}"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    gpu_hours(&test_dir)
}

#[test]
fn a_timeout_in_a_late_checkpoint_is_not_taken_to_go_on_for_the_whole_failure() {
    let cost = |iterations| {
        with_checkpoints("multi-plane", "8MB", "kind = 'link_down', for = '4h'", iterations)
    };
    assert!(cost(32).is_some_and(|hours| hours < 1.0));
    for iterations in 4..=12 {
        assert!(cost(iterations).is_none_or(|hours| hours < 1.0), "{iterations} iterations");
    }
}

#[test]
fn a_short_run_gives_the_cost_of_slow_checkpoints_that_a_run_as_long_as_the_failure_has_or_none() {
    let slow = "kind = 'slow_link', rate = '25Gbps', for = '100ms'";
    let cost = |iterations| with_checkpoints("rail-optimised", "64MB", slow, iterations);
    let whole = cost(48).unwrap();
    let known = Vec::from_iter((4..=13).filter_map(cost));
    assert!(whole > 0.0 && known.len() >= 6, "{whole} and {known:?}");
    known.into_iter().for_each(|hours| assert_near(hours, whole, 0.2));
}

#[test]
fn no_kind_of_failure_costs_more_than_the_year_has() {
    let scenario = with_one_rate("kind = 'slow_link', rate = '25Gbps'");
    let test_dir = TestDir::with_scenario(&scenario.replace("per_year = 1,", "per_year = 300,"));
    test_dir.call("run scenario.toml --out o").exits(0);
    let cost = &report(&test_dir, "")["failures"][0];
    assert_eq!(cost["kinds"][0]["gpu_hours_per_year"], 16.0 * 8760.0);
}
