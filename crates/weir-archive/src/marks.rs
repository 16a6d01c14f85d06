//! Marks on copies that must not be overwritten or removed: each is all that is left of a freed file,
//! whose name no rule saves now.
//!
//! The catalog forgets where such a file came from, so the mark is kept with the copy. It is an empty
//! file, named by a digest of the path. One too many only has a copy set aside.

use std::io;

use rustix::fs::FileType;
use weir_core::{Name, digest};

use crate::fence::deliver;
use crate::target::Target;

/// The folder of marks, among what has been set aside.
const MARKS: &str = ".weir-protected";

fn mark_of(path: &Name) -> Name {
    Name::from(MARKS).join(format!("{:016x}", digest(0, [&path[..]])).as_bytes())
}

impl Target {
    pub fn protect(&self, path: &Name) -> io::Result<()> {
        let (mark, draft) = (mark_of(path), self.fence.new_name());
        if self.has_file(path)? && self.find_aside(&mark)?.is_none() {
            self.fence.create(&draft)?;
            let (marks, name) = self.fence.way_aside(&mark)?;
            deliver(&self.fence.work, draft.as_bytes(), &marks, name)?;
        }
        self.note_aside(&mark);
        Ok(())
    }

    /// Sets aside the file at `path` if it is protected, since it is about to go.
    pub fn spare(&self, path: &Name) -> io::Result<()> {
        let mark = mark_of(path);
        let Some(marks) = self.find_aside(&mark)? else { return Ok(()) };
        if self.has_file(path)? {
            self.retire(path)?;
            self.sync()?;
        }
        self.fence.remove(marks, mark.split().1)
    }

    fn has_file(&self, path: &Name) -> io::Result<bool> {
        Ok(matches!(self.find(path)?, Some((_, FileType::RegularFile))))
    }
}
