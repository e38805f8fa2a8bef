//! Whom a NIC waits for before it confirms a change, and before it serves after a restart.

use std::fs;

use fabric_messaging::protocol::State;

use super::disks::{star, with_five_old_disks};
use super::*;

/// Hosts 0 to 3, each with a port on both planes.
pub(super) const TWO_PLANES: &str = r#"schemes = ["pfc-only"]
servers = { count = 4, gpus = 1, domain = 1 }
topology = { kind = "multi-plane", servers_per_leaf = 2, spines = 1, rate = "100Gbps" }
"#;

impl Live {
    /// Runs `live up` in each of these folders at once, each as the machine at its index.
    pub(super) fn up_on_machines(&self, addresses: &str, folders: &[(&str, usize)], options: &str) {
        let ups = folders.iter().map(|(dir, machine)| {
            let spread = format!("--machines {addresses} --machine {machine} --base-port 20000");
            let token = if options.contains("--token") { "" } else { TOKEN };
            let up = format!("live up scenario.toml --dir {dir} {spread} {token} {options}");
            self.test_dir.start(&up)
        });
        Vec::from_iter(ups).into_iter().for_each(|up| _ = up.wait().exits(0));
    }

    /// Writes requests to a NIC, whose answers the caller may or may not read.
    pub(super) fn say(&self, host: u32, requests: &str) -> TcpStream {
        let address = self.address(host, "client");
        let mut socket = wait_for("its port", || TcpStream::connect(address).ok());
        socket.write_all(format!("hello 1 {}\n{requests}", self.token()).as_bytes()).unwrap();
        socket
    }

    /// Kills a NIC, and returns all that it had said on `socket`.
    fn last_words(&self, host: u32, mut socket: TcpStream) -> String {
        self.kill(host);
        let mut said = Vec::new();
        _ = socket.read_to_end(&mut said);
        String::from_utf8_lossy(&said).into_owned()
    }

    fn wait_until_it_awaits_a_backup(&self, host: u32) {
        wait_for("it to say so", || self.node(host)["awaited_backup"].as_u64());
    }

    pub(super) fn wait_until_it_awaits_host(&self, host: u32, other: u32) {
        let says_so = || {
            let warning = self.node(host)["warning"].to_string();
            warning.contains(&format!("host-{other} has not")).then_some(())
        };
        wait_for("it to say so", says_so);
        assert_eq!(self.node(host)["is_serving"], false);
    }
}

pub(super) fn addresses(count: usize) -> String {
    Vec::from_iter((0..count).map(|_| fabric_cluster::local::own_loopback().to_string())).join(",")
}

#[test]
fn a_star_on_several_machines_outlasts_the_disk_of_its_receivers_machine() {
    for machines in [2, 3] {
        let (live, addresses) = (Live::new(&star(4), machines), addresses(machines));
        let folders = Vec::from_iter(live.dirs.iter().map(String::as_str).zip(0..));
        live.up_on_machines(&addresses, &folders, "");
        live.deliver((0, 1), 0..3);

        let has_receiver = |dir: &str| live.test_dir.path(&format!("{dir}/nodes/1")).exists();
        let lost = *folders.iter().find(|(dir, _)| has_receiver(dir)).unwrap();
        live.test_dir.call(&format!("live down --dir {}", lost.0)).exits(0);
        fs::remove_dir_all(live.test_dir.path(lost.0)).unwrap();
        live.up_on_machines(&addresses, &[lost], "");
        live.expect_unread(1, 0..3);
    }
}

#[test]
fn nothing_is_confirmed_while_two_backups_are_down() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((3, 2), 0..1);
    live.backups(2)[..2].iter().for_each(|&id| live.kill(id));
    let client = live.say(2, "ack 1\nsend a 3 3 0\n");
    live.wait_until_it_awaits_a_backup(2);
    let said = live.last_words(2, client);
    assert!(!said.contains("acked") && !said.contains("accepted"), "{said}");
}

#[test]
fn a_nic_without_proof_serves_nobody_while_a_host_that_may_know_better_is_down() {
    let (live, latest) = with_five_old_disks(2, 1);
    live.kill(0);
    live.restart_switches();
    let restart = live.test_dir.start("live restart 2 --dir machine-0");
    let mut client = live.say(2, "recv\n");
    live.wait_until_it_awaits_host(2, 0);
    live.call("restart 0").exits(0);
    live.wait_for_refusal(2, "host 0 holds its receipt for 3 messages");
    let mut said = Vec::new();
    _ = client.read_to_end(&mut said);
    assert!(!String::from_utf8_lossy(&said).contains("receiving"));
    restart.wait();

    // It has no second history, so its latest disk mends it.
    live.replace_disk(2, &latest);
    live.call("restart 2").exits(0);
    live.expect_unread(2, 0..3);
}

