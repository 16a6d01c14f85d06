//! What is noted under `keep = { until = … }` when a file is opened or gets a name.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use weir_core::{Entry, GenId, Kind, Name, State, Taken};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::handles::handle::{Content, Handle};
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

/// Notes that `task` has opened a file for reading, so that its outputs may be made from that.
pub(crate) fn note_source(fs: &Fs, task: &TaskState, Handle { file, .. }: &Handle) {
    let (version, reached) = match file.content() {
        Content::Reader(reader) => {
            task.run.as_ref().inspect(|run| {
                run.note_opened(&fs.node, || file.named.place(), reader.reading.id())
            });
            (reader.reading.id(), (!reader.reach(0)).then(|| reader.guards.followed_to.clone()))
        }
        Content::Growing(growing) => (growing.id, Some(Arc::new(AtomicU64::new(growing.len())))),
        Content::Unreadable(_) => return,
    };
    task.earlier().inspect(|earlier| earlier.reads(&file.named.path()));
    task.sources.opened(&fs.node.pipeline(), file.named.path(), version, reached);
}

/// Under `any_version`, what is committed already at the path that a file at `path` would be kept
/// until. Nothing, if it awaits that at `from` too.
pub(crate) async fn outdated(call: &Call, path: &Name, from: Option<&Name>) -> Result<Vec<GenId>> {
    let pipeline = call.fs.node.pipeline();
    let of = |path: &Name| pipeline.any_version_kept_until(path);
    match of(path).filter(|it| from.and_then(of).as_ref() != Some(it)) {
        Some(awaited) => {
            let awaited = awaited[..].into();
            call.wait(path, Awaited::Cluster, call.fs.node.committed_versions(&awaited)).await
        }
        None => Ok(Vec::new()),
    }
}

/// Comes before `entry` is renamed, with all that is below it.
pub(super) async fn will_rename(
    call: &Call,
    from: &Place,
    to: &Place,
    entry: &Entry,
) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    if !node.pipeline().keeps_until() {
        return Ok(());
    }
    // A restore may bring any of its versions back.
    let kept = |entry: &Entry, from: Name, to: Name| {
        let current = entry.file().map(|file| file.current.id);
        let all = entry.generations().filter(|it| !matches!(it.state, State::Freed(_)));
        Vec::from_iter(all.map(|it| {
            let output = (Some(it.id) == current).then_some((it.signature, entry.inode));
            (it.id, output, from.clone(), to.clone())
        }))
    };
    let mut files = kept(entry, from.path.clone(), to.path.clone());
    if let Kind::Dir(dir) = entry.kind {
        let walked = node.walk(dir, |found| {
            files.extend(kept(
                &found.entry,
                from.path.join(&found.path),
                to.path.join(&found.path),
            ));
        });
        call.wait(&from.path, Awaited::Cluster, walked).await?;
    }
    for (id, output, from, path) in files {
        let earlier = outdated(call, &path, Some(&from)).await?;
        let awaited = |path: &Name| node.pipeline().any_version_kept_until(path);
        let named = Some(&path).filter(|_| awaited(&path) != awaited(&from));
        if named.is_some() || !earlier.is_empty() {
            let dated = call.logged(&to.path, node.date_name(id, named, async { earlier })).await?;
            dated.map_err(|refusal| Why::from(refusal).at(&to.path))?;
        }
        let Some((signature, inode)) = output else { continue };
        // The caller's own output may have been closed, and so have committed, under another name.
        let is_signed = task.identity.attempt.is_some_and(|it| signature == Some(it.signature()));
        if is_signed || task.made.wrote_already(id) {
            let (inputs, first) = task.sources.inputs_of(&path, Some(inode));
            let on_disk = node.is_any_opened_on_disk(task.sources.kept_until(&path));
            if call.wait(&to.path, Awaited::Cluster, on_disk).await? {
                call.wait(&to.path, Awaited::Cluster, node.sync_committed(id)).await?;
                let others = call.fs.growing_files.protect_companions(task, id);
                call.wait(&to.path, Awaited::Cluster, others).await?;
            }
            let log = async {
                if let Some((earlier, path)) = task.earlier().zip(first) {
                    earlier.will_take(node, Taken { path, inode: None }).await?;
                }
                node.log_inputs(id, &inputs).await
            };
            let logged = call.logged(&to.path, log).await?;
            logged.map_err(|refusal| Why::from(refusal).at(&to.path))?;
        }
    }
    Ok(())
}
