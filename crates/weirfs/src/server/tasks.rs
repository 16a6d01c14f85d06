//! The server's end of `weir run`.

use std::fs::{self, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use weir_core::{Launch, Stdin, StepState};
use weir_mount::{Task, TaskEnd, TaskReport};
use weir_rules::Pattern;

use super::Server;
use super::long_waits::LongWaits;
use crate::task::{
    Begin, Begun, Ended, Ending, Fed, LaterLine, Notice, Report, SocketPath, to_line,
};
use crate::text;

const LINE_BYTES: u64 = 64 << 10;

pub(super) type Socket = BufReader<UnixStream>;

/// The caller holds the lock on `data_dir`, so a socket that is already there is a dead server's.
pub fn bind(data_dir: &Path, name: &str) -> io::Result<UnixListener> {
    let path = SocketPath::new(data_dir)?;
    let _ = fs::remove_file(path.of(name));
    let listener = UnixListener::bind(path.of(name))?;
    fs::set_permissions(path.of(name), Permissions::from_mode(0o600))?;
    Ok(listener)
}

pub(super) async fn attend(server: &Server, socket: &mut Socket, first: Begin) -> io::Result<()> {
    let Begin { step, mut launch, will_read: patterns, will_read_bytes: bytes, comes_back, .. } =
        first;
    let asks_if_fed = launch.setting.input == Stdin::Empty;
    launch.may_come_back &= server.is_supervised
        && server.node.pipeline().steps.get(&*step).is_some_and(|it| it.handles_errors);
    let task = match begin(server, &step, (launch, comes_back), socket.get_ref()).await {
        Ok(task) => task,
        Err(refusal) => return send(socket, &Err::<Begun, _>(refusal)).await,
    };
    // `weir run` has checked them.
    drop(will_read(server, socket.get_ref(), &patterns, bytes));
    let key = task.key();
    server.record.begin_task(key, &step);
    let is_late = task.started.step == StepState::Succeeded;
    let attempt = task.started.attempt.number;
    let begun = Begun {
        similar_step: similar_step(server, &step),
        is_late,
        attempt,
        rings: weir_preload::ring::LEND,
        asks_if_fed,
        members: task.members(),
        may_come_back: task.may_come_back(),
    };
    let followed = tokio::select! {
        biased;
        it = follow(server, socket, begun, (key, &step), task.stopped(), || task.log_fed()) => Some(it),
        () = task.is_to_come_back() => None,
    };
    let Some(Followed { end, has_left_input, last_words }) = followed else {
        task.end(TaskEnd::Vanished, false, std::future::pending::<()>()).await;
        server.record.end_task(key, Some("its node was lost".into()));
        // Its `weir run` begins again once it is hung up on.
        return Err(io::ErrorKind::ConnectionReset.into());
    };
    last_words.into_iter().for_each(|words| task.keep_last_words(words));
    // It says no more, but hangs up when it is killed or told to stop.
    let ended = task.end(end, has_left_input, socket.fill_buf()).await;
    server
        .record
        .end_task(key, end.mishap().map(|mishap| format!("it {mishap}")).or(ended.cause.clone()));
    send(socket, &report(ended)).await
}

/// How a command has ended. See [`Ended`].
pub(super) struct Followed {
    pub end: TaskEnd,
    pub has_left_input: bool,
    pub last_words: Option<weir_core::Name>,
}

/// Has a `weir run` start its command, and attends to it until that has ended.
pub(super) async fn follow(
    server: &Server,
    socket: &mut Socket,
    begun: Begun,
    (key, step): (u64, &str),
    stopped: impl Future<Output = Arc<str>>,
    fed: impl Fn(),
) -> Followed {
    let run = async {
        send(socket, &Ok::<_, String>(begun)).await?;
        let (mut long_waits, mut is_stopped) = (LongWaits::of(key), false);
        let mut stopped = std::pin::pin!(stopped);
        loop {
            while let Some(notice) = tokio::select! {
                _ = socket.fill_buf() => None,
                notice = long_waits.next(server, step) => Some(Notice { notice, stops: false }),
                cause = &mut stopped, if !is_stopped => {
                    Some(Notice { notice: format!("ending the task, since it {cause}"), stops: true })
                }
            } {
                is_stopped |= notice.stops;
                send(socket, &notice).await?;
            }
            match receive(socket).await? {
                LaterLine::Passed(passed) => server.mount.signal_sent(passed.pid, passed.signal),
                LaterLine::Fed(Fed { is_fed: true }) => fed(),
                LaterLine::Fed(_) => {}
                LaterLine::Ended(ended) => return io::Result::Ok(ended),
            }
        }
    };
    let followed = match run.await {
        Ok(Ended { ending, reaped, has_left_input, last_words }) => {
            reaped.into_iter().for_each(|(pid, status)| weir_process::reports::reaped(pid, status));
            let end = match ending {
                Ending::Exited(code) => TaskEnd::Exited(code),
                Ending::Signalled(signal) => TaskEnd::Signalled(signal),
            };
            Followed { end, has_left_input, last_words }
        }
        Err(_) => Followed { end: TaskEnd::Vanished, has_left_input: false, last_words: None },
    };
    if server.check_mount().await.is_err() {
        server.fail_tasks();
    }
    followed
}

pub(super) fn will_read(
    server: &Server,
    socket: &UnixStream,
    patterns: &[String],
    bytes: Option<Range<u64>>,
) -> Result<(), String> {
    let pid = socket.peer_cred().ok().and_then(|caller| caller.pid()?.try_into().ok());
    let gatherer = pid.and_then(|pid| server.mount.gatherer_of(pid));
    let gatherer = gatherer.ok_or("this process is part of no task on its node")?;
    let bytes = bytes.filter(|it| !it.is_empty()).unwrap_or(weir_node::Gatherer::WHOLE);
    for text in patterns {
        gatherer.will_read(Pattern::new(text).map_err(|error| error.to_string())?, bytes.clone());
    }
    Ok(())
}

async fn begin(
    server: &Server,
    step: &str,
    (launch, comes_back): (Launch, bool),
    socket: &UnixStream,
) -> Result<Task, String> {
    let pid = admit(server, Some(step), socket).await?;
    if comes_back {
        let resumed = Box::pin(server.mount.resume_task(step, launch, pid)).await;
        return resumed.map_err(|refusal| refusal.to_string());
    }
    let begun = server.mount.begin_task(step, launch, pid).await;
    begun.map_err(|refusal| format!("cannot start the task: {refusal}"))
}

/// Gives the process id of a `weir run` that may run a command here.
pub(super) async fn admit(
    server: &Server,
    step: Option<&str>,
    socket: &UnixStream,
) -> Result<u32, String> {
    let spec = server.node.spec();
    let pid = check_caller(server, socket)?;
    server.check_open(step)?;
    if !weir_process::descriptors::has_room_for_task(socket) {
        return Err(format!(
            "node {} is short of file descriptors; run fewer tasks on it, \
             or raise its server's limit (`ulimit -Hn`)",
            spec.name
        ));
    }
    server.check_mount().await.map_err(|error| format!("node {}: {error:#}", spec.name))?;
    Ok(pid as u32)
}

/// Gives its process id.
pub(super) fn check_caller(server: &Server, socket: &UnixStream) -> Result<i32, String> {
    let spec = server.node.spec();
    let caller = socket.peer_cred().map_err(|error| error.to_string())?;
    if !weir_net::trust::is_trusted(caller.uid()) {
        return Err(format!("node {} belongs to another user", spec.name));
    }
    let pid = caller
        .pid()
        .filter(|pid| *pid > 0)
        .ok_or("the server cannot see this process; run both in one PID namespace")?;
    Ok(pid)
}

/// A mistyped step would quietly get none of its rules.
fn similar_step(server: &Server, step: &str) -> Option<String> {
    let pipeline = server.node.pipeline();
    let names = pipeline.step_names();
    let similar = names.iter().find(|name| is_slip(&step.to_lowercase(), &name.to_lowercase()));
    similar.filter(|_| !names.contains(step)).map(ToString::to_string)
}

/// Whether `typed` is `name` mistyped, cut short or spelt out. Steps that are numbered differ on purpose.
fn is_slip(typed: &str, name: &str) -> bool {
    let stem = |name: &str| name.trim_end_matches(|it: char| it.is_ascii_digit()).to_owned();
    let abbreviates = |short: &str, long: &str| {
        let mut letters = long.chars();
        short.len() > 1
            && short.chars().next() == long.chars().next()
            && short.chars().all(|letter| letters.any(|other| other == letter))
    };
    abbreviates(typed, name)
        || abbreviates(name, typed)
        || typed == name
        || stem(typed) != stem(name) && strsim::osa_distance(typed, name) <= name.len() / 3
}

pub(super) fn report(report: TaskReport) -> Report {
    let mut problems: Vec<_> = report.failed.iter().map(ToString::to_string).collect();
    if let more @ 1.. = report.failed_count - report.failed.iter().map(|it| it.files).sum::<u64>() {
        problems.push(format!("{} failed too", text::count(more, "more file")));
    }
    problems.extend(report.cause.map(|cause| format!("the task has failed: {cause}")));
    problems.extend(report.advice);
    let committed = report.committed.iter().map(ToString::to_string).collect();
    Report { succeeded: report.ok, committed, committed_count: report.committed_count, problems }
}

async fn receive<T: DeserializeOwned>(socket: &mut Socket) -> io::Result<T> {
    Ok(serde_json::from_slice(&next_line(socket).await?)?)
}

pub(super) async fn next_line(socket: &mut Socket) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    socket.take(LINE_BYTES).read_until(b'\n', &mut line).await?;
    Ok(line)
}

pub(super) async fn send(socket: &mut Socket, message: &(impl Serialize + Sync)) -> io::Result<()> {
    socket.write_all(&to_line(message)?).await
}
