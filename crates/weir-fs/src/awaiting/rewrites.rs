//! A failed file that `weir work` is going to write again is no error yet to those who wait for it.

use weir_core::{Attempt, DirId, DirView, Generation, Name, Query, QueueQuery, Request, State};

use crate::awaiting::source::Source;
use crate::awaiting::walk::Place;
use crate::{Fs, Host};

/// Waits until the name of a `failed` generation has a later one, or its match is no longer being
/// tried. False if it is still there then, as it is at once for any other task's file.
pub async fn await_rewrite(node: &Fs<impl Host>, place: &Place, failed: &Generation) -> bool {
    let Some(attempt) = failed.failed_attempt() else { return false };
    let current = |view: &DirView| view.get(&place.name)?.member().cloned();
    // A clean retry first takes the name away, or puts back the version before.
    let earlier = node
        .look(place.dir, |view| Some(view.get(&place.name)?.file()?.previous.as_ref()?.id))
        .await;
    // A store keeps its id through its readers' versions.
    let is_mended = |it: &Generation| it.id != failed.id || !matches!(it.state, State::Failed(_));
    let is_later = |it: &Generation| is_mended(it) && Some(it.id) != earlier;
    let source = Source::of(node, &place.path);
    tokio::select! {
        biased;
        _ = node.wait_for(place.dir, Some(&place.name), |view, _| current(view).filter(is_later)) => return true,
        () = tried(node, attempt) => {}
        _ = source.given_up(node, false) => {}
    }
    node.sync(weir_core::Topic::Dir(place.dir)).await;
    node.look(place.dir, current).await.is_none_or(|it| is_mended(&it))
}

pub(super) async fn tried(node: &Fs<impl Host>, attempt: Attempt) {
    while node.call(Request::Query(Query::Queue(QueueQuery::Tried(attempt)))).await.is_err() {
        node.serving().await;
    }
}

/// The same for the first failed member of a directory. True if that is worth another look.
pub(super) async fn await_member(node: &Fs<impl Host>, dir: DirId, path: &Name) -> bool {
    let (view, pipeline) = (node.look(dir, DirView::snapshot).await, node.pipeline());
    let members = view.entries().filter(|(name, _)| {
        pipeline.dir_rule(path).is_some_and(|it| pipeline.counts(it, path, name))
    });
    let failed = members.filter_map(|(name, entry)| Some((name, entry.member()?.clone())));
    let failed = { failed }.find(|(_, current)| matches!(current.state, State::Failed(_)));
    match failed {
        Some((name, failed)) => {
            await_rewrite(node, &Place { dir, path: path.join(&name), name }, &failed).await
        }
        None => !view.info().is_broken(),
    }
}
