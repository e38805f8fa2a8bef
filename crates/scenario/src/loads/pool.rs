//! Assigns hosts to loads.
//!
//! No two loads that ask for a number of hosts share a server, and a host that is in no server counts
//! as a server of one. A job fills its servers. Any other load that is spread or random takes a few
//! hosts from each of more servers, if there are servers to spare. If the fabric has storage hosts,
//! they are handed out separately.

use std::collections::{BTreeMap, VecDeque};

use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::random::Random;
use fabric_model::settings::HostList;
use fabric_model::topology::Topology;
use fabric_model::workload::nic_of;

use super::hosts::{Hosts, Placement};
use super::placement::{self, Allocation, Side, Unit};
use crate::error::Error;
use crate::topology::reach;

/// What one load asks for.
#[derive(Clone, Copy)]
pub(super) struct HostRequest<'a> {
    pub hosts: &'a Hosts,
    pub role: Role,
    pub placement: Placement,
    /// A count of hosts is wanted this many times over.
    pub copies: u32,
    /// Under [`Placement::Scheduler`], the probability that a server is replaced by a random one.
    pub fragmentation: f64,
    /// Whether each host sends only to one partner.
    pub in_pairs: bool,
    /// Whether it takes no more servers than it needs, even if its traffic then stays in a scale-up domain.
    pub is_compact: bool,
}

/// What a load does with its hosts, which decides where a count of them or "all" is taken from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// The ranks of a job. They are GPUs, and need not have a NIC of their own.
    Rank,
    /// The hosts that answer reads. They are storage hosts, if the fabric has any.
    StorageServer,
    /// The hosts that read. If the fabric has storage hosts, these are GPUs that may also be ranks.
    StorageClient,
    /// Hosts that only send to each other.
    Peer,
}

/// The hosts that no load has taken.
#[derive(Clone)]
pub(super) struct HostPool<'a> {
    topology: &'a Topology,
    /// Indexed by [`Supply`].
    supplies: [FreeHosts; 3],
    random: Random,
    /// Whether hosts that send to each other are drawn from different scale-up domains.
    parts_domains: bool,
}

/// A set of hosts from which counts are drawn. The last two are used only with storage hosts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Supply {
    Servers,
    Storage,
    /// Every GPU that can reach the storage hosts, whatever else it does.
    StorageClients,
}

/// The free part of a supply, in units that are handed out whole: servers, or single hosts.
#[derive(Clone)]
struct FreeHosts {
    packed: VecDeque<Vec<NodeId>>,
    spread: VecDeque<Vec<NodeId>>,
    scheduled: VecDeque<Vec<NodeId>>,
    shuffled: VecDeque<Vec<NodeId>>,
    /// Whether `shuffled` is known to hold only hosts that reach each other.
    is_connected: bool,
    sizing: Sizing,
}

/// Says how many units of one supply a request gets.
#[derive(Clone, Copy)]
struct Sizing {
    /// How many hosts of a unit each role can use, indexed by [`Role`].
    usable: [usize; 4],
    /// The number of leaves, or in a fabric with rails the number of groups of leaves.
    leaves: usize,
    /// Whether a host reaches those of other units only on its own rail.
    are_rails_apart: bool,
    /// How many hosts of a unit are on one rail, if the rails are apart.
    on_rail: usize,
    /// No request gets more units than this, unless it needs them.
    limit: usize,
}

impl Sizing {
    /// Shares the units that the `requests` do not need equally among those that would like more.
    fn new(free: &[Vec<NodeId>], requests: &[HostRequest], topology: &Topology) -> Self {
        let unit = free.first().map_or(&[][..], Vec::as_slice);
        let roles = [Role::Rank, Role::StorageServer, Role::StorageClient, Role::Peer];
        let usable = roles.map(|role| role.usable(unit, topology).len().max(1));
        let leaves = placement::count_leaves(free, topology).max(1);
        let peers = Vec::from_iter(free.iter().take(2).map(|it| Role::Peer.usable(it, topology)));
        let are_rails_apart =
            usable[Role::Peer as usize] > 1 && placement::are_rails_apart(&peers, topology);
        let on_rail = match &peers[..] {
            [first, second] if are_rails_apart => {
                second.iter().filter(|&&host| topology.connects(first[0], host)).count()
            }
            _ => 0,
        };
        let fits = |&limit: &usize| {
            let sizing = Self { usable, leaves, are_rails_apart, on_rail, limit };
            let units = requests.iter().map(|&it| sizing.units(it));
            units.fold(0, usize::saturating_add) <= free.len()
        };
        let limit = Vec::from_iter(1..=free.len()).partition_point(fits);
        Self { usable, leaves, are_rails_apart, on_rail, limit }
    }

