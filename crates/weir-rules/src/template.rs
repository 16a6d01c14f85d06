//! Paths such as `cal/{1}.vis`, which are filled in from another path's wildcards.

use std::fmt;

use crate::pattern::normalize;
use crate::{Pattern, PatternError};

/// One path, in which `{N}` stands for what a pattern's Nth wildcard matched.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Template {
    text: String,
    pieces: Vec<Piece>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Piece {
    Char(char),
    /// Counted from 1.
    Wildcard(usize),
}

impl Template {
    /// Reads a template. A backslash makes the next character stand for itself.
    pub fn new(text: &str) -> Result<Template, PatternError> {
        let refuse = |why: &str| PatternError(why.into());
        let text = normalize(text)?;
        if text == "." {
            return Err(refuse("it is the mount's root, and a file is needed"));
        }
        let mut pieces = Vec::new();
        let mut chars = text.chars();
        while let Some(char) = chars.next() {
            pieces.push(match char {
                '{' => {
                    let inside = chars.as_str().split_once('}');
                    let (number, rest) = inside
                        .and_then(|(number, rest)| Some((number.parse().ok()?, rest)))
                        .filter(|(number, _)| *number > 0)
                        .ok_or_else(|| refuse("braces hold a wildcard's number, from {1} up"))?;
                    chars = rest.chars();
                    Piece::Wildcard(number)
                }
                '*' | '?' | '[' => {
                    return Err(refuse(
                        "it must name one file, so it cannot hold wildcards; \
                         {1} stands for what the rule's first wildcard matched",
                    ));
                }
                '\\' => Piece::Char(
                    (chars.next().filter(char::is_ascii_punctuation))
                        .filter(|char| !matches!(char, '.' | '/'))
                        .ok_or_else(|| {
                            refuse("a backslash escapes a wildcard; names are joined by /")
                        })?,
                ),
                _ => Piece::Char(char),
            });
        }
        Ok(Template { text, pieces })
    }

    /// The path that this names for `path`, which `pattern` matches.
    pub fn expand(&self, pattern: &Pattern, path: &[u8]) -> Vec<u8> {
        let captures = pattern.captures(path);
        let mut filled = Vec::with_capacity(self.text.len() + path.len());
        for piece in &self.pieces {
            match *piece {
                Piece::Char(char) => filled.extend(char.encode_utf8(&mut [0; 4]).bytes()),
                Piece::Wildcard(number) => {
                    filled.extend_from_slice(captures.get(number - 1).copied().unwrap_or_default());
                }
            }
        }
        // A `**/` that matched no directory leaves two slashes together.
        filled.dedup_by(|next, last| (*next, *last) == (b'/', b'/'));
        filled.pop_if(|last| *last == b'/');
        filled.drain(..usize::from(filled.first() == Some(&b'/')));
        filled
    }

    /// Whether it gives `path` for some values of the wildcards.
    pub fn may_name(&self, path: &[u8]) -> bool {
        fits(&self.pieces, path)
    }

    /// A pattern for the paths that this names, as those of `pattern` vary.
    pub(crate) fn as_pattern(&self, pattern: &Pattern) -> String {
        let star = if pattern.as_str().contains("**") { "**" } else { "*" };
        let mut text = String::new();
        for piece in &self.pieces {
            match piece {
                Piece::Char(char) => text += &Pattern::escape(&char.to_string()),
                Piece::Wildcard(_) if text.ends_with('*') && !text.ends_with("\\*") => {}
                Piece::Wildcard(_) => text += star,
            }
        }
        text
    }

    /// The template in its normal spelling.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The highest N of any `{N}`, or 0.
    pub fn highest_wildcard(&self) -> usize {
        let numbers = self.pieces.iter().map(|piece| match piece {
            Piece::Char(_) => 0,
            Piece::Wildcard(number) => *number,
        });
        numbers.max().unwrap_or(0)
    }
}

fn fits(pieces: &[Piece], path: &[u8]) -> bool {
    match pieces {
        [] => path.is_empty(),
        [Piece::Char(char), rest @ ..] => {
            let left = path.strip_prefix(char.encode_utf8(&mut [0; 4]).as_bytes());
            left.is_some_and(|left| fits(rest, left))
        }
        // An empty one takes its slash with it.
        [Piece::Wildcard(_), Piece::Char('/'), rest @ ..] if fits(rest, path) => true,
        [Piece::Wildcard(_), rest @ ..] => (0..=path.len()).any(|end| fits(rest, &path[end..])),
    }
}

impl fmt::Display for Template {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&crate::finding::printable(&self.text))
    }
}
