//! A command replaces or removes only what it wrote and nobody has changed since, and never one of
//! its inputs. Otherwise it refuses, names the file, and has changed nothing.

use std::fs;
use std::os::unix::fs::symlink;

use rustix::process::Signal;

use crate::harness::{TestDir, names_in, signal, wait_for};

const SCENARIO: &str = r#"
name = "pair"
schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 2, leaves = 2, spines = 1 }
flows = [{ file = "flows.csv" }]
requirements = { last_delivery = "under 1ms" }
"#;
const FLOWS: &str = "src,dst,bytes,start_ns\n0,3,100000,0\n";
const OTHER_FLOWS: &str = "src,dst,bytes,start_ns\n1,2,200000,0\n";
const MINE: &str = "a week of measurements\n";

const ADVISE: &str = "advise --budget 4 --fresh-seeds 2 --threads 1";
const TUNE: &str = "tune --budget 2 --seeds 1 --fresh-seeds 2 --threads 1";
const BUFFER: &str = "buffer --from 8MB --to 9MB --seeds 1 --fresh-seeds 1 --threads 1";

fn with_inputs() -> TestDir {
    let test_dir = TestDir::with_scenario(SCENARIO);
    test_dir.write("flows.csv", FLOWS);
    test_dir.write("other.csv", OTHER_FLOWS);
    test_dir
}

fn plant(test_dir: &TestDir, name: &str) {
    fs::create_dir_all(test_dir.path(name).parent().unwrap()).unwrap();
    test_dir.write(name, MINE);
}

fn read(test_dir: &TestDir, name: &str) -> String {
    fs::read_to_string(test_dir.path(name)).unwrap()
}

fn edit(test_dir: &TestDir, name: &str) {
    test_dir.write(name, read(test_dir, name) + "# The vendor's prices.\n");
}

#[track_caller]
fn assert_refused(test_dir: &TestDir, args: &str, file: &str) {
    let before = test_dir.contents();
    test_dir.call(args).exits(2).complains(file);
    assert!(test_dir.contents() == before, "`{args}` changed something");
}

#[test]
fn a_search_never_replaces_its_input_or_an_answer_that_was_edited() {
    for (search, answer) in
        [(ADVISE, "results/pair-advise/advised.toml"), (TUNE, "results/pair-tune/tuned.toml")]
    {
        let test_dir = with_inputs();
        for _ in 0..2 {
            test_dir.call(&format!("{search} scenario.toml")).exits(0);
        }
        assert_refused(&test_dir, &format!("{search} {answer}"), answer);
        edit(&test_dir, answer);
        assert_refused(&test_dir, &format!("{search} {answer}"), answer);
        assert_refused(&test_dir, &format!("{search} scenario.toml"), answer);
        test_dir.call(&format!("{search} {answer} --out elsewhere")).exits(0);
    }
}

#[test]
fn a_folder_is_refused_if_a_file_of_the_users_has_the_name_of_an_output() {
    let of_sweep = "sweep.csv sweep.parquet report.html state.json";
    for (command, names) in [
        (ADVISE, format!("{of_sweep} input-1.csv advised.toml advice.json runs.html")),
        (TUNE, format!("{of_sweep} input-1.csv tuned.toml tuning.json")),
        (BUFFER, format!("{of_sweep} buffer.json")),
        ("sweep", format!("{of_sweep} verdicts.json")),
        ("sweep --detach", of_sweep.to_owned()),
        ("run", "report.html verdict.json".to_owned()),
        ("config export", "notes.md topology.dot sonic/leaf-1/config_db.json nvue".to_owned()),
    ] {
        for name in names.split(' ') {
            let (test_dir, file) = (with_inputs(), format!("out/{name}"));
            plant(&test_dir, &file);
            assert_refused(&test_dir, &format!("{command} scenario.toml --out out"), &file);
        }
    }
}

#[test]
fn sweeps_and_searches_leave_a_users_cancel_and_log_alone() {
    let test_dir = with_inputs();
    let names = ["cancel/notes.txt", "log"];
    names.iter().for_each(|name| plant(&test_dir, name));
    test_dir.call("sweep scenario.toml --detach --out .").exits(0);
    test_dir.call("sweep --watch .").exits(0);
    test_dir.call(&format!("{ADVISE} scenario.toml --out .")).exits(0);
    assert_eq!(names.map(|name| read(&test_dir, name)), [MINE; 2]);
}

