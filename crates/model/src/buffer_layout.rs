//! How a switch's buffer is divided: into slices, and each slice into reserves, headroom and a
//! shared pool.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::settings::{Headroom, SharedHeadroom, arrivals_within};
use crate::units::{Bytes, Duration};

/// The parts of one slice of a switch's buffer. A buffer that is not sliced has one slice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SliceLayout {
    /// All of the slice's memory.
    pub size: Bytes,
    /// The number of ports that use this slice.
    pub ports: u64,
    /// The reserves of all its priority groups (PGs).
    pub reserves: Bytes,
    /// The memory that is set aside as headroom. That is the slice's part of
    /// `switch.shared_headroom`, or [`Self::headroom_limits`] if headroom is not shared.
    pub headroom: Bytes,
    /// The sum of `switch.headroom` over all its PGs.
    pub headroom_limits: Bytes,
    /// If each port's priorities share one headroom: how much they may hold together before all of them pause.
    pub port_allowance: Option<Bytes>,
}

impl SliceLayout {
    /// Returns the memory that is not in the shared pool.
    pub fn reserved(&self) -> Bytes {
        saturating_sum(self.reserves, self.headroom)
    }

    /// Returns the size of the shared pool.
    pub fn pool(&self) -> Bytes {
        self.size.saturating_sub(self.reserved())
    }

    /// Returns whether the PGs are allowed more headroom in all than is set aside for them.
    pub fn is_headroom_oversubscribed(&self) -> bool {
        self.headroom < self.headroom_limits
    }

    /// Sets aside `one_each`, which is one headroom for each port, in place of one for each PG. Half of the memory
    /// that is then left becomes the ports' allowances, and the other half is the shared pool.
    fn share_headroom_by_port(&mut self, one_each: Bytes) {
        let one_each = Self { headroom: one_each, ..*self };
        let allowance = Bytes(one_each.pool().0 / 2 / self.ports);
        self.headroom = self.headroom.min(one_each.headroom + allowance * self.ports);
        self.port_allowance = self.is_headroom_oversubscribed().then_some(allowance);
    }
}

impl Fabric {
    /// Returns how long the slowest link or receiver takes for all that the switches and one NIC can hold.
    pub(crate) fn time_to_drain_buffers(&self) -> Duration {
        let Self { topology, settings, .. } = self;
        let switches = topology.nodes().filter(|&node| !topology.is_host(node));
        let held =
            switches.map(|it| self.switch_settings(it).buffer.0).fold(0, u64::saturating_add);
        let held = Bytes(held.saturating_add(settings.nic.receive_buffer.0));
        let rates = self.sending_rates().chain(self.all_host_rates());
        rates.map(|rate| rate.byte_time().times(held)).max().unwrap_or_default()
    }

    /// Returns the headroom that each lossless priority has at each port of `switch`, by port. If
    /// headroom is shared, this is the most that each may take.
    pub fn headrooms(&self, switch: NodeId) -> Vec<Bytes> {
        let rule = self.switch_settings(switch).headroom;
        // Under CBFC only the watchdog's escape class has PFC, and it must never drop.
        self.headrooms_under(if self.settings.uses_cbfc() { Headroom::Auto } else { rule }, switch)
    }

    /// Returns the memory that each lossless priority of each port of `switch` may take outside the shared pool and its
    /// reserve. That is its headroom, or under CBFC the memory behind its credits.
    pub(crate) fn memory_outside_pool(&self, switch: NodeId) -> Vec<Bytes> {
        match self.settings.uses_cbfc() {
            true => self.credit_limits(switch).into_iter().map(|it| it.memory).collect(),
            false => self.headrooms(switch),
        }
    }

    /// Returns what [`Self::headrooms`] would be if `switch.headroom` were this `rule`.
    pub fn headrooms_under(&self, rule: Headroom, switch: NodeId) -> Vec<Bytes> {
        self.headrooms_with(rule, switch, &self.settings_like(switch))
    }

    /// Does as [`Self::headrooms_under`] for any `node`, as if it had these `settings`.
    pub(crate) fn headrooms_with(
        &self,
        rule: Headroom,
        node: NodeId,
        settings: &crate::settings::Settings,
    ) -> Vec<Bytes> {
        let ports = self.topology.port_ids(node);
        let links = Vec::from_iter(ports.map(|port| self.topology.incoming(node, port)));
        links
            .chunk_by(|a, b| a == b)
            .flat_map(|ports| {
                let headroom = rule.on(ports[0], settings, self.largest_frame());
                std::iter::repeat_n(headroom, ports.len())
            })
            .collect()
    }

    /// Returns the layout of each slice of the buffer of `switch`. Under CBFC, the memory behind the credits counts
    /// as headroom, and only lossy packets use the shared pool.
    pub fn buffer_layout(&self, switch: NodeId) -> Vec<SliceLayout> {
        let mut slices = self.buffer_layout_for_pfc(switch);
        if self.settings.uses_cbfc() {
            for slice in &mut slices {
                *slice = SliceLayout { size: slice.size, ports: slice.ports, ..Default::default() };
            }
            for (port, memory) in (0..).map(PortId).zip(self.memory_outside_pool(switch)) {
                let slice = &mut slices[self.switch_settings(switch).slice_of(port)];
                slice.headroom += memory * self.lossless_priority_count();
                slice.headroom_limits = slice.headroom;
            }
        }
        slices
    }

