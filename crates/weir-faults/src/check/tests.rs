//! Made-up records: each lie must be caught under its own promise, and its honest twin must pass.

use nix::libc::{EBUSY, EIO, ENODATA, ENOENT, ENOTCONN};

use super::Promise::*;
use super::*;
use crate::pattern::{self, Content};
use crate::record::{Event, Fault, Op, Outcome};
use crate::rules::{DECLARED_BYTES, Step, scan_files};

const FILE: &str = "night/scan-0/0.close";
const FAILED: Outcome = Outcome::Errno(EIO);

/// Each event comes a millisecond after the last. A task has one handle, with the task's id.
#[derive(Default, Clone)]
struct Story {
    lines: Vec<Line>,
    now_ns: i64,
}

impl Story {
    fn note(&mut self, event: Event) -> &mut Self {
        self.now_ns += 1_000_000;
        self.lines.push(Line { at_ns: self.now_ns, event });
        self
    }

    fn pass(&mut self, seconds: i64) -> &mut Self {
        self.now_ns += seconds * 1_000_000_000;
        self
    }

    fn launch(&mut self, task: u64, step: Step, path: &str) -> &mut Self {
        self.note(Event::Launch { task, step, node: format!("n{task}"), name: None });
        self.note(Event::Handle { task, handle: task, path: path.to_owned() })
    }

    fn call(&mut self, handle: u64, op: Op, outcome: Outcome) -> &mut Self {
        let began_ns = self.note(Event::Call { handle, op }).now_ns;
        self.note(Event::Return { handle, began_ns, outcome })
    }

    fn writer(&mut self, task: u64, path: &str, length: u64) -> &mut Self {
        self.launch(task, Step::Ingest, path).call(task, Op::Create, Outcome::Done);
        self.call(task, Op::Write { offset: 0, length }, Outcome::Done)
    }

    fn close(&mut self, task: u64) -> &mut Self {
        self.call(task, Op::Close, Outcome::Done)
    }

    fn end(&mut self, task: u64, status: i32) -> &mut Self {
        self.note(Event::Quit { task, status, on_purpose: true });
        self.note(Event::Exit { task, status, stderr: String::new() })
    }

    fn committed(&mut self, task: u64, path: &str, length: u64) -> &mut Self {
        self.writer(task, path, length).close(task).end(task, 0)
    }

    fn reader(&mut self, task: u64, step: Step, path: &str) -> &mut Self {
        self.launch(task, step, path).call(task, Op::Open, Outcome::Done)
    }

    /// A read of 100 bytes that gets `length` of them.
    fn read(&mut self, task: u64, attempt: u64, offset: u64, length: u64) -> &mut Self {
        let content = pattern::identify(offset, &pattern::bytes(attempt, offset, length as usize));
        self.call(task, Op::Read { offset, length: 100 }, Outcome::Data { length, content })
    }

    fn fault(&mut self, fault: Fault, node: &str) -> &mut Self {
        self.note(Event::Fault { fault, node: node.to_owned(), since_ns: self.now_ns })
    }

    /// Ends the tasks that still run, and gives the promises that the story breaks.
    fn broken(&self) -> Vec<Promise> {
        let mut story = self.clone();
        for (&id, task) in &History::new(self.lines.clone(), Limits::default()).unwrap().tasks {
            if task.exit.is_none() && !task.overdue {
                story.end(id, 1);
            }
        }
        judge(story.lines, Limits::default()).unwrap().broken()
    }
}

/// Task 1 has written 200 bytes, and task 2 has followed the first 100.
fn following(path: &str) -> Story {
    Story::default()
        .writer(1, path, 200)
        .reader(2, Step::Calibrate, path)
        .read(2, 1, 0, 100)
        .clone()
}

#[test]
fn an_honest_record_passes_and_an_empty_one_does_not() {
    let mut story = following(FILE);
    story.read(2, 1, 100, 100).close(1).read(2, 1, 200, 0).end(1, 0).end(2, 0);
    assert!(judge(story.lines, Limits::default()).unwrap().passed());
    assert!(!judge(Vec::new(), Limits::default()).unwrap().passed());
}

