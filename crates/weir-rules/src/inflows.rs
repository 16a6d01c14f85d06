//! What may still come in a folder, and what the pipeline file says is the end of that.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::missing::ANY_NAME;
use crate::path::{join, split};
use crate::{DirCommit, DirRule, FileRule, Pattern, Pipeline};

/// What one step may still bring to a folder. Any one of its three ends will do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inflow {
    /// It is over when this step has ended,
    pub writer: Option<String>,
    /// or when this path exists, since no other can come,
    pub only_name: Option<Vec<u8>>,
    /// or when one of these directories has fired.
    pub directories: Vec<Vec<u8>>,
    /// Its rule's `wait_limit`.
    pub limit: Option<Duration>,
}

impl Inflow {
    pub fn is_endless(&self) -> bool {
        self.writer.is_none() && self.needs_whole_step()
    }

    /// Whether nothing ends it before its writer step does.
    pub fn needs_whole_step(&self) -> bool {
        self.only_name.is_none() && self.directories.is_empty()
    }
}

/// What rules for files and for directories have in common.
#[derive(Clone, Copy)]
struct Rule<'a> {
    path: &'a Pattern,
    writer: &'a Option<String>,
    limit: Option<Duration>,
    await_folders: bool,
}

impl<'a> From<&'a FileRule> for Rule<'a> {
    fn from(FileRule { path, writer, wait_limit, await_folders, .. }: &'a FileRule) -> Self {
        Self { path, writer, limit: *wait_limit, await_folders: *await_folders }
    }
}

impl Pipeline {
    /// What a listing of `dir` by `step` waits for, unless a directory rule lists that step.
    pub fn inflows_to_listing(&self, step: &str, dir: &[u8]) -> Vec<Inflow> {
        let next_name = |rule: &Rule| rule.path.only_name_in(dir).map(|name| join(dir, &name));
        let rules = self.inputs_below(step, dir);
        // No rule sees what comes to a `separate` folder whose files have none, so only its writer's end says that all has.
        if rules.is_empty()
            && let Some(own) = self.nearest_file_rule(dir)
            && own.separate
            && own.is_awaited_by(step)
            && own.writer.is_some()
            && !self.files.iter().any(|rule| rule.path.can_match_below(dir))
        {
            return self.inflows(vec![own.into()], dir, |_| None);
        }
        self.inflows(rules, dir, next_name)
    }

    /// The rule of the directory that the commit of a file at `path` helps to fire, while its writer step runs.
    pub fn fired_by(&self, path: &[u8]) -> Option<&DirRule> {
        let (dir, name) = split(path);
        self.dir_rule(dir)
            .filter(|rule| rule.commit != DirCommit::Exit && self.counts(rule, dir, name))
    }

    /// What may still bring inputs of `step` to a folder that a link at `link` leads to. No rule sees them come there, so
    /// only their writers' end says that it is whole.
    pub fn inflows_by_link(&self, step: &str, link: &[u8]) -> Vec<Inflow> {
        let ends_sooner = |rule: &DirRule| !rule.is_store && rule.commit != DirCommit::Exit;
        if self.dir_rule(link).is_some_and(ends_sooner) || self.is_inside_store(link) {
            return Vec::new();
        }
        let own = self.file_rule(link).filter(|rule| rule.is_awaited_by(step) && !rule.separate);
        let mut rules = self.inputs_below(step, link);
        rules.extend(own.map(Rule::from));
        rules.retain(|rule| rule.writer.is_some());
        let mut all = self.inflows(rules, link, |_| None);
        all.iter_mut().for_each(|inflow| inflow.directories.retain(|dir| dir != link));
        all
    }

    /// What may yet make a missing `path` a folder of inputs of `step`.
    pub fn inflows_to_missing(&self, step: &str, path: &[u8]) -> Vec<Inflow> {
        let mut all = self.inflows(self.inputs_if_folder(step, path), path, |_| Some(path.into()));
        all.iter_mut().for_each(|inflow| inflow.directories.retain(|dir| dir != path));
        all
    }

    /// What a wait for all of `dir` waits for, if it has no rule. The files of a step that `is_waiting`
    /// are left out, and so are those that no step reads and no `tasks` promises.
    pub fn inflows_to_tree(&self, dir: &[u8], is_waiting: impl Fn(&str) -> bool) -> Vec<Inflow> {
        self.inflows_under(dir, is_waiting, |_| true)
    }

    /// The same for all that a known step is to write, and that is saved.
    pub fn inflows_to_results(&self, is_waiting: impl Fn(&str) -> bool) -> Vec<Inflow> {
        self.inflows_under(b"", is_waiting, |rule| rule.save_to.is_some() && rule.writer.is_some())
    }

