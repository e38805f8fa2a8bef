//! NICs that restart before their first message.

use super::confirming::addresses;
use super::disks::{DiskImage, star};
use super::*;

impl Live {
    /// Restarts a node on whichever machine has it, without waiting until it serves.
    fn start_again(&self, id: u32) -> Running {
        let has_it = |dir: &&String| self.test_dir.path(&format!("{dir}/nodes/{id}")).exists();
        let dir = self.dirs.iter().find(has_it).unwrap();
        self.test_dir.start(&format!("live restart {id} --dir {dir}"))
    }
}

#[test]
fn an_unused_nic_needs_no_dead_host_after_its_restarts_with_any_disk() {
    // In the star, the dead host is one of its backups too.
    for (scenario, dead) in [(TWO_RACKS.to_owned(), 1), (star(4), 3)] {
        let live = Live::up(&scenario, "");
        assert_eq!(live.backups(2).contains(&dead), dead == 3);
        live.kill(dead);
        live.call("restart 2").exits(0);
        live.kill_and_empty(&[2]);
        live.call("restart 2").exits(0);
        live.deliver((2, 0), 0..2);
        live.expect(0, 0..2);
        assert_eq!(live.node(2)["warning"], Value::Null);
    }
}

#[test]
fn an_unused_nic_needs_no_dead_host_if_it_and_its_leaf_restart_in_turn() {
    for machines in [1, 2] {
        let live = Live::new(TWO_RACKS, machines);
        let folders = Vec::from_iter(live.dirs.iter().map(String::as_str).zip(0..));
        live.up_on_machines(&addresses(machines), &folders, "");
        live.kill(1);
        for id in [5, 2, 5, 2] {
            live.start_again(id).wait().exits(0);
            // A NIC's clock moves only while it hears its leaf, which hears it in turn.
            let now = live.node(5)["fabric_time_ns"].as_u64().unwrap();
            wait_for("it to serve", || (live.node(2)["is_serving"] == true).then_some(()));
            let now = now.max(live.node(2)["fabric_time_ns"].as_u64().unwrap());
            let is_later = || live.node(2)["fabric_time_ns"].as_u64().unwrap() > now + 100_000;
            wait_for("time to pass", || is_later().then_some(()));
        }
        live.deliver((2, 0), 0..2);
        assert_eq!(live.node(2)["warning"], Value::Null);
    }
}

/// Host 0 has sent to host 2, and is dead. Only host 1 still knows the time, and the other nodes are down with empty disks.
fn fabric_that_has_forgotten_host_2() -> Live {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..2);
    live.wait_for_simulated_time(1000);
    live.kill(0);
    live.kill_and_empty(&[2, 3, 4, 5, 6, 7]);
    for entry in std::fs::read_dir(live.test_dir.path("machine-0/locks")).unwrap() {
        let path = entry.unwrap().path();
        if path.file_name().unwrap().to_string_lossy().starts_with("2.") {
            std::fs::remove_file(path).unwrap();
        }
    }
    live
}

fn expect_successor_of_host_2_to_wait(live: &Live, restarts: impl IntoIterator<Item = Running>) {
    wait_for("the time", || (live.node(5)["fabric_time_ns"].as_u64()? > 1_000_000).then_some(()));

    live.replace_disk(2, &DiskImage::new());
    let restart = live.start_again(2);
    let _client = live.say(2, "recv\n");
    live.wait_until_it_awaits_host(2, 0);
    live.call("restart 0").exits(0);
    live.wait_for_refusal(2, "host 0 holds its receipt for 2 messages");
    restarts.into_iter().chain([restart]).for_each(|it| _ = it.wait());
}

#[test]
fn a_nic_that_only_seems_unused_waits_for_the_dead_host_that_knows_better() {
    // The second time, the rack meets at time zero before the other rack tells it the true time.
    for is_rest_stopped in [false, true] {
        let live = fabric_that_has_forgotten_host_2();
        live.signal(1, if is_rest_stopped { Signal::STOP } else { Signal::CONT });
        let restarts = [2, 3, 4, 5, 6, 7].map(|id| live.start_again(id));
        wait_for("it to serve", || (live.node(2)["is_serving"] == true).then_some(()));
        live.kill(2);
        live.signal(1, Signal::CONT);
        expect_successor_of_host_2_to_wait(&live, restarts);
    }
}

