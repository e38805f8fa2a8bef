//! Servers that are told to go on without some disks, and what happens when those disks turn up.

use std::{fs, slice};

use fabric_cluster::api::{CancelSweep, DeleteRuns, GetStatus, ListSweeps};
use fabric_cluster::{ClusterFile, Hash, RunRecord, State};
use rustix::process::Signal;

use super::servers::kill;
use super::{Cluster, SERVERS, bundle, signal};
use crate::harness::{Running, wait_for};
use crate::site::Site;

impl Cluster {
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

    /// Starts the first server as the last survivor, and each of the others once the one before answers.
    fn rescue_in_order(&self, indices: [usize; 3]) -> [Running; 3] {
        indices.map(|index| {
            let flag = if index == indices[0] { "--last-survivor" } else { "" };
            let server = self.start_server_with(SERVERS[index], flag);
            wait_for(SERVERS[index], || self.runs_at(index));
            server
        })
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

    /// Gives servers 1 and 3, which are dead, empty folders and keeps theirs as `old-*`.
    fn give_up_disks_1_and_3(&self) {
        for name in ["server-1", "server-3"] {
            let [folder, old] = ["c/", "old-"].map(|it| self.test_dir.path(&format!("{it}{name}")));
            fs::rename(folder, old).unwrap();
        }
    }

    /// Saves the folder `local` once servers 1 and 3 have joined with new disks, and leaves every
    /// server dead.
    fn save_on_new_disks(&self) {
        self.give_up_disks_1_and_3();
        let servers = self.rescue_in_order([1, 0, 2]);
        self.wait_until_no_store_is_unheard();
        self.call("save local").exits(0);
        self.wait_until_every_store_has_it();
        servers.into_iter().for_each(kill);
    }

    /// A server writes down what it knows four times a second.
    fn wait_until_server_1_has_noted_every_boot(&self) {
        wait_for("three boots", || {
            let json = fs::read(self.test_dir.path("c/server-1/store/peers.json")).ok()?;
            let memory: serde_json::Value = serde_json::from_slice(&json).ok()?;
            (memory["boots"].as_array()?.len() >= SERVERS.len()).then_some(())
        });
    }

    /// A server that ran on after the snapshot would know that it is old, and would rightly refuse it.
    fn kill_all_servers_and_snapshot_the_first(&self) {
        self.kill_all_servers();
        self.copy("c/server-1", "snapshot");
    }
}

#[test]
fn last_survivor_is_refused_while_the_others_have_a_quorum_or_later_records() {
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
    rescue().exits(2).complains("server-1 has later records");

    let _others = ["server-2", "server-3"].map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn a_good_disk_brings_back_what_two_trusted_disks_had_forgotten() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    cluster.confirm_a_run_that_server_1_then_forgets();
    let _trusted =
        ["server-1", "server-3"].map(|name| cluster.start_server_with(name, "--trust-this-disk"));
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));

    let _good = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[1], State::Finished);
}

/// Has servers 1 and 2 save a result, and returns them. The snapshot of server 1 is from before.
fn save_without_server_3(cluster: &Cluster) -> [Running; 2] {
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    cluster.save_on([0, 1])
}

/// Has servers 1 and 3 go on from the snapshot and queue a run, and returns them.
fn queue_without_server_2(cluster: &Cluster) -> [Running; 2] {
    cluster.swap_in("snapshot", "server-1");
    let two = [0, 2].map(|index| cluster.start_server_with(SERVERS[index], "--trust-this-disk"));
    queue_on(cluster, two)
}

fn queue_on(cluster: &Cluster, two: [Running; 2]) -> [Running; 2] {
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(2)));
    let _command = cluster.start("run scenario.toml --scheme hpcc --seed 7 --out queued");
    cluster.sweep_of(1);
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
    let cluster = Cluster::with_workers(0);
    save_without_server_3(&cluster).into_iter().for_each(kill);
    queue_without_server_2(&cluster).into_iter().for_each(kill);
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    assert_all_have_both_histories(&cluster);
}

