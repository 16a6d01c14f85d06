//! What a retry sees of its task's failed files, and how a reader waits for another task's retry.
//!
//! To a retry, a file that an earlier attempt failed is as it was before: its last committed version,
//! or absent. Nothing changes for anyone else until the retry writes or removes it.
//!
//! A directory that an earlier attempt made, and that holds only such files and its links, is left out of listings:
//! casacore would take a table's folder for a stranger's. If the command line is the same, it is absent
//! altogether until it is made again: `mv new.ms x.ms` would move into it. Another command line may
//! rely on finding it.
//!
//! Without `--task`, what passes for a retry may be the next worker of a queue. So a task that was
//! shown such a thing fails unless it bears the guess out: see `Identity::false_sight`.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use futures_util::TryFutureExt;
use weir_core::{
    Attempt, DirId, DirView, Entry, File, Kind, Name, ShardOp, State, StepState, Symlink,
};
use weir_node::awaiting::{self, Place, Source, TROUBLE_LIMIT, Walk, walk};

use crate::calls::call::Call;
use crate::calls::caller::{consumed, programs};
use crate::error::{Error, Result, Why};
use crate::waits::waiters::Awaited;

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// A directory's names, as a retry finds them.
#[derive(Default)]
struct Contents {
    /// What listings leave out: the files that are absent to it, and directories with only such files.
    /// Each has the attempt that left it.
    hidden: HashMap<Name, Option<Attempt>>,
    has_others: bool,
    /// Whether an earlier attempt made it.
    is_own: bool,
    /// The symbolic links that earlier attempts made in it or below, each with its attempt's number.
    links: Vec<(Place, u64)>,
}

/// Whether such links are as much leftovers as the files of the `failed` attempts.
fn are_left_over(links: &[(Place, u64)], failed: impl Iterator<Item = Option<Attempt>>) -> bool {
    let first = failed.flatten().map(|it| it.number).min();
    links.iter().all(|&(_, maker)| first.is_some_and(|first| first <= maker))
}

/// The names that the caller's listing of `dir` leaves out.
pub(crate) async fn hidden_names(call: &Call, dir: DirId, path: &Name) -> Result<HashSet<Name>> {
    // Each of a queue's workers would otherwise fail for listing what all of them write in.
    if !call.identity().is_retry || call.identity().has_peers {
        return Ok(HashSet::new());
    }
    let hidden = contents(call, dir, path, true).await?.hidden;
    // A temporary name is never written again.
    for (name, &failed) in hidden.iter().filter(|(name, _)| !name.starts_with(b".")) {
        call.identity().note_shown(&path.join(name), failed);
    }
    Ok(hidden.into_keys().collect())
}

/// Whether `entry` is a directory that the caller is not to find.
pub(crate) async fn is_absent_dir(call: &Call, entry: Option<&Entry>, path: &Name) -> Result<bool> {
    let Some(&Entry { kind: Kind::Dir(dir), .. }) = entry else { return Ok(false) };
    if !call.identity().is_same_command || call.identity().known_dirs.lock().contains(&dir) {
        return Ok(false);
    }
    // After `rm -rf`, none of its failed files must be left, whatever their names.
    if programs::is_remover(call).await {
        return Ok(false);
    }
    let Contents { has_others, hidden, is_own, links } =
        Box::pin(contents(call, dir, path, false)).await?;
    let is_absent =
        !has_others && !hidden.is_empty() && are_left_over(&links, hidden.values().copied());
    call.identity().known_dirs.lock().extend((is_own && !is_absent).then_some(dir));
    match is_absent {
        true => call.identity().note_shown(path, hidden.into_values().next().flatten()),
        false => call.identity().forget_shown(path),
    }
    Ok(is_absent)
}

/// For `mkdir`: the directory that was absent to the caller, which it takes over. What has failed
/// in it stays so for all others.
pub(crate) async fn make_again(call: &Call, place: &Place) -> Result<Option<Entry>> {
    if !call.identity().is_retry {
        return Ok(None);
    }
    match raw_entry(call, place).await? {
        Some(entry @ Entry { kind: Kind::Dir(dir), .. }) => {
            let was_absent = is_absent_dir(call, Some(&entry), &place.path).await?;
            call.identity().known_dirs.lock().extend(was_absent.then_some(dir));
            call.identity().forget_shown(&place.path);
            Ok(was_absent.then_some(entry))
        }
        _ => roll_back(call, place).await.map(|()| None),
    }
}

/// A directory that `mkdir` has found in its way must not vanish if its maker then fails.
pub(crate) async fn keep_in_sight(call: &Call, place: &Place) -> Result<()> {
    if call.identity().is_same_command
        && let Some(Entry { kind: Kind::Dir(dir), .. }) = raw_entry(call, place).await?
    {
        call.identity().known_dirs.lock().insert(dir);
    }
    Ok(())
}

