//! Incasts whose queues take far longer to drain than the retransmission timeout.

use super::*;

/// At `--pace 100us` the default timeout is 200 µs, whatever the machine. A message of 300 kB takes
/// 100 µs on a link.
const STAR: &str = r#"topology = { kind = "star", hosts = 13, rate = "25Gbps" }"#;

#[test]
fn an_incast_completes_without_resending_what_was_never_lost() {
    let live = Live::up(STAR, "--scheme pfc-only --pace 100us");
    let nics = Vec::from_iter((1..=12).map(|src| live.nic(src)));
    let send = |nic| {
        let mut client = Client::connect(nic).unwrap();
        let message = Outgoing { key: "a".into(), dst: 0, priority: 3, payload: payload(3).into() };
        client.request(&Request::Send(message)).unwrap();
        assert!(matches!(client.reply().unwrap(), Reply::Accepted { .. }));
        client
    };
    // The last senders' first packets join a queue that takes several timeouts to drain.
    let mut clients = Vec::from_iter(nics[..8].iter().map(send));
    live.wait_for_simulated_time(live.node(0)["fabric_time_ns"].as_u64().unwrap() / 1000 + 100);
    clients.extend(nics[8..].iter().map(send));
    for mut client in clients {
        let reply = client.reply().unwrap();
        assert!(matches!(reply, Reply::Ended { outcome: Outcome::Delivered, .. }), "{reply:?}");
    }
    live.down_and_check();
    // The columns are `node`, `tier`, `buffer_bytes`, `peak_buffer_bytes` and `resent_packets`.
    let resent = |row: &String| row.split(',').nth(4).unwrap().parse::<u64>().unwrap();
    assert_eq!(live.rows("nodes").iter().map(resent).sum::<u64>(), 0);
}

#[test]
fn up_chooses_a_pause_bound_that_holds_at_a_slow_receiver_and_refuses_a_tighter_one() {
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 8, delay = '10us' }
        switch.buffer = '8MB'
        nic.slow_receivers = [{ hosts = '0', rate = '10Mbps' }]";
    // The scenario has no load, but clients may all send to that receiver.
    let live = Live::new(scenario, 1);
    let refused = live.call("up scenario.toml --pace 1ms --set watchdog.bound=60ms").exits(2);
    refused.complains("set `watchdog.bound` to 67ms or more");
    live.call("up scenario.toml --pace 1ms").exits(0).prints("watchdog.bound = 67ms");
}
