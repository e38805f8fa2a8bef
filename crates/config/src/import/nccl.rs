//! Reads NCCL's variables from an environment file, `nccl.conf` or a job's script, and from `env_lists`.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::Priority;
use fabric_model::settings::{Algorithms, NcclAlgorithm, NcclSettings, Protocols};
use fabric_model::units::{Bytes, Duration, ParseError};

use super::draft::Draft;
use super::env_lists;
use super::expansion::{Expansions, is_default};
use super::input::{Error, Source};
use super::nccl_numbers::{CHANNEL_LIMITS, COUNTS, FLAGS, Number, SIZES, range_of};
use super::notes::{Notes, first_of};
use super::shell::{self, Changes, Word, is_computed, is_of_name, unquoted};

/// What may come directly before a variable's name in a word: an option, the prefix with which Apptainer or
/// Singularity hands a variable to a container, or the line break of a `printf`.
const PREFIXES: [&str; 5] = ["-e", "-x", "APPTAINERENV_", "SINGULARITYENV_", "\\n"];
/// These words only hand the variables that follow them to another program.
const EXPORTS: [&str; 6] = ["export", "readonly", "declare", "-x", "-e", "--env"];

/// The variables whose values are lists.
const LISTS: [&str; 2] = ["ALGO", "PROTO"];

/// Each variable's value is sought in the rest of its word, so a hostile word could take very long.
const MAX_IN_A_WORD: usize = 1000;

/// Each variable, without `NCCL_`, with its value.
pub(super) struct Variables<'a>(BTreeMap<&'a str, Value<'a>>);

#[derive(Clone, Copy)]
struct Value<'a> {
    text: &'a str,
    source: &'a Source,
    line: usize,
    /// Whether the script is certain to apply it.
    is_certain: bool,
}

impl Value<'_> {
    /// Returns the number that it gives the variable `name`. A value that may be part of a message counts
    /// only if it can be taken as it is written.
    fn number(self, name: &str) -> Option<Number> {
        Number::of(name, self.text).filter(|number| self.is_certain || number.change.is_none())
    }

    /// Notes it if the variable `name` is a number, and is not simulated as it is written.
    fn check_number(self, name: &str, notes: &mut Notes) {
        let Self { text, source, line, is_certain } = self;
        let Some(range) = range_of(name).filter(|_| is_certain && !text.is_empty()) else { return };
        let number = self.number(name);
        let older = Number::leniently(name, text).map(|it| it.value);
        let older = older.filter(|&it| Some(it) != number.map(|it| it.value));
        let older = older.map_or(String::new(), |value| {
            format!(
                " NCCL before 2.32.6 takes it as {value}, so write that if you run such a version."
            )
        });
        let fate = match number {
            Some(Number { change: None, .. }) if older.is_empty() => return,
            Some(Number { value, change: None }) => format!("counts as {value}"),
            Some(Number { value, change: Some(reason) }) => {
                format!("counts as {value}, because {reason}")
            }
            None => {
                format!(
                    "is not used, because it is no {}number from {} to {}",
                    if older.is_empty() { "" } else { "decimal " },
                    range.start(),
                    range.end()
                )
            }
        };
        let path = source.path.display();
        notes.check(format!("NCCL_{name}={text:.40} at {path}:{line} {fate}.{older}"));
    }
}

/// Returns the value at the start of `rest`, which is what follows an equals sign in a word. The word may go
/// on with other variables, or with the punctuation of a list in JSON, YAML or Python.
fn value_in(rest: &str) -> &str {
    if let Some(escaped) = rest.strip_prefix("\\\"") {
        return escaped.split('\\').next().unwrap_or_default();
    }
    let ends_at = |&at: &usize| match &rest.as_bytes()[at..] {
        [b'"' | b'\'', b'}', ..] | [b']', ..] => !rest[..at].contains(['[', '{']),
        [b'"' | b'\'', b',' | b']' | b')', ..] | [b'\\', b'n' | b'"', ..] | [b','] => true,
        // A value may have commas of its own, as a list of devices does.
        [b',', ..] => rest[at + 1..].trim_start_matches(is_of_name).starts_with('='),
        _ => false,
    };
    unquoted(&rest[..(0..rest.len()).find(ends_at).unwrap_or(rest.len())]).trim_end()
}

