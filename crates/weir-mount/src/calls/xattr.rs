//! `getxattr`, by which the library also tells of a `mkdir` or a create, and another mount of a guest.

use crate::calls::call::Call;
use crate::calls::caller::guests;
use crate::calls::names::{make, postponed};
use crate::calls::stat::queries;
use crate::calls::{create, directory_locks};
use crate::error::Result;

/// Gives the caller's id as the server knows it, which differs in a container.
pub const CALLERS_PID: &str = "user.weir.callers_pid";

pub(crate) async fn get(call: &Call, fuse_ino: u64, name: &[u8]) -> Result<Vec<u8>> {
    call.fs.inodes.get(fuse_ino)?;
    if let Some(path) = name.strip_prefix(weir_preload::WILL_MKDIR) {
        directory_locks::check(call).await?;
        Box::pin(postponed::announce(call, fuse_ino, path)).await
    } else if let Some(mode_and_path) = name.strip_prefix(weir_preload::WILL_CREATE) {
        Box::pin(create::announce(call, fuse_ino, mode_and_path)).await.map(|()| Vec::new())
    } else if name == weir_preload::FINISH_MKDIR.to_bytes() {
        Box::pin(make::finish_mkdir(call)).await.map(|()| Vec::new())
    } else if let Some(run) = name.strip_prefix(guests::HAS_STRAYED) {
        guests::note_strayed(call, run).map(|()| Vec::new())
    } else if name == CALLERS_PID.as_bytes() {
        Ok(call.process().pid.to_le_bytes().into())
    } else {
        queries::getxattr(call, fuse_ino, name).await
    }
}
