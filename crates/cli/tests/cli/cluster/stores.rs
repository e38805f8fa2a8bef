//! The stores as the only truth: their records, their files, and a team's etcd that forgets.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use fabric_cluster::api::{
    Call, CancelSweep, Claim, DeleteRuns, FindRun, GetStatus, Interrupt, Join, ListRuns,
    WorkerStatus,
};
use fabric_cluster::{AttemptId, Cause, Client, ClusterFile, Hash, Kind, Remote, RunRecord, State};
use fabric_study::BUILD;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::load::under_load;
use super::{Cluster, SERVERS, bundle, own_addresses};
use crate::harness::{INCAST, Running, TestDir, names_in, signal, wait_for};

/// A request to delete, as any caller of the API may write it.
#[derive(Serialize, Deserialize)]
struct Delete(Value);

impl Call for Delete {
    const PATH: &str = "/api/runs/delete";
    const DEADLINE: Duration = Duration::from_secs(600);
    type Reply = usize;
}

impl Cluster {
    /// Saves a local run with this seed, and returns its record.
    fn save_seed(&self, seed: u64) -> RunRecord {
        let out = format!("local-{seed}");
        if !self.test_dir.path(&out).exists() {
            let run = format!("run scenario.toml --scheme hpcc --seed {seed} --out {out}");
            self.test_dir.call(&run).exits(0);
        }
        self.call(&format!("save {out}")).exits(0);
        self.run_where("its record", |run| run.seed == seed)
    }

    fn down(&self) {
        self.test_dir.call("cluster down --dir c").exits(0);
    }

    fn remove(&self, servers: &[&str], part: &str) {
        for server in servers {
            fs::remove_dir_all(self.test_dir.path(&format!("c/{server}/{part}"))).unwrap();
        }
    }

    pub(super) fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|path| self.test_dir.path(path));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    /// Makes a stored file older than any upload that is still to be committed.
    pub(super) fn age(&self, server: &str, file: Hash) {
        let then = SystemTime::now() - Duration::from_secs(3600);
        File::open(self.stored(server, file)).unwrap().set_modified(then).unwrap();
    }

    fn wait_for_every_copy(&self, run: &RunRecord) {
        let is_everywhere = || SERVERS.iter().all(|server| self.holds(server, bundle(run)));
        wait_for("every copy", || is_everywhere().then_some(()));
    }

    /// Each server's first answer must list exactly these results, and they must be whole.
    #[track_caller]
    fn assert_every_server_has(&self, expected: &[&RunRecord]) {
        let identity = |run: &RunRecord| (run.key, run.submitted, bundle(run));
        let all = ClusterFile::read(&self.test_dir.path("c/cluster.toml")).unwrap();
        for url in &all.servers {
            let one = ClusterFile { servers: vec![url.clone()], ..all.clone() };
            let one = Client::new(&one).unwrap();
            let list = || one.list(ListRuns { limit: 99, ..ListRuns::default() });
            let page = wait_for("an answer", || self.remote.wait(list()).ok());
            assert_eq!(
                BTreeSet::from_iter(page.runs.iter().map(identity)),
                BTreeSet::from_iter(expected.iter().copied().map(identity)),
                "at {url}"
            );
        }
        for run in expected {
            self.call(&format!("runs show {}", run.key)).exits(0).prints("saved on");
        }
    }

    /// Sets up servers on a team's etcd at `host`, and starts none.
    pub(super) fn on_teams_etcd(test_dir: TestDir, host: &str, servers: usize) -> Self {
        let hosts = Vec::from_iter([own_addresses(), own_addresses()].concat().drain(..servers));
        let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
        let setup = format!("cluster setup --servers {} --dir c {flags}", hosts.join(","));
        test_dir.call(&setup).exits(0);
        Self { remote: Remote::open(&test_dir.path("c/cluster.toml")).unwrap(), test_dir }
    }

    pub(super) fn wait_for_servers(&self, count: usize) {
        let status = || self.remote.call(&GetStatus {}).ok();
        wait_for("the servers", || status().filter(|it| it.servers.len() == count));
    }

    /// Begins an attempt at a queued run, as a worker would.
    pub(super) fn begin_attempt(&self) -> AttemptId {
        let join = Join { build: BUILD.into(), status: WorkerStatus::default() };
        let worker = self.remote.call(&join).unwrap();
        let claim = Claim { build: BUILD.into(), worker, claim: 0, room: Default::default() };
        wait_for("the run", || self.remote.call(&claim).unwrap()).attempt
    }

    pub(super) fn wait_for_warning(&self, text: &str) {
        let warnings = || self.remote.call(&GetStatus {}).map_or(Vec::new(), |it| it.warnings);
        wait_for(text, || warnings().into_iter().find(|warning| warning.contains(text)));
    }
}

