//! One training iteration of a transformer, as a program for each pipeline stage. `docs/jobs.md`
//! describes it for users.

use fabric_model::invalid::{Invalid, require};
use fabric_model::units::Bytes;
use fabric_model::workload::Operation::{self, AllGather, AllReduce, ReduceScatter};
use fabric_model::workload::job::{OpKind, PointToPoint, Programs, Slot};

use super::builder::{ProgramBuilder, whole};
use super::model::{ATTENTION_SHARE, Compute, ComputeTimes, Shape, VALUE_BYTES};
use super::parallelism::{Parallelism, Sharding};
use super::routing::Exchange::{self, Combine, Dispatch};
use super::routing::{Place, Routes};
use super::schedule::{self, Pass, Turn};
use super::slots::{CONTEXT, DATA, EXPERT_DATA, PIPELINE, TENSOR};

/// The most passes through a layer that the stages may have together, each of which takes up to 16
/// operations, and the most buckets.
const MAX_LAYER_PASSES: u64 = 1 << 17;

/// Everything that decides the programs.
pub(super) struct Iteration<'a> {
    shape: Shape,
    parallelism: &'a Parallelism,
    routes: &'a Routes,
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

/// A part of a pass through one layer.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Attention,
    Mlp,
    Tokens(Exchange),
}

/// Returns the steps of `pass` in each layer. At each position, one direction computes and the other does not.
fn steps(pass: Pass) -> [Step; 4] {
    let mut steps = [Step::Attention, Step::Tokens(Dispatch), Step::Mlp, Step::Tokens(Combine)];
    steps.rotate_left(usize::from(!pass.is_forward));
    steps
}

/// The program of one stage, as far as it has been built.
struct Stage<'a> {
    iteration: &'a Iteration<'a>,
    builder: ProgramBuilder<'a>,
    number: u32,
    place: Place,
    /// The layers of each of its virtual stages, as numbers within the model.
    chunks: Vec<std::ops::Range<u32>>,
    /// For each of its layers, the collectives that the first pass through it waits for.
    gathered: Vec<Vec<u32>>,
    /// The operations with which the last micro-batch's backward passes left each layer.
    layer_ends: Vec<Vec<u32>>,
    /// The collectives that sum gradients, which the optimiser waits for.
    reductions: Vec<u32>,
}

impl<'a> Iteration<'a> {
    pub fn new(
        shape: Shape,
        parallelism: &'a Parallelism,
        compute: &Compute,
        data: u32,
        routes: &'a Routes,
    ) -> Result<Self, Invalid> {
        let Parallelism { tensor, expert, micro_batches, .. } = *parallelism;
        let most = MAX_LAYER_PASSES / u64::from(shape.layers);
        require(most > 0, "model.layers", &format!("at most {MAX_LAYER_PASSES}"))?;
        let limit = format!("at most {most} for this many layers");
        require(u64::from(micro_batches) <= most, "parallelism.micro_batches", &limit)?;
        let tokens = f64::from(parallelism.micro_batch_size)
            * f64::from(shape.sequence / parallelism.context);
        let activations = VALUE_BYTES * tokens * f64::from(shape.hidden);
        let routed =
            activations * f64::from(shape.experts_per_token.max(1)) * routes.load(Place::Busiest);
        let keys = shape.kv_bytes() * tokens * f64::from(parallelism.context);
        let limit = "small enough for the activations of a micro-batch to be under a petabyte";
        require(
            routed.max(keys) <= Bytes::MAX_INPUT.as_f64(),
            "parallelism.micro_batch_size",
            limit,
        )?;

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
        Ok(Self {
            shape,
            parallelism,
            routes,
            times,
            data,
            activations,
            replicated: replicated.collect(),
        })
    }

