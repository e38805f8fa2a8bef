//! The client protocol, spoken to real endpoints over real sockets.

mod abuse;
mod harness;
mod old_disks;
mod promises;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use fabric_messaging::client::Nic;
use harness::{TOKEN, Testbed};

/// Only a hang takes this long, however slow the machine.
const PATIENCE: Duration = Duration::from_secs(120);

fn nic(testbed: &Testbed, id: u32) -> Nic {
    Nic {
        address: testbed.address(id),
        token: Some(TOKEN.to_owned()),
        fabric_id: None,
        host: Some(id),
        patience: PATIENCE,
    }
}

#[track_caller]
fn wait_until(mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// A client that types the protocol by hand.
struct RawClient(BufReader<TcpStream>);

impl RawClient {
    fn connect(testbed: &Testbed, id: u32) -> Self {
        let socket = TcpStream::connect(testbed.address(id)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(socket))
    }

    fn greet(testbed: &Testbed, id: u32) -> Self {
        let mut client = Self::connect(testbed, id);
        client.says(format!("hello 1 {TOKEN}\n")).hears(&format!("welcome {id}\n"));
        client
    }

    /// The NIC may hang up before it has heard all.
    fn says(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        _ = self.0.get_ref().write_all(text.as_ref());
        self
    }

    /// Empty once the connection has ended.
    fn line(&mut self) -> String {
        let mut line = String::new();
        if let Err(error) = self.0.read_line(&mut line) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
        line
    }

    #[track_caller]
    fn hears(&mut self, lines: &str) -> &mut Self {
        assert_eq!(lines.lines().map(|_| self.line()).collect::<String>(), lines);
        self
    }

    #[track_caller]
    fn is_disconnected(&mut self, reason: &str) {
        let line = self.line();
        assert!(line.starts_with("error ") && line.contains(reason), "no `{reason}` in `{line}`");
        assert_eq!(self.line(), "");
    }

    #[track_caller]
    fn delivers(&mut self, key: &str, dst: u32, sequence: u64) -> &mut Self {
        self.says(format!("send {key} {dst} 3 3\nhi\n"));
        self.hears(&format!("accepted {key} {sequence}\ndelivered {key} {sequence}\n"))
    }
}
