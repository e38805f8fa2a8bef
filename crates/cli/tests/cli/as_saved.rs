//! Other tools' files, through the whole command.

use crate::harness::TestDir;

#[test]
fn nccls_variables_are_imported_from_yaml_from_json_and_from_its_log() {
    for text in [
        "spec:\n  containers:\n  - name: job\n    env:\n    - value: \"4\" # QPs\n      name: NCCL_IB_QPS_PER_CONNECTION\n",
        "env: [{name: HOME, value: '2'}, {name: NCCL_IB_QPS_PER_CONNECTION, value: '4'}]\n",
        "{\"env\": [{\"name\": \"NCCL_IB_QPS_PER_CONNECTION\", \"value\": \"4\"}]}\n",
        "services:\r\n  job:\r\n    environment:\r\n      NCCL_IB_QPS_PER_CONNECTION: 4\r\n",
        "gpu1:77:91 [0] NCCL INFO NCCL_IB_QPS_PER_CONNECTION set by environment to 4.\n",
    ] {
        let test_dir = TestDir::new();
        test_dir.write("settings", text);
        test_dir.call("config import settings --out s.toml").exits(0);
        let scenario = std::fs::read_to_string(test_dir.path("s.toml")).unwrap();
        assert!(scenario.contains("\nib_qps_per_connection = 4"), "{text}\n{scenario}");
    }
}

#[test]
fn a_lone_host_is_not_called_a_switch() {
    let test_dir = TestDir::new();
    let graph = "graph g {\n box1 [function=\"host\"]\n tor1 [function=\"leaf\"]\n box1:eth1 -- tor1:swp1\n}\n";
    test_dir.write("topology.dot", graph);
    let refused = test_dir.call("config import topology.dot --out s.toml").exits(2);
    refused.complains("box1 is the only host and these are switches: tor1;");
}

#[test]
fn the_collectives_of_an_imported_job_have_a_bus_bandwidth() {
    let test_dir =
        TestDir::with_scenario("topology = { kind = 'star', hosts = 4, rate = '100Gbps' }\n");
    let step = |bytes: u32| format!("step -1 1 NONE 0 1 NONE 0 1 ALLREDUCE {bytes} 1\n");
    test_dir.write("ladder.txt", format!("MICRO\n2\n{}{}", step(1 << 20), step(1 << 24)));
    test_dir.call("run scenario.toml --scheme dcqcn --flows ladder.txt --out o").exits(0);
    let exported = test_dir.run_folder("o", "dcqcn", 1).export("nccl-tests");
    let rows = Vec::from_iter(exported.lines().filter(|line| !line.starts_with('#')));
    assert_eq!((rows.len(), exported.matches("#  Rank").count()), (2, 4), "{exported}");
    let large = Vec::from_iter(rows[1].split_whitespace());
    let [algorithm, bus] = [6, 7].map(|column| large[column].parse::<f64>().unwrap());
    // A link of 100 Gb/s carries 12.5 GB/s, headers included.
    assert!((bus - 1.5 * algorithm).abs() < 0.02 && (11.0..12.5).contains(&bus), "{exported}");
}
