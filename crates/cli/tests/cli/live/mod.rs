//! A live fabric, with real processes, signals and clients.

mod clients;
mod confirming;
mod disks;
mod encryption;
mod ending;
mod hardware;
mod healthy;
mod incast;
mod load;
mod machines;
mod own_files;
mod record;
mod starting;
mod unused;
mod upgrade;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use fabric_messaging::client::{Client, Nic, Receiver};
use fabric_messaging::protocol::{Outcome, Outgoing, Reply, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Running, TestDir, signal, wait_for};

/// Hosts 0 and 1 on leaf 4, hosts 2 and 3 on leaf 5, and spines 6 and 7.
const TWO_RACKS: &str = r#"schemes = ["pfc-only"]
[topology]
kind = "clos"
hosts_per_leaf = 2
leaves = 2
spines = 2
[switch]
queue_limit = "50kB"
"#;

/// The flag that gives the machines of a fabric their token.
const TOKEN: &str = "--token shared";

/// It is shut down however its test ends.
struct Live {
    test_dir: TestDir,
    /// One for each machine.
    dirs: Vec<String>,
}

impl Live {
    fn new(scenario: &str, machines: usize) -> Self {
        let dirs = (0..machines).map(|machine| format!("machine-{machine}")).collect();
        Self { test_dir: TestDir::with_scenario(scenario), dirs }
    }

    fn up(scenario: &str, options: &str) -> Self {
        let live = Self::new(scenario, 1);
        live.call(&format!("up scenario.toml {options}")).exits(0).prints("The fabric is up");
        live
    }

    fn call(&self, args: &str) -> crate::harness::Ended {
        self.test_dir.call(&format!("live {args} --dir machine-0"))
    }

    fn nodes(&self) -> Vec<Value> {
        let of_machine = |dir| {
            let json =
                self.test_dir.call(&format!("live status --json --dir {dir}")).exits(0).stdout;
            serde_json::from_str::<Value>(&json).unwrap()["nodes"].as_array().unwrap().clone()
        };
        self.dirs.iter().flat_map(of_machine).collect()
    }

    fn node(&self, id: u32) -> Value {
        self.nodes().into_iter().find(|node| node["id"] == id).unwrap()
    }

    fn address(&self, id: u32, which: &str) -> SocketAddr {
        self.node(id)[which].as_str().unwrap().parse().unwrap()
    }

    fn signal(&self, id: u32, which: Signal) {
        signal(self.node(id)["pid"].as_u64().unwrap() as u32, which);
    }

    fn kill(&self, id: u32) {
        self.signal(id, Signal::KILL);
        wait_for("its end", || (self.node(id)["state"] == "down").then_some(()));
    }

    /// Changes one of a dead node's files, and returns what it held.
    fn spoil(&self, id: u32, file: &str, change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let name = format!("machine-0/nodes/{id}/{file}");
        let intact = std::fs::read(self.test_dir.path(&name)).unwrap();
        let mut bytes = intact.clone();
        change(&mut bytes);
        self.test_dir.write(&name, bytes);
        intact
    }

    fn wait_for_neighbours(&self, id: u32, count: u32) {
        wait_for("its links", || (self.node(id)["neighbours_up"] == count).then_some(()));
    }

    fn wait_for_simulated_time(&self, micros: u64) {
        let has_passed = |node: &Value| node["fabric_time_ns"].as_u64().unwrap() > micros * 1000;
        wait_for("time to pass", || self.nodes().iter().all(has_passed).then_some(()));
    }

    /// Starts the command as a user whose home is the test's folder.
    fn start_at_home(&self, args: &str) -> Running {
        self.test_dir.start_under("env HOME=.", args)
    }

    /// A wrapper for a command, whose nodes then hold the syncs that the test's file `hold` names.
    fn holding_syncs(&self) -> String {
        let library = self.test_dir.compile_library("hold_syncs", include_str!("hold_syncs.c"));
        let hold = self.test_dir.path("hold");
        format!("env LD_PRELOAD={} HOLD_SYNCS={}", library.display(), hold.display())
    }

    fn token(&self) -> String {
        let listed = std::fs::read(self.test_dir.path("machine-0/fabric.json")).unwrap();
        serde_json::from_slice::<Value>(&listed).unwrap()["token"].as_str().unwrap().to_owned()
    }

