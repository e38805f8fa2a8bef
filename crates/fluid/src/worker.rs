//! Steps a run on several threads. Each owns some domains, and serves the links that its QPs congested.

use std::sync::Mutex;

use fabric_model::packet::Arrival;

use crate::arbiter::Sender;
use crate::barrier::Barrier;
use crate::clock::{NEVER, Picos, SLOT, Step, picos};
use crate::context::{Context, Delivery};
use crate::domain::{Domain, Place};
use crate::queue::BusyLink;
use crate::shared::{Count, Flag};
use crate::thread_count::{Gauge, ThreadCount};

/// Each thread gets about this many runs of consecutive domains. Neighbours often send to each other, which
/// is cheaper on one thread, but a job's hosts are neighbours too and should be on all threads.
const BLOCKS_PER_THREAD: usize = 16;

/// A thread prefetches if it steps more NICs than this, which is about what its own cache holds.
const MAX_CACHED_NICS: usize = 96;

/// Prefetching follows pointers, one in each stage.
const STAGES: usize = 4;

/// What all threads of one call share.
pub(crate) struct Team<'a> {
    places: &'a [Place],
    /// For each domain, its thread and its index among the domains of that thread.
    owners: Vec<(u32, u32)>,
    inboxes: Vec<Inbox>,
    barrier: Barrier,
    /// The work that all threads have done.
    work: Count,
}

#[derive(Default)]
#[repr(align(128))]
struct Inbox {
    has_mail: Flag,
    mail: Mutex<Mail>,
}

#[derive(Default)]
struct Mail {
    deliveries: Vec<Delivery>,
    arrivals: Vec<Arrival>,
}

impl<'a> Team<'a> {
    pub fn new(places: &'a [Place], domains: usize, threads: usize) -> Self {
        let (block, mut counts) =
            ((domains / threads / BLOCKS_PER_THREAD).max(1), vec![0; threads]);
        let owner = |domain: usize| {
            let thread = domain / block % threads;
            counts[thread] += 1;
            (thread as u32, counts[thread] - 1)
        };
        let inboxes = (0..threads).map(|_| Inbox::default()).collect();
        Self {
            places,
            owners: (0..domains).map(owner).collect(),
            inboxes,
            work: Count::default(),
            barrier: Barrier::new(threads),
        }
    }

    pub fn thread_of(&self, domain: usize) -> usize {
        self.owners[domain].0 as usize
    }
}

#[repr(align(128))]
pub(crate) struct Worker<'a> {
    team: &'a Team<'a>,
    thread: usize,
    pub cx: Context<'a>,
    pub domains: Vec<&'a mut Domain>,
    pub links: Vec<BusyLink>,
    /// When each domain next has something to do, and those that have in this step.
    next_events: Vec<Picos>,
    due: Vec<usize>,
    /// The domain and the index of each host whose NIC takes part in this step.
    nics: Vec<(usize, usize)>,
    /// Whether the last step had too many NICs for the cache.
    is_large: bool,
    gauge: Gauge,
    senders: Vec<Sender>,
    outgoing: Vec<Arrival>,
    /// The mail for each thread.
    mail: Vec<Mail>,
}

impl<'a> Worker<'a> {
    pub fn new(team: &'a Team<'a>, thread: usize, cx: Context<'a>) -> Self {
        Self {
            team,
            thread,
            cx,
            domains: Vec::new(),
            links: Vec::new(),
            next_events: Vec::new(),
            due: Vec::new(),
            nics: Vec::new(),
            is_large: false,
            gauge: Gauge::default(),
            senders: Vec::new(),
            outgoing: Vec::new(),
            mail: team.inboxes.iter().map(|_| Mail::default()).collect(),
        }
    }

    /// Takes every step in which something happens, from that of `next` up to `until`, or until another number
    /// of threads, up to the `most`, would be faster. Returns when something happens next, and that number.
    pub fn run(
        &mut self,
        mut next: Picos,
        until: Picos,
        mut count: ThreadCount,
        most: usize,
    ) -> (Picos, ThreadCount) {
        let barrier = &self.team.barrier;
        let _guard = barrier.guard();
        self.next_events = self.domains.iter().map(|domain| domain.next_event()).collect();
        while next < until && count.threads == self.team.inboxes.len() {
            self.cx.step = Step::around(next, self.cx.net.step);
            self.send();
            if barrier.least(if self.links.is_empty() { u64::MAX } else { 0 }) == 0 {
                for link in &mut self.links {
                    link.serve(&mut self.cx);
                }
                barrier.least(u64::MAX);
            }
            let own = self.settle().min(self.post_mail());
            next = barrier.least(own).max(self.cx.step.until);
            self.collect_mail();
            if self.gauge.ends_slot(self.cx.step.from, next, &self.team.work) {
                let stalls =
                    barrier.least(if self.thread == 0 { barrier.take_stalls() } else { u64::MAX });
                count.adapt(self.gauge.take(&self.team.work), stalls, most);
            }
        }
        // The caller then only has to merge the threads' records.
        self.cx.out.records.sort_by_key(|record| (record.at, record.node));
        (next, count)
    }