/// Iterates over the variables that a `word` of a script names, other than to expand or quote them. Each comes
/// with its value, if the word gives it one. A word may list several, as Slurm's `--export` does.
pub(super) fn mentions(word: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
    word.match_indices("NCCL_").take(MAX_IN_A_WORD).filter_map(|(start, prefix)| {
        let (before, rest) = (&word[..start], &word[start + prefix.len()..]);
        let is_in_a_name =
            before.ends_with(is_of_name) && !PREFIXES.iter().any(|it| before.ends_with(it));
        let (name, after) = rest.split_at(rest.find(|it| !is_of_name(it)).unwrap_or(rest.len()));
        let is_expanded = ["$", "${", "`"].iter().any(|it| before.ends_with(it));
        // `${NAME:=value}` sets a variable only if the environment has not.
        if before.ends_with("${") && (after.starts_with(":=") || after.starts_with('=')) {
            return Some((name, None));
        }
        let value = after.strip_prefix('=').map(value_in);
        let is_named = !name.is_empty() || after.starts_with(['$', '%', '{']);
        (!is_expanded && !is_in_a_name && is_named).then_some((name, value))
    })
}

/// Returns whether `value` is that of the variable `name` itself, as in `-x NCCL_IB_TC=$NCCL_IB_TC`.
fn is_own_value(name: &str, value: &str) -> bool {
    let braced = || value.strip_prefix("${NCCL_")?.strip_suffix('}');
    value.strip_prefix("$NCCL_").or_else(braced) == Some(name)
}

pub(super) fn recognises(text: &str) -> bool {
    let mut words = shell::commands(text).into_iter().flatten();
    // Python's `os.environ["NAME"] = value` is not read, but it gets a note with its line.
    words.any(|Word { text, .. }| {
        mentions(text).any(|(_, value)| value.is_some() || text.contains("os.environ"))
    })
}

/// Returns the environment in which any script of `source` starts. Each value is certain to apply.
fn listed_variables<'a>(
    source: &'a Source,
    notes: &mut Notes,
) -> BTreeMap<&'a str, (Word<'a>, bool)> {
    let (mut listed, mut others) = (BTreeMap::new(), BTreeMap::new());
    for (name, value) in env_lists::variables(&source.text) {
        let (first, _) = *listed.entry(name).or_insert((value, true));
        if first.text != value.text {
            others.entry(name).or_insert((first, value));
        }
    }
    for (name, (first, other)) in others {
        notes.check(format!(
            "NCCL_{name:.40} is {:.40} at {}:{}, which is used, but {:.40} on line {}.",
            first.text,
            source.path.display(),
            first.line,
            other.text,
            other.line
        ));
    }
    listed
}

/// Returns the variables that `source` leaves set, and notes any that it names in some other way.
fn variables_of<'a>(source: &'a Source, notes: &mut Notes) -> Variables<'a> {
    let listed = listed_variables(source, notes);
    let (mut set, mut unread, mut exported) = (listed.clone(), BTreeMap::new(), BTreeMap::new());
    let mut changes = Changes::new(source);
    let (commands, items) = (shell::commands(&source.text), env_lists::items(&source.text));
    let mut expansions = Expansions::of(source, &commands);
    for (name, given) in &mut set {
        *given = expanded(name, *given, &mut expansions);
    }
    for command in commands {
        let unsets = shell::arguments(&command, &["unset"]).is_some();
        let mut exports = false;
        for Word { text, line } in command {
            exports = (exports && text != "-n")
                || EXPORTS.contains(&text)
                || text.starts_with("--export");
            for (name, value) in mentions(text) {
                let is_certain = changes.is_certain(name) || items.contains(&line);
                // An array is never certain, and its last item is followed by its bracket.
                let item = value.and_then(|it| it.strip_suffix(')'));
                let value =
                    item.filter(|it| !is_certain && !it.contains('(')).map(unquoted).or(value);
                let given = (Word { text: value.unwrap_or("unset"), line }, is_certain);
                let mut replaces = |earlier: Option<&(Word, bool)>, given| {
                    earlier
                        .is_none_or(|&it| changes.replaces(&format!("NCCL_{name:.40}"), it, given))
                };
                match value {
                    Some(value) if is_own_value(name, value) => {
                        _ = exported.entry(name).or_insert(line)
                    }
                    Some(_) => {
                        let given = expanded(name, given, &mut expansions);
                        if replaces(set.get(name), given) {
                            set.insert(name, given);
                        }
                    }
                    None if unsets => {
                        if replaces(set.get(name), given) {
                            set.remove(name);
                        }
                    }
                    None if exports && !text.contains("${") => {
                        _ = exported.entry(name).or_insert(line)
                    }
                    None => _ = unread.entry(name).or_insert(line),
                }
            }
        }
    }
    changes.report(notes);
    expansions.report(notes);
    unread.retain(|name, _| !listed.contains_key(name));
    unread.extend(exported.into_iter().filter(|(name, _)| !set.contains_key(name)));
    note_unread(source, &unread, &items, notes);
    let value = |(Word { text, line }, is_certain)| Value { text, source, line, is_certain };
    Variables(set.into_iter().map(|(name, given)| (name, value(given))).collect())
}

