//! Reading the log through the views, for decisions that cannot be undone.
//!
//! A view trails the log, and may still show what was deleted before the event that prompts a
//! decision. So it counts only once it has caught up with a sync that was asked for after that event.

use super::Views;
use crate::client::{Asker, Client};
use crate::{DirId, DirView, Entry, Kind, Name, Query, Request, Topic};
use weir_proto::outbox::Outbox;

/// Orders syncs against the events that call for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

/// One view's.
#[derive(Default)]
pub(super) struct Syncs {
    last_asked: Moment,
    /// When the last one that is answered was asked, and the version that it gave.
    answered: (Moment, u64),
}

/// Looks at views, and notes whether each has all that was logged before a moment.
pub struct Proof<'a> {
    views: &'a mut Views,
    client: &'a mut Client,
    out: &'a Outbox,
    /// With `None` it goes by the views as they are, and never holds.
    since: Option<Moment>,
    holds: bool,
}

impl Views {
    pub fn moment(&mut self) -> Moment {
        self.moment.0 += 1;
        self.moment
    }

    /// Takes the answer to [`Asker::Proof`].
    pub fn proved(&mut self, topic: Topic, version: Option<u64>) {
        if let Some((view, version)) = self.views.get_mut(&topic).zip(version) {
            view.syncs.answered = (view.syncs.last_asked, version);
        }
        self.changes += 1;
    }
}

impl<'a> Proof<'a> {
    pub fn new(
        views: &'a mut Views,
        client: &'a mut Client,
        out: &'a Outbox,
        since: Option<Moment>,
    ) -> Self {
        Self { views, client, out, since, holds: since.is_some() }
    }

    /// If not, the syncs that it lacks are on their way.
    pub fn holds(&self) -> bool {
        self.holds
    }

    fn rest_on(&mut self, topic: Topic) {
        let Some(since) = self.since else { return };
        let now = self.views.moment;
        let view = self.views.whole(topic, self.out);
        let (asked, version) = view.syncs.answered;
        self.holds &= asked >= since && view.feed.version >= Some(version);
        if asked < since && !self.client.is_asking(Asker::Proof(topic)) {
            view.syncs.last_asked = now;
            self.client.ask_unless_asking(Asker::Proof(topic), Request::Query(Query::Sync(topic)));
        }
    }

    pub fn roster(&mut self) -> &crate::Roster {
        self.rest_on(Topic::Roster);
        self.views.roster()
    }

    fn directory(&mut self, dir: DirId) -> Option<&DirView> {
        self.rest_on(Topic::Dir(dir));
        self.views.directory(dir, self.out)
    }

    /// The directory at `path`, if it exists and the views on the way are loaded.
    fn resolve(&mut self, path: &[u8]) -> Option<DirId> {
        let mut dir = DirId::ROOT;
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            let Kind::Dir(child) = self.directory(dir)?.get(name)?.kind else { return None };
            dir = child;
        }
        Some(dir)
    }

    /// A view that has the committed files of the directory at `path`, and perhaps no others.
    pub fn outputs(&mut self, path: &[u8]) -> Option<&DirView> {
        let dir = self.resolve(path)?;
        if self.views.views.get(&Topic::Dir(dir)).is_some_and(|view| view.feed.is_wanted()) {
            return self.directory(dir);
        }
        self.rest_on(Topic::Outputs(dir));
        let view = self.views.view(Topic::Outputs(dir), self.out);
        view.feed.is_fresh(self.out).then_some(&view.dir)
    }

    pub fn entry(&mut self, dir: &[u8], name: &[u8]) -> Option<Entry> {
        let dir = self.resolve(dir)?;
        self.directory(dir)?.get(name)
    }

    /// Whether `path` is a committed file or a fired directory. Only a waiter can tell whether a link or a restored
    /// version counts.
    pub fn is_complete(&mut self, path: &Name) -> bool {
        let (dir, name) = path.split();
        match self.entry(dir, name).map(|entry| entry.kind) {
            Some(Kind::File(file)) => {
                file.current.state.sum().is_some()
                    && self.views.roster().retry_awaited_for(&file.current).is_none()
            }
            Some(Kind::Dir(dir)) => {
                self.directory(dir).is_some_and(|view| view.info().is_complete_at(path))
            }
            Some(Kind::Symlink(_) | Kind::Pipe) | None => false,
        }
    }
}