    /// Returns how many units `request` gets for all its copies.
    fn units(&self, request: HostRequest) -> usize {
        self.units_each(request).saturating_mul(request.copies as usize)
    }

    /// Returns how many units each copy of `request` gets.
    fn units_each(&self, request: HostRequest) -> usize {
        let Hosts::Count(count) = *request.hosts else { return 0 };
        let count = count as usize;
        let needed = count.div_ceil(self.usable[request.role as usize]);
        let wanted = match request.placement {
            _ if self.stays_in_a_domain(request) => needed,
            _ if self.needs_one_rail(request) => count,
            // Each server then has another with which to make pairs, rail by rail.
            _ if request.is_packed_background() && self.are_rails_apart => {
                needed.next_multiple_of(2)
            }
            // Background traffic inside one server would never reach the network.
            _ if request.is_packed_background() => needed.max(2),
            _ if request.fills_servers() => needed,
            Placement::Spread if self.are_rails_apart && request.in_pairs => {
                needed.next_multiple_of(self.leaves * (1 + self.leaves % 2))
            }
            // The hosts of one server do not send to each other through the network.
            Placement::Spread => needed.max(2).next_multiple_of(self.leaves),
            _ => count,
        };
        wanted.min(count).min(self.limit).max(needed)
    }

    /// Returns whether the hosts of `request` can reach all that they send to only if they are on one rail.
    fn needs_one_rail(&self, request: HostRequest) -> bool {
        self.are_rails_apart && !request.fills_servers() && !request.in_pairs
    }

    /// Returns by how many the hosts of `request` exceed those that its units have on one rail, if it needs one rail.
    fn excess(&self, request: HostRequest) -> usize {
        match *request.hosts {
            Hosts::Count(count) if self.needs_one_rail(request) => {
                (count as usize).saturating_sub(self.units(request).saturating_mul(self.on_rail))
            }
            _ => 0,
        }
    }

    /// For a `request` with an [excess](Self::excess), returns the most units that it can have outside the
    /// scale-up domain of its partners, if so many free ones lie `inside` and `outside`. The excess has to
    /// be inside, because nothing else reaches another rail.
    ///
    /// Returns `None` if that would keep most of its hosts off the network while units outside are left over.
    fn most_outside(&self, request: HostRequest, inside: usize, outside: usize) -> Option<usize> {
        let (units, excess) = (self.units(request), self.excess(request));
        let off_rail =
            self.usable[request.role as usize].checked_sub(self.on_rail).filter(|&it| it > 0)?;
        let most = units.checked_sub(excess.div_ceil(off_rail))?.min(outside);
        let are_most_outside = 2 * most * self.on_rail > units * self.on_rail + excess;
        (most > 0 && units - most <= inside && (most == outside || are_most_outside))
            .then_some(most)
    }

    /// Returns whether a packed `request` has too few servers for that or is compact, so that only a scale-up domain can carry it.
    fn stays_in_a_domain(&self, request: HostRequest) -> bool {
        let is_too_large = matches!(*request.hosts, Hosts::Count(it) if it as usize > self.limit);
        request.is_compact || (self.needs_one_rail(request) && request.is_packed() && is_too_large)
    }
}

impl Role {
    /// Returns the hosts of `unit` that can have this role. All but ranks need a link of their own.
    fn usable(self, unit: &[NodeId], topology: &Topology) -> Vec<NodeId> {
        let can_use = |&host: &NodeId| match self {
            Self::Rank => true,
            Self::Peer => topology.has_nic(host),
            Self::StorageServer | Self::StorageClient => !topology.ports(host).is_empty(),
        };
        unit.iter().copied().filter(can_use).collect()
    }
}

