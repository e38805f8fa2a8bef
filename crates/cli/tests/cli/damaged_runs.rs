//! No command reads a run folder that was damaged, or that has lost a file, as if it were sound.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::process::Command;

use serde_json::json;

use crate::harness::{INCAST, TestDir, flip_after, names_in, say_skipped};
use crate::report::covered;

const CHANGED: &str = "has changed since it was written";

/// Makes the runs of [`INCAST`] in `o`, with a flow file.
fn with_runs() -> TestDir {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("flows.csv", "src,dst,bytes,start_ns\n0,1,5000,0\n");
    test_dir.call("run scenario.toml --flows flows.csv --threads 1 --out o").exits(0);
    test_dir
}

#[test]
fn one_flipped_bit_in_any_file_is_noticed_although_the_file_can_still_be_read() {
    let test_dir = with_runs();
    let run = test_dir.run_folder("o", "hpcc", 1);
    let verdict = fs::read(test_dir.path("o/verdict.json")).unwrap();
    for name in names_in(&run.path("")) {
        let marker = match &*name {
            "summary.json" => "\"queue_floor_bytes\": 1",
            "scenario.toml" => "queue_limit = \"",
            "input-1.csv" => "0,1,",
            _ => "parquet-rs version ",
        };
        flip_after(&run.path(&name), marker);

        test_dir.call("check o").exits(1).prints(&format!("{name}: it {CHANGED}"));
        let table = name.strip_suffix(".parquet");
        let export = format!("export {} {}", run.dir, table.unwrap_or("messages"));
        assert_eq!(test_dir.call(&export).exits(2).complains(CHANGED).stdout, "");
        for command in ["report o", "explain o", "run --resume o"] {
            let ended = test_dir.call(command).complains(&format!("{name}: it {CHANGED}"));
            assert!(matches!(ended.code, Some(2 | 3)) && ended.stdout.is_empty(), "{command}");
        }
        assert_eq!(fs::read(test_dir.path("o/verdict.json")).unwrap(), verdict);
        flip_after(&run.path(&name), marker);
    }
    test_dir.call("check o").exits(0);
}

#[test]
fn run_gives_no_verdict_that_lacks_a_damaged_earlier_run() {
    let test_dir = with_runs();
    let run = test_dir.run_folder("o", "hpcc", 1);
    let add = "run scenario.toml --flows flows.csv --scheme swift --out o";
    for (name, marker) in [
        ("summary.json", "\"seed\": "),
        ("scenario.toml", "queue_limit = \""),
        ("input-1.csv", "0,1,"),
    ] {
        flip_after(&run.path(name), marker);
        let before = test_dir.contents();
        for flags in ["", "--resume"] {
            let refused = test_dir.call(&format!("{add} {flags}")).exits(2);
            refused.complains(&format!("o/hpcc/seed-1/{name}"));
            assert!(test_dir.contents() == before, "{name} {flags}");
        }
        flip_after(&run.path(name), marker);
    }

    // A table is verified only as it is read, which is after the new runs have been done.
    flip_after(&run.path("messages.parquet"), "parquet-rs version ");
    let read = |name| fs::read(test_dir.path(name)).unwrap();
    let earlier = ["o/verdict.json", "o/report.html"].map(read);
    assert_eq!(test_dir.call(add).exits(3).complains(CHANGED).stdout, "");
    assert!(!test_dir.path("o/verdict.json").exists() && !test_dir.path("o/report.html").exists());
    // They lack the new run, but cannot be made again.
    assert!(["o/verdict.kept-1.json", "o/report.kept-1.html"].map(read) == earlier);

    // Another program's summary is no damaged run.
    fs::rename(run.path(""), test_dir.path("aside")).unwrap();
    fs::create_dir_all(test_dir.path("o/training/seed-1")).unwrap();
    test_dir.write("o/training/seed-1/summary.json", r#"{"loss": 0.1}"#);
    let ended = test_dir.call(&format!("{add} --resume --verbose")).exits(0);
    assert!(!ended.stdout.contains("in this folder"), "{}", ended.stdout);
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1], "swift": [1]}));
}

