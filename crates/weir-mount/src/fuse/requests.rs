//! Each kernel request, handed to its call.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::{
    AccessFlags, CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem,
    FopenFlags, Generation, INodeNo, IoctlFlags, KernelConfig, LockOwner, LockType, Mode,
    OpenFlags, Owner, PollEvents, PollNotifier, RenameFlags, ReplyAttr, ReplyCopyFileRange,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyLseek, ReplyOpen, ReplyPoll, ReplyStatfs, ReplyStatx, ReplyWrite, ReplyXattr, Request,
    RequestId, SecurityContext, SetAttr, StatxMask, Whence, WriteFlags, XattrFlags,
};
use weir_core::{MetaChange, Name};
use weir_preload::ring;
use weir_process::syscall;

use super::{
    COMMITTED_LIFE, Edge, NO_CACHING, Refusable, file_type, nanoseconds, negotiate, open_flags,
};
use crate::calls::{Access, Call, Changes, Found, WriteRequest};
use crate::error::{Result, Why};
use crate::state::locks::Lock;
use crate::state::now_ns;
use crate::state::reading::ReadRequest;
use crate::state::uring::Part;
use crate::state::waits::Patience;

/// Runs `$body` with `$call` bound to the request.
macro_rules! serve {
    ($edge:ident, $request:ident, |$call:pat_param| $body:expr) => {{
        let _turn = $edge.turn(0);
        let call = $edge.call($request);
        $edge.run(async move {
            let $call = call;
            $body
        })
    }};
}

fn named(name: &OsStr) -> Name {
    name.as_bytes().into()
}

impl Call {
    fn entry(&self, reply: ReplyEntry, found: Result<Found>) {
        self.answer(reply, found, |reply, found| {
            let attr = self.file_attr(found.attributes, Some(found.node_id));
            let is_committed = found.node_id == found.attributes.inode;
            let life = if is_committed { COMMITTED_LIFE } else { NO_CACHING };
            reply.entry_with_ttls(life, &found.life, &attr, Generation(0));
        });
    }

