//! A shard is a run of consecutive domains. One thread at a time steps it.

use std::sync::Mutex;

use fabric_forkjoin::MAX_TASKS_PER_THREAD;
use fabric_model::ids::NodeId;
use fabric_model::packet::HostEvent;
use fabric_model::prefetch;

use crate::clock::{NEVER, Picos, SLOT, Step, picos};
use crate::context::{Context, Delivery};
use crate::domain::{Domain, Place};
use crate::shared::{Count, Flag};
use crate::sweep::Sweep;

/// A job's hosts are neighbours and should be on all threads, so each thread has several shards.
const MIN_SHARDS_PER_THREAD: usize = 8;

/// In a large run, one stage of one job may have most of the work. So a shard has no more hosts than this, if it can.
const MAX_HOSTS_PER_SHARD: usize = 128;

/// Shards prefetch if each thread has more hosts than this, which is about what its own cache holds.
const MAX_CACHED_HOSTS: usize = 96;

/// Prefetching follows pointers, one in each stage.
const STAGES: usize = 4;

/// The division of a run into shards for some number of threads, and what the shards share.
pub(crate) struct Team {
    pub threads: usize,
    places: Vec<Place>,
    /// For each node that is a host: its shard, its domain in that shard, and its index in that domain.
    homes: Vec<[u32; 3]>,
    /// How many domains each shard has.
    pub sizes: Vec<usize>,
    pub states: Vec<ShardState>,
}

/// What others know of a shard.
#[derive(Default)]
#[repr(C, align(128))]
pub(crate) struct ShardState {
    /// When it next has something to do, its mail included.
    pub next_event: Count,
    /// The events of workloads and the NICs of its last step.
    pub work: Count,
    pub has_mail: Flag,
    mail: Mutex<Mail>,
}

#[derive(Default)]
struct Mail {
    deliveries: Vec<Delivery>,
    /// Out-of-band events, each with the end of the step that sent it.
    host_events: Vec<(HostEvent, Picos)>,
}

impl Team {
    pub fn new(places: Vec<Place>, domains: &[Domain], threads: usize) -> Self {
        let hosts: usize = domains.iter().map(|domain| domain.hosts.len()).sum();
        let per_thread = (hosts / MAX_HOSTS_PER_SHARD / threads)
            .clamp(MIN_SHARDS_PER_THREAD, MAX_TASKS_PER_THREAD);
        let shards = if threads == 1 { 1 } else { threads * per_thread };
        let (mut owners, mut sizes, mut held) = (Vec::new(), vec![0], 0);
        for domain in domains {
            // A shard ends at the first domain that begins beyond its share of the hosts.
            if held * shards >= sizes.len() * hosts {
                sizes.push(0);
            }
            let shard = sizes.len() - 1;
            owners.push((shard as u32, sizes[shard] as u32));
            sizes[shard] += 1;
            held += domain.hosts.len();
        }
        let states = sizes.iter().map(|_| ShardState::default()).collect();
        let home = |place: &Place| {
            let (shard, domain) = owners.get(place.domain as usize).copied().unwrap_or_default();
            [shard, domain, place.index]
        };
        Self { threads, homes: places.iter().map(home).collect(), places, sizes, states }
    }

    /// Returns the shard of a `host`, its domain in that shard, and its index in that domain.
    #[inline]
    fn find(&self, host: NodeId) -> (usize, usize, u32) {
        let [shard, domain, index] = self.homes[host.index()];
        (shard as usize, domain as usize, index)
    }

    /// Posts some `items`, whose hosts and times `address_of` returns. Consecutive ones for one shard take its lock once.
    #[inline]
    fn post<T>(
        &self,
        items: &mut Vec<T>,
        address_of: impl Fn(&T) -> (NodeId, Picos),
        add: impl Fn(&mut Mail, T),
    ) {
        let (shard_of, mut items) = (|it: &T| self.find(address_of(it).0).0, items.drain(..));
        while let Some(shard) = items.as_slice().first().map(shard_of) {
            let (state, mut earliest) = (&self.states[shard], NEVER);
            let count = items.as_slice().iter().take_while(|it| shard_of(it) == shard).count();
            let mut mail = state.mail.lock().expect("no thread panics while it holds mail");
            for item in items.by_ref().take(count) {
                earliest = earliest.min(address_of(&item).1);
                add(&mut mail, item);
            }
            state.next_event.lower_to(earliest);
            state.has_mail.set(true);
        }
    }
}

