//! Chakra execution traces. They are encoded here by hand, and not with the reader's own schema.

use std::io::Read;
use std::path::PathBuf;

use fabric_scenario::{Error, Loader, Scenario};

use crate::simai_workloads::outline;
use crate::{Folder, assert_refused, first_run, programs_of, request};

const METADATA: u64 = 1;
const COMPUTE: u64 = 4;
const SEND: u64 = 5;
const RECEIVE: u64 = 6;
const COLLECTIVE: u64 = 7;

fn varint(value: u64) -> Vec<u8> {
    match value {
        0..128 => vec![value as u8],
        _ => [vec![value as u8 | 128], varint(value >> 7)].concat(),
    }
}

fn delimited(bytes: &[u8]) -> Vec<u8> {
    [&varint(bytes.len() as u64), bytes].concat()
}

/// As in every protobuf encoder, a zero is left out.
fn number(field: u64, value: u64) -> Vec<u8> {
    if value == 0 { Vec::new() } else { [varint(field << 3), varint(value)].concat() }
}

fn nested(field: u64, bytes: &[u8]) -> Vec<u8> {
    [varint(field << 3 | 2), delimited(bytes)].concat()
}

fn attribute(name: &str, value: u64) -> Vec<u8> {
    let field = if name == "is_cpu_op" { 27 } else { 9 };
    nested(10, &[nested(1, name.as_bytes()), varint(field << 3), varint(value)].concat())
}

fn group(name: &str) -> Vec<u8> {
    nested(10, &[nested(1, b"pg_name"), nested(29, name.as_bytes())].concat())
}

fn node(id: u64, kind: u64, after: &[u64], fields: &[Vec<u8>]) -> Vec<u8> {
    let after = nested(5, &Vec::from_iter(after.iter().flat_map(|&id| varint(id))));
    delimited(&[number(1, id), number(3, kind), after, fields.concat()].concat())
}

fn collective(id: u64, comm_type: u64, after: &[u64], more: &[Vec<u8>]) -> Vec<u8> {
    let fields = [attribute("comm_type", comm_type), attribute("comm_size", 1000), more.concat()];
    node(id, COLLECTIVE, after, &fields)
}

/// Its first node is at byte 8.
fn trace(nodes: &[Vec<u8>]) -> Vec<u8> {
    [delimited(&nested(1, b"0.0.4")), nodes.concat()].concat()
}

fn with_traces(traces: &[Vec<u8>]) -> Folder {
    let folder = Folder::new();
    for (rank, trace) in traces.iter().enumerate() {
        folder.write(&format!("t.{rank}.et"), trace);
    }
    folder
}

fn load(folder: &Folder, file: &str, sets: &[&str]) -> Result<Scenario, Error> {
    folder.load(&format!("[topology]\nkind = 'star'\nhosts = 8\n[[flows]]\nfile = '{file}'"), sets)
}

fn outline_of(folder: &Folder, sets: &[&str], rank: u32) -> Vec<String> {
    outline(programs_of(&first_run(load(folder, "t", sets))), rank)
}

#[test]
fn a_trace_from_pytorch_keeps_its_dependencies_and_its_wrappers_send_nothing() {
    let control_dependency = nested(4, &varint(99));
    let one = trace(&[
        collective(5, 2, &[7, 0], &[]),
        node(0, COMPUTE, &[], &[number(7, 3), control_dependency]),
        node(7, COLLECTIVE, &[], &[number(7, 2), attribute("is_cpu_op", 1)]),
        node(8, COLLECTIVE, &[5], &[attribute("comm_type", 9)]),
    ]);
    assert_eq!(
        outline_of(&with_traces(&[one]), &["flows.ranks=3"], 2),
        [
            "3000 ns on 0 after []",
            "2000 ns on 1 after []",
            "all-gather of 3000 among [0, 1, 2] after [0, 1]",
            "all-reduce of 4 among [0, 1, 2] after [2]",
        ]
    );
}

#[test]
fn ranks_that_all_send_before_they_receive_do_not_deadlock() {
    let of_rank = |peer| {
        let size = attribute("comm_size", 1 << 20);
        trace(&[
            node(1, SEND, &[], &[attribute("comm_dst", peer), size.clone()]),
            node(2, RECEIVE, &[1], &[attribute("comm_src", peer), size]),
        ])
    };
    assert_eq!(
        outline_of(&with_traces(&[of_rank(1), of_rank(0)]), &[], 1),
        ["send 1048576 to 0 after []", "receive from 0 after []", "0 ns on 0 after [0, 1]"]
    );
}

