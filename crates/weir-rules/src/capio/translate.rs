//! Turns statements that add up into rules of which the first match wins.

use std::collections::BTreeSet;

use super::ambiguities;
use super::glob::Glob;
use super::regions::{Facts, Region, Regions, overlap};
use super::workflow::{Claim, Mention, Statement, Streaming, Workflow};
use crate::finding::Fault;
use crate::{DirCommit, DirRule, Draft, FileCommit, FileRule, Keep, Pattern};

/// Where `permanent` files are saved: under their own names, as CAPIO would leave them.
const PERMANENT_DIR: &str = ".";

pub(super) fn translate(workflow: Workflow) -> Result<Draft, Fault> {
    let Workflow { mut statements, warnings } = workflow;
    let mut draft = Draft { warnings, is_capio: true, ..Draft::default() };
    statements.extend(folders_above(&statements));
    // A later streaming rule replaces an earlier, so the most particular goes last.
    statements.sort_by_cached_key(|Statement { mention, claim }| {
        let is_by_name = matches!(claim, Claim::File(_));
        let is_literal = mention.glob.is_literal();
        (is_by_name && is_literal, mention.length, is_by_name, is_literal)
    });
    let directories = directories(&statements);
    let cut = |exact_readers| file_regions(&statements, &directories, exact_readers)?.finish();
    let files = cut(usize::MAX).or_else(|tangle| {
        draft.warnings.push(Fault::new(&tangle.span, "the input patterns overlap in too many ways to keep apart, so a module may also wait for a missing file that only others read"));
        cut(2).or_else(|_| cut(1))
    });
    let mut files = files?;
    // Only a rule above a saved folder's is known to leave its files out on purpose. No path changes its facts by this.
    files.sort_by_key(|(_, it)| (!it.facts.excluded, !it.facts.permanent));
    for (path, region) in &files {
        if region.facts.writers.len() > 1 {
            draft.warnings.push(Fault::new(&region.span, format!("several modules write \"{path}\", so a wait for a missing file does not end when they do")));
        }
        // What is said of a directory holds for each file in it. Any other name that is read must be a file's.
        let is_folder = region.glob.is_open_ended()
            || directories.iter().any(|directory| directory.covers(&region.glob));
        draft.pipeline.files.push(file_rule(path.clone(), &region.facts, is_folder));
        draft.file_spans.push(region.span.clone());
    }
    for (path, region) in dir_regions(&statements, &directories)?.finish()? {
        if let Some(mut rule) = dir_rule(path, &region)? {
            if let DirCommit::Files { matching, .. } = &mut rule.commit {
                *matching = Some(members(&region.glob, &statements, &mut draft.warnings)?);
            }
            draft.pipeline.directories.push(rule);
            draft.dir_spans.push(region.span);
        }
    }
    let shared = |(_, region): &(_, Region)| {
        ambiguities::of_shared_files(region, &statements, &draft.pipeline)
    };
    let shared = Vec::from_iter(files.iter().filter_map(shared));
    draft.ambiguities = [ambiguities::of_names(&statements, &directories), shared].concat();
    Ok(draft)
}

/// A `dirname` of `d/*` speaks of `d` and the files in it, unless other names lie below it. It is
/// kept for the folders in `d` too, which it also matches.
fn folders_above(statements: &[Statement]) -> Vec<Statement> {
    let parents = parents(statements);
    let folders = statements.iter().filter(|Statement { mention, claim }| {
        matches!(claim, Claim::Directory(_))
            && mention.glob.is_all_of_a_folder()
            && !(mention.trailing_slash || parents.contains(&mention.glob))
    });
    let above = |Statement { mention, claim }: &Statement| Statement {
        mention: Mention { glob: mention.glob.parent(), ..mention.clone() },
        claim: claim.clone(),
    };
    folders.map(above).collect()
}

