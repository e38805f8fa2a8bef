//! All that the nodes of a fabric are told when they start.

use std::fs;
use std::path::Path;
use std::time::Duration as WallTime;

use anyhow::{Context, Result, anyhow, bail, ensure};
use fabric_messaging::protocol::token_as_carried;
use fabric_model::ids::{MessageId, NodeId, TagId};
use fabric_model::units::Duration;
use fabric_model::workload::Workload;
use fabric_model::{Experiment, Fabric};
use fabric_scenario::{Loader, Request, Scenario, Shipped};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::folder::{AGREED_ID, DIRECTORY, FINGERPRINT_FILE, Folder, PLAN, WORKLOADS};
use crate::layout::{Layout, Spread};
use crate::node::fabric_id_in;
use crate::plan_file::{self, Essentials, NodeFormat};
use crate::tuning::{Timing, check_pause_bound};
use crate::{checksum, corrected_law, token};

/// The id of such a fabric has these bits of its fingerprint, and the others are random.
const FINGERPRINT_BITS: u128 = !(u128::MAX >> 32);
/// Every machine must choose the same pace, and none knows what the others have.
const CORES_ASSUMED: usize = 2;

/// What the user asks of `live up`.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// The scenario, of whose schemes the first is used.
    pub request: Request,
    /// What to divide rates and buffers by.
    pub scale: Option<u32>,
    /// The simulated time in a second.
    pub pace: Option<Duration>,
    /// How long a neighbour may say nothing.
    pub silence: Option<WallTime>,
    /// What neighbours and clients must know. A fabric on loopback can provide its own.
    pub token: Option<String>,
    /// The build of the program.
    pub build: &'static str,
    /// Where the nodes go.
    pub spread: Spread,
}

/// A fabric, as one machine knows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Random, and the same on all its machines. Until they have agreed on it, this is the id in the
    /// folders of this machine's nodes, or else the fingerprint.
    pub(crate) id: u128,
    pub(crate) is_id_agreed: bool,
    /// A hash of what was asked for.
    pub(crate) fingerprint: u128,
    pub(crate) fabric: Fabric,
    pub(crate) timing: Timing,
    pub(crate) layout: Layout,
    /// Only a fabric from a version that needed none lacks it, and that cannot start until it has one.
    pub(crate) token: Option<String>,
    /// What clients' messages are called in the record.
    pub(crate) client_tag: TagId,
    /// Whether the scenario has messages of its own.
    pub(crate) has_load: bool,
    /// If another build wrote the folder, the format of its nodes' files, and its load as this build has it.
    #[serde(skip)]
    pub(crate) outdated: Option<(NodeFormat, Box<Experiment>)>,
}

/// What a machine knows of its fabric's id.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Identity {
    Unknown,
    /// None is agreed, but the machine has been given a node's folder that has this one.
    InFolders(u128),
    Agreed(u128),
    /// It is agreed, and the fabric has got past its start or has had a machine replaced. So a machine
    /// that asks replaces another.
    UnderWay(u128),
}

/// The fabric's scenario, for its record and for other builds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    pub name: String,
    pub label: String,
    pub toml: String,
    pub files: Vec<(String, Vec<u8>)>,
    pub tags: Vec<String>,
}

impl Plan {
    /// Whether there is a load, and a second process could take the place of a node that still runs.
    /// On a single machine, the node's lock keeps it from starting.
    pub(crate) fn can_load_be_taken_over(&self) -> bool {
        self.has_load && self.layout.machines.len() > 1
    }

