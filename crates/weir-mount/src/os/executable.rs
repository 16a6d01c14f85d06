//! Knowing `tar` under any name, by its executable.
//!
//! It never opens a file whose size is 0, so nothing else would show that it had been misled.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use dashmap::DashMap;

use super::syscall::in_memory;

/// Text that only GNU's and libarchive's programs hold.
const MARKS: [&[u8]; 2] = [b"bug-tar@gnu.org", b"TAR_READER_OPTIONS"];
/// A static `tar` with its debugging symbols is smaller.
const LARGEST_BYTES: u64 = 8 << 20;
const EXECUTABLES_REMEMBERED: usize = 1024;

/// By device, inode and time of last change.
static KNOWN: LazyLock<DashMap<(u64, u64, i64, i64), bool>> = LazyLock::new(DashMap::new);

pub async fn is_tar(pid: u32) -> bool {
    let look = move || {
        let file = File::open(format!("/proc/{pid}/exe")).ok()?;
        let found = file.metadata().ok().filter(|found| found.len() <= LARGEST_BYTES)?;
        let key = (found.dev(), found.ino(), found.ctime(), found.ctime_nsec());
        if let Some(known) = KNOWN.get(&key) {
            return Some(*known);
        }
        let is_tar = has_mark(file)?;
        if KNOWN.len() >= EXECUTABLES_REMEMBERED {
            KNOWN.clear();
        }
        KNOWN.insert(key, is_tar);
        Some(is_tar)
    };
    in_memory(look).await.unwrap_or(false)
}

/// In pieces, since many new processes may ask at once.
fn has_mark(mut file: impl Read) -> Option<bool> {
    const OVERLAP_BYTES: usize = 32;
    let mut piece = Vec::new();
    while file.by_ref().take(64 << 10).read_to_end(&mut piece).ok()? > 0 {
        if MARKS.iter().any(|mark| memchr::memmem::find(&piece, mark).is_some()) {
            return Some(true);
        }
        piece.drain(..piece.len().saturating_sub(OVERLAP_BYTES));
    }
    Some(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_found_across_two_pieces() {
        let mut bytes = vec![0; (64 << 10) - 5];
        assert_eq!(has_mark(&bytes[..]), Some(false));
        bytes.extend(MARKS[1]);
        assert_eq!(has_mark(&bytes[..]), Some(true));
    }
}
