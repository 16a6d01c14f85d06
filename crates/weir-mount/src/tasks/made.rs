//! The names that a task has made, for `save_to`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{Entry, GenId, Name};

use crate::files::named::NamedFile;
use crate::tasks::versions::Versions;

/// Beyond this many of a kind, a task's names are treated like another task's.
pub(crate) const REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Made {
    pub names: Mutex<Names>,
    pub versions: tokio::sync::Mutex<Versions>,
}

#[derive(Default)]
pub(crate) struct Names {
    pub files: HashSet<GenId>,
    /// Folders and links, by inode, where the pipeline saves anything.
    pub others: HashMap<u64, Arc<NamedFile>>,
    pub removed_folders: HashSet<Name>,
    /// The inodes of the files that it has announced.
    pub announced: HashSet<u64>,
}

impl Made {
    pub fn wrote(&self, generation: GenId) {
        let files = &mut self.names.lock().files;
        files.extend((files.len() < REMEMBERED).then_some(generation));
    }

    pub fn note_announced(&self, inode: u64) {
        let announced = &mut self.names.lock().announced;
        announced.extend((announced.len() < REMEMBERED).then_some(inode));
    }

    /// Whether the task made this folder or link, or wrote this file and has seen it end.
    pub fn has(&self, entry: &Entry) -> bool {
        let names = self.names.lock();
        match entry.file() {
            Some(file) => names.files.contains(&file.current.id),
            None => names.others.contains_key(&entry.inode),
        }
    }
}
