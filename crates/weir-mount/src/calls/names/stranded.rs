//! Readers that stand in a folder of their inputs while its writer removes it through this mount.
//!
//! The kernel answers all their later looks there with `ENOENT`, and sends no request that could wait or fail them.

use std::collections::HashMap;

use weir_core::{Entry, Kind};
use weir_node::awaiting::Place;
use weir_process::places;

use crate::calls::call::Call;
use crate::ids::inode::Key;

/// Fails their tasks, before the `rmdir` or `rename` returns. `parent` is the FUSE inode above the folder.
pub(super) fn fail_readers(call: &Call, parent: u64, place: &Place, folder: &Entry) {
    let (fs, pipeline) = (&call.fs, call.fs.node.pipeline());
    let (Some(writer), Kind::Dir(_)) = (call.process().task.step.as_deref(), &folder.kind) else {
        return;
    };
    let reads_here = |step: &str| {
        let inflows = pipeline.inflows_to_missing(step, &place.path);
        let store = pipeline.store_top(&place.path).and_then(|top| pipeline.rule_of_store(top));
        let of_store = store.filter(|rule| rule.is_reader(step)).map(|rule| &rule.writer);
        let mut writers = inflows.iter().map(|it| &it.writer).chain(of_store);
        step != writer && writers.any(|it| it.as_deref() == Some(writer))
    };
    let (mut is_reader, id) = (HashMap::new(), Key::of_dir(parent, folder));
    let inodes = [folder.inode, fs.inodes.id_of(&id).unwrap_or(folder.inode)];
    for process in fs.callers.all() {
        if let Some(step) = &process.task.step
            && *is_reader.entry(step.clone()).or_insert_with(|| reads_here(step))
            && places::stands_in(process.pid, &place.name, inodes)
            && process.life.is_running()
            && !fs.policy(&process.task).handles_errors
        {
            process.task.fail(&format!("stood in {}, which its writer has removed", place.path));
        }
    }
}
