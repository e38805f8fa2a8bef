//! Servers with empty folders begin a cluster once, and only when they are told to.

use std::fs;

use fabric_cluster::Remote;

use super::{Cluster, SERVERS, own_addresses};
use crate::harness::{INCAST, Running, TestDir, wait_for};

impl Cluster {
    /// The files of three servers, of which none has been started.
    fn set_up() -> Self {
        let (test_dir, hosts) = (TestDir::with_scenario(INCAST), own_addresses().join(","));
        test_dir.call(&format!("cluster setup --servers {hosts} --dir c")).exits(0).prints("init");
        Self { remote: Remote::open(&test_dir.path("c")).unwrap(), test_dir }
    }

    /// Starts every server with an empty folder, from its file in `files`.
    fn start_empty(&self, files: &str) -> [Running; 3] {
        let data = self.test_dir.path("data");
        wait_for("their removal", || {
            (!data.exists() || fs::remove_dir_all(&data).is_ok()).then_some(())
        });
        SERVERS.map(|it| {
            self.test_dir.start(&format!("cluster server {files}/{it}.toml --dir data/{it}"))
        })
    }

    /// Has servers that are starting with empty folders begin, although the cluster has run before.
    pub(super) fn begin_again(&self) {
        let init = || self.test_dir.call("cluster init --force --dir c");
        wait_for("a new beginning", || Some(init()).filter(|it| it.code != Some(3))).exits(0);
    }

    /// Does as [`Self::up`] where every server's folder is gone.
    pub(super) fn up_afresh(&self, workers: usize) {
        self.test_dir.call("cluster up --local --dir c").exits(3).complains("init --force");
        self.begin_again();
        self.up(workers);
    }

    fn wait_until_all_wait(&self) {
        (0..3).for_each(|index| self.wait_until_it_says(index, "every server's folder is empty"));
    }
}

#[test]
fn servers_on_their_own_machines_wait_for_init_which_begins_a_cluster_only_once() {
    let cluster = Cluster::set_up();
    fs::create_dir(cluster.test_dir.path("etc")).unwrap();
    SERVERS.iter().for_each(|it| cluster.copy(&format!("c/{it}.toml"), "etc"));
    let init = |flag| cluster.test_dir.call(&format!("cluster init --dir c {flag}"));
    let servers = cluster.start_empty("etc");
    cluster.wait_until_all_wait();
    init("").exits(0);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    init("").exits(0);
    drop(servers);

    let _servers = cluster.start_empty("c");
    init("").exits(3).complains("has had its first start");
    cluster.wait_until_all_wait();
    init("--force").exits(0);
}

#[test]
fn servers_that_start_from_the_folder_of_setup_begin_once_even_if_it_is_restored() {
    let cluster = Cluster::set_up();
    cluster.copy("c", "backup");
    let servers = cluster.start_empty("c");
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    drop(servers);
    let servers = cluster.start_empty("c");
    cluster.wait_until_all_wait();
    drop(servers);

    fs::remove_dir_all(cluster.test_dir.path("c")).unwrap();
    cluster.copy("backup", "c");
    let _servers = cluster.start_empty("c");
    cluster.wait_until_all_wait();
}

#[test]
fn up_begins_a_cluster_whose_folder_was_copied_before_it_ever_ran() {
    let cluster = Cluster::set_up();
    fs::rename(cluster.test_dir.path("c"), cluster.test_dir.path("original")).unwrap();
    cluster.copy("original", "c");
    cluster.up(0);
}

#[test]
fn the_permit_of_new_keys_does_not_begin_the_cluster_whose_prefix_they_were_given() {
    let cluster = Cluster::set_up();
    fs::create_dir(cluster.test_dir.path("etc")).unwrap();
    for name in SERVERS {
        let text = fs::read_to_string(cluster.test_dir.path(&format!("c/{name}.toml"))).unwrap();
        cluster
            .test_dir
            .write(&format!("etc/{name}.toml"), text.replace("prefix = \"", "prefix = \"earlier-"));
    }
    let _servers = cluster.start_empty("etc");
    cluster.wait_until_all_wait();
    cluster.test_dir.call("cluster init --dir c").exits(3).complains("Put the disks back");
    cluster.wait_until_all_wait();
}
