//! A run that is cut short goes on from a checkpoint, and ends as if nothing had happened.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{Placement, RunControl};
use fabric_scenario::Scenario;
use fabric_study::{PreparedRun, Recovery};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, test_kill_process, waitid};

use crate::harness::{Ended, INCAST, RunFolder, Running, TestDir, names_in, signal, wait_for};
use crate::random_scenario;
use crate::side_by_side::check_seeds;

/// Busy for 400 of the conductor's stops.
const BUSY: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 4, leaves = 2, spines = 2 }
background = [{ hosts = "all", bytes = "40kB", load = 0.5, duration = "40ms" }]
"#;
const OFTEN: &str = "--checkpoint-every 5ms";

/// The manifests of the run's checkpoints, newest first.
fn checkpoints(run: &RunFolder<'_>) -> Vec<PathBuf> {
    let list = fs::read_to_string(run.path("checkpoints/latest")).unwrap_or_default();
    list.lines().map(|hash| run.path("checkpoints").join(hash)).collect()
}

/// Waits for `count` more checkpoints, and says whether they came before the command ended.
fn wait_for_checkpoints(command: &mut Running, run: &RunFolder<'_>, count: usize) -> bool {
    (0..count).all(|_| {
        let before = checkpoints(run);
        wait_for("a checkpoint", || match checkpoints(run) {
            now if now != before && !now.is_empty() => Some(true),
            _ => command.child.try_wait().unwrap().map(|_| false),
        })
    })
}

/// `BUSY` in the folder `out`, killed after several checkpoints.
fn killed_run<'a>(test_dir: &'a TestDir, out: &str) -> RunFolder<'a> {
    let mut command = test_dir.start(&format!("run scenario.toml --threads 1 --out {out} {OFTEN}"));
    let run = test_dir.run_folder(out, "dcqcn", 1);
    assert!(wait_for_checkpoints(&mut command, &run, 3));
    drop(command);
    run
}

/// `BUSY` in two processes and the folder `o`, with Ctrl-C as soon as the first has been started.
///
/// The command is stopped meanwhile, so that its run cannot end between a look at that process and
/// the signal. If this thread was held up until the run had ended, it begins again.
fn interrupted_in_processes(test_dir: &TestDir, flags: &str) -> Ended {
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let worker = || {
        let pid = fs::read_to_string(run.path("processes/0/pid")).ok()?;
        Pid::from_raw(pid.strip_suffix('\n')?.parse().unwrap())
    };
    wait_for("Ctrl-C for a run that is under way", || {
        let command = test_dir.start(&format!("run scenario.toml --processes 2 --out o {flags}"));
        let has_finished =
            || run.path("summary.json").exists() && run.summary()["status"] == "finished";
        wait_for("the processes", || (worker().is_some() || has_finished()).then_some(()));
        signal(command.child.id(), Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&command.child)), options).unwrap();
        let is_under_way = worker().is_some_and(|pid| test_kill_process(pid).is_ok());
        if is_under_way {
            signal(command.child.id(), Signal::INT);
        }
        signal(command.child.id(), Signal::CONT);
        let ended = command.wait();
        if is_under_way {
            return Some(ended);
        }
        ended.exits(0);
        fs::remove_dir_all(test_dir.path("o")).unwrap();
        None
    })
}

fn calm_run(test_dir: &TestDir) -> RunFolder<'_> {
    test_dir.call("run scenario.toml --threads 1 --out calm").exits(0);
    test_dir.run_folder("calm", "dcqcn", 1)
}

fn resumed_from(run: &RunFolder<'_>) -> Option<u64> {
    run.summary()["resumed_from_ns"].as_u64()
}

