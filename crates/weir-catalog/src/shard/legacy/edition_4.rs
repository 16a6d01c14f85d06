//! What a retry meant by a create, up to edition 4.

use crate::{Author, File, Over};

/// Before edition 5, a retry saw its task's failed file as it was before. So it could replace what it had not seen.
pub(in crate::shard) fn as_meant(over: Over, author: Option<Author>, old: &File) -> Over {
    let Some(Author::Task(retry)) = author else { return over };
    let is_own = old.current.failed_attempts().any(|failed| failed.precedes(retry));
    let seen = old.previous.as_ref().map_or(Over::Nothing, |it| Over::Generation(it.id));
    if is_own && over == seen { Over::Generation(old.current.id) } else { over }
}
