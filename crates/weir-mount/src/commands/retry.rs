//! What a task's earlier attempts mean for its start and its end.

use weir_core::{Name, Refusal};

use crate::fs::Fs;
use crate::tasks::task::TaskState;

/// Comes after the earlier attempts have been fenced. A newer attempt waits for it in turn.
pub(super) async fn restore(fs: &Fs, state: &TaskState, step: &str) -> Result<(), Refusal> {
    let Some((earlier, _pass)) = state.earlier().zip(state.gate.pass()) else { return Ok(()) };
    state.signed(earlier.restore(&fs.node, step, &state.stores)).await
}

/// For a command that has exited 0. Fails its task if a file with a rule is as an earlier attempt left it.
pub(super) async fn check_mended(fs: &Fs, state: &TaskState, step: &str) {
    Box::pin(super::comeback::check_whole(fs, state, step)).await;
    let Some(earlier) = state.earlier() else { return };
    match earlier.left_failed(&fs.node, step).await {
        Ok(None) => {}
        Ok(Some(path)) => {
            state.fail(&format!("did not write {path} again"));
            earlier.stumbled.get_or_init(|| path);
        }
        Err(refusal) => {
            state.fail(&format!("could not check its earlier attempts' files: {refusal}"))
        }
    }
}

/// What to tell a task that has failed, if an earlier attempt's file was in its way.
pub(super) async fn advice(fs: &Fs, state: &TaskState, step: &str) -> Option<String> {
    let (identity, earlier) = (&state.identity, state.earlier());
    let is_left = async |path: &Name| {
        let found = fs.node.resolve(path, false).await;
        found.is_ok_and(|(_, entry)| entry.file().is_some_and(|it| identity.has_left_failed(it)))
    };
    let path = match (earlier.and_then(|it| it.stumbled.get()), state.failed_input.get()) {
        (Some(path), _) => path,
        (_, Some(path)) if identity.is_retry && is_left(path).await => path,
        _ => return None,
    };
    let way_out = "remove it, or keep what survives with `weir accept`";
    Some(match (fs.node.pipeline().retries_clean(step), earlier.and_then(|it| it.missed.get())) {
        (true, Some(missed)) => format!(
            "{path} was not restored, since an earlier attempt removed, moved or altered {missed}, \
             which weir cannot undo; {way_out}"
        ),
        (true, None) => {
            format!("{path} could not be restored to what it was before this task; {way_out}")
        }
        (false, _) => format!(
            "an earlier attempt left {path} failed; {way_out}. If this step's tasks always start \
             from scratch, give them --task and add `retry = \"clean\"` under [steps.{step}]"
        ),
    })
}

/// Follows a success that stands.
pub(super) async fn succeeded(fs: &Fs, state: &TaskState) {
    if let Some(run) = &state.run
        && let Some(shards) = run.unread_in.get()
    {
        fs.node.restore_reads(&run.reader, shards).await;
    }
    if let Some(run) = &state.run {
        // Only a retired node is refused, and then those inputs stay.
        drop(run.withheld.release(&fs.node).await);
    }
    if let Some(earlier) = state.earlier() {
        earlier.succeeded(&fs.node).await;
    }
}
