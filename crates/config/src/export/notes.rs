//! What an export tells its user: a summary for the terminal, and `notes.md`.

use fabric_model::ids::{NodeId, PortId, Priority};
use itertools::Itertools;
use textwrap::WordSplitter;

use super::{Account, Export, Fate, Format, Gap, coverage, placement, ports, sonic};
use crate::classes;
use crate::names::PortNames;

const UNTRIED: &str =
    "None of this has been loaded on a real switch or NIC, so try it on one first.";

/// The width to which the terminal's paragraphs are wrapped.
const WIDTH: usize = 100;

/// Returns the files of a format, and what they are.
fn files_of(format: Format) -> (&'static str, &'static str) {
    match format {
        Format::Sonic => ("sonic/SWITCH/config_db.json", "a patch for each SONiC switch"),
        Format::Nvue => ("nvue/SWITCH.sh", "NVUE commands for each Cumulus Linux switch"),
        Format::Mlxconfig => ("mlxconfig.sh, mlnx_qos.sh", "commands for each NVIDIA NIC"),
        Format::Nccl => ("nccl.env, nccl.conf", "NCCL's variables"),
    }
}

/// Returns one item for each way in which any of these `formats` falls short. An item lists all the
/// settings that it applies to.
fn gaps(accounts: &[Account], formats: &[Format]) -> Vec<String> {
    let mut grouped = coverage::by_gap(accounts);
    grouped.retain(|(gap, _)| gap.formats.iter().any(|it| formats.contains(it)));
    let item = |(gap, sharing): (&Gap, Vec<&Account>)| {
        let scope = match gap.formats {
            all if all == Format::ALL => String::new(),
            some => format!(" ({})", some.iter().join(", ")),
        };
        format!("{}{scope}: {}", assignments(sharing.into_iter()), gap.reason)
    };
    grouped.into_iter().map(item).collect()
}

fn assignments<'a>(accounts: impl Iterator<Item = &'a Account>) -> String {
    accounts.map(Account::assignment).join(", ")
}

/// Says which DSCP value the applications of each priority must send with.
fn markings(export: &Export) -> Vec<String> {
    let experiment = &export.experiment;
    let item = |priority: Priority| {
        let loads = experiment.fabric.loads.iter();
        let of_loads = loads.filter(|load| load.priorities().contains(&priority)).map(|it| it.tag);
        let messages = experiment.flows.iter().map(|flow| flow.message);
        let of_flows = messages.filter(|message| message.priority == priority).map(|it| it.tag);
        let tags = of_loads.chain(of_flows).map(|tag| tag.0 as usize).unique();
        let mut tags = Vec::from_iter(tags.map(|tag| experiment.tags[tag].as_str()).take(9));
        if let Some(ninth) = tags.get_mut(8) {
            *ninth = "others";
        }
        format!(
            "priority {priority} ({}) with DSCP {}, which is a traffic class of {}",
            tags.join(", ").replace(char::is_control, " "),
            classes::dscp(priority),
            classes::traffic_class_byte(priority)
        )
    };
    classes::of_data(experiment).iter().map(item).collect()
}

/// Returns one item for each of these `formats` in whose files a switch's port lacks a name from the scenario,
/// although the scenario names some.
fn guessed_ports(export: &Export, formats: &[Format]) -> Vec<String> {
    const MOST_LISTED: usize = 6;
    let topology = &export.experiment.fabric.topology;
    let ports =
        || topology.nodes().flat_map(|node| topology.port_ids(node).map(move |it| (node, it)));
    if !names_ports(export) {
        return Vec::new();
    }
    let item = |(format, names): (Format, &PortNames)| {
        let is_guessed =
            |&(node, port): &(NodeId, PortId)| match topology.given_port_name(node, port) {
                Some(given) => given != names.at(node, port),
                None => !topology.is_host(node),
            };
        let guess = |(node, port)| {
            format!(
                "{} for {} of {}",
                names.at(node, port),
                topology.port_name(node, port),
                topology.name(node)
            )
        };
        let mut guessed = ports().filter(is_guessed);
        let first = guessed.by_ref().take(MOST_LISTED).map(guess).join(", ");
        let others = match guessed.count() {
            0 => String::new(),
            count => format!(", and {count} more, which `cables.csv` lists"),
        };
        (!first.is_empty()).then(|| {
            format!(
                "The files for {format} guess the names of some ports, since the scenario gives them none that \
                 such a switch takes. Correct them before you load the files: {first}{others}."
            )
        })
    };
    let all = [(Format::Sonic, &export.sonic_ports), (Format::Nvue, &export.nvue_ports)];
    all.into_iter().filter(|it| formats.contains(&it.0)).filter_map(item).collect()
}