/// `RESUME_SEEDS=100..200` tries other seeds. They are the campaign's.
#[test]
fn random_scenarios_with_faults_survive_kill_9_and_a_change_of_placement() {
    let placements = ["--threads 1", "--threads 3", "--processes 3", "--processes per-node"];
    let seeds = random_scenario::seeds("RESUME_SEEDS", 0..12);
    let were_resumed = check_seeds("RESUME_SEEDS", seeds.clone(), |seed| {
        let (test_dir, mut random) = (TestDir::new(), fastrand::Rng::with_seed(seed));
        let (_, scheme) = random_scenario::write_with_faults(&test_dir, seed);
        let command = format!("run scenario.toml --scheme {scheme}");
        let calm = test_dir.call(&format!("{command} --threads 1 --out calm"));
        let run = test_dir.run_folder("o", scheme, seed + 1);
        for _ in 0..4 {
            let placement = random.choice(placements).unwrap();
            let mut doomed =
                test_dir.start(&format!("{command} --resume --out o {placement} {OFTEN}"));
            wait_for_checkpoints(&mut doomed, &run, random.usize(0..4));
            // So that the blow lands anywhere in the making of a checkpoint.
            std::thread::sleep(std::time::Duration::from_micros(random.u64(0..5_000)));
        }
        let threads = random.usize(1..3);
        test_dir
            .call(&format!("{command} --resume --out o --threads {threads}"))
            .exits(calm.code.unwrap());

        run.assert_same_result_as(&test_dir.run_folder("calm", scheme, seed + 1));
        assert!(!run.path("checkpoints").exists());
        resumed_from(&run).is_some()
    });
    let resumed = were_resumed.into_iter().filter(|&it| it).count();
    assert!(resumed >= seeds.count() / 3, "only {resumed} runs were caught under way");
}

/// Every fault and every wait is cut through somewhere, with each stretch longer than the last.
#[test]
fn a_run_can_be_interrupted_again_and_again() {
    check_seeds("RESUME_SEEDS", random_scenario::seeds("RESUME_SEEDS", 12..24), |seed| {
        let test_dir = TestDir::new();
        let (scenario, scheme) = random_scenario::write_with_faults(&test_dir, seed);
        assert_survives_interruptions(&test_dir, &scenario, scheme);
    });
}

/// Stops the run again and again, resumes it on one thread or two, and compares it with a calm one.
pub fn assert_survives_interruptions(test_dir: &TestDir, scenario: &Scenario, scheme: &str) {
    let seed = scenario.seed();
    let go_on = |out: &str, stops: u64, threads: u64| {
        let (passed, should_stop) = (Cell::new(0), AtomicBool::new(false));
        let count =
            |_| should_stop.store(passed.replace(passed.get() + 1) >= stops, Ordering::Relaxed);
        let control = RunControl { on_progress: &count, should_stop: &should_stop };
        let ready = PreparedRun::new(scenario, scheme, seed).unwrap();
        let ready = ready.with(Recovery { may_resume: true, ..Recovery::default() });
        let dir = test_dir.run_folder(out, scheme, seed).path("");
        ready.run(&dir, &Placement::Threads(threads as usize), &control).unwrap().summary
    };
    go_on("calm", u64::MAX, 1);
    let mut stops = 0;
    while go_on("o", stops, 1 + stops % 2).can_resume() {
        stops += 1 + stops / 2;
    }
    let [run, calm] = ["o", "calm"].map(|out| test_dir.run_folder(out, scheme, seed));
    run.assert_same_result_as(&calm);
    assert!(resumed_from(&run).is_some());
}

#[test]
fn ctrl_c_takes_a_checkpoint_and_the_folder_is_enough_to_go_on() {
    let test_dir = TestDir::with_scenario(BUSY);
    let calm = calm_run(&test_dir);
    // Resumed runs are compared table by table, which shows nothing of a table that is empty.
    assert!(calm.rows("qp_trace").len() > 256, "the trace's interval must have doubled");
    interrupted_in_processes(&test_dir, "--checkpoint-every 1h").exits(3).complains("--resume");
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let stopped_at = run.summary()["fabric_time_ns"].as_u64();
    fs::remove_file(test_dir.path("scenario.toml")).unwrap();

    test_dir.call("run --resume o").exits(0).prints("o/report.html");

    run.assert_same_result_as(&calm);
    assert!(resumed_from(&run) >= stopped_at);
    assert_eq!(run.summary()["attempts"], 2);
}

