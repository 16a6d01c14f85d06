//! What `stat` shows.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Kind, Meta, State};
use weir_fs::listing::FileKind;
use weir_fs::stat::size_shown;

use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::ids::inode::{OnStat, Placeholder, ROOT};

/// The buffer that C's and Python's libraries will use. A follower's read waits for all of it.
const BLOCK_BYTES: u32 = 64 << 10;
/// For a file that is freed once it has been read, since all that fills a buffer counts as read.
const SMALL_BLOCK_BYTES: u32 = 4 << 10;

pub(crate) fn block_bytes(fs: &Fs, inode: u64) -> u32 {
    let pipeline = fs.node.pipeline();
    let is_counted = |rule: &weir_rules::FileRule| rule.keep == weir_rules::Keep::UntilRead;
    let named = pipeline.files.iter().any(is_counted).then(|| fs.inodes.named_by(inode)).flatten();
    let rule = named.and_then(|named| pipeline.file_rule(&named.path()));
    if rule.is_some_and(is_counted) { SMALL_BLOCK_BYTES } else { BLOCK_BYTES }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Attributes {
    pub inode: u64,
    pub kind: FileKind,
    pub size: u64,
    pub meta: Meta,
    pub links: u32,
    /// It is back for a clean retry, so some callers of `stat` must wait.
    pub is_restored: bool,
}

impl Attributes {
    /// A growing file's size is left at what it has declared.
    pub fn of(entry: &Entry) -> Self {
        let size = match &entry.kind {
            Kind::Dir(_) => 4096,
            Kind::Pipe => 0,
            Kind::Symlink(link) => link.target.len() as u64,
            // At 0, the kernel would end a copy without asking for the error.
            Kind::File(file) if matches!(file.current.state, State::Failed(_)) => {
                size_shown(&file.current, 0).max(1)
            }
            Kind::File(file) => size_shown(&file.current, 0),
        };
        let links = 1 + entry.file().map_or(0, |file| file.current.rare.twins.len() as u32);
        let is_restored = entry.file().is_some_and(|file| file.current.is_tentative());
        Self {
            inode: entry.inode,
            kind: FileKind::of(entry),
            size,
            meta: entry.meta,
            links,
            is_restored,
        }
    }

    pub fn of_root(fs: &Fs) -> Self {
        Self {
            inode: ROOT,
            kind: FileKind::Dir,
            size: 4096,
            meta: *fs.root_meta.lock(),
            links: 1,
            is_restored: false,
        }
    }

    pub fn of_placeholder(placeholder: &Placeholder) -> Self {
        let (kind, size) = match placeholder {
            Placeholder { is_dir: true, .. } => (FileKind::Dir, 0),
            Placeholder { stat: OnStat::Link, path, .. } => {
                (FileKind::Symlink, path.split().1.len())
            }
            _ => (FileKind::File, 0),
        };
        let meta = Meta { mode: 0o755, ..Meta::default() };
        Self { inode: u64::MAX, kind, size: size as u64, meta, links: 1, is_restored: false }
    }

    pub fn of_named(named: &NamedFile, entry: &Entry) -> Self {
        let own = Self::of(entry);
        Self { links: own.links - u32::from(named.unlinked.load(Relaxed)), ..own }
    }

    pub fn of_growing(self, growing: &GrowingFile) -> Self {
        // As its commit will leave them, or `tar` would see it change.
        let mtime_ns = growing.mtime_ns.load(Relaxed);
        let meta = Meta { mtime_ns, ctime_ns: mtime_ns.max(self.meta.ctime_ns), ..self.meta };
        Self { size: growing.size_for_kernel(), meta, ..self }
    }
}
