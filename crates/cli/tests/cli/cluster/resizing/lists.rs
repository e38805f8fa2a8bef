//! The list of servers outlasts kills, losses of power, and full, empty and restored disks.

use std::collections::BTreeMap;
use std::fs;

use fabric_cluster::Remote;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::Value;

use super::super::stores::TeamEtcd;
use super::{Cluster, own_addresses};
use crate::harness::{INCAST, Running, TestDir, signal, wait_for};

/// The running servers, by number.
pub(super) type Servers = BTreeMap<usize, Running>;

impl Cluster {
    pub(super) fn start_servers(&self, numbers: impl IntoIterator<Item = usize>) -> Servers {
        numbers.into_iter().map(|it| (it, self.start_server(&format!("server-{it}")))).collect()
    }

    fn wait_until_they_go_on_without(&self, number: usize) {
        self.status_where("the others to take up the change", |status| {
            let says = |text: &str| status.warnings.iter().filter(|it| it.contains(text)).count();
            [says(&format!("server-{number} is down")), says("is down"), says("take up")]
                == [1, 1, 0]
        });
    }

    /// Waits until some server has voted for this `version` of the list, or if `is_chosen` has stored it.
    fn wait_for_step(&self, servers: &Servers, version: u64, is_chosen: bool) {
        let has_come_so_far = |number: &usize| {
            let has = |file: &str, pointer: &str| {
                let json = fs::read(self.test_dir.path(&format!("c/server-{number}/store/{file}")));
                let json: Value =
                    serde_json::from_slice(&json.unwrap_or_default()).unwrap_or_default();
                json.pointer(pointer).and_then(Value::as_u64) >= Some(version)
            };
            has("members.json", "/version")
                || !is_chosen && has("votes.json", "/accepted/1/version")
        };
        wait_for("the step", || servers.keys().any(has_come_so_far).then_some(()));
    }
}

/// Adds a server and removes the oldest, again and again, with a `fault` at each step in turn.
fn change_servers_with(fault: impl Fn(&Cluster, &mut Servers)) {
    let cluster = Cluster::new("--servers 3 --copies 2 --workers 0 --as-separate-machines");
    let runs = cluster.save_runs(1, 12);
    cluster.test_dir.call("cluster down --dir c").exits(0);
    let mut servers = cluster.start_servers(1..=3);
    // A removal takes two versions of the list.
    for (oldest, (versions, is_chosen)) in (1..).zip([(1, false), (1, true), (2, false), (2, true)])
    {
        let version = cluster.wait_until_up_to_date(3);
        cluster.add_server();
        servers.extend(cluster.start_servers([oldest + 3]));
        if versions == 1 {
            cluster.wait_for_step(&servers, version + 1, is_chosen);
            fault(&cluster, &mut servers);
        }

        cluster.wait_until_up_to_date(4);
        let command = format!("cluster remove-server server-{oldest} --dir c");
        let command = cluster.test_dir.start(&command);
        cluster.wait_for_step(&servers, version + 1 + versions, is_chosen);
        drop(command);
        fault(&cluster, &mut servers);
        cluster.remove_server_in_the_end(oldest);
        servers.remove(&oldest).unwrap().wait().exits(2).complains("has been removed");
        let staying = Vec::from_iter(servers.keys().copied());
        assert!(runs.iter().all(|run| cluster.holders(run, &staying).len() >= 2));
    }
    cluster.assert_fetches(&runs);
}

#[test]
fn a_change_of_servers_outlasts_a_loss_of_all_power_at_each_step() {
    change_servers_with(|cluster, servers| {
        let numbers = Vec::from_iter(servers.keys().copied());
        servers.values_mut().for_each(|server| _ = server.child.kill());
        servers.clear();
        *servers = cluster.start_servers(numbers);
    });
}

