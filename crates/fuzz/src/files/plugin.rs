//! Plug-ins: the bytes of a module, and extreme values in what a good module declares about itself.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use fabric_scenario::Request;

use super::trial;
use crate::{Target, words};

pub const MODULE: Target = Target {
    name: "plugin",
    run,
    seeds: || vec![build_example("dctcp.c"), build_example("rtt_probe.c")],
    words: || words("on_start on_ack on_cnp on_sent on_loss on_trim on_timer on_rtt declare_needs"),
};

/// Each two bytes choose a place in the module's data, and what is written there.
pub const DECLARATION: Target = Target {
    name: "plugin-declaration",
    run: run_with_changed_data,
    seeds: || vec![vec![2, 0], vec![4, 1, 6, 2]],
    words: Vec::new,
};

/// It has few packets, because each call of a law may take a million instructions.
const SCENARIO: &str = r#"
schemes = ["mine.wasm"]
topology = { kind = "star", hosts = 4 }
switch = { ecn = { kmin = "5kB", kmax = "10kB" } }
reads = [{ servers = 3, clients = 1, bytes = "20kB" }]
"#;

const DOUBLES: &str = "0.5 1e9 0 -0 1 -1 0.49 1e-308 9007199254740993 9223372036854775808 \
    18446744073709551616 1e30 -1e30 1.7976931348623157e308 inf -inf nan";
const INTEGERS: [u32; 12] = [0, 1, 2, 3, 4, 5, 2047, 2264, 2281, 4096, 4097, u32::MAX];
/// The data of `rtt_probe.c` take this many words of four bytes, at the end of its module.
const DATA_WORDS: u8 = 60;
/// The last of these hold the defaults. They are a segment of their own, whose header has this many bytes.
const DEFAULTS_WORDS: u8 = 6;
const SEGMENT_HEADER_BYTES: usize = 6;

fn build_example(source: &str) -> Vec<u8> {
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/plugins");
    let out = tempfile::tempdir().unwrap();
    let module = out.path().join("law.wasm");
    let built =
        Command::new(examples.join("build")).arg(examples.join(source)).arg(&module).status();
    assert!(built.unwrap().success(), "the examples need clang and lld");
    std::fs::read(module).unwrap()
}

/// Returns whether the `module` was accepted.
fn exercise(module: &[u8]) -> bool {
    let request = Request { text: Some(SCENARIO.into()), ..Request::default() };
    trial::load(&request, Some(("mine.wasm", module))).inspect(trial::exercise).is_some()
}

fn run(module: &[u8]) {
    exercise(module);
}

fn run_with_changed_data(input: &[u8]) {
    static GOOD: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let module = build_example("rtt_probe.c");
        assert!(exercise(&module), "the example is refused");
        module
    });
    let doubles = DOUBLES.split_whitespace().map(|it| it.parse::<f64>().unwrap());
    let doubles = doubles.map(|it| it.to_le_bytes().to_vec());
    let values = Vec::from_iter(doubles.chain(INTEGERS.map(|it| it.to_le_bytes().to_vec())));
    let mut module = GOOD.clone();
    for &[place, value] in input.as_chunks().0.iter().take(8) {
        let from_end = place % (DATA_WORDS + 1);
        let header = if from_end > DEFAULTS_WORDS { SEGMENT_HEADER_BYTES } else { 0 };
        let at = module.len() - 4 * usize::from(from_end) - header;
        let value = &values[usize::from(value) % values.len()];
        super::narrate((at, value));
        module[at..].iter_mut().zip(value).for_each(|(byte, new)| *byte = *new);
    }
    exercise(&module);
}
