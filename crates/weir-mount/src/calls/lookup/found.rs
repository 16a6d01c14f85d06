//! The FUSE inode for an entry.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Generation, Kind, State};
use weir_fs::stat::UNKNOWN_SIZE;
use weir_node::awaiting::Place;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::{places, sharing};
use crate::calls::lookup::links;
use crate::calls::stat::attributes::Attributes;
use crate::files::named::NamedFile;
use crate::growing::file::GrowingFile;
use crate::ids::inode::{Dir, FileNode, Inode, Key, Role};
use crate::processes::second_walk::Want;

pub(crate) struct Found {
    pub fuse_ino: u64,
    pub attributes: Attributes,
}

/// Counts a lookup of an entry in the directory with FUSE inode `parent`.
pub(crate) fn found(call: &Call, place: Place, entry: &Entry, parent: u64) -> Found {
    let want = {
        let mut second_walks = call.process().second_walks.lock();
        let mut mine = second_walks
            .iter_mut()
            .find(|(tid, second_walk)| *tid == call.tid && second_walk.leads_to(&place.path));
        if let Some((_, second_walk)) = mine.as_mut().filter(|_| entry.file().is_some()) {
            second_walk.path = place.path.clone();
        }
        let current = entry.file().map(|file| file.current.id);
        mine.map(|(_, second_walk)| match (second_walk.want, &second_walk.fetched) {
            (Want::Read, fetched) if fetched.as_ref().map(|reading| reading.id()) != current => {
                Want::Follow
            }
            (Want::Create { .. }, _) => Want::Rewrite,
            (want, _) => want,
        })
    };
    let named = call.fs.inodes.named(place, entry);
    let mut attributes = Attributes::of(entry);
    let fuse_ino = match &entry.kind {
        &Kind::Dir(id) => {
            let private = want == Some(Want::List);
            let (parent_inode, key) =
                (places::inode_number(call, parent), Key::of_dir(parent, entry));
            let (crowd, newcomers) = Default::default();
            let dir = Dir { id, named: Some(named), parent_inode, private, crowd, newcomers };
            call.fs.inodes.look_up((!private).then_some(key), || Inode::Dir(dir))
        }
        // The kernel remembers where a link leads, and would not ask again for one who must wait.
        Kind::Symlink(link) if links::must_ask(call, &named.path(), link) => {
            // It may be told the link's own name, and cuts that to this size.
            if links::awaited_maker(call, &named.path(), link).is_some() {
                attributes.size = attributes.size.max(named.place().name.len() as u64);
            }
            call.fs.inodes.look_up(None, || Inode::Special(named))
        }
        Kind::Symlink(_) | Kind::Pipe => {
            call.fs.inodes.look_up(Some(Key::Entry(entry.inode)), || Inode::Special(named))
        }
        Kind::File(file) => file_id(call, named, &file.current, want, &mut attributes.size),
    };
    Found { fuse_ino, attributes }
}