    /// Makes the plan and keeps it in `folder`. One that is there already stands, and what is
    /// `asked` must either name no scenario or describe the same fabric.
    pub fn make(folder: &Folder, asked: &Options) -> Result<Self> {
        let token = asked.token.as_deref().map(token_as_carried).transpose()?.map(str::to_owned);
        let asked = &Options { token, ..asked.clone() };
        let mut options = asked.clone();
        let saved =
            folder.path(PLAN).exists().then(|| Self::read_to_start(folder, asked)).transpose()?;
        if let Some((saved, given)) = saved.as_ref().and_then(Self::token).zip(asked.token.as_ref())
        {
            let dir = folder.root().display();
            ensure!(saved == given, "the fabric in {dir} has another token; leave out --token");
        }
        let (request, spread) = (&options.request, &options.spread);
        let is_bare = request.scenario.is_none()
            && request.profile.is_none()
            && [&request.schemes, &request.sets, &spread.machines].iter().all(|it| it.is_empty())
            && (options.scale, options.pace) == (None, None);
        let saved = match saved {
            Some(saved)
                if is_bare && options.silence.is_none_or(|it| it == saved.timing.silence) =>
            {
                return Ok(saved);
            }
            saved => saved,
        };
        if options.request.scenario.is_none() {
            options.request.scenario = Some(Shipped::named("live")?.path());
        }
        if let Some(saved) = &saved {
            options.token = options.token.or_else(|| saved.token.clone());
            options.pace.get_or_insert(saved.timing.pace);
            options.silence.get_or_insert(saved.timing.silence);
            options.spread.base_port.get_or_insert(saved.layout.base_port);
        }
        let (plan, experiment, origin) = Self::work_out(&options)?;
        let Some(saved) = saved else {
            let lock = folder.lock_for_starting()?;
            if folder.path(PLAN).exists() {
                // Another command has saved its plan meanwhile.
                drop(lock);
                return Self::make(folder, asked);
            }
            folder.ensure_unused(plan.local_nodes())?;
            plan.save(folder, &experiment, &origin, asked.build)?;
            return Ok(plan);
        };
        let is_same_place = saved.layout.this_machine == plan.layout.this_machine
            && (options.spread.machines.is_empty()
                || saved.layout.machines == plan.layout.machines);
        if is_same_place && corrected_law::is_correction(folder, &saved, &plan, experiment)? {
            return corrected_law::adopt(folder, saved, plan, origin, asked.build);
        }
        ensure!(
            is_same_place && saved.fingerprint == plan.fingerprint,
            "{} holds a different fabric; give the same options as before or only --dir, or else \
             another --dir",
            folder.root().display()
        );
        Ok(saved)
    }

    /// Returns the plan that is kept in `folder`, after upgrading the folder. A fabric that has no token
    /// gets one as a new fabric does.
    fn read_to_start(folder: &Folder, asked: &Options) -> Result<Self> {
        crate::upgrade(folder, asked.build)?;
        let _lock = folder.lock_for_starting()?;
        let mut plan = Self::read(folder, asked.build)?;
        if plan.token.is_none() {
            plan.token = Some(token::choose(&plan.layout, asked.token.as_deref())?);
            plan.write(folder, asked.build)?;
        }
        Ok(plan)
    }

    /// The plan that is kept in `folder`, as this `build` has it. It changes no file.
    pub fn read(folder: &Folder, build: &str) -> Result<Self> {
        let dir = folder.root().display();
        let bytes = fs::read(folder.path(PLAN))
            .with_context(|| format!("there is no fabric in {dir}; start one with `live up`"))?;
        let body =
            checksum::verify(&bytes).with_context(|| format!("the fabric in {dir} is damaged"))?;
        let mut plan = match plan_file::plan_of_build(body, build) {
            Some(plan) if !crate::upgrade::is_unfinished(folder) => plan,
            _ => Self::work_out_again(folder, body).map_err(|error| {
                anyhow!(
                    "the fabric in {dir} is of another version of fabric-bench, and {error:#}; use the \
                     version that made it, or start a new fabric with another --dir"
                )
            })?,
        };
        if !plan.take_agreed_id(folder) {
            let found = plan.local_nodes().find_map(|node| plan.own_id_in(&folder.node(node)));
            plan.id = found.unwrap_or(plan.id);
        }
        Ok(plan)
    }

    /// The fabric's token, unless it is from a version that needed none.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Whether another build wrote its folder.
    pub fn needs_upgrade(&self) -> bool {
        self.outdated.is_some()
    }

    /// Refuses to run nodes on a folder that needs an upgrade, or without a token.
    pub fn ensure_can_start(&self) -> Result<()> {
        ensure!(
            !self.needs_upgrade() && self.token.is_some(),
            "another build of fabric-bench started this fabric. Run `live down` on every machine, and \
             then `live up`, which keeps the fabric's messages"
        );
        Ok(())
    }

    pub(crate) fn identity(&self) -> Identity {
        match self.id {
            id if self.is_id_agreed => Identity::Agreed(id),
            id if id != self.fingerprint => Identity::InFolders(id),
            _ => Identity::Unknown,
        }
    }