/// Whether a program can be started under this `wrapper`.
fn works(wrapper: &str) -> bool {
    let mut words = wrapper.split_whitespace();
    let output = Command::new(words.next().unwrap()).args(words).arg("true").output();
    output.is_ok_and(|it| it.status.success())
}

/// Whether a program that is started under this `wrapper` can read the file at `path`.
fn is_readable_under(wrapper: &str, path: &std::path::Path) -> bool {
    let mut words = wrapper.split_whitespace();
    let output = Command::new(words.next().unwrap()).args(words).arg("cat").arg(path).output();
    output.is_ok_and(|it| it.status.success())
}

/// Moves the time at which each of these `runs` in `o` was asked for from its summary to the folder's
/// receipts, where commit 578639dc kept it.
fn date_in_receipts(test_dir: &TestDir, runs: &[(&str, u64)]) {
    let mut receipts = fs::read_to_string(test_dir.path("o/.fabric-bench-outputs")).unwrap();
    for &(scheme, seed) in runs {
        let run = test_dir.run_folder("o", scheme, seed);
        let mut summary = run.summary();
        let micros = summary["asked_unix_micros"].take();
        let hash = summary["files"]["scenario.toml"].as_str().unwrap();
        receipts += &format!("\n{hash}\t@{micros}000\t{scheme}/seed-{seed}/scenario.toml");
        run.doctor("summary.json", summary.to_string());
    }
    test_dir.write("o/.fabric-bench-outputs", receipts);
}

#[test]
#[cfg(target_os = "linux")]
fn the_receipts_of_an_earlier_version_say_which_run_is_the_latest_and_are_never_guessed() {
    let test_dir = TestDir::with_scenario(INCAST);
    for flags in ["dcqcn --set requirements.read_p99=8ms", "hpcc --set requirements.read_p99=10us"]
    {
        test_dir.call(&format!("run scenario.toml --threads 1 --out o --scheme {flags}")).exits(0);
    }
    date_in_receipts(&test_dir, &[("dcqcn", 1), ("hpcc", 1)]);
    let scenario = fs::File::open(test_dir.run_folder("o", "hpcc", 1).path("scenario.toml"));
    scenario.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();

    test_dir.call("report o").exits(0).prints("No scheme meets");
    test_dir.call_with_each_failed_read("o/.fabric-bench-outputs", "report o", |_| {
        let verdict = fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
        assert!(verdict.contains("No scheme meets"), "{verdict}");
    });
}

#[test]
fn another_users_private_receipts_stop_a_report_only_if_they_could_change_it() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --threads 1 --out o").exits(0);
    test_dir.write("o/.fabric-bench-outputs-2", "");
    let hide = |name| {
        fs::set_permissions(test_dir.path(name), fs::Permissions::from_mode(0o200)).unwrap();
    };
    hide("o/.fabric-bench-outputs-2");
    let without_rights = "setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search";
    let private = test_dir.path("o/.fabric-bench-outputs-2");
    let wrapper = if fs::read(&private).is_ok() { without_rights } else { "env" };
    if !works(wrapper) || is_readable_under(wrapper, &private) {
        return say_skipped("no file can be made unreadable");
    }
    let call = |args| test_dir.start_under(wrapper, args).wait();
    let add = "run scenario.toml --scheme hpcc --seed 2 --set requirements.read_p99=1us --out o";
    let as_of_earlier_version = |runs: &[(&str, u64)]| date_in_receipts(&test_dir, runs);
    // These runs are all in the receipts that can be read.
    as_of_earlier_version(&[("dcqcn", 1), ("hpcc", 1)]);
    call("report o").exits(0);

    // Now none is, but they state the same requirements.
    test_dir.call("run scenario.toml --scheme hpcc --seed 3 --out o").exits(0);
    test_dir.call(add).exits(0);
    as_of_earlier_version(&[("hpcc", 3), ("hpcc", 2)]);
    let (strict, aside) = (test_dir.path("o/hpcc/seed-2"), test_dir.path("aside"));
    fs::rename(&strict, &aside).unwrap();
    hide("o/.fabric-bench-outputs");
    call("report o/hpcc").exits(0);

    fs::rename(&aside, &strict).unwrap();
    call("report o/hpcc").exits(3).complains("which run is the latest");
}

