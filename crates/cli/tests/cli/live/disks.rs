//! NICs that return with old or empty disks, alone or together with other nodes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

use fabric_messaging::protocol::State;

use super::*;

/// The files of a node's folder, by name.
pub(super) type DiskImage = BTreeMap<OsString, Vec<u8>>;

pub(super) fn star(hosts: u32) -> String {
    format!("schemes = ['pfc-only']\ntopology = {{ kind = 'star', hosts = {hosts} }}\n")
}

impl Live {
    pub(super) fn disk(&self, id: u32) -> std::path::PathBuf {
        self.test_dir.path(&format!("machine-0/nodes/{id}"))
    }

    pub(super) fn copy_disk(&self, id: u32) -> DiskImage {
        self.signal(id, Signal::STOP);
        wait_for("it to stop", || (self.node(id)["state"] == "stopped").then_some(()));
        let files = fs::read_dir(self.disk(id)).unwrap().map(Result::unwrap);
        let image = files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect();
        self.signal(id, Signal::CONT);
        image
    }

    /// The node must be dead.
    pub(super) fn replace_disk(&self, id: u32, image: &DiskImage) {
        fs::remove_dir_all(self.disk(id)).unwrap();
        fs::create_dir(self.disk(id)).unwrap();
        image.iter().for_each(|(name, bytes)| fs::write(self.disk(id).join(name), bytes).unwrap());
    }

    /// Kills all the nodes, and only then takes their disks, so that none can make a copy again.
    pub(super) fn kill_and_empty(&self, ids: &[u32]) {
        ids.iter().for_each(|&id| self.kill(id));
        ids.iter().for_each(|&id| self.replace_disk(id, &DiskImage::new()));
    }

    pub(super) fn backups(&self, host: u32) -> Vec<u32> {
        let directory = fs::read(self.test_dir.path("machine-0/fabric.json")).unwrap();
        let directory: Value = serde_json::from_slice(&directory).unwrap();
        serde_json::from_value(directory["nodes"][host as usize]["backups"].clone()).unwrap()
    }

    /// Sends messages with these numbers, and waits until each is `delivered`.
    pub(super) fn deliver(&self, ends: (u32, u32), numbers: std::ops::Range<u64>) {
        for number in numbers {
            let reply = self.post(ends, number..number + 1).reply().unwrap();
            assert!(matches!(reply, Reply::Ended { outcome: Outcome::Delivered, .. }), "{reply:?}");
        }
    }

    pub(super) fn ask(&self, host: u32, request: Request) -> (Client, Reply) {
        let mut client = Client::connect(&self.nic(host)).unwrap();
        client.request(&request).unwrap();
        let reply = client.reply().unwrap();
        (client, reply)
    }

    /// Checks that `recv` starts with these messages, each at the position after its number. It
    /// acknowledges none.
    pub(super) fn expect_unread(&self, host: u32, numbers: std::ops::Range<u64>) {
        let (mut client, reply) = self.ask(host, Request::Receive { after: None });
        assert_eq!(reply, Reply::Receiving { after: numbers.start });
        for number in numbers {
            let Reply::Message(message) = client.reply().unwrap() else { panic!("no message") };
            assert_eq!((message.position, message.key), (number + 1, number.to_string()));
            assert!(message.payload == payload(number), "message {number} is damaged");
        }
    }

    pub(super) fn wait_for_copy(&self, backup: u32, host: u32, at_least_bytes: u64) {
        let size = || fs::metadata(self.disk(backup).join(format!("backup-{host}"))).ok();
        wait_for("a copy", || size().filter(|it| it.len() >= at_least_bytes));
    }
}

#[test]
fn a_delivered_message_outlives_old_disks_at_both_its_receiver_and_that_receivers_leaf() {
    // From another rack, from the same rack, and in fabrics that have only one switch.
    let fabrics = [(TWO_RACKS.to_owned(), 0, 2, 5), (TWO_RACKS.to_owned(), 3, 2, 5)];
    for (scenario, src, dst, leaf) in
        fabrics.into_iter().chain([(star(4), 0, 2, 4), (star(2), 0, 1, 2)])
    {
        let live = Live::up(&scenario, "");
        live.deliver((src, dst), 0..1);
        let old = [dst, leaf].map(|id| (id, live.copy_disk(id)));
        live.expect(dst, 0..1);
        live.deliver((src, dst), 1..4);
        old.iter().for_each(|(id, _)| live.kill(*id));
        old.iter().for_each(|(id, image)| live.replace_disk(*id, image));
        live.call("up").exits(0);

        live.expect_unread(dst, 1..4);
        // The first of these is a repeat, which must not arrive again.
        live.deliver((src, dst), 3..5);
        live.expect_unread(dst, 1..5);
        live.down_and_check();
        assert_eq!((live.rows("messages").len(), live.rows("deliveries").len()), (5, 5));
    }
}

