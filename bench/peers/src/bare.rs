//! The least that a FUSE server can do. It keeps no names: one without a dot is a directory, one
//! that ends in `.dat` is a file, and no other exists.

use std::ffi::OsStr;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen,
    ReplyWrite, Request, WriteFlags,
};

use crate::link::{Receiver, Sender};

pub enum Bare {
    Names,
    /// Sends what is written to any file.
    Writing(Mutex<Sender>),
    /// Gives what arrives to a read of any file.
    Reading(Mutex<Receiver>),
}

/// Directories have odd numbers, as the root has. The kernel may cache them, but never a file.
fn attributes(ino: INodeNo) -> (Duration, FileAttr) {
    let (life, kind) = match ino.0 % 2 {
        1 => (Duration::from_secs(3600), FileType::Directory),
        _ => (Duration::ZERO, FileType::RegularFile),
    };
    let attributes = FileAttr {
        ino,
        size: 0,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind,
        perm: 0o700,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 4096,
        flags: 0,
    };
    (life, attributes)
}

impl Bare {
    fn send(&self, bytes: &[u8]) -> Result<(), Errno> {
        let Self::Writing(sender) = self else { return Ok(()) };
        sender.lock().map_err(|_| Errno::EIO)?.send(bytes).map_err(|_| Errno::EIO)
    }
}

impl Filesystem for Bare {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let wanted = InitFlags::FUSE_ATOMIC_O_TRUNC | InitFlags::FUSE_PARALLEL_DIROPS;
        config.add_capabilities(wanted).map_err(|lacks| io::Error::other(format!("no {lacks:?}")))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut hasher = DefaultHasher::new();
        (parent.0, name).hash(&mut hasher);
        let ino = match Path::new(name).extension() {
            None => hasher.finish() | 1,
            Some(extension) if extension == "dat" => hasher.finish() & !1,
            Some(_) => return reply.error(Errno::ENOENT),
        };
        let (life, attributes) = attributes(INodeNo(ino));
        reply.entry(&life, &attributes, Generation(0));
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (life, attributes) = attributes(ino);
        reply.attr(&life, &attributes);
    }

    fn unlink(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEmpty) {
        reply.ok();
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Self::Reading(receiver) = self else { return reply.error(Errno::EBADF) };
        match receiver.lock().as_mut().map(|receiver| receiver.receive(size as usize)) {
            Ok(Ok(bytes)) => reply.data(bytes),
            _ => reply.error(Errno::EIO),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.send(data) {
            Ok(()) => reply.written(data.len() as u32),
            Err(errno) => reply.error(errno),
        }
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        match self.send(&[]) {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(errno),
        }
    }
}
