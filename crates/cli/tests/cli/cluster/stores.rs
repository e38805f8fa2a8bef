//! The stores as the record of what was saved and deleted, when the ledger forgets.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use fabric_cluster::api::{
    Call, CancelSweep, DeleteRuns, FindRun, FindSweep, GetStatus, Join, ListRuns, OpenSweep,
    SaveRun, WorkerStatus,
};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, Remote, RunRecord, State};
use fabric_study::{BUILD, BatchManifest, Job, JobEntry};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::folders::assert_refused;
use super::ledgers::{breaks_of, is_from_an_absence};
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

    /// Leaves the folders as the last build without records did.
    fn make_as_before_records(&self, servers: &[&str]) {
        for server in servers {
            let path = |name: &str| self.test_dir.path(&format!("c/{server}/{name}"));
            _ = fs::remove_dir_all(path("store/records"));
            for mark in ["cluster-id", "store/cluster-id", "store/recorded"] {
                _ = fs::remove_file(path(mark));
            }
        }
    }

    fn plant(&self, server: &str, contents: &[u8]) {
        fs::write(self.stored(server, Hash::of(contents)), contents).unwrap();
    }

    /// Sets up servers on a team's etcd at `host`, and starts none.
    fn on_teams_etcd(test_dir: TestDir, host: &str, servers: usize) -> Self {
        let hosts = Vec::from_iter([own_addresses(), own_addresses()].concat().drain(..servers));
        let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
        let setup = format!("cluster setup --servers {} --dir c {flags}", hosts.join(","));
        test_dir.call(&setup).exits(0);
        Self { remote: Remote::open(&test_dir.path("c/cluster.toml")).unwrap(), test_dir }
    }

    /// Writes a value, without a checksum, straight into the team's etcd at `host`.
    fn put_in_etcd(&self, host: &str, key: &str, value: &Value) {
        self.change_etcd(
            host,
            "put",
            key,
            json!({"value": BASE64_STANDARD.encode(value.to_string())}),
        );
    }

    fn change_etcd(&self, host: &str, verb: &str, key: &str, mut body: Value) {
        let settings = fs::read_to_string(self.test_dir.path("c/server-1.toml")).unwrap();
        let prefix = settings.lines().find_map(|line| line.strip_prefix("prefix = ")).unwrap();
        body["key"] = BASE64_STANDARD.encode(format!("{}{key}", prefix.trim_matches('"'))).into();
        let body = body.to_string();
        let length = body.len();
        wait_for("etcd", || {
            let (mut link, mut answer) = (TcpStream::connect((host, 7471)).ok()?, String::new());
            write!(link, "POST /v3/kv/{verb} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}")
                .ok()?;
            link.read_to_string(&mut answer).ok()?;
            answer.contains("revision").then_some(())
        });
    }

    fn wait_for_servers(&self, count: usize) {
        let status = || self.remote.call(&GetStatus {}).ok();
        wait_for("the servers", || status().filter(|it| it.servers.len() == count));
    }

    fn wait_for_warning(&self, text: &str) {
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
fn a_command_submits_its_sweep_again_if_the_ledger_forgets_it() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let run = cluster.start("run scenario.toml --out o");
    cluster.sweep_of(2);
    cluster.down();
    cluster.remove(&["server-1"], "etcd");

    cluster.up(1);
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
    cluster.up(0);
    // Its owner finds that a result has gone, and saves it again.
    let again = cluster.save_seed(2);
    assert_eq!(again.key, twice.key);

    for (index, name) in SERVERS.iter().enumerate() {
        cluster.kill_server(name);
        fs::rename(&used[index], cluster.test_dir.path(name)).unwrap();
        fs::rename(&right[index], &used[index]).unwrap();
        cluster.up(0);
    }
    cluster.assert_every_server_has(&[&before, &again]);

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
    // A server that has started again has every record that the ledger has.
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
fn a_store_of_an_earlier_build_is_taken_and_gets_its_records_at_the_first_start() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    cluster.down();
    for server in SERVERS {
        let path = |name: &str| cluster.test_dir.path(&format!("c/{server}/{name}"));
        _ = fs::remove_dir_all(path("store/records"));
        _ = ["cluster-id", "store/cluster-id"].map(|mark| fs::remove_file(path(mark)));
    }
    cluster.up(0);
    cluster.down();
    cluster.remove(&SERVERS, "etcd");

    cluster.up(0);
    cluster.assert_every_server_has(&[&saved]);
}