    fn done(&self, reply: ReplyEmpty, result: Result<()>) {
        self.answer(reply, result, |reply, ()| reply.ok());
    }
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
        self.0.maps_direct_files.store(maps, std::sync::atomic::Ordering::Relaxed);
        negotiate(config, self.0.node.usage().memory_cap_bytes)
    }

    fn destroy(&self) {
        drop(self.0.disconnected.set(()));
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> std::result::Result<(), Errno> {
        self.0.signalled(request.0);
        // This has fuser repeat it until the request is answered, in case it waits again.
        Err(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = named(name);
        serve!(self, request, |call| call.entry(reply, call.lookup_ahead(parent.0, name).await));
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        let _turn = self.turn(0);
        self.0.inodes.forget(ino.0, lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, fh: Option<FileHandle>, reply: ReplyAttr) {
        if let Some(handle) = fh.and_then(|fh| self.0.handles.get(fh.0).ok()) {
            // A cached read asks this before it gives end-of-file.
            if handle.file.is_left_behind() {
                let error = Why::Outdated.at(&handle.file.link.path());
                return reply.refuse(self.0.report(request.pid(), &error));
            }
            handle.file.note_look(false);
        }
        serve!(self, request, |call| {
            let found = call.getattr_ahead(ino.0, fh.is_some()).await;
            call.answer(reply, found, |reply, found| {
                reply.attr(NO_CACHING, &call.file_attr(found, None));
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
            ctime_ns: now_ns(),
        };
        let changes = Changes { size: set.size, uid: set.uid, gid: set.gid, meta, drops_set_ids };
        serve!(self, request, |call| {
            let changed = call.setattr(ino.0, fh.map(|fh| fh.0), changes).await;
            call.answer(reply, changed, |reply, changed| {
                reply.attr(NO_CACHING, &call.file_attr(changed, None));
            });
        });
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        let call = self.call(request);
        call.answer(reply, call.readlink(ino.0), |reply, target| reply.data(&target));
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode,
        _: Mode, _: u32, _: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, mode) = (named(name), mode.bits());
        serve!(self, request, |call| {
            let made = match kind {
                FileType::RegularFile => call.mknod(parent.0, name, mode).await,
                FileType::NamedPipe => call.mkfifo(parent.0, name, mode).await,
                _ => Err(call.unsupported(parent.0, name, "sockets or devices").await),
            };
            call.entry(reply, made);
        });
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, mode) = (named(name), mode.bits());
        serve!(self, request, |call| call.entry(reply, call.mkdir_ahead(parent.0, name, mode).await));
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = named(name);
        serve!(self, request, |call| call.done(reply, call.unlink(parent.0, name).await));
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = named(name);
        serve!(self, request, |call| call.done(reply, call.in_order(call.rmdir(parent.0, name)).await));
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (name, to) = (named(name), named(target.as_os_str()));
        serve!(self, request, |call| call.entry(reply, call.symlink(parent.0, name, to).await));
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
        serve!(self, request, |call| call.done(reply, call.rename_ahead(from, to, no_replace).await));
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = named(name);
        serve!(self, request, |call| call.entry(reply, call.link(ino.0, dir.0, name).await));
    }

    fn open(
        &self, request: &Request, ino: INodeNo, flags: OpenFlags, drops_set_ids: bool,
        reply: ReplyOpen,
    ) {
        serve!(self, request, |call| {
            let opened = call.open(ino.0, Access(flags.0)).await;
            if let Some(opened) = opened.as_ref().ok().filter(|_| drops_set_ids)
                && let Ok(handle) = call.fs.handles.get(opened.handle)
            {
                // The file is empty, and its first write tries again.
                drop(call.drop_set_ids(&handle.file.link).await);
            }
            call.answer(reply, opened, |reply, opened| {
                reply.opened(FileHandle(opened.handle), open_flags(&opened));
            });
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        flags: OpenFlags, _: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let name = named(name);
        serve!(self, request, |call| {
            let created = call.create(parent.0, name, mode.bits(), Access(flags.0)).await;
            call.answer(reply, created, |reply, (found, opened)| {
                let attr = call.file_attr(found.attributes, Some(found.node_id));
                let (handle, flags) = (FileHandle(opened.handle), open_flags(&opened));
                reply.created(NO_CACHING, &attr, Generation(0), handle, flags);
            });
        });
    }

    fn read(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, len: u32, _: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        let _turn = self.turn(len as usize);
        let Ok(handle) = self.0.handles.get(fh.0) else { return reply.error(Errno::EBADF) };
        let (tid, len, for_cache) = (request.pid(), len as usize, owner.is_none());
        let read = ReadRequest { offset, len, for_cache };
        handle.file.note_look(for_cache);
        let suspicion = read.part(tid).and_then(|part| handle.uring.suspect(part));
        if let (None, Some(reader)) = (suspicion, handle.direct_reader(&self.0, read)) {
            let fs = self.0.clone();
            let caller = (request.request_id().0, tid);
            return self.0.read_direct(caller, &handle, &reader, read, move |bytes| match bytes {
                Ok(bytes) => reply.data_vectored(bytes),
                Err(error) => reply.refuse(fs.report_read(tid, &error)),
            });
        }
        if let (None, Some(slices)) = (suspicion, handle.read_draft(&self.0, read)) {
            let parts = Vec::from_iter(slices.iter().map(|slice| io::IoSlice::new(slice.as_ref())));
            handle.answering(tid, read, parts.iter().map(|part| part.len()).sum());
            return reply.data_vectored(&parts);
        }
        serve!(self, request, |mut call| {
            if let Err(why) = handle.uring.judge(tid, suspicion).await {
                return reply.refuse(call.fs.report_read(tid, &why.at(&handle.file.link.path())));
            }
            call.patience = read.patience(handle.file.reader().as_deref());
            let bytes = call.read(&handle, read).await;
            handle.answering(tid, read, bytes.as_ref().map_or(0, Vec::len));
            match bytes {
                Ok(bytes) => reply.data(&bytes),
                Err(error) => reply.refuse(call.fs.report_read(tid, &error)),
            }
        });
    }

    fn write(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, bytes: &[u8],
        how: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let _turn = self.turn(bytes.len());
        let Ok(handle) = self.0.handles.get(fh.0) else { return reply.error(Errno::EBADF) };
        let from_cache = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        // The kernel's idea of where the file ends may be out of date.
        let appends = !from_cache && Access(flags.0).appends();
        let mut write = WriteRequest { offset: (!appends).then_some(offset), from_cache };
        let (len, is_off_end) = (bytes.len() as u32, appends && offset != handle.size());
        let tid = request.pid();
        let part = |offset| Part { tid, offset, len: bytes.len(), is_read: false };
        let direct = write.offset.filter(|_| !from_cache);
        let suspicion = direct.and_then(|offset| handle.uring.suspect(part(offset)));
        // The kernel leaves `O_SYNC` and `O_DSYNC` to the server.
        let syncs = flags.0 & libc::O_DSYNC != 0;
        let is_plain = !syncs && !is_off_end && suspicion.is_none();
        if is_plain && self.0.try_write(tid, &handle, write, bytes) {
            return reply.written(len);
        }
        let bytes = self.0.node.hold(bytes);
        serve!(self, request, |mut call| {
            if let Err(why) = handle.uring.judge(tid, suspicion).await {
                return reply.refuse(call.fs.report(tid, &handle.refuse_write(why)));
            }
            call.patience = if from_cache { Patience::Full } else { Patience::None };
            if is_off_end && syscall::declines_to_append(call.tid).await == Some(true) {
                write.offset = Some(offset);
            }
            let mut written = Ok(());
            if how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
                written = call.drop_set_ids(&handle.file.link).await;
            }
            if written.is_ok() {
                written = call.write(&handle, write, &bytes).await;
            }
            if written.is_ok() && syncs {
                call.patience = Patience::Full;
                written = call.fsync(&handle).await;
            }
            call.answer(reply, written, |reply, ()| reply.written(len));
        });
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64, len: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        let Ok(handle) = self.0.handles.get(fh.0) else { return reply.error(Errno::EBADF) };
        match mode.bits() {
            0 => serve!(self, request, |call| {
                call.done(reply, call.fallocate(&handle, offset.saturating_add(len)).await);
            }),
            libc::FALLOC_FL_KEEP_SIZE => reply.ok(),
            _ => reply.error(Errno::EOPNOTSUPP),
        }
    }

    fn flush(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, reply: ReplyEmpty,
    ) {
        let Ok(handle) = self.0.handles.get(fh.0) else { return reply.error(Errno::EBADF) };
        serve!(self, request, |mut call| {
            call.patience = Patience::Full;
            call.done(reply, call.flush(&handle, owner.0).await);
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, fh: FileHandle, _: bool, reply: ReplyEmpty) {
        let Ok(handle) = self.0.handles.get(fh.0) else { return reply.error(Errno::EBADF) };
        serve!(self, request, |mut call| {
            call.patience = Patience::Full;
            call.done(reply, call.fsync(&handle).await);
        });
    }

    fn release(
        &self, _: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        let _turn = self.turn(0);
        self.0.release(fh.0);
        reply.ok();
    }

    fn opendir(&self, request: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        serve!(self, request, |call| {
            call.answer(reply, call.in_order(call.opendir(ino.0)).await, |reply, handle| {
                reply.opened(FileHandle(handle), FopenFlags::empty());
            });
        });
    }

    fn readdir(
        &self, request: &Request, _: INodeNo, fh: FileHandle, offset: u64,
        mut reply: ReplyDirectory,
    ) {
        serve!(self, request, |call| {
            let listed = call.readdir(fh.0, offset, |item, next| {
                let name = OsStr::from_bytes(&item.name);
                reply.add(INodeNo(item.inode), next, file_type(item.kind), name)
            });
            let listed = listed.await;
            call.answer(reply, listed, |reply, ()| reply.ok());
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        let _runtime = self.0.runtime.enter();
        self.0.listings.remove(fh.0);
        reply.ok();
    }

    /// Other changes to names are logged before their calls return.
    fn fsyncdir(&self, request: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        serve!(self, request, |call| call.done(reply, call.in_order(async { Ok(()) }).await));
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        const UNIT: u64 = 4096;
        let (capacity, free) = self.call(request).statfs();
        let (capacity, free) = (capacity / UNIT, free / UNIT);
        reply.statfs(capacity, free, free, capacity, free, UNIT as u32, 255, UNIT as u32);
    }

    fn getxattr(
        &self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr,
    ) {
        let name = named(name);
        serve!(self, request, |call| {
            call.answer(reply, call.getxattr(ino.0, &name).await, |reply, value| match room {
                // A growing size may have more digits by the time that it is fetched.
                0 => reply.size(u64::MAX.ilog10() + 1),
                room if (room as usize) < value.len() => reply.error(Errno::ERANGE),
                _ => reply.data(&value),
            });
        });
    }

    /// weir's own attributes are not listed, so that `cp -a` and `rsync -X` leave them behind.
    fn listxattr(&self, _: &Request, _: INodeNo, room: u32, reply: ReplyXattr) {
        if room == 0 { reply.size(0) } else { reply.data(&[]) }
    }

    fn access(&self, request: &Request, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let wanted = mask.bits() as u16 & 0o7;
        serve!(self, request, |call| call.done(reply, call.access_ahead(ino.0, wanted).await));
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
        let is_order = command == ring::LEND && !how.contains(IoctlFlags::FUSE_IOCTL_DIR);
        let order = ring::Order::from_bytes(input).filter(|_| is_order);
        let Some((order, handle)) = order.zip(self.0.handles.get(fh.0).ok()) else {
            return reply.error(Errno::ENOTTY);
        };
        if order.kind != ring::Order::WRITES {
            handle.file.note_look(false);
        }
        serve!(self, request, |call| match call.fs.lend_ring((call.process(), call.tid, call.uid), &handle, order).await {
            Some(order) => reply.ioctl(0, &order.to_bytes()),
            None => reply.error(Errno::EAGAIN),
        });
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, first: u64,
        last: u64, kind: LockType, reply: ReplyLock,
    ) {
        let wanted = new_lock(fh, owner, Some((first, last)), kind, 0);
        serve!(self, request, |call| {
            call.answer(reply, call.lock_in_the_way(wanted).await, |reply, held| match held {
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
        serve!(self, request, |call| call.done(reply, call.in_order(call.lock(lock, sleep)).await));
    }

    fn flock(
        &self, request: &Request, _: INodeNo, fh: FileHandle, owner: LockOwner, kind: LockType,
        pid: u32, sleep: bool, reply: ReplyEmpty,
    ) {
        let lock = new_lock(fh, owner, None, kind, pid);
        serve!(self, request, |call| call.done(reply, call.in_order(call.lock(lock, sleep)).await));
    }
}
