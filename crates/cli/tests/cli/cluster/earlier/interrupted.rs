//! Upgrades that follow a sudden stop, that are killed, or that cannot read a ledger at first.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use super::{BEFORE_RECORDS, Cluster, Hash, ListSweeps, OLDEST, SERVERS, WITH_RECORDS, wait_for};
use crate::cluster::servers::kill;
use crate::harness::{Running, names_in};

/// Without its ledger, this build's runs are taken in under other ids, and only if they have no input files.
const WITHOUT_INPUTS: &[u8] = include_bytes!("9a084fb-reads.tar.gz");

impl Cluster {
    fn assert_is_upgraded_whole(&self) {
        self.assert_has_the_results();
        assert_eq!(self.owners_of_results(), ["ann"; 2]);
        assert_eq!(self.remote.call(&ListSweeps { limit: 9 }).unwrap().len(), 3);
    }

    fn owners_of_results(&self) -> Vec<String> {
        self.runs().into_iter().filter(|run| run.result.is_some()).map(|run| run.owner).collect()
    }

    /// Starts the servers with an etcd that cannot read the ledgers whose paths match this `pattern`.
    fn start_with_unreadable_ledgers(&self, pattern: &str) -> [Running; 3] {
        let fail = format!("case \"$*\" in {pattern}/etcd/earlier*) exit 1;; esac");
        let first = self.start_server_after("server-1", &fail, "");
        let [second, third] = ["server-2", "server-3"].map(|it| self.start_server_likewise(it, ""));
        self.wait_for_servers(3);
        [first, second, third]
    }

    fn wait_for_each(&self, name: &str) {
        let is_there = |server| self.test_dir.path(&format!("c/{server}/{name}")).exists();
        wait_for(name, || SERVERS.into_iter().all(is_there).then_some(()));
    }
}

#[test]
fn an_earlier_ledger_is_read_without_etcds_ports_and_is_left_as_it_was() {
    let cluster = Cluster::unpacked(WITH_RECORDS, "");
    let contents = |folder: &str| {
        let dir = cluster.test_dir.path(&format!("c/server-1/etcd/{folder}/member"));
        let read_all = |dir: &Path| {
            Vec::from_iter(names_in(dir).iter().map(|name| fs::read(dir.join(name)).unwrap()))
        };
        ["snap", "wal"].map(|name| read_all(&dir.join(name)))
    };
    let before = contents("data");
    let urls = fabric_cluster::ClusterFile::read(&cluster.test_dir.path("c")).unwrap().servers;
    let ports = Vec::from_iter(urls.iter().flat_map(|url| {
        let (host, port) = url.split_once("//").unwrap().1.split_once(':').unwrap();
        [1, 2].map(|more| TcpListener::bind((host, port.parse::<u16>().unwrap() + more)).unwrap())
    }));
    let servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.wait_for_each("store/version.json");
    servers.into_iter().for_each(kill);
    drop(ports);

    cluster.up(0);
    cluster.assert_is_upgraded_whole();
    assert!(contents("earlier") == before);
}

#[test]
fn the_last_write_of_an_earlier_ledger_is_read_although_no_log_calls_it_committed() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    cut_logs_after_the_last_save(&cluster, &SERVERS[..2]);
    cluster.up(0);
    cluster.assert_has_the_results();
    assert_eq!(cluster.owners_of_results(), ["ann"; 2]);
}

#[test]
fn an_upgrade_that_is_killed_at_each_step_in_turn_ends_whole() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    // Server 1 alone waits for the others, after it has read its ledger and before it writes.
    let mut first = cluster.start_server_after("server-1", "kill -9 $PPID", "");
    wait_for("its end", || first.child.try_wait().unwrap());
    let first = cluster.start_server("server-1");
    wait_for("it to wait", || first.complained().contains("must be upgraded").then_some(()));
    kill(first);
    for step in ["store/version.json", "etcd/version"] {
        let servers = SERVERS.map(|name| cluster.start_server(name));
        cluster.wait_for_each(step);
        servers.into_iter().for_each(kill);
    }
    // A crash just before the commit leaves the records without the version.
    fs::remove_file(cluster.test_dir.path("c/server-1/store/version.json")).unwrap();
    cluster.up(0);
    cluster.assert_is_upgraded_whole();
}

#[test]
fn a_ledger_that_is_read_at_a_later_start_doubles_no_result_and_brings_back_no_deleted_one() {
    for (archive, deleted_seed) in
        [WITHOUT_INPUTS, BEFORE_RECORDS].into_iter().flat_map(|it| [(it, 1), (it, 3)])
    {
        let cluster = Cluster::unpacked(archive, "");
        let servers = cluster.start_with_unreadable_ledgers("*");
        assert_eq!(cluster.owners_of_results(), ["unknown"; 3]);
        wait_for("a warning", || {
            cluster
                .status()
                .warnings
                .into_iter()
                .find(|it| it.contains("has not taken in its ledger"))
        });
        for run in cluster.runs().iter().filter(|run| [2, deleted_seed].contains(&run.seed)) {
            cluster.call(&format!("runs delete {}", run.key)).exits(0);
        }
        servers.into_iter().for_each(kill);

        cluster.up(0);
        let old = cluster.listed().into_iter().find(|run| run["seed"] == 4 - deleted_seed).unwrap();
        let key = old["key"].as_str().unwrap();
        assert_eq!(cluster.results(), [key.parse().unwrap()].into());
        assert_eq!(cluster.owners_of_results(), ["ann"]);
        cluster.call(&format!("runs fetch {key} --out back")).exits(0);
    }
}

