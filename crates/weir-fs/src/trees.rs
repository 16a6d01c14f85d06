//! A directory with all that is below it: walking it, and removing it.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use weir_core::{DirId, Entry, Kind, Name, Outcome, Refusal, Request, ShardOp, Topic};

use crate::{Fs, Host};

/// How many directories are read or cleared at a time.
const AT_ONCE: usize = 16;

/// A name that a walk has found.
#[derive(Clone, Debug)]
pub struct Walked {
    pub dir: DirId,
    /// From the top of the walk.
    pub path: Name,
    pub entry: Entry,
}

struct Subdir {
    parent: DirId,
    name: Name,
    dir: DirId,
}

impl<H: Host> Fs<H> {
    /// Shows `visit` the names of each directory from `top` down, a parent before its children. It sees
    /// everything that was logged before the call.
    pub async fn walk(&self, top: DirId, mut visit: impl FnMut(Walked)) {
        let mut level = vec![(top, Name::default())];
        while !level.is_empty() {
            let read = |(dir, path): (DirId, Name)| async move {
                self.sync(Topic::Dir(dir)).await;
                (dir, path, self.look(dir, |view| view.entries().collect::<Vec<_>>()).await)
            };
            let mut listings = stream::iter(std::mem::take(&mut level)).map(read).buffered(AT_ONCE);
            while let Some((dir, above, entries)) = listings.next().await {
                for (name, entry) in entries {
                    let path = above.join(&name);
                    if let Kind::Dir(child) = entry.kind {
                        level.push((child, path.clone()));
                    }
                    visit(Walked { dir, path, entry });
                }
            }
        }
    }

    pub async fn dir_at(&self, path: &Name, sync: bool) -> Option<DirId> {
        match self.resolve(path, sync).await.ok()?.1.kind {
            Kind::Dir(dir) => Some(dir),
            _ => None,
        }
    }

    /// Whether a directory has forgotten the names of freed files.
    pub async fn has_forgotten(&self, dir: DirId) -> bool {
        self.look(dir, |view| view.info().forgotten.is_some()).await
    }

    /// The topmost folder below `top` that `is_it`, if `top` were at `path`. It goes only where it `may_be` one.
    pub async fn find_folder(
        &self,
        (top, path): (DirId, &Name),
        may_be: impl Fn(&Name) -> bool,
        is_it: impl Fn(&Name) -> bool,
    ) -> Option<Name> {
        let mut level = vec![(top, path.clone())];
        while !level.is_empty() {
            let read = |(dir, path): (DirId, Name)| async move {
                self.sync(Topic::Dir(dir)).await;
                let folder = |(name, entry): (Name, Entry)| match entry.kind {
                    Kind::Dir(child) => Some((child, path.join(&name))),
                    _ => None,
                };
                self.look(dir, |view| Vec::from_iter(view.entries().filter_map(folder))).await
            };
            level.retain(|(_, path)| may_be(path));
            level = stream::iter(level).map(read).buffered(AT_ONCE).concat().await;
            if let Some((_, found)) = level.iter().find(|(_, path)| is_it(path)) {
                return Some(found.clone());
            }
        }
        None
    }

    /// Removes all that is below `dir`, and counts the names. What is not saved yet still is.
    pub async fn clear(&self, dir: DirId) -> Result<u64, Refusal> {
        self.finish_moves().await?;
        // Each level has directories of which those in the next must go first.
        let (mut levels, mut total) = (Vec::<Vec<Subdir>>::new(), 0);
        loop {
            let Some(level) = levels.last_mut() else {
                let (count, subdirs) = self.clear_files(dir).await?;
                total += count;
                if subdirs.is_empty() {
                    self.sync(Topic::Dir(dir)).await;
                    return Ok(total);
                }
                levels.push(subdirs);
                continue;
            };
            let some = level.split_off(level.len().saturating_sub(AT_ONCE));
            let outcomes = try_join_all(some.iter().map(|it| self.remove_if_leaf(it))).await?;
            let mut below = Vec::new();
            for (subdir, (count, subdirs)) in some.into_iter().zip(outcomes) {
                total += count;
                level.extend((!subdirs.is_empty()).then_some(subdir));
                below.extend(subdirs);
            }
            levels.push(below);
            while levels.pop_if(|level| level.is_empty()).is_some() {}
        }
    }

    /// As [`Self::clear_files`]. With no subdirectories, it is removed too.
    async fn remove_if_leaf(&self, subdir: &Subdir) -> Result<(u64, Vec<Subdir>), Refusal> {
        let (count, subdirs) = self.clear_files(subdir.dir).await?;
        if subdirs.is_empty() {
            let ([found], _pins) = self.pin_dirs([(subdir.parent, &subdir.name)]).await;
            if found == Ok(subdir.dir) {
                self.remove_dir(subdir.parent, subdir.name.clone(), subdir.dir).await?;
            }
        }
        Ok((count + u64::from(subdirs.is_empty()), subdirs))
    }

    /// Removes and counts all of a directory's names but its subdirectories, and gives some of those.
    async fn clear_files(&self, dir: DirId) -> Result<(u64, Vec<Subdir>), Refusal> {
        let mut total = 0;
        loop {
            match self.call(Request::Shard(dir.shard(), ShardOp::Clear { dir })).await {
                Ok(Outcome::Cleared { count, subdirs: None }) => total += count,
                Ok(Outcome::Cleared { count, subdirs: Some(subdirs) }) => {
                    let subdir = |(name, child)| Subdir { parent: dir, name, dir: child };
                    return Ok((total + count, subdirs.into_iter().map(subdir).collect()));
                }
                Ok(_) | Err(Refusal::NotFound) => return Ok((total, Vec::new())),
                Err(refusal) => return Err(refusal),
            }
        }
    }
}
