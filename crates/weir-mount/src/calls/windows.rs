//! Letting a listed reader map a committed file straight from the node's memory.
//!
//! Such pages cannot be taken back. No lock brings a listed reader's handle up to date, so only its own
//! task's change to the file could outdate them. A task therefore either changes a file or has a window on it.

use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_preload::Address;
use weir_preload::window::{ABSENT, MOST_PIECES, PIECE_BYTES, View};

use crate::calls::call::Call;
use crate::calls::caller::sharing;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::handles::handle::Handle;
use crate::weak_collections::Member;

/// Answers [`weir_preload::window::SHOW`]. A refusal only leaves the mapping on the mount.
pub(crate) fn show(call: &Call, handle: &Handle, view: &mut View) -> Option<()> {
    let (windows, task, named) = (call.fs.node.windows(), &call.process().task, &handle.file.named);
    let (memory, reader) = (windows.file()?, handle.file.reader()?);
    let size = reader.try_size()?.ok()?;
    // `until-read` must know which pages are touched.
    let is_plain = reader.coverage.get().is_none() && reader.guards.told_bytes.is_none();
    let is_own = handle.opener.task.key == task.key && call.uid == call.fs.owner.0;
    if !(is_plain && is_own && sharing::is_listed_for(call, named) && call.fs.node.is_serving()) {
        return None;
    }
    if view.window == 0 {
        let (found, fd) = (memory.metadata().ok()?, memory.as_raw_fd() as u64);
        view.memory =
            Address { pid: std::process::id().into(), fd, inode: found.ino(), bytes: found.len() };
        view.window = windows.new_number();
        return Some(());
    }
    let pieces = (view.first_piece..size / PIECE_BYTES).take(MOST_PIECES.min(view.pieces as usize));
    let pieces =
        pieces.map(|it| reader.reading.in_memory(it * PIECE_BYTES..(it + 1) * PIECE_BYTES));
    let places = windows.show(view.window, (task.key, named.inode), pieces.collect());
    view.places = std::array::from_fn(|it| places.get(it).copied().flatten().unwrap_or(ABSENT));
    // Each side looks for the other only once it can be seen itself.
    let may_write = |it: &Arc<Handle>| it.may_write && it.file.named.inode == named.inode;
    let may_change = call.fs.changers.get(named.inode).is_some()
        || call.fs.sharing.handles_of(task.key).iter().any(may_write);
    let bytes = places.iter().flatten().count() as u64 * PIECE_BYTES;
    (bytes > 0 && !may_change).then(|| _ = task.totals.bytes_read.fetch_add(bytes, Relaxed))
}

/// Comes before a call resizes a file, or opens it for writing. Keep the result until that is done.
pub(crate) fn keep_shut(call: &Call, named: &NamedFile) -> Result<Option<Arc<Member<()>>>> {
    let windows = call.fs.node.windows();
    let changer = windows.file().map(|_| call.fs.changers.get_or(named.inode, || ()));
    match changer.is_some() && windows.is_open_to((call.process().task.key, named.inode)) {
        true => Err(Why::Mapped.at(&named.path())),
        false => Ok(changer),
    }
}
