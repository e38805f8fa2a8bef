//! One instance of a law's module, in the interpreter wasmi. journal/250 compares runtimes.

use std::ops::Range;

use wasmi::{
    CompilationMode, Config, Engine, Global, Instance, Memory, Module, Store, StoreLimits,
    StoreLimitsBuilder, TrapCode, TypedFunc, Val, WasmParams, WasmResults,
};

use super::confine::{COUNTER, MEMORY, Refusal, STACK};
use super::instrument::MAX_INSTRUCTIONS;

/// LLVM lets a function that calls no other use this much below the stack pointer, without moving it.
const RED_ZONE_BYTES: usize = 128;
const MAX_TABLE_ELEMENTS: usize = 10_000;

/// An instance of a module that `confine` has rewritten.
pub(super) struct Sandbox {
    store: Store<StoreLimits>,
    instance: Instance,
    memory: Memory,
    /// Each of the law's own mutable globals, with its initial value.
    globals: Vec<(Global, Val)>,
    /// Each global that keeps the lowest value of a stack pointer, with its initial value.
    stacks: Vec<(Global, Val)>,
    counter: Global,
}

/// Each instance has an engine of its own, because every call takes a lock in its engine.
fn engine(has_small_pages: bool) -> Engine {
    let mut config = Config::default();
    config.wasm_custom_page_sizes(has_small_pages).wasm_multi_memory(false).allow_start_fn(false);
    // A function that cannot be compiled must refuse the file, and not end a run.
    config.compilation_mode(CompilationMode::Eager);
    Engine::new(&config)
}

/// Refuses anything but a valid module.
pub(super) fn validate(wasm: &[u8]) -> Result<(), Refusal> {
    if !wasm.starts_with(b"\0asm") {
        return Err(Refusal("is not a compiled WebAssembly module".into()));
    }
    Module::validate(&engine(false), wasm)
        .map_err(|error| Refusal(format!("is not valid WebAssembly: {error}")))
}

impl Sandbox {
    pub fn new(wasm: &[u8]) -> Result<Self, Refusal> {
        let refuse = |error| Refusal(format!("cannot be loaded: {error}"));
        let module = Module::new(&engine(true), wasm).map_err(refuse)?;
        let limits = StoreLimitsBuilder::new().table_elements(MAX_TABLE_ELEMENTS).build();
        let mut store = Store::new(module.engine(), limits);
        store.limiter(|limits| limits);
        let instance = Instance::new(&mut store, &module, &[]).map_err(refuse)?;
        let memory = instance.get_memory(&store, MEMORY);
        let memory = memory.ok_or_else(|| Refusal("exports nothing".into()))?;
        let counter = instance.get_global(&store, COUNTER).expect("it is exported with the memory");
        let (mut globals, mut stacks) = (Vec::new(), Vec::new());
        for export in instance.exports(&store).filter(|it| it.name() != COUNTER) {
            let list = if export.name().starts_with(STACK) { &mut stacks } else { &mut globals };
            let global = export.into_global().filter(|it| it.ty(&store).mutability().is_mut());
            list.extend(global.map(|global| (global, global.get(&store))));
        }
        Ok(Self { store, instance, memory, globals, stacks, counter })
    }

    pub fn memory(&mut self) -> &mut [u8] {
        self.memory.data_mut(&mut self.store)
    }

    pub fn export_names(&self) -> Vec<String> {
        self.instance.exports(&self.store).map(|export| export.name().to_owned()).collect()
    }

    /// Returns the function that is exported as `name`, if there is one.
    pub fn function<In: WasmParams, Out: WasmResults>(
        &self,
        name: &str,
    ) -> Result<Option<TypedFunc<In, Out>>, Refusal> {
        let function = self.instance.get_func(&self.store, name).map(|it| it.typed(&self.store));
        let refuse = |_| Refusal(format!("gives `{name}` another signature than the header does"));
        function.transpose().map_err(refuse)
    }

    /// Calls `function`, with the globals as they began. An error says what the function did wrong.
    #[inline]
    pub fn call<In: WasmParams, Out: WasmResults>(
        &mut self,
        function: TypedFunc<In, Out>,
        arguments: In,
    ) -> Result<Out, String> {
        for (global, initial) in self.globals.iter().chain(&self.stacks) {
            global.set(&mut self.store, initial.clone()).expect("the global is mutable");
        }
        self.counter.set(&mut self.store, Val::I64(0)).expect("the global is mutable");
        let outcome = function.call(&mut self.store, arguments);
        if self.counter.get(&self.store).i64() > Some(MAX_INSTRUCTIONS) {
            return Err(format!("did not return within {MAX_INSTRUCTIONS} instructions"));
        }
        outcome.map_err(|error| match error.as_trap_code() {
            Some(TrapCode::MemoryOutOfBounds) => {
                "trapped: it used an address outside its memory, or overflowed its stack".to_owned()
            }
            _ => format!("trapped: {error}"),
        })
    }

    /// Returns whether the last call changed a global, or these `statics` of the `image` with which it
    /// began. What it used as its stack is restored first.
    #[inline]
    pub fn has_changed(&mut self, statics: Range<usize>, image: &[u8]) -> bool {
        for (lowest, top) in &self.stacks {
            let address = |value| (bits(value) as usize).min(image.len());
            let lowest = lowest.get(&self.store);
            let end = address(top);
            let stack = address(&lowest).min(end).saturating_sub(RED_ZONE_BYTES)..end;
            self.memory.data_mut(&mut self.store)[stack.clone()].copy_from_slice(&image[stack]);
        }
        self.globals.iter().any(|(global, initial)| bits(&global.get(&self.store)) != bits(initial))
            || self.memory()[statics.clone()] != image[statics]
    }
}

/// Returns the bits of a number, or 0 for a reference.
fn bits(value: &Val) -> u64 {
    match *value {
        Val::I32(number) => u64::from(number as u32),
        Val::I64(number) => number as u64,
        Val::F32(number) => number.to_bits().into(),
        Val::F64(number) => number.to_bits(),
        _ => 0,
    }
}
