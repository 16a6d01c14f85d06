//! The waits for a name, a commit and a directory's rule.

mod directory;
mod inflows;
mod prerequisites;
mod stores;
mod vacancies;

use std::future::pending;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all, select_all};
use weir_core::{
    Attempt, DirId, DirInfo, DirView, Entry, GenId, Kind, Name, Query, Refusal, Request, ShardOp,
    State, StepState, Topic, Upkeep,
};
use weir_rules::{DirCommit, DirRule, Keep};
use weir_tasks::expand;

use self::directory::await_dir;
pub use self::inflows::{are_over, await_inflows};
pub use self::prerequisites::{are_committed, await_all};
pub use self::stores::{NO_STORE, await_store};
pub use self::vacancies::{end_holds, end_old_holds};
use crate::awaiting::links::{MOST_LINKS, await_target};
use crate::awaiting::new_rules::{changed, sources_changed};
use crate::awaiting::parts;
use crate::awaiting::rewrites::{await_member, await_rewrite};
use crate::awaiting::source::Source;
use crate::awaiting::unmet::{Result, Unmet, Why};
use crate::awaiting::walk::{Place, Walk, walk};
use crate::{Fs, Host};

/// How long a waiter leaves the firing of a directory to its shard's leader.
const LEADERS_TURN: Duration = Duration::from_millis(500);

/// Waits until the file at `path` is committed, or the directory there has fired. Links are followed,
/// and it returns where they led, unless that is out of the mount, where it is enough to exist.
pub async fn await_commit(node: &Fs<impl Host>, path: &[u8]) -> Result<Option<Name>> {
    let mut path = Name::from(path);
    for _ in 0..MOST_LINKS {
        let link = loop {
            let source = Source::of(node, &path);
            tokio::select! {
                biased;
                link = within(node, &path, source.limit, Duration::ZERO, committed(node, &path)) => break link?,
                () = sources_changed(node, std::slice::from_ref(&source), || vec![Source::of(node, &path)]) => {}
            }
        };
        let Some((place, link)) = link else { return Ok(Some(path)) };
        let (limit, target) =
            (Source::of(node, &path).limit, await_target(node, &path, &place, &link));
        let Some(target) = within(node, &path, limit, Duration::ZERO, target).await? else {
            return Ok(None);
        };
        path = target;
    }
    Err(Why::Unfinished("its symbolic links lead in a circle".into()).at(&path))
}

/// As [`await_commit`], and a directory with no rule must be whole, but for `caller`'s own end.
pub async fn await_whole(node: &Fs<impl Host>, path: &[u8], caller: Option<Attempt>) -> Result<()> {
    match await_commit(node, path).await? {
        Some(path) => await_dir(node, &path, caller).await,
        None => Ok(()),
    }
}

/// Returns early with a link that it meets.
async fn committed(
    node: &Fs<impl Host>,
    path: &Name,
) -> Result<Option<(Place, weir_core::Symlink)>> {
    if path.is_empty() {
        return await_ruled(node, DirId::ROOT, path).await.map(|()| None);
    }
    // A part of a store is complete when all of it is, and cannot come later.
    if let Some(top) = node.pipeline().store_top(path).filter(|top| top.len() < path.len())
        && Box::pin(await_commit(node, top)).await?.is_some_and(|it| *it == *top)
    {
        return match walk(node, path, true).await? {
            Walk::Found(..) => Ok(None),
            Walk::Missing(_) => Err(Why::LeftOut.at(path)),
        };
    }
    loop {
        let (place, entry) = match walk(node, path, true).await? {
            Walk::Found(place, entry) => (place, entry),
            Walk::Missing(_) => await_entry_from(node, path, &[Source::of(node, path)]).await?,
        };
        let current = match entry.kind {
            Kind::Dir(_) if entry.store.is_some() => {
                match Box::pin(await_store(node, &place)).await {
                    Err(Unmet { why: Why::Gone, .. }) => continue,
                    ended => return ended.map(|()| None),
                }
            }
            Kind::Dir(_) if node.pipeline().dir_rule(path).is_none() => return Ok(None),
            Kind::Dir(dir) => {
                let maker = node.look(dir, |view| view.info().last_maker()).await;
                let fired = await_ruled(node, dir, path).await;
                match (&fired, maker) {
                    (Err(Unmet { why: Why::Gone, .. }), Some(maker))
                        if directory::is_being_retried(node, maker, None).await =>
                    {
                        continue;
                    }
                    _ => return fired.map(|()| None),
                }
            }
            Kind::Symlink(link) => return Ok(Some((place, link))),
            Kind::Pipe => {
                match Box::pin(prerequisites::await_pipe(node, path, entry.maker.map(|it| *it)))
                    .await?
                {
                    true => return Ok(None),
                    false => continue,
                }
            }
            Kind::File(file) => file.current,
        };
        let settled = await_settled(node, &place, current.id).await;
        match settled.as_ref().and_then(|entry| entry.generation(current.id)) {
            Some(settled) if settled.is_lost() => return Err(Why::Lost.at(path)),
            Some(settled) => match &settled.state {
                State::Failed(_) if Box::pin(await_rewrite(node, &place, settled)).await => {}
                State::Failed(failure) => {
                    return Err(Why::Failed((&*failure.cause).into()).at(path));
                }
                _ => return Ok(None),
            },
            None => {}
        }
    }
}

