//! The names that a task has made or removed, for `save_to`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, Entry, GenId, Generation, Gone, Name, Signature};

use crate::files::named::NamedFile;

/// Beyond this many of a kind, a task's names are treated like another task's.
pub(crate) const REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Made {
    pub names: Mutex<Names>,
}

#[derive(Default)]
pub(crate) struct Names {
    pub files: HashSet<GenId>,
    /// Folders and links, by inode, where the pipeline saves anything.
    pub others: HashMap<u64, Arc<NamedFile>>,
    /// Whether it has made one while the pipeline saved nothing.
    pub has_unnoted: bool,
    pub removed_folders: HashSet<Name>,
    /// By the top of each saved folder from which it has taken other tasks' names.
    pub thinned: HashMap<DirId, Thinned>,
    pub thinned_names: usize,
    /// Whether the log has names that it or an earlier attempt has so taken.
    pub has_logged_thinning: bool,
    /// Whether those of earlier attempts have been taken up.
    pub has_recalled: bool,
}

/// A saved folder that a task may be changing in place.
#[derive(Default)]
pub(crate) struct Thinned {
    /// The names that went, each with the directory that it was in, if that is known.
    pub names: Vec<(Option<DirId>, Gone)>,
    /// Who signed the first of the other tasks' files that it has or had.
    first: Option<Option<Signature>>,
    files: usize,
    has_two_signers: bool,
}

impl Thinned {
    pub fn note_file(&mut self, file: &Generation) {
        if file.state.sum().is_some() {
            self.files += 1;
            self.has_two_signers |= *self.first.get_or_insert(file.signature) != file.signature;
        }
    }

    /// Whether those files are several, and all one task's.
    pub fn is_one_tasks(&self) -> bool {
        self.files > 1 && !self.has_two_signers && self.first != Some(None)
    }
}

impl Made {
    pub fn wrote(&self, generation: GenId) {
        let files = &mut self.names.lock().files;
        files.extend((files.len() < REMEMBERED).then_some(generation));
    }

    pub fn wrote_already(&self, generation: GenId) -> bool {
        self.names.lock().files.contains(&generation)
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
