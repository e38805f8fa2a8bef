//! Other tools' files, from the command line.

use crate::harness::{INCAST, TestDir};

const MATRIX: &str = "Nodes 4\nConnections 4\nTriggers 1
0->1 start 0 size 90000 send_done_trigger 1
1->2 start 0 size 50000 recv_done_trigger 1
2->3 trigger 1 size 70000
3->0 trigger 1 size 70000
trigger id 1 barrier count 2
";

const GOAL: &str = "num_ranks 3
rank 0 {\nsend 50000b to 2\n}
rank 1 {\nsend 50000b to 2\nrecv 1b from 2\n}
rank 2 {\na: recv 1b from -1\nb: calc 900\nc: send 1b to 1\nb requires a\nc requires b\n}
";

#[test]
fn a_matrix_or_a_schedule_gives_one_result_in_processes_and_from_its_run_folder() {
    for text in [MATRIX, GOAL] {
        let test_dir = TestDir::with_scenario(INCAST);
        test_dir.write("f", text);
        let run = "run scenario.toml --flows f --set flows.hosts=5-8 --scheme hpcc";
        test_dir.call(&format!("{run} --out a --threads 1")).exits(0);
        test_dir.call(&format!("{run} --out b --processes per-node")).exits(0);
        test_dir.call("run a/hpcc/seed-1/scenario.toml --out c").exits(0);
        let [first, others @ ..] = ["a", "b", "c"].map(|out| test_dir.run_folder(out, "hpcc", 1));
        others.iter().for_each(|other| first.assert_same_result_as(other));
    }
}

#[test]
fn a_workload_or_a_folder_of_traces_gives_one_result_in_processes_and_from_its_run_folder() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("workload", include_bytes!("../../../fuzz/samples/simai-pipeline.txt"));
    std::fs::create_dir(test_dir.path("traces")).unwrap();
    test_dir.write("traces/t.0.et", include_bytes!("../../../fuzz/samples/chakra.0.et"));
    test_dir.write("traces/t.1.et", include_bytes!("../../../fuzz/samples/chakra.1.et"));
    for name in ["workload", "traces"] {
        let run = format!("run scenario.toml --flows {name} --set flows.hosts=5-8 --scheme hpcc");
        test_dir.call(&format!("{run} --out {name}-a --threads 1")).exits(0);
        test_dir.call(&format!("{run} --out {name}-b --processes per-node")).exits(0);
        test_dir.call(&format!("run {name}-a/hpcc/seed-1/scenario.toml --out {name}-c")).exits(0);
        let outs = ["a", "b", "c"].map(|out| format!("{name}-{out}"));
        let [first, others @ ..] = outs.each_ref().map(|out| test_dir.run_folder(out, "hpcc", 1));
        others.iter().for_each(|other| first.assert_same_result_as(other));
    }
    test_dir.write("traces/t.1.et", &include_bytes!("../../../fuzz/samples/chakra.1.et")[..20]);
    test_dir.call("run scenario.toml --flows traces").exits(2).complains("t.1.et, byte 8");
}

#[test]
#[cfg(target_os = "linux")]
fn a_trace_is_not_taken_for_the_only_one_because_its_folder_cannot_be_listed() {
    let test_dir = TestDir::with_scenario(INCAST);
    std::fs::create_dir(test_dir.path("traces")).unwrap();
    test_dir.write("traces/t.0.et", include_bytes!("../../../fuzz/samples/chakra.0.et"));
    test_dir.write("traces/t.1.et", include_bytes!("../../../fuzz/samples/chakra.1.et"));
    let run = "run scenario.toml --flows traces/t.0.et --scheme hpcc --threads 1 --out out";
    test_dir.call_with_unreadable("/traces", run).exits(2).complains("cannot read traces: ");
    test_dir.call(run).exits(0);
}

#[test]
fn a_truncated_matrix_or_schedule_exits_with_its_file_and_line() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (name, text, place) in
        [("f.cm", &MATRIX[..43], "f.cm:4"), ("f.goal", &GOAL[..38], "f.goal:3")]
    {
        test_dir.write(name, text);
        test_dir.call(&format!("run scenario.toml --flows {name}")).exits(2).complains(place);
    }
}
