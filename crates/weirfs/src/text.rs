//! Turning values into words for people.

use std::fmt::Display;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use weir_core::Name;

/// Text from outside, with whatever could drive a terminal or forge a line escaped.
pub fn safe(text: impl AsRef<[u8]>) -> Name {
    text.as_ref().into()
}

pub fn path(path: &Path) -> Name {
    safe(path.as_os_str().as_bytes())
}

/// Escapes only control characters and those that reorder or break a line, so text that is already escaped passes unchanged.
pub fn printable(text: &str) -> String {
    let shown = |letter: char| {
        let is_layout = matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if letter.is_control() || is_layout {
            letter.escape_debug().to_string()
        } else {
            letter.into()
        }
    };
    text.chars().map(shown).collect()
}

/// The last lines of what a program has printed, each marked so that it cannot pass for one of weir's.
pub fn quotation(printed: &[u8]) -> Vec<String> {
    const MOST_LINES: usize = 8;
    let printed = String::from_utf8_lossy(printed);
    let lines = Vec::from_iter(printed.lines());
    let last = &lines[lines.len().saturating_sub(MOST_LINES)..];
    last.iter().map(|line| format!("| {}", printable(line))).collect()
}

/// A path inside the mount, as a word of a command that the operator can paste into a shell.
pub fn shell_word(path: &[u8]) -> String {
    match path {
        [] => ".".into(),
        [b'-', ..] => quoted(&[b"./", path].concat()),
        _ => quoted(path),
    }
}

/// Any word, on one line. Only control characters and stray bytes need bash. No shell runs a part of
/// the word, since a quotation mark never stands inside the quotes.
pub fn quoted(word: &[u8]) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-+,:@%=".contains(byte);
    match str::from_utf8(word) {
        Ok(text) if !word.is_empty() && word.iter().all(is_plain) => text.into(),
        Ok(text) if !text.contains(char::is_control) => {
            format!("'{}'", text.replace('\'', r"'\''"))
        }
        _ => format!("$'{}'", word.escape_ascii().to_string().replace(r"\'", r"\x27")),
    }
}

pub fn size(bytes: u64) -> impl Display {
    bytesize::ByteSize(bytes)
}

/// "1 file", "2 files".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The first few of `items`, and how many more there are.
pub fn some_of<T: Display>(items: impl IntoIterator<Item = T>) -> String {
    let mut items = items.into_iter();
    let shown = items.by_ref().take(8).map(|item| item.to_string()).collect::<Vec<_>>().join(", ");
    match items.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Rounded down to whole seconds.
pub fn span(duration: Duration) -> impl Display {
    humantime::format_duration(Duration::from_secs(duration.as_secs()))
}

/// A time since the Unix epoch, in UTC.
pub fn moment(at_ns: i64) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(at_ns.max(0) as u64))
}

pub fn to_ns(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
}

/// Lines up `rows` in columns under `header`.
pub fn table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_shell_reads_a_suggested_word_back_unchanged() {
        for word in [
            &b"raw/1.vis"[..],
            b"a b",
            b"it's",
            b"$(id)`id`",
            b"new\nline\x1b[2J",
            b"\xffa\\",
            b"",
            b"-n",
            b"\n\\''",
        ] {
            let quoted = quoted(word);
            assert!(!quoted.contains(char::is_control));
            let echoed =
                Command::new("bash").arg("-c").arg(format!("printf %s {quoted}")).output().unwrap();
            assert_eq!(echoed.stdout, word);
        }
    }
}
