//! The directories that have files and have not fired, and what keeps a night from going on.

use std::fmt;
use std::time::Duration;

use serde_json::{Value, json};
use weir_core::{DirInfo, ScanRow, StepReport, StepState};
use weir_rules::{DirCommit, DirRule};

use crate::admin::Overview;
use crate::{paths, text};

pub struct Unfired<'o> {
    pub info: &'o DirInfo,
    rule: &'o DirRule,
    /// From its first file, by the clocks of two hosts.
    pub age: Duration,
}

impl Overview {
    /// Each shard's oldest few, oldest first.
    pub fn unfired(&self) -> Vec<Unfired<'_>> {
        let now_ns = weir_node::wall_ns();
        let rows = self.scans.iter().flat_map(|page| &page.rows);
        let mut scans = Vec::from_iter(rows.filter_map(|row| Unfired::of(row, self, now_ns)));
        scans.sort_by_key(|scan| std::cmp::Reverse(scan.age));
        scans
    }

    /// A sentence for each thing that holds the night up, and that weir will not mend by itself.
    pub fn holdups(&self) -> Vec<String> {
        let mut holdups = Vec::new();
        for (step, report) in self.all_steps() {
            if report.workers == Some(0) && !report.state.has_ended() {
                holdups.push(format!(
                    "step {} has no worker left; start `weir work` again, or end it: weir finish {}",
                    text::safe(step),
                    text::quoted(step.as_bytes())
                ));
            }
        }
        holdups.extend(self.awaited_by_workers());
        let scans = self.unfired();
        let stuck = Vec::from_iter(scans.iter().filter_map(|it| Some((it, self.holdup_of(it)?))));
        if let Some(((scan, cause), later)) = stuck.split_first() {
            let path = text::shell_word(&scan.info.path);
            let later = text::some_of(later.iter().map(|(scan, _)| &scan.info.path));
            let later = if later.is_empty() { later } else { format!(" (also held: {later})") };
            holdups.push(format!("{scan}, and {cause}{later}; see `weir why {path}`"));
        }
        holdups.into_iter().map(|holdup| format!("the night cannot go on: {holdup}")).collect()
    }

    /// A troubled step that runs nothing may never reach its `tasks`: those that a lost node had yet to begin
    /// are not counted. Nothing tells that from a pause, so only `weir finish` ends the workers' wait.
    fn awaited_by_workers(&self) -> Option<String> {
        let (steps, pipeline) = (self.steps.as_ref()?, &self.rules.pipeline);
        let is_idle =
            |it: &StepReport| it.workers > Some(0) && it.running == 0 && !it.state.has_ended();
        let has_stopped = |it: &StepReport| {
            it.workers.is_none() && it.running == 0 && it.state == StepState::Troubled
        };
        steps.iter().filter(|(_, report)| has_stopped(report)).find_map(|(source, _)| {
            let mut idle = steps.iter().filter(|(_, report)| is_idle(report));
            let (step, _) = idle.find(|(step, _)| weir_node::may_feed(pipeline, source, step))?;
            Some(format!(
                "the workers of step {} wait for step {}, which has a failed task and runs none; \
                 if no more will come, end it: weir finish {}",
                text::safe(&**step),
                text::safe(&**source),
                text::quoted(source.as_bytes())
            ))
        })
    }

    pub(super) fn holdup_of(&self, scan: &Unfired) -> Option<String> {
        let Unfired { info, rule, .. } = scan;
        if info.has_quorum() {
            return None;
        }
        let writer = rule.writer.as_deref();
        let steps = self.steps.as_ref()?;
        let report = writer.and_then(|step| steps.get(step)).cloned().unwrap_or_default();
        let least = info.quorum.map(|it| it.at_least).or(scan.wanted());
        let needs_writer = match least {
            Some(least) => info.tally.committed + info.tally.growing < least,
            None => rule.commit == DirCommit::Exit && report.state != StepState::Succeeded,
        };
        if info.is_broken() && !is_mending(&report) {
            return Some("no worker will write the failed ones again".into());
        }
        let writer = writer.filter(|_| needs_writer)?;
        if report.state.has_ended() {
            return Some(format!("step {} has ended", text::safe(writer)));
        }
        let is_cause = |step, report: &StepReport| {
            report.state == StepState::Troubled
                && (step == writer || weir_node::may_feed(&self.rules.pipeline, step, writer))
        };
        let (step, _) = steps.iter().find(|(step, report)| is_cause(&***step, report))?;
        (info.tally.growing == 0).then(|| {
            format!("step {} has a failed task that no worker will run again", text::safe(&**step))
        })
    }
}

/// Whether all that has failed in this step is being run again, by workers or by a scheduler.
fn is_mending(report: &StepReport) -> bool {
    let has_retries = report.running > 0 && report.failed == 0;
    report.state == StepState::Open && (report.workers > Some(0) || has_retries)
}

impl<'o> Unfired<'o> {
    pub(super) fn of(row: &'o ScanRow, overview: &'o Overview, now_ns: i64) -> Option<Self> {
        let info = row.info.as_deref().filter(|info| !info.fired)?;
        // A stored directory may lack the first of these.
        let since_ns = [info.times.filling_since_ns, info.times.ctime_ns];
        let since_ns = since_ns.into_iter().find(|&ns| ns != 0).unwrap_or(now_ns);
        let age = Duration::from_nanos(now_ns.saturating_sub(since_ns).try_into().unwrap_or(0));
        Some(Self { info, rule: overview.rules.pipeline.dir_rule(&info.path)?, age })
    }

    /// Says for how long it has waited, and for what.
    pub(super) fn wait(&self) -> String {
        let committed = text::count(self.info.tally.committed, "file");
        let lacks = self.lacks().into_iter().filter(|&(_, count)| count > 0);
        let lacks = String::from_iter(lacks.map(|(state, count)| format!(", {count} {state}")));
        let awaited = match (&self.rule.commit, self.wanted()) {
            (DirCommit::Exit, None) => ", for its writer step's success",
            (DirCommit::After(_), None) => ", for what its `after` names",
            _ => "",
        };
        format!("has waited {} with {committed} committed{lacks}{awaited}", text::span(self.age))
    }

    /// The states in which a file holds its directory back.
    pub const LACKS: [&'static str; 3] = ["missing", "growing", "failed"];

    /// How many files it waits for, if it goes by a count.
    pub fn wanted(&self) -> Option<u64> {
        self.info.expected_files.or(match self.rule.commit {
            DirCommit::Files { count, .. } => Some(count),
            DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => None,
        })
    }

    /// How many of those have not been created.
    pub fn missing(&self) -> Option<u64> {
        let tally = self.info.tally;
        Some(self.wanted()?.saturating_sub(tally.committed + tally.growing + tally.failed))
    }

    pub fn lacks(&self) -> [(&'static str, u64); 3] {
        let tally = self.info.tally;
        let counts = [self.missing().unwrap_or(0), tally.growing, tally.failed];
        std::array::from_fn(|nth| (Self::LACKS[nth], counts[nth]))
    }

    pub fn to_json(&self) -> Value {
        let tally = self.info.tally;
        json!({
            "path": String::from_utf8_lossy(&self.info.path), "seconds": self.age.as_secs_f64(),
            "wanted": self.wanted(), "missing": self.missing(), "committed": tally.committed,
            "growing": tally.growing, "failed": tally.failed,
        })
    }
}

impl fmt::Display for Unfired<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", paths::show(&self.info.path), self.wait())
    }
}
