//! What a retry may go back to, where that is not simply the version before its task's.
//!
//! A rename may put a task's unfinished file over another task's. That one then grows on *behind* it, and
//! becomes the previous version if it commits. So does an interim version, which a file's home makes of
//! the part that must outlast the file's failure.

use super::Shard;
use super::kept::Kept;
use crate::{
    Answer, Author, DirId, Entry, File, Former, GenId, Generation, Kind, Meta, Name, Refusal, State,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

const MOST_BEHIND: usize = 64;

impl Shard {
    /// Whether the `author` of a generation that replaces `old` is to be remembered, so that its retry
    /// sees the last committed version. Not if that may lack the bytes of a task that succeeds. So
    /// another task's growing file is added to what is `kept`.
    pub(super) fn may_go_back(&self, author: Author, old: Option<&Entry>, kept: &mut Kept) -> bool {
        let (Author::Task(_), Some(&Entry { meta, .. }), Some(File { current: old, .. })) =
            (author, old, old.and_then(Entry::file))
        else {
            return true;
        };
        let is_only_by =
            |it: &Generation, author| it.author == author && it.rare.joiners.is_empty();
        if old.state != State::Growing || is_only_by(old, Some(author)) {
            return !old.is_nobodys();
        }
        if !self.following.is(Since::FilesGrowBehind) {
            return false;
        }
        // Tasks that take turns would pile them up. A task's later version stands for its earlier.
        kept.unfinished.retain(|it| it.author.is_none() || !is_only_by(it, old.author));
        let has_room = kept.unfinished.len() < MOST_BEHIND;
        let mut displaced = old.clone();
        (displaced.rare.brought, displaced.rare.behind) = Default::default();
        if self.following.is(Since::VersionsBehindAreKept) {
            displaced.rare.former = Some(Former::at(None, meta).into());
        }
        kept.unfinished.extend(has_room.then_some(displaced));
        has_room
    }

    /// For an unfinished generation that a rename takes from the name that has kept `source`. Those
    /// versions were never under its new name, so no retry may be shown them there.
    pub(super) fn leave_behind(
        &self,
        moved: &mut Generation,
        source: &mut Kept,
        target: &Kept,
        output: &mut Output,
    ) {
        moved.rare.behind.iter().for_each(|it| output.release(it));
        let would_show_source = source.previous.is_some() && target.previous.is_none();
        if self.following.is(Since::FilesGrowBehind)
            && (would_show_source || !source.unfinished.is_empty())
        {
            let former = source.previous.as_mut().and_then(|it| it.rare.former.as_mut());
            former.into_iter().for_each(|former| former.was_changed = true);
            moved.author.take_if(|author| matches!(author, Author::Task(_)));
        }
    }

    pub(super) fn create_behind(
        &mut self,
        dir: DirId,
        name: Name,
        front: GenId,
        interim: Generation,
        output: &mut Output,
    ) -> Answer {
        let mut entry = self.entry(dir, &name)?;
        let Kind::File(File { current, .. }) = &mut entry.kind else {
            return Err(Refusal::Changed);
        };
        if current.id != front
            || current.state != State::Growing
            || current.rare.behind.len() >= MOST_BEHIND
        {
            return Err(Refusal::Changed);
        }
        // It has not met the rule whose `save_to` would publish it.
        let mut interim = Generation { saved: true, ..interim };
        interim.rare.outdated = current.rare.outdated.clone();
        current.rare.behind.push(interim);
        self.enter(dir, &name, entry, output)
    }

    /// Makes `committed`, which has grown behind the current generation of `entry`, the previous one.
    pub(super) fn commit_behind(
        &mut self,
        (dir, name): (DirId, Name),
        mut entry: Entry,
        committed: Generation,
        mtime_ns: Option<i64>,
        output: &mut Output,
    ) {
        if committed.saved {
            // No successor will be saved in place of the one that goes.
            entry = self.entry_leaving(dir, &name, entry, output.version);
            self.put(dir, &name, Some(entry.clone()), output);
        }
        if let Kind::File(File { current, previous }) = &mut entry.kind {
            let place = current.rare.behind.iter().position(|it| it.id == committed.id);
            current.rare.behind.drain(..place.map_or(0, |place| place + 1));
            let own = committed
                .rare
                .former
                .as_ref()
                .filter(|_| self.following.is(Since::VersionsBehindAreKept));
            let meta = own.map_or(entry.meta, |own| {
                let mtime_ns = mtime_ns.unwrap_or(own.meta.mtime_ns);
                Meta { mtime_ns, ctime_ns: own.meta.ctime_ns.max(mtime_ns), ..own.meta }
            });
            let former = Former::at(Some((dir, name.clone())), meta);
            previous.insert(committed.into()).rare.former = Some(former.into());
        }
        self.replace(dir, &name, Some(entry), output);
    }
}
