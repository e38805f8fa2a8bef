//! The windows of a sampled run, on other workers than its own.

use rustix::process::Signal;

use super::workers::child_of;
use super::{Cluster, signal};
use crate::harness::wait_for;

pub(super) const SCENARIO: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 4, spines = 4 }
background = [{ hosts = "all", bytes = "1MiB", load = 0.5, duration = "60ms" }]
"#;
/// Under the profile `ideal`, the run would be unsure, and a packet run would take its place.
pub(super) const RUN: &str =
    "run sampled.toml --engine sampled --coverage 100% --set max_exact_work=0";

#[test]
fn a_sampled_run_has_the_result_of_one_machine_although_its_helpers_are_killed_or_stopped() {
    let cluster = Cluster::new("--servers 1 --workers 4");
    cluster.test_dir.write("sampled.toml", SCENARIO);
    let here = cluster.test_dir.start(&format!("{RUN} --threads 2 --out here"));
    let there = cluster.start(&format!("{RUN} --out there"));
    let run = cluster.run_where("its attempt", |run| !run.attempts.is_empty());
    let mut others = cluster.status().workers;
    others.retain(|worker| worker.name != run.attempts[0].worker);
    for how in [Signal::KILL, Signal::STOP] {
        // A helper has a third thread while it simulates a window.
        let is_simulating = |pid: &u32| {
            std::fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.count() > 2)
        };
        let (at, helper) = wait_for("a helper", || {
            let mut helpers =
                others.iter().map(|it| child_of(it.pid).filter(is_simulating)).enumerate();
            helpers.find_map(|(at, helper)| Some((at, helper?)))
        });
        signal(helper, how);
        others.remove(at);
    }

    [here, there].into_iter().for_each(|command| _ = command.wait().exits(0));
    let [here, there] =
        ["here", "there"].map(|out| cluster.test_dir.run_folder(out, "dcqcn", 1).summary());
    assert!(there["placement"].as_str().unwrap().contains("windows on other workers"), "{there}");
    assert!(here["sampling"].is_object());
    assert_eq!((&here["digest"], &here["sampling"]), (&there["digest"], &there["sampling"]));
    assert_eq!(cluster.runs()[0].attempts.len(), 1);
}
