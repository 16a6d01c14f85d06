//! What a growing file's rule needs from the rest of the cluster. [`weir_tasks::Growth`] judges it.

use weir_core::{DirView, Name};
use weir_rules::FileCommit;
use weir_tasks::{Event, Terms};

use crate::awaiting::{Walk, await_all, walk};
use crate::{Fs, Host, Identity};

/// Tells of the files that an `after` rule names, or of the step that is to close a file.
pub async fn follow(node: &Fs<impl Host>, terms: &Terms, tell: impl Fn(Event)) {
    match (&terms.commit, &terms.step) {
        (FileCommit::After(_), _) => match await_all(node, &terms.prerequisites).await {
            Ok(()) => tell(Event::PrerequisitesMet),
            Err(error) => tell(Event::Failed(error.to_string().into())),
        },
        (FileCommit::Closes(_), Some(step)) => {
            let mut changes = node.roster_changes();
            loop {
                tell(Event::StepEnded(node.roster(|roster| roster.step(step)).has_ended()));
                if changes.changed().await.is_err() {
                    break;
                }
            }
        }
        _ => {}
    }
}

/// Waits while one of `paths` shows a failure that the `writer` is to make good, as a retry.
pub async fn await_own_rewrites(node: &Fs<impl Host>, writer: &Identity, paths: &[Name]) {
    for path in paths.iter().filter(|_| writer.is_retry) {
        if let Ok(Walk::Found(place, _)) = walk(node, path, true).await {
            let is_rewritten = |view: &DirView| {
                let entry = view.get(&place.name);
                let file = entry.as_ref().and_then(|entry| entry.file());
                (!file.is_some_and(|file| writer.has_left_failed(file))).then_some(())
            };
            node.wait_for(place.dir, Some(&place.name), |view, _| is_rewritten(view)).await;
        }
    }
}
