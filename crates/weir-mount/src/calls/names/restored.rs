//! A version that was restored for a clean retry is not tonight's, so its readers cannot give it another name.

use weir_core::{Entry, Kind, Name, Query, Refusal, Request};
use weir_fs::inputs::restored;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// Refuses a link or a rename of `entry`, if it is or holds a version for which the caller's `open` would wait.
/// These calls cannot wait, since they hold locks in the kernel that the retry may need.
pub(crate) async fn refuse(call: &Call, path: &Name, entry: &Entry) -> Result<()> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let mut retries = std::collections::BTreeMap::new();
    let mut note = |path: Name, entry: &Entry| {
        let Some(file) = entry.file() else { return };
        for task in restored::awaited_tasks(call, &path, &file.current) {
            retries.insert(task.number, (path.clone(), restored::doubt(&file.current)));
        }
    };
    note(path.clone(), entry);
    let follows_clean_step =
        |own: &str| pipeline.steps.keys().any(|step| step != own && pipeline.retries_clean(step));
    if let Kind::Dir(top) = entry.kind
        && call.is_step(follows_clean_step)
    {
        let walked = node.walk(top, |found| note(path.join(&found.path), &found.entry));
        call.wait(path, Awaited::Cluster, walked).await?;
    }
    for (retry, (path, doubt)) in retries {
        let end = node.call(Request::Query(Query::Attempt(retry)));
        match call.wait(&path, Awaited::Cluster, end).await? {
            Ok(_) => {}
            Err(Refusal::Busy { .. } | Refusal::Invalid(_)) => {
                let cause = format!("{doubt} that has yet to succeed; opening it waits for that");
                return Err(Why::Failed(cause.into()).at(&path));
            }
            Err(refusal) => return Err(Why::from(refusal).at(&path)),
        }
    }
    Ok(())
}
