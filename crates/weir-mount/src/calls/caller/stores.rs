//! Where each kind of call meets a store. [`weir_fs::stores`] decides.

use weir_core::{DirId, Entry, File, Kind, Name, Refusal, State};
use weir_fs::inputs::store::{Door, Need, await_open, knock};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::locks::Lock;
use crate::handles::handle::Handle;
use crate::waits::waiters::Awaited;

/// For a call that holds no lock of the kernel's, and so can wait. False if `dir` is in no store.
pub(crate) async fn enter(call: &Call, dir: DirId, path: &Name, need: Need) -> Result<bool> {
    loop {
        match knock(call, dir, path, need).await? {
            Door::Outside => return super::undeclared::check_input(call, path).map(|()| false),
            Door::Open => return Ok(true),
            Door::FirstRead(folder, top, id) => {
                let task = &call.process().task;
                task.gatherer().inspect(|it| it.enters_store(folder));
                let place = || Place { dir, name: top.split().1.into(), path: top.clone() };
                task.run.as_ref().inspect(|run| run.note_opened(&call.fs.node, place, id));
                if let Some(timing) = task.timing() {
                    call.wait(path, Awaited::Cluster, timing.entered(&top)).await?;
                }
                task.sources.opened(&call.fs.node.pipeline(), top, id, None);
                return Ok(true);
            }
            Door::Shut(top) => Box::pin(await_open(call, &top)).await?,
        }
    }
}

/// Waits for the store that a placeholder at `path` stands for a part of. False if it is of none.
pub(crate) async fn await_behind(call: &Call, path: &Name) -> Result<bool> {
    let top = call.fs.node.pipeline().store_top(path).map(Name::from);
    let Some(top) = top else { return Ok(false) };
    Box::pin(await_open(call, &top)).await.map(|()| true)
}

/// Comes before a name is made, written over or removed.
pub(crate) async fn will_change(call: &Call, place: &Place, removes: bool) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let top = node.look(place.dir, |view| Some(view.info().store()?.top));
    match call.wait(&place.path, Awaited::Cluster, top).await? {
        Some(top) if !task.stores.is_writing(top) => {
            let begun = task.stores.will_change(node, task.identity.attempt, top, removes);
            call.logged(&place.path, Box::pin(begun)).await?.map_err(|why| why.at(&place.path))
        }
        _ => Ok(()),
    }
}

/// Whether a lock can be granted by this node alone, in a store that only the caller's task can change.
///
/// A read lock there has no other writer to keep out, and no other task can open a file that this version has added.
/// Scripts use `flock` to guard other things as well, so that goes to the log.
pub(crate) fn needs_no_claim(call: &Call, handle: &Handle, lock: &Lock) -> bool {
    let (task, named) = (&call.process().task, &handle.file.named);
    let is_added = |file: &File| {
        file.previous.is_none()
            && file.current.state == State::Growing
            && file.current.task() == task.identity.attempt
    };
    !lock.is_flock
        && !task.has_kin()
        && handle.opener.task.key == task.key
        && task.stores.writes_alone(&call.fs.node, task.step.as_deref(), named.dir())
        && (lock.exclusive == Some(false) || named.last_entry().file().is_some_and(is_added))
}

/// Only a folder can be a store, and a file with its name would not be saved.
pub(crate) fn refuse_file(call: &Call, path: &Name) -> Result<()> {
    match call.fs.node.pipeline().rule_of_store(path) {
        Some(_) => {
            Err(Why::Unsupported("file under a name that its rule gives to a store").at(path))
        }
        None => Ok(()),
    }
}

/// Comes before anything else is done for a rename. Nothing crosses a store's border, so `mv` copies. The folders
/// that it brings to the paths of stores become stores.
pub(crate) async fn will_rename(call: &Call, from: &Place, to: &Place) -> Result<()> {
    let (node, task, pipeline) = (&call.fs.node, &call.process().task, call.fs.node.pipeline());
    let around = async |place: &Place| {
        call.look(place.dir, &place.path, |view| view.info().store().map(|it| it.top)).await
    };
    let (store, crossing) = (around(from).await?, Why::from(Refusal::CrossShard).at(&to.path));
    if store != around(to).await? {
        return Err(crossing);
    }
    // The new name is refused before the old one's removal can fail the store.
    if store.is_some() {
        will_change(call, to, false).await?;
    }
    let entry = call.entry_at(from).await?.filter(|_| store.is_none() && pipeline.has_stores());
    let Some(entry) = entry else { return Ok(()) };
    let Kind::Dir(dir) = entry.kind else {
        return entry.file().map_or(Ok(()), |_| refuse_file(call, &to.path));
    };
    let mut folders = vec![(from.clone(), to.path.clone(), entry)];
    if pipeline.rule_of_store(&to.path).is_some() {
        if from.dir.shard() != to.dir.shard() {
            return Err(crossing);
        }
    } else if pipeline.stores().any(|(rule, _)| rule.path.can_match_below(&to.path)) {
        let walked = node.walk(dir, |found| {
            let (name, path) = (found.path.split().1.into(), from.path.join(&found.path));
            folders.push((
                Place { dir: found.dir, name, path },
                to.path.join(&found.path),
                found.entry,
            ));
        });
        call.wait(&from.path, Awaited::Cluster, walked).await?;
    }
    for (place, path, entry) in folders {
        if let Entry { kind: Kind::Dir(top), store: None, .. } = entry
            && pipeline.rule_of_store(&path).is_some()
        {
            let adopted = task.stores.adopt(node, task.identity.attempt, &place, top, &path);
            call.logged(&path, adopted).await?.map_err(|refusal| Why::from(refusal).at(&path))?;
        }
    }
    Ok(())
}
