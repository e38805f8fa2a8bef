//! What an import tells its user, so that nothing is assumed or dropped in silence.

use std::fmt::Display;

use itertools::Itertools;

/// Why a note matters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NoteKind {
    /// The files may hold a mistake, such as a device that differs from the others.
    Check,
    /// The files do not say something that the scenario needs.
    Assumed,
    /// The files say something that the scenario does not carry.
    LeftOut,
}

impl NoteKind {
    /// Returns the heading of the notes of this kind.
    pub fn heading(self) -> &'static str {
        match self {
            Self::Check => "Check these in the real fabric",
            Self::Assumed => "Assumed, because the files do not say",
            Self::LeftOut => "In the files, but not modelled",
        }
    }
}

/// One thing that the user should know about an imported scenario.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Note {
    /// Why it matters.
    pub kind: NoteKind,
    /// One or more sentences, on one line.
    pub text: String,
}

impl Note {
    /// Lays out sorted `notes` under their headings, in lines of at most `width` characters.
    pub fn lines(notes: &[Self], width: usize) -> Vec<String> {
        let options = wrapping(width).initial_indent("- ").subsequent_indent("  ");
        let mut lines = Vec::new();
        for group in notes.chunk_by(|a, b| a.kind == b.kind) {
            lines.extend([String::new(), format!("{}:", group[0].kind.heading())]);
            lines.extend(
                group.iter().flat_map(|it| textwrap::wrap(&it.text, &options)).map(Into::into),
            );
        }
        lines
    }
}

#[derive(Debug, Default)]
pub(super) struct Notes(Vec<Note>);

impl Notes {
    pub fn check(&mut self, text: impl AsRef<str>) {
        self.add(NoteKind::Check, text.as_ref());
    }

    pub fn assumed(&mut self, text: impl AsRef<str>) {
        self.add(NoteKind::Assumed, text.as_ref());
    }

    pub fn left_out(&mut self, text: impl AsRef<str>) {
        self.add(NoteKind::LeftOut, text.as_ref());
    }

    fn add(&mut self, kind: NoteKind, text: &str) {
        let note = Note { kind, text: printable(text) };
        if !self.0.contains(&note) {
            self.0.push(note);
        }
    }

    pub fn sorted(&self) -> Vec<Note> {
        self.0.iter().cloned().sorted_by_key(|note| note.kind).collect()
    }
}

/// Returns the options for lines of this `width` that break only at spaces, so that paths and names stay whole.
pub(super) fn wrapping(width: usize) -> textwrap::Options<'static> {
    textwrap::Options::new(width)
        .break_words(false)
        .word_separator(textwrap::WordSeparator::AsciiSpace)
        .word_splitter(textwrap::WordSplitter::NoHyphenation)
}

/// Lists the first few of these `items`, and counts the rest: "a, b, c and 9 more".
pub(super) fn some_of(items: impl IntoIterator<Item = impl Display>) -> String {
    first_of(4, items)
}

/// Lists up to so many of these `items`, and counts the rest.
pub(super) fn first_of(most: usize, items: impl IntoIterator<Item = impl Display>) -> String {
    let mut items = Vec::from_iter(items.into_iter().map(|item| item.to_string()).unique());
    if items.len() > most {
        let rest = items.len() - (most - 1);
        items.truncate(most - 1);
        items.push(format!("{rest} more"));
    }
    match &items[..] {
        [first @ .., last] if !first.is_empty() => format!("{} and {last}", first.join(", ")),
        _ => items.concat(),
    }
}

/// Returns a count with its noun, such as "1 switch" or "3 switches".
pub(super) fn counted(count: usize, noun: &str) -> String {
    let ending = match count {
        1 => "",
        _ if noun.ends_with("ch") => "es",
        _ => "s",
    };
    format!("{count} {noun}{ending}")
}

/// Returns `text` without the characters that could end a comment or steer a terminal.
pub(super) fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}
