//! A command that runs inside a task is that task, and can change no more than the task's programs can.

use std::sync::Arc;

use futures_util::future::OptionFuture;
use weir_core::{Name, Refusal};

use crate::calls::call::Call;
use crate::error::Error;
use crate::fs::Fs;

/// Makes `change` for process `pid`, unless that is left of a task that has been lost, stopped or replaced.
pub(super) async fn change<T>(
    fs: &Arc<Fs>,
    pid: u32,
    change: impl Future<Output = T>,
) -> Result<T, Refusal> {
    let (call, top) = (Call::new(fs.clone(), 0, pid, 0), Name::default());
    let refused = |error: Error| Refusal::Invalid(error.why.to_string());
    fs.node.serving().await;
    let incarnation = fs.node.incarnation();
    call.check_standing(&top).map_err(refused)?;
    let pass = call.pass_for_change(&top).map_err(refused)?;
    tokio::select! {
        biased;
        _ = OptionFuture::from(incarnation.map(|own| fs.node.retired(own))) => Err(Refusal::Retired),
        answer = call.process().task.signed(change) => Ok(pass.answered(answer)),
    }
}
