//! What tells one task from another, and what the root group remembers of one that failed.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{Name, NodeId, StepState, TaskId};

/// The most bytes of a command line that are kept, so that it can be run again.
pub const MAX_COMMAND_BYTES: usize = 4096;

/// The most bytes of a failed task's standard error that are kept.
pub const MOST_LAST_WORDS: usize = 1024;

/// What the record of a failed task takes, without its names.
const RECORD_BYTES: usize = 400;

/// How a task was started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// The same for a task and its repeats.
    pub key: u64,
    /// Tasks that share this and differ in `key` are surely different: both have an id, or they are
    /// ranks of one command.
    pub family: Option<u64>,
    /// From `weir run --task`.
    pub id: Option<Name>,
    /// The launcher's variables that give its array index and its rank, with their values.
    pub rank: Vec<(String, Name)>,
    /// Empty if it is longer than [`MAX_COMMAND_BYTES`].
    pub command: Vec<Name>,
    /// Its working directory.
    pub dir: Name,
    /// From `weir run --wait-for-retries`.
    #[serde(default)]
    pub waits_for_retries: bool,
    #[serde(default)]
    pub setting: Setting,
    /// Set if `weir work` has started it.
    #[serde(default)]
    pub claim: Option<crate::Claim>,
    /// Its programs may outlast their node's loss, and then go on as a task that `resumes` it.
    #[serde(default)]
    pub may_come_back: bool,
    /// The number of the lost attempt whose programs it goes on with.
    #[serde(default)]
    pub resumes: Option<u64>,
}

/// What a task was given besides its command line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    /// The [`digest`] of its working directory, from the top of the mount if it is in one.
    pub place: u64,
    /// That directory, if so.
    pub in_mount: Option<Name>,
    /// Those of its launchers' variables that are not in [`Launch::rank`].
    pub launcher: Vec<(String, Name)>,
    /// A word `NAME=DIGEST` for each of its other variables, whose values may be secret.
    pub variables: String,
    pub input: Stdin,
    /// The file in a mount that its standard output went to, and whether it was added to.
    pub output: Option<(Name, bool)>,
    /// Whether it printed from the start of that file, which others may have gone on with.
    #[serde(default)]
    pub shares_output: bool,
    /// Whether they may have done so while it ran.
    #[serde(default)]
    pub shares_at_once: bool,
    /// Whether its standard input was an empty pipe. Its node may be lost before it logs the first write to that.
    #[serde(default)]
    pub may_be_fed: bool,
    /// Whether that was a pipe with bytes. If it has left them, they may be its own or its caller's.
    #[serde(default)]
    pub was_fed: bool,
    /// Whether it could read a file or a pipe by a descriptor above 2.
    #[serde(default)]
    pub has_other_inputs: bool,
}

/// Where a task's standard input came from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Stdin {
    /// Nothing was there to be read.
    #[default]
    Empty,
    File(Name),
    /// It had bytes that cannot be read again.
    Spent,
}

/// What a committed file keeps of the task that wrote it, so that a repeat knows it for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// Enough of [`Attempt::key`] to spare most other tasks a question to the root group.
    key: u32,
    pub number: u64,
}

/// One run of a task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// [`Launch::key`].
    pub key: u64,
    /// The root group's version at its start. So it is unique, and greater for a later one.
    pub number: u64,
    /// The [`digest`] of its step's name.
    pub step: u64,
}

/// The root group's answer to the start of a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Started {
    pub attempt: Attempt,
    /// Whether it repeats a task that has failed, or has an id and so repeats any that had it.
    pub is_retry: bool,
    /// Its step's state, now that it runs. For a task that has reopened a step after its success, the state before.
    pub step: StepState,
    /// Whether a task with its name succeeded before a reset, and may have inputs that are still kept.
    #[serde(default)]
    pub had_success: bool,
    /// Earlier releases have stored answers with this. Nothing reads it.
    #[serde(default)]
    pub has_peers: bool,
    /// Whether it has an id that no task of its step is known to have had.
    #[serde(default)]
    pub is_new_id: bool,
    /// When its step was last reset. Its node's roster may not show that yet.
    #[serde(default)]
    pub night_began: u64,
    /// For a retry without an id, the numbers of the attempts with its key that still ran. It repeats
    /// none of them, however they end.
    #[serde(default)]
    pub beside: Vec<u64>,
    /// Whether it has taken the place of a task that had succeeded.
    #[serde(default)]
    pub is_repeat: bool,
    /// Its earlier attempts that still run. It must not begin until none does.
    #[serde(default)]
    pub earlier: Vec<TaskId>,
    /// The pattern of its step's workers, if it has no claim and its id is one of their matches. It is
    /// then an attempt like theirs.
    #[serde(default)]
    pub each: Option<Arc<str>>,
    /// The last node that was lost with a task of its step, which it may repeat under any name. It must not
    /// begin until every shard refuses that node.
    #[serde(default)]
    pub lost: Option<crate::Incarnation>,
    /// Whether it is known to be the first run with its id, but for successes before the last reset.
    #[serde(default)]
    pub is_first: bool,
    /// Whether any success of its step is remembered to have had [side inputs](crate::QueueQuery::SideInputs).
    #[serde(default)]
    pub has_side_inputs: bool,
}

