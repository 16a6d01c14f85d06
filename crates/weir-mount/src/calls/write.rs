//! WRITE, `truncate` and `fallocate`. A handle's first write makes it one of the file's writers.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::Topic;
use weir_node::{Held, WriteError};
use weir_process::exit::Exit;

use crate::calls::Call;
use crate::calls::start::Origin;
use crate::error::{Error, Result, Why};
use crate::state::Fs;
use crate::state::handles::{Content, Handle, OpenFile, WriteHandle};
use crate::state::ids::{Inode, Key, Role, SecondWalk, Want};
use crate::state::sizes::committed_bytes;
use crate::state::waits::Awaited;
use crate::state::write::{Draft, Hold};

/// A ring that takes longer than this to empty is waiting for room.
const DRAIN_LAG: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteRequest {
    /// `None` appends.
    pub offset: Option<u64>,
    /// The kernel is writing back a mapped page, on nobody's behalf.
    pub from_cache: bool,
}

/// What a first write is about to do, which decides what it needs of the old bytes.
#[derive(Clone, Copy)]
enum Edit {
    Write { offset: Option<u64>, len: u64 },
    Resize(u64),
}

impl Fs {
    /// Makes a write that needs no waiting and no bookkeeping. Otherwise it does nothing, and
    /// [`Call::write`] must.
    pub fn try_write(&self, tid: u32, handle: &Handle, write: WriteRequest, bytes: &[u8]) -> bool {
        let Some(write_handle @ WriteHandle { draft, .. }) = handle.write_handle.get() else {
            return false;
        };
        let is_routine = !write.from_cache
            && write_handle.last_tid.load(Relaxed) == tid
            && !draft.ring_slot.is_attached();
        if !is_routine
            || draft.check_offset(write.offset).is_err()
            || draft.is_decided()
            || !self.node.is_serving()
        {
            return false;
        }
        let appending = write.offset.is_none().then(|| draft.appending.try_lock());
        if matches!(appending, Some(Err(_))) {
            return false;
        }
        if write_handle.flushed.load(Relaxed) {
            draft.set_flushed(write_handle, false);
        }
        let is_written = draft.writer.try_write(write.offset.unwrap_or_else(|| draft.len()), bytes);
        is_written.map(|()| handle.wrote(draft, bytes.len())).is_ok()
    }
}

impl Handle {
    /// The size of its file, as far as that is known without waiting.
    pub fn size(&self) -> u64 {
        match self.file.content() {
            Content::Draft(draft) => draft.len(),
            Content::Reader(reader) => reader.try_size().and_then(|size| size.ok()).unwrap_or(0),
            Content::Unreadable(_) => 0,
        }
    }

    pub fn refuse_write(&self, why: Why) -> Error {
        match self.write_handle.get() {
            Some(write_handle) => write_handle.draft.refuse(why),
            None => why.at_output(&self.file.link.path()),
        }
    }

    /// A ring that was lent while this write was under way may hold the old bytes.
    fn wrote(&self, draft: &Draft, len: usize) {
        draft.ring_slot.close();
        self.note_write(draft, len);
    }

    pub fn note_write(&self, draft: &Draft, len: usize) {
        self.opener.task.totals.bytes_written.fetch_add(len as u64, Relaxed);
        self.note_change(draft);
        draft.wrote();
    }
}

impl Draft {
    /// A refused write fails the file: its writer may not notice, and close it as if it were whole.
    pub fn refuse(&self, why: Why) -> Error {
        let why = self.failure().unwrap_or(why);
        self.fail(&format!("a write was refused: {why}"));
        why.at_output(&self.link.path())
    }

    /// Refuses a change, reaching to `end`, to a file whose end has been decided.
    fn check_open(&self, end: u64) -> Result<()> {
        match self.is_decided() {
            true if end > self.declared_bytes() => Err(self.refuse(Why::TooBig)),
            true => Err(self.refuse(Why::Complete)),
            false => Ok(()),
        }
    }
}

