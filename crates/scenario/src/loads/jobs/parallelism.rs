//! The `parallelism` table of a job, and the communicators that follow from it.

use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::units::Bytes;
use fabric_model::workload::job::RankProgram;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::model::Shape;
use super::routing::Routes;

/// How the work is divided among the ranks, which are numbered by tensor first, then by context, then
/// by data, and then by pipeline stage.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Parallelism {
    /// How many ranks share each layer.
    pub tensor: u32,
    /// How many stages the layers are divided into. They run the 1F1B schedule.
    pub pipeline: u32,
    /// How many separate runs of layers each stage has. With more than one, the schedule is interleaved.
    pub virtual_stages: u32,
    /// How many ranks share out each sequence. They all-gather its keys and values in every layer.
    pub context: u32,
    /// How many copies of the model there are. Unset, it is what the number of ranks leaves.
    data: Option<u32>,
    /// How many ranks of a data-parallel group share out the experts.
    pub expert: u32,
    /// Whether a forward and a backward pass run together, so that each computes while the other
    /// exchanges tokens with its experts.
    // Off by default, as in Megatron-LM. Turn it on if the real job overlaps them. See
    // journal/350-todays-jobs.md for what it gains.
    pub overlap_experts: bool,
    /// Whether the ranks that share a layer also divide the sequence between its blocks.
    pub sequence: bool,
    /// What the copies of the model divide among themselves.
    // Off by default, and no reason is recorded. Turn it on if the real job shards, so that its
    // collectives are the right ones. It shapes the load, so no gain was measured. See docs/jobs.md
    // and journal/091-programs-for-ranks.md.
    pub sharding: Sharding,
    /// How many sequences a micro-batch has.
    pub micro_batch_size: u32,
    /// How many micro-batches each copy of the model has in one iteration.
    pub micro_batches: u32,
    /// How many bits a gradient has when it is summed: 16 or 32. Megatron-LM sums in 32 bits, unless
    /// it is given `--grad-reduce-in-bf16`.
    pub gradient_bits: u32,
    /// The size of the buckets in which gradients are summed. Unset, it is Megatron-LM's: 40 million
    /// gradients, or a million for each copy of the model if that is more.
    pub bucket: Option<Bytes>,
    /// Whether every pipeline stage has buckets. In Megatron-LM only the first has, and each later
    /// stage sums all its gradients in one collective.
    // Off by default, as in Megatron-LM. Turn it on for a framework that overlaps the sums of every
    // stage. It shapes the load, so it has no gain. See journal/148-nccls-channels-and-megatrons-buckets.md.
    pub buckets_on_all_stages: bool,
    /// Whether each virtual stage has buckets of its own, as in Megatron-LM. Otherwise buckets span all
    /// the layers of a pipeline stage.
    pub buckets_per_virtual_stage: bool,
    /// Whether the layers that do not divide evenly go to the last virtual stages, so that no pipeline
    /// stage has two more than another. Otherwise they are evenly spaced in the model.
    pub balances_stages: bool,
    /// Whether tensor and context groups gather what Megatron-LM's do: every routed copy of a token, whole
    /// heads of keys and values, and those again in the backward pass. Otherwise they gather each token once.
    pub gathers_copies: bool,
}

/// What the copies of a model divide among themselves.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum Sharding {
    /// Nothing. Gradients are all-reduced.
    None,
    /// The optimiser's state. Gradients are reduce-scattered and parameters are all-gathered, once
    /// in each iteration.
    Optimiser,
    /// The parameters too, as in FSDP. Each layer is all-gathered before every pass through it, and
    /// its gradients are reduce-scattered after every backward pass.
    Full,
}

impl Default for Parallelism {
    fn default() -> Self {
        Self {
            tensor: 1,
            pipeline: 1,
            virtual_stages: 1,
            context: 1,
            data: None,
            expert: 1,
            overlap_experts: false,
            sequence: true,
            sharding: Sharding::None,
            micro_batch_size: 1,
            micro_batches: 1,
            gradient_bits: 32,
            bucket: None,
            buckets_on_all_stages: false,
            buckets_per_virtual_stage: true,
            balances_stages: true,
            gathers_copies: true,
        }
    }
}

impl Parallelism {
    /// Returns that of ranks which share out only the experts, in groups of this size.
    pub fn of_experts(expert: u32) -> Self {
        Self { expert, ..Self::default() }
    }

