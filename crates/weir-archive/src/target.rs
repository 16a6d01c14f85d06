//! The changes that a round makes in a `save_to` folder. Each may be made twice, none follows a link,
//! and whatever is in the way is set aside.

use std::collections::{BTreeSet, HashSet};
use std::fs::{File, Permissions};
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, FileType};
use rustix::io::Errno;
use weir_core::{Likeness, Mark, Meta, Name, Sum, digest};
use weir_rules::Pipeline;

use crate::fence::{
    ASIDE, Fence, WORK, deliver, enter, kind_of, list, open_dir, taken_over, unless,
};
use crate::likeness::{Match, compare, time_of};
use crate::wall_ns;

/// Ends the name of the note beside a copy of what `weir accept` has committed. Not every storage
/// keeps extended attributes, nor does every way of copying.
const CUT_SHORT: &str = ".weir-cut-short";
const CUT_SHORT_TEXT: &[u8] = b"Its writer failed. This is the part that `weir accept` found.\n";
const INCOMPLETE: &str = ".weir-incomplete";
const MOST_NAME_BYTES: usize = 255;

pub struct Target {
    pub fence: Fence,
    pub save_to: String,
    pub rules: Arc<Pipeline>,
    /// The folders whose changes are yet to be synced.
    pub changed: Mutex<BTreeSet<Name>>,
}

/// What the notes beside a copy are to say.
#[derive(Default)]
pub struct Flaws {
    pub is_cut_short: bool,
    pub incomplete: Option<Mark>,
}

/// Whether a path begins with one of the names that the saver keeps for itself.
pub fn is_reserved(path: &Name) -> bool {
    path.is_within(ASIDE.as_bytes())
        || path.strip_prefix(ASIDE.as_bytes()).is_some_and(|rest| rest.starts_with(b"-"))
        || path.starts_with(WORK.as_bytes())
}

/// How a name below a new folder is known in the list of its earlier version.
pub fn name_key(below: &[u8]) -> u64 {
    digest(0, [below])
}

/// The same for a file of this size and time.
pub fn file_key(below: &[u8], bytes: u64, mtime_ns: i64) -> u64 {
    digest(1, [below, &bytes.to_le_bytes(), &mtime_ns.to_le_bytes()])
}

/// The same for a link to `target`.
pub fn link_key(below: &[u8], target: &[u8]) -> u64 {
    digest(2, [below, target])
}

/// Where it is said that the copy at `path` is cut short.
pub fn note_of(path: &Name) -> Name {
    beside(path, CUT_SHORT)
}

/// The same for one that is incomplete.
pub fn incomplete_note_of(path: &Name) -> Name {
    beside(path, INCOMPLETE)
}

pub fn is_named_like_note(path: &Name) -> bool {
    [CUT_SHORT, INCOMPLETE].iter().any(|ending| path.ends_with(ending.as_bytes()))
}

/// A long name is shortened, and ends in its digest.
fn beside(path: &Name, ending: &str) -> Name {
    let (dir, name) = path.split();
    let suffix = match name.len() + ending.len() > MOST_NAME_BYTES {
        true => format!("-{:016x}{ending}", digest(0, [name])),
        false => ending.into(),
    };
    let name = &name[..name.len().min(MOST_NAME_BYTES - suffix.len())];
    Name::from(dir).join(&[name, suffix.as_bytes()].concat())
}

/// Gives a whole draft its mode and time.
pub fn finish_draft(draft: &File, meta: Meta) -> io::Result<()> {
    let age = Duration::from_nanos(meta.mtime_ns.unsigned_abs());
    draft.set_modified(if meta.mtime_ns < 0 { UNIX_EPOCH - age } else { UNIX_EPOCH + age })?;
    draft.set_permissions(Permissions::from_mode(u32::from(meta.mode) & 0o777))?;
    draft.sync_all()
}

impl Target {
    /// The folder of things set aside.
    pub fn aside(&self) -> Name {
        Name::from(self.fence.aside.as_bytes())
    }

