//! Turning answers into replies.

use std::time::{Duration, SystemTime};

use fuser::{Errno, FileAttr, FileType, FopenFlags, Generation, INodeNo, ReplyEmpty, ReplyEntry};
use weir_fs::listing::FileKind;
use weir_fs::open::Access;

use crate::calls::call::Call;
use crate::calls::give_error;
use crate::calls::lookup::found::Found;
use crate::calls::open::for_shelf;
use crate::calls::open::opening::Opened;
use crate::calls::stat::attributes::{Attributes, block_bytes};
use crate::error::Result;

/// Answers depend on the caller, so the kernel may keep none of them.
pub(crate) const NO_CACHING: &Duration = &Duration::ZERO;
/// Except a committed generation's attributes. Each use of its path renews them, so this is only
/// how long `fstat` may miss a `chmod` on another node.
const COMMITTED_LIFE: &Duration = &Duration::from_millis(500);
/// The same for a file on a shelf. The server ends it when the file has come off.
const SHELF_LIFE: &Duration = &Duration::from_secs(600);

/// A reply that can carry an errno.
pub(crate) trait Refusable: Send + 'static {
    fn refuse(self, errno: i32);
}

macro_rules! refusable {
    ($($reply:ident)*) => {$(
        impl Refusable for fuser::$reply {
            fn refuse(self, errno: i32) {
                self.error(Errno::from_i32(errno));
            }
        }
    )*};
}

refusable!(ReplyAttr ReplyCreate ReplyData ReplyDirectoryPlus ReplyEmpty ReplyEntry ReplyIoctl ReplyLock ReplyOpen ReplyWrite ReplyXattr);

pub(crate) fn answer<T, R: Refusable>(
    call: &Call,
    reply: R,
    result: Result<T>,
    succeed: impl FnOnce(R, T),
) {
    match result {
        Ok(value) => succeed(reply, value),
        Err(error) => reply.refuse(give_error::report(&call.fs, call.tid, &error)),
    }
}

/// As [`answer`], for an `open`.
pub(crate) fn opened<T, R: Refusable>(
    call: &Call,
    access: Access,
    reply: R,
    result: Result<T>,
    succeed: impl FnOnce(R, T),
) {
    match result {
        Ok(value) => succeed(reply, value),
        Err(error) => reply.refuse(give_error::report_open(&call.fs, call.tid, access, &error)),
    }
}

/// A LOOKUP's answer has no room for an inode number apart from the FUSE inode. Where they
/// differ, the kernel may not keep the answer, so programs never see it.
pub(crate) fn file_attr(call: &Call, attributes: Attributes, fuse_ino: Option<u64>) -> FileAttr {
    let Attributes { inode, kind, size, meta, links, .. } = attributes;
    FileAttr {
        ino: INodeNo(fuse_ino.unwrap_or(inode)),
        size,
        // Any fewer, and `cp` goes looking for holes.
        blocks: size.div_ceil(512),
        atime: system_time(meta.atime_ns),
        mtime: system_time(meta.mtime_ns),
        ctime: system_time(meta.ctime_ns),
        crtime: SystemTime::UNIX_EPOCH,
        kind: file_type(kind),
        perm: meta.mode & 0o7777,
        nlink: links,
        uid: call.fs.owner.0,
        gid: call.fs.owner.1,
        rdev: 0,
        blksize: block_bytes(&call.fs, inode),
        flags: 0,
    }
}

pub(crate) fn file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Dir => FileType::Directory,
        FileKind::File => FileType::RegularFile,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Pipe => FileType::NamedPipe,
        FileKind::Socket => FileType::Socket,
    }
}

pub(crate) fn open_flags(call: &Call, opened: &Opened) -> FopenFlags {
    if let Ok(handle) = call.fs.handles.get(opened.handle) {
        handle.flushes.store(opened.flushes, std::sync::atomic::Ordering::Relaxed);
    }
    let mut flags = FopenFlags::empty();
    flags.set(FopenFlags::FOPEN_DIRECT_IO, opened.direct);
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, opened.keep_cache);
    flags.set(FopenFlags::FOPEN_NOFLUSH, !opened.flushes);
    flags
}

fn system_time(ns: i64) -> SystemTime {
    let distance = Duration::from_nanos(ns.unsigned_abs());
    if ns < 0 { SystemTime::UNIX_EPOCH - distance } else { SystemTime::UNIX_EPOCH + distance }
}

/// How long the kernel may keep what a LOOKUP has found.
pub(crate) fn life(call: &Call, found: &Found) -> &'static Duration {
    let is_committed = found.fuse_ino == found.attributes.inode
        // Only GETATTR counts its other names exactly.
        && found.attributes.links == 1
        && !found.attributes.is_restored
        && call.fs.inodes.get(found.fuse_ino).is_ok_and(|inode| inode.committed().is_some());
    match is_committed {
        true if for_shelf::supply_of(call).is_some() => SHELF_LIFE,
        true => COMMITTED_LIFE,
        false => NO_CACHING,
    }
}

pub(crate) fn entry(call: &Call, reply: ReplyEntry, found: Result<Found>) {
    answer(call, reply, found, |reply, found| {
        let attr = file_attr(call, found.attributes, Some(found.fuse_ino));
        reply.entry_with_ttls(life(call, &found), NO_CACHING, &attr, Generation(0));
    });
}

pub(crate) fn done(call: &Call, reply: ReplyEmpty, result: Result<()>) {
    answer(call, reply, result, |reply, ()| reply.ok());
}
