//! `send` and `recv`, against endpoints that run in this process.

#[expect(dead_code, reason = "these tests do nothing to backups")]
#[path = "../../../messaging/tests/sockets/harness.rs"]
mod endpoints;

use std::fs;
use std::time::Duration;

use serde_json::json;

use crate::harness::{TestDir, names_in, wait_for};
use endpoints::{TOKEN, Testbed};

fn two_hosts(give_up_after: Duration) -> (TestDir, Testbed) {
    let (test_dir, testbed) = (TestDir::new(), Testbed::new(2, give_up_after));
    let nodes = [0, 1].map(|id| json!({ "id": id, "kind": "host", "client": testbed.address(id) }));
    test_dir.write("fabric.json", json!({ "token": TOKEN, "nodes": nodes }).to_string());
    (test_dir, testbed)
}

#[test]
fn a_text_and_a_file_arrive_as_they_were_sent() {
    let (test_dir, testbed) = two_hosts(Duration::from_secs(300));
    test_dir.write("file", ", world\n");
    for _ in 0..2 {
        let sent = test_dir.call("send --dir . --host host-0 --to host-1 --key k hello").exits(0);
        sent.prints("delivered dst=1 priority=3 sequence=0 key=k bytes=5 crc32=3610a686\n");
    }
    let nic = testbed.address(0);
    test_dir.call(&format!("send --to-nic {nic} --token {TOKEN} --to 1 --file file")).exits(0);
    let received = test_dir.call("recv --dir . --host 1 --count 2 --stdout").exits(0);
    assert_eq!(received.stdout, "hello, world\n");
    received.complains("position=1 src=0 priority=3 sequence=0 key=k bytes=5 crc32=3610a686\n");
}

#[test]
fn both_logs_agree_though_the_nics_restart() {
    let (test_dir, testbed) = two_hosts(Duration::from_secs(300));
    let sender = test_dir.start("send --dir . --host 0 --to 1 --count 600 --bytes 50kB");
    let receiver = test_dir.start("recv --dir . --host 1 --count 400 --out got");
    for (files, host) in [(1, 0), (100, 1), (200, 0), (300, 1)] {
        wait_for("payloads", || (names_in(&test_dir.path("got")).len() >= files).then_some(()));
        testbed.restart(host);
    }
    let first = receiver.wait().exits(0).stdout;
    let received = first + &test_dir.call("recv --dir . --host 1 --count 200").exits(0).stdout;
    let [sent, received] = [sender.wait().exits(0).stdout, received].map(|log| {
        log.lines()
            .map(|line| line.split_once("priority").unwrap().1.into())
            .collect::<Vec<String>>()
    });
    assert_eq!((sent.len(), &sent), (600, &received));
    let checksum = crc32fast::hash(&fs::read(test_dir.path("got/400")).unwrap());
    assert!(sent[399].ends_with(&format!("bytes=50000 crc32={checksum:08x}")));
}

#[test]
fn each_way_to_go_wrong_has_its_exit_code() {
    let (test_dir, testbed) = two_hosts(Duration::from_millis(100));
    testbed.stop(1);
    test_dir.call("send --dir . --host 0 --to 1 hello").exits(3).prints("failed dst=1");
    test_dir.call("send --dir . --host 1 --to 0 --wait 0 hello").exits(3).complains("--key");
    test_dir.call("send --dir . --host 0 --to 7 hello").exits(2).complains("no host 7");
    test_dir.call("send --dir . --host 0 --to 1 --bytes 9MiB").exits(2).complains("at most");
    test_dir.call("recv --dir . --host 7").exits(2).complains("no host 7");
    test_dir.call("recv --dir . --host 0 --token guess").exits(2).complains("token");
}

#[test]
fn a_saved_payload_is_never_replaced_with_another_which_stays_in_its_inbox() {
    let (test_dir, _testbed) = two_hosts(Duration::from_secs(300));
    test_dir.call("send --dir . --host 0 --to 1 first").exits(0);
    test_dir.call("send --dir . --host 1 --to 0 other").exits(0);
    test_dir.call("recv --dir . --host 1 --count 1 --out saved").exits(0);
    test_dir.call("recv --dir . --host 0 --count 1 --out saved").exits(2).complains("saved/1");
    assert_eq!(fs::read(test_dir.path("saved/1")).unwrap(), b"first");

    // A `recv` that was killed before it acknowledged has left the same bytes.
    test_dir.write("saved/1", "other");
    test_dir.call("recv --dir . --host 0 --count 1 --out saved").exits(0).prints("position=1");
    assert_eq!(Vec::from_iter(names_in(&test_dir.path("saved"))), ["1"]);
}

#[test]
fn a_given_name_is_never_taken_for_an_id() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']
        [topology]
        kind = 'cables'
        devices = [{ role = 'switch', names = ['tor'] }, { role = 'host', names = ['gpu', 'host-0', 'host-1'] }]
        cables = [{ a = 'gpu', b = 'tor' }, { a = 'host-0', b = 'tor' }, { a = 'host-1', b = 'tor' }]",
    );
    test_dir.call("live up scenario.toml --dir fabric").exits(0);
    let send = |to| test_dir.call(&format!("send --dir fabric --host gpu --to {to} hello"));
    let [named, unknown] = ["host-1", "host-2"].map(send);
    test_dir.call("live down --dir fabric").exits(0);
    named.exits(0).prints("delivered dst=3");
    unknown.exits(2).complains("no host host-2");
}

#[test]
fn recv_steps_over_messages_only_if_a_client_has_been_sent_them() {
    let (test_dir, _testbed) = two_hosts(Duration::from_secs(300));
    test_dir.call("send --dir . --host 0 --to 1 --count 4 hello").exits(0);
    let recv = |args: &str| test_dir.call(&format!("recv --dir . --host 1 {args}"));
    for count in [1, 0] {
        let skipping = recv(&format!("--after 2 --count {count}"));
        skipping.exits(2).complains("no client has been sent position 1");
    }
    recv("--count 1").exits(0).prints("position=1");
    // As after a `recv` that printed the second message and was killed.
    recv("--after 2 --count 1").exits(0).prints("position=3");
    recv("--count 1").exits(0).prints("position=4");
}

#[test]
fn a_refused_send_accounts_for_each_of_its_messages() {
    let (test_dir, _testbed) = two_hosts(Duration::from_secs(300));
    let send = |args: &str| test_dir.call(&format!("send --dir . --host 0 --to 1 --key k {args}"));
    send("--count 2 old").exits(0);
    let sent = send("--count 1000 new").exits(2);
    // 256 were under way when the first refusal came.
    assert_eq!(sent.stdout.matches("delivered dst=1").count(), 254);
    sent.complains("k-0 was refused").complains("k-1 was refused");
    send("--count 1000 new").exits(2).complains("k-256 and those after it were not sent");
    test_dir.call("send --dir . --host 0 --to 1 next").exits(0).prints("sequence=256 ");
}
