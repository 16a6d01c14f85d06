//! A change of attributes reaches all of a file's [hard links](crate::calls::names::hard_links).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{Entry, GenId, LockSpan, MetaChange, Outcome, Request, ShardOp, State};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// Held while twins' attributes are set, so that all end up with the same. No file has this inode.
const SETTING_META: LockSpan =
    LockSpan { inode: 0, is_flock: true, first: 1, last: 1, is_shared: false };

/// The same among this node's programs.
static SETTING_META_HERE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// To be held until [`set_twins_meta`] has returned.
pub(crate) async fn turn_to_set_meta(
    call: &Call,
    place: &Place,
    entry: &Entry,
) -> Result<Option<impl Send + use<>>> {
    if twins(entry).is_empty() {
        return Ok(None);
    }
    let turn = async {
        (SETTING_META_HERE.lock().await, call.fs.node.lock(SETTING_META, Duration::MAX).await)
    };
    call.wait(&place.path, Awaited::Cluster, turn).await.map(Some)
}

/// Repeats a change of attributes for the file's other names.
pub(crate) async fn set_twins_meta(
    call: &Call,
    place: &Place,
    entry: &Entry,
    change: MetaChange,
) -> Result<()> {
    let each = twins(entry).iter().map(|&twin| set_twin_meta(call, twin, change));
    let all = call.logged(&place.path, join_all(each)).await?;
    all.into_iter().collect::<std::result::Result<(), Why>>().map_err(|why| why.at(&place.path))
}

async fn set_twin_meta(
    call: &Call,
    twin: GenId,
    change: MetaChange,
) -> std::result::Result<(), Why> {
    // Its commit sets the time that its home has for it.
    let growing = call.fs.growing_files.get(twin).zip(change.mtime_ns);
    let hold = growing.as_ref().and_then(|(growing, _)| growing.hold());
    match (&growing, &hold) {
        (Some((growing, mtime_ns)), Some(_)) => growing.mtime_ns.store(*mtime_ns, Relaxed),
        (Some((growing, _)), None) => _ = growing.catch_up().await,
        (None, _) => {}
    }
    let set = Request::Shard(twin.shard(), ShardOp::SetTwinMeta(twin, change));
    let Outcome::Entry(entry) = call.fs.node.call(set).await? else { return Ok(()) };
    let is_growing = entry.file().is_some_and(|file| file.current.state == State::Growing);
    if is_growing && hold.is_none() && change.mtime_ns.is_some() { Err(Why::Busy) } else { Ok(()) }
}

pub(crate) fn twins(entry: &Entry) -> &[GenId] {
    entry.file().map_or(&[], |file| &file.current.rare.twins)
}
