//! Each rule of a queue by itself, on a root group with no log around it.

use super::*;
use crate::{
    Claim, Condition, Ending, Host, Incarnation, InputState, Membership, Name, NodeId, Sighting,
    Version,
};
use weir_proto::encoding::{load, store};

/// Step `s` works on what step `in` writes.
pub(super) struct Bench {
    pub root: Root,
    version: u64,
}

/// No two paths share one.
pub(super) fn version_of(path: &[u8], nth: u64) -> Version {
    Version(crate::digest(nth, [path]))
}

pub(super) fn sighting(path: &str, version: u64, condition: Condition) -> Sighting {
    Sighting {
        path: path.into(),
        version: version_of(path.as_bytes(), version),
        condition,
        near: Vec::new(),
        heft: 0,
    }
}

impl Bench {
    pub fn new() -> Self {
        let mut bench = Self { root: Root::default(), version: 1 };
        let found =
            Membership::Found { shards: vec![Vec::new()], rules: "".into(), rules_date: None };
        bench.apply(RootOp::Membership(found)).unwrap();
        bench
    }

    /// Now and then, a voter that has just read a snapshot must come to the very same state.
    pub fn apply(&mut self, op: RootOp) -> Answer {
        self.version += 1;
        let output = || Output { version: self.version, ..Output::default() };
        let snapshot = self.version.is_multiple_of(13).then(|| store(&self.root));
        let answer = self.root.apply(op.clone(), &mut output());
        self.root.check_invariants(self.version);
        if let Some(mut fresh) = snapshot.map(|bytes| load::<Root>(&bytes).unwrap()) {
            assert_eq!(fresh.apply(op, &mut output()), answer);
            assert!(store(&fresh) == store(&self.root), "the indexes have gone wrong");
        }
        answer
    }

    pub fn tell(&mut self, op: QueueOp) -> Answer {
        self.apply(RootOp::Queue("s".into(), op))
    }

    /// On a new incarnation of `node`, which retires its last.
    pub fn worker(&mut self, node: u16, slots: u32) -> WorkerId {
        let (node, nonce, edition) = (NodeId(node), self.version, crate::ROOT_EDITION);
        let after = self.root.roster.members.get(&node).map(|it| it.incarnation);
        let host =
            Host { name: format!("n{}", node.0), levels: crate::Levels::SPOKEN, ..Host::default() };
        let join = Membership::Join { node, nonce, after, host, at_ns: 0, edition };
        let Ok(Outcome::Joined(node)) = self.apply(RootOp::Membership(join)) else { panic!() };
        let worker = WorkerId(TaskId { node, serial: 0 });
        self.join(worker, slots);
        worker
    }

    pub fn join(&mut self, worker: WorkerId, slots: u32) {
        let (each, sources) = ("*/*".into(), vec!["in".into()]);
        self.tell(QueueOp::Join { worker, each, slots, sources }).unwrap();
    }

    pub fn retire(&mut self, incarnation: Incarnation) {
        self.apply(RootOp::Membership(Membership::Retire { incarnation, at_ns: 0 })).unwrap();
    }

    pub fn orders(&self, worker: WorkerId) -> Option<Orders> {
        self.root.orders(&self.root.queues.0["s"], worker)
    }

    pub fn start(
        &mut self,
        worker: WorkerId,
        (number, path): (u64, Name),
    ) -> Option<(TaskId, Attempt)> {
        let mut launch = Launch::new("s", Some(path), Vec::new(), Vec::new(), Name::default());
        launch.claim = Some(Claim { number, each: "*/*".into() });
        let task = TaskId { serial: self.version, ..worker.0 };
        match self.apply(RootOp::StartTask { task, step: "s".into(), launch: Some(launch) }) {
            Ok(Outcome::Started(started)) => Some((task, started.attempt)),
            _ => None,
        }
    }

