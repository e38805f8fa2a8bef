//! `fabric-bench calibrate`: settings that make the model agree with the user's own rack.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_durable::Outputs;
use fabric_scenario::{Loader, Request};

use crate::exit::{Outcome, eprint_line, print_line, print_warnings};

#[derive(clap::Args)]
pub struct Args {
    /// A scenario that describes the rack. Its load, faults and requirements are not used
    scenario: PathBuf,
    /// The output of nccl-tests, of perftest (such as ib_write_lat), and of ethtool -S
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The file of settings to write, which scenarios can name in `include`
    #[arg(long, value_name = "SETTINGS.toml")]
    out: PathBuf,
    /// The scheme that the rack runs (default: the scenario's first)
    #[arg(long, value_name = "NAME")]
    scheme: Option<String>,
    /// Change one setting first, as in nccl.algo=ring
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Print only JSON
    #[arg(long)]
    json: bool,
}

pub fn calibrate(args: &Args) -> Outcome {
    let loader = Loader::default();
    let scenario = loader.load(&Request {
        scenario: Some(args.scenario.clone()),
        schemes: Vec::from_iter(args.scheme.clone()),
        sets: args.sets.clone(),
        allows_no_load: true,
        ..Request::default()
    })?;
    print_warnings(scenario.warnings());
    let (outputs, name) = Outputs::beside(&args.out, "calibrate")?;
    let outputs =
        outputs.with_inputs(loader.files().into_iter().map(|it| it.0).chain(args.files.clone()));
    outputs.check(&[&name])?;

    eprint_line("Simulating the tests. This can take a few minutes.");
    let found = fabric_validation::calibrate::calibrate(
        &scenario,
        &args.files,
        args.threads.map_or(0, NonZeroUsize::get),
    )?;
    outputs.write(&[(name, found.toml())])?;
    if args.json {
        return print_line(serde_json::to_string_pretty(&found).expect("it is plain data"));
    }
    let out = args.out.display();
    print_line(format_args!(
        "{}\n\nWrote {out}. To use it, start a scenario with: include = [\"{out}\"]",
        found.text()
    ))
}
