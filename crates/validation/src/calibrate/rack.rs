//! Repeats a measured test on the fabric of the user's scenario.

use std::path::PathBuf;

use fabric_measure::Traffic;
use fabric_model::ids::NodeId;
use fabric_model::settings::Protocol;
use fabric_model::workload::{LoadKind, Operation};
use fabric_model::{Census, Fabric};
use fabric_records::{MessageRow, Records, Status};
use fabric_scenario::{Loader, Request, Resolved, Scenario};
use toml::Table;

use super::section::{Ports, SendQueue, Test, TestKind};
use crate::Error;
use crate::scratch::ScratchRun;

/// The keys of a scenario that describe its own load or how that is run, and not the rack.
const NOT_OF_THE_RACK: &str = "training jobs reads writes background flows load_scale faults fault_file \
                               inference failures random_faults \
                               requirements stop_at_miss until engine coverage records";
const FLOW_FILE: &str = "perftest.csv";

/// A test of bandwidth is simulated with this many messages on each QP.
const BURST: usize = 17;

/// A real round trip may be this many times that of a scenario which has not been fitted yet.
const ROUND_TRIP_DOUBT: f64 = 2.0;

/// The choice of algorithm matters to a fit if a ring takes this many times as long as the tuner's choice.
const MIN_RING_FACTOR: f64 = 1.0 + super::MAX_QUIET_ERROR / 100.0;

/// A message takes the simulator about as long as this many link transmissions.
const WORK_OF_MESSAGE: f64 = 100.0;

/// The user's fabric under its first scheme, without any load or fault.
pub(super) struct Rack {
    /// As the user's scenario has it.
    pub fabric: Fabric,
    pub has_servers: bool,
    label: String,
    seed: u64,
    resolved: Resolved,
}

impl Rack {
    pub fn of(scenario: &Scenario) -> Result<Self, Error> {
        let (label, seed) = (scenario.labels()[0].clone(), scenario.seed());
        let mut resolved = scenario.resolved(&label, seed);
        let mut table: Table = resolved.toml.parse().expect("a resolved scenario is TOML");
        table.retain(|key, _| !NOT_OF_THE_RACK.split(' ').any(|it| it == key));
        resolved.toml = table.to_string();
        let fabric = scenario.build(&label, seed)?.fabric;
        Ok(Self { fabric, has_servers: table.contains_key("servers"), label, seed, resolved })
    }

    /// Returns the hosts that stand for those of a `test`.
    pub fn hosts(&self, test: &Test) -> Result<Vec<NodeId>, Error> {
        let topology = &self.fabric.topology;
        let refuse = |problem: &str| Error::Reference(format!("{}: {problem}", test.place));
        let TestKind::Collective(_, ranks) = &test.kind else {
            return self
                .nearest_pair()
                .ok_or_else(|| refuse("the scenario's network joins no two servers"));
        };
        let mut servers =
            Vec::from_iter(topology.servers().map(|it| topology.hosts_of(it).to_vec()));
        if servers.is_empty() {
            servers.extend(topology.hosts().map(|host| vec![host]));
        }
        let hosts = servers.iter().zip(ranks).flat_map(|(hosts, &count)| hosts.iter().take(count));
        let (hosts, wanted) = (Vec::from_iter(hosts.copied()), ranks.iter().sum::<usize>());
        if hosts.len() < wanted {
            return Err(refuse(&format!(
                "this test has {wanted} ranks, with {} on its first server, and they do not fit the scenario; \
                 describe the rack's servers in [servers]",
                ranks[0]
            )));
        }
        Ok(hosts)
    }

    /// Returns two hosts of different domains, which are on one switch if any are.
    fn nearest_pair(&self) -> Option<Vec<NodeId>> {
        let topology = &self.fabric.topology;
        let switch = |host| topology.nic_ports(host).next().map(|port| port.peer);
        let first = topology.hosts().find(|&host| topology.has_nic(host))?;
        let is_remote = |&it: &NodeId| {
            it != first && !topology.share_domain(first, it) && topology.connects(first, it)
        };
        let second =
            topology.hosts().filter(is_remote).min_by_key(|&it| switch(it) != switch(first))?;
        Some(vec![first, second])
    }

