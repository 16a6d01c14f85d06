//! The kernel's side: starting a session, and turning answers into replies.

mod pruning;
mod requests;
mod turns;

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fuser::{
    BackgroundSession, Config, Errno, FileAttr, FileType, FopenFlags, INodeNo, InitFlags,
    KernelConfig, MountOption, Request, Session, SessionACL,
};

use self::turns::{Turn, Turns};
use crate::Options;
use crate::calls::{Attributes, BLOCK_BYTES, Call, Opened};
use crate::error::Result;
use crate::state::Fs;
use crate::state::listing::FileKind;

pub(crate) use self::pruning::Pruning;

/// Answers depend on the caller, so the kernel may keep none of them, but see `shortcuts`.
const NO_CACHING: &Duration = &Duration::ZERO;
/// Except a committed generation's attributes. Each use of its path renews them, so this is only
/// how long `fstat` may miss a `chmod` on another node.
const COMMITTED_LIFE: &Duration = &Duration::from_millis(500);
/// The most that a kernel with default settings puts in one request.
const MAX_WRITE_BYTES: u32 = 1 << 20;

struct Edge(Arc<Fs>, Arc<Turns>);

pub(crate) fn mount(fs: Arc<Fs>, path: &Path, options: &Options) -> io::Result<BackgroundSession> {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName("weir".into()),
        MountOption::Subtype("weir".into()),
        MountOption::NoAtime,
    ];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(options.threads.max(1));
    config.clone_fd = true;
    let turns = Arc::new(Turns::new(options.threads.max(1)));
    let session = Session::new(Edge(fs.clone(), turns.clone()), path, &config)?;
    drop(turns.device.set(session.as_fd().try_clone_to_owned()?));
    drop(fs.kernel.set(session.notifier()));
    session.spawn()
}

fn negotiate(config: &mut KernelConfig, memory_bytes: u64) -> io::Result<()> {
    let required = InitFlags::FUSE_ATOMIC_O_TRUNC
        | InitFlags::FUSE_POSIX_LOCKS
        | InitFlags::FUSE_FLOCK_LOCKS
        | InitFlags::FUSE_PARALLEL_DIROPS;
    let welcome = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
        | InitFlags::FUSE_HANDLE_KILLPRIV_V2
        | InitFlags::FUSE_CACHE_SYMLINKS;
    (config.add_capabilities(required | welcome & config.capabilities()))
        .map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))?;
    // Asynchronous reads cannot be interrupted.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    // Blocked read-ahead counts against this, and RELEASEs would queue up behind it.
    let _ = config.set_max_background(u16::MAX);
    // Each thread, and each write that waits, holds this much outside the arena.
    let _ = config.set_max_write(MAX_WRITE_BYTES / if memory_bytes < 64 << 20 { 4 } else { 1 });
    Ok(())
}

/// A reply that can carry an errno.
trait Refusable: Send + 'static {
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

refusable!(ReplyAttr ReplyCreate ReplyData ReplyDirectory ReplyEmpty ReplyEntry ReplyLock ReplyOpen ReplyWrite ReplyXattr);

impl Edge {
    fn call(&self, request: &Request) -> Call {
        let uid = request.uid().unwrap_or(u32::MAX);
        Call::new(self.0.clone(), request.request_id().0, request.pid(), uid)
    }

    /// Runs a handler on this thread as far as it goes without waiting, and the rest elsewhere.
    fn run(&self, handler: impl Future<Output = ()> + Send + 'static) {
        self.0.eager.start(handler);
    }

    /// Counts this thread as busy with a request that moves `bytes`.
    fn turn(&self, bytes: usize) -> Option<Turn<'_>> {
        self.1.take(&self.0.eager, bytes)
    }
}

impl Call {
    fn answer<T, R: Refusable>(&self, reply: R, result: Result<T>, succeed: impl FnOnce(R, T)) {
        match result {
            Ok(value) => succeed(reply, value),
            Err(error) => reply.refuse(self.fs.report(self.tid, &error)),
        }
    }

    /// A LOOKUP's answer has no room for an inode number apart from the node id. Where they
    /// differ, the kernel may not keep the answer, so programs never see it.
    fn file_attr(&self, attributes: Attributes, node_id: Option<u64>) -> FileAttr {
        let Attributes { inode, kind, size, meta, links } = attributes;
        FileAttr {
            ino: INodeNo(node_id.unwrap_or(inode)),
            size,
            // Any fewer, and `cp` goes looking for holes.
            blocks: size.div_ceil(512),
            atime: system_time(meta.atime_ns),
            mtime: system_time(meta.mtime_ns),
            ctime: system_time(meta.ctime_ns),
            crtime: SystemTime::UNIX_EPOCH,
            kind: file_type(kind),
            perm: meta.mode,
            nlink: links,
            uid: self.fs.owner.0,
            gid: self.fs.owner.1,
            rdev: 0,
            blksize: BLOCK_BYTES,
            flags: 0,
        }
    }
}

fn file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Dir => FileType::Directory,
        FileKind::File => FileType::RegularFile,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Pipe => FileType::NamedPipe,
    }
}

fn open_flags(opened: &Opened) -> FopenFlags {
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

fn nanoseconds(time: fuser::TimeOrNow) -> i64 {
    let clamp = |distance: Duration| i64::try_from(distance.as_nanos()).unwrap_or(i64::MAX);
    match time {
        fuser::TimeOrNow::Now => crate::state::now_ns(),
        fuser::TimeOrNow::SpecificTime(time) => (time.duration_since(SystemTime::UNIX_EPOCH))
            .map_or_else(|before| -clamp(before.duration()), clamp),
    }
}
