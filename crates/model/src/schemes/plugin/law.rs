//! A law that has been loaded, and the calls to its handlers.
//!
//! Each thread has an instance of its own. Before every call its whole memory is overwritten, with
//! the law's initial memory, the event and the QP's state. A call is therefore a pure function of
//! those, whichever QP the instance served last.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, Weak};

use wasmi::TypedFunc;

use super::abi::{self, ARGUMENT_BYTES, Decision, QP_BYTES};
use super::confine::{Footprint, Refusal};
use super::declaration::Declaration;
use super::sandbox::{self, Sandbox};
use crate::schemes::{CcEvent, Needs, Path};
use crate::units::Time;

const MAX_MODULE_BYTES: usize = 4 << 20;

/// A module that has been checked. In its memory, the law's own stack and data are followed by an
/// `fb_qp`, a handler's argument and a QP's state.
pub(super) struct Law {
    pub wasm: Vec<u8>,
    pub declaration: Declaration,
    rewritten: Vec<u8>,
    /// The law's own stack and data, as they are before any call.
    initial_memory: Vec<u8>,
    statics: Range<usize>,
    /// Whether it has each [`Handler`].
    defined: [bool; Handler::NAMES.len()],
}

/// The functions that a law may define to hear of events.
#[derive(Clone, Copy)]
pub enum Handler {
    /// A QP is opened.
    Start,
    /// An ACK arrives.
    Ack,
    /// A CNP arrives.
    Cnp,
    /// A data packet leaves.
    Sent,
    /// A loss is detected.
    Loss,
    /// The NACK of a trimmed packet arrives.
    Trim,
    /// The law's timer fires.
    Timer,
    /// An RTT probe is answered.
    Rtt,
}

impl Handler {
    /// Every handler.
    pub const ALL: [Self; Self::NAMES.len()] = [
        Self::Start,
        Self::Ack,
        Self::Cnp,
        Self::Sent,
        Self::Loss,
        Self::Trim,
        Self::Timer,
        Self::Rtt,
    ];

    const NAMES: [&str; 8] =
        ["on_start", "on_ack", "on_cnp", "on_sent", "on_loss", "on_trim", "on_timer", "on_rtt"];

    /// Returns its name in a law's source.
    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize]
    }
}

/// A handler, by what it takes after the state and the QP.
#[derive(Clone, Copy)]
enum Function {
    Plain(TypedFunc<(u32, u32), ()>),
    WithAddress(TypedFunc<(u32, u32, u32), ()>),
    WithNumber(TypedFunc<(u32, u32, u64), ()>),
}

struct Instance {
    sandbox: Sandbox,
    handlers: [Option<Function>; Handler::NAMES.len()],
}

thread_local! {
    static INSTANCES: RefCell<Vec<(Weak<Law>, Instance)>> = const { RefCell::new(Vec::new()) };
}

impl Instance {
    fn new(wasm: &[u8]) -> Result<Self, Refusal> {
        let sandbox = Sandbox::new(wasm)?;
        let mut handlers = [None; Handler::NAMES.len()];
        for (handler, name) in handlers.iter_mut().zip(Handler::NAMES) {
            *handler = match name {
                "on_ack" | "on_trim" => sandbox.function(name)?.map(Function::WithAddress),
                "on_sent" | "on_rtt" => sandbox.function(name)?.map(Function::WithNumber),
                _ => sandbox.function(name)?.map(Function::Plain),
            };
        }
        Ok(Self { sandbox, handlers })
    }
}

impl Law {
    pub fn load(wasm: &[u8]) -> Result<Self, Refusal> {
        if wasm.len() > MAX_MODULE_BYTES {
            return Err(Refusal(format!("has over {MAX_MODULE_BYTES} bytes")));
        }
        sandbox::validate(wasm)?;
        let footprint = Footprint::of(wasm)?;
        let Instance { mut sandbox, handlers } =
            Instance::new(&footprint.rewrite(wasm, footprint.memory)?)?;
        let initial_memory = sandbox.memory().to_vec();
        let declaration = Declaration::read(&mut sandbox)?;
        let bytes = footprint.memory + QP_BYTES + ARGUMENT_BYTES + declaration.state_bytes;
        Ok(Self {
            wasm: wasm.to_vec(),
            declaration,
            rewritten: footprint.rewrite(wasm, bytes)?,
            initial_memory,
            statics: footprint.statics,
            defined: handlers.map(|it| it.is_some()),
        })
    }

