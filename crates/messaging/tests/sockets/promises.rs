//! What docs/client-protocol.md promises a client that behaves.

use std::process::{Child, Command, Stdio};
use std::thread;

use fabric_messaging::client::{Ending, Receiver, Sender};
use fabric_messaging::fuzzing::Greeter;
use fabric_messaging::limits::MESSAGE_BYTES;
use fabric_messaging::protocol::{Outcome, Outgoing};
use fabric_messaging::{HistoryEntry, Role};

use super::*;

#[test]
fn a_message_is_accepted_delivered_received_and_freed() {
    let testbed = Testbed::new(2, PATIENCE);
    RawClient::greet(&testbed, 0).delivers("a", 1, 0).delivers("b", 1, 1);
    let [a, b] = ["message 1 0 3 0 a ed6f7a7a 3\nhi\n", "message 2 0 3 1 b ed6f7a7a 3\nhi\n"];
    let mut receiver = RawClient::greet(&testbed, 1);
    receiver.says("recv\n").hears("receiving 0\n").hears(a).hears(b);
    receiver.says("ack 1\n").hears("acked 1\n");
    testbed.restart(1);
    RawClient::greet(&testbed, 1).says("recv\n").hears("receiving 1\n").hears(b);
    RawClient::greet(&testbed, 1)
        .says("recv 0\n")
        .hears("receiving 0\n")
        .is_disconnected("up to 1");
    RawClient::greet(&testbed, 1).says("ack 3\n").is_disconnected("ends at 2");
}

#[test]
fn both_ends_note_a_message_once_under_the_same_id() {
    let testbed = Testbed::new(2, PATIENCE);
    RawClient::greet(&testbed, 1).delivers("a", 0, 0).delivers("a", 0, 0);
    let hosts = testbed.hosts();
    let history = [hosts[1].history(1), hosts[0].history(0)];
    let [[sent], [received]] =
        history.each_ref().map(|it| <[HistoryEntry; 1]>::try_from(&it[..]).unwrap());
    assert!(matches!(sent.role, Role::Sender { outcome: Some(Outcome::Delivered), .. }));
    assert_eq!((sent.peer, sent.priority, sent.sequence, sent.bytes), (0, 3, 0, 3));
    assert_eq!(
        received,
        HistoryEntry { at_ns: received.at_ns, peer: 1, role: Role::Receiver, ..sent }
    );
}

#[test]
fn a_key_names_one_message_even_after_a_restart() {
    let testbed = Testbed::new(2, PATIENCE);
    RawClient::greet(&testbed, 0).delivers("a", 1, 0);
    testbed.restart(0);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("status a\nstatus b\n").hears("status a delivered\nstatus b unknown\n");
    sender.delivers("a", 1, 0);
    sender.says("send a 1 3 2\nho").hears("refused a the key is another message's\n");
    sender.says("send b 2 3 0\n").hears("refused b there is no host 2\n");
    sender.says("send b 0 3 0\n").hears("refused b host 0 cannot send to itself\n");
    sender.says("send b 1 8 0\n").hears("refused b there is no priority 8; use 0 to 7\n");
    sender.delivers("b", 1, 1);
}

#[test]
fn another_payload_under_a_known_key_is_refused_though_it_has_the_same_crc32() {
    // All records that end in their own CRC-32 have the same CRC-32.
    let send = |text: &str| {
        let line = format!("send a 1 3 {}\n{text}", text.len() + 4);
        [line.as_bytes(), &crc32fast::hash(text.as_bytes()).to_le_bytes()].concat()
    };
    let testbed = Testbed::new(2, PATIENCE);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says(send("pay 10")).hears("accepted a 0\ndelivered a 0\n");
    for other in ["pay 99", "pay 9999"] {
        sender.says(send(other)).hears("refused a the key is another message's\n");
    }
    sender.says(send("pay 10")).hears("accepted a 0\ndelivered a 0\n");
}

#[test]
fn each_send_of_a_pending_key_on_one_connection_gets_its_outcome() {
    let testbed = Testbed::new(2, PATIENCE);
    testbed.stop(1);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("send a 1 3 0\n".repeat(3)).hears(&"accepted a 0\n".repeat(3));
    testbed.restart(1);
    sender.hears("delivered a 0\n").says("status a\n");
    sender.hears("delivered a 0\ndelivered a 0\nstatus a delivered\n");
}

