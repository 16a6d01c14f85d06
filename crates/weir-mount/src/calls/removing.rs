//! `unlink` and `rmdir`.
//!
//! `rm -r` tells nobody that a file is gone until it has removed the file's directory too. So its
//! unlinks return at once, many share a round trip, and its `rmdir` waits for them. One that was refused
//! leaves the directory not empty, which `rm` reports.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{DirId, Entry, Kind, Name, Request, ShardOp};

use crate::calls::Call;
use crate::error::{Result, Why};
use crate::place::Place;
use crate::state::Fs;
use crate::state::waits::Awaited;

impl Call {
    /// Comes before a listing, which must not show what the caller has unlinked.
    pub(super) async fn will_list(&self, dir: DirId, path: &Name) -> Result<()> {
        let removals = &self.process().removals;
        if removals.is_emptying(dir) {
            self.logged(path, removals.all_logged()).await?;
        } else if self.is_remover().await {
            removals.begin_emptying(dir);
        }
        Ok(())
    }

    pub async fn rmdir(&self, parent: u64, name: Name) -> Result<()> {
        let place = self.new_place(parent, name).await?;
        let (entry, removals) = (self.entry_at(&place).await?, &self.process().removals);
        if let Some(Entry { kind: Kind::Dir(dir), .. }) = entry {
            removals.end_emptying(dir);
        }
        self.logged(&place.path, removals.all_logged()).await?;
        self.roll_back(&place).await?;
        let removed = self.fs.node.rmdir(place.dir, place.name.clone());
        let removed = self.logged(&place.path, removed).await?;
        removed.map_err(|refusal| Why::from(refusal).at(&place.path))?;
        self.deleted(&place, entry).await
    }

    pub async fn unlink(&self, parent: u64, name: Name) -> Result<()> {
        let (place, process) = (self.new_place(parent, name.clone()).await?, self.process());
        // Readers that have it open are owed the commit of a file that was closed before this.
        let (entry, hold) = self.held_entry(&place, false).await?;
        let is_own = entry.as_ref().is_some_and(|entry| process.task.identity.made.has(entry));
        let unlink = match is_own {
            true => ShardOp::Retract { dir: place.dir, name },
            false => ShardOp::Unlink { dir: place.dir, name },
        };
        let has_sequel = |entry: &Entry| {
            entry.generations().any(|generation| !generation.twins.is_empty())
                || is_own && self.fs.node.save_to(&place.path).is_some()
        };
        match entry {
            Some(entry) if process.removals.is_emptying(place.dir) && !has_sequel(&entry) => {
                let turn =
                    self.wait(&place.path, Awaited::Cluster, process.removals.place()).await?;
                let fs = self.fs.clone();
                self.fs.runtime.spawn(async move {
                    match fs.node.call(Request::Shard(place.dir.shard(), unlink)).await {
                        Ok(_) => fs.unlinked(&place, &entry),
                        Err(refusal) => tracing::info!("cannot remove {}: {refusal}", place.path),
                    }
                    drop((hold, turn));
                });
                Ok(())
            }
            entry => {
                self.change(&place, unlink).await?;
                self.deleted(&place, entry).await
            }
        }
    }

    async fn deleted(&self, place: &Place, entry: Option<Entry>) -> Result<()> {
        let Some(entry) = entry else { return Ok(()) };
        self.removed(place, &entry).await;
        self.unmade(place, &entry).await
    }

    /// Follows the loss of a name, by a removal or a rename over it.
    pub(super) async fn removed(&self, place: &Place, entry: &Entry) {
        self.fs.unlinked(place, entry);
        self.untwin(place, entry).await;
    }
}

impl Fs {
    /// What is open of it lives on as scratch space, until it is closed.
    fn unlinked(&self, place: &Place, entry: &Entry) {
        self.inodes.link(place.clone(), entry).unlinked.store(true, Relaxed);
        if let Some(draft) = self.draft_of(entry) {
            draft.delete();
        }
    }
}
