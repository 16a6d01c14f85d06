//! What only a `weir run` has: its clock, the order to end it, and the parts that its launch asks for.

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use weir_core::{GenId, Launch, Name, Started, TaskId, Version};
use weir_fs::{Earlier, Spared};
use weir_node::awaiting::Place;
use weir_node::{Gatherer, Node};
use weir_rules::{FileRule, Keep};
use weir_tasks::Ending;

use crate::tasks::kin::Kin;
use crate::tasks::side_inputs::SideInputs;
use crate::tasks::timing::{ScanNews, Timing};
use crate::tasks::withheld::Withheld;
use crate::tasks::work::Work;

/// Which of two ends a task has met first. The other then has no effect.
#[derive(PartialEq)]
pub(crate) enum First {
    /// Its command has exited 0, and its files may commit.
    Exit,
    /// It is to be ended. The cause completes "it …".
    Stop(Arc<str>),
}

pub(crate) struct Run {
    pub task: TaskId,
    pub step: Arc<str>,
    /// See [`Launch::reader`].
    pub reader: Arc<str>,
    /// The shards where it has set aside what an earlier run had read.
    pub unread_in: OnceLock<Vec<weir_core::ShardId>>,
    /// As in [`Launch`], like the next.
    pub id: Option<Name>,
    pub command: Vec<Name>,
    /// Set under `--task`.
    pub earlier: Option<Box<Earlier>>,
    /// Set if it is an attempt of `weir work`.
    pub work: Option<Box<Work>>,
    /// Set at the end of any other task that has ranks. From then on its outputs wait for its success too.
    pub late_work: OnceLock<Box<Work>>,
    /// Set before its command starts, if its id names a part.
    pub share: OnceLock<weir_node::scout::Share>,
    /// Set if it is no attempt, and its id is the path of something that workers may take for a match.
    pub version_at_id: OnceLock<Version>,
    /// Noted only in those two cases.
    pub side_inputs: SideInputs,
    pub withheld: Withheld,
    /// The files that its success is to commit last, and how the others have ended, once they have.
    pub last_commits: OnceLock<(HashSet<GenId>, watch::Receiver<Option<Ending>>)>,
    /// Whether its success has been logged, even if that is provisional.
    pub has_succeeded: AtomicBool,
    /// Set for an attempt, and for a task that has run before and whose inputs may have been freed.
    pub spared: Option<Spared>,
    pub gatherer: Gatherer,
    pub timing: Arc<Timing>,
    pub kin: Kin,
    pub since: Instant,
    /// Whether its programs run. Before and after that, it waits for weir.
    pub has_programs: AtomicBool,
    /// The time that counts towards its step's `time_limit`.
    pub counted: Mutex<Duration>,
    /// Files commit before their task's success is logged, so the log cannot make this decision.
    pub first: OnceLock<First>,
    /// The cause of its stop, once the task can change nothing more.
    pub stopped: SetOnce<Arc<str>>,
    /// The end of its standard error.
    pub last_words: OnceLock<Name>,
}

impl Run {
    pub fn part(&self) -> Option<weir_core::Part> {
        weir_core::Part::parse(self.id.as_ref()?)
    }

    pub fn note_opened(&self, node: &Node, place: impl FnOnce() -> Place, generation: GenId) {
        let has_match = self.work.is_some() || self.version_at_id.get().is_some();
        if !has_match && self.spared.is_none() {
            return;
        }
        let (pipeline, place) = (node.pipeline(), place());
        let spared = self.spared.as_ref().filter(|_| pipeline.goes_with(&self.step, &place.path));
        spared.inspect(|it| it.note_own_input());
        if has_match
            && let Some(rule) =
                pipeline.file_rule(&place.path).filter(|it| it.keep != Keep::UntilDeleted)
            && rule.writer.as_deref() != Some(&self.step)
            && self.id.as_ref() != Some(&place.path)
            && !self.share.get().is_some_and(|it| it.has(&place.path))
        {
            self.side_inputs.note(rule.path.as_str(), place.path.clone(), generation);
            let work = self.work.as_ref().filter(|it| it.matches(&place.path));
            work.inspect(|it| _ = it.other_matches.lock().insert(place.path.clone()));
        }
        self.work.as_ref().inspect(|work| work.note_opened(place, generation));
    }

    pub fn new(
        node: &Node,
        news: &Arc<ScanNews>,
        task: TaskId,
        step: Arc<str>,
        launch: &Launch,
        started: &Started,
    ) -> Self {
        let gatherer = node.gatherer(step.clone());
        let each = launch.claim.clone().map(|claim| claim.each).or(started.each.clone());
        let work = each.zip(launch.id.clone()).map(|(each, path)| {
            Box::new(Work::new(task, step.clone(), path, each, launch.claim.is_none()))
        });
        let may_free = |rule: &FileRule| {
            rule.keep != Keep::UntilDeleted && (rule.readers.is_empty() || rule.is_reader(&step))
        };
        let spares = work.is_some()
            || started.has_run_before() && node.pipeline().files.iter().any(may_free);
        let (has_programs, counted, first, stopped) = Default::default();
        Self {
            task,
            reader: launch.reader(&step, node.roster(|roster| roster.level)),
            timing: Timing::new((node, news), step.clone(), started),
            step,
            unread_in: OnceLock::new(),
            id: launch.id.clone(),
            command: launch.command.clone(),
            earlier: launch.id.is_some().then(|| Earlier::of(started).into()),
            work,
            late_work: OnceLock::new(),
            share: OnceLock::new(),
            version_at_id: OnceLock::new(),
            side_inputs: SideInputs::default(),
            last_commits: OnceLock::new(),
            withheld: Withheld::default(),
            has_succeeded: false.into(),
            spared: spares.then(|| Spared::of(started, launch, node.net().settings().memory_bytes)),
            gatherer,
            kin: Kin::new(None, started.clone()),
            since: Instant::now(),
            has_programs,
            counted,
            first,
            stopped,
            last_words: OnceLock::new(),
        }
    }
}
