//! Which mount a path leads into. No mount is touched: it may be dead, or hang.

use std::ffi::OsStr;
use std::path::{Component, Path, PathBuf};

use crate::{Cluster, NodeSpec};

/// As many as the kernel follows.
const MOST_LINKS: usize = 40;

impl Cluster {
    /// The node whose mount the absolute `path` leads into, and the rest of the path. Symbolic links
    /// are followed as far as the mount.
    pub fn mount_of(&self, path: &Path) -> Option<(&NodeSpec, PathBuf)> {
        (self.nodes.iter())
            .find_map(|node| Some((node, path.strip_prefix(&node.mount).ok()?.into())))
            .or_else(|| self.walk(path, MOST_LINKS))
    }

    fn walk(&self, path: &Path, links_left: usize) -> Option<(&NodeSpec, PathBuf)> {
        let (mut real, mut rest) = (PathBuf::new(), path.components());
        while let Some(part) = rest.next() {
            let name = part.as_os_str();
            if let Some(node) = self.nodes.iter().find(|node| node.is_mounted_as(&real, name)) {
                return Some((node, rest.as_path().into()));
            } else if part == Component::ParentDir {
                real.pop();
            } else if let Ok(target) = real.join(name).read_link() {
                return self.walk(&real.join(target).join(rest), links_left.checked_sub(1)?);
            } else {
                real.push(name);
            }
        }
        None
    }
}

impl NodeSpec {
    /// `folder` has no links or dots in it.
    fn is_mounted_as(&self, folder: &Path, name: &OsStr) -> bool {
        self.mount.file_name() == Some(name)
            && self.mount.with_file_name("").canonicalize().is_ok_and(|real| real == folder)
    }
}