#[test]
fn an_accepted_message_outlives_its_client_and_both_nics() {
    let testbed = Testbed::new(2, PATIENCE);
    testbed.stop(1);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("send a 1 3 0\nstatus a\n").hears("accepted a 0\nstatus a pending\n");
    testbed.restart(0);
    testbed.restart(1);
    RawClient::greet(&testbed, 1)
        .says("recv\n")
        .hears("receiving 0\nmessage 1 0 3 0 a 00000000 0\n");
}

#[test]
fn a_message_for_a_dead_host_fails_even_if_the_leaf_is_dead_too() {
    let testbed = Testbed::new(2, Duration::from_millis(300));
    testbed.stop(1);
    let mut sender = RawClient::greet(&testbed, 0);
    sender.says("send a 1 3 0\n").hears("accepted a 0\n");
    testbed.hosts()[0].leaf = None;
    sender.hears("failed a 0\n");
}

#[test]
fn an_incast_arrives_once_and_in_order_while_nics_restart() {
    const EACH: u64 = 600;
    let testbed = Testbed::new(4, PATIENCE);
    let message = |src: u32, index: u64| {
        let length = if index == 300 { MESSAGE_BYTES } else { index as usize * 37 };
        let payload = vec![index as u8 ^ src as u8; length].into();
        Outgoing { key: index.to_string(), dst: 0, priority: 3, payload }
    };
    thread::scope(|scope| {
        for src in 1..4 {
            let sender =
                Sender::new(nic(&testbed, src), (0..EACH).map(move |index| message(src, index)));
            scope.spawn(move || {
                let endings: Vec<_> = sender.map(|ended| ended.unwrap().1).collect();
                let delivered = (0..EACH).map(|index| Ending::Ended(Outcome::Delivered, index));
                assert_eq!(endings, delivered.collect::<Vec<_>>());
            });
        }
        let (mut receiver, mut counts) = (Receiver::new(nic(&testbed, 0), None), [0; 4]);
        for position in 1..=3 * EACH {
            let got = receiver.receive().unwrap();
            let count = &mut counts[got.src as usize];
            assert_eq!((got.position, got.sequence), (position, *count));
            assert!(got.payload == message(got.src, *count).payload);
            *count += 1;
            if position % 100 == 1 {
                testbed.restart((position / 100 % 4) as u32);
            }
        }
        receiver.finish().unwrap();
    });
    RawClient::greet(&testbed, 0).says("recv\n").hears(&format!("receiving {}\n", 3 * EACH));
}

#[test]
fn no_key_is_forgotten_however_many_have_ended_since() {
    const COUNT: u64 = 100_001;
    let testbed = Testbed::new(2, PATIENCE);
    let message = |index: u64| Outgoing {
        key: index.to_string(),
        dst: 1,
        priority: 3,
        payload: "hi\n".into(),
    };
    let sender = Sender::new(nic(&testbed, 0), (0..COUNT).map(message));
    assert_eq!(sender.map(Result::unwrap).count() as u64, COUNT);
    testbed.restart(0);
    let mut client = RawClient::greet(&testbed, 0);
    client.says("status 0\nstatus 1\n").hears("status 0 delivered\nstatus 1 delivered\n");
    client.delivers("0", 1, 0).delivers("new", 1, COUNT);
}

