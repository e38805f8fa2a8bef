//! Tells the commands of a script from its comments, and from the text that it only prints.
//!
//! Quoted text and here-documents may be scripts for `ssh` or `bash -c`, so they are scanned as scripts too.
//! A comment in one ends with it at the latest. Where it is not certain that such text is run, it is marked so.

use std::collections::BTreeMap;
use std::ops::Range;

/// Quotes, groups and here-documents that are nested deeper than this are not scanned.
const MAX_DEPTH: usize = 16;
/// The search for the end of a quote or a here-document that has none reads the rest of the script. A file
/// that has more of those than this is no script, and its other quotes are not followed.
const MAX_UNCLOSED: usize = 64;
/// The start of an expansion is sought no further back than this.
const MAX_EXPANSION: usize = 256;

/// These begin lines that a shell takes for comments, but that a batch system takes for options of the job.
const DIRECTIVES: [&[u8]; 4] = [b"#SBATCH ", b"#PBS ", b"#BSUB ", b"#$ "];
/// The words that may come before the name of a command.
const KEYWORDS: [&[u8]; 9] =
    [b"then", b"else", b"elif", b"while", b"until", b"!", b"sudo", b"command", b"function"];
/// The words that begin a group of commands, and those that end one.
const OPENERS: [&[u8]; 3] = [b"{", b"do", b"if"];
const CLOSERS: [&[u8]; 4] = [b"}", b"done", b"fi", b"esac"];
const PRINTERS: [&[u8]; 2] = [b"echo", b"printf"];
/// After one of these programs or options, quoted text or a here-document is run, or gives a job its variables.
const RUNNERS: [&[u8]; 17] = [
    b"bash", b"sh", b"su", b"eval", b"ssh", b"pdsh", b"clush", b"srun", b"sbatch", b"#SBATCH",
    b"mpirun", b"mpiexec", b"env", b"export", b"-x", b"-e", b"--env",
];
/// Output that is sent to one of these is not kept.
const TERMINALS: [&[u8]; 4] = [b"/dev/null", b"/dev/stderr", b"/dev/stdout", b"/dev/tty"];
/// Quotes that are nested deeper than this may not be read as the shells would read them.
const CERTAIN_QUOTES: usize = 2;
/// Nor may what follows one of these in quotes, because each shell removes one level of escapes.
const NESTED_ESCAPES: [&[u8]; 4] = [br#"\""#, br"\'", br"\\", br"'\'"];

/// A single quote in single quotes ends them, is escaped, and begins them again.
const ESCAPED_SINGLE_QUOTE: &[u8] = br"'\''";

/// What a byte of a script is part of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Command,
    /// Text that may or may not be run, such as what is written to a file or kept in a variable.
    Uncertain,
    Comment,
    /// Text that goes to the terminal or nowhere, such as that of an `echo` with no redirection.
    Message,
}

impl Part {
    /// Returns whether the settings in it are used.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Command | Self::Uncertain)
    }
}

fn scanned(script: &str) -> Scanner<'_> {
    let (text, parts) = (script.as_bytes(), vec![Part::Command; script.len()]);
    let mut scanner = Scanner { text, parts, ..Scanner::default() };
    scanner.scan(0..text.len(), Enclosure::default(), 0);
    scanner
}

/// Returns the bodies of the functions of `script` that are in no other.
pub(super) fn outermost_functions(script: &str) -> Vec<Range<usize>> {
    outermost(scanned(script).functions.into_values().collect())
}

/// Returns the subshells and the substitutions of `script` that are in no other.
pub(super) fn outermost_subshells(script: &str) -> Vec<Range<usize>> {
    let Scanner { subshells, substitutions, .. } = scanned(script);
    let mut all = outermost([subshells, substitutions].concat());
    // Double brackets are arithmetic, which the shell itself does.
    all.retain(|range| !script[range.start..].trim_start_matches('$').starts_with("(("));
    all
}

fn outermost(mut ranges: Vec<Range<usize>>) -> Vec<Range<usize>> {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| later.start < earlier.end);
    ranges
}

/// Returns what each byte of `script` is part of.
pub(super) fn parts(script: &str) -> Vec<Part> {
    let mut scanner = scanned(script);
    // A function is defined before its calls, so the last call is the outermost.
    let printed = std::mem::take(&mut scanner.printed);
    for Printed { range, function } in printed.into_iter().rev() {
        let mut before = scanner.captured_bodies.range(..=range.start);
        match (function, before.next_back().is_some_and(|(_, &end)| range.start < end)) {
            (Some(body), true) => _ = scanner.captured_bodies.insert(body.start, body.end),
            (Some(_), false) => {}
            (None, true) => scanner.mark(range, Part::Uncertain),
            (None, false) => scanner.mark(range, Part::Message),
        }
    }
    scanner.parts
}

