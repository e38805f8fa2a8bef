//! Divides a script into commands and words. It expands nothing and runs nothing.

use super::input::Source;
use super::notes::{Notes, first_of};
use super::shell_text::{self, Part};

/// How NCCL's lists are assigned. These may have semicolons and spaces.
const LISTS: [&str; 2] = ["NCCL_ALGO=", "NCCL_PROTO="];

/// A word of a command, without the quotes around it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Word<'a> {
    pub text: &'a str,
    pub line: usize,
}

/// Returns `text` without the quotes at either end.
pub(super) fn unquoted(text: &str) -> &str {
    text.trim_matches(['"', '\''])
}

/// Returns whether a variable's name may have this `character`.
pub(super) fn is_of_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// Returns the words of each command of a `script`. A line that ends in a backslash goes on in the
/// next. Quotes group only NCCL's lists, so the commands that are given to `ssh` or `bash -c` are found too.
/// A substitution is a command of its own, and only its start stays in the command around it.
pub(super) fn commands(script: &str) -> Vec<Vec<Word<'_>>> {
    split(script, Part::is_read)
}

/// Divides the `wanted` parts of a `script` into commands.
fn split(script: &str, wanted: impl Fn(Part) -> bool) -> Vec<Vec<Word<'_>>> {
    let (parts, mut splitter, mut start) = (shell_text::parts(script), Splitter::default(), 0);
    for (line, whole) in (1..).zip(script.split_inclusive('\n')) {
        let (end, next) = (start + whole.trim_end().len(), start + whole.len());
        let mut is_continued = false;
        for run in parts[start..end].chunk_by(|&a, &b| wanted(a) == wanted(b)) {
            let text = if wanted(run[0]) { &script[start..start + run.len()] } else { "" };
            start += run.len();
            let continued = text.strip_suffix('\\').filter(|_| start == end);
            is_continued = continued.is_some();
            // A word that goes on in the next line keeps its backslash, so its start is not taken for all of it.
            let breaks_word = |text: &str| {
                text.ends_with(char::is_alphanumeric)
                    && script[next..].starts_with(char::is_alphanumeric)
            };
            let mut rest = continued.filter(|it| !breaks_word(it)).unwrap_or(text).trim_start();
            while !rest.is_empty() {
                let (text, after) = rest.split_at(splitter.piece_length(rest));
                splitter.add(Word { text, line });
                rest = after.trim_start();
            }
        }
        if !is_continued {
            splitter.end_all();
        }
        start = next;
    }
    splitter.end_all();
    splitter.commands
}

/// Reports the settings that `source` only prints, and those that it may never apply. Such text is divided
/// as [`commands`] are, and `settings` returns the lines of those in one command of a part.
pub(super) fn report_text(
    source: &Source,
    settings: impl Fn(&[Word], Part) -> Vec<usize>,
    notes: &mut Notes,
) {
    let printed = "A setting is not used if a script only prints it or passes it to `:`";
    let kept = "What can be read is used, but the script may never apply a setting in text that it keeps in a \
                variable, writes out, gives to another program or quotes several times";
    for (part, text) in [(Part::Message, printed), (Part::Uncertain, kept)] {
        let commands = split(&source.text, |it| it == part);
        let lines = commands.iter().flat_map(|command| settings(command, part));
        let places = first_of(12, lines.map(|line| format!("{}:{line}", source.path.display())));
        if !places.is_empty() {
            notes.check(format!("{text}, as at {places}."));
        }
    }
}

#[derive(Default)]
struct Splitter<'a> {
    commands: Vec<Vec<Word<'a>>>,
    /// The command that is being read.
    words: Vec<Word<'a>>,
    /// The commands around it, outermost first, each with the character at which it goes on.
    outer: Vec<(u8, Vec<Word<'a>>)>,
}