impl Call {
    pub async fn write(&self, handle: &Handle, write: WriteRequest, bytes: &Held) -> Result<()> {
        let len = bytes.len() as u64;
        if write.from_cache && handle.file.has_outdated_pages() {
            return Err(self.refuse_update(handle, Why::Outdated.at(&handle.file.link.path())));
        }
        let write_handle =
            self.write_handle(handle, Edit::Write { offset: write.offset, len }).await?;
        let (draft, path) = (&write_handle.draft, handle.file.link.path());
        self.drain(draft).await?;
        draft.check_offset(write.offset).map_err(|why| draft.refuse(why))?;
        if write.from_cache {
            write_handle.mapped.store(true, Relaxed);
        } else {
            write_handle.sign(self.process(), self.tid);
        }
        let written = async {
            let _appending = match write.offset {
                None => Some(draft.appending.lock().await),
                Some(_) => None,
            };
            let offset = write.offset.unwrap_or_else(|| draft.len());
            draft.check_open(offset.saturating_add(len))?;
            draft.writer.write_held(offset, bytes).await.map_err(|error| draft.refuse(error.into()))
        };
        self.wait(&path, Awaited::Room, written).await??;
        // A dying process gives up its mappings after its last `close`, so this is the only sign.
        if write.from_cache
            && let exit @ Exit::With(_) = handle.opener.life.now()
        {
            draft.judge(&handle.opener, exit);
        }
        handle.wrote(draft, bytes.len());
        Ok(())
    }

    /// Returns the new size.
    pub async fn truncate(&self, node_id: u64, handle: Option<u64>, size: u64) -> Result<u64> {
        if let Some(handle) = handle {
            return self.resize(&*self.fs.handles.get(handle)?, size).await.map(|()| size);
        }
        let Inode::File(node) = &*self.fs.inodes.get(node_id)? else {
            return Err(Error::plain(libc::ENOENT));
        };
        let path = node.link.path();
        let is_second_walk =
            self.take_second_walk().is_some_and(|second_walk| second_walk.path == path);
        // The kernel is about to cut this node id's pages and size, which readers may be using.
        let is_readers =
            matches!(node.open_file().map(|file| file.content()), Some(Content::Reader(_)));
        if node.role != Role::Private || is_readers && !is_second_walk {
            return Err(self.second_walk(SecondWalk { path, want: Want::Rewrite, fetched: None }));
        }
        self.permit(node.link.last_entry().meta.mode, 0o2)?;
        let file = OpenFile::new(node.link.clone(), node_id, Content::Unreadable(Why::Gone));
        let handle = Handle::new(file, self.process().clone(), true);
        let resized = self.resize(&handle, size).await;
        if let Some(write_handle) = handle.write_handle.get() {
            write_handle.draft.release(write_handle);
        }
        resized.map(|()| size)
    }

    async fn resize(&self, handle: &Handle, size: u64) -> Result<()> {
        let write_handle = self.write_handle(handle, Edit::Resize(size)).await?;
        let draft = &write_handle.draft;
        self.drain(draft).await?;
        // Many programs finish by cutting a file to the size that it has.
        if size == draft.len() && draft.failure().is_none() {
            return Ok(());
        }
        write_handle.sign(self.process(), self.tid);
        draft.check_open(size)?;
        let resized =
            self.wait(&draft.link.path(), Awaited::Room, draft.writer.truncate(size)).await?;
        resized.map_err(|error: WriteError| draft.refuse(error.into()))?;
        handle.wrote(draft, 0);
        Ok(())
    }

    /// No room is set aside: writes stall instead of failing when there is none.
    pub async fn fallocate(&self, handle: &Handle, end: u64) -> Result<()> {
        if end > handle.size() { self.resize(handle, end).await } else { Ok(()) }
    }

    /// Puts every write that has returned into the draft. That is quick, unless memory is full.
    pub async fn drain(&self, draft: &Draft) -> Result<()> {
        if draft.ring_slot.is_attached()
            && tokio::time::timeout(DRAIN_LAG, draft.ring_slot.drain()).await.is_err()
        {
            self.wait(&draft.link.path(), Awaited::Room, draft.ring_slot.drain()).await?;
        }
        Ok(())
    }

