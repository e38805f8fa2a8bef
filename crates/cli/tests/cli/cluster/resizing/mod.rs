//! Adding servers to a running cluster, and removing them.

mod keys;
mod last_copies;
mod lists;
mod old_lists;
mod placement;
mod repairs;
mod restores;
mod shut_out;
mod tokens;

use std::fs;

use fabric_cluster::api::{ClusterStatus, GetStatus, RunPage};
use fabric_cluster::{Remote, RunRecord};

use super::load::under_load;
use super::{Cluster, THERE, bundle, own_addresses};
use crate::harness::{Ended, INCAST, TestDir, wait_for};

/// A line for a server's file, with which it refuses every file.
const NO_ROOM: &str = "keep_free_mb = 1_000_000_000\n";

impl Cluster {
    /// Those of the `servers` that have a sound copy of a run's result.
    fn holders(&self, run: &RunRecord, servers: &[usize]) -> Vec<usize> {
        let holds = |number: &usize| self.holds(&format!("server-{number}"), bundle(run));
        servers.iter().copied().filter(holds).collect()
    }

    /// Waits until each of the `runs` is on exactly so many of the `servers`, and returns how many each has.
    fn wait_for_copies(&self, copies: usize, runs: &[RunRecord], servers: &[usize]) -> Vec<usize> {
        for run in runs {
            wait_for("its copies", || (self.holders(run, servers).len() == copies).then_some(()));
        }
        servers
            .iter()
            .map(|&it| runs.iter().flat_map(|run| self.holders(run, &[it])).count())
            .collect()
    }

    /// Does as [`Self::wait_for_copies`] for files that have moved wholly to other servers. The day for which a surplus
    /// copy of those is kept for backups passes meanwhile.
    fn wait_a_day_for_copies(
        &self,
        copies: usize,
        runs: &[RunRecord],
        servers: &[usize],
    ) -> Vec<usize> {
        for run in runs {
            wait_for("its copies", || {
                self.let_a_day_pass_for_late_copies(servers);
                (self.holders(run, servers).len() == copies).then_some(())
            });
        }
        self.wait_for_copies(copies, runs, servers)
    }

    fn let_a_day_pass_for_late_copies(&self, servers: &[usize]) {
        let then = std::time::SystemTime::now() - std::time::Duration::from_secs(24 * 3600 + 60);
        let folders =
            servers.iter().map(|it| self.test_dir.path(&format!("c/server-{it}/store/late")));
        for mark in folders.flat_map(fs::read_dir).flatten().flatten() {
            _ = fs::File::open(mark.path()).and_then(|it| it.set_modified(then));
        }
    }

    /// Saves so many local runs, from this seed on, and returns all the runs that the cluster has.
    fn save_runs(&self, seed: u64, count: usize) -> Vec<RunRecord> {
        self.try_to_save(seed, count).exits(0);
        let listed = self.call("runs list --json --limit 1000").exits(0).stdout;
        serde_json::from_str::<RunPage>(&listed).unwrap().runs
    }

    fn try_to_save(&self, seed: u64, count: usize) -> Ended {
        let run = format!("run scenario.toml --scheme hpcc --seed {seed} --seeds {count}");
        if !self.test_dir.path(&format!("local-{seed}")).exists() {
            self.test_dir.call(&format!("{run} --threads 1 --out local-{seed}")).exits(0);
        }
        self.call(&format!("save local-{seed}"))
    }

    fn assert_fetches(&self, runs: &[RunRecord]) {
        let ids = Vec::from_iter(runs.iter().map(|run| run.key.short())).join(" ");
        self.call(&format!("runs fetch {ids} --out fetched")).exits(0);
    }

    fn edit_file_of(&self, number: usize, edit: impl Fn(String) -> String) {
        let file = self.test_dir.path(&format!("c/server-{number}.toml"));
        fs::write(&file, edit(fs::read_to_string(&file).unwrap())).unwrap();
    }

    /// Kills a server, and removes its folder.
    fn lose(&self, number: usize) {
        self.kill_server(&format!("server-{number}"));
        let folder = self.test_dir.path(&format!("c/server-{number}"));
        wait_for("its removal", || fs::remove_dir_all(&folder).ok());
    }

    fn add_server(&self) -> Ended {
        let [host, ..] = own_addresses();
        self.test_dir.call(&format!("cluster add-server {host} --dir c")).exits(0)
    }

    fn remove_server(&self, number: usize) -> Ended {
        self.test_dir.call(&format!("cluster remove-server server-{number} --dir c"))
    }

