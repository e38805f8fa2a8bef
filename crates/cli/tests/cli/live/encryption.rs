//! What someone on the path between two machines can read and do.

use std::net::Shutdown;
use std::sync::{Arc, Mutex};
use std::thread;

use super::disks::star;
use super::*;
use crate::namespace::Namespace;
use crate::python::PYTHON;

const SECRET: &str = "a-payload-that-nobody-else-may-read";
const LONG_TOKEN: &str = "a-token-that-nobody-else-may-read";

/// Forwards the connections that come to a port, and keeps all that passes either way.
#[derive(Clone, Default)]
struct Wiretap(Arc<Mutex<Vec<u8>>>);

impl Wiretap {
    fn relay(&self, listener: TcpListener, to: SocketAddr) {
        let wiretap = self.clone();
        thread::spawn(move || {
            for caller in listener.incoming().map(Result::unwrap) {
                let Ok(callee) = TcpStream::connect(to) else { continue };
                for ends in [[&caller, &callee], [&callee, &caller]] {
                    let (ends, wiretap) = (ends.map(|it| it.try_clone().unwrap()), wiretap.clone());
                    thread::spawn(move || wiretap.forward(ends));
                }
            }
        });
    }

    fn forward(&self, [mut from, mut to]: [TcpStream; 2]) {
        let mut bytes = [0; 1 << 16];
        _ = to.set_nodelay(true);
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            self.0.lock().unwrap().extend(&bytes[..count]);
            _ = to.write_all(&bytes[..count]);
        }
        _ = to.shutdown(Shutdown::Both);
    }

    fn has_heard(&self, wanted: impl AsRef<[u8]>) -> bool {
        let wanted = wanted.as_ref();
        self.0.lock().unwrap().windows(wanted.len()).any(|it| it == wanted)
    }

    fn byte_count(&self) -> usize {
        self.0.lock().unwrap().len()
    }
}

#[test]
fn a_relay_reads_neither_the_payload_nor_the_token_of_clients_that_have_only_an_address() {
    let (live, wiretap) = (Live::up(TWO_RACKS, ""), Wiretap::default());
    let [sender, receiver] = [0, 2].map(|host| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        wiretap.relay(listener, live.address(host, "client"));
        address
    });
    let token = live.token();
    live.test_dir.call(&format!("send --to-nic {sender} --token {token} --to 2 {SECRET}")).exits(0);
    live.run_python(&format!(
        "assert Client('{sender}', '{token}').send(2, b'{SECRET}') == 'delivered'\n\
         assert [it.payload for it in Client('{receiver}', '{token}').receive(1)] == [b'{SECRET}']"
    ));
    let recv = format!("recv --to-nic {receiver} --token {token} --count 1 --stdout");
    live.test_dir.call(&recv).exits(0).prints(SECRET);
    assert!(wiretap.has_heard("hello"), "the clients went round the relay");
    assert!(!wiretap.has_heard(SECRET) && !wiretap.has_heard(token));
}

#[test]
fn a_relay_that_passes_the_proofs_on_can_stand_in_for_neither_end() {
    Live::up(TWO_RACKS, "").run_python(
        r#"
import threading
nic, other = Client.of("machine-0", 0), Client.of("machine-0", 1)
def dial(address):
    name, port = address.rsplit(":", 1)
    return socket.create_connection((name, int(port)))
def greet(hello, change):
    """Returns what a true client ends with, what the NIC told the relay, and the relay's socket."""
    relay, ends = socket.create_server(("127.0.0.1", 0)), []
    def call():
        try:
            Connection("127.0.0.1:%d" % relay.getsockname()[1], nic.token)
        except (Refused, OSError) as error:
            ends.append(str(error))
    caller = threading.Thread(target=call)
    caller.start()
    with relay, relay.accept()[0] as client:
        server = dial(nic.address)
        server.sendall(client.recv(1024).replace(b"hello 3", hello))
        client.sendall(server.recv(1024))
        server.sendall(client.recv(1024))
        answer = server.recv(1024).split()
        client.sendall(b" ".join(change(answer)) + b"\n")
        client.recv(1024)
    caller.join()
    return ends[0], answer, server

# It cannot have the NIC do without TLS.
assert greet(b"hello 2", list)[1][0] == b"error"
# It cannot show the client another certificate.
own = Connection(other.address, other.token).writer.tls.getpeercert(True).hex().encode()
assert "cannot prove" in greet(b"hello 3", lambda words: [words[0], own, words[2]])[0]
# It can start TLS with the NIC in the client's place, but is not served.
_, answer, server = greet(b"hello 3", list)
tls = EncryptedSocket(WatchedSocket(server), bytes.fromhex(answer[1].decode()))
tls.sendall(b"recv\n")
assert tls.read(1024).startswith(b"error begin with")
"#,
    );
}

