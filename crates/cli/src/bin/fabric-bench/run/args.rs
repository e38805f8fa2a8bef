//! The flags of `run`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use fabric_study::Recovery;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub what: crate::study::ScenarioArgs,
    /// How many seeds to run each scheme on
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    pub seeds: u64,
    /// Where to put the results (default: a new folder in results/)
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// The most threads to use, over all runs (default: every core)
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Put the nodes in separate processes, joined by sockets, and do one run at a time; with
    /// --cluster, split each run over this many workers
    #[arg(long, value_name = "N|per-node")]
    pub processes: Option<Processes>,
    /// Have this cluster do the runs and save them, and fetch the results (default:
    /// $FABRIC_BENCH_CLUSTER)
    #[arg(long, value_name = "CLUSTER.toml", conflicts_with = "resume")]
    pub cluster: Option<PathBuf>,
    #[command(flatten)]
    pub recovery: ResumeArgs,
}

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// Go on with runs that were cut short: repeat their command, or give only their folder
    #[arg(long)]
    pub resume: bool,
    /// The wall time between checkpoints, such as 30s, or never (default: 10 s, or more if they are slow)
    #[arg(long, value_name = "TIME", value_parser = parse_interval)]
    pub checkpoint_every: Option<Duration>,
}

impl ResumeArgs {
    pub fn recovery(&self) -> Recovery<'static> {
        Recovery { store: None, interval: self.checkpoint_every, may_resume: self.resume }
    }
}

fn parse_interval(text: &str) -> Result<Duration, humantime::DurationError> {
    if text == "never" { Ok(Recovery::NEVER) } else { humantime::parse_duration(text) }
}

/// How many processes hold the nodes. `None` is one for each.
#[derive(Clone, Copy)]
pub struct Processes(pub Option<NonZeroUsize>);

impl FromStr for Processes {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "per-node" {
            return Ok(Self(None));
        }
        text.parse().map(|count| Self(Some(count))).map_err(|_| "give a number from 1, or per-node")
    }
}
