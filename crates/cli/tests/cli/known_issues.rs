//! The script that runs the expected failures.

use std::fs::{Permissions, create_dir_all, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::TestDir;

fn passes(repro: &str) -> bool {
    let test_dir = TestDir::new();
    create_dir_all(test_dir.path("known-issues/live/bug")).unwrap();
    test_dir.write("README.md", "[1](known-issues/README.md#live)");
    test_dir.write("known-issues/README.md", "[A bug](live/bug/README.md)");
    // A program that this process had open for writing could still be busy in another test's child.
    test_dir.write("text", format!("#!/usr/bin/env python3\n{repro}\n"));
    let script = test_dir.path("known-issues/live/bug/repro");
    assert!(Command::new("cp").arg(test_dir.path("text")).arg(&script).status().unwrap().success());
    set_permissions(script, Permissions::from_mode(0o755)).unwrap();
    script_passes(&test_dir)
}

fn script_passes(test_dir: &TestDir) -> bool {
    let ended = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/known-issues"))
        .args(["--program", env!("CARGO_BIN_EXE_fabric-bench"), "--folder"])
        .arg(test_dir.path("known-issues"))
        .output();
    ended.unwrap().status.success()
}

#[test]
fn only_a_bugs_own_exit_code_counts_as_an_expected_failure() {
    assert!(passes("exit(1)"));
    for repro in
        ["exit(0)", "exit(3)", "1 / 0", "if", "  x = 1", "import os; os.kill(os.getpid(), 9)"]
    {
        assert!(!passes(repro), "{repro}");
    }
    assert_eq!(passes("exit(2)"), !rustix::process::geteuid().is_root());
}

#[test]
fn a_list_without_bugs_passes() {
    let test_dir = TestDir::new();
    create_dir_all(test_dir.path("known-issues")).unwrap();
    test_dir.write("README.md", "No bug is open.");
    test_dir.write("known-issues/README.md", "No bug is open.");
    assert!(script_passes(&test_dir));
}
