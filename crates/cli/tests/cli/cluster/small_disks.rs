//! Servers and workers whose disks run out of bytes or of inodes.

use std::fs;

use fabric_cluster::ClusterFile;
use fabric_cluster::api::{Claim, GetStatus, Join, WorkerStatus};
use fabric_study::BUILD;

use super::folders::{UNSHARE, can_mount};
use super::{Cluster, SERVERS, THERE};
use crate::harness::{Running, wait_for};

impl Cluster {
    /// Starts a command for which `disk` is a tmpfs with these `options`. etcd is kept off it.
    fn start_with_disk(&self, options: &str, command: &str) -> Option<Running> {
        let mount = format!("mkdir -p disk etcd && mount -t tmpfs -o {options} small disk");
        self.test_dir.write("small", format!("{mount} && ln -s ../etcd disk && exec \"$@\""));
        can_mount(&self.test_dir, "small")
            .then(|| self.test_dir.start_under(&format!("{UNSHARE} sh small"), command))
    }

    pub(super) fn move_server_1_to_disk(&self, options: &str) -> Option<Running> {
        self.kill_server("server-1");
        self.start_with_disk(options, "cluster server c/server-1.toml --dir disk")
    }
}

#[test]
fn a_store_that_has_used_up_its_inodes_says_so_and_can_delete_a_whole_sweep() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let Some(_server) = cluster.move_server_1_to_disk("size=100m,nr_inodes=450") else { return };
    cluster.begin_again();
    cluster.wait_for_servers(1);
    let _command =
        cluster.start("sweep scenario.toml --scheme hpcc --seeds 100 --metrics-only --out o");
    let sweep = cluster.sweep_of(100);
    wait_for("a warning", || {
        let warnings = cluster.remote.call(&GetStatus {}).ok()?.warnings;
        warnings.into_iter().find(|it| it.contains("the disk is full"))
    });
    cluster.call(&format!("sweeps cancel {sweep}")).exits(0);
    cluster.call(&format!("runs delete --sweep {sweep}")).exits(0);
    cluster.finish_run(1);
}

#[test]
fn a_server_that_can_store_no_record_sends_its_workers_to_another() {
    let cluster = Cluster::with_workers(0);
    let Some(server) = cluster.move_server_1_to_disk("size=4m") else { return };
    wait_for("server 1", || cluster.runs_at(0));
    let ballast = format!("/proc/{}/cwd/disk/ballast", server.child.id());
    fs::write(&ballast, vec![0; 4 << 20]).unwrap_err();
    let _command = cluster.start("run scenario.toml --scheme hpcc --out o");

    let full = cluster.client_of(0);
    let claim = || {
        let join = Join { build: BUILD.into(), status: WorkerStatus::default() };
        let worker = cluster.remote.call(&join)?;
        let claim = Claim { build: BUILD.into(), worker, claim: 0, room: Default::default() };
        cluster.remote.wait(full.call(&claim))
    };
    wait_for("a refusal", || claim().err().filter(|it| it.message.contains("cannot store")));
    wait_for("a warning", || {
        let warnings = cluster.remote.call(&GetStatus {}).ok()?.warnings;
        warnings.into_iter().find(|it| it.contains("full on server-1, so it cannot store"))
    });
    fs::remove_file(ballast).unwrap();
    wait_for("the run", || claim().ok().flatten());
}

#[test]
fn a_worker_does_not_fill_its_disk_with_the_inputs_of_earlier_runs() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let scenario = "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = '0.csv' }]";
    cluster.test_dir.write("flows.toml", scenario);
    let names = Vec::from_iter((0..12).map(|number| format!("{number}.csv")));
    for (number, name) in names.iter().enumerate() {
        let flows = format!("src,dst,bytes,start_ns\n0,1,1000,{number}");
        cluster.test_dir.write(name, flows + &"\n".repeat(3 << 20));
    }
    let vary = format!("--vary flows.0.file={}", names.join(","));
    let command =
        cluster.start(&format!("sweep flows.toml --scheme hpcc {vary} --metrics-only --out o"));
    cluster.sweep_of(12);
    let worker = format!("cluster worker --threads 1 --scratch disk {THERE}");
    let Some(worker) = cluster.start_with_disk("size=40m", &worker) else { return };
    command.wait().exits(0);
    assert!(!worker.complained().contains("taking no runs"));
}

#[test]
fn a_server_whose_disk_hangs_sends_its_callers_to_another() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    // Opening a pipe waits, as any call does on a disk that hangs.
    let mark = cluster.test_dir.path("c/server-1/store/cluster-id");
    fs::remove_file(&mark).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&mark).status().unwrap().success());
    let client = cluster.client_of(0);
    let status = || cluster.remote.wait(client.call(&GetStatus {}));
    wait_for("a refusal", || status().err().filter(|it| it.message.contains("its disk hangs")));
    let _writer = fs::File::options().write(true).open(mark).unwrap();
    wait_for("an answer", || status().ok());
}