async fn await_ruled(node: &Fs<impl Host>, dir: DirId, path: &Name) -> Result<()> {
    match node.pipeline().dir_rule(path) {
        Some(rule) => await_fired(node, dir, path, rule).await,
        None => Ok(()),
    }
}

/// Gives `future` what is left of a rule's `limit`.
pub async fn within<T, E: From<Unmet>>(
    node: &Fs<impl Host>,
    path: &Name,
    limit: Option<Duration>,
    spent: Duration,
    future: impl Future<Output = std::result::Result<T, E>>,
) -> std::result::Result<T, E> {
    let Some(limit) = limit else { return future.await };
    (node.timeout(limit.saturating_sub(spent), future).await)
        .unwrap_or_else(|| Err(Why::WaitLimit(limit).at(path).into()))
}

/// Waits until something exists at `path`, or cannot any more.
pub async fn await_entry(node: &Fs<impl Host>, path: &Name) -> Result<(Place, Entry)> {
    loop {
        let sources = Source::all(node, path);
        let limit = sources.iter().filter_map(|source| source.limit).max();
        tokio::select! {
            biased;
            found = within(node, path, limit, Duration::ZERO, await_entry_from(node, path, &sources)) => return found,
            () = sources_changed(node, &sources, || Source::all(node, path)) => {}
        }
        if Source::all(node, path).is_empty()
            && let Walk::Missing(_) = walk(node, path, true).await?
        {
            return Err(Why::NoLongerRuled.at(path));
        }
    }
}

async fn await_entry_from(
    node: &Fs<impl Host>,
    path: &Name,
    sources: &[Source],
) -> Result<(Place, Entry)> {
    let given_up = async {
        let ends = join_all(sources.iter().map(|source| source.ended(node))).await;
        match ends.into_iter().min_by_key(|why| matches!(why, Why::NeverWritten(_))) {
            Some(why) => why,
            None => pending().await,
        }
    };
    let why = tokio::select! {
        biased;
        found = appears(node, path) => match found {
            Err(Unmet { why: why @ (Why::LeftOut | Why::Forgotten), .. }) => why,
            found => return found,
        },
        why = given_up => why,
        main = main_file_committed(node, path, node.pipeline().main_files(path)) => Why::NoSuchPart(main),
        () = fired_above_hidden(node, path) => Why::LeftOut,
        () = fired_above(node, path) => Why::LeftOut,
    };
    // The step's end may have reached this node ahead of its last files.
    match walk(node, path, true).await? {
        Walk::Found(place, entry) => Ok((place, entry)),
        Walk::Missing(place)
            if matches!(why, Why::NeverWritten(_) | Why::LeftOut)
                && may_be_forgotten(node, &place).await =>
        {
            Err(Why::Forgotten.at(path))
        }
        Walk::Missing(_) => Err(why.at(path)),
    }
}

/// A nearly full catalog forgets freed names.
async fn may_be_forgotten(node: &Fs<impl Host>, missing: &Place) -> bool {
    let pipeline = node.pipeline();
    pipeline.file_rule(&missing.path).is_some_and(|rule| rule.keep != Keep::UntilDeleted)
        && node.look(missing.dir, |view| view.info().forgotten.is_some()).await
}

