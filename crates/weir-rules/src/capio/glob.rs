//! CAPIO-CL's patterns, which are `fnmatch` with no escapes, and whose wildcards all match `/`.

use std::collections::BTreeSet;

use crate::pattern::normalize;
use crate::{Pattern, PatternError};

/// The most pieces that two patterns' overlap may take.
const MAX_PIECES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Glob(Vec<Token>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Token {
    Star,
    Char(char),
    /// One character: a bit for each ASCII code, and whether all others are included.
    Set(u128, bool),
}

/// The overlap of two patterns cannot be written in a few rules.
pub(super) struct TooTangled;

const NAMED_CLASSES: [(&str, &str); 6] = [
    ("[:digit:]", "0-9"),
    ("[:lower:]", "a-z"),
    ("[:upper:]", "A-Z"),
    ("[:alpha:]", "a-zA-Z"),
    ("[:alnum:]", "a-zA-Z0-9"),
    ("[:xdigit:]", "a-fA-F0-9"),
];
const SLASH: Token = Token::Char('/');
const SLASH_BIT: u128 = 1 << b'/';
const ANY_ASCII: u128 = !1;
const ANY_IN_A_NAME: u128 = ANY_ASCII & !SLASH_BIT;

impl Token {
    /// The characters that both tokens match, neither being a star.
    fn meet(self, other: Token) -> Option<Token> {
        match (self, other) {
            (Token::Set(a, a_others), Token::Set(b, b_others)) => {
                match (a & b, a_others && b_others) {
                    (0, false) => None,
                    (SLASH_BIT, false) => Some(SLASH),
                    (ascii, others) => Some(Token::Set(ascii, others)),
                }
            }
            (Token::Set(ascii, others), Token::Char(char))
            | (Token::Char(char), Token::Set(ascii, others)) => {
                let member = if char.is_ascii() { ascii >> char as u8 & 1 == 1 } else { others };
                member.then_some(Token::Char(char))
            }
            _ => (self == other).then_some(self),
        }
    }

    /// Reads `[…]`, by asking weir's own matcher what is in it.
    fn class(brackets: &str) -> Result<Token, PatternError> {
        let class = Pattern::new(&brackets.replace('\\', r"\\"))?;
        let members = (1..128).filter(|&code| class.matches(&[code]));
        let is_negated = class.matches("é".as_bytes());
        // That never matches a slash, which is in the brackets only if a range spans it.
        let inside = &brackets.as_bytes()[1 + usize::from(is_negated)..brackets.len() - 1];
        let is_spanned = inside.windows(3).any(|it| it[0] < b'/' && it[1] == b'-' && it[2] > b'/');
        let slash = if is_spanned == is_negated { 0 } else { SLASH_BIT };
        Ok(Token::Set(members.map(|code| 1 << code).sum::<u128>() | slash, is_negated))
    }
}

impl Glob {
    pub fn new(text: &str) -> Result<Glob, PatternError> {
        let spell_out =
            |text: String, (class, members): &(&str, &str)| text.replace(class, members);
        let text = NAMED_CLASSES.iter().fold(normalize(text)?, spell_out);
        let mut tokens = Vec::new();
        let mut rest = text.as_str();
        while let Some(char) = rest.chars().next() {
            let length = class_length(rest).unwrap_or(char.len_utf8());
            tokens.push(match char {
                '*' => Token::Star,
                '?' => Token::Set(ANY_ASCII, true),
                '[' if length > 1 => Token::class(&rest[..length])?,
                _ => Token::Char(char),
            });
            rest = &rest[length..];
        }
        Ok(Glob::tidy(tokens))
    }

    fn tidy(mut tokens: Vec<Token>) -> Glob {
        tokens.dedup_by(|a, b| (*a, *b) == (Token::Star, Token::Star));
        Glob(tokens)
    }

    pub fn is_root(&self) -> bool {
        self.0 == [Token::Char('.')]
    }

    pub fn is_literal(&self) -> bool {
        self.0.iter().all(|token| matches!(token, Token::Char(_)))
    }

    /// Whether this may be meant for some of `directory`'s matches. `*.tar` could match the
    /// directory `run*` too, but it is meant for files.
    pub fn may_mean(&self, directory: &Glob) -> bool {
        !self.name().0.contains(&Token::Char('.'))
            || self.covers(directory)
            || directory.covers(self)
    }

    /// Whether its last name is just `*`.
    pub fn is_all_of_a_folder(&self) -> bool {
        self.name().0 == [Token::Star]
    }

    /// Whether it ends in a star, and so matches all below its matches too.
    pub fn is_open_ended(&self) -> bool {
        self.0.last() == Some(&Token::Star)
    }

    pub fn takes_every_top_folder(&self) -> bool {
        self.0.starts_with(&[Token::Star, SLASH])
    }

    /// Everything below the directories that this matches.
    pub fn contents(&self) -> Glob {
        self.join(&Glob(vec![Token::Star]))
    }

    pub fn join(&self, name: &Glob) -> Glob {
        if self.is_root() { name.clone() } else { Glob([&self.0[..], &[SLASH], &name.0].concat()) }
    }

    pub fn parent(&self) -> Glob {
        let slash = self.0.iter().rposition(|token| *token == SLASH);
        Glob(slash.map_or(vec![Token::Char('.')], |slash| self.0[..slash].to_vec()))
    }

    /// What follows the last slash.
    pub fn name(&self) -> Glob {
        Glob(self.0.rsplit(|token| *token == SLASH).next().unwrap_or_default().to_vec())
    }

    /// For matching single names.
    pub fn without_slashes(&self) -> Glob {
        let narrow = |token: &Token| match *token {
            Token::Set(ascii, others) => Token::Set(ascii & !SLASH_BIT, others),
            other => other,
        };
        Glob(self.0.iter().map(narrow).collect())
    }

    /// Whether this plainly matches all that `other` does. It can miss unusual cases.
    pub fn covers(&self, other: &Glob) -> bool {
        let (mut own, mut theirs) = (&self.0[..], &other.0[..]);
        let mut last_star = None;
        loop {
            match (own, theirs) {
                ([], []) => return true,
                ([Token::Star, after @ ..], _) => {
                    own = after;
                    last_star = Some((own, theirs));
                }
                ([a, own_rest @ ..], [b, rest @ ..]) if a.meet(*b) == Some(*b) => {
                    (own, theirs) = (own_rest, rest)
                }
                _ => {
                    let Some((after, [_, rest @ ..])) = last_star else { return false };
                    (own, theirs) = (after, rest);
                    last_star = Some((own, theirs));
                }
            }
        }
    }

    /// Patterns that together match just the paths that both of these do.
    pub fn overlap(&self, other: &Glob) -> Result<Vec<Glob>, TooTangled> {
        for (inner, outer) in [(self, other), (other, self)] {
            if outer.covers(inner) && inner.is_root() == outer.is_root() {
                return Ok(vec![inner.clone()]);
            }
        }
        if self.is_literal() || other.is_literal() {
            return Ok(Vec::new());
        }
        let mut pieces = overlap(&self.0, &other.0)?;
        pieces.retain(Glob::can_be_a_path);
        Ok(pieces)
    }

    fn can_be_a_path(&self) -> bool {
        const DOT: Token = Token::Char('.');
        self.0.split(|token| *token == SLASH).all(|name| !matches!(name, [] | [DOT] | [DOT, DOT]))
    }

    /// No path starts or ends with one, or has two in a row.
    fn has_room_for_a_slash(&self, index: usize) -> bool {
        let neighbours = [index.wrapping_sub(1), index + 1].map(|index| self.0.get(index));
        neighbours.iter().all(|token| token.is_some_and(|token| *token != SLASH))
    }

    /// The same matches in weir's syntax.
    pub fn to_weir(&self) -> String {
        let mut text = String::new();
        for (index, token) in self.0.iter().enumerate() {
            let whole_name =
                (index == 0 || text.ends_with('/')) && self.0.get(index + 1) == Some(&SLASH);
            match *token {
                // weir's `**/` also matches no directory at all.
                Token::Star if whole_name => text += "*/**",
                Token::Star => text += "**",
                Token::Char(char) if "*?[]{},!\\".contains(char) => text.extend(['\\', char]),
                Token::Char(char) => text.push(char),
                Token::Set(ascii, others) => {
                    let in_a_name = match (ascii & ANY_IN_A_NAME, others) {
                        (ANY_IN_A_NAME, true) => "?".into(),
                        (ascii, true) => format!("[!{}]", ranges(!ascii & ANY_IN_A_NAME)),
                        (ascii, false) => format!("[{}]", ranges(ascii)),
                    };
                    match ascii & SLASH_BIT != 0 && self.has_room_for_a_slash(index) {
                        true => text += &format!("{{{in_a_name},/}}"),
                        false => text += &in_a_name,
                    }
                }
            }
        }
        text
    }
}

/// The length of the `[…]` that `text` starts with. An unclosed bracket stands for itself.
fn class_length(text: &str) -> Option<usize> {
    let inside = text.strip_prefix('[')?;
    let members = inside.strip_prefix(['!', '^']).unwrap_or(inside);
    let (close, _) = members.char_indices().skip(1).find(|(_, char)| *char == ']')?;
    Some(text.len() - members.len() + close + 1)
}

fn ranges(ascii: u128) -> String {
    let members: Vec<u8> = (0..128).filter(|code| ascii >> code & 1 == 1).collect();
    let escaped = |code: u8| {
        let escape = if code.is_ascii_alphanumeric() { "" } else { "\\" };
        format!("{escape}{}", char::from(code))
    };
    let runs = members.chunk_by(|a, b| a + 1 == *b).map(|run| match *run {
        [first, .., last] => format!("{}-{}", escaped(first), escaped(last)),
        _ => escaped(run[0]),
    });
    runs.collect()
}

/// Works back from the ends, finding the overlap of each tail of `a` with each tail of `b`.
fn overlap(a: &[Token], b: &[Token]) -> Result<Vec<Glob>, TooTangled> {
    let mut below: Vec<Vec<Glob>> = vec![Vec::new(); b.len() + 2];
    for i in (0..=a.len()).rev() {
        let mut row: Vec<Vec<Glob>> = vec![Vec::new(); b.len() + 2];
        for j in (0..=b.len()).rev() {
            let (past_a, past_b, past_both) = (&below[j], &row[j + 1], &below[j + 1]);
            let star = Some(Token::Star);
            let ways = match (a.get(i).copied(), b.get(j).copied()) {
                (None, None) => BTreeSet::from([Glob(Vec::new())]),
                // A star either ends here, or takes the other pattern's next token.
                (x, y) if x == star || y == star => {
                    let after = |own, other: Option<Token>| {
                        if own == star && other != star { None } else { own }
                    };
                    &prefixed(after(x, y), past_a) | &prefixed(after(y, x), past_b)
                }
                (x, y) => match x.zip(y).and_then(|(x, y)| x.meet(y)) {
                    Some(token) => prefixed(Some(token), past_both),
                    None => BTreeSet::new(),
                },
            };
            row[j] = widest(ways)?;
        }
        below = row;
    }
    Ok(below.swap_remove(0))
}

fn prefixed(token: Option<Token>, tails: &[Glob]) -> BTreeSet<Glob> {
    tails.iter().map(|tail| Glob::tidy(token.iter().chain(&tail.0).copied().collect())).collect()
}

fn widest(globs: BTreeSet<Glob>) -> Result<Vec<Glob>, TooTangled> {
    let mut kept: Vec<Glob> = Vec::new();
    for glob in globs {
        if !kept.iter().any(|wider| wider.covers(&glob)) {
            kept.retain(|narrower| !glob.covers(narrower));
            kept.push(glob);
        }
    }
    if kept.len() > MAX_PIECES { Err(TooTangled) } else { Ok(kept) }
}
