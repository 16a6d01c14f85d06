//! Whose code made a system call.
//!
//! A library that opens a file calls `fstat` to choose a buffer, and a program calls it to learn
//! the size. The requests are alike, but the return addresses are not.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use super::syscall::{hexadecimal, in_memory, line};

/// The C library's wrappers keep little more than a frame pointer above their return address.
const STACK_WORDS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Site {
    /// The name of the file whose code called the C library.
    File(String),
    /// Go's runtime, or a call to `statx`. Neither is made just to open a file.
    Deliberate,
    /// The program is linked statically, or the server may not look.
    Unknown,
}

/// Where the thread, which is waiting for this mount, made its call.
pub async fn of(tid: u32) -> Site {
    let line = line(tid).await.unwrap_or_default();
    let words: Vec<_> = line.split_whitespace().collect();
    let addresses = match words[..] {
        [number, ..] if number.parse() == Ok(libc::SYS_statx) => return Site::Deliberate,
        [_, .., stack, counter] => hexadecimal(stack).zip(hexadecimal(counter)),
        _ => None,
    };
    let site = in_memory(move || {
        let file = addresses.and_then(|(stack, counter)| caller(tid, stack, counter));
        file.map(Site::File).or_else(|| is_go(tid)?.then_some(Site::Deliberate))
    });
    site.await.unwrap_or(Site::Unknown)
}

fn caller(tid: u32, stack: u64, counter: u64) -> Option<String> {
    let maps = String::from_utf8_lossy(&fs::read(format!("/proc/{tid}/maps")).ok()?).into_owned();
    // On other processors, the return address is in a register.
    if !cfg!(target_arch = "x86_64") || !code_file(&maps, counter).is_some_and(is_libc) {
        return None;
    }
    let mut words = [[0; 8]; STACK_WORDS];
    let memory = File::open(format!("/proc/{tid}/mem")).ok()?;
    memory.read_exact_at(words.as_flattened_mut(), stack).ok()?;
    words.iter().find_map(|word| code_file(&maps, u64::from_ne_bytes(*word))).map(Into::into)
}

pub fn is_libc(name: &str) -> bool {
    ["libc.so", "libc-", "ld-musl"].iter().any(|start| name.starts_with(start))
}

/// The name of the executable mapping that holds `address`.
fn code_file(maps: &str, address: u64) -> Option<&str> {
    maps.lines().find_map(|line| {
        let (range, rest) = line.split_once(' ')?;
        let (start, end) = range.split_once('-')?;
        let range = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
        let is_code = range.contains(&address) && rest.get(2..3) == Some("x");
        is_code.then(|| rest.rsplit_once('/').map_or("", |(_, name)| name))
    })
}

/// Go's linker puts a note of type 4, named `Go`, in a program's first page.
fn is_go(tid: u32) -> Option<bool> {
    let mut page = [0; 4096];
    File::open(format!("/proc/{tid}/exe")).ok()?.read_exact_at(&mut page, 0).ok()?;
    Some(page.windows(8).any(|bytes| bytes == b"\x04\0\0\0Go\0\0"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_of_code_have_a_file() {
        let maps = "1000-2000 r--p 00000000 fe:00 7 /opt/my tools/fit\n\
                    2000-3000 r-xp 00001000 fe:00 7 /opt/my tools/fit\n\
                    7000-8000 r-xp 00000000 00:00 0\n";
        let found = [0x1800, 0x2000, 0x3000, 0x7800].map(|address| code_file(maps, address));
        assert_eq!(found, [None, Some("fit"), None, Some("")]);
    }
}
