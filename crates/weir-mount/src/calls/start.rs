//! Starting a generation: empty, or as a copy of a committed one.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Author, Entry, Generation, Kind, Name, Over, State};
use weir_node::{Reading, Writer};
use weir_tasks::{Start, Terms};

use crate::awaiting::await_settled;
use crate::calls::Call;
use crate::error::{Result, Why};
use crate::place::Place;
use crate::state::events::FileEvent;
use crate::state::handles::{Content, OpenFile};
use crate::state::new_meta;
use crate::state::sizes::committed_bytes;
use crate::state::waits::Awaited;
use crate::state::write::{Draft, Hold};

/// What a node needs to keep track of a growing file, and what it has for that beside `--memory`.
const GROWING_FILE_BYTES: u64 = 8 << 10;
const SPARE_BYTES: u64 = 48 << 20;
const COPY_PIECE_BYTES: usize = 1 << 20;
/// A copy leaves a hole for each block that is like this.
static ZEROS: [u8; 64 << 10] = [0; _];
/// A commit is logged just after `close` returns, so a file that looks busy gets this long.
pub(crate) const BUSY_GRACE: Duration = Duration::from_millis(500);

/// What a new generation starts from.
pub(crate) enum Origin<'a> {
    /// A name that must be new.
    New { mode: u16 },
    /// Whatever is under the name now, emptied.
    Emptied,
    /// The first `bytes` of the committed generation under the name. `appends` says that the
    /// write which calls for the copy leaves them alone, so that it can be streamed.
    Copy { of: &'a Generation, bytes: u64, appends: bool },
    /// A committed file that is being renamed to here.
    Moved { of: &'a Generation, entry: &'a Entry, over: Over },
    /// A committed file that is being linked to here.
    Linked { of: &'a Generation, bytes: u64, mode: u16 },
}

impl Call {
    pub fn terms(&self, path: &Name) -> Terms {
        Terms::of(&self.fs.node.pipeline(), path, self.process().task.step.as_ref())
    }

    /// Logs a new generation at `place`, and fills it from its origin. `from` is where that is.
    pub async fn start(&self, place: &Place, from: &Place, origin: Origin<'_>) -> Result<Hold> {
        let (node, path) = (&self.fs.node, &place.path);
        let mut terms = self.terms(path);
        let mut start = Start::Empty;
        let mut meta = new_meta(0o644);
        // Two names of a link both stay, and each needs room of its own.
        let shares = !matches!(origin, Origin::Linked { .. });
        let (over, moved_from, source) = match origin {
            Origin::New { mode } => {
                meta.mode = mode;
                (Over::Nothing, None, None)
            }
            Origin::Linked { of, bytes, mode } => {
                meta.mode = mode;
                (Over::Nothing, None, Some((of, bytes)))
            }
            Origin::Emptied => (Over::Anything, None, None),
            Origin::Copy { of, bytes, appends } => {
                terms.shape.streamed &= appends;
                start = Start::Copy;
                (Over::Generation(of.id), None, Some((of, bytes)))
            }
            Origin::Moved { of, entry, over } => {
                (meta, start) = (entry.meta, Start::Moved);
                (over, Some(of.id), Some((of, committed_bytes(of).map_err(|why| why.at(path))?)))
            }
        };
        let source = match source {
            Some((_, bytes)) if terms.shape.declared_bytes.is_some_and(|most| bytes > most) => {
                return Err(Why::TooBig.at(path));
            }
            Some((generation, bytes)) => {
                let reading = node.open(from.dir, generation);
                Some((reading.map_err(|error| Why::from(error).at(path))?, bytes))
            }
            None => None,
        };
        self.serving(path).await?;
        self.check_growing(path)?;
        let rank = self.process().task.rank;
        self.will_write_over(place);
        let author = self.process().task.identity.attempt.map(Author::Task);
        let name = place.name.clone();
        let created =
            node.create(place.dir, name, terms.shape, meta, over, moved_from, rank, author);
        let created = self.in_order(self.logged(path, created)).await?;
        let (writer, entry) = created.map_err(|refusal| Why::from(refusal).at(path))?;
        let hold = self.follow(writer, place.clone(), &entry, terms, start);
        if let Some((reading, bytes)) = source {
            let copied =
                self.wait(path, Awaited::Copy, copy(&reading, hold.draft(), bytes, shares));
            if let Err(why) = copied.await.unwrap_or_else(|error| Err(error.why)) {
                hold.draft().fail(&format!("its old bytes could not be copied: {why}"));
                return Err(why.at(path));
            }
        }
        Ok(hold)
    }

    /// Makes a new generation the caller's task's, to be judged by `terms`.
    pub(super) fn follow(
        &self,
        writer: Writer,
        place: Place,
        entry: &Entry,
        terms: Terms,
        start: Start,
    ) -> Hold {
        let (task, path) = (self.process().task.key, place.path.clone());
        writer.set_series(task);
        self.fs.tell(FileEvent::Created { file: writer.id(), path, task });
        Draft::spawn(&self.fs, writer, self.fs.inodes.link(place, entry), terms, start)
    }

    /// Refuses a new file that this node's memory has no room to keep track of.
    pub(super) fn check_growing(&self, path: &Name) -> Result<()> {
        let most = (self.fs.node.net().settings().memory_bytes + SPARE_BYTES) / GROWING_FILE_BYTES;
        let has_room = (self.fs.drafts.len() as u64) < most;
        if has_room { Ok(()) } else { Err(Why::TooManyGrowing(most).at(path)) }
    }

    /// Starts scratch space for a file that was unlinked before its handle's first write.
    pub async fn start_unlinked(&self, file: &OpenFile) -> Result<Hold> {
        let (place, rank) = (file.link.place(), self.process().task.rank);
        let writer = self.fs.node.create_deleted(place.dir, rank).await;
        let hold =
            Draft::spawn(&self.fs, writer, file.link.clone(), Terms::scratch(), Start::Empty);
        if let Content::Reader(old) = file.content() {
            let copied = async { copy(&old.reading, hold.draft(), old.size().await?, true).await };
            let copied = self.wait(&place.path, Awaited::Copy, copied).await?;
            copied.map_err(|why| why.at(&place.path))?;
        }
        Ok(hold)
    }

    /// What is at a place once any `close` that came just before has taken effect there.
    pub async fn settled_entry(&self, place: &Place) -> Result<Option<Entry>> {
        loop {
            let entry = self.entry_at(place).await?;
            let Some(draft) = entry.as_ref().and_then(|entry| self.fs.draft_of(entry)) else {
                // A draft is forgotten once its end is logged, which may have been just now.
                let file = entry.as_ref().and_then(Entry::file);
                let was_growing = file.is_some_and(|file| file.current.state == State::Growing);
                return if was_growing { self.entry_at(place).await } else { Ok(entry) };
            };
            self.wait(&place.path, Awaited::Cluster, draft.await_release()).await?;
            if !self.wait(&place.path, Awaited::Cluster, draft.catch_up()).await? {
                return Ok(entry);
            }
        }
    }

    /// As [`Call::free_entry`], for a caller that will write.
    pub async fn writable_entry(&self, place: &Place) -> Result<Option<Entry>> {
        let entry = self.free_entry(place).await?;
        if let Some(entry) = &entry {
            self.check_single(place, entry).await?;
        }
        Ok(entry)
    }

    /// As [`Call::settled_entry`], but `EBUSY` if another node is writing it.
    pub async fn free_entry(&self, place: &Place) -> Result<Option<Entry>> {
        let deadline = tokio::time::Instant::now() + BUSY_GRACE;
        loop {
            let entry = self.settled_entry(place).await?;
            let generation = match &entry {
                Some(found @ Entry { kind: Kind::File(file), .. })
                    if file.current.state == State::Growing
                        && self.fs.draft_of(found).is_none() =>
                {
                    file.current.id
                }
                _ => return Ok(entry),
            };
            let settled = await_settled(&self.fs.node, place, generation);
            let settled =
                tokio::time::timeout_at(deadline, self.fs.wanting_to_write(&place.path, settled));
            if self.wait(&place.path, Awaited::Cluster, settled).await?.is_err() {
                // Its create may have been answered, here, since the first look.
                let is_here = self.fs.drafts.contains_key(&generation);
                return if is_here { Ok(entry) } else { Err(Why::Busy.at(&place.path)) };
            }
        }
    }
}

/// Unless the copy is streamed, a sparse file stays so. With `shares`, the copy takes no memory of
/// its own where it can do without.
async fn copy(
    from: &Reading,
    to: &Draft,
    bytes: u64,
    shares: bool,
) -> std::result::Result<(), Why> {
    let is_streamed = to.writer.shape().streamed;
    for mut offset in (0..bytes).step_by(COPY_PIECE_BYTES) {
        let len = (bytes - offset).min(COPY_PIECE_BYTES as u64) as usize;
        let mut rest = Vec::new();
        for slice in from.read_slices(offset, len).await? {
            let is_hole = !is_streamed
                && slice.chunks(ZEROS.len()).all(|block| *block == ZEROS[..block.len()]);
            if rest.is_empty() && shares && !is_hole && to.writer.share(offset, &slice).is_ok() {
                offset += slice.len() as u64;
            } else {
                // A write that waits for room must not hold memory that could be spilled.
                rest.extend_from_slice(&slice);
            }
        }
        for block in rest.chunks(if is_streamed { len } else { ZEROS.len() }) {
            let end = offset + block.len() as u64;
            match !is_streamed && *block == ZEROS {
                true => to.zeros_end.store(end, Relaxed),
                false => to.writer.write(offset, block).await?,
            }
            offset = end;
        }
    }
    if to.zeros_end.load(Relaxed) > to.len() {
        to.writer.truncate(to.zeros_end.load(Relaxed)).await?;
    }
    Ok(())
}
