//! Refusals of rules that leave weir to guess. An earlier release may have stored such a rule, so they
//! are made here and not while reading: its cluster still starts, and acts on the safe side.

use super::Findings;
use crate::Draft;

/// Each must be quick, since `weir status` runs it, and must name the rule and what to add.
const CHECKS: &[fn(&Draft, &mut Findings)] = &[];

pub(crate) fn examine(draft: &Draft) -> Findings {
    let mut findings = Findings::default();
    CHECKS.iter().for_each(|check| check(draft, &mut findings));
    findings
}
