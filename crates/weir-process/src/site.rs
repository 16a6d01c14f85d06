//! Whose code called `fstat`, or `stat`.
//!
//! A library that opens a file calls it to choose a buffer, and a program calls it to learn the
//! size. The requests are alike, but the return addresses are not.

use std::collections::BTreeSet;
use std::path::PathBuf;

use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process};

use super::{executable, sight, syscall};

/// glibc's wrapper keeps at most a frame pointer and its padding above the return address.
const STACK_WORDS: usize = 4;
/// Python's `FileIO.__init__` keeps its object within this much of the top of the stack.
const FRAME_BYTES: usize = 1024;
const CALLERS_BYTES: usize = 2 << 10;

pub struct Site {
    pub descriptor: u64,
    /// The program or library, by a path that the server can open.
    pub file: PathBuf,
    /// The return address, as an offset in that.
    pub offset: u64,
    tid: u32,
    /// The words near the top of the stack that may point to objects on the heap.
    objects: Vec<u64>,
}

/// `None` if the thread, which is waiting for this mount, is in another call or cannot be seen.
pub async fn of_fstat(tid: u32) -> Option<Site> {
    let call = syscall::Raw::of(tid).await?;
    let is_fstat = call.number == libc::SYS_fstat
        || call.number == libc::SYS_newfstatat && call.arguments[3] == libc::AT_EMPTY_PATH as u64;
    // On other processors, the return address is in a register.
    if !is_fstat || !cfg!(target_arch = "x86_64") {
        return None;
    }
    let stack = sight::memory(tid, call.stack, FRAME_BYTES).await?;
    let find = move || {
        let maps = Process::new(tid as i32).ok()?.maps().ok()?;
        let words = stack.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
        let map_of = |at: u64| maps.iter().find(|map| (map.address.0..map.address.1).contains(&at));
        let (map, address) = words.clone().take(STACK_WORDS).find_map(|address| {
            let map = map_of(address)?;
            map.perms.contains(MMPermissions::EXECUTE).then_some((map, address))
        })?;
        let is_heap =
            |map: &MemoryMap| matches!(map.pathname, MMapPath::Heap | MMapPath::Anonymous);
        let objects = words.filter(|&word| word % 16 == 0 && map_of(word).is_some_and(is_heap));
        Some(Site {
            descriptor: call.arguments[0],
            file: executable::mapped(tid, map)?,
            offset: address - map.address.0 + map.offset,
            tid,
            objects: BTreeSet::from_iter(objects).into_iter().collect(),
        })
    };
    sight::aside(find).await
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Library,
    Elsewhere,
    NotLoaded,
}

/// Whether a thread's call comes from the library whose file's name starts so. `None` for `statx`, and
/// if it cannot be seen.
pub(super) async fn of_call(tid: u32, library: &'static str) -> Option<Origin> {
    let call = syscall::Raw::of(tid).await.filter(|call| call.number != libc::SYS_statx)?;
    let stack = sight::memory(tid, call.stack, CALLERS_BYTES).await?;
    let find = move || {
        let maps = Process::new(tid as i32).ok()?.maps().ok()?;
        let is_it = |map: &MemoryMap| {
            let is_named = |path: &PathBuf| {
                path.file_name()
                    .is_some_and(|it| it.as_encoded_bytes().starts_with(library.as_bytes()))
            };
            map.perms.contains(MMPermissions::EXECUTE)
                && matches!(&map.pathname, MMapPath::Path(path) if is_named(path))
        };
        let Some(MemoryMap { address: (start, end), .. }) = maps.into_iter().find(is_it) else {
            return Some(Origin::NotLoaded);
        };
        let mut words = stack.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
        let is_from_it = words.any(|word| (start..end).contains(&word));
        Some(if is_from_it { Origin::Library } else { Origin::Elsewhere })
    };
    sight::aside(find).await
}

impl Site {
    pub fn file_name(&self) -> &str {
        self.file.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    /// Whether the call is on behalf of a Python file object, and not of `os.stat` or the like.
    pub async fn has_python_file(&self) -> bool {
        for &object in &self.objects {
            if self.is_python_file(object).await.is_some() {
                return true;
            }
        }
        false
    }

    /// A `FileIO` starts with its count of references, its type and its descriptor. A type's fourth
    /// word points to its name.
    async fn is_python_file(&self, object: u64) -> Option<()> {
        const NAME: &[u8] = b"_io.FileIO\0";
        let words = async |address| {
            let bytes = sight::memory(self.tid, address, 32).await?;
            Some(bytes.as_chunks().0.first_chunk::<4>()?.map(u64::from_ne_bytes))
        };
        let [_, kind, descriptor, _] = words(object).await?;
        (descriptor as u32 == self.descriptor as u32).then_some(())?;
        let [.., name] = words(kind).await?;
        (sight::memory(self.tid, name, NAME.len()).await? == NAME).then_some(())
    }
}
