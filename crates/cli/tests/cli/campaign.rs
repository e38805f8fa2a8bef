//! Random fabrics, loads and faults keep every promise, and make all the progress that they can.
//!
//! `CAMPAIGN_SEEDS=0..10000` tries other seeds, and `CAMPAIGN_THREADS` limits the cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::RefUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use fabric_check::{CheckStatus, Outages, Wiring};
use fabric_engine::{Placement, RunControl, RunOutput};
use fabric_model::Experiment;
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::OpKind;
use fabric_records::{
    FaultKind, FaultRow, MessageRow, NodeRow, Outcome, Row, Run, RunWriter, Summary, Tier,
};
use fabric_scenario::Scenario;

use crate::harness::{PATIENCE, TestDir, names_in};
use crate::random_scenario::{DRAWN_SCHEMES, seeds, write_with_faults_under};
use crate::side_by_side::map_seeds;

/// By now, only permanent faults remain.
const IN_THE_END_NS: u64 = 1 << 62;

#[test]
fn random_faults_break_no_promise_and_stop_no_message_that_has_a_path() {
    let seeds = seeds("CAMPAIGN_SEEDS", 0..200);
    let count = seeds.clone().count();
    let seeds_with = try_all(seeds, try_seed);
    let is_varied = seeds_with.values().all(|&seeds| seeds >= count / 20);
    assert!(count < 200 || is_varied, "these scenarios are too tame");
}

/// `RCCC_SEEDS=0..1000` tries other seeds.
#[test]
fn random_faults_break_no_promise_under_rccc() {
    try_all(seeds("RCCC_SEEDS", 0..24), |seed| try_seed_under("RCCC_SEEDS", seed, &["rccc"]));
}

/// `DOCA_SEEDS=0..1000` tries other seeds.
#[test]
fn random_faults_break_no_promise_under_doca_rtt() {
    try_all(seeds("DOCA_SEEDS", 0..24), |seed| try_seed_under("DOCA_SEEDS", seed, &["doca-rtt"]));
}

/// Tries the seeds side by side, and fails if any does. Returns how many met each trouble.
pub fn try_all(
    seeds: Range<u64>,
    try_seed: impl Fn(u64) -> Option<Troubles> + Sync,
) -> BTreeMap<&'static str, usize> {
    let count = seeds.clone().count();
    let (mut failed, mut seeds_with) = (Vec::new(), BTreeMap::<_, usize>::new());
    for (seed, outcome) in seeds.clone().zip(map_seeds(seeds, try_seed)) {
        failed.extend(outcome.is_none().then_some(seed));
        for (trouble, was_met) in outcome.into_iter().flatten() {
            *seeds_with.entry(trouble).or_default() += usize::from(was_met);
        }
    }
    println!("Of {count} seeds, these many passed through each trouble: {seeds_with:#?}");
    assert!(failed.is_empty(), "{} of {count} seeds failed: {failed:?}", failed.len());
    seeds_with
}

#[test]
fn the_seeds_that_once_failed_still_pass() {
    let frozen_unnoticed = [2299, 2415, 4472, 8004];
    let cycle_hidden_by_passes = [7049, 9594];
    let nothing_to_lend = [2495, 7343];
    let escapes_on_old_routes = [11258];
    let seeds =
        [&frozen_unnoticed[..], &cycle_hidden_by_passes, &nothing_to_lend, &escapes_on_old_routes];
    for seed in seeds.concat() {
        assert!(try_seed(seed).is_some(), "seed {seed}");
    }
}