#[test]
fn a_run_that_is_told_to_take_no_checkpoints_leaves_none_and_starts_again() {
    let test_dir = TestDir::with_scenario(BUSY);
    let calm = calm_run(&test_dir);
    interrupted_in_processes(&test_dir, "--checkpoint-every never").exits(3);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert!(!run.path("checkpoints").exists());

    test_dir.call("run --resume o").exits(0);

    run.assert_same_result_as(&calm);
    assert_eq!(resumed_from(&run), None);
}

#[test]
fn a_damaged_checkpoint_only_means_starting_earlier() {
    let test_dir = TestDir::with_scenario(BUSY);
    let calm = calm_run(&test_dir);
    let killed = killed_run(&test_dir, "killed");
    let resume_a_copy = |damage: &dyn Fn(&RunFolder<'_>)| {
        _ = fs::remove_dir_all(test_dir.path("o"));
        let copy = test_dir.run_folder("o", "dcqcn", 1);
        fs::create_dir_all(copy.path("checkpoints")).unwrap();
        let blobs = names_in(&killed.path("checkpoints"));
        let blobs = blobs.iter().map(|name| format!("checkpoints/{name}"));
        for name in blobs.chain(["summary.json", "scenario.toml"].map(str::to_owned)) {
            fs::copy(killed.path(&name), copy.path(&name)).unwrap();
        }
        damage(&copy);
        test_dir.call("run --resume o --threads 1").exits(0);
        assert_eq!(copy.digest(), calm.digest());
        assert_eq!(copy.export("deliveries"), calm.export("deliveries"));
        resumed_from(&copy)
    };
    let flip_a_bit = |path: PathBuf| {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    };

    let newest = resume_a_copy(&|_| ());
    let older = resume_a_copy(&|run| flip_a_bit(checkpoints(run).remove(0)));
    assert!(older.is_some() && older < newest);
    assert_eq!(resume_a_copy(&|run| fs::remove_dir_all(run.path("checkpoints")).unwrap()), None);
    for (turn, name) in names_in(&killed.path("checkpoints")).iter().take(8).enumerate() {
        let path = |run: &RunFolder<'_>| run.path("checkpoints").join(name);
        resume_a_copy(&|run| match turn % 3 {
            0 => flip_a_bit(path(run)),
            1 => fs::write(path(run), []).unwrap(),
            _ => fs::remove_file(path(run)).unwrap(),
        });
    }
}

#[test]
fn a_checkpoint_of_other_inputs_is_passed_over() {
    let test_dir = TestDir::with_scenario(BUSY);
    let (calm, run) = (calm_run(&test_dir), killed_run(&test_dir, "o"));
    test_dir.write("scenario.toml", BUSY.replace("0.5", "0.4"));
    let other = killed_run(&test_dir, "other");
    fs::remove_dir_all(run.path("checkpoints")).unwrap();
    fs::rename(other.path("checkpoints"), run.path("checkpoints")).unwrap();

    test_dir.call("run scenario.toml --resume --out o").exits(2).complains("other inputs");
    test_dir.call("run --resume o").exits(0);

    run.assert_same_result_as(&calm);
    assert_eq!(resumed_from(&run), None);
}

#[test]
fn a_run_whose_scenario_has_the_former_names_of_its_keys_is_resumed() {
    let test_dir = TestDir::with_scenario(BUSY);
    let (calm, run) = (calm_run(&test_dir), killed_run(&test_dir, "o"));
    let current = fs::read_to_string(run.path("scenario.toml")).unwrap();
    assert!(current.contains("\nspines = "));
    run.doctor("scenario.toml", current.replace("\nspines", "\naggregation"));

    test_dir.call("run --resume o").exits(0);

    run.assert_same_result_as(&calm);
}

