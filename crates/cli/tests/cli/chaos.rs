//! `scripts/chaos`, which judges a live fabric by what its clients saw. See audit/chaos.md.

use std::path::Path;
use std::process::Command;

use crate::harness::{profile_flags, say_skipped};

#[track_caller]
fn python(args: &[&str]) {
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts");
    let ended = Command::new("python3").args(args).current_dir(scripts).output();
    let ended = ended.expect("this test needs python3");
    let printed = String::from_utf8_lossy(&ended.stdout);
    println!("{printed}");
    printed.lines().filter(|line| line.contains("are skipped")).for_each(say_skipped);
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
}

#[test]
fn the_judge_catches_doctored_logs() {
    python(&["-m", "unittest", "chaos_lib.test_judge"]);
}

#[test]
fn sixty_four_hosts_keep_every_promise_to_their_clients_through_real_faults() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, program) = (folder.path().join("run"), env!("CARGO_BIN_EXE_fabric-bench"));
    let dir = dir.to_str().unwrap();
    let mut args = vec!["chaos", "local", "--dir", dir, "--program", program, "--lossy", "0.05"];
    let profile = profile_flags();
    if !profile.is_empty() {
        args.push("--");
        args.extend(profile.split(' '));
    }
    python(&args);
}
