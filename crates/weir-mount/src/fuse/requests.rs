//! Each kernel request, handed to its call.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use fuser::{
    AccessFlags, CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem,
    FopenFlags, Generation, INodeNo, IoctlFlags, KernelConfig, LockOwner, LockType, Mode,
    OpenFlags, Owner, PollEvents, PollNotifier, RenameFlags, ReplyAttr, ReplyCopyFileRange,
    ReplyCreate, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyLseek, ReplyOpen, ReplyPoll, ReplyStatfs, ReplyStatx, ReplyWrite, ReplyXattr, Request,
    RequestId, SecurityContext, SetAttr, StatxMask, Whence, WriteFlags, XattrFlags,
};
use futures_util::TryFutureExt;
use weir_core::{MetaChange, Name};
use weir_fs::open::Access;
use weir_node::wall_ns;
use weir_preload::{Words, ring};

use crate::calls::caller::stale;
use crate::calls::lookup::{ahead, barred, links, name};
use crate::calls::names::{hard_links, listing, make, remove, rename};
use crate::calls::open::gathered::Offer;
use crate::calls::open::{for_shelf, steps};
use crate::calls::read::bookkeeping::ReadRequest;
use crate::calls::read::short;
use crate::calls::stat::setattr::{self, Changes};
use crate::calls::stat::{getattr, queries};
use crate::calls::write::{bytes, close};
use crate::calls::{create, directory_locks, give_error, lock, pages, signals, xattr};
use crate::error::Why;
use crate::files::locks::Lock;
use crate::fuse::dispatch::{Edge, serve};
use crate::fuse::negotiation::negotiate;
use crate::fuse::replies::{self, NO_CACHING, Refusable, file_type, open_flags};
use crate::library::{rings, shelf};
use crate::waits::waiters::Patience;

fn named(name: &OsStr) -> Name {
    name.as_bytes().into()
}

fn new_lock(
    fh: FileHandle,
    owner: LockOwner,
    range: Option<(u64, u64)>,
    kind: LockType,
    pid: u32,
) -> Lock {
    let (first, last) = range.unwrap_or((0, u64::MAX));
    let exclusive = (kind != LockType::Unlock).then_some(kind == LockType::Write);
    Lock { is_flock: range.is_none(), owner: owner.0, handle: fh.0, pid, first, last, exclusive }
}

#[rustfmt::skip]
impl Filesystem for Edge {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let maps = config.capabilities().contains(fuser::InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        self.fs.maps_direct_files.store(maps, Relaxed);
        let (minor_version, capabilities) = (config.kernel_abi().1, config.capabilities().bits());
        self.fs.kept.note_offer(crate::kept::Offer { minor_version, capabilities });
        negotiate(config, self.fs.node.usage().memory_cap_bytes)
    }