#[test]
fn losing_every_ledger_loses_no_result_and_brings_back_no_deleted_one() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --seed 1 --out o").exits(0);
    let (simulated, deleted) = (cluster.runs().remove(0), cluster.save_seed(2));
    // Server 3 misses a deletion and a result, and has only the others to learn them from.
    cluster.wait_for_every_copy(&deleted);
    cluster.kill_server("server-3");
    cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
    let saved = cluster.save_seed(3);
    cluster.down();
    cluster.remove(&SERVERS, "etcd");

    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_every_server_has(&[&simulated, &saved]);
    cluster.age("server-3", bundle(&deleted));
    wait_for("its removal", || (!cluster.holds("server-3", bundle(&deleted))).then_some(()));
}

#[test]
fn sweeps_outlive_the_loss_of_every_ledger() {
    let cluster = Cluster::with_workers(3);
    under_load(&cluster.test_dir, "", |load| {
        // While the workers are stopped, a sweep that has queued runs cannot end.
        let workers = cluster.status().workers;
        workers.iter().for_each(|worker| signal(worker.pid, Signal::STOP));
        wait_for("a sweep", || cluster.remote.call(&GetStatus {}).ok().filter(|it| it.queued > 0));
        SERVERS.iter().for_each(|server| cluster.kill_server(server));
        workers.iter().for_each(|worker| signal(worker.pid, Signal::CONT));
        for server in SERVERS {
            // Its etcd is killed a moment after it, and may write until then.
            let etcd = cluster.test_dir.path(&format!("c/{server}/etcd"));
            wait_for("its removal", || fs::remove_dir_all(&etcd).ok());
        }
        cluster.up(3);
        load.goes_on();
    });
}

#[test]
fn a_command_submits_its_sweep_again_if_every_disk_is_lost() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let run = cluster.start("run scenario.toml --out o");
    cluster.sweep_of(2);
    cluster.down();
    cluster.remove(&["server-1"], "");

    cluster.up_afresh(1);
    run.wait().exits(0).complains("submitted again");
}

#[test]
fn a_result_that_was_deleted_and_saved_again_outlasts_the_ledger() {
    let cluster = Cluster::with_workers(0);
    let first = cluster.save_seed(1);
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
    let again = cluster.save_seed(1);
    cluster.down();
    cluster.remove(&SERVERS, "etcd");

    cluster.up(0);
    cluster.assert_every_server_has(&[&again]);
}

#[test]
fn a_start_on_the_wrong_folders_that_is_put_right_one_server_at_a_time_loses_nothing() {
    let cluster = Cluster::with_workers(0);
    let [before, twice] = [1, 2].map(|seed| cluster.save_seed(seed));
    cluster.down();
    let [used, right] =
        ["c", "right"].map(|dir| SERVERS.map(|it| cluster.test_dir.path(&format!("{dir}/{it}"))));
    fs::create_dir(cluster.test_dir.path("right")).unwrap();
    (0..3).for_each(|index| fs::rename(&used[index], &right[index]).unwrap());
    cluster.up_afresh(0);
    // Its owner finds that a result has gone, and saves it again.
    let again = cluster.save_seed(2);
    assert_eq!(again.key, twice.key);

    for (index, name) in SERVERS.iter().enumerate() {
        cluster.kill_server(name);
        fs::rename(&used[index], cluster.test_dir.path(name)).unwrap();
        fs::rename(&right[index], &used[index]).unwrap();
        cluster.up(0);
    }
    // Both of its records name the same files, and the one with the later Lamport time counts.
    assert_eq!(bundle(&again), bundle(&twice));
    cluster.assert_every_server_has(&[&before, &twice]);

    // The stores have two records of that result, and deleting it deletes both.
    cluster.call(&format!("runs delete {}", again.key)).exits(0);
    cluster.down();
    cluster.up(0);
    cluster.assert_every_server_has(&[&before]);
}

