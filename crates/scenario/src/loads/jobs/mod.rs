//! The `[[jobs]]` tables: whole training jobs, in which each rank runs a program.

mod builder;
mod inference;
mod iteration;
mod model;
mod parallelism;
mod routing;
mod schedule;
mod slots;

use fabric_model::ids::{NodeId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::random::Random;
use fabric_model::settings::Settings;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Storage;
use fabric_model::workload::job::{Job, Programs};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::checkpoint::Checkpoint;
use super::hosts::{Hosts, Placement};
use super::pool::{HostRequest, Role};
use super::stragglers::Stragglers;
use super::{TrafficBuilder, check_end};
use crate::document::TomlNode;
use crate::error::Error;
use crate::keys::one;
pub(super) use inference::Inference;
use iteration::Iteration;
use model::{Compute, Model};
use parallelism::Parallelism;
use routing::TokenRouting;

/// A checkpoint has a 16-bit weight, and the 32-bit copy and two moments that Adam keeps.
const BYTES_PER_PARAMETER: f64 = 14.0;
/// Every operation of every iteration gets a row, so their number must be bounded.
pub(super) const MAX_ITERATIONS: u32 = 10_000;

/// A whole training job, whose computation overlaps its communication.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Jobs {
    /// The number of GPUs, or a list of them in rank order.
    ranks: Hosts,
    /// How a number of ranks, or of a checkpoint's servers, is chosen.
    #[serde(default = "packed")]
    placement: Placement,
    /// With the placement "scheduler", the probability that each of the job's servers is replaced by
    /// a random free one. With 0 the job is packed, and with 1 it lies as if placed at random.
    // Off by default, and we have no trace of a real cluster to take a value from. Set it to model
    // a scheduler that cannot pack every job. It gains only realism. Its effect was measured only
    // for `[[training]]`, in journal/095-a-kestrel-that-someone-would-build.md.
    #[serde(default)]
    fragmentation: f64,
    /// The transformer that is trained.
    model: Model,
    /// How the work is divided among the ranks.
    #[serde(default)]
    parallelism: Parallelism,
    /// How tokens get to their experts and back.
    #[serde(default)]
    routing: TokenRouting,
    /// How long the GPUs compute.
    #[serde(default)]
    compute: Compute,
    /// How many iterations are run.
    #[serde(default = "one::<u32>")]
    iterations: u32,
    /// When the first iteration begins.
    #[serde(default)]
    start: Duration,
    /// The ranks that begin every iteration late.
    // Off by default, since only the user knows which ranks are late. Set it to see how late ranks
    // hold up a job. It shapes the load, so no gain was measured. See docs/scenarios.md; the
    // nearest journal entry is journal/008-collectives.md.
    #[serde(default)]
    stragglers: Option<Stragglers>,
    /// Periodic checkpoints.
    // Off by default, since it needs hosts to write to. Set it if the job's checkpoints cross this
    // fabric. It adds load, so no gain was measured. See
    // journal/095-a-kestrel-that-someone-would-build.md for how they are written.
    #[serde(default)]
    checkpoint: Option<Checkpoint>,
    /// The job's name. Its messages are labelled with this followed by `-tensor`, `-pipeline`,
    /// `-context`, `-data`, `-expert` or `-checkpoint`.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of its messages.
    #[serde(default)]
    priority: Priority,
}

fn packed() -> Placement {
    Placement::Packed
}

fn default_tag() -> String {
    "job".into()
}

