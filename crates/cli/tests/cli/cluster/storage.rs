//! What a cluster stores of a run, and what it makes again.

use std::fs;

use fabric_cluster::api::{GetRevision, Interrupt, ListSweeps};
use fabric_cluster::{Cause, RunRecord};
use fabric_study::{BUILD, MEASURING};
use rustix::process::Signal;

use super::servers::kill;
use super::upgrades::WORKER;
use super::{Cluster, bundle};
use crate::harness::{signal, wait_for};

impl Cluster {
    /// How much the first server's store holds.
    fn stored_bytes(&self) -> u64 {
        let folders = fs::read_dir(self.test_dir.path("c/server-1/store")).unwrap().flatten();
        let files = folders.flat_map(|folder| fs::read_dir(folder.path())).flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|metadata| metadata.len()).sum()
    }

    fn assert_fetches_as_made_here(&self, scenario: &str, seed: u64) {
        let run = self.run_where("its record", |run| run.seed == seed);
        self.call(&format!("runs fetch {} --out fetched", run.key)).exits(0);
        self.test_dir
            .call(&format!("run {scenario} --scheme hpcc --seed {seed} --out here"))
            .exits(0);
        self.test_dir.call("check fetched").exits(0);
        let fetched = fabric_bench::find_runs(self.test_dir.path("fetched")).unwrap().remove(0);
        let here = self.test_dir.run_folder("here", "hpcc", seed);
        assert_eq!(fetched.summary.digest, Some(here.digest()));
        for name in ["scenario.toml", "messages.parquet"] {
            assert!(
                fs::read(fetched.dir.join(name)).unwrap() == fs::read(here.path(name)).unwrap(),
                "{name}"
            );
        }
    }
}

#[test]
fn tables_that_were_not_stored_are_made_again_but_only_by_their_own_build() {
    let cluster = Cluster::with_workers(1);
    cluster.call("sweep scenario.toml --scheme hpcc --metrics-only --out o").exits(0);
    let run = cluster.runs().remove(0);
    let stored = fs::read(cluster.stored("server-1", bundle(&run))).unwrap();
    assert!(!stored.windows(4).any(|bytes| bytes == b"PAR1"), "it has a table");
    cluster.assert_fetches_as_made_here("scenario.toml", 1);

    let _servers = cluster.upgrade_servers(BUILD);
    cluster.start_upgraded(&format!("runs show {}", run.key)).wait().exits(0).prints("finished");
    let fetch = cluster.start_upgraded(&format!("runs fetch {} --out other", run.key));
    fetch.wait().exits(3).complains(&format!("only build {BUILD}"));
    cluster.test_dir.call("check other").exits(1);
    cluster.call(&format!("runs fetch {} --out other", run.key)).exits(0);
    cluster.test_dir.call("check other").exits(0);
}

fn long_scenario() -> String {
    let mut scenario =
        "reads = [{ servers = 2, clients = 1, bytes = '9B' }]\n[topology]\nkind = 'cables'\n"
            .to_owned();
    let mut add = |role: &str, name: &str, parent: Option<&str>| {
        scenario += &format!("[[topology.devices]]\nrole = '{role}'\nnames = ['{name}']\n");
        scenario
            .extend(parent.map(|it| format!("[[topology.cables]]\na = '{name}'\nb = '{it}'\n")));
    };
    add("switch", "spine", None);
    for rack in (0..64).map(|rack| format!("north-hall-two-row-seven-rack-{rack}")) {
        add("switch", &rack, Some("spine"));
        (0..64).for_each(|host| add("host", &format!("{rack}-host-{host}"), Some(&rack)));
    }
    scenario
}

#[test]
fn a_run_does_not_need_the_shared_scenario_of_a_cancelled_sweep() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("long.toml", long_scenario());
    let sweep = "sweep long.toml --scheme hpcc --metrics-only";
    let _cancelled = cluster.start(&format!("{sweep} --vary nic.qps=1,2 --out first"));
    cluster.call(&format!("sweeps cancel {}", cluster.sweep_of(2))).exits(0);
    cluster.up(1);
    cluster.call(&format!("{sweep} --vary nic.qps=2 --out second")).exits(0);
    assert_eq!(cluster.run_where("its result", |run| run.result.is_some()).inputs.len(), 1);
}

#[test]
fn a_scenario_that_is_longer_than_a_request_allows_is_stored_once_for_its_sweep() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.write("long.toml", long_scenario());
    cluster.call("sweep long.toml --scheme hpcc --seeds 6 --metrics-only --out o").exits(0);

    cluster.assert_fetches_as_made_here("long.toml", 4);
    let resolved = cluster.test_dir.run_folder("here", "hpcc", 4).path("scenario.toml");
    let bytes = resolved.metadata().unwrap().len();
    assert!(bytes > fabric_cluster::api::MAX_TEXT_BYTES as u64, "{bytes}");
    assert!(cluster.stored_bytes() < 2 * bytes, "{}", cluster.stored_bytes());
}

#[test]
fn other_measuring_takes_the_figures_again_and_simulates_only_runs_without_tables() {
    let cluster = Cluster::with_workers(0);
    let worker = cluster.start(WORKER);
    let sweep = "sweep scenario.toml --scheme hpcc --seeds 2 --metrics-only";
    cluster.finish_run(1);
    cluster.call(&format!("{sweep} --out before")).exits(0);
    let before = cluster.runs();
    kill(worker);

    let _servers = cluster.upgrade_servers(MEASURING);
    cluster
        .call(&format!("{sweep} --out refused"))
        .exits(2)
        .complains("measures runs with other code");
    let _worker = cluster.start_upgraded(WORKER);
    cluster.start_upgraded(&format!("{sweep} --out after")).wait().exits(0);
    for earlier in &before {
        let again =
            cluster.run_where("its new figures", |it| it.seed == earlier.seed && it != earlier);
        let [old, new] = [earlier, &again].map(|run| &run.result.as_ref().unwrap().measured);
        assert!(new.measuring != old.measuring && new.metrics == old.metrics);
        let is_same_simulation = new.summary.began_unix_seconds == old.summary.began_unix_seconds;
        assert_eq!(is_same_simulation, earlier.seed == 1);
    }
    assert_eq!(cluster.runs()[2..], before);
}