#[test]
fn the_last_survivor_serves_what_its_store_has_although_its_log_is_older() {
    let cluster = Cluster::with_workers(0);
    cluster.down();
    cluster.copy("c/server-3/etcd", "old-log");
    cluster.up(0);
    let saved = cluster.save_seed(1);
    cluster.wait_for_every_copy(&saved);
    // A server that has started again has every record.
    cluster.down();
    cluster.up(0);
    cluster.down();
    cluster.remove(&SERVERS[..2], "");
    cluster.remove(&["server-3"], "etcd");
    cluster.copy("old-log", "c/server-3/etcd");

    let _last =
        cluster.test_dir.start("cluster server c/server-3.toml --dir c/server-3 --last-survivor");
    let _others = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    cluster.assert_every_server_has(&[&saved]);
}

#[test]
fn a_deleted_file_is_removed_although_the_clock_has_gone_back() {
    let cluster = Cluster::with_workers(0);
    let deleted = cluster.save_seed(1);
    cluster.wait_for_every_copy(&deleted);
    cluster.kill_server("server-3");
    cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
    let file = File::open(cluster.stored("server-3", bundle(&deleted))).unwrap();
    file.set_modified(SystemTime::now() + Duration::from_secs(86_400)).unwrap();

    cluster.up(0);
    wait_for("its removal", || (!cluster.holds("server-3", bundle(&deleted))).then_some(()));
}

#[test]
fn a_damaged_record_is_never_put_back_while_a_sound_one_is() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    cluster.down();
    cluster.up(0);
    cluster.down();
    cluster.remove(&SERVERS, "etcd");
    for server in &SERVERS[..2] {
        let records = cluster.test_dir.path(&format!("c/{server}/store/records"));
        let path = records.join(names_in(&records).first().unwrap());
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("\"seed\":1", "\"seed\":3")).unwrap();
    }

    cluster.up(0);
    assert_eq!(cluster.runs(), [saved]);
}

#[test]
fn a_record_that_is_damaged_in_one_store_is_neither_served_nor_copied_to_servers_that_restart() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    let paths = SERVERS.map(|name| cluster.record_of(name, saved.key));
    let sound = fs::read_to_string(&paths[0]).unwrap();
    let damage = || fs::write(&paths[0], sound.replace("\"seed\":1", "\"seed\":3")).unwrap();
    let assert_sound = || {
        for (index, name) in SERVERS.iter().enumerate() {
            assert_eq!(wait_for(name, || cluster.runs_at(index)), std::slice::from_ref(&saved));
        }
        assert!(paths.iter().all(|path| fs::read_to_string(path).unwrap() == sound));
    };
    cluster.kill_all_servers();
    damage();
    cluster.up(0);
    assert_sound();

    // Nothing reads the record until the restarts are over.
    damage();
    for name in &SERVERS[1..] {
        cluster.kill_server(name);
        cluster.up(0);
    }
    assert_sound();
}

#[test]
fn a_record_that_cannot_be_opened_is_replaced() {
    let cluster = Cluster::with_workers(0);
    cluster.save_seed(1);
    let path = cluster.record_of("server-1", cluster.runs()[0].key);
    // Not even root can open a link to itself.
    let link = path.with_file_name("link");
    std::os::unix::fs::symlink(&path, &link).unwrap();
    fs::rename(link, &path).unwrap();

    wait_for("a record that can be opened", || fs::read(&path).ok());
}

#[test]
fn an_old_record_that_cannot_be_opened_does_not_stop_a_servers_repairs() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    cluster.wait_for_every_copy(&saved);
    // No other store has it, so nothing is written over it.
    let old = cluster.test_dir.path(&format!("c/server-1/store/records/{0}.1.{0}", saved.key));
    fs::create_dir_all(old.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&old, &old).unwrap();

    // A comparison that had begun before may make the first repair.
    for _ in 0..2 {
        fs::remove_file(cluster.stored("server-1", bundle(&saved))).unwrap();
        wait_for("the copy", || cluster.holds("server-1", bundle(&saved)).then_some(()));
    }
}