#[test]
fn a_leaf_that_never_ran_at_time_zero_does_not_believe_a_nic_that_did() {
    let live = fabric_that_has_forgotten_host_2();
    // These are the NIC, its leaf and its backups. The leaf waits for host 3, so its clock never starts.
    live.signal(1, Signal::STOP);
    let mut restarts = Vec::from([2, 4, 5, 6, 7].map(|id| live.start_again(id)));
    wait_for("it to serve", || (live.node(2)["is_serving"] == true).then_some(()));
    live.wait_for_neighbours(5, 3);
    live.kill(2);
    // No link of time zero is left when the leaf learns the true time.
    live.kill_and_empty(&[4, 6, 7]);
    live.wait_for_neighbours(5, 0);
    live.signal(1, Signal::CONT);
    restarts.push(live.start_again(4));
    wait_for("the time", || (live.node(4)["fabric_time_ns"].as_u64()? > 1_000_000).then_some(()));
    live.signal(5, Signal::STOP);
    restarts.extend([6, 7].map(|id| live.start_again(id)));
    for id in [6, 7] {
        wait_for("the time", || {
            (live.node(id)["fabric_time_ns"].as_u64()? > 1_000_000).then_some(())
        });
    }
    live.signal(5, Signal::CONT);
    wait_for("the time", || (live.node(5)["fabric_time_ns"].as_u64()? > 1_000_000).then_some(()));
    restarts.push(live.start_again(3));
    expect_successor_of_host_2_to_wait(&live, restarts);
}

#[test]
fn a_leaf_that_has_restarted_just_after_time_zero_does_not_believe_its_nic_either() {
    let live = fabric_that_has_forgotten_host_2();
    live.signal(1, Signal::STOP);
    let mut restarts = Vec::from([2, 3, 4, 5, 6, 7].map(|id| live.start_again(id)));
    wait_for("it to serve", || (live.node(2)["is_serving"] == true).then_some(()));
    live.wait_for_neighbours(5, 4);
    wait_for("the leaf's clock", || (live.node(5)["fabric_time_ns"].as_u64()? > 0).then_some(()));
    live.kill(5);
    restarts.push(live.start_again(5));
    live.wait_for_neighbours(5, 4);
    // Nothing shows when the NIC's word has reached the new leaf.
    std::thread::sleep(std::time::Duration::from_secs(1));
    live.kill(2);
    live.signal(1, Signal::CONT);
    expect_successor_of_host_2_to_wait(&live, restarts);
}

#[test]
fn a_nic_that_hears_no_true_time_still_waits_for_the_dead_host_that_knows_better() {
    let live = fabric_that_has_forgotten_host_2();
    live.signal(1, Signal::STOP);
    let restarts = [2, 3, 4, 5, 6, 7].map(|id| live.start_again(id));
    wait_for("it to serve", || (live.node(2)["is_serving"] == true).then_some(()));
    let _client = live.say(2, "recv\n");
    live.wait_until_it_awaits_host(2, 0);
    live.signal(1, Signal::CONT);
    live.call("restart 0").exits(0);
    live.wait_for_refusal(2, "host 0 holds its receipt for 2 messages");
    restarts.into_iter().for_each(|it| _ = it.wait());
}

#[test]
fn the_first_nics_of_a_new_fabric_wait_for_no_dead_host_on_any_machine() {
    let live = Live::new(TWO_RACKS, 3);
    let folders = Vec::from_iter(live.dirs.iter().map(String::as_str).zip(0..));
    live.up_on_machines(&addresses(3), &folders, "--place 0=0 --place 1=1 --place 2-3=2");
    live.kill(3);
    live.deliver((0, 1), 0..1);
    live.deliver((2, 0), 0..1);
    assert!(live.nodes().iter().all(|node| node["warning"].is_null()));
}
