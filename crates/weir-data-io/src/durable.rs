//! Asks what [the gate](weir_data_logic::gate) needs to know before a copy goes, and puts copies on disk.
//!
//! Silence and errors prove nothing, so each question here has a safe answer for a node that gives none.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;
use weir_core::{GenId, Generation, Incarnation, NodeId, State};
use weir_data_logic::Host;
use weir_data_logic::gate::{Gate, Shown, Successors};

use crate::files::Files;
use crate::holders::{answer, ask};
use crate::remains;
use crate::wire::{Message, Remains, Reply};

/// A holder that is slower than this to answer is taken to have its copy on disk.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long the first of a file's holders is given to answer.
const SILENCE: Duration = Duration::from_secs(10);
/// How long one holder's disk is given before the next holder is asked too.
const STAGGER: Duration = Duration::from_secs(2);
/// How long a successor's disk is given.
const DISK_LIMIT: Duration = Duration::from_secs(60);

const IDS_IN_A_MESSAGE: usize = 4096;
const PROTECTED_AT_ONCE: usize = 64;

/// How long a growing file's home is given to send it to another second.
const MOVE_LIMIT: Duration = Duration::from_secs(600);

/// False only if all of its first holders say that they have it in memory alone. One that has none has
/// passed it on, and one that is away may come back with it on its disk.
pub async fn may_be_on_disk(files: &Arc<Files>, id: GenId, holders: &[Incarnation]) -> bool {
    let answers = holders.iter().map(async |holder| {
        let reply = timeout(PATIENCE, ask(files, holder.node(), id, 0, 0)).await;
        reply.ok().and_then(Reply::remains).is_none_or(|it| it.is_on_disk || it.is_repair)
    });
    join_all(answers).await.contains(&true)
}

/// Whether a holder says that it is on a disk, or none answers. Unlike [`may_be_on_disk`], it takes a slow
/// holder to agree with the others, and a copy that has gone for no sign of a disk.
pub async fn seems_on_disk(files: &Arc<Files>, id: GenId, holders: &[Incarnation]) -> bool {
    let ask = async |holder: &Incarnation| ask(files, holder.node(), id, 0, 0).await.remains();
    let (mut answers, mut has_heard) =
        (FuturesUnordered::from_iter(holders.iter().map(ask)), false);
    loop {
        match timeout(if has_heard { PATIENCE } else { SILENCE }, answers.next()).await {
            Ok(Some(Some(copy))) if copy.is_on_disk || copy.was_on_disk => return true,
            Ok(Some(copy)) => has_heard |= copy.is_some(),
            Ok(None) => return false,
            Err(_) => return !has_heard,
        }
    }
}

/// Has one of `holders` put it on disk. False if none has room for it. The others follow unawaited, within
/// their allowances, so that the loss of the first's disk does not leave it in memory alone.
pub async fn put_on_disk(
    files: &Arc<Files>,
    id: GenId,
    holders: &[Incarnation],
    spare_bytes: u64,
) -> bool {
    let save =
        async |node| put_on_disk_at(files, node, id, spare_bytes, false).await.then_some(node);
    let (mut untried, mut asking) = (holders.iter(), FuturesUnordered::new());
    loop {
        asking.extend(untried.next().map(|holder| save(holder.node())));
        match timeout(STAGGER, asking.next()).await {
            Ok(Some(Some(saver))) => {
                for node in holders.iter().map(|holder| holder.node()).filter(|&it| it != saver) {
                    let ours = files.clone();
                    files.tasks.spawn(async move {
                        _ = timeout(DISK_LIMIT, put_on_disk_at(&ours, node, id, 0, true)).await;
                    });
                }
                return true;
            }
            Ok(None) => return false,
            Ok(Some(None)) | Err(_) => {}
        }
    }
}

async fn put_on_disk_at(
    files: &Arc<Files>,
    node: NodeId,
    id: GenId,
    spare_bytes: u64,
    is_on_a_disk: bool,
) -> bool {
    let reply = if files.host.net.me() == Some(node) {
        put_on_disk_here(files, id, spare_bytes, is_on_a_disk).await
    } else {
        let call = |token| Message::PutOnDisk { token, id, spare_bytes, is_on_a_disk };
        files.host.link_to(node).call(call).await
    };
    reply.remains().is_some_and(|remains| remains.is_on_disk)
}

pub async fn put_on_disk_here(
    files: &Arc<Files>,
    id: GenId,
    spare_bytes: u64,
    is_on_a_disk: bool,
) -> Reply {
    files.host.store.get(id).filter(|_| is_on_a_disk).inspect(|blob| blob.note_other_disk());
    remains::seal(files, id, false);
    if let Err(error) = files.host.store.save(id, spare_bytes).await {
        tracing::warn!("cannot put generation {id} on disk: {error}");
    }
    answer(files, id, 0, 0).await
}