    fn nic(&self, host: u32) -> Nic {
        let (address, token) = (self.address(host, "client"), Some(self.token()));
        Nic {
            address,
            token,
            fabric_id: None,
            host: Some(host),
            patience: Duration::from_secs(120),
        }
    }

    /// Hands messages with these numbers to `src`, and waits until it has accepted them.
    fn post(&self, (src, dst): (u32, u32), numbers: std::ops::Range<u64>) -> Client {
        let mut client = Client::connect(&self.nic(src)).unwrap();
        for number in numbers {
            let (key, payload) = (number.to_string(), payload(number).into());
            client.request(&Request::Send(Outgoing { key, dst, priority: 3, payload })).unwrap();
            while !matches!(client.reply().unwrap(), Reply::Accepted { .. }) {}
        }
        client
    }

    /// Checks that exactly these messages come next to `host`, and acknowledges them.
    fn expect(&self, host: u32, numbers: std::ops::Range<u64>) {
        let mut receiver = Receiver::new(self.nic(host), None);
        for number in numbers {
            let message = receiver.receive().unwrap();
            assert_eq!(message.key, number.to_string());
            assert!(message.payload == payload(number), "message {number} is damaged");
        }
        receiver.finish().unwrap();
    }

    /// Shuts it down, and has its record judged.
    fn down_and_check(&self) {
        self.call("down").exits(0);
        let verdict = self.test_dir.call("check machine-0/record").exits(3).stdout;
        assert_eq!(verdict.matches("): kept;").count(), 4, "{verdict}");
    }

    fn rows(&self, table: &str) -> Vec<String> {
        let text = self.test_dir.call(&format!("export machine-0/record {table}")).exits(0).stdout;
        text.lines().skip(1).map(str::to_owned).collect()
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        self.dirs.iter().for_each(|dir| _ = self.test_dir.call(&format!("live down --dir {dir}")));
    }
}

/// From none at all to many packets' worth.
fn payload(number: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(number);
    (0..[0, 1, 4096, 300_000, 20_000][number as usize % 5]).map(|_| random.u8(..)).collect()
}

#[test]
fn payloads_cross_and_the_sender_is_told() {
    let live = Live::up(TWO_RACKS, "");
    let mut client = live.post((0, 2), 0..5);
    live.expect(2, 0..5);
    let is_last =
        |reply| matches!(reply, Reply::Ended { sequence: 4, outcome: Outcome::Delivered, .. });
    while !is_last(client.reply().unwrap()) {}
    live.down_and_check();
    assert_eq!(live.rows("deliveries").len(), 5);
    assert_eq!(live.rows("faults"), [""; 0]);
}

#[test]
fn a_message_that_is_slow_but_moving_does_not_fail() {
    // Its 300 kB take 2.4 ms to cross.
    let live =
        Live::up(TWO_RACKS, "--pace 1ms --set topology.rate=1Gbps --set nic.give_up_after=2ms");
    let mut client = live.post((0, 2), 3..4);
    assert!(matches!(client.reply().unwrap(), Reply::Ended { outcome: Outcome::Delivered, .. }));
    live.expect(2, 3..4);
}

#[test]
fn payloads_survive_lost_and_reordered_packets_under_selective_repeat() {
    let sets =
        "--set nic.recovery=selective-repeat --set routing.balance=spray --set topology.loss=0.02";
    let live = Live::up(TWO_RACKS, sets);
    live.post((0, 2), 0..5);
    live.expect(2, 0..5);
}

#[test]
fn payloads_cross_switches_that_route_adaptively() {
    for balance in ["adaptive-flowlet", "adaptive-packet"] {
        let sets = format!("--set nic.recovery=selective-repeat --set routing.balance={balance}");
        let live = Live::up(TWO_RACKS, &sets);
        live.post((0, 2), 0..5);
        live.expect(2, 0..5);
    }
}

#[test]
fn every_scheme_carries_payloads_across_a_restart() {
    for scheme in TestDir::new().schemes() {
        let live = Live::up(TWO_RACKS, &format!("--scheme {scheme} --pace 1ms"));
        for (round, victim) in (0..).zip([2, 0]) {
            live.post((0, 2), round * 5..round * 5 + 5);
            live.call(&format!("restart {victim}")).exits(0);
        }
        live.expect(2, 0..10);
    }
}

