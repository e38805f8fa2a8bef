//! Bounds how deeply TOML may nest, before it is parsed.
//!
//! The parser limits brackets to 80 levels and a dotted key to 80 parts, but the two multiply.
//! Walking or even dropping a tree that deep overflows the stack, so the text is judged by its tokens.

use std::ops::Range;

use toml_parser::lexer::TokenKind;

/// The deepest key of a scenario has under half as many levels.
const MAX_LEVELS: usize = 24;

/// What is wrong with text for which [`too_deep_at`] finds a place.
pub const TOO_DEEP: &str = "tables and lists are nested more deeply than any key is";

/// Returns the place at which the TOML in `text` is nested too deeply to be parsed, if it is.
pub fn too_deep_at(text: &str) -> Option<Range<usize>> {
    // The level inside each bracket that is open.
    let mut levels: Vec<usize> = Vec::new();
    // The dots of the key or number that is being read, and those of the key whose value comes next.
    let (mut dots, mut key_dots) = (0, 0);
    for token in toml_parser::Source::new(text).lex() {
        let level = levels.last().copied().unwrap_or(0);
        match token.kind() {
            TokenKind::Dot => dots += 1,
            TokenKind::Equals => key_dots = std::mem::take(&mut dots),
            TokenKind::LeftCurlyBracket | TokenKind::LeftSquareBracket => {
                levels.push(level + key_dots + 1);
                (dots, key_dots) = (0, 0);
            }
            TokenKind::RightCurlyBracket | TokenKind::RightSquareBracket => {
                levels.pop();
                (dots, key_dots) = (0, 0);
            }
            TokenKind::Comma => (dots, key_dots) = (0, 0),
            TokenKind::Newline if levels.is_empty() => (dots, key_dots) = (0, 0),
            _ => {}
        }
        if levels.last().unwrap_or(&0) + dots > MAX_LEVELS {
            return Some(token.span().start()..token.span().end());
        }
    }
    None
}
