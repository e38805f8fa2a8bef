//! Networks and disks of a test's own, which need no root.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use crate::harness::{TestDir, say_skipped, wait_for};

/// Lasts as long as the process in it, which ends when this one does.
pub struct Namespace {
    holder: Child,
    /// How `nsenter` gets in.
    flags: &'static str,
}

impl Namespace {
    /// A bridge at 192.0.2.100. Without one the test is to be skipped, and this has said so.
    pub fn hub() -> Option<Self> {
        let hub = Self::new(command("unshare --map-root-user --net cat"), "--net")?;
        hub.ip("link add hub up type bridge");
        hub.ip("address add 192.0.2.100/24 dev hub");
        Some(hub)
    }

    /// One in which the test folder `disk` is a disk of this `size`. It may be skipped likewise.
    pub fn with_disk(test_dir: &TestDir, size: &str) -> Option<Self> {
        fs::create_dir(test_dir.path("disk")).unwrap();
        let mut unshare = command("unshare --map-root-user --mount sh -c");
        unshare.arg(format!("mount -t tmpfs -o size={size} tmpfs disk && exec cat"));
        unshare.current_dir(test_dir.path(""));
        Self::new(unshare, "--mount --wd")
    }

    fn new(mut holder: Command, flags: &'static str) -> Option<Self> {
        let mut holder = holder.stdin(Stdio::piped()).spawn().expect("the test needs util-linux");
        let name = format!("/proc/{}/comm", holder.id());
        let is_inside = wait_for("a namespace", || match holder.try_wait().unwrap() {
            Some(_) => Some(false),
            None => (fs::read_to_string(&name).ok()? == "cat\n").then_some(true),
        });
        if !is_inside {
            say_skipped("this user may not make namespaces");
        }
        is_inside.then_some(Self { holder, flags })
    }

    /// Goes before a command that is to run inside.
    pub fn wrapper(&self) -> String {
        let (holder, flags) = (self.holder.id(), self.flags);
        format!("nsenter --target {holder} --user {flags} --preserve-credentials")
    }

    /// A command inside. `line` is split at spaces.
    pub fn command(&self, line: &str) -> Command {
        command(&format!("{} {line}", self.wrapper()))
    }

    /// Where the test finds what is on the disk.
    pub fn on_disk(&self, name: &str) -> PathBuf {
        format!("/proc/{}/cwd/disk/{name}", self.holder.id()).into()
    }

    pub fn ip(&self, args: &str) {
        let status = self.command(&format!("ip {args}")).status().unwrap();
        assert!(status.success(), "ip {args} failed; the test needs iproute2");
    }

    /// A machine at 192.0.2.`host`, on the cable `to<host>` from this one's bridge.
    pub fn add_machine(&self, host: usize) -> Self {
        let machine = Self::new(self.command("unshare --net cat"), "--net").unwrap();
        let inside = machine.holder.id();
        self.ip(&format!("link add to{host} type veth peer name eth netns {inside}"));
        self.ip(&format!("link set to{host} master hub up"));
        machine.ip(&format!("address add 192.0.2.{host}/24 dev eth"));
        machine.ip("link set eth up");
        machine.ip("link set lo up");
        machine
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        _ = self.holder.wait();
    }
}

fn command(line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words);
    command
}
