//! Noticing that `weir apply` has changed what a wait goes by.

use std::future::pending;
use std::time::Duration;

use crate::awaiting::source::Source;
use crate::{Fs, Host};

/// Returns once new rules make `read` give something other than `old`.
pub(super) async fn changed<T: PartialEq>(node: &Fs<impl Host>, old: &T, read: impl Fn() -> T) {
    let (mut changes, mut seen) = (node.roster_changes(), None);
    loop {
        let version = Some(node.roster(|roster| roster.rules.version));
        if std::mem::replace(&mut seen, version) != version && read() != *old {
            return;
        }
        if changes.changed().await.is_err() {
            return pending().await;
        }
    }
}

/// Returns once new rules make `read` give other writers or limits than `old` has.
pub(super) async fn sources_changed(
    node: &Fs<impl Host>,
    old: &[Source],
    read: impl Fn() -> Vec<Source>,
) {
    let terms = |sources: &[Source]| -> Vec<(Option<String>, Option<Duration>)> {
        sources.iter().map(|source| (source.writer.clone(), source.limit)).collect()
    };
    changed(node, &terms(old), || terms(&read())).await
}
