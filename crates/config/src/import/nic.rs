//! Reads the configuration of NVIDIA's NICs: the output of `mlxconfig query`, and scripts of `mlxconfig set`
//! and `mlnx_qos` commands.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::schemes::dcqcn::Dcqcn;
use fabric_scenario::FIXED_PARAMETERS;
use itertools::Itertools;

use super::draft::Draft;
use super::expansion::Expansions;
use super::input::{Error, Source, lines_of};
use super::notes::{Notes, counted, first_of};
use super::shell::{self, Changes, Word, is_computed, unquoted};
use super::shell_text::Part;
use super::tally::Tally;
use crate::{classes, nvidia};

/// The setting of the firmware that turns selective repeat on.
const SELECTIVE_REPEAT: &str = "RDMA_SELECTIVE_REPEAT_EN";

/// What the names of the firmware's settings for congestion control and RoCE start with.
const ROCE_PREFIXES: [&str; 12] = [
    "ROCE_",
    "RDMA_",
    "RPG_",
    "CNP_",
    "DCE_",
    "CLAMP_TGT",
    "RATE_",
    "INITIAL_ALPHA",
    "MIN_TIME_BETWEEN",
    "USER_PROGRAMMABLE_CC",
    "LINK_TYPE",
    "DCBX_",
];

const FIRMWARE_TOOLS: [&str; 2] = ["mlxconfig", "mstconfig"];

/// The options of `mlnx_qos` that have a value for each priority or class, with their short forms.
const LIST_OPTIONS: [[&str; 2]; 4] =
    [["--pfc", "-f"], ["--prio_tc", "-p"], ["--tcbw", "-t"], ["--tsa", "-s"]];

/// The option of `mlnx_qos` that gives one DSCP value its priority, as in `set,26,3`.
const DSCP_OPTION: &str = "--dscp2prio";

/// The commands of `mlxconfig` that change settings without naming them, with their short forms.
const OTHER_COMMANDS: [&str; 5] = ["reset", "r", "set_raw", "apply", "a"];

/// Programs that can set up the RoCE of a NIC or of a SONiC switch, and whose commands are not read.
const OTHER_TOOLS: [&str; 17] = [
    "cma_roce_mode",
    "cma_roce_tos",
    "dcb",
    "dcbtool",
    "devlink",
    "ecnconfig",
    "ethtool",
    "ifconfig",
    "lldptool",
    "mlxreg",
    "mmuconfig",
    "mstreg",
    "nmcli",
    "pfcwd",
    "sonic-cfggen",
    "sonic-db-cli",
    "tc_wrap.py",
];

/// Parts of the paths of the kernel's files that can do the same.
const KERNEL_FILES: [&str; 6] =
    ["/mtu", "/traffic_class", "/ecn/roce_", "/cc_params", "/rdma_cm/", "/qos/"];

/// The names of settings or options, each with the word that gives its value.
type Assignments<'a> = Vec<(&'a str, Word<'a>)>;

/// One value of a setting, on one port of one NIC.
struct Reading<'a> {
    text: &'a str,
    source: &'a Source,
    line: usize,
}

/// The settings of all NICs.
#[derive(Default)]
pub(super) struct Nics<'a> {
    /// The firmware's settings, by their names without the port.
    firmware: BTreeMap<&'a str, Vec<Reading<'a>>>,
    /// The priorities on which `mlnx_qos` turns PFC on.
    pub pfc: Option<PrioritySet>,
    /// The priorities that `mlnx_qos` makes strict.
    pub strict: Option<PrioritySet>,
    /// Each priority's percentage of the link.
    pub shares: Option<Vec<u16>>,
    pub mtu: Option<u64>,
    /// The DSCP values to which `mlnx_qos` gives a priority.
    pub by_dscp: BTreeMap<u8, Priority>,
}

fn is_name(word: &str) -> bool {
    word.starts_with(|it: char| it.is_ascii_uppercase())
        && word.contains('_')
        && word
            .chars()
            .all(|it| it.is_ascii_uppercase() || it.is_ascii_digit() || "_[]".contains(it))
}

