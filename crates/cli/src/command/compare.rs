//! `fabric-bench compare`: what a change has done.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use fabric_bench::{Operand, Scenario, SeedCount};

use crate::command::cluster::choice;
use crate::exit::{Failure, Outcome, print_line};
use crate::folders::fresh_folder;
use crate::progress::ProgressDisplay;
use crate::signals::Interrupts;
use crate::study::ScenarioArgs;

#[derive(clap::Args)]
pub struct Args {
    /// A folder that `run` wrote, the folder of one scheme or run in it, or a scenario to run
    before: PathBuf,
    /// The same for the other side
    after: PathBuf,
    /// Where to put the page, and the runs of scenarios (default: a new folder in results/)
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print only JSON. Two results then get a page only with --out
    #[arg(long)]
    json: bool,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    #[command(flatten, next_help_heading = "For scenarios")]
    of_scenarios: ScenarioFlags,
}

#[derive(clap::Args, Default, PartialEq)]
struct ScenarioFlags {
    /// The schemes to run (default: those of the other side, or those that both scenarios have)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    schemes: Vec<String>,
    /// The first seed (default: that of the other side, or else the first scenario's)
    #[arg(long)]
    seed: Option<NonZeroU64>,
    /// How many seeds to run (default: as many as the other side has, or else the scenarios', or 5)
    #[arg(long, value_name = "N")]
    seeds: Option<NonZeroU64>,
    /// How to simulate (default: the scenario's, or packet)
    #[arg(long, value_parser = ["packet", "fluid", "sampled"])]
    engine: Option<String>,
    /// Change one setting in each scenario, as in switch.buffer=16MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// Have this cluster do the runs (default: $FABRIC_BENCH_CLUSTER)
    #[arg(long, value_name = "CLUSTER.toml")]
    cluster: Option<PathBuf>,
    /// Go on with the runs in --out that were cut short, and keep those that have ended
    #[arg(long, requires = "out", conflicts_with = "cluster")]
    resume: bool,
}

impl ScenarioFlags {
    fn applied_to(&self, scenario: &Path) -> ScenarioArgs {
        ScenarioArgs {
            scenario: Some(scenario.to_owned()),
            schemes: self.schemes.clone(),
            seed: self.seed,
            engine: self.engine.clone(),
            sets: self.sets.clone(),
            ..ScenarioArgs::default()
        }
    }

    /// Loads the scenario at `path`, unless that is a folder.
    fn load(&self, path: &Path) -> Result<Option<Scenario>, Failure> {
        let is_shipped = path.to_str().is_some_and(|it| Scenario::shipped_names().contains(&it));
        if !is_shipped && matches!(path.try_exists(), Ok(false)) {
            let remedy =
                "give a folder that `run` wrote, a scenario file or the name of a shipped scenario";
            return Err(Failure::bad_input(format!("there is no {}; {remedy}", path.display())));
        }
        (!path.is_dir()).then(|| self.applied_to(path).load()).transpose()
    }
}

pub fn compare(args: &Args) -> Outcome {
    let flags = &args.of_scenarios;
    let scenarios = [flags.load(&args.before)?, flags.load(&args.after)?];
    let has_runs = scenarios.iter().any(Option::is_some);
    if !has_runs && *flags != ScenarioFlags::default() {
        return Err(Failure::bad_input(
            "both sides are results, so the flags for scenarios have nothing to change; to compare one \
             scheme or one seed, name its folder",
        ));
    }
    let cluster =
        (has_runs && !flags.resume).then(|| choice::chosen(flags.cluster.as_deref())).flatten();
    let seeds = flags.seeds.map(|it| SeedCount::Fixed(it.get()));
    let mut options =
        flags.applied_to(&args.before).options(seeds, args.threads, cluster.as_deref());
    let display =
        if cluster.is_some() { ProgressDisplay::one_bar() } else { ProgressDisplay::bar_per_run() };
    let interrupts = Interrupts::default();
    options = options
        .resume(flags.resume)
        .on_progress(display.callback())
        .cancellation(interrupts.token());
    let fresh = (args.out.is_none() && (has_runs || !args.json))
        .then(|| fresh_folder("compare"))
        .transpose()?;
    if let Some(out) = args.out.as_ref().or(fresh.as_ref()) {
        options = options.out(out);
    }
    if has_runs {
        interrupts.install()?;
    }
    let [before, after] = [(&scenarios[0], &args.before), (&scenarios[1], &args.after)]
        .map(|(scenario, path)| scenario.as_ref().map_or(Operand::Folder(path), Operand::Scenario));
    let compared = fabric_bench::compare(before, after, &options);
    drop(display);
    // Only a folder that is still empty can be removed like this.
    let compared = compared.inspect_err(|_| _ = fresh.map(std::fs::remove_dir))?;
    match compared.page() {
        Some(page) if !args.json => {
            print_line(format_args!("{compared}\n\nPage: {}", page.display()))
        }
        _ => print_line(compared.differences().json().trim_end()),
    }
}
