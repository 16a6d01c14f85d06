//! A streamed directory's names, in the order of their commits. A node's listings share them.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared, TryFutureExt};
use parking_lot::Mutex;
use weir_core::{DirId, DirView, Entry, Name, State, Topic};
use weir_rules::DirRule;

use crate::awaiting::await_fired;
use crate::error::Result;
use crate::listing::in_place::while_in_place;
use crate::listing::item::Item;
use crate::{Fs, Host};

pub struct Stream<H: Host> {
    dir: DirId,
    pub rule: DirRule,
    /// The outcome is kept, because a signal may cut a wait short after it has been polled.
    fired: Shared<BoxFuture<'static, Result<()>>>,
    /// Held by the one listing that waits for all.
    changes: tokio::sync::Mutex<H::Watch>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    /// Only ever appended to, so a position in it is a stable offset.
    items: Vec<Item>,
    listed: HashSet<Name>,
    end: Option<Result<()>>,
}

impl<H: Host> Stream<H> {
    pub fn new(node: &Fs<H>, dir: DirId, path: &Name, rule: &DirRule) -> Self {
        let (changes, kept_rule) = (node.watch_names(dir).into(), rule.clone());
        let (node, path, rule) = (node.clone(), path.clone(), rule.clone());
        let fired = FutureExt::boxed(async move {
            let fired = await_fired(&node, dir, &path, &rule).err_into();
            let end = while_in_place(&node, dir, &path, fired).await;
            node.sync(Topic::Dir(dir)).await;
            end
        });
        Self { dir, rule: kept_rule, fired: fired.shared(), changes, names: Mutex::default() }
    }

    pub fn wait_limit(&self) -> Option<Duration> {
        self.rule.wait_limit
    }

    pub fn is_true_to(&self, view: &DirView) -> bool {
        let is_there = |item: &Item| {
            let entry = view.get(&item.name).filter(|entry| entry.inode == item.inode);
            entry.is_some_and(|entry| self.is_due(view, &item.name, &entry, false))
        };
        self.fired.peek().is_none() && self.names.lock().items.iter().all(is_there)
    }

    fn is_due(&self, view: &DirView, name: &Name, entry: &Entry, with_failed: bool) -> bool {
        entry.file().is_none_or(|file| match file.current.state {
            // It had committed when the rule fired, or had failed, and is being written again.
            State::Growing => (with_failed || view.info().fired) && self.rule.counts(name),
            State::Failed(_) => with_failed,
            _ => true,
        })
    }

    /// Adds the new names among `names`, or among all.
    pub fn add(&self, view: &DirView, names: Option<&[Name]>, with_failed: bool) {
        let Names { items, listed, .. } = &mut *self.names.lock();
        let add = |(name, entry): (Name, Entry)| {
            if self.is_due(view, &name, &entry, with_failed) && listed.insert(name.clone()) {
                items.push(Item::of((name, entry)));
            }
        };
        let named = |name: &Name| Some((name.clone(), view.get(name)?));
        match names {
            Some(names) => names.iter().filter_map(named).for_each(add),
            None => view.entries().for_each(add),
        }
    }

    /// Waits until there is a name at `position`, or the listing has ended before it. If this is
    /// cut short, the last scan finds what it dropped.
    pub async fn reach(&self, node: &Fs<H>, position: usize) -> Result<()> {
        let reached = || {
            let names = self.names.lock();
            if position < names.items.len() { Some(Ok(())) } else { names.end.clone() }
        };
        loop {
            if let Some(end) = reached() {
                return end;
            }
            let mut changes = self.changes.lock().await;
            if let Some(end) = reached() {
                return end;
            }
            let (names, end) = tokio::select! {
                biased;
                end = self.fired.clone() => (None, Some(end)),
                names = H::changed_names(&mut changes) => (names, None),
            };
            node.look(self.dir, |view| self.add(view, names.as_deref(), end.is_some())).await;
            self.names.lock().end = end;
        }
    }

    pub fn offer(&self, first: usize, is_full: impl FnMut(&Item) -> bool) {
        self.names.lock().items.iter().skip(first).any(is_full);
    }
}
