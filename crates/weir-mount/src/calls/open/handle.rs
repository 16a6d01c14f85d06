//! Step 4: making the handle.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use weir_core::{Generation, Name, Shape, State};
use weir_fs::open::{Access, Pace};
use weir_node::ReadError;
use weir_node::awaiting::Place;
use weir_process::syscall::{self, Syscall};
use weir_rules::{FileCommit, FileRule, Keep};

use crate::calls::call::Call;
use crate::calls::caller::{inputs, sharing};
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::open::plan::Plan;
use crate::calls::read::diagnostic;
use crate::calls::read::short;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::growing::file::{GrowingFile, Hold};
use crate::growing::night_record::FileEvent;
use crate::handles::handle::{Content, Handle, OpenFile, Reader};
use crate::ids::inode::{FileNode, Key, Role};
use crate::processes::second_walk::Want;
use crate::waits::waiters::Awaited;

/// A committed file that is opened more often than this on one node is worth its page cache.
const OPENS_BEFORE_CACHING: u64 = 2;
/// A smaller one is read through the page cache before a ring has repaid the asking.
const RING_BYTES: u64 = 1 << 20;

impl Opening<'_> {
    /// `None` if the file changed meanwhile, and a new plan is needed.
    pub async fn carry_out(
        &mut self,
        plan: Plan,
        place: &Place,
        named: &Arc<NamedFile>,
        rule: Option<&FileRule>,
    ) -> Result<Option<Opened>> {
        let (call, unbound) = (self.call, FileNode::new(named.clone(), Role::Private, None));
        let following = &call.process().following;
        let follows = matches!(&plan, Plan::Read(found, _) if found.state == State::Growing
            && found.shape.declared_bytes.is_none() && !self.access.may_write());
        if follows {
            following.learn();
        }
        let has_own_id = self.is_second_walk || follows && following.has_reserved(self.fuse_ino);
        let node = match (self.other_id_for(&plan, named), self.node) {
            (None, Some(node)) => node,
            _ if has_own_id && self.is_unused() => self.node.unwrap_or(&unbound),
            _ if self.is_second_walk => {
                return self.reopen().ok_or(Why::Gone.at(&place.path)).map(Some);
            }
            (want, _) => {
                if let (Some(Want::Read), Plan::Read(generation, _)) = (want, &plan) {
                    self.fetched = self.fetch(place, generation).await?;
                }
                // Only the kernel knows if this one may create the name, so its next look must be true.
                if matches!(plan, Plan::Empty)
                    && syscall::current(call.tid).await == Syscall::Unknown
                {
                    self.resync(place).await?;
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
        let (mut attached, mut remains) = (None, None);
        let (content, hold) = match plan {
            Plan::Join(growing) => match self.join(&growing).await? {
                Some(hold) => {
                    (Content::Growing(growing), Some(hold).filter(|_| self.access.will_write()))
                }
                None => return Ok(None),
            },
            Plan::Empty => {
                let _starting =
                    call.wait(&place.path, Awaited::Room, named.starting.lock()).await?;
                let empty = |creates| {
                    new_generation::start(call, place, place, Origin::Emptied { creates })
                };
                let mut started = empty(false).await;
                if matches!(started, Err(Error { why: Why::Plain(libc::ENOENT), .. })) {
                    // The kernel leaves `O_CREAT` out of an OPEN.
                    let creates = match syscall::current(call.tid).await {
                        Syscall::Open { flags, .. } => flags & libc::O_CREAT != 0,
                        Syscall::Unknown => self.in_create,
                        _ => true,
                    };
                    if creates {
                        started = Box::pin(empty(true)).await;
                    }
                }
                let hold = match started {
                    Err(Error { why: Why::Busy, .. }) => return self.resync(place).await,
                    started => started?,
                };
                let growing = hold.growing();
                attached = Some(node.attach(
                    &call.fs,
                    self.fuse_ino,
                    &growing.named,
                    Content::Growing(growing.clone()),
                ));
                call.fs.inodes.rekey(self.fuse_ino, Key::Writers(growing.id));
                (Content::Growing(hold.growing().clone()), Some(hold))
            }
            Plan::Unreadable(why) => {
                if let Some(file) = named.last_entry().file().filter(|_| !self.access.may_write()) {
                    remains = Box::pin(diagnostic::find(call, &place.path, &file.current)).await?;
                }
                (Content::Unreadable(why), None)
            }
            Plan::Read(generation, pace) => {
                if let Some(mistaken) = inputs::mistaken_place(call, place, &generation) {
                    Box::pin(inputs::check_in_place(call, &mistaken, generation.id)).await?;
                }
                let Some(reading) = self.fetch(place, &generation).await? else { return Ok(None) };
                let size = generation.state.sum().map(|sum| sum.bytes);
                let reader = self.reader(reading, (generation.shape, size), pace, rule);
                let awaits_exit = rule.is_some_and(|rule| rule.commit == FileCommit::Exit);
                let is_followed =
                    follows || generation.state == State::Growing && self.is_listed(rule);
                let followed_at =
                    (is_followed && awaits_exit).then(|| inputs::as_reached(call, place));
                let reader = Reader { followed_at, ..reader };
                return Ok(Some(self.open_reader(node, named, reader, rule)));
            }
        };
        let named = hold.as_ref().map_or(named, |hold| &hold.growing().named);
        let file = attached.unwrap_or_else(|| node.attach(&call.fs, self.fuse_ino, named, content));
        if !Arc::ptr_eq(&file.named, named) && hold.is_some() {
            return Err(self.again(&place.path, Want::of(self.access)));
        }
        remains.map(|remains| file.remains.set(remains.into()));
        let handle = new_handle(call, file, hold.as_ref(), self.access);
        Ok(Some(Opened { handle, direct: true, keep_cache, flushes: true }))
    }

    pub async fn resync(&self, place: &Place) -> Result<Option<Opened>> {
        let synced = self.call.fs.node.sync(weir_core::Topic::Dir(place.dir));
        self.call.wait(&place.path, Awaited::Cluster, synced).await.map(|()| None)
    }

    /// `None` once the growing file's end is logged, if it is too late to join.
    pub async fn join(&self, growing: &Arc<GrowingFile>) -> Result<Option<Hold>> {
        let (call, path) = (self.call, growing.named.path());
        let is_own = growing.is_written_by(call.process());
        if self.access.truncates() && !is_own && growing.is_left_over() {
            growing.fail("another task has started to write it again");
        }
        let hold = growing.hold();
        if hold.is_some() && self.access.truncates() && growing.len() > 0 {
            call.drain(growing).await?;
            growing.note_cut(&call.process().task);
            match growing.truncate(0).await.map_err(Why::from) {
                Ok(()) => {}
                Err(why) if is_own => return Err(growing.refuse(why)),
                Err(why) => return Err(why.at(&path)),
            }
        }
        if hold.is_some() && self.access.truncates() {
            growing.wrote();
            growing.restarted();
        }
        if hold.is_none() {
            call.wait(&path, Awaited::Cluster, growing.catch_up()).await?;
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
        // No holder keeps a file of the overflow for this handle, and a cache may be dropped.
        let is_kept = generation.rare.stowed.is_none()
            || call
                .wait(&place.path, Awaited::Cluster, Box::pin(reading.keep_in_overflow(generation)))
                .await?;
        // Its holders are still told of the handle, in case these bytes are dropped.
        if is_kept && generation.state.sum().is_some_and(|sum| reading.cached_bytes() == sum.bytes)
        {
            return Ok(Some(reading));
        }
        // The first byte alone proves nothing, since it may come from this node's cache.
        let is_in_doubt = async {
            match reading.read_vec(0, 1, false).await {
                Ok(_) => !(is_kept && reading.held().await),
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
            call.fs.events.tell(FileEvent::Opened { file: id, task: call.process().task.key });
            if let (Some(gatherer), Some(node)) = (call.process().task.gatherer(), self.node) {
                let place = node.named.place();
                gatherer.opened((place.dir, &place.path), id);
                let is_listed = |_: &_| {
                    self.is_listed(rule)
                        || rule.is_none()
                            && self.is_listed(call.fs.node.pipeline().input_rule(&place.path))
                };
                let timing = call.process().task.timing().filter(is_listed);
                timing.inspect(|it| it.opened(place, Some(&node.named.last_entry())));
            }
        }
        let counts = rule.is_some_and(|rule| rule.keep == Keep::UntilRead) && self.is_listed(rule);
        let coverage = counts.then(|| call.process().task.reads.open(id, size)).flatten();
        if let Some(node) = self.node.filter(|_| counts) {
            call.process().task.reads.note_path(id, node.named.path());
        }
        let coverage = coverage.map_or_else(OnceLock::new, OnceLock::from);
        Reader { coverage, ..self.unnoted_reader(reading, (shape, size), pace, rule) }
    }

    /// As [`Self::reader`], but the task is not taken to have opened the file.
    pub fn unnoted_reader(
        &self,
        reading: weir_node::Reader,
        (shape, size): (Shape, Option<u64>),
        pace: Pace,
        rule: Option<&FileRule>,
    ) -> Reader {
        let (call, id) = (self.call, reading.id());
        Reader {
            timing: call.process().task.timing().cloned(),
            reading,
            shape,
            pace,
            wait_limit: rule.and_then(|rule| rule.wait_limit),
            sizes_asked: 0.into(),
            is_oversized: self.node.is_none_or(|node| node.role == Role::Private),
            misstated: None.into(),
            coverage: OnceLock::new(),
            broke: OnceLock::new(),
            is_direct: true,
            suits_a_ring: true,
            requests: 0.into(),
            followed_at: None,
            guards: short::guards(call, id, size),
            ring_slot: Default::default(),
        }
    }

    /// The kernel has come back for the generation that the first attempt chose.
    pub fn open_fetched(&self, path: &Name) -> Option<Opened> {
        let (node, reading) = (self.node?, self.fetched.clone()?);
        let size = node.final_size.filter(|_| node.role == Role::Committed(reading.id()))?;
        let entry = node.named.last_entry();
        let is_mistaken = |it| inputs::mistaken_place(self.call, &node.named.place(), it).is_some();
        if entry.generation(reading.id()).is_some_and(is_mistaken) {
            return None;
        }
        let pipeline = self.call.fs.node.pipeline();
        let reader = self.reader(
            reading,
            (Shape::default(), Some(size)),
            Pace::FullCount,
            pipeline.file_rule(path),
        );
        let open = || self.open_reader(node, &node.named, reader, pipeline.file_rule(path));
        (!self.access.may_write()).then(open)
    }

    pub fn open_reader(
        &self,
        node: &FileNode,
        named: &Arc<NamedFile>,
        reader: Reader,
        rule: Option<&FileRule>,
    ) -> Opened {
        if rule.is_some_and(|rule| rule.keep != Keep::UntilDeleted) {
            *self.call.process().task.last_input.lock() = Some(named.place());
        }
        // Reads from the page cache would not count towards `until-read`.
        let keep_cache = node.role != Role::Private && reader.coverage.get().is_none();
        let is_cold = node.opens.fetch_add(1, Relaxed) < OPENS_BEFORE_CACHING;
        let direct = match self.call.fs.maps_direct_files.load(Relaxed) {
            true => {
                !keep_cache
                    || matches!(node.role, Role::Growing(_))
                    || is_cold && node.small_size().is_none() && self.reads_in_bulk(rule)
            }
            // This kernel maps only files that pass through its page cache.
            false => self.access.may_write() || !matches!(reader.try_size(), Some(Ok(_))),
        };
        let direct = direct || reader.guards.told_bytes.is_some();
        // The page cache is faster only for a file that is in it already, or that is small.
        let suits_a_ring =
            direct || (is_cold || !keep_cache) && node.final_size >= Some(RING_BYTES);
        let reader = Reader { is_direct: direct, suits_a_ring, ..reader };
        let file =
            node.attach(&self.call.fs, self.fuse_ino, named, Content::Reader(Arc::new(reader)));
        // Such a handle has no ring, and a failed read has failed its task.
        let task = &self.call.process().task;
        let flushes =
            suits_a_ring || task.step.is_none() || self.call.fs.policy(task).handles_errors;
        let handle = new_handle(self.call, file, None, self.access);
        Opened { handle, direct, keep_cache, flushes }
    }

    /// A step usually reads its input once, and in large calls that is faster past the page cache.
    pub fn reads_in_bulk(&self, rule: Option<&FileRule>) -> bool {
        self.is_listed(rule) && self.call.process().task.totals.reads_in_bulk()
    }
}

pub(crate) fn new_handle(
    call: &Call,
    file: Arc<OpenFile>,
    writes: Option<&Hold>,
    access: Access,
) -> u64 {
    let opener = call.process().clone();
    let write_handle = writes.map_or_else(OnceLock::new, |hold| hold.write_handle(&opener).into());
    let handle = Arc::new(Handle {
        write_handle,
        may_read: access.reads(),
        appends: access.appends().into(),
        ..Handle::new(&call.fs.sharing, file, opener, access.may_write())
    });
    sharing::note_handle(call, &handle);
    if handle.may_write {
        handle.opener.task.missing.opened(|| handle.file.named.path());
    }
    if let Some(hold) = writes.filter(|_| access.truncates()) {
        handle.file.kernel_end.resized(0, true);
        handle.note_change(hold.growing());
    }
    call.fs
        .reading_handles
        .fetch_add((!handle.may_write).into(), std::sync::atomic::Ordering::Relaxed);
    call.fs.handles.insert(handle)
}