/// Returns the value that is `given` to the variable `name` as far as it can be worked out, and whether it
/// is certain. One that cannot be worked out is not, so it gives way to any other.
fn expanded<'a>(
    name: &str,
    given: (Word<'a>, bool),
    expansions: &mut Expansions<'a>,
) -> (Word<'a>, bool) {
    let (word, is_certain) = given;
    if range_of(name).is_none() && !LISTS.contains(&name) {
        return given;
    }
    // A launcher may have a default such as `auto`, which it tests for and never gives to NCCL.
    let is_invalid = |list: &str| match name {
        "ALGO" => list.parse::<Algorithms>().is_err(),
        "PROTO" => list.parse::<Protocols>().is_err(),
        _ => false,
    };
    match expansions.expand(&format!("NCCL_{name}"), word) {
        Some(text) if is_computed(word.text) && !text.is_empty() && is_invalid(text) => {
            (Word { text, ..word }, false)
        }
        Some(text) => (Word { text, ..word }, is_certain && !text.contains('\\')),
        None => (word, false),
    }
}

/// Notes the settings that `source` only prints or may never apply, apart from those on the lines of a
/// list's `items`. Also notes the variables that are `unread`, each of which has its line.
fn note_unread(
    source: &Source,
    unread: &BTreeMap<&str, usize>,
    items: &BTreeSet<usize>,
    notes: &mut Notes,
) {
    // A message that shows a variable's own value has no setting.
    let is_setting = |word: &&Word| {
        !items.contains(&word.line)
            && mentions(word.text).any(|(_, value)| {
                value.map_or(word.text.contains("${NCCL_"), |it| !it.contains("NCCL_"))
            })
    };
    let lines = |words: &[Word], _| words.iter().filter(is_setting).map(|it| it.line).collect();
    shell::report_text(source, lines, notes);
    if !unread.is_empty() {
        let path = source.path.display();
        let places =
            unread.iter().map(|(name, line)| format!("{path}:{line} names NCCL_{name:.40}"));
        let places = first_of(12, places);
        notes.check(format!(
            "Only `NAME=value` is read as setting a variable, but {places} in another way."
        ));
    }
}

/// Leaves in an export's `files` only the channels and the algorithm that are for all jobs.
///
/// Each file has the scenario's, unless the jobs on its priority choose their own. Such a choice fixes
/// the number of channels or names an algorithm, so a file that does not has the scenario's. If all do,
/// the first is taken.
fn remove_choices_of_jobs(files: &mut [&mut Variables], notes: &mut Notes) {
    let fixes_channels = |file: &Variables| {
        let usual = NcclSettings::default();
        let count = |name: &str, usual: u8| {
            file.0.get(name).map_or(Some(usual.into()), |it| Some(it.number(name)?.value))
        };
        count("MIN_NCHANNELS", usual.min_nchannels) == count("MAX_NCHANNELS", usual.max_nchannels)
    };
    let for_channels = files.iter().position(|file| !fixes_channels(file)).unwrap_or(0);
    let for_algorithm = files.iter().position(|file| !file.0.contains_key("ALGO")).unwrap_or(0);
    let mut removed = Vec::new();
    for (name, used) in
        [("MIN_NCHANNELS", for_channels), ("MAX_NCHANNELS", for_channels), ("ALGO", for_algorithm)]
    {
        let used = files.get(used).and_then(|file| file.0.get(name)).map(|it| it.text);
        for file in files.iter_mut().filter(|it| it.0.get(name).map(|it| it.text) != used) {
            if let Some(Value { text, source, .. }) = file.0.remove(name) {
                removed.push(format!("NCCL_{name}={text:.40} in {}", source.path.display()));
            }
        }
    }
    if !removed.is_empty() {
        notes.check(format!(
            "A scenario's [nccl] is for all jobs, so it lacks what only those on some priorities have. \
             Give these jobs their own `channels` or `algorithm`: {}.",
            first_of(24, removed)
        ));
    }
}

