//! The logs and counters of `calibrate`: any text, and well-formed logs with extreme figures.

use fabric_scenario::Request;
use fabric_validation::calibrate::{calibrate, measured_sizes};

use super::{EDGES, narrate, trial};
use crate::{Target, words};

/// The first line is the file's name.
pub const LOGS: Target = Target {
    name: "calibration-logs",
    run: read,
    seeds,
    words: || words(&format!("{WORDS} {EDGES}")),
};

/// Each six bytes choose a log and its figures. The settings are fitted to up to three logs.
pub const FIT: Target = Target {
    name: "calibration",
    run: fit,
    seeds: || (0..4).map(|kind| vec![kind, 0, 0, 0, 1, 1, 4, 0, 0, 0, 0, 0]).collect(),
    words: Vec::new,
};

const RACK: &str = r#"
schemes = ["dcqcn"]
servers = { count = 2, gpus = 2, gpu = "h100" }
topology = { kind = "multi-plane", rate = "100Gbps", servers_per_leaf = 2 }
"#;

const WORDS: &str = "cputime error N/A none half Group Bidirectional ON bond t_avg[usec] [MB/sec] \
    [MiB/sec] all_gather_perf alltoall_perf reduce_scatter_perf broadcast_perf gather_perf ib_read_lat \
    e-308 e308 nan inf é \u{a0} \x1b[0m";

const SIZES: [u64; 8] = [64, 65_536, 1, 2, 3, 4097, 65_535, 100_000];
const MICROS: [f64; 10] = [20.0, 30.0, 1e-300, 1e-9, 0.001, 0.5, 3.0, 1e3, 1e6, 9e14];
const NUMBERS: [u64; 10] = [4096, 0, 1, 2, 3, 256, 9000, 65_536, 1 << 32, u64::MAX];

fn pick<T: Copy>(values: &[T], choice: u8) -> T {
    values[usize::from(choice) % values.len()]
}

fn log(&[kind, option, size, time, other_size, other_time]: &[u8; 6]) -> String {
    let points = [(size, time), (other_size, other_time)];
    let points = points.map(|(size, time)| (pick(&SIZES, size), pick(&MICROS, time)));
    let [mtu, qps] = [option, option / 10].map(|it| pick(&NUMBERS, it));
    let rows = |row: &dyn Fn(u64, f64) -> String| points.map(|it| row(it.0, it.1)).concat();
    match kind % 5 {
        0 => format!(
            " RDMA_Write Latency Test\n Mtu : {mtu}[B]\n \
             #bytes #iterations t_min[usec] t_max[usec] t_typical[usec]\n{}",
            rows(&|bytes, micros| format!(" {bytes} 1000 {micros:?} {micros:?} {micros:?}\n"))
        ),
        1 => format!(
            " RDMA_Write BW Test\n Dual-port : OFF Device : mlx5_0\n Number of qps : {qps}\n \
             #bytes #iterations BW peak[Gb/sec] BW average[Gb/sec] MsgRate[Mpps]\n{}",
            rows(&|bytes, micros| {
                format!(
                    " {bytes} 5000 0.00 {:?} {:?}\n",
                    bytes as f64 / micros / 125.0,
                    1.0 / micros
                )
            })
        ),
        2 => collective(&[0, 0], option, points),
        3 => collective(&[0, 1, 0, 1][..2 + usize::from(kind / 5 % 3)], option, points),
        _ => {
            let names = ["rx_prio3_bytes", "rx_prio3_pause", "np_cnp_sent", "rx_prio3_bytes"];
            let counters = names.iter().zip([size, time, other_size, other_time]);
            counters.map(|(name, value)| format!(" {name}: {}\n", pick(&NUMBERS, value))).collect()
        }
    }
}

/// Returns a log of nccl-tests, with one rank on each of these `servers`.
fn collective(servers: &[u8], program: u8, points: [(u64, f64); 2]) -> String {
    let share = 1.0 - 1.0 / servers.len() as f64;
    let programs = [
        ("all_reduce", 2.0 * share),
        ("all_gather", share),
        ("reduce_scatter", share),
        ("alltoall", share),
        ("gather", share),
        ("broadcast", 1.0),
        ("reduce", 1.0),
    ];
    let (program, bus_factor) = pick(&programs, program);
    let ranks = (0..).zip(servers).map(|(rank, server)| {
        format!("#  Rank {rank} Group 0 Pid 7 on gpu{server} device {rank}\n")
    });
    let rows = points.map(|(bytes, micros)| {
        let algbw = bytes as f64 / micros / 1e3;
        let figures = format!("{micros:?} {algbw:.2} {:.2} 0", algbw * bus_factor);
        format!(" {bytes} {} float sum -1 {figures} {figures}\n", bytes / 4)
    });
    format!(
        "# Collective test starting: {program}_perf\n# nThread 1 iters: 20 agg iters: 1\n{}\
         # size count type redop root time algbw busbw #wrong time algbw busbw #wrong\n{}\
         # Out of bounds values : 0 OK\n",
        String::from_iter(ranks),
        rows.concat()
    )
}

fn seeds() -> Vec<Vec<u8>> {
    let logs = [0, 1, 2, 3, 4].map(|kind| log(&[kind, 0, 0, 0, 1, 1]));
    let untitled = logs[3].replace("# Collective test starting:", "+ srun");
    let mut seeds = Vec::new();
    for log in logs.iter().chain([&untitled, &logs.concat()]) {
        for label in ["", "[1,0]<stdout>:", "2025-03-04T10:11:12.5Z gpu1 | "] {
            let text = String::from_iter(log.lines().map(|line| format!("{label}{line}\n")));
            measured_sizes("all_reduce.log".as_ref(), &text).expect("a seed is a good log");
            seeds.push(format!("all_reduce.log\n{text}").into_bytes());
        }
    }
    seeds
}

fn read(input: &[u8]) {
    if let Some((name, text)) = String::from_utf8_lossy(input).split_once('\n') {
        narrate(measured_sizes(name.as_ref(), text).map_err(|error| error.to_string()));
    }
}

fn fit(input: &[u8]) {
    fabric_durable::treat_files_as_scratch();
    let text = String::from_iter(input.as_chunks().0.iter().take(3).map(log));
    narrate(&text);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let request = |text| Request { text: Some(text), allows_no_load: true, ..Request::default() };
    let rack = trial::load(&request(RACK.into()), None).expect("the rack is a good scenario");
    match calibrate(&rack, &[file.path().into()], 1) {
        Ok(found) => {
            let (text, settings) = (found.text(), found.toml());
            let mut sizes = found.tests.iter().flat_map(|test| &test.sizes);
            assert!(sizes.all(|it| it.before_ns.is_normal() && it.after_ns.is_normal()), "{text}");
            let fitted = request(format!("include = ['fitted.toml']\n{RACK}"));
            trial::load(&fitted, Some(("fitted.toml", settings.as_bytes())))
                .expect("the fitted settings can be included");
        }
        Err(error) => narrate(error.to_string()),
    }
}
