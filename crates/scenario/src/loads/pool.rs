//! Assigns hosts to loads.

use std::collections::VecDeque;

use fabric_model::ids::NodeId;
use fabric_model::random::Random;
use fabric_model::topology::Topology;

use super::hosts::{Hosts, Placement};
use crate::error::Error;
use crate::topology::reach;

/// What one load asks for.
#[derive(Clone, Copy)]
pub(super) struct HostRequest<'a> {
    pub hosts: &'a Hosts,
    pub placement: Placement,
    /// A count of hosts is wanted this many times over.
    pub copies: u32,
}

/// The hosts that no load has taken.
pub(super) struct HostPool<'a> {
    topology: &'a Topology,
    packed: VecDeque<NodeId>,
    shuffled: VecDeque<NodeId>,
    /// Whether `shuffled` is known to hold only hosts that reach each other.
    is_connected: bool,
}

impl HostRequest<'_> {
    /// How many hosts it draws from the pool.
    fn count(self) -> usize {
        match *self.hosts {
            Hosts::Count(count) => (count as usize).saturating_mul(self.copies as usize),
            Hosts::Listed(_) | Hosts::All => 0,
        }
    }
}

impl<'a> HostPool<'a> {
    /// Sets aside first what `requests` list and then what they pack, so that their order in the
    /// file cannot scatter a packed job.
    pub fn new<'c>(
        topology: &'a Topology,
        requests: impl Iterator<Item = HostRequest<'c>>,
        mut random: Random,
    ) -> Self {
        let (mut is_listed, mut to_pack) = (vec![false; topology.node_count()], 0usize);
        for request in requests {
            if let Hosts::Listed(list) = request.hosts {
                for ids in &list.0 {
                    let flags = is_listed.iter_mut().take(*ids.end() as usize + 1);
                    flags.skip(*ids.start() as usize).for_each(|flag| *flag = true);
                }
            } else if request.placement == Placement::Packed {
                to_pack = to_pack.saturating_add(request.count());
            }
        }
        let mut free = linked_hosts(topology).filter(|host| !is_listed[host.index()]);
        let packed = free.by_ref().take(to_pack).collect();
        let mut shuffled: Vec<_> = free.collect();
        random.shuffle(&mut shuffled);
        Self { topology, packed, shuffled: shuffled.into(), is_connected: false }
    }

    /// The hosts for one of the requests that the pool was made with. They are all different.
    pub fn take(&mut self, request: HostRequest) -> Result<Vec<NodeId>, Error> {
        match request.hosts {
            Hosts::All => Ok(linked_hosts(self.topology).collect()),
            Hosts::Count(_) => self.draw(request.count(), request.placement),
            Hosts::Listed(list) => reach::check_list(self.topology, list),
        }
    }

    fn draw(&mut self, count: usize, placement: Placement) -> Result<Vec<NodeId>, Error> {
        if placement == Placement::Random && !self.is_connected {
            // Otherwise one seed could pass and the next fail.
            reach::check_all(self.topology, self.shuffled.make_contiguous())?;
            self.is_connected = true;
        }
        let free = match placement {
            Placement::Packed => &mut self.packed,
            Placement::Random => &mut self.shuffled,
        };
        if count > free.len() {
            return Err(Error::new(
                format!("this needs {count} hosts of its own, but only {} are free", free.len()),
                "ask for fewer, enlarge the topology, or share hosts by writing \"0-63\" or \"all\"",
            ));
        }
        Ok(free.drain(..count).collect())
    }
}

fn linked_hosts(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.hosts().filter(|&host| !topology.ports(host).is_empty())
}
