//! What is kept only for the logs of earlier [editions](crate::ROOT_EDITION), which must replay as they first ran.

mod inherited;
mod repeats;
mod successes;

pub(super) use successes::Successes;