    pub fn programs(&self) -> Programs {
        let (ranks, communicators) = self.parallelism.groups(self.data, self.routes);
        let mut programs = Programs { ranks, communicators, ..Programs::default() };
        let Parallelism { pipeline, virtual_stages, .. } = *self.parallelism;
        let chunks = pipeline * virtual_stages;
        let first_layer = |chunk: u32| self.parallelism.first_layer(self.shape.layers, chunk);
        for number in 0..pipeline {
            for &place in self.routes.places() {
                let own = (number..chunks).step_by(pipeline as usize);
                let stage = Stage {
                    iteration: self,
                    builder: ProgramBuilder::new(&mut programs),
                    number,
                    place,
                    chunks: own.map(|chunk| first_layer(chunk)..first_layer(chunk + 1)).collect(),
                    gathered: Vec::new(),
                    layer_ends: Vec::new(),
                    reductions: Vec::new(),
                };
                stage.build();
            }
        }
        programs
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

impl Stage<'_> {
    fn build(mut self) {
        let Iteration { parallelism, times, .. } = *self.iteration;
        let turns = schedule::turns(parallelism, self.number);
        self.gathered = self.gather_updated_parameters();
        let mut prefetched = self.gather_first_layer(turns.first());
        for (index, &turn) in turns.iter().enumerate() {
            match turn {
                Turn::Alone(pass) => self.run_alone(pass, turns.get(index + 1), &mut prefetched),
                Turn::Together(passes) => self.run_together(passes),
            }
        }
        if parallelism.sharding != Sharding::Full {
            self.reduce_in_buckets();
        }
        self.builder.frontier.append(&mut self.reductions);
        self.builder.compute("optimiser step", times.optimiser);
        self.builder.finish();
    }

    /// Adds a `pass`. With full sharding, each layer waits for the collectives that were `prefetched`.
    fn run_alone(&mut self, pass: Pass, next: Option<&Turn>, prefetched: &mut Vec<u32>) {
        self.receive(pass);
        let layers = self.chunks[pass.chunk as usize].len();
        for position in 0..layers {
            self.builder.frontier.append(prefetched);
            self.enter_layer(pass, position);
            *prefetched = if position + 1 < layers {
                self.gather_layer(pass, position + 1)
            } else {
                self.gather_first_layer(next)
            };
            for step in steps(pass) {
                self.take_step(pass, position, step);
            }
            self.leave_layer(pass);
            if self.iteration.parallelism.sharding == Sharding::Full && !pass.is_forward {
                self.reduce_layer(pass, position);
            }
        }
        self.send(pass);
    }

    /// Adds two `passes` that do not wait for each other. A communicator runs its collectives in the
    /// order of the program, so the steps of the two are added alternately.
    fn run_together(&mut self, passes: [Pass; 2]) {
        let layers = passes.map(|pass| self.chunks[pass.chunk as usize].len());
        let mut other = self.builder.frontier.clone();
        let mut for_both = |position: usize, add: &dyn Fn(&mut Self, Pass)| {
            for (pass, layers) in passes.into_iter().zip(layers) {
                if position < layers {
                    add(self, pass);
                }
                std::mem::swap(&mut self.builder.frontier, &mut other);
            }
        };
        for_both(0, &Self::receive);
        for position in 0..layers[0].max(layers[1]) {
            for_both(position, &|stage, pass| stage.enter_layer(pass, position));
            for index in 0..4 {
                for_both(position, &|it, pass| it.take_step(pass, position, steps(pass)[index]));
            }
            for_both(position, &Self::leave_layer);
        }
        for_both(0, &Self::send);
        self.builder.frontier.append(&mut other);
    }

    /// Returns the stage's buckets as [`Replicated::buckets`] does, in the order of a pass that `is_forward`.
    ///
    /// Megatron-LM divides only the model's first virtual stage. Any other ends its last backward pass while
    /// an earlier one still computes, so its sum overlaps that.
    fn buckets(&self, kind: Replicated, is_forward: bool) -> Vec<(f64, usize, usize)> {
        let parallelism = self.iteration.parallelism;
        let mut parts = Vec::from_iter(self.chunks.iter().map(|it| it.len()).enumerate());
        if !parallelism.buckets_per_virtual_stage {
            parts = vec![(0, parts.iter().map(|&(_, layers)| layers).sum())];
        }
        if !is_forward {
            parts.reverse();
        }
        let (mut buckets, mut before) = (Vec::new(), 0);
        for (chunk, layers) in parts {
            let is_undivided = (self.number, chunk) != (0, 0) && !parallelism.buckets_on_all_stages;
            let own = kind.buckets(layers, is_undivided);
            buckets.extend(own.map(|(count, first, last)| (count, before + first, before + last)));
            before += layers;
        }
        buckets
    }

    /// Returns the number within the model of the layer that `pass` reaches at this `position`.
    fn layer(&self, pass: Pass, position: usize) -> u32 {
        let layers = &self.chunks[pass.chunk as usize];
        if pass.is_forward {
            layers.start + position as u32
        } else {
            layers.end - 1 - position as u32
        }
    }

    fn enter_layer(&mut self, pass: Pass, position: usize) {
        if pass.is_forward {
            let before: usize = self.chunks[..pass.chunk as usize].iter().map(|it| it.len()).sum();
            self.builder.frontier.append(&mut self.gathered[before + position]);
        }
    }

    fn leave_layer(&mut self, pass: Pass) {
        if !pass.is_forward && pass.batch + 1 == self.iteration.parallelism.micro_batches {
            self.layer_ends.push(self.builder.frontier.clone());
        }
    }

    fn take_step(&mut self, pass: Pass, position: usize, step: Step) {
        let Iteration { parallelism, routes, shape, times, activations, .. } = *self.iteration;
        let block = if step == Step::Attention { "attention" } else { "MLP" };
        let name = format!("{} {block} of layer {}", pass.direction(), self.layer(pass, position));
        let time = if pass.is_forward { times.forward } else { times.backward };
        let (attention, builder) = (time.scaled(ATTENTION_SHARE), &mut self.builder);
        let duration = match step {
            Step::Attention => attention,
            Step::Mlp => (time - attention).scaled(routes.load(self.place)),
            Step::Tokens(exchange) => {
                let bytes = self.iteration.own_activations();
                return routes.add(builder, &name, exchange, self.place, bytes);
            }
        };
        let is_shared = parallelism.tensor > 1;
        let shares_keys = step == Step::Attention && parallelism.context > 1;
        let tokens = f64::from(parallelism.micro_batch_size) * f64::from(shape.sequence);
        let (mut parts, mut activations) = (parallelism.tensor, activations);
        if parallelism.gathers_copies {
            parts = parts.min(shape.kv_heads.unwrap_or(parts));
            if step == Step::Mlp {
                activations *= f64::from(shape.experts_per_token.max(1)) * routes.load(self.place);
            }
        }
        let keys = shape.kv_bytes() * tokens / f64::from(parts);
        if is_shared && parallelism.sequence {
            builder.blocking(&name, TENSOR, AllGather, activations);
        }
        if shares_keys && (pass.is_forward || parallelism.gathers_copies) {
            builder.blocking(&name, CONTEXT, AllGather, keys);
        }
        builder.compute(&name, duration);
        if shares_keys && !pass.is_forward {
            builder.blocking(&name, CONTEXT, ReduceScatter, keys);
        }
        if is_shared {
            let sum = if parallelism.sequence { ReduceScatter } else { AllReduce };
            builder.blocking(&name, TENSOR, sum, activations);
        }
    }

    /// With a sharded optimiser, gathers the parameters that the last iteration updated. This
    /// overlaps the first forward pass, so it returns the collectives that each layer waits for.
    fn gather_updated_parameters(&mut self) -> Vec<Vec<u32>> {
        let mut by_layer = vec![Vec::new(); self.chunks.iter().map(|it| it.len()).sum()];
        if self.iteration.parallelism.sharding == Sharding::Optimiser {
            for &kind in &self.iteration.replicated {
                for (bucket, (count, first, _)) in self.buckets(kind, true).into_iter().enumerate()
                {
                    let name = format!("parameter bucket {bucket}");
                    let bytes = count * VALUE_BYTES;
                    by_layer[first].push(self.builder.call(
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
    /// the last of its layers.
    fn reduce_in_buckets(&mut self) {
        let layer_ends = &self.layer_ends;
        let Parallelism { sharding, gradient_bits, .. } = *self.iteration.parallelism;
        let sum = if sharding == Sharding::None { AllReduce } else { ReduceScatter };
        for &kind in &self.iteration.replicated {
            for (bucket, (count, _, last)) in self.buckets(kind, false).into_iter().enumerate() {
                let name = format!("gradient bucket {bucket}");
                let bytes = count * f64::from(gradient_bits / 8);
                let reduction =
                    self.builder.call(&name, kind.communicator, sum, bytes, &layer_ends[last]);
                self.reductions.push(reduction);
            }
        }
    }

    /// Does what [`Self::gather_layer`] does, for the first layer of a `turn`.
    fn gather_first_layer(&mut self, turn: Option<&Turn>) -> Vec<u32> {
        match turn {
            Some(&Turn::Alone(pass)) => self.gather_layer(pass, 0),
            _ => Vec::new(),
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
        let (kinds, after) = (&self.iteration.replicated, self.builder.frontier.clone());
        let call = |kind: &Replicated| {
            self.builder.call(
                name,
                kind.communicator,
                operation,
                kind.per_layer * bytes_each,
                &after,
            )
        };
        kinds.iter().map(call).collect()
    }

    /// Waits for the input of `pass` from the stage before, if there is one.
    fn receive(&mut self, pass: Pass) {
        let step = if pass.is_forward { -1 } else { 1 };
        if let Some(index) = self.transfer(pass, step, OpKind::Receive) {
            self.builder.frontier = vec![index];
        }
    }

    /// Passes the output of `pass` to the next stage, if there is one, without waiting for that.
    fn send(&mut self, pass: Pass) {
        self.transfer(pass, if pass.is_forward { 1 } else { -1 }, OpKind::Send);
    }

    fn transfer(&mut self, pass: Pass, step: i32, kind: fn(PointToPoint) -> OpKind) -> Option<u32> {
        let Parallelism { pipeline, virtual_stages, .. } = *self.iteration.parallelism;
        let chunk = (pass.chunk * pipeline + self.number).checked_add_signed(step);
        let peer = chunk.filter(|&it| it < pipeline * virtual_stages)? % pipeline;
        let what = if pass.is_forward { "activations" } else { "activation gradients" };
        let name = format!("{what} of micro-batch {}", pass.batch);
        let bytes = whole(self.iteration.own_activations());
        // Two interleaved stages send each other both activations and gradients.
        let key = u32::from(virtual_stages > 1 && !pass.is_forward);
        let kind = kind(PointToPoint { communicator: PIPELINE, peer, key, bytes });
        let after = self.builder.frontier.clone();
        Some(self.builder.communicate(&name, PIPELINE, kind, &after))
    }
}
