//! What is true of a shard between any two commands, and of each change to an entry.

use itertools::Itertools;

use super::{Dir, Shard};
use crate::{Entry, Generation, State};
use weir_proto::encoding::{load, store};

impl Shard {
    /// Panics unless the shard is sound. `version` is that of its last command.
    pub fn check_invariants(&self, version: u64) {
        let mut generations = 0;
        for (&id, dir) in &self.dirs {
            assert_eq!(id.shard(), self.id, "a directory is in the wrong shard");
            assert!(dir.version <= version, "a directory is ahead of the log: {:?}", dir.info);
            for (name, entry) in dir.entries.whole().iter() {
                // A view that is up to date with the directory would lack the entry.
                assert!(
                    entry.version <= dir.version || !dir.info.exists,
                    "an entry is ahead of its directory: {entry:?}"
                );
                if let Some(whole) = entry.store() {
                    generations += 1;
                    assert_eq!(self.places.get(whole.id), Some((id, name.clone())), "{whole:?}");
                }
                for generation in entry.generations() {
                    generations += 1;
                    let place = self.places.get(generation.id);
                    assert_eq!(place, Some((id, name.clone())), "misplaced: {generation:?}");
                    // An entry that is leaving learns of retirements when its transfer ends.
                    let is_stale =
                        self.counts_on_retired(generation) && !self.is_leaving(id, &name);
                    assert!(!is_stale, "a retired node writes or holds {generation:?}");
                }
            }
        }
        assert_eq!(self.places.ids_from(&[]).count(), generations, "a place has no generation");
        assert_eq!(self.content_bytes, self.dirs.values().map(Dir::content_bytes).sum::<usize>());
        self.check_stores();
        self.check_snapshot();
    }

    /// A replica that starts from a snapshot must derive what the others have kept up command by
    /// command. Otherwise the two would apply the next one differently.
    fn check_snapshot(&self) {
        let mut copy: Self = load(&store(self)).expect("a shard can read its own snapshot");
        copy.derive();
        for (ours, theirs) in self.dirs.values().zip_eq(copy.dirs.values()) {
            assert_eq!(ours.info, theirs.info, "a directory's summary has drifted");
        }
        // It may name directories that have no such file any more.
        copy.index.uncopied.extend(&self.index.uncopied);
        assert_eq!(self.index, copy.index, "the index has drifted from the entries");
    }
}

/// Panics unless a name may go from `old` to `new`.
pub(super) fn check_change(old: Option<&Entry>, new: &Entry) {
    let Some(file) = new.file().filter(|_| !new.is_condensed()) else { return };
    assert!(new.generations().map(|it| it.id).all_unique(), "a generation is twice in {new:?}");
    for kept in new.generations().skip(1) {
        assert!(
            kept.rare.brought.is_empty() && kept.rare.behind.is_empty(),
            "{new:?} hides a generation"
        );
    }
    for kept in file.previous.as_deref().into_iter().chain(&file.current.rare.brought) {
        assert!(kept.state.sum().is_some(), "{new:?} would go back to an unfinished version");
    }
    for generation in new.generations() {
        let (holders, state) = (&generation.holders, &generation.state);
        assert!(
            holders.iter().map(|it| it.node()).all_unique(),
            "one node counts twice in {new:?}"
        );
        if let State::Growing | State::Freed(_) = state {
            assert!(!generation.has_copy(), "a copy is listed too soon or too long in {new:?}");
        }
        let old = old.filter(|it| !it.is_condensed()).and_then(|it| it.record(generation.id));
        old.inspect(|old| assert!(may_become(old, generation), "{old:?} became {generation:?}"));
    }
}

/// A commit takes two nodes, and neither it nor a failure is ever taken back. A sealed output lists only
/// its home if the others have been retired since they confirmed it.
fn may_become(old: &Generation, new: &Generation) -> bool {
    match (&old.state, &new.state) {
        (State::Growing, State::Committed(_)) => {
            new.holders.len() >= 2
                || matches!(old.author, Some(crate::Author::Task(_) | crate::Author::CopiedRemains))
                    && new.holders == [new.id.home]
        }
        (State::Growing, State::Growing)
        | (State::Growing | State::Failed(_), State::Failed(_)) => true,
        (State::Committed(old), State::Committed(new) | State::Freed(new))
        | (State::Freed(old), State::Freed(new)) => old == new,
        _ => false,
    }
}
