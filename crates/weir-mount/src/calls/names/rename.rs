//! `rename`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_core::{Entry, Generation, Kind, Name, Over, Rename, Shape, State, Sum};
use weir_node::awaiting::Place;
use weir_tasks::Terms;

use crate::calls::call::Call;
use crate::calls::caller::{attempts, notes, places, stores, taking, undeclared};
use crate::calls::names::new_rule::{self, HeldBelow, may_change_rule, must_grow_again};
use crate::calls::names::{
    hard_links, make, remove, restored, saving, stranded, twin_locks, unfinished,
};
use crate::calls::write::current_entry;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::growing::file::Hold;
use crate::ids::inode::Key;

/// For how long a rename goes on waiting for other nodes' files to commit under its new name.
const RACE_LIMIT: Duration = Duration::from_secs(2);

/// Jobs that share a cache all rename their own files to one name. If another node's has come there since this
/// one looked, it waits for that as if it had seen it.
pub(crate) async fn rename(
    call: &Call,
    from: (u64, Name),
    to: (u64, Name),
    no_replace: bool,
) -> Result<()> {
    let began = Instant::now();
    loop {
        let mut is_overtaken = false;
        match try_rename(call, from.clone(), to.clone(), no_replace, &mut is_overtaken).await {
            Err(_) if is_overtaken && began.elapsed() < RACE_LIMIT => {}
            ended => return ended,
        }
    }
}

async fn try_rename(
    call: &Call,
    from: (u64, Name),
    to: (u64, Name),
    no_replace: bool,
    is_overtaken: &mut bool,
) -> Result<()> {
    let parents = (from.0, to.0);
    let from = places::new_place(call, from.0, from.1).await?;
    let to = places::new_place(call, to.0, to.1).await?;
    undeclared::refuse_name(call, &to.path)?;
    if let Some(Entry { kind: Kind::Dir(top), .. }) = call.entry_at(&from).await? {
        Box::pin(undeclared::refuse_tree(call, top, &to.path)).await?;
    }
    Box::pin(stores::will_rename(call, &from, &to)).await?;
    attempts::will_write_over(call, &to);
    Box::pin(taking::will_rename(call, &from, &to, no_replace)).await?;
    let (entry, hold) = current_entry::held_entry(call, &from, true).await?;
    let mut entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
    let replaced = current_entry::held_entry(call, &to, !no_replace).await;
    // One with no rule commits for this wait if it is closed, which a busy node may be slow to do.
    *is_overtaken = matches!(replaced, Err(Error { why: Why::Busy, .. }))
        && call.fs.node.pipeline().commits_for_a_look(&to.path);
    let (replaced, _replaced_hold) = replaced?;
    let replaced = replaced.filter(|_| !no_replace);
    if replaced.as_ref().is_some_and(|it| hard_links::is_same_file(call, &entry, it)) {
        return Ok(());
    }
    let other = replaced.as_ref().filter(|it| it.inode != entry.inode);
    if other.is_some_and(|other| would_lose_bytes(call, &entry, other)) {
        return Err(Why::Freed.at(&from.path));
    }
    let _unlocked = Box::pin(twin_locks::will_remove(call, &to, other)).await?;
    // As on another node. A wait would hold the kernel's lock on the directory, which the writer needs.
    if hold.as_ref().is_some_and(|hold| !may_change_rule(call, hold.growing(), &from.path)) {
        return Err(Why::OfOtherStep.at(&from.path));
    }
    Box::pin(restored::refuse(call, &from.path, &entry)).await?;
    Box::pin(unfinished::refuse(call, &from.path, &entry)).await?;
    notes::will_rename(call, &from, &to, &entry).await?;
    Box::pin(attempts::will_move(call, &entry, &to.path)).await?;
    let is_new = replaced.is_none();
    let mut below = match entry.kind {
        Kind::Dir(dir) => {
            new_rule::hold_below(call, dir, &from.path, &to.path, replaced.as_ref()).await?
        }
        _ => HeldBelow::default(),
    };
    let mut terms = call.terms(&to.path);
    let current = entry.file().map(|file| &file.current);
    if let Some(of) = current.filter(|_| hold.is_none())
        && must_grow_again(call, of, &from, &to.path, &terms).await
    {
        let over = if no_replace { Over::Nothing } else { Over::Anything };
        let origin = Origin::Moved { of, entry: &entry, over };
        let hold = new_generation::start(call, &to, &from, origin).await?;
        hold.growing().mtime_ns.store(hold.growing().named.last_entry().meta.mtime_ns, Relaxed);
        hold.enlist(call.process());
        hard_links::keep_twins(call, of, hold.growing()).await?;
    } else {
        // Another node may have put something else under the name since this one looked.
        let moved =
            move_entry(call, &from, &to, no_replace, hold.as_ref(), &mut below, &mut terms).await;
        if entry.file().is_some() && matches!(moved, Err(Error { why: Why::Busy, .. })) {
            call.logged(&to.path, call.fs.node.sync(weir_core::Topic::Dir(to.dir))).await?;
            *is_overtaken = true;
        }
        entry = moved?;
        call.fs.inodes.named(to.clone(), &entry);
    }
    call.fs
        .inodes
        .named_by(entry.inode)
        .inspect(|moved| _ = moved.renames_here.fetch_add(1, Relaxed));
    if let Some(replaced) = replaced.filter(|replaced| replaced.inode != entry.inode) {
        stranded::fail_readers(call, parents.1, &to, &replaced);
        remove::removed(call, &to, &replaced, &[]).await;
    }
    if from != to {
        Box::pin(notes::brought(call, &to, &entry)).await;
        saving::moved(call, &from, &to, &entry).await?;
    }
    if let Kind::Dir(dir) = entry.kind {
        call.process().task.views.note_taken(dir);
        call.process().task.stores.moved(&from.path, &to.path);
        // The kernel moves its FUSE inode too.
        let moved = call.fs.inodes.id_of(&Key::of_dir(parents.0, &entry));
        moved.inspect(|&id| call.fs.inodes.rekey(id, Key::of_dir(parents.1, &entry)));
        new_rule::follow_directory(call, &from.path, &to.path);
        Box::pin(notes::dir_placed(call, &to, dir)).await?;
    }
    call.fs.inodes.get(parents.1).iter().for_each(|parent| parent.note_slow_call(call.tid));
    if is_new { Box::pin(notes::added(call, &to)).await } else { Ok(()) }
}

