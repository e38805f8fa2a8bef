//! Random combinations of the features of switches and NICs, with faults: latencies, cable lengths,
//! buffer slices, shared headroom, presets, adaptive routing, trimming, entropy values, ACK
//! coalescing, the scope of the CNP interval, and every scheme.
//!
//! `COMBINED_SEEDS=0..5000` tries other seeds, and `CAMPAIGN_THREADS` limits the cores.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_check::Promise;
use fabric_engine::{Placement, RunControl};
use fabric_model::Fabric;
use fabric_model::settings::{PathSelection, SharedHeadroom};
use fabric_records::{Run, Status, Summary};
use fabric_scenario::Scenario;
use fabric_study::{PreparedRun, Recovery};

use crate::campaign::{Troubles, needless_failures, troubles, try_all, try_on_test_dir};
use crate::harness::TestDir;
use crate::random_scenario::combined::{
    write_combined, write_on_rails_with_cbfc, write_with_cbfc, write_with_fast_cnp,
};
use crate::random_scenario::incasts::write_trimmed_incast;
use crate::random_scenario::rails::write_on_rails;
use crate::random_scenario::seeds;
use crate::random_scenario::writes::write_with_storage_writes;

#[test]
fn any_combination_keeps_the_promises_and_its_result_across_placements_and_checkpoints() {
    let seeds = seeds("COMBINED_SEEDS", 0..60);
    let count = seeds.clone().count();
    let seeds_with = try_all(seeds, try_seed);
    let is_varied = seeds_with.values().all(|&seeds| seeds > 0);
    assert!(count < 60 || is_varied, "these scenarios are too tame");
}

#[test]
fn the_combinations_that_once_failed_still_pass() {
    let gap_hidden_by_keepalives = [690, 970, 1740];
    for seed in gap_hidden_by_keepalives {
        assert!(try_seed(seed).is_some(), "seed {seed}");
    }
}

/// `FAST_CNP_SEEDS=0..1000` tries other seeds.
#[test]
fn switches_that_send_cnps_keep_the_promises_and_their_result_across_placements() {
    let try_seed = |seed| try_seed_of("FAST_CNP_SEEDS", seed, write_with_fast_cnp);
    try_all(seeds("FAST_CNP_SEEDS", 0..20), try_seed);
}

/// `CBFC_SEEDS=0..1000` tries other seeds.
#[test]
fn credits_in_place_of_pfc_keep_the_promises_and_their_result_across_placements() {
    try_all(seeds("CBFC_SEEDS", 0..30), |seed| try_seed_of("CBFC_SEEDS", seed, write_with_cbfc));
}

/// `CBFC_RAIL_SEEDS=0..1000` tries other seeds.
#[test]
fn credits_and_the_cnps_of_switches_keep_the_promises_on_rails_and_planes() {
    let try_seed = |seed| try_seed_of("CBFC_RAIL_SEEDS", seed, write_on_rails_with_cbfc);
    try_all(seeds("CBFC_RAIL_SEEDS", 0..12), try_seed);
}

/// `WRITE_SEEDS=0..1000` tries other seeds.
#[test]
fn writes_and_checkpoints_keep_the_promises_and_their_result_across_placements() {
    let try_seed = |seed| try_seed_of("WRITE_SEEDS", seed, write_with_storage_writes);
    try_all(seeds("WRITE_SEEDS", 0..20), try_seed);
}

/// `RAIL_SEEDS=0..1000` tries other seeds.
#[test]
fn rails_and_planes_keep_the_promises_and_their_result_across_placements() {
    try_all(seeds("RAIL_SEEDS", 0..20), |seed| try_seed_of("RAIL_SEEDS", seed, write_on_rails));
}

/// `INCAST_SEEDS=0..1000` tries other seeds.
#[test]
fn trimmed_incasts_deliver_every_message_however_the_headers_are_served() {
    let try_seed = |seed| try_seed_of("INCAST_SEEDS", seed, write_trimmed_incast);
    try_all(seeds("INCAST_SEEDS", 0..42), try_seed);
}

fn try_seed(seed: u64) -> Option<Troubles> {
    try_seed_of("COMBINED_SEEDS", seed, write_combined)
}

fn try_seed_of(
    variable: &str,
    seed: u64,
    write_scenario: fn(&TestDir, u64) -> (Scenario, &'static str),
) -> Option<Troubles> {
    try_on_test_dir(variable, seed, |test_dir| {
        let (scenario, scheme) = write_scenario(test_dir, seed);
        let trial = Trial { test_dir, scenario: &scenario, scheme };
        trial.run_for("calm", u64::MAX, &Placement::Threads(1));
        let met = trial.check_promises()?;
        trial.check_interrupted_run();
        // Processes are slow to start and to synchronise, so only some seeds try them.
        if seed.is_multiple_of(10) {
            trial.check_processes();
        }
        Ok(met)
    })
}

struct Trial<'a> {
    test_dir: &'a TestDir,
    scenario: &'a Scenario,
    scheme: &'a str,
}

