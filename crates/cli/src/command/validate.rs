//! `fabric-bench validate`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_model::units::Bytes;
use fabric_validation::{Error, Plan, fluid, hardware, render, simai, uet_htsim};

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};
use crate::progress::Bars;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    suite: Option<Suite>,
    /// A case with results of HPCC's ns-3, or a folder of them, such as validation/; see its README
    #[arg(required = true)]
    folder: Option<PathBuf>,
    /// Only these schemes (default: all that have results there)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    schemes: Vec<String>,
    /// Change one of the profile's settings, to see what it is worth
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Also write the tables to this Markdown file, with plots in a folder beside it
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Suite {
    /// Simulate published measurements of real switches and NICs, and print our figures beside them
    Hardware(HardwareArgs),
    /// Run cases that were measured with Ultra Ethernet's simulator, and compare completion times
    UetHtsim(UetHtsimArgs),
    /// Run collectives that were measured with SimAI, and compare their messages and times
    Simai(SimaiArgs),
    /// Run drawn scenarios under the fluid and sampled engines, and compare them with packet runs
    Fluid(FluidArgs),
    /// Compare those engines with stored packet runs of halls, and make the packet runs that are missing
    Corpus(CorpusArgs),
    /// Measure the errors of those engines, and print the table that gives their intervals a width
    Intervals(IntervalsArgs),
    /// Print the table of the settings, loads, faults and fabrics on which those errors are measured
    Inputs(InputsArgs),
}

#[derive(clap::Args)]
struct InputsArgs {
    /// A folder of halls, such as validation/halls/first
    folder: PathBuf,
    /// How many small scenarios to draw besides
    #[arg(long, value_name = "N", default_value_t = 2000)]
    scenarios: u32,
}

#[derive(clap::Args)]
struct IntervalsArgs {
    /// A folder of halls with their exact-runs.csv, such as validation/halls/first
    folder: PathBuf,
    /// How many small scenarios to draw besides
    #[arg(long, value_name = "N", default_value_t = 2000)]
    scenarios: u32,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Keep every estimate beside its packet runs in this folder, and reuse the files that are there
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
    /// Measure the errors of runs with full coverage instead, which have a table of their own
    #[arg(long)]
    full_coverage: bool,
}

#[derive(clap::Args)]
struct CorpusArgs {
    /// A folder of scenarios with their exact-runs.csv, such as validation/halls/first
    folder: PathBuf,
    /// First draw the Nth set of halls into the folder. Files that exist are kept
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    draw: Option<u32>,
    /// Make the missing packet runs, and no estimates
    #[arg(long, conflicts_with_all = ["estimates", "json"])]
    exact_only: bool,
    /// Keep the estimates in this CSV file, and reuse those that the same build left there
    #[arg(long, value_name = "FILE")]
    estimates: Option<PathBuf>,
    /// The share of the traffic that gets packets in the sampled runs
    #[arg(long, value_name = "SHARE", default_value = "10%")]
    coverage: fabric_model::settings::Coverage,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print JSON, with each scenario's file, instead of tables
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct FluidArgs {
    /// How many scenarios to draw
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    scenarios: u32,
    /// How many cut-down halls to draw besides, up to one for each scenario. Each takes ten times as long
    #[arg(long, value_name = "N", default_value_t = 8)]
    halls: usize,
    /// The number of the first scenario
    #[arg(long, default_value_t = 7001, value_parser = clap::value_parser!(u32).range(1..))]
    seed: u32,
    /// How many packet runs each scenario has, each with 1 ns more in its switches
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=100))]
    packet_runs: u64,
    /// The share of the traffic that gets packets in the sampled runs
    #[arg(long, value_name = "SHARE", default_value = "10%")]
    coverage: fabric_model::settings::Coverage,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print JSON, with each scenario's file, instead of tables
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct SimaiArgs {
    #[command(flatten)]
    common: PeerArgs,
    /// Only collectives of these sizes, such as 1MiB,16MiB (default: all)
    #[arg(long = "size", value_name = "A,B", value_delimiter = ',')]
    sizes: Vec<Bytes>,
}

#[derive(clap::Args)]
struct UetHtsimArgs {
    #[command(flatten)]
    common: PeerArgs,
    /// Which of that simulator's modes to compare: trim, deep, pfc or pfc-ecmp
    #[arg(long = "mode", value_name = "A,B", value_delimiter = ',', default_value = "trim,pfc")]
    modes: Vec<String>,
    /// Only these of that simulator's schemes (default: all that we can compare)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    schemes: Vec<String>,
}

