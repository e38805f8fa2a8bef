//! Every request gets its answer, and a node that ends says why.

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
fn a_nic_whose_plug_in_fails_says_so() {
    let live = Live::new(TWO_RACKS, 1);
    build_mine(&live.test_dir, &on_ack("qp->window = 0;"));
    live.call("up scenario.toml --scheme mine.wasm").exits(0);
    let _send = live.test_dir.start("send --dir machine-0 --host 0 --to 2 hello");
    wait_for("its end", || (live.node(0)["state"] == "down").then_some(()));
    let error = live.node(0)["error"].to_string();
    assert!(error.contains("the plug-in's `on_ack` set the window to 0"), "{error}");
}