#[test]
fn results_of_a_build_without_records_are_taken_in_although_their_ledger_is_lost() {
    const FLOWS: &str = "src,dst,bytes,start_ns\n0,1,300000,0\n";
    let cluster = Cluster::with_workers(0);
    let test_dir = &cluster.test_dir;
    test_dir.write("flows.csv", FLOWS);
    test_dir.call("run scenario.toml --scheme hpcc --seeds 2 --flows flows.csv --out o").exits(0);
    let [saved, simulated] = [1, 2].map(|seed| test_dir.run_folder("o", "hpcc", seed));
    [&saved, &simulated].iter().for_each(|run| run.make_as_before_hashes());
    cluster.call(&format!("save {}", saved.path("").display())).exits(0);
    let saved_key = cluster.runs()[0].key;
    cluster.wait_until_all_hold_everything();
    cluster.down();
    // Server 3 alone has all that a worker and a sweep's command of that build uploaded.
    let scenario = fs::read_to_string(simulated.path("scenario.toml")).unwrap();
    let inputs = [("input-1.csv", Hash::of(FLOWS.as_bytes()).into())];
    let key = Job::key_of("cbf128a656fda743", "hpcc", 2, &scenario, inputs);
    let jobs = vec![JobEntry { key, label: "hpcc".into(), seed: 2, values: Vec::new() }];
    let outline = BatchManifest { name: "a sweep".into(), varied: Vec::new(), jobs };
    fs::remove_file(simulated.path("input-1.csv")).unwrap();
    let mut tar = Command::new("tar");
    tar.arg("c").args(names_in(&simulated.path(""))).current_dir(simulated.path(""));
    let files = [tar.output().unwrap().stdout, serde_json::to_vec(&outline).unwrap()];
    for file in [&files[0], &files[1], FLOWS.as_bytes(), b"another input"] {
        cluster.plant("server-3", file);
    }
    cluster.plant("server-2", &files[0]);
    cluster.make_as_before_records(&SERVERS);
    cluster.remove(&SERVERS, "etcd");

    cluster.up(0);
    assert_eq!(cluster.runs().len(), 2);
    cluster.call(&format!("runs fetch {saved_key} {key} --out back")).exits(0);
    for (seed, run) in [(1, &saved), (2, &simulated)] {
        let back = test_dir.run_folder("back", "hpcc", seed);
        assert_eq!(back.digest(), run.digest());
        assert_eq!(fs::read_to_string(back.path("input-1.csv")).unwrap(), FLOWS);
    }

    // A disk from before the upgrade brings back nothing that has been deleted since.
    let deleted = fs::read(cluster.stored("server-1", saved_key)).unwrap();
    cluster.call(&format!("runs delete {saved_key}")).exits(0);
    cluster.down();
    cluster.remove(&SERVERS, "etcd");
    cluster.make_as_before_records(&SERVERS[..1]);
    cluster.plant("server-1", &deleted);
    cluster.up(0);
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.key)), [key.into()]);
}

