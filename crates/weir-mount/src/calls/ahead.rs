//! Writers that go ahead of the log.
//!
//! Where a rule names a task's step as `writer` and has readers, who wait for the file anyway, the
//! task need not wait for the catalog to create the file, or to make or first use its directory. Each
//! such call is first tried in the ordinary way. Only if the catalog has not answered within
//! [`GRACE`] is the call answered from what this node knows. The rest goes on behind it, and if the
//! log then refuses, the task fails.
//!
//! | Call | Answered ahead with |
//! |---|---|
//! | LOOKUP of a directory on the way | the entry in this node's view, or the directory that it is making |
//! | LOOKUP for the `mkdir` or the `O_CREAT` itself | `ENOENT`, if the view lacks the name |
//! | MKDIR | a placeholder, which becomes the directory's node id |
//! | CREATE | a file that grows before the log knows of it |
//! | `stat` and `access` of those | what was last seen |

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::poll_immediate;
use weir_core::{Author, Create, DirId, Entry, Kind, Name, Over, Topic};
use weir_node::Writer;
use weir_process::syscall::{self, Syscall};
use weir_rules::FileRule;
use weir_tasks::Start;

use super::{Access, Attributes, Call, Found};
use crate::awaiting::{Walk, walk};
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::handles::Content;
use crate::state::ids::{Dir, Inode, Key, OnStat, Placeholder};
use crate::state::unlogged::Pending;
use crate::state::waits::Awaited;
use crate::state::write::Hold;
use crate::state::{Fs, new_meta};

/// A healthy catalog answers well within this, and then its answer is the one that programs get.
const GRACE: Duration = Duration::from_millis(10);
/// For the view of a directory, when the caller would not empty a file that is already there. To go
/// ahead without it would fail a task that only meant to append.
const LONG_GRACE: Duration = Duration::from_millis(200);

impl Call {
    pub async fn lookup_ahead(&self, parent: u64, name: Name) -> Result<Found> {
        let path = self.path_below(parent, &name);
        if let Some(found) = path.as_ref().and_then(|path| self.find_kept_back(path)) {
            return Ok(found);
        }
        let ordinary = async {
            if let Some(path) = &path {
                self.await_logged(path).await?;
            }
            self.lookup(parent, name.clone()).await
        };
        // In a second walk the ordinary way keeps track of the kernel's one retry, and must finish.
        let is_first_walk = || self.process().second_walks.lock().iter().all(|it| it.0 != self.tid);
        match path.as_ref().filter(|path| self.leads_ahead(path) || self.writes_ahead(path)) {
            Some(path) if is_first_walk() => {
                self.or_ahead(ordinary, self.guess_entry(parent, path)).await
            }
            _ => ordinary.await,
        }
    }

    pub async fn getattr_ahead(&self, node_id: u64, seeks: bool) -> Result<Attributes> {
        let last_seen = async { self.last_seen(node_id).map(Ok) };
        match self.last_seen(node_id) {
            Some(_) => self.or_ahead(self.getattr(node_id, seeks), last_seen).await,
            None => self.getattr(node_id, seeks).await,
        }
    }

    pub async fn access_ahead(&self, node_id: u64, wanted: u16) -> Result<()> {
        match self.dir_path(node_id).filter(|path| self.leads_ahead(path)) {
            Some(_) => self.or_ahead(self.access(node_id, wanted), async { Some(Ok(())) }).await,
            None => self.access(node_id, wanted).await,
        }
    }

    pub async fn mkdir_ahead(&self, parent: u64, name: Name, mode: u16) -> Result<Found> {
        let path = self.path_below(parent, &name);
        let path = path.filter(|path| self.leads_ahead(path) && self.fs.unlogged.has_room());
        let Some(path) = path else { return self.mkdir(parent, name, mode).await };
        self.admit(&path).await?;
        let (call, parent_id, at) = (self.detached(), self.dir_id(parent), path.clone());
        let mut made = Box::pin(async move {
            let dir = call.fs.logged_dir(parent_id, &at).await?;
            let (place, _) = call.place_in(dir, name).await?;
            call.make_dir(&place, mode).await.map(|entry| (place, entry))
        });
        if let Some(made) = self.in_time(made.as_mut()).await {
            return made.map(|(place, entry)| self.found(place, &entry, self.inode_number(parent)));
        }
        let (fs, task) = (self.fs.clone(), self.process().task.clone());
        let (pending, found) = (fs.unlogged.add(&path, true, task.key), fs.unlogged_dir(&path));
        let parent_inode = self.inode_number(parent);
        self.fs.eager.start(async move {
            let made = match made.await {
                Err(error) if error.errno() == libc::EEXIST => fs.existing_dir(&path).await,
                made => made,
            };
            match made {
                Ok((place, entry)) => fs.replace_placeholder(&path, place, &entry, parent_inode),
                Err(error) => {
                    task.fail(&format!("made {path}, and the log refused that ({error})"))
                }
            }
            fs.unlogged.remove(&pending);
        });
        Ok(found)
    }

