//! etcd's own data when it is damaged, old or lost, and the ways to go on without a quorum.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::slice;
use std::time::{Duration, Instant};

use fabric_cluster::api::{
    CancelSweep, DeleteRuns, FindRun, FindSweep, GetStatus, Leave, ListRuns, ListSweeps, OpenSweep,
};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, RunRecord, State, WorkerId};
use fabric_study::BUILD;
use rustix::process::Signal;

use super::{Cluster, SERVERS, bundle, signal};
use crate::harness::{Running, wait_for};
use crate::site::Site;

const SECTOR_BYTES: usize = 512;

impl Cluster {
    pub(super) fn start_server_with(&self, name: &str, flag: &str) -> Running {
        self.test_dir.start(&format!("cluster server c/{name}.toml --dir c/{name} {flag}"))
    }

    /// Starts a server that runs these shell commands whenever it starts etcd, before it does.
    fn start_server_after(&self, name: &str, commands: &str, flag: &str) -> Running {
        let etcd = format!("#!/bin/sh\n[ $1 = --version ] || {{ {commands}; }}\n");
        self.test_dir.write("etcd", etcd + "PATH=${PATH#*:} exec etcd \"$@\"");
        fs::set_permissions(self.test_dir.path("etcd"), fs::Permissions::from_mode(0o755)).unwrap();
        self.test_dir.write("wrapper", "PATH=$PWD:$PATH exec \"$@\"");
        self.start_server_likewise(name, flag)
    }

    /// Starts another with the same commands.
    fn start_server_likewise(&self, name: &str, flag: &str) -> Running {
        self.test_dir.start_under(
            "sh wrapper",
            &format!("cluster server c/{name}.toml --dir c/{name} {flag}"),
        )
    }

    /// Restarts server 1, and returns once it has given up its vote. Its etcd waits for a file `go`.
    fn begin_to_rejoin(&self) -> Running {
        self.kill_server("server-1");
        let wait = "touch added; while [ ! -e go ]; do sleep 0.05; done";
        wait_for("the others' quorum", || self.runs_at(1).and(self.runs_at(2)));
        let server = self.start_server_after("server-1", wait, "");
        wait_for("it to be a learner", || self.test_dir.path("added").exists().then_some(()));
        server
    }

    /// Has a run done with this seed, and gives its record.
    fn finish_run(&self, seed: u64) -> RunRecord {
        self.call(&format!("run scenario.toml --scheme hpcc --seed {seed} --out o{seed}")).exits(0);
        self.run_where("its record", |run| run.seed == seed)
    }

    /// Has `confirm` done while server 3 is down. Then server 2 is absent, and the others go on
    /// from before that.
    fn go_back_to_before<T>(&self, confirm: impl FnOnce() -> T) -> (T, [Running; 2]) {
        self.kill_server("server-3");
        self.snapshot("server-1");
        let confirmed = confirm();
        SERVERS[..2].iter().for_each(|server| self.kill_server(server));
        (confirmed, self.go_on_from_the_snapshot())
    }

    fn go_on_from_the_snapshot(&self) -> [Running; 2] {
        self.roll_back("server-1");
        let first = self.start_server_with("server-1", "--last-survivor");
        wait_for("the survivor", || self.runs_at(0));
        let third = self.start_server("server-3");
        wait_for("their quorum", || self.runs_at(0).and(self.runs_at(2)));
        [first, third]
    }

    fn bring_back_server_2(&self, others: [Running; 2], are_ledgers_lost: bool) -> Vec<Running> {
        let servers = if are_ledgers_lost {
            others.into_iter().for_each(kill);
            for server in SERVERS {
                let etcd = self.test_dir.path(&format!("c/{server}/etcd"));
                wait_for("its removal", || fs::remove_dir_all(&etcd).ok());
            }
            Vec::from_iter(SERVERS.map(|name| self.start_server(name)))
        } else {
            Vec::from_iter(others.into_iter().chain([self.start_server("server-2")]))
        };
        wait_for("server 2", || self.runs_at(1));
        servers
    }

    /// Saves the folder `local` while only these two servers are up.
    fn save_on(&self, indices: [usize; 2]) -> [Running; 2] {
        let two = indices.map(|it| self.start_server_with(SERVERS[it], "--trust-this-disk"));
        wait_for("their quorum", || self.runs_at(indices[0]).and(self.runs_at(indices[1])));
        self.call("save local").exits(0);
        two
    }

    /// Has a result saved and deleted while server 2 is unheard, and leaves every server dead.
    /// The folder `snapshot` is then server 1's from before that.
    fn delete_without_server_2(&self) -> Hash {
        self.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        self.kill_all_servers_and_snapshot_the_first();
        let two = self.save_on([0, 2]);
        let run = self.run_where("its record", |_| true).key;
        self.call(&format!("runs delete {run}")).exits(0);
        two.into_iter().for_each(kill);
        run
    }

    /// Starts the first server as the last survivor, and each of the others once the one before answers.
    fn rescue_in_order(&self, indices: [usize; 3]) -> [Running; 3] {
        indices.map(|index| {
            let flag = if index == indices[0] { "--last-survivor" } else { "" };
            let server = self.start_server_with(SERVERS[index], flag);
            wait_for(SERVERS[index], || self.runs_at(index));
            server
        })
    }

    /// Gives servers 1 and 3, which are dead, empty folders and keeps theirs as `old-*`.
    fn give_up_disks_1_and_3(&self) {
        for name in ["server-1", "server-3"] {
            let [folder, old] = ["c/", "old-"].map(|it| self.test_dir.path(&format!("{it}{name}")));
            fs::rename(folder, old).unwrap();
        }
    }

    fn wait_until_no_store_is_unheard(&self) {
        wait_for("no store to be unheard", || {
            let warnings = self.remote.call(&GetStatus {}).ok()?.warnings;
            warnings.iter().all(|it| !it.contains("may lack results")).then_some(())
        });
    }

    /// Saves the folder `local` once servers 1 and 3 have joined with new disks, and leaves every
    /// server dead.
    fn save_on_new_disks(&self) {
        self.give_up_disks_1_and_3();
        let servers = self.rescue_in_order([1, 0, 2]);
        self.wait_until_no_store_is_unheard();
        self.call("save local").exits(0);
        SERVERS.iter().for_each(|name| self.wait_for_a_record_in(name));
        servers.into_iter().for_each(kill);
    }

    pub(super) fn wait_for_a_record_in(&self, name: &str) {
        wait_for("a result's record", || {
            let records = fs::read_dir(self.test_dir.path(&format!("c/{name}/store/records")));
            let mut paths = records.into_iter().flatten().flatten().map(|file| file.path());
            paths.find(|path| path.extension().is_some_and(|it| it == "result"))
        });
    }

    /// The run must be neither denied nor given as an ordinary one, and its result must be whole.
    pub(super) fn assert_disputed(&self, run: Hash) -> RunRecord {
        self.call(&format!("runs show {run}")).exits(3).prints("disputed (it ");
        self.call("runs list --state disputed").exits(0).prints(&run.short());
        assert!(self.runs().iter().all(|it| it.key != run));
        wait_for("a warning", || {
            self.call("runs list").stderr.contains("--state disputed").then_some(())
        });
        _ = fs::remove_dir_all(self.test_dir.path("back"));
        self.call(&format!("runs fetch {run} --out back")).exits(0).complains("is disputed");
        self.remote.call(&FindRun { key: run.to_string() }).unwrap()
    }

    /// Puts the folder `from` in the place of a dead server's.
    fn swap_in(&self, from: &str, name: &str) {
        let folder = self.test_dir.path(&format!("c/{name}"));
        wait_for("its removal", || fs::remove_dir_all(&folder).ok());
        fs::rename(self.test_dir.path(from), folder).unwrap();
    }

    /// Makes the one result in a server's store look as if a clock that is an hour slow had saved it.
    fn backdate_the_result(&self, name: &str) {
        let records = self.test_dir.path(&format!("c/{name}/store/records"));
        let mut paths = fs::read_dir(&records).unwrap().map(|file| file.unwrap().path());
        let path = paths.find(|path| path.extension().is_some_and(|it| it == "result")).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        let mut stored: serde_json::Value =
            serde_json::from_str(text.split_once('\n').unwrap().1).unwrap();
        let mut record: RunRecord = serde_json::from_value(stored["result"].take()).unwrap();
        record.submitted -= Duration::from_secs(3600);
        let json = serde_json::json!({ "result": record }).to_string();
        let file = format!("{}.{}.result", record.key, record.submitted.as_microsecond());
        fs::remove_file(path).unwrap();
        fs::write(records.join(file), format!("{}\n{json}", Hash::of(json.as_bytes()))).unwrap();
    }

