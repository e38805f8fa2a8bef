//! One training iteration of a transformer, as a program for each pipeline stage. `docs/jobs.md`
//! describes it for users.

use fabric_model::invalid::{Invalid, require};
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::Operation::{self, AllGather, AllReduce, AllToAll, ReduceScatter};
use fabric_model::workload::job::{OpKind, PointToPoint, Program, Programs, Slot};

use super::model::{Compute, ComputeTimes, Shape};
use super::parallelism::{DATA, EXPERT, EXPERT_DATA, PIPELINE, Parallelism, Sharding, TENSOR};

/// The bytes of a parameter or an activation.
const VALUE_BYTES: f64 = 2.0;
/// The most passes through a layer that the stages may have together, each of which takes up to 16
/// operations, and the most buckets.
const MAX_LAYER_PASSES: u64 = 1 << 17;
/// The share of a layer's time that its attention block takes, which is that of its parameters.
const ATTENTION_SHARE: f64 = 1.0 / 3.0;

/// Everything that decides the programs.
pub(super) struct Iteration<'a> {
    shape: Shape,
    parallelism: &'a Parallelism,
    times: ComputeTimes,
    data: u32,
    /// The size of the activations of one micro-batch between two layers.
    activations: f64,
    /// The parameters that more than one rank holds.
    replicated: Vec<Replicated>,
}

/// The parameters that the ranks of one communicator have in common.
#[derive(Clone, Copy)]
struct Replicated {
    communicator: Slot,
    /// How many of them one rank has for one layer.
    per_layer: f64,
    /// How many of them make a bucket.
    per_bucket: f64,
}

/// The passage of one micro-batch through a stage.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Forward(u32),
    Backward(u32),
}

/// The program of one stage, as far as it has been built.
struct Stage<'a> {
    iteration: &'a Iteration<'a>,
    programs: &'a mut Programs,
    program: Program,
    number: u32,
    /// The layers that the stage holds, as numbers within the model.
    layers: std::ops::Range<u32>,
    /// What the next computation, or the next collective that blocks computation, waits for.
    frontier: Vec<u32>,
    /// The collectives that sum gradients, which the optimiser waits for.
    reductions: Vec<u32>,
}

impl<'a> Iteration<'a> {
    pub fn new(
        shape: Shape,
        parallelism: &'a Parallelism,
        compute: &Compute,
        ranks: usize,
    ) -> Result<Self, Invalid> {
        let data = parallelism.data_degree(&shape, ranks)?;
        let Parallelism { tensor, expert, micro_batches, .. } = *parallelism;
        let most = MAX_LAYER_PASSES / u64::from(shape.layers);
        require(most > 0, "model.layers", &format!("at most {MAX_LAYER_PASSES}"))?;
        let limit = format!("at most {most} for this many layers");
        require(u64::from(micro_batches) <= most, "parallelism.micro_batches", &limit)?;
        let tokens = f64::from(parallelism.micro_batch_size) * f64::from(shape.sequence);
        let activations = VALUE_BYTES * tokens * f64::from(shape.hidden);
        let routed = activations * f64::from(shape.experts_per_token.max(1));
        let limit = "small enough for the activations of a micro-batch to be under a petabyte";
        require(routed <= Bytes::MAX_INPUT.as_f64(), "parallelism.micro_batch_size", limit)?;

        let gradient_bytes = f64::from(parallelism.gradient_bits / 8);
        let per_bucket = match parallelism.bucket {
            Some(bucket) => bucket.as_f64() / gradient_bytes,
            None => 1e6 * f64::from(data.max(40)),
        };
        let fewest = (shape.parameters / f64::from(tensor) / MAX_LAYER_PASSES as f64).max(1.0);
        let least = format!("at least {}", Bytes((fewest * gradient_bytes).ceil() as u64));
        require(per_bucket >= fewest, "parallelism.bucket", &least)?;
        let shares = f64::from(shape.layers) * f64::from(tensor);
        let kinds = [
            (DATA, data, shape.parameters - shape.expert_parameters),
            (EXPERT_DATA, data / expert, shape.expert_parameters / f64::from(expert)),
        ];
        let replicated = (kinds.into_iter())
            .filter(|&(_, holders, parameters)| holders > 1 && parameters > 0.0)
            .map(|(communicator, _, parameters)| Replicated {
                communicator,
                per_layer: parameters / shares,
                per_bucket,
            });
        let times = compute.times(&shape, tokens, tensor)?;
        Ok(Self { shape, parallelism, times, data, activations, replicated: replicated.collect() })
    }

