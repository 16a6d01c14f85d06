//! Readying an ordinary folder to become a store, whose whole tree must be in its parent's shard.
//!
//! A folder cannot change its shard, but a file can be renamed to another with no copy of its bytes. So the tree is made
//! again in a draft beside the folder, which then takes its name. Each file always has a name in one of the two, and a
//! second try goes on with the first one's draft.

use std::collections::HashMap;

use futures_util::{StreamExt, stream};
use weir_core::{DirId, Entry, Kind, Meta, Name, Refusal, Rename, State, digest};

use crate::awaiting::Place;
use crate::{Fs, Host, Walked};

const RENAMES_AT_ONCE: usize = 64;

impl<H: Host> Fs<H> {
    /// Gives the folder that then has the name, and all that was in `top`.
    pub(super) async fn bring_to_one_shard(
        &self,
        place: &Place,
        top: DirId,
        meta: Meta,
    ) -> Result<DirId, Refusal> {
        let (mut folders, mut others) = (Vec::new(), Vec::new());
        self.walk(top, |found| match found.entry.kind {
            Kind::Dir(dir) => folders.push((dir, found)),
            _ => others.push(found),
        })
        .await;
        let dirs = || folders.iter().map(|(dir, _)| *dir).chain([top]);
        self.check_remembered(top).await?;
        others.iter().try_for_each(check_whole)?;
        let draft =
            Name::from(format!(".weir-store-{:016x}", digest(0, [&place.name[..]])).as_str());
        if dirs().all(|dir| dir.shard() == place.dir.shard())
            && self.folder_in(place.dir, &draft).await.is_none()
        {
            return Ok(top);
        }

        let mut twins = HashMap::from([(top, self.make_beside(place.dir, &draft, meta).await?)]);
        for (dir, Walked { dir: parent, path, entry }) in &folders {
            let twin = self.make_beside(twins[parent], &path.split().1.into(), entry.meta).await?;
            twins.insert(*dir, twin);
        }
        let renames = others.iter().map(|Walked { dir, path, .. }| {
            let name = Name::from(path.split().1);
            Rename { no_replace: true, ..Rename::new((*dir, name.clone()), (twins[dir], name)) }
        });
        let renames = stream::iter(Vec::from_iter(renames)).map(|rename| self.rename(rename));
        // None is left under way for a second try to race with.
        let moved: Vec<_> = renames.buffer_unordered(RENAMES_AT_ONCE).collect().await;
        moved.into_iter().try_for_each(|it| it.map(drop))?;
        for (_, Walked { dir, path, .. }) in folders.iter().rev() {
            self.rmdir(*dir, path.split().1.into()).await?;
        }
        self.rename(Rename::new((place.dir, draft), (place.dir, place.name.clone()))).await?;
        Ok(twins[&top])
    }

    /// Refuses a tree that is to be a store, if the catalog has forgotten the names of freed files in it.
    pub async fn check_remembered(&self, top: DirId) -> Result<(), Refusal> {
        let mut dirs = vec![top];
        self.walk(top, |found| {
            if let Kind::Dir(dir) = found.entry.kind {
                dirs.push(dir);
            }
        })
        .await;
        for dir in dirs {
            if self.has_forgotten(dir).await {
                return Err(Refusal::Invalid("files in it have been freed".into()));
            }
        }
        Ok(())
    }

    async fn folder_in(&self, parent: DirId, name: &Name) -> Option<DirId> {
        self.dir_at(&self.path_of(parent, name).await, true).await
    }

    /// Makes a folder in its parent's shard, unless an earlier try has.
    async fn make_beside(&self, parent: DirId, name: &Name, meta: Meta) -> Result<DirId, Refusal> {
        let id = self.new_stand_in(parent).await;
        let id = DirId { maker: id.home, serial: id.serial };
        match self.mkdir_as(Some(id), (parent, name.clone()), meta, None, false).await {
            Err(Refusal::Exists) => self.folder_in(parent, name).await.ok_or(Refusal::NotDir),
            made => made.map(|_| id),
        }
    }
}

/// Nothing is moved for a store that could not commit.
fn check_whole(Walked { path, entry, .. }: &Walked) -> Result<(), Refusal> {
    let flaw = match Entry::member(entry).map(|file| &file.state) {
        Some(State::Growing) => "is still being written",
        Some(State::Failed(_)) => "has failed",
        Some(State::Freed(_)) => "has been freed",
        Some(State::Committed(_)) | None => return Ok(()),
    };
    Err(Refusal::Invalid(format!("{path} in it {flaw}")))
}
