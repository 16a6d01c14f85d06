//! What `save_to` needs to know of a task: which names are its own, and which folders it made.
//!
//! A task's links and empty folders are saved when it succeeds, under the names that they have by
//! then. Outside `weir run` they are saved at once, and taken back if their maker renames them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Action, Entry, Errand, Kind, Name, Refusal, State};
use weir_node::Node;
use weir_node::awaiting::Place;
use weir_rules::FileCommit;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::tasks::made::{Names, REMEMBERED};
use crate::tasks::task::TaskState;
use crate::tasks::versions::{SAMPLED_FILES, Tree, Version, staying, tree};
use crate::waits::waiters::Awaited;

/// A rename that waits holds locks of the kernel's, which other programs on its node need.
const SAVE_PATIENCE: std::time::Duration = std::time::Duration::from_secs(30);

/// Notes a new folder or link.
pub(crate) async fn made(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    if node.pipeline().files.iter().all(|rule| rule.save_to.is_none()) {
        return Ok(());
    }
    let is_remembered = {
        let others = &mut task.identity.made.names.lock().others;
        let named = call.fs.inodes.named(place.clone(), entry);
        others.len() < REMEMBERED && others.insert(entry.inode, named).is_none()
    };
    replace_early(call, &place.path, entry).await?;
    if is_remembered && task.step.is_some() {
        return Ok(());
    }
    add_errands(call, &place.path, Vec::from_iter(to_make(node, &place.path, entry))).await
}

/// Follows the removal of a name.
pub(crate) async fn unmade(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    if matches!(entry.kind, Kind::Dir(_)) && call.fs.node.save_to(&place.path).is_some() {
        let removed = &mut call.process().task.identity.made.names.lock().removed_folders;
        removed.extend((removed.len() < REMEMBERED).then(|| place.path.clone()));
    }
    add_errands(call, &place.path, Vec::from_iter(to_withdraw(call, &place.path, entry))).await
}

/// Comes before a rename. Another task's files that would not be saved under their new names are
/// first saved under the old. Gives what is to be told to [`moved`].
pub(crate) async fn will_move(
    call: &Call,
    from: &Name,
    to: &Name,
    entry: &Entry,
    replaced: Option<&Entry>,
) -> Result<Tree> {
    let (node, made) = (&call.fs.node, &call.process().task.identity.made);
    if !saves_within(node, from) && !saves_within(node, to) {
        return Ok(Tree::new());
    }
    let tree = call.wait(from, Awaited::Cluster, tree(node, entry)).await?;
    let would_be_lost = |(below, entry): &(Name, Entry)| {
        entry.generations().any(|it| matches!(it.state, State::Committed(_)) && !it.saved)
            && !made.has(entry)
            && call.fs.growing_here(entry).is_none()
            && node.save_to(&join(from, below)).is_some()
            && node.save_to(&join(to, below)).is_none()
    };
    if tree.iter().any(would_be_lost) {
        let saved = tokio::time::timeout(SAVE_PATIENCE, node.await_saved(from));
        drop(call.wait(from, Awaited::Cluster, saved).await?.map_err(|_| Why::Unsaved.at(from))?);
    }
    replace_early(call, to, entry).await?;
    if from != to {
        let announced = call.logged(to, announce_move(call, to, &tree, replaced)).await?;
        announced.map_err(|refusal| Why::from(refusal).at_output(to))?;
    }
    Ok(tree)
}

/// Committed files that come to `to` by a rename are saved there at once.
async fn announce_move(
    call: &Call,
    to: &Name,
    moved: &Tree,
    replaced: Option<&Entry>,
) -> std::result::Result<(), Refusal> {
    let (node, identity, top) = (&call.fs.node, call.identity(), &moved[0].1);
    let is_committed =
        |entry: &Entry| entry.file().is_some_and(|it| it.current.state.sum().is_some());
    if is_committed(top) && identity.made.has(top) {
        return identity.announce(node, to, top.inode).await;
    }
    if let Some(replaced) = replaced
        && tree(node, replaced).await.len() > 1
    {
        // The rename will be refused.
        return Ok(());
    }
    let mut errands = Vec::new();
    for (folder, tree) in products(node, to, moved, |_| true) {
        if let Some(files) = sample(&tree).filter(|_| tree.iter().any(|(_, it)| is_committed(it))) {
            errands
                .extend(Version::default().errand(node, &folder, files, Vec::new(), false).await);
        }
    }
    node.add_errands(&errands).await
}

