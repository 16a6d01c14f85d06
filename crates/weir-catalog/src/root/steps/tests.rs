use StepState::{Failed, Open, Succeeded, Troubled};

use super::*;
use crate::{Incarnation, Name, NodeId};

/// One step, `s`.
struct Night {
    steps: Steps,
    pipeline: Pipeline,
    version: u64,
}

fn plain(command: &str) -> Launch {
    Launch::new("s", None, Vec::new(), vec![command.into()], Name::default())
}

fn named(id: &str) -> Launch {
    Launch::new("s", Some(id.into()), Vec::new(), vec!["work".into()], Name::default())
}

fn ranked(rank: &str) -> Launch {
    let rank = vec![("PMI_RANK".into(), rank.into())];
    Launch::new("s", None, rank, vec!["work".into()], Name::default())
}

impl Night {
    fn of(tasks: u64) -> Self {
        let pipeline = Pipeline::parse("p.toml", &format!("steps.s.tasks = {tasks}")).unwrap();
        Self {
            steps: Steps { edition: crate::ROOT_EDITION, ..Steps::default() },
            pipeline,
            version: 1,
        }
    }

    fn start(&mut self, launch: Launch) -> TaskId {
        self.version += 1;
        let task = TaskId { node: Incarnation::new(NodeId(0), 1), serial: self.version };
        self.steps.start(task, "s".into(), Some(launch), self.version);
        task
    }

    fn end(&mut self, task: TaskId, succeeded: bool) -> StepState {
        self.version += 1;
        self.steps.end(task, succeeded, Ending::default(), &self.pipeline, self.version).unwrap();
        self.state()
    }

    fn run(&mut self, launch: Launch, succeeded: bool) -> StepState {
        let task = self.start(launch);
        self.end(task, succeeded)
    }

    fn reset(&mut self) {
        self.version += 1;
        self.steps.reset(&[], self.version);
    }

    fn state(&self) -> StepState {
        self.steps.state("s", &self.pipeline)
    }
}

#[test]
fn runs_of_one_name_count_as_many_as_have_overlapped() {
    let mut night = Night::of(3);
    let twins = [night.start(plain("work")), night.start(plain("work"))];
    twins.into_iter().for_each(|twin| _ = night.end(twin, true));
    for _ in 0..3 {
        assert_eq!(night.run(plain("work"), true), Open);
    }
    assert_eq!(night.steps.reports(&night.pipeline)["s"].unnamed_repeats, 3);
    let mut elsewhere = plain("work");
    elsewhere.setting.place = 7;
    assert_eq!(night.run(elsewhere, true), Succeeded);
}

#[test]
fn a_success_of_an_earlier_edition_is_not_counted_beside_its_repeat() {
    for launch in [plain, named] {
        let mut night = Night::of(2);
        night.steps.edition = 2;
        night.run(launch("1"), true);
        night.steps.go_by_names();
        night.steps.edition = BY_NAME;
        assert_eq!(night.run(launch("1"), true), Open);
        assert_eq!(night.run(launch("2"), true), Succeeded);
    }
}

#[test]
fn a_repeat_that_fails_takes_the_place_of_a_success() {
    for launch in [plain, named, ranked] {
        let mut night = Night::of(3);
        night.run(launch("1"), true);
        assert_eq!(night.run(launch("1"), false), Troubled);
        night.run(launch("2"), true);
        assert_ne!(night.run(launch("3"), true), Succeeded);
        assert_eq!(night.run(launch("1"), true), Succeeded);
        assert_eq!(night.steps.reports(&night.pipeline)["s"].failed, 0);
    }
}

#[test]
fn a_step_fails_only_when_no_ended_task_can_be_a_retry() {
    for (launch, state) in [(plain as fn(&str) -> _, Troubled), (named, Failed), (ranked, Failed)] {
        let mut night = Night::of(2);
        for _ in 0..3 {
            assert_eq!(night.run(launch("1"), false), Troubled);
        }
        assert_eq!(night.run(launch("2"), true), state);
        let retry = night.start(launch("1"));
        assert_eq!(night.state(), Open);
        assert_eq!(night.end(retry, true), Succeeded);
    }
}

#[test]
fn a_run_that_may_repeat_a_success_does_not_replace_a_failure_of_that_name() {
    let mut night = Night::of(2);
    let twins = [night.start(plain("work")), night.start(plain("work"))];
    night.end(twins[0], true);
    assert_eq!(night.end(twins[1], false), Failed);
    assert_eq!(night.run(plain("work"), true), Troubled);
    let twins = [night.start(plain("work")), night.start(plain("work"))];
    assert_eq!(twins.map(|twin| night.end(twin, true)), [Open, Succeeded]);
}

