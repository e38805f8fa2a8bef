//! What `run` prints by default fits one screen, hides no trouble, and ends in a command that works.

use serde_json::Value;

use crate::harness::{Ended, INCAST, TestDir};

const TEN_REQUIREMENTS: &str = r#"
[[training]]
ranks = 4
bytes = "1MiB"
[[background]]
tag = "a-bystander-with-a-long-name"
hosts = 4
bytes = "10kB"
load = 0.1
duration = "100us"
[requirements]
read_p50 = "under 1us"
read_p99 = "under 180us"
bus_bandwidth = "over 12GB/s"
collective_time = "under 10us"
slowdown_p99 = "under 1.5"
fairness = "over 0.999"
pause_frames = "none"
peak_queue = "under 50kB"
overflow = "none"
a-bystander-with-a-long-name.last_delivery = "under 10us"
"#;

/// Checks the size and the words of all that was printed, and returns it with its lines joined.
#[track_caller]
fn one_screen(ended: &Ended) -> String {
    let printed = format!("{}{}", ended.stderr, ended.stdout);
    assert!(printed.lines().count() <= 40, "{printed}");
    assert!(printed.lines().all(|line| line.chars().count() <= 100), "{printed}");
    assert!(ended.stdout.starts_with("Verdict: "), "{printed}");
    for private in ["digest", "promise", "honest"] {
        assert!(!printed.to_lowercase().contains(private), "{printed}");
    }
    let joined = Vec::from_iter(printed.split_whitespace()).join(" ");
    assert!(joined.contains("on one machine's disk, but not saved to a second"), "{printed}");
    joined
}

/// The arguments of the command that the output ends in, as a shell would split them.
fn next_command(ended: &Ended) -> Vec<String> {
    let (_, command) = ended.stdout.rsplit_once(":\n  fabric-bench").expect("there is a command");
    shlex::split(&command.replace("\\\n", "")).unwrap()
}

/// Pastes that command into a shell.
fn follow(test_dir: &TestDir, ended: &Ended) -> Ended {
    let (_, command) = ended.stdout.rsplit_once(":\n").unwrap();
    test_dir.write("next.sh", format!("PATH=${{1%/*}}:$PATH\n{command}"));
    test_dir.start_under("bash next.sh", "").wait().exits(0)
}

fn crowded() -> TestDir {
    TestDir::with_scenario(&(INCAST.replace("hosts = 9", "hosts = 17") + TEN_REQUIREMENTS))
}

#[test]
fn the_screen_has_the_fabric_the_causes_the_back_off_and_the_best_scheme_on_sale() {
    let asked = "[requirements]\nread_p99 = 'under 10us'\npause_frames = 'at most 100000'\n";
    let test_dir = TestDir::with_scenario(&[INCAST, asked].concat());
    let ended = test_dir.call("run scenario.toml --out o").exits(0);
    let printed = one_screen(&ended);
    for words in [
        "No scheme meets both requirements.",
        "9 hosts at 100 Gb/s on 1 switch",
        "1 read (8-to-1, 256 KiB from each server)",
        "dcqcn: A real switch would have overflowed,",
        "reached the limit. Senders backed off too late: the queue filled after",
        "Report: o/report.html",
    ] {
        assert!(printed.contains(words), "no `{words}` in\n{}", ended.stdout);
    }
    let row = ended.stdout.lines().find(|line| line.starts_with("  read p99 under 10 µs")).unwrap();
    assert!(row.matches("FAIL").count() == 2 && row.ends_with("line rate"), "{row}");
    assert_eq!(next_command(&ended), ["advise", "scenario.toml", "--scheme", "dcqcn"]);
    follow(&test_dir, &ended);
}

#[test]
fn every_scheme_with_ten_requirements_on_several_seeds_fits() {
    let test_dir = crowded();
    let schemes = test_dir.schemes().join(",");
    let ended = test_dir.call(&format!("run scenario.toml --scheme {schemes} --seeds 2 --out o"));
    let printed = one_screen(&ended.exits(0));
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    for field in ["best", "best_on_sale"] {
        assert!(printed.contains(&format!(". {} ", verdict[field].as_str().unwrap())), "{printed}");
    }
    for requirement in ["read p50 under 1 µs", "no pause frames", "peak queue under 50 kB"] {
        assert!(printed.contains(requirement), "{printed}");
    }
}

