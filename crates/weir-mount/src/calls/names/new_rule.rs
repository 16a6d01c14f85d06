//! A renamed file is judged by its new name's rule, also when it moves with its directory.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Author, DirId, DirView, Entry, Generation, Kind, Name, Refusal, State, Topic};
use weir_fs::stat::committed_bytes;
use weir_node::awaiting::{Place, are_committed};
use weir_rules::FileCommit;
use weir_tasks::Terms;

use crate::calls::call::Call;
use crate::calls::names::hard_links;
use crate::calls::write::current_entry;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Result, Why};
use crate::growing::file::{GrowingFile, Hold};
use crate::waits::waiters::Awaited;

/// Another step's task must not take a growing file from its rule, and so have it commit early.
pub(crate) fn may_change_rule(call: &Call, growing: &GrowingFile, path: &Name) -> bool {
    let Some(step) = &call.process().task.step else { return true };
    call.fs.node.pipeline().file_rule(path).is_none()
        || growing.has_task(|task| task.step.as_ref() == Some(step))
        || growing.has_author(call.process())
}

/// Whether a file at `to` would free inputs for the work of the task that moves it, and that work is incomplete
/// or is an attempt's. A copy takes that task's mark, and fails with it.
fn frees_for_its_mover(call: &Call, to: &Name) -> bool {
    let task = &call.process().task;
    call.fs.node.pipeline().awaiting(to).any(|rule| rule.any_version)
        && (task.work().is_some() || task.run.is_some() && task.gaps.mark.lock().is_some())
}

/// Whether a committed file has yet to meet the rule of the name that it is being given.
pub(crate) async fn must_grow_again(
    call: &Call,
    file: &Generation,
    from: &Place,
    to: &Name,
    terms: &Terms,
) -> bool {
    let Ok(bytes) = committed_bytes(file) else { return false };
    let old = call.terms(&from.path);
    match terms.commit {
        _ if frees_for_its_mover(call, to) => true,
        _ if terms.is_unruled => false,
        _ if call.process().task.work().is_some() => true,
        // Its task may still run, and have yet to give it its last name.
        _ if terms.outlasts_tasks && !old.outlasts_tasks && old.commit != FileCommit::Exit => true,
        FileCommit::Close | FileCommit::Closes(1) => false,
        FileCommit::Bytes(wanted) => {
            bytes != wanted || file.shape.flaws.holes != weir_core::Holes::NONE
        }
        FileCommit::Closes(_) | FileCommit::Exit => old.is_unruled || old.commit != terms.commit,
        FileCommit::After(_) => !are_committed(&call.fs.node, &terms.prerequisites).await,
    }
}

/// Files that grow below a renamed directory are judged by their new paths' rules. Their shapes
/// are in the log and stay, so one that has declared another size keeps its rule.
pub(crate) fn follow_directory(call: &Call, from: &Name, to: &Name) {
    for growing in call.fs.growing_files.within(from) {
        let place = growing.named.place();
        let Some(below) = place.path.strip_prefix(&*from.join(b"")) else { continue };
        let path = to.join(below);
        let terms = call.terms(&path);
        growing.writer.raise_copies(terms.shape.copies);
        if !growing.named.unlinked.load(Relaxed)
            && may_change_rule(call, &growing, &place.path)
            && !growing.has_other_size(&terms)
        {
            growing.take_terms(terms);
        }
        growing.note_move(&call.process().task, &place.path);
        growing.named.moved(Place { path, ..place });
    }
}

/// The files below a directory that is about to move, which do not commit while this lives.
#[derive(Default)]
pub(crate) struct HeldBelow {
    growing: Vec<Hold>,
    /// Copies of committed files. Should the directory stay, they commit as they are: they have met the
    /// rule of that place.
    regrown: Vec<Hold>,
    pub may_have_moved: bool,
}

impl Drop for HeldBelow {
    fn drop(&mut self) {
        for growing in self.regrown.iter().filter(|_| !self.may_have_moved).map(Hold::growing) {
            growing.set_terms(Terms { shape: growing.writer.shape(), ..Terms::scratch() });
        }
    }
}