#[test]
fn a_commit_or_a_success_after_an_error_for_its_input_is_caught() {
    const RAW: &str = "night/chain-0/raw/0.close";
    const CAL: &str = "night/chain-0/cal/1.close";
    let mut story = Story::default();
    story.writer(1, RAW, 200).end(1, 137).reader(2, Step::Reduce, RAW);
    story.call(2, Op::Read { offset: 0, length: 100 }, FAILED);
    story.note(Event::Handle { task: 2, handle: 4, path: CAL.to_owned() });
    story.call(4, Op::Create, Outcome::Done).call(
        4,
        Op::Write { offset: 0, length: 50 },
        Outcome::Done,
    );
    story.close(4).note(Event::Quit { task: 2, status: 0, on_purpose: false });
    let exit = |status| Event::Exit { task: 2, status, stderr: String::new() };
    assert_eq!(story.clone().note(exit(0)).broken(), [ErrorFailsTask]);
    story.note(exit(125)).reader(3, Step::Combine, CAL);
    assert_eq!(story.clone().read(3, 4, 0, 50).broken(), [TrueEnd]);
    assert_eq!(story.call(3, Op::Read { offset: 0, length: 100 }, FAILED).broken(), []);
}

#[test]
fn a_size_that_is_not_final_is_caught_unless_the_task_polls() {
    let asks = |step| {
        Story::default()
            .writer(1, FILE, 200)
            .launch(2, step, FILE)
            .call(2, Op::Stat, Outcome::Size(100))
            .broken()
    };
    assert_eq!((asks(Step::Reduce), asks(Step::Calibrate)), (vec![TrueSizes], vec![]));
}

#[test]
fn a_lost_update_and_a_lock_with_two_holders_are_caught() {
    let lock = |story: &mut Story, task, entries: &[u64]| {
        story.launch(task, Step::Update, "night/ledger-0/a/book").call(
            task,
            Op::Lock,
            Outcome::Done,
        );
        story.call(task, Op::ReadEntries, Outcome::Entries(entries.into()));
    };
    let finish = |story: &mut Story, task| {
        story
            .call(task, Op::Enter, Outcome::Done)
            .call(task, Op::Unlock, Outcome::Done)
            .end(task, 0);
    };
    let in_turn = |entries: &[u64]| {
        let mut story = Story::default();
        for (task, entries) in [(1, &[][..]), (2, entries)] {
            lock(&mut story, task, entries);
            finish(&mut story, task);
        }
        story.broken()
    };
    assert_eq!(in_turn(&[1]), []);
    assert_eq!(in_turn(&[]), [NoLostUpdate]);
    assert_eq!(in_turn(&[1, 1]), [RightBytes]);

    let mut at_once = Story::default();
    [1, 2].into_iter().for_each(|task| lock(&mut at_once, task, &[]));
    [1, 2].into_iter().for_each(|task| finish(&mut at_once, task));
    assert_eq!(at_once.broken(), [NoLostUpdate]);
}

#[test]
fn a_blackout_excuses_only_the_loss_of_what_was_committed_lately() {
    let lost_after = |seconds| {
        let mut story = Story::default();
        story.committed(1, FILE, 200).pass(seconds).fault(Fault::Blackout, "n1");
        story.note(Event::Heal { node: "n1".to_owned() }).note(Event::Calm);
        story.launch(2, Step::Image, FILE).call(2, Op::Open, FAILED).broken()
    };
    assert_eq!((lost_after(30), lost_after(120)), (vec![], vec![CommitsSurvive]));
}

#[test]
fn a_rival_on_another_node_does_not_excuse_a_failure_after_the_create() {
    let second_fails = |story: &mut Story| {
        story.writer(2, FILE, 100).call(2, Op::Write { offset: 100, length: 100 }, FAILED).broken()
    };
    let first = || Story::default().writer(1, FILE, 100).clone();
    let crashed = || first().fault(Fault::Crash, "n1").end(1, 1).clone();
    assert_eq!(second_fails(&mut first()), [HealthyWritersSucceed]);
    assert_eq!(second_fails(&mut crashed()), [HealthyWritersSucceed]);
    assert_eq!(second_fails(first().end(1, 137)), [HealthyWritersSucceed]);
    let heal = Event::Heal { node: "n1".to_owned() };
    assert_eq!(second_fails(crashed().note(heal).note(Event::Calm)), [HealthyWritersSucceed]);
}

