//! What is read from logs. They are made up, in the layouts of nccl-tests and perftest.

use fabric_model::workload::Operation::{self, *};

use super::logs::Logs;
use super::section::{Ports, SendQueue, TestKind};

const SIZES: [(u64, f64); 3] = [(64, 20.0), (1 << 20, 40.0), (1 << 28, 2000.0)];
const LATENCY: &str =
    " #bytes #iterations t_min[usec] t_max[usec] t_typical[usec]\n 2 1000 4.10 9.00 4.25\n";
const STREAM: &str = " RDMA_Write BW Test\n Dual-port : ON\t\tDevice : mlx5_0\n Number of qps : 4\t\tTransport type : IB\n \
                      Mtu : 1024[B]\n #bytes #iterations BW peak[Gb/sec] BW average[Gb/sec] MsgRate[Mpps]\n \
                      100000 5000 81.00 80.00 0.100000\n";

/// Returns the log of an `operation` on four ranks, from a release that does not print its program's name.
fn table(operation: Operation) -> String {
    let ranks =
        (0..4).map(|rank| format!("#  Rank  {rank} Group  0 Pid  7 on gpu1 device  {rank}\n"));
    let redop =
        if matches!(operation, AllReduce | ReduceScatter | Reduce) { "sum" } else { "none" };
    let root = if operation.has_root() { 0 } else { -1 };
    let parts = if matches!(operation, AllReduce | Broadcast | Reduce) { 1 } else { 4 };
    let in_place = if operation == AllToAll { "N/A" } else { "0" };
    let rows = SIZES.map(|(bytes, micros)| {
        let (count, algbw) = (bytes / 4 / parts, bytes as f64 / micros / 1e3);
        let figures = format!("{micros:.2}  {algbw:.2}  {:.2}", algbw * operation.bus_factor(4));
        format!("  {bytes}  {count}  float  {redop}  {root}  {figures}  0  {figures}  {in_place}\n")
    });
    format!(
        "# nThread 1 iters: 20 agg iters: 1 validation: 1\n{}\
         #  size  count  type  redop  root  time  algbw  busbw #wrong  time  algbw  busbw #wrong\n{}\
         # Out of bounds values : 0 OK\n",
        String::from_iter(ranks),
        rows.concat()
    )
}

fn try_read(name: &str, text: &str) -> Result<Logs, String> {
    let mut logs = Logs::default();
    logs.add_text(name.as_ref(), text).map_err(|it| it.to_string())?;
    Ok(logs)
}

fn read(name: &str, text: &str) -> Logs {
    try_read(name, text).unwrap_or_else(|error| panic!("{error}\n{text}"))
}

fn assert_refused(name: &str, text: &str, words: &str) {
    let error = try_read(name, text).err().unwrap_or_default();
    assert!(error.contains(words), "{words}: {error}\n{text}");
}

fn kinds(name: &str, text: &str) -> Vec<TestKind> {
    read(name, text).tests.into_iter().map(|it| it.kind).collect()
}

/// Asserts that a log has these collectives, each with the times of `SIZES`.
fn assert_collectives(name: &str, text: &str, operations: &[Operation]) {
    let expected = Vec::from_iter(operations.iter().map(|&it| TestKind::Collective(it, vec![4])));
    assert_eq!(kinds(name, text), expected, "{text}");
    for test in read(name, text).tests {
        assert_eq!(
            test.times,
            SIZES.map(|(bytes, micros)| (bytes, vec![micros * 1e3])).into(),
            "{text}"
        );
    }
}

fn labelled(text: &str, label: &str) -> String {
    let line = |(at, line)| format!("{}{line}\n", label.replace("SS", &format!("{at:02}")));
    text.lines().enumerate().map(line).collect()
}

fn interleaved(first: &str, second: &str) -> String {
    first.lines().zip(second.lines()).map(|(a, b)| format!("{a}\n{b}\n")).collect()
}

#[test]
fn each_table_is_its_own_collective_or_the_log_is_refused() {
    let told_by_rows = [AllReduce, ReduceScatter, Broadcast, Reduce];
    assert_collectives("x.log", &told_by_rows.map(table).concat(), &told_by_rows);
    let two = [ReduceScatter, AllGather];
    assert_collectives("all_gather.log", &two.map(table).concat(), &two);
    assert_collectives(
        "all_reduce_and_AllGather.log",
        &[AllGather, AllReduce].map(table).concat(),
        &[AllGather, AllReduce],
    );

    let [gathers, exchanges] = [AllGather, AllToAll].map(table);
    let announced = format!("Now all_gather_perf\n{gathers}Now alltoall_perf\n{exchanges}");
    assert_collectives("all_gather.log", &announced, &[AllGather, AllToAll]);
    assert_refused(
        "all_gather_and_alltoall.log",
        &(gathers.clone() + &exchanges),
        ":6: the log does not say",
    );
    assert_refused("all_gather.log", &(gathers + &exchanges), ":16: the log does not say");
    assert_refused("all_gather.log", &table(ReduceScatter), "not those of all_gather_perf");
}

