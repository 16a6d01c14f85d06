//! Keeping a part of a growing file for the retry of a task that fails it.
//!
//! A retry starts from the last committed version. That would drop what a successful task has appended or rewritten,
//! and what has been taken from a file that is gone. So an *interim* version with those bytes is
//! committed behind the growing one. Where none can be, the failure is shown to the retry too.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{Author, Entry, File, Generation, Name, Over, Shape};
use weir_node::{Node, Writer};
use weir_rules::FileCommit;
use weir_tasks::Start;

use crate::error::Why;
use crate::growing::appended::bytes_in;
use crate::growing::file::{GrowingFile, GrowingFiles};
use crate::tasks::task::TaskState;

/// Each is a whole copy, and a file may need one for every task or every removal.
const MOST_BYTES: u64 = 16 << 20;
const PIECE_BYTES: usize = 1 << 20;
/// Its second copy may find no room.
const TIME_LIMIT: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// What may be kept of a file that a removed one has fed.
#[derive(Clone, Copy)]
pub(crate) enum Kept {
    /// It is a database, and has taken in its journal.
    All,
    /// Any other change may as well be half of an update that the retry will make again.
    Appends,
    Nothing,
}

/// What an interim version is made of.
struct Parts<'a> {
    /// A committed generation, and how many of its bytes come first.
    base: Option<(&'a Generation, u64)>,
    /// Of the growing file.
    ranges: &'a [Range<u64>],
    author: Option<Author>,
    /// They are all that this task has written, so the copy costs no more than that did.
    is_rewrite: bool,
}

impl GrowingFile {
    /// For a task that is to be told 0 while others write on. True if what it has written is now in the
    /// last committed version.
    pub async fn keep_appends_of(self: &Arc<Self>, node: &Node, task: &TaskState) -> bool {
        let _turn = self.last_interim_ns.lock().await;
        let commit = self.state.borrow().growth.terms().commit.clone();
        let is_alone_in_task = self.state.borrow().borrowers.is_empty();
        let is_rewrite = self.is_closed_rewrite_by(task);
        let left = match self.appended.lock().leave(task.key) {
            _ if is_rewrite => Some((vec![Range { start: 0, end: self.len() }], 0)),
            left => left,
        };
        let left = left.filter(|_| is_alone_in_task);
        // A listing may have told it that another has made the name.
        let is_new = self.state.borrow().growth.start() == Start::Empty;
        let left = left.filter(|_| !is_new || !task.identity.sources.has_listed.load(Relaxed));
        let left = left.filter(|_| matches!(commit, FileCommit::Exit | FileCommit::Close));
        let Some(((ranges, kept_bytes), (entry, file))) =
            left.zip(self.open_to_retries(node).await)
        else {
            return false;
        };
        let size = |it: &Generation| it.state.sum().map_or(0, |sum| sum.bytes);
        let base = file.previous.as_deref().map(|it| (it, size(it).saturating_sub(kept_bytes)));
        let base = base.filter(|_| !is_rewrite);
        // With nothing appended it may still have made the name.
        if bytes_in(&ranges) == kept_bytes && base.is_some() {
            return true;
        }
        let parts = Parts {
            base,
            ranges: &ranges,
            author: task.identity.attempt.map(Author::Task),
            is_rewrite,
        };
        let is_kept = self.commit_interim(node, task, &entry, parts).await;
        match is_kept {
            true if is_rewrite => self.appended.lock().forget_below(bytes_in(&ranges)),
            true => self.appended.lock().keep(ranges),
            false => {}
        }
        is_kept
    }

    fn is_closed_rewrite_by(&self, task: &TaskState) -> bool {
        !self.is_open() && self.appended.lock().is_rewritten_by(task.key)
    }

    /// Whether it has changed since then, and since [`Self::keep_changes`].
    pub fn has_news(&self, since_ns: i64) -> bool {
        let changed_ns = self.written_ns.load(Relaxed);
        let is_kept = self.last_interim_ns.try_lock().is_ok_and(|kept_ns| *kept_ns == changed_ns);
        changed_ns >= since_ns && !is_kept && self.len() > 0 && !self.is_deleted()
    }

