//! What is left of noticing that a task took part of a file for the whole: it no longer can.

#[derive(Default)]
pub(crate) struct Prefixes;

impl Prefixes {
    pub async fn judge(&self) -> Option<std::sync::Arc<str>> {
        None
    }
}