#[test]
fn an_earlier_builds_result_that_the_other_stores_lack_is_disputed_unless_their_disks_are_new() {
    for are_disks_new in [false, true] {
        let cluster = Cluster::with_workers(0);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --out local-1").exits(0);
        cluster.test_dir.run_folder("local-1", "hpcc", 1).make_as_before_hashes();
        let run = cluster.save_seed(1);
        cluster.wait_for_every_copy(&run);
        cluster.down();
        cluster.make_as_before_records(&SERVERS);
        cluster.remove(&SERVERS, "etcd");
        if are_disks_new {
            cluster.remove(&SERVERS[..2], "store");
        } else {
            // That is all that a deletion left, if server 3 was away.
            let copies = SERVERS[..2].iter().map(|server| cluster.stored(server, bundle(&run)));
            copies.for_each(|path| fs::remove_file(path).unwrap());
        }

        cluster.up(0);
        if !are_disks_new {
            cluster.assert_disputed(run.key);
            cluster.call("save local-1").exits(0);
        }
        cluster.call(&format!("runs show {}", run.key)).exits(0).prints("finished");
    }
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
fn a_record_that_cannot_be_opened_is_replaced_without_being_set_aside() {
    let cluster = Cluster::with_workers(0);
    cluster.save_seed(1);
    let records = cluster.test_dir.path("c/server-1/store/records");
    let path = wait_for("the record", || {
        let mut paths = fs::read_dir(&records).ok()?.map(|file| file.unwrap().path());
        paths.find(|path| path.extension().is_some_and(|it| it == "result"))
    });
    // Not even root can open a link to itself.
    let link = records.join("link");
    std::os::unix::fs::symlink(&path, &link).unwrap();
    fs::rename(link, &path).unwrap();

    wait_for("a record that can be opened", || fs::read(&path).ok());
    assert!(path.with_extension("damaged").symlink_metadata().is_err());
}

#[test]
fn an_old_record_that_cannot_be_opened_does_not_stop_a_servers_repairs() {
    let cluster = Cluster::with_workers(0);
    let saved = cluster.save_seed(1);
    cluster.wait_for_every_copy(&saved);
    // The ledger does not list it, so the scrub has no copy to write over it.
    let old = cluster.test_dir.path(&format!("c/server-1/store/records/{}.1.result", saved.key));
    fs::create_dir_all(old.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&old, &old).unwrap();

    // A comparison that had begun before may make the first repair.
    for _ in 0..2 {
        fs::remove_file(cluster.stored("server-1", bundle(&saved))).unwrap();
        wait_for("the copy", || cluster.holds("server-1", bundle(&saved)).then_some(()));
    }
}

#[test]
fn a_sound_record_that_an_earlier_build_set_aside_is_put_back() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.save_seed(1);
    cluster.wait_for_every_copy(&run);
    cluster.down();
    for server in SERVERS {
        let records = cluster.test_dir.path(&format!("c/{server}/store/records"));
        for path in fs::read_dir(records).unwrap().map(|file| file.unwrap().path()) {
            if path.extension().is_some_and(|it| it == "result") {
                fs::rename(&path, path.with_extension("damaged")).unwrap();
            }
        }
    }
    cluster.remove(&SERVERS, "etcd");

    cluster.up(0);
    cluster.assert_every_server_has(&[&run]);
}

#[test]
fn a_file_that_the_ledger_does_not_name_is_kept_and_status_says_so() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let unnamed = Hash::of(b"a result");
    fs::write(cluster.stored("server-1", unnamed), "a result").unwrap();
    cluster.age("server-1", unnamed);

    cluster.wait_for_warning("server-1 keeps 1 file that the ledger does not name");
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
struct TeamEtcd(Child);

impl TeamEtcd {
    fn start(test_dir: &TestDir, host: &str) -> Self {
        let (url, mut etcd) = (format!("http://{host}:7471"), Command::new("etcd"));
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", &format!("http://{host}:7472"), "--data-dir", "etcd"]);
        Self(etcd.current_dir(test_dir.path("")).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for TeamEtcd {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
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
fn results_of_a_build_without_records_are_taken_in_although_its_ledger_has_gone_back() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 3);
    let servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.wait_for_servers(3);
    let runs = [1, 2, 3, 4].map(|seed| {
        let out = format!("local-{seed}");
        let run = format!("run scenario.toml --scheme hpcc --seed {seed} --out {out}");
        cluster.test_dir.call(&run).exits(0);
        cluster.test_dir.run_folder(&out, "hpcc", seed).make_as_before_hashes();
        cluster.save_seed(seed)
    });
    runs.iter().for_each(|run| cluster.wait_for_every_copy(run));
    let [unnamed, unfinished, deleted, deleted_by_one] = runs;
    drop((servers, etcd));
    cluster.make_as_before_records(&SERVERS);
    for server in &SERVERS[..2] {
        fs::remove_file(cluster.stored(server, bundle(&deleted))).unwrap();
    }
    fs::remove_file(cluster.stored("server-1", bundle(&deleted_by_one))).unwrap();
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();

    // The backup has a heartbeat of that build, and one of the runs from before it had a result.
    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.put_in_etcd(&host, "live/machine/9", &json!("a machine"));
    let mut record = json!(unfinished);
    (record["state"], record["result"]) = (json!(State::Cancelled), Value::Null);
    cluster.put_in_etcd(&host, &format!("run/{}", unfinished.key), &record);
    let _servers = SERVERS.map(|name| cluster.start_server_with(name, "--trust-this-disk"));
    cluster.wait_for_servers(3);
    for run in [&unnamed, &unfinished] {
        let id = run.key.to_string();
        let find = || cluster.remote.call(&FindRun { key: id.clone() }).ok();
        assert_eq!(
            bundle(&wait_for("its result", || find().filter(|it| it.result.is_some()))),
            bundle(run)
        );
    }
    for run in [deleted, deleted_by_one] {
        let find = || cluster.remote.call(&FindRun { key: run.key.to_string() }).ok();
        assert_eq!(wait_for("its record", find).state, State::Disputed);
    }
}

#[test]
fn a_server_that_is_slow_in_an_upgrade_does_not_end_the_dispute_of_a_deleted_result() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 3);
    let servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.wait_for_servers(3);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --out local-1").exits(0);
    cluster.test_dir.run_folder("local-1", "hpcc", 1).make_as_before_hashes();
    let deleted = cluster.save_seed(1);
    cluster.wait_for_every_copy(&deleted);
    drop((servers, etcd));
    cluster.make_as_before_records(&SERVERS);
    fs::remove_file(cluster.stored("server-1", bundle(&deleted))).unwrap();
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.put_in_etcd(&host, "live/machine/9", &json!("a machine"));

