//! `scripts/kestrel-study`, in its reduced form.

use crate::harness::TestDir;
use crate::python;

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts");

fn call_python(test_dir: &TestDir, args: &[&str]) {
    let call = format!("subprocess.run([sys.executable, *{args:?}], check=True)");
    python::run(test_dir, &format!("import subprocess, sys; {call}"));
}

/// Makes the study with shorter jobs and this requirement on them, and returns its page.
fn study(test_dir: &TestDir, bus_bandwidth: &str) -> String {
    let script = format!("{SCRIPTS}/kestrel-study");
    let requirement = format!("requirements.bus_bandwidth={bus_bandwidth}");
    let mut args = vec![&script, "--program", env!("CARGO_BIN_EXE_fabric-bench")];
    args.extend("--quick --out out --threads 2 --set training.bytes=1MiB --set".split(' '));
    args.push(&requirement);
    call_python(test_dir, &args);
    std::fs::read_to_string(test_dir.path("out/kestrel.md")).unwrap()
}

#[test]
fn the_conclusions_follow_the_results() {
    let start = format!("{SCRIPTS}/kestrel_lib");
    call_python(&TestDir::new(), &["-m", "unittest", "discover", "-s", &start, "-t", SCRIPTS]);
}

#[test]
fn the_study_ends_in_a_configuration_and_goes_on_where_it_stopped() {
    let test_dir = TestDir::new();
    let page = study(&test_dir, "over 0.1GB/s");
    let questions = ["DCQCN against HPCC", "The other", "Lossless against", "The configuration"];
    let places = questions.map(|it| page.find(&format!("\n## {it}")).expect(it));
    assert!(places.is_sorted(), "{page}");
    for row in ["`doca-rtt`", "| Fast CNP |", "| Credits in place of PFC |"] {
        assert!(page.contains(row), "{row} in {page}");
    }
    assert!(page.contains("seeds that had no part in choosing it"), "{page}");
    assert!(page.contains("not Kestrel's own scenario"), "{page}");
    assert!(!page.contains("could not be run"), "{page}");
    assert!(page.contains("in the middle of a read on seed 1"), "{page}");
    let tables = std::fs::read_to_string(test_dir.path("out/kestrel-tables.md")).unwrap();
    assert!(tables.contains("| [`doca-rtt`](../docs/schemes/doca-rtt.md) |"), "{tables}");
    for file in ["kestrel.svg", "kestrel-advised.toml", "config/mlxconfig.sh"] {
        assert!(test_dir.path("out").join(file).exists(), "{file}");
    }

    let last_written = || {
        let runs = std::fs::read_dir(test_dir.path("out/all-schemes/runs")).unwrap();
        runs.map(|run| run.unwrap().metadata().unwrap().modified().unwrap()).max().unwrap()
    };
    let before = last_written();
    std::fs::remove_dir_all(test_dir.path("out/tiny-reads")).unwrap();
    assert_eq!(study(&test_dir, "over 0.1GB/s"), page);
    assert_eq!(last_written(), before);
}

#[test]
fn the_study_ends_in_a_proof_if_nothing_can_meet_the_requirements() {
    let test_dir = TestDir::new();
    let page = study(&test_dir, "over 100GB/s");
    assert!(page.contains("can give bus bandwidth over 100GB/s (the bound is"), "{page}");
    assert!(!page.contains("What to buy") && !test_dir.path("out/config").exists(), "{page}");
}
