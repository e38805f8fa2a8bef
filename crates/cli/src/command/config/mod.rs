//! `fabric-bench config`: between scenarios and the configuration of real switches and NICs.

mod export;
mod import;

use crate::exit::Outcome;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the files that configure switches, NICs and NCCL as one scheme of a scenario has them
    Export(export::Args),
    /// Make a scenario from the configuration of the fabric that you have
    Import(import::Args),
}

pub fn config(command: &Command) -> Outcome {
    match command {
        Command::Export(args) => export::export(args),
        Command::Import(args) => import::import(args),
    }
}
