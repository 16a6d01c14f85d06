//! Taking back what failed tasks have left: for `weir salvage --restore`, and before a clean retry.
//!
//! Each change names the very generation, link or directory that it takes back. So a restore that is cut
//! short can be run again, and one that comes late leaves a newer attempt's work alone.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use weir_core::{
    Attempt, DirId, DirView, File, Kind, LeftoverOp, LeftoverPage, LeftoverQuery, Name, Note,
    Outcome, Query, Refusal, Request, ShardId, ShardOp, StepState, Taken, Topic,
};
use weir_rules::{DirCommit, FileCommit, FileRule};

use crate::awaiting::are_committed;
use crate::stores::Stores;
use crate::{Fs, Host, Walked};

const AT_ONCE: usize = 64;
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// How many names a restore has changed.
#[derive(Clone, Copy, Debug, Default)]
pub struct TakenBack {
    /// Files that are their last committed versions again.
    pub restored: u64,
    /// New files and links.
    pub removed: u64,
}

/// What the earlier attempts of a task have left in this night.
#[derive(Default)]
pub struct Leftovers {
    /// Failed files, links and pipes, with their paths from the top of the mount.
    pub names: Vec<Walked>,
    /// Whether the log has anything that they have [`Taken`].
    pub has_taken: bool,
    directories: Vec<(DirId, Name, Attempt)>,
    /// The failed stores, with their paths.
    pub stores: Vec<(DirId, Name)>,
}

impl Leftovers {
    /// The paths of the failed files and stores.
    pub fn failed(self) -> impl Iterator<Item = Name> {
        let files = self.names.into_iter().filter(|it| it.entry.file().is_some());
        files.map(|it| it.path).chain(self.stores.into_iter().map(|(_, path)| path))
    }
}

