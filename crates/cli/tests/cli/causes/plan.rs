//! A random scenario in which a cause can be planted, with minor troubles to distract from it.

use std::fmt::Write;

use fabric_explain::Cause;
use fabric_measure::Metric;
use fabric_scenario::{Request, Scenario};
use fastrand::Rng;

use crate::harness::TestDir;

/// Every fabric has 32 hosts, and a Clos has four leaves of eight. The load that is judged uses the
/// first four hosts of each leaf, and other traffic comes from the rest.
const HOSTS: &str = "0-3,8-11,16-19,24-27";
pub const FIRST_LEAF: u32 = 32;
pub const FIRST_AGGREGATION: u32 = 36;
/// Every load that is judged sends to this host.
pub const RECEIVER: u32 = 0;

const SCHEMES: &[&str] = &[
    "dcqcn",
    "dcqcn-window",
    "hpcc",
    "hpcc-pint",
    "timely",
    "dctcp",
    "swift",
    "powertcp",
    "nscc",
    "credit",
    "pfc-only",
];

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Star,
    TwoTiers,
    ThreeTiers,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    Collective,
    Reads,
    /// Each host sends to one on the next leaf.
    Permutation,
    /// Messages that each wait for the one before.
    Chain,
    Background,
}

/// A scenario, as the settings that the plants change.
#[derive(Clone)]
pub struct Plan {
    seed: u64,
    pub scheme: &'static str,
    pub shape: Shape,
    pub uplinks: u32,
    pub gbps: f64,
    pub delay_ns: u64,
    pub balance: &'static str,
    pub work: Work,
    /// The keys of the load's table, apart from its size and its stragglers.
    work_keys: String,
    /// What each host sends, or what the client of a read receives.
    pub bytes: u64,
    pub late_ns: u64,
    pub rto_ns: u64,
    /// More lines for the scenario, and for the flow file.
    pub tables: String,
    pub flows: String,
    /// Short faults that were not planted.
    minor_faults: String,
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn own_hosts() -> impl Iterator<Item = u32> {
    (0..32).filter(|host| host % 8 < 4)
}

impl Plan {
    /// A scenario in which `cause` can be planted.
    pub fn draw(cause: Cause, rng: &mut Rng) -> Self {
        use Work::*;
        let needs_paths = matches!(cause, Cause::PathCollisions | Cause::Pauses);
        let shape = pick(
            rng,
            &[Shape::Star, Shape::TwoTiers, Shape::ThreeTiers][usize::from(needs_paths)..],
        );
        let work = match cause {
            Cause::Straggler => pick(rng, &[Collective, Collective, Collective, Permutation]),
            Cause::PathCollisions => pick(rng, &[Collective, Permutation]),
            Cause::Latency => pick(rng, &[Collective, Collective, Reads, Permutation, Chain]),
            _ => pick(rng, &[Collective, Collective, Reads, Reads, Permutation, Chain, Background]),
        };
        let gbps = pick(rng, &[25.0, 100.0, 200.0, 400.0]);
        let work_keys = match work {
            Collective => collective_keys(cause, rng),
            Reads => {
                let fan_in =
                    if cause == Cause::OtherTraffic { rng.u32(2..5) } else { rng.u32(2..13) };
                format!("fan_in = {fan_in}\ncount = {}", rng.u32(1..4))
            }
            _ => String::new(),
        };
        Self {
            seed: rng.u64(1..1000),
            scheme: match (cause, pick(rng, SCHEMES)) {
                (Cause::Pauses, _) => "pfc-only",
                (Cause::LineRate | Cause::PathCollisions, "hpcc" | "powertcp") => "hpcc-pint",
                (_, any) => any,
            },
            shape,
            uplinks: if cause == Cause::Pauses {
                pick(rng, &[4, 8])
            } else {
                pick(rng, &[4, 8, 8])
            },
            gbps,
            delay_ns: rng.u64(200..1200),
            balance: match cause {
                Cause::PathCollisions => "ecmp",
                Cause::LineRate => "spray",
                _ => pick(rng, &["ecmp", "ecmp", "ecmp", "spray", "spray", "flowlet"]),
            },
            work,
            work_keys,
            bytes: (gbps / 8.0 * rng.u64(300_000..900_000) as f64) as u64,
            late_ns: 0,
            rto_ns: 16_000_000,
            tables: String::new(),
            flows: String::new(),
            minor_faults: String::new(),
        }
    }

