//! Servers whose disks and files are from before a change of servers meet those with the later list.

use std::fs;

use fabric_records::add_checksum;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::{Map, Value};

use super::super::stores::TeamEtcd;
use super::lists::Servers;
use super::{Cluster, own_addresses};
use crate::harness::{Ended, INCAST, Running, TestDir, signal, wait_for};

/// A cluster that has worked and is stopped. The folder `image` has a copy of it.
fn with_image(count: usize) -> (TeamEtcd, Cluster) {
    let (test_dir, [host, ..]) = (TestDir::with_scenario(INCAST), own_addresses());
    let etcd = TeamEtcd::start_with(&test_dir, &host, &[]);
    let cluster = Cluster::on_teams_etcd(test_dir, &host, count);
    let servers = cluster.start_servers(1..=count);
    cluster.wait_until_up_to_date(count);
    cluster.save_runs(1, 1);
    drop(servers);
    cluster.copy("c", "image");
    (etcd, cluster)
}

pub(super) fn end_of(mut server: Running) -> Ended {
    wait_for("its end", || server.child.try_wait().unwrap());
    server.wait()
}

impl Cluster {
    pub(super) fn replace_first_two(&self) -> Servers {
        let mut servers = self.start_servers(1..=3);
        self.wait_until_up_to_date(3);
        for number in [4, 5] {
            self.add_server();
            servers.extend(self.start_servers([number]));
            self.wait_until_up_to_date(number);
        }
        for number in [1, 2] {
            self.remove_server_in_the_end(number);
            servers.remove(&number);
        }
        self.wait_until_up_to_date(3);
        servers
    }

    fn restore_from_image(&self, number: usize) {
        fs::remove_dir_all(self.test_dir.path(&format!("c/server-{number}"))).unwrap();
        for name in [format!("server-{number}"), format!("server-{number}.toml")] {
            self.copy(&format!("image/{name}"), &format!("c/{name}"));
        }
    }

    /// Goes back to the image, and keeps what the cluster has now in the folder `later`.
    pub(super) fn restore_all(&self) {
        fs::rename(self.test_dir.path("c"), self.test_dir.path("later")).unwrap();
        self.copy("image", "c");
    }

    /// Starts two servers with these `flags`, and kills them once both have noted that they go on alone.
    fn go_on_with_two<T>(&self, flags: [&str; 2], meanwhile: impl Fn() -> T) -> T {
        let _two = [1, 2].map(|it| {
            let args = format!("c/server-{it}.toml --dir c/server-{it} {}", flags[it - 1]);
            self.test_dir.start(&format!("cluster server {args}"))
        });
        for number in [1, 2] {
            let note = self.test_dir.path(&format!("c/server-{number}/store/gone-on.json"));
            wait_for("its note", || note.exists().then_some(()));
            wait_for("its answer", || self.runs_at(number - 1));
        }
        meanwhile()
    }

    pub(super) fn start_later(&self, number: usize) -> Running {
        let folder = format!("later/server-{number}");
        self.test_dir.start(&format!("cluster server {folder}.toml --dir {folder}"))
    }

    /// Waits until this `field` of a server's stored list has at least `count` entries, and returns the list.
    pub(super) fn stored_list_with(
        &self,
        number: usize,
        field: &str,
        count: usize,
    ) -> Map<String, Value> {
        let path = self.test_dir.path(&format!("c/server-{number}/store/members.json"));
        wait_for("the stored list", || {
            let list: Map<_, _> = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
            (list.get(field)?.as_array()?.len() >= count).then_some(list)
        })
    }
}

#[test]
fn a_replaced_server_joins_servers_that_were_added_without_endorsements() {
    let (_etcd, cluster) = with_image(3);
    let servers = cluster.replace_first_two();
    let lists = [3, 4, 5].map(|it| (it, cluster.stored_list_with(it, "removed", 2)));
    drop(servers);
    for (number, mut list) in lists {
        let released = ["version", "servers", "removed", "newcomer", "copies", "authorities"];
        list.retain(|field, _| released.contains(&field.as_str()));
        let path = cluster.test_dir.path(&format!("c/server-{number}/store/members.json"));
        fs::write(path, add_checksum(&serde_json::to_vec(&list).unwrap())).unwrap();
    }
    let mut servers = cluster.start_servers(3..=5);
    cluster.wait_until_up_to_date(3);
    wait_for("one list", || {
        let [third, fourth] = [3, 4].map(|it| cluster.stored_list_with(it, "endorsements", 2));
        (third == fourth).then_some(())
    });

    servers.remove(&3);
    cluster.restore_from_image(3);
    fs::remove_dir_all(cluster.test_dir.path("c/server-3")).unwrap();
    servers.extend(cluster.start_servers([3]));
    cluster.stored_list_with(3, "removed", 2);
    cluster.wait_until_up_to_date(3);
}

