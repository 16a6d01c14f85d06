//! The steps in their order.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use weir_core::Name;
use weir_fs::inputs::retry;
use weir_fs::inputs::store::Need;
use weir_fs::open::Access;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::until;
use crate::calls::caller::{guests, read_only, sharing, stores};
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::open::{for_shelf, new_file, small};
use crate::calls::write::current_entry::has_ended_here;
use crate::calls::{older_handles, pages};
use crate::error::{Error, Result, Why};
use crate::handles::handle::{Content, Handle};
use crate::ids::inode::{Inode, OnStat, Placeholder};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::waits::waiters::Awaited;

/// What a node needs to keep track of a file that is open for reading.
const READING_BYTES: u64 = 5 << 10;
/// Even a full node takes so many, which is more than the smallest can have growing.
const ALWAYS_READING: u64 = 12_000;

pub(crate) async fn open(call: &Call, fuse_ino: u64, access: Access) -> Result<Opened> {
    if let Some(supply) = for_shelf::supply_of(call) {
        return Box::pin(for_shelf::open(call, &supply, fuse_ino)).await;
    }
    if access.may_write() && call.fs.shelves.is_held(None) {
        Box::pin(pages::recall_shelves(call, fuse_ino)).await;
    }
    if access.may_write() && has_walked_in_vain(call, fuse_ino) {
        let task = &call.process().task;
        let suits = |handles: &[Arc<Handle>]| match handles {
            [only] => only.opener.task.step == task.step,
            several => several.iter().all(|handle| handle.opener.task.key == task.key),
        };
        pages::make_private(call, fuse_ino, suits).await;
    }
    if access.may_write()
        && let Some(named) = call.fs.inodes.get(fuse_ino).map(|inode| inode.named().cloned())?
        && sharing::has_to_itself(call, &named)
    {
        pages::enlist_readers(call, &call.process().task, &named).await;
    }
    // One that can map the file is given the FUSE inode of its task's mappings.
    if let Inode::File(node) = &*call.fs.inodes.get(fuse_ino)?
        && (access.will_write() || !access.may_write() || call.process().task.locks.holds(|_| true))
    {
        // A commit may yet send a reader to another FUSE inode, with a generation that is chosen here.
        let own = node.open_file().filter(|_| access.may_write());
        pages::will_use(&call.fs, &call.process().task, node.named.inode, own).await;
    }
    let mut opened = open_node(call, fuse_ino, access, false).await?;
    if let Ok(handle) = call.fs.handles.get(opened.handle) {
        // The handles that had read any pages may have been closed meanwhile.
        opened.keep_cache &= handle.file.has_pages() || !pages::is_private(call, &handle.file);
        Box::pin(older_handles::opened(call, &handle)).await;
        pages::opened(&call.fs, &handle, access.truncates()).await;
        // A read through the page cache cannot wait for a half-made write, and no other can begin beside a reader.
        if let Content::Growing(growing) = handle.file.content()
            && !handle.may_write
            && growing.ring_slot.has_misled.load(SeqCst)
        {
            let filled = async {
                growing.ring_slot.drain().await;
                handle.file.until_filled(call.tid).await;
            };
            drop(call.wait(&growing.named.path(), Awaited::Room, filled).await);
        }
    }
    small::fill_cache(call, fuse_ino, &opened).await;
    Ok(opened)
}

/// Whether the kernel is back with a readers' FUSE inode. It looks nothing up for a path in `/dev/fd`.
fn has_walked_in_vain(call: &Call, fuse_ino: u64) -> bool {
    let wants_own = |(tid, second_walk): &(u32, SecondWalk)| {
        *tid == call.tid && matches!(second_walk.want, Want::Write | Want::Append | Want::Rewrite)
    };
    call.process().second_walks.lock().iter().any(wants_own)
        && call.fs.inodes.get(fuse_ino).is_ok_and(|inode| inode.committed().is_some())
}

