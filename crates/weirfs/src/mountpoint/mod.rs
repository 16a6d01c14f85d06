//! The folder that a node is mounted on.
//!
//! Were it ever a bare folder, a program could write into it and take that for success. So a dead
//! server's mount stays and gives errors, and a stopped server leaves a link that leads nowhere.
//! The folder beneath a mount admits nobody. A place where that cannot be kept up is refused.

mod child;
mod own_disk;
mod table;

use std::ffi::{CString, OsStr};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount_bind, mount_change,
    unmount as unmount_at,
};
use rustix::thread::UnshareFlags;

use self::child::in_child;
pub use self::own_disk::move_to_own_disk;
use self::table::is_mounted;
pub use self::table::{Changes, Device, device, find, is_weirs};
use crate::{private, text};

/// Nobody can make this, not even root with `mkdir -p`.
const NOWHERE: &str = "/proc/weir-is-not-mounted";
const OWN_PARENT: &str = "mount";
const OWN_NAME: &str = "weir";
/// How long a mount may outlast its server's lock.
const DYING_LIMIT: Duration = Duration::from_secs(5);

/// Calls `mount` so that what it mounts ends up at `path`, in place of what the last server left.
/// `shares_parent` says that other nodes mount beside it, though they may not have begun to.
pub fn take_over<T>(
    path: &Path,
    shares_parent: bool,
    mut mount: impl FnMut(&Path) -> io::Result<T>,
) -> Result<T> {
    ensure!(
        !is_served(path)?,
        "another cluster or file system is mounted on {}; stop that, or choose a place with --mount or --mount-dir",
        text::path(path)
    );
    if let Some((link, target)) = short_name(path) {
        let folder = parent_of(&link);
        if !folder.exists() {
            private::make(folder)?;
        }
        // It is only a convenience, and usually there already.
        if leads_nowhere(&link) {
            let next = staging_path(&link);
            let _ = clear(&next);
            let _ = symlink(&target, &next).and_then(|()| fs::rename(&next, &link));
        }
        let _ = symlink(target, link);
    }
    // A server may have died with the parent out of the way.
    put_back(parent_of(path))?;
    let staging = staging_path(path);
    clear(&staging)?;
    let has_place = is_mounted(path)? || leads_nowhere(path);
    // An administrator may have provided the folder, in one that the user cannot change.
    if has_place && private::make(&staging).is_ok() {
        let mounted = mount_on_empty(&staging, &mut mount)?;
        let swapped = exchange(&staging, path).or_else(|error| match is_mounted(path) {
            // No mode keeps root out of a bare folder, but root can cover a dead mount.
            Ok(true) => mount_bind(&staging, path).map_err(|_| error),
            _ => Err(error),
        });
        clear(&staging)?;
        match swapped {
            Ok(()) => return Ok(mounted),
            Err(error) => tracing::warn!("cannot put the mount in place in one step: {error}"),
        }
    }
    // Nobody counts on a mount that has never been there. But the next server must be able to replace it.
    let aside = if !has_place && can_swap_beside(path) && can_exchange().is_ok() {
        path.into()
    } else {
        // A dead server's mount does not say whose it is.
        if !is_mounted(path)? {
            private::check(path)?;
        }
        let aside = (!shares_parent).then(|| put_parent_aside(path)).flatten();
        aside.with_context(|| {
            format!(
                "this host cannot replace a mount at {} in one step, so a program could write to the folder \
                 beneath it. Mount on a local disk, alone in a folder that you may rename, such as {}: \
                 use --mount or --mount-dir, or change `mount` in a stopped cluster's cluster.toml",
                text::path(path),
                text::path(&place_that_would_do(path))
            )
        })?
    };
    let mounted = uncover(&aside).and_then(|()| mount_on_empty(&aside, &mut mount));
    put_back(parent_of(path))?;
    mounted
}

