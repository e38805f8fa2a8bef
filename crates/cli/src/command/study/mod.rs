//! What the commands that make many runs share: what to run, where, and a line of progress.

pub mod advise;
pub mod buffer;
pub mod sweep;
pub mod tune;

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use fabric_bench::search::Search;
use fabric_bench::{Options, Progress, Scenario, ScenarioBuilder, SeedCount};
use fabric_study::Seeds;

use crate::command::cluster::choice;
use crate::exit::{Failure, print_warnings};
use crate::folders::folder_name;
use crate::progress::ProgressDisplay;
use crate::signals::Interrupts;

/// What to run.
#[derive(clap::Args, Clone, Default)]
pub struct ScenarioArgs {
    /// A scenario file, or the name of a shipped one; see `fabric-bench scenarios`
    pub scenario: Option<PathBuf>,
    /// The schemes to compare (default: the scenario's)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    pub schemes: Vec<String>,
    /// The first seed (default: the scenario's, or 1)
    #[arg(long)]
    pub seed: Option<NonZeroU64>,
    /// Start from a set of settings: ideal has switches and NICs that take no time, and hpcc-ns3,
    /// uet-htsim and simai have the conventions of those simulators
    #[arg(long, value_name = "NAME")]
    pub profile: Option<String>,
    /// How to simulate: packet is exact, fluid is a quick estimate, and sampled corrects that estimate
    /// with windows of packets (default: the scenario's, or packet)
    #[arg(long, value_parser = ["packet", "fluid", "sampled"])]
    pub engine: Option<String>,
    /// Use the sampled engine, with packets for this share of the traffic, up to 100% (default: auto)
    #[arg(long, value_name = "SHARE")]
    pub coverage: Option<fabric_model::settings::Coverage>,
    /// Stop each run at this simulated time, such as 2ms, and say what was unfinished
    #[arg(long, value_name = "TIME")]
    pub until: Option<fabric_model::units::Duration>,
    /// Change one setting, as in switch.buffer=16MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub sets: Vec<String>,
    /// A topology file (HPCC or htsim .topo), instead of the scenario's
    #[arg(long, value_name = "FILE")]
    pub topology: Option<PathBuf>,
    /// A flow file (CSV, HPCC, htsim .cm, GOAL, SimAI or Chakra), instead of the scenario's loads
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

    pub fn builder(&self) -> ScenarioBuilder {
        let mut builder =
            self.scenario.as_ref().map(ScenarioBuilder::from_path).unwrap_or_default();
        if let Some(profile) = &self.profile {
            builder = builder.profile(profile);
        }
        if let Some(topology) = &self.topology {
            builder = builder.topology(topology);
        }
        if let Some(flows) = &self.flows {
            builder = builder.flows(flows);
        }
        if let Some(faults) = &self.faults {
            builder = builder.faults(faults);
        }
        builder.schemes(&self.schemes).assignments(self.assignments())
    }

    /// The settings that the flags change, as `--set` takes them.
    pub fn assignments(&self) -> Vec<String> {
        let implied = self.coverage.map(|_| "sampled");
        let engine = self.engine.as_deref().or(implied).map(|engine| format!("engine={engine}"));
        let coverage = self.coverage.iter().map(|coverage| format!("coverage={coverage}"));
        let until = self.until.iter().map(|until| format!("until={until}"));
        self.sets.iter().cloned().chain(engine).chain(coverage).chain(until).collect()
    }

    /// Loads the scenario, and prints its warnings.
    pub fn load(&self) -> Result<Scenario, Failure> {
        let scenario = self.builder().load()?;
        print_warnings(scenario.warnings());
        Ok(scenario)
    }

    /// The options that every command which simulates has flags for.
    pub fn options(
        &self,
        seeds: Option<SeedCount>,
        threads: Option<NonZeroUsize>,
        cluster: Option<&Path>,
    ) -> Options {
        let mut options = match seeds {
            Some(SeedCount::Fixed(count)) => Options::new().seeds(count),
            Some(SeedCount::Auto) => Options::new().auto_seeds(),
            None => Options::new(),
        };
        if let Some(seed) = self.seed {
            options = options.seed(seed.get());
        }
        if let Some(threads) = threads {
            options = options.threads(threads.get());
        }
        if let Some(cluster) = cluster {
            options = options.cluster(cluster);
        }
        options
    }
}

/// Where to run it.
#[derive(clap::Args)]
pub struct RunnerArgs {
    /// Where to put the results. Runs that are there already are not repeated (default:
    /// results/SCENARIO-COMMAND)
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The most threads to use, over all runs (default: every core)
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Have this cluster do the runs and keep them (default: $FABRIC_BENCH_CLUSTER)
    // Off by default, because it needs a cluster that has been set up. Use it to have results saved
    // on two machines, or if there are many runs. Sweeps on 16 to 256 workers reached 83% to 93% of
    // the sum of their own rates, before commit 578639dc. See docs/benchmarks.md and
    // journal/018-dispatch.md.
    #[arg(long, value_name = "CLUSTER.toml")]
    cluster: Option<PathBuf>,
}

impl RunnerArgs {
    fn dir(&self, scenario: &str, command: &str) -> PathBuf {
        let usual = || format!("results/{}-{command}", folder_name(scenario)).into();
        self.out.clone().unwrap_or_else(usual)
    }

    fn options(&self, what: &ScenarioArgs, seeds: u64) -> Options {
        what.options(
            Some(SeedCount::Fixed(seeds)),
            self.threads,
            choice::chosen(self.cluster.as_deref()).as_deref(),
        )
    }

    /// Does the search that `plan` makes from the `options`, in `dir` and with a progress bar, until
    /// it ends or is interrupted.
    fn search<Answer>(
        &self,
        dir: &Path,
        options: Options,
        plan: impl FnOnce(&Options) -> fabric_bench::Result<Search<Answer>>,
    ) -> Result<Answer, Failure> {
        self.search_printing(dir, options, plan, |_| None)
    }

    /// Does as [`Self::search`], and prints whatever `early_text` makes of a report of progress.
    fn search_printing<Answer>(
        &self,
        dir: &Path,
        options: Options,
        plan: impl FnOnce(&Options) -> fabric_bench::Result<Search<Answer>>,
        early_text: impl Fn(&Progress<'_>) -> Option<String> + Send + Sync + 'static,
    ) -> Result<Answer, Failure> {
        let display = ProgressDisplay::one_bar();
        let interrupts = Interrupts::default();
        let (show, print) = (display.callback(), display.printer());
        let on_progress = move |progress: &Progress<'_>| {
            if let Some(text) = early_text(progress) {
                print(&text);
            }
            show(progress);
        };
        let search =
            plan(&options.out(dir).on_progress(on_progress).cancellation(interrupts.token()))?;
        choice::announce(self.cluster.as_deref());
        interrupts.install()?;
        Ok(search.run()?)
    }
}
