//! What a listed reader waits for before it is shown another step's name.
//!
//! | Module | The input is |
//! |---|---|
//! | [`missing`] | not there yet |
//! | [`unfinished`] | still being written |
//! | [`retry`] | failed, and may be written again |
//! | [`restored`] | an older version that is put back for a retry, or one that committed before its task ended |
//! | [`short`] | in a directory that may fire without it |
//! | [`store`] | a store, or a name in one |

pub mod missing;
pub mod restored;
pub mod retry;
pub mod short;
pub mod store;
pub mod unfinished;
