//! `fabric-bench cluster`, and what the commands that use a cluster share.

pub mod choice;
mod fetch;
mod left_out;
pub mod runs;
mod setup;
mod status;
pub mod sweeps;

use std::ffi::OsString;
use std::io::IsTerminal;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use clap::Subcommand;
use fabric_cluster::local::{Folder, UpOptions};
use fabric_cluster::{ClusterFile, Remote, ServerFile, process, server, worker};
use fabric_measure::phrases::counted;
use fabric_study::usable_cores;
use serde::Serialize;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};
use crate::table::table;

const USUAL_DIR: &str = "cluster";

#[derive(Subcommand)]
pub enum Command {
    /// Start whatever of a cluster on this machine is not running, and return once it answers
    Up(UpArgs),
    /// List the servers and workers
    Status(status::Args),
    /// End a local cluster's processes. Its results stay
    Down {
        /// The cluster's folder
        #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
        dir: PathBuf,
    },
    /// Make the token, certificates and settings for a cluster of several machines
    Setup(setup::Args),
    /// Begin a new cluster, once its servers have been started on their machines
    Init {
        /// The folder that `cluster setup` wrote
        #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
        dir: PathBuf,
        /// Begin with empty folders although the cluster has run before. Only if every disk is lost for good
        // Off by default, because servers with empty folders would deny the results that absent disks
        // hold. Use it if there are no such disks. It has no gain to measure. See
        // journal/940-a-first-start-is-an-act-of-its-own.md.
        #[arg(long)]
        force: bool,
    },
    /// Make the settings of one more server, which joins the running cluster when it starts
    AddServer {
        /// The name or address of its machine
        host: String,
        /// The folder that `cluster setup` wrote
        #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
        dir: PathBuf,
    },
    /// Take a server out of the running cluster, once the others hold its files
    RemoveServer {
        /// Its name, such as server-2
        name: String,
        /// The folder that `cluster setup` wrote
        #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
        dir: PathBuf,
    },
    /// Put a new token in the cluster's files, which shuts out every earlier copy of them
    ChangeToken {
        /// The folder that `cluster setup` wrote
        #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
        dir: PathBuf,
    },
    /// Be a server, until told to stop
    Server(ServerArgs),
    /// Be a worker, until told to stop
    Worker(WorkerArgs),
    /// Do one run for a worker
    #[command(hide = true)]
    Attempt { dir: PathBuf },
    /// Become a program that ends with its parent
    #[command(hide = true)]
    Tied { parent: u32, program: OsString, args: Vec<OsString> },
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// Put everything on this machine, on loopback
    #[arg(long, required_unless_present = "slurm")]
    local: bool,
    /// Make the workers a Slurm job array. The nodes must be able to see the cluster's folder
    // Off by default, because it needs Slurm. Use it on a site that has Slurm, which then places
    // the workers and requeues those that die. No gain was measured. See
    // journal/027-pages-and-slurm.md.
    #[arg(long)]
    slurm: bool,
    /// Pass a flag to sbatch, as in --sbatch=--partition=short
    #[arg(long, value_name = "FLAG", requires = "slurm", allow_hyphen_values = true)]
    sbatch: Vec<String>,
    /// How many servers: 3 to 9 (default: as before, or 3)
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// How many of them hold each result (default: as before, or 3)
    #[arg(long, value_name = "N")]
    copies: Option<usize>,
    /// How many workers
    #[arg(long, value_name = "N", default_value_t = 1)]
    workers: usize,
    /// How many cores each worker uses (default: an even share, or 1 in Slurm)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The cluster's folder
    #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
    dir: PathBuf,
    /// For tests: count each process as a machine, so that results are called saved
    // Off by default, because results would be called saved that one machine's loss destroys. Use
    // it only to test saving on one machine. It has no gain to measure. No journal entry covers it;
    // journal/016-store.md says what counts as a machine.
    #[arg(long)]
    as_separate_machines: bool,
}

