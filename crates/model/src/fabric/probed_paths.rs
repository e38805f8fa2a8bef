//! Holds the parameters of `doca-rtt` against the round trips that its probes will measure on empty paths.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::schemes::AnyScheme;
use crate::topology::Topology;
use crate::units::{Duration, Rate, Time};
use crate::workload::{Load, Traffic};

/// The paths of a run's traffic.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProbedPaths {
    /// How long the longest unloaded round trip really takes, whatever `nic.base_rtt` says.
    round_trip: Duration,
    /// For each node, whether it may be sent data.
    is_receiver: Vec<bool>,
}

impl ProbedPaths {
    /// Returns those of this `traffic` if the `scheme` probes them, and fits its defaults to their real `round_trip`.
    /// Without any traffic, as in a live fabric, every host may be sent data.
    pub fn fitting(
        scheme: &mut AnyScheme,
        traffic: &Traffic,
        topology: &Topology,
        (round_trip, base_rtt): (Duration, Duration),
    ) -> Option<Self> {
        let AnyScheme::DocaRtt(law) = scheme else { return None };
        law.allow_for(round_trip, base_rtt);
        let mut is_receiver = vec![false; topology.node_count()];
        let of_flows = traffic.flows.iter().map(|flow| flow.message.dst);
        for host in traffic.loads.iter().flat_map(Load::receivers).chain(of_flows) {
            is_receiver[host.index()] = true;
        }
        if !is_receiver.contains(&true) {
            is_receiver.fill(true);
        }
        // Any GPU of a scale-up domain may take data in for another.
        let is_reached =
            |node: NodeId| match topology.is_host(node).then(|| topology.domain_of(node)) {
                Some(Some(domain)) => {
                    topology.hosts_of_domain(domain).iter().any(|it| is_receiver[it.index()])
                }
                _ => is_receiver[node.index()],
            };
        Some(Self { round_trip, is_receiver: topology.nodes().map(is_reached).collect() })
    }
}

impl Fabric {
    /// Says which parameter of the scheme is out of its range on this fabric, so that senders collapse even on an
    /// empty path. The scheme has this `label`.
    pub fn parameter_out_of_range(&self, label: &str) -> Option<String> {
        let AnyScheme::DocaRtt(law) = &self.scheme else { return None };
        let ProbedPaths { round_trip: on_links, is_receiver } = self.probed_paths.as_ref()?;
        // A probe follows a data packet, and so waits while a slow receiver takes that in.
        let wait_at =
            |rate: Rate| self.settings.packet.time_on_link(self.full_frame(), rate.byte_time());
        let receivers = self.topology.hosts().filter(|host| is_receiver[host.index()]);
        let lasting = receivers.filter_map(|host| self.receive_rate(host)).map(wait_at);
        let lasting = lasting.max().unwrap_or_default();
        let faults = self.faults.iter().filter(|it| is_receiver[it.node.index()]);
        let in_faults = faults.filter_map(|fault| {
            let wait = wait_at(fault.kind.receive_rate()?);
            Some(if fault.until == Time::NEVER { wait } else { wait.min(fault.until - fault.from) })
        });
        let in_host = in_faults.fold(lasting, Duration::max);
        let too_low_with = |wait| law.keys_too_low_for(*on_links + wait, self.base_rtt);
        let keys = too_low_with(in_host);
        let listed = |words: &dyn Fn(&(&str, Duration)) -> String| {
            Vec::from_iter(keys.iter().map(words)).join(" and ")
        };
        // Only the run can show whether a host is sent anything while it has its fault.
        let outcome = match too_low_with(lasting).is_empty() {
            true => "senders may collapse while their receiver has the fault `slow_receiver`",
            false => "senders on the slowest path fall to their lowest rate",
        };
        let place = if in_host > *on_links { " to a slow receiver" } else { "" };
        (!keys.is_empty()).then(|| {
            format!(
                "{} {} too low, so {outcome}. An unloaded round trip{place} takes up to {}, so raise {}",
                listed(&|(key, value)| format!("`{key}` ({value})")),
                if keys.len() > 1 { "are" } else { "is" },
                Duration::from_micros((*on_links + in_host).as_nanos().div_ceil(1000)),
                listed(&|(key, _)| format!("`scheme.{label}.{key}`")),
            )
        })
    }
}
