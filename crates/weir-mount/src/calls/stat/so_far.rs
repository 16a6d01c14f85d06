//! The size of a growing file for those who see it as on a disk: programs outside `weir run`, and
//! the other tasks of the step that writes it.

use std::time::{Duration, Instant};

use weir_core::{Generation, State};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::{ancestors, kin};
use crate::error::Result;
use crate::files::named::NamedFile;
use crate::waits::waiters::Awaited;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long a name that may be a lock counts as one outside `weir run`. By then the view shows what earlier holders
/// wrote. An operator's shell makes such names too, and its `ls -l` must not wait for a paused node.
const NAME_COUNTS_FOR: Duration = Duration::from_secs(3);
/// How far a view may trail what the home has said.
const VIEW_LAG: Duration = Duration::from_secs(1);

/// How much its writer has written. That may trail, but is 0 only if its home says so: a clean-up
/// deletes what looks empty. Nor does it trail for a lock's holder, who must see all that earlier ones
/// did. `None` if it has stopped growing at `place`.
pub(crate) async fn written_bytes(
    call: &Call,
    named: &NamedFile,
    place: &Place,
    growing: &Generation,
) -> Result<Option<u64>> {
    let node = &call.fs.node;
    if let Some(here) = call.fs.growing_files.get(growing.id) {
        if here.writer.progress().written_bytes == 0 {
            call.drain(&here).await?;
        }
        return Ok(Some(here.writer.progress().written_bytes.max(here.writer.start_bytes())));
    }
    if weir_fs::stat::is_own_tasks(call, growing) {
        return kin::size(call, &place.path, growing.id).await.map(Some);
    }
    let (process, task) = (call.process(), &call.process().task);
    let is_locked = task.step.is_some() && task.locks.made_name_at.lock().is_some()
        || ancestors::is_under_lock(call, process);
    let made_at = ancestors::made_name_at(call, process, NAME_COUNTS_FOR);
    let is_exact = || is_locked || made_at.is_some_and(|at| at.elapsed() < NAME_COUNTS_FOR);
    let told = &named.sharers.exact_size;
    let in_view = async {
        loop {
            let seen = node.look(place.dir, |view| {
                let grows = view.get(&place.name)?.generation(growing.id)?.state == State::Growing;
                grows.then(|| view.progress(growing.id).written_bytes)
            });
            match seen.await {
                Some(bytes) if bytes == 0 || is_exact() => tokio::time::sleep(LOOK_EVERY).await,
                known => {
                    let told =
                        told.lock().filter(|it| it.0 == growing.id && it.2.elapsed() < VIEW_LAG);
                    return known.map(|bytes| bytes.max(told.map_or(0, |it| it.1)));
                }
            }
        }
    };
    // Any other answer is left to the view, so that the size does not seem to shrink afterwards.
    let at_home = async {
        loop {
            match node.salvage(growing).size_at_home().await {
                Ok(bytes) if bytes == 0 || is_exact() => return bytes,
                _ => tokio::time::sleep(10 * LOOK_EVERY).await,
            }
        }
    };
    let known = async {
        tokio::select! {
            biased;
            known = in_view => known,
            bytes = at_home => {
                *told.lock() = Some((growing.id, bytes, Instant::now()));
                Some(bytes)
            }
        }
    };
    let known = call.wait(&place.path, Awaited::Cluster, known).await?;
    Ok(known.map(|bytes| bytes.max(growing.rare.start_bytes)))
}