/// Tells a holder of `inputs` what a task has made from them. One that is slow hears it later.
pub async fn bequeath(files: &Arc<Files>, node: NodeId, inputs: &[GenId], heirs: &[GenId]) {
    let pieces = inputs.chunks(IDS_IN_A_MESSAGE);
    let pairs =
        pieces.flat_map(|inputs| heirs.chunks(IDS_IN_A_MESSAGE).map(move |it| (inputs, it)));
    let tell = async |inputs: Vec<GenId>, heirs: Vec<GenId>| {
        if files.host.net.me() == Some(node) {
            return files.heirs.add(inputs, heirs);
        }
        files.host.link_to(node).call(|token| Message::Bequeath { token, inputs, heirs }).await;
    };
    let told = Vec::from_iter(pairs.map(|(inputs, heirs)| tell(inputs.into(), heirs.into())));
    _ = timeout(PATIENCE, join_all(told)).await;
}

/// Has a holder of `inputs` put on disk all that it has [been told](bequeath) was made from them.
pub async fn protect_heirs(files: &Arc<Files>, node: NodeId, inputs: &[GenId]) {
    for inputs in inputs.chunks(IDS_IN_A_MESSAGE) {
        if files.host.net.me() == Some(node) {
            protect_heirs_here(files, inputs).await;
        } else {
            let call = |token| Message::ProtectHeirs { token, inputs: inputs.into() };
            _ = timeout(DISK_LIMIT, files.host.link_to(node).call(call)).await;
        }
    }
}

pub async fn protect_heirs_here(files: &Arc<Files>, inputs: &[GenId]) {
    let protect = |id| async move {
        let found = files.host.catalog.locate(id).await;
        if let Some(heir) = found.filter(|it| matches!(it.state, State::Committed(_))) {
            put_on_disk(files, id, &heir.holders, 0).await;
        }
    };
    for will in files.heirs.of(inputs) {
        let heirs = futures_util::stream::iter(will.heirs.to_vec());
        heirs.for_each_concurrent(PROTECTED_AT_ONCE, protect).await;
        files.heirs.forget(&will);
    }
}

/// Makes sure that this node's copy of `of` can go: that listed holders which are staying have as
/// much, and on disk if it is here. They may go `spare_bytes` beyond their allowances for that.
///
/// A committed generation needs one for each copy, or a file in the overflow that reads back whole. Of a failed one this node may have more than the listed
/// holders, so it is passed on here, and the answer is no until a node has been listed for it.
pub async fn is_outlasted(files: &Arc<Files>, of: &Generation, spare_bytes: u64) -> bool {
    let id = of.id;
    let Some(ours) = answer(files, id, 0, 0).await.remains() else { return true };
    let gate = match Gate::of(of, shown(&ours)) {
        Gate::Open => return true,
        Gate::Overflow(file) => {
            let Some(blob) = files.host.store.get(id) else { return true };
            return files.host.store.overflow().make_sure_of(&blob, file).await;
        }
        Gate::Release => {
            let Some(file) = files.get(id) else { return true };
            // Its home leaves a second that is not staying.
            let released = file.wait(|file| (!file.is_counted_on()).then_some(()));
            return timeout(MOVE_LIMIT, released).await.is_ok();
        }
        Gate::Successors(gate) => gate,
    };
    let listed = Successors::candidates(of, files.host.net.me(), &files.host.members());
    let answers = listed.into_iter().map(async |holder| {
        let theirs = ask(files, holder.node(), id, 0, 0).await.remains()?;
        gate.is_as_good(shown(&theirs)).then_some(holder)
    });
    let successors = Vec::from_iter(join_all(answers).await.into_iter().flatten());
    if gate.are_short_of_remains(successors.len()) {
        remains::pass_on(files, id, &ours, &[], &successors).await;
    }
    let save = async |holder: &Incarnation| {
        let saved = put_on_disk_at(files, holder.node(), id, spare_bytes, true);
        timeout(DISK_LIMIT, saved).await == Ok(true)
    };
    gate.are_enough(successors.len())
        && (!gate.need_a_disk() || join_all(successors.iter().map(save)).await.contains(&true))
}

fn shown(copy: &Remains) -> Shown {
    let &Remains { sum, recency, extent_bytes, is_on_disk, .. } = copy;
    Shown { sum, recency, extent_bytes, is_on_disk }
}
