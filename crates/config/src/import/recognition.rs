//! Tells the kinds of files apart.

use super::input::{Error, InputFile, Kind, MAX_BYTES, Source, lines_of};
use super::notes::{Notes, some_of};
use super::{dot, env_lists, lists, nccl, nic, sonic};

const KINDS: &str = "give SONiC's JSON or pg_profile_lookup.ini, a topology.dot, the output of `mlxconfig \
    query`, mlxconfig or mlnx_qos commands, NCCL's variables, or the lists that `config export` writes";

/// Returns the files that are of a known kind. Any other is an error, unless it is optional.
pub(super) fn recognise(files: &[InputFile], notes: &mut Notes) -> Result<Vec<Source>, Error> {
    let (mut sources, mut skipped, mut nvue) = (Vec::new(), Vec::new(), Vec::new());
    for &InputFile { ref path, ref contents, is_optional, is_exported_nccl } in files {
        let is_plausible = contents.len() as u64 <= MAX_BYTES && !contents.contains(&0);
        let text = String::from_utf8_lossy(if is_plausible { contents } else { &[] });
        let text = with_line_feeds(text.trim_start_matches('\u{feff}'));
        let has_nvue = lines_of(&text).any(|(_, line)| calls_nvue(line));
        nvue.extend(has_nvue.then(|| path.display()));
        if let Some(kind) = kind_of(&text) {
            sources.push(Source { path: path.clone(), text, kind, is_exported_nccl });
        } else if !has_nvue && is_optional {
            skipped.push(path.display());
        } else if !has_nvue {
            let problem = "this is no kind of configuration that can be imported";
            return Err(Error::at(path, Some(1), problem.to_owned(), KINDS));
        }
    }
    if sources.is_empty() {
        let problem = match files {
            [] => "there are no files to import".to_owned(),
            _ => format!(
                "nothing can be imported from {}",
                some_of(files.iter().map(|it| it.path.display()))
            ),
        };
        return Err(Error::of_all(problem, KINDS));
    }
    if !nvue.is_empty() {
        notes.left_out(format!("NVUE commands cannot be imported: {}.", some_of(nvue)));
    }
    if !skipped.is_empty() {
        notes.left_out(format!(
            "These files are of no kind that can be imported: {}.",
            some_of(skipped)
        ));
    }
    Ok(sources)
}

/// Returns `text`, with line feeds if it is a host's file whose lines all end in lone carriage returns. Where
/// lines end in line feeds, such a return is a part of one, as in a progress bar.
fn with_line_feeds(text: &str) -> String {
    let has_only_returns = text.contains('\r') && !text.trim_end().contains('\n');
    let fed = has_only_returns.then(|| text.replace('\r', "\n"));
    fed.filter(|it| kind_of(it) == Some(Kind::Host)).unwrap_or_else(|| text.to_owned())
}

/// Returns whether `line` has an `nv set` command, perhaps after `sudo` or `ssh`.
fn calls_nvue(line: &str) -> bool {
    let starts_word =
        |before: &str| before.is_empty() || before.ends_with([' ', '\t', ';', '"', '\'']);
    line.match_indices("nv set ").any(|(at, _)| starts_word(&line[..at]))
}

fn kind_of(text: &str) -> Option<Kind> {
    type Test = fn(&str) -> bool;
    let tests: [(Kind, Test); 7] = [
        (Kind::Host, env_lists::recognises),
        (Kind::Sonic, sonic::recognises),
        (Kind::Dot, dot::recognises),
        (Kind::List, lists::recognises),
        (Kind::Lookup, sonic::recognises_lookup),
        (Kind::Host, nic::recognises),
        (Kind::Host, nccl::recognises),
    ];
    tests.into_iter().find(|(_, recognises)| recognises(text)).map(|(kind, _)| kind)
}