pub(crate) async fn open_node(
    call: &Call,
    fuse_ino: u64,
    access: Access,
    in_create: bool,
) -> Result<Opened> {
    if let Inode::Placeholder(Placeholder { path, stat, .. }) = &*call.fs.inodes.get(fuse_ino)?
        && let &OnStat::Creating { dir, mode } = stat
    {
        drop(call.take_second_walk());
        if !in_create && !access.will_write() {
            return Err(Error::plain(libc::ENOENT));
        }
        let place = Place { dir, name: path.split().1.into(), path: path.clone() };
        if let Some(opened) = new_file::create_in_open(call, fuse_ino, place, mode, access).await? {
            return Ok(opened);
        }
    }
    let inode = call.fs.inodes.get(fuse_ino)?;
    let (node, path) = match &*inode {
        Inode::File(node) => (Some(node), node.named.path()),
        Inode::Placeholder(it)
            if it.stat == OnStat::Waits && stores::await_behind(call, &it.path).await? =>
        {
            let (path, want) = (it.path.clone(), Want::of(access));
            return Err(call.second_walk(SecondWalk { path, want, fetched: None }));
        }
        Inode::Placeholder(placeholder) => (None, placeholder.path.clone()),
        _ => return Err(Error::plain(libc::EISDIR)),
    };
    let open = call.fs.reading_handles.load(SeqCst);
    let has_room =
        || open < ALWAYS_READING || call.fs.growing_files.has_room_for(open * READING_BYTES);
    if !access.may_write() && !has_room() {
        return Err(Why::TooManyOpen(open).at(&path));
    }
    node.inspect(|node| node.expected.lock().retain(|&tid| tid != call.tid));
    let second_walk = call.take_second_walk().filter(|second_walk| second_walk.leads_to(&path));
    guests::refuse(call, &path).await?;
    if let Some(node) =
        node.filter(|it| !in_create && !access.will_write() && !it.named.unlinked.load(SeqCst))
    {
        stores::enter(call, node.named.dir(), &path, Need::Bytes).await?;
    }
    if let Some(node) = node.filter(|node| access.may_write() && node.named.unlinked.load(SeqCst)) {
        read_only::refuse_change(call, &node.named).await?;
    }
    let is_second_walk = second_walk.is_some();
    let (path, fetched) = match second_walk {
        Some(second_walk) if *second_walk.path != *SecondWalk::ANYWHERE.as_bytes() => {
            (second_walk.path, second_walk.fetched)
        }
        _ => (path, None),
    };
    let opening = Opening { call, access, fuse_ino, node, is_second_walk, in_create, fetched };
    let opened = opening.run(path).await?;
    if let Ok(handle) = call.fs.handles.get(opened.handle) {
        match handle.file.content() {
            Content::Growing(growing) if access.truncates() => {
                call.process().task.sources.forget(&call.fs.node.pipeline(), growing.named.path());
            }
            _ if access.reads() => until::note_source(&call.fs, &call.process().task, &handle),
            _ => {}
        }
        let content = handle.file.content();
        let is_own = matches!(&content, Content::Growing(it) if it.is_written_by(call.process()) && it.len() == 0);
        if let Some(id) = content.generation().filter(|_| access.reads() && !is_own) {
            call.fs.growing_files.note_input(&call.process().task, &handle.file.named, id).await;
        }
    }
    Ok(opened)
}

impl Opening<'_> {
    pub async fn run(mut self, path: Name) -> Result<Opened> {
        let call = self.call;
        if let Some(opened) = self.reopen_unlinked().or_else(|| self.open_fetched(&path)) {
            return Ok(opened);
        }
        let pipeline = call.fs.node.pipeline();
        let rule = pipeline.file_rule(&path);
        if !self.access.will_write() && !self.in_create {
            retry::await_retry(call, &path).await?;
        }
        let mut place = self.place_of(&path).await?;
        loop {
            let Some((found, entry)) = self.find(place.take(), &path, rule).await? else {
                match self.vanished(&path).await? {
                    Some(opened) => return Ok(opened),
                    None => place = self.place_of(&path).await?,
                }
                continue;
            };
            let Some(file) = entry.file() else {
                // A symbolic link may lead to any file, and the kernel's second walk is its last.
                return Err(self.again(&SecondWalk::ANYWHERE.into(), Want::of(self.access)));
            };
            let wanted =
                u16::from(self.access.reads()) << 2 | u16::from(self.access.may_write()) << 1;
            call.permit(entry.meta.mode, wanted)?;
            if !self.access.will_write()
                && !self.in_create
                && Box::pin(retry::await_retried(call, &found, &entry)).await?
            {
                place = Some(found);
                continue;
            }
            // An attempt that began before its directory fired has no slot, and may never list it. A part has asked for one.
            if let Some(work) = call.process().task.work().filter(|it| *it.path == *path.split().0)
                && !work.is_of_part
                && call.fs.node.try_look(found.dir, |view| view.info().fired) == Some(true)
            {
                call.wait(&path, Awaited::Cluster, Box::pin(work.resume(&call.fs.node))).await?;
            }
            let named = call.fs.inodes.named(found.clone(), &entry);
            if self.access.may_write() {
                read_only::refuse_change(call, &named).await?;
            }
            let plan = match self.plan(&path, &entry, &file.current, rule) {
                Err(Why::Busy) if has_ended_here(call, &found, file.current.id).await? => {
                    place = Some(found);
                    continue;
                }
                plan => plan.map_err(|why| why.at(&path))?,
            };
            match plan {
                Some(plan) if !Box::pin(self.await_first_byte(&plan, &found, rule)).await? => {}
                Some(plan) => {
                    if let Some(opened) = self.carry_out(plan, &found, &named, rule).await? {
                        return Ok(opened);
                    }
                }
                None => self.await_commit(&found, &file.current, rule).await?,
            }
            place = Some(found);
        }
    }
}