pub(crate) async fn moved(call: &Call, from: &Name, to: &Name, tree: &Tree) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let withdrawn =
        tree.iter().rev().filter_map(|(below, it)| to_withdraw(call, &join(from, below), it));
    let made = (tree.iter())
        .filter(|(_, entry)| task.step.is_none() || !task.identity.made.has(entry))
        .filter_map(|(below, entry)| to_make(node, &join(to, below), entry));
    add_errands(call, to, withdrawn.chain(made).collect()).await
}

/// A folder comes where this task has removed one. The old version is set aside now, unless the
/// new one's files wait for the task's end, when [`save_folders`] does it.
async fn replace_early(call: &Call, path: &Name, entry: &Entry) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let waits_for_end = task.step.is_some()
        && task.identity.made.has(entry)
        && node.pipeline().file_rule(path).is_some_and(|rule| rule.commit == FileCommit::Exit);
    if waits_for_end
        || !matches!(entry.kind, Kind::Dir(_))
        || !task.identity.made.names.lock().removed_folders.remove(path)
    {
        return Ok(());
    }
    let mut version = Version::default();
    version.is_sure = true;
    let replace = version.errand(node, path, Vec::new(), Vec::new(), false);
    let replace = call.wait(path, Awaited::Cluster, replace).await?;
    add_errands(call, path, Vec::from_iter(replace)).await
}

/// Takes back what may have been saved of one of this task's own names.
fn to_withdraw(call: &Call, path: &Name, entry: &Entry) -> Option<Errand> {
    let task = &call.process().task;
    let action = match &entry.kind {
        _ if !task.identity.made.has(entry) => return None,
        Kind::File(file) => Action::WithdrawFile {
            bytes: file.current.state.sum()?.bytes,
            mtime_ns: entry.meta.mtime_ns,
        },
        Kind::Dir(_) => Action::WithdrawFolder,
        Kind::Symlink(link) if task.step.is_none() => {
            Action::WithdrawLink { target: link.target.clone() }
        }
        _ => return None,
    };
    errand(&call.fs.node, path, action)
}

async fn add_errands(call: &Call, path: &Name, errands: Vec<Errand>) -> Result<()> {
    if errands.is_empty() {
        return Ok(());
    }
    let added = call.logged(path, call.fs.node.add_errands(&errands)).await?;
    added.map_err(|refusal| Why::from(refusal).at_output(path))
}