#[test]
fn wrong_bytes_are_caught() {
    let garbage = Outcome::Data { length: 100, content: Content::Wrong("zeros".to_owned()) };
    let read = Op::Read { offset: 100, length: 100 };
    assert_eq!(following(FILE).call(2, read, garbage).broken(), [RightBytes]);
    assert_eq!(following(FILE).read(2, 1, 150, 100).broken(), [RightBytes], "not yet written");
    assert_eq!(
        following(FILE).read(2, u64::MAX, 100, 3).broken(),
        [RightBytes],
        "a few stray bytes"
    );
    let mut other_file = following(FILE);
    other_file.writer(3, "night/scan-0/5.close", 200).read(2, 3, 100, 100);
    assert_eq!(other_file.broken(), [RightBytes]);
}

#[test]
fn a_splice_of_two_attempts_is_caught() {
    let mut story = following(FILE);
    story.end(1, 137).writer(3, FILE, 200).read(2, 3, 100, 100);
    assert_eq!(story.broken(), [OneGeneration]);
}

#[test]
fn false_ends_are_caught() {
    assert_eq!(following(FILE).read(2, 1, 200, 0).close(1).broken(), [TrueEnd], "before the close");
    assert_eq!(following(FILE).end(1, 137).read(2, 1, 200, 0).broken(), [TrueEnd], "after a kill");
    assert_eq!(following(FILE).close(1).read(2, 1, 100, 0).broken(), [TrueEnd], "cut short");
    assert_eq!(following(FILE).read(2, 1, 100, 50).broken(), [TrueEnd], "a short read");
    assert_eq!(following("a/b/c.short").read(2, 1, 100, 50).broken(), []);
    assert_eq!(following("a/b/c.exit").close(1).read(2, 1, 200, 0).broken(), [TrueEnd]);
    assert_eq!(following("a/b/c.exit").end(1, 0).read(2, 1, 200, 0).broken(), []);
    assert_eq!(following("a/b/c.bytes").close(1).read(2, 1, 200, 0).broken(), [TrueEnd]);
}

#[test]
fn a_short_read_before_an_error_is_an_end_unless_the_close_fails_too() {
    let cut_short = |story: &mut Story, close| {
        story.fault(Fault::Disaster, "n1").read(2, 1, 100, 50);
        story
            .call(2, Op::Read { offset: 150, length: 100 }, FAILED)
            .call(2, Op::Close, close)
            .broken()
    };
    assert_eq!(cut_short(following(FILE).close(1), FAILED), []);
    assert_eq!(cut_short(following(FILE).close(1), Outcome::Done), [TrueEnd]);
    assert_eq!(cut_short(&mut following(FILE), FAILED), [TrueEnd], "small reads of a growing file");
}

#[test]
fn early_bytes_are_for_streaming_readers_only() {
    assert_eq!(following("a/b/c.plain").broken(), [NoEarlyBytes]);
    assert_eq!(
        following(FILE).reader(3, Step::Image, FILE).read(3, 1, 0, 100).broken(),
        [NoEarlyBytes]
    );
    assert_eq!(
        following(FILE).reader(3, Step::Watch, FILE).read(3, 1, 0, 100).broken(),
        [NoEarlyBytes]
    );
}

#[test]
fn only_a_disaster_excuses_the_loss_of_a_commit() {
    let lost_after = |fault| {
        let mut story = Story::default();
        story.committed(1, FILE, 200).fault(fault, "n1").launch(2, Step::Image, FILE);
        story.call(2, Op::Open, FAILED).broken()
    };
    assert_eq!(lost_after(Fault::Crash), [CommitsSurvive]);
    assert_eq!(lost_after(Fault::Disaster), []);

    let mut revoked = following(FILE);
    revoked.close(1).read(2, 1, 200, 0).fault(Fault::Crash, "n1");
    revoked.launch(3, Step::Image, FILE).call(3, Op::Open, FAILED);
    assert_eq!(revoked.broken(), [CommitsSurvive]);
}

