//! Feeds libFuzzer's inputs to the target that `FUZZ_TARGET` names. `scripts/fuzz` runs it.
#![no_main]

use std::sync::LazyLock;

use fabric_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(Target::chosen);

libfuzzer_sys::fuzz_target!(init: fabric_fuzz::prepare_if_asked(), |input: &[u8]| (TARGET.run)(input));
