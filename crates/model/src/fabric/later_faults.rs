//! Takes the faults that are still to come out of a run, for a copy that must go on without them.

use rustc_hash::FxHashSet;

use crate::experiment::Experiment;
use crate::fabric::Fabric;
use crate::fault::{Fault, FaultKind};
use crate::settings::WatchdogAction;
use crate::units::{Duration, Time};

impl Fabric {
    /// Puts off for ever the faults that begin at `time` or later. They stay in the list, because a node's parts and
    /// random streams depend on which faults it is to have. So the run is the same until `time`.
    pub fn put_off_faults_from(&mut self, time: Time) {
        for fault in self.faults.iter_mut().filter(|it| it.from >= time) {
            (fault.from, fault.until) = (Time::NEVER, Time::NEVER);
        }
    }
}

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