#[test]
fn run_does_not_pass_over_an_earlier_run_that_it_may_not_read() {
    let test_dir = with_runs();
    let set_mode = |path, mode| {
        fs::set_permissions(test_dir.path(path), fs::Permissions::from_mode(mode)).unwrap();
    };
    set_mode("o/hpcc/seed-1", 0);
    // Root is held to the modes of files only without these capabilities.
    let is_root = fs::read_dir(test_dir.path("o/hpcc/seed-1")).is_ok();
    let without_rights = "setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search";
    let wrapper = if is_root { without_rights } else { "env" };
    let list = format!("{wrapper} ls {}", test_dir.path("o/hpcc/seed-1").display());
    let mut words = list.split_whitespace();
    let listed = Command::new(words.next().unwrap()).args(words).output();
    if !works(wrapper) || listed.is_ok_and(|it| it.status.success()) {
        set_mode("o/hpcc/seed-1", 0o755);
        return say_skipped("no folder can be made unreadable");
    }
    let add = "run scenario.toml --flows flows.csv --scheme swift --out o";
    let refused = test_dir.start_under(wrapper, add).wait();
    set_mode("o/hpcc/seed-1", 0o755);
    refused.exits(2).complains("o/hpcc/seed-1");

    // The name of a scheme's folder does not show that it has runs, so that is only mentioned.
    set_mode("o/hpcc", 0);
    let ended = test_dir.start_under(wrapper, add).wait();
    set_mode("o/hpcc", 0o755);
    ended.exits(0).prints("o/hpcc.");
    let verdict = fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
    assert!(verdict.contains("because you may not read them: o/hpcc."), "{verdict}");
}

#[test]
fn a_run_whose_inputs_cannot_be_read_again_is_not_taken_to_have_other_inputs() {
    let test_dir = with_runs();
    let runs = fabric_records::Run::find(&test_dir.path("o")).unwrap();
    assert_eq!(fabric_measure::comparable_groups(runs.clone()).unwrap().len(), 1);
    for name in ["scenario.toml", "input-1.csv"] {
        let path = test_dir.run_folder("o", "hpcc", 1).path(name);
        fs::rename(&path, test_dir.path("aside")).unwrap();
        fs::create_dir(&path).unwrap();
        let error = fabric_measure::comparable_groups(runs.clone()).unwrap_err().to_string();
        assert!(error.contains(&format!("hpcc/seed-1/{name}")), "{error}");
        fs::remove_dir(&path).unwrap();
        fs::rename(test_dir.path("aside"), &path).unwrap();
    }
}

#[test]
fn report_does_not_pass_over_runs_that_were_moved_and_left_a_link() {
    let test_dir = with_runs();
    for name in ["o/hpcc/seed-1", "o/hpcc"] {
        let (place, elsewhere) = (test_dir.path(name), test_dir.path("elsewhere"));
        fs::rename(&place, &elsewhere).unwrap();
        symlink(&elsewhere, &place).unwrap();
        for command in ["report o", "check o", "run --resume o"] {
            test_dir.call(command).exits(2).complains(&format!("{name}: it is a link to runs"));
        }
        fs::remove_file(&place).unwrap();
        fs::rename(&elsewhere, &place).unwrap();
    }
    // Another name for runs that are found anyway hides nothing.
    symlink("hpcc", test_dir.path("o/best")).unwrap();
    test_dir.call("report o").exits(0);
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1], "hpcc": [1]}));
}

#[test]
fn no_verdict_passes_in_silence_over_a_link_to_runs_on_an_absent_disk() {
    let test_dir = with_runs();
    let add = "run scenario.toml --flows flows.csv --scheme swift --out o";
    let commands = ["report o", "run --resume o", add];
    let replace_by_link = |name| {
        fs::remove_dir_all(test_dir.path(name)).unwrap();
        symlink(test_dir.path("absent"), test_dir.path(name)).unwrap();
    };
    replace_by_link("o/hpcc/seed-1");
    for command in commands {
        test_dir.call(command).exits(2).complains("o/hpcc/seed-1");
    }

    // The name of a scheme's folder does not show that it has runs, so that is only mentioned.
    replace_by_link("o/hpcc");
    for command in commands {
        test_dir.call(command).exits(0);
        let verdict = fs::read_to_string(test_dir.path("o/verdict.json")).unwrap();
        assert!(verdict.contains("they cannot be followed: o/hpcc."), "{command}: {verdict}");
    }
    test_dir.call("report .").exits(0).prints("./o/hpcc.");
    test_dir.call("check .").exits(2).complains("o/hpcc is a link that leads nowhere");
}