fn is_of_roce(name: &str) -> bool {
    ROCE_PREFIXES.iter().any(|it| name.starts_with(it))
}

/// Returns the setting and its value in a `line` of `mlxconfig query`. With `-e` there are three values,
/// which are the default, the current one and that for the next boot.
fn queried(line: &str) -> Option<(&str, &str)> {
    let mut words = line.split_whitespace().skip_while(|word| ["*", "RO"].contains(word));
    let name = words.next().filter(|word| is_name(word))?;
    match Vec::from_iter(words)[..] {
        [_, current, _] => Some((name, current)),
        [.., value] => Some((name, value)),
        [] => Some((name, "")),
    }
}

/// Returns the arguments of a `command` that calls one of these `programs`. Prose that only names one has
/// no option, variable or `set` after it.
fn arguments<'c, 'a>(command: &'c [Word<'a>], programs: &[&str]) -> Option<&'c [Word<'a>]> {
    let is_call =
        |first: &Word| first.text.starts_with(['-', '$']) || ["set", "s"].contains(&first.text);
    shell::arguments(command, programs).filter(|words| words.first().is_some_and(is_call))
}

/// Returns the name and the value in a `word` such as `CNP_DSCP_P1=48`.
fn firmware_setting<'a>(word: &Word<'a>) -> Option<(&'a str, Word<'a>)> {
    let (name, value) = word.text.split_once('=').filter(|(name, _)| is_name(name))?;
    Some((name, Word { text: unquoted(value), ..*word }))
}

/// Returns the settings that a `command` gives the firmware, with their values.
fn firmware_settings<'a>(command: &[Word<'a>]) -> Option<Assignments<'a>> {
    Some(arguments(command, &FIRMWARE_TOOLS)?.iter().filter_map(firmware_setting).collect())
}

/// Returns whether a `command` may set something on a NIC that is not read from it.
fn has_unread_part(command: &[Word]) -> bool {
    let is_expanded = |word: &Word| is_computed(word.text) && !word.text.contains('>');
    if let Some(words) = arguments(command, &FIRMWARE_TOOLS) {
        if words.iter().any(|it| OTHER_COMMANDS.contains(&it.text))
            && !words.iter().any(|it| ["set", "s"].contains(&it.text))
        {
            return true;
        }
        let settings = words.iter().skip_while(|it| !["set", "s"].contains(&it.text));
        return settings.take_while(|it| !it.text.contains('>')).any(|it| {
            firmware_setting(it).is_none() && (is_expanded(it) || it.text.contains('='))
        });
    }
    if let Some(words) = arguments(command, &["mlnx_qos"]) {
        let mut is_value = false;
        return words.iter().any(|word| {
            let is_option = word.text.starts_with('-') && !word.text.contains('=');
            let is_unread = !is_value && is_expanded(word) && !word.text.starts_with("--");
            is_value = is_option || word.text.contains('>');
            is_unread || (is_option && word.text.contains(','))
        });
    }
    // The program may be called through a variable, a function or an alias.
    let is_setting = |word: &Word| {
        let mut options = LIST_OPTIONS.iter().map(|it| it[0]).chain(["--trust", DSCP_OPTION]);
        let is_flags =
            word.text.len() == 15 && word.text.split(',').all(|it| ["0", "1"].contains(&it));
        options.any(|it| word.text.split('=').next() == Some(it))
            || is_flags
            || firmware_setting(word).is_some_and(|(name, _)| is_of_roce(name))
            || KERNEL_FILES.iter().any(|it| word.text.contains(it))
    };
    shell::arguments(command, &OTHER_TOOLS).is_some() || command.iter().any(is_setting)
}

