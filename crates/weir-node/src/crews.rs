//! Sending a member's second copy to a node on which one of its directory's parts will run.
//!
//! The split then has two nodes to choose from for each member, or one where the writers run no parts. This
//! can change only speed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::{Crew, Name, Outcome, Query, QueueQuery, Request};
use weir_data_io::Favoured;

use crate::Node;

/// How long an answer is used: that a step has these workers, and that it has no parts.
const CREW_LASTS: Duration = Duration::from_secs(1);
const NO_CREW_LASTS: Duration = Duration::from_secs(60);

/// By step.
#[derive(Default)]
pub(crate) struct Crews(Mutex<BTreeMap<Arc<str>, Known>>);

#[derive(Default)]
struct Known {
    crew: Option<Crew>,
    asked_at: Option<Instant>,
    /// The directory that was written last, and its parts' nodes.
    dir: Name,
    nodes: Favoured,
}

impl Node {
    /// `None` unless `step` works on parts.
    pub(crate) async fn crew(&self, step: &Arc<str>) -> Option<Crew> {
        let ask = Request::Query(Query::Queue(QueueQuery::Crew(step.clone())));
        if let Ok(Outcome::Crew(crew)) = self.call(ask).await { Some(crew) } else { None }
    }

    /// The nodes on which the file at `path` may be read as a member of a part. They may be filled in later.
    pub fn nodes_of_parts(&self, path: &Name) -> Option<Favoured> {
        let (pipeline, (dir, name)) = (self.pipeline(), path.split());
        let rule = pipeline.dir_rule(dir).filter(|rule| rule.counts(name))?;
        let mut steps = rule.readers.iter();
        steps.find_map(|step| {
            let step = self.roster(|roster| roster.worked.get(&step[..]).cloned())?;
            self.nodes_of_step(step, dir)
        })
    }

    fn nodes_of_step(&self, step: Arc<str>, dir: &[u8]) -> Option<Favoured> {
        let mut all = self.0.crews.0.lock();
        let known = all.entry(step.clone()).or_default();
        let lasts = if known.crew.is_some() { CREW_LASTS } else { NO_CREW_LASTS };
        if *known.dir != *dir {
            (known.dir, known.nodes) = (dir.into(), Favoured::default());
            known.spread();
        }
        if known.asked_at.is_none_or(|at| at.elapsed() >= lasts) {
            known.asked_at = Some(Instant::now());
            let node = self.clone();
            self.spawn(async move {
                let crew = node.crew(&step).await;
                node.0.crews.0.lock().entry(step).and_modify(|known| {
                    known.crew = crew;
                    known.spread();
                });
            });
        }
        let is_asking = known.asked_at.is_some_and(|at| at.elapsed() < CREW_LASTS);
        (known.crew.is_some() || is_asking).then(|| known.nodes.clone())
    }
}

impl Known {
    fn spread(&self) {
        let nodes = self.crew.iter().flat_map(|crew| {
            crew.spread(&self.dir).into_iter().filter(|node| !crew.laggards.contains(node))
        });
        self.nodes.set(nodes);
    }
}