/// What a command does with its arguments or with a here-document.
#[derive(Clone, Copy)]
enum Fate {
    Run,
    Unknown,
    Printed,
    Discarded,
}

/// What is around the text that is being scanned.
#[derive(Clone, Copy, Default)]
struct Enclosure {
    /// If the text is in quotes, how it writes a quote of that kind itself.
    quote: &'static [u8],
    /// How many quotes are around it.
    quotes: usize,
    is_bracketed: bool,
}

/// The simple command that is being scanned.
#[derive(Default)]
struct Command<'a> {
    /// Where its name is.
    start: Option<usize>,
    name: &'a [u8],
    /// Whether its output goes to a file, a pipe or a variable.
    is_captured: bool,
    /// Whether it has had one of the [`RUNNERS`].
    runs_text: bool,
    /// Where it names one of the [`PRINTERS`] for another program to run.
    printer: Option<usize>,
    /// How many printed ranges had been found before it, or before the group that it closes.
    earlier: usize,
    /// The words that end its here-documents.
    delimiters: Vec<&'a [u8]>,
}

/// A group of commands that has begun and not ended.
struct Group<'a> {
    start: usize,
    /// How many printed ranges had been found before it.
    earlier: usize,
    /// The name of the function whose body it is, if any.
    function: &'a [u8],
}

/// A command that prints its text, or that calls a function.
struct Printed {
    range: Range<usize>,
    /// The body of the function.
    function: Option<Range<usize>>,
}

#[derive(Default)]
struct Scanner<'a> {
    text: &'a [u8],
    parts: Vec<Part>,
    /// The text that is printed, unless a command around it turns out to capture it.
    printed: Vec<Printed>,
    /// The outermost substitutions so far, but for those in single quotes.
    substitutions: Vec<Range<usize>>,
    subshells: Vec<Range<usize>>,
    /// The body of each function, by its name.
    functions: BTreeMap<&'a [u8], Range<usize>>,
    /// The start and the end of each function whose output is captured.
    captured_bodies: BTreeMap<usize, usize>,
    /// Whether `exec` has sent the output of all later commands to a file.
    is_redirected: bool,
    unclosed: usize,
}

impl<'a> Scanner<'a> {
    /// Scans the commands in `range`, and returns where it stopped, which in brackets is after their end.
    fn scan(&mut self, range: Range<usize>, enclosure: Enclosure, depth: usize) -> usize {
        if depth > MAX_DEPTH {
            return range.start;
        }
        let (text, mut at) = (&self.text[..range.end], range.start);
        let (mut command, mut groups, mut documents) = (self.command(), Vec::new(), Vec::new());
        let (mut begins_word, mut word, quote) = (true, at, enclosure.quote);
        let brackets = Enclosure { is_bracketed: true, ..enclosure };
        // From here on, the quotes are too intricate to be sure of.
        let mut intricate = (enclosure.quotes > CERTAIN_QUOTES).then_some(at);
        while let Some(&byte) = text.get(at) {
            let (rest, mut next) = (&text[at..], at + 1);
            if begins_word && !ends_word(&byte) && (byte != b'#' || self.is_directive(at)) {
                self.note_word(at..range.end, &mut command, &mut groups);
                word = at;
            }
            if enclosure.quotes > 0 && NESTED_ESCAPES.iter().any(|it| rest.starts_with(it)) {
                intricate.get_or_insert(at);
            }
            let was_at_word = std::mem::replace(&mut begins_word, ends_word(&byte));
            match rest {
                [b'#', ..] if was_at_word && self.begins_comment(at) => {
                    next = self.comment(at..range.end, intricate.is_some());
                }
                _ if !quote.is_empty() && rest.starts_with(quote) => {
                    next = at + escaped_length(rest, quote)
                }
                [b'\\', escaped, ..] => {
                    (next, begins_word) = (at + 2, was_at_word && *escaped == b'\n')
                }
                [b'$', b'\'', ..] | [b'\'' | b'"' | b'`', ..] => {
                    next = self.quoted(at..range.end, enclosure, depth).unwrap_or(next);
                    if byte != b'`' && !(command.runs_text && is_plain_argument(&text[word..at])) {
                        self.mark(at..next, Part::Uncertain);
                    }
                }
                [b'$' | b'<', b'(', ..] => {
                    (next, begins_word) =
                        (self.substitution(at..range.end, brackets, depth), false);
                }
                [b'(', ..] => next = self.bracketed(at..range.end, brackets, depth),
                [b'<', b'<', b'<', ..] => next = at + 3,
                [b'<', b'<', after @ ..] => {
                    command.delimiters.extend(delimiter(after));
                    next = at + 2;
                }
                [b'>', b'&', b'3'..=b'9', ..] => (next, command.is_captured) = (at + 2, true),
                [b'>', b'&', ..] => next = at + 2,
                [b'&' | b'>', b'>', ..] => {}
                [b'>', after @ ..] => command.is_captured |= keeps_output(&text[word..at], after),
                [b';' | b'&' | b'|' | b')' | b'\n', ..] => {
                    command.is_captured |= byte == b'|' && !rest.starts_with(b"||");
                    documents.extend(self.end(command, at));
                    if byte == b')' && enclosure.is_bracketed {
                        self.mark(intricate.unwrap_or(next)..next, Part::Uncertain);
                        return next;
                    }
                    if byte == b'\n' {
                        for (delimiter, fate) in documents.drain(..) {
                            next =
                                self.document(next..range.end, delimiter, fate, enclosure, depth);
                        }
                    }
                    command = self.command();
                }
                _ => {}
            }
            at = next;
        }
        self.end(command, range.end);
        self.mark(intricate.unwrap_or(range.end)..range.end, Part::Uncertain);
        range.end
    }