/// Returns the words of a `command` that name its device, and perhaps the host. `program` is the position of the
/// program's name, which may be spelled in any way.
fn device_of<'a>(command: &[Word<'a>], program: usize) -> Vec<&'a str> {
    let names = |positions: Range<usize>| {
        let words = positions.filter(move |&at| at != program).map(|at| command[at].text);
        words.filter(|it| !["sudo", "link", "l", "dev", "up", "down"].contains(it))
    };
    if let Some(mtu) = command.iter().position(|it| it.text == "mtu") {
        // `ip` takes the interface before or after the setting.
        let mut device = Vec::from_iter(names(0..mtu));
        let is_unnamed = matches!(device.last(), Some(&("set" | "s")));
        if is_unnamed || command[mtu..].iter().any(|it| it.text == "dev") {
            device.extend(names(mtu + 2..command.len()));
        }
        return device;
    }
    let is_device =
        |word: &Word| ["-d", "--dev", "-i", "--int"].iter().any(|it| word.text.starts_with(it));
    let end = command
        .iter()
        .rposition(is_device)
        .map_or(0, |at| command.len().min(at + if command[at].text.contains('=') { 1 } else { 2 }));
    names(0..end).collect()
}

/// Returns the DSCP value and the priority that a `value` of [`DSCP_OPTION`] gives it. The driver sends a
/// value whose entry is deleted to priority 0.
fn dscp_entry(value: &str) -> Option<(u8, Priority)> {
    let (action, dscp, priority) = value.split(',').collect_tuple()?;
    let priority = match action {
        "set" => priority.parse().ok()?,
        "del" => 0,
        _ => return None,
    };
    dscp.parse().ok().filter(|&dscp| dscp < 64).zip(classes::all().nth(priority))
}

/// Returns whether a `value` of [`DSCP_OPTION`] deletes an entry that the driver's usual map lacks. That map
/// gives eight DSCP values to each priority.
fn deletes_unusual_entry(value: &str) -> bool {
    value.starts_with("del,")
        && dscp_entry(value).is_some_and(|(dscp, _)| !value.ends_with(&format!(",{}", dscp / 8)))
}

/// Returns what giving this `value` to the setting `name` changes. Each DSCP value has an entry of its own.
fn subject<'a>(name: &'a str, value: &str) -> (&'a str, Option<u8>) {
    (name, dscp_entry(value).map(|(dscp, _)| dscp))
}

/// Returns the priority that most of these `readings` of [`DSCP_OPTION`] give each DSCP value.
fn dscp_map(readings: &[Reading], notes: &mut Notes) -> BTreeMap<u8, Priority> {
    let mut tallies = BTreeMap::new();
    for reading in readings {
        let Some((dscp, priority)) = dscp_entry(reading.text) else { continue };
        tallies.entry(dscp).or_insert(Tally::of("NIC")).add(reading.place(), Some(priority));
    }
    let decide = |(dscp, tally): (u8, Tally<_>)| {
        Some((dscp, tally.decide(&format!("The priority of DSCP {dscp}"), notes)?))
    };
    tallies.into_iter().filter_map(decide).collect()
}