    pub fn programs(&self) -> Programs {
        let (ranks, communicators) = self.parallelism.groups(self.data);
        let mut programs = Programs { ranks, communicators, ..Programs::default() };
        let (layers, stages) = (u64::from(self.shape.layers), self.parallelism.pipeline);
        let first_layer = |stage: u32| (layers * u64::from(stage) / u64::from(stages)) as u32;
        for number in 0..stages {
            let stage = Stage {
                iteration: self,
                programs: &mut programs,
                program: Program::default(),
                number,
                layers: first_layer(number)..first_layer(number + 1),
                frontier: Vec::new(),
                reductions: Vec::new(),
            };
            let program = stage.build();
            programs.programs.push(program);
        }
        programs
    }

    /// Returns the passes of `stage` in the order of the 1F1B schedule. A stage first fills the
    /// pipeline behind it, and then alternates between forward and backward passes.
    fn passes(&self, stage: u32) -> Vec<Pass> {
        let Parallelism { pipeline, micro_batches, .. } = *self.parallelism;
        let warm_up = (pipeline - 1 - stage).min(micro_batches);
        let mut passes = Vec::from_iter((0..warm_up).map(Pass::Forward));
        for batch in 0..micro_batches {
            if batch + warm_up < micro_batches {
                passes.push(Pass::Forward(batch + warm_up));
            }
            passes.push(Pass::Backward(batch));
        }
        passes
    }

    /// Returns the size of the activations that one rank holds between two blocks.
    fn own_activations(&self) -> f64 {
        let Parallelism { tensor, sequence, .. } = *self.parallelism;
        if sequence { self.activations / f64::from(tensor) } else { self.activations }
    }
}

impl Replicated {
    /// Returns the size in parameters of each bucket of a stage of this many `layers`, with the
    /// positions of the first and last layers that it has parameters of. A stage that `is_undivided`
    /// has one bucket.
    fn buckets(
        self,
        layers: usize,
        is_undivided: bool,
    ) -> impl Iterator<Item = (f64, usize, usize)> {
        let total = self.per_layer * layers as f64;
        let per_bucket = if is_undivided { total } else { self.per_bucket };
        let count = (total / per_bucket - 1e-9).ceil().max(1.0) as u32;
        (0..count).map(move |bucket| {
            let from = f64::from(bucket) * per_bucket;
            let to = (from + per_bucket).min(total);
            let last = ((to / self.per_layer - 1e-9) as usize).min(layers - 1);
            (to - from, ((from / self.per_layer + 1e-9) as usize).min(last), last)
        })
    }
}

impl Pass {
    fn direction(self) -> &'static str {
        if matches!(self, Self::Forward(_)) { "forward" } else { "backward" }
    }
}

