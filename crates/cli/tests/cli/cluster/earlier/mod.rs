//! The folders that earlier builds' servers wrote. `make` says what is in each archive.

mod interrupted;
mod steps;

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use fabric_cluster::api::{Follow, ListSweeps, Sweep};
use fabric_cluster::{Hash, Remote, State};
use serde_json::Value;

use super::folders::assert_refused;
use super::stores::TeamEtcd;
use super::{Cluster, SERVERS, own_addresses};
use crate::harness::{INCAST, TestDir, wait_for};

const OLDEST: &[u8] = include_bytes!("9a084fb.tar.gz");
const BEFORE_RECORDS: &[u8] = include_bytes!("95afe40e.tar.gz");
const WITH_RECORDS: &[u8] = include_bytes!("578639dc.tar.gz");

impl Cluster {
    /// Gives the archive's cluster new keys and addresses, and starts none of it.
    fn unpacked(archive: &[u8], flags: &str) -> Self {
        let test_dir = TestDir::with_scenario(INCAST);
        let (hosts, flags) = (own_addresses().join(","), format!("--as-separate-machines {flags}"));
        test_dir.call(&format!("cluster setup --servers {hosts} --dir c {flags}")).exits(0);
        let cluster = Self { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir };
        cluster.test_dir.write("archive.tar.gz", archive);
        cluster.unpack(&[]);
        for name in SERVERS.map(|server| format!("c/{server}.toml")) {
            let settings = cluster.read(&name);
            let prefix = settings.lines().find(|line| line.starts_with("prefix = ")).unwrap();
            cluster.test_dir.write(&name, settings.replace(prefix, cluster.read("prefix").trim()));
        }
        cluster
    }

    fn unpack(&self, only: &[&str]) {
        let mut tar = Command::new("tar");
        tar.args(["xzf", "archive.tar.gz"]).args(only).current_dir(self.test_dir.path(""));
        assert!(tar.status().unwrap().success());
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.test_dir.path(name)).unwrap()
    }

    /// The runs that the earlier build listed.
    fn listed(&self) -> Vec<Value> {
        let mut page: Value = serde_json::from_str(&self.read("runs.json")).unwrap();
        serde_json::from_value(page["runs"].take()).unwrap()
    }

    fn deleted(&self) -> Hash {
        self.read("deleted").trim().parse().unwrap()
    }

    fn lose_ledgers(&self) {
        for server in SERVERS {
            fs::remove_dir_all(self.test_dir.path(&format!("c/{server}/etcd/data"))).unwrap();
        }
    }

    /// Every result that the earlier build listed must be there under its id, and whole.
    fn assert_has_the_results(&self) {
        for old in self.listed().iter().filter(|run| run["state"] == "finished") {
            let (key, seed) = (old["key"].as_str().unwrap(), old["seed"].as_u64().unwrap());
            _ = fs::remove_dir_all(self.test_dir.path("back"));
            self.call(&format!("runs fetch {key} --out back")).exits(0);
            let back = self.test_dir.run_folder("back", "dcqcn", seed);
            assert_eq!(back.digest(), old["result"]["summary"]["digest"]);
            assert!(back.path("input-1.csv").exists() && back.summary()["saved"] == true);
            self.test_dir.call("check back").exits(0);
        }
    }

    fn results(&self) -> BTreeSet<Hash> {
        self.runs().iter().filter(|run| run.result.is_some()).map(|run| run.key).collect()
    }
}