    /// An id for a new fabric of several machines.
    pub(crate) fn random_id(&self) -> u128 {
        self.fingerprint & FINGERPRINT_BITS
            | u128::from_le_bytes(crate::random()) & !FINGERPRINT_BITS
    }

    /// Whether a fabric of several machines that has this `id` was made with the same options.
    fn may_have_id(&self, id: u128) -> bool {
        (id ^ self.fingerprint) & FINGERPRINT_BITS == 0
    }

    /// The fabric's id in the node's folder `dir`, if that fabric has the same options.
    fn own_id_in(&self, dir: &Path) -> Option<u128> {
        fabric_id_in(dir).filter(|&id| self.may_have_id(id) || self.has_stamped(dir))
    }

    fn has_stamped(&self, dir: &Path) -> bool {
        fs::read(dir.join(FINGERPRINT_FILE)).is_ok_and(|it| it == self.fingerprint.to_le_bytes())
    }

    /// An upgrade or a corrected law changes the fingerprint, and the id then no longer shows it. So this
    /// stores it in the node's folder `dir`, which may be all that is left of a machine.
    pub(crate) fn stamp_node_dir(&self, dir: &Path) -> Result<()> {
        if self.layout.machines.len() == 1 || self.may_have_id(self.id) || self.has_stamped(dir) {
            return Ok(());
        }
        let path = dir.join(FINGERPRINT_FILE);
        fabric_durable::write(&path, &self.fingerprint.to_le_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Takes the id that is stored in `folder`, if it has none yet. Returns whether it has one now.
    pub(crate) fn take_agreed_id(&mut self, folder: &Folder) -> bool {
        if !self.is_id_agreed
            && let Ok(bytes) = fs::read(folder.path(AGREED_ID))
            && let Some(id) = checksum::decode(&bytes)
        {
            (self.id, self.is_id_agreed) = (id, true);
        }
        self.is_id_agreed
    }

    /// Makes `id` this machine's for good, unless another of its nodes has been quicker.
    /// If the fabric `is_under_way`, or was made without this folder, its hosts are first marked as
    /// replacements.
    pub(crate) fn agree_on_id(
        &mut self,
        folder: &Folder,
        id: u128,
        is_under_way: bool,
    ) -> Result<()> {
        let _lock = folder.lock_for_starting()?;
        if self.take_agreed_id(folder) {
            return Ok(());
        }
        if is_under_way {
            for host in self.local_nodes().filter(|&id| self.fabric.topology.is_host(id)) {
                folder.mark_replacement(host)?;
            }
            folder.mark_under_way()?;
        }
        (self.id, self.is_id_agreed) = (id, true);
        self.write_directory(folder)?;
        folder.write(AGREED_ID, &checksum::encode(&id))
    }

    /// What was chosen, for people.
    pub fn describe(&self) -> String {
        let Self { fabric, timing, layout, .. } = self;
        let hosts = fabric.topology.hosts().count();
        let (switches, here) = (layout.homes.len() - hosts, self.local_nodes().count());
        let seconds = |span| timing.in_wall_time(span).as_secs_f64();
        let mut lines = vec![
            format!("{hosts} hosts and {switches} switches, {here} of them on this machine"),
            format!("scheme: {}", fabric.scheme.name()),
            format!("pace: {} of simulated time a second", timing.pace),
            format!("longest round trip: {:.2} s", seconds(timing.longest_rtt)),
            format!("a silent neighbour is gone after {:.1} s", timing.silence.as_secs_f64()),
        ];
        lines.extend(timing.describe_timeouts(fabric));
        lines.join("\n")
    }

    /// The nodes that this machine runs.
    pub fn local_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.fabric.topology.nodes().filter(|&id| self.layout.is_here(id))
    }

    /// The nodes that keep a copy of the journal of `id`. A switch has none.
    pub(crate) fn backups_of(&self, id: NodeId) -> Vec<NodeId> {
        crate::wiring::backups_of(&self.fabric, &self.layout.homes, id)
    }

    pub(crate) fn kind(&self, id: NodeId) -> &'static str {
        if self.fabric.topology.is_host(id) { "host" } else { "switch" }
    }

