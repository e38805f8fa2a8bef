//! The hosts of one scale-up domain, or a single host that is in none.
//!
//! Events between such hosts take far less than a step, so one thread handles them all, in order of time.

use fabric_model::ids::NodeId;
use fabric_model::packet::HostEvent;
use fabric_model::topology::Topology;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::clock::{NEVER, Picos, SLOT};
use crate::context::{Context, Delivery, Post};
use crate::host::Host;
use crate::nic::Visits;

/// Where a host is: the index of its domain, and its index in that.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Place {
    pub domain: u32,
    pub index: u32,
}

/// Returns the hosts of each domain, and the place of each node that is a host.
pub(crate) fn layout(topology: &Topology) -> (Vec<Vec<NodeId>>, Vec<Place>) {
    let mut domains =
        Vec::from_iter(topology.domains().map(|it| topology.hosts_of_domain(it).to_vec()));
    let alone = topology.hosts().filter(|&host| topology.domain_of(host).is_none());
    domains.extend(alone.map(|host| vec![host]));
    let mut places = vec![Place::default(); topology.node_count()];
    for (domain, hosts) in (0..).zip(&domains) {
        for (index, host) in (0..).zip(hosts) {
            places[host.index()] = Place { domain, index };
        }
    }
    (domains, places)
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Domain {
    /// For each host, when its next event is due, and when its NIC next has something to do.
    events: SmallVec<[Picos; 8]>,
    wakes: SmallVec<[Picos; 8]>,
    pub hosts: Vec<Host>,
    number: u32,
}

impl Domain {
    pub fn new(number: u32, hosts: Vec<Host>) -> Self {
        let events = hosts.iter().map(Host::next_event).collect();
        Self { events, wakes: hosts.iter().map(|host| host.nic.wakes_at).collect(), hosts, number }
    }

    /// Returns when any host next has something to do.
    #[inline]
    pub fn next_event(&self) -> Picos {
        self.events
            .iter()
            .zip(&self.wakes)
            .map(|(&event, &wake)| event.min(wake))
            .min()
            .unwrap_or(NEVER)
    }

    #[inline]
    pub fn expect(&mut self, index: u32, delivery: Delivery) {
        let index = index as usize;
        self.events[index] = self.events[index].min(delivery.at);
        self.hosts[index].deliveries.add(delivery);
    }

    /// Gives a host an out-of-band event, and returns when that is handled.
    #[inline]
    pub fn receive(&mut self, index: u32, event: HostEvent, earliest: Picos) -> Picos {
        let at = self.hosts[index as usize].receive(event, earliest);
        self.events[index as usize] = self.events[index as usize].min(at);
        at
    }

    /// Runs the workloads to the end of the step. Their events for other domains go to `outgoing`.
    /// Returns how many events they have handled.
    pub fn run_workloads(
        &mut self,
        places: &[Place],
        outgoing: &mut Vec<HostEvent>,
        cx: &mut Context<'_>,
    ) -> u64 {
        let mut events = 0;
        let earliest = cx.step.from - cx.step.from % SLOT;
        loop {
            let (mut index, mut at) = (0, NEVER);
            for (other, &event) in self.events.iter().enumerate() {
                if event < at {
                    (index, at) = (other, event);
                }
            }
            if at >= cx.step.until {
                return events;
            }
            events += 1;
            let host = &mut self.hosts[index];
            host.handle_event(index as u32, at, earliest, cx);
            self.events[index] = host.next_event();
            for event in cx.out.events.iter_mut().flat_map(|it| it.drain(..)) {
                let place = places[event.host.index()];
                if place.domain == self.number {
                    self.receive(place.index, event, earliest);
                } else {
                    outgoing.push(event);
                }
            }
        }
    }

    /// Gives the NICs the messages that the workloads have made due. It takes several short passes, so that
    /// the cache misses of different messages overlap.
    pub fn post(&mut self, cx: &mut Context<'_>) {
        if cx.posts.is_empty() {
            return;
        }
        let (mut posts, mut due) = (std::mem::take(&mut cx.posts), std::mem::take(&mut cx.due));
        for (post, ready) in posts.iter().zip(&due) {
            self.hosts[post.host as usize].nic.prefetch_connection(ready);
        }
        for (post, ready) in posts.iter_mut().zip(&due) {
            self.hosts[post.host as usize].nic.assign(ready, post, cx);
        }
        for post in &posts {
            let qp = self.hosts[post.host as usize].nic.qps.get(post.slot as usize);
            qp.inspect(|it| it.prefetch_place_of_message());
        }
        for (&post, ready) in posts.iter().zip(&due).filter(|it| it.0.slot != Post::SENT) {
            let nic = &mut self.hosts[post.host as usize].nic;
            nic.post(ready, post, cx);
            self.wakes[post.host as usize] = nic.wakes_at;
        }
        for post in posts.drain(..).filter(|it| it.slot != Post::SENT) {
            self.hosts[post.host as usize].nic.make_room();
        }
        due.clear();
        (cx.posts, cx.due) = (posts, due);
    }

    #[inline(always)]
    pub fn prefetch(&self, stage: usize, until: Picos) {
        for (host, _) in self.hosts.iter().zip(&self.events).filter(|it| *it.1 < until) {
            host.prefetch(stage, until);
        }
    }

    /// Iterates over the indexes of the hosts whose NICs have something to do before `until`.
    #[inline]
    pub fn senders(&self, until: Picos) -> impl Iterator<Item = usize> {
        self.wakes.iter().enumerate().filter(move |it| *it.1 < until).map(|it| it.0)
    }

    /// Lets the NIC of the host at this `index` send.
    #[inline]
    pub fn send(&mut self, index: usize, visits: &mut Visits, cx: &mut Context<'_>) {
        self.hosts[index].nic.send(self.events[index], visits, cx);
    }

    /// Ends the step of the host at this `index`.
    #[inline]
    pub fn settle(&mut self, index: usize, cx: &mut Context<'_>) {
        let nic = &mut self.hosts[index].nic;
        nic.settle(cx);
        self.wakes[index] = nic.wakes_at;
        self.events[index] = self.events[index].min(nic.completions.next_time());
    }

    pub fn follow_routes(&mut self, cx: &Context<'_>) {
        for (host, wake) in self.hosts.iter_mut().zip(&mut self.wakes) {
            host.nic.follow_routes(cx);
            *wake = host.nic.wakes_at;
        }
    }
}
