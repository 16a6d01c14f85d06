//! From a name to its entry, or to a placeholder.

use weir_core::{Kind, Name};
use weir_fs::inputs::short;
use weir_fs::inputs::store::{Door, Need, knock};
use weir_fs::listing::FileKind;
use weir_fs::stat::UNKNOWN_SIZE;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::{guests, inputs, places, undeclared};
use crate::calls::lookup::found::{self, Found};
use crate::calls::lookup::{placeholder, renamed};
use crate::calls::stat::attributes::Attributes;
use crate::error::{Error, Result, Why};
use crate::ids::inode::{Inode, Key, OnStat, Placeholder};
use crate::processes::mkdirs;
use crate::processes::second_walk::{SecondWalk, Want};

const MAX_NAME_BYTES: usize = 255;

pub(crate) async fn lookup(call: &Call, parent: u64, name: Name) -> Result<Found> {
    look_up(call, parent, name).await.inspect_err(|_| {
        // The `open` that was to create a file has ended here.
        call.process().second_walks.lock().retain(|(tid, second_walk)| {
            *tid != call.tid || !matches!(second_walk.want, Want::Create { .. })
        });
    })
}

async fn look_up(call: &Call, parent_id: u64, name: Name) -> Result<Found> {
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::plain(libc::ENAMETOOLONG));
    }
    let parent = call.fs.inodes.get(parent_id)?;
    let last_lookup = call.process().last_lookups.take(call.tid);
    let dir = match &*parent {
        Inode::Dir(dir) => Ok(dir.id),
        Inode::Placeholder(placeholder) => {
            places::existing_dir(call, &placeholder.path).await?.ok_or(&placeholder.path)
        }
        _ => return Err(Error::plain(libc::ENOTDIR)),
    };
    let door = match dir {
        Ok(dir) => knock(call, dir, &name, Need::Names).await?,
        Err(_) => Door::Outside,
    };
    if let (Door::Shut(_), Ok(dir)) = (&door, dir) {
        // To show anything else for a folder would take it from under the writer's programs on this node.
        let (place, entry) = places::place_in(call, dir, name.clone()).await?;
        if !entry.is_some_and(|it| matches!(it.kind, Kind::Dir(_)))
            && let Some(placeholder) = placeholder::in_store(call, place.path).await
        {
            return Ok(show(call, parent_id, placeholder, false));
        }
    }
    let path = match dir {
        Ok(dir) if mkdirs::is_hidden(&call.process().mkdirs, call.tid, dir, &name) => {
            return Err(Error::plain(libc::ENOENT));
        }
        Ok(dir) => match places::place_below(call, &parent, dir, name).await? {
            (place, Some(entry)) => {
                if entry.file().is_some() {
                    guests::refuse(call, &place.path).await?;
                }

                short::check_found(call, &place, Some(&entry)).await?;
                if call.is_step(|_| true) {
                    inputs::note_way(call, &place, &entry);
                }
                let own_id = found::id_for_follower(call, &place, &entry).await;
                return match own_id {
                    Some(own_id) => Ok(own_id),
                    None => renamed::found_after(call, last_lookup, place, &entry, parent_id).await,
                };
            }
            (place, None) => {
                short::check_found(call, &place, None).await?;
                undeclared::check_input(call, &place.path)?;
                if door == Door::Outside && call.process().task.stores.has_seen_at(&place.path) {
                    return Err(Why::StoreChanged.at(&place.path));
                }
                let would_wait = |pipeline: &weir_rules::Pipeline, step: &str, way: &Name| {
                    pipeline.awaits_name(step, &way.join(&place.name))
                };
                if call.is_step(|_| true) {
                    let dir = (dir, place.path.split().0);
                    Box::pin(inputs::check_not_left_behind(call, dir, would_wait)).await?;
                }
                place.path
            }
        },
        Err(missing) => missing.join(&name),
    };
    guests::refuse_missing(call, &path).await?;
    let mut is_second_walk = false;
    let task = &call.process().task;
    // A shell whose glob has failed passes the pattern on as a name, which is not worth a wait.
    if task.step.is_some()
        && path.iter().any(|byte| b"*?[".contains(byte))
        && task.failure().is_some()
    {
        return Err(Error::plain(libc::ENOENT));
    }
    let placeholder = match (call.take_second_walk(), dir) {
        // It is kept for the OPEN, since the kernel may ask more than once before that.
        (Some(second_walk @ SecondWalk { want: Want::Create { mode }, .. }), Ok(dir))
            if second_walk.path == path =>
        {
            drop(call.second_walk(second_walk));
            Some(Placeholder { path, is_dir: false, stat: OnStat::Creating { dir, mode } })
        }
        // A create of another name says nothing of this call, which may be a signal handler's.
        (None | Some(SecondWalk { want: Want::Create { .. }, .. }), _) => {
            placeholder::placeholder(call, path).await
        }
        (Some(second_walk), _) => {
            let placeholder = match second_walk.want {
                Want::Write | Want::Append | Want::Rewrite
                    if syscall::current(call.tid).await == Syscall::Unknown =>
                {
                    None
                }
                _ => placeholder::placeholder(call, path.clone()).await,
            };
            is_second_walk = second_walk.leads_to(&path);
            // The file may have had another name by its first OPEN.
            let is_beside = second_walk.path.split().0 == path.split().0;
            // The kernel's one retry is used up, and the name may be back by its next question.
            drop(match second_walk.want {
                Want::Read | Want::Follow
                    if is_second_walk && (placeholder.is_some() || is_beside) =>
                {
                    call.second_walk(SecondWalk { path, want: Want::Follow, fetched: None })
                }
                Want::Write | Want::Append | Want::Rewrite if is_beside => {
                    call.second_walk(SecondWalk { path, ..second_walk })
                }
                _ => call.second_walk_anywhere(Want::Read),
            });
            placeholder
        }
    };
    let placeholder = placeholder.ok_or_else(|| Error::plain(libc::ENOENT))?;
    Ok(show(call, parent_id, placeholder, is_second_walk))
}

/// Counts a lookup of a name that is yet to come.
fn show(call: &Call, parent_id: u64, placeholder: Placeholder, is_second_walk: bool) -> Found {
    let mut attributes = Attributes::of_placeholder(&placeholder);
    // It is to become the id of the file that comes.
    let following = &call.process().following;
    let is_early = following.is_habit() && placeholder.stat == OnStat::Missing;
    let is_own_id = (is_second_walk || is_early) && attributes.kind == FileKind::File;
    if is_own_id {
        attributes.size = UNKNOWN_SIZE;
    }
    let is_shared =
        !is_own_id && !matches!(placeholder.stat, OnStat::Creating { .. } | OnStat::Link);
    let key = Key::Below(parent_id, Key::Placeholder(placeholder.clone()).into());
    let key = is_shared.then_some(key);
    let fuse_ino = call.fs.inodes.look_up(key, || Inode::Placeholder(placeholder));
    if is_own_id {
        following.reserve(fuse_ino);
    }
    Found { fuse_ino, attributes }
}
