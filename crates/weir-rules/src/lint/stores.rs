//! A saving rule must say which folders are stores. `**` matches folders at every depth, so it cannot.

use std::collections::HashSet;

use super::Findings;
use crate::pattern::Example;
use crate::{Draft, FileRule};

pub(super) fn are_declared(draft: &Draft, findings: &mut Findings) {
    let saves_stores =
        |rule: &&FileRule| rule.save_to.is_some() && !rule.separate && !rule.is_store;
    let plain = draft.pipeline.files.iter().filter(saves_stores).filter(|rule| !is_deep(rule));
    let stores = HashSet::<_>::from_iter(plain.map(|rule| (rule.path.as_str(), &rule.save_to)));
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        let path = rule.path.as_str();
        let mut above = path.match_indices('/').map(|(end, _)| &path[..end]);
        if rule.separate && rule.save_to.is_none() {
            findings.error(span, "separate says how files are saved, and this rule has no save_to");
        } else if let Some(store) = store_broken_by(rule, &draft.pipeline.files) {
            findings.error(
                span,
                format!(
                    "\"{path}\" makes separate results of the files in each store \"{store}\"; if those are stores, \
                     put a rule for \"{store}/**\" with their save_to above this one, and if not, add separate = true to their rule"
                ),
            );
        } else if saves_stores(&rule)
            && is_deep(rule)
            && !above.any(|folder| stores.contains(&(folder, &rule.save_to)))
        {
            let example = path.strip_suffix("/**").filter(|it| !it.contains("**"));
            findings.error(
                span,
                format!(
                    "\"{path}\" does not say which folders are saved as one thing; add separate = true if each \
                     file is a result by itself, or give the stores a rule with this save_to, such as path = \"{}\"",
                    example.unwrap_or("out/*.zarr")
                ),
            );
        }
    }
}

/// The path of an earlier rule for stores whose files `rule` takes out of them, by a `**` that may be meant for others.
pub(crate) fn store_broken_by<'r>(rule: &FileRule, all: &'r [FileRule]) -> Option<&'r str> {
    if !rule.separate || !is_deep(rule) {
        return None;
    }
    let earlier =
        Vec::from_iter(all.iter().take_while(|it| !std::ptr::eq(*it, rule)).map(|it| &it.path));
    let is_broken = |&(index, store): &(usize, &FileRule)| {
        !store.separate
            && !store.is_store
            && !is_deep(store)
            && store.save_to == rule.save_to
            && matches!(store.path.example(&earlier[..index]), Example::Found(top)
                if rule.path.can_match_below(&top) && rule.path.has_own_path_below(&top, &earlier))
    };
    all[..earlier.len()].iter().enumerate().find(is_broken).map(|(_, store)| store.path.as_str())
}

fn is_deep(rule: &FileRule) -> bool {
    rule.path.as_str().contains("**")
}
