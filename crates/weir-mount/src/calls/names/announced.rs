//! Following the path of a call that the library has announced.
//!
//! The kernel holds no lock meanwhile, so tasks that take their first looks here share the round trips.

use weir_core::{DirId, Entry, Kind, Name};

use crate::calls::call::Call;
use crate::error::{Error, Result, Why};
use crate::ids::inode::{Inode, Key};

/// The last name of a path, or the first that is missing.
pub(crate) struct Target {
    pub dir: DirId,
    pub dir_inode: u64,
    /// None if the kernel does not know the directory.
    pub dir_node_id: Option<u64>,
    pub name: Name,
    pub path: Name,
    pub entry: Option<Entry>,
    /// How many names of the path come after it.
    pub below: usize,
}

/// `ENODATA` unless a plain path leads from FUSE inode `start` to such a name. The call itself will
/// meet any other error.
pub(crate) async fn find(call: &Call, start: u64, path: &[u8]) -> Result<Target> {
    match walk(call, start, path).await {
        Ok(Some(target)) => Ok(target),
        Err(error @ Error { why: Why::Interrupted, .. }) => Err(error),
        _ => Err(Error::plain(libc::ENODATA)),
    }
}

async fn walk(call: &Call, start: u64, names: &[u8]) -> Result<Option<Target>> {
    let Inode::Dir(top) = &*call.fs.inodes.get(start)? else { return Ok(None) };
    let (mut dir, mut dir_inode, mut dir_node_id) = (top.id, top.inode(), Some(start));
    let names = names.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
    let (mut names, mut path) = (Vec::from_iter(names.map(Name::from)).into_iter(), top.path());
    while let Some(name) = names.next().filter(|name| **name != *b"..") {
        path = path.join(&name);
        call.will_look_up(dir, &name);
        match call.look(dir, &path, |view| view.get(&name)).await? {
            entry if names.len() == 0 || entry.is_none() => {
                let below = names.len();
                return Ok(Some(Target { dir, dir_inode, dir_node_id, name, path, entry, below }));
            }
            Some(entry) if let Kind::Dir(child) = entry.kind => {
                let known = |parent| call.fs.inodes.id_of(&Key::of_dir(parent, &entry));
                (dir, dir_inode, dir_node_id) = (child, entry.inode, dir_node_id.and_then(known));
            }
            _ => break,
        }
    }
    Ok(None)
}