#[test]
fn a_nic_with_a_slow_disk_refuses_for_another_hosts_evidence_and_not_for_its_machines_note() {
    let (live, _) = with_five_old_disks(2, 1);
    live.kill(0);
    live.restart_switches();
    let restart = "live restart 2 --dir machine-0";
    let _restart = live.test_dir.start_under(&live.holding_syncs(), restart);
    live.wait_until_it_awaits_host(2, 0);
    let journal = || fs::read(live.disk(2).join("journal")).unwrap();
    live.test_dir.write("hold", "2/journal");
    live.call("restart 0").exits(0);
    let has_evidence = || String::from_utf8_lossy(&journal()).contains("holds its receipt");
    wait_for("it to write the evidence down", || has_evidence().then_some(()));
    // It has looked at the note again once its clock has moved on, or once it has refused.
    let clock = live.node(2)["fabric_time_ns"].clone();
    let has_gone_on = |node: Value| node["fabric_time_ns"] != clock || !node["error"].is_null();
    wait_for("its next turn", || has_gone_on(live.node(2)).then_some(()));
    fs::remove_file(live.test_dir.path("hold")).unwrap();
    live.wait_for_refusal(2, "host 0 holds its receipt for 3 messages");
}

#[test]
fn a_nic_serves_without_a_host_only_while_an_operator_says_that_it_is_gone() {
    // In the star, that host is one of its backups too.
    for (scenario, leaf) in [(TWO_RACKS.to_owned(), 5), (star(4), 4)] {
        let live = Live::up(&scenario, "");
        live.deliver((0, 2), 0..2);
        live.call("gone 0").exits(2).complains("host-0 is running");
        live.call(&format!("gone {leaf}")).exits(2).complains("not a host");
        let restart_with_leaf = || {
            [0, 2, leaf].into_iter().for_each(|id| live.kill(id));
            live.call(&format!("restart {leaf}")).exits(0);
            live.test_dir.start("live restart 2 --dir machine-0")
        };
        let wait_until_held_up = || match leaf {
            5 => live.wait_until_it_awaits_host(2, 0),
            _ => live.wait_until_it_awaits_a_backup(2),
        };
        let restart = restart_with_leaf();
        wait_until_held_up();
        live.call("gone host-0").exits(0);
        live.expect_unread(2, 0..2);
        restart.wait().exits(0);
        assert!(live.node(2)["warning"].to_string().contains("without an answer from host-0"));

        live.call("restart 0").exits(0);
        let _restart = restart_with_leaf();
        wait_until_held_up();
    }
}

#[test]
fn a_replaced_nic_that_wakes_up_stops_and_overwrites_no_backup() {
    let mut live = Live::new(TWO_RACKS, 3);
    let (rest, old, new) = (addresses(2), addresses(1), addresses(1));
    let options = "--place 4-7=0 --place 1-3=1 --place 0=2";
    let folders = [("machine-0", 0), ("machine-1", 1), ("machine-2", 2)];
    live.up_on_machines(&format!("{rest},{old}"), &folders, options);
    live.deliver((2, 0), 0..1);
    let zombie = live.node(0)["pid"].as_u64().unwrap() as u32;
    signal(zombie, Signal::STOP);

    // The first folder that lists a node is the one that the helpers look at.
    live.dirs.insert(0, "replacement".into());
    live.up_on_machines(&format!("{rest},{new}"), &[("replacement", 2)], options);
    live.deliver((2, 0), 1..2);
    live.test_dir.call("live down --dir replacement").exits(0);
    fs::remove_dir_all(live.test_dir.path(&live.dirs.remove(0))).unwrap();

    // Its leaf cannot tell it that it has been replaced.
    live.kill(4);
    let mut client = live.say(0, "recv\n");
    signal(zombie, Signal::CONT);
    wait_for("it to stop", || (live.node(0)["state"] == "down").then_some(()));
    assert!(live.node(0)["error"].to_string().contains("another process of the same NIC"));
    let mut said = Vec::new();
    _ = client.read_to_end(&mut said);
    assert!(!String::from_utf8_lossy(&said).contains("receiving"));

    live.call("restart 4").exits(0);
    live.test_dir.call("live restart 0 --dir machine-2").exits(0);
    live.expect_unread(0, 0..2);
}

#[test]
fn a_replaced_nic_that_wakes_up_does_not_win_back_a_leaf_and_backups_with_empty_disks() {
    let mut live = Live::new(TWO_RACKS, 3);
    let (rest, old, new) = (addresses(2), addresses(1), addresses(1));
    let options = "--place 4-7=0 --place 1-3=1 --place 0=2 --pace 200us";
    let folders = [("machine-0", 0), ("machine-1", 1), ("machine-2", 2)];
    live.up_on_machines(&format!("{rest},{old}"), &folders, options);
    let [first, second, knowing] = live.backups(0)[..] else { panic!("it has three backups") };
    live.deliver((2, 0), 0..1);
    live.deliver((1, 3), 0..1);
    let zombie = live.node(0)["pid"].as_u64().unwrap() as u32;
    signal(zombie, Signal::STOP);

    // With one backup down, the other two both have the successor's history.
    live.kill(first);
    live.dirs.insert(0, "replacement".into());
    let spread = format!("--machines {rest},{new} --machine 2 --base-port 20000 {TOKEN} {options}");
    live.test_dir.call(&format!("live up scenario.toml --dir replacement {spread}")).exits(0);
    live.deliver((1, 0), 1..2);
    live.test_dir.call("live down --dir replacement").exits(0);
    fs::remove_dir_all(live.test_dir.path(&live.dirs.remove(0))).unwrap();

    live.kill(knowing);
    live.kill_and_empty(&[4, second]);
    let restarts = [4, first, second]
        .map(|id| live.test_dir.start(&format!("live restart {id} --dir machine-0")));
    restarts.into_iter().for_each(|restart| _ = restart.wait().exits(0));
    let mut client = live.say(0, "recv\n");
    signal(zombie, Signal::CONT);
    // Its clock moves only once it has met the leaf again, and it calls its backups meanwhile.
    let micros = || live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000;
    let woke_at = live.node(4)["fabric_time_ns"].as_u64().unwrap() / 1000;
    wait_for("time to pass", || (micros() > woke_at + 600).then_some(()));
    assert!(!live.disk(second).join("backup-0").exists());

    live.call(&format!("restart {knowing}")).exits(0);
    wait_for("it to stop", || (live.node(0)["state"] == "down").then_some(()));
    let mut said = Vec::new();
    _ = client.read_to_end(&mut said);
    assert!(!String::from_utf8_lossy(&said).contains("receiving"));
}

