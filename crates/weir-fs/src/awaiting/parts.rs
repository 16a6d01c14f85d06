//! An optional part that a reader was told is missing must not come later.
//!
//! The answer is logged among the readers of its main file's generation, and so goes when that file
//! is written again or renamed. The reader looks for the part once more afterwards, and a part's
//! writer looks for the answer after its create. So one of them sees the other.

use std::sync::Arc;

use weir_core::{DirView, Entry, Generation, Incarnation, Name, Request, ShardOp, Topic};

use crate::awaiting::walk::Place;
use crate::{Fs, Host};

/// No step has a comma in its name.
fn mark(part: &Name) -> Arc<str> {
    format!(",{}", String::from_utf8_lossy(part.split().1)).into()
}

pub(super) async fn deny(node: &Fs<impl Host>, part: &Name, main: &Generation) {
    let step = mark(part);
    if !weir_rules::is_journal(part) && !main.read_by.contains(&step) {
        let denial = ShardOp::MarkRead { generations: vec![main.id], step };
        // Only a retired node is refused, and its next look waits.
        drop(node.call(Request::Shard(main.id.shard(), denial)).await);
    }
}

/// The main file that a reader was told has no part at `place`, for that part's `home`.
pub async fn denied_by(node: &Fs<impl Host>, place: &Place, home: Incarnation) -> Option<Name> {
    let mains = node.pipeline().main_files(&place.path);
    if mains.is_empty() || weir_rules::is_journal(&place.path) {
        return None;
    }
    let (mains, mark) = (mains.iter().map(|main| Name::from(&main[..])), mark(&place.path));
    let is_marked =
        |entry: Entry| entry.file().is_some_and(|it| it.current.read_by.contains(&mark));
    let found = async {
        node.sync(Topic::Dir(place.dir)).await;
        let find = |view: &DirView| {
            mains.clone().find(|main| view.get(main.split().1).is_some_and(is_marked))
        };
        node.look(place.dir, find).await
    };
    tokio::select! {
        biased;
        found = found => found,
        // The commit is refused anyway.
        () = node.retired(home) => None,
    }
}