#[test]
fn a_rack_that_comes_back_far_behind_catches_up_with_the_fabrics_time() {
    let live = Live::up(TWO_RACKS, "");
    let clock = |id| live.node(id)["fabric_time_ns"].as_u64().unwrap();
    live.wait_for_simulated_time(10);
    live.kill(5);
    wait_for("the others to run ahead", || (clock(0) > clock(2) + 1_200_000).then_some(()));
    // The leaf finds its hosts first, and starts from their time.
    [6, 7].into_iter().for_each(|spine| live.signal(spine, Signal::STOP));
    live.call("restart 5").exits(0);
    [6, 7].into_iter().for_each(|spine| live.signal(spine, Signal::CONT));
    live.post((2, 0), 0..5);
    live.expect(0, 0..5);
    live.down_and_check();
}

#[test]
fn the_scenarios_load_runs_exactly_as_in_a_measuring_run() {
    let load = "[[reads]]\nservers = 3\nclients = 1\nwithin = \"1us\"\nbytes = \"200kB\"\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "");
    live.wait_for_simulated_time(150);
    live.down_and_check();
    live.test_dir.call("run scenario.toml --out out").exits(0);
    for table in ["messages", "pauses"] {
        let measured = live.test_dir.run_folder("out", "pfc-only", 1).export(table);
        assert!(measured.lines().count() > 1, "there are no {table}");
        assert_eq!(live.rows(table), measured.lines().skip(1).collect::<Vec<_>>());
    }
}

/// The two directions of a host's link have different lookaheads, and PFC frames overtake packets.
const UNEVEN_LATENCIES: &str = "--set switch.latency=2us --set nic.send_latency=3us \
                                --set nic.receive_latency=100ns --set topology.length=3m";

#[test]
fn with_latencies_the_load_runs_exactly_as_in_a_measuring_run_and_a_switch_can_rejoin() {
    let load = "[[reads]]\nservers = 3\nclients = 1\nwithin = \"1us\"\nbytes = \"200kB\"\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), &format!("{UNEVEN_LATENCIES} --pace 200us"));
    live.wait_for_simulated_time(150);
    live.call("restart 4").exits(0);
    live.post((0, 2), 0..5);
    live.expect(2, 0..5);
    live.down_and_check();

    live.test_dir.call(&format!("run scenario.toml {UNEVEN_LATENCIES} --out out")).exits(0);
    let measured = live.test_dir.run_folder("out", "pfc-only", 1).export("messages");
    let (measured, recorded) = (Vec::from_iter(measured.lines().skip(1)), live.rows("messages"));
    assert_eq!(recorded[..measured.len()], measured);
}

#[test]
fn traffic_goes_round_a_killed_switch_which_can_rejoin() {
    let live = Live::up(TWO_RACKS, "");
    live.post((0, 2), 0..5);
    live.kill(6);
    live.expect(2, 0..5);
    live.call("restart 6").exits(0).prints("2/2");
    live.kill(7);
    live.post((0, 2), 5..10);
    live.expect(2, 5..10);
    live.down_and_check();
    assert!(live.rows("faults").iter().any(|row| row.contains(",link_down,4,6,")));
}

#[test]
fn a_stopped_switch_is_cut_off_and_returns_when_woken() {
    let live = Live::up(TWO_RACKS, "");
    live.post((0, 2), 0..5);
    live.signal(5, Signal::STOP);
    live.wait_for_neighbours(6, 1);
    live.post((0, 1), 5..10);
    live.expect(1, 5..10);
    assert_eq!(live.node(5)["state"], "stopped");
    live.signal(5, Signal::CONT);
    live.expect(2, 0..5);
    live.down_and_check();
}

#[test]
fn messages_arrive_once_and_in_order_while_both_nics_restart() {
    let live = Live::up(TWO_RACKS, "");
    for (round, victim) in (0..).zip([2, 0, 2, 5]) {
        live.post((0, 2), round * 5..round * 5 + 5);
        live.call(&format!("restart {victim}")).exits(0);
    }
    live.expect(2, 0..20);
    live.down_and_check();
}

#[test]
fn what_a_nic_committed_just_before_it_died_is_recorded_at_its_true_time() {
    let live = Live::up(TWO_RACKS, "");
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);
    live.kill(0);
    // As if it had died before it wrote down how far its clock had got.
    for file in ["diary", "pulse"] {
        std::fs::remove_file(live.test_dir.path(&format!("machine-0/nodes/0/{file}"))).unwrap();
    }
    live.call("restart 0").exits(0);
    live.down_and_check();
}

