//! A text as its differences from another. The scenarios of a sweep differ in a few lines.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::error::{Kind, Result};

/// A short delta can describe a far longer text than any scenario.
const MAX_TEXT_BYTES: usize = 1 << 30;

/// A text, as pieces of a base text and the new text between them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Delta(Vec<Piece>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Piece {
    /// The base's bytes from one offset up to another.
    Base(usize, usize),
    New(String),
}

/// A text against which others are compared, line by line.
pub(crate) struct Base<'a> {
    text: &'a str,
    /// The offset at which each line first occurs.
    lines: HashMap<&'a str, usize>,
}

impl<'a> Base<'a> {
    pub fn new(text: &'a str) -> Self {
        let (mut lines, mut offset) = (HashMap::new(), 0);
        for line in text.split_inclusive('\n') {
            lines.entry(line).or_insert(offset);
            offset += line.len();
        }
        Self { text, lines }
    }

    pub fn delta_to(&self, text: &str) -> Delta {
        let (mut pieces, mut rest) = (Vec::new(), text);
        while !rest.is_empty() {
            if let Some(Piece::Base(_, end)) = pieces.last_mut() {
                let equal = nearly_all_equal_lines(&self.text[*end..], rest);
                (*end, rest) = (*end + equal, &rest[equal..]);
            }
            let Some(line) = rest.split_inclusive('\n').next() else { break };
            rest = &rest[line.len()..];
            if let Some(Piece::Base(_, end)) = pieces.last_mut()
                && self.text[*end..].starts_with(line)
            {
                *end += line.len();
            } else if let Some(&start) = self.lines.get(line) {
                pieces.push(Piece::Base(start, start + line.len()));
            } else if let Some(Piece::New(new)) = pieces.last_mut() {
                new.push_str(line);
            } else {
                pieces.push(Piece::New(line.to_owned()));
            }
        }
        Delta(pieces)
    }
}

/// The length of some whole lines with which both texts begin. It compares blocks, which is much faster than lines.
fn nearly_all_equal_lines(one: &str, other: &str) -> usize {
    const BLOCK: usize = 32;
    let [blocks, others] = [one, other].map(|it| it.as_bytes().as_chunks::<BLOCK>().0);
    let equal = BLOCK * std::iter::zip(blocks, others).take_while(|(a, b)| a == b).count();
    one.as_bytes()[..equal].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1)
}

impl Delta {
    /// The length of the text that it gives.
    pub(crate) fn text_bytes(&self) -> usize {
        let lengths = self.0.iter().map(|piece| match piece {
            &Piece::Base(start, end) => end.saturating_sub(start),
            Piece::New(new) => new.len(),
        });
        lengths.fold(0, usize::saturating_add)
    }

    pub(crate) fn apply(&self, base: &[u8]) -> Result<String> {
        let misfit = || Kind::Invalid.because("a scenario does not fit the text that it shares");
        let pieces = self.0.iter().map(|piece| match piece {
            &Piece::Base(start, end) => base.get(start..end).ok_or_else(misfit),
            Piece::New(new) => Ok(new.as_bytes()),
        });
        let pieces = pieces.collect::<Result<Vec<_>>>()?;
        if self.text_bytes() > MAX_TEXT_BYTES {
            return Err(
                Kind::TooLarge.because(format!("a scenario is over {MAX_TEXT_BYTES} bytes"))
            );
        }
        String::from_utf8(pieces.concat()).map_err(|_| misfit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_gives_back_any_text() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let [head, one, other, tail] = [(); 4].map(|()| {
                String::from_iter((0..rng.u8(..100)).flat_map(|_| rng.choice(['a', 'µ', '\n'])))
            });
            let [base, text] = [one, other].map(|middle| format!("{head}{middle}{tail}"));
            let json = serde_json::to_string(&Base::new(&base).delta_to(&text)).unwrap();
            let delta: Delta = serde_json::from_str(&json).unwrap();
            assert_eq!(delta.apply(base.as_bytes()).unwrap(), text);
        }
    }

    #[test]
    fn a_delta_holds_only_the_lines_that_differ_and_reads_nothing_outside_its_base() {
        let delta = Base::new("name = 'a'\nseed = 1\n[nic]\nqps = 2\n")
            .delta_to("name = 'a'\nseed = 2\n[nic]\nqps = 2\n");
        assert_eq!(serde_json::to_string(&delta).unwrap(), r#"[[0,11],"seed = 2\n",[20,34]]"#);
        assert_eq!(delta.apply(b"too short").unwrap_err().kind, Kind::Invalid);
    }
}