#[test]
fn the_others_go_on_when_a_server_is_killed_at_each_step_of_a_change() {
    change_servers_with(|cluster, servers| {
        // It is the one that carries a removal through.
        let victim = *servers.keys().nth(1).unwrap();
        servers.remove(&victim);
        cluster.wait_until_they_go_on_without(victim);
        cluster.save_runs(100, 1);
        servers.extend(cluster.start_servers([victim]));
    });
}

#[test]
fn two_sound_servers_of_three_go_on_after_a_removal_that_the_third_cannot_store() {
    let cluster = Cluster::new("--servers 4 --copies 4 --workers 0 --as-separate-machines");
    let runs = cluster.save_runs(1, 2);
    cluster.kill_server("server-1");
    let first = "cluster server c/server-1.toml --dir c/server-1";
    let first = cluster.test_dir.start_under("env --ignore-signal=XFSZ", first);
    cluster.wait_until_up_to_date(4);
    cluster.wait_for_copies(4, &runs, &[1, 2, 3, 4]);
    let no_bytes = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&first.child)), Resource::Fsize, no_bytes).unwrap();

    cluster.remove_server(4).exits(0);
    cluster.call(&format!("runs delete {}", runs[0].key)).exits(0);
    assert_eq!(cluster.save_runs(3, 1).len(), 2);
}

#[test]
fn a_removal_ends_although_the_first_server_has_caught_up_and_cannot_run_etcd() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let runs = cluster.save_runs(1, 3);
    cluster.kill_server("server-1");
    let _first = cluster.start_server_after("server-1", "exit 1", "");
    cluster.wait_until_it_says(0, "etcd ended");
    cluster.remove_server_in_the_end(4);
    assert!(runs.iter().all(|run| cluster.holders(run, &[1, 2, 3]) == [1, 2, 3]));
}

#[test]
fn three_servers_with_disks_from_before_an_addition_wait_only_for_a_server_that_has_joined() {
    let cluster = Cluster::with_workers(0);
    cluster.save_runs(1, 1);
    cluster.add_server();
    cluster.kill_all_servers();
    (1..=3).for_each(|it| cluster.copy(&format!("c/server-{it}/store"), &format!("old-{it}")));
    let mut servers = cluster.start_servers(1..=3);
    cluster.wait_until_up_to_date(3);
    servers.extend(cluster.start_servers([4]));
    cluster.wait_until_up_to_date(4);
    cluster.save_runs(2, 1);
    servers.clear();

    for number in 1..=3 {
        let store = format!("c/server-{number}/store");
        fs::remove_dir_all(cluster.test_dir.path(&store)).unwrap();
        cluster.copy(&format!("old-{number}"), &store);
    }
    let _first = cluster.start_servers(1..=3);
    (0..3).for_each(|index| cluster.wait_until_it_says(index, "(server-4 must answer"));
}

#[test]
fn a_lost_server_of_three_is_replaced_by_one_with_another_address() {
    let cluster = Cluster::with_workers(0);
    let runs = cluster.save_runs(1, 3);
    cluster.lose(3);
    cluster.add_server();
    let _fourth = cluster.start_server("server-4");
    cluster.wait_until_up_to_date(3);
    cluster.remove_server(3).exits(0);
    assert!(runs.iter().all(|run| cluster.holders(run, &[1, 2, 4]) == [1, 2, 4]));
    cluster.lose(1);
    cluster.wait_until_up_to_date(2);
    cluster.assert_fetches(&cluster.save_runs(4, 1));
}

#[test]
fn a_new_server_that_cannot_run_or_is_lost_keeps_no_restarted_server_out() {
    let cluster = Cluster::with_workers(0);
    cluster.add_server();
    let fourth = "cluster server c/server-4.toml --dir c/server-4";
    cluster.test_dir.start_under("env PATH=nothing", fourth).wait().exits(2).complains("etcd");
    assert_eq!(cluster.wait_until_up_to_date(3), 0);

    let fourth = cluster.start_servers([4]);
    cluster.wait_for_step(&fourth, 1, true);
    drop(fourth);
    cluster.wait_until_they_go_on_without(4);
    cluster.kill_server("server-1");
    let _first = cluster.start_server("server-1");
    wait_for("its answer", || cluster.runs_at(0));
}

