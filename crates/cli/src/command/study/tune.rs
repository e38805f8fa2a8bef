//! `fabric-bench tune`.

use fabric_bench::search::{Search, Tuning};
use fabric_bench::{Axis, MetricKey};

use super::{RunnerArgs, ScenarioArgs};
use crate::exit::{Outcome, print_line, print_warnings};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// The most runs in each scheme's search
    #[arg(long, value_name = "RUNS", default_value_t = 96, value_parser = clap::value_parser!(u64).range(2..=100_000))]
    budget: u64,
    /// How many seeds each choice of settings is run on
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// How many further seeds confirm each winner against the defaults
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u64).range(2..=1000))]
    fresh_seeds: u64,
    /// Seek the best figure for one metric, such as read_p99 or storage.read_p99, instead
    /// of meeting the scenario's requirements
    #[arg(long, value_name = "METRIC")]
    objective: Option<MetricKey>,
    /// Search a further key, or other values of one, as in scheme.hpcc.max_stage=0..10
    #[arg(long, value_name = "KEY=VALUES")]
    vary: Vec<Axis>,
    #[command(flatten)]
    pub runner: RunnerArgs,
}

pub fn tune(args: &Args) -> Outcome {
    let scenario = args.what.load()?;
    let tuning = Tuning {
        budget: args.budget,
        fresh_seeds: args.fresh_seeds,
        objective: args.objective.clone(),
        axes: args.vary.clone(),
    };
    let dir = args.runner.dir(scenario.name(), "tune");
    let options = args.runner.options(&args.what, args.seeds);
    let tuned =
        args.runner.search(&dir, options, |options| Search::tuning(&scenario, &tuning, options))?;
    print_warnings(&tuned.warnings);
    let dir = dir.display();
    print_line(format_args!(
        "{}\n\nScenario: {dir}/tuned.toml\nAll runs: {dir}/report.html",
        tuned.text()
    ))
}
