//! What the rules must say for `weir work --parts`.

use crate::pattern::Example;
use crate::{DirCommit, DirRule, FileRule, Keep, Pattern, Pipeline, Template};

impl Pipeline {
    /// Says why `step` cannot work on `count` parts of each directory that `each` matches.
    pub fn check_parts(&self, step: &str, each: &Pattern, count: u64) -> Result<(), String> {
        let too_complex = || format!("{each} is too complex to compare with the rules");
        let dirs = Vec::from_iter(self.directories.iter().map(|rule| &rule.path));
        let rules = match each.example(&dirs) {
            Example::Taken(rules) => rules,
            Example::Found(_) => {
                return Err(format!(
                    "--parts needs a directory rule for all that {each} matches, to say when its members are whole"
                ));
            }
            Example::Unknown => return Err(too_complex()),
        };
        let files = Vec::from_iter(self.files.iter().map(|rule| &rule.path));
        for rule in rules.into_iter().map(|index| &self.directories[index]) {
            rule.check_parts(step, count)?;
            let names = match &rule.commit {
                DirCommit::Files { matching: Some(names), .. } => names.as_str(),
                _ => "*",
            };
            let members = |names| Pattern::new(&format!("{}/{names}", each.as_str())).ok();
            let members = members(names).or_else(|| members("*")).ok_or_else(too_complex)?;
            for rule in members.takers(&files).ok_or_else(too_complex)? {
                self.check_freed_by_parts(step, &self.files[rule], count)?;
            }
        }
        Ok(())
    }

    /// An `until` output frees only the files that its own task has opened.
    fn check_freed_by_parts(&self, step: &str, rule: &FileRule, count: u64) -> Result<(), String> {
        let Keep::Until(output) = &rule.keep else { return Ok(()) };
        let Example::Found(member) = rule.path.example(&[]) else { return Ok(()) };
        let writer = self.file_rule(&output.expand(&rule.path, &member));
        let is_freed = match writer.and_then(|it| it.writer.as_deref()) {
            _ if rule.writer.as_deref() == Some(step) => true,
            Some(writer)
                if writer == step && count > 1 && !is_each_files_own(output, &rule.path) =>
            {
                let outcome = match rule.any_version {
                    true => "could be freed before they are read",
                    false => "would stay for ever",
                };
                return Err(format!(
                    "the rule for {} keeps its files until {output}, which only one part can write, so the \
                     other parts' members {outcome}; write keep = \"until-read\" there",
                    rule.path
                ));
            }
            Some(writer) if rule.any_version || writer == step => true,
            Some(writer) => rule.is_reader(writer),
            None => true,
        };
        is_freed.then_some(()).ok_or_else(|| {
            format!(
                "the rule for {} keeps its files until {output}, which frees only what its own task has \
                 opened, so the parts' members would stay for ever; write keep = \"until-read\" there, or \
                 add any_version = true",
                rule.path
            )
        })
    }
}

impl DirRule {
    fn check_parts(&self, step: &str, count: u64) -> Result<(), String> {
        if !self.is_reader(step) {
            return Err(format!(
                "--parts waits for {} to fire; add step {step:?} to that rule's `readers`",
                self.path
            ));
        }
        let DirCommit::Files { count: files, .. } = self.commit else { return Ok(()) };
        match self.short.map_or(files, |short| short.at_least.of(files)) {
            least if least < count => Err(format!(
                "{} can fire with a count of {least}, and no part may be empty; give --parts {least} at most",
                self.path
            )),
            _ => Ok(()),
        }
    }
}

/// Whether `output` has a wildcard of the last name of `files`, and so differs among one directory's members.
fn is_each_files_own(output: &Template, files: &Pattern) -> bool {
    let own = Pattern::new(files.last_name()).map_or(0, |names| names.wildcards());
    own == 0 || output.highest_wildcard() > files.wildcards().saturating_sub(own)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(keep: &str, commit: &str, each: &str, count: u64) -> Result<(), String> {
        let rules = format!(
            r#"files = [
                {{ path = "cal/*/*.vis", writer = "cal", readers = ["image"], {keep} }},
                {{ path = "planes/**", writer = "image", readers = ["sum"] }}, {{ path = "images/*", writer = "sum" }},
            ]
            directories = [{{ path = "cal/*", writer = "cal", readers = ["image"], commit = {commit} }}]"#
        );
        Pipeline::reread(&rules).unwrap().check_parts("image", &Pattern::new(each).unwrap(), count)
    }

    const READ: &str = r#"keep = "until-read""#;
    const EIGHT: &str = r#"{ files = 8, matching = "*.vis" }"#;

    #[test]
    fn there_are_no_more_parts_than_the_least_count() {
        assert_eq!(check(READ, EIGHT, "cal/*", 8), Ok(()));
        assert!(check(READ, EIGHT, "cal/*", 9).unwrap_err().contains("--parts 8 at most"));
        let short = r#"{ files = 8, matching = "*.vis" }, at_least = "70%", deadline = "1s""#;
        assert!(check(READ, short, "cal/1", 7).unwrap_err().contains("--parts 6 at most"));
        assert_eq!(check(READ, r#""exit""#, "cal/*", 4096), Ok(()));
    }

    #[test]
    fn every_match_needs_a_rule_that_the_step_reads() {
        assert!(check(READ, EIGHT, "*/*", 2).unwrap_err().contains("needs a directory rule"));
        let pipeline =
            Pipeline::reread(r#"directories = [{ path = "*", writer = "a", commit = "exit" }]"#);
        let refusal = pipeline.unwrap().check_parts("b", &Pattern::new("*").unwrap(), 2);
        assert!(refusal.unwrap_err().contains("add step \"b\" to that rule's `readers`"));
    }

    #[test]
    fn members_that_no_part_could_free_are_refused() {
        let until = |output: &str, count| {
            check(&format!("keep = {{ until = {output} }}"), EIGHT, "cal/*", count).is_ok()
        };
        assert!(!until(r#""images/{1}""#, 1) && !until(r#""planes/{1}/0""#, 2));
        assert!(until(r#""planes/{1}/0""#, 1) && until(r#""planes/{1}/{2}""#, 2));
        assert!(until(r#""images/{1}", any_version = true"#, 2));
        let of_a_plane = r#""planes/{1}/0", any_version = true"#;
        assert!(until(of_a_plane, 1) && !until(of_a_plane, 2));
    }
}
