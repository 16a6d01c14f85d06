//! Finding an open file that another node has renamed. It may have changed since, so only its inode tells.

use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::try_join_all;
use weir_core::{DirId, DirView, Entry, GenId, Name, Outcome, Query, Request, Topic};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::waits::waiters::Awaited;

/// Where a file is that has left its name. `None` if it has been removed.
pub(crate) async fn renamed(call: &Call, named: &NamedFile) -> Result<Option<(Place, Entry)>> {
    let (old, version) = (named.place(), named.last_entry().version);
    let last = named.sought.lock().clone().filter(|last| last.0 == version).map(|last| last.1);
    let mut found = match last {
        Some(None) => return Ok(None),
        Some(Some(place)) => at(call, named, place.dir, place.name).await?,
        None => None,
    };
    if found.is_none() {
        let view = call.look(old.dir, &old.path, DirView::snapshot).await?;
        let beside = view.entries().find(|(_, entry)| entry.inode == named.inode);
        found = match beside {
            Some((name, entry)) => Some((place_in(&view, old.dir, name), entry)),
            None if has_kept_all(&view, version) => None,
            None => elsewhere(call, named).await?,
        };
    }
    *named.sought.lock() = Some((version, found.as_ref().map(|found| found.0.clone())));
    Ok(found)
}

/// Whether a file has lost its name, and this node does not know that it had no other then.
pub(crate) async fn may_live_on_as_twin(call: &Call, named: &NamedFile) -> Result<bool> {
    if named.unlinked.load(Relaxed) {
        return Ok(named.last_entry().file().is_some_and(|it| !it.current.rare.twins.is_empty()));
    }
    call.sync_now(vec![named.dir()], &named.path()).await?;
    Ok(call.entry_of(named).await?.is_none() && renamed(call, named).await?.is_none())
}

/// Whether a removed file had a later generation than `shown`, or one of its twins has had one. What its shard
/// has forgotten `since` a version counts as one.
pub(crate) async fn was_changed(
    call: &Call,
    named: &NamedFile,
    shown: GenId,
    since: Option<u64>,
) -> Result<bool> {
    let (node, Place { dir, path, .. }) = (&call.fs.node, named.place());

    let version = named.last_entry().version;
    let is_near = call.look(dir, &path, |view| has_kept_all(view, version)).await?;
    let twins = named.last_entry().file().map_or(Vec::new(), |it| it.current.rare.twins.clone());
    let mut queries = Vec::new();
    for shard in node.roster(|roster| roster.shards()) {
        let since = since.filter(|_| shard == dir.shard());
        let own = (!is_near || shard == dir.shard()).then_some(shown);
        let each = twins.iter().copied().chain(own);
        queries.extend(each.map(|shown| Query::Unchanged { shard, shown, since }));
    }
    let all = try_join_all(queries.into_iter().map(|query| node.call(Request::Query(query))));
    let answers = call.wait(&path, Awaited::Cluster, all).await?;
    Ok(answers.map_err(|refusal| Why::from(refusal).at(&path))?.contains(&Outcome::Settled(false)))
}

/// Whether no entry has left for another directory since a version.
fn has_kept_all(view: &DirView, version: u64) -> bool {
    view.info().exists && view.info().crossed_at < version
}

/// The shards answer at different moments, so they are asked twice before a file counts as gone.
async fn elsewhere(call: &Call, named: &NamedFile) -> Result<Option<(Place, Entry)>> {
    let (node, path) = (&call.fs.node, named.path());
    let ask = |shard| node.call(Request::Query(Query::Arrival(shard, named.inode)));
    for _ in 0..2 {
        let all = try_join_all(node.roster(|roster| roster.shards()).map(ask));
        let answers = call.wait(&path, Awaited::Cluster, all).await?;
        for answer in answers.map_err(|refusal| Why::from(refusal).at(&path))? {
            let Outcome::Place(dir, name) = answer else { continue };
            call.wait(&path, Awaited::Cluster, node.sync(Topic::Dir(dir))).await?;
            if let Some(found) = at(call, named, dir, name).await? {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}

async fn at(
    call: &Call,
    named: &NamedFile,
    dir: DirId,
    name: Name,
) -> Result<Option<(Place, Entry)>> {
    let look = |view: &DirView| {
        let entry = view.get(&name).filter(|entry| entry.inode == named.inode)?;
        Some((place_in(view, dir, name.clone()), entry))
    };
    call.look(dir, &named.path(), look).await
}

fn place_in(view: &DirView, dir: DirId, name: Name) -> Place {
    Place { dir, path: view.info().path.join(&name), name }
}