    /// Starts a new file. `None` if the caller must wait for the log.
    pub async fn start_ahead(
        &self,
        parent: u64,
        name: &Name,
        mode: u16,
        access: Access,
    ) -> Result<Option<Hold>> {
        let (node, task) = (&self.fs.node, &self.process().task);
        let may = access.may_go_ahead() && self.fs.unlogged.has_room();
        let path = self.path_below(parent, name).filter(|path| may && self.writes_ahead(path));
        let Some(path) = path else { return Ok(None) };
        self.admit(&path).await?;
        self.check_growing(&path)?;
        let parent_id = self.dir_id(parent);
        let (dir, is_blind) = match self.in_time(pin!(self.new_place(parent, name.clone()))).await {
            Some(Ok(place)) if place.path != path => return Ok(None),
            Some(place) => (place?.dir, false),
            None => (parent_id.unwrap_or_else(|| node.likely_dir(path.split().0)), true),
        };
        if node.try_look(dir, |view| view.get(name).is_some()) == Some(true) {
            return Ok(None);
        }
        let (terms, place) =
            (self.terms(&path), Place { dir, name: name.clone(), path: path.clone() });
        let writer = node.begin(dir, terms.shape, task.rank).await;
        // It has not been told that the name is free, and would have emptied what is there.
        let over = if is_blind && access.truncates() { Over::Anything } else { Over::Nothing };
        let create = self.create_ahead(&writer, &place, mode, over);
        let expected = create.entry();
        let (fs, by, at) = (self.fs.clone(), writer.clone(), path.clone());
        let mut logged = Box::pin(async move {
            let dir = fs.logged_dir(if is_blind { parent_id } else { Some(dir) }, &at).await;
            let create = dir.map(|dir| Create { dir, ..create }).inspect_err(|_| by.discard())?;
            let place = Place { dir: create.dir, name: create.name.clone(), path: at };
            let entry = by.log_create(create).await;
            entry.map_err(|refusal| Why::from(refusal).at(&place.path)).map(|entry| (place, entry))
        });
        // The kernel lets one CREATE at a time into a directory, so there a wait holds up the rest.
        let is_rush = self.is_crowded(parent, access) | self.fs.unlogged.is_in_series();
        if !is_rush && let Some(logged) = self.in_time(logged.as_mut()).await {
            let (place, entry) = logged?;
            return Ok(Some(self.follow(writer, place, &entry, terms, Start::Empty)));
        }
        let hold = self.follow(writer, place, &expected, terms, Start::Empty);
        self.go_ahead(&hold, self.fs.unlogged.add(&path, false, task.key), logged);
        Ok(Some(hold))
    }

    pub(super) fn create_ahead(
        &self,
        writer: &Writer,
        place: &Place,
        mode: u16,
        over: Over,
    ) -> Create {
        Create {
            dir: place.dir,
            name: place.name.clone(),
            generation: writer.id(),
            shape: writer.shape(),
            meta: new_meta(mode),
            over,
            moved_from: None,
            author: self.process().task.identity.attempt.map(Author::Task),
            inode: Some(writer.id().inode()),
        }
    }

    /// Lets a file grow while `logged` runs.
    pub(super) fn go_ahead(
        &self,
        hold: &Hold,
        pending: Arc<Pending>,
        logged: impl Future<Output = Result<(Place, Entry)>> + Send + 'static,
    ) {
        let (fs, task, draft) =
            (self.fs.clone(), self.process().task.clone(), hold.draft().clone());
        *draft.unlogged.lock() = Some(pending.clone());
        self.fs.eager.start(async move {
            match logged.await {
                Ok((place, entry)) => {
                    draft.link.moved(Place { path: draft.link.path(), ..place });
                    draft.link.saw(&entry);
                }
                Err(error) => task.fail(&format!(
                    "created {}, and the log refused that ({error})",
                    pending.path()
                )),
            }
            *draft.unlogged.lock() = None;
            fs.unlogged.remove(&pending);
        });
    }

    /// Waits until the log has `path`, if this node has gone ahead with it.
    pub async fn await_logged(&self, path: &Name) -> Result<()> {
        match self.fs.unlogged.get(path) {
            Some(pending) => self.wait(path, Awaited::Cluster, pending.ended()).await,
            None => Ok(()),
        }
    }