/// Whether the folder of `path`, which this makes, lets this user swap two names.
fn can_swap_beside(path: &Path) -> bool {
    let one = staging_path(path);
    let other = staging_path(&one);
    let can = [&one, &other].iter().all(|it| private::make(it).is_ok())
        && swap_names(&one, &other).is_ok();
    [one, other].iter().for_each(|it| _ = fs::remove_dir(it));
    can
}

fn place_that_would_do(path: &Path) -> PathBuf {
    let beside = if can_swap_beside(path) { path } else { Path::new("/var/tmp/weir") };
    with_own_parent(beside)
}

/// Where a node mounts that would otherwise share its parent folder on a host that cannot [`exchange`]
/// mounts. `usual` becomes a link to it.
pub fn with_own_parent(usual: &Path) -> PathBuf {
    usual.with_added_extension(OWN_PARENT).join(OWN_NAME)
}

/// Makes ready a stopped node's mount [`with_own_parent`], if `usual` can give way without being bare.
pub fn move_to_own_parent(usual: &Path) -> Result<Option<PathBuf>> {
    // Root covers a dead mount where it is.
    if is_served(usual)? || is_mounted(usual)? && rustix::process::geteuid().is_root() {
        return Ok(None);
    }
    remove(usual)?;
    let path = with_own_parent(usual);
    if !leads_nowhere(usual) || private::make(parent_of(&path)).is_err() {
        return Ok(None);
    }
    remove(&path).map(|()| Some(path))
}

/// The inverse of [`with_own_parent`], and what that link holds.
pub fn short_name(path: &Path) -> Option<(PathBuf, PathBuf)> {
    let usual = parent_of(path).with_extension("");
    let target = with_own_parent(usual.file_name()?.as_ref());
    (with_own_parent(&usual) == path).then_some((usual, target))
}

/// Anyone may rename a folder above a mount. If nothing else is in `path`'s, this swaps it for a link
/// that leads nowhere, and says where `path` is now.
fn put_parent_aside(path: &Path) -> Option<PathBuf> {
    let (parent, name) = (parent_of(path), path.file_name()?);
    let names = Vec::from_iter(fs::read_dir(parent).ok()?.flatten().map(|it| it.file_name()));
    (names.iter().all(|it| it == name) && !parent.is_symlink()).then_some(())?;
    let aside = staging_path(parent);
    symlink(NOWHERE, &aside).ok()?;
    match swap_names(parent, &aside) {
        Ok(()) => Some(aside.join(name)),
        Err(_) => fs::remove_file(&aside).ok().and(None),
    }
}

fn put_back(parent: &Path) -> Result<()> {
    let aside = staging_path(parent);
    if leads_nowhere(parent) && aside.is_dir() {
        swap_names(parent, &aside)
            .with_context(|| format!("cannot move {} back", text::path(&aside)))?;
    }
    if leads_nowhere(&aside) && !is_mounted(parent)? {
        fs::remove_file(&aside)?;
    }
    Ok(())
}

fn swap_names(one: &Path, other: &Path) -> io::Result<()> {
    Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
}

fn parent_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Whether `path` is a mount whose server still runs. Once a node's own has ended, that is another's.
pub fn is_served(path: &Path) -> Result<bool> {
    if !is_mounted(path)? {
        return Ok(false);
    }
    // A paused server never answers, and the kernel answers for a dead one at once.
    let ((tell, told), path) = (mpsc::channel(), path.to_owned());
    std::thread::spawn(move || tell.send(rustix::fs::statfs(path).map(drop)));
    Ok(!matches!(told.recv_timeout(DYING_LIMIT), Ok(Err(Errno::NOTCONN | Errno::CONNABORTED))))
}

/// Unmounts `path`, whether its server is alive, paused or dead, and leaves the link in its place.
pub fn remove(path: &Path) -> Result<()> {
    put_back(parent_of(path))?;
    let can_hide = is_mounted(path)? && can_exchange().is_err();
    let aside = can_hide.then(|| put_parent_aside(path)).flatten();
    let removed = replace_by_link(aside.as_deref().unwrap_or(path));
    put_back(parent_of(path))?;
    removed
}