#[test]
fn only_a_title_or_a_command_overrules_the_name_of_a_file() {
    for (name, before) in [
        ("all_gather.log", "Linking b/alltoall.o > b/alltoall_perf"),
        ("all_gather.log", "Copied alltoall_perf"),
        ("alltoall.log", "+ srun b/all_gather_perf -b 8\nLinking b/alltoall.o > b/alltoall_perf"),
        ("alltoall.log", "# Collective test starting: all_gather_perf\nalltoall_perf is next"),
    ] {
        assert_collectives(name, &format!("{before}\n{}", table(AllGather)), &[AllGather]);
    }
    let built = format!("Linking b/alltoall.o > b/alltoall_perf\n{}", table(AllGather));
    assert_refused("x.log", &built, "does not say which collective");
}

#[test]
fn under_cputime_the_time_comes_from_the_bandwidth() {
    let text = table(AllReduce).replace(" time", " cputime").replace("2000.00", "5.00");
    let logs = read("x.log", &text.replace("40.00", "5.00"));
    assert_eq!(logs.tests[0].times.len(), 2);
    for (bytes, micros) in &SIZES[1..] {
        assert!((logs.tests[0].times[bytes][0] / micros / 1e3 - 1.0).abs() < 1e-3);
    }
    assert!(logs.notes[0].contains("cputime"));
}

#[test]
fn a_blank_redop_shifts_no_figure() {
    let text =
        table(AllToAll).replace("root", "").replace("none  -1", "").replace("#wrong", "error");
    assert_collectives("alltoall.log", &text, &[AllToAll]);
}

#[test]
fn a_row_that_nccl_logged_into_is_joined() {
    let message = "7a1:40:41 [0] NCCL INFO Connected\n7a1:40:42 [1] NCCL INFO 2 coll channels\n";
    for (operation, before) in [(AllReduce, "sum  -1"), (Reduce, "sum  0"), (AllReduce, "0.00  0 ")]
    {
        let text = table(operation).replace(before, &format!("{before}{message}"));
        assert_collectives("x.log", &text, &[operation]);
    }
    let lost = table(AllReduce).replace("-1  40.00", &format!("-1{message}x"));
    assert_refused("x.log", &lost, "x.log:8: this row is cut short");
}

#[test]
fn any_launchers_labels_are_removed_and_keep_its_processes_apart() {
    for label in [
        "gpu1: ",
        " 0: ",
        "[1,0]<stdout>:",
        "[pod/w-0/main] ",
        "gpu1\t",
        "2025-03-04T10:11:SS.5Z ",
        "[10:11:SS] gpu1 | ",
        "Mar  4 10:11:SS ",
        "\x1b[36m(head, rank=0, pid=9)\x1b[0m ",
    ] {
        let text = format!("$ launch all_gather_perf -b 8\n{}", labelled(&table(AllGather), label));
        assert_collectives("x.log", &text, &[AllGather]);
        assert_eq!(read("x.log", &labelled(STREAM, label)).tests[0].times[&100_000], [10_000.0]);
    }
    let hosts =
        interleaved(&labelled(&table(AllReduce), "n10: "), &labelled(&table(Reduce), "n1: "));
    assert_collectives("x.log", &hosts, &[AllReduce, Reduce]);
}

#[test]
fn a_client_and_its_server_may_share_a_log_but_two_other_tests_may_not() {
    let send_queue = SendQueue { depth: 128, batch: 1 };
    let kind = TestKind::Bandwidth { qps: 4, ports: Ports::Dual, send_queue };
    let logs = read("x.log", &interleaved(STREAM, STREAM));
    assert!(logs.tests.len() == 1 && logs.tests[0].kind == kind && logs.notes.is_empty());
    assert_eq!((&logs.tests[0].times[&100_000], logs.mtus), (&vec![10_000.0; 2], [1024].into()));
    let (preamble, rows) = STREAM.split_at(STREAM.find("#bytes").unwrap());
    assert_eq!(kinds("x.log", &[preamble, preamble, rows, rows].concat()), [kind.clone(), kind]);

    assert_refused("x.log", &interleaved(STREAM, &STREAM.replace("Write", "Read")), "at once");
    assert_refused("x.log", STREAM.split(" 100000").next().unwrap(), "has no rows");
    assert_refused(
        "x.log",
        &interleaved(&table(Reduce), &table(Reduce)),
        "x.log:4: rank 0 appears twice",
    );
}

#[test]
fn a_read_is_a_round_trip_whatever_names_it() {
    for (name, before, is_round_trip) in [
        ("ib_read_lat.txt", "", true),
        ("Atomic-Latency.log.gz", "", true),
        ("one_thread_write_lat.txt", "", false),
        ("write.txt", "$ /bin/ib_read_lat gpu2\n", true),
        ("read.txt", "Send Latency Test\n", false),
    ] {
        assert_eq!(
            kinds(name, &format!("{before}{LATENCY}")),
            [TestKind::Latency { is_round_trip }]
        );
    }
    for name in ["x.txt", "read_and_write.txt"] {
        assert_refused(name, LATENCY, "round trips of a read");
    }
}

