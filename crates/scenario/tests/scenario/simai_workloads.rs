//! SimAI's workload files.

use fabric_model::units::Duration;
use fabric_model::workload::job::{OpKind, Programs};
use fabric_scenario::{Error, Scenario};

use crate::{Folder, assert_refused, first_run, programs_of};

const POLICY: &str = "HYBRID_TRANSFORMER_FWD_IN_BCKWD";

fn load(workload: &str, sets: &[&str]) -> Result<Scenario, Error> {
    let folder = Folder::new();
    folder.write("w.txt", workload);
    folder.load("[topology]\nkind = 'star'\nhosts = 8\n[[flows]]\nfile = 'w.txt'", sets)
}

/// Describes each operation of a rank, with its communicator's members and its dependencies.
pub fn outline(programs: &Programs, rank: u32) -> Vec<String> {
    let members = |slot| &programs.communicators[programs.communicator(rank, slot) as usize];
    let describe = |kind| match kind {
        OpKind::Compute { duration, stream } => {
            format!("{} ns on {stream}", duration.ratio(Duration::from_nanos(1)))
        }
        OpKind::Collective { communicator, operation, bytes } => {
            format!("{operation} of {} among {:?}", bytes.0, members(communicator))
        }
        OpKind::Send(it) => {
            format!("send {} to {}", it.bytes.0, members(it.communicator)[it.peer as usize])
        }
        OpKind::Receive(it) => {
            format!("receive from {}", members(it.communicator)[it.peer as usize])
        }
        OpKind::Write { .. } => unreachable!("no imported job writes"),
    };
    let ops = programs.of(rank).ops.iter();
    ops.map(|op| format!("{} after {:?}", describe(op.kind), &op.after[..])).collect()
}

#[test]
fn the_forward_pass_runs_down_the_records_and_only_weight_gradients_overlap() {
    let workload = format!(
        "{POLICY} model_parallel_NPU_group: 2 ep: 2 pp: 1 vpp: 1 ga: 1 all_gpus: 8 pp_comm: 0\n2\n\
         first -1 100 ALLREDUCE 4 200 REDUCESCATTER 0 300 ALLGATHER_DP_EP 9000 1\n\
         second\t-1\t10\tALLTOALL_EP\t5000\t20\tALLGATHER\t6000.0\t30\tALLREDUCE\t7000\t2\n"
    );
    let run = first_run(load(&workload, &[]));
    assert_eq!(
        outline(programs_of(&run), 3),
        [
            "100 ns on 0 after []",
            "all-reduce of 4096 among [2, 3] after [0]",
            "11 ns on 0 after [1]",
            "all-to-all of 5000 among [1, 3] after [2]",
            "22 ns on 0 after [3]",
            "all-gather of 6000 among [2, 3] after [4]",
            "32 ns on 0 after [5]",
            "all-reduce of 7000 among [1, 3, 5, 7] after [6]",
            "2 ns on 1 after [7]",
            "500 ns on 0 after [6]",
            "all-gather of 9000 among [3, 7] after [9]",
            "1 ns on 1 after [10]",
        ]
    );
    assert!(run.tags.iter().any(|tag| tag == "flow-expert-data"), "{:?}", run.tags);
}

#[test]
fn each_micro_batch_passes_through_every_virtual_stage() {
    let layers = "a -1 1 NONE 0 10 NONE 0 0 NONE 0 0\nb -1 2 NONE 0 20 NONE 0 0 NONE 0 0\n";
    let workload = format!(
        "{POLICY} model_parallel_NPU_group: 1 pp: 2 vpp: 2 ga: 2 all_gpus: 4 pp_comm 512\n5\n\
         grad_param_comm -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 800 0\n{layers}{layers}"
    );
    let run = first_run(load(&workload, &[]));
    let first_stage = outline(programs_of(&run), 1);
    assert_eq!(
        first_stage[..7],
        [
            "1 ns on 0 after []",
            "send 512 to 3 after [0]",
            "1 ns on 0 after [0]",
            "send 512 to 3 after [2]",
            "receive from 3 after []",
            "2 ns on 0 after [2, 4]",
            "send 512 to 3 after [5]",
        ]
    );
    assert_eq!(first_stage.iter().filter(|op| op.starts_with("send")).count(), 6);
    assert_eq!(first_stage.last().unwrap(), "all-reduce of 800 among [0, 1] after [19]");
}

