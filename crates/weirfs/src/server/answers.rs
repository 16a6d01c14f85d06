//! The server's end of the commands.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_bytes::Bytes;
use tokio::io::{AsyncReadExt, WriteHalf};
use tokio::time::timeout;
use weir_core::{
    Digester, DirId, DirView, Entry, FailedTask, File, Generation, Kind, Name, Outcome, Query,
    Request, RootOp, ShardOp, State, Topic,
};
use weir_net::{Conn, read_frame, write_frame};
use weir_node::Reading;

use super::{Server, record};
use crate::admin::{Ask, FRAME_BYTES, Facts, Listed, Salvaged, Version};
use crate::{paths, record_files, text};

const PAGE_ENTRIES: usize = 1024;
const PIECE_BYTES: usize = 1 << 20;

/// How long a salvage waits for a failed file to get a holder.
const CLAIM_WAIT: std::time::Duration = std::time::Duration::from_secs(3);

pub(super) struct Reply(WriteHalf<Conn>);

impl Reply {
    pub(super) async fn send<T: Serialize + Sync + ?Sized>(&mut self, value: &T) -> Result<()> {
        Ok(write_frame(&mut self.0, &Ok::<_, &str>(value)).await?)
    }

    async fn refuse(&mut self, error: &anyhow::Error) {
        // If this cannot be sent either, nobody is left to tell.
        let _ = write_frame(&mut self.0, &Err::<(), _>(format!("{error:#}"))).await;
    }
}

/// An ask, and the process that it is made for, if [`Ask::ForTask`] comes first.
async fn read_ask(conn: &mut Conn) -> Result<(Option<u32>, Ask)> {
    Ok(match read_frame(conn, FRAME_BYTES).await? {
        Ask::ForTask { pid } => (Some(pid), read_frame(conn, FRAME_BYTES).await?),
        ask => (None, ask),
    })
}

impl Server {
    pub(super) async fn answer(&self, mut conn: Conn) {
        let Ok(Ok((pid, ask))) = timeout(Duration::from_secs(30), read_ask(&mut conn)).await else {
            return;
        };
        if let Ask::Salvage { .. } | Ask::SalvageInto { .. } | Ask::Record | Ask::List(_) = ask {
            // The command may be writing to a tape, or have been stopped by its user.
            drop(conn.bear_with_pauses());
        }
        let is_stop = matches!(ask, Ask::Stop { .. });
        if is_stop {
            let sender = conn.tcp().peer_addr().map(|address| format!(" at {address}"));
            tracing::info!(
                "this server was told to stop by a command{}",
                sender.unwrap_or_default()
            );
        }
        let (mut hangup, reply) = tokio::io::split(conn);
        let mut reply = Reply(reply);
        let outcome = tokio::select! {
            outcome = self.carry_out_for(pid, ask, &mut reply) => outcome,
            _ = hangup.read_u8(), if !is_stop => return,
        };
        if let Err(error) = outcome {
            reply.refuse(&error).await;
        }
        if is_stop {
            self.dismissed.notify_one();
        }
    }

    async fn carry_out_for(&self, pid: Option<u32>, ask: Ask, reply: &mut Reply) -> Result<()> {
        let work = Box::pin(self.carry_out(ask, reply));
        match pid {
            Some(pid) => self.mount.change_for(pid, work).await?,
            None => work.await,
        }
    }