#[test]
fn a_cluster_on_one_machine_goes_on_without_a_new_server_that_it_has_never_heard() {
    let cluster = Cluster::new("--servers 3 --workers 1");
    cluster.add_server();
    // It joins, and then cannot store the list.
    fs::create_dir_all(cluster.test_dir.path("c/server-4/store/members.json")).unwrap();
    cluster.start_server("server-4").wait().exits(3);
    cluster.wait_until_they_go_on_without(4);
    cluster.finish_run(7);
    cluster.remove_server(4).exits(0);
}

#[test]
fn a_first_server_with_an_empty_or_old_disk_waits_for_those_that_were_added() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.try_to_save(1, 1).exits(3).prints("all one machine");
    cluster.kill_server("server-1");
    cluster.copy("c/server-1/store", "old-store");
    // As on a machine of its own, it has a copy of its file, which `add-server` cannot reach.
    cluster.copy("c/server-1.toml", "own.toml");
    let start_first =
        |file| cluster.test_dir.start(&format!("cluster server {file} --dir c/server-1"));
    let first = start_first("own.toml");
    cluster.add_server();
    cluster.add_server();
    let added = cluster.start_servers(2..=3);
    cluster.wait_until_up_to_date(3);
    let runs = cluster.save_runs(2, 2);
    drop((first, added));

    for (file, is_old) in [("own.toml", true), ("own.toml", false), ("c/server-1.toml", false)] {
        wait_for("its removal", || fs::remove_dir_all(cluster.test_dir.path("c/server-1")).ok());
        if is_old {
            fs::create_dir(cluster.test_dir.path("c/server-1")).unwrap();
            cluster.copy("old-store", "c/server-1/store");
        }
        let _first = start_first(file);
        cluster.wait_until_it_says(0, "server-2 and server-3 must answer");
    }
    let _all = cluster.start_servers(1..=3);
    assert_eq!(wait_for("its answer", || cluster.runs_at(0)).len(), runs.len());
}

#[test]
fn the_server_that_is_named_is_removed_after_a_backup_has_brought_another_back() {
    let (test_dir, [host, fourth, _]) = (TestDir::with_scenario(INCAST), own_addresses());
    let _etcd = TeamEtcd::start_with(&test_dir, &host, &[]);
    let flags = format!("--etcd http://{host}:7471 --as-separate-machines");
    let hosts = own_addresses().join(",");
    test_dir.call(&format!("cluster setup --servers {hosts},{fourth} --dir c {flags}")).exits(0);
    let cluster = Cluster { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir };
    cluster.copy("c", "backup");
    let servers = cluster.start_servers(1..=4);
    cluster.wait_until_up_to_date(4);
    cluster.remove_server(4).exits(0);
    drop(servers);

    fs::remove_dir_all(cluster.test_dir.path("c")).unwrap();
    cluster.copy("backup", "c");
    let mut servers = cluster.start_servers(1..=4);
    cluster.test_dir.call("cluster init --dir c").exits(0);
    cluster.wait_until_up_to_date(4);
    cluster.remove_server(2).exits(0);
    servers.remove(&2).unwrap().wait().exits(2);
    cluster.wait_until_up_to_date(3);
}

#[test]
fn a_copy_of_a_local_clusters_folder_does_not_start_while_the_original_runs() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.call("cluster down --dir c").exits(0);
    cluster.copy("c", "backup");
    cluster.up(0);
    let up = cluster.test_dir.call("cluster up --local --workers 0 --dir backup");
    cluster.test_dir.call("cluster down --dir backup").exits(0).prints("Ended 0");
    up.exits(2).complains("the servers of another folder");
    cluster.up(0);
}

