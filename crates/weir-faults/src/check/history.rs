//! A record, sorted into tasks, handles and faults.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use nix::libc::{EDEADLK, EINTR, EIO, ENODATA, ETIMEDOUT};

use super::Limits;
use crate::record::{Event, Fault, Line, Op, Outcome};
use crate::rules::Step;

/// The time of something that has not happened.
pub const NEVER: i64 = i64::MAX;

pub struct Task {
    pub step: Step,
    pub node: String,
    /// Its `--task`.
    pub name: Option<String>,
    pub launched_ns: i64,
    /// When it was first given, or about to be given, an error or a signal that may fail it.
    pub shaken_ns: i64,
    /// When it had been given one that must. It commits nothing afterwards.
    pub condemned_ns: i64,
    /// When `weir run` was about to be told to stop it.
    pub stopped_ns: i64,
    /// When its program was about to be sent a SIGINT.
    pub interrupted_ns: i64,
    /// When its program ended, with which status, and whether that was the plan.
    pub quit: Option<(i64, i32, bool)>,
    /// When `weir run` ended, and with which status.
    pub exit: Option<(i64, i32)>,
    pub stderr: String,
    pub overdue: bool,
}

impl Task {
    pub fn exited_ns(&self) -> i64 {
        self.exit.map_or(NEVER, |(at_ns, _)| at_ns)
    }
}

pub struct Handle {
    pub id: u64,
    pub task: u64,
    pub path: String,
    pub calls: Vec<Call>,
}

impl Handle {
    /// Whether it changes something, as opposed to reading its task's input.
    pub fn is_writing(&self) -> bool {
        let writes =
            |op| matches!(op, Op::Create | Op::MakeFolder | Op::Rename { .. } | Op::Delete);
        self.calls.first().is_some_and(|call| writes(call.op))
    }
}

pub struct Call {
    pub op: Op,
    pub began_ns: i64,
    pub ended_ns: i64,
    /// `None` if it never returned.
    pub outcome: Option<Outcome>,
}

impl Call {
    pub fn errno(&self) -> Option<i32> {
        self.outcome.as_ref()?.errno()
    }
}

/// A fault that excuses something. Its times are in the order of its fields.
pub struct Trouble {
    pub fault: Fault,
    pub node: String,
    pub since_ns: i64,
    pub in_force_ns: i64,
    pub retired_ns: i64,
    pub healed_ns: i64,
    pub calm_ns: i64,
}

pub struct History {
    pub tasks: HashMap<u64, Task>,
    pub handles: BTreeMap<u64, Handle>,
    pub troubles: Vec<Trouble>,
    pub given_up: Vec<String>,
    pub limits: Limits,
}

impl History {
    pub fn new(lines: Vec<Line>, limits: Limits) -> Result<History> {
        let (tasks, handles, troubles, given_up) = Default::default();
        let mut history = History { tasks, handles, troubles, given_up, limits };
        // A task's lines are in order in its own machine's record. Faults are noted anywhere.
        let mut faults = Vec::new();
        for line in lines {
            faults.extend(history.add(line).context("the record is incomplete")?);
        }
        faults.sort_by_key(|line| line.at_ns);
        faults.into_iter().for_each(|line| history.add_fault(line));
        history.note_input_errors();
        Ok(history)
    }

    fn note_input_errors(&mut self) {
        for handle in self.handles.values().filter(|handle| !handle.is_writing()) {
            let task = self.tasks.get_mut(&handle.task).expect("a launched task");
            if task.step.handles_errors() || task.step == Step::Update {
                continue;
            }
            for call in &handle.calls {
                if matches!(call.errno(), Some(EIO | ETIMEDOUT | ENODATA | EDEADLK | EINTR)) {
                    task.shaken_ns = task.shaken_ns.min(call.began_ns);
                    task.condemned_ns = task.condemned_ns.min(call.ended_ns);
                }
            }
        }
    }

