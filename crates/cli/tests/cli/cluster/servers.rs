//! Starting, ending and asking a cluster's servers one by one, and exchanging their disks.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use fabric_cluster::api::{FindRun, GetStatus, ListRuns};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, RunRecord, State};

use super::{Cluster, SERVERS};
use crate::harness::{Running, wait_for};

impl Cluster {
    pub(super) fn start_server_with(&self, name: &str, flag: &str) -> Running {
        self.test_dir.start(&format!("cluster server c/{name}.toml --dir c/{name} {flag}"))
    }

    /// Starts a server that runs these shell commands whenever it starts etcd, before it does.
    pub(super) fn start_server_after(&self, name: &str, commands: &str, flag: &str) -> Running {
        let etcd = format!("#!/bin/sh\n[ $1 = --version ] || {{ {commands}; }}\n");
        self.test_dir.write("etcd", etcd + "PATH=${PATH#*:} exec etcd \"$@\"");
        fs::set_permissions(self.test_dir.path("etcd"), fs::Permissions::from_mode(0o755)).unwrap();
        self.test_dir.write("wrapper", "PATH=$PWD:$PATH exec \"$@\"");
        self.start_server_likewise(name, flag)
    }

    /// Starts another with the same commands.
    pub(super) fn start_server_likewise(&self, name: &str, flag: &str) -> Running {
        self.test_dir.start_under(
            "sh wrapper",
            &format!("cluster server c/{name}.toml --dir c/{name} {flag}"),
        )
    }

    /// Has a run done with this seed, and gives its record.
    pub(super) fn finish_run(&self, seed: u64) -> RunRecord {
        self.call(&format!("run scenario.toml --scheme hpcc --seed {seed} --out o{seed}")).exits(0);
        self.run_where("its record", |run| run.seed == seed)
    }

    /// Puts the folder `from` in the place of a dead server's.
    pub(super) fn swap_in(&self, from: &str, name: &str) {
        let folder = self.test_dir.path(&format!("c/{name}"));
        wait_for("its removal", || fs::remove_dir_all(&folder).ok());
        fs::rename(self.test_dir.path(from), folder).unwrap();
    }

    /// Leaves a run in the queue of a cluster that has no workers.
    pub(super) fn queue_run(&self) {
        let _command = self.start("run scenario.toml --scheme hpcc --out queued");
        self.sweep_of(1);
        self.wait_until_every_store_has_it();
    }

    /// The runs that one server lists, if it answers.
    pub(super) fn runs_at(&self, index: usize) -> Option<Vec<RunRecord>> {
        let page = self.client_of(index);
        let page = self.remote.wait(page.list(ListRuns { limit: 99, ..ListRuns::default() }));
        page.ok().map(|page| page.runs)
    }

    pub(super) fn client_of(&self, index: usize) -> Client {
        let all = ClusterFile::read(&self.test_dir.path("c/cluster.toml")).unwrap();
        let one = ClusterFile { servers: vec![all.servers[index].clone()], ..all };
        Client::new(&one).unwrap().with_retry_timeout(Duration::ZERO)
    }

    pub(super) fn wait_until_it_says(&self, index: usize, text: &str) {
        let client = self.client_of(index);
        wait_for(text, || {
            let error = self.remote.wait(client.call(&GetStatus {})).expect_err("it answers");
            error.message.contains(text).then_some(())
        });
    }

    /// The first answer of each server must have exactly these seeds, in this state.
    pub(super) fn assert_all_list(&self, seeds: &[u64], state: State) {
        for (index, name) in SERVERS.iter().enumerate() {
            let mut runs = wait_for(name, || self.runs_at(index));
            runs.sort_by_key(|run| run.seed);
            let found = Vec::from_iter(runs.iter().map(|run| (run.seed, run.state)));
            assert_eq!(found, Vec::from_iter(seeds.iter().map(|&it| (it, state))), "at {name}");
        }
    }

    /// The first answer of each server must be that there is no such run.
    pub(super) fn assert_none_has(&self, run: &RunRecord) {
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

    pub(super) fn kill_all_servers(&self) {
        SERVERS.iter().for_each(|server| self.kill_server(server));
    }

    pub(super) fn wait_until_no_store_is_unheard(&self) {
        wait_for("no store to be unheard", || {
            let warnings = self.remote.call(&GetStatus {}).ok()?.warnings;
            warnings.iter().all(|it| !it.contains("may lack results")).then_some(())
        });
    }

    /// The names of the files in a server's `store/records/`.
    fn records_in(&self, name: &str) -> BTreeSet<String> {
        let files = fs::read_dir(self.test_dir.path(&format!("c/{name}/store/records")));
        files.into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string()).collect()
    }

    /// Waits until a server has a record of this run or sweep, and gives its path.
    pub(super) fn record_of(&self, name: &str, subject: Hash) -> PathBuf {
        let is_its = |file: &String| file.starts_with(&subject.to_string());
        let file = wait_for("its record", || self.records_in(name).into_iter().find(is_its));
        self.test_dir.path(&format!("c/{name}/store/records/{file}"))
    }

    pub(super) fn wait_until_every_store_has_it(&self) {
        wait_for("the stores to agree", || {
            let [first, rest @ ..] = SERVERS.map(|name| self.records_in(name));
            rest.iter().all(|records| *records == first).then_some(())
        });
    }

    /// Gives up every disk but that of server 1, which is down.
    pub(super) fn rescue_server_1(&self) -> [Running; 3] {
        SERVERS[1..].iter().for_each(|server| self.wipe(server));
        let survivor = self.start_server_with("server-1", "--last-survivor");
        wait_for("the survivor", || self.runs_at(0));
        [survivor, self.start_server("server-2"), self.start_server("server-3")]
    }
}

pub(super) fn kill(mut server: Running) {
    server.child.kill().unwrap();
    server.wait();
}

#[test]
fn status_names_a_server_whose_etcd_is_too_old_to_join() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_server("server-3");
    // The installed etcd plays a later one on the first two servers. On the third it is refused, as a real one would be.
    let start = |name: &str, version: &str, run: &str| {
        let etcd =
            format!("#!/bin/sh\n[ $1 = --version ] && exec echo etcd Version: {version}\n{run}");
        fs::create_dir(cluster.test_dir.path(name)).unwrap();
        let path = cluster.test_dir.path(&format!("{name}/etcd"));
        fs::write(&path, etcd).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        cluster
            .test_dir
            .write(&format!("{name}/wrapper"), format!("PATH=$PWD/{name}:$PATH exec \"$@\""));
        let server = format!("cluster server c/{name}.toml --dir c/{name}");
        cluster.test_dir.start_under(&format!("sh {name}/wrapper"), &server)
    };
    let _newer = ["server-1", "server-2"].map(|name| {
        cluster.kill_server(name);
        start(name, "3.5.16", "PATH=${PATH#*:} exec etcd \"$@\"")
    });
    let _older = start("server-3", "3.4.23", "exit 1");
    wait_for("the warning", || {
        let said = cluster.call("cluster status").stdout;
        said.contains("server-3 has etcd 3.4, which cannot join the others' 3.5").then_some(())
    });
}
