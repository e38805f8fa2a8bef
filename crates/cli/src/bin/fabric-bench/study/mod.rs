//! What the commands that make many runs share: what to run, where, and a line of progress.

pub mod buffer;
pub mod sweep;
pub mod tune;

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use fabric_scenario::{Request, Scenario};
use fabric_study::{BatchControl, LocalRunner, Planner, Retention, Runner, SearchRuns, Seeds};
use serde::{Deserialize, Serialize};

use crate::cluster::choice::choose_for_runs;
use crate::cores::cores;
use crate::exit::{Failure, eprint_line};
use crate::folders::folder_name;
use crate::progress::BatchBar;
use crate::signals::stop_on_signals;

/// What to run.
#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// A scenario file, or the name of a shipped one; see `fabric-bench scenarios`
    pub scenario: Option<PathBuf>,
    /// The schemes to compare (default: the scenario's)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    pub schemes: Vec<String>,
    /// The first seed (default: the scenario's, or 1)
    #[arg(long)]
    pub seed: Option<NonZeroU64>,
    /// Start from a set of settings: hpcc-ns3 has the conventions of HPCC's simulator
    #[arg(long, value_name = "NAME")]
    pub profile: Option<String>,
    /// Change one setting, as in switch.buffer=16MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub sets: Vec<String>,
    /// A topology file in HPCC's format, instead of the scenario's
    #[arg(long, value_name = "FILE")]
    pub topology: Option<PathBuf>,
    /// A flow file (CSV, HPCC, htsim .cm or GOAL), instead of the scenario's loads
    #[arg(long, value_name = "FILE")]
    pub flows: Option<PathBuf>,
    /// A CSV file of faults (at_ns,kind,a,b,for_ns), instead of the scenario's
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
}

impl ScenarioArgs {
    pub fn seeds(&self, count: u64) -> Seeds {
        Seeds { first: self.seed.map(u64::from), count }
    }

    pub fn request(&self) -> Request {
        Request {
            scenario: self.scenario.clone(),
            schemes: self.schemes.clone(),
            profile: self.profile.clone(),
            sets: self.sets.clone(),
            topology: self.topology.clone(),
            flows: self.flows.clone(),
            faults: self.faults.clone(),
            ..Request::default()
        }
    }
}

/// Where to run it.
#[derive(clap::Args, Clone, Serialize, Deserialize)]
pub struct RunnerArgs {
    /// Where to put the results. Runs that are there already are not repeated (default:
    /// results/SCENARIO-COMMAND)
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The most threads to use, over all runs (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Have this cluster do the runs and keep them (default: $FABRIC_BENCH_CLUSTER)
    #[arg(long, value_name = "CLUSTER.toml")]
    cluster: Option<PathBuf>,
}

impl RunnerArgs {
    fn dir(&self, scenario: &str, command: &str) -> PathBuf {
        let usual = || format!("results/{}-{command}", folder_name(scenario)).into();
        self.out.clone().unwrap_or_else(usual)
    }

    /// The same arguments, with the cluster that the environment names if they name none. It tells
    /// the user where the runs will be done.
    fn located(&self) -> Self {
        Self { cluster: choose_for_runs(self.cluster.as_deref()), ..self.clone() }
    }

    fn cores(&self) -> usize {
        cores(self.threads)
    }

    /// Lets `search` do its runs, and writes their table however it ends. Also gives its folder.
    fn search<Found>(
        &self,
        scenario: &str,
        command: &str,
        search: impl FnOnce(&mut SearchRuns<'_>) -> Result<Found, fabric_study::Error>,
    ) -> Result<(Found, PathBuf), Failure> {
        let dir = self.dir(scenario, command);
        let refuse = |error| Failure::cannot_write(&dir, &error);
        std::fs::create_dir_all(&dir).map_err(refuse)?;
        let runner = self.located().open(&dir, Retention::Metrics)?;
        let (bar, should_stop) = (BatchBar::new(), stop_on_signals().map_err(Failure::incomplete)?);
        let watch = BatchControl { on_progress: &|it| bar.show(it), should_stop: &should_stop };
        let mut rounds = SearchRuns::new(format!("{scenario} ({command})"), &*runner, &watch);
        let found = search(&mut rounds);
        let written = rounds.write_table(&dir);
        Ok((found.and_then(|found| written.map(|()| found))?, dir))
    }

    /// The runner for a study whose folder is `dir`.
    fn open(&self, dir: &Path, keep: Retention) -> Result<Box<dyn Runner>, Failure> {
        if let Some(cluster) = &self.cluster {
            return Ok(Box::new(crate::cluster::open(cluster)?));
        }
        Ok(Box::new(LocalRunner::open(&dir.join("runs"), self.cores(), keep)?))
    }
}

/// The scenario as the user gave it, whose warnings are printed.
pub fn load(planner: &Planner) -> Result<Scenario, Failure> {
    let scenario = planner.load(None, &[])?;
    scenario.warnings().iter().for_each(|warning| eprint_line(format_args!("warning: {warning}")));
    Ok(scenario)
}
