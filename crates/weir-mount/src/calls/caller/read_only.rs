//! Inputs that a caller may not change, since their rule says `read_only`.

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;

pub(crate) fn is_read_only(call: &Call, named: &NamedFile) -> bool {
    let pipeline = call.fs.node.pipeline();
    pipeline.files.iter().any(|rule| rule.read_only)
        && pipeline.file_rule(&named.path()).is_some_and(|rule| {
            rule.read_only
                && call.is_step(|step| rule.is_reader(step) && rule.writer.as_deref() != Some(step))
        })
}

/// Comes before a file is opened for writing, or resized by its name. A mapping outlasts a new name or rule.
pub(crate) fn refuse_change(call: &Call, named: &NamedFile) -> Result<()> {
    match is_read_only(call, named) || call.fs.sealed.is_mapped(named.inode, lock_byte(call)) {
        true => Err(Why::ReadOnlyInput.at(&named.path())),
        false => Ok(()),
    }
}

/// The byte of a sealed copy that the caller's task locks.
pub(crate) fn lock_byte(call: &Call) -> u64 {
    call.process().task.key % (1 << 62)
}
