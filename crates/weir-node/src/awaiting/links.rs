//! Following a symbolic link by its text, for those who name a path without the kernel's help.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use weir_core::{Name, Symlink};

use crate::Node;
use crate::awaiting::walk::Place;

/// As in Linux.
pub(super) const MOST_LINKS: usize = 40;

/// What `path` comes to, whose start is the `link` at `place`. `None` if that is outside the mount.
pub(super) fn follow(node: &Node, path: &Name, place: &Place, link: &Symlink) -> Option<Name> {
    let mut target = Path::new(OsStr::from_bytes(&link.target));
    let mut reached = Name::from(place.path.split().0);
    if target.is_absolute() {
        let mut mounts = node.cluster().nodes.iter();
        target = mounts.find_map(|node| target.strip_prefix(&node.mount).ok())?;
        reached = Name::default();
    }
    let parts = [target.as_os_str().as_bytes(), &path[place.path.len()..]];
    for name in parts.into_iter().flat_map(|part| part.split(|&byte| byte == b'/')) {
        reached = match name {
            b"" | b"." => continue,
            b".." if reached.is_empty() => return None,
            b".." => reached.split().0.into(),
            name => reached.join(name),
        };
    }
    Some(reached)
}
