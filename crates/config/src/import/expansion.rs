//! Works out the values that a script gives as `$NAME` or `${NAME:-default}`, where the script alone
//! decides them.

use std::collections::BTreeMap;

use super::env_lists;
use super::input::Source;
use super::notes::{Notes, first_of};
use super::shell::{self, Word, is_of_name, unquoted};
use super::shell_text::{self, Part};

/// The words that may stand beside assignments which last beyond their command.
const DECLARATIONS: [&str; 9] =
    ["export", "readonly", "declare", "local", "-x", "then", "else", "do", "{"];
/// These change the variables that they name, to values that are not read.
const CHANGERS: [&str; 6] = ["for", "read", "unset", "select", "mapfile", "readarray"];
/// So do these after a variable's name, and the next ones before it.
const OPERATORS: [&str; 12] =
    ["+=", "-=", "*=", "/=", "%=", "<<=", ">>=", "&=", "|=", "^=", "++", "--"];
const PREFIX_OPERATORS: [&str; 4] = ["++", "((--", "(( --", "printf -v "];
/// The end of a value is sought no further than this, so that a hostile word cannot take long.
const MAX_VALUE: usize = 256;

/// What a script does to a variable at one place. Each value is as it is written.
#[derive(Clone, Copy)]
enum Change<'a> {
    Lasting(&'a str),
    /// It may last, or it may be only for one program.
    Possible(&'a str),
    Unread,
}

fn address(text: &str) -> usize {
    text.as_ptr().addr()
}

/// Returns the changes that whole `commands` make, each by the address of its variable's name.
fn changes_of_commands<'a>(commands: &[Vec<Word<'a>>]) -> BTreeMap<usize, Change<'a>> {
    let assignment =
        |word: &Word<'a>| word.text.split_once('=').filter(|it| it.0.chars().all(is_of_name));
    // A word that ends in a bracket is a pattern of `case`.
    let declares = |word: &Word<'a>| {
        assignment(word).is_some() || DECLARATIONS.contains(&word.text) || word.text.ends_with(')')
    };
    let mut changes = BTreeMap::new();
    for command in commands {
        if command.iter().all(declares) {
            let made = command.iter().filter_map(assignment);
            changes.extend(made.map(|(name, value)| (address(name), Change::Lasting(value))));
        }
        let named = shell::arguments(command, &CHANGERS).unwrap_or_default();
        changes.extend(named.iter().map(|word| (address(word.text), Change::Unread)));
    }
    changes
}

/// Returns every place at which a `script` may change a variable, in order, as that variable's name there.
fn changes<'a>(script: &'a str, commands: &[Vec<Word<'a>>]) -> Vec<(&'a str, Change<'a>)> {
    let (parts, of_commands) = (shell_text::parts(script), changes_of_commands(commands));
    let value_at = |rest: &'a str| {
        let mut characters = rest.char_indices();
        let end = characters.find(|&(at, it)| at > MAX_VALUE || it.is_whitespace() || it == ';');
        &rest[..end.map_or(rest.len(), |(at, _)| at)]
    };
    let change_at = |name: &'a str| {
        let at = address(name) - address(script);
        let (before, after) = (&script[..at], &script[at + name.len()..]);
        // `${NAME:=value}` assigns even where its result is only printed.
        if before.ends_with("${") {
            let assigns =
                parts[at] != Part::Comment && after.trim_start_matches(':').starts_with('=');
            return assigns.then(|| Change::Lasting(value_at(&script[at - 2..])));
        }
        let after = after.trim_start_matches(' ');
        if let Some(&change) = of_commands.get(&address(name)) {
            Some(change)
        } else if !parts[at].is_read() {
            None
        } else if PREFIX_OPERATORS.iter().any(|it| before.ends_with(it)) {
            Some(Change::Unread)
        } else if before.ends_with(['$', '-', '.', '/']) || after.starts_with("==") {
            None
        } else if OPERATORS.iter().any(|it| after.starts_with(it)) {
            Some(Change::Unread)
        } else {
            after.strip_prefix('=').map(|rest| Change::Possible(value_at(rest)))
        }
    };
    let words = script.split(|it| !is_of_name(it));
    let names = words.filter(|word| word.starts_with(|it: char| !it.is_ascii_digit()));
    names.filter_map(|name| Some((name, change_at(name)?))).collect()
}

/// Returns whether a shell would replace some of `text` by a variable's value or a command's output.
pub(super) fn is_computed(text: &str) -> bool {
    text.contains(['$', '`'])
}