impl Jobs {
    /// Iterates over the requests for its ranks and for its checkpoint's servers.
    pub fn requests(&self) -> impl Iterator<Item = HostRequest<'_>> {
        let servers = self.checkpoint.as_ref().map(|it| it.request(self.placement));
        std::iter::once(self.request()).chain(servers)
    }

    /// Its ranks and its checkpoint's servers, if it has a checkpoint.
    pub fn sides_mut(&mut self) -> Option<[&mut Hosts; 2]> {
        Some([&mut self.ranks, &mut self.checkpoint.as_mut()?.servers])
    }

    fn request(&self) -> HostRequest<'_> {
        let request = HostRequest::new(&self.ranks, Role::Rank, self.placement);
        HostRequest { fragmentation: self.fragmentation, ..request }
    }

    /// Adds the job as a load.
    pub fn add_to(
        &self,
        builder: &mut TrafficBuilder,
        table: &TomlNode,
        settings: &Settings,
        seed: u64,
    ) -> Result<(), Error> {
        let at_ranks = |error: Error| error.at(table.location_of("ranks"));
        let located = |invalid| table.locate_error(invalid);
        self.request().check_fragmentation().map_err(located)?;
        let hosts = builder.pool.take(self.request()).map_err(at_ranks)?;
        let range = format!("from 1 to {MAX_ITERATIONS}");
        require((1..=MAX_ITERATIONS).contains(&self.iterations), "iterations", &range)
            .map_err(located)?;
        let programs = self.programs(&hosts, builder).map_err(located)?;
        let programs = builder.scale.programs(programs);
        let storage = match &self.checkpoint {
            Some(checkpoint) => checkpoint.storage(&hosts, self.placement, builder, table)?,
            None => Storage::default(),
        };
        let mut job = Job::new(programs, &hosts, storage, builder.topology, settings)
            .map_err(|error| Error::new(error.problem, error.remedy).at(&table.location))?;
        let random = Random::new(seed, "stragglers", builder.loads.len() as u64);
        if let Some(stragglers) = &self.stragglers {
            stragglers.check_names(&hosts, builder.topology).map_err(located)?;
            job.stragglers = stragglers.draw(&hosts, builder.topology, random).map_err(located)?;
        }
        self.schedule(&mut job).map_err(located)?;
        builder.add_job(&self.tag, self.priority, hosts, job).map_err(at_ranks)
    }

    fn programs(&self, hosts: &[NodeId], builder: &TrafficBuilder) -> Result<Programs, Invalid> {
        let shape = self.model.shape()?;
        let parallelism @ &Parallelism { expert, tensor, .. } = &self.parallelism;
        let data = parallelism.data_degree(&shape, hosts.len())?;
        let routes = self.routing.routes(&shape, (expert, tensor), hosts, builder.topology)?;
        if !builder.is_stored {
            routes.check_imbalance(&shape)?;
        }
        let mut programs =
            Iteration::new(shape, parallelism, &self.compute, data, &routes)?.programs();
        if let Some(checkpoint) = &self.checkpoint {
            let whole_state = Bytes((shape.parameters * BYTES_PER_PARAMETER) as u64);
            checkpoint.append_to(&mut programs, self.iterations, Some(whole_state))?;
        }
        Ok(programs)
    }

    /// Sets when the `job` runs, and refuses it if it would end too late.
    fn schedule(&self, job: &mut Job) -> Result<(), Invalid> {
        job.start = Time::ZERO + self.start;
        job.iterations = self.iterations;
        let computing = job.computation() * self.iterations.into();
        check_end(self.start, computing, "compute")?;
        let lateness = (job.stragglers.delay + job.stragglers.jitter) * self.iterations.into();
        check_end(self.start + computing, lateness, "stragglers")
    }
}

/// Returns those of `balances_stages` and `gathers_copies` that make a difference to the job in this `table`.
pub(crate) fn corrections_in_effect(table: &TomlNode) -> Result<Vec<&'static str>, Error> {
    let Parallelism { tensor, pipeline, virtual_stages, context, .. } =
        table.read("parallelism")?.unwrap_or_default();
    let shape = table.read::<Model>("model")?.and_then(|it| it.shape().ok()).unwrap_or_default();
    let is_uneven =
        virtual_stages > 1 && !shape.layers.is_multiple_of(pipeline.saturating_mul(virtual_stages));
    let has_copies = context > 1 || (tensor > 1 && shape.experts > 0);
    let keys = [is_uneven.then_some("balances_stages"), has_copies.then_some("gathers_copies")];
    Ok(keys.into_iter().flatten().collect())
}