    fn destroy(&self) {
        drop(self.fs.disconnected.set(()));
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> std::result::Result<(), Errno> {
        signals::signalled(&self.fs, request.0);
        // This has fuser repeat it until the request is answered, in case it waits again.
        Err(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = named(name);
        serve!(self, request, in turn |call| {
            if let Some(found) = for_shelf::look_up(&call, parent.0, &name) {
                return replies::entry(&call, reply, found);
            }
            let found = directory_locks::check(&call).and_then(|()| name::lookup(&call, parent.0, name.clone()));
            let found = found.and_then(|found| ahead::look_ahead(&call, found));
            let found = found.or_else(|error| barred::keep_folder(&call, parent.0, name.clone(), error)).await;
            if let Ok(found) = &found {
                pages::will_tell_size(&call.fs, found.fuse_ino, found.attributes.size).await;
            }
            replies::entry(&call, reply, stale::noted(&call, parent.0, found).await);
        });
    }

    fn forget(&self, request: &Request, ino: INodeNo, lookups: u64) {
        let _turn = self.turn(request, 0);
        self.fs.inodes.forget(ino.0, lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, fh: Option<FileHandle>, reply: ReplyAttr) {
        let handle = fh.and_then(|fh| self.fs.handles.get(fh.0).ok());
        if let Some(handle) = &handle {
            // A cached read asks this before it gives end-of-file.
            if handle.file.is_left_behind() {
                let error = Why::Outdated.at(&handle.file.named.path());
                return reply.refuse(give_error::report(&self.fs, request.pid(), &error));
            }
            handle.file.note_look(false);
        }
        serve!(self, request, |call| {
            if let Some(found) = for_shelf::getattr(&call, ino.0) {
                return replies::answer(&call, reply, found, |reply, found| {
                    reply.attr(replies::life(&call, &found), &replies::file_attr(&call, found.attributes, None));
                });
            }
            if let Some(handle) = handle.filter(|it| it.file.has_pages() && !it.may_write) {
                Box::pin(pages::will_read(&call.fs, handle.mappings_ahead(), 0, pages::ALL.end)).await;
            }
            let found = stale::noted(&call, ino.0, getattr::getattr(&call, ino.0, fh.is_some()).await).await;
            if let Ok(found) = &found {
                pages::will_tell_size(&call.fs, ino.0, found.size).await;
            }
            replies::answer(&call, reply, found, |reply, found| {
                reply.attr(NO_CACHING, &replies::file_attr(&call, found, None));
            });
        });
    }

    /// The kernel then uses GETATTR.
    fn statx(
        &self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, set: SetAttr, fh: Option<FileHandle>,
        drops_set_ids: bool, reply: ReplyAttr,
    ) {
        let meta = MetaChange {
            mode: set.mode.map(|mode| mode.bits()),
            atime_ns: set.atime.map(nanoseconds),
            mtime_ns: set.mtime.map(nanoseconds),
            ctime_ns: wall_ns(),
        };
        let changes = Changes { size: set.size, uid: set.uid, gid: set.gid, meta, drops_set_ids };
        serve!(self, request, |call| {
            let changed = stale::noted(&call, ino.0, setattr::setattr(&call, ino.0, fh.map(|fh| fh.0), changes).await).await;
            // A truncation holds up its own FUSE inode's pages.
            if let (Ok(changed), None) = (&changed, set.size) {
                pages::will_tell_size(&call.fs, ino.0, changed.size).await;
            }
            replies::answer(&call, reply, changed, |reply, changed| {
                reply.attr(NO_CACHING, &replies::file_attr(&call, changed, None));
            });
        });
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        serve!(self, request, |call| {
            let target = stale::noted(&call, ino.0, links::readlink(&call, ino.0).await).await;
            replies::answer(&call, reply, target, |reply, target| reply.data(&target));
        });
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode,
        _: Mode, _: u32, _: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, mode) = (named(name), mode.bits());
        serve!(self, request, |call| {
            let made = match kind {
                FileType::RegularFile => create::mknod(&call, parent.0, name, mode).await,
                FileType::NamedPipe => make::mkfifo(&call, parent.0, name, mode).await,
                FileType::Socket => make::mkfifo(&call, parent.0, name, mode | weir_core::Meta::SOCKET).await,
                _ => Err(make::unsupported(&call, parent.0, name, "devices").await),
            };
            replies::entry(&call, reply, made);
        });
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, mode) = (named(name), mode.bits());
        serve!(self, request, in turn |call| replies::entry(&call, reply, make::mkdir(&call, parent.0, name, mode).await));
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = named(name);
        serve!(self, request, |call| replies::done(&call, reply, remove::unlink(&call, parent.0, name).await));
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = named(name);
        serve!(self, request, |call| replies::done(&call, reply, remove::rmdir(&call, parent.0, name).await));
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, to) = (named(name), named(target.as_os_str()));
        serve!(self, request, |call| replies::entry(&call, reply, make::symlink(&call, parent.0, name, to).await));
    }