    /// Minor troubles, which both scenarios have and which must not be blamed.
    pub fn add_distractors(&mut self, cause: Cause, rng: &mut Rng) {
        let duration_ns = self.duration_ns();
        if rng.u32(..3) == 0 && cause != Cause::Latency {
            self.late_ns = duration_ns / rng.u64(20..100);
        }
        if rng.u32(..3) == 0 {
            let (at_ns, for_ns) = (rng.u64(..duration_ns), duration_ns / 20);
            let kind = pick(rng, &["isolate", "freeze", "crash"]);
            _ = writeln!(
                self.minor_faults,
                "[[faults]]\nkind = '{kind}'\na = 31\nat = '{at_ns}ns'\nfor = '{for_ns}ns'"
            );
        }
        if rng.u32(..4) == 0 && self.shape == Shape::TwoTiers && self.uplinks == 8 {
            let (leaf, spine) = (FIRST_LEAF + rng.u32(..4), FIRST_AGGREGATION + rng.u32(..8));
            let (at_ns, for_ns) = (rng.u64(..duration_ns), duration_ns / 50);
            _ = writeln!(
                self.minor_faults,
                "[[faults]]\nkind = 'link_down'\na = {leaf}\nb = {spine}\nat = '{at_ns}ns'\nfor = \
                 '{for_ns}ns'"
            );
        }
        if rng.u32(..3) == 0 && cause != Cause::LineRate {
            _ = writeln!(
                self.tables,
                "[[nic.slow_receivers]]\nhosts = '9'\nrate = '{}Gbps'",
                self.gbps * 0.9
            );
        }
        if rng.u32(..3) == 0 {
            _ = writeln!(
                self.tables,
                "[[background]]\ntag = 'trickle'\nhosts = '0-30'\nbytes = '20kB'\nload = \
                 0.02\nduration = '{duration_ns}ns'"
            );
        }
    }

    pub fn metric(&self, rng: &mut Rng) -> Metric {
        use Metric::*;
        let metrics: &[_] = match self.work {
            Work::Collective => {
                &[BusBandwidth, BusBandwidth, BusBandwidthMin, CollectiveTime, LastDelivery]
            }
            Work::Reads => &[ReadP50, ReadP99, ReadP99, ReadMax],
            Work::Permutation => &[SlowdownP99, LastDelivery, Throughput],
            Work::Chain => &[LastDelivery],
            Work::Background => &[SlowdownP99, SlowdownP50, Throughput],
        };
        pick(rng, metrics)
    }

    /// How long a host takes to send its bytes at line rate.
    pub fn duration_ns(&self) -> u64 {
        (self.bytes as f64 * 8.0 / self.gbps) as u64
    }

    /// Copies of the scenario from which a `cause` that was not planted has been taken away.
    pub fn remedies(&self, cause: Cause) -> Vec<Self> {
        match cause {
            Cause::CongestionControl => {
                ["pfc-only", "credit", "hpcc"].map(|scheme| Self { scheme, ..self.clone() }).into()
            }
            Cause::Fault => vec![Self { minor_faults: String::new(), ..self.clone() }],
            Cause::PathCollisions => vec![Self { balance: "adaptive-packet", ..self.clone() }],
            _ => Vec::new(),
        }
    }

    /// Headroom grows with the rate, which a plant may multiply. So the buffer is doubled for as long
    /// as the scenario would be refused for the lack of it.
    pub fn scenario(&self) -> String {
        let mut buffer_mb = 32 + self.delay_ns / 100;
        while self.lacks_buffer(buffer_mb) {
            buffer_mb *= 2;
        }
        self.scenario_with(buffer_mb)
    }

    fn lacks_buffer(&self, buffer_mb: u64) -> bool {
        let test_dir = TestDir::with_scenario(&self.scenario_with(buffer_mb));
        test_dir.write("flows.csv", self.flow_file());
        let request =
            Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
        let built = Scenario::load(&request).and_then(|it| it.build(self.scheme, self.seed));
        built.is_err_and(|error| error.to_string().contains("of headroom and reserves"))
    }