    pub fn end(&mut self, task: TaskId, succeeded: bool, end: AttemptEnd) -> Answer {
        let ending = Ending { attempt: Some(end.into()), ..Ending::default() };
        self.apply(RootOp::EndTask { task, succeeded, ending })
    }

    pub fn end_input(&mut self, succeeded: bool) {
        self.apply(RootOp::Finish { step: "in".into(), succeeded }).unwrap();
    }

    fn report(&mut self, report: Report) {
        self.tell(QueueOp::Report(self.root.queues.0["s"].round, report)).unwrap();
    }

    pub fn see(&mut self, condition: Condition, paths: &[&str]) {
        self.report(Report::Seen(paths.iter().map(|path| sighting(path, 1, condition)).collect()));
    }

    fn offered(&self, worker: WorkerId) -> Vec<String> {
        self.orders(worker).unwrap().claims.iter().map(|it| it.1.to_string()).collect()
    }

    /// Starts the worker's one claim, which must be of `path`.
    #[track_caller]
    fn run(&mut self, worker: WorkerId, path: &str) -> (TaskId, Attempt) {
        assert_eq!(self.offered(worker), [path]);
        self.start(worker, self.orders(worker).unwrap().claims.remove(0)).unwrap()
    }

    #[track_caller]
    fn run_to_end(&mut self, worker: WorkerId, path: &str, succeeded: bool) {
        let (task, _) = self.run(worker, path);
        self.end(task, succeeded, AttemptEnd::default()).unwrap();
    }

    fn has_slot(&self, task: TaskId) -> bool {
        self.root.has_news(&QueueQuery::Slot("s".into(), task))
    }
}

#[test]
fn the_oldest_scan_comes_first_whatever_its_name() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["9/a", "10/a", "9/b"]);
    ["9/a", "9/b", "10/a"].into_iter().for_each(|path| bench.run_to_end(worker, path, true));
}

#[test]
fn so_it_does_if_the_scout_reports_the_newest_first() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["4/a", "4/b"]);
    for paths in [&["3/b", "3/a", "2/b"][..], &["2/a", "1/a"]] {
        let all = paths.iter().map(|path| sighting(path, 1, Condition::Ready));
        bench.report(Report::Earlier(all.collect()));
    }
    bench.see(Condition::Ready, &["5/a"]);
    for path in ["4/a", "1/a", "2/a", "2/b", "3/a", "3/b", "4/b", "5/a"] {
        bench.run_to_end(worker, path, true);
    }
}

#[test]
fn a_late_match_has_the_age_of_its_scan() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a", "2/a", "3/a"]);
    bench.run_to_end(worker, "1/a", true);
    bench.see(Condition::Ready, &["1/b"]);
    ["2/a", "1/b", "3/a"].into_iter().for_each(|path| bench.run_to_end(worker, path, true));
}

#[test]
fn a_match_goes_to_its_bytes_and_its_retry_waits_for_another_node() {
    let mut bench = Bench::new();
    let [far, near] = [0, 1].map(|node| bench.worker(node, 1));
    let seen = Sighting { near: vec![NodeId(1)], ..sighting("1/a", 1, Condition::Ready) };
    bench.report(Report::Seen(vec![seen, sighting("1/b", 1, Condition::Ready)]));
    let (other, _) = bench.run(far, "1/b");
    bench.run_to_end(near, "1/a", false);
    assert!(bench.offered(near).is_empty());
    bench.end(other, true, AttemptEnd::default()).unwrap();
    bench.run_to_end(far, "1/a", false);
    bench.run_to_end(near, "1/a", false);
    assert_eq!(bench.root.roster.step("s"), StepState::Troubled);
    assert!(bench.offered(near).is_empty() && bench.offered(far).is_empty());
}

fn heavy(path: &str) -> Sighting {
    Sighting { heft: 6, ..sighting(path, 1, Condition::Ready) }
}

fn usual(paths: &[&str]) -> Report {
    Report::Seen(paths.iter().map(|path| Sighting { heft: 1, ..heavy(path) }).collect())
}

