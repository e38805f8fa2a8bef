//! A random campaign of causes planted in GPU servers that run a job or one of NCCL's collectives.
//! `journal/055-causes-of-missed-requirements.md` has its results.
//!
//! As in `campaign`, each case is run with and without its plant. Every metric of the load that the
//! plant harms at least twofold is then diagnosed. `JOB_CAUSE_SEEDS=0..2000` tries other seeds.

use std::collections::BTreeMap;
use std::sync::Mutex;

use fabric_explain::Cause;
use fabric_measure::Metric;
use fastrand::Rng;

use super::outcome::{Outcome, requirement_between};
use super::plan::pick;
use crate::random_scenario::seeds;
use crate::side_by_side::map_seeds;

/// Each plant, and the cause that it should be given.
const PLANTS: [(&str, Cause); 8] = [
    ("crash", Cause::Fault),
    ("isolate", Cause::Fault),
    ("freeze", Cause::Fault),
    ("pause_storm", Cause::Fault),
    ("link_down", Cause::Fault),
    ("corruption", Cause::Fault),
    ("slow scale-up links", Cause::LineRate),
    ("late rank", Cause::Straggler),
];

const METRICS: [Metric; 7] = [
    Metric::IterationTime,
    Metric::ExposedCommunication,
    Metric::CriticalCollectiveTime,
    Metric::CollectiveTime,
    Metric::BusBandwidth,
    Metric::LastDelivery,
    Metric::Undelivered,
];

#[test]
fn causes_planted_in_jobs_and_nccl_collectives_are_named() {
    let answers = Mutex::new(BTreeMap::<_, BTreeMap<_, Vec<_>>>::new());
    map_seeds(seeds("JOB_CAUSE_SEEDS", 0..48), |seed| {
        let plant = PLANTS[seed as usize % PLANTS.len()];
        for named in try_seed(seed, plant) {
            answers.lock().unwrap().entry(plant).or_default().entry(named).or_default().push(seed);
        }
    });

    let (mut right, mut unknown, mut wrong) = (0, 0, Vec::<u64>::new());
    for ((plant, planted), named) in answers.into_inner().unwrap() {
        let counts = BTreeMap::from_iter(named.iter().map(|(cause, seeds)| (cause, seeds.len())));
        println!("{plant}: {counts:?}");
        for (cause, seeds) in named {
            match cause {
                _ if cause == planted => right += seeds.len(),
                Cause::Unknown => unknown += seeds.len(),
                _ => wrong.extend(seeds),
            }
        }
    }
    println!("{right} right, {unknown} unknown, {} wrong", wrong.len());
    assert!(wrong.is_empty(), "the wrong cause was named for the seeds {wrong:?}");
    assert!(right > 0 && unknown * 20 <= right, "{right} right and {unknown} unknown");
}

/// Each of these was given `latency`, which the load has without the plant too.
#[test]
fn ordinary_latency_is_not_blamed_for_corruption_or_for_slow_scale_up_links() {
    let is_wrong = |&seed: &u64| {
        let plant = PLANTS[seed as usize % PLANTS.len()];
        try_seed(seed, plant).iter().any(|&named| named != plant.1)
    };
    assert_eq!(Vec::from_iter([1597, 1974, 2038].into_iter().filter(is_wrong)), [0; 0]);
}

/// The cause that is named for each metric that the plant harms enough.
fn try_seed(seed: u64, (plant, planted): (&str, Cause)) -> Vec<Cause> {
    let rng = &mut Rng::with_seed(seed);
    let mut cluster = Cluster::draw(rng);
    let good = Outcome::of(&cluster.scenario(), "");
    cluster.plant(plant, good.duration_ns(), rng);
    let mut bad = Outcome::of(&cluster.scenario(), "");
    bad.check_bounds(seed);

    let requirements = METRICS.iter().filter_map(|&it| requirement_between(it, &good, &bad, rng));
    let diagnoses = bad.diagnose(requirements.collect());
    let mut report = String::new();
    for (requirement, diagnosis) in diagnoses.iter().filter(|(_, it)| it.cause != planted) {
        let (metric, limit) = (requirement.metric, requirement.limit);
        report += &format!("Seed {seed}, {plant}: {metric} misses {limit}. {diagnosis:?}\n");
    }
    if !report.is_empty() {
        println!("{report}{}", cluster.scenario());
    }
    diagnoses.into_iter().map(|(_, diagnosis)| diagnosis.cause).collect()
}

/// Four servers of four GPUs and their load, as the parts of a scenario that plants add to.
struct Cluster {
    settings: String,
    servers: String,
    load: String,
    faults: String,
    has_spines: bool,
}