#[repr(align(128))]
pub(crate) struct Shard<'a> {
    team: &'a Team,
    number: usize,
    pub cx: Context<'a>,
    domains: &'a mut [Domain],
    /// When each domain next has something to do, and those that have in this step.
    next_events: Vec<Picos>,
    due: Vec<usize>,
    nics: Sweep,
    /// Whether the run has too many hosts for the cache.
    is_large: bool,
    outgoing: Vec<HostEvent>,
    /// The deliveries for other shards.
    foreign: Vec<Delivery>,
}

impl<'a> Shard<'a> {
    pub fn new(team: &'a Team, number: usize, domains: &'a mut [Domain], cx: Context<'a>) -> Self {
        let next_events = Vec::from_iter(domains.iter().map(Domain::next_event));
        team.states[number].next_event.set(next_events.iter().copied().min().unwrap_or(NEVER));
        let hosts: usize = domains.iter().map(|domain| domain.hosts.len()).sum();
        let is_large = hosts * team.states.len() > MAX_CACHED_HOSTS * team.threads;
        Self {
            team,
            number,
            cx,
            domains,
            next_events,
            due: Vec::new(),
            nics: Sweep::new(is_large),
            is_large,
            outgoing: Vec::new(),
            foreign: Vec::new(),
        }
    }

