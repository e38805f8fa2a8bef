//! What a cluster stores of a run, and what it makes again.

use std::fs;

use fabric_study::{BUILD, MEASURING};

use super::servers::kill;
use super::upgrades::WORKER;
use super::{Cluster, bundle};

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
    fetch.wait().exits(2).complains(&format!("only build {BUILD}"));
}

#[test]
fn a_scenario_that_is_longer_than_a_request_allows_is_stored_once_for_its_sweep() {
    let cluster = Cluster::new("--servers 1 --workers 1");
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
    cluster.test_dir.write("long.toml", scenario);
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
