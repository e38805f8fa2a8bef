//! SimAI's topology files.

use fabric_model::ids::NodeId;
use fabric_model::topology::{GpuArchitecture, ScaleUp, Tier, Topology};
use fabric_model::units::{Duration, Rate};
use fabric_scenario::{Error, Request, Scenario};

use crate::{Folder, request};

/// Two servers of two GPUs. The second server has two NVSwitches, each at half the rate.
const TWO_SERVERS: &str = "\
8 2 3 1 10 H100
4 5 6 7
0 4 800Gbps 0.000025ms 0
1 4 800Gbps 0.000025ms 0
2 5 400Gbps 25ns 0
2 6 400Gbps 25ns 0
3 5 400Gbps 25ns 0
6 3 400Gbps 25ns 0
0 7 100Gbps 1us 0
1 7 100Gbps 1us 0
2 7 100Gbps 1us 0
3 7 100Gbps 1us 0
";

fn load(text: &str) -> Result<Topology, Error> {
    let folder = Folder::new();
    let topology = Some(folder.write("t.txt", text));
    let scenario = folder.write("s.toml", "reads = [{ servers = 2, clients = 1, bytes = '1kB' }]");
    let scenario = Scenario::load(&Request { topology, ..request(scenario, &[]) })?;
    Ok(scenario.build("dcqcn", 1)?.fabric.topology)
}

#[test]
fn nvswitches_become_domains_and_the_other_switches_follow_the_gpus() {
    let topology = load(TWO_SERVERS).unwrap();
    let pairs = [[0, 1], [2, 3]].map(|pair| pair.map(NodeId));
    assert_eq!(Vec::from_iter(topology.domains().map(|it| topology.hosts_of_domain(it))), pairs);
    assert_eq!(Vec::from_iter(topology.servers().map(|it| topology.hosts_of(it))), pairs);
    let scale_up = ScaleUp {
        rate: Rate::from_gbps(800.0),
        latency: Duration::from_nanos(50),
        nvls_efficiency: None,
        architecture: GpuArchitecture::Hopper,
    };
    assert_eq!(topology.scale_up(), Some(scale_up));
    assert_eq!((topology.node_count(), topology.tier(NodeId(4))), (5, Tier::Leaf));
    assert!(topology.hosts().all(|host| topology.ports(host).len() == 1));
}

#[test]
fn what_is_malformed_or_unsupported_is_refused_at_its_line() {
    for (good, bad, line, problem) in [
        ("8 2 3", "8 3 3", 1, "4 GPUs do not fill servers of 3"),
        ("8 2 3", "8 0 3", 1, "4 GPUs do not fill servers of 0"),
        ("8 2 3", "4 2 3", 1, "no node to be a GPU"),
        ("3 1 10", "4294967295 1 10", 1, "no node to be a GPU"),
        ("1 10 H100", "1 11 H100", 12, "the file ends before all its links"),
        ("4 5 6 7", "4 5 6 3", 2, "switch 3 has the id of a GPU"),
        ("4 5 6 7", "4 5 6 6", 2, "switch 6 is listed twice"),
        ("1 4 800Gbps", "1 4 700Gbps", 4, "differ from the others in rate or delay"),
        ("2 6 400Gbps 25ns", "2 6 400Gbps 30ns", 6, "differ from the others in rate or delay"),
        ("2 5 400Gbps 25ns 0", "2 5 400Gbps 25ns 0.1", 5, "loss on a link to an NVSwitch"),
        ("2 5 400Gbps 25ns", "2 5 400Gbps 0ns", 5, "takes no time"),
        ("6 3 400Gbps", "4 3 400Gbps", 7, "shares only some of its NVSwitches"),
        ("0 7 100Gbps", "4 7 100Gbps", 9, "from an NVSwitch to another switch"),
    ] {
        let error = load(&TWO_SERVERS.replacen(good, bad, 1)).unwrap_err().to_string();
        assert!(
            error.contains(&format!("t.txt:{line}:")) && error.contains(problem),
            "{bad}: {error}"
        );
    }
}

#[test]
fn links_beyond_the_count_get_a_warning_in_simais_format_and_in_hpccs() {
    let warnings = |text: &str| {
        let folder = Folder::new();
        let topology = Some(folder.write("t.txt", text));
        let load = folder.write("s.toml", "reads = [{ servers = 1, clients = 1, bytes = '1kB' }]");
        let scenario = Scenario::load(&Request { topology, ..request(load, &[]) }).unwrap();
        Vec::from_iter(scenario.warnings().iter().filter(|it| it.contains("the count")).cloned())
    };
    let star = "3 1 2\n2\n0 2 100Gbps 1us 0\n1 2 100Gbps 1us 0\n";
    for (text, switch, line) in [(TWO_SERVERS, 7, 13), (star, 2, 5)] {
        let further = format!("0 {switch} 100Gbps 1us 0\n1 {switch} 100Gbps 1us 0\n");
        let expected = format!("t.txt:{line}: the count on the first line leaves out 2 links");
        assert!(warnings(&format!("{text}{further}"))[0].contains(&expected));
        // HPCC's own file ends in links to nodes that it does not have, and in prose.
        assert!(warnings(&format!("{text}0 9 100Gbps 1us 0\nFirst line: nodes\n")).is_empty());
    }
}

#[test]
fn the_type_of_gpu_chooses_the_limits_of_nccls_tuner() {
    use GpuArchitecture::*;
    for (gpu, architecture) in
        [("A100", Ampere), ("a800", Ampere), ("H20", Hopper), ("GB200", Blackwell), ("V9", Hopper)]
    {
        let topology = load(&TWO_SERVERS.replace("H100", gpu)).unwrap();
        assert_eq!(topology.scale_up().unwrap().architecture, architecture, "{gpu}");
    }
}
