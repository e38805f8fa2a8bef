//! Targets for what users write, and for what is read from a disk.

pub mod calibration;
pub mod cells;
pub mod configuration;
pub mod folder;
pub mod imports;
pub mod parquet;
pub mod plugin;
pub mod reference;
pub mod scenario;
pub mod settings;
pub mod sweep;
mod trial;

/// Whole numbers at the edges of the types that hold them.
const EDGES: &str = "0 1 2 3 7 8 255 256 32768 65535 65536 2147483648 4294967295 4294967296 \
    1000000000000000 18446744073709551 36028797018963968 9223372036854775807 18446744073709551615";

/// Says what an input stands for, if it is being run again to see why it failed.
fn narrate(what: impl std::fmt::Debug) {
    // Off by default, because it prints for every input. `scripts/fuzz FINDING` sets it, to explain
    // one. No gain was measured. The nearest journal entry is journal/041-fuzzing-files.md.
    if std::env::var_os("FUZZ_NARRATE").is_some() {
        eprintln!("{what:?}");
    }
}