impl<'a> HostRequest<'a> {
    /// Returns a request for one copy of `hosts`, without fragmentation.
    pub fn new(hosts: &'a Hosts, role: Role, placement: Placement) -> Self {
        Self {
            hosts,
            role,
            placement,
            copies: 1,
            fragmentation: 0.0,
            in_pairs: false,
            is_compact: false,
        }
    }

    /// Refuses a `fragmentation` that is not a probability, or that would have no effect.
    pub fn check_fragmentation(self) -> Result<(), Invalid> {
        require((0.0..=1.0).contains(&self.fragmentation), "fragmentation", "from 0 to 1")?;
        let is_scheduled =
            self.placement == Placement::Scheduler && matches!(self.hosts, Hosts::Count(_));
        let expected = "0, unless `placement` is \"scheduler\" and `ranks` is a number";
        require(is_scheduled || self.fragmentation == 0.0, "fragmentation", expected)
    }

    fn supply(self, topology: &Topology) -> Supply {
        match self.role {
            _ if topology.storage_hosts().is_empty() => Supply::Servers,
            Role::StorageServer => Supply::Storage,
            Role::StorageClient => Supply::StorageClients,
            Role::Rank | Role::Peer => Supply::Servers,
        }
    }

    /// Returns whether it takes all hosts of one server before any of the next.
    fn fills_servers(self) -> bool {
        self.role == Role::Rank || (self.is_packed() && self.role != Role::Peer)
    }

    /// Returns whether it takes equally many hosts of each of a few neighbouring servers.
    fn is_packed_background(self) -> bool {
        self.is_packed() && self.role == Role::Peer
    }

    pub fn is_packed(self) -> bool {
        matches!(self.placement, Placement::Packed | Placement::Scheduler)
    }
}

impl FreeHosts {
    /// Divides the `free` units among the placements that the `requests` use.
    fn new(
        mut free: Vec<Vec<NodeId>>,
        requests: &[HostRequest],
        topology: &Topology,
        random: &mut Random,
    ) -> Self {
        let sizing = Sizing::new(&free, requests, topology);
        let units = |request: &HostRequest| sizing.units(*request);
        let using = |placement| requests.iter().filter(move |it| it.placement == placement);

        let to_pack = using(Placement::Packed).map(units).fold(0, usize::saturating_add);
        let packed = free.drain(..to_pack.min(free.len())).collect();
        // No more copies can be placed than there are units.
        let each_copy = |it: &HostRequest| {
            std::iter::repeat_n(sizing.units_each(*it), free.len().min(it.copies as usize))
        };
        let counts = Vec::from_iter(using(Placement::Spread).flat_map(each_copy));
        let spread = placement::spread(&mut free, &counts, topology, random).into();
        let allocation =
            |it: &HostRequest| Allocation { units: units(it), fragmentation: it.fragmentation };
        let allocations = Vec::from_iter(using(Placement::Scheduler).map(allocation));
        let scheduled = placement::schedule(&mut free, &allocations, topology, random).into();
        random.shuffle(&mut free);
        Self { packed, spread, scheduled, shuffled: free.into(), is_connected: false, sizing }
    }

    /// Returns the next `count` units of a `placement`, and those that they may be exchanged for.
    fn next_and_spare(
        &mut self,
        count: usize,
        placement: Placement,
    ) -> Option<(&mut [Unit], &mut [Unit])> {
        let shuffled = self.shuffled.make_contiguous();
        let own = match placement {
            Placement::Random => return shuffled.split_at_mut_checked(count),
            Placement::Spread => &mut self.spread,
            Placement::Packed => &mut self.packed,
            Placement::Scheduler => &mut self.scheduled,
        };
        own.make_contiguous().get_mut(..count).zip(Some(shuffled))
    }

    /// Keeps the next `count` units of a `placement` from lying mostly in one scale-up domain.
    fn vary_domains(&mut self, count: usize, placement: Placement, topology: &Topology) {
        if let Some((units, spare)) = self.next_and_spare(count, placement) {
            placement::vary_domains(units, spare, placement == Placement::Spread, topology);
        }
    }
}

