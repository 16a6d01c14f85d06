//! Puts a whole store in its copy's place.

use crate::fence::{TREE, enter};
use crate::target::{Target, descend, place_aside};
use crate::wall_ns;
use rustix::fs;
use std::io;
use weir_core::{Name, OwedStore};

/// What is to have a name in a copy.
pub enum Part {
    Folder,
    Link(Name),
    /// With its draft's name in the work folder.
    File(String),
}

impl Target {
    pub fn install_store(&self, store: &OwedStore, parts: Vec<(Name, Part)>) -> io::Result<()> {
        let (path, draft) = (&store.path, format!("{}{TREE}", self.fence.new_name()));
        let top = enter(&self.fence.work, draft.as_bytes())?;
        let open = |folder: &[u8]| {
            descend(top.try_clone()?, folder)?
                .ok_or_else(|| io::Error::from(io::ErrorKind::NotFound))
        };
        for (below, part) in &parts {
            let (dir, name) = (open(below.split().0)?, below.split().1);
            match part {
                Part::Folder => drop(enter(dir, name)?),
                Part::Link(target) => fs::symlinkat(&target[..], dir, name)?,
                Part::File(draft) => fs::renameat(&self.fence.work, draft, dir, name)?,
            }
        }
        let folders = parts.iter().filter(|(_, part)| matches!(part, Part::Folder));
        for folder in folders.map(|(below, _)| &below[..]).chain([&[][..]]) {
            fs::fsync(open(folder)?)?;
        }
        self.set_aside(path, &place_aside(path, wall_ns()))?;
        match &store.mark {
            Some(mark) => self.note_incomplete(
                path,
                weir_core::Sum { bytes: 0, crc: 0 }.into(),
                mark,
                0o644,
                false,
            )?,
            None => self.end_incomplete_note(path)?,
        }
        self.install(&draft, path, false)
    }
}
