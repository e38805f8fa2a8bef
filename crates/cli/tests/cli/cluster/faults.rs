//! Processes and disks that fail under running sweeps.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use fabric_cluster::api::{FindSweep, GetStatus, ListRuns, OpenSweep, ServerStatus, Sweep};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, State};
use fabric_study::BUILD;
use rustix::process::Signal;

use super::load::under_load;
use super::{Cluster, SERVERS, bundle, signal};
use crate::harness::{Running, wait_for};

const WORKERS: usize = 3;

impl Cluster {
    pub(super) fn wait_for_log(&self, name: &str, text: &str) {
        let log = self.test_dir.path(&format!("c/{name}.log"));
        wait_for(text, || fs::read_to_string(&log).unwrap().contains(text).then_some(()));
    }

    /// Copies a running server's disk as a snapshot of its machine would.
    pub(super) fn snapshot(&self, name: &str) {
        let server = self.server(name, |server| server.name == name);
        let pids = [server.pid, server.etcd_pid.unwrap()];
        pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
        let paths = [self.test_dir.path(&format!("c/{name}")), self.test_dir.path("snapshot")];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    }

    pub(super) fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.test_dir.path(&format!("c/{name}"))).unwrap();
    }

    pub(super) fn roll_back(&self, name: &str) {
        self.wipe(name);
        fs::rename(self.test_dir.path("snapshot"), self.test_dir.path(&format!("c/{name}")))
            .unwrap();
    }

    /// Leaves servers 1 and 2 dead, the first with its snapshot for a disk.
    pub(super) fn confirm_a_run_that_server_1_then_forgets(&self) {
        self.call("run scenario.toml --scheme hpcc --out confirmed").exits(0);
        self.kill_server("server-1");
        self.kill_server("server-2");
        self.roll_back("server-1");
    }

    /// Leaves the disks as they are when everything happens between two high-water marks.
    pub(super) fn remove_high_water_marks(&self) {
        for server in SERVERS {
            _ = fs::remove_file(self.test_dir.path(&format!("c/{server}/store/peers.json")));
        }
    }

    /// Starts a server whose etcd takes longer to start than the others take to hold an election.
    pub(super) fn start_slow_server(&self, name: &str) -> Running {
        let etcd = "#!/bin/sh\n[ $1 = --version ] || sleep 8\nPATH=${PATH#*:} exec etcd \"$@\"";
        self.test_dir.write("etcd", etcd);
        fs::set_permissions(self.test_dir.path("etcd"), fs::Permissions::from_mode(0o755)).unwrap();
        self.test_dir.write("slowly", "PATH=$PWD:$PATH exec \"$@\"");
        self.test_dir
            .start_under("sh slowly", &format!("cluster server c/{name}.toml --dir c/{name}"))
    }

    /// How far `witness` has written down that server number `index + 1` has come.
    pub(super) fn high_water_mark(&self, witness: &str, index: usize) -> u64 {
        let high_water_marks =
            fs::read(self.test_dir.path(witness).join("store/peers.json")).unwrap_or_default();
        let high_water_marks: serde_json::Value =
            serde_json::from_slice(&high_water_marks).unwrap_or_default();
        high_water_marks["high_water_marks"][index.to_string()].as_u64().unwrap_or(0)
    }

    /// Nobody asks for the files, so it is the scrub that makes the copies.
    pub(super) fn wait_until_all_hold_everything(&self) {
        let runs = self.runs();
        for run in runs.iter().filter(|run| run.result.is_some()) {
            let is_everywhere = || SERVERS.iter().all(|server| self.holds(server, bundle(run)));
            wait_for("copies to be made again", || is_everywhere().then_some(()));
        }
    }
}

#[test]
fn sweeps_outlive_workers_that_are_killed_stopped_and_restarted() {
    let cluster = Cluster::with_workers(WORKERS);
    under_load(&cluster.test_dir, "", |load| {
        let workers = cluster.status().workers;
        signal(workers[0].pid, Signal::KILL);
        signal(workers[1].pid, Signal::STOP);
        load.goes_on();
        let joined = || cluster.remote.call(&GetStatus {}).unwrap().workers.len();
        wait_for("their leases to run out", || (joined() == 1).then_some(()));

        signal(workers[1].pid, Signal::CONT);
        cluster.wait_for_log("worker-2", "joining again");
        signal(workers[2].pid, Signal::TERM);
        load.goes_on();
        cluster.up(WORKERS);
        load.goes_on();
    });
}

