//! Why a wait has ended without what it was for.

use std::sync::Arc;
use std::time::Duration;

use weir_core::Name;

pub(super) type Result<T> = std::result::Result<T, Unmet>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{why}")]
pub struct Unmet {
    pub path: Name,
    pub why: Why,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Why {
    #[error("a name on the way to it is not a directory")]
    NotDir,
    #[error("it failed: {0}")]
    Failed(Arc<str>),
    #[error("it was deleted or replaced while it was open")]
    Gone,
    #[error("no live node holds it")]
    Lost,
    #[error("it does not exist, and its writer step {0:?} has succeeded")]
    NeverWritten(String),
    #[error("it does not exist, and its directory's rule has fired")]
    LeftOut,
    #[error("it does not exist, and {0}, of which it would be a part, has committed")]
    NoSuchPart(Name),
    #[error("it may have been freed by its `keep` rule, since its folder has forgotten such names")]
    Forgotten,
    #[error(
        "more inputs can come in it, and this program's listing cannot wait for them; \
         give the folder a directory rule, or add the step to `poll`"
    )]
    Unfilled,
    #[error(
        "nothing says when its last input has come, since their rule has no `writer`; give it one, \
         give the folder a directory rule, or add the reading step to `poll`"
    )]
    Endless,
    #[error(
        "it may or may not come, and nothing has changed in its folder for 10 minutes; \
         if it is optional, narrow the rule's `path` or add the step to `poll`; \
         if not, give the writer step `tasks` or the rule a `wait_limit`"
    )]
    Undecided,
    #[error("its rule has not fired, and its writer step {0:?} has succeeded")]
    NeverFired(String),
    #[error(
        "its writer step {0:?} had succeeded before it was made, or has written nothing in it since \
         the last `weir reset`; that command starts another night, `weir finish` ends the step anew, \
         and `weir expect` fires the directory as it is"
    )]
    MadeLate(String),
    #[error("its writer step {0:?} has failed")]
    StepFailed(String),
    #[error("its writer step {0:?} has had a lost or failed task for 10 minutes, with no retry")]
    StepTroubled(String),
    #[error("the wait reached its wait_limit of {0:?}")]
    WaitLimit(Duration),
    #[error("a file in it has failed, or its writer has removed one since it fired")]
    MemberFailed,
    #[error(
        "a task has taken a member out of it, or has changed it after its flag or its step's end, and that task has not succeeded since; \
         run the task again, or go on without the file with `weir expect`"
    )]
    MemberTaken,
    #[error("{0}")]
    Unfinished(String),
    #[error("it does not exist, and the new rules name no step that is to write it")]
    NoLongerRuled,
    #[error("it waits for {0}, and {1}")]
    Prerequisite(Name, Box<Why>),
}

impl Why {
    pub fn at(self, path: &Name) -> Unmet {
        Unmet { path: path.clone(), why: self }
    }
}