#[test]
fn a_file_that_no_record_names_is_kept_and_status_says_so() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let unnamed = Hash::of(b"a result");
    fs::write(cluster.stored("server-1", unnamed), "a result").unwrap();
    cluster.age("server-1", unnamed);

    cluster.wait_for_warning("server-1 keeps 1 file that no record names");
    assert!(cluster.holds("server-1", unnamed));
}

#[test]
fn a_result_is_not_confirmed_until_its_record_is_on_two_machines() {
    let cluster = Cluster::with_workers(0);
    let blocked = ["server-2", "server-3"]
        .map(|server| cluster.test_dir.path(&format!("c/{server}/store/records")));
    for path in &blocked {
        _ = fs::remove_dir(path);
        wait_for("a file in the folder's place", || {
            fs::write(path, "").inspect_err(|_| _ = fs::remove_dir(path)).ok()
        });
    }
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    cluster.call("save o").exits(3);
    assert_eq!(cluster.test_dir.run_folder("o", "hpcc", 1).summary()["saved"], false);

    fs::remove_file(&blocked[0]).unwrap();
    cluster.call("save o").exits(0);
}

#[test]
fn a_delete_that_arrives_late_leaves_a_result_that_was_saved_since() {
    let cluster = Cluster::with_workers(0);
    let seen = cluster.save_seed(1);
    let delete = Delete(json!({"runs": [seen.key], "submitted": [seen.submitted]}));
    assert_eq!(cluster.remote.call(&delete).unwrap(), 1);
    let again = cluster.save_seed(1);

    assert_eq!(cluster.remote.call(&delete).unwrap(), 0);
    cluster.assert_every_server_has(&[&again]);
    assert_eq!(cluster.remote.call(&Delete(json!({"runs": [seen.key]}))).unwrap(), 1);
}

/// An etcd of the team's own, with its data in `etcd/`. It is killed when it is dropped.
pub(super) struct TeamEtcd {
    child: Child,
    log: tempfile::NamedTempFile,
}

impl TeamEtcd {
    fn start(test_dir: &TestDir, host: &str) -> Self {
        Self::start_with(test_dir, host, &[])
    }

    pub(super) fn start_with(test_dir: &TestDir, host: &str, flags: &[&str]) -> Self {
        let (url, mut etcd) = (format!("http://{host}:7471"), Command::new("etcd"));
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", &format!("http://{host}:7472"), "--data-dir", "etcd"]);
        let log = tempfile::NamedTempFile::new().unwrap();
        etcd.args(flags).current_dir(test_dir.path("")).stderr(log.reopen().unwrap());
        Self { child: etcd.spawn().unwrap(), log }
    }
}

impl Drop for TeamEtcd {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let (status, said) = (self.child.try_wait(), fs::read_to_string(&self.log));
            println!(
                "etcd has the exit status {status:?}, and said:\n{}",
                said.unwrap_or_default()
            );
        }
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

#[test]
fn running_servers_put_right_a_teams_etcd_that_is_restored_from_a_backup() {
    let (test_dir, [first, second, host]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
    test_dir.call(&format!("cluster setup --servers {first},{second} --dir c {flags}")).exits(0);
    let remote = Remote::open(&test_dir.path("c/cluster.toml")).unwrap();
    let cluster = Cluster { remote, test_dir };
    let _servers: [Running; 2] = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    let both = || cluster.remote.call(&GetStatus {}).ok().filter(|it| it.servers.len() == 2);
    wait_for("both servers", both);
    let deleted = cluster.save_seed(1);
    let queued = cluster.start("run scenario.toml --scheme hpcc --seed 2 --out queued");
    cluster.sweep_of(1);
    drop((etcd, queued));
    cluster.copy("etcd", "backup");

    let etcd = TeamEtcd::start(&cluster.test_dir, &host);
    wait_for("both servers", both);
    let worker = cluster.start("cluster worker --threads 1 --scratch c");
    let finished = cluster.run_where("the run", |run| run.seed == 2 && run.result.is_some());
    let saved = cluster.save_seed(3);
    cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
    drop((etcd, worker));
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    cluster.copy("backup", "etcd");

    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.assert_every_server_has(&[&finished, &saved]);
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    cluster.call("run scenario.toml --scheme hpcc --seed 4 --out later").exits(0);
}

#[test]
fn a_backup_of_a_teams_etcd_does_not_cancel_a_sweep_that_was_submitted_again() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 1);
    let _server = cluster.start_server("server-1");
    cluster.wait_for_servers(1);
    let command = "sweep scenario.toml --scheme hpcc --out o";
    let first = cluster.start(command);
    cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
    first.wait().exits(3);
    drop(etcd);
    cluster.copy("etcd", "backup");

    let etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.wait_for_servers(1);
    let again = cluster.start(command);
    cluster.run_where("it to be queued", |run| run.state == State::Queued);
    // It says so only once it is waiting.
    wait_for("its warning", || again.complained().contains("worker").then_some(()));
    drop(etcd);
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    cluster.copy("backup", "etcd");

    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.wait_for_servers(1);
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    again.wait().exits(0);
}

