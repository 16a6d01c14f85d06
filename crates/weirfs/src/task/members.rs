//! The word `{files}` in the command of a part, which stands for its members once those are known.
//!
//! The task's logged command keeps that word, so its retry's line does too, and is right on any node.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use weir_core::Name;

pub const WORD: &str = "{files}";

/// Whether `word` is [`WORD`] in any number of further braces.
fn is_like_it(word: &[u8]) -> bool {
    word == WORD.as_bytes() || unbraced(word).is_some_and(is_like_it)
}

fn unbraced(word: &[u8]) -> Option<&[u8]> {
    word.strip_prefix(b"{")?.strip_suffix(b"}")
}

/// What [`fill`] turns into `word` itself.
pub fn escape(word: OsString) -> OsString {
    match is_like_it(word.as_bytes()) {
        true => OsString::from_vec([b"{", word.as_bytes(), b"}"].concat()),
        false => word,
    }
}

/// `members` are paths from the top of the `mount`. A task that is no part has none, and keeps its words.
pub fn fill(words: &[OsString], mount: &Path, members: &[Name]) -> Vec<OsString> {
    let full = |path: &Name| OsString::from_vec([mount.as_os_str().as_bytes(), path].join(&b'/'));
    let filled = |word: &OsString| match unbraced(word.as_bytes()) {
        _ if word == WORD => members.iter().map(full).collect(),
        Some(inside) if is_like_it(inside) => vec![OsString::from_vec(inside.to_vec())],
        _ => vec![word.clone()],
    };
    if members.is_empty() { words.to_vec() } else { words.iter().flat_map(filled).collect() }
}
