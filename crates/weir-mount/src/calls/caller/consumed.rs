//! Removing a file that a task has read, and that its retry cannot make again.
//!
//! Whatever the task has written since may be all that is left of it. So none of that is taken back
//! silently: the retry finds it, or gets an error. A worker may also *claim* each part first, and write what
//! comes of it afterwards. That shows when it claims the next.

use futures_util::future::join_all;
use std::sync::Arc;

use weir_core::{Author, DirId, Entry, GenId, Generation, State};
use weir_node::Walked;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::Result;
use crate::growing::file::GrowingFile;
use crate::growing::interim::Kept;
use crate::tasks::fed::Claim;
use crate::waits::waiters::Awaited;

/// Each may be one that rested, and takes memory while it is awake.
const OUTPUTS_AT_ONCE: usize = 128;

/// Comes before `entry` is removed from `place`, or renamed.
pub(super) async fn will_consume(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    match feed(call, place, entry).await? {
        Some(is_spent) => claim(call, place, vec![entry.inode], is_spent).await,
        None => Ok(()),
    }
}

/// Comes before a file that the task has not made is renamed over `entry`.
pub(super) async fn will_replace(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    feed(call, place, entry).await.map(drop)
}

/// Comes before another task's folder is renamed. That moves each file below it.
pub(super) async fn will_move_folder(call: &Call, place: &Place, dir: DirId) -> Result<()> {
    let (identity, task) = (call.identity(), &call.process().task);
    let (mut inodes, mut inside) = (Vec::new(), Vec::new());
    let walked = call.fs.node.walk(dir, |Walked { entry, .. }| {
        if entry.generations().any(|it| is_for_good(call, it)) {
            inodes.push(entry.inode);
        }
        let current = entry.file().map(|file| &file.current);
        let own = identity.attempt.map(Author::Task);
        inside.extend(
            current.filter(|it| it.state == State::Growing && it.author == own).map(|it| it.id),
        );
    });
    call.wait(&place.path, Awaited::Cluster, walked).await?;
    if inodes.is_empty() {
        return Ok(());
    }
    // The retry will not come back to what the task has done in there. No part of that may pass for a commit.
    let mut is_spent = keep(call, place, inside, |it| it.has_news(0), Kept::Nothing).await?;
    if let Some(opened_ns) =
        inodes.iter().filter_map(|&it| identity.sources.first_opened_ns(it)).min()
    {
        let ids = [task.growing_files(usize::MAX), task.fed.will_consume(opened_ns)].concat();
        is_spent |= keep(call, place, ids, |it| it.has_news(opened_ns), Kept::Appends).await?
            || task.fed.has_ended_one_since(opened_ns);
    }
    claim(call, place, inodes, is_spent).await
}

/// Whether it has committed bytes that a retry cannot make again.
fn is_for_good(call: &Call, file: &Generation) -> bool {
    file.state.sum().is_some_and(|sum| sum.bytes > 0)
        && (!call.identity().made.wrote_already(file.id) || call.process().task.fed.has_consumed())
}

/// Keeps what may be made from `entry`. If its loss can be a claim, says whether anything has been made of it.
async fn feed(call: &Call, place: &Place, entry: &Entry) -> Result<Option<bool>> {
    let (identity, task) = (call.identity(), &call.process().task);
    let own = call.fs.growing_here(entry).filter(|it| it.is_written_by(call.process()));
    let is_irreplaceable = |it: &Generation| match &own {
        Some(own) if own.id == it.id => own.is_shared() || task.fed.contains(it.id),
        _ => is_for_good(call, it),
    };
    // SQLite removes these once it has copied the journal into its database, and nowhere else.
    let database = place.path.strip_suffix(b"-wal").or(place.path.strip_suffix(b"-shm"));
    let opened_ns = database.map(|_| 0).or_else(|| identity.sources.first_opened_ns(entry.inode));
    if !entry.generations().any(is_irreplaceable) {
        return Ok(None);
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
    ids.retain(|&id| entry.record(id).is_none());
    let is_fed = |output: &GrowingFile| match twins.contains(&output.id) {
        true => output.is_written_by(call.process()),
        false => {
            database.is_none_or(|database| *output.named.path() == *database)
                && opened_ns.is_some_and(|opened_ns| output.has_news(opened_ns))
        }
    };
    let kept = if its_journal { Kept::All } else { Kept::Appends };
    let has_fed = keep(call, place, ids, is_fed, kept).await?;
    let has_ended_one = opened_ns.is_some_and(|opened_ns| task.fed.has_ended_one_since(opened_ns));
    Ok((!its_journal).then_some(has_fed || has_ended_one))
}

async fn claim(call: &Call, place: &Place, inodes: Vec<u64>, is_spent: bool) -> Result<()> {
    let (identity, task) = (call.identity(), &call.process().task);
    let claim = Claim { dir: place.dir, inodes, at_ns: weir_node::wall_ns() };
    let Some(last) = task.fed.claims(claim, is_spent) else { return Ok(()) };
    if last.inodes.iter().any(|&inode| identity.sources.first_opened_ns(inode).is_some()) {
        // It will write on after this removal too, so no version that is kept now would do.
        let ids = [task.growing_files(usize::MAX), task.fed.will_consume(last.at_ns)].concat();
        keep(call, place, ids, |output| output.has_news(last.at_ns), Kept::Nothing).await?;
    }
    Ok(())
}

/// Keeps or exposes each of these files that `is_fed`. True if there was any.
async fn keep(
    call: &Call,
    place: &Place,
    mut ids: Vec<GenId>,
    is_fed: impl Fn(&GrowingFile) -> bool,
    kept: Kept,
) -> Result<bool> {
    let (task, mut has_fed) = (&call.process().task, false);
    task.fed.drop_exposed(&mut ids);
    for some in ids.chunks(OUTPUTS_AT_ONCE) {
        let outputs = Vec::from_iter(some.iter().filter_map(|&id| call.fs.growing_files.get(id)));
        for output in &outputs {
            call.drain(output).await?;
        }
        let keep = |output: Arc<GrowingFile>| {
            let (node, task) = (call.fs.node.clone(), task.clone());
            // An interim version that was given up half way would grow for ever.
            call.fs.runtime.spawn(async move { output.keep_changes(&node, &task, kept).await })
        };
        let keeping = Vec::from_iter(outputs.into_iter().filter(|it| is_fed(it)).map(keep));
        if !keeping.is_empty() {
            has_fed = true;
            call.logged(&place.path, join_all(keeping)).await?;
        }
    }
    Ok(has_fed)
}