#[test]
fn warnings_failed_checks_and_incomplete_runs_fit_too_and_none_is_hidden() {
    let test_dir = crowded();
    test_dir.write("faults.csv", "at_ns,kind,a,b,for_ns\n20000,pause_storm,0,,\n");
    let flags = format!(
        "--scheme {} --seeds 2 --faults faults.csv --set watchdog.action=off \
         --set switch.headroom=5kB --set switch.ecn.kmin=1MB --set switch.ecn.kmax=2MB \
         --set packet.payload=5000B --set nic.give_up_after=1000s",
        test_dir.schemes().join(",")
    );
    let ended = test_dir.call(&format!("run scenario.toml {flags} --out o")).exits(3);
    let printed = one_screen(&ended);
    for words in [
        "warning: --verbose prints the rest, and",
        "INCOMPLETE: ",
        "CHECK FAILED: the fabric dropped lossless packets",
        "CHECK FAILED: the fabric kept a port paused beyond",
    ] {
        assert!(printed.contains(words), "no `{words}` in\n{}{}", ended.stderr, ended.stdout);
    }
}

#[test]
fn the_next_commands_lead_from_one_seed_to_a_configuration_with_the_users_flags() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write(
        "first.sh",
        "$1 run scenario.toml --scheme dcqcn --set 'requirements.read_p99=under 1s' --threads 2 \
         --set 'requirements.bus_bandwidth=over 1GB/s'",
    );
    let unmeasured = test_dir.start_under("bash first.sh", "").wait().exits(0);
    let one_seed = follow(&test_dir, &unmeasured.prints("not measured"));
    assert!(next_command(&one_seed).contains(&"requirements.read_p99=under 1s".to_owned()));
    let five_seeds = follow(&test_dir, &one_seed.prints("dcqcn meets the requirement"));
    assert!(one_screen(&five_seeds).contains("On the worst of 5 seeds"));
    assert_eq!(next_command(&five_seeds)[..2], ["config", "export"]);
    follow(&test_dir, &five_seeds);
    assert!(test_dir.path("results/scenario-2/config").is_dir());
}

#[test]
fn an_earlier_run_on_other_settings_is_noted_and_its_own_settings_are_exported() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 17 }
        reads = [{ servers = 16, clients = 1, bytes = '1MB' }]
        requirements.peak_queue = 'under 3MB'",
    );
    let run =
        |flags: &str| test_dir.call(&format!("run scenario.toml --threads 1 {flags}")).exits(0);
    let first_note = |out: &str| {
        let verdict = std::fs::read(test_dir.path(&format!("{out}/verdict.json"))).unwrap();
        serde_json::from_slice::<serde_json::Value>(&verdict).unwrap()["notes"][0].to_string()
    };
    run(&format!("--out same --scheme {}", test_dir.schemes().join(",")));
    assert!(!first_note("same").contains("different settings"), "{}", first_note("same"));

    run("--out o --seeds 5 --scheme dcqcn --set switch.xoff=100kB");
    let mixed = run("--out o --seeds 5 --scheme pfc-only").prints("different settings");
    assert!(first_note("o").contains("`switch.xoff`"), "{}", first_note("o"));
    assert_eq!(next_command(&mixed)[..3], ["config", "export", "o/dcqcn/seed-1/scenario.toml"]);
}

#[test]
fn the_command_for_more_seeds_leaves_out_an_earlier_variant() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '100kB' }]
        requirements.read_p99 = 'under 1s'",
    );
    test_dir
        .call("run scenario.toml --out o --set scheme.eager.base=dcqcn --scheme eager,pfc-only")
        .exits(0);
    let later = test_dir.call("run scenario.toml --out o --scheme dcqcn").exits(0);
    let next = next_command(&later).join(" ");
    assert!(
        next.contains("pfc-only") && next.contains("--seeds") && !next.contains("eager"),
        "{next}"
    );
    follow(&test_dir, &later);
}

#[test]
fn a_variants_own_settings_do_not_hide_those_that_differ_between_built_in_schemes() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '100kB' }]
        scheme.big = { base = 'dcqcn', set = { nic.qps = 2, nic.rto = '5ms', packet.payload = '2kB' } }",
    );
    test_dir.call("run scenario.toml --out o --scheme pfc-only --set switch.xoff=100kB").exits(0);
    test_dir.call("run scenario.toml --out o --scheme big,dcqcn").exits(0).prints("`switch.xoff`");
}

#[test]
fn a_variant_that_ran_earlier_on_other_settings_is_noted() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '100kB' }]
        scheme.eager.base = 'dcqcn'",
    );
    test_dir.call("run scenario.toml --out o --scheme eager --set switch.xoff=100kB").exits(0);
    test_dir.call("run scenario.toml --out o --scheme pfc-only").exits(0).prints("`switch.xoff`");
}

