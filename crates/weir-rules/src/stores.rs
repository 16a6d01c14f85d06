//! Stores: the folders that a rule with `store = true` makes one thing, with all that is in them.
//!
//! Such a rule is read as two with one path. Its [`DirRule`] says when a store commits. Its [`FileRule`] stands before
//! all the others, and says what any file's would of the store as a whole: who reads it, and how it is kept and saved.
//! No rule applies inside a store.

use crate::{DirRule, FileRule, Pipeline};

impl Pipeline {
    pub fn has_stores(&self) -> bool {
        self.files.first().is_some_and(|rule| rule.is_store)
    }

    /// The path of the store that `path` is, or is inside.
    pub fn store_top<'p>(&self, path: &'p [u8]) -> Option<&'p [u8]> {
        if !self.has_stores() {
            return None;
        }
        let ends = (0..path.len()).filter(|&end| path[end] == b'/').chain([path.len()]);
        ends.map(|end| &path[..end])
            .find(|top| self.first_dir_rule(top).is_some_and(|rule| rule.is_store))
    }

    pub fn is_inside_store(&self, path: &[u8]) -> bool {
        self.store_top(path).is_some_and(|top| top.len() < path.len())
    }

    /// The rule that makes `path` a store.
    pub fn rule_of_store(&self, path: &[u8]) -> Option<&DirRule> {
        self.dir_rule(path).filter(|rule| rule.is_store)
    }

    /// Whether a direct child of `dir` may be a store.
    pub fn holds_stores(&self, dir: &[u8]) -> bool {
        self.stores().any(|(rule, _)| rule.path.can_match_child(dir))
    }

    /// The folder that the store at `path` is saved to.
    pub fn store_saved_to(&self, path: &[u8]) -> Option<&str> {
        self.file_rule(path).filter(|rule| rule.is_store)?.save_to.as_deref()
    }

    /// Both halves of each store's rule.
    pub fn stores(&self) -> impl Iterator<Item = (&FileRule, &DirRule)> {
        let files = self.files.iter().take_while(|rule| rule.is_store);
        files.zip(self.directories.iter().filter(|rule| rule.is_store))
    }

    /// The other half of a store's rule.
    pub fn keeping_of(&self, rule: &DirRule) -> Option<&FileRule> {
        self.stores().find(|(_, dir)| std::ptr::eq(*dir, rule)).map(|(file, _)| file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Copies, DirCommit, Keep};

    const RULES: &str = r#"
        steps.image.sink = true
        files = [{ path = "**/*.json", writer = "plan", commit = "close" }]
        [[directories]]
        path = "cal/old.ms"
        commit = { files = 1, matching = "*" }
        [[directories]]
        path = "cal/**/*.ms"
        writer = "calibrate"
        readers = ["image"]
        store = true
        commit = "maker"
        keep = "until-read"
        copies = 3
        save_to = "/results"
    "#;

    #[test]
    fn a_store_has_one_rule_and_nothing_in_it_has_any() {
        let pipeline = Pipeline::parse("p.toml", RULES).unwrap();
        assert_eq!(pipeline.rule_of_store(b"cal/a.ms").unwrap().commit, DirCommit::Maker);
        assert_eq!(pipeline.file_rule(b"cal/a.ms").unwrap().keep, Keep::UntilRead);
        assert_eq!(pipeline.store_saved_to(b"cal/a.ms"), Some("/results"));
        for inside in [&b"cal/a.ms/x.json"[..], b"cal/a.ms/b.ms", b"cal/a.ms/b.ms/c"] {
            assert_eq!(pipeline.store_top(inside), Some(&b"cal/a.ms"[..]));
            assert!(pipeline.file_rule(inside).is_none() && pipeline.dir_rule(inside).is_none());
            assert_eq!((pipeline.copies(inside), pipeline.save_to(inside)), (Copies::Three, None));
        }
        assert!(pipeline.store_top(b"cal/old.ms").or(pipeline.store_top(b"cal")).is_none());
        assert!(pipeline.file_rule(b"cal/old.ms").is_none());
        assert_eq!(Pipeline::parse("p.toml", &pipeline.to_toml()).unwrap(), pipeline);
    }

    #[test]
    fn keys_that_need_a_store_or_do_not_suit_one_are_refused() {
        for (keys, fix) in [
            ("commit = 'maker', writer = 'w'", "add store = true"),
            ("commit = 'exit', writer = 'w', save_to = 'r'", "add store = true"),
            ("commit = 'maker', store = true", "add \"writer\""),
            ("commit = 'maker', store = true, writer = 'w', stream = true", "remove \"stream\""),
            ("commit.files = 2, store = true, writer = 'w', at_least = 1, deadline = 1", "above"),
        ] {
            let text = format!("directories = [{{ path = '*.ms', {keys} }}]");
            let refusal = Pipeline::parse("p.toml", &text).unwrap_err().to_string();
            assert!(refusal.contains(fix), "{keys}: {refusal}");
        }
    }
}
