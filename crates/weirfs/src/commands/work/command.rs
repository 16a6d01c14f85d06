//! A command line with `{}`, `{1}` and `{mount}` in it, and what it is for one match.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use anyhow::{Result, ensure};
use weir_core::{Each, Part};

use crate::task::members;

pub struct Command {
    each: Each,
    words: Vec<Vec<Piece>>,
}

#[derive(PartialEq)]
enum Piece {
    Text(Vec<u8>),
    Match,
    Mount,
    /// Counted from 1.
    Wildcard(usize),
    /// Only under `--parts`, like the next.
    Part,
    Files,
}

impl Command {
    /// Other braces stand for themselves, and so does a placeholder in one more pair.
    pub fn new(all: &Each, words: &[OsString]) -> Result<Self> {
        let (each, has_parts) = (&all.pattern, all.parts.is_some());
        let words = Vec::from_iter(words.iter().map(|word| pieces(word.as_bytes(), has_parts)));
        let with_files = Vec::from_iter(words.iter().filter(|word| word.contains(&Piece::Files)));
        ensure!(
            !has_parts || !with_files.is_empty(),
            "the command needs the argument {{files}}, or no part would know its members"
        );
        ensure!(
            with_files.iter().all(|word| word.len() == 1) && !words[0].contains(&Piece::Files),
            "{{files}} must be an argument by itself, since it becomes one for each member; write {{{{files}}}} for the text"
        );
        for piece in words.iter().flatten() {
            if let Piece::Wildcard(number) = piece {
                ensure!(
                    (1..=each.wildcards()).contains(number),
                    "the command has {{{number}}}, and {each} has {}; write {{{{{number}}}}} for the text itself",
                    crate::text::count(each.wildcards() as u64, "wildcard")
                );
            }
        }
        Ok(Self { each: all.clone(), words })
    }

    /// What is filled in is never looked at again, whatever it contains.
    pub fn fill(&self, mount: &Path, path: &[u8]) -> Vec<OsString> {
        let part = Part::parse(path);
        let (path, number) =
            part.as_ref().map_or((path, String::new()), |it| (&it.dir, it.number.to_string()));
        let (mount, wildcards) = (mount.as_os_str().as_bytes(), self.each.pattern.captures(path));
        let full = [mount, path].join(&b'/');
        let word = |pieces: &Vec<Piece>| {
            let parts = pieces.iter().flat_map(|piece| match piece {
                Piece::Text(text) => &text[..],
                Piece::Match => &full[..],
                Piece::Mount => mount,
                Piece::Part => number.as_bytes(),
                Piece::Files => members::WORD.as_bytes(),
                Piece::Wildcard(number) => wildcards.get(number - 1).copied().unwrap_or_default(),
            });
            let word = OsString::from_vec(parts.copied().collect());
            if part.is_some() && *pieces != [Piece::Files] { members::escape(word) } else { word }
        };
        self.words.iter().map(word).collect()
    }
}

fn pieces(mut word: &[u8], has_parts: bool) -> Vec<Piece> {
    let is_known = |it: &(Piece, usize)| has_parts || !matches!(it.0, Piece::Part | Piece::Files);
    let placeholder = |text| placeholder(text).filter(is_known);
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
        b"part" => Piece::Part,
        b"files" => Piece::Files,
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
        let command = Command::new(&Each::new("raw/*/*.vis")?, &[word.into()])?;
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
    fn a_part_gets_its_members_only_where_its_command_says_so() {
        let command = |words: &str| {
            let words = Vec::from_iter(words.split(' ').map(OsString::from));
            Command::new(&Each::new("*//4-parts")?, &words)
        };
        let line = command("image {files} {1} {{files}} {}/{part} {{part}}").unwrap();
        let line = line.fill("/m".as_ref(), b"{files}//part-3-of-4");
        let line = members::fill(&line, "/m".as_ref(), &["d/a".into(), "d/{files}".into()]);
        let words = ["/m/d/a", "/m/d/{files}", "{files}", "{files}", "/m/{files}/3", "{part}"];
        assert_eq!(line[1..], words);
        for words in ["image {}", "image -i={files}", "{files} a"] {
            assert!(command(words).is_err(), "{words}");
        }
        assert_eq!(
            fill("{files}{part}{{part}}", b"raw/7/a.vis").unwrap(),
            b"{files}{part}{{part}}"
        );
    }

    #[test]
    fn a_wildcard_that_the_pattern_lacks_is_refused() {
        for word in ["{0}", "a{3}"] {
            assert!(fill(word, b"").unwrap_err().to_string().contains("has 2 wildcards"));
        }
    }
}
