//! Random lives of a file, checked against a record that is kept apart from [`Growth`].

use proptest::prelude::*;
use proptest::sample::select;
use weir_rules::{FileCommit, Pipeline};
use weir_tasks::{Event, FileFacts, Growth, Pending, Phase, Policy, SignalSets, Start, Terms};

const PIPELINE: &str = r#"
    steps.careful = { handles_errors = true, interrupts = ["ALRM"] }
    files = [
        { path = "default" },
        { path = "close", writer = "w", commit = "close" },
        { path = "twice", commit = { closes = 2 } },
        { path = "bytes", commit = { bytes = 3 } },
        { path = "exit", commit = "exit" },
        { path = "after", commit = { after = ["close"] } },
        { path = "stream", commit = "close", readers = ["r"], stream = true },
    ]"#;
const PATHS: &[&str] =
    &["unruled", "default", "close", "twice", "bytes", "exit", "after", "stream"];

fn pipeline() -> &'static Pipeline {
    static PARSED: std::sync::OnceLock<Pipeline> = std::sync::OnceLock::new();
    PARSED.get_or_init(|| Pipeline::parse("test.toml", PIPELINE).unwrap())
}

/// As someone outside `weir run` would find them, which must not matter to a task's file.
fn terms(path: &str) -> Terms {
    Terms::of(pipeline(), path.as_bytes(), None)
}

fn event() -> impl Strategy<Value = Event> {
    let simple = [
        Event::Held,
        Event::LetGo,
        Event::Opened,
        Event::Released,
        Event::Released,
        Event::Wrote,
        Event::TaskJoined { is_in_run: true },
        Event::TaskEnded(None),
        Event::Doubted,
        Event::Cleared,
        Event::PrerequisitesMet,
        Event::StepEnded(true),
    ];
    let bad = [Event::TaskEnded(Some("crashed".into())), Event::Failed("of a fault".into())];
    prop_oneof![
        20 => select(simple.to_vec()),
        1 => select(bad.to_vec()),
        1 => select(PATHS).prop_map(|path| Event::Renamed(terms(path))),
    ]
}

fn seen() -> impl Strategy<Value = FileFacts> {
    (0..4u64, prop::bool::weighted(0.1), prop::bool::weighted(0.2))
        .prop_map(|(bytes, has_hole, is_wanted)| FileFacts { bytes, has_hole, is_wanted })
}

/// What has happened, by counting.
struct Life {
    growth: Growth,
    holds: u32,
    open: u32,
    closes: u32,
    running: u32,
    doubts: u32,
    has_crashed: bool,
    has_failed: bool,
    was_ready: bool,
}

impl Life {
    /// A file that a task has just created.
    fn new(path: &str) -> Self {
        let mut growth = Growth::new(terms(path), Start::Empty);
        for event in [Event::TaskJoined { is_in_run: true }, Event::Opened, Event::LetGo] {
            growth.handle(event, FileFacts::default());
        }
        let (holds, closes, doubts, has_crashed, has_failed, was_ready) = Default::default();
        Self {
            growth,
            holds,
            open: 1,
            closes,
            running: 1,
            doubts,
            has_crashed,
            has_failed,
            was_ready,
        }
    }

    /// Leaves out an event that cannot happen now, such as a release with nothing open.
    fn live(&mut self, event: Event, seen: FileFacts) -> Option<()> {
        match &event {
            Event::Held => self.holds += 1,
            Event::LetGo => self.holds = self.holds.checked_sub(1)?,
            Event::Opened => self.open += 1,
            Event::Released => {
                self.open = self.open.checked_sub(1)?;
                self.closes += u32::from(self.open == 0);
            }
            Event::TaskJoined { .. } => self.running += 1,
            Event::TaskEnded(mishap) => {
                self.running = self.running.checked_sub(1)?;
                self.has_crashed |= mishap.is_some();
            }
            Event::Doubted => self.doubts += 1,
            Event::Cleared => self.doubts = self.doubts.checked_sub(1)?,
            Event::Failed(_) => self.has_failed = true,
            Event::PrerequisitesMet => self.was_ready = true,
            _ => {}
        }
        self.growth.handle(event, seen);
        Some(())
    }

