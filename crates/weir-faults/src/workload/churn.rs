//! A few names that are written again, renamed over each other and deleted while they are open.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;

use super::night::Scan;
use super::{Ending, Job, Task, Writing};
use crate::rules::Step;

const STEPS: usize = 7;
/// Long enough for most holders to have opened their file. The rest race with the change.
const OPENING: Duration = Duration::from_millis(40);

/// The names that go with a scan. They are in two folders, which no directory rule covers.
pub(super) fn names(scan_folder: &str) -> Vec<String> {
    let stem = scan_folder.replace("/scan-", "/churn-");
    ["a/0.close", "a/1.plain", "a/2.close", "b/3.close"].map(|name| format!("{stem}{name}")).into()
}

/// Each step is a task on any node, and so is the look at every name that follows it.
pub(super) struct Churn<'a> {
    scan: Scan<'a>,
    rng: Rng,
    names: Vec<String>,
    present: BTreeSet<String>,
    holders: Vec<Task>,
}

impl Churn<'_> {
    pub(super) fn run(scan: Scan, names: Vec<String>, rng: Rng) {
        let mut churn = Churn { scan, rng, names, present: BTreeSet::new(), holders: Vec::new() };
        // After a step that failed, only the checker knows what the names may hold.
        (0..STEPS).all(|_| {
            let done = churn.step();
            churn.watch(Job::Look { paths: churn.names.clone() }).map(Task::succeeded);
            // The step changed no other names.
            let changed = churn.names[..2].iter().filter(|name| churn.present.contains(*name));
            churn.watch(Job::Locate { paths: changed.cloned().collect() }).map(Task::succeeded);
            done
        });
        Task::successes(churn.holders);
    }

    fn step(&mut self) -> bool {
        // The look goes in this order too, from a rename's old name to its new one.
        self.rng.shuffle(&mut self.names);
        let (path, other) = (self.names[0].clone(), self.names[1].clone());
        let is_near = Path::new(&path).parent() == Path::new(&other).parent();
        let to = Some(other).filter(|_| self.rng.u32(..6) < if is_near { 5 } else { 2 });
        let is_present = self.present.contains(&path);
        for name in self.present.clone() {
            self.hold(name);
        }
        sleep(OPENING);

        if self.rng.u32(..3) < if is_present { 1 } else { 2 } {
            self.present.insert(path.clone());
            return self.scan.write(vec![path], self.rng.fork());
        }
        let Some(mut node) = self.any_node() else { return false };
        let writer = (!is_present).then(|| self.start_writing(node, &path));
        // Only its writer's node may rename a growing file. Now and then another tries.
        if writer.is_none() || to.is_none() || self.rng.u32(..8) == 0 {
            node = self.any_node().unwrap_or(node);
        }
        self.present.remove(&path);
        self.present.extend(to.clone());
        let moved =
            self.scan.launcher.start(node, Step::Ingest, Job::Move { path, to }).succeeded();
        writer.is_none_or(|writer| Task::successes(vec![writer]) == 1) && moved
    }

    /// Leaves a file half written, and perhaps a reader that waits for it.
    fn start_writing(&mut self, node: usize, path: &str) -> Task {
        let drawn = self.scan.draw_writing(&[path.to_owned()], &mut self.rng);
        let hold_after_turns = Some(drawn.files[0].1 / drawn.call_bytes / 2);
        let writing = Writing { hold_after_turns, pause_us: 0, ending: Ending::Clean, ..drawn };
        let writer = self.scan.launcher.start(node, Step::Ingest, Job::Write(writing));
        sleep(OPENING);
        self.hold(path.to_owned());
        sleep(OPENING);
        writer
    }

    fn hold(&mut self, path: String) {
        if self.rng.bool() {
            let holder = self.watch(Job::Hold { path });
            self.holders.extend(holder);
        }
    }

    fn watch(&mut self, job: Job) -> Option<Task> {
        Some(self.scan.launcher.start(self.any_node()?, Step::Watch, job))
    }

    fn any_node(&mut self) -> Option<usize> {
        self.rng.choice(self.scan.launcher.usable_nodes())
    }
}
