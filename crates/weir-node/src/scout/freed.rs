//! The look at its match that an attempt takes before its command starts.
//!
//! Many commands begin by clearing their outputs. One that then found its input freed would have destroyed
//! all that is left of it. The scout's reports may trail, so each attempt looks for itself.

use std::collections::BTreeMap;

use weir_core::{
    Awaited, Commit, Entry, Freed, GenStanding, Kind, Level, Name, Outcome, Query, QueueQuery,
    Request, Version,
};
use weir_rules::{FileRule, Keep};

use super::matches::matched_generation;
use super::successors::{ANY_INPUT, has_successor};
use crate::Node;
use crate::awaiting::past_links;

/// How a match stands, by views that are up to date.
#[derive(Default)]
pub struct Look {
    /// `None` if it is not there.
    pub version: Option<Version>,
    pub is_file: bool,
    /// One of the step's inputs for it that has been freed, or that a committed output is about to free.
    pub freed: Option<(Freed, Name)>,
    /// Whether an earlier success of the step still counts towards freeing one of those inputs.
    pub is_read: bool,
}

/// Whether what `step` does may free the files of `rule`.
pub fn may_free_for(rule: &FileRule, step: &str) -> bool {
    rule.keep != Keep::UntilDeleted && (rule.is_reader(step) || rule.readers.is_empty())
}

pub async fn look_at_match(node: &Node, step: &str, path: &Name) -> Look {
    let Ok((_, entry)) = node.resolve(path, true).await else { return Look::default() };
    let version = match entry.file() {
        Some(file) => matched_generation(step, file).map(|it| Version::of_file(it.id)),
        None => Some(Version::of(&entry)),
    };
    let mut look = Look { version, is_file: entry.file().is_some(), ..Look::default() };
    if !node.pipeline().files.iter().any(|rule| may_free_for(rule, step)) {
        return look;
    }
    let reached = reached_from(node, path.clone(), entry).await;
    let mut freed = first_freed(node, step, reached, |at| at == path, &mut look.is_read).await;
    if freed.is_none() && version.is_some() {
        freed = lacking_input(node, step, path, &mut look).await;
    }
    let kind = |at: &Name| if look.is_file && at == path { Freed::Match } else { Freed::Input };
    Look { freed: freed.map(|at| (kind(&at), at)), ..look }
}

/// What an earlier success had beside the match, and the next attempt would lack.
async fn lacking_input(node: &Node, step: &str, path: &Name, look: &mut Look) -> Option<Name> {
    let (there, gone) = side_inputs(node, step, path, look.version).await;
    for input in &gone {
        let folder = input.is_within(path).then_some(&path[..]);
        if !has_successor(node, step, input, folder, true).await {
            return Some(input.clone());
        }
    }
    if !there.is_empty() || !gone.is_empty() {
        return first_freed(node, step, there, |_| true, &mut look.is_read).await;
    }
    // Another version may lead its command to other inputs, but only if there are any.
    let (there, mut gone) = side_inputs(node, step, path, None).await;
    let input = first_freed(node, step, there, |_| true, &mut look.is_read).await.or(gone.pop())?;
    let shared = path.ancestors().take_while(|it| input.is_within(it)).last();
    let any = Name::from(shared.unwrap_or_default()).join(ANY_INPUT);
    (!has_successor(node, step, &any, None, true).await).then_some(any)
}

/// The first of `all` that is an input of `step`, and is freed or about to be. Also sets [`Look::is_read`].
async fn first_freed(
    node: &Node,
    step: &str,
    all: Vec<(Name, Entry)>,
    is_surely_input: impl Fn(&Name) -> bool,
    is_read: &mut bool,
) -> Option<Name> {
    let (pipeline, mut outputs) = (node.pipeline(), BTreeMap::<Name, Option<Awaited>>::new());
    let may_free = |rule: &FileRule| may_free_for(rule, step);
    for (at, entry) in all {
        // A folder may hold other steps' inputs too, under rules that list no readers.
        let is_input = |rule: &FileRule| {
            let output = pipeline.kept_until(&at).and_then(|until| pipeline.file_rule(&until));
            is_surely_input(&at)
                || rule.is_reader(step)
                || output.is_some_and(|it| it.writer.as_deref() == Some(step))
        };
        let is_freed = match (
            &entry.kind,
            pipeline.file_rule(&at).filter(|it| may_free(it) && is_input(it)),
        ) {
            (Kind::Dir(dir), _) => node.look(*dir, |view| view.info().forgotten.is_some()).await,
            (Kind::File(file), Some(rule)) => match file.current.standing() {
                GenStanding::Growing | GenStanding::Failed(_) => false,
                // For each of the others, the command waits or gets an error, and can be run again.
                GenStanding::Committed(Commit {
                    is_freed,
                    sum: _,
                    is_lost: _,
                    restored_for: _,
                    is_marked: _,
                    is_cut_short: _,
                    is_left_out: _,
                }) => {
                    *is_read |= file.current.is_read_by(step);
                    let until = pipeline.kept_until(&at).map(|it| Name::from(&it[..]));
                    if let Some(until) = until.clone().filter(|it| !outputs.contains_key(it)) {
                        let found = node.resolve(&until, true).await.ok();
                        outputs
                            .insert(until.clone(), found.and_then(|it| Awaited::new(until, it.1)));
                    }
                    let output = until.and_then(|until| outputs[&until].as_ref());
                    is_freed || output.is_some_and(|it| it.frees(&file.current, &at, rule))
                }
            },
            _ => false,
        };
        if is_freed {
            return Some(at);
        }
    }
    None
}

/// See [`QueueQuery::SideInputs`]. Gives those that are there, and those that have gone.
async fn side_inputs(
    node: &Node,
    step: &str,
    path: &Name,
    version: Option<Version>,
) -> (Vec<(Name, Entry)>, Vec<Name>) {
    let query = QueueQuery::SideInputs(step.into(), path.clone(), version);
    let (mut there, mut gone) = (Vec::new(), Vec::new());
    // Only a retired node is refused, and then its attempt does not start.
    if node.roster(|roster| roster.level >= Level::SETTLED)
        && let Ok(Outcome::Names(paths)) = node.call(Request::Query(Query::Queue(query))).await
    {
        for path in paths {
            match node.resolve(&path, true).await {
                Ok((_, entry)) => there.push((path, entry)),
                Err(_) => gone.push(path),
            }
        }
    }
    (there, gone)
}

/// What `entry` is or links to, and all that is below that.
async fn reached_from(node: &Node, mut path: Name, mut entry: Entry) -> Vec<(Name, Entry)> {
    // Only the links before a path's last name are followed, so it is given one more.
    if let Kind::Symlink(_) = entry.kind
        && let Some(below) = past_links(node, &path.join(b"_")).await
        && let Ok((_, target)) = node.resolve(below.split().0, true).await
    {
        (path, entry) = (below.split().0.into(), target);
    }
    let mut all = Vec::new();
    if let Kind::Dir(top) = entry.kind {
        node.walk(top, |found| all.push((path.join(&found.path), found.entry))).await;
    }
    all.push((path, entry));
    all
}