    pub(crate) fn client_address(&self, id: NodeId) -> Option<std::net::SocketAddr> {
        self.fabric.topology.is_host(id).then(|| self.layout.client_address(id))
    }

    fn work_out(options: &Options) -> Result<(Self, Experiment, Origin)> {
        let Options { request, scale, pace, silence, token, spread, .. } = options;
        ensure!(*pace != Some(Duration::ZERO), "--pace must be above 0");
        let build = |defaults| {
            let scenario =
                Scenario::load(&Request { defaults, allows_no_load: true, ..request.clone() })?
                    .run_live_at(scale.unwrap_or(1));
            let experiment = scenario.build(&scenario.labels()[0], scenario.seed())?;
            anyhow::ensure!(
                experiment.fabric.settings.engine == fabric_model::settings::Engine::Packet,
                "a live fabric carries real packets, so `engine` must be \"packet\""
            );
            if let Some((_, name, _)) = experiment.fabric.settings.switch.tiers().next() {
                bail!("the live fabric has one kind of switch, so remove `switch.{name}`");
            }
            Ok((experiment, scenario))
        };
        let draft = build(Vec::new())?.0.fabric;
        ensure!(
            draft.topology.scale_up().is_none(),
            "the topology has scale-up domains, and a live fabric carries only frames over cables; \
             simulate it with `run`, or use a topology without them"
        );
        ensure!(
            !draft.receivers_learn_at_ack(),
            "a live fabric has no way round itself to tell a receiver of an ACK; set \
             dependencies.receiver_learns to \"at-delivery\""
        );
        let cores = match spread.machines.len() {
            0 | 1 => std::thread::available_parallelism().map_or(1, usize::from),
            machines => machines * CORES_ASSUMED,
        };
        let timing = Timing::new(&draft, cores, *pace, *silence);
        let (mut experiment, scenario) = build(timing.timeouts(&draft))?;
        check_pause_bound(&experiment.fabric)?;
        experiment.fabric.nics_can_restart = true;
        let layout = Layout::new(&experiment.fabric.topology, spread)?;
        let token = Some(token::choose(&layout, token.as_deref())?);

        let label = scenario.labels()[0].clone();
        let resolved = scenario.resolved(&label, scenario.seed());
        let origin = Origin {
            name: scenario.name().to_owned(),
            label,
            toml: resolved.toml,
            files: resolved.files.into_iter().map(|(name, bytes)| (name, bytes.to_vec())).collect(),
            tags: experiment.tags.iter().cloned().chain(["client".to_owned()]).collect(),
        };
        let mut plan = Self::new(&experiment, &origin, timing, layout, token)?;
        if plan.layout.machines.len() == 1 {
            (plan.id, plan.is_id_agreed) = (u128::from_le_bytes(crate::random()), true);
        }
        Ok((plan, experiment, origin))
    }

    /// Works out the plan of the fabric in `folder` from its scenario, and from the `body` of a plan that
    /// another build wrote.
    fn work_out_again(folder: &Folder, body: &[u8]) -> Result<Self> {
        let origin = Origin::read(folder)?;
        let experiment = origin.experiment().context("its scenario does not load")?;
        let (Essentials { id, is_id_agreed, pace, silence, layout, token }, format) =
            plan_file::essentials(body, folder)?;
        ensure!(
            layout.homes.len() == experiment.fabric.topology.node_count(),
            "its scenario now has other nodes"
        );
        // Earlier builds accepted tokens that no client could give.
        let token = token.and_then(|it| token_as_carried(&it).ok().map(str::to_owned));
        let timing = Timing::new(&experiment.fabric, 1, Some(pace), Some(silence));
        let mut plan = Self::new(&experiment, &origin, timing, layout, token)?;
        if is_id_agreed {
            (plan.id, plan.is_id_agreed) = (id, true);
        }
        plan.outdated = Some((format, experiment.into()));
        Ok(plan)
    }

    /// Returns the plan of a fabric whose id has yet to be agreed.
    fn new(
        experiment @ Experiment { fabric, flows, .. }: &Experiment,
        origin: &Origin,
        timing: Timing,
        layout: Layout,
        token: Option<String>,
    ) -> Result<Self> {
        let fingerprint = fingerprint(experiment, timing, &layout)?;
        Ok(Self {
            id: fingerprint,
            is_id_agreed: false,
            fingerprint,
            fabric: fabric.clone(),
            timing,
            layout,
            token,
            client_tag: TagId(origin.tags.len().saturating_sub(1) as u32),
            has_load: !(flows.is_empty() && fabric.loads.is_empty()),
            outdated: None,
        })
    }

