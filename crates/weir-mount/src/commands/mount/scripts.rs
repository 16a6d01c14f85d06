//! The processes that start the tasks of steps with `tasks`. One that runs a writer, then a reader and
//! only then the next writer would wait for ever behind that reader's listing, which gets an error instead.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use weir_core::{Launch, StepState};
use weir_node::Node;
use weir_process::idleness::{self, Survey};
use weir_tasks::{CALM_FOR, Script};

/// By step.
#[derive(Clone, Default)]
pub(super) struct Scripts(Arc<Mutex<HashMap<String, Known>>>);

#[derive(Clone)]
struct Known {
    /// That of the step's latest task on this node.
    number: u64,
    /// Those above its `weir run`. The nearest that is left counts.
    ancestors: Vec<(u32, u64)>,
    survey: Survey,
    since: Instant,
}

impl Scripts {
    pub fn started(&self, step: &str, number: u64, launch: &Launch, ancestors: Vec<(u32, u64)>) {
        // The other ranks of a job, or of an array, come from elsewhere. A batch script has rank 0.
        let is_alone = launch.rank.iter().all(|it| it.0 == "SLURM_PROCID" && *it.1 == *b"0");
        let ancestors = if is_alone { ancestors } else { Vec::new() };
        let known = Known { number, ancestors, survey: Survey::default(), since: Instant::now() };
        self.0.lock().insert(step.into(), known);
    }

    /// Whether any only waits for other tasks.
    pub async fn survey(&self, node: &Node) -> bool {
        let is_due = |step: &str, known: &Known| {
            node.roster(|all| {
                known.number > all.night_began(step) && all.step(step) != StepState::Succeeded
            })
        };
        let all = {
            let mut all = self.0.lock();
            all.retain(|step, known| node.pipeline().has_tasks(step) && is_due(step, known));
            all.clone()
        };
        for (step, Known { number, ancestors, .. }) in all {
            let look = move || {
                let left =
                    ancestors.into_iter().find(|&(pid, start)| idleness::start_of(pid) == start);
                left.map(|(pid, _)| idleness::survey_script(pid))
            };
            let survey = tokio::task::spawn_blocking(look).await.ok().flatten().unwrap_or_default();
            if let Some(known) = self.0.lock().get_mut(&step)
                && known.number == number
                && known.survey != survey
            {
                (known.survey, known.since) = (survey, Instant::now());
            }
        }
        self.all().iter().any(|script| !script.awaits.is_empty())
    }

    pub fn all(&self) -> Vec<Script> {
        let describe = |(step, Known { survey, since, .. }): (&String, &Known)| {
            let only_waits =
                survey.is_asleep && survey.launched_afar.is_empty() && since.elapsed() >= CALM_FOR;
            let awaits = if only_waits { survey.launched.clone() } else { Vec::new() };
            Script { step: step.clone(), awaits }
        };
        self.0.lock().iter().map(describe).collect()
    }
}