    async fn write_handle<'a>(&self, handle: &'a Handle, edit: Edit) -> Result<&'a WriteHandle> {
        self.serving(&handle.file.link.path()).await?;
        match handle.write_handle.get() {
            Some(write_handle) => Ok(write_handle),
            // Boxed, or each of thousands of stalled writes would have room for it.
            None => Box::pin(self.first_pen(handle, edit)).await,
        }
    }

    async fn first_pen<'a>(&self, handle: &'a Handle, edit: Edit) -> Result<&'a WriteHandle> {
        let (file, path) = (&handle.file, handle.file.link.path());
        let _starting = self.wait(&path, Awaited::Room, file.link.starting.lock()).await?;
        if let Some(write_handle) = handle.write_handle.get() {
            return Ok(write_handle);
        }
        let joined = match file.content() {
            Content::Draft(draft) if draft.failure().is_some() => {
                return Err(draft.refuse(Why::Gone));
            }
            Content::Draft(draft) => draft.hold(),
            _ => None,
        };
        let hold = match joined {
            Some(hold) => hold,
            None if file.link.unlinked.load(Relaxed) => self.start_unlinked(file).await?,
            None => {
                self.draft_for(handle, edit).await.map_err(|it| self.refuse_update(handle, it))?
            }
        };
        file.move_to(Content::Draft(hold.draft().clone()));
        handle.joined(hold.draft());
        Ok(handle.write_handle.get_or_init(|| hold.write_handle(&handle.opener)))
    }

    /// Fails a task whose write is refused because of another's, as its own file would have failed:
    /// stdio and mappings hide the error.
    fn refuse_update(&self, handle: &Handle, error: Error) -> Error {
        let task = &handle.opener.task;
        if matches!(error.why, Why::Busy | Why::Outdated)
            && self.fs.policy(task).fails_on(error.errno(), true)
        {
            task.fail(&format!("could not write {} ({error})", error.path));
        }
        error
    }

    /// The generation that grows here under the handle's name, started if there is none.
    async fn draft_for(&self, handle: &Handle, edit: Edit) -> Result<Hold> {
        let link = &handle.file.link;
        loop {
            let place = link.place();
            let entry =
                self.writable_entry(&place).await?.filter(|entry| entry.inode == link.inode);
            let Some((entry, file)) = entry.as_ref().and_then(|entry| Some((entry, entry.file()?)))
            else {
                return Err(Why::Gone.at(&place.path));
            };
            let appends = matches!(edit, Edit::Write { offset: None, .. });
            if !appends && handle.file.has_read_older_than(file.current.id) {
                return Err(Why::Outdated.at(&place.path));
            }
            if let Some(draft) = self.fs.draft_of(entry) {
                match draft.hold() {
                    Some(hold) => return Ok(hold),
                    None => continue,
                }
            }
            let of = &file.current;
            let (origin, end) = match (edit, committed_bytes(of)) {
                (Edit::Resize(0), _) => (Origin::Emptied, 0),
                (Edit::Write { offset: Some(0), len }, Err(_)) => (Origin::Emptied, len),
                (_, Err(why)) => return Err(why.at(&place.path)),
                (Edit::Resize(size), Ok(old)) => {
                    (Origin::Copy { of, bytes: size.min(old), appends: false }, size)
                }
                (Edit::Write { offset, len }, Ok(bytes)) => {
                    let offset = offset.unwrap_or(bytes);
                    (
                        Origin::Copy { of, bytes, appends: offset == bytes },
                        offset.saturating_add(len),
                    )
                }
            };
            if self.terms(&place.path).shape.declared_bytes.is_some_and(|most| end > most) {
                return Err(Why::TooBig.at(&place.path));
            }
            match self.start(&place, &place, origin).await {
                Err(Error {
                    why: Why::Busy | Why::Refused(weir_core::Refusal::Changed), ..
                }) => {
                    self.wait(
                        &place.path,
                        Awaited::Cluster,
                        self.fs.node.sync(Topic::Dir(place.dir)),
                    )
                    .await?;
                }
                started => {
                    let hold = started?;
                    self.fs.inodes.rekey(handle.file.node_id, Key::Draft(hold.draft().id));
                    return Ok(hold);
                }
            }
        }
    }
}