#[test]
fn every_row_is_checked_against_its_own_figures() {
    let log = table(AllReduce);
    assert_refused("x.log", &log.replace("40.00", "4.00"), "x.log:8: this row has an algbw");
    assert_refused("x.log", &log.replace("39.32", "26.21"), "x.log:8: a busbw");
    assert_refused("x.log", &log.replace("agg iters: 1", "agg iters: 16"), "without -m");
    assert_refused("x.log", &STREAM.replace("80.00", "8.00"), "x.log:6: this row has a BW average");
    assert_refused(
        "write.log",
        &LATENCY.replace("4.25", "4"),
        "write.log:2: this row has a latency",
    );

    let of_server = read("x.log", &STREAM.replace("Gb/sec", "MB/sec"));
    assert_eq!(of_server.tests[0].times[&100_000], [10_000.0]);
}

#[test]
fn hw_counters_are_read_alone_and_after_a_path_or_a_label() {
    let text = "np_cnp_sent: 1\n/sys/mlx5_0/ports/1/hw_counters/np_cnp_sent:2\ngpu1: np_cnp_sent: 4\nlifespan:12\n";
    assert_eq!(
        read("x.txt", text).counters,
        [("np_cnp_sent".to_owned(), vec![1.0, 2.0, 4.0])].into()
    );
}

/// Returns the table of an all-reduce whose four ranks print these servers and GPUs.
fn table_on(places: [&str; 4]) -> String {
    let place = |text: String, (rank, place)| {
        text.replace(&format!("gpu1 device  {rank}\n"), &format!("{place}\n"))
    };
    places.iter().enumerate().fold(table(AllReduce), place)
}

#[test]
fn a_gpu_that_comes_again_under_one_name_is_in_another_server() {
    let [a, b] = ["gpu device 0 [0x18] A100", "gpu device 1 [0x2a] A100"];
    let [first, second] = ["x device 0 [0x00]", "y device 0 [0x00]"];
    let each_its_own = [1, 2, 3, 4].map(|it| format!("gpu device 0 [000{it}:00:00]"));
    for (places, servers, is_in_doubt) in [
        ([a, b, a, b], vec![2, 2], false),
        ([a, a, b, b], vec![2, 2], false),
        ([a; 4], vec![1; 4], false),
        (each_its_own.each_ref().map(String::as_str), vec![4], false),
        ([first, first, second, second], vec![2, 2], false),
        ([first; 4], vec![4], true),
    ] {
        let test = read("x.log", &table_on(places)).tests.remove(0);
        assert_eq!(test.kind, TestKind::Collective(AllReduce, servers), "{places:?}");
        assert_eq!(test.has_doubtful_servers, is_in_doubt, "{places:?}");
    }
}

#[test]
fn each_table_has_the_variables_of_its_own_command() {
    let (ring, plain) =
        ("$ mpirun -x NCCL_ALGO=Ring ./all_reduce_perf -b 8", "$ mpirun ./all_reduce_perf -b 8");
    let logged = "gpu1:7:7 [0] NCCL INFO NCCL_ALGO set by environment to ring";
    for (before, expected) in [
        ([ring, plain], ["ring", ""]),
        ([plain, "root@a:~# NCCL_ALGO=Tree srun all_reduce_perf -b 8"], ["", "tree"]),
        (["# NCCL_ALGO=Ring ./all_reduce_perf -b 8", plain], ["ring", ""]),
        (
            ["mpirun -np 4 \\\n -x NCCL_ALGO=Ring \\\n -H a,b \\\n all_reduce_perf -b 8", plain],
            ["ring", ""],
        ),
        ([&format!("$ export NCCL_ALGO=Ring\n{plain}"), plain], ["ring", "ring"]),
        (["+ export NCCL_ALGO=Ring", "+ unset NCCL_ALGO"], ["ring", ""]),
        ([logged, ""], ["ring", ""]),
        ([ring, ""], ["ring", "?"]),
        ([&format!("{ring}\n{plain}"), plain], ["?", ""]),
        (
            [
                "$ mpirun -x NCCL_ALGO=$a all_reduce_perf -b 8",
                "$ mpirun -x NCCL_ALGO all_reduce_perf -b 8",
            ],
            ["?", "?"],
        ),
    ] {
        for label in ["", "0: "] {
            let text =
                before.map(|it| format!("{it}\n{}", labelled(&table(AllReduce), label))).concat();
            let algorithm = |test: &super::section::Test| match &test.environment.sets[..] {
                _ if test.environment.unknown.contains("ALGO") => "?".to_owned(),
                sets => sets.concat().replace("nccl.algo=", ""),
            };
            assert_eq!(
                Vec::from_iter(read("x.log", &text).tests.iter().map(algorithm)),
                expected,
                "{text}"
            );
        }
    }
}