#[test]
fn a_first_server_is_not_outnumbered_before_its_file_names_an_added_server() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.kill_server("server-1");
    cluster.copy("c/server-1.toml", "own.toml");
    let first = cluster.test_dir.start("cluster server own.toml --dir c/server-1");
    cluster.wait_until_up_to_date(1);
    // Not even root can rewrite a file that has gone.
    fs::remove_file(cluster.test_dir.path("own.toml")).unwrap();
    cluster.add_server();
    let second = cluster.start_server("server-2");
    wait_for("it to say why it waits", || {
        assert_eq!(cluster.status_where("an answer", |_| true).servers.len(), 1);
        second.complained().contains("server-1 cannot note").then_some(())
    });

    drop(first);
    let _first = cluster.start_server("server-1");
    cluster.wait_until_up_to_date(2);
}

#[test]
fn an_empty_first_server_with_its_first_file_waits_for_the_added_ones() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    let first_file = fs::read(cluster.test_dir.path("c/server-1.toml")).unwrap();
    cluster.add_server();
    cluster.add_server();
    let added = cluster.start_servers(2..=3);
    cluster.wait_until_up_to_date(3);
    let runs = cluster.save_runs(1, 1);
    added.values().for_each(|it| signal(it.child.id(), Signal::STOP));
    cluster.lose(1);

    cluster.test_dir.write("c/server-1.toml", first_file);
    let _first = cluster.start_server("server-1");
    cluster.wait_until_it_says(0, "every server's folder is empty");
    added.values().for_each(|it| signal(it.child.id(), Signal::CONT));
    assert_eq!(wait_for("its answer", || cluster.runs_at(0)).len(), runs.len());
}

#[test]
fn a_first_server_that_has_begun_a_new_cluster_catches_up_once_it_hears_of_the_added_ones() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.copy("c/server-1.toml", "stale.toml");
    fs::create_dir(cluster.test_dir.path("stale")).unwrap();
    cluster.copy("c/cluster.toml", "stale");
    cluster.add_server();
    cluster.add_server();
    let mut added = cluster.start_servers(2..=3);
    cluster.wait_until_up_to_date(3);
    signal(added[&3].child.id(), Signal::STOP);
    let runs = cluster.save_runs(1, 1);
    added.remove(&2);
    cluster.lose(1);

    let _first = cluster.test_dir.start("cluster server stale.toml --dir c/server-1");
    cluster.test_dir.call("cluster init --force --dir stale").exits(0);
    wait_for("a cluster of its own", || cluster.runs_at(0));
    signal(added[&3].child.id(), Signal::CONT);
    wait_for("it to hear of the others", || {
        let list = fs::read_to_string(cluster.test_dir.path("c/server-1/store/members.json"));
        list.ok()?.split(r#""version":"#).skip(1).any(|it| !it.starts_with('0')).then_some(())
    });
    cluster.wait_until_it_says(0, "(server-2 must answer");
    let _second = cluster.start_server("server-2");
    assert_eq!(wait_for("its answer", || cluster.runs_at(0)).len(), runs.len());
}

#[test]
fn an_empty_first_server_that_is_called_as_it_starts_never_answers_alone() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.copy("c/server-1.toml", "stale.toml");
    cluster.add_server();
    cluster.add_server();
    let mut added = cluster.start_servers(2..=3);
    cluster.wait_until_up_to_date(3);
    signal(added[&3].child.id(), Signal::STOP);
    let runs = cluster.save_runs(1, 1);
    added.remove(&2);
    cluster.lose(1);

    // Its etcd runs only once the third server has called it.
    cluster.copy("stale.toml", "c/server-1.toml");
    let has_heard = r#"grep -q '"version":[1-9]' c/server-1/store/members.json || exit 1"#;
    let _first = cluster.start_server_after("server-1", has_heard, "");
    signal(added[&3].child.id(), Signal::CONT);
    cluster.wait_until_it_says(0, "(server-2 must answer");
    let _second = cluster.start_server("server-2");
    assert_eq!(wait_for("its answer", || cluster.runs_at(0)).len(), runs.len());
}

