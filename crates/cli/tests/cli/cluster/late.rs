//! Requests that a pause or a partition holds up until long after their callers have gone on.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use fabric_cluster::api::{CancelSweep, DeleteRuns, Join, ListSweeps, WorkerStatus};
use fabric_cluster::{Client, ClusterFile, State};
use fabric_study::BUILD;
use rustix::process::Signal;

use super::{Cluster, bundle};
use crate::harness::{Ended, signal, wait_for};

/// Stands between callers and a cluster's first server. It holds back the first request for one
/// path, and hangs up on its caller. The file `relayed.toml` leads to it.
pub(super) struct Relay {
    server: String,
    held: mpsc::Receiver<Vec<u8>>,
    /// The relay hangs up only once this has been dropped.
    _delay: Option<mpsc::Sender<()>>,
}

impl Relay {
    fn holding(cluster: &Cluster, path: &str) -> Self {
        Self { _delay: None, ..Self::new(cluster, path, false) }
    }

    /// Runs a `command` whose first request for `path` fails, but only after `meanwhile` has been done.
    /// The server gets that request first if `is_delivered`, and otherwise never.
    pub(super) fn interrupt(
        cluster: &Cluster,
        command: &str,
        path: &str,
        is_delivered: bool,
        meanwhile: impl FnOnce(),
    ) -> Ended {
        let relay = Self::new(cluster, path, false);
        // A command tries every server once, however long `meanwhile` has taken. So the relay is listed again.
        let file = ClusterFile::read(&cluster.test_dir.path("relayed.toml")).unwrap();
        let (servers, token) = ([&file.servers[0]; 3], &file.token);
        cluster.test_dir.write("relayed.toml", format!("servers = {servers:?}\ntoken = {token:?}"));
        let command = cluster.test_dir.start(&format!("{command} {RELAYED}"));
        let request = wait_for("the request", || relay.held.try_recv().ok());
        // Otherwise the command could tire of waiting, and try again too soon.
        signal(command.child.id(), Signal::STOP);
        if is_delivered {
            relay.send(&request);
        }
        meanwhile();
        drop(relay);
        signal(command.child.id(), Signal::CONT);
        command.wait()
    }

    /// This one holds back every request for the path, and leaves its caller waiting.
    fn stalling(cluster: &Cluster, path: &str) -> Self {
        Self { _delay: None, ..Self::new(cluster, path, true) }
    }

    fn new(cluster: &Cluster, path: &str, stalls: bool) -> Self {
        let text = fs::read_to_string(cluster.test_dir.path("c/cluster.toml")).unwrap();
        let url = &ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap().servers[0];
        let server = url.trim_start_matches("http://").to_owned();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let own = listener.local_addr().unwrap().to_string();
        cluster.test_dir.write("relayed.toml", text.replace(&server, &own));

        let ((hold, held), (delay, delayed)) = (mpsc::channel(), mpsc::channel());
        let (target, start) = (server.clone(), format!("POST /api/{path} "));
        let hold = std::sync::Mutex::new(Some((hold, delayed)));
        std::thread::spawn(move || {
            let (target, start, hold) = (&target, &start, &hold);
            std::thread::scope(|scope| {
                for near in listener.incoming().flatten() {
                    let Ok(mut far) = TcpStream::connect(target) else { continue };
                    let mut answers = (far.try_clone().unwrap(), near.try_clone().unwrap());
                    scope.spawn(move || io::copy(&mut answers.0, &mut answers.1));
                    scope.spawn(move || {
                        let mut requests = BufReader::new(&near);
                        while let Ok(bytes @ [_, ..]) = requests.fill_buf() {
                            let is_for_path = bytes.starts_with(start.as_bytes());
                            if is_for_path
                                && let Some((hold, delayed)) = hold.lock().unwrap().take()
                            {
                                hold.send(read_message(&mut requests)).unwrap();
                                _ = delayed.recv();
                            } else if !(is_for_path && stalls) {
                                let count = bytes.len();
                                _ = far.write_all(bytes);
                                requests.consume(count);
                                continue;
                            }
                            if stalls {
                                _ = io::copy(&mut requests, &mut io::sink());
                            }
                            break;
                        }
                        _ = [&near, &far].map(|link| link.shutdown(Shutdown::Both));
                    });
                }
            });
        });
        Self { server, held, _delay: Some(delay) }
    }

