//! Folders that a file rule matches. Nothing in a program's calls tells a store, which is wrong if a part is missing,
//! from a folder of files that each stand alone. So the rules must say which it is.

use crate::missing::ANY_NAME;
use crate::path::join;
use crate::{FileRule, Pipeline};

impl Pipeline {
    /// The rule that lacks a declaration, if `path` is a folder.
    pub fn undeclared_folder(&self, path: &[u8]) -> Option<&FileRule> {
        if path.is_empty() || self.store_top(path).is_some() {
            return None;
        }
        self.file_rule(path).filter(|rule| rule.needs_declaration()).or_else(|| {
            self.product_saved_to(path)?;
            self.saving_rule(&join(path, ANY_NAME))
        })
    }

    /// Whether it can have one at or below `path`.
    pub fn may_have_undeclared(&self, path: &[u8]) -> bool {
        let is_near = |it: &FileRule| it.path.matches(path) || it.path.can_match_below(path);
        self.files.iter().any(|rule| rule.needs_declaration() && is_near(rule))
    }

    /// The rules under which no folder can be made.
    pub fn undeclared_rules(&self) -> impl Iterator<Item = &FileRule> {
        self.files.iter().filter(|rule| rule.needs_declaration())
    }

    /// The rules for saved stores that `old` lacks, where that may save files one by one. Each comes with the deepest
    /// path that all its stores are at or below.
    pub fn stores_saved_by_file_in<'a>(&'a self, old: &Pipeline) -> Vec<(&'a FileRule, Vec<u8>)> {
        let is_new = |rule: &&FileRule| {
            rule.is_store
                && rule.save_to.is_some()
                && !old.files.iter().any(|it| it.is_store && it.path == rule.path)
        };
        let with_top = |rule: &'a FileRule| {
            let (path, mut top) = (&rule.path, Vec::new());
            while let Some(name) = path.only_name_in(&top).filter(|_| !path.matches(&top)) {
                top = join(&top, &name);
            }
            let saves_below = |it: &FileRule| {
                !it.is_store && it.save_to.is_some() && it.path.can_match_below(&top)
            };
            (old.save_to(&top).is_some() || old.files.iter().any(saves_below))
                .then_some((rule, top))
        };
        self.files.iter().filter(is_new).filter_map(with_top).collect()
    }

    /// The topmost such folder above `path`, with its rule. Only one from before that rule can exist.
    fn undeclared_above<'p>(&self, path: &'p [u8]) -> Option<(&'p [u8], &FileRule)> {
        let above = (0..path.len()).filter(|&end| path[end] == b'/').map(|end| &path[..end]);
        let mut found = above.filter_map(|top| Some((top, self.undeclared_folder(top)?)));
        found.next().filter(|_| self.store_top(path).is_none())
    }

    /// The folder that keeps a file from being made at `path` by `step`, with its rule. Its copy would mix two versions,
    /// or its readers would not wait for the file.
    pub fn refusing_folder<'p>(
        &self,
        step: Option<&str>,
        path: &'p [u8],
    ) -> Option<(&'p [u8], &FileRule)> {
        let is_ruled = || self.file_rule(path).is_some();
        if let Some((top, rule)) = self.undeclared_above(path) {
            return (rule.save_to.is_some() || !is_ruled()).then_some((top, rule));
        }
        let above = (0..path.len()).rev().filter(|&end| path[end] == b'/').map(|end| &path[..end]);
        let mut ruled = above.filter_map(|top| Some((top, self.file_rule(top)?)));
        ruled.next().filter(|(_, rule)| {
            let is_writer = match (&rule.writer, step) {
                (Some(writer), step) => step == Some(writer),
                (None, step) => step.is_none_or(|step| !rule.is_reader(step)),
            };
            rule.separate
                && !rule.readers.is_empty()
                && is_writer
                && !is_ruled()
                && !self.is_inside_store(path)
        })
    }

    /// The topmost one, if `step` reads that folder, and no rule of its own says when `path` is whole or missing.
    pub fn undeclared_input<'p>(
        &self,
        step: &str,
        path: &'p [u8],
    ) -> Option<(&'p [u8], &FileRule)> {
        let is_ruled = || self.file_rule(path).is_some_and(|rule| rule.is_reader(step));
        self.undeclared_above(path).filter(|(_, rule)| rule.is_awaited_by(step) && !is_ruled())
    }

    /// The same for the names in `dir`.
    pub fn undeclared_listing(&self, step: &str, dir: &[u8]) -> Option<(Vec<u8>, &FileRule)> {
        self.undeclared_input(step, &join(dir, ANY_NAME)).map(|(top, rule)| (top.into(), rule))
    }
}

