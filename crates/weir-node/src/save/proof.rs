//! The last look of a wait for `save_to`: whether the copies have the names that the mount has, and a store's
//! copy no others. Debts cannot prove that, since a crash, an upgrade or a restored backup may have lost one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags, FileType};
use rustix::io::Errno;
use tokio::task::spawn_blocking;
use weir_core::{Action, DirId, DirInfo, Entry, Errand, Kind, Name, Refusal, State, Topic};
use weir_rules::Pipeline;

use crate::Node;
use weir_archive::fence::{list, open_dir, unless};
use weir_archive::target::{descend, is_named_like_note, is_reserved};

/// How the copies at or below a path differ from the mount.
#[derive(Default)]
pub struct Differences {
    /// Whether a committed file has yet to be saved.
    pub is_behind: bool,
    /// The saved names that their store's copy lacks, or has with another size or kind.
    pub lacking: BTreeSet<Name>,
    /// The names that only a store's copy has.
    pub surplus: BTreeSet<Name>,
    /// A file in a saved folder that a later rule than the folder's keeps from being saved.
    pub unruled: Option<Name>,
    /// A folder that is older than the rule that makes it a saved store. Nothing saves it until it is converted.
    pub unconverted: Option<Name>,
    /// What would mend the rest, by the directory that it is about. One for a task's link or empty folder has
    /// [`Errand::unless_failed`].
    pub errands: Vec<(DirId, Errand)>,
}

#[derive(PartialEq)]
enum Copy {
    File { bytes: u64 },
    Link(Name),
    Folder,
}

impl Copy {
    fn of(entry: &Entry) -> Option<Self> {
        match &entry.kind {
            Kind::File(file) => Some(Self::File { bytes: file.current.state.sum()?.bytes }),
            Kind::Symlink(link) => Some(Self::Link(link.target.clone())),
            Kind::Dir(_) => Some(Self::Folder),
            Kind::Pipe => None,
        }
    }
}

/// What the mount has in a store, by whole paths.
#[derive(Default)]
struct Tree {
    dirs: HashMap<Name, (DirId, DirInfo)>,
    entries: BTreeMap<Name, Entry>,
}

impl Node {
    /// Compares all at or below `top`. A change that is under way shows as a difference too.
    pub async fn compare_copies(&self, top: &Name) -> Result<Differences, Refusal> {
        let (mut found, pipeline) = (Differences::default(), self.pipeline());
        let mut pending = Vec::from_iter(top.is_empty().then(|| (DirId::ROOT, top.clone())));
        if !top.is_empty()
            && let Ok((parent, entry)) = self.resolve(top, true).await
        {
            self.compare_name(parent, top.clone(), &entry, &mut pending, &mut found).await?;
        }
        while let Some((dir, path)) = pending.pop() {
            if let Some(save_to) = pipeline.product_saved_to(&path).filter(|_| !path.is_empty()) {
                self.compare_undeclared(save_to, dir, &path, &mut found).await?;
            } else if pipeline.saves_within(&path) || pipeline.folder_lacking(&path).is_some() {
                for (name, entry) in self.read_dir(dir).await.1 {
                    self.compare_name(dir, path.join(&name), &entry, &mut pending, &mut found)
                        .await?;
                }
            }
        }
        Ok(found)
    }

    async fn read_dir(&self, dir: DirId) -> (DirInfo, Vec<(Name, Entry)>) {
        self.sync(Topic::Dir(dir)).await;
        self.look(dir, |view| (view.info().clone(), view.entries().collect())).await
    }