    fn send(&mut self) {
        let cx = &mut self.cx;
        self.due.clear();
        self.due.extend((0..self.domains.len()).filter(|&it| self.next_events[it] < cx.step.until));
        self.is_large = self.nics.len() > MAX_CACHED_NICS;
        self.nics.clear();
        // A NIC sends soon after its workload has run, while it is still in the cache.
        let mut sent = 0_usize;
        for (position, &index) in self.due.iter().enumerate() {
            if self.is_large {
                look_ahead(&self.due[position..], 1, |&later, stage| {
                    self.domains[later].prefetch(stage, cx.step.until)
                });
            }
            let domain = &mut *self.domains[index];
            self.gauge.own_work += domain.run_workloads(self.team.places, &mut self.outgoing, cx);
            domain.post(cx);
            self.nics.extend(domain.senders(cx.step.until).map(|host| (index, host)));
            let is_last = position + 1 == self.due.len();
            while sent < self.nics.len() + if is_last { STAGES * 2 } else { 0 } {
                // Each NIC passes through the stages of prefetching, and then sends.
                let behind = |stage: usize| self.nics.get(sent.wrapping_sub(stage * 2));
                for stage in 0..if self.is_large { STAGES } else { 0 } {
                    if let Some(&(domain, host)) = behind(stage) {
                        self.domains[domain].hosts[host].nic.prefetch_for_sending(stage, cx);
                    }
                }
                if let Some(&(domain, host)) = behind(STAGES) {
                    self.domains[domain].hosts[host].nic.send(&mut self.senders, cx);
                }
                sent += 1;
            }
        }
        self.gauge.own_work += (self.nics.len() + self.links.len() / 4) as u64;
        self.links.extend(cx.listed.iter().map(|&link| BusyLink::new(link, cx)));
        cx.listed.clear();
    }

    /// Returns when this thread next has something to do, apart from its mail.
    fn settle(&mut self) -> Picos {
        // The NICs that sent last are the likeliest to be in the cache.
        self.nics.reverse();
        for (position, &(domain, host)) in self.nics.iter().enumerate() {
            if self.is_large {
                look_ahead(&self.nics[position..], 2, |&(domain, host), stage| {
                    self.domains[domain].hosts[host].nic.prefetch_for_settling(stage, &self.cx)
                });
            }
            self.domains[domain].settle(host, &mut self.cx);
        }
        for &index in &self.due {
            self.next_events[index] = self.domains[index].next_event();
        }
        let mut index = 0;
        while index < self.links.len() {
            if self.links[index].settle(&mut self.cx) {
                index += 1;
            } else {
                self.links.swap_remove(index);
            }
        }
        if self.links.is_empty() {
            self.next_events.iter().copied().min().unwrap_or(NEVER)
        } else {
            0
        }
    }

    /// Sends the step's deliveries and out-of-band events to their threads, and returns the earliest time.
    fn post_mail(&mut self) -> Picos {
        let (team, mut earliest) = (self.team, NEVER);
        let thread_of = |host: usize| team.thread_of(team.places[host].domain as usize);
        for delivery in self.cx.deliveries.drain(..) {
            earliest = earliest.min(delivery.at);
            self.mail[thread_of(delivery.ready.message.dst.index())].deliveries.push(delivery);
        }
        for arrival in self.outgoing.drain(..) {
            earliest = earliest.min(picos(arrival.at));
            self.mail[thread_of(arrival.node.index())].arrivals.push(arrival);
        }
        for (thread, (mail, inbox)) in self.mail.iter_mut().zip(&team.inboxes).enumerate() {
            if thread != self.thread && !(mail.deliveries.is_empty() && mail.arrivals.is_empty()) {
                let mut theirs = inbox.mail.lock().expect("no thread panics while it holds mail");
                theirs.deliveries.append(&mut mail.deliveries);
                theirs.arrivals.append(&mut mail.arrivals);
                inbox.has_mail.set(true);
            }
        }
        earliest
    }

    fn collect_mail(&mut self) {
        let (team, now) = (self.team, self.cx.step.until);
        let inbox = &team.inboxes[self.thread];
        let mut of_others = inbox.has_mail.get().then(|| {
            inbox.has_mail.set(false);
            inbox.mail.lock().expect("no thread panics while it holds mail")
        });
        let find = |host: usize| {
            let place = team.places[host];
            (team.owners[place.domain as usize].1 as usize, place.index)
        };
        for mail in of_others.as_deref_mut().into_iter().chain([&mut self.mail[self.thread]]) {
            let mut deliveries = mail.deliveries.drain(..);
            while let Some(delivery) = deliveries.next() {
                for stage in 0..if self.is_large { 2 } else { 0 } {
                    if let Some(later) = deliveries.as_slice().get(15 - stage * 8) {
                        let (domain, host) = find(later.ready.message.dst.index());
                        self.domains[domain].hosts[host as usize].prefetch_for_delivery(stage);
                    }
                }
                let (domain, host) = find(delivery.ready.message.dst.index());
                self.next_events[domain] = self.next_events[domain].min(delivery.at);
                self.domains[domain].expect(host, delivery);
            }
            for arrival in mail.arrivals.drain(..) {
                let (domain, host) = find(arrival.node.index());
                let at = self.domains[domain].receive(host, arrival, now - now % SLOT);
                self.next_events[domain] = self.next_events[domain].min(at);
            }
        }
    }
}

/// Has later `items` prefetched while the first is handled. The stages of one item are so
/// many items `apart`.
#[inline(always)]
fn look_ahead<T>(items: &[T], apart: usize, prefetch: impl Fn(&T, usize)) {
    for stage in 0..STAGES {
        if let Some(item) = items.get((STAGES - stage) * apart) {
            prefetch(item, stage);
        }
    }
}