fn parents(statements: &[Statement]) -> BTreeSet<Glob> {
    statements.iter().map(|each| each.mention.glob.parent()).collect()
}

/// The names that are directories: a `dirname`, a name with a trailing slash, or one that other
/// names lie in.
fn directories(statements: &[Statement]) -> BTreeSet<&Glob> {
    let parents = parents(statements);
    let directories = statements.iter().filter(|Statement { mention, claim }| {
        matches!(claim, Claim::Directory(_))
            || mention.trailing_slash
            || mention.glob.is_root()
            || (mention.glob.is_literal() && parents.contains(&mention.glob))
    });
    directories.map(|each| &each.mention.glob).collect()
}

fn file_regions(
    statements: &[Statement],
    directories: &BTreeSet<&Glob>,
    exact_readers: usize,
) -> Result<Regions, Fault> {
    let mut regions = Regions::new(exact_readers);
    for Statement { mention: Mention { glob, span, .. }, claim } in statements {
        if let Claim::Directory(rule) = claim {
            // `on_file` is about the directory, and the file that it waits for may be inside.
            let mut rule = Streaming { n_files: None, ..rule.clone() };
            if matches!(rule.commit, FileCommit::After(_)) {
                rule.commit = FileCommit::Exit;
            }
            regions.add(&glob.contents(), span, &Claim::File(rule))?;
            continue;
        }
        if !directories.contains(glob) || !glob.is_literal() {
            regions.add(glob, span, claim)?;
        }
        // What is said of a directory holds for what is in it.
        for directory in directories.iter().filter(|directory| glob.may_mean(directory)) {
            for piece in overlap(glob, directory, span)? {
                regions.add(&piece.contents(), span, claim)?;
            }
        }
    }
    // A file with no rule is saved by its folder's. One that has a rule is saved only if that rule says so.
    for Mention { glob, span, .. } in permanent_folders(statements) {
        if !directories.contains(glob) {
            regions.amend(&glob.contents(), span, &Claim::Permanent)?;
        }
    }
    Ok(regions)
}

/// The `permanent` names without wildcards, but for those that are an output with no name below it.
fn permanent_folders(statements: &[Statement]) -> impl Iterator<Item = &Mention> {
    let outputs = statements.iter().filter(|each| matches!(each.claim, Claim::WrittenBy(_)));
    let mut files = BTreeSet::from_iter(outputs.map(|each| &each.mention.glob));
    for mut folder in parents(statements) {
        while !folder.is_root() {
            files.remove(&folder);
            folder = folder.parent();
        }
    }
    let permanent = statements.iter().filter(|each| matches!(each.claim, Claim::Permanent));
    permanent
        .map(|each| &each.mention)
        .filter(move |mention| mention.glob.is_literal() && !files.contains(&mention.glob))
}

fn dir_regions(statements: &[Statement], directories: &BTreeSet<&Glob>) -> Result<Regions, Fault> {
    let mut regions = Regions::new(usize::MAX);
    for Statement { mention: Mention { glob, span, .. }, claim } in statements {
        if directories.contains(glob) && !matches!(claim, Claim::Permanent | Claim::Excluded) {
            regions.include(glob, span);
        }
    }
    for Statement { mention: Mention { glob, span, .. }, claim } in statements {
        match claim {
            Claim::File(_) | Claim::Permanent => {}
            Claim::Directory(_) | Claim::Excluded => regions.amend(glob, span, claim)?,
            Claim::WrittenBy(_) | Claim::ReadBy(_) => {
                if directories.iter().any(|directory| glob.may_mean(directory)) {
                    regions.amend(glob, span, claim)?;
                }
                // Whoever writes or reads `dir/*` fills or lists `dir`.
                if !directories.contains(glob) || glob.is_all_of_a_folder() {
                    regions.amend(&glob.parent(), span, claim)?;
                }
            }
        }
    }
    Ok(regions)
}