#[test]
fn a_readers_error_needs_a_cause() {
    let read = Op::Read { offset: 100, length: 100 };
    let after = |story: &mut Story| story.call(2, read, FAILED).broken();
    assert_eq!(after(&mut following(FILE)), [ErrorsHaveCause]);
    assert_eq!(after(following(FILE).fault(Fault::Crash, "n7")), [ErrorsHaveCause]);
    assert_eq!(after(following(FILE).fault(Fault::Harmless, "n1")), [ErrorsHaveCause]);
    assert_eq!(after(following(FILE).close(1).end(1, 1)), [ErrorsHaveCause]);
    assert_eq!(after(following(FILE).fault(Fault::Crash, "n1")), []);
    assert_eq!(after(following(FILE).fault(Fault::Crash, "n2")), []);
    assert_eq!(after(following(FILE).end(1, 137)), []);
    let wrong_errno = Outcome::Errno(ENOTCONN);
    assert_eq!(following(FILE).end(1, 137).call(2, read, wrong_errno).broken(), [FailureIsEio]);
}

#[test]
fn a_healed_fault_stops_excusing() {
    let mut story = Story::default();
    story.fault(Fault::Crash, "n1").note(Event::Heal { node: "n1".to_owned() }).note(Event::Calm);
    assert_eq!(
        story.writer(1, FILE, 9).call(1, Op::Close, FAILED).broken(),
        [HealthyWritersSucceed]
    );
}

#[test]
fn only_listed_readers_wait_for_missing_files() {
    let missing = |step| {
        Story::default().launch(2, step, FILE).call(2, Op::Open, Outcome::Errno(ENOENT)).broken()
    };
    assert_eq!(missing(Step::Calibrate), [ErrorsHaveCause]);
    assert_eq!(missing(Step::Watch), []);
}

#[test]
fn a_retry_is_not_busy_unless_the_first_writers_node_is_in_trouble() {
    let retry = |story: &mut Story| {
        story
            .end(1, 137)
            .launch(3, Step::Ingest, FILE)
            .call(3, Op::Create, Outcome::Errno(EBUSY))
            .broken()
    };
    assert_eq!(retry(&mut following(FILE)), [HealthyWritersSucceed]);
    assert_eq!(retry(following(FILE).fault(Fault::Silence, "n1")), []);
}

#[test]
fn a_changed_exit_status_is_caught() {
    for (own, reported) in [(137, 0), (0, 125)] {
        let mut story = following(FILE);
        story.note(Event::Quit { task: 1, status: own, on_purpose: true });
        story.note(Event::Exit { task: 1, status: reported, stderr: String::new() });
        assert_eq!(story.broken(), [TrueStatus]);
    }
}

#[test]
fn stale_answers_are_caught() {
    let mut rewritten = Story::default();
    rewritten.committed(1, FILE, 200).launch(2, Step::Watch, FILE).committed(3, FILE, 300);
    let old_read =
        |story: &mut Story| story.call(2, Op::Open, Outcome::Done).read(2, 1, 0, 100).broken();
    assert_eq!(old_read(&mut rewritten.clone()), [], "a running task may trail");
    assert_eq!(old_read(rewritten.clone().pass(2)), [Fresh]);

    let cut_off = rewritten.clone().fault(Fault::Silence, "n2").clone();
    assert_eq!(old_read(cut_off.clone().pass(5)), [], "within its lease");
    assert_eq!(old_read(cut_off.clone().pass(12)), [Fresh]);
    assert_eq!(old_read(cut_off.clone().note(Event::Retired { node: "n2".to_owned() })), [Fresh]);

    assert_eq!(rewritten.clone().reader(4, Step::Image, FILE).read(4, 1, 0, 100).broken(), [Fresh]);
    rewritten.launch(4, Step::Watch, FILE).call(4, Op::Stat, Outcome::Errno(ENOENT));
    assert_eq!(rewritten.broken(), [Fresh]);
}

#[test]
fn false_sizes_and_states_are_caught() {
    let sizes = |path, step, sizes: &[u64]| {
        let mut story = following(path);
        story.launch(3, step, path);
        sizes.iter().for_each(|&size| _ = story.call(3, Op::Stat, Outcome::Size(size)));
        story.broken()
    };
    assert_eq!(sizes(FILE, Step::Watch, &[0, 100, 200]), []);
    assert_eq!(sizes(FILE, Step::Watch, &[200, 100]), [TrueSizes]);
    assert_eq!(sizes(FILE, Step::Watch, &[201]), [TrueSizes]);
    assert_eq!(sizes(FILE, Step::Image, &[200]), [TrueSizes], "it should have waited");
    assert_eq!(sizes("a/b/c.bytes", Step::Watch, &[DECLARED_BYTES]), []);
    assert_eq!(sizes("a/b/c.bytes", Step::Watch, &[200]), [TrueSizes]);

    let state = |story: &mut Story, state: &str| {
        story
            .launch(3, Step::Watch, FILE)
            .call(3, Op::State, Outcome::State(state.to_owned()))
            .broken()
    };
    assert_eq!(state(&mut following(FILE), "growing"), []);
    assert_eq!(state(&mut following(FILE), "committed"), [TrueState]);
    assert_eq!(state(&mut following(FILE), "failed"), [TrueState]);
    assert_eq!(state(following(FILE).close(1).end(1, 0), "growing"), [TrueState]);
}