/// Readies the files below a directory that is about to move, for [`follow_directory`]. Those that
/// have not met their new rule grow again.
pub(crate) async fn hold_below(
    call: &Call,
    top: DirId,
    from: &Name,
    to: &Name,
    replaced: Option<&Entry>,
) -> Result<HeldBelow> {
    let pipeline = call.fs.node.pipeline();
    let has_rules = |path: &Name| {
        let mut rules = pipeline.files.iter().filter(|rule| rule.commit != FileCommit::Close);
        rules.any(|rule| rule.path.can_match_below(path))
            || (pipeline.directories.iter())
                .any(|rule| rule.path.matches(path) || rule.path.can_match_below(path))
    };
    // Nothing need be copied for a rename that is sure to be refused.
    if let Some(&Entry { kind: Kind::Dir(other), .. }) = replaced.filter(|_| has_rules(to)) {
        call.wait(to, Awaited::Cluster, call.fs.node.sync(Topic::Dir(other))).await?;
        if call.look(other, to, |view| view.entries().next().is_some()).await? {
            return Err(Why::from(Refusal::NotEmpty).at(to));
        }
    }
    correct_paths(call, from).await?;
    if call.fs.growing_files.within(from).next().is_some() {
        let withheld = call.logged(to, call.fs.node.withhold_unedited(top, to)).await?;
        withheld.map_err(|refusal| Why::from(refusal).at(to))?;
    }
    let (mut held, mut pending) = (HeldBelow::default(), vec![(top, from.clone(), to.clone())]);
    while let Some((dir, from, to)) = pending.pop() {
        if !has_rules(&to) {
            continue;
        }
        call.wait(&from, Awaited::Cluster, call.fs.node.sync(Topic::Dir(dir))).await?;
        for (name, entry) in call.look(dir, &from, DirView::snapshot).await?.entries() {
            let (path, to) = (from.join(&name), to.join(&name));
            match entry.kind {
                Kind::Dir(child) => pending.push((child, path, to)),
                Kind::File(file) if is_out_of_reach(call, &file.current, &path, &to) => {
                    return Err(Why::OfOtherStep.at(&path));
                }
                // It is in no hurry to commit, and may be one of thousands that rest.
                Kind::File(file)
                    if file.current.state == State::Growing
                        && call.terms(&path).commit == FileCommit::Exit
                        && call.terms(&to).shape.declared_bytes.is_none() => {}
                Kind::File(_) => hold(call, Place { dir, name, path }, &to, &mut held).await?,
                Kind::Symlink(_) | Kind::Pipe => {}
            }
        }
    }
    Ok(held)
}

/// Whether `file` grows where the caller cannot give it the stricter rule of `to`: on another node, or for
/// another step.
fn is_out_of_reach(call: &Call, file: &Generation, from: &Name, to: &Name) -> bool {
    let step = matches!(file.author, Some(Author::Task(_))).then(|| "".into());
    let terms = |path: &Name| Terms::of(&call.fs.node.pipeline(), path, step.as_ref());
    file.state == State::Growing
        && terms(to).ask_more_than(&terms(from))
        && call.fs.growing_files.get(file.id).is_none_or(|here| !may_change_rule(call, &here, from))
}

/// A growing file is remembered by its path, which another node's rename of a directory leaves behind.
async fn correct_paths(call: &Call, top: &Name) -> Result<()> {
    let mut paths = BTreeMap::new();
    for growing in call.fs.growing_files.within(top) {
        let dir = growing.named.dir();
        if let std::collections::btree_map::Entry::Vacant(slot) = paths.entry(dir) {
            call.wait(top, Awaited::Cluster, call.fs.node.sync(Topic::Dir(dir))).await?;
            let path = |view: &DirView| view.info().exists.then(|| view.info().path.clone());
            slot.insert(call.look(dir, top, path).await?);
        }
        let place = &mut growing.named.last_seen.lock().0;
        if let Some(Some(path)) = paths.get(&place.dir) {
            place.path = path.join(&place.name);
        }
    }
    Ok(())
}

async fn hold(call: &Call, place: Place, to: &Name, held: &mut HeldBelow) -> Result<()> {
    let Some(entry) = call.entry_at(&place).await? else { return Ok(()) };
    let named = call.fs.inodes.named(place.clone(), &entry);
    // Nobody may join a copy before it is whole.
    let _starting = call.wait(&place.path, Awaited::Room, named.starting.lock()).await?;
    let (entry, growing) = current_entry::held_entry(call, &place, false).await?;
    let Some(file) = entry.as_ref().and_then(Entry::file) else {
        return Ok(());
    };
    let (of, terms) = (&file.current, call.terms(to));
    if let Some((growing, wanted)) =
        growing.as_ref().map(Hold::growing).zip(terms.shape.declared_bytes)
        && growing.writer.shape().declared_bytes != Some(wanted)
        && may_change_rule(call, growing, &place.path)
    {
        call.drain(growing).await?;
        let may_fill = growing.is_open() && growing.writer.shape().declared_bytes.is_none();
        if growing.len() > wanted || growing.len() < wanted && !may_fill {
            return Err(Why::Refused(Refusal::CrossShard).at(to));
        }
    }
    if growing.is_some() || !must_grow_again(call, of, &place, to, &terms).await {
        held.growing.extend(growing);
        return Ok(());
    }
    // Its shape could not follow. `mv` then copies the files one by one.
    if terms.shape.declared_bytes != call.terms(&place.path).shape.declared_bytes {
        return Err(Why::Refused(Refusal::CrossShard).at(to));
    }
    let bytes = committed_bytes(of).map_err(|why| why.at(&place.path))?;
    let origin = Origin::Same { of, bytes };
    let hold = new_generation::start(call, &place, &place, origin).await?;
    hold.growing().mtime_ns.store(hold.growing().named.last_entry().meta.mtime_ns, Relaxed);
    call.process().task.sources.copied(named.inode, hold.growing().named.inode);
    hold.growing().release(&hold.write_handle(call.process()));
    let growing = hold.growing().clone();
    held.regrown.push(hold);
    hard_links::keep_twins(call, of, &growing).await
}