#[test]
fn one_search_does_not_replace_the_flows_that_the_answer_of_another_names() {
    let test_dir = with_inputs();
    let search = |search, flows| format!("{search} scenario.toml --flows {flows} --out out");
    test_dir.call(&search(ADVISE, "flows.csv")).exits(0);
    assert_refused(&test_dir, &search(TUNE, "other.csv"), "out/input-1.csv");
    test_dir.call(&search(TUNE, "flows.csv")).exits(0);
    assert_refused(&test_dir, &search(ADVISE, "other.csv"), "out/input-1.csv");
}

#[test]
fn a_users_file_that_serves_as_a_copy_stays_the_users() {
    let test_dir = with_inputs();
    test_dir.write("input-1.csv", FLOWS);
    test_dir.call(&format!("{ADVISE} scenario.toml --flows input-1.csv --out .")).exits(0);
    let other = format!("{ADVISE} scenario.toml --flows other.csv --out .");
    assert_refused(&test_dir, &other, "input-1.csv");
}

#[test]
fn a_search_with_another_question_sets_the_earlier_answer_aside_when_it_begins() {
    for (search, answer) in
        [(ADVISE, "advised.toml"), (TUNE, "tuned.toml"), (BUFFER, "buffer.json")]
    {
        let test_dir = with_inputs();
        let command = format!("{search} scenario.toml --out out");
        for _ in 0..2 {
            test_dir.call(&command).exits(0);
        }
        let first = read(&test_dir, &format!("out/{answer}"));

        // These flows take far longer than any test.
        test_dir.write("flows.csv", FLOWS.replace("100000", "1000000000000"));
        test_dir.write("scenario.toml", SCENARIO.replace("1ms", "1000s"));
        let stored = names_in(&test_dir.path("out/runs"));
        let running = test_dir.start(&command);
        wait_for("a run", || (names_in(&test_dir.path("out/runs")) != stored).then_some(()));
        signal(running.child.id(), Signal::KILL);
        running.wait();
        for name in [answer, "advice.json", "tuning.json", "report.html", "earlier-2"] {
            assert!(!test_dir.path("out").join(name).exists(), "{name}");
        }
        assert_eq!(read(&test_dir, &format!("out/earlier-1/{answer}")), first);
        if search == ADVISE {
            test_dir.call("report out").exits(3).complains("was stopped");
            test_dir.call("report out/earlier-1").exits(0);
            assert_eq!(read(&test_dir, "out/earlier-1/input-1.csv"), FLOWS);
        }
    }
}

#[test]
fn an_export_replaces_an_earlier_one_unless_that_was_edited_or_is_a_link() {
    let test_dir = with_inputs();
    test_dir.call("config export scenario.toml --out out").exits(0);
    let again = "config export scenario.toml --set switch.alpha=1 --out out";
    test_dir.call(again).exits(0);
    edit(&test_dir, "out/nccl.env");
    assert_refused(&test_dir, again, "out/nccl.env");
    fs::remove_file(test_dir.path("out/nccl.env")).unwrap();
    symlink("../other.csv", test_dir.path("out/nccl.env")).unwrap();
    assert_refused(&test_dir, again, "out/nccl.env");
}

#[test]
fn a_file_that_is_named_as_the_output_is_replaced_only_if_the_same_command_wrote_it() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out run").exits(0);
    test_dir.call("config export scenario.toml --out config").exits(0);
    for command in ["config import config", "export run/dcqcn/seed-1 perfetto"] {
        assert_refused(&test_dir, &format!("{command} --out scenario.toml"), "scenario.toml");
        let own = format!("{command} --out own");
        for _ in 0..2 {
            test_dir.call(&own).exits(0);
        }
        test_dir.write("own", MINE);
        assert_refused(&test_dir, &own, "own");
        fs::remove_file(test_dir.path("own")).unwrap();
    }
    plant(&test_dir, "scenario.schema.json");
    assert_refused(&test_dir, "init new.toml", "scenario.schema.json");
}

#[test]
fn a_report_of_an_earlier_version_is_replaced_but_an_edited_one_is_not() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out out").exits(0);
    _ = fs::remove_file(test_dir.path("out/.fabric-bench-outputs"));
    test_dir.call("run scenario.toml --seed 2 --out out").exits(0);
    edit(&test_dir, "out/report.html");
    assert_refused(&test_dir, "report out", "out/report.html");
}