#[test]
fn false_firings_are_caught() {
    let files = scan_files("night/scan-0");
    let names: Vec<_> = files.iter().map(|path| path.replace("night/scan-0/", "")).collect();
    let mut story = Story::default();
    for (task, path) in (10..).zip(&files[1..]) {
        story.committed(task, path, DECLARED_BYTES);
    }
    story.writer(1, FILE, 200);
    let list = |story: &mut Story, names: &[String], errno| {
        let outcome = Outcome::Names { names: names.to_vec(), errno };
        story.launch(2, Step::Image, "night/scan-0").call(2, Op::List, outcome).broken()
    };
    assert_eq!(list(&mut story.clone(), &names, None), [TrueFiring], "one still grows");
    assert_eq!(list(story.clone().close(1), &names, None), []);
    assert_eq!(list(story.clone().close(1), &names[1..], None), [TrueFiring], "one is left out");
    assert_eq!(list(story.clone().end(1, 1), &names, Some(EIO)), []);
    assert_eq!(list(story.clone().end(1, 1), &names[1..], Some(EIO)), [TrueFiring]);
}

#[test]
fn a_commit_from_behind_a_partition_is_caught() {
    let mut story = following(FILE);
    story.fault(Fault::Silence, "n1").close(1);
    assert_eq!(story.clone().end(1, 0).broken(), [CutOffCommitsNothing]);
    assert_eq!(story.note(Event::Heal { node: "n1".to_owned() }).end(1, 0).broken(), []);
}

#[test]
fn a_hang_is_caught() {
    let mut story = following(FILE);
    story.end(1, 137).note(Event::Call { handle: 2, op: Op::Read { offset: 100, length: 100 } });
    assert_eq!(story.note(Event::Overdue { task: 2 }).broken(), [NoEndlessWait]);
    assert_eq!(
        following(FILE).note(Event::GaveUp { paths: vec![FILE.to_owned()] }).broken(),
        [NoEndlessWait]
    );
}

const OTHER: &str = "night/churn-0/1.close";

/// Task 1 has committed `FILE`, task 2 `OTHER`, and task 3 has renamed the first over the second.
fn renamed(outcome: Outcome, status: i32) -> Story {
    let mut story = Story::default();
    story.committed(2, OTHER, 50).committed(1, FILE, 60).launch(3, Step::Ingest, FILE);
    story.note(Event::Handle { task: 3, handle: 30, path: OTHER.to_owned() });
    if status != 0 {
        story.fault(Fault::Crash, "n3");
    }
    story.call(3, Op::Rename { to: 30 }, outcome).end(3, status).clone()
}

#[test]
fn a_rename_that_is_not_seen_is_caught() {
    let look = |path| renamed(Outcome::Done, 0).launch(4, Step::Watch, path).clone();
    let read = |path, attempt, length| {
        look(path).call(4, Op::Open, Outcome::Done).read(4, attempt, 0, length).broken()
    };
    assert_eq!(read(OTHER, 1, 60), []);
    assert_eq!(read(OTHER, 2, 50), [Fresh], "the file that was replaced");
    assert_eq!(read(FILE, 1, 60), [Fresh], "the old name");
    assert_eq!(look(FILE).call(4, Op::Open, Outcome::Errno(ENOENT)).broken(), []);
    assert_eq!(look(OTHER).call(4, Op::Open, Outcome::Errno(ENOENT)).broken(), [Fresh]);
    assert_eq!(look(OTHER).call(4, Op::Open, FAILED).broken(), [CommitsSurvive]);
}