#[test]
fn of_two_tasks_that_run_at_once_under_one_id_a_success_counts_once() {
    for outcomes in [[true, true], [true, false], [false, true]] {
        for order in [[0, 1], [1, 0]] {
            let mut night = Night::of(2);
            // Later ones have a fence between them.
            night.steps.edition = 2;
            let twins = [night.start(named("1")), night.start(named("1"))];
            order.into_iter().for_each(|twin| _ = night.end(twins[twin], outcomes[twin]));
            assert_eq!(night.state(), Open);
            assert_eq!(night.run(named("2"), true), Succeeded);
        }
    }
}

#[test]
fn a_task_that_is_written_off_troubles_nobody_and_is_no_success() {
    let mut night = Night::of(2);
    night.run(plain("1"), false);
    night.steps.write_off(vec![night.steps.failed_tasks(0)[0].number]);
    assert_eq!(night.state(), Open);
    assert_eq!(night.run(plain("2"), true), Failed);
}

#[test]
fn a_task_from_before_a_reset_does_not_count_after_it() {
    let mut night = Night::of(1);
    let straggler = night.start(named("1"));
    night.reset();
    assert_eq!(night.end(straggler, true), Open);
    assert_eq!(night.run(named("1"), true), Succeeded);
}

#[test]
fn memory_is_bounded_over_nights_of_800_000_tasks() {
    let mut night = Night::of(800_000);
    for resets in [true, false, false] {
        for task in 0..800_000 {
            let name = format!("{}", night.version + task);
            night.run(plain(&name), true);
        }
        assert_eq!(night.state(), Succeeded);
        assert!(night.steps.heap_bytes() <= 800_000 * 28);
        if resets {
            night.reset();
            assert_eq!(night.steps.heap_bytes(), 0);
        }
    }
}

#[test]
fn failures_past_the_limit_are_counted_and_all_others_are_listed() {
    let mut night = Night::of(1 << 20);
    for task in 0..3000 {
        night.run(plain(&format!("{task:4000}")), false);
    }
    assert!(night.steps.heap_bytes() <= FAILURE_BYTES);
    assert_eq!(night.steps.reports(&night.pipeline)["s"].failed, 3000);
    let next = |page: &Vec<FailedTask>| Some(night.steps.failed_tasks(page.last()?.number));
    let listed = std::iter::successors(Some(night.steps.failed_tasks(0)), next).flatten();
    assert_eq!(listed.count(), night.steps.steps["s"].failures.tasks.len());
}

#[test]
fn a_failure_past_the_limit_is_not_counted_beside_its_retry() {
    for (launch, state) in [(named as fn(&str) -> _, Open), (plain, Troubled), (ranked, Troubled)] {
        let (mut night, mut other) = (Night::of(3), Step::default());
        other.failures.heap_bytes = FAILURE_BYTES;
        night.steps.steps.insert("other".into(), other);

        assert_eq!(night.run(launch("1"), false), Troubled);
        assert_eq!(night.run(launch("1"), true), Open);
        assert_eq!(night.run(launch("2"), true), state);
        let last = if state == Open { Failed } else { Troubled };
        assert_eq!(night.run(launch("3"), false), last);
        assert_eq!(night.run(launch("3"), true), Succeeded);
    }
}

#[test]
fn a_lost_task_may_come_back_although_other_failures_have_reached_the_limit() {
    let (mut night, mut other) = (Night::of(1), Step::default());
    other.failures.heap_bytes = FAILURE_BYTES;
    night.steps.steps.insert("other".into(), other);
    let task = night.start(Launch { may_come_back: true, ..plain("work") });
    let resumed = Launch { resumes: Some(night.version), ..plain("work") };
    night.end(task, false);
    night.steps.check_comeback("s", &resumed, &night.pipeline).unwrap();
}

/// With 150 variables that all tasks share, and then `more`.
fn set_up(more: &str) -> Launch {
    let mut launch = plain("work");
    let shared = String::from_iter((0..150).map(|nth| format!("V{nth}=abcdef ")));
    (launch.setting.place, launch.setting.variables) = (1, shared + more);
    launch
}

#[test]
fn only_a_variable_with_two_values_tells_tasks_apart() {
    for (other, is_like) in [
        ("A=1 B=2 ", true),
        ("B=2 A=1 C=3 ", true),
        ("", true),
        ("A=1 B=3 ", false),
        ("C=3 B=3 ", false),
    ] {
        assert_eq!(set_up("A=1 B=2 ").is_like(&set_up(other)), is_like, "{other}");
    }
}

/// It runs into its time limit if each start compares every variable of every failure.
#[test]
fn thousands_of_failures_with_one_command_line_do_not_slow_the_next_start() {
    const FAILURES: usize = 2000;
    for edition in [2, crate::ROOT_EDITION] {
        let mut night = Night::of(1 << 20);
        night.steps.edition = edition;
        for job in 0..FAILURES {
            night.run(set_up(&format!("JOB={job} ")), false);
            night.run(set_up(&format!("JOB=other{job} ")), true);
        }
        // By name, each success is the repeat of the failure before it.
        let left = if edition < BY_NAME { FAILURES } else { 0 };
        assert_eq!(night.steps.steps["s"].failures.tasks.len(), left);
    }
}
