//! The `fabric-bench` command: arguments in, progress and tables out. It is a client of the
//! `fabric_bench` library, and adds what belongs to a process: the terminal, signals, the allocator
//! and exit codes.
//!
//! It is in the library so that the program and the Python package share one compiled copy. It is no
//! part of the library's interface.

pub(crate) mod args;
pub(crate) mod calibrate;
pub(crate) mod check;
pub(crate) mod cluster;
pub(crate) mod compare;
pub(crate) mod config;
pub(crate) mod conformance;
pub(crate) mod describe;
pub(crate) mod exit;
pub(crate) mod explain;
pub(crate) mod export;
pub(crate) mod folders;
pub(crate) mod global_pool;
pub(crate) mod help;
pub(crate) mod init;
pub(crate) mod live;
pub(crate) mod memory;
pub(crate) mod memory_guard;
pub(crate) mod messaging;
pub(crate) mod progress;
pub(crate) mod reference;
pub(crate) mod remake;
pub(crate) mod report;
pub(crate) mod run;
pub(crate) mod schemes;
pub(crate) mod serve;
pub(crate) mod signals;
pub(crate) mod study;
pub(crate) mod table;
pub(crate) mod validate;

use clap::FromArgMatches;
use fabric_engine::program;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use args::{Args, Command, NAME};
use exit::{Exit, Failure};
use memory::Pages;
pub use memory::{MALLOC_CONF, release_freed};
pub use memory_guard::Watched;

/// Each run under way keeps about twenty files open, and the usual soft limit is only 1,024.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Does what the command's arguments ask for.
pub fn execute() -> Exit {
    let words = [NAME.into()].into_iter().chain(program::arguments());
    let args = Args::from_arg_matches(&help::parser().get_matches_from(words));
    let command = args.unwrap_or_else(|error| error.exit()).command;
    memory::configure_children(match command {
        Command::Sweep(_) | Command::Cluster(cluster::Command::Worker(_)) => Pages::Huge,
        Command::Live(_) => Pages::SmallAndShared,
        _ => Pages::Small,
    });
    raise_file_limit();
    memory::spare_address_space();
    if let Err(failure) = global_pool::start_for(&command) {
        return failure.print();
    }
    memory_guard::start_for(&command);
    if matches!(command, Command::Run(_)) {
        memory::keep_huge_pages_whole();
    } else {
        memory::release_large_pieces_at_once();
    }
    let outcome = match command {
        Command::Init(args) => init::init(&args),
        Command::Describe(args) => describe::describe(&args),
        Command::Run(args) => run::run(&args),
        Command::Compare(args) => compare::compare(&args),
        Command::Advise(args) => study::advise::advise(&args),
        Command::Sweep(args) => study::sweep::sweep(&args),
        Command::Explain(args) => explain::explain(&args),
        Command::Tune(args) => study::tune::tune(&args),
        Command::Buffer(args) => study::buffer::buffer(&args),
        Command::Config(command) => config::config(&command),
        Command::Report(args) => report::report(&args),
        Command::Export(args) => export::export(&args),
        Command::Check { dir } => check::check(&dir),
        Command::Validate(args) => validate::validate(args),
        Command::Calibrate(args) => calibrate::calibrate(&args),
        Command::Send(args) => messaging::send::send(&args),
        Command::Recv(args) => messaging::recv::recv(&args),
        Command::Live(args) => live::live(args),
        Command::Cluster(command) => cluster::cluster(command),
        Command::Runs(args) => cluster::runs::runs(&args),
        Command::Sweeps(args) => cluster::sweeps::sweeps(&args),
        Command::Save(args) => cluster::runs::save(&args),
        Command::Schemes { json } => schemes::list(json),
        Command::Conformance(args) => conformance::conformance(&args),
        Command::Serve(args) => serve::serve(&args),
        Command::Scenarios => init::list(),
        Command::Settings => reference::settings(),
        Command::Schema => reference::schema(),
        Command::Completions { shell } => reference::completions(shell),
        Command::Node { build: Some(build), .. } if build != fabric_study::BUILD => {
            Err(Failure::bad_input(format!(
                "the run was begun by build {build}, but this program is of build {}",
                fabric_study::BUILD
            )))
        }
        Command::Node { dir, .. } => fabric_engine::serve_as_subprocess(&dir)
            .map(|()| Exit::Done)
            .map_err(Failure::incomplete),
    };
    outcome.unwrap_or_else(Failure::print)
}
