//! `--set`, with extreme values of the right type. Text seldom mutates into those, least of all
//! several at once. The first byte chooses a scheme, and each three after it a key and its value.

use std::sync::LazyLock;

use fabric_model::schemes::AnyScheme;
use fabric_scenario::Request;

use super::trial;
use crate::{Target, words};

pub const PACKET: Target = Target {
    name: "settings",
    run: |input| run(&[], input),
    seeds: || (0..AnyScheme::all().len() as u8).map(|scheme| vec![scheme]).collect(),
    words: Vec::new,
};

pub const FLUID: Target = Target {
    name: "settings-fluid",
    run: |input| run(&["engine=fluid", MODELLED_FAULTS], input),
    ..PACKET
};

/// Its load is thin and long, so that the windows leave some of it out.
pub const SAMPLED: Target = Target {
    name: "settings-sampled",
    run: |input| {
        let load =
            "background=[{ hosts = '8-11', bytes = '10kB', load = 0.005, duration = '20ms' }]";
        run(&["engine=sampled", "coverage=30%", MODELLED_FAULTS, load], input);
    },
    ..PACKET
};

/// The sample's faults without its pause storm, which the fluid model refuses.
const MODELLED_FAULTS: &str =
    "faults=[{ kind = 'link_down', a = 13, b = 16, at = '4us', for = '50us' }]";

const MAX_SETTINGS: usize = 12;

pub struct Key {
    pub path: String,
    pub values: Vec<String>,
}

/// Every key in `docs/settings.md`, so that a new one is fuzzed at once.
pub static KEYS: LazyLock<Vec<Key>> = LazyLock::new(|| {
    let (mut table, mut keys) = (String::new(), Vec::new());
    for line in fabric_scenario::settings_reference().lines().take_while(|&it| it != "## Values") {
        if let Some(heading) = line.strip_prefix("## `") {
            table = heading.trim_start_matches('[').split(']').next().unwrap().to_owned() + ".";
        } else if let Some(row) = line.strip_prefix("| `") {
            let (name, rest) = row.split_once("` | ").unwrap();
            let values = extremes(rest.split(" | ").next().unwrap());
            keys.push(Key { path: format!("{table}{name}"), values });
        }
    }
    keys
});

fn extremes(kind: &str) -> Vec<String> {
    if let Some(item) = kind.strip_prefix("list of ") {
        let lists = extremes(item).into_iter().map(|value| format!("[{value}]"));
        return lists.chain(words("[] [0,1,2,3,4,5,6,7] [1,65535,1,65535,1,1,1,1]")).collect();
    }
    words(match kind.trim_start_matches('[').split(']').next().unwrap() {
        "integer" | "integer or string" => {
            "0 1 2 3 4 8 255 65535 4294967295 9223372036854775807 none"
        }
        "number" | "PerPart" => {
            "0 1e-308 1e-9 0.01 0.5 0.999999999 1 1.000000001 2 1e9 1e308 -1 nan inf none"
        }
        "boolean" => "true false",
        "Bytes" | "SizeList" => "0 1B 2B 64B 1KiB 4097B 32KiB 1MB 4GiB 1TB 1000TB none",
        "Duration" => "0 1ps 999ps 1ns 100ns 1us 30us 100us 1ms 1s 999999s 1000000s none",
        "Rate" => "0bps 1bps 1kbps 1Mbps 7Gbps 400Gbps 100Tbps none",
        "Length" | "Lengths" => "0 1mm 5m 100000km 0-100000km 3m-1m [] [0] none",
        "Hosts" | "HostList" => "0 1 2 4 12 all 0-1 0-11 0-4294967295 [] [0] [11] 4294967295",
        "Priority" | "NodeId" => "0 1 3 6 7 12 16 21 none",
        "Nodes" => "0 12 16 21 leaf-0-3 spine-0-3 0-11 0-4294967295",
        "Coverage" => "auto 0% 1e-308% 0.001% 1% 99.999999% 100%",
        "AckEvery" => "auto 1 2 256 65535 1B 16KiB 1000TB",
        "Protocols" => "simple ll ll128 ^ll128 ll;allreduce:ll128",
        "QpCount" => "1 2 255 65535 per-message",
        "Headroom" | "SharedHeadroom" => "0 0% 1e308% 1B 1000TB 0bdp 1e308bdp by-cable by-port",
        "Distribution" => r#"sizes.txt [["0B",0],["0B",100]] [["0B",0],["1000TB",100]] none"#,
        "string or number" => "0 1e308 nan <0 <0ps >1000000s >1e308 <1e-308% >0GB/s none",
        "string" => "none \"\" é bystander storage hpcc-ns3 spectrum-3 faults.csv",
        choices => return words(&choices.replace(['`', ','], "")),
    })
}

/// Applies the assignments of an `input` after those of the `base`.
fn run(base: &[&str], input: &[u8]) {
    let (schemes, Some((&scheme, rest))) = (AnyScheme::all(), input.split_first()) else { return };
    let scheme = schemes[usize::from(scheme) % schemes.len()].name();
    let own = format!("scheme.{scheme}.");
    let applies = |key: &&Key| !key.path.starts_with("scheme.") || key.path.starts_with(&own);
    let keys: Vec<_> = KEYS.iter().filter(applies).collect();
    let assign = |&[low, high, value]: &[u8; 3]| {
        let Key { path, values } = keys[usize::from(u16::from_le_bytes([low, high])) % keys.len()];
        format!("{path}={}", values[usize::from(value) % values.len()])
    };
    let is_large = |set: &String| set.starts_with("topology.") && set.ends_with("=65535");
    let sets = rest.as_chunks().0.iter().take(MAX_SETTINGS).map(assign);

    // Keeping those that are accepted lets the extremes pile up.
    let mut request = Request { schemes: vec![scheme.into()], ..trial::request("busy.toml") };
    request.sets.extend(base.iter().map(|&set| set.to_owned()));
    let mut accepted = trial::load(&request, None).expect("the sample suits every scheme");
    for set in sets.filter(|set| !is_large(set)) {
        super::narrate(("try", &set));
        request.sets.push(set);
        match trial::load(&request, None) {
            Some(scenario) => accepted = scenario,
            None => drop(request.sets.pop()),
        }
    }
    super::narrate((scheme, &request.sets));
    trial::exercise(&accepted);
}
