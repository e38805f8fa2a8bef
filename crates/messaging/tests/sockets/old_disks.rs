//! A NIC that has forgotten what it said catches up, or refuses to run if every copy is lost.

use std::fs;

use fabric_messaging::{BackupStore, Witnessed};

use super::*;

/// Whose disks go back to an older state, beside the NIC's.
#[derive(Clone, Copy, PartialEq)]
enum Also {
    Leaf,
    Backup,
}

/// Host 0 sends host 1 two messages, and `host` returns with its disk as it was after the first.
fn with_an_old_disk(host: u32, also: &[Also]) -> Town {
    let town = Town::new(2, PATIENCE);
    let journal = town.hosts()[host as usize].dir.join("journal");
    Typist::greet(&town, 0).delivers("a", 1, 0);
    let old = fs::read(&journal).unwrap();
    Typist::greet(&town, 0).delivers("b", 1, 1);
    town.stop(host);
    fs::write(journal, &old).unwrap();
    let mut hosts = town.hosts();
    let forgetful = &mut hosts[host as usize];
    if also.contains(&Also::Leaf) {
        forgetful.leaf = Some(Witnessed::default());
    }
    if also.contains(&Also::Backup) {
        forgetful.stop_backup();
        fs::write(BackupStore::path(&forgetful.backup_dir, host), &old).unwrap();
        forgetful.start_backup();
    }
    drop(hosts);
    town.restart(host);
    town
}

#[track_caller]
fn assert_inbox_holds_a_and_b(town: &Town) {
    let inbox = "receiving 0\nmessage 1 0 3 0 a ed6f7a7a 3\nhi\nmessage 2 0 3 1 b ed6f7a7a 3\nhi\n";
    Typist::greet(town, 1).says("recv\n").hears(inbox);
}

#[test]
fn a_receiver_catches_up_from_an_old_an_empty_and_a_corrupt_disk() {
    for also in [&[][..], &[Also::Leaf]] {
        let town = with_an_old_disk(1, also);
        assert_inbox_holds_a_and_b(&town);
        let dir = town.hosts()[1].dir.clone();
        town.stop(1);
        fs::remove_dir_all(&dir).unwrap();
        town.restart(1);
        assert_inbox_holds_a_and_b(&town);
        town.stop(1);
        fs::write(dir.join("journal"), "noise").unwrap();
        town.restart(1);
        assert_inbox_holds_a_and_b(&town);
        Typist::greet(&town, 0).delivers("c", 1, 2);
    }
}

#[test]
fn a_sender_catches_up_with_its_keys_and_its_sequence_numbers() {
    let town = with_an_old_disk(0, &[Also::Leaf]);
    let mut sender = Typist::greet(&town, 0);
    sender.says("status b\n").hears("status b delivered\n").delivers("c", 1, 2);
}

#[test]
fn a_backup_that_loses_its_disk_gets_a_new_copy_though_the_nic_is_idle() {
    let town = with_an_old_disk(1, &[]);
    assert_inbox_holds_a_and_b(&town);
    let copy = [BackupStore::path(&town.hosts()[1].backup_dir, 1)];
    town.hosts()[1].stop_backup();
    fs::remove_file(&copy[0]).unwrap();
    town.hosts()[1].start_backup();
    wait_until(|| fabric_messaging::read_notes(&copy, 1, 1).is_ok_and(|notes| notes.len() == 2));
}

#[test]
fn nothing_is_delivered_while_it_is_on_one_disk_only() {
    let town = Town::new(2, PATIENCE);
    let mut sender = Typist::greet(&town, 0);
    sender.delivers("a", 1, 0);
    town.hosts()[1].stop_backup();
    sender.says("send b 1 3 0\n").hears("accepted b 1\n");
    wait_until(|| town.hosts()[1].office.as_ref().unwrap().awaited_backup().is_some());
    wait_until(|| town.hosts()[1].notes(1).len() == 2);
    sender.says("status b\n").hears("status b pending\n");
    town.hosts()[1].start_backup();
    sender.hears("delivered b 1\n");
}

#[track_caller]
fn assert_refuses(town: &Town, host: usize, evidence: &str) {
    wait_until(|| town.hosts()[host].error.is_some());
    let error = town.hosts()[host].error.clone().unwrap().to_string();
    assert!(error.contains("old or empty disk") && error.contains(evidence), "{error}");
}

#[test]
fn the_leaf_catches_an_old_disk_and_an_empty_one_when_the_backup_is_old_too() {
    let town = with_an_old_disk(1, &[Also::Backup]);
    let witnessed = town.hosts()[1].leaf.unwrap().progress.mark;
    // The old disks lack one commit, which is the arrival of the second message.
    let evidence = |best: u64| {
        format!(
            "its leaf has seen its journal reach mark {witnessed}, but neither its own disk nor \
             any backup's has more than {best}."
        )
    };
    assert_refuses(&town, 1, &evidence(witnessed - 1));
    fs::remove_dir_all(&town.hosts()[1].dir).unwrap();
    town.restart(1);
    assert_refuses(&town, 1, &evidence(witnessed - 1));

    town.hosts()[1].stop_backup();
    fs::remove_file(BackupStore::path(&town.hosts()[1].backup_dir, 1)).unwrap();
    town.hosts()[1].start_backup();
    town.restart(1);
    assert_refuses(&town, 1, &evidence(0));
}

#[test]
fn with_no_copy_and_no_leaf_a_sender_catches_an_old_receiver_for_good() {
    let town = with_an_old_disk(1, &[Also::Leaf, Also::Backup]);
    Typist::greet(&town, 0).says("send c 1 3 0\n").hears("accepted c 2\n");
    assert_refuses(&town, 1, "host 0 holds its receipt for 2");
    town.stop(0);
    town.restart(1);
    assert_refuses(&town, 1, "host 0 holds its receipt for 2");
}

#[test]
fn with_no_copy_and_no_leaf_a_receiver_catches_a_number_used_twice() {
    let town = with_an_old_disk(0, &[Also::Leaf, Also::Backup]);
    let mut sender = Typist::greet(&town, 0);
    sender.says("send c 1 3 3\nho\nsend b 1 3 3\nhi\n");
    assert_refuses(&town, 0, "host 1 has had 2 messages");
    assert!((0..3).all(|_| !sender.line().starts_with("delivered")));
    Typist::greet(&town, 1).says("recv 3\n").is_thrown_out("ends at 2");
}

#[test]
fn with_no_copy_and_no_leaf_an_old_sender_that_repeats_itself_catches_up() {
    let town = with_an_old_disk(0, &[Also::Leaf, Also::Backup]);
    Typist::greet(&town, 0).delivers("b", 1, 1).delivers("c", 1, 2);
    Typist::greet(&town, 1).says("recv 4\n").is_thrown_out("ends at 3");
}

#[test]
fn nothing_is_promised_or_sent_before_the_leaf_has_witnessed_it() {
    let town = Town::new(2, PATIENCE);
    let mut sender = Typist::greet(&town, 0);
    sender.delivers("a", 1, 0);
    let mark = town.hosts()[0].leaf.take().unwrap().progress.mark;
    sender.says("send b 1 3 0\n");
    wait_until(|| town.hosts()[0].office.as_ref().unwrap().replicated().unwrap().mark > mark);
    town.stop(0);
    assert_eq!(sender.line(), "");
    Typist::greet(&town, 1).says("recv 2\n").is_thrown_out("ends at 1");
}