#[test]
fn a_server_that_wakes_with_another_history_does_not_stop_those_that_went_on_from_an_old_disk() {
    let cluster = Cluster::with_workers(0);
    let [first, _second] = save_without_server_3(&cluster);
    let second = wait_for("server 2", || {
        let servers = cluster.remote.call(&GetStatus {}).ok()?.servers;
        servers.into_iter().find(|server| server.name == "server-2")
    });
    let pids = [second.pid, second.etcd_pid.unwrap()];
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    kill(first);
    let [first, _third] = queue_without_server_2(&cluster);
    kill(first);
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let _first = cluster.start_server("server-1");
    assert_all_have_both_histories(&cluster);
}

#[test]
fn a_trusted_old_disk_that_has_no_quorum_yet_gives_way_to_the_good_one_that_returns() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_server("server-3");
    cluster.snapshot("server-1");
    let command = cluster.start("run scenario.toml --scheme hpcc --out queued");
    cluster.sweep_of(1);
    kill(command);
    SERVERS[..2].iter().for_each(|server| cluster.kill_server(server));
    cluster.swap_in("snapshot", "server-1");
    let _third = cluster.start_server("server-3");
    let _first = cluster.start_server_with("server-1", "--trust-this-disk");
    cluster.wait_until_it_says(0, "server-2 must answer");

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
        cluster.call("runs list").exits(0).complains("until it has heard the store of server-2");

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
fn servers_that_are_rolled_back_with_their_memory_deny_no_result_until_the_absent_one_is_back() {
    // No process can be rolled back here, so the time after the snapshot is played first.
    let cluster = Cluster::with_workers(1);
    cluster.kill_all_servers();
    SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
    cluster.up(1);
    let confirmed = cluster.finish_run(7);
    cluster.wait_until_all_hold_everything();
    cluster.wait_until_every_store_has_it();
    cluster.kill_all_servers();
    cluster.copy("c/server-2", "later");
    SERVERS.iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    cluster.up(1);
    cluster.wait_until_no_store_is_unheard();

    cluster.kill_server("server-2");
    cluster.assert_cannot_tell(&[0, 2], &confirmed);
    cluster.swap_in("later", "server-2");
    cluster.up(1);
    cluster.assert_all_list(&[7], State::Finished);
}

#[test]
fn two_old_disks_wait_for_the_good_ones_although_every_server_answers() {
    let cluster = Cluster::with_workers(1);
    cluster.kill_all_servers();
    SERVERS[..2].iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
    cluster.up(1);
    cluster.finish_run(7);
    let is_witnessed = || (0..2).all(|index| cluster.high_water_mark("c/server-3", index) > 0);
    wait_for("server 3 to hear of them", || is_witnessed().then_some(()));
    cluster.kill_all_servers();
    SERVERS[..2].iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    (0..3).for_each(|index| cluster.wait_until_it_says(index, "--last-survivor"));
}

#[test]
fn a_run_that_is_done_again_and_deleted_does_not_come_back_with_an_unheard_store() {
    for are_ledgers_lost in [false, true] {
        let cluster = Cluster::with_workers(1);
        cluster.wait_until_server_1_has_noted_every_boot();
        let (_, servers) = cluster.go_back_to_before(|| [7, 8, 9].map(|it| cluster.finish_run(it)));
        let redo = |seed: u64| {
            _ = fs::remove_dir_all(cluster.test_dir.path(&format!("o{seed}")));
            cluster.finish_run(seed)
        };
        let [deleted, other] = [7, 8].map(redo);
        cluster.call(&format!("runs delete {} {}", deleted.key, other.key)).exits(0);
        let kept = redo(8);
        let _servers = cluster.bring_back_server_2(servers, are_ledgers_lost);
        cluster.assert_all_list(&[8, 9], State::Finished);
        cluster.assert_none_has(&deleted);
        assert_eq!(cluster.run_where("its record", |run| run.seed == 8), kept);
    }
}

