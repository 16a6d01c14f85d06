//! Whether all that is to be saved of a path is committed. A directory's rule may fire before that.

use anyhow::{Result, bail};
use weir_core::{Attempt, Author, Kind, Name, State};
use weir_node::Walked;
use weir_rules::FileCommit;

use crate::server::Server;

impl Server {
    /// False while a part grows, and then an error if one has failed. What a directory has fired short without
    /// is no part of it.
    pub(super) async fn are_parts_committed(
        &self,
        top: &Name,
        caller: Option<Attempt>,
    ) -> Result<bool> {
        let Ok((dir, entry)) = self.node.resolve(top, true).await else { return Ok(true) };
        let pipeline = self.node.pipeline();
        let (mut is_growing, mut failed, mut own) = (false, None, None);
        let mut visit = |Walked { path, entry, .. }| {
            let is_saved = pipeline.save_to(&path).or(pipeline.store_saved_to(&path)).is_some();
            let part = entry.member().filter(|_| is_saved);
            let Some(part) = part.filter(|part| !part.rare.is_left_out || path == *top) else {
                return;
            };
            match &part.state {
                State::Growing => {
                    let is_callers = caller.is_some_and(|it| part.author == Some(Author::Task(it)));
                    let needs_exit =
                        pipeline.file_rule(&path).is_none_or(|it| it.commit == FileCommit::Exit);
                    is_growing = true;
                    own = own.take().or((is_callers && needs_exit).then_some(path));
                }
                State::Failed(failure) => failed = Some((path, failure.clone())),
                State::Committed(_) | State::Freed(_) => {}
            }
        };
        match entry.kind {
            Kind::Dir(dir) => {
                self.node.walk(dir, |it| visit(Walked { path: top.join(&it.path), ..it })).await
            }
            _ => visit(Walked { dir, path: top.clone(), entry }),
        }
        match (own, failed) {
            (Some(own), _) => bail!("{own} commits only when this very task has ended"),
            (None, Some((path, failure))) if !is_growing => {
                bail!("{path} has failed: {}", failure.cause)
            }
            _ => Ok(!is_growing),
        }
    }
}