/// What a task's node says of it at its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// In logs of root editions 0 to 2: the [`digest`] of each path that it wrote, in ascending order.
    pub outputs: Vec<u64>,
    /// The numbers of the attempts whose failed files it wrote again.
    pub mended: Vec<u64>,
    /// Why it failed: a clause such as "it exited with status 1".
    pub cause: String,
    /// The first path for which it was given an error in place of another task's bytes or names.
    pub input: Option<Name>,
    pub at_ns: i64,
    /// The `until-read` files that it has read through. [`RootOp::Marked`](crate::RootOp::Marked) must follow.
    #[serde(default)]
    pub read: Vec<crate::GenId>,
    /// Whether it was taken for a retry, and has shown itself to be another task.
    #[serde(default)]
    pub has_peers: bool,
    /// As old as `outputs`, like the next: the attempts whose committed files it wrote again.
    #[serde(default)]
    pub rewrote: Vec<u64>,
    /// If it wrote nothing, those whose files it looked at.
    #[serde(default)]
    pub saw: Vec<u64>,
    /// Whether it leaves files growing. [`RootOp::Settle`](crate::RootOp::Settle) must follow.
    #[serde(default)]
    pub is_provisional: bool,
    /// Whether it is known to have read nothing from its standard input.
    #[serde(default)]
    pub has_left_input: bool,
    /// Set if `weir work` has started it.
    #[serde(default)]
    pub attempt: Option<Box<crate::AttemptEnd>>,
    #[serde(default)]
    pub caveats: Caveats,
    /// The end of its standard error, if it has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_words: Option<Name>,
}

/// What a success comes with, from [`Level::SETTLED`](crate::Level::SETTLED) on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Caveats {
    /// It is provisional, and not only for files that its script has open.
    pub holds_directories: bool,
    /// Its `weir run` may be killed and run again while it is on its way. If a run that could be that
    /// one is known, it is refused with [`Refusal::Changed`](crate::Refusal::Changed), and its node looks again.
    pub may_be_overtaken: bool,
}

/// A task that failed or was lost, and whose place no repeat has taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedTask {
    pub step: Arc<str>,
    /// [`Attempt::number`].
    pub number: u64,
    pub node: NodeId,
    pub launch: Launch,
    /// As in [`Ending`], like the next two.
    pub cause: String,
    pub input: Option<Name>,
    pub at_ns: i64,
    pub prospect: Prospect,
    /// Whether it has no id, and other tasks are known to have had its key, as a queue's workers do.
    #[serde(default)]
    pub has_peers: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_words: Option<Name>,
}

impl FailedTask {
    /// Ends the cause of one that was running on a node that was lost.
    pub const LOST: &str = "was lost";
    /// Starts the cause of a provisional success that a file's failure has taken back.
    pub const TAKEN_BACK: &str = "it exited 0, and then";
    /// Ends the cause of one that its node's loss has.
    pub const LOST_TOO_SOON: &str = "before its files committed";

    /// Whether it had done all its work.
    pub fn had_succeeded(&self) -> bool {
        self.cause.starts_with(Self::TAKEN_BACK) || self.cause.ends_with(Self::LOST_TOO_SOON)
    }
}

/// Whether a failed task is to be run again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Prospect {
    Awaited,
    /// A task has started since that may be its retry: under another command line, or as a peer.
    MaybeRetried,
    /// The operator has said that no retry will come.
    WrittenOff,
    /// It has just been lost, and [may come back](Launch::may_come_back). Till then it does not end its step.
    MayComeBack,
}

impl Launch {
    pub fn new(
        step: &str,
        id: Option<Name>,
        rank: Vec<(String, Name)>,
        mut command: Vec<Name>,
        dir: Name,
    ) -> Self {
        let of_step = digest(0, [step.as_bytes()]);
        let (key, family) = match &id {
            Some(id) => (task_key(step, id), Some(of_step)),
            None => {
                let of_command = digest(of_step, command.iter().map(|word| &word[..]));
                // Slurm gives rank 0 to a job's script too, and a login has none.
                let last = rank.iter().rposition(|(_, value)| &value[..] != b"0");
                let values = rank[..last.map_or(0, |last| last + 1)].iter();
                let key = digest(of_command, values.map(|(_, value)| &value[..]));
                (key, (!rank.is_empty()).then_some(of_command))
            }
        };
        if bytes_of(&command) > MAX_COMMAND_BYTES {
            command.clear();
        }
        let setting = Setting::default();
        Self { key, family, id, rank, command, dir, setting, ..Self::default() }
    }

