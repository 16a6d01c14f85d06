//! What only a task can tell `save_to`: which names are its own, and when it has succeeded.
//!
//! A task's links and empty directories are saved when it succeeds, under the names that they have by
//! then. Outside `weir run` they are saved at once, and taken back if their maker renames them.

use std::collections::hash_map::Entry as Slot;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::{StreamExt, stream};
use weir_core::{
    Action, DirId, DirView, Entry, Errand, Generation, Kind, Name, Outcome, Query, Refusal,
    Request, State, Topic,
};
use weir_node::awaiting::Place;
use weir_node::{Node, Walked};

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::tasks::made::REMEMBERED;
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

const LOOKS_AT_ONCE: usize = 16;

/// Notes a new directory or link.
pub(crate) async fn made(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    if node.pipeline().targets().is_empty() {
        task.made.names.lock().has_unnoted = true;
        return Ok(());
    }
    let is_remembered = {
        let others = &mut task.made.names.lock().others;
        let named = call.fs.inodes.named(place.clone(), entry);
        others.len() < REMEMBERED && others.insert(entry.inode, named).is_none()
    };
    if is_remembered && task.step.is_some() {
        return Ok(());
    }
    let make = to_make(node, place.dir, &place.path, entry);
    let make = call.wait(&place.path, Awaited::Cluster, make).await?;
    add_errands(call, &place.path, Vec::from_iter(make)).await
}

/// Follows the removal of a name.
pub(crate) async fn unmade(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    if is_lost_unsaved(call, place, entry) {
        let excused = call.logged(&place.path, call.fs.node.excuse_lost(&place.path)).await?;
        excused.map_err(|refusal| Why::from(refusal).at(&place.path))?;
    }
    let withdrawals = to_withdraw(call, &place.path, entry);
    if withdrawals.is_empty() || !takes_copy(call, &place.path) {
        return Ok(());
    }
    add_errands(call, &place.path, withdrawals).await
}

/// Whether a name of the caller's own takes its copy along when it leaves `path`. The copy of an undeclared store stays
/// whole.
pub(crate) fn takes_copy(call: &Call, path: &Name) -> bool {
    !call.process().keeps_copies.load(Relaxed) && call.fs.node.pipeline().store_of(path).is_none()
}

fn is_lost_unsaved(call: &Call, place: &Place, entry: &Entry) -> bool {
    entry.generations().any(|it| it.is_lost() && !it.saved)
        && call.fs.node.save_to(&place.path).is_some()
}

/// Follows a rename of what was `entry`. The shards see to what is owed at the new path, but for a link,
/// and for the links and empty directories of a task that runs.
pub(crate) async fn moved(call: &Call, from: &Place, to: &Place, entry: &Entry) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let mut errands = Vec::new();
    if let Kind::Symlink(_) = entry.kind
        && (task.step.is_none() || !task.made.has(entry))
    {
        let make = to_make(node, to.dir, &to.path, entry);
        errands.extend(call.wait(&to.path, Awaited::Cluster, make).await?);
    }
    if matches!(entry.kind, Kind::Dir(_)) && node.pipeline().saves_within(&to.path) {
        let others = others_leaves(node, task, to, entry);
        errands.extend(call.wait(&to.path, Awaited::Cluster, others).await?);
    }
    if node.pipeline().saves_within(&from.path) {
        // Only now, since files may have committed under their old paths until the rename was over.
        let tree = tree(node, from.dir, &from.path, entry);
        let tree = call.wait(&to.path, Awaited::Cluster, tree).await?;
        let taking = Vec::from_iter(tree.iter().filter(|it| takes_copy(call, &it.path)));
        let withdrawals = call.logged(&to.path, dated_withdrawals(call, taking)).await?;
        errands.extend(withdrawals.map_err(|refusal| Why::from(refusal).at_output(&to.path))?);
    }
    errands.reverse();
    add_errands(call, &to.path, errands).await
}

/// A renamed file may come back and leave again, which its withdrawal must not speak for.
async fn dated_withdrawals(
    call: &Call,
    moved: Vec<&Walked>,
) -> std::result::Result<Vec<Errand>, Refusal> {
    let (mut versions, mut errands) = (HashMap::new(), Vec::new());
    for Walked { dir, path, entry } in moved {
        for mut errand in to_withdraw(call, path, entry) {
            if let Action::Withdraw { .. } = errand.action {
                errand.at = Some(match versions.entry(dir.shard()) {
                    Slot::Occupied(slot) => *slot.get(),
                    Slot::Vacant(slot) => {
                        *slot.insert(call.fs.node.next_version(dir.shard()).await?)
                    }
                });
            }
            errands.push(errand);
        }
    }
    Ok(errands)
}

