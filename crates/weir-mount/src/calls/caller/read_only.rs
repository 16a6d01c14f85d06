//! Inputs that a caller may not change, since their rule says `read_only`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Name};

use crate::calls::call::Call;
use crate::calls::caller::whereabouts;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;

pub(crate) fn is_read_only(call: &Call, path: &Name) -> bool {
    let pipeline = call.fs.node.pipeline();
    pipeline.files.iter().any(|rule| rule.read_only)
        && pipeline.file_rule(path).is_some_and(|rule| {
            rule.read_only
                && call.is_step(|step| rule.is_reader(step) && rule.writer.as_deref() != Some(step))
        })
}

/// Comes before a file is opened for writing, or resized by its name.
pub(crate) async fn refuse_change(call: &Call, named: &NamedFile) -> Result<()> {
    match is_read_only(call, &named.path()) || has_mapped(call, named).await? {
        true => Err(Why::ReadOnlyInput.at(&named.path())),
        false => Ok(()),
    }
}

/// Comes before a handle writes, resizes or maps a file, since the caller may have it from anybody. stdio and
/// mappings hide the error, so the task fails.
pub(crate) async fn refuse_change_through_handle(call: &Call, named: &NamedFile) -> Result<()> {
    if !has_mapped(call, named).await? {
        return Ok(());
    }
    let (task, error) = (&call.process().task, Why::ReadOnlyInput.at(&named.path()));
    if !call.fs.policy(task).handles_errors {
        task.fail(&format!("could not write {} ({error})", error.path));
    }
    Err(error)
}

/// Whether the caller's task has a sealed copy of the file mapped, under whatever name and rule. The log forgets
/// a hard link once the first name has gone, and only the same bytes then show it.
async fn has_mapped(call: &Call, named: &NamedFile) -> Result<bool> {
    if call.fs.sealed.is_empty() {
        return Ok(false);
    }
    let entry = named.last_entry();
    let file = entry.file().into_iter();
    let versions = file.flat_map(|file| [Some(&file.current), file.previous.as_deref()]).flatten();
    let sums = Vec::from_iter(versions.filter_map(|it| it.state.sum()));
    for mapped in call.fs.sealed.mapped(lock_byte(call), named.inode, &sums) {
        if mapped.inode == named.inode || Box::pin(may_be_linked(call, &mapped)).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn may_be_linked(call: &Call, named: &NamedFile) -> Result<bool> {
    let has_twins = |entry: Entry| entry.file().is_some_and(|it| !it.current.rare.twins.is_empty());
    Ok(whereabouts::may_live_on_as_twin(call, named).await?
        || call.entry_of(named).await?.is_none_or(has_twins) && !named.unlinked.load(Relaxed))
}

/// The byte of a sealed copy that the caller's task locks.
pub(crate) fn lock_byte(call: &Call) -> u64 {
    call.process().task.key % (1 << 62)
}
