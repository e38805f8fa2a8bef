//! One instance of a law's module, in the interpreter wasmi. journal/250 compares runtimes.

use wasmi::{
    CompilationMode, Config, Engine, Global, Instance, Memory, Module, Store, StoreLimits,
    StoreLimitsBuilder, TrapCode, TypedFunc, Val, WasmParams, WasmResults,
};

use super::confine::{MEMORY, Refusal};

/// The instructions that one call may take. They are counted and not timed, so a law that loops for
/// ever fails at the same event on every machine.
const FUEL: u64 = 1_000_000;
const MAX_TABLE_ELEMENTS: usize = 10_000;

/// An instance of a module that `confine` has rewritten.
pub(super) struct Sandbox {
    store: Store<StoreLimits>,
    instance: Instance,
    memory: Memory,
    /// Each mutable global, with its initial value.
    globals: Vec<(Global, Val)>,
}

/// Each instance has an engine of its own, because every call takes a lock in its engine.
fn engine(has_small_pages: bool) -> Engine {
    let mut config = Config::default();
    config.wasm_custom_page_sizes(has_small_pages).wasm_multi_memory(false).allow_start_fn(false);
    // Lazy compilation would take fuel from whichever call came first on a thread.
    config.consume_fuel(true).compilation_mode(CompilationMode::Eager);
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
        let globals = instance.exports(&store).filter_map(|export| export.into_global());
        let globals = globals.filter(|global| global.ty(&store).mutability().is_mut());
        let globals = globals.map(|global| (global, global.get(&store))).collect();
        Ok(Self { store, instance, memory, globals })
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
        for (global, initial) in &self.globals {
            global.set(&mut self.store, initial.clone()).expect("the global is mutable");
        }
        self.store.set_fuel(FUEL).expect("the engine counts fuel");
        function.call(&mut self.store, arguments).map_err(|error| match error.as_trap_code() {
            Some(TrapCode::OutOfFuel) => format!("did not return within {FUEL} instructions"),
            Some(TrapCode::MemoryOutOfBounds) => {
                "trapped: it used an address outside its memory, or overflowed its stack".to_owned()
            }
            _ => format!("trapped: {error}"),
        })
    }
}