fn assert_opens_whole(archive: &[u8]) {
    let cluster = Cluster::unpacked(archive, "");
    // The second start finds the folders upgraded, and the third one of them as it was before.
    for start in 0..3 {
        cluster.up(0);
        cluster.assert_has_the_results();
        let (runs, listed) = (cluster.runs(), cluster.listed());
        assert_eq!(runs.len(), listed.len(), "at start {start}");
        for (run, old) in runs.iter().zip(&listed) {
            let new = serde_json::to_value(run).unwrap();
            for field in ["key", "name", "varied", "owner", "submitted", "inputs", "attempts"] {
                assert_eq!(new[field], old[field], "{field}");
            }
            // No worker of this build can do a run that the earlier one had queued.
            assert_eq!(
                new["state"],
                if old["state"] == "queued" { "failed" } else { old["state"].as_str().unwrap() }
            );
            let metrics = old["result"]["metrics"].as_object().into_iter().flatten();
            metrics.for_each(|(name, figure)| assert_eq!(&new["result"]["metrics"][name], figure));
        }
        cluster
            .call(&format!("runs show {}", cluster.deleted()))
            .exits(2)
            .complains("there is no run");

        let sweeps = cluster.remote.call(&ListSweeps { limit: 9 }).unwrap();
        let listed: Vec<Sweep> = serde_json::from_str(&cluster.read("sweeps.json")).unwrap();
        assert_eq!(Vec::from_iter(sweeps.into_iter().map(|it| it.sweep)), listed);
        let follow =
            |it: &Sweep| cluster.remote.call(&Follow { sweep: it.id, since: 0 }).unwrap().changed;
        let states = Vec::from_iter(listed.iter().flat_map(follow).map(|(_, state)| state));
        assert_eq!(states, [State::Failed, State::Cancelled, State::Finished, State::Deleted]);
        cluster.call(&format!("sweeps attach {}", listed[2].id)).exits(3).prints("8MB");

        cluster.test_dir.call("cluster down --dir c").exits(0);
        if start == 1 {
            cluster.wipe("server-3");
            cluster.unpack(&["c/server-3"]);
        }
    }
    cluster.up(1);
    cluster.finish_run(7);
}

#[test]
fn the_folders_of_9a084fb_open_whole() {
    assert_opens_whole(OLDEST);
}

#[test]
fn the_folders_of_95afe40e_open_whole() {
    assert_opens_whole(BEFORE_RECORDS);
}

#[test]
fn the_folders_of_578639dc_open_whole() {
    assert_opens_whole(WITH_RECORDS);
}

#[test]
fn the_stores_of_578639dc_keep_their_results_and_deletions_although_their_ledger_is_lost() {
    let cluster = Cluster::unpacked(WITH_RECORDS, "");
    cluster.lose_ledgers();
    // That build gave this name to a record that a still earlier one could not read.
    let records = fs::read_dir(cluster.test_dir.path("c/server-1/store/records")).unwrap();
    for path in records.map(|it| it.unwrap().path()) {
        if path.extension().is_some_and(|it| it == "result") {
            fs::rename(&path, path.with_extension("damaged")).unwrap();
        }
    }
    cluster.wipe("server-2");
    cluster.up(0);
    cluster.assert_has_the_results();
    assert_eq!(cluster.results().len(), 2);
}

#[test]
fn the_stores_of_95afe40e_keep_their_results_although_their_ledger_is_lost() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    cluster.lose_ledgers();
    cluster.up(0);
    cluster.assert_has_the_results();
    // Nothing is left to show that the result which only server 3 has was deleted.
    cluster.call(&format!("runs delete {}", cluster.deleted())).exits(0);

    // A disk from before the upgrade brings back nothing that has been deleted since.
    cluster.test_dir.call("cluster down --dir c").exits(0);
    cluster.wipe("server-3");
    cluster.unpack(&["c/server-3/store", "c/server-3/etcd/marks.json"]);
    cluster.up(0);
    assert_eq!(cluster.results().len(), 2);
}

#[test]
fn a_result_of_95afe40e_that_its_ledger_has_forgotten_is_taken_in_if_most_stores_have_it() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    // Only the ledger of server 3 is left, which is from before the last result was saved.
    for server in &SERVERS[..2] {
        fs::remove_dir_all(cluster.test_dir.path(&format!("c/{server}/etcd/data"))).unwrap();
    }
    cluster.up(0);
    cluster.assert_has_the_results();
}