    /// Gives the server the request that was held back, and waits for its answer.
    fn deliver(self) {
        self.send(&self.held.try_recv().expect("a request was held back"));
    }

    fn send(&self, request: &[u8]) {
        let mut link = TcpStream::connect(&self.server).unwrap();
        link.write_all(request).unwrap();
        read_message(&mut BufReader::new(link));
    }
}

/// Reads one HTTP request or answer.
fn read_message(from: &mut impl BufRead) -> Vec<u8> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(from.read_line(&mut head).unwrap() > 0, "it ends early: {head}");
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut message = head.clone().into_bytes();
    from.take(length.map_or(0, |it| it.parse().unwrap())).read_to_end(&mut message).unwrap();
    message
}

const RUN: &str = "run scenario.toml --scheme hpcc";
const RELAYED: &str = "--cluster relayed.toml";

#[test]
fn a_save_that_arrives_late_brings_back_no_deleted_result() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "runs/save");
    cluster.test_dir.call(&format!("{RUN} --out o")).exits(0);
    cluster.test_dir.call(&format!("save o {RELAYED}")).exits(3).prints("all one machine");
    let saved = cluster.runs().remove(0);
    let path = cluster.stored("server-1", bundle(&saved));
    let upload = fs::read(&path).unwrap();
    cluster.call(&format!("runs delete {}", saved.key)).exits(0);

    // A server that was away for the deletion still has the file.
    fs::write(path, upload).unwrap();
    relay.deliver();
    assert_eq!(cluster.runs(), []);
}

#[test]
fn a_save_that_arrives_between_two_tries_of_a_delete_brings_back_no_result() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "runs/save");
    cluster.test_dir.call(&format!("{RUN} --out o")).exits(0);
    cluster.test_dir.call(&format!("save o {RELAYED}")).exits(3).prints("all one machine");
    let delete = DeleteRuns::of(&cluster.runs());
    // The answer to the first try is lost.
    cluster.remote.call(&delete).unwrap();

    relay.deliver();
    cluster.remote.call(&delete).unwrap();
    assert_eq!(cluster.runs(), []);
}

#[test]
fn a_cancel_from_before_the_ledger_was_lost_leaves_a_sweep_that_was_submitted_again() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "sweeps/cancel");
    let first = cluster.start(&format!("{RUN} --out first"));
    let sweep = cluster.sweep_of(1);
    // Each of these writes to the ledger, so that the next ledger is far behind this one.
    let join = Join { build: BUILD.into(), status: WorkerStatus::default() };
    (0..300).for_each(|_| _ = cluster.remote.call(&join));
    cluster.test_dir.call(&format!("sweeps cancel {sweep} {RELAYED}")).exits(0);
    first.wait();
    cluster.test_dir.call("cluster down --dir c").exits(0);
    fs::remove_dir_all(cluster.test_dir.path("c/server-1/etcd")).unwrap();
    cluster.up(0);
    let _again = cluster.start(&format!("{RUN} --out again"));
    cluster.run_where("it to be queued again", |run| run.state == State::Queued);

    relay.deliver();
    assert_eq!(cluster.runs()[0].state, State::Queued);
}

#[test]
fn a_submission_that_arrives_late_brings_back_no_deleted_run() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let relay = Relay::holding(&cluster, "sweeps/submit");
    cluster.test_dir.call(&format!("{RUN} --out o {RELAYED}")).exits(0);
    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);

    relay.deliver();
    assert_eq!(cluster.runs(), []);
}

