//! A run folder may have come from anyone, by mail or through a cluster.

use std::fs;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;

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

/// Each table is under a key of 79 parts, which keeps both of the TOML parser's own limits.
fn nested_tables(between: &str) -> String {
    let opening = format!("{{{}={between}", ["a"; 79].join("."));
    format!("{}1{}", opening.repeat(79), "}".repeat(79))
}

#[test]
fn deeply_nested_toml_is_refused_and_overflows_no_stack() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    // With a line break after each key, and with brackets that close nothing.
    for between in ["", "\n", "]"] {
        let deep = format!("[vary]\nb = {}\n", nested_tables(between));
        fs::write(test_dir.path("deep.toml"), &deep).unwrap();
        for command in ["describe", "sweep --plan", "runs list --cluster"] {
            test_dir.call(&format!("{command} deep.toml")).exits(2).complains("nested more deeply");
        }
        test_dir.run_folder("o", "hpcc", 1).doctor("scenario.toml", deep);
        test_dir.call("report o").exits(3).complains("nested more deeply");
    }
    test_dir.call(&format!("describe scenario.toml --set nic={}", nested_tables(""))).exits(2);
}

#[test]
fn resuming_touches_nothing_that_a_link_in_the_folder_leads_to() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = test_dir.run_folder("o", "hpcc", 1);
    run.make_interrupted();
    fs::create_dir_all(test_dir.path("home")).unwrap();
    fs::create_dir(run.path("processes")).unwrap();
    test_dir.write("home/latest", "the user's own");
    let resume = ["run --resume o", "run scenario.toml --resume --out o"]
        .map(|command| format!("{command} --checkpoint-every 0s"));

    for (link, target) in [
        ("checkpoints", "home"),
        (".progress", "home/latest"),
        (".staging-summary.json", "home/latest"),
        ("processes/0", "home"),
    ] {
        symlink(test_dir.path(target), run.path(link)).unwrap();
        let before = test_dir.contents();
        for command in &resume {
            test_dir.call(command).exits(2).complains(&format!("{link} is not a plain file"));
            assert!(test_dir.contents() == before, "{command} changed something");
        }
        fs::remove_file(run.path(link)).unwrap();
    }

    // A hard link cannot be told from a file, and a killed process may have left its socket.
    fs::hard_link(test_dir.path("home/latest"), run.path(".progress")).unwrap();
    drop(UnixListener::bind(run.path("processes/s")).unwrap());
    test_dir.call(&resume[0]).exits(0);
    assert_eq!(fs::read_to_string(test_dir.path("home/latest")).unwrap(), "the user's own");
}

#[test]
fn a_table_that_is_a_link_is_not_read() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let (run, private) = (test_dir.run_folder("o", "hpcc", 1), test_dir.path("private"));
    fs::rename(run.path("messages.parquet"), &private).unwrap();
    symlink(private, run.path("messages.parquet")).unwrap();
    test_dir.call(&format!("export {} messages", run.dir)).exits(2).complains("not a plain file");
}