/// Adds to `draft` what the `list` in `NCCL_ALGO` allows, and notes where it allows nothing that is modelled.
fn describe_algorithms(allowed: Algorithms, list: &str, draft: &mut Draft, notes: &mut Notes) {
    let mut unmodelled = allowed.others_without_ring();
    match allowed.of_all_reduce()[..] {
        [] => unmodelled.push("allreduce"),
        [NcclAlgorithm::Ring] => draft.set_text("nccl.algo", "ring", "NCCL_ALGO"),
        [NcclAlgorithm::Tree] => draft.set_text("nccl.algo", "tree", "NCCL_ALGO"),
        _ => {}
    }
    if !unmodelled.is_empty() {
        notes.left_out(format!(
            "NCCL_ALGO={list:.60} allows no algorithm that is modelled for {}, so the tuner chooses \
             for those as if it were not set.",
            unmodelled.join(", ")
        ));
    }
}

impl<'a> Variables<'a> {
    /// Reads all the `sources`. In one file the last value counts, and among files the first does.
    /// But one that may never be applied gives way to one that is.
    pub fn read(sources: impl Iterator<Item = &'a Source>, notes: &mut Notes) -> Self {
        let mut sources = Vec::from_iter(sources);
        // An export's `nccl.env` is for its first job, and `nccl-priority-4.env` for another.
        sources.sort_by_key(|it| it.is_exported_nccl.then(|| it.path.as_os_str().len()));
        let mut files = Vec::from_iter(sources.iter().map(|it| variables_of(it, notes)));
        let exported = files.iter_mut().zip(&sources).filter(|it| it.1.is_exported_nccl);
        remove_choices_of_jobs(&mut Vec::from_iter(exported.map(|it| it.0)), notes);
        let mut values = Vec::from_iter(files.into_iter().flat_map(|it| it.0));
        let is_own_file = |source: &&&Source| {
            source.path.extension().is_some_and(|it| it == "conf")
                && !source.text.lines().any(|line| line.trim_start().starts_with("export "))
        };
        let own_files = BTreeSet::from_iter(sources.iter().filter(is_own_file).map(|it| &it.path));
        // NCCL prefers its environment to its own file, and a default is only for what nothing has set.
        values.sort_by_key(|&(name, Value { text, source, is_certain, .. })| {
            (
                !is_certain,
                own_files.contains(&source.path),
                is_default(&source.text, &format!("NCCL_{name}"), text),
            )
        });
        let mut all = BTreeMap::new();
        for (name, found) in values {
            let used = *all.entry(name).or_insert(found);
            let [used_text, found_text] = [used, found].map(|it| it.text);
            if used_text != found_text {
                let (first, other) = (used.source.path.display(), found.source.path.display());
                notes.check(format!(
                    "NCCL_{name} is {used_text} in {first}, which is used, but {found_text} in {other}."
                ));
            }
        }
        Self(all)
    }

    /// Iterates over the variables, each with its value as it is written.
    pub fn iter(&self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.iter().map(|(&name, value)| (name, value.text))
    }

