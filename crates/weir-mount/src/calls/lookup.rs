//! LOOKUP: which node id a caller gets for a name. It never waits for a writer.

use std::sync::Arc;
use std::time::Duration;

use weir_core::{DirId, Entry, Generation, Kind, Name, State};
use weir_process::syscall::{self, Syscall};

use super::attributes::Attributes;
use crate::awaiting::{Walk, walk};
use crate::calls::Call;
use crate::error::{Error, Result};
use crate::place::Place;
use crate::state::ids::{Dir, Inode, Key, OnStat, Placeholder, ROOT, Role, SecondWalk, Want};
use crate::state::link::NamedFile;
use crate::state::sizes::UNKNOWN_SIZE;
use crate::state::waits::Awaited;

const MAX_NAME_BYTES: usize = 255;

pub(crate) struct Found {
    pub node_id: u64,
    pub attributes: Attributes,
    /// How long the kernel may remember the name.
    pub life: Duration,
}

impl Call {
    pub async fn lookup(&self, parent: u64, name: Name) -> Result<Found> {
        self.look_up(parent, name).await.inspect_err(|_| {
            // The `open` that was to create a file has ended here.
            self.process().second_walks.lock().retain(|(tid, second_walk)| {
                *tid != self.tid || !matches!(second_walk.want, Want::Create { .. })
            });
        })
    }