    /// Hands the line back if it is about a fault.
    fn add(&mut self, Line { at_ns, event }: Line) -> Result<Option<Line>> {
        match event {
            Event::Launch { task: id, step, node, name } => {
                let (quit, exit, stderr, overdue) = Default::default();
                let [shaken_ns, condemned_ns, stopped_ns, interrupted_ns] = [NEVER; 4];
                let task = Task {
                    step,
                    node,
                    name,
                    launched_ns: at_ns,
                    shaken_ns,
                    condemned_ns,
                    stopped_ns,
                    interrupted_ns,
                    quit,
                    exit,
                    stderr,
                    overdue,
                };
                self.tasks.insert(id, task);
            }
            Event::Signal { task, through_run } => {
                let task = self.task_mut(task)?;
                task.shaken_ns = task.shaken_ns.min(at_ns);
                *(if through_run { &mut task.stopped_ns } else { &mut task.interrupted_ns }) =
                    at_ns;
            }
            Event::Quit { task, status, on_purpose } => {
                self.task_mut(task)?.quit = Some((at_ns, status, on_purpose));
            }
            Event::Exit { task, status, stderr } => {
                let task = self.task_mut(task)?;
                (task.exit, task.stderr) = (Some((at_ns, status)), stderr);
            }
            Event::Overdue { task } => self.task_mut(task)?.overdue = true,
            Event::GaveUp { paths } => self.given_up.extend(paths),
            Event::Handle { task, handle: id, path } => {
                self.task_mut(task)?;
                self.handles.insert(id, Handle { id, task, path, calls: Vec::new() });
            }
            Event::Call { handle, op } => {
                self.calls_mut(handle)?.push(Call {
                    op,
                    began_ns: at_ns,
                    ended_ns: NEVER,
                    outcome: None,
                });
            }
            Event::Return { handle, began_ns, outcome } => {
                let call = self.calls_mut(handle)?.last_mut().context("a return with no call")?;
                (call.began_ns, call.ended_ns, call.outcome) = (began_ns, at_ns, Some(outcome));
            }
            event => return Ok(Some(Line { at_ns, event })),
        }
        Ok(None)
    }

    fn task_mut(&mut self, task: u64) -> Result<&mut Task> {
        self.tasks.get_mut(&task).with_context(|| format!("task {task} was never launched"))
    }

    fn calls_mut(&mut self, handle: u64) -> Result<&mut Vec<Call>> {
        let found = self.handles.get_mut(&handle);
        Ok(&mut found.with_context(|| format!("handle {handle} has no path"))?.calls)
    }

    fn add_fault(&mut self, Line { at_ns, event }: Line) {
        for trouble in self.troubles.iter_mut().filter(|trouble| trouble.calm_ns == NEVER) {
            let healed = trouble.healed_ns != NEVER;
            match &event {
                Event::Retired { node } if *node == trouble.node => trouble.retired_ns = at_ns,
                Event::Heal { node } if *node == trouble.node && !healed => {
                    trouble.healed_ns = at_ns
                }
                Event::Calm if healed => trouble.calm_ns = at_ns,
                _ => {}
            }
        }
        if let Event::Fault { fault, node, since_ns } = event {
            let (in_force_ns, [retired_ns, healed_ns, calm_ns]) = (at_ns, [NEVER; 3]);
            let trouble =
                Trouble { fault, node, since_ns, in_force_ns, retired_ns, healed_ns, calm_ns };
            self.troubles.push(trouble);
        }
    }

    pub fn task_of(&self, handle: &Handle) -> &Task {
        &self.tasks[&handle.task]
    }

    /// Whether `first` may have come before `second`, given that clocks differ.
    pub fn may_precede(&self, first_ns: i64, second_ns: i64) -> bool {
        first_ns != NEVER && first_ns - self.limits.skew.as_nanos() as i64 <= second_ns
    }

    pub fn surely_precedes(&self, first_ns: i64, second_ns: i64) -> bool {
        first_ns != NEVER && !self.may_precede(second_ns, first_ns)
    }

    /// The faults that may have been felt between two times.
    pub fn troubles_during(&self, from_ns: i64, to_ns: i64) -> impl Iterator<Item = &Trouble> {
        self.troubles.iter().filter(move |trouble| {
            let lasts =
                if trouble.fault == Fault::Harmless { trouble.healed_ns } else { trouble.calm_ns };
            self.may_precede(trouble.since_ns, to_ns) && self.may_precede(from_ns, lasts)
        })
    }