#[test]
fn a_report_without_a_receipt_may_have_been_edited_and_so_a_copy_is_kept() {
    for command in ["report out", "run scenario.toml --seed 2 --out out"] {
        let test_dir = with_inputs();
        test_dir.call("run scenario.toml --out out").exits(0);
        fs::remove_file(test_dir.path("out/.fabric-bench-outputs")).unwrap();
        let names = ["out/report.html", "out/verdict.json"];
        names.iter().for_each(|name| edit(&test_dir, name));
        let edited = names.map(|name| read(&test_dir, name));
        plant(&test_dir, "out/verdict.kept-1.json");
        test_dir.call(command).exits(0);
        test_dir.call("run scenario.toml --seed 3 --out out").exits(0);

        let mut kept = Vec::from_iter(names_in(&test_dir.path("out")));
        kept.retain(|name| name.contains("kept"));
        assert_eq!(kept, ["report.kept-1.html", "verdict.kept-1.json", "verdict.kept-2.json"]);
        let kept = kept.iter().map(|name| read(&test_dir, &format!("out/{name}")));
        assert_eq!(Vec::from_iter(kept), [&edited[0], MINE, &edited[1]]);
    }
}

#[test]
fn a_link_between_the_output_folder_and_a_run_is_refused() {
    let of_runs = ["sweep", "sweep --detach", ADVISE, TUNE, BUFFER].map(|it| (it, "out/runs"));
    let of_schemes = [("run", "out/dcqcn"), ("run --resume", "out/dcqcn")];
    for (command, link) in of_runs.into_iter().chain(of_schemes) {
        let test_dir = with_inputs();
        plant(&test_dir, "elsewhere/notes.txt");
        fs::create_dir(test_dir.path("out")).unwrap();
        symlink("../elsewhere", test_dir.path(link)).unwrap();
        assert_refused(&test_dir, &format!("{command} scenario.toml --out out"), link);
        // The user has named this link.
        test_dir.call(&format!("{command} scenario.toml --out {link}")).exits(0);
        if command.contains("--detach") {
            test_dir.call(&format!("sweep --watch {link}")).exits(0);
        }
    }
}

#[test]
fn the_runs_of_sweeps_and_searches_may_be_linked_to_another_disk() {
    let test_dir = with_inputs();
    let sweep = "sweep scenario.toml --vary switch.queue_limit=200kB,300kB --out out";
    fs::create_dir(test_dir.path("out")).unwrap();
    symlink("../disk", test_dir.path("out/runs")).unwrap();
    // The disk is not mounted.
    assert_refused(&test_dir, sweep, "out/runs");

    fs::create_dir(test_dir.path("disk")).unwrap();
    test_dir.call(sweep).exits(0);
    let stored = names_in(&test_dir.path("disk"));
    assert_eq!(stored.len(), 6, "{stored:?}");
    test_dir.call(sweep).exits(0);
    assert_eq!(names_in(&test_dir.path("disk")), stored);
    test_dir.call(&format!("{TUNE} scenario.toml --out out")).exits(0);
    assert!(names_in(&test_dir.path("disk")).is_superset(&stored));
}

#[test]
fn the_runs_of_a_sweep_may_be_linked_to_the_top_of_a_new_disk() {
    let test_dir = with_inputs();
    for dir in ["out", "disk/lost+found"] {
        fs::create_dir_all(test_dir.path(dir)).unwrap();
    }
    symlink("../disk", test_dir.path("out/runs")).unwrap();
    test_dir.call("sweep scenario.toml --out out").exits(0);
}

#[test]
fn a_report_on_the_linked_runs_of_a_sweep_does_not_stop_the_next_sweep() {
    let test_dir = with_inputs();
    for dir in ["out", "disk"] {
        fs::create_dir(test_dir.path(dir)).unwrap();
    }
    symlink("../disk", test_dir.path("out/runs")).unwrap();
    for command in ["sweep scenario.toml --out out", "report out/runs"].repeat(2) {
        test_dir.call(command).exits(0);
    }
}