    /// For a name that stands alone. A file's copy may have been moved away, and is not missed.
    async fn compare_name(
        &self,
        dir: DirId,
        path: Name,
        entry: &Entry,
        pending: &mut Vec<(DirId, Name)>,
        found: &mut Differences,
    ) -> Result<(), Refusal> {
        match (&entry.kind, self.save_to(&path)) {
            _ if is_reserved(&path) => {}
            (&Kind::Dir(top), _) if entry.store.is_some() => {
                self.compare_store(top, &path, found).await?
            }
            (Kind::Dir(_), _) if self.pipeline().store_saved_to(&path).is_some() => {
                found.unconverted = Some(path)
            }
            (&Kind::Dir(below), _) => pending.push((below, path)),
            (Kind::File(_), Some(_)) => found.is_behind |= is_unsaved(entry),
            (Kind::File(_), None) if self.pipeline().folder_lacking(&path).is_some() => {
                found.unruled = Some(path)
            }
            (Kind::Symlink(link), Some(save_to)) => {
                let (above, name) = path.split();
                let name = Name::from(name);
                let copy =
                    in_copy(&save_to, &above.into(), move |dir| copy_at(&dir, &name)).await?;
                if copy.is_some_and(|copy| copy != Some(Copy::Link(link.target.clone()))) {
                    let remake = to_remake(&path, entry, self.number_of(dir).await, None);
                    found.errands.extend(remake.map(|errand| (dir, errand)));
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn compare_store(
        &self,
        store: DirId,
        top: &Name,
        found: &mut Differences,
    ) -> Result<(), Refusal> {
        let pipeline = self.pipeline();
        let saved_version = async || {
            let whole = self.resolve(top, true).await.ok()?.1.store?;
            self.sync(Topic::Dir(store)).await;
            let head = self.look(store, |view| view.info().head().cloned()).await?;
            (whole.saved && whole.state.sum().is_some() && head.state.sum().is_some())
                .then_some(head.version)
        };
        let Some((save_to, version)) = pipeline.store_saved_to(top).zip(saved_version().await)
        else {
            return Ok(());
        };
        let (tree, path) = (self.tree(store, top).await, top.clone());
        let copies = in_copy(save_to, top, move |dir| copies_below(dir, path)).await;
        // A later version's copy may have taken its place meanwhile.
        if saved_version().await == Some(version)
            && let Some(copies) = copies?
        {
            let lacking = tree.entries.iter().filter(|(path, entry)| {
                Copy::of(entry).is_some_and(|copy| copies.get(*path) != Some(&copy))
            });
            found.lacking.extend(lacking.map(|(path, _)| path.clone()));
            found.surplus.extend(copies.into_keys().filter(|it| !tree.entries.contains_key(it)));
        }
        Ok(())
    }

    /// For a folder that an earlier release took for a store, or a folder in one.
    async fn compare_undeclared(
        &self,
        save_to: &str,
        store: DirId,
        top: &Name,
        found: &mut Differences,
    ) -> Result<(), Refusal> {
        let (mut tree, pipeline) = (self.tree(store, top).await, self.pipeline());
        for (path, entry) in &tree.entries {
            found.is_behind |= is_unsaved(entry) && pipeline.save_to(path).is_some();
            if entry.file().is_some() && pipeline.folder_lacking(path).is_some() {
                found.unruled = Some(path.clone());
            }
        }
        let names = names_of(&pipeline, save_to).await;
        let is_part = |path: &Name| pipeline.save_to(path).is_some_and(|it| names.contains(&it));
        let filled =
            BTreeSet::from_iter(tree.entries.keys().map(|path| Name::from(path.split().0)));
        tree.entries.retain(|path, entry| is_part(path) && entry.kind != Kind::Pipe);
        // Until one of its files is saved, the copy may be the earlier version. Nor is a part of it a result.
        let files = || tree.entries.values().filter_map(Entry::file).map(|file| &file.current);
        if !files().any(|file| file.saved) || files().any(|file| file.state.sum().is_none()) {
            return Ok(());
        }
        // Under `**`, its copy may hold the files of several nights.
        let rule = pipeline.saving_rule(pipeline.store_of(top).unwrap_or(top));
        if rule.is_none_or(|rule| rule.path.as_str().contains("**")) {
            return Ok(());
        }
        let path = top.clone();
        let Some(copies) = in_copy(save_to, top, move |dir| copies_below(dir, path)).await? else {
            return Ok(());
        };
        let lacking = tree.entries.iter().filter(|(path, entry)| {
            entry.file().is_some_and(|file| file.current.saved)
                && copies.get(*path) != Copy::of(entry).as_ref()
        });
        found.lacking.extend(lacking.map(|(path, _)| path.clone()));
        // A note goes when its file does, and a folder that has forgotten freed files keeps all its copies.
        let is_surplus = |path: &&Name| {
            let parent = tree.dirs.get(&Name::from(path.split().0));
            is_part(path)
                && !tree.entries.contains_key(*path)
                && !is_named_like_note(path)
                && parent.is_none_or(|(_, info)| info.forgotten.is_none())
        };
        found.surplus.extend(copies.keys().filter(is_surplus).cloned());
        found.errands.extend(tree.to_remake(&copies, &filled).into_iter().map(|it| (store, it)));
        Ok(())
    }

    async fn tree(&self, store: DirId, top: &Name) -> Tree {
        let (mut tree, mut dirs) = (Tree::default(), vec![(top.clone(), store)]);
        let visit = |crate::Walked { path, entry, .. }| {
            if let Kind::Dir(dir) = entry.kind {
                dirs.push((top.join(&path), dir));
            }
            tree.entries.insert(top.join(&path), entry);
        };
        self.walk(store, visit).await;
        for (path, dir) in dirs {
            tree.dirs.insert(path, (dir, self.look(dir, |view| view.info().clone()).await));
        }
        tree
    }
}

impl Tree {
    /// For the links and empty folders that the copy lacks.
    fn to_remake(&self, copies: &BTreeMap<Name, Copy>, filled: &BTreeSet<Name>) -> Vec<Errand> {
        let errand = |(path, entry): (&Name, &Entry)| {
            let (copy, info) = match &entry.kind {
                Kind::Symlink(link) => {
                    (Copy::Link(link.target.clone()), &self.dirs[&Name::from(path.split().0)].1)
                }
                Kind::Dir(_) if !filled.contains(path) => (Copy::Folder, &self.dirs[path].1),
                _ => return None,
            };
            to_remake(path, entry, info.next_number(), info.maker)
                .filter(|_| copies.get(path) != Some(&copy))
        };
        self.entries.iter().filter_map(errand).collect()
    }
}

/// The names that the rules have for the folder `save_to`.
async fn names_of<'p>(pipeline: &'p Pipeline, save_to: &str) -> Vec<&'p str> {
    let (real, mut names) = (tokio::fs::canonicalize(save_to).await.ok(), Vec::new());
    for name in pipeline.targets() {
        if name == save_to || real.is_some() && tokio::fs::canonicalize(name).await.ok() == real {
            names.push(name);
        }
    }
    names
}

fn is_unsaved(entry: &Entry) -> bool {
    entry.file().is_some_and(|file| {
        matches!(file.current.state, State::Committed(_)) && !file.current.saved
    })
}

fn to_remake(
    path: &Name,
    entry: &Entry,
    number: u64,
    folders_maker: Option<weir_core::Attempt>,
) -> Option<Errand> {
    let (action, maker, at) = match &entry.kind {
        Kind::Symlink(link) => {
            (Action::MakeLink { target: link.target.clone() }, link.maker, Some(entry.version))
        }
        Kind::Dir(_) => (Action::MakeFolder, folders_maker, None),
        Kind::File(_) | Kind::Pipe => return None,
    };
    let errand = Errand::new(path.clone(), number, action);
    Some(Errand { at, unless_failed: maker, only_with: Some(path.clone()), ..errand })
}

/// Runs `look` on the copy of a folder, if there is one.
async fn in_copy<T: Send + 'static>(
    save_to: &str,
    folder: &Name,
    look: impl FnOnce(OwnedFd) -> io::Result<T> + Send + 'static,
) -> Result<Option<T>, Refusal> {
    let (top, path) = (save_to.to_owned(), folder.clone());
    let looked =
        spawn_blocking(move || descend(File::open(top)?.into(), &path)?.map(look).transpose());
    match looked.await.unwrap_or_else(|panic| Err(panic.into())) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        looked => looked.map_err(|cause| {
            Refusal::Invalid(format!("cannot read the copy of {folder}: {cause}"))
        }),
    }
}

fn copy_at(dir: &OwnedFd, name: &[u8]) -> io::Result<Option<Copy>> {
    let Some(found) = unless(Errno::NOENT, fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW))?
    else {
        return Ok(None);
    };
    Ok(Some(match FileType::from_raw_mode(found.st_mode) {
        FileType::Directory => Copy::Folder,
        FileType::Symlink => Copy::Link(fs::readlinkat(dir, name, [])?.as_bytes().into()),
        _ => Copy::File { bytes: found.st_size as u64 },
    }))
}

fn copies_below(dir: OwnedFd, path: Name) -> io::Result<BTreeMap<Name, Copy>> {
    let mut copies = BTreeMap::new();
    for name in list(&dir)? {
        let (name, path) = (name.as_bytes(), path.join(name.as_bytes()));
        let Some(copy) = copy_at(&dir, name)? else { continue };
        if copy == Copy::Folder {
            copies.extend(copies_below(open_dir(&dir, name)?, path.clone())?);
        }
        copies.insert(path, copy);
    }
    Ok(copies)
}
