//! Names that a program removes from a store, or moves away. The node sees to their copies when it ends.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::Entry;
use weir_node::awaiting::Place;
use weir_node::{Removal, Remover, Walked};

use crate::calls::call::Call;
use crate::error::{Result, Why};

/// Comes before `entry` leaves `place`, in case it is a store. If it `is_tree`, stores may be below it.
pub(super) async fn log_last_names(
    call: &Call,
    place: &Place,
    entry: Option<&Entry>,
    is_tree: bool,
) -> Result<()> {
    let Some(entry) = entry.filter(|it| matches!(it.kind, weir_core::Kind::Dir(_))) else {
        return Ok(());
    };
    let logged = call.fs.node.log_last_names(&place.path, entry, call.process().task.key, is_tree);
    call.logged(&place.path, logged).await?.map_err(|refusal| Why::from(refusal).at(&place.path))
}

/// Comes before `entry` leaves `place`. It `is_held` if it is growing here, and cannot commit meanwhile.
pub(super) async fn begin(
    call: &Call,
    place: &Place,
    entry: Option<&Entry>,
    is_held: bool,
) -> Result<Option<Removal>> {
    let (node, process) = (&call.fs.node, call.process());
    let may_have_copy =
        |entry: &&Entry| !is_held || entry.generations().any(|it| it.state.sum().is_some());
    let Some(entry) = entry.filter(may_have_copy) else { return Ok(None) };
    let pipeline = node.pipeline();
    if !pipeline.saves_within(&place.path) {
        return Ok(None);
    }
    let (key, is_lone) = (process.task.key, process.task.step.is_none());
    let remover = || {
        let process = process.clone();
        let pid = is_lone.then_some(process.pid);
        let has_ended = Box::new(move || is_lone && !process.life.is_running());
        Remover { key, pid, has_ended }
    };
    let begun = call.logged(&place.path, node.begin_removal(&place.path, entry, remover)).await;
    // Even if it was killed meanwhile. A task's end sees to the others, but a process may outlive its task.
    if pipeline.store_of(&place.path).is_some() && !process.removals.is_watched.swap(true, Relaxed)
    {
        let (node, process) = (node.clone(), process.clone());
        call.fs.runtime.spawn(async move {
            process.life.exited().await;
            process.removals.is_watched.store(false, Relaxed);
            if is_lone || process.task.is_over() {
                node.end_removals(|it| it.key == key).await;
            }
        });
    }
    begun?.map_err(|refusal| Why::from(refusal).at_output(&place.path))
}

/// Follows the removal of `entry` from `place`.
pub(super) async fn took(removal: Option<Removal>, place: &Place, entry: Option<&Entry>) {
    if let Some((removal, entry)) = removal.zip(entry.cloned()) {
        removal.took([&Walked { dir: place.dir, path: place.path.clone(), entry }]).await;
    }
}