/// A directory's own files, and its subdirectories, which it does not look into.
async fn one_level(
    call: &Call,
    dir: DirId,
    path: &Name,
    is_top: bool,
) -> Result<(Contents, Vec<(Name, DirId)>)> {
    let view = call.look(dir, path, DirView::snapshot).await?;
    let is_own = call.identity().follows(view.info().maker)
        && call.fs.node.pipeline().dir_rule(path).is_none();
    let (mut found, mut subdirs) = (Contents { is_own, ..Contents::default() }, Vec::new());
    if !is_top && !is_own {
        return Ok((Contents { has_others: true, ..found }, subdirs));
    }
    for (name, entry) in view.entries() {
        call.identity().will_see(&path.join(&name), &entry);
        match entry.kind {
            Kind::File(file) if file.previous.is_none() && call.identity().has_failed(&file) => {
                if !file.current.has_moved {
                    call.identity().temporaries.note_unmoved(path.join(&name));
                }
                found.hidden.insert(name, call.identity().failed_by(&file));
            }
            Kind::Symlink(Symlink { maker: Some(maker), .. })
                if call.identity().follows(Some(maker)) =>
            {
                found.links.push((Place { dir, path: path.join(&name), name }, maker.number));
            }
            Kind::Dir(child) => subdirs.push((name, child)),
            _ => found.has_others = true,
        }
    }
    Ok((found, subdirs))
}

/// Unless `is_top`, it stops once the directory is known not to be only a leftover.
async fn contents(call: &Call, dir: DirId, path: &Name, is_top: bool) -> Result<Contents> {
    let (mut found, subdirs) = one_level(call, dir, path, is_top).await?;
    'subdirs: for (name, child) in subdirs {
        if !is_top && found.has_others {
            break;
        }
        // Each says whether the caller knows of a directory above it, which is then not hidden.
        let (mut unseen, mut failed) = (vec![(child, path.join(&name), false)], None);
        let mut links = Vec::new();
        while let Some((dir, path, is_known)) = unseen.pop() {
            let (below, deeper) = one_level(call, dir, &path, false).await?;
            if below.has_others {
                found.has_others = true;
                continue 'subdirs;
            }
            let is_known = is_known || call.identity().known_dirs.lock().contains(&dir);
            links.extend(below.links);
            failed = failed.or(below.hidden.into_values().next().filter(|_| !is_known));
            unseen.extend(deeper.into_iter().map(|(name, dir)| (dir, path.join(&name), is_known)));
        }
        let failed = failed.filter(|&failed| are_left_over(&links, [failed].into_iter()));
        found.hidden.extend(failed.map(|failed| (name, failed)));
        found.links.extend(links);
    }
    Ok(found)
}

/// Makes what is at `place` what the caller sees there, for a change that cannot simply write
/// over it. A directory is emptied if it seems empty.
pub(crate) async fn roll_back(call: &Call, place: &Place) -> Result<()> {
    if !call.identity().is_retry {
        return Ok(());
    }
    match raw_entry(call, place).await?.map(|entry| entry.kind) {
        Some(Kind::Dir(child)) => Box::pin(remove_leftovers(call, child, &place.path)).await,
        _ => roll_back_file(call, place).await,
    }
}

async fn roll_back_file(call: &Call, place: &Place) -> Result<()> {
    let (dir, name) = (place.dir, place.name.clone());
    let change = match raw_entry(call, place).await?.map(|entry| entry.kind) {
        Some(Kind::File(file)) if call.identity().has_failed(&file) => match file.previous {
            Some(_) => ShardOp::Restore { dir, name },
            None => ShardOp::Unlink { dir, name },
        },
        _ => return Ok(()),
    };
    will_write_over(call, place);
    call.change(place, change).await.map(drop)
}

/// Readies both ends of a rename. A file replaces a failed one in one step, as it does any other.
pub(crate) async fn roll_back_ends(
    call: &Call,
    from: &Place,
    to: &Place,
    no_replace: bool,
) -> Result<()> {
    will_write_over(call, to);
    will_give_up(call, from).await?;
    if call.identity().attempt.is_some() && from != to {
        Box::pin(will_move(call, from, to, no_replace)).await?;
    }
    if !call.identity().is_retry {
        return Ok(());
    }
    call.identity().temporaries.will_rename_to(&to.path);
    let is_file = call.entry_at(from).await?.is_some_and(|entry| entry.file().is_some());
    if is_file {
        roll_back(call, from).await?;
    }
    let target = call.entry_at(to).await?;
    if is_absent_dir(call, target.as_ref(), &to.path).await? {
        if let Some(Entry { kind: Kind::Dir(dir), .. }) = target {
            remove_links(call, contents(call, dir, &to.path, false).await?.links).await?;
        }
        roll_back(call, to).await?;
        return remove_dir(call, to).await;
    }
    let is_in_the_way = if no_replace { call.entry_at(to).await?.is_none() } else { !is_file };
    if is_in_the_way { roll_back(call, to).await } else { Ok(()) }
}