    /// Leaves a run in the queue of a cluster that has no workers.
    fn queue_run(&self) {
        let _command = self.start("run scenario.toml --scheme hpcc --out queued");
        self.sweep_of(1);
        self.wait_until_every_log_has_it();
    }

    fn wait_until_every_log_has_it(&self) {
        self.wait_for_marks(&[0, 1, 2]);
    }

    /// Waits until the own marks of these servers are beyond all that is committed now.
    fn wait_for_marks(&self, indices: &[usize]) {
        let mark = |&index: &usize| self.high_water_mark(&format!("c/{}", SERVERS[index]), index);
        // It takes two more marks to be sure that one was read from etcd after now.
        for _ in 0..2 {
            let reached = indices.iter().map(mark).max().unwrap();
            wait_for("marks", || indices.iter().all(|it| mark(it) > reached).then_some(()));
        }
    }

    /// The runs that one server lists, if it answers.
    fn runs_at(&self, index: usize) -> Option<Vec<RunRecord>> {
        let page = self.client_of(index);
        let page = self.remote.wait(page.list(ListRuns { limit: 99, ..ListRuns::default() }));
        page.ok().map(|page| page.runs)
    }

    fn client_of(&self, index: usize) -> Client {
        let all = ClusterFile::read(&self.test_dir.path("c/cluster.toml")).unwrap();
        let one = ClusterFile { servers: vec![all.servers[index].clone()], ..all };
        Client::new(&one).unwrap().with_retry_timeout(Duration::ZERO)
    }

    fn wait_until_it_says(&self, index: usize, text: &str) {
        let client = self.client_of(index);
        wait_for(text, || {
            let error = self.remote.wait(client.call(&GetStatus {})).expect_err("it answers");
            error.message.contains(text).then_some(())
        });
    }

    /// The first answer of each server must have exactly these seeds, in this state.
    fn assert_all_list(&self, seeds: &[u64], state: State) {
        for (index, name) in SERVERS.iter().enumerate() {
            let mut runs = wait_for(name, || self.runs_at(index));
            runs.sort_by_key(|run| run.seed);
            let found = Vec::from_iter(runs.iter().map(|run| (run.seed, run.state)));
            assert_eq!(found, Vec::from_iter(seeds.iter().map(|&it| (it, state))), "at {name}");
        }
    }

    fn database(&self, name: &str) -> PathBuf {
        self.test_dir.path(&format!("c/{name}/etcd/data/member/snap/db"))
    }

    fn first_segment(&self, name: &str) -> PathBuf {
        let log = format!("c/{name}/etcd/data/member/wal");
        self.test_dir.path(&log).join("0000000000000000-0000000000000000.wal")
    }

    fn wait_until_database_has(&self, name: &str, text: &str) {
        let has_it =
            || !places(&fs::read(self.database(name)).unwrap_or_default(), text).is_empty();
        wait_for(text, || has_it().then_some(()));
    }

    /// Changes one bit, so that the run with seed 7 seems to have seed 3. Stale pages have it too.
    fn change_a_seed(&self, name: &str) {
        let (path, seed) = (self.database(name), r#""seed":7"#);
        let (file, bytes) = (File::options().write(true).open(&path).unwrap(), fs::read(path));
        for place in places(&bytes.unwrap(), seed) {
            file.write_all_at(b"3", (place + seed.len() - 1) as u64).unwrap();
        }
    }

    /// Zeroes the sector of a server's log in which `run` first appears.
    fn zero_a_sector(&self, name: &str, run: &RunRecord) {
        let mut log = fs::read(self.first_segment(name)).unwrap();
        let place = places(&log[..1 << 20], &run.key.to_string())[0];
        log[place - place % SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        fs::write(self.first_segment(name), log).unwrap();
    }

    /// After its first snapshot, at 5,000 entries, etcd sends a new member its database, and not its log.
    fn write_until_members_are_sent_the_database(&self) {
        // There is no such worker, but each attempt to revoke its lease is an entry.
        let leave = Leave { worker: WorkerId(1) };
        std::thread::scope(|scope| {
            for _ in 0..52 {
                scope.spawn(|| (0..100).for_each(|_| _ = self.remote.call(&leave)));
            }
        });
        for (index, name) in SERVERS.iter().enumerate() {
            let mark = || self.high_water_mark(&format!("c/{name}"), index);
            wait_for("a long log", || (mark() > 5100).then_some(()));
        }
    }

    /// Changes one bit of its key. A deletion is a revision that ends in `t`, a tag, a length and the key.
    fn change_the_deletion_of(&self, name: &str, run: &RunRecord) {
        let (path, key) = (self.database(name), format!("run/{}", run.key));
        let file = File::options().write(true).open(&path).unwrap();
        let bytes = fs::read(path).unwrap();
        for end in places(&bytes, &key).into_iter().map(|place| place + key.len()) {
            let is_start =
                |length: usize| bytes[..end - length].ends_with(&[b't', 10, length as u8]);
            if (key.len()..128).any(is_start) {
                file.write_all_at(&[bytes[end - 1] ^ 1], end as u64 - 1).unwrap();
            }
        }
    }

    /// The first answer of each server must be that there is no such run.
    fn assert_none_has(&self, run: &RunRecord) {
        for (index, name) in SERVERS.iter().enumerate() {
            let (client, find) = (self.client_of(index), FindRun { key: run.key.to_string() });
            wait_for(name, || {
                let error = self.remote.wait(client.call(&find)).expect_err("it is back");
                error.message.contains("there is no run").then_some(())
            });
        }
    }

    /// Every answer of these servers about `run` must be that they cannot tell.
    pub(super) fn assert_cannot_tell(&self, indices: &[usize], run: &RunRecord) {
        for client in indices.iter().map(|&index| self.client_of(index)) {
            wait_for("an answer", || {
                let find = self.remote.wait(client.call(&FindRun { key: run.key.short() }));
                let read = self.remote.wait(client.read(&[run.key]));
                let errors = [find.unwrap_err(), read.unwrap_err()];
                assert!(errors.iter().all(|it| it.kind == Kind::Unavailable), "{errors:?}");
                errors.iter().all(|it| it.message.contains("cannot tell")).then_some(())
            });
        }
    }

    /// Leaves JSON alone in every value, as builds from before the checksums did.
    fn blank_out_checksums(&self, name: &str) {
        let mut database = fs::read(self.database(name)).unwrap();
        for place in places(&database, "\n") {
            let checksum = database.get_mut(place + 1..place + 9);
            if checksum.is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit)) {
                database[place..place + 9].fill(b' ');
            }
        }
        fs::write(self.database(name), database).unwrap();
    }

    fn kill_all_servers(&self) {
        SERVERS.iter().for_each(|server| self.kill_server(server));
    }

    /// Whether no deletion was made while a store was unheard. A dead server's becomes unheard if the
    /// other two lose their quorum for a while, as during a slow snapshot. A deletion then rightly
    /// disputes later results, so a test of an ordinary one must set its cluster up again.
    fn are_deletions_ordinary(&self) -> bool {
        let records = |name| fs::read_dir(self.test_dir.path(&format!("c/{name}/store/records")));
        let files = SERVERS.into_iter().flat_map(records).flatten().flatten();
        files.flat_map(|it| fs::read_to_string(it.path())).all(|it| !it.contains("\"unheard\""))
    }

    /// A server that ran on after the snapshot would know that it is old, and would rightly refuse it.
    fn kill_all_servers_and_snapshot_the_first(&self) {
        self.kill_all_servers();
        self.copy("c/server-1", "snapshot");
    }

    /// Gives up every disk but that of server 1, which is down.
    fn rescue_server_1(&self) -> [Running; 3] {
        SERVERS[1..].iter().for_each(|server| self.wipe(server));
        let survivor = self.start_server_with("server-1", "--last-survivor");
        wait_for("the survivor", || self.runs_at(0));
        [survivor, self.start_server("server-2"), self.start_server("server-3")]
    }
}

fn places(bytes: &[u8], text: &str) -> Vec<usize> {
    let windows = bytes.windows(text.len()).enumerate();
    windows.filter(|(_, window)| *window == text.as_bytes()).map(|(place, _)| place).collect()
}

/// How often a server has lost sight of the ledger, as it does if a busy machine holds etcd up for 4 s.
/// The ledger may then have gone back, so a deletion from before that proves nothing.
pub(super) fn breaks_of(server: &Running) -> usize {
    server.complained().matches("lost sight of the ledger").count()
}

/// Whether a store was unheard when the record was made, as one can be after such a break.
pub(super) fn is_from_an_absence(record: &RunRecord) -> bool {
    !serde_json::to_value(record).unwrap()["absence"].is_null()
}