#[test]
fn a_replaced_nic_that_wakes_up_does_not_trust_a_leaf_that_was_down_when_it_started() {
    let mut live = Live::new(TWO_PLANES, 2);
    let [rest, old, new] = [1; 3].map(addresses);
    let options = "--place 1-9=0 --place 0=1 --pace 200us";
    live.up_on_machines(&format!("{rest},{old}"), &[("machine-0", 0), ("machine-1", 1)], options);
    // Host 0's leaves are 4 and 6.
    let (backups, second_plane) = (live.backups(0), [6, 7, 9]);
    let forgetful = *backups.iter().find(|id| [5, 8].contains(id)).unwrap();
    let knowing = *backups.iter().find(|id| [2, 3].contains(id)).unwrap();
    live.deliver((1, 0), 0..1);
    backups.iter().for_each(|&backup| live.wait_for_copy(backup, 0, 1));
    live.kill(4);
    live.test_dir.call("live restart 0 --dir machine-1").exits(0);
    live.deliver((1, 0), 1..2);
    let zombie = live.node(0)["pid"].as_u64().unwrap() as u32;
    signal(zombie, Signal::STOP);
    live.call("restart 4").exits(0);
    // The second plane keeps running, and hears nothing of the successor.
    second_plane.into_iter().for_each(|id| live.signal(id, Signal::STOP));

    live.dirs.insert(0, "replacement".into());
    let spread = format!("--machines {rest},{new} --machine 1 --base-port 20000 {TOKEN} {options}");
    // It never has all its links, so `up` is not left to wait for them.
    live.test_dir.call(&format!("live up scenario.toml --dir replacement {spread} --wait 1s"));
    live.expect(0, 0..2);
    live.test_dir.call("live down --dir replacement").exits(0);
    fs::remove_dir_all(live.test_dir.path(&live.dirs.remove(0))).unwrap();

    live.kill(knowing);
    live.kill_and_empty(&[4, forgetful]);
    second_plane.into_iter().for_each(|id| live.signal(id, Signal::CONT));
    live.restart_together(&[4, forgetful]);
    let mut client = live.say(0, "recv\n");
    signal(zombie, Signal::CONT);
    live.wait_for_neighbours(4, 3);
    let micros = |id| live.node(id)["fabric_time_ns"].as_u64().unwrap() / 1000;
    let met_at = micros(4);
    wait_for("time to pass", || (micros(0) > met_at + 600).then_some(()));

    let _restart = live.test_dir.start(&format!("live restart {knowing} --dir machine-0"));
    wait_for("it to stop", || (live.node(0)["state"] == "down").then_some(()));
    let mut said = Vec::new();
    _ = client.read_to_end(&mut said);
    assert!(!String::from_utf8_lossy(&said).contains("receiving"), "it served an old inbox");
}

#[test]
fn on_several_machines_an_unused_nic_outlasts_a_dead_backup_and_then_a_lost_link() {
    for is_leaf_restarted in [false, true] {
        let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
        let options = "--place 4-7=0 --place 0-3=1";
        live.up_on_machines(&addresses, &[("machine-0", 0), ("machine-1", 1)], options);
        live.kill(7);
        if is_leaf_restarted {
            live.call("restart 4").exits(0);
        } else {
            live.signal(0, Signal::STOP);
            live.wait_for_neighbours(4, 2);
            live.signal(0, Signal::CONT);
        }
        live.deliver((0, 1), 0..1);
    }
}

