//! Opening a directory's small files for the task that they are being gathered for, as they commit.
//! Its programs then take the descriptors with no request. See [`weir_preload::shelf`].
//!
//! This module begins, renews and ends a session. [`stocking`] fills it, through a [`holder`].

pub mod holder;
mod stocking;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use weir_core::{DirId, DirView, Kind, Topic};
use weir_fs::inputs::short;
use weir_preload::{Memory, steady_ns};
use weir_rules::Pipeline;

use self::holder::Holder;
use self::stocking::Stocking;
use crate::calls::call::Call;
use crate::calls::names::listing;
use crate::error::Result;
use crate::fs::Fs;
use crate::ids::inode::Inode;
use crate::shared_memory::shelves::{Standing, Supply};

/// Fewer would not repay the start of a process.
const FEWEST_FILES: usize = 32;
const OPENS_AT_FIRST: u64 = 16;
const MOST_SUPPLIES: usize = 64;
const RENEW_EVERY: Duration = Duration::from_millis(50);
const VALID_FOR: Duration = Duration::from_millis(250);
/// A task that has the listing, and has opened nothing for this long, is not waiting for files.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
/// The shelf's memory, and the holder's own.
const SESSION_BYTES: usize = 2 << 20;

static HOLDERS: Semaphore = Semaphore::const_new(4);

/// OPENDIR. Files are opened while it waits, and can be taken once it has returned.
pub(crate) async fn opendir(call: &Call, fuse_ino: u64) -> Result<u64> {
    begin(call, fuse_ino);
    let handle = listing::opendir(call, fuse_ino).await?;
    if let Some(supply) = begin(call, fuse_ino)
        && Box::pin(listed(call, &supply)).await.is_none()
    {
        supply.end();
    }
    Ok(handle)
}

/// The session for a listed reader's directory. It takes the place of the task's last one.
fn begin(call: &Call, fuse_ino: u64) -> Option<Arc<Supply>> {
    let (fs, lister) = (&call.fs, call.process().clone());
    let Inode::Dir(dir) = &*fs.inodes.get(fuse_ino).ok()? else { return None };
    let (dir, path, pipeline) = (dir.id, dir.path(), fs.node.pipeline());
    pipeline.dir_rule(&path).filter(|rule| call.is_step(|step| rule.is_reader(step)))?;
    // Each `close` of such a task must come here, and the holder's would count as one.
    (!fs.policy(&lister.task).handles_errors).then_some(())?;
    let mut supplies = fs.shelves.0.write();
    let is_same = |it: &Supply| it.lister.task.key == lister.task.key && it.dir == dir;
    if let Some(same) = supplies.iter().find(|it| is_same(it) && it.is_on()) {
        return Some(same.clone());
    }
    (supplies.len() < MOST_SUPPLIES).then_some(())?;
    lister.task.sources.opens.store(0, SeqCst);
    let session = lister.task.views.shelf.lock().begin();
    let (holder, state, stirred, gone) = Default::default();
    let supply = Arc::new(Supply { lister, session, dir, path, holder, state, stirred, gone });
    supplies.push(supply.clone());
    fs.stocker.spawn(run(fs.clone(), supply.clone(), pipeline));
    Some(supply)
}

/// Does for the task, once, what each `open` in this directory would.
async fn listed(call: &Call, supply: &Supply) -> Option<()> {
    let (Supply { dir, path, .. }, node) = (supply, &call.fs.node);
    let standing = |view: &DirView| Standing::of(view.info(), path);
    let seen = node.try_look(*dir, standing)??;
    call.look(*dir, path, |_| ()).await.ok()?;
    short::note(call, *dir, path).await.ok()?;
    // A lock may be lost at any moment. Taking one ends the session.
    (!call.process().task.locks.holds(|_| true)).then_some(())?;
    let until_ns = lease_end_ns();
    node.try_look(*dir, |view| {
        supply.state.lock().listed = Some(standing(view).filter(|now| *now == seen)?);
        supply.shelf().lock().renew(supply.session, until_ns);
        supply.stirred.notify_one();
        Some(())
    })?
}

fn lease_end_ns() -> u64 {
    steady_ns() + VALID_FOR.as_nanos() as u64
}

