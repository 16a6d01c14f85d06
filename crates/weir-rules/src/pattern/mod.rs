//! Path patterns. Each is compiled once to a table, so a match costs one look-up a byte.

mod automaton;
mod search;
mod syntax;

use std::fmt;
use std::sync::Arc;

use regex_automata::meta::Regex;

use automaton::Automaton;
pub(crate) use search::Example;
pub(crate) use syntax::normalize;

/// A glob over paths relative to the mount. Clones share their compiled form.
#[derive(Clone)]
pub struct Pattern(Arc<Compiled>);

struct Compiled {
    text: String,
    automaton: Automaton,
    /// Finds what each wildcard matched. `None` if there are no wildcards.
    groups: Option<Regex>,
    /// The one path that matches, if there are no wildcards.
    literal: Option<Box<[u8]>>,
    wildcards: usize,
    asks_for_dot_names: bool,
    negated: bool,
}

/// Why some text is not a pattern or a template.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct PatternError(pub(crate) String);

impl Pattern {
    /// Compiles a glob. `./`, doubled slashes and a trailing slash are dropped; `.` is the root.
    /// A leading `!`, which only a directory's `matching` may have, inverts it.
    pub fn new(text: &str) -> Result<Pattern, PatternError> {
        let text = normalize(text)?;
        let positive = text.strip_prefix('!');
        let negated = positive.is_some();
        let glob = syntax::translate(positive.unwrap_or(&text))?;
        let too_complex = || PatternError("it is too complex; split it into several rules".into());
        let automaton = Automaton::new(&glob.regex).ok_or_else(too_complex)?;
        let groups = (glob.wildcards > 0)
            .then(|| automaton::group_finder(&glob.regex).ok_or_else(too_complex))
            .transpose()?;
        Ok(Pattern(Arc::new(Compiled {
            text,
            automaton,
            groups,
            literal: (glob.wildcards == 0).then(|| glob.literal.as_bytes().into()),
            wildcards: glob.wildcards,
            asks_for_dot_names: glob.starts_with_dot && !negated,
            negated,
        })))
    }

    /// The pattern `*`.
    pub(crate) fn any_name() -> Pattern {
        Pattern::new("*").expect("a star is a pattern")
    }

    /// Whether the whole of `path` matches.
    #[inline]
    pub fn matches(&self, path: &[u8]) -> bool {
        let matched = match &self.0.literal {
            Some(literal) => **literal == *path,
            None => !path.is_empty() && self.0.automaton.accepts(path),
        };
        matched != self.0.negated
    }

    /// The pattern in its normal spelling.
    pub fn as_str(&self) -> &str {
        &self.0.text
    }

    /// How many wildcards a template can refer to.
    pub fn wildcards(&self) -> usize {
        self.0.wildcards
    }

    /// What it says of the file's own name.
    pub(crate) fn last_name(&self) -> &str {
        self.as_str().rsplit('/').next().unwrap_or_default()
    }

    /// The pattern that matches `text` alone.
    pub fn escape(text: &str) -> String {
        let escaped =
            |char: char| "*?[]{}\\$~!".contains(char).then_some('\\').into_iter().chain([char]);
        text.chars().flat_map(escaped).collect()
    }

    pub(crate) fn is_root(&self) -> bool {
        self.0.text == "."
    }

    pub(crate) fn is_negated(&self) -> bool {
        self.0.negated
    }

    pub(crate) fn asks_for_dot_names(&self) -> bool {
        self.0.asks_for_dot_names
    }

    pub(crate) fn can_match_child(&self, dir: &[u8]) -> bool {
        self.0.automaton.inside(dir).by_a_name
    }

    pub fn can_match_below(&self, dir: &[u8]) -> bool {
        self.0.automaton.inside(dir).by_a_path
    }

    /// The one name in `dir` that it can match, or match below, if it spells that out.
    pub fn only_name_in(&self, dir: &[u8]) -> Option<Vec<u8>> {
        self.0.automaton.only_way_on(dir, true)
    }

    /// The one path below `dir` that it can match, if there is no other.
    pub(crate) fn only_path_below(&self, dir: &[u8]) -> Option<Vec<u8>> {
        self.0.automaton.only_way_on(dir, false).map(|rest| crate::path::join(dir, &rest))
    }

    /// The path in which its wildcards stand for the first of `captures`, if they are all stars and that matches.
    pub fn fill(&self, captures: &[Vec<u8>]) -> Option<Vec<u8>> {
        let text = self.as_str().replace("**", "*");
        let (mut pieces, mut captures) = (text.split('*'), captures.iter());
        let mut path = Vec::from(pieces.next()?);
        for piece in pieces {
            path.extend(captures.next()?.iter().chain(piece.as_bytes()));
        }
        self.matches(&path).then_some(path)
    }

    /// What each wildcard matched in `path`, in order. Empty if `path` does not match.
    pub fn captures<'p>(&self, path: &'p [u8]) -> Vec<&'p [u8]> {
        let Some(regex) = &self.0.groups else {
            return Vec::new();
        };
        let mut found = regex.create_captures();
        regex.captures(path, &mut found);
        let groups = found.iter().skip(1);
        groups.map(|group| &path[group.map_or(0..0, |span| span.range())]).collect()
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Pattern {}

impl fmt::Debug for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&crate::finding::printable(self.as_str()))
    }
}