/// Returns the values that the `commands` of a `source` leave in force, of those that `read` finds in each.
/// A command replaces what an earlier one gave the same device. One that may never be run gives way to any that is.
fn in_force<'a>(
    commands: &[Vec<Word<'a>>],
    read: fn(&[Word<'a>]) -> Option<Assignments<'a>>,
    source: &'a Source,
    notes: &mut Notes,
) -> Assignments<'a> {
    let (mut values, mut changes) = (Vec::<(&str, (Word, bool))>::new(), Changes::new(source));
    let (mut devices, mut positions) = (BTreeMap::new(), BTreeMap::new());
    let mut expansions = Expansions::of(source, commands);
    let programs = [&FIRMWARE_TOOLS[..], &["mlnx_qos", "ip"]].concat();
    for command in commands {
        let Some(settings) = read(command) else { continue };
        let rest = shell::arguments(command, &programs).map_or(0, <[_]>::len);
        let program = command.len() - rest - 1;
        let (device, count) = (device_of(command, program), devices.len());
        let device = *devices.entry(device).or_insert(count);
        // Quotes around its program or around an argument leave a command certain, but not those around both.
        let is_certain = command[program..].iter().take(2).any(|it| changes.is_certain(it.text));
        for (name, value) in settings {
            let long = LIST_OPTIONS.iter().find(|it| it.contains(&name)).map(|it| it[0]);
            let name = long.unwrap_or(name);
            if long.is_none() && !is_name(name) && !["mtu", DSCP_OPTION].contains(&name) {
                values.push((name, (value, is_certain)));
                continue;
            }
            let Some(text) = expansions.expand(name, value) else { continue };
            let value = (Word { text, ..value }, is_certain);
            let key = (device, subject(name, text));
            if !positions.contains_key(&key) && deletes_unusual_entry(text) {
                continue;
            }
            let position = *positions.entry(key).or_insert(values.len());
            match values.get_mut(position) {
                // Deleting another entry than the one in force changes nothing.
                Some((_, (earlier, _)))
                    if text.strip_prefix("del,").is_some_and(|it| !earlier.text.ends_with(it)) => {}
                Some((_, earlier)) => {
                    if changes.replaces(name, *earlier, value) {
                        *earlier = value;
                    }
                }
                None => values.push((name, value)),
            }
        }
    }
    // The words of a message before a command look like the name of another host.
    let single = positions.values().map(|&position| values[position]);
    let certain = single.filter(|(_, (_, is_certain))| *is_certain);
    let certain = BTreeMap::from_iter(certain.map(|(name, it)| (subject(name, it.0.text), it)));
    values.retain(|&(name, value)| match certain.get(&subject(name, value.0.text)) {
        Some(&used) if !value.1 && used.0.text != value.0.text => {
            changes.replaces(name, used, value)
        }
        _ => true,
    });
    changes.report(notes);
    expansions.report(notes);
    values.into_iter().map(|(name, (value, _))| (name, value)).collect()
}

/// Returns the options of an `mlnx_qos` command, or the MTU that an `ip` command sets.
fn port_options<'a>(command: &[Word<'a>]) -> Option<Assignments<'a>> {
    let pairs = |words: &[Word<'a>], is_option: fn(&str) -> bool| {
        let parts = words.iter().flat_map(|&word| {
            word.text.split('=').map(move |part| Word { text: unquoted(part), ..word })
        });
        let pairs = parts.filter(|it| !it.text.is_empty()).tuple_windows();
        Vec::from_iter(
            pairs.map(|(option, value)| (option.text, value)).filter(|it| is_option(it.0)),
        )
    };
    if let Some(words) = arguments(command, &["mlnx_qos"]) {
        return Some(pairs(words, |word| word.starts_with('-')));
    }
    let mtu = pairs(shell::arguments(command, &["ip"])?, |word| word == "mtu");
    (!mtu.is_empty()).then_some(mtu)
}

/// Returns the smallest of the MTUs in these `readings`, and notes it if they differ.
fn smallest_mtu(readings: &[Reading], notes: &mut Notes) -> Result<Option<u64>, Error> {
    let parse =
        |it: &Reading| it.text.parse().map_err(|_| it.error("mtu", "write a number of bytes"));
    let mtus: Vec<u64> = readings.iter().map(parse).try_collect()?;
    if !mtus.iter().all_equal() {
        let different = readings.iter().unique_by(|it| it.text);
        let places = first_of(12, different.map(|it| format!("{} at {}", it.text, it.place())));
        notes.check(format!(
            "The hosts' interfaces have different MTUs, and the smallest is used: {places}."
        ));
    }
    Ok(mtus.into_iter().min())
}

fn is_read(command: &[Word]) -> bool {
    firmware_settings(command).is_some() || port_options(command).is_some()
}

