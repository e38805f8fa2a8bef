//! A scheme whose control law is a WebAssembly module. `docs/plugins.md` describes it for users.
//!
//! A QP's [`State`] is plain bytes, and a call to the law depends on nothing else that can change. So
//! the QP can be cloned, saved and moved like that of any other scheme.
//!
//! If a law traps, loops or answers with nonsense, the call unwinds with a `String` that begins with
//! [`FAILURE`]. An engine catches that as it does a broken invariant, and ends the run.

mod abi;
mod confine;
mod declaration;
mod instrument;
mod law;
mod parameter;
mod sandbox;

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CcEvent, Needs, Path, SendLimits};
use crate::invalid::{Invalid, require};
use crate::units::Time;
use abi::Decision;
pub use law::Handler;
use law::Law;

/// How the message of a law's failure begins.
pub const FAILURE: &str = "the plug-in's ";

/// A law, with values for its parameters.
#[derive(Clone)]
pub struct Plugin {
    law: Arc<Law>,
    values: Vec<f64>,
    /// The memory with which each call begins. It holds the values.
    image: Arc<[u8]>,
}

/// The state that a plug-in keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    /// The law's `struct state`.
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
    decision: Decision,
}

impl State {
    /// Returns the limits that the law has last set.
    pub(super) fn send_limits(&self) -> SendLimits {
        self.decision.limits
    }

    /// See [`super::AnyState::take_rtt_request`].
    #[inline]
    pub(super) fn take_rtt_request(&mut self) -> bool {
        std::mem::take(&mut self.decision.wants_rtt)
    }
}

impl Plugin {
    /// Loads a module, with the defaults of its parameters. An error is words that follow the
    /// module's name, such as "has no memory".
    pub fn load(wasm: &[u8]) -> Result<Self, String> {
        Law::load(wasm).map(|law| Self::of_defaults(Arc::new(law))).map_err(|refusal| refusal.0)
    }

    fn new(law: Arc<Law>, values: Vec<f64>) -> Self {
        Self { image: law.image(&values), law, values }
    }

    fn of_defaults(law: Arc<Law>) -> Self {
        let values = law.declaration.parameters.iter().map(|it| it.default).collect();
        Self::new(law, values)
    }

    /// Returns the module as it was loaded.
    pub fn wasm(&self) -> &[u8] {
        &self.law.wasm
    }

    /// Returns whether the law has this `handler`.
    pub fn defines(&self, handler: Handler) -> bool {
        self.law.defines(handler)
    }

    /// Returns the values that the parameter of this `name` may have, if there is one.
    pub fn allowed(&self, name: &str) -> Option<RangeInclusive<f64>> {
        let mut parameters = self.law.declaration.parameters.iter();
        parameters.find(|it| it.name == name).map(|it| it.allowed.clone())
    }

    pub(super) fn with_defaults(&self) -> Self {
        Self::of_defaults(self.law.clone())
    }

    pub(super) fn with_parameters<'de, D: Deserializer<'de>>(
        &self,
        table: D,
    ) -> Result<Self, D::Error> {
        let reader = parameter::TableReader(&self.law.declaration.parameters);
        Ok(Self::new(self.law.clone(), table.deserialize_map(reader)?))
    }

    pub(super) fn write_parameters<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        parameter::write(&self.law.declaration.parameters, &self.values, to)
    }

    pub(super) fn summary(&self) -> &str {
        &self.law.declaration.summary
    }

    pub(super) fn tunable(&self) -> Vec<(&str, &str)> {
        let searched = self.law.declaration.parameters.iter().filter(|it| !it.search.is_empty());
        searched.map(|it| (it.name.as_str(), it.search.as_str())).collect()
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        for (it, value) in self.law.declaration.parameters.iter().zip(&self.values) {
            let (least, most) = (it.kind.of(*it.allowed.start()), it.kind.of(*it.allowed.end()));
            require(it.allowed.contains(value), &it.name, &format!("from {least} to {most}"))?;
        }
        self.law.needs(&self.image).map(drop).map_err(|problem| {
            let problem = format!("{FAILURE}`declare_needs` {problem}");
            Invalid::new(&["base"], problem, "correct the law, and build it again")
        })
    }

    /// A law whose `declare_needs` fails is refused by [`Self::validate`].
    pub(super) fn needs(&self) -> Needs {
        self.law.needs(&self.image).unwrap_or_default()
    }

    pub(super) fn start(&self, path: &Path) -> (State, SendLimits) {
        let decision = Decision { limits: SendLimits::paced(path.line_rate), wants_rtt: false };
        let mut state = State { bytes: vec![0; self.law.declaration.state_bytes].into(), decision };
        self.call(Handler::Start, None, &mut state, path, Time::ZERO);
        let limits = state.decision.limits;
        (state, limits)
    }

    /// This is not inlined, so that it does not grow the packet loop of the built-in schemes.
    #[inline(never)]
    pub(super) fn on_event(
        &self,
        state: &mut State,
        path: &Path,
        now: Time,
        event: CcEvent<'_>,
    ) -> SendLimits {
        let handler = match event {
            CcEvent::Ack(_) => Handler::Ack,
            CcEvent::Cnp => Handler::Cnp,
            CcEvent::Sent(_) => Handler::Sent,
            CcEvent::Loss => Handler::Loss,
            CcEvent::Rtt(_) => Handler::Rtt,
            CcEvent::Trim(_) if self.law.defines(Handler::Trim) => Handler::Trim,
            CcEvent::Trim(trim) if trim.is_first_in_round_trip => Handler::Loss,
            CcEvent::Trim(_) | CcEvent::Grant(_) => return state.decision.limits,
            CcEvent::Tick => {
                state.decision.limits.next_tick = Time::NEVER;
                Handler::Timer
            }
        };
        if self.law.defines(handler) {
            self.call(handler, Some(event), state, path, now);
        }
        state.decision.limits
    }

    #[inline(never)]
    fn call(
        &self,
        handler: Handler,
        event: Option<CcEvent<'_>>,
        state: &mut State,
        path: &Path,
        now: Time,
    ) {
        let State { bytes, decision } = state;
        if let Err(problem) =
            self.law.call(&self.image, (handler, event), (bytes, decision), path, now)
        {
            // Unlike `panic!`, this prints nothing.
            std::panic::resume_unwind(Box::new(format!("{FAILURE}`{}` {problem}", handler.name())));
        }
    }
}

impl PartialEq for Plugin {
    fn eq(&self, other: &Self) -> bool {
        self.wasm() == other.wasm() && self.values == other.values
    }
}

impl fmt::Debug for Plugin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash = mur3::murmurhash3_x64_128(self.wasm(), 0);
        f.debug_struct("Plugin").field("hash", &hash).field("values", &self.values).finish()
    }
}

impl Serialize for Plugin {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (serde_bytes::Bytes::new(self.wasm()), &self.values).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Plugin {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (wasm, values): (serde_bytes::ByteBuf, _) = Deserialize::deserialize(from)?;
        Ok(Self::new(Self::load(&wasm).map_err(serde::de::Error::custom)?.law, values))
    }
}