#[test]
fn the_record_stays_in_order_when_both_ends_and_their_only_switch_forget_the_time() {
    let live = Live::up(&star(6), "--pace 400us");
    live.deliver((0, 2), 0..1);
    let old = [2, 6].map(|id| (id, live.copy_disk(id)));
    live.wait_for_simulated_time(live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000 + 600);
    live.deliver((0, 2), 1..2);
    // The other hosts keep their backups, but lose the files from which they would know the time.
    let others = [1, 3, 4, 5];
    [0, 2, 6].iter().chain(&others).for_each(|&id| live.kill(id));
    live.replace_disk(0, &DiskImage::new());
    old.iter().for_each(|(id, image)| live.replace_disk(*id, image));
    for id in others {
        ["pulse", "diary"].iter().for_each(|it| fs::remove_file(live.disk(id).join(it)).unwrap());
    }
    live.call("up").exits(0);

    live.deliver((0, 2), 2..5);
    live.deliver((2, 0), 0..3);
    live.expect_unread(2, 0..5);
    live.down_and_check();
}

#[test]
fn a_receiver_and_a_sender_that_both_return_with_empty_disks_catch_up() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..4);
    live.kill(2);
    live.post((0, 2), 4..6);
    live.kill(0);
    [0, 2].into_iter().for_each(|id| live.replace_disk(id, &DiskImage::new()));
    live.call("up").exits(0);

    // No client repeats the messages that were only accepted.
    live.expect_unread(2, 0..6);
    let (key, state) = ("3".to_owned(), State::Ended(Outcome::Delivered));
    assert_eq!(live.ask(0, Request::Status { key: key.clone() }).1, Reply::Status { key, state });
    live.deliver((0, 2), 5..7);
    live.expect_unread(2, 0..7);
    assert!(live.nodes().iter().all(|node| node["error"].is_null()));
    live.down_and_check();
    assert_eq!((live.rows("messages").len(), live.rows("deliveries").len()), (7, 7));
}

#[test]
fn a_nic_catches_up_from_an_empty_disk_after_the_whole_fabric_was_down() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..4);
    live.call("down").exits(0);
    [2, 5].into_iter().for_each(|id| live.replace_disk(id, &DiskImage::new()));
    live.down_and_check();
    assert_eq!(live.rows("deliveries").len(), 4);
    live.call("up").exits(0);
    live.expect_unread(2, 0..4);
}

#[test]
fn two_backups_are_enough_to_go_on_and_one_that_lost_its_disk_gets_a_new_copy() {
    let live = Live::up(TWO_RACKS, "");
    let [first, second, third] = live.backups(2)[..] else { panic!("it has three backups") };
    live.kill(first);
    live.deliver((3, 2), 0..4);
    live.kill_and_empty(&[2]);
    live.call("restart 2").exits(0);
    live.expect_unread(2, 0..4);

    live.replace_disk(first, &DiskImage::new());
    live.call("up").exits(0);
    live.wait_for_copy(first, 2, payload(3).len() as u64);
    live.kill_and_empty(&[2, 5, second, third]);
    live.call("up").exits(0);
    live.expect_unread(2, 0..4);
}

#[test]
fn a_nic_whose_leaf_has_restarted_too_waits_for_the_backup_that_may_have_the_only_copy() {
    let live = Live::up(TWO_RACKS, "");
    let [holder, second, third] = live.backups(2)[..] else { panic!("it has three backups") };
    live.kill(third);
    live.deliver((3, 2), 0..2);
    live.kill(holder);
    live.kill_and_empty(&[2, 5, second]);
    for id in [second, third, 5] {
        live.call(&format!("restart {id}")).exits(0);
    }
    let restart = live.test_dir.start("live restart 2 --dir machine-0");
    wait_for("it to say so", || (live.node(2)["awaited_backup"] == holder).then_some(()));
    assert_eq!(live.node(2)["is_serving"], false);
    let name = live.node(holder)["name"].take();
    live.call("status").exits(0).prints(&format!("waits for {}", name.as_str().unwrap()));
    live.call(&format!("restart {holder}")).exits(0);
    live.expect_unread(2, 0..2);
    restart.wait().exits(0);
}