    /// Runs a call that must come after all that its task has made.
    pub async fn in_order<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        if !self.fs.unlogged.is_empty() {
            let own = self.fs.unlogged.logged_for(self.process().task.key);
            self.wait(&Name::default(), Awaited::Cluster, own).await?;
        }
        call.await
    }

    /// `None` if the catalog is late, or has been just now.
    async fn in_time<T>(&self, mut future: Pin<&mut impl Future<Output = T>>) -> Option<T> {
        let unlogged = &self.fs.unlogged;
        let ready = poll_immediate(&mut future).await;
        if ready.is_some() || unlogged.is_hurried() {
            return ready;
        }
        tokio::time::timeout(GRACE, future).await.inspect_err(|_| unlogged.note_late()).ok()
    }

    /// If `ordinary` is late and there is a `guess`, that is the answer.
    async fn or_ahead<T>(
        &self,
        ordinary: impl Future<Output = Result<T>>,
        guess: impl Future<Output = Option<Result<T>>>,
    ) -> Result<T> {
        let mut ordinary = pin!(ordinary);
        if let Some(answer) = self.in_time(ordinary.as_mut()).await {
            return answer;
        }
        // A node that may have been retired knows nothing.
        let guess = if self.fs.node.is_serving() { Box::pin(guess).await } else { None };
        match guess {
            Some(answer) => answer,
            None => ordinary.await,
        }
    }

    async fn guess_entry(&self, parent: u64, path: &Name) -> Option<Result<Found>> {
        if let Some(pending) = self.fs.unlogged.get(path) {
            return pending.is_dir.then(|| Ok(self.fs.unlogged_dir(path)));
        }
        let (dir, name) = (self.dir_id(parent), path.split().1);
        let seen = dir.and_then(|dir| Some((dir, self.fs.node.try_look(dir, |it| it.get(name))??)));
        match seen {
            Some((dir, entry @ Entry { kind: Kind::Dir(_), .. })) => {
                let place = Place { dir, name: name.into(), path: path.clone() };
                Some(Ok(self.found(place, &entry, self.inode_number(parent))))
            }
            Some(_) => None,
            None => {
                let flags = self.will_make(path).await?;
                if let Some(dir) = dir.filter(|_| flags & libc::O_TRUNC == 0) {
                    let is_there = self.fs.node.look(dir, |view| view.get(name).is_some());
                    if tokio::time::timeout(LONG_GRACE, is_there).await == Ok(true) {
                        return None;
                    }
                }
                Some(Err(Error::plain(libc::ENOENT)))
            }
        }
    }

    /// The flags of the very call that makes `path`, if the caller is in it. Any other call would
    /// believe `ENOENT`. A `mkdir` counts as `O_TRUNC`, since it does no harm if the name is there.
    async fn will_make(&self, path: &Name) -> Option<i32> {
        let (flags, path_address) = match syscall::current(self.tid).await {
            Syscall::Mkdir { path_address } if self.leads_ahead(path) => {
                (libc::O_TRUNC, path_address)
            }
            Syscall::Open { flags, path_address }
                if flags & (libc::O_CREAT | libc::O_EXCL) == libc::O_CREAT
                    && self.writes_ahead(path) =>
            {
                (flags, path_address)
            }
            _ => return None,
        };
        let passed = syscall::path(self.tid, path_address).await?;
        let mut names = passed.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let name = path.split().1;
        (names.next() == Some(name) && names.all(|earlier| earlier != name)).then_some(flags)
    }

    /// The attributes of a directory that leads to the caller's files, or of such a file while the
    /// caller writes it.
    fn last_seen(&self, node_id: u64) -> Option<Attributes> {
        match &*self.fs.inodes.get(node_id).ok()? {
            Inode::Dir(dir) if self.leads_ahead(&dir.path()) => Some(match &dir.link {
                Some(link) => Attributes::of(&link.last_entry()),
                None => Attributes::of_root(&self.fs),
            }),
            Inode::Placeholder(dir) if self.fs.unlogged.get(&dir.path).is_some() => {
                self.leads_ahead(&dir.path).then(|| Attributes::of_placeholder(dir))
            }
            Inode::File(node) => match node.open_file()?.content() {
                Content::Draft(draft)
                    if draft.has_author(self.process())
                        && self.writes_ahead(&draft.link.path()) =>
                {
                    Some(Attributes::of(&draft.link.last_entry()).of_draft(&draft))
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// A retry never goes ahead: what it is to see depends on what its earlier attempts left.
    fn is_first_attempt_of(&self, is_listed: impl FnOnce(&str) -> bool) -> bool {
        !self.process().task.identity.is_retry && self.is_step(is_listed)
    }

    fn writes_ahead(&self, path: &Name) -> bool {
        self.is_first_attempt_of(|step| {
            self.fs.node.pipeline().file_rule(path).is_some_and(|rule| lets_ahead(rule, step))
        })
    }

    /// Whether `dir` is on the way to such a file.
    fn leads_ahead(&self, dir: &Name) -> bool {
        self.is_first_attempt_of(|step| {
            let pipeline = self.fs.node.pipeline();
            pipeline.files.iter().any(|it| lets_ahead(it, step) && it.path.can_match_below(dir))
        })
    }

    fn dir_id(&self, node_id: u64) -> Option<DirId> {
        if let Inode::Dir(dir) = &*self.fs.inodes.get(node_id).ok()? { Some(dir.id) } else { None }
    }

    /// Of a directory, or of one that this node is making.
    pub(super) fn dir_path(&self, node_id: u64) -> Option<Name> {
        match &*self.fs.inodes.get(node_id).ok()? {
            Inode::Dir(dir) => Some(dir.path()),
            Inode::Placeholder(dir) => self.fs.unlogged.get(&dir.path).map(|_| dir.path.clone()),
            _ => None,
        }
    }

    fn path_below(&self, parent: u64, name: &Name) -> Option<Name> {
        let path = self.dir_path(parent)?.join(name);
        if let Some(dir) = self.dir_id(parent).filter(|_| self.leads_ahead(&path)) {
            self.fs.unlogged.keep_view(&self.fs.node, dir);
        }
        Some(path)
    }
}

impl Access {
    /// Only the log can promise that a name is new.
    pub(super) fn may_go_ahead(self) -> bool {
        self.0 & libc::O_EXCL == 0 && self.may_write()
    }
}

fn lets_ahead(rule: &FileRule, step: &str) -> bool {
    rule.writer.as_deref() == Some(step) && !rule.readers.is_empty()
}

fn placeholder(path: &Name) -> Placeholder {
    Placeholder { path: path.clone(), is_dir: true, stat: OnStat::Exists }
}

impl Fs {
    /// Counts a lookup of a directory that the log does not have yet.
    fn unlogged_dir(&self, path: &Name) -> Found {
        let (key, dir) = (Key::Placeholder(placeholder(path)), placeholder(path));
        let attributes = Attributes::of_placeholder(&dir);
        let node_id = self.inodes.look_up(Some(key), || Inode::Placeholder(dir));
        Found { node_id, attributes, life: Duration::ZERO }
    }

    /// The directory takes over its placeholder's node id, since programs may be standing in it.
    fn replace_placeholder(&self, path: &Name, place: Place, entry: &Entry, parent_inode: u64) {
        let node_id = self.inodes.id_of(&Key::Placeholder(placeholder(path)));
        if let (Some(node_id), &Kind::Dir(id)) = (node_id, &entry.kind) {
            let (link, crowd) = (Some(self.inodes.link(place, entry)), Default::default());
            let dir = Dir { id, link, parent_inode, private: false, crowd };
            self.inodes.replace(node_id, Inode::Dir(dir));
            // The kernel may already have what is in it below another id.
            if self.inodes.id_of(&Key::Entry(entry.inode)).is_none() {
                self.inodes.rekey(node_id, Key::Entry(entry.inode));
            }
        }
    }

    /// The directory that is to hold `path`: `known`, or the one that this node is making.
    async fn logged_dir(&self, known: Option<DirId>, path: &Name) -> Result<DirId> {
        if let Some(dir) = known {
            return Ok(dir);
        }
        let parent = Name::from(path.split().0);
        if let Some(pending) = self.unlogged.get(&parent) {
            pending.ended().await;
        }
        match self.existing_dir(&parent).await?.1.kind {
            Kind::Dir(dir) => Ok(dir),
            _ => Err(Why::Plain(libc::ENOTDIR).at(&parent)),
        }
    }

    async fn existing_dir(&self, path: &Name) -> Result<(Place, Entry)> {
        loop {
            match walk(&self.node, path, false).await? {
                Walk::Found(place, entry @ Entry { kind: Kind::Dir(_), .. }) => {
                    return Ok((place, entry));
                }
                Walk::Found(..) => return Err(Why::Plain(libc::EEXIST).at(path)),
                Walk::Missing(place) => {
                    self.node.sync(Topic::Dir(place.dir)).await;
                    if self.node.look(place.dir, |view| view.get(&place.name).is_none()).await {
                        return Err(Why::Plain(libc::ENOENT).at(path));
                    }
                }
            }
        }
    }
}