#[derive(clap::Args)]
pub struct ServerArgs {
    /// This server's file from `cluster setup`
    #[arg(value_name = "SERVER.toml")]
    file: PathBuf,
    /// Where to keep the ledger and the results
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Most servers' disks are lost for good: go on from this one alone. See docs/cluster.md first
    // Off by default, because results that only the other disks hold are lost with them. Use it
    // once, on the best disk and after copying the folders, if most disks are lost or old. The
    // cluster then goes on, where it would wait for ever. That gain was not measured. See
    // journal/161-catching-up.md.
    #[arg(long)]
    last_survivor: bool,
    /// This folder is as the server left it, and no backup: go on once a majority is up, not all
    // Off by default, because a server cannot tell that its disk is old, and trusting an old one
    // hides what only the absent servers have. Use it if a server will not be back soon and you know
    // that the others' folders are current. Never leave it in a service file. It spares the wait for
    // that server, which was not measured. See journal/161-catching-up.md.
    #[arg(long, conflicts_with = "last_survivor")]
    trust_this_disk: bool,
}

#[derive(clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// How many cores to use (default: all)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// How much memory its runs may use (default: all that the machine or its control group has)
    #[arg(long, value_name = "MB")]
    memory_mb: Option<NonZeroU32>,
    /// Where to write runs until they are saved (default: the temporary folder)
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// What listings call it (default: the host's name and the process id)
    #[arg(long)]
    name: Option<String>,
    /// Count it as a machine of this name, whatever the kernel says
    // Off by default, because the kernel's boot id tells machines apart. Set it where that id
    // misleads, as in clones of one memory image. No gain was measured. No journal entry covers it;
    // journal/016-store.md says what counts as a machine.
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
}

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster's file, from `cluster up` or `cluster setup` (default: $FABRIC_BENCH_CLUSTER)
    #[arg(long, global = true, value_name = "CLUSTER.toml")]
    cluster: Option<PathBuf>,
}

impl ClusterArg {
    fn path(&self) -> Result<PathBuf, Failure> {
        choice::chosen(self.cluster.as_deref()).ok_or_else(|| {
            Failure::bad_input("name the cluster with --cluster FILE, or FABRIC_BENCH_CLUSTER")
        })
    }

    fn open(&self) -> Result<Remote, Failure> {
        open(&self.path()?)
    }
}

pub fn cluster(command: Command) -> Outcome {
    match command {
        Command::Up(args) => return up(&args),
        Command::Status(args) => return status::status(&args),
        Command::Setup(args) => return setup::setup(args),
        Command::Init { dir, force } => return setup::init(&dir, force),
        Command::AddServer { host, dir } => return setup::add_server(&dir, &host),
        Command::RemoveServer { name, dir } => return setup::remove_server(&dir, &name),
        Command::ChangeToken { dir } => return setup::change_token(&dir),
        Command::Down { dir } => {
            return print_line(format_args!("Ended {} processes.", Folder::new(&dir)?.down()?));
        }
        Command::Server(args) => {
            log_with_times();
            let file = ServerFile::read(&args.file)?;
            server::serve(server::Options {
                pages: &|client| fabric_web::routes(fabric_web::Cluster::through(&client)),
                file,
                path: &args.file,
                dir: &args.dir,
                disk: match (args.last_survivor, args.trust_this_disk) {
                    (true, _) => server::Disk::LastSurvivor,
                    (_, true) => server::Disk::Trusted,
                    _ => server::Disk::Unverified,
                },
            })
        }
        Command::Worker(args) => {
            log_with_times();
            worker::work(worker::Options {
                cluster: ClusterFile::read(&args.cluster.path()?)?,
                name: args.name,
                machine: args.machine,
                threads: usable_cores(args.threads),
                memory_bytes: args.memory_mb.map(|it| u64::from(it.get()) * 1_000_000),
                scratch: args.scratch.unwrap_or_else(std::env::temp_dir),
            })
        }
        Command::Attempt { dir } => worker::run_attempt(&dir, |threads| {
            crate::global_pool::start(NonZeroUsize::new(threads)).is_ok()
        }),
        Command::Tied { parent, program, args } => {
            Err(process::become_tied(parent, &program, &args))
        }
    }?;
    Ok(Exit::Done)
}