    async fn carry_out(&self, ask: Ask, reply: &mut Reply) -> Result<()> {
        match ask {
            Ask::ForTask { .. } => bail!("a command can run in only one task"),
            Ask::Vitals => return reply.send(&self.vitals()).await,
            Ask::Overview => return reply.send(&self.overview().await).await,
            Ask::Notes(path) => return reply.send(&self.notes(&path)).await,
            Ask::Inspect(path) => return reply.send(&self.inspect(&path).await).await,
            Ask::List(path) => return self.list(&path, reply).await,
            Ask::LastVersion(path) => {
                for page in self.node.last_version(&path).await? {
                    reply.send(&Some(page)).await?;
                }
                return reply.send(&None::<()>).await;
            }
            Ask::Salvage { path, version } => {
                return self.salvage(&path, version, None, reply).await;
            }
            Ask::SalvageInto { path, version, copy } => {
                return self.salvage(&path, version, Some(copy), reply).await;
            }
            Ask::Compile(rules) => return compile(&self.mount, rules, reply).await,
            Ask::Ballast { mib } => return send_ballast(mib, reply).await,
            Ask::Record => return self.send_record(reply).await,
            Ask::Scans => {
                let mut pages = self.scan_pages();
                while let Some(page) = futures_util::StreamExt::next(&mut pages).await {
                    reply.send(&Some(page?)).await?;
                }
                return reply.send(&None::<()>).await;
            }
            Ask::Standstill => return reply.send(&self.standstill()).await,
            Ask::Blocked => return reply.send(&self.mount.blocked().await).await,
            Ask::FailedTasks { after } => {
                return reply.send(&self.failed_tasks(after).await?).await;
            }
            Ask::HasSucceeded(attempt) => {
                return reply.send(&self.has_succeeded(attempt).await?).await;
            }
            Ask::Survivors(failed) => return reply.send(&self.survivors(&failed).await).await,
            Ask::Accept { paths, force } => {
                return reply.send(&self.accept(paths, force).await).await;
            }
            Ask::Unusable => return reply.send(&self.unusable().await).await,
            Ask::HandOver => return reply.send(&self.node.hand_over().await).await,
            Ask::Restore(path) => return reply.send(&self.restore(&path).await?).await,
            Ask::KeepCopies { pid } => return reply.send(&self.mount.keep_copies_for(pid)).await,
            Ask::Remove { path, recursive } => {
                return reply.send(&self.remove(&path, recursive).await?).await;
            }
            Ask::EndListings(listings, cause) => self.end_listings(&listings, &cause),
            Ask::Tasks => return reply.send(&self.live_tasks()).await,
            Ask::Cancel(numbers) => return reply.send(&self.cancel(numbers).await).await,
            Ask::Join(number) => return reply.send(&self.mount.admit_branch(number).await).await,
            Ask::Excuse(number, span) => self.mount.excuse(number, span),
            Ask::AcceptLoss => self.node.accept_loss(),
            Ask::FollowsRules(version) => self.mount.await_rules(version).await,
            Ask::SeekMissing => self.node.seek_all_missing().await,
            Ask::GiveUp(node) => self.node.give_up(node),
            Ask::Ready => self.ready().await?,
            Ask::Persist => self.unless_hung(self.node.persist_all()).await??,
            Ask::SaveRepairs => self.node.save_repairs().await?,
            Ask::EndRemovals { .. } => {}
            Ask::Settle { results_at } => self.mount.settle(results_at.as_ref()).await,
            Ask::Relay(to, ask) => {
                let mut conn = super::peers::open(&self.node, to, &ask).await?;
                tokio::io::copy(&mut conn, &mut reply.0).await?;
                return Ok(());
            }
            Ask::Restart => {
                self.restart(reply).await?;
                std::future::pending().await
            }
            Ask::HoldChanges => {
                let _held = self.node.hold_changes().await;
                reply.send(&()).await?;
                std::future::pending().await
            }
            Ask::Unmount => self.unmount_for_drain().await?,
            Ask::Stop { discard: true, is_all_saved } => {
                self.catch_up(true).await;
                self.stop(true).await?;
                self.remove_mark_if(is_all_saved).await;
            }
            Ask::Stop { discard: false, is_all_saved } => {
                self.catch_up(false).await;
                let mut stop = std::pin::pin!(self.stop(false));
                match self.unless_hung(&mut stop).await {
                    Ok(stopped) => stopped?,
                    Err(hung) => {
                        reply.refuse(&hung).await;
                        return stop.await;
                    }
                }
                self.remove_mark_if(is_all_saved).await;
            }
            Ask::Change(change) => self.change(change).await?,
            Ask::Expect { dir, files } => self.expect(&dir, files).await?,
            Ask::IsFilling { path, is_empty, except } => {
                return reply.send(&self.mount.is_filling(&path, is_empty, &except)).await;
            }
            Ask::Wait { path, saved, is_top, pid, ancestors } => {
                let (path, ancestors) = (&path, &ancestors);
                let wait = |task| async move {
                    if saved && is_top {
                        Box::pin(self.await_results(task, ancestors)).await?;
                    }
                    self.wait_filled((path, saved), task, ancestors).await
                };
                match pid {
                    Some(pid) => self.mount.wait_for(pid, path, wait).await??,
                    None => wait(None).await?,
                }
            }
        }
        reply.send(&()).await
    }