    /// The plan itself goes last, so that a folder which has it has everything.
    fn save(
        &self,
        folder: &Folder,
        experiment: &Experiment,
        origin: &Origin,
        build: &str,
    ) -> Result<()> {
        folder.write(WORKLOADS, &encode_workloads(experiment)?)?;
        origin.write(folder)?;
        let earlier_id = folder.path(AGREED_ID);
        fabric_durable::remove_file(&earlier_id)
            .with_context(|| format!("cannot remove {}", earlier_id.display()))?;
        self.write(folder, build)
    }

    /// Writes what clients need to know, and then the plan of this `build`.
    pub(crate) fn write(&self, folder: &Folder, build: &str) -> Result<()> {
        self.write_directory(folder)?;
        folder.write(PLAN, &self.encode(build))
    }

    /// Returns the file `plan`, as this `build` writes it.
    pub(crate) fn encode(&self, build: &str) -> Vec<u8> {
        let essentials = Essentials {
            id: self.id,
            is_id_agreed: self.is_id_agreed,
            pace: self.timing.pace,
            silence: self.timing.silence,
            layout: self.layout.clone(),
            token: self.token.clone(),
        };
        plan_file::encode(essentials, build, self)
    }

    fn write_directory(&self, folder: &Folder) -> Result<()> {
        folder.write(DIRECTORY, self.directory().as_bytes())
    }

    /// Returns what clients need to know.
    pub(crate) fn directory(&self) -> String {
        let node = |id: NodeId| {
            let (link, client) = (self.layout.link_address(id), self.client_address(id));
            let machine = self.layout.homes[id.index()];
            json!({
                "id": id,
                "name": self.name(id).to_string(),
                "kind": self.kind(id),
                "machine": machine,
                "link": link,
                "client": client,
                "backups": self.backups_of(id),
            })
        };
        let nodes: Vec<_> = self.fabric.topology.nodes().map(node).collect();
        let id = self.is_id_agreed.then(|| format!("{:032x}", self.id));
        let directory = json!({
            "id": id,
            "token": self.token,
            "has_given_names": self.fabric.topology.has_given_names(),
            "nodes": nodes,
        });
        format!("{directory:#}\n")
    }
}

impl Origin {
    pub fn read(folder: &Folder) -> Result<Self> {
        checksum::decode(&fs::read(folder.path("origin"))?).context("the file `origin` is damaged")
    }

    pub fn write(&self, folder: &Folder) -> Result<()> {
        folder.write("origin", &checksum::encode(self))
    }

    fn experiment(&self) -> Result<Experiment> {
        const NAME: &str = "scenario.toml";
        let files = self.files.iter().map(|(name, bytes)| (name.into(), bytes.clone().into()));
        let loader = Loader::stored(files.chain([(NAME.into(), self.toml.clone().into())]));
        let request =
            Request { scenario: Some(NAME.into()), allows_no_load: true, ..Request::default() };
        let scenario = loader.load(&request)?.with_recorded_scale();
        let mut experiment = scenario.build(&self.label, scenario.seed())?;
        experiment.fabric.nics_can_restart = true;
        Ok(experiment)
    }
}