#[test]
fn a_run_is_not_resumed_through_a_link_in_the_place_of_its_folder() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out other").exits(0);
    let run = test_dir.run_folder("other", "dcqcn", 1);
    run.make_interrupted();
    let summary = run.summary();

    fs::create_dir_all(test_dir.path("out/dcqcn")).unwrap();
    symlink(run.path(""), test_dir.path("out/dcqcn/seed-1")).unwrap();
    assert_refused(&test_dir, "run scenario.toml --resume --out out", "out/dcqcn/seed-1");

    let sweep = "sweep scenario.toml --out sweep";
    test_dir.call(sweep).exits(0);
    let key = names_in(&test_dir.path("sweep/runs")).pop_first().unwrap();
    let folder = test_dir.path("sweep/runs").join(key);
    fs::remove_dir_all(&folder).unwrap();
    symlink(run.path(""), folder).unwrap();
    test_dir.call(sweep).exits(0);
    assert_eq!(run.summary(), summary);
}

#[test]
fn a_command_that_is_killed_leaves_no_report_of_an_earlier_one() {
    let of_sweep = ["sweep.csv", "sweep.parquet", "report.html", "verdicts.json"];
    for (earlier, later, runs, reports) in [
        ("run", "run --seed 2", "out/dcqcn", &["report.html", "verdict.json"][..]),
        ("sweep --verdicts", "sweep", "out/runs", &of_sweep),
        ("sweep --verdicts", TUNE, "out/runs", &of_sweep),
    ] {
        let test_dir = with_inputs();
        test_dir.call(&format!("{earlier} scenario.toml --out out")).exits(0);
        let is_there = |name: &&str| test_dir.path("out").join(name).exists();
        assert!(reports.iter().all(is_there));

        // These flows take far longer than any test.
        test_dir.write("flows.csv", FLOWS.replace("100000", "1000000000000"));
        let stored = names_in(&test_dir.path(runs));
        let running = test_dir.start(&format!("{later} scenario.toml --out out"));
        wait_for("a run", || (names_in(&test_dir.path(runs)) != stored).then_some(()));
        signal(running.child.id(), Signal::KILL);
        running.wait();
        assert_eq!(reports.iter().copied().find(is_there), None, "after `{later}`");
    }
}

#[test]
fn an_export_that_is_interrupted_leaves_no_part_of_its_file() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out out").exits(0);
    // The replay now takes far longer than any test.
    let run = test_dir.run_folder("out", "dcqcn", 1);
    run.doctor("input-1.csv", FLOWS.replace("100000", "1000000000000"));
    let mut summary = run.summary();
    summary["fabric_time_ns"] = 100_000_000_000_u64.into();
    run.doctor("summary.json", summary.to_string());

    fs::create_dir(test_dir.path("exports")).unwrap();
    let export = format!("export {} pcap --port 0 --snap 1 --threads 1 --out exports/x", run.dir);
    let running = test_dir.start(&export);
    let has_bytes =
        |name: &String| fs::metadata(test_dir.path("exports").join(name)).unwrap().len() > 0;
    wait_for("some packets", || names_in(&test_dir.path("exports")).into_iter().find(has_bytes));
    signal(running.child.id(), Signal::TERM);
    assert_eq!(running.wait().code, None);
    assert_eq!(names_in(&test_dir.path("exports")), [].into());
}

#[test]
fn a_comparison_that_cannot_begin_any_run_leaves_the_earlier_report() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out out").exits(0);
    plant(&test_dir, "out/hpcc");
    let reports = || ["out/report.html", "out/verdict.json"].map(|name| read(&test_dir, name));
    let earlier = reports();
    test_dir.call("run scenario.toml --scheme hpcc --out out").exits(2);
    assert_eq!(reports(), earlier);
}

#[test]
fn a_resumption_that_cannot_begin_its_missing_run_leaves_the_earlier_report() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --out out").exits(0);
    plant(&test_dir, "out/hpcc");
    let reports = || ["out/report.html", "out/verdict.json"].map(|name| read(&test_dir, name));
    let earlier = reports();
    test_dir.call("run scenario.toml --scheme dcqcn,hpcc --resume --out out").exits(2);
    assert_eq!(reports(), earlier);
}

