//! Comparing a store's whole copy with the mount, when it is not known which names the copy has too many.

use std::collections::HashSet;
use std::io;

use rustix::fs::FileType;
use weir_core::{DirId, Entry, Generation, Kind, Name, State};
use weir_fs::LastNames;

use super::Round;
use crate::{Walked, wall_ns};
use weir_archive::likeness::as_stored;
use weir_archive::target::{Target, file_key, link_key, name_key, note_of, place_aside};

/// What the mount has of a store.
#[derive(Default)]
pub(super) struct Mirror {
    top: Name,
    folders: HashSet<Name>,
    /// Whatever file has one of these names stays.
    files: HashSet<Name>,
    /// So does any file in these folders, which have forgotten the names of freed files.
    forgetful: HashSet<Name>,
    /// So does what has one of these as its [`Target::copy_key`].
    copies: HashSet<u64>,
}

impl Round<'_> {
    /// With `is_resent`, the folder may have another version under any name.
    pub(super) async fn mirror(&self, top: &Name, store: DirId, is_resent: bool) -> Mirror {
        let mut mirror = Mirror { top: top.clone(), ..Mirror::default() };
        let (node, mut dirs) = (&self.saver.node, vec![(store, Name::default())]);
        let visit = |found: Walked| {
            if let Kind::Dir(dir) = found.entry.kind {
                dirs.push((dir, found.path.clone()));
            }
            mirror.add(found, is_resent)
        };
        node.walk(store, visit).await;
        for (dir, path) in dirs {
            mirror.forgetful.extend(node.has_forgotten(dir).await.then_some(path));
        }
        mirror
    }
}

impl Mirror {
    /// What the mount had of a store that has gone, as far as its copy has that too.
    pub fn of_last(top: Name, last: &LastNames, target: &Target) -> io::Result<Self> {
        let mut mirror = Self { top, ..Self::default() };
        mirror.forgetful.extend(last.is_forgetful(&mirror.top).then(Name::default));
        for (below, _) in target.names_below(&mirror.top)? {
            let path = mirror.top.join(&below);
            mirror.forgetful.extend(last.is_forgetful(&path).then(|| below.clone()));
            if last.has(&path) {
                mirror.files.extend([note_of(&below), below.clone()]);
                mirror.folders.insert(below);
            }
        }
        Ok(mirror)
    }

    fn add(&mut self, Walked { path, entry, .. }: Walked, is_resent: bool) {
        match &entry.kind {
            Kind::Dir(_) => drop(self.folders.insert(path)),
            Kind::Symlink(link) if is_resent => {
                self.copies.insert(link_key(&path, &link.target));
            }
            Kind::Symlink(_) => drop(self.files.insert(path)),
            Kind::File(_) => {
                entry.generations().for_each(|it| self.add_file(&path, &entry, it, is_resent))
            }
            Kind::Pipe => {}
        }
    }

    fn add_file(&mut self, path: &Name, entry: &Entry, file: &Generation, is_resent: bool) {
        match file.state {
            State::Committed(sum) if is_resent => {
                let meta = file.rare.former.as_ref().map_or(entry.meta, |former| former.meta);
                let keys = as_stored(meta.mtime_ns).map(|at_ns| file_key(path, sum.bytes, at_ns));
                self.copies.extend(keys);
            }
            State::Committed(_) | State::Freed(_) => drop(self.files.insert(path.clone())),
            _ => return,
        }
        self.files.extend(file.is_cut_short().then(|| note_of(path)));
    }

    /// Sets aside all else that the copy has.
    pub fn apply(&self, target: &Target) -> io::Result<()> {
        let mut extra = HashSet::new();
        for (below, kind) in target.names_below(&self.top)? {
            let stays = match kind {
                FileType::Directory => self.folders.contains(&below),
                _ if self.files.contains(&below) => true,
                FileType::RegularFile if self.forgetful.contains(&Name::from(below.split().0)) => {
                    true
                }
                _ => {
                    target.copy_key(&self.top, &below)?.is_some_and(|it| self.copies.contains(&it))
                }
            };
            let is_stores = target.rules.store_of(&self.top.join(&below)).is_some();
            extra.extend((is_stores && !stays).then(|| name_key(&below)));
        }
        target.set_aside_from(&self.top, &extra, &place_aside(&self.top, wall_ns()))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use weir_archive::fence::Fence;

    #[test]
    fn only_a_folder_that_has_forgotten_names_keeps_copies_that_the_mount_lacks() {
        let top = tempfile::tempdir().unwrap();
        let chunks = ["z/forgetful/0", "z/other/0"].map(|path| top.path().join(path));
        for chunk in &chunks {
            fs::create_dir_all(chunk.parent().unwrap()).unwrap();
            fs::write(chunk, "sky").unwrap();
        }
        let save_to = top.path().display().to_string();
        let rules = format!("files = [{{ path = 'z', save_to = '{save_to}' }}]");
        let rules = weir_rules::Pipeline::reread(&rules).unwrap().into();
        let fence = Fence::raise(fs::File::open(top.path()).unwrap().into(), 7).unwrap();
        let (files, copies, changed) = Default::default();
        let folders = ["forgetful", "other"].map(Name::from).into();
        let mirror = Mirror {
            top: "z".into(),
            folders,
            files,
            forgetful: ["forgetful".into()].into(),
            copies,
        };
        mirror.apply(&Target { fence, save_to, rules, changed }).unwrap();
        assert_eq!(chunks.map(|chunk| chunk.exists()), [true, false]);
    }
}
