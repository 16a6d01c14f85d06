//! Writers that go ahead of the log.
//!
//! Where a rule names a task's step as `writer` and has readers, who wait for the file anyway, the
//! task need not wait for the catalog to create the file, or to make or first use its directory. Each
//! such call is first tried in the ordinary way. Only if the catalog has not answered within
//! [`grace::GRACE`] is the call answered from what this node knows. The rest goes on behind it, and if the
//! log then refuses, the task fails.
//!
//! | Call | Answered ahead with |
//! |---|---|
//! | LOOKUP of a directory on the way | the entry in this node's view, or the directory that it is making |
//! | LOOKUP for the `mkdir` or the `O_CREAT` itself | `ENOENT`, if the view lacks the name |
//! | MKDIR | a placeholder, which becomes the directory's node id |
//! | CREATE | a file that grows before the log knows of it |
//! | `stat` and `access` of those | what was last seen |

pub mod file;
pub mod grace;
pub mod guesses;
pub mod mkdir;
pub mod readers;
pub mod small_files;