#[test]
fn an_opening_that_arrives_late_leaves_a_sweep_cancelled() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "sweeps/open");
    let run = cluster.test_dir.start(&format!("{RUN} --out o {RELAYED}"));
    cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
    run.wait();

    relay.deliver();
    assert!(cluster.remote.call(&ListSweeps { limit: 1 }).unwrap()[0].sweep.is_cancelled);
}

#[test]
fn a_cancel_that_arrives_late_leaves_a_sweep_that_was_submitted_again() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "sweeps/cancel");
    let first = cluster.start(&format!("{RUN} --out first"));
    cluster.test_dir.call(&format!("sweeps cancel {} {RELAYED}", cluster.sweep_of(1))).exits(0);
    first.wait();
    let _again = cluster.start(&format!("{RUN} --out again"));
    cluster.run_where("it to be queued again", |run| run.state == State::Queued);

    relay.deliver();
    assert_eq!(cluster.runs()[0].state, State::Queued);
}

#[test]
fn a_sweep_that_was_submitted_again_outlasts_a_late_request_to_forget_it() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let relay = Relay::holding(&cluster, "sweeps/forget");
    cluster.call(&format!("{RUN} --out first")).exits(0);
    let delete = format!("runs delete --sweep {} {RELAYED}", cluster.sweep_of(1));
    cluster.test_dir.call(&delete).exits(0);
    cluster.call(&format!("{RUN} --out again")).exits(0);

    relay.deliver();
    assert_eq!(cluster.remote.call(&ListSweeps { limit: 9 }).unwrap().len(), 1);
}

#[test]
fn a_late_delete_of_a_cancelled_run_leaves_the_result_that_it_has_since_got() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let relay = Relay::holding(&cluster, "runs/delete");
    let first = cluster.start(&format!("{RUN} --out first"));
    cluster.remote.call(&CancelSweep { sweep: cluster.sweep_of(1) }).unwrap();
    first.wait();
    let relayed = ClusterFile::read(&cluster.test_dir.path("relayed.toml")).unwrap();
    let impatient = Client::new(&relayed).unwrap().with_retry_timeout(Duration::ZERO);
    cluster.remote.wait(impatient.call(&DeleteRuns::of(&cluster.runs()))).unwrap_err();
    cluster.up(1);
    cluster.call(&format!("{RUN} --out again")).exits(0);

    relay.deliver();
    assert_eq!(Vec::from_iter(cluster.runs().iter().map(|run| run.state)), [State::Finished]);
}

#[test]
fn one_signal_ends_a_command_that_waits_to_fetch_its_results() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let relay = Relay::stalling(&cluster, "runs/verify");
    let running = cluster.test_dir.start(&format!("{RUN} --out o {RELAYED}"));
    wait_for("the fetch to begin", || relay.held.try_recv().ok());
    signal(running.child.id(), Signal::TERM);
    running.wait().exits(3).complains("not all of the results were fetched");
    cluster.call(&format!("{RUN} --out o")).exits(0);
    assert_eq!(cluster.runs()[0].attempts.len(), 1);
}

#[test]
fn a_comparison_whose_results_were_not_all_fetched_is_cut_short_until_they_are() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call(&format!("{RUN} --out results/o")).exits(0);
    let relay = Relay::stalling(&cluster, "runs/verify");
    let more = "run scenario.toml --scheme dcqcn --seeds 2 --out results/o";
    let running = cluster.test_dir.start(&format!("{more} {RELAYED}"));
    wait_for("the fetch to begin", || relay.held.try_recv().ok());
    signal(running.child.id(), Signal::KILL);
    running.wait();
    let site = crate::site::Site::serve(&cluster.test_dir, "");
    let page = site.get("/");
    assert!(page.contains(">cut short</span> 3 runs"), "{page}");

    cluster.call(more).exits(0);
    wait_for("the end", || site.get("/").contains(">ended<").then_some(()));
}