    let start = |name| cluster.start_server_with(name, "--trust-this-disk");
    let (slow, _third) = (start("server-2"), start("server-3"));
    // Both now wait 5 s for the first server. The result must be disputed wherever the pause falls.
    std::thread::sleep(Duration::from_secs(3));
    signal(slow.child.id(), Signal::STOP);
    let _first = start("server-1");
    wait_for("its copy", || cluster.holds("server-1", bundle(&deleted)).then_some(()));
    signal(slow.child.id(), Signal::CONT);
    let mark = cluster.test_dir.path("c/server-2/store/recorded");
    wait_for("its store to be taken in", || mark.exists().then_some(()));
    let find = || cluster.remote.call(&FindRun { key: deleted.key.to_string() }).ok();
    assert_eq!(wait_for("its record", find).state, State::Disputed);
}

#[test]
fn a_waiting_command_does_not_take_an_earlier_submission_in_a_backup_for_its_own() {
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
    again.wait().exits(0).complains("submitted again");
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
    let servers = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    let both = || cluster.remote.call(&GetStatus {}).ok().filter(|it| it.servers.len() == 2);
    wait_for("both servers", both);
    let saved = cluster.save_seed(1);
    drop((servers, etcd));
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();

    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    let _third = cluster.start_server("server-3");
    let client = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    let list = || cluster.remote.wait(client.list(ListRuns { limit: 9, ..ListRuns::default() }));
    wait_for("it to say why it waits", || {
        list().map(|page| page.runs).unwrap_err().message.contains("stores").then_some(())
    });

    let _first = cluster.start_server("server-1");
    assert_eq!(wait_for("an answer", || list().ok()).runs, [saved]);
}

#[test]
fn most_of_five_servers_do_not_deny_what_the_other_two_saved_in_a_teams_etcd() {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 5);
    let start = |number: usize| cluster.start_server(&format!("server-{number}"));
    let servers = [1, 2, 3, 4, 5].map(start);
    cluster.wait_for_servers(5);
    drop(etcd);
    cluster.copy("etcd", "backup");
    let etcd = TeamEtcd::start(&cluster.test_dir, &host);
    cluster.wait_for_servers(5);
    let saved = cluster.save_seed(1);
    wait_for("its record", || {
        let records = fs::read_dir(cluster.test_dir.path("c/server-1/store/records")).ok()?;
        records.flatten().find(|it| it.path().extension().is_some_and(|it| it == "result"))
    });
    drop((servers, etcd));
    // These three are as if they had been down when it was saved.
    cluster.remove(&["server-3", "server-4", "server-5"], "store");
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    cluster.copy("backup", "etcd");

    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    let _others = [3, 4, 5].map(start);
    cluster.assert_cannot_tell(&[2, 3, 4], &saved);

    let _holder = start(1);
    assert_eq!(cluster.run_where("its result", |_| true), saved);
}

#[test]
fn a_deletion_in_a_teams_etcd_takes_the_earlier_result_that_two_unheard_stores_have() {
    assert!((0..5).any(|_| delete_while_two_stores_are_unheard()));
}

