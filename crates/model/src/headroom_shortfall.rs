//! Finds where a scenario's own headroom is less than the worst case, so that lossless packets can
//! be dropped. The warning before a run and the explanation after it both come from here.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::settings::{Headroom, SharedHeadroom};
use crate::units::Bytes;

/// An amount of headroom that is less than what may be needed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shortfall {
    /// What the settings give.
    pub given: Bytes,
    /// What the worst case needs.
    pub needed: Bytes,
}

/// Why a lossless packet that arrives at one switch port may find no headroom.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PortShortfalls {
    /// Set if `switch.headroom` is less than can arrive at the port after it has sent XOFF.
    pub own: Option<Shortfall>,
    /// Set if the shared headroom pool of the port's slice is less than its priority groups can take
    /// when all of them pause at once.
    pub pool: Option<Shortfall>,
}

impl Shortfall {
    fn of(given: Bytes, needed: Bytes) -> Option<Self> {
        (given < needed).then_some(Self { given, needed })
    }
}

impl Fabric {
    /// Returns the shortfalls of each port of `switch`, by port. The list is empty if headroom is
    /// automatic or no priority is lossless, because no port can then have one.
    pub fn headroom_shortfalls(&self, switch: NodeId) -> Vec<PortShortfalls> {
        let settings = self.switch_settings(switch);
        let is_automatic = settings.headroom == Headroom::Auto
            && settings.shared_headroom.is_none_or(SharedHeadroom::is_always_enough);
        if is_automatic || self.settings.uses_cbfc() || self.settings.priorities.lossless.is_empty()
        {
            return Vec::new();
        }
        let (limits, worst_cases) =
            (self.headrooms(switch), self.headrooms_under(Headroom::Auto, switch));
        let ports = || (0..).map(PortId).zip(limits.iter().zip(&worst_cases));

        // A priority group takes no more than its limit, and no more than can arrive.
        let slices = self.buffer_layout(switch);
        let mut most_taken = vec![Bytes::ZERO; slices.len()];
        for (port, (&limit, &worst_case)) in ports() {
            most_taken[settings.slice_of(port)] +=
                limit.min(worst_case) * self.lossless_priority_count();
        }
        let of_port = |(port, (&limit, &worst_case))| {
            let slice = settings.slice_of(port);
            PortShortfalls {
                own: Shortfall::of(limit, worst_case),
                pool: Shortfall::of(slices[slice].headroom, most_taken[slice]),
            }
        };
        ports().map(of_port).collect()
    }

    /// Returns the port with the smallest share of what it needs, among those for which `pick`
    /// returns a shortfall.
    pub fn worst_headroom_shortfall(
        &self,
        pick: impl Fn(PortShortfalls) -> Option<Shortfall>,
    ) -> Option<(NodeId, PortId, Shortfall)> {
        let pick = &pick;
        let switches = self.topology.nodes().filter(|&node| !self.topology.is_host(node));
        let all = switches.flat_map(|switch| {
            let ports = (0..).map(PortId).zip(self.headroom_shortfalls(switch));
            ports.filter_map(move |(port, shortfalls)| Some((switch, port, pick(shortfalls)?)))
        });
        let share = |it: &Shortfall| it.given.as_f64() / it.needed.as_f64();
        all.min_by(|a, b| share(&a.2).total_cmp(&share(&b.2)))
    }
}
