//! `fabric-bench advise`.

use fabric_bench::Axis;
use fabric_bench::search::{Advised, Advising, Search, advice};

use super::{RunnerArgs, ScenarioArgs};
use crate::exit::{Outcome, print_line, print_warnings};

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
    /// makes a requirement impossible
    #[arg(long, value_name = "RUNS", default_value_t = Advising::BUDGET, value_parser = clap::value_parser!(u64).range(0..=100_000))]
    budget: u64,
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

pub fn advise(args: &Args) -> Outcome {
    let scenario = args.what.load()?;
    let advising = Advising {
        budget: args.budget,
        fresh_seeds: args.fresh_seeds,
        vary: args.vary.clone(),
        pins: args.pins.clone(),
    };
    let dir = args.runner.dir(scenario.name(), "advise");
    let options = args.runner.options(&args.what, args.seeds);
    let Advised { advice, warnings, .. } =
        args.runner.search(&dir, options, |it| Search::advice(&scenario, &advising, it))?;
    print_warnings(&warnings);
    if args.json {
        return print_line(format_args!("{}", advice.json().trim_end()));
    }
    let dir = dir.display();
    let next = match advice.outcome {
        advice::Outcome::Meets => {
            format!("\nNext: fabric-bench config export {dir}/advised.toml --out {dir}/config")
        }
        advice::Outcome::NotFound if advice.best.as_ref().is_some_and(|it| it.result.passes) => {
            let seed = advice.first_unused_seed;
            format!(
                "\nNext, to confirm it: fabric-bench run {dir}/advised.toml --seed {seed} --seeds 20"
            )
        }
        advice::Outcome::NotFound if advice.best.is_none() => String::new(),
        advice::Outcome::NotFound => {
            format!("\nNext, to see why it fails: fabric-bench run {dir}/advised.toml")
        }
        advice::Outcome::Impossible => String::new(),
    };
    print_line(format_args!(
        "{}\n\nScenario: {dir}/advised.toml\nReport: {dir}/report.html{next}",
        advice.text()
    ))
}