impl Trial<'_> {
    /// Starts or resumes the run in the folder `out`, and interrupts it after this many `barriers`.
    fn run_for(&self, out: &str, barriers: u64, placement: &Placement) -> Summary {
        let (passed, should_stop) = (Cell::new(0), AtomicBool::new(false));
        let count = |_| {
            should_stop.store(passed.get() >= barriers, Ordering::Relaxed);
            passed.set(passed.get() + 1);
        };
        let control = RunControl { on_progress: &count, should_stop: &should_stop };
        let seed = self.scenario.seed();
        let run = PreparedRun::new(self.scenario, self.scheme, seed).unwrap();
        let run = run.with(Recovery { may_resume: true, ..Recovery::default() });
        let dir = self.test_dir.run_folder(out, self.scheme, seed).path("");
        run.run(&dir, placement, &control).unwrap().summary
    }

    /// Checks that the calm run kept its promises, delivered all that it could, and can be explained.
    fn check_promises(&self) -> Result<Troubles, String> {
        let experiment = self.scenario.build(self.scheme, self.scenario.seed()).unwrap();
        let folder = self.test_dir.run_folder("calm", self.scheme, self.scenario.seed());
        let run = Run::open(&folder.path("")).unwrap();
        let report = fabric_check::check(&run).unwrap();

        // A headroom pool that is smaller than "auto" may run out. That must be reported as a broken
        // promise, and it excuses nothing else.
        let pool = experiment.fabric.settings.switch.shared_headroom;
        let has_overflowed =
            pool.is_some_and(|it| it != SharedHeadroom::Auto) && run.summary.drops.overflow > 0;
        let is_as_expected = report.findings.iter().all(|finding| {
            let must_break = has_overflowed && finding.promise == Promise::NoDrops;
            finding.violations.is_empty() != must_break
        });
        if !is_as_expected || run.summary.status != Status::Finished {
            return Err(format!("{report}\n{}", run.summary.diagnosis.join("\n")));
        }
        if let all @ [first, ..] = &needless_failures(self.test_dir, &experiment, &run)[..] {
            return Err(format!("{} messages failed needlessly: {first:?}", all.len()));
        }
        self.test_dir.call(&format!("explain {}", folder.dir)).exits(0);
        Ok([troubles(&run), features(&experiment.fabric, &run.summary)].concat())
    }

    /// Checks a run that is interrupted again and again, and changes its number of threads. Most
    /// of the load is in the first milliseconds, and the long waits after them run on one thread,
    /// because threads that have little to do spend their time synchronising.
    fn check_interrupted_run(&self) {
        let mut barriers = 0;
        let mut placement = Placement::ScriptedThreadCounts(vec![3, 2, 1]);
        while self.run_for("interrupted", barriers, &placement).can_resume() {
            barriers = 3 * barriers + 1;
            if barriers > 20 {
                placement = Placement::Threads(1);
            }
        }
        self.assert_same_results("interrupted", "calm");
    }

    /// Checks a run on three processes. They meet for every time window, and a node that pauses for
    /// ever fills very many of those, so senders give up sooner here.
    fn check_processes(&self) {
        let run = |out: &str, placement: &str| {
            let flags = format!("--set nic.give_up_after=5ms --out {out} {placement}");
            self.test_dir.call(&format!("run scenario.toml {flags}")).exits(0);
        };
        run("thread", "--threads 1");
        run("processes", "--processes 3");
        self.assert_same_results("processes", "thread");
    }

    fn assert_same_results(&self, out: &str, other: &str) {
        let folder = |out| self.test_dir.run_folder(out, self.scheme, self.scenario.seed());
        folder(out).assert_same_result_as(&folder(other));
    }
}

/// Returns which features a run has used under stress.
fn features(fabric: &Fabric, summary: &Summary) -> Troubles {
    let settings = &fabric.settings;
    let has_paused = summary.pause.frames > 0;
    let was_hit = summary.drops.crashed_or_cut > 0;
    vec![
        ("packets trimmed", summary.trimmed_packets > 0),
        ("pauses in a sliced buffer", has_paused && settings.switch.slices > 1),
        ("pauses with shared headroom", has_paused && settings.switch.shared_headroom.is_some()),
        ("a fault under adaptive routing", was_hit && settings.routing.balance.is_adaptive()),
        ("a fault under REPS", was_hit && settings.nic.path_selection == PathSelection::Reps),
        ("a fault with coalesced ACKs", was_hit && fabric.ack_interval > 1),
        ("a fault under rccc", was_hit && fabric.scheme.name() == "rccc"),
    ]
}
