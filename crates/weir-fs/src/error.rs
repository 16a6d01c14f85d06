//! Why a call failed, the errno that stands for it, and what it means for the caller's task.

use std::sync::Arc;

use weir_core::{Name, Refusal};
use weir_data_logic::{ReadError, WriteError};
use weir_rules::Pipeline;

use crate::awaiting::Why::{
    LeftOut, NeverWritten, NoLongerRuled, NoSuchPart, StepTroubled, Undecided, WaitLimit,
};
use crate::awaiting::{self, Unmet};

pub type Result<T> = std::result::Result<T, Error>;

/// Why a call on a path did not succeed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{why}")]
pub struct Error {
    pub path: Name,
    pub why: Why,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Why {
    /// An answer that any file system would give. It is not logged.
    #[error("{}", std::io::Error::from_raw_os_error(*.0))]
    Plain(i32),
    #[error("a signal interrupted the wait")]
    Interrupted,
    #[error("it failed: {0}")]
    Failed(Arc<str>),
    /// Trouble with a file that the caller writes. It fails that file, and not the task's others.
    #[error("{0}")]
    Output(Box<Why>),
    #[error("it was freed by its `keep` rule")]
    Freed,
    #[error("it was deleted or replaced while it was open")]
    Gone,
    #[error("what was read has been moved to {0}, and another file has its name")]
    Displaced(Name),
    #[error(
        "its reader stopped, or may stop unseen, at the size that `stat` gave while it grew; \
         `weir wait` waits for its commit"
    )]
    ReadShort,
    #[error("its rule says read_only, so its readers cannot change it")]
    ReadOnlyInput,
    #[error("no live node holds it")]
    Lost,
    #[error("an accepted loss may have taken some of its files; `weir expect` takes it as it is")]
    MayLackMembers,
    #[error("its bytes are damaged on every node that holds them")]
    Damaged,
    #[error("{0}")]
    Deadlock(Arc<str>),
    #[error("{0}")]
    Unmet(awaiting::Why),
    #[error("a file in it has failed")]
    MemberFailed,
    #[error(
        "this node's memory is full of files and stalled writes, \
         and its disk is full or failing, so the write has nowhere to wait"
    )]
    Crowded,
    #[error("this node has no room for it, and it cannot wait for any; `weir status` says why")]
    NoRoom,
    #[error(
        "the caller is left of a task that has failed or has lost its server; run the task again. \
         So is all that outlives a run with --task; start daemons outside `weir run`"
    )]
    Remnant,
    #[error("the caller lost its lock on {0} while its node was cut off; run the task again")]
    LockLost(Name),
    #[error(
        "the caller held a lock, or was started under one, before its node was cut off or \
         restarted; start it again from a process that held none"
    )]
    UnderLostLock,
    #[error(
        "the server cannot mark the lock's holder, and so could not stop it if the lock were \
         lost ({0}); take the lock inside `weir run`"
    )]
    Unmarked(Arc<str>),
    #[error(
        "the caller has locked this directory without weir's library, and such a lock keeps no other node out; \
         lock a file instead, or run a dynamically linked program under `weir run`"
    )]
    LocalLock,
    #[error("it has been written since this handle saw it; take a lock first, or open it again")]
    Outdated,
    #[error(
        "the server cannot tell which task the caller is in: \
         it is short of file descriptors, or /proc hides the caller from it"
    )]
    Unidentified,
    #[error(
        "{0} files are growing on this node, which is all that its memory can keep track of; \
         give it more, or have them commit sooner with `commit = \"close\"`"
    )]
    TooManyGrowing(u64),
    #[error(
        "{0} calls are waiting on this node, which is all that its memory can keep track of; give it more"
    )]
    TooManyWaiting(u64),
    #[error(
        "{0} locks are held on this node, which is all that its memory can keep track of; give it more"
    )]
    TooManyLocks(u64),
    #[error(
        "{0} files are open for reading on this node, which is all that its memory can keep track of; give it more"
    )]
    TooManyOpen(u64),
    #[error("weir has no way to change a file in place while it has a second name")]
    Linked,
    #[error("another node is writing it")]
    Busy,
    #[error("another step is writing it; `weir wait` waits for its commit")]
    OfOtherStep,
    #[error("another task is writing it, and a task of `weir work` must write its files alone")]
    OfAttempt,
    /// It can be read from its home meanwhile.
    #[error("its task writes it on another node, or outside its ranks")]
    OfKin(weir_core::GenId),
    #[error(
        "bytes of a streamed file are final once written; \
         with `stream = false` a program may go back and rewrite them"
    )]
    Rewrite,
    #[error(
        "its `bytes` rule was met, so it is committed; \
         with `commit = \"close\"` or `\"exit\"` a program may go on writing"
    )]
    Complete,
    #[error("it would be longer than its `bytes` rule allows")]
    TooBig,
    #[error("its size is not known before it commits; a `bytes` rule declares one")]
    SizeUnknown,
    #[error("{0}; trying again will find what has the name now")]
    Stale(&'static str),
    #[error("its store has changed since this task looked into it; run the task again")]
    StoreChanged,
    #[error("another task is making a version of its store")]
    StoreBusy,
    #[error("only a task can change a store; run the program under `weir run`")]
    StoreNeedsTask,
    /// With the lines that the rules lack.
    #[error("{0}")]
    Undeclared(Arc<str>),
    #[error("weir has no {0}")]
    Unsupported(&'static str),
    #[error("{0}")]
    Refused(Refusal),
}

/// What an error means for the task that is given it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A disk might have said the same, or the file that it concerns has failed for it.
    None,
    /// Another writer is in the way. Programs expect that of `open`, and of no other call.
    Rival,
    /// No disk would refuse this change, so a script may not notice that it is missing.
    LostChange,
    /// It stands in for another task's bytes or names. Too many programs take it for their end.
    LostInput,
}