#[test]
fn a_result_that_is_damaged_in_one_ledger_of_95afe40e_gets_the_text_that_most_have() {
    for server in SERVERS {
        let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
        let old = cluster.listed().into_iter().find(|run| run["seed"] == 1).unwrap();
        let path = cluster.test_dir.path(&format!("c/{server}/etcd/data/member/snap/db"));
        let (mut database, seed) = (fs::read(&path).unwrap(), br#""seed":1,"#);
        let places =
            Vec::from_iter((0..database.len()).filter(|&at| database[at..].starts_with(seed)));
        assert!(!places.is_empty());
        places.iter().for_each(|at| database[at + seed.len() - 2] = b'9');
        fs::write(path, database).unwrap();

        cluster.up(0);
        let key: Hash = old["key"].as_str().unwrap().parse().unwrap();
        let run = cluster.runs().into_iter().find(|run| run.key == key).unwrap();
        assert_eq!((run.seed, run.owner.as_str()), (1, "ann"), "with damage at {server}");
        // Which of two records counts depends on their checksums, so the damaged one must be nowhere.
        let records = fs::read_dir(cluster.test_dir.path(&format!("c/{server}/store/records")));
        let mut texts = records.unwrap().flat_map(|it| fs::read_to_string(it.unwrap().path()));
        assert!(texts.all(|text| !text.contains(r#""seed":9,"#)), "with damage at {server}");
        cluster.assert_has_the_results();
    }
}

#[test]
fn sweeps_and_runs_without_a_result_that_are_damaged_in_one_ledger_get_the_text_that_most_have() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    // The archive's third ledger is behind, and could not vote on the last sweeps.
    fs::remove_dir_all(cluster.test_dir.path("c/server-3/etcd/data")).unwrap();
    cluster.copy("c/server-2/etcd/data", "c/server-3/etcd/data");
    let path = cluster.test_dir.path("c/server-1/etcd/data/member/snap/db");
    let (mut database, owner) = (fs::read(&path).unwrap(), br#""owner":"ann""#);
    let places =
        Vec::from_iter((0..database.len()).filter(|&at| database[at..].starts_with(owner)));
    assert!(!places.is_empty());
    places.iter().for_each(|at| database[at + owner.len() - 2] = b'y');
    fs::write(path, database).unwrap();

    cluster.up(0);
    assert_eq!(cluster.remote.call(&ListSweeps { limit: 9 }).unwrap().len(), 3);
    let records = fs::read_dir(cluster.test_dir.path("c/server-1/store/records")).unwrap();
    for text in records.flat_map(|it| fs::read_to_string(it.unwrap().path())) {
        assert!(!text.contains(r#""owner":"any""#), "{text}");
    }
}

#[test]
fn a_teams_etcd_of_an_earlier_build_is_read_and_shows_whose_an_unmarked_folder_is() {
    let [host, other, _] = own_addresses();
    let cluster = Cluster::unpacked(BEFORE_RECORDS, &format!("--etcd http://{host}:7471"));
    fs::rename(cluster.test_dir.path("c/server-1/etcd/data"), cluster.test_dir.path("etcd"))
        .unwrap();
    for server in SERVERS {
        fs::remove_dir_all(cluster.test_dir.path(&format!("c/{server}/etcd"))).unwrap();
    }
    let _etcd = TeamEtcd::start_with(&cluster.test_dir, &host, &["--force-new-cluster"]);
    for (dir, flags) in [("teams", format!("--etcd http://{host}:7471")), ("own", String::new())] {
        let setup = format!("cluster setup --servers {other} --dir {dir} {flags}");
        cluster.test_dir.call(&setup).exits(0);
        assert_refused(&cluster.test_dir, dir, "c/server-1", "--trust-this-disk");
    }
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.wait_for_servers(3);
    cluster.assert_has_the_results();
    assert_eq!(cluster.results().len(), 2);
    assert_eq!(cluster.remote.call(&ListSweeps { limit: 9 }).unwrap().len(), 3);
}

#[test]
fn a_store_of_a_later_version_is_refused() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.kill_server("server-1");
    cluster.test_dir.write("c/server-1/store/version.json", r#"{"version": 3}"#);
    let mut server = cluster.start_server("server-1");
    wait_for("its end", || server.child.try_wait().unwrap());
    server.wait().exits(2).complains("has version 3");
}
