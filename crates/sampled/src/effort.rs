//! How much of a fluid pass's time is behind it. Journals 1241, 1343 and 1521 have the traces.
//!
//! Effort is counted in what the fluid model takes for one transmission of a data packet. No result depends on it.

use fabric_fluid::Resolution;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::Duration;
use fabric_model::workload::{LoadKind, Operation, Plan};
use fabric_model::{Census, Experiment, ProgressCounters};
use serde::{Deserialize, Serialize};

/// The model steps every QP that has data, and a rank of an all-to-all has data for all its peers at once. So each
/// packet of an all-to-all takes this much more for each peer.
const EFFORT_OF_PEER: f64 = 0.6;

/// An all-to-all whose units are joined takes as much as one with so many peers; see journal/1200.
const PEERS_WHEN_JOINED: usize = 8;

/// The model's work follows its steps and not its packets. One core takes this long for each link of a route in one step,
/// on routes of so many links. Longer routes meet more queues, and take more in proportion.
const SECONDS_OF_LINK_STEP: f64 = 350e-9;
const USUAL_LINKS: f64 = 3.0;

/// A scheme that reads telemetry makes all that take this many times as long.
const TIMES_WITH_TELEMETRY: f64 = 1.3;

/// One rank's part in one collective takes as much as so many steps of a link, even if it never leaves a scale-up domain.
const LINK_STEPS_OF_CALL: f64 = 15.0;

/// The same for each slice inside a domain, and for each message that belongs to no collective.
const LINK_STEPS_OF_SLICE: f64 = 0.8;
const LINK_STEPS_OF_MESSAGE: f64 = 15.0;

/// Each packet's worth of [`ProgressCounters::work`] takes this much, which is all that a load inside domains may have.
const EFFORT_OF_WORK: f64 = 0.1;

/// The pass gains from a second core at four times this many QPs, and from more by the square root.
const QUEUE_PAIRS_FOR_ONE_CORE: f64 = 2500.0;

/// Each paused queue takes as much in each step as so many links of routes, with the QPs that wait for it.
const LINK_STEPS_OF_PAUSE: f64 = 3.0;

/// The loads that follow a schedule count as over at this share of their payload, since some of that is random.
const SHARE_WHEN_OVER: f64 = 0.95;

/// The effort of a fluid pass.
pub(crate) struct PassEffort {
    /// That of the whole pass.
    total: f64,
    /// The parts of that for the network's traffic, and for ranks' calls with their slices inside domains.
    of_network: f64,
    of_calls: f64,
    /// The most that the peers of any all-to-all add to one transmission.
    most_of_peers: f64,
    /// What each byte of payload takes besides its transmissions, by the id of its tag.
    per_byte: Vec<f64>,
    /// The payload of the loads that follow a schedule, which are all but collectives.
    scheduled_payload: f64,
    /// What a paused queue takes in a picosecond.
    per_paused_pico: f64,
    pub spent: Spent,
    /// What [`ProgressCounters::work`] will come to.
    work: f64,
    per_byte_of_work: f64,
    useful_cores: f64,
    /// What one core takes for the whole pass.
    seconds: f64,
}

/// What a pass has done so far. A checkpoint has it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spent {
    /// The sum of [`PassEffort::per_byte`] over the payload that has been acknowledged.
    on_collectives: f64,
    /// The other payload that has been acknowledged.
    scheduled_payload: f64,
    /// The effort of paused queues while loads follow a schedule, and after that.
    on_pauses: [f64; 2],
}