#[test]
fn a_server_that_was_away_does_not_answer_alone_from_a_teams_etcd() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let (hosts, flags) = (own_addresses().join(","), format!("--etcd http://{host}:7471"));
    let setup = format!("cluster setup --servers {hosts} --dir c {flags} --as-separate-machines");
    test_dir.call(&setup).exits(0);
    let remote = Remote::open(&test_dir.path("c/cluster.toml")).unwrap();
    let cluster = Cluster { remote, test_dir };
    let [first, second, third] = SERVERS.map(|name| cluster.start_server(name));
    cluster.wait_for_servers(3);
    drop(third);
    let servers = [first, second];
    let saved = cluster.save_seed(1);
    drop((servers, etcd));
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();

    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    let _third = cluster.start_server("server-3");
    let client = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    let list = || cluster.remote.wait(client.list(ListRuns { limit: 9, ..ListRuns::default() }));
    wait_for("it to say why it waits", || {
        list().map(|page| page.runs).unwrap_err().message.contains("must answer").then_some(())
    });

    let _others = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    assert_eq!(wait_for("an answer", || list().ok()).runs, [saved]);
}

#[test]
fn a_deletion_is_confirmed_only_if_any_three_of_five_stores_would_know_of_it_in_a_teams_etcd() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 5);
    let start = |number: usize| cluster.start_server(&format!("server-{number}"));
    let (_two, three) = ([1, 2].map(start), [3, 4, 5].map(start));
    cluster.wait_for_servers(5);
    let delete = DeleteRuns::of(&[cluster.save_seed(1)]);
    drop(three);

    let impatient = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    wait_for("a refusal", || {
        let error = cluster.remote.wait(impatient.call(&delete)).unwrap_err();
        error.message.contains("most of the other servers are silent").then_some(())
    });
    let _three = [3, 4, 5].map(start);
    wait_for("its confirmation", || cluster.remote.call(&delete).ok());
    assert_eq!(cluster.runs(), []);
}

#[test]
fn a_teams_etcd_that_loses_or_damages_keys_under_a_running_server_costs_no_result_and_no_queued_run()
 {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 2);
    let _servers = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    cluster.wait_for_servers(2);
    let saved = cluster.save_seed(7);
    let queued = cluster.start("run scenario.toml --scheme hpcc --out o");
    let run = cluster.run_where("its run", |run| run.state == State::Queued).key;

    let settings = fs::read_to_string(cluster.test_dir.path("c/server-1.toml")).unwrap();
    let prefix = settings.lines().find_map(|line| line.strip_prefix("prefix = ")).unwrap();
    let encode = |key: &str| BASE64_STANDARD.encode(format!("{}{key}", prefix.trim_matches('"')));
    for (verb, body) in [
        ("deleterange", json!({"key": encode(""), "range_end": encode("~")})),
        ("put", json!({"key": encode(&format!("v2/0/live/run/{run}")), "value": encode("rot")})),
    ] {
        let (mut link, body) = (TcpStream::connect((&*host, 7471)).unwrap(), body.to_string());
        let (length, mut answer) = (body.len(), String::new());
        write!(link, "POST /v3/kv/{verb} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}")
            .unwrap();
        link.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("revision"), "{answer}");
        let states = Vec::from_iter(cluster.runs().iter().map(|run| (run.key, run.state)));
        assert_eq!(states, [(run, State::Queued), (saved.key, State::Finished)]);
    }
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    queued.wait().exits(0);
}

