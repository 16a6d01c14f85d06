//! `NAME.weir-incomplete`, which says what the copy beside it lacks.
//!
//! It is on the disk before its file is, goes wherever that is set aside, and is removed only after it.

use std::io::{self, Read, Write};

use rustix::fs::FileType;
use weir_core::{Likeness, Mark, Meta, Name};

use crate::fence::{deliver, open_file};
use crate::target::{Target, finish_draft, incomplete_note_of, place_aside};
use crate::wall_ns;

/// By this a saver knows its own notes from a user's files.
const FIRST_LINE: &str = "weir: this file was made without some of its inputs.\n";
/// More than any mark takes.
const MOST_BYTES: u64 = 1 << 17;

impl Target {
    /// Comes before `file` is put at `path`. A whole copy that is there is set aside, not overwritten.
    pub fn note_incomplete(
        &self,
        path: &Name,
        file: Likeness,
        mark: &Mark,
        mode: u32,
        is_aside: bool,
    ) -> io::Result<()> {
        let note = incomplete_note_of(path);
        if !is_aside {
            // It would take the new note along.
            if self.find(path)?.is_some_and(|(_, kind)| kind != FileType::RegularFile) {
                self.set_aside(path, &place_aside(path, wall_ns()))?;
            }
            self.spare(path)?;
            if self.incomplete_note(path)?.is_none() {
                self.retire(&note)?;
                self.retire_unless(path, file)?;
            }
        }
        let draft = self.draft_note(format!("{FIRST_LINE}{mark}\n").as_bytes(), mode)?;
        self.install(&draft, &note, is_aside)?;
        self.sync()
    }

    /// Comes after the copy at `path` has gone, or a whole one has taken its place.
    pub fn end_incomplete_note(&self, path: &Name) -> io::Result<()> {
        if self.incomplete_note(path)?.is_some() {
            self.sync()?;
            self.remove(&incomplete_note_of(path))?;
        }
        Ok(())
    }

    /// Comes before the copy at `path` is set aside at `place`.
    pub fn copy_incomplete_note(&self, path: &Name, place: &[u8]) -> io::Result<()> {
        let Some(text) = self.incomplete_note(path)? else { return Ok(()) };
        let (draft, place) = (self.draft_note(&text, 0)?, incomplete_note_of(&place.into()));
        let (aside, name) = self.fence.way_aside(&place)?;
        self.note_aside(&place);
        deliver(&self.fence.work, draft.as_bytes(), &aside, name)?;
        self.sync()
    }

    /// What a saver has noted beside `path`.
    pub fn incomplete_note(&self, path: &Name) -> io::Result<Option<Vec<u8>>> {
        self.read_note(&incomplete_note_of(path))
    }

    pub fn is_incomplete_note(&self, note: &Name) -> io::Result<bool> {
        Ok(self.read_note(note)?.is_some())
    }

    fn read_note(&self, note: &Name) -> io::Result<Option<Vec<u8>>> {
        let Some((dir, FileType::RegularFile)) = self.find(note)? else { return Ok(None) };
        let mut text = Vec::new();
        open_file(dir, note.split().1)?.take(MOST_BYTES).read_to_end(&mut text)?;
        Ok(text.starts_with(FIRST_LINE.as_bytes()).then_some(text))
    }

    /// Others can read it only if they could read a file with `mode`.
    pub fn draft_note(&self, text: &[u8], mode: u32) -> io::Result<String> {
        let draft = self.fence.new_name();
        let mut file = self.fence.create(&draft)?;
        file.write_all(text)?;
        let mode = (0o600 | mode & 0o044) as u16;
        finish_draft(&file, Meta { mode, mtime_ns: wall_ns(), ..Meta::default() })?;
        Ok(draft)
    }
}
