//! Counts a run's messages and link transmissions before it starts.
//!
//! The count assumes that nothing is lost and that packets take shortest paths. Where a load has very
//! many pairs of hosts, or draws them during the run, the length of its paths comes from a sample.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::experiment::Experiment;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::path_lengths::{LeafDistances, PathLength};
use crate::random::Random;
use crate::units::{Bytes, Duration, Time};
use crate::workload::job::{Job, OpKind, PlannedCall};
use crate::workload::{
    Background, Communicator, Load, LoadKind, Plan, Reads, Storage, WriteStarts, Writes,
};

/// The most pairs of hosts, or sizes, that are looked at for one load.
const MAX_SAMPLES: usize = 4096;

/// A transfer inside a scale-up domain is a few events whatever its size. A message costs the
/// simulator about as much as 16 full packets that each cross four links, so that is the most that
/// such a transfer counts for in a run's progress.
pub(crate) const MAX_WORK_OF_SCALE_UP_TRANSFER: Bytes = Bytes(16 * 4096);

/// A host of reads, writes or background traffic is taken to have messages on at most so many QPs at a time.
const MAX_BUSY_QUEUE_PAIRS_OF_HOST: f64 = 64.0;

const ONE_LINK: PathLength = PathLength {
    links: 1,
    round_trip: Duration::ZERO,
    longest_link: Duration::ZERO,
    has_loss: false,
};

/// The expected size of a run.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Census {
    /// The messages, including those that stay inside a scale-up domain.
    pub messages: f64,
    /// The clear-to-sends of collectives that cross the network. They are not among the `messages`.
    pub clear_to_sends: f64,
    /// The data packets that hosts send.
    pub packets: f64,
    /// The data packets and ACKs, once for each link that they cross.
    pub link_transmissions: f64,
    /// How many of those are ACKs.
    pub ack_transmissions: f64,
    /// The queue pairs that send on the network.
    pub queue_pairs: f64,
    /// The same without those that carry only clear-to-sends, and with a relay's counted once.
    pub data_queue_pairs: f64,
    /// How many of those are idle at a time, because they belong to reads, writes or background traffic with many peers.
    pub idle_queue_pairs: f64,
    /// What [`ProgressCounters::work`](crate::ProgressCounters::work) will come to.
    pub work: f64,
}

/// Some messages of one size.
#[derive(Clone, Copy)]
struct Batch {
    messages: f64,
    bytes_each: Bytes,
}

struct Counter<'a> {
    experiment: &'a Experiment,
    distances: &'a LeafDistances,
    stop: Time,
    random: Random,
    total: Census,
    /// By how many its `queue_pairs` exceed the `data_queue_pairs`.
    without_data: f64,
}

impl Census {
    /// Counts what `experiment` will send, if it runs to the end of its loads.
    pub fn of(experiment: &Experiment) -> Self {
        Self::up_to(experiment, Time::NEVER)
    }

    /// Estimates what `experiment` will send by its `until`. A load that waits for its own messages is taken
    /// to meet no congestion, so the counts may be above the truth.
    pub fn until_stopped(experiment: &Experiment) -> Self {
        Self::up_to(experiment, experiment.fabric.settings.stop_time())
    }

    fn up_to(experiment: &Experiment, stop: Time) -> Self {
        let fabric = &experiment.fabric;
        let distances = match &fabric.leaf_distances {
            Some(distances) => distances,
            None => &LeafDistances::new(&fabric.topology, |_| ONE_LINK),
        };
        let random = Random::new(0, "census", 0);
        let mut counter = Counter {
            experiment,
            distances,
            stop,
            random,
            total: Self::default(),
            without_data: 0.0,
        };
        for load in &fabric.loads {
            let before = counter.total;
            counter.add_load(load);
            if !load.is_of_collectives() {
                let busy = load.hosts.len() as f64 * MAX_BUSY_QUEUE_PAIRS_OF_HOST;
                let opened = counter.total.queue_pairs - before.queue_pairs;
                counter.total.idle_queue_pairs += (opened - busy).max(0.0);
            }
            if stop != Time::NEVER {
                let hosts = load.hosts.iter().copied();
                counter.cut_short(before, share_offered(load, stop), hosts, stop);
            }
        }
        let before = counter.total;
        counter.add_flows();
        if stop != Time::NEVER {
            let senders = BTreeSet::from_iter(experiment.flows.iter().map(|it| it.src));
            counter.cut_short(before, 1.0, senders.into_iter(), stop);
        }
        counter.total.data_queue_pairs = counter.total.queue_pairs - counter.without_data;
        counter.total
    }