    /// Returns how many ports the sender of a bandwidth `test` has, and how many of them its QPs take. Any other
    /// test has one QP.
    fn ports(&self, test: &Test) -> Result<(usize, usize), Error> {
        let TestKind::Bandwidth { qps, ports, .. } = test.kind else { return Ok((1, 1)) };
        let own = Vec::from_iter(self.fabric.topology.nic_ports(self.hosts(test)?[0]));
        let exceeds_port = |(&bytes, times): (&u64, &Vec<f64>)| {
            times.iter().any(|nanos| bytes as f64 * 8e9 / nanos > own[0].cable.rate.as_bps())
        };
        let used = match ports {
            Ports::Dual if own.len() < 2 => {
                return Err(Error::Reference(format!(
                    "{}: this test sums two ports (`Dual-port : ON`), but the scenario's hosts have one; run it \
                     without -O, or describe both ports",
                    test.place
                )));
            }
            Ports::Dual => 2,
            Ports::Unstated if !test.times.iter().any(exceeds_port) => 1,
            Ports::Bonded | Ports::Unstated => qps.min(own.len()),
        };
        Ok((own.len(), used))
    }

    /// Returns a note if the QPs of a `test` could have taken more ports than its log shows.
    pub fn note_on_ports(&self, test: &Test) -> Result<Option<String>, Error> {
        let (ports, used) = self.ports(test)?;
        let has_several_qps = matches!(test.kind, TestKind::Bandwidth { qps: 2.., .. });
        Ok((has_several_qps && ports > 1 && used == 1).then(|| {
            format!(
                "{}: its QPs were simulated as one, since the log shows neither `Dual-port : ON`, a bond, nor more \
                 than one port's rate. If the device spreads QPs over its {ports} ports, do not use this test.",
                test.place
            )
        }))
    }

    fn load(&self, test: &Test, bytes: u64, sets: &[String]) -> Result<Scenario, Error> {
        let hosts = Vec::from_iter(self.hosts(test)?.iter().map(NodeId::to_string)).join(",");
        let files = self.resolved.files.iter().map(|(name, it)| (PathBuf::from(name), it.clone()));
        let mut files = Vec::from_iter(files);
        let text = Some(self.resolved.toml.clone());
        let sets = [&test.environment.sets, sets].concat();
        let mut request = Request { text, sets, ..Request::default() };
        let priority = self.fabric.loads.first().map(|load| load.priority).unwrap_or_default();
        if let TestKind::Collective(operation, _) = test.kind {
            request.sets.push(format!(
                "training=[{{ ranks = '{hosts}', collective = '{operation}', bytes = '{bytes}B', priority = {priority} }}]"
            ));
        } else {
            let (_, qps) = self.ports(test)?;
            let count =
                if matches!(test.kind, TestKind::Bandwidth { .. }) { BURST * qps } else { 1 };
            let rows = format!("{hosts},{bytes},0,{priority}\n").repeat(count);
            files.push((
                FLOW_FILE.into(),
                format!("src,dst,bytes,start_ns,priority\n{rows}").into(),
            ));
            request.flows = Some(FLOW_FILE.into());
            // On several QPs of one port the messages would arrive together, and not one after another.
            request.sets.push(format!("nic.qps={qps}"));
        }
        Ok(Loader::sealed(files).load(&request)?)
    }

    /// Returns what it takes to simulate one size of a `test`, in link transmissions.
    pub fn work(&self, test: &Test, bytes: u64) -> Result<f64, Error> {
        let census = Census::of(&self.load(test, bytes, &[])?.build(&self.label, self.seed)?);
        Ok(census.link_transmissions + WORK_OF_MESSAGE * census.messages)
    }

    /// Returns the protocol that NCCL chooses for one size of a `test`, if that follows NCCL's schedule.
    pub fn protocol(
        &self,
        test: &Test,
        bytes: u64,
        sets: &[String],
    ) -> Result<Option<Protocol>, Error> {
        let fabric = self.load(test, bytes, sets)?.build(&self.label, self.seed)?.fabric;
        Ok(fabric.loads.iter().find_map(|load| match &load.kind {
            LoadKind::Collective(job) => job.plan(0).protocol(),
            _ => None,
        }))
    }

    /// Simulates one size of a `test` with these assignments.
    pub fn run(&self, test: &Test, bytes: u64, sets: &[String]) -> Result<ScratchRun, Error> {
        let run = ScratchRun::new(&self.load(test, bytes, sets)?, &self.label, self.seed)?;
        if run.summary.status != Status::Finished || run.summary.messages.failed > 0 {
            let problem =
                format!("at {bytes} bytes, this test does not finish on the scenario's fabric");
            return Err(Error::Reference(format!("{}: {problem}", test.place)));
        }
        Ok(run)
    }

