//! Following a symbolic link, for those who name a path without the kernel's help.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use weir_core::{Entry, Kind, Name, Symlink};

use crate::awaiting::source::Source;
use crate::awaiting::unmet::{Result, Why};
use crate::awaiting::walk::{Place, Walk, walk};
use crate::{Fs, Host};

/// As in Linux.
pub(super) const MOST_LINKS: usize = 40;

/// How often a link that leads to nothing outside the mount is tried again.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Where a link leads.
pub(super) enum Target {
    Inside(Name),
    /// Something that exists outside the mount, which is all that weir can know of it.
    Outside,
    /// Nothing, outside the mount.
    Missing,
}

/// What `path` comes to, whose start is the `link` at `place`.
pub(super) async fn follow(
    node: &Fs<impl Host>,
    path: &Name,
    place: &Place,
    link: &Symlink,
) -> Target {
    let os = |bytes| Path::new(OsStr::from_bytes(bytes));
    let (target, rest) = (os(&link.target), &path[place.path.len()..]);
    let by_text = match target.is_absolute() {
        true => {
            node.below_a_mount(target).and_then(|it| join(&[], [it.as_os_str().as_bytes(), rest]))
        }
        false => join(place.path.split().0, [&link.target, rest]),
    };
    if let Some(inside) = by_text {
        return Target::Inside(inside);
    }
    let mut whole = os(place.path.split().0).join(target).into_os_string();
    whole.push(os(rest));
    // Other links may lead back into the mount.
    match node.real_path(whole.into()).await {
        Some(real) => node
            .below_a_mount(&real)
            .map_or(Target::Outside, |it| Target::Inside(it.as_os_str().as_bytes().into())),
        _ => Target::Missing,
    }
}

/// Follows the links that are on the way to `path`'s last name by now. `None` if there is none, or if they
/// lead out of the mount or in a circle.
pub async fn past_links(node: &Fs<impl Host>, path: &Name) -> Option<Name> {
    let mut reached = None;
    for _ in 0..MOST_LINKS {
        let path = reached.as_ref().unwrap_or(path);
        let directory = Name::from(path.split().0);
        if directory.is_empty() {
            return reached;
        }
        let Ok(Walk::Found(place, Entry { kind: Kind::Symlink(link), .. })) =
            walk(node, &directory, true).await
        else {
            return reached;
        };
        let Target::Inside(target) = follow(node, path, &place, &link).await else { return None };
        reached = Some(target);
    }
    None
}

/// As [`follow`], once the link leads to something or into the mount. `None` if that is outside. It ends
/// with the step that is to write the link.
pub(super) async fn await_target(
    node: &Fs<impl Host>,
    path: &Name,
    place: &Place,
    link: &Symlink,
) -> Result<Option<Name>> {
    let source = Source::of(node, &place.path);
    let (mut given_up, mut why) = (std::pin::pin!(source.given_up(node, true)), None);
    loop {
        match (follow(node, path, place, link).await, why) {
            (Target::Inside(target), _) => return Ok(Some(target)),
            (Target::Outside, _) => return Ok(None),
            (Target::Missing, Some(why)) => return Err(Why::at(why, path)),
            (Target::Missing, None) => why = node.timeout(LOOK_EVERY, &mut given_up).await,
        }
    }
}

/// `None` if that leaves the mount, or goes up from a name that may be a link.
fn join(directory: &[u8], parts: [&[u8]; 2]) -> Option<Name> {
    let (mut reached, mut may_be_link) = (Name::from(directory), false);
    for name in parts.into_iter().flat_map(|part| part.split(|&byte| byte == b'/')) {
        reached = match name {
            b"" | b"." => continue,
            b".." if reached.is_empty() || may_be_link => return None,
            b".." => reached.split().0.into(),
            name => reached.join(name),
        };
        may_be_link = name != b"..";
    }
    Some(reached)
}
