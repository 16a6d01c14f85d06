//! Looking up paths so that each directory is brought up to date once, and a path's all at the same time.

use futures_util::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use weir_core::{DirId, Entry, Kind, Name, Topic};

use crate::Node;

/// Its lookups see all that was logged before it was made.
pub struct Fresh<'n> {
    pub(super) node: &'n Node,
    /// See [`weir_core::Started::has_side_inputs`].
    pub(super) has_side_inputs: bool,
    synced: Mutex<FxHashSet<DirId>>,
}

impl<'n> Fresh<'n> {
    pub fn new(node: &'n Node, has_side_inputs: bool) -> Self {
        Self { node, has_side_inputs, synced: Mutex::default() }
    }

    /// The directories whose views it has brought up to date.
    pub fn into_synced(self) -> impl Iterator<Item = DirId> {
        self.synced.into_inner().into_iter()
    }

    pub(super) async fn bring_up_to_date(&self, dir: DirId) {
        self.node.sync(Topic::Dir(dir)).await;
        self.synced.lock().insert(dir);
    }

    /// It follows no links.
    pub(super) async fn find(&self, path: &Name) -> Option<Entry> {
        let mut may_mend = true;
        loop {
            let (way, found) = self.by_views(path).await;
            let was_stale = self.sync(&way).await;
            if !(was_stale || std::mem::take(&mut may_mend) && self.mends(&way).await) {
                return found;
            }
        }
    }

    /// Brings what its views show of the ways to all of these up to date, in one round.
    pub(super) async fn look_ahead(&self, paths: &[&Name]) {
        let ways = join_all(paths.iter().map(|path| self.by_views(path))).await;
        self.sync(&Vec::from_iter(ways.into_iter().flat_map(|it| it.0))).await;
    }

    /// False if none of the directories needed it.
    async fn sync(&self, way: &[(DirId, Name)]) -> bool {
        let stale = way.iter().map(|it| it.0).filter(|dir| !self.synced.lock().contains(dir));
        let stale = FxHashSet::from_iter(stale);
        join_all(stale.iter().map(|&dir| self.node.sync(Topic::Dir(dir)))).await;
        self.synced.lock().extend(&stale);
        !stale.is_empty()
    }

    /// Whether a rename or an `rmdir` had left one of these half done. If so, it looks at all afresh.
    async fn mends(&self, way: &[(DirId, Name)]) -> bool {
        let mut has_mended = false;
        for (dir, name) in way {
            has_mended |= self.node.mend_dir(*dir, name).await == Ok(true);
        }
        if has_mended {
            self.synced.lock().clear();
        }
        has_mended
    }

    /// The names on the way as far as it leads, and what is at its end.
    async fn by_views(&self, path: &Name) -> (Vec<(DirId, Name)>, Option<Entry>) {
        let (mut way, mut found, mut below) = (Vec::new(), None, Some(DirId::ROOT));
        for name in path.split_inclusive(|&byte| byte == b'/') {
            let name = name.strip_suffix(b"/").unwrap_or(name);
            if matches!(name, b"" | b".") {
                continue;
            }
            let Some(dir) = below else { return (way, None) };
            way.push((dir, name.into()));
            found = self.node.look(dir, |view| view.get(name)).await;
            below =
                if let Some(Entry { kind: Kind::Dir(dir), .. }) = found { Some(dir) } else { None };
        }
        (way, found)
    }
}
