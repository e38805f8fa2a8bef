//! `fabric-bench init` and `fabric-bench scenarios`.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use fabric_durable::Outputs;
use fabric_scenario::Shipped;

use crate::exit::{Failure, Outcome, print_line};

const SCHEMA_FILE: &str = "scenario.schema.json";

#[derive(clap::Args)]
pub struct Args {
    /// The file to write
    #[arg(default_value = "scenario.toml")]
    file: PathBuf,
    /// The shipped scenario to start from; `fabric-bench scenarios` lists them
    #[arg(long, value_name = "NAME", default_value = "starter")]
    from: String,
}

pub fn init(Args { file, from }: &Args) -> Outcome {
    let shipped = Shipped::named(from)?;
    let text = shipped.text.replace(&format!("scenarios/{from}.toml"), &file.to_string_lossy());
    // Editors that check TOML look for this comment.
    let text = format!("#:schema ./{SCHEMA_FILE}\n{text}");
    let mut files = vec![(file.clone(), text.as_bytes())];
    files.extend(shipped.inputs().map(|(name, contents)| (file.with_file_name(name), contents)));
    files.iter().try_for_each(|(path, contents)| refuse_to_replace(path, contents))?;

    let (outputs, _) = Outputs::beside(file, "init")?;
    let outputs =
        outputs.recognising(|start| start.contains(r#""description": "A fabric-bench scenario.""#));
    let schema = crate::reference::schema_text();
    files.push((file.with_file_name(SCHEMA_FILE), schema.as_bytes()));
    let by_name = files.iter().filter_map(|(path, contents)| Some((path.file_name()?, contents)));
    outputs.write(&Vec::from_iter(by_name))?;
    let names: Vec<_> = files.iter().map(|(path, _)| path.to_string_lossy()).collect();
    print_line(format_args!(
        "Wrote {}. Next:\n\n  fabric-bench run {}",
        names.join(", "),
        crate::run::quoted(&names[0])
    ))
}

fn refuse_to_replace(path: &Path, contents: &[u8]) -> Result<(), Failure> {
    let problem = match fs::canonicalize(path).and_then(|it| fabric_records::read_plain(&it)) {
        Ok(present) if present == contents => return Ok(()),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Ok(_) => "it exists; remove it, or name a file elsewhere".to_owned(),
        Err(error) => error.to_string(),
    };
    Err(Failure::bad_input(format!("cannot write {}: {problem}", path.display())))
}

pub fn list() -> Outcome {
    let line = |shipped: Shipped| format!("{:16}{}", shipped.name, shipped.summary());
    print_line(Shipped::all().into_iter().map(line).collect::<Vec<_>>().join("\n"))
}
