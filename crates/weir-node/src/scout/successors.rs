//! Whether anything has taken the place of an input that has gone. If nothing has, a command would only
//! destroy what was made from that input.

use weir_core::{DirId, DirView, Entry, Kind, Name, State, Topic};
use weir_rules::{FileRule, Keep};

use crate::Node;

/// As an input's last name, this stands for all that its step may free in or below that folder.
pub(super) const ANY_INPUT: &[u8] = b"**";

/// Whether what `step` does may free the files of `rule`, as its inputs.
pub(super) fn may_free_for(rule: &FileRule, step: &str) -> bool {
    rule.keep != Keep::UntilDeleted
        && (rule.is_reader(step) || rule.readers.is_empty())
        && rule.writer.as_deref() != Some(step)
}

/// Whether a file that is not freed has the rule of `input`. It must be below the matched `folder` that
/// `input` was in, or else below the directory of `input`.
pub(super) async fn has_successor(
    node: &Node,
    step: &str,
    input: &Name,
    folder: Option<&[u8]>,
    sync: bool,
) -> bool {
    let (top, pipeline) = (Name::from(folder.unwrap_or(input.split().0)), node.pipeline());
    let suits = |rule: &&FileRule| match input.split().1 {
        ANY_INPUT => may_free_for(rule, step),
        _ => pipeline.file_rule(input) == Some(rule),
    };
    let rules = Vec::from_iter(pipeline.files.iter().filter(suits));
    let mut pending = match node.resolve(&top, sync).await {
        _ if top.is_empty() => vec![(DirId::ROOT, top)],
        Ok((_, Entry { kind: Kind::Dir(dir), .. })) => vec![(dir, top)],
        _ => return false,
    };
    while let Some((dir, above)) = pending.pop() {
        if sync {
            node.sync(Topic::Dir(dir)).await;
        }
        for (name, entry) in node.look(dir, DirView::snapshot).await.entries() {
            let path = above.join(&name);
            match entry.kind {
                Kind::Dir(dir) if rules.iter().any(|it| it.path.can_match_below(&path)) => {
                    pending.push((dir, path))
                }
                Kind::File(file)
                    if !matches!(file.current.state, State::Freed(_))
                        && pipeline.file_rule(&path).is_some_and(|it| rules.contains(&it)) =>
                {
                    return true;
                }
                _ => {}
            }
        }
    }
    false
}
