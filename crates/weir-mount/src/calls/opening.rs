//! One `open` on its way: the caller's role decides what it waits for and what its handle sees.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use weir_core::{Entry, Generation, Name, Shape, State};
use weir_node::ReadError;
use weir_rules::{FileRule, Keep};

use super::{Access, Opened};
use crate::awaiting::await_settled;
use crate::call::Call;
use crate::error::{Error, Result, Why};
use crate::handles::{Content, Pace, Reader};
use crate::inodes::{FileNode, Key, Link, Place, Role, Want};
use crate::waits::Awaited;
use crate::witness::FileEvent;
use crate::write::{Draft, Hold, Origin, committed_bytes};

/// A committed file that is opened more often than this on one node is worth its page cache.
const OPENS_BEFORE_CACHING: u64 = 2;

/// What a handle is to be on.
pub(super) enum Plan {
    /// The caller is among the writers of a file that grows here.
    Join(Arc<Draft>),
    Empty,
    Read(Generation, Pace),
    /// Nothing to read, but a write from the start will make it good.
    Unreadable(Why),
}

pub(super) struct Opening<'a> {
    pub call: &'a Call,
    pub access: Access,
    pub node_id: u64,
    /// `None` for a placeholder.
    pub node: Option<&'a FileNode>,
    /// The kernel has already looked the path up again, and will not do so twice.
    pub is_retry: bool,
    /// The kernel holds the directory's lock, so this must not wait for a writer.
    pub in_create: bool,
    pub fetched: Option<weir_node::Reader>,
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
            call.await_retry(&path).await?;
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
            let Some(file) = entry.file() else { return Err(self.again(&path, Want::Read)) };
            let wanted =
                u16::from(self.access.reads()) << 2 | u16::from(self.access.may_write()) << 1;
            call.permit(entry.meta.mode, wanted)?;
            let link = call.fs.inodes.link(found.clone(), &entry);
            match self.plan(&entry, &file.current, rule).map_err(|why| why.at(&path))? {
                Some(plan) => {
                    if let Some(opened) = self.carry_out(plan, &found, &link, rule).await? {
                        return Ok(opened);
                    }
                }
                None => self.await_commit(&found, &file.current, rule).await?,
            }
            place = Some(found);
        }
    }

    /// The kernel has come back for the generation that the first attempt chose.
    fn open_fetched(&self, path: &Name) -> Option<Opened> {
        let (node, reading) = (self.node?, self.fetched.clone()?);
        let size = node.final_size.filter(|_| node.role == Role::Committed(reading.id()))?;
        let pipeline = self.call.fs.node.pipeline();
        let reader = self.reader(
            reading,
            (Shape::default(), Some(size)),
            Pace::FullCount,
            pipeline.file_rule(path),
        );
        let open = || self.open_reader(node, &node.link, reader, pipeline.file_rule(path));
        (!self.access.may_write()).then(open)
    }

    /// A step usually reads its input once, and in large calls that is faster past the page cache.
    fn reads_in_bulk(&self, rule: Option<&FileRule>) -> bool {
        self.is_listed(rule) && self.call.process().task.totals.reads_in_bulk()
    }

    fn open_reader(
        &self,
        node: &FileNode,
        link: &Arc<Link>,
        reader: Reader,
        rule: Option<&FileRule>,
    ) -> Opened {
        // Reads from the page cache would not count towards `until-read`.
        let keep_cache = node.role != Role::Private && reader.coverage.is_none();
        let is_cold = node.opens.fetch_add(1, Relaxed) < OPENS_BEFORE_CACHING;
        let direct = match self.call.fs.maps_direct_files.load(Relaxed) {
            true => {
                !keep_cache
                    || matches!(node.role, Role::Growing(_))
                    || is_cold && self.reads_in_bulk(rule)
            }
            // This kernel maps only files that pass through its page cache.
            false => self.access.may_write() || !matches!(reader.try_size(), Some(Ok(_))),
        };
        let reader = Reader { is_direct: direct, ..reader };
        let file =
            node.attach(&self.call.fs, self.node_id, link, Content::Reader(Arc::new(reader)));
        Opened { handle: self.call.new_handle(file, None, self.access), direct, keep_cache }
    }

    fn is_listed(&self, rule: Option<&FileRule>) -> bool {
        rule.is_some_and(|rule| self.call.is_step(|step| rule.is_reader(step)))
    }

    /// What is under the name now. A listed reader waits for there to be something.
    async fn find(
        &self,
        place: Option<Place>,
        path: &Name,
        rule: Option<&FileRule>,
    ) -> Result<Option<(Place, Entry)>> {
        let call = self.call;
        if let Some(place) = place {
            // A generation that is being started here is not ready to be joined.
            if let Some(node) = self.node {
                drop(call.wait(path, Awaited::Room, node.link.starting.lock()).await?);
            }
            let entry = match (self.access.will_write(), self.access.may_write()) {
                (true, _) => call.writable_entry(&place).await?,
                (_, true) => call.settled_entry(&place).await?,
                _ => call.entry_at(&place).await?,
            };
            if let Some(entry) = entry {
                return Ok(Some((place, entry)));
            }
        }
        let can_look_again = self.node.is_some() && !self.is_retry;
        if self.access.will_write() || can_look_again || self.in_create || !self.is_listed(rule) {
            return Ok(None);
        }
        call.await_entry(path).await.map(Some)
    }

    /// `None` means "wait for the commit".
    fn plan(
        &self,
        entry: &Entry,
        current: &Generation,
        rule: Option<&FileRule>,
    ) -> std::result::Result<Option<Plan>, Why> {
        let (call, access, is_listed) = (self.call, self.access, self.is_listed(rule));
        // It was the name's when the kernel looked, so a newer one need not be waited for.
        if let Some(FileNode { role: Role::Committed(id), .. }) = self.node
            && let Some(seen) = entry.generation(*id).filter(|seen| committed_bytes(seen).is_ok())
            && !access.may_write()
        {
            return Ok(Some(Plan::Read(seen.clone(), Pace::FullCount)));
        }
        let draft = call.fs.draft_of(entry).filter(|_| current.state == State::Growing);
        let may_join = access.may_write() && !is_listed;
        let is_colleague = |draft: &Draft| {
            let is_writing = |step: &str| {
                rule.is_some_and(|rule| rule.writer.as_deref() == Some(step))
                    || draft.has_task(|task| task.step.as_deref() == Some(step))
            };
            call.is_step(is_writing) || call.updates_under_lock(&draft.link)
        };
        let streams = current.shape.streamed
            && rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
        let read = |pace| Some(Plan::Read(current.clone(), pace));
        Ok(match (draft, committed_bytes(current)) {
            (Some(draft), _)
                if access.will_write()
                    || may_join && is_colleague(&draft)
                    || call.shares(&draft) =>
            {
                Some(Plan::Join(draft))
            }
            (_, Err(Why::Busy)) if access.will_write() => return Err(Why::Busy),
            (_, Err(Why::Busy)) if streams => match rule.is_some_and(|rule| rule.short_reads) {
                true => read(Pace::Short),
                false => read(Pace::FullCount),
            },
            // It may be a writer that the commit depends on. If it only reads, it waits there.
            (_, Err(Why::Busy)) if may_join || self.in_create => read(Pace::AfterCommit),
            (_, Err(Why::Busy)) => None,
            _ if access.truncates() => Some(Plan::Empty),
            (_, Ok(_)) => read(Pace::FullCount),
            (_, Err(why))
                if access.appends() || !access.may_write() || access.reads() && is_listed =>
            {
                return Err(why);
            }
            (_, Err(why)) => Some(Plan::Unreadable(why)),
        })
    }

    async fn await_commit(
        &mut self,
        place: &Place,
        growing: &Generation,
        rule: Option<&FileRule>,
    ) -> Result<()> {
        let node = &self.call.fs.node;
        if self.is_listed(rule) {
            // Opening it early makes this node the second copy, so the bytes cross only once.
            self.fetched = node.open(place.dir, growing).ok();
        }
        let settled = async { Ok(await_settled(node, place, growing.id).await) };
        let limit = rule.and_then(|rule| rule.wait_limit);
        self.call.wait_within(&place.path, Awaited::Commit, limit, settled).await.map(drop)
    }

    /// `None` if the file changed meanwhile, and a new plan is needed.
    async fn carry_out(
        &mut self,
        plan: Plan,
        place: &Place,
        link: &Arc<Link>,
        rule: Option<&FileRule>,
    ) -> Result<Option<Opened>> {
        let (call, unbound) = (self.call, FileNode::new(link.clone(), Role::Private, None));
        let following = &call.process().following;
        let follows = matches!(&plan, Plan::Read(found, _) if found.state == State::Growing
            && found.shape.declared_bytes.is_none() && !self.access.may_write());
        if follows {
            following.learn();
        }
        let is_seated = self.is_retry || follows && following.has_reserved(self.node_id);
        let node = match (self.detour_for(&plan, link), self.node) {
            (None, Some(node)) => node,
            _ if is_seated && self.is_unused() => self.node.unwrap_or(&unbound),
            _ if self.is_retry => return self.reopen().ok_or(Why::Gone.at(&place.path)).map(Some),
            (want, _) => {
                if let (Some(Want::Read), Plan::Read(generation, _)) = (want, &plan) {
                    self.fetched = self.fetch(place, generation).await?;
                }
                // Without a generation in hand, `Want::Read` would not outlast a rename.
                let want = match want.unwrap_or(Want::Read) {
                    Want::Read if self.fetched.is_none() && self.node.is_some() => Want::Follow,
                    want => want,
                };
                return Err(self.again(&place.path, want));
            }
        };
        let keep_cache = node.open_file().is_some();
        let mut seat = None;
        let (content, hold) = match plan {
            Plan::Join(draft) => match self.join(&draft).await? {
                Some(hold) => {
                    (Content::Draft(draft), Some(hold).filter(|_| self.access.will_write()))
                }
                None => return Ok(None),
            },
            Plan::Empty => {
                let _starting = call.wait(&place.path, Awaited::Room, link.starting.lock()).await?;
                let hold = match call.start(place, place, Origin::Emptied).await {
                    Err(Error { why: Why::Busy, .. }) => return self.resync(place).await,
                    started => started?,
                };
                let draft = hold.draft();
                seat = Some(node.attach(
                    &call.fs,
                    self.node_id,
                    &draft.link,
                    Content::Draft(draft.clone()),
                ));
                call.fs.inodes.rekey(self.node_id, Key::Draft(draft.id));
                (Content::Draft(hold.draft().clone()), Some(hold))
            }
            Plan::Unreadable(why) => (Content::Unreadable(why), None),
            Plan::Read(generation, pace) => {
                let Some(reading) = self.fetch(place, &generation).await? else { return Ok(None) };
                let size = generation.state.sum().map(|sum| sum.bytes);
                let reader = self.reader(reading, (generation.shape, size), pace, rule);
                return Ok(Some(self.open_reader(node, link, reader, rule)));
            }
        };
        let link = hold.as_ref().map_or(link, |hold| &hold.draft().link);
        let file = seat.unwrap_or_else(|| node.attach(&call.fs, self.node_id, link, content));
        if !Arc::ptr_eq(&file.link, link) && hold.is_some() {
            return Err(self.again(&place.path, self.access.want()));
        }
        let handle = call.new_handle(file, hold.as_ref(), self.access);
        Ok(Some(Opened { handle, direct: true, keep_cache }))
    }

    async fn resync(&self, place: &Place) -> Result<Option<Opened>> {
        let synced = self.call.fs.node.sync(weir_core::Topic::Dir(place.dir));
        self.call.wait(&place.path, Awaited::Cluster, synced).await.map(|()| None)
    }

    /// `None` once the draft's end is logged, if it is too late to join.
    async fn join(&self, draft: &Arc<Draft>) -> Result<Option<Hold>> {
        let (call, path) = (self.call, draft.link.path());
        let is_own = draft.is_written_by(call.process());
        if self.access.truncates() && !is_own && draft.is_left_over() {
            draft.fail("another task has started to write it again");
        }
        let hold = draft.hold();
        if hold.is_some() && self.access.truncates() && draft.len() > 0 {
            call.drain(draft).await?;
            match draft.writer.truncate(0).await.map_err(Why::from) {
                Ok(()) => draft.wrote(),
                Err(why) if is_own => return Err(draft.refuse(why)),
                Err(why) => return Err(why.at(&path)),
            }
        }
        if hold.is_none() {
            call.wait(&path, Awaited::Cluster, draft.catch_up()).await?;
        }
        Ok(hold)
    }

    /// Opens a generation so that it stays readable. `None` if it was replaced before that.
    pub async fn fetch(
        &mut self,
        place: &Place,
        generation: &Generation,
    ) -> Result<Option<weir_node::Reader>> {
        let call = self.call;
        let reading = call.fs.node.open(place.dir, generation);
        let reading = reading.map_err(|error| Why::from(error).at(&place.path))?;
        if generation.state == State::Growing
            && call.wait(&place.path, Awaited::Cluster, reading.held_while_growing()).await?
        {
            return Ok(Some(reading));
        }
        // The first byte alone proves nothing, since it may come from this node's cache.
        let is_in_doubt = async {
            match reading.read_vec(0, 1, false).await {
                Ok(_) => !reading.held().await,
                Err(error) => error == ReadError::Gone,
            }
        };
        if call.wait(&place.path, Awaited::Cluster, is_in_doubt).await? {
            self.resync(place).await?;
            let entry = call.entry_at(place).await?;
            if entry.as_ref().and_then(|entry| entry.generation(generation.id)) != Some(generation)
            {
                return Ok(None);
            }
        }
        Ok(Some(reading))
    }

    pub fn reader(
        &self,
        reading: weir_node::Reader,
        (shape, size): (Shape, Option<u64>),
        pace: Pace,
        rule: Option<&FileRule>,
    ) -> Reader {
        let (call, id) = (self.call, reading.id());
        if call.is_step(|_| true) {
            call.fs.tell(FileEvent::Opened { file: id, task: call.process().task.key });
            call.process().task.foresight.opened(&call.fs.node, id);
        }
        let counts = rule.is_some_and(|rule| rule.keep == Keep::UntilRead) && self.is_listed(rule);
        Reader {
            reading,
            shape,
            pace,
            wait_limit: rule.and_then(|rule| rule.wait_limit),
            sizes_asked: 0.into(),
            is_oversized: self.node.is_none_or(|node| node.role == Role::Private),
            misstated: None.into(),
            coverage: counts.then(|| call.process().task.reads.open(id, size)).flatten(),
            broke: OnceLock::new(),
            is_direct: true,
            tap: Default::default(),
        }
    }
}
