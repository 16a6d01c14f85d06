//! LOOKUP, `stat` and `access`, answered from what this node knows when the catalog is late.

use std::time::Duration;

use weir_core::{Entry, Kind, Name};
use weir_node::awaiting::Place;
use weir_process::syscall::{self, Syscall};

use crate::calls::ahead::{grace, mkdir, readers, small_files};
use crate::calls::call::Call;
use crate::calls::caller::{places, programs};
use crate::calls::lookup::found::{self, Found};
use crate::calls::lookup::name;
use crate::calls::stat::attributes::Attributes;
use crate::calls::stat::{getattr, queries};
use crate::error::{Error, Result};
use crate::handles::handle::Content;
use crate::ids::inode::Inode;

/// For the view of a directory, when the caller would not empty a file that is already there. To go
/// ahead without it would fail a task that only meant to append.
const LONG_GRACE: Duration = Duration::from_millis(200);

pub(crate) async fn lookup_ahead(call: &Call, parent: u64, name: Name) -> Result<Found> {
    let path = grace::path_below(call, parent, &name);
    if let Some(found) = path.as_ref().and_then(|path| small_files::find_kept_back(call, path)) {
        return Ok(found);
    }
    let ordinary = async {
        if let Some(path) = &path {
            call.await_logged(path).await?;
        }
        name::lookup(call, parent, name.clone()).await
    };
    // In a second walk the ordinary way keeps track of the kernel's one retry, and must finish.
    let is_first_walk = || call.process().second_walks.lock().iter().all(|it| it.0 != call.tid);
    match path.as_ref().filter(|_| is_first_walk()) {
        Some(path) if grace::leads_ahead(call, path) || grace::writes_ahead(call, path) => {
            grace::or_ahead(call, ordinary, guess_entry(call, parent, path)).await
        }
        Some(path) if readers::may_await(call, path) => {
            grace::or_ahead(call, ordinary, readers::guess(call, parent, path)).await
        }
        _ => ordinary.await,
    }
}

pub(crate) async fn getattr_ahead(call: &Call, node_id: u64, seeks: bool) -> Result<Attributes> {
    let guess = async { last_seen(call, node_id).map(Ok) };
    match last_seen(call, node_id) {
        Some(_) => grace::or_ahead(call, getattr::getattr(call, node_id, seeks), guess).await,
        None => getattr::getattr(call, node_id, seeks).await,
    }
}

pub(crate) async fn access_ahead(call: &Call, node_id: u64, wanted: u16) -> Result<()> {
    match places::dir_path(call, node_id).filter(|path| grace::leads_ahead(call, path)) {
        Some(_) => {
            grace::or_ahead(call, queries::access(call, node_id, wanted), async { Some(Ok(())) })
                .await
        }
        None => queries::access(call, node_id, wanted).await,
    }
}

async fn guess_entry(call: &Call, parent: u64, path: &Name) -> Option<Result<Found>> {
    // Its `EEXIST` is a promise, as that of `O_EXCL` is.
    if programs::mkdir_accepts_existing(call).await == Some(false) {
        return None;
    }
    if let Some(pending) = call.fs.unlogged.get(path) {
        return pending.is_dir.then(|| Ok(mkdir::unlogged_dir(&call.fs, parent, path)));
    }
    let (dir, name) = (places::dir_id(call, parent), path.split().1);
    let seen = dir.and_then(|dir| Some((dir, call.fs.node.try_look(dir, |it| it.get(name))??)));
    match seen {
        Some((dir, entry @ Entry { kind: Kind::Dir(_), .. })) => {
            let place = Place { dir, name: name.into(), path: path.clone() };
            Some(Ok(found::found(call, place, &entry, parent)))
        }
        Some(_) => None,
        None => {
            let flags = will_make(call, path).await?;
            if let Some(dir) = dir.filter(|_| flags & libc::O_TRUNC == 0) {
                let is_there = call.fs.node.look(dir, |view| view.get(name).is_some());
                if tokio::time::timeout(LONG_GRACE, is_there).await == Ok(true) {
                    return None;
                }
            }
            Some(Err(Error::plain(libc::ENOENT)))
        }
    }
}

/// The flags of the very call that makes `path`, if the caller is in it. Any other call would
/// believe `ENOENT`. A `mkdir` counts as `O_TRUNC`, since it does no harm if the name is there.
async fn will_make(call: &Call, path: &Name) -> Option<i32> {
    let (flags, path_address) = match syscall::current(call.tid).await {
        Syscall::Mkdir { path_address } if grace::leads_ahead(call, path) => {
            (libc::O_TRUNC, path_address)
        }
        Syscall::Open { flags, path_address }
            if flags & (libc::O_CREAT | libc::O_EXCL) == libc::O_CREAT
                && grace::writes_ahead(call, path) =>
        {
            (flags, path_address)
        }
        _ => return None,
    };
    let passed = syscall::path(call.tid, path_address).await?;
    let mut names = passed.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
    let name = path.split().1;
    (names.next() == Some(name) && names.all(|earlier| earlier != name)).then_some(flags)
}

/// The attributes of a directory that leads to the caller's files, or of such a file while the
/// caller writes it.
fn last_seen(call: &Call, node_id: u64) -> Option<Attributes> {
    match &*call.fs.inodes.get(node_id).ok()? {
        Inode::Dir(dir) if grace::leads_ahead(call, &dir.path()) => Some(match &dir.named {
            Some(named) => Attributes::of(&named.last_entry()),
            None => Attributes::of_root(&call.fs),
        }),
        Inode::Placeholder(dir) if call.fs.unlogged.get(&dir.path).is_some() => {
            grace::leads_ahead(call, &dir.path).then(|| Attributes::of_placeholder(dir))
        }
        Inode::File(node) => match node.open_file()?.content() {
            Content::Growing(growing)
                if growing.has_author(call.process())
                    && grace::writes_ahead(call, &growing.named.path()) =>
            {
                Some(Attributes::of(&growing.named.last_entry()).of_growing(&growing))
            }
            _ => None,
        },
        _ => None,
    }
}
