//! What the log is told ahead of a change to a name, so that it holds even if the caller's node is lost:
//! who answers for a directory, and which night a directory belongs to.

use weir_core::{
    Attempt, Author, DirId, DirInfo, DirView, Entry, Generation, Kind, Name, Note, Query, Refusal,
    Remake, Request, ShardOp, StepState, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{Place, are_committed, end_old_holds};
use weir_rules::{DirCommit, DirRule, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::{name_locks, undeclared, until};
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// What a change does to a directory above it.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Adds,
    Removes,
}

pub(crate) async fn will_make_dir(call: &Call, place: &Place) -> Result<()> {
    undeclared::refuse_folder(call, &place.path)?;
    if call.identity().attempt.is_none() {
        call.process().task.directories.will_make(&place.path);
    }
    Box::pin(will_change(call, place, Effect::Adds)).await
}

/// Whether a new directory under `after` is to wait for the caller's success. It would otherwise fire empty on a
/// flag that is already there, or forget the failure in the one that the caller has taken away.
pub(crate) async fn holds_new_dir(call: &Call, path: &Name) -> Result<bool> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let Some(rule @ DirRule { commit: DirCommit::After(flags), .. }) =
        remade_rule(call, &pipeline, path)
    else {
        return Ok(false);
    };
    let flags = weir_tasks::expand(flags, &rule.path, path);
    Ok(call.process().task.remade.was_held(path)
        || call.wait(path, Awaited::Cluster, Box::pin(are_committed(node, &flags))).await?)
}

/// The rule of a directory that the caller's task fills.
fn remade_rule<'p>(call: &Call, pipeline: &'p Pipeline, path: &Name) -> Option<&'p DirRule> {
    pipeline.dir_rule(path).filter(|rule| call.is_step(|step| fills(step, rule)))
}

/// Comes before any other name is made or written over.
pub(crate) async fn will_add(call: &Call, place: &Place) -> Result<()> {
    undeclared::refuse_name(call, &place.path)?;
    call.process().task.directories.will_write(&place.path);
    Box::pin(will_change(call, place, Effect::Adds)).await?;
    match call.identity().attempt {
        None => Box::pin(super::fillers::will_add(call, place)).await,
        Some(_) => Ok(()),
    }
}

/// Comes before a name is removed or renamed.
pub(crate) async fn will_remove(call: &Call, place: &Place) -> Result<()> {
    Box::pin(will_change(call, place, Effect::Removes)).await?;
    let pipeline = call.fs.node.pipeline();
    if let Some(rule) = remade_rule(call, &pipeline, &place.path)
        && let Some(own) = call.identity().attempt
        && let Some(Entry { kind: Kind::Dir(dir), .. }) = call.entry_at(place).await?
    {
        let noted =
            call.process().task.remade.will_take(&call.fs.node, own, dir, &place.path, rule);
        call.wait(&place.path, Awaited::Cluster, Box::pin(noted)).await?;
    }
    let rule = pipeline
        .dir_rule(place.path.split().0)
        .filter(|rule| pipeline.counts(rule, place.path.split().0, &place.name));
    match call.is_step(|step| rule.is_some_and(|rule| fills(step, rule))) {
        true => note(call, place, place.dir, Note::Vacating(place.name.clone())).await,
        false => Ok(()),
    }
}

async fn will_change(call: &Call, place: &Place, effect: Effect) -> Result<()> {
    super::guests::refuse(call, &place.path).await?;
    let adds = effect != Effect::Removes;
    super::stores::will_change(call, place, !adds).await?;
    let (node, identity) = (&call.fs.node, call.identity());
    if adds && node.try_look(place.dir, |view| view.info().work.held_for.is_some()) != Some(false) {
        call.wait(&place.path, Awaited::Cluster, Box::pin(end_old_holds(node, place.dir))).await?;
    }
    if identity.attempt.is_none() {
        return Ok(());
    }
    for (dir, info) in call.wait(&place.path, Awaited::Cluster, above(node, place)).await? {
        if let Some(heir) = identity.attempt
            && (repeats_maker(call, &info, heir)
                || adds && follows_failure(call, place, &info, heir).await?)
        {
            note(call, place, dir, Note::Heir(heir)).await?;
        }
        if let Some(own) =
            identity.attempt.filter(|&own| outlives_success(node, &info, own, effect))
        {
            call.process().task.remade.may_hold(dir);
            note(call, place, dir, Note::Holds(own)).await?;
        }
        stamp(call, place, dir, &info, effect).await?;
        if adds {
            begin_night(call, place, dir, &info).await?;
            if identity.attempt.is_some_and(|own| {
                comes_to_share(node, &info, own) && !repeats_maker(call, &info, own)
            }) {
                note(call, place, dir, Note::Shared).await?;
            }
        }
        if !info.fired && (info.tally.failed > 0 || info.awaited_task().is_some()) {
            call.process().task.remade.may_hold(dir);
        }
    }
    Ok(())
}