#[test]
fn a_nic_that_meets_its_leaf_at_time_zero_again_does_not_take_itself_for_new() {
    let load = "nic.qps = 'per-message'
        background = [{ hosts = '0-3', load = 0.1, bytes = '20kB', duration = '200us' }]";
    // A folder that has been put back may mark it as new, and a host without clients has no journal.
    for (has_marker, messages) in [(false, 4), (true, 4), (true, 0)] {
        let live = Live::up(&format!("{}{load}", star(4)), "--pace 200us");
        live.deliver((0, 2), 0..messages);
        live.wait_for_simulated_time(1500);
        live.kill_and_empty(&[0, 4]);
        if has_marker {
            live.test_dir.write("machine-0/locks/0.unstarted", "");
        }
        // Host 0 reaches the switch before any host that knows the time.
        (1..4).for_each(|id| live.signal(id, Signal::STOP));
        let up = live.test_dir.start("live up --dir machine-0");
        live.wait_for_neighbours(0, 1);
        (1..4).for_each(|id| live.signal(id, Signal::CONT));
        up.wait().exits(0);

        live.deliver((0, 2), messages..messages + 2);
        live.deliver((2, 0), 0..1);
        live.wait_for_simulated_time(live.node(1)["fabric_time_ns"].as_u64().unwrap() / 1000 + 200);
        live.call("down").exits(0);
        let rows = live.test_dir.call("export machine-0/record deliveries").exits(0).stdout;
        let column = rows.lines().next().unwrap().split(',').position(|name| name == "id").unwrap();
        let ids = Vec::from_iter(rows.lines().map(|row| row.split(',').nth(column).unwrap()));
        assert_eq!(std::collections::BTreeSet::from_iter(&ids).len(), ids.len());
    }
}

#[test]
fn a_nic_that_found_no_copy_takes_the_one_that_is_put_back_at_a_backup() {
    for is_restarted in [true, false] {
        let live = Live::up(TWO_RACKS, "");
        let backups = live.backups(2);
        // With one backup down, the others both have the message.
        live.kill(backups[2]);
        live.deliver((3, 2), 0..2);
        let latest = live.copy_disk(backups[0]);
        live.kill_and_empty(&[2, 5, backups[0], backups[1]]);
        live.replace_disk(backups[2], &Default::default());
        live.call("up").exits(0);

        live.kill(backups[0]);
        live.replace_disk(backups[0], &latest);
        live.call("up").exits(0);
        if is_restarted {
            live.call("restart 2").exits(0);
        }
        live.expect_unread(2, 0..2);
    }
}

#[test]
fn a_message_fails_while_its_senders_leaf_is_dead_and_stays_failed_after_a_lost_disk() {
    // Five seconds leave time to kill the leaf. The message fails either way.
    let live = Live::up(TWO_RACKS, "--pace 200us --set nic.give_up_after=1ms");
    live.kill(1);
    let mut client = live.post((0, 1), 0..1);
    live.kill(4);
    assert!(matches!(client.reply().unwrap(), Reply::Ended { outcome: Outcome::Failed, .. }));
    live.kill_and_empty(&[0]);
    live.call("up").exits(0);
    let (key, state) = ("0".to_owned(), State::Ended(Outcome::Failed));
    assert_eq!(live.ask(0, Request::Status { key: key.clone() }).1, Reply::Status { key, state });
}

#[test]
fn a_failure_that_no_leaf_has_heard_of_outlasts_an_empty_and_an_old_disk() {
    let live = Live::up(TWO_RACKS, "--pace 200us --set nic.give_up_after=2ms");
    let [rolled_back, knowing, stale] = live.backups(0)[..] else { panic!("it has three") };
    live.kill(1);
    // With one backup down, the other two both have the message.
    live.kill(knowing);
    let mut client = live.post((0, 1), 0..1);
    live.signal(4, Signal::STOP);
    let old = live.copy_disk(rolled_back);
    live.kill(stale);
    let restart = |id| live.test_dir.start(&format!("live restart {id} --dir machine-0"));
    let knowing_restart = restart(knowing);
    assert!(matches!(client.reply().unwrap(), Reply::Ended { outcome: Outcome::Failed, .. }));
    live.kill_and_empty(&[0]);
    [knowing, rolled_back].into_iter().for_each(|id| live.kill(id));
    knowing_restart.wait();
    live.replace_disk(rolled_back, &old);
    live.signal(4, Signal::CONT);
    for restart in [rolled_back, stale].map(restart) {
        restart.wait().exits(0);
    }
    // It serves at once only if this test was so slow that the old disks have the failure too.
    live.call("restart 0").exits(0);
    let is_settled = |nic: &Value| nic["awaited_backup"] == knowing || nic["is_serving"] == true;
    if wait_for("its choice", || Some(live.node(0)).filter(is_settled))["is_serving"] == false {
        live.call("up").exits(0);
    }
    let (key, state) = ("0".to_owned(), State::Ended(Outcome::Failed));
    assert_eq!(live.ask(0, Request::Status { key: key.clone() }).1, Reply::Status { key, state });
}

#[test]
fn hosts_with_two_planes_go_on_without_either() {
    let live = Live::up(TWO_PLANES, "");
    let id = |name: &&str| {
        let node = live.nodes().into_iter().find(|node| node["name"] == *name).unwrap();
        node["id"].as_u64().unwrap() as u32
    };
    let planes = [["leaf-0", "leaf-1", "spine-0"], ["leaf-2", "leaf-3", "spine-1"]];
    for (round, plane) in (0..).zip(planes) {
        plane.iter().map(id).for_each(|id| live.kill(id));
        live.deliver((0, 2), round * 2..round * 2 + 2);
        live.call("up").exits(0);
    }
    live.kill_and_empty(&[2]);
    live.call("up").exits(0);
    live.expect_unread(2, 0..4);
}