    /// From when on a fault excuses this task's errors.
    pub fn excused_from_ns(&self, task: &Task) -> i64 {
        let excuses = |trouble: &&Trouble| match trouble.fault {
            Fault::Harmless => false,
            Fault::Crash | Fault::Silence => trouble.node == task.node,
            Fault::Turmoil | Fault::Disaster | Fault::Blackout => true,
        };
        let troubles = self.troubles_during(task.launched_ns, task.exited_ns());
        troubles.filter(excuses).map(|trouble| trouble.since_ns).min().unwrap_or(NEVER)
    }

    pub fn is_excused(&self, handle: &Handle, call: &Call) -> bool {
        self.may_precede(self.excused_from_ns(self.task_of(handle)), call.ended_ns)
    }

    pub fn is_interrupted(&self, handle: &Handle, call: &Call) -> bool {
        call.errno() == Some(EINTR) && self.task_of(handle).interrupted_ns < call.ended_ns
    }

    /// The longest stretch between two times in which no fault may have held up this node's calls.
    pub fn longest_calm(&self, node: &str, from_ns: i64, to_ns: i64) -> Duration {
        let (mut longest_ns, mut calm_from_ns) = (0, from_ns);
        let mut troubles: Vec<_> = self.troubles_during(from_ns, to_ns).collect();
        troubles.sort_by_key(|trouble| trouble.since_ns);
        for trouble in troubles {
            longest_ns = longest_ns.max(trouble.since_ns.saturating_sub(calm_from_ns));
            calm_from_ns = calm_from_ns.max(self.holds_up_until(trouble, node));
        }
        let longest_ns = longest_ns.max(to_ns.saturating_sub(calm_from_ns));
        Duration::from_nanos(longest_ns as u64).saturating_sub(self.limits.skew)
    }

    /// One other node is given up at the timeout. Anything worse may last until the cluster is calm.
    fn holds_up_until(&self, trouble: &Trouble, node: &str) -> i64 {
        let overlapping = self.troubles_during(trouble.since_ns, trouble.calm_ns);
        let is_alone = overlapping.filter(|other| other.fault != Fault::Harmless).count() == 1;
        let given_up_ns = trouble.in_force_ns + self.limits.timeout.as_nanos() as i64;
        match trouble.fault {
            Fault::Harmless if trouble.node != node => trouble.healed_ns.min(given_up_ns),
            Fault::Harmless => trouble.healed_ns,
            Fault::Crash | Fault::Silence if is_alone && trouble.node != node => {
                trouble.calm_ns.min(given_up_ns)
            }
            _ => trouble.calm_ns,
        }
    }

    /// Whether what was begun at one time, and committed by the next, may have been lost by the last.
    pub fn disaster_between(&self, from_ns: i64, committed_ns: i64, to_ns: i64) -> bool {
        let on_disk_ns = committed_ns.saturating_add(self.limits.to_disk.as_nanos() as i64);
        self.troubles_during(from_ns, to_ns).any(|trouble| match trouble.fault {
            Fault::Blackout => !self.surely_precedes(on_disk_ns, trouble.since_ns),
            fault => fault == Fault::Disaster,
        })
    }

    /// Says which call this is, in terms that find it in the record and in the servers' logs.
    pub fn describe(&self, handle: &Handle, call: &Call) -> String {
        let Task { step, node, .. } = self.task_of(handle);
        let (path, id, op, began) = (&handle.path, handle.id, call.op, clock(call.began_ns));
        let result = match &call.outcome {
            Some(outcome) => format!("gave {outcome:?} at {}", clock(call.ended_ns)),
            None => "never returned".to_owned(),
        };
        format!("{path}: {step:?} on {node}, handle {id}: {op:?} at {began} {result}")
    }
}

pub fn clock(at_ns: i64) -> String {
    let time = UNIX_EPOCH + Duration::from_nanos(at_ns.max(0) as u64);
    humantime::format_rfc3339_micros(time).to_string()[11..].to_owned()
}
