//! How and where to simulate.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fabric_scenario::SeedCount;
use fabric_study::{Recovery, Seeds};

use crate::{CancellationToken, Error, Progress, Result};

type ProgressCallback = dyn Fn(&Progress<'_>) + Send + Sync;

/// How and where a comparison, a sweep or a search does its runs.
///
/// By default each scheme runs on the scenario's seeds, on every core of this machine, in a
/// temporary folder. Only the seeds can change a result; the rest changes how long it takes and
/// where it is kept. Mistakes are reported by the call that uses the options.
///
/// ```
/// use fabric_bench::Options;
/// let options = Options::new()
///     .seeds(5)
///     .threads(8)
///     .out("results/first")
///     .on_progress(|progress| println!("{:.0}%", 100.0 * progress.fraction));
/// ```
#[derive(Clone, Default)]
#[must_use]
pub struct Options {
    pub(crate) seed_count: Option<SeedCount>,
    pub(crate) first_seed: Option<u64>,
    pub(crate) threads: Option<usize>,
    pub(crate) out: Option<PathBuf>,
    pub(crate) cluster: Option<PathBuf>,
    /// What the scenario was given with `--set`, for a cluster's listings.
    pub(crate) settings: String,
    pub(crate) processes: Option<Processes>,
    pub(crate) node_program: Option<PathBuf>,
    checkpointing: Checkpointing,
    pub(crate) resume: bool,
    on_progress: Option<Arc<ProgressCallback>>,
    pub(crate) cancellation: CancellationToken,
}

/// How many processes hold the nodes of one run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Processes {
    /// At most this many. On a cluster, each run is split over this many workers.
    Count(NonZeroUsize),
    /// One for each switch and each host.
    PerNode,
}

/// How often a run saves its state, so that it can be resumed; see `docs/checkpoints.md`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Checkpointing {
    /// Every 10 s of wall time, or less often if checkpoints are slow.
    #[default]
    Automatic,
    /// After each such interval of wall time, whatever that costs.
    Every(Duration),
    /// The run neither takes checkpoints nor starts from one, and removes any that it has.
    Never,
}

impl Options {
    /// The defaults.
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs each scheme on this many consecutive seeds. A verdict on one seed is only a quick look.
    pub fn seeds(mut self, count: u64) -> Self {
        self.seed_count = Some(SeedCount::Fixed(count));
        self
    }

    /// Adds seeds to a comparison until its verdict is settled, as `docs/verdict.md` describes.
    /// Sweeps and searches refuse this.
    // Off unless the scenario asks for it, because it takes 5 to 15 times the runs of one seed. Use
    // it before a decision. See journal/230-seeds-auto.md.
    pub fn auto_seeds(mut self) -> Self {
        self.seed_count = Some(SeedCount::Auto);
        self
    }

    /// Starts from this seed, in place of the scenario's. Seeds start at 1.
    pub fn seed(mut self, first: u64) -> Self {
        self.first_seed = Some(first);
        self
    }

    /// Simulates on at most this many threads, over all runs.
    pub fn threads(mut self, threads: usize) -> Self {
        self.threads = Some(threads);
        self
    }

    /// Keeps the results in this folder, in the layout that the command writes.
    ///
    /// Without it they go to a folder in [`std::env::temp_dir`], which is removed when the results
    /// are dropped, or when the call fails.
    pub fn out(mut self, dir: impl Into<PathBuf>) -> Self {
        self.out = Some(dir.into());
        self
    }

    /// Has the cluster that this `cluster.toml` describes do the runs and save them. Unlike the
    /// command, the library does not look at `FABRIC_BENCH_CLUSTER`.
    // Off by default, because it needs a cluster that has been set up. Use it to have results saved
    // on two machines, or if there are many runs. Sweeps on 16 to 256 workers reached 83% to 93% of
    // the sum of their own rates, before commit 578639dc. See docs/benchmarks.md and
    // journal/018-dispatch.md.
    pub fn cluster(mut self, file: impl Into<PathBuf>) -> Self {
        self.cluster = Some(file.into());
        self
    }

    /// Puts each run's nodes in separate processes, joined by sockets, and does one run at a time.
    ///
    /// On this machine that needs [`Self::node_program`], and raises this process's soft limit on
    /// open files to its hard limit.
    // Off by default, because threads are far faster. Use it if each node must be a process, or on
    // a cluster if a run does not fit in one machine. That gain was not measured. See
    // journal/002-placement.md and journal/020-splitting-a-run.md for what it costs.
    pub fn processes(mut self, processes: Processes) -> Self {
        self.processes = Some(processes);
        self
    }

