//! Between which hosts a plan crosses the network. This is for estimating the size of a run.

use rustc_hash::FxHashSet;

use super::plan::Schedule;
use super::{Communicator, Operation, Plan};
use crate::ids::NodeId;
use crate::random::Random;

/// In a larger communicator, only this many ranks are looked at.
const MAX_SENDERS: usize = 256;
/// The most transfers of one rank that are looked at under the ideal schedule.
const MAX_TRANSFERS: u32 = 1024;

/// Some data that one host sends to another through the network.
#[derive(Debug, Clone, Copy)]
pub(crate) struct NetworkHop {
    pub src: NodeId,
    pub dst: NodeId,
    pub bytes: f64,
}

/// What one execution of a plan needs of the network.
#[derive(Debug, Default)]
pub(crate) struct NetworkHops {
    /// The hops of some of the ranks, which stand for all.
    pub sample: Vec<NetworkHop>,
    /// The clear-to-send messages of all ranks that cross the network.
    pub clear_to_sends: f64,
    /// The QPs of all ranks.
    pub queue_pairs: f64,
    /// Under NCCL, the connections that have QPs for data. One that several ranks share counts once.
    pub connections: Option<f64>,
}

impl Plan {
    /// Returns where this plan crosses the network. `communicator` is the one that it was made for.
    pub(crate) fn network_hops(&self, communicator: &Communicator) -> NetworkHops {
        let ranks = communicator.ranks();
        // Evenly spaced ranks could all be the last of their leaves, so the sample is random.
        let mut random = Random::new(0, "senders", 0);
        let mut senders = Vec::from_iter(0..ranks);
        random.shuffle(&mut senders);
        senders.truncate(MAX_SENDERS);
        let weight = ranks as f64 / senders.len() as f64;

        let mut hops = NetworkHops::default();
        for sender in senders {
            match &self.schedule {
                Schedule::Collapsed(_) => {}
                Schedule::Nccl(schedule) => {
                    let own = schedule.network_hops(self.call(), communicator, sender);
                    // Each connection has one more QP, for its clear-to-sends.
                    hops.queue_pairs += weight * own.len() as f64 * (schedule.stripes() + 1.0);
                    // The ranks of an all-to-all that reach a peer through a relay use the relay's own QP.
                    let (host, is_all_to_all) = (
                        communicator.hosts()[sender],
                        self.call().operation == Operation::AllToAll,
                    );
                    let unshared = own.iter().filter(|it| !is_all_to_all || it.src == host).count();
                    *hops.connections.get_or_insert(0.0) += weight * unshared as f64;
                    hops.clear_to_sends = self.volume().network_messages / schedule.stripes();
                    hops.sample.extend(own);
                }
                Schedule::Simai(schedule) => {
                    let own = schedule.network_hops(communicator, sender);
                    // A QP ends with its message, so each stream has about one at a time.
                    hops.queue_pairs += weight * own.len() as f64;
                    hops.sample.extend(own);
                }
                Schedule::Ideal(schedule) => {
                    let pattern = schedule.pattern(self.call(), ranks);
                    let (sends, mut peers) = (pattern.sends(sender), FxHashSet::default());
                    for number in 0..sends.min(MAX_TRANSFERS) {
                        let is_sampled = sends > MAX_TRANSFERS;
                        let index =
                            if is_sampled { random.below(sends as usize) as u32 } else { number };
                        let (receiver, bytes) = pattern.receiver_and_size(sender, index);
                        if !communicator.share_server(sender, receiver) {
                            let [src, dst] = [sender, receiver].map(|it| communicator.hosts()[it]);
                            hops.sample.push(NetworkHop { src, dst, bytes: bytes.as_f64() });
                            peers.insert(dst);
                        }
                    }
                    hops.queue_pairs += weight * peers.len() as f64 * f64::from(schedule.channels);
                }
            }
        }
        hops
    }
}
