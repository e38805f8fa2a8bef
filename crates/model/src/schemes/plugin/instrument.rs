//! Adds code to a module's functions, by which a call counts its instructions and finds its stack.
//!
//! The interpreter's own fuel is no such count. It is charged for the whole body of a loop or a function,
//! with the parts that a branch skips.

use wasmparser::{BinaryReaderError, FunctionBody, Operator};

/// The instructions that one call may take. They are counted and not timed, so a law that loops for
/// ever fails at the same event on every machine.
pub(super) const MAX_INSTRUCTIONS: i64 = 1_000_000;
/// Copying or filling memory counts as an instruction for each 2⁶ bytes.
const BYTES_PER_INSTRUCTION_LOG2: i64 = 6;

/// WebAssembly's binary encoding.
pub(super) mod code {
    pub const UNREACHABLE: u8 = 0x00;
    pub const IF: u8 = 0x04;
    pub const END: u8 = 0x0b;
    pub const NO_RESULT: u8 = 0x40;
    pub const GLOBAL_GET: u8 = 0x23;
    pub const GLOBAL_SET: u8 = 0x24;
    pub const I32_CONST: u8 = 0x41;
    pub const I64_CONST: u8 = 0x42;
    pub const I32_LT_U: u8 = 0x49;
    pub const I64_GT_S: u8 = 0x55;
    pub const I64_ADD: u8 = 0x7c;
    pub const I64_SHR_U: u8 = 0x88;
    pub const I64_EXTEND_I32_U: u8 = 0xad;
    pub const I32: u8 = 0x7f;
    pub const I64: u8 = 0x7e;
    pub const MUTABLE: u8 = 1;
}
use code::*;

/// The indices of the globals that the added code uses.
pub(super) struct Instruments {
    /// Counts the instructions.
    pub counter: usize,
    /// Holds an operand for a moment.
    pub scratch: usize,
    /// Each global that may be a stack pointer, and the one that keeps its lowest value, in ascending order.
    pub stacks: Vec<(usize, usize)>,
}

impl Instruments {
    /// Returns the function's `body` with the added code. Each basic block begins by counting itself.
    pub fn add_to(&self, body: &FunctionBody<'_>) -> Result<Vec<u8>, BinaryReaderError> {
        let (bytes, offset) = (body.as_bytes(), body.range().start);
        let mut reader = body.get_operators_reader()?;
        let mut out = bytes[..reader.original_position() - offset].to_vec();
        let (mut block, mut length, mut may_repeat) = (Vec::new(), 0, true);
        while !reader.eof() {
            let (instruction, start) = reader.read_with_offset()?;
            if takes_a_size(&instruction) {
                self.count_size(&mut block);
            }
            block.extend(&bytes[start - offset..reader.original_position() - offset]);
            if let Operator::GlobalSet { global_index } = instruction {
                self.follow_stack(global_index as usize, &mut block);
            }
            length += i64::from(does_work(&instruction));
            if ends_block(&instruction) {
                if length > 0 {
                    put_constant(&mut out, I64_CONST, std::mem::take(&mut length));
                    self.count_operand(&mut out);
                }
                if may_repeat {
                    self.trap_over_limit(&mut out);
                }
                out.append(&mut block);
                may_repeat = matches!(instruction, Operator::Loop { .. }) || is_call(&instruction);
            }
        }
        Ok(out)
    }

    fn count_operand(&self, out: &mut Vec<u8>) {
        put_global(out, GLOBAL_GET, self.counter);
        out.push(I64_ADD);
        put_global(out, GLOBAL_SET, self.counter);
    }

    fn count_size(&self, out: &mut Vec<u8>) {
        for access in [GLOBAL_SET, GLOBAL_GET, GLOBAL_GET] {
            put_global(out, access, self.scratch);
        }
        out.push(I64_EXTEND_I32_U);
        put_constant(out, I64_CONST, BYTES_PER_INSTRUCTION_LOG2);
        out.push(I64_SHR_U);
        self.count_operand(out);
    }

    fn trap_over_limit(&self, out: &mut Vec<u8>) {
        put_global(out, GLOBAL_GET, self.counter);
        put_constant(out, I64_CONST, MAX_INSTRUCTIONS);
        out.extend([I64_GT_S, IF, NO_RESULT, UNREACHABLE, END]);
    }

    fn follow_stack(&self, global: usize, out: &mut Vec<u8>) {
        let Ok(position) = self.stacks.binary_search_by_key(&global, |it| it.0) else { return };
        let lowest = self.stacks[position].1;
        put_global(out, GLOBAL_GET, global);
        put_global(out, GLOBAL_GET, lowest);
        out.extend([I32_LT_U, IF, NO_RESULT]);
        put_global(out, GLOBAL_GET, global);
        put_global(out, GLOBAL_SET, lowest);
        out.push(END);
    }
}

/// The others only give the code its structure, and are not counted.
fn does_work(instruction: &Operator<'_>) -> bool {
    use Operator::{Block, Drop, Else, End, Loop, Nop, Return};
    !matches!(instruction, Block { .. } | Loop { .. } | Else | End | Return | Nop | Drop)
}

fn ends_block(instruction: &Operator<'_>) -> bool {
    use Operator::*;
    is_call(instruction)
        || matches!(instruction, Loop { .. } | If { .. } | Else | End | Unreachable)
        || matches!(instruction, Br { .. } | BrIf { .. } | BrTable { .. })
        || matches!(instruction, Return | ReturnCall { .. } | ReturnCallIndirect { .. })
}

fn is_call(instruction: &Operator<'_>) -> bool {
    matches!(instruction, Operator::Call { .. } | Operator::CallIndirect { .. })
}

fn takes_a_size(instruction: &Operator<'_>) -> bool {
    use Operator::{MemoryCopy, MemoryFill, MemoryInit};
    matches!(instruction, MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. })
}

fn put_global(out: &mut Vec<u8>, access: u8, index: usize) {
    out.push(access);
    put(out, &[index]);
}

/// Appends the instruction `kind` for a constant, with its `value` in signed LEB128.
pub(super) fn put_constant(out: &mut Vec<u8>, kind: u8, mut value: i64) {
    out.push(kind);
    while !(-0x40..0x40).contains(&value) {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8 & 0x7f);
}

/// Appends numbers in LEB128.
pub(super) fn put(out: &mut Vec<u8>, numbers: &[usize]) {
    for mut number in numbers.iter().copied() {
        while number >= 0x80 {
            out.push(number as u8 | 0x80);
            number >>= 7;
        }
        out.push(number as u8);
    }
}