#[test]
fn the_command_for_the_same_seeds_has_an_earlier_variant_that_the_scenario_still_defines() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 5 }
        reads = [{ servers = 4, clients = 1, bytes = '100kB' }]
        requirements.read_p99 = 'under 400us'
        scheme.fast.base = 'dcqcn'
        scheme.slow = { base = 'dcqcn', set.nic.receive_latency = '500us' }",
    );
    test_dir.call("run scenario.toml --out o --scheme fast").exits(0);
    let ended = test_dir.call("run scenario.toml --out o --scheme slow --seeds 3").exits(0);
    let next = next_command(&ended).join(" ");
    assert!(next.starts_with("run scenario.toml --scheme fast,slow --seeds 3"), "{next}");
    follow(&test_dir, &ended);
}

#[test]
fn no_command_names_an_earlier_variant_or_confirms_it_without_running_it() {
    let slow = "--set scheme.old.set.nic.receive_latency=500us --seeds 3";
    for (earlier, later, expected) in [
        (slow, "", "run scenario.toml --scheme pfc-only --seeds 3"),
        ("", "--set nic.receive_latency=500us", "config export o/old/seed-1/scenario.toml"),
    ] {
        let test_dir = TestDir::with_scenario(
            "topology = { kind = 'star', hosts = 5 }
            reads = [{ servers = 4, clients = 1, bytes = '100kB' }]
            requirements.read_p99 = 'under 400us'",
        );
        let run = "run scenario.toml --out o --scheme";
        test_dir.call(&format!("{run} old --set scheme.old.base=dcqcn {earlier}")).exits(0);
        let ended = test_dir.call(&format!("{run} pfc-only {later}")).exits(0);
        let next = next_command(&ended).join(" ");
        assert!(next.starts_with(expected), "{next}");
        follow(&test_dir, &ended);
    }
}

#[test]
fn json_is_all_that_is_on_standard_output() {
    let test_dir = TestDir::with_scenario(INCAST);
    let ended =
        test_dir.call("run scenario.toml --json --seeds 2 --set packet.payload=5000B --out o");
    let data: Value = serde_json::from_str(&ended.exits(0).stdout).unwrap();
    let file = std::fs::read(test_dir.path(data["verdict_file"].as_str().unwrap())).unwrap();
    assert_eq!(data["verdict"], serde_json::from_slice::<Value>(&file).unwrap());
    assert_eq!(data["verdict"]["best_on_sale"], "dcqcn");
    assert!(data["warnings"].to_string().contains("the largest path MTU is 4096B"));
    let runs = data["runs"].as_array().unwrap();
    assert_eq!(runs.len(), 4);
    for run in runs {
        let folder = test_dir.run_folder(
            "o",
            run["scheme"].as_str().unwrap(),
            run["seed"].as_u64().unwrap(),
        );
        assert_eq!(run["dir"], folder.dir);
        assert_eq!(run["summary"]["digest"], folder.digest());
        assert!(run["metrics"]["read_p99"].as_f64().unwrap() > 0.0);
    }
}

#[test]
fn a_result_of_the_lossless_watchdog_is_followed_by_a_run_with_a_real_one() {
    let test_dir = TestDir::new();
    let command = "run starter --seeds 1 --scheme pfc-only --set watchdog.bound=200us --threads 2";
    let ended = test_dir.call(command).exits(0).prints("pfc-only cannot be bought");
    let (_, next) = ended.stdout.split_once("Next, to see it with a real switch's").unwrap();
    assert!(next.contains("--set watchdog.action=drop"), "{next}");
}

#[test]
fn requirements_on_two_loads_are_told_apart_by_their_tags() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 64 }
        reads = [
            { tag = 'checkpoints', servers = '8-31', clients = '0', bytes = '256KiB' },
            { tag = 'the-inference-of-the-second-tenant', servers = '32-43', clients = '1', bytes = '256KiB' },
        ]
        requirements.checkpoints.slowdown_p99 = 'under 12x'
        requirements.the-inference-of-the-second-tenant.slowdown_p99 = 'under 12x'",
    );
    let printed = one_screen(&test_dir.call("run scenario.toml --out o").exits(0));
    assert!(printed.contains("p99 of checkpoints under 12× (max of 24) FAIL"), "{printed}");
    assert!(printed.contains("p99 of the-infe…-tenant under 12× (max of 12) pass"), "{printed}");
}