    /// Puts a file or link of the work folder in place.
    pub fn install(&self, draft: &str, path: &Name, is_aside: bool) -> io::Result<()> {
        let kind = kind_of(&self.fence.work, draft.as_bytes())?.ok_or_else(taken_over)?;
        if is_aside || is_reserved(path) {
            let place = place_aside(path, wall_ns());
            let (aside, name) = self.fence.way_aside(&place)?;
            self.note_aside(&place);
            return deliver(&self.fence.work, draft.as_bytes(), &aside, name);
        }
        let (above, name) = path.split();
        let dir = self.make_way(above)?;
        match kind_of(&dir, name)? {
            Some(found) if found != kind => self.set_aside(path, &place_aside(path, wall_ns()))?,
            Some(_) => self.spare(path)?,
            None => {}
        }
        self.changed.lock().insert(above.into());
        Ok(fs::renameat(&self.fence.work, draft, dir, name)?)
    }

    /// The same for a file. One with a flaw gets a note first, and overwrites no whole one.
    pub fn install_file(
        &self,
        draft: &str,
        path: &Name,
        file: Likeness,
        flaws: &Flaws,
        is_aside: bool,
    ) -> io::Result<()> {
        // A note names inputs, so it is for those who may read its file.
        let mode = fs::statat(&self.fence.work, draft, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        if flaws.is_cut_short {
            if !is_aside {
                self.retire_unless(path, file)?;
            }
            self.note_cut_short(path, mode, is_aside)?;
        }
        if let Some(mark) = &flaws.incomplete {
            self.note_incomplete(path, file, mark, mode, is_aside)?;
        }
        self.install(draft, path, is_aside)
    }

    fn note_cut_short(&self, path: &Name, mode: u32, is_aside: bool) -> io::Result<()> {
        let note = note_of(path);
        if is_aside || self.find(&note)?.is_none() {
            self.install(&self.draft_note(CUT_SHORT_TEXT, mode)?, &note, is_aside)?;
            self.sync()?;
        }
        Ok(())
    }

    /// Whether the note at `note` is one that a saver wrote.
    pub fn has_note(&self, note: &Name) -> io::Result<bool> {
        let sum = Sum { bytes: CUT_SHORT_TEXT.len() as u64, crc: weir_store::crc(CUT_SHORT_TEXT) };
        self.holds(note, sum.into())
    }

    pub fn make_link(&self, path: &Name, target: &Name) -> io::Result<()> {
        let draft = self.fence.new_name();
        fs::symlinkat(&target[..], &self.fence.work, &draft)?;
        self.install(&draft, path, false)
    }

    pub fn make_folder(&self, path: &Name) -> io::Result<()> {
        if is_reserved(path) { Ok(()) } else { self.make_way(path).map(drop) }
    }

    /// Sets aside the file at `path`, unless it is a copy of `file`.
    pub fn retire_unless(&self, path: &Name, file: Likeness) -> io::Result<()> {
        if self.holds(path, file)? { Ok(()) } else { self.retire(path) }
    }

    /// For a file that is saved under another name. Removes the one at `path` if it has this sum, and sets
    /// any other aside.
    pub fn withdraw(&self, path: &Name, sum: Sum) -> io::Result<()> {
        match self.find(path)? {
            Some((_, FileType::RegularFile)) if self.holds(path, sum.into())? => {
                self.remove(path)?;
                self.end_incomplete_note(path)
            }
            Some((_, FileType::RegularFile)) => self.retire(path),
            _ => Ok(()),
        }
    }

    pub fn withdraw_link(&self, path: &Name, target: &Name) -> io::Result<()> {
        let Some((dir, FileType::Symlink)) = self.find(path)? else { return Ok(()) };
        let is_it = fs::readlinkat(dir, path.split().1, [])?.as_bytes() == &target[..];
        if is_it { self.remove(path) } else { Ok(()) }
    }

    pub fn withdraw_folder(&self, path: &Name) -> io::Result<()> {
        if let Some((dir, FileType::Directory)) = self.find(path)? {
            self.fence.check()?;
            unless(Errno::NOTEMPTY, fs::unlinkat(dir, path.split().1, AtFlags::REMOVEDIR))?;
            self.changed.lock().insert(path.split().0.into());
        }
        Ok(())
    }

    /// Sets aside the file or link at `path`.
    pub fn retire(&self, path: &Name) -> io::Result<()> {
        match self.find(path)? {
            None | Some((_, FileType::Directory)) => Ok(()),
            Some(_) => self.set_aside(path, &place_aside(path, wall_ns())),
        }
    }

    pub fn remove(&self, path: &Name) -> io::Result<()> {
        self.spare(path)?;
        let Some((dir, _)) = self.find(path)? else { return Ok(()) };
        self.changed.lock().insert(path.split().0.into());
        self.fence.remove(dir, path.split().1)
    }

    /// All that is below a folder, by its paths from there, children before their parents.
    pub fn names_below(&self, folder: &Name) -> io::Result<Vec<(Name, FileType)>> {
        let (mut names, mut pending) = (Vec::new(), vec![Name::default()]);
        while let Some(below) = pending.pop() {
            let path = if below.is_empty() { folder.clone() } else { folder.join(&below) };
            let Some((parent, FileType::Directory)) = self.find(&path)? else { continue };
            let dir = open_dir(parent, path.split().1)?;
            for name in list(&dir)? {
                let Some(kind) = kind_of(&dir, name.as_bytes())? else { continue };
                names.push((below.join(name.as_bytes()), kind));
                pending.extend((kind == FileType::Directory).then(|| below.join(name.as_bytes())));
            }
        }
        names.reverse();
        Ok(names)
    }

    /// The [`file_key`] or [`link_key`] of what is `below` a folder.
    pub fn copy_key(&self, folder: &Name, below: &Name) -> io::Result<Option<u64>> {
        let path = folder.join(below);
        Ok(match self.find(&path)? {
            Some((dir, FileType::Symlink)) => {
                Some(link_key(below, fs::readlinkat(dir, path.split().1, [])?.as_bytes()))
            }
            Some((dir, FileType::RegularFile)) => {
                let found = fs::statat(dir, path.split().1, AtFlags::SYMLINK_NOFOLLOW)?;
                Some(file_key(below, found.st_size as u64, time_of(&found)))
            }
            _ => None,
        })
    }

    /// Sets aside the `earlier` names of a folder, or with `None` all of it.
    pub fn replace_folder(
        &self,
        folder: &Name,
        earlier: Option<&HashSet<u64>>,
        at_ns: i64,
    ) -> io::Result<()> {
        let place = place_aside(folder, at_ns);
        tracing::info!(
            "a new version takes the place of {folder}, which is kept as {ASIDE}/{place}"
        );
        match earlier {
            Some(earlier) => self.set_aside_from(folder, earlier, &place),
            None => self.set_aside(folder, &place),
        }
    }

    pub fn set_aside_from(
        &self,
        folder: &Name,
        earlier: &HashSet<u64>,
        place: &Name,
    ) -> io::Result<()> {
        let names = self.names_below(folder)?;
        let notes: HashSet<_> = names.iter().map(|(below, _)| incomplete_note_of(below)).collect();
        for (below, kind) in names {
            match kind {
                _ if !earlier.contains(&name_key(&below)) => {}
                // It goes when its file does.
                FileType::RegularFile
                    if notes.contains(&below)
                        && self.is_incomplete_note(&folder.join(&below))? => {}
                FileType::Directory => {
                    let (place, path) = (place.join(&below), folder.join(&below));
                    self.fence.way_aside(&place).and_then(|(aside, name)| enter(aside, name))?;
                    self.withdraw_folder(&path)?;
                }
                _ => self.set_aside(&folder.join(&below), &place.join(&below))?,
            }
        }
        Ok(())
    }

    /// Makes the changes so far survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        while let Some(path) = { self.changed.lock().first().cloned() } {
            descend(self.fence.top.try_clone()?, &path)?.map(fs::fsync).transpose()?;
            self.changed.lock().remove(&path);
        }
        Ok(())
    }

    pub fn set_aside(&self, path: &Name, place: &[u8]) -> io::Result<()> {
        let Some((dir, _)) = self.find(path)? else { return Ok(()) };
        self.copy_incomplete_note(path, place)?;
        self.changed.lock().insert(path.split().0.into());
        self.note_aside(place);
        self.fence.set_aside(dir, path.split().1, place)?;
        self.end_incomplete_note(path)
    }

    /// Any folder on the way to `place` may be new.
    pub fn note_aside(&self, place: &[u8]) {
        let path = self.aside().join(place);
        let above = path.ancestors().map(|path| Name::from(Name::from(path).split().0));
        self.changed.lock().extend(above);
    }

    pub fn holds(&self, path: &Name, file: Likeness) -> io::Result<bool> {
        let Some((dir, FileType::RegularFile)) = self.find(path)? else { return Ok(false) };
        Ok(compare(&dir, path.split().1, file)? == Match::Proved)
    }

    /// Whether there is a file at `path` with one of these modification times.
    pub fn is_dated_within(&self, path: &Name, times_ns: RangeInclusive<i64>) -> io::Result<bool> {
        if times_ns.is_empty() {
            return Ok(false);
        }
        let Some((dir, FileType::RegularFile)) = self.find(path)? else { return Ok(false) };
        let found = fs::statat(dir, path.split().1, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(times_ns.contains(&time_of(&found)))
    }

    /// The folder that has `path`, and what that is.
    pub fn find(&self, path: &Name) -> io::Result<Option<(OwnedFd, FileType)>> {
        let (above, name) = path.split();
        let dir = descend(self.fence.top.try_clone()?, above)?;
        let Some(dir) = dir.filter(|_| !is_reserved(path)) else { return Ok(None) };
        Ok(kind_of(&dir, name)?.map(|kind| (dir, kind)))
    }

    /// The folder that has `place`, among what has been set aside.
    pub fn find_aside(&self, place: &Name) -> io::Result<Option<OwnedFd>> {
        let (above, name) = place.split();
        let dir = descend(self.fence.top.try_clone()?, &self.aside().join(above))?;
        let Some(dir) = dir else { return Ok(None) };
        Ok(kind_of(&dir, name)?.map(|_| dir))
    }

    /// Makes a folder. A link or file on the way is set aside if weir may have saved it.
    fn make_way(&self, path: &[u8]) -> io::Result<OwnedFd> {
        let (mut dir, mut so_far) = (self.fence.top.try_clone()?, Name::default());
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            so_far = so_far.join(name);
            match kind_of(&dir, name)? {
                Some(FileType::Directory) => {}
                None => {
                    self.fence.check()?;
                    self.changed.lock().insert(so_far.split().0.into());
                }
                Some(_) if self.rules.save_to(&so_far) == Some(&self.save_to) => {
                    self.retire(&so_far)?
                }
                Some(_) => {
                    let problem =
                        format!("{so_far} is no folder there, and links are not followed");
                    return Err(io::Error::other(problem));
                }
            }
            dir = enter(dir, name)?;
        }
        Ok(dir)
    }
}

/// `None` unless only folders are on the way.
pub fn descend(mut dir: OwnedFd, path: &[u8]) -> io::Result<Option<OwnedFd>> {
    for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
        if kind_of(&dir, name)? != Some(FileType::Directory) {
            return Ok(None);
        }
        dir = open_dir(dir, name)?;
    }
    Ok(Some(dir))
}

pub fn place_aside(path: &Name, at_ns: i64) -> Name {
    path.join(at_ns.to_string().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saver_whose_drafts_are_being_cleared_leaves_the_copies_in_place() {
        let top = tempfile::tempdir().unwrap();
        std::fs::write(top.path().join("a"), "saved").unwrap();
        let fence = Fence::raise(File::open(top.path()).unwrap().into(), 7).unwrap();
        let (save_to, rules, changed) = Default::default();
        let target = Target { fence, save_to, rules, changed };
        target.fence.create("draft").unwrap();
        fs::unlinkat(&target.fence.work, "draft", AtFlags::empty()).unwrap();

        assert!(target.install("draft", &"a".into(), false).is_err());
        assert_eq!(std::fs::read_to_string(top.path().join("a")).unwrap(), "saved");
        assert!(!top.path().join(ASIDE).exists());
    }
}
