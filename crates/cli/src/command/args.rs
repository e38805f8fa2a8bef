//! The command line.

use std::path::PathBuf;
use std::sync::LazyLock;

use clap::{Parser, Subcommand};

pub const NAME: &str = "fabric-bench";

/// Results are reused by the build. A cluster's machines must share the protocol and the measuring too.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let commit = option_env!("FABRIC_COMMIT").map(|commit| format!("commit {commit}, "));
    let (version, build) = (env!("CARGO_PKG_VERSION"), fabric_study::BUILD);
    let (measuring, protocol) = (fabric_study::MEASURING, fabric_cluster::api::PROTOCOL);
    let commit = commit.unwrap_or_default();
    format!("{version} ({commit}protocol {protocol}, measuring {measuring}, build {build})")
});

/// Compare congestion-control schemes on a simulated lossless fabric, packet by packet.
#[derive(Parser)]
#[command(
    name = NAME,
    version = VERSION.as_str(),
    after_help = "Exit codes: 0 done, 1 a promise broken or a figure missed, 2 bad input, 3 incomplete."
)]
pub struct Args {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Write a commented scenario to start from
    Init(crate::init::Args),
    /// Check a scenario without running it, and list its tiers, ids and links
    Describe(crate::study::ScenarioArgs),
    /// Run a scenario under several schemes, and compare them
    Run(crate::run::Args),
    /// Show what differs between two results or two scenarios, and whether that exceeds the noise
    Compare(crate::compare::Args),
    /// Find the cheapest change that meets the requirements, and confirm it on other seeds
    Advise(crate::study::advise::Args),
    /// Run a grid or a random sample of settings, and put all the runs in one table
    Sweep(crate::study::sweep::Args),
    /// Say where a run's pauses began and whom they hurt, or what one message met
    Explain(crate::explain::Args),
    /// Search each scheme's parameters and ECN thresholds, with the same budget for each
    Tune(crate::study::tune::Args),
    /// Find the smallest switch buffer with which each scheme meets the requirements
    Buffer(crate::study::buffer::Args),
    /// Turn a scenario into the configuration of real switches and NICs, or the reverse
    #[command(subcommand)]
    Config(crate::config::Command),
    /// Print every figure of the runs below a folder, and make their report.html again
    Report(crate::report::Args),
    /// Print one of a run's tables as CSV, or write a packet capture or a Perfetto trace
    Export(crate::export::Args),
    /// Show the runs and sweeps below a folder as web pages
    Serve(crate::serve::Args),
    /// Judge the four promises from the records of one run, or of all the runs below a folder
    Check {
        /// A run folder, or a folder with runs below it
        dir: PathBuf,
    },
    /// Compare the model with measurements of real hardware, or with another simulator's results
    Validate(crate::validate::Args),
    /// Fit a scenario's latencies to nccl-tests and perftest from your own rack
    Calibrate(crate::calibrate::Args),
    /// Send messages through a live fabric, and print what became of each
    Send(crate::messaging::send::Args),
    /// Print the messages that a host of a live fabric receives
    Recv(crate::messaging::recv::Args),
    /// Run a fabric that stays up, with a process for each node, for real clients
    Live(crate::live::Args),
    /// Start, watch and stop a team's servers and workers
    #[command(subcommand)]
    Cluster(crate::command::cluster::Command),
    /// List, show, fetch and delete a cluster's runs
    Runs(crate::command::cluster::runs::Args),
    /// List, follow and cancel a cluster's sweeps
    Sweeps(crate::command::cluster::sweeps::Args),
    /// Save results from this machine to a cluster
    Save(crate::command::cluster::runs::SaveArgs),
    /// List the congestion-control schemes
    Schemes {
        /// Print JSON, with each scheme's default parameters
        #[arg(long)]
        json: bool,
    },
    /// Run the conformance suite on a plug-in
    Conformance(crate::command::conformance::Args),
    /// List the shipped scenarios, which `run` and `init --from` take by name
    Scenarios,
    /// Print every key of a scenario, with its default and meaning
    Settings,
    /// Print the JSON Schema of a scenario, for editors
    Schema,
    /// Print a script that completes this command's arguments, for a shell to source
    Completions { shell: clap_complete::Shell },
    /// Be one of the processes of `run --processes`
    #[command(hide = true)]
    Node {
        /// Refuse to take part unless this program is of that build
        #[arg(long)]
        build: Option<String>,
        dir: PathBuf,
    },
}
