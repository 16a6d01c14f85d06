//! Folders of which the rules do not say whether they are stores. None can be made. One that is older than its rule
//! takes no file that would mix its copy or has no rule, and its listed readers are not told what else it has.

use weir_core::{DirId, Name};
use weir_node::awaiting::Why::Unfinished;
use weir_rules::FileRule;

use crate::calls::call::Call;
use crate::error::{Error, Result, Why};
use crate::waits::waiters::Awaited;

fn cause(folder: &[u8], rule: &FileRule) -> String {
    format!("no rule says what the folder {} is; {}", Name::from(folder), rule.declarations())
}

fn refusal(folder: &[u8], rule: &FileRule, path: &Name) -> Error {
    Why::Undeclared(cause(folder, rule).into()).at(path)
}

pub(crate) fn refuse_folder(call: &Call, path: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    pipeline.undeclared_folder(path).map_or(Ok(()), |rule| Err(refusal(path, rule, path)))
}

/// Comes before any other name is made or written over.
pub(crate) fn refuse_name(call: &Call, path: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let found = pipeline.refusing_folder(call.process().task.step.as_deref(), path);
    found.map_or(Ok(()), |(top, rule)| Err(refusal(top, rule, path)))
}

/// Comes before the folder `top` is renamed.
pub(crate) async fn refuse_tree(call: &Call, top: DirId, to: &Name) -> Result<()> {
    refuse_folder(call, to)?;
    let pipeline = call.fs.node.pipeline();
    let found = call.fs.node.find_folder(
        (top, to),
        |path| pipeline.may_have_undeclared(path),
        |path| pipeline.undeclared_folder(path).is_some(),
    );
    match call.wait(to, Awaited::Cluster, found).await? {
        Some(folder) => refuse_folder(call, &folder),
        None => Ok(()),
    }
}

/// Comes before the caller opens what is at `path`, or is told that it is missing.
pub(crate) fn check_input(call: &Call, path: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let found =
        call.process().task.step.as_deref().and_then(|it| pipeline.undeclared_input(it, path));
    found.map_or(Ok(()), |(top, rule)| Err(Why::Unmet(Unfinished(cause(top, rule))).at(path)))
}

pub(crate) fn check_listing(call: &Call, dir: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let found =
        call.process().task.step.as_deref().and_then(|it| pipeline.undeclared_listing(it, dir));
    found.map_or(Ok(()), |(top, rule)| Err(Why::Unmet(Unfinished(cause(&top, rule))).at(dir)))
}
