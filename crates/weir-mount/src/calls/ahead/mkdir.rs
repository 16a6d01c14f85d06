//! A directory that is used before the log knows of it.

use std::time::Duration;

use weir_core::{DirId, Entry, Kind, Name, Topic};
use weir_node::awaiting::{Place, Walk, walk};

use crate::calls::ahead::grace;
use crate::calls::call::Call;
use crate::calls::caller::{places, programs};
use crate::calls::lookup::found::{self, Found};
use crate::calls::names::make;
use crate::calls::stat::attributes::Attributes;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::ids::inode::{Dir, Inode, Key, OnStat, Placeholder};

pub(crate) async fn mkdir_ahead(call: &Call, parent: u64, name: Name, mode: u16) -> Result<Found> {
    let path = grace::path_below(call, parent, &name);
    let path = path.filter(|path| grace::leads_ahead(call, path) && call.fs.unlogged.has_room());
    let Some(path) = path else { return make::mkdir(call, parent, name, mode).await };
    call.admit(&path).await?;
    let (detached, parent_id, at) = (call.detached(), places::dir_id(call, parent), path.clone());
    let mut made = Box::pin(async move {
        let call = &detached;
        let dir = logged_dir(&call.fs, parent_id, &at).await?;
        let (place, _) = places::place_in(call, dir, name).await?;
        make::make_dir(call, &place, mode).await.map(|entry| (place, entry))
    });
    let mut answer = grace::in_time(call, made.as_mut()).await;
    if answer.is_none() && !may_guess(call, &path).await {
        // It runs to its end, as any change does.
        answer = Some(call.logged(&path, made.as_mut()).await?);
    }
    if let Some(made) = answer {
        return made.map(|(place, entry)| found::found(call, place, &entry, parent));
    }
    let (fs, task) = (call.fs.clone(), call.process().task.clone());
    let (pending, found) =
        (fs.unlogged.add(&path, true, task.key), unlogged_dir(&fs, parent, &path));
    let parent_inode = places::inode_number(call, parent);
    call.fs.eager.start(async move {
        let made = match made.await {
            Err(error) if error.errno() == libc::EEXIST => existing_dir(&fs, &path).await,
            made => made.inspect(|_| task.guessed_dirs.confirm(&path)),
        };
        match made {
            Ok((place, entry)) => {
                replace_placeholder(&fs, &path, place, &entry, (parent, parent_inode))
            }
            Err(error) => task.fail(&format!("made {path}, and the log refused that ({error})")),
        }
        fs.unlogged.remove(&pending);
    });
    Ok(found)
}

/// Whether the caller may be told that it has made `path`, which another task may be told too.
async fn may_guess(call: &Call, path: &Name) -> bool {
    let accepts_existing = programs::mkdir_accepts_existing(call).await;
    accepts_existing.unwrap_or_else(|| call.process().task.guessed_dirs.add(path))
}

fn placeholder(path: &Name) -> Placeholder {
    Placeholder { path: path.clone(), is_dir: true, stat: OnStat::Exists }
}

fn placeholder_key(parent: u64, path: &Name) -> Key {
    Key::Below(parent, Key::Placeholder(placeholder(path)).into())
}

/// Counts a lookup of a directory that the log does not have yet.
pub(crate) fn unlogged_dir(fs: &Fs, parent: u64, path: &Name) -> Found {
    let (key, dir) = (placeholder_key(parent, path), placeholder(path));
    let attributes = Attributes::of_placeholder(&dir);
    let node_id = fs.inodes.look_up(Some(key), || Inode::Placeholder(dir));
    Found { node_id, attributes, life: Duration::ZERO }
}

/// The directory takes over its placeholder's node id, since programs may be standing in it.
fn replace_placeholder(
    fs: &Fs,
    path: &Name,
    place: Place,
    entry: &Entry,
    (parent, parent_inode): (u64, u64),
) {
    let node_id = fs.inodes.id_of(&placeholder_key(parent, path));
    if let (Some(node_id), &Kind::Dir(id)) = (node_id, &entry.kind) {
        let (named, crowd) = (Some(fs.inodes.named(place, entry)), Default::default());
        let dir = Dir { id, named, parent_inode, private: false, crowd };
        fs.inodes.replace(node_id, Inode::Dir(dir));
        // The kernel may already have what is in it below another id.
        if fs.inodes.id_of(&Key::of_dir(parent, entry)).is_none() {
            fs.inodes.rekey(node_id, Key::of_dir(parent, entry));
        }
    }
}

/// The directory that is to hold `path`: `known`, or the one that this node is making.
pub(crate) async fn logged_dir(fs: &Fs, known: Option<DirId>, path: &Name) -> Result<DirId> {
    if let Some(dir) = known {
        return Ok(dir);
    }
    let parent = Name::from(path.split().0);
    if let Some(pending) = fs.unlogged.get(&parent) {
        pending.ended().await;
    }
    match existing_dir(fs, &parent).await?.1.kind {
        Kind::Dir(dir) => Ok(dir),
        _ => Err(Why::Plain(libc::ENOTDIR).at(&parent)),
    }
}

async fn existing_dir(fs: &Fs, path: &Name) -> Result<(Place, Entry)> {
    loop {
        match walk(&fs.node, path, false).await? {
            Walk::Found(place, entry @ Entry { kind: Kind::Dir(_), .. }) => {
                return Ok((place, entry));
            }
            Walk::Found(..) => return Err(Why::Plain(libc::EEXIST).at(path)),
            Walk::Missing(place) => {
                fs.node.sync(Topic::Dir(place.dir)).await;
                if fs.node.look(place.dir, |view| view.get(&place.name).is_none()).await {
                    return Err(Why::Plain(libc::ENOENT).at(path));
                }
            }
        }
    }
}
