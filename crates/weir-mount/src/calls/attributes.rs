//! `stat`: the size that each caller is shown, and who waits for the real one.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Author, Entry, File, GenId, Generation, Kind, Meta, State};
use weir_rules::FileRule;

use super::known_programs::FirstAnswer;
use crate::awaiting::await_settled;
use crate::calls::Call;
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::handles::{Content, OpenFile, Reader};
use crate::state::ids::{Dir, FileNode, Inode, OnStat, Placeholder, ROOT, Role};
use crate::state::link::NamedFile;
use crate::state::listing::FileKind;
use crate::state::sizes::{UNKNOWN_SIZE, size_shown};
use crate::state::waits::Awaited;
use crate::state::write::Draft;

/// The buffer that C's and Python's libraries will use. A follower's read waits for all of it.
pub(crate) const BLOCK_BYTES: u32 = 64 << 10;
/// How long `stat` waits for another node's commit, if the caller's lock may be in the way of that.
const PATIENCE_UNDER_LOCK: std::time::Duration = std::time::Duration::from_secs(2);
/// How long `stat` waits for the commit that follows a `close` on this node.
const COMMIT_LAG: std::time::Duration = std::time::Duration::from_millis(500);

/// What a caller's `stat` needs of a file that is not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Final,
    /// The bytes that are safe to read, or the size that its rule declares.
    SoFar,
    /// It does not look at the size.
    Nothing,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Attributes {
    pub inode: u64,
    pub kind: FileKind,
    pub size: u64,
    pub meta: Meta,
    pub links: u32,
}

impl Attributes {
    /// A growing file's size is left at what it has declared.
    pub fn of(entry: &Entry) -> Self {
        let size = match &entry.kind {
            Kind::Dir(_) => 4096,
            Kind::Pipe => 0,
            Kind::Symlink(target) => target.len() as u64,
            Kind::File(file) => size_shown(&file.current, 0),
        };
        let links = 1 + entry.file().map_or(0, |file| file.current.twins.len() as u32);
        Self { inode: entry.inode, kind: FileKind::of(entry), size, meta: entry.meta, links }
    }

    pub fn of_root(fs: &crate::state::Fs) -> Self {
        Self { inode: ROOT, kind: FileKind::Dir, size: 4096, meta: *fs.root_meta.lock(), links: 1 }
    }

    pub fn of_placeholder(placeholder: &Placeholder) -> Self {
        let kind = if placeholder.is_dir { FileKind::Dir } else { FileKind::File };
        let meta = Meta { mode: 0o755, ..Meta::default() };
        Self { inode: u64::MAX, kind, size: 0, meta, links: 1 }
    }

    fn of_link(link: &NamedFile, entry: &Entry) -> Self {
        let named = Self::of(entry);
        Self { links: named.links - u32::from(link.unlinked.load(Relaxed)), ..named }
    }

    pub(super) fn of_draft(self, draft: &Draft) -> Self {
        // As its commit will leave them, or `tar` would see it change.
        let mtime_ns = draft.mtime_ns.load(Relaxed);
        let meta = Meta { mtime_ns, ctime_ns: mtime_ns.max(self.meta.ctime_ns), ..self.meta };
        Self { size: draft.size_for_kernel(), meta, ..self }
    }
}

impl Call {
    /// `seeks` says that the kernel asks on behalf of a handle, as for `SEEK_END`.
    pub async fn getattr(&self, node_id: u64, seeks: bool) -> Result<Attributes> {
        match &*self.reached(node_id).await? {
            Inode::Dir(dir) => self.stat_dir(dir).await,
            Inode::Special(link) => self.stat_link(link).await,
            Inode::Placeholder(placeholder) => match placeholder.stat {
                OnStat::Missing | OnStat::Creating { .. } => Err(Error::plain(libc::ENOENT)),
                OnStat::Exists => Ok(Attributes::of_placeholder(placeholder)),
                OnStat::Waits => {
                    self.await_entry(&placeholder.path).await?;
                    Err(Error::plain(libc::ESTALE))
                }
            },
            Inode::File(node) => match node.open_file().filter(|_| node.role == Role::Private) {
                Some(file) => self.stat_open(&file, seeks).await,
                None => self.stat_name(node).await,
            },
        }
    }

    pub(super) async fn stat_link(&self, link: &NamedFile) -> Result<Attributes> {
        let entry = self.entry_of(link).await?.unwrap_or_else(|| link.last_entry());
        Ok(Attributes::of_link(link, &entry))
    }

