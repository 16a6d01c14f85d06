//! Files and folders that other users of a host can neither read nor replace.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use weir_net::trust;

use crate::text;

const OTHERS_WRITE: u32 = 0o022;

/// Whether `folder` is one that weir has named, in a place that other users can write to.
pub fn is_scratch(folder: &Path) -> bool {
    let number = folder.file_name().and_then(|name| name.to_str()?.strip_prefix("weir-"));
    number.is_some_and(|number| number.len() == 8 && u32::from_str_radix(number, 16).is_ok())
}

/// Makes `dir` and its missing parents for their owner only.
pub fn make(dir: &Path) -> Result<()> {
    check(dir)?;
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| format!("cannot make the folder {}", text::path(dir)))?;
    check(dir)
}

/// Refuses `dir` if another user owns it, or the scratch folder that it is in: one who saw that name
/// on one host could have made it first on the next.
pub fn check(dir: &Path) -> Result<()> {
    for folder in dir.ancestors().filter(|folder| *folder == dir || is_scratch(folder)) {
        let checked = match folder.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            found => found.and_then(|found| trust::check_owner(&found)),
        };
        checked.with_context(|| format!("cannot use {}", text::path(folder)))?;
    }
    Ok(())
}

/// Whether no other user could replace `dir`, or make it first on a host that lacks it, as in `/tmp`.
/// It must be absolute, with no links in it, and is judged as far as it exists.
pub fn is_out_of_reach(dir: &Path) -> bool {
    dir.ancestors().all(|folder| match folder.symlink_metadata() {
        Ok(found) => {
            found.is_dir() && trust::is_trusted(found.uid()) && found.mode() & OTHERS_WRITE == 0
        }
        Err(error) => error.kind() == ErrorKind::NotFound,
    })
}

/// Lets all users pass through, but not list, the folders that weir has made above `mount`.
pub fn open_way_to(mount: &Path, cluster_dir: &Path) -> Result<()> {
    let is_ours =
        |folder: &&Path| folder.starts_with(cluster_dir) || folder.ancestors().any(is_scratch);
    for folder in mount.ancestors().skip(1).take_while(is_ours) {
        make(folder)?;
        let mode = folder.metadata()?.mode() | 0o011;
        fs::set_permissions(folder, Permissions::from_mode(mode))
            .with_context(|| format!("cannot let other users through {}", text::path(folder)))?;
    }
    Ok(())
}

/// Replaces a file in one step, with one that only its owner can read.
pub fn write(path: &Path, content: &str) -> Result<()> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", text::path(path)))
}

/// Options for a file that only its owner can read, if they create it.
pub fn file() -> OpenOptions {
    let mut options = File::options();
    options.create(true).mode(0o600);
    options
}
