//! A part's wait for its members, which comes before its command.

use weir_core::Refusal;
use weir_node::scout::{Fresh, NoShare, await_share};

use crate::commands::parts::Parts;

/// Does nothing for a task that is no part. After an error, the task has failed.
pub(super) async fn obtain(task: &Parts) -> Result<(), Refusal> {
    let Parts { fs, state, run, pid, .. } = task;
    let Some(part) = run.part() else { return Ok(()) };
    let (fresh, round) = (Fresh::new(&fs.node, false), state.views.round());
    let slot = state.work().filter(|it| !it.is_by_hand).map(|work| work.resume(&fs.node));
    let (launcher, ended) = (weir_process::life::Life::of(*pid), |cause: &str| {
        Err(NoShare { cause: format!("it {cause}"), failed_input: None })
    });
    let share = tokio::select! {
        biased;
        share = Box::pin(await_share(&fresh, &run.step, part, slot)) => share,
        cause = run.stopped.wait() => ended(cause),
        () = launcher.exited() => ended("lost its `weir run`"),
    };
    let share = share.map_err(|NoShare { cause, failed_input }| {
        if let Some((work, input)) = state.work().zip(failed_input) {
            work.failed_input.get_or_init(|| input);
        }
        state.fail(&format!("was not started, since {cause}"));
        Refusal::Invalid(cause)
    })?;
    fresh.into_synced().for_each(|dir| state.views.note_synced(dir, round));
    if let Some(mark) = &share.mark {
        fs.growing_files.mark_task(state, mark).await;
    }
    state.work().inspect(|work| *work.opened.lock() = Some((share.version, false)));
    run.timing.listed(share.dir);
    run.gatherer.is_given(share.dir, &share.names);
    run.share.get_or_init(|| share);
    Ok(())
}