impl<'a> Splitter<'a> {
    /// Returns the length of `rest` up to its first white space that is not in one of NCCL's lists.
    fn piece_length(&self, rest: &str) -> usize {
        let space_after =
            |at: usize| rest[at..].find(char::is_whitespace).map_or(rest.len(), |it| at + it);
        let end = space_after(0);
        let (before, value) = rest.split_at(rest[..end].rfind('=').map_or(0, |at| at + 1));
        let length = match value.as_bytes() {
            _ if !LISTS.iter().any(|it| before.ends_with(it)) => 0,
            // A quote before a space ends a string, to which a program adds the value.
            [quote @ (b'"' | b'\''), first, ..] if *first != b' ' => {
                1 + plain_value_length(&value[1..], *quote)
            }
            _ if self.begins_whole_list(before) => list_length(value),
            _ => 0,
        };
        space_after(before.len() + length)
    }

    /// Adds a `piece` of the script that lies between white space.
    fn add(&mut self, piece: Word<'a>) {
        let Word { text, line } = piece;
        let (mut start, mut next, mut literal_brackets) = (0, 0, 0_usize);
        let mut is_in_list = false;
        while let Some(&byte) = text.as_bytes().get(next) {
            let (at, before) = (next, &text.as_bytes()[start..next]);
            next += 1;
            let up_to = |end: usize| Word { text: &text[start..end], line };
            let closes = self.outer.last().is_some_and(|it| it.0 == byte);
            match (before.last(), byte) {
                (Some(b'='), b'"' | b'\'') => next += plain_value_length(&text[next..], byte),
                (Some(b'<' | b'>'), b'&') => {}
                (_, b'=') => is_in_list = self.begins_whole_list(&text[start..next]),
                (_, b';') if is_in_list && names_a_collective(&text[next..]) => {}
                (_, b';' | b'&' | b'|') => {
                    is_in_list = false;
                    self.push(up_to(at));
                    self.end_command();
                    start = next;
                }
                (None | Some(b'$'), b'(') => {
                    self.push(up_to(if before.is_empty() { at } else { next }));
                    self.outer.push((b')', std::mem::take(&mut self.words)));
                    start = next;
                }
                // These are part of a word, as in `True(1)`.
                (_, b'(') => literal_brackets += 1,
                (_, b')') if literal_brackets > 0 => literal_brackets -= 1,
                // Prose also has backquotes. They stay on their words, so that those are not taken for settings.
                (_, b')' | b'`') if closes => {
                    self.push(up_to(if byte == b'`' { next } else { at }));
                    self.end_inner();
                    start = next;
                }
                (_, b'`') => {
                    self.push(up_to(next));
                    self.outer.push((b'`', std::mem::take(&mut self.words)));
                    start = at;
                }
                _ => {}
            }
        }
        self.push(Word { text: &text[start..], line });
    }

    /// Returns whether the text `before` a value names one of NCCL's lists where no shell would divide
    /// it at a semicolon, which is in quotes, as an item of YAML or as a line of `nccl.conf`.
    fn begins_whole_list(&self, before: &str) -> bool {
        match LISTS.iter().find_map(|it| before.strip_suffix(it)).map(str::as_bytes) {
            Some([]) => self.words.last().is_none_or(|it| it.text == "-" || it.text.ends_with(',')),
            Some([.., last]) => b"\"'[,".contains(last),
            None => false,
        }
    }

    fn push(&mut self, word: Word<'a>) {
        let text = unquoted(word.text);
        self.words.extend((!text.is_empty()).then_some(Word { text, ..word }));
    }

    fn end_command(&mut self) {
        if !self.words.is_empty() {
            self.commands.push(std::mem::take(&mut self.words));
        }
    }

    /// Ends the command that is being read, and goes on with the one around it.
    fn end_inner(&mut self) {
        self.end_command();
        self.words = self.outer.pop().unwrap_or_default().1;
    }

    fn end_all(&mut self) {
        while !self.outer.is_empty() {
            self.end_inner();
        }
        self.end_command();
    }
}

