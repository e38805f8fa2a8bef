//! `fabric-bench advise`.

use std::sync::{Arc, Mutex};

use fabric_bench::search::advice::{self, Advice};
use fabric_bench::search::{Advised, Advising, Search};
use fabric_bench::{Axis, Progress};

use super::{RunnerArgs, ScenarioArgs};
use crate::exit::{Outcome, print_line, print_warnings};
use crate::run::quoted;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// List the values that a key may take, as in topology.spines=4,8. Hardware is searched only if
    /// it is listed. A single value pins the key
    #[arg(long, value_name = "KEY=VALUES")]
    vary: Vec<Axis>,
    /// Leave these keys or tables as they are, as in nic.qps,routing,placement. Keys that are given
    /// with --set are left so too
    #[arg(long = "pin", value_name = "KEY", value_delimiter = ',')]
    pins: Vec<String>,
    /// The most runs, those that confirm the answer included. With 0 it only checks whether a bound
    /// makes a requirement impossible (default: 400, or 2000 with --survive)
    #[arg(long, value_name = "RUNS", value_parser = clap::value_parser!(u64).range(0..=100_000))]
    budget: Option<u64>,
    /// A failure with which the answer must pass too, at the worst place and time that is found
    // Off by default; see `Advising::survive_link`.
    #[arg(long, value_name = "FAILURE")]
    survive: Option<Survivable>,
    /// On how many seeds a candidate must pass before it is confirmed on others
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// On how many further seeds the answer must pass (default: 5 for long runs, and up to 20 for
    /// short ones)
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(2..=1000))]
    fresh_seeds: Option<u64>,
    /// Print advice.json instead of the text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub runner: RunnerArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Survivable {
    /// One link between two switches
    Link,
}

/// The last advice that the search reported while it was under way.
#[derive(Clone, Default)]
struct Interim(Arc<Mutex<Option<Advice>>>);

impl Interim {
    /// Keeps the advice of a report of `progress`. Returns its text if it has just been confirmed.
    fn update(&self, progress: &Progress<'_>) -> Option<String> {
        let (advice, mut kept) = (progress.search?.advice, self.0.lock().ok()?);
        let state = |it: &Advice| (it.total_runs(), it.outcome);
        if kept.as_ref().map(state) == Some(state(advice)) {
            return None;
        }
        *kept = Some(advice.clone());
        (advice.outcome == advice::Outcome::Meets).then(|| advice.opening_text() + "\n")
    }

    fn take(&self) -> Option<Advice> {
        self.0.lock().ok()?.take()
    }
}

pub fn advise(args: &Args) -> Outcome {
    let scenario = args.what.load()?;
    let usual_budget =
        if args.survive.is_some() { Advising::BUDGET_TO_SURVIVE } else { Advising::BUDGET };
    let advising = Advising {
        budget: args.budget.unwrap_or(usual_budget),
        survive_link: args.survive.is_some(),
        fresh_seeds: args.fresh_seeds,
        vary: args.vary.clone(),
        pins: args.pins.clone(),
    };
    let dir = args.runner.dir(scenario.name(), "advise");
    let options = args.runner.options(&args.what, args.seeds);
    let (interim, is_text) = (Interim::default(), !args.json);
    let early_text = {
        let interim = interim.clone();
        move |progress: &Progress<'_>| interim.update(progress).filter(|_| is_text)
    };
    let plan = |options: &_| Search::advice(&scenario, &advising, options);
    let advised = args.runner.search_printing(&dir, options, plan, early_text);
    if advised.is_err()
        && let Some(so_far) = interim.take().filter(|it| is_text && it.best.is_some())
        && so_far.outcome != advice::Outcome::Meets
    {
        print_line(format_args!("{}", so_far.opening_text()))?;
    }
    let Advised { advice, warnings, .. } = advised?;
    print_warnings(&warnings);
    if args.json {
        return print_line(format_args!("{}", advice.json().trim_end()));
    }
    let [advised, config] =
        ["advised.toml", "config"].map(|name| quoted(&dir.join(name).to_string_lossy()));
    let dir = dir.display();
    let next = match advice.outcome {
        advice::Outcome::Meets => {
            format!("\nNext: fabric-bench config export {advised} --out {config}")
        }
        advice::Outcome::NotFound if advice.best.as_ref().is_some_and(|it| it.result.passes) => {
            let seed = advice.first_unused_seed;
            format!("\nNext, to confirm it: fabric-bench run {advised} --seed {seed} --seeds 20")
        }
        advice::Outcome::NotFound => {
            match advice.best.as_ref().and_then(|it| it.failing_run.as_ref()) {
                Some(advice::FailingRun { seed, sets }) => {
                    let sets =
                        String::from_iter(sets.iter().map(|set| format!(" --set {}", quoted(set))));
                    format!(
                        "\nNext, to see why it fails: fabric-bench run {advised} --seed {seed}{sets}"
                    )
                }
                None => String::new(),
            }
        }
        advice::Outcome::Impossible => String::new(),
    };
    let has_printed_answer = interim.take().is_some_and(|it| it.outcome == advice::Outcome::Meets);
    let text = if has_printed_answer { advice.closing_text() } else { advice.text() };
    print_line(format_args!(
        "{text}\n\nScenario: {dir}/advised.toml\nReport: {dir}/report.html{next}"
    ))
}
