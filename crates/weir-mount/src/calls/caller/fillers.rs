//! Who fills a folder that has no directory rule with a task's inputs.

use std::collections::BTreeSet;

use weir_core::{Attempt, DirId, DirView, Kind, Name, Outcome, Query, Refusal, Request, Topic};
use weir_node::Node;
use weir_node::awaiting::{Walk, running, walk, writer_of};
use weir_rules::{FileRule, Filler, Filling, Pipeline};

use crate::calls::caller::inputs::is_writer_for;
use crate::tasks::task::TaskState;

/// Whom a task's listing of a folder waits for.
pub(crate) struct Fillers<'a> {
    pub(super) steps: Vec<Filler<'a>>,
    /// The rule under which it waits for the folder's maker.
    pub(super) rule: Option<&'a FileRule>,
    /// The one under which it waits for whoever has written there.
    pub(super) anybodys: Option<&'a FileRule>,
    /// The inputs that the rules spell out, each with its writer step.
    pub(super) named: Vec<(&'a [u8], &'a str, &'a FileRule)>,
    pub(super) reader: Option<Attempt>,
}

impl<'a> Fillers<'a> {
    pub fn of(task: &TaskState, pipeline: &'a Pipeline, path: &Name) -> Self {
        let of = |step| (pipeline.fillers(step, path), pipeline.awaited_folder(step, path));
        let (steps, rule) = task.step.as_deref().map(of).unwrap_or_default();
        let anybodys = task.step.as_deref().and_then(|step| pipeline.anybodys_rule(step, path));
        let named = task.step.as_deref().map(|step| pipeline.named_inputs(step, path));
        Self {
            steps,
            rule,
            anybodys,
            named: named.unwrap_or_default(),
            reader: task.identity.attempt,
        }
    }

    /// Leaves out those that are known only by what is in the folder.
    pub fn of_steps(self) -> Self {
        Self { rule: None, anybodys: None, named: Vec::new(), ..self }
    }

    pub fn are_none(&self) -> bool {
        self.steps.is_empty()
            && self.rule.is_none()
            && self.anybodys.is_none()
            && self.named.is_empty()
    }

    /// The steps that it may wait for, each with whether that is for all of its running tasks.
    pub fn writers(&self) -> impl Iterator<Item = (&str, bool)> {
        let steps = self.steps.iter().map(|it| (it.step, it.filling != Filling::OneTask));
        let rules =
            self.rule.into_iter().chain(self.anybodys).chain(self.named.iter().map(|it| it.2));
        steps.chain(rules.map(|rule| (rule.writer.as_deref().unwrap_or_default(), false)))
    }

    /// The running tasks that have written in `dir` under a rule with no writer, or its maker if none has. Its
    /// readers would wait for each other, and are left out.
    pub(super) async fn anybody(&self, node: &Node, dir: DirId) -> Vec<u64> {
        let Some(rule) = self.anybodys else { return Vec::new() };
        let pipeline = node.pipeline();
        let writers = |view: &DirView| {
            let is_input =
                |name: &Name| pipeline.file_rule(&view.info().path.join(name)) == Some(rule);
            let inputs = view.entries().filter(|(name, _)| is_input(name));
            let mut inputs = inputs.peekable();
            let maker = view.info().last_maker().filter(|_| inputs.peek().is_none());
            let writers = inputs.filter_map(|(_, entry)| writer_of(&entry));
            BTreeSet::from_iter(writers.chain(maker.map(|maker| maker.number)))
        };
        node.sync(Topic::Dir(dir)).await;
        let (writers, mut all) = (node.look(dir, writers).await, Vec::new());
        let Ok(Outcome::Steps(steps)) = node.call(Request::Query(Query::Steps)).await else {
            return all;
        };
        for (other, _) in
            steps.iter().filter(|(other, it)| !rule.is_reader(other) && it.running > 0)
        {
            all.extend(running(node, other).await.unwrap_or_default());
        }
        all.retain(|task| writers.contains(task));
        all
    }

    pub(super) async fn maker(&self, node: &Node, dir: DirId) -> Option<(Attempt, &'a FileRule)> {
        let maker = node.look(dir, |view| view.info().last_maker()).await;
        maker.zip(self.rule).filter(|&(maker, rule)| is_writer_for(self.reader, rule, maker))
    }

    /// Those whose running tasks are waited for, since nothing tells which of them matter.
    pub(super) fn uncounted(&self, has_maker: bool) -> impl Iterator<Item = &Filler<'a>> {
        self.steps.iter().filter(move |it| match it.filling {
            Filling::Counted => false,
            Filling::Uncounted => true,
            Filling::OneTask => !has_maker,
        })
    }
}

/// The number of a task for whose end `task`'s listing of `path` is waiting.
pub(crate) async fn awaited_task(node: &Node, task: &TaskState, path: &Name) -> Option<u64> {
    let pipeline = node.pipeline();
    let rule = pipeline.dir_rule(path);
    if rule.is_some_and(|rule| task.step.as_ref().is_some_and(|step| rule.is_reader(step))) {
        return None;
    }
    let dir = match path.is_empty() {
        true => DirId::ROOT,
        false => match walk(node, path, false).await.ok()? {
            Walk::Found(_, entry) if let Kind::Dir(dir) = entry.kind => dir,
            _ => return None,
        },
    };
    let fillers = Fillers::of(task, &pipeline, path);
    let maker = fillers.maker(node, dir).await;
    for filler in Vec::from_iter(fillers.uncounted(maker.is_some())) {
        if let Some(&oldest) = running(node, filler.step).await.ok()?.first() {
            return Some(oldest);
        }
    }
    if let Some(&writer) = fillers.anybody(node, dir).await.first() {
        return Some(writer);
    }
    for &(path, step, _) in &fillers.named {
        if let Ok(Walk::Missing(_)) = walk(node, &path.into(), false).await
            && let [only] = running(node, step).await.ok()?[..]
        {
            return Some(only);
        }
    }
    let (maker, rule) = maker?;
    match node.call(Request::Query(Query::Peers(maker.number))).await {
        Err(Refusal::Busy { .. }) => {
            running(node, rule.writer.as_ref()?).await.ok()?.first().copied()
        }
        _ => Some(maker.number),
    }
}