    async fn stat_dir(&self, dir: &Dir) -> Result<Attributes> {
        let mut attributes = match &dir.link {
            Some(link) => self.stat_link(link).await?,
            None => Attributes::of_root(&self.fs),
        };
        let changed_ns = self.look(dir.id, &dir.path(), |view| view.changed_ns()).await?;
        if changed_ns > attributes.meta.ctime_ns {
            (attributes.meta.mtime_ns, attributes.meta.ctime_ns) = (changed_ns, changed_ns);
        }
        Ok(attributes)
    }

    /// `fstat` on a private node id.
    async fn stat_open(&self, file: &OpenFile, seeks: bool) -> Result<Attributes> {
        let size = match file.content() {
            Content::Draft(draft) => return Ok(self.stat_link(&file.link).await?.of_draft(&draft)),
            Content::Reader(reader) => self.size_for_reader(file, &reader, seeks).await?,
            Content::Unreadable(why) => {
                let (path, entry) = (file.link.path(), file.link.last_entry());
                let pipeline = self.fs.node.pipeline();
                let polls = |file: &File| self.polls(&file.current, pipeline.file_rule(&path));
                entry.file().is_some_and(polls).then_some(0).ok_or(why.at(&path))?
            }
        };
        Ok(Attributes { size, ..self.stat_link(&file.link).await? })
    }

    /// Never the size so far. Nearly every library calls `fstat` once as it opens a file, to choose
    /// a buffer, so that one need not wait. Any other wants the real size.
    async fn size_for_reader(&self, file: &OpenFile, reader: &Reader, seeks: bool) -> Result<u64> {
        let path = file.link.path();
        let is_first = reader.sizes_asked.fetch_add(1, Relaxed) == 0 && !seeks;
        match reader.shape.declared_bytes {
            _ if reader.try_size().is_some() => {}
            Some(bytes) => return Ok(bytes),
            None if is_first => {
                let pipeline = self.fs.node.pipeline();
                match self.first_answer(pipeline.file_rule(&path)).await {
                    // The kernel would keep the stand-in, and drop its answer to a waiting seek.
                    FirstAnswer::StandIn if reader.sizes_asked.load(Relaxed) == 1 => {
                        reader.misstate(self.tid);
                        return Ok(UNKNOWN_SIZE);
                    }
                    FirstAnswer::Interruption => return Err(Error::plain(libc::EINTR)),
                    _ => {}
                }
            }
            None => {}
        }
        let size = async { reader.size().await.map_err(|why| why.at(&path)) };
        self.wait_within(&path, Awaited::Commit, reader.wait_limit, size).await
    }

    /// `stat` on a path, or `fstat` where the size is final.
    async fn stat_name(&self, node: &FileNode) -> Result<Attributes> {
        let (link, place) = (&node.link, node.link.place());
        let stale = || Error::plain(libc::ESTALE);
        let id = node.generation().ok_or_else(stale)?;
        let draft = self.fs.drafts.get(&id).map(|draft| draft.clone());
        if let Some(draft) = draft.as_ref().filter(|draft| self.sees_size(draft)) {
            return match node.role {
                Role::Private => Ok(self.stat_link(link).await?.of_draft(draft)),
                // Readers go by this node id's size.
                _ => Err(stale()),
            };
        }
        let (mut entry, mut safe_bytes) = self.measure(link, id).await?;
        let pipeline = self.fs.node.pipeline();
        let rule = pipeline.file_rule(&place.path);
        let need = match entry.generation(id).filter(|found| found.state.sum().is_none()) {
            Some(unfinished) => self.size_need(unfinished, rule).await,
            None => Need::Nothing,
        };
        if need == Need::Final && self.process().task.identity.waits_for_retries {
            self.await_retry(&place.path).await?;
            (entry, safe_bytes) = self.measure(link, id).await?;
        }
        let is_growing = entry.generation(id).is_some_and(|found| found.state == State::Growing);
        let waits = is_growing && need == Need::Final;
        if waits {
            self.await_size(&place, id, rule).await?;
        } else if let Some(draft) = &draft {
            drop(tokio::time::timeout(COMMIT_LAG, draft.catch_up()).await);
        }
        if waits || draft.is_some() {
            (entry, safe_bytes) = self.measure(link, id).await?;
        }
        let size = match entry.generation(id) {
            Some(found) if waits && found.state == State::Growing => return Err(stale()),
            Some(found @ Generation { state: State::Failed(failure), .. }) => self
                .size_of_failed(found, safe_bytes, need, rule)
                .ok_or_else(|| Why::Failed(failure.cause.as_str().into()).at(&place.path))?,
            Some(found) => size_shown(found, safe_bytes),
            // The name has left it behind, but a handle may still have it open.
            None => node.final_size.filter(|_| !waits).ok_or_else(stale)?,
        };
        Ok(Attributes { size, ..Attributes::of_link(link, &entry) })
    }