#[test]
fn a_rename_whose_node_died_has_happened_wholly_or_not_at_all() {
    let look = |old_name, attempt, length| {
        let mut story = renamed(Outcome::Errno(ENOTCONN), 1);
        story.launch(4, Step::Watch, FILE).call(4, Op::Stat, old_name);
        story.note(Event::Handle { task: 4, handle: 40, path: OTHER.to_owned() });
        story.call(40, Op::Open, Outcome::Done).read(40, attempt, 0, length).broken()
    };
    assert_eq!(look(Outcome::Size(60), 2, 50), []);
    assert_eq!(look(Outcome::Errno(ENOENT), 1, 60), []);
    assert_eq!(look(Outcome::Errno(ENOENT), 2, 50), [Fresh]);
}

#[test]
fn a_delete_fails_the_readers_of_a_growing_file_only() {
    let delete = |story: &mut Story| {
        story.launch(3, Step::Ingest, FILE).call(3, Op::Delete, Outcome::Done).end(3, 0).clone()
    };
    let read = Op::Read { offset: 100, length: 100 };
    assert_eq!(delete(&mut following(FILE)).close(1).end(1, 0).call(2, read, FAILED).broken(), []);
    let deleted = delete(following(FILE).close(1).end(1, 0));
    assert_eq!(deleted.clone().read(2, 1, 100, 100).broken(), []);
    assert_eq!(deleted.clone().call(2, read, FAILED).broken(), [CommitsSurvive]);
    let mut one_loss = deleted.clone().fault(Fault::Crash, "n8").clone();
    assert_eq!(one_loss.clone().call(2, read, FAILED).broken(), [CommitsSurvive]);
    assert_eq!(one_loss.fault(Fault::Crash, "n9").call(2, read, FAILED).broken(), []);
    let mut named = following(FILE);
    named.close(1).end(1, 0).fault(Fault::Crash, "n8").fault(Fault::Crash, "n9");
    assert_eq!(named.call(2, read, FAILED).broken(), [CommitsSurvive], "it is repaired");
    assert_eq!(deleted.clone().reader(4, Step::Watch, FILE).read(4, 1, 0, 100).broken(), [Fresh]);
}

#[test]
fn a_nameless_file_is_lost_only_with_its_own_holders() {
    let lost_with = |nodes: [&str; 2]| {
        let mut story = following(FILE);
        let holders = Outcome::Holders(vec!["n1".to_owned(), "n8".to_owned()]);
        story.close(1).end(1, 0).launch(4, Step::Watch, FILE).call(4, Op::Locate, holders);
        story.launch(3, Step::Ingest, FILE).call(3, Op::Delete, Outcome::Done).end(3, 0);
        nodes.into_iter().for_each(|node| _ = story.fault(Fault::Crash, node));
        story.call(2, Op::Read { offset: 100, length: 100 }, FAILED).broken()
    };
    assert_eq!(lost_with(["n1", "n8"]), []);
    assert_eq!(lost_with(["n8", "n9"]), [CommitsSurvive]);
}

#[test]
fn a_stall_needs_a_writer_or_a_fault_to_wait_for() {
    let read_at = |offset, meanwhile: &dyn Fn(&mut Story) -> &mut Story| {
        let mut story = following(FILE);
        let op = Op::Read { offset, length: 100 };
        let began_ns = story.note(Event::Call { handle: 2, op }).now_ns;
        let content = Content::Of(1);
        let outcome = Outcome::Data { length: 100, content };
        meanwhile(&mut story).note(Event::Return { handle: 2, began_ns, outcome }).broken()
    };
    let more = Op::Write { offset: 200, length: 100 };
    assert_eq!(read_at(100, &|story| story.pass(4)), []);
    assert_eq!(read_at(100, &|story| story.pass(6)), [NoStall]);
    assert_eq!(read_at(200, &|story| story.pass(60).call(1, more, Outcome::Done)), []);
    assert_eq!(read_at(200, &|story| story.call(1, more, Outcome::Done).pass(6)), [NoStall]);
    assert_eq!(read_at(100, &|story| story.fault(Fault::Silence, "n7").pass(14)), []);
    assert_eq!(read_at(100, &|story| story.fault(Fault::Silence, "n7").pass(16)), [NoStall]);
    assert_eq!(read_at(100, &|story| story.fault(Fault::Silence, "n2").pass(60)), []);
    assert_eq!(read_at(100, &|story| story.pass(6).fault(Fault::Silence, "n2")), [NoStall]);
}

