//! Waiting for a path to exist, to commit or to fire, and knowing when it never will.

mod links;
mod new_rules;
mod parts;
mod paths;
mod quiet;
mod rewrites;
mod source;
mod unmet;
mod walk;
mod wanting;

pub use links::past_links;
pub use parts::denied_by;
pub use paths::{
    NO_STORE, are_committed, are_over, await_all, await_commit, await_entry, await_fired,
    await_inflows, await_settled, await_store, await_whole, end_holds, end_old_holds,
    main_file_committed, within,
};
pub use quiet::gone_quiet;
pub use rewrites::await_rewrite;
pub use source::{Source, TROUBLE_LIMIT};
pub use unmet::{Unmet, Why};
pub use walk::{Place, Walk, walk};
pub use wanting::{WANTED_FOR, wanting, wanting_to_write};
