//! The argument of `--vary`, and so the quantities in it.

use fabric_study::{Axis, Values};

use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "axis",
    run,
    seeds: || words(SEEDS).into_iter().map(String::into_bytes).collect(),
    words: || words(".. :log :5 e308 e-308 inf NaN TB GiB MB kB B s ms us µs ps Tbps Gb/s bps"),
};

const SEEDS: &str = "a=8MB,16MB a=0..1ms:5 a=10Mbps..1Gbps:log:4 a=0.95..0.951 a=1..3:9 \
    a=[],[{b=1,c=2}],\"0,3\"";

fn run(input: &[u8]) {
    let Ok(Axis { values, .. }) = String::from_utf8_lossy(input).parse() else { return };
    assert!(values != Values::List(Vec::new()));
    for share in [0.0, 1e-9, 0.5, 1.0] {
        assert!(!values.at(share).is_empty());
    }
}