impl PassEffort {
    /// The `census` is that of the whole `experiment`.
    pub fn of(experiment: &Experiment, census: &Census) -> Self {
        let (fabric, resolution) = (&experiment.fabric, Resolution::of(experiment));
        let (packet, step) =
            (fabric.settings.packet.payload.as_f64(), Duration::from_picos(resolution.step));
        let in_step = fabric.topology.cables().map(|it| it.rate.bytes_in(step));
        let of_link_step = in_step.fold(1.0, f64::max) / packet;
        // The effort and the payload of each tag.
        let mut by_tag = vec![(0.0, 0.0); experiment.tags.len()];
        let (mut of_calls, mut most_peers, mut messages) = (0.0, 0, census.messages);
        let add = |tag: u32, plan: &Plan, ranks: usize, times: f64| {
            let peers = if plan.call().operation == Operation::AllToAll { ranks - 1 } else { 0 };
            let peers =
                if resolution.joins(plan, fabric) { peers.min(PEERS_WHEN_JOINED) } else { peers };
            let volume = plan.volume();
            let of_peers = volume.network_bytes / packet * peers as f64 * EFFORT_OF_PEER;
            let (effort, payload) = &mut by_tag[tag as usize];
            let in_domains = (volume.messages - volume.network_messages) * LINK_STEPS_OF_SLICE;
            let of_call = (ranks as f64 * LINK_STEPS_OF_CALL + in_domains) * of_link_step;
            *effort += times * (of_peers + of_call);
            of_calls += times * of_call;
            messages -= times * volume.messages;
            most_peers = peers.max(most_peers);
            *payload += times * plan.payload();
        };
        for_each_plan(experiment, add);
        let per_byte_of_work = EFFORT_OF_WORK / packet;
        let of_network =
            census.link_transmissions - census.ack_transmissions + census.work * per_byte_of_work;
        let links =
            (census.link_transmissions - census.ack_transmissions) / census.packets.max(1.0);
        let total = (of_network + by_tag.iter().map(|it| it.0).sum::<f64>()).max(1.0);
        let link_steps = total / of_link_step * (links / USUAL_LINKS).max(1.0)
            + messages.max(0.0) * LINK_STEPS_OF_MESSAGE;
        let times = if fabric.needs.telemetry { TIMES_WITH_TELEMETRY } else { 1.0 };
        Self {
            seconds: link_steps * SECONDS_OF_LINK_STEP * times,
            of_network,
            of_calls,
            most_of_peers: most_peers as f64 * EFFORT_OF_PEER / links.max(1.0),
            total,
            per_byte: by_tag.iter().map(|&(effort, payload)| effort / payload.max(1.0)).collect(),
            scheduled_payload: experiment.expected_payload()
                - by_tag.iter().map(|it| it.1).sum::<f64>(),
            per_paused_pico: LINK_STEPS_OF_PAUSE * of_link_step / resolution.step as f64,
            spent: Spent::default(),
            work: census.work.max(1.0),
            per_byte_of_work,
            useful_cores: (census.queue_pairs / QUEUE_PAIRS_FOR_ONE_CORE).sqrt().max(1.0),
        }
    }

    /// Returns about how many seconds one core takes for the pass.
    pub fn seconds(&self) -> f64 {
        self.seconds
    }

    /// Returns from about how many cores the pass gains.
    pub fn useful_cores(&self) -> usize {
        self.useful_cores as usize
    }

    pub fn add_records(&mut self, records: &[Record]) {
        for record in records {
            let message = match &record.event {
                Event::Ended { message, ending: Ending::Acked, .. } => message,
                Event::SlicesEnded(slices) => &slices.first,
                _ => continue,
            };
            match self.per_byte[message.tag.0 as usize] {
                0.0 => self.spent.scheduled_payload += message.bytes.as_f64(),
                effort => self.spent.on_collectives += message.bytes.as_f64() * effort,
            }
        }
    }

    /// Counts so many paused `queues` for this `time`.
    pub fn add_pauses(&mut self, queues: u64, time: Duration) {
        let is_over = self.share_of_schedules() >= 1.0;
        self.spent.on_pauses[usize::from(is_over)] +=
            queues as f64 * time.as_picos() as f64 * self.per_paused_pico;
    }

    fn share_of_schedules(&self) -> f64 {
        let all = SHARE_WHEN_OVER * self.scheduled_payload;
        if all >= 1.0 { (self.spent.scheduled_payload / all).min(1.0) } else { 1.0 }
    }

    /// Returns the share of the pass that is done when the model has made this `progress`.
    ///
    /// Pauses take time and move nothing, and no census foresees them. Mostly they come from the incasts of loads that follow
    /// a schedule, and end with those. Any others are taken to go on as they have.
    pub fn share_done(&self, progress: ProgressCounters) -> f64 {
        let (of_load, [early, late]) = (self.share_of_load(progress), self.spent.on_pauses);
        let whole = |spent: f64, share: f64| spent / share.max(f64::MIN_POSITIVE);
        let on_pauses = whole(early, self.share_of_schedules().max(of_load)) + whole(late, of_load);
        (self.total * of_load + early + late) / (self.total + on_pauses)
    }

