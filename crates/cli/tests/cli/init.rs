//! Getting started with nothing but the program, in an empty folder.

use std::fs;
use std::process::Command;

use crate::harness::{INCAST, TestDir};

#[test]
fn the_scenario_that_init_writes_runs_as_it_is() {
    let test_dir = TestDir::new();
    test_dir.call("init").exits(0).prints("fabric-bench run scenario.toml");
    test_dir.call("run scenario.toml --threads 2").exits(0);

    let text = fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
    let schema = text.lines().next().unwrap().strip_prefix("#:schema ").unwrap();
    assert_eq!(fs::read_to_string(test_dir.path(schema)).unwrap(), test_dir.call("schema").stdout);
}

#[test]
fn the_settings_that_it_suggests_work_once_uncommented() {
    let test_dir = TestDir::new();
    test_dir.call("init").exits(0);
    let text = fs::read_to_string(test_dir.path("scenario.toml")).unwrap();
    let is_setting = |line: &&str| line.starts_with('[') || line.split(' ').nth(1) == Some("=");
    let lines = text.lines().map(|line| line.strip_prefix("# ").filter(is_setting).unwrap_or(line));
    test_dir.write("scenario.toml", lines.collect::<Vec<_>>().join("\n"));

    test_dir.call("run scenario.toml --scheme eager --threads 2 --out out").exits(0);
    assert_eq!(test_dir.run_folder("out", "eager", 1).rows("faults").len(), 1);
}

#[test]
fn init_never_replaces_a_file_of_the_users() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("victim.csv", "mine");
    let before = test_dir.contents();
    test_dir.call("init").exits(2).complains("scenario.toml: it exists");
    test_dir.call("init other.toml --from victim").exits(2).complains("victim.csv: it exists");
    test_dir.call("init other.toml --from kestrl").exits(2).complains("kestrel");
    assert_eq!(test_dir.contents(), before);
}

#[test]
fn a_shipped_scenario_and_its_copy_run_alike_with_the_files_that_they_read() {
    let test_dir = TestDir::new();
    test_dir.call("scenarios").exits(0).prints("victim          Victims: on Kestrel's fabric");
    test_dir.call("init study/mine.toml --from victim").exits(0).prints("study/victim.csv");
    // A folder of results does not hide the scenario that it is named after.
    fs::create_dir(test_dir.path("victim")).unwrap();
    let briefly = "--scheme hpcc --set reads=[] --threads 2";
    test_dir.call(&format!("run victim {briefly} --out victim")).exits(0);
    test_dir.call(&format!("run study/mine.toml {briefly} --out copy")).exits(0);
    let digest = |out| test_dir.run_folder(out, "hpcc", 1).digest();
    assert_eq!(digest("victim"), digest("copy"));
}

#[test]
fn a_file_of_the_users_wins_over_a_shipped_scenario() {
    let test_dir = TestDir::new();
    test_dir.write("kestrel", INCAST);
    test_dir.call("run kestrel --out out").exits(0);
    assert_eq!(test_dir.run_folder("out", "hpcc", 1).summary()["messages"]["total"], 8);
}

#[test]
fn other_shells_get_a_script_with_commands_and_their_flags() {
    for shell in ["zsh", "fish", "elvish", "powershell"] {
        let script = TestDir::new().call(&format!("completions {shell}")).exits(0);
        script.prints("fabric-bench").prints("sweeps").prints("checkpoint-every");
    }
}

#[test]
fn bash_completes_commands_and_their_flags() {
    let test_dir = TestDir::new();
    test_dir.write("completions", test_dir.call("completions bash").exits(0).stdout);
    let complete = |words: &str| {
        let script = format!(
            r#"source completions; COMP_WORDS=(fabric-bench {words})
            COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
            completer=$(complete -p fabric-bench | sed 's/.*-F \([^ ]*\).*/\1/')
            $completer fabric-bench "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"
            echo -n "${{COMPREPLY[@]}}""#
        );
        let bash =
            Command::new("bash").args(["-c", &script]).current_dir(test_dir.path("")).output();
        String::from_utf8(bash.unwrap().stdout).unwrap()
    };
    assert_eq!(complete("ini"), "init");
    assert_eq!(complete("run --thr"), "--threads");
}

#[test]
fn the_commands_that_are_offered_quote_their_paths() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("init a$b.toml").exits(0).prints("run 'a$b.toml'");
    let advise = "advise scenario.toml --scheme dcqcn --set requirements.read_p99=1s --fresh-seeds 2 --out a$b";
    test_dir.call(advise).exits(0).prints("export 'a$b/advised.toml' --out 'a$b/config'");
    test_dir.call("sweep scenario.toml --detach --out c$d").exits(0).prints("--cancel 'c$d'");
    test_dir.call("sweep --watch c$d").exits(0);
}
