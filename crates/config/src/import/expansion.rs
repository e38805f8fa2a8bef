//! Works out the values that a script gives as `$NAME` or `${NAME:-default}`, where the script alone
//! decides them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::env_lists;
use super::input::Source;
use super::notes::{Notes, first_of};
use super::shell::{self, Word, is_computed, is_of_name, unquoted};
use super::shell_text::{self, Part};

/// The words that may stand beside assignments which last beyond their command.
const DECLARATIONS: [&str; 9] =
    ["export", "readonly", "declare", "local", "-x", "then", "else", "do", "{"];
const LOCALISERS: [&str; 2] = ["local", "declare"];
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
    /// It lasts until its function returns.
    Local(&'a str),
    /// So do the later changes in this function.
    MadeLocal,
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
            let is_local = command.iter().any(|word| LOCALISERS.contains(&word.text));
            let change = if is_local { Change::Local } else { Change::Lasting };
            changes.extend(made.map(|(name, value)| (address(name), change(value))));
        }
        let made_local = shell::arguments(command, &LOCALISERS).unwrap_or_default();
        let bare = made_local.iter().filter(|word| word.text.chars().all(is_of_name));
        changes.extend(bare.map(|word| (address(word.text), Change::MadeLocal)));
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

/// Returns whether a `value` that is a slice of `script` is the default of this `variable` there.
pub(super) fn is_default(script: &str, variable: &str, value: &str) -> bool {
    let before = script.get(..address(value).wrapping_sub(address(script))).unwrap_or_default();
    let name = before.trim_end_matches(['"', '\'']).strip_suffix(['-', '=']).unwrap_or_default();
    name.trim_end_matches(':').strip_suffix(variable).is_some_and(|it| it.ends_with("${"))
}

/// The addresses at which each of some parts of a script starts and ends. None is in another.
struct Scopes(BTreeMap<usize, usize>);

/// Stands for the whole script among the starts of [`Scopes`].
const GLOBAL: usize = 0;

impl Scopes {
    fn of(script: &str, ranges: Vec<Range<usize>>) -> Self {
        let start = address(script);
        Self(ranges.into_iter().map(|range| (start + range.start, start + range.end)).collect())
    }

    /// Returns the start and the end of the one that holds `text`, a slice of the script.
    fn around(&self, text: &str) -> Option<(usize, usize)> {
        let (&start, &end) = self.0.range(..=address(text)).next_back()?;
        (address(text) < end).then_some((start, end))
    }
}

/// The variables of one script, and the settings whose values have been worked out from them.
pub(super) struct Expansions<'a> {
    source: &'a Source,
    /// For each variable and the start of its scope, the address at which each of its assignments ends, and its value from there on.
    /// Two assignments may be in branches of which one runs, so the value is unknown once they differ.
    assigned: BTreeMap<(&'a str, usize), BTreeMap<usize, Option<&'a str>>>,
    /// For each variable, the address of the last place that may change it.
    last_changes: BTreeMap<&'a str, usize>,
    /// For each variable, the starts of the functions to which it is local. Those that they call see it too.
    locals: BTreeMap<&'a str, BTreeSet<usize>>,
    functions: Scopes,
    subshells: Scopes,
    known: Vec<String>,
    unknown: Vec<String>,
}

impl<'a> Expansions<'a> {
    pub fn of(source: &'a Source, commands: &[Vec<Word<'a>>]) -> Self {
        let script = source.text.as_str();
        let changes = changes(script, commands);
        let mut all = Self {
            source,
            assigned: BTreeMap::new(),
            last_changes: changes.iter().map(|&(name, _)| (name, address(name))).collect(),
            locals: BTreeMap::new(),
            functions: Scopes::of(script, shell_text::outermost_functions(script)),
            subshells: Scopes::of(script, shell_text::outermost_subshells(script)),
            known: Vec::new(),
            unknown: Vec::new(),
        };
        for (name, value) in env_lists::environment(script) {
            all.assign((name, GLOBAL), &script[..0], Some(value));
        }
        for (name, change) in changes {
            let shell = all.subshells.around(name).map_or(GLOBAL, |(start, _)| start);
            let function = all.functions.around(name).map(|(start, _)| start);
            if let (Change::Local(_) | Change::MadeLocal, Some(function)) = (change, function) {
                all.locals.entry(name).or_default().insert(function);
            }
            let own = function.filter(|it| all.locals.get(name).is_some_and(|of| of.contains(it)));
            match change {
                Change::MadeLocal => {}
                Change::Lasting(value) | Change::Local(value) => {
                    all.assign((name, own.unwrap_or(shell)), value, all.value_of(unquoted(value)));
                }
                // Whether it lasts makes no difference if the variable has that value already.
                Change::Possible(value) => {
                    let given = all.value_of(unquoted(value));
                    let is_same = all.value_at(name) == Some(given);
                    all.assign((name, GLOBAL), value, given.filter(|_| is_same));
                }
                Change::Unread => all.assign((name, GLOBAL), name, None),
            }
        }
        all
    }

    /// Returns whether the variable `name`, a slice of the script, is in a function whose callers may set it.
    fn depends_on_caller(&self, name: &'a str) -> bool {
        self.functions.around(name).is_some_and(|(start, end)| {
            name.starts_with(|it: char| it.is_ascii_digit())
                || self.last_changes.get(name).is_some_and(|&last| last > end)
                || self.locals.contains_key(name) && !self.assigned.contains_key(&(name, start))
        })
    }

    /// Records that a `variable`, with the start of its scope, has this `value` after some `text` of the script.
    fn assign(&mut self, variable: (&'a str, usize), text: &str, value: Option<&'a str>) {
        let values = self.assigned.entry(variable).or_default();
        let agrees = values.last_key_value().is_none_or(|(_, earlier)| *earlier == value);
        values.insert(address(text) + text.len(), value.filter(|_| agrees));
    }

    /// Returns the value, if it is known, of the variable `name`, a slice of the script. `None` if it is unset there.
    fn value_at(&self, name: &'a str) -> Option<Option<&'a str>> {
        let inner = [&self.functions, &self.subshells].map(|it| Some(it.around(name)?.0));
        let latest = inner.into_iter().flatten().chain([GLOBAL]).filter_map(|scope| {
            Some(*self.assigned.get(&(name, scope))?.range(..address(name)).next_back()?.1)
        });
        latest.reduce(|one, other| one.filter(|_| one == other))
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
            match self.value_at(name) {
                // Without a colon, the default is only for a variable that is not set at all.
                Some(Some("")) if !rest.starts_with(':') => return None,
                Some(Some("")) | None => text = unquoted(default?),
                Some(value) => return value,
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