fn up(args: &UpArgs) -> Outcome {
    let folder = Folder::new(&args.dir)?;
    let share = if args.slurm { 1 } else { (usable_cores(None) / args.workers.max(1)).max(1) };
    let wanted = UpOptions {
        servers: args.servers,
        copies: args.copies,
        workers: args.workers,
        threads: args.threads.map_or(share, usize::from),
        as_separate_machines: args.as_separate_machines,
    };
    let status = match args.slurm {
        true => folder.up_with_slurm(&wanted, args.local, &args.sbatch)?,
        false => folder.up(&wanted)?,
    };
    let (servers, workers) = (status.servers.len(), status.workers.len());
    let up = [counted(servers as u64, "server"), counted(workers as u64, "worker")];
    print_line(format_args!("{} are up.", up.join(" and ")))?;
    if let Some(tasks) = status::slurm(&status.slurm) {
        print_line(tasks)?;
        if ClusterFile::read(&folder.cluster_file())?.authority.is_none() {
            print_line(
                "Only this machine can reach the servers. For other nodes, use `cluster setup` first.",
            )?;
        }
    }
    if servers == 0 {
        status.warnings.iter().for_each(|warning| eprint_line(format_args!("warning: {warning}")));
    } else if status.servers.iter().all(|server| server.machine == status.servers[0].machine) {
        print_line(
            "They are one machine, so results will have one copy and will not count as saved.",
        )?;
    }
    print_line(format_args!("Use them with --cluster {}", folder.cluster_file().display()))?;
    let Some(server) = status.servers.first() else { return Ok(Exit::Done) };
    // Output that does not go to a terminal may be kept in a log, which must not hold the token.
    if !std::io::stdout().is_terminal() {
        let url = &server.url;
        return print_line(format_args!(
            "Their pages are at {url}: give any name, and that file's token."
        ));
    }
    let token = ClusterFile::read(&folder.cluster_file())?.token;
    print_line(format_args!("Open {}/", server.url.replacen("://", &format!("://me:{token}@"), 1)))
}

/// A client that tells the user why it is waiting.
fn open(file: &Path) -> Result<Remote, Failure> {
    print_client_warnings();
    Ok(Remote::open(file)?)
}

/// From now on, what a cluster's client logs, such as why it is waiting, goes to standard error.
pub fn print_client_warnings() {
    let plain =
        tracing_subscriber::fmt::layer().without_time().with_level(false).with_target(false);
    let ours = Targets::new().with_target("fabric_cluster", LevelFilter::WARN);
    _ = tracing_subscriber::registry()
        .with(plain.log_internal_errors(false).with_writer(|| crate::exit::CountedStderr))
        .with(ours)
        .try_init();
}

fn log_with_times() {
    // The log's disk may be full, and to complain of that on the same stream would panic.
    let log = tracing_subscriber::fmt().log_internal_errors(false);
    log.with_target(false).with_writer(std::io::stderr).init();
}

fn print_json(value: &impl Serialize) -> Outcome {
    print_line(serde_json::to_string_pretty(value).expect("it is plain data"))
}

fn local_time(time: jiff::Timestamp) -> String {
    time.to_zoned(jiff::tz::TimeZone::system()).strftime("%F %T").to_string()
}

impl From<fabric_cluster::Error> for Failure {
    fn from(error: fabric_cluster::Error) -> Self {
        if error.kind.is_client_error() { Self::bad_input(error) } else { Self::incomplete(error) }
    }
}
