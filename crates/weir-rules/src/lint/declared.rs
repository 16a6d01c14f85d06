//! Refusals of rules that leave weir to guess. An earlier release may have stored such a rule, so they
//! are made here and not while reading: its cluster still starts, and acts on the safe side.

use super::Findings;
use crate::Draft;

/// Each must be quick, since `weir status` runs it, and must name the rule and what to add.
const CHECKS: &[fn(&Draft, &mut Findings)] = &[save_to_is_a_directory, super::stores::are_declared];

pub(crate) fn examine(draft: &Draft) -> Findings {
    let mut findings = Findings::default();
    CHECKS.iter().for_each(|check| check(draft, &mut findings));
    findings
}

fn save_to_is_a_directory(draft: &Draft, findings: &mut Findings) {
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        if let Some(why) = rule.save_to.as_deref().and_then(crate::unserved) {
            findings.error(span, why);
        }
    }
}