fn replace_by_link(path: &Path) -> Result<()> {
    let staging = staging_path(path);
    clear(&staging)?;
    let mut is_swapped = false;
    if is_mounted(path)? && symlink(NOWHERE, &staging).is_ok() {
        is_swapped = exchange(path, &staging).is_ok()
            || uncover(path).map(|()| swap_names(path, &staging))?.is_ok();
    }
    if !is_swapped && !leads_nowhere(path) {
        clear(path)?;
        // This fails where the folder has had to stay.
        let _ = symlink(NOWHERE, path);
    }
    clear(&staging)
}

fn leads_nowhere(path: &Path) -> bool {
    !is_mounted(path).unwrap_or(true)
        && fs::read_link(path).is_ok_and(|target| target == Path::new(NOWHERE))
}

/// Takes away mounts and the link, and leaves any folder.
fn uncover(path: &Path) -> Result<()> {
    while is_mounted(path)? {
        unmount(path)?;
    }
    if leads_nowhere(path) {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", text::path(path)))?;
    }
    Ok(())
}

/// Swaps two names in one folder in one step, though either may be a mount.
///
/// The kernel renames a mount point only for a caller that does not see the mount, so a child
/// process steps out of its sight, into a namespace of its own.
fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    let c_string = |path: &OsStr| CString::new(path.as_bytes());
    let name = |path: &Path| c_string(path.file_name().unwrap_or_default());
    let (names, folder) = ([name(one)?, name(other)?], c_string(parent_of(one).as_os_str())?);
    let paths = [c_string(one.as_os_str())?, c_string(other.as_os_str())?];
    let swap = move || {
        // It stays in the namespace that the child is about to leave.
        let folder = rustix::fs::open(&folder, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
        if rustix::process::geteuid().is_root() {
            enter_namespace(UnshareFlags::NEWNS)?;
            let detach = |path| unmount_at(path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
            paths.iter().for_each(|path| while detach(path).is_ok() {});
        } else {
            leave_every_mount()?;
        }
        renameat_with(&folder, &names[0], &folder, &names[1], RenameFlags::EXCHANGE)
    };
    in_child(swap)
}

/// Whether this user can [`exchange`] mounts on this host.
pub fn can_exchange() -> io::Result<()> {
    match rustix::process::geteuid().is_root() {
        true => in_child(|| enter_namespace(UnshareFlags::NEWNS)),
        false => in_child(leave_every_mount),
    }
}

/// An ordinary user's namespace may drop the mounts that it inherits only all together.
fn leave_every_mount() -> rustix::io::Result<()> {
    enter_namespace(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)?;
    rustix::mount::mount(c"weir", c"/proc", c"tmpfs", MountFlags::empty(), None)?;
    rustix::process::chdir(c"/proc")?;
    rustix::process::pivot_root(c".", c".")?;
    unmount_at(c".", UnmountFlags::DETACH)
}

fn enter_namespace(kinds: UnshareFlags) -> rustix::io::Result<()> {
    // SAFETY: the table of descriptors is not among the kinds.
    unsafe { rustix::thread::unshare_unsafe(kinds) }?;
    mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
}

pub fn clear(path: &Path) -> Result<()> {
    uncover(path)?;
    // A folder that holds files, or that an administrator provided, may stay. Another user's must.
    if private::check(path).is_ok() {
        let _ = fs::remove_dir(path);
    }
    Ok(())
}

fn staging_path(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

fn mount_on_empty<T>(path: &Path, mount: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
    let shown = text::path(path);
    ensure!(!path.is_symlink(), "{shown} is a symbolic link; mount on the folder that it leads to");
    private::make(path)?;
    if path.metadata()?.permissions().mode() & 0o777 == 0 {
        fs::set_permissions(path, Permissions::from_mode(0o700))?;
    }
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
    // An administrator's folder keeps its mode.
    let _ = folder.set_permissions(Permissions::from_mode(0o000));
    Ok(mounted)
}

fn unmount(path: &Path) -> Result<()> {
    let shown = text::path(path);
    match unmount_at(path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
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