/// Returns false if a busy machine made a break of its own, so that the run had to be disputed.
fn delete_while_two_stores_are_unheard() -> bool {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 5);
    let start = |number: usize| cluster.start_server(&format!("server-{number}"));
    let servers = [1, 2, 3, 4, 5].map(start);
    cluster.wait_for_servers(5);
    wait_for("no store to be unheard", || {
        let warnings = cluster.remote.call(&GetStatus {}).ok()?.warnings;
        warnings.iter().all(|it| !it.contains("may lack results")).then_some(())
    });
    let first = cluster.save_seed(1);
    cluster.wait_for_a_record_in("server-1");
    cluster.wait_until_all_hold_everything();
    drop((servers, etcd));
    cluster.remove(&["server-3", "server-4", "server-5"], "store");
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    let others = [3, 4, 5].map(start);
    cluster.wait_for_servers(3);
    let (second, breaks) = (cluster.save_seed(1), breaks_of(&others[0]));
    cluster.call(&format!("runs delete {}", second.key)).exits(0);

    let _holders = [1, 2].map(start);
    cluster.wait_for_servers(5);
    let shown = cluster.call(&format!("runs show {}", first.key));
    if shown.code == Some(3) && (breaks_of(&others[0]) > breaks || is_from_an_absence(&first)) {
        cluster.assert_disputed(first.key);
        return false;
    }
    shown.exits(2).complains("there is no run");
    true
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
        error.message.contains("3 servers' stores").then_some(())
    });
    let _third = start(3);
    wait_for("its confirmation", || cluster.remote.call(&delete).ok());
    assert_eq!(cluster.runs(), []);
}

#[test]
fn an_unmarked_folder_is_not_taken_by_another_cluster_on_the_same_teams_etcd() {
    let (test_dir, [host, other, _]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start(&test_dir, &host);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 2);
    let servers = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    cluster.wait_for_servers(2);
    let saved = cluster.save_seed(1);
    drop(servers);
    cluster.make_as_before_records(&SERVERS[..2]);
    for (dir, flags) in [("teams", format!("--etcd http://{host}:7471")), ("own", String::new())] {
        let setup = format!("cluster setup --servers {other} --dir {dir} {flags}");
        cluster.test_dir.call(&setup).exits(0);
        assert_refused(&cluster.test_dir, dir, "c/server-1", "--trust-this-disk");
    }

    let servers = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    cluster.assert_every_server_has(&[&saved]);

    // Without its ledger, only the operator knows whose the folder is.
    drop((servers, etcd));
    cluster.make_as_before_records(&SERVERS[..2]);
    fs::remove_dir_all(cluster.test_dir.path("etcd")).unwrap();
    let _etcd = TeamEtcd::start(&cluster.test_dir, &host);
    let _server = cluster.start_server_with("server-1", "--trust-this-disk");
    cluster.wait_for_servers(1);
}

/// Relays connections to etcd at `target`, and returns its own address. While `is_stalled`, it passes
/// on nothing that a watch is sent.
fn relay_to_etcd(target: String, is_stalled: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            let (is_stalled, is_watch) = (is_stalled.clone(), AtomicBool::new(false));
            std::thread::spawn(move || {
                let pass_on = |mut from: &TcpStream, mut to: &TcpStream| {
                    let mut bytes = [0; 4096];
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        is_watch.fetch_or(bytes.starts_with(b"POST /v3/watch"), SeqCst);
                        if !is_watch.load(SeqCst) || !is_stalled.load(SeqCst) {
                            _ = to.write_all(&bytes[..count]);
                        }
                    }
                    _ = to.shutdown(Shutdown::Both);
                };
                std::thread::scope(|scope| {
                    scope.spawn(|| pass_on(&far, &near));
                    pass_on(&near, &far);
                });
            });
        }
    });
    own
}

