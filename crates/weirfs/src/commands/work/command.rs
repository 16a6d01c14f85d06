//! A command line with `{}`, `{1}` and `{mount}` in it, and what it is for one match.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use anyhow::{Result, ensure};
use weir_rules::Pattern;

pub struct Command {
    each: Pattern,
    words: Vec<Vec<Piece>>,
}

enum Piece {
    Text(Vec<u8>),
    Match,
    Mount,
    /// Counted from 1.
    Wildcard(usize),
}

impl Command {
    /// Other braces stand for themselves, and so does a placeholder in one more pair.
    pub fn new(each: &Pattern, words: &[OsString]) -> Result<Self> {
        let words = Vec::from_iter(words.iter().map(|word| pieces(word.as_bytes())));
        for piece in words.iter().flatten() {
            if let Piece::Wildcard(number) = piece {
                ensure!(
                    (1..=each.wildcards()).contains(number),
                    "the command has {{{number}}}, and {each} has {}; write {{{{{number}}}}} for the text itself",
                    crate::text::count(each.wildcards() as u64, "wildcard")
                );
            }
        }
        Ok(Self { each: each.clone(), words })
    }

    /// What is filled in is never looked at again, whatever it contains.
    pub fn fill(&self, mount: &Path, path: &[u8]) -> Vec<OsString> {
        let (mount, wildcards) = (mount.as_os_str().as_bytes(), self.each.captures(path));
        let full = [mount, path].join(&b'/');
        let word = |pieces: &Vec<Piece>| {
            let parts = pieces.iter().flat_map(|piece| match piece {
                Piece::Text(text) => &text[..],
                Piece::Match => &full[..],
                Piece::Mount => mount,
                Piece::Wildcard(number) => wildcards.get(number - 1).copied().unwrap_or_default(),
            });
            OsString::from_vec(parts.copied().collect())
        };
        self.words.iter().map(word).collect()
    }
}

fn pieces(mut word: &[u8]) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Some((&first, rest)) = word.split_first() {
        let escaped =
            placeholder(rest).filter(|&(_, len)| first == b'{' && rest.get(len) == Some(&b'}'));
        let (piece, len) = match escaped {
            Some((_, len)) => (Piece::Text(rest[..len].to_vec()), len + 2),
            None => placeholder(word).unwrap_or((Piece::Text(vec![first]), 1)),
        };
        pieces.push(piece);
        word = &word[len..];
    }
    pieces
}

/// The one that `text` starts with, and its length.
fn placeholder(text: &[u8]) -> Option<(Piece, usize)> {
    let inside = text.strip_prefix(b"{")?;
    let inside = &inside[..inside.iter().position(|&byte| byte == b'}')?];
    let piece = match inside {
        b"" => Piece::Match,
        b"mount" => Piece::Mount,
        _ if inside.iter().all(u8::is_ascii_digit) => {
            Piece::Wildcard(str::from_utf8(inside).ok()?.parse().ok()?)
        }
        _ => return None,
    };
    Some((piece, inside.len() + 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(word: &str, path: &[u8]) -> Result<Vec<u8>> {
        let command = Command::new(&Pattern::new("raw/*/*.vis")?, &[word.into()])?;
        Ok(command.fill("/m".as_ref(), path).remove(0).into_vec())
    }

    #[test]
    fn placeholders_are_filled_in_once_and_other_braces_stay() {
        let path = b"raw/{2}/-\xff {mount}\n.vis";
        assert_eq!(fill("{mount}/{1}:{2}", path).unwrap(), b"/m/{2}:-\xff {mount}\n");
        assert_eq!(fill("in={}", path).unwrap(), [b"in=/m/", &path[..]].concat());
        assert_eq!(
            fill("{ a; } {x} {{3}} {{}} {{1} {", b"raw/7/a.vis").unwrap(),
            b"{ a; } {x} {3} {} {7 {"
        );
    }

    #[test]
    fn a_wildcard_that_the_pattern_lacks_is_refused() {
        for word in ["{0}", "a{3}"] {
            assert!(fill(word, b"").unwrap_err().to_string().contains("has 2 wildcards"));
        }
    }
}