#[test]
fn a_nic_restarts_with_any_disk_while_a_plane_that_has_one_of_its_backups_is_dead() {
    let live = Live::up(TWO_PLANES, "");
    let plane = [6, 7, 9];
    assert!(live.backups(2).iter().any(|id| plane.contains(id)));
    live.deliver((0, 2), 0..1);
    plane.into_iter().for_each(|id| live.kill(id));
    live.deliver((0, 2), 1..2);
    live.call("restart 2").exits(0);
    live.deliver((0, 2), 2..3);
    live.kill_and_empty(&[2]);
    live.call("restart 2").exits(0);
    live.expect_unread(2, 0..3);
    assert!(live.node(2)["warning"].is_null());
}

#[test]
fn a_nic_warns_if_it_serves_without_proof_and_without_a_leaf_that_may_know_more() {
    let live = Live::up(TWO_PLANES, "");
    assert_eq!(live.backups(2), [4, 6, 1]);
    live.deliver((0, 2), 0..1);
    // With two of its backups restarted, only its leaves 5 and 7 together could give proof.
    let restarted = [2, 4, 6];
    [7].iter().chain(&restarted).for_each(|&id| live.kill(id));
    let restart = |id| live.test_dir.start(&format!("live restart {id} --dir machine-0"));
    Vec::from_iter(restarted.iter().map(restart)).into_iter().for_each(|it| _ = it.wait().exits(0));
    live.expect_unread(2, 0..1);
    let warning = live.node(2)["warning"].to_string();
    assert!(warning.contains("leaf-3, which was down"), "{warning}");
}

#[test]
fn a_nic_refuses_an_old_journal_although_the_only_leaf_that_knows_better_is_down() {
    let live = Live::up(TWO_PLANES, "");
    live.deliver((0, 2), 0..1);
    let rolled_back = [&[2, 5], &live.backups(2)[..]].concat();
    let old = Vec::from_iter(rolled_back.iter().map(|&id| live.copy_disk(id)));
    // No other host learns of an acknowledgement.
    live.expect(2, 0..1);
    [7].iter().chain(&rolled_back).for_each(|&id| live.kill(id));
    rolled_back.iter().zip(&old).for_each(|(&id, disk)| live.replace_disk(id, disk));
    let restart = |id| live.test_dir.start(&format!("live restart {id} --dir machine-0"));
    let _restarts = Vec::from_iter(rolled_back.iter().map(restart));
    wait_for("its refusal", || {
        let node = live.node(2);
        assert_eq!(node["is_serving"], false);
        node["error"].as_str()?.contains("its leaf has seen its journal reach").then_some(())
    });
}

#[test]
fn a_nic_refuses_to_serve_if_every_disk_has_been_rolled_back_until_the_loss_is_accepted() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    let old = Vec::from_iter((0..8).map(|id| live.copy_disk(id)));
    live.deliver((0, 2), 1..2);
    let latest = Vec::from_iter((0..8).map(|id| live.copy_disk(id)));
    let restore = |disks: &[_]| {
        live.call("down").exits(0);
        (0..).zip(disks).for_each(|(id, disk)| live.replace_disk(id, disk));
    };
    restore(&old);
    live.call("up").exits(3).complains("its leaves and its backups all came back");
    assert_eq!(live.node(2)["is_serving"], false);
    restore(&latest);
    live.call("up").exits(0);
    live.expect_unread(2, 0..2);
    restore(&old);
    for host in [0, 2] {
        fs::remove_file(live.test_dir.path(&format!("machine-0/locks/{host}.leaves"))).unwrap();
    }
    live.call("up").exits(0);
    live.expect_unread(2, 0..1);
}

#[test]
fn a_history_that_was_given_up_is_refused_once_another_has_followed() {
    let live = Live::up(TWO_RACKS, "");
    let deliver_and_copy = |numbers| {
        live.call("up").exits(0);
        live.deliver((0, 2), numbers);
        let disks = Vec::from_iter((0..8).map(|id| live.copy_disk(id)));
        live.call("down").exits(0);
        disks
    };
    let (first, given_up) = (deliver_and_copy(0..1), deliver_and_copy(1..3));
    (0..).zip(&first).for_each(|(id, disk)| live.replace_disk(id, disk));
    for host in [0, 2] {
        fs::remove_file(live.test_dir.path(&format!("machine-0/locks/{host}.leaves"))).unwrap();
    }
    deliver_and_copy(5..6);
    (0..).zip(&given_up).for_each(|(id, disk)| live.replace_disk(id, disk));
    live.call("up").exits(3).complains("its leaves and its backups all came back");
}

#[test]
fn folders_that_lack_only_epochs_in_which_nothing_happened_are_the_latest() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    let latest = Vec::from_iter((0..8).map(|id| live.copy_disk(id)));
    for _ in 0..2 {
        live.call("down").exits(0);
        live.call("up").exits(0);
        live.expect_unread(2, 0..1);
    }
    live.call("down").exits(0);
    (0..).zip(&latest).for_each(|(id, disk)| live.replace_disk(id, disk));
    live.call("up").exits(0);
    live.deliver((0, 2), 1..2);
    live.expect_unread(2, 0..2);
}

#[test]
fn a_nic_refuses_its_first_client_if_every_disk_has_been_emptied() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    live.kill_and_empty(&[0, 1, 2, 3, 4, 5, 6, 7]);
    live.call("up").exits(0);
    let (mut client, mut said) = (live.say(2, "recv\n"), Vec::new());
    live.wait_for_refusal(2, "To accept the loss");
    _ = client.read_to_end(&mut said);
    assert!(!String::from_utf8_lossy(&said).contains("receiving"));
}