#[test]
fn a_deleted_run_stays_deleted_although_the_servers_had_restarted_after_the_old_disk_was_copied() {
    for deletes_sweep in [false, true] {
        let cluster = Cluster::with_workers(1);
        cluster.kill_all_servers_and_snapshot_the_first();
        cluster.up(1);
        cluster.finish_run(7);
        cluster.wait_until_every_store_has_it();
        cluster.kill_all_servers();
        wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-3")).ok());
        let servers = cluster.go_on_from_the_snapshot();
        fs::remove_dir_all(cluster.test_dir.path("o7")).unwrap();
        let (run, sweep) = (cluster.finish_run(7), cluster.sweep_of(1));
        let what = if deletes_sweep { format!("--sweep {sweep}") } else { run.key.to_string() };
        cluster.call(&format!("runs delete {what}")).exits(0);

        let servers = cluster.bring_back_server_2(servers, false);
        cluster.assert_none_has(&run);
        cluster.wait_until_every_store_has_it();
        servers.into_iter().for_each(kill);
        let _servers = SERVERS.map(|name| cluster.start_server(name));
        cluster.assert_all_list(&[], State::Finished);
        let sweeps = cluster.remote.call(&ListSweeps { limit: 9 }).unwrap();
        assert_eq!(sweeps.len(), usize::from(!deletes_sweep));
    }
}

/// No server has run ever since the deletion, so only a clock could tell this from
/// `a_deletion_spares_a_result_that_other_servers_saved_after_it`.
#[test]
fn a_result_from_boots_that_a_deletion_never_saw_returns_and_can_be_deleted_for_good() {
    for order in [[1, 0, 2], [0, 2, 1]] {
        let cluster = Cluster::with_workers(0);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        cluster.kill_all_servers_and_snapshot_the_first();
        cluster.save_on([0, 1]).into_iter().for_each(kill);
        cluster.swap_in("snapshot", "server-1");
        let two = cluster.save_on([0, 2]);
        let run = cluster.run_where("its record", |_| true);
        cluster.call(&format!("runs delete {}", run.key)).exits(0);
        two.into_iter().for_each(kill);

        let _servers = cluster.rescue_in_order(order);
        cluster.assert_all_list(&[6], State::Finished);
        let (id, warning) = (run.key.short(), format!("{} was deleted", run.key.short()));
        cluster.call("runs list").exits(0).complains(&warning);
        cluster.call("cluster status").exits(0).prints(&warning);
        cluster.call(&format!("runs show {id}")).exits(0).complains(&warning);
        cluster.call(&format!("runs fetch {id} --out fetched")).exits(0).complains(&warning);
        cluster.wait_until_all_hold_everything();
        SERVERS.iter().for_each(|server| cluster.age(server, bundle(&run)));
        cluster.call(&format!("runs delete {}", run.key)).exits(0);
        cluster.assert_none_has(&run);
        let is_gone = || SERVERS.iter().all(|server| !cluster.holds(server, bundle(&run)));
        wait_for("its removal", || is_gone().then_some(()));
    }
}

#[test]
fn a_later_disk_deletes_nothing_that_was_done_or_asked_for_again_after_every_server_was_restored() {
    let cluster = Cluster::with_workers(0);
    let worker = cluster.start("cluster worker --threads 1 --scratch c");
    cluster.finish_run(7);
    kill(worker);
    let command = cluster.start("run scenario.toml --scheme hpcc --out queued");
    cluster.run_where("its submission", |run| run.seed == 1);
    kill(command);
    cluster.wait_until_all_hold_everything();
    cluster.kill_all_servers();
    SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
    let finish_both = || {
        cluster.up(0);
        let _worker = cluster.start("cluster worker --threads 1 --scratch c");
        wait_for("both results", || {
            cluster.runs_at(0).filter(|runs| runs.iter().all(|run| run.result.is_some()))
        })
    };
    let delete = DeleteRuns::of(&finish_both());
    assert_eq!(cluster.remote.call(&delete).unwrap(), 2);
    cluster.wait_until_every_store_has_it();
    cluster.kill_all_servers();
    cluster.copy("c/server-2", "later");

    SERVERS.iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    finish_both();
    cluster.call("run scenario.toml --scheme hpcc --seed 7 --out again").exits(0);
    cluster.kill_server("server-2");
    cluster.swap_in("later", "server-2");
    let _later = cluster.start_server("server-2");
    wait_for("server 2", || cluster.runs_at(1));
    cluster.assert_all_list(&[1, 7], State::Finished);
    let keys = Vec::from_iter(delete.runs.iter().map(Hash::to_string)).join(" ");
    cluster.call(&format!("runs fetch {keys} --out back")).exits(0);
}