    fn rename(
        &self, request: &Request, from_dir: INodeNo, from: &OsStr, to_dir: INodeNo, to: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (from, to) = ((from_dir.0, named(from)), (to_dir.0, named(to)));
        let no_replace = !flags.is_empty();
        serve!(self, request, |call| replies::done(&call, reply, rename::rename(&call, from, to, no_replace).await));
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = named(name);
        serve!(self, request, |call| replies::entry(&call, reply, hard_links::link(&call, ino.0, dir.0, name).await));
    }

    fn open(
        &self, request: &Request, ino: INodeNo, flags: OpenFlags, drops_set_ids: bool,
        reply: ReplyOpen,
    ) {
        serve!(self, request, in turn |call| {
            let opened = stale::noted_open(&call, ino.0, steps::open(&call, ino.0, Access(flags.0)).await).await;
            if let Some(opened) = opened.as_ref().ok().filter(|_| drops_set_ids)
                && let Ok(handle) = call.fs.handles.get(opened.handle)
            {
                // The file is empty, and its first write tries again.
                drop(setattr::drop_set_ids(&call, &handle.file.named).await);
            }
            replies::opened(&call, Access(flags.0), reply, opened, |reply, opened| {
                reply.opened(FileHandle(opened.handle), open_flags(&call, &opened));
            });
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        flags: OpenFlags, _: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let name = named(name);
        serve!(self, request, in turn |call| {
            let created = create::create(&call, parent.0, name, mode.bits(), Access(flags.0)).await;
            let created = stale::noted_open(&call, parent.0, created).await;
            replies::opened(&call, Access(flags.0), reply, created, |reply, (found, opened)| {
                let attr = replies::file_attr(&call, found.attributes, Some(found.fuse_ino));
                let (handle, flags) = (FileHandle(opened.handle), open_flags(&call, &opened));
                reply.created(NO_CACHING, &attr, Generation(0), handle, flags);
            });
        });
    }

    fn read(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, len: u32, flags: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        let read = ReadRequest { offset, len: len as usize, for_cache: owner.is_none(), is_probe: false };
        self.read_bytes(request, fh, (read, flags), reply);
    }

    fn write(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, bytes: &[u8],
        how: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        self.write_bytes(request, fh, (offset, bytes), (how, flags), reply);
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, len: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        let Ok(handle) = self.fs.handles.get(fh.0) else { return reply.error(Errno::ENOTCONN) };
        match mode.bits() {
            0 => serve!(self, request, |call| {
                replies::done(&call, reply, bytes::fallocate(&call, &handle, offset.saturating_add(len)).await);
            }),
            libc::FALLOC_FL_KEEP_SIZE => reply.ok(),
            _ => reply.error(Errno::EOPNOTSUPP),
        }
    }

    fn flush(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, reply: ReplyEmpty,
    ) {
        let Ok(handle) = self.fs.handles.get(fh.0) else { return reply.error(Errno::ENOTCONN) };
        serve!(self, request, |mut call| {
            call.patience = Patience::Full;
            handle.write_handle.get().inspect(|it| it.growing.check_covers_freed());
            let closed = close::flush(&call, &handle, owner.0).await;
            if let Some(write_handle) = handle.write_handle.get() {
                let growing = &write_handle.growing;
                let (callers, waiters) = (&call.fs.callers, &call.fs.waiters);
                Box::pin(growing.look_at_closer(callers, waiters, call.process(), call.tid)).await;
            }
            replies::done(&call, reply, closed.and_then(|()| short::check_close(&call, &handle)));
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, fh: FileHandle, _: bool, reply: ReplyEmpty) {
        let Ok(handle) = self.fs.handles.get(fh.0) else { return reply.error(Errno::ENOTCONN) };
        serve!(self, request, |mut call| {
            call.patience = Patience::Full;
            replies::done(&call, reply, close::fsync(&call, &handle).await);
        });
    }

    fn release(
        &self, request: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        let _turn = self.turn(request, 0);
        close::release(&self.fs, fh.0);
        reply.ok();
    }

    fn opendir(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        serve!(self, request, by name |call| {
            replies::answer(&call, reply, stale::noted(&call, ino.0, shelf::opendir(&call, ino.0).await).await, |reply, handle| {
                directory_locks::note_open(&call, ino.0, handle, flags.0);
                reply.opened(FileHandle(handle), FopenFlags::empty());
            });
        });
    }

    fn readdirplus(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        serve!(self, request, |call| {
            if offset == 0 && let Err(error) = directory_locks::before_listing(&call, fh.0).await {
                return reply.refuse(give_error::report(&call.fs, call.tid, &error));
            }
            let offer = Offer::begin(&call, fh.0);
            let listed = listing::readdir(&call, fh.0, offset, |item, next| {
                let name = OsStr::from_bytes(&item.name);
                let is_full = offer.as_ref().and_then(|offer| offer.add(item, |attributes| {
                    let attr = replies::file_attr(&call, attributes, None);
                    reply.add(next, name, NO_CACHING, &attr, Generation(0))
                }));
                is_full.unwrap_or_else(|| {
                    reply.add_without_attr(INodeNo(item.inode), next, file_type(item.kind), name)
                })
            });
            let listed = listed.await;
            replies::answer(&call, reply, listed, |reply, ()| reply.ok());
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        let _runtime = self.fs.runtime.enter();
        self.fs.listings.remove(fh.0);
        self.fs.sharing.unlisted.close(fh.0);
        reply.ok();
    }

    /// Changes to names are logged before their calls return.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        const UNIT: u64 = 4096;
        let (capacity, free) = queries::statfs(&self.call(request));
        let (capacity, free) = (capacity / UNIT, free / UNIT);
        reply.statfs(capacity, free, free, capacity, free, UNIT as u32, 255, UNIT as u32);
    }

    fn getxattr(
        &self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr,
    ) {
        let name = named(name);
        serve!(self, request, |call| {
            replies::answer(&call, reply, stale::noted(&call, ino.0, xattr::get(&call, ino.0, &name).await).await, |reply, value| match room {
                // A growing size may have more digits by the time that it is fetched.
                0 => reply.size(u64::MAX.ilog10() + 1),
                room if (room as usize) < value.len() => reply.error(Errno::ERANGE),
                _ => reply.data(&value),
            });
        });
    }

    /// weir's own attributes are not listed, so that `cp -a` and `rsync -X` leave them behind.
    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        serve!(self, request, |call| {
            replies::answer(&call, reply, stale::noted(&call, ino.0, queries::exists(&call, ino.0).await).await, |reply, ()| {
                if room == 0 { reply.size(0) } else { reply.data(&[]) }
            });
        });
    }

    fn access(&self, request: &Request, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let wanted = mask.bits() as u16 & 0o7;
        serve!(self, request, |call| replies::done(&call, reply, stale::noted(&call, ino.0, queries::access(&call, ino.0, wanted).await).await));
    }

    fn setxattr(
        &self, _: &Request, _: INodeNo, _: &OsStr, _: &[u8], _: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        reply.error(Errno::ENOSYS);
    }

    /// The kernel then copies through its page cache.
    fn copy_file_range(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, _: INodeNo, _: FileHandle, _: u64,
        _: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        reply.error(Errno::ENOSYS);
    }

    /// The kernel then shows no holes, and asks for the size as for `SEEK_END`.
    fn lseek(&self, _: &Request, _: INodeNo, _: FileHandle, _: u64, _: Whence, reply: ReplyLseek) {
        reply.error(Errno::ENOSYS);
    }

    fn removexattr(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEmpty) {
        reply.error(Errno::ENODATA);
    }

    /// The kernel then reports every file as ready, as for a disk.
    fn poll(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: PollEvents, _: Option<PollNotifier>,
        reply: ReplyPoll,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn tmpfile(
        &self, _: &Request, _: INodeNo, _: Mode, _: Mode, _: OpenFlags, _: bool, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn ioctl(
        &self, request: &Request, _: INodeNo, fh: FileHandle, how: IoctlFlags, command: u32,
        input: &[u8], _: u32, reply: ReplyIoctl,
    ) {
        let is_dir = how.contains(IoctlFlags::FUSE_IOCTL_DIR);
        if let (true, weir_preload::LOCK_DIRECTORY, Ok(operation)) = (is_dir, command, input.try_into()) {
            return serve!(self, request, |call| {
                let locked = directory_locks::lock_directory(&call, fh.0, i32::from_ne_bytes(operation));
                replies::answer(&call, reply, locked.await, |reply, ()| reply.ioctl(0, &[]));
            });
        }
        if command == weir_preload::IS_LEAVING {
            return serve!(self, request, |call| {
                call.process().is_leaving.store(true, Relaxed);
                reply.ioctl(0, &[]);
            });
        }
        if let (false, weir_preload::IS_SENT, Ok(count)) = (is_dir, command, input.try_into()) {
            drop(self.fs.handles.get(fh.0).map(|handle| handle.sent.add(i32::from_ne_bytes(count))));
            return reply.ioctl(0, &[]);
        }
        let is_order = command == ring::LEND && !is_dir;
        let order = ring::Order::from_bytes(input).filter(|_| is_order);
        let Some((order, handle)) = order.zip(self.fs.handles.get(fh.0).ok()) else {
            return reply.error(Errno::ENOTTY);
        };
        if matches!(order.bare_kind(), ring::Order::READS | ring::Order::SEEKS) {
            handle.file.note_look(false);
        }
        let rings = self.rings.clone();
        serve!(self, request, |call| match rings::lend_ring(&call, &rings, &handle, order).await {
            Some(order) => reply.ioctl(0, order.as_bytes()),
            None => reply.error(Errno::EAGAIN),
        });
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, first: u64,
        last: u64, kind: LockType, reply: ReplyLock,
    ) {
        let wanted = new_lock(fh, owner, Some((first, last)), kind, 0);
        serve!(self, request, |call| {
            replies::answer(&call, reply, lock::lock_in_the_way(&call, wanted).await, |reply, held| match held {
                Some(Lock { first, last, pid, exclusive, .. }) => {
                    let is_write = exclusive == Some(true);
                    let kind = if is_write { LockType::Write } else { LockType::Read };
                    reply.locked(first, last, kind, pid);
                }
                None => reply.locked(first, last, LockType::Unlock, 0),
            });
        });
    }

    fn setlk(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, first: u64,
        last: u64, kind: LockType, pid: u32, sleep: bool, reply: ReplyEmpty,
    ) {
        let lock = new_lock(fh, owner, Some((first, last)), kind, pid);
        serve!(self, request, |call| replies::done(&call, reply, lock::lock(&call, lock, sleep).await));
    }

    fn flock(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, kind: LockType,
        pid: u32, sleep: bool, reply: ReplyEmpty,
    ) {
        let lock = new_lock(fh, owner, None, kind, pid);
        serve!(self, request, |call| replies::done(&call, reply, lock::lock(&call, lock, sleep).await));
    }
}

fn nanoseconds(time: fuser::TimeOrNow) -> i64 {
    let clamp = |distance: Duration| i64::try_from(distance.as_nanos()).unwrap_or(i64::MAX);
    match time {
        fuser::TimeOrNow::Now => weir_node::wall_ns(),
        fuser::TimeOrNow::SpecificTime(time) => (time.duration_since(SystemTime::UNIX_EPOCH))
            .map_or_else(|before| -clamp(before.duration()), clamp),
    }
}