impl Error {
    /// The errno that a program gets for this.
    pub fn errno(&self) -> i32 {
        self.why.errno()
    }

    pub fn plain(errno: i32) -> Self {
        Self { path: Name::default(), why: Why::Plain(errno) }
    }
}

impl Why {
    pub fn at(self, path: &Name) -> Error {
        Error { path: path.clone(), why: self }
    }

    pub fn at_output(self, path: &Name) -> Error {
        match self {
            Self::Plain(_) | Self::Interrupted => self.at(path),
            _ => Self::Output(self.into()).at(path),
        }
    }

    pub fn harm(&self) -> Harm {
        match self {
            Self::Plain(_)
            | Self::Output(_)
            | Self::Unmet(NeverWritten(_) | LeftOut | NoSuchPart(_) | NoLongerRuled)
            | Self::Unsupported(_)
            | Self::ReadOnlyInput
            | Self::Crowded
            | Self::NoRoom
            | Self::TooManyGrowing(_)
            | Self::Refused(Refusal::CatalogFull | Refusal::CrossShard | Refusal::Invalid(_)) => {
                Harm::None
            }
            Self::Busy
            | Self::OfOtherStep
            | Self::OfAttempt
            | Self::OfKin(_)
            | Self::Refused(Refusal::Changed) => Harm::Rival,
            Self::Linked
            | Self::Rewrite
            | Self::Complete
            | Self::TooBig
            | Self::StoreBusy
            | Self::StoreNeedsTask
            | Self::Undeclared(_)
            | Self::Refused(Refusal::Fired) => Harm::LostChange,
            Self::Interrupted
            | Self::Failed(_)
            | Self::Freed
            | Self::Gone
            | Self::Displaced(_)
            | Self::ReadShort
            | Self::Lost
            | Self::MayLackMembers
            | Self::Damaged
            | Self::Deadlock(_)
            | Self::Unmet(_)
            | Self::MemberFailed
            | Self::Remnant
            | Self::TooManyWaiting(_)
            | Self::TooManyLocks(_)
            | Self::TooManyOpen(_)
            | Self::Unmarked(_)
            | Self::LocalLock
            | Self::LockLost(_)
            | Self::UnderLostLock
            | Self::Outdated
            | Self::Unidentified
            | Self::SizeUnknown
            | Self::Stale(_)
            | Self::StoreChanged
            | Self::Refused(_) => Harm::LostInput,
        }
    }