/// Whether the success that is to fire a directory under `"exit"` came too soon to speak for this change of its step's.
/// Only a member that has failed or grows has kept it from firing, and the change may take that away.
fn outlives_success(node: &Node, dir: &DirInfo, own: Attempt, effect: Effect) -> bool {
    let pipeline = node.pipeline();
    let rule = exit_rule(&pipeline, &dir.path).filter(|_| !dir.fired);
    let Some((rule, step)) = rule.and_then(|it| Some((it, it.writer.as_deref()?))) else {
        return false;
    };
    own.is_of(step)
        && dir.work.held_for != Some(own)
        && node.roster(|roster| {
            roster.step(step) == StepState::Succeeded
                && roster.has_succeeded_for(rule, dir)
                && (effect == Effect::Removes || !roster.has_succeeded_since(step, &[own.number]))
        })
}

/// Whether it is news to a directory under `"exit"` that a task other than its maker, as `own` may be, adds to it.
pub(crate) fn comes_to_share(node: &Node, dir: &DirInfo, own: Attempt) -> bool {
    !dir.times.lineage.is_shared
        && [dir.maker, dir.work.heir].iter().all(|&it| it != Some(own))
        && dir.maker.is_some_and(|maker| maker.step == own.step)
        && exit_rule(&node.pipeline(), &dir.path).is_some()
}

/// Follows the logging of a directory's name, which may be that of one that the caller's task has taken away.
pub(crate) async fn dir_placed(call: &Call, place: &Place, dir: DirId) -> Result<()> {
    let remade = &call.process().task.remade;
    if let Some(files) = remade.take_count(&place.path) {
        log(call, place, Request::Shard(dir.shard(), ShardOp::Expect { dir, files })).await?;
    }
    let Some((by, made_at)) = call.identity().attempt.zip(remade.take_date(&place.path)) else {
        return Ok(());
    };
    remade.may_hold(dir);
    note(call, place, dir, Note::Remade(Remake { by, made_at })).await
}

/// Follows the logging of a link's name, or of a folder's new one.
pub(crate) async fn brought(call: &Call, place: &Place, entry: &Entry) {
    let (node, brought) = (call.fs.node.clone(), &call.process().task.brought);
    if let Some(note) = call.identity().attempt.and_then(|by| brought.note(&node, by, place, entry))
    {
        let request = Request::Shard(place.dir.shard(), ShardOp::Note(place.dir, note));
        // Even if the caller is killed meanwhile, this must be logged, and ahead of its task's end.
        let pass = call.pass(&place.path);
        let told = async move { drop((node.call(request).await, pass)) };
        let told = call.fs.runtime.spawn(call.process().task.signed(told));
        drop(call.wait(&place.path, Awaited::Cluster, told).await);
    }
}

/// Follows the logging of a new name.
pub(crate) async fn added(call: &Call, place: &Place) -> Result<()> {
    let is_file = |view: &DirView| view.get(&place.name).is_some_and(|it| it.file().is_some());
    if call.fs.node.try_look(place.dir, is_file) != Some(true) {
        name_locks::taken(call, place).await?;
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

fn night_began(call: &Call) -> u64 {
    let step = call.process().task.step.as_deref().unwrap_or_default();
    call.fs.node.roster(|roster| roster.night_began(step))
}

/// Whether the caller repeats the task that made a directory, or took it over.
fn repeats_maker(call: &Call, dir: &DirInfo, own: Attempt) -> bool {
    let identity = call.identity();
    dir.work.heir.or(dir.maker).is_some_and(|maker| {
        maker.precedes(own)
            && (identity.follows(Some(maker))
                || identity.is_repeat
                || maker.number < night_began(call))
    })
}

/// Whether a task of the caller's step left a directory unfinished in an earlier night. No retry of that
/// one is awaited any more, and each night may have its own command lines.
async fn follows_failure(call: &Call, place: &Place, dir: &DirInfo, own: Attempt) -> Result<bool> {
    let is_earlier = |maker: &Attempt| {
        maker.step == own.step && (maker.number..own.number).contains(&night_began(call))
    };
    let maker = dir.last_maker().filter(is_earlier);
    let Some(maker) = maker.filter(|maker| !call.process().task.others.is_sound(maker.number))
    else {
        return Ok(false);
    };
    let ending = call.fs.node.call(Request::Query(Query::Maker(maker)));
    if let Err(Refusal::Invalid(_)) = call.wait(&place.path, Awaited::Cluster, ending).await? {
        return Ok(true);
    }
    call.process().task.others.found_sound(maker.number);
    Ok(false)
}

fn exit_rule<'p>(pipeline: &'p Pipeline, path: &Name) -> Option<&'p DirRule> {
    pipeline.dir_rule(path).filter(|rule| rule.commit == DirCommit::Exit)
}