/// Also sets the size that the kernel will go by until it asks again.
fn file_id(
    call: &Call,
    named: Arc<NamedFile>,
    current: &Generation,
    want: Option<Want>,
    size: &mut u64,
) -> u64 {
    let (id, inode) = (current.id, named.inode);
    let growing = call.fs.growing_files.get(id);
    let joins = |growing: &GrowingFile| match want {
        Some(Want::Write | Want::Append | Want::Rewrite) => true,
        // A reader's second walk is its last, and it must not end among the writers.
        Some(_) => sharing::shares(call, growing),
        None => sharing::sees_size(call, growing),
    };
    let is_joined = growing.as_deref().is_some_and(joins);
    let is_committed = current.state.sum().is_some();
    let in_use = match want {
        Some(Want::Append) if is_joined || is_committed => sharing::appenders_id(call, &named),
        Some(Want::Write) if is_joined || is_committed => sharing::mappers_id(call, &named, id)
            .or_else(|| sharing::own_readers_id(call, &named, id)),
        Some(Want::Rewrite) if is_joined || is_committed => {
            sharing::own_mappers_id(call, &named, id)
        }
        Some(Want::Follow) if is_joined || is_committed => {
            sharing::own_mapping_id(call, &named, id)
        }
        None if is_joined => sharing::mappers_id(call, &named, id),
        _ => None,
    };
    if let Some(fuse_ino) = in_use.filter(|&fuse_ino| call.fs.inodes.look_up_again(fuse_ino)) {
        *size = growing.map_or(*size, |growing| growing.size_for_kernel());
        return fuse_ino;
    }
    let (role, key) = match (growing, &current.state, want) {
        (Some(growing), ..) if is_joined => {
            *size = growing.size_for_kernel();
            let has_own = want == Some(Want::Rewrite)
                || want == Some(Want::Follow) && growing.ring_slot.has_misled.load(Relaxed);
            (Role::Private, (!has_own).then_some(Key::Writers(id)))
        }
        (_, _, Some(Want::Rewrite)) => (Role::Private, None),
        (_, State::Growing, Some(Want::Write | Want::Append)) => {
            *size = UNKNOWN_SIZE;
            (Role::Private, None)
        }
        (_, _, Some(Want::Write)) => (Role::Private, Some(sharing::writers_key(call, &named, id))),
        (_, _, Some(Want::Append)) => (Role::Private, Some(Key::Appenders(id))),
        (_, State::Committed(_), None)
            if let Some(key) = sharing::readers_key(call, &named, id) =>
        {
            let node =
                || FileNode { is_for_readers: true, ..FileNode::new(named, Role::Private, None) };
            return call.fs.inodes.look_up_file(Some(key), inode, || Inode::File(node()));
        }
        (_, State::Committed(sum), None | Some(Want::Read)) => {
            (Role::Committed(id), Some(sharing::committed_key(call, &named, id, sum.bytes)))
        }
        (_, _, Some(Want::Read | Want::Follow)) => {
            // The generation that gets opened may be a later one than this.
            *size = UNKNOWN_SIZE;
            (Role::Private, None)
        }
        _ => {
            // `statx` may be told not to ask, and then shows this.
            if current.state.sum().is_none() && current.shape.declared_bytes.is_none() {
                *size = UNKNOWN_SIZE;
            }
            (Role::Growing(id), Some(Key::Growing(id)))
        }
    };
    let final_size = current.state.sum().map(|sum| sum.bytes).or(current.shape.declared_bytes);
    let final_size = final_size.filter(|_| role != Role::Private);
    let fuse_ino = call.fs.inodes.look_up_file(key, inode, || Inode::file(named, role, final_size));
    if want == Some(Want::Read)
        && let Ok(Inode::File(node)) = call.fs.inodes.get(fuse_ino).as_deref()
    {
        node.expected.lock().push(call.tid);
    }
    fuse_ino
}

/// A new private id, if the caller is about to follow this file.
pub(crate) async fn id_for_follower(call: &Call, place: &Place, entry: &Entry) -> Option<Found> {
    let (process, current) = (call.process(), &entry.file()?.current);
    let is_followable = current.state == State::Growing
        && current.shape.streamed
        && current.shape.declared_bytes.is_none();
    if !is_followable
        || !process.following.is_habit()
        || process.second_walks.lock().iter().any(|(tid, _)| *tid == call.tid)
        || call.fs.growing_here(entry).is_some_and(|growing| growing.is_written_by(process))
    {
        return None;
    }
    let other = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC | libc::O_PATH;
    let current = syscall::current(call.tid).await;
    if !matches!(current, Syscall::Open { flags, .. } if flags & other == 0) {
        process.following.unlearn();
        return None;
    }
    let named = call.fs.inodes.named(place.clone(), entry);
    let fuse_ino = call.fs.inodes.look_up(None, || Inode::file(named, Role::Private, None));
    process.following.reserve(fuse_ino);
    let attributes = Attributes { size: UNKNOWN_SIZE, ..Attributes::of(entry) };
    Some(Found { fuse_ino, attributes })
}
