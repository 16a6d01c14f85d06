//! A saving rule must say which folders are stores. `**` matches folders at every depth, so it cannot.

use std::collections::HashSet;

use super::Findings;
use crate::{Draft, FileRule};

pub(super) fn are_declared(draft: &Draft, findings: &mut Findings) {
    let saves_stores = |rule: &&FileRule| rule.save_to.is_some() && !rule.separate;
    let plain = draft.pipeline.files.iter().filter(saves_stores).filter(|rule| !is_deep(rule));
    let stores = HashSet::<_>::from_iter(plain.map(|rule| (rule.path.as_str(), &rule.save_to)));
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        let path = rule.path.as_str();
        let mut above = path.match_indices('/').map(|(end, _)| &path[..end]);
        if rule.separate && rule.save_to.is_none() {
            findings.error(span, "separate says how files are saved, and this rule has no save_to");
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

fn is_deep(rule: &FileRule) -> bool {
    rule.path.as_str().contains("**")
}
