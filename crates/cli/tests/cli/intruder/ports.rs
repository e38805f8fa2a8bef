//! Everything that can listen is started on one machine. The kernel says which ports that opens.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use fabric_cluster::ClusterFile;

use super::Finally;
use crate::harness::{INCAST, TestDir, names_in, wait_for};
use crate::namespace::Namespace;
use crate::python::PYTHON;

const ENDLESS: &str = "run scenario.toml --scheme hpcc --set reads.bytes=1TB";
const THERE: &str = "--cluster c/cluster.toml";
/// Two hosts and a switch.
const PAIR: &str = "[topology]\nkind = \"star\"\nhosts = 2\n";
const REFUSALS: [&str; 4] = ["HTTP/1.0 401", "HTTP/1.0 400", "HTTP/1.1 400", "error "];

/// The rows of `docs/security.md`, and how many of each row's ports answer to the token alone.
const PORTS: [(&str, usize, usize); 6] = [
    ("serve", 1, 1),
    ("a server's API", 1, 1),
    ("its etcd", 2, 0),
    ("the host of a split run", 1, 0),
    ("live nodes, for neighbours", 3, 0),
    ("live NICs, for clients", 2, 2),
];

/// Every TCP or UDP socket that is open to callers.
fn listening(machine: &Namespace) -> BTreeSet<String> {
    let listed = machine.command("ss --no-header --listening --numeric --tcp --udp").output();
    let listed = String::from_utf8(listed.unwrap().stdout).unwrap();
    listed.lines().map(|line| line.split_whitespace().nth(4).unwrap().to_owned()).collect()
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("127.")
}

/// Each answer that is more than a refusal, with its port.
fn let_in(from: &Namespace, tokens: &str, ports: &BTreeSet<String>) -> Vec<(String, String)> {
    let mut probe = from.command("env");
    probe.args([PYTHON, "-c", include_str!("probe_ports.py"), tokens]);
    let heard = probe.args(ports.iter().map(|it| it.replace("0.0.0.0", "192.0.2.1"))).output();
    let heard = heard.unwrap();
    assert!(heard.status.success(), "{}", String::from_utf8_lossy(&heard.stderr));
    let heard = String::from_utf8(heard.stdout).unwrap();
    let answers = heard.lines().map(|line| line.split_once(' ').unwrap());
    let answers = answers.filter(|(_, answer)| !REFUSALS.iter().any(|it| answer.starts_with(it)));
    answers.map(|(port, answer)| (port.to_owned(), answer.to_owned())).collect()
}

fn assert_is_kept_secret(test_dir: &TestDir, token: &str) {
    let has_token = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(token);
    for (path, contents) in test_dir.contents() {
        if let Some(metadata) = contents.filter(|it| has_token(it)).and(path.metadata().ok()) {
            assert_eq!(metadata.permissions().mode() & 0o077, 0, "{}", path.display());
        }
    }
    for process in names_in("/proc".as_ref()) {
        assert!(!has_token(&fs::read(format!("/proc/{process}/cmdline")).unwrap_or_default()));
    }
}

#[test]
fn no_port_answers_another_machine_without_the_token() {
    let Some(hub) = Namespace::hub() else { return };
    let (machine, test_dir) = (hub.add_machine(1), TestDir::with_scenario(INCAST));
    test_dir.write("pair.toml", PAIR);
    test_dir.call("cluster setup --servers 192.0.2.1 --dir c").exits(0);
    let token = ClusterFile::read(&test_dir.path("c/cluster.toml")).unwrap().token;
    let start = |args: &str| test_dir.start_under(&machine.wrapper(), args);
    let worker = format!("cluster worker --threads 1 --scratch c {THERE}");
    let _daemons = [
        start(&format!("serve . --listen 0.0.0.0:7480 {THERE}")),
        start("cluster server c/server-1.toml --dir c/1"),
        start(&worker),
        start(&worker),
        start(&format!("{ENDLESS} --out busy {THERE}")),
    ];
    let _live = Finally(&test_dir, machine.wrapper(), "live down");
    let with_token = format!("{} env FABRIC_BENCH_TOKEN={token}", machine.wrapper());
    test_dir
        .start_under(&with_token, "live up pair.toml --machines 192.0.2.1 --machine 0")
        .wait()
        .exits(0);
    wait_for("two workers, of which one is busy", || {
        let status = start(&format!("cluster status --json {THERE}")).wait().stdout;
        let status: fabric_cluster::api::ClusterStatus = serde_json::from_str(&status).ok()?;
        (status.workers.len() == 2 && status.running == 1).then_some(())
    });
    // Its host listens for as long as it waits for the busy worker.
    let _split = start(&format!("{ENDLESS} --seed 2 --processes 2 --out split {THERE}"));
    let count = PORTS.iter().map(|(_, count, _)| count).sum();
    let ports = wait_for("every port", || Some(listening(&machine)).filter(|it| it.len() >= count));
    assert_eq!(ports.len(), count, "a new port needs a row in docs/security.md: {ports:?}");

    assert_is_kept_secret(&test_dir, &token);
    let guesses = format!(",{},{token}0", &token[..token.len() - 1]);
    assert_eq!(let_in(&hub, &guesses, &ports), []);
    let opened = BTreeSet::from_iter(let_in(&hub, &token, &ports).into_iter().map(|it| it.0));
    assert_eq!(opened.len(), PORTS.iter().map(|(_, _, open)| open).sum::<usize>(), "{opened:?}");
}

#[test]
fn by_default_nothing_listens_off_loopback_and_only_a_live_fabric_needs_no_token() {
    let Some(hub) = Namespace::hub() else { return };
    let (machine, test_dir) = (hub.add_machine(1), TestDir::with_scenario(INCAST));
    test_dir.write("pair.toml", PAIR);
    let start = |args: &str| test_dir.start_under(&machine.wrapper(), args);
    let _ends = ["cluster down", "live down"].map(|it| Finally(&test_dir, machine.wrapper(), it));
    let serve = start("serve .");
    let _run = start(&format!("{ENDLESS} --processes 2 --out o"));
    start("cluster up --local --servers 1 --workers 1 --threads 1").wait().exits(0);
    wait_for("serve", || serve.printed().contains("Open").then_some(()));
    let sockets = test_dir.run_folder("o", "hpcc", 1).path("processes");
    let sockets = wait_for("the run's processes", || sockets.metadata().ok());

    assert_eq!(sockets.permissions().mode() & 0o077, 0);
    assert_eq!(listening(&machine).len(), 4);
    assert_eq!(let_in(&machine, "guess", &listening(&machine)), []);

    start("live up pair.toml").wait().exits(0);
    assert_eq!(listening(&machine).iter().find(|port| !is_loopback(port)), None);
}