/// Waits for the firing of the directory that holds `path`, at any depth, if it has a name such as
/// `.git`, which no rule asks for and many programs look for.
async fn fired_above_hidden(node: &Fs<impl Host>, path: &Name) {
    let pipeline = node.pipeline();
    let parent = |path: &Name| (!path.is_empty()).then(|| Name::from(path.split().0));
    let is_hidden = |path: &Name| path.split().1.starts_with(b".") && pipeline.takes_any_name(path);
    let upwards = std::iter::successors(Some(path.clone()), parent);
    let mut above = upwards.skip_while(|path| !is_hidden(path)).skip(1);
    if let Some(dir) = above.find(|dir| pipeline.dir_rule(dir).is_some())
        && Box::pin(await_all(node, &[dir])).await.is_ok()
    {
        return;
    }
    pending().await
}

/// Waits for the firing of a directory that speaks for all below it.
async fn fired_above(node: &Fs<impl Host>, path: &Name) {
    let fired = async |dir: Name| {
        let id = match dir.is_empty() {
            true => DirId::ROOT,
            false => match appears(node, &dir).await {
                Ok((_, Entry { kind: Kind::Dir(id), .. })) => id,
                _ => return pending().await,
            },
        };
        let has_fired = |info: &DirInfo| {
            // A count from `weir expect` says nothing of subfolders.
            (info.is_complete_at(&dir) && info.expected_files.is_none()).then_some(())
        };
        node.wait_for(id, Some(b""), |view, _| has_fired(view.info())).await
    };
    let dirs = node.pipeline().directories_over(path);
    if dirs.is_empty() {
        return pending().await;
    }
    select_all(dirs.iter().map(|dir| Box::pin(fired(dir[..].into())))).await.0
}

/// Waits for the commit of one of the `mains`, of which `path` would be an optional part, and logs that this is
/// denied.
pub async fn main_file_committed(node: &Fs<impl Host>, path: &Name, mains: Vec<Vec<u8>>) -> Name {
    let committed = async |main: Name| {
        let Ok((place, _)) = appears(node, &main).await else { return pending().await };
        let committed = |view: &DirView| {
            let current = view.get(&place.name)?.file()?.current.clone();
            current.state.sum().map(|_| current)
        };
        let found = node.wait_for(place.dir, Some(&place.name), |view, _| committed(view)).await;
        parts::deny(node, path, &found).await;
        main
    };
    if mains.is_empty() {
        return pending().await;
    }
    select_all(mains.iter().map(|main| Box::pin(committed(main[..].into())))).await.0
}

async fn appears(node: &Fs<impl Host>, path: &Name) -> Result<(Place, Entry)> {
    loop {
        let missing = match walk(node, path, false).await? {
            Walk::Found(place, entry) => return Ok((place, entry)),
            Walk::Missing(place) => place,
        };
        let (parent, name) = missing.path.split();
        let is_member = missing.path == *path && node.pipeline().is_kept_out_by_firing(path);
        let change = node.wait_for(missing.dir, Some(name), |view, _| match view.info() {
            _ if view.get(name).is_some() => Some(Change::Appeared),
            info if !info.exists || *info.path != *parent => Some(Change::Moved),
            _ if missing.path == *path && view.has_forgotten(name) => Some(Change::Forgotten),
            info if info.fired && is_member && info.has_lost_members() => Some(Change::Vacated),
            info => (info.fired && is_member).then_some(Change::Fired),
        });
        match change.await {
            Change::Appeared => {}
            // A directory is removed or renamed in two steps, and the second may never come.
            Change::Moved => {
                node.sleep(Duration::from_millis(20)).await;
                walk(node, path, true).await?;
            }
            Change::Forgotten => return Err(Why::Forgotten.at(path)),
            Change::Fired => return Err(Why::LeftOut.at(path)),
            Change::Vacated => {
                node.sync(Topic::Dir(missing.dir)).await;
                let is_vacant =
                    |view: &DirView| view.get(name).is_none() && view.info().has_lost_members();
                if node.look(missing.dir, is_vacant).await {
                    return Err(Why::MemberFailed.at(path));
                }
            }
        }
    }
}

enum Change {
    Appeared,
    Moved,
    Forgotten,
    Fired,
    /// It has fired, and the name may be that of a member that has been taken away since.
    Vacated,
}