/// A rename also takes away what is below a folder, and what it replaces.
async fn will_move(call: &Call, from: &Place, to: &Place, no_replace: bool) -> Result<()> {
    let identity = call.identity();
    let Some(moved) = raw_entry(call, from).await? else { return Ok(()) };
    if let Kind::Dir(dir) = moved.kind {
        let maker = call.look(dir, &from.path, |view| view.info().maker).await?;
        let is_own = maker == identity.attempt || identity.follows(maker);
        return match is_own {
            true => Ok(()),
            false => consumed::will_move_folder(call, from, dir).await,
        };
    }
    let Some(replaced) = raw_entry(call, to).await?.filter(|_| !no_replace) else { return Ok(()) };
    will_vacate(call, to, &replaced);
    // The retry makes the task's own file again, and cannot move another's again.
    let is_anothers = moved.file().is_some_and(|file| file.current.state.sum().is_some())
        && !call.identity().made.has(&moved);
    if is_anothers { consumed::will_replace(call, to, &replaced).await } else { Ok(()) }
}

/// A link that the caller makes at `place` is not new, unless `entry` was.
fn will_vacate(call: &Call, place: &Place, entry: &Entry) {
    let is_new = match &entry.kind {
        Kind::Symlink(link) => {
            link.maker == call.identity().attempt && link.is_new(place.dir, &place.name)
        }
        Kind::File(_) => entry.generations().all(|it| it.state.sum().is_none()),
        Kind::Dir(_) | Kind::Pipe => false,
    };
    if !is_new {
        call.identity().links.will_vacate(place);
    }
}

/// Comes before a name is removed or renamed. A retry cannot undo that.
pub(crate) async fn will_give_up(call: &Call, place: &Place) -> Result<()> {
    let identity = call.identity();
    if identity.attempt.is_none() {
        return Ok(());
    }
    identity.progress.will_give_up(&place.path);
    let Some(entry) = raw_entry(call, place).await? else { return Ok(()) };
    let growing = call.fs.growing_here(&entry);
    let own = growing.filter(|it| it.is_written_by(call.process()));
    if identity.is_retry && (own.is_some() || identity.made.has(&entry) || entry.file().is_none()) {
        identity.temporaries.will_give_up(&place.path);
    }
    will_vacate(call, place, &entry);
    consumed::will_consume(call, place, &entry).await
}

/// Empties a directory, if all that is below it is absent to the caller.
async fn remove_leftovers(call: &Call, top: DirId, path: &Name) -> Result<()> {
    let Contents { has_others, hidden, links, .. } = contents(call, top, path, true).await?;
    let is_hidden = |link: &Place| hidden.keys().any(|name| link.path.is_within(&path.join(name)));
    if has_others || !links.iter().all(|(link, _)| is_hidden(link)) {
        return Ok(());
    }
    remove_links(call, links).await?;
    let (mut unseen, mut files, mut dirs) = (vec![(top, path.clone())], Vec::new(), Vec::new());
    while let Some((dir, path)) = unseen.pop() {
        let (found, subdirs) = one_level(call, dir, &path, dir == top).await?;
        if found.has_others {
            return Ok(());
        }
        let place = |name: Name| Place { dir, path: path.join(&name), name };
        files.extend(found.hidden.into_keys().map(place));
        for (name, child) in subdirs {
            unseen.push((child, path.join(&name)));
            dirs.push(place(name));
        }
    }
    for place in &files {
        roll_back_file(call, place).await?;
    }
    for place in dirs.iter().rev() {
        remove_dir(call, place).await?;
    }
    Ok(())
}

async fn remove_links(call: &Call, links: Vec<(Place, u64)>) -> Result<()> {
    for (place, _) in links {
        call.change(&place, ShardOp::Unlink { dir: place.dir, name: place.name.clone() }).await?;
    }
    Ok(())
}

async fn remove_dir(call: &Call, place: &Place) -> Result<()> {
    let removed = call.fs.node.rmdir(place.dir, place.name.clone());
    call.logged(&place.path, removed).await?.map_err(|it| Why::from(it).at(&place.path))
}

