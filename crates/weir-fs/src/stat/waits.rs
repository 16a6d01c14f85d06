//! Waiting for a final size.

use weir_core::{Entry, File, GenId, Kind, Name, State};
use weir_rules::FileRule;

use crate::awaiting::{Place, Walk, await_settled, walk};
use crate::error::{Error, Result, Why};
use crate::inputs::{missing, retry};
use crate::stat::need::{Need, size_need};
use crate::{Awaited, Caller, Host};

/// How long `stat` waits for another node's commit, if the caller's lock may be in the way of that.
const PATIENCE_UNDER_LOCK: std::time::Duration = std::time::Duration::from_secs(2);

/// For a `stat` that must be tried again. The kernel does that once, so this waits until a second
/// try will not have to: the writer may replace the file any number of times.
pub async fn await_final(call: &impl Caller, path: &Name) -> Result<Error> {
    let pipeline = call.node().pipeline();
    let rule = pipeline.file_rule(path);
    loop {
        let walked = call.wait(path, Awaited::Cluster, walk(call.node(), path, false)).await??;
        match walked {
            Walk::Missing(_) if call.is_step(|step| pipeline.awaits_name(step, path)) => {
                missing::await_name(call, path).await?;
            }
            Walk::Found(place, Entry { kind: Kind::File(File { current, .. }), .. })
                if current.state == State::Growing
                    && size_need(call, &current, rule).await == Need::Final =>
            {
                await_size(call, &place, current.id, rule).await?;
            }
            Walk::Found(place, entry)
                if Box::pin(retry::await_retried(call, &place, &entry)).await? => {}
            _ => return Ok(Error::plain(libc::ESTALE)),
        }
    }
}

fn locks_beside(call: &impl Caller, place: &Place, rule: Option<&FileRule>) -> bool {
    call.holds_record_lock_in(place.dir)
        && !rule.is_some_and(|rule| call.is_step(|step| rule.is_reader(step)))
}

/// SQLite looks for its journals under a shared lock, while their writer may poll for an exclusive one.
/// A generation that has only just started here is not yet known to be written under that lock.
pub fn is_locked_journal(call: &impl Caller, place: &Place, rule: Option<&FileRule>) -> bool {
    (place.name.ends_with(b"-wal") || place.name.ends_with(b"-journal"))
        && locks_beside(call, place, rule)
}

/// Whether the caller holds a lock that another node's writer of generation `id` may be waiting for.
fn may_be_in_the_way(
    call: &impl Caller,
    place: &Place,
    id: GenId,
    rule: Option<&FileRule>,
) -> bool {
    locks_beside(call, place, rule) && call.node().incarnation() != Some(id.home)
}

/// Waits until generation `id` has committed or failed, or has lost its name.
pub async fn await_size(
    call: &impl Caller,
    place: &Place,
    id: GenId,
    rule: Option<&FileRule>,
) -> Result<()> {
    let gives_way = may_be_in_the_way(call, place, id, rule);
    let settled = async {
        tokio::select! {
            biased;
            entry = await_settled(call.node(), place, id) => Ok(entry),
            () = call.node().sleep(PATIENCE_UNDER_LOCK), if gives_way => Err(Why::Busy.at(&place.path)),
        }
    };
    let limit = rule.and_then(|rule| rule.wait_limit);
    call.wait_within(&place.path, Awaited::Size, limit, settled).await.map(drop)
}