#[test]
fn resuming_a_run_with_a_damaged_table_names_a_remedy_that_works() {
    let test_dir = with_runs();
    let run = test_dir.run_folder("o", "hpcc", 1);
    flip_after(&run.path("ports.parquet"), "parquet-rs version ");
    let again = "run scenario.toml --flows flows.csv --out o --resume";
    for command in ["run --resume o", again] {
        test_dir.call(command).exits(3).complains("move o/hpcc/seed-1 away");
    }
    fs::rename(run.path(""), test_dir.path("aside")).unwrap();
    test_dir.call(again).exits(0);
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1], "hpcc": [1]}));
}

#[test]
fn a_run_that_is_damaged_while_others_are_done_leaves_them_without_a_verdict() {
    use fabric_bench::{ComparisonPlan, Options, Scenario};

    let test_dir = TestDir::with_scenario(INCAST);
    let (scenario, out): (Scenario, _) = (INCAST.parse().unwrap(), test_dir.path("o"));
    test_dir.call("run scenario.toml --scheme hpcc --seed 2 --out o").exits(0);
    let plan = ComparisonPlan::new(&scenario, &Options::new().threads(1).out(out)).unwrap();
    flip_after(&test_dir.run_folder("o", "hpcc", 2).path("summary.json"), "\"seed\": ");

    let error = plan.simulate().unwrap().judge().unwrap_err().to_string();
    assert!(error.contains("hpcc/seed-2/summary.json"), "{error}");
}

#[test]
fn report_refuses_advice_that_has_changed_or_is_not_a_plain_file() {
    let test_dir = TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_p99 = '1s'\n"));
    test_dir.call("advise scenario.toml --scheme hpcc --budget 10 --threads 2 --out o").exits(0);
    let advice = test_dir.path("o/advice.json");
    flip_after(&advice, "\"runs\": ");
    let before = test_dir.contents();
    test_dir.call("report o").exits(2).complains(&format!("advice.json: it {CHANGED}"));
    assert!(test_dir.contents() == before);
    flip_after(&advice, "\"runs\": ");
    test_dir.call("report o").exits(0);

    // Earlier versions listed no hashes of their outputs.
    fs::remove_file(test_dir.path("o/.fabric-bench-outputs")).unwrap();
    test_dir.call("report o").exits(0);

    for (name, command) in [("advice.json", "report o"), ("state.json", "sweep --watch o")] {
        let (inside, outside) = (test_dir.path("o").join(name), test_dir.path(name));
        fs::rename(&inside, &outside).unwrap();
        symlink(outside, inside).unwrap();
        test_dir.call(command).complains(&format!("{name}: it is not a plain file"));
    }
}

#[test]
fn a_lost_table_is_not_taken_for_one_that_an_earlier_version_did_not_write() {
    let test_dir = with_runs();
    let run = test_dir.run_folder("o", "hpcc", 1);
    for table in run.tables() {
        let (path, aside) = (run.path(&format!("{table}.parquet")), test_dir.path("aside"));
        fs::rename(&path, &aside).unwrap();
        test_dir.call("check o").exits(1).prints(&format!("{table}.parquet"));
        test_dir.call(&format!("export {} {table}", run.dir)).exits(2);
        fs::rename(aside, path).unwrap();
    }
}

#[test]
fn a_run_that_has_lost_its_summary_counts_as_unreadable() {
    let test_dir = with_runs();
    fs::remove_file(test_dir.run_folder("o", "hpcc", 1).path("summary.json")).unwrap();
    let checked = test_dir.call("check o").exits(2).complains("hpcc/seed-1/summary.json");
    checked.prints("1 kept every promise, 0 did not, 0 incomplete, 1 unreadable");
    test_dir.call("report o").exits(2).complains("hpcc/seed-1/summary.json");
}

