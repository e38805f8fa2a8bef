//! Rewrites a WebAssembly module so that all that a call can change is quick to restore.
//!
//! A QP moves between threads and machines, so a law must keep nothing outside the QP's state. A
//! module can keep things in its memory, its globals and its tables. Its memory is cut from whole
//! pages of 64 KiB to the bytes that it uses, its mutable globals are exported, and instructions
//! that change anything else are refused.

use std::ops::Range;

use wasmparser::{BinaryReaderError, ExternalKind, Operator, Parser, Payload};

use super::instrument::{Instruments, code, put, put_constant};

/// The name under which the rewritten module exports its memory.
pub(super) const MEMORY: &str = "fabric-bench: memory";
/// The name of its global that counts a call's instructions.
pub(super) const COUNTER: &str = "fabric-bench: instructions";
/// How the name of each global begins that keeps the lowest value of a stack pointer.
pub(super) const STACK: &str = "fabric-bench: stack";
/// Memory is restored for every call, so much more than this would make a run take days.
const MAX_MEMORY: u64 = 256 << 10;
const PAGE: u64 = 64 << 10;
const HEADER_BYTES: usize = 8;

/// Where a module keeps what a call can change.
#[derive(Debug, Default)]
pub(super) struct Footprint {
    /// The bytes of memory that its stack and its data take.
    pub memory: usize,
    /// The addresses of its static variables. If the linker has not named them, they are all of its
    /// memory but what a call uses as its stack.
    pub statics: Range<usize>,
    mutable_globals: Vec<usize>,
    /// The globals that may point into a stack among the `statics`, with their initial values.
    stack_pointers: Vec<(usize, u64)>,
    /// How many globals it has, and where in its file they are defined.
    globals: (usize, Range<usize>),
}

/// Why a module is refused, as words that follow its name.
#[derive(Debug)]
pub(super) struct Refusal(pub String);

impl From<BinaryReaderError> for Refusal {
    fn from(error: BinaryReaderError) -> Self {
        Self(format!("is not valid WebAssembly: {error}"))
    }
}