#[test]
fn a_result_whose_every_record_is_damaged_is_not_denied() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    let records = SERVERS.map(|name| cluster.record_of(name, saved.key));
    cluster.down();
    records.iter().for_each(|path| fs::write(path, "rot").unwrap());
    cluster.up(0);
    let find = FindRun { key: saved.key.short() };
    wait_for("an answer", || {
        let error = cluster.remote.wait(cluster.client_of(0).call(&find)).unwrap_err();
        assert_eq!(error.kind, Kind::Unavailable);
        error.message.contains("no server can read its record").then_some(())
    });
}

#[test]
fn a_peer_that_has_another_token_is_not_blamed_on_the_caller() {
    let (test_dir, [first, second, host]) = (TestDir::new(), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
    test_dir.call(&format!("cluster setup --servers {first},{second} --dir c {flags}")).exits(0);
    let mut file = ClusterFile::read(&test_dir.path("c/cluster.toml")).unwrap();
    let settings = fs::read_to_string(test_dir.path("c/server-2.toml")).unwrap();
    let line = settings.lines().find(|line| line.starts_with("token = ")).unwrap();
    test_dir.write("c/server-2.toml", settings.replace(line, "token = 'another-token-of-its-own'"));
    let remote = Remote::open(&test_dir.path("c/cluster.toml")).unwrap();
    let cluster = Cluster { remote, test_dir };
    let servers = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    file.servers.truncate(1);
    let client = Client::new(&file).unwrap().with_retry_timeout(Duration::ZERO);

    // A worker takes a client's error for a wrong scenario, and fails the run for good.
    let (lacking, to) = (Hash::of(b"an input"), cluster.test_dir.path("input"));
    wait_for("server 1 to ask server 2", || {
        servers[0].complained().contains("token").then_some(())
    });
    let error = cluster.remote.wait(client.download(lacking, &to)).unwrap_err();
    assert!(!error.kind.is_client_error(), "{error:?}");
}

#[test]
fn a_result_with_no_sound_copy_is_reported_and_is_simulated_again_when_asked_for() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call("run scenario.toml --scheme hpcc --out first").exits(0);
    fs::write(cluster.stored("server-1", bundle(&cluster.runs()[0])), "rot").unwrap();
    cluster.wait_for_warning("lacks files that it cannot get");

    cluster.call("run scenario.toml --scheme hpcc --out again").exits(0);
    let [first, again] = ["first", "again"].map(|out| cluster.test_dir.run_folder(out, "hpcc", 1));
    assert_eq!(first.digest(), again.digest());
}

#[test]
fn a_result_that_is_asked_for_again_while_it_has_no_sound_copy_returns_with_one() {
    for is_cancelled in [false, true] {
        let cluster = Cluster::new("--servers 1 --workers 0");
        let worker = cluster.start("cluster worker --threads 1 --scratch c");
        cluster.call("run scenario.toml --scheme hpcc --out first").exits(0);
        drop(worker);
        let first = cluster.runs().remove(0);
        let (path, away) =
            (cluster.stored("server-1", bundle(&first)), cluster.test_dir.path("away"));
        fs::rename(&path, &away).unwrap();
        cluster.wait_for_warning("lacks files that it cannot get");
        let again = cluster.start("run scenario.toml --scheme hpcc --out again");
        cluster.run_where("it to be queued", |run| run.result.is_none());
        if is_cancelled {
            cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
        }

        fs::rename(&away, &path).unwrap();
        assert_eq!(cluster.run_where("the result", |run| run.state == State::Finished), first);
        cluster.call(&format!("runs fetch {} --out back", first.key)).exits(0);
        if !is_cancelled {
            again.wait().exits(0);
        }
    }
}