fn kill(mut server: Running) {
    server.child.kill().unwrap();
    server.wait();
}

#[test]
fn last_survivor_is_refused_while_the_others_have_a_quorum_or_a_longer_log() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.finish_run(7);
    let rescue = || {
        let mut server = cluster.start_server_with("server-3", "--last-survivor");
        wait_for("a refusal", || {
            assert!(cluster.runs_at(2).is_none(), "it went on alone");
            server.child.try_wait().unwrap()
        });
        server.wait()
    };
    rescue().exits(2).complains("--last-survivor is refused");

    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    let _first = cluster.start_server("server-1");
    cluster.wait_until_it_says(0, "must answer");
    rescue().exits(2).complains("server-1 has a longer log");

    let _others = ["server-2", "server-3"].map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn a_good_disk_brings_back_what_two_trusted_disks_had_forgotten_and_keeps_its_log() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    let longest_log = fs::read(cluster.first_segment("server-2")).unwrap();
    let _trusted =
        ["server-1", "server-3"].map(|name| cluster.start_server_with(name, "--trust-this-disk"));
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));

    let _good = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[1], State::Finished);
    let aside = cluster.first_segment("server-2").to_str().unwrap().replace("/data/", "/aside/");
    assert!(fs::read(aside).unwrap() == longest_log);
}

/// Has servers 1 and 2 save a result, and returns them. The snapshot of server 1 is from before.
fn save_without_server_3(cluster: &Cluster) -> [Running; 2] {
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    // Their logs go through several terms that the snapshot does not know of.
    (0..2).for_each(|_| cluster.save_on([0, 1]).into_iter().for_each(kill));
    let two = cluster.save_on([0, 1]);
    (0..3).for_each(|_| cluster.wait_for_marks(&[0, 1]));
    two
}

/// Has servers 1 and 3 go on from the snapshot and queue a run, and returns them.
fn queue_without_server_2(cluster: &Cluster) -> [Running; 2] {
    cluster.swap_in("snapshot", "server-1");
    let two = [0, 2].map(|index| cluster.start_server_with(SERVERS[index], "--trust-this-disk"));
    queue_on(cluster, two)
}

/// As [`queue_without_server_2`], but their term is not raised, as with an earlier build or a clock
/// that is behind. So server 2's history has the later term.
fn queue_in_an_earlier_term(cluster: &Cluster) -> [Running; 2] {
    cluster.swap_in("snapshot", "server-1");
    let logs = ["server-1", "server-3"].map(|name| format!("c/{name}/etcd/data/member/wal"));
    logs.iter().for_each(|log| cluster.copy(log, &format!("{log}.before")));
    let put_back = r#"for flag; do case $flag in --data-dir=*) log=${flag#*=}/member/wal;; esac; done
        [ ! -e "$log.before" ] || { rm -r "$log" && mv "$log.before" "$log"; }"#;
    let first = cluster.start_server_after("server-1", put_back, "--trust-this-disk");
    let third = cluster.start_server_likewise("server-3", "--trust-this-disk");
    let is_back = |log: &String| !cluster.test_dir.path(&format!("{log}.before")).exists();
    wait_for("their logs to be put back", || logs.iter().all(is_back).then_some(()));
    queue_on(cluster, [first, third])
}

fn queue_on(cluster: &Cluster, two: [Running; 2]) -> [Running; 2] {
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));
    let _command = cluster.start("run scenario.toml --scheme hpcc --seed 7 --out queued");
    cluster.sweep_of(1);
    cluster.wait_for_marks(&[0, 2]);
    two
}

fn assert_all_have_both_histories(cluster: &Cluster) {
    wait_for("server 2", || cluster.runs_at(1));
    for (index, name) in SERVERS.iter().enumerate() {
        let runs = wait_for(name, || cluster.runs_at(index));
        let mut found = Vec::from_iter(runs.iter().map(|run| (run.seed, run.state)));
        found.sort();
        assert_eq!(found, [(6, State::Finished), (7, State::Queued)], "at {name}");
    }
}

#[test]
fn servers_that_went_on_from_an_old_disk_go_on_after_a_loss_of_power_beside_the_absent_one() {
    lose_power_after(queue_without_server_2);
}

#[test]
fn servers_that_went_on_from_an_old_disk_go_on_after_a_loss_of_power_beside_a_later_term() {
    lose_power_after(queue_in_an_earlier_term);
}

fn lose_power_after(queue: fn(&Cluster) -> [Running; 2]) {
    let cluster = Cluster::with_workers(0);
    save_without_server_3(&cluster).into_iter().for_each(kill);
    queue(&cluster).into_iter().for_each(kill);

    // With one log of each history, nothing says which is to go on.
    let _second = cluster.start_server_with("server-2", "--trust-this-disk");
    let _third = cluster.start_server("server-3");
    cluster.wait_until_it_says(1, "the log of server-3 has another history");

    let _first = cluster.start_server("server-1");
    assert_all_have_both_histories(&cluster);
}

#[test]
fn a_server_that_wakes_with_another_history_does_not_stop_those_that_went_on_from_an_old_disk() {
    wake_server_2_after(queue_without_server_2);
}

#[test]
fn a_server_that_wakes_with_a_later_term_does_not_stop_those_that_went_on_from_an_old_disk() {
    wake_server_2_after(queue_in_an_earlier_term);
}

fn wake_server_2_after(queue: fn(&Cluster) -> [Running; 2]) {
    let cluster = Cluster::with_workers(0);
    let [first, _second] = save_without_server_3(&cluster);
    let second = wait_for("server 2", || {
        let servers = cluster.remote.call(&GetStatus {}).ok()?.servers;
        servers.into_iter().find(|server| server.name == "server-2")
    });
    let pids = [second.pid, second.etcd_pid.unwrap()];
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    kill(first);
    let [first, _third] = queue(&cluster);

    kill(first);
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let _first = cluster.start_server("server-1");
    assert_all_have_both_histories(&cluster);
}

/// Each adds to the log of the history in which it is saved.
const MANY_RUNS: usize = 90;

/// Pauses server 2, whose history is by far the longer, and has the others go on from an old disk.
/// Server 3 leads if it can, since server 1 is slow to stand. It gives server 2's processes, and
/// the others.
fn go_on_beside_a_longer_history(cluster: &Cluster) -> ([u32; 2], [Running; 2]) {
    let run = format!("run scenario.toml --scheme hpcc --seeds {MANY_RUNS} --out local");
    cluster.test_dir.call(&run).exits(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.call("save local").exits(0);
    cluster.wait_for_marks(&[0, 1]);
    let second = cluster.server("server 2", |server| server.name == "server-2");
    let pids = [second.pid, second.etcd_pid.unwrap()];
    cluster.kill_server("server-1");
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));

    cluster.swap_in("snapshot", "server-1");
    let slow = "export ETCD_ELECTION_TIMEOUT=10000";
    let first = cluster.start_server_after("server-1", slow, "--trust-this-disk");
    let third = cluster.start_server_with("server-3", "--trust-this-disk");
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));
    cluster.wait_for_marks(&[0, 2]);
    (pids, [first, third])
}

fn etcd_pid_of(cluster: &Cluster, index: usize, server: &Running) -> u32 {
    wait_for(SERVERS[index], || {
        let client = cluster.client_of(index);
        let servers = cluster.remote.wait(client.call(&GetStatus {})).ok()?.servers;
        servers.into_iter().find(|it| it.pid == server.child.id())?.etcd_pid
    })
}

/// It is given server 2's processes.
fn wake_until_it_ends_or_goes_on(cluster: &Cluster, second: [u32; 2]) {
    let mark = || cluster.high_water_mark("c/server-2", 1);
    let paused_at = mark();
    second.iter().for_each(|&pid| signal(pid, Signal::CONT));
    // If both histories were in the same term, Raft would append the one to the other.
    wait_for("server 2 to end its etcd, or to go on", || {
        let status = cluster.remote.wait(cluster.client_of(1).call(&GetStatus {}));
        let has_ended = status.is_err_and(|error| error.message.contains("has another history"));
        (has_ended || mark() > paused_at + 20).then_some(())
    });
}

fn wait_until_all_list_the_many_runs(cluster: &Cluster) {
    for (index, name) in SERVERS.iter().enumerate().rev() {
        wait_for(name, || cluster.runs_at(index).filter(|runs| runs.len() == MANY_RUNS));
    }
}

#[test]
fn the_marks_of_another_history_do_not_make_a_server_that_was_down_look_old() {
    let cluster = Cluster::with_workers(0);
    let (second, [first, _third]) = go_on_beside_a_longer_history(&cluster);
    kill(first);
    wake_until_it_ends_or_goes_on(&cluster, second);

    let _first = cluster.start_server("server-1");
    wait_until_all_list_the_many_runs(&cluster);
}