    /// Tasks of one step that have the same name are one task: its id, or else its command line,
    /// rank and directory.
    pub fn name(&self) -> u64 {
        match self.id {
            Some(_) => self.key,
            None => digest(self.key, [&self.setting.place.to_le_bytes()[..]]),
        }
    }

    /// Whether nothing says that `other` was given other work. Only an id makes that sure.
    pub fn is_like(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.setting, &other.setting);
        self.key == other.key
            && (self.id.is_some()
                || [ours.place, theirs.place].contains(&0)
                || ours.place == theirs.place && ours.agrees_with(theirs))
    }

    /// Whether this could be `other` under another command line.
    pub fn may_be(&self, other: &Self) -> bool {
        self.family.is_none() || self.family != other.family
    }
}

impl Setting {
    /// Their names, and the digests of their values.
    pub fn variables(&self) -> impl Iterator<Item = (&str, &str)> {
        variables(&self.variables)
    }

    /// Whether no variable has another value in `other`. A start may ask this of thousands of failed
    /// tasks, so it goes straight to the first word that differs, which mostly decides.
    fn agrees_with(&self, other: &Self) -> bool {
        const STRIDE: usize = 32;
        let [ours, theirs] = [self, other].map(|it| it.variables.as_bytes());
        let strides = ours.chunks_exact(STRIDE).zip(theirs.chunks_exact(STRIDE));
        let same = STRIDE * strides.take_while(|(ours, theirs)| ours == theirs).count();
        let from = ours[..same].iter().rposition(|&byte| byte == b' ').unwrap_or(0);
        let [ours, theirs] = [self, other].map(|it| variables(&it.variables[from..]));
        match ours.clone().zip(theirs.clone()).find(|(ours, theirs)| ours != theirs) {
            None => true,
            Some((ours, theirs)) if ours.0 == theirs.0 => false,
            Some(_) => {
                let theirs = BTreeMap::from_iter(theirs);
                { ours }.all(|(name, value)| theirs.get(name).is_none_or(|&other| other == value))
            }
        }
    }
}

fn variables(words: &str) -> impl Iterator<Item = (&str, &str)> + Clone {
    words.split(' ').filter_map(|word| word.split_once('='))
}

impl Started {
    /// Whether it may repeat a task, whatever became of that.
    pub fn has_run_before(&self) -> bool {
        self.is_repeat || self.had_success || self.is_retry && !self.is_new_id
    }
}

impl Signature {
    /// Whether it may be that of an earlier run of the task that `later` is a run of.
    pub fn may_precede(self, later: Attempt) -> bool {
        self.key == later.signature().key && self.number < later.number
    }
}

impl Attempt {
    /// Stands for a program outside `weir run`, which never succeeds. It has no number, so the clock dates it.
    pub fn nobody(at_ns: i64) -> Self {
        Self { key: 0, number: at_ns as u64, step: 0 }
    }

    /// When the program wrote, if this stands for one outside `weir run`.
    pub fn nobodys_time_ns(self) -> Option<i64> {
        ((self.key, self.step) == (0, 0)).then_some(self.number as i64)
    }

    pub fn is_of(self, step: &str) -> bool {
        self.step == digest(0, [step.as_bytes()])
    }

    pub fn signature(self) -> Signature {
        Signature { key: self.key as u32, number: self.number }
    }

    /// Whether `self` is an earlier run of the task that `later` is a run of.
    pub fn precedes(self, later: Self) -> bool {
        self.key == later.key && self.number < later.number
    }
}

impl FailedTask {
    /// About what it takes in memory.
    pub fn heap_bytes(&self) -> usize {
        let Launch { id, command, dir, setting, .. } = &self.launch;
        let names = id.iter().chain([dir]).chain(&self.input).chain(&self.last_words);
        RECORD_BYTES
            + bytes_of(command)
            + 32 * command.len()
            + bytes_of(names)
            + setting.variables.len()
    }
}

fn bytes_of<'a>(words: impl IntoIterator<Item = &'a Name>) -> usize {
    words.into_iter().map(|word| word.len() + 1).sum()
}

/// The [`Launch::key`] of a task with an id.
pub fn task_key(step: &str, id: &[u8]) -> u64 {
    digest(!digest(0, [step.as_bytes()]), [id])
}

/// A hash that is the same in every release, since logs hold it.
pub fn digest<'a>(seed: u64, words: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(seed, 0);
    for word in words {
        hasher.write(&(word.len() as u64).to_le_bytes());
        hasher.write(word);
    }
    hasher.finish()
}