pub(super) fn recognises(text: &str) -> bool {
    let is_queried = |line: &str| {
        line.starts_with("Configurations:") || queried(line).is_some_and(|it| is_of_roce(it.0))
    };
    lines_of(text).any(|(_, line)| is_queried(line))
        || shell::commands(text).iter().any(|it| is_read(it))
}

impl<'a> Nics<'a> {
    pub fn read(
        sources: impl Iterator<Item = &'a Source>,
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        let mut nics = Self::default();
        let mut options = BTreeMap::<&str, Vec<Reading>>::new();
        let mut unread = Vec::new();
        for source in sources {
            let reading = |Word { text, line }| Reading { text, source, line };
            let commands = shell::commands(&source.text);
            let lines = commands.iter().filter(|it| has_unread_part(it)).map(|it| it[0].line);
            unread.extend(lines.map(|line| format!("{}:{line}", source.path.display())));
            let lines = |words: &[Word], part| {
                let is_setting =
                    is_read(words) || (part == Part::Message && has_unread_part(words));
                Vec::from_iter(is_setting.then_some(words[0].line))
            };
            shell::report_text(source, lines, notes);
            let assigned = in_force(&commands, firmware_settings, source, notes).into_iter();
            let listed = lines_of(&source.text).filter_map(|(line, text)| {
                queried(text).map(|(name, text)| (name, Word { text, line }))
            });
            for (name, value) in assigned.chain(listed) {
                let port_less = name.rsplit_once("_P").filter(|it| it.1.parse::<u8>().is_ok());
                let name = port_less.map_or(name, |it| it.0);
                nics.firmware.entry(name).or_default().push(reading(value));
            }
            for (option, value) in in_force(&commands, port_options, source, notes) {
                options.entry(option).or_default().push(reading(value));
            }
        }
        if !unread.is_empty() {
            let places = first_of(12, unread);
            notes.check(format!(
                "These commands may set up a NIC or a switch, but could not be read: {places}."
            ));
        }
        nics.read_options(options, notes)?;
        Ok(nics)
    }

    fn read_options(
        &mut self,
        mut options: BTreeMap<&str, Vec<Reading>>,
        notes: &mut Notes,
    ) -> Result<(), Error> {
        // Returns the eight values of the option that has this `name`, each of which `parse` reads.
        let mut eight = |name: &str, parse: fn(&str) -> Option<u16>| {
            let mut tally = Tally::of("NIC");
            for reading in options.remove(name).into_iter().flatten() {
                let values = reading.text.split(',').map(parse).collect::<Option<Vec<_>>>();
                let values = values.filter(|values| values.len() == Priority::COUNT);
                let refuse = || reading.error(name, "give eight values with commas between them");
                tally.add(reading.place(), Some(values.ok_or_else(refuse)?));
            }
            Ok::<_, Error>(tally.decide_showing(
                &format!("mlnx_qos {name}"),
                |it| it.iter().join(","),
                notes,
            ))
        };
        let pfc = eight("--pfc", |it| it.parse().ok().filter(|&flag| flag <= 1))?;
        let class_of = eight("--prio_tc", |it| it.parse().ok().filter(|&class| class < 8))?;
        let shares = eight("--tcbw", |it| it.parse().ok().filter(|&share| share <= 100))?;
        let strict = eight("--tsa", |it| {
            ["strict", "ets", "vendor"].contains(&it).then_some((it == "strict").into())
        })?;
        if let (Some(shares), None) = (&shares, &strict) {
            notes.left_out(format!(
                "mlnx_qos --tcbw {}, because no --tsa says which classes share a link.",
                shares.iter().join(",")
            ));
        }
        let by_priority = |by_class: Vec<u16>| match &class_of {
            Some(class_of) => class_of.iter().map(|&class| by_class[usize::from(class)]).collect(),
            None => by_class,
        };
        let set = |flags: Vec<u16>| {
            Vec::from_iter(classes::all().filter(|it| flags[it.index()] == 1)).into()
        };
        self.pfc = pfc.map(set);
        self.strict = strict.map(by_priority).map(set);
        self.shares = shares.map(by_priority);
        self.mtu = smallest_mtu(&options.remove("mtu").unwrap_or_default(), notes)?;
        let entries = options.entry(DSCP_OPTION).or_default();
        self.by_dscp = dscp_map(entries, notes);
        entries.retain(|entry| dscp_entry(entry.text).is_none());
        // The model's NICs class packets by DSCP, and size their own headroom.
        let is_as_modelled = |option: &str, text: &str| {
            matches!((option, text), ("-i" | "--interface", _) | ("--trust", "dscp"))
        };
        let all = options.iter().flat_map(|(option, all)| all.iter().map(move |it| (*option, it)));
        let unread = Vec::from_iter(all.filter(|&(option, it)| !is_as_modelled(option, it.text)));
        if !unread.is_empty() {
            let unread = unread
                .iter()
                .map(|(option, it)| format!("{option} {}", it.source.quote(it.text, it.line)));
            notes.left_out(format!("These options of mlnx_qos: {}.", first_of(12, unread)));
        }
        Ok(())
    }