#[test]
fn a_server_keeps_its_vote_if_one_of_another_history_wakes_while_it_looks_for_a_quorum() {
    let cluster = Cluster::with_workers(0);
    let (second, [first, third]) = go_on_beside_a_longer_history(&cluster);
    let third = etcd_pid_of(&cluster, 2, &third);
    // A member that is paused does not learn that it has lost its quorum.
    signal(third, Signal::STOP);
    kill(first);
    let _first = cluster.start_server("server-1");
    cluster.wait_until_it_says(0, "server-2 must answer");

    // Any moment must do. This one is after the second for which server 1 asks its peers again,
    // and within the second for which it then looks for a quorum.
    std::thread::sleep(Duration::from_millis(1500));
    second.iter().chain([&third]).for_each(|&pid| signal(pid, Signal::CONT));
    wait_until_all_list_the_many_runs(&cluster);
}

#[test]
fn a_server_keeps_its_vote_if_a_member_of_another_history_wakes_without_its_server() {
    let cluster = Cluster::with_workers(0);
    let ([second, its_member], [first, _third]) = go_on_beside_a_longer_history(&cluster);
    kill(first);
    signal(its_member, Signal::CONT);
    let _first = cluster.start_server("server-1");
    let began = Instant::now();
    wait_for("server 1 to see the false quorum", || {
        let status = cluster.remote.wait(cluster.client_of(0).call(&GetStatus {}));
        let has_seen = status.expect_err("it has rejoined").message.contains("another history");
        // There is none if the new log has grown as long as the other, as it may on a busy machine.
        (has_seen || began.elapsed() > Duration::from_secs(60)).then_some(())
    });

    signal(second, Signal::CONT);
    wait_until_all_list_the_many_runs(&cluster);
}

#[test]
fn a_leader_that_wakes_with_another_history_does_not_append_it_to_that_of_an_old_disk() {
    let cluster = Cluster::with_workers(0);
    let run = format!("run scenario.toml --scheme dcqcn --seeds {MANY_RUNS} --out local");
    cluster.test_dir.call(&run).exits(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    // Each history has one election, and server 2 wins the first.
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    let slow = "export ETCD_ELECTION_TIMEOUT=10000";
    let first = cluster.start_server_after("server-1", slow, "--trust-this-disk");
    let second = cluster.start_server_with("server-2", "--trust-this-disk");
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(1)));
    cluster.call("save local").exits(0);
    cluster.wait_for_marks(&[0, 1]);
    let pids = [second.child.id(), etcd_pid_of(&cluster, 1, &second)];
    kill(first);
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let [first, _third] = queue_without_server_2(&cluster);

    kill(first);
    wake_until_it_ends_or_goes_on(&cluster, pids);
    let _first = cluster.start_server("server-1");
    for (index, name) in SERVERS.iter().enumerate().rev() {
        let is_saved = |run: &&RunRecord| run.state == State::Finished;
        let has_all = |runs: &Vec<RunRecord>| runs.iter().filter(is_saved).count() == MANY_RUNS;
        let runs = wait_for(name, || cluster.runs_at(index).filter(has_all));
        assert_eq!(runs.len(), MANY_RUNS + 1, "{name} has lost the queued run");
    }
}

#[test]
fn a_trusted_old_disk_that_has_no_quorum_yet_gives_way_to_the_good_one_that_returns() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    let command = cluster.start("run scenario.toml --scheme hpcc --out queued");
    cluster.sweep_of(1);
    kill(command);
    cluster.wait_for_marks(&[0, 1]);
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    cluster.swap_in("snapshot", "server-1");
    let _third = cluster.start_server("server-3");
    let _first = cluster.start_server_after("server-1", "touch started", "--trust-this-disk");
    wait_for("its etcd", || cluster.test_dir.path("started").exists().then_some(()));

    let _second = cluster.start_slow_server("server-2");
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn servers_that_go_on_from_an_old_disk_deny_no_result_until_the_absent_one_is_back() {
    for flag in ["--trust-this-disk", "--last-survivor"] {
        let cluster = Cluster::with_workers(1);
        cluster.kill_server("server-3");
        cluster.snapshot("server-1");
        let confirmed = cluster.finish_run(7);
        SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
        cluster.roll_back("server-1");
        let first = cluster.start_server_with("server-1", flag);
        let _third = if flag == "--last-survivor" {
            wait_for("the survivor", || cluster.runs_at(0));
            cluster.start_server("server-3")
        } else {
            cluster.start_server_with("server-3", flag)
        };
        wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));
        cluster.assert_cannot_tell(&[0, 2], &confirmed);
        cluster.call("runs list").exits(0).complains("and deletions until server-2");

        // All else goes on, and what is deleted meanwhile is known to be gone.
        let deleted = cluster.finish_run(8);
        cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
        cluster.call(&format!("runs show {}", deleted.key)).exits(2).complains("there is no run");

        let _good = cluster.start_server("server-2");
        wait_for("server 2", || cluster.runs_at(1));
        cluster.assert_all_list(&[7], State::Finished);
        let mut never_run = deleted;
        never_run.key = Hash::of(b"never run");
        cluster.assert_none_has(&never_run);
        kill(first);
    }
}

#[test]
fn a_run_that_is_done_again_and_deleted_does_not_come_back_with_an_unheard_store() {
    let ends_in_a_denial = |are_ledgers_lost: bool| {
        let cluster = Cluster::with_workers(1);
        let (first, servers) =
            cluster.go_back_to_before(|| [7, 8, 9].map(|it| cluster.finish_run(it)));
        let redo = |seed: u64| {
            _ = fs::remove_dir_all(cluster.test_dir.path(&format!("o{seed}")));
            cluster.finish_run(seed)
        };
        let ([deleted, other], breaks) = ([7, 8].map(redo), breaks_of(&servers[0]));
        cluster.call(&format!("runs delete {} {}", deleted.key, other.key)).exits(0);
        let kept = redo(8);
        let servers = cluster.bring_back_server_2(servers, are_ledgers_lost);
        cluster.assert_all_list(&[8, 9], State::Finished);
        let is_kept = || cluster.remote.call(&FindRun { key: deleted.key.to_string() }).is_ok();
        let has_stalled = breaks_of(&servers[0]) > breaks || is_from_an_absence(&first[0]);
        let is_disputed = are_ledgers_lost || (has_stalled && is_kept());
        if is_disputed {
            cluster.assert_disputed(deleted.key);
            cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
        }
        cluster.assert_none_has(&deleted);
        assert_eq!(cluster.run_where("its record", |run| run.seed == 8).submitted, kept.submitted);
        !is_disputed
    };
    // A round with a break of its own does not show that a deletion is ever proved to be the later.
    assert!((0..5).any(|_| ends_in_a_denial(false)));
    ends_in_a_denial(true);
}

#[test]
fn a_deletion_disputes_a_newer_result_of_its_run_that_an_unheard_store_got_during_an_absence() {
    let cluster = Cluster::with_workers(1);
    let first = cluster.finish_run(7);
    cluster.wait_until_every_log_has_it();
    cluster.snapshot("server-1");
    cluster.kill_all_servers();
    let two = [0, 1].map(|index| cluster.start_server_with(SERVERS[index], "--trust-this-disk"));
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(1)));
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
    cluster.call("run scenario.toml --scheme hpcc --seed 7 --out again").exits(0);
    two.into_iter().for_each(kill);
    let servers = cluster.go_on_from_the_snapshot();
    cluster.call(&format!("runs delete {}", first.key)).exits(0);

    let _servers = cluster.bring_back_server_2(servers, false);
    cluster.assert_all_list(&[], State::Finished);
    let disputed = cluster.assert_disputed(first.key);

    // Asking for it again takes that result back, and simulates nothing.
    cluster.call("run scenario.toml --scheme hpcc --seed 7 --out last").exits(0);
    cluster.assert_all_list(&[7], State::Finished);
    assert_eq!(cluster.runs()[0].attempts, disputed.attempts);
}

#[test]
fn a_deletion_spares_a_result_that_other_servers_saved_after_it_whatever_their_clocks_say() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_log_has_it();
    let run = cluster.delete_without_server_2();

    // Neither of the next two has heard of the deletion.
    cluster.swap_in("snapshot", "server-1");
    cluster.save_on([0, 1]).into_iter().for_each(kill);
    SERVERS[..2].iter().for_each(|server| cluster.backdate_the_result(server));

    let _servers = cluster.rescue_in_order([2, 1, 0]);
    cluster.assert_disputed(run);
}

