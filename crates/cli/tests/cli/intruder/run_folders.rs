//! A run folder may have come from anyone, by mail or through a cluster.

use std::fs;
use std::os::unix::fs::symlink;

use crate::harness::{Desk, INCAST};

#[test]
fn a_runs_scenario_cannot_make_its_reader_quote_another_file() {
    let desk = Desk::with_scenario(INCAST);
    desk.call("run scenario.toml --scheme hpcc --out o").exits(0);
    desk.write("private", "swordfish\n");
    let (run, private) = (desk.run_folder("o", "hpcc", 1), desk.path("private"));
    symlink(&private, run.path("link")).unwrap();

    for name in [private.to_str().unwrap(), "../../../private", "link"] {
        fs::write(run.path("scenario.toml"), format!("{INCAST}[[flows]]\nfile = {name:?}\n"))
            .unwrap();
        let report = desk.call("report o").exits(0).prints("scenario and requirements cannot");
        let page = fs::read_to_string(desk.path("o/report.html")).unwrap();
        assert!(!report.stdout.contains("swordfish") && !page.contains("swordfish"));
        for what in ["hpcc-fct", "pcap --port 0 --out capture"] {
            let export = desk.call(&format!("export {} {what}", run.dir)).exits(2);
            assert!(!export.complains("not a plain file in").stderr.contains("swordfish"));
        }
    }
}