#[test]
fn a_run_whose_copy_was_cut_short_after_one_table_counts_as_unreadable() {
    let test_dir = with_runs();
    let run = test_dir.run_folder("o", "hpcc", 1);
    for name in names_in(&run.path("")).iter().filter(|name| *name != "drops.parquet") {
        fs::remove_file(run.path(name)).unwrap();
    }
    test_dir.call("check o").exits(2).prints("1 unreadable");
    test_dir.call("report o").exits(2).complains("hpcc/seed-1/summary.json");

    // A table that a user has copied to another place is no run.
    fs::rename(run.path("drops.parquet"), test_dir.path("o/drops.parquet")).unwrap();
    test_dir.call("check o").exits(0);
}

#[test]
fn a_folder_without_hashes_is_read_and_check_says_that_it_could_not_be_verified() {
    let test_dir = with_runs();
    assert!(!test_dir.call("check o").exits(0).stdout.contains("could not be verified"));
    for scheme in ["dcqcn", "hpcc"] {
        test_dir.run_folder("o", scheme, 1).make_as_before_hashes();
    }
    test_dir.call("check o").exits(0).prints("could not be verified");
    test_dir.call("report o").exits(0);
    assert_eq!(covered(&test_dir), json!({"dcqcn": [1], "hpcc": [1]}));
}

#[test]
fn check_reads_the_whole_of_a_long_table_that_no_promise_needs() {
    let load = "[[background]]\nhosts = 8\nbytes = '1KiB'\nload = 0.5\nduration = '20ms'\n";
    let test_dir = TestDir::with_scenario(&(INCAST.replace("hosts = 9", "hosts = 17") + load));
    test_dir.call("run scenario.toml --scheme dcqcn --threads 2 --out o").exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    let table = fs::File::options().write(true).open(run.path("port_priorities.parquet")).unwrap();
    table.write_all_at(&[0; 100], 4).unwrap();

    test_dir.call("check o").exits(1).prints("port_priorities.parquet");
    run.make_as_before_hashes();
    test_dir.call("check o").exits(1).prints("port_priorities.parquet");
}

#[test]
fn a_sweep_makes_a_damaged_stored_result_again() {
    let test_dir = TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_p99 = '1s'\n"));
    for (out, flags) in [("whole", ""), ("figures", "--metrics-only")] {
        let sweep = || {
            let command =
                format!("sweep scenario.toml --scheme hpcc --verdicts --out {out} {flags}");
            test_dir.call(&command).exits(0);
            fs::read_to_string(test_dir.path(&format!("{out}/verdicts.json"))).unwrap()
        };
        let verdicts = sweep();
        let store = test_dir.path(out).join("runs");
        let result = names_in(&store).into_iter().find(|it| it.ends_with(".json")).unwrap();
        let result = store.join(result);
        let text = fs::read_to_string(&result).unwrap();
        assert!(text.contains("\"read_p99\":"), "{text}");
        fs::write(&result, text.replacen("\"read_p99\":", "\"read_p99\":9999", 1)).unwrap();
        assert_eq!(sweep(), verdicts);
        assert!(!fs::read_to_string(&result).unwrap().contains("\"read_p99\":9999"));

        if flags.is_empty() {
            flip_after(&result.with_extension("").join("ports.parquet"), "parquet-rs version ");
            assert_eq!(sweep(), verdicts);
            test_dir.call("check whole").exits(0);
        }
    }
}

#[test]
fn a_sweep_keeps_a_finished_run_that_it_has_too_few_file_descriptors_to_measure() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = "sweep scenario.toml --scheme hpcc --threads 8 --out o";
    test_dir.call(sweep).exits(0);
    let store = test_dir.path("o/runs");
    let result = store.join(names_in(&store).iter().find(|it| it.ends_with(".json")).unwrap());
    let table = result.with_extension("").join("messages.parquet");
    let written = || table.metadata().and_then(|it| it.modified()).ok();
    let first = written();
    for limit in 6..20 {
        _ = fs::remove_file(&result);
        test_dir.start_under(&format!("prlimit --nofile={limit}:{limit}"), sweep).wait();
        assert_eq!(written(), first, "{limit}");
    }
    test_dir.call(sweep).exits(0);
    assert_eq!(written(), first);
}
