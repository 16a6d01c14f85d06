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
    /// The link at `path`, if it may lead to an input of `reader`.
    pub async fn at(call: &impl Caller, reader: &str, path: &Name) -> Option<Self> {
        let pipeline = call.node().pipeline();
        pipeline.linked_input(reader, path)?;
        let inside = past_links(call.node(), &path.join(b"_")).await?;
        let target = Name::from(inside.split().0);
        if path.is_within(&target) || pipeline.speaks_of(reader, &target) {
            return None;
        }
        info_at(call, &target).await.map(|_| Self { path: path.clone(), target })
    }

    /// Whether the caller is to take what it leads to as though that had been moved here. A link to what the
    /// writer step has not made only stages that.
    pub async fn is_input(&self, call: &impl Caller) -> bool {
        let pipeline = call.node().pipeline();
        let rule = call.step().and_then(|step| pipeline.linked_input(step, &self.path));
        let Some(rule) = rule else { return false };
        let maker = info_at(call, &self.target).await.and_then(|dir| dir.maker);
        maker.is_some_and(|maker| is_writer(call, rule, maker))
    }

    /// The link that may lead to the caller's input at or around `path`.
    pub fn over(call: &impl Caller, path: &Name) -> Option<Self> {
        let to_input = |link: &Self| link.to_input(&call.node().pipeline(), call.step()?, path);
        call.links_over(path).iter().find_map(to_input)
    }

    /// This link, if it stands for an input of `reader` at or around `path`.
    pub fn to_input(&self, pipeline: &Pipeline, reader: &str, path: &Name) -> Option<Self> {
        let ruled = self.ruled(path);
        let is_awaited = *path == self.target
            || pipeline.is_input(reader, &ruled)
            || pipeline.input_around(reader, &ruled).is_some();
        (is_awaited && !pipeline.speaks_of(reader, path)).then(|| self.clone())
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
            Self::Linked(link) => link.is_input(call).await,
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
