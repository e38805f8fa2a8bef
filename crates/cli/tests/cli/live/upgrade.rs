//! Folders that earlier versions wrote. `earlier/make` says what was done in them.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::process::Command;

use serde_json::Value;

use super::{Live, TOKEN};
use crate::harness::{Ended, wait_for};

const VERSIONS: [&str; 5] = ["9a084fb", "95afe40e", "578639dc", "c35146c9", "265ee6e6"];

/// An earlier version's fabric. Its addresses are fixed, so only one test at a time may have it.
struct Earlier {
    live: Live,
    _turn: TcpListener,
}

impl Earlier {
    /// Unpacks the folders of this `version`, and uses these `dirs` of them.
    fn of(version: &str, dirs: &[&str]) -> Self {
        let mut live = Live::new("", 0);
        let archive =
            format!("{}/tests/cli/live/earlier/{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let mut tar = Command::new("tar");
        assert!(
            tar.args(["-xzf", &archive])
                .current_dir(live.test_dir.path(""))
                .status()
                .unwrap()
                .success()
        );
        let listed = fs::read(live.test_dir.path(&format!("{}/fabric.json", dirs[0]))).unwrap();
        let listed: Value = serde_json::from_slice(&listed).unwrap();
        let address: SocketAddr = listed["nodes"][0]["link"].as_str().unwrap().parse().unwrap();
        let _turn = wait_for("its turn", || TcpListener::bind((address.ip(), 9999)).ok());
        live.dirs = dirs.iter().map(|&dir| dir.to_owned()).collect();
        Self { live, _turn }
    }

    fn send(&self, src: u32, dst: u32, key: &str, payload: &str) -> Ended {
        let dir = &self.live.dirs[0];
        self.live
            .test_dir
            .call(&format!("send --dir {dir} --host {src} --to {dst} --key {key} {payload}"))
    }

    /// Takes so many messages from the inbox of `host`, and returns the position and the key of each.
    fn receive(&self, host: u32, count: u32) -> String {
        let dir = &self.live.dirs[0];
        let recv = format!("recv --dir {dir} --host {host} --count {count}");
        let said = self.live.test_dir.call(&recv).exits(0).stdout;
        let field = |word| ["position=", "key="].iter().find_map(|it| str::strip_prefix(word, it));
        Vec::from_iter(said.split_whitespace().filter_map(field)).join(" ")
    }

    fn remove(&self, path: &str) {
        fs::remove_file(self.live.test_dir.path(&format!("machine-0/nodes/{path}"))).unwrap();
    }
}

#[test]
fn an_earlier_versions_fabric_carries_on_with_its_messages_its_keys_and_its_load() {
    for version in VERSIONS {
        let fabric = Earlier::of(version, &["machine-0"]);
        let live = &fabric.live;
        live.call("restart 0").exits(2).complains("then `live up`");
        assert_eq!(live.call("up").exits(0).stderr, "");
        assert_eq!(live.token().len(), 32);
        assert!(live.nodes().iter().all(|node| node["error"].is_null()), "{:#?}", live.nodes());

        // The keys of one host come from entries, and those of the other from a snapshot.
        for (src, dst, key) in [(0, 2, "read"), (1, 3, "early")] {
            fabric.send(src, dst, key, key).exits(0).prints("sequence=0");
            fabric.send(src, dst, key, "other").exits(2);
            fabric.send(src, dst, "new", "new").exits(0);
            fabric.send(src, dst, "newer", "newer").exits(0);
        }
        fabric.send(1, 3, "failed", "failed").exits(3).prints("failed dst=3");
        assert_eq!(fabric.receive(2, 3), "2 unread 3 new 4 newer", "{version}");
        assert_eq!(fabric.receive(3, 5), "1 early 2 pending-1 3 pending-2 4 new 5 newer");

        // Restarted NICs compare what they know of each other's streams.
        live.call("down").exits(0);
        live.call("up").exits(0);
        fabric.send(1, 3, "last", "last").exits(0);
        live.call("down").exits(0);
        // These are two of the load, and ten of the clients'.
        assert_eq!(live.rows("deliveries").len(), 2 + 10, "{version}");
    }
}

#[test]
fn an_earlier_versions_fabric_gives_its_record_without_being_started() {
    for version in VERSIONS {
        let fabric = Earlier::of(version, &["machine-0"]);
        let live = &fabric.live;
        assert_eq!(live.nodes().len(), 11);
        live.call("down").exits(0);
        live.assert_private();
        assert_eq!((live.rows("messages").len(), live.rows("deliveries").len()), (2 + 6, 2 + 3));
        let summary = fs::read(live.test_dir.path("machine-0/record/summary.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&summary).unwrap()["watchdog"]["storms"], 1);
        let aside = live.test_dir.path("machine-0/record-before-upgrade/summary.json");
        assert_eq!(aside.exists(), VERSIONS[..2].contains(&version));
    }
}

#[test]
fn the_upgrade_finds_a_journals_only_copy_at_a_node_that_is_no_backup_any_more() {
    let fabric = Earlier::of("95afe40e", &["machine-0"]);
    let (live, host) = (&fabric.live, 2);
    let before = live.backups(host);
    let upgraded = Earlier::of("578639dc", &["machine-0"]).live.backups(host);
    assert!(before.iter().any(|it| !upgraded.contains(it)), "{before:?}");
    fabric.remove("2/journal");
    for backup in before.iter().filter(|it| upgraded.contains(it)) {
        fabric.remove(&format!("{backup}/backup-{host}"));
    }
    live.call("up").exits(0);
    assert_eq!(fabric.receive(host, 1), "2 unread");
}

#[test]
fn a_leaf_still_knows_after_the_upgrade_how_far_a_lost_journal_had_got() {
    let fabric = Earlier::of("95afe40e", &["machine-0"]);
    fabric.remove("2/journal");
    fabric.live.backups(2).iter().for_each(|it| fabric.remove(&format!("{it}/backup-2")));
    fabric
        .live
        .call("up")
        .exits(3)
        .complains("its leaf has seen its journal reach LSN 10000000000");
}

#[test]
fn an_earlier_versions_fabric_of_two_machines_carries_on_although_it_had_no_token() {
    for version in VERSIONS {
        let fabric = Earlier::of(version, &["pair-0", "pair-1"]);
        let ups = [0, 1].map(|it| fabric.live.start_at_home(&format!("live up --dir pair-{it}")));
        ups.into_iter().for_each(|up| _ = up.wait().exits(0));
        fabric.send(0, 2, "new", "new").exits(0);
        assert_eq!(fabric.receive(2, 2), "1 unread 2 new");
    }
}

#[test]
fn an_upgraded_fabric_carries_on_although_its_machines_have_kept_only_their_nodes_folders() {
    let fabric = Earlier::of("c35146c9", &["pair-0", "pair-1"]);
    let (live, test_dir) = (&fabric.live, &fabric.live.test_dir);
    let ups = [0, 1].map(|it| live.start_at_home(&format!("live up --dir pair-{it}")));
    let said = ups.map(|up| up.wait().exits(0).stdout);
    let pace = said[0].split_once("pace: ").unwrap().1.split(' ').next().unwrap();
    let nodes = live.nodes();
    let [first, second] = [&nodes[0], nodes.last().unwrap()]
        .map(|node| node["link"].as_str().unwrap().parse::<SocketAddr>().unwrap().ip());
    for dir in &live.dirs {
        test_dir.call(&format!("live down --dir {dir}")).exits(0);
        let (dir, lost) = (test_dir.path(dir), test_dir.path(&format!("lost-{dir}")));
        fs::rename(&dir, &lost).unwrap();
        fs::create_dir(&dir).unwrap();
        fs::rename(lost.join("nodes"), dir.join("nodes")).unwrap();
    }
    let up = format!(
        "live up lost-pair-0/record/scenario.toml --pace {pace} --machines {first},{second}"
    );
    let ups = [0, 1].map(|it| live.start_at_home(&format!("{up} --machine {it} --dir pair-{it}")));
    ups.into_iter().for_each(|up| _ = up.wait().exits(0));
    assert_eq!(fabric.receive(2, 1), "1 unread");
}

#[test]
fn the_upgrade_finds_a_journals_only_copy_at_a_former_backup_on_its_hosts_own_machine() {
    let fabric = Earlier::of("c35146c9", &["pair-0", "pair-1"]);
    let live = &fabric.live;
    let folders = |dir| {
        let nodes = fs::read_dir(live.test_dir.path(&format!("{dir}/nodes"))).unwrap();
        Vec::from_iter(nodes.map(|node| node.unwrap().path()))
    };
    for folders in live.dirs.iter().map(folders) {
        folders.iter().for_each(|it| _ = fs::remove_file(it.join("backup-2")));
        if let Some(own) = folders.iter().find(|it| it.ends_with("2")) {
            let other = folders.iter().find(|&it| it != own).unwrap();
            fs::rename(own.join("journal"), other.join("backup-2")).unwrap();
        }
    }
    let ups = [0, 1].map(|it| live.start_at_home(&format!("live up --dir pair-{it}")));
    ups.into_iter().for_each(|up| _ = up.wait().exits(0));
    assert_eq!(fabric.receive(2, 1), "1 unread");
}

#[test]
fn an_earlier_versions_fabric_takes_the_token_that_it_is_given_after_this_builds_down() {
    let fabric = Earlier::of("578639dc", &["machine-0"]);
    let live = &fabric.live;
    live.call("down").exits(0);
    live.call("restart 0").exits(2).complains("then `live up`");
    live.call(&format!("up {TOKEN}")).exits(0);
    assert!(TOKEN.ends_with(&live.token()));
}

#[test]
fn the_first_releases_snapshots_keep_their_keys_their_inboxes_and_their_rows() {
    let fabric = Earlier::of("9a084fb", &["pair-0", "pair-1"]);
    let live = &fabric.live;
    let ups = [0, 1].map(|it| live.start_at_home(&format!("live up --dir pair-{it}")));
    ups.into_iter().for_each(|up| _ = up.wait().exits(0));
    fabric.send(1, 3, "large-1", "other").exits(2);
    fabric.send(1, 3, "new", "new").exits(0).prints("sequence=3");
    assert_eq!(fabric.receive(3, 2), "3 small 4 new");
    live.test_dir.call("live down --dir pair-0").exits(0);
    let deliveries = live.test_dir.call("export pair-0/record deliveries").exits(0).stdout;
    assert_eq!(deliveries.lines().skip(1).count(), 1 + 4);
}

#[test]
fn an_upgrade_that_fails_replaces_no_file() {
    for version in VERSIONS {
        let fabric = Earlier::of(version, &["machine-0"]);
        let live = &fabric.live;
        let files = || {
            let dirs = (0..11).map(|id| live.disk(id)).chain([live.test_dir.path("machine-0")]);
            let paths =
                dirs.flat_map(|dir| fs::read_dir(dir).unwrap()).map(|it| it.unwrap().path());
            BTreeMap::from_iter(paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))))
        };
        let intact = live.spoil(10, "diary", |event_log| event_log[30] ^= 1);
        let before = files();
        live.call("up").exits(2).complains("10/diary is corrupt");
        assert!(files() == before, "{version}");
        live.spoil(10, "diary", |event_log| *event_log = intact);
        live.call("down").exits(0);
    }
}

