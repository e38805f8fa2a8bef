//! The variables of NCCL with which each collective of a log ran, and what they keep a calibration from repeating.

use std::collections::{BTreeMap, BTreeSet};

use fabric_config::import::NcclEnvironment;
use fabric_model::settings::Algorithms;
use fabric_model::workload::Operation;

use super::nccl_tests::is_command;
use super::rack::Rack;
use super::section::{Test, TestKind};
use super::streams::{Line, lines_of};
use crate::Error;

/// A test's variables are sought in this many different lines, and so are those that earlier tests leave it.
const MAX_LINES: usize = 200;

/// Gives each collective among the `tests` of a log its variables. The tests are keyed by their headers' lines.
///
/// A test has those in the lines since the table before it, and those that any earlier line exports. If it is not
/// clear which command ran it, the variables in which the commands differ are unknown.
pub(super) fn add_to(tests: &mut BTreeMap<usize, Test>, text: &str) {
    let lines = Vec::from_iter(
        lines_of(text)
            .filter(|it| it.text.contains("NCCL_") || is_command(it.text) || lists_all(it)),
    );
    let until = |line: usize| lines.partition_point(|it| it.number <= line);
    let collectives = tests.iter_mut().filter(|it| matches!(it.1.kind, TestKind::Collective(..)));
    let (mut ends, mut exports, mut start) = (BTreeSet::new(), Vec::new(), 0);
    let (mut of_last_command, mut listed) = (Variables::default(), BTreeMap::new());
    for (&header, test) in collectives {
        // The tables of several processes may be mixed, so the one before it is the last that has ended.
        let after = ends.range(..header).next_back().map_or(0, |&end| until(end));
        ends.insert(test.last_line);
        exports.extend(lines[start..after].iter().filter(|it| outlasts_command(it)).copied());
        exports.drain(..exports.len().saturating_sub(MAX_LINES));
        start = after;

        let own = distinct(&lines[after..until(test.last_line)]);
        let read = |earlier: &[Line], lines: &[Line]| {
            let lasting = earlier.iter().filter(|it| outlasts_command(it));
            NcclEnvironment::of(&String::from_iter(
                exports.iter().chain(lasting).chain(lines).map(as_command),
            ))
        };
        let is_before_table = |&at: &usize| own[at].number < header && is_command(own[at].text);
        let commands = Vec::from_iter((0..own.len()).filter(is_before_table));
        let (earlier, last) = own.split_at(commands.iter().nth_back(1).map_or(0, |at| at + 1));
        test.environment = read(earlier, last);
        let mut rival = match commands[..] {
            [] => of_last_command.clone(),
            [first, ..] => Variables::of(&read(&[], &own[..=first])),
        };
        // What `env` printed before an earlier test may still hold.
        own.iter().for_each(|line| update_listed(&mut listed, line));
        let unseen = listed.iter().filter(|it| !test.environment.values.contains_key(it.0));
        rival.possible.extend(unseen.map(|(name, it)| (name.clone(), it.clone())));
        let is_logged = |name: &str| {
            let words = format!("NCCL_{name} set by environment");
            own.iter().any(|it| it.text.contains(&words))
        };
        let values = &test.environment.values;
        rival.possible.retain(|(name, it)| values.get(name) != Some(it) && !is_logged(name));
        rival.unknown.retain(|name| !values.contains_key(name));
        test.environment.unknown.extend(rival.unknown);
        test.environment.unknown.extend(rival.possible.iter().map(|it| it.0.clone()));
        if !commands.is_empty() {
            of_last_command = Variables::of(&test.environment);
            of_last_command.possible.extend(rival.possible.iter().cloned());
        }
        test.possible_values = rival.possible;
    }
}

/// The variables with which a test may have run.
#[derive(Clone, Default)]
struct Variables {
    possible: BTreeSet<(String, String)>,
    /// Those that may have any value.
    unknown: BTreeSet<String>,
}

impl Variables {
    fn of(environment: &NcclEnvironment) -> Self {
        let NcclEnvironment { values, unknown, .. } = environment.clone();
        Self { possible: values.into_iter().collect(), unknown }
    }
}

/// Brings the variables that a log has `listed` up to date with its next `line`. Lines that print some variables may be a
/// script's labels, so they say nothing of the others.
fn update_listed(listed: &mut BTreeMap<String, String>, line: &Line) {
    if lists_all(line) {
        listed.clear();
    } else if is_listing(line) {
        listed.extend(NcclEnvironment::of(&as_command(line)).values);
    }
    for command in line.text.split([';', '&']) {
        let arguments = command.split_whitespace().skip_while(|&it| it != "unset");
        arguments.filter_map(|it| it.strip_prefix("NCCL_")).for_each(|it| _ = listed.remove(it));
    }
}

/// Whether a `line` is a command such as `env | grep NCCL`.
fn lists_all(line: &Line) -> bool {
    line.text.trim_end_matches(['_', '\'', '"']).ends_with("NCCL")
        && line.text.contains("grep")
        && line.text.split([' ', '|']).any(|it| it == "env" || it == "printenv")
}

/// Whether a `line` only shows variables, behind any label, and is no part of a command that is given them.
fn is_listing(line: &Line) -> bool {
    let Some(at) = line.text.find("NCCL_") else { return false };
    let (label, assignments) = line.text.split_at(at);
    let is_option = label.split_whitespace().next_back().is_some_and(|it| it.starts_with('-'));
    assignments.split_whitespace().all(|it| it.contains('=') && !it.ends_with('\\'))
        && (!is_option || label.ends_with("declare -x "))
        && !is_command(line.text)
        && !outlasts_command(line)
}