#[test]
fn a_file_that_is_freed_early_or_never_is_caught() {
    let (once, until) = ("a/b/c.once", "a/b/c.until");
    let is_gone = |story: &mut Story, path| {
        story.launch(9, Step::Watch, path).call(9, Op::Open, Outcome::Errno(ENODATA)).broken()
    };
    let is_there =
        |story: &mut Story, path| story.reader(9, Step::Watch, path).read(9, 1, 0, 100).broken();
    let begun = |path| following(path).close(1).end(1, 0).clone();
    let read = || begun(once).read(2, 1, 100, 100).read(2, 1, 200, 0).clone();
    assert_eq!(is_gone(read().end(2, 0), once), []);
    assert_eq!(is_gone(&mut read(), once), [FreedByRule], "its reader still runs");
    assert_eq!(is_gone(read().end(2, 1), once), [FreedByRule], "its reader failed");
    let leaves = |unread: u64| {
        let mut story = Story::default();
        story.committed(1, once, 100 + unread).reader(2, Step::Calibrate, once);
        is_gone(story.read(2, 1, 0, 100).end(2, 0), once)
    };
    assert_eq!((leaves(4096), leaves(4097)), (vec![], vec![FreedByRule]));
    assert_eq!(is_gone(read().committed(3, once, 9).end(2, 0), once), [FreedByRule], "a rewrite");
    assert_eq!(is_there(read().end(2, 0), once), []);
    assert_eq!(is_there(read().end(2, 0).pass(6), once), [FreedByRule]);

    let next = || begun(until).writer(3, "a/b/c.close", 9).clone();
    assert_eq!(is_gone(&mut next(), until), [FreedByRule]);
    assert_eq!(is_gone(next().close(3), until), []);
    assert_eq!(is_there(next().close(3).end(3, 0).pass(6), until), [FreedByRule]);

    let late = || Story::default().committed(3, "a/b/c.close", 9).committed(1, until, 100).clone();
    assert_eq!(is_gone(&mut late(), until), [FreedByRule], "by an earlier output");
    assert_eq!(is_there(late().pass(6), until), []);
    assert_eq!(is_there(late().committed(4, "a/b/c.close", 9).pass(6), until), [FreedByRule]);

    let overlapping = |before: &mut Story| {
        before.writer(3, "a/b/c.close", 9).committed(1, until, 100).close(3).end(3, 0).clone()
    };
    let first = || overlapping(&mut Story::default());
    let rewritten = || overlapping(Story::default().committed(2, until, 9));
    assert_eq!(is_there(first().pass(6), until), [FreedByRule]);
    assert_eq!(is_there(rewritten().pass(6), until), []);
    assert_eq!(is_gone(&mut first(), until), []);
    assert_eq!(
        is_gone(&mut rewritten(), until),
        [FreedByRule],
        "by what was made from the old one"
    );

    // The output is begun after the rewrite, by a task that opened the name before it or after.
    let made = |is_from_old: bool| {
        let mut story = Story::default();
        story.committed(2, until, 9);
        match is_from_old {
            true => story.reader(3, Step::Calibrate, until).committed(1, until, 100),
            false => story.committed(1, until, 100).reader(3, Step::Calibrate, until),
        };
        story.close(3).note(Event::Handle { task: 3, handle: 30, path: "a/b/c.close".into() });
        story.call(30, Op::Create, Outcome::Done).close(30).end(3, 0).clone()
    };
    assert_eq!(is_there(made(true).pass(6), until), []);
    assert_eq!(is_gone(&mut made(true), until), [FreedByRule]);
    assert_eq!(is_there(made(false).pass(6), until), [FreedByRule]);
    assert_eq!(is_gone(&mut made(false), until), []);

    // In a chain, only the open counts. It may come after the output is begun.
    let (raw, cal) = ("a/chain-1/raw/5.until", "a/chain-1/cal/5.close");
    let begun_first = |opens: bool, is_rewrite: bool| {
        let mut story = Story::default();
        if is_rewrite {
            story.committed(2, raw, 9);
        }
        story.writer(3, cal, 9).committed(1, raw, 100);
        if opens {
            story.note(Event::Handle { task: 3, handle: 30, path: raw.into() });
            story.call(30, Op::Open, Outcome::Done);
        }
        is_gone(story.close(3).end(3, 0), raw)
    };
    for is_rewrite in [false, true] {
        assert_eq!(begun_first(true, is_rewrite), []);
        assert_eq!(begun_first(false, is_rewrite), [FreedByRule], "nobody has opened it");
    }

    // The open returns before the rewrite's create does, so only its bytes tell which version it got.
    let raced = |version: u64| {
        let mut story = Story::default();
        story.committed(2, until, 100).launch(1, Step::Ingest, until);
        let began_ns = story.note(Event::Call { handle: 1, op: Op::Create }).now_ns;
        story.reader(3, Step::Calibrate, until);
        story.note(Event::Return { handle: 1, began_ns, outcome: Outcome::Done });
        story.call(1, Op::Write { offset: 0, length: 100 }, Outcome::Done).close(1).end(1, 0);
        story.read(3, version, 0, 100).close(3);
        story.note(Event::Handle { task: 3, handle: 30, path: "a/b/c.close".into() });
        story.call(30, Op::Create, Outcome::Done).close(30).end(3, 0).clone()
    };
    assert_eq!(is_there(raced(2).pass(6), until), []);
    assert_eq!(is_there(raced(1).pass(6), until), [FreedByRule]);
    assert_eq!(is_there(rewritten().committed(4, "a/b/c.close", 9).pass(6), until), [FreedByRule]);
}