impl FileRule {
    pub(crate) fn needs_declaration(&self) -> bool {
        !self.separate && !self.is_store && (self.save_to.is_some() || !self.readers.is_empty())
    }

    /// The lines that would say what the folders are that it matches.
    pub fn declarations(&self) -> String {
        let own = self.path.as_str();
        let path = own.strip_suffix("/**").unwrap_or(own);
        let mut keys = vec![
            format!("path = {path:?}"),
            format!("writer = {:?}", self.writer.as_deref().unwrap_or("STEP")),
        ];
        keys.extend((!self.readers.is_empty()).then(|| format!("readers = {:?}", self.readers)));
        keys.extend(self.save_to.iter().map(|folder| format!("save_to = {folder:?}")));
        let inside = match self.readers.is_empty() || own.ends_with("**") {
            true => String::new(),
            false => format!("give its files a rule such as \"{own}/**\" too"),
        };
        let apart = match (self.separate, inside.is_empty()) {
            (true, _) => inside,
            (false, true) => "add separate = true to that rule".into(),
            (false, false) => format!("add separate = true to that rule, and {inside}"),
        };
        format!(
            "if such a folder is whole only with all its files, replace the rule for {own:?} by a \
             [[directories]] rule with {}, store = true and commit = \"maker\"; if each file in it \
             stands alone, {apart}",
            keys.join(", ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pipeline() -> Pipeline {
        let text = "files = [
            { path = 'cal/*.ms', writer = 'w', readers = ['r'] },
            { path = 'raw/**', writer = 'w', readers = ['r'] },
            { path = 'out/*', save_to = 'results' },
            { path = 'old/*.zarr/**', save_to = 'results' },
            { path = 'logs/**', readers = ['r'], separate = true },
            { path = 'apart/*/*.vis' },
            { path = 'apart/*', writer = 'w', readers = ['r'], separate = true },
            { path = 'tmp/**', commit = 'close' },
        ]
        directories = [{ path = 'out/*.ms', writer = 'w', store = true, commit = 'maker' }]";
        Pipeline::reread(text).unwrap()
    }

    #[test]
    fn a_folder_that_is_read_or_saved_must_be_a_store_or_separate() {
        let rule = |path: &str| {
            pipeline().undeclared_folder(path.as_bytes()).map(|rule| rule.path.to_string())
        };
        for (path, pattern) in [
            ("cal/a.ms", "cal/*.ms"),
            ("raw/7", "raw/**"),
            ("out/a", "out/*"),
            ("old/a.zarr", "old/*.zarr/**"),
        ] {
            assert_eq!(rule(path).as_deref(), Some(pattern));
            assert!(pipeline().may_have_undeclared(path.as_bytes()), "{path}");
        }
        for path in ["", "cal", "cal/a", "raw", "out/a.ms", "out/a.ms/T", "logs/1", "tmp/1", "old"]
        {
            assert_eq!(rule(path), None, "{path}");
        }
    }

    #[test]
    fn no_file_is_made_that_would_mix_a_copy_or_that_no_reader_would_wait_for() {
        let is_refused =
            |step, path: &str| pipeline().refusing_folder(Some(step), path.as_bytes()).is_some();
        for path in ["cal/a.ms/0", "out/a/0", "old/a.zarr/0", "apart/1/0"] {
            assert!(is_refused("w", path), "{path}");
        }
        for path in ["raw/7/0", "out/a", "out/a.ms/0", "apart/1/a.vis", "logs/1/0"] {
            assert!(!is_refused("w", path), "{path}");
        }
        assert!(!is_refused("r", "apart/1/0"));
    }

    #[test]
    fn a_rule_that_is_sure_to_match_folders_gets_a_warning() {
        for (path, is_sure) in [("raw/**", true), ("raw/**/*", true), ("raw/**/*.vis", false)] {
            let text = format!("files = [{{ path = '{path}', writer = 'w', readers = ['r'] }}]");
            assert_eq!(Pipeline::refusals("", &text).len(), usize::from(is_sure), "{path}");
        }
    }

    #[test]
    fn a_reader_can_trust_only_the_names_in_one_that_have_a_rule() {
        let pipeline = pipeline();
        let is_doubted =
            |step, path: &str| pipeline.undeclared_input(step, path.as_bytes()).is_some();
        assert!(is_doubted("r", "cal/a.ms/T/0") && !is_doubted("w", "cal/a.ms/T/0"));
        assert!(!is_doubted("r", "cal/a.ms") && !is_doubted("r", "raw/7/a"));
        assert!(pipeline.undeclared_listing("r", b"cal/a.ms").is_some());
        assert!(pipeline.undeclared_listing("r", b"raw/7").is_none());
    }
}