    /// Names the `fabric-bench` program, of the same build as this library, that
    /// [`Self::processes`] starts.
    pub fn node_program(mut self, program: impl Into<PathBuf>) -> Self {
        self.node_program = Some(program.into());
        self
    }

    /// Changes how often runs take checkpoints.
    pub fn checkpointing(mut self, checkpointing: Checkpointing) -> Self {
        self.checkpointing = checkpointing;
        self
    }

    /// Lets a comparison find its own runs in [`Self::out`], and do only what is missing. Otherwise
    /// it refuses such a folder, since results are never overwritten. Sweeps and searches always
    /// resume. Without [`Self::out`] the folder is new, so there is nothing to resume.
    // Off by default, so that a folder which already holds runs is refused. Use it after a
    // comparison was cut short, to keep its work up to the last checkpoints. The time that it saves
    // was not measured. See journal/019-checkpoints.md.
    pub fn resume(mut self, resume: bool) -> Self {
        self.resume = resume;
        self
    }

    /// Calls `callback` when the runs begin, when one starts or ends, and as they advance.
    ///
    /// The calls come from the threads that simulate, one at a time, so a slow callback slows the
    /// runs. A search reports each of its batches in turn, each from 0 to 1.
    pub fn on_progress(mut self, callback: impl Fn(&Progress<'_>) + Send + Sync + 'static) -> Self {
        self.on_progress = Some(Arc::new(callback));
        self
    }

    /// Stops the runs when `token` is cancelled.
    pub fn cancellation(mut self, token: &CancellationToken) -> Self {
        self.cancellation = token.clone();
        self
    }

    /// Refuses what no scenario could be run with.
    pub(crate) fn check(&self) -> Result<()> {
        let problem = if !(1..=SeedCount::MAX).contains(&self.seed_range().count) {
            format!("the number of seeds must be from 1 to {}", SeedCount::MAX)
        } else if self.first_seed == Some(0) {
            "seeds start at 1".to_owned()
        } else if self.threads == Some(0) {
            "at least one thread is needed".to_owned()
        } else if self.processes.is_some() && self.cluster.is_none() && self.node_program.is_none()
        {
            "separate processes need `Options::node_program`".to_owned()
        } else if self.resume && self.cluster.is_some() {
            "a cluster cannot resume from the checkpoints on this machine".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::InvalidInput(problem))
    }

    pub(crate) fn seed_range(&self) -> Seeds {
        let count = if let Some(SeedCount::Fixed(count)) = self.seed_count { count } else { 1 };
        Seeds { first: self.first_seed, count }
    }

    /// Refuses what no sweep or search could be run with.
    pub(crate) fn check_for_study(&self) -> Result<()> {
        if self.seed_count == Some(SeedCount::Auto) {
            return Err(Error::invalid_input("a sweep or a search needs a fixed number of seeds"));
        }
        self.check()
    }

    pub(crate) fn cores(&self) -> usize {
        fabric_study::usable_cores(self.threads.and_then(NonZeroUsize::new))
    }

    pub(crate) fn checkpoint_interval(&self) -> Option<Duration> {
        match self.checkpointing {
            Checkpointing::Automatic => None,
            Checkpointing::Every(interval) => Some(interval),
            Checkpointing::Never => Some(Recovery::NEVER),
        }
    }

    pub(crate) fn report(&self, progress: &Progress<'_>) {
        if let Some(callback) = &self.on_progress {
            callback(progress);
        }
    }
}

impl Processes {
    /// `None` is one for each node.
    pub(crate) fn count(self) -> Option<usize> {
        match self {
            Self::Count(count) => Some(count.get()),
            Self::PerNode => None,
        }
    }
}

impl std::str::FromStr for Processes {
    type Err = &'static str;

    /// Reads a number, or `per-node`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "per-node" {
            return Ok(Self::PerNode);
        }
        text.parse().map(Self::Count).map_err(|_| "give a number from 1, or per-node")
    }
}

impl std::fmt::Debug for Options {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Options")
            .field("seeds", &self.seed_range())
            .field("threads", &self.threads)
            .field("out", &self.out)
            .field("cluster", &self.cluster)
            .field("processes", &self.processes)
            .field("checkpointing", &self.checkpointing)
            .field("resume", &self.resume)
            .finish_non_exhaustive()
    }
}