#[test]
fn a_deletion_on_a_disk_that_was_given_up_spares_a_result_that_has_been_saved_since() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_log_has_it();
    let run = cluster.delete_without_server_2();
    cluster.save_on_new_disks();

    cluster.swap_in("old-server-3", "server-3");
    let _servers = cluster.rescue_in_order([2, 1, 0]);
    cluster.assert_disputed(run);
}

#[test]
fn disks_that_were_given_up_and_put_back_remove_no_result_that_was_saved_in_between() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_log_has_it();
    let run = cluster.delete_without_server_2();
    cluster.save_on_new_disks();
    ["server-1", "server-3"].iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    let lose_every_ledger = |servers: [Running; 3]| {
        servers.into_iter().for_each(kill);
        for server in SERVERS {
            let etcd = cluster.test_dir.path(&format!("c/{server}/etcd"));
            wait_for("its removal", || fs::remove_dir_all(&etcd).ok());
        }
        let servers = SERVERS.map(|name| cluster.start_server(name));
        (0..3).for_each(|index| _ = wait_for(SERVERS[index], || cluster.runs_at(index)));
        servers
    };

    let servers = cluster.rescue_in_order([2, 0, 1]);
    cluster.assert_disputed(run);
    let servers = lose_every_ledger(servers);
    cluster.assert_disputed(run);

    cluster.call("save local").exits(0);
    cluster.assert_all_list(&[6], State::Finished);
    let _servers = lose_every_ledger(servers);
    cluster.assert_all_list(&[6], State::Finished);
    assert!(!cluster.call("runs list").exits(0).stderr.contains("disputed"));
}

#[test]
fn a_deleted_run_is_not_served_again_after_a_break_whichever_ledger_the_cluster_goes_on_from() {
    for order in [[1, 0, 2], [0, 2, 1]] {
        let cluster = Cluster::with_workers(0);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        cluster.wait_until_every_log_has_it();
        cluster.kill_all_servers_and_snapshot_the_first();
        cluster.save_on([0, 1]).into_iter().for_each(kill);
        cluster.swap_in("snapshot", "server-1");
        let two = cluster.save_on([0, 2]);
        let run = cluster.run_where("its record", |_| true).key;
        cluster.call(&format!("runs delete {run}")).exits(0);
        two.into_iter().for_each(kill);

        let _servers = cluster.rescue_in_order(order);
        cluster.assert_all_list(&[], State::Finished);
        let disputed = cluster.assert_disputed(run);
        let copies = || SERVERS.iter().filter(|it| cluster.holds(it, bundle(&disputed))).count();
        wait_for("every copy", || (copies() == 3).then_some(()));
        SERVERS.iter().for_each(|server| cluster.age(server, bundle(&disputed)));
        cluster.call(&format!("runs delete {run}")).exits(0);
        cluster.assert_none_has(&disputed);
        wait_for("its removal", || (copies() == 0).then_some(()));
    }
}

#[test]
fn two_of_five_servers_delete_nothing_since_the_other_three_may_be_saving_it_again() {
    let cluster = Cluster::new("--servers 5 --workers 0 --as-separate-machines");
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.call("save local").exits(0);
    let (saved, delete) = (cluster.runs().remove(0), DeleteRuns::of(&cluster.runs()));
    cluster.wait_until_all_hold_everything();
    cluster.wait_for_a_record_in("server-1");
    (1..=5).for_each(|number| cluster.kill_server(&format!("server-{number}")));
    let _first = cluster.start_server_with("server-1", "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(0));
    let _second = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    wait_for("a refusal", || {
        let error = cluster.remote.wait(cluster.client_of(0).call(&delete)).unwrap_err();
        error.message.contains("until most servers have joined").then_some(())
    });
    cluster.call(&format!("runs fetch {} --out back", saved.key)).exits(0);

    let _third = cluster.start_server("server-3");
    wait_for("its confirmation", || cluster.remote.call(&delete).ok());
    cluster.assert_all_list(&[], State::Finished);
}

#[test]
fn an_unheard_stores_deletion_spares_a_result_that_has_since_been_saved_or_asked_for_again() {
    for are_ledgers_lost in [false, true] {
        let (cluster, deleted, servers) = wait_for("an ordinary deletion", || {
            let cluster = Cluster::with_workers(1);
            cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
            cluster.call("save local").exits(0);
            let [_, deleted] = [7, 8].map(|seed| cluster.finish_run(seed));
            cluster.wait_until_every_log_has_it();
            let delete = DeleteRuns::of(&cluster.runs());
            let (is_ordinary, servers) = cluster.go_back_to_before(|| {
                wait_for("the deletion", || cluster.remote.call(&delete).ok());
                cluster.are_deletions_ordinary()
            });
            is_ordinary.then_some((cluster, deleted, servers))
        });
        cluster.call("save local").exits(0);
        cluster.call("run scenario.toml --scheme hpcc --seed 7 --out again").exits(0);

        let _servers = cluster.bring_back_server_2(servers, are_ledgers_lost);
        cluster.assert_all_list(&[6, 7], State::Finished);
        cluster.assert_none_has(&deleted);
        let kept = Vec::from_iter(cluster.runs().iter().map(|run| run.key.short())).join(" ");
        cluster.call(&format!("runs fetch {kept} --out back")).exits(0);
    }
}

#[test]
fn an_unheard_stores_deletion_of_a_queued_run_spares_the_result_that_it_has_got_since() {
    for are_ledgers_lost in [false, true] {
        let cluster = Cluster::with_workers(0);
        cluster.queue_run();
        let sweep = cluster.sweep_of(1);
        let (_, servers) = cluster.go_back_to_before(|| {
            wait_for("its end", || cluster.remote.call(&CancelSweep { sweep }).ok());
            cluster.call(&format!("runs delete --sweep {sweep}")).exits(0);
        });
        let _worker = cluster.start("cluster worker --threads 1 --scratch c");
        cluster.call(&format!("sweeps attach {sweep}")).exits(0);
        let run = cluster.run_where("its result", |run| run.result.is_some()).key;

        let _servers = cluster.bring_back_server_2(servers, are_ledgers_lost);
        cluster.assert_all_list(&[1], State::Finished);
        cluster.call(&format!("runs fetch {run} --out back")).exits(0);
    }
}

#[test]
fn a_disk_that_was_given_up_deletes_nothing_that_was_asked_for_again_after_its_replacement() {
    for is_survivor_first in [true, false] {
        let cluster = Cluster::with_workers(1);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        cluster.call("save local").exits(0);
        let [_, deleted] = [7, 8].map(|seed| cluster.finish_run(seed));
        cluster.wait_until_all_hold_everything();
        cluster.wait_until_every_log_has_it();
        let delete = DeleteRuns::of(&cluster.runs());
        cluster.kill_all_servers();
        cluster.copy("c/server-2", "backup");
        cluster.up(1);
        cluster.wait_until_no_store_is_unheard();
        wait_for("the deletion", || cluster.remote.wait(cluster.client_of(2).call(&delete)).ok());
        cluster.kill_all_servers();
        cluster.swap_in("backup", "server-2");
        cluster.give_up_disks_1_and_3();

        // New stores that answer the survivor at once are never unheard.
        let [second, first, third] = if is_survivor_first {
            cluster.rescue_in_order([1, 0, 2])
        } else {
            let [first, third] = [0, 2].map(|index| cluster.start_server(SERVERS[index]));
            [0, 2].into_iter().for_each(|index| cluster.wait_until_it_says(index, "quorum"));
            [cluster.start_server_with("server-2", "--last-survivor"), first, third]
        };
        cluster.assert_all_list(&[6, 7, 8], State::Finished);
        cluster.wait_until_no_store_is_unheard();
        cluster.call("save local").exits(0);
        cluster.call("run scenario.toml --scheme hpcc --seed 7 --out again").exits(0);

        kill(third);
        cluster.swap_in("old-server-3", "server-3");
        let _servers = [first, second, cluster.start_server("server-3")];
        wait_for("server 3", || cluster.runs_at(2));
        cluster.assert_all_list(&[6, 7], State::Finished);
        cluster.assert_none_has(&deleted);
        let kept = Vec::from_iter(cluster.runs().iter().map(|run| run.key.short())).join(" ");
        cluster.call(&format!("runs fetch {kept} --out back")).exits(0);
    }
}

#[test]
fn a_later_disk_deletes_nothing_that_was_saved_again_after_every_server_was_restored() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.call("save local").exits(0);
    let first = cluster.run_where("its record", |_| true);
    cluster.wait_until_all_hold_everything();
    cluster.kill_all_servers();
    SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
    cluster.up(0);
    // The deletion must name the backup's record too.
    cluster.call("save local").exits(0);
    cluster.wait_until_no_store_is_unheard();
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
    let name = format!("{}.{}.deleted", first.key, first.submitted.as_microsecond());
    let deletion = cluster.test_dir.path("c/server-2/store/records").join(name);
    wait_for("its record", || deletion.exists().then_some(()));
    cluster.kill_all_servers();
    cluster.copy("c/server-2", "later");

    // No server can tell this from a loss of power.
    SERVERS.iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    cluster.up(0);
    cluster.call("save local").exits(0);
    cluster.kill_server("server-2");
    cluster.swap_in("later", "server-2");
    let _later = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[6], State::Finished);
    assert_eq!(cluster.runs()[0].submitted, first.submitted);
    cluster.call(&format!("runs fetch {} --out back", first.key)).exits(0);
}

