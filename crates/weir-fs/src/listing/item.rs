//! One name in a listing.

use weir_core::{Entry, Kind, Meta, Name};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Dir,
    File,
    Symlink,
    Pipe,
    Socket,
}

impl FileKind {
    pub fn of(entry: &Entry) -> Self {
        match entry.kind {
            Kind::Dir(_) => Self::Dir,
            Kind::Symlink(_) => Self::Symlink,
            Kind::Pipe if entry.meta.mode & Meta::SOCKET != 0 => Self::Socket,
            Kind::Pipe => Self::Pipe,
            Kind::File(_) => Self::File,
        }
    }
}

pub struct Item {
    pub name: Name,
    pub inode: u64,
    pub kind: FileKind,
}

impl Item {
    pub fn of((name, entry): (Name, Entry)) -> Self {
        Self { name, inode: entry.inode, kind: FileKind::of(&entry) }
    }
}