    /// Repeats the command for as long as it is refused, as it is while servers are still starting.
    fn remove_server_in_the_end(&self, number: usize) {
        let remove = || Some(self.remove_server(number)).filter(|it| it.code != Some(3));
        wait_for("its removal", remove).exits(0);
    }

    /// Waits until the servers that `cluster.toml` names now give a status that `is_so`.
    fn status_where(&self, what: &str, is_so: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let remote = Remote::open(&self.test_dir.path("c")).unwrap();
        wait_for(what, || remote.call(&GetStatus {}).ok().filter(&is_so))
    }

    /// Waits until exactly so many servers are up and have the latest list, and returns its version.
    fn wait_until_up_to_date(&self, count: usize) -> u64 {
        let status = self.status_where("the servers", |status| {
            status.servers.len() == count
                && !status.warnings.iter().any(|it| it.contains("take up"))
        });
        status.servers[0].members_version.into()
    }

    fn wait_until_settled_with(&self, count: usize) {
        wait_for("every server", || {
            let status = self.status();
            let up = status.servers.iter().filter(|server| server.lacking == Some(0)).count();
            let is_changing =
                status.warnings.iter().any(|it| it.contains("take up") || it.contains("is down"));
            (up == count && !is_changing).then_some(())
        });
    }
}

#[test]
fn sweeps_go_on_while_three_servers_are_added_and_the_first_three_are_removed() {
    let cluster = Cluster::with_workers(2);
    under_load(&cluster.test_dir, "", |load| {
        let mut runs = cluster.runs();
        runs.retain(|run| run.result.is_some());
        for host in own_addresses() {
            cluster.test_dir.call(&format!("cluster add-server {host} --dir c")).exits(0);
        }
        cluster.up(2);
        cluster.wait_until_settled_with(6);
        let held = cluster.wait_a_day_for_copies(3, &runs, &[1, 2, 3, 4, 5, 6]);
        assert!(held[3..].iter().sum::<usize>() > 0, "{held:?}");

        // The first is lost for good, and the next two are running.
        cluster.kill_server("server-1");
        wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-1")).ok());
        for number in 1..=3 {
            cluster
                .test_dir
                .call(&format!("cluster remove-server server-{number} --dir c"))
                .exits(0);
            load.goes_on();
        }
        for server in ["server-4", "server-5", "server-6"] {
            assert!(runs.iter().all(|run| cluster.holds(server, bundle(run))));
        }
        cluster
            .test_dir
            .call("cluster remove-server server-4 --dir c")
            .exits(2)
            .complains("add one first");
        let again = cluster.test_dir.call("cluster server c/server-2.removed --dir c/server-2");
        again.exits(2).complains("server-2 has been removed");
        let afresh = cluster.test_dir.call("cluster server c/server-1.removed --dir c/server-1");
        afresh.exits(2).complains("server-1 has been removed");

        cluster.kill_server("server-5");
        load.goes_on();
        wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-5")).ok());
        cluster.up(2);
        cluster.wait_for_copies(3, &runs, &[4, 5, 6]);
    });
}

#[test]
fn three_servers_are_removed_by_commands_that_are_given_at_once() {
    let cluster = Cluster::new("--servers 6 --workers 1 --as-separate-machines");
    let run = cluster.finish_run(7);
    cluster.wait_until_settled_with(6);
    let remove = |number| {
        // A removal whose turn has not come in time is refused, and has changed nothing.
        let ended = wait_for("its turn", || {
            let ended =
                cluster.test_dir.call(&format!("cluster remove-server server-{number} --dir c"));
            cluster.test_dir.path(&format!("c/server-{number}.removed")).exists().then_some(ended)
        });
        ended.exits(0);
    };
    std::thread::scope(|scope| (1..=3).for_each(|number| _ = scope.spawn(move || remove(number))));
    cluster.wait_for_copies(3, &[run], &[4, 5, 6]);
    cluster.finish_run(8);
}

#[test]
fn five_servers_with_three_copies_outlive_the_loss_of_two_disks() {
    let cluster = Cluster::new("--servers 5 --workers 2 --as-separate-machines");
    under_load(&cluster.test_dir, "", |load| {
        let mut runs = cluster.runs();
        runs.retain(|run| run.result.is_some());
        cluster.wait_for_copies(3, &runs, &[1, 2, 3, 4, 5]);
        let lost = ["server-4", "server-5"];
        lost.iter().for_each(|server| cluster.kill_server(server));
        lost.iter().for_each(|server| cluster.wipe(server));
        load.goes_on();
        cluster.up(2);
        load.goes_on();
        cluster.wait_for_copies(3, &runs, &[1, 2, 3, 4, 5]);
    });
}