/// Otherwise a worker that has many in one scan gets few in the next, and then many again.
#[test]
fn a_scans_streams_are_dealt_evenly_whatever_the_last_scan_still_holds() {
    let mut bench = Bench::new();
    let first = bench.worker(0, 8);
    bench.report(usual(&["1/a", "1/b", "1/c", "1/d"]));
    let second = bench.worker(1, 8);
    bench.report(usual(&["2/a", "2/b", "2/c", "2/d"]));
    assert_eq!([first, second].map(|worker| bench.offered(worker).len()), [6, 2]);
}

#[test]
fn heavy_matches_go_to_the_quickest_machines_one_each_and_the_others_elsewhere() {
    let mut bench = Bench::new();
    let workers = [0, 1, 2, 3].map(|node| bench.worker(node, 8));
    for (worker, pace) in workers.into_iter().zip([25, 90, 60, 100]) {
        bench.tell(QueueOp::Pace(worker, pace)).unwrap();
    }
    bench.report(Report::Seen(vec![heavy("1/x"), heavy("1/y")]));
    bench.report(usual(&["1/a", "1/b", "1/c", "1/d"]));
    let offers = workers.map(|worker| bench.offered(worker).join(" "));
    assert_eq!(offers, ["1/b", "1/y", "1/a 1/c 1/d", "1/x"]);
    // The last scan is about to end, and its heavy matches are no reason to pass a quick machine over.
    bench.report(Report::Seen(vec![heavy("2/x")]));
    assert_eq!(bench.offered(workers[3]), ["1/x", "2/x"]);
}

#[test]
fn a_heavy_match_takes_a_slow_machines_slot_rather_than_wait() {
    let mut bench = Bench::new();
    let [quick, slow] = [0, 1].map(|node| bench.worker(node, 1));
    bench.tell(QueueOp::Pace(slow, 0)).unwrap();
    bench.report(Report::Seen(vec![heavy("1/x"), heavy("1/y")]));
    assert_eq!([quick, slow].map(|worker| bench.offered(worker)), [["1/x"], ["1/y"]]);
}

#[test]
fn an_older_retry_runs_beside_newer_attempts_only_while_those_wait() {
    let mut bench = Bench::new();
    let [lost, left] = [0, 1].map(|node| bench.worker(node, 1));
    bench.see(Condition::Ready, &["1/a", "2/a", "3/a"]);
    bench.run(lost, "1/a");
    let (_, newer) = bench.run(left, "2/a");
    bench.retire(lost.0.node);
    assert!(bench.offered(left).is_empty());
    bench.tell(QueueOp::Stalled(left, vec![newer.number])).unwrap();
    bench.run_to_end(left, "1/a", true);
    assert!(bench.offered(left).is_empty());
}

#[test]
fn a_directory_holds_no_slot_until_it_fires() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Unfired, &["cal/1"]);
    let (first, _) = bench.run(worker, "cal/1");
    bench.see(Condition::Ready, &["cal/2"]);
    let (second, _) = bench.run(worker, "cal/2");
    bench.see(Condition::Ready, &["cal/1"]);
    assert!(bench.has_slot(second) && !bench.has_slot(first));
    bench.tell(QueueOp::Park(second)).unwrap();
    bench.tell(QueueOp::Resume(second)).unwrap();
    assert!(bench.has_slot(first) && !bench.has_slot(second));
}