/// The variables of one script, and the settings whose values have been worked out from them.
pub(super) struct Expansions<'a> {
    source: &'a Source,
    /// For each variable, the address at which each of its assignments ends, and its value from there on.
    /// Two assignments may be in branches of which one runs, so the value is unknown once they differ.
    assigned: BTreeMap<&'a str, BTreeMap<usize, Option<&'a str>>>,
    /// For each variable, the address of the last place that may change it.
    last_changes: BTreeMap<&'a str, usize>,
    /// The addresses at which each outermost function starts and ends.
    functions: BTreeMap<usize, usize>,
    known: Vec<String>,
    unknown: Vec<String>,
}

impl<'a> Expansions<'a> {
    pub fn of(source: &'a Source, commands: &[Vec<Word<'a>>]) -> Self {
        let script = source.text.as_str();
        let (changes, start) = (changes(script, commands), address(script));
        let bodies = shell_text::outermost_functions(script).into_iter();
        let mut all = Self {
            source,
            assigned: BTreeMap::new(),
            last_changes: changes.iter().map(|&(name, _)| (name, address(name))).collect(),
            functions: bodies.map(|body| (start + body.start, start + body.end)).collect(),
            known: Vec::new(),
            unknown: Vec::new(),
        };
        for (name, value) in env_lists::environment(script) {
            all.assign(name, &script[..0], Some(value));
        }
        for (name, change) in changes {
            match change {
                Change::Lasting(value) => all.assign(name, value, all.value_of(unquoted(value))),
                // Whether it lasts makes no difference if the variable has that value already.
                Change::Possible(value) => {
                    let is_set = all.assigned.contains_key(name);
                    all.assign(name, value, all.value_of(unquoted(value)).filter(|_| is_set));
                }
                Change::Unread => all.assign(name, name, None),
            }
        }
        all
    }

    /// Returns whether the variable `name`, a slice of the script, is in a function whose callers may set it.
    fn depends_on_caller(&self, name: &str) -> bool {
        let function = self.functions.range(..=address(name)).next_back();
        function.filter(|&(_, &end)| address(name) < end).is_some_and(|(_, end)| {
            name.starts_with(|it: char| it.is_ascii_digit())
                || self.last_changes.get(name).is_some_and(|last| last > end)
        })
    }

    /// Records that the variable `name` has this `value` after some `text` of the script.
    fn assign(&mut self, name: &'a str, text: &str, value: Option<&'a str>) {
        let values = self.assigned.entry(name).or_default();
        let agrees = values.last_key_value().is_none_or(|(_, earlier)| *earlier == value);
        values.insert(address(text) + text.len(), value.filter(|_| agrees));
    }

    /// Returns what `text`, which is a slice of the script, stands for if only its file sets variables.
    fn value_of(&self, mut text: &'a str) -> Option<&'a str> {
        while is_computed(text) {
            let braced = text.strip_prefix("${").and_then(|it| it.strip_suffix('}'));
            let inner = braced.or(text.strip_prefix('$'))?;
            let rest = inner.trim_start_matches(is_of_name);
            let default = [":-", ":=", "-", "="].iter().find_map(|it| rest.strip_prefix(it));
            let default = default.filter(|_| braced.is_some());
            if default.is_none() && !rest.is_empty() {
                return None;
            }
            let name = &inner[..inner.len() - rest.len()];
            if self.depends_on_caller(name) {
                return None;
            }
            let values = self.assigned.get(name);
            match values.and_then(|it| it.range(..=address(text)).next_back()) {
                // Without a colon, the default is only for a variable that is not set at all.
                Some((_, Some(""))) if !rest.starts_with(':') => return None,
                Some((_, Some(""))) | None => text = unquoted(default?),
                Some((_, &value)) => return value,
            }
        }
        Some(text)
    }

    /// Returns what the `value` of a `setting` stands for, unless only running the script would show that.
    pub fn expand(&mut self, setting: &str, value: Word<'a>) -> Option<&'a str> {
        let expanded = self.value_of(value.text);
        if is_computed(value.text) {
            let place = format!("{setting:.40} at {}:{}", self.source.path.display(), value.line);
            match expanded {
                Some(text) => self.known.push(format!("{place} is {text:.40}")),
                None => self.unknown.push(place),
            }
        }
        expanded
    }

    pub fn report(self, notes: &mut Notes) {
        let known = "These values are from a script's own variables and defaults, which its \
                     environment or its arguments may overrule";
        let unknown = "A setting is not used if its value is a variable or a substitution that the \
                       script alone does not decide";
        for (places, text) in [(self.known, known), (self.unknown, unknown)] {
            if !places.is_empty() {
                notes.check(format!("{text}: {}.", first_of(24, places)));
            }
        }
    }
}