    /// Returns the number that most ports have for the firmware's setting `name`.
    pub fn number(&self, name: &str, notes: &mut Notes) -> Result<Option<u32>, Error> {
        let mut tally = Tally::of("NIC port");
        for reading in self.firmware.get(name).into_iter().flatten() {
            let refuse =
                || reading.error(name, "write a whole number, or a word with one as in True(1)");
            tally.add(reading.place(), Some(reading.number().ok_or_else(refuse)?));
        }
        Ok(tally.decide(name, notes))
    }

    /// Returns whether the firmware of most ports has selective repeat turned on.
    pub fn has_selective_repeat(&self, notes: &mut Notes) -> Result<bool, Error> {
        Ok(self.number(SELECTIVE_REPEAT, notes)? > Some(0))
    }

    /// Adds the scheme and its parameters to `draft`, for data on this `priority`.
    pub fn describe(
        &self,
        priority: Priority,
        trims: bool,
        draft: &mut Draft,
        notes: &mut Notes,
    ) -> Result<(), Error> {
        let mut read = BTreeSet::from(["CNP_DSCP".to_owned(), "CNP_802P_PRIO".to_owned()]);
        read.extend(nvidia::parameters(&Dcqcn::default()).map(|it| it.name.to_uppercase()));
        let mut number = |name: &str, notes: &mut Notes| {
            read.insert(name.to_uppercase());
            self.number(&name.to_uppercase(), notes)
        };
        match number("ROCE_CC_PRIO_MASK", notes)? {
            Some(mask) if mask >> priority.index() & 1 == 0 => {
                let origin = format!(
                    "ROCE_CC_PRIO_MASK is {mask}, which turns DCQCN off on priority {priority}"
                );
                draft.set("schemes", "[\"pfc-only\"]", &origin);
            }
            _ => draft.set(
                "schemes",
                "[\"dcqcn\"]",
                "what the NICs run; add others to compare with it",
            ),
        }
        self.describe_dcqcn(draft, notes)?;
        for fixed in FIXED_PARAMETERS {
            if let Some(value) =
                number(fixed.name, notes)?.filter(|&it| it != u32::from(fixed.default))
            {
                let (name, behaviour) = (fixed.name.to_uppercase(), fixed.behaviour);
                notes.left_out(format!("{name} is {value}, but in the model {behaviour}."));
            }
        }
        for (name, for_dcqcn) in nvidia::DCQCN_SWITCHES {
            if number(name, notes)?.is_some_and(|value| (value > 0) != (for_dcqcn > 0)) {
                let state = if for_dcqcn > 0 { "off" } else { "on" };
                notes.check(format!(
                    "{name} is {state}, so the NICs may be running a program in place of DCQCN."
                ));
            }
        }
        if number("LINK_TYPE", notes)? == Some(1) {
            notes.check(
                "LINK_TYPE says that the NICs' ports are InfiniBand, but RoCE is simulated.",
            );
        }
        read.insert(SELECTIVE_REPEAT.to_owned());
        if self.has_selective_repeat(notes)? {
            draft.set_text("nic.recovery", "selective-repeat", SELECTIVE_REPEAT);
        } else if trims {
            draft.set_text(
                "nic.recovery",
                "selective-repeat",
                "assumed, because trimming needs it",
            );
            notes.assumed(
                "The switches trim packets, so the NICs answer those and use selective repeat.",
            );
        }
        let routing = self.firmware.get("ROCE_ADAPTIVE_ROUTING_EN");
        if routing.is_some_and(|all| all.iter().all(|it| it.number() == Some(0))) {
            read.insert("ROCE_ADAPTIVE_ROUTING_EN".to_owned());
        }
        self.note_unread(&read, notes);
        Ok(())
    }