    fn inflows_under(
        &self,
        dir: &[u8],
        is_waiting: impl Fn(&str) -> bool,
        is_wanted: fn(&FileRule) -> bool,
    ) -> Vec<Inflow> {
        let counts = |rule: &FileRule| match rule.writer.as_deref() {
            _ if !is_wanted(rule) => false,
            Some(step) if is_waiting(step) => false,
            Some(step) if self.has_tasks(step) => true,
            _ => rule.readers.iter().any(|step| rule.is_awaited_by(step)),
        };
        self.inflows(self.file_rules_below(dir, counts), dir, |rule| rule.path.only_path_below(dir))
    }

    /// Whether a look at a missing `path` waits because it could be a folder of inputs of `step`.
    pub(crate) fn awaits_folder(&self, step: &str, path: &[u8]) -> bool {
        let is_spelled_out = |rule: &Rule| rule.path.only_name_in(split(path).0).is_some();
        self.inputs_if_folder(step, path).iter().any(|it| it.await_folders || is_spelled_out(it))
    }

    /// The `after` directories above the file at `path`, whose firing says that it is not to come.
    pub fn directories_over(&self, path: &[u8]) -> Vec<Vec<u8>> {
        let Some(rule) = self.file_rule(path) else { return Vec::new() };
        let mut all = self.directories_ending(&rule.into(), path);
        all.retain(|dir| {
            let below = path[dir.len()..].split(|&byte| byte == b'/').find(|it| !it.is_empty());
            self.dir_rule(dir).zip(below).is_some_and(|(rule, name)| {
                matches!(rule.commit, DirCommit::After(_)) && rule.counts(name)
            })
        });
        all
    }

    fn inflows(
        &self,
        rules: Vec<Rule>,
        dir: &[u8],
        only_name: impl Fn(&Rule) -> Option<Vec<u8>>,
    ) -> Vec<Inflow> {
        let inflow = |rule: &Rule| Inflow {
            writer: rule.writer.clone(),
            only_name: only_name(rule),
            directories: self.directories_ending(rule, dir),
            limit: rule.limit,
        };
        Vec::from_iter(BTreeSet::from_iter(rules.iter().map(inflow)))
    }

    /// The directories at or above `dir` whose firing ends what `rule` brings to it. One above speaks only
    /// for its own writer. A count speaks only for the files that it counts, since it keeps no others out.
    fn directories_ending(&self, rule: &Rule, dir: &[u8]) -> Vec<Vec<u8>> {
        let upwards = std::iter::successors(Some(dir), |it| (!it.is_empty()).then(|| split(it).0));
        let ends = |top: &&[u8]| {
            self.dir_rule(top).is_some_and(|above| match &above.commit {
                DirCommit::Files { matching, .. } => {
                    let counted = matching.clone().unwrap_or_else(Pattern::any_name);
                    *top == dir && rule.path.matches_only_children_like(dir, &counted)
                }
                DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => {
                    let writers = above.writer.as_ref().zip(rule.writer.as_ref());
                    *top == dir || writers.is_none_or(|(one, other)| one == other)
                }
            })
        };
        upwards.filter(ends).map(Into::into).collect()
    }