impl Stage<'_> {
    fn build(mut self) -> Program {
        let Iteration { parallelism, times, .. } = *self.iteration;
        let passes = self.iteration.passes(self.number);
        let layers = self.layers.len();
        // What each layer of the first pass waits for, and what the next layer of any pass does.
        let mut gathered = self.gather_updated_parameters();
        let mut prefetched = self.gather_layer(passes[0], 0);
        for (turn, &pass) in passes.iter().enumerate() {
            self.receive(pass);
            let mut layer_ends = Vec::new();
            for (position, buckets) in gathered.iter_mut().enumerate() {
                self.frontier.append(&mut prefetched);
                self.frontier.append(buckets);
                if position + 1 < layers {
                    prefetched = self.gather_layer(pass, position + 1);
                } else if let Some(&next) = passes.get(turn + 1) {
                    prefetched = self.gather_layer(next, 0);
                }
                self.pass_through_layer(pass, position);
                layer_ends.push(self.frontier.clone());
                if parallelism.sharding == Sharding::Full && matches!(pass, Pass::Backward(_)) {
                    self.reduce_layer(pass, position);
                }
            }
            self.send(pass);
            if parallelism.sharding != Sharding::Full && turn + 1 == passes.len() {
                self.reduce_in_buckets(&layer_ends);
            }
        }
        self.frontier.append(&mut self.reductions);
        self.compute("optimiser step".to_owned(), times.optimiser);
        self.program
    }

    /// Returns whether the stage sums all its gradients at once. A later stage ends its last backward
    /// pass while the first stage still computes, so Megatron-LM does not overlap its sums with that pass.
    fn has_one_bucket(&self) -> bool {
        self.number > 0 && !self.iteration.parallelism.buckets_on_all_stages
    }

    /// Returns the number within the model of the layer that `pass` reaches at this `position`.
    fn layer(&self, pass: Pass, position: usize) -> u32 {
        match pass {
            Pass::Forward(_) => self.layers.start + position as u32,
            Pass::Backward(_) => self.layers.end - 1 - position as u32,
        }
    }

    fn pass_through_layer(&mut self, pass: Pass, position: usize) {
        let Iteration { parallelism, shape, times, .. } = *self.iteration;
        let is_forward = matches!(pass, Pass::Forward(_));
        let time = if is_forward { times.forward } else { times.backward };
        let attention = time.scaled(ATTENTION_SHARE);
        let mut blocks = [("attention", attention, false), ("MLP", time - attention, true)];
        if !is_forward {
            blocks.reverse();
        }
        let activations = self.iteration.activations;
        let routed = self.iteration.own_activations() * f64::from(shape.experts_per_token);
        for (block, duration, has_experts) in blocks {
            let name =
                format!("{} {block} of layer {}", pass.direction(), self.layer(pass, position));
            let is_routed = has_experts && parallelism.expert > 1;
            let is_shared = parallelism.tensor > 1;
            if is_routed {
                self.blocking(&name, EXPERT, AllToAll, routed);
            }
            if is_shared && parallelism.sequence {
                self.blocking(&name, TENSOR, AllGather, activations);
            }
            self.compute(name.clone(), duration);
            if is_shared {
                let sum = if parallelism.sequence { ReduceScatter } else { AllReduce };
                self.blocking(&name, TENSOR, sum, activations);
            }
            if is_routed {
                self.blocking(&name, EXPERT, AllToAll, routed);
            }
        }
    }

    /// With a sharded optimiser, gathers the parameters that the last iteration updated. This
    /// overlaps the first forward pass, so it returns the collectives that each layer waits for.
    fn gather_updated_parameters(&mut self) -> Vec<Vec<u32>> {
        let mut by_layer = vec![Vec::new(); self.layers.len()];
        if self.iteration.parallelism.sharding == Sharding::Optimiser {
            for &kind in &self.iteration.replicated {
                for (bucket, (count, first, _)) in
                    kind.buckets(by_layer.len(), self.has_one_bucket()).enumerate()
                {
                    let name = format!("parameter bucket {bucket}");
                    let bytes = count * VALUE_BYTES;
                    by_layer[first].push(self.call(
                        &name,
                        kind.communicator,
                        AllGather,
                        bytes,
                        &[],
                    ));
                }
            }
        }
        by_layer
    }

    /// Sums the gradients of the last backward pass. Each bucket begins as soon as the pass has left
    /// the last of its layers, and `layer_ends` has the operations with which it left each.
    fn reduce_in_buckets(&mut self, layer_ends: &[Vec<u32>]) {
        let Parallelism { sharding, gradient_bits, .. } = *self.iteration.parallelism;
        let sum = if sharding == Sharding::None { AllReduce } else { ReduceScatter };
        for &kind in &self.iteration.replicated {
            for (bucket, (count, _, last)) in
                kind.buckets(layer_ends.len(), self.has_one_bucket()).enumerate()
            {
                let name = format!("gradient bucket {bucket}");
                let bytes = count * f64::from(gradient_bits / 8);
                let reduction = self.call(&name, kind.communicator, sum, bytes, &layer_ends[last]);
                self.reductions.push(reduction);
            }
        }
    }

    /// With full sharding, begins to gather the parameters of a layer, and returns the collectives.
    fn gather_layer(&mut self, pass: Pass, position: usize) -> Vec<u32> {
        if self.iteration.parallelism.sharding != Sharding::Full {
            return Vec::new();
        }
        let name = format!("parameters of layer {}", self.layer(pass, position));
        self.call_for_layer(&name, AllGather, VALUE_BYTES)
    }

    fn reduce_layer(&mut self, pass: Pass, position: usize) {
        let name = format!("gradients of layer {}", self.layer(pass, position));
        let gradient_bytes = f64::from(self.iteration.parallelism.gradient_bits / 8);
        let reductions = self.call_for_layer(&name, ReduceScatter, gradient_bytes);
        self.reductions.extend(reductions);
    }

    /// Adds a collective over each kind of one layer's parameters, which take `bytes_each`. They
    /// begin now, and do not block computation.
    fn call_for_layer(&mut self, name: &str, operation: Operation, bytes_each: f64) -> Vec<u32> {
        let (kinds, after) = (&self.iteration.replicated, self.frontier.clone());
        let call = |kind: &Replicated| {
            self.call(name, kind.communicator, operation, kind.per_layer * bytes_each, &after)
        };
        kinds.iter().map(call).collect()
    }

    /// Waits for the input of `pass` from the stage before, if there is one.
    fn receive(&mut self, pass: Pass) {
        let step = if matches!(pass, Pass::Forward(_)) { -1 } else { 1 };
        if let Some(index) = self.transfer(pass, step, OpKind::Receive) {
            self.frontier = vec![index];
        }
    }

    /// Passes the output of `pass` to the next stage, if there is one, without waiting for that.
    fn send(&mut self, pass: Pass) {
        let step = if matches!(pass, Pass::Forward(_)) { 1 } else { -1 };
        self.transfer(pass, step, OpKind::Send);
    }

    fn transfer(&mut self, pass: Pass, step: i32, kind: fn(PointToPoint) -> OpKind) -> Option<u32> {
        let stages = self.iteration.parallelism.pipeline;
        let peer = self.number.checked_add_signed(step).filter(|&peer| peer < stages)?;
        let name = match pass {
            Pass::Forward(batch) => format!("activations of micro-batch {batch}"),
            Pass::Backward(batch) => format!("activation gradients of micro-batch {batch}"),
        };
        let bytes = whole(self.iteration.own_activations());
        let kind = kind(PointToPoint { communicator: PIPELINE, peer, key: 0, bytes });
        let traffic = self.programs.traffic_named("pipeline");
        Some(self.program.push(name, kind, self.frontier.iter().copied(), traffic))
    }

    fn compute(&mut self, name: String, duration: Duration) {
        let kind = OpKind::Compute { duration, stream: 0 };
        let index = self.program.push(name, kind, self.frontier.drain(..), 0);
        self.frontier.push(index);
    }

    /// Adds a collective that everything after it waits for.
    fn blocking(&mut self, name: &str, communicator: Slot, operation: Operation, bytes: f64) {
        let after = std::mem::take(&mut self.frontier);
        self.frontier = vec![self.call(name, communicator, operation, bytes, &after)];
    }

    fn call(
        &mut self,
        name: &str,
        on: Slot,
        operation: Operation,
        bytes: f64,
        after: &[u32],
    ) -> u32 {
        let traffic = self.programs.traffic_named(match on {
            TENSOR => "tensor",
            EXPERT => "expert",
            _ => "data",
        });
        let kind = OpKind::Collective { communicator: on, operation, bytes: whole(bytes) };
        self.program.push(name, kind, after.iter().copied(), traffic)
    }
}

fn whole(bytes: f64) -> Bytes {
    Bytes(bytes.round().max(1.0) as u64)
}