#[test]
fn sweeps_outlive_each_server_being_killed_and_restarted() {
    let cluster = Cluster::with_workers(WORKERS);
    under_load(&cluster.test_dir, "", |load| {
        for server in SERVERS {
            cluster.kill_server(server);
            load.goes_on();
            cluster.up(WORKERS);
        }
        let leader = cluster.leader();
        signal(leader.etcd_pid.unwrap(), Signal::KILL);
        load.goes_on();
        cluster
            .server("a new member", |it| it.name == leader.name && it.etcd_pid != leader.etcd_pid);
    });
}

#[test]
fn sweeps_outlive_each_server_being_stopped() {
    let cluster = Cluster::with_workers(WORKERS);
    under_load(&cluster.test_dir, "", |load| {
        // The leader goes first, so that at least one of them is.
        let (leader, mut names) = (cluster.leader().name, SERVERS);
        names.sort_by_key(|name| *name != leader);
        for name in names {
            let server = cluster.server(name, |server| server.name == name);
            let pids = [server.pid, server.etcd_pid.unwrap()];
            pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
            load.goes_on();
            pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
            cluster.up(WORKERS);
        }
    });
}

#[test]
fn a_wiped_disk_an_old_disk_and_a_corrupt_file_are_all_made_good() {
    let cluster = Cluster::with_workers(WORKERS);
    under_load(&cluster.test_dir, "", |load| {
        cluster.snapshot("server-2");
        cluster.kill_server("server-1");
        cluster.wipe("server-1");
        load.goes_on();
        cluster.up(WORKERS);
        cluster.wait_until_all_hold_everything();

        cluster.kill_server("server-2");
        cluster.roll_back("server-2");
        cluster.up(WORKERS);
        let victim = cluster.run_where("a result", |run| run.seed == 1);
        fs::write(cluster.stored("server-3", bundle(&victim)), "rot").unwrap();
        cluster.wait_until_all_hold_everything();

        // From here on, all that there is has come through the two that lost their disks.
        cluster.kill_server("server-3");
        load.goes_on();
    });
}

#[test]
fn the_cluster_recovers_by_itself_when_every_process_is_killed_at_once() {
    let cluster = Cluster::with_workers(WORKERS);
    under_load(&cluster.test_dir, "", |load| {
        let status = cluster.status();
        status.workers.iter().for_each(|worker| signal(worker.pid, Signal::KILL));
        SERVERS.iter().for_each(|server| cluster.kill_server(server));
        cluster.up(WORKERS);
        load.goes_on();
    });
}

#[test]
fn an_old_disk_does_not_make_up_a_quorum_and_without_one_nothing_is_called_saved() {
    let cluster = Cluster::with_workers(1);
    cluster.snapshot("server-1");
    // Only servers 1 and 2 know of this run. Server 3 and the old disk could vote it away.
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 2 --out witnessed").exits(0);
    cluster.call("save witnessed").exits(0);
    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);
    let is_witnessed = || cluster.high_water_mark("c/server-3", 0) > 0;
    wait_for("server 3 to hear of server 1", || is_witnessed().then_some(()));
    cluster.kill_server("server-3");
    cluster.confirm_a_run_that_server_1_then_forgets();

    let by_hand = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    cluster.test_dir.call("run scenario.toml --scheme dcqcn --out local").exits(0);
    cluster.call("save local").exits(3).complains("has no quorum");
    assert_eq!(cluster.test_dir.run_folder("local", "dcqcn", 1).summary()["saved"], false);

    let _second = cluster.start_server("server-2");
    wait_for("all three", || {
        (cluster.remote.call(&GetStatus {}).ok()?.servers.len() == 3).then_some(())
    });
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
    let [mut old, _] = by_hand;
    old.child.kill().unwrap();
    old.wait().complains("The disk of server-1 is old or empty");
}

#[test]
fn an_old_disk_does_not_make_up_a_quorum_with_a_server_that_was_away_when_it_was_copied() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 2 --out missed").exits(0);
    cluster.call("save missed").exits(0);
    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);
    assert_a_result_outlives_a_copy_of_server_1_made_now(&cluster);
}

#[test]
fn an_old_disk_that_looks_just_like_a_power_loss_does_not_make_up_a_quorum() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    assert_a_result_outlives_a_copy_of_server_1_made_now(&cluster);
}

