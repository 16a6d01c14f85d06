//! Finding a `save_to` folder, and telling one that has been removed from one whose disk is away.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use weir_core::Site;

/// When this server started, by the host's clock.
pub static BEGAN_NS: LazyLock<i64> = LazyLock::new(crate::wall_ns);

/// Finds the folder, or makes it, and gives its site if that is news. One that is `known` is made again
/// only in the very folder that it was in, and is not taken for the bare mount point of its disk.
pub fn reach(save_to: &Path, known: Option<&Site>) -> io::Result<Option<Site>> {
    check_is_mounted(save_to)?;
    known.map_or_else(|| check_is_not_bare(save_to, *BEGAN_NS), |_| Ok(()))?;
    let is_missing = !save_to.try_exists()?;
    if is_missing {
        if known.is_some_and(|known| !was_removed(save_to, known)) {
            return Err(io::Error::other("it has gone; mount its disk, or make it again"));
        }
        create_dirs(save_to)?;
    }
    let found = site_of(save_to)?;
    let Some(known) = known.filter(|_| !is_missing) else { return Ok(Some(found)) };
    let was = &known.mount_point;
    // The host that exports it may have no mount there, but it sees the same inode.
    let [inode, known_inode] = [&found, known].map(|site| site.inodes.first().map(|it| it.1));
    if save_to.canonicalize()?.starts_with(was)
        && !Path::new(&found.mount_point).starts_with(was)
        && inode != known_inode
    {
        return Err(io::Error::other(format!(
            "nothing is mounted at {was:?} any more; mount it, or apply rules with another save_to"
        )));
    }
    // A disk that has been mounted there since is to be missed too.
    let is_on_new_disk = !Path::new(was).starts_with(&found.mount_point);
    let was_awaited = found.inodes.iter().skip(1).any(|above| known.inodes.first() == Some(above));
    Ok((is_on_new_disk || was_awaited).then_some(found))
}

/// The site of the folder or, if that is yet to be made, of the nearest one above it. `/` proves nothing.
pub fn first_site(save_to: &Path) -> io::Result<Option<Site>> {
    check_is_mounted(save_to)?;
    check_is_not_bare(save_to, *BEGAN_NS)?;
    let site = site_of(nearest(save_to).ok_or(ErrorKind::NotFound)?)?;
    Ok((!site.inodes.is_empty()).then_some(site))
}

/// A mount point whose disk weir has never seen looks like any folder, unless the host lists it.
pub fn check_is_mounted(folder: &Path) -> io::Result<()> {
    let Ok(table) = std::fs::read("/etc/fstab") else { return Ok(()) };
    let table = String::from_utf8_lossy(&table);
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = lines.filter_map(|line| line.split_whitespace().nth(1));
    let points = Vec::from_iter(points.map(|it| PathBuf::from(it.replace("\\040", " "))));
    let Some(there) = nearest(folder) else { return Ok(()) };
    let Ok(mut real) = there.canonicalize() else { return Ok(()) };
    real.extend(folder.iter().skip(there.iter().count()));
    let mut on_mount =
        real.ancestors().take_while(|it| it.parent().is_some() && !is_mount_root(it));
    match on_mount.find(|above| points.iter().any(|point| point == above)) {
        Some(point) => Err(io::Error::other(format!(
            "/etc/fstab has a disk for {point:?}, and that is not mounted; mount it, or apply rules with another save_to"
        ))),
        None => Ok(()),
    }
}

/// Nothing tells a mount point that the host does not list from any other empty folder, so weir begins in none.
/// One that has changed after `began_ns` has been made for a cluster that was running.
pub fn check_is_not_bare(save_to: &Path, began_ns: i64) -> io::Result<()> {
    let Some(folder) = nearest(save_to) else { return Ok(()) };
    let is_old =
        folder.metadata().is_ok_and(|it| it.ctime() * 1_000_000_000 + it.ctime_nsec() < began_ns);
    if is_old
        && folder.read_dir().is_ok_and(|mut all| all.next().is_none())
        && !is_mount_root(folder)
    {
        return Err(io::Error::other(format!(
            "{folder:?} is empty, so it may be the mount point of a disk that is away; mount that, or if it is \
             an ordinary folder, remove it, since weir makes it, or put any file in it"
        )));
    }
    Ok(())
}

/// That of the disk on which `folder` is, or would be made.
pub fn mount_point_of(folder: &Path) -> io::Result<String> {
    Ok(site_of(nearest(folder).ok_or(ErrorKind::NotFound)?)?.mount_point)
}

fn nearest(path: &Path) -> Option<&Path> {
    path.ancestors().find(|path| path.symlink_metadata().is_ok())
}

fn site_of(folder: &Path) -> io::Result<Site> {
    let real = folder.canonicalize()?;
    let found = real.metadata()?;
    if !found.is_dir() {
        return Err(ErrorKind::NotADirectory.into());
    }
    let inode_of = |path: &Path| {
        let above = path.metadata().ok().filter(|it| it.dev() == found.dev())?;
        Some((path.to_string_lossy().into_owned(), above.ino()))
    };
    // A folder may be bound from elsewhere on the same disk.
    let top = real.ancestors().find(|path| is_mount_root(path)).unwrap_or(Path::new("/"));
    let on_mount = real.ancestors().take_while(|path| path.starts_with(top));
    let mut inodes = Vec::from_iter(on_mount.map_while(inode_of));
    let mount_point = inodes.last().ok_or(ErrorKind::NotFound)?.0.clone();
    // Its inode is the same on hosts that share nothing.
    inodes.retain(|(path, _)| path != "/");
    Ok(Site { mount_point, inodes })
}

fn is_mount_root(folder: &Path) -> bool {
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::empty());
    found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Whether the nearest name on the way to a missing folder is one that it was below. A link that leads
/// nowhere is not. If the folder is yet to be made, others on the way may have been made since the first look.
fn was_removed(save_to: &Path, known: &Site) -> bool {
    let inode_of = |folder| site_of(folder).ok()?.inodes.into_iter().next();
    let is_awaited =
        || save_to.ancestors().filter_map(inode_of).any(|it| known.inodes.first() == Some(&it));
    nearest(save_to)
        .and_then(inode_of)
        .is_some_and(|nearest| known.inodes.contains(&nearest) || is_awaited())
}

/// Like `create_dir_all`, but the new directories survive a power cut.
fn create_dirs(dir: &Path) -> io::Result<()> {
    if dir.as_os_str().is_empty() || dir.is_dir() {
        return Ok(());
    }
    dir.parent().map_or(Ok(()), create_dirs)?;
    std::fs::create_dir_all(dir)?;
    File::open(Path::new(".").join(dir.parent().unwrap_or(dir)))?.sync_all()
}
