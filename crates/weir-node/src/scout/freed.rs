//! The look at its match that an attempt takes before its command starts.
//!
//! Many commands begin by clearing their outputs. One that then found its input freed would have destroyed
//! all that is left of it. The scout's reports may trail, so each attempt looks for itself.

use std::collections::BTreeMap;

use weir_core::{
    Awaited, Commit, DirView, Entry, Freed, GenStanding, Kind, Name, Outcome, Query, QueueQuery,
    Request, Version,
};
use weir_rules::{FileRule, Keep};

use super::fresh::Fresh;
use super::matches::matched_generation;
use super::share::Share;
use super::successors::{ANY_INPUT, has_successor, may_free_for};
use crate::awaiting::past_links;

/// How a match stands, by views that are up to date.
#[derive(Default)]
pub struct Look {
    /// `None` if it is not there.
    pub version: Option<Version>,
    /// It is a file or a store.
    pub is_file: bool,
    /// Where it leads, if it is a link to something in the mount.
    pub target: Option<Name>,
    /// One of the step's inputs for it that has been freed, or that a committed output is about to free.
    pub freed: Option<(Freed, Name)>,
    /// Whether an earlier success of the step still counts towards freeing one of those inputs.
    pub is_read: bool,
}

impl Look {
    fn of(step: &str, entry: &Entry) -> Self {
        let version = match entry.file() {
            Some(file) => matched_generation(step, file).map(|it| Version::of_file(it.id)),
            None => Some(Version::of(entry)),
        };
        Self { version, is_file: entry.member().is_some(), ..Self::default() }
    }
}

/// For a task that is no attempt. Its id may be a match of workers that have left, or are yet to come.
pub async fn look_at_id(fresh: &Fresh<'_>, step: &str, id: &Name) -> Look {
    let may_be_freed =
        |it: &FileRule| it.keep != Keep::UntilDeleted && it.writer.as_deref() != Some(step);
    if !fresh.node.pipeline().files.iter().any(may_be_freed) {
        return Look::default();
    }
    let Some(entry) = fresh.find(id).await else { return Look::default() };
    let mut look = Look::of(step, &entry);
    let freed = lacking_input(fresh, step, id, &mut look).await;
    Look { freed: freed.map(|at| (Freed::Input, at)), ..look }
}

pub async fn look_at_match(fresh: &Fresh<'_>, step: &str, path: &Name) -> Look {
    // Its command is going to write there.
    if let Some(output) = fresh.node.pipeline().kept_until(path) {
        fresh.look_ahead(&[path, &output[..].into()]).await;
    }
    let Some(entry) = fresh.find(path).await else { return Look::default() };
    let mut look = Look::of(step, &entry);
    let reached = reached_from(fresh, path.clone(), entry).await;
    look.target = reached.last().map(|(top, _)| top.clone()).filter(|top| top != path);
    let mut freed = first_freed(fresh, step, reached, |at| at == path, &mut look.is_read).await;
    if freed.is_none() && look.version.is_some() {
        freed = lacking_input(fresh, step, path, &mut look).await;
    }
    if freed.is_none() && look.is_file {
        freed = lacking_successor(fresh, step, path, &mut look).await;
    }
    let kind = |at: &Name| if look.is_file && at == path { Freed::Match } else { Freed::Input };
    Look { freed: freed.map(|at| (kind(&at), at)), ..look }
}

/// A part's inputs are only its members, so it does not matter what has become of the others.
pub async fn look_at_share(fresh: &Fresh<'_>, step: &str, share: &Share) -> Look {
    let mut look = Look { version: Some(share.version), ..Look::default() };
    let read = |view: &DirView| Vec::from_iter(share.names.iter().map(|it| view.get(it)));
    let (entries, mut all) = (fresh.node.look(share.dir, read).await, Vec::new());
    for (name, entry) in share.names.iter().zip(entries) {
        let path = share.part.dir.join(name);
        match entry {
            Some(entry) => all.extend(reached_from(fresh, path, entry).await),
            // It was there just now, unless its name has been forgotten.
            None => return Look { freed: Some((Freed::Input, path)), ..look },
        }
    }
    let is_member = |at: &Name| *at.split().0 == *share.part.dir;
    let mut freed = first_freed(fresh, step, all, is_member, &mut look.is_read).await;
    if freed.is_none() {
        freed = lacking_input(fresh, step, &share.part.id(), &mut look).await;
    }
    Look { freed: freed.map(|at| (Freed::Input, at)), ..look }
}

