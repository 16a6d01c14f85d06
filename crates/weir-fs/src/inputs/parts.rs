//! The inputs that are whole folders, such as zarr stores. A name in one may be awaited with no rule of its own.

use weir_core::{DirInfo, Entry, Kind, Name};
use weir_rules::{Inflow, Pipeline};

use crate::awaiting::{Walk, past_links, walk};
use crate::inputs::unfinished::{is_input_folder, is_writer};
use crate::{Caller, Host};

/// A link that has the name of an input, and the folder with no rule that it leads to.
#[derive(Clone)]
pub struct InputLink {
    pub path: Name,
    pub target: Name,
}

/// What a path is a part of.
pub enum Whole {
    /// A folder that a file rule matches.
    Store(Name),
    /// One that the caller's task has come to by a link.
    Linked(InputLink),
}

impl InputLink {
    /// The link at `path`, if the caller is to take what it leads to as though that had been moved there.
    pub async fn at(call: &impl Caller, path: &Name) -> Option<Self> {
        let (step, pipeline) = (call.step()?, call.node().pipeline());
        let rule = pipeline.linked_input(step, path)?;
        let inside = past_links(call.node(), &path.join(b"_")).await?;
        let target = Name::from(inside.split().0);
        if path.is_within(&target) || pipeline.speaks_of(step, &target) {
            return None;
        }
        // A link to what others have made only stages that.
        let is_input = is_writer(call, rule, info_at(call, &target).await?.maker?);
        is_input.then(|| Self { path: path.clone(), target })
    }

    /// The link that leads to the caller's input at or around `path`.
    pub fn over(call: &impl Caller, path: &Name) -> Option<Self> {
        let (link, step, pipeline) = (call.link_over(path)?, call.step()?, call.node().pipeline());
        let ruled = link.ruled(path);
        let is_awaited = *path == link.target
            || pipeline.is_input(step, &ruled)
            || pipeline.input_around(step, &ruled).is_some();
        (is_awaited && !pipeline.speaks_of(step, path)).then_some(link)
    }

    /// `path` by way of the link.
    fn ruled(&self, path: &[u8]) -> Name {
        [&self.path[..], &path[self.target.len()..]].concat()[..].into()
    }

    fn real(&self, ruled: &[u8]) -> Vec<u8> {
        [&self.target[..], &ruled[self.path.len()..]].concat()
    }
}

impl Whole {
    /// What the rules alone allow.
    pub fn by_rules(call: &impl Caller, path: &Name) -> Option<Self> {
        let (step, pipeline) = (call.step()?, call.node().pipeline());
        if let Some((top, _)) = pipeline.input_around(step, path) {
            return Some(Self::Store(top.into()));
        }
        let linked = InputLink::over(call, path).filter(|link| link.target != *path);
        linked.map(Self::Linked)
    }

    pub async fn of(call: &impl Caller, path: &Name) -> Option<Self> {
        let whole = Self::by_rules(call, path)?;
        let is_input = match &whole {
            Self::Store(top) => is_input_folder(call, top, &info_at(call, top).await?),
            Self::Linked(_) => true,
        };
        is_input.then_some(whole)
    }

    /// What may yet bring its missing part at `path`.
    pub fn inflows(&self, pipeline: &Pipeline, step: &str, path: &Name) -> Vec<Inflow> {
        let Self::Linked(link) = self else { return pipeline.inflows_to_part(step, path) };
        let all = pipeline.inflows_by_link(step, &link.path);
        all.into_iter().map(|it| Inflow { only_name: Some(path.to_vec()), ..it }).collect()
    }

    /// See [`Pipeline::main_files`].
    pub fn main_files(&self, pipeline: &Pipeline, path: &Name) -> Vec<Vec<u8>> {
        let Self::Linked(link) = self else { return pipeline.main_files(path) };
        pipeline.main_files(&link.ruled(path)).iter().map(|main| link.real(main)).collect()
    }
}

/// Whether `path` is no input of the caller by itself, and is in a folder that is one.
pub async fn is_part_of_input(call: &impl Caller, path: &Name) -> bool {
    Whole::of(call, path).await.is_some()
}

async fn info_at(call: &impl Caller, path: &Name) -> Option<DirInfo> {
    let Ok(Walk::Found(_, Entry { kind: Kind::Dir(dir), .. })) =
        walk(call.node(), path, false).await
    else {
        return None;
    };
    Some(call.node().look(dir, |view| view.info().clone()).await)
}