#[test]
fn groups_come_from_metadata_or_from_a_json_file() {
    let list = r#"['[{"pg_name": "0", "ranks": [], "group_size": 4}, {"pg_name": "1", "ranks": [0, 2]}, {"pg_name": "2", "ranks": [1, 3]}]']"#;
    let metadata = node(9, METADATA, &[], &[nested(8, &nested(1, list.as_bytes()))]);
    let of_rank =
        |name, metadata: &[u8]| trace(&[collective(1, 0, &[], &[group(name)]), metadata.to_vec()]);
    let folder = with_traces(&["1", "2", "1", "2"].map(|name| of_rank(name, &metadata)));
    assert_eq!(outline_of(&folder, &[], 3)[0], "all-reduce of 1000 among [1, 3] after []");

    std::fs::remove_file(folder.0.path().join("t.3.et")).unwrap();
    assert_refused(load(&folder, "t", &[]), "node 9", "had 4 ranks, but there are traces of 3");

    let folder = with_traces(&["1", "1", "2", "2"].map(|name| of_rank(name, &[])));
    assert_refused(load(&folder, "t", &[]), "t.0.et, byte 8, node 1", "`flows.groups`");
    let groups = folder.write("groups.json", "{\"1\": [0, 1],\n\"2\": [3, 2]}");
    let set = format!("flows.groups={}", groups.display());
    assert_eq!(outline_of(&folder, &[&set], 2), ["all-reduce of 1000 among [3, 2] after []"]);
    folder.write("groups.json", "{\"1\": [0, 1],\n\"2\": [3, 4]}");
    assert_refused(load(&folder, "t", &[&set]), "groups.json:2", "has rank 4");
}

#[test]
fn a_file_the_prefix_and_the_folder_give_one_run_that_travels_as_one_input() {
    let plain = trace(&[collective(1, 0, &[], &[])]);
    let mut packed = Vec::new();
    let mut encoder = flate2::read::GzEncoder::new(&plain[..], Default::default());
    encoder.read_to_end(&mut packed).unwrap();
    let folder = with_traces(&[plain.clone(), plain]);
    folder.write("t.2.et.gz", packed);

    let scenario = load(&folder, "t", &[]).unwrap();
    let resolved = scenario.resolved(&scenario.labels()[0], 1);
    for name in ["t.1.et", "t.2.et.gz", "."] {
        let other = load(&folder, name, &[]).unwrap();
        assert_eq!(other.resolved(&other.labels()[0], 1), resolved, "{name}");
    }
    assert_eq!(resolved.files.len(), 1);
    let files = resolved.files.into_iter().chain([("s".into(), resolved.toml.into())]);
    let elsewhere = Loader::sealed(files.map(|(name, contents)| (PathBuf::from(name), contents)));
    let again = first_run(elsewhere.load(&request("s".into(), &[])));
    assert_eq!(programs_of(&again).ranks.len(), 3);
    assert!(again == first_run(Ok(scenario)));
}

#[test]
fn an_incomplete_or_ambiguous_set_of_files_is_refused() {
    let one = trace(&[collective(1, 0, &[], &[])]);
    let folder = with_traces(std::slice::from_ref(&one));
    assert_refused(load(&folder, "t", &[]), "t.0.et, byte 0", "only one rank");
    folder.write("t.2.et", &one);
    assert_refused(load(&folder, "t", &[]), "s.toml:5", "t.1.et");
    folder.write("u.0.et", &one);
    assert_refused(load(&folder, ".", &[]), "s.toml:5", "several sets of traces");
}

#[test]
fn a_trace_in_json_is_refused_as_such() {
    let folder = with_traces(&[]);
    for text in ["{\n  \"workload_graph\": []\n}\n", "{\"schema\": \"1\", \"nodes\": []}"] {
        folder.write("t.0.json", text);
        for sets in [&[][..], &["flows.ranks=2"]] {
            assert_refused(load(&folder, "t.0.json", sets), "t.0.json:1", "is JSON");
        }
    }
}

