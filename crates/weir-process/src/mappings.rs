//! Whether a process has a file mapped, which keeps it open past its last `close`.

use procfs::process::{Stat, StatFlags};

use super::exit::{self, Exit};
use super::sight::aside;

/// Whether the thread's process may have a shared mapping of a file of this name.
pub async fn may_share(tid: u32, name: Vec<u8>) -> bool {
    let look = move || {
        let maps = std::fs::read(format!("/proc/{tid}/maps")).ok()?;
        // The kernel escapes a line feed in a name, and nothing else.
        let start = [b"/", name.split(|&byte| byte == b'\n').next()?].concat();
        let is_shared = |line: &&[u8]| {
            line.split(|&byte| byte == b' ').nth(1).is_some_and(|access| access.ends_with(b"s"))
        };
        let mut shared = maps.split(|&byte| byte == b'\n').filter(is_shared);
        Some(shared.any(|line| memchr::memmem::find(line, &start).is_some()))
    };
    aside(look).await.unwrap_or(true)
}

/// Whether the thread's process may have a shared, writable mapping of a file that the kernel knows by
/// one of `inodes`.
pub async fn may_store(tid: u32, inodes: [u64; 2]) -> bool {
    let stores = move |line: &str| {
        let [_, access, _, _, inode] = *Vec::from_iter(line.split(' ').take(5)).first_chunk()?;
        Some(access.contains('w') && access.ends_with('s') && inodes.contains(&inode.parse().ok()?))
    };
    let look = move || {
        let maps = crate::text_of(&format!("/proc/{tid}/maps")).ok()?;
        Some(maps.lines().any(|line| stores(line) != Some(false)))
    };
    aside(look).await.unwrap_or(true)
}

/// Whether a process on its way out, whose own mappings are gone, may have had its parent's.
pub async fn may_have_inherited(pid: u32, name: Vec<u8>) -> bool {
    let Ok(stat) = super::parsed::<Stat>(&format!("/proc/{pid}/stat")) else { return false };
    StatFlags::from_bits_truncate(stat.flags).contains(StatFlags::PF_FORKNOEXEC)
        && may_share(stat.ppid as u32, name).await
}

/// The processes below `top` that are giving up their memory as they end, with how they end.
pub async fn ending_below(top: u32) -> Vec<(u32, Exit)> {
    let look = move || {
        let mut ending = Vec::new();
        super::idleness::walk(top, |pid, threads| {
            // A first thread is a zombie by the time that the last one gives up the memory.
            let is_at_it = || {
                threads.len() > 1 || super::status(pid).is_ok_and(|it| !it.state.starts_with('Z'))
            };
            if let exit @ Exit::With(_) = exit::of(pid)
                && pid != top
                && is_at_it()
            {
                ending.push((pid, exit));
            }
            true
        });
        Some(ending)
    };
    aside(look).await.unwrap_or_default()
}

/// Whether the thread's process is seen to have loaded weir's library.
pub async fn has_library(tid: u32) -> bool {
    let maps = crate::sight::aside(move || crate::text_of(&format!("/proc/{tid}/maps")).ok()).await;
    maps.is_some_and(|maps| maps.contains("/libweir-"))
}