    async fn look_up(&self, parent_id: u64, name: Name) -> Result<Found> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Error::plain(libc::ENAMETOOLONG));
        }
        let parent = self.reached(parent_id).await?;
        let (dir, parent_inode) = match &*parent {
            Inode::Dir(dir) => (Ok(dir.id), dir.inode()),
            Inode::Placeholder(placeholder) => {
                (self.existing_dir(&placeholder.path).await?.ok_or(&placeholder.path), 1)
            }
            _ => return Err(Error::plain(libc::ENOTDIR)),
        };
        let path = match dir {
            Ok(dir) => match self.place_below(&parent, dir, name).await? {
                (place, Some(entry)) => {
                    let own_id = self.id_for_follower(&place, &entry).await;
                    let is_usual = parent_id == ROOT
                        || self.fs.inodes.id_of(&Key::Entry(parent_inode)) == Some(parent_id);
                    let below = (!is_usual).then_some(parent_id);
                    let found = || self.found_below(below, place, &entry, parent_inode);
                    return Ok(own_id.unwrap_or_else(found));
                }
                (place, None) => place.path,
            },
            Err(missing) => missing.join(&name),
        };
        let mut is_second_walk = false;
        let placeholder = match (self.take_second_walk(), dir) {
            (None, _) => self.placeholder(path).await,
            // It is kept for the OPEN, since the kernel may ask more than once before that.
            (Some(second_walk @ SecondWalk { want: Want::Create { mode }, .. }), Ok(dir))
                if second_walk.path == path =>
            {
                drop(self.second_walk(second_walk));
                Some(Placeholder { path, is_dir: false, stat: OnStat::Creating { dir, mode } })
            }
            (Some(second_walk), _) => {
                let placeholder = match second_walk.want {
                    Want::Create { .. } => None,
                    Want::Write | Want::Rewrite
                        if syscall::current(self.tid).await == Syscall::Unknown =>
                    {
                        None
                    }
                    _ => self.placeholder(path.clone()).await,
                };
                is_second_walk = second_walk.leads_to(&path);
                // The file may have had another name by its first OPEN.
                let is_beside = second_walk.path.split().0 == path.split().0;
                // The kernel's one retry is used up, and the name may be back by its next question.
                drop(match second_walk.want {
                    Want::Read | Want::Follow
                        if is_second_walk && (placeholder.is_some() || is_beside) =>
                    {
                        self.second_walk(SecondWalk { path, want: Want::Follow, fetched: None })
                    }
                    Want::Write | Want::Rewrite if is_beside => {
                        self.second_walk(SecondWalk { path, ..second_walk })
                    }
                    _ => self.second_walk_anywhere(Want::Read),
                });
                placeholder
            }
        };
        let placeholder = placeholder.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let mut attributes = Attributes::of_placeholder(&placeholder);
        // It is to become the id of the file that comes.
        let following = &self.process().following;
        let is_early = following.is_habit() && placeholder.stat == OnStat::Missing;
        let is_own_id = (is_second_walk || is_early) && !placeholder.is_dir;
        if is_own_id {
            attributes.size = UNKNOWN_SIZE;
        }
        let is_shared = !is_own_id && !matches!(placeholder.stat, OnStat::Creating { .. });
        let key = Key::Below(parent_id, Key::Placeholder(placeholder.clone()).into());
        let key = is_shared.then_some(key);
        let node_id = self.fs.inodes.look_up(key, || Inode::Placeholder(placeholder));
        if is_own_id {
            following.reserve(node_id);
        }
        Ok(Found { node_id, attributes, life: Duration::ZERO })
    }

    /// A name's place in a directory, and what is there.
    pub async fn place_in(&self, dir: DirId, name: Name) -> Result<(Place, Option<Entry>)> {
        let seen = self.look(dir, &name, |view| {
            view.info().exists.then(|| (view.info().path.join(&name), view.get(&name)))
        });
        // A directory that another node has removed may have been made again.
        let (path, entry) = seen.await?.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let entry = match self.is_absent_dir(entry.as_ref(), &path).await? {
            true => None,
            false => self.process().task.identity.sees(entry),
        };
        Ok((Place { dir, name, path }, entry))
    }

    /// As [`Call::place_in`], for a directory that may disagree with the path that led to it.
    async fn place_below(
        &self,
        parent: &Inode,
        dir: DirId,
        name: Name,
    ) -> Result<(Place, Option<Entry>)> {
        let seen = self.place_in(dir, name.clone()).await;
        let Some(link) = parent.link() else { return seen };
        let is_at_odds = match &seen {
            Ok((place, _)) => *place.path.split().0 != *link.path(),
            Err(error) => error.errno() == libc::ENOENT,
        };
        if is_at_odds && self.mend_dir(link).await? { self.place_in(dir, name).await } else { seen }
    }

    /// Finishes a rename or `rmdir` of a directory, if one was cut short.
    pub async fn mend_dir(&self, link: &NamedFile) -> Result<bool> {
        let Place { dir, name, path } = link.place();
        let mended = self.wait(&path, Awaited::Cluster, self.fs.node.mend_dir(dir, &name)).await?;
        Ok(mended.unwrap_or(false))
    }

    async fn existing_dir(&self, path: &Name) -> Result<Option<DirId>> {
        match self.wait(path, Awaited::Cluster, walk(&self.fs.node, path, false)).await?? {
            Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => Ok(Some(dir)),
            _ => Ok(None),
        }
    }

    /// Counts a lookup of an entry.
    pub fn found(&self, place: Place, entry: &Entry, parent_inode: u64) -> Found {
        self.found_below(None, place, entry, parent_inode)
    }

    /// `below` is the parent's node id, unless that is the one which its path usually leads to.
    fn found_below(
        &self,
        below: Option<u64>,
        place: Place,
        entry: &Entry,
        parent_inode: u64,
    ) -> Found {
        let want = {
            let mut second_walks = self.process().second_walks.lock();
            let mut mine = second_walks
                .iter_mut()
                .find(|(tid, second_walk)| *tid == self.tid && second_walk.leads_to(&place.path));
            if let Some((_, second_walk)) = mine.as_mut().filter(|_| entry.file().is_some()) {
                second_walk.path = place.path.clone();
            }
            let current = entry.file().map(|file| file.current.id);
            mine.map(|(_, second_walk)| match (second_walk.want, &second_walk.fetched) {
                (Want::Read, fetched)
                    if fetched.as_ref().map(|reading| reading.id()) != current =>
                {
                    Want::Follow
                }
                (Want::Create { .. }, _) => Want::Rewrite,
                (want, _) => want,
            })
        };
        let link = self.fs.inodes.link(place, entry);
        let mut attributes = Attributes::of(entry);
        let key = Key::Entry(entry.inode);
        let shared = Some(below.map_or(key.clone(), |parent| Key::Below(parent, key.into())));
        let mut life = Duration::ZERO;
        let node_id = match &entry.kind {
            &Kind::Dir(id) => {
                let private = want == Some(Want::List);
                if !private {
                    life = self.fs.inodes.shortcuts.life(id, &link);
                }
                let dir =
                    Dir { id, link: Some(link), parent_inode, private, crowd: Default::default() };
                self.fs.inodes.look_up(shared.filter(|_| !private), || Inode::Dir(dir))
            }
            Kind::Symlink(_) | Kind::Pipe => {
                self.fs.inodes.look_up(shared, || Inode::Special(link))
            }
            Kind::File(file) => self.file_id(link, &file.current, want, &mut attributes.size),
        };
        Found { node_id, attributes, life }
    }

    /// Also sets the size that the kernel will go by until it asks again.
    fn file_id(
        &self,
        link: Arc<NamedFile>,
        current: &Generation,
        want: Option<Want>,
        size: &mut u64,
    ) -> u64 {
        let id = current.id;
        let draft = self.fs.drafts.get(&id).map(|draft| draft.clone());
        let is_writing = matches!(want, Some(Want::Write | Want::Rewrite));
        let (role, key) = match (draft, &current.state, want) {
            (Some(draft), ..) if is_writing || self.sees_size(&draft) => {
                *size = draft.size_for_kernel();
                (Role::Private, (want != Some(Want::Rewrite)).then_some(Key::Draft(id)))
            }
            (_, _, Some(Want::Rewrite)) => (Role::Private, None),
            (_, State::Growing, Some(Want::Write)) => {
                *size = UNKNOWN_SIZE;
                (Role::Private, None)
            }
            (_, _, Some(Want::Write)) => (Role::Private, Some(self.writers_key(&link, id))),
            (_, State::Committed(_), None | Some(Want::Read)) => {
                (Role::Committed(id), Some(Key::Committed(id)))
            }
            (_, _, Some(Want::Read | Want::Follow)) => {
                // The generation that gets opened may be a later one than this.
                *size = UNKNOWN_SIZE;
                (Role::Private, None)
            }
            _ => {
                // `statx` may be told not to ask, and then shows this.
                if current.state.sum().is_none() && current.shape.declared_bytes.is_none() {
                    *size = UNKNOWN_SIZE;
                }
                (Role::Growing(id), Some(Key::Growing(id)))
            }
        };
        let final_size = current.state.sum().map(|sum| sum.bytes).or(current.shape.declared_bytes);
        let final_size = final_size.filter(|_| role != Role::Private);
        self.fs.inodes.look_up(key, || Inode::file(link, role, final_size))
    }
}