/// What saves the links and empty directories that other tasks have made in a directory that has come to `to`. One that
/// is ending may have looked for its own already.
async fn others_leaves(node: &Node, task: &TaskState, to: &Place, entry: &Entry) -> Vec<Errand> {
    let (tree, mut errands) = (tree(node, to.dir, &to.path, entry).await, Vec::new());
    let parents: HashSet<&[u8]> = tree.iter().map(|it| it.path.split().0).collect();
    for leaf in tree.iter().filter(|it| !parents.contains(&it.path[..])) {
        let maker = match &leaf.entry.kind {
            Kind::Symlink(link) => link.maker,
            &Kind::Dir(dir) => node.look(dir, |view| view.info().maker).await,
            Kind::File(_) | Kind::Pipe => None,
        };
        if maker.is_some() && maker != task.identity.attempt {
            errands.extend(to_make(node, leaf.dir, &leaf.path, &leaf.entry).await);
        }
    }
    errands
}

/// Takes back what may have been saved of one of this task's own names. The copy of a freed file stays.
fn to_withdraw(call: &Call, path: &Name, entry: &Entry) -> Vec<Errand> {
    let task = &call.process().task;
    let of_file = |file: &Generation| match file.state {
        State::Committed(sum) if has_written(&call.fs, task, file) => {
            Some(Action::Withdraw { generation: file.id, sum })
        }
        _ => None,
    };
    let actions = match &entry.kind {
        _ if call.fs.node.save_to(path).is_none() => Vec::new(),
        Kind::File(_) => entry.generations().filter_map(of_file).collect(),
        _ if !task.made.has(entry) => Vec::new(),
        Kind::Dir(_) => vec![Action::WithdrawFolder],
        Kind::Symlink(link) => vec![Action::WithdrawLink { target: link.target.clone() }],
        Kind::Pipe => Vec::new(),
    };
    actions.into_iter().map(|action| Errand::new(path.clone(), 0, action)).collect()
}

/// A commit may be in the log a moment before its task hears of it.
fn has_written(fs: &Fs, task: &TaskState, file: &Generation) -> bool {
    fs.growing_files.get(file.id).is_some_and(|it| it.has_task(|writer| writer.key == task.key))
        || task.made.names.lock().files.contains(&file.id)
        || task.identity.attempt.is_some_and(|own| {
            file.signature == Some(own.signature())
                || file.author == Some(weir_core::Author::Task(own))
        })
}

async fn add_errands(call: &Call, path: &Name, errands: Vec<Errand>) -> Result<()> {
    if errands.is_empty() {
        return Ok(());
    }
    let added = call.logged(path, call.fs.node.add_errands(&errands)).await?;
    added.map_err(|refusal| Why::from(refusal).at_output(path))
}

/// For a task that has exited 0.
pub(crate) async fn save_dirs(fs: &Fs, task: &TaskState) -> std::result::Result<(), Refusal> {
    let others = std::mem::take(&mut task.made.names.lock().others);
    let dir_of = |named: &Arc<NamedFile>| match named.last_entry().kind {
        Kind::Dir(dir) => Some(dir),
        _ => None,
    };
    let dirs: HashSet<_> = others.values().filter_map(dir_of).collect();
    let (node, mut errands) = (&fs.node, unnoted(&fs.node, task).await?);
    // It has redone their work, so their directories now count as finished.
    for failed in task.others.mended().into_iter().filter(|_| !node.pipeline().targets().is_empty())
    {
        errands.extend(node.left_by(failed).await?);
    }
    let is_own = |entry: &Entry| others.contains_key(&entry.inode);
    let mut unseen = others.clone();
    unseen.retain(|_, it| !it.unlinked.load(Relaxed));
    for named in
        others.values().filter(|it| !it.unlinked.load(Relaxed) && !dirs.contains(&it.dir()))
    {
        let Place { dir, name, .. } = named.place();
        let (top, entry) =
            node.look(dir, |view| (view.info().path.join(&name), view.get(&name))).await;
        let entry = entry.filter(|it| it.inode == named.inode);
        let Some(entry) = entry.filter(|_| node.pipeline().saves_within(&top)) else { continue };
        let tree = tree(node, dir, &top, &entry).await;
        tree.iter().for_each(|it| drop(unseen.remove(&it.entry.inode)));
        let parents: HashSet<&[u8]> = tree.iter().map(|it| it.path.split().0).collect();
        for leaf in tree.iter().filter(|it| is_own(&it.entry) && !parents.contains(&it.path[..])) {
            errands.extend(to_make(node, leaf.dir, &leaf.path, &leaf.entry).await);
        }
    }
    let strays = Vec::from_iter(unseen.values().map(|named| to_make_if_moved(node, named)));
    let strays: Vec<_> = stream::iter(strays).buffered(LOOKS_AT_ONCE).collect().await;
    errands.extend(strays.into_iter().flatten());
    node.add_errands(&errands).await
}