    #[inline]
    pub fn defines(&self, handler: Handler) -> bool {
        self.defined[handler as usize]
    }

    /// Returns the memory with which each call begins, up to the state, if the parameters have these `values`.
    pub fn image(&self, values: &[f64]) -> Arc<[u8]> {
        let mut image = self.initial_memory.clone();
        for (parameter, value) in self.declaration.parameters.iter().zip(values) {
            image[parameter.address..][..size_of::<f64>()].copy_from_slice(&value.to_le_bytes());
        }
        image.resize(image.len() + QP_BYTES + ARGUMENT_BYTES, 0);
        image.into()
    }

    /// Calls `declare_needs`.
    pub fn needs(self: &Arc<Self>, image: &[u8]) -> Result<Needs, String> {
        self.with_instance(|Instance { sandbox, .. }| {
            let function = sandbox.function::<u32, ()>("declare_needs");
            let function = function.map_err(|_| "has another signature than in the header")?;
            let Some(function) = function else { return Ok(Needs::default()) };
            let (own, state) = sandbox.memory().split_at_mut(image.len());
            own.copy_from_slice(image);
            state.fill(0);
            let address = image.len() - ARGUMENT_BYTES;
            sandbox.call(function, address as u32)?;
            self.check_statics(sandbox, image)?;
            abi::read_needs(&sandbox.memory()[address..])
        })
    }

    /// Calls the `handler` for `event`, which is `None` for the start of a QP. An error says what the
    /// handler did wrong.
    #[inline]
    pub fn call(
        self: &Arc<Self>,
        image: &[u8],
        (handler, event): (Handler, Option<CcEvent<'_>>),
        (state, decision): (&mut [u8], &mut Decision),
        path: &Path,
        now: Time,
    ) -> Result<(), String> {
        let (state_at, qp_at) = (image.len(), self.initial_memory.len());
        let argument_at = qp_at + QP_BYTES;
        self.with_instance(|Instance { sandbox, handlers }| {
            let Some(function) = handlers[handler as usize] else { return Ok(()) };
            let memory = sandbox.memory();
            memory[..state_at].copy_from_slice(image);
            memory[state_at..].copy_from_slice(state);
            decision.write(&mut memory[qp_at..], path, now);
            if let Some(event) = event {
                abi::write_argument(&mut memory[argument_at..], event);
            }
            let number = match event {
                Some(CcEvent::Sent(bytes)) => bytes.0,
                Some(CcEvent::Rtt(rtt)) => rtt.as_picos(),
                _ => 0,
            };
            let (first, second) = (state_at as u32, qp_at as u32);
            match function {
                Function::Plain(it) => sandbox.call(it, (first, second)),
                Function::WithAddress(it) => sandbox.call(it, (first, second, argument_at as u32)),
                Function::WithNumber(it) => sandbox.call(it, (first, second, number)),
            }?;
            self.check_statics(sandbox, image)?;
            let memory = sandbox.memory();
            state.copy_from_slice(&memory[state_at..]);
            *decision = Decision::read(&memory[qp_at..]);
            decision.check(path, now, event)
        })
    }

    /// A change to a static variable would be lost at the next call, which its author cannot have meant.
    #[inline]
    fn check_statics(&self, sandbox: &mut Sandbox, image: &[u8]) -> Result<(), String> {
        if !sandbox.has_changed(self.statics.clone(), image) {
            return Ok(());
        }
        Err("changed a global or static variable, and a law may keep only its `struct state`"
            .into())
    }

    #[inline]
    fn with_instance<T>(self: &Arc<Self>, work: impl FnOnce(&mut Instance) -> T) -> T {
        INSTANCES.with_borrow_mut(|instances| {
            let known = instances.iter().position(|(law, _)| law.as_ptr() == Arc::as_ptr(self));
            let index = known.unwrap_or_else(|| self.instantiate(instances));
            work(&mut instances[index].1)
        })
    }

    /// Adds an instance of this law in place of those whose laws are gone, and returns its position.
    #[cold]
    fn instantiate(self: &Arc<Self>, instances: &mut Vec<(Weak<Self>, Instance)>) -> usize {
        instances.retain(|(law, _)| law.strong_count() > 0);
        let instance =
            Instance::new(&self.rewritten).expect("it was loaded with less memory before");
        instances.push((Arc::downgrade(self), instance));
        instances.len() - 1
    }
}
