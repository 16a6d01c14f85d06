//! Making the folders one tree again, in which each goes by the path that leads to it.
//!
//! A folder's name is in its parent's shard and its path in its own, so a loss can undo either alone.
//! The shards do not answer at one moment, so a name is changed only for what is seen twice.

use std::collections::{BTreeMap, BTreeSet};

use super::{Catalog, index};
use crate::shard::moves::finish_move;
use crate::shard::recovered::spare_name;
use crate::{Answer, DirId, Name, Outcome, Query, Refusal, Request};
use weir_proto::shard_types::{Folder, Named, TrailOp, Trails};

/// One look at all folders.
struct Tree {
    folders: BTreeMap<DirId, Folder>,
    /// Those that have a name, even one that is leaving its shard.
    named: BTreeSet<DirId>,
    /// Each one's name, unless that is leaving.
    names: BTreeMap<DirId, Named>,
}

impl Tree {
    /// `dir` and those above it, each once.
    fn upwards(&self, dir: DirId) -> impl Iterator<Item = DirId> {
        let mut met = BTreeSet::new();
        std::iter::successors(Some(dir), |it| Some(self.names.get(it)?.dir))
            .take_while(move |&it| met.insert(it))
    }

    /// The names of each set of folders that are inside each other.
    fn rings(&self) -> BTreeSet<BTreeSet<&Named>> {
        let in_rings =
            self.names.iter().filter(|(id, name)| self.upwards(name.dir).any(|it| it == **id));
        in_rings.map(|(&id, _)| self.upwards(id).map(|it| &self.names[&it]).collect()).collect()
    }

    /// Those that hold something, and have no name.
    fn orphans(&self) -> BTreeSet<Folder> {
        let all = self.folders.values();
        all.filter(|it| !it.is_empty && !self.named.contains(&it.id)).cloned().collect()
    }

    /// Those that have only a name, with the path that it gives.
    fn forgotten(&self) -> BTreeSet<(DirId, Name)> {
        let named = self.names.iter().filter(|(id, _)| !self.folders.contains_key(id));
        named
            .filter_map(|(&id, it)| Some((id, self.folders.get(&it.dir)?.path.join(&it.name))))
            .collect()
    }

    /// The names of those that go by another path than their parent's and that name.
    fn misplaced(&self) -> impl Iterator<Item = &Named> {
        self.names.iter().filter_map(|(id, name)| {
            let path = self.folders.get(&name.dir)?.path.join(&name.name);
            (self.folders.get(id)?.path != path).then_some(name)
        })
    }
}

impl<F: Future<Output = Answer>, C: Fn(Request) -> F> Catalog<C> {
    /// Says whether the tree was whole, but for paths, which are right now.
    pub(super) async fn mend_folders(&self, states: &[Trails]) -> Result<bool, Refusal> {
        let (before, mut tree) = (self.tree().await?, self.tree().await?);
        let (forgotten, mut has_revived) = (&before.forgotten() & &tree.forgotten(), false);
        for (dir, path) in forgotten {
            match self.tell(dir.shard(), TrailOp::Revive { dir, path }).await {
                Err(Refusal::NotFound) => {}
                answer => has_revived |= answer.map(|_| true)?,
            }
        }
        // The next run can name their subfolders in them.
        if has_revived {
            return Ok(false);
        }
        let rings = &before.rings() & &tree.rings();
        let orphans = &before.orphans() & &tree.orphans();
        let is_whole = rings.is_empty() && orphans.is_empty();
        // The name that a shard has gone back to is the stale one. The next run adopts its folder.
        let is_reformed = |it: &&Named| states[index(it.dir.shard())].reformed_ns.is_some();
        for stale in rings.into_iter().filter_map(|ring| ring.into_iter().max_by_key(is_reformed)) {
            self.tell(stale.dir.shard(), TrailOp::Unname(stale.clone())).await?;
        }
        for orphan in orphans {
            let name = self.adopt(&tree, &orphan).await?;
            tree.names.insert(orphan.id, name);
        }
        for name in tree.misplaced().filter(|_| is_whole) {
            finish_move(name.dir, name.name.clone(), &self.call).await?;
        }
        Ok(is_whole)
    }

    /// Names it by its path, or else at the top of the mount.
    async fn adopt(&self, tree: &Tree, orphan: &Folder) -> Result<Named, Refusal> {
        let (child, (above, name)) = (orphan.id, orphan.path.split());
        let parent = tree.folders.values().rfind(|it| {
            it.path[..] == *above
                && (!it.is_empty || tree.named.contains(&it.id))
                && tree.upwards(it.id).all(|above| above != child)
        });
        let spare = spare_name(&format!("{}-{:x}", child.maker, child.serial), name);
        let mut refusal = Refusal::NotFound;
        for (dir, name) in
            parent.map(|it| (it.id, name.into())).into_iter().chain([(DirId::ROOT, spare)])
        {
            match self.tell(dir.shard(), TrailOp::Adopt { dir, name: name.clone(), child }).await {
                Ok(_) => return Ok(Named { inode: 0, version: 0, dir, name }),
                Err(Refusal::Retired) => return Err(Refusal::Retired),
                Err(other) => refusal = other,
            }
        }
        Err(refusal)
    }

    async fn tree(&self) -> Result<Tree, Refusal> {
        let (mut folders, mut named) = (BTreeMap::new(), BTreeSet::from([DirId::ROOT]));
        let mut entries = BTreeMap::<DirId, BTreeMap<_, _>>::new();
        for page in self.names().await? {
            folders.extend(page.folders.into_iter().map(|it| (it.id, it)));
            named.extend(page.children);
            for it in page.names {
                entries.entry(it.dir).or_default().insert(it.name.clone(), it);
            }
        }
        let mut names = BTreeMap::new();
        for (dir, mut entries) in entries {
            let paths = (self.call)(Request::Query(Query::Paths { dir, name: None })).await?;
            let Outcome::Paths { children, .. } = paths else {
                return Err(Refusal::Invalid("the catalog gave no paths".into()));
            };
            for (child, path) in children {
                names.extend(entries.remove(path.split().1).map(|name| (child, name)));
            }
        }
        Ok(Tree { folders, named, names })
    }
}
