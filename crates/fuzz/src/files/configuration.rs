//! The files of `config import`. An input is one or more files, with a zero byte between each two.

use fabric_config::import::{InputFile, import};
use fabric_scenario::{Loader, Request};
use include_dir::{Dir, include_dir};

use super::{EDGES, narrate, trial};
use crate::{Target, words};

static RACK: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../scenarios/rack");

/// Files of the kinds that the example does not have.
const OTHERS: [&str; 5] = [
    r#"[{"op": "replace", "path": "/PORT/Ethernet0/speed", "value": "400000"}]"#,
    r#"{"DEVICE_NEIGHBOR": {"Ethernet0": {"name": "s1", "port": "nic0"}, "Ethernet4": {"name": "s2", "port": "nic0"}},
        "BUFFER_PG": {"Ethernet0|3": {"profile": "[BUFFER_PROFILE|own]"}}, "BUFFER_QUEUE": {"Ethernet0|3": {"profile": "own"}},
        "BUFFER_PROFILE": {"own": {"size": "0", "xoff": "9000", "static_th": "50000", "packet_discard_action": "trim"}},
        "SWITCH_TRIMMING": {"GLOBAL": {"size": "256", "queue_index": "5"}}}"#,
    "mlxconfig -d mlx5_0 set RPG_MIN_RATE_P1=10\nmlnx_qos -i eth2 --pfc 0,0,0,1,0,0,0,0 --tcbw 1,1,1,93,1,1,1,1\n",
    "NCCL_IB_TC=106\nNCCL_IB_TIMEOUT=18\nNCCL_IB_QPS_PER_CONNECTION=4\nNCCL_BUFFSIZE=1048576\n",
    "a,a_port,b,b_port,rate,metres\ngpu05,eth0,tor-a,Ethernet12,100Gbps,3\n",
];

const WORDS: &str = "function= chip= gpus= domain= cell= slices= rate= delay= length= storage subgraph \
    tomahawk-5 hostname hwsku dynamic_th xon xon_offset NULL down DEFAULT_LOSSLESS_BUFFER_PARAMETER \
    over_subscribe_ratio TC_TO_QUEUE_MAP tc_to_queue_map null";

pub const TARGET: Target = Target {
    name: "configuration",
    run,
    seeds: || {
        let rack = Vec::from_iter(RACK.files().map(|file| file.contents()));
        let with_rack = |other: &str| [&rack[..], &[other.as_bytes()]].concat().join(&0);
        let alone = rack.iter().map(|file| file.to_vec()).chain(OTHERS.map(Vec::from));
        alone.chain(OTHERS.map(with_rack)).collect()
    },
    words: || words(&format!("{WORDS} {EDGES}")),
};

fn run(input: &[u8]) {
    let file = |(number, contents): (usize, &[u8])| InputFile {
        path: format!("file-{number}").into(),
        contents: contents.to_vec(),
        is_optional: false,
        is_exported_nccl: false,
    };
    match import(
        &Vec::from_iter(input.split(|&byte| byte == 0).enumerate().map(file)),
        "out.toml".as_ref(),
    ) {
        Ok(imported) => {
            narrate(&imported.toml);
            let request = Request { text: Some(imported.toml), ..Request::default() };
            trial::exercise(
                &Loader::sealed([]).load(&request).expect("what is imported can be loaded"),
            );
        }
        Err(error) => narrate(error.to_string()),
    }
}
