//! What the log is told ahead of a change to a name, so that it holds even if the caller's node is lost:
//! whose repeat the caller is, which night a directory belongs to, and which files are too old to free
//! the new one.

use weir_core::{
    Attempt, DirId, DirInfo, Entry, GenId, Kind, Name, Note, Request, RootOp, ShardOp, State, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{Place, Walk, walk};
use weir_rules::{DirCommit, Keep};

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

pub(crate) async fn will_make_dir(call: &Call, place: &Place) -> Result<()> {
    if call.identity().attempt.is_none() {
        call.identity().folders.will_make(&place.path);
    }
    Box::pin(will_change(call, place, true)).await
}

/// Comes before any other name is made or written over.
pub(crate) async fn will_add(call: &Call, place: &Place) -> Result<()> {
    call.identity().folders.will_write(&place.path);
    Box::pin(will_change(call, place, true)).await
}

/// Comes before a name is removed or renamed.
pub(crate) async fn will_remove(call: &Call, place: &Place) -> Result<()> {
    Box::pin(will_change(call, place, false)).await?;
    let pipeline = call.fs.node.pipeline();
    let rule = pipeline.dir_rule(place.path.split().0).filter(|rule| rule.counts(&place.name));
    // A directory whose rule names no writer is filled by whoever does not read it.
    let is_writer = |step: &str| {
        rule.is_some_and(|rule| rule.writer.as_ref().map_or(!rule.is_reader(step), |it| it == step))
    };
    match call.is_step(is_writer) {
        true => note(call, place, place.dir, Note::Vacating(place.name.clone())).await,
        false => Ok(()),
    }
}

async fn will_change(call: &Call, place: &Place, adds: bool) -> Result<()> {
    let (node, identity) = (&call.fs.node, call.identity());
    let has_exit_rule = node.pipeline().directories.iter().any(|it| it.commit == DirCommit::Exit);
    if identity.attempt.is_none() && !(adds && has_exit_rule) {
        return Ok(());
    }
    let entry = call.look(place.dir, &place.path, |view| view.get(&place.name)).await?;
    let earlier = entry.and_then(|entry| identity.lineage.will_change(&place.path, &entry));
    if let Some((task, earlier)) = identity.task.zip(earlier) {
        log(call, place, Request::Root(RootOp::Repeat { task, earlier })).await?;
        identity.lineage.told(earlier);
    }
    for (dir, info) in call.wait(&place.path, Awaited::Cluster, above(node, place)).await? {
        if let Some(heir) = identity.attempt.filter(|&own| takes_over(call, &info, own)) {
            note(call, place, dir, Note::Heir(heir)).await?;
        }
        if adds
            && let Some(stamp) =
                call.wait(&place.path, Awaited::Cluster, stamp(call, &info)).await?
        {
            note(call, place, dir, stamp).await?;
        }
    }
    Ok(())
}

/// The directories from the top of the mount to `place`.
async fn above(node: &Node, place: &Place) -> Vec<(DirId, DirInfo)> {
    let (mut dirs, mut next) = (Vec::new(), Some(DirId::ROOT));
    for name in
        place.path.split_inclusive(|&byte| byte == b'/').filter_map(|it| it.strip_suffix(b"/"))
    {
        let Some(dir) = next else { break };
        let (info, entry) = node.look(dir, |view| (view.info().clone(), view.get(name))).await;
        dirs.push((dir, info));
        next = entry.and_then(|it| if let Kind::Dir(child) = it.kind { Some(child) } else { None });
    }
    dirs.push((place.dir, node.look(place.dir, |view| view.info().clone()).await));
    dirs
}

/// Whether the caller repeats the task that answers for a directory. A queue's next worker does not.
fn takes_over(call: &Call, dir: &DirInfo, own: Attempt) -> bool {
    let (identity, step) = (call.identity(), call.process().task.step.as_deref());
    let began = || call.fs.node.roster(|roster| roster.night_began(step.unwrap_or_default()));
    dir.last_maker().is_some_and(|maker| {
        maker.precedes(own)
            && (identity.is_retry && !identity.has_peers
                || identity.lineage.has_changed_any()
                || maker.number < began())
    })
}

/// What an unfired directory under `"exit"` has yet to be told of the night that the caller works in.
async fn stamp(call: &Call, dir: &DirInfo) -> Option<Note> {
    let (node, pipeline, work) = (&call.fs.node, call.fs.node.pipeline(), dir.work);
    let rule = pipeline.dir_rule(&dir.path).filter(|it| it.commit == DirCommit::Exit && !dir.fired);
    let step = rule?.writer.as_deref()?;
    let is_old = |at: u64| at == 0 || at < node.roster(|roster| roster.night_began(step));
    match call.identity().attempt.filter(|attempt| attempt.is_of(step)) {
        Some(Attempt { number, .. }) => {
            (work.written_at < number && is_old(work.written_at)).then_some(Note::WrittenAt(number))
        }
        None if work.written_at == 0 => {
            node.sync(Topic::Roster).await;
            is_old(work.filled_at).then(|| Note::FilledAt(node.roster(|roster| roster.version)))
        }
        None => None,
    }
}

/// What is committed at the path that a file at `path` would be kept until, unless it awaits that at
/// `from` already.
pub(crate) async fn outdated(call: &Call, path: &Name, from: Option<&Name>) -> Result<Vec<GenId>> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let awaited = |path: &Name| {
        let rule = pipeline.file_rule(path)?;
        let Keep::Until(template) = &rule.keep else { return None };
        Some(Name::from(&template.expand(&rule.path, path)[..]))
    };
    let Some(awaited) = awaited(path).filter(|it| from.and_then(awaited).as_ref() != Some(it))
    else {
        return Ok(Vec::new());
    };
    Ok(match call.wait(path, Awaited::Cluster, Box::pin(walk(node, &awaited, true))).await? {
        Ok(Walk::Found(_, entry)) => {
            let committed = entry.generations().filter(|it| it.state.sum().is_some());
            committed.map(|generation| generation.id).collect()
        }
        _ => Vec::new(),
    })
}