// What the comparisons with uet-htsim and with SimAI both take.
#[derive(clap::Args)]
struct PeerArgs {
    /// A case, or a folder of them (default: those that come with the program)
    folder: Option<PathBuf>,
    /// Only these cases (default: all)
    #[arg(long = "case", value_name = "A,B", value_delimiter = ',')]
    cases: Vec<String>,
    /// Change a setting in every run, to see what it is worth
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print the tables in Markdown
    #[arg(long)]
    markdown: bool,
}

#[derive(clap::Args)]
struct HardwareArgs {
    /// Only the cases with these numbers (default: all)
    #[arg(long = "case", value_name = "N,N", value_delimiter = ',')]
    cases: Vec<u32>,
    /// Start from this profile, such as ideal, instead of the defaults
    #[arg(long, value_name = "NAME")]
    profile: Option<String>,
    /// Change a setting in every case, to see what it is worth
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn threads(&self) -> Option<NonZeroUsize> {
        match &self.suite {
            Some(Suite::Hardware(args)) => args.threads,
            Some(Suite::UetHtsim(args)) => args.common.threads,
            Some(Suite::Simai(args)) => args.common.threads,
            Some(Suite::Fluid(args)) => args.threads,
            Some(Suite::Corpus(args)) => args.threads,
            Some(Suite::Intervals(args)) => args.threads,
            Some(Suite::Inputs(_)) => None,
            None => self.threads,
        }
    }
}

pub fn validate(args: Args) -> Outcome {
    match args.suite {
        Some(Suite::Hardware(args)) => against_hardware(args),
        Some(Suite::UetHtsim(args)) => against_uet_htsim(args),
        Some(Suite::Simai(args)) => against_simai(args),
        Some(Suite::Fluid(args)) => against_packets(args),
        Some(Suite::Corpus(args)) => against_corpus(args),
        Some(Suite::Intervals(args)) => measure_intervals(args),
        Some(Suite::Inputs(InputsArgs { folder, scenarios })) => {
            let corpus = fluid::corpus::Corpus::open(&folder)?;
            print_line(fluid::inputs::table(&corpus, small_scenarios(scenarios))?.trim_end())
        }
        None => against_hpcc_ns3(args),
    }
}

fn against_packets(args: FluidArgs) -> Outcome {
    let FluidArgs { scenarios, halls, seed, packet_runs, coverage, threads, json } = args;
    let numbers = u64::from(seed)..u64::from(seed) + u64::from(scenarios);
    let threads = threads.map_or(0, NonZeroUsize::get);
    let plan = fluid::Plan {
        varied: numbers.clone(),
        numbers,
        halls,
        packet_runs,
        coverage: coverage.to_string(),
        threads,
    };
    let bar = Bars::default().add("validating".to_owned());
    let cases = fluid::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    print_line(if json { fluid::render::json(&cases) } else { fluid::render::text(&cases) })?;
    Ok(exit_of(&cases))
}

fn against_corpus(args: CorpusArgs) -> Outcome {
    let CorpusArgs { folder, draw, exact_only, estimates, coverage, threads, json } = args;
    if let Some(set) = draw {
        fluid::corpus::draw(&folder, set.into())?;
    }
    let corpus = fluid::corpus::Corpus::open(&folder)?;
    let commit = option_env!("FABRIC_COMMIT").unwrap_or("unknown");
    let threads = threads.map_or(0, NonZeroUsize::get);
    let bar = Bars::default().add("packet runs".to_owned());
    corpus.complete(&fluid::corpus::Work { commit, threads, on_progress: &|it| bar.set(it) })?;
    drop(bar);
    if exact_only {
        return Ok(Exit::Done);
    }
    for refused in corpus.refused() {
        eprint_line(format_args!("warning: left out {refused}"));
    }
    let bar = Bars::default().add("estimates".to_owned());
    let work = fluid::corpus::Work { commit, threads, on_progress: &|it| bar.set(it) };
    let cases = corpus.compare(&coverage.to_string(), estimates.as_deref(), &work)?;
    drop(bar);
    let render = if json { fluid::render::json } else { fluid::render::text_of_corpus };
    print_line(render(&cases))?;
    Ok(exit_of(&cases))
}

