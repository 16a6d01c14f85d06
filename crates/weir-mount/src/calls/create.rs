//! CREATE.
//!
//! The kernel holds a directory's lock through it, so programs that fill one directory would wait for
//! the log one at a time. There CREATE answers `ESTALE`, the second LOOKUP shows a placeholder, and the
//! file is made in its OPEN, which holds no lock. `O_EXCL` cannot go this way: the kernel would take the
//! name to exist.
//!
//! That still makes three requests under the lock. The library makes none: it announces the create, and then
//! opens the placeholder without `O_CREAT`.

use weir_core::Name;
use weir_fs::open::Access;
use weir_fs::stat::UNKNOWN_SIZE;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::{name_locks, places};
use crate::calls::lookup::found::Found;
use crate::calls::names::announced;
use crate::calls::open::new_file::open_created;
use crate::calls::open::opening::Opened;
use crate::calls::open::steps;
use crate::calls::stat::attributes::Attributes;
use crate::calls::write::close;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::handles::handle::Content;
use crate::ids::inode::{Inode, Key, OnStat, Placeholder, Role};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::waits::waiters::Awaited;

pub(crate) async fn create(
    call: &Call,
    parent: u64,
    name: Name,
    mode: u16,
    access: Access,
) -> Result<(Found, Opened)> {
    let is_second_walk = call.take_second_walk().is_some();
    let place = places::new_place(call, parent, name.clone()).await?;
    let suits_an_open = access.will_write() && access.0 & libc::O_EXCL == 0;
    if is_crowded(call, parent) && suits_an_open && !is_second_walk {
        let (path, want) = (place.path, Want::Create { mode });
        return Err(call.second_walk(SecondWalk { path, want, fetched: None }));
    }
    let origin = Origin::New { mode };
    let started = new_generation::start(call, &place, &place, origin).await;
    call.fs.inodes.get(parent).iter().for_each(|parent| parent.note_slow_call(call.tid));
    let hold = match started {
        // Another node made it after the kernel had looked.
        Err(Error { why: Why::Plain(libc::EEXIST), .. }) if access.0 & libc::O_EXCL == 0 => {
            let place = places::new_place(call, parent, name).await?;
            let synced = call.fs.node.sync(weir_core::Topic::Dir(place.dir));
            call.wait(&place.path, Awaited::Cluster, synced).await?;
            if is_second_walk {
                return open_instead(call, place, mode, access).await;
            }
            let want = Want::of(access);
            return Err(call.second_walk(SecondWalk { path: place.path, want, fetched: None }));
        }
        started => started?,
    };
    if access.0 & libc::O_EXCL != 0 {
        let taken = Box::pin(name_locks::taken(call, &place)).await;
        taken.inspect_err(|it| {
            hold.growing().fail(&format!("its creation was cut short: {}", it.why))
        })?;
    }
    let (growing, named) = (hold.growing().clone(), hold.growing().named.clone());
    let attributes = Attributes { size: 0, ..Attributes::of(&named.last_entry()) };
    let make = || Inode::file(named.clone(), Role::Private, None);
    let fuse_ino = call.fs.inodes.look_up(Some(Key::Writers(growing.id)), make);
    let opened = open_created(call, fuse_ino, &hold, access)?;
    Ok((Found { fuse_ino, attributes }, opened))
}

/// Whether a create is better left to an OPEN.
fn is_crowded(call: &Call, parent: u64) -> bool {
    let parent = call.fs.inodes.get(parent);
    matches!(parent.as_deref(), Ok(Inode::Dir(dir)) if dir.crowd.join(call.tid))
}

/// Answers [`weir_preload::WILL_CREATE`].
pub(crate) async fn announce(call: &Call, start: u64, mode_and_path: &[u8]) -> Result<()> {
    drop(call.take_second_walk());
    let no = || Error::plain(libc::ENODATA);
    let (mode, path) = mode_and_path.split_at_checked(3).ok_or_else(no)?;
    let mode = str::from_utf8(mode).ok().and_then(|it| u16::from_str_radix(it, 8).ok());
    let (mode, target) = (mode.ok_or_else(no)?, announced::find(call, start, path).await?);
    if target.below > 0 {
        return Err(Error::plain(libc::ENOENT));
    }
    let is_new =
        target.entry.is_none() && path.rsplit(|&it| it == b'/').next() == Some(&target.name);
    if !is_new || !target.dir_node_id.is_some_and(|parent| is_crowded(call, parent)) {
        return Err(no());
    }
    let mode = mode & !weir_process::umask_unless_confined(call.tid).ok_or_else(no)?;
    let (path, want) = (target.path, Want::Create { mode });
    drop(call.second_walk(SecondWalk { path, want, fetched: None }));
    Ok(())
}

/// Answers a CREATE with the file that has the name, when the kernel will not look again.
pub(crate) async fn open_instead(
    call: &Call,
    place: Place,
    mode: u16,
    access: Access,
) -> Result<(Found, Opened)> {
    let stat = OnStat::Creating { dir: place.dir, mode };
    let make = || Inode::Placeholder(Placeholder { path: place.path, is_dir: false, stat });
    let fuse_ino = call.fs.inodes.look_up(None, make);
    let opened = Box::pin(steps::open_node(call, fuse_ino, access, true)).await;
    let opened = opened.inspect_err(|_| call.fs.inodes.forget(fuse_ino, 1))?;
    let file = &call.fs.handles.get(opened.handle)?.file;
    let mut attributes = Attributes::of(&file.named.last_entry());
    attributes.size = match file.content() {
        Content::Growing(growing) => growing.size_for_kernel(),
        Content::Reader(reader) => reader.try_size().and_then(|it| it.ok()).unwrap_or(UNKNOWN_SIZE),
        Content::Unreadable(Why::Failed(_)) => 1,
        Content::Unreadable(_) => 0,
    };
    Ok((Found { fuse_ino, attributes }, opened))
}

/// Of a regular file.
pub(crate) async fn mknod(call: &Call, parent: u64, name: Name, mode: u16) -> Result<Found> {
    let (found, opened) = create(call, parent, name, mode, Access(libc::O_EXCL)).await?;
    close::release(&call.fs, opened.handle);
    Ok(found)
}