async fn run(fs: Arc<Fs>, supply: Arc<Supply>, pipeline: Arc<Pipeline>) {
    let mut held = None;
    let stock = async {
        await_demand(&fs, &supply).await?;
        let room = (HOLDERS.acquire().await.ok()?, fs.node.lend(SESSION_BYTES)?);
        watch_way(&fs, &supply).await?;
        let memory = Memory::for_shelf().ok()?;
        supply.shelf().lock().furnish(memory);
        let directory = fs.mountpoint.join(OsStr::from_bytes(&supply.path));
        let (holder, _) = held.insert((Holder::start(directory).await.ok()?, room));
        supply.holder.store(holder.pid(), SeqCst);
        Box::pin(Stocking::new(&fs, &supply, &pipeline, holder)?.run()).await
    };
    tokio::select! {
        _ = stock => {}
        _ = keep_renewing(&fs, &supply, &pipeline) => {}
    }
    supply.end();
    stocking::note_taken(&fs, &supply.lister.task, &pipeline);
    if let Some((holder, _room)) = held {
        holder.stop().await;
    }
    supply.gone.cancel();
    fs.shelves.0.write().retain(|it| !Arc::ptr_eq(it, &supply));
    let left = std::mem::take(&mut supply.state.lock().held);
    left.values().for_each(|(_, file)| stocking::expire_attributes(&fs, file));
}

/// Waits until the directory has enough files, and the task is likely to read them: they are being
/// gathered while it waits, or it has begun on them.
async fn await_demand(fs: &Fs, supply: &Supply) -> Option<()> {
    let task = &supply.lister.task;
    let (gatherer, sources, mut listed_at) = (task.gatherer()?, &task.sources, None);
    // A task that reads so many has its node take the whole view. One that names a few must not.
    let is_crowded = |view: &DirView| view.known_entries().nth(FEWEST_FILES - 1).is_some();
    loop {
        let is_listed = supply.state.lock().listed.is_some();
        let is_wanted = match is_listed {
            true => sources.opens.load(SeqCst) >= OPENS_AT_FIRST,
            false => gatherer.expects_any(),
        };
        if is_wanted && fs.node.try_look(supply.dir, is_crowded) == Some(true) {
            return Some(());
        }
        let waited = is_listed.then(|| listed_at.get_or_insert_with(Instant::now).elapsed());
        (waited < Some(IDLE_LIMIT)).then_some(())?;
        drop(timeout(waited.map_or(RENEW_EVERY, pause_after), supply.stirred.notified()).await);
    }
}

/// Programs tell nobody of what they take, so the server looks: often, if something has just happened.
fn pause_after(idle: Duration) -> Duration {
    (idle / 2).clamp(Duration::from_millis(5), RENEW_EVERY)
}

/// Checks that the path leads to the directory, in views that are newer than this call. The shelf must be empty.
async fn watch_way(fs: &Fs, supply: &Supply) -> Option<()> {
    let mut dir = DirId::ROOT;
    supply.state.lock().way.clear();
    supply.state.lock().is_in_doubt = false;
    for name in supply.path.iter().as_slice().split(|&byte| byte == b'/') {
        fs.node.sync(Topic::Dir(dir)).await;
        let step = |view: &DirView| {
            supply.state.lock().way.push((dir, name.into()));
            view.get(name)
        };
        let Kind::Dir(next) = fs.node.look(dir, step).await?.kind else { return None };
        dir = next;
    }
    (dir == supply.dir).then_some(())
}

/// Returns when the session must end.
async fn keep_renewing(fs: &Fs, supply: &Supply, pipeline: &Arc<Pipeline>) -> Option<()> {
    let (node, task) = (&fs.node, &supply.lister.task);
    loop {
        let until_ns = lease_end_ns();
        let way = Vec::from_iter(supply.state.lock().way.iter().map(|step| step.0));
        let is_fresh = |dir| node.try_look(dir, |_| ()).is_some();
        let are_fresh = way.into_iter().chain([supply.dir]).all(is_fresh);
        let goes_on = supply.is_on()
            && !task.is_over()
            && node.incarnation() == Some(task.identity.task?.node)
            && *pipeline == node.pipeline();
        goes_on.then_some(())?;
        if are_fresh && supply.state.lock().listed.is_some() {
            supply.shelf().lock().renew(supply.session, until_ns);
        }
        sleep(RENEW_EVERY).await;
    }
}
