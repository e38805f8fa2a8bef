//! Servers whose disks and files are from before a change of servers meet those with the later list.

use std::fs;

use fabric_records::add_checksum;
use rustix::process::Signal;
use serde_json::{Map, Value};

use super::super::stores::TeamEtcd;
use super::lists::Servers;
use super::{Cluster, own_addresses};
use crate::harness::{INCAST, TestDir, signal, wait_for};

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

impl Cluster {
    fn replace_first_two(&self) -> Servers {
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

    /// Waits until this `field` of a server's stored list has at least `count` entries, and returns the list.
    fn stored_list_with(&self, number: usize, field: &str, count: usize) -> Map<String, Value> {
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