#[test]
fn what_a_nic_does_again_after_losing_its_last_commit_is_recorded_once() {
    let live = Live::up(TWO_RACKS, "");
    let send = || {
        let mut client = live.post((0, 2), 0..1);
        while !matches!(client.reply().unwrap(), Reply::Ended { .. }) {}
    };
    send();
    let backups = live.backups(0);
    [0, 4].iter().chain(&backups).for_each(|&id| live.kill(id));
    // As if neither the leaf nor any backup had yet heard of the commit that ended the message.
    live.spoil(4, "marks", Vec::clear);
    live.test_dir.write("machine-0/locks/0.leaves", "");
    live.spoil(0, "journal", |journal| *journal.last_mut().unwrap() ^= 1);
    let journal = std::fs::read(live.disk(0).join("journal")).unwrap();
    for backup in backups {
        live.test_dir.write(&format!("machine-0/nodes/{backup}/backup-0"), journal.clone());
    }
    live.call("down").exits(0);
    live.test_dir.call("check machine-0/record").exits(3).prints("0 failed, 1 unfinished");
    live.call("up scenario.toml").exits(0);
    send();
    live.down_and_check();
    live.test_dir.call("check machine-0/record").exits(3).prints("0 failed, 0 unfinished");
    assert_eq!((live.rows("messages").len(), live.rows("deliveries").len()), (1, 1));
}

#[test]
fn a_restarted_nic_has_none_of_the_scenarios_load_delivered_twice() {
    let load = "[[background]]\nhosts = 4\nbytes = \"50kB\"\nload = 0.5\nduration = \"400us\"\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "");
    for (micros, victim) in [(50, 0), (100, 2), (150, 0)] {
        live.wait_for_simulated_time(micros);
        live.call(&format!("restart {victim}")).exits(0);
    }
    live.wait_for_simulated_time(1000);
    live.down_and_check();
}

#[test]
fn a_leaf_with_a_corrupt_lsn_says_so_and_does_not_blame_its_host() {
    let live = Live::up(TWO_RACKS, "");
    live.post((0, 2), 0..1);
    live.kill(4);
    live.spoil(4, "marks", |lsns| lsns[4] ^= 0x20);
    live.call("restart 4").exits(0);
    assert!(live.node(4)["error"].as_str().unwrap().contains("host 0 was corrupt"));
    live.post((0, 2), 1..2);
    live.expect(2, 0..2);
}