    fn share_of_load(&self, progress: ProgressCounters) -> f64 {
        let of_network =
            progress.transmissions as f64 + progress.work.as_f64() * self.per_byte_of_work;
        // The record of a QP's last slices comes only with its next ones, but no all-to-all is left without traffic.
        let work_left = (1.0 - progress.work.as_f64() / self.work).max(0.0);
        let most_left = (self.of_network - of_network).max(0.0) * (1.0 + self.most_of_peers)
            + self.of_calls * work_left;
        ((of_network + self.spent.on_collectives).max(self.total - most_left) / self.total).min(1.0)
    }
}

/// Calls `visit` with the tag of each plan of a collective, the plan, its number of ranks, and how often it is run.
fn for_each_plan(experiment: &Experiment, mut visit: impl FnMut(u32, &Plan, usize, f64)) {
    for load in &experiment.fabric.loads {
        match &load.kind {
            LoadKind::Collective(job) => {
                let times = f64::from(job.iterations()) / job.plans().len() as f64;
                job.plans().iter().for_each(|it| visit(load.tag.0, it, load.hosts.len(), times));
            }
            LoadKind::Job(job) => {
                for call in job.planned_calls() {
                    let times = f64::from(call.count) * f64::from(job.iterations);
                    let (tag, ranks) = (job.tag(load, call.traffic), call.communicator.ranks());
                    visit(tag.0, call.plan, ranks, times);
                }
            }
            LoadKind::Reads(_) | LoadKind::Writes(_) | LoadKind::Background(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use fabric_fluid::Fluid;
    use fabric_model::units::Time;
    use fabric_scenario::{Request, Scenario};

    use super::*;

    #[test]
    fn an_all_to_all_counts_for_more_than_a_ring_of_its_payload_and_a_pass_ends_near_one() {
        let text = "topology = { kind = 'star', hosts = 32 }\n\
            [[training]]\ntag = 'ring'\nranks = '0-15'\ncollective = 'all-gather'\nbytes = '64MiB'\n\
            [[training]]\ntag = 'all'\nranks = '16-31'\ncollective = 'all-to-all'\nbytes = '64MiB'\nstart = '50ms'";
        let request = Request {
            text: Some(text.into()),
            schemes: vec!["dcqcn".into()],
            ..Request::default()
        };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let mut fluid = Fluid::new(&experiment).unwrap();
        let mut effort = PassEffort::of(&experiment, &Census::of(&experiment));
        let [after_ring, at_end] = [40, 1000].map(|millis| {
            let mut records = Vec::new();
            fluid.advance(Time::ZERO + Duration::from_millis(millis), 1, &mut records);
            effort.add_records(&records);
            effort.share_done(fluid.progress())
        });
        assert!((0.1..0.3).contains(&after_ring) && at_end > 0.95, "{after_ring}, {at_end}");
    }

    #[test]
    fn pauses_count_as_work_and_are_expected_to_end_with_the_loads_that_follow_a_schedule() {
        let text = "topology = { kind = 'star', hosts = 32 }\n\
            training = [{ ranks = 16, bytes = '64MiB' }]\n\
            reads = [{ servers = 8, clients = 1, bytes = '1MiB', count = 10, within = '5ms' }]";
        let request = Request {
            text: Some(text.into()),
            schemes: vec!["dcqcn".into()],
            ..Request::default()
        };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let mut effort = PassEffort::of(&experiment, &Census::of(&experiment));
        // The pauses have taken as long as all the load will, and have let nothing else move.
        effort.add_pauses(1, Duration::from_picos((effort.total / effort.per_paused_pico) as u64));
        let percents = [0.5, 1.0].map(|of_reads| {
            effort.spent.scheduled_payload = of_reads * SHARE_WHEN_OVER * 80.0 * 1024.0 * 1024.0;
            (100.0 * effort.share_done(ProgressCounters::default())).round()
        });
        assert_eq!(percents, [33.0, 50.0]);
    }
}