/// Waits while it is open what the caller's task had renamed its failed file over: that still grows.
pub(crate) async fn await_displaced(call: &Call, place: &Place) -> Result<()> {
    if !call.identity().is_retry {
        return Ok(());
    }
    let node = &call.fs.node;
    let pending = |view: &DirView| {
        let entry = view.get(&place.name)?;
        entry.file().filter(|file| call.identity().has_failed(file))?.current.growing_behind()
    };
    if call.look(place.dir, &place.path, pending).await?.is_none() {
        return Ok(());
    }
    let settled = async {
        while let Some(displaced) = node.look(place.dir, pending).await {
            node.want(displaced);
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
        Ok(())
    };
    let limit = Source::of(node, &place.path).limit.or(Some(TROUBLE_LIMIT));
    call.wait_within(&place.path, Awaited::Commit, limit, settled).await
}

/// What is at a place to everyone else.
async fn raw_entry(call: &Call, place: &Place) -> Result<Option<Entry>> {
    call.look(place.dir, &place.path, |view| view.get(&place.name)).await
}

/// Notes whose failed file the caller is about to write again, if its step has failed tasks.
pub(crate) fn will_write_over(call: &Call, place: &Place) {
    if call.identity().may_mend {
        call.identity().forget_shown(&place.path);
        call.identity().temporaries.will_write(&place.path);
        call.identity().progress.will_write(&place.path);
        let failed = |view: &DirView| view.get(&place.name)?.file()?.current.failed_attempt();
        let attempt = call.fs.node.try_look(place.dir, failed).flatten();
        attempt.inspect(|&attempt| call.identity().mends(attempt));
    }
}

/// Under `weir run --wait-for-retries`, waits while `path` would give the error of a failed file
/// or step.
pub(crate) async fn await_retry(call: &Call, path: &Name) -> Result<()> {
    if !call.identity().waits_for_retries || path.is_empty() {
        return Ok(());
    }
    let (node, source) = (&call.fs.node, Source::of(&call.fs.node, path));
    let is_anothers = |file: &File| {
        let is_own = |attempt| {
            Some(attempt) == call.identity().attempt || call.identity().follows(Some(attempt))
        };
        matches!(file.current.state, State::Failed(_))
            && !file.current.failed_attempts().any(is_own)
    };
    let step_is_open = async || {
        let mut changes = node.roster_changes();
        while source.state(node) == StepState::Failed && changes.changed().await.is_ok() {}
    };
    let retried = async {
        match walk(node, path, true).await? {
            Walk::Missing(_) => step_is_open().await,
            Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => {
                node.sync(weir_core::Topic::Dir(dir)).await;
                let is_sound = |view: &DirView| !view.info().is_broken();
                node.wait_for(dir, None, |view, _| is_sound(view).then_some(())).await;
                if !node.look(dir, |view| view.info().fired).await {
                    step_is_open().await;
                }
            }
            Walk::Found(place, _) => {
                let is_sound = |view: &DirView| {
                    !view.get(&place.name).is_some_and(|it| it.file().is_some_and(is_anothers))
                };
                let name = Some(&place.name[..]);
                node.wait_for(place.dir, name, |view, _| is_sound(view).then_some(())).await;
            }
        }
        Ok(())
    };
    let limit = source.limit.or(Some(TROUBLE_LIMIT));
    call.wait_within(path, Awaited::Commit, limit, retried).await
}

/// Runs `wait` again for as long as it ends in a failure whose retry the caller is to wait for. A
/// step that has several failed tasks counts as failed between their retries.
pub(crate) async fn through_retries<T, F: Future<Output = Result<T>>>(
    call: &Call,
    path: &Name,
    wait: impl Fn() -> F,
) -> Result<T> {
    let (limit, mut since) = (Source::of(&call.fs.node, path).limit.unwrap_or(TROUBLE_LIMIT), None);
    loop {
        await_retry(call, path).await?;
        match wait().await {
            Err(Error {
                why: Why::MemberFailed | Why::Unmet(awaiting::Why::StepFailed(_)),
                ..
            }) if call.identity().waits_for_retries
                && since.get_or_insert_with(Instant::now).elapsed() < limit =>
            {
                call.wait(path, Awaited::Commit, tokio::time::sleep(BETWEEN_LOOKS)).await?
            }
            ended => return ended,
        }
    }
}

/// Waits until something exists at `path`, or cannot any more.
pub(crate) async fn await_entry(call: &Call, path: &Name) -> Result<(Place, Entry)> {
    let (node, limit) = (&call.fs.node, Source::of(&call.fs.node, path).limit);
    let entry = || awaiting::await_entry(node, path).err_into();
    through_retries(call, path, || call.wait_within(path, Awaited::Missing, limit, entry())).await
}
