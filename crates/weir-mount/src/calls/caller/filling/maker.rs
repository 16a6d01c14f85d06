//! Waiting for the task that made a folder.

use weir_core::{
    Attempt, Author, DirView, Entry, Generation, Kind, Query, State, StepState, Topic,
};
use weir_node::awaiting::{Place, await_settled};
use weir_rules::FileRule;

use super::Folder;
use crate::calls::caller::fillers::Fillers;
use crate::calls::caller::inputs::is_writer_for;
use crate::error::{Result, Why};

impl Folder<'_> {
    /// Waits until the writer's task that made the folder has ended, with those that ran beside it, and none
    /// of that step's files grows in it. `Why::MemberFailed` if that task failed, and has left it unfinished.
    pub(super) async fn await_maker(&self, fillers: &Fillers<'_>) -> Result<()> {
        let (node, dir) = (self.node(), self.dir);
        let Some((maker, rule)) = fillers.maker(node, dir).await else { return Ok(()) };
        let is_awaited = |it: Attempt| {
            is_writer_for(fillers.reader, rule, it)
                && !self.passed.lock().iter().any(|(task, _)| *task == it.number)
        };
        let grows = |file: &Generation| {
            file.state == State::Growing
                && matches!(file.author, Some(Author::Task(it)) if is_awaited(it))
        };
        let any_file = |view: &DirView, is_it: &dyn Fn(&Generation) -> bool| {
            let mut files =
                view.entries().filter_map(|(name, it)| Some((name, it.file()?.current.clone())));
            files.find(|(_, file)| is_it(file))
        };
        let step = rule.writer.as_deref().unwrap_or_default();
        let has_ended_well =
            self.await_tasks(Query::Maker(maker), self.until_excused_from(maker.number)).await?
                && self
                    .await_tasks(Query::Peers(maker.number), self.until_excused_from_all(step))
                    .await?;
        node.sync(Topic::Dir(dir)).await;
        while let Some((name, file)) = node.look(dir, |view| any_file(view, &grows)).await {
            self.check_may_wait()?;
            let Some(Author::Task(author)) = file.author else { continue };
            let place = Place { dir, path: self.path.join(&name), name };
            tokio::select! {
                _ = await_settled(node, &place, file.id) => {}
                () = self.until_excused_from(author.number) => {}
            }
        }
        let has_failed = |file: &Generation| file.failed_attempt() == Some(maker);
        let is_whole = node.look(dir, |view| any_file(view, &has_failed)).await.is_none()
            && (has_ended_well || self.is_taken_over(maker, rule).await);
        is_whole.then_some(()).ok_or(Why::MemberFailed.at(self.path))
    }

    /// Whether others have gone on with a folder whose maker failed. The first task to reach a shared
    /// folder makes it, and a mended command line is no retry.
    async fn is_taken_over(&self, maker: Attempt, rule: &FileRule) -> bool {
        let node = self.node();
        if node.pipeline().takes_whole(rule, self.path) {
            return false;
        }
        let has_succeeded =
            |step: &String| node.roster(|all| all.step(step)) == StepState::Succeeded;
        if rule.writer.as_ref().is_some_and(has_succeeded) {
            return true;
        }
        let is_later = |entry: Entry| {
            entry
                .file()
                .and_then(|it| it.current.signature)
                .is_some_and(|it| it.number > maker.number)
        };
        let look = |view: &DirView| {
            let subdirs = view.entries().filter_map(|(_, entry)| match entry.kind {
                Kind::Dir(dir) => Some(dir),
                _ => None,
            });
            (view.entries().any(|(_, entry)| is_later(entry)), Vec::from_iter(subdirs))
        };
        let mut pending = vec![self.dir];
        while let Some(dir) = pending.pop() {
            node.sync(Topic::Dir(dir)).await;
            match node.look(dir, look).await {
                (true, _) => return true,
                (false, subdirs) => pending.extend(subdirs),
            }
        }
        false
    }
}