/// Server 3 is down, and returns with the copy while server 2 is.
fn assert_a_result_outlives_a_copy_of_server_1_made_now(cluster: &Cluster) {
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();

    let _forgetful = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    cluster.call("runs list").exits(3).complains("has no quorum").complains("server-2 must answer");

    let _second = cluster.start_server("server-2");
    wait_for("all three", || {
        (cluster.remote.call(&GetStatus {}).ok()?.servers.len() == 3).then_some(())
    });
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
}

#[test]
fn an_old_disk_that_goes_undetected_does_not_outvote_a_slow_server_with_the_longest_log() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    cluster.remove_high_water_marks();

    let _forgetful = ["server-1", "server-3"].map(|name| cluster.start_server(name));
    let _slow = cluster.start_slow_server("server-2");
    let servers_up = || cluster.remote.call(&GetStatus {}).map_or(0, |it| it.servers.len());
    wait_for("a quorum", || (servers_up() > 0).then_some(()));
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
    wait_for("all three", || (servers_up() == 3).then_some(()));
}

#[test]
fn a_longest_log_that_etcd_cannot_start_from_does_not_hold_up_the_others() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    cluster.remove_high_water_marks();
    cluster.test_dir.write("c/server-2/etcd/data/member/snap/db", "rot".repeat(20_000));

    cluster.up(1);
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
}

#[test]
fn two_of_three_servers_go_on_after_a_power_loss_if_told_to_and_then_outlive_their_etcd() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    SERVERS.iter().for_each(|server| cluster.kill_server(server));

    let _two = ["server-1", "server-2"].map(|name| {
        cluster
            .test_dir
            .start(&format!("cluster server c/{name}.toml --dir c/{name} --trust-this-disk"))
    });
    let first_etcd = || {
        let servers = cluster.remote.call(&GetStatus {}).ok()?.servers;
        servers.into_iter().find(|server| server.name == "server-1")?.etcd_pid
    };
    let etcd = wait_for("a quorum", first_etcd);
    signal(etcd, Signal::KILL);
    wait_for("another etcd", || first_etcd().filter(|&pid| pid != etcd));
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
}

#[test]
fn a_waiting_server_lets_an_upload_end_and_then_says_whom_it_waits_for() {
    let cluster = Cluster::with_workers(0);
    SERVERS.iter().for_each(|server| cluster.kill_server(server));
    let _alone = cluster.start_server("server-1");
    let says_why = |text: &str| text.contains("--trust-this-disk");
    wait_for("it to wait", || {
        cluster.remote.call(&GetStatus {}).err().filter(|it| says_why(&it.message))
    });

    let file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    let (body, mut answer) = (vec![0; 64 << 20], String::new());
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", file.token, body.len());
    let mut stream = TcpStream::connect(&file.servers[0]["http://".len()..]).unwrap();
    write!(stream, "PUT /api/files/{} HTTP/1.0\r\n{head}\r\n\r\n", Hash::of(&body)).unwrap();
    stream.write_all(&body).expect("it does not hang up");
    stream.read_to_string(&mut answer).unwrap();
    assert!(says_why(&answer), "{answer}");
}

#[test]
fn a_server_that_has_been_away_says_that_it_lacks_nothing_only_once_that_is_so() {
    let cluster = Cluster::with_workers(1);
    let away = cluster.server("server 3", |server| server.name == "server-3");
    signal(away.pid, Signal::STOP);
    // Its lease lasts 8 s. By then it is asked to hold nothing.
    std::thread::sleep(Duration::from_secs(10));
    cluster.finish_run(99);
    let follow = fabric_cluster::api::Follow { sweep: cluster.sweep_of(1), since: 0 };
    wait_for("the end of its lease, which takes longer on a slow machine", || {
        let warnings = cluster.remote.call(&follow).ok()?.warnings;
        warnings.into_iter().find(|it| it.contains("server-3 is down"))
    });
    cluster.call("sweep scenario.toml --seeds 5").exits(0);
    signal(away.pid, Signal::CONT);

    let runs = cluster.runs();
    wait_for("it to lack nothing", || {
        let servers = cluster.remote.call(&GetStatus {}).unwrap().servers;
        servers.into_iter().find(|it| it.name == away.name && it.lacking == Some(0))
    });
    assert!(runs.iter().all(|run| cluster.holds(&away.name, bundle(run))));
}

