//! Knowing a program or library by what is in its file, since any file may have any name.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::LazyLock;

use dashmap::DashMap;
use object::{Object, ObjectSection, ObjectSymbol, ReadCache};
use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process};

use super::sight::aside;

/// The tools that are looked for are smaller, even static and with their debugging symbols.
const LARGEST_SEARCHED_BYTES: u64 = 16 << 20;
const ANSWERS_REMEMBERED: usize = 1024;

/// A file's device, inode and time of last change, and what was looked for in it.
type Question = (u64, u64, i64, i64, &'static str);

static FOUND: LazyLock<DashMap<Question, Option<Range<u64>>>> = LazyLock::new(DashMap::new);

pub fn of(pid: u32) -> PathBuf {
    format!("/proc/{pid}/exe").into()
}

/// `tar` never opens a file whose size is 0, so it is known under any name.
pub async fn is_tar(pid: u32) -> bool {
    holds_text(of(pid), "bug-tar@gnu.org").await || holds_text(of(pid), "TAR_READER_OPTIONS").await
}

pub async fn holds_text(file: PathBuf, text: &'static str) -> bool {
    let search = |file: File, text| {
        file.metadata().ok().filter(|found| found.len() <= LARGEST_SEARCHED_BYTES)?;
        find_text(file, text)
    };
    !find(file, vec![text], search).await.is_empty()
}

/// Whether the code at `offset` in `file` belongs to the function of that name.
pub async fn is_in_function(file: PathBuf, offset: u64, name: &'static str) -> bool {
    functions(file, vec![name]).await.iter().any(|code| code.contains(&offset))
}

/// Where in `file` the functions of these names lie.
pub(super) async fn functions(file: PathBuf, names: Vec<&'static str>) -> Vec<Range<u64>> {
    find(file, names, find_function).await
}

/// Where a thread's code is mapped. This may block.
pub(super) fn code(tid: u32) -> Option<Vec<MemoryMap>> {
    let maps = Process::new(tid as i32).ok()?.maps().ok()?;
    Some(maps.into_iter().filter(|it| it.perms.contains(MMPermissions::EXECUTE)).collect())
}

/// The file that a thread has mapped, by a path that the server can open.
pub(super) fn mapped(tid: u32, map: &MemoryMap) -> Option<PathBuf> {
    let MMapPath::Path(path) = &map.pathname else { return None };
    Some(PathBuf::from(format!("/proc/{tid}/root")).join(path.strip_prefix("/").ok()?))
}

async fn find(
    file: PathBuf,
    wanted: Vec<&'static str>,
    search: fn(File, &'static str) -> Option<Range<u64>>,
) -> Vec<Range<u64>> {
    let look = move || {
        let file = File::open(file).ok()?;
        let found = file.metadata().ok()?;
        let find_one = |what| {
            let question = (found.dev(), found.ino(), found.ctime(), found.ctime_nsec(), what);
            if let Some(known) = FOUND.get(&question) {
                return known.clone();
            }
            let answer = search(file.try_clone().ok()?, what);
            if FOUND.len() >= ANSWERS_REMEMBERED {
                FOUND.clear();
            }
            FOUND.insert(question, answer.clone());
            answer
        };
        Some(wanted.into_iter().filter_map(find_one).collect())
    };
    aside(look).await.unwrap_or_default()
}

/// In pieces, since many new processes may ask at once.
fn find_text(mut file: impl Read, text: &str) -> Option<Range<u64>> {
    let (mut piece, mut offset) = (Vec::new(), 0);
    while file.by_ref().take(64 << 10).read_to_end(&mut piece).ok()? > 0 {
        if let Some(at) = memchr::memmem::find(&piece, text.as_bytes()) {
            return Some(offset + at as u64..offset + (at + text.len()) as u64);
        }
        offset += piece.drain(..piece.len().saturating_sub(text.len())).len() as u64;
    }
    None
}

fn find_function(file: File, name: &str) -> Option<Range<u64>> {
    let bytes = ReadCache::new(file);
    let elf = object::File::parse(&bytes).ok()?;
    let mut symbols = elf.dynamic_symbols().chain(elf.symbols());
    let symbol =
        symbols.find(|it| it.is_definition() && it.name().is_ok_and(|it| is_named(it, name)))?;
    let section = elf.section_by_index(symbol.section_index()?).ok()?;
    let start = symbol.address().checked_sub(section.address())?;
    let start = start.checked_add(section.file_range()?.0)?;
    Some(start..start.checked_add(symbol.size())?)
}

/// An optimiser adds suffixes, as in `close.lto_priv.0`, and sets a function's rare paths apart.
fn is_named(symbol: &str, name: &str) -> bool {
    symbol.split('.').next() == Some(name) && !symbol.contains(".cold")
}

/// Those after its name. None if they are hidden.
pub async fn arguments(pid: u32) -> Vec<String> {
    let line = crate::sight::aside(move || crate::proc_file(pid, "cmdline")).await;
    line.iter().flat_map(|line| line.split('\0').skip(1).map(Into::into)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_is_known_under_an_optimisers_suffix() {
        assert!(is_named("exit", "exit") && is_named("exit.constprop.0", "exit"));
        assert!(!is_named("exit.constprop.0.cold", "exit") && !is_named("exit_group", "exit"));
    }

    #[test]
    fn text_is_found_across_two_pieces() {
        let mut bytes = vec![0; (64 << 10) - 5];
        assert_eq!(find_text(&bytes[..], "two pieces"), None);
        bytes.extend(b"two pieces");
        assert_eq!(find_text(&bytes[..], "two pieces"), Some(65_531..65_541));
    }
}
