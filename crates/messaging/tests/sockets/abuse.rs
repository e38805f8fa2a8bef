//! Clients that misbehave harm only themselves.

use std::thread;

use fabric_messaging::client::{Receiver, Sender};
use fabric_messaging::limits::{CLIENTS, MESSAGE_BYTES};
use fabric_messaging::protocol::Outgoing;

use super::*;

#[test]
fn garbage_closes_its_connection_and_no_other() {
    let testbed = Testbed::new(2, PATIENCE);
    let mut bystander = RawClient::greet(&testbed, 0);
    RawClient::connect(&testbed, 0).says("GET / HTTP/1.1\r\n\r\n").is_disconnected("hello 1");
    RawClient::connect(&testbed, 0).says("send a 1 3 0\n").is_disconnected("hello 1");
    RawClient::connect(&testbed, 0).says("hello 1\n").is_disconnected("token");
    RawClient::connect(&testbed, 0).says("hello 1 sesamE\n").is_disconnected("token");
    for (garbage, reason) in [
        ("x".repeat(5000), "at most 1024"),
        ("\n".repeat(5000), "at most 1024"),
        ("send a 1 3 99999999999\n".into(), "at most 8388608"),
        ("send a 1 3 -1\n".into(), "number"),
        ("send é 1 3 0\n".into(), "a key is"),
        ("recv 0 0\n".into(), "too many"),
        (format!("recv {}\n", u64::MAX), "ends at 0"),
    ] {
        RawClient::greet(&testbed, 0).says(garbage).is_disconnected(reason);
    }
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let noise: Vec<u8> = (0..2000).map(|_| rng.u8(..)).collect();
        RawClient::greet(&testbed, 0).says(&noise).is_disconnected("");
        testbed.hosts()[0].endpoint.as_mut().unwrap().receive(1, noise);
    }
    RawClient::greet(&testbed, 0).says("send half 1 3 10\n12345");
    bystander.delivers("a", 1, 0).says("status half\n").hears("status half unknown\n");
}

#[test]
fn connections_that_say_nothing_keep_nobody_out() {
    let testbed = Testbed::new(2, PATIENCE);
    let mut early = RawClient::greet(&testbed, 0);
    let _unauthenticated: Vec<_> =
        (0..2 * CLIENTS).map(|_| RawClient::connect(&testbed, 0)).collect();
    RawClient::greet(&testbed, 0).delivers("a", 1, 0);
    early.delivers("b", 1, 1);
}

/// Writes until the NIC stops reading, and returns whether it did before `limit` bytes.
fn is_held_back(client: &RawClient, limit: usize, mut request: impl FnMut() -> Vec<u8>) -> bool {
    let (mut socket, mut written) = (client.0.get_ref(), 0);
    socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    while written < limit {
        let request = request();
        written += request.len();
        if socket.write_all(&request).is_err() {
            return true;
        }
    }
    false
}

#[test]
fn a_client_that_never_reads_is_held_back_and_blocks_nobody() {
    let testbed = Testbed::new(2, PATIENCE);
    let mut deaf = RawClient::greet(&testbed, 1);
    deaf.says("recv\n");
    let request = format!("status {}\n", "k".repeat(64)).repeat(1000);
    assert!(is_held_back(&deaf, 200 << 20, || request.clone().into()));
    RawClient::greet(&testbed, 0).delivers("a", 1, 0);
    assert_eq!(Receiver::new(nic(&testbed, 1), None).receive().unwrap().key, "a");
}

#[test]
fn a_flood_for_a_dead_host_is_held_back_and_other_streams_flow() {
    let testbed = Testbed::new(3, PATIENCE);
    testbed.stop(1);
    let (flooder, mut keys) = (RawClient::greet(&testbed, 0), 0..);
    let mut line = || format!("send {} 1 3 1000000\n", keys.next().unwrap()).into_bytes();
    assert!(is_held_back(&flooder, 100 << 20, || [line(), vec![0; 1_000_000]].concat()));
    RawClient::greet(&testbed, 0).delivers("a", 2, 0);
}

#[test]
fn clients_that_have_gone_while_they_waited_for_room_keep_nobody_out() {
    let testbed = Testbed::new(3, PATIENCE * 10);
    testbed.stop(1);
    let send =
        |key, bytes| [format!("send {key} 1 3 {bytes}\n").into_bytes(), vec![0; bytes]].concat();
    let mut patient = RawClient::greet(&testbed, 0);
    patient.says(send("a", MESSAGE_BYTES)).hears("accepted a 0\n");
    patient.says(send("b", MESSAGE_BYTES)).hears("accepted b 1\n");
    let too_much = send("c", 1 << 20);
    patient.says(&too_much);
    let crowd = Vec::from_iter((1..CLIENTS).map(|_| RawClient::greet(&testbed, 0)));
    for mut client in crowd {
        // The end of the connection waits behind bytes that the NIC does not read.
        client.says(&too_much).0.get_ref().set_nonblocking(true).unwrap();
        client.says(&too_much);
    }
    let is_welcome =
        |client: &mut RawClient| client.says(format!("hello 1 {TOKEN}\n")).line() == "welcome 0\n";
    wait_until(|| is_welcome(&mut RawClient::connect(&testbed, 0)));

    testbed.restart(1);
    let replies = std::iter::repeat_with(|| patient.line()).filter(|line| line != "\n");
    assert!(replies.take_while(|line| !line.is_empty()).any(|line| line == "delivered c 2\n"));
}

#[test]
fn a_full_inbox_holds_senders_back_until_it_is_read() {
    let testbed = Testbed::new(2, PATIENCE);
    let first = Outgoing {
        key: String::new(),
        dst: 1,
        priority: 3,
        payload: vec![0; MESSAGE_BYTES].into(),
    };
    let messages = (0..17).map(|index| Outgoing { key: format!("{index}"), ..first.clone() });
    let mut sender = Sender::new(nic(&testbed, 0), messages);
    assert_eq!(sender.by_ref().take(16).map(Result::unwrap).count(), 16);
    thread::scope(|scope| {
        scope.spawn(|| sender.next().unwrap().unwrap());
        let mut onlooker = RawClient::greet(&testbed, 0);
        wait_until(|| onlooker.says("status 16\n").line() != "status 16 unknown\n");
        thread::sleep(Duration::from_millis(500));
        onlooker.says("status 16\n").hears("status 16 pending\n");
        RawClient::greet(&testbed, 1).says("ack 1\n").hears("acked 1\n");
    });
}