/// Returns the first of the `lines` that matter. Every rank logs the same variables, so those are taken once.
fn distinct<'a>(lines: &[Line<'a>]) -> Vec<Line<'a>> {
    let mut logged = BTreeSet::new();
    let is_new = |line: &&Line<'a>| match line.text.split_once("NCCL INFO ") {
        Some((_, message)) => message.contains(" set by environment to ") && logged.insert(message),
        None => !line.text.contains("NCCL WARN "),
    };
    lines.iter().filter(is_new).take(MAX_LINES).copied().collect()
}

fn outlasts_command(line: &Line) -> bool {
    line.text.split([' ', ';']).any(|word| word == "export" || word == "unset")
}

/// Returns a `line` as a line of a script. Root's prompt, or a `#` before the command of a test, begins no comment.
fn as_command(line: &Line) -> String {
    let text = line.text.trim_end_matches('\\');
    let after_mark = text.strip_prefix('#').filter(|_| is_command(text));
    format!("{}\n", after_mark.unwrap_or(text))
}

/// Returns why the model cannot repeat a `test` on the `rack`, if it cannot. Nothing may then be fitted to it.
pub(super) fn obstacle(test: &Test, rack: &Rack) -> Result<Option<String>, Error> {
    let TestKind::Collective(operation, ranks) = &test.kind else { return Ok(None) };
    let (NcclEnvironment { values, unknown, .. }, nccl) =
        (&test.environment, &rack.fabric.settings.nccl);
    if test.has_doubtful_servers {
        return Ok(Some(
            "its ranks all print one server's name and the same GPU, so it may have run on one server or on \
             several. Give each server its own name in the `Rank` lines"
                .to_owned(),
        ));
    }
    for (name, key, is_given) in
        [("ALGO", "algo", nccl.algo.is_some()), ("PROTO", "proto", nccl.proto.is_some())]
    {
        if unknown.contains(name) && (!is_given || values.contains_key(name)) {
            return Ok(Some(format!(
                "the log does not show which NCCL_{name} it ran with. Put its own command, with the value, before \
                 its table, or run it with NCCL_DEBUG=INFO, or set `nccl.{key}`"
            )));
        }
    }
    let hosts = rack.hosts(test)?;
    let topology = &rack.fabric.topology;
    let crosses_network = hosts[1..].iter().any(|&it| !topology.share_domain(hosts[0], it));
    let uses_domain = hosts[1..].iter().any(|&it| topology.share_domain(hosts[0], it));
    let nics = hosts[..ranks[0]].iter().filter(|&&it| topology.has_nic(it)).count();
    let changes_path = |name: &str, value: &str| match name {
        "ALGO" => value.parse().is_ok_and(|allowed| !is_modelled(allowed, *operation)),
        "P2P_DISABLE" => uses_domain && value == "1",
        "P2P_LEVEL" => uses_domain && (value == "0" || value.eq_ignore_ascii_case("LOC")),
        "MNNVL_ENABLE" => {
            value == "0" && ranks.len() > 1 && topology.share_domain(hosts[0], hosts[ranks[0]])
        }
        "IB_DISABLE" => crosses_network && value == "1",
        "NET" => crosses_network && value.eq_ignore_ascii_case("socket"),
        "IB_HCA" => crosses_network && listed_nics(value).is_some_and(|listed| listed < nics),
        _ => false,
    };
    let sure = values.iter().map(|(name, value)| ("ran", name, value));
    let possible = test.possible_values.iter().map(|(name, value)| ("may have run", name, value));
    Ok(sure.chain(possible).find(|(_, name, value)| changes_path(name, value)).map(|(ran, name, value)| {
        format!("it {ran} with NCCL_{name}={value:.60}, which the model cannot follow. Run it without that")
    }))
}

fn is_modelled(allowed: Algorithms, operation: Operation) -> bool {
    match operation {
        Operation::AllReduce => !allowed.of_all_reduce().is_empty(),
        _ => !allowed.others_without_ring().contains(&&*operation.to_string().replace('-', "")),
    }
}

/// Returns how many NICs a `list` in `NCCL_IB_HCA` names, unless it excludes some or has a prefix such as `mlx5`.
fn listed_nics(list: &str) -> Option<usize> {
    let names = list.trim_start_matches('=').split(',').filter_map(|it| it.split(':').next());
    let names = BTreeSet::from_iter(names);
    // Whole names end in a device's number, as `mlx5_0` does, or in its slot or function, as `rocep24s0` does.
    let is_whole = |name: &&str| {
        name.rsplit_once(['_', 's', 'f']).is_some_and(|it| it.1.parse::<u32>().is_ok())
    };
    let is_exact = list.starts_with('=') || names.iter().all(is_whole);
    (!list.starts_with('^') && is_exact).then_some(names.len())
}

/// Returns a note on the variables of a `test`, if it has any.
pub(super) fn note(test: &Test) -> Option<String> {
    let NcclEnvironment { sets, unknown, .. } = &test.environment;
    let applied = (!sets.is_empty()).then(|| {
        format!(
            "Its variables of NCCL were simulated as {}, which the fitted file leaves out.",
            sets.join(", ")
        )
    });
    let open = (!unknown.is_empty()).then(|| {
        let names = Vec::from_iter(unknown.iter().take(12).map(|it| format!("NCCL_{it:.40}")));
        format!("The log does not show its value of {}.", names.join(", "))
    });
    let sentences = Vec::from_iter(applied.into_iter().chain(open));
    (!sentences.is_empty()).then(|| format!("{}: {}", test.place, sentences.join(" ")))
}