/// Whether `moved` is a freed name that must not replace `other`. On a disk it would bring its bytes along, and
/// those that it replaces may be their only copy.
fn would_lose_bytes(call: &Call, moved: &Entry, other: &Entry) -> bool {
    let Some(freed) = moved.file().map(|file| &file.current) else { return false };
    let State::Freed(Sum { bytes, crc }) = freed.state else { return false };
    // A condensed name has no checksum, and has a fingerprint only if it was saved.
    let may_be_same = |it: &Generation, sum: Sum| {
        sum.bytes == bytes
            && [0, sum.crc].contains(&crc)
            && it.fingerprint.zip(freed.fingerprint).is_none_or(|(a, b)| a.digest == b.digest)
    };
    other.generations().any(|it| match it.state {
        // Its saved copy may have been deleted since.
        State::Committed(sum) => sum.bytes > 0 && (!it.saved || may_be_same(it, sum)),
        State::Growing => call.fs.growing_files.get(it.id).is_none_or(|file| file.len() > 0),
        State::Failed(_) | State::Freed(_) => false,
    })
}

async fn move_entry(
    call: &Call,
    from: &Place,
    to: &Place,
    no_replace: bool,
    hold: Option<&Hold>,
    below: &mut HeldBelow,
    terms: &mut Terms,
) -> Result<Entry> {
    let growing = hold.map(Hold::growing);
    let old_shape = growing.map(|growing| growing.writer.shape());
    if let Some(Shape { streamed: true, declared_bytes: told @ Some(_), .. }) = old_shape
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
        no_replace,
        shape: growing.map(|_| terms.shape),
        by: call.identity().attempt.filter(|_| growing.is_none()).map(Box::new),
        ..Rename::new((from.dir, from.name.clone()), (to.dir, to.name.clone()))
    };
    below.may_have_moved = true;
    let renamed = call.logged(&to.path, call.fs.node.rename(rename)).await.inspect_err(|_| {
        // Nobody will learn which name's rule it is to meet.
        growing.inspect(|growing| growing.fail("a process was killed while it renamed it"));
    })?;
    below.may_have_moved = renamed.is_ok();
    renamed.iter().for_each(|entry| call.process().task.made.named(to.dir, entry));
    match (growing.zip(old_shape), &renamed) {
        (Some((growing, _)), Ok(_)) => {
            growing.note_move(&call.process().task, &from.path);
            growing.set_terms(terms.clone());
        }
        (Some((growing, shape)), Err(_)) => drop(growing.writer.reshape(shape)),
        (None, _) => {}
    }
    match renamed {
        Ok(entry) => Ok(entry),
        Err(refusal) => Err(make::refused(call, to, refusal).await),
    }
}