#[test]
fn a_deletion_spares_a_newer_result_of_its_run_that_an_absent_store_has() {
    let cluster = Cluster::with_workers(1);
    let first = cluster.finish_run(7);
    cluster.wait_until_every_store_has_it();
    cluster.snapshot("server-1");
    cluster.kill_all_servers();
    let two = [0, 1].map(|index| cluster.start_server_with(SERVERS[index], "--trust-this-disk"));
    wait_for("their quorum", || cluster.runs_at(0).and(cluster.runs_at(1)));
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
    cluster.call("run scenario.toml --scheme hpcc --seed 7 --out again").exits(0);
    let newer = cluster.runs().remove(0);
    two.into_iter().for_each(kill);

    let servers = cluster.go_on_from_the_snapshot();
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
    let _servers = cluster.bring_back_server_2(servers, false);
    cluster.assert_all_list(&[7], State::Finished);
    assert_eq!(cluster.runs(), [fabric_cluster::RunRecord { has_returned: true, ..newer }]);
    cluster.call(&format!("runs fetch {} --out back", first.key)).exits(0);
}

#[test]
fn a_deletion_spares_a_result_that_other_servers_saved_after_it() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_store_has_it();
    let run = cluster.delete_without_server_2();

    // Neither of the next two has heard of the deletion.
    cluster.swap_in("snapshot", "server-1");
    cluster.save_on([0, 1]).into_iter().for_each(kill);

    let _servers = cluster.rescue_in_order([2, 1, 0]);
    cluster.assert_all_list(&[6], State::Finished);
    cluster.call(&format!("runs fetch {run} --out back")).exits(0);
}

#[test]
fn a_deletion_on_a_disk_that_was_given_up_spares_a_result_that_has_been_saved_since() {
    let cluster = Cluster::with_workers(0);
    cluster.wait_until_every_store_has_it();
    let run = cluster.delete_without_server_2();
    cluster.save_on_new_disks();

    cluster.swap_in("old-server-3", "server-3");
    let _servers = cluster.rescue_in_order([2, 1, 0]);
    cluster.assert_all_list(&[6], State::Finished);
    cluster.call(&format!("runs fetch {run} --out back")).exits(0);
}

#[test]
fn disks_that_were_given_up_and_put_back_remove_no_result_that_was_saved_in_between() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.delete_without_server_2();
    cluster.save_on_new_disks();
    ["server-1", "server-3"].iter().for_each(|it| cluster.swap_in(&format!("old-{it}"), it));
    let _servers = cluster.rescue_in_order([2, 0, 1]);
    cluster.assert_all_list(&[6], State::Finished);
    cluster.call(&format!("runs fetch {run} --out back")).exits(0);
}

