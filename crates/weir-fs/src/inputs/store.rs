//! Who may look into a store, and what the others wait for.
//!
//! | The store | A listed reader | Its writers | Anybody else |
//! |---|---|---|---|
//! | Committed | is bound to that version | see it | A task is bound once it opens a file |
//! | Growing | waits | see it as on a disk | sees names, and waits to read a file |
//! | Failed | gets `EIO` | likewise, if they repeat its task | sees names, and gets `EIO` for a file |

use futures_util::TryFutureExt;
use weir_core::{DirId, DirInfo, DirView, GenId, Head, Name, State};
use weir_rules::DirCommit;

use crate::awaiting::Why::Unfinished;
use crate::awaiting::{Source, Walk, await_store, walk};
use crate::error::{Error, Result, Why};
use crate::inputs::retry;
use crate::{Awaited, Caller, Host};

/// What a call is after.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Names,
    Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Door {
    /// The directory is in no store.
    Outside,
    Open,
    /// It is open, and this is the first of its files that the task reads. With the store's top, path and id.
    FirstRead(DirId, Name, GenId),
    /// The caller must [wait](await_open) for the store at this path.
    Shut(Name),
}

/// Comes before a call looks at a name in `dir`, or opens a file there. It does not wait for a writer.
pub async fn knock(call: &impl Caller, dir: DirId, path: &Name, need: Need) -> Result<Door> {
    let pipeline = call.node().pipeline();
    if !pipeline.has_stores() {
        return Ok(Door::Outside);
    }
    let place =
        |view: &DirView| view.info().store().map(|it| it.top).ok_or(view.info().path.clone());
    let top = match call.look(dir, path, place).await? {
        Ok(top) => top,
        Err(folder) => return check_plain(call, &folder).map(|()| Door::Outside),
    };
    let own = call.stores();
    if (own.is_bound(top) || own.is_writing(top)) && (need == Need::Names || own.has_read(top)) {
        return Ok(Door::Open);
    }
    let info = call.look(top, path, |view| view.info().clone()).await?;
    let Some(head) = info.head() else { return Err(Why::StoreChanged.at(path)) };
    let door = decide(call, top, &info, head, need).map_err(|why| why.at(&info.path))?;
    if let Some(mark) =
        head.incomplete.as_ref().filter(|_| door == Door::Open && call.step().is_some())
    {
        call.wait(path, Awaited::Cluster, call.mark_incomplete(mark)).await?;
    }
    let is_read = door == Door::Open && need == Need::Bytes && call.step().is_some();
    match is_read && own.note_read(top, &info.path, head.id) {
        true => Ok(Door::FirstRead(top, info.path.clone(), head.id)),
        false => Ok(door),
    }
}

fn decide(
    call: &impl Caller,
    top: DirId,
    info: &DirInfo,
    head: &Head,
    need: Need,
) -> std::result::Result<Door, Why> {
    let (pipeline, own) = (call.node().pipeline(), call.identity().attempt);
    let rule = pipeline.rule_of_store(&info.path);
    let is_listed = rule.is_some_and(|rule| call.is_step(|step| rule.is_reader(step)));
    let is_writer = rule.is_some_and(|rule| rule.writer.as_deref() == call.step());
    let is_shared = is_writer && rule.is_some_and(|rule| rule.commit != DirCommit::Maker);
    let is_colleague = match head.author.zip(own) {
        _ if head.is_unclaimed() => is_writer || info.maker == own,
        Some((author, own)) if author == own => true,
        Some((author, own)) if author.key == own.key => is_writer,
        _ => is_shared,
    };
    match head.state {
        _ if call.stores().is_writing(top) => {}
        State::Committed(_) if is_listed || need == Need::Bytes && !is_shared && own.is_some() => {
            call.will_be_bound();
            call.stores().bind(top, &info.path, head.version)?
        }
        State::Freed(_) if is_listed && !is_writer => return Err(Why::Freed),
        State::Committed(_) | State::Freed(_) => {}
        _ if is_colleague => {}
        // A task that has only taken a lock leaves the version as it is.
        _ if call.stores().is_bound(top) => {}
        _ if is_listed || need == Need::Bytes => return Ok(Door::Shut(info.path.clone())),
        _ => {}
    }
    Ok(Door::Open)
}

/// Nothing says whether a folder from before its store's rule is whole.
fn check_plain(call: &impl Caller, folder: &Name) -> Result<()> {
    let pipeline = call.node().pipeline();
    match pipeline.store_top(folder).filter(|top| is_awaited(call, top)) {
        Some(top) => Err(Unfinished(crate::awaiting::NO_STORE.into()).at(&top.into()).into()),
        None => Ok(()),
    }
}

/// Whether the caller waits for the store at `top` to be made.
pub fn is_awaited(call: &impl Caller, top: &[u8]) -> bool {
    call.node().pipeline().rule_of_store(top).is_some_and(|rule| {
        call.is_step(|step| rule.is_reader(step) && rule.writer.as_deref() != Some(step))
    })
}

/// Waits until the store at `top` has committed, and its own view shows that. Something else may have the name by then.
pub async fn await_open(call: &impl Caller, top: &Name) -> Result<()> {
    let (node, limit) = (call.node(), Source::of(call.node(), top).limit);
    loop {
        let place = match call.wait(top, Awaited::Cluster, walk(node, top, true)).await?? {
            _ if is_awaited(call, top) => retry::await_entry(call, top).await?.0,
            Walk::Found(place, _) => place,
            Walk::Missing(_) => return Ok(()),
        };
        let committed = || {
            call.wait_within(top, Awaited::Directory, limit, await_store(node, &place).err_into())
        };
        match retry::through_retries(call, top, committed).await {
            Err(Error { why: Why::Gone, .. }) => {}
            ended => return ended,
        }
    }
}