/// Returns whether the scenario names any port.
fn names_ports(export: &Export) -> bool {
    let topology = &export.experiment.fabric.topology;
    topology
        .nodes()
        .any(|node| topology.port_ids(node).any(|it| topology.given_port_name(node, it).is_some()))
}

pub(super) fn summary(export: &Export, formats: &[Format], dir: &str) -> String {
    // Keys and flags have hyphens, and could not be copied if a line were broken there.
    let options =
        textwrap::Options::new(WIDTH).word_splitter(WordSplitter::NoHyphenation).break_words(false);
    let paragraph = |text: &str| textwrap::fill(text, &options);
    let list = |heading: &str, items: &[String]| {
        let options = options.clone().initial_indent("  - ").subsequent_indent("    ");
        let items = items.iter().map(|item| textwrap::fill(item, &options)).join("\n");
        format!("{}\n{items}", paragraph(heading))
    };
    let mut rows = Vec::from_iter(formats.iter().map(|&format| files_of(format)));
    rows.extend([
        ("switches.csv, cables.csv", "what to buy and how to wire it, also as a topology.dot"),
        ("rounded.toml", "the scenario with the values that were written"),
        ("notes.md", "how to load the files, and what became of every setting"),
    ]);
    let rows = rows.iter().map(|(files, what)| format!("  {files:29} {what}")).join("\n");
    let mut parts = vec![format!("Wrote {} of {} to {dir}:\n{rows}", export.label, export.name)];

    let roundings = Vec::from_iter(export.roundings.iter().map(ToString::to_string));
    parts.push(if roundings.is_empty() {
        "Hardware accepts every value as it is, so nothing was rounded.".to_owned()
    } else {
        let confirm = format!("`fabric-bench run {dir}/rounded.toml`");
        list(&format!("Rounded to what hardware accepts (confirm with {confirm}):"), &roundings)
    });
    let accounts = export.accounts();
    let gaps = gaps(&accounts, formats);
    if !gaps.is_empty() {
        parts.push(list("What these files cannot express:", &gaps));
    }

    let is_elsewhere = |account: &&Account| {
        matches!(account.fate, Fate::Written(by) if !by.is_empty()
            && !by.iter().any(|format| formats.contains(format)))
    };
    let changed = || accounts.iter().filter(|account| !account.is_default);
    let elsewhere = changed().filter(is_elsewhere).map(|account| &account.key).join(", ");
    if !elsewhere.is_empty() {
        parts.push(paragraph(&format!("Only the files of other formats carry {elsewhere}.")));
    }
    let assumed = assignments(changed().filter(|account| account.fate == Fate::Assumed));
    if !assumed.is_empty() {
        parts
            .push(paragraph(&format!("Assumed of the hardware, and not configurable: {assumed}.")));
    }
    parts.extend(guessed_ports(export, formats).iter().map(|item| paragraph(item)));
    parts.extend(placement::sentence(export, formats).map(|sentence| paragraph(&sentence)));
    let markings = markings(export).join("; and ");
    parts.push(paragraph(&format!("Applications must send {markings}. {UNTRIED}")));
    parts.join("\n\n")
}

