//! Says how long before a fault a node's state may already depend on it.

use rustc_hash::FxHashSet;

use super::Experiment;
use crate::fabric::Fabric;
use crate::fault::{Fault, FaultKind};
use crate::settings::WatchdogAction;
use crate::units::{Duration, Time};

impl Experiment {
    /// Returns, for each fault, a time before which nothing that a node has under way depends on it. Until then
    /// [`crate::Node::adopt_faults`] can take it away.
    pub fn when_faults_are_foreseen(&self) -> Vec<Time> {
        let Fabric { topology, loads, faults, settings, .. } = &self.fabric;
        let ranks = loads.iter().filter(|it| it.is_of_collectives()).flat_map(|it| &it.hosts);
        let computing = FxHashSet::from_iter(ranks.chain(self.steps.iter().map(|it| &it.host)));
        // The end of a frame, of a pause or of a packet in a slow host is worked out when that begins.
        let mut unwatched = self.fabric.clone();
        unwatched.settings.watchdog.action = WatchdogAction::Off;
        let in_hosts = (self.fabric.all_host_rates()).map(|rate| {
            settings.packet.time_on_link(self.fabric.largest_frame(), rate.byte_time())
        });
        let notice = unwatched.time_to_settle() + in_hosts.fold(Duration::ZERO, Duration::max);
        let foreseen = |&Fault { from, node, kind, .. }: &Fault| {
            let is_in_domain = topology.is_host(node) && topology.domain_of(node).is_some();
            match kind {
                // So is the end of a computation, however long it is. A scale-up link lists its outages.
                FaultKind::Crash | FaultKind::Freeze if computing.contains(&node) => Time::ZERO,
                FaultKind::Crash | FaultKind::Freeze | FaultKind::Isolate if is_in_domain => {
                    Time::ZERO
                }
                FaultKind::SlowLink { .. }
                | FaultKind::SlowReceiver(_)
                | FaultKind::SlowSender(_) => from - notice.min(from.elapsed()),
                FaultKind::Crash | FaultKind::Freeze | FaultKind::Isolate => from,
                FaultKind::LinkDown { .. }
                | FaultKind::PauseStorm { .. }
                | FaultKind::BitErrors { .. } => from,
            }
        };
        faults.iter().map(foreseen).collect()
    }
}