impl<'a> HostPool<'a> {
    /// Sets aside first what `requests` list and then what they pack, spread and schedule, so
    /// that their order in the file cannot scatter a packed job.
    pub fn new<'c>(
        topology: &'a Topology,
        requests: impl Iterator<Item = HostRequest<'c>>,
        mut random: Random,
    ) -> Self {
        let requests = Vec::from_iter(requests);
        let supplies = [Supply::Servers, Supply::Storage, Supply::StorageClients].map(|supply| {
            let own = requests.iter().copied().filter(|it| it.supply(topology) == supply);
            let free = unlisted_units(supply, &requests, topology);
            FreeHosts::new(free, &Vec::from_iter(own), topology, &mut random)
        });
        Self { topology, supplies, random, parts_domains: true }
    }

    /// The hosts for one of the requests that the pool was made with. They are all different. If the
    /// request fills its servers, the hosts of each come together, in the order of their local indices.
    pub fn take(&mut self, request: HostRequest) -> Result<Vec<NodeId>, Error> {
        self.take_for(request, None)
    }

    /// As [`Self::take`]. Where nothing joins the rails, scattered hosts are drawn from the rail of their `peer`.
    fn take_for(
        &mut self,
        request: HostRequest,
        peer: Option<NodeId>,
    ) -> Result<Vec<NodeId>, Error> {
        let topology = self.topology;
        let all_of = |supply| request.role.usable(&units_of(supply, topology).concat(), topology);
        match request.hosts {
            Hosts::All if request.role == Role::Peer => {
                let mut hosts = [all_of(Supply::Servers), all_of(Supply::Storage)].concat();
                hosts.sort_unstable();
                Ok(hosts)
            }
            Hosts::All => Ok(all_of(request.supply(topology))),
            Hosts::Gpus => Ok(all_of(Supply::Servers)),
            Hosts::Storage if topology.storage_hosts().is_empty() => {
                Err(Error::new("the fabric has no storage hosts", "add a [storage] table"))
            }
            Hosts::Storage => Ok(topology.storage_hosts().to_vec()),
            &Hosts::Count(count) => self.draw(count as usize, request, peer),
            Hosts::Listed(list) => reach::check_list(topology, list),
        }
    }

    /// Lets `take` draw hosts and check that they reach each other. If that fails, it draws again without parting
    /// their domains, because a scale-up domain joins hosts that the network may not.
    pub fn apart_if_possible<T>(
        &mut self,
        take: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let untouched = self.clone();
        take(self).or_else(|_| {
            *self = Self { parts_domains: false, ..untouched };
            let taken = take(self);
            self.parts_domains = true;
            taken
        })
    }

    /// As [`Self::take`], but if it can it draws no host in a scale-up domain of the `others`.
    pub fn take_apart_from(
        &mut self,
        request: HostRequest,
        others: &[NodeId],
    ) -> Result<Vec<NodeId>, Error> {
        if self.fit_to_rail(request, others).is_none() {
            self.separate(request, None, others);
        }
        self.take_for(request, others.first().copied())
    }

    /// Takes the hosts of two `requests` that have one placement and send to each other. If it can, it
    /// draws them so that no scale-up domain has hosts of both.
    pub fn take_apart(&mut self, requests: [HostRequest; 2]) -> [Result<Vec<NodeId>, Error>; 2] {
        let [first, second] = requests;
        let is_drawn = |request: HostRequest| matches!(request.hosts, Hosts::Count(_));
        if !is_drawn(second) {
            let second = self.take(second);
            return [self.take_apart_from(first, second.as_deref().unwrap_or_default()), second];
        }
        if is_drawn(first) && first.supply(self.topology) == second.supply(self.topology) {
            if let Some(side) = self.gather_smaller_side(requests) {
                let few = self.take(requests[side]);
                let many =
                    self.take_apart_from(requests[1 - side], few.as_deref().unwrap_or_default());
                return if side == 0 { [few, many] } else { [many, few] };
            }
            self.separate(first, Some(second), &[]);
            return requests.map(|request| self.take(request));
        }
        let first = self.take(first);
        let second = self.take_apart_from(second, first.as_deref().unwrap_or_default());
        [first, second]
    }

    /// Chooses the next units for a `request` that has more hosts than they have on the rail of the `others`.
    /// As many as possible lie outside the domain of the `others`, and give only their hosts on that rail.
    ///
    /// Returns `None`, and changes nothing, if the request is not such a one or cannot be placed so.
    fn fit_to_rail(&mut self, request: HostRequest, others: &[NodeId]) -> Option<()> {
        let (topology, (&peer, rest)) = (self.topology, others.split_first()?);
        let free = &mut self.supplies[request.supply(topology) as usize];
        let sizing = free.sizing;
        let is_beside =
            |&it: &NodeId| topology.share_domain(it, peer) && topology.connects(it, peer);
        if sizing.excess(request) == 0 || !topology.has_nic(peer) || !rest.iter().all(is_beside) {
            return None;
        }
        let (units, spare) = free.next_and_spare(sizing.units(request), request.placement)?;
        // An exchange would leave spread units less even.
        let spare = if request.placement == Placement::Random { spare } else { &mut [] };
        let is_inside = |unit: &Unit| topology.share_domain(unit[0], peer);
        let inside = units.iter().chain(&*spare).filter(|it| is_inside(it)).count();
        let outside = sizing.most_outside(request, inside, units.len() + spare.len() - inside)?;
        let mut wanted = [outside, units.len() - outside];
        let (chosen, left): (Vec<_>, Vec<_>) =
            units.iter().chain(&*spare).cloned().partition(|unit| {
                let wanted = &mut wanted[usize::from(is_inside(unit))];
                wanted.checked_sub(1).map(|fewer| *wanted = fewer).is_some()
            });
        units.clone_from_slice(&chosen);
        spare.clone_from_slice(&left);
        for unit in units.iter_mut().filter(|it| !is_inside(it)) {
            unit.retain(|&host| topology.connects(host, peer));
        }
        Some(())
    }

    /// If just one of two drawn sides has more hosts than its units have on one rail, makes the units of the other
    /// the next to be drawn, and returns its index. Random ones are exchanged so that they share a scale-up domain.
    fn gather_smaller_side(&mut self, requests: [HostRequest; 2]) -> Option<usize> {
        let topology = self.topology;
        let free = &mut self.supplies[requests[0].supply(topology) as usize];
        let sizing = free.sizing;
        let side = match requests.map(|it| sizing.excess(it) > 0) {
            [false, true] => 0,
            [true, false] => 1,
            _ => return None,
        };
        let (few, many) = (sizing.units(requests[side]), sizing.units(requests[1 - side]));
        if requests[side].placement == Placement::Spread {
            free.spread
                .make_contiguous()
                .get_mut(..few.checked_add(many)?)?
                .rotate_right(few * side);
            return Some(side);
        }
        let units = free.shuffled.make_contiguous();
        let domain = |unit: &Unit| topology.domain_of(unit[0]);
        let mut sizes = BTreeMap::<_, usize>::new();
        units.iter().filter_map(domain).for_each(|it| *sizes.entry(it).or_default() += 1);
        let has_room = |it: &_| {
            let (size, larger) = (sizes[it], requests[1 - side]);
            size >= few && sizing.most_outside(larger, size - few, units.len() - size).is_some()
        };
        let home = units.iter().filter_map(domain).find(has_room)?;
        for place in 0..few {
            let found = units[place..].iter().position(|it| domain(it) == Some(home))?;
            units.swap(place, place + found);
        }
        Some(side)
    }

    /// Keeps the units that `first` is about to draw out of the domains of the `others`, and of the units
    /// that `second` draws after it.
    fn separate(&mut self, first: HostRequest, second: Option<HostRequest>, others: &[NodeId]) {
        if !self.parts_domains {
            return;
        }
        let topology = self.topology;
        let free = &mut self.supplies[first.supply(topology) as usize];
        let own = free.sizing.units(first);
        let all = own.saturating_add(second.map_or(0, |it| free.sizing.units(it)));
        let Some((units, spare)) = free.next_and_spare(all, first.placement) else { return };
        let fixed = others.iter().filter_map(|&host| topology.domain_of(host)).collect();
        let mut sides = [
            Side { units: units[..own].to_vec(), ..Side::default() },
            Side { units: units[own..].to_vec(), fixed },
        ];
        placement::separate_sides(&mut sides, spare, first.placement, topology);
        units.clone_from_slice(&sides.map(|side| side.units).concat());
    }

    /// Draws `count` hosts for each copy of `request`.
    fn draw(
        &mut self,
        count: usize,
        request: HostRequest,
        peer: Option<NodeId>,
    ) -> Result<Vec<NodeId>, Error> {
        let topology = self.topology;
        let supply = request.supply(topology);
        let free = &mut self.supplies[supply as usize];
        if request.placement == Placement::Random && !free.is_connected {
            // Otherwise one seed could pass and the next fail. Servers are alike, so their first
            // hosts stand for them. Clients need to reach only the storage hosts.
            let first =
                |&host| topology.server_of(host).map_or(host, |it| topology.hosts_of(it)[0]);
            let firsts =
                Vec::from_iter(free.shuffled.iter().filter_map(|it| it.first()).map(first));
            if supply != Supply::StorageClients {
                reach::check_all(topology, &firsts)?;
            }
            free.is_connected = true;
        }
        let units_each = free.sizing.units_each(request);
        let are_rails_apart = free.sizing.are_rails_apart;
        let pairs_by_rail = are_rails_apart && request.in_pairs;
        if request.role == Role::Peer && !free.sizing.stays_in_a_domain(request) {
            free.vary_domains(units_each, request.placement, topology);
        }
        let free = match request.placement {
            Placement::Packed => &mut free.packed,
            Placement::Spread => &mut free.spread,
            Placement::Scheduler => &mut free.scheduled,
            Placement::Random => &mut free.shuffled,
        };
        let usable = |unit: &[NodeId]| request.role.usable(unit, topology);
        let available: usize = free.iter().map(|unit| usable(unit).len()).sum();
        let mut hosts = Vec::new();
        for _ in 0..request.copies {
            let (mut units, mut found) = (Vec::new(), 0);
            while found < count || (!request.fills_servers() && units.len() < units_each) {
                let Some(unit) = free.pop_front().map(|unit| usable(&unit)) else { break };
                found += unit.len();
                units.push(unit);
            }
            if found < count {
                let wanted = count.saturating_mul(request.copies as usize);
                return Err(too_few(wanted, available, supply, topology));
            }
            if request.fills_servers() || units.iter().all(|unit| unit.len() <= 1) {
                hosts.extend(units.into_iter().flatten().take(count));
            } else if request.is_packed_background() && !pairs_by_rail {
                hosts.extend(placement::share_equally(units, count));
            } else {
                // The servers that give one host more than the others must make pairs among themselves.
                if pairs_by_rail || (request.in_pairs && !count.is_multiple_of(units.len())) {
                    placement::separate_servers(&mut units, topology);
                }
                // Without a peer, the first host gives the rail, of which a server may have several hosts.
                let first = units[0].first().copied().filter(|_| !request.in_pairs);
                if let Some(peer) = peer.or(first).filter(|_| are_rails_apart) {
                    let is_cut_off =
                        |&host: &NodeId| host != peer && !topology.connects(host, peer);
                    units.iter_mut().for_each(|unit| unit.sort_by_key(is_cut_off));
                }
                let is_even = request.placement == Placement::Spread;
                hosts.extend(placement::deal(
                    units,
                    count,
                    is_even,
                    are_rails_apart,
                    topology,
                    &mut self.random,
                ));
            }
        }
        Ok(hosts)
    }
}