#[test]
fn a_sweep_that_does_a_run_again_keeps_what_a_user_wrote_in_its_folder() {
    let test_dir = with_inputs();
    let names = |dir: &str| Vec::from_iter(names_in(&test_dir.path(dir)));
    let sweep = |flags: &str| {
        test_dir.call(&format!("sweep scenario.toml --out out {flags}")).exits(0);
        names("out/runs")
    };
    let run = format!("out/runs/{}", sweep("")[0]);
    plant(&test_dir, &format!("{run}/notes.txt"));
    edit(&test_dir, &format!("{run}/scenario.toml"));
    let edited = read(&test_dir, &format!("{run}/scenario.toml"));
    sweep("");
    assert_eq!(names(&format!("{run}.kept-1")), ["notes.txt", "scenario.toml"]);
    assert_eq!(read(&test_dir, &format!("{run}.kept-1/scenario.toml")), edited);
    test_dir.call("check out").exits(0);

    plant(&test_dir, &format!("{run}/notes.txt"));
    fs::remove_file(test_dir.path(&format!("{run}.json"))).unwrap();
    let stored = sweep("--metrics-only");
    let endings = Vec::from_iter(stored.iter().map(|name| &name[64..]));
    assert_eq!(endings, [".json", ".kept-1", ".kept-2"]);
    assert_eq!(names(&format!("{run}.kept-2")), ["notes.txt"]);
}

/// A user's files in the folders that a run makes too. Training jobs write the first two.
fn names_like_a_runs() -> [String; 4] {
    let by_hash = format!("checkpoints/{}", "ab".repeat(32));
    ["checkpoints/latest", &by_hash, "checkpoints/times.txt", "processes/0/nodes"]
        .map(str::to_owned)
}

#[test]
fn resuming_keeps_a_users_files_in_folders_that_a_run_makes_too() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --seeds 1 --out o").exits(0);
    let names = names_like_a_runs().map(|name| format!("o/dcqcn/seed-1/{name}"));
    names.iter().for_each(|name| plant(&test_dir, name));
    test_dir.call("run scenario.toml --seeds 1 --out o --resume").exits(0);
    names.iter().for_each(|name| assert_eq!(read(&test_dir, name), MINE));

    test_dir.run_folder("o", "dcqcn", 1).make_interrupted();
    test_dir.call("run --resume o --processes 2 --checkpoint-every 0s").exits(0);
    let kept = test_dir.contents().into_values().flatten().filter(|it| it == MINE.as_bytes());
    assert_eq!(kept.count(), names.len());

    test_dir.write(&names[0], "cd".repeat(32));
    test_dir.call("run scenario.toml --seeds 1 --out o --resume").exits(0);
    assert_eq!(read(&test_dir, &names[0]), "cd".repeat(32));
}

#[test]
fn a_users_lone_log_is_not_taken_for_that_of_a_subprocess() {
    let test_dir = with_inputs();
    test_dir.call("run scenario.toml --seeds 1 --out o").exits(0);
    let log = "o/dcqcn/seed-1/processes/0/log";
    plant(&test_dir, log);
    test_dir.call("run scenario.toml --seeds 1 --out o --resume").exits(0);
    assert_eq!(read(&test_dir, log), MINE);

    test_dir.run_folder("o", "dcqcn", 1).make_interrupted();
    test_dir.call("run --resume o --processes 2").exits(0);
    assert!(test_dir.contents().into_values().flatten().any(|it| it == MINE.as_bytes()));
}

#[test]
fn a_sweep_that_discards_a_run_keeps_a_users_files_in_folders_that_a_run_makes_too() {
    let test_dir = with_inputs();
    test_dir.call("sweep scenario.toml --out o").exits(0);
    let run = format!("o/runs/{}", names_in(&test_dir.path("o/runs")).first().unwrap());
    let names = Vec::from_iter(
        names_like_a_runs()
            .into_iter()
            .chain(["reruns.json".into(), "messages.parquet/part".into()]),
    );
    fs::remove_file(test_dir.path(&format!("{run}/messages.parquet"))).unwrap();
    names.iter().for_each(|name| plant(&test_dir, &format!("{run}/{name}")));
    fs::remove_file(test_dir.path(&format!("{run}.json"))).unwrap();
    test_dir.call("sweep scenario.toml --out o --metrics-only").exits(0);
    names.iter().for_each(|it| assert_eq!(read(&test_dir, &format!("{run}.kept-1/{it}")), MINE));
}

#[test]
#[cfg(target_os = "linux")]
fn a_users_script_for_slurm_is_refused_before_any_server_is_started() {
    let test_dir = TestDir::new();
    plant(&test_dir, "c/slurm/worker.sh");
    assert_refused(&test_dir, "cluster up --slurm --dir c", "worker.sh");
}