#[test]
fn old_images_of_the_first_servers_give_way_to_a_later_list_that_is_working() {
    let (_etcd, cluster) = with_image(3);
    let mut added = cluster.replace_first_two();
    let runs = cluster.save_runs(2, 1);
    added.remove(&3);
    for (&number, server) in &added {
        cluster.stored_list_with(number, "removed", 2);
        signal(server.child.id(), Signal::STOP);
    }
    (1..=3).for_each(|it| cluster.restore_from_image(it));
    let mut first = cluster.start_servers(1..=3);
    let old = fabric_cluster::Remote::open(&cluster.test_dir.path("image/cluster.toml")).unwrap();
    let status = || old.call(&fabric_cluster::api::GetStatus {}).ok();
    wait_for("the first servers", || status().filter(|it| it.servers.len() == 3));

    added.values().for_each(|it| signal(it.child.id(), Signal::CONT));
    cluster.stored_list_with(3, "removed", 2);
    for number in [1, 2] {
        first.remove(&number).unwrap().wait().exits(2).complains("has been removed");
    }
    cluster.assert_fetches(&runs);
    assert!(added.values_mut().all(|it| it.child.try_wait().unwrap().is_none()));
}

#[test]
fn a_list_that_an_operator_has_trusted_outlasts_a_restart_before_a_later_disk_returns() {
    let (_etcd, cluster) = with_image(4);
    let servers = cluster.start_servers(1..=4);
    cluster.wait_until_up_to_date(4);
    cluster.remove_server_in_the_end(1);
    cluster.stored_list_with(4, "removed", 1);
    drop(servers);

    let trusted = [1, 2, 3].map(|it| {
        cluster.restore_from_image(it);
        let args = format!("c/server-{it}.toml --dir c/server-{it} --trust-this-disk");
        cluster.test_dir.start(&format!("cluster server {args}"))
    });
    cluster.wait_until_up_to_date(3);
    let runs = cluster.save_runs(2, 1);
    drop(trusted);

    let _all = cluster.start_servers(1..=4);
    cluster.wait_until_up_to_date(4);
    cluster.assert_fetches(&runs);
}

#[test]
fn old_images_that_have_worked_alone_hand_their_results_over_before_they_give_way() {
    let (_etcd, cluster) = with_image(3);
    let mut added = cluster.replace_first_two();
    (3..=5).for_each(|it| _ = cluster.stored_list_with(it, "removed", 2));
    added.remove(&3);
    added.values().for_each(|it| signal(it.child.id(), Signal::STOP));
    cluster.copy("c", "later");
    (1..=3).for_each(|it| cluster.restore_from_image(it));
    cluster.copy("image/cluster.toml", "c/cluster.toml");
    let mut first = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    first.remove(&3);
    let runs = cluster.save_runs(2, 1);

    added.values().for_each(|it| signal(it.child.id(), Signal::CONT));
    let _third = cluster.start_later(3);
    for server in first.into_values() {
        end_of(server).exits(2).complains("has been removed");
    }
    cluster.copy("later/cluster.toml", "c/cluster.toml");
    cluster.assert_fetches(&runs);
}

#[test]
fn servers_whose_list_is_overruled_hand_their_results_over_before_they_end() {
    let (_etcd, cluster) = with_image(3);
    let servers = cluster.replace_first_two();
    (3..=5).for_each(|it| _ = cluster.stored_list_with(it, "removed", 2));
    let runs = cluster.save_runs(2, 1);
    drop(servers);
    cluster.restore_all();
    let _restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));

    for server in [4, 5].map(|it| cluster.start_later(it)) {
        end_of(server).exits(3);
    }
    cluster.assert_fetches(&runs);
}