    /// Keeps only the variables that are `wanted` by their names.
    pub fn retain(&mut self, wanted: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| wanted(name));
    }

    /// Returns the number that is in force for the variable `name`, if it is set.
    fn number(&self, name: &str) -> Option<u64> {
        Some(self.0.get(name)?.number(name)?.value)
    }

    /// Returns the DSCP value of NCCL's data, if its traffic class is set.
    pub fn dscp(&self) -> Option<u8> {
        self.number("IB_TC").map(|class| class as u8 >> 2)
    }

    /// Adds the settings to `draft`. `priority_of` maps a DSCP value as the switches do.
    pub fn describe(
        &self,
        priority_of: impl Fn(u8) -> Priority,
        draft: &mut Draft,
        notes: &mut Notes,
    ) -> Result<(), Error> {
        if !self.0.is_empty() && self.number("IB_TIMEOUT").is_none() {
            notes.assumed("NCCL's QPs have its default timeout of 20, which is 4.3 s.");
        }
        let mut unread = Vec::new();
        for (&name, &value) in &self.0 {
            let Value { text, source, line, .. } = value;
            let quoted = || format!("NCCL_{name}={}", source.quote(text, line));
            let (key, origin) = (format!("nccl.{}", name.to_lowercase()), format!("NCCL_{name}"));
            value.check_number(name, notes);
            match (name, self.number(name)) {
                ("ALGO" | "PROTO", _) if !text.is_empty() => {
                    let read = match name {
                        "ALGO" => {
                            text.parse().map(|it| describe_algorithms(it, text, draft, notes))
                        }
                        _ => text.parse().map(|it: Protocols| draft.set_text(&key, it, &origin)),
                    };
                    match read {
                        Ok(()) => {}
                        Err(_) if !value.is_certain => unread.push(quoted()),
                        Err(ParseError(remedy)) => {
                            let problem = format!("NCCL_{name} cannot be `{text:.60}`");
                            return Err(source.error(line, problem, &remedy));
                        }
                    }
                }
                (_, Some(count)) if COUNTS.contains(&name) => draft.set(&key, count, &origin),
                (_, Some(size)) if SIZES.contains(&name) => {
                    draft.set_text(&key, Bytes(size), &origin)
                }
                (_, Some(flag)) if FLAGS.contains(&name) => draft.set(&key, flag > 0, &origin),
                (_, Some(_)) if name == "IB_TC" || CHANNEL_LIMITS.contains(&name) => {}
                ("IB_FIFO_TC", Some(class)) => {
                    draft.set("nccl.ib_fifo_priority", priority_of(class as u8 >> 2), &origin);
                }
                ("IB_TIMEOUT", Some(exponent @ 1..=31)) => {
                    draft.set_text("nccl.rto", Duration::from_nanos(4096 << exponent), &origin);
                }
                ("IB_TIMEOUT", Some(_)) => {
                    draft.set_text("nccl.rto", NcclSettings::MAX_RTO, &origin);
                    notes.assumed(format!(
                        "{} means that QPs never time out. They are given the longest timeout, \
                         which is over two hours.",
                        quoted()
                    ));
                }
                _ => unread.push(quoted()),
            }
        }
        if !unread.is_empty() {
            notes.left_out(format!("These variables: {}.", first_of(40, unread)));
        }
        self.describe_channels(draft, notes);
        Ok(())
    }

    /// Adds the limits on channels that are in force, and notes each variable that another overrides.
    ///
    /// A name with `NCHANNELS` replaces that with `NRINGS`. NCCL then applies the lower of its two maxima
    /// and after that the higher of its two minima, but no collective exceeds `NCCL_MAX_CTAS`.
    fn describe_channels(&self, draft: &mut Draft, notes: &mut Notes) {
        let limit = |name: &'static str| Some((self.number(name)?, name));
        let [least, most] = [["MIN_NCHANNELS", "MIN_NRINGS"], ["MAX_NCHANNELS", "MAX_NRINGS"]]
            .map(|names| names.into_iter().find_map(limit));
        let capped = |it| limit("MAX_CTAS").map_or(it, |cap| cap.min(it));
        let least = least.max(limit("MIN_CTAS")).map(capped);
        let most = most.or(limit("MAX_CTAS")).map(|it| capped(it).max(least.unwrap_or_default()));
        for (prefix, key, in_force) in
            [("MIN", "nccl.min_nchannels", least), ("MAX", "nccl.max_nchannels", most)]
        {
            let Some((count, origin)) = in_force else { continue };
            draft.set(key, count, &format!("NCCL_{origin}"));
            let given = CHANNEL_LIMITS.into_iter().filter(|it| it.starts_with(prefix));
            for (written, name) in given.filter_map(limit).filter(|it| it.0 != count) {
                let Value { source, line, .. } = self.0[name];
                notes.check(format!(
                    "NCCL_{name}={written} at {}:{line} counts as {count}, because NCCL_{origin} \
                     overrides it.",
                    source.path.display()
                ));
            }
        }
    }
}
