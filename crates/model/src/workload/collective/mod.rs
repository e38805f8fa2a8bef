//! Collective operations, and the training jobs that repeat one.
//!
//! A [`Call`] says what a [`Communicator`] is to compute, and its [`Plan`] says how. Each execution
//! of a plan is a [`Launch`], in which every rank has a [`Participant`]. That is a state machine
//! which sends the rank's transfers as the data that they pass on arrives.

mod binary_tree;
mod call;
mod communicator;
mod crossings;
mod ideal;
mod nccl;
mod network_hops;
mod participant;
mod plan;
mod rank;
mod simai;
mod stragglers;

use serde::{Deserialize, Serialize};

pub use call::{Algorithm, Call, Operation};
pub use communicator::Communicator;
pub use communicator::nic_of;
pub use crossings::Crossing;
pub use nccl::CLEAR_TO_SEND_BYTES;
pub(crate) use nccl::{Progress as NcclProgress, RingPlace};
pub(crate) use participant::{Completion, CompletionKind, Participant, Remaining};
pub use plan::{Launch, Plan, SliceRoute, Volume};
pub(super) use rank::Rank;
pub use stragglers::Stragglers;

use super::Load;
use crate::ids::MessageId;
use crate::invalid::{Invalid, require, require_positive};
use crate::units::{Duration, Time};

/// A training job, which repeats one collective operation on two or more ranks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Collective {
    communicator: Box<Communicator>,
    /// One plan for each size of buffer. The sizes are run one after another.
    plans: Vec<Plan>,
    iterations_per_size: u32,
    /// When the first iteration begins.
    pub start: Time,
    /// How long a rank computes between finishing one iteration and beginning the next.
    pub compute: Duration,
    /// The ranks that begin late.
    pub stragglers: Stragglers,
}

impl Collective {
    /// Returns a job that starts at once, and runs each of the `plans` this many times without a
    /// pause. The keys of an error are those of `[[training]]`.
    pub fn new(
        communicator: Communicator,
        mut plans: Vec<Plan>,
        iterations_per_size: u32,
    ) -> Result<Self, Invalid> {
        require(!plans.is_empty(), "bytes", "a size, or a list of at least one")?;
        require_positive(iterations_per_size, "iterations")?;
        let iterations = plans.len() as u64 * u64::from(iterations_per_size);
        require(iterations <= u32::MAX.into(), "iterations", "under 2^32 for all sizes together")?;
        // Every iteration gets as many ids as the largest needs, so that an id gives its iteration.
        let ids_per_rank = plans.iter().map(|plan| plan.ids_per_rank).max().unwrap_or_default();
        for plan in &mut plans {
            plan.ids_per_rank = ids_per_rank;
        }
        Ok(Self {
            communicator: Box::new(communicator),
            plans,
            iterations_per_size,
            start: Time::ZERO,
            compute: Duration::ZERO,
            stragglers: Stragglers::default(),
        })
    }

    /// Ends the job after one iteration of each size.
    pub fn keep_one_iteration(&mut self) {
        self.iterations_per_size = 1;
    }

    /// Returns the job's ranks.
    pub fn communicator(&self) -> &Communicator {
        &self.communicator
    }

    /// Returns the plan for each size, in the order in which they are run.
    pub fn plans(&self) -> &[Plan] {
        &self.plans
    }

    /// Returns the plan of `iteration`, which is counted over all sizes.
    pub fn plan(&self, iteration: u32) -> &Plan {
        &self.plans[self.plan_index(iteration) as usize]
    }

    pub(super) fn plan_index(&self, iteration: u32) -> u32 {
        iteration / self.iterations_per_size
    }

    /// Returns the total number of iterations, over all sizes.
    pub fn iterations(&self) -> u32 {
        self.plans.len() as u32 * self.iterations_per_size
    }

    /// Returns the payload bytes that all ranks together send in all iterations.
    pub fn payload(&self) -> f64 {
        self.plans.iter().map(Plan::payload).sum::<f64>() * f64::from(self.iterations_per_size)
    }

    /// Returns about how many messages all ranks together send in all iterations.
    pub fn messages(&self) -> u64 {
        let of_sizes: f64 = self.plans.iter().map(|plan| plan.volume().messages).sum();
        (of_sizes * f64::from(self.iterations_per_size)) as u64
    }

    pub(super) fn ids_per_iteration(&self) -> u64 {
        self.plans[0].ids()
    }

    /// Returns the iteration that the message `id` belongs to, if it is one of this job's.
    pub(super) fn iteration_of(&self, load: &Load, id: MessageId) -> Option<u32> {
        let iteration = id.0.checked_sub(load.first_id.0)? / self.ids_per_iteration();
        (iteration < self.iterations().into()).then_some(iteration as u32)
    }

    pub(super) fn launch<'a>(&'a self, load: &Load, iteration: u32) -> Launch<'a> {
        Launch {
            communicator: &self.communicator,
            plan: self.plan(iteration),
            first_id: MessageId(load.first_id.0 + u64::from(iteration) * self.ids_per_iteration()),
            priority: load.priority,
            tag: load.tag,
        }
    }
}