#[test]
fn servers_that_were_added_without_endorsements_hand_their_results_to_a_restored_cluster() {
    let (_etcd, cluster) = with_image(3);
    let mut servers = cluster.replace_first_two();
    let mut list = cluster.stored_list_with(4, "removed", 2);
    servers.remove(&5);
    let runs = cluster.save_runs(2, 1);
    cluster.wait_for_copies(1, &runs, &[4]);
    drop(servers);
    list.remove("endorsements");
    let path = cluster.test_dir.path("c/server-4/store/members.json");
    fs::write(path, add_checksum(&serde_json::to_vec(&list).unwrap())).unwrap();
    cluster.restore_all();
    let _restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));

    end_of(cluster.start_later(4)).exits(3).complains("now has its results");
    cluster.wait_for_copies(3, &runs, &[1, 2, 3]);
    cluster.assert_fetches(&runs);
}

#[test]
fn a_later_disk_does_not_expel_a_restored_server_that_has_yet_to_catch_up() {
    let (_etcd, cluster) = with_image(3);
    let servers = cluster.replace_first_two();
    cluster.stored_list_with(3, "removed", 2);
    drop(servers);
    cluster.restore_all();
    let mut restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    restored.remove(&1);
    cluster.save_runs(2, 1);

    // It cannot store that record, and its later file has it ask the added servers for their list.
    let wrapper = "env --ignore-signal=XFSZ prlimit --fsize=0:";
    let first = cluster
        .test_dir
        .start_under(wrapper, "cluster server later/server-1.removed --dir c/server-1");
    cluster.wait_until_it_says(0, "File too large");
    end_of(cluster.start_later(4)).exits(3);
    let unlimited = Rlimit { current: None, maximum: None };
    prlimit(Some(Pid::from_child(&first.child)), Resource::Fsize, unlimited).unwrap();
    assert_eq!(wait_for("the first server", || cluster.runs_at(0)).len(), 2);
}

#[test]
fn a_server_whose_number_was_used_again_after_a_restore_hands_its_results_over_and_ends() {
    let (_etcd, cluster) = with_image(3);
    let grow = || {
        let mut servers = cluster.start_servers(1..=3);
        (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
        cluster.add_server();
        servers.extend(cluster.start_servers([4]));
        (1..=4).for_each(|it| _ = cluster.stored_list_with(it, "endorsements", 1));
        cluster.wait_until_up_to_date(4);
        servers
    };
    let mut servers = grow();
    servers.remove(&1);
    let runs = cluster.save_runs(2, 1);
    cluster.wait_for_copies(1, &runs[..1], &[4]);
    drop(servers);
    cluster.restore_all();
    let mut servers = grow();

    for _twice in 0..2 {
        end_of(cluster.start_later(4)).exits(2).complains("another server-4");
    }
    cluster.wait_until_up_to_date(4);
    cluster.assert_fetches(&runs);
    assert!(servers.values_mut().all(|it| it.child.try_wait().unwrap().is_none()));
}

#[test]
fn a_rescued_list_outlasts_a_restart_before_a_later_disk_returns() {
    let (_etcd, cluster) = with_image(3);
    let servers = cluster.replace_first_two();
    cluster.stored_list_with(3, "removed", 2);
    drop(servers);
    cluster.restore_all();
    fs::remove_dir_all(cluster.test_dir.path("c/server-2")).unwrap();
    let runs = cluster.go_on_with_two(["--last-survivor", ""], || cluster.save_runs(2, 1));

    let _all = (cluster.start_servers(1..=2), cluster.start_later(3));
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    cluster.assert_fetches(&runs);
}

#[test]
fn old_disks_that_were_once_trusted_take_up_the_later_list() {
    let (_etcd, cluster) = with_image(3);
    let trusted = ["--trust-this-disk"; 2];
    cluster.go_on_with_two(trusted, || ());
    fs::remove_dir_all(cluster.test_dir.path("image")).unwrap();
    cluster.copy("c", "image");
    let mut added = cluster.go_on_with_two(trusted, || {
        (4..=6).for_each(|_| _ = cluster.add_server());
        let added = cluster.start_servers(4..=6);
        cluster.wait_until_up_to_date(5);
        cluster.remove_server_in_the_end(3);
        (4..=6).for_each(|it| _ = cluster.stored_list_with(it, "removed", 1));
        added
    });
    for have_all_restarted in [false, true] {
        if have_all_restarted {
            added.clear();
            added = cluster.start_servers(4..=6);
        }
        (1..=2).for_each(|it| cluster.restore_from_image(it));
        let _old = cluster.start_servers(1..=2);
        (0..5).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    }
}

#[test]
fn an_old_image_that_has_caught_up_alone_does_so_again_under_the_later_list() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.stored_list_with(1, "removed", 0);
    cluster.test_dir.call("cluster down --dir c").exits(0);
    cluster.copy("c", "image");
    let mut servers = cluster.start_servers([1]);
    cluster.wait_until_up_to_date(1);
    (2..=3).for_each(|_| _ = cluster.add_server());
    servers.extend(cluster.start_servers(2..=3));
    cluster.wait_until_up_to_date(3);
    signal(servers[&3].child.id(), Signal::STOP);
    let runs = cluster.save_runs(1, 1);
    servers.retain(|&number, _| number == 3);

    cluster.restore_from_image(1);
    servers.extend(cluster.start_servers([1]));
    signal(servers[&3].child.id(), Signal::CONT);
    let client = cluster.client_of(0);
    wait_for("it to wait for the second", || {
        let error = cluster.remote.wait(client.call(&fabric_cluster::api::GetStatus {})).err()?;
        error.message.contains("(server-2 must answer").then_some(())
    });
    servers.extend(cluster.start_servers([2]));
    assert_eq!(wait_for("its answer", || cluster.runs_at(0)).len(), runs.len());
}

