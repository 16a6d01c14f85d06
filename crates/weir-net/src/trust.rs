//! Which files and folders weir believes: those of its own user, and of root.

use std::fs::{File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{self, AtFlags, Mode, OFlags};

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
    Err(anothers(found.uid()))
}

/// Opens one of weir's own folders in a place that other users may share. It follows no link, and refuses
/// a folder of any other user, root included.
pub fn open_own_folder(parent: impl AsFd, name: &[u8]) -> io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = fs::openat(parent, name, flags, Mode::empty())?;
    let owner = fs::fstat(&folder)?.st_uid;
    if owner == rustix::process::geteuid().as_raw() || owner == owner_of_new_files(&folder)? {
        return Ok(folder);
    }
    Err(anothers(owner))
}

/// A shared disk may know the caller under another id, as NFS does root.
fn owner_of_new_files(folder: &OwnedFd) -> io::Result<u32> {
    let name = format!(".tmp{:016x}", RandomState::new().hash_one(()));
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let made = fs::fstat(fs::openat(folder, &name, flags, Mode::empty())?);
    fs::unlinkat(folder, &name, AtFlags::empty())?;
    Ok(made?.st_uid)
}

fn anothers(uid: u32) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, format!("it belongs to another user (uid {uid})"))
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
