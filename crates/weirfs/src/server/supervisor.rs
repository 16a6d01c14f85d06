//! `--supervise`: a parent that holds the [kept mount](weir_mount::Kept), and starts a server that has crashed again.
//!
//! It needs no privilege, and is small and idle, so that what ends a server spares it. It hears from the server
//! on a socket, which is that one's standard input, and reads it only once the server has ended.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitCode, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::process::{Pid, Signal, kill_process};

use super::signals::StopSignals;
use super::succession;
use crate::data_dir;

/// The hidden flag with which it starts a server.
const SUPERVISED: &str = "--supervised";
/// A server that ends by itself sooner than this has not got anywhere.
const SHORT_LIFE: Duration = Duration::from_secs(10);
/// It pauses twice as long after each such life, and gives up after so many in a row.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const MOST_SHORT_LIVES: u32 = 9;

/// What a server tells its supervisor.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    /// It has made a mount, whose descriptors come with this.
    Mounted,
    /// It cannot serve the mount that it was given, and ends so that the next makes another.
    Unfit,
    /// It stops on purpose.
    Leaving,
}

/// A supervisor that has been killed hears nothing, and its server goes on without it.
pub(super) fn tell(word: Word, descriptors: &[BorrowedFd<'_>]) {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut beside = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        beside.push(SendAncillaryMessage::ScmRights(descriptors));
    }
    _ = sendmsg(io::stdin(), &[IoSlice::new(&[word as u8])], &mut beside, SendFlags::NOSIGNAL);
}

pub(super) fn has_gone() -> bool {
    let input = io::stdin();
    let mut watched = [PollFd::new(&input, PollFlags::empty())];
    poll(&mut watched, Some(&Default::default())).is_ok_and(|ready| ready > 0)
}

fn hear(socket: &OwnedFd) -> Option<(Word, Option<[OwnedFd; 2]>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let (mut byte, mut beside) = ([u8::MAX], RecvAncillaryBuffer::new(&mut space));
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(socket, &mut [IoSliceMut::new(&mut byte)], &mut beside, flags).ok()?;
    let descriptors = beside.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Vec::from_iter(descriptors).try_into().ok(),
        _ => None,
    });
    Some((*[Word::Mounted, Word::Unfit, Word::Leaving].get(usize::from(byte[0]))?, descriptors))
}

/// Runs servers with this process's own arguments until one stops on purpose, and gives that one's status.
/// One that `is_kept` heeds no signal.
pub(super) fn run(data_dir: &Path, is_kept: bool) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let status = runtime.block_on(supervise(data_dir, is_kept))?;
    let code = status.code().or(status.signal().map(|signal| 128 + signal));
    Ok(ExitCode::from(code.unwrap_or(1) as u8))
}

async fn supervise(data_dir: &Path, is_kept: bool) -> Result<ExitStatus> {
    let (program, mut signals) = (std::env::current_exe()?, StopSignals::listen()?);
    let _lock = data_dir::lock_as_keeper(data_dir)?;
    let (mut mount, mut short_lives, mut has_served) = (None::<[OwnedFd; 2]>, 0, false);
    loop {
        let (socket, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let mut command = std::process::Command::new(&program);
        command.args(std::env::args_os().skip(1)).arg(SUPERVISED).stdin(theirs);
        succession::pass_on(&mut command, mount.iter().flatten().map(AsFd::as_fd));
        let started = tokio::process::Command::from(command).spawn();
        let (mut server, began) = (started.context("cannot start a server")?, Instant::now());
        let mut is_leaving = false;
        let status = loop {
            tokio::select! {
                status = server.wait() => break status?,
                () = signals.next(), if !is_kept => is_leaving = true,
            }
            let pid = server.id().and_then(|pid| Pid::from_raw(pid.cast_signed()));
            pid.inspect(|&pid| _ = kill_process(pid, Signal::TERM));
        };
        while let Some((word, descriptors)) = hear(&socket) {
            (is_leaving, has_served) = (is_leaving || word == Word::Leaving, true);
            mount = descriptors;
        }
        let was_told = matches!(status.signal(), Some(libc::SIGTERM | libc::SIGINT | libc::SIGHUP));
        if is_leaving || was_told || !has_served && status.signal().is_none() {
            return Ok(status);
        }
        let is_short = began.elapsed() < SHORT_LIFE && status.signal() != Some(libc::SIGKILL);
        short_lives = if is_short { short_lives + 1 } else { 0 };
        if short_lives == MOST_SHORT_LIVES {
            bail!("its server keeps ending ({status}), and is not started again");
        }
        // Nobody may be left to read this.
        _ = io::Write::write_fmt(
            &mut io::stderr(),
            format_args!("weir: starting the server again ({status})\n"),
        );
        tokio::select! {
            () = tokio::time::sleep(FIRST_PAUSE * ((1 << short_lives) - 1)) => {}
            () = signals.next(), if !is_kept => return Ok(status),
        }
    }
}
