//! Which files and folders weir believes: those of its own user, and of root.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const OTHERS_WRITE: u32 = 0o002;

/// Whether the user with this id is the caller, or root.
pub fn is_trusted(uid: u32) -> bool {
    uid == 0 || uid == rustix::process::geteuid().as_raw()
}

/// Refuses what another user owns.
pub fn check_owner(found: &Metadata) -> io::Result<()> {
    if is_trusted(found.uid()) {
        return Ok(());
    }
    let cause = format!("it belongs to another user (uid {})", found.uid());
    Err(io::Error::new(ErrorKind::PermissionDenied, cause))
}

/// Reads a file that no other user can have written. The open file itself is judged, so it does not
/// matter who may change the folders above it.
pub fn read_own(path: &Path) -> io::Result<String> {
    let file = File::open(path)?;
    let found = file.metadata()?;
    check_owner(&found)?;
    if found.mode() & OTHERS_WRITE != 0 {
        let cause = "any user can change it; check it, and run `chmod o-w` on it";
        return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
    }
    io::read_to_string(file)
}
