//! What a process has asked of io_uring. The entries that it submits stay in its memory.

use std::ops::Range;

use procfs::process::{MMapPath, Process};

use super::sight;

/// Where a ring's file has its entries.
const ENTRIES_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;
/// `READV`, `WRITEV`, `READ` and `WRITE`, and their forms for registered buffers.
const TRANSFERS: [u8; 8] = [1, 2, 22, 23, 4, 5, 60, 61];

/// The size of a process's address space, which changes when it makes a ring.
pub fn address_space(tid: u32) -> Option<u64> {
    Some(Process::new(tid as i32).ok()?.statm().ok()?.size)
}

/// Where the entries of each of its rings are.
pub async fn queues(tid: u32) -> Option<Vec<Range<u64>>> {
    let find = move || {
        let maps = Process::new(tid as i32).ok()?.maps().ok()?.into_iter();
        let queues = maps.filter(|map| {
            map.offset == ENTRIES_OFFSET
                && matches!(&map.pathname, MMapPath::Path(path) if path == "anon_inode:[io_uring]")
        });
        Some(queues.map(|map| map.address.0..map.address.1).collect())
    };
    sight::aside(find).await
}

/// Whether any entry reads or writes at its file's own position.
pub async fn any_without_offset(tid: u32, queues: &[Range<u64>]) -> Option<bool> {
    for queue in queues {
        for start in queue.clone().step_by(sight::MOST_BYTES) {
            let entries = sight::memory(tid, start, (queue.end - start) as usize).await?;
            let has_none = |entry: &[u8; ENTRY_BYTES]| {
                TRANSFERS.contains(&entry[0]) && entry[8..16] == [0xff; 8]
            };
            if entries.as_chunks().0.iter().any(has_none) {
                return Some(true);
            }
        }
    }
    Some(false)
}
