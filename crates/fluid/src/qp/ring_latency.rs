//! The latency that the units of a dilated ring take in addition to their own.
//!
//! A ring's slices go all the way round, so its time depends on the mean latency of its hops. Its units go only
//! a part of the way. If each hop dilated its own latency, the slowest such part would decide.

use std::ops::Range;
use std::sync::RwLock;

use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::workload::{Launch, launch_of};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::clock::Picos;
use crate::network::Network;

/// The mean round trip of the ring that last used a QP.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct RingLatency {
    /// The message ids of that collective.
    ids: Range<u64>,
    round_trip: Picos,
}

impl RingLatency {
    /// Returns the mean round trip of the ring to which the message `id` belongs.
    #[inline]
    pub fn mean_round_trip(&mut self, id: MessageId, net: &Network<'_>) -> Picos {
        if !self.ids.contains(&id.0) {
            let launch = launch_of(&net.fabric.loads, id).expect("a unit belongs to a collective");
            self.ids = launch.first_id.0..launch.first_id.0 + launch.plan.ids();
            self.round_trip = net.ring_round_trips.of(launch, net.fabric);
        }
        self.round_trip
    }
}

/// The mean round trips that have been worked out. All rings of a communicator have the same, so they are kept by its address.
#[derive(Default)]
pub(crate) struct RingRoundTrips(RwLock<FxHashMap<usize, Picos>>);

impl RingRoundTrips {
    fn of(&self, launch: Launch<'_>, fabric: &Fabric) -> Picos {
        const NO_PANIC: &str = "no thread panics while it holds the round trips";
        let key = std::ptr::from_ref(launch.communicator).addr();
        if let Some(&known) = self.0.read().expect(NO_PANIC).get(&key) {
            return known;
        }
        let unloaded = |src, dst| fabric.unloaded_paths(src, dst).base_rtt;
        let round_trip = launch.mean_round_trip(unloaded).as_picos();
        self.0.write().expect(NO_PANIC).insert(key, round_trip);
        round_trip
    }
}
