//! Restores and new beginnings of clusters whose servers have changed.

use std::fs;

use super::Cluster;
use crate::cluster::folders::{UNSHARE, can_mount};
use crate::harness::wait_for;

impl Cluster {
    /// Adds a fourth server, and then puts back the stores that the first three had before it joined, or before it
    /// was added. `kept` has their files as `add-server` left them.
    fn restored_without_the_fourth(is_from_before_the_command: bool) -> Self {
        let cluster = Self::with_workers(0);
        cluster.save_runs(1, 1);
        if !is_from_before_the_command {
            cluster.add_server();
        }
        cluster.kill_all_servers();
        (1..=3).for_each(|it| cluster.copy(&format!("c/server-{it}"), &format!("old-{it}")));
        let mut servers = cluster.start_servers(1..=3);
        cluster.wait_until_up_to_date(3);
        if is_from_before_the_command {
            cluster.add_server();
        }
        fs::create_dir(cluster.test_dir.path("kept")).unwrap();
        (1..=3).for_each(|it| cluster.copy(&format!("c/server-{it}.toml"), "kept"));
        servers.extend(cluster.start_servers([4]));
        cluster.wait_until_up_to_date(4);
        cluster.save_runs(2, 1);
        drop(servers);
        (1..=3).for_each(|it| cluster.swap_in(&format!("old-{it}"), &format!("server-{it}")));
        cluster
    }

    fn assert_they_wait_under(&self, wrapper: &str) {
        let start = |it| {
            let server = format!("cluster server kept/server-{it}.toml --dir c/server-{it}");
            self.test_dir.start_under(wrapper, &server)
        };
        let _servers = [1, 2, 3].map(start);
        (0..3).for_each(|index| self.wait_until_it_says(index, "(server-4 must answer"));
    }
}

#[test]
fn restored_servers_that_are_given_the_teams_files_wait_for_an_added_one() {
    Cluster::restored_without_the_fourth(true).assert_they_wait_under("env");
}

#[test]
fn restored_servers_that_cannot_write_their_files_wait_for_an_added_one() {
    let cluster = Cluster::restored_without_the_fourth(false);
    let script = "mount --bind kept kept && mount -o remount,bind,ro kept && exec \"$@\"";
    cluster.test_dir.write("read-only.sh", script);
    if can_mount(&cluster.test_dir, "read-only.sh") {
        cluster.assert_they_wait_under(&format!("{UNSHARE} sh read-only.sh"));
    }
}

#[test]
fn a_cluster_whose_first_servers_were_replaced_begins_again_after_every_disk_is_lost() {
    for replaced in [1, 3] {
        let cluster = Cluster::with_workers(0);
        (0..replaced).for_each(|_| _ = cluster.add_server());
        cluster.up(0);
        cluster.wait_until_up_to_date(3 + replaced);
        (1..=replaced).for_each(|it| cluster.remove_server_in_the_end(it));
        let staying = replaced + 1..=replaced + 3;
        staying.clone().for_each(|it| cluster.lose(it));

        let _servers = cluster.start_servers(staying);
        cluster.begin_again();
        cluster.wait_until_up_to_date(3);
        assert_eq!(cluster.save_runs(1, 1).len(), 1);
    }
}

#[test]
fn a_server_whose_file_has_lost_its_machines_name_is_no_second_machine() {
    let cluster = Cluster::new("--servers 3 --workers 0");
    cluster.kill_all_servers();
    (2..=3).for_each(|it| cluster.edit_file_of(it, |text| format!("machine = \"alpha\"\n{text}")));
    let _servers = cluster.start_servers(1..=3);
    wait_for("a warning", || {
        cluster.status().warnings.into_iter().find(|it| it.contains("server-1 cannot tell which"))
    });
    cluster.wait_until_up_to_date(3);
    cluster.try_to_save(1, 1).exits(3).prints("all one machine");
}