#[test]
fn a_server_does_not_report_what_it_lacked_before_it_was_away() {
    let cluster = Cluster::with_workers(1);
    let test_dir = &cluster.test_dir;
    cluster.kill_server("server-3");
    let library = test_dir.compile_library("hold_scrub", include_str!("hold_scrub.c"));
    let preload = format!("env LD_PRELOAD={}", library.display());
    let away = test_dir.start_under(&preload, "cluster server c/server-3.toml --dir c/server-3");
    let wait_until_it_lacks = |lacking| {
        wait_for("its count of files", || {
            let servers = cluster.remote.call(&GetStatus {}).ok()?.servers;
            let is_it = |it: &ServerStatus| it.pid == away.child.id() && it.lacking == lacking;
            servers.into_iter().find(is_it)
        })
    };
    wait_until_it_lacks(Some(0));
    test_dir.write("hold", "");
    wait_for("its next comparison", || test_dir.path("held").exists().then_some(()));
    signal(away.child.id(), Signal::STOP);
    // Its lease lasts 8 s. After any longer pause it must know that it has been away.
    std::thread::sleep(Duration::from_secs(10));
    cluster.call("sweep scenario.toml --seeds 2").exits(0);
    signal(away.child.id(), Signal::CONT);
    wait_until_it_lacks(None);

    let runs = cluster.runs();
    fs::remove_file(test_dir.path("hold")).unwrap();
    wait_until_it_lacks(Some(0));
    assert!(runs.iter().all(|run| cluster.holds("server-3", bundle(run))));
}

#[test]
fn a_server_that_is_unwell_but_has_a_lease_does_not_hold_up_a_new_sweep() {
    let cluster = Cluster::with_workers(0);
    let follower = cluster.server("a follower", |server| !server.is_leader);
    let _first = cluster.start("run scenario.toml --scheme hpcc --out o");
    let sweep = cluster.remote.call(&FindSweep { id: cluster.sweep_of(1).short() }).unwrap();
    cluster.kill_server(&follower.name);

    let sweep = Sweep { outline: Hash::of(b"not yet sent"), ..sweep };
    let impatient = cluster.remote.client.with_retry_timeout(Duration::ZERO);
    let (parts, request) = Default::default();
    let open = OpenSweep { build: BUILD.into(), sweep, parts, request };
    assert_eq!(cluster.remote.wait(impatient.call(&open)).err().unwrap().kind, Kind::MissingFile);
}

#[test]
fn five_servers_outlive_the_loss_of_two_disks() {
    let cluster = Cluster::new("--servers 5 --copies 5 --workers 2 --as-separate-machines");
    under_load(&cluster.test_dir, "", |load| {
        cluster.wait_until_all_hold_everything();
        let lost = ["server-4", "server-5"];
        lost.iter().for_each(|server| cluster.kill_server(server));
        lost.iter().for_each(|server| cluster.wipe(server));
        load.goes_on();
        cluster.up(2);
        load.goes_on();
    });
}

#[test]
fn an_operator_can_rebuild_a_cluster_from_its_last_server() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --out first").exits(0);
    cluster.wait_until_all_hold_everything();
    cluster.wait_until_every_store_has_it();
    SERVERS.iter().for_each(|server| cluster.kill_server(server));
    SERVERS[..2].iter().for_each(|server| cluster.wipe(server));

    let _last =
        cluster.test_dir.start("cluster server c/server-3.toml --dir c/server-3 --last-survivor");
    let _others = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    wait_for("all three", || {
        (cluster.remote.call(&GetStatus {}).ok()?.servers.len() == 3).then_some(())
    });
    assert_eq!(cluster.runs().len(), 2);
    cluster.wait_until_all_hold_everything();
}

#[test]
fn servers_agree_after_a_rebuild() {
    let cluster = Cluster::with_workers(0);
    SERVERS.iter().for_each(|server| cluster.kill_server(server));
    SERVERS[..2].iter().for_each(|server| cluster.wipe(server));
    let _last =
        cluster.test_dir.start("cluster server c/server-3.toml --dir c/server-3 --last-survivor");
    let _others = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    wait_for("all three", || {
        (cluster.remote.call(&GetStatus {}).ok()?.servers.len() == 3).then_some(())
    });
    let _run = cluster.start("run scenario.toml --out o");
    let sweep = cluster.sweep_of(2);
    cluster.call(&format!("sweeps cancel {sweep}")).exits(0);

    let all = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    for url in &all.servers {
        let one = Client::new(&ClusterFile { servers: vec![url.clone()], ..all.clone() }).unwrap();
        let page = cluster.remote.wait(one.list(ListRuns { limit: 9, ..ListRuns::default() }));
        let states = Vec::from_iter(page.unwrap().runs.iter().map(|run| run.state));
        assert_eq!(states, [State::Cancelled; 2], "at {url}");
    }
}