#[test]
fn a_recomputation_repeats_the_forward_pass_from_the_checkpoint() {
    let workload = format!(
        "{POLICY} checkpoints: 1 0 checkpoint_initiates: 1 2\n3\n{}",
        ["1", "20", "300"].map(|ns| format!("l -1 {ns} NONE 0 0 NONE 0 0 NONE 0 0\n")).concat()
    );
    assert_eq!(outline(programs_of(&first_run(load(&workload, &[]))), 7), ["342 ns on 0 after []"]);
}

#[test]
fn a_microbenchmark_runs_its_sizes_in_turn_on_the_ranks_that_are_asked_for() {
    let record = |bytes| format!("test -1 0 NONE 0 0 NONE 0 0 ALLREDUCE {bytes} 0\n");
    let workload = format!("MICRO\n2\n{}{}", record(1000), record(2000));
    assert_eq!(
        outline(programs_of(&first_run(load(&workload, &["flows.ranks=2"]))), 0),
        ["all-reduce of 1000 among [0, 1] after []", "all-reduce of 2000 among [0, 1] after [0]"]
    );
}

#[test]
fn a_collective_of_one_rank_gets_a_warning() {
    let scenario = load(&format!("{POLICY}\n1\nl -1 1 ALLREDUCE 5 1 NONE 0 1 NONE 0 1"), &[]);
    let warnings = scenario.unwrap().warnings().join("\n");
    assert!(warnings.contains("w.txt:3: this collective sends nothing"), "{warnings}");
}

#[test]
fn mistakes_are_refused_with_their_line() {
    let good = "l -1 1 ALLREDUCE 5 1 NONE 0 1 NONE 0 1";
    for (header, rest, line, words) in [
        ("_X", format!("1\n{good}"), 1, "not a supported kind"),
        (" tp: 2", format!("1\n{good}"), 1, "unknown word `tp`"),
        (" ep: 0", format!("1\n{good}"), 1, "not a number above 0"),
        (" ep: 3", format!("1\n{good}"), 1, "8 ranks cannot be divided"),
        (" all_gpus: 16", format!("1\n{good}"), 1, "only 8 hosts"),
        (" pp: 2", format!("1\n{good}"), 1, "no `pp_comm`"),
        (" pp: 2 ga: 2 pp_comm: 9", format!("1\n{good}"), 1, "not 2 micro-batches"),
        (" checkpoints: 4000000000 1", format!("1\n{good}"), 1, "lacks a value"),
        (" checkpoint_initiates: 1 0", format!("1\n{good}"), 1, "no checkpoint comes before"),
        ("", format!("2\n{good}"), 3, "ends after 1 of its 2 records"),
        ("", format!("1\n{good}\n{good}"), 4, "goes on after its 1 records"),
        ("", format!("1\n{good} 7"), 3, "13 fields"),
        ("", format!("1\n{}", good.replace("ALLREDUCE", "GATHER")), 3, "supported collective"),
        ("", format!("1\n{}", good.replace('5', "-5")), 3, "not a number of bytes"),
        ("", format!("1\n{}", good.replace(" 1 A", " 1e30 A")), 3, "not a time"),
    ] {
        let result = load(&format!("{POLICY}{header}\n{rest}"), &[]);
        assert_refused(result, &format!("w.txt:{line}"), words);
    }
}

#[test]
fn an_embedding_norm_may_end_each_micro_batch_or_follow_them_all() {
    let [layer, norm, optimizer] = ["mlp_layer", "embedding_norm", "optimizer1"]
        .map(|name| format!("{name} -1 1 NONE 0 10 NONE 0 0 NONE 0 0\n"));
    let header = "model_parallel_NPU_group: 1 pp: 2 vpp: 1 ga: 2 all_gpus: 4 pp_comm 512";
    let computations = |records: &[&str]| {
        let workload = format!("{POLICY} {header}\n{}\n{}", records.len(), records.concat());
        let run = first_run(load(&workload, &[]));
        let outline = outline(programs_of(&run), 0).join("\n");
        outline.matches(" ns on 0").count()
    };
    let in_each = computations(&[&layer, &norm, &layer, &norm, &optimizer]);
    assert_eq!(in_each, computations(&[&layer, &layer, &layer, &layer, &optimizer]));
    let after_all = computations(&[&layer, &layer, &norm, &optimizer]);
    assert_eq!(after_all, computations(&[&layer, &layer, &optimizer, &optimizer]));
}