#[test]
fn a_run_that_is_alive_is_not_taken_over() {
    let test_dir = TestDir::with_scenario(&BUSY.replace("40ms", "1000s"));
    let mut command = test_dir.start(&format!("run scenario.toml --threads 1 --out o {OFTEN}"));
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert!(wait_for_checkpoints(&mut command, &run, 1));

    test_dir.call("run --resume o").exits(2).complains("still running");
    test_dir.call("run scenario.toml --resume --out o").exits(2).complains("still running");

    assert!(wait_for_checkpoints(&mut command, &run, 1));
}

#[test]
fn the_same_command_leaves_finished_runs_alone_and_begins_the_missing_ones() {
    let test_dir = TestDir::with_scenario(&format!("name = 'incast'\n{INCAST}"));
    test_dir.call("run scenario.toml --scheme dcqcn").exits(0);
    let finished = test_dir.run_folder("results/incast-1", "dcqcn", 1);
    let before = finished.summary();

    test_dir.call("run scenario.toml --resume").exits(0).prints("dcqcn").prints("hpcc");

    assert_eq!(finished.summary(), before);
    assert_eq!(test_dir.run_folder("results/incast-1", "hpcc", 1).summary()["status"], "finished");
}

#[test]
fn a_lost_process_costs_only_the_time_since_the_last_checkpoint() {
    let test_dir = TestDir::with_scenario(BUSY);
    let mut command = test_dir.start(&format!("run scenario.toml --processes 2 --out o {OFTEN}"));
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert!(wait_for_checkpoints(&mut command, &run, 3));
    let pid = fs::read_to_string(run.path("processes/1/pid")).unwrap().trim().parse().unwrap();
    signal(pid, Signal::KILL);
    command.wait().exits(0);

    run.assert_same_result_as(&calm_run(&test_dir));
    assert!(resumed_from(&run) > Some(0));
}

#[test]
fn a_folder_that_a_killed_command_had_not_put_in_place_is_no_part_of_the_verdict() {
    let test_dir = TestDir::with_scenario(crate::harness::INCAST);
    let verdict = || std::fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
    test_dir.call("run scenario.toml --out o").exits(0);
    let undisturbed = verdict();
    test_dir.call("run scenario.toml --scheme hpcc --out killed").exits(0);
    std::fs::rename(test_dir.path("killed/hpcc/seed-1"), test_dir.path("o/hpcc/.staging-a"))
        .unwrap();

    test_dir.call("run scenario.toml --out o --resume").exits(0);

    assert_eq!(verdict(), undisturbed);
}

#[test]
fn checkpoints_are_removed_from_a_run_that_was_killed_just_after_it_wrote_its_result() {
    let test_dir = TestDir::with_scenario(INCAST);
    let run = calm_run(&test_dir);
    for command in ["run scenario.toml --resume --out calm", "run --resume calm"] {
        fs::create_dir(run.path("checkpoints")).unwrap();
        fs::write(run.path("checkpoints/latest"), "").unwrap();
        test_dir.call(command).exits(0);
        assert!(!run.path("checkpoints").exists(), "{command}");
    }
}

#[test]
fn a_resume_that_is_refused_for_other_inputs_changes_nothing() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --seed 3 --out o").exits(0);
    let before = test_dir.contents();
    let resume = "run scenario.toml --resume --threads 1 --out o";
    // The run that is there comes last, or has another seed, or is of another scheme.
    for runs in ["--seeds 3", "--scheme hpcc --seed 4", "--scheme dcqcn"] {
        let mistaken = format!("{resume} {runs} --set reads.bytes=1KiB");
        test_dir.call(&mistaken).exits(2).complains("was begun with other inputs");
        assert!(test_dir.contents() == before, "{mistaken} changed something");
    }
    for runs in ["--scheme dcqcn", "--scheme hpcc --seed 4", "--seeds 3"] {
        test_dir.call(&format!("{resume} {runs}")).exits(0);
    }

    // A second command that was given the same folder can be resumed too.
    let second = "--scheme swift --set reads.bytes=1KiB";
    test_dir.call(&format!("run scenario.toml {second} --out o")).exits(0);
    test_dir.call(&format!("{resume} {second} --seeds 2")).exits(0);
}