/// Waits until `generation` no longer grows at `place`, and returns what is there then.
pub async fn await_settled(
    node: &Fs<impl Host>,
    place: &Place,
    generation: GenId,
) -> Option<Entry> {
    let settled = node.wait_for(place.dir, Some(&place.name), |view, _| {
        let entry = view.get(&place.name);
        let found = entry.as_ref().and_then(|entry| entry.generation(generation));
        found.is_none_or(|found| found.state != State::Growing).then_some(entry)
    });
    settled.await
}

/// Waits until a directory's rule fires, one of its members fails, or it can no longer fire.
/// It goes by the rule that takes this one's place, and ends if none does.
pub async fn await_fired(
    node: &Fs<impl Host>,
    dir: DirId,
    path: &Name,
    rule: &DirRule,
) -> Result<()> {
    let in_force = || node.pipeline().dir_rule(path).cloned();
    Box::pin(end_old_holds(node, dir)).await;
    Box::pin(vacancies::reopen_if_emptied(node, dir, rule)).await;
    let mut rule = Some(rule.clone());
    while let Some(current) = &rule {
        // With its type erased, since callers' futures nest deeper than the compiler follows.
        let fired: BoxFuture<'_, Result<()>> = Box::pin(async {
            loop {
                let ended = fired_under(node, dir, path, current).await;
                let is_broken = matches!(ended, Err(Unmet { why: Why::MemberFailed, .. }));
                if !is_broken || !Box::pin(await_member(node, dir, path)).await {
                    return ended;
                }
            }
        });
        tokio::select! {
            biased;
            () = changed(node, &rule, in_force) => {}
            ended = fired => return ended,
        }
        rule = in_force();
    }
    Ok(())
}

async fn fired_under(node: &Fs<impl Host>, dir: DirId, path: &Name, rule: &DirRule) -> Result<()> {
    let source = Source { writer: rule.writer.clone(), limit: rule.wait_limit };
    let verdict = |info: &DirInfo| match info {
        _ if !info.exists => Some(Err(Why::Gone.at(path))),
        _ if info.is_broken() => Some(Err(Why::MemberFailed.at(path))),
        _ => info.fired.then_some(Ok(())),
    };
    let why = tokio::select! {
        biased;
        ended = node.wait_for(dir, None, |view, _| verdict(view.info())) => {
            if ended.is_ok() && !is_arriving(node, dir, path).await {
                return ended;
            }
            Why::MemberFailed
        }
        why = cannot_fire(node, dir, path, rule, &source) => why,
    };
    node.sync(Topic::Dir(dir)).await;
    match (node.look(dir, |view| verdict(view.info())).await, why) {
        (Some(Ok(())), _) if is_arriving(node, dir, path).await => {
            Box::pin(fired_under(node, dir, path, rule)).await
        }
        (Some(ended), _) => ended,
        // This node's view was behind: the member has been written again, or it has a new rule.
        (None, Why::MemberFailed) => Box::pin(fired_under(node, dir, path, rule)).await,
        (None, why) => Err(why.at(path)),
    }
}

/// Whether a rename has brought `dir` to `path`, and it was seen under its old path and rule. The walk
/// finishes that rename.
async fn is_arriving(node: &Fs<impl Host>, dir: DirId, path: &Name) -> bool {
    !node.look(dir, |view| view.info().fired && view.info().path == *path).await
        && matches!(
            Box::pin(walk(node, path, true)).await,
            Ok(Walk::Found(_, entry)) if entry.kind == Kind::Dir(dir)
        )
}

/// Why the `paths` that `dir` fires after will never all be there, if so. Through links they can lead
/// to any number of such directories, or back to this one. So each has a task, and a stack, of its own.
async fn cannot_come(node: &Fs<impl Host>, dir: DirId, paths: Vec<Name>) -> Option<Why> {
    tokio::task_local!(static WAITING: Vec<DirId>);
    let mut waiting = WAITING.try_with(Vec::clone).unwrap_or_default();
    if waiting.contains(&dir) {
        return Some(Why::Unfinished("it is to fire after itself".into()));
    }
    waiting.push(dir);
    let (own, (_is_waiting, has_left)) = (node.clone(), tokio::sync::oneshot::channel::<()>());
    let task = WAITING.scope(waiting, async move {
        tokio::select! {
            biased;
            _ = has_left => None,
            all = await_all(&own, &paths) => all.err(),
        }
    });
    Some(node.detach(task).await??.why)
}