#[test]
fn a_node_does_not_believe_a_corrupt_clock() {
    let live = Live::up(TWO_RACKS, "");
    live.wait_for_simulated_time(10);
    live.kill(6);
    let last = live.node(6)["fabric_time_ns"].as_u64().unwrap();
    live.spoil(6, "pulse", |report| {
        let digits = report.windows(6).position(|it| it == br#""now":"#).unwrap() + 6;
        report[digits] = if report[digits] == b'9' { b'8' } else { b'9' };
    });
    assert!([0, last].contains(&live.node(6)["fabric_time_ns"].as_u64().unwrap()));
    live.call("restart 6").exits(0).prints("2/2");
}

#[test]
fn a_corrupt_event_log_is_refused_by_its_node_and_by_the_record() {
    // Clients' messages are not in the event log, so the rows must come from the scenario's load.
    let load = "[[background]]\nhosts = 4\nbytes = \"50kB\"\nload = 0.5\nduration = \"40us\"\n";
    let live = Live::up(&format!("{TWO_RACKS}{load}"), "");
    live.wait_for_simulated_time(300);
    live.kill(2);
    let intact = live.spoil(2, "diary", |event_log| event_log[30] ^= 1);
    live.call("restart 2").exits(3).complains("diary is corrupt at byte");
    live.call("down").exits(3).complains("diary is corrupt at byte");

    live.spoil(2, "diary", |event_log| *event_log = intact);
    live.down_and_check();
    live.test_dir.call("run scenario.toml --out out").exits(0);
    let measured = live.test_dir.run_folder("out", "pfc-only", 1).export("deliveries");
    let mut lines = measured.lines();
    let column = lines.next().unwrap().split(',').position(|name| name == "host").unwrap();
    let rows = Vec::from_iter(lines);
    assert!(rows.iter().any(|row| row.split(',').nth(column) == Some("2")), "{rows:?}");
    assert_eq!(live.rows("deliveries"), rows);
}

#[test]
fn up_revives_a_fabric_whose_processes_have_all_died() {
    let live = Live::up(TWO_RACKS, "");
    live.post((0, 2), 0..5);
    (0..8).for_each(|id| live.signal(id, Signal::KILL));
    wait_for("the end", || live.nodes().iter().all(|it| it["state"] == "down").then_some(()));
    live.call("up scenario.toml --scale 2").exits(2).complains("a different fabric");
    live.call("up scenario.toml").exits(0);
    live.expect(2, 0..5);
    live.down_and_check();
}

#[test]
fn down_ends_even_stopped_processes() {
    let live = Live::up(TWO_RACKS, "--scale 10");
    let links: Vec<_> = (0..8).map(|id| live.address(id, "link")).collect();
    live.signal(4, Signal::STOP);
    live.call("down").exits(0);
    assert!(live.nodes().iter().all(|node| node["state"] == "down"));
    assert!(links.iter().all(|link| link.ip().is_loopback()));
}

#[test]
fn garbage_closes_its_own_connection_and_nothing_else() {
    let live = Live::up(TWO_RACKS, "");
    let noise: Vec<u8> = (0..100_000).map(|_| fastrand::u8(..)).collect();
    // A hello from host 0, and then a request to join with a proof of zeros.
    let impostor = [&[18, 0, 0, 0][..], &[0; 18], &[34, 0, 0, 0, 2], &[0; 33]].concat();
    for id in [0, 4, 6] {
        for garbage in [&noise[..], &[0xff; 4], &[1, 0, 0, 0, 99], &impostor, &[]] {
            let mut socket = TcpStream::connect(live.address(id, "link")).unwrap();
            // It may hang up before all is written, and resets if it has not read it all.
            _ = socket.write_all(garbage);
            _ = socket.read_to_end(&mut Vec::new());
        }
    }
    live.post((0, 2), 0..5);
    live.expect(2, 0..5);
    live.down_and_check();
    assert_eq!(live.rows("faults"), [""; 0]);
}

#[test]
fn a_switch_that_forgot_the_time_does_not_record_outages_that_never_were() {
    let live = Live::up(&TWO_RACKS.replace("spines = 2", "spines = 8"), "");
    live.wait_for_simulated_time(50);
    for leaf in [4, 5] {
        live.kill(leaf);
        std::fs::remove_dir_all(live.test_dir.path(&format!("machine-0/nodes/{leaf}"))).unwrap();
        live.call(&format!("restart {leaf}")).exits(0);
    }
    live.down_and_check();
    for outage in live.rows("faults") {
        let from_ns: u64 = outage.split(',').next().unwrap().parse().unwrap();
        assert!(from_ns > 50_000, "{outage} would excuse drops from before the first kill");
    }
}

#[test]
fn an_unauthenticated_caller_gets_no_answer_to_test_guesses_at_the_token_on() {
    let live = Live::up(TWO_RACKS, "--token secret");
    // A hello from host 0, with a nonce and a proof of zeros.
    let hello = [&[50, 0, 0, 0][..], &[0; 50]].concat();
    // The same as a question for the fabric's id.
    let question = [&[50, 0, 0, 0, 12][..], &[0; 49]].concat();
    for opening in [hello, question] {
        let mut socket = TcpStream::connect(live.address(4, "link")).unwrap();
        socket.write_all(&opening).unwrap();
        let mut answer = Vec::new();
        _ = socket.read_to_end(&mut answer);
        assert_eq!(answer, [0u8; 0]);
    }
}

#[test]
fn an_overheard_hello_does_not_let_an_eavesdropper_join() {
    let live = Live::up(TWO_RACKS, "--token secret");
    live.kill(4);
    let mut hello = [0; 54];
    let eavesdropper = wait_for("its port", || TcpListener::bind(live.address(4, "link")).ok());
    eavesdropper.accept().unwrap().0.read_exact(&mut hello).unwrap();
    drop(eavesdropper);
    live.call("restart 4").exits(0);

    let (mut socket, mut answer) = (TcpStream::connect(live.address(4, "link")).unwrap(), vec![]);
    socket.write_all(&hello).unwrap();
    socket.read_exact(&mut [0; 54]).expect("it is challenged");
    // A request to join, with a proof of zeros.
    socket.write_all(&[&[34, 0, 0, 0, 2][..], &[0; 33]].concat()).unwrap();
    _ = socket.read_to_end(&mut answer);
    assert_eq!(answer, [0u8; 0]);
}

#[test]
fn machines_join_only_if_they_know_the_same_token() {
    let live = Live::new(TWO_RACKS, 2);
    let [here, there] = [(); 2].map(|()| fabric_cluster::local::own_loopback());
    let up = |machine: usize, rest: &str| {
        let spread = format!("--machines {here},{there} --machine {machine} --base-port 20000");
        live.test_dir
            .start(&format!("live up scenario.toml --dir machine-{machine} {spread} {rest}"))
    };
    let first = up(0, "--token right");
    up(1, "--token wrong --wait 2s").wait().exits(3).complains("still lack links");
    live.test_dir.call("live down --dir machine-1").exits(0);
    std::fs::remove_dir_all(live.test_dir.path("machine-1")).unwrap();
    up(1, "--token right").wait().exits(0);
    first.wait().exits(0);
    live.post((0, 2), 0..5);
    live.expect(2, 0..5);
}

#[test]
fn it_listens_beyond_loopback_only_with_a_token() {
    let live = Live::new(TWO_RACKS, 1);
    for token in ["", "--token guessable"] {
        let up = live.call(&format!("up --machines 192.0.2.1,192.0.2.2 --machine 0 {token}"));
        up.exits(2).complains("a token of 16 characters");
    }
}

#[test]
fn a_fabric_on_loopback_draws_a_token_that_only_its_folder_gives() {
    let (live, other) = (Live::up(TWO_RACKS, ""), Live::up(TWO_RACKS, ""));
    assert_ne!(live.token(), other.token());
    let send = format!("send --to-nic {} --to 2 hello", live.address(0, "client"));
    live.test_dir.call(&send).exits(2).complains("the token is missing or wrong");
    live.test_dir.call(&format!("{send} --token {}", live.token())).exits(0);
    live.call("up scenario.toml").exits(0);
    live.test_dir.call("send --dir machine-0 --host 0 --to 2 hello").exits(0);
    assert_eq!(live.python_client("machine-0:0 send 3 hello"), (0, "delivered\n".into()));
    assert_eq!(live.python_client("machine-0:host-3 recv 1"), (0, "from 0: hello\n".into()));
}

#[test]
fn several_machines_on_loopback_share_a_token_that_only_their_user_can_read() {
    let live = Live::new(TWO_RACKS, 2);
    let [here, there] = [(); 2].map(|()| fabric_cluster::local::own_loopback());
    let up = |machine: usize| {
        let spread = format!("--machines {here},{there} --machine {machine} --base-port 20000");
        live.start_at_home(&format!("live up scenario.toml --dir machine-{machine} {spread}"))
    };
    std::fs::write(live.test_dir.path(".fabric-bench"), "in the way").unwrap();
    up(0).wait().exits(2).complains("set FABRIC_BENCH_TOKEN");
    std::fs::remove_file(live.test_dir.path(".fabric-bench")).unwrap();

    [0, 1].map(up).into_iter().for_each(|up| _ = up.wait().exits(0));
    let kept = live.test_dir.path(".fabric-bench/loopback-token");
    assert_eq!(kept.metadata().unwrap().permissions().mode() & 0o077, 0);
    let send = format!("send --to-nic {} --to 2 hello", live.address(0, "client"));
    live.test_dir.call(&send).exits(2).complains("the token is missing or wrong");

    let other = format!("--dir other --machines {here},{there} --machine 0 --base-port 21000");
    live.start_at_home(&format!("live up scenario.toml {other} --wait 0s")).wait().exits(3);
    live.test_dir.call("live down --dir other").exits(0);
    let listed = std::fs::read_to_string(live.test_dir.path("other/fabric.json")).unwrap();
    assert!(!listed.contains(&live.token()), "another fabric has the same token");

    // Each folder has its own copy of the token.
    std::fs::remove_file(kept).unwrap();
    live.test_dir.call("live down --dir machine-1").exits(0);
    up(1).wait().exits(0);
    live.post((0, 2), 0..5);
    live.expect(2, 0..5);
}