#[test]
fn a_nic_says_so_and_refuses_to_run_if_every_copy_is_lost() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..2);
    let (latest, backups) = (live.copy_disk(2), live.backups(2));
    live.kill_and_empty(&[&[2], &backups[..]].concat());
    for id in backups {
        live.call(&format!("restart {id}")).exits(0);
    }
    live.call("restart 2").exits(3).complains("every copy").complains("its leaf has seen");
    assert!(live.node(2)["error"].as_str().unwrap().contains("old or empty disk"));

    live.replace_disk(2, &latest);
    live.call("restart 2").exits(0);
    live.expect_unread(2, 0..2);
}

#[test]
fn a_journal_that_is_refused_takes_nothing_from_the_record_once_one_backups_copy_is_put_back() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..5);
    let backups = live.backups(2);
    let lost = [&[2], &backups[..]].concat();
    lost.iter().for_each(|&id| live.kill(id));
    // A commit needs only two backups, so the third's copy may lack the last.
    let copy = |id: u32| live.disk(id).join("backup-2");
    let copies = backups.iter().filter_map(|&id| Some((id, fs::read(copy(id)).ok()?)));
    let copies = Vec::from_iter(copies);
    fs::remove_file(live.disk(2).join("journal")).unwrap();
    copies.iter().for_each(|(id, _)| fs::remove_file(copy(*id)).unwrap());
    for id in &backups {
        live.call(&format!("restart {id}")).exits(0);
    }
    live.call("restart 2").exits(3).complains("its leaf has seen");

    // With every copy gone, the senders' rows remain, and no delivery is there to match them.
    live.call("down").exits(0);
    assert_eq!((live.rows("messages").len(), live.rows("deliveries").len()), (5, 0));
    live.test_dir.call("check machine-0/record").exits(1).prints("BROKEN");

    let mut counts = Vec::new();
    for (id, bytes) in &copies {
        fs::write(copy(*id), bytes).unwrap();
        live.call("down").exits(0);
        counts.push(live.rows("deliveries").len());
        if counts.last() == Some(&5) {
            break;
        }
        fs::remove_file(copy(*id)).unwrap();
    }
    live.down_and_check();
    assert_eq!(live.rows("deliveries").len(), 5, "each copy alone gave {counts:?}");
}

/// Host 0 delivers `before` messages to host 2 and then two more. The `victim`, its leaf and all
/// its backups are then killed, and get back the disks that they had in between. This also returns
/// the victim's latest disk.
pub(super) fn with_five_old_disks(victim: u32, before: u64) -> (Live, DiskImage) {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..before);
    let ids = [&[victim, 4 + victim / 2], &live.backups(victim)[..]].concat();
    let old = Vec::from_iter(ids.iter().map(|&id| (id, live.copy_disk(id))));
    live.deliver((0, 2), before..before + 2);
    let latest = live.copy_disk(victim);
    ids.iter().for_each(|&id| live.kill(id));
    old.iter().for_each(|(id, image)| live.replace_disk(*id, image));
    (live, latest)
}

impl Live {
    pub(super) fn restart_switches(&self) {
        let restarts = [4, 5, 6, 7].into_iter().filter(|&id| self.node(id)["state"] == "down");
        let restarts =
            restarts.map(|id| self.test_dir.start(&format!("live restart {id} --dir machine-0")));
        Vec::from_iter(restarts).into_iter().for_each(|restart| _ = restart.wait());
    }

    pub(super) fn wait_for_refusal(&self, host: u32, evidence: &str) {
        wait_for("it to stop", || (self.node(host)["state"] == "down").then_some(()));
        let error = self.node(host)["error"].to_string();
        assert!(error.contains("old or empty disk") && error.contains(evidence), "{error}");
    }
}

