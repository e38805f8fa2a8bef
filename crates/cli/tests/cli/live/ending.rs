//! Every request gets its answer, and a node that ends says why.

use std::time::{Duration, Instant};

use fabric_messaging::client::Client;
use fabric_messaging::protocol::{Outcome, Outgoing, Reply, Request};
use rustix::process::Signal;

use super::{Live, TWO_RACKS};
use crate::harness::wait_for;
use crate::plugins::{build_mine, on_ack};

#[test]
fn a_host_without_a_link_answers_its_clients_and_holds_up_no_other() {
    let live = Live::new("schemes = ['dcqcn']\ntopology = { kind = 'file', file = 'links' }", 1);
    let links = String::from_iter((0..4).map(|host| format!("{host} 5 100Gbps 1us 0\n")));
    live.test_dir.write("links", format!("6 1 4\n5\n{links}"));
    for round in 0..2 {
        live.call("up scenario.toml --wait 60s").exits(0);
        live.deliver((0, 1), round..round + 1);
        live.call("restart 4").exits(0);
        assert_eq!(live.node(4)["is_serving"], true);
        let send = live.test_dir.call("send --dir machine-0 --host 4 --to 0 hello");
        send.exits(2).complains("there is no host 0");
        live.call("down").exits(0);
    }
}

#[test]
fn a_message_does_not_fail_early_for_an_outage_from_before_it_was_sent() {
    const PATIENCE: Duration = Duration::from_secs(5);
    let live = Live::up(TWO_RACKS, "--pace 200us --silence 2s --set nic.give_up_after=1ms");
    live.deliver((2, 0), 0..1);
    live.kill(0);
    let mut client = Client::connect(&live.nic(2)).unwrap();
    // The other rack gives the leaf up and runs on for 3 s, through which the NIC will then hurry.
    live.signal(5, Signal::STOP);
    std::thread::sleep(PATIENCE);
    let (key, payload, sent_at) = ("late".to_owned(), vec![].into(), Instant::now());
    client.request(&Request::Send(Outgoing { key, dst: 0, priority: 3, payload })).unwrap();
    live.signal(5, Signal::CONT);
    assert!(matches!(client.reply().unwrap(), Reply::Accepted { .. }));
    assert!(matches!(client.reply().unwrap(), Reply::Ended { outcome: Outcome::Failed, .. }));
    assert!(sent_at.elapsed() >= PATIENCE, "it failed after {:?}", sent_at.elapsed());
}

#[test]
fn a_nic_whose_plug_in_fails_says_so() {
    let live = Live::new(TWO_RACKS, 1);
    build_mine(&live.test_dir, &on_ack("qp->window = 0;"));
    live.call("up scenario.toml --scheme mine.wasm").exits(0);
    let _send = live.test_dir.start("send --dir machine-0 --host 0 --to 2 hello");
    wait_for("its end", || (live.node(0)["state"] == "down").then_some(()));
    let error = live.node(0)["error"].to_string();
    assert!(error.contains("the plug-in's `on_ack` set the window to 0"), "{error}");
}

#[test]
fn a_fabric_takes_a_corrected_law_and_delivers_what_it_had_accepted() {
    const UP: &str = "up scenario.toml --scheme mine.wasm";
    let live = Live::new(TWO_RACKS, 1);
    build_mine(&live.test_dir, &on_ack("qp->window = 0;"));
    live.call(UP).exits(0);
    build_mine(&live.test_dir, &on_ack("s->count++;"));
    live.call(UP).exits(2).complains("a different fabric");
    live.post((0, 2), 3..4);
    wait_for("its end", || (live.node(0)["state"] == "down").then_some(()));
    live.call(UP).exits(2).complains("Run `live down`");
    live.call("down").exits(0);
    live.call(&format!("{UP} --scale 2")).exits(2).complains("a different fabric");
    live.call(UP).exits(0);
    live.deliver((0, 2), 3..5);
    live.expect(2, 3..5);
    live.down_and_check();
    let recorded = std::fs::read_to_string(live.test_dir.path("machine-0/record/scenario.toml"));
    assert!(recorded.unwrap().contains("ran another plug-in for its first"));
}

#[test]
fn a_client_says_whom_its_nic_waits_for_and_carries_on() {
    let live = Live::up(TWO_RACKS, "");
    live.deliver((0, 2), 0..1);
    [1, 2, 5].into_iter().for_each(|id| live.kill(id));
    live.call("restart 5").exits(0);
    let _restart = live.test_dir.start("live restart 2 --dir machine-0");
    wait_for("its warning", || live.node(2)["warning"].as_str().map(drop));
    let send = live.test_dir.start("send --dir machine-0 --host 2 --to 0 hello");
    wait_for("the reason", || send.complained().contains("host-1 has not").then_some(()));
    live.call("gone 1").exits(0);
    send.wait().exits(0).prints("delivered");
}

#[test]
fn machines_join_only_if_they_run_the_same_plug_in() {
    let live = Live::new(TWO_RACKS, 2);
    let [here, there] = [(); 2].map(|()| fabric_cluster::local::own_loopback());
    let up = |machine: usize, rest: &str| {
        let spread = format!("--machines {here},{there} --machine {machine} --base-port 20000");
        let options = format!("--scheme mine.wasm --dir machine-{machine} {spread} {rest}");
        live.start_at_home(&format!("live up scenario.toml {options}"))
    };
    build_mine(&live.test_dir, &on_ack("s->count++;"));
    [up(0, ""), up(1, "")].into_iter().for_each(|up| _ = up.wait().exits(0));
    live.deliver((0, 2), 0..1);
    build_mine(&live.test_dir, &on_ack("s->count += 2;"));
    live.test_dir.call("live down --dir machine-1").exits(0);
    up(1, "--wait 8s").wait().exits(3).complains("the same plug-in");
    live.call("down").exits(0);
    [up(0, ""), up(1, "")].into_iter().for_each(|up| _ = up.wait().exits(0));
    live.deliver((0, 2), 1..2);
    live.expect(2, 0..2);
}

#[test]
fn a_nic_that_waits_for_its_leaf_frees_the_places_of_clients_that_have_gone() {
    let live = Live::up(TWO_RACKS, "");
    [0, 4].into_iter().for_each(|id| live.kill(id));
    let _restart = live.test_dir.start("live restart 0 --dir machine-0");
    let nic = live.nic(0);
    for _ in 0..2 * fabric_messaging::limits::CLIENTS {
        Client::connect(&nic).unwrap();
    }
}