#[test]
fn a_command_hears_of_runs_that_end_at_revisions_which_a_rebuilt_ledger_uses_again() {
    for has_caught_up in [false, true] {
        let cluster = Cluster::new("--servers 1 --workers 0");
        let add_revisions = |count| (0..count).for_each(|_| _ = cluster.join(BUILD).unwrap());
        let run = cluster.start("run scenario.toml --scheme hpcc --out o");
        cluster.sweep_of(1);
        cluster.snapshot("server-1");
        add_revisions(200);
        // Time for the command to learn of them.
        std::thread::sleep(Duration::from_secs(1));
        signal(run.child.id(), Signal::STOP);

        cluster.kill_server("server-1");
        cluster.roll_back("server-1");
        cluster.up(1);
        cluster.run_where("the run to end", |run| run.state == State::Finished);
        add_revisions(if has_caught_up { 500 } else { 0 });

        signal(run.child.id(), Signal::CONT);
        run.wait().exits(0);
    }
}

#[test]
fn a_fetch_waits_a_moment_for_a_second_copy_before_it_says_not_saved() {
    let cluster = Cluster::with_workers(1);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let run = cluster.runs().remove(0);
    let is_everywhere = || SERVERS.iter().all(|server| cluster.holds(server, bundle(&run)));
    wait_for("all copies", || is_everywhere().then_some(()));
    // No copy can be made where a folder is in its way.
    let blocked = ["server-2", "server-3"].map(|server| cluster.stored(server, bundle(&run)));
    for path in &blocked {
        wait_for("a folder", || fs::remove_file(path).and_then(|()| fs::create_dir(path)).ok());
    }

    let fetch = cluster.start(&format!("runs fetch {} --out fetched", run.key));
    std::thread::sleep(Duration::from_secs(1));
    blocked.iter().for_each(|path| fs::remove_dir(path).unwrap());

    fetch.wait().exits(0);
    cluster.test_dir.call("check fetched").exits(0);
    assert_eq!(cluster.test_dir.run_folder("fetched", "hpcc", 1).summary()["saved"], true);
}

#[test]
fn with_full_disks_a_result_waits_and_is_not_called_saved() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    let restart_with = |name: &str, edit: &dyn Fn(String) -> String| {
        let file = format!("c/{name}.toml");
        cluster
            .test_dir
            .write(&file, edit(fs::read_to_string(cluster.test_dir.path(&file)).unwrap()));
        cluster.kill_server(name);
        cluster.up(0);
    };
    let no_room = "keep_free_mb = 1_000_000_000\n";
    SERVERS[1..].iter().for_each(|name| restart_with(name, &|text| format!("{no_room}{text}")));

    cluster.up(1);
    cluster.wait_for_log("worker-1", "the disk is full");
    assert_eq!(cluster.runs()[0].result, None);

    restart_with("server-2", &|text| text.replace(no_room, ""));
    run.wait().exits(0).complains("the disk is full on server-3");
    let summary = cluster.test_dir.run_folder("o", "hpcc", 1).summary();
    assert_eq!((&summary["saved"], &summary["copies"]), (&true.into(), &2.into()));
}

#[test]
fn a_full_server_hands_out_runs_whose_jobs_only_others_hold() {
    let cluster = Cluster::with_workers(0);
    let read = |file: &str| fs::read_to_string(cluster.test_dir.path(file)).unwrap();
    let no_room = format!("keep_free_mb = 1_000_000_000\n{}", read("c/server-3.toml"));
    cluster.test_dir.write("c/server-3.toml", no_room);
    cluster.kill_server("server-3");
    cluster.up(0);

    let mut file: toml::Table = read("c/cluster.toml").parse().unwrap();
    file["servers"].as_array_mut().unwrap().drain(..2);
    cluster.test_dir.write("third.toml", toml::to_string(&file).unwrap());
    let worker =
        cluster.test_dir.start("cluster worker --cluster third.toml --threads 1 --scratch worker");
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    let has_begun = || cluster.runs().iter().any(|it| !it.attempts.is_empty());
    wait_for("the full server to hand out the run", || has_begun().then_some(()));

    // A worker keeps to the servers of its file, so only another one can save the result.
    drop(worker);
    cluster.up(1);
    run.wait().exits(0);
    assert_eq!(cluster.test_dir.run_folder("o", "hpcc", 1).summary()["copies"], 2);
}
