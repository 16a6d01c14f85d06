//! The links to input folders, its own or its readers', that a task has followed. The kernel's later calls name only their targets.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use weir_core::Name;
use weir_fs::inputs::parts::InputLink;
use weir_rules::{FileRule, Pipeline};

const MOST_LINKS: usize = 4096;

/// Each link's target and path.
#[derive(Default)]
pub(crate) struct InputLinks(Mutex<BTreeSet<(Name, Name)>>);

impl InputLinks {
    /// False if there is no room.
    pub fn note(&self, link: &InputLink) -> bool {
        let (mut links, link) = (self.0.lock(), (link.target.clone(), link.path.clone()));
        links.contains(&link) || links.len() < MOST_LINKS && links.insert(link)
    }

    pub fn over(&self, path: &Name) -> Vec<InputLink> {
        let links = self.0.lock();
        if links.is_empty() {
            return Vec::new();
        }
        let to = |top: &[u8]| {
            let top = Name::from(top);
            links.range((top.clone(), Name::default())..).take_while(move |(it, _)| *it == top)
        };
        let found = path.ancestors().flat_map(to).cloned();
        found.map(|(target, path)| InputLink { path, target }).collect()
    }

    /// The folder around `path` that a link makes an input of a reader of `step`, with the rule that says so.
    pub fn output_around<'p>(
        &self,
        pipeline: &'p Pipeline,
        step: &str,
        path: &Name,
    ) -> Option<(InputLink, &'p FileRule)> {
        let links = self.over(path);
        pipeline.readers_of(step).find_map(|reader| {
            let link = links.iter().find_map(|link| link.to_input(pipeline, reader, path))?;
            let rule = pipeline.linked_input(reader, &link.path)?;
            (rule.writer.as_deref() == Some(step) && link.target != *path).then_some((link, rule))
        })
    }
}
