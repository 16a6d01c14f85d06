//! Finding by its inode an entry that has come from another directory.

use crate::{DirId, DirInfo, Entry, Name};
use weir_proto::packed::Packed;

/// The places of the entries that may have. A directory that no rename has crossed costs nothing.
#[derive(Default)]
pub(super) struct Arrivals(Packed<(DirId, Name)>);

impl Arrivals {
    pub fn get(&self, inode: u64) -> Option<(DirId, Name)> {
        self.0.get(&inode.to_be_bytes())
    }

    /// Follows the change of one name's entry from `old` to `new`.
    pub fn update(
        &mut self,
        (id, dir): (DirId, &DirInfo),
        name: &Name,
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        if dir.crossed_at == 0 || !dir.exists {
            return;
        }
        let inode = |it: &Entry| (!it.is_condensed()).then_some(it.inode);
        let (old, new, place) = (old.and_then(inode), new.and_then(inode), (id, name.clone()));
        if let Some(old) =
            old.filter(|&old| Some(old) != new && self.get(old).as_ref() == Some(&place))
        {
            self.0.set(&old.to_be_bytes(), None);
        }
        if let Some(new) = new.filter(|&new| Some(new) != old) {
            self.0.set(&new.to_be_bytes(), Some(&place));
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }
}
