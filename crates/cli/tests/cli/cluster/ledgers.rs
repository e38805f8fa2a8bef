//! etcd when it is damaged, lost, stuck or full. None of that may cost a result or a queued run.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use fabric_cluster::api::{GetStatus, Join, WorkerStatus};
use fabric_cluster::{ClusterFile, State};
use fabric_study::BUILD;
use rustix::process::Signal;

use super::servers::kill;
use super::{Cluster, ENDLESS, SERVERS, signal};
use crate::harness::{Running, wait_for};

impl Cluster {
    /// Restarts server 1, and returns once it has given up its vote. Its etcd waits for a file `go`.
    fn begin_to_rejoin(&self) -> Running {
        self.kill_server("server-1");
        let wait = "touch added; while [ ! -e go ]; do sleep 0.05; done";
        wait_for("the others' quorum", || self.runs_at(1).and(self.runs_at(2)));
        let server = self.start_server_after("server-1", wait, "");
        wait_for("it to be a learner", || self.test_dir.path("added").exists().then_some(()));
        server
    }

    fn database(&self, name: &str) -> PathBuf {
        self.test_dir.path(&format!("c/{name}/etcd/data/member/snap/db"))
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

    /// Each server must list a result with seed 7, and a queued run with seed 1.
    fn assert_all_have_the_result_and_the_queue(&self) {
        for (index, name) in SERVERS.iter().enumerate() {
            let runs = wait_for(name, || self.runs_at(index));
            let found = Vec::from_iter(runs.iter().map(|run| (run.seed, run.state)));
            assert_eq!(found, [(1, State::Queued), (7, State::Finished)], "at {name}");
        }
    }

    fn with_a_result_and_a_queue() -> Self {
        let cluster = Self::with_workers(0);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 7 --out local").exits(0);
        cluster.call("save local").exits(0);
        cluster.queue_run();
        cluster
    }
}

fn places(bytes: &[u8], text: &str) -> Vec<usize> {
    let windows = bytes.windows(text.len()).enumerate();
    windows.filter(|(_, window)| *window == text.as_bytes()).map(|(place, _)| place).collect()
}

#[test]
fn no_damage_to_etcds_files_costs_a_result_or_a_queued_run() {
    let cluster = Cluster::with_a_result_and_a_queue();
    let folder = |name: &str| cluster.test_dir.path(&format!("c/{name}/etcd"));
    let log =
        |name: &str| folder(name).join("data/member/wal/0000000000000000-0000000000000000.wal");
    let damages: [&dyn Fn(&str); 4] = [
        &|name| fs::write(cluster.database(name), "rot".repeat(20_000)).unwrap(),
        &|name| fs::write(log(name), [0; 512]).unwrap(),
        // Not even root can open a link to itself.
        &|name| {
            fs::remove_file(log(name))
                .and(std::os::unix::fs::symlink(log(name), log(name)))
                .unwrap()
        },
        &|name| wait_for("its removal", || fs::remove_dir_all(folder(name)).ok()),
    ];
    for (round, damage) in damages.iter().enumerate() {
        cluster.kill_all_servers();
        SERVERS.into_iter().for_each(damage);
        // One of the stores is lost as well.
        wait_for("its removal", || {
            fs::remove_dir_all(folder(SERVERS[round % 3]).with_file_name("store")).ok()
        });
        cluster.up(0);
        cluster.assert_all_have_the_result_and_the_queue();
        cluster.wait_until_all_hold_everything();
        wait_for("every file", || {
            cluster.status().servers.iter().all(|it| it.lacking == Some(0)).then_some(())
        });
    }
    cluster.up(1);
    cluster.call(&format!("sweeps attach {}", cluster.sweep_of(1))).exits(0);
}

#[test]
fn a_changed_bit_in_a_running_etcd_is_never_served() {
    let cluster = Cluster::with_workers(1);
    let _command =
        cluster.start(&format!("run scenario.toml --scheme hpcc --seed 7 {ENDLESS} --out o"));
    cluster.run_where("its attempt", |run| run.state == State::Running);
    let before = SERVERS.map(|name| cluster.server(name, |it| it.name == name));
    SERVERS.iter().for_each(|name| cluster.wait_until_database_has(name, r#""seed":7"#));
    SERVERS.iter().for_each(|name| cluster.change_a_seed(name));
    for (index, old) in before.iter().enumerate() {
        wait_for("a new member", || {
            assert!(cluster.runs_at(index).is_none_or(|runs| runs[0].seed == 7));
            let servers = cluster.remote.call(&GetStatus {}).ok()?.servers;
            servers.into_iter().find(|it| it.name == old.name && it.etcd_pid != old.etcd_pid)
        });
    }
    let is_running = |runs: &Vec<_>| {
        matches!(&runs[..], [fabric_cluster::RunRecord { seed: 7, state: State::Running, .. }])
    };
    wait_for("its next attempt", || cluster.runs_at(0).filter(is_running));
}

#[test]
fn an_etcd_that_is_full_is_replaced() {
    let cluster = Cluster::with_a_result_and_a_queue();
    cluster.kill_all_servers();
    let quota = r#"set -- "$@" --quota-backend-bytes=1000000"#;
    let first = cluster.start_server_after("server-1", quota, "");
    let others = ["server-2", "server-3"].map(|name| cluster.start_server_likewise(name, ""));
    let status = WorkerStatus { trouble: Some("x".repeat(8000)), ..WorkerStatus::default() };
    let join = Join { build: BUILD.into(), status };
    wait_for("it to be full", || {
        (0..20).for_each(|_| _ = cluster.remote.call(&join));
        others
            .iter()
            .chain([&first])
            .any(|it| it.complained().contains("etcd is full"))
            .then_some(())
    });
    cluster.assert_all_have_the_result_and_the_queue();
    let _worker = cluster.start("cluster worker --threads 1 --scratch c");
    cluster.call(&format!("sweeps attach {}", cluster.sweep_of(1))).exits(0);
}

#[test]
fn an_etcd_that_hangs_as_it_is_founded_does_not_hold_up_the_others() {
    let cluster = Cluster::with_a_result_and_a_queue();
    cluster.kill_all_servers();
    let hang = r#"case "$*" in *state=existing*) ;; *) exec sleep 1000;; esac"#;
    let _first = cluster.start_server_after("server-1", hang, "");
    let _others = ["server-2", "server-3"].map(|name| cluster.start_server(name));
    cluster.assert_all_have_the_result_and_the_queue();
}

#[test]
fn a_server_whose_etcd_cannot_start_says_so_and_goes_on_once_it_can() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.kill_server("server-1");
    let _server = cluster.start_server_after("server-1", "[ -e go ] || exit 1", "");
    cluster.wait_until_it_says(0, "etcd ended");
    cluster.test_dir.write("go", "");
    wait_for("it to go on", || cluster.runs_at(0));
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
    let cluster = Cluster::with_a_result_and_a_queue();
    kill(cluster.begin_to_rejoin());
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    cluster.wipe("server-2");
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_have_the_result_and_the_queue();
}

#[test]
fn a_last_survivor_that_was_rejoining_and_whose_log_is_damaged_keeps_its_results_and_its_queue() {
    let cluster = Cluster::with_a_result_and_a_queue();
    kill(cluster.begin_to_rejoin());
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    let log = cluster.test_dir.path("c/server-1/etcd/data/member/wal");
    fs::create_dir_all(&log).unwrap();
    fs::write(log.join("0000000000000000-0000000000000000.wal"), "rot").unwrap();
    let _servers = cluster.rescue_server_1();
    cluster.assert_all_have_the_result_and_the_queue();
}

#[test]
fn a_server_whose_etcd_stops_following_the_others_rejoins_them() {
    let cluster = Cluster::with_workers(0);
    let stuck = cluster.server("server 2", |server| server.name == "server-2");
    signal(stuck.etcd_pid.unwrap(), Signal::STOP);
    cluster.server("a new member", |it| it.name == stuck.name && it.etcd_pid != stuck.etcd_pid);
}

#[test]
fn a_learner_that_never_catches_up_keeps_no_restarted_server_out() {
    let cluster = Cluster::new("--servers 5 --workers 0");
    cluster.kill_server("server-5");
    let stuck = "[ \"$1\" = --version ] || exec sleep 600";
    let fifth = cluster.start_server_after("server-5", stuck, "");
    wait_for("its learner", || fifth.complained().contains("rejoining etcd").then_some(()));
    cluster.kill_server("server-4");
    let _fourth = cluster.start_server("server-4");
    wait_for("its answer", || cluster.runs_at(3));
}
