//! Checks that a run keeps to physics: no link passes more than its rate, and no byte comes from nowhere or is left behind.
//!
//! A link serves what it is offered, and asserts that it keeps to its rate in that. But offers are forecasts, so QPs may move
//! other bytes across it. They count the difference (`qp/transit.rs`), which a link with a backlog makes up for.
//! Only the links that have had such a difference need a check.
//! See `journal/1730-checks-of-physics.md`.

use std::collections::BTreeMap;

use fabric_model::units::Bytes;
use serde::{Deserialize, Serialize};

use crate::board::{Board, LinkId};
use crate::clock::Step;
use crate::network::Network;

/// The rates of links are checked once in so many steps.
const STEPS_PER_CHECK: u64 = 32;

/// Forecasts err both ways, so their errors may add up to the bytes of so many steps, and to this share of the rate.
const STEPS_OF_SLACK: f64 = 4.0;
const SHARE_OF_SLACK: f64 = 0.02;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Physics {
    links: BTreeMap<LinkId, Account>,
    /// The first breach of a rate, in words.
    breach: Option<String>,
}

/// One link at its last check.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Account {
    step: u64,
    /// See [`Network::epoch`].
    epoch: u32,
    passed: u64,
    /// The bytes that it has passed, and for which it has not had the time yet.
    excess: f64,
}

impl Physics {
    /// Is called before each `step`, with the number of the `last` that was taken.
    #[inline]
    pub fn check_rates(&mut self, last: u64, step: &Step, board: &Board, net: &Network<'_>) {
        if last / STEPS_PER_CHECK == step.number / STEPS_PER_CHECK {
            return;
        }
        for id in board.has_uncharged.take_all() {
            let (link, account) = (net.link(id), self.links.entry(id).or_default());
            let sent = board.link(id).load.up_to(step);
            let passed = sent.saturating_add_signed(board.uncharged(id));
            let steps = (step.number - account.step) as f64;
            let more = passed as f64 - account.passed as f64;
            let excess = account.excess + more - steps * link.capacity * (1.0 + SHARE_OF_SLACK);
            // A fault may have changed the link's rate since its last check.
            let excess = if account.epoch == net.epoch { excess.max(0.0) } else { 0.0 };
            *account = Account { step: step.number, epoch: net.epoch, passed, excess };
            if excess > STEPS_OF_SLACK * (link.capacity + net.packet as f64) {
                self.breach.get_or_insert_with(|| {
                    let (at, bytes) = (crate::clock::time(step.from), Bytes(excess as u64));
                    format!(
                        "a link had passed {bytes} more than its rate allows at {}",
                        at.elapsed()
                    )
                });
            }
        }
    }

    /// Returns the first breach so far, in words. A run that has ended gives the bytes that have `arrived` at its receivers.
    pub fn breach(&self, arrived: Option<u64>, board: &Board, net: &Network<'_>) -> Option<String> {
        self.breach.clone().or_else(|| conservation(arrived?, board, net))
    }
}

/// Returns how a run that has ended has failed to conserve its bytes, if it has.
fn conservation(arrived: u64, board: &Board, net: &Network<'_>) -> Option<String> {
    if !board.is_empty() {
        return Some("buffers still held bytes when all traffic had ended".to_owned());
    }
    let topology = &net.fabric.topology;
    let to_hosts = (0..).zip(&net.links.all).filter(|(_, link)| {
        link.ports.first().is_some_and(|&(node, port)| topology.outgoing(node, port).to_host)
    });
    let passed = to_hosts.map(|(id, _)| {
        let cell = board.link(id);
        let passed = cell.load.total().saturating_add_signed(board.uncharged(id)) as f64;
        // A link that fails does not count the bytes that it had passed on early.
        passed + if net.epoch > 0 { cell.capacity as f64 * STEPS_OF_SLACK } else { 0.0 }
    });
    let passed: f64 = passed.sum();
    (arrived as f64 > passed * (1.0 + SHARE_OF_SLACK) + net.packet as f64).then(|| {
        format!(
            "hosts received {}, of which their links passed {}",
            Bytes(arrived),
            Bytes(passed as u64)
        )
    })
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;
    use crate::resolution::Resolution;

    /// Returns the breach of a star whose first port to a host passes this `share` of its rate unasked for 320 steps, and whose
    /// hosts receive so many `times` what it has passed.
    fn breach(share: f64, times: u64) -> Option<String> {
        let text = "topology = { kind = 'star', hosts = 2 }\nreads = [{ servers = '1', clients = '0', bytes = '1MB' }]";
        let request = Request { text: Some(text.to_owned()), ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let net = Network::new(&experiment, Resolution::of(&experiment)).unwrap();
        let board = Board::new(net.links.all.len(), 1, net.links.pools.len());
        let (link, mut physics) = (net.link(0).reverse, Physics::default());
        let bytes = (net.link(link).capacity * share) as u64;
        for last in 0..320 {
            physics.check_rates(last, &Step::around(last * net.step, net.step), &board, &net);
            board.queue(link, 0).uncharged.add(bytes);
            board.has_uncharged.change_to(link, true);
        }
        physics.breach(Some(320 * bytes * times), &board, &net)
    }

    #[test]
    fn a_link_may_pass_its_rate_and_no_more() {
        assert_eq!(breach(1.0, 1), None);
        assert!(breach(1.05, 1).unwrap().contains("more than its rate"));
    }

    #[test]
    fn hosts_may_receive_only_what_their_links_have_passed() {
        assert!(breach(0.5, 2).unwrap().contains("hosts received"));
    }
}