    fn scenario_with(&self, buffer_mb: u64) -> String {
        let Self { seed, scheme, uplinks, gbps, delay_ns, balance, work_keys, tables, .. } = self;
        let clos = "kind = 'clos'\nleaves = 4\nhosts_per_leaf = 8";
        let shape = match self.shape {
            Shape::Star => "kind = 'star'\nhosts = 32".to_owned(),
            Shape::TwoTiers => format!("{clos}\nspines = {uplinks}\nleaf_uplinks = {uplinks}"),
            Shape::ThreeTiers => {
                format!("{clos}\npods = 2\nspines = 8\ncore = 8\nleaf_uplinks = {uplinks}")
            }
        };
        // Schemes that compare each hop's telemetry between packets cannot spray.
        let (balance, connections) = match (*balance, *scheme) {
            ("spray" | "flowlet" | "adaptive-packet", "hpcc" | "powertcp") => (&"ecmp", 4),
            _ => (balance, 1),
        };
        let recovery = if *balance == "ecmp" { "go-back-n" } else { "selective-repeat" };
        let minor_faults = &self.minor_faults;
        let (bytes, late_ns) = (self.bytes, self.late_ns.max(1));
        let load = match self.work {
            Work::Collective => format!(
                "[[training]]\ntag = 'judged'\nbytes = '{bytes}B'\n{work_keys}\nstragglers = {{ \
                 ranks = 1, delay = '{late_ns}ns' }}"
            ),
            Work::Reads => format!(
                "[[reads]]\ntag = 'judged'\nservers = '8-11,16-19,24-27'\nclients = \
                 '{RECEIVER}'\nbytes = '{}B'\nevery = '{}ns'\n{work_keys}",
                bytes / 4,
                self.duration_ns() * 4
            ),
            Work::Background => format!(
                "[[background]]\ntag = 'judged'\nhosts = '{RECEIVER},8,1,16'\npairs = true\nbytes \
                 = '{}B'\nload = 0.15\nduration = '{}ns'",
                bytes / 4,
                self.bytes as f64 * 8.0 / 25.0_f64.max(self.gbps) * 6.0
            ),
            Work::Permutation | Work::Chain => String::new(),
        };
        let flows =
            if self.flow_file().lines().count() > 1 { "[[flows]]\nfile = 'flows.csv'" } else { "" };
        format!(
            "seed = {seed}\nschemes = ['{scheme}']\n[topology]\n{shape}\nrate = \
             '{gbps}Gbps'\ndelay = '{delay_ns}ns'\n\
             [switch]\nbuffer = '{buffer_mb}MB'\nqueue_limit = '{}kB'\n[routing]\nbalance = '{balance}'\n\
             [nic]\nqps = {connections}\nrecovery = '{recovery}'\nrto = '{}ns'\ngive_up_after = '60ms'\n{load}\n{flows}\n{tables}{minor_faults}",
            if *scheme == "pfc-only" { 300 } else { 4000 },
            self.rto_ns
        )
    }

    pub fn flow_file(&self) -> String {
        let mut rows = String::new();
        match self.work {
            Work::Permutation => {
                for src in own_hosts() {
                    let start_ns = if src == 24 { self.late_ns } else { 0 };
                    _ = writeln!(
                        rows,
                        ",{src},{},{},{start_ns},,judged",
                        (src + 8) % 32,
                        self.bytes
                    );
                }
            }
            Work::Chain => {
                let hosts = [8, RECEIVER, 16, RECEIVER];
                for step in 0..12 {
                    let after = if step > 0 { (step - 1).to_string() } else { String::new() };
                    let (src, dst) = (hosts[step % 4], hosts[(step + 1) % 4]);
                    _ = writeln!(rows, ",{src},{dst},{},0,{after},judged", self.bytes / 12);
                }
            }
            _ => {}
        }
        let rows = rows.lines().chain(self.flows.lines()).enumerate();
        let rows: String = rows.map(|(id, row)| format!("{id}{row}\n")).collect();
        format!("id,src,dst,bytes,start_ns,after,tag\n{rows}")
    }
}

fn collective_keys(cause: Cause, rng: &mut Rng) -> String {
    let kinds = [
        ("all-reduce", "ring"),
        ("all-gather", "ring"),
        ("all-reduce", "halving-doubling"),
        ("all-reduce", "tree"),
        ("all-to-all", "direct"),
    ];
    let (collective, algorithm) = pick(rng, &kinds);
    // In the second order every step of a ring leaves its leaf.
    let across_leaves = "0,8,16,24,1,9,17,25,2,10,18,26,3,11,19,27";
    let ranks =
        if cause == Cause::PathCollisions || rng.u32(..3) == 0 { across_leaves } else { HOSTS };
    format!(
        "collective = '{collective}'\nalgorithm = '{algorithm}'\nranks = '{ranks}'\njobs = \
         {}\niterations = {}\nchannels = {}",
        pick(rng, &[1, 1, 2]),
        rng.u32(1..4),
        if cause == Cause::PathCollisions { 1 } else { rng.u32(1..3) }
    )
}
