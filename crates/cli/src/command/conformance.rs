//! `fabric-bench conformance`.

use fabric_bench::{ConformanceCheck, Options, check_conformance};

use crate::exit::{Exit, Outcome, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// A plug-in such as mine.wasm, or the name of a built-in scheme
    scheme: String,
    /// Change a parameter or a setting, as in scheme.mine.gain=0.1
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
}

pub fn conformance(args: &Args) -> Outcome {
    let checks = check_conformance(&args.scheme, &args.sets, &Options::new())?;
    for ConformanceCheck { title, failure } in &checks {
        match failure {
            None => print_line(format_args!("pass  {title}"))?,
            Some(failure) => print_line(format_args!("FAIL  {title}\n      {failure}"))?,
        };
    }
    Ok(if checks.iter().all(|it| it.failure.is_none()) { Exit::Done } else { Exit::Failed })
}