/// `earlier/make-job` says how the folders were made.
#[test]
fn a_load_that_is_now_planned_otherwise_is_left_out_on_every_machine() {
    let fabric = Earlier::of("95afe40e-job", &["machine-0", "machine-1"]);
    let live = &fabric.live;
    // The second machine has no rows by which to notice the difference itself.
    for node in fs::read_dir(live.test_dir.path("machine-1/nodes")).unwrap() {
        fs::remove_file(node.unwrap().path().join("diary")).unwrap();
    }
    let ups = [0, 1].map(|it| live.start_at_home(&format!("live up --dir machine-{it}")));
    ups.into_iter().for_each(|up| _ = up.wait().exits(0).complains("load is left out"));
    fabric.send(0, 2, "new", "new").exits(0);
    assert_eq!(fabric.receive(2, 2), "1 unread 2 new");
    live.wait_for_simulated_time(1000);
    assert!(live.nodes().iter().all(|node| node["state"] == "up"), "{:#?}", live.nodes());
}

#[test]
fn a_nodes_folder_that_comes_back_from_before_the_upgrade_is_upgraded_too() {
    for version in &VERSIONS[..2] {
        let fabric = Earlier::of(version, &["machine-0"]);
        let live = &fabric.live;
        let image = |id| {
            let files = fs::read_dir(live.disk(id)).unwrap().map(Result::unwrap);
            (id, files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect())
        };
        // Leaf 8 has recorded the storm.
        let old = [2, 7, 8].map(image);
        live.call("up").exits(0);
        for (id, disk) in &old {
            live.kill(*id);
            live.replace_disk(*id, disk);
            live.call(&format!("restart {id}")).exits(0);
        }
        assert_eq!(fabric.receive(2, 1), "2 unread");
        live.call("down").exits(0);
        old.iter().for_each(|(id, disk)| live.replace_disk(*id, disk));
        live.call("down").exits(0);
        let summary = fs::read(live.test_dir.path("machine-0/record/summary.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&summary).unwrap()["watchdog"]["storms"], 1);
    }
}

#[test]
fn a_record_is_set_aside_even_if_an_earlier_try_has_done_so_with_another() {
    let fabric = Earlier::of("95afe40e", &["machine-0"]);
    let path = |name| fabric.live.test_dir.path(&format!("machine-0/{name}"));
    fs::create_dir(path("record-before-upgrade")).unwrap();
    fabric.live.call("down").exits(0);
    assert!(path("record-before-upgrade-2/summary.json").exists());
}

#[test]
fn a_leafs_folder_from_before_the_upgrade_is_known_without_its_status() {
    for version in &VERSIONS[..2] {
        let fabric = Earlier::of(version, &["machine-0"]);
        let live = &fabric.live;
        let files = fs::read_dir(live.disk(8)).unwrap().map(Result::unwrap);
        let old = files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect();
        live.call("up").exits(0);
        live.kill(8);
        live.replace_disk(8, &old);
        fs::write(live.disk(8).join("pulse"), "").unwrap();
        live.call("restart 8").exits(0);
        live.call("down").exits(0);
        let summary = fs::read(live.test_dir.path("machine-0/record/summary.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&summary).unwrap()["watchdog"]["storms"], 1);
    }
}

#[test]
fn a_users_file_in_the_record_is_refused_before_the_folder_is_upgraded() {
    let fabric = Earlier::of("c35146c9", &["machine-0"]);
    let test_dir = &fabric.live.test_dir;
    fs::create_dir_all(test_dir.path("machine-0/record")).unwrap();
    test_dir.write("machine-0/record/note", "mine");
    let before = test_dir.contents();
    fabric.live.call("down").exits(2).complains("no node was ended");
    assert!(test_dir.contents() == before);
}

#[test]
fn an_upgraded_folder_tells_earlier_clients_not_to_send_the_token() {
    let fabric = Earlier::of("c35146c9", &["pair-0", "pair-1"]);
    let test_dir = &fabric.live.test_dir;
    test_dir.call("live down --dir pair-0").exits(0);
    let listed = fs::read(test_dir.path("pair-0/fabric.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&listed).unwrap()["proves_token"], true);
}

#[test]
fn the_options_that_made_a_fabric_still_name_it_after_an_upgrade() {
    for version in &VERSIONS[1..] {
        let fabric = Earlier::of(version, &["machine-0"]);
        for _ in 0..2 {
            fabric.live.call("up scenario.toml --pace 200us --scale 2").exits(0);
        }
        let other = fabric.live.call("up scenario.toml --scale 2 --set switch.buffer=9MB");
        other.exits(2).complains("a different fabric");
    }
}

#[test]
fn a_nic_takes_its_journals_only_copy_from_a_former_backup_on_another_machine() {
    let fabric = Earlier::of("c35146c9", &["pair-0", "pair-1"]);
    let (live, path) = (&fabric.live, |name: &str| fabric.live.test_dir.path(name));
    // Host 2 is on the first machine, and its leaf on the second. As if that leaf had been a backup:
    let mut listed: Value =
        serde_json::from_slice(&fs::read(path("pair-0/fabric.json")).unwrap()).unwrap();
    let backups: Vec<u32> = serde_json::from_value(listed["nodes"][2]["backups"].clone()).unwrap();
    let former = 5;
    assert!(!backups.contains(&former));
    listed["nodes"][2]["backups"][0] = former.into();
    live.test_dir.write("pair-0/fabric.json", listed.to_string());
    for (dir, id) in live.dirs.iter().flat_map(|dir| backups.iter().map(move |id| (dir, id))) {
        _ = fs::remove_file(path(&format!("{dir}/nodes/{id}/backup-2")));
    }
    // The copy comes back only when the second machine's upgrade can no longer pass it on.
    live.test_dir.call("live down --dir pair-1").exits(0);
    fs::rename(path("pair-0/nodes/2/journal"), path(&format!("pair-1/nodes/{former}/backup-2")))
        .unwrap();
    let ups = [0, 1].map(|it| live.start_at_home(&format!("live up --dir pair-{it}")));
    ups.into_iter().for_each(|up| _ = up.wait().exits(0));
    assert_eq!(fabric.receive(2, 1), "1 unread");
}