    pub(super) async fn unless_hung<T>(&self, saving: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            saved = saving => Ok(saved),
            hung = self.node.disk_hangs() => Err(hung.into()),
        }
    }

    async fn send_record(&self, reply: &mut Reply) -> Result<()> {
        self.record.flush().await;
        let [older, newer] = record_files::parts(&self.record.path).map(tokio::fs::File::open);
        let mut piece = vec![0; PIECE_BYTES];
        for mut file in older.await.into_iter().chain([newer.await?]) {
            while let bytes @ 1.. = file.read(&mut piece).await? {
                reply.send(Bytes::new(&piece[..bytes])).await?;
            }
        }
        reply.send(Bytes::new(&[])).await
    }

    async fn ready(&self) -> Result<()> {
        tokio::select! {
            () = self.node.serving() => {}
            cause = self.node.left_behind() => anyhow::bail!(cause),
        }
        self.check_mount().await
    }

    async fn change(&self, change: RootOp) -> Result<()> {
        let begins_night = matches!(&change, RootOp::Reset { steps } if steps.is_empty());
        match &change {
            RootOp::Apply { rules } => {
                self.refuse_to_bare_stores(rules).await?;
                self.refuse_undeclared(rules).await?;
                self.refuse_to_drop_debts(rules).await?;
                tracing::info!("the operator applies new rules")
            }
            RootOp::Finish { step, succeeded } => {
                tracing::info!(succeeded, "the operator finishes step {}", text::safe(&**step))
            }
            RootOp::Drain { .. }
            | RootOp::Remove { .. }
            | RootOp::Reset { .. }
            | RootOp::WriteOff { .. } => {
                tracing::info!("the operator asks for {change:?}")
            }
            _ => bail!("that change is not a command's to make"),
        }
        self.node.call(Request::Root(change)).await?;
        if begins_night {
            self.record.add(record::Event::Reset);
        }
        Ok(())
    }

    async fn has_succeeded(&self, attempt: u64) -> Result<Option<bool>> {
        match self.node.call(Request::Query(Query::OwnEnd(attempt))).await {
            Ok(_) => Ok(Some(true)),
            Err(weir_core::Refusal::Invalid(_)) => Ok(Some(false)),
            Err(weir_core::Refusal::Busy { .. }) => Ok(None),
            Err(refusal) => Err(refusal.into()),
        }
    }

    async fn failed_tasks(&self, after: u64) -> Result<Vec<FailedTask>> {
        match self.node.call(Request::Query(Query::FailedTasks { after })).await? {
            Outcome::FailedTasks(tasks) => Ok(tasks),
            other => bail!("the catalog gave {other:?} in place of tasks"),
        }
    }

    async fn expect(&self, path: &Name, files: u64) -> Result<()> {
        let (pipeline, shown) = (self.node.pipeline(), paths::show(path));
        ensure!(
            pipeline.dir_rule(path).is_some()
                || matches!(self.inspect(path).await, Facts::Dir(it) if it.has_lost_members()),
            "{shown} has no directory rule"
        );
        let dir = self.directory(path).await?;
        tracing::info!("the operator expects {} in {shown}", text::count(files, "file"));
        // Without a date, tonight's first file would take this for an earlier night's count.
        self.node.sync(weir_core::Topic::Roster).await;
        self.node.sync(weir_core::Topic::Dir(dir)).await;
        if self
            .node
            .look(dir, |view| !view.info().fired && view.info().tally.committed < files)
            .await
        {
            let date = weir_core::Note::WrittenAt(self.node.roster(|roster| roster.version));
            self.node.call(Request::Shard(dir.shard(), ShardOp::Note(dir, date))).await?;
        }
        self.node
            .call(Request::Shard(dir.shard(), ShardOp::Expect { dir, files }))
            .await
            .context(shown)?;
        Ok(())
    }

    async fn inspect(&self, path: &Name) -> Facts {
        match self.node.resolve(path, true).await {
            Err(_) => Facts::Missing,
            Ok((_, Entry { kind: Kind::Dir(dir), .. })) => {
                self.node.sync(Topic::Dir(dir)).await;
                Facts::Dir(self.node.look(dir, |view| view.info().clone()).await)
            }
            Ok((dir, entry)) => Facts::Leaf(
                self.node
                    .look(dir, |view| listed(view, path.split().1.into(), entry.clone()))
                    .await,
            ),
        }
    }

    /// Entries are copied a page at a time, since looking holds up the node's catalog.
    async fn list(&self, path: &Name, reply: &mut Reply) -> Result<()> {
        let dir = self.directory(path).await?;
        self.node.sync(Topic::Dir(dir)).await;
        let names: Vec<Name> =
            self.node.look(dir, |view| view.entries().map(|(name, _)| name).collect()).await;
        for names in names.chunks(PAGE_ENTRIES) {
            let page = |view: &DirView| -> Vec<Listed> {
                names
                    .iter()
                    .filter_map(|name| Some(listed(view, name.clone(), view.get(name)?)))
                    .collect()
            };
            let page = self.node.look(dir, page).await;
            if !page.is_empty() {
                reply.send(&page).await?;
            }
        }
        reply.send::<[Listed]>(&[]).await
    }

    /// What is to be salvaged.
    async fn source(&self, path: &Name, version: Version) -> Result<File> {
        let Version::Kept(id) = version else { return self.wreck(path).await };
        let found = self.node.call(Request::Query(Query::Locate(id))).await?;
        let Outcome::Located(Some(found)) = found else {
            bail!("its store has changed; run this again")
        };
        Ok(File { current: found.generation, previous: None })
    }

    /// The file at `path`. When a home is lost, its second claims what it has a moment after the
    /// file fails, so that is waited for.
    async fn wreck(&self, path: &Name) -> Result<File> {
        let (dir, file) = self.file(path).await?;
        let claimed = self.node.wait_for(dir, Some(path.split().1), |view, _| {
            let file = view.get(path.split().1)?.file()?.clone();
            let is_unclaimed =
                matches!(file.current.state, State::Failed(_)) && !file.current.has_copy();
            (!is_unclaimed).then_some(file)
        });
        Ok(tokio::time::timeout(CLAIM_WAIT, claimed).await.unwrap_or(file))
    }

    async fn salvage(
        &self,
        path: &Name,
        version: Version,
        copy: Option<Name>,
        reply: &mut Reply,
    ) -> Result<()> {
        let File { current, previous } = self.source(path, version).await?;
        let renamed = current.rare.brought.first().cloned();
        let wants_renamed = match (version, renamed.as_ref().and_then(|it| it.state.sum())) {
            (Version::Attempt, Some(sum)) if current.state.sum().is_none() => {
                self.node.salvage(&current).surviving_bytes().await.unwrap_or(0) < sum.bytes
            }
            _ => version == Version::Renamed,
        };
        let previous = previous.filter(|_| version == Version::Previous);
        let (generation, salvaged) = match (&current.state, previous) {
            _ if wants_renamed => {
                (renamed.context("no renamed file is kept there")?, Salvaged::Renamed)
            }
            (State::Committed(_), _) => (current, Salvaged::Whole),
            (State::Freed(_), _) => bail!("its keep rule has freed it"),
            (_, Some(previous)) => (*previous, Salvaged::Previous),
            (State::Growing, None) => bail!("it is still being written"),
            (State::Failed(failure), None) => {
                (current.clone(), Salvaged::Part { cause: failure.cause.clone() })
            }
        };
        ensure!(generation.has_copy(), "nothing of it survives on a running node");
        let accepted =
            generation.is_cut_short().then(|| "`weir accept` found no more of it".into());
        let marked = || Some(format!("it lacks inputs ({})", generation.rare.incomplete.as_ref()?));
        let flaw = accepted.or_else(marked).filter(|_| generation.state.sum().is_some());
        let salvaged = flaw.map_or(salvaged, |cause| Salvaged::Part { cause });
        if let Some((copy, mark)) = copy.zip(generation.mark(path)) {
            let id = self.file(&copy).await?.1.current.id;
            self.node.call(Request::Shard(id.shard(), ShardOp::Incomplete(id, mark))).await?;
        }
        self.send_survivor((path, version), generation, salvaged, reply).await
    }

    async fn send_survivor(
        &self,
        (path, version): (&Name, Version),
        mut of: Generation,
        salvaged: Salvaged,
        reply: &mut Reply,
    ) -> Result<()> {
        let (mut reading, mut offset, mut sent) = (self.node.salvage(&of), 0, Digester::default());
        ensure!(
            !reading.survivor().await.is_ok_and(|it| it.is_awaited),
            "a node that may have more of it is silent; run this again"
        );
        reply.send(&salvaged).await?;
        loop {
            let piece = reading.read_vec(offset, PIECE_BYTES, false).await;
            if piece.is_err()
                && let Ok(File { current: now, .. }) = self.source(path, version).await
                && now.id == of.id
                && now.rare.stowed != of.rare.stowed
            {
                (reading, of) = (self.node.salvage(&now), now);
                // Two copies of a file that was rewritten in place may differ.
                ensure!(
                    digest_start(&reading, offset).await? == sent.digest(),
                    "another copy of it has just moved to the overflow; run this again"
                );
                continue;
            }
            let piece = piece?;
            reply.send(Bytes::new(&piece)).await?;
            if piece.is_empty() {
                return Ok(());
            }
            sent.add(&piece);
            offset += piece.len() as u64;
        }
    }

    async fn directory(&self, path: &Name) -> Result<DirId> {
        match self.node.resolve(path, true).await?.1.kind {
            Kind::Dir(dir) => Ok(dir),
            _ => bail!("{path} is not a directory"),
        }
    }

    async fn file(&self, path: &Name) -> Result<(DirId, File)> {
        match self.node.resolve(path, true).await? {
            (dir, Entry { kind: Kind::File(file), .. }) => Ok((dir, file)),
            _ => bail!("it is not a file"),
        }
    }
}

