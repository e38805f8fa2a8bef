//! `fabric-bench config import`: a scenario from the configuration of a real fabric.

use std::path::PathBuf;

use fabric_config::import::{self, InputFile, Note};
use fabric_durable::Outputs;

use crate::exit::{Failure, Outcome, print_line, print_warnings};

/// The widest that a line of the notes may be.
const WIDTH: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// Files or folders: SONiC's config_db.json, parts of it, patches and pg_profile_lookup.ini; a
    /// topology.dot; the output of `mlxconfig query`; NCCL's variables; or what `config export` wrote
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The scenario to write
    #[arg(long, value_name = "SCENARIO.toml")]
    out: PathBuf,
}

pub fn import(Args { files, out }: &Args) -> Outcome {
    let files = InputFile::read_all(files).map_err(Failure::bad_input)?;
    let imported = import::import(&files, out).map_err(Failure::bad_input)?;

    let (outputs, name) = Outputs::beside(out, "config import")?;
    let inputs = files.iter().map(|file| file.path.clone());
    outputs.with_inputs(inputs).write(&[(name, &imported.toml)])?;

    print_warnings(&imported.warnings);
    let path = out.display();
    print_line(format_args!("Wrote {path}, a fabric of {}.", imported.fabric))?;
    print_line(Note::lines(&imported.notes, WIDTH).join("\n"))?;
    print_line(format_args!(
        "\nIts load is only an example. Edit that, or give your own:\n  \
         fabric-bench run {path}\n  fabric-bench run {path} --flows FILE"
    ))
}