pub(super) fn page(export: &Export) -> String {
    let list = |items: &[String]| match items {
        [] => "There are none.".to_owned(),
        _ => items.iter().map(|item| format!("- {item}")).join("\n"),
    };
    let accounts = export.accounts();
    let roundings = Vec::from_iter(export.roundings.iter().map(ToString::to_string));
    let row = |account: &Account| {
        let fate = match account.fate {
            Fate::Written([]) | Fate::Unknown => "Cannot be expressed".to_owned(),
            Fate::Written(formats) => format!("Written for {}", formats.iter().join(", ")),
            Fate::Assumed => "Assumed of the hardware or software".to_owned(),
            Fate::Unused => "No effect on this fabric".to_owned(),
        };
        let remark = if account.gaps.is_empty() { "" } else { "; see above" };
        format!("| `{}` | {} | {fate}{remark} |", account.key, account.value)
    };
    [
        format!("# The configuration of {} in {}", export.label, export.name),
        format!("{UNTRIED} These notes cover all four formats, whichever were exported."),
        "## Values that were rounded".to_owned(),
        "`rounded.toml` is the scenario with the values that were written.".to_owned(),
        list(&roundings),
        "## What the files cannot express".to_owned(),
        list(&gaps(&accounts, &Format::ALL)),
        "## What applications must send".to_owned(),
        "Switches and NICs choose a packet's priority by its DSCP value. `nccl.env` sets that for NCCL, \
         and other software must set it for its own QPs. Send:"
            .to_owned(),
        list(&markings(export)),
        "## Loading the files".to_owned(),
        list(&instructions(export)),
        "## Every setting".to_owned(),
        "The load, the faults and the requirements are not configuration, and are in no file but \
         `rounded.toml`."
            .to_owned(),
        format!("| Setting | Value | What became of it |\n|---|---|---|\n{}\n", accounts.iter().map(row).join("\n")),
    ]
    .join("\n\n")
}

fn instructions(export: &Export) -> Vec<String> {
    let fabric = &export.experiment.fabric;
    let mut items = vec![
        if names_ports(export) {
            "No file sets addresses or routes. Ports have the names that the scenario gives them."
        } else {
            "No file sets addresses or routes. The ports' names are guesses, because they depend on the \
             model of the switch and on its breakouts. `cables.csv` lists them."
        },
        "SONiC: take the switch's own `config_db.json`, and remove the tables that the patch has, apart \
         from `PORT` and `DEVICE_METADATA`. Then merge the patch into it, and run `config reload`. The \
         pools' sizes follow from `switch.buffer`, and must not exceed what the chip offers.",
        "Sizes that the simulation computes, such as \"auto\" headroom and the pools, are written to the \
         byte. The chip rounds each of them to whole cells.",
        "SONiC logs an error for a speed and cable length that its `pg_profile_lookup.ini` lacks, and then \
         leaves that port's priority groups as the patch has them.",
        "NVUE: run the switch's script on it. The spelling is that of Cumulus Linux 5.18. \
         `nvue/topology.dot` belongs in `/etc/ptm.d/`.",
        "NICs: run `mlxconfig.sh` once and reset the NIC, and run `mlnx_qos.sh` after every boot. DCQCN's \
         parameters have no effect on a NIC that has `USER_PROGRAMMABLE_CC` set.",
        "NCCL: export the variables of `nccl.env` to every rank from a shell, or copy `nccl.conf` to \
         `/etc/`. That file has no quotes, which NCCL would keep in a value. `ranks.csv` gives the \
         hosts on which the jobs were simulated, for your scheduler. A random placement changes with \
         the seed.",
        "No file places a load. If there is storage or background traffic, `placement.csv` gives the hosts \
         on which it was simulated.",
    ];
    let is_declared_longer = |switch| {
        let ports = ports::of(fabric, switch);
        let lengths = ports.iter().map(|port| port.metres);
        !lengths.eq(sonic::declared_metres(fabric, &ports))
    };
    if ports::switches(fabric).any(is_declared_longer) {
        items.insert(
            2,
            "SONiC chooses a port's headroom by its speed and cable length alone. Where two such ports need \
             different headroom, `CABLE_LENGTH` declares one cable slightly longer than it is.",
        );
    }
    let mut items = Vec::from_iter(items.into_iter().map(str::to_owned));
    items.splice(1..1, guessed_ports(export, &Format::ALL));
    items
}