fn listed(view: &DirView, name: Name, entry: Entry) -> Listed {
    let progress = entry.file().map(|file| view.progress(file.current.id)).unwrap_or_default();
    Listed { name, entry, progress }
}

/// Off the catalog's thread, which then finds them ready.
async fn compile(
    mount: &weir_mount::Mount,
    text: std::sync::Arc<str>,
    reply: &mut Reply,
) -> Result<()> {
    let compiled = tokio::task::spawn_blocking(|| weir_core::Rules::try_from((0, text))).await?;
    let kept = compiled.map_err(anyhow::Error::msg)?;
    let bound =
        Vec::from_iter(mount.bound_to_old_rules(&kept.pipeline).iter().map(Name::to_string));
    if !bound.is_empty() {
        bail!(
            "the new rules change the size that these growing files have declared: {}; \
             apply them once those have committed",
            bound.join(", ")
        );
    }
    reply.send(&()).await?;
    std::future::pending().await
}

async fn send_ballast(mib: u8, reply: &mut Reply) -> Result<()> {
    let piece = vec![0; PIECE_BYTES];
    for _ in 0..mib {
        reply.send(Bytes::new(&piece)).await?;
    }
    Ok(())
}

async fn digest_start(reading: &Reading, bytes: u64) -> Result<u64> {
    let mut digester = Digester::default();
    for offset in (0..bytes).step_by(PIECE_BYTES) {
        let len = (bytes - offset).min(PIECE_BYTES as u64) as usize;
        digester.add(&reading.read_vec(offset, len, false).await?);
    }
    Ok(digester.digest())
}
