//! How much of a fluid or a sampled run's time is behind it. `journal/1241-the-time-left.md` has the traces.
//!
//! Effort is counted in what the fluid model takes for one transmission of a data packet. No result depends on it.

use fabric_fluid::Fluid;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::settings::Engine;
use fabric_model::workload::{LoadKind, Operation, Plan};
use fabric_model::{Census, Experiment, ProgressCounters};

use crate::budget::Budget;

/// The model steps every QP that has data, and a rank of an all-to-all has data for all its peers at once. So each
/// packet of an all-to-all takes this much more for each peer.
const EFFORT_OF_PEER: f64 = 0.6;

/// An all-to-all whose units are joined takes as much as one with so many peers; see journal/1200.
const PEERS_WHEN_JOINED: usize = 4;

/// One rank's part in one collective takes this much, even if it never leaves a scale-up domain.
const EFFORT_OF_CALL: f64 = 2500.0;

/// Each packet's worth of [`ProgressCounters::work`] takes this much, which is all that a load inside domains may have.
const EFFORT_OF_WORK: f64 = 0.1;

/// Each unit of a [window's work](Budget::work_of_window) takes this much, with its replay and its warm-up.
const EFFORT_OF_WINDOW_WORK: f64 = 35.0;

/// The pass gains from a second core at four times this many QPs, and from more by the square root.
const QUEUE_PAIRS_FOR_ONE_CORE: f64 = 2500.0;

/// The windows for unsure requirements are this share of all, if the run has that second round.
const SHARE_OF_SECOND_ROUND: f64 = 0.3;

/// A run that cannot look back has its windows during the pass. By default, the last ones take this share of its time after that.
const SHARE_OF_LAST_WINDOWS: f64 = 0.05;

/// One core takes about so many seconds for a unit of effort.
const SECONDS_OF_EFFORT: f64 = 6e-9;

/// Returns the seconds that one core takes for a window of so much [work](Budget::work_of_window).
pub(crate) fn seconds_of_window(work: f64) -> f64 {
    work * EFFORT_OF_WINDOW_WORK * SECONDS_OF_EFFORT
}

/// Returns about how many seconds one core takes for a run of `experiment`, which has this `census`.
pub fn expected_seconds(experiment: &Experiment, census: &Census) -> f64 {
    let data = census.link_transmissions - census.ack_transmissions;
    let is_fluid = experiment.fabric.settings.engine == Engine::Fluid;
    if !is_fluid && Budget::of(experiment).is_none() {
        return data * 65e-9 + census.ack_transmissions * 110e-9;
    }
    data * SECONDS_OF_EFFORT * if experiment.fabric.needs.telemetry { 2.0 } else { 1.0 }
}

/// The effort of a fluid pass.
pub(crate) struct PassEffort {
    /// That of the whole pass.
    total: f64,
    /// The parts of that for the network's traffic, and for ranks' calls.
    of_network: f64,
    of_calls: f64,
    /// The most that the peers of any all-to-all add to one transmission.
    most_of_peers: f64,
    /// What each byte of payload takes besides its transmissions, by the id of its tag.
    per_byte: Vec<f64>,
    /// The sum of those over the payload that has been acknowledged. A checkpoint has it.
    pub of_collectives: f64,
    /// What [`ProgressCounters::work`] will come to.
    work: f64,
    per_byte_of_work: f64,
    useful_cores: f64,
}