/// For a link or empty directory that another node may have moved to a saved path, of which this one is not told.
async fn to_make_if_moved(node: &Node, named: &NamedFile) -> Option<Errand> {
    let entry = named.last_entry();
    if let Kind::Dir(dir) = entry.kind {
        let path_if_empty = |view: &DirView| {
            let is_empty = view.info().exists && view.entries().next().is_none();
            is_empty.then(|| view.info().path.clone())
        };
        node.look(dir, path_if_empty).await?;
        node.sync(Topic::Dir(dir)).await;
        return to_make(node, dir, &node.look(dir, path_if_empty).await?, &entry).await;
    }
    let Place { dir, name, .. } = named.place();
    node.sync(Topic::Dir(dir)).await;
    let (path, now) = node.look(dir, |view| (view.info().path.join(&name), view.get(&name))).await;
    to_make(node, dir, &path, &now.filter(|it| it.inode == named.inode)?).await
}

/// What saves the links and empty directories that a task has no note of: those of its earlier attempts, and its
/// own from before any rule had a `save_to`.
async fn unnoted(node: &Node, task: &TaskState) -> std::result::Result<Vec<Errand>, Refusal> {
    let has_own = task.made.names.lock().has_unnoted;
    let may_have =
        (has_own || task.identity.may_have_leftovers) && !node.pipeline().targets().is_empty();
    let Some((own, step)) = task.identity.attempt.zip(task.step.clone()).filter(|_| may_have)
    else {
        return Ok(Vec::new());
    };
    let mut left = node.left_by(own).await?;
    // Another worker of a queue may pass for an earlier attempt.
    if !left.is_empty()
        && let Outcome::Numbers(mut running) =
            node.call(Request::Query(Query::Running(step))).await?
    {
        running.retain(|&number| number != own.number || !has_own);
        left.retain_mut(|it| it.unless_running.take().is_some_and(|it| !running.contains(&it)));
    }
    Ok(left)
}

/// `entry`, which is in `dir`, and all below it, parents first, by their paths if it is at `top`.
async fn tree(node: &Node, dir: DirId, top: &Name, entry: &Entry) -> Vec<Walked> {
    let mut tree = vec![Walked { dir, path: top.clone(), entry: entry.clone() }];
    if let Kind::Dir(dir) = entry.kind {
        node.walk(dir, |found| tree.push(Walked { path: top.join(&found.path), ..found })).await;
    }
    tree
}

async fn to_make(node: &Node, parent: DirId, path: &Name, entry: &Entry) -> Option<Errand> {
    node.save_to(path)?;
    let (action, number, at) = match &entry.kind {
        &Kind::Dir(dir) => (Action::MakeFolder, node.number_of(dir).await, None),
        Kind::Symlink(link) => {
            // `entry` may be from before a rename. One that has gone since goes before all else there.
            let rank = |view: &DirView| match view.get(path.split().1) {
                Some(now) if now.inode == entry.inode => (view.info().next_number(), now.version),
                _ => (view.info().number, 1),
            };
            node.sync(Topic::Dir(parent)).await;
            let (number, at) = node.look(parent, rank).await;
            (Action::MakeLink { target: link.target.clone() }, number, Some(at))
        }
        _ => return None,
    };
    Some(Errand { at, ..Errand::new(path.clone(), number, action) })
}