#[test]
fn a_later_disk_deletes_a_restored_sweep_unless_it_has_been_submitted_again() {
    for is_submitted_again in [true, false] {
        let cluster = Cluster::with_workers(1);
        let submit = |out: &str| {
            cluster.call(&format!("run scenario.toml --scheme hpcc --out {out}")).exits(0);
        };
        let sweeps = || {
            let list = ListSweeps { limit: 9 };
            let listed =
                wait_for("server 2", || cluster.remote.wait(cluster.client_of(1).call(&list)).ok());
            Vec::from_iter(listed.into_iter().map(|it| it.sweep))
        };
        submit("first");
        let first = sweeps().remove(0);
        cluster.wait_until_all_hold_everything();
        cluster.wait_until_every_log_has_it();
        cluster.kill_all_servers();
        SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
        cluster.up(1);
        // The deletion must name the backup's sweep too.
        submit("second");
        cluster.wait_until_no_store_is_unheard();
        cluster.call(&format!("runs delete --sweep {}", first.id)).exits(0);
        let name = format!("{}.{}.deleted", first.id, first.submitted.as_microsecond());
        let deletion = cluster.test_dir.path("c/server-2/store/records").join(name);
        wait_for("its record", || deletion.exists().then_some(()));
        cluster.kill_all_servers();
        cluster.copy("c/server-2", "later");

        SERVERS.iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
        cluster.up(1);
        cluster.wait_until_no_store_is_unheard();
        if is_submitted_again {
            submit("third");
        }
        cluster.kill_server("server-2");
        cluster.swap_in("later", "server-2");
        wait_for("the others' quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));
        let _later = cluster.start_server("server-2");
        assert_eq!(sweeps(), Vec::from_iter(is_submitted_again.then_some(first)));
    }
}

#[test]
fn a_result_that_was_saved_again_outlives_the_deletion_of_an_earlier_one_that_took_its_place() {
    let (cluster, first) = wait_for("an ordinary deletion", || {
        let cluster = Cluster::with_workers(0);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        cluster.wait_until_every_log_has_it();
        cluster.kill_server("server-3");
        cluster.call("save local").exits(0);
        let first = cluster.run_where("its record", |_| true);
        cluster.snapshot("server-1");
        cluster.call(&format!("runs delete {}", first.key)).exits(0);
        cluster.are_deletions_ordinary().then_some((cluster, first))
    });
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));

    // Server 3 has heard of none of that, and so the same files get a second record.
    wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-1")).ok());
    let third = cluster.start_server_with("server-3", "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(2));
    let empty = cluster.start_server("server-1");
    wait_for("server 1", || cluster.runs_at(0));
    wait_for("its confirmation", || (cluster.call("save local").code == Some(0)).then_some(()));
    [third, empty].into_iter().for_each(kill);

    let servers = cluster.go_on_from_the_snapshot();
    let _servers = cluster.bring_back_server_2(servers, false);
    let is_second = |run: &RunRecord| run.submitted != first.submitted;
    cluster.run_where("the second record", is_second);
    cluster.call(&format!("runs fetch {} --out back", first.key)).exits(0);
}

#[test]
fn an_unheard_stores_deletion_spares_a_sweep_that_has_since_been_submitted_again() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    let sweep = cluster.sweep_of(1);
    let (_, servers) = cluster.go_back_to_before(|| {
        wait_for("its end", || cluster.remote.call(&CancelSweep { sweep }).ok());
        cluster.call(&format!("runs delete --sweep {sweep}")).exits(0);
        // The stores learn of a sweep's deletion when they are next compared with the ledger.
        let records = cluster.test_dir.path("c/server-2/store/records");
        let is_its = |file: fs::DirEntry| file.path().to_str().unwrap().contains(&sweep.short());
        wait_for("its record", || fs::read_dir(&records).ok()?.flatten().any(is_its).then_some(()));
    });
    wait_for("its end", || cluster.remote.call(&CancelSweep { sweep }).ok());
    let again = cluster.start("run scenario.toml --scheme hpcc --out again");
    cluster.run_where("its run", |run| run.state == State::Queued);

    let _servers = cluster.bring_back_server_2(servers, false);
    cluster.assert_all_list(&[1], State::Queued);
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    again.wait().exits(0);
}