    /// For a task that is about to remove a file which it may have copied to here.
    pub async fn keep_changes(self: &Arc<Self>, node: &Node, task: &TaskState, kept: Kept) {
        let mut kept_ns = self.last_interim_ns.lock().await;
        *kept_ns = self.written_ns.load(Relaxed);
        let bytes = self.len();
        let entry = self.open_to_retries(node).await.map(|(entry, _)| entry);
        let is_whole = match kept {
            Kept::All => true,
            Kept::Appends => !self.is_shared() && self.appended.lock().is_all_of(task.key),
            Kept::Nothing => false,
        };
        let ranges = &[Range { start: 0, end: bytes }];
        let parts =
            Parts { base: None, ranges, author: Some(Author::CopiedRemains), is_rewrite: false };
        let is_kept = match entry.filter(|_| is_whole) {
            Some(entry) => self.commit_interim(node, task, &entry, parts).await,
            None => false,
        };
        match is_kept {
            true => self.appended.lock().forget_below(bytes),
            false => self.log_joiner(node, None).await,
        }
        task.fed.add(self.id, !is_kept);
    }

    /// Its entry, unless it has lost its name or no retry could go back anyway.
    async fn open_to_retries(&self, node: &Node) -> Option<(Entry, File)> {
        let place = self.named.place();
        let entry = node.look(place.dir, |view| view.get(&place.name)).await?;
        let file = entry.file().filter(|file| file.current.id == self.id)?.clone();
        matches!(file.current.author, Some(Author::Task(_))).then_some((entry, file))
    }

    async fn commit_interim(
        self: &Arc<Self>,
        node: &Node,
        task: &TaskState,
        entry: &Entry,
        parts: Parts<'_>,
    ) -> bool {
        let bytes = parts.base.map_or(0, |(_, bytes)| bytes) + bytes_in(parts.ranges);
        let Some(_hold) = self.hold().filter(|_| bytes <= MOST_BYTES || parts.is_rewrite) else {
            return false;
        };
        let (place, over) = (self.named.place(), Over::Behind(self.id));
        let (shape, name) = (Shape::default(), place.name.clone());
        let created =
            node.create(place.dir, name, shape, entry.meta, over, None, task.rank, parts.author);
        let Ok((writer, _)) = created.await else { return false };
        entry.file().and_then(|it| it.previous.as_ref()).inspect(|old| writer.stand_in_for(old));
        let committed = async {
            self.fill(node, &writer, &parts).await?;
            if parts.is_rewrite && !self.is_closed_rewrite_by(task) {
                return Err(Why::Outdated);
            }
            writer.commit(None).await.map_err(Why::from)
        };
        let is_committed = tokio::select! {
            committed = committed => committed.is_ok(),
            () = has_stalled(node, &writer) => false,
        };
        if !is_committed {
            // A refusal means that it is gone, or has committed after all.
            drop(writer.fail("it could not be completed".into()).await);
        }
        let logged = node.look(place.dir, |view| view.get(&place.name)).await;
        let logged = logged.as_ref().and_then(|entry| entry.generation(writer.id()));
        logged.inspect(|interim| self.writer.stand_in_for(interim));
        is_committed
    }

    async fn fill(&self, node: &Node, to: &Writer, parts: &Parts<'_>) -> Result<(), Why> {
        let pieces = |range: Range<u64>| {
            let starts = range.clone().step_by(PIECE_BYTES);
            starts.map(move |start| (start, PIECE_BYTES.min((range.end - start) as usize)))
        };
        let append = async |bytes: Vec<u8>, len| match bytes.len() == len {
            true => Ok(to.write(to.progress().written_bytes, &bytes).await?),
            false => Err(Why::Outdated),
        };
        if let Some((base, base_bytes)) = parts.base {
            let reading = node.open(self.named.dir(), base)?;
            for (offset, len) in pieces(0..base_bytes) {
                let slices = reading.read_slices(offset, len).await?;
                append(slices.into_iter().flat_map(|slice| slice.to_vec()).collect(), len).await?;
            }
        }
        for range in parts.ranges {
            for (offset, len) in pieces(range.clone()) {
                append(self.writer.read(offset, len).await?, len).await?;
            }
        }
        Ok(())
    }
}

impl GrowingFiles {
    /// The files in which `task` adds to what it has found, and that it has not started afresh.
    pub fn continued_by(self: &Arc<Self>, task: &TaskState) -> Vec<Name> {
        let is_continued = |it: &Arc<GrowingFile>| {
            let is_copy = it.state.borrow().growth.start() == Start::Copy;
            is_copy || it.appended.lock().continues == Some(true)
        };
        let outputs = task.growing_files(usize::MAX).into_iter().filter_map(|id| self.get(id));
        outputs.filter(is_continued).map(|it| it.named.path()).collect()
    }
}

/// The caller may be the one that is to make room, so it does not wait for any.
pub(crate) async fn has_stalled(node: &Node, writer: &Writer) {
    let deadline = Instant::now() + TIME_LIMIT;
    loop {
        sleep(BETWEEN_LOOKS).await;
        if Instant::now() > deadline || node.stalled_for_room().contains(&writer.id()) {
            return;
        }
    }
}