#[test]
fn a_new_server_that_the_others_cannot_call_is_not_added() {
    let cluster = Cluster::with_workers(0);
    let runs = cluster.save_runs(1, 1);
    cluster.lose(3);
    cluster.add_server();
    let deaf = "#include <errno.h>\nint accept4() { errno = EAGAIN; return -1; }";
    let preload =
        format!("env LD_PRELOAD={}", cluster.test_dir.compile_library("deaf", deaf).display());
    let fourth =
        cluster.test_dir.start_under(&preload, "cluster server c/server-4.toml --dir c/server-4");
    wait_for("it to say why it waits", || {
        fourth.complained().contains("cannot call the new server").then_some(())
    });
    assert_eq!(cluster.wait_until_up_to_date(2), 0);
    cluster.assert_fetches(&runs);
}

#[test]
fn a_list_from_before_a_restore_removes_no_server_that_is_working() {
    for is_removed in [true, false] {
        let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
        let _etcd = TeamEtcd::start_with(&test_dir, &host, &[]);
        let cluster = Cluster::on_teams_etcd(test_dir, &host, 3);
        let mut servers = cluster.start_servers(1..=3);
        cluster.wait_until_up_to_date(3);
        cluster.save_runs(1, 1);
        cluster.add_server();
        servers.clear();
        cluster.copy("c", "backup");
        servers = cluster.start_servers(1..=4);
        cluster.wait_until_up_to_date(4);
        cluster.remove_server_in_the_end(1);
        let later = cluster.save_runs(2, 1);
        cluster.wait_for_copies(1, &later, &[4]);
        cluster.record_of("server-4", later[0].key);
        servers.clear();

        fs::rename(cluster.test_dir.path("c"), cluster.test_dir.path("later")).unwrap();
        cluster.copy("backup", "c");
        let _restored = cluster.start_servers(1..=3);
        cluster.wait_until_up_to_date(3);
        if is_removed {
            cluster.remove_server_in_the_end(4);
        }
        let start_fourth =
            || cluster.test_dir.start("cluster server later/server-4.toml --dir later/server-4");
        let mut fourth = start_fourth();
        wait_for("its end", || fourth.child.try_wait().unwrap());
        fourth.wait().exits(if is_removed { 2 } else { 3 });
        let _fourth = (!is_removed).then(start_fourth);
        cluster.wait_until_up_to_date(if is_removed { 3 } else { 4 });
        let runs = wait_for("the first server", || cluster.runs_at(0));
        assert_eq!(runs.len(), 2);
        cluster.assert_fetches(&runs);
    }
}

#[test]
fn the_token_alone_gets_no_authority_trusted() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let stranger = Cluster::new("--servers 1 --workers 0");
    let [own, mut forged] = [&stranger, &cluster].map(|it| {
        it.add_server();
        fs::read_to_string(it.test_dir.path("c/server-2.toml"))
            .unwrap()
            .parse::<toml::Table>()
            .unwrap()
    });
    let token = fabric_cluster::ClusterFile::read(&cluster.test_dir.path("c")).unwrap().token;
    forged["cluster"]["token"] = token.into();
    for part in ["authority", "endorsement"] {
        forged["joins"][part] = own["joins"][part].clone();
        cluster.test_dir.write("forged.toml", forged.to_string());
        let mut server = cluster.test_dir.start("cluster server forged.toml --dir forged");
        wait_for("its end", || server.child.try_wait().unwrap());
        server.wait().exits(2).complains("no server's key has signed");
    }
    assert_eq!(cluster.wait_until_up_to_date(1), 0);
}
