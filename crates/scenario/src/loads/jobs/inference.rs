//! The `[[inference]]` tables: a model that is served by separate prefill and decode GPUs.
//!
//! The decoders are a job whose iteration makes one token, and each request's KV cache is a read.

use fabric_model::ids::{NodeId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::random::Random;
use fabric_model::settings::Settings;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::job::{Job, Programs};
use fabric_model::workload::{LoadKind, Read, Reads, Storage};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::builder::{ProgramBuilder, whole};
use super::model::{ATTENTION_SHARE, Model, Shape, VALUE_BYTES};
use super::parallelism::Parallelism;
use super::routing::{Exchange, TokenRouting};
use super::{MAX_ITERATIONS, packed};
use crate::document::TomlNode;
use crate::error::Error;
use crate::keys::one;
use crate::loads::arrivals::{Arrival, Arrivals};
use crate::loads::hosts::{Hosts, Placement};
use crate::loads::pool::{HostRequest, Role};
use crate::loads::{TrafficBuilder, check_end};
use crate::topology::reach;

/// Each length of prompt is a load of its own, and each layer has a few operations on every rank.
const MAX_PROMPTS: usize = 100;
const MAX_LAYERS: u32 = 10_000;

/// A model that is served by separate prefill and decode GPUs.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(in crate::loads) struct Inference {
    /// The GPUs that compute prompts, and send their KV caches.
    prefill: Hosts,
    /// The GPUs that receive those caches, and make tokens.
    decode: Hosts,
    /// How a number of GPUs is chosen.
    #[serde(default = "packed")]
    placement: Placement,
    /// The transformer that is served.
    model: Model,
    /// How many requests there are.
    #[serde(default = "one::<u32>")]
    count: u32,
    /// The lengths of their prompts in tokens, which the requests take in turn. By default, all have
    /// `model.sequence`.
    #[serde(default)]
    prompts: Vec<u32>,
    /// How many prefill GPUs, drawn afresh for each request, send an equal part of its cache.
    #[serde(default = "one::<u32>")]
    fan_in: u32,
    /// When decoding begins. No cache is sent before this.
    #[serde(default)]
    start: Duration,
    /// Caches are sent at uniformly random times within this span.
    within: Option<Duration>,
    /// Caches are sent this far apart. With neither this nor `within`, they are sent together.
    every: Option<Duration>,
    /// How many sequences each decode GPU works on at once.
    batch: u32,
    /// How many tokens are made for each sequence. Each is one iteration.
    #[serde(default = "one::<u32>")]
    tokens: u32,
    /// How long a decode GPU computes for one layer and one token of its whole batch.
    layer_time: Duration,
    /// How many decode GPUs share out the experts. Unset, all do.
    expert: Option<u32>,
    /// How tokens get to their experts and back.
    #[serde(default)]
    routing: TokenRouting,
    /// The name of the decoders' job. Its messages are labelled with this followed by `-expert`, and
    /// the caches with this followed by `-kv`.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of its messages.
    #[serde(default)]
    priority: Priority,
    /// The priority of the caches, if it differs.
    kv_priority: Option<Priority>,
}

fn default_tag() -> String {
    "inference".into()
}

impl Inference {
    /// Returns the requests for its prefill and its decode GPUs.
    pub fn requests(&self) -> [HostRequest<'_>; 2] {
        [&self.prefill, &self.decode].map(|it| HostRequest::new(it, Role::Rank, self.placement))
    }

    /// Adds a load for the decoders, and one for each length of prompt.
    pub fn add_to(
        &self,
        builder: &mut TrafficBuilder,
        table: &TomlNode,
        settings: &Settings,
        seed: u64,
    ) -> Result<(), Error> {
        let at = |key| move |error: Error| error.at(table.location_of(key));
        let located = |invalid| table.locate_error(invalid);
        let [prefill, decode] = self.requests().map(|request| builder.pool.take(request));
        let (prefill, decode) = (prefill.map_err(at("prefill"))?, decode.map_err(at("decode"))?);
        let decoders = std::collections::BTreeSet::from_iter(&decode);
        if let Some(&host) = prefill.iter().find(|host| decoders.contains(host)) {
            let problem = format!("{} both prefills and decodes", builder.topology.name(host));
            return Err(at("decode")(Error::new(problem, "list it as only one of them")));
        }
        reach::check_between(builder.topology, &prefill, &decode).map_err(at("prefill"))?;
        let shape = self.model.shape().map_err(located)?;
        let random = Random::new(seed, "requests", builder.loads.len() as u64);
        let caches = self.caches(&shape, prefill.len(), &decode, random).map_err(located)?;

        let programs = self.programs(&shape, &decode, builder).map_err(located)?;
        let programs = builder.scale.programs(programs);
        let mut job =
            Job::new(programs, &decode, Storage::default(), builder.topology, settings)
                .map_err(|error| Error::new(error.problem, error.remedy).at(&table.location))?;
        job.start = Time::ZERO + self.start;
        job.iterations = self.tokens;
        builder.add_job(&self.tag, self.priority, decode, job).map_err(at("decode"))?;

        let (tag, priority) =
            (format!("{}-kv", self.tag), self.kv_priority.unwrap_or(self.priority));
        caches.into_iter().try_for_each(|reads| {
            let kind = LoadKind::Reads(Reads { bytes: builder.scale.bytes(reads.bytes), ..reads });
            builder.add(&tag, priority, prefill.clone(), kind).map_err(at("count"))
        })
    }

