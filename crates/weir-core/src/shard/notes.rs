//! What a directory remembers of the work in it, and of the members that it has lost since it fired.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Dir, Shard};
use crate::output::Output;
use crate::{DirId, Name, Note, digest};

/// Members, by the digests of their names.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Vacancies {
    /// Removed since the firing. They may come back, since the set is no larger for that.
    removed: BTreeSet<u64>,
    /// Those that the writer step has removed, or is about to. Without them the set is short.
    vacated: BTreeSet<u64>,
}

impl Shard {
    pub(super) fn note(&mut self, id: DirId, note: Note) {
        let Some(dir) = self.dirs.get_mut(&id) else { return };
        let work = &mut dir.info.work;
        match note {
            Note::WrittenAt(at) => work.written_at = work.written_at.max(at),
            Note::Sealed(number) => work.sealed_at = work.sealed_at.max(number),
            Note::FilledAt(_) | Note::Prepared => {}
            Note::Accepted(number) => work.accepted = work.accepted.max(number),
            Note::Heir(heir) => {
                work.sealed_at = 0;
                work.heir = work.heir.filter(|it| it.number > heir.number).or(Some(heir))
            }
            Note::Vacating(name) if dir.entries.contains(&name) => {
                dir.vacancies.vacated.insert(digest(0, [&name[..]]));
            }
            Note::Vacating(_) => {}
            Note::Dated { at_ns, mtime_ns, touch } => {
                let times = &mut dir.info.times;
                times.advance(at_ns);
                (times.mtime_ns, times.touch) = (mtime_ns, touch.map(Box::new));
            }
        }
        self.touched.push(id);
    }

    /// Comes with each name that is made, removed or renamed in a directory.
    pub(super) fn date(&mut self, id: DirId, output: &Output) {
        if let Some(dir) = self.dirs.get_mut(&id).filter(|_| output.at_ns != 0) {
            dir.info.times.advance(output.at_ns);
        }
    }
}

impl Dir {
    /// Follows a member's name as it comes or goes.
    pub(super) fn note_member(&mut self, name: &Name, is_there: bool) {
        let (Vacancies { removed, vacated }, name) = (&mut self.vacancies, digest(0, [&name[..]]));
        if is_there || !self.info.fired {
            self.info.work.missing -= u64::from(vacated.remove(&name) & removed.remove(&name));
        } else if removed.insert(name) {
            self.info.work.missing += u64::from(vacated.contains(&name));
        }
    }

    pub(super) fn has_had(&self, name: &Name) -> bool {
        self.vacancies.removed.contains(&digest(0, [&name[..]]))
    }

    /// The operator has settled for the members that are left.
    pub(super) fn excuse_missing(&mut self) {
        self.vacancies.vacated.clear();
        self.info.work.missing = 0;
    }
}