#[test]
fn a_backup_that_has_restarted_does_not_stand_in_for_the_one_on_a_dead_plane() {
    let live = Live::up(TWO_PLANES, "");
    let (first, second) = ([4, 5, 8], [6, 7, 9]);
    let backups = live.backups(2);
    let on = |plane: [u32; 3]| *backups.iter().find(|id| plane.contains(id)).unwrap();
    let host = *backups.iter().find(|&&id| id < 4).unwrap();
    let src = [0, 1, 3].into_iter().find(|&id| id != host).unwrap();
    live.deliver((src, 2), 0..1);
    [on(first), host].into_iter().for_each(|backup| live.wait_for_copy(backup, 2, 1));
    let old = live.copy_disk(host);
    // Only the second plane and the third backup hear of the next message.
    first.into_iter().for_each(|id| live.signal(id, Signal::STOP));
    live.deliver((src, 2), 1..2);
    second.into_iter().for_each(|id| live.kill(id));
    live.kill_and_empty(&[2, host]);
    live.replace_disk(host, &old);
    first.into_iter().for_each(|id| live.signal(id, Signal::CONT));
    let restart = |id| live.test_dir.start(&format!("live restart {id} --dir machine-0"));
    [host, 2].map(restart).into_iter().for_each(|restart| _ = restart.wait().exits(0));
    wait_for("it to say so", || (live.node(2)["awaited_backup"] == on(second)).then_some(()));
    assert_eq!(live.node(2)["is_serving"], false);
    live.call("up").exits(0);
    live.expect_unread(2, 0..2);
}

#[test]
fn a_switch_refuses_the_folder_of_an_earlier_fabric_and_its_nic_runs_on() {
    let earlier = Live::up(TWO_RACKS, "");
    earlier.deliver((0, 2), 0..3);
    let foreign = earlier.copy_disk(5);
    drop(earlier);

    let live = Live::up(TWO_RACKS, "");
    live.deliver((3, 2), 0..1);
    live.kill(5);
    live.replace_disk(5, &foreign);
    live.call("restart 5").exits(3).complains("belongs to another fabric");
    assert_eq!(
        fs::read(live.disk(5).join("marks")).unwrap(),
        foreign[std::ffi::OsStr::new("marks")]
    );
    live.replace_disk(5, &Default::default());
    live.call("restart 5").exits(0);
    live.expect_unread(2, 0..1);
}

#[test]
fn on_several_machines_a_node_refuses_an_earlier_fabrics_folder_but_not_a_replaced_machines() {
    let folders = [("machine-0", 0), ("machine-1", 1)];
    let up = |messages| {
        let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
        live.up_on_machines(&addresses, &folders, "");
        live.deliver((0, 2), 0..messages);
        (live, addresses)
    };
    // Leaf 4 and host 2 are both on the first machine.
    let (earlier, _) = up(3);
    let foreign = [4, 2].map(|id| (id, earlier.copy_disk(id)));
    drop(earlier);

    let (live, addresses) = up(1);
    let own = [4, 2].map(|id| live.copy_disk(id));
    live.call("down").exits(0);
    fs::remove_dir_all(live.test_dir.path("machine-0")).unwrap();
    live.up_on_machines(&addresses, &folders[..1], "");
    for ((id, foreign), own) in foreign.into_iter().zip(own) {
        live.kill(id);
        live.replace_disk(id, &foreign);
        live.call(&format!("restart {id}")).exits(3).complains("belongs to another fabric");
        live.replace_disk(id, &own);
        live.call(&format!("restart {id}")).exits(0);
    }
    live.deliver((0, 2), 1..2);
    live.expect_unread(2, 0..2);
}

#[test]
fn a_machine_that_returns_with_the_whole_folder_of_an_earlier_fabric_is_not_let_in() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let down = |dir| live.test_dir.call(&format!("live down --dir {dir}")).exits(0);
    let swap = |one: &str, other: &str| {
        let [one, other, spare] = [one, other, "spare"].map(|dir| live.test_dir.path(dir));
        for (from, to) in [(&one, &spare), (&other, &one), (&spare, &other)] {
            fs::rename(from, to).unwrap();
        }
    };
    let folders = [("machine-0", 0), ("machine-1", 1)];
    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..3);
    for (dir, machine) in folders {
        down(dir);
        fs::rename(live.test_dir.path(dir), live.test_dir.path(&format!("earlier-{machine}")))
            .unwrap();
    }

    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..1);
    down("machine-0");
    swap("machine-0", "earlier-0");
    let up = live.call("up --wait 3s");
    assert_eq!([0, 1].map(|id| live.node(id)["state"].clone()), ["up", "up"]);
    up.exits(3).complains("from another fabric");
    down("machine-0");
    swap("machine-0", "earlier-0");
    live.call("up").exits(0);
    live.deliver((0, 2), 1..2);
    live.expect_unread(2, 0..2);
}