    /// Returns the [`work`](Self::work) of `experiment` alone. A whole census has to look at paths,
    /// which is needless if every byte crosses the network.
    pub fn work_of(experiment: &Experiment) -> f64 {
        match experiment.fabric.topology.scale_up() {
            Some(_) => Self::of(experiment).work,
            None => experiment.expected_payload(),
        }
    }
}

/// Returns the share of a `load` that is due before `stop`, or 1 if it has no times of its own.
fn share_offered(load: &Load, stop: Time) -> f64 {
    let share = |due: usize, all: usize| due as f64 / all.max(1) as f64;
    match &load.kind {
        LoadKind::Reads(Reads { reads, .. }) => {
            share(reads.iter().filter(|it| it.at < stop).count(), reads.len())
        }
        LoadKind::Writes(Writes { starts: WriteStarts::Planned(writes), .. }) => {
            share(writes.iter().filter(|it| it.at < stop).count(), writes.len())
        }
        LoadKind::Background(plan) if stop <= plan.from => 0.0,
        LoadKind::Background(plan) if stop < plan.until => {
            (stop - plan.from).ratio(plan.until - plan.from)
        }
        _ => 1.0,
    }
}

impl Counter<'_> {
    fn add_load(&mut self, load: &Load) {
        match &load.kind {
            LoadKind::Collective(job) => {
                let each_size = f64::from(job.iterations()) / job.plans().len() as f64;
                self.add_calls(job.plans().iter().map(|it| (job.communicator(), it, each_size)));
            }
            LoadKind::Job(job) => self.add_job(load, job),
            LoadKind::Reads(reads) if reads.reads.is_empty() => {}
            LoadKind::Reads(reads) => self.add_reads(load, reads),
            LoadKind::Writes(writes) => self.add_writes(load, writes),
            LoadKind::Background(background) => self.add_background(load, background),
        }
    }

    /// Of what has been added since the total was `before`, keeps the share that is `offered` by `stop`, or
    /// less if the NICs of the `senders` cannot send so much by then. QPs are opened early, and all stay.
    fn cut_short(
        &mut self,
        before: Census,
        offered: f64,
        senders: impl Iterator<Item = NodeId>,
        stop: Time,
    ) {
        let (topology, total) = (&self.experiment.fabric.topology, &mut self.total);
        let most: f64 = senders.map(|it| topology.nic_rate(it).bytes_in(stop - Time::ZERO)).sum();
        let share = offered.min(most / (total.work - before.work).max(1.0));
        for (count, before) in [
            (&mut total.messages, before.messages),
            (&mut total.clear_to_sends, before.clear_to_sends),
            (&mut total.packets, before.packets),
            (&mut total.link_transmissions, before.link_transmissions),
            (&mut total.ack_transmissions, before.ack_transmissions),
            (&mut total.work, before.work),
        ] {
            *count = before + (*count - before) * share;
        }
    }

    /// Returns how many links a packet crosses, which is none inside a scale-up domain.
    fn links(&self, src: NodeId, dst: NodeId) -> f64 {
        let topology = &self.experiment.fabric.topology;
        if topology.share_domain(src, dst) {
            return 0.0;
        }
        let shortest = self.distances.between((src, dst), false, topology, |_| ONE_LINK);
        shortest.map_or(0.0, |it| it.links.into())
    }

    /// Adds a `batch` whose packets cross this many `links` on average.
    fn add(&mut self, batch: Batch, links: f64) {
        let most = if links == 0.0 { MAX_WORK_OF_SCALE_UP_TRANSFER } else { batch.bytes_each };
        self.total.work += batch.messages * batch.bytes_each.min(most).as_f64();
        self.total.messages += batch.messages;
        self.add_packets(batch, links);
    }

    fn add_packets(&mut self, Batch { messages, bytes_each }: Batch, links: f64) {
        if links == 0.0 {
            return;
        }
        let fabric = &self.experiment.fabric;
        let packets = bytes_each.0.div_ceil(fabric.settings.packet.payload.0).max(1);
        // The last packet of a message always asks for an ACK.
        let acks = packets.div_ceil(fabric.ack_interval.into());
        self.total.packets += messages * packets as f64;
        self.total.link_transmissions += messages * (packets as f64 + acks as f64) * links;
        self.total.ack_transmissions += messages * acks as f64 * links;
    }

    /// Adds the QPs for `messages` that go between hosts drawn from this many `pairs`.
    fn add_queue_pairs(&mut self, messages: f64, pairs: f64) {
        let used_pairs = pairs * -libm::expm1(-messages / pairs.max(1.0));
        let per_pair = self.experiment.fabric.settings.nic.qps.per_pair();
        self.total.queue_pairs += messages.min(used_pairs * f64::from(per_pair));
    }

    /// Adds collective operations and sends, each of which is executed some number of times.
    fn add_calls<'p>(&mut self, calls: impl Iterator<Item = (&'p Communicator, &'p Plan, f64)>) {
        // The plans of a communicator reuse its connections.
        let mut connections = Vec::<(&Communicator, f64, f64)>::new();
        for (communicator, plan, times) in calls {
            let (volume, hops) = (plan.volume(), plan.network_hops(communicator));
            let bytes: f64 = hops.sample.iter().map(|hop| hop.bytes).sum();
            let weighted = hops.sample.iter().map(|hop| hop.bytes * self.links(hop.src, hop.dst));
            let links = if bytes > 0.0 { weighted.sum::<f64>() / bytes } else { 0.0 };
            let messages = times * volume.network_messages;
            let mean_size = Bytes((volume.network_bytes / volume.network_messages.max(1.0)) as u64);
            self.add(Batch { messages, bytes_each: mean_size }, links);
            let messages = times * hops.clear_to_sends;
            self.total.clear_to_sends += messages;
            self.add_packets(Batch { messages, bytes_each: Bytes(1) }, links);
            let transfers = volume.messages - volume.network_messages;
            let bytes_each = Bytes((volume.scale_up_bytes / transfers.max(1.0)) as u64);
            self.add(Batch { messages: times * transfers, bytes_each }, 0.0);
            let Fabric { settings, topology, .. } = &self.experiment.fabric;
            let ports =
                hops.sample.first().map_or(1, |it| topology.ports_towards(it.src, it.dst).count());
            let per_connection = settings.nccl.qps(&settings.nic, ports) as f64;
            let own = hops.connections.map_or(hops.queue_pairs, |it| it * per_connection);
            match connections.last_mut().filter(|(last, ..)| std::ptr::eq(*last, communicator)) {
                Some((_, all, with_data)) => {
                    *all = all.max(hops.queue_pairs);
                    *with_data = with_data.max(own);
                }
                None => connections.push((communicator, hops.queue_pairs, own)),
            }
        }
        self.total.queue_pairs += connections.iter().map(|it| it.1).sum::<f64>();
        self.without_data += connections.iter().map(|it| it.1 - it.2).sum::<f64>();
    }

    fn add_job(&mut self, load: &Load, job: &Job) {
        let shares = match self.stop {
            Time::NEVER => Vec::new(),
            stop => job.shares_sent_by(stop, load, &self.experiment.fabric.topology),
        };
        let share = |traffic: u32| shares.get(traffic as usize).copied().unwrap_or(1.0);
        let times = |it: &PlannedCall<'_>| {
            f64::from(it.count) * f64::from(job.iterations) * share(it.traffic)
        };
        self.add_calls(job.planned_calls().map(|it| (it.communicator, it.plan, times(&it))));
        for (rank, op, _) in job.writes() {
            if let OpKind::Write { bytes, every, .. } = op.kind {
                let times = f64::from(job.iterations / every) * share(op.traffic);
                let offset = job.storage().offset_of(rank);
                self.add_write(load.hosts[rank as usize], offset, bytes, job.storage(), times);
                self.total.queue_pairs += job.storage().hosts_per_write() as f64;
            }
        }
    }

    /// Adds a write of `bytes` that `host` makes this many `times`, from `offset` in the storage hosts.
    fn add_write(
        &mut self,
        host: NodeId,
        offset: u32,
        bytes: Bytes,
        storage: &Storage,
        times: f64,
    ) {
        const MAX_SERVERS: u64 = 16;
        let is_relayed = storage.sender_for(host) != host;
        let (host, servers) = (storage.sender_for(host), storage.hosts_per_write());
        let indexes = (0..servers).step_by(servers.div_ceil(MAX_SERVERS) as usize);
        let links = Vec::from_iter(indexes.map(|it| self.links(host, storage.host(offset, it))));
        let links = links.iter().sum::<f64>() / links.len() as f64;
        let (block, copies) = (storage.block_size(bytes), times * f64::from(storage.replicas));
        self.add(Batch { messages: copies * (bytes.0 / block.0) as f64, bytes_each: block }, links);
        let rest = Bytes(bytes.0 % block.0);
        if rest > Bytes::ZERO {
            self.add(Batch { messages: copies, bytes_each: rest }, links);
        }
        if is_relayed {
            self.total.messages += copies * bytes.0.div_ceil(block.0) as f64;
        }
    }

    fn add_writes(&mut self, load: &Load, Writes { storage, bytes, starts }: &Writes) {
        let per_write = storage.hosts_per_write() as f64;
        match starts {
            WriteStarts::Planned(writes) => {
                let sample = writes.iter().step_by(writes.len().div_ceil(MAX_SAMPLES).max(1));
                let weight = writes.len() as f64 / sample.len() as f64;
                for write in sample {
                    let host = load.hosts[write.writer as usize];
                    self.add_write(host, write.draw, *bytes, storage, weight);
                }
                let pairs = load.hosts.len() as f64 * storage.hosts.len() as f64;
                self.add_queue_pairs(writes.len() as f64 * per_write, pairs);
            }
            WriteStarts::Checkpoints(checkpoints) => {
                for (rank, &host) in (0..).zip(&load.hosts) {
                    self.add_write(
                        host,
                        storage.offset_of(rank),
                        *bytes,
                        storage,
                        checkpoints.count.into(),
                    );
                }
                self.total.queue_pairs += load.hosts.len() as f64 * per_write;
            }
        }
    }

    fn add_reads(&mut self, load: &Load, plan: &Reads) {
        let messages = plan.reads.len() as f64 * f64::from(plan.fan_in);
        for sample in 0..MAX_SAMPLES {
            let client = plan.reads[sample * plan.reads.len() / MAX_SAMPLES].client;
            let server = load.hosts[self.random.below(load.hosts.len())];
            let batch = Batch { messages: messages / MAX_SAMPLES as f64, bytes_each: plan.bytes };
            self.add(batch, self.links(server, client));
        }
        let mut by_client = BTreeMap::<_, f64>::new();
        for read in &plan.reads {
            *by_client.entry(read.client).or_default() += f64::from(plan.fan_in);
        }
        for answers in by_client.into_values() {
            self.total.queue_pairs += answers.min(load.hosts.len() as f64);
        }
    }

    fn add_background(&mut self, load: &Load, plan: &Background) {
        let (topology, hosts) = (&self.experiment.fabric.topology, load.hosts.len());
        let offered = |&host: &NodeId| topology.nic_rate(host).bytes_in(plan.until - plan.from);
        let messages =
            load.hosts.iter().map(offered).sum::<f64>() * plan.load / plan.sizes.mean().max(1.0);
        for sample in 0..MAX_SAMPLES {
            let own = self.random.below(hosts);
            let peer = match plan.in_pairs {
                true => own ^ 1,
                false => (own + 1 + self.random.below(hosts - 1)) % hosts,
            };
            // Evenly spaced quantiles represent a long tail better than random sizes do.
            let bytes_each = plan.sizes.quantile((sample as f64 + 0.5) / MAX_SAMPLES as f64);
            let batch = Batch { messages: messages / MAX_SAMPLES as f64, bytes_each };
            self.add(batch, self.links(load.hosts[own], load.hosts[peer]));
        }
        let peers = if plan.in_pairs { 1 } else { hosts - 1 };
        self.add_queue_pairs(messages, hosts as f64 * peers as f64);
    }

    fn add_flows(&mut self) {
        let mut pairs = FxHashMap::default();
        for flow in self.experiment.flows.iter() {
            let (src, dst) = (flow.src, flow.message.dst);
            let links = *pairs.entry((src, dst)).or_insert_with(|| self.links(src, dst));
            self.add(Batch { messages: 1.0, bytes_each: flow.message.bytes }, links);
        }
        let per_pair = usize::from(self.experiment.fabric.settings.nic.qps.per_pair());
        self.total.queue_pairs += (pairs.len() * per_pair).min(self.experiment.flows.len()) as f64;
    }
}