impl Cluster {
    fn draw(rng: &mut Rng) -> Self {
        let kind = pick(rng, &["rail-optimised", "rail-optimised", "multi-plane", "rail-only"]);
        let has_spines = kind != "rail-only";
        let scheme = pick(rng, &["dcqcn", "dcqcn", "hpcc", "swift", "nscc", "credit", "pfc-only"]);
        let settings = format!(
            "seed = {}\nschemes = ['{scheme}']\n[topology]\nkind = '{kind}'\n{}\n[nic]\nrecovery = \
             '{}'\nrto = '{}ms'\ngive_up_after = '200ms'\n\
             [nccl]\nschedule = 'nccl'\n",
            rng.u32(1..1000),
            if has_spines { "servers_per_leaf = 2" } else { "" },
            pick(rng, &["go-back-n", "selective-repeat"]),
            pick(rng, &[4, 16, 64]),
        );
        let load = if rng.u32(..3) == 0 { collective(rng) } else { job(has_spines, rng) };
        let servers = "[servers]\ncount = 4\ngpus = 4\n".to_owned();
        Self { settings, servers, load, faults: String::new(), has_spines }
    }

    /// Without the plant, the load takes `duration_ns`.
    fn plant(&mut self, plant: &str, duration_ns: u64, rng: &mut Rng) {
        let long_ns = duration_ns * rng.u64(1..12);
        match plant {
            "corruption" => self.faults += "[topology.host_leaf]\nloss = 0.005\n",
            "slow scale-up links" => {
                self.servers += &format!("scale_up_rate = '{}Gbps'\n", rng.u32(20..200));
            }
            "late rank" => {
                self.load += &format!("stragglers = {{ ranks = 1, delay = '{long_ns}ns' }}\n");
            }
            kind => {
                let (place, at_ns) = (self.place_of(kind, rng), rng.u64(..duration_ns / 2));
                self.faults += &format!("[[faults]]\nkind = '{kind}'\n{place}\nat = '{at_ns}ns'\n");
                if rng.u32(..4) > 0 {
                    self.faults += &format!("for = '{long_ns}ns'\n");
                }
            }
        }
    }

    /// The keys that say what a fault of this `kind` strikes. Leaf 0 has the first rail of server 0.
    fn place_of(&self, kind: &str, rng: &mut Rng) -> String {
        let (server, nic) = (rng.u32(..4), rng.u32(..4));
        match (kind, rng.u32(..if self.has_spines { 4 } else { 3 })) {
            ("link_down", 3) => "a = 'leaf-0'\nb = 'spine-0'".to_owned(),
            ("link_down", _) => "a = 'server-0/nic-0'\nb = 'leaf-0'".to_owned(),
            (_, 0) => format!("a = 'server-{server}/nic-{nic}'"),
            (_, 1) => format!("a = 'server-{server}'"),
            (_, 2) => format!("a = 'leaf-{nic}'"),
            _ => "a = 'spine-0'".to_owned(),
        }
    }

    fn scenario(&self) -> String {
        [&self.settings, &self.servers, &self.load, &self.faults].map(String::as_str).concat()
    }
}

fn collective(rng: &mut Rng) -> String {
    format!(
        "[[training]]\ntag = 'judged'\nranks = 'gpus'\ncollective = '{}'\nbytes = '{}MiB'\n\
         iterations = {}\n",
        pick(rng, &["all-reduce", "all-reduce", "all-gather", "reduce-scatter", "all-to-all"]),
        pick(rng, &[1, 4, 16]),
        rng.u32(1..4),
    )
}

/// Only a fabric with spines can reach storage hosts from every rail.
fn job(has_spines: bool, rng: &mut Rng) -> String {
    let (storage, checkpoint) = match has_spines && rng.bool() {
        true => ("[storage]\nhosts = 3\n", "checkpoint = { bytes = '8MB' }\n"),
        false => ("", ""),
    };
    format!(
        "{storage}[[jobs]]\ntag = 'judged'\nranks = 16\niterations = {}\nmodel = {{ layers = 2, \
         hidden = 1024, sequence = 1024, parameters = 8e6 }}\ncompute = {{ forward = '30us', \
         optimiser = '20us' }}\nparallelism = {{ tensor = {}, pipeline = {}, micro_batches = 2 \
         }}\n{checkpoint}",
        rng.u32(1..3),
        pick(rng, &[1, 2, 4, 4, 8]),
        pick(rng, &[1, 2]),
    )
}
