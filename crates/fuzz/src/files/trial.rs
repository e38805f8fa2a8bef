//! Puts a scenario through all that `run` does with it, for a moment.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration as WallTime, Instant};

use bytes::Bytes;
use fabric_engine::{Placement, RunControl};
use fabric_measure::Setup;
use fabric_model::Experiment;
use fabric_model::settings::Engine;
use fabric_model::units::Duration;
use fabric_records::Run;
use fabric_scenario::{Error, Loader, Request, Scenario};
use fabric_study::{PreparedRun, Recovery};
use fabric_verdict::Comparison;
use include_dir::{Dir, include_dir};

/// Small files of every kind, which fit together.
pub static SAMPLES: Dir = include_dir!("$CARGO_MANIFEST_DIR/samples");

/// A run is interrupted after this long. Long runs are no fault, so long as they can be stopped.
const PATIENCE: WallTime = WallTime::from_millis(100);
/// A sampled run has several stages, and the last would never be reached in that time.
const PATIENCE_WITH_WINDOWS: WallTime = WallTime::from_secs(2);

pub fn sample(name: &str) -> &'static [u8] {
    SAMPLES.get_file(name).expect("there is such a sample").contents()
}

/// Loads from the samples, one of which may be `replaced`.
pub fn load(request: &Request, replaced: Option<(&str, &[u8])>) -> Option<Scenario> {
    let samples = SAMPLES.files().map(|file| (file.path().into(), file.contents().into()));
    let own = replaced.map(|(name, contents)| (name.into(), Bytes::copy_from_slice(contents)));
    Loader::sealed(samples.chain(own)).load(request).inspect_err(show).ok()
}

pub fn request(scenario: &str) -> Request {
    Request { scenario: Some(scenario.into()), ..Request::default() }
}

/// Quoting the place of a mistake can go wrong too.
fn show(error: &Error) {
    let mut text = String::new();
    miette::NarratableReportHandler::new().render_report(&mut text, error).unwrap();
    assert!(!error.remedy().is_empty(), "there is no remedy for {text}");
    super::narrate(text);
}

/// Builds the first scheme's run, checks that its resolved scenario builds the same, and if it is
/// small, runs it and reports on it.
pub fn exercise(scenario: &Scenario) {
    let (label, seed) = (&scenario.labels()[0], scenario.seed());
    let experiment = scenario.build(label, seed).expect("what loads can be built");

    let resolved = scenario.resolved(label, seed);
    let files = resolved.files.into_iter().chain([("resolved".into(), resolved.toml.into())]);
    let again = Loader::sealed(files.map(|(name, contents)| (PathBuf::from(name), contents)))
        .load(&request("resolved"))
        .and_then(|again| again.build(label, seed));
    assert!(again.expect("a resolved scenario loads") == experiment, "it is another run");

    run_if_small(scenario, |run| {
        let comparison = Comparison::with_setups(&[run], None, &|run| Setup::given(scenario, run));
        report(&comparison.expect("a run's own records can be read"));
    });
}

pub fn run_if_small(scenario: &Scenario, then: impl FnOnce(Run)) {
    let experiment = scenario.build(&scenario.labels()[0], scenario.seed()).unwrap();
    if !is_small(&experiment) {
        return;
    }
    let is_sampled = experiment.fabric.settings.engine == Engine::Sampled;
    let patience = if is_sampled { PATIENCE_WITH_WINDOWS } else { PATIENCE };
    let out = tempfile::tempdir().unwrap();
    match run_for(scenario, &out.path().join("run"), patience) {
        Ok(run) => then(run),
        Err(fabric_study::Error::Refused(reason)) => super::narrate(reason),
        Err(error) => panic!("{error:?}"),
    }
}

pub fn run_for(
    scenario: &Scenario,
    dir: &Path,
    patience: WallTime,
) -> Result<Run, fabric_study::Error> {
    fabric_durable::treat_files_as_scratch();
    let (began, should_stop) = (Instant::now(), &AtomicBool::new(false));
    let on_progress = &|_| should_stop.store(began.elapsed() > patience, Ordering::Relaxed);
    let ready = PreparedRun::new(scenario, &scenario.labels()[0], scenario.seed())?;
    let ready = ready.with(Recovery { interval: Some(Recovery::NEVER), ..Recovery::default() });
    ready.run(dir, &Placement::Threads(1), &RunControl { on_progress, should_stop })
}

pub fn report(it: &Comparison) {
    let texts = [
        fabric_report::table(it),
        fabric_report::answers(it),
        fabric_report::explanations(it),
        it.verdict.text(),
        it.verdict.json(),
    ];
    std::hint::black_box((texts, fabric_report::collectives(it), fabric_report::html(it)));
}

/// Whether it honestly has little to do before its first chance to stop, at 100 µs.
fn is_small(experiment: &Experiment) -> bool {
    const MAX_PACKETS: f64 = 100_000.0;
    let fabric = &experiment.fabric;
    let sizes = &fabric.settings.packet;
    let carried = fabric.topology.cables().map(|it| it.rate.bytes_in(Duration::from_micros(100)));
    let packets = carried.sum::<f64>() / (sizes.payload + sizes.header + sizes.gap).as_f64();
    let offered = experiment.expected_payload() / sizes.payload.as_f64();
    fabric.topology.cables().count() <= 400
        && fabric.topology.node_count() <= 100
        && experiment.planned_messages() <= 20_000
        && fabric.faults.len() <= 1000
        && packets.min(offered * 10.0) <= MAX_PACKETS
}