const SWEEP: &str = "sweep scenario.toml --scheme hpcc";

impl Cluster {
    fn holds_tables_of(&self, run: &RunRecord) -> bool {
        fs::read(self.stored("server-1", bundle(run))).unwrap().windows(4).any(|it| it == b"PAR1")
    }
}

#[test]
fn a_run_keeps_its_tables_if_any_sweep_that_waits_for_it_needs_them() {
    for flags in [["", "--metrics-only"], ["--metrics-only --seeds 2", ""]] {
        let cluster = Cluster::new("--servers 1 --workers 0");
        let revision = || cluster.remote.call(&GetRevision {}).unwrap();
        let commands = [0, 1].map(|turn| {
            let before = revision();
            let command = cluster.start(&format!("{SWEEP} {} --out o{turn}", flags[turn]));
            wait_for("its submission", || (revision() > before).then_some(()));
            command
        });
        cluster.up(1);
        commands.into_iter().for_each(|command| _ = command.wait().exits(0));
        let run = cluster.run_where("its record", |run| run.seed == 1);
        assert!(cluster.holds_tables_of(&run) && run.attempts.len() == 1);
    }
}

#[test]
fn a_result_without_tables_is_served_until_a_sweep_that_needs_them_has_replaced_it() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let worker = cluster.start(WORKER);
    cluster.call(&format!("{SWEEP} --seeds 2 --metrics-only --out figures")).exits(0);
    signal(worker.child.id(), Signal::TERM);
    worker.wait();
    let first = cluster.run_where("its record", |run| run.seed == 1);
    let now = || cluster.run_where("its record", |run| run.seed == 1);

    let cancelled = cluster.start(&format!("{SWEEP} --out cancelled"));
    let sweep = cluster.sweep_of(1);
    cluster.call(&format!("runs delete {}", first.key)).exits(2);
    cluster.call(&format!("sweeps cancel {sweep}")).exits(0);
    cancelled.wait().exits(3);
    assert_eq!(now(), first);

    let failed = cluster.start(&format!("{SWEEP} --out failed"));
    cluster.run_where("its submission", |run| !run.wanted_by.is_empty());
    let attempt = cluster.begin_attempt();
    let (cause, reason) = (Cause::InvalidScenario, String::new());
    cluster.remote.call(&Interrupt { attempt, cause, reason, partial_gang: None }).unwrap();
    failed.wait().exits(3);
    assert_eq!(now().result, first.result);

    cluster.up(1);
    let second = cluster.finish_run(1);
    assert!(cluster.holds_tables_of(&second));
    assert_eq!(second.result.unwrap().measured.metrics, first.result.unwrap().measured.metrics);
}

#[test]
fn the_same_runs_with_and_without_tables_are_sweeps_that_end_and_are_cancelled_apart() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let sweeps = || cluster.remote.call(&ListSweeps { limit: 9 }).unwrap();
    let worker = cluster.start(WORKER);
    cluster.call(&format!("{SWEEP} --metrics-only --out figures")).exits(0);
    signal(worker.child.id(), Signal::TERM);
    worker.wait();
    let _tables = cluster.start(&format!("{SWEEP} --out tables"));
    cluster.run_where("its submission", |run| !run.wanted_by.is_empty());
    assert_eq!(sweeps().len(), 2);
    cluster.call(&format!("{SWEEP} --metrics-only --out again")).exits(0);

    let commands = ["--out kept", "--metrics-only --out cancelled"];
    let _commands = commands.map(|flags| cluster.start(&format!("{SWEEP} --seeds 2 {flags}")));
    wait_for("both sweeps", || (sweeps().len() == 4).then_some(()));
    fabric_bench::SweepHandle::new(cluster.test_dir.path("cancelled")).cancel().unwrap();
    let wanted_by = cluster.run_where("its record", |run| run.seed == 2).wanted_by;
    assert_eq!(wanted_by.len(), 1);
    assert_eq!(cluster.run_where("its record", |run| run.seed == 1).wanted_by.len(), 2);
}

#[test]
fn a_result_whose_shared_scenario_is_lost_is_simulated_again_for_another_sweep() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let reads =
        (1000..1400).map(|it| format!("{{ servers = '0-1', clients = '2', bytes = '{it}B' }},"));
    let reads = String::from_iter(reads);
    cluster.test_dir.write(
        "long.toml",
        format!("topology = {{ kind = 'star', hosts = 3 }}\nreads = [{reads}]"),
    );
    let sweep = "sweep long.toml --scheme hpcc --vary switch.buffer";
    cluster.call(&format!("{sweep}=16MB,20MB --out first")).exits(0);
    let run = cluster.run_where("its record", |run| run.varied.contains("20MB"));
    fs::remove_file(cluster.stored("server-1", *run.inputs.values().next().unwrap())).unwrap();
    cluster.wait_for_warning("lacks files that it cannot get");

    cluster.call(&format!("{sweep}=20MB --out again")).exits(0);
    cluster.call(&format!("runs fetch {} --out fetched", run.key)).exits(0);
}