#[test]
fn a_failed_input_uses_up_no_attempt_and_is_given_up_with_its_writer() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a"]);
    for state in [InputState::Sound; 5].into_iter().chain([InputState::Awaited]) {
        let (task, attempt) = bench.run(worker, "1/a");
        let end = AttemptEnd { failed_input: Some("gains".into()), ..AttemptEnd::default() };
        bench.end(task, false, end).unwrap();
        assert!(bench.offered(worker).is_empty() && bench.root.is_trying(attempt));
        bench.report(Report::Input("gains".into(), state));
    }
    bench.end_input(true);
    bench.see(Condition::Ready, &["1/a"]);
    bench.report(Report::Surveyed);
    assert_eq!(bench.root.roster.step("s"), StepState::Open);
    bench.report(Report::Input("gains".into(), InputState::Hopeless));
    assert_eq!(bench.orders(worker).unwrap().verdict.unwrap().given_up, 1);
    assert_eq!(bench.root.roster.step("s"), StepState::Failed);
}

#[test]
fn a_success_counts_for_the_version_that_it_read() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a"]);
    let (task, _) = bench.run(worker, "1/a");
    bench
        .end(
            task,
            true,
            AttemptEnd { opened: Some(version_of(b"1/a", 2)), ..AttemptEnd::default() },
        )
        .unwrap();
    assert!(bench.offered(worker).is_empty());
    bench.report(Report::Seen(vec![sighting("1/a", 2, Condition::Ready)]));
    assert!(bench.offered(worker).is_empty());
    bench.report(Report::Seen(vec![sighting("1/a", 3, Condition::Ready)]));
    bench.run(worker, "1/a");
}

#[test]
fn a_failure_counts_for_the_version_that_it_read_whenever_the_scout_sees_that() {
    for is_scout_first in [true, false] {
        let mut bench = Bench::new();
        let worker = bench.worker(0, 1);
        let rewritten = || Report::Seen(vec![sighting("1/a", 2, Condition::Ready)]);
        bench.see(Condition::Ready, &["1/a"]);
        let (task, _) = bench.run(worker, "1/a");
        if is_scout_first {
            bench.report(rewritten());
        }
        let end = AttemptEnd { opened: Some(version_of(b"1/a", 2)), ..AttemptEnd::default() };
        bench.end(task, false, end).unwrap();
        bench.report(rewritten());
        (0..2).for_each(|_| bench.run_to_end(worker, "1/a", false));
        assert!(bench.offered(worker).is_empty());
    }
}

#[test]
fn a_step_whose_source_has_failed_does_not_succeed() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.end_input(false);
    bench.report(Report::Surveyed);
    assert_eq!(bench.root.roster.step("s"), StepState::Failed);
    assert_eq!(bench.orders(worker).unwrap().verdict.unwrap().failed_source, Some("in".into()));
}

#[test]
fn a_version_that_the_scout_saw_between_the_claimed_and_the_opened_one_is_not_run() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a"]);
    let (task, _) = bench.run(worker, "1/a");
    bench.report(Report::Seen(vec![sighting("1/a", 2, Condition::Ready)]));
    let end = AttemptEnd { opened: Some(version_of(b"1/a", 3)), ..AttemptEnd::default() };
    bench.end(task, true, end).unwrap();
    assert!(bench.offered(worker).is_empty());
}

#[test]
fn a_version_that_is_renamed_under_its_attempt_runs_again_only_if_that_fails() {
    for succeeds in [true, false] {
        let mut bench = Bench::new();
        let worker = bench.worker(0, 2);
        bench.see(Condition::Ready, &["1/a"]);
        let (task, _) = bench.run(worker, "1/a");
        let moved = Sighting { path: "2/a".into(), ..sighting("1/a", 1, Condition::Ready) };
        bench.report(Report::Seen(vec![sighting("1/a", 1, Condition::Gone), moved.clone()]));
        assert!(bench.offered(worker).is_empty());
        let round = bench.root.queues.0["s"].round;
        bench
            .end(
                task,
                succeeds,
                AttemptEnd { opened: Some(moved.version), ..AttemptEnd::default() },
            )
            .unwrap();
        assert_ne!(bench.root.queues.0["s"].round, round);
        bench.report(Report::Seen(vec![moved]));
        assert_eq!(bench.offered(worker).is_empty(), succeeds);
    }
}

