//! Removing a file that a task has read, and that its retry cannot make again.
//!
//! Whatever the task has written since may be all that is left of it. So none of that is taken back
//! silently: the retry finds it, or gets an error.

use futures_util::future::join_all;
use weir_core::{Entry, Generation};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::Result;

/// Each may be one that rested, and takes memory while it is awake.
const OUTPUTS_AT_ONCE: usize = 128;

/// Comes before `entry` is removed from `place`, or renamed.
pub(super) async fn will_consume(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    let (identity, task) = (call.identity(), &call.process().task);
    let own = call.fs.growing_here(entry).filter(|it| it.is_written_by(call.process()));
    let is_irreplaceable = |it: &Generation| match &own {
        Some(own) if own.id == it.id => own.is_shared() || task.fed.contains(it.id),
        _ => {
            it.state.sum().is_some_and(|sum| sum.bytes > 0)
                && (!identity.made.wrote_already(it.id) || task.fed.has_consumed())
        }
    };
    // SQLite removes these once it has copied the journal into its database, and nowhere else.
    let database = place.path.strip_suffix(b"-wal").or(place.path.strip_suffix(b"-shm"));
    let opened_ns = database.map(|_| 0).or_else(|| identity.sources.first_opened_ns(entry.inode));
    if !entry.generations().any(is_irreplaceable) {
        return Ok(());
    }
    // A hard link has the bytes, though nobody has opened them.
    let twins = entry.file().map_or(&[][..], |file| &file.current.twins);
    let (mut ids, its_journal) = (twins.to_vec(), database.is_some());
    if let Some(opened_ns) = opened_ns {
        ids.extend(task.growing_files(usize::MAX));
        if !its_journal {
            ids.extend(task.fed.will_consume(opened_ns));
        }
    }
    task.fed.drop_exposed(&mut ids);
    ids.retain(|&id| entry.record(id).is_none());
    for some in ids.chunks(OUTPUTS_AT_ONCE) {
        let mut outputs =
            Vec::from_iter(some.iter().filter_map(|&id| call.fs.growing_files.get(id)));
        outputs.retain(|output| database.is_none_or(|database| *output.named.path() == *database));
        for output in &outputs {
            call.drain(output).await?;
        }
        let fed = outputs.into_iter().filter(|output| match twins.contains(&output.id) {
            true => output.is_written_by(call.process()),
            false => opened_ns.is_some_and(|opened_ns| output.has_news(opened_ns)),
        });
        let kept = Vec::from_iter(fed.map(|output| {
            let (node, task) = (call.fs.node.clone(), task.clone());
            // An interim version that was given up half way would grow for ever.
            call.fs
                .runtime
                .spawn(async move { output.keep_changes(&node, &task, its_journal).await })
        }));
        if !kept.is_empty() {
            call.logged(&place.path, join_all(kept)).await?;
        }
    }
    Ok(())
}
