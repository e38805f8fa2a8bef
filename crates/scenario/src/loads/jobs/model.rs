//! The `model` and `compute` tables of a job: a transformer's shape, and how long its layers take.

use fabric_model::invalid::{Invalid, require, require_fraction, require_positive};
use fabric_model::units::Duration;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// With 16 bytes for each, this many parameters still fit in the largest size that a run can have.
const MAX_PARAMETERS: f64 = 5e13;
/// The bytes of a parameter or an activation.
pub(super) const VALUE_BYTES: f64 = 2.0;
/// The share of a layer's time that its attention block takes, which is that of its parameters.
pub(super) const ATTENTION_SHARE: f64 = 1.0 / 3.0;

/// The transformer that is trained. Keys that are given override those of the named model.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Model {
    /// A published model.
    name: Option<ModelName>,
    /// How many parameters it has in all, such as 70e9.
    parameters: Option<f64>,
    /// How many layers it has.
    layers: Option<u32>,
    /// The hidden size.
    hidden: Option<u32>,
    /// How many tokens a sequence has.
    sequence: Option<u32>,
    /// How many experts each layer has. Unset, the model is dense.
    experts: Option<u32>,
    /// How many experts each token is sent to.
    experts_per_token: Option<u32>,
    /// How many of the parameters belong to experts.
    expert_parameters: Option<f64>,
    /// The most servers that the experts of one token may be on. Unset, there is no limit.
    servers_per_token: Option<u32>,
    /// How many numbers a layer's keys and values have together for one token. Unset, it is twice
    /// `hidden`, as without grouped-query attention.
    kv_width: Option<u32>,
}

/// A published model.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, JsonSchema)]
enum ModelName {
    #[serde(rename = "gpt-3-175b")]
    Gpt3,
    #[serde(rename = "llama-3-8b")]
    Llama8b,
    #[serde(rename = "llama-3-70b")]
    Llama70b,
    #[serde(rename = "llama-3-405b")]
    Llama405b,
    #[serde(rename = "mixtral-8x7b")]
    Mixtral,
    #[serde(rename = "deepseek-v3")]
    DeepSeekV3,
}

/// A [`Model`] with nothing left out.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Shape {
    pub parameters: f64,
    pub layers: u32,
    pub hidden: u32,
    pub sequence: u32,
    /// This is 0 for a dense model, and the next two are then 0 as well.
    pub experts: u32,
    pub experts_per_token: u32,
    pub expert_parameters: f64,
    pub servers_per_token: Option<u32>,
    kv_width: Option<u32>,
    /// How many heads the keys and values have, if that is known. Tensor parallelism cannot divide a head.
    pub kv_heads: Option<u32>,
    /// The numbers that inference caches for one token and layer, if it keeps them compressed.
    cache_width: Option<u32>,
}

impl ModelName {
    fn shape(self) -> Shape {
        let dense = |parameters, layers, hidden, sequence| Shape {
            parameters,
            layers,
            hidden,
            sequence,
            ..Shape::default()
        };
        // These have eight heads of 128 numbers for keys, and as many for values.
        let grouped = |shape| Shape { kv_width: Some(2 * 8 * 128), kv_heads: Some(8), ..shape };
        match self {
            Self::Gpt3 => dense(175e9, 96, 12_288, 2_048),
            Self::Llama8b => grouped(dense(8.03e9, 32, 4_096, 8_192)),
            Self::Llama70b => grouped(dense(70.6e9, 80, 8_192, 8_192)),
            Self::Llama405b => grouped(dense(405e9, 126, 16_384, 8_192)),
            Self::Mixtral => Shape {
                experts: 8,
                experts_per_token: 2,
                expert_parameters: 45.1e9,
                ..grouped(dense(46.7e9, 32, 4_096, 32_768))
            },
            // 58 of its layers have 256 routed experts, each of three matrices of 7,168 × 2,048.
            Self::DeepSeekV3 => Shape {
                experts: 256,
                experts_per_token: 8,
                expert_parameters: 653.9e9,
                servers_per_token: Some(4),
                // Training expands the cached vector into a key of 192 numbers and a value of 128 for
                // each of 128 heads.
                kv_width: Some(128 * (192 + 128)),
                cache_width: Some(512 + 64),
                ..dense(671e9, 61, 7_168, 4_096)
            },
        }
    }
}