    /// Notes the word at the start of `rest`, if it says what the `command` does, or begins or ends one of the `groups`.
    fn note_word(
        &mut self,
        rest: Range<usize>,
        command: &mut Command<'a>,
        groups: &mut Vec<Group<'a>>,
    ) {
        let (text, start) = (self.text, rest.start);
        let word = text[rest].split(ends_word).next().unwrap_or_default();
        let program = word.rsplit(|&it| it == b'/').next().unwrap_or_default();
        let group = Group { start, earlier: self.printed.len(), function: b"" };
        if word == b"{" || (command.start.is_none() && OPENERS.contains(&word)) {
            let function = if word == b"{" { function_before(&text[..start]) } else { None };
            groups.push(Group { function: function.unwrap_or_default(), ..group });
            *command = self.command();
            return;
        }
        command.runs_text |= RUNNERS.contains(&program);
        if command.start.is_some() {
            command.is_captured |= command.name == b"printf" && word == b"-v";
            command.printer = command.printer.or(PRINTERS.contains(&program).then_some(start));
        } else if !KEYWORDS.contains(&word) {
            (command.start, command.name) =
                (Some(start), if word.contains(&b'=') { word } else { program });
            if word == b"case" {
                groups.push(group);
            } else if let Some(group) = groups.pop_if(|_| CLOSERS.contains(&word)) {
                command.earlier = group.earlier;
                if !group.function.is_empty() {
                    self.functions.insert(group.function, group.start..start);
                }
            }
        }
    }

    /// Marks the comment at the start of `rest`, and returns its end. If it `may_be_quoted`, it is taken for
    /// a message, so that a setting in it is reported.
    fn comment(&mut self, rest: Range<usize>, may_be_quoted: bool) -> usize {
        let length = self.text[rest.clone()].iter().position(|&it| it == b'\n');
        let end = length.map_or(rest.end, |length| rest.start + length);
        self.parts[rest.start..end].fill(if may_be_quoted { Part::Message } else { Part::Comment });
        end
    }

    /// Scans the substitution at the start of `rest`, and returns where the script goes on.
    fn substitution(&mut self, rest: Range<usize>, brackets: Enclosure, depth: usize) -> usize {
        let (earlier, outside) = (self.printed.len(), self.substitutions.len());
        let end = self.scan(rest.start + 2..rest.end, brackets, depth + 1);
        self.substitutions.truncate(outside);
        self.substitutions.push(rest.start..end);
        self.capture(earlier);
        end
    }

    /// Scans the subshell or the array at the start of `rest`, and returns where the script goes on.
    fn bracketed(&mut self, rest: Range<usize>, brackets: Enclosure, depth: usize) -> usize {
        let end = self.scan(rest.start + 1..rest.end, brackets, depth + 1);
        if self.text[..rest.start].ends_with(b"=") {
            self.mark(rest.start..end, Part::Uncertain);
        } else {
            self.subshells.push(rest.start..end);
        }
        end
    }

