//! A task that writes through the mount of another node of its host.
//!
//! It is a *guest* there, and the file grows there until the task ends. So its own node would have it
//! wait for itself. The two know it by its tag, which the host's node logs with the file. Its own node
//! then shows it a symbolic link to where the file can be read.

use std::os::unix::ffi::OsStrExt;

use weir_core::{Attempt, Entry, Generation, Kind, Request, ShardOp, State, Topic};
use weir_node::awaiting::Place;
use weir_process::syscall::{self, Syscall};
use weir_process::tag;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::growing::file::GrowingFile;
use crate::waits::waiters::Awaited;

/// No generation's own inode has this bit.
const LINK_BIT: u64 = 1 << 63;

/// No real attempt has the number 0.
fn stand_in(tag: u64) -> Attempt {
    Attempt { key: tag, ..Attempt::default() }
}

/// Comes after the caller has begun a file.
pub(crate) async fn sign(call: &Call, growing: &GrowingFile) -> Result<()> {
    let Some(guest) = call.process().task.guest.get() else { return Ok(()) };
    let join = Request::Shard(growing.id.shard(), ShardOp::Join(growing.id, stand_in(guest.tag)));
    call.logged(&growing.named.path(), call.fs.node.call(join)).await.map(drop)
}

/// Whether the caller's task writes this as a guest of another node.
pub(crate) fn is_own(call: &Call, generation: &Generation) -> bool {
    generation.state == State::Growing
        && generation.author.is_none()
        && !generation.joiners.is_empty()
        && call.process().task.step.is_some()
        && tag::get(call.tid).is_ok_and(|tag| generation.joiners.contains(&stand_in(tag)))
}

/// The link that the caller is to be shown in place of `entry`, if any.
pub(crate) async fn link_for(call: &Call, place: &Place, entry: &Entry) -> Result<Option<Entry>> {
    let (node, Some(file)) = (&call.fs.node, entry.file()) else { return Ok(None) };
    let may_be_own = file.current.author.is_none() && call.process().task.step.is_some();
    let home = node.cluster().node(file.current.id.home.node());
    let Some(home) = home.filter(|home| may_be_own && home.mount != node.spec().mount) else {
        return Ok(None);
    };
    if file.current.joiners.is_empty() {
        call.wait(&place.path, Awaited::Cluster, node.sync(Topic::Dir(place.dir))).await?;
    }
    let now = call.entry_at(place).await?;
    if !now
        .as_ref()
        .and_then(Entry::file)
        .is_some_and(|it| it.current.id == file.current.id && is_own(call, &it.current))
    {
        return Ok(None);
    }
    let follows = match syscall::current(call.tid).await {
        Syscall::Open { flags, .. } if flags & libc::O_NOFOLLOW != 0 => {
            let what = "way to open this without following a link: its task writes it through another node's mount";
            return Err(Why::Unsupported(what).at(&place.path));
        }
        Syscall::Open { .. } => true,
        _ => syscall::follows_links(call.tid).await,
    };
    let target = [home.mount.as_os_str().as_bytes(), &place.path].join(&b'/');
    let kind = Kind::Symlink(target[..].into());
    Ok(follows.then(|| Entry { inode: entry.inode | LINK_BIT, kind, ..entry.clone() }))
}
