//! Ending a look for a name that nothing says will ever come.

use std::future::pending;

use weir_core::{DirView, Name};

use crate::awaiting::source::{Source, TROUBLE_LIMIT};
use crate::awaiting::unmet::Why;
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

/// Returns if a look for `path` is probably for an optional file, and only a person could end it: its
/// rule does not spell it out, its step has no `tasks`, and its directory has long been left alone.
pub async fn gone_quiet(node: &Fs<impl Host>, path: &Name) -> Why {
    let sources = Source::all(node, path);
    let is_vague = node.pipeline().takes_any_name(path) || sources.iter().any(Source::is_anybody);
    if !is_vague || sources.iter().all(|source| source.has_an_end(node)) {
        return pending().await;
    }
    let last_change = async || {
        let (Walk::Missing(place) | Walk::Found(place, _)) = walk(node, path, false).await.ok()?;
        let changed = |view: &DirView| view.entries().next().map(|_| view.changed_ns());
        node.look(place.dir, changed).await.filter(|_| place.path == *path)
    };
    same_for(|| node.sleep(TROUBLE_LIMIT), last_change).await;
    Why::Undecided
}

/// Returns once `look` has given the same `Some` twice, with a `rest` between.
async fn same_for<R: Future, F: Future<Output = Option<i64>>>(
    rest: impl Fn() -> R,
    look: impl Fn() -> F,
) {
    let mut before = look().await;
    loop {
        rest().await;
        let now = look().await;
        if now.is_some() && std::mem::replace(&mut before, now) == now {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_dir_is_quiet_only_when_it_holds_something_and_stays_the_same() {
        let (changes, looks) = ([None, None, Some(1), Some(2), Some(2), Some(3)], Cell::new(0));
        let look = || std::future::ready(changes[looks.replace(looks.get() + 1)]);
        same_for(|| async {}, look).now_or_never().unwrap();
        assert_eq!(looks.get(), 5);
    }
}
