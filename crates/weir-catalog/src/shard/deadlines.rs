//! When a shard's leader proposes that a directory fire short.
//!
//! A deadline is measured on the leader's own monotonic clock, and a new leader begins it afresh. So it
//! may end late, and never early. The log checks the count again, and alone decides who the members are.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Dir, Shard};
use crate::{DirId, Name, Roster, StepState, Upkeep};
use weir_proto::outbox::Outbox;

/// How soon a proposal that has had no effect is made again.
const AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Deadlines {
    running: BTreeMap<DirId, Running>,
    /// For each writer step, the latest version of the roster in which it was seen not to have ended.
    open_at: BTreeMap<String, u64>,
    roster_seen: u64,
}

struct Running {
    path: Name,
    since: Duration,
    next_proposal: Duration,
}

impl Deadlines {
    /// To be called after every change, so that it sees a count that falls back.
    pub fn look(
        &mut self,
        shard: &Shard,
        (roster, version): (&Roster, u64),
        out: &mut Outbox,
    ) -> Vec<Upkeep> {
        if std::mem::replace(&mut self.roster_seen, version) != version {
            let rules = roster.rules.pipeline.directories.iter().filter(|it| it.short.is_some());
            let writers = rules.filter_map(|rule| rule.writer.clone());
            let open = writers.filter(|step| !has_ended(roster, step));
            self.open_at.extend(open.map(|step| (step, version)));
        }
        let (mut earlier, mut work) = (std::mem::take(&mut self.running), Vec::new());
        for (&id, dir) in shard.index.quorate.iter().filter_map(|id| shard.dirs.get_key_value(id)) {
            let path = &dir.info.path;
            let Some(rule) = shard.rules.pipeline.dir_rule(path) else { continue };
            let Some(short) = rule.short else { continue };
            let begin = || Running { path: path.clone(), since: out.now, next_proposal: out.now };
            let mut running =
                earlier.remove(&id).filter(|it| it.path == *path).unwrap_or_else(begin);
            if out.is_due(running.next_proposal)
                && (out.is_due(running.since + short.deadline)
                    || rule.writer.as_ref().is_some_and(|it| self.has_ended_for(dir, it, roster)))
            {
                running.next_proposal = out.now + AGAIN_AFTER;
                let (path, rules_version) = (path.clone(), shard.rules.version);
                work.push(Upkeep::FireShort { dir: id, path, rules_version });
            }
            self.running.insert(id, running);
        }
        work
    }

    /// Whether `step` is known to have ended since `dir` was made, in a night in which it wrote there.
    fn has_ended_for(&self, dir: &Dir, step: &str, roster: &Roster) -> bool {
        let was_open = || {
            let succeeded_at = roster.succeeded_at.get(step);
            self.open_at.get(step).is_some_and(|&at| dir.info.made_at <= at)
                || roster.step(step) == StepState::Succeeded
                    && succeeded_at.is_some_and(|&at| dir.info.made_at < at)
        };
        let is_tonights = || {
            let files = dir.entries.whole().values();
            let signed = files.filter_map(|it| Some(it.file()?.current.signature?.number));
            signed.chain([dir.info.made_at]).any(|at| at >= roster.night_began(step))
        };
        // The files that its last tasks have left growing are on time.
        has_ended(roster, step)
            && !roster.provisional.contains_key(step)
            && was_open()
            && is_tonights()
    }
}

fn has_ended(roster: &Roster, step: &str) -> bool {
    matches!(roster.step(step), StepState::Succeeded | StepState::Failed)
}
