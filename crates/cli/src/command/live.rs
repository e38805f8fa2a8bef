//! `fabric-bench live`: a fabric that stays up.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration as WallTime;

use clap::Subcommand;
use comfy_table::{Table, presets::NOTHING};
use fabric_durable::OutputError;
use fabric_live::{Folder, Launcher, NodeStatus, Options, Plan, Spread};
use fabric_messaging::protocol::token_as_carried;
use fabric_model::ids::NodeId;
use fabric_model::units::Duration;
use fabric_scenario::Request;
use fabric_study::BUILD;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};

/// How long `restart` waits for a node whose neighbours do not answer.
const TIME_TO_REJOIN: WallTime = WallTime::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The fabric's folder on this machine
    #[arg(long, global = true, value_name = "DIR", default_value = "fabric")]
    dir: PathBuf,
}

#[derive(Subcommand)]
enum Command {
    /// Start this machine's nodes that are not running, and return once their links are up
    Up(Box<UpArgs>),
    /// List this machine's nodes
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start a node again, after killing it if it runs
    Restart {
        /// Its name, such as leaf-4, or its id
        node: String,
    },
    /// Say that a host is gone for good, so that this machine's restarted NICs serve without
    /// hearing what it knew of their messages. Of a host that runs here as a replacement, this
    /// says that the earlier machine is gone
    Gone {
        /// Its name, such as host-4, or its id
        host: String,
    },
    /// End this machine's nodes, and gather their records into DIR/record
    Down,
    /// Be one node
    #[command(hide = true)]
    Node { folder: PathBuf, id: u32 },
}

#[derive(clap::Args)]
struct UpArgs {
    /// A scenario file, which needs no load (default: the fabric in DIR, or 64 hosts in two tiers)
    scenario: Option<PathBuf>,
    /// The congestion-control scheme (default: the scenario's first)
    #[arg(long)]
    scheme: Option<String>,
    /// Change one setting, as in switch.buffer=16MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// Start from a set of settings, as `run --profile` does
    #[arg(long, value_name = "NAME")]
    profile: Option<String>,
    /// Divide rates and buffers by K. Delays stay as they are
    // Off by default, because frames then take K times as long to send as in the scenario. Use it
    // to fill buffers with 1/K of the clients' bytes. No gain was measured, and no journal entry
    // covers it; see docs/live.md.
    #[arg(long, value_name = "K")]
    scale: Option<NonZeroU32>,
    /// The most simulated time in a second, such as 100us (default: what the cores can afford)
    #[arg(long, value_name = "TIME")]
    pace: Option<Duration>,
    /// A neighbour that is silent for this much wall time is gone (default: 2s, more if crowded)
    #[arg(long, value_name = "TIME", value_parser = silence)]
    silence: Option<WallTime>,
    /// The names or addresses of all the machines. Run the same command on each
    #[arg(long, value_name = "A,B", value_delimiter = ',', requires = "machine")]
    machines: Vec<String>,
    /// Which of them this is, from 0
    #[arg(long, value_name = "INDEX", requires = "machines")]
    machine: Option<usize>,
    /// Put some nodes on a machine of your choice, as in 64,leaf-6-7=2
    #[arg(long = "place", value_name = "NODES=INDEX", requires = "machines")]
    places: Vec<String>,
    /// The first of two ports for each node (default: 10000 on several machines, else any)
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// A secret that neighbours and clients must know (default: FABRIC_BENCH_TOKEN, or a new one). It is kept in DIR/fabric.json.
    /// Beyond loopback, give each machine the same. Prefer the variable, since other users can see a command's flags
    #[arg(long)]
    token: Option<String>,
    /// How long to wait for links
    #[arg(long, value_name = "TIME", default_value = "180s", value_parser = wall_time)]
    wait: WallTime,
}

fn wall_time(text: &str) -> Result<WallTime, String> {
    let span = text.parse::<Duration>().map_err(|error| error.to_string())?;
    Ok(WallTime::from_nanos(span.as_nanos()))
}

fn silence(text: &str) -> Result<WallTime, String> {
    let span = Some(wall_time(text)?).filter(|&span| span >= WallTime::from_millis(100));
    span.ok_or_else(|| "give 100ms or more".to_owned())
}

impl Args {
    /// Whether the command reads a scenario or writes a record.
    pub fn uses_global_pool(&self) -> bool {
        matches!(self.command, Command::Up(_) | Command::Down)
    }
}

pub fn live(Args { command, dir }: Args) -> Outcome {
    let folder = &Folder::at(&dir).map_err(refused)?;
    let read_plan = || Plan::read(folder, BUILD).map_err(refused);
    match command {
        Command::Up(args) => up(folder, *args),
        Command::Status { json } => {
            let plan = read_plan()?;
            status(&plan, &fabric_live::status(folder, &plan), json)
        }
        Command::Restart { node } => {
            let plan = read_plan()?;
            let id = plan.local_node(&node).map_err(refused)?;
            let restarted = launcher(folder, &plan, TIME_TO_REJOIN)?.restart(id);
            let outcome = restarted.map_err(failed).and_then(|node| status(&plan, &[node], false));
            print_warnings(folder, &plan);
            outcome
        }
        Command::Gone { host } => {
            let name = fabric_live::mark_gone(folder, &read_plan()?, &host).map_err(refused)?;
            print_line(format_args!("This machine's NICs wait no more for {name}."))
        }
        Command::Down => {
            let plan = read_plan()?;
            // A record that cannot even be read must not keep the nodes from being ended.
            if !fabric_live::sets_record_aside(&plan)
                && let Err(refusal @ OutputError::Refused(..)) = fabric_live::check_record(folder)
            {
                return Err(record_failure(refusal.into(), "no node was ended, because the"));
            }
            fabric_live::down(folder, &plan).map_err(failed)?;
            fabric_live::upgrade(folder, BUILD).map_err(failed)?;
            // The nodes may have agreed on the fabric's id meanwhile.
            let record = fabric_live::gather(folder, &read_plan()?)
                .map_err(|error| record_failure(error, "the fabric is down, but its"))?;
            print_line(format_args!("The fabric is down. Its record is in {}", record.display()))
        }
        Command::Node { folder, id } => Ok(run_node(&folder, NodeId(id)).map_or_else(
            // Plainly, because `status` repeats it.
            |error| {
                eprint_line(format_args!("{error:#}"));
                Exit::Incomplete
            },
            |()| Exit::Done,
        )),
    }
}