#[test]
fn a_queued_sweep_is_not_handed_over_ahead_of_its_files() {
    let (_etcd, cluster) = with_image(3);
    let mut servers = cluster.replace_first_two();
    cluster.stored_list_with(4, "removed", 2);
    servers.remove(&5);
    let asker = cluster.start("run scenario.toml --scheme hpcc --seed 2");
    wait_for("the sweep", || cluster.runs_at(1).filter(|runs| runs.len() == 2));
    drop((asker, servers));
    cluster.restore_all();
    (1..=3).for_each(|it| cluster.edit_file_of(it, |text| super::NO_ROOM.to_owned() + &text));
    let _restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));

    let fourth = cluster.start_later(4);
    wait_for("its attempt", || fourth.complained().contains("must hand its results").then_some(()));
    assert_eq!(wait_for("the runs", || cluster.runs_at(0)).len(), 1);
}

#[test]
fn a_server_without_a_queued_sweeps_files_waits_for_the_one_that_has_them() {
    let (_etcd, cluster) = with_image(3);
    let mut servers = cluster.replace_first_two();
    (3..=5).for_each(|it| _ = cluster.stored_list_with(it, "removed", 2));
    let files_of = |number: usize| {
        let store = cluster.test_dir.path(&format!("c/server-{number}/store"));
        let folders = (0..=255).filter_map(|it| fs::read_dir(store.join(format!("{it:02x}"))).ok());
        Vec::from_iter(folders.flatten().map(|it| it.unwrap().path()))
    };
    // Each of the other two must then confirm the sweep.
    servers.remove(&3);
    let asker = cluster.start("run scenario.toml --scheme hpcc --seed 2");
    wait_for("the sweep", || cluster.runs_at(1).filter(|runs| runs.len() == 2));
    wait_for("the sweep", || cluster.runs_at(2).filter(|runs| runs.len() == 2));
    drop((asker, servers));
    // With more servers than copies, a server has every record but only a share of the files.
    files_of(4).iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.restore_all();
    let _restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));

    let mut fourth = cluster.start_later(4);
    wait_for("its attempt", || {
        let has_ended = fourth.child.try_wait().unwrap().is_some();
        (has_ended || fourth.complained().contains("submit the sweep again")).then_some(())
    });
    assert_eq!(wait_for("the runs", || cluster.runs_at(0)).len(), 1);
    for server in [cluster.start_later(5), fourth] {
        end_of(server).exits(3);
    }
    cluster.begin_attempt();
}