/// What an earlier success had beside the match, and the next attempt would lack.
async fn lacking_input(
    fresh: &Fresh<'_>,
    step: &str,
    path: &Name,
    look: &mut Look,
) -> Option<Name> {
    let (there, gone) = side_inputs(fresh, step, path, look.version).await;
    for input in &gone {
        let folder = input.is_within(path).then_some(&path[..]);
        if !has_successor(fresh.node, step, input, folder, true).await {
            return Some(input.clone());
        }
    }
    first_freed(fresh, step, there, |_| true, &mut look.is_read).await
}

/// For a file that has been written again beside a freed input of its last success. It may lead its command
/// to other inputs, but only if there are any.
async fn lacking_successor(
    fresh: &Fresh<'_>,
    step: &str,
    path: &Name,
    look: &mut Look,
) -> Option<Name> {
    let (there, _) = side_inputs(fresh, step, path, None).await;
    let input = first_freed(fresh, step, there, |_| true, &mut look.is_read).await?;
    fresh.node.pipeline().file_rule(&input).filter(|rule| may_free_for(rule, step))?;
    let shared = path.ancestors().take_while(|it| input.is_within(it)).last();
    let any = Name::from(shared.unwrap_or_default()).join(ANY_INPUT);
    (!has_successor(fresh.node, step, &any, None, true).await).then_some(any)
}

/// The first of `all` that is an input of `step`, and is freed or about to be. Also sets [`Look::is_read`].
async fn first_freed(
    fresh: &Fresh<'_>,
    step: &str,
    all: Vec<(Name, Entry)>,
    is_surely_input: impl Fn(&Name) -> bool,
    is_read: &mut bool,
) -> Option<Name> {
    let (pipeline, mut outputs) = (fresh.node.pipeline(), BTreeMap::<Name, Option<Awaited>>::new());
    for (at, entry) in all {
        // A folder may hold other steps' inputs too, under rules that list no readers.
        let (rule, until) =
            (pipeline.file_rule(&at), pipeline.kept_until(&at).map(|it| Name::from(&it[..])));
        let output = until.as_ref().and_then(|until| pipeline.file_rule(until));
        // Its `keep` may have been dropped since it was freed.
        let is_input = is_surely_input(&at)
            || rule.is_some_and(|it| it.is_reader(step))
            || rule.is_some_and(|it| it.readers.is_empty())
                && output.is_some_and(|it| it.writer.as_deref() == Some(step));
        let is_freed = match &entry.kind {
            Kind::Dir(dir) if entry.store.is_none() => {
                pipeline
                    .files
                    .iter()
                    .any(|it| may_free_for(it, step) && it.path.can_match_below(&at))
                    && fresh.node.look(*dir, |view| view.info().forgotten.is_some()).await
            }
            _ if let Some(input) = entry.member().filter(|_| is_input) => match input.standing() {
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
                    *is_read |= input.is_read_by(step);
                    if let Some(until) = until.clone().filter(|it| !outputs.contains_key(it)) {
                        let found = fresh.find(&until).await;
                        outputs.insert(until.clone(), found.and_then(|it| Awaited::new(until, it)));
                    }
                    let output = until.and_then(|until| outputs[&until].as_ref());
                    is_freed
                        || output.zip(rule).is_some_and(|(it, rule)| it.frees(input, &at, rule))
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
    fresh: &Fresh<'_>,
    step: &str,
    path: &Name,
    version: Option<Version>,
) -> (Vec<(Name, Entry)>, Vec<Name>) {
    let query = QueueQuery::SideInputs(step.into(), path.clone(), version);
    let (mut there, mut gone) = (Vec::new(), Vec::new());
    // Only a retired node is refused, and then its attempt does not start.
    if fresh.has_side_inputs
        && let Ok(Outcome::Names(paths)) =
            fresh.node.call(Request::Query(Query::Queue(query))).await
    {
        for path in paths {
            match fresh.find(&path).await {
                Some(entry) => there.push((path, entry)),
                None => gone.push(path),
            }
        }
    }
    (there, gone)
}

/// All that is below what `entry` is or links to, and then that.
async fn reached_from(fresh: &Fresh<'_>, mut path: Name, mut entry: Entry) -> Vec<(Name, Entry)> {
    // Only the links before a path's last name are followed, so it is given one more.
    if let Kind::Symlink(_) = entry.kind
        && let Some(below) = past_links(fresh.node, &path.join(b"_")).await
        && let Ok((_, target)) = fresh.node.resolve(below.split().0, true).await
    {
        (path, entry) = (below.split().0.into(), target);
    }
    let mut all = Vec::new();
    if let (Kind::Dir(top), None) = (&entry.kind, &entry.store) {
        fresh.node.walk(*top, |found| all.push((path.join(&found.path), found.entry))).await;
    }
    all.push((path, entry));
    all
}