/// CAPIO-CL's wildcards match slashes, so under `*.dat` any missing name could be a folder of inputs.
fn awaits_folders(path: &Pattern) -> bool {
    path.wildcards() == 0
}

/// An excluded path that a later rule would match gets a rule with no steps.
fn file_rule(path: Pattern, facts: &Facts, is_folder: bool) -> FileRule {
    FileRule {
        await_folders: awaits_folders(&path),
        path,
        writer: facts.sole_writer(),
        readers: facts.readers.iter().cloned().collect(),
        commit: facts.streaming.as_ref().map(|rule| rule.commit.clone()).unwrap_or_default(),
        commit_is_default: facts.streaming.is_none(),
        stream: facts.stream(),
        poll: Vec::new(),
        short_reads: false,
        read_only: false,
        diagnostic: false,
        keep: Keep::UntilDeleted,
        any_version: false,
        copies: crate::Copies::default(),
        save_to: facts.permanent.then(|| PERMANENT_DIR.into()),
        separate: if facts.readers.is_empty() { facts.permanent } else { is_folder },
        is_store: false,
        wait_limit: None,
    }
}

fn dir_rule(path: Pattern, Region { facts, span, .. }: &Region) -> Result<Option<DirRule>, Fault> {
    let mut facts = facts.clone();
    if facts.writers.is_empty() {
        facts.writers.extend(facts.streaming.as_ref().map(|rule| rule.module.clone()));
    }
    let commit = match &facts.streaming {
        Some(Streaming { n_files: Some(count), .. }) => {
            DirCommit::Files { count: *count, matching: Some(Pattern::any_name()) }
        }
        Some(Streaming { commit: FileCommit::After(paths), .. }) => DirCommit::After(paths.clone()),
        _ if facts.writers.len() == 1 => DirCommit::Exit,
        _ if facts.writers.is_empty() || facts.readers.is_subset(&facts.writers) => {
            return Ok(None);
        }
        _ => {
            return Err(Fault::new(
                span,
                format!(
                    "several modules write in \"{path}\", and a directory can wait for the end of only one; give it \"on_n_files\" or \"on_file\""
                ),
            ));
        }
    };
    // A module cannot wait for its own end.
    if commit == DirCommit::Exit {
        facts.readers = &facts.readers - &facts.writers;
    }
    Ok(Some(DirRule {
        await_folders: awaits_folders(&path),
        path,
        writer: facts.sole_writer(),
        stream: facts.stream(),
        readers: facts.readers.into_iter().collect(),
        commit,
        short: None,
        is_store: false,
        wait_limit: None,
    }))
}

/// The names that count towards `dir`'s `n_files`: all that are not excluded.
fn members(
    dir: &Glob,
    statements: &[Statement],
    warnings: &mut Vec<Fault>,
) -> Result<Pattern, Fault> {
    let mut left_out = BTreeSet::new();
    let mut members = Pattern::any_name();
    let exclusions = statements.iter().filter(|each| matches!(each.claim, Claim::Excluded));
    for Mention { glob, span, .. } in exclusions.map(|each| &each.mention) {
        for piece in overlap(glob, &dir.contents(), span)? {
            if glob.covers(&dir.join(&piece.name())) {
                left_out.insert(piece.name().without_slashes().to_weir());
            } else if dir.covers(&piece.parent()) {
                let (piece, dir) = (piece.to_weir(), dir.to_weir());
                warnings.push(Fault::new(span, format!("\"{piece}\" still counts towards \"n_files\"; exclude that name from all of \"{dir}\"")));
            }
        }
        let text = match &Vec::from_iter(left_out.iter().cloned())[..] {
            [] => continue,
            [name] => format!("!{name}"),
            names => format!("!{{{}}}", names.join(",")),
        };
        members = Pattern::new(&text)
            .map_err(|why| Fault::new(span, format!("this pattern cannot be used: {why}")))?;
    }
    Ok(members)
}