    fn describe_dcqcn(&self, draft: &mut Draft, notes: &mut Notes) -> Result<(), Error> {
        let mut missing = Vec::new();
        for parameter in nvidia::parameters(&Dcqcn::default()) {
            let (name, key) =
                (parameter.name.to_uppercase(), format!("scheme.dcqcn.{}", parameter.key));
            match self.number(&name, notes)? {
                None => missing.push(name),
                Some(value) if !parameter.range.contains(&value) => notes.check(format!(
                    "{name} is {value}, which the model cannot take, so it keeps NVIDIA's default of {}.",
                    parameter.accepted()
                )),
                Some(value) => {
                    let (text, origin) = (parameter.unit.in_scenario(value.into()), format!("{name} = {value}"));
                    let is_bare = text.parse::<f64>().is_ok() || text.parse::<bool>().is_ok();
                    if is_bare { draft.set(&key, text, &origin) } else { draft.set_text(&key, text, &origin) }
                }
            }
        }
        if self.firmware.is_empty() {
            notes.assumed("The NICs run DCQCN with NVIDIA's defaults. To be sure, add the output of `mlxconfig query`.");
        } else if !missing.is_empty() {
            notes.assumed(format!(
                "These settings of DCQCN have NVIDIA's defaults: {}.",
                first_of(13, missing)
            ));
        } else {
            notes.assumed("The firmware's DCQCN settings are in force. Files in sysfs or debugfs can override them.");
        }
        Ok(())
    }

    fn note_unread(&self, read: &BTreeSet<String>, notes: &mut Notes) {
        let unread = self.firmware.iter().filter(|(name, _)| !read.contains(**name));
        let (of_roce, others): (Vec<_>, Vec<_>) = unread.partition(|(name, _)| is_of_roce(name));
        if !of_roce.is_empty() {
            let settings = of_roce.iter().map(|(name, all)| format!("{name}={:.40}", all[0].text));
            notes
                .left_out(format!("These settings of the NICs' RoCE: {}.", first_of(40, settings)));
        }
        if !others.is_empty() {
            let (count, names) =
                (counted(others.len(), "other setting"), others.iter().map(|it| it.0));
            notes.left_out(format!("{count} of the NICs' firmware: {}.", first_of(6, names)));
        }
    }
}

impl Reading<'_> {
    fn place(&self) -> String {
        format!("{}:{}", self.source.path.display(), self.line)
    }

    fn error(&self, name: &str, remedy: &str) -> Error {
        self.source.error(self.line, format!("{name} cannot be `{:.40}`", self.text), remedy)
    }

    /// Reads `300`, `0xff`, `True(1)` or `ETH`.
    fn number(&self) -> Option<u32> {
        let text = self.text.to_lowercase();
        match text.strip_suffix(')').and_then(|it| it.rsplit('(').next()).unwrap_or(&text) {
            "false" => Some(0),
            "true" | "ib" => Some(1),
            "eth" => Some(2),
            hex if hex.starts_with("0x") => u32::from_str_radix(&hex[2..], 16).ok(),
            decimal => decimal.parse().ok(),
        }
    }
}
