//! `fabric-bench buffer`.

use fabric_model::units::Bytes;
use fabric_study::Planner;
use fabric_study::buffer::Sizing;

use super::{RunnerArgs, ScenarioArgs, load};
use crate::exit::{Outcome, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// The smallest buffer to try
    #[arg(long, value_name = "SIZE", default_value = "100kB")]
    from: Bytes,
    /// The largest (default: four times the scenario's)
    #[arg(long, value_name = "SIZE")]
    to: Option<Bytes>,
    /// On how many seeds a size must pass
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// On how many further seeds the size that is found is checked
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=1000))]
    fresh_seeds: u64,
    /// Shrink and grow switch.queue_limit and switch.pause_threshold with the buffer
    #[arg(long)]
    scale_limits: bool,
    #[command(flatten)]
    runner: RunnerArgs,
}

pub fn buffer(args: &Args) -> Outcome {
    let planner = Planner::new(args.what.request());
    let scenario = load(&planner)?;
    let seeds = args.what.seeds(args.seeds);
    let sizing = Sizing {
        least: args.from,
        most: args.to,
        seeds,
        fresh_seeds: args.fresh_seeds,
        scales_limits: args.scale_limits,
    };
    let mut sizer = sizing.plan(&planner, &scenario)?;
    let ((), dir) = args.runner.search(scenario.name(), "buffer", |bench| sizer.run(bench))?;
    sizer.write(&dir)?;
    print_line(format_args!("{}\n\nAll runs: {}/report.html", sizer.text(), dir.display()))
}
