//! Incasts whose queues take far longer to drain than the retransmission timeout.

use super::*;

/// At `--pace 100us` the default timeout is 200 µs. The 16 messages of 300 kB take 1 ms to reach
/// their receiver, and wait in its queue for most of that time. The pace is given so that the
/// defaults do not depend on the machine.
const SLOW_STAR: &str = r#"
topology = { kind = "star", hosts = 17, rate = "40Gbps" }
"#;

#[test]
fn an_incast_completes_without_resending_what_was_never_lost() {
    let live = Live::up(SLOW_STAR, "--scheme pfc-only --pace 100us");
    let clients = Vec::from_iter((1..=16).map(|src| live.post((src, 0), 3..4)));
    for mut client in clients {
        let reply = client.reply().unwrap();
        assert!(matches!(reply, Reply::Ended { outcome: Outcome::Delivered, .. }), "{reply:?}");
    }
    live.down_and_check();
    let resent = |row: &String| row.rsplit(',').next().unwrap().parse::<u64>().unwrap();
    assert_eq!(live.rows("nodes").iter().map(resent).sum::<u64>(), 0);
}
