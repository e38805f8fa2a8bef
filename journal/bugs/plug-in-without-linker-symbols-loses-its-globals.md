# A plug-in without the linker's symbols lost its global variables in silence

## How it showed

A review of the limits that the manual admits found it. A module that did not export `__global_base` and `__data_end` had each change to a static variable undone, with no report. So had any module that kept a variable in a WebAssembly global.

## Cause

Without those symbols, static variables could not be told from the stack, which every call changes. Globals were reset and never compared.

## Fix

Such a module is rewritten to keep the lowest value of each mutable 32-bit global. The memory between that and the global's first value is the call's stack, with the 128 bytes below it that LLVM lets a leaf function use. A change to any other byte, or to a global, ends the run. A variable in those 128 bytes is missed, but only by a call that has all but overflowed its stack.

## Test

`a_changed_static_is_reported_whatever_the_linker_exports_and_wherever_the_stack_is` in `crates/cli/tests/cli/plugins.rs`.
