//! The Python that `scripts/test` sets up, with other people's readers of our files.

use std::process::Command;

use crate::harness::TestDir;

pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/venv/bin/python");

/// Runs `program` in the test folder, and returns what it printed.
pub fn run(test_dir: &TestDir, program: &str) -> String {
    let output = Command::new(PYTHON).args(["-c", program]).current_dir(test_dir.path("")).output();
    let output = output.expect("`scripts/test` installs scripts/requirements.txt in target/venv");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
