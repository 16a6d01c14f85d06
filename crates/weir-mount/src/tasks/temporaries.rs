//! The temporary names of a retry. It never writes again those that an earlier attempt chose at random.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use weir_core::Name;

/// Of each kind. Beyond this, no name is taken for a temporary one.
const MOST_NAMES: usize = 1024;
/// That of a UUID.
const LONGEST_RANDOM_PART: usize = 36;

#[derive(Default)]
pub(crate) struct Temporaries(Mutex<Names>);

#[derive(Default)]
struct Names {
    written: BTreeSet<Name>,
    given_up: BTreeSet<Name>,
    /// Those of the written that it has renamed a file to.
    renamed_to: BTreeSet<Name>,
    /// The files that an earlier attempt failed under their first names.
    unmoved: BTreeSet<Name>,
}

impl Temporaries {
    pub fn will_write(&self, path: &Name) {
        let written = &mut self.0.lock().written;
        written.extend((written.len() < MOST_NAMES).then(|| path.clone()));
    }

    pub fn will_rename_to(&self, path: &Name) {
        let renamed_to = &mut self.0.lock().renamed_to;
        renamed_to.extend((renamed_to.len() < MOST_NAMES).then(|| path.clone()));
    }

    pub fn note_unmoved(&self, path: Name) {
        let unmoved = &mut self.0.lock().unmoved;
        unmoved.extend((unmoved.len() < MOST_NAMES).then_some(path));
    }

    /// Comes before a file or folder of its own is renamed or removed.
    pub fn will_give_up(&self, path: &Name) {
        let Names { written, given_up, .. } = &mut *self.0.lock();
        if written.len() < MOST_NAMES {
            written.retain(|it| !it.is_within(path));
            given_up.extend((given_up.len() < MOST_NAMES).then(|| path.clone()));
        }
    }

    /// Whether `path` is like a name that it has given up, and like none that it has kept. If a
    /// result gets its name by a rename, then so would another worker's have.
    pub fn has_one_like(&self, path: &Name) -> bool {
        let Names { written, given_up, renamed_to, unmoved } = &*self.0.lock();
        let is_like_kept = |kept: &Name| {
            let is_result = renamed_to.contains(kept) && unmoved.contains(path);
            let mut above = kept.ancestors().filter(|it| it[..] != kept[..]);
            are_alike(kept, path) && !is_result || above.any(|it| are_alike(&it[..].into(), path))
        };
        written.len() < MOST_NAMES
            && given_up.iter().any(|it| are_alike(it, path))
            && !written.iter().any(is_like_kept)
    }
}

/// Whether two paths could come from one template, as those of `mktemp` do.
fn are_alike(one: &Name, other: &Name) -> bool {
    let [(dir, one), (other_dir, other)] = [one, other].map(|path| path.split());
    let start = one.iter().zip(other).take_while(|(a, b)| a == b).count();
    let (one, other) = (&one[start..], &other[start..]);
    let end = one.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count();
    let is_random = |rest: &[u8]| {
        let part = &rest[..rest.len() - end];
        part.len() <= LONGEST_RANDOM_PART
            && part.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(byte))
    };
    dir == other_dir && start + end > 0 && is_random(one) && is_random(other)
}