#[test]
fn every_server_serves_results_while_two_full_disks_hold_up_a_deletion() {
    let cluster = Cluster::with_workers(1);
    let [unwanted, kept] = [1, 2].map(|seed| cluster.finish_run(seed).key);
    let test_dir = &cluster.test_dir;
    let mount = "mkdir -p disk $1 && mount -t tmpfs -o size=4m small disk && ln -s ../$1 disk/etcd";
    test_dir.write("small", format!("{mount} && shift && exec \"$@\""));
    if !can_mount(test_dir, "small trial") {
        return;
    }
    let fetch = |index: usize, out: &str| {
        let (client, out) = (cluster.client_of(index), test_dir.path(&format!("{out}-{index}")));
        wait_for("a fetch", || cluster.remote.wait(client.fetch(kept, &out)).ok());
    };
    let servers = [0, 1].map(|index| {
        let name = SERVERS[index];
        cluster.kill_server(name);
        let server = format!("cluster server c/{name}.toml --dir disk");
        let server = test_dir.start_under(&format!("{UNSHARE} sh small {name}"), &server);
        fetch(index, "before");
        server
    });
    let ballasts = servers.each_ref().map(|it| format!("/proc/{}/cwd/disk/ballast", it.child.id()));
    ballasts.iter().for_each(|it| _ = fs::write(it, vec![0; 4 << 20]).unwrap_err());
    let records = || fs::read_dir(test_dir.path("c/server-3/store/records")).unwrap().flatten();
    let _deletion = cluster.start(&format!("runs delete {unwanted}"));
    wait_for("its record", || {
        records().find(|it| fs::read_to_string(it.path()).is_ok_and(|it| it.contains("deleted_at")))
    });

    (0..3).for_each(|index| fetch(index, "after"));
    ballasts.iter().for_each(|it| fs::remove_file(it).unwrap());
    wait_for("the deletion", || cluster.runs_at(0).filter(|runs| runs.len() == 1));
}

#[test]
fn a_server_says_that_its_disk_hangs_although_only_fsync_does() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let test_dir = &cluster.test_dir;
    cluster.kill_server("server-1");
    let library = test_dir.compile_library("hold_syncs", include_str!("hold_syncs.c"));
    let preload = format!("env LD_PRELOAD={}", library.display());
    let _server = test_dir.start_under(&preload, "cluster server c/server-1.toml --dir c/server-1");
    cluster.wait_for_servers(1);
    test_dir.write("hold", "");
    let client = cluster.client_of(0);
    let status = || cluster.remote.wait(client.call(&GetStatus {}));
    wait_for("a refusal", || status().err().filter(|it| it.message.contains("its disk hangs")));
    fs::remove_file(test_dir.path("hold")).unwrap();
    wait_for("an answer", || status().ok());
}

#[test]
fn records_never_take_the_room_that_full_stores_need_for_a_deletion() {
    for (servers, small) in [(3, 1), (5, 3)] {
        let cluster =
            Cluster::new(&format!("--servers {servers} --workers 2 --as-separate-machines"));
        let test_dir = &cluster.test_dir;
        let mount =
            "mkdir -p disk $1 && mount -t tmpfs -o size=3m small disk && ln -s ../$1 disk/etcd";
        test_dir.write("small", format!("{mount} && shift && exec \"$@\""));
        if !can_mount(test_dir, "small trial") {
            return;
        }
        let small = Vec::from_iter((0..small).map(|index| {
            let name = SERVERS[index];
            cluster.kill_server(name);
            let server = format!("cluster server c/{name}.toml --dir disk");
            let server = test_dir.start_under(&format!("{UNSHARE} sh small {name}"), &server);
            wait_for("its answer", || cluster.runs_at(index));
            server
        }));

        // The records of one sweep fit only in place of files, and those of the other do not fit at all.
        let seeds = if small.len() == 1 { 150 } else { 900 };
        let sweep = format!(
            "sweep scenario.toml --set reads.0.bytes=1kB --scheme hpcc --seeds {seeds} --out o"
        );
        let (command, sweep) = (cluster.start(&sweep), cluster.sweep_of(seeds));
        if small.len() == 1 {
            command.wait().exits(0);
        } else {
            cluster.wait_for_log("worker-1", "last room for deletions");
            cluster.call(&format!("sweeps cancel {sweep}")).exits(0);
        }
        let mut saved = cluster.runs();
        saved.retain(|run| run.result.is_some());
        let keys = Vec::from_iter(saved.iter().map(|run| run.key.short()));
        cluster.call(&format!("runs fetch {} --out back", keys.join(" "))).exits(0);
        cluster.call(&format!("runs delete {}", keys.join(" "))).exits(0);
        cluster.wait_for_servers(servers);
    }
}

#[test]
fn a_worker_whose_file_names_only_a_full_server_saves_its_results_on_the_others() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_server("server-3");
    let settings = fs::read_to_string(cluster.test_dir.path("c/server-3.toml")).unwrap();
    cluster.test_dir.write("c/server-3.toml", format!("keep_free_mb = 1000000000\n{settings}"));
    cluster.up(0);
    let full = cluster.server("the full server", |it| it.is_full);
    let mut file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    file.servers = vec![full.url];
    cluster.test_dir.write("only.toml", toml::to_string(&file).unwrap());

    let _worker =
        cluster.test_dir.start("cluster worker --threads 1 --scratch c --cluster only.toml");
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
}
