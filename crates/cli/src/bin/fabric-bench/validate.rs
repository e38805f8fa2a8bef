//! `fabric-bench validate`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use fabric_validation::{Error, Plan, render};

use crate::exit::{Exit, Failure, Outcome, print_line};
use crate::progress::Bars;

#[derive(clap::Args)]
pub struct Args {
    /// A case or a folder of cases, such as validation/; see its README
    folder: PathBuf,
    /// Only these schemes (default: all that have results there)
    #[arg(long = "scheme", value_name = "A,B", value_delimiter = ',')]
    schemes: Vec<String>,
    /// Change one of the profile's settings, to see what it is worth
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// The most threads to use (default: every core)
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Also write the tables to this Markdown file, with plots in a folder beside it
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
}

pub fn validate(args: Args) -> Outcome {
    let Args { folder, schemes, sets, threads, page } = args;
    let plan = Plan { folder, schemes, sets, threads: threads.map_or(0, NonZeroUsize::get) };
    let bar = Bars::default().add("validating".to_owned());
    let agreements = fabric_validation::validate(&plan, &|share| bar.set(share))?;
    drop(bar);
    print_line(render::table(&agreements))?;
    if let Some(page) = page {
        render::write_page(&agreements, &page)?;
    }
    let agrees = agreements.iter().all(|agreement| agreement.misses().next().is_none());
    Ok(if agrees { Exit::Done } else { Exit::Failed })
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Scenario(error) => error.into(),
            Error::Engine(_) => Self::incomplete(error),
            Error::Reference(_) => Self::bad_input(error),
            Error::Records(error) => Self::bad_input_or_full_disk(&error, error.failed_write()),
            Error::Write(path, error) => Self::cannot_write(&path, &error),
        }
    }
}