/// Returns whether the text `after` a semicolon is a further entry of a list. No command has a colon in its name.
fn names_a_collective(after: &str) -> bool {
    after.trim_start().trim_start_matches(is_of_name).starts_with(':')
}

/// Returns the length of `rest` up to any quote, or 0 if that may be more than a list, such as a list and a command.
fn list_length(rest: &str) -> usize {
    let list = rest.split(['"', '\'', '=']).next().unwrap_or_default();
    let is_name = |item: &str| item.trim().chars().all(is_of_name);
    let is_list = !rest[list.len()..].starts_with('=')
        && !list.trim_end().ends_with(',')
        && list.split([',', ';', ':', '^']).all(is_name)
        && list.split_terminator(';').skip(1).all(names_a_collective);
    if is_list { list.trim_end().len() } else { 0 }
}

/// Returns the length of the quoted value at the start of `rest`, with its closing `quote`. It is 0 if the
/// value has no end there, or has a substitution.
fn plain_value_length(rest: &str, quote: u8) -> usize {
    let end = rest.find([char::from(quote), '(', '`']);
    end.filter(|&end| rest.as_bytes()[end] == quote).map_or(0, |end| end + 1)
}

/// Decides which value counts where a script gives one setting several, and keeps a list of those.
pub(super) struct Changes<'a> {
    source: &'a Source,
    parts: Vec<Part>,
    made: Vec<String>,
    ignored: Vec<String>,
}

impl<'a> Changes<'a> {
    pub fn new(source: &'a Source) -> Self {
        let parts = shell_text::parts(&source.text);
        Self { source, parts, made: Vec::new(), ignored: Vec::new() }
    }

    /// Returns whether `text`, which must be a slice of the script, begins in text that is certain to be run.
    pub fn is_certain(&self, text: &str) -> bool {
        let offset = text.as_ptr().addr().wrapping_sub(self.source.text.as_ptr().addr());
        self.parts.get(offset) == Some(&Part::Command)
    }

    /// Returns whether the `later` value of the setting `name` replaces the `earlier`, and notes it if they differ.
    /// Each comes with whether it is certain. The two may be in branches of which only one runs.
    pub fn replaces(&mut self, name: &str, earlier: (Word, bool), later: (Word, bool)) -> bool {
        let ((earlier, was_certain), (later, is_certain)) = (earlier, later);
        let replaces = is_certain || !was_certain;
        if earlier.text != later.text {
            let path = self.source.path.display();
            let given = |Word { text, line }: Word| format!("{text:.40} at {path}:{line}");
            let (list, joint) =
                if replaces { (&mut self.made, "then") } else { (&mut self.ignored, "not") };
            list.push(format!("{name:.40} ({}, {joint} {})", given(earlier), given(later)));
        }
        replaces
    }

    pub fn report(self, notes: &mut Notes) {
        let made = "A script gives these more than one value, and the last is used";
        let ignored = "A script gives these a value that it applies and one that it may never apply, and the first is used";
        for (changes, text) in [(self.made, made), (self.ignored, ignored)] {
            if !changes.is_empty() {
                notes.check(format!("{text}: {}.", first_of(12, changes)));
            }
        }
    }
}

/// Returns the arguments of the first of these `programs` that `command` calls, through `sudo`, `ssh`
/// or the like. A variable such as `$MLNX_QOS` counts as the program of that name.
pub(super) fn arguments<'c, 'a>(
    command: &'c [Word<'a>],
    programs: &[&str],
) -> Option<&'c [Word<'a>]> {
    let is_program = |word: &Word| match word.text.rsplit('/').next().unwrap_or_default() {
        name if name.starts_with('$') => {
            let name = name.trim_matches(['$', '{', '}']);
            programs.iter().any(|it| it.eq_ignore_ascii_case(name))
        }
        name => programs.contains(&name),
    };
    Some(&command[command.iter().position(is_program)? + 1..])
}

/// Returns whether a shell would replace some of `text` by a variable's value or a command's output.
pub(super) fn is_computed(text: &str) -> bool {
    text.contains(['$', '`'])
}
