//! `rename`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Generation, Kind, Name, Over, Rename, Shape};
use weir_node::awaiting::{Place, are_committed};
use weir_rules::FileCommit;
use weir_tasks::Terms;

use crate::calls::call::Call;
use crate::calls::caller::{notes, places, retry};
use crate::calls::names::{make, remove, saving};
use crate::calls::write::current_entry;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::files::sizes::committed_bytes;
use crate::growing::file::{GrowingFile, Hold};
use crate::ids::inode::Key;

pub(crate) async fn rename(
    call: &Call,
    from: (u64, Name),
    to: (u64, Name),
    no_replace: bool,
) -> Result<()> {
    let parents = (from.0, to.0);
    let from = places::new_place(call, from.0, from.1).await?;
    let to = places::new_place(call, to.0, to.1).await?;
    retry::roll_back_ends(call, &from, &to, no_replace).await?;
    let (entry, hold) = current_entry::held_entry(call, &from, true).await?;
    let entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
    let (replaced, _replaced_hold) = current_entry::held_entry(call, &to, !no_replace).await?;
    // As on another node. A wait would hold the kernel's lock on the directory, which the writer needs.
    if hold.as_ref().is_some_and(|hold| !may_change_rule(call, hold.growing(), &from.path)) {
        return Err(Why::OfOtherStep.at(&from.path));
    }
    notes::will_rename(call, &from, &to, &entry).await?;
    let mut terms = call.terms(&to.path);
    let current = entry.file().map(|file| &file.current);
    if let Some(of) = current.filter(|_| hold.is_none())
        && must_grow_again(call, of, &from, &terms).await
    {
        let over = if no_replace { Over::Nothing } else { Over::Anything };
        let origin = Origin::Moved { of, entry: &entry, over };
        new_generation::start(call, &to, &from, origin).await?.enlist(call.process());
    } else {
        move_entry(call, &from, &to, no_replace, hold.as_ref(), &mut terms).await?;
        call.fs.inodes.named(to.clone(), &entry);
    }
    if let Some(replaced) = replaced.filter(|replaced| replaced.inode != entry.inode) {
        remove::removed(call, &to, &replaced).await;
    }
    if from != to {
        saving::moved(call, &from, &to, &entry).await?;
    }
    if let Kind::Dir(_) = entry.kind {
        // The kernel moves its node id too.
        let moved = call.fs.inodes.id_of(&Key::of_dir(parents.0, &entry));
        moved.inspect(|&id| call.fs.inodes.rekey(id, Key::of_dir(parents.1, &entry)));
        follow_directory(call, &from.path, &to.path);
    }
    Ok(())
}

async fn move_entry(
    call: &Call,
    from: &Place,
    to: &Place,
    no_replace: bool,
    hold: Option<&Hold>,
    terms: &mut Terms,
) -> Result<()> {
    let growing = hold.map(Hold::growing);
    let old_shape = growing.map(|growing| growing.writer.shape());
    if let Some(Shape { streamed: true, declared_bytes: told @ Some(_) }) = old_shape
        && told != terms.shape.declared_bytes
    {
        return Err(
            Why::Unsupported("way to take back a size that readers have been told").at(&to.path)
        );
    }
    if let Some(growing) = growing {
        call.drain(growing).await?;
        terms.shape.streamed &= growing.zeros_end.load(Relaxed) == 0;
        growing.writer.reshape(terms.shape).map_err(|error| Why::from(error).at(&to.path))?;
        terms.shape = growing.writer.shape();
    }
    let rename = Rename {
        from_dir: from.dir,
        from: from.name.clone(),
        to_dir: to.dir,
        to: to.name.clone(),
        no_replace,
        replaces_dir: None,
        shape: growing.map(|_| terms.shape),
    };
    let renamed = call.logged(&to.path, call.fs.node.rename(rename)).await.inspect_err(|_| {
        // Nobody will learn which name's rule it is to meet.
        growing.inspect(|growing| growing.fail("a process was killed while it renamed it"));
    })?;
    match (growing.zip(old_shape), &renamed) {
        (Some((growing, _)), Ok(_)) => growing.set_terms(terms.clone()),
        (Some((growing, shape)), Err(_)) => drop(growing.writer.reshape(shape)),
        (None, _) => {}
    }
    match renamed {
        Ok(_) => Ok(()),
        Err(refusal) => Err(make::refused(call, to, refusal).await),
    }
}

/// Another step's task must not take a growing file from its rule, and so have it commit early.
fn may_change_rule(call: &Call, growing: &GrowingFile, path: &Name) -> bool {
    let Some(step) = &call.process().task.step else { return true };
    call.fs.node.pipeline().file_rule(path).is_none()
        || growing.has_task(|task| task.step.as_ref() == Some(step))
        || growing.has_author(call.process())
}

/// Whether a committed file has yet to meet the rule of the name that it is being given.
async fn must_grow_again(call: &Call, file: &Generation, from: &Place, terms: &Terms) -> bool {
    let Ok(bytes) = committed_bytes(file) else { return false };
    let old = call.terms(&from.path);
    match terms.commit {
        _ if terms.is_unruled => false,
        FileCommit::Close | FileCommit::Closes(1) => false,
        FileCommit::Bytes(wanted) => bytes != wanted,
        FileCommit::Closes(_) | FileCommit::Exit => old.is_unruled || old.commit != terms.commit,
        FileCommit::After(_) => !are_committed(&call.fs.node, &terms.prerequisites).await,
    }
}

/// Files that grow below a renamed directory are judged by their new paths' rules. Their shapes
/// are in the log and stay, so one whose declared size would change keeps its rule.
fn follow_directory(call: &Call, from: &Name, to: &Name) {
    for growing in call.fs.growing_files.within(from) {
        let place = growing.named.place();
        let Some(below) = place.path.strip_prefix(&*from.join(b"")) else { continue };
        let path = to.join(below);
        let terms = call.terms(&path);
        let shape = growing.writer.shape();
        if !growing.named.unlinked.load(Relaxed)
            && may_change_rule(call, &growing, &place.path)
            && shape.declared_bytes == terms.shape.declared_bytes
        {
            growing.set_terms(Terms { shape, ..terms });
        }
        growing.named.moved(Place { path, ..place });
    }
}