/// Keeps `earlier`, which is from [`outdated`], from freeing `kept`.
pub(crate) async fn outdate(
    call: &Call,
    place: &Place,
    kept: GenId,
    earlier: Vec<GenId>,
) -> Result<()> {
    match earlier.is_empty() {
        true => Ok(()),
        false => {
            log(call, place, Request::Shard(kept.shard(), ShardOp::Outdate(kept, earlier))).await
        }
    }
}

/// Comes before `entry` is renamed, with all that is below it.
pub(crate) async fn will_rename(
    call: &Call,
    from: &Place,
    to: &Place,
    entry: &Entry,
) -> Result<()> {
    will_remove(call, from).await?;
    will_add(call, to).await?;
    if call.fs.node.pipeline().files.iter().all(|rule| !matches!(rule.keep, Keep::Until(_))) {
        return Ok(());
    }
    let kept = |entry: &Entry| {
        let current = entry.file().map(|file| &file.current);
        current.filter(|it| !matches!(it.state, State::Freed(_))).map(|current| current.id)
    };
    let mut files = Vec::from_iter(kept(entry).map(|id| (id, from.path.clone(), to.path.clone())));
    if let Kind::Dir(dir) = entry.kind {
        let walked = call.fs.node.walk(dir, |found| {
            let paths = |id| (id, from.path.join(&found.path), to.path.join(&found.path));
            files.extend(kept(&found.entry).map(paths));
        });
        call.wait(&from.path, Awaited::Cluster, walked).await?;
    }
    for (id, from, path) in files {
        outdate(call, to, id, outdated(call, &path, Some(&from)).await?).await?;
    }
    Ok(())
}

/// The directory's view shows the note afterwards, so it is not sent again.
async fn note(call: &Call, place: &Place, dir: DirId, note: Note) -> Result<()> {
    let is_shown = !matches!(note, Note::Vacating(_));
    log(call, place, Request::Shard(dir.shard(), ShardOp::Note(dir, note))).await?;
    if is_shown {
        call.wait(&place.path, Awaited::Cluster, call.fs.node.sync(Topic::Dir(dir))).await?;
    }
    Ok(())
}

async fn log(call: &Call, place: &Place, request: Request) -> Result<()> {
    let answer = call.logged(&place.path, call.fs.node.call(request)).await?;
    answer.map(drop).map_err(|refusal| Why::from(refusal).at(&place.path))
}
