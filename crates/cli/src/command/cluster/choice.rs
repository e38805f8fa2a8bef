//! Which cluster a command uses. Every command that has `--cluster` decides that here.

use std::path::{Path, PathBuf};

use crate::exit::eprint_line;

/// The environment variable that stands in for `--cluster`.
// It is unset by default, so runs stay on this machine. Set it if every command is to use the same
// cluster. It gains what the flag does, and was not measured apart from it. See
// journal/018-dispatch.md.
pub const VARIABLE: &str = "FABRIC_BENCH_CLUSTER";

/// The file that the `flag` names, or else the one that the environment does. An empty variable
/// names none.
pub fn chosen(flag: Option<&Path>) -> Option<PathBuf> {
    let from_environment = || std::env::var_os(VARIABLE).filter(|it| !it.is_empty());
    flag.map(Path::to_owned).or_else(|| from_environment().map(PathBuf::from))
}

/// Tells the user where a command with this `--cluster` flag simulates.
pub fn announce(flag: Option<&Path>) {
    match (chosen(flag), flag) {
        (None, _) => eprint_line("Running on this machine."),
        (Some(file), Some(_)) => {
            eprint_line(format_args!("Running on the cluster of {}.", file.display()))
        }
        (Some(file), None) => eprint_line(format_args!(
            "Running on the cluster of {}, which {VARIABLE} names.\nUnset it to run on this machine.",
            file.display()
        )),
    }
    super::print_client_warnings();
}

/// Checkpoints are in the run folders on this machine, so `--resume` cannot use a cluster.
pub fn note_that_resuming_is_local() {
    if chosen(None).is_some() {
        eprint_line(format_args!(
            "Running on this machine although {VARIABLE} is set, because --resume goes on from the\n\
             checkpoints that are here."
        ));
    }
}