/// What a run may go through, and whether it did.
pub type Troubles = Vec<(&'static str, bool)>;

fn try_seed(seed: u64) -> Option<Troubles> {
    try_seed_under("CAMPAIGN_SEEDS", seed, &DRAWN_SCHEMES)
}

fn try_seed_under(variable: &str, seed: u64, schemes: &[&'static str]) -> Option<Troubles> {
    try_on_test_dir(variable, seed, |test_dir| {
        let (scenario, scheme) = write_with_faults_under(test_dir, seed, schemes);
        let (experiment, run) = run_scenario(test_dir, &scenario, scheme, "run");
        let report = fabric_check::check(&run).unwrap();
        if report.status() != CheckStatus::Kept {
            return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
        }
        match needless_failures(test_dir, &experiment, &run).as_slice() {
            [] => Ok(troubles(&run)),
            all @ [first, ..] => {
                Err(format!("{} messages failed needlessly: {first:?}", all.len()))
            }
        }
    })
}

/// Returns `None` if the `trial` fails, and then says why and keeps its files. The `variable` is
/// the one that repeats this seed.
pub fn try_on_test_dir(
    variable: &str,
    seed: u64,
    trial: impl Fn(&TestDir) -> Result<Troubles, String> + RefUnwindSafe,
) -> Option<Troubles> {
    let test_dir = TestDir::new();
    let outcome = std::panic::catch_unwind(|| trial(&test_dir));
    let report = |problem: String| {
        let (next, kept) = (seed + 1, keep(&test_dir, variable, seed));
        println!("{variable}={seed}..{next} fails. Its files are in {kept:?}.\n{problem}\n");
    };
    outcome.unwrap_or(Err("It panicked.".to_owned())).map_err(report).ok()
}

/// Runs the scenario on one thread, into the folder `name`.
pub fn run_scenario(
    test_dir: &TestDir,
    scenario: &Scenario,
    scheme: &str,
    name: &str,
) -> (Experiment, Run) {
    let experiment = scenario.build(scheme, scenario.seed()).unwrap();
    let outline = fabric_engine::initial_summary(&experiment, scenario.name(), scheme);
    let run = run_with_outline(test_dir, &experiment, outline, name);
    (experiment, run)
}

/// Does as [`run_scenario`] for an `experiment` that has been built.
pub fn run_experiment(test_dir: &TestDir, experiment: &Experiment, name: &str) -> Run {
    let outline = fabric_engine::initial_summary(experiment, name, experiment.fabric.scheme.name());
    run_with_outline(test_dir, experiment, outline, name)
}

fn run_with_outline(
    test_dir: &TestDir,
    experiment: &Experiment,
    outline: Summary,
    name: &str,
) -> Run {
    let writer = RunWriter::create(&test_dir.path(name), &outline, "").unwrap();
    let (started, should_stop) = (Instant::now(), AtomicBool::new(false));
    let stop_a_hang = |_| should_stop.store(started.elapsed() > PATIENCE, Ordering::Relaxed);
    let control = RunControl { on_progress: &stop_a_hang, should_stop: &should_stop };
    fabric_engine::run(
        experiment,
        &Placement::Threads(1),
        RunOutput { writer, summary: outline },
        &control,
    )
    .unwrap();
    Run::open(&test_dir.path(name)).unwrap()
}

/// Copies the scenario and its inputs to where they outlive the test.
fn keep(test_dir: &TestDir, variable: &str, seed: u64) -> PathBuf {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{variable}/seed-{seed}"));
    std::fs::create_dir_all(&dir).unwrap();
    for name in names_in(&test_dir.path("")).iter().filter(|name| test_dir.path(name).is_file()) {
        std::fs::copy(test_dir.path(name), dir.join(name)).unwrap();
    }
    dir
}

pub fn rows<R: Row>(run: &Run) -> Vec<R> {
    run.rows().unwrap().map(Result::unwrap).collect()
}

/// The messages that failed although their hosts were not parted for good, and they waited for
/// nothing that failed.
pub fn needless_failures(
    test_dir: &TestDir,
    experiment: &Experiment,
    run: &Run,
) -> Vec<MessageRow> {
    let wiring = Wiring::read(run).unwrap();
    let mut outages = Outages::read(run, &wiring).unwrap();
    let failed = rows::<MessageRow>(run).into_iter().filter(|row| row.outcome == Outcome::Failed);
    let (parted, mut others): (Vec<_>, Vec<_>) =
        failed.partition(|row| outages.are_partitioned(row.src, row.dst, IN_THE_END_NS));

    let failed_ids: BTreeSet<_> = parted.iter().chain(&others).map(|row| row.id).collect();
    let flows = std::fs::read_to_string(test_dir.path("flows.csv")).unwrap();
    let afters: Vec<_> =
        flows.lines().skip(1).map(|line| line.rsplit(',').next().unwrap()).collect();
    let load_of = |id| experiment.fabric.loads.iter().rposition(|load| load.first_id.0 <= id);
    // A job does not wait for a checkpoint that it writes in the background.
    let can_hold_up = |lost: &MessageRow| {
        let load = load_of(lost.id).map(|index| &experiment.fabric.loads[index].kind);
        let Some(LoadKind::Job(job)) = load else { return true };
        let blocks = |kind| matches!(kind, OpKind::Write { is_blocking: true, .. });
        !lost.tag.ends_with("-checkpoint") || job.writes().any(|(_, op, _)| blocks(op.kind))
    };
    let waited_in_vain = |row: &MessageRow| match afters.get(row.id as usize) {
        Some(after) => after.split_whitespace().any(|id| failed_ids.contains(&id.parse().unwrap())),
        None => {
            let is_earlier_step = |lost: &MessageRow| {
                load_of(lost.id) == load_of(row.id) && (lost.tag == row.tag || can_hold_up(lost))
            };
            row.tag.starts_with("training") && parted.iter().any(is_earlier_step)
        }
    };
    others.retain(|row| row.start_ns.is_some() || !waited_in_vain(row));
    others
}

pub fn troubles(run: &Run) -> Troubles {
    let (summary, nodes) = (&run.summary, rows::<NodeRow>(run));
    let mut faults = rows::<FaultRow>(run);
    faults.retain(|fault| fault.from_ns < summary.simulated_time_ns);
    let has_crashed = |is_host: bool| {
        let mut crashes = faults.iter().filter(|fault| fault.kind == FaultKind::Crash);
        crashes.any(|crash| (nodes[crash.a as usize].tier == Tier::Host) == is_host)
    };
    let was_hit = summary.drops.crashed_or_cut > 0;
    let has_resent = nodes.iter().any(|node| node.resent_packets > 0);
    let mut troubles = vec![
        ("deadlock reported", summary.watchdog.deadlocks > 0),
        ("storm reported", summary.watchdog.storms > 0),
        ("crash of a host", has_crashed(true)),
        ("crash of a switch", has_crashed(false)),
        ("packets lost to a fault and resent", was_hit && has_resent),
        ("messages failed", summary.messages.failed > 0),
        ("a pause of half the bound", Some(2 * summary.pause.longest_ns) > summary.pause.bound_ns),
    ];
    let has_struck = |kind| faults.iter().any(|fault| fault.kind == kind);
    // `[[random_faults]]` degrades no link, so `sick_links` has a campaign for those kinds.
    let drawn = FaultKind::ALL.iter().filter(|it| !it.degrades_links());
    troubles.extend(drawn.map(|&kind| (kind.name(), has_struck(kind))));
    troubles
}
