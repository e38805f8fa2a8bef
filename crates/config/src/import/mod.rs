//! Makes a scenario from the configuration of a real fabric.
//!
//! 1. `input` tells what each file is by its contents, and the readers parse it: `sonic`, `dot`, `lists`,
//!    `nic` and `nccl`. The last two both read every script, through `shell`.
//! 2. `cabling` merges what the files say about cables, `management` removes the management network,
//!    `devices` decides what each device is, and `links` gives each cable its rate and length.
//! 3. Each setting takes the value that most ports have (`tally`). A switch that differs in its chip, its buffer
//!    or its thresholds keeps its own, in `[switch.named]` or in the table of its tier.
//! 4. `draft` writes the scenario, which is then loaded to check it.
//!
//! Every step adds to the `notes` what it had to assume, and what it could not carry over.

mod cable;
mod cabling;
mod device_names;
mod devices;
mod dot;
mod draft;
mod env_lists;
mod expansion;
mod hardware;
mod input;
mod links;
mod lists;
mod management;
mod nccl;
mod nccl_environment;
mod nccl_numbers;
mod nic;
mod notes;
mod recognition;
mod shell;
mod shell_text;
mod sonic;
mod tally;
mod topology;

use std::path::Path;

use fabric_model::Experiment;
use fabric_scenario::{Loader, Request};

pub(crate) use devices::{suggests_nic, suggests_server, suggests_storage};
pub use input::{Error, InputFile};
pub use nccl_environment::NcclEnvironment;
pub use notes::{Note, NoteKind};

use cabling::Cabling;
use devices::Devices;
use draft::Draft;
use input::{Kind, Source};
use notes::Notes;
use recognition::recognise;
use sonic::OtherQueues;

/// A scenario that was made from real configuration.
#[derive(Debug, Clone)]
pub struct Import {
    /// The scenario, with its notes as comments. It needs no other file.
    pub toml: String,
    /// The fabric in a few words, such as "16 hosts, 4 switches and 24 cables".
    pub fabric: String,
    /// What was assumed, what differs between devices, and what was left out.
    pub notes: Vec<Note>,
    /// What `run` will warn of.
    pub warnings: Vec<String>,
}

/// Makes a scenario from these `files`. Where two give the same field of a switch, the later one wins.
/// Warnings call the scenario by its `path`, but nothing is written.
pub fn import(files: &[InputFile], path: &Path) -> Result<Import, Error> {
    let is_export = files.iter().any(|file| file.is_exported_nccl);
    let others = if is_export { OtherQueues::Exported } else { OtherQueues::Real };
    import_with(files, path, others, &mut Notes::default()).or_else(|error| {
        // The trimming of other traffic than RoCE is no reason to refuse a fabric. Any other mistake
        // comes up again.
        let notes = &mut Notes::default();
        notes.check(format!(
            "Trimming is left out for queues other than RoCE's, because of this: {}.",
            error.problem
        ));
        import_with(files, path, OtherQueues::Ignored, notes)
    })
}

fn import_with(
    files: &[InputFile],
    path: &Path,
    others: OtherQueues,
    notes: &mut Notes,
) -> Result<Import, Error> {
    let sources = recognise(files, notes)?;
    let of_kind = |kind| sources.iter().filter(move |source: &&Source| source.kind == kind);

    let mut plans =
        of_kind(Kind::Dot).map(|it| dot::read(it, notes)).collect::<Result<Vec<_>, _>>()?;
    for source in of_kind(Kind::List) {
        plans.push(lists::read(source, notes)?);
    }
    let switches =
        sonic::Switches::read(of_kind(Kind::Sonic), of_kind(Kind::Lookup), &plans, notes)?;
    let mut cabling = Cabling::merge(plans, &switches, notes)?;
    let devices = Devices::of(&mut cabling, &switches, notes)?;
    let mut links = links::of(&cabling, &devices, &switches, notes)?;
    let nics = nic::Nics::read(of_kind(Kind::Host), notes)?;
    let variables = nccl::Variables::read(of_kind(Kind::Host), notes);

    let mut draft = Draft::default();
    let ports = links::configured_ports(&links);
    let chip = hardware::describe(&devices, &switches, &mut draft, notes)?;
    let classes = sonic::Classes::of(&ports, &nics, &variables, &mut draft, notes)?;
    let headrooms = sonic::buffers(&ports, &classes, &chip, &mut draft, notes)?;
    links::set_headrooms(&mut links, &headrooms, &switches, &mut draft, notes)?;
    let trimming = sonic::queues(&ports, &classes, &nics, &chip, others, &mut draft, notes)?;
    nics.describe(classes.data, trimming.is_some(), &mut draft, notes)?;
    variables.describe(|dscp| classes.priority_of(dscp), &mut draft, notes)?;
    switches.note_unread(notes);

    let fabric = topology::summary(&devices, &links);
    // A scenario that trims is refused unless some of its load can be trimmed.
    let priority = trimming.as_ref().map_or(classes.data, |it| it.priority);
    let tables =
        topology::example_load(&devices, &links, priority)? + &topology::tables(&devices, &links);
    draft.name_switches(&devices);
    if draft.has_odd_switches() {
        let (experiment, _) = load(path, &(draft.text() + &tables))?;
        draft.join_tiers(&experiment.fabric.topology);
    }
    if let Some(trimming) = trimming {
        let (experiment, _) = load(path, &(draft.text() + &tables))?;
        trimming.describe_depths(&experiment.fabric, &mut draft, notes);
    }
    let notes = notes.sorted();
    let toml = draft::heading(&fabric, &sources, &notes) + &draft.text() + &tables;
    let (_, warnings) = load(path, &toml)?;
    Ok(Import { toml, fabric, notes, warnings })
}

/// Builds the run of a scenario that has just been written, and returns it with its warnings.
fn load(path: &Path, toml: &str) -> Result<(Experiment, Vec<String>), Error> {
    let request = Request { scenario: Some(path.to_owned()), ..Request::default() };
    let built = Loader::sealed([(path.to_owned(), toml.to_owned().into())])
        .load(&request)
        .and_then(|scenario| {
            let experiment = scenario.build(&scenario.labels()[0], scenario.seed())?;
            Ok((experiment, scenario.warnings().to_vec()))
        });
    built.map_err(|error| {
        let problem =
            format!("the files describe a fabric that cannot be simulated: {}", error.problem());
        Error::of_all(problem, error.remedy())
    })
}
