//! `mkdir`, `mknod` and `symlink`.

use weir_core::{Entry, Kind, Name, Outcome, Refusal, ShardOp, Symlink, Topic};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::{notes, places};
use crate::calls::lookup::found::{self, Found};
use crate::calls::names::{postponed, saving};
use crate::error::{Error, Result, Why};
use crate::fs::new_meta;

/// After `EEXIST` a program goes on to use the name, so this node must have heard of it.
pub(crate) async fn refused(call: &Call, place: &Place, refusal: Refusal) -> Error {
    if refusal == Refusal::Exists {
        drop(call.logged(&place.path, call.fs.node.sync(Topic::Dir(place.dir))).await);
    }
    Why::from(refusal).at(&place.path)
}

pub(crate) async fn mkdir(call: &Call, parent: u64, name: Name, mode: u16) -> Result<Found> {
    let place = places::new_place(call, parent, name).await?;
    let _turn = postponed::turn(call);
    let entry = match postponed::begin(call, &place, mode).await? {
        Some(made) => made,
        None => make_dir(call, &place, mode).await?,
    };
    Ok(found::found(call, place, &entry, parent))
}

/// Answers [`weir_preload::FINISH_MKDIR`].
pub(crate) async fn finish_mkdir(call: &Call) -> Result<()> {
    postponed::finish(call, |place, mode| async move { make_dir(call, &place, mode).await }).await
}

async fn make_dir(call: &Call, place: &Place, mode: u16) -> Result<Entry> {
    notes::will_make_dir(call, place).await?;
    let maker = call.process().task.identity.attempt;
    let is_held = Box::pin(notes::holds_new_dir(call, &place.path)).await?;
    let (node, meta) = (&call.fs.node, new_meta(mode));
    let made = async {
        match call.process().task.stores.mkdir(node, maker, place, meta).await {
            Some(made) => made,
            None => node.mkdir_held(place.dir, place.name.clone(), meta, maker, is_held).await,
        }
    };
    match call.logged(&place.path, made).await? {
        Ok(entry) => {
            call.process().task.made.named(place.dir, &entry);
            if let Kind::Dir(dir) = entry.kind {
                if is_held {
                    call.process().task.remade.may_hold(dir);
                }
                Box::pin(notes::dir_placed(call, place, dir)).await?;
            }
            saving::made(call, place, &entry).await?;
            Box::pin(notes::added(call, place)).await.map(|()| entry)
        }
        Err(refusal) => Err(Why::from(refusal).at(&place.path)),
    }
}

/// The kernel carries the bytes of a pipe or a socket itself.
pub(crate) async fn mkfifo(call: &Call, parent: u64, name: Name, mode: u16) -> Result<Found> {
    let place = places::new_place(call, parent, name.clone()).await?;
    notes::will_add(call, &place).await?;

    let maker = call.identity().attempt.map(Box::new);
    let pipe = ShardOp::MakePipe { dir: place.dir, name, meta: new_meta(mode), maker };
    match call.change(&place, pipe).await? {
        Outcome::Entry(entry) => Ok(found::found(call, place, &entry, parent)),
        _ => Err(Error::plain(libc::EIO)),
    }
}

pub(crate) async fn unsupported(call: &Call, parent: u64, name: Name, what: &'static str) -> Error {
    let place = places::new_place(call, parent, name).await;
    place.map_or_else(|error| error, |place| Why::Unsupported(what).at(&place.path))
}

pub(crate) async fn symlink(call: &Call, parent: u64, name: Name, target: Name) -> Result<Found> {
    let place = places::new_place(call, parent, name.clone()).await?;
    notes::will_add(call, &place).await?;
    let maker = call.identity().attempt;
    let new_at = maker.and_then(|_| call.process().task.links.new_at(&place));
    let link = Symlink { target, maker, new_at };
    let link = ShardOp::Symlink { dir: place.dir, name, meta: new_meta(0o777), link };
    match call.change(&place, link).await? {
        Outcome::Entry(entry) => {
            Box::pin(notes::brought(call, &place, &entry)).await;
            saving::made(call, &place, &entry).await?;
            Box::pin(notes::added(call, &place)).await?;
            Ok(found::found(call, place, &entry, parent))
        }
        _ => Err(Error::plain(libc::EIO)),
    }
}