    /// The rules below a missing `path`, but for those to which another rule says that it is no folder.
    fn inputs_if_folder(&self, step: &str, path: &[u8]) -> Vec<Rule<'_>> {
        if self.is_own_name(step, path) {
            return Vec::new();
        }
        let (mut rules, any) = (self.inputs_below(step, path), join(split(path).0, ANY_NAME));
        // A rule that takes every name says nothing of this one, and `*.ms` does not gainsay `*.ms/**`.
        if let Some(other) = self.file_rule(path).filter(|other| !other.path.matches(&any)) {
            rules.retain(|rule| other.path.wildcards() > 0 && !rule.path.can_match_below(&any));
        }
        rules
    }

    /// The rules under which `step` waits for something below `dir`.
    fn inputs_below(&self, step: &str, dir: &[u8]) -> Vec<Rule<'_>> {
        let mut rules = self.file_rules_below(dir, |rule| rule.is_awaited_by(step));
        let has_files = !rules.is_empty();
        let dirs = self.directories.iter().filter(|rule| {
            // With no writer of its own, it comes with the files in it.
            let is_anothers = rule.writer.as_ref().map_or(!has_files, |writer| writer != step);
            is_anothers && rule.is_reader(step) && rule.path.can_match_below(dir)
        });
        rules.extend(dirs.map(|rule| Rule {
            path: &rule.path,
            writer: &rule.writer,
            limit: rule.wait_limit,
            await_folders: rule.await_folders,
        }));
        rules
    }

    /// The `wanted` rules to which the earlier, unwanted ones leave some path below `dir`.
    fn file_rules_below(&self, dir: &[u8], wanted: impl Fn(&FileRule) -> bool) -> Vec<Rule<'_>> {
        let (mut rules, mut rivals) = (Vec::new(), Vec::new());
        for rule in self.files.iter().filter(|rule| rule.path.can_match_below(dir)) {
            if !wanted(rule) {
                rivals.push(&rule.path);
            } else if rule.path.has_own_path_below(dir, &rivals) {
                rules.push(rule.into());
            }
        }
        rules
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pipeline() -> Pipeline {
        let text = r"steps.w.tasks = 2
        files = [
            { path = 'raw/STOP' },
            { path = 'raw/*.txt' },
            { path = 'raw/own/*', writer = 'r' },
            { path = 'raw/*/*.vis', writer = 'w', readers = ['r', 'monitor'], poll = ['monitor'] },
            { path = 'raw/*/flags/*', writer = 'flagger', readers = ['r'] },
            { path = 'ms/*.ms', writer = 'w' },
            { path = 'ms/*.ms/**', writer = 'w', readers = ['r'] },
            { path = 'ms/*.ms/log/*', writer = 'other', readers = ['r'] },
            { path = 'counted/*/*.vis', writer = 'w', readers = ['r'] },
            { path = 'counted/*/late/*', writer = 'w', readers = ['r'] },
            { path = 'counted/*/*.flag', writer = 'flagger', readers = ['r'] },
            { path = 'counted/*/**', writer = 'rest', readers = ['r'] },
            { path = 'quick/*/*', writer = 'w', readers = ['r'], await_folders = false },
            { path = 'odd/\*/{a,a/b}', writer = 'w', readers = ['r'] },
            { path = 'inbox/*', readers = ['r'] },
            { path = 'out/**', writer = 'uncounted' },
            { path = '**' },
        ]
        directories = [
            { path = 'ms/*.ms', writer = 'w', commit.after = 'ms/{1}.ms/table.dat' },
            { path = 'counted/*', writer = 'w', commit = { files = 2, matching = '*.vis' } },
        ]";
        Pipeline::reread(text).unwrap()
    }

    /// Each as its writer, its only name and its directories.
    fn shown(inflows: Vec<Inflow>) -> String {
        let ends = inflows.into_iter().map(|it| {
            let writer = it.writer.unwrap_or("nobody".into()).into_bytes();
            Vec::from_iter([writer].into_iter().chain(it.only_name).chain(it.directories))
                .join(&b' ')
        });
        String::from_utf8(Vec::from_iter(ends).join(&b", "[..])).unwrap()
    }

    #[test]
    fn a_listing_ends_with_a_step_a_spelled_out_name_or_a_directory() {
        for (dir, ends) in [
            ("raw", "flagger, w"),
            ("raw/7", "flagger raw/7/flags, w"),
            ("raw/own", "flagger raw/own/flags"),
            ("raw/7/other", ""),
            ("ms/a.ms/FIELD", "w ms/a.ms"),
            ("ms/a.ms/log", "other, w ms/a.ms"),
            ("counted/1", "flagger, rest, w counted/1, w counted/1/late"),
            ("counted/1/late", "rest, w"),
            ("odd", "w odd/*"),
            ("odd/*", "w odd/*/a"),
            ("inbox", "nobody"),
            ("out", ""),
        ] {
            assert_eq!(shown(pipeline().inflows_to_listing("r", dir.as_bytes())), ends, "{dir}");
            for step in ["w", "monitor"] {
                assert_eq!(pipeline().inflows_to_listing(step, dir.as_bytes()), [], "{dir}");
            }
        }
    }

    #[test]
    fn a_look_waits_for_any_name_that_could_be_a_folder_of_inputs() {
        let waits = |step, path: &str| pipeline().awaits_name(step, path.as_bytes());
        for path in ["raw", "raw/orion", "raw/1.md", "raw/7/flags", "ms/a.ms", "quick", "inbox"] {
            assert!(waits("r", path), "{path}");
            assert!(!waits("monitor", path) && !waits("w", path), "{path}");
        }
        for path in ["raw/STOP", "raw/a.txt", "raw/7/a.txt", "ms/README", "quick/7", "other"] {
            assert!(!waits("r", path), "{path}");
        }
        assert_eq!(shown(pipeline().inflows_to_missing("r", b"quick/7")), "w quick/7");
    }

    #[test]
    fn a_wait_for_a_folder_goes_by_the_files_that_a_step_reads_or_a_count_promises() {
        let ends =
            |dir: &str, own| shown(pipeline().inflows_to_tree(dir.as_bytes(), |it| it == own));
        assert_eq!(ends("raw/7", ""), "flagger, w");
        assert_eq!(ends("raw/7", "w"), "flagger");
        assert_eq!(ends("out", ""), "");
    }

    #[test]
    fn only_an_after_directory_denies_the_files_below_it() {
        let over = |path: &str| pipeline().directories_over(path.as_bytes());
        assert_eq!(over("ms/a.ms/FIELD/extra"), [b"ms/a.ms"]);
        assert!(over("ms/a.ms/.hidden").is_empty() && over("counted/1/late/a").is_empty());
    }
}