    /// Returns the transfers of caches for each length of prompt. The `decode` GPUs get them in turn.
    fn caches(
        &self,
        shape: &Shape,
        senders: usize,
        decode: &[NodeId],
        random: Random,
    ) -> Result<Vec<Reads>, Invalid> {
        let Self { count, start, within, every, fan_in, .. } = *self;
        let arrivals = Arrivals { count, start, within, every, zipf: 0.0, in_turn: true };
        arrivals.check(count.into(), "inference")?;
        let range = format!("1 to {senders}, the number of prefill GPUs");
        require((1..=senders).contains(&(fan_in as usize)), "fan_in", &range)?;
        let prompts = if self.prompts.is_empty() { &vec![shape.sequence] } else { &self.prompts };
        let most = MAX_PROMPTS.min(count as usize);
        require(prompts.len() <= most, "prompts", &format!("a list of at most {most} lengths"))?;
        let drawn = arrivals.draw(decode.len(), random);
        let of_prompt = |(first, &tokens): (usize, &u32)| {
            let bytes = shape.cache_bytes() * f64::from(shape.layers) * f64::from(tokens);
            let fits = tokens > 0 && bytes <= Bytes::MAX_INPUT.as_f64();
            require(fits, "prompts", "above 0, and short enough for a cache of under a petabyte")?;
            let read = |&Arrival { at, client, draw }| Read { at, client: decode[client], draw };
            let reads = drawn[first..].iter().step_by(prompts.len()).map(read).collect();
            Ok(Reads {
                reads,
                clients: decode.len(),
                are_clients_servers: false,
                fan_in,
                bytes: whole(bytes / f64::from(fan_in)),
            })
        };
        prompts.iter().enumerate().map(of_prompt).collect()
    }

    /// Returns what the decode GPUs on these `hosts` do for one token.
    fn programs(
        &self,
        shape: &Shape,
        hosts: &[NodeId],
        traffic: &TrafficBuilder,
    ) -> Result<Programs, Invalid> {
        let ranks = hosts.len() as u32;
        let expert = self.expert.unwrap_or(if shape.experts > 0 { ranks } else { 1 });
        let bytes = VALUE_BYTES * f64::from(self.batch) * f64::from(shape.hidden);
        self.check_decoders(shape, bytes)?;
        require(
            ranks.is_multiple_of(expert),
            "expert",
            &format!("a divisor of the {ranks} decode GPUs"),
        )?;
        require(expert == 1 || shape.experts > 0, "expert", "1, or give the model some `experts`")?;
        let routes = self.routing.routes(shape, (expert, 1), hosts, traffic.topology)?;
        if !traffic.is_stored {
            routes.check_imbalance(shape)?;
        }
        let (ranks, communicators) = Parallelism::of_experts(expert).groups(ranks, &routes);
        let mut programs = Programs { ranks, communicators, ..Programs::default() };
        let attention = self.layer_time.scaled(ATTENTION_SHARE);
        for &place in routes.places() {
            let mut builder = ProgramBuilder::new(&mut programs);
            for layer in 0..shape.layers {
                let name = format!("MLP of layer {layer}");
                builder.compute(&format!("attention of layer {layer}"), attention);
                routes.add(&mut builder, &name, Exchange::Dispatch, place, bytes);
                builder.compute(&name, (self.layer_time - attention).scaled(routes.load(place)));
                routes.add(&mut builder, &name, Exchange::Combine, place, bytes);
            }
            builder.finish();
        }
        Ok(programs)
    }

    /// Checks the decoders' keys, given the `bytes` of one GPU's batch.
    fn check_decoders(&self, shape: &Shape, bytes: f64) -> Result<(), Invalid> {
        let routed = bytes * f64::from(shape.experts_per_token);
        let fits = self.batch > 0 && routed <= Bytes::MAX_INPUT.as_f64();
        require(fits, "batch", "above 0, and small enough for a dispatch of under a petabyte")?;
        require(shape.layers <= MAX_LAYERS, "model.layers", &format!("at most {MAX_LAYERS}"))?;
        let range = format!("from 1 to {MAX_ITERATIONS}");
        require((1..=MAX_ITERATIONS).contains(&self.tokens), "tokens", &range)?;
        let times = Duration::from_nanos(1)..=Duration::from_millis(1000);
        require(times.contains(&self.layer_time), "layer_time", "from 1ns to 1s")?;
        let layers = u64::from(shape.layers) * u64::from(self.tokens);
        check_end(self.start, self.layer_time * layers, "tokens")
    }
}
