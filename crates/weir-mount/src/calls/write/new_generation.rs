//! Starting a generation: empty, or as a copy of a committed one.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{
    Author, Basis, Create, Entry, Generation, Holes, Meta, Name, Over, Refusal, Topic,
};
use weir_fs::inputs::restored;
use weir_fs::stat::committed_bytes;
use weir_node::Writer;
use weir_node::awaiting::Place;
use weir_tasks::{Start, Terms};

use crate::calls::call::Call;
use crate::calls::caller::{attempts, handed_marks, name_locks, notes, stores, taking, until};
use crate::calls::write::copy::{copy, copy_growing, while_locked};
use crate::calls::write::current_entry;
use crate::error::{Result, Why};
use crate::fs::new_meta;
use crate::growing::file::{GrowingFile, Hold};
use crate::growing::incomplete::merged;
use crate::growing::night_record::FileEvent;
use crate::handles::handle::{Content, OpenFile};
use crate::waits::waiters::Awaited;

/// What a new generation starts from.
pub(crate) enum Origin<'a> {
    /// A name that must be new.
    New { mode: u16 },
    /// Whatever is under the name now, emptied. If it has gone, that is `ENOENT` unless the caller `creates`.
    Emptied { creates: bool },
    /// The first `bytes` of the committed generation under the name. `appends` says that the
    /// write which calls for the copy leaves them alone, so that it can be streamed.
    Copy { of: &'a Generation, bytes: u64, appends: bool },
    /// All of the committed generation under the name, which is to meet another rule as it is.
    Same { of: &'a Generation, bytes: u64 },
    /// A committed file that is being renamed to here.
    Moved { of: &'a Generation, entry: &'a Entry, over: Over },
    /// A committed file that is being linked to here.
    Linked { of: &'a Generation, bytes: u64, mode: u16 },
}

/// Logs a new generation at `place`, and fills it from its origin. `from` is where that is.
pub(crate) async fn start(
    call: &Call,
    place: &Place,
    from: &Place,
    origin: Origin<'_>,
) -> Result<Hold> {
    let (node, path) = (&call.fs.node, &place.path);
    stores::refuse_file(call, path)?;
    // Nobody may join a copy before it is whole. The other origins' callers see to that.
    let moved = match origin {
        Origin::Moved { entry, .. } => Some(call.fs.inodes.named(from.clone(), entry)),
        _ => None,
    };
    let _starting = match &moved {
        Some(named) => Some(call.wait(path, Awaited::Room, named.starting.lock()).await?),
        None => None,
    };
    let (first_rules, mut terms) = (node.pipeline(), call.terms(path));
    if let Origin::Same { of, .. } | Origin::Moved { of, .. } | Origin::Linked { of, .. } = origin {
        // A file keeps its third copy until it is written again.
        terms.shape.copies = terms.shape.copies.max(of.shape.copies);
    }
    let mut start = Start::Empty;
    let mut meta = new_meta(0o644);
    // Two names of a link both stay, and each needs room of its own.
    let shares = !matches!(origin, Origin::Linked { .. });
    let is_for_name = !matches!(origin, Origin::Copy { .. });
    // The room that such a copy takes here comes back when its source goes. A task that links its
    // own file is likely to remove the old name next.
    let moves_here = match origin {
        Origin::Moved { of, .. } => node.incarnation().is_some_and(|me| of.holders.contains(&me)),
        Origin::Linked { of, .. } => call.process().task.made.wrote_already(of.id),
        _ => false,
    };
    let author = match origin {
        Origin::Moved { of, .. } | Origin::Linked { of, .. } | Origin::Same { of, .. }
            if of.is_cut_short() =>
        {
            Some(Author::CopiedRemains)
        }
        _ => call.process().task.identity.attempt.map(Author::Task),
    };
    // It may be about to move with its directory, and have been told what is too old there.
    let inherited = match origin {
        Origin::Copy { of, .. } | Origin::Same { of, .. } => &of.rare.outdated[..],
        _ => &[],
    };
    let original = match origin {
        Origin::Same { of, .. } | Origin::Moved { of, .. } | Origin::Linked { of, .. } => Some(of),
        Origin::New { .. } | Origin::Emptied { .. } | Origin::Copy { .. } => None,
    };
    // Its task may fill them, so its zeros are not final.
    if terms.shape.declared_bytes.is_some()
        && original.is_some_and(|of| of.shape.flaws.holes != Holes::NONE)
    {
        (terms.shape.streamed, terms.outlasts_tasks) = (false, true);
    }
    let mark = match origin {
        Origin::Copy { of, .. } => of.mark(path),
        Origin::Same { of, .. } | Origin::Moved { of, .. } | Origin::Linked { of, .. } => {
            of.rare.incomplete.clone()
        }
        Origin::New { .. } | Origin::Emptied { .. } => None,
    };
    let begun_by = match origin {
        Origin::Copy { of, .. } if of.is_tentative() => {
            call.wait(path, Awaited::Cluster, Box::pin(restored::begun_by(call, of))).await?
        }
        _ => None,
    };
    let twins = match origin {
        Origin::Copy { of, .. } | Origin::Same { of, .. } | Origin::Moved { of, .. } => {
            Some(of.rare.twins.clone())
        }
        Origin::Emptied { .. } => Some(Box::pin(current_entry::former_twins(call, place)).await?),
        Origin::New { .. } | Origin::Linked { .. } => None,
    };
    let (over, moved_from, source) = match origin {
        Origin::New { mode } => {
            meta.mode = mode;
            (Over::Nothing, None, None)
        }
        Origin::Linked { of, bytes, mode } => {
            meta.mode = mode;
            (Over::Nothing, None, Some((of, bytes)))
        }
        Origin::Emptied { creates: true } => (Over::Anything, None, None),
        Origin::Emptied { creates: false } => (Over::Something, None, None),
        Origin::Copy { of, bytes, appends } => {
            terms.shape.streamed &= appends;
            start = Start::Copy;
            (Over::Generation(of.id), None, Some((of, bytes)))
        }
        Origin::Same { of, bytes } => {
            start = Start::Copy;
            (Over::Generation(of.id), None, Some((of, bytes)))
        }
        Origin::Moved { of, entry, over } => {
            (meta, start) = (entry.meta, Start::Moved);
            (over, Some(of.id), Some((of, committed_bytes(of).map_err(|why| why.at(path))?)))
        }
    };
    let bytes = source.map_or(0, |(_, bytes)| bytes);
    // Those that a stream passes, or that were committed under this `bytes` rule, count as written.
    let keeps_holes =
        !terms.shape.streamed && (is_for_name || terms.shape.declared_bytes.is_none());
    let mut holes =
        source.filter(|_| keeps_holes).map_or(Holes::NONE, |(of, _)| of.shape.flaws.holes);
    // Elsewhere, its written zeros would pass for holes in every later generation.
    holes.has_more &= terms.shape.declared_bytes.is_some();
    let mut source = match source {
        Some((_, bytes)) if terms.shape.declared_bytes.is_some_and(|most| bytes > most) => {
            return Err(Why::TooBig.at(path));
        }
        Some((generation, bytes)) => {
            let reading = node.open(from.dir, generation);
            Some((reading.map_err(|error| Why::from(error).at(path))?, bytes))
        }
        None => None,
    };
    call.serving(path).await?;
    handed_marks::will_write(call, path).await?;
    check_growing(call, path)?;
    let rank = call.process().task.rank.saturating_add(moves_here.into());
    if let Some(source) = moved_from {
        let copied = Box::pin(node.copy_for_regrowth(source, place.dir, &place.name));
        let copied = call.wait(path, Awaited::SecondCopy, copied).await?;
        copied.map_err(|refusal| Why::from(refusal).at(path))?;
    }
    // A change of names that is refused must have changed nothing, so its copy is whole before it is logged.
    let (mut draft, zeros_end) = (Draft(None), AtomicU64::new(0));
    if let Some((reading, bytes)) = source.take_if(|_| is_for_name) {
        let writer = node.begin(place.dir, terms.shape, rank);
        let writer = &*draft.0.insert(call.wait(path, Awaited::Cluster, writer).await?);
        let copied = while_locked(
            node,
            writer,
            Box::pin(copy(&reading, holes, writer, &zeros_end, bytes, shares)),
        );
        call.wait(path, Awaited::Copy, copied).await?.map_err(|why| why.at(path))?;
        if shares {
            Box::pin(attempts::will_replace(call, path, reading.id(), writer.id())).await?;
        }
        meta =
            Meta { ctime_ns: meta.ctime_ns, ..Box::pin(meta_now(call, from, reading.id())).await? };
    }
    attempts::will_write_over(call, place);
    notes::will_add(call, place).await?;
    // Otherwise that is looked up after the create, so that nothing can come between the two. But
    // the source of a rename would then pass for an earlier file of this name.
    let outdated = match moved_from {
        Some(_) => Some(until::outdated(call, path, None).await?),
        None => None,
    };
    let name = place.name.clone();
    let basis = Basis { replaces_removed: taking::has_removed(call, place), bytes, twins };
    let created = async {
        let (dir, shape, inode) = (place.dir, terms.shape, None);
        let mut writer = match draft.0.take() {
            Some(filled) => filled,
            None => node.begin(dir, shape, rank).await,
        };
        let generation = writer.id();
        let create =
            Create { dir, name, generation, shape, meta, over, moved_from, author, inode, basis };
        let entry = writer.log_create(create).await;
        entry.map(|entry| (writer, entry))
    };
    let pass = call.pass(path)?;
    let created = call.logged(path, created).await?;
    let (writer, entry) = created.map_err(|refusal| Why::from(refusal).at(path))?;
    call.process().task.made.named(place.dir, &entry);
    taking::writes_over(call, place, &entry);
    let hold = follow(call, writer, place.clone(), &entry, terms, start);
    hold.growing().zeros_end.store(zeros_end.into_inner(), Relaxed);
    hold.growing().inherited_holes.get_or_init(|| holes);
    begun_by.inspect(|&task| _ = hold.growing().begun_by.set(task));
    if !Arc::ptr_eq(&first_rules, &node.pipeline()) {
        hold.growing().follow_rules(&first_rules, &node.pipeline());
    }
    keep_until_adopted(call, hold.growing(), pass);
    let noted = async {
        let mark = merged([mark, call.process().task.gaps.mark.lock().clone()]);
        if mark.is_some() {
            let logged = call.logged(path, hold.growing().log_mark(node, mark)).await?;
            logged.map_err(|refusal| Why::from(refusal).at(path))?;
        }
        if !shares {
            Box::pin(name_locks::taken(call, place)).await?;
        }
        let outdated = async {
            let mut outdated = match (outdated, node.pipeline().any_version_kept_until(path)) {
                (None, Some(awaited)) => node.committed_versions(&awaited[..].into()).await,
                (outdated, _) => outdated.unwrap_or_default(),
            };
            outdated.retain(|id| !inherited.contains(id));
            outdated.extend(inherited);
            outdated
        };
        let dated = async {
            if let Some(original) = original {
                node.date_copy(hold.growing().id, original).await?;
            }
            node.date_name(hold.growing().id, Some(path), outdated).await
        };
        call.logged(path, Box::pin(dated)).await?.map_err(|refusal| Why::from(refusal).at(path))
    };
    if let Err(error) = noted.await {
        hold.growing().fail(&format!("its creation was cut short: {}", error.why));
        return Err(error);
    }
    if let Some((reading, bytes)) = source {
        let copied =
            copy(&reading, holes, &hold.growing().writer, &hold.growing().zeros_end, bytes, shares);
        let copied = call.wait(path, Awaited::Copy, copied);
        if let Err(why) = copied.await.unwrap_or_else(|error| Err(error.why)) {
            hold.growing().fail(&format!("its old bytes could not be copied: {why}"));
            return Err(why.at(path));
        }
    }
    Ok(hold)
}

/// A copy that the log has not been told of. It is discarded unless it is taken out.
struct Draft(Option<Writer>);

impl Drop for Draft {
    fn drop(&mut self) {
        self.0.iter().for_each(Writer::discard);
    }
}

/// The attributes of a source that has just been copied, unless another node has moved or rewritten it meanwhile.
async fn meta_now(call: &Call, from: &Place, source: weir_core::GenId) -> Result<Meta> {
    call.wait(&from.path, Awaited::Cluster, call.fs.node.sync(Topic::Dir(from.dir))).await?;
    let refusal = match call.entry_at(from).await? {
        Some(entry) if entry.file().is_some_and(|file| file.current.id == source) => {
            return Ok(entry.meta);
        }
        Some(_) => Refusal::Changed,
        None => Refusal::NotFound,
    };
    Err(Why::from(refusal).at(&from.path))
}

/// A fence waits for the files that its task knows of. Until it knows of this one, `pass` stands for it.
fn keep_until_adopted(call: &Call, growing: &Arc<GrowingFile>, pass: impl Send + 'static) {
    if call.identity().attempt.is_some() {
        let growing = growing.clone();
        call.fs.runtime.spawn(async move {
            tokio::select! {
                _ = growing.await_first_task() => {}
                _ = growing.ended() => {}
            }
            drop(pass);
        });
    }
}

/// Makes a new generation the caller's task's, to be judged by `terms`.
fn follow(
    call: &Call,
    writer: Writer,
    place: Place,
    entry: &Entry,
    terms: Terms,
    start: Start,
) -> Hold {
    let (task, path) = (call.process().task.key, place.path.to_string());
    writer.set_series(task);
    call.fs.node.nodes_of_parts(&place.path).into_iter().for_each(|nodes| writer.favour(nodes));
    call.fs.events.tell(FileEvent::Created { file: writer.id(), path, task });
    GrowingFile::spawn(
        &call.fs.growing_files,
        writer,
        call.fs.inodes.named(place, entry),
        terms,
        start,
    )
}

/// Refuses a new file that this node's memory has no room to keep track of.
fn check_growing(call: &Call, path: &Name) -> Result<()> {
    call.fs.growing_files.crowd().map_or(Ok(()), |count| Err(Why::TooManyGrowing(count).at(path)))
}

/// Starts scratch space for a file that was unlinked before its handle's first write. Unless
/// that `empties` it, it has the bytes that the handle shows.
pub(crate) async fn start_unlinked(call: &Call, file: &OpenFile, empties: bool) -> Result<Hold> {
    let (place, rank) = (file.named.place(), call.process().task.rank);
    let writer = call.fs.node.create_deleted(place.dir, rank).await;
    let hold = GrowingFile::spawn(
        &call.fs.growing_files,
        writer,
        file.named.clone(),
        Terms::scratch(),
        Start::Empty,
    );
    let copied = async {
        match file.content() {
            _ if empties => Ok(()),
            Content::Reader(old) => {
                let GrowingFile { writer, zeros_end, .. } = &**hold.growing();
                copy(&old.reading, Holes::NONE, writer, zeros_end, old.size().await?, true).await
            }
            Content::Growing(old) => copy_growing(&old, hold.growing()).await,
            Content::Unreadable(why) => Err(why),
        }
    };
    let copied = call.wait(&place.path, Awaited::Copy, copied).await?;
    copied.map(|()| hold).map_err(|why| why.at(&place.path))
}