/// For a task that has exited 0, before its files commit.
pub(crate) async fn save_folders(fs: &Fs, task: &TaskState) -> std::result::Result<(), Refusal> {
    let Names { others, removed_folders, announced, .. } =
        &std::mem::take(&mut *task.identity.made.names.lock());
    let dir_of = |named: &Arc<NamedFile>| match named.last_entry().kind {
        Kind::Dir(dir) => Some(dir),
        _ => None,
    };
    let dirs: HashSet<_> = others.values().filter_map(dir_of).collect();
    let (node, mut errands) = (&fs.node, Vec::new());
    let mut versions = std::mem::take(&mut *task.identity.made.versions.lock().await);
    for named in
        others.values().filter(|it| !it.unlinked.load(Relaxed) && !dirs.contains(&it.dir()))
    {
        let Place { dir, name, .. } = named.place();
        let (top, entry) =
            node.look(dir, |view| (view.info().path.join(&name), view.get(&name))).await;
        let Some(entry) = entry.filter(|it| it.inode == named.inode && saves_within(node, &top))
        else {
            continue;
        };
        let tree = tree(node, &entry).await;
        let is_own = |entry: &Entry| match fs.growing_here(entry) {
            Some(growing) => growing.has_task(|writer| writer.key == task.key),
            None => others.contains_key(&entry.inode) || announced.contains(&entry.inode),
        };
        for (folder, tree) in products(node, &top, &tree, is_own) {
            let (version, files) = (versions.of(&folder, &tree[0].1), sample(&tree));
            let was_removed = removed_folders.contains(&folder);
            version.is_sure |= was_removed;
            if was_removed || files.is_some() {
                let has_saved = tree.iter().any(|(_, entry)| announced.contains(&entry.inode));
                let stays = if has_saved { staying(&tree) } else { Vec::new() };
                errands.extend(
                    version.errand(node, &folder, files.unwrap_or_default(), stays, false).await,
                );
            }
        }
        let parents: HashSet<&[u8]> = tree.iter().skip(1).map(|(path, _)| path.split().0).collect();
        let leaves = tree.iter().filter(|(path, it)| is_own(it) && !parents.contains(&path[..]));
        errands.extend(leaves.filter_map(|(path, entry)| to_make(node, &join(&top, path), entry)));
    }
    node.add_errands(&errands).await
}

/// The topmost saved folders in the tree at `top` that hold only what `is_own`, each with its own tree.
fn products(
    node: &Node,
    top: &Name,
    tree: &Tree,
    is_own: impl Fn(&Entry) -> bool,
) -> HashMap<Name, Tree> {
    let ancestors = |path: &Name| {
        let ends = (0..path.len()).filter(|&end| path[end] == b'/').chain([path.len()]);
        ends.map(|end| Name::from(&path[..end])).collect::<Vec<_>>()
    };
    let tree = || tree.iter().map(|(below, entry)| (join(top, below), entry));
    let foreign = tree().filter(|(_, entry)| !is_own(entry));
    let shared: HashSet<Name> = foreign.flat_map(|(path, _)| ancestors(&path)).collect();
    let mut products = HashMap::<Name, Tree>::new();
    for (path, entry) in tree().filter(|(path, _)| !shared.contains(path)) {
        match ancestors(&path).into_iter().find(|folder| products.contains_key(folder)) {
            Some(folder) => {
                let below = path[folder.len() + 1..].into();
                products.entry(folder).or_default().push((below, entry.clone()));
            }
            None if matches!(entry.kind, Kind::Dir(_)) && node.save_to(&path).is_some() => {
                products.insert(path, vec![(Name::default(), entry.clone())]);
            }
            None => {}
        }
    }
    products
}

/// The first few files of a folder. One file more in a folder of results is no new version of it.
fn sample(tree: &Tree) -> Option<Vec<Name>> {
    let files = tree.iter().filter(|(_, entry)| entry.file().is_some()).take(SAMPLED_FILES);
    Some(Vec::from_iter(files.map(|(path, _)| path.clone()))).filter(|files| files.len() >= 2)
}

fn join(top: &Name, below: &Name) -> Name {
    if below.is_empty() { top.clone() } else { top.join(below) }
}

fn saves_within(node: &Node, path: &Name) -> bool {
    let pipeline = node.pipeline();
    let mut saving = pipeline.files.iter().filter(|rule| rule.save_to.is_some());
    saving.any(|rule| rule.path.matches(path) || rule.path.can_match_below(path))
}

fn to_make(node: &Node, path: &Name, entry: &Entry) -> Option<Errand> {
    match &entry.kind {
        Kind::Dir(_) => errand(node, path, Action::MakeFolder),
        Kind::Symlink(link) => errand(node, path, Action::MakeLink { target: link.target.clone() }),
        _ => None,
    }
}

fn errand(node: &Node, path: &Name, action: Action) -> Option<Errand> {
    Some(Errand { path: path.clone(), save_to: node.save_to(path)?, action })
}