#[test]
fn no_server_is_removed_until_the_others_hold_their_shares() {
    let cluster = Cluster::new("--servers 5 --workers 1 --as-separate-machines");
    let restart_three_with = |edit: &dyn Fn(String) -> String| {
        for number in 3..=5 {
            cluster.edit_file_of(number, edit);
            cluster.kill_server(&format!("server-{number}"));
            cluster.up(1);
        }
    };
    let remove = |name| cluster.test_dir.call(&format!("cluster remove-server {name} --dir c"));
    restart_three_with(&|text| format!("{NO_ROOM}{text}"));
    let run = cluster.finish_run(7);
    cluster.server("one that lacks it", |server| server.unobtainable > 0);
    remove("server-1").exits(3).complains("no server is removed");

    restart_three_with(&|text| text.replace(NO_ROOM, ""));
    cluster.wait_until_settled_with(5);
    remove("server-1").exits(0);
    remove("server-2").exits(0);
    cluster.call(&format!("runs fetch {} --out fetched", run.key)).exits(0);
}

#[test]
fn a_server_that_is_lost_as_it_joins_stops_nothing_and_can_be_removed() {
    let cluster = Cluster::with_workers(1);
    let [host, ..] = own_addresses();
    cluster.test_dir.call(&format!("cluster add-server {host} --dir c")).exits(0);
    let port = std::net::TcpListener::bind((&*host, fabric_cluster::setup::DEFAULT_PORT)).unwrap();
    cluster.start_server("server-4").wait().exits(3).complains("cannot listen");
    drop(port);
    cluster.kill_server("server-1");
    let _first = cluster.start_server("server-1");
    cluster.finish_run(7);

    cluster.test_dir.call("cluster remove-server server-4 --dir c").exits(0);
    cluster.kill_server("server-2");
    cluster.finish_run(8);
}

#[test]
fn a_server_is_added_over_tls_and_an_earlier_cluster_file_still_works() {
    let (test_dir, [fourth, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let hosts = own_addresses().join(",");
    test_dir
        .call(&format!("cluster setup --servers {hosts} --as-separate-machines --dir c"))
        .exits(0);
    fs::copy(test_dir.path("c/cluster.toml"), test_dir.path("earlier.toml")).unwrap();
    let start =
        |number| test_dir.start(&format!("cluster server c/server-{number}.toml --dir d{number}"));
    let _servers = [1, 2, 3].map(start);
    let _worker = test_dir.start("cluster worker --threads 1 --scratch c --cluster earlier.toml");
    let earlier = Remote::open(&test_dir.path("earlier.toml")).unwrap();
    let wait_for_servers = |count| {
        wait_for("every server", || {
            earlier.call(&GetStatus {}).ok().filter(|it| it.servers.len() == count)
        });
    };
    wait_for_servers(3);

    test_dir.call(&format!("cluster add-server {fourth} --dir c")).exits(0).prints("server-4.toml");
    test_dir.call(&format!("cluster add-server {fourth} --dir c")).exits(2).complains("already");
    test_dir.call("cluster add-server a/b --dir c").exits(2).complains("not a machine's name");
    let _fourth = start(4);
    wait_for_servers(4);
    test_dir.call("run scenario.toml --out o --cluster earlier.toml").exits(0);
    test_dir.call(&format!("run scenario.toml --seed 2 --out p {THERE}")).exits(0);
    assert_eq!(test_dir.run_folder("p", "hpcc", 2).summary()["saved"], true);
}

#[test]
fn a_command_that_waits_moves_on_when_the_last_server_of_its_file_is_removed() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let mut file = fabric_cluster::ClusterFile::read(&cluster.test_dir.path("c")).unwrap();
    file.servers.truncate(1);
    cluster.test_dir.write("first.toml", toml::to_string(&file).unwrap());
    let mut command =
        cluster.test_dir.start("run scenario.toml --scheme hpcc --out o --cluster first.toml");
    cluster.sweep_of(1);
    cluster.remove_server_in_the_end(1);
    cluster.up(1);
    wait_for("its end", || command.child.try_wait().unwrap());
    command.wait().exits(0);
}

#[test]
fn results_of_a_cluster_on_one_machine_are_called_saved_once_a_second_has_them() {
    let cluster = Cluster::new("--servers 1 --workers 1 --as-separate-machines");
    let sweep =
        |out| cluster.call(&format!("sweep scenario.toml --scheme hpcc --out {out}")).exits(0);
    sweep("first").complains("not saved");
    cluster.add_server();
    cluster.up(1);
    cluster.wait_until_settled_with(2);
    assert!(!sweep("again").stderr.contains("not saved"));
    let summary = cluster.runs().remove(0).result.unwrap().measured.summary;
    assert_eq!((summary.saved, summary.copies), (true, 2));
}