/// Returns a hash of all that the machines of one fabric must have been asked alike.
pub(crate) fn fingerprint(
    experiment: &Experiment,
    timing: Timing,
    layout: &Layout,
) -> Result<u128> {
    let Experiment { fabric, flows, steps, .. } = experiment;
    let asked = (fabric, flows, steps, timing, &layout.homes, layout.base_port);
    let hash = blake3::hash(&postcard::to_stdvec(&asked)?);
    Ok(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32")))
}

/// Returns the file that has each node's share of the scenario's load.
pub(crate) fn encode_workloads(experiment: &Experiment) -> Result<Vec<u8>> {
    let workloads = experiment.workloads();
    ensure!(
        !workloads.iter().any(Workload::has_subscribers),
        "a message waits for something at another host, and a live fabric has no way round \
         itself for that news; let messages wait only for what their own source receives"
    );
    ensure!(
        experiment.flows.iter().all(|flow| flow.message.id.0 < MessageId::LIMIT),
        "in a live fabric, the ids of messages must be below 2^63"
    );
    let each = workloads.iter().map(postcard::to_stdvec).collect::<Result<Vec<_>, _>>()?;
    Ok(checksum::encode(&each))
}

/// A node's share of the scenario's load.
pub(crate) fn workload(folder: &Folder, id: NodeId) -> Result<Workload> {
    if folder.is_load_left_out() {
        return Ok(Workload::default());
    }
    let bytes = fs::read(folder.path(WORKLOADS))?;
    let each: Vec<&[u8]> = checksum::decode(&bytes).context("the file `workloads` is damaged")?;
    Ok(postcard::from_bytes(each[id.index()])?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimming_is_accepted_for_the_sake_of_clients_although_every_load_is_lossless() {
        for load in ["", "reads = [{ servers = 2, clients = 1, bytes = '1kB' }]"] {
            let mut options = Options::default();
            options.request.text = Some(format!(
                "topology = {{ kind = 'star', hosts = 4 }}
                 switch.trimming.enabled = true
                 nic.recovery = 'selective-repeat'
                 {load}"
            ));
            let (_, experiment, _) = Plan::work_out(&options).unwrap();
            assert!(experiment.fabric.settings.switch.trimming.enabled);
        }
    }

    #[test]
    fn another_address_or_silence_for_an_existing_fabric_is_refused_and_not_ignored() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let with_second_at = |address: &str| Options {
            token: Some("shared".into()),
            spread: Spread {
                machines: vec!["127.0.0.1".into(), address.into()],
                ..Spread::default()
            },
            ..Options::default()
        };
        let silence = Plan::make(&folder, &with_second_at("127.0.0.2")).unwrap().timing.silence;
        let with_silence = |silence| Options { silence: Some(silence), ..Options::default() };
        for (same, other) in [
            (with_second_at("127.0.0.2"), with_second_at("127.0.0.3")),
            (with_silence(silence), with_silence(silence * 2)),
        ] {
            Plan::make(&folder, &same).unwrap();
            let error = Plan::make(&folder, &other).unwrap_err().to_string();
            assert!(error.contains("a different fabric"), "{error}");
        }
    }

    #[test]
    fn a_plan_of_an_unknown_format_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        Plan::make(&folder, &Options::default()).unwrap();
        folder.write(PLAN, &checksum::append(b"folder 7")).unwrap();
        assert!(Plan::read(&folder, "").unwrap_err().to_string().contains("another version"));
    }

    #[test]
    fn another_build_works_out_the_same_plan_from_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let made = Plan::make(&folder, &Options { scale: Some(4), ..Options::default() }).unwrap();
        let read = Plan::read(&folder, "another").unwrap();
        assert!(made.ensure_can_start().is_ok() && read.ensure_can_start().is_err());
        assert!(postcard::to_stdvec(&made).unwrap() == postcard::to_stdvec(&read).unwrap());
    }

    #[test]
    fn a_fabric_keeps_a_flow_file_that_a_new_scenario_may_not_have() {
        let scenario = "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'ns3-rdma' }]";
        let origin = Origin {
            name: String::new(),
            label: "hpcc".into(),
            toml: format!("schemes = ['hpcc']\n{scenario}"),
            files: vec![("ns3-rdma".into(), b"1\n0 1 3 100000 2 10\n".to_vec())],
            tags: Vec::new(),
        };
        assert_eq!(origin.experiment().unwrap().flows.len(), 1);
    }

    #[test]
    fn a_flipped_bit_in_any_file_of_the_plan_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        Plan::make(&folder, &Options::default()).unwrap();
        let read =
            || Plan::read(&folder, "").and(Origin::read(&folder)).and(workload(&folder, NodeId(0)));
        for name in [PLAN, "origin", "workloads"] {
            let intact = fs::read(folder.path(name)).unwrap();
            let mut damaged = intact.clone();
            damaged[intact.len() / 2] ^= 1;
            folder.write(name, &damaged).unwrap();
            assert!(read().unwrap_err().to_string().contains("damaged"), "{name}");
            folder.write(name, &intact).unwrap();
        }
        read().unwrap();
    }
}
