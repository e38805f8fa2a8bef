//! Finds NCCL's variables where no shell sets them: in YAML or JSON, and in NCCL's own log.

use yaml_rust2::parser::{Event, Parser};

use super::shell::Word;

/// Each is sought in the file's text, so a hostile file with more could take very long.
const MAX_VARIABLES: usize = 1000;

/// A variable's name without `NCCL_`, and its value.
type Variable<'a> = (&'a str, Word<'a>);

/// Returns the variables that have a value, in the order of the file.
pub(super) fn variables(text: &str) -> Vec<Variable<'_>> {
    if !text.contains("NCCL_") {
        return Vec::new();
    }
    let logged = (1..).zip(text.lines()).filter_map(|(line, text)| {
        let (name, value) =
            text.split_once("NCCL INFO NCCL_")?.1.split_once(" set by environment to ")?;
        Some((name, Word { text: value.trim().trim_end_matches('.'), line }))
    });
    // The parser returns copies, but a word is a part of its file.
    let in_file = |copy: &str| text.find(copy).map(|at| &text[at..at + copy.len()]);
    let listed = in_yaml(text).into_iter().take(MAX_VARIABLES).filter_map(|(name, value)| {
        Some((in_file(&name)?, Word { text: in_file(&value.text)?, line: value.line }))
    });
    listed.chain(logged).collect()
}

#[derive(Clone)]
struct Scalar {
    text: String,
    line: usize,
}

/// Returns the variables in as much of `text` as is YAML. Aliases are not followed.
fn in_yaml(text: &str) -> Vec<(String, Scalar)> {
    let (mut parser, mut found) = (Parser::new_from_str(text), Vec::new());
    // The items of each open mapping or sequence. One that is not a scalar is `None`.
    let mut open: Vec<Vec<Option<Scalar>>> = Vec::new();
    while let Ok((event, place)) = parser.next_token() {
        let item = match event {
            Event::StreamEnd => break,
            Event::MappingStart(..) | Event::SequenceStart(..) => {
                open.push(Vec::new());
                continue;
            }
            Event::MappingEnd | Event::SequenceEnd => {
                let items = open.pop().filter(|_| event == Event::MappingEnd);
                found.extend(in_mapping(&items.unwrap_or_default()));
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

/// Kubernetes gives each variable a mapping with a `name` and a `value`. Others map names to values.
fn in_mapping(items: &[Option<Scalar>]) -> Vec<(String, Scalar)> {
    let entries =
        || items.as_chunks().0.iter().filter_map(|[key, value]| key.as_ref().zip(value.as_ref()));
    let get = |wanted| entries().find(|(key, _)| key.text == wanted).map(|(_, value)| value);
    let variable = |(name, value): (&Scalar, &Scalar)| {
        let name = name.text.strip_prefix("NCCL_")?;
        let is_name = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        is_name.then(|| (name.to_owned(), value.clone()))
    };
    entries().chain(get("name").zip(get("value"))).filter_map(variable).collect()
}