impl<H: Host> Fs<H> {
    /// Takes back these failed files and links, and then removes those of the directories that are empty. What has
    /// been written again or deleted meanwhile is left alone.
    pub async fn take_back(&self, all: Vec<Walked>) -> Result<TakenBack, Refusal> {
        let (mut directories, names): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| matches!(it.entry.kind, Kind::Dir(_)));
        let (rewritten, new): (Vec<_>, Vec<_>) = names.into_iter().partition(is_rewritten);
        // The operator's command finds the rest by the rewritten files, so those come last.
        let (files, links) = new.into_iter().partition(|it| it.entry.file().is_some());
        let removed = self.undo_each(links, None).await? + self.undo_each(files, None).await?;
        directories.sort_by_key(|it| std::cmp::Reverse(it.path.len()));
        for directory in &directories {
            self.remove_if_empty(directory).await?;
        }
        Ok(TakenBack { removed, restored: self.undo_each(rewritten, None).await? })
    }

    async fn undo_each(&self, names: Vec<Walked>, retry: Option<Attempt>) -> Result<u64, Refusal> {
        let undo = |Walked { dir, path, entry }| async move {
            let name = path.split().1.into();
            let undo = match (entry.file().map(|file| file.current.id), retry) {
                (Some(failed), None) => ShardOp::Undo { dir, name, failed },
                (Some(failed), Some(retry)) => {
                    ShardOp::Leftover(LeftoverOp::UndoFor { dir, name, failed, retry })
                }
                (None, _) => {
                    self.will_vacate(dir, &path, entry.left_by().pop()).await?;
                    ShardOp::Leftover(LeftoverOp::RemoveLink { dir, name, inode: entry.inode })
                }
            };
            match self.call(Request::Shard(dir.shard(), undo)).await {
                Ok(_) => Ok(1),
                Err(Refusal::Changed) => Ok(0),
                Err(refusal @ (Refusal::Retired | Refusal::Fenced)) => Err(refusal),
                Err(refusal) => Err(Refusal::Invalid(format!("{path}: {refusal}"))),
            }
        };
        let undone = stream::iter(names).map(undo).buffer_unordered(AT_ONCE);
        undone.try_fold(0, |sum, count| async move { Ok(sum + count) }).await
    }

    /// Comes before a link, a pipe or a folder goes. Its directory then misses it as it would a failed file, if its `maker`
    /// was filling that.
    async fn will_vacate(
        &self,
        dir: DirId,
        path: &Name,
        maker: Option<Attempt>,
    ) -> Result<(), Refusal> {
        let (pipeline, (parent, name)) = (self.pipeline(), path.split());
        let rule = pipeline.dir_rule(parent).filter(|rule| rule.counts(name));
        let Some((rule, maker)) = rule.zip(maker) else { return Ok(()) };
        let is_filler = match &rule.writer {
            Some(writer) => maker.is_of(writer),
            None => !rule.readers.iter().any(|reader| maker.is_of(reader)),
        };
        let may_fire = match (&rule.commit, &rule.writer) {
            (DirCommit::After(_), _) => true,
            (DirCommit::Exit, Some(step)) => {
                self.roster(|it| it.step(step)) == StepState::Succeeded
            }
            _ => false,
        };
        // The hold comes first, so that no firing can forget the vacancy.
        let notes = [may_fire.then_some(Note::Holds(maker)), Some(Note::Vacating(name.into()))];
        for note in notes.into_iter().flatten().filter(|_| is_filler) {
            self.call(Request::Shard(dir.shard(), ShardOp::Note(dir, note))).await?;
        }
        Ok(())
    }

    async fn remove_if_empty(&self, Walked { dir, path, entry }: &Walked) -> Result<(), Refusal> {
        if let Kind::Dir(child) = entry.kind
            && self.pipeline().dir_rule(path.split().0).is_some()
        {
            self.sync(Topic::Dir(child)).await;
            let maker = |view: &DirView| view.entries().next().is_none().then(|| view.info().maker);
            let Some(maker) = self.look(child, maker).await else { return Ok(()) };
            self.will_vacate(*dir, path, maker).await?;
        }
        let (node, dir, name, kind) =
            (self.clone(), *dir, Name::from(path.split().1), entry.kind.clone());
        let removed = self.to_the_end(async move {
            match node.pin_dirs([(dir, &name)]).await {
                ([Ok(child)], _pins) if kind == Kind::Dir(child) => {
                    node.remove_dir(dir, name, child).await
                }
                _ => Ok(()),
            }
        });
        removed
            .await
            .or_else(|refusal| if refusal == Refusal::NotEmpty { Ok(()) } else { Err(refusal) })
    }

    /// Restores what the earlier attempts of a task of `step` have left, once they change nothing more.
    ///
    /// Without something that an attempt took away, the task would start from a state that never was. So
    /// what that attempt and those before it have left stays as it is, and this returns the path taken.
    pub async fn restore_earlier_attempts(
        &self,
        step: &str,
        attempt: Attempt,
        own: &Stores,
    ) -> Result<Option<Name>, Refusal> {
        let Leftovers { mut names, mut directories, stores, .. } =
            self.leftovers(step, attempt).await?;
        for (top, path) in stores {
            let rule = self.pipeline().rule_of_store(&path).cloned();
            // Other tasks' work in such a one stays, so its files are taken back one by one.
            if rule.is_some_and(|it| {
                it.commit != DirCommit::Maker && it.writer.as_deref() == Some(step)
            }) {
                own.will_change(self, Some(attempt), top, false).await.ok();
                continue;
            }
            own.restore(self, attempt, top, &path).await?;
            names.retain(|it| !it.path.is_within(&path));
            directories.retain(|(_, it, _)| !it.is_within(&path));
        }
        let mut verdicts = Verdicts { node: self, known: BTreeMap::new() };
        let (mut going, mut missed) = (Vec::new(), None);
        for found in names {
            let mut verdict = Verdict::Goes;
            for writer in found.entry.left_by() {
                // The others that wrote it have failed with it, and their retries must start clean too.
                let is_alike = writer.step == attempt.step && writer.number < attempt.number;
                let is_over =
                    is_alike && (writer.key == attempt.key || self.has_ended(writer).await);
                verdict =
                    verdict.max(if is_over { verdicts.of(writer).await? } else { Verdict::Stays });
            }
            match (verdict, found.entry.file()) {
                (Verdict::Goes, _) => going.push(found),
                (Verdict::Misses(path), Some(_)) => missed = Some(path),
                _ => {}
            }
        }
        // These come first: a flag that is back may leave a failed member as all that holds its directory.
        let (rewritten, new) = going.into_iter().partition(is_rewritten);
        let restored = self.undo_each(self.harmless(step, rewritten).await, Some(attempt)).await?;
        let mut going = self.harmless(step, new).await;
        // Each is found from its parent, or a deep tree would take a round trip for each pair of levels.
        directories.sort_by_key(|(_, path, _)| path.len());
        let mut found = BTreeMap::<Name, DirId>::new();
        for (child, path, maker) in directories {
            let (parent, name) = path.split();
            let (top, rest) =
                found.get(&Name::from(parent)).map_or((DirId::ROOT, &path[..]), |&it| (it, name));
            // Many tasks fill a directory that is counted, or that waits for its whole step.
            let is_shared = (self.pipeline().dir_rule(&path))
                .is_some_and(|rule| !matches!(rule.commit, DirCommit::After(_)));
            if !is_shared
                && self.pipeline().rule_of_store(&path).is_none()
                && verdicts.of(maker).await? == Verdict::Goes
                && let Ok((dir, entry)) = self.resolve_below(top, rest, true).await
                && entry.kind == Kind::Dir(child)
            {
                found.insert(path.clone(), child);
                going.push(Walked { dir, path, entry });
            }
        }
        let TakenBack { removed, .. } = self.take_back(going).await?;
        if restored + removed > 0 {
            tracing::info!("for a clean retry in {step}: {restored} restored, {removed} removed");
        }
        Ok(missed)
    }

    async fn has_ended(&self, attempt: Attempt) -> bool {
        let end = self.call(Request::Query(Query::OwnEnd(attempt.number))).await;
        matches!(end, Ok(_) | Err(Refusal::Invalid(_)))
    }

    async fn harmless(&self, step: &str, all: Vec<Walked>) -> Vec<Walked> {
        let mut harmless = Vec::new();
        for found in all {
            match found.entry.file() {
                Some(file) if !self.can_go_back(step, &found, file).await => {}
                _ => harmless.push(found),
            }
        }
        harmless
    }

    /// Whether taking a failed file back shows nobody anything but what was there before.
    async fn can_go_back(&self, step: &str, found: &Walked, file: &File) -> bool {
        let (directory, name) = found.path.split();
        // What a rename has brought here has not met this name's rule.
        let former = file.previous.as_ref().and_then(|it| it.rare.former.as_ref());
        if former.is_some_and(|it| it.place != Some((found.dir, name.into())))
            || file.current.growing_behind().is_some()
            || file.current.dates.replaces_freed && file.previous.is_none()
        {
            return false;
        }
        let pipeline = self.pipeline();
        // Nor has what the failed attempt itself had committed, in a folder that it then moved here.
        let signature = file.previous.as_ref().and_then(|it| it.signature);
        let is_own = signature.is_some()
            && signature == file.current.failed_attempt().map(Attempt::signature);
        let needs_more = |rule: &FileRule| {
            !matches!(rule.commit, FileCommit::Close | FileCommit::Closes(1) | FileCommit::Bytes(_))
        };
        if is_own && pipeline.file_rule(&found.path).is_some_and(needs_more) {
            return false;
        }
        let rule =
            pipeline.dir_rule(directory).filter(|rule| pipeline.counts(rule, directory, name));
        // Once its step has succeeded, a listing ends and a missing input is not awaited.
        let of_file = pipeline.file_rule(&found.path).filter(|it| !it.readers.is_empty());
        let writers = [rule.map(|it| &it.writer), of_file.map(|it| &it.writer)];
        if file.previous.is_none()
            && writers.into_iter().flatten().flatten().any(|writer| writer == step)
            && self.roster(|it| it.step(step)) == StepState::Succeeded
        {
            return false;
        }
        // The failure may be all that keeps its directory from firing without it.
        let Some(rule) = rule else { return true };
        let DirCommit::After(paths) = &rule.commit else { return true };
        let paths =
            Vec::from_iter(paths.iter().map(|it| it.expand(&rule.path, directory)[..].into()));
        self.sync(Topic::Dir(found.dir)).await;
        self.look(found.dir, |view| view.info().fired).await
            || !Box::pin(are_committed(self, &paths)).await
    }

    pub async fn leftovers(&self, step: &str, attempt: Attempt) -> Result<Leftovers, Refusal> {
        self.sync(Topic::Roster).await;
        let (shards, night) = self.roster(|it| (Vec::from_iter(it.shards()), it.night_began(step)));
        let of_shard = |shard| async move {
            let (mut pages, mut next) = (Vec::new(), Some(LeftoverQuery::before(attempt)));
            while let Some(query) = next {
                let mut page = self.leftover_page(shard, query).await?;
                next = page.next.take();
                pages.push(page);
            }
            Ok::<_, Refusal>(pages)
        };
        let is_tonights = |it: &Attempt| it.precedes(attempt) && it.number > night;
        let mut all = Leftovers::default();
        for page in try_join_all(shards.into_iter().map(of_shard)).await?.into_iter().flatten() {
            let names =
                page.names.into_iter().map(|(dir, path, entry)| Walked { dir, path, entry });
            all.names.extend(names.filter(|it| it.entry.left_by().iter().any(is_tonights)));
            all.directories
                .extend(page.directories.into_iter().filter(|(.., maker)| is_tonights(maker)));
            let stores = page.stores.into_iter().filter(|(.., task)| is_tonights(task));
            all.stores.extend(stores.map(|(top, path, _)| (top, path)));
            all.has_taken |= !page.taken.is_empty();
        }
        Ok(all)
    }

    /// Waits until the shard has failed the files of every node that is lost.
    async fn leftover_page(
        &self,
        shard: ShardId,
        query: LeftoverQuery,
    ) -> Result<LeftoverPage, Refusal> {
        loop {
            let ask = Request::Query(Query::Leftovers(shard, query.clone()));
            let Outcome::Leftovers(page) = self.call(ask).await? else {
                return Err(Refusal::Invalid("the catalog did not say what is left".into()));
            };
            if page.floors == self.roster(|roster| roster.floors()) {
                return Ok(*page);
            }
            self.sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Comes before `attempt` removes, moves or alters what was there before it.
    pub async fn will_take(&self, attempt: Attempt, taken: Taken) -> Result<(), Refusal> {
        let take = ShardOp::Leftover(LeftoverOp::Take(attempt, taken));
        self.call(Request::Shard(self.shard_of(attempt), take)).await.map(drop)
    }

    /// Follows the success of a task that has taken something, in this attempt or an earlier one.
    pub async fn forget_taken(&self, attempt: Attempt) {
        let forget = ShardOp::Leftover(LeftoverOp::Forget(attempt));
        // Only a retired node is refused, and a record that stays harms nothing.
        drop(self.call(Request::Shard(self.shard_of(attempt), forget)).await);
    }

    fn shard_of(&self, attempt: Attempt) -> ShardId {
        attempt.shard(self.roster(|roster| roster.shards().count()))
    }
}

fn is_rewritten(found: &Walked) -> bool {
    found.entry.file().is_some_and(|it| it.previous.is_some())
}

/// What becomes of that which one attempt has left. For a file of several, the greatest holds.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Goes,
    Stays,
    /// It stays, since that attempt or a later one took this away.
    Misses(Name),
}

