//! What CAPIO-CL leaves open, and where either guess would give some workflow a wrong answer.

use std::collections::BTreeSet;

use super::glob::Glob;
use super::regions::Region;
use super::workflow::{Claim, Statement};
use crate::finding::Fault;
use crate::{DirCommit, FileCommit, Pipeline};

/// Readers and `permanent` speak of what is in a folder only if it is known to be one.
pub(super) fn of_names(statements: &[Statement], directories: &BTreeSet<&Glob>) -> Vec<Fault> {
    let mut below = BTreeSet::new();
    for Statement { mention, claim } in statements {
        let mut folder = mention.glob.parent();
        while matches!(claim, Claim::WrittenBy(_)) && !folder.is_root() {
            below.insert((folder.clone(), &mention.glob));
            folder = folder.parent();
        }
    }
    let folders = BTreeSet::from_iter(below.iter().map(|(folder, _)| folder));
    let mut faults = Vec::new();
    for Statement { mention, claim } in statements {
        let (glob, span) = (&mention.glob, &mention.span);
        let is_same = |other: &Claim| match (claim, other) {
            (Claim::ReadBy(one), Claim::ReadBy(other)) => one == other,
            _ => matches!((claim, other), (Claim::Permanent, Claim::Permanent)),
        };
        let is_said = |inner: &Glob| {
            statements.iter().any(|it| is_same(&it.claim) && it.mention.glob.covers(inner))
        };
        let may_be =
            |folder: &Glob| glob.covers(folder) || !folder.is_open_ended() && folder.covers(glob);
        let is_open = match claim {
            Claim::ReadBy(_) => true,
            Claim::Permanent => !glob.is_literal(),
            _ => false,
        };
        if is_open
            && !directories.contains(glob)
            && !glob.is_open_ended()
            && folders.iter().any(|folder| may_be(folder))
            && below.iter().any(|(folder, inner)| may_be(folder) && !is_said(inner))
        {
            faults.push(Fault::new(span, "this may name a file, or a folder that another output lies in; end it with / if it is a folder"));
        }
        if matches!(claim, Claim::ReadBy(_)) && glob.takes_every_top_folder() {
            faults.push(Fault::new(span, "under this pattern any name at the top may be a folder of inputs that is still to come, or one of the reader's own; say how those folders' names start, as in \"scan*/*.dat\", or use TOML, where await_folders chooses"));
        }
    }
    faults
}

/// A rule can wait for the end of only one step.
pub(super) fn of_shared_files(
    region: &Region,
    statements: &[Statement],
    pipeline: &Pipeline,
) -> Option<Fault> {
    let Region { glob, span, facts } = region;
    if facts.writers.len() < 2 || facts.readers.is_subset(&facts.writers) {
        return None;
    }
    let names_it =
        |it: &Statement| matches!(it.claim, Claim::WrittenBy(_)) && it.mention.glob == *glob;
    let modules = Vec::from_iter(&facts.writers);
    let text = glob.to_weir();
    let mut above =
        text.match_indices('/').filter_map(|(end, _)| pipeline.dir_rule(&text.as_bytes()[..end]));
    if statements.iter().any(names_it)
        && let Some(dir) =
            above.find(|rule| rule.commit == DirCommit::Exit && !rule.readers.is_empty())
    {
        Some(Fault::new(
            span,
            format!(
                "the outputs of {modules:?} all match these files, and \"{}\" would be listed as whole when one of them has ended; keep their patterns apart, or give it \"on_n_files\" or \"on_file\"",
                dir.path
            ),
        ))
    } else {
        let ends_with_task =
            facts.streaming.as_ref().is_none_or(|rule| rule.commit == FileCommit::Exit);
        ends_with_task.then(|| Fault::new(span, format!(
            "the outputs of {modules:?} all match \"{text}\", which would be complete when one of them has ended; keep their patterns apart, or use \"on_close\", \"on_close:N\", or \"on_file\" with a flag from each"
        )))
    }
}
