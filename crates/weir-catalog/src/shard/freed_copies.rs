//! Freed files that change their names. The copy under the old one is all that there is to save.
//!
//! One that is at a saved path and is not [`Generation::saved`] may have no copy there.

use super::{Dir, Shard};
use crate::{DirId, DirInfo, Generation, Kind, Likeness, Name, OwedAt, State, Sum};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;
use weir_proto::shard_types::{Action, Departure, Errand};

impl Shard {
    /// Before edition 3, a copy was not protected, and one that was missing was not noted.
    pub(super) fn follows_freed_copies(&self) -> bool {
        self.following.is(Since::FreedCopiesAreFollowed)
    }

    /// Gives the errand, if any, that is needed once a freed file has come to `name` in `to`.
    pub(super) fn freed_arrival(
        &self,
        (to, name): (&DirInfo, &Name),
        dir: DirId,
        (freed, likeness): (&mut Generation, Likeness),
        at: u64,
    ) -> Option<Errand> {
        let (path, follows) = (to.path.join(name), self.follows_freed_copies());
        if self.save_to(&path).is_none() {
            let left =
                freed.rare.owed_at.as_deref_mut().filter(|it| follows && !it.is_overtaken)?;
            left.is_overtaken = true;
            let protect = Errand::new(left.path.clone(), left.number, Action::Protect);
            return Some(Errand { at: Some(left.left_at), ..protect });
        }
        let OwedAt { path: path_left, number, left_at, is_overtaken } =
            *freed.rare.owed_at.take().filter(|left| follows || left.path != path)?;
        let from = Departure {
            save_to: self.save_to(&path_left)?.to_owned(),
            path: path_left,
            rank: (number, left_at),
            // Versions start again in the next cluster that saves there.
            at_ns: self.following.at_ns.wrapping_add_unsigned(left_at),
            is_protected: is_overtaken,
        };
        freed.saved = follows;
        let (Likeness { sum, digest, mtime_ns }, dir) = (likeness, follows.then_some(dir));
        let is_cut_short = follows && freed.is_cut_short();
        let incomplete = freed.rare.incomplete.clone();
        let carry = Action::Carry {
            from,
            sum,
            arrived_at: at,
            dir,
            is_cut_short,
            digest,
            mtime_ns,
            incomplete,
        };
        Some(Errand::new(path, to.next_number(), carry))
    }

    /// Notes that this errand has found no copy to carry. False if that must be tried again.
    pub(super) fn miss_copy(&mut self, errand: &Errand, output: &mut Output) -> bool {
        let Action::Carry { sum, dir: Some(dir), .. } = errand.action else { return true };
        let name = Name::from(errand.path.split().1);
        if self.is_leaving(dir, &name) {
            return false;
        }
        if let Ok(mut entry) = self.entry(dir, &name)
            && let Kind::File(file) = &mut entry.kind
            && let State::Freed(Sum { bytes, crc }) = file.current.state
            // A condensed name has kept only its size.
            && bytes == sum.bytes
            && [0, sum.crc].contains(&crc)
        {
            (file.current.saved, file.current.rare.left_in) = (false, 0);
            self.put(dir, &name, Some(entry), output);
        }
        true
    }

    /// The directories that may have such a file at or below `top`, or one whose copy a lost catalog has
    /// overwritten: all after a re-forming, and otherwise those that were made before `started_at`.
    pub(super) fn doubtful_within(&self, top: &Name, started_at: u64) -> Vec<DirId> {
        let is_doubtful = |(id, Dir { info, .. }): &(&DirId, &Dir)| {
            let is_old = info.exists && (self.reformed_ns.is_some() || info.made_at < started_at);
            (info.path.is_within(top) || info.path[..] == *top.split().0)
                && (self.index.uncopied.contains(id) || is_old && self.saves_within(&info.path))
        };
        self.dirs.iter().filter(is_doubtful).map(|(&id, _)| id).collect()
    }
}
