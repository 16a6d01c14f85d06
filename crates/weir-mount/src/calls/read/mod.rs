//! READ. Most are answered in [`direct`], and the rest in [`waiting`].

pub mod bookkeeping;
pub mod direct;
pub mod recycle;
pub mod waiting;
