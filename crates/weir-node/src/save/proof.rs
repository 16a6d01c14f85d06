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
use weir_rules::{FileRule, Pattern, Pipeline};

use super::doubts::changed_at;
use crate::Node;
use weir_archive::fence::{list, open_dir, unless};
use weir_archive::target::{descend, is_named_like_note, is_reserved};

/// How the copies at or below a path differ from the mount.
#[derive(Default)]
pub struct Differences {
    /// Whether a committed file has yet to be saved.
    pub is_behind: bool,
    /// The saved files that their store's copy lacks, or has with another size.
    pub lacking: BTreeSet<Name>,
    /// The names that only a store's copy has, and that the catalog may have lost. See [`crate::Doubt::WentBack`].
    pub surplus: BTreeSet<Name>,
    /// A file in a saved folder that a later rule than the folder's keeps from being saved.
    pub unruled: Option<Name>,
    /// The names that only a store's copy has, and that the rules from [`strays`] keep there.
    pub stray: BTreeSet<Name>,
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
        let breakers = pipeline.store_breakers();
        while let Some((dir, path)) = pending.pop() {
            if let Some(save_to) = pipeline.product_saved_to(&path).filter(|_| !path.is_empty()) {
                let strays = strays(&pipeline, &breakers, save_to, &path).await;
                self.compare_store(save_to, dir, &path, &strays, &mut found).await?;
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

    /// For a store, or a folder in one.
    async fn compare_store(
        &self,
        save_to: &str,
        store: DirId,
        top: &Name,
        strays: &[Pattern],
        found: &mut Differences,
    ) -> Result<(), Refusal> {
        let (mut tree, pipeline) = (self.tree(store, top).await, self.pipeline());
        found.is_behind |= tree
            .entries
            .iter()
            .any(|(path, entry)| is_unsaved(entry) && pipeline.save_to(path).is_some());
        let is_part = |path: &Name| {
            pipeline.store_of(path).is_some() && pipeline.save_to(path) == Some(save_to)
        };
        let is_stray = |path: &Name| {
            strays.iter().any(|stray| {
                pipeline.saving_rule(path).is_some_and(|rule| rule.path.as_str() == stray.as_str())
            })
        };
        let filled =
            BTreeSet::from_iter(tree.entries.keys().map(|path| Name::from(path.split().0)));
        let is_left_out = |(path, entry): &(&Name, &Entry)| {
            entry.file().is_some() && pipeline.folder_lacking(path).is_some()
        };
        if let Some((path, _)) = tree.entries.iter().find(is_left_out) {
            found.unruled = Some(path.clone());
        }
        tree.entries
            .retain(|path, entry| (is_part(path) || is_stray(path)) && entry.kind != Kind::Pipe);
        // Until one of its files is saved, the copy may be the earlier version. Nor is a part of it a result.
        let files = || tree.entries.values().filter_map(Entry::file).map(|file| &file.current);
        if !files().any(|file| file.saved) || files().any(|file| file.state.sum().is_none()) {
            return Ok(());
        }
        if !pipeline.is_declared_store(top) {
            return Ok(());
        }
        let path = top.clone();
        let Some(copies) = in_copy(save_to, top, move |dir| copies_below(dir, path)).await? else {
            return Ok(());
        };
        let lacking = tree.entries.iter().filter(|(path, entry)| {
            let saved = entry.file().filter(|file| file.current.saved);
            let sum = saved.and_then(|file| file.current.state.sum());
            sum.is_some_and(|sum| copies.get(*path) != Some(&Copy::File { bytes: sum.bytes }))
        });
        let lacking = Vec::from_iter(lacking.map(|(path, _)| path.clone()));
        if !lacking.is_empty() {
            // The copy is another version, and is left whole.
            found.lacking.extend(lacking);
            return Ok(());
        }
        let extra = tree.to_set_aside(top, &copies);
        found.stray.extend(extra.iter().map(|it| it.path.clone()).filter(is_stray));
        let errands = extra.into_iter().filter(|it| is_part(&it.path));
        let errands = Vec::from_iter(errands.chain(tree.to_remake(&copies, &filled)));
        let leaving =
            errands.iter().map(|it| it.path.clone()).filter(|path| copies.contains_key(path));
        let surplus = self.older_than_catalog(save_to, leaving.collect()).await?;
        if surplus.is_empty() {
            found.errands.extend(errands.into_iter().map(|errand| (store, errand)));
        }
        found.surplus.extend(surplus);
        Ok(())
    }

    /// Those of the copies at `paths` that were made before the catalog could last have lost commits.
    async fn older_than_catalog(
        &self,
        save_to: &str,
        mut paths: Vec<Name>,
    ) -> Result<Vec<Name>, Refusal> {
        let Some(any) = paths.first() else { return Ok(paths) };
        let mut since_ns = i64::MIN;
        for shard in self.shards() {
            since_ns = since_ns.max(self.doubtful(shard, any).await?.1);
        }
        let look = move |top: OwnedFd| {
            paths.retain(|path| {
                let found = fs::statat(&top, &path[..], AtFlags::SYMLINK_NOFOLLOW);
                !found.is_ok_and(|found| changed_at(&found) > since_ns)
            });
            Ok(paths)
        };
        Ok(in_copy(save_to, &Name::default(), look).await?.unwrap_or_default())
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
    /// Children come before their folders. A directory that has forgotten freed files keeps all its copies.
    fn to_set_aside(&self, top: &Name, copies: &BTreeMap<Name, Copy>) -> Vec<Errand> {
        // A note goes when its file does.
        let extra =
            copies.keys().filter(|it| !self.entries.contains_key(*it) && !is_named_like_note(it));
        let errand = |path: &Name| {
            let parent = self.dirs.get(&Name::from(path.split().0)).map(|(_, info)| info);
            let action = match copies[path] {
                Copy::Folder => Action::WithdrawFolder,
                _ if parent.is_some_and(|info| info.forgotten.is_some()) => return None,
                _ => Action::SetAside,
            };
            let errand = Errand::new(path.clone(), parent.map_or(0, DirInfo::next_number), action);
            Some(Errand { only_with: Some(top.clone()), ..errand })
        };
        extra.rev().filter_map(errand).collect()
    }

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

/// The rules whose files land in the copy of the store `top`, though the saver does not take them for parts of it:
/// `breakers`, and those that have another name for its `save_to`.
async fn strays(
    pipeline: &Pipeline,
    breakers: &[&FileRule],
    save_to: &str,
    top: &Name,
) -> Vec<Pattern> {
    let mut strays = Vec::new();
    for rule in pipeline.files.iter().filter(|rule| rule.path.can_match_below(top)) {
        let is_stray = match rule.save_to.as_deref() {
            Some(own) if own == save_to => breakers.iter().any(|it| std::ptr::eq(*it, rule)),
            Some(own) if !rule.separate => {
                let real = tokio::fs::canonicalize(own).await.ok();
                real.is_some() && real == tokio::fs::canonicalize(save_to).await.ok()
            }
            _ => false,
        };
        strays.extend(is_stray.then(|| rule.path.clone()));
    }
    strays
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
