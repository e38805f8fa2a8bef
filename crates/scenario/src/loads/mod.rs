//! The loads that are drawn from a seed: training jobs, storage reads and writes, and background traffic.

mod arrivals;
mod background;
mod checkpoint;
mod hosts;
mod imported;
mod jobs;
mod placement;
mod pool;
mod reads;
mod scale;
mod size_list;
mod sizes;
mod stragglers;
mod tags;
mod training;
mod writes;

use fabric_model::ids::{MessageId, NodeId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::random::Random;
use fabric_model::settings::Settings;
use fabric_model::topology::Topology;
use fabric_model::units::Duration;
use fabric_model::workload::job::Job;
use fabric_model::workload::{Load, LoadKind, Traffic};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) use scale::LoadScale;
pub(crate) use tags::Tags;

use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use crate::loader::StaticInputs;
use crate::topology::reach;
use background::Background;
use hosts::{Hosts, Placement};
pub(crate) use jobs::corrections_in_effect;
use jobs::{Inference, Jobs};
use pool::{HostPool, HostRequest, Role};
use reads::Reads;
use training::Training;
use writes::Writes;

/// The lists of tables that describe traffic.
pub(crate) const LOAD_KEYS: [&str; 7] =
    ["training", "jobs", "inference", "reads", "writes", "background", "flows"];

/// The most messages that jobs, reads and writes may have together, which is about 10¹².
const MAX_MESSAGES: u64 = 1 << 40;

/// Where the seed could decide whether drawn hosts reach each other, they must do so on the seeds from 1 to this.
const TRIAL_SEEDS: u64 = 16;

/// The seeds of one draw of the loads.
#[derive(Clone, Copy)]
struct Seeds {
    /// The seed that chooses hosts.
    placement: u64,
    /// The seed that chooses all else, such as when reads start.
    run: u64,
}

/// The loads that make their own messages.
#[derive(Debug, Clone, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub(crate) struct Generators {
    /// Jobs that repeat a collective.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    training: Vec<Training>,
    /// Whole training jobs, described by a model and its parallelism.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    jobs: Vec<Jobs>,
    /// Models that are served by separate prefill and decode GPUs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    inference: Vec<Inference>,
    /// Storage reads, in each of which many servers answer one client at once.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    reads: Vec<Reads>,
    /// Storage writes, in each of which one client sends to several servers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    writes: Vec<Writes>,
    /// Messages at random times.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    background: Vec<Background>,
}

/// The loads of one seed, as far as they have been drawn.
struct TrafficBuilder<'a> {
    topology: &'a Topology,
    scale: LoadScale,
    pool: HostPool<'a>,
    /// Whether the loads could not be placed while packed background traffic had all the servers that it would like.
    is_crowded: bool,
    /// Whether the scenario is a stored run's, which must load even if a new one would be refused.
    is_stored: bool,
    tags: Tags,
    loads: Vec<Load>,
    next_id: u64,
    messages: u64,
}