    fn may_commit(&self, seen: FileFacts) -> bool {
        let (terms, is_closed) = (self.growth.terms(), self.open == 0);
        let exited_well = is_closed && self.running == 0 && !self.has_crashed;
        let is_met = match terms.commit {
            _ if terms.is_unruled && seen.is_wanted => is_closed && !self.has_crashed,
            _ if terms.is_default => exited_well,
            FileCommit::Close => is_closed,
            FileCommit::Closes(wanted) => is_closed && self.closes >= wanted && !self.has_crashed,
            FileCommit::Bytes(wanted) => seen.bytes == wanted && !seen.has_hole,
            FileCommit::Exit => exited_well,
            FileCommit::After(_) => is_closed && self.was_ready && !self.has_crashed,
        };
        is_met
            && (self.holds == 0 && !self.has_failed)
            && self.doubts == 0
            && !(terms.shape.streamed && seen.has_hole)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn a_file_commits_exactly_when_it_may_and_its_end_is_decided_once(
        path in select(PATHS),
        events in prop::collection::vec((event(), seen()), 0..30),
    ) {
        let mut life = Life::new(path);
        for (event, seen) in events {
            let before = life.growth.phase().clone();
            if life.live(event, seen).is_none() {
                continue;
            }
            let is_after = matches!(life.growth.terms().commit, FileCommit::After(_));
            match (&before, life.growth.phase()) {
                (Phase::Growing, Phase::Decided(Ok(()))) => prop_assert!(life.may_commit(seen)),
                // A rename makes it wait for its prerequisites again.
                (Phase::Growing, _) => prop_assert!(!life.may_commit(seen) || is_after),
                (before, now) => prop_assert_eq!(before, now),
            }
        }
    }

    #[test]
    fn late_news_of_a_close_or_commit_gives_a_failed_tasks_file_the_end_that_timely_news_would(
        path in select(&["twice", "after"][..]),
        events in prop::collection::vec((event(), seen()), 0..10),
        last in seen(),
    ) {
        let mut life = Life::new(path);
        events.into_iter().for_each(|(event, seen)| _ = life.live(event, seen));
        if life.running == 0 || !life.growth.may_be_met_already() {
            return Ok(());
        }
        let end = |events: Vec<Option<Event>>| {
            let mut growth = life.growth.clone();
            events.into_iter().flatten().for_each(|event| growth.handle(event, last));
            assert!(!growth.is_growing());
            growth.phase() == &Phase::Decided(Ok(()))
        };
        let release = (life.open > 0).then_some(Event::Released);
        let crash = Some(Event::TaskEnded(Some("crashed".into())));
        let [held, met, let_go] = [Event::Held, Event::MetBeforeMishap, Event::LetGo].map(Some);
        prop_assert_eq!(
            end(vec![release.clone(), Some(Event::PrerequisitesMet), crash.clone()]),
            end(vec![held, crash, release, met, let_go])
        );
    }

    #[test]
    fn nothing_grows_on_once_all_that_it_could_wait_for_has_ended(
        path in select(PATHS),
        events in prop::collection::vec((event(), seen()), 0..30),
        last in seen(),
    ) {
        let mut life = Life::new(path);
        events.into_iter().for_each(|(event, seen)| _ = life.live(event, seen));
        for event in [Event::LetGo, Event::Released, Event::TaskEnded(None), Event::Cleared] {
            while life.live(event.clone(), last).is_some() {}
        }
        life.live(Event::PrerequisitesMet, last);
        life.live(Event::StepEnded(true), last);
        let Phase::Decided(decided) = life.growth.phase().clone() else { panic!("it still grows") };
        life.live(Event::Logged(Ok(())), last);
        prop_assert_eq!(life.growth.phase(), &Phase::Logged(decided));
    }
}

#[test]
fn only_signals_that_ask_a_program_to_end_or_that_its_step_lists_interrupt_it() {
    let ending = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];
    for signal in (1..=64).filter(|signal| ![libc::SIGKILL, libc::SIGSTOP].contains(signal)) {
        let bit = 1 << (signal - 1);
        let sets = SignalSets { for_process: bit, caught: bit, ..SignalSets::default() };
        for step in [None, Some("other"), Some("careful")] {
            let is_listed = step == Some("careful") && signal == libc::SIGALRM;
            let policy = Policy::of(pipeline(), step);
            let interrupts = sets.pending(policy) == Pending::Interrupting;
            assert_eq!(interrupts, ending.contains(&signal) || is_listed, "{signal} {step:?}");
            assert_eq!(SignalSets { blocked: bit, ..sets }.pending(policy), Pending::Nothing);
        }
    }
}

#[test]
fn a_kill_is_told_from_another_threads_exit() {
    let (policy, bit) = (Policy::of(pipeline(), None), |signal: i32| 1u64 << (signal - 1));
    let pending = |for_thread, for_process| {
        SignalSets { for_thread, for_process, ..SignalSets::default() }.pending(policy)
    };
    assert_eq!(pending(bit(libc::SIGKILL), 0), Pending::Leaving);
    assert_eq!(pending(bit(libc::SIGKILL), bit(libc::SIGKILL)), Pending::Fatal);
    let cancelled = SignalSets { for_thread: bit(32), caught: bit(32), ..SignalSets::default() };
    assert_eq!(cancelled.pending(policy), Pending::Leaving);
    assert_eq!(pending(0, bit(libc::SIGUSR1)), Pending::Fatal);
    assert_eq!(pending(0, bit(libc::SIGTSTP)), Pending::Deferred);
}
