//! `fabric-bench buffer`.

use fabric_bench::search::{Bytes, Search, Sizing};

use super::{RunnerArgs, ScenarioArgs};
use crate::exit::{Outcome, print_line, print_warnings};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    what: ScenarioArgs,
    /// The smallest buffer to try
    #[arg(long, value_name = "SIZE", default_value = "100kB")]
    from: Bytes,
    /// The largest (default: all that the scenario's chip has, or else four times its buffer)
    #[arg(long, value_name = "SIZE")]
    to: Option<Bytes>,
    /// On how many seeds a size must pass
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// On how many further seeds the size that is found is checked
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=1000))]
    fresh_seeds: u64,
    /// Shrink and grow switch.queue_limit and switch.xoff with the buffer
    // Off by default, so that only the buffer changes. Use it if those limits would be set as
    // shares of whatever buffer is bought. No gain was measured, and no journal entry covers it;
    // see docs/tuning.md.
    #[arg(long)]
    scale_limits: bool,
    #[command(flatten)]
    pub runner: RunnerArgs,
}

pub fn buffer(args: &Args) -> Outcome {
    let scenario = args.what.load()?;
    let sizing = Sizing {
        smallest: args.from,
        largest: args.to,
        fresh_seeds: args.fresh_seeds,
        scales_limits: args.scale_limits,
    };
    let dir = args.runner.dir(scenario.name(), "buffer");
    let options = args.runner.options(&args.what, args.seeds);
    let sizes = args
        .runner
        .search(&dir, options, |options| Search::buffer_sizing(&scenario, &sizing, options))?;
    print_warnings(&sizes.warnings);
    print_line(format_args!("{}\n\nAll runs: {}/report.html", sizes.text(), dir.display()))
}