#[test]
fn two_of_five_servers_delete_nothing_since_the_other_three_may_be_saving_it_again() {
    let cluster = Cluster::new("--servers 5 --copies 5 --workers 0 --as-separate-machines");
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.call("save local").exits(0);
    let delete = DeleteRuns::of(&cluster.runs());
    cluster.wait_until_all_hold_everything();
    cluster.record_of("server-1", delete.runs[0]);
    (1..=5).for_each(|number| cluster.kill_server(&format!("server-{number}")));
    let _first = cluster.start_server_with("server-1", "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(0));
    let _second = cluster.start_server("server-2");
    cluster.wait_until_it_says(1, "most of the other servers are silent");
    let error = cluster.remote.wait(cluster.client_of(0).call(&delete)).unwrap_err();
    assert!(error.message.contains("too few servers are up"), "{error}");
    cluster.call(&format!("runs fetch {} --out back", delete.runs[0])).exits(0);

    let _third = cluster.start_server("server-3");
    assert_eq!(wait_for("its confirmation", || cluster.remote.call(&delete).ok()), 1);
    cluster.assert_all_list(&[], State::Finished);
}

#[test]
fn an_unheard_stores_deletion_spares_a_result_that_has_since_been_saved_or_asked_for_again() {
    for are_ledgers_lost in [false, true] {
        let cluster = Cluster::with_workers(1);
        cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
        cluster.call("save local").exits(0);
        let [_, deleted] = [7, 8].map(|seed| cluster.finish_run(seed));
        cluster.wait_until_every_store_has_it();
        let delete = DeleteRuns::of(&cluster.runs());
        let (_, servers) = cluster
            .go_back_to_before(|| wait_for("the deletion", || cluster.remote.call(&delete).ok()));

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
        cluster.wait_until_every_store_has_it();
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
    cluster.wait_until_every_store_has_it();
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
        cluster.wait_until_every_store_has_it();
        cluster.kill_all_servers();
        SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}"), &format!("old-{it}")));
        cluster.up(1);
        // The deletion must name the backup's sweep too.
        submit("second");
        cluster.wait_until_no_store_is_unheard();
        cluster.call(&format!("runs delete --sweep {}", first.id)).exits(0);
        cluster.wait_until_every_store_has_it();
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
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    cluster.kill_server("server-3");
    cluster.call("save local").exits(0);
    let first = cluster.run_where("its record", |_| true);
    cluster.snapshot("server-1");
    cluster.call(&format!("runs delete {}", first.key)).exits(0);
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
    cluster.wait_until_every_store_has_it();
    let _servers = cluster.go_back_to_before(|| ());

    cluster.call(&format!("sweeps attach {sweep} --out again")).exits(3);
    let table = fs::read_to_string(cluster.test_dir.path("again/sweep.csv")).unwrap();
    assert!(table.contains("it has been deleted") && table.contains("finished"), "{table}");
}

#[test]
fn a_last_survivor_on_another_servers_disk_keeps_its_queue_and_is_rejoined() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    cluster.wait_until_every_store_has_it();
    cluster.kill_server("server-1");
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    cluster.swap_in("c/server-2", "server-1");
    wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-3")).ok());

    let _last = cluster.start_server_with("server-1", "--last-survivor");
    wait_for("its answer", || cluster.runs_at(0));
    let _others = ["server-2", "server-3"].map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[1], State::Queued);
}

#[test]
fn servers_that_a_last_survivor_could_not_ask_bring_their_results() {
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
    cluster.assert_all_list(&[7, 8], State::Finished);
}

#[test]
fn a_disk_from_before_a_rescue_does_not_make_the_others_look_old() {
    let cluster = Cluster::with_workers(1);
    cluster.finish_run(7);
    cluster.wait_until_all_hold_everything();
    cluster.wait_until_every_store_has_it();
    cluster.kill_server("server-1");
    // Server 2 sees both itself and server 3 go further than the rescued servers will.
    cluster.test_dir.call("run scenario.toml --scheme hpcc --seed 6 --out local").exits(0);
    (0..20).for_each(|_| _ = cluster.call("save local").exits(0));
    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);
    wait_for("its marks", || (cluster.high_water_mark("c/server-2", 2) > 20).then_some(()));
    cluster.snapshot("server-2");
    SERVERS[1..].iter().for_each(|server| cluster.kill_server(server));
    let rescued = cluster.rescue_server_1();
    cluster.assert_all_list(&[7], State::Finished);
    cluster.finish_run(8);
    cluster.wait_until_every_store_has_it();

    rescued.into_iter().for_each(kill);
    cluster.roll_back("server-2");
    let _servers = SERVERS.map(|name| cluster.start_server(name));
    cluster.assert_all_list(&[7, 8], State::Finished);
}