#[test]
fn a_step_that_has_given_up_a_match_is_open_while_a_late_worker_looks_again() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.end_input(true);
    bench.see(Condition::Failed, &["1/a"]);
    bench.report(Report::Surveyed);
    bench.tell(QueueOp::Leave(worker)).unwrap();
    assert_eq!(bench.root.roster.step("s"), StepState::Failed);
    bench.join(worker, 1);
    assert!(!bench.root.roster.step("s").has_ended());
}

#[test]
fn a_worker_of_a_retired_incarnation_cannot_join() {
    let mut bench = Bench::new();
    let [ghost, worker] = [0, 0].map(|node| bench.worker(node, 1));
    let (each, sources) = ("*/*".into(), vec!["in".into()]);
    let join = QueueOp::Join { worker: ghost, each, slots: 1, sources };
    assert_eq!(bench.tell(join), Err(Refusal::Retired));
    bench.see(Condition::Ready, &["1/a"]);
    bench.run(worker, "1/a");
}

#[test]
fn a_lost_attempts_success_frees_its_inputs_only_if_all_its_outputs_commit() {
    for failure in [None, Some("an output has failed".to_owned())] {
        let mut bench = Bench::new();
        let [worker, other] = [0, 1].map(|node| bench.worker(node, 1));
        bench.see(Condition::Ready, &["1/a"]);
        let (task, _) = bench.run(worker, "1/a");
        let reader = bench.root.steps.reader(task, Level::SETTLED).unwrap();
        let [input, generation] =
            [1 << 16, 2 << 16].map(|serial| crate::GenId { home: task.node, serial });
        let (sum, second) = (crate::Sum { bytes: 1, crc: 1 }, other.0.node);
        let sealed = vec![crate::Sealed {
            generation,
            sum,
            second,
            mtime_ns: None,
            third: None,
            made_from: Vec::new(),
        }];
        let attempt = Some(AttemptEnd { sealed, ..AttemptEnd::default() }.into());
        let ending = Ending { read: vec![input], attempt, ..Ending::default() };
        bench.apply(RootOp::EndTask { task, succeeded: true, ending }).unwrap();
        bench.retire(task.node);
        assert!(!bench.root.marks.has(&reader));
        bench.tell(QueueOp::Committed(task, failure.clone())).unwrap();
        assert_eq!(bench.root.marks.has(&reader), failure.is_none());
        assert_eq!(bench.root.failed_tasks(0).is_empty(), failure.is_none());
    }
}

#[test]
fn a_match_is_not_run_again_if_only_some_of_its_outputs_have_committed() {
    for is_any_whole in [false, true] {
        let mut bench = Bench::new();
        let [worker, other] = [0, 1].map(|node| bench.worker(node, 1));
        bench.tell(QueueOp::Leave(other)).unwrap();
        bench.see(Condition::Ready, &["1/a"]);
        let (task, _) = bench.run(worker, "1/a");
        let generation = crate::GenId { home: task.node, serial: 1 << 16 };
        let (sum, second) = (crate::Sum { bytes: 1, crc: 1 }, other.0.node);
        let sealed = vec![crate::Sealed {
            generation,
            sum,
            second,
            mtime_ns: None,
            third: None,
            made_from: Vec::new(),
        }];
        bench.end(task, true, AttemptEnd { sealed, ..AttemptEnd::default() }).unwrap();
        let failure = Some("an output has failed".into());
        bench.tell(QueueOp::committed(task, failure, is_any_whole)).unwrap();
        assert_eq!(bench.offered(worker).is_empty(), is_any_whole);
        assert!(!bench.root.failed_tasks(0).is_empty());
    }
}

