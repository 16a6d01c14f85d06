//! `weir wait` does not answer for a version that a clean retry has had restored.

use std::time::Duration;

use weir_core::{Attempt, Entry, Generation, Kind, Name, State};
use weir_fs::inputs::restored::{others_retry, outcome};
use weir_node::Walked;
use weir_node::awaiting::{Place, Source, await_commit, within};

use crate::commands::mount::Mount;
use crate::error::Result;

impl Mount {
    /// For `weir wait`, which has found `path` committed: waits for the retries of what is restored at or
    /// below it. True if one has written its file again, so that `path` must be awaited anew.
    pub async fn await_restored(&self, path: &Name, caller: Option<Attempt>) -> Result<bool> {
        let (node, pipeline) = (&self.fs.node, self.fs.node.pipeline());
        if path.is_empty() || !pipeline.steps.keys().any(|step| pipeline.retries_clean(step)) {
            return Ok(false);
        }
        let Ok((dir, entry)) = node.resolve(path, true).await else { return Ok(false) };
        let retry_of = |version: &Generation| others_retry(node, version, caller);
        let is_restored =
            |it: &Entry| !it.is_left_out() && it.generations().any(|it| retry_of(it).is_some());
        let mut all = Vec::new();
        match entry.kind {
            Kind::Dir(top) => {
                let visit = |it: Walked| {
                    all.extend(
                        is_restored(&it.entry).then(|| Walked { path: path.join(&it.path), ..it }),
                    )
                };
                node.walk(top, visit).await
            }
            _ => all.extend(is_restored(&entry).then(|| Walked { dir, path: path.clone(), entry })),
        }
        let mut is_rewritten = false;
        for Walked { dir, path, entry } in all {
            let Some(current) = entry.file().map(|file| &file.current) else { continue };
            let place = Place { dir, name: path.split().1.into(), path: path.clone() };
            is_rewritten |= match (retry_of(current), &current.state) {
                (Some(retry), _) => {
                    let (limit, outcome) = (
                        Source::of(node, &path).limit,
                        outcome(node, &place, current, retry, false),
                    );
                    within(node, &path, limit, Duration::ZERO, outcome).await?
                }
                // Its retry has begun on it since.
                (None, State::Growing | State::Failed(_)) => {
                    await_commit(node, &path).await.map(|_| true)?
                }
                _ => false,
            };
        }
        Ok(is_rewritten)
    }
}