    /// Returns the nanoseconds that the `test` would report for one operation.
    pub fn time(&self, test: &Test, bytes: u64, sets: &[String]) -> Result<f64, Error> {
        let run = self.run(test, bytes, sets)?;
        Ok(match test.kind {
            TestKind::Collective(..) => {
                let traffic = Traffic::of(&run.summary, &Records::read(&run)?, None)?;
                let mut all = traffic.collectives.values().flat_map(|sizes| sizes.values());
                all.find_map(|it| it.time.mean()).expect("the run finished its collective").0
            }
            TestKind::Latency { is_round_trip: true } => ends(&run, |it| it.acked_ns)?[0],
            TestKind::Latency { is_round_trip: false } => ends(&run, |it| it.delivered_ns)?[0],
            TestKind::Bandwidth { qps, send_queue, .. } => {
                let Stream { by_rate_ns, by_depth_ns } = Stream::of(&run, qps, send_queue, 1.0)?;
                by_rate_ns.max(by_depth_ns)
            }
        })
    }

    /// Returns whether a `test` that took `measured_ns` at this size is nearer to a ring than to the faster algorithm
    /// that the tuner chooses. Its log then cannot tell slow NICs from a ring that NCCL chose or was told to use.
    pub fn may_have_been_a_ring(
        &self,
        test: &Test,
        bytes: u64,
        measured_ns: f64,
    ) -> Result<bool, Error> {
        let is_given = self.fabric.settings.nccl.algo.is_some()
            || test.environment.sets.iter().any(|it| it.starts_with("nccl.algo="));
        if is_given || !matches!(test.kind, TestKind::Collective(Operation::AllReduce, _)) {
            return Ok(false);
        }
        let tuned_ns = self.time(test, bytes, &[])?;
        let ring_ns = self.time(test, bytes, &["nccl.algo=ring".to_owned()])?;
        Ok(ring_ns > tuned_ns * MIN_RING_FACTOR && measured_ns > (ring_ns * tuned_ns).sqrt())
    }

    /// Returns whether the send queues of a bandwidth `test` would keep its messages over `measured_ns`
    /// apart, on a path [`ROUND_TRIP_DOUBT`] times as long as the scenario's.
    pub fn may_wait_for_send_queue(
        &self,
        test: &Test,
        bytes: u64,
        measured_ns: f64,
    ) -> Result<bool, Error> {
        let TestKind::Bandwidth { qps, send_queue, .. } = test.kind else { return Ok(false) };
        let run = self.run(test, bytes, &[])?;
        Ok(Stream::of(&run, qps, send_queue, ROUND_TRIP_DOUBT)?.by_depth_ns > measured_ns)
    }
}

/// The least nanoseconds between the messages of a bandwidth test, by each of its two limits.
struct Stream {
    by_rate_ns: f64,
    by_depth_ns: f64,
}

impl Stream {
    /// Works them out from a `run` of one burst, for a test that has this many `qps`, each with such a `queue`.
    /// The round trip is taken `stretch` times.
    fn of(run: &ScratchRun, qps: usize, queue: SendQueue, stretch: f64) -> Result<Self, Error> {
        // The first message of each simulated QP only starts the clock.
        let deliveries = ends(run, |it| it.delivered_ns)?;
        let (count, firsts) = (deliveries.len(), deliveries.len() / BURST);
        let by_rate_ns =
            (deliveries[count - 1] - deliveries[firsts - 1]).max(1.0) / (count - firsts) as f64;
        let (round_trip_ns, qps) = (stretch * ends(run, |it| it.acked_ns)?[0], qps as f64);
        let by_depth_ns = queue.least_interval_ns(round_trip_ns, by_rate_ns * qps) / qps;
        Ok(Self { by_rate_ns, by_depth_ns })
    }
}

/// Returns the `end` of each message of a `run`, earliest first.
fn ends(run: &ScratchRun, end: fn(&MessageRow) -> Option<u64>) -> Result<Vec<f64>, Error> {
    let mut ends =
        Vec::from_iter(run.read::<MessageRow>()?.iter().map(|it| end(it).unwrap_or(0) as f64));
    ends.sort_by(f64::total_cmp);
    Ok(ends)
}