#[test]
fn a_result_that_only_an_unheard_store_has_is_neither_denied_nor_said_to_be_deleted() {
    let cluster = Cluster::with_workers(0);
    let (confirmed, _servers) = cluster.go_back_to_before(|| {
        let _worker = cluster.start("cluster worker --threads 1 --scratch c");
        cluster.finish_run(7)
    });
    let (client, delete) = (cluster.client_of(0), DeleteRuns::of(slice::from_ref(&confirmed)));
    wait_for("an answer", || {
        let error = cluster.remote.wait(client.call(&delete)).unwrap_err();
        error.message.contains("cannot tell").then_some(())
    });

    // Deleting the record of a cancelled run says nothing of a result.
    let again = cluster.start("run scenario.toml --scheme hpcc --seed 7 --out again");
    cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
    again.wait();
    cluster.call(&format!("runs delete {}", confirmed.key)).exits(0);
    cluster.assert_cannot_tell(&[0, 2], &confirmed);

    let _good = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn the_page_of_runs_does_not_say_that_there_are_none_while_a_store_is_unheard() {
    let cluster = Cluster::with_workers(1);
    let _servers = cluster.go_back_to_before(|| cluster.finish_run(7));

    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let site = Site::at(&file.servers[0], &file.token);
    let page = wait_for("the page", || Some(site.get("/runs")).filter(|it| it.contains("picked")));
    assert!(page.contains("may lack results") && !page.contains("There are none"), "{page}");
}

#[test]
fn a_sweep_that_has_a_deleted_run_can_be_read_while_a_store_is_unheard() {
    let cluster = Cluster::with_workers(1);
    cluster.call("sweep scenario.toml --scheme hpcc --seeds 2 --out o").exits(0);
    let (sweep, deleted) = (cluster.sweep_of(2), cluster.runs().remove(0));
    cluster.call(&format!("runs delete {}", deleted.key)).exits(0);
    cluster.wait_until_every_log_has_it();
    let _servers = cluster.go_back_to_before(|| ());

    cluster.call(&format!("sweeps attach {sweep} --out again")).exits(3);
    let table = fs::read_to_string(cluster.test_dir.path("again/sweep.csv")).unwrap();
    assert!(table.contains("it has been deleted") && table.contains("finished"), "{table}");
}

#[test]
fn a_changed_bit_in_one_ledger_is_never_served_whether_its_server_was_down_or_running() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.wait_until_database_has("server-1", r#""finished""#);
    cluster.wait_until_every_log_has_it();
    cluster.kill_all_servers();
    cluster.change_a_seed("server-1");
    cluster.up(1);
    cluster.assert_all_list(&[7], State::Finished);

    cluster.wait_until_database_has("server-2", r#""finished""#);
    cluster.change_a_seed("server-2");
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn a_damaged_database_neither_leads_nor_is_copied_to_servers_that_restart() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.write_until_members_are_sent_the_database();
    let cancel = CancelSweep { sweep: cluster.sweep_of(1) };
    // Server 3 is left behind, and so server 1 or 2 must lead.
    cluster.kill_server("server-3");
    cluster.remote.call(&cancel).unwrap();
    cluster.kill_server("server-2");
    cluster.kill_server("server-1");
    cluster.change_a_seed("server-1");

    let _first = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    let second = cluster.start_slow_server("server-2");
    wait_for("all three", || cluster.runs_at(0).and(cluster.runs_at(1)).and(cluster.runs_at(2)));
    kill(second);
    let _second = cluster.start_server("server-2");
    assert_eq!(wait_for("server 2", || cluster.runs_at(1))[0].seed, 7);
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn a_member_that_applies_part_of_its_log_twice_is_outvoted_and_rejoins() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    cluster.wait_until_database_has("server-1", r#""queued""#);
    cluster.kill_all_servers();
    let (mut database, key) = (fs::read(cluster.database("server-1")).unwrap(), "consistent_index");
    for place in places(&database, key) {
        database[place + key.len()..][..8].copy_from_slice(&1_u64.to_be_bytes());
    }
    fs::write(cluster.database("server-1"), database).unwrap();
    let aside = cluster.test_dir.path("c/server-1/etcd/aside");
    _ = fs::remove_dir_all(&aside);

    let _servers = SERVERS.map(|name| cluster.start_server(name));
    wait_for("it to rejoin", || aside.exists().then_some(()));
    cluster.assert_all_list(&[1], State::Queued);
}

/// Gives server 1 the snapshot's database, with the place in the log that it has now.
fn skip_the_log_since_the_snapshot(cluster: &Cluster) {
    let (key, new) = ("consistent_index", fs::read(cluster.database("server-1")).unwrap());
    let index = places(&new, key).into_iter().map(|at| &new[at + key.len()..][..8]).max().unwrap();
    let mut old = fs::read(cluster.test_dir.path("snapshot/etcd/data/member/snap/db")).unwrap();
    for place in places(&old, key) {
        old[place + key.len()..][..8].copy_from_slice(index);
    }
    fs::write(cluster.database("server-1"), old).unwrap();
}

#[test]
fn a_leader_that_skips_part_of_a_long_log_is_outvoted_by_a_server_that_starts_late() {
    outvote_a_leader_that_skips_part_of_a_long_log(|cluster| cluster.start_server("server-3"));
}

#[test]
fn a_server_that_must_outvote_a_leader_does_so_although_its_etcd_ends_once_and_a_rejoin_was_cut_short()
 {
    outvote_a_leader_that_skips_part_of_a_long_log(|cluster| {
        cluster.test_dir.write("c/server-3/etcd/joining", "");
        let once = "case \"$*\" in *--name=server-3*) mkdir ended 2> /dev/null && exit 1;; \
                    *) export ETCD_ELECTION_TIMEOUT=10000;; esac";
        cluster.start_server_after("server-3", once, "")
    });
}

fn outvote_a_leader_that_skips_part_of_a_long_log(start_third: impl Fn(&Cluster) -> Running) {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    cluster.snapshot("server-1");
    // Server 1 will be so many revisions behind that no slow read takes it to agree.
    let sweep = cluster.remote.call(&FindSweep { id: cluster.sweep_of(1).short() }).unwrap();
    let (cancel, open) =
        (CancelSweep { sweep: sweep.id }, OpenSweep { build: BUILD.into(), sweep });
    for _ in 0..100 {
        wait_for("it to be opened", || cluster.remote.call(&open).ok());
        wait_for("it to be cancelled", || cluster.remote.call(&cancel).ok());
    }
    cluster.write_until_members_are_sent_the_database();
    cluster.wait_until_every_log_has_it();
    ["server-2", "server-3", "server-1"].iter().for_each(|server| cluster.kill_server(server));
    skip_the_log_since_the_snapshot(&cluster);

    let _first = cluster.start_server_with("server-1", "--trust-this-disk");
    let slow = "export ETCD_ELECTION_TIMEOUT=10000";
    let _second = cluster.start_server_after("server-2", slow, "--trust-this-disk");
    cluster.wait_until_it_says(1, "too few other servers");
    let _third = start_third(&cluster);
    cluster.assert_all_list(&[1], State::Cancelled);
}

#[test]
fn a_member_that_skips_part_of_its_log_never_answers() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_log_has_it();
    cluster.snapshot("server-1");
    cluster.queue_run();
    cluster.wait_until_database_has("server-1", r#""queued""#);
    cluster.kill_all_servers();
    skip_the_log_since_the_snapshot(&cluster);

    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn a_learner_gets_its_vote_although_the_first_member_to_answer_has_skipped_part_of_its_log() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_log_has_it();
    cluster.snapshot("server-1");
    cluster.queue_run();
    cluster.wait_until_database_has("server-1", r#""queued""#);
    // Server 3 is left behind, so that the other two may elect a leader without it.
    cluster.kill_server("server-3");
    cluster.wait_for_marks(&[0, 1]);
    cluster.kill_server("server-1");
    cluster.kill_server("server-2");
    skip_the_log_since_the_snapshot(&cluster);

    let [_first, second] = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    let third = cluster.start_server_after("server-3", "until [ -e go ]; do sleep 0.05; done", "");
    cluster.wait_until_it_says(1, "too few other servers");
    kill(third);
    let third = cluster.start_server_likewise("server-3", "");
    wait_for("it to start etcd", || {
        let said = third.complained();
        (said.contains("rejoining etcd") || said.contains("starting etcd")).then_some(())
    });
    // The member of server 2 goes on, but only that of server 1 is asked for a quorum.
    signal(second.child.id(), Signal::STOP);
    cluster.test_dir.write("go", "");
    let joining = cluster.test_dir.path("c/server-3/etcd/joining");
    wait_for("its vote", || (!joining.exists()).then_some(()));
    signal(second.child.id(), Signal::CONT);
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn a_server_starts_although_the_killed_one_has_yet_to_let_go_of_its_folder_and_port() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_server("server-1");
    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let address = file.servers[0].strip_prefix("http://").unwrap();
    let port = wait_for("its port", || std::net::TcpListener::bind(address).ok());
    let folder = fs::File::open(cluster.test_dir.path("c/server-1")).unwrap();
    folder.lock().unwrap();

    let server = cluster.start_server("server-1");
    let wait_until_it_waits_for = |what: &str| {
        wait_for(what, || {
            let said = server.complained();
            assert!(!said.contains("another server") && !said.contains("cannot listen"), "{said}");
            said.contains(&format!("waiting for its {what}")).then_some(())
        });
    };
    wait_until_it_waits_for("folder");
    drop(folder);
    wait_until_it_waits_for("port");
    drop(port);
    wait_for("its answer", || cluster.runs_at(0));
}

#[test]
fn a_changed_bit_in_the_key_of_a_deletion_does_not_bring_its_result_back() {
    let cluster = Cluster::with_workers(1);
    let run = cluster.finish_run(7);
    cluster.call(&format!("runs delete {}", run.key)).exits(0);
    cluster.wait_until_database_has("server-1", "/deleted/");
    cluster.kill_all_servers();
    cluster.change_the_deletion_of("server-1", &run);

    cluster.up(1);
    cluster.assert_none_has(&run);
}

#[test]
fn a_deletion_that_is_damaged_in_a_running_leader_is_not_copied_to_a_server_that_rejoins() {
    let cluster = Cluster::with_workers(1);
    let run = cluster.finish_run(7);
    cluster.write_until_members_are_sent_the_database();
    cluster.call(&format!("runs delete {}", run.key)).exits(0);
    let leader = cluster.leader();
    cluster.wait_until_database_has(&leader.name, "/deleted/");
    signal(leader.etcd_pid.unwrap(), Signal::STOP);
    cluster.change_the_deletion_of(&leader.name, &run);
    signal(leader.etcd_pid.unwrap(), Signal::CONT);

    let follower = SERVERS.iter().find(|&&name| name != leader.name).unwrap();
    cluster.kill_server(follower);
    let _follower = cluster.start_server(follower);
    cluster.assert_none_has(&run);
}

#[test]
fn a_value_of_an_earlier_build_gets_a_checksum_and_the_text_that_most_members_have() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    SERVERS.iter().for_each(|name| cluster.wait_until_database_has(name, r#""finished""#));
    cluster.kill_all_servers();
    SERVERS.iter().for_each(|name| cluster.blank_out_checksums(name));
    // The first change is from before the upgrade, and the second from after it.
    for name in ["server-1", "server-2"] {
        cluster.change_a_seed(name);
        cluster.up(1);
        cluster.assert_all_list(&[7], State::Finished);
        cluster.wait_until_every_log_has_it();
        cluster.kill_all_servers();
    }
}

#[test]
fn a_member_whose_database_makes_heartbeats_look_like_deletions_rejoins() {
    let cluster = Cluster::with_workers(0);
    // The tag of the revision that created a key follows it. Without one, etcd reports it deleted.
    let key = "live/server/0\x10";
    cluster.wait_until_database_has("server-1", key);
    cluster.kill_all_servers();
    let mut database = fs::read(cluster.database("server-1")).unwrap();
    for place in places(&database, key) {
        database[place + key.len() - 1] ^= 8;
    }
    fs::write(cluster.database("server-1"), database).unwrap();

    cluster.up(0);
    cluster.assert_all_list(&[], State::Finished);
}

#[test]
fn a_disk_that_is_lost_while_another_server_rejoins_costs_no_queued_run() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    let _first = cluster.begin_to_rejoin();
    cluster.kill_server("server-2");
    cluster.wipe("server-2");
    cluster.test_dir.write("go", "");

    let _second = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn a_disk_that_is_lost_just_after_another_member_was_removed_does_not_stop_the_cluster() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    kill(cluster.begin_to_rejoin());
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    cluster.wipe("server-2");
    // Server 1 is as it was before it set its log aside and dropped its mark.
    let path = |path: &str| cluster.test_dir.path(&format!("c/{path}"));
    fs::rename(path("server-1/etcd/aside"), path("server-1/etcd/data")).unwrap();
    fs::copy(path("server-3/etcd/marks.json"), path("server-1/etcd/marks.json")).unwrap();

    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn a_last_survivor_that_was_rejoining_keeps_its_queued_runs() {
    for has_caught_up in [true, false] {
        let cluster = Cluster::with_workers(0);
        cluster.queue_run();
        let first = cluster.begin_to_rejoin();
        if has_caught_up {
            // Its server is too late to have it promoted.
            signal(first.child.id(), Signal::STOP);
            cluster.test_dir.write("go", "");
            cluster.wait_until_database_has("server-1", r#""isLearner":true"#);
        }
        kill(first);
        SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));

        let _servers = cluster.rescue_server_1();
        cluster.assert_all_list(&[1], State::Queued);
    }
}

#[test]
fn a_last_survivor_on_another_servers_disk_keeps_its_queue_and_is_rejoined() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    cluster.wait_until_every_log_has_it();
    cluster.kill_server("server-1");
    cluster.wait_for_marks(&[1, 2]);
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    cluster.swap_in("c/server-2", "server-1");
    wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-3")).ok());

    let _last = cluster.start_server_with("server-1", "--last-survivor");
    wait_for("its answer", || cluster.runs_at(0));
    let _others = ["server-2", "server-3"].map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn a_last_survivor_with_a_damaged_log_founds_a_ledger_that_has_every_result() {
    let cluster = Cluster::with_workers(1);
    let first = cluster.finish_run(7);
    cluster.finish_run(8);
    cluster.wait_until_all_hold_everything();
    cluster.wait_until_every_log_has_it();
    cluster.kill_all_servers();
    cluster.zero_a_sector("server-1", &first);

    let [mut survivor, _second, _third] = cluster.rescue_server_1();
    cluster.assert_all_list(&[7, 8], State::Finished);
    survivor.child.kill().unwrap();
    survivor.wait().complains("must be submitted again");
}

#[test]
fn a_last_survivor_founds_a_ledger_if_etcd_keeps_ending_on_its_log() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.finish_run(7);
    cluster.kill_server("server-1");

    let fail = r#"case "$*" in *force-new-cluster*) exit 1;; esac"#;
    let _survivor = cluster.start_server_after("server-1", fail, "--last-survivor");
    assert_eq!(wait_for("the survivor", || cluster.runs_at(0))[0].seed, 7);
}

#[test]
fn a_log_that_ends_before_its_own_mark_is_not_started_from() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let run = cluster.finish_run(7);
    cluster.wait_for_marks(&[0]);
    cluster.kill_server("server-1");
    cluster.zero_a_sector("server-1", &run);
    // Without a database, only the mark shows that the log was longer.
    fs::remove_file(cluster.database("server-1")).unwrap();

    let _server = cluster.start_server("server-1");
    cluster.wait_until_it_says(0, "--last-survivor");
}

#[test]
fn a_log_that_cannot_be_opened_does_not_hold_up_the_others() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.kill_all_servers();
    let segment = cluster.first_segment("server-1");
    fs::remove_file(&segment).unwrap();
    std::os::unix::fs::symlink(&segment, &segment).unwrap();

    cluster.up(1);
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn an_etcd_that_hangs_on_the_longest_log_does_not_hold_up_the_others() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    cluster.remove_high_water_marks();

    let hang = r#"case "$*" in *state=existing*) ;; *) exec sleep 1000;; esac"#;
    let _longest = cluster.start_server_after("server-2", hang, "");
    let _others = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[1, 7], State::Finished);
}