#[test]
fn a_relay_between_machines_reads_no_payload_from_links_or_journals_and_not_the_fabrics_id() {
    const PORTS: std::ops::Range<u16> = 20000..20004;
    let (live, wiretap) = (Live::new(&star(3), 2), Wiretap::default());
    // Each machine takes a relay's address for the other's.
    let [first, second, to_first, to_second] =
        [(); 4].map(|()| fabric_cluster::local::own_loopback());
    for (relay, machine) in [(&to_first, &first), (&to_second, &second)] {
        for port in PORTS {
            let listener = TcpListener::bind(format!("{relay}:{port}")).unwrap();
            wiretap.relay(listener, format!("{machine}:{port}").parse().unwrap());
        }
    }
    let ups = [(0, &first, &to_second), (1, &to_first, &second)].map(|(machine, a, b)| {
        live.test_dir.start(&format!(
            "live up scenario.toml --dir machine-{machine} --machines {a},{b} --machine {machine} \
             --place 0=0 --base-port {} {TOKEN}",
            PORTS.start
        ))
    });
    ups.into_iter().for_each(|up| _ = up.wait().exits(0));
    live.test_dir.write("payload", SECRET.repeat(10_000));
    live.test_dir.call("send --dir machine-0 --host 0 --to 1 --file payload").exits(0);
    live.test_dir.call("live restart 1 --dir machine-1").exits(0);
    live.test_dir.call("recv --dir machine-1 --host 1 --count 1 --stdout").exits(0).prints(SECRET);

    // It has crossed on a link, and in the copies of two journals.
    assert!(wiretap.byte_count() > 3 * 10_000 * SECRET.len(), "the nodes went round the relay");
    assert!(!wiretap.has_heard(SECRET));
    let listed = std::fs::read(live.test_dir.path("machine-0/fabric.json")).unwrap();
    let listed: Value = serde_json::from_slice(&listed).unwrap();
    let id = u128::from_str_radix(listed["id"].as_str().unwrap(), 16).unwrap();
    // Nodes write a number in groups of seven bits.
    assert!(!wiretap.has_heard([0, 7, 14, 21, 28, 35, 42, 49].map(|bit| (id >> bit) as u8 | 0x80)));
}

#[test]
fn a_nic_serves_clear_text_to_its_own_machine_and_only_tls_to_another() {
    let Some(hub) = Namespace::hub() else { return };
    let (machine, live) = (hub.add_machine(1), Live::new(&star(2), 1));
    let up = format!(
        "live up scenario.toml --dir machine-0 --machines 192.0.2.1 --machine 0 \
         --token {LONG_TOKEN}"
    );
    live.test_dir.start_under(&machine.wrapper(), &up).wait().exits(0);
    let port = live.address(0, "client").port();
    let answer = |from: &Namespace, hello: &str| {
        let script = format!(
            "import socket; nic = socket.create_connection(('192.0.2.1', {port})); \
             nic.sendall(b'{hello} {LONG_TOKEN}\\n'); print(nic.recv(1024).decode())"
        );
        let output = from.command("env").args([PYTHON, "-c", &script]).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    for (hello, at_home) in [("hello 1", "welcome 0"), ("hello 2", "challenge 0")] {
        assert!(answer(&machine, hello).starts_with(at_home));
        assert!(answer(&hub, hello).starts_with("error a client on another machine needs TLS"));
    }
    let send = "send --dir machine-0 --host 0 --to 1 hello";
    live.test_dir.start_under(&hub.wrapper(), send).wait().exits(0);
}

#[test]
fn a_client_on_the_nics_machine_can_prove_the_token_without_tls() {
    Live::up(TWO_RACKS, "").run_python(
        r#"
nic = Client.of("machine-0", 1)
name, port = nic.address.rsplit(":", 1)
lines = socket.create_connection((name, int(port))).makefile("rw", buffering=1)
def ask(line):
    print(line, file=lines, flush=True)
    return lines.readline().split()
nonce = ask(f"hello 2@{nic.fabric_id} ours")[2]
ours, theirs = (hmac.digest(nic.token.encode(), f"{role} 1 ours {nonce}".encode(), "sha256").hex() for role in ("client", "nic"))
assert ask(f"proof {ours}") == ["welcome", "1", theirs]
assert ask("status k") == ["status", "k", "unknown"]
"#,
    );
}

#[test]
fn a_machine_that_takes_its_own_name_for_loopback_lists_the_address_that_others_reach() {
    let Some(hub) = Namespace::hub() else { return };
    let (machines, live) = ([1, 2].map(|it| hub.add_machine(it)), Live::new(&star(4), 2));
    let ups =
        ["127.0.1.1,192.0.2.2", "192.0.2.1,127.0.1.1"].into_iter().enumerate().map(|(it, all)| {
            let up =
                format!("live up scenario.toml --dir machine-{it} --machines {all} --machine {it}");
            live.test_dir
                .start_under(&machines[it].wrapper(), &format!("{up} --token {LONG_TOKEN}"))
        });
    Vec::from_iter(ups).into_iter().for_each(|up| _ = up.wait().exits(0));
    for dir in &live.dirs {
        let send = format!("send --dir {dir} --host 0 --to 1 hello");
        live.test_dir.start_under(&hub.wrapper(), &send).wait().exits(0);
    }
}
