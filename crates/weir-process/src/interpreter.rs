//! Knowing CPython by the symbols that it exports, and whether weir knows how its memory is laid out.
//!
//! Its name says little: RHEL calls it `platform-python`, and other programs have it built in.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use dashmap::DashMap;
use object::elf::{FileHeader64, SHT_DYNSYM};
use object::read::elf::{FileHeader, SectionHeader, Sym};
use object::{NativeEndian, ReadCache, ReadRef, SectionIndex};

use super::{executable, sight};

/// The last version whose structures [`super::python`] and [`super::unwinding`] have been tried on.
const NEWEST_READABLE: (u8, u8) = (3, 15);
/// Builds that export one of these start their objects otherwise: free-threaded ones, and those before 3.13
/// that trace references.
const OTHER_HEADERS: [&[u8]; 2] = [b"_Py_DecRefShared", b"PyModule_Create2TraceRefs"];
const FILES_REMEMBERED: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Python {
    Readable,
    /// Nothing may be concluded from what its memory holds, or lacks.
    Unreadable,
}

#[derive(Clone, Copy)]
struct Build {
    python: Python,
    alignment: u64,
}

/// What a program or library has to do with Python.
#[derive(Clone, Copy)]
enum Part {
    Interpreter(Build),
    /// It needs a library that is one.
    Caller,
    /// The dynamic loader, which is the program of whatever was started as `ld.so PROGRAM`.
    Loader,
    Nothing,
}

/// By a file's device, inode and time of last change.
static PARTS: LazyLock<DashMap<(u64, u64, i64, i64), Part>> = LazyLock::new(DashMap::new);

/// `None` unless the thread's program is Python, or is linked to it. An error has a guess, which another look may better.
///
/// Libraries are searched only for the loader, and for a program that needs one of Python's functions. An `exec` that
/// closes a file keeps its process's list of them locked until the mount has answered.
pub(super) async fn of(tid: u32) -> Result<Option<Python>, Option<Python>> {
    let look = move || {
        let program = executable::of(tid);
        let loaded = |guess| among_libraries(tid).map(|it| Some(it.python)).ok_or(guess);
        // A static build exports nothing, and a name can only add a wait.
        let by_name = || is_called_python(&program).then_some(Python::Unreadable);
        Some(match part_of(&program) {
            Some(Part::Interpreter(build)) => Ok(Some(build.python)),
            Some(Part::Caller) => loaded(Some(Python::Unreadable)),
            Some(Part::Loader) => loaded(None),
            Some(Part::Nothing) => Ok(by_name()),
            None => Err(by_name()),
        })
    };
    sight::aside(look).await.unwrap_or(Err(Some(Python::Unreadable)))
}

/// Of what its objects' addresses are multiples. It was 8 in some builds before 3.8.
pub(super) async fn alignment(tid: u32) -> u64 {
    let look = move || defined_in(&executable::of(tid)).or_else(|| among_libraries(tid));
    sight::aside(look).await.map_or(8, |it| it.alignment)
}

/// `None` unless the interpreter's own code is in this program or library.
pub async fn in_file(file: PathBuf) -> Option<Python> {
    sight::aside(move || defined_in(&file)).await.map(|it| it.python)
}

fn among_libraries(tid: u32) -> Option<Build> {
    executable::code(tid)?.iter().rev().find_map(|map| defined_in(&executable::mapped(tid, map)?))
}

fn defined_in(file: &Path) -> Option<Build> {
    match part_of(file)? {
        Part::Interpreter(build) => Some(build),
        Part::Caller | Part::Loader | Part::Nothing => None,
    }
}

fn is_called_python(link: &Path) -> bool {
    let program = std::fs::read_link(link).unwrap_or_default();
    program.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python"))
}

fn part_of(file: &Path) -> Option<Part> {
    let identity = |it: std::fs::Metadata| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec());
    if let Some(known) = PARTS.get(&identity(file.metadata().ok()?)) {
        return Some(*known);
    }
    let file = File::open(file).ok()?;
    let identity = identity(file.metadata().ok()?);
    let part = read_part(&ReadCache::new(file)).unwrap_or(Part::Nothing);
    if PARTS.len() >= FILES_REMEMBERED {
        PARTS.clear();
    }
    PARTS.insert(identity, part);
    Some(part)
}

/// It reads only the dynamic symbols, which are few, and which `strip` leaves.
fn read_part(file: &ReadCache<File>) -> Option<Part> {
    let (header, endian) = (FileHeader64::<NativeEndian>::parse(file).ok()?, NativeEndian);
    let sections = header.sections(endian, file).ok()?;
    let symbols = sections.symbols(endian, file, SHT_DYNSYM).ok()?;
    let names = sections.section(symbols.string_section()).ok()?.data(endian, file).ok()?;
    let named = |name: &[u8]| {
        let is_it = |text: &[u8]| text.strip_prefix(name).is_some_and(|it| it.first() == Some(&0));
        symbols.iter().find(|it| names.get(it.st_name(endian) as usize..).is_some_and(is_it))
    };
    let defined = |name: &[u8]| named(name).filter(|it| !it.is_undefined(endian));
    if defined(b"Py_GetVersion").is_none() {
        // glibc's, and musl's.
        if defined(b"_rtld_global").or_else(|| defined(b"_dl_debug_addr")).is_some() {
            return Some(Part::Loader);
        }
        let starts = ["Py_BytesMain", "Py_Main", "Py_Initialize", "Py_InitializeEx"];
        let mut starts = starts.into_iter().chain(["Py_InitializeFromConfig"]);
        return starts.any(|name| named(name.as_bytes()).is_some()).then_some(Part::Caller);
    }
    // `Py_Version` came with 3.11, `Py_BytesMain` with 3.8, and `Py_FinalizeEx` with 3.6.
    let is_tried = match defined(b"Py_Version") {
        Some(symbol) => {
            let version = || {
                let section =
                    sections.section(SectionIndex(symbol.st_shndx(endian).0.into())).ok()?;
                let within = symbol.st_value(endian).checked_sub(section.sh_addr(endian))?;
                let bytes = file.read_bytes_at(section.sh_offset(endian).checked_add(within)?, 8);
                let [.., major, minor, _, _] =
                    u64::from_ne_bytes(*bytes.ok()?.first_chunk()?).to_be_bytes();
                Some((major, minor))
            };
            version().is_some_and(|version| version <= NEWEST_READABLE)
        }
        None => defined(b"Py_FinalizeEx").is_some(),
    };
    let is_readable = is_tried && OTHER_HEADERS.iter().all(|name| defined(name).is_none());
    Some(Part::Interpreter(Build {
        python: if is_readable { Python::Readable } else { Python::Unreadable },
        alignment: if defined(b"Py_BytesMain").is_some() { 16 } else { 8 },
    }))
}