#[test]
fn a_new_machine_refuses_a_nodes_folder_of_an_earlier_fabric() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let folders = [("machine-0", 0), ("machine-1", 1)];
    let discard = |dir: &str| fs::remove_dir_all(live.test_dir.path(dir)).unwrap();
    let down = |dir| _ = live.test_dir.call(&format!("live down --dir {dir}")).exits(0);
    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..3);
    folders.iter().for_each(|(dir, _)| down(*dir));
    fs::rename(live.disk(2), live.test_dir.path("earlier")).unwrap();
    folders.iter().for_each(|(dir, _)| discard(dir));

    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..1);
    down("machine-0");
    discard("machine-0");
    fs::create_dir_all(live.test_dir.path("machine-0/nodes")).unwrap();
    fs::rename(live.test_dir.path("earlier"), live.disk(2)).unwrap();
    let spread = format!("--machines {addresses} --machine 0 --base-port 20000 {TOKEN}");
    live.call(&format!("up scenario.toml {spread}"))
        .exits(3)
        .complains("belongs to another fabric");

    fs::remove_dir_all(live.disk(2)).unwrap();
    live.call("up").exits(0);
    live.deliver((0, 2), 1..2);
    live.expect_unread(2, 0..2);
}

impl Live {
    /// Shuts every machine down, and renames its folder from `machine-N` to `earlier-N`.
    fn set_aside(&self) {
        for dir in &self.dirs {
            self.test_dir.call(&format!("live down --dir {dir}")).exits(0);
            let earlier = self.test_dir.path(&dir.replace("machine", "earlier"));
            fs::rename(self.test_dir.path(dir), earlier).unwrap();
        }
    }
}

#[test]
fn an_earlier_fabrics_files_are_not_believed_whichever_others_are_missing() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let folders = [("machine-0", 0), ("machine-1", 1)];
    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..3);
    let foreign = live.copy_disk(2);
    live.set_aside();

    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..1);
    live.kill(2);
    for kept in
        [&["journal", "diary", "marks"][..], &["journal", "diary"], &["diary"], &["journal"]]
    {
        let mut image = foreign.clone();
        image.retain(|name, _| kept.iter().any(|kept| name == kept));
        live.replace_disk(2, &image);
        live.call("restart 2").exits(3).complains("belongs to another");
    }
    live.replace_disk(2, &Default::default());
    live.call("restart 2").exits(0);
    live.expect_unread(2, 0..1);
}

#[test]
fn a_new_machine_does_not_join_two_fabrics_with_the_same_options_together() {
    let (live, addresses) = (Live::new(TWO_RACKS, 3), addresses(3));
    let options = "--place 4-7=0 --place 0-1=1 --place 2-3=2";
    let folders = [("machine-0", 0), ("machine-1", 1), ("machine-2", 2)];
    let down = |dir: &str| _ = live.test_dir.call(&format!("live down --dir {dir}")).exits(0);
    live.up_on_machines(&addresses, &folders, options);
    live.deliver((0, 2), 0..3);
    live.set_aside();
    live.up_on_machines(&addresses, &folders, options);
    live.deliver((0, 2), 0..1);

    // The switches' machine is replaced. Without its spines, each leaf meets the hosts of one fabric.
    folders.iter().for_each(|(dir, _)| down(dir));
    fs::remove_dir_all(live.test_dir.path("machine-0")).unwrap();
    let spread = format!("--machines {addresses} --machine 0 --base-port 20000 {TOKEN} {options}");
    live.call(&format!("up scenario.toml {spread} --wait 1s")).exits(3);
    wait_for("its nodes", || (4..8).all(|id| live.node(id)["state"] == "up").then_some(()));
    [6, 7].into_iter().for_each(|id| live.kill(id));
    live.test_dir.call("live up --dir machine-1 --wait 1s");
    live.wait_for_neighbours(4, 2);
    live.test_dir.call("live up --dir earlier-2 --wait 3s");
    let up = live.call("up --wait 5s");
    down("earlier-2");
    up.exits(3).complains("from another fabric");

    live.test_dir.call("live up --dir machine-2").exits(0);
    live.deliver((0, 2), 1..2);
    live.expect_unread(2, 0..2);
}

#[test]
fn on_several_machines_the_folder_of_an_earlier_fabric_does_not_reach_a_later_ones_inboxes() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let folders = [("machine-0", 0), ("machine-1", 1)];
    live.up_on_machines(&addresses, &folders, "");
    live.set_aside();
    live.up_on_machines(&addresses, &folders, "");
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);

    let recv = |dir: &str| live.test_dir.call(&format!("recv --dir {dir} --host 2 --count 1"));
    recv("earlier-0").exits(2).complains("belongs to another fabric");
    recv("machine-1").exits(0).prints("position=1");
}

#[test]
fn a_client_trusts_no_nic_while_its_folders_machine_has_met_no_other() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let spread = format!("--machines {addresses} --machine 0 --base-port 20000 {TOKEN}");
    live.test_dir.call(&format!("live up scenario.toml {spread} --wait 1s --dir alone")).exits(3);
    let status = || live.test_dir.call("live status --json --dir alone").stdout;
    wait_for("its nodes", || (!status().contains("\"down\"")).then_some(()));
    live.test_dir.call("live down --dir alone").exits(0);
    live.up_on_machines(&addresses, &[("machine-0", 0), ("machine-1", 1)], "");
    live.deliver((0, 2), 0..1);
    let recv = live.test_dir.call("recv --dir alone --host 2 --count 1 --wait 1");
    recv.exits(3).complains("has no id");
}

