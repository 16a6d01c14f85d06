//! What weir asks of the kernel.

use std::io;
use std::sync::OnceLock;

use fuser::{InitFlags, KernelConfig};

/// The most that a kernel with default settings puts in one request.
const MAX_WRITE_BYTES: u32 = 1 << 20;

/// The minor version of the kernel's protocol. Unlike its release, that follows what is backported.
static PROTOCOL: OnceLock<u32> = OnceLock::new();

/// Whether io_uring fails to move the offset of a handle with these flags. Linux 6.14 always does.
pub(crate) fn misplaces_io_uring(open_flags: i32) -> bool {
    PROTOCOL.get() >= Some(&42) || open_flags & libc::O_DIRECT != 0
}

/// Whether there may be `RWF_NOAPPEND`, which came with Linux 6.9.
pub(crate) fn may_decline_to_append() -> bool {
    PROTOCOL.get() >= Some(&40)
}

pub(crate) fn negotiate(config: &mut KernelConfig, memory_bytes: u64) -> io::Result<()> {
    PROTOCOL.get_or_init(|| config.kernel_abi().1);
    let required = InitFlags::FUSE_ATOMIC_O_TRUNC
        | InitFlags::FUSE_POSIX_LOCKS
        | InitFlags::FUSE_FLOCK_LOCKS
        | InitFlags::FUSE_DO_READDIRPLUS
        | InitFlags::FUSE_PARALLEL_DIROPS;
    let welcome = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
        | InitFlags::FUSE_HANDLE_KILLPRIV_V2
        | InitFlags::FUSE_CACHE_SYMLINKS;
    (config.add_capabilities(required | welcome & config.capabilities()))
        .map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))?;
    // Asynchronous reads cannot be interrupted. Those that wait for a writer would also fill the
    // queue that every cached read and RELEASE goes through.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO | InitFlags::FUSE_ASYNC_READ);
    // Stalled write-back counts against this, and RELEASEs would queue up behind it.
    let _ = config.set_max_background(u16::MAX);
    // Each thread, and each write that waits, holds this much outside the arena.
    let _ = config.set_max_write(MAX_WRITE_BYTES / if memory_bytes < 64 << 20 { 4 } else { 1 });
    Ok(())
}