#[test]
fn a_lost_result_returns_with_a_sound_copy_although_its_rerun_was_cancelled_or_has_failed() {
    for state in [State::Cancelled, State::Failed] {
        let cluster = Cluster::new("--servers 1 --workers 0");
        let worker = cluster.start("cluster worker --threads 1 --scratch c");
        let first = cluster.finish_run(1);
        signal(worker.child.id(), Signal::TERM);
        worker.wait();
        let (path, away) =
            (cluster.stored("server-1", bundle(&first)), cluster.test_dir.path("away"));
        fs::rename(&path, &away).unwrap();
        cluster.wait_for_warning("lacks files that it cannot get");
        let again = cluster.start("run scenario.toml --scheme hpcc --out again");
        // The run is queued again just before the submission is stored, and a submission that comes after
        // a cancellation or a failure rightly asks for it once more. The command warns only once it is stored.
        wait_for("the submission", || again.complained().contains("has no workers").then_some(()));
        let attempt = cluster.begin_attempt();
        if state == State::Cancelled {
            cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
        } else {
            let (cause, reason) = (Cause::InvalidScenario, String::new());
            cluster.remote.call(&Interrupt { attempt, cause, reason, partial_gang: None }).unwrap();
        }
        again.wait().exits(3);
        assert!(cluster.run_where("its end", |run| run.state == state).result.is_none());

        fs::rename(&away, &path).unwrap();
        assert_eq!(
            cluster.run_where("the result", |run| run.result.is_some()).result,
            first.result
        );
        cluster.call(&format!("runs fetch {} --out back", first.key)).exits(0);
    }
}

#[test]
fn a_run_with_more_figures_than_the_ledger_takes_gives_them_all() {
    let cluster = Cluster::with_workers(1);
    let rows = (0..6000).map(|flow| format!("{},3,1000,{},job-{flow}\n", flow % 3, flow * 1000));
    let flows = format!("src,dst,bytes,start_ns,tag\n{}", String::from_iter(rows));
    cluster.test_dir.write("flows.csv", flows);
    let scenario = "scenario.toml --scheme hpcc --flows flows.csv";
    cluster.call(&format!("sweep {scenario} --out there")).exits(0);
    cluster.test_dir.call(&format!("sweep {scenario} --out here")).exits(0);
    let table = |out: &str| fs::read(cluster.test_dir.path(out).join("sweep.csv")).unwrap();
    assert!(table("there") == table("here"));

    cluster.test_dir.call(&format!("run {scenario} --out local")).exits(0);
    cluster.call("save local").exits(0);
    for run in cluster.runs() {
        cluster.call(&format!("runs show {}", run.key)).exits(0).prints("job-5999");
    }
}

#[test]
fn damage_that_a_fetch_has_found_is_acted_on_before_the_store_has_been_read_through() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let run = cluster.finish_run(1);
    // Reading this pipe stands for a store that takes hours to read.
    let pipe = cluster.stored("server-1", Hash::of(b"a large result"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let _writer = File::options().write(true).open(pipe).unwrap();
    fs::write(cluster.stored("server-1", bundle(&run)), "rot").unwrap();
    cluster.call(&format!("runs fetch {} --out back", run.key)).exits(3);

    cluster.wait_for_warning("lacks files that it cannot get");
    cluster.call("run scenario.toml --scheme hpcc --out again").exits(0);
}

#[test]
fn damage_that_a_fetch_has_just_shown_to_one_server_is_acted_on_by_another() {
    let cluster = Cluster::with_workers(1);
    let sweep = "sweep scenario.toml --scheme hpcc";
    cluster.call(&format!("{sweep} --out first")).exits(0);
    let run = cluster.runs().remove(0);
    cluster.wait_for_every_copy(&run);
    let mut second = ClusterFile::read(&cluster.test_dir.path("c")).unwrap();
    second.servers = vec![second.servers.remove(1)];
    cluster.test_dir.write("second.toml", toml::to_string(&second).unwrap());
    // Reading these pipes stands for stores that take hours to read.
    let pipes = SERVERS.map(|server| cluster.stored(server, Hash::of(b"a large result")));
    assert!(Command::new("mkfifo").args(&pipes).status().unwrap().success());
    let _writers = pipes.map(|pipe| File::options().write(true).open(pipe).unwrap());
    SERVERS.iter().for_each(|it| fs::write(cluster.stored(it, bundle(&run)), "rot").unwrap());
    let (first, out) = (cluster.client_of(0), cluster.test_dir.path("lost"));
    assert!(cluster.remote.wait(first.fetch(run.key, &out)).is_err());

    cluster.test_dir.call(&format!("{sweep} --out again --cluster second.toml")).exits(0);
    cluster.call(&format!("runs fetch {} --out back", run.key)).exits(0);
}
