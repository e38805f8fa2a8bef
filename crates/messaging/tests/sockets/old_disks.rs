//! A NIC that has forgotten what it said catches up, or refuses to run if every copy is lost.

use std::fs;

use fabric_messaging::{BackupStore, LeafProgress};

use super::*;

/// Whose disks go back to an older state, beside the NIC's.
#[derive(Clone, Copy, PartialEq)]
enum Also {
    Leaf,
    Backup,
}

/// Host 0 sends host 1 two messages, and `host` returns with its disk as it was after the first.
fn with_an_old_disk(host: u32, also: &[Also]) -> Testbed {
    let testbed = Testbed::new(2, PATIENCE);
    let journal = testbed.hosts()[host as usize].dir.join("journal");
    RawClient::greet(&testbed, 0).delivers("a", 1, 0);
    let old = fs::read(&journal).unwrap();
    RawClient::greet(&testbed, 0).delivers("b", 1, 1);
    testbed.stop(host);
    fs::write(journal, &old).unwrap();
    let mut hosts = testbed.hosts();
    let forgetful = &mut hosts[host as usize];
    if also.contains(&Also::Leaf) {
        forgetful.leaf = Some(LeafProgress::default());
    }
    if also.contains(&Also::Backup) {
        forgetful.stop_backup();
        fs::write(BackupStore::path(&forgetful.backup_dir, host), &old).unwrap();
        forgetful.start_backup();
    }
    drop(hosts);
    testbed.restart(host);
    testbed
}

#[track_caller]
fn assert_inbox_holds_a_and_b(testbed: &Testbed) {
    let inbox = "receiving 0\nmessage 1 0 3 0 a ed6f7a7a 3\nhi\nmessage 2 0 3 1 b ed6f7a7a 3\nhi\n";
    RawClient::greet(testbed, 1).says("recv\n").hears(inbox);
}

#[test]
fn a_receiver_catches_up_from_an_old_an_empty_and_a_corrupt_disk() {
    for also in [&[][..], &[Also::Leaf]] {
        let testbed = with_an_old_disk(1, also);
        assert_inbox_holds_a_and_b(&testbed);
        let dir = testbed.hosts()[1].dir.clone();
        testbed.stop(1);
        fs::remove_dir_all(&dir).unwrap();
        testbed.restart(1);
        assert_inbox_holds_a_and_b(&testbed);
        testbed.stop(1);
        fs::write(dir.join("journal"), "noise").unwrap();
        testbed.restart(1);
        assert_inbox_holds_a_and_b(&testbed);
        RawClient::greet(&testbed, 0).delivers("c", 1, 2);
    }
}

#[test]
fn a_sender_catches_up_with_its_keys_and_its_sequence_numbers() {
    let testbed = with_an_old_disk(0, &[Also::Leaf]);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("status b\n").hears("status b delivered\n").delivers("c", 1, 2);
}

#[test]
fn a_backup_that_loses_its_disk_gets_a_new_copy_though_the_nic_is_idle() {
    let testbed = with_an_old_disk(1, &[]);
    assert_inbox_holds_a_and_b(&testbed);
    let copy = [BackupStore::path(&testbed.hosts()[1].backup_dir, 1)];
    testbed.hosts()[1].stop_backup();
    fs::remove_file(&copy[0]).unwrap();
    testbed.hosts()[1].start_backup();
    wait_until(|| {
        fabric_messaging::read_history(&copy, 1, 1).is_ok_and(|history| history.len() == 2)
    });
}

#[test]
fn nothing_is_delivered_while_it_is_on_one_disk_only() {
    let testbed = Testbed::new(2, PATIENCE);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.delivers("a", 1, 0);
    testbed.hosts()[1].stop_backup();
    sender.says("send b 1 3 0\n").hears("accepted b 1\n");
    wait_until(|| testbed.hosts()[1].endpoint.as_ref().unwrap().awaited_backup().is_some());
    wait_until(|| testbed.hosts()[1].history(1).len() == 2);
    sender.says("status b\n").hears("status b pending\n");
    testbed.hosts()[1].start_backup();
    sender.hears("delivered b 1\n");
}

#[track_caller]
fn assert_refuses(testbed: &Testbed, host: usize, evidence: &str) {
    wait_until(|| testbed.hosts()[host].error.is_some());
    let error = testbed.hosts()[host].error.clone().unwrap().to_string();
    assert!(error.contains("old or empty disk") && error.contains(evidence), "{error}");
}

#[test]
fn the_leaf_catches_an_old_disk_and_an_empty_one_when_the_backup_is_old_too() {
    let testbed = with_an_old_disk(1, &[Also::Backup]);
    let leaf_lsn = testbed.hosts()[1].leaf.unwrap().progress.lsn;
    // The old disks lack one commit, which is the arrival of the second message.
    let evidence = |best: u64| {
        format!(
            "its leaf has seen its journal reach LSN {leaf_lsn}, but neither its own disk nor \
             any backup's has more than {best}."
        )
    };
    assert_refuses(&testbed, 1, &evidence(leaf_lsn - 1));
    fs::remove_dir_all(&testbed.hosts()[1].dir).unwrap();
    testbed.restart(1);
    assert_refuses(&testbed, 1, &evidence(leaf_lsn - 1));

    testbed.hosts()[1].stop_backup();
    fs::remove_file(BackupStore::path(&testbed.hosts()[1].backup_dir, 1)).unwrap();
    testbed.hosts()[1].start_backup();
    testbed.restart(1);
    assert_refuses(&testbed, 1, &evidence(0));
}

#[test]
fn with_no_copy_and_no_leaf_a_sender_catches_an_old_receiver_for_good() {
    let testbed = with_an_old_disk(1, &[Also::Leaf, Also::Backup]);
    RawClient::greet(&testbed, 0).says("send c 1 3 0\n").hears("accepted c 2\n");
    assert_refuses(&testbed, 1, "host 0 holds its receipt for 2");
    testbed.stop(0);
    testbed.restart(1);
    assert_refuses(&testbed, 1, "host 0 holds its receipt for 2");
}

#[test]
fn with_no_copy_and_no_leaf_a_receiver_catches_a_number_used_twice() {
    let testbed = with_an_old_disk(0, &[Also::Leaf, Also::Backup]);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("send c 1 3 3\nho\nsend b 1 3 3\nhi\n");
    assert_refuses(&testbed, 0, "host 1 has had 2 messages");
    assert!((0..3).all(|_| !sender.line().starts_with("delivered")));
    RawClient::greet(&testbed, 1).says("recv 3\n").is_disconnected("ends at 2");
}

#[test]
fn with_no_copy_and_no_leaf_an_old_sender_that_repeats_itself_catches_up() {
    let testbed = with_an_old_disk(0, &[Also::Leaf, Also::Backup]);
    RawClient::greet(&testbed, 0).delivers("b", 1, 1).delivers("c", 1, 2);
    RawClient::greet(&testbed, 1).says("recv 4\n").is_disconnected("ends at 3");
}

#[test]
fn nothing_is_promised_or_sent_before_the_leaf_has_confirmed_it() {
    let testbed = Testbed::new(2, PATIENCE);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.delivers("a", 1, 0);
    let lsn = testbed.hosts()[0].leaf.take().unwrap().progress.lsn;
    sender.says("send b 1 3 0\n");
    wait_until(|| testbed.hosts()[0].endpoint.as_ref().unwrap().replicated().unwrap().lsn > lsn);
    testbed.stop(0);
    assert_eq!(sender.line(), "");
    RawClient::greet(&testbed, 1).says("recv 2\n").is_disconnected("ends at 1");
}
