//! Where the copies are after a repair, a removal or an addition, and beside a full disk.

use std::fs;

use fabric_cluster::api::DeleteRuns;

use super::{Cluster, NO_ROOM};
use crate::harness::wait_for;

impl Cluster {
    /// Starts the servers again, each on the machine that its letter names.
    fn move_to_machines(&self, machines: &str) {
        self.test_dir.call("cluster down --dir c").exits(0);
        for (number, machine) in (1..).zip(machines.chars()) {
            let own_name = format!("machine = \"server-{number}\"");
            self.edit_file_of(number, |it| {
                it.replace(&own_name, &format!("machine = \"{machine}\""))
            });
        }
        self.up(0);
    }
}

#[test]
fn a_repair_and_a_removal_leave_every_result_on_two_machines() {
    let cluster = Cluster::new("--servers 5 --copies 2 --workers 0 --as-separate-machines");
    cluster.move_to_machines("aaabc");
    let runs = cluster.save_runs(1, 30);
    cluster.wait_for_copies(2, &runs, &[1, 2, 3, 4, 5]);

    cluster.lose(4);
    cluster.up(0);
    cluster.wait_until_settled_with(5);
    assert!(runs.iter().all(|run| !cluster.holders(run, &[4, 5]).is_empty()));

    cluster.remove_server(5).exits(0);
    assert!(runs.iter().all(|run| cluster.holders(run, &[4]) == [4]));
    assert!(runs.iter().all(|run| !cluster.holders(run, &[1, 2, 3]).is_empty()));
    cluster.remove_server(4).exits(3).complains("every result would be on one machine");
}

#[test]
fn other_servers_take_the_new_and_the_lost_files_of_one_that_is_full() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    let earlier = cluster.save_runs(1, 10);
    cluster.wait_for_copies(3, &earlier, &[1, 2, 3, 4]);
    cluster.lose(4);
    cluster.edit_file_of(4, |text| format!("{NO_ROOM}{text}"));
    cluster.up(0);
    cluster.wait_for_copies(3, &cluster.save_runs(11, 10), &[1, 2, 3]);
}

#[test]
fn an_added_server_is_no_second_machine_until_the_operator_says_so() {
    let cluster = Cluster::with_workers(0);
    cluster.move_to_machines("aaa");
    cluster.add_server().prints("set `machine` in");
    cluster.up(0);
    cluster.wait_until_settled_with(4);
    assert_eq!(cluster.try_to_save(1, 8).exits(3).stdout.matches("not saved").count(), 8);
    cluster.status_where("its warning", |status| {
        status.warnings.iter().any(|it| it.contains("server-4 cannot tell which machine"))
    });

    // The names may be only in the copies of the files that the servers were started with.
    cluster.remove_server(4).exits(0);
    (1..=3).for_each(|it| cluster.edit_file_of(it, |text| text.replace("machine = \"a\"", "")));
    cluster.wait_until_settled_with(3);
    cluster.add_server();
    let file = fs::read_to_string(cluster.test_dir.path("c/server-5.toml")).unwrap();
    assert!(file.contains("machine = \"unknown\""));
}

#[test]
fn a_write_as_the_second_machine_dies_stops_no_read_and_is_not_confirmed() {
    let cluster = Cluster::with_workers(0);
    cluster.move_to_machines("aab");
    let runs = cluster.save_runs(1, 2);
    cluster.wait_for_copies(3, &runs, &[1, 2, 3]);
    cluster.lose(3);
    let delete = DeleteRuns::of(&runs[..1]);
    let error = cluster.remote.call(&delete).unwrap_err();
    assert_eq!(error.kind, fabric_cluster::Kind::Unavailable, "{error}");

    wait_for("a listing", || cluster.runs_at(0));
    cluster.assert_fetches(&runs[1..]);
    assert_eq!(cluster.holders(&runs[0], &[1, 2]), [1, 2]);

    // A server on a new machine ends the wait.
    cluster.add_server();
    cluster.edit_file_of(4, |text| text.replace("\"unknown\"", "\"c\""));
    let _fourth = cluster.start_server("server-4");
    cluster.wait_until_up_to_date(3);
    cluster.remove_server_in_the_end(3);
    wait_for("its confirmation", || cluster.remote.call(&delete).ok());
    assert_eq!(cluster.save_runs(3, 1).len(), 2);
}

#[test]
fn a_cluster_that_gets_new_keys_keeps_its_number_of_copies() {
    let cluster = Cluster::new("--servers 4 --copies 4 --workers 0 --as-separate-machines");
    let test_dir = &cluster.test_dir;
    cluster.save_runs(1, 1);
    for number in 1..=4 {
        let list = test_dir.path(&format!("c/server-{number}/store/members.json"));
        crate::harness::wait_for("its list", || list.exists().then_some(()));
    }
    test_dir.call("cluster down --dir c").exits(0);
    let hosts = [super::own_addresses(), super::own_addresses()].concat()[..4].join(",");
    test_dir
        .call(&format!("cluster setup --servers {hosts} --as-separate-machines --dir new"))
        .exits(0);
    cluster.copy("new/cluster.toml", "c");
    let prefix = |text: &str| text.lines().find(|it| it.starts_with("prefix")).unwrap().to_owned();
    for number in 1..=4 {
        let new =
            std::fs::read_to_string(test_dir.path(&format!("new/server-{number}.toml"))).unwrap();
        cluster.edit_file_of(number, |old| new.replace(&prefix(&new), &prefix(&old)));
    }
    cluster.up(0);
    cluster.wait_for_copies(4, &cluster.save_runs(2, 8), &[1, 2, 3, 4]);
}
