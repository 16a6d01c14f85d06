//! Saved folders that a task changes in place: what it deletes from one must leave that folder's copy.
//!
//! It is doing so if it also writes there, and the folder is one task's work. That is known only when it
//! succeeds. Until then the log remembers the names too, for its retry or `weir accept`.

use std::collections::{BTreeMap, HashMap, HashSet};

use weir_core::{
    Attempt, Author, DirId, Entry, Errand, Generation, Gone, Kind, MOST_THINNED, Name, Refusal,
};
use weir_node::awaiting::Place;
use weir_node::{Node, Walked};

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::tasks::made::{REMEMBERED, Thinned};
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

pub(super) fn is_product(node: &Node, folder: &[u8]) -> bool {
    node.pipeline().product_saved_to(folder).is_some()
}

/// Comes before a name is removed.
pub(crate) async fn note(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    let name = Walked { dir: place.dir, path: place.path.clone(), entry: entry.clone() };
    note_all(call, place, &[name]).await
}

/// Notes that these names go, which are `place` or below it. One that has moved has a number beyond those
/// of its old path's debts.
pub(super) async fn note_all(call: &Call, place: &Place, going: &[Walked]) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let Some(attempt) = task.identity.attempt.filter(|_| task.step.is_some()) else {
        return Ok(());
    };
    let (above, mut product, mut unlogged) = (place.path.split().0, None, Vec::new());
    for Walked { dir, path, entry } in going {
        let is_folder = matches!(entry.kind, Kind::Dir(_));
        let mut gone = Gone { path: path.clone(), number: 0, is_folder, was_makers: false };
        if task.identity.made.has(entry) {
            continue;
        } else if !is_product(node, above) {
            unlogged.extend((is_folder && is_product(node, path)).then_some(gone));
            continue;
        }
        let (top, maker) = match product {
            Some(product) => product,
            None => call.wait(path, Awaited::Cluster, product_of(node, place.dir, above)).await?,
        };
        product = Some((top, maker));
        let number = call.wait(path, Awaited::Cluster, node.number_of(*dir)).await?;
        // The view may not have the floor yet that its file came at.
        gone.number = entry.generations().map(|it| it.number).fold(number, u64::max);
        gone.was_makers = entry.generations().any(|it| it.is_by(maker));
        let names = &mut *task.identity.made.names.lock();
        if names.thinned_names < REMEMBERED {
            names.thinned_names += 1;
            unlogged.extend((names.thinned_names <= MOST_THINNED).then(|| gone.clone()));
            let thinned = names.thinned.entry(top).or_default();
            entry.generations().for_each(|it| thinned.note_file(it));
            thinned.names.push((Some(*dir), gone));
        }
    }
    if unlogged.is_empty() {
        return Ok(());
    }
    task.identity.made.names.lock().has_logged_thinning = true;
    let noted = call.logged(&place.path, node.note_thinned(attempt, unlogged)).await?;
    noted.map_err(|refusal| Why::from(refusal).at_output(&place.path))
}

/// Takes up what a retry's earlier attempts have deleted, unless that has been done.
pub(super) async fn recall(node: &Node, task: &TaskState) -> std::result::Result<(), Refusal> {
    let is_due = task.identity.is_retry && !task.identity.made.names.lock().has_recalled;
    let Some(own) =
        task.identity.attempt.filter(|_| is_due && !node.pipeline().targets().is_empty())
    else {
        return Ok(());
    };
    let mut found = Vec::new();
    for gone in node.thinned_before(own).await? {
        found.push((place_of(node, &gone).await, gone));
    }
    let names = &mut *task.identity.made.names.lock();
    if !std::mem::replace(&mut names.has_recalled, true) {
        for (product, gone) in found {
            names.has_logged_thinning = true;
            names.removed_folders.extend(gone.is_folder.then(|| gone.path.clone()));
            if let Some((top, dir)) = product {
                names.thinned.entry(top).or_default().names.push((dir, gone));
            }
        }
    }
    Ok(())
}

/// The top of the saved folder that a name has gone from, and its own directory, unless that has gone too.
async fn place_of(node: &Node, gone: &Gone) -> Option<(DirId, Option<DirId>)> {
    let parent = gone.path.split().0;
    let mut above = Name::from(parent);
    while !above.is_empty() && is_product(node, &above) {
        if let Ok(Kind::Dir(dir)) = node.resolve(&above, false).await.map(|it| it.1.kind) {
            let top = product_of(node, dir, &above).await.0;
            return Some((top, (above[..] == *parent).then_some(dir)));
        }
        above = above.split().0.into();
    }
    None
}

/// The topmost saved folder, from `dir` at `path` upwards, down from which one task has made all, and that task.
async fn product_of(node: &Node, dir: DirId, path: &[u8]) -> (DirId, Option<Attempt>) {
    let maker_of = async |dir| node.look(dir, |view| view.info().maker).await;
    let (maker, mut top, mut path) = (maker_of(dir).await, dir, Name::from(path));
    loop {
        let above = Name::from(path.split().0);
        match node.resolve(&above, false).await.map(|(_, entry)| entry.kind) {
            Ok(Kind::Dir(dir))
                if !above.is_empty()
                    && is_product(node, &above)
                    && maker_of(dir).await.map(|it| it.key) == maker.map(|it| it.key) =>
            {
                (top, path) = (dir, above)
            }
            _ => return (top, maker),
        }
    }
}

