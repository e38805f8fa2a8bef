//! Divides a script into commands and words. It expands nothing and runs nothing.

use super::input::lines_of;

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

/// Returns the words of each command of a `script`. A line that ends in a backslash goes on in the
/// next. Quotes do not group words, so the commands that are given to `ssh` or `bash -c` are found too.
pub(super) fn commands(script: &str) -> Vec<Vec<Word<'_>>> {
    let (mut commands, mut words) = (Vec::new(), Vec::new());
    for (line, text) in lines_of(script) {
        let continued = text.strip_suffix('\\');
        let pieces = continued.unwrap_or(text).split_whitespace();
        for piece in pieces.take_while(|piece| !piece.starts_with('#')) {
            for (position, part) in piece.split([';', '&', '|']).map(unquoted).enumerate() {
                if position > 0 {
                    commands.push(std::mem::take(&mut words));
                }
                words.extend((!part.is_empty()).then_some(Word { text: part, line }));
            }
        }
        if continued.is_none() {
            commands.push(std::mem::take(&mut words));
        }
    }
    commands.push(words);
    commands
}

/// Returns the arguments of the first of these `programs` that `command` calls, through `sudo`, `ssh`
/// or the like.
pub(super) fn arguments<'c, 'a>(
    command: &'c [Word<'a>],
    programs: &[&str],
) -> Option<&'c [Word<'a>]> {
    let is_program =
        |word: &Word| word.text.rsplit('/').next().is_some_and(|it| programs.contains(&it));
    Some(&command[command.iter().position(is_program)? + 1..])
}