impl Model {
    pub fn shape(&self) -> Result<Shape, Invalid> {
        let named = self.name.map(ModelName::shape).unwrap_or_default();
        let shape = Shape {
            parameters: self.parameters.unwrap_or(named.parameters),
            layers: self.layers.unwrap_or(named.layers),
            hidden: self.hidden.unwrap_or(named.hidden),
            sequence: self.sequence.unwrap_or(named.sequence),
            experts: self.experts.unwrap_or(named.experts),
            experts_per_token: self.experts_per_token.unwrap_or(named.experts_per_token),
            expert_parameters: self.expert_parameters.unwrap_or(named.expert_parameters),
            servers_per_token: self.servers_per_token.or(named.servers_per_token),
            kv_width: self.kv_width.or(named.kv_width),
            kv_heads: named.kv_heads.filter(|_| self.kv_width.or(named.kv_width) == named.kv_width),
            cache_width: self.kv_width.or(named.cache_width),
        };
        require(shape.servers_per_token != Some(0), "model.servers_per_token", "above 0")?;
        require(shape.kv_width != Some(0), "model.kv_width", "above 0")?;
        let needed = [
            ("model.parameters", shape.parameters),
            ("model.layers", shape.layers.into()),
            ("model.hidden", shape.hidden.into()),
            ("model.sequence", shape.sequence.into()),
        ];
        if let Some((key, _)) = needed.iter().find(|(_, value)| *value == 0.0) {
            let remedy = "give it a value above 0, or choose a published model with `model.name`";
            return Err(Invalid::new(&[key, "model"], format!("`{key}` is missing or 0"), remedy));
        }
        let is_possible = (1.0..=MAX_PARAMETERS).contains(&shape.parameters);
        require(is_possible, "model.parameters", &format!("from 1 to {MAX_PARAMETERS:e}"))?;
        let Shape { experts, experts_per_token, expert_parameters, .. } = shape;
        if experts == 0 {
            let is_dense = experts_per_token == 0 && expert_parameters == 0.0;
            require(is_dense, "model.experts", "above 0, or remove the other keys for experts")?;
        } else {
            let range = format!("from 1 to {experts}, the number of experts");
            require((1..=experts).contains(&experts_per_token), "model.experts_per_token", &range)?;
            let is_part = (1.0..shape.parameters).contains(&expert_parameters);
            require(is_part, "model.expert_parameters", "above 0 and below `model.parameters`")?;
        }
        Ok(shape)
    }
}

impl Shape {
    /// Returns the size of one layer's keys and values for one token, in 16 bits.
    pub fn kv_bytes(&self) -> f64 {
        VALUE_BYTES * self.kv_width.map_or(2.0 * f64::from(self.hidden), f64::from)
    }

    /// Returns the size of what inference caches for one token and layer, in 16 bits.
    pub fn cache_bytes(&self) -> f64 {
        self.cache_width.map_or(self.kv_bytes(), |width| VALUE_BYTES * f64::from(width))
    }

    /// Returns how many parameters take part in computing one token.
    fn active_parameters(&self) -> f64 {
        let used_share = f64::from(self.experts_per_token) / f64::from(self.experts.max(1));
        self.parameters - self.expert_parameters * (1.0 - used_share)
    }
}

/// How long the GPUs compute.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Compute {
    /// The peak of one GPU, in 10¹² operations a second. The default is an H100's in 16 bits.
    tflops: f64,
    /// The share of that peak which a GPU reaches while it is not waiting for communication.
    utilisation: f64,
    /// One GPU's time for the forward pass of one layer and micro-batch. Unset, it follows from two
    /// operations for each parameter and token.
    forward: Option<Duration>,
    /// The same for the backward pass. Unset, it is twice `forward`.
    backward: Option<Duration>,
    /// The time of the optimiser's step, once in each iteration.
    optimiser: Duration,
}

impl Default for Compute {
    fn default() -> Self {
        let optimiser = Duration::ZERO;
        Self { tflops: 989.0, utilisation: 0.5, forward: None, backward: None, optimiser }
    }
}

/// The compute times of one GPU.
#[derive(Debug, Clone, Copy)]
pub(super) struct ComputeTimes {
    /// The forward pass of one layer and micro-batch.
    pub forward: Duration,
    /// The backward pass of one layer and micro-batch.
    pub backward: Duration,
    pub optimiser: Duration,
}

impl Compute {
    /// Returns the times for micro-batches of this many `tokens`, if `tensor` GPUs share each layer.
    pub fn times(&self, shape: &Shape, tokens: f64, tensor: u32) -> Result<ComputeTimes, Invalid> {
        require_positive(self.tflops, "compute.tflops")?;
        require_fraction(self.utilisation, "compute.utilisation")?;
        let shares = f64::from(shape.layers) * f64::from(tensor);
        let operations = 2.0 * shape.active_parameters() * tokens / shares;
        // A TFLOP/s is one operation a picosecond.
        let picos = operations / (self.tflops * self.utilisation);
        let forward = self.forward.unwrap_or(Duration::from_picos(picos as u64));
        let backward = self.backward.unwrap_or(forward * 2);
        let is_short = forward.max(backward) <= Duration::from_millis(1_000_000);
        require(is_short, "compute", "fast enough for a layer to take at most 1000s")?;
        let takes_time = forward + backward >= Duration::from_nanos(1);
        require(takes_time, "compute", "slow enough for a layer to take at least 1ns")?;
        Ok(ComputeTimes { forward, backward, optimiser: self.optimiser })
    }
}