#[test]
fn a_run_that_is_killed_as_its_folder_appears_has_its_flow_file() {
    let test_dir = TestDir::with_scenario(INCAST);
    // A column that is ignored makes the file slow to write, and costs the run nothing.
    let rows = format!("0,1,1000,0,{}\n", "x".repeat(20_000)).repeat(1000);
    test_dir.write("flows.csv", format!("src,dst,bytes,start_ns,note\n{rows}"));
    let command = test_dir.start("run scenario.toml --flows flows.csv --scheme hpcc --out o");
    let run = test_dir.run_folder("o", "hpcc", 1);
    wait_for("the folder", || run.path("").exists().then_some(()));
    drop(command);
    fs::remove_file(test_dir.path("flows.csv")).unwrap();

    test_dir.call("run --resume o").exits(0);
    assert_eq!(run.summary()["messages"]["delivered"], 1000);
}

#[test]
fn resuming_a_folder_above_or_below_a_comparison_leaves_it_no_stale_verdict() {
    for folder in ["all", "all/o/hpcc", "all/o/hpcc/seed-1"] {
        let test_dir = TestDir::with_scenario(crate::harness::INCAST);
        test_dir.call("run scenario.toml --out all/o").exits(0);
        test_dir.run_folder("all/o", "hpcc", 1).make_interrupted();
        test_dir.call("report all/o");
        let reports =
            || ["all/o/verdict.json", "all/o/report.html"].map(|it| test_dir.path(it).exists());
        assert_eq!(reports(), [true; 2]);

        test_dir.call(&format!("run --resume {folder}")).exits(0);
        assert_eq!(reports(), [false; 2], "{folder}");
        test_dir.call("report all/o").exits(0);
        // With nothing left to do, the verdict stays true.
        test_dir.call(&format!("run --resume {folder}")).exits(0);
        assert_eq!(reports(), [true; 2], "{folder}");
    }
}

#[test]
fn a_verdict_above_that_cannot_be_removed_is_named_and_does_not_stop_a_resumption() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --out o").exits(0);
    let run = test_dir.run_folder("o", "hpcc", 1);
    run.make_interrupted();
    test_dir.call("report o");
    let without_rights = "setpriv --inh-caps=-all --bounding-set=-dac_override";
    let wrapper = if rustix::process::geteuid().is_root() { without_rights } else { "env" };
    let succeeds = |command: &str| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &format!("{wrapper} {command}")]).current_dir(test_dir.path(""));
        shell.output().unwrap().status.success()
    };
    let set_mode =
        |mode| fs::set_permissions(test_dir.path("o"), fs::Permissions::from_mode(mode)).unwrap();

    set_mode(0o555);
    let is_protected = succeeds("true") && !succeeds("touch o/probe");
    let ended =
        is_protected.then(|| test_dir.start_under(wrapper, "run --resume o/hpcc --json").wait());
    set_mode(0o755);
    let Some(ended) = ended else {
        return crate::harness::say_skipped("no folder can be protected from writing");
    };
    ended.exits(0).complains("a report that lacks these runs stays");
    assert_eq!(run.summary()["status"], "finished");
}

#[test]
fn resuming_goes_on_in_the_latest_folder_although_an_earlier_one_was_deleted() {
    let test_dir = TestDir::with_scenario(crate::harness::INCAST);
    let run = "run scenario.toml --set name=tiny --scheme hpcc --seeds 1";
    (0..2).for_each(|_| _ = test_dir.call(run).exits(0));
    std::fs::remove_dir_all(test_dir.path("results/tiny-1")).unwrap();
    test_dir.call(run).exits(0);
    let latest = test_dir.run_folder("results/tiny-3", "hpcc", 1);
    latest.make_interrupted();
    test_dir.call(&format!("{run} --resume")).exits(0);
    assert_eq!(latest.summary()["status"], "finished");
}
