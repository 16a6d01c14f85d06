//! A hard link has an inode of its own, and so its own locks. It must not become a way round the original's.

use weir_core::{Entry, Name};
use weir_node::NodeLock;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::lock::claim;
use crate::calls::stat::other_names::twins;
use crate::calls::write::current_entry;
use crate::error::{Result, Why};
use crate::files::locks::Lock;
use crate::files::named::NamedFile;

/// Refuses a file that has an exclusive lock, which would not keep out those who lock the copy. Other nodes
/// get no such lock while the result lives.
pub(crate) async fn keep_unlocked(call: &Call, source: &NamedFile) -> Result<[NodeLock; 2]> {
    let path = source.path();
    let taken = lock_whole(call, &path, source.inode, false).await?;
    taken.ok_or_else(|| Why::Unsupported("hard link to a file that is locked").at(&path))
}

/// Refuses to take the name of a locked file that has another, under which it could then be locked exclusively.
/// Other nodes get no lock while the result lives.
pub(crate) async fn will_remove(
    call: &Call,
    Place { path, .. }: &Place,
    entry: Option<&Entry>,
) -> Result<Option<[NodeLock; 2]>> {
    let Some(entry) = entry else { return Ok(None) };
    if current_entry::named_twins(call, path, twins(entry)).await?.is_empty() {
        return Ok(None);
    }
    let taken = lock_whole(call, path, entry.inode, true).await?;
    let what = "way to remove a name of a locked file that has another";
    taken.map(Some).ok_or_else(|| Why::Unsupported(what).at(path))
}

/// Takes locks of both kinds on all of a file, unless a program's lock is in the way.
async fn lock_whole(
    call: &Call,
    path: &Name,
    inode: u64,
    is_exclusive: bool,
) -> Result<Option<[NodeLock; 2]>> {
    let take = async |is_flock| {
        let ((owner, handle, pid, first), exclusive) = (Default::default(), Some(is_exclusive));
        let lock = Lock { is_flock, owner, handle, pid, first, last: u64::MAX, exclusive };
        match call.fs.inodes.named_by(inode) {
            Some(named) if !named.locks.is_free(&lock).await => Ok(None),
            _ => claim(call, path, lock.span(inode), false).await,
        }
    };
    let Some(flock) = take(true).await? else { return Ok(None) };
    Ok(take(false).await?.map(|record| [flock, record]))
}