    /// Scans the quoted text at the start of `rest`, and returns where the script goes on, if it is closed.
    fn quoted(&mut self, rest: Range<usize>, outer: Enclosure, depth: usize) -> Option<usize> {
        let (text, opening) = (self.text, self.text[rest.start]);
        let start = rest.start + if opening == b'$' { 2 } else { 1 };
        let end = start + self.search(|| quoted_length(&text[start..rest.end], opening))?;
        let (quote, quotes): (&[u8], _) = match opening {
            b'"' => (br#"\""#, outer.quotes + 1),
            b'\'' => (ESCAPED_SINGLE_QUOTE, outer.quotes + 1),
            _ => (outer.quote, outer.quotes),
        };
        let (earlier, outside) = (self.printed.len(), self.substitutions.len());
        self.scan(start..end, Enclosure { quote, quotes, is_bracketed: false }, depth + 1);
        if opening == b'`' {
            self.capture(earlier);
        } else if opening != b'"' {
            self.substitutions.truncate(outside);
        }
        Some(end + 1)
    }

    fn command(&self) -> Command<'a> {
        Command { earlier: self.printed.len(), ..Command::default() }
    }

    /// Returns whether a `#` at the start of a word is neither a directive nor in braces, as in `${x:- #}`.
    fn begins_comment(&self, at: usize) -> bool {
        let before = &self.text[at.saturating_sub(MAX_EXPANSION)..at];
        let brace = before.iter().rposition(|it| b"{}\n".contains(it));
        !self.is_directive(at) && !brace.is_some_and(|it| before[..=it].ends_with(b"${"))
    }

    fn is_directive(&self, at: usize) -> bool {
        let (before, line) = self.text.split_at(at);
        before.last().is_none_or(|&it| it == b'\n')
            && DIRECTIVES.iter().any(|it| line.starts_with(it))
    }

    /// Ends a `command`, and returns the delimiter of each of its here-documents, with what becomes of that.
    fn end(&mut self, command: Command<'a>, end: usize) -> Vec<(&'a [u8], Fate)> {
        let is_printer = PRINTERS.contains(&command.name);
        let range = command.start.unwrap_or(end)..end;
        if command.name == b"exec" {
            self.is_redirected = command.is_captured && writes_a_file(&self.text[range.clone()]);
        }
        let is_shown = !command.is_captured && !self.is_redirected;
        let fate = match command.name {
            b":" | b"true" | b"" => Fate::Discarded,
            name if (is_printer || name == b"cat") && is_shown => Fate::Printed,
            _ if command.runs_text && !is_printer => Fate::Run,
            _ => Fate::Unknown,
        };
        if let Some(body) = self.functions.get(command.name) {
            self.printed.push(Printed { range: range.clone(), function: Some(body.clone()) });
        }
        // What a group prints is captured with it. The text that `echo` is given has not run.
        if command.is_captured && !is_printer {
            self.capture(command.earlier);
        }
        if is_printer || matches!(fate, Fate::Discarded) {
            // A substitution among its arguments runs, whatever becomes of them.
            let first = self.substitutions.partition_point(|it| it.start < range.start);
            let (mut start, mut earlier) = (range.start, command.earlier);
            for index in first..self.substitutions.len() {
                let inner = self.substitutions[index].clone();
                self.settle(start..inner.start, fate, earlier);
                (start, earlier) = (inner.end, self.printed.len());
            }
            self.settle(start..end, fate, earlier);
        }
        self.mark(command.printer.unwrap_or(end)..end, Part::Uncertain);
        command.delimiters.into_iter().map(|it| (it, fate)).collect()
    }

    /// Records the `fate` of a `range`, in which lies whatever has been printed after the `earlier` ranges.
    fn settle(&mut self, range: Range<usize>, fate: Fate, earlier: usize) {
        match fate {
            Fate::Run => {}
            Fate::Unknown => self.mark(range, Part::Uncertain),
            Fate::Discarded => self.mark(range, Part::Message),
            Fate::Printed => {
                self.printed.truncate(earlier);
                self.printed.push(Printed { range, function: None });
            }
        }
    }

    /// Records that what has been printed after the `earlier` ranges is kept, and so may be run later.
    fn capture(&mut self, earlier: usize) {
        for Printed { range, function } in self.printed.split_off(earlier.min(self.printed.len())) {
            match function {
                Some(body) => _ = self.captured_bodies.insert(body.start, body.end),
                None => self.mark(range, Part::Uncertain),
            }
        }
    }

    /// Makes `part` of whatever in `range` is neither a comment nor a message.
    fn mark(&mut self, range: Range<usize>, part: Part) {
        self.parts[range].iter_mut().filter(|it| it.is_read()).for_each(|it| *it = part);
    }