fn too_few(wanted: usize, available: usize, supply: Supply, topology: &Topology) -> Error {
    let what = if supply == Supply::Storage { "storage hosts" } else { "hosts" };
    let mut problem =
        format!("this needs {wanted} {what} of its own, but only {available} are free");
    if supply == Supply::Servers && topology.servers().len() > 0 {
        problem += ", and each load or job takes whole servers";
    }
    let remedy =
        "ask for fewer, enlarge the topology, or share hosts by writing \"0-63\" or \"all\"";
    Error::new(problem, remedy)
}

/// Draws the hosts of `request` from only those that reach all of its `partners`, and returns them as a list.
///
/// Returns `None` if the seed does not decide whether they do, or if the `requests` leave too few of them.
pub(super) fn list_within_reach(
    request: HostRequest,
    partners: HostRequest,
    requests: &[HostRequest],
    topology: &Topology,
    random: &mut Random,
) -> Option<Hosts> {
    let (&Hosts::Count(count), Hosts::Listed(list)) = (request.hosts, partners.hosts) else {
        return None;
    };
    // A rank without a NIC writes through a neighbour that has one.
    let sender = |role, host| if role == Role::Rank { nic_of(host, topology) } else { host };
    let (count, listed) = (count as usize, reach::check_list(topology, list).ok()?);
    let peers = Vec::from_iter(listed.into_iter().map(|it| sender(partners.role, it)));
    let reaches = |&host: &NodeId| {
        let host = sender(request.role, host);
        peers.iter().all(|&it| reach::check_pair(topology, host, it).is_ok())
    };
    let within_reach = |unit: &Unit| match request.role {
        Role::Rank if unit.iter().take(count).all(reaches) => unit.clone(),
        Role::Rank => Vec::new(),
        role => role.usable(unit, topology).into_iter().filter(reaches).collect(),
    };
    let free = unlisted_units(request.supply(topology), requests, topology);
    let mut units = Vec::from_iter(free.iter().map(within_reach));
    let uses_network = |&host: &NodeId| peers.iter().all(|&it| topology.connects(host, it));
    if request.is_packed() || units.iter().all(|unit| unit.iter().any(uses_network)) {
        return None;
    }
    units.retain(|unit| !unit.is_empty());
    let each = count.div_ceil(units.iter().map(Vec::len).min()?);
    let needed = each.checked_mul(request.copies as usize).filter(|&it| it <= units.len())?;
    let is_apart = |unit: &Unit| !peers.iter().any(|&it| topology.share_domain(unit[0], it));
    if units.iter().filter(|it| is_apart(it)).count() >= needed {
        units.retain(is_apart);
    }
    random.shuffle(&mut units);
    if request.placement == Placement::Spread {
        let counts = vec![each; request.copies as usize];
        units = placement::spread(&mut units, &counts, topology, random);
    }
    let hosts = units[..needed].chunks(each).flat_map(|it| it.iter().flatten().take(count));
    Some(Hosts::Listed(HostList(hosts.map(|it| it.0..=it.0).collect())))
}

