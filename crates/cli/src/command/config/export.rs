//! `fabric-bench config export`: one scheme of a scenario as the files that configure it.

use std::fs;
use std::path::{Path, PathBuf};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use fabric_bench::ScenarioBuilder;
use fabric_config::export::{Export, File, Format};
use fabric_durable::Outputs;

use crate::exit::{Failure, Outcome, eprint_line, print_line, print_warnings};

#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or the name of a shipped one; see `fabric-bench scenarios`
    scenario: PathBuf,
    /// The scheme to configure (default: the scenario's first)
    #[arg(long, value_name = "NAME")]
    scheme: Option<String>,
    /// What to configure: SONiC switches, Cumulus Linux switches, NVIDIA NICs or NCCL (default: all)
    #[arg(long = "format", value_name = "A,B", value_delimiter = ',', value_parser = formats())]
    formats: Vec<Format>,
    /// Where to put the files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Start from a set of settings, as `run` does
    #[arg(long, value_name = "NAME")]
    profile: Option<String>,
    /// Change one setting, as in switch.buffer=16MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
}

fn formats() -> impl TypedValueParser<Value = Format> {
    PossibleValuesParser::new(Format::ALL.map(Format::name)).try_map(|name| name.parse::<Format>())
}

pub fn export(args: &Args) -> Outcome {
    let mut builder =
        ScenarioBuilder::from_path(&args.scenario).schemes(&args.scheme).assignments(&args.sets);
    if let Some(profile) = &args.profile {
        builder = builder.profile(profile);
    }
    let scenario = builder.load()?;
    print_warnings(scenario.warnings());
    let label = &scenario.schemes()[0];
    if scenario.schemes().len() > 1 {
        eprint_line(format_args!(
            "The scenario has several schemes, so this is its first, {label}. --scheme chooses another."
        ));
    }
    let export = Export::new(label, |overrides| {
        let sets = overrides.iter().map(|(key, value)| format!("{key}={value}"));
        Ok::<_, Failure>(scenario.to_builder().schemes([label]).assignments(sets).load()?)
    })?;

    let is_chosen = |format: &Format| args.formats.is_empty() || args.formats.contains(format);
    let formats = Vec::from_iter(Format::ALL.into_iter().filter(is_chosen));
    let files = export.files(&formats);
    let files = Vec::from_iter(files.into_iter().map(|File { path, contents }| (path, contents)));
    let outputs = Outputs::new(&args.out, "config export").with_inputs(scenario.input_files());
    // The scenario cannot be its own rounded form, even if rounding would leave it as it is.
    outputs.check(&["rounded.toml"])?;
    outputs.write(&files)?;
    warn_of_stale_files(&args.out, &export.files(&Format::ALL));
    print_line(export.summary(&formats, &args.out.display().to_string()))
}

/// Warns if an earlier export left files in `dir` that disagree with the `current` ones of every format.
/// Loading a mixture of the two would give a fabric that was never simulated.
fn warn_of_stale_files(dir: &Path, current: &[File]) {
    let is_outdated = |file: &&File| {
        fabric_records::read_plain(&dir.join(&file.path)).is_ok_and(|it| it != file.contents)
    };
    let outdated = current.iter().filter(is_outdated).map(|file| dir.join(&file.path));
    let entries = ["sonic", "nvue"].into_iter().flat_map(|name| fs::read_dir(dir.join(name)));
    let is_of_a_load = |entry: &fs::DirEntry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        name.starts_with("nccl-priority-") || ["ranks.csv", "placement.csv"].contains(&&name[..])
    };
    let of_loads = fs::read_dir(dir).into_iter().flatten().flatten().filter(is_of_a_load);
    let is_unknown =
        |path: &PathBuf| !current.iter().any(|it| dir.join(&it.path).starts_with(path));
    let unknown =
        entries.flatten().flatten().chain(of_loads).map(|entry| entry.path()).filter(is_unknown);
    if let Some(path) = outdated.chain(unknown).min() {
        eprint_line(format_args!(
            "warning: {} is left from another export, and there may be more; use an empty folder",
            path.display()
        ));
    }
}
