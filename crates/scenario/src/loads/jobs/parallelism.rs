//! The `parallelism` table of a job, and the communicators that follow from it.

use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::units::Bytes;
use fabric_model::workload::job::{RankProgram, Slot};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::model::Shape;

/// The ranks that share a layer.
pub(super) const TENSOR: Slot = Slot(0);
/// The ranks that hold the same parameters.
pub(super) const DATA: Slot = Slot(1);
/// The ranks that a micro-batch passes through, one in each stage.
pub(super) const PIPELINE: Slot = Slot(2);
/// The ranks that share out the experts.
pub(super) const EXPERT: Slot = Slot(3);
/// The ranks that hold the same experts.
pub(super) const EXPERT_DATA: Slot = Slot(4);

/// How the work is divided among the ranks, which are numbered by tensor first, then by data, and
/// then by pipeline stage.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Parallelism {
    /// How many ranks share each layer.
    pub tensor: u32,
    /// How many stages the layers are divided into. They run the 1F1B schedule.
    pub pipeline: u32,
    /// How many copies of the model there are. Unset, it is what the number of ranks leaves.
    data: Option<u32>,
    /// How many ranks of a data-parallel group share out the experts.
    pub expert: u32,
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
            data: None,
            expert: 1,
            sequence: true,
            sharding: Sharding::None,
            micro_batch_size: 1,
            micro_batches: 1,
            gradient_bits: 32,
            bucket: None,
            buckets_on_all_stages: false,
        }
    }
}

impl Parallelism {
    /// Checks that it suits the model and the number of `ranks`, and returns the data-parallel degree.
    pub fn data_degree(&self, shape: &Shape, ranks: usize) -> Result<u32, Invalid> {
        let Self { tensor, pipeline, expert, .. } = *self;
        require_positive(tensor, "parallelism.tensor")?;
        let stages = format!("from 1 to {}, the number of layers", shape.layers);
        require((1..=shape.layers).contains(&pipeline), "parallelism.pipeline", &stages)?;
        require_positive(self.micro_batch_size, "parallelism.micro_batch_size")?;
        require_positive(self.micro_batches, "parallelism.micro_batches")?;
        require([16, 32].contains(&self.gradient_bits), "parallelism.gradient_bits", "16 or 32")?;
        let copy = u64::from(tensor) * u64::from(pipeline);
        let data = self.data.unwrap_or((ranks as u64 / copy).max(1) as u32);
        require_positive(data, "parallelism.data")?;
        let needed = u128::from(copy) * u128::from(data);
        if needed != ranks as u128 {
            return Err(Invalid::new(
                &["ranks"],
                format!(
                    "the job has {ranks} ranks, but tensor {tensor} × pipeline {pipeline} × data \
                     {data} is {needed}"
                ),
                "change `ranks` or the degrees in `parallelism`, so that they agree",
            ));
        }
        let experts = shape.experts.max(1);
        let divides = data.is_multiple_of(expert) && experts.is_multiple_of(expert);
        let expected = match shape.experts {
            0 => "1, or give the model some `experts`".to_owned(),
            _ => format!("a divisor of both the {experts} experts and the data degree, {data}"),
        };
        require(divides, "parallelism.expert", &expected)?;
        Ok(data)
    }

    /// Returns each rank's program, which is that of its stage, and the members of all communicators.
    pub fn groups(&self, data: u32) -> (Vec<RankProgram>, Vec<Vec<u32>>) {
        let Self { tensor, pipeline, expert, .. } = *self;
        let stage_size = tensor * data;
        // The members of a group are evenly spaced. These are their distance and number, by slot.
        let kinds = [
            (1, tensor),
            (tensor, data),
            (stage_size, pipeline),
            (tensor, expert),
            (tensor * expert, data / expert),
        ];
        let of_rank = |rank| RankProgram { program: rank / stage_size, communicators: Vec::new() };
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