#[test]
fn a_running_sender_stops_an_old_inbox_from_being_served_though_its_leaf_and_backups_are_old() {
    // With no message before the copy, the old disks look like those of a host that was never used.
    for before in [1, 0] {
        let (live, latest) = with_five_old_disks(2, before);
        let address = live.address(2, "client");
        // The client is there first, and the NIC cannot catch up until the switches return.
        let restart = live.test_dir.start("live restart 2 --dir machine-0");
        let mut client = wait_for("its port", || TcpStream::connect(address).ok());
        client.write_all(format!("hello 1 {}\nrecv\n", live.token()).as_bytes()).unwrap();
        live.restart_switches();
        let evidence = format!("host 0 holds its receipt for {} messages", before + 2);
        live.wait_for_refusal(2, &evidence);
        let mut answer = Vec::new();
        _ = client.read_to_end(&mut answer);
        assert!(!String::from_utf8_lossy(&answer).contains("receiving"));
        restart.wait();

        // It remembers, even once the sender is gone.
        live.kill(0);
        live.call("restart 2").exits(3).complains(&evidence);
        live.replace_disk(2, &latest);
        live.call("up").exits(0);
        live.expect_unread(2, 0..before + 2);
    }
}

#[test]
fn a_sender_that_starts_or_wakes_later_stops_a_nic_whose_leaf_and_backups_are_old() {
    for is_killed in [true, false] {
        let (live, _) = with_five_old_disks(2, 1);
        live.signal(0, if is_killed { Signal::KILL } else { Signal::STOP });
        live.restart_switches();
        live.call("restart 2").exits(0);
        if is_killed {
            live.call("restart 0").exits(0);
        } else {
            live.signal(0, Signal::CONT);
        }
        live.wait_for_refusal(2, "host 0 holds its receipt for 3 messages");
    }
}

#[test]
fn a_running_receiver_stops_an_old_sender_whose_leaf_and_backups_are_old() {
    let (live, _) = with_five_old_disks(0, 1);
    live.restart_switches();
    live.call("restart 0").exits(3).complains("host 2 has had 3 messages");
}

#[test]
fn a_nic_says_so_if_its_disk_its_leafs_and_its_backups_are_all_empty() {
    for with_the_rest_of_the_fabric in [false, true] {
        let live = Live::up(TWO_RACKS, "");
        live.deliver((0, 2), 0..1);
        let mut lost = [&[2, 5], &live.backups(2)[..]].concat();
        if with_the_rest_of_the_fabric {
            lost.extend([0, 1, 3]);
        }
        live.kill_and_empty(&lost);
        live.call("up").exits(0);
        assert!(live.node(2)["error"].as_str().unwrap().contains("every copy of that is lost"));
    }
}

#[test]
fn the_warning_that_every_copy_is_lost_is_printed_and_lasts_until_it_is_dismissed() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    live.kill_and_empty(&[0, 1, 2, 3, 4, 5, 6, 7]);
    let warning = "warning: host-2: This NIC came back with an empty disk";
    live.call("up").exits(0).complains(warning);
    live.call("restart 2").exits(0).complains(warning);
    live.call("down").exits(0);
    live.call("up").exits(0).complains(warning);
    assert!(live.node(2)["error"].as_str().unwrap().contains("every copy of that is lost"));
    fs::remove_file(live.disk(2).join("warning")).unwrap();
    live.call("restart 2").exits(0);
    assert!(live.node(2)["error"].is_null());
}

#[test]
fn a_restart_of_the_whole_fabric_with_its_own_disks_gives_no_warning() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..2);
    (0..8).for_each(|id| live.kill(id));
    live.call("up").exits(0);
    wait_for("every host to answer", || {
        live.nodes().iter().all(|node| node["warning"].is_null()).then_some(())
    });
    live.expect_unread(2, 0..2);
}

