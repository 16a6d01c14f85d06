//! Which of a task's symbolic links can be taken back if it fails.
//!
//! A link keeps no earlier version, so only one that took a free name can. A retry finds even that, once the
//! task has done something that it will not do again: the link may be all that is left of a queue.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use tokio::sync::Mutex;
use weir_core::{Attempt, DirId, Note, Request, ShardOp, Symlink};
use weir_node::Node;
use weir_node::awaiting::Place;

use crate::tasks::made::REMEMBERED;

const NOTES_AT_ONCE: usize = 64;

/// Locked until the log has been told.
#[derive(Default)]
pub(crate) struct Links(Mutex<State>);

#[derive(Default)]
struct State {
    /// Those in which it has made new links.
    dirs: HashSet<DirId>,
    are_kept: bool,
    /// The places from which it has taken what was there before it.
    vacated: HashSet<u64>,
}

impl Links {
    /// Gives the link's [`Symlink::new_at`].
    pub async fn will_make(&self, node: &Node, own: Attempt, place: &Place) -> Option<u64> {
        let (mut state, at) = (self.0.lock().await, Symlink::place(place.dir, &place.name));
        if state.vacated.contains(&at) || state.vacated.len().max(state.dirs.len()) >= REMEMBERED {
            return None;
        }
        if state.are_kept && !state.dirs.contains(&place.dir) {
            note_kept(node, own, place.dir).await;
        }
        state.dirs.insert(place.dir);
        Some(at)
    }

    /// Comes before the task removes, moves or replaces what was there before it.
    pub async fn will_vacate(&self, node: &Node, own: Attempt, place: &Place) {
        self.keep(node, own).await;
        let vacated = &mut self.0.lock().await.vacated;
        if vacated.len() < REMEMBERED {
            vacated.insert(Symlink::place(place.dir, &place.name));
        }
    }

    /// Comes before anything that stays if the task fails.
    pub async fn keep(&self, node: &Node, own: Attempt) {
        let mut state = self.0.lock().await;
        if !state.are_kept {
            let dirs = stream::iter(state.dirs.clone());
            dirs.for_each_concurrent(NOTES_AT_ONCE, |dir| note_kept(node, own, dir)).await;
            state.are_kept = true;
        }
    }
}

async fn note_kept(node: &Node, own: Attempt, dir: DirId) {
    let note = ShardOp::Note(dir, Note::LinksKept(own.number));
    // Only a retired node is refused, and then so is what follows.
    drop(node.call(Request::Shard(dir.shard(), note)).await);
}