impl PassEffort {
    pub fn of(experiment: &Experiment, fluid: &Fluid<'_>) -> Self {
        let (census, packet) =
            (Census::of(experiment), experiment.fabric.settings.packet.payload.as_f64());
        // The effort and the payload of each tag.
        let mut by_tag = vec![(0.0, 0.0); experiment.tags.len()];
        let (mut of_calls, mut most_peers) = (0.0, 0);
        let mut add = |tag: u32, plan: &Plan, ranks: usize, times: f64| {
            let peers = if plan.call().operation == Operation::AllToAll { ranks - 1 } else { 0 };
            let peers = if fluid.joins(plan) { peers.min(PEERS_WHEN_JOINED) } else { peers };
            let of_peers = plan.volume().network_bytes / packet * peers as f64 * EFFORT_OF_PEER;
            let (effort, payload) = &mut by_tag[tag as usize];
            *effort += times * (of_peers + ranks as f64 * EFFORT_OF_CALL);
            of_calls += times * ranks as f64 * EFFORT_OF_CALL;
            most_peers = peers.max(most_peers);
            *payload += times * plan.payload();
        };
        for load in &experiment.fabric.loads {
            match &load.kind {
                LoadKind::Collective(job) => {
                    let times = f64::from(job.iterations()) / job.plans().len() as f64;
                    job.plans()
                        .iter()
                        .for_each(|plan| add(load.tag.0, plan, load.hosts.len(), times));
                }
                LoadKind::Job(job) => {
                    for call in job.planned_calls() {
                        let times = f64::from(call.count) * f64::from(job.iterations);
                        add(
                            job.tag(load, call.traffic).0,
                            call.plan,
                            call.communicator.ranks(),
                            times,
                        );
                    }
                }
                LoadKind::Reads(_) | LoadKind::Writes(_) | LoadKind::Background(_) => {}
            }
        }
        let per_byte_of_work = EFFORT_OF_WORK / packet;
        let of_network =
            census.link_transmissions - census.ack_transmissions + census.work * per_byte_of_work;
        let links =
            (census.link_transmissions - census.ack_transmissions) / census.packets.max(1.0);
        Self {
            of_network,
            of_calls,
            most_of_peers: most_peers as f64 * EFFORT_OF_PEER / links.max(1.0),
            total: (of_network + by_tag.iter().map(|it| it.0).sum::<f64>()).max(1.0),
            per_byte: by_tag.iter().map(|&(effort, payload)| effort / payload.max(1.0)).collect(),
            of_collectives: 0.0,
            work: census.work.max(1.0),
            per_byte_of_work,
            useful_cores: (census.queue_pairs / QUEUE_PAIRS_FOR_ONE_CORE).sqrt().max(1.0),
        }
    }

    /// Returns about how many seconds one core takes for the pass.
    pub fn seconds(&self) -> f64 {
        self.total * SECONDS_OF_EFFORT
    }

    pub fn add_records(&mut self, records: &[Record]) {
        for record in records {
            let message = match &record.event {
                Event::Ended { message, ending: Ending::Acked, .. } => message,
                Event::SlicesEnded(slices) => &slices.first,
                _ => continue,
            };
            self.of_collectives += message.bytes.as_f64() * self.per_byte[message.tag.0 as usize];
        }
    }

    /// Returns the share of the pass that is done when the model has made this `progress`.
    pub fn share_done(&self, progress: ProgressCounters) -> f64 {
        let of_network =
            progress.transmissions as f64 + progress.work.as_f64() * self.per_byte_of_work;
        // The record of a QP's last slices comes only with its next ones, but no all-to-all is left without traffic.
        let work_left = (1.0 - progress.work.as_f64() / self.work).max(0.0);
        let most_left = (self.of_network - of_network).max(0.0) * (1.0 + self.most_of_peers)
            + self.of_calls * work_left;
        ((of_network + self.of_collectives).max(self.total - most_left) / self.total).min(1.0)
    }

    /// Returns the shares of a sampled run's time on so many `cores` at which its pass ends, and its first round of windows.
    pub fn stages(&self, budget: Budget, cores: usize) -> [f64; 2] {
        if !budget.can_look_back {
            let windows = SHARE_OF_LAST_WINDOWS * (budget.asked / budget.default).max(1.0);
            return [1.0 - windows / (1.0 - SHARE_OF_LAST_WINDOWS + windows), 1.0];
        }
        let pass = self.total / self.useful_cores.min(cores as f64);
        let first_round =
            budget.work_of_window(budget.asked * budget.transmissions) * EFFORT_OF_WINDOW_WORK;
        let windows = first_round / (1.0 - SHARE_OF_SECOND_ROUND) / cores as f64;
        let pass = pass / (pass + windows);
        [pass, 1.0 - SHARE_OF_SECOND_ROUND * (1.0 - pass)]
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::units::{Duration, Time};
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
        let mut effort = PassEffort::of(&experiment, &fluid);
        let [after_ring, at_end] = [40, 1000].map(|millis| {
            let mut records = Vec::new();
            fluid.advance(Time::ZERO + Duration::from_millis(millis), 1, &mut records);
            effort.add_records(&records);
            effort.share_done(fluid.progress())
        });
        assert!((0.1..0.3).contains(&after_ring) && at_end > 0.95, "{after_ring}, {at_end}");
    }
}