    /// Returns what [`Self::buffer_layout`] would be without CBFC.
    pub fn buffer_layout_for_pfc(&self, switch: NodeId) -> Vec<SliceLayout> {
        let settings = self.switch_settings(switch);
        let size = Bytes(settings.buffer.0 / u64::from(settings.slices));
        let mut slices =
            vec![SliceLayout { size, ..SliceLayout::default() }; settings.slices.into()];
        let priorities = self.lossless_priority_count();
        for (port, headroom) in (0..).map(PortId).zip(self.headrooms(switch)) {
            let slice = &mut slices[settings.slice_of(port)];
            slice.ports += 1;
            slice.reserves = saturating_sum(slice.reserves, settings.reserve * priorities);
            slice.headroom_limits = saturating_sum(slice.headroom_limits, headroom * priorities);
        }
        // A slice without a lossless PG has no use for headroom, so none is set aside there.
        for (index, slice) in
            slices.iter_mut().enumerate().filter(|(_, it)| it.ports * priorities > 0)
        {
            slice.headroom = match settings.shared_headroom {
                Some(rule) => rule.in_slice(slice.headroom_limits, settings.slices),
                None => slice.headroom_limits,
            };
            if settings.shared_headroom == Some(SharedHeadroom::ByPort)
                && slice.pool() < settings.in_cells(self.largest_frame())
            {
                let one_each = Bytes(slice.headroom_limits.0 / priorities);
                slice.share_headroom_by_port(
                    one_each.saturating_sub(self.headroom_slack(switch, index)),
                );
            }
        }
        slices
    }

    /// Returns how much of one automatic headroom at each port of a `slice` can never fill. That headroom takes the
    /// time of the peer's last frame to bring small frames, but it brings only that one frame.
    fn headroom_slack(&self, switch: NodeId, slice: usize) -> Bytes {
        let (settings, frame) = (self.settings_like(switch), self.largest_frame());
        if settings.switch.headroom != Headroom::Auto {
            return Bytes::ZERO;
        }
        let ports =
            self.topology.port_ids(switch).filter(|&it| settings.switch.slice_of(it) == slice);
        let of_port = |port| {
            let cable = self.topology.incoming(switch, port).cable;
            let time = settings.packet.time_on_link(frame, cable.rate.byte_time());
            arrivals_within(time, cable, &settings, frame)
                .saturating_sub(settings.switch.in_cells(frame))
        };
        ports.map(of_port).sum()
    }

    /// Returns the least [`SliceLayout::port_allowance`] of any switch, with that switch.
    pub fn least_port_allowance(&self) -> Option<(Bytes, NodeId)> {
        let switches = self.topology.nodes().filter(|&it| {
            !self.topology.is_host(it)
                && self.switch_settings(it).shared_headroom == Some(SharedHeadroom::ByPort)
        });
        let of_switch = |switch| {
            let slices = self.buffer_layout(switch).into_iter();
            slices.filter_map(move |it| Some((it.port_allowance?, switch)))
        };
        switches.flat_map(of_switch).min()
    }

    /// Returns the most that one egress queue of `switch` can hold before PFC has paused all its
    /// senders or, if no priority is lossless, before it drops. This assumes that every other port
    /// feeds that queue and no other, and it ignores `switch.queue_limit`.
    pub fn max_queue_depth(&self, switch: NodeId) -> Bytes {
        let (settings, ports) = (self.switch_settings(switch), self.topology.ports(switch));
        if self.settings.uses_cbfc() {
            let credits = self.credit_limits(switch).into_iter().map(|it| it.credits);
            let of_feeders = credits.clone().sum::<u64>() - credits.min().unwrap_or_default();
            let frame = self.largest_frame();
            return settings.in_cells(frame) * (of_feeders / self.settings.cbfc.cost(frame));
        }
        let slices = self.buffer_layout(switch);
        if self.settings.priorities.lossless.is_empty() {
            // A lossy queue draws only on the slice of its own port.
            let pool = slices.iter().map(SliceLayout::pool).max().unwrap_or_default();
            return pool.scaled(settings.lossy_alpha / (1.0 + settings.lossy_alpha));
        }
        // A lossless queue draws on the slices of its ingress ports. One port is the egress and
        // feeds nothing, and the queue is deepest if that is the port which would add least.
        let (mut from_pools, mut least_added) = (Bytes::ZERO, Bytes::MAX_INPUT);
        for (index, slice) in slices.iter().enumerate().filter(|(_, slice)| slice.ports > 0) {
            let (with_all, without_one) = match settings.xoff {
                Some(xoff) => {
                    let held_by = |feeders| slice.pool().min(xoff * feeders);
                    (held_by(slice.ports), held_by(slice.ports - 1))
                }
                None => {
                    // The most is held if the ports fill one after another, each up to alpha times
                    // what it leaves free.
                    let members = (0..).map(PortId).zip(ports);
                    let members = members.filter(|&(port, _)| settings.slice_of(port) == index);
                    let kept =
                        members.map(|(_, it)| 1.0 / (1.0 + settings.alpha_at(it.cable.rate)));
                    let (by_all, most) = (kept.clone().product::<f64>(), kept.fold(0.0, f64::max));
                    (slice.pool().scaled(1.0 - by_all), slice.pool().scaled(1.0 - by_all / most))
                }
            };
            from_pools += with_all;
            least_added = least_added.min(with_all.saturating_sub(without_one));
        }
        let feeders = ports.len().saturating_sub(1) as u64;
        from_pools.saturating_sub(least_added) + settings.reserve * feeders
    }

    pub(crate) fn lossless_priority_count(&self) -> u64 {
        self.settings.priorities.lossless.iter().count() as u64
    }
}

/// Adds without overflow, so that an absurdly large input stays large until it is refused.
fn saturating_sum(a: Bytes, b: Bytes) -> Bytes {
    Bytes(a.0.saturating_add(b.0))
}
