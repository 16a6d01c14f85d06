//! Glob syntax, translated to a regular expression over bytes with one group for each wildcard.

use super::PatternError;

/// Linux's `PATH_MAX`.
const MAX_PATTERN_BYTES: usize = 4096;

#[derive(Default)]
pub(super) struct Glob {
    pub regex: String,
    pub wildcards: usize,
    pub starts_with_dot: bool,
    /// The characters that stand for themselves: the whole path, if there are no wildcards.
    pub literal: String,
}

fn refuse<T>(why: impl Into<String>) -> Result<T, PatternError> {
    Err(PatternError(why.into()))
}

/// Drops what does not change a path's meaning, and refuses paths that cannot be in the mount.
pub(crate) fn normalize(text: &str) -> Result<String, PatternError> {
    if text.is_empty() {
        return refuse("it is empty; the mount's root is \".\"");
    }
    if text.len() > MAX_PATTERN_BYTES {
        return refuse(format!("it is longer than {MAX_PATTERN_BYTES} bytes"));
    }
    if text.starts_with('/') || text.starts_with("~/") {
        return refuse("it is absolute; write it relative to the mount");
    }
    if text.starts_with("$WEIR_MOUNT") || text.contains("${") {
        return refuse("variables are not expanded; write it relative to the mount");
    }
    if text.contains('\0') {
        return refuse("no file name can hold a NUL");
    }
    let names: Vec<&str> = text.split('/').filter(|name| !matches!(*name, "" | ".")).collect();
    if names.contains(&"..") {
        return refuse("it has \"..\" in it; write it from the mount's root");
    }
    match names.join("/") {
        path if path.is_empty() => Ok(".".into()),
        path if path.starts_with("~/") || path.starts_with("$WEIR_MOUNT") => normalize(&path),
        path => Ok(path),
    }
}

/// Translates a pattern that [`normalize`] returned.
pub(super) fn translate(text: &str) -> Result<Glob, PatternError> {
    let mut parser = Parser { rest: text, glob: Glob::default() };
    if text != "." {
        parser.sequence(Place { in_braces: false, starts_name: true, starts_path: true })?;
    }
    parser.glob.regex = format!(r"(?s-u)\A{}\z", parser.glob.regex);
    Ok(parser.glob)
}

#[derive(Clone, Copy)]
struct Place {
    in_braces: bool,
    starts_name: bool,
    starts_path: bool,
}

struct Parser<'t> {
    rest: &'t str,
    glob: Glob,
}

impl Parser<'_> {
    fn next(&mut self) -> Option<char> {
        let mut chars = self.rest.chars();
        let next = chars.next();
        self.rest = chars.as_str();
        next
    }

    fn eat(&mut self, expected: char) -> bool {
        self.rest.strip_prefix(expected).map(|rest| self.rest = rest).is_some()
    }

    /// Reads to the end of the text or, in braces, of one alternative.
    fn sequence(&mut self, mut place: Place) -> Result<(), PatternError> {
        while !(place.in_braces && self.rest.starts_with([',', '}'])) {
            let Some(char) = self.next() else { break };
            let mut ends_name = char == '/';
            match char {
                '*' => ends_name = self.stars(place)?,
                '?' => self.wildcard(place, &any_char_except("")),
                '[' => {
                    let class = self.class()?;
                    self.wildcard(place, &class);
                }
                '{' if place.in_braces => return refuse("braces cannot be nested"),
                '{' => self.alternatives(place)?,
                '}' => return refuse("a \"}\" has no \"{\"; write \\} for the character itself"),
                '\\' => match self.next() {
                    Some(escaped) if "*?[]{},\\$~! ".contains(escaped) => self.literal(escaped),
                    _ => return refuse("a backslash escapes a wildcard; names are joined by /"),
                },
                _ => self.literal(char),
            }
            self.glob.starts_with_dot |= place.starts_path && char == '.';
            place = Place { starts_name: ends_name, starts_path: false, ..place };
        }
        Ok(())
    }

    fn literal(&mut self, char: char) {
        self.glob.literal.push(char);
        for byte in char.encode_utf8(&mut [0; 4]).bytes() {
            self.glob.regex += &hex(byte);
        }
    }

    /// Wildcards in braces are not numbered, since the braces are.
    fn wildcard(&mut self, place: Place, regex: &str) {
        let open = if place.in_braces { "(?:" } else { "(" };
        self.glob.wildcards += usize::from(!place.in_braces);
        self.glob.regex += &format!("{open}{regex})");
    }

    /// Reads `*`, `**` or `**/`, and says whether it took the slash.
    fn stars(&mut self, place: Place) -> Result<bool, PatternError> {
        if !self.eat('*') {
            self.wildcard(place, "[^/]*");
        } else if self.eat('*') {
            return refuse("it has three stars in a row; use * or **");
        } else if place.starts_name && self.eat('/') {
            self.glob.regex += "(?:";
            self.wildcard(place, ".*");
            self.glob.regex += "/)?";
            return Ok(true);
        } else {
            self.wildcard(place, ".*");
        }
        Ok(false)
    }

    fn alternatives(&mut self, place: Place) -> Result<(), PatternError> {
        self.glob.wildcards += 1;
        self.glob.regex += "(";
        let mut count = 0;
        loop {
            self.sequence(Place { in_braces: true, ..place })?;
            count += 1;
            match self.next() {
                Some(',') if self.rest.starts_with(' ') => {
                    return refuse("a space after the comma would be part of the name; remove it");
                }
                Some(',') => self.glob.regex += "|",
                Some(_) if count > 1 => break,
                Some(_) => return refuse("braces hold a choice, as in {a,b}; * matches any name"),
                None => return refuse("a \"{\" has no \"}\"; write \\{ for the character itself"),
            }
        }
        self.glob.regex += ")";
        Ok(())
    }

    fn class(&mut self) -> Result<String, PatternError> {
        let negated = self.eat('!') || self.eat('^');
        if self.rest.contains("[:") && self.rest.contains(":]]") {
            return refuse("named classes are not supported; write a range, as in [0-9]");
        }
        let mut members = String::new();
        while members.is_empty() || !self.eat(']') {
            let low = self.class_member()?;
            let is_range = !self.rest.starts_with("-]") && self.eat('-');
            let high = if is_range { self.class_member()? } else { low };
            if high < low {
                return refuse("a range in brackets runs backwards");
            }
            members += &format!("{}-{}", hex(low), hex(high));
        }
        Ok(if negated { any_char_except(&members) } else { format!("[{members}&&[^/]]") })
    }

    fn class_member(&mut self) -> Result<u8, PatternError> {
        self.eat('\\');
        match self.next() {
            None | Some('/') => refuse("a \"[\" has no \"]\"; write \\[ for the character itself"),
            Some(char) if char.is_ascii() => Ok(char as u8),
            Some(_) => refuse("brackets hold ASCII only; write a choice, as in {a,b}"),
        }
    }
}

fn hex(byte: u8) -> String {
    format!(r"\x{byte:02X}")
}

/// One character of a name, which need not be valid UTF-8.
fn any_char_except(members: &str) -> String {
    format!(r"[^/\x80-\xFF{members}]|[\xC0-\xFF][\x80-\xBF]*")
}
