//! Whether a task's listings have held until its end. Each of these completes "it …".

use std::time::Duration;

use weir_core::{DirView, Kind, Name, State, Topic};
use weir_node::Node;
use weir_node::awaiting::{Walk, walk, writer_of};
use weir_tasks::CALM_FOR;

use crate::tasks::listed::Owed;
use crate::tasks::task::TaskState;

const LOOK_EVERY: Duration = Duration::from_millis(200);

pub(super) async fn false_listing(node: &Node, task: &TaskState) -> Option<String> {
    let (pipeline, step) = (node.pipeline(), task.step.as_deref()?);
    for owed in task.listed.take_owed() {
        let Owed { name, readers, dir, .. } = &owed;
        node.sync(Topic::Dir(*dir)).await;
        let late = node.look(*dir, |view| owed.late_input(view, &pipeline, step)).await;
        // What the writer waits for has yet to commit, so it has gone on without.
        if let Some(late) = late
            && let Ok(Walk::Found(_, entry)) = walk(node, name, true).await
            && entry.file().is_some_and(|it| it.current.state == State::Growing)
            && writer_of(&entry) == task.identity.attempt.map(|own| own.number)
        {
            return Some(owed.mishap(&late));
        }
        let limit = if readers.len() == 1 { LOOK_EVERY } else { CALM_FOR };
        let made = tokio::time::timeout(limit, until_there(node, name));
        drop(made.await);
        if maker_of(node, name).await.flatten().is_none_or(|maker| !readers.contains(&maker)) {
            return Some(format!(
                "listed its inputs without a writer that was polling for {name}, and did not write \
                 that, so the writer may have more; give the folder a directory rule, or add this step to `poll`"
            ));
        }
    }
    for (dir, folder) in task.listed.take_awaited() {
        node.sync(Topic::Dir(dir)).await;
        let is_input = |path: &Name| {
            let fillers = pipeline.fillers(step, &folder.path);
            fillers.iter().any(|it| pipeline.adds_to(it.step, &folder.path, path))
                && (pipeline.awaits_name(step, path) || pipeline.awaits_below(step, path))
        };
        let own = task.identity.attempt.map(|attempt| attempt.number);
        let late = |view: &DirView| {
            let new = view.entries().filter(|(name, _)| folder.listed.get(name).is_none());
            let others = new.filter(|(_, entry)| writer_of(entry) != own);
            others.map(|(name, _)| folder.path.join(&name)).find(is_input)
        };
        if let Some(late) = node.look(dir, late).await {
            return Some(format!(
                "listed its inputs before {late} came; give the writer step `tasks`, or the folder \
                 a directory rule, or add this step to `poll`"
            ));
        }
    }
    None
}

async fn until_there(node: &Node, path: &Name) {
    while maker_of(node, path).await.is_none() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// If `path` is there, the number of the attempt that made it. A folder has none, since a poll for any
/// name below it stops there.
async fn maker_of(node: &Node, path: &Name) -> Option<Option<u64>> {
    let Walk::Found(_, entry) = walk(node, path, true).await.ok()? else { return None };
    Some(match &entry.kind {
        Kind::Symlink(link) => link.maker.map(|it| it.number),
        _ => writer_of(&entry),
    })
}