impl Footprint {
    /// Reads a valid module, and refuses it if it could reach or keep anything else.
    pub fn of(wasm: &[u8]) -> Result<Self, Refusal> {
        let (mut found, mut constants, mut symbols) = (Self::default(), Vec::new(), Vec::new());
        let mut declared = None;
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::ImportSection(imports) => {
                    if let Some(import) = imports.into_iter().next() {
                        let name = import?.name.escape_debug();
                        return Err(Refusal(format!(
                            "imports `{name}`, and a law can import nothing"
                        )));
                    }
                }
                Payload::MemorySection(memories) => {
                    declared = memories.into_iter().next().transpose()?.map(|it| it.initial * PAGE);
                }
                Payload::GlobalSection(globals) => {
                    let definitions = globals.original_position()..globals.range().end;
                    found.globals = (globals.count() as usize, definitions);
                    for (index, global) in globals.into_iter().enumerate() {
                        let global = global?;
                        found.mutable_globals.extend(global.ty.mutable.then_some(index));
                        constants.push(match global.init_expr.get_operators_reader().read()? {
                            Operator::I32Const { value } => Some(u64::from(value as u32)),
                            _ => None,
                        });
                    }
                }
                Payload::ExportSection(exports) => {
                    symbols = exports.into_iter().collect::<Result<_, _>>()?;
                }
                Payload::CodeSectionEntry(body) => {
                    body.get_operators_reader()?.into_iter().try_for_each(|it| check(&it?))?;
                }
                _ => {}
            }
        }
        let declared = declared.ok_or_else(|| Refusal("has no memory".into()))?;
        let address = |name| {
            let symbol =
                symbols.iter().find(|it| it.name == name && it.kind == ExternalKind::Global)?;
            constants[symbol.index as usize]
        };
        let used = address("__heap_base").unwrap_or(declared);
        if used > MAX_MEMORY {
            return Err(Refusal(format!(
                "has {used} bytes of stack and data, and a law may have {MAX_MEMORY}"
            )));
        }
        if let Some((start, end)) = address("__global_base").zip(address("__data_end")) {
            found.statics = start.min(end).min(used) as usize..end.min(used) as usize;
        } else {
            found.statics = 0..used as usize;
            let pointers =
                found.mutable_globals.iter().filter_map(|&it| Some((it, constants[it]?)));
            found.stack_pointers = pointers.collect();
        }
        Ok(Self { memory: used.next_multiple_of(16) as usize, ..found })
    }

    /// Returns `wasm` with a memory of exactly `bytes` and with [`Instruments`]. That memory and its
    /// mutable globals are exported.
    pub fn rewrite(&self, wasm: &[u8], bytes: usize) -> Result<Vec<u8>, Refusal> {
        const HAS_MAXIMUM_AND_PAGE_SIZE: usize = 0b1001;
        const GLOBAL_SECTION: u8 = 6;
        let counter = self.globals.0;
        let stacks = self.stack_pointers.iter().map(|it| it.0).zip(counter + 2..).collect();
        let instruments = Instruments { counter, scratch: counter + 1, stacks };
        let mut sections = Vec::<(u8, Vec<u8>)>::new();
        for payload in Parser::new(0).parse_all(wasm) {
            let payload = payload?;
            if let Payload::CodeSectionEntry(body) = &payload {
                let (_, section) = sections.last_mut().expect("the code section has begun");
                let body = instruments.add_to(body)?;
                put(section, &[body.len()]);
                section.extend(body);
            }
            let Some((id, range)) = payload.as_section() else { continue };
            let (_, section) = sections.push_mut((id, Vec::new()));
            match payload {
                // One memory, whose pages have 2⁰ bytes. Globals come next, also if the module has none.
                Payload::MemorySection(_) => {
                    put(section, &[1, HAS_MAXIMUM_AND_PAGE_SIZE, bytes, bytes, 0]);
                    sections.push((GLOBAL_SECTION, self.global_section(wasm)));
                }
                Payload::GlobalSection(_) => _ = sections.pop(),
                Payload::ExportSection(exports) => {
                    let added = self.added_exports(&instruments);
                    put(section, &[exports.count() as usize + added.len()]);
                    section.extend(&wasm[exports.original_position()..range.end]);
                    for (name, kind, index) in added {
                        put(section, &[name.len()]);
                        section.extend(name.bytes());
                        put(section, &[kind, index]);
                    }
                }
                Payload::CodeSectionStart { count, .. } => put(section, &[count as usize]),
                _ => section.extend(&wasm[range]),
            }
        }
        let mut rewritten = wasm[..HEADER_BYTES].to_vec();
        for (id, section) in sections {
            put(&mut rewritten, &[id.into(), section.len()]);
            rewritten.extend(section);
        }
        Ok(rewritten)
    }

    /// Returns the module's own globals, and after them those of the [`Instruments`].
    fn global_section(&self, wasm: &[u8]) -> Vec<u8> {
        let (count, definitions) = self.globals.clone();
        let narrow = |value: u64| (code::I32, code::I32_CONST, i64::from(value as i32));
        let mut added = vec![(code::I64, code::I64_CONST, 0), narrow(0)];
        added.extend(self.stack_pointers.iter().map(|it| narrow(it.1)));
        let mut section = Vec::new();
        put(&mut section, &[count + added.len()]);
        section.extend(&wasm[definitions]);
        for (kind, constant, value) in added {
            section.extend([kind, code::MUTABLE]);
            put_constant(&mut section, constant, value);
            section.push(code::END);
        }
        section
    }

    /// Returns the name, the kind and the index of each.
    fn added_exports(&self, instruments: &Instruments) -> Vec<(String, usize, usize)> {
        const KIND_MEMORY: usize = 2;
        const KIND_GLOBAL: usize = 3;
        let global = |prefix, index| (format!("{prefix} {index}"), KIND_GLOBAL, index);
        let mut added = vec![
            (MEMORY.to_owned(), KIND_MEMORY, 0),
            (COUNTER.to_owned(), KIND_GLOBAL, instruments.counter),
        ];
        added.extend(self.mutable_globals.iter().map(|&it| global("fabric-bench:", it)));
        added.extend(instruments.stacks.iter().map(|it| global(STACK, it.1)));
        added
    }
}

/// Refuses an instruction whose effect would outlast the call.
fn check(instruction: &Operator<'_>) -> Result<(), Refusal> {
    match instruction {
        Operator::TableSet { .. }
        | Operator::TableFill { .. }
        | Operator::TableCopy { .. }
        | Operator::TableInit { .. }
        | Operator::TableGrow { .. }
        | Operator::ElemDrop { .. }
        | Operator::DataDrop { .. } => {
            Err(Refusal("changes its tables or segments, and a law may keep only its state".into()))
        }
        Operator::MemoryGrow { .. } | Operator::MemorySize { .. } => {
            Err(Refusal("uses a heap, and a law has none".into()))
        }
        _ => Ok(()),
    }
}