    fn errno(&self) -> i32 {
        match self {
            Self::Plain(errno) => *errno,
            Self::Output(why) => why.errno(),
            Self::Interrupted => libc::EINTR,
            Self::Freed | Self::Unmet(awaiting::Why::Forgotten) => libc::ENODATA,
            Self::Unmet(NeverWritten(_) | LeftOut | NoSuchPart(_) | NoLongerRuled) => libc::ENOENT,
            Self::Unmet(StepTroubled(_) | WaitLimit(_) | Undecided) => libc::ETIMEDOUT,
            Self::Stale(_) | Self::Outdated | Self::StoreChanged => libc::ESTALE,
            Self::Remnant => libc::ENOTCONN,
            Self::Deadlock(_) => libc::EDEADLK,
            Self::Busy | Self::OfOtherStep | Self::OfAttempt | Self::OfKin(_) | Self::StoreBusy => {
                libc::EBUSY
            }
            Self::Linked | Self::Rewrite | Self::Complete | Self::Unsupported(_) => libc::EPERM,
            Self::ReadOnlyInput => libc::EACCES,
            Self::TooBig => libc::EFBIG,
            Self::TooManyWaiting(_) => libc::ENOMEM,
            Self::TooManyOpen(_) => libc::ENFILE,
            Self::TooManyLocks(_) | Self::Unmarked(_) | Self::LocalLock => libc::ENOLCK,
            Self::SizeUnknown => libc::ESPIPE,
            Self::Crowded
            | Self::NoRoom
            | Self::TooManyGrowing(_)
            | Self::Refused(Refusal::CatalogFull) => libc::ENOSPC,
            Self::Refused(Refusal::Fired) | Self::StoreNeedsTask | Self::Undeclared(_) => {
                libc::EPERM
            }
            Self::Refused(Refusal::CrossShard) => libc::EXDEV,
            Self::Refused(Refusal::Changed) => libc::EBUSY,
            Self::Refused(Refusal::Invalid(_)) => libc::EINVAL,
            Self::Failed(_)
            | Self::Unidentified
            | Self::Gone
            | Self::Displaced(_)
            | Self::ReadShort
            | Self::Lost
            | Self::MayLackMembers
            | Self::LockLost(_)
            | Self::UnderLostLock
            | Self::Damaged
            | Self::MemberFailed
            | Self::Unmet(_)
            | Self::Refused(_) => libc::EIO,
        }
    }
}

impl From<Unmet> for Error {
    fn from(Unmet { path, why }: Unmet) -> Self {
        let why = match why {
            awaiting::Why::NotDir => Why::Plain(libc::ENOTDIR),
            awaiting::Why::Failed(cause) => Why::Failed(cause),
            awaiting::Why::Gone => Why::Gone,
            awaiting::Why::Lost => Why::Lost,
            awaiting::Why::MemberFailed => Why::MemberFailed,
            why => Why::Unmet(why),
        };
        Self { path, why }
    }
}

impl From<Refusal> for Why {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotFound => Self::Plain(libc::ENOENT),
            Refusal::Exists => Self::Plain(libc::EEXIST),
            Refusal::IsDir => Self::Plain(libc::EISDIR),
            Refusal::NotDir => Self::Plain(libc::ENOTDIR),
            Refusal::NotEmpty => Self::Plain(libc::ENOTEMPTY),
            Refusal::Busy { .. } => Self::Busy,
            Refusal::Fenced => Self::Remnant,
            Refusal::AlreadyFailed(failure) => Self::Failed(failure.cause.as_str().into()),
            other => Self::Refused(other),
        }
    }
}

impl From<ReadError> for Why {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Failed(failure) => Self::Failed(failure.cause.as_str().into()),
            ReadError::Gone => Self::Gone,
            ReadError::Lost | ReadError::Replaced => Self::Lost,
            ReadError::Damaged => Self::Damaged,
        }
    }
}

impl From<WriteError> for Why {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Full => Self::Plain(libc::ENOSPC),
            WriteError::Crowded => Self::Crowded,
            WriteError::NoRoom => Self::NoRoom,
            WriteError::Rewrite => Self::Rewrite,
            WriteError::Scattered => Self::Unsupported(
                "way to give a `bytes` rule to a file that has been written in thousands of scattered parts",
            ),
            WriteError::TooBig => Self::TooBig,
            WriteError::Sealed => Self::Complete,
            WriteError::Abandoned => Self::Refused(Refusal::Retired),
            WriteError::Deleted => Self::Gone,
            WriteError::Damaged => Self::Damaged,
        }
    }
}

/// The rule that bears on `path`, for a line in the log.
pub fn describe_rule(pipeline: &Pipeline, path: &Name) -> String {
    let dir_rule = |path| pipeline.dir_rule(path).map(ToString::to_string);
    (pipeline.store_top(path).and_then(dir_rule))
        .or_else(|| pipeline.file_rule(path).map(ToString::to_string))
        .or_else(|| dir_rule(path))
        .or_else(|| dir_rule(path.split().0))
        .unwrap_or_else(|| "no rule".into())
}
