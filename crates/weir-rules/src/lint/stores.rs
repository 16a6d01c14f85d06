//! A rule that ends in `**` or `**/*` is sure to match folders, so it must say what those are.

use super::Findings;
use crate::{Draft, FileRule};

pub(super) fn are_declared(draft: &Draft, findings: &mut Findings) {
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        if rule.separate && rule.save_to.is_none() && rule.readers.is_empty() {
            findings.error(
                span,
                "separate says how files are read and saved, and this rule has no readers and no save_to",
            );
        } else if rule.needs_declaration()
            && ["**", "**/*"].iter().any(|end| rule.path.as_str().ends_with(end))
        {
            let (path, lines) = (&rule.path, rule.declarations());
            match rule.save_to {
                Some(_) => findings.error(
                    span,
                    format!(
                        "\"{path}\" does not say which folders are saved as one thing; {lines}"
                    ),
                ),
                // Its readers may only ever get flat files.
                None => findings.warn(span, will_be_refused(rule)),
            }
        }
    }
}

fn will_be_refused(rule: &FileRule) -> String {
    format!(
        "\"{}\" matches folders too, and none can be made there; {}",
        rule.path,
        rule.declarations()
    )
}
