//! A round's copies of stores. Each is put together in the work folder, and takes the old copy's place by a rename.

use std::collections::BTreeMap;
use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use weir_core::{Kind, Name, OwedFile, OwedStore, StoreOp, StorePage};

use super::Round;
use super::copies::LEAST_COMMISSIONED_BYTES;
use crate::save::drafts::DRAFTS_AT_ONCE;
use weir_archive::stores::Part;

/// How many stores a round copies, and how many of those at once.
const MOST_STORES: usize = 64;
const STORES_AT_ONCE: usize = 8;

impl Round<'_> {
    /// `before` were owed before the shards were asked for those that are owed `now`. So any store that had their paths
    /// earlier is among these, and is not saved over them later.
    pub(super) async fn copy_stores(&mut self, before: &[OwedStore], now: Vec<OwedStore>) {
        let mut by_path = BTreeMap::<Name, Vec<OwedStore>>::new();
        now.into_iter().for_each(|it| by_path.entry(it.path.clone()).or_default().push(it));
        by_path.values_mut().for_each(|all| all.sort_by_key(|it| (it.is_in_place, it.version)));
        let due =
            by_path.into_values().filter(|all| all.last().is_some_and(|it| before.contains(it)));
        let mut due = Vec::from_iter(due);
        // Those that go on failing keep no other from its turn.
        due.sort_by_key(|all| self.saver.failed_stores.get(&all[0].path).copied());
        let copies = due.into_iter().take(MOST_STORES).map(|all| self.copy_in_turn(all));
        let copies = Vec::from_iter(copies);
        let copies: Vec<_> = stream::iter(copies).buffer_unordered(STORES_AT_ONCE).collect().await;
        for (store, copied) in copies {
            match copied {
                Ok(is_saved) => {
                    self.saver.failed_stores.remove(&store.path);
                    self.stores.extend(is_saved.then_some(store));
                }
                Err(cause) => {
                    self.problem.get_or_insert_with(|| self.saver.problem(&store.path, &cause));
                    *self.saver.failed_stores.entry(store.path).or_default() += 1;
                }
            }
        }
    }

    /// Copies `all` that were at one path in their order, so that each sets the one before it aside. False if the
    /// last has been overtaken meanwhile.
    async fn copy_in_turn(&self, mut all: Vec<OwedStore>) -> (OwedStore, io::Result<bool>) {
        let store = all.pop().expect("each path has a store");
        let copied = async {
            for earlier in all {
                self.copy_store(&earlier).await?;
                let target = self.target.clone();
                self.saver.node.on_target(&self.saver.save_to, move || target.sync()).await?;
                // Before the next takes its place, or another round would copy it over that one.
                self.saver.tell_saved(earlier).await?;
            }
            self.copy_store(&store).await
        };
        let copied = copied.await;
        (store, copied)
    }

    /// False if its shard no longer has that version.
    async fn copy_store(&self, store: &OwedStore) -> io::Result<bool> {
        let (node, OwedStore { top, version, .. }) = (&self.saver.node, store);
        let pages = node.list_version(*top, *version).await.map_err(io::Error::other)?;
        let Some(pages) = pages else { return Ok(false) };
        let parts = self.draft_parts(store, pages).await;
        let is_kept = node.has_version(*top, *version).await.map_err(io::Error::other)?;
        let Some(parts) = is_kept.then_some(parts).transpose()? else { return Ok(false) };
        let (target, store) = (self.target.clone(), store.clone());
        let install = move || target.install_store(&store, parts).map(|()| true);
        self.saver.node.on_target(&self.saver.save_to, install).await
    }

    /// Gives the names of the copy by their paths from its top, parents first.
    async fn draft_parts(
        &self,
        store: &OwedStore,
        pages: Vec<StorePage>,
    ) -> io::Result<Vec<(Name, Part)>> {
        let names = pages.into_iter().flat_map(|StorePage { dir, folder, entries }| {
            entries.into_iter().map(move |(name, entry)| (dir, folder.join(&name), entry))
        });
        let drafts = names.map(|(dir, below, entry)| async move {
            let generation = match entry.kind {
                Kind::Dir(_) => return Ok(Some((below, Part::Folder))),
                Kind::Symlink(link) => return Ok(Some((below, Part::Link(link.target)))),
                Kind::Pipe => return Ok(None),
                Kind::File(file) => file.current,
            };
            let is_large =
                generation.state.sum().is_some_and(|it| it.bytes >= LEAST_COMMISSIONED_BYTES);
            let holder = generation.holders.first().filter(|_| is_large).map(|it| it.node());
            let (path, (number, left_at, is_overtaken)) =
                (store.path.join(&below), Default::default());
            let (inode, version, meta) = (entry.inode, entry.version, entry.meta);
            let file = OwedFile {
                path,
                number,
                left_at,
                is_overtaken,
                dir,
                inode,
                version,
                meta,
                generation,
            };
            let own = self.saver.node.spec().id;
            let (draft, _) = match self.draft(&file, holder.unwrap_or(own)).await {
                Err(_) if holder.is_some_and(|it| it != own) => self.draft(&file, own).await?,
                drafted => drafted?,
            };
            Ok::<_, io::Error>(Some((below, Part::File(draft))))
        });
        let drafts = stream::iter(Vec::from_iter(drafts)).buffered(DRAFTS_AT_ONCE);
        Ok(drafts.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}

impl super::Saver {
    pub(super) async fn tell_saved(&self, store: OwedStore) -> io::Result<()> {
        let (OwedStore { top, version, path, .. }, save_to) = (store, self.save_to.clone());
        let saved = self.node.tell_store(top, StoreOp::Saved { top, version, path, save_to });
        saved.await.map(drop).map_err(io::Error::other)
    }
}
