//! Lending a sealed copy of a committed file to the listed readers that map it.
//!
//! Its pages cannot be taken back. No lock brings a listed reader's handle up to date, so only its own task's
//! change could outdate them. The file's rule must therefore say `read_only`, which refuses that.

use std::time::Instant;

use weir_core::{Entry, Name};
use weir_preload::Address;
use weir_preload::ring::{LEAST_SEALED_BYTES, Order};
use weir_rules::Keep;

use crate::calls::call::Call;
use crate::calls::caller::read_only::{is_read_only, lock_byte};
use crate::calls::read::bookkeeping::ReadRequest;
use crate::files::named::NamedFile;
use crate::handles::handle::{Handle, Reader};
use crate::shared_memory::sealed::{KEPT_FOR, MOST_BYTES, Need};
use crate::waits::waiters::Awaited;

/// How many files are copied ahead of a step that maps one after another, and how many names are searched for them.
const FILES_AHEAD: usize = 2;
const NAMES_SEARCHED: usize = 2048;

/// Answers [`Order::MAP`]. A refusal only leaves the mapping on the mount.
pub(crate) async fn lend(call: &Call, handle: &Handle, order: Order) -> Option<Order> {
    let (fs, named, reader) = (&call.fs, &handle.file.named, handle.file.reader()?);
    let bytes = reader.try_size()?.ok().filter(|&bytes| bytes >= LEAST_SEALED_BYTES)?;
    let (offset, len) = (order.offset, order.call_bytes.min(bytes.saturating_sub(order.offset)));
    // A look at a small part would pay for the whole.
    let is_most = len >= bytes / 2 && order.call_bytes <= MOST_BYTES;
    // `until-read` must know which pages are touched.
    let is_unwatched = reader.coverage.get().is_none() && reader.guards.told_bytes.is_none();
    let is_own = handle.opener.task.key == call.process().task.key && call.uid == fs.owner.0;
    let may_write = |it: &Handle| it.may_write && it.file.named.inode == named.inode;
    if !(is_most
        && is_unwatched
        && is_own
        && is_read_only(call, &named.path())
        && fs.node.is_serving())
        || named.last_entry().file().is_none_or(|file| !file.current.rare.twins.is_empty())
        || !fs.handles.matching(may_write).is_empty()
    {
        return None;
    }
    let copy = await_copy(call, handle, &reader).await?;
    if order.ring == copy {
        let read = ReadRequest { offset, len: len as usize, for_cache: true, is_probe: false };
        handle.note_read(&reader, read, Ok(read.len));
        fs.sealed.note_mapped(reader.reading.id(), named);
        let last =
            handle.opener.task.totals.last_mapped.lock().replace((named.inode, Instant::now()));
        if last.is_some_and(|(inode, at)| inode != named.inode && at.elapsed() < KEPT_FOR) {
            copy_ahead(call, named);
        }
    }
    Some(Order { ring: copy, offset: lock_byte(call), ..order })
}

pub(crate) async fn await_copy(call: &Call, handle: &Handle, reader: &Reader) -> Option<Address> {
    let memory = call.fs.sealed.find_or_start(&call.fs.node, &reader.reading, Need::Asked)?;
    let made = call.wait(&handle.file.named.path(), Awaited::Cluster, memory.wait()).await;
    Some(made.ok()?.as_ref()?.address())
}

/// Starts on the next such files in the directory, of those that are on this node or are being gathered.
fn copy_ahead(call: &Call, after: &NamedFile) -> Option<()> {
    let (node, place, gatherer) = (&call.fs.node, after.place(), call.process().task.gatherer()?);
    let (me, pipeline) = (node.incarnation()?, node.pipeline());
    let is_large = |entry: &Entry| {
        entry.file()?.current.state.sum().filter(|it| it.bytes >= LEAST_SEALED_BYTES)
    };
    let later = node.try_look(place.dir, |view| {
        let entries = view.known_entries().take(NAMES_SEARCHED);
        Vec::from_iter(
            entries.filter(|(name, entry)| *name > place.name && is_large(entry).is_some()),
        )
    })?;
    let may_be_mapped = |path: &Name| {
        is_read_only(call, path)
            && pipeline.file_rule(path).is_some_and(|it| it.keep != Keep::UntilRead)
    };
    let next = later
        .iter()
        .filter(|(name, _)| may_be_mapped(&Name::from(place.path.split().0).join(name)));
    let next = next.filter_map(|(_, entry)| Some(&entry.file()?.current));
    for file in
        next.filter(|it| it.holders.contains(&me) || gatherer.expects(it.id)).take(FILES_AHEAD)
    {
        if !call.fs.sealed.has(file.id) {
            call.fs.sealed.find_or_start(node, &node.open(place.dir, file).ok()?, Need::Guessed)?;
        }
    }
    Some(())
}
