//! Rewrites a WebAssembly module so that all that a call can change is quick to restore.
//!
//! A QP moves between threads and machines, so a law must keep nothing outside the QP's state. A
//! module can keep things in its memory, its globals and its tables. Its memory is cut from whole
//! pages of 64 KiB to the bytes that it uses, its mutable globals are exported, and instructions
//! that change anything else are refused.

use std::ops::Range;

use wasmparser::{BinaryReaderError, ExternalKind, Operator, Parser, Payload};

/// The name under which the rewritten module exports its memory.
pub(super) const MEMORY: &str = "fabric-bench: memory";
/// Memory is restored for every call, so much more than this would make a run take days.
const MAX_MEMORY: u64 = 256 << 10;
const PAGE: u64 = 64 << 10;
const HEADER_BYTES: usize = 8;

/// Where a module keeps what a call can change.
#[derive(Debug, Default)]
pub(super) struct Footprint {
    /// The bytes of memory that its stack and its data take.
    pub memory: usize,
    /// The addresses of its static variables, if the linker has named them.
    pub statics: Range<usize>,
    mutable_globals: Vec<usize>,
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
        }
        Ok(Self { memory: used.next_multiple_of(16) as usize, ..found })
    }

    /// Returns `wasm` with a memory of exactly `bytes`, and with that and its mutable globals exported.
    pub fn rewrite(&self, wasm: &[u8], bytes: usize) -> Result<Vec<u8>, Refusal> {
        const HAS_MAXIMUM_AND_PAGE_SIZE: usize = 0b1001;
        const KIND_MEMORY: usize = 2;
        const KIND_GLOBAL: usize = 3;
        let mut rewritten = wasm[..HEADER_BYTES].to_vec();
        for payload in Parser::new(0).parse_all(wasm) {
            let payload = payload?;
            let Some((id, range)) = payload.as_section() else { continue };
            let mut section = Vec::new();
            match payload {
                // One memory, whose pages have 2⁰ bytes.
                Payload::MemorySection(_) => {
                    put(&mut section, &[1, HAS_MAXIMUM_AND_PAGE_SIZE, bytes, bytes, 0]);
                }
                Payload::ExportSection(exports) => {
                    let global = |&index| (format!("fabric-bench: {index}"), KIND_GLOBAL, index);
                    let mut added = Vec::from_iter(self.mutable_globals.iter().map(global));
                    added.push((MEMORY.to_owned(), KIND_MEMORY, 0));
                    put(&mut section, &[exports.count() as usize + added.len()]);
                    section.extend(&wasm[exports.original_position()..range.end]);
                    for (name, kind, index) in added {
                        put(&mut section, &[name.len()]);
                        section.extend(name.bytes());
                        put(&mut section, &[kind, index]);
                    }
                }
                _ => section.extend(&wasm[range]),
            }
            put(&mut rewritten, &[id.into(), section.len()]);
            rewritten.extend(section);
        }
        Ok(rewritten)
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

/// Appends numbers in LEB128.
fn put(out: &mut Vec<u8>, numbers: &[usize]) {
    for mut number in numbers.iter().copied() {
        while number >= 0x80 {
            out.push(number as u8 | 0x80);
            number >>= 7;
        }
        out.push(number as u8);
    }
}
