//! Works out the values that a script gives as `$NAME` or `${NAME:-default}`, where the script alone
//! decides them.

use std::collections::BTreeMap;

use super::input::Source;
use super::notes::{Notes, first_of};
use super::shell::{self, Word, is_of_name, unquoted};

/// The words that may stand beside assignments which last beyond their command.
const DECLARATIONS: [&str; 9] =
    ["export", "readonly", "declare", "local", "-x", "then", "else", "do", "{"];
/// These change the variables that they name, to values that are not read.
const CHANGERS: [&str; 3] = ["for", "read", "unset"];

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
    known: Vec<String>,
    unknown: Vec<String>,
}

impl<'a> Expansions<'a> {
    pub fn of(source: &'a Source, commands: &[Vec<Word<'a>>]) -> Self {
        let mut all =
            Self { source, assigned: BTreeMap::new(), known: Vec::new(), unknown: Vec::new() };
        let assignment =
            |word: &Word<'a>| word.text.split_once('=').filter(|it| it.0.chars().all(is_of_name));
        // A word that ends in a bracket is a pattern of `case`.
        let declares = |word: &Word<'a>| {
            assignment(word).is_some()
                || DECLARATIONS.contains(&word.text)
                || word.text.ends_with(')')
        };
        for command in commands {
            if command.iter().all(declares) {
                for (name, value) in command.iter().filter_map(assignment) {
                    all.assign(name, value, all.value_of(unquoted(value)));
                }
            }
            for word in shell::arguments(command, &CHANGERS).unwrap_or_default() {
                all.assign(word.text, word.text, None);
            }
        }
        all
    }

    /// Records that the variable `name` has this `value` after some `text` of the script.
    fn assign(&mut self, name: &'a str, text: &str, value: Option<&'a str>) {
        let values = self.assigned.entry(name).or_default();
        let agrees = values.last_key_value().is_none_or(|(_, earlier)| *earlier == value);
        values.insert(text.as_ptr().addr() + text.len(), value.filter(|_| agrees));
    }

    /// Returns what `text`, which is a slice of the script, stands for in an empty environment.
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
            let values = self.assigned.get(&inner[..inner.len() - rest.len()]);
            match values.and_then(|it| it.range(..=text.as_ptr().addr()).next_back()) {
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
