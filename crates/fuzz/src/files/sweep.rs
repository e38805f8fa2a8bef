//! The argument of `--vary`, or a sweep's file.

use fabric_study::sweep::SweepFile;
use fabric_study::{Axis, Values};

use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "sweep",
    run,
    seeds: || words(AXES).into_iter().chain([FILE.into()]).map(String::into_bytes).collect(),
    words: || words(".. :log :5 e308 e-308 inf NaN TB GiB MB kB B s ms us µs ps Tbps Gb/s bps"),
};

const AXES: &str = "a=8MB,16MB a=0..1ms:5 a=10Mbps..1Gbps:log:4 a=0.95..0.951 a=1..3:9 \
    a=[],[{b=1,c=2}],\"0,3\"";

const FILE: &str = "scenario = 's.toml'\nseeds = 2\nsamples = 3\nset = ['a=1']\n\
    [vary]\nswitch.buffer = '4MB..8MB:log'\nb = [1, 'x', { c = 2 }]\n";

fn run(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, input).unwrap();
    let in_file = SweepFile::read(file.path()).unwrap_or_default().vary;
    let in_flag = String::from_utf8_lossy(input).parse().ok();
    for Axis { values, .. } in in_file.into_iter().chain(in_flag) {
        assert!(values != Values::List(Vec::new()));
        std::hint::black_box([0.0, 1e-9, 0.5, 1.0].map(|share| values.at(share)));
    }
}
