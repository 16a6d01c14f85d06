//! Putting a file on the board, for a program that polls it.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{DirId, Kind, State};
use weir_fs::stat::{is_named_in_poll, polls, size_shown};
use weir_preload::board::Watch;

use crate::calls::call::Call;
use crate::ids::inode::FileNode;

/// Answers [`weir_preload::board::WATCH`]. A refusal only leaves the program on the mount.
pub(crate) async fn watch(call: &Call, node: &FileNode) -> Option<Watch> {
    let (fs, place) = (&call.fs, node.named.place());
    // The board may trail what another rank has done.
    (!call.process().task.has_kin()).then_some(())?;
    let board = fs.polled.open(&fs.node, call.process().pid).filter(|_| call.uid == fs.owner.0)?;
    call.process().task.views.uses_board.store(true, Relaxed);
    let mut dir = DirId::ROOT;
    for name in place.path.split().0.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
        let step = call.look(dir, &place.path, |view| {
            let Kind::Dir(child) = view.need_whole()?.get(name)?.kind else { return None };
            fs.polled.add_way(board, dir, name)?;
            Some(child)
        });
        dir = step.await.ok()??;
    }
    let pipeline = fs.node.pipeline();
    let rule = pipeline.file_rule(&place.path);
    let watch = call.look(dir, &place.path, |view| {
        // Pollers are fed by a tree, so that their number is nothing to the leader.
        let entry =
            view.need_whole()?.get(&place.name).filter(|entry| entry.inode == node.named.inode)?;
        let current = &entry.file()?.current;
        let growing = match current.state {
            // What is shown of a file that grows here, or has other names, depends on more than the view.
            _ if fs.growing_files.contains(current.id) || !current.rare.twins.is_empty() => {
                return None;
            }
            State::Growing if current.id.home.node() == fs.node.spec().id => return None,
            State::Growing if !is_named_in_poll(call, rule) || !polls(call, current, rule) => {
                return None;
            }
            State::Growing => current.shape.declared_bytes.is_none().then_some(current.id),
            State::Committed(_) => None,
            _ => return None,
        };
        let size = size_shown(current, view.progress(current.id).safe_bytes);
        fs.polled.add(board, dir, &place, growing, size)
    });
    watch.await.ok()?
}
