//! From a path to its entry.

use weir_core::{DirId, Entry, Kind, Name, Topic};

use crate::awaiting::unmet::{Result, Why};
use crate::{Fs, Host};

/// Where an entry is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub dir: DirId,
    pub name: Name,
    pub path: Name,
}

pub enum Walk {
    Found(Place, Entry),
    /// The first name on the path that does not exist.
    Missing(Place),
}

/// Follows a path that is not empty from the top of the mount.
pub async fn walk(node: &Fs<impl Host>, path: &Name, sync: bool) -> Result<Walk> {
    let (mut dir, mut so_far) = (DirId::ROOT, Name::default());
    for name in path.split_inclusive(|&byte| byte == b'/') {
        let inner = name.strip_suffix(b"/");
        let name = inner.unwrap_or(name);
        so_far = so_far.join(name);
        if sync {
            node.sync(Topic::Dir(dir)).await;
            // Only a retired node is refused, and its next look waits.
            let _ = Box::pin(node.mend_dir(dir, &name.into())).await;
        }
        let place = Place { dir, name: name.into(), path: so_far.clone() };
        match node.look(dir, |view| view.get(name)).await {
            None => return Ok(Walk::Missing(place)),
            Some(entry) if inner.is_none() => return Ok(Walk::Found(place, entry)),
            Some(Entry { kind: Kind::Dir(child), .. }) => dir = child,
            // The kernel follows a link when it looks the path up again.
            Some(entry @ Entry { kind: Kind::Symlink(_), .. }) => {
                return Ok(Walk::Found(place, entry));
            }
            Some(_) => break,
        }
    }
    Err(Why::NotDir.at(path))
}
