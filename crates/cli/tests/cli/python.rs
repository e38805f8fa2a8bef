//! The Python that `scripts/test` sets up, with other people's readers of our files.

use std::process::Command;

use crate::harness::Desk;

pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/venv/bin/python");

/// Runs `program` in the desk's folder, and returns what it printed.
pub fn run(desk: &Desk, program: &str) -> String {
    let output = Command::new(PYTHON).args(["-c", program]).current_dir(desk.path("")).output();
    let output = output.expect("`scripts/test` installs scripts/requirements.txt in target/venv");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
