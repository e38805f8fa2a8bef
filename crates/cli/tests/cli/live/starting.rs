//! Starting a fabric: twice at once, where another has been, and with a node that stays away.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::{Live, TWO_RACKS};
use crate::harness::wait_for;

impl Live {
    fn wait_for_clock_to_move(&self, id: u32) {
        let clock = || self.node(id)["fabric_time_ns"].as_u64().unwrap();
        let until = clock() + 100_000;
        wait_for("its clock to move", || (clock() > until).then_some(()));
    }
}

#[test]
fn the_folder_of_an_earlier_fabric_does_not_reach_the_inboxes_of_a_later_one() {
    let live = Live::new(TWO_RACKS, 2);
    let place = format!("--machines {} --machine 0", fabric_cluster::local::own_loopback());
    let up = format!("live up scenario.toml {place} --base-port 20000 --dir");
    live.test_dir.call(&format!("{up} machine-1")).exits(0);
    live.test_dir.call("live down --dir machine-1").exits(0);
    live.test_dir.call(&format!("{up} machine-0")).exits(0);
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);

    let recv = |dir: &str| live.test_dir.call(&format!("recv --dir {dir} --host 2 --count 1"));
    recv("machine-1").exits(2).complains("belongs to another fabric");
    let send = live.test_dir.call("send --dir machine-1 --host 0 --to 2 hello");
    send.exits(2).complains("belongs to another fabric");

    // The folder of an earlier version names no fabric, so only a wrong host can be told.
    let listed = fs::read(live.test_dir.path("machine-1/fabric.json")).unwrap();
    let mut listed: Value = serde_json::from_slice(&listed).unwrap();
    listed.as_object_mut().unwrap().remove("id");
    listed["token"] = live.token().into();
    listed["nodes"][2]["client"] = listed["nodes"][1]["client"].clone();
    live.test_dir.write("fabric.json", listed.to_string());
    recv(".").exits(2).complains("serves host 1, and not host 2");

    recv("machine-0").exits(0).prints("position=1");
}

#[test]
fn several_ups_at_once_start_one_fabric() {
    let live = Live::new(TWO_RACKS, 1);
    let ups = [(); 4].map(|()| live.test_dir.start("live up scenario.toml --dir machine-0"));
    for ended in ups.map(|up| up.wait()) {
        ended.exits(0).prints("The fabric is up");
    }
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);
    live.down_and_check();
}

#[test]
fn a_fabric_that_died_as_soon_as_it_was_up_goes_on_without_a_switch_that_stays_away() {
    let live = Live::up(TWO_RACKS, "--silence 600s");
    live.wait_for_simulated_time(10);
    (0..8).for_each(|id| live.signal(id, Signal::STOP));
    (0..8).for_each(|id| live.kill(id));
    // As if no node had yet written down that its clock had moved.
    (0..8).for_each(|id| fs::remove_file(live.disk(id).join("pulse")).unwrap());
    fs::remove_file(live.disk(7).join("diary")).unwrap();
    fs::create_dir(live.disk(7).join("diary")).unwrap();
    live.call("up").exits(3).complains("has ended");
    live.wait_for_clock_to_move(0);
}

#[test]
fn switches_that_meet_with_empty_disks_do_not_hold_the_fabric_up_for_a_dead_neighbour() {
    let live = Live::up(TWO_RACKS, "--silence 600s");
    live.wait_for_simulated_time(100);
    [0, 1, 7].into_iter().for_each(|id| live.signal(id, Signal::STOP));
    [4, 5, 6].into_iter().for_each(|id| live.kill(id));
    [4, 6].into_iter().for_each(|id| fs::remove_dir_all(live.disk(id)).unwrap());
    // The leaf and the spine meet at time zero, and the spine's other leaf stays dead.
    let restarts =
        [4, 6].map(|id| live.test_dir.start(&format!("live restart {id} --dir machine-0")));
    for ended in restarts.map(|restart| restart.wait()) {
        ended.exits(0);
    }
    live.wait_for_neighbours(4, 1);
    // For its first 2 s, the leaf might get out of the wait by hanging up on the spine.
    std::thread::sleep(Duration::from_secs(2));
    [0, 1, 7].into_iter().for_each(|id| live.signal(id, Signal::CONT));
    live.wait_for_neighbours(4, 4);
    live.wait_for_clock_to_move(0);
}