struct Verdicts<'a, H: Host> {
    node: &'a Fs<H>,
    /// By [`Attempt::number`].
    known: BTreeMap<u64, Verdict>,
}

impl<H: Host> Verdicts<'_, H> {
    async fn of(&mut self, attempt: Attempt) -> Result<Verdict, Refusal> {
        if let Some(known) = self.known.get(&attempt.number) {
            return Ok(known.clone());
        }
        let verdict = self.find(attempt).await?;
        self.known.insert(attempt.number, verdict.clone());
        Ok(verdict)
    }

    async fn find(&self, attempt: Attempt) -> Result<Verdict, Refusal> {
        let node = self.node;
        match node.call(Request::Query(Query::Attempt(attempt.number))).await {
            // What it has left is part of a success: its own, or a retry's.
            Ok(_) => return Ok(Verdict::Stays),
            Err(Refusal::Retired) => return Err(Refusal::Retired),
            Err(_) => {}
        }
        let query = LeftoverQuery::before(Attempt { number: u64::MAX, ..attempt });
        let page = node.leftover_page(node.shard_of(attempt), query).await?;
        for (_, Taken { path, inode }) in page.taken.into_iter().filter(|it| it.0 >= attempt.number)
        {
            let is_back =
                node.resolve(&path, true).await.is_ok_and(|(_, it)| Some(it.inode) == inode);
            if !is_back {
                return Ok(Verdict::Misses(path));
            }
        }
        Ok(if attempt.number <= page.forgotten { Verdict::Stays } else { Verdict::Goes })
    }
}
