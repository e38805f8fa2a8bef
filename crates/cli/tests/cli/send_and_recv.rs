//! `send` and `recv`, against offices that run in this process.

#[expect(dead_code, reason = "these tests do nothing to backups")]
#[path = "../../../messaging/tests/sockets/harness.rs"]
mod offices;

use std::fs;
use std::time::Duration;

use serde_json::json;

use crate::harness::{Desk, names_in, wait_for};
use offices::{TOKEN, Town};

fn two_hosts(give_up_after: Duration) -> (Desk, Town) {
    let (desk, town) = (Desk::new(), Town::new(2, give_up_after));
    let nodes = [0, 1].map(|id| json!({ "id": id, "kind": "host", "client": town.address(id) }));
    desk.write("fabric.json", json!({ "token": TOKEN, "nodes": nodes }).to_string());
    (desk, town)
}

#[test]
fn a_text_and_a_file_arrive_as_they_were_sent() {
    let (desk, town) = two_hosts(Duration::from_secs(300));
    desk.write("file", ", world\n");
    for _ in 0..2 {
        let sent = desk.call("send --dir . --host 0 --to 1 --key k hello").exits(0);
        sent.prints("delivered dst=1 priority=3 sequence=0 key=k bytes=5 crc32=3610a686\n");
    }
    let nic = town.address(0);
    desk.call(&format!("send --to-nic {nic} --token {TOKEN} --to 1 --file file")).exits(0);
    let received = desk.call("recv --dir . --host 1 --count 2 --stdout").exits(0);
    assert_eq!(received.stdout, "hello, world\n");
    received.complains("position=1 src=0 priority=3 sequence=0 key=k bytes=5 crc32=3610a686\n");
}

#[test]
fn both_logs_agree_though_the_nics_restart() {
    let (desk, town) = two_hosts(Duration::from_secs(300));
    let sender = desk.start("send --dir . --host 0 --to 1 --count 600 --bytes 50kB");
    let receiver = desk.start("recv --dir . --host 1 --count 400 --out got");
    for (files, host) in [(1, 0), (100, 1), (200, 0), (300, 1)] {
        wait_for("payloads", || (names_in(&desk.path("got")).len() >= files).then_some(()));
        town.restart(host);
    }
    let first = receiver.wait().exits(0).stdout;
    let received = first + &desk.call("recv --dir . --host 1 --count 200").exits(0).stdout;
    let [sent, received] = [sender.wait().exits(0).stdout, received].map(|log| {
        log.lines()
            .map(|line| line.split_once("priority").unwrap().1.into())
            .collect::<Vec<String>>()
    });
    assert_eq!((sent.len(), &sent), (600, &received));
    let checksum = crc32fast::hash(&fs::read(desk.path("got/400")).unwrap());
    assert!(sent[399].ends_with(&format!("bytes=50000 crc32={checksum:08x}")));
}

#[test]
fn each_way_to_go_wrong_has_its_exit_code() {
    let (desk, town) = two_hosts(Duration::from_millis(100));
    town.stop(1);
    desk.call("send --dir . --host 0 --to 1 hello").exits(3).prints("failed dst=1");
    desk.call("send --dir . --host 1 --to 0 --wait 0 hello").exits(3).complains("--key");
    desk.call("send --dir . --host 0 --to 7 hello").exits(2).complains("no host 7");
    desk.call("send --dir . --host 0 --to 1 --bytes 9MiB").exits(2).complains("at most");
    desk.call("recv --dir . --host 7").exits(2).complains("no host 7");
    desk.call("recv --dir . --host 0 --token guess").exits(2).complains("token");
}
