//! The folder that a node is mounted on.
//!
//! A dead server's mount stays, and gives errors. Were it ever a bare folder, a program could
//! write into it and take that for success.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use procfs::process::Process;
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree};

use crate::text;

/// Calls `mount` so that what it mounts ends up at `path`, in place of a dead server's mount.
pub fn take_over<T>(path: &Path, mut mount: impl FnMut(&Path) -> io::Result<T>) -> Result<T> {
    let staging = staging_path(path);
    clear(&staging)?;
    if is_mounted(path)? && rustix::process::geteuid().is_root() {
        let mounted = mount_on_empty(&staging, &mut mount)?;
        let slid = slide_beneath(&staging, path);
        clear(&staging)?;
        match slid {
            Ok(()) => return unmount(path).map(|()| mounted),
            Err(error) => tracing::warn!("this kernel cannot replace a mount in one step: {error}"),
        }
    }
    while is_mounted(path)? {
        unmount(path)?;
    }
    mount_on_empty(path, &mut mount)
}

/// Unmounts `path`, whether its server is alive, paused or dead, and removes the empty folder.
pub fn remove(path: &Path) -> Result<()> {
    clear(&staging_path(path))?;
    clear(path)
}

fn clear(path: &Path) -> Result<()> {
    while is_mounted(path)? {
        unmount(path)?;
    }
    // A folder that holds files, or that an administrator provided, may stay.
    let _ = fs::remove_dir(path);
    Ok(())
}

fn staging_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

fn mount_on_empty<T>(path: &Path, mount: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
    let shown = text::path(path);
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot make the mount's folder {shown}"))?;
    let folder = File::open(path)?;
    // Through the descriptor, this still sees the folder once the mount covers it.
    let check_empty = || {
        let is_empty = rustix::fs::Dir::read_from(&folder)?.count() <= [".", ".."].len();
        ensure!(
            is_empty,
            "{shown} holds files that were written while weir was not mounted; move them away first"
        );
        Ok(())
    };
    check_empty()?;
    let mounted = mount(path)
        .with_context(|| format!("cannot mount {shown} (`weir doctor` checks this host)"))?;
    check_empty()?;
    Ok(mounted)
}

/// Puts the mount at `from` under the one at `onto`, so that unmounting that one uncovers it.
fn slide_beneath(from: &Path, onto: &Path) -> io::Result<()> {
    let copy =
        open_tree(CWD, from, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    Ok(move_mount(copy, "", CWD, onto, flags)?)
}

/// Asks the kernel's table and never the mount itself, which may hang.
pub fn is_mounted(path: &Path) -> Result<bool> {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(false) };
    let path = match parent.canonicalize() {
        Ok(parent) => parent.join(name),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        Err(error) => {
            return Err(error).with_context(|| format!("cannot reach {}", text::path(parent)));
        }
    };
    let listed = as_the_kernel_lists(&path);
    let mounts = Process::myself()?.mountinfo()?;
    Ok(mounts.iter().any(|mount| mount.mount_point == listed && mount.fs_type.starts_with("fuse")))
}

fn as_the_kernel_lists(path: &Path) -> PathBuf {
    let escape = |letter| match letter {
        ' ' | '\t' | '\n' | '\\' => format!("\\{:03o}", letter as u8),
        _ => letter.to_string(),
    };
    path.to_string_lossy().chars().map(escape).collect::<String>().into()
}

fn unmount(path: &Path) -> Result<()> {
    let shown = text::path(path);
    match rustix::mount::unmount(path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
        Ok(()) => Ok(()),
        Err(_) if !is_mounted(path)? => Ok(()),
        Err(Errno::PERM) => {
            let ran = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path).output();
            let ran = ran.with_context(|| format!("cannot run fusermount3 to unmount {shown}"))?;
            ensure!(
                ran.status.success(),
                "cannot unmount {shown}: {}",
                text::safe(ran.stderr.trim_ascii())
            );
            Ok(())
        }
        Err(error) => bail!("cannot unmount {shown}: {error}"),
    }
}