/// Returns the units of `supply` of which none of the `requests` has listed a host.
fn unlisted_units(supply: Supply, requests: &[HostRequest], topology: &Topology) -> Vec<Unit> {
    // A listed storage host is not free, whichever load lists it.
    let listing = requests.iter().copied().filter(|it| match supply {
        Supply::Storage => true,
        Supply::Servers => it.supply(topology) != Supply::StorageClients,
        Supply::StorageClients => it.supply(topology) == supply,
    });
    let is_listed = listed_hosts(topology, listing);
    let mut free = units_of(supply, topology);
    free.retain(|unit| unit.iter().all(|host| !is_listed[host.index()]));
    free
}

/// Returns whether each node is in a list of one of the `requests`.
fn listed_hosts<'c>(
    topology: &Topology,
    requests: impl Iterator<Item = HostRequest<'c>>,
) -> Vec<bool> {
    let mut is_listed = vec![false; topology.node_count()];
    for request in requests {
        let Hosts::Listed(list) = request.hosts else { continue };
        for ids in &list.0 {
            let flags = is_listed.iter_mut().take(*ids.end() as usize + 1);
            flags.skip(*ids.start() as usize).for_each(|flag| *flag = true);
        }
    }
    is_listed
}

/// Returns all units of `supply`, in the order of their first hosts.
fn units_of(supply: Supply, topology: &Topology) -> Vec<Vec<NodeId>> {
    let unit = |host| {
        let is_linked = !topology.ports(host).is_empty();
        let is_storage = topology.is_storage(host);
        match (supply, topology.server_of(host)) {
            (Supply::Storage, _) => is_storage.then(|| vec![host]),
            (Supply::Servers, Some(server)) => {
                (topology.local_index(host) == 0).then(|| topology.hosts_of(server).to_vec())
            }
            _ => (is_linked && !is_storage).then(|| vec![host]),
        }
    };
    topology.hosts().filter_map(unit).collect()
}