    /// Scans the here-document at the start of `rest`, and returns where the script goes on.
    fn document(
        &mut self,
        rest: Range<usize>,
        last: &[u8],
        fate: Fate,
        outer: Enclosure,
        depth: usize,
    ) -> usize {
        let mut end = rest.start;
        let mut lines = self.text[rest.clone()].split_inclusive(|&it| it == b'\n');
        let last_line = self.search(|| {
            lines.find(|line| {
                end += line.len();
                line.trim_ascii() == last
            })
        });
        let Some(last_line) = last_line else { return rest.start };
        let (body, earlier) = (rest.start..end - last_line.len(), self.printed.len());
        self.scan(body.clone(), Enclosure { is_bracketed: false, ..outer }, depth + 1);
        self.settle(body, fate, earlier);
        end
    }

    /// Makes a `search` for the end of something, unless too many have failed.
    fn search<T>(&mut self, search: impl FnOnce() -> Option<T>) -> Option<T> {
        let found = (self.unclosed < MAX_UNCLOSED).then(search).flatten();
        self.unclosed += usize::from(found.is_none());
        found
    }
}

fn ends_word(byte: &u8) -> bool {
    byte.is_ascii_whitespace() || b";&|()<>".contains(byte)
}

/// Returns whether quoted text after this start of a `word` is neither a variable's value nor joined to other
/// quoted text.
fn is_plain_argument(word: &[u8]) -> bool {
    let is_of_name = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_+".contains(byte);
    !word.iter().rev().any(|it| b"'\"".contains(it))
        && word.iter().find(|it| !is_of_name(it)) != Some(&b'=')
}

/// Returns whether a redirection keeps what a command prints, given its `word` so far and what comes `after` its `>`.
fn keeps_output(word: &[u8], after: &[u8]) -> bool {
    let target = after.trim_ascii_start().split(ends_word).next();
    !matches!(word, b"2" | b"2>") && !target.is_some_and(|it| TERMINALS.contains(&it))
}

/// Returns whether a `command` of `exec` does nothing but send the output to a file. With the errors, or through
/// `tee`, it would make a log.
fn writes_a_file(command: &[u8]) -> bool {
    let mut parts = command.split(|&it| it == b'>').filter(|it| !it.is_empty());
    let words = parts.next().unwrap_or_default().split(u8::is_ascii_whitespace);
    words.skip(1).all(|it| matches!(it, b"" | b"1"))
        && parts.next().is_some_and(|it| !it.starts_with(b"&"))
        && parts.next().is_none()
}

/// Returns the length of the text at the start of `rest` that an escaped `quote` opens, with both its quotes.
fn escaped_length(rest: &[u8], quote: &[u8]) -> usize {
    let length = rest[quote.len()..].windows(quote.len()).position(|it| it == quote);
    quote.len() + length.map_or(0, |length| length + quote.len())
}

/// Returns the name of the function that the text `before` a brace begins to define, if it does.
fn function_before(before: &[u8]) -> Option<&[u8]> {
    let before = before.trim_ascii_end();
    let without_brackets = before.strip_suffix(b"()").map(<[u8]>::trim_ascii_end);
    let mut words = without_brackets.unwrap_or(before).rsplit(ends_word);
    words.next().filter(|_| without_brackets.is_some() || words.next() == Some(b"function"))
}

/// Returns the word that ends a here-document, given what comes `after` its `<<`.
fn delimiter(after: &[u8]) -> Option<&[u8]> {
    let start = after.iter().position(|it| !b"- \t\\'\"".contains(it))?;
    let ends = |byte: &u8| ends_word(byte) || b"'\"".contains(byte);
    after[start..].split(ends).next().filter(|word| !word.is_empty())
}

/// Returns the length of the quoted text at the start of `rest`, if it is closed. The `opening` is a quote,
/// a backquote, or the `$` of `$'`. In double quotes, a substitution has quotes of its own.
fn quoted_length(rest: &[u8], opening: u8) -> Option<usize> {
    let (mut open, mut at) = (vec![opening], 0);
    while let Some(&innermost) = open.last() {
        let byte = *rest.get(at)?;
        match (innermost, byte) {
            (b'\'', _) if rest[at..].starts_with(ESCAPED_SINGLE_QUOTE) => {
                at += ESCAPED_SINGLE_QUOTE.len() - 1
            }
            (b'\'' | b'$', b'\'') | (b'"', b'"') | (b'`', b'`') | (b'(', b')') => _ = open.pop(),
            (b'\'', _) => {}
            (_, b'\\') => at += 1,
            (b'"', b'$') if rest.get(at + 1) == Some(&b'(') => {
                open.push(b'(');
                at += 1;
            }
            (b'(', b'(' | b'"' | b'\'') => open.push(byte),
            _ => {}
        }
        at += 1;
    }
    Some(at - 1)
}