/// Says why no record is written, after an `opening` that says what has become of the nodes.
fn record_failure(error: anyhow::Error, opening: &str) -> Failure {
    match error.downcast_ref() {
        Some(OutputError::Refused(path, reason)) => Failure::bad_input(format!(
            "{opening} record would replace {}, which {reason}; move it, and repeat `live down`",
            path.display()
        )),
        _ => failed(error),
    }
}

fn up(folder: &Folder, args: UpArgs) -> Outcome {
    let UpArgs { scenario, sets, pace, silence, machines, places, base_port, token, .. } = args;
    let schemes = args.scheme.into_iter().collect();
    let options = Options {
        request: Request { scenario, schemes, sets, profile: args.profile, ..Request::default() },
        scale: args.scale.map(NonZeroU32::get),
        pace,
        silence,
        token: token.or_else(|| token_of_variable(folder)),
        build: BUILD,
        spread: Spread { machines, machine: args.machine.unwrap_or(0), places, base_port },
    };
    let plan = Plan::make(folder, &options).map_err(refused)?;
    print_line(plan.describe())?;
    let started = launcher(folder, &plan, args.wait)?.up().map_err(|error| {
        Failure::incomplete(format!("{error:#}\nThe other nodes run on, until `live down`."))
    });
    let has_nodes = plan.local_nodes().next().is_some();
    let state = if has_nodes { "The fabric is up." } else { "This machine has no nodes to start." };
    let outcome = started.and_then(|()| print_line(state));
    print_warnings(folder, &plan);
    outcome
}

/// Returns `FABRIC_BENCH_TOKEN`, unless the fabric has a token already. The variable may be set for a cluster.
fn token_of_variable(folder: &Folder) -> Option<String> {
    let token = std::env::var("FABRIC_BENCH_TOKEN").ok()?;
    let plan = Plan::read(folder, BUILD).ok();
    let Some(own) = plan.as_ref().and_then(Plan::token) else { return Some(token) };
    if token_as_carried(&token).ok() != Some(own) {
        eprint_line(format_args!(
            "warning: the fabric keeps its own token, and not that in FABRIC_BENCH_TOKEN"
        ));
    }
    None
}

/// Names each NIC of this machine that cannot prove that it has all the data that it confirmed, and
/// says if the load is left out.
fn print_warnings(folder: &Folder, plan: &Plan) {
    if folder.is_load_left_out() {
        eprint_line(format_args!(
            "warning: the rest of the scenario's load is left out, because this build plans other \
             messages for it than the build that began it. Clients' messages are not affected."
        ));
    }
    for node in fabric_live::status(folder, plan) {
        if let Some(warning) = node.warning {
            eprint_line(format_args!("warning: {}: {warning}", node.name));
        }
    }
}

fn launcher<'a>(
    folder: &'a Folder,
    plan: &'a Plan,
    patience: WallTime,
) -> Result<Launcher<'a>, Failure> {
    plan.ensure_can_start().map_err(refused)?;
    let program = fabric_engine::program::path().map_err(Failure::incomplete)?;
    Ok(Launcher {
        folder,
        plan,
        build: BUILD,
        command: vec![program.into(), "live".into(), "node".into()],
        patience,
    })
}

fn status(plan: &Plan, nodes: &[NodeStatus], json: bool) -> Outcome {
    if json {
        return print_line(format_args!("{:#}", serde_json::json!({ "nodes": nodes })));
    }
    let mut table = Table::new();
    let header = [
        "node",
        "name",
        "kind",
        "state",
        "pid",
        "link",
        "client",
        "neighbours",
        "simulated time",
        "error",
    ];
    table.load_style(NOTHING).set_header(header);
    table.add_rows(nodes.iter().map(|node| {
        [
            node.id.to_string(),
            node.name.clone(),
            node.kind.to_owned(),
            format!("{:?}", node.state).to_lowercase(),
            node.pid.map_or("-".to_owned(), |pid| pid.to_string()),
            node.link.to_string(),
            node.client.map_or("-".to_owned(), |address| address.to_string()),
            format!("{}/{}", node.neighbours_up, node.neighbours),
            format!("{}us", node.fabric_time_ns / 1000),
            node.awaited_backup.and(node.hold_up(plan)).or(node.error.clone()).unwrap_or_default(),
        ]
    }));
    print_line(table.trim_fmt())
}

fn run_node(folder: &std::path::Path, id: NodeId) -> anyhow::Result<()> {
    let should_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, should_stop.clone())?;
    }
    fabric_live::serve(&Folder::at(folder)?, id, BUILD, &should_stop)
}

fn refused(error: anyhow::Error) -> Failure {
    match error.downcast::<fabric_scenario::Error>() {
        Ok(error) => error.into(),
        Err(error) => Failure::bad_input_or_full_disk(format!("{error:#}"), error.downcast_ref()),
    }
}

fn failed(error: anyhow::Error) -> Failure {
    Failure::incomplete(format!("{error:#}"))
}
