//! READ. Most are answered in [`direct`], and the rest in [`checked`].

pub mod bookkeeping;
pub mod checked;
pub(crate) mod diagnostic;
pub(crate) mod direct;
pub mod recycle;
pub mod short;