#[test]
fn a_chains_input_must_be_freed_by_the_task_that_opened_it_and_by_no_other() {
    const RAW: &str = "night/chain-0/raw/5.until";
    const CAL: &str = "night/chain-0/cal/5.close";
    // The output grows while its input is written again. Its task opens these versions.
    let made = |opens_old: bool, opens_new: bool| {
        let mut story = Story::default();
        let open = |story: &mut Story, handle, version| {
            story.note(Event::Handle { task: 3, handle, path: RAW.into() });
            story.call(handle, Op::Open, Outcome::Done).read(handle, version, 0, 100).close(handle);
        };
        story.committed(2, RAW, 100).writer(3, CAL, 9);
        if opens_old {
            open(&mut story, 30, 2);
        }
        story.committed(1, RAW, 100);
        if opens_new {
            open(&mut story, 31, 1);
        }
        story
    };
    let is_gone = |story: &mut Story| {
        story.launch(9, Step::Watch, RAW).call(9, Op::Open, Outcome::Errno(ENODATA)).broken()
    };
    let is_there =
        |story: &mut Story| story.pass(6).reader(9, Step::Watch, RAW).read(9, 1, 0, 100).broken();
    for opens_old in [false, true] {
        assert_eq!(is_gone(&mut made(opens_old, true)), [FreedByRule], "the output still grows");
        assert_eq!(is_gone(made(opens_old, true).close(3).end(3, 0)), []);
        assert_eq!(is_there(made(opens_old, true).close(3).end(3, 0)), [FreedByRule]);
        assert_eq!(is_gone(made(opens_old, false).close(3).end(3, 0)), [FreedByRule]);
        assert_eq!(is_there(made(opens_old, false).close(3).end(3, 0)), []);
    }
    let by_another = made(false, true).committed(4, CAL, 9).clone();
    assert_eq!(is_gone(&mut by_another.clone()), [FreedByRule]);
    assert_eq!(is_there(&mut by_another.clone()), []);
}

#[test]
fn a_saved_copy_that_is_partial_stale_or_missing_is_caught() {
    let path = "a/b/c.saved";
    let look = |settled, outcome| {
        let mut story = Story::default();
        story.committed(1, path, 100).committed(2, path, 200).launch(3, Step::Watch, path);
        story.call(3, Op::ReadSaved { settled }, outcome).broken()
    };
    let copy = |attempt, length| Outcome::Data { length, content: Content::Of(attempt) };
    assert_eq!(look(true, copy(2, 200)), []);
    assert_eq!(look(false, copy(2, 150)), [SavedWhole]);
    assert_eq!(look(false, copy(1, 100)), []);
    assert_eq!(look(true, copy(1, 100)), [SavedWhole]);
    assert_eq!(look(false, Outcome::Errno(ENOENT)), []);
    assert_eq!(look(true, Outcome::Errno(ENOENT)), [SavedWhole]);
}