/// A shard's leader fires for files and ruled directories. Only a node can follow a link, or tell that a
/// directory with no rule is whole, so then whoever waits has to. It never returns.
async fn fire_after(
    node: &Fs<impl Host>,
    dir: DirId,
    path: &Name,
    rule: &DirRule,
    paths: &[Name],
) -> Why {
    let is_due = |view: &DirView| view.info().path == *path && view.info().is_quiet();
    loop {
        node.sleep(LEADERS_TURN).await;
        let rules = node.roster(|roster| roster.rules.clone());
        if rules.pipeline.dir_rule(path) == Some(rule)
            && node.look(dir, is_due).await
            && Box::pin(are_committed(node, paths)).await
        {
            node.sync(Topic::Dir(dir)).await;
            if node.look(dir, is_due).await {
                let fire = Upkeep::fire(dir, path, rules.version);
                drop(node.call(Request::Shard(dir.shard(), ShardOp::Upkeep(fire))).await);
            }
        }
    }
}

async fn cannot_fire(
    node: &Fs<impl Host>,
    dir: DirId,
    path: &Name,
    rule: &DirRule,
    source: &Source,
) -> Why {
    match &rule.commit {
        DirCommit::Exit => loop {
            let why = source.given_up(node, true).await;
            let Why::NeverWritten(step) = why else { break why };
            node.sync(Topic::Dir(dir)).await;
            let mut changes = node.roster_changes();
            let info = node.look(dir, |view| view.info().clone()).await;
            match node.roster(|all| (all.step(&step), all.has_succeeded_for(rule, &info))) {
                (StepState::Succeeded, false)
                    if let Some(task) = info.awaited_task()
                        && Box::pin(vacancies::follow_remake(node, dir, task)).await => {}
                (StepState::Succeeded, false) => break Why::MadeLate(step),
                (StepState::Succeeded, true) => tokio::select! {
                    biased;
                    why = Box::pin(vacancies::stays_held(node, dir)) => break why,
                    Ok(()) = changes.changed() => {}
                },
                _ => {}
            }
        },
        // A store is awaited by its entry.
        DirCommit::Maker => Why::Unfinished(NO_STORE.into()),
        DirCommit::After(templates) => {
            let paths = expand(templates, &rule.path, path);
            tokio::select! {
                biased;
                why = async {
                    match cannot_come(node, dir, paths.clone()).await {
                        Some(why) => why,
                        None => fire_after(node, dir, path, rule, &paths).await,
                    }
                } => why,
                why = Box::pin(vacancies::stays_held(node, dir)) => why,
                why = source.given_up(node, false) => why,
            }
        }
        DirCommit::Files { .. } if rule.short.is_some() => {
            let why = source.given_up(node, true).await;
            // A troubled step's growing files may never end.
            let may_grow = !matches!(why, Why::StepTroubled(_));
            node.sync(Topic::Dir(dir)).await;
            let has_too_few = node.wait_for(dir, None, |view, _| {
                let DirInfo { tally, quorum, .. } = view.info();
                let most = tally.committed + if may_grow { tally.growing } else { 0 };
                quorum.is_some_and(|it| most < it.at_least).then_some(())
            });
            has_too_few.await;
            if let Why::NeverWritten(step) = why { Why::NeverFired(step) } else { why }
        }
        DirCommit::Files { count, .. } => match source.given_up(node, true).await {
            Why::NeverWritten(step) => {
                // Files that are still growing may yet make up the count.
                node.sync(Topic::Dir(dir)).await;
                let falls_short = node.wait_for(dir, None, |view, _| {
                    let DirInfo { tally, expected_files, .. } = view.info();
                    (tally.committed + tally.growing < expected_files.unwrap_or(*count))
                        .then_some(())
                });
                falls_short.await;
                Why::NeverFired(step)
            }
            why => why,
        },
    }
}

/// See [`Query::Attempt`].
async fn end_of(node: &Fs<impl Host>, task: Attempt) -> std::result::Result<(), Refusal> {
    node.call(Request::Query(Query::Attempt(task.number))).await.map(drop)
}