/// Tells an unfired directory under `"exit"` which night the caller works in, if that is news.
async fn stamp(call: &Call, place: &Place, id: DirId, dir: &DirInfo, effect: Effect) -> Result<()> {
    let (node, pipeline, work) = (&call.fs.node, call.fs.node.pipeline(), dir.work);
    let rule = exit_rule(&pipeline, &dir.path).filter(|_| !dir.fired);
    let Some((rule, step)) = rule.and_then(|it| Some((it, it.writer.as_deref()?))) else {
        return Ok(());
    };
    let is_old = |at: u64| at == 0 || at < node.roster(|roster| roster.night_began(step));
    let Some(Attempt { number, .. }) = call.identity().attempt.filter(|it| it.is_of(step)) else {
        return Ok(());
    };
    // Clearing up after the step's earlier night does not redo that, where each has its own
    // directory. But its success must not fire the directory between the removal of a failed
    // member and its return.
    let is_staged = work.written_at == 0
        && dir.tally.is_quiet()
        && !dir.maker.is_some_and(|maker| maker.is_of(step));
    let is_work = effect != Effect::Removes
        || is_staged
        || rule.path.wildcards() == 0
        || node.roster(|roster| roster.has_succeeded_for(rule, dir));
    match is_work && work.written_at < number && is_old(work.written_at) {
        true => note(call, place, id, Note::WrittenAt(number)).await,
        false => Ok(()),
    }
}

/// Tells a directory of an earlier night that its writer is filling it again, which takes back its firing.
async fn begin_night(call: &Call, place: &Place, id: DirId, dir: &DirInfo) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let (began, written_at) =
        (night_began(call), call.identity().attempt.map_or(0, |own| own.number));
    if dir.worked_at() >= began || written_at < began {
        return Ok(());
    }
    let below = place.path.strip_prefix(&*dir.path).unwrap_or_default();
    let member = below.split(|&byte| byte == b'/').find(|name| !name.is_empty());
    let is_filled = pipeline.dir_rule(&dir.path).zip(member).is_some_and(|(rule, member)| {
        rule.counts(member) && call.is_step(|step| fills(step, rule))
    });
    match is_filled {
        true => note(call, place, id, Note::NewNight { began, written_at }).await,
        false => Ok(()),
    }
}

/// A directory whose rule names no writer is filled by whoever does not read it.
fn fills(step: &str, rule: &DirRule) -> bool {
    rule.writer.as_ref().map_or(!rule.is_reader(step), |writer| writer == step)
}

/// A directory that a rename brings under `"exit"` has been told of no night. It is of this one.
async fn stamp_arrivals(call: &Call, from: &Place, to: &Place, top: DirId) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let mut dirs = vec![(top, from.path.clone(), to.path.clone())];
    let mut rules = pipeline.directories.iter().filter(|rule| rule.commit == DirCommit::Exit);
    if rules.any(|rule| rule.path.can_match_below(&to.path)) {
        let walked = call.fs.node.walk(top, |found| {
            if let Kind::Dir(dir) = found.entry.kind {
                dirs.push((dir, from.path.join(&found.path), to.path.join(&found.path)));
            }
        });
        call.wait(&from.path, Awaited::Cluster, walked).await?;
    }
    for (dir, old, path) in dirs {
        if exit_rule(&pipeline, &old).is_none() && exit_rule(&pipeline, &path).is_some() {
            let view = call.look(dir, &old, DirView::snapshot).await?;
            // Whoever moves it, it is of no earlier night than its latest file.
            let written_at = view.entries().filter_map(|(_, entry)| match &entry.file()?.current {
                Generation { author: Some(Author::Task(task)), .. } => Some(task.number),
                committed => Some(committed.signature?.number),
            });
            if let Some(at) = written_at.max().filter(|&at| at > view.info().worked_at()) {
                note(call, to, dir, Note::WrittenAt(at)).await?;
            }
            if !Box::pin(is_callers_alone(call, &old, dir, view.info())).await? {
                note(call, to, dir, Note::Shared).await?;
            }
            let info = view.info().clone();
            stamp(call, to, dir, &DirInfo { path, fired: false, ..info }, Effect::Adds).await?;
        }
    }
    Ok(())
}

/// Whether the caller's task has made a directory and all the files below it. With no rule, it noted no others.
async fn is_callers_alone(call: &Call, path: &Name, id: DirId, dir: &DirInfo) -> Result<bool> {
    let Some(own) = call.identity().attempt else { return Ok(false) };
    let is_own = |task: Attempt| task == own || task.precedes(own);
    let mut is_alone = dir.maker.is_some_and(is_own);
    if is_alone {
        let walked = call.fs.node.walk(id, |found| {
            is_alone &= found.entry.file().is_none_or(|file| match file.current {
                Generation { author: Some(Author::Task(task)), .. } => is_own(task),
                Generation { signature, .. } => {
                    signature.is_some_and(|it| it == own.signature() || it.may_precede(own))
                }
            });
        });
        call.wait(path, Awaited::Cluster, walked).await?;
    }
    Ok(is_alone)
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
    if let Kind::Dir(dir) = entry.kind {
        Box::pin(stamp_arrivals(call, from, to, dir)).await?;
    }
    Box::pin(until::will_rename(call, from, to, entry)).await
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