#[test]
fn a_fabric_carries_on_if_every_machine_has_kept_only_its_nodes_folders() {
    let (live, addresses) = (Live::new(TWO_RACKS, 2), addresses(2));
    let folders = [("machine-0", 0), ("machine-1", 1)];
    live.up_on_machines(&addresses, &folders, "");
    live.deliver((0, 2), 0..2);
    live.set_aside();
    // The first machine, which chooses the id, has lost even those.
    fs::create_dir(live.test_dir.path("machine-1")).unwrap();
    let [from, to] = ["earlier-1/nodes", "machine-1/nodes"].map(|dir| live.test_dir.path(dir));
    fs::rename(from, to).unwrap();
    live.up_on_machines(&addresses, &folders, "");
    live.expect_unread(2, 0..2);
}

#[test]
fn clients_can_use_the_folder_of_a_machine_that_has_no_nodes() {
    let (live, addresses) = (Live::new(TWO_RACKS, 3), addresses(3));
    let folders = [("machine-0", 0), ("machine-1", 1), ("machine-2", 2)];
    live.up_on_machines(&addresses, &folders, "--place 0-3=1 --place 4-7=2");
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);
}

#[test]
fn a_machine_that_has_no_nodes_may_be_started_before_the_others() {
    let (live, addresses) = (Live::new(TWO_RACKS, 3), addresses(3));
    let places = "--place 0-3=1 --place 4-7=2";
    live.up_on_machines(&addresses, &[("machine-0", 0)], places);
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 --wait 0 hello").exits(3);
    live.up_on_machines(&addresses, &[("machine-1", 1), ("machine-2", 2)], places);
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);
}

#[test]
fn a_client_that_does_not_wait_still_asks_for_the_id_on_a_machine_that_has_no_nodes() {
    let (live, addresses) = (Live::new(TWO_RACKS, 3), addresses(3));
    let places = "--place 0-3=1 --place 4-7=2";
    live.up_on_machines(&addresses, &[("machine-0", 0)], places);
    live.up_on_machines(&addresses, &[("machine-1", 1), ("machine-2", 2)], places);
    let send = || live.test_dir.call("send --dir machine-0 --host 0 --to 2 --wait 0 hello");
    wait_for("a client to be answered", || send().stdout.contains("delivered").then_some(()));
}

#[test]
fn a_client_on_a_machine_with_another_token_is_told_that_every_machine_needs_the_same() {
    let (live, addresses) = (Live::new(TWO_RACKS, 3), addresses(3));
    let options = |token| format!("--place 0-3=1 --place 4-7=2 --token {token}");
    live.up_on_machines(&addresses, &[("machine-1", 1), ("machine-2", 2)], &options("ours"));
    live.up_on_machines(&addresses, &[("machine-0", 0)], &options("theirs"));
    let send = live.test_dir.call("send --dir machine-0 --host 0 --to 2 --wait 0 hello");
    send.exits(3).complains("the same scenario, options and token");
}

#[test]
fn the_record_leaves_out_the_event_log_of_another_fabric_even_if_it_cannot_read_it() {
    let earlier = Live::up(TWO_RACKS, "");
    earlier.call("down").exits(0);
    let live = Live::up(TWO_RACKS, "");
    live.call("down").exits(0);
    for kept in [&["diary"][..], &["diary", "marks"]] {
        let read = |name: &&str| (name.into(), fs::read(earlier.disk(6).join(name)).unwrap());
        live.replace_disk(6, &kept.iter().map(read).collect());
        if kept.contains(&"marks") {
            // That of another version reads as damaged.
            live.spoil(6, "diary", |event_log| event_log[0] ^= 1);
        }
        live.call("down").exits(0);
        let summary = fs::read(live.test_dir.path("machine-0/record/summary.json")).unwrap();
        assert!(String::from_utf8(summary).unwrap().contains("of 7 of its 8 processes"));
    }
}

#[test]
fn a_host_that_was_said_to_be_gone_and_was_only_paused_is_awaited_again_once_it_has_answered() {
    let live = Live::new(TWO_RACKS, 2);
    live.up_on_machines(
        &addresses(2),
        &[("machine-0", 0), ("machine-1", 1)],
        "--place 1-3=0 --place 0,4-7=1",
    );
    live.deliver((0, 2), 0..1);
    let restart_with_leaf = || {
        [2, 5].into_iter().for_each(|id| live.kill(id));
        ["5 --dir machine-1", "2 --dir machine-0"]
            .map(|it| live.test_dir.start(&format!("live restart {it}")))
    };
    live.signal(0, Signal::STOP);
    let _restarts = restart_with_leaf();
    live.wait_until_it_awaits_host(2, 0);
    live.call("gone host-0").exits(0);
    live.expect_unread(2, 0..1);
    live.signal(0, Signal::CONT);
    wait_for("its answer", || (!live.test_dir.path("machine-0/gone/0").exists()).then_some(()));
    live.signal(0, Signal::STOP);
    let _restarts = restart_with_leaf();
    live.wait_until_it_awaits_host(2, 0);
}