    /// Checks that it suits the model and the number of `ranks`, and returns how many ranks hold the
    /// same dense parameters, which is the data degree times the context degree.
    pub fn data_degree(&self, shape: &Shape, ranks: usize) -> Result<u32, Invalid> {
        let Self { tensor, pipeline, expert, context, .. } = *self;
        require_positive(tensor, "parallelism.tensor")?;
        let stages = format!("from 1 to {}, the number of layers", shape.layers);
        require((1..=shape.layers).contains(&pipeline), "parallelism.pipeline", &stages)?;
        require_positive(self.micro_batch_size, "parallelism.micro_batch_size")?;
        require_positive(self.micro_batches, "parallelism.micro_batches")?;
        require([16, 32].contains(&self.gradient_bits), "parallelism.gradient_bits", "16 or 32")?;
        self.check_schedule(shape)?;
        let parts = format!("a divisor of the {} tokens of a sequence", shape.sequence);
        require(shape.sequence.is_multiple_of(context), "parallelism.context", &parts)?;
        let copy = u128::from(tensor) * u128::from(context) * u128::from(pipeline);
        let data = self.data.unwrap_or((ranks as u128 / copy).max(1) as u32);
        require_positive(data, "parallelism.data")?;
        let needed = copy * u128::from(data);
        if needed != ranks as u128 {
            let context =
                if context > 1 { format!(" × context {context}") } else { String::new() };
            return Err(Invalid::new(
                &["ranks"],
                format!(
                    "the job has {ranks} ranks, but tensor {tensor}{context} × pipeline {pipeline} \
                     × data {data} is {needed}"
                ),
                "change `ranks` or the degrees in `parallelism`, so that they agree",
            ));
        }
        let (data, experts) = (data * context, shape.experts.max(1));
        let divides = data.is_multiple_of(expert) && experts.is_multiple_of(expert);
        let expected = match shape.experts {
            0 => "1, or give the model some `experts`".to_owned(),
            _ => format!("a divisor of both the {experts} experts and the data degree, {data}"),
        };
        require(divides, "parallelism.expert", &expected)?;
        Ok(data)
    }

    fn check_schedule(&self, shape: &Shape) -> Result<(), Invalid> {
        let Self { pipeline, virtual_stages, .. } = *self;
        let most = if pipeline > 1 { shape.layers / pipeline } else { 1 };
        let range = format!("from 1 to {most} for this many stages and layers");
        require((1..=most).contains(&virtual_stages), "parallelism.virtual_stages", &range)?;
        let fills_stages = virtual_stages == 1 || self.micro_batches.is_multiple_of(pipeline);
        let multiple = format!("1, or make `micro_batches` a multiple of the {pipeline} stages");
        require(fills_stages, "parallelism.virtual_stages", &multiple)?;
        let can_overlap = self.expert > 1 && self.sharding != Sharding::Full;
        let expected = "false, unless `expert` is above 1 and `sharding` is not \"full\"";
        require(can_overlap || !self.overlap_experts, "parallelism.overlap_experts", expected)
    }

    /// Returns the first of the model's `layers` in a `chunk`, which is a virtual stage's number in the model.
    pub fn first_layer(&self, layers: u32, chunk: u32) -> u32 {
        let chunks = self.pipeline * self.virtual_stages;
        let share = |count: u32, parts: u32, of: u32| {
            (u64::from(count) * u64::from(parts) / u64::from(of)) as u32
        };
        if !self.balances_stages {
            return share(layers, chunk, chunks);
        }
        // The chunks of one round through the stages run in step, so only one round has two sizes.
        let (fewest, small_chunks) = (layers / chunks, chunks - layers % chunks);
        let stage = chunk % self.pipeline;
        let [start, end] = [chunk - stage, chunk - stage + self.pipeline]
            .map(|it| it * fewest + it.saturating_sub(small_chunks));
        start + share(end - start, stage, self.pipeline)
    }

    /// Returns each rank's program and the members of all communicators. Each stage has a program for
    /// each of the places of the `routes`.
    pub fn groups(&self, data: u32, routes: &Routes) -> (Vec<RankProgram>, Vec<Vec<u32>>) {
        let Self { tensor, pipeline, expert, context, .. } = *self;
        let (stage_size, local) = (tensor * data, routes.local_ranks());
        // The members of a group are evenly spaced. These are their distance and number, by slot.
        let mut kinds = vec![
            (1, tensor),
            (tensor, data),
            (stage_size, pipeline),
            (tensor * local, expert / local),
            (tensor * expert, data / expert),
        ];
        if context > 1 || local > 1 {
            kinds.extend([(tensor, context), (tensor, local)]);
        }
        let of_rank = |rank: u32| RankProgram {
            program: rank / stage_size * routes.places().len() as u32
                + routes.place(rank / tensor % expert) as u32,
            communicators: Vec::new(),
        };
        let mut ranks = Vec::from_iter((0..stage_size * pipeline).map(of_rank));
        let mut communicators = Vec::new();
        for (stride, size) in kinds {
            for first in (0..ranks.len() as u32).filter(|rank| (rank / stride).is_multiple_of(size))
            {
                let members = Vec::from_iter((0..size).map(|position| first + position * stride));
                for &rank in &members {
                    ranks[rank as usize].communicators.push(communicators.len() as u32);
                }
                communicators.push(members);
            }
        }
        (ranks, communicators)
    }
}