#[test]
fn a_faulty_node_is_refused_with_its_file_its_offset_and_its_id() {
    let good = collective(1, 0, &[], &[]);
    let size = || attribute("comm_size", 1000);
    for (faulty, words) in [
        (node(1, SEND, &[], &[size(), group("0")]), "does not record the peers"),
        (node(1, RECEIVE, &[], &[size(), attribute("comm_src", 2)]), "not another of 2 ranks"),
        (node(1, COLLECTIVE, &[], &[size()]), "no `comm_type`"),
        (node(1, COLLECTIVE, &[], &[attribute("comm_size", u64::MAX)]), "0 or more"),
        (collective(1, 3, &[], &[]), "a gather is not supported"),
        (collective(1, 0, &[4], &[]), "node 4, which is not in the file"),
        (collective(1, 0, &[1], &[]), "depends on itself"),
        (collective(1, 6, &[], &[]), "all-to-all"),
        (node(1, 2, &[], &[]), "remote memory"),
        (node(1, COMPUTE, &[], &[number(7, u64::MAX)]), "over 11 days"),
    ] {
        let folder = with_traces(&[trace(std::slice::from_ref(&good)), trace(&[faulty])]);
        assert_refused(load(&folder, "t", &[]), "t.1.et, byte 8, node 1", words);
    }
}

#[test]
fn every_cut_of_a_trace_is_refused() {
    let whole = trace(&[collective(1, 0, &[], &[])]);
    for length in 0..whole.len() {
        let folder = with_traces(&[whole.clone(), whole[..length].to_vec()]);
        let error = load(&folder, "t", &[]).expect_err("it is cut short").to_string();
        assert!(error.contains(".et, byte "), "{length}: {error}");
    }
}

#[test]
fn an_archive_that_is_cut_between_two_members_is_refused() {
    let folder = with_traces(&vec![trace(&[collective(1, 0, &[], &[])]); 4]);
    let scenario = load(&folder, "t", &[]).unwrap();
    let (_, whole) = &scenario.resolved(&scenario.labels()[0], 1).files[0];
    // Each member has a header and one block of data. One block of zeros shows that no member follows.
    for blocks in 1..=10 {
        folder.write("job.tar", &whole[..blocks * 512]);
        match load(&folder, "job.tar", &[]) {
            loaded if blocks <= 8 => assert_refused(loaded, "s.toml:5", "truncated"),
            loaded => assert_eq!(programs_of(&first_run(loaded)).ranks.len(), 4),
        }
    }
}

#[test]
fn archives_that_were_joined_give_the_ranks_of_all() {
    let folder = with_traces(&vec![trace(&[collective(1, 0, &[], &[])]); 4]);
    let scenario = load(&folder, "t", &[]).unwrap();
    let (_, whole) = &scenario.resolved(&scenario.labels()[0], 1).files[0];
    // Each member has a header and one block of data.
    let (first, second) = whole.split_at(4 * 512);
    for blocks in [1, 2, 16] {
        let zeros = &vec![0; blocks * 512][..];
        folder.write("job.tar", [first, zeros, second, zeros].concat());
        assert_eq!(programs_of(&first_run(load(&folder, "job.tar", &[]))).ranks.len(), 4);

        let mut packed = Vec::new();
        let mut encoder = flate2::read::GzEncoder::new(second, Default::default());
        std::io::copy(&mut encoder, &mut packed).unwrap();
        folder.write("job.tar", [first, zeros, &packed].concat());
        assert_eq!(programs_of(&first_run(load(&folder, "job.tar", &[]))).ranks.len(), 4);

        folder.write("job.tar", [first, zeros, b"BZh91AY"].concat());
        assert_refused(load(&folder, "job.tar", &[]), "s.toml:5", "7 bytes that are no archive");

        folder.write("job.tar", [first, zeros, &second[..2 * 512]].concat());
        assert_refused(load(&folder, "job.tar", &[]), "s.toml:5", "truncated");
    }
}

#[test]
fn operations_take_time_at_the_given_speed_and_storage_nodes_run_on_the_cpu() {
    let folder = with_traces(&[trace(&[
        node(1, COMPUTE, &[], &[attribute("num_ops", 800_000_000)]),
        node(2, COMPUTE, &[], &[attribute("num_ops", 800_000_000), number(7, 5)]),
        node(3, 9, &[], &[number(7, 3)]),
        collective(4, 0, &[1], &[]),
    ])]);
    assert_eq!(
        outline_of(&folder, &["flows.ranks=2", "flows.tflops=400"], 0)[..3],
        ["2000 ns on 0 after []", "5000 ns on 0 after []", "3000 ns on 1 after []"]
    );
    let warnings = load(&folder, "t", &["flows.ranks=2"]).unwrap().warnings().join("\n");
    assert!(
        warnings.contains("`flows.tflops`") && warnings.contains("storage nodes"),
        "{warnings}"
    );
    assert!(load(&folder, "t", &["flows.ranks=2", "flows.tflops=0"]).is_err());
}