#[test]
fn a_server_whose_etcd_stops_following_the_others_rejoins_them() {
    let cluster = Cluster::with_workers(0);
    let stuck = cluster.server("server 2", |server| server.name == "server-2");
    signal(stuck.etcd_pid.unwrap(), Signal::STOP);
    cluster.server("a new member", |it| it.name == stuck.name && it.etcd_pid != stuck.etcd_pid);
}

#[test]
fn an_old_disk_from_the_moment_of_a_rejoin_does_not_outvote_the_longest_log() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    cluster.remove_high_water_marks();
    cluster.test_dir.write("c/server-1/etcd/joining", "");

    let _forgetful = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    let _slow = cluster.start_slow_server("server-2");
    cluster.assert_all_list(&[1], State::Finished);
}

#[test]
fn servers_that_a_last_survivor_could_not_ask_join_its_ledger_and_bring_their_results() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.wait_until_all_hold_everything();
    cluster.kill_server("server-3");
    cluster.finish_run(8);
    let away = ["server-1", "server-2"].map(|name| cluster.server(name, |it| it.name == name));
    let pids = Vec::from_iter(away.iter().flat_map(|it| [it.pid, it.etcd_pid.unwrap()]));
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    fs::remove_dir_all(cluster.test_dir.path("c/server-3/etcd")).unwrap();
    let _survivor = cluster.start_server_with("server-3", "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(2));

    // A server that wakes up soon ends its etcd, so that is woken first.
    pids.iter().rev().for_each(|&pid| signal(pid, Signal::CONT));
    wait_for("their result", || cluster.runs_at(2).filter(|runs| runs.len() == 2));
    for old in away {
        cluster.server("a new member", |it| it.name == old.name && it.etcd_pid != old.etcd_pid);
    }
    cluster.assert_all_list(&[7, 8], State::Finished);
}

#[test]
fn a_disk_from_before_every_log_was_lost_counts_as_old() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    let cancel = CancelSweep { sweep: cluster.sweep_of(1) };
    (0..500).for_each(|_| cluster.remote.call(&cancel).unwrap());
    cluster.wait_until_every_log_has_it();
    cluster.snapshot("server-2");
    cluster.kill_all_servers();
    for server in SERVERS {
        fs::remove_dir_all(cluster.test_dir.path(&format!("c/{server}/etcd"))).unwrap();
    }
    cluster.up(1);
    cluster.finish_run(8);
    cluster.wait_until_every_log_has_it();

    cluster.kill_all_servers();
    cluster.roll_back("server-2");
    cluster.up(1);
    cluster.assert_all_list(&[7, 8], State::Finished);
}

#[test]
fn a_disk_from_before_a_rescue_counts_as_old_however_long_its_log() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.wait_until_all_hold_everything();
    cluster.wait_until_every_log_has_it();
    cluster.kill_server("server-1");
    let cancel = CancelSweep { sweep: cluster.sweep_of(1) };
    (0..500).for_each(|_| cluster.remote.call(&cancel).unwrap());
    cluster.wait_for_marks(&[1]);
    cluster.snapshot("server-2");
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    let rescued = cluster.rescue_server_1();
    cluster.assert_all_list(&[7], State::Finished);
    cluster.finish_run(8);
    cluster.wait_until_every_log_has_it();

    rescued.into_iter().for_each(kill);
    cluster.roll_back("server-2");
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[7, 8], State::Finished);
}

#[test]
fn a_rescue_counts_as_the_latest_although_the_clock_has_gone_back_since_the_one_before() {
    // These are the marks that a rescue in the year 2096 leaves.
    const MARKS: &str = r#"{"checksum":3311924019,"generation":4000000000000000}"#;
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.wait_until_all_hold_everything();
    cluster.kill_all_servers();
    for server in SERVERS {
        cluster.test_dir.write(&format!("c/{server}/etcd/marks.json"), MARKS);
    }
    cluster.up(0);
    cluster.wait_until_every_log_has_it();
    cluster.kill_all_servers();
    wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-1/etcd")).ok());
    let survivor = cluster.start_server_with("server-1", "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(0));
    let second = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    let joining = cluster.test_dir.path("c/server-2/etcd/joining");
    wait_for("its vote", || (!joining.exists()).then_some(()));
    [survivor, second].into_iter().for_each(kill);

    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn a_member_that_has_a_values_checksum_agrees_with_one_that_has_the_value_alone() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    SERVERS.iter().for_each(|name| cluster.wait_until_database_has(name, r#""finished""#));
    cluster.kill_all_servers();
    ["server-1", "server-3"].iter().for_each(|name| cluster.blank_out_checksums(name));
    cluster.change_a_seed("server-1");

    cluster.up(1);
    cluster.assert_all_list(&[7], State::Finished);
}