fn measure_intervals(args: IntervalsArgs) -> Outcome {
    let IntervalsArgs { folder, scenarios, threads, keep, full_coverage } = args;
    const COVERAGE: &str = "10%";
    let threads = threads.map_or(0, NonZeroUsize::get);
    let prefix = if full_coverage { "full-coverage-" } else { "" };
    let file = |name| keep.as_ref().map(|folder| folder.join(format!("{prefix}{name}")));
    let halls = fluid::widths::kept(file("halls.json").as_deref(), || {
        let bar = Bars::default().add("halls".to_owned());
        let work = fluid::corpus::Work { commit: "", threads, on_progress: &|it| bar.set(it) };
        let corpus = fluid::corpus::Corpus::open(&folder)?;
        if full_coverage {
            return corpus.observe_full_coverage(&work);
        }
        let cases = corpus.compare(COVERAGE, None, &work)?;
        Ok(cases.into_iter().flat_map(|it| it.observations).collect())
    })?;
    let small = fluid::widths::kept(file("small.json").as_deref(), || {
        let bar = Bars::default().add("small scenarios".to_owned());
        let (numbers, on_progress) = (small_scenarios(scenarios), &|it| bar.set(it));
        match full_coverage {
            true => fluid::full_coverage::observe_small(numbers, threads, on_progress),
            false => fluid::observe_mixed(numbers, COVERAGE, threads, on_progress),
        }
    })?;
    let table = if full_coverage { fluid::full_coverage::table } else { fluid::widths::table };
    print_line(table(&halls, &small).trim_end())
}

/// Returns the numbers of the small scenarios on which the widths are measured.
fn small_scenarios(count: u32) -> std::ops::Range<u64> {
    1001..1001 + u64::from(count)
}

fn exit_of(cases: &[fluid::Case]) -> Exit {
    let mut figures = cases.iter().flat_map(|case| &case.figures);
    if figures.any(fluid::Comparison::is_contradicted)
        || cases.iter().any(|it| !it.breaches.is_empty())
    {
        Exit::Failed
    } else {
        Exit::Done
    }
}

fn against_hardware(args: HardwareArgs) -> Outcome {
    let HardwareArgs { cases, profile, sets, threads, json } = args;
    let threads = threads.map_or(0, NonZeroUsize::get);
    let plan = hardware::Plan { cases, profile, sets, threads };
    let bar = Bars::default().add("validating".to_owned());
    let results = hardware::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    let render = if json { hardware::render::json } else { hardware::render::text };
    print_line(render(&results))?;
    let has_missed = results.iter().any(hardware::CaseResult::is_missed_gate);
    Ok(if has_missed { Exit::Failed } else { Exit::Done })
}

fn against_uet_htsim(args: UetHtsimArgs) -> Outcome {
    let UetHtsimArgs { common, modes, schemes } = args;
    let PeerArgs { folder, cases, sets, threads, markdown } = common;
    let threads = threads.map_or(0, NonZeroUsize::get);
    let plan = uet_htsim::Plan { folder, cases, modes, schemes, sets, threads };
    let bar = Bars::default().add("validating".to_owned());
    let comparisons = uet_htsim::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    let render = if markdown { uet_htsim::render::markdown } else { uet_htsim::render::text };
    print_line(render(&comparisons))?;
    let has_missed = comparisons.iter().any(uet_htsim::Comparison::is_missed_gate);
    Ok(if has_missed { Exit::Failed } else { Exit::Done })
}

fn against_simai(SimaiArgs { common, sizes }: SimaiArgs) -> Outcome {
    let PeerArgs { folder, cases, sets, threads, markdown } = common;
    let threads = threads.map_or(0, NonZeroUsize::get);
    let plan = simai::Plan { folder, cases, sizes, sets, threads };
    let bar = Bars::default().add("validating".to_owned());
    let comparisons = simai::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    let render = if markdown { simai::render::markdown } else { simai::render::text };
    print_line(render(&comparisons))?;
    let has_missed = comparisons.iter().any(simai::Comparison::is_missed_gate);
    Ok(if has_missed { Exit::Failed } else { Exit::Done })
}

fn against_hpcc_ns3(args: Args) -> Outcome {
    let Args { suite: _, folder, schemes, sets, threads, page } = args;
    let folder = folder.expect("the folder is required where no subcommand is given");
    let plan = Plan { folder, schemes, sets, threads: threads.map_or(0, NonZeroUsize::get) };
    let bar = Bars::default().add("validating".to_owned());
    let agreements = fabric_validation::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    print_line(render::table(&agreements))?;
    if let Some(page) = page {
        render::write_page(&agreements, &page)?;
    }
    let agrees = agreements.iter().all(|agreement| agreement.misses().next().is_none());
    Ok(if agrees { Exit::Done } else { Exit::Failed })
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Scenario(error) => error.into(),
            Error::Study(error) => error.into(),
            Error::Engine(_) => Self::incomplete(error),
            Error::Reference(_) => Self::bad_input(error),
            Error::Records(error) => Self::bad_input_or_full_disk(&error, error.failed_write()),
            Error::Output(error) => error.into(),
            Error::Write(path, error) => Self::cannot_write(&path, &error),
        }
    }
}
