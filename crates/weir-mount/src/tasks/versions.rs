//! A folder that one task fills may be a new version of one in `save_to`, and must not be mixed with it.
//!
//! Each of its first files is announced by an errand before it commits, and so before it is saved.
//! If its name turns out to be taken, that errand sets the earlier version aside.

use std::collections::{HashMap, HashSet};

use weir_core::{Action, Entry, Errand, Kind, Name, Refusal, State, digest};
use weir_node::Node;

/// How many of a new folder's files are looked for in what is saved, to tell an earlier version.
pub(crate) const SAMPLED_FILES: usize = 64;
/// The same for all of a task's folders, since errands pile up while `save_to` is out of reach.
const MOST_ANNOUNCED: usize = 4096;
/// An errand can list this many names as the new version's.
const MOST_STAYING: usize = 4096;

/// A name and all that is below it, parents first, by their paths from it.
pub(crate) type Tree = Vec<(Name, Entry)>;

/// One task's, by each folder's inode and path.
#[derive(Default)]
pub(crate) struct Versions {
    folders: HashMap<(u64, Name), Version>,
    announced: usize,
}

#[derive(Default)]
pub(crate) struct Version {
    /// When its first errand was made, and the paths of the earlier files that were unsaved then.
    /// The commit of a new file drops such a one at its path, which is then never found.
    first: Option<(i64, HashSet<u64>)>,
    announced: Vec<Name>,
    /// What is saved is an earlier version, whatever its names.
    pub is_sure: bool,
    is_over: bool,
}

impl Versions {
    pub fn of(&mut self, path: &Name, folder: &Entry) -> &mut Version {
        self.folders.entry((folder.inode, path.clone())).or_default()
    }

    /// Comes before the file with this inode is committed at `path`, while its task goes on.
    pub async fn announce(
        &mut self,
        node: &Node,
        (path, inode): (&Name, u64),
        is_own: impl Fn(&Entry) -> bool,
    ) -> Result<(), Refusal> {
        let ends = (0..path.len()).filter(|&end| path[end] == b'/');
        for (top, file) in ends.map(|end| (Name::from(&path[..end]), Name::from(&path[end + 1..])))
        {
            if self.announced >= MOST_ANNOUNCED || node.save_to(&top).is_none() {
                continue;
            }
            let Ok((_, folder)) = node.resolve(&top, false).await else { break };
            if !is_own(&folder) || self.of(&top, &folder).is_over {
                continue;
            }
            let (version, tree) = (self.of(&top, &folder), tree(node, &folder).await);
            version.is_over = version.announced.len() >= SAMPLED_FILES
                || !tree.iter().all(|(_, entry)| is_own(entry));
            if version.is_over {
                continue;
            }
            let is_alone = tree.iter().all(|(_, it)| it.file().is_none() || it.inode == inode);
            let errand = version.errand(node, &top, vec![file], staying(&tree), is_alone).await;
            self.announced += 1;
            return node.add_errands(errand.as_slice()).await;
        }
        Ok(())
    }
}

impl Version {
    /// Sets aside what is saved of `folder` but for `stays`, if it has one of the `coming` files.
    /// `is_alone` says that the new folder has only one so far.
    pub async fn errand(
        &mut self,
        node: &Node,
        folder: &Name,
        mut coming: Vec<Name>,
        mut stays: Vec<Name>,
        is_alone: bool,
    ) -> Option<Errand> {
        let mut earlier = Vec::new();
        if self.first.is_none() {
            let unsaved = node.unsaved(folder).await.into_iter().flat_map(|it| it.files);
            let paths;
            (earlier, paths) = unsaved.map(|(id, path)| (id, digest(0, [&path[..]]))).unzip();
            earlier.sort_unstable();
            self.first = Some((weir_node::wall_ns(), paths));
        }
        let (at_ns, unsaved) = self.first.as_ref()?;
        stays.extend_from_slice(&self.announced);
        coming.retain(|file| !stays.contains(file));
        self.announced.extend_from_slice(&coming);
        self.is_sure |=
            coming.iter().any(|it| unsaved.contains(&digest(0, [&folder.join(it)[..]])));
        if self.is_sure && !is_alone {
            (coming, self.is_over) = (vec![Name::default()], true);
        }
        let save_to = node.save_to(folder).filter(|_| stays.len() <= MOST_STAYING)?;
        let (if_it_has, at_ns) = (coming, *at_ns);
        let action = Action::ReplaceFolder { if_it_has, earlier, at_ns, stays, is_alone };
        Some(Errand { path: folder.clone(), save_to, action })
    }
}

/// The names below a folder that may have been saved already.
pub(crate) fn staying(tree: &[(Name, Entry)]) -> Vec<Name> {
    let may_be_saved = |entry: &Entry| {
        entry.file().is_none_or(|it| it.previous.is_some() || it.current.state != State::Growing)
    };
    tree.iter().skip(1).filter(|(_, it)| may_be_saved(it)).map(|(path, _)| path.clone()).collect()
}

pub(crate) async fn tree(node: &Node, top: &Entry) -> Tree {
    let mut tree = vec![(Name::default(), top.clone())];
    if let Kind::Dir(dir) = top.kind {
        node.walk(dir, |found| tree.push((found.path, found.entry))).await;
    }
    tree
}
