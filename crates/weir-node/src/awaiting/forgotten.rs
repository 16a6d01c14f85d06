//! A missing name may be a freed one that a nearly full catalog has forgotten.

use std::future::pending;

use weir_core::Name;
use weir_rules::Keep;
use weir_tasks::expand;

use crate::Node;
use crate::awaiting::walk::{Place, Walk, walk};

pub(super) async fn may_be(node: &Node, missing: &Place) -> bool {
    let pipeline = node.pipeline();
    pipeline.file_rule(&missing.path).is_some_and(|rule| rule.keep != Keep::UntilDeleted)
        && node.look(missing.dir, |view| view.info().forgotten.is_some()).await
}

/// Returns if `path` may be forgotten, and would otherwise be freed as soon as it came.
pub(super) async fn would_be_freed(node: &Node, path: &Name) {
    let pipeline = node.pipeline();
    if let Some(rule) = pipeline.file_rule(path)
        && let Keep::Until(template) = &rule.keep
        && let Ok(Walk::Missing(place)) = walk(node, path, false).await
        && may_be(node, &place).await
        && let [awaited] = &expand(std::slice::from_ref(template), &rule.path, path)[..]
        && let Ok(Walk::Found(_, entry)) = walk(node, awaited, true).await
        && entry.file().is_some_and(|file| file.current.state.sum().is_some())
    {
        return;
    }
    pending().await
}