impl Generators {
    /// Reads the files that the loads name.
    pub fn import(
        &mut self,
        root: &TomlNode,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<(), Error> {
        let mut loads = self.background.iter_mut().zip(root.items("background"));
        loads.try_for_each(|(load, table)| load.import(table, inputs, warnings))
    }

    /// Refuses loads that some of the [`TRIAL_SEEDS`] cannot place, whichever seed is to be run. On the other
    /// seeds, only a scale-up domain would join the hosts that are then out of reach, and not the network.
    pub fn check_on_trial_seeds(
        &self,
        root: &TomlNode,
        inputs: &StaticInputs,
        settings: &Settings,
    ) -> Result<(), Error> {
        if !self.needs_trial_seeds(&inputs.topology) {
            return Ok(());
        }
        let refusal = |seed| {
            let error =
                self.place(root, inputs, settings, Seeds { placement: seed, run: seed }).err();
            error.map(|error| (seed, error))
        };
        let Some((seed, error)) = (1..=TRIAL_SEEDS).find_map(refusal) else { return Ok(()) };
        if seed == 1 && (2..=TRIAL_SEEDS).all(|seed| refusal(seed).is_some()) {
            return Err(error);
        }
        let remedy = "the hosts are drawn and must suit every seed, so list them";
        Err(error.only(&format!("on seed {seed}")).offering(remedy))
    }

    /// Returns whether the seed could decide if the hosts of a load reach each other.
    fn needs_trial_seeds(&self, topology: &Topology) -> bool {
        self.requests(&[], false).any(|it| matches!(it.hosts, Hosts::Count(_)))
            && reach::depends_on_domains(topology)
    }

    /// Draws the loads. Their ids and tags follow those of the `listed` flows, which are left out.
    ///
    /// A seed that draws hosts out of reach, although none of the [`TRIAL_SEEDS`] does, gets the hosts of one of those.
    pub fn generate(
        &self,
        root: &TomlNode,
        inputs: &StaticInputs,
        settings: &Settings,
        seed: u64,
    ) -> Result<Traffic, Error> {
        let place = |placement| self.place(root, inputs, settings, Seeds { placement, run: seed });
        match place(seed) {
            Err(_) if self.needs_trial_seeds(&inputs.topology) => place(1 + seed % TRIAL_SEEDS),
            placed => placed,
        }
    }

    /// Draws the loads, and if that fails, tries the ways that give some of them first choice of hosts.
    fn place(
        &self,
        root: &TomlNode,
        inputs: &StaticInputs,
        settings: &Settings,
        seeds: Seeds,
    ) -> Result<Traffic, Error> {
        self.draw(root, inputs, settings, seeds, false).or_else(|error| {
            let listed = self.with_hosts_within_reach(inputs, seeds.placement);
            let loads = listed.as_ref().unwrap_or(self);
            let draw = |is_crowded| loads.draw(root, inputs, settings, seeds, is_crowded).ok();
            // Background traffic may have taken the only servers that a listed host of another load can reach.
            let can_make_room = self.background.iter().any(|it| it.request(true).is_compact);
            let drawn = listed.as_ref().and_then(|_| draw(false));
            drawn.or_else(|| can_make_room.then(|| draw(true))?).ok_or(error)
        })
    }

    /// Returns a copy in which the drawn side of reads, writes and checkpoints is listed, wherever only some
    /// hosts can reach the other side. Lists are set aside first, so no other load takes those hosts.
    fn with_hosts_within_reach(&self, inputs: &StaticInputs, seed: u64) -> Option<Self> {
        let (mut copy, mut is_changed) = (self.clone(), false);
        let (of_flows, mut random) = (hosts_of_flows(inputs), Random::new(seed, "placement", 1));
        for (table, sides) in self.sides().enumerate() {
            let side = usize::from(matches!(sides[1].hosts, Hosts::Count(_)));
            let (request, partners) = (sides[side], sides[1 - side]);
            let all = Vec::from_iter(copy.requests(&of_flows, false));
            let list =
                pool::list_within_reach(request, partners, &all, &inputs.topology, &mut random);
            if let Some(list) = list {
                *copy.sides_mut().nth(table)?[side] = list;
                is_changed = true;
            }
        }
        is_changed.then_some(copy)
    }

    /// Iterates over the requests for the two sides of all checkpoints, reads and writes.
    fn sides(&self) -> impl Iterator<Item = [HostRequest<'_>; 2]> {
        (self.training.iter().filter_map(|it| Vec::from_iter(it.requests()).try_into().ok()))
            .chain(self.jobs.iter().filter_map(|it| Vec::from_iter(it.requests()).try_into().ok()))
            .chain(self.reads.iter().map(Reads::requests))
            .chain(self.writes.iter().map(Writes::requests))
    }

    /// Iterates over the hosts that [`Self::sides`] ask for, in the same order.
    fn sides_mut(&mut self) -> impl Iterator<Item = [&mut Hosts; 2]> {
        (self.training.iter_mut().filter_map(Training::sides_mut))
            .chain(self.jobs.iter_mut().filter_map(Jobs::sides_mut))
            .chain(self.reads.iter_mut().map(Reads::sides_mut))
            .chain(self.writes.iter_mut().map(Writes::sides_mut))
    }

    /// Iterates over the requests of all loads, with those for the lists `of_flows`.
    fn requests<'a>(
        &'a self,
        of_flows: &'a [Hosts],
        is_crowded: bool,
    ) -> impl Iterator<Item = HostRequest<'a>> {
        (self.training.iter().flat_map(Training::requests))
            .chain(self.jobs.iter().flat_map(Jobs::requests))
            .chain(self.inference.iter().flat_map(Inference::requests))
            .chain(self.reads.iter().flat_map(Reads::requests))
            .chain(self.writes.iter().flat_map(Writes::requests))
            .chain(self.background.iter().map(move |it| it.request(is_crowded)))
            .chain(of_flows.iter().map(|it| HostRequest::new(it, Role::Rank, Placement::Packed)))
    }

    fn draw(
        &self,
        root: &TomlNode,
        inputs: &StaticInputs,
        settings: &Settings,
        Seeds { placement, run: seed }: Seeds,
        is_crowded: bool,
    ) -> Result<Traffic, Error> {
        let StaticInputs { topology, listed, jobs: imported, load_scale, .. } = inputs;
        let of_flows = hosts_of_flows(inputs);
        let requests = self.requests(&of_flows, is_crowded);
        let mut builder = TrafficBuilder {
            topology,
            scale: *load_scale,
            pool: HostPool::new(topology, requests, Random::new(placement, "placement", 0)),
            is_crowded,
            is_stored: crate::earlier_versions::is_stored(root),
            tags: Tags::starting_with(&listed.tags),
            loads: Vec::new(),
            next_id: listed.flows.totals().next_id,
            messages: 0,
        };
        for (jobs, table) in self.training.iter().zip(root.items("training")) {
            jobs.add_to(&mut builder, table, settings, seed)?;
        }
        for (job, table) in self.jobs.iter().zip(root.items("jobs")) {
            job.add_to(&mut builder, table, settings, seed)?;
        }
        for (served, table) in self.inference.iter().zip(root.items("inference")) {
            served.add_to(&mut builder, table, settings, seed)?;
        }
        for job in imported {
            imported::add(job, settings, &mut builder)?;
        }
        reads::add_all(&self.reads, root.items("reads"), seed, &mut builder)?;
        writes::add_all(&self.writes, root.items("writes"), seed, &mut builder)?;
        background::add_all(&self.background, root.items("background"), &mut builder)?;
        Ok(Traffic { tags: builder.tags.into(), loads: builder.loads, ..Traffic::default() })
    }
}

