//! What the kernel says of mounts. No mount is asked itself, since it may hang.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Statx, StatxAttributes, StatxFlags, statx};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::text;

const TABLE: &str = "/proc/self/mountinfo";

/// A mount's major and minor number.
#[derive(Clone, Copy)]
pub struct Device(u32, u32);

pub fn device(mount: &Path) -> io::Result<Device> {
    look_at(mount).map(|found| Device(found.stx_dev_major, found.stx_dev_minor))
}

fn look_at(path: &Path) -> io::Result<Statx> {
    Ok(statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty())?)
}

/// Where the mount that was made at `path` is, unless it is certainly gone. A folder above it may have
/// been renamed. It is cheap enough to ask for every task.
pub fn find(path: &Path, Device(major, minor): Device) -> Option<PathBuf> {
    match look_at(path) {
        Ok(found) => {
            let is_not = found.stx_attributes_mask & !found.stx_attributes;
            (!is_not.contains(StatxAttributes::MOUNT_ROOT)).then(|| path.into())
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let Ok(mounts) = fuse_mounts() else { return Some(path.into()) };
            let device = format!("{major}:{minor}");
            mounts.into_iter().find(|mount| mount.device == device).map(|mount| mount.place)
        }
        Err(_) => Some(path.into()),
    }
}

pub(super) fn is_mounted(path: &Path) -> Result<bool> {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(false) };
    let path = match parent.canonicalize() {
        Ok(parent) => parent.join(name),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        Err(error) => {
            return Err(error).with_context(|| format!("cannot reach {}", text::path(parent)));
        }
    };
    Ok(fuse_mounts()?.iter().any(|mount| mount.place == path))
}

/// Whether `path` is anywhere in a mount of any cluster.
pub fn is_weirs(path: &Path) -> bool {
    let (Ok(Device(major, minor)), Ok(mounts)) = (device(path), fuse_mounts()) else {
        return false;
    };
    mounts.iter().any(|mount| mount.is_weirs && mount.device == format!("{major}:{minor}"))
}

struct Listed {
    device: String,
    place: PathBuf,
    is_weirs: bool,
}

/// Any user can mount at a path that is not text, so the table is read as bytes.
fn fuse_mounts() -> io::Result<Vec<Listed>> {
    let parse = |line: &[u8]| {
        let mut words = line.split(|byte| *byte == b' ');
        let (device, place) = (words.nth(2)?, words.nth(1)?);
        let mut words = words.skip_while(|word| *word != b"-");
        let (kind, source) = (words.nth(1)?, words.next()?);
        kind.starts_with(b"fuse").then(|| Listed {
            device: String::from_utf8_lossy(device).into(),
            place: unescape(place),
            is_weirs: source == b"weir",
        })
    };
    Ok(fs::read(TABLE)?.split(|byte| *byte == b'\n').filter_map(parse).collect())
}

/// Each backslash starts three octal digits.
fn unescape(listed: &[u8]) -> PathBuf {
    let mut pieces = listed.split(|byte| *byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsStr::from_bytes(&path).into()
}

/// The kernel's word that something was mounted or unmounted.
pub struct Changes(Option<AsyncFd<File>>);

impl Changes {
    pub fn watch() -> Self {
        // SAFETY: a `File` keeps its one descriptor open for as long as it lives.
        let watch =
            |table| unsafe { AsyncFd::register_with_interest(table, Interest::PRIORITY) }.ok();
        Self(File::open(TABLE).ok().and_then(watch))
    }

    /// It may also return for no change.
    pub async fn next(&self) {
        if let Some(table) = &self.0
            && let Ok(mut ready) = table.ready(Interest::PRIORITY).await
        {
            return ready.clear_ready();
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