    /// Whether the caller may be told how far an unfinished file has come.
    pub fn polls(&self, unfinished: &Generation, rule: Option<&FileRule>) -> bool {
        let task = &self.process().task;
        let Some(step) = task.step.as_deref() else { return true };
        // Tasks of one step would otherwise wait for each other, and could not write it again.
        let is_writing_step = match (unfinished.author, task.identity.attempt) {
            (Some(Author::Task(author)), Some(own)) if author.step == own.step => true,
            _ if unfinished.state == State::Growing => false,
            _ => rule.is_some_and(|rule| rule.writer.as_deref() == Some(step)),
        };
        is_writing_step || rule.is_some_and(|rule| rule.is_polled_by(step))
    }

    async fn size_need(&self, unfinished: &Generation, rule: Option<&FileRule>) -> Need {
        let is_declared = unfinished.shape.declared_bytes.is_some() && unfinished.shape.streamed;
        let follows = rule.is_some_and(|rule| self.is_step(|step| rule.streams_to(step)));
        if self.ignores_size(unfinished.state != State::Growing).await {
            Need::Nothing
        } else if (self.polls(unfinished, rule) || is_declared && follows)
            && !self.is_archiver().await
        {
            Need::SoFar
        } else {
            Need::Final
        }
    }

    /// Waits until generation `id` has committed or failed, or has lost its name.
    async fn await_size(&self, place: &Place, id: GenId, rule: Option<&FileRule>) -> Result<()> {
        let is_listed = rule.is_some_and(|rule| self.is_step(|step| rule.is_reader(step)));
        // SQLite looks for a journal under a shared lock, while its writer polls for an exclusive one.
        let gives_way = !is_listed
            && self.process().task.locks.holds(|claim| claim.is_record_in(place.dir))
            && self.fs.node.incarnation() != Some(id.home);
        let settled = async {
            tokio::select! {
                entry = await_settled(&self.fs.node, place, id) => Ok(entry),
                () = tokio::time::sleep(PATIENCE_UNDER_LOCK), if gives_way => Err(Why::Busy.at(&place.path)),
            }
        };
        let limit = rule.and_then(|rule| rule.wait_limit);
        self.wait_within(&place.path, Awaited::Size, limit, settled).await.map(drop)
    }

    /// `None` where `stat` is to fail. It must work for those who are to clear up or rewrite the
    /// file, but a reader must not poll for ever.
    fn size_of_failed(
        &self,
        failed: &Generation,
        safe_bytes: u64,
        need: Need,
        rule: Option<&FileRule>,
    ) -> Option<u64> {
        let size = size_shown(failed, safe_bytes);
        let is_forgotten = size == 0
            && failed.shape.streamed
            && self.fs.node.roster(|roster| roster.is_retired(failed.id.home));
        let is_writer =
            self.is_step(|step| rule.is_some_and(|rule| rule.writer.as_deref() == Some(step)));
        let is_reader = self.is_step(|step| rule.is_some_and(|rule| rule.is_reader(step)));
        match need {
            Need::Nothing => Some(size),
            Need::SoFar => (is_writer || !is_reader && !is_forgotten).then_some(size),
            Need::Final => None,
        }
    }

    /// A link's entry, and how much of generation `id` is safe to read. They are taken together,
    /// because a commit ends the progress, and the size must not seem to shrink.
    pub(super) async fn measure(&self, link: &NamedFile, id: GenId) -> Result<(Entry, u64)> {
        let here = self.fs.drafts.get(&id).map(|draft| draft.writer.progress().safe_bytes);
        let here = here.or_else(|| Some(*self.fs.unlogged_sizes.get(&id)?)).unwrap_or(0);
        let place = link.place();
        let seen = self.look(place.dir, &place.path, |view| {
            let entry = view.get(&place.name).filter(|entry| entry.inode == link.inode);
            (entry, view.progress(id).safe_bytes.max(here))
        });
        let (entry, safe_bytes) = seen.await?;
        self.fs.polled.showing(&place, id, safe_bytes);
        Ok((entry.unwrap_or_else(|| link.last_entry()), safe_bytes))
    }
}