#[test]
fn a_server_whose_watch_lags_admits_no_worker_once_its_build_is_outvoted() {
    let (test_dir, [host, ..]) = (TestDir::new(), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let (etcd, is_stalled) = (format!("{host}:7471"), Arc::new(AtomicBool::new(false)));
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 2);
    let settings = fs::read_to_string(cluster.test_dir.path("c/server-1.toml")).unwrap();
    let relay = relay_to_etcd(etcd.clone(), is_stalled.clone());
    cluster.test_dir.write("c/server-1.toml", settings.replace(&etcd, &relay));
    let _server = cluster.start_server("server-1");
    let join = Join { build: BUILD.into(), status: WorkerStatus::default() };
    wait_for("the server", || cluster.remote.call(&join).ok());

    // This is what a heartbeat of server 2 writes, if that is of another build.
    is_stalled.store(true, SeqCst);
    let prefix = settings.lines().find_map(|line| line.strip_prefix("prefix = ")).unwrap();
    let key = format!("{}live/build/1", prefix.trim_matches('"'));
    let [key, value] = [&*key, r#""other""#].map(|text| BASE64_STANDARD.encode(text));
    let body = json!({"key": key, "value": value}).to_string();
    let (mut link, mut answer) = (TcpStream::connect(&etcd).unwrap(), String::new());
    write!(link, "POST /v3/kv/put HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len())
        .unwrap();
    link.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("revision"), "{answer}");

    let impatient = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    assert_eq!(cluster.remote.wait(impatient.call(&join)).unwrap_err().kind, Kind::Unavailable);
}

#[test]
fn a_server_denies_no_result_from_a_teams_etcd_that_its_watch_does_not_follow() {
    assert_unavailable_from_an_unfollowed_ledger(|_, run| FindRun { key: run.key.to_string() });
}

#[test]
fn a_server_confirms_no_save_in_a_teams_etcd_that_its_watch_does_not_follow() {
    assert_unavailable_from_an_unfollowed_ledger(|_, run| SaveRun {
        owner: run.owner,
        result: run.result.unwrap(),
    });
}

#[test]
fn a_server_opens_no_sweep_in_a_teams_etcd_that_its_watch_does_not_follow() {
    assert_unavailable_from_an_unfollowed_ledger(|cluster, _| {
        let sweep = cluster.remote.call(&FindSweep { id: cluster.sweep_of(1).short() }).unwrap();
        OpenSweep { build: BUILD.into(), sweep }
    });
}

fn assert_unavailable_from_an_unfollowed_ledger<C: Call>(
    request: impl FnOnce(&Cluster, RunRecord) -> C,
) {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let (etcd, is_stalled) = (format!("{host}:7471"), Arc::new(AtomicBool::new(false)));
    let cluster = Cluster::on_teams_etcd(test_dir, &host, 1);
    let settings = fs::read_to_string(cluster.test_dir.path("c/server-1.toml")).unwrap();
    let relay = relay_to_etcd(etcd.clone(), is_stalled.clone());
    cluster.test_dir.write("c/server-1.toml", settings.replace(&etcd, &relay));
    let _server = cluster.start_server("server-1");
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    cluster.wait_for_servers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = cluster.runs().remove(0);
    let request = request(&cluster, run.clone());

    // So a restored etcd looks to a server that has yet to notice that its watch has broken.
    is_stalled.store(true, SeqCst);
    cluster.change_etcd(&host, "deleterange", &format!("run/{}", run.key), json!({}));
    let impatient = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    let error = cluster.remote.wait(impatient.call(&request)).err();
    assert_eq!(error.map(|it| it.kind), Some(Kind::Unavailable));
}

#[test]
fn a_peer_that_has_another_token_is_not_blamed_on_the_caller() {
    let (test_dir, [first, second, host]) = (TestDir::new(), own_addresses());
    let _etcd = TeamEtcd::start(&test_dir, &host);
    let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
    test_dir.call(&format!("cluster setup --servers {first},{second} --dir c {flags}")).exits(0);
    let mut file = ClusterFile::read(&test_dir.path("c/cluster.toml")).unwrap();
    let settings = fs::read_to_string(test_dir.path("c/server-2.toml")).unwrap();
    test_dir.write("c/server-2.toml", settings.replace(&file.token, "another-token-of-its-own"));
    let remote = Remote::open(&test_dir.path("c/cluster.toml")).unwrap();
    let cluster = Cluster { remote, test_dir };
    let _servers: [Running; 2] = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    file.servers.truncate(1);
    let client = Client::new(&file).unwrap().with_retry_timeout(Duration::ZERO);

    // A worker takes a client's error for a wrong scenario, and fails the run for good.
    let (lacking, to) = (Hash::of(b"an input"), cluster.test_dir.path("input"));
    let error = wait_for("server 1 to ask server 2", || {
        let error = cluster.remote.wait(client.download(lacking, &to)).unwrap_err();
        error.message.contains("token").then_some(error)
    });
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
