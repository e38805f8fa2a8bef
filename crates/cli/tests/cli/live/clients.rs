//! Who is let in: tokens, other users of the machine, and `examples/client.py`.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use fabric_messaging::limits::TOKEN_BYTES;
use serde_json::{Value, json};

use super::{Live, TWO_RACKS};
use crate::harness::wait_for;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

impl Live {
    /// Runs `command` in the test's folder, and returns its exit code and all that it printed.
    fn output_of(&self, command: &mut Command) -> (i32, String) {
        let output = command.current_dir(self.test_dir.path("")).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    pub(super) fn python_client(&self, args: &str) -> (i32, String) {
        let client = format!("{EXAMPLES}/client.py");
        self.output_of(Command::new("python3").arg(client).args(args.split(' ')))
    }

    /// Runs a Python `program` that has imported the client, and that must end well.
    pub(super) fn run_python(&self, program: &str) {
        let mut python = Command::new("python3");
        python.args(["-B", "-c", &format!("from client import *\n{program}")]);
        assert_eq!(self.output_of(python.env("PYTHONPATH", EXAMPLES)), (0, String::new()));
    }

    fn call_with_token(&self, token: &str, args: &str) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_fabric-bench"));
        self.output_of(command.args(args.split(' ')).env("FABRIC_BENCH_TOKEN", token))
    }

    /// Checks that no other user can enter the folder of any node.
    pub(super) fn assert_private(&self) {
        let nodes = self.test_dir.path("machine-0/nodes");
        for dir in fs::read_dir(&nodes).unwrap().map(|it| it.unwrap().path()).chain([nodes]) {
            assert_eq!(dir.metadata().unwrap().permissions().mode() & 0o077, 0, "{dir:?}");
        }
    }
}

#[test]
fn no_other_user_can_enter_a_nodes_folder_even_if_it_was_put_there_open() {
    let live = Live::up(TWO_RACKS, "");
    live.assert_private();
    live.kill(2);
    fs::set_permissions(live.disk(2), fs::Permissions::from_mode(0o755)).unwrap();
    live.call("restart 2").exits(0);
    live.assert_private();
}

#[test]
fn a_token_is_either_refused_at_the_start_or_lets_clients_in() {
    const UP: &str = "live up scenario.toml --dir machine-0";
    for token in ["secret \r\n", &"x".repeat(TOKEN_BYTES)] {
        let live = Live::new(TWO_RACKS, 1);
        for unfit in [" ", "two\nlines", &"x".repeat(TOKEN_BYTES + 1)] {
            assert_eq!(live.call_with_token(unfit, UP).0, 2);
        }
        assert_eq!(live.call_with_token(token, UP).0, 0);
        assert_eq!(live.call_with_token(token, "live up --dir machine-0").0, 0);
        let send = format!("send --to-nic {} --to 2 hello", live.address(0, "client"));
        assert_eq!(live.call_with_token(token, &send).0, 0);
        let send = "send --dir machine-0 --host 0 --to 2 hello";
        assert_eq!(live.call_with_token("that of a cluster", send).0, 0);
        assert_eq!(live.call_with_token("that of a cluster", UP).0, 0);
        live.call("up --token other").exits(2).complains("has another token");
    }
}

#[test]
fn the_python_client_sends_all_the_bytes_of_any_buffer_and_nothing_of_a_bad_request() {
    Live::up(TWO_RACKS, "").run_python(
        r#"
import array
numbers = array.array("d", [1, 2, 3, 4])
view = memoryview(numbers)
payloads = [numbers, view, view[::2], view.cast("B").cast("B", (4, 8)), bytearray(b"x"), b""]
sender = Client.of("machine-0", 0)
for bad in [dict(payload="text"), dict(payload=5), dict(payload=b"", key="k 2 3 0\nsend j")]:
    try:
        print(sender.send(2, **bad))
    except (TypeError, Refused):
        pass
assert all(sender.send(2, payload) == "delivered" for payload in payloads)
arrived = [message.payload for message in Client.of("machine-0", 2).receive(len(payloads))]
assert arrived == [bytes(payload) for payload in payloads], arrived
"#,
    );
}

#[test]
fn neither_client_takes_a_message_from_another_fabric_or_host_than_its_folder_names() {
    let live = Live::up(TWO_RACKS, "");
    live.post((0, 2), 0..1);
    let listed = fs::read(live.test_dir.path("machine-0/fabric.json")).unwrap();
    for (key, value, host, complaint) in [
        ("/id", json!("1".repeat(32)), 2, "another fabric"),
        ("/nodes/3/client", json!(live.address(2, "client")), 3, "serves host 2"),
    ] {
        let mut stale: Value = serde_json::from_slice(&listed).unwrap();
        *stale.pointer_mut(key).unwrap() = value;
        fs::create_dir_all(live.test_dir.path("stale")).unwrap();
        live.test_dir.write("stale/fabric.json", stale.to_string());
        let recv = format!("recv --dir stale --host {host} --count 1");
        live.test_dir.call(&recv).exits(2).complains(complaint);
        let (code, printed) = live.python_client(&format!("stale:{host} recv 1"));
        assert!(code == 2 && printed.contains(complaint), "{printed}");
    }
    let (code, printed) = live.python_client("./mistyped:2 recv 1");
    assert!(code == 2 && printed.contains("mistyped/fabric.json does not exist"), "{printed}");
    live.run_python(
        r#"
with open("machine-0/fabric.json") as file, open("stale/fabric.json", "w") as stale:
    json.dump({**json.load(file), "id": None}, stale)
try:
    print(next(Client.of("stale", 2, patience=0).receive(1)))
except TimeoutError:
    pass
"#,
    );
    live.expect(2, 0..1);
}

#[test]
fn whoever_listens_on_the_port_of_a_dead_nic_gets_no_token_and_no_payload_and_is_not_believed() {
    let live = Live::up(TWO_RACKS, "");
    live.kill(0);
    let listener = wait_for("its port", || TcpListener::bind(live.address(0, "client")).ok());
    let impostor = std::thread::spawn(move || {
        let mut heard = Vec::new();
        for mut socket in listener.incoming().take(2).map(Result::unwrap) {
            socket.write_all(b"challenge 0 00\nwelcome 0 00\ndelivered k 0\n").unwrap();
            _ = socket.read_to_end(&mut heard);
        }
        String::from_utf8(heard).unwrap()
    });
    let send = live.test_dir.call("send --dir machine-0 --host 0 --to 2 --key k secret");
    send.exits(2).complains("cannot prove");
    let (code, printed) = live.python_client("machine-0:0 send 2 secret");
    assert!(code == 2 && printed.contains("cannot prove"), "{printed}");
    let heard = impostor.join().unwrap();
    assert!(!heard.contains(&live.token()) && !heard.contains("secret"), "{heard}");

    // What it has heard does not let it in either.
    live.call("restart 0").exits(0);
    let (mut socket, mut answer) = (TcpStream::connect(live.address(0, "client")).unwrap(), vec![]);
    socket.write_all(heard.as_bytes()).unwrap();
    _ = socket.read_to_end(&mut answer);
    assert!(answer.ends_with(b"error the token is missing or wrong\n"));
}

#[test]
fn the_python_client_frees_no_message_if_it_has_no_standard_output() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    let script = format!("exec python3 {EXAMPLES}/client.py machine-0:2 recv 1 >&-");
    assert_eq!(live.output_of(Command::new("sh").args(["-c", &script])).0, 2);
    live.expect_unread(2, 0..1);
}
