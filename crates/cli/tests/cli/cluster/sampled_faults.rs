//! Sampled runs beside sweeps, while their helpers, their leaders and the servers fail.

use std::fs;

use fabric_cluster::api::ClusterStatus;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::THERE;
use super::load::{BESIDE_THE_LOAD, under_load};
use crate::harness::{INCAST, Running, TestDir, names_in, wait_for};
use crate::namespace::Namespace;

const SCENARIO: &str = r#"schemes = ["dcqcn"]
engine = "sampled"
coverage = "100%"
max_exact_work = 0
topology = { kind = "clos", hosts_per_leaf = 8, leaves = 4, spines = 4 }
background = [{ hosts = "all", bytes = "1MiB", load = 0.5, duration = "250ms" }]
requirements = { overflow = "none", paused_share = "under 50%" }
"#;
const SERVERS: usize = 3;
const MACHINES: usize = 7;

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    /// Stops the run's process, while its worker keeps the lease.
    Pause,
    CutOff,
}

/// Each server and each worker has a network namespace of its own. They are numbered from 1.
struct Machines<'a> {
    test_dir: &'a TestDir,
    hub: &'a Namespace,
    namespaces: Vec<Namespace>,
    processes: Vec<Running>,
}

impl Machines<'_> {
    fn start(&self, number: usize) -> Running {
        let role = match number {
            ..=SERVERS => format!("server c/server-{number}.toml --dir c/{number}"),
            _ => format!("worker --threads 2 --machine m{number} --scratch c {THERE}"),
        };
        self.test_dir
            .start_under(&self.namespaces[number - 1].wrapper(), &format!("cluster {role}"))
    }

    fn wait_until_whole(&self) {
        wait_for("a whole cluster", || {
            let ask = format!("cluster status --json {THERE}");
            let said = self.test_dir.start_under(&self.hub.wrapper(), &ask).wait();
            let ClusterStatus { servers, workers, .. } = serde_json::from_str(&said.stdout).ok()?;
            (servers.len() == SERVERS && workers.len() >= MACHINES - SERVERS).then_some(())
        });
    }

    /// Waits for the leader of the run of this `name`, or for a helper that has a window. Returns its machine
    /// and its process.
    fn find(&self, name: &str, is_helper: bool) -> (usize, Pid) {
        let examine = |pid: &String| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            let is_parent =
                |it: &Running| status.contains(&format!("\nPPid:\t{}\n", it.child.id()));
            let number = self.processes.iter().position(is_parent)? + 1;
            let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
            let dir = arguments.split_terminator('\0').next_back()?;
            let task = fs::read_to_string(self.test_dir.path(dir).join("task.json")).ok()?;
            // It has four threads without a window.
            let is_busy = names_in(format!("/proc/{pid}/task").as_ref()).len() > 4;
            (task.contains(name) && task.contains("\"Helper\"") == is_helper && is_busy)
                .then_some((number, Pid::from_raw(pid.parse().ok()?)?))
        };
        wait_for("a process of the run", || names_in("/proc".as_ref()).iter().find_map(examine))
    }

    fn strike(&mut self, fault: Fault, number: usize, process: Pid) {
        match fault {
            Fault::Kill => self.processes[number - 1].child.kill().unwrap(),
            Fault::Pause => kill_process(process, Signal::STOP).unwrap(),
            Fault::CutOff => self.hub.ip(&format!("link set to{number} nomaster")),
        }
    }

    fn repair(&mut self, fault: Fault, number: usize) {
        match fault {
            Fault::Kill => self.processes[number - 1] = self.start(number),
            // Its worker ends it.
            Fault::Pause => {}
            Fault::CutOff => self.hub.ip(&format!("link set to{number} master hub")),
        }
    }
}

/// The parts of a run's summary and of its verdict that must not depend on where it was done.
fn outcome(test_dir: &TestDir, out: &str) -> [Value; 3] {
    let summary = test_dir.run_folder(out, "dcqcn", 1).summary();
    let verdict = fs::read(test_dir.path(out).join("verdict.json")).unwrap();
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    [&summary["digest"], &summary["sampling"], &verdict["standings"]].map(Value::clone)
}

#[test]
fn sampled_runs_give_the_verdict_of_one_machine_while_helpers_leaders_and_servers_fail() {
    let Some(hub) = &Namespace::hub() else { return };
    let (test_dir, user) = (&TestDir::with_scenario(INCAST), hub.wrapper());
    test_dir.write("sampled.toml", SCENARIO);
    let hosts = "192.0.2.1,192.0.2.2,192.0.2.3";
    test_dir
        .call(&format!("cluster setup --servers {hosts} --dir c --as-separate-machines"))
        .exits(0);
    let namespaces = (1..=MACHINES).map(|number| hub.add_machine(number)).collect();
    let mut machines = Machines { test_dir, hub, namespaces, processes: Vec::new() };
    machines.processes = (1..=MACHINES).map(|number| machines.start(number)).collect();
    test_dir.call("run sampled.toml --threads 2 --out alone").exits(0);
    let alone = outcome(test_dir, "alone");
    assert!(!alone.iter().any(Value::is_null));
    machines.wait_until_whole();

    under_load(test_dir, &user, |_| {
        for (server, fault) in (1..).zip([Fault::Kill, Fault::Pause, Fault::CutOff]) {
            for is_helper in [true, false] {
                let name = format!("{BESIDE_THE_LOAD}-{fault:?}-{is_helper}");
                let run = format!("run sampled.toml --set name={name} --out {name} {THERE}");
                let command = test_dir.start_under(&user, &run);
                let helper = machines.find(&name, true);
                let (number, process) =
                    if is_helper { helper } else { machines.find(&name, false) };
                machines.strike(fault, number, process);
                machines.strike(Fault::Kill, server, process);

                command.wait().exits(0);
                assert_eq!(outcome(test_dir, &name), alone, "{name}");
                machines.repair(fault, number);
                machines.repair(Fault::Kill, server);
                machines.wait_until_whole();
            }
        }
    });
}
