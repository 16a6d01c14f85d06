//! READLINK. It holds no lock and comes in the middle of any call's path, so a reader can wait in it.

use weir_core::{Attempt, Kind, Name, Symlink, Topic};
use weir_fs::inputs::parts::InputLink;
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
                let target = follow(call, named, link).await?;
                Box::pin(note_output(call, &named.path())).await?;
                Box::pin(note_input(call, &named.path())).await.map(|()| target)
            }
            _ => Err(Error::plain(libc::EINVAL)),
        },
        _ => Err(Error::plain(libc::EINVAL)),
    }
}

/// Whether the kernel must ask each time that the caller follows the link at `path`.
pub(crate) fn must_ask(call: &Call, path: &Name, link: &Symlink) -> bool {
    let pipeline = call.fs.node.pipeline();
    let may_matter = |step: &str| {
        let mut readers = pipeline.readers_of(step).chain([step]);
        readers.any(|reader| pipeline.linked_input(reader, path).is_some())
    };
    awaited_maker(call, path, link).is_some() || call.is_step(may_matter)
}

/// Remembers a link to a folder that the caller's step fills for another.
async fn note_output(call: &Call, path: &Name) -> Result<()> {
    let (pipeline, task) = (call.fs.node.pipeline(), &call.process().task);
    for reader in task.step.iter().flat_map(|step| pipeline.readers_of(step)) {
        let link = call.wait(path, Awaited::Cluster, InputLink::at(call, reader, path)).await?;
        if link.is_some_and(|link| task.output_links.note(&link)) {
            break;
        }
    }
    Ok(())
}

/// Remembers a link to an input folder. With no room for that, it waits until the folder is whole.
async fn note_input(call: &Call, path: &Name) -> Result<()> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let Some(step) = task.step.as_deref() else { return Ok(()) };
    let is_unnoted = async {
        let Some(link) = InputLink::at(call, step, path).await else { return false };
        link.is_input(call).await && !task.input_links.note(&link)
    };
    if !call.wait(path, Awaited::Cluster, is_unnoted).await? {
        return Ok(());
    }
    let inflows = |pipeline: &Pipeline| pipeline.inflows_by_link(step, path);
    Ok(call.wait(path, Awaited::Directory, await_inflows(node, path, inflows)).await??)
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
