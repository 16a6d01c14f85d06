//! From a FUSE inode and a name to a place in a directory.

use weir_core::{DirId, DirView, Entry, Kind, Name, Refusal};
use weir_fs::inputs::store;
use weir_node::awaiting::{Place, Walk, walk};

use crate::calls::call::Call;
use crate::calls::caller::programs;
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::fs::new_meta;
use crate::ids::inode::{Inode, OnStat, ROOT};
use crate::waits::waiters::Awaited;

/// A name's place in a directory, and what is there.
pub(crate) async fn place_in(
    call: &Call,
    dir: DirId,
    name: Name,
) -> Result<(Place, Option<Entry>)> {
    call.admit(&name).await?;
    call.will_look_up(dir, &name);
    let look = |view: &DirView| {
        view.info().exists.then(|| (view.info().path.join(&name), view.get(&name)))
    };
    // A directory that another node has removed may have been made again.
    let (path, entry) =
        call.look(dir, &name, look).await?.ok_or_else(|| Error::plain(libc::ENOENT))?;
    if let Some(entry) = &entry {
        call.fs.inodes.named_by(entry.inode).inspect(|known| known.revive(entry));
    }
    Ok((Place { dir, name, path }, entry))
}

/// As [`place_in`], for a directory that may disagree with the path that led to it.
pub(crate) async fn place_below(
    call: &Call,
    parent: &Inode,
    dir: DirId,
    name: Name,
) -> Result<(Place, Option<Entry>)> {
    let seen = place_in(call, dir, name.clone()).await;
    let Some(named) = parent.named() else { return seen };
    let is_at_odds = match &seen {
        Ok((place, _)) => *place.path.split().0 != *named.path(),
        Err(error) => error.errno() == libc::ENOENT,
    };
    let is_mended = is_at_odds && mend_dir(call, named).await?;
    match if is_mended { place_in(call, dir, name).await } else { seen } {
        Err(Error { why: Why::Plain(libc::ENOENT), .. }) => {
            Err(dir_gone(call, &named.path()).await)
        }
        seen => seen,
    }
}

/// For a call in a directory that has been removed. Its writer may make it again, so a listed reader is
/// sent along its path once more. One that stands in the directory gets the error, and its task fails.
pub(crate) async fn dir_gone(call: &Call, path: &Name) -> Error {
    if call.process().task.stores.has_seen_at(path) {
        return Why::StoreChanged.at(path);
    }
    let pipeline = call.fs.node.pipeline();
    let is_awaited =
        |step: &str| pipeline.awaits_name(step, path) || pipeline.awaits_below(step, path);
    let is_in_input = pipeline.store_top(path).is_some_and(|top| store::is_awaited(call, top));
    match (call.is_step(is_awaited) || is_in_input) && !programs::is_remover(call).await {
        true => Error::plain(libc::ESTALE),
        false => Error::plain(libc::ENOENT),
    }
}

/// Finishes a rename or `rmdir` of a directory, if one was cut short.
pub(crate) async fn mend_dir(call: &Call, named: &NamedFile) -> Result<bool> {
    let Place { dir, name, path } = named.place();
    let mended = call.wait(&path, Awaited::Cluster, call.fs.node.mend_dir(dir, &name)).await?;
    Ok(mended.unwrap_or(false))
}

pub(crate) async fn existing_dir(call: &Call, path: &Name) -> Result<Option<DirId>> {
    let find = async || -> Result<Walk> {
        Ok(call.wait(path, Awaited::Cluster, walk(&call.fs.node, path, false)).await??)
    };
    // Its placeholder may have been shown from a view that was not up to date.
    let (Walk::Found(place, _) | Walk::Missing(place)) = find().await?;
    call.look(place.dir, path, |_| ()).await?;
    match find().await? {
        Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => Ok(Some(dir)),
        _ => Ok(None),
    }
}

/// A name's place in a directory that is about to change.
pub(crate) async fn new_place(call: &Call, parent: u64, name: Name) -> Result<Place> {
    let dir = match &*call.fs.inodes.get(parent)? {
        Inode::Dir(dir) => dir.id,
        Inode::Placeholder(placeholder) if placeholder.stat == OnStat::Exists => {
            call.wait(&name, Awaited::Cluster, make_real(call, &placeholder.path)).await??
        }
        _ => return Err(Error::plain(libc::ENOENT)),
    };
    Ok(place_in(call, dir, name).await?.0)
}

/// Makes the directories that `mkdir -p` was told exist.
async fn make_real(call: &Call, path: &Name) -> Result<DirId> {
    loop {
        match walk(&call.fs.node, path, true).await? {
            Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => return Ok(dir),
            Walk::Found(..) => return Err(Error::plain(libc::ENOTDIR)),
            Walk::Missing(place) => {
                let maker = call.process().task.identity.attempt;
                let (node, meta) = (&call.fs.node, new_meta(0o755));
                let made = async {
                    match call.process().task.stores.mkdir(node, maker, &place, meta).await {
                        Some(made) => made,
                        None => node.mkdir(place.dir, place.name.clone(), meta, maker).await,
                    }
                };
                let _pass = call.pass(path)?;
                match call.process().task.signed(made).await {
                    Ok(_) | Err(Refusal::Exists) => {}
                    Err(refusal) => return Err(Why::from(refusal).at(path)),
                }
            }
        }
    }
}

pub(crate) fn inode_number(call: &Call, fuse_ino: u64) -> u64 {
    call.fs.inodes.get(fuse_ino).ok().and_then(|inode| Some(inode.named()?.inode)).unwrap_or(ROOT)
}
