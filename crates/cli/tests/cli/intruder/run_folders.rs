//! A run folder may have come from anyone, by mail or through a cluster.

use std::fs;
use std::os::unix::fs::symlink;

use crate::harness::{INCAST, TestDir};

#[test]
fn a_runs_scenario_cannot_make_its_reader_quote_another_file() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.write("private", "swordfish\n");
    let (run, private) = (test_dir.run_folder("o", "hpcc", 1), test_dir.path("private"));
    symlink(&private, run.path("link")).unwrap();

    for name in [private.to_str().unwrap(), "../../../private", "link"] {
        run.doctor("scenario.toml", format!("{INCAST}[[flows]]\nfile = {name:?}\n"));
        let report = test_dir.call("report o").exits(0).prints("scenario and requirements cannot");
        let page = fs::read_to_string(test_dir.path("o/report.html")).unwrap();
        assert!(!report.stdout.contains("swordfish") && !page.contains("swordfish"));
        for what in ["hpcc-fct", "pcap --port 0 --out capture"] {
            let export = test_dir.call(&format!("export {} {what}", run.dir)).exits(2);
            assert!(!export.complains("not a plain file in").stderr.contains("swordfish"));
        }
    }
}
