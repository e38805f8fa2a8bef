//! Finds NCCL's variables where no shell sets them: in YAML or JSON, and in NCCL's own log.

use std::collections::BTreeSet;

use yaml_rust2::parser::{Event, Parser};

use super::shell::{Word, is_computed, is_of_name};

/// Each is sought in the file's text, so a hostile file with more could take very long.
const MAX_VARIABLES: usize = 1000;

/// A variable's name without `NCCL_`, and its value.
type Variable<'a> = (&'a str, Word<'a>);

/// Returns the variables that have a value, in the order of the file.
pub(super) fn variables(text: &str) -> Vec<Variable<'_>> {
    let logged = (1..).zip(text.lines()).filter_map(|(line, text)| {
        let (name, value) =
            text.split_once("NCCL INFO NCCL_")?.1.split_once(" set by environment to ")?;
        // A launcher may add to the line, as Ray does with `[repeated 7x across cluster]` in colour.
        let value = value.split(" [").next()?.split('\x1b').next()?;
        Some((name, Word { text: value.trim().trim_end_matches('.'), line }))
    });
    let found = in_yaml(text).variables;
    let of_nccl =
        found.iter().filter_map(|(name, value)| Some((name.strip_prefix("NCCL_")?, value)));
    let listed = of_nccl.take(MAX_VARIABLES).filter_map(|(name, value)| {
        Some((in_file(text, name)?, Word { text: in_file(text, &value.text)?, line: value.line }))
    });
    listed.chain(logged).collect()
}

/// Returns the names and the plain values that YAML or JSON gives to the scripts in it. Only its capitals
/// tell a variable from any other key.
pub(super) fn environment(text: &str) -> Vec<(&str, &str)> {
    let Found { variables, items } = in_yaml(text);
    let mapped = variables.iter().map(|(name, value)| (name.as_str(), value.text.as_str()));
    // An item with several words may be a whole script.
    let items = items.iter().filter(|item| !item.text.contains(char::is_whitespace));
    mapped
        .chain(items.filter_map(|item| item.text.split_once('=')))
        .filter(|(name, value)| !name.contains(char::is_lowercase) && !is_computed(value))
        .take(MAX_VARIABLES)
        .filter_map(|(name, value)| in_file(text, name).zip(in_file(text, value)))
        .collect()
}

/// The parser returns copies, but a word is a part of its file's `text`.
fn in_file<'a>(text: &'a str, copy: &str) -> Option<&'a str> {
    text.find(copy).map(|at| &text[at..at + copy.len()])
}

/// Returns the lines on which a list in YAML or JSON has an item such as `NCCL_IB_TC=106`. Such an item is
/// an argument or a part of an environment, whatever quotes it has.
pub(super) fn items(text: &str) -> BTreeSet<usize> {
    in_yaml(text).items.iter().filter(|it| it.text.starts_with("NCCL_")).map(|it| it.line).collect()
}

pub(super) fn recognises(text: &str) -> bool {
    !variables(text).is_empty() || !items(text).is_empty()
}

#[derive(Default)]
struct Found {
    /// The variables of mappings.
    variables: Vec<(String, Scalar)>,
    /// The items of lists that have an equals sign.
    items: Vec<Scalar>,
}

#[derive(Clone)]
struct Scalar {
    text: String,
    line: usize,
}

/// Returns the variables in as much of `text` as is YAML. Aliases are not followed.
fn in_yaml(text: &str) -> Found {
    if !text.contains("NCCL_") && !text.contains("${") {
        return Found::default();
    }
    let (mut parser, mut found) = (Parser::new_from_str(text), Found::default());
    // The items of each open mapping or sequence. One that is not a scalar is `None`.
    let mut open: Vec<Vec<Option<Scalar>>> = Vec::new();
    while let Ok((event, place)) = parser.next_token() {
        let item = match event {
            Event::StreamEnd => break,
            Event::MappingStart(..) | Event::SequenceStart(..) => {
                open.push(Vec::new());
                continue;
            }
            Event::MappingEnd => {
                found.variables.extend(in_mapping(&open.pop().unwrap_or_default()));
                None
            }
            Event::SequenceEnd => {
                let items = open.pop().into_iter().flatten().flatten();
                found.items.extend(items.filter(|it| it.text.contains('=')));
                None
            }
            Event::Scalar(text, ..) => Some(Scalar { text, line: place.line() }),
            _ => None,
        };
        if let Some(items) = open.last_mut() {
            items.push(item);
        }
    }
    found
}

/// Kubernetes gives each variable a mapping with a `name` and a `value`, and some launchers one with a
/// `key` and a `value`. Others map names to values.
fn in_mapping(items: &[Option<Scalar>]) -> Vec<(String, Scalar)> {
    let entries =
        || items.as_chunks().0.iter().filter_map(|[key, value]| key.as_ref().zip(value.as_ref()));
    let get = |wanted| {
        entries().find(|(key, _)| key.text.eq_ignore_ascii_case(wanted)).map(|(_, value)| value)
    };
    let variable = |(name, value): (&Scalar, &Scalar)| {
        name.text.chars().all(is_of_name).then(|| (name.text.clone(), value.clone()))
    };
    entries().chain(get("name").or(get("key")).zip(get("value"))).filter_map(variable).collect()
}
