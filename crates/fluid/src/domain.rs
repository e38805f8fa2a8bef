//! The hosts of one scale-up domain, or a single host that is in none.
//!
//! Events between such hosts take far less than a step, so one thread handles them all, in order of time.

use fabric_model::ids::NodeId;
use fabric_model::packet::HostEvent;
use fabric_model::topology::Topology;
use serde::{Deserialize, Serialize};

use crate::clock::{Picos, SLOT};
use crate::context::{Context, Delivery, Post};
use crate::host::Host;
use crate::nic::Visits;
use crate::times::Times;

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
    events: Times,
    wakes: Times,
    pub hosts: Vec<Host>,
    number: u32,
}

impl Domain {
    pub fn new(number: u32, hosts: Vec<Host>) -> Self {
        let events = Times::new(hosts.iter().map(Host::next_event));
        Self {
            events,
            wakes: Times::new(hosts.iter().map(|host| host.nic.wakes_at)),
            hosts,
            number,
        }
    }

    /// Returns when any host next has something to do.
    #[inline]
    pub fn next_event(&self) -> Picos {
        self.events.least().0.min(self.wakes.least().0)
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
            let (at, index) = self.events.least();
            if at >= cx.step.until {
                return events;
            }
            events += 1;
            let host = &mut self.hosts[index];
            host.handle_event(index as u32, at, earliest, cx);
            self.events[index] = host.next_event();
            if let Some(sent) = cx.out.events.as_mut().filter(|it| !it.is_empty()) {
                self.pass_on(sent, (places, earliest), outgoing);
            }
        }
    }

    #[inline(never)]
    fn pass_on(
        &mut self,
        events: &mut Vec<HostEvent>,
        (places, earliest): (&[Place], Picos),
        outgoing: &mut Vec<HostEvent>,
    ) {
        for event in events.drain(..) {
            let place = places[event.host.index()];
            if place.domain == self.number {
                self.receive(place.index, event, earliest);
            } else {
                outgoing.push(event);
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
        let (hosts, mut lacks_room) = (&mut self.hosts[..], false);
        for (post, ready) in posts.iter_mut().zip(&due) {
            hosts[post.host as usize].nic.assign(ready, post, cx);
        }
        for (&post, ready) in posts.iter().zip(&due) {
            hosts[post.host as usize].nic.prefetch_for_posting(ready, post);
        }
        for (&post, ready) in posts.iter().zip(&due).filter(|it| it.0.slot != Post::SENT) {
            let nic = &mut hosts[post.host as usize].nic;
            nic.post(ready, post, cx);
            self.wakes[post.host as usize] = nic.wakes_at;
            lacks_room |= nic.lacks_room();
        }
        if lacks_room {
            for post in posts.iter().filter(|it| it.slot != Post::SENT) {
                hosts[post.host as usize].nic.make_room();
            }
        }
        posts.clear();
        due.clear();
        (cx.posts, cx.due) = (posts, due);
    }

    #[inline(always)]
    pub fn prefetch(&self, stage: usize, until: Picos) {
        self.events.for_each_before(
            until,
            #[inline(always)]
            |index| self.hosts[index].prefetch(stage, until),
        );
    }

    /// Calls `act` with the index of each host whose NIC has something to do before `until`.
    #[inline(always)]
    pub fn for_each_sender(&self, until: Picos, act: impl FnMut(usize)) {
        self.wakes.for_each_before(until, act);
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
        for (index, host) in self.hosts.iter_mut().enumerate() {
            host.nic.follow_routes(cx);
            self.wakes[index] = host.nic.wakes_at;
        }
    }
}