/// For a task that has exited 0: logs `errands`, and after them those of its changes in place.
pub(super) async fn finish(
    fs: &Fs,
    task: &TaskState,
    mut errands: Vec<Errand>,
    has_written: impl Fn(&Generation) -> bool,
) -> std::result::Result<(), Refusal> {
    let node = &fs.node;
    recall(node, task).await?;
    let thinned = std::mem::take(&mut task.identity.made.names.lock().thinned);
    let mut changes = Changes::default();
    for (top, thinned) in thinned {
        changes.add_if_edit(node, top, thinned, &has_written).await?;
    }
    let edited = changes.edited();
    errands.extend(changes.errands());
    node.add_errands(&errands).await?;
    let has_logged = task.identity.made.names.lock().has_logged_thinning;
    match task.identity.attempt.filter(|_| has_logged) {
        Some(own) => node.end_thinning(own, task.identity.is_retry, edited).await,
        None => Ok(()),
    }
}

/// For tasks whose `failed` files have been accepted: their changes in place are now as over as they will be.
pub(crate) async fn finish_accepted(
    node: &Node,
    failed: &[Generation],
) -> std::result::Result<(), Refusal> {
    if failed.is_empty() || node.pipeline().targets().is_empty() {
        return Ok(());
    }
    for (task, names) in node.thinners(&Name::default()).await? {
        let is_its = |it: &&Generation| matches!(it.author, Some(Author::Task(by)) if by.number == task.number);
        let its: HashSet<_> = failed.iter().filter(is_its).map(|it| it.id).collect();
        if its.is_empty() {
            continue;
        }
        let (mut by_top, mut is_over) = (HashMap::<_, Thinned>::new(), true);
        for gone in names {
            match place_of(node, &gone).await {
                Some((top, dir)) => by_top.entry(top).or_default().names.push((dir, gone)),
                None => is_over = false,
            }
        }
        let is_accepted = |file: &Generation| matches!(file.author, Some(Author::Remains(of)) if its.contains(&of));
        let mut changes = Changes::default();
        for (top, thinned) in by_top {
            is_over &= changes.add_if_edit(node, top, thinned, is_accepted).await?;
        }
        let edited = changes.edited();
        node.add_errands(&changes.errands()).await?;
        if is_over {
            node.end_thinning(task, false, edited).await?;
        }
    }
    Ok(())
}

/// The names that changes in place have deleted, each with its folder's top and its [`Errand::at`].
#[derive(Default)]
struct Changes(Vec<(Name, Gone, Option<u64>)>);

impl Changes {
    /// Adds the names that have gone from `top`, if that was a change in place, and says whether it was.
    async fn add_if_edit(
        &mut self,
        node: &Node,
        top: DirId,
        mut thinned: Thinned,
        has_written: impl Fn(&Generation) -> bool,
    ) -> std::result::Result<bool, Refusal> {
        let (maker, path) = node.look(top, |it| (it.info().maker, it.info().path.clone())).await;
        let mut has_makers = thinned.names.iter().any(|(_, gone)| gone.was_makers);
        let mut is_written = false;
        let visit = |Walked { entry, .. }| {
            has_makers |= entry.generations().any(|it| it.is_by(maker));
            match entry.file().map(|file| &file.current) {
                Some(file) if has_written(file) => is_written = true,
                file => file.into_iter().for_each(|file| thinned.note_file(file)),
            }
        };
        node.walk(top, visit).await;
        if !(is_written && (has_makers || thinned.is_one_tasks())) {
            return Ok(false);
        }
        let left = still_gone(node, thinned.names, has_written).await?;
        self.0.extend(left.into_iter().map(|(gone, at)| (path.clone(), gone, at)));
        Ok(true)
    }

    fn errands(mut self) -> Vec<Errand> {
        // A folder goes once it is empty.
        self.0.sort_by(|(_, one, _), (_, other, _)| other.path.cmp(&one.path));
        self.0.into_iter().map(|(_, gone, at)| Errand { at, ..gone.errand() }).collect()
    }

    fn edited(&self) -> Vec<(Name, Gone)> {
        self.0.iter().take(MOST_THINNED).map(|(top, gone, _)| (top.clone(), gone.clone())).collect()
    }
}

/// Leaves out the names that have been used again, and ranks the others before any file that comes later.
async fn still_gone(
    node: &Node,
    names: Vec<(Option<DirId>, Gone)>,
    has_written: impl Fn(&Generation) -> bool,
) -> std::result::Result<Vec<(Gone, Option<u64>)>, Refusal> {
    let (mut versions, mut left) = (BTreeMap::new(), Vec::new());
    for (dir, gone) in names {
        let shard = dir.map(DirId::shard);
        if let Some(shard) = shard.filter(|shard| !versions.contains_key(shard)) {
            versions.insert(shard, node.next_version(shard).await?);
        }
        let is_used = node.resolve(&gone.path, false).await.is_ok_and(|(_, entry)| {
            let is_saved = |it: &Generation| it.state.sum().is_some() || has_written(it);
            matches!(entry.kind, Kind::Symlink(_)) || entry.generations().any(is_saved)
        });
        left.extend((!is_used).then(|| (gone, shard.map(|shard| versions[&shard]))));
    }
    Ok(left)
}