/// One backup of host 2 is down while host 3 delivers a second message to it. The only four disks
/// that know of that message, which are the NIC's, its leaf's and the other two backups', are then
/// emptied or rolled back. Those four nodes and the first backup are left down.
fn with_four_lost_disks(are_emptied: bool) -> Live {
    let live = Live::up(TWO_RACKS, "");
    let [first, second, third] = live.backups(2)[..] else { panic!("it has three backups") };
    // With the third down, the first message cannot be confirmed without the first backup.
    live.kill(third);
    live.deliver((3, 2), 0..1);
    live.call(&format!("restart {third}")).exits(0);
    live.kill(first);
    let image = |id| if are_emptied { DiskImage::new() } else { live.copy_disk(id) };
    let old = [2, 5, second, third].map(|id| (id, image(id)));
    live.deliver((3, 2), 1..2);
    old.iter().for_each(|(id, _)| live.kill(*id));
    old.iter().for_each(|(id, image)| live.replace_disk(*id, image));
    live
}

#[test]
fn a_nic_says_that_it_cannot_prove_its_copy_while_the_only_host_that_knows_better_is_down() {
    for are_emptied in [true, false] {
        let live = with_four_lost_disks(are_emptied);
        live.kill(3);
        live.restart_switches();
        // A second restart gives it no proof either, though the leaf has been running since.
        for _ in 0..2 {
            let restart = live.call("restart 2").exits(0).complains("cannot prove");
            if are_emptied {
                restart.complains("may be missing");
            }
            assert_eq!(live.node(2)["is_serving"], false);
        }
        live.call("restart 3").exits(0);
        live.wait_for_refusal(2, "host 3 holds its receipt for 2 messages");
    }
}

#[test]
fn a_running_sender_stops_a_nic_that_would_take_the_stale_copy_of_a_backup_that_was_down() {
    for are_emptied in [true, false] {
        let live = with_four_lost_disks(are_emptied);
        live.restart_switches();
        live.call("restart 2").exits(3).complains("host 3 holds its receipt for 2 messages");
    }
}

#[test]
fn a_nic_that_refuses_to_serve_is_still_a_backup_of_other_hosts() {
    let live = Live::up(&star(4), "");
    assert!(live.backups(3).contains(&2));
    live.deliver((0, 2), 0..1);
    live.deliver((0, 3), 1..2);
    let backups = live.backups(2);
    live.kill(2);
    let latest = fs::read(live.disk(2).join("journal")).unwrap();
    fs::remove_file(live.disk(2).join("journal")).unwrap();
    for &id in &backups {
        live.kill(id);
        _ = fs::remove_file(live.disk(id).join("backup-2"));
    }
    for id in backups {
        live.call(&format!("restart {id}")).exits(0);
    }
    live.call("restart 2").exits(3).complains("runs only as a backup").complains("every copy");
    assert_eq!(live.node(2)["state"], "refusing");
    assert!(TcpStream::connect(live.address(2, "client")).is_err());

    // With its switch restarted too, host 3 needs an answer from every backup.
    [3, 4].into_iter().for_each(|id| live.kill(id));
    live.call("restart 4").exits(0);
    live.call("restart 3").exits(0);
    let (mut client, _) = live.ask(3, Request::Receive { after: None });
    assert!(matches!(client.reply().unwrap(), Reply::Message(message) if message.key == "1"));

    live.call("up").exits(3).complains("runs only as a backup");
    fs::write(live.disk(2).join("journal"), latest).unwrap();
    live.call("up").exits(0);
    live.expect_unread(2, 0..1);
}

#[test]
fn the_last_host_of_a_star_can_still_accept_and_acknowledge() {
    let live = Live::up(&star(2), "");
    live.deliver((0, 1), 0..2);
    live.kill(0);
    live.expect(1, 0..2);
    live.post((1, 0), 0..2);
    live.kill_and_empty(&[1]);
    live.call("up").exits(0);
    live.expect_unread(0, 0..2);
    live.expect_unread(1, 2..2);
}

#[test]
fn every_accepted_message_has_a_row_even_if_it_never_ends_or_its_nic_is_lost() {
    let live = Live::up(TWO_RACKS, "");
    live.kill(2);
    live.post((0, 2), 0..3);
    live.post((1, 2), 0..2);
    live.post((3, 2), 0..4);
    live.kill(1);
    live.kill_and_empty(&[3]);
    live.down_and_check();
    live.test_dir.call("check machine-0/record").exits(3).prints("0 failed, 9 unfinished");
    let rows = live.rows("messages");
    assert!(rows.iter().all(|row| row.contains(",client,")), "{rows:?}");
    assert_eq!(rows.iter().filter(|row| row.contains(",3,2,300000,3,")).count(), 1);
}