    fn state(&self) -> &'a ShardState {
        &self.team.states[self.number]
    }

    pub fn send(&mut self, step: Step) {
        self.cx.step = step;
        self.collect_mail();
        let (state, mut events) = (self.state(), 0);
        let cx = &mut self.cx;
        cx.forecasts.clear();
        self.due.clear();
        self.due.extend((0..self.domains.len()).filter(|&it| self.next_events[it] < cx.step.until));
        self.nics.clear(cx);
        for (position, &index) in self.due.iter().enumerate() {
            if self.is_large {
                look_ahead::<STAGES, _>(
                    &self.due[position..],
                    (position == 0, 1),
                    |&later, stage| self.domains[later].prefetch(stage, cx.step.until),
                );
            }
            let domain = &mut self.domains[index];
            events += domain.run_workloads(&self.team.places, &mut self.outgoing, cx);
            domain.post(cx);
            self.nics.send((index, position + 1 == self.due.len()), self.domains, cx);
        }
        state.next_event.set(NEVER);
        state.work.set(events + self.nics.len() as u64);
    }

    pub fn settle(&mut self) {
        self.nics.settle(self.domains, &mut self.cx);
        self.deliver_pieces();
        for &index in &self.due {
            self.next_events[index] = self.domains[index].next_event();
        }
        self.end_step();
    }

    /// Turns the deliveries of this step's pieces into those of the joined units that they complete.
    fn deliver_pieces(&mut self) {
        let (team, pieces) = (self.team, &self.cx.pieces);
        for (position, &piece) in pieces.iter().enumerate() {
            if self.is_large {
                look_ahead::<3, _>(&pieces[position..], (position == 0, 3), |later, stage| {
                    let (_, domain, host) = team.find(later.src);
                    let joins = &self.domains[domain].hosts[host as usize].nic.completions.joins;
                    if stage == 0 {
                        prefetch(joins)
                    } else {
                        joins.prefetch(later.join, stage == 2)
                    }
                });
            }
            let (_, domain, host) = team.find(piece.src);
            let joins = &mut self.domains[domain].hosts[host as usize].nic.completions.joins;
            joins.deliver(piece, &mut self.cx.deliveries);
        }
        self.cx.pieces.clear();
    }

    /// Posts the shard's mail, and says when it next has something to do.
    pub fn end_step(&mut self) {
        self.post_mail();
        let of_domains = self.next_events.iter().copied().min().unwrap_or(NEVER);
        self.state().next_event.lower_to(of_domains);
    }

    /// Handles the events that the last `step` of a slot has made due within itself. The next step could not date them back.
    pub fn catch_up(&mut self, step: Step) {
        self.collect_mail();
        for (domain, next_event) in self.domains.iter_mut().zip(&mut self.next_events) {
            if *next_event < step.until {
                self.cx.step = step;
                domain.run_workloads(&self.team.places, &mut self.outgoing, &mut self.cx);
                self.cx.step = Step::around(step.until, self.cx.net.step);
                domain.post(&mut self.cx);
                *next_event = domain.next_event();
            }
        }
        self.cx.step = step;
        self.state().next_event.set(NEVER);
    }

    /// Leaves nothing in the mail, and sorts the records, so that the caller only has to merge them.
    pub fn end_call(&mut self) {
        self.collect_mail();
        self.cx.out.records.sort_by_key(|record| (record.at, record.node));
    }

    /// Passes on the step's deliveries and out-of-band events. Deliveries within the shard skip the mail.
    fn post_mail(&mut self) {
        let mut deliveries = std::mem::take(&mut self.cx.deliveries);
        self.deliver(&mut deliveries);
        self.cx.deliveries = deliveries;
        let (team, now) = (self.team, self.cx.step.until);
        team.post(
            &mut self.foreign,
            |it| (it.envelope.dst, it.at),
            |mail, it| mail.deliveries.push(it),
        );
        team.post(
            &mut self.outgoing,
            |it| (it.host, picos(it.at)),
            |mail, it| mail.host_events.push((it, now)),
        );
    }

    fn collect_mail(&mut self) {
        let state = self.state();
        if !state.has_mail.get() {
            return;
        }
        state.has_mail.set(false);
        let mut mail = state.mail.lock().expect("no thread panics while it holds mail");
        self.deliver(&mut mail.deliveries);
        for (event, sent) in mail.host_events.drain(..) {
            let (_, domain, host) = self.team.find(event.host);
            let at = self.domains[domain].receive(host, event, sent - sent % SLOT);
            self.next_events[domain] = self.next_events[domain].min(at);
        }
    }

    /// Gives this shard's hosts their `deliveries`, and puts the others aside.
    fn deliver(&mut self, deliveries: &mut Vec<Delivery>) {
        let (count, mut deliveries) = (deliveries.len(), deliveries.drain(..));
        loop {
            if self.is_large {
                let pace = (deliveries.len() == count, 8);
                look_ahead::<2, _>(deliveries.as_slice(), pace, |later, stage| {
                    let (shard, domain, host) = self.team.find(later.envelope.dst);
                    if shard == self.number {
                        self.domains[domain].hosts[host as usize].prefetch_for_delivery(stage);
                    }
                });
            }
            let Some(delivery) = deliveries.next() else { return };
            let (shard, domain, host) = self.team.find(delivery.envelope.dst);
            if shard == self.number {
                self.next_events[domain] = self.next_events[domain].min(delivery.at);
                self.domains[domain].expect(host, delivery);
            } else {
                self.foreign.push(delivery);
            }
        }
    }
}

/// Has later `items` prefetched in so many stages, while the first is handled. The stages of one item are so many items `apart`.
/// If that item `is_first` of all, those just after it have the stages that they would miss.
#[inline(always)]
fn look_ahead<const STAGES: usize, T>(
    items: &[T],
    (is_first, apart): (bool, usize),
    prefetch: impl Fn(&T, usize),
) {
    for stage in 0..STAGES {
        let ahead = (STAGES - stage) * apart;
        let mut next = if is_first { 0 } else { ahead };
        while next <= ahead
            && let Some(item) = items.get(next)
        {
            prefetch(item, stage);
            next += 1;
        }
    }
}