impl TrafficBuilder<'_> {
    /// Adds a load, which takes the next ids. Background loads interleave theirs, so each takes
    /// one for each host.
    fn add(
        &mut self,
        tag: &str,
        priority: Priority,
        hosts: Vec<NodeId>,
        kind: LoadKind,
    ) -> Result<(), Error> {
        let first_id = MessageId(self.next_id);
        let load = Load { tag: self.tags.id(tag), priority, first_id, hosts, kind };
        let (operations, ids_each) = load.operations().unwrap_or((1, load.hosts.len() as u64));
        let ids = operations.saturating_mul(ids_each);
        self.messages = self.messages.saturating_add(load.messages());
        if self.messages > MAX_MESSAGES {
            let problem = format!("by here the run has up to {} messages", self.messages);
            return Err(Error::new(
                problem,
                "use fewer iterations, reads or hosts, for under 2^40",
            ));
        }
        self.next_id = self.id_after(ids)?;
        if self.next_id > MessageId::COLLECTIVE_LIMIT && load.launch_of(first_id).is_some() {
            let remedy = "send fewer messages, or use smaller ids in flow files";
            return Err(Error::new("the ids of this job's messages would pass 2^62", remedy));
        }
        self.loads.push(load);
        Ok(())
    }

    /// Adds a `job` on these `hosts`. Each kind of its traffic gets a tag that begins with `tag`.
    fn add_job(
        &mut self,
        tag: &str,
        priority: Priority,
        hosts: Vec<NodeId>,
        mut job: Job,
    ) -> Result<(), Error> {
        // NCCL's schedule can change rails inside a server, and has checked its own routes.
        if job.plans().any(|(_, plan)| plan.protocol().is_none()) {
            for communicator in job.communicators() {
                reach::check_all(self.topology, communicator.hosts())?;
            }
        }
        let tag_of = |traffic: &String| match traffic.as_str() {
            "" => self.tags.id(tag),
            kind => self.tags.id(&format!("{tag}-{kind}")),
        };
        job.tags = job.programs().traffic.iter().map(tag_of).collect();
        self.add(tag, priority, hosts, LoadKind::Job(Box::new(job)))
    }

    /// The first id that is free after `count` more.
    fn id_after(&self, count: u64) -> Result<u64, Error> {
        self.next_id.checked_add(count).filter(|&id| id <= MessageId::LIMIT).ok_or_else(|| {
            let remedy = "send fewer messages, or use smaller ids in flow files";
            Error::new("the ids of this load's messages would pass 2^63", remedy)
        })
    }
}

fn hosts_of_flows(inputs: &StaticInputs) -> Vec<Hosts> {
    inputs.host_lists().cloned().map(Hosts::Listed).collect()
}

/// Refuses a load that runs for `span` from `start` if that ends too late, and blames `key`.
fn check_end(start: Duration, span: Duration, key: &str) -> Result<(), Invalid> {
    require(span <= Duration::MAX_INPUT - start, key, "short enough to end within about 11 days")
}
