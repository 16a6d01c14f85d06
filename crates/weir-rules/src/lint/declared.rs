//! Refusals of rules that leave weir to guess. An earlier release may have stored such a rule, so they
//! are made here and not while reading: its cluster still starts, and acts on the safe side.

use super::Findings;
use crate::pattern::Example;
use crate::{Draft, FileCommit, FileRule, Keep};

/// Each must be quick, since `weir status` runs it, and must name the rule and what to add.
const CHECKS: &[fn(&Draft, &mut Findings)] =
    &[until_is_opened, counts_are_declared, save_to_is_a_directory, super::stores::are_declared];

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

/// An `until` frees only what its output's task has opened, so one whose writer is no reader never would.
fn until_is_opened(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let patterns = Vec::from_iter(pipeline.files.iter().map(|rule| &rule.path));
    for (index, (rule, span)) in pipeline.files.iter().zip(&draft.file_spans).enumerate() {
        if let Keep::Until(until) = &rule.keep
            && !rule.any_version
            && let Example::Found(path) = rule.path.example(&patterns[..index])
            && let Some(output) = pipeline.file_rule(&until.expand(&rule.path, &path))
            && let Some(writer) = output.writer.as_ref().filter(|it| !rule.is_reader(it))
        {
            findings.error(span, format!(
                "\"{}\" is kept until \"{until}\", which frees only what its task has opened, and its \
                 writer {writer:?} is no reader here; name a reader's output, or use each name once \
                 and write keep = {{ until = \"{until}\", any_version = true }}",
                rule.path
            ));
        }
    }
}

/// A file that commits before its task ends may still be renamed, and would have made up the count.
fn counts_are_declared(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let patterns = Vec::from_iter(pipeline.directories.iter().map(|rule| &rule.path));
    let is_open = |rule: &&FileRule| rule.path.last_name().contains('*');
    let is_early = |rule: &&FileRule| rule.commit != FileCommit::Exit;
    let takes_all = |rule: &FileRule| rule.path.last_name().bytes().all(|byte| byte == b'*');
    let early_in = |dir: Vec<u8>| {
        let mut open = pipeline.rules_in(&dir).filter(is_open);
        open.find(|it| is_early(it) || takes_all(it)).filter(is_early)
    };
    let suspects = Vec::from_iter(pipeline.files.iter().filter(is_open).filter(is_early));
    for (index, (rule, span)) in pipeline.directories.iter().zip(&draft.dir_spans).enumerate() {
        if rule.lacks_matching()
            && let Example::Found(dir) = rule.path.example(&patterns[..index])
        {
            // A rule for files may take only some of its directories.
            let narrower = suspects.iter().filter_map(|it| rule.path.example_holding(&it.path));
            let narrower = narrower.filter(|dir| pipeline.dir_rule(dir) == Some(rule));
            if let Some(early) = std::iter::once(dir).chain(narrower).find_map(early_in) {
                findings.error(span, format!(
                    "\"{}\" does not say which names count, and under \"{}\" a temporary one could commit \
                     and fire it early; add matching = {:?} to its commit, or a narrower pattern",
                    rule.path, early.path, early.path.last_name().replace("**", "*")
                ));
            }
        }
    }
}