#[test]
fn the_python_example_sends_and_receives() {
    let testbed = Testbed::new(2, PATIENCE);
    let run = |id, args: &str| {
        let mut python = Command::new("python3");
        python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/client.py"));
        python
            .arg(testbed.address(id).to_string())
            .args(args.split(' '))
            .env("FABRIC_TOKEN", TOKEN);
        let output = python.output().expect("this test needs python3");
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    thread::scope(|scope| {
        let receiver = scope.spawn(|| run(1, "recv 2"));
        assert_eq!(run(0, "send 1 one"), (Some(0), "delivered\n".into()));
        wait_until(|| RawClient::greet(&testbed, 1).says("recv\n").line() == "receiving 1\n");
        testbed.restart(1);
        assert_eq!(run(0, "send 1 two three"), (Some(0), "delivered\ndelivered\n".into()));
        assert_eq!(receiver.join().unwrap(), (Some(0), "from 0: one\nfrom 0: two\n".into()));
    });
    assert_eq!(run(1, "recv 1"), (Some(0), "from 0: three\n".into()));
    assert_eq!(run(0, "send 9 lost").0, Some(2));
}

#[test]
fn a_nic_that_is_stuck_anywhere_welcomes_nobody_until_it_goes_on() {
    let testbed = Testbed::new(2, PATIENCE);
    let address = testbed.address(0);
    let stuck = testbed.hosts();
    std::thread::sleep(Duration::from_millis(1100));
    let mut client = RawClient(BufReader::new(TcpStream::connect(address).unwrap()));
    client.says(format!("hello 1 {TOKEN}\n"));
    client.0.get_ref().set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    assert_eq!(client.0.fill_buf().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    drop(stuck);
    client.0.get_ref().set_read_timeout(Some(PATIENCE)).unwrap();
    client.hears("welcome 0\n");
}

#[test]
fn a_recv_starts_after_the_last_ack_of_a_client_that_has_gone() {
    let testbed = Testbed::new(2, PATIENCE);
    // Connections take turns to go first, so one round shows little.
    for position in 1..=30 {
        RawClient::greet(&testbed, 0).delivers(&position.to_string(), 1, position - 1);
        let [mut gone, mut next] = [(); 2].map(|()| RawClient::greet(&testbed, 1));
        let paused = testbed.hosts();
        gone.says(format!("ack {position}\n"));
        gone.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(gone.line(), "");
        next.says("recv\n");
        // This only makes it likelier that the NIC finds both requests at once.
        thread::sleep(Duration::from_millis(10));
        drop(paused);
        next.hears(&format!("receiving {position}\n"));
    }
}

/// Starts a Python `script` in which `nic` is the example's client of host `id`.
fn start_python(testbed: &Testbed, id: u32, script: &str) -> Child {
    // The alarm ends a client that would go on for ever.
    let script = format!(
        "import signal, client; signal.alarm({}); nic = client.Client('{}', '{TOKEN}'); {script}",
        PATIENCE.as_secs(),
        testbed.address(id)
    );
    let mut python = Command::new("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples"));
    python.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    python.args(["-B", "-c", &script]).spawn().expect("this test needs python3")
}

/// The last line of what `python` says on standard error.
fn exception_of(python: Child) -> String {
    let ended = python.wait_with_output().unwrap();
    assert!(ended.status.code().is_some(), "it did not end by itself");
    let said = String::from_utf8(ended.stderr).unwrap();
    said.lines().last().unwrap_or_default().to_owned()
}

#[test]
fn the_python_example_hears_an_error_that_comes_while_it_is_writing() {
    let testbed = Testbed::new(2, PATIENCE);
    let said = exception_of(start_python(&testbed, 0, "nic.send(1, bytes(64 << 20))"));
    assert!(said.contains("client.Refused: ") && said.contains("at most"), "{said}");
}

#[test]
fn the_python_example_steps_over_messages_only_if_a_client_has_been_sent_them() {
    let testbed = Testbed::new(2, PATIENCE);
    RawClient::greet(&testbed, 0).delivers("a", 1, 0).delivers("b", 1, 1);
    let script = "assert [message.key for message in nic.receive(1, after=1)] == ['b']";
    let said = exception_of(start_python(&testbed, 1, script));
    assert!(said.contains("Refused: no client has been sent position 1"), "{said}");
    RawClient::greet(&testbed, 1).says("recv\n").hears("receiving 0\n");
    assert_eq!(exception_of(start_python(&testbed, 1, script)), "");
    RawClient::greet(&testbed, 1).says("recv\n").hears("receiving 2\n");
}

#[test]
fn a_receiver_that_is_overtaken_as_it_finishes_is_done() {
    let testbed = Testbed::new(2, PATIENCE);
    RawClient::greet(&testbed, 0).delivers("a", 1, 0).delivers("b", 1, 1);
    RawClient::greet(&testbed, 1).says("ack 2\n").hears("acked 2\n");
    // A NIC gives this error if it takes the `recv` in an earlier round than the `ack`.
    let error = RawClient::greet(&testbed, 1).says("recv 1\n").hears("receiving 1\n").line();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let nic = Nic { address: listener.local_addr().unwrap(), ..nic(&testbed, 1) };
    let finished = thread::spawn(|| Receiver::new(nic, Some(1)).finish());
    let mut replaying = &fabric_tls::Stream::from(listener.accept().unwrap().0);
    let mut heard = BufReader::new(replaying);
    let welcome = Greeter::new(0, 1, TOKEN).unwrap().admit(&mut heard).unwrap();
    replaying.write_all(welcome.as_bytes()).unwrap();
    assert_eq!(heard.lines().next().unwrap().unwrap(), "recv 1");
    replaying.write_all(format!("receiving 1\n{error}").as_bytes()).unwrap();
    finished.join().unwrap().unwrap();
}

#[test]
fn the_python_example_closes_the_connection_of_a_client_that_is_dropped() {
    let testbed = Testbed::new(2, PATIENCE);
    let script = "import gc, weakref; gc.disable(); nic.status('a'); \
                  socket = weakref.ref(nic.connection.socket); del nic; assert socket() is None";
    assert_eq!(exception_of(start_python(&testbed, 0, script)), "");
}

#[test]
fn the_python_example_does_not_count_the_time_that_it_was_stopped_against_its_nic() {
    let testbed = Testbed::new(2, PATIENCE);
    // During one read a day passes and the connection is lost. Then one attempt to connect is refused.
    let script = "
import socket, time
nic.status('a')
clock, connect = time.monotonic, socket.create_connection
def refuse_once(*args, **options):
    socket.create_connection = connect
    raise ConnectionRefusedError
class Lost:
    send = nic.connection.socket.send
    def recv_into(self, buffer):
        time.monotonic, socket.create_connection = lambda: clock() + 86400, refuse_once
        return 0
nic.connection.watched.socket = Lost()
assert nic.status('a') == 'unknown'";
    assert_eq!(exception_of(start_python(&testbed, 0, script)), "");
}

#[test]
fn the_python_example_does_not_take_the_reset_of_a_nic_that_is_killed_for_a_sign_of_life() {
    let testbed = Testbed::new(2, PATIENCE);
    let script = "
import socket, time
nic.status('a')
errors = [ConnectionResetError, ConnectionRefusedError]
def fail(*args, **options):
    raise errors.pop(0)
socket.create_connection, silent = fail, nic.connection.watched
silent.away_since = since = time.monotonic()
nic.patience = 86400
silent.on_silence(silent)
assert silent.away_since == since";
    assert_eq!(exception_of(start_python(&testbed, 0, script)), "");
}

#[test]
fn the_python_example_takes_no_payload_for_a_reply_after_a_write_has_failed() {
    let testbed = Testbed::new(2, PATIENCE);
    // The NIC has gone, and two of its messages are still unread.
    let script = r"
import io
nic.status('a')
class Gone:
    def send(self, data):
        raise BrokenPipeError
unread = b'message 1 0 3 0 a 0 8\nerror x\nmessage 2 0 3 1 b 0 2\n\x82\n'
nic.connection.watched.socket, nic.connection.reader = Gone(), io.BytesIO(unread)
nic.connection.write('ack 0')";
    let said = exception_of(start_python(&testbed, 0, script));
    assert_eq!(said, "ConnectionError: the NIC has gone");
}

#[test]
fn the_python_example_gives_up_a_nic_that_is_stuck_after_it_has_connected() {
    let testbed = Testbed::new(2, PATIENCE);
    let script = "print(nic.status('a'), flush=True); input(); nic.patience = 0; nic.send(1, b'')";
    let mut python = start_python(&testbed, 0, script);
    BufReader::new(python.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let stuck = testbed.hosts();
    python.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    let said = exception_of(python);
    drop(stuck);
    assert!(said.contains("timed out"), "{said}");
}
