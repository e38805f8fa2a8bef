//! Both ends of `docs/client-protocol.md`. The input is what the other end says.

use std::io::{self, BufReader, Write};
use std::net::{Shutdown, TcpListener};
use std::sync::{LazyLock, Mutex};
use std::thread;
use std::time::Duration;

use fabric_messaging::client::{Nic, Receiver, Sender};
use fabric_messaging::fuzzing::{Greeter, read_hello, read_reply, read_request, write_reply};
use fabric_messaging::protocol::{Outgoing, Reply};
use fabric_tls::Stream;

use super::endpoints::Pair;
use super::forger::Forger;
use crate::{Target, words};

pub const NIC: Target = Target {
    name: "nic",
    run: nic,
    seeds: || vec![REQUESTS.into()],
    words: || words("hello send status recv ack 8388608 8388609 4294967295 18446744073709551615"),
};

pub const CLIENT: Target = Target {
    name: "client",
    run: client,
    seeds: || REPLIES.map(Vec::from).into(),
    words: || {
        words("accepted refused status receiving acked error failed 8388608 18446744073709551615")
    },
};

/// Host 0's client, and after the `|` host 1's.
const REQUESTS: &str = "hello 1 token\nsend a 1 3 2\nhi\nsend b 2 0 0\nsend a 1 3 2\nhistatus a\n\
    recv\nsend c 9 3 0\nack 1\n|hello 1\nrecv 0\nsend a 0 7 1\nxstatus b\nack 1\nrecv 0\n";

const REPLIES: [&str; 3] = [
    "challenge 0 00\ncertificate 3082 00\n",
    "welcome 0\naccepted 0 0\nstatus 0 pending\ndelivered 0 0\nrefused 1 why not\nfailed 2 1\n",
    "welcome 1\nreceiving 0\nmessage 1 0 3 0 a d8932aac 2\nhimessage 2 0 3 1 b 00000000 0\nacked 2\n",
];

fn nic(input: &[u8]) {
    let mut pair = Pair::new(vec![Forger::default(); 2]);
    let mut streams: Vec<_> = input.splitn(2, |&byte| byte == b'|').collect();
    let mut is_open: Vec<_> = streams.iter_mut().map(|it| read_hello(it).is_ok()).collect();
    let mut rounds_left = 12;
    while rounds_left > 0 {
        let replies = pair.take_turns().expect("no client can stop an endpoint");
        replies.iter().for_each(assert_readable);
        for (host, stream) in streams.iter_mut().enumerate() {
            match is_open[host].then(|| read_request(stream)) {
                Some(Ok(request)) => {
                    _ = pair.state_machines[host].handle_request(0, &request, pair.now_ns)
                }
                _ => is_open[host] = false,
            }
        }
        rounds_left -= usize::from(!is_open.contains(&true));
    }
    pair.state_machines.iter_mut().for_each(|state_machine| state_machine.handle_hang_up(0));
    pair.take_turns().unwrap();
}

/// A reply must reach its client as it was meant, and not as several.
pub fn assert_readable(reply: &Reply) {
    let mut written = Vec::new();
    write_reply(reply, &mut written).unwrap();
    assert_eq!(&read_reply(&mut &written[..]).unwrap(), reply);
}

fn client(input: &[u8]) {
    static LISTENER: LazyLock<Mutex<TcpListener>> =
        LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap().into());
    let listener = &*LISTENER.lock().unwrap();
    let nic = Nic {
        address: listener.local_addr().unwrap(),
        token: None,
        fabric_id: None,
        host: None,
        patience: Duration::ZERO,
    };
    let message =
        |key: u8| Outgoing { key: key.to_string(), dst: 1, priority: 3, payload: "hi".into() };
    let send =
        || drop(Sender::new(nic.clone(), (0..3).map(message)).try_for_each(|it| it.map(drop)));
    let receive = || {
        let mut receiver = Receiver::new(nic.clone(), None);
        _ = (0..2).try_for_each(|_| receiver.receive().map(drop)).and_then(|()| receiver.finish());
    };
    for talk in [&send as &dyn Fn(), &receive] {
        thread::scope(|scope| {
            scope.spawn(|| say(listener, input));
            talk();
        });
    }
}

/// Says `input`, and then nonsense for as long as anyone listens, so that nobody calls again. No input
/// can hold a proof, so one that begins with a welcome is said under TLS, after a true greeting.
fn say(listener: &TcpListener, input: &[u8]) -> io::Result<()> {
    static GREETER: LazyLock<Greeter> = LazyLock::new(|| Greeter::new(0, 0, "").unwrap());
    let mut stream = &Stream::from(listener.accept()?.0);
    stream.socket().set_nodelay(true)?;
    if input.starts_with(b"welcome") {
        GREETER.admit(&mut BufReader::new(stream))?;
    }
    stream.write_all(input)?;
    while stream.write_all(&[b'x'; 1 << 16]).is_ok() {}
    stream.socket().shutdown(Shutdown::Both)
}
