//! Replacing the program under a cluster that has work to do.

use std::io::{Read, Write};
use std::net::TcpStream;

use fabric_cluster::api::GetStatus;
use fabric_cluster::{ClusterFile, State};
use fabric_study::BUILD;

use super::servers::kill;
use super::workers::make_a_program_without;
use super::{Cluster, SERVERS, THERE};
use crate::harness::{Running, wait_for};

pub(super) const WORKER: &str = "cluster worker --threads 1 --scratch c";

impl Cluster {
    /// Replaces the servers, one at a time, with a program in which `identity` is all zeros.
    pub(super) fn upgrade_servers(&self, identity: &str) -> [Running; 3] {
        make_a_program_without(self, identity);
        let servers = SERVERS.map(|name| {
            wait_for("a quorum", || self.remote.call(&GetStatus {}).ok());
            self.kill_server(name);
            let server = format!("cluster server c/{name}.toml --dir c/{name}");
            self.test_dir.start_under("sh other.sh", &server)
        });
        (0..3).for_each(|index| _ = wait_for("its answer", || self.runs_at(index)));
        servers
    }

    pub(super) fn start_upgraded(&self, args: &str) -> Running {
        self.test_dir.start_under("sh other.sh", &format!("{args} {THERE}"))
    }
}

#[test]
fn deleting_a_sweep_after_an_upgrade_takes_the_results_that_it_had_before() {
    let cluster = Cluster::with_workers(0);
    let worker = cluster.start(WORKER);
    let [earlier, other] = [1, 9].map(|seed| cluster.finish_run(seed));
    kill(worker);
    let waiting = cluster.start("sweep scenario.toml --scheme hpcc --seeds 3 --out o");
    let id = cluster.sweep_of(3);

    let _servers = cluster.upgrade_servers(BUILD);
    waiting.wait().exits(3).complains("has been upgraded");
    cluster.start_upgraded(&format!("sweeps cancel {id}")).wait().exits(0);
    assert!(cluster.runs().iter().any(|run| run.key == earlier.key));
    cluster.start_upgraded(&format!("runs delete --sweep {id}")).wait().exits(0);
    assert_eq!(cluster.runs(), [other]);
}

#[test]
fn a_sweep_that_is_queued_during_an_upgrade_is_done_whole_by_the_new_build() {
    let cluster = Cluster::with_workers(0);
    let worker = cluster.start(WORKER);
    let earlier = cluster.finish_run(1);
    kill(worker);
    let sweep = "sweep scenario.toml --scheme hpcc --seeds 3";
    let waiting = cluster.start(&format!("{sweep} --out o"));
    let id = cluster.sweep_of(3);

    let _servers = cluster.upgrade_servers(BUILD);
    waiting.wait().exits(3).complains("has been upgraded").complains(&id.short());
    let _worker = cluster.start_upgraded(WORKER);
    cluster.start_upgraded(&format!("sweeps attach {id}")).wait().exits(0);
    let runs = cluster.runs();
    assert!(runs.contains(&earlier) && runs.iter().all(|run| run.state == State::Finished));
    let summaries = runs.iter().flat_map(|run| &run.result).map(|it| &it.measured.summary);
    let new = summaries.filter(|summary| summary.build.as_deref() != Some(BUILD));
    assert_eq!(Vec::from_iter(new.map(|summary| summary.seed)), [3, 2, 1]);

    cluster.start_upgraded(&format!("{sweep} --out again")).wait().exits(0);
    assert_eq!(cluster.runs(), runs);
}

#[test]
fn a_client_of_another_protocol_is_told_which_program_to_use() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let ClusterFile { servers, token, .. } =
        ClusterFile::read(&cluster.test_dir.path("c")).unwrap();
    // Commit 578639dc names no protocol, and opens a sweep before it has any parts.
    for (path, header, body) in [
        ("sweeps/open", "accept: */*", r#"{"build": "0123456789abcdef", "sweep": {}}"#),
        ("runs/list", "fabric-protocol: 99", "{}"),
    ] {
        let mut socket = TcpStream::connect(servers[0].trim_start_matches("http://")).unwrap();
        let request = format!(
            "POST /api/{path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n{header}\r\nconnection: \
             close\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        let mut answer = String::new();
        socket.write_all(request.as_bytes()).and(socket.read_to_string(&mut answer)).unwrap();
        assert!(answer.starts_with("HTTP/1.1 409"), "{answer}");
        assert!(answer.contains(BUILD) && answer.contains("use the same fabric-bench"), "{answer}");
    }
}