#[test]
fn a_match_that_another_attempt_frees_before_it_is_reported_is_given_up() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a", "1/b"]);
    bench.run_to_end(worker, "1/a", true);
    let (task, _) = bench.run(worker, "1/b");
    bench.see(Condition::Freed, &["1/a"]);
    let freed = Some(crate::Freed::Beside(Vec::new(), vec!["1/a".into(), "1/c".into()]));
    bench.end(task, true, AttemptEnd { freed, ..AttemptEnd::default() }).unwrap();
    bench.end_input(true);
    bench.see(Condition::Freed, &["0/old", "1/a", "1/b", "1/c"]);
    bench.report(Report::Surveyed);
    let causes = bench.orders(worker).unwrap().verdict.unwrap().causes;
    assert_eq!(Vec::from_iter(causes.iter().map(|it| it.0.to_string())), ["1/c"]);
}

#[test]
fn a_success_that_its_repeat_may_have_overtaken_is_sent_back() {
    let mut bench = Bench::new();
    let node = bench.worker(0, 1).0.node;
    bench.apply(RootOp::Apply { rules: "steps.in.tasks = 2".into() }).unwrap();
    let [first, repeat] = [1, 2].map(|serial| {
        let (task, launch) = (TaskId { node, serial }, Some(Launch::default()));
        bench.apply(RootOp::StartTask { task, step: "in".into(), launch }).unwrap();
        task
    });
    let mut end = |task, may_be_overtaken| {
        let mut ending = Ending::default();
        ending.caveats.may_be_overtaken = may_be_overtaken;
        bench.apply(RootOp::EndTask { task, succeeded: true, ending })
    };
    assert_eq!(end(first, true), Err(Refusal::Changed));
    end(repeat, true).unwrap();
    assert_eq!(end(first, true), Err(Refusal::Changed));
    // Its node has found it still running, so the two were peers.
    end(first, false).unwrap();
    assert_eq!(bench.root.roster.step("in"), StepState::Succeeded);
}

#[test]
fn a_moved_attempt_uses_up_no_attempt_and_its_node_need_not_answer() {
    let mut bench = Bench::new();
    bench.apply(RootOp::Apply { rules: "steps.s.attempts = 1".into() }).unwrap();
    let slow = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a"]);
    let (old, attempt) = bench.run(slow, "1/a");
    let spare = bench.worker(1, 1);
    let moved = |task| RootOp::Move { task, cause: "was slow".into() };
    bench.apply(moved(old)).unwrap();
    assert_eq!(bench.apply(RootOp::Anchor(attempt.number)), Err(Refusal::Fenced));
    assert!(bench.end(old, true, AttemptEnd::default()).is_err());
    let (new, _) = bench.run(spare, "1/a");
    assert_eq!(bench.apply(moved(new)), Err(Refusal::Changed));
    let apply =
        |task| RootOp::For(task, RootOp::Apply { rules: "steps.s.attempts = 1".into() }.into());
    assert_eq!(bench.apply(apply(old)), Err(Refusal::Fenced));
    bench.apply(apply(new)).unwrap();
    bench.apply(RootOp::Oust { task: old, at_ns: 0 }).unwrap();
    bench.end(new, true, AttemptEnd::default()).unwrap();
    bench.end_input(true);
    bench.report(Report::Surveyed);
    assert_eq!(bench.root.roster.step("s"), StepState::Succeeded);
    bench.end(old, false, AttemptEnd::default()).unwrap();
    assert!(bench.root.roster.fenced.is_empty() && bench.root.failed_tasks(0).is_empty());
}

#[test]
fn an_attempt_that_is_anchored_or_has_succeeded_is_not_moved() {
    let mut bench = Bench::new();
    let worker = bench.worker(0, 1);
    bench.see(Condition::Ready, &["1/a"]);
    let (task, attempt) = bench.run(worker, "1/a");
    let moved = RootOp::Move { task, cause: "was slow".into() };
    bench.apply(RootOp::Anchor(attempt.number)).unwrap();
    assert_eq!(bench.apply(moved.clone()), Err(Refusal::Changed));
    bench.end(task, true, AttemptEnd::default()).unwrap();
    assert_eq!(bench.apply(moved), Err(Refusal::Changed));
}
