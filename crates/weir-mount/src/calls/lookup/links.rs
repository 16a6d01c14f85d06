//! READLINK. It holds no lock and comes in the middle of any call's path, so a reader can wait in it.

use weir_core::{Attempt, Kind, Name, Symlink, Topic};
use weir_fs::inputs::{missing, unfinished};
use weir_node::awaiting::{Source, await_inflows, past_links};
use weir_process::syscall::{self, Syscall};
use weir_rules::{FileCommit, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::programs;
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::ids::inode::Inode;
use crate::processes::second_walk::Want;
use crate::waits::waiters::Awaited;

pub(crate) async fn readlink(call: &Call, fuse_ino: u64) -> Result<Name> {
    match &*call.fs.inodes.get(fuse_ino)? {
        Inode::Placeholder(placeholder) => {
            match missing::await_name(call, &placeholder.path).await? {
                true => look_again(call, &placeholder.path).await,
                false => Err(walk_again(call).await),
            }
        }
        Inode::Special(named) => match named.last_entry().kind {
            Kind::Symlink(link) => {
                let is_own = link.maker.is_some_and(|it| call.is_step(|step| it.is_of(step)));
                let target = follow(call, named, link).await?;
                if !is_own {
                    Box::pin(await_folder(call, &named.path())).await?;
                }
                Ok(target)
            }
            _ => Err(Error::plain(libc::EINVAL)),
        },
        _ => Err(Error::plain(libc::EINVAL)),
    }
}

/// Whether the kernel must ask each time that the caller follows the link at `path`.
pub(crate) fn must_ask(call: &Call, path: &Name, link: &Symlink) -> bool {
    let pipeline = call.fs.node.pipeline();
    let may_matter = |step: &str| !pipeline.inflows_by_link(step, path).is_empty();
    awaited_maker(call, path, link).is_some() || call.is_step(may_matter)
}

/// Waits until a folder is whole that the link at `path` brings the caller's inputs in. The kernel's later calls name
/// only its own path, where no rule would have them wait.
async fn await_folder(call: &Call, path: &Name) -> Result<()> {
    let (node, step) = (&call.fs.node, call.process().task.step.as_deref());
    let inflows = |it: &Pipeline| step.map_or_else(Vec::new, |step| it.inflows_by_link(step, path));
    let first = inflows(&node.pipeline());
    let is_unruled_folder = async {
        let target = Name::from(past_links(node, &path.join(b"_")).await?.split().0);
        let (pipeline, step) = (node.pipeline(), step?);
        let is_ruled = pipeline.awaits_below(step, &target) || pipeline.is_input(step, &target);
        node.dir_at(&target, false).await.filter(|_| !is_ruled)
    };
    if first.is_empty()
        || call.wait(path, Awaited::Cluster, is_unruled_folder).await?.is_none()
        || programs::changes_names(call).await
    {
        return Ok(());
    }
    let whole = async { Ok(await_inflows(node, path, inflows).await?) };
    call.wait_within(path, Awaited::Directory, missing::longest_wait(&first), whole).await
}

/// The task whose end the caller must wait for before it follows a link at `path`. Until then the task
/// may replace the link, or add to a target that has no rule and would commit for being wanted.
pub(crate) fn awaited_maker(call: &Call, path: &Name, link: &Symlink) -> Option<Attempt> {
    let (step, pipeline) = (call.process().task.step.as_deref()?, call.fs.node.pipeline());
    if let Some(rule) = pipeline.dir_rule(path).filter(|rule| rule.is_reader(step)) {
        let is_writer =
            |maker: &Attempt| rule.writer.as_ref().is_none_or(|writer| maker.is_of(writer));
        return link.maker.filter(|maker| is_writer(maker) && !maker.is_of(step));
    }
    let rule = pipeline.file_rule(path).filter(|rule| rule.commit != FileCommit::Close)?;
    link.maker.filter(|&maker| unfinished::is_writer(call, rule, maker) && !rule.is_polled_by(step))
}

/// Whether the link at `path` stands for one ruled directory and leads to another, whose own rule the caller waits for.
async fn leads_to_scan(call: &Call, path: &Name) -> Result<bool> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let is_scan = |dir: &[u8]| {
        pipeline.dir_rule(dir).is_some_and(|rule| call.is_step(|step| rule.is_reader(step)))
    };
    if !is_scan(path) {
        return Ok(false);
    }
    let inside = call.wait(path, Awaited::Cluster, past_links(node, &path.join(b"_"))).await?;
    Ok(inside.is_some_and(|inside| is_scan(inside.split().0)))
}

async fn follow(call: &Call, named: &NamedFile, link: Symlink) -> Result<Name> {
    let (node, place) = (&call.fs.node, named.place());
    let Some(maker) = awaited_maker(call, &place.path, &link) else { return Ok(link.target) };
    if programs::changes_names(call).await || Box::pin(leads_to_scan(call, &place.path)).await? {
        return Ok(link.target);
    }
    let ended = async {
        let ending = unfinished::await_end(node, maker).await;
        node.sync(Topic::Dir(place.dir)).await;
        Ok(ending)
    };
    let limit = Source::of(node, &place.path).limit;
    let ending = call.wait_within(&place.path, Awaited::Commit, limit, ended).await?;
    match (call.entry_of(named).await?, ending) {
        (None, _) => look_again(call, &place.path).await,
        (_, Ok(())) => Ok(link.target),
        (_, Err(cause)) => {
            Err(Why::Failed(format!("the task that made it failed: {cause}").into())
                .at(&place.path))
        }
    }
}

/// Uses up the kernel's one retry, so a reader's OPEN could not ask for a FUSE inode of its own.
async fn walk_again(call: &Call) -> Error {
    let other = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC | libc::O_PATH | libc::O_DIRECTORY;
    match syscall::current(call.tid).await {
        Syscall::Open { flags, .. } if flags & other == 0 => {
            call.second_walk_anywhere(Want::Follow)
        }
        _ => Error::plain(libc::ESTALE),
    }
}

/// A link to its own name has the kernel look that up afresh, and does not use up its one retry.
async fn look_again(call: &Call, link: &Name) -> Result<Name> {
    match syscall::reads_link(call.tid).await {
        true => Err(Error::plain(libc::ESTALE)),
        false => Ok(link.split().1.into()),
    }
}