#[test]
fn a_stale_ledger_is_not_taken_for_the_latest_while_most_are_unread() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    cluster.start_with_unreadable_ledgers("*/server-[12]").into_iter().for_each(kill);
    cluster.up(0);
    cluster.assert_is_upgraded_whole();
}

#[test]
fn a_deletion_leaves_the_inputs_that_an_unread_ledger_may_name() {
    let cluster = Cluster::unpacked(OLDEST, "");
    let servers = cluster.start_with_unreadable_ledgers("*");
    cluster.test_dir.write("flows.csv", "src,dst,bytes,start_ns\n0,1,3000,0\n");
    let scenario = "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'flows.csv' }]";
    cluster.test_dir.write("scenario.toml", scenario);
    cluster.queue_run();
    let sweep = cluster.sweep_of(1);
    cluster.call(&format!("sweeps cancel {sweep}")).exits(0);
    cluster.call(&format!("runs delete --sweep {sweep}")).exits(0);
    servers.into_iter().for_each(kill);
    cluster.up(0);
    cluster.assert_is_upgraded_whole();
}

#[test]
fn a_run_whose_doubles_were_deleted_stays_when_its_ledger_is_read() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    let old = cluster.listed().into_iter().find(|run| run["seed"] == 1).unwrap();
    let [key, bundle] =
        [&old["key"], &old["result"]["bundle"]].map(|it| it.as_str().unwrap().parse().unwrap());
    // Of two bundles of one run, the one with the lower hash is taken in under the run's key.
    let mut other = fs::read(cluster.stored("server-1", bundle)).unwrap();
    while Hash::of(&other) >= bundle {
        other.push(0);
    }
    SERVERS.iter().for_each(|it| fs::write(cluster.stored(it, Hash::of(&other)), &other).unwrap());
    let servers = cluster.start_with_unreadable_ledgers("*");
    cluster.call(&format!("runs delete {bundle} {}", Hash::of(&other))).exits(0);
    servers.into_iter().for_each(kill);

    cluster.up(0);
    cluster.call(&format!("runs fetch {key} --out back")).exits(0);
}

fn cut_logs_after_the_last_save(cluster: &Cluster, servers: &[&str]) {
    let saved = cluster.listed().into_iter().find(|run| run["seed"] == 3).unwrap();
    let key = format!("run/{}", saved["key"].as_str().unwrap());
    for server in servers {
        // etcd makes its database again from the log, which is cut after the entry that saves the run.
        let member = cluster.test_dir.path(&format!("c/{server}/etcd/data/member"));
        fs::remove_file(member.join("snap/db")).unwrap();
        let path = member.join("wal").join(names_in(&member.join("wal")).first().unwrap());
        let (log, mut end) = (fs::read(&path).unwrap(), 0);
        let entry = log.windows(key.len()).position(|it| it == key.as_bytes()).unwrap();
        while end < entry {
            let length = u32::from_le_bytes(*log[end..].first_chunk().unwrap());
            end += 8 + (length as usize).next_multiple_of(8);
        }
        fs::write(path, &log[..end]).unwrap();
    }
}

#[test]
fn a_sound_ledger_counts_if_the_disk_with_a_later_one_is_lost_during_the_upgrade() {
    let cluster = Cluster::unpacked(BEFORE_RECORDS, "");
    cut_logs_after_the_last_save(&cluster, &["server-2"]);
    // Reading this pipe stands for a disk that hangs once its ledger has been read.
    let records = cluster.test_dir.path("c/server-1/store/records");
    fs::create_dir_all(&records).unwrap();
    let pipe = std::process::Command::new("mkfifo").arg(records.join("hangs.damaged")).status();
    assert!(pipe.unwrap().success());
    let [first, second, third] = SERVERS.map(|name| cluster.start_server(name));
    for server in [&second, &third] {
        let has_chosen = || server.complained().contains("cannot exchange records with server-1");
        wait_for("its choice of a ledger", || has_chosen().then_some(()));
    }
    kill(first);
    fs::remove_dir_all(cluster.test_dir.path("c/server-1")).unwrap();

    let _first = cluster.start_server("server-1");
    cluster.wait_for_servers(3);
    cluster.assert_has_the_results();
    assert_eq!(cluster.owners_of_results(), ["ann"; 2]);
}

#[test]
fn a_server_is_not_removed_while_an_earlier_ledger_is_unread() {
    let cluster = Cluster::unpacked(OLDEST, "");
    let servers = cluster.start_with_unreadable_ledgers("*");
    let [host, ..] = crate::cluster::own_addresses();
    cluster.test_dir.call(&format!("cluster add-server {host} --dir c")).exits(0);
    let fourth = cluster.start_server("server-4");
    cluster.wait_for_servers(4);
    let remove = || cluster.test_dir.call("cluster remove-server server-1 --dir c");
    wait_for("a refusal", || remove().exits(3).stderr.contains("`etcd/earlier`").then_some(()));
    servers.into_iter().chain([fourth]).for_each(kill);

    cluster.up(0);
    wait_for("its removal", || Some(remove()).filter(|it| it.code != Some(3))).exits(0);
    cluster.assert_is_upgraded_whole();
}
