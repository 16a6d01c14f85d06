//! The wait for a store's commit.

use std::future::pending;

use weir_core::{DirId, DirView, Entry, Generation, Kind, State, Topic};
use weir_rules::DirCommit;

use super::await_fired;
use crate::awaiting::rewrites::tried;
use crate::awaiting::source::Source;
use crate::awaiting::unmet::{Result, Why};
use crate::awaiting::walk::Place;
use crate::{Fs, Host};

pub const NO_STORE: &str = "it is an ordinary folder, from before its rule made it a store; \
     `weir accept` takes it as it is";

/// Waits until the store at `place` has committed, or has failed and no worker will write it again. Its own view then
/// shows that too. [`Why::Gone`] means that it has lost the name. Any other kind of name needs no wait.
pub async fn await_store(node: &Fs<impl Host>, place: &Place) -> Result<()> {
    let (path, name) = (&place.path, Some(&place.name[..]));
    node.sync(Topic::Dir(place.dir)).await;
    let entry = node.look(place.dir, |view| view.get(&place.name)).await;
    let Entry { kind: Kind::Dir(top), store: Some(_), .. } =
        entry.ok_or_else(|| Why::Gone.at(path))?
    else {
        return Ok(());
    };
    let now = |view: &DirView| {
        view.get(&place.name).filter(|it| it.kind == Kind::Dir(top))?.store.map(|whole| *whole)
    };
    let mut has_given_up = None;
    loop {
        let whole = node.look(place.dir, now).await.ok_or_else(|| Why::Gone.at(path))?;
        let standing = |it: &Generation| (it.id, it.state.clone(), it.author);
        match (&whole.state, has_given_up.take()) {
            _ if whole.is_lost() => return Err(Why::Lost.at(path)),
            (State::Committed(_) | State::Freed(_), _) => break,
            (_, Some((before, why))) if before == standing(&whole) => {
                return Err(Why::at(why, path));
            }
            _ => {}
        }
        let has_changed = |view: &DirView| {
            (now(view).as_ref().map(standing) != Some(standing(&whole))).then_some(())
        };
        tokio::select! {
            biased;
            () = node.wait_for(place.dir, name, |view, _| has_changed(view)) => {}
            why = Box::pin(cannot_commit(node, place, top, &whole)) => {
                node.sync(Topic::Dir(place.dir)).await;
                has_given_up = Some((standing(&whole), why));
            }
        }
    }
    node.sync(Topic::Dir(top)).await;
    Ok(())
}

async fn cannot_commit(node: &Fs<impl Host>, place: &Place, top: DirId, whole: &Generation) -> Why {
    let (source, pipeline) = (Source::of(node, &place.path), node.pipeline());
    match (&whole.state, pipeline.rule_of_store(&place.path)) {
        (State::Failed(failure), _) => {
            if let Some(task) = whole.task() {
                tokio::select! {
                    biased;
                    () = tried(node, task) => {}
                    _ = source.given_up(node, false) => {}
                }
            }
            Why::Failed((&*failure.cause).into())
        }
        (_, Some(rule)) if rule.commit != DirCommit::Maker => {
            match await_fired(node, top, &place.path, rule).await {
                // The store says itself whether it has failed or gone.
                Err(unmet) if !matches!(unmet.why, Why::MemberFailed | Why::Gone) => unmet.why,
                _ => pending().await,
            }
        }
        (_, Some(_)) if whole.author.is_none() => match source.ended(node).await {
            Why::NeverWritten(step) => Why::NeverFired(step),
            why => why,
        },
        _ => pending().await,
    }
}
